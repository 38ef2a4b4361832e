//! The pages that hold a vault's latest changes, and the patches in them.
#![no_main]

use lanternwire_fuzz::sealed_page;
use lanternwire_machine::{Disk, Rng};
use lanternwire_source::fuzzing::{Key, RECENT_FILE, Recent, apply_patch, patch_between};
use lanternwire_store::MemoryDisk;
use rand::SeedableRng;

const PAGE: usize = 8 << 10;
const PAGES: usize = 64;

/// Each run of so many bytes begins a page.
const RUN: usize = 48;

fn changes(bytes: &[u8]) -> Vec<Vec<u8>> {
    let (key, vault, disk) = (Key::quick([0; 16]), [0; 12], &mut MemoryDisk::new());
    let page = |run| sealed_page(&key.for_pages(vault).0, run, PAGE);
    let mut file = Vec::from_iter(bytes.chunks(RUN).take(PAGES).flat_map(page));
    file.resize(PAGES * PAGE, 0);
    disk.write(RECENT_FILE, 0, &file).unwrap();
    Recent::read(vault, disk, &mut Rng::seed_from_u64(0)).unwrap().resume(&key)
}

fn a_sound_page_is_read() {
    let piece = borsh::to_vec(&(0u64, 1u64, 0u16, 1u16, vec![7u8])).unwrap();
    assert_eq!(changes(&piece), [[7]]);
}

libfuzzer_sys::fuzz_target!(init: a_sound_page_is_read(), |bytes: &[u8]| {
    assert!(changes(bytes).len() <= PAGES);
    let (old, new) = bytes.split_at(bytes.len() / 2);
    apply_patch(old, bytes);
    assert_eq!(apply_patch(old, &patch_between(old, new)).unwrap(), new);
});
