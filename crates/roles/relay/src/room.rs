//! How many packets a round may take. See `docs/spec/gateways.md`.
//!
//! A line that is asked for more than it carries loses everything, receipts too. So the usual room
//! comes from the line that the charter promises, and is known before any load has shown what that is.
//! A relay grants more only as far as the links to its neighbours have each shown a faster line. A
//! neighbour that lies about its own link can overfill no other.

use std::collections::BTreeMap;

use lanternwire_machine::{Duration, NodeId};
use lanternwire_protocol::packet::{answer_len, packet_len};
use lanternwire_protocol::{HOPS, Params, Round, Schedule, burst_of};

use crate::admission::LaneLoad;
use crate::node::PART_PACKETS;

/// The part of a line, in percent, that packets may take. With more, a full round could outlast its journey.
const PACKETS_PERCENT: u64 = 72;
/// The same for a round that is too small to be cut into parts, which would follow each other down the cascade.
const UNCUT_PERCENT: u64 = 65;
/// What an entry must send of a packet's digests, its token and its two Merkle paths.
const PROOF_BYTES: usize = 500;
/// Slow links can bring the room down to this fraction of the usual, and no further.
const FLOOR: usize = 16;
/// A full cascade's batches and answers bunch, so a link that keeps up is still late in a few of its last rounds.
const FREE_LATE_ROUNDS: usize = 2;
pub const LATE_ROUNDS_COUNTED: u64 = 8;
/// Under overload the next takes this fraction off the usual room, and each further one doubles that, up to half.
/// A cut shows only two rounds later, so a line that is just too full is late twice more before it has helped.
const LATE_CUT: usize = 16;

/// A full round counts as a crowd until it has had its journey.
const CROWDED_ROUNDS: u64 = Schedule::JOURNEY_ROUNDS;

/// What a link may take whatever its load: a round trip across the world, and a sync.
const DELAY: Duration = Duration::from_millis(500);
/// What the news of it may take more, for each hop that passes that on.
const FURTHER: Duration = Duration::from_millis(100);
/// A batch may have as little as one part in this many of the line. Answers have the rest.
const SHARE: u32 = 2;

/// What a relay has learnt of its line and its load. It lasts from one placement to the next.
#[derive(Clone, Default)]
pub struct Room {
    /// What the slowest link after it would carry in time.
    pub carried: Option<usize>,
    /// The recent rounds in which one of its links was late, if it is overloaded.
    pub late_rounds: usize,
    pub lane: LaneLoad,
    /// The bytes a second that the link to each of its mates has shown.
    pub rates: BTreeMap<NodeId, u64>,
    /// The last two rounds that had any packets at this hop, the newest first, and how many.
    loads: [(Round, usize); 2],
}

impl Room {
    /// What it would offer as an entry on the least line.
    pub fn packets(&self, params: &Params) -> usize {
        self.offer([], params)
    }

    /// What it would offer as an entry with these neighbours, if all the others granted as much.
    pub fn offer(&self, neighbours: impl IntoIterator<Item = NodeId>, params: &Params) -> usize {
        self.grant(neighbours, params).min(self.carried.unwrap_or(usize::MAX)).max(floor(params))
    }

    /// The packets that its own line has room for, between these neighbours.
    pub fn grant(&self, neighbours: impl IntoIterator<Item = NodeId>, params: &Params) -> usize {
        let shown = neighbours.into_iter().map(|id| self.rates.get(&id).copied()).min().flatten();
        let rate = params.least_line.max(shown.unwrap_or(0));
        let fits = room_on(rate, params).min(self.carried.unwrap_or(usize::MAX));
        let usual = usual_room(params);
        match self.late_rounds.saturating_sub(FREE_LATE_ROUNDS) {
            0 => fits.max(usual),
            late => usual - usual / (LATE_CUT >> (late - 1)).max(2),
        }
    }

    /// For a cascade of other relays, which has the charter's lines until it shows otherwise.
    pub fn forget_slow_links(&mut self, params: &Params) {
        self.carried = self.carried.map(|carried| carried.max(usual_room(params)));
    }

