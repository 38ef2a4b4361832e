//! Building packets, and what a sender keeps of each.
//!
//! A packet is a function of its route, its payload and a seed. The sender keeps those and the
//! answer keys, and builds the packet again on the rare day that it has to show it.

use std::collections::HashMap;

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_crypto::hpke::{self, Schedule};
use lanternwire_crypto::{HybridKey, MixKey, Offer, Rng, Secret};
use rand::{Rng as _, SeedableRng};

use super::layer::mailbox_schedule;
use super::{AnswerKey, Layer, LayerSecret, packet_digest, sealed_len};
use crate::{BatchId, Cascade, Complaint, Digest, HOPS, Hop, MailboxId, Params};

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
    pub key: &'a HybridKey,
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
    mailbox_key: HybridKey,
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
/// If the payload is longer than `params.room_in`.
pub fn build(params: &Params, route: &Route, payload: &[u8], rng: &mut Rng) -> Sent {
    build_all(params, &[(*route, payload)], rng).remove(0)
}

/// As [`build`] for each, with the key exchanges in one batch.
pub fn build_all(params: &Params, packets: &[(Route, &[u8])], rng: &mut Rng) -> Vec<Sent> {
    let draft = |(route, payload): &(Route, &[u8])| Sent::draft(params, route, payload, rng);
    let mut all: Vec<Sent> = packets.iter().map(draft).collect();
    let coins: Vec<Coins> = all.iter().map(Sent::coins).collect();
    let exchanges = all.iter().zip(&coins).flat_map(|(one, coins)| one.exchanges(one.first, coins));
    let offers = Offer::all(&exchanges.collect::<Vec<_>>());
    let (mut offers, mut schedules) = (&offers[..], Schedules::default());
    for (sent, coins) in all.iter_mut().zip(&coins) {
        let own = offers.split_off(..HOPS + 1 - sent.first).expect("one offer a layer");
        let (packet, answer_keys) = sent.wrap(sent.first, coins, own, &mut schedules);
        sent.digest = packet_digest(sent.first, &packet);
        (sent.built, sent.answer_keys) = (Some(packet), answer_keys);
    }
    all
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
        let coins = self.coins();
        let offers = Offer::all(&self.exchanges(link, &coins).collect::<Vec<_>>());
        self.wrap(link, &coins, &offers, &mut Schedules::default()).0
    }

    /// Free on the first link. On any other it costs as much as [`Self::packet`].
    pub fn digest(&self, link: usize) -> Digest {
        if link == self.first { self.digest } else { packet_digest(link, &self.packet(link)) }
    }

    pub fn secret(&self, hop: Hop) -> LayerSecret {
        LayerSecret(self.coins().ephemeral[hop.index()].clone())
    }

    /// The mailbox's answer, from the one that came back on the first link.
    pub fn open(&self, answer: &[u8]) -> Result<Vec<u8>, Damage> {
        self.unseal(answer, HOPS + 1)
    }

    /// A complaint about `hop` and the next, given the answer on the first link (empty if none
    /// came). It never holds the mailbox layer's secret.
    pub fn complaint(&self, hop: Hop, answer: &[u8]) -> Complaint {
        Complaint {
            batch: self.batch,
            hop,
            packet: self.packet(hop.index()),
            answer: self.unseal(answer, hop.index()).unwrap_or_default(),
            secrets: [hop].into_iter().chain(hop.next()).map(|hop| self.secret(hop)).collect(),
        }
    }

    /// Opens the answer's layers before `end`.
    fn unseal(&self, answer: &[u8], end: usize) -> Result<Vec<u8>, Damage> {
        (self.first..end).try_fold(answer.to_vec(), |sealed, layer| {
            self.answer_keys[layer].open(&sealed).ok_or(Damage { layer })
        })
    }

    /// Everything but the cryptography.
    fn draft(params: &Params, route: &Route, payload: &[u8], rng: &mut Rng) -> Self {
        assert!(payload.len() <= params.room_in.into(), "the payload fits a packet");
        assert!(route.first <= HOPS, "the packet joins on a link");
        let used = payload.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1);
        Self {
            batch: route.batch,
            first: route.first,
            mailbox: route.mailbox,
            mailboxes: route.mailboxes,
            mix_keys: route.relays.each_ref().map(|relay| relay.mix_key),
            mailbox_key: route.key.clone(),
            payload: payload[..used].to_vec(),
            room: params.room_in,
            seed: Secret(rng.random()),
            digest: Digest::default(),
            answer_keys: Default::default(),
            built: None,
        }
    }

    /// A stream cipher's output, so one revealed secret says nothing about the others.
    fn coins(&self) -> Coins {
        let mut stream = Rng::from_seed(self.seed.0);
        let mut draw = || {
            let mut secret = Secret::default();
            stream.fill(&mut secret.0);
            secret
        };
        Coins { ephemeral: std::array::from_fn(|_| draw()), mlkem: draw() }
    }

    /// The key exchange of each layer from `link` inwards.
    fn exchanges<'a>(
        &'a self,
        link: usize,
        coins: &'a Coins,
    ) -> impl Iterator<Item = (&'a Secret, MixKey)> {
        let recipients = self.mix_keys.into_iter().chain([self.mailbox_key.curve()]);
        coins.ephemeral.iter().zip(recipients).skip(link)
    }

    /// Seals the layers from the mailbox's out to `link`, given the results of their exchanges.
    fn wrap(
        &self,
        link: usize,
        coins: &Coins,
        offers: &[Offer],
        schedules: &mut Schedules,
    ) -> (Vec<u8>, [AnswerKey; HOPS + 1]) {
        let Self { batch, mailbox, mailboxes, .. } = *self;
        let (last, offers) = offers.split_last().expect("every packet has a mailbox layer");
        let mut keys: [AnswerKey; HOPS + 1] = Default::default();
        // Each layer is sealed where it lies, with its header before it and its tag after it.
        let mut start = (HOPS - link) * size_of::<MixKey>();
        let mut packet = Vec::with_capacity(sealed_len(self.room, link));
        packet.resize(start, 0);

        let (enc, kem_secret) = self.mailbox_key.encapsulate(&coins.mlkem, last);
        let schedule = schedules.entry((batch, HOPS, mailbox.0));
        let schedule = schedule.or_insert_with(|| mailbox_schedule(&batch, mailbox));
        let context = schedule.context(&kem_secret);
        packet.extend_from_slice(&mailbox.0.to_be_bytes());
        packet.extend_from_slice(&enc);
        let plain = packet.len();
        packet.extend_from_slice(&self.payload);
        packet.resize(plain + usize::from(self.room), 0);
        context.seal_tail(&mut packet, plain);
        keys[HOPS] = AnswerKey::of(&context);

        for (hop, offer) in Hop::all().rev().zip(offers.iter().rev()).take(HOPS - link) {
            let layer = Layer { batch, hop, mix_key: self.mix_keys[hop.index()], mailboxes };
            let schedule = schedules.entry((batch, hop.index(), mailboxes));
            let kem_secret = hpke::x25519_secret(&offer.shared, &offer.public, &layer.mix_key);
            let context = schedule.or_insert_with(|| layer.schedule()).context(&kem_secret);
            context.seal_tail(&mut packet, start);
            start -= size_of::<MixKey>();
            packet[start..][..size_of::<MixKey>()].copy_from_slice(&offer.public.0);
            keys[hop.index()] = AnswerKey::of(&context);
        }
        (packet, keys)
    }
}

/// All of a packet's randomness.
struct Coins {
    ephemeral: [Secret; HOPS + 1],
    mlkem: Secret,
}

/// Key schedules by what their `info` holds: batch, layer, and mailbox count or id.
type Schedules = HashMap<(BatchId, usize, u16), Schedule>;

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
