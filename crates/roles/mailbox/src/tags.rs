//! Finding a parcel by the tag that it has in a given period.

use std::collections::{BTreeMap, HashMap};

use lanternwire_message::{Tag, TagRatchet};

use crate::record::Key;

#[derive(Default)]
pub(crate) struct Tags {
    ratchets: BTreeMap<Key, TagRatchet>,
    /// Built when a period's first poll comes.
    periods: BTreeMap<u64, HashMap<Tag, Key>>,
}

impl Tags {
    pub(crate) fn add(&mut self, key: Key, ratchet: TagRatchet) {
        for (period, index) in &mut self.periods {
            enter(index, *period, key, &ratchet);
        }
        self.ratchets.insert(key, ratchet);
    }

    pub(crate) fn retain(&mut self, keep: impl Fn(&Key) -> bool) {
        self.ratchets.retain(|key, _| keep(key));
        self.periods.clear();
    }

    /// Gives up the periods before `oldest`, which keeps each later step to a few hashes a parcel.
    pub(crate) fn advance(&mut self, oldest: u64) {
        self.ratchets.values_mut().for_each(|ratchet| ratchet.advance(oldest));
        self.periods.retain(|period, _| *period >= oldest);
    }

    pub(crate) fn find(&mut self, period: u64, tag: &Tag) -> Option<Key> {
        let index = self.periods.entry(period).or_insert_with(|| {
            let mut index = HashMap::with_capacity(self.ratchets.len());
            self.ratchets
                .iter()
                .for_each(|(key, ratchet)| enter(&mut index, period, *key, ratchet));
            index
        });
        index.get(tag).copied()
    }
}

/// Of two parcels in one niche, every replica serves the same.
fn enter(index: &mut HashMap<Tag, Key>, period: u64, key: Key, ratchet: &TagRatchet) {
    if ratchet.period() <= period {
        let mut ratchet = ratchet.clone();
        ratchet.advance(period);
        let held = index.entry(ratchet.tag()).or_insert(key);
        *held = key.min(*held);
    }
}
