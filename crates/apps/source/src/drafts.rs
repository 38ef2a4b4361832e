//! Texts that are still being written.
//!
//! A draft never changes. An edit is a new draft that replaces the one that it began from, so two
//! editors of one draft end with one each, and neither loses a word.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_crypto::{MixKey, Rng, hpke};
use lanternwire_protocol::codec;

use crate::vault::Key;

/// Twice the conversations that a phone may have.
pub const MAX_DRAFTS: usize = 64;

/// Far more than can be sent, so that a text that is too long can be kept while it is cut down.
pub const MAX_DRAFT: usize = 1 << 20;

const INFO: &[u8] = b"lanternwire/1/draft";

#[derive(Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[cfg_attr(feature = "bindings", derive(uniffi::Record))]
pub struct Draft {
    /// Given by the phone, whatever the caller put here.
    pub id: u64,
    /// The conversation that it continues, or none for a new tip.
    pub thread: Option<u32>,
    pub newsroom: Option<u16>,
    pub text: String,
}

/// Drafts that came while the vault was locked or full. They are sealed to a key that only the
/// passphrase gives, and last until the program stops.
pub struct Waiting {
    to: MixKey,
    sealed: BTreeMap<u64, Vec<u8>>,
    /// Drafts in the vault that have been replaced since it was locked.
    replaced: BTreeSet<u64>,
}

impl Waiting {
    pub fn new(key: &Key) -> Self {
        Self { to: key.for_drafts().public(), sealed: BTreeMap::new(), replaced: BTreeSet::new() }
    }

    pub fn len(&self) -> usize {
        self.sealed.len()
    }

    pub fn add(&mut self, draft: &Draft, rng: &mut Rng) {
        self.sealed.insert(draft.id, hpke::seal(&self.to, INFO, &codec::bare(draft), rng));
    }

    pub fn discard(&mut self, id: u64) {
        if self.sealed.remove(&id).is_none() && self.replaced.len() < MAX_DRAFTS {
            self.replaced.insert(id);
        }
    }

    pub fn open(&self, key: &Key) -> Vec<Draft> {
        let secret = key.for_drafts();
        let open = |sealed: &Vec<u8>| borsh::from_slice(&hpke::open(&secret, INFO, sealed)?).ok();
        self.sealed.values().filter_map(open).collect()
    }

    /// Strikes the replaced drafts out of `stored`, and hands over all that waits.
    pub fn take(&mut self, key: &Key, stored: &mut Vec<Draft>) -> Vec<Draft> {
        stored.retain(|draft| !self.replaced.contains(&draft.id));
        std::mem::replace(self, Self::new(key)).open(key)
    }
}

/// Leaves the text out.
impl std::fmt::Debug for Draft {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Draft({})", self.id)
    }
}
