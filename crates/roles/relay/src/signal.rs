//! What relays say to each other inside [`Message::Private`]. None of it is evidence, and all of it
//! is safe to lose.

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_machine::Bytes;
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{BatchId, Digest, Grant, Placard, Signed, Stamp, bulk, codec};

/// A signal with more packets or responses than fit this is sent as several, so that none is long.
pub const SIGNAL_BYTES: usize = 128 << 10;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Signal {
    /// Names the cascade and a round.
    pub batch: BatchId,
    pub body: Body,
}

/// New variants go at the end.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Body {
    /// Between mates, from its signer or passed on.
    Grant(Box<Signed<Grant>>),
    /// From the entry to a mate.
    Placard(Box<Signed<Placard>>),
    /// From a door to the entry: "I have no terms for this round."
    Knock,
    /// From the entry to a door: a placard, and the packets that this door may take in the round.
    Terms(Box<Signed<Placard>>, u32),
    /// From a door to the entry. An empty one tells the second hop that the door has run out of places.
    Requests(Requests),
    /// From the entry to a door.
    Responses(Responses),
    /// From the entry to a door: one of the round's batches has made another step.
    Moved,
}

/// A door's name for one of its open requests.
pub type Ticket = u32;

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Requests {
    /// The phones that have asked this door for the round so far, invited or not.
    pub callers: u32,
    /// Each with its part. Their packets are in `packets`, in the same order.
    pub submits: Vec<(Ticket, u8, Stamp)>,
    /// Each with whether it may take one of the door's answers. If not, it gets only a verdict.
    pub collects: Vec<(Ticket, u8, Digest, bool)>,
    pub packets: Bytes,
}

/// Encoded responses that begin alike. Each is `head`, its own bytes of `tails`, and the last
/// bytes of the one before. Merkle paths to nearby leaves end alike, so most of each is left out.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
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

impl Signal {
    /// The batch that an encoded signal names, without decoding the rest.
    pub fn batch_of(bytes: &[u8]) -> Option<BatchId> {
        BatchId::deserialize(&mut bytes.strip_prefix(&[codec::VERSION])?).ok()
    }

    pub fn encode(&self) -> Bytes {
        bulk::encode(&Message::Private(Bytes::new()), &[codec::encode(self)])
    }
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
