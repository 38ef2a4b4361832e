//! How fast the links after a hop are, from when their lists come.
//!
//! Batches that need more than a round to cross a link queue there until one is too late. So an
//! entry lets in only what the slowest link could carry in time.
//!
//! A link that is further away is allowed a little longer before it is slow. So one that is slow for
//! one hop is slow for every honest hop nearer to it, however finely its delay is chosen.

use std::collections::{BTreeMap, VecDeque};

use lanternwire_machine::{Awake, Duration};
use lanternwire_protocol::{BatchId, HOPS, Hop, Params, Round};

use super::event::Sighting;
use crate::room::{Room, allowance, least_room, way_back};

/// What a crossing takes however few its packets are: the way there, a sync, and the way back for its list.
const LATENCY: Duration = Duration::from_millis(250);
/// How often a queue may cut the room to ⅝, which leaves about a 16th.
const MOST_CUTS: u128 = 6;
/// A full cascade that keeps up has each batch back within this many rounds.
const USUAL_JOURNEY: u64 = 4;

#[derive(Default)]
pub struct Pace {
    out: BTreeMap<BatchId, Out>,
    /// By the hop that each leads to.
    links: [Link; HOPS],
}

#[derive(Clone, Copy)]
struct Out {
    packets: usize,
    /// The loops and noise that this hop has added, as each later one will.
    added: usize,
    sent: Awake,
    /// How many hops have signed for it, and since when.
    signed: usize,
    since: Awake,
}

#[derive(Default)]
struct Link {
    /// When it last finished with a batch. Time in line behind that says nothing of its speed.
    free: Awake,
    /// The last two. One slow round may be only a pause.
    rounds: VecDeque<Crossing>,
}

/// One round's batches on one link.
#[derive(Clone, Copy, Default)]
struct Crossing {
    round: Round,
    packets: usize,
    added: usize,
    time: Duration,
}

impl Link {
    /// Notes that a batch has crossed with what so many `hops` have added, and gives its round so far.
    fn add(&mut self, round: Round, (out, hops): (Out, usize), now: Awake) -> Crossing {
        let time = now - out.since.max(std::mem::replace(&mut self.free, now));
        let at = self.rounds.iter().position(|one| one.round == round);
        let before = at.and_then(|at| self.rounds.remove(at)).unwrap_or_default();
        let (packets, added) = (before.packets + out.packets, before.added + hops * out.added);
        let all = Crossing { round, packets, added, time: before.time + time };
        self.rounds.extend((packets > 0).then_some(all));
        self.rounds.drain(..self.rounds.len().saturating_sub(2));
        all
    }

    /// What it would carry in a round, given what the slowest link would `before`.
    fn carries(&self, before: usize, params: &Params) -> Option<usize> {
        let fits = |&Crossing { packets, added, time, .. }: &Crossing| {
            let latency = LATENCY.min(time / 2).min(params.round() / 16);
            let [allowed, took] = [params.round(), time].map(|all| (all - latency).as_micros());
            let fits = ((packets + added) as u128 * allowed / took.max(1)) as usize;
            let fits = fits.saturating_sub(added);
            // A quick crossing is mostly the link's delay, so it shows no limit.
            // One that no neighbour could dispute leaves the room that hop 2 expects.
            match time {
                quick if quick < params.round() / 8 => fits.max(before).max(least_room(params)),
                fair if fair <= allowance(params, packets, HOPS as u32 - 2) => {
                    fits.max(least_room(params))
                }
                _ => fits,
            }
        };
        let unconfirmed = (self.rounds.len() == 1).then_some(before);
        self.rounds.iter().map(fits).chain(unconfirmed).max()
    }
}

