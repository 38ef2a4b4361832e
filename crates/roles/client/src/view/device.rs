//! The device's date, put right by what the last survey of the time showed.

use lanternwire_machine::{Disk, Io, Now};
use lanternwire_protocol::Network;
use lanternwire_store::snapshot;

use crate::clock::Clock;

const FILE: &str = "clock";
const VERSION: u16 = 1;

pub struct DeviceClock {
    /// How far the network's time was ahead of the device's date.
    slow_ms: i64,
}

impl DeviceClock {
    pub fn open(disk: &mut dyn Disk) -> Result<Self, lanternwire_store::Error> {
        Ok(Self { slow_ms: snapshot::salvage(disk, FILE, VERSION)?.unwrap_or(0) })
    }

    /// It is believed only once witnesses have borne it out.
    pub fn clock(&self, network: &Network, now: Now) -> Clock {
        let time_ms = now.wall.0.as_millis() as i128 - i128::from(network.start_ms());
        Clock::showing(time_ms + i128::from(self.slow_ms), network.round(), now.steady)
    }

    /// A device whose date is right never has the file.
    pub fn correct(&mut self, surveyed: &Clock, network: &Network, io: &mut Io) {
        if let Some(more_ms) = surveyed.lead_ms(&self.clock(network, io.now)) {
            self.slow_ms = self.slow_ms.saturating_add(more_ms);
            // On a full disk the next start surveys again.
            let _ = snapshot::save(io.disk, FILE, VERSION, &self.slow_ms);
        }
    }
}
