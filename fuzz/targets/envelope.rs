//! What a desk opens. Anyone can seal any piece in a cell, and put any count in an opener.
#![no_main]

use std::sync::LazyLock;

use borsh::BorshDeserialize;
use lanternwire_crypto::{Digest, HybridSecret, Rng};
use lanternwire_message::Cell;
use lanternwire_message::envelope::{Envelope, MAX_PIECES, Piece};
use lanternwire_protocol::{MailboxId, NewsroomCard, Round};
use rand::SeedableRng;

static KEY: LazyLock<HybridSecret> = LazyLock::new(|| HybridSecret::from_seed([1; 32]));

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let (network, mailbox, rng) = (Digest::default(), MailboxId(1), &mut Rng::seed_from_u64(1));
    if let Ok(cell) = Cell::deserialize(&mut &*bytes) {
        assert_eq!(Cell::open_all(&KEY, &network, mailbox, &[cell]), [None]);
    }
    let card = NewsroomCard {
        network,
        mailbox,
        serial: 0,
        reading_key: KEY.public(),
        lapses: Round(0),
        work_bits: 0,
        annex: None,
        desks: Vec::new(),
        words: Default::default(),
    };
    let (mut opener, mut rest) = (Piece::blank(&card, rng), bytes);
    let Ok(flips) = <[u8; 16]>::deserialize(&mut rest) else { return };
    opener.bytes.iter_mut().rev().zip(flips.iter().rev()).for_each(|(byte, flip)| *byte ^= flip);
    let Some(mut envelope) = Envelope::open(&KEY, &network, mailbox, &opener) else { return };
    assert!(envelope.missing().count() < MAX_PIECES);
    for (index, _) in Vec::from_iter(envelope.missing()) {
        let Ok(piece) = Piece::deserialize(&mut rest) else { break };
        envelope.add(index, &piece);
    }
    assert!(envelope.unseal().is_none());
});