impl Pace {
    /// Takes where each batch stands, and gives the rounds that have turned out slow.
    pub fn follow(
        &mut self,
        batches: impl Iterator<Item = Sighting>,
        (params, hop): (&Params, Hop),
        room: &mut Room,
        now: Awake,
    ) -> Vec<Round> {
        let (before, mut slow) = (std::mem::take(&mut self.out), Vec::new());
        for Sighting { batch, packets, added, signed, .. } in batches.filter(|one| !one.is_lost) {
            let mut out = match (before.get(&batch), signed) {
                (Some(out), _) => *out,
                (None, None) => continue,
                (None, Some(signed)) => {
                    room.note_load(batch.round, packets);
                    Out { packets, added, sent: now, signed, since: now }
                }
            };
            for link in out.signed..signed.unwrap_or(HOPS + 1) {
                let further = (link - hop.index()).saturating_sub(1) as u32;
                let is_slow = if link < HOPS {
                    let Crossing { packets, time, .. } =
                        self.links[link].add(batch.round, (out, link - hop.index()), now);
                    let carries =
                        |one: &Link| one.carries(room.carried.unwrap_or(usize::MAX), params);
                    room.carried = self.links.iter().filter_map(carries).min().or(room.carried);
                    time > allowance(params, packets, further)
                } else {
                    now - out.since > way_back(params, packets, further)
                };
                slow.extend(is_slow.then_some(batch.round));
                out.since = now;
            }
            self.out.extend(signed.map(|signed| (batch, Out { signed, ..out })));
        }
        slow
    }

    pub fn backlog(&self, params: &Params, now: Awake) -> Backlog {
        let lag = |out: &Out| (now - out.sent).saturating_sub(params.rounds(out.signed as u64));
        let on_their_way = self.out.values().filter(|out| out.signed < HOPS);
        Backlog {
            oldest: self.out.values().next().map_or(Duration::ZERO, |out| now - out.sent),
            overdue: on_their_way.map(lag).max().unwrap_or_default(),
        }
    }
}

/// How far behind a cascade's batches are.
#[derive(Clone, Copy, Default)]
pub struct Backlog {
    /// How long the oldest has been out.
    pub oldest: Duration,
    /// The most that one is overdue at a hop. Each hop allows a round more.
    overdue: Duration,
}

impl Backlog {
    pub fn and(self, other: Self) -> Self {
        Self { oldest: self.oldest.max(other.oldest), overdue: self.overdue.max(other.overdue) }
    }

