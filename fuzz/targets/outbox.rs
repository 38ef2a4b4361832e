//! The outbox's state, changed and given a true digest. Whatever opens can be sent from, and saved.
#![no_main]

use lanternwire_client::{OUTBOX_FILE, Outbox, OutboxFile, Outcome};
use lanternwire_crypto::Digest;
use lanternwire_fuzz::flipped;
use lanternwire_machine::{Disk, Rng};
use lanternwire_protocol::NodeId;
use lanternwire_store::MemoryDisk;
use rand::{Rng as _, SeedableRng};

const PAGE: usize = 4096;
const NETWORK: Digest = Digest([0; 32]);

/// Its states are not sealed, and are then read as any other's.
const SAMPLE: &[u8] = include_bytes!("../../vectors/outbox-5").split_at(130 * PAGE).0;

fn open(mask: &[u8], disk: &mut MemoryDisk, rng: &mut Rng) -> (OutboxFile, Outbox) {
    let state = &[&flipped(&SAMPLE[32..PAGE], mask)[..PAGE - 96], &[0; 64]].concat();
    let digest = Digest::of("lanternwire/1/outbox-state", &[&NETWORK.0, &[1], state]);
    let file = [&digest.0[..], state, &[0; PAGE], &SAMPLE[2 * PAGE..]].concat();
    disk.write(OUTBOX_FILE, 0, &file).unwrap();
    OutboxFile::open(NETWORK, disk, rng).unwrap()
}

/// Returns how many pieces left.
fn send(mask: &[u8]) -> usize {
    let (disk, rng) = (&mut MemoryDisk::new(), &mut Rng::seed_from_u64(1));
    let (mut file, mut outbox) = open(mask, disk, rng);
    let mut left = 0;
    for slot in 0..12 {
        let period = lanternwire_protocol::Round(slot as u64 / 4);
        let outcome =
            [Outcome::Stored(period), Outcome::Lost, Outcome::Refused(NodeId(rng.random()))];
        if let Some(leaving) = outbox.next(period, |_| true) {
            outbox.settle(leaving.id, outcome[slot % 3], rng);
            left += 1;
        }
        file.slot(&mut outbox, disk, rng).unwrap();
    }
    file.save(&mut outbox, disk, rng).unwrap();
    left
}

libfuzzer_sys::fuzz_target!(init: assert_ne!(send(&[]), 0), |mask: &[u8]| {
    send(mask);
});
