//! HPKE (RFC 9180) in base mode, with HKDF-SHA256 and AES-256-GCM, for one message a context.
//!
//! The RFC's steps are separate here because a batch shares its key exchanges and its `info`,
//! and because a judge reaches a layer's context from the sender's side. Each step also takes
//! many messages at once, whose hashes then run side by side.

use borsh::{BorshDeserialize, BorshSerialize};
use rand::Rng as _;

use crate::aead::{self, TAG_LEN};
use crate::sha256::{Hash, Hasher, Hmacs, LANES};
use crate::{Ephemeral, HYBRID_ENC_LEN, HybridKey, HybridSecret, MixKey, MixSecret, Rng, Secret};

/// What [`seal`] adds to a plaintext: the ephemeral value before it and the tag after it.
pub const OVERHEAD: usize = 32 + TAG_LEN;

/// What [`seal_hybrid`] adds.
pub const HYBRID_OVERHEAD: usize = HYBRID_ENC_LEN + TAG_LEN;

/// Seals one message to an X25519 key. Nobody can open what is sealed to a key of low order.
pub fn seal(recipient: &MixKey, info: &[u8], plain: &[u8], rng: &mut Rng) -> Vec<u8> {
    let mut offer = Ephemeral::new(&Secret(rng.random()), recipient);
    if recipient.has_low_order() {
        offer.shared = Secret(rng.random());
    }
    let context = KeySchedule::new(Kem::X25519, info).context(&x25519_secret(
        &offer.shared,
        &offer.public,
        recipient,
    ));
    [&offer.public.0[..], &aead::seal(&context.key.0, &context.nonce, &[], plain)].concat()
}

pub fn open(secret: &MixSecret, info: &[u8], sealed: &[u8]) -> Option<Vec<u8>> {
    let (enc, body) = sealed.split_first_chunk()?;
    let enc = Some(MixKey(*enc)).filter(|enc| !enc.has_low_order())?;
    let context = KeySchedule::new(Kem::X25519, info).context(&x25519_secret(
        &secret.agree(&enc),
        &enc,
        &secret.public(),
    ));
    aead::open(&context.key.0, &context.nonce, &[], body)
}

/// Seals one message to an X-Wing key.
pub fn seal_hybrid(recipient: &HybridKey, info: &[u8], plain: &[u8], rng: &mut Rng) -> Vec<u8> {
    let (enc, context) = hybrid_sender(recipient, info, rng);
    [&enc[..], &aead::seal(&context.key.0, &context.nonce, &[], plain)].concat()
}

pub fn open_hybrid(secret: &HybridSecret, info: &[u8], sealed: &[u8]) -> Option<Vec<u8>> {
    let (enc, body) = sealed.split_first_chunk()?;
    let context = hybrid_recipient(secret, info, enc);
    aead::open(&context.key.0, &context.nonce, &[], body)
}

/// The RFC's `SetupBaseS`, with X-Wing.
pub fn hybrid_sender(
    recipient: &HybridKey,
    info: &[u8],
    rng: &mut Rng,
) -> ([u8; HYBRID_ENC_LEN], Context) {
    let offer = Ephemeral::new(&Secret(rng.random()), &recipient.curve());
    let (enc, shared) = recipient.encapsulate(&Secret(rng.random()), &offer);
    (enc, KeySchedule::new(Kem::XWing, info).context(&shared))
}

/// The RFC's `SetupBaseR`, with X-Wing.
pub fn hybrid_recipient(secret: &HybridSecret, info: &[u8], enc: &[u8; HYBRID_ENC_LEN]) -> Context {
    let shared = secret.decapsulate(enc, &secret.curve().agree(&HybridSecret::peer(enc)));
    KeySchedule::new(Kem::XWing, info).context(&shared)
}

/// DHKEM's `ExtractAndExpand`: the KEM's secret, from the exchange's.
pub fn x25519_secret(shared: &Secret, enc: &MixKey, recipient: &MixKey) -> Secret {
    Secret(extract_and_expand::<1>(&[(shared, [enc.0, recipient.0])])[0])
}

