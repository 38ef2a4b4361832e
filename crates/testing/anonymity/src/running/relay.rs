//! The shipped relay's mixing step, recorded, and meddled with as an experiment says.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use lanternwire_machine::lock;
use lanternwire_protocol::packet::{AnswerKey, packet_digest};
use lanternwire_protocol::{BatchId, Digest, HOPS, Hop, MailboxId, Round};
use lanternwire_relay::{Load, Mixed, Mixer, Wiring};

/// What all five relays share.
#[derive(Default)]
pub struct Shared {
    /// Changes a peeled batch before it is shuffled.
    pub meddle: Option<Meddler>,
    /// The hops whose seals cover no list of failures, each with the one mailbox that may be on it.
    pub unlisted: BTreeMap<Hop, MailboxId>,
    pub hops: BTreeMap<Round, [Passage; HOPS]>,
}

type Meddler = Box<dyn FnMut(&mut Load) + Send>;

/// One batch's way through one hop.
#[derive(Clone, Default)]
pub struct Passage {
    /// The packets in and out, as its neighbours see them.
    pub inputs: Vec<Digest>,
    pub outputs: Vec<Digest>,
    pub glimpses: Vec<Glimpse>,
    /// What each input became, which only this hop knows.
    pub pairing: BTreeMap<Digest, Digest>,
}

/// The two ends of a packet's ciphertext: as much as an enemy needs to compare it with another.
#[derive(Clone, Copy, Default)]
pub struct Glimpse([u128; 2]);

impl Glimpse {
    pub fn of(packet: &[u8]) -> Self {
        let ends = [packet.first_chunk(), packet.last_chunk()];
        Self(ends.map(|end| u128::from_le_bytes(*end.expect("a packet is longer"))))
    }

    /// The bits that differ.
    pub fn distance(self, other: Self) -> u32 {
        self.0.iter().zip(other.0).map(|(a, b)| (a ^ b).count_ones()).sum()
    }
}

pub struct Spy {
    shared: Arc<Mutex<Shared>>,
    /// For each batch whose answers it will seal with no list: each input's key, and the mailbox that fails.
    keys: BTreeMap<BatchId, (Vec<Option<AnswerKey>>, MailboxId)>,
}

impl Spy {
    pub fn new(shared: Arc<Mutex<Shared>>) -> Self {
        Self { shared, keys: BTreeMap::new() }
    }
}

impl Mixer for Spy {
    fn mix(&mut self, mut load: Load) -> Mixed {
        let shared = &mut *lock(&self.shared);
        if let Some(meddle) = &mut shared.meddle {
            meddle(&mut load);
        }
        assert_eq!(load.batch.part, 0, "no experiment fills more than one batch a round");
        let (round, hop, inputs) = (load.batch.round, load.hop.index(), load.inputs.to_vec());
        let pairs = inputs.iter().zip(&load.peeled).filter_map(|(input, peeled)| {
            Some((*input, packet_digest(hop + 1, &peeled.as_ref()?.packet)))
        });
        let pairing = pairs.collect();
        if let Some(failing) = shared.unlisted.get(&load.hop) {
            let keys = load.peeled.iter().map(|one| one.as_ref().map(|one| one.key.clone()));
            self.keys.insert(load.batch, (keys.collect(), *failing));
        }
        let mixed = load.shuffle();
        let glimpses = mixed.packets.iter().map(|one| Glimpse::of(one)).collect();
        shared.hops.entry(round).or_default()[hop] =
            Passage { inputs, outputs: mixed.digests.clone(), glimpses, pairing };
        mixed
    }

    fn unmix(&mut self, batch: &BatchId, wiring: &Wiring, answers: &[u8]) -> Vec<u8> {
        let mut sealed = wiring.seal(answers);
        let Some((keys, failing)) = self.keys.remove(batch) else { return sealed };
        let len = sealed.len() / keys.len().max(1);
        for (key, sealed) in keys.iter().zip(sealed.chunks_mut(len.max(1))) {
            let Some(key) = key else { continue };
            let inner = key.open(sealed, &[]).or_else(|| key.open(sealed, &[failing]));
            key.seal_into(&inner.expect("no other mailbox fails"), sealed);
        }
        sealed
    }
}
