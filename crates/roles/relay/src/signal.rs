//! What relays say to each other inside [`Message::Private`]. None of it is evidence, and all of it
//! is safe to lose.

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_machine::Bytes;
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{BatchId, Digest, Placard, Signed, bulk, codec};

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
    /// From a mate to the entry: "I can take batches from this round on." With whether it lacks the
    /// placard.
    Ready(bool),
    /// From the entry to a mate.
    Placard(Box<Signed<Placard>>),
    /// From a door to the entry: "I have no terms for this round."
    Knock,
    /// From the entry to a door: a placard, and the packets that this door may take in the round.
    Terms(Box<Signed<Placard>>, u32),
    /// From a door to the entry.
    Requests(Requests),
    /// From the entry to a door.
    Responses(Responses),
}

/// A door's name for one of its open requests.
pub type Ticket = u32;

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Requests {
    /// The phones that have asked this door for the round so far, invited or not.
    pub callers: u32,
    /// Each with its part. Their packets are in `packets`, in the same order.
    pub submits: Vec<(Ticket, u8)>,
    pub collects: Vec<(Ticket, u8, Digest)>,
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
    /// Each whole. It stops at one that is malformed, or longer than `most`.
    pub fn each(&self, most: usize) -> impl Iterator<Item = (Ticket, Bytes)> {
        let (mut tails, mut before) = (&self.tails[..], self.head.clone());
        self.tickets.iter().map_while(move |&(ticket, own, shared)| {
            let own = tails.split_off(..usize::from(own))?;
            let shared = &before[before.len().checked_sub(shared.into())?..];
            before = match own.len() + shared.len() {
                len if self.head.len() + len > most => return None,
                0 => self.head.clone(),
                _ => [&self.head, own, shared].concat().into(),
            };
            Some((ticket, before.clone()))
        })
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
