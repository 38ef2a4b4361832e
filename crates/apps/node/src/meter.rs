//! Byte counters and the bandwidth cap.

use std::time::Duration;

use lanternwire_machine::Steady;

use crate::{OtherReleases, Strain};

/// Totals since the node started. Bytes are those of TCP's payload, so they include TLS.
#[derive(Clone, Copy, Debug, Default, serde::Serialize, serde::Deserialize)]
pub struct Traffic {
    pub link_bytes_sent: u64,
    pub link_bytes_received: u64,
    /// Responses and calls.
    pub public_bytes_sent: u64,
    pub public_bytes_received: u64,
    pub requests: u64,
    /// Connections to the servers' port, from anyone.
    #[serde(skip)]
    pub knocks: u64,
    /// Frames that were too long, malformed requests, and failed handshakes.
    pub bad_frames: u64,
    /// Public connections and requests that were ended to make room, or for being slow.
    pub connections_shed: u64,
    /// Messages for a server that was unknown, unreachable or too far behind.
    pub messages_dropped: u64,
    /// Time that the awake clock has left out.
    pub paused_ms: u64,
    /// Awake time lost to waits for a core, the disk or the line.
    pub hindered_ms: u64,
    /// Present values, not totals.
    pub open_links: u64,
    pub open_connections: u64,
    #[serde(default)]
    pub open_requests: u64,
    /// Until the public port's certificate for the Web PKI expires, if it has shown one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub certificate_left_ms: Option<u64>,
    pub descriptor_limit: u64,
    pub strain: Strain,
    pub other_releases: OtherReleases,
}

/// Where a relay stands against `max_gb_per_month`, which it spends a day at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct MonthlyCap {
    pub monthly_bytes: u64,
    pub daily_bytes: u64,
    /// Of today's part. It includes what earlier days overspent, and so may be more than all.
    pub spent_bytes: u64,
    /// Until it has some of a day's part again if this one is spent, or else until its next day.
    pub renewal_ms: u64,
}

impl std::fmt::Display for MonthlyCap {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let [spent, daily, monthly] = [self.spent_bytes, self.daily_bytes, self.monthly_bytes]
            .map(|bytes| bytes as f64 / 1e9);
        let minutes = self.renewal_ms.div_ceil(60_000);
        let then = match self.spent_bytes < self.daily_bytes {
            true => "Its next day begins",
            false => "It takes no new place until it has more,",
        };
        write!(
            f,
            "{spent:.2} GB spent of today's {daily:.2}, which is a 31st of {monthly}. {then} in {} h {} min.",
            minutes / 60,
            minutes % 60
        )
    }
}

impl Traffic {
    pub fn bytes_sent(&self) -> u64 {
        self.link_bytes_sent + self.public_bytes_sent
    }

    /// What the operator most needs to put right, if anything.
    pub fn trouble(&self) -> Option<String> {
        self.other_releases
            .advice()
            .or_else(|| self.strain.stalls())
            .or_else(|| self.strain.slow_line())
    }
}

/// A token bucket over everything sent. A write may overdraw it, and then all wait.
pub struct Cap {
    per_second: u64,
    burst: u64,
    /// The value that [`Traffic::bytes_sent`] may reach.
    allowed: u64,
    filled: Steady,
}

impl Cap {
    pub fn new(per_second: Option<u64>, round: Duration) -> Self {
        let per_second = per_second.unwrap_or(u64::MAX);
        // A relay sends a round's bytes all at once, and must not be slowed while under its cap.
        let burst = bytes_in(round * 2, per_second);
        Self { per_second, burst, allowed: burst, filled: Steady::default() }
    }

    pub fn refill(&mut self, now: Steady, traffic: &Traffic) {
        let earned = bytes_in(now - self.filled, self.per_second);
        if earned > 0 {
            let full = traffic.bytes_sent().saturating_add(self.burst);
            self.allowed = self.allowed.saturating_add(earned).min(full);
            self.filled = now;
        }
    }

    pub fn allows(&self, traffic: &Traffic) -> bool {
        self.left(traffic) > 0
    }

    pub fn left(&self, traffic: &Traffic) -> u64 {
        self.allowed.saturating_sub(traffic.bytes_sent())
    }
}

fn bytes_in(time: Duration, per_second: u64) -> u64 {
    (time.as_micros() * u128::from(per_second) / 1_000_000).try_into().unwrap_or(u64::MAX)
}
