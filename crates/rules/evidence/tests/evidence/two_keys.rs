//! AES-GCM lets a sender make one packet that opens under two keys. Suppose that the sender also
//! knows a point on which a relay's batched arithmetic goes wrong.

use lanternwire_crypto::hpke::{Context, Kem, KeySchedule, x25519_secret};
use lanternwire_crypto::merkle::Tree;
use lanternwire_crypto::{Ephemeral, Secret};
use lanternwire_evidence::{BadClaim, judge};
use lanternwire_protocol::packet::{Layer, LayerSecret, packet_digest, peel_revealed};
use lanternwire_protocol::*;

use crate::cascade::{Cheat, Worked, work};

/// A ciphertext of one block, and the tag that `context` gives it.
fn sealed(context: &Context, block: u128) -> [u128; 2] {
    let seal = |plain: u128| {
        let mut sealed = [[0; 16]; 2];
        context.seal_into(&[], &plain.to_le_bytes(), sealed.as_flattened_mut());
        sealed.map(u128::from_le_bytes)
    };
    seal(block ^ seal(0)[0])
}

/// The block that has one tag under both keys. A tag is affine in the block's bits, so this is
/// Gaussian elimination.
fn collision(contexts: &[Context; 2]) -> u128 {
    let gap = |block| sealed(&contexts[0], block)[1] ^ sealed(&contexts[1], block)[1];
    let mut basis: Vec<(u128, u128)> = Vec::new();
    let reduce = |basis: &[(u128, u128)], row: (u128, u128)| {
        basis.iter().fold(row, |row, by| row.min((row.0 ^ by.0, row.1 ^ by.1)))
    };
    for block in (0..128).map(|bit| 1 << bit) {
        basis.push(reduce(&basis, (gap(block) ^ gap(0), block)));
    }
    reduce(&basis, (gap(0), 0)).1
}

/// The proof against an entry that peeled such a packet under a wrong secret, and passed it on.
pub fn framing(worked: &Worked, boot: BootId) -> Proof {
    let layer = Layer::of(&worked.chain.receipts()[0].body);
    let secret = LayerSecret(Secret([7; 32]));
    let offer = Ephemeral::new(&secret.0, &layer.mix_key);
    let place = codec::bare(&(layer.batch, layer.hop, layer.mailboxes));
    let schedule = KeySchedule::new(Kem::X25519, &[&b"lanternwire/1/layer"[..], &place].concat());
    let contexts = [offer.shared, Secret::default()]
        .map(|shared| schedule.context(&x25519_secret(&shared, &offer.public, &layer.mix_key)));
    let body = sealed(&contexts[0], collision(&contexts)).map(u128::to_le_bytes);
    let packet = [&offer.public.0, body.as_flattened()].concat();

    let mut by_relay = [0; 16];
    contexts[1].open_into(&[], &packet[32..], &mut by_relay).expect("it opens for the relay");
    let by_judge = peel_revealed(&layer, &secret, &packet).expect("and for the judge").packet;
    let [input, output] = [(0, &packet[..]), (1, &by_relay)]
        .map(|(link, packet)| Tree::new(vec![packet_digest(link, packet)]));
    let receipt = worked.resigned(Hop::ENTRY, |one| {
        (one.boot, one.input, one.output) = (boot, input.commitment(), output.commitment());
    });
    let absence = output.absence(&packet_digest(1, &by_judge)).expect("the two differ");
    let opening = Opening { receipt, packet, path: input.path(0..1), secret };
    Proof::Omission(Box::new(Omission { opening, absence }))
}

#[test]
fn a_packet_that_opens_under_two_keys_frames_nobody() {
    let worked = work(1, 3, None);
    let boot = worked.chain.receipts()[0].body.boot;
    let judged = judge(worked.roster.network, &framing(&worked, boot));
    assert_eq!(judged, Err(BadClaim::NotShown("the secret is bound to the packet")));
}

#[test]
fn a_dropper_is_convicted_under_either_kind_of_boot_id() {
    let worked = work(1, 3, Some((Hop::EXIT, Cheat::Drop)));
    let Proof::Omission(mut omission) = worked.proof() else { unreachable!() };
    omission.opening.receipt = worked.resigned(Hop::EXIT, |one| one.boot = BootId([1; 16]));
    assert!(judge(worked.roster.network, &Proof::Omission(omission)).is_ok());
}
