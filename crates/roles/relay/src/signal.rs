//! What the relays of a cascade say to each other inside [`Message::Private`]. None of it is
//! evidence, and all of it is safe to lose.

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_machine::Bytes;
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{BatchId, Digest, Placard, Round, Signed, codec};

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
    /// To the entry: "I can take batches from this round on." With whether it lacks the placard.
    Ready(bool),
    /// From the entry.
    Placard(Box<Signed<Placard>>),
    /// From a door to the entry.
    Requests(Requests),
    /// From the entry to a door.
    Responses(Responses),
    /// From the exit to the entry: "a mailbox is slow, and the batch will come back without it."
    Waiting,
}

/// A door's name for one of its open requests.
pub type Ticket = u32;

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Requests {
    /// Each with its round and part. Their packets are in `packets`, in the same order.
    pub submits: Vec<(Ticket, Round, u8)>,
    pub collects: Vec<(Ticket, Round, u8, Digest)>,
    pub packets: Bytes,
}

/// Encoded responses that begin alike. Each is `head`, and then its own bytes of `tails`.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Responses {
    pub head: Bytes,
    /// Whether each ends its request.
    pub last: bool,
    /// Each with the length of its tail.
    pub tickets: Vec<(Ticket, u16)>,
    pub tails: Bytes,
}

impl Signal {
    /// The batch that an encoded signal names, without decoding the rest.
    pub fn batch_of(bytes: &[u8]) -> Option<BatchId> {
        BatchId::deserialize(&mut bytes.strip_prefix(&[codec::VERSION])?).ok()
    }

    pub fn encode(&self) -> Bytes {
        codec::encode(&Message::Private(codec::encode(self)))
    }
}
