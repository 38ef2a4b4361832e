//! A tip as it waits on a phone: up to 64 pieces that only its newsroom's desk can tell from
//! random bytes, or from each other's. See "Sending a tip" in `docs/spec/messages.md`.
//!
//! The first piece, the opener, holds an X-Wing encapsulation. The secret in that gives each piece
//! a marker, by which the desk finds it among all that the mailbox has stored.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_crypto::aead::TAG_LEN;
use lanternwire_crypto::hpke::{self, Context};
use lanternwire_crypto::{Digest, HYBRID_ENC_LEN, HybridSecret, Rng, Secret};
use lanternwire_protocol::{MailboxId, NewsroomCard};
use rand::Rng as _;
use zeroize::Zeroizing;

use crate::MessageId;
use crate::payload::{pad, short};

pub const PIECE_LEN: usize = 1152;

/// The most pieces in an envelope, with its opener and its padding.
pub const MAX_PIECES: usize = 64;

/// The ciphertext that each piece after the opener carries.
pub const PIECE_ROOM: usize = PIECE_LEN - size_of::<Marker>();

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Piece {
    pub is_opener: bool,
    pub bytes: Box<[u8; PIECE_LEN]>,
}

/// The start of a piece that is not an opener.
pub type Marker = [u8; 16];

/// What an envelope holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Content {
    Tip,
    /// A tip as an earlier release sealed it.
    Former,
    /// A tip whose text is compressed.
    Deflated,
}

/// The desk's end of an envelope whose opener it has read.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Envelope {
    context: Context,
    secret: Secret,
    content: Content,
    count: u8,
    pieces: BTreeMap<u8, Vec<u8>>,
}

/// What a whole envelope held.
pub struct Unsealed {
    pub content: Content,
    /// A digest of the ciphertext.
    pub name: MessageId,
    /// Followed by zeros.
    pub plain: Zeroizing<Vec<u8>>,
}

/// How many pieces an envelope of `real` ones has with its padding. It is at least `n` long with
/// chance `real / n`, so a blank may be as long as any tip.
pub fn padded_len(real: usize, rng: &mut Rng) -> usize {
    let uniform = 1.0 - rng.random::<f64>();
    ((real as f64 / uniform) as usize).min(MAX_PIECES).max(real)
}

/// The pieces that carry `value`, joined, and the name of its ciphertext. `None` if it is too long.
pub(crate) fn seal(
    card: &NewsroomCard,
    content: Content,
    value: &impl BorshSerialize,
    rng: &mut Rng,
) -> Option<(Vec<u8>, MessageId)> {
    let mut body = Zeroizing::new(pad(value, TAG_LEN, PIECE_ROOM));
    let count = Some(1 + (body.len() + TAG_LEN) / PIECE_ROOM).filter(|it| *it <= MAX_PIECES)?;
    let (opener, context) = opener(card, count as u8, content, rng);
    context.seal_tail(&mut body, 0);
    let (secret, mut bytes) = (export(&context), opener.bytes.to_vec());
    for (index, chunk) in (1..).zip(body.chunks(PIECE_ROOM)) {
        bytes.extend([&marker(&secret, index)[..], chunk].concat());
    }
    Some((bytes, MessageId::of(&body)))
}

fn opener(card: &NewsroomCard, count: u8, content: Content, rng: &mut Rng) -> (Piece, Context) {
    let info = info(&card.network, card.mailbox);
    let (enc, context) = hpke::hybrid_sender(&card.reading_key, &info, rng);
    let secret = export(&context);
    let mut masked = mask(&secret);
    masked[0] ^= count;
    masked[1] ^= content as u8;
    let bytes = [&enc[..], &marker(&secret, 0), &masked].concat();
    (Piece { is_opener: true, bytes: bytes.try_into().expect("they fill a piece") }, context)
}

impl Piece {
    /// The opener of an envelope that holds nothing.
    pub fn blank(card: &NewsroomCard, rng: &mut Rng) -> Self {
        opener(card, 1, Content::Tip, rng).0
    }

    pub fn padding(rng: &mut Rng) -> Self {
        let mut bytes = Box::new([0; PIECE_LEN]);
        rng.fill(&mut bytes[..]);
        Self { is_opener: false, bytes }
    }

    pub fn marker(&self) -> Marker {
        *self.bytes.first_chunk().expect("a piece is longer")
    }
}

impl Envelope {
    /// `None` unless the opener was sealed to this key and newsroom.
    pub fn open(
        key: &HybridSecret,
        network: &Digest,
        mailbox: MailboxId,
        opener: &Piece,
    ) -> Option<Self> {
        let (enc, rest) = opener.bytes.split_first_chunk::<HYBRID_ENC_LEN>()?;
        let context = hpke::hybrid_recipient(key, &info(network, mailbox), enc);
        let secret = export(&context);
        let (masked, mask) = (rest.strip_prefix(&marker(&secret, 0))?, mask(&secret));
        let (count, content) = borsh::from_slice(&[0, 1].map(|at| masked[at] ^ mask[at])).ok()?;
        let fits = (1..=MAX_PIECES).contains(&usize::from(count));
        fits.then(|| Self { context, secret, content, count, pieces: BTreeMap::new() })
    }

    pub fn is_blank(&self) -> bool {
        self.count == 1
    }

    /// The same for every copy of its opener.
    pub fn id(&self) -> Marker {
        marker(&self.secret, 0)
    }

    /// The index and the marker of each piece that it lacks.
    pub fn missing(&self) -> impl Iterator<Item = (u8, Marker)> {
        let lacked = (1..self.count).filter(|index| !self.pieces.contains_key(index));
        lacked.map(|index| (index, marker(&self.secret, index)))
    }

    /// Takes the piece that bears the marker of this index.
    pub fn add(&mut self, index: u8, piece: &Piece) {
        self.pieces.insert(index, piece.bytes[size_of::<Marker>()..].to_vec());
    }

    pub fn is_whole(&self) -> bool {
        self.pieces.len() + 1 == usize::from(self.count)
    }

    /// `None` if a piece is missing or false.
    pub fn unseal(&self) -> Option<Unsealed> {
        let body = Vec::from_iter(self.pieces.values().flatten().copied());
        let mut plain = Zeroizing::new(vec![0; body.len().checked_sub(TAG_LEN)?]);
        self.context.open_into(&[], &body, &mut plain)?;
        Some(Unsealed { content: self.content, name: MessageId::of(&body), plain })
    }

    /// About the memory that it takes.
    pub fn weight(&self) -> usize {
        256 + PIECE_LEN * self.pieces.len()
    }

    /// Takes the pieces that another copy of it has.
    pub fn join(&mut self, copy: Self) {
        if copy.count == self.count {
            self.pieces.extend(copy.pieces);
        }
    }
}

fn export(context: &Context) -> Secret {
    context.export(b"markers")
}

fn marker(secret: &Secret, index: u8) -> Marker {
    short("lanternwire/1/marker", &[&secret.0, &[index]])
}

fn mask(secret: &Secret) -> [u8; 16] {
    short("lanternwire/1/count-mask", &[&secret.0])
}

fn info(network: &Digest, mailbox: MailboxId) -> Vec<u8> {
    newsroom_info("lanternwire/1/envelope", network, mailbox)
}

/// HPKE's `info` for one use at one newsroom.
pub(crate) fn newsroom_info(label: &str, network: &Digest, mailbox: MailboxId) -> Vec<u8> {
    [label.as_bytes(), &network.0, &mailbox.0.to_le_bytes()].concat()
}

impl std::fmt::Debug for Piece {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Piece")
    }
}
