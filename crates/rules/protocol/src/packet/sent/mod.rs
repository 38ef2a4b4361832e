//! Building packets, and what a sender keeps of each.
//!
//! A packet is a function of its route, its payload and a seed. The sender keeps those and the
//! answer keys, and builds the packet again on the rare day that it has to show it.

mod onion;

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_crypto::{MixKey, Rng, Secret};
use rand::Rng as _;

use self::onion::{Onion, wrap_all};
use super::{AnswerKey, LayerSecret, packet_digest, packet_digests};
use crate::{BatchId, Cascade, Complaint, Digest, HOPS, Hop, LayerKey, MailboxId, Params};

/// Where a packet goes.
#[derive(Clone, Copy, Debug)]
pub struct Route<'a> {
    pub batch: BatchId,
    /// The link on which the packet joins the batch: 0, or `h + 1` for a loop of hop `h`.
    pub first: usize,
    pub relays: &'a Cascade,
    /// How many mailboxes the epoch has.
    pub mailboxes: u16,
    pub mailbox: MailboxId,
    pub key: &'a MixKey,
}

impl<'a> Route<'a> {
    /// The way through all five hops.
    ///
    /// # Panics
    /// If the batch is not of this directory.
    pub fn whole(
        roster: &'a crate::Roster,
        batch: BatchId,
        mailbox: MailboxId,
        key: &'a MixKey,
    ) -> Self {
        let relays = roster.cascade(&batch).expect("the batch is of this directory");
        Self { batch, first: 0, relays, mailboxes: roster.mailbox_count(), mailbox, key }
    }
}

/// A packet as its sender knows it. After [`Sent::take_packet`] it takes about 650 bytes, and
/// the payload's up to its last that isn't zero.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Sent {
    pub batch: BatchId,
    pub first: usize,
    pub mailbox: MailboxId,
    mailboxes: u16,
    mix_keys: [MixKey; HOPS],
    mailbox_key: LayerKey,
    payload: Vec<u8>,
    room: u16,
    seed: Secret,
    /// The packet's digest on the first link, and each layer's answer key from there on.
    digest: Digest,
    answer_keys: [AnswerKey; HOPS + 1],
    /// The packet on the first link, until it is taken.
    #[borsh(skip)]
    built: Option<Vec<u8>>,
}

/// A packet that is fixed in every bit, and whose cryptography is still to be done.
pub struct Draft(Sent);

/// An answer that doesn't open. The fault lies with the hop before `layer`, or on the link
/// between them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the answer is damaged at layer {} of 6", layer + 1)]
pub struct Damage {
    /// The first layer that failed. [`HOPS`] is the mailbox's.
    pub layer: usize,
}

/// Builds one packet. Its payload is padded with zeros, so an empty one makes a loop.
///
/// # Panics
/// If the payload is longer than [`Params::room_in`].
pub fn build(params: &Params, route: &Route, payload: &[u8], rng: &mut Rng) -> Sent {
    build_all(params, &[(*route, payload)], rng).remove(0)
}

/// As [`build`] for each, with each layer's key exchanges in one batch.
pub fn build_all(params: &Params, packets: &[(Route, &[u8])], rng: &mut Rng) -> Vec<Sent> {
    seal_all(packets.iter().map(|(route, payload)| Draft::new(params, route, payload, rng)))
}

/// No packet depends on which others are sealed with it.
pub fn seal_all(drafts: impl IntoIterator<Item = Draft>) -> Vec<Sent> {
    let mut all = Vec::from_iter(drafts.into_iter().map(|Draft(sent)| sent));
    let onions = wrap_all(all.iter().map(|sent| (sent, sent.first)));
    for (sent, Onion { packet, keys, .. }) in all.iter_mut().zip(onions) {
        (sent.built, sent.answer_keys) = (Some(packet), keys);
    }
    for alike in all.chunk_by_mut(|one, next| one.first == next.first) {
        let packets = Vec::from_iter(alike.iter().filter_map(|sent| sent.built.as_deref()));
        let digests = packet_digests(alike[0].first, &packets);
        alike.iter_mut().zip(digests).for_each(|(sent, digest)| sent.digest = digest);
    }
    all
}

