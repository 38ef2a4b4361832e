//! Hostile relays.

mod plan;

use std::ops::Range;

use lanternwire_machine::{Duration, Input, Io, Machine};
use lanternwire_protocol::Round;
use lanternwire_relay::{Config, Error, Relay};
pub use plan::{Behaviour, Plan, UnknownBehaviour};

/// An honest relay with a [`Plan`], which it doesn't act on yet.
pub struct HostileRelay {
    relay: Relay,
    plan: Plan,
}

impl HostileRelay {
    pub fn open(config: Config, plan: Plan, io: &mut Io) -> Result<Self, Error> {
        Ok(Self { relay: Relay::open(config, io)?, plan })
    }

    /// Changes when it cheats, for a caller that learns its schedule after the start.
    pub fn set_rounds(&mut self, rounds: Range<Round>) {
        self.plan.rounds = rounds;
    }
}

impl Machine for HostileRelay {
    fn handle(&mut self, input: Input, io: &mut Io) {
        self.relay.handle(input, io);
    }

    fn poll(&mut self, io: &mut Io) -> Duration {
        self.relay.poll(io)
    }

    fn status(&self) -> serde_json::Value {
        self.relay.status()
    }
}
