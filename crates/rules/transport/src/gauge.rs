//! How fast a node's own line is.
//!
//! Bytes that were sent after one moment and had left the line by another show a rate that the
//! line has at least. A late echo only weakens such a proof, so the best recent one is the
//! estimate. It counts for the peer that gave it. For the others it counts up to the charter's line,
//! and beyond that once a second peer has matched it.
//!
//! Short messages to many peers prove little, because each connection spreads its own bytes out.
//! While the line is empty, the delay that they share is left out, which gives a guess.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use lanternwire_machine::NodeId;

use crate::freight::SMALL;
use crate::path::{Flight, Queue};

/// In bytes a second: the most that is assumed at first, and the least that is ever believed.
const FIRST: f64 = 5e6;
const LEAST: f64 = 250e3;

/// Nor is less than this part of the charter's line. Lost packets delay echoes as a queue does, and
/// would otherwise bring the rate down and down on a line that has room.
const LEAST_PART: f64 = 1.0 / 8.0;

/// The part of a line that headers leave.
const PAYLOAD: f64 = 0.965;

/// A trial covers what is sent in this time without a pause.
const TRIAL: Duration = Duration::from_millis(100);
const TRIALS_KEPT: usize = 64;

/// How far two delays may be out.
pub const SLACK: Duration = Duration::from_millis(4);

/// A proof is forgotten after one to two times this many seconds' worth of bytes have met a
/// queue that is the line's own. The rate then falls by half at most. Idleness forgets nothing.
const QUEUED_SECONDS: f64 = 4.0;

/// The pace on an empty line, as a multiple of the rate. The excess finds a faster line.
const GAIN: f64 = 1.2;

/// The multiple falls by this for each second of queue, so the queue settles near 30 ms. That
/// bridges a moment in which the sender is computing. A steeper fall would swing.
const EASING: f64 = 6.0;
const LEAST_GAIN: f64 = 0.7;

/// With more of a queue than this, the line is full.
pub const FULL: Duration = Duration::from_millis(15);

/// A rate that has just grown by so much may be far from the line's. The multiple is then this,
/// until that many seconds' worth of bytes have found the line full.
const GROWTH: f64 = 1.15;
const SEARCH_GAIN: f64 = 1.6;
const SEARCH_SECONDS: f64 = 0.15;

/// The peers that must report a queue for it to be the line's own.
const ECHOES: usize = 2;

/// A delay that this many peers share is no one peer's pause.
const MANY: usize = 3;

/// Such a queue lowers the guess to this part, once a round trip, and stops its growth for a time. It
/// also lowers a proof of more than the charter's line, since a peer whose path has only been seen behind
/// a queue shows too short a delay, and so too high a rate.
const OVERFULL: Duration = Duration::from_millis(40);
const EASED: f64 = 0.85;
const CAUTION: Duration = Duration::from_secs(60);

pub struct Gauge {
    /// The newest is last, and has the number `begun`.
    trials: VecDeque<Trial>,
    begun: u64,
    /// In this period and the one before.
    best: [Best; 2],
    queued_bytes: usize,
    least: f64,
    /// What the charter's line carries, less headers.
    promised: f64,
    guess: f64,
    /// For the best rate, and for the one that counts for all.
    searches: [Search; 2],
    /// When the guess was last lowered.
    eased: Option<Duration>,
    echoes: VecDeque<(NodeId, Queue)>,
}

#[derive(Clone, Copy, Default)]
struct Search {
    grown_to: f64,
    queued_bytes: usize,
}

struct Trial {
    start: Duration,
    /// What has arrived, and by when it had all left the line.
    bytes: usize,
    end: Duration,
    /// When the newest of it was sent.
    newest: Duration,
    peers: BTreeSet<NodeId>,
    least_queue: Duration,
}

/// The best rate with the peer that showed it, and the best that any other has shown.
#[derive(Clone, Copy)]
struct Best {
    peer: Option<NodeId>,
    first: f64,
    second: f64,
}

impl Best {
    fn of(rate: f64) -> Self {
        Self { peer: None, first: rate, second: rate }
    }
}

impl Gauge {
    /// Its search for a faster line begins at the pace of the least that the charter allows.
    pub fn new(least_line: u64) -> Self {
        let first = FIRST.min(least_line as f64 / SEARCH_GAIN);
        let best = [first / 2.0, first].map(Best::of);
        let (trials, begun, queued_bytes, guess, searches, eased, echoes) = Default::default();
        let [least, promised] = Self::floors(least_line);
        Self { trials, begun, best, queued_bytes, least, promised, guess, searches, eased, echoes }
    }

    pub fn set_least_line(&mut self, least_line: u64) {
        [self.least, self.promised] = Self::floors(least_line);
    }

    fn floors(least_line: u64) -> [f64; 2] {
        [(least_line as f64 * LEAST_PART).clamp(LEAST, FIRST), least_line as f64 * PAYLOAD]
    }

    /// In bytes a second, for what goes to this peer or to the public.
    pub fn rate(&self, peer: Option<NodeId>) -> f64 {
        let shown = |best: &Best| {
            if peer.is_some() && peer == best.peer {
                best.first
            } else {
                best.second.max(best.first.min(self.promised))
            }
        };
        self.best.iter().map(shown).fold(self.guess.max(self.least), f64::max)
    }

    /// The rate that rests on no one peer's word.
    pub fn sure_rate(&self) -> f64 {
        self.rate(None).max(self.promised)
    }

    /// How fast to send, in the same terms.
    pub fn pace(&self, peer: Option<NodeId>, queue: Duration) -> f64 {
        let rate = self.rate(peer);
        let search = self.searches[usize::from(rate <= self.rate(None))];
        let is_searching = queue < FULL && search.queued_bytes as f64 <= rate * SEARCH_SECONDS;
        let eased = (GAIN - EASING * queue.as_secs_f64()).max(LEAST_GAIN);
        rate * if is_searching { SEARCH_GAIN } else { eased }
    }

