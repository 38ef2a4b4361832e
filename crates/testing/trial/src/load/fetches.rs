//! The requests that a crowd's phones would have made, had they not shared one view.
//!
//! At a slot, a shipped phone takes the keys if they have changed, and the time if it has lost
//! that in its sleep. Responses are thrown away.
//! The client itself has each phone learn of its directories.

use std::collections::VecDeque;

use lanternwire_client::Slot;
use lanternwire_machine::{CallId, Connection, Io, Steady};
use lanternwire_protocol::wire::Request;
use lanternwire_protocol::{Roster, Round, codec};
use rand::Rng as _;
use rand::seq::IndexedRandom as _;

use super::sleep::Sleep;

/// The client's calls and the slices' have lower ids.
const FIRST_CALL: u64 = 3 << 62;

pub struct Fetches {
    pub sleep: Sleep,
    /// Each phone's last slot. All are up to date when the load begins.
    last: Vec<Round>,
    first: Option<Round>,
    /// The digest of the crowd's keys, and the round in which that last changed under load.
    keys: Option<([u8; 8], Round)>,
    calls: u64,
    /// With the time at which each is given up, if it hasn't ended.
    open: VecDeque<(Steady, CallId)>,
}

impl Fetches {
    pub fn new(sleep: Sleep) -> Self {
        Self { sleep, last: Vec::new(), first: None, keys: None, calls: 0, open: VecDeque::new() }
    }

    pub fn owns(call: CallId) -> bool {
        call.0 >= FIRST_CALL
    }

    /// Makes the calls that go with a slot, and returns how many.
    pub fn at(
        &mut self,
        Slot { round, phone, .. }: Slot,
        roster: &Roster,
        keys: [u8; 8],
        io: &mut Io,
    ) -> u64 {
        let (params, index) = (&roster.params, phone.0 as usize);
        let first = *self.first.get_or_insert(round - params.slot_rounds);
        self.last.resize(self.last.len().max(index + 1), first);
        let last = std::mem::replace(&mut self.last[index], round);
        let lost_time = self.sleep.loses_time(params.rounds((round - last.0).0));
        let (held, changed) = self.keys.get_or_insert((keys, first));
        if std::mem::replace(held, keys) != keys {
            *changed = round;
        }
        let surveyed = if lost_time { 2 * roster.thresholds().liars + 1 } else { 0 };
        let (keys, time) = (Request::KeysSince(last), Request::Time(io.rng.random()));
        let before = self.calls;
        for (request, seats) in [(keys, usize::from(last < *changed)), (time, surveyed)] {
            for seat in roster.seats.choose_multiple(io.rng, seats) {
                let to = roster.sites_of(seat).choose(io.rng).expect("a seat has a site").clone();
                let call = CallId(FIRST_CALL + self.calls);
                io.call(call, to, Connection::Unpinned, codec::encode(&request));
                self.calls += 1;
                self.open.push_back((io.now.steady + params.round() / 2, call));
            }
        }
        self.calls - before
    }

    pub fn expire(&mut self, io: &mut Io) {
        while let Some((_, call)) = self.open.pop_front_if(|(until, _)| *until <= io.now.steady) {
            io.hang_up(call);
        }
    }
}
