//! A piece as a packet carries it and a mailbox stores it: sealed afresh, each time that it is
//! sent, to the X25519 half of the newsroom's reading key. A cell shows neither that key, nor
//! whether it is a resend, an opener, a tip's or a blank's.

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_crypto::aead::TAG_LEN;
use lanternwire_crypto::hpke::{self, Kem, KeySchedule};
use lanternwire_crypto::{Digest, Ephemeral, HybridSecret, MixKey, Rng, Secret};
use lanternwire_protocol::{MailboxId, NewsroomCard, codec};
use rand::Rng as _;

use crate::envelope::{PIECE_LEN, Piece, newsroom_info};

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Cell(pub Box<[u8; Cell::LEN]>);

impl Cell {
    pub const LEN: usize = 1 + PIECE_LEN + hpke::OVERHEAD;

    pub fn seal(piece: &Piece, card: &NewsroomCard, rng: &mut Rng) -> Self {
        Self::seal_all(&[(piece, card)], rng).remove(0)
    }

    /// As [`Cell::seal`] for each, with the key exchanges in one batch.
    pub fn seal_all(pieces: &[(&Piece, &NewsroomCard)], rng: &mut Rng) -> Vec<Self> {
        let secrets = Vec::from_iter(pieces.iter().map(|_| Secret(rng.random())));
        let keys = pieces.iter().map(|(_, card)| card.reading_key.curve());
        let offers = Ephemeral::all(&Vec::from_iter(secrets.iter().zip(keys)));
        let seal = |((piece, card), mut offer): (&(&Piece, &NewsroomCard), Ephemeral)| {
            let key = card.reading_key.curve();
            // Anyone could open what is sealed to such a key.
            if key.has_low_order() {
                offer.shared = Secret(rng.random());
            }
            let shared = hpke::x25519_secret(&offer.shared, &offer.public, &key);
            let mut cell = codec::bare(&(offer.public, piece));
            let context = schedule(&card.network, card.mailbox).context(&shared);
            context.seal_tail(&mut cell, size_of::<MixKey>());
            Self(cell.try_into().expect("they fill a cell"))
        };
        pieces.iter().zip(offers).map(seal).collect()
    }

    /// Cells that hold nothing. Each begins with a true X25519 key, as random bytes mostly don't.
    pub fn noise(count: usize, rng: &mut Rng) -> Vec<Self> {
        let secrets = Vec::from_iter((0..count).map(|_| Secret(rng.random())));
        let offers = Vec::from_iter(secrets.iter().map(|secret| (secret, MixKey::default())));
        let cell = |offer: Ephemeral| {
            let mut cell = Box::new([0; Self::LEN]);
            let (key, rest) = cell.split_at_mut(size_of::<MixKey>());
            key.copy_from_slice(&offer.public.0);
            rng.fill(rest);
            Self(cell)
        };
        Ephemeral::all(&offers).into_iter().map(cell).collect()
    }

    /// The piece in each cell that was sealed to this key and newsroom.
    pub fn open_all(
        key: &HybridSecret,
        network: &Digest,
        mailbox: MailboxId,
        cells: &[Self],
    ) -> Vec<Option<Piece>> {
        let (schedule, key) = (schedule(network, mailbox), key.curve());
        let peer = |cell: &Self| MixKey(*cell.0.first_chunk().expect("a cell is longer"));
        let peers = Vec::from_iter(cells.iter().map(peer));
        let open = |((cell, peer), shared): ((&Self, &MixKey), Secret)| {
            let context = schedule.context(&hpke::x25519_secret(&shared, peer, &key.public()));
            let mut plain = [0; Self::LEN - size_of::<MixKey>() - TAG_LEN];
            context.open_into(&[], &cell.0[size_of::<MixKey>()..], &mut plain)?;
            borsh::from_slice(&plain).ok().filter(|_| !peer.has_low_order())
        };
        cells.iter().zip(&peers).zip(key.agree_all(&peers)).map(open).collect()
    }
}

fn schedule(network: &Digest, mailbox: MailboxId) -> KeySchedule {
    KeySchedule::new(Kem::X25519, &newsroom_info("lanternwire/1/cell", network, mailbox))
}

impl std::fmt::Debug for Cell {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Cell")
    }
}