    /// The room to offer. A queue at a link shows in no batch's own time, and would make every round
    /// too late for the hop after it, so the entry lets it drain.
    ///
    /// Short queues at many links add up too. So the room also shrinks as the journey grows, which keeps
    /// about as many packets on their way.
    pub fn offered(self, room: usize, params: &Params) -> usize {
        let halves = self.overdue.as_millis() * 2 / params.round().as_millis();
        let usual = params.rounds(USUAL_JOURNEY);
        let room = (room as f64 * usual.div_duration_f64(self.oldest.max(usual))).ceil();
        (0..halves.min(MOST_CUTS)).fold(room as usize, |room, _| (room * 5).div_ceil(8))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::room::usual_room;

    fn sighting(round: u64, part: u8, packets: usize, signed: usize) -> Sighting {
        let batch = BatchId { round: Round(round), part, ..BatchId::default() };
        Sighting { batch, packets, added: 0, signed: Some(signed), is_lost: false }
    }

    /// A hop's room, and whether it found a round slow, after rounds of several batches of `packets`,
    /// each of which took these times a link.
    fn after(hop: Hop, (parts, packets): (u8, usize), rounds: &[[u64; 4]]) -> (usize, bool) {
        let (params, mut pace, mut room) = (Params::default(), Pace::default(), Room::default());
        let mut is_slow = false;
        for (round, links_ms) in (0..).zip(rounds) {
            let start = Awake(params.rounds(10 * round));
            let (mut news, mut free) = (vec![(start, None)], [start; 4]);
            for part in 0..parts {
                let mut at = start;
                for (free, ms) in free.iter_mut().zip(links_ms).skip(hop.index()) {
                    at = at.max(*free) + Duration::from_millis(*ms);
                    *free = at;
                    news.push((at, Some(part)));
                }
            }
            news.sort();
            for (now, _) in &news {
                let crossed =
                    |part| news.iter().filter(|one| one.0 <= *now && one.1 == Some(part)).count();
                let all =
                    (0..parts).map(|n| sighting(round, n, packets, hop.index() + 1 + crossed(n)));
                is_slow |= !pace.follow(all, (&params, hop), &mut room, *now).is_empty();
            }
        }
        (room.packets(&params), is_slow)
    }

    fn room_after(packets: usize, rounds: &[[u64; 4]]) -> usize {
        after(Hop::ENTRY, (3, packets), rounds).0
    }

    /// The hops that find a round of 7 MB batches slow, if its last link takes this long for each.
    fn finders(parts: u8, last_ms: u64) -> Vec<usize> {
        let packets = 7_000_000 / lanternwire_protocol::packet::packet_len(&Params::default(), 0);
        let finds = |hop: &Hop| after(*hop, (parts, packets), &[[1, 1, 1, last_ms]]).1;
        Hop::all().take(HOPS - 1).filter(finds).map(Hop::index).collect()
    }

    #[test]
    fn a_link_is_slow_for_the_hops_nearest_to_it_first() {
        let found = [900, 1000, 1100, 1300].map(|ms| finders(1, ms));
        assert_eq!(found, [vec![], vec![3], vec![2, 3], vec![0, 1, 2, 3]]);
    }

    #[test]
    fn a_rounds_parts_share_one_delay_and_are_not_charged_for_waiting_in_line() {
        assert_eq!([450, 900].map(|ms| finders(6, ms).len()), [0, 4]);
    }

    #[test]
    fn the_slowest_link_sets_the_room() {
        let most = usual_room(&Params::default());
        assert_eq!(room_after(2500, &[[200, 1000, 300, 100]; 2]), 10_227);
        assert_eq!(room_after(2500, &[[100; 4]; 2]), most);
    }

    #[test]
    fn an_entry_offers_less_only_while_a_batch_is_late_at_a_link_or_overall_and_less_the_later_it_is()
     {
        let (params, mut pace, mut room) = (Params::default(), Pace::default(), Room::default());
        let mut offer = |(quarters, signed)| {
            let (now, batch) = (Awake(params.round() * quarters / 4), sighting(0, 0, 800, signed));
            pace.follow([batch].into_iter(), (&params, Hop::ENTRY), &mut room, now);
            pace.backlog(&params, now).offered(800, &params)
        };
        assert_eq!([(0, 1), (3, 1), (5, 1), (7, 1)].map(&mut offer), [800, 800, 800, 500]);
        assert_eq!([(9, 2), (11, 2), (13, 2)].map(&mut offer), [800, 500, 313]);
        assert_eq!([(15, 5), (20, 5), (32, 5)].map(&mut offer), [800, 640, 400]);
    }

    #[test]
    fn a_link_that_carries_mostly_noise_is_not_taken_for_a_thin_one() {
        let params = Params { least_line: 6_250_000, ..Params::default() };
        let (mut pace, mut room) = (Pace::default(), Room::default());
        for (round, signed) in (0..3).flat_map(|round| (1..=HOPS).map(move |it| (round, it))) {
            let now = Awake(params.rounds(round) + Duration::from_millis(520) * signed as u32);
            let batch = Sighting { added: 1000, ..sighting(round, 0, 40, signed) };
            pace.follow([batch].into_iter(), (&params, Hop::ENTRY), &mut room, now);
        }
        assert_eq!(room.packets(&params), usual_room(&params));
    }

    #[test]
    fn one_slow_round_limits_nothing_and_nor_does_a_light_load() {
        let most = usual_room(&Params::default());
        assert_eq!(room_after(2500, &[[200; 4], [200, 2200, 200, 200]]), most);
        assert_eq!(room_after(3, &[[90; 4]; 3]), most);
    }

    #[test]
    fn a_light_load_has_the_least_room_back_once_its_links_are_quick_again() {
        let (slow, quick) = ([2800, 50, 50, 50], [50; 4]);
        assert!(room_after(1, &[slow, slow, quick]) >= least_room(&Params::default()));
    }
}
