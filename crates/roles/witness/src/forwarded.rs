//! Requests that the seat's other gateways have passed on. The port serves them like any other, and their
//! responses go back by the link.

use std::collections::BTreeMap;

use lanternwire_machine::{Action, NodeId, RequestId};
use lanternwire_protocol::codec;
use lanternwire_protocol::wire::Message;

/// A driver's ids are all lower.
const FIRST_ID: u64 = 1 << 63;

/// The port answers every request, and its queues are bounded, so this is too.
#[derive(Default)]
pub struct Forwarded {
    /// Each with its gateway, and that one's number for it.
    open: BTreeMap<RequestId, (NodeId, u64)>,
    count: u64,
}

impl Forwarded {
    pub fn open(&mut self, gateway: NodeId, number: u64) -> RequestId {
        self.count += 1;
        let id = RequestId(FIRST_ID + self.count);
        self.open.insert(id, (gateway, number));
        id
    }

    /// Turns the responses to these into messages.
    pub fn send_back(&mut self, actions: &mut [Action]) {
        for action in actions {
            if let Action::Respond { request, bytes, .. } = action
                && let Some((to, number)) = self.open.remove(request)
            {
                let bytes = codec::encode(&Message::Forwarded(number, bytes.clone()));
                *action = Action::Send { to, bytes };
            }
        }
    }
}
