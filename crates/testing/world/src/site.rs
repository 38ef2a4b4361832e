//! How far apart nodes are. The simulator and the lab both take their delays from this.

use std::sync::Arc;
use std::time::Duration;

#[derive(Clone, Debug, Default)]
pub struct Site {
    pub region: usize,
    /// The round trip from its region to each region. Empty in a world without regions.
    pub region_trips: Arc<[Duration]>,
    /// Its round trip to any other node is at least this.
    pub least_trip: Duration,
}

impl Site {
    pub fn round_trip(&self, other: &Self) -> Duration {
        let by_region = self.region_trips.get(other.region).copied().unwrap_or_default();
        by_region.max(self.least_trip).max(other.least_trip)
    }
}