/// The same for many. Each has the ephemeral value and then the recipient's key.
pub fn x25519_secrets(exchanges: &[Exchange]) -> Vec<Secret> {
    let mut secrets = Vec::with_capacity(exchanges.len());
    for group in exchanges.chunks(LANES) {
        secrets
            .extend(extract_and_expand::<LANES>(group).into_iter().take(group.len()).map(Secret));
    }
    secrets
}

type Exchange<'a> = (&'a Secret, [[u8; 32]; 2]);

fn extract_and_expand<const N: usize>(group: &[Exchange]) -> [Hash; N] {
    let mut kdf = Kdf::<N>::new(b"KEM\x00\x20", group.len());
    let keys = kdf.extract(&Hmacs::unkeyed(group.len()), "eae_prk", |lane| &group[lane].0.0);
    let keys = kdf.keyed(|lane| &keys[lane]);
    kdf.expand(&keys, 32, "shared_secret", |lane| group[lane].1.as_flattened())
}

/// A key encapsulation mechanism, by its HPKE number.
#[derive(Clone, Copy, Debug)]
pub enum Kem {
    X25519 = 0x0020,
    XWing = 0x647a,
}

/// The part of `KeySchedule` that depends only on the suite and `info`.
pub struct KeySchedule {
    suite: [u8; 10],
    /// The RFC's `key_schedule_context`.
    hashes: [u8; 65],
}

/// One message's keys.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Context {
    key: Secret,
    nonce: [u8; 12],
    suite: [u8; 10],
    exporter: Secret,
}

impl KeySchedule {
    pub fn new(kem: Kem, info: &[u8]) -> Self {
        let mut suite = *b"HPKE\0\0\x00\x01\x00\x02";
        suite[4..6].copy_from_slice(&(kem as u16).to_be_bytes());
        let (mut hashes, mut kdf) = ([0; 65], Kdf::<1>::new(&suite, 1));
        let unsalted = Hmacs::unkeyed(1);
        hashes[1..33].copy_from_slice(&kdf.extract(&unsalted, "psk_id_hash", |_| &[])[0]);
        hashes[33..].copy_from_slice(&kdf.extract(&unsalted, "info_hash", |_| info)[0]);
        Self { suite, hashes }
    }

    pub fn context(&self, kem_secret: &Secret) -> Context {
        Self::derive::<1>(&[(self, kem_secret)], false).next().expect("each pair has a context")
    }

    /// The context of each schedule and secret, for a sender.
    pub fn contexts(pairs: &[(&Self, &Secret)]) -> Vec<Context> {
        let mut contexts = Vec::with_capacity(pairs.len());
        let alike = pairs.chunk_by(|one, next| one.0.suite == next.0.suite);
        let groups = alike.flat_map(|alike| alike.chunks(LANES));
        contexts.extend(groups.flat_map(|group| Self::derive::<LANES>(group, false)));
        contexts
    }

    /// The same for a recipient. A message that opens shows that its key is right, and so the secret
    /// behind that. Nothing shows it of the exporter's, so the library derives that one.
    pub fn recipient_contexts(&self, kem_secrets: &[Secret]) -> Vec<Context> {
        let pairs = Vec::from_iter(kem_secrets.iter().map(|secret| (self, secret)));
        let mut contexts = Vec::with_capacity(pairs.len());
        contexts.extend(pairs.chunks(LANES).flat_map(|group| Self::derive::<LANES>(group, true)));
        contexts
    }