impl Draft {
    /// # Panics
    /// As [`build`].
    pub fn new(params: &Params, route: &Route, payload: &[u8], rng: &mut Rng) -> Self {
        assert!(payload.len() <= params.room_in(), "the payload fits a packet");
        assert!(route.first <= HOPS, "the packet joins on a link");
        let used = payload.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1);
        Self(Sent {
            batch: route.batch,
            first: route.first,
            mailbox: route.mailbox,
            mailboxes: route.mailboxes,
            mix_keys: route.relays.each_ref().map(|relay| relay.mix_key),
            mailbox_key: LayerKey::Curve(*route.key),
            payload: payload[..used].to_vec(),
            room: params.room_in() as u16,
            seed: Secret(rng.random()),
            digest: Digest::default(),
            answer_keys: Default::default(),
            built: None,
        })
    }
}

impl Sent {
    /// The packet on its first link, to be sent. This frees the sender's copy.
    pub fn take_packet(&mut self) -> Vec<u8> {
        self.built.take().unwrap_or_else(|| self.packet(self.first))
    }

    /// The packet as it stands on `link`. This costs as much as building it, except on the first
    /// link before [`Self::take_packet`].
    pub fn packet(&self, link: usize) -> Vec<u8> {
        if let Some(built) = self.built.as_ref().filter(|_| link == self.first) {
            return built.clone();
        }
        self.rebuild(link).packet
    }

    /// Free on the first link. On any other it costs as much as [`Self::packet`].
    pub fn digest(&self, link: usize) -> Digest {
        if link == self.first { self.digest } else { packet_digest(link, &self.packet(link)) }
    }

    /// This costs as much as [`Self::packet`].
    pub fn secret(&self, hop: Hop) -> LayerSecret {
        self.rebuild(hop.index()).secret(hop)
    }

    /// The packet on its first link, and the secret of each relay's layer, for the cost of one
    /// [`Self::packet`].
    pub fn reveal(&self) -> (Vec<u8>, Vec<LayerSecret>) {
        let onion = self.rebuild(self.first);
        let secrets = Hop::all().skip(self.first).map(|hop| onion.secret(hop)).collect();
        (onion.packet, secrets)
    }

    /// False for one that an earlier release built and stored. Only its first digest is then true.
    pub fn can_be_rebuilt(&self) -> bool {
        self.rebuild(HOPS).keys[HOPS] == self.answer_keys[HOPS]
    }

    /// What the first hop shows once it has the packet.
    pub fn token(&self) -> crate::Token {
        self.answer_keys[self.first].token()
    }

    /// The mailbox's answer, from the one that came back on the first link and the list of failed
    /// mailboxes that came with it.
    pub fn open(&self, answer: &[u8], failed: &[MailboxId]) -> Result<Vec<u8>, Damage> {
        self.unseal(answer, failed, HOPS + 1)
    }

    /// A complaint about `hop` and the next, given the answer on the first link (empty if none
    /// came). It never holds the mailbox layer's secret. With no answer it is about `hop` alone, or an
    /// entry could have the next layer opened by keeping one.
    pub fn complaint(&self, hop: Hop, answer: &[u8], failed: &[MailboxId]) -> Complaint {
        let onion = self.rebuild(hop.index());
        let next = hop.next().filter(|_| !answer.is_empty());
        Complaint {
            batch: self.batch,
            hop,
            answer: self.unseal(answer, failed, hop.index()).unwrap_or_default(),
            secrets: [hop].into_iter().chain(next).map(|hop| onion.secret(hop)).collect(),
            packet: onion.packet,
        }
    }

    /// Opens the answer's layers before `end`.
    fn unseal(&self, answer: &[u8], failed: &[MailboxId], end: usize) -> Result<Vec<u8>, Damage> {
        (self.first..end).try_fold(answer.to_vec(), |sealed, layer| {
            self.answer_keys[layer].open(&sealed, failed).ok_or(Damage { layer })
        })
    }

    fn rebuild(&self, link: usize) -> Onion {
        wrap_all([(self, link)]).remove(0)
    }
}

/// Shows neither the destination nor the payload.
impl std::fmt::Debug for Sent {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Sent({})", self.batch)
    }
}

/// The digest stands for everything that went into the packet.
impl PartialEq for Sent {
    fn eq(&self, other: &Self) -> bool {
        self.digest == other.digest
    }
}

impl Eq for Sent {}
