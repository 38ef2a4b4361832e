//! Checking the exit of a batch in which a newsroom's slice failed. The answers to that slice are
//! blank, so they can't show whether the exit altered its packets.
//!
//! Every phone of a small batch asks alike, wherever its own packet went. A complaint about the exit
//! shows a packet's mailbox, so it is made only if all four other hops hold the receipt that it rests
//! on. Otherwise an exit could sign a second one for a single phone, and wait for that complaint.

use std::collections::BTreeMap;
use std::sync::Arc;

use lanternwire_evidence::Chain;
use lanternwire_machine::{CallId, Io, Steady};
use lanternwire_protocol::packet::Sent;
use lanternwire_protocol::wire::{Request, Response};
use lanternwire_protocol::{Digest, Hop, Roster};
use rand::Rng as _;

use crate::PhoneId;
use crate::errand::Errands;
use crate::search::{Key, Omitted, SEARCHED_BY_ALL, has_room, omitter};
use crate::view::View;

/// Each hop is asked this often, this many rounds apart. The first calls spread over as many.
const ASKS: usize = 4;
const PAUSE_ROUNDS: u64 = 2;

pub struct ExitChecks {
    errands: Errands<(Key, Hop)>,
    open: BTreeMap<Key, Check>,
}

struct Check {
    roster: Roster,
    /// The entry's copy of the trail.
    chain: Option<Chain>,
    /// The digest of the exit's receipt, as each hop before it has shown it.
    shown: BTreeMap<Hop, Digest>,
    /// The phone's packet, if its answer was blank.
    blank: Option<Arc<Sent>>,
}

fn asked() -> impl Iterator<Item = Hop> {
    Hop::all().filter(|hop| *hop != Hop::EXIT)
}

impl ExitChecks {
    /// Numbers its calls from `first_call` up.
    pub fn new(first_call: u64) -> Self {
        Self { errands: Errands::new(first_call), open: BTreeMap::new() }
    }

    /// Takes word that a newsroom's slice failed in a batch of `size` packets.
    pub fn begin(
        &mut self,
        key @ (_, batch): Key,
        roster: &Roster,
        size: u32,
        view: &View,
        io: &mut Io,
    ) {
        if size > SEARCHED_BY_ALL || !has_room(&self.open, key) {
            return;
        }
        let start = io.now.steady + view.params().rounds(PAUSE_ROUNDS).mul_f32(io.rng.random());
        for (hop, relay) in asked().zip(roster.cascade(&batch).into_iter().flatten()) {
            let request =
                if hop == Hop::ENTRY { Request::Trail(batch) } else { Request::Statements(batch) };
            let servers = vec![relay.endpoint.public(); ASKS];
            self.errands.start((key, hop), &request, servers, 4 * view.patience());
            self.errands.delay((key, hop), start);
        }
        let (roster, shown) = (roster.clone(), BTreeMap::new());
        self.open.insert(key, Check { roster, chain: None, shown, blank: None });
    }

    /// Takes a packet whose answer was blank. Nothing that the phone sends depends on it.
    pub fn add(&mut self, phone: PhoneId, sent: Arc<Sent>) {
        if let Some(check) = self.open.get_mut(&(phone, sent.batch)) {
            check.blank = Some(sent);
        }
    }

    pub fn arriving(&mut self, call: CallId, bytes: usize, now: Steady) {
        self.errands.arriving(call, bytes, now);
    }

    /// Takes the response to one of its calls, or `None` if the call failed.
    pub fn reply(
        &mut self,
        call: CallId,
        response: Option<Response>,
        view: &View,
        io: &mut Io,
    ) -> Option<Omitted> {
        let (key, hop) = self.errands.take(call, |_| view.params().rounds(PAUSE_ROUNDS), io)?;
        let Some(Response::Trail(trail)) = response else { return None };
        let check = self.open.get_mut(&key)?;
        let exit = trail.receipts.get(Hop::EXIT.index())?.digest();
        if hop == Hop::ENTRY {
            check.chain = Some(Chain::check(&check.roster, *trail).ok()?);
        }
        check.shown.insert(hop, exit);
        self.errands.finish((key, hop), io);
        if check.shown.len() < asked().count() {
            return None;
        }
        let Check { roster, chain, shown, blank } = self.open.remove(&key)?;
        let chain = chain.filter(|_| shown.values().all(|other| *other == exit))?;
        let sent = blank.filter(|sent| omitter(&chain, sent) == Some(Hop::EXIT))?;
        Some(Omitted { phone: key.0, packet: (sent, roster), hop: Hop::EXIT })
    }

    /// Makes the calls that are due, and says when the next is.
    pub fn poll(&mut self, io: &mut Io) -> Option<Steady> {
        for (key, _) in self.errands.poll(io) {
            self.open.remove(&key);
            asked().for_each(|hop| self.errands.finish((key, hop), io));
        }
        self.errands.wake()
    }
}
