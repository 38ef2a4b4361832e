//! How many cells a mailbox takes from phones.
//!
//! It can't tell junk from tips, and keeps whatever it has confirmed for its whole life. So its disk
//! is given out evenly over that time, and no flood can spend it in advance. Once a flood has used
//! what was saved up, every packet has the same chance, wherever it stands in its slice.

use lanternwire_machine::{Duration, Rate, Rng, Steady};
use lanternwire_protocol::{Params, Round};
use rand::Rng as _;

/// For how long an unused ration may be saved up.
const SAVED: Duration = Duration::from_hours(6);

/// Chance can overdraw the ration. Past this debt, everything is refused.
const MAX_DEBT: Duration = Duration::from_mins(10);

pub(crate) struct Ration {
    rate: Rate,
    replicas: u64,
    /// This replica's share of one round's cells.
    share: u64,
    round: Round,
    /// The cells that it was offered in the last round, and so far in this one.
    offered: [u64; 2],
    /// The packets that it has turned away since the start.
    pub(crate) refused: u64,
}

impl Ration {
    pub(crate) fn new(params: &Params, replicas: usize) -> Self {
        let (rate, replicas) = (Rate::new(1, SAVED), replicas as u64);
        let mut ration =
            Self { rate, replicas, share: 1, round: Round(0), offered: [0; 2], refused: 0 };
        ration.follow(params);
        ration
    }

    /// Takes the size that the charter in force gives it.
    pub(crate) fn follow(&mut self, params: &Params) {
        let cells = u64::from(params.mailbox_cells);
        self.rate.set_per_second(cells);
        self.share = (cells * params.round_ms / 1000 / self.replicas).max(1);
    }

    /// Counts cells that this replica or a peer has taken.
    pub(crate) fn spend(&mut self, cells: usize, now: Steady) {
        self.rate.spend(cells, now);
    }

    pub(crate) fn is_flooded(&self, now: Steady) -> bool {
        !self.rate.has_room(now)
    }

    /// Whether to answer `Stored`. A loop has the same chance as a cell, and doesn't count as one.
    pub(crate) fn takes(
        &mut self,
        is_cell: bool,
        (round, now): (Round, Steady),
        rng: &mut Rng,
    ) -> bool {
        if std::mem::replace(&mut self.round, round) != round {
            self.offered = [self.offered[1], 0];
        }
        self.offered[1] += u64::from(is_cell);
        let offered = self.offered[0].max(self.offered[1]).max(1);
        let is_taken = !self.is_flooded(now)
            || self.rate.wait(now) < MAX_DEBT && rng.random_range(0..offered) < self.share;
        self.refused += u64::from(!is_taken);
        is_taken
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    const CELLS_A_SECOND: u64 = 512;

    #[test]
    fn a_flood_gets_no_more_than_the_ration_and_the_last_packet_as_good_a_chance_as_the_first() {
        let (params, rng) = (Params::default(), &mut Rng::seed_from_u64(1));
        let (mut ration, mut taken) = (Ration::new(&params, 1), [0; 2]);
        ration.spend((CELLS_A_SECOND * (SAVED.as_secs() + 60)) as usize, Steady::default());
        let (rounds, each) = (100, CELLS_A_SECOND * params.round_ms / 1000);
        for round in 0..=rounds {
            let now = Steady(params.rounds(round));
            for packet in 0..20 * each {
                if ration.takes(true, (Round(round), now), rng) {
                    ration.spend(1, now);
                    taken[usize::from(packet >= 10 * each)] += u64::from(round > 0);
                }
            }
        }
        let fair = rounds * each / 2;
        assert!(taken.iter().all(|half| half.abs_diff(fair) < fair / 50), "{taken:?} of {fair}");
        assert!(ration.refused.abs_diff(19 * rounds * each) < rounds * each / 2);
    }

    #[test]
    fn a_new_charters_ration_counts_from_then_on() {
        let (params, now) = (Params::default(), Steady::default());
        let is_flooded = |mailbox_cells| {
            let mut ration = Ration::new(&params, 3);
            ration.follow(&Params { mailbox_cells, ..params });
            ration.spend(1000 * SAVED.as_secs() as usize, now);
            ration.is_flooded(now)
        };
        assert_eq!([999, 1001].map(is_flooded), [true, false]);
    }
}
