//! How fast the links after a hop are, from when their receipts come.
//!
//! Batches that need more than a round to cross a link queue there until one is too late. So each
//! hop times those links, and an entry lets in only what the slowest could carry in time.

use std::collections::{BTreeMap, VecDeque};

use lanternwire_machine::{Awake, Duration};
use lanternwire_protocol::{BatchId, HOPS, Params, Round};

use crate::dispute::allowance;
use crate::room::{Room, least_room};

/// The part of a round, in percent, that its batches may take over their slowest link.
const TARGET_PERCENT: u128 = 85;

#[derive(Default)]
pub struct Pace {
    out: BTreeMap<BatchId, Out>,
    links: [Link; HOPS],
}

struct Out {
    packets: usize,
    sent: Awake,
    last_news: Awake,
    crossed: usize,
}

#[derive(Default)]
struct Link {
    /// When it last finished with a batch. Time in line behind that says nothing of its speed.
    free: Awake,
    /// The packets and the time of the last two rounds. One slow round may be only a pause.
    rounds: VecDeque<(Round, usize, Duration)>,
}

impl Pace {
    pub fn sent(&mut self, batch: BatchId, packets: usize, room: &mut Room, now: Awake) {
        self.out.insert(batch, Out { packets, sent: now, last_news: now, crossed: 0 });
        room.note_load(batch.round, packets);
    }

    /// Notes a later hop's receipt.
    pub fn crossed(&mut self, batch: &BatchId, params: &Params, room: &mut Room, now: Awake) {
        let Some(out) = self.out.get_mut(batch) else { return };
        let link = &mut self.links[out.crossed.min(HOPS - 1)];
        let free = std::mem::replace(&mut link.free, now);
        let time = now - std::mem::replace(&mut out.last_news, now).max(free);
        out.crossed += 1;
        match link.rounds.back_mut() {
            _ if out.packets == 0 => return,
            Some((round, packets, sum)) if *round == batch.round => {
                (*packets, *sum) = (*packets + out.packets, *sum + time);
            }
            _ => link.rounds.push_back((batch.round, out.packets, time)),
        }
        link.rounds.drain(..link.rounds.len().saturating_sub(2));
        let before = room.carried.unwrap_or(usize::MAX);
        let fits = |(_, packets, time): &(Round, usize, Duration)| {
            let allowed = params.round().as_micros() * TARGET_PERCENT / 100;
            let fits = (*packets as u128 * allowed / time.as_micros().max(1)) as usize;
            // A quick crossing is mostly the link's delay, so it shows no limit.
            // One that no neighbour could dispute leaves the room that hop 2 expects.
            match *time {
                quick if quick < params.round() / 8 => fits.max(before).max(least_room(params)),
                fair if fair <= allowance(params, *packets, HOPS as u32 - 2) => {
                    fits.max(least_room(params))
                }
                _ => fits,
            }
        };
        let best = |link: &Link| {
            let unconfirmed = (link.rounds.len() == 1).then_some(before);
            link.rounds.iter().map(fits).chain(unconfirmed).max()
        };
        room.carried = self.links.iter().filter_map(best).min();
    }

    /// The batch is back, or has stalled.
    pub fn ended(&mut self, batch: &BatchId) {
        self.out.remove(batch);
    }

    /// The room to offer. A queue on the first link shows in no batch's own time, and would make every
    /// round late at the second hop, so the entry lets it drain.
    pub fn offered(&self, room: usize, params: &Params, now: Awake) -> usize {
        let is_late = |out: &Out| out.crossed == 0 && now - out.sent > params.round() * 3 / 2;
        if self.out.values().any(is_late) { (room * 5).div_ceil(8) } else { room }
    }

    /// How long the oldest batch has been out.
    pub fn oldest(&self, now: Awake) -> Duration {
        self.out.values().next().map_or(Duration::ZERO, |out| now - out.sent)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The room after rounds of three batches of `packets`, each of which took these times a link.
    fn room_after(packets: usize, rounds: &[[u64; 4]]) -> usize {
        let (params, mut pace, mut room) = (Params::default(), Pace::default(), Room::default());
        for (round, links_ms) in (0..).zip(rounds) {
            let start = Awake(params.rounds(10 * round));
            let mut news = Vec::new();
            let mut free = [start; 4];
            for part in 0..3 {
                let (batch, mut at) =
                    (BatchId { round: Round(round), part, ..BatchId::default() }, start);
                pace.sent(batch, packets, &mut room, start);
                for (free, ms) in free.iter_mut().zip(links_ms) {
                    at = at.max(*free) + Duration::from_millis(*ms);
                    *free = at;
                    news.push((at, batch));
                }
            }
            news.sort();
            news.into_iter().for_each(|(at, batch)| pace.crossed(&batch, &params, &mut room, at));
        }
        room.packets(&params)
    }

    #[test]
    fn the_slowest_link_sets_the_room() {
        let most = crate::room::most_room(&Params::default());
        assert_eq!(room_after(2500, &[[200, 1000, 300, 100]; 2]), 8500);
        assert_eq!(room_after(2500, &[[100; 4]; 2]), most);
    }

    #[test]
    fn an_entry_offers_less_only_while_a_batch_is_late_on_its_own_link() {
        let (params, mut pace, mut room) = (Params::default(), Pace::default(), Room::default());
        let at = |quarters| Awake(params.round() * quarters / 4);
        pace.sent(BatchId::default(), 800, &mut room, at(0));
        assert_eq!([3, 7].map(|now| pace.offered(800, &params, at(now))), [800, 500]);
        pace.crossed(&BatchId::default(), &params, &mut room, at(8));
        assert_eq!(pace.offered(800, &params, at(11)), 800);
    }

    #[test]
    fn one_slow_round_limits_nothing_and_nor_does_a_light_load() {
        let most = crate::room::most_room(&Params::default());
        assert_eq!(room_after(2500, &[[200; 4], [200, 2200, 200, 200]]), most);
        assert_eq!(room_after(3, &[[90; 4]; 3]), most);
    }

    #[test]
    fn a_light_load_has_the_least_room_back_once_its_links_are_quick_again() {
        let (slow, quick) = ([2800, 50, 50, 50], [50; 4]);
        assert!(room_after(1, &[slow, slow, quick]) >= least_room(&Params::default()));
    }
}
