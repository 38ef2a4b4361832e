//! What has lately slowed a server: its own stalls, its bandwidth cap, or its line.
//!
//! A role sees only that messages are late. The driver can tell why.

use std::collections::VecDeque;
use std::time::Duration;

use lanternwire_machine::{Now, Steady};

/// How many rounds count as lately.
pub(crate) const LATELY: u32 = 75;

#[derive(Clone, Copy, Debug, Default, serde::Serialize, serde::Deserialize)]
pub struct Strain {
    round_ms: u64,
    /// The time lost in stalls of a quarter of a round or more.
    stalled_ms: u64,
    /// The time lost in shorter waits, as [`Now::hindered`] counts it.
    hindered_ms: u64,
    /// The time for which the bandwidth cap has held everything back.
    capped_ms: u64,
    /// Servers that it has a link with, or has lately had a lagging one with.
    peers: usize,
    /// Those that took over half a round to echo, though their bytes kept coming.
    lagging: usize,
    /// Open links that the other end dialled, which show that this server can be reached.
    pub dialled_in: usize,
}

/// One sample for each sweep in which something held the node back.
#[derive(Default)]
pub(crate) struct Hindrances {
    last: Now,
    samples: VecDeque<(Steady, Duration, Duration, Duration)>,
}

impl Hindrances {
    /// The links' part of the result is left empty.
    pub(crate) fn sample(&mut self, now: Now, is_capped: bool, round: Duration) -> Strain {
        let last = std::mem::replace(&mut self.last, now);
        let awake = now.awake - last.awake;
        let stalled = Some((now.steady - last.steady).saturating_sub(awake));
        // Opening a large store is no stall.
        let stalled = stalled.filter(|it| *it >= round / 4 && last.steady > Steady::default());
        let hindered = now.hindered.saturating_sub(last.hindered);
        if stalled.is_some() || is_capped || !hindered.is_zero() {
            let capped = if is_capped { awake } else { Duration::ZERO };
            self.samples.push_back((now.steady, stalled.unwrap_or_default(), capped, hindered));
        }
        self.samples.retain(|(at, ..)| now.steady - *at <= round * LATELY);
        let ms = |time: Duration| time.as_millis() as u64;
        Strain {
            round_ms: ms(round),
            stalled_ms: ms(self.samples.iter().map(|sample| sample.1).sum()),
            capped_ms: ms(self.samples.iter().map(|sample| sample.2).sum()),
            hindered_ms: ms(self.samples.iter().map(|sample| sample.3).sum()),
            ..Strain::default()
        }
    }
}

impl Strain {
    pub(crate) fn with_links(self, peers: usize, lagging: usize, dialled_in: usize) -> Self {
        Self { peers, lagging, dialled_in, ..self }
    }

    /// What to do, if the process keeps standing still, for long or for many short times.
    pub fn stalls(&self) -> Option<String> {
        self.long_stalls().or_else(|| self.short_stalls())
    }

    /// A CPU quota stops a process for under 0.1 s at a time. A full line hinders it too, and has its own advice.
    fn short_stalls(&self) -> Option<String> {
        (self.hindered_ms > 4 * self.round_ms.max(1000) && self.slow_line().is_none()).then(|| {
            format!(
                "Short waits have held it up for {} s in the last {LATELY} rounds, which makes it \
                 late. Look for a CPU quota on its container or service, other programs on its \
                 cores, a slow disk, or a full line.",
                self.hindered_ms / 1000
            )
        })
    }

    fn long_stalls(&self) -> Option<String> {
        (self.stalled_ms > self.round_ms / 2).then(|| {
            format!(
                "It has stood still for {:.1} s in the last {LATELY} rounds, which makes it late. \
                 Look for swapping, a slow disk, a limit on its processor time, or a host that \
                 pauses the machine.",
                self.stalled_ms as f64 / 1e3
            )
        })
    }

    /// What to do, if its bytes are held up. One link that lags may be the other end's fault.
    pub fn slow_line(&self) -> Option<String> {
        let Self { peers, lagging, .. } = *self;
        if self.capped_ms > 2 * self.round_ms.max(1000) {
            Some(format!(
                "max_mbit_per_second has held it back for {} s in the last {LATELY} rounds, which \
                 makes it late. Raise that in node.toml, or use max_gb_per_month instead.",
                self.capped_ms / 1000
            ))
        } else {
            (lagging >= 2 && 4 * lagging >= peers).then(|| {
                format!(
                    "Its line is too slow: its links with {lagging} of {peers} servers have lagged \
                     in the last {LATELY} rounds. Look for a speed limit at the provider or the \
                     router, or for other traffic that fills the line."
                )
            })
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cpu_quota_is_named_while_it_lasts_and_a_busy_moment_is_not() {
        let (mut hindrances, mut now) = (Hindrances::default(), Now::default());
        let mut after = |seconds: u32, hindered_ms: u64| {
            let samples = (0..seconds).map(|_| {
                now.steady = now.steady + Duration::from_secs(1);
                now.awake = now.awake + Duration::from_secs(1);
                now.hindered += Duration::from_millis(hindered_ms);
                hindrances.sample(now, false, Duration::from_secs(4))
            });
            samples.last().unwrap().stalls()
        };
        assert_eq!((after(600, 20), after(4, 950)), (None, None));
        assert!(after(20, 950).is_some_and(|advice| advice.contains("CPU quota")));
        assert_eq!(after(300, 20), None);
    }
}