    /// Whether a round has lately come near to filling the room that it would offer.
    pub fn is_crowded(&self, now: Round, params: &Params) -> bool {
        let is_full = |packets: usize| 4 * packets >= 3 * self.packets(params);
        self.loads
            .iter()
            .any(|(round, packets)| *round + CROWDED_ROUNDS >= now && is_full(*packets))
    }

    pub fn note_load(&mut self, round: Round, packets: usize) {
        match self.loads.iter_mut().find(|(of, _)| *of == round) {
            _ if packets == 0 => {}
            Some((_, load)) => *load += packets,
            None => self.loads = [(round, packets), self.loads[0]],
        }
    }

    pub fn carried_in(&self, round: Round) -> Option<usize> {
        self.loads.iter().find(|(of, _)| *of == round).map(|(_, packets)| *packets)
    }

    /// The packets that a round will bring this relay, going by the last.
    pub fn load(&self) -> usize {
        self.loads[0].1.max(self.lane.last())
    }
}

/// The bytes that a line of this rate carries in a round.
fn in_a_round(rate: u64, params: &Params) -> u64 {
    rate.saturating_mul(params.round_ms) / 1000
}

/// What one packet takes of the busiest line, which is the way out of its entry.
fn cost(params: &Params) -> usize {
    carriage(params, 0) + PROOF_BYTES
}

/// A packet and its answer on a link.
fn carriage(params: &Params, link: usize) -> usize {
    packet_len(params, link) + answer_len(params, link)
}

/// What the exit's line can take of an entry's `room`. It also carries what the hops add and what gateways
/// let in beyond their credit, and on a thin line that outweighs its packets' being shorter.
pub fn fit_for_exit(room: usize, (seats, mailboxes): (usize, usize), params: &Params) -> usize {
    let added =
        params.noise_for(mailboxes) + usize::from(Params::MOST_LOOPS.min(params.relay_loops));
    let (usual, each) = (usual_room(params), carriage(params, HOPS));
    let least = bytes_for_packets(params.least_line, params);
    let left = (room * cost(params)).max(least).saturating_sub(HOPS * added * each);
    let fits = (left / each).saturating_sub(bursts(room, seats));
    room.min(fits.max(usual.div_ceil(2)))
}

/// What gateways let in beyond their credit.
pub fn bursts(room: usize, seats: usize) -> usize {
    seats * burst_of((room / seats) as u32) as usize
}

/// The room of a cascade on the least line that nothing slows.
pub fn usual_room(params: &Params) -> usize {
    room_on(params.least_line, params)
}

fn room_on(rate: u64, params: &Params) -> usize {
    (bytes_for_packets(rate, params) / cost(params)).clamp(1, params.max_packets(0))
}

fn bytes_for_packets(rate: u64, params: &Params) -> usize {
    let [cut, uncut] = [PACKETS_PERCENT, UNCUT_PERCENT]
        .map(|percent| (in_a_round(rate, params) / 100).saturating_mul(percent) as usize);
    if cut / cost(params) >= 2 * PART_PACKETS { cut } else { uncut }
}

/// No grant and no slow link brings an open round's room under this.
pub fn floor(params: &Params) -> usize {
    usual_room(params).div_ceil(FLOOR)
}

/// An honest entry offers less than this only if a link is slow.
pub fn least_room(params: &Params) -> usize {
    usual_room(params) / 4
}

fn on_the_line(params: &Params, packets: usize) -> Duration {
    Duration::from_micros((packets * packet_len(params, 0)) as u64 * 1_000_000 / params.least_line)
}

/// How long a round's packets may take over a link that is this many `further` than the next.
pub fn allowance(params: &Params, packets: usize, further: u32) -> Duration {
    DELAY + FURTHER * further + on_the_line(params, packets) * SHARE
}

/// How long answers may take from the exit's receipt, over this many links. The exit may have to wait
/// for a mailbox that is down.
pub fn way_back(params: &Params, packets: usize, links: u32) -> Duration {
    let mailboxes = params.round() + allowance(params, packets, 0) * 2;
    mailboxes + (FURTHER * 3 / 2 + on_the_line(params, packets)) * links
}

