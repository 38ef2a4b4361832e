//! The requests that a crowd's phones would have made, had they not shared one view.
//!
//! At a slot, a shipped phone takes the directory if there has been a document since its last, the
//! keys if a key period has begun, and the time if its reading is old. Responses are thrown away.

use std::collections::VecDeque;

use lanternwire_client::{SURVEY_ROUNDS, SURVEYED, Slot};
use lanternwire_machine::{CallId, Io, Steady};
use lanternwire_protocol::wire::Request;
use lanternwire_protocol::{HOPS, Roster, Round, codec};
use rand::Rng as _;
use rand::seq::IndexedRandom as _;

/// The client's calls and the slices' have lower ids.
const FIRST_CALL: u64 = 3 << 62;

#[derive(Default)]
pub struct Fetches {
    /// By phone. All are up to date when the load begins.
    known: Vec<Known>,
    first: Option<Known>,
    calls: u64,
    /// With the time at which each is given up, if it hasn't ended.
    open: VecDeque<(Steady, CallId)>,
}

#[derive(Clone, Copy)]
struct Known {
    epoch: u64,
    /// The phone's last slot.
    round: Round,
}

impl Fetches {
    pub fn owns(call: CallId) -> bool {
        call.0 >= FIRST_CALL
    }

    /// Makes the calls that go with a slot, and returns how many.
    pub fn at(&mut self, Slot { round, phone }: Slot, roster: &Roster, io: &mut Io) -> u64 {
        let (params, index) = (&roster.params, phone.0 as usize);
        let first = Known { epoch: roster.epoch.0, round: round - params.slot_rounds };
        let first = *self.first.get_or_insert(first);
        self.known.resize(self.known.len().max(index + 1), first);
        let last =
            std::mem::replace(&mut self.known[index], Known { epoch: roster.epoch.0, round });
        let survey = |round: Round| (round.0 + u64::from(phone.0)) / SURVEY_ROUNDS;
        // It hears of a document from an entry, and asks that entry.
        let wanted = [
            (last.epoch < roster.epoch.0, Request::Directory(Some(roster.epoch)), 1, 1),
            (params.key_period(last.round) < params.key_period(round), Request::Keys, 1, HOPS),
            (survey(last.round) < survey(round), Request::Status, SURVEYED, HOPS),
        ];
        let before = self.calls;
        for (_, request, servers, hops) in wanted.into_iter().filter(|one| one.0) {
            for _ in 0..servers {
                let Some(cascade) = roster.cascades.choose(io.rng) else { break };
                let to = cascade[io.rng.random_range(0..hops)].endpoint.public();
                let call = CallId(FIRST_CALL + self.calls);
                io.call(call, to, codec::encode(&request));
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
