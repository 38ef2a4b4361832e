//! A hostile replica of a mailbox: the honest one, behind a filter on what it hears.

use std::collections::BTreeSet;
use std::ops::Range;

use lanternwire_machine::{Duration, Input, Io, Machine, NodeId};
use lanternwire_mailbox::{Config, Mailbox};
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{Round, codec};
use lanternwire_store::Error;

use crate::names::behaviours;

behaviours! {
    "mailbox";
    /// Ignores slices from honest exits and takes them from anyone else, to get those exits blamed.
    RefuseExits = "refuse_exits",
}

#[derive(Clone, Debug)]
pub struct Plan {
    pub behaviour: Behaviour,
    /// The rounds whose batches it cheats on.
    pub rounds: Range<Round>,
    pub colluders: BTreeSet<NodeId>,
}

pub struct HostileMailbox {
    mailbox: Mailbox,
    plan: Plan,
}

impl HostileMailbox {
    pub fn open(config: Config, plan: Plan, io: &mut Io) -> Result<Self, Error> {
        Ok(Self { mailbox: Mailbox::open(config, io)?, plan })
    }

    pub fn set_rounds(&mut self, rounds: Range<Round>) {
        self.plan.rounds = rounds;
    }

    fn refuses(&self, input: &Input) -> bool {
        let Input::Peer { from, bytes } = input else { return false };
        let Ok(Message::Slice(slice)) = codec::decode(bytes) else { return false };
        let Plan { behaviour: Behaviour::RefuseExits, rounds, colluders } = &self.plan;
        rounds.contains(&slice.receipt.body.batch.round)
            && slice.receipt.signer == *from
            && !colluders.contains(from)
    }
}

impl Machine for HostileMailbox {
    fn handle(&mut self, input: Input, io: &mut Io) {
        if !self.refuses(&input) {
            self.mailbox.handle(input, io);
        }
    }

    fn poll(&mut self, io: &mut Io) -> Duration {
        self.mailbox.poll(io)
    }

    fn status(&self) -> serde_json::Value {
        self.mailbox.status()
    }
}
