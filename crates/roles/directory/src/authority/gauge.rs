//! The demand that an authority reports. See "The width" in `docs/spec/documents.md`.
//!
//! It is the most of the last [`HELD_ROUNDS`], so the network widens at once and narrows only after a lull.

use std::collections::VecDeque;

use lanternwire_protocol::{Directory, Round};

const HELD_ROUNDS: u64 = 30;

/// A wider epoch starts three rounds after the load that called for it, and is to last for two.
const AHEAD_ROUNDS: u32 = 4;

/// After a longer silence of its witness's, it knows of no lull.
const GAP_ROUNDS: u64 = 4;

#[derive(Default)]
pub struct Gauge {
    /// The whole network's packets, as this seat's share shows them. The newest comes first.
    rounds: VecDeque<(Round, u32)>,
    /// The last round's, before any allowance for a rise.
    last: u32,
    /// The most since this start.
    highest: u32,
    /// Whether it reports no demand, and so asks for the width to stay.
    pub is_off: bool,
}

impl Gauge {
    pub fn note(&mut self, round: Round, packets: u32, newest: &Directory) {
        match self.rounds.front() {
            Some((last, _)) if *last == round => return,
            Some((last, _)) if *last < round && round <= *last + GAP_ROUNDS => {}
            _ => (self.rounds, self.last) = (VecDeque::new(), packets),
        }
        let rise = packets.saturating_sub(std::mem::replace(&mut self.last, packets));
        let ahead = match lanes_for(packets, newest) > newest.params.lanes {
            true => packets.saturating_add(packets.min(rise.saturating_mul(AHEAD_ROUNDS))),
            false => packets,
        };
        self.highest = self.highest.max(ahead);
        self.rounds.push_front((round, ahead));
        self.rounds.truncate(HELD_ROUNDS as usize);
    }

    /// `None` if it has seen too little to ask for any change.
    pub fn demand(&self, newest: &Directory, now: Round) -> Option<u32> {
        let most = self.rounds.iter().map(|(_, packets)| *packets).max()?;
        let is_whole = self.rounds.len() as u64 == HELD_ROUNDS;
        let is_recent = now <= self.rounds.front()?.0 + GAP_ROUNDS;
        (!self.is_off && is_recent && (is_whole || lanes_for(most, newest) > newest.params.lanes))
            .then_some(most)
    }

    /// Whether another width is worth an early epoch. One that it has never seen filled stands until the
    /// draw, since a charter may have set it for a load that is expected.
    pub fn wants_epoch(&self, newest: &Directory, now: Round) -> bool {
        let lanes = newest.params.lanes;
        self.demand(newest, now).is_some_and(|demand| lanes_for(demand, newest) != lanes)
            && lanes_for(self.highest, newest) >= lanes
    }
}

fn lanes_for(demand: u32, newest: &Directory) -> u16 {
    newest.params.lanes_for(demand, newest.cascades.len())
}
