//! A node's three clocks. No reading of any of them is ever evidence.

use std::ops::{Add, Sub};
use std::time::Duration;

/// One reading of each clock.
#[derive(Clone, Copy, Debug, Default)]
pub struct Now {
    pub steady: Steady,
    pub awake: Awake,
    pub wall: Wall,
    /// The part of its awake time in which a server could not be sure of hearing its peers, since
    /// its own line was full or its host was overloaded.
    pub hindered: Duration,
}

macro_rules! clock {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub struct $name(pub Duration);

        impl Add<Duration> for $name {
            type Output = Self;
            fn add(self, later: Duration) -> Self {
                Self(self.0.saturating_add(later))
            }
        }

        /// The time since an earlier reading, or zero if that reading is later.
        impl Sub for $name {
            type Output = Duration;
            fn sub(self, earlier: Self) -> Duration {
                self.0.saturating_sub(earlier.0)
            }
        }
    };
}

clock! {
    /// Monotonic time since the process started, which may drift. Only a phone's counts time in
    /// which the device slept, since that is measured by a date that may be wrong.
    Steady
}

clock! {
    /// [`Steady`] time less the process's own pauses. Any timer that ends in blame runs on this
    /// clock, so that a node never charges a neighbour for time in which it wasn't listening.
    Awake
}

clock! {
    /// Time since 1970 by the host's clock, which may be wrong and may step.
    Wall
}
