//! How a server that has lost touch finds the network again.
//!
//! Links are pinned to keys, so a server that slept while the seats changed theirs can make none.
//! Gateways take anyone, and a directory proves itself from the genesis. So it asks there, at
//! the last addresses that it knows.

use std::collections::BTreeMap;

use lanternwire_machine::{CallId, Connection, Duration, Io, Now, Site, Steady};
use lanternwire_protocol::wire::{Request, Response};
use lanternwire_protocol::{Network, Roster, codec};
use rand::seq::IndexedRandom;

/// The rounds out of touch before the first call.
const PATIENCE_ROUNDS: u64 = 2;

/// Calls another address each round, so that those which don't answer hold nothing up.
pub struct Seeker {
    first_id: u64,
    round: Duration,
    due: Steady,
    /// The calls so far, and those that are open, each with its turn and its address.
    calls: u64,
    open: BTreeMap<CallId, (usize, Site)>,
    /// Which address was asked last. It starts anywhere, so that servers spread out.
    turn: usize,
    /// The same for the last call that was answered.
    answered: Option<(usize, Site)>,
}

impl Seeker {
    /// The most calls that are open at once, and so the rounds that each is given.
    pub const CALLS: u64 = 4;

    /// Its machine makes no other call under the ids that end with `last`.
    pub fn new(last: CallId, turn: u8, network: &Network, now: Now) -> Self {
        let (first_id, turn) = (last.0 - (Self::CALLS - 1), turn.into());
        let (round, due) = (network.round(), now.steady + network.rounds(PATIENCE_ROUNDS));
        Self { first_id, round, due, calls: 0, open: BTreeMap::new(), turn, answered: None }
    }

    /// Returns whether it is time to ask.
    pub fn is_due(&mut self, is_lost: bool, io: &mut Io) -> bool {
        if !is_lost {
            self.wait(PATIENCE_ROUNDS, io);
        }
        is_lost && io.now.steady >= self.due
    }

    /// Puts off the next call, after an answer that was no news.
    pub fn rest(&mut self, now: Now) {
        self.due = now.steady + self.round * Self::CALLS as u32;
    }

    /// Gives up its calls, and makes none for so many rounds.
    fn wait(&mut self, rounds: u64, io: &mut Io) {
        self.due = io.now.steady + self.round * rounds as u32;
        std::mem::take(&mut self.open).into_keys().for_each(|call| io.hang_up(call));
    }

    pub fn ask_for_directory(&mut self, known: &Roster, io: &mut Io) {
        self.ask_seat(known, &Request::Directory(None), io);
    }

    /// Asks one of these for its directory, at random.
    pub fn ask_among(&mut self, all: &[Site], io: &mut Io) {
        if let Some(to) = all.choose(io.rng) {
            self.ask(to.clone(), &Request::Directory(None), io);
        }
    }

    /// Asks at the next site, or the last one again if that has just been [of use](Self::go_on).
    pub fn ask_seat(&mut self, known: &Roster, request: &Request, io: &mut Io) {
        self.turn += 1;
        let mut sites = known.all_sites();
        self.ask(sites.swap_remove(self.turn % sites.len()), request, io);
    }

    /// Makes the next call due now, and to the site that has just answered.
    pub fn go_on(&mut self, io: &mut Io) {
        self.wait(0, io);
        self.turn = self.answered.as_ref().map_or(self.turn, |(turn, _)| turn.saturating_sub(1));
    }

    /// Makes a request of the server that has just answered.
    pub fn ask_again(&mut self, request: &Request, io: &mut Io) {
        if let Some((_, address)) = self.answered.clone() {
            self.ask(address, request, io);
        }
    }

    /// The response, if the reply is to one of its calls.
    pub fn hear(&mut self, call: CallId, bytes: &[u8], io: &mut Io) -> Option<Response> {
        self.answered = Some(self.open.remove(&call)?);
        io.hang_up(call);
        codec::decode(bytes).ok()
    }

    fn ask(&mut self, to: Site, request: &Request, io: &mut Io) {
        let call = CallId(self.first_id + self.calls % Self::CALLS);
        (self.calls, self.due) = (self.calls + 1, io.now.steady + self.round);
        if self.open.insert(call, (self.turn, to.clone())).is_some() {
            io.hang_up(call);
        }
        io.call(call, to, Connection::Unpinned, codec::encode(request));
    }
}
