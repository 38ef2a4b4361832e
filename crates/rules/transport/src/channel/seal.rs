//! The one-shot seal: HPKE to a short-lived X-Wing key that the server's identity has signed.

use std::collections::HashMap;
use std::sync::Arc;

use lanternwire_crypto::aead::TAG_LEN;
use lanternwire_crypto::hpke::{Context, HYBRID_OVERHEAD, Kem, KeySchedule};
use lanternwire_crypto::{
    Digest, Ephemeral, HybridKey, HybridSecret, Identity, MixKey, NodeId, Rng, Secret, Signature,
};
use lanternwire_machine::Bytes;
use lanternwire_protocol::codec;
use rand::Rng as _;

/// A key and its signature.
pub const CARD: usize = 1216 + 64;

/// What sealing adds to a request.
pub const OVERHEAD: usize = HYBRID_OVERHEAD;

/// The servers whose keys a caller keeps unpacked, in about 9 KB each.
const KNOWN: usize = 512;

/// A server's key for the time being. It is wiped when its last clone is dropped.
#[derive(Clone)]
pub struct SealKey(Arc<(HybridSecret, Vec<u8>)>);

impl SealKey {
    pub fn new(network: Digest, server: &Identity, seed: &Secret) -> Self {
        let secret = HybridSecret::from_seed(seed.0);
        let key = codec::bare(&secret.public());
        let card = [&key[..], &server.sign(&claim(network, &key)).0].concat();
        Self(Arc::new((secret, card)))
    }

    pub(super) fn card(&self) -> &[u8] {
        &self.0.1
    }

    fn is(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

fn claim(network: Digest, key: &[u8]) -> Digest {
    Digest::of("lanternwire seal key", &[&network.0, key])
}

/// `binding` depends on both ends' salts, so a recorded request opens on no other connection.
fn context(shared: &Secret, binding: &Secret) -> (Context, Keys) {
    let info = [&b"lanternwire seal"[..], &binding.0].concat();
    let context = KeySchedule::new(Kem::XWing, &info).context(shared);
    let keys =
        Keys { requests: context.export(b"requests"), responses: context.export(b"responses") };
    (context, keys)
}

/// For all that follows the sealed request.
pub(super) struct Keys {
    pub requests: Secret,
    pub responses: Secret,
}

/// A key that came on one connection. Nothing says yet whose it is.
pub struct Invitation {
    pub card: Bytes,
    pub(super) binding: Secret,
}

/// A request that is ready to leave.
pub struct Sealed {
    pub(super) server: NodeId,
    pub(super) bytes: Bytes,
    pub(super) keys: Keys,
}

/// Seals one caller's requests.
pub struct Sealer {
    network: Digest,
    /// Each server's last good card. It only saves work: a key is used only where it was shown.
    known: HashMap<NodeId, (Bytes, HybridKey)>,
}

impl Sealer {
    pub fn new(network: Digest) -> Self {
        Self { network, known: HashMap::new() }
    }

    /// Seals each request for its server, unless the invitation is not that server's.
    pub fn seal_all(
        &mut self,
        requests: &[(Invitation, NodeId, Bytes)],
        rng: &mut Rng,
    ) -> Vec<Option<Sealed>> {
        let draw = |(invitation, server, _): &(Invitation, NodeId, Bytes)| {
            Some((self.check(&invitation.card, *server)?, Secret(rng.random())))
        };
        let keys: Vec<_> = requests.iter().map(draw).collect();
        let pairs: Vec<_> = keys.iter().flatten().map(|(key, ours)| (ours, key.curve())).collect();
        let mut offers = Ephemeral::all(&pairs).into_iter();
        let seal =
            |((invitation, server, request), key): (&(Invitation, NodeId, Bytes), &Option<_>)| {
                let (key, _): &(HybridKey, _) = key.as_ref()?;
                let (enc, shared) = key.encapsulate(&Secret(rng.random()), &offers.next()?);
                let (context, keys) = context(&shared, &invitation.binding);
                let mut bytes = Vec::with_capacity(request.len() + OVERHEAD);
                bytes.extend_from_slice(&enc);
                bytes.extend_from_slice(request);
                context.seal_tail(&mut bytes, enc.len());
                Some(Sealed { server: *server, bytes: bytes.into(), keys })
            };
        requests.iter().zip(&keys).map(seal).collect()
    }

    fn check(&mut self, card: &Bytes, server: NodeId) -> Option<HybridKey> {
        if let Some((_, key)) = self.known.get(&server).filter(|(known, _)| known == card) {
            return Some(key.clone());
        }
        let (bytes, signature) = card.split_last_chunk()?;
        let key: HybridKey = borsh::from_slice(bytes).ok()?;
        if !server.signed(&claim(self.network, bytes), &Signature(*signature)) {
            return None;
        }
        if self.known.len() == KNOWN {
            self.known.clear();
        }
        self.known.insert(server, (Bytes::copy_from_slice(card), key.clone()));
        Some(key)
    }
}

/// A sealed request that has arrived.
pub struct Envelope {
    pub(super) key: SealKey,
    pub(super) binding: Secret,
    pub(super) bytes: Bytes,
}

pub struct Opened {
    pub(super) request: Bytes,
    pub(super) keys: Keys,
}

/// What is in each envelope, if it opens.
pub fn open_all(envelopes: &[Envelope]) -> Vec<Option<Opened>> {
    let mut opened = Vec::with_capacity(envelopes.len());
    for alike in envelopes.chunk_by(|one, next| one.key.is(&next.key)) {
        let peer = |one: &Envelope| one.bytes.first_chunk().map(HybridSecret::peer);
        let peers: Vec<MixKey> = alike.iter().map(|one| peer(one).unwrap_or_default()).collect();
        let shared = alike[0].key.0.0.curve().agree_all(&peers);
        opened.extend(alike.iter().zip(&shared).map(|(one, shared)| one.open(shared)));
    }
    opened
}

impl Envelope {
    fn open(&self, curve_shared: &Secret) -> Option<Opened> {
        let (enc, sealed) = self.bytes.split_first_chunk()?;
        let mut request = vec![0; sealed.len().checked_sub(TAG_LEN)?];
        let shared = self.key.0.0.decapsulate(enc, curve_shared);
        let (context, keys) = context(&shared, &self.binding);
        context.open_into(&[], sealed, &mut request)?;
        Some(Opened { request: request.into(), keys })
    }
}
