//! Who a gateway is, and what it and other servers say to each other. None of that is evidence, and all
//! of it is safe to lose. See `docs/spec/gateways.md`.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::{BatchId, Digest, Directory, NodeId, Placard, Round, Seat, Signed};

crate::statements!(GatewayCertificate => "gateway");

/// More packets or responses than fit this are sent as several messages, so that none is long.
pub const BUNDLE_BYTES: usize = 128 << 10;

/// An authority's "this key is one of my seat's gateways". It counts for as long as the authority's key does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GatewayCertificate {
    pub network: Digest,
    pub gateway: NodeId,
}

impl Directory {
    /// The seat that has certified this gateway, if one has.
    pub fn seat_of_gateway(
        &self,
        gateway: NodeId,
        certificate: &Signed<GatewayCertificate>,
    ) -> Option<&Signed<Seat>> {
        let seat = self.seats.iter().find(|seat| seat.body.authority == certificate.signer)?;
        let is_its = certificate.body == GatewayCertificate { network: self.network, gateway };
        (is_its && certificate.check().is_ok()).then_some(seat)
    }
}

/// Each [`BatchId`] is the first of a cascade's round.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum FromGateway {
    /// To the entry: "I have no placard for this round."
    WantCredit(BatchId),
    /// To the entry.
    Requests(BatchId, Requests),
    /// To the second hop: its callers have used up its credit, with this many packets so far.
    OutOfCredit(BatchId, u32),
    /// An encoded [`Request`](crate::wire::Request), for its own seat's witness or for a relay. Only the
    /// witness is given an `origin`, by which callers take turns.
    Forward { number: u64, origin: u64, request: Bytes },
    /// To its own seat's witness: the packets that it was offered in a round, taken or not.
    Demand(Round, u32),
}

/// From an entry.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ToGateway {
    /// A placard, and the packets that this gateway may send in its round.
    Credit(Box<Signed<Placard>>, u32),
    Responses(BatchId, Responses),
    /// One of the round's batches has made another step.
    Moved(BatchId),
}

/// A gateway's name for one of its open requests.
pub type Ticket = u32;

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Requests {
    /// The packets that this gateway has been offered for the round so far, taken or not.
    pub callers: u32,
    /// How many of those were first tries through their lane's own cascade, as far as it can tell.
    pub own: u32,
    /// Each with its part. Their packets are in `packets`, in the same order.
    pub submits: Vec<(Ticket, u8)>,
    /// Each with whether it may take one of the gateway's answers. If not, it gets only a verdict.
    pub collects: Vec<(Ticket, u8, Digest, bool)>,
    pub packets: Bytes,
}

/// Encoded responses that begin alike. Each is `head`, its own bytes of `tails`, and the last
/// bytes of the one before. Merkle paths to nearby leaves end alike, so most of each is left out.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Responses {
    pub head: Bytes,
    /// Whether each ends its request.
    pub last: bool,
    /// Each with how many bytes are its own, and how many are of the one before.
    pub tickets: Vec<(Ticket, u16, u16)>,
    pub tails: Bytes,
}

impl Responses {
    /// Each of at most `most` bytes, whole.
    pub fn each(&self, most: usize) -> impl Iterator<Item = (Ticket, Bytes)> {
        self.picked(move |ticket, len| (len <= most).then_some(ticket))
    }

    /// Those that `pick` wants, given each one's ticket and length, made whole. The others cost only
    /// their own bytes. It stops at one that is malformed.
    pub fn picked<T>(
        &self,
        mut pick: impl FnMut(Ticket, usize) -> Option<T>,
    ) -> impl Iterator<Item = (T, Bytes)> {
        // The last tail, backwards, so that what the next one shares stays where it is.
        let (mut tails, mut tail) = (&self.tails[..], Vec::<u8>::new());
        let next = move |&(ticket, own, shared): &(Ticket, u16, u16)| {
            let own =
                tails.split_off(..usize::from(own)).filter(|_| tail.len() >= shared.into())?;
            tail.truncate(shared.into());
            tail.extend(own.iter().rev());
            let len = self.head.len() + tail.len();
            Some(pick(ticket, len).map(|picked| {
                let mut whole = Vec::with_capacity(len);
                whole.extend_from_slice(&self.head);
                whole.extend(tail.iter().rev());
                (picked, whole.into())
            }))
        };
        self.tickets.iter().map_while(next).flatten()
    }
}

/// How far ahead of its pace a gateway with this `credit` may be, for addresses that it has not yet
/// served in the round. So it refuses no address while it has room, and a flood from a few can't take all of it.
pub fn burst_of(credit: u32) -> u32 {
    (2 + credit / 8).min(16) + credit / 16
}

/// The answers that a gateway with this `credit` may collect in a round.
pub fn most_collected(credit: u32) -> u32 {
    credit.saturating_add(burst_of(credit))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_response_that_is_not_wanted_is_not_built_and_still_lends_its_tail() {
        let tickets = vec![(1, 4, 0), (2, 1, 3), (3, 2, 4), (4, 0, 7), (5, 0, 0)];
        let all = Responses { head: "<".into(), last: false, tickets, tails: "abcdefg".into() };
        let mut lengths = Vec::new();
        let odd = all.picked(|ticket, len| {
            lengths.push(len);
            (ticket % 2 == 1).then_some(ticket)
        });
        assert_eq!(Vec::from_iter(odd), [(1, "<abcd".into()), (3, "<fgebcd".into())]);
        assert_eq!(lengths, [5, 5, 7]);
    }
}
