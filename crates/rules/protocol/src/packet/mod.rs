//! Packets: five relay layers around a mailbox's. See `docs/spec/packets.md`.
//!
//! Link `h` is the input of hop `h`, and link [`HOPS`] leads to the mailboxes. Answers travel the
//! same links backwards. Every function that takes bytes from the network is total.

mod answer;
mod layer;
mod sent;

use lanternwire_crypto::aead::TAG_LEN;
use lanternwire_crypto::{Hashing, hpke};

pub use answer::AnswerKey;
pub use layer::{Layer, LayerSecret, Peeled, open_all, peel_all, peel_revealed};
pub use sent::{Damage, Draft, Route, Sent, build, build_all, seal_all};

use crate::{Digest, HOPS, MailboxId, Params};

const PACKET_LABEL: &str = "lanternwire/1/packet";
const ANSWER_LABEL: &str = "lanternwire/1/answer";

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
    packet_digest_under(Hashing::CURRENT, link, packet)
}

pub fn packet_digest_under(hashing: Hashing, link: usize, packet: &[u8]) -> Digest {
    addressed(link, hashing.one(PACKET_LABEL, &[], packet), packet)
}

/// [`packet_digest`] of each, several times as fast.
pub fn packet_digests(link: usize, packets: &[&[u8]]) -> Vec<Digest> {
    let digests = Hashing::CURRENT.each(PACKET_LABEL, &[], packets);
    digests.into_iter().zip(packets).map(|(digest, one)| addressed(link, digest, one)).collect()
}

fn addressed(link: usize, mut digest: Digest, packet: &[u8]) -> Digest {
    if let (HOPS, Some(mailbox)) = (link, packet.first_chunk::<2>()) {
        digest.0[..2].copy_from_slice(mailbox);
    }
    digest
}

pub fn answer_digest(answer: &[u8]) -> Digest {
    answer_digest_under(Hashing::CURRENT, answer)
}

pub fn answer_digest_under(hashing: Hashing, answer: &[u8]) -> Digest {
    hashing.one(ANSWER_LABEL, &[], answer)
}

/// The digests of answers of `len` bytes, laid end to end.
pub fn answer_digests(answers: &[u8], len: usize) -> Vec<Digest> {
    Hashing::CURRENT.each(ANSWER_LABEL, &[], &Vec::from_iter(answers.chunks(len)))
}

/// Where the packet with this digest on the last link goes.
pub fn mailbox_of(digest: &Digest) -> MailboxId {
    MailboxId(u16::from_be_bytes([digest.0[0], digest.0[1]]))
}
