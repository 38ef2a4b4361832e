//! What an entry tells phones, gathered into a few messages for each gateway.

use std::collections::BTreeMap;

use borsh::BorshSerialize;
use lanternwire_machine::{Bytes, NodeId};
use lanternwire_protocol::wire::Response;
use lanternwire_protocol::{BUNDLE_BYTES, BatchId, Responses, Ticket, ToGateway, codec};

use crate::node::Cx;

/// An open request at a gateway.
#[derive(Clone, Copy)]
pub struct Waiter {
    pub gateway: NodeId,
    pub ticket: Ticket,
}

/// One gateway's next message, and the whole of the last tail in it.
#[derive(Default)]
struct Gathered {
    tickets: Vec<(Ticket, u16, u16)>,
    tails: Vec<u8>,
    last: Vec<u8>,
}

/// Gives each waiter of a batch's round a response whose last fields are its own. `whole` makes one
/// of them, and `last` says whether it ends the request.
pub fn tell<T: BorshSerialize + Clone>(
    batch: BatchId,
    waiters: impl Iterator<Item = (Waiter, T)>,
    (whole, last): (impl Fn(T) -> Response, bool),
    cx: &mut Cx,
) {
    let mut waiters = waiters.peekable();
    let Some((_, first)) = waiters.peek() else { return };
    let sample = codec::encode(&whole(first.clone()));
    let head = sample.strip_suffix(&codec::bare(first)[..]).expect("its own fields come last");
    let head = sample.slice_ref(head);
    let mut send = |gateway, Gathered { tickets, tails, .. }| {
        let responses = Responses { head: head.clone(), last, tickets, tails: Bytes::from(tails) };
        cx.tell_gateway(gateway, ToGateway::Responses(batch.first(), responses));
    };
    let (mut gateways, mut tail) = (BTreeMap::<NodeId, Gathered>::new(), Vec::new());
    for (Waiter { gateway, ticket }, own) in waiters {
        let gathered = gateways.entry(gateway).or_default();
        tail.clear();
        own.serialize(&mut tail).expect("a vector takes any write");
        let pairs = tail.iter().rev().zip(gathered.last.iter().rev());
        let shared = pairs.take_while(|(new, old)| new == old).count();
        gathered.tails.extend_from_slice(&tail[..tail.len() - shared]);
        gathered.tickets.push((ticket, (tail.len() - shared) as u16, shared as u16));
        std::mem::swap(&mut gathered.last, &mut tail);
        if gathered.tails.len() + 8 * gathered.tickets.len() >= BUNDLE_BYTES {
            send(gateway, std::mem::take(gathered));
        }
    }
    let rest = gateways.into_iter().filter(|(_, gathered)| !gathered.tickets.is_empty());
    rest.for_each(|(gateway, gathered)| send(gateway, gathered));
}
