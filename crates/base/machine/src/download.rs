//! How long a long response is waited for: as long as a slow line would need, and no longer, so
//! that a server can't hold its caller by trickling.

use std::time::Duration;

/// The bytes that earn a call one more second. That is 16 kbit/s.
const LEAST_RATE: u32 = 2000;

/// The most that a call may be given after its last bytes, and in all.
pub const LONGEST_STALL: Duration = Duration::from_secs(20);
pub const LONGEST: Duration = Duration::from_secs(300);

/// The time limit of a call that began with `patience`, and has brought `bytes` after `so_far`.
pub fn limit(patience: Duration, bytes: usize, so_far: Duration) -> Duration {
    let earned = (Duration::from_secs(bytes as u64) / LEAST_RATE).min(LONGEST);
    (patience + earned).min(so_far + LONGEST_STALL).max(patience)
}
