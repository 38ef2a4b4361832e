//! Sealing layers, from the mailbox's outwards. A relay layer's secret depends on what it holds,
//! so many packets are sealed side by side, and share a batch of exchanges for each layer.

use std::collections::BTreeMap;

use lanternwire_crypto::hpke::{self, KeySchedule};
use lanternwire_crypto::{Ephemeral, MixKey, Rng, Secret};
use rand::{Rng as _, SeedableRng};

use super::Sent;
use crate::packet::layer::mailbox_schedule;
use crate::packet::{
    AnswerKey, Layer, LayerSecret, MAILBOX_HEADER_LEN, packet_digests, sealed_len,
};
use crate::{Digest, HOPS, Hop};

/// A packet, and the keys of the layers that it has.
pub struct Onion {
    pub packet: Vec<u8>,
    pub keys: [AnswerKey; HOPS + 1],
    ephemeral: [Secret; HOPS + 1],
    mlkem: Secret,
    /// Each layer is sealed where it lies. This is the room still left for headers.
    start: usize,
}

/// Makes each packet as it stands on its link. `bind` gives a relay layer's secret, from its
/// randomness and the digest of the packet inside.
pub fn wrap_all<'a>(
    packets: impl IntoIterator<Item = (&'a Sent, usize)>,
    bind: fn(&Secret, &Digest) -> LayerSecret,
) -> Vec<Onion> {
    let begin = |(sent, link)| (sent, Onion::new(sent, link));
    let mut all: Vec<(&Sent, Onion)> = packets.into_iter().map(begin).collect();

    let pairs = all.iter().map(|(sent, one)| (&one.ephemeral[HOPS], sent.mailbox_key.curve()));
    let offers = Ephemeral::all(&pairs.collect::<Vec<_>>());
    let each = all.iter_mut().zip(&offers);
    let secrets = Vec::from_iter(each.map(|((sent, onion), offer)| onion.fill(sent, offer)));
    seal_layer(&mut Vec::from_iter(&mut all), HOPS, &secrets);
    for hop in Hop::all().rev() {
        let at = hop.index();
        let mut open: Vec<_> = all.iter_mut().filter(|(_, onion)| onion.start > 0).collect();
        let inner = Vec::from_iter(open.iter().map(|(_, onion)| &onion.packet[onion.start..]));
        for (inner, (_, onion)) in packet_digests(at + 1, &inner).into_iter().zip(&mut open) {
            onion.ephemeral[at] = bind(&onion.ephemeral[at], &inner).0;
        }
        let pairs = open.iter().map(|(sent, onion)| (&onion.ephemeral[at], sent.mix_keys[at]));
        let offers = Ephemeral::all(&pairs.collect::<Vec<_>>());
        let exchanges = open.iter().zip(&offers);
        let exchanges = exchanges
            .map(|((sent, _), offer)| (&offer.shared, [offer.public.0, sent.mix_keys[at].0]));
        let secrets = hpke::x25519_secrets(&Vec::from_iter(exchanges));
        seal_layer(&mut open, at, &secrets);
        for ((_, onion), offer) in open.into_iter().zip(&offers) {
            onion.start -= size_of::<MixKey>();
            onion.packet[onion.start..][..size_of::<MixKey>()].copy_from_slice(&offer.public.0);
        }
    }
    all.into_iter().map(|(_, onion)| onion).collect()
}

/// Seals each packet's layer `at` under its KEM's secret. [`HOPS`] is the mailbox's.
fn seal_layer(all: &mut [&mut (&Sent, Onion)], at: usize, secrets: &[Secret]) {
    let hop = Hop::new(at);
    // What a schedule's `info` holds besides the layer.
    let about = |sent: &Sent| (sent.batch, hop.map_or(sent.mailbox.0, |_| sent.mailboxes));
    let mut schedules = BTreeMap::new();
    for &&mut (sent @ &Sent { batch, mailboxes, .. }, _) in &*all {
        schedules.entry(about(sent)).or_insert_with(|| match hop {
            Some(hop) => Layer { batch, hop, mix_key: sent.mix_keys[at], mailboxes }.schedule(),
            None => mailbox_schedule(&batch, sent.mailbox),
        });
    }
    let pairs = all.iter().map(|(sent, _)| &schedules[&about(sent)]).zip(secrets);
    let contexts = KeySchedule::contexts(&Vec::from_iter(pairs));
    let keys = AnswerKey::of_each(&contexts);
    for (((_, onion), context), key) in all.iter_mut().zip(&contexts).zip(&keys) {
        let header = if hop.is_some() { 0 } else { MAILBOX_HEADER_LEN };
        context.seal_tail(&mut onion.packet, onion.start + header);
        onion.keys[at] = key.clone();
    }
}

impl Onion {
    /// The randomness is a stream cipher's output, so one revealed secret says nothing about the
    /// others.
    fn new(sent: &Sent, link: usize) -> Self {
        let mut stream = Rng::from_seed(sent.seed.0);
        let mut draw = || {
            let mut secret = Secret::default();
            stream.fill(&mut secret.0);
            secret
        };
        let start = (HOPS - link) * size_of::<MixKey>();
        let mut packet = Vec::with_capacity(sealed_len(sent.room, link));
        packet.resize(start, 0);
        let ephemeral = std::array::from_fn(|_| draw());
        Self { packet, keys: Default::default(), ephemeral, mlkem: draw(), start }
    }

    pub fn secret(&self, hop: Hop) -> LayerSecret {
        LayerSecret(self.ephemeral[hop.index()].clone())
    }

    /// Lays out the mailbox's layer unsealed, and gives its KEM's secret.
    fn fill(&mut self, sent: &Sent, offer: &Ephemeral) -> Secret {
        let (enc, kem_secret) = sent.mailbox_key.encapsulate(&self.mlkem, offer);
        for part in [&sent.mailbox.0.to_be_bytes()[..], &enc, &sent.payload] {
            self.packet.extend_from_slice(part);
        }
        self.packet.resize(self.start + MAILBOX_HEADER_LEN + usize::from(sent.room), 0);
        kem_secret
    }
}
