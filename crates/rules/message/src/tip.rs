//! A message from a source to a desk: sealed to the newsroom's reading key, padded to whole
//! fragments, and named by its ciphertext. Sealing the same text twice makes two messages.

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_crypto::{Digest, MixSecret, Rng, hpke};
use lanternwire_protocol::{MailboxId, NewsroomCard, Params, Round};
use zeroize::Zeroizing;

use crate::payload::{pad, unpad};
use crate::{Era, Fragment, MessageId, Payload, Piece, ThreadKey};

/// The longest tip or reply, in bytes of UTF-8.
pub const MAX_TEXT: usize = 64 * 1024;

/// The eras in which a tip may still be sent. The rest of its life is the desk's time to look.
const SENDING_ERAS: u64 = 4;

/// What the desk finds inside.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Tip {
    pub thread: ThreadKey,
    pub nonce: u64,
    /// Fixes its expiry, which no mailbox can change.
    pub written: Era,
    /// Its place among this phone's tips in the thread, since they may arrive out of order.
    pub number: u32,
    /// The last reply that the source had received.
    pub seen: Option<MessageId>,
    pub text: String,
}

/// A tip as the phone keeps it until the desk has read it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SealedTip {
    pub id: MessageId,
    /// From this round on, the tip has failed and must not be sent.
    pub send_by: Round,
    pub bytes: Vec<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadText {
    #[error("the message is empty; write something first")]
    Empty,
    #[error("the message takes {0} bytes and the limit is {MAX_TEXT}; send it in several parts")]
    TooLong(usize),
}

pub fn check_text(text: &str) -> Result<(), BadText> {
    match text.len() {
        0 => Err(BadText::Empty),
        1..=MAX_TEXT => Ok(()),
        len => Err(BadText::TooLong(len)),
    }
}

impl Tip {
    pub(crate) fn seal(&self, params: &Params, card: &NewsroomCard, rng: &mut Rng) -> SealedTip {
        let plain = Zeroizing::new(pad(self, hpke::OVERHEAD, Fragment::room_in(params)));
        let bytes = hpke::seal(&card.reading_key, &info(&card.network, card.mailbox), &plain, rng);
        let send_by = self.written.plus(SENDING_ERAS).start(params);
        SealedTip { id: MessageId::of(&bytes), send_by, bytes }
    }

    /// The desk's end. The caller checks [`Tip::written`] and [`Tip::work_bits`].
    pub fn open(
        key: &MixSecret,
        network: &Digest,
        mailbox: MailboxId,
        sealed: &[u8],
    ) -> Option<Self> {
        let plain = Zeroizing::new(hpke::open(key, &info(network, mailbox), sealed)?);
        unpad(&plain).filter(|tip: &Self| check_text(&tip.text).is_ok())
    }

    /// The work done for this tip's thread.
    pub fn work_bits(&self, network: &Digest, mailbox: MailboxId) -> u8 {
        self.thread.puzzle(network, mailbox).bits(self.nonce)
    }
}

impl SealedTip {
    /// How many packets it takes.
    pub fn fragments(&self, params: &Params) -> u16 {
        Piece::count(&self.bytes, Fragment::room_in(params))
    }

    /// The payload for one fragment, to be sent until its answer is `Stored`.
    pub fn fragment(&self, params: &Params, index: u16) -> Option<Payload> {
        let piece = Piece::of(&self.bytes, Fragment::room_in(params), index)?;
        Some(Payload::Tip(Fragment { name: self.id, piece }))
    }

    /// The most packets that a text of `len` bytes takes, for a length meter.
    pub fn fragments_for(params: &Params, len: usize) -> usize {
        const FIELDS: usize = 32 + 8 + 8 + 4 + 17 + 4;
        (len + FIELDS + hpke::OVERHEAD).div_ceil(Fragment::room_in(params))
    }
}

fn info(network: &Digest, mailbox: MailboxId) -> Vec<u8> {
    [&b"lanternwire/1/tip"[..], &network.0, &mailbox.0.to_le_bytes()].concat()
}

impl std::fmt::Debug for Tip {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Tip")
    }
}
