//! Sealing layers, from the mailbox's outwards. A relay layer's secret depends on what it holds,
//! so many packets are sealed side by side, and share a batch of exchanges for each layer.

use std::collections::BTreeMap;

use lanternwire_crypto::hpke::{self, KeySchedule};
use lanternwire_crypto::{Ephemeral, MixKey, Rng, Secret};
use rand::{Rng as _, SeedableRng};

use super::Sent;
use crate::packet::layer::mailbox_schedule;
use crate::packet::{AnswerKey, Layer, LayerSecret, packet_digests, sealed_len};
use crate::{HOPS, Hop, MailboxId};

/// A packet, and the keys of the layers that it has.
pub struct Onion {
    pub packet: Vec<u8>,
    pub keys: [AnswerKey; HOPS + 1],
    ephemeral: [Secret; HOPS + 1],
    /// Each layer is sealed where it lies. This is the room still left for headers.
    start: usize,
}

/// Makes each packet as it stands on its link.
pub fn wrap_all<'a>(packets: impl IntoIterator<Item = (&'a Sent, usize)>) -> Vec<Onion> {
    let begin = |(sent, link)| (sent, Onion::new(sent, link));
    let mut all: Vec<(&Sent, Onion)> = packets.into_iter().map(begin).collect();
    seal_layer(&mut Vec::from_iter(&mut all), None);
    all.iter_mut().for_each(|(sent, onion)| onion.prepend(&sent.mailbox.0.to_be_bytes()));
    for hop in Hop::all().rev() {
        let at = hop.index();
        let mut open: Vec<_> = all.iter_mut().filter(|(_, onion)| onion.start > 0).collect();
        let inner = Vec::from_iter(open.iter().map(|(_, onion)| &onion.packet[onion.start..]));
        for (inner, (_, onion)) in packet_digests(at + 1, &inner).into_iter().zip(&mut open) {
            onion.ephemeral[at] = LayerSecret::bound(&onion.ephemeral[at], &inner).0;
        }
        seal_layer(&mut open, Some(hop));
    }
    all.into_iter().map(|(_, onion)| onion).collect()
}

/// Seals each packet for a hop, or else for its mailbox.
fn seal_layer(all: &mut [&mut (&Sent, Onion)], hop: Option<Hop>) {
    let at = hop.map_or(HOPS, Hop::index);
    let key = |sent: &Sent| hop.map_or_else(|| *sent.mailbox_key.curve(), |_| sent.mix_keys[at]);
    let pairs = all.iter().map(|(sent, onion)| (&onion.ephemeral[at], key(sent)));
    let offers = Ephemeral::all(&Vec::from_iter(pairs));
    let exchanges = all.iter().zip(&offers);
    let exchanges = exchanges.map(|((sent, _), one)| (&one.shared, [one.public.0, key(sent).0]));
    let secrets = hpke::x25519_secrets(&Vec::from_iter(exchanges));

    // What a schedule's `info` holds besides the layer.
    let about = |sent: &Sent| (sent.batch, hop.map_or(sent.mailbox.0, |_| sent.mailboxes));
    let mut schedules = BTreeMap::new();
    for &&mut (sent @ &Sent { batch, mailboxes, .. }, _) in &*all {
        schedules.entry(about(sent)).or_insert_with(|| match hop {
            Some(hop) => Layer { batch, hop, mix_key: key(sent), mailboxes }.schedule(),
            None => mailbox_schedule(&batch, sent.mailbox),
        });
    }
    let pairs = all.iter().map(|(sent, _)| &schedules[&about(sent)]).zip(&secrets);
    let contexts = KeySchedule::contexts(&Vec::from_iter(pairs));
    let keys = AnswerKey::of_each(&contexts);
    for (index, (_, onion)) in all.iter_mut().enumerate() {
        contexts[index].seal_tail(&mut onion.packet, onion.start);
        onion.prepend(&offers[index].public.0);
        onion.keys[at] = keys[index].clone();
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
        let start = (HOPS + 1 - link) * size_of::<MixKey>() + size_of::<MailboxId>();
        let mut packet = Vec::with_capacity(sealed_len(sent.room.into(), link));
        packet.resize(start, 0);
        packet.extend_from_slice(&sent.payload);
        packet.resize(start + usize::from(sent.room), 0);
        let ephemeral = std::array::from_fn(|_| draw());
        Self { packet, keys: Default::default(), ephemeral, start }
    }

    pub fn secret(&self, hop: Hop) -> LayerSecret {
        LayerSecret(self.ephemeral[hop.index()].clone())
    }

    fn prepend(&mut self, header: &[u8]) {
        self.start -= header.len();
        self.packet[self.start..][..header.len()].copy_from_slice(header);
    }
}
