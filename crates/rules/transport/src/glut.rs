//! For how long the way in of a node's own line has been full.
//!
//! A full line loses what is sent to the node, so its silence then says nothing of any peer. One
//! slow or missing echo may be that peer's doing. Those of most of the last peers are not.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use lanternwire_machine::NodeId;

/// The peers that are listened to, and the fewest that can show a full line.
const PEERS: usize = 7;
const MOST: usize = PEERS / 2 + 1;

/// An echo whose way back takes this much longer than usual has met a longer queue than any sender keeps up.
const LATE: Duration = Duration::from_millis(75);

/// One that takes this much longer than a round trip has been lost at least once.
const MISSING: Duration = Duration::from_millis(300);

/// Every peer that is sent anything is probed this often, so older echoes tell nothing.
const STALE: Duration = Duration::from_secs(1);

/// A prompt echo that comes this long after another went missing shows that the line wasn't why.
const CLEARED: Duration = Duration::from_millis(500);

/// TCP doubles its wait at each loss. So what a full line has held up for some time may take as
/// long again to come, and a connection is given up before that is longer than this.
const BACKING_OFF: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Glut {
    /// What last came of each peer's probes, the newest first.
    outcomes: VecDeque<(NodeId, Outcome)>,
    /// When each awaited echo is missing, or `None` if it already is. So a peer that has stopped
    /// counts only once.
    awaited: BTreeMap<NodeId, Option<Duration>>,
    /// When the newest echo came, and the newest prompt one.
    echoed: Duration,
    prompt: Duration,
    /// The last reading, the total then, and how long connections might still be backing off.
    read: Duration,
    total: Duration,
    backing_off: Duration,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Outcome {
    Prompt,
    Late,
    /// Since then.
    Missing(Duration),
}

impl Glut {
    pub fn probed(&mut self, peer: NodeId, round_trip: Duration, now: Duration) {
        self.awaited.entry(peer).or_insert(Some(now + round_trip + MISSING));
    }

    pub fn echoed(&mut self, peer: NodeId, lag: Duration, now: Duration) {
        self.total(now);
        self.echoed = now;
        let is_late = self.awaited.remove(&peer) == Some(None) || lag >= LATE;
        self.prompt = if is_late { self.prompt } else { now };
        self.note(peer, if is_late { Outcome::Late } else { Outcome::Prompt });
    }

    /// Awaits nothing of a peer that is too near to tell of the line.
    pub fn forget(&mut self, peer: NodeId) {
        self.awaited.remove(&peer);
    }

    fn note(&mut self, peer: NodeId, outcome: Outcome) {
        self.outcomes.retain(|(other, _)| *other != peer);
        self.outcomes.push_front((peer, outcome));
        self.outcomes.truncate(PEERS);
    }

    /// It must be read at least once a second.
    pub fn total(&mut self, now: Duration) -> Duration {
        let passed = now.saturating_sub(std::mem::replace(&mut self.read, now));
        let counts = |(_, outcome): &&(_, Outcome)| match outcome {
            Outcome::Prompt => false,
            Outcome::Late => now < self.echoed + STALE,
            Outcome::Missing(since) => self.prompt < *since + CLEARED,
        };
        if self.outcomes.iter().filter(counts).count() >= MOST {
            self.total += passed.min(STALE);
            self.backing_off = BACKING_OFF.min(self.backing_off + passed.min(STALE));
        } else {
            self.total += passed.min(self.backing_off);
            self.backing_off = self.backing_off.saturating_sub(passed);
        }
        let awaited = self.awaited.iter_mut();
        let missing =
            awaited.filter_map(|(peer, due)| due.take_if(|due| *due <= now).map(|_| *peer));
        Vec::from_iter(missing).into_iter().for_each(|peer| self.note(peer, Outcome::Missing(now)));
        self.total
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The time full in ten seconds of probes to twelve peers in turn, and a minute of prompt echoes.
    /// The first peers' echoes have a `lag`, or don't come.
    fn full_for(first_peers: u32, lag: Option<Duration>) -> Duration {
        let (mut glut, step) = (Glut::default(), Duration::from_millis(50));
        for turn in 0..1400 {
            let (peer, now) = (NodeId([(turn % 12) as u8; 32]), step * turn);
            let is_hit = turn < 200 && turn % 12 < first_peers;
            glut.probed(peer, step, now);
            match if is_hit { lag } else { Some(Duration::ZERO) } {
                Some(lag) => glut.echoed(peer, lag, now),
                None => _ = glut.total(now),
            }
        }
        glut.total(Duration::from_secs(70))
    }

    #[test]
    fn a_few_late_peers_show_no_full_line_and_all_of_them_show_one_for_twice_as_long() {
        assert_eq!(full_for(3, Some(LATE)), Duration::ZERO);
        assert_eq!(full_for(12, Some(LATE)).as_secs(), 20);
    }

    #[test]
    fn a_line_that_lets_no_echo_through_is_full_and_peers_that_have_stopped_count_once() {
        assert_eq!(full_for(12, None).as_secs(), 20);
        assert!(full_for(6, None) < 2 * STALE);
    }

    #[test]
    fn peers_that_have_stopped_show_no_full_line_though_only_three_others_echo() {
        let (mut glut, step) = (Glut::default(), Duration::from_millis(50));
        for turn in 0..1200 {
            let (peer, now) = (NodeId([(turn % 7) as u8; 32]), step * turn);
            glut.probed(peer, step, now);
            if turn % 7 < 3 {
                glut.echoed(peer, Duration::ZERO, now);
            }
        }
        assert!(glut.total(step * 1200) < 2 * STALE);
    }
}
