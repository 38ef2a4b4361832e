//! Notes when each slice first arrives, since a mailbox's signature bears no time, and which
//! batches a relay has told the witnesses that it could not move.

use lanternwire_evidence::batch_of;
use lanternwire_machine::{Action, Duration, Input, Io, Machine};
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{Evidence, codec};

use crate::{Recorder, millis};

/// A replica or a witness, seen from outside its faults, where the clock is true.
pub struct Arrivals(pub Box<dyn Machine + Send>, pub Recorder);

impl Arrivals {
    fn note(&self, actions: &[Action], at_ms: u64) {
        for action in actions {
            if let Action::Send { bytes, .. } = action
                && let Ok(Message::Delivery(delivery, _)) = codec::decode(bytes)
            {
                let slice = ((&delivery.body.batch).into(), delivery.body.mailbox);
                self.1.with(|record| _ = record.arrived.entry(slice).or_insert(at_ms));
            }
        }
    }
}

impl Machine for Arrivals {
    fn handle(&mut self, input: Input, io: &mut Io) {
        if let Input::Peer { bytes, .. } = &input
            && let Ok(Message::Evidence(evidence @ (Evidence::Notice(_) | Evidence::Refusal(_)))) =
                codec::decode(bytes)
        {
            self.1.with(|record| record.noticed.insert(batch_of(&evidence).into()));
        }
        let from = io.actions.len();
        self.0.handle(input, io);
        self.note(&io.actions[from..], millis(io.now.wall));
    }

    fn poll(&mut self, io: &mut Io) -> Duration {
        let from = io.actions.len();
        let wait = self.0.poll(io);
        self.note(&io.actions[from..], millis(io.now.wall));
        wait
    }

    fn status(&self) -> serde_json::Value {
        self.0.status()
    }
}
