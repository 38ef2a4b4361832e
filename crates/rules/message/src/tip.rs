//! A message from a source to a desk, sealed in an envelope to the newsroom's reading key. Sealing
//! the same text twice makes two messages, unless both sealings have one stamp.

use std::io::{Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_crypto::{Digest, HybridSecret, MixSecret, Rng, aead, hpke};
use lanternwire_protocol::{MailboxId, NewsroomCard, Params, Round};
use zeroize::Zeroizing;

use crate::envelope::{self, Content, PIECE_LEN, PIECE_ROOM, Piece, newsroom_info};
use crate::packing::{deflate, inflate};
use crate::payload::{short, unpad};
use crate::{Body, Era, MessageId, ThreadKey};

/// The longest tip or reply, in bytes of UTF-8.
pub const MAX_TEXT: usize = 64 * 1024;

/// The eras in which a tip may still be sent. The rest of its life is the desk's time to look.
const SENDING_ERAS: u64 = 4;

/// What a desk adds to a card's serial, besides 1, if it lacks the key of the card that it replaces.
pub const TAKE_OVER: u32 = 1 << 16;

/// What the desk finds inside. As it travels, its text may be compressed bytes.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Tip<Text = Body> {
    pub thread: ThreadKey,
    pub nonce: u64,
    /// Fixes its expiry, which no mailbox can change.
    pub written: Era,
    /// Its place among this phone's tips in the thread, since they may arrive out of order.
    pub number: u32,
    pub seen: Seen,
    /// Empty in a tip that only tells the desk of its phone's series, and is never shown.
    pub text: Text,
    /// 0, which is what padding reads as, if it is only ever sealed once.
    pub stamp: u64,
    /// The name of its first sealing, if an earlier release made that, with no stamp.
    pub former: Option<MessageId>,
    /// Higher for a tip that was written later, on any phone. 0 if that is not known.
    pub rank: u64,
    /// The eras from its writing until `written`, in a tip that would otherwise have expired unsent.
    /// A copy of its phone may have sent it in any of them.
    #[borsh(serialize_with = "unless_zero")]
    pub waited: u32,
}

/// Padding reads as zero, so a tip that has not waited takes no more room.
fn unless_zero(eras: &u32, to: &mut impl Write) -> std::io::Result<()> {
    if *eras == 0 { Ok(()) } else { eras.serialize(to) }
}

/// What a tip keeps when it is sealed afresh, to a key that has replaced another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Heading {
    pub(crate) rank: u64,
    pub written: Era,
    pub(crate) number: u32,
    pub(crate) stamp: u64,
    pub(crate) former: Option<MessageId>,
    #[borsh(skip)]
    pub(crate) waited: u32,
}

/// Replies that the source had received, each named by the start of its id. It says nothing of
/// any other: an earlier one may have been lost, or have expired.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Seen(Vec<[u8; 4]>);

/// A tip as the phone keeps it until the desk has read it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SealedTip {
    /// What the desk knows its first sealing by. See [`Tip::ids`].
    pub id: MessageId,
    /// From this round on, it is sent only if a mailbox may have lost it, or to a new desk.
    pub send_by: Round,
    /// Its envelope's pieces, without padding.
    pub bytes: Vec<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadText {
    #[error("the message is empty; write something first")]
    Empty,
    #[error("the message takes {0} bytes and the limit is {MAX_TEXT}; send it in several parts")]
    TooLong(usize),
}

/// Those that a card's serial counts. A tip that was sealed before the last may never be opened.
pub fn take_overs(serial: u32) -> u32 {
    serial / TAKE_OVER
}

pub fn check_text(text: &str) -> Result<(), BadText> {
    crate::body::check_len(text.len())
}

impl Heading {
    /// For one sealing in a later era, to a card that has an [`Annex`](crate::Annex).
    pub fn renewed(self, now: Era) -> Self {
        let waited = now.0.saturating_sub(self.written.0).try_into().unwrap_or(u32::MAX);
        Self { written: self.written.plus(waited.into()), waited, ..self }
    }

    /// Reads one as version 0.4.0 stored it, with no rank.
    pub fn read_released(stored: &mut impl Read) -> std::io::Result<Self> {
        Self::deserialize_reader(&mut [0; size_of::<u64>()].chain(stored))
    }
}

impl Seen {
    /// The most replies that a phone names.
    pub const MOST: usize = 1024;

    /// The most that a phone of an earlier release named.
    const FORMER_MOST: usize = 32;

