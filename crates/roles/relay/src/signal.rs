//! What the relays of a cascade say to each other inside [`Message::Private`]. None of it is evidence,
//! and all of it is safe to lose.

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_machine::Bytes;
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{BatchId, Grant, HOPS, Placard, Signed, bulk, codec};

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Signal {
    /// Names the cascade and a round.
    pub batch: BatchId,
    pub body: Body,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Body {
    /// From its signer, or passed on.
    Grant(Box<Signed<Grant>>),
    /// From the entry.
    Placard(Box<Signed<Placard>>),
    /// For each hop, whether the sender has stopped hearing it, and so is no way to it.
    Unheard([bool; HOPS]),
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
