//! HPKE (RFC 9180) in base mode, with HKDF-SHA256 and AES-256-GCM, for one message a context.
//!
//! The RFC's steps are separate here because a batch shares its key exchanges and its `info`,
//! and because a judge reaches a layer's context from the sender's side. Each step also takes
//! many messages at once, whose hashes then run side by side.

use borsh::{BorshDeserialize, BorshSerialize};
use rand::Rng as _;

use crate::aead::{self, TAG_LEN};
use crate::sha256::Part::{Each, Same};
use crate::sha256::{Abreast, Alone, Hash, Hmac, LANES, Part};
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

/// Calls `step` with the lanes for each group of items, or with the library for each item of a small one.
/// So a judge, which peels one packet, runs none of our hashing, and nor does a relay that tries a
/// failed packet again.
macro_rules! in_groups {
    ($items:expr, |$hmac:ident, $group:ident| $step:expr) => {
        for $group in $items.chunks(LANES) {
            match Abreast::new($group.len()) {
                Some($hmac) => $step,
                None => $group.chunks(1).map(|one| (Alone, one)).for_each(|($hmac, $group)| $step),
            }
        }
    };
}

/// DHKEM's `ExtractAndExpand`: the KEM's secret, from the exchange's.
pub fn x25519_secret(shared: &Secret, enc: &MixKey, recipient: &MixKey) -> Secret {
    let exchange = [(shared, [enc.0, recipient.0])];
    extract_and_expand(Alone, &exchange).next().expect("each exchange has a secret")
}

/// The same for many. Each has the ephemeral value and then the recipient's key.
pub fn x25519_secrets(exchanges: &[Exchange]) -> Vec<Secret> {
    let mut secrets = Vec::with_capacity(exchanges.len());
    in_groups!(exchanges, |hmac, group| secrets.extend(extract_and_expand(hmac, group)));
    secrets
}

type Exchange<'a> = (&'a Secret, [[u8; 32]; 2]);

fn extract_and_expand<H: Hmac>(hmac: H, group: &[Exchange]) -> impl Iterator<Item = Secret> {
    let kdf = Kdf { suite: b"KEM\x00\x20", hmac };
    let shared = hmac.load(|lane| &group[lane].0.0);
    let keys = kdf.extract(&hmac.load(|_| &[0; 32]), "eae_prk", Each(&shared));
    let [enc, recipient] = [0, 1].map(|which| hmac.load(|lane| &group[lane].1[which]));
    let secrets =
        kdf.expand(&hmac.keyed(&keys), 32, "shared_secret", &[Each(&enc), Each(&recipient)]);
    (0..group.len()).map(move |lane| Secret(H::lane(&secrets, lane)))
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
    psk_id_hash: Hash,
    info_hash: Hash,
}

/// One message's keys.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Context {
    key: Secret,
    nonce: [u8; 12],
    suite: [u8; 10],
    exporter: Secret,
}

/// The part of a [`Context`] that seals its message.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MessageKey(Secret, [u8; 12]);

impl MessageKey {
    /// As [`aead::seal_tail`].
    pub fn seal_tail(&self, buffer: &mut Vec<u8>, start: usize) {
        aead::seal_tail(&self.0.0, &self.1, buffer, start);
    }
}

impl KeySchedule {
    pub fn new(kem: Kem, info: &[u8]) -> Self {
        let mut suite = *b"HPKE\0\0\x00\x01\x00\x02";
        suite[4..6].copy_from_slice(&(kem as u16).to_be_bytes());
        let kdf = Kdf { suite: &suite, hmac: Alone };
        let hash = |label, bytes| kdf.extract(&[0; 32], label, Same(bytes));
        Self { suite, psk_id_hash: hash("psk_id_hash", &[]), info_hash: hash("info_hash", info) }
    }

    pub fn context(&self, kem_secret: &Secret) -> Context {
        Self::derive(Alone, &[(self, kem_secret)], false).next().expect("each pair has a context")
    }

    /// The context of each schedule and secret, for a sender.
    pub fn contexts(pairs: &[(&Self, &Secret)]) -> Vec<Context> {
        Self::derive_all(pairs, false)
    }

    /// The same for a recipient. A message that opens shows that its key is right, and so the secret
    /// behind that. Nothing shows it of the exporter's, so the library derives that one.
    pub fn recipient_contexts(&self, kem_secrets: &[Secret]) -> Vec<Context> {
        Self::derive_all(&Vec::from_iter(kem_secrets.iter().map(|secret| (self, secret))), true)
    }