    pub(crate) fn of(newest_first: impl IntoIterator<Item = MessageId>) -> Self {
        Self(newest_first.into_iter().take(Self::MOST).map(MessageId::start).collect())
    }

    /// Whether the phone had room to name every reply that it meant to.
    pub fn is_whole(&self) -> bool {
        self.0.len() < Self::MOST && self.0.len() != Self::FORMER_MOST
    }

    pub fn has(&self, reply: MessageId) -> bool {
        self.0.iter().take(Self::MOST).any(|start| reply.0.starts_with(start))
    }
}

impl<Text> Tip<Text> {
    fn with_text<Other>(&self, text: Other) -> Tip<Other> {
        let Self { nonce, written, number, stamp, former, rank, waited, .. } = *self;
        let (thread, seen) = (self.thread.clone(), self.seen.clone());
        Tip { thread, nonce, written, number, seen, text, stamp, former, rank, waited }
    }
}

impl Tip {
    /// The bits of a [`Tip::number`] that count. Those above them tell one phone from another.
    pub const COUNT_BITS: u32 = 16;

    /// The eras for which a desk accepts one sealing of a tip, the sealing's own included. A
    /// locked phone may take that long to send it.
    pub const LIFE: u64 = 36;

    /// Which of a thread's phones gave out a tip's number.
    pub fn series(number: u32) -> u16 {
        (number >> Self::COUNT_BITS) as u16
    }

    /// What a desk knows it by, given the `name` of its sealed bytes. All sealings of one tip share
    /// it, and nobody without the thread's key can make another tip that has it.
    ///
    /// Only a tip that began with no stamp has two: its first sealing's, and that of all later ones.
    /// The one that this sealing lacks comes second.
    pub fn ids(&self, name: MessageId) -> (MessageId, Option<MessageId>) {
        let parts: [&[u8]; 2] = [&self.thread.0.0, &self.stamp.to_le_bytes()];
        match (self.former, self.stamp) {
            (Some(former), _) => (self.thread.later_id(former), Some(former)),
            (None, 0) => (name, Some(self.thread.later_id(name))),
            (None, _) => (MessageId(short("lanternwire/1/tip-id", &parts)), None),
        }
    }

    pub(crate) fn seal(&self, params: &Params, card: &NewsroomCard, rng: &mut Rng) -> SealedTip {
        let (content, text) = pack(&self.text);
        let (bytes, name) = envelope::seal(card, content, &self.with_text(text), rng)
            .expect("a checked text fits an envelope");
        let send_by = self.written.plus(SENDING_ERAS).start(params);
        SealedTip { id: self.former.unwrap_or(self.ids(name).0), send_by, bytes }
    }

    /// Reads what an envelope held. The caller checks [`Tip::written`] and [`Tip::work_bits`].
    pub fn decode(content: Content, padded: &[u8]) -> Option<Self> {
        // Its sender may have left out more zeros than the padding has put back.
        let whole = Zeroizing::new([padded, &[0; PIECE_ROOM]].concat());
        let mut tip: Tip<Vec<u8>> = unpad(&whole)?;
        let unpack = |bytes: Vec<u8>| match content {
            Content::Tip => Some(bytes),
            Content::Deflated => inflate(&bytes),
            Content::Former => None,
        };
        let text = Body::read(std::mem::take(&mut tip.text), unpack)?;
        (text.len() <= MAX_TEXT).then(|| tip.with_text(text))
    }

    /// Opens a tip that a phone of formats 2 to 4 sealed, in no envelope.
    pub fn open_former(
        key: &HybridSecret,
        network: &Digest,
        mailbox: MailboxId,
        sealed: &[u8],
    ) -> Option<Self> {
        let plain = Zeroizing::new(hpke::open_hybrid(key, &info(network, mailbox), sealed)?);
        Self::decode(Content::Tip, &plain)
    }

    /// Opens a tip that a phone of version 1 sealed, to an X25519 key.
    pub fn open_version_1(
        key: &MixSecret,
        network: &Digest,
        mailbox: MailboxId,
        sealed: &[u8],
    ) -> Option<Self> {
        let plain = Zeroizing::new(hpke::open(key, &info(network, mailbox), sealed)?);
        let (thread, nonce, written, number, last, text): (_, _, _, _, Option<_>, String) =
            unpad(&plain)?;
        check_text(&text).ok()?;
        let (seen, text) = (Seen::of(last), text.into());
        let (stamp, former, rank, waited) = Default::default();
        Some(Self { thread, nonce, written, number, seen, text, stamp, former, rank, waited })
    }

