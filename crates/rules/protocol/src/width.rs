//! How many lanes a load calls for. See "The width" in `docs/spec/documents.md`.

use crate::packet::{answer_len, packet_len};
use crate::{Params, Share};

/// The most lanes that a charter or a directory may have.
pub const MAX_LANES: u16 = 10_000;

impl Params {
    /// The fewest packets that a batch should have, if the load allows.
    pub const FULL_BATCH: u32 = 2600;

    /// A slot's three packets need as many lanes.
    pub const LEAST_LANES: u16 = 3;

    /// The lanes that follow these, if phones offer `demand` packets a round to so many cascades.
    pub fn lanes_for(&self, demand: u32, cascades: usize) -> u16 {
        let outgrows =
            |lanes, eighths| 8 * u64::from(demand) > eighths * self.full(lanes, cascades);
        let mut lanes = self.lanes;
        while wider(lanes) <= MAX_LANES && outgrows(lanes, 8) {
            lanes = wider(lanes);
        }
        // The margin keeps a steady load from going back and forth.
        while lanes > Self::LEAST_LANES && !outgrows(narrower(lanes), 7) {
            lanes = narrower(lanes);
        }
        lanes
    }

    /// The demand above which so many lanes are too few: more would still have full batches, or these
    /// nearly fill the least line while other cascades are idle.
    fn full(&self, lanes: u16, cascades: usize) -> u64 {
        let (now, next, cascades) = (u64::from(lanes), u64::from(wider(lanes)), cascades as u64);
        let each = (packet_len(self, 0) + answer_len(self, 0)) as u64;
        let line = self.least_line * self.round_ms / 1000 * 2 / 5 / each;
        let room = line.min(u64::from(self.max_batch) * 3 / 4);
        if now >= cascades {
            next * u64::from(Self::FULL_BATCH)
        } else if lanes < Self::LEAST_LANES {
            next * u64::from(Self::LEAST_CROWD)
        } else {
            (next.min(cascades) * u64::from(Self::FULL_BATCH)).min(now * room)
        }
    }

    /// The `stored_share` that gives a desk as much to fetch with so many `lanes` as these parameters do.
    /// Under a tenth it would hide too little, so only a charter takes it there.
    pub fn stored_share_at(&self, lanes: u16) -> Share {
        let [first, now] = [self.lanes, lanes].map(|one| u32::from(one.max(2 * Self::LEAST_LANES)));
        let (share, all) = (u32::from(self.stored_share.0), u32::from(Share::ALL.0));
        Share((share * first / now).clamp(share.min(all / 10), all) as u16)
    }
}

/// Each lane is parted in two, or in three if that brings the width to a multiple of three.
fn wider(lanes: u16) -> u16 {
    lanes.saturating_mul(if lanes.is_multiple_of(3) { 2 } else { 3 })
}

fn narrower(lanes: u16) -> u16 {
    if lanes.is_multiple_of(6) { lanes / 2 } else { Params::LEAST_LANES }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn with(lanes: u16, mbit: u64) -> Params {
        Params { lanes, least_line: mbit * 125_000, ..Params::default() }
    }

    #[test]
    fn the_width_doubles_while_batches_stay_full() {
        let lanes = |demand| with(3, 250).lanes_for(demand, 60);
        assert_eq!([0, 15_600, 15_601, 88_000, 155_000, 160_000].map(lanes), [3, 3, 6, 24, 48, 96]);
    }

    #[test]
    fn thin_lines_widen_it_sooner_but_only_onto_idle_cascades() {
        assert_eq!([60, 12, 3].map(|cascades| with(3, 5).lanes_for(9000, cascades)), [24, 12, 3]);
    }

    #[test]
    fn it_narrows_only_well_below_the_load_that_widened_it() {
        let lanes = |demand| with(6, 250).lanes_for(demand, 60);
        assert_eq!([15_000, 13_700, 13_600, 0].map(lanes), [6, 6, 3, 3]);
    }

    #[test]
    fn every_first_width_settles_at_once() {
        for (first, cascades) in (1..70).flat_map(|lanes| [1, 4, 13, 60].map(|one| (lanes, one))) {
            for demand in (0..45).map(|step| 1.6_f64.powi(step) as u32) {
                let lanes = with(first, 50).lanes_for(demand, cascades);
                assert_eq!(with(lanes, 50).lanes_for(demand, cascades), lanes);
                assert!(lanes == first || lanes.is_multiple_of(3) && lanes <= MAX_LANES);
            }
        }
    }

    #[test]
    fn a_desk_fetches_as_much_at_each_width_until_a_tenth_is_stored() {
        let share = |lanes| with(3, 50).stored_share_at(lanes).0;
        assert_eq!([3, 6, 12, 48, 96].map(share), [1000, 1000, 500, 125, 100]);
        let busy = Params { stored_share: Share(100), ..with(60, 50) };
        assert_eq!([3, 30, 60, 120].map(|it| busy.stored_share_at(it).0), [1000, 200, 100, 100]);
    }
}
