//! How fast a cascade is, from when its receipts and answers come.
//!
//! Batches that need more than a round to cross a link queue there until one is too late. So each
//! hop times the links after it, and an entry lets in only what the slowest could carry in time.

use std::collections::{BTreeMap, VecDeque};

use lanternwire_machine::{Awake, Duration};
use lanternwire_protocol::{BatchId, HOPS, Params, Round};

use crate::room::Room;

/// The part of a round, in percent, that its batches may take over their slowest link.
const TARGET_PERCENT: u128 = 75;
/// The rounds whose journeys and silences are remembered.
const RECENT: usize = 4;

/// What a relay takes from one placement to the next, where its own line is still the same.
#[derive(Clone, Default)]
pub struct Experience {
    pub room: Room,
    silence: Option<Duration>,
}

#[derive(Default)]
pub struct Pace {
    out: BTreeMap<BatchId, Out>,
    links: [Link; HOPS],
    /// For the last rounds that came back: how long each took, and its longest time without news.
    returns: VecDeque<(Round, Duration, Duration)>,
    last_news: Awake,
    longest_silence: Duration,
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
    pub fn sent(&mut self, batch: BatchId, packets: usize, known: &mut Experience, now: Awake) {
        if self.out.is_empty() {
            self.last_news = now;
        }
        self.out.insert(batch, Out { packets, sent: now, last_news: now, crossed: 0 });
        known.room.note_load(batch.round, packets);
    }

    /// Notes a later hop's receipt.
    pub fn crossed(
        &mut self,
        batch: &BatchId,
        params: &Params,
        known: &mut Experience,
        now: Awake,
    ) {
        self.hear(now);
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
        let before = known.room.packets(params);
        let fits = |(_, packets, time): &(Round, usize, Duration)| {
            let allowed = params.round().as_micros() * TARGET_PERCENT / 100;
            let fits = (*packets as u128 * allowed / time.as_micros().max(1)) as usize;
            // A quick crossing is mostly the link's delay, so it shows no limit.
            if *time < params.round() / 8 { fits.max(before) } else { fits }
        };
        let best = |link: &Link| {
            let unconfirmed = (link.rounds.len() == 1).then_some(before);
            link.rounds.iter().map(fits).chain(unconfirmed).max()
        };
        known.room.carried = self.links.iter().filter_map(best).min();
    }

    pub fn returned(&mut self, batch: &BatchId, known: &mut Experience, now: Awake) {
        self.hear(now);
        let Some(out) = self.out.remove(batch) else { return };
        let (journey, silence) = (now - out.sent, std::mem::take(&mut self.longest_silence));
        match self.returns.back_mut() {
            Some(last) if last.0 == batch.round => *last = (last.0, journey, last.2.max(silence)),
            _ if out.packets == 0 => {}
            _ => self.returns.push_back((batch.round, journey, silence)),
        }
        known.silence = self.returns.back().map(|(.., silence)| *silence).or(known.silence);
        self.returns.drain(..self.returns.len().saturating_sub(RECENT));
    }

    pub fn stalled(&mut self, batch: &BatchId) {
        self.out.remove(batch);
        self.longest_silence = Duration::ZERO;
    }

    pub fn hear(&mut self, now: Awake) {
        let silence = now - std::mem::replace(&mut self.last_news, now);
        self.longest_silence = self.longest_silence.max(silence);
    }

    /// How long the oldest batch has been out.
    pub fn oldest(&self, now: Awake) -> Duration {
        self.out.values().next().map_or(Duration::ZERO, |out| now - out.sent)
    }

    /// How long the next batch may be expected to take.
    pub fn journey(&self, now: Awake) -> Option<Duration> {
        let recent = self.returns.iter().rev().take(2).map(|(_, journey, _)| *journey);
        Some(recent.max()?.max(self.oldest(now)))
    }

    /// The time until the cascade has been silent for much longer than it usually is. A relay that
    /// has never seen a batch come back can't tell.
    pub fn until_unusual(&self, params: &Params, known: &Experience, now: Awake) -> Duration {
        let recent = self.returns.iter().map(|(.., silence)| *silence).max();
        // A placement's first batch crosses cold links, and other ones than the last placement's.
        let Some(usual) = recent.or(known.silence.map(|last| last * 2)) else {
            return Duration::MAX;
        };
        let unusual = (usual.max(self.longest_silence) * 2).max(params.round() * 3 / 10);
        unusual.saturating_sub(now - self.last_news)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The room after rounds of three batches of `packets`, each of which took these times a link.
    fn room_after(packets: usize, rounds: &[[u64; 4]]) -> usize {
        let (params, mut pace, mut known) =
            (Params::default(), Pace::default(), Experience::default());
        for (round, links_ms) in (0..).zip(rounds) {
            let start = Awake(params.rounds(10 * round));
            let mut news = Vec::new();
            let mut free = [start; 4];
            for part in 0..3 {
                let (batch, mut at) =
                    (BatchId { round: Round(round), part, ..BatchId::default() }, start);
                pace.sent(batch, packets, &mut known, start);
                for (free, ms) in free.iter_mut().zip(links_ms) {
                    at = at.max(*free) + Duration::from_millis(*ms);
                    *free = at;
                    news.push((at, batch));
                }
            }
            news.sort();
            news.into_iter().for_each(|(at, batch)| pace.crossed(&batch, &params, &mut known, at));
        }
        known.room.packets(&params)
    }

    #[test]
    fn the_slowest_link_sets_the_room() {
        let most = crate::room::most_room(&Params::default());
        assert_eq!(room_after(2500, &[[200, 1000, 300, 100]; 2]), 7500);
        assert_eq!(room_after(2500, &[[100; 4]; 2]), most);
    }

    #[test]
    fn one_slow_round_limits_nothing_and_nor_does_a_light_load() {
        let most = crate::room::most_room(&Params::default());
        assert_eq!(room_after(2500, &[[200; 4], [200, 2200, 200, 200]]), most);
        assert_eq!(room_after(3, &[[90; 4]; 3]), most);
    }
}
