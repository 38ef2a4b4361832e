//! Which connections a public port closes when it has too many.
//!
//! An idle connection only saves its phone a handshake, so those go first. One that is in use stays,
//! unless its address has others: closing it would bring its phone back at once, and to several seats.
//! A port that has none to close turns the newcomer away, before that has cost a handshake.

use std::cmp::Reverse;
use std::collections::HashMap;

use lanternwire_machine::{Awake, Duration, Origin};
use lanternwire_protocol::codec;
use lanternwire_protocol::wire::Request;

/// How long a connection counts as in use once it is taken.
pub const OPENING: Duration = Duration::from_secs(2);

/// How long it does after this request: until its next would have come, or else its last response has left.
pub fn lingering(request: &[u8]) -> Duration {
    let is_last =
        matches!(codec::decode(request), Ok(Request::Submit(_) | Request::Collect { .. }));
    Duration::from_millis(if is_last { 125 } else { 500 })
}

/// How long a count of a whole port is used.
const COUNT_LIFE: Duration = Duration::from_millis(25);

/// About a second of all the handshakes that a gateway can make. To keep more connections free for callers would
/// only put off more phones, each of which may cost a second handshake.
const MOST_CALLING: usize = 5000;

/// What a port knows of one connection.
pub struct Use<K> {
    pub connection: K,
    pub origin: Origin,
    /// Until when it is in use. `None` while it has a request.
    pub until: Option<Awake>,
}

/// What a port last found when it went through its connections.
#[derive(Clone, Copy, Default)]
pub struct Census {
    in_use: usize,
    next_count: Awake,
    next_ranking: Awake,
}

/// Why a connection may be closed. The last go first.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Reason {
    /// Its address has others.
    Further,
    Idle,
    /// Its address has a quarter of the port in use without it.
    Flood,
}

impl<K> Use<K> {
    fn is_idle(&self, now: Awake) -> bool {
        self.until.is_some_and(|until| until <= now)
    }
}

impl Census {
    /// Whether too many of the `most` connections are in use, of the `open` ones that are `all`. Up to half
    /// are for those who are calling, which can be a third of a round's phones at once.
    pub fn is_scarce<K>(
        &mut self,
        all: impl Iterator<Item = Use<K>>,
        (open, most): (usize, usize),
        now: Awake,
    ) -> bool {
        let plenty = (most / 2).max(most.saturating_sub(MOST_CALLING));
        if open > plenty && now >= self.next_count {
            self.in_use = all.filter(|one| !one.is_idle(now)).count();
            self.next_count = now + COUNT_LIFE;
        }
        self.in_use.min(open) > plenty
    }

    /// Whether [`Census::to_close`] would go through the port.
    pub fn would_rank(&self, (open, most): (usize, usize), now: Awake) -> bool {
        open > most && now >= self.next_ranking
    }

    /// Those to close, if more are `open` than the `most`. That frees up to a sixteenth of the port, so
    /// that the ranking is seldom needed. If it frees none, the port has no room for a newcomer.
    pub fn to_close<K>(
        &mut self,
        all: impl Iterator<Item = Use<K>>,
        (open, most): (usize, usize),
        now: Awake,
    ) -> Vec<K> {
        if !self.would_rank((open, most), now) {
            return Vec::new();
        }
        let (mut all, mut held) =
            (Vec::from_iter(all), HashMap::<Origin, usize>::with_capacity(open));
        all.sort_by_key(|one| one.until.map(Reverse));
        let ranked = all.into_iter().enumerate().filter_map(|(place, one)| {
            let nth = *held.entry(one.origin).and_modify(|count| *count += 1).or_default();
            let reason = match nth {
                _ if one.is_idle(now) => Reason::Idle,
                0 => return None,
                _ if nth >= most / 4 => Reason::Flood,
                _ => Reason::Further,
            };
            Some((Reverse((reason, nth, place)), one.connection))
        });
        let (mut ranked, wanted) = (Vec::from_iter(ranked), open - (most - most / 16));
        if ranked.len() < wanted {
            self.next_ranking = now + COUNT_LIFE;
        } else {
            ranked.select_nth_unstable_by(wanted - 1, |one, other| one.0.cmp(&other.0));
            ranked.truncate(wanted);
        }
        ranked.sort_unstable_by(|one, other| one.0.cmp(&other.0));
        ranked.into_iter().map(|(_, connection)| connection).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Awake = Awake(Duration::from_secs(100));

    /// Each is its address, and the second until which it is in use.
    fn closed(port: &[(u64, Option<u64>)]) -> Vec<usize> {
        let all = port.iter().enumerate().map(|(connection, (origin, until))| Use {
            connection,
            origin: Origin(*origin),
            until: until.map(|seconds| Awake(Duration::from_secs(seconds))),
        });
        Census::default().to_close(all, (port.len(), 32), NOW)
    }

    fn asking(count: u64) -> Vec<(u64, Option<u64>)> {
        (100..100 + count).map(|origin| (origin, None)).collect()
    }

    #[test]
    fn a_phone_s_only_connection_is_never_closed_while_it_is_in_use() {
        assert_eq!(closed(&[vec![(0, Some(101))], asking(32)].concat()), [0; 0]);
        assert_eq!(closed(&[vec![(0, Some(99)), (1, Some(90))], asking(31)].concat()), [1, 0]);
    }

    #[test]
    fn idle_ones_go_before_a_carrier_s_that_are_in_use_and_after_a_flood_s() {
        let idle = vec![(1, Some(90)), (2, Some(91)), (3, Some(92))];
        assert_eq!(closed(&[idle.clone(), vec![(0, None); 8], asking(22)].concat()), [0, 1, 2]);
        assert_eq!(closed(&[idle, vec![(0, None); 10], asking(20)].concat()), [12, 11, 0]);
    }
}
