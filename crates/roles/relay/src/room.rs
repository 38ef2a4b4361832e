//! How many packets a round may take. See `docs/spec/doors.md`.
//!
//! A line that is asked for more than it carries loses everything, receipts too. So the usual room
//! comes from the line that the charter promises, and is known before any load has shown what that is.
//! A relay grants more only as far as the links to its neighbours have each shown a faster line. A
//! neighbour that lies about its own link can overfill no other.

use std::collections::BTreeMap;

use lanternwire_machine::{Duration, NodeId};
use lanternwire_protocol::packet::{answer_len, packet_len};
use lanternwire_protocol::{Doors, HOPS, Params, Round};

use crate::admission::LaneLoad;
use crate::door::first_timers_room;

/// The part of a line, in percent, that packets may take, and that they and refusals may.
const PACKETS_PERCENT: u64 = 68;
const ALL_PERCENT: u64 = 85;
/// This much of the packets' part is there only while the entry's own door has little to do. The first
/// refusals come out of it, and a single lane gets none of it.
const SLACK_PERCENT: u64 = 10;
/// What a connection costs its door's line each way, whatever is said on it.
const CONNECTION_BYTES: usize = 1000;
/// The same for a phone that is turned away.
const REFUSAL_BYTES: u64 = CONNECTION_BYTES as u64 + 400;
/// A packet's digests, its token and its two Merkle paths, and what the entry must send of those.
const PROOF_BYTES: usize = 850;
const OWN_PROOF_BYTES: usize = 350;
/// A door's card, and the three statements that it shows a phone.
const SHOWN_BYTES: usize = 2200;
/// Slow links and refusals can bring the room down to this fraction of the usual, and no further.
const FLOOR: usize = 16;
/// Under overload each late round takes this fraction off the usual room, down to half. A line that
/// is often a little late has nothing in hand for the calls that a failure brings.
const LATE_CUT: usize = 4;

/// What a link may take whatever its load: a round trip across the world, and a sync.
const DELAY: Duration = Duration::from_millis(500);
/// What the news of it may take more, for each hop that passes that on.
const FURTHER: Duration = Duration::from_millis(100);
/// A batch may have as little as one part in this many of the line. Answers and phones have the rest.
const SHARE: u32 = 2;

/// What a relay has learnt of its line and its load. It lasts from one placement to the next.
#[derive(Clone, Default)]
pub struct Room {
    /// What the slowest link after it would carry in time.
    pub carried: Option<usize>,
    /// The phones that its own door turned away in the last round, or in this one if that is more.
    pub refused: u64,
    /// Whether any of them met a full round, and not a closed one.
    pub is_crowded: bool,
    /// The recent rounds in which one of its links was late, if it is overloaded.
    pub late_rounds: usize,
    pub lane: LaneLoad,
    /// The bytes a second that the link to each of its mates has shown.
    pub rates: BTreeMap<NodeId, u64>,
    /// The last round that had any packets at this hop, and how many.
    load: (Round, usize),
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
        let most = match self.late_rounds {
            0 => fits.max(usual),
            late => usual - usual * late.min(LATE_CUT / 2) / LATE_CUT,
        };
        self.left_by_refusals(rate, params).clamp(floor(params), most)
    }

    /// Whether the phones that it turns away leave the least line under half of the usual room.
    pub fn is_swamped(&self, params: &Params) -> bool {
        2 * self.left_by_refusals(params.least_line, params) < usual_room(params)
    }

    /// Whether it turns away so many phones from full rounds that they take a real part of the least line.
    /// One stalled cascade makes every door turn away a few.
    pub fn is_thronged(&self, params: &Params) -> bool {
        let slack = in_a_round(params.least_line, params) * SLACK_PERCENT / 100;
        self.is_crowded && self.refused * REFUSAL_BYTES > slack
    }

    fn left_by_refusals(&self, rate: u64, params: &Params) -> usize {
        let [packets, slack, all] = [PACKETS_PERCENT, SLACK_PERCENT, ALL_PERCENT]
            .map(|percent| in_a_round(rate, params) * percent / 100);
        let refusals = self.refused * REFUSAL_BYTES;
        all.saturating_sub(refusals).min(packets - refusals.min(slack)) as usize / cost(params)
    }

    pub fn note_load(&mut self, round: Round, packets: usize) {
        match &mut self.load {
            _ if packets == 0 => {}
            (last, load) if *last == round => *load += packets,
            other => *other = (round, packets),
        }
    }

    /// The packets that a round will bring this relay, going by the last.
    pub fn load(&self) -> usize {
        self.load.1.max(self.lane.last())
    }
}

/// The bytes that a line of this rate carries in a round.
fn in_a_round(rate: u64, params: &Params) -> u64 {
    rate.saturating_mul(params.round_ms) / 1000
}

