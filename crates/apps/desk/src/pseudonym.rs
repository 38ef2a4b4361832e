//! The names by which staff know sources, such as "Amber Heron 4127".

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_crypto::{Digest, Secret};
use lanternwire_message::ThreadId;

use crate::Desk;
use crate::filing::next_part;

#[rustfmt::skip]
const FIRST: [&str; 48] = [
    "Amber", "Arctic", "Autumn", "Azure", "Birch", "Bronze", "Cedar", "Chalk", "Cobalt", "Copper",
    "Coral", "Crimson", "Dawn", "Desert", "Dusk", "Ember", "Fern", "Flint", "Frost", "Golden",
    "Granite", "Harbour", "Hazel", "Indigo", "Island", "Ivory", "Jade", "Linen", "Lunar", "Maple",
    "Marble", "Meadow", "Misty", "Moss", "Northern", "Ochre", "Olive", "Pearl", "Quiet", "River",
    "Russet", "Saffron", "Silver", "Slate", "Solar", "Velvet", "Willow", "Winter",
];

#[rustfmt::skip]
const SECOND: [&str; 48] = [
    "Anchor", "Badger", "Beacon", "Bison", "Bridge", "Canoe", "Comet", "Compass", "Condor", "Crane",
    "Curlew", "Dolphin", "Falcon", "Finch", "Gazelle", "Glacier", "Hare", "Heron", "Ibis", "Kestrel",
    "Kite", "Lark", "Lynx", "Marten", "Moth", "Orchard", "Oriole", "Osprey", "Otter", "Owl",
    "Pelican", "Petrel", "Plover", "Puffin", "Quill", "Raven", "Reef", "Robin", "Sail", "Seal",
    "Sparrow", "Summit", "Swift", "Tern", "Thistle", "Valley", "Walrus", "Wren",
];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct Pseudonym(u32);

/// The names that the root key gave, for as long as a thread has each. No later key gives the same.
pub(crate) type FormerNames = BTreeMap<ThreadId, Pseudonym>;

impl Desk {
    /// The name of a source's thread, or of a later part of that.
    pub(crate) fn pseudonym(&self, id: ThreadId) -> Pseudonym {
        let former = self.settings.later.0.former_names.0.get(&id).copied();
        former.unwrap_or_else(|| Pseudonym::of(&self.settings.keys.naming_secret(), id))
    }

    /// Within the act that takes the root key out of the desk, before it does.
    pub(crate) fn keep_names(&mut self) {
        // A part's number can be above the count of its source's threads, if earlier parts are erased.
        const MOST_PARTS: usize = 4096;
        let named = self.store.all().filter_map(|thread| {
            let parts = std::iter::successors(Some(thread.key.id()), |id| Some(next_part(*id)));
            let id = parts.take(MOST_PARTS).find(|id| self.pseudonym(*id) == thread.name)?;
            Some((id, thread.name))
        });
        let named = named.collect();
        self.settings_mut().later.0.former_names.0 = named;
    }

    /// Within an act that has erased threads.
    pub(crate) fn forget_names(&mut self) {
        let former = &mut self.settings.later.0.former_names.0;
        if !former.is_empty() {
            let used = BTreeSet::from_iter(self.store.all().map(|thread| thread.name));
            self.unsaved.settings |= former.extract_if(.., |_, it| !used.contains(it)).count() > 0;
        }
    }
}

impl Pseudonym {
    /// Keyed by a secret of the newsroom's, so it survives a restore and no sender can aim for another's.
    pub(crate) fn of(key: &Secret, thread: ThreadId) -> Self {
        let [a, b, c, d, ..] = Digest::of("lanternwire/1/pseudonym", &[&key.0, &thread.0]).0;
        Self(u32::from_le_bytes([a, b, c, d]))
    }

    /// Its two words and its number.
    pub(crate) fn parts(self) -> (&'static str, &'static str, usize) {
        let n = self.0 as usize;
        (FIRST[n % 48], SECOND[n / 48 % 48], 1000 + n / (48 * 48) % 9000)
    }
}

impl std::fmt::Display for Pseudonym {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let (first, second, number) = self.parts();
        write!(f, "{first} {second} {number}")
    }
}
