//! In how many batches an entry takes a round. See "Parts" in `docs/spec/gateways.md`.
//!
//! Each packet is built for its part, so the entry must choose before the round's first slot. It
//! goes by what one lane has lately brought, and by the lanes that the directory gives it.

use std::collections::VecDeque;

use lanternwire_machine::Duration;
use lanternwire_protocol::{GROUPS, HOPS, Order, Round};

use super::Admission;
use crate::node::Cx;

/// A lane is cut into more than `QUICK_PARTS` only once this many rounds in a row would have filled
/// them. So a shorter flood leaves every phone a third of its lane.
const LOAD_ROUNDS: u64 = 8;
const QUICK_PARTS: usize = 3;

const LANE: usize = GROUPS as usize;

/// About how long after its slot a packet reaches the entry.
const UPLOAD: Duration = Duration::from_millis(300);

/// The packets that one lane has brought in each recent round. It outlasts placements.
#[derive(Clone, Default)]
pub struct LaneLoad {
    /// The newest first.
    rounds: VecDeque<(Round, usize)>,
}

impl LaneLoad {
    pub fn last(&self) -> usize {
        self.rounds.front().map_or(0, |(_, load)| *load)
    }

    /// A later word on a round replaces an earlier one.
    fn note(&mut self, round: Round, load: usize) {
        self.rounds.retain(|(of, _)| *of < round && round < *of + LOAD_ROUNDS);
        self.rounds.push_front((round, load));
    }

    /// The most parts of `least` packets that so many groups will fill, within `room`. `running` is what
    /// the round before seems to be bringing, and counts only if it shows a change.
    fn parts(&self, running: Option<usize>, groups: usize, room: usize, least: usize) -> u8 {
        let last = self.last();
        // The count runs high where paths are short, and a part that is too small hides less.
        let is_change = |load: &usize| *load < last - last / 4 || *load > last + last * 3 / 4;
        let load = running.filter(is_change).unwrap_or(last);
        // A small dip changes nothing either, since a phone builds its packet for the parts that it last saw.
        let near = self.rounds.iter().map(|(_, one)| *one).filter(|one| *one <= load + load / 12);
        let load = near.fold(load, usize::max);
        let lasting = self.rounds.iter().map(|(_, load)| *load).min();
        let lasting = lasting.filter(|_| self.rounds.len() as u64 == LOAD_ROUNDS).unwrap_or(0);
        let packets = room.min(groups * load.min(lasting.max(QUICK_PARTS * least)) / LANE);
        let fits =
            |parts: &u8| GROUPS.is_multiple_of(*parts) && packets / usize::from(*parts) >= least;
        let parts = (1..=GROUPS).rfind(fits).unwrap_or(1);
        // Gateways refuse extras from seven eighths of the room, and moved lanes and rides come on top.
        let full = room_of_one(room, least) / 6 * 5;
        // A surge's load swings, and one whole batch at its peak holds up several rounds.
        let peak = self.rounds.iter().map(|(_, one)| *one).fold(load, usize::max);
        let is_surging = room.min(groups * peak / LANE) > full && packets > full / 3 * 2;
        parts.max(1 + u8::from(is_surging))
    }
}

/// How much of a round's `room` a single batch may take. Each hop holds all of it before it sends any, so one
/// that filled the line would take two rounds longer than its halves, and hold up the next rounds too.
pub fn room_of_one(room: usize, least: usize) -> usize {
    (room / 3 * 2).max(least * 5 / 3)
}

impl Admission {
    /// The parts to offer in a round that has this room.
    pub(super) fn parts(&self, round: Round, room: usize, cx: &Cx) -> u8 {
        let (running, groups) = (self.lane_load(round - 1, cx), self.own_groups(round));
        cx.node.room.lane.parts(running, groups, room, cx.node.part_packets)
    }

