//! The relay: it peels, shuffles, signs, forwards, and carries answers back.

use lanternwire_machine::{Duration, Input, Io, Machine};
use lanternwire_protocol::{Endpoint, Identity, Network};

/// What a relay is started with.
#[derive(Clone, Debug)]
pub struct Config {
    pub network: Network,
    pub identity: Identity,
    /// Where others reach this relay, as its descriptors will say.
    pub endpoint: Endpoint,
}

/// Why a relay could not start.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Store(#[from] lanternwire_store::Error),
}

/// A relay's state machine. It takes no batches yet.
pub struct Relay {
    draining: bool,
}

impl Relay {
    pub fn open(_: Config, _: &mut Io) -> Result<Self, Error> {
        Ok(Self { draining: false })
    }

    /// Begins to leave without costing anyone a link.
    pub fn drain(&mut self) {
        self.draining = true;
    }

    /// Ends a drain.
    pub fn resume(&mut self) {
        self.draining = false;
    }

    /// Whether a drain is complete, so that the process may stop.
    pub fn is_drained(&self) -> bool {
        self.draining
    }
}

impl Machine for Relay {
    fn handle(&mut self, _: Input, _: &mut Io) {}

    fn poll(&mut self, _: &mut Io) -> Duration {
        Duration::from_secs(1)
    }

    fn status(&self) -> serde_json::Value {
        serde_json::json!({ "draining": self.draining })
    }
}
