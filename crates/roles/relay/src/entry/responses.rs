//! What an entry tells phones, gathered into a few signals for each door.

use borsh::BorshSerialize;
use lanternwire_machine::Bytes;
use lanternwire_protocol::wire::Response;
use lanternwire_protocol::{HOPS, Hop, codec};

use crate::signal::{Responses, SIGNAL_BYTES, Ticket};

/// An open request at a door.
#[derive(Clone, Copy)]
pub struct Waiter {
    pub door: Hop,
    pub ticket: Ticket,
}

/// One door's tickets, each with the length of its tail, and the tails.
type Gathered = (Vec<(Ticket, u16)>, Vec<u8>);

/// Signals that have yet to leave, in order.
#[derive(Default)]
pub struct Outbox(pub Vec<(Hop, Responses)>);

impl Outbox {
    /// Gives each waiter the same response.
    pub fn all(&mut self, waiters: impl Iterator<Item = Waiter>, response: &Response, last: bool) {
        self.each(waiters.map(|waiter| (waiter, ())), |()| response.clone(), last);
    }

    /// Gives each waiter a response whose last fields are its own. `whole` makes one of them.
    pub fn each<T: BorshSerialize + Clone>(
        &mut self,
        waiters: impl Iterator<Item = (Waiter, T)>,
        whole: impl Fn(T) -> Response,
        last: bool,
    ) {
        let mut waiters = waiters.peekable();
        let Some((_, first)) = waiters.peek() else { return };
        let sample = codec::encode(&whole(first.clone()));
        let head = sample.strip_suffix(&codec::bare(first)[..]).expect("its own fields come last");
        let head = sample.slice_ref(head);
        let mut doors: [Gathered; HOPS] = Default::default();
        let mut send = |door, gathered: &mut (_, Vec<u8>)| {
            let (tickets, tails) = std::mem::take(gathered);
            self.0.push((
                door,
                Responses { head: head.clone(), last, tickets, tails: Bytes::from(tails) },
            ));
        };
        for (Waiter { door, ticket }, own) in waiters {
            let gathered = &mut doors[door.index()];
            let before = gathered.1.len();
            own.serialize(&mut gathered.1).expect("a vector takes any write");
            gathered.0.push((ticket, (gathered.1.len() - before) as u16));
            if gathered.1.len() + 6 * gathered.0.len() >= SIGNAL_BYTES {
                send(door, gathered);
            }
        }
        let rest = Hop::all().zip(&mut doors).filter(|(_, gathered)| !gathered.0.is_empty());
        rest.for_each(|(door, gathered)| send(door, gathered));
    }
}
