//! For how long the way in of a node's own line has been full.
//!
//! A full line loses what is sent to the node, so its silence then says nothing of any peer. One
//! slow echo may be that peer's doing. Slow echoes from most of the last peers are not.

use std::collections::VecDeque;
use std::time::Duration;

use lanternwire_machine::NodeId;

/// The peers that are listened to, and the fewest that can show a full line.
const PEERS: usize = 7;
const MOST: usize = PEERS / 2 + 1;

/// An echo whose way back takes this much longer than usual has met a longer queue than any sender keeps up.
const LATE: Duration = Duration::from_millis(75);

/// Every peer that is sent anything is probed this often, so older echoes tell nothing.
const STALE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Glut {
    /// Whether each peer's last echo was late, the newest first.
    echoes: VecDeque<(NodeId, bool)>,
    /// When the newest came, and the time spent full before that.
    last: Duration,
    before: Duration,
}

impl Glut {
    pub fn echoed(&mut self, peer: NodeId, lag: Duration, now: Duration) {
        (self.before, self.last) = (self.total(now), now);
        self.echoes.retain(|(other, _)| *other != peer);
        self.echoes.push_front((peer, lag >= LATE));
        self.echoes.truncate(PEERS);
    }

    pub fn total(&self, now: Duration) -> Duration {
        let is_full = self.echoes.iter().filter(|(_, is_late)| *is_late).count() >= MOST;
        self.before
            + if is_full { now.saturating_sub(self.last).min(STALE) } else { Duration::ZERO }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The time full in ten seconds of echoes from twelve peers in turn, and a minute of none.
    fn full_for(late_peers: u8) -> Duration {
        let (mut glut, step) = (Glut::default(), Duration::from_millis(50));
        for turn in 0..200 {
            let lag = LATE * u32::from(turn % 12 < late_peers);
            glut.echoed(NodeId([turn % 12; 32]), lag, step * turn.into());
        }
        glut.total(Duration::from_secs(70))
    }

    #[test]
    fn a_few_late_peers_show_no_full_line_and_all_of_them_show_one_while_they_are_heard() {
        assert_eq!(full_for(3), Duration::ZERO);
        assert_eq!(full_for(12).as_secs(), 10);
    }
}