    fn derive<const N: usize>(
        group: &[(&Self, &Secret)],
        exports_alone: bool,
    ) -> impl Iterator<Item = Context> {
        let suite = group[0].0.suite;
        let mut kdf = Kdf::<N>::new(&suite, group.len());
        let secrets = kdf.extract(&kdf.keyed(|lane| &group[lane].1.0), "secret", |_| &[]);
        let keyed = kdf.keyed(|lane| &secrets[lane]);
        let mut expand = |len, label| kdf.expand(&keyed, len, label, |lane| &group[lane].0.hashes);
        let (keys, nonces) = (expand(32, "key"), expand(12, "base_nonce"));
        let exporters = (!exports_alone).then(|| expand(32, "exp"));
        let alone = move |lane: usize| {
            let mut kdf = Kdf::<1>::new(&suite, 1);
            kdf.expand(&kdf.keyed(|_| &secrets[lane]), 32, "exp", |_| &group[lane].0.hashes)[0]
        };
        (0..group.len()).map(move |lane| Context {
            key: Secret(keys[lane]),
            nonce: *nonces[lane].first_chunk().expect("12 of 32"),
            suite,
            exporter: Secret(exporters.as_ref().map_or_else(|| alone(lane), |all| all[lane])),
        })
    }
}

impl Context {
    /// As [`aead::seal_into`].
    pub fn seal_into(&self, aad: &[u8], plain: &[u8], sealed: &mut [u8]) {
        aead::seal_into(&self.key.0, &self.nonce, aad, plain, sealed);
    }

    /// As [`aead::seal_tail`].
    pub fn seal_tail(&self, buffer: &mut Vec<u8>, start: usize) {
        aead::seal_tail(&self.key.0, &self.nonce, buffer, start);
    }

    /// As [`aead::open_into`].
    pub fn open_into(&self, aad: &[u8], sealed: &[u8], plain: &mut [u8]) -> Option<()> {
        aead::open_into(&self.key.0, &self.nonce, aad, sealed, plain)
    }

    /// The RFC's `Export`, for 32 bytes.
    pub fn export(&self, purpose: &[u8]) -> Secret {
        Secret(Self::export_from::<1>(std::slice::from_ref(self), purpose)[0])
    }

    /// [`Self::export`] of each, for a sender.
    pub fn export_all(contexts: &[Self], purpose: &[u8]) -> Vec<Secret> {
        let mut secrets = Vec::with_capacity(contexts.len());
        let alike = contexts.chunk_by(|one, next| one.suite == next.suite);
        for group in alike.flat_map(|alike| alike.chunks(LANES)) {
            let made = Self::export_from::<LANES>(group, purpose);
            secrets.extend(made.into_iter().take(group.len()).map(Secret));
        }
        secrets
    }

    fn export_from<const N: usize>(group: &[Self], purpose: &[u8]) -> [Hash; N] {
        let mut kdf = Kdf::<N>::new(&group[0].suite, group.len());
        kdf.expand(&kdf.keyed(|lane| &group[lane].exporter.0), 32, "sec", |_| purpose)
    }
}

/// The RFC's labelled HKDF, on a group of up to `N` messages of one suite.
struct Kdf<'a, const N: usize> {
    suite: &'a [u8],
    lanes: usize,
    hasher: Hasher,
}

impl<'a, const N: usize> Kdf<'a, N> {
    fn new(suite: &'a [u8], lanes: usize) -> Self {
        Self { suite, lanes, hasher: Hasher::default() }
    }

    fn keyed<'b>(&self, key: impl Fn(usize) -> &'b Hash) -> Hmacs<N> {
        Hmacs::new(&self.hasher, self.lanes, key)
    }

    /// `LabeledExtract`.
    fn extract<'b>(
        &mut self,
        salts: &Hmacs<N>,
        label: &str,
        ikm: impl Fn(usize) -> &'b [u8],
    ) -> [Hash; N] {
        salts.of(&mut self.hasher, (&[b"HPKE-v1", self.suite, label.as_bytes()], ikm, &[]))
    }

    /// `LabeledExpand`, for the first `len` bytes of each result.
    fn expand<'b>(
        &mut self,
        keys: &Hmacs<N>,
        len: u8,
        label: &str,
        info: impl Fn(usize) -> &'b [u8],
    ) -> [Hash; N] {
        let head = [&[0, len][..], b"HPKE-v1", self.suite, label.as_bytes()];
        keys.of(&mut self.hasher, (&head, info, &[1]))
    }
}
