//! Notes when each slice first arrives, since a mailbox's signature bears no time, and which
//! batches a relay has told the witnesses that it could not move.

use lanternwire_evidence::batch_of;
use lanternwire_machine::{Action, Duration, Input, Io, Machine};
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{Evidence, codec};

use crate::{Node, Role, Stage, millis};

/// Batches and answers are never decoded: no notice or refusal is longer than this.
const LONGEST_NOTICE: usize = 512;

/// A relay, a replica or a witness, seen from outside its faults, where the clock is true.
pub struct Arrivals(pub Box<dyn Machine + Send>, pub Node, pub Stage);

impl Arrivals {
    fn note(&self, actions: &[Action], at_ms: u64) {
        let Self(_, node, Stage { cast, recorder, .. }) = self;
        let is_relay = node.role == Role::Relay;
        for action in actions {
            let Action::Send { to, bytes } = action else { continue };
            if is_relay && bytes.len() > LONGEST_NOTICE {
                continue;
            }
            match codec::decode(bytes) {
                Ok(Message::Delivery(delivery, _)) if !is_relay => {
                    let slice = ((&delivery.body.batch).into(), delivery.body.mailbox);
                    recorder.with(|record| _ = record.arrived.entry(slice).or_insert(at_ms));
                }
                Ok(Message::Evidence(word @ (Evidence::Notice(_) | Evidence::Refusal(_))))
                    if is_relay && cast.node(*to).is_some_and(|to| to.role == Role::Witness) =>
                {
                    let batch = batch_of(&word).into();
                    recorder.with(|record| _ = record.filed.entry(batch).or_insert(at_ms));
                }
                _ => {}
            }
        }
    }
}

impl Machine for Arrivals {
    fn handle(&mut self, input: Input, io: &mut Io) {
        if let (Role::Witness, Input::Peer { bytes, .. }) = (self.1.role, &input)
            && bytes.len() <= LONGEST_NOTICE
            && let Ok(Message::Evidence(word @ (Evidence::Notice(_) | Evidence::Refusal(_)))) =
                codec::decode(bytes)
        {
            self.2.recorder.with(|record| record.noticed.insert(batch_of(&word).into()));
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
