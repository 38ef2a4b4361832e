//! A caller's connections: which try is using each, and which are kept between tries.
//!
//! Some paths forget an idle connection and tell neither end. So a call is *untried* until it has been
//! taken up once, and if it then fails, its sender keeps no other at that door for the term. Other
//! doors and later terms see nothing of this, so a door can't mark a phone by it.

use std::collections::{BTreeMap, BTreeSet};

use lanternwire_machine::{Address, Bytes, CallId, Io, NodeId, Steady};
use lanternwire_protocol::Digest;
use lanternwire_protocol::wire::Response;
use rustc_hash::FxHashMap;

use crate::guess::Precedent;
use crate::tries::is_last;
use crate::{Sender, TryId};

#[derive(Default)]
pub struct Calls {
    last: u64,
    /// Never iterated.
    users: FxHashMap<CallId, User>,
    /// By their sender's number, the oldest first. Never iterated.
    kept: FxHashMap<u32, Vec<(CallId, Kept)>>,
    /// By sender's number, a term's seed and the doors at which an untried call failed in that term.
    forgetful: BTreeMap<u32, (Digest, BTreeSet<NodeId>)>,
}

#[derive(Clone, Copy)]
pub struct Kept {
    pub door: NodeId,
    /// When the door gives it up.
    pub until: Steady,
    pub is_untried: bool,
    /// Whether its door has yet to have its last word, since another was quicker.
    pub is_owed: bool,
    /// If its last packet was answered.
    pub precedent: Option<Precedent>,
}

#[derive(Clone, Copy)]
enum User {
    Try(TryId),
    Kept(u32),
}

impl Calls {
    pub fn user(&self, call: CallId) -> Option<TryId> {
        match self.users.get(&call)? {
            User::Try(id) => Some(*id),
            User::Kept(_) => None,
        }
    }

    pub fn dial(&mut self, id: TryId, to: &Address, request: Bytes, io: &mut Io) -> CallId {
        self.last += 1;
        let call = CallId(self.last);
        self.users.insert(call, User::Try(id));
        io.call(call, to.clone(), request);
        call
    }

    /// Gives a try one of its sender's kept calls to `door`. A sender with a home needs no other.
    pub fn take(
        &mut self,
        id: TryId,
        sender: Sender,
        door: NodeId,
        io: &mut Io,
    ) -> Option<(CallId, Kept)> {
        let (own, now) = (self.kept.get_mut(&sender.number)?, io.now.steady);
        let found =
            own.iter().rposition(|(_, one)| one.door == door && now < one.until && !one.is_owed);
        let found = found.map(|at| own.remove(at));
        self.users.extend(found.map(|(call, _)| (call, User::Try(id))));
        // A door that has died, or is hostile, never ends a call.
        for (call, _) in own.extract_if(.., |(_, one)| sender.home.is_some() || one.until <= now) {
            self.users.remove(&call);
            io.hang_up(call);
        }
        found
    }

    /// Keeps a call, unless the path to its door has forgotten one in this term.
    pub fn keep(&mut self, call: CallId, sender: Sender, kept: Kept, term: Digest, io: &mut Io) {
        let forgetful = self.forgetful.get(&sender.number);
        if forgetful.is_some_and(|(then, doors)| *then == term && doors.contains(&kept.door)) {
            return self.hang_up(call, io);
        }
        self.users.insert(call, User::Kept(sender.number));
        self.kept.entry(sender.number).or_insert_with(|| Vec::with_capacity(1)).push((call, kept));
    }

    /// Notes that an untried call gave no response.
    pub fn note_forgotten(&mut self, sender: Sender, door: NodeId, term: Digest) {
        let (then, doors) = self.forgetful.entry(sender.number).or_default();
        if std::mem::replace(then, term) != term {
            doors.clear();
        }
        doors.insert(door);
    }

    /// Takes a response, or the end, of a call that no try is using.
    pub fn hear_idle(&mut self, call: CallId, response: Option<Response>, io: &mut Io) {
        if let (Some(User::Kept(sender)), Some(response)) = (self.users.get(&call), response)
            && let Some(own) = self.kept.get_mut(sender)
            && let Some((_, kept)) = own.iter_mut().find(|(id, one)| *id == call && one.is_owed)
        {
            // Its path was only slow.
            self.forgetful.entry(*sender).and_modify(|(_, doors)| _ = doors.remove(&kept.door));
            kept.is_owed = !is_last(&response);
            let is_invitation = kept.is_owed && matches!(response, Response::Shown(_));
            if !is_invitation {
                return;
            }
        }
        self.hang_up(call, io);
    }

    pub fn has_untried(&self, sender: u32) -> bool {
        self.kept.get(&sender).into_iter().flatten().any(|(_, one)| one.is_untried && !one.is_owed)
    }

    /// Hangs up all of a sender's kept calls.
    pub fn release(&mut self, sender: u32, io: &mut Io) {
        for (call, _) in self.kept.remove(&sender).into_iter().flatten() {
            self.hang_up(call, io);
        }
    }

    pub fn hang_up(&mut self, call: CallId, io: &mut Io) {
        let Some(user) = self.users.remove(&call) else { return };
        if let User::Kept(sender) = user {
            self.kept.entry(sender).and_modify(|own| own.retain(|(kept, _)| *kept != call));
        }
        io.hang_up(call);
    }
}
