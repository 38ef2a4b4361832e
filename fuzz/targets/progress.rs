//! A desk's progress through its pools, and its spills, under their true seal. The first half of an
//! input changes a sample of the one, and the second half a sample of the other.
#![no_main]

use std::sync::LazyLock;

use lanternwire_fuzz::flipped;
use lanternwire_inbox::{DeskKeys, Intake};
use lanternwire_machine::{Io, Now, Rng};
use lanternwire_message::envelope::Content;
use lanternwire_protocol::{Identity, Round, codec};
use lanternwire_store::MemoryDisk;
use rand::SeedableRng;

static KEYS: LazyLock<DeskKeys> = LazyLock::new(|| {
    let rng = &mut Rng::seed_from_u64(0);
    DeskKeys::generate(&Identity::generate(rng), rng)
});

/// An envelope that has the first of its two pieces.
fn begun(secret: u8) -> impl borsh::BorshSerialize {
    let envelope = ([0u8; 86], [secret; 32], Content::Tip, 3u8, vec![(1u8, vec![7u8; 20])]);
    (envelope, Round(48), 8u8)
}

fn resume(masks: &[u8]) -> usize {
    let (name, span) = ([1u8; 16], [Round(48), Round(96)]);
    let unfinished = (vec![(name, begun(1))], vec![(5u64, span)]);
    let (read, handed) = (vec![(name, span, false)], vec![(name, begun(2))]);
    let (left, sweep) = (Some((span[0], Intake::Live)), (span[0], None::<()>));
    let progress = (read, span[1], unfinished, handed, vec![[3u8; 32]], left, sweep);
    let (first, second) = masks.split_at(masks.len() / 2);
    let progress = flipped(&codec::bare(&progress), first);
    let spill = flipped(&codec::bare(&vec![begun(1), begun(3)]), second);
    let (disk, rng) = (&mut MemoryDisk::new(), &mut Rng::seed_from_u64(1));
    let io = &mut Io { now: Now::default(), disk, rng, actions: &mut Vec::new() };
    lanternwire_inbox::fuzzing::resume(&progress, &spill, &KEYS, Round(1 << 20), io)
}

libfuzzer_sys::fuzz_target!(init: assert_eq!(resume(&[]), 3), |masks: &[u8]| {
    resume(masks);
});
