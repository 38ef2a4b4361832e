//! What someone who seizes a phone can read of its outbox, going by `docs/spec/storage.md`.

use std::collections::BTreeSet;

use lanternwire_crypto::aead;
use lanternwire_machine::Disk;

const PAGE: usize = 4096;
const KEYS: usize = PAGE - 64;

/// Whether its two states differ in their counts of tips, as no reader's do.
pub fn proves_a_tip(disk: &mut dyn Disk) -> bool {
    let pages = disk.read("outbox", 0, 2 * PAGE).unwrap();
    let keys = || pages.chunks(PAGE).flat_map(|page| page[KEYS..].as_chunks().0);
    let count = |page: &[u8]| {
        let (nonce, sealed) = page[32..KEYS].split_first_chunk()?;
        Some(keys().find_map(|key| aead::open(key, nonce, &[], sealed))?[1..9].to_vec())
    };
    let counts = BTreeSet::from_iter(pages.chunks(PAGE).filter_map(count));
    assert!(!counts.is_empty(), "neither state opens");
    counts.len() > 1
}
