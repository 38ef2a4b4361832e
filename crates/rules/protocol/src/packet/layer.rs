//! Taking a layer off: as a relay, as a judge, or as a mailbox.
//!
//! Whenever [`peel_revealed`] gives a packet, [`peel_all`] gives the same one. Both run one `peel`
//! on the same bytes and context, and the judge goes on only if the packet's ephemeral value is,
//! byte for byte, the public half of the revealed secret. That value is then a canonical point of
//! prime order, so the two sides of the exchange agree.
//!
//! That holds even if the relay's batched exchange or key schedule is wrong. A packet that fails is tried again
//! by the library, and one whose [`LayerSecret`] is bound opens under no second key.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use lanternwire_crypto::aead::TAG_LEN;
use lanternwire_crypto::hpke::{self, Context, Kem, KeySchedule, MessageKey};
use lanternwire_crypto::{Ephemeral, HybridSecret, MixKey, MixSecret, Secret};

use super::AnswerKey;
use crate::{BatchId, Digest, Hop, MailboxId, Receipt, codec};

/// The packets that share one buffer. They stay in the cache between their copying and their opening.
const SHEET: usize = 32;

/// All that peeling depends on, besides the packet and a secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Layer {
    pub batch: BatchId,
    pub hop: Hop,
    pub mix_key: MixKey,
    /// How many mailboxes the epoch has.
    pub mailboxes: u16,
}

/// The ephemeral secret of one relay layer. Showing it opens that layer of that packet alone.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LayerSecret(pub Secret);

/// What a layer held, and the key that seals its answer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Peeled {
    pub packet: Bytes,
    pub key: AnswerKey,
    /// The layer's ephemeral value, and what sealed the rest.
    pub wrapping: (MixKey, MessageKey),
}

/// Peels as a relay does. It is fastest with 64 packets or more.
///
/// # Panics
/// If `secret` is not the layer's: the receipt for such a batch would be a lie.
pub fn peel_all(layer: &Layer, secret: &MixSecret, packets: &[&[u8]]) -> Vec<Option<Peeled>> {
    assert_eq!(secret.public(), layer.mix_key, "a relay peels with the key that it names");
    let schedule = layer.schedule();
    exchange_all(secret, packets, |shared, run| peel(layer, &schedule, shared, run))
}

/// Peels as a judge does. `None` proves nothing: the secret may be another packet's.
pub fn peel_revealed(layer: &Layer, secret: &LayerSecret, packet: &[u8]) -> Option<Peeled> {
    let offer = Ephemeral::new(&secret.0, &layer.mix_key);
    if !packet.starts_with(&offer.public.0) {
        return None;
    }
    peel(layer, &layer.schedule(), &[offer.shared], &[packet]).pop()?
}

/// Opens a slice's packets as a mailbox does, with its key's X25519 half. Each [`Peeled::packet`] is
/// a padded payload.
pub fn open_all(
    batch: &BatchId,
    mailbox: MailboxId,
    secret: &HybridSecret,
    packets: &[&[u8]],
) -> Vec<Option<Peeled>> {
    let (schedule, secret, id) =
        (mailbox_schedule(batch, mailbox), secret.curve(), mailbox.0.to_be_bytes());
    let layers = packets.iter().map(|packet| packet.strip_prefix(&id).unwrap_or_default());
    exchange_all(secret, &Vec::from_iter(layers), |shared, run| {
        unseal(&schedule, &secret.public(), shared, run)
    })
}

/// Version 1 of `peel`, on each packet by itself. It alone decides whether a relay may leave a
/// packet out.
fn peel(
    layer: &Layer,
    schedule: &KeySchedule,
    shared: &[Secret],
    packets: &[&[u8]],
) -> Vec<Option<Peeled>> {
    let is_deliverable = |Peeled { packet, .. }: &Peeled| {
        layer.hop != Hop::EXIT
            || packet.first_chunk().is_some_and(|id| u16::from_be_bytes(*id) < layer.mailboxes)
    };
    let unsealed = unseal(schedule, &layer.mix_key, shared, packets);
    unsealed.into_iter().map(|peeled| peeled.filter(is_deliverable)).collect()
}