    /// Once a round. The other hops go by what they have carried, so that a new entry has something to go by.
    pub(super) fn count_last_round(&self, cx: &mut Cx) {
        let (last, roster) = (cx.round - 1, &self.place.roster);
        let carried = || {
            let added = HOPS * roster.params.noise_for(roster.mailbox_count().into());
            let packets = cx.node.room.carried_in(last - 1)?.saturating_sub(added);
            let is_later_hop = self.entry.is_none() && self.runs(last - 1);
            (LANE * packets).checked_div(self.own_groups(last - 1)).filter(|_| is_later_hop)
        };
        if let Some(load) = self.lane_load(last, cx).or_else(carried) {
            cx.node.room.lane.note(last, load);
        }
    }

    /// What each of this entry's own lanes has brought in a round, or will have at its pace so far.
    /// Rides and the lanes of closed cascades go elsewhere next time, so they are left out.
    fn lane_load(&self, round: Round, cx: &Cx) -> Option<usize> {
        let (packets, own) = (self.entry.as_ref()?.own_packets(round)?, self.own_groups(round));
        let (params, time) = (cx.params(), cx.node.follower.clock().time(cx.io.now));
        let slots = params.schedule().slots();
        let first = params.rounds(round.0)
            + slots.start
            + UPLOAD.min(params.round() / 12)
            + params.schedule().bundling() / 2;
        let so_far = time.saturating_sub(first).div_duration_f64(slots.end - slots.start).min(1.0);
        let is_telling = so_far >= 0.5 && self.board.parts(round) > Some(0);
        ((f64::from(packets) * LANE as f64 / so_far) as usize)
            .checked_div(own)
            .filter(|load| is_telling && !self.is_new_epochs_dip(round, *load, cx))
    }

    /// Many phones miss an epoch's first round while they fetch its directory.
    fn is_new_epochs_dip(&self, round: Round, load: usize, cx: &Cx) -> bool {
        let roster = &self.place.roster;
        let before = cx.node.follower.roster(roster.epoch - 1);
        round == roster.starts
            && load < cx.node.room.lane.last()
            && before.is_some_and(|before| before.params.lanes == roster.params.lanes)
    }

    /// How many groups this cascade has in a round if none is closed.
    fn own_groups(&self, round: Round) -> usize {
        let order = Order::new(&self.place.roster, round);
        order.map_or(0, |order| order.groups_of(self.place.cascade).count())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(loads: &[usize]) -> LaneLoad {
        let mut lane = LaneLoad::default();
        (0..).zip(loads).for_each(|(round, load)| lane.note(Round(round), *load));
        lane
    }

    #[test]
    fn the_round_after_a_change_of_load_follows_it_and_a_rough_count_changes_nothing() {
        let parts = |last, running| after(&[last]).parts(Some(running), LANE, usize::MAX, 2600);
        assert_eq!([parts(2700, 8000), parts(8000, 7300), parts(8000, 5300)], [3, 3, 2]);
        assert_eq!(after(&[8000, 7600]).parts(None, LANE, usize::MAX, 2600), 3);
    }

    #[test]
    fn a_flood_of_under_eight_rounds_leaves_each_phone_a_third_of_its_lane() {
        let loads = [[2700; 8], [20_000; 8]].concat();
        let parts = |rounds| after(&loads[..rounds]).parts(Some(20_000), LANE, usize::MAX, 2600);
        assert_eq!([8, 15, 16].map(parts), [3, 3, 6]);
    }

    #[test]
    fn a_round_that_would_nearly_fill_a_thin_line_is_cut_in_two() {
        let parts = |(load, room)| after(&[load]).parts(None, LANE, room, 2600);
        assert_eq!([(3900, 6900), (3700, 6900), (4500, 20_000)].map(parts), [2, 1, 1]);
    }

    #[test]
    fn it_stays_in_two_through_a_surges_dips_but_not_when_that_is_over() {
        let parts = |loads: &[usize]| after(loads).parts(None, LANE, 6900, 2600);
        let calm = [&[4200][..], &[3100; 8]].concat();
        assert_eq!([&calm[..3], &calm, &[4200, 2400]].map(parts), [2, 1, 1]);
    }

    #[test]
    fn parts_follow_the_lanes_of_their_own_round_and_its_room() {
        let parts = |(lanes, room)| after(&[8000]).parts(None, lanes * LANE, room, 2600);
        assert_eq!([(2, 24_000), (1, 24_000), (0, 24_000), (2, 6000)].map(parts), [6, 3, 1, 2]);
    }
}
