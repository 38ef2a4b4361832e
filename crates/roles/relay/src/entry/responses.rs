//! What an entry tells phones, gathered into a few signals for each door.

use std::collections::BTreeMap;

use borsh::BorshSerialize;
use lanternwire_machine::{Bytes, NodeId};
use lanternwire_protocol::wire::Response;
use lanternwire_protocol::{BatchId, codec};

use crate::node::Cx;
use crate::signal::{Body, Responses, SIGNAL_BYTES, Ticket};

/// An open request at a door.
#[derive(Clone, Copy)]
pub struct Waiter {
    pub door: NodeId,
    pub ticket: Ticket,
}

/// One door's tickets, each with the length of its tail, and the tails.
type Gathered = (Vec<(Ticket, u16)>, Vec<u8>);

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
    let mut send = |door, (tickets, tails): Gathered| {
        let responses = Responses { head: head.clone(), last, tickets, tails: Bytes::from(tails) };
        cx.signal(door, batch.first(), Body::Responses(responses));
    };
    let mut doors = BTreeMap::<NodeId, Gathered>::new();
    for (Waiter { door, ticket }, own) in waiters {
        let gathered = doors.entry(door).or_default();
        let before = gathered.1.len();
        own.serialize(&mut gathered.1).expect("a vector takes any write");
        gathered.0.push((ticket, (gathered.1.len() - before) as u16));
        if gathered.1.len() + 6 * gathered.0.len() >= SIGNAL_BYTES {
            send(door, std::mem::take(gathered));
        }
    }
    let rest = doors.into_iter().filter(|(_, gathered)| !gathered.0.is_empty());
    rest.for_each(|(door, gathered)| send(door, gathered));
}
