//! A caller's connections: which try is using each, and which are kept between tries.

use std::collections::{BTreeMap, HashMap};

use lanternwire_machine::{Address, Bytes, CallId, Io, NodeId, Steady};

use crate::{Sender, TryId};

#[derive(Default)]
pub struct Calls {
    last: u64,
    /// Never iterated.
    users: HashMap<CallId, User>,
    /// By their sender's number, each with its door and the time at which that gives it up.
    kept: BTreeMap<(u32, CallId), (NodeId, Steady)>,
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
    pub fn take(&mut self, id: TryId, sender: Sender, door: NodeId, io: &mut Io) -> Option<CallId> {
        // A door that has died, or is hostile, never ends a call.
        let now = io.now.steady;
        while let Some((call, ..)) = { self.of(sender.number).find(|(.., until)| *until <= now) } {
            self.hang_up(call, io);
        }
        let found = self.of(sender.number).find(|(_, to, _)| *to == door).map(|(call, ..)| call);
        if let Some(call) = found {
            self.kept.remove(&(sender.number, call));
            self.users.insert(call, User::Try(id));
        }
        if sender.home.is_some() {
            self.release(sender.number, io);
        }
        found
    }

    pub fn keep(&mut self, call: CallId, sender: Sender, door: NodeId, until: Steady) {
        self.users.insert(call, User::Kept(sender.number));
        self.kept.insert((sender.number, call), (door, until));
    }

    /// Hangs up all of a sender's kept calls.
    pub fn release(&mut self, sender: u32, io: &mut Io) {
        while let Some((call, ..)) = { self.of(sender).next() } {
            self.hang_up(call, io);
        }
    }

    pub fn hang_up(&mut self, call: CallId, io: &mut Io) {
        let Some(user) = self.users.remove(&call) else { return };
        if let User::Kept(sender) = user {
            self.kept.remove(&(sender, call));
        }
        io.hang_up(call);
    }

    fn of(&self, sender: u32) -> impl Iterator<Item = (CallId, NodeId, Steady)> {
        let own = self.kept.range((sender, CallId(0))..=(sender, CallId(u64::MAX)));
        own.map(|((_, call), (door, until))| (*call, *door, *until))
    }
}