/// What one packet takes of the busiest line, which is the way out of its entry. That relay is also
/// the door of about one packet in five.
fn cost(params: &Params) -> usize {
    carriage(params, 0) + OWN_PROOF_BYTES + door_cost(params)
}

/// A packet and its answer on a link.
fn carriage(params: &Params, link: usize) -> usize {
    packet_len(params, link) + answer_len(params, link)
}

fn door_cost(params: &Params) -> usize {
    (CONNECTION_BYTES + SHOWN_BYTES + answer_len(params, 0) + PROOF_BYTES) / HOPS
}

/// What the exit's line can take of an entry's `room`. It also carries what the hops add and what doors
/// let in beyond their shares, and on a thin line that outweighs its packets' being shorter.
pub fn fit_for_exit(room: usize, mailboxes: usize, params: &Params) -> usize {
    let added =
        params.noise_for(mailboxes) + usize::from(Params::MOST_LOOPS.min(params.relay_loops));
    let beyond = Doors::FEWEST * first_timers_room((room / Doors::FEWEST) as u32) as usize;
    let (usual, each) = (usual_room(params), carriage(params, HOPS));
    let least = in_a_round(params.least_line, params) * PACKETS_PERCENT / 100;
    let left = (room * cost(params)).max(least as usize).saturating_sub(HOPS * added * each);
    let fits = (left / (each + door_cost(params))).saturating_sub(beyond);
    room.min(fits.max(usual.div_ceil(2)))
}

/// The room of a cascade on the least line that nothing slows.
pub fn usual_room(params: &Params) -> usize {
    room_on(params.least_line, params)
}

fn room_on(rate: u64, params: &Params) -> usize {
    let fits = (in_a_round(rate, params) * PACKETS_PERCENT / 100) as usize / cost(params);
    fits.clamp(1, params.max_packets(0))
}

/// What a single lane's doors may bring of this `room`. A lane that is so busy keeps the entry's door as busy.
pub fn one_lanes_room(room: usize, params: &Params) -> usize {
    let line = in_a_round(params.least_line, params) as usize / cost(params);
    let line = line.max(room * 100 / PACKETS_PERCENT as usize);
    room.min(line * (PACKETS_PERCENT - SLACK_PERCENT) as usize / 100).max(1)
}

/// No grant and no slow link brings an open round's room under this.
pub fn floor(params: &Params) -> usize {
    usual_room(params).div_ceil(FLOOR)
}

/// What an entry takes at most in a round of this `room`, since its doors can't keep exactly to their shares.
pub fn most_taken(room: usize, params: &Params) -> usize {
    params.max_packets(0).min(room * 5 / 4 + 100)
}

/// An honest entry offers less than this only if a link is slow, or its own door is swamped.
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
    use lanternwire_protocol::{Schedule, Step};

    use super::*;

    fn with_line(mbit: u64) -> Params {
        Params { least_line: mbit * 125_000, ..Params::default() }
    }

    #[test]
    fn refusals_and_the_slowest_link_each_take_from_the_room_down_to_a_floor() {
        let (params, most) = (with_line(50), usual_room(&with_line(50)));
        let room = |carried, refused| Room { carried, refused, ..Room::default() }.packets(&params);
        assert!((4900..5100).contains(&most), "{most}");
        assert_eq!([room(None, 0), room(Some(9000), 0)], [most; 2]);
        assert!((4100..4400).contains(&room(None, 2500)));
        assert!((most / 2..most * 7 / 8).contains(&room(None, 7000)));
        assert_eq!(room(Some(1000), 7000), 1000);
        assert_eq!([room(Some(1), 0), room(None, 1 << 20)], [most.div_ceil(FLOOR); 2]);
    }

    #[test]
    fn a_few_refusals_are_no_throng() {
        let room = |refused| Room { refused, is_crowded: true, ..Room::default() };
        assert_eq!([100, 2500].map(|it| room(it).is_thronged(&with_line(50))), [false, true]);
    }

    #[test]
    fn the_usual_line_has_room_for_over_three_lanes_of_the_spike() {
        let params = Params::proposed();
        assert!(fit_for_exit(usual_room(&params), 49, &params) >= 24_800);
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
                // Doors may take a third of each line meanwhile.
                let rounds =
                    |bytes| bytes as f64 / (in_a_round(params.least_line, &params) * 2 / 3) as f64;
                assert!(
                    rounds(out) <= schedule.link_time(Step::LAST).div_duration_f64(params.round())
                );
                assert!(1.5 * HOPS as f64 * rounds(out + back) <= Schedule::JOURNEY_ROUNDS as f64);
            }
        }
    }
}