    /// The work done for this tip's thread.
    pub fn work_bits(&self, network: &Digest, mailbox: MailboxId) -> u8 {
        self.thread.puzzle(network, mailbox).bits(self.nonce)
    }
}

impl SealedTip {
    /// What sealing adds to a text, besides padding and 4 bytes for each reply that it names. The
    /// opener counts as [`PIECE_ROOM`] bytes.
    pub const OVERHEAD: usize = 32 + 8 + 8 + 4 + 4 + 4 + 8 + 1 + 8 + aead::TAG_LEN + PIECE_ROOM;

    /// The era in which it was written.
    pub(crate) fn written(&self, params: &Params) -> Era {
        Era(Era::of(params, self.send_by).0.saturating_sub(SENDING_ERAS))
    }

    /// The round from which no desk takes it.
    pub fn expires(&self, params: &Params) -> Round {
        self.written(params).plus(Era::LIFE).start(params)
    }

    /// Its opener and the rest, without padding.
    pub fn pieces(&self) -> Vec<Piece> {
        let all = self.bytes.as_chunks::<PIECE_LEN>().0.iter().enumerate();
        all.map(|(index, bytes)| Piece { is_opener: index == 0, bytes: Box::new(*bytes) }).collect()
    }

    /// The pieces that this text takes before any reply has come, without padding.
    pub fn pieces_of(text: &Body) -> usize {
        Self::pieces_for(pack(text).1.len())
    }

    /// The most pieces that a text of `len` bytes takes before any reply has come, without padding.
    pub fn pieces_for(len: usize) -> usize {
        (len + Self::OVERHEAD).div_ceil(PIECE_ROOM)
    }

    /// Puts what an earlier release sealed in an envelope, for a phone that no longer has the text.
    pub fn rewrap(&self, card: &NewsroomCard, rng: &mut Rng) -> Option<Self> {
        let (bytes, _) = envelope::seal(card, Content::Former, &self.bytes, rng)?;
        Some(Self { bytes, ..*self })
    }
}

fn pack(text: &Body) -> (Content, Vec<u8>) {
    let plain = text.to_bytes();
    let (content, packed) =
        deflate(&plain).map_or((Content::Tip, plain), |packed| (Content::Deflated, packed));
    (content, [text.heading(), packed].concat())
}

fn info(network: &Digest, mailbox: MailboxId) -> Vec<u8> {
    newsroom_info("lanternwire/1/tip", network, mailbox)
}

impl std::fmt::Debug for Tip {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Tip")
    }
}

#[cfg(test)]
mod tests {
    use lanternwire_crypto::Secret;

    use super::*;

    #[test]
    fn a_recipient_adds_nine_bytes_whoever_it_is_and_whatever_the_text() {
        for text in ["Ada", &"Ada Lovelace ".repeat(40), &crate::dense_text(MAX_TEXT)] {
            for name in ["Ada", "Ada Lovelace", "The team for courts and the police"] {
                let body = Body::from(text).to(Some(name));
                let (content, packed) = pack(&body);
                assert_eq!(packed.len(), pack(&text.into()).1.len() + 9);
                let (nonce, written, number, seen, stamp, former, rank, waited) =
                    Default::default();
                let thread = ThreadKey(Secret([1; 32]));
                let tip = Tip {
                    thread,
                    nonce,
                    written,
                    number,
                    seen,
                    text: packed,
                    stamp,
                    former,
                    rank,
                    waited,
                };
                assert_eq!(Tip::decode(content, &borsh::to_vec(&tip).unwrap()).unwrap().text, body);
                assert_eq!(
                    borsh::from_slice::<Body>(&borsh::to_vec(&body).unwrap()).unwrap(),
                    body
                );
            }
        }
    }

    #[test]
    fn a_tip_is_read_with_any_number_of_its_last_zeros_left_out() {
        let (nonce, written, number, seen, stamp, former, rank) = Default::default();
        let (thread, text) = (ThreadKey(Secret([1; 32])), "text\0".into());
        let tip =
            Tip { thread, nonce, written, number, seen, text, stamp, former, rank, waited: 0 };
        let mut bytes = borsh::to_vec(&tip).unwrap();
        while bytes.pop() == Some(0) {
            assert!(
                Tip::decode(Content::Tip, &bytes) == Some(tip.clone()),
                "{} bytes",
                bytes.len()
            );
        }
    }
}
