//! What a desk leaves for a source: read receipts and replies.
//!
//! A thread's parcels fill numbered slots, from 0 in each era. Each slot has a tag ratchet of its
//! own, so a mailbox can't tell that two parcels belong to one thread.

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_crypto::{Digest, Rng, aead};
use lanternwire_protocol::{Params, Round, codec};
use rand::Rng as _;
use zeroize::Zeroizing;

use crate::payload::{pad, short, unpad};
use crate::{Era, Fragment, MessageId, TagRatchet, ThreadKey, period};

const NONCE_LEN: usize = 12;

/// What the source finds inside.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Letter {
    /// Tips that a journalist has opened, at most [`Letter::MAX_READ`].
    pub read: Vec<MessageId>,
    pub reply: Option<Reply>,
}

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Reply {
    /// Chosen at random by the desk, which may post one reply twice.
    pub id: MessageId,
    pub text: String,
}

#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct Slot {
    pub era: Era,
    pub number: u32,
}

/// A letter as the mailbox holds it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Parcel {
    pub ratchet: TagRatchet,
    pub sealed: Vec<u8>,
}

impl Letter {
    pub const MAX_READ: usize = 64;
}

impl ThreadKey {
    /// The desk's end. `now` is in the slot's era.
    pub fn seal(
        &self,
        params: &Params,
        slot: Slot,
        letter: &Letter,
        now: Round,
        rng: &mut Rng,
    ) -> Parcel {
        let nonce: [u8; NONCE_LEN] = rng.random();
        let overhead = NONCE_LEN + aead::TAG_LEN;
        let plain = Zeroizing::new(pad(&(slot, letter), overhead, Fragment::room_out(params)));
        let sealed = [&nonce[..], &aead::seal(&self.letter_key(), &nonce, &[], &plain)].concat();
        Parcel { ratchet: self.ratchet(params, slot, now), sealed }
    }

    pub(crate) fn open(&self, sealed: &[u8]) -> Option<(Slot, Letter)> {
        let (nonce, body) = sealed.split_first_chunk()?;
        unpad(&Zeroizing::new(aead::open(&self.letter_key(), nonce, &[], body)?))
    }

    /// The name under which mailboxes list a slot, so that a restored desk sees which are taken.
    pub fn slot_name(&self, slot: Slot) -> MessageId {
        MessageId(short("lanternwire/1/slot-name", &[&self.0.0, &codec::bare(&slot)]))
    }

    pub(crate) fn ratchet(&self, params: &Params, slot: Slot, now: Round) -> TagRatchet {
        let seed = Digest::of("lanternwire/1/slot-seed", &[&self.0.0, &codec::bare(&slot)]);
        let mut ratchet = TagRatchet::new(seed, period(slot.era.start(params)));
        ratchet.advance(period(now));
        ratchet
    }

    fn letter_key(&self) -> Zeroizing<[u8; 32]> {
        Zeroizing::new(Digest::of("lanternwire/1/letter-key", &[&self.0.0]).0)
    }
}

impl std::fmt::Debug for Reply {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Reply({})", self.id)
    }
}