    fn derive_all(pairs: &[(&Self, &Secret)], exports_alone: bool) -> Vec<Context> {
        let mut all = Vec::with_capacity(pairs.len());
        for alike in pairs.chunk_by(|one, next| one.0.suite == next.0.suite) {
            in_groups!(alike, |hmac, group| all.extend(Self::derive(hmac, group, exports_alone)));
        }
        all
    }

    fn derive<H: Hmac>(
        hmac: H,
        group: &[(&Self, &Secret)],
        exports_alone: bool,
    ) -> impl Iterator<Item = Context> {
        let (first, kdf) = (group[0].0, Kdf { suite: &group[0].0.suite, hmac });
        let secrets = kdf.extract(&hmac.load(|lane| &group[lane].1.0), "secret", Same(&[]));
        let (keyed, infos) = (hmac.keyed(&secrets), hmac.load(|lane| &group[lane].0.info_hash));
        let expand = |len, label| kdf.expand(&keyed, len, label, &first.with(&infos));
        let (keys, nonces) = (expand(32, "key"), expand(12, "base_nonce"));
        let exporters = (!exports_alone).then(|| expand(32, "exp"));
        group.iter().enumerate().map(move |(lane, (own, _))| {
            let alone = || {
                let (kdf, secret) =
                    (Kdf { suite: &own.suite, hmac: Alone }, H::lane(&secrets, lane));
                kdf.expand(&Alone.keyed(&secret), 32, "exp", &own.with(&own.info_hash))
            };
            Context {
                key: Secret(H::lane(&keys, lane)),
                nonce: *H::lane(&nonces, lane).first_chunk().expect("12 of 32"),
                suite: own.suite,
                exporter: Secret(exporters.as_ref().map_or_else(alone, |all| H::lane(all, lane))),
            }
        })
    }

    /// The RFC's `key_schedule_context`.
    fn with<'a, H: Hmac>(&'a self, info_hashes: &'a H::Values) -> [Part<'a, H>; 3] {
        [Same(&[0]), Same(&self.psk_id_hash), Each(info_hashes)]
    }
}

impl Context {
    pub fn message_key(&self) -> MessageKey {
        MessageKey(self.key.clone(), self.nonce)
    }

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

    /// As [`aead::open_in_place`].
    pub fn open_in_place(&self, sealed: &mut [u8]) -> Option<()> {
        aead::open_in_place(&self.key.0, &self.nonce, sealed)
    }

    /// The RFC's `Export`, for 32 bytes.
    pub fn export(&self, purpose: &[u8]) -> Secret {
        Self::export_from(Alone, std::slice::from_ref(self), purpose).next().expect("each has one")
    }

    /// [`Self::export`] of each, for a sender.
    pub fn export_all(contexts: &[Self], purpose: &[u8]) -> Vec<Secret> {
        let mut secrets = Vec::with_capacity(contexts.len());
        for alike in contexts.chunk_by(|one, next| one.suite == next.suite) {
            in_groups!(alike, |hmac, group| secrets
                .extend(Self::export_from(hmac, group, purpose)));
        }
        secrets
    }

    fn export_from<H: Hmac>(
        hmac: H,
        group: &[Self],
        purpose: &[u8],
    ) -> impl Iterator<Item = Secret> {
        let keyed = hmac.keyed(&hmac.load(|lane| &group[lane].exporter.0));
        let secrets =
            Kdf { suite: &group[0].suite, hmac }.expand(&keyed, 32, "sec", &[Same(purpose)]);
        (0..group.len()).map(move |lane| Secret(H::lane(&secrets, lane)))
    }
}

/// The RFC's labelled HKDF, on a group of messages of one suite.
struct Kdf<'a, H> {
    suite: &'a [u8],
    hmac: H,
}

impl<H: Hmac> Kdf<'_, H> {
    /// `LabeledExtract`.
    fn extract(&self, salts: &H::Values, label: &str, ikm: Part<H>) -> H::Values {
        let message = [Same(b"HPKE-v1"), Same(self.suite), Same(label.as_bytes()), ikm];
        self.hmac.tags(&self.hmac.keyed(salts), &[&message])
    }

    /// `LabeledExpand`, for the first `len` bytes of each result.
    fn expand(&self, keys: &H::Keyed, len: u8, label: &str, info: &[Part<H>]) -> H::Values {
        let head = [Same(&[0, len]), Same(b"HPKE-v1"), Same(self.suite), Same(label.as_bytes())];
        self.hmac.tags(keys, &[&head, info, &[Same(&[1])]])
    }
}