fn unseal(
    schedule: &KeySchedule,
    key: &MixKey,
    shared: &[Secret],
    layers: &[&[u8]],
) -> Vec<Option<Peeled>> {
    let keys = layers.iter().map(|layer| [ephemeral_of(layer).0, key.0]);
    let kem_secrets = hpke::x25519_secrets(&Vec::from_iter(shared.iter().zip(keys)));
    let (contexts, mut peeled) =
        (schedule.recipient_contexts(&kem_secrets), Vec::with_capacity(layers.len()));
    for (contexts, layers) in contexts.chunks(SHEET).zip(layers.chunks(SHEET)) {
        let sealed = Vec::from_iter(layers.iter().map(|layer| sealed_part(layer)));
        let (mut sheet, mut end) = (sealed.concat(), 0);
        let open = |((context, sealed), layer): ((&Context, &[u8]), &&[u8])| {
            let start = end;
            end += sealed.len();
            context.open_in_place(&mut sheet[start..end])?;
            let wrapping = (ephemeral_of(layer), context.message_key());
            Some((start..end - TAG_LEN, AnswerKey::of(context), wrapping))
        };
        let opened = Vec::from_iter(contexts.iter().zip(sealed).zip(layers).map(open));
        let sheet = Bytes::from(sheet);
        let cut = |(place, key, wrapping)| Peeled { packet: sheet.slice(place), key, wrapping };
        peeled.extend(opened.into_iter().map(|one| one.map(cut)));
    }
    peeled
}

/// This tests the sender's point and not the shared secret. Otherwise a relay that published a key of
/// low order could drop everything, and no judge could peel what it dropped.
fn sealed_part(layer: &[u8]) -> &[u8] {
    layer
        .get(size_of::<MixKey>()..)
        .filter(|_| !ephemeral_of(layer).has_low_order())
        .unwrap_or_default()
}

fn ephemeral_of(layer: &[u8]) -> MixKey {
    layer.first_chunk().copied().map(MixKey).unwrap_or_default()
}

/// Runs `open` on the layers, with the secret that each shares with `secret`.
fn exchange_all<T>(
    secret: &MixSecret,
    layers: &[&[u8]],
    open: impl Fn(&[Secret], &[&[u8]]) -> Vec<Option<T>>,
) -> Vec<Option<T>> {
    let peers = Vec::from_iter(layers.iter().map(|layer| ephemeral_of(layer)));
    let mut opened = open(&secret.agree_all(&peers), layers);
    // No packet is given up on the word of the batched arithmetic: a fault there must not become a
    // signed omission. The libraries do all the work on one that is alone.
    for (at, failed) in opened.iter_mut().enumerate().filter(|(_, one)| one.is_none()) {
        *failed = open(&[secret.agree(&peers[at])], &layers[at..=at]).remove(0);
    }
    opened
}

impl Peeled {
    /// Appends the packet as it was before it was peeled.
    pub fn rewrap(&self, to: &mut Vec<u8>) {
        let (ephemeral, key) = &self.wrapping;
        to.extend_from_slice(&ephemeral.0);
        to.extend_from_slice(&self.packet);
        key.seal_tail(to, to.len() - self.packet.len());
    }
}

impl LayerSecret {
    /// Keeps the first half of `random`. The second is a hash of that and of `inner`, the digest
    /// of the packet that the layer will hold.
    ///
    /// AES-GCM doesn't commit to its key: a sender who fixes two keys can choose a plaintext whose
    /// ciphertext opens under both. Here the keys follow from the plaintext, so none can.
    pub fn bound(random: &Secret, inner: &Digest) -> Self {
        let mut secret = random.clone();
        let (salt, rest) = secret.0.split_at_mut(16);
        rest.copy_from_slice(&Digest::of("lanternwire/1/ephemeral", &[salt, &inner.0]).0[..16]);
        Self(secret)
    }

    pub fn is_bound_to(&self, inner: &Digest) -> bool {
        *self == Self::bound(&self.0, inner)
    }
}

impl Layer {
    pub fn of(receipt: &Receipt) -> Self {
        let Receipt { batch, hop, mix_key, mailboxes, .. } = *receipt;
        Self { batch, hop, mix_key, mailboxes }
    }

    /// The mix key is not in `info`, because the KEM binds it.
    pub(super) fn schedule(&self) -> KeySchedule {
        let context = codec::bare(&(self.batch, self.hop, self.mailboxes));
        KeySchedule::new(Kem::X25519, &[&b"lanternwire/1/layer"[..], &context].concat())
    }
}

pub(super) fn mailbox_schedule(batch: &BatchId, mailbox: MailboxId) -> KeySchedule {
    let context = codec::bare(&(batch, mailbox));
    KeySchedule::new(Kem::X25519, &[&b"lanternwire/1/mailbox"[..], &context].concat())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wrong_result_from_the_batch_loses_no_packet() {
        let secret = MixSecret::from_bytes([1; 32]);
        let offer = Ephemeral::new(&Secret([2; 32]), &secret.public());
        let is_right = |shared: &[Secret]| shared == std::slice::from_ref(&offer.shared);
        let open =
            |shared: &[Secret], _: &[&[u8]]| vec![is_right(shared).then_some(()); shared.len()];
        let opened = exchange_all(&secret, &[&offer.public.0, &secret.public().0], open);
        assert_eq!(opened, [Some(()), None]);
    }
}