    /// The queue that the newest probes with nothing ahead of them have in common.
    pub fn queue(&self, now: Duration) -> Duration {
        let queues = self.echoes.iter().map(|(_, queue)| queue.at(now).unwrap_or_default());
        queues.min().filter(|_| self.echoes.len() == ECHOES).unwrap_or_default()
    }

    /// The trial for what is sent now.
    pub fn trial(&mut self, after_pause: bool, now: Duration) -> u64 {
        if after_pause || self.trials.back().is_none_or(|last| now >= last.start + TRIAL) {
            self.trials.drain(..self.trials.len().saturating_sub(TRIALS_KEPT));
            let (peers, least_queue) = (BTreeSet::new(), Duration::MAX);
            let [start, end, newest] = [now; 3];
            self.trials.push_back(Trial { start, bytes: 0, end, newest, peers, least_queue });
            self.begun += 1;
        }
        self.begun
    }

    pub fn arrived(
        &mut self,
        peer: NodeId,
        flight: Flight,
        delay: Duration,
        queue: Queue,
        now: Duration,
    ) {
        if flight.bytes <= SMALL && flight.side.is_none() {
            self.echoes.retain(|(other, _)| *other != peer);
            self.echoes.push_front((peer, queue));
            self.echoes.truncate(ECHOES);
        }
        let queued = usize::from(queue.len > FULL) * flight.bytes;
        let rates = [self.rate(Some(peer)), self.rate(None)];
        for (search, rate) in self.searches.iter_mut().zip(rates) {
            search.queued_bytes = search.queued_bytes.saturating_add(queued);
            if rate > search.grown_to * GROWTH {
                *search = Search { grown_to: rate, queued_bytes: 0 };
            }
        }
        self.queued_bytes += usize::from(self.queue(now) > FULL) * flight.bytes;
        if self.queued_bytes as f64 > QUEUED_SECONDS * self.rate(Some(peer)) {
            let kept = self.rate(None) / 2.0;
            (self.best, self.queued_bytes) = ([Best::of(kept), self.best[0]], 0);
        }
        let is_empty = self.echoes.iter().any(|(_, queue)| queue.len < SLACK);
        if self.queue(now) > OVERFULL && self.eased.is_none_or(|at| flight.sent > at) {
            (self.guess, self.eased) = (self.guess * EASED, Some(now));
            let ease = |rate: f64| rate.min(self.promised).max(rate * EASED);
            for best in &mut self.best {
                (best.first, best.second) = (ease(best.first), ease(best.second));
            }
        }
        let age = (self.begun - flight.trial) as usize;
        let Some(trial) = self.trials.iter_mut().nth_back(age) else { return };
        trial.bytes += flight.bytes;
        trial.end = trial.end.max(flight.sent + delay);
        if flight.bytes > SMALL && flight.side.is_none() {
            trial.peers.insert(peer);
            trial.least_queue = trial.least_queue.min(queue.len);
        }
        let takes = trial.end - trial.start + SLACK;
        let rate = trial.bytes as f64 / takes.as_secs_f64();
        let is_wide = trial.peers.len() >= MANY && flight.sent > trial.start + TRIAL * 2 / 3;
        if is_wide && is_empty && self.eased.is_none_or(|at| now > at + CAUTION) {
            let guess = trial.bytes as f64 / (takes - trial.least_queue).as_secs_f64();
            self.guess = self.guess.max(guess);
        }
        // An echo vouches only for what went ahead of its probe.
        trial.newest = trial.newest.max(flight.sent);
        if flight.sent < trial.newest {
            return;
        }
        let best = &mut self.best[0];
        if best.peer == Some(peer) {
            best.first = best.first.max(rate);
        } else if rate > best.first {
            *best = Best { peer: Some(peer), first: rate, second: best.first };
        } else {
            best.second = best.second.max(rate);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::path::Probe;

    fn small_flight(gauge: &mut Gauge, sent: Duration) -> Flight {
        let (trial, after_pause, side, piece) = (gauge.trial(true, sent), true, None, None);
        Flight { probe: Probe(0), sent, bytes: SMALL, trial, after_pause, side, piece, behind: 0 }
    }

    #[test]
    fn the_sure_rate_follows_a_new_charters_line() {
        let mut gauge = Gauge::new(1_000_000);
        gauge.set_least_line(100_000_000);
        assert_eq!(gauge.sure_rate(), Gauge::new(100_000_000).sure_rate());
    }

    #[test]
    fn a_queue_that_two_peers_report_soon_brings_a_false_proof_down_to_the_charters_line() {
        let (mut gauge, late) = (Gauge::new(6_250_000), Duration::from_millis(100));
        gauge.best = [Best::of(17e6); 2];
        for turn in 0..20 {
            let (peer, sent) = (NodeId([turn as u8; 32]), TRIAL * turn);
            let flight = small_flight(&mut gauge, sent);
            gauge.arrived(peer, flight, late, Queue::new(late, sent + late), sent + late);
        }
        assert_eq!(gauge.rate(None), gauge.promised);
    }

    #[test]
    fn echoes_that_are_always_late_leave_an_eighth_of_the_charters_line() {
        let (mut gauge, late) = (Gauge::new(32_000_000), Duration::from_millis(300));
        for turn in 0..100_000 {
            let (peer, sent) = (NodeId([turn as u8; 32]), TRIAL * turn);
            let flight = small_flight(&mut gauge, sent);
            gauge.arrived(peer, flight, late, Queue::new(late, sent + late), sent + late);
        }
        assert_eq!(gauge.rate(None), 4e6);
    }
}
