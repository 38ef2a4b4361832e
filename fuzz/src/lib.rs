//! What the fuzz targets share. See `docs/development/simulator.md`.

use std::sync::LazyLock;

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_crypto::aead;
use lanternwire_protocol::{Certified, Epoch, Network, Roster, Signed, Statement, codec};
use lanternwire_trial::{Cast, Plan, Scenario};
use serde_json::Value;

/// The network of `vectors/wire.json`, with every key.
pub static SAMPLED: LazyLock<Sampled> = LazyLock::new(Sampled::load);

pub struct Sampled {
    network: Network,
    cast: Cast,
    rosters: Vec<Roster>,
}

impl Sampled {
    fn load() -> Self {
        let stored: Value = serde_json::from_str(include_str!("../../vectors/wire.json")).unwrap();
        let network = genesis(&stored);
        let scenario = Scenario::parse(include_str!("../../vectors/sampled.toml")).unwrap();
        let cast = Cast::named(Plan::new(scenario).unwrap(), network.start_ms()).unwrap();
        let witness = network.genesis().seats[0].body.witness;
        assert!(cast.node(witness).is_some(), "the scenario gives other keys now");
        let roster = |one| unhex::<Certified>(one).verify(&network).unwrap();
        Self {
            cast,
            rosters: stored["directories"].as_array().unwrap().iter().map(roster).collect(),
            network,
        }
    }

    pub fn network(&self) -> &Network {
        &self.network
    }

    pub fn roster(&self, epoch: Epoch) -> Option<&Roster> {
        self.rosters.iter().find(|roster| roster.epoch == epoch)
    }

    /// Signs a changed statement again, as a hostile owner could. Without this, nearly every input
    /// would end at its first signature.
    pub fn sign<T: Statement + Clone>(&self, one: &mut Signed<T>) {
        if let Some(owner) = self.cast.node(one.signer).and_then(|node| self.cast.identity(node)) {
            *one = Signed::new(one.body.clone(), owner);
        }
    }
}

/// The network that a file of vectors names.
pub fn genesis(stored: &Value) -> Network {
    unhex::<lanternwire_protocol::SignedGenesis>(&stored["genesis"]).verify().unwrap()
}

fn unhex<T: BorshDeserialize>(text: &Value) -> T {
    codec::decode(&hex::decode(text.as_str().unwrap()).unwrap()).unwrap()
}

/// Decodes, and panics if the value has another encoding.
pub fn decode<T: BorshSerialize + BorshDeserialize>(bytes: &[u8]) -> Option<T> {
    let value = codec::decode(bytes).ok()?;
    assert_eq!(codec::encode(&value), bytes);
    Some(value)
}

/// Panics unless `padded` is the value's encoding and then zeros.
pub fn assert_pads(value: &impl BorshSerialize, padded: &[u8]) {
    let padding = padded.strip_prefix(&codec::bare(value)[..]).expect("it has one encoding");
    assert!(padding.iter().all(|byte| *byte == 0));
}

/// Flips the bits of a sound sample that are set in `mask`. Most inputs then stay nearly sound.
pub fn flipped(sample: &[u8], mask: &[u8]) -> Vec<u8> {
    let byte = |of: &[u8], at: usize| of.get(at).copied().unwrap_or_default();
    (0..sample.len().max(mask.len())).map(|at| byte(sample, at) ^ byte(mask, at)).collect()
}

/// A page of one of a phone's files: a nonce, and as much of `plain` as fits, sealed.
pub fn sealed_page(key: &[u8; 32], plain: &[u8], len: usize) -> Vec<u8> {
    let (mut plain, nonce) = (plain.to_vec(), [0; 12]);
    plain.resize(len - nonce.len() - aead::TAG_LEN, 0);
    [&nonce, &*aead::seal(key, &nonce, &[], &plain)].concat()
}
