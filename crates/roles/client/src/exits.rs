//! Checking the exit of a batch in which a newsroom's slice failed. The answers to that slice are
//! blank, so they can't show whether the exit altered its packets.
//!
//! Every phone of a small batch asks alike, wherever its own packet went, and only if all five hops have
//! signed for that failure. On its own word an entry could make one phone ask, and so show a hostile gateway its address.
//! The five returns also fix the exit's receipt. A complaint about the exit shows a packet's mailbox, so
//! an exit must not be able to sign a second receipt for a single phone, and wait for that complaint.

use std::collections::BTreeMap;
use std::sync::Arc;

use lanternwire_evidence::Chain;
use lanternwire_machine::{CallId, Connection, Io, Steady};
use lanternwire_protocol::packet::Sent;
use lanternwire_protocol::wire::{Answered, Question, Request, Response};
use lanternwire_protocol::{Digest, Hop, Return, Roster, Signed};
use rand::Rng as _;

use crate::PhoneId;
use crate::errand::Errands;
use crate::search::{Key, Omitted, has_room, omitter};
use crate::view::View;

/// The entry is asked this often, each time through another seat, this many rounds apart. The first calls spread over as many.
const ASKS: usize = 4;
const PAUSE_ROUNDS: u64 = 2;

pub struct ExitChecks {
    errands: Errands<Key>,
    open: BTreeMap<Key, Check>,
}

struct Check {
    roster: Roster,
    /// The digest of the exit's receipt.
    exit: Digest,
    /// The phone's packet, if its answer was blank.
    blank: Option<Arc<Sent>>,
}

/// The digest of the exit's receipt, if every later hop has signed the list that the entry has.
fn borne_out(entry: &Return, onward: &[Signed<Return>], roster: &Roster) -> Option<Digest> {
    let exit = onward.iter().try_fold(entry, |before, next| {
        let follows = before.onward == next.digest()
            && (before.batch, before.hop.next()) == (next.body.batch, Some(next.body.hop))
            && before.failed == next.body.failed;
        (follows && roster.check(next).is_ok()).then_some(&next.body)
    })?;
    (exit.hop == Hop::EXIT).then_some(exit.receipt)
}

impl ExitChecks {
    /// Numbers its calls from `first_call` up.
    pub fn new(first_call: u64) -> Self {
        Self { errands: Errands::new(first_call, Connection::Own), open: BTreeMap::new() }
    }

    /// Takes an entry's checked return, and those that came with it.
    pub fn begin(
        &mut self,
        phone: PhoneId,
        (Signed { body: entry, .. }, onward): (&Signed<Return>, &[Signed<Return>]),
        roster: &Roster,
        view: &View,
        io: &mut Io,
    ) -> Option<()> {
        let key = (phone, entry.batch);
        let has_failed = entry.failed.iter().any(|mailbox| roster.newsroom(*mailbox).is_some());
        let is_small = entry.answers_out.count <= Answered::SMALL;
        (has_failed && is_small && has_room(&self.open, key)).then_some(())?;
        let exit = borne_out(entry, onward, roster)?;
        let ask = Request::Ask { batch: entry.batch, hop: Hop::ENTRY, question: Question::Trail };
        let seats = view.gateways(io.rng).into_iter().cycle().take(ASKS).collect();
        let start = io.now.steady + view.params().rounds(PAUSE_ROUNDS).mul_f32(io.rng.random());
        self.errands.start(key, &ask, seats, 4 * view.patience());
        self.errands.delay(key, start);
        self.open.insert(key, Check { roster: roster.clone(), exit, blank: None });
        Some(())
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
        let key = self.errands.take(call, |_| view.params().rounds(PAUSE_ROUNDS), io)?;
        let Some(Response::Trail(trail)) = response else { return None };
        let check = self.open.get(&key)?;
        trail.receipts.get(Hop::EXIT.index()).filter(|one| one.digest() == check.exit)?;
        let chain = Chain::check(&check.roster, *trail).ok()?;
        self.errands.finish(key, io);
        let Check { roster, blank, .. } = self.open.remove(&key)?;
        let sent = blank.filter(|sent| omitter(&chain, sent) == Some(Hop::EXIT))?;
        Some(Omitted { phone: key.0, packet: (sent, roster), hop: Hop::EXIT })
    }

    /// Makes the calls that are due, and says when the next is.
    pub fn poll(&mut self, io: &mut Io) -> Option<Steady> {
        for key in self.errands.poll(io) {
            self.open.remove(&key);
        }
        self.errands.wake()
    }
}
