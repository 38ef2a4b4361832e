//! A server's key ring, and the keys that it publishes itself.

use std::collections::BTreeMap;

use lanternwire_crypto::Signature;
use lanternwire_machine::{Bytes, Disk};
use lanternwire_protocol::wire::{Message, Response};
use lanternwire_protocol::{Bundle, Digest, KeyRing, Roster, Round, codec};
use lanternwire_store::snapshot;

const FILE: &str = "key-ring";
const VERSION: u16 = 1;

#[derive(Default)]
pub struct Keys {
    pub ring: KeyRing,
    pub digest: Digest,
    /// This server's own keys and card, including those whose period is still far off.
    pub published: Bundle,
    /// The ring as a message and as a response, each encoded when first asked for.
    message: Option<Bytes>,
    response: Option<Bytes>,
    unsaved: bool,
    /// The round in which each key and card came, or was read from the disk.
    came: BTreeMap<Signature, Round>,
}

impl Keys {
    /// The file is a cache of signed, public data. If it can't be read it is fetched again.
    pub fn open(disk: &mut dyn Disk, roster: &Roster, round: Round) -> Self {
        let mut keys = Self { digest: KeyRing::default().digest(), ..Self::default() };
        let stored = snapshot::load(disk, FILE, VERSION).ok().flatten();
        keys.merge(stored.unwrap_or_default(), roster, round);
        keys.unsaved = false;
        keys
    }

    pub fn merge(&mut self, bundle: Bundle, roster: &Roster, round: Round) {
        if self.ring.merge(bundle, roster, round) {
            self.digest = self.ring.digest();
            (self.message, self.response, self.unsaved) = (None, None, true);
            let came = |one| (one, self.came.get(&one).copied().unwrap_or(round));
            self.came = self.ring.signatures().map(came).collect();
        }
    }

    /// The published keys that a ring would take in `round`.
    pub fn current(&self, roster: &Roster, round: Round) -> Bundle {
        let period = roster.params.key_period(round);
        let keys = self.published.keys.iter().filter(|key| key.body.period.abs_diff(period) <= 1);
        Bundle { keys: keys.cloned().collect(), cards: self.published.cards.clone() }
    }

    pub fn message(&mut self) -> Bytes {
        let encode = || codec::encode(&Message::Keys(self.ring.bundle()));
        self.message.get_or_insert_with(encode).clone()
    }

    pub fn response(&mut self) -> Bytes {
        let encode = || codec::encode(&Response::Keys(self.ring.bundle()));
        self.response.get_or_insert_with(encode).clone()
    }

    /// The same, less what came before `round`.
    pub fn response_since(&self, round: Round) -> Bytes {
        let (mut bundle, is_new) = (self.ring.bundle(), |one| self.came[&one] >= round);
        bundle.keys.retain(|key| is_new(key.signature));
        bundle.cards.retain(|card| is_new(card.signature));
        codec::encode(&Response::Keys(bundle))
    }

    pub fn save(&mut self, disk: &mut dyn Disk) {
        self.unsaved =
            self.unsaved && snapshot::save(disk, FILE, VERSION, &self.ring.bundle()).is_err();
    }
}