#[cfg(test)]
mod tests {
    use lanternwire_protocol::Step;

    use super::*;

    fn with_line(mbit: u64) -> Params {
        Params { least_line: mbit * 125_000, ..Params::default() }
    }

    #[test]
    fn the_slowest_link_takes_from_the_room_down_to_a_floor() {
        let (params, most) = (with_line(50), usual_room(&with_line(50)));
        let room = |carried| Room { carried, ..Room::default() }.packets(&params);
        assert!((6800..7000).contains(&most), "{most}");
        assert_eq!([None, Some(9000), Some(1000)].map(room), [most, most, 1000]);
        assert_eq!(room(Some(1)), most.div_ceil(FLOOR));
    }

    #[test]
    fn a_round_that_is_nearly_full_is_a_crowd_until_it_has_had_its_journey() {
        let (params, mut room) = (with_line(50), Room::default());
        room.note_load(Round(10), usual_room(&params) / 2);
        assert!(!room.is_crowded(Round(11), &params));
        room.note_load(Round(10), usual_room(&params) / 2);
        assert_eq!([16, 17].map(|now| room.is_crowded(Round(now), &params)), [true, false]);
    }

    #[test]
    fn a_few_late_rounds_cost_no_room_and_many_cost_half() {
        let (params, usual) = (with_line(50), usual_room(&with_line(50)));
        let grant = |late_rounds| Room { late_rounds, ..Room::default() }.grant([], &params);
        assert_eq!([2, 4, 8].map(grant), [usual, usual - usual / 8, usual - usual / 2]);
    }

    #[test]
    fn a_new_network_asks_no_more_than_50_mbit_s_and_has_room_for_two_full_parts() {
        assert_eq!(usual_room(&Params::proposed()), usual_room(&with_line(50)));
        assert!(
            fit_for_exit(usual_room(&Params::proposed()), (9, 49), &Params::proposed()) >= 6800
        );
    }

    #[test]
    fn a_line_of_250_mbit_s_has_room_for_over_three_lanes_of_the_spike() {
        let params = Params { least_line: 31_250_000, ..Params::proposed() };
        assert!(fit_for_exit(usual_room(&params), (9, 49), &params) >= 24_800);
    }

    #[test]
    fn a_grant_grows_only_with_the_slower_of_its_links_and_with_what_later_hops_carry() {
        let (params, [slow, fast, unknown]) = (with_line(50), [1, 2, 3].map(|n| NodeId([n; 32])));
        let (usual, rates) =
            (usual_room(&params), [(slow, 2 * params.least_line), (fast, u64::MAX)]);
        let grant = |other, carried| {
            Room { rates: rates.into(), carried, ..Room::default() }.grant([fast, other], &params)
        };
        assert_eq!([grant(unknown, None), grant(slow, None) / 2], [usual; 2]);
        assert_eq!([None, Some(7000), Some(1)].map(|it| grant(fast, it)), [32_000, 7000, usual]);
    }

    #[test]
    fn a_full_round_gets_through_on_the_least_line_before_any_timer_runs_out() {
        for round_ms in [300, 4000, 60_000] {
            for params in [2, 50, 250, 1000].map(|mbit| Params { round_ms, ..with_line(mbit) }) {
                let (room, schedule) = (usual_room(&params) as u64, params.schedule());
                let [out, back] = [packet_len, answer_len].map(|len| room * len(&params, 0) as u64);
                // Trails and directories may take a third of each line meanwhile.
                let rounds =
                    |bytes| bytes as f64 / (in_a_round(params.least_line, &params) * 2 / 3) as f64;
                assert!(
                    rounds(out) <= schedule.link_time(Step::LAST).div_duration_f64(params.round())
                );
                // A second part follows the first by one link.
                let links = if room as usize >= 2 * PART_PACKETS { HOPS.div_ceil(2) } else { HOPS };
                assert!(1.5 * links as f64 * rounds(out + back) <= Schedule::JOURNEY_ROUNDS as f64);
            }
        }
    }
}
