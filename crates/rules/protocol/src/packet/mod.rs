//! Packets: five relay layers around a mailbox's. See `docs/spec/packets.md`.
//!
//! Link `h` is the input of hop `h`, and link [`HOPS`] leads to the mailboxes. Answers travel the
//! same links backwards. Every function that takes bytes from the network is total.

mod answer;
mod layer;
mod sent;

use lanternwire_crypto::aead::TAG_LEN;
use lanternwire_crypto::hpke;

pub use answer::AnswerKey;
pub use layer::{Layer, LayerSecret, Peeled, open_all, peel_all, peel_revealed};
pub use sent::{Damage, Route, Sent, build, build_all};

use crate::{Digest, HOPS, MailboxId, Params};

const PACKET_LABEL: &str = "lanternwire/1/packet";

/// The length of every packet on `link`.
pub fn packet_len(params: &Params, link: usize) -> usize {
    sealed_len(params.room_in(), link)
}

fn sealed_len(room: usize, link: usize) -> usize {
    size_of::<MailboxId>() + room + (HOPS + 1 - link) * hpke::OVERHEAD
}

/// The length of every answer on `link`.
pub fn answer_len(params: &Params, link: usize) -> usize {
    params.room_out() + (HOPS + 1 - link) * TAG_LEN
}

/// A packet's name in the lists of `link`. On the last link it starts with the mailbox id, so
/// that one sorted list groups the slices and proves absence.
pub fn packet_digest(link: usize, packet: &[u8]) -> Digest {
    addressed(link, Digest::of(PACKET_LABEL, &[packet]), packet)
}

/// [`packet_digest`] of each, for a sender, which signs none of them.
fn own_digests(link: usize, packets: &[&[u8]]) -> Vec<Digest> {
    let digests = Digest::of_each_unchecked(PACKET_LABEL, &[], packets);
    digests.into_iter().zip(packets).map(|(digest, one)| addressed(link, digest, one)).collect()
}

fn addressed(link: usize, mut digest: Digest, packet: &[u8]) -> Digest {
    if let (HOPS, Some(mailbox)) = (link, packet.first_chunk::<2>()) {
        digest.0[..2].copy_from_slice(mailbox);
    }
    digest
}

pub fn answer_digest(answer: &[u8]) -> Digest {
    Digest::of("lanternwire/1/answer", &[answer])
}

/// Where the packet with this digest on the last link goes.
pub fn mailbox_of(digest: &Digest) -> MailboxId {
    MailboxId(u16::from_be_bytes([digest.0[0], digest.0[1]]))
}
