//! A vault's contents, as each release stored them and as they are once converted. The first byte
//! picks a sample and the rest changes it. Contents that open also open after they are written again.
#![no_main]

use std::sync::LazyLock;

use lanternwire_fuzz::flipped;
use lanternwire_machine::{Disk, Io, Now, Rng};
use lanternwire_protocol::{Network, SignedGenesis, codec};
use lanternwire_source::Handset;
use lanternwire_source::fuzzing::{
    DIARY_FILE, DIARY_LEN, Key, Vault, decode_contents, normalised, visit,
};
use lanternwire_store::MemoryDisk;
use rand::SeedableRng;

static SAMPLES: LazyLock<Vec<(Network, Vec<u8>)>> = LazyLock::new(|| {
    let both = |release| {
        let folder = format!("{}/../vectors/vaults/{release}", env!("CARGO_MANIFEST_DIR"));
        let read = |name| std::fs::read(format!("{folder}/{name}")).unwrap();
        let network =
            codec::decode::<SignedGenesis>(&read("genesis.bin")).unwrap().verify().unwrap();
        let letters = normalised(str::from_utf8(&read("passphrase")).unwrap());
        let disk = &mut MemoryDisk::new();
        disk.write("vault", 0, &read("vault")).unwrap();
        let released = contents(disk, |salt| Key::derive(&letters, salt));
        let converted = rewritten(&network, &released).expect("a stored vault opens");
        [(network.clone(), released), (network, converted)]
    };
    (1..=4).flat_map(both).collect()
});

fn contents(disk: &mut MemoryDisk, key: impl Fn([u8; 16]) -> Key) -> Vec<u8> {
    let vault = Vault::read(disk, &mut Rng::seed_from_u64(0)).unwrap();
    vault.open(&key(vault.salt)).unwrap().to_vec()
}

fn rewritten(network: &Network, plain: &[u8]) -> Option<Vec<u8>> {
    decode_contents(plain).ok()?;
    let (disk, rng) = (&mut MemoryDisk::new(), &mut Rng::seed_from_u64(0));
    Vault::seal(&Key::quick([0; 16]), plain, rng)?.write(disk, rng).unwrap();
    // The phone would fill a missing diary with random bytes, which is slow.
    disk.write(DIARY_FILE, DIARY_LEN as u64 - 1, &[0]).unwrap();
    let io = &mut Io { now: Now::default(), disk, rng, actions: &mut Vec::new() };
    let phone = &mut Handset::open(network.clone(), io).unwrap();
    let threads = visit(phone, io).ok()?;
    assert_eq!(visit(phone, io).expect("it opens again").len(), threads.len());
    Some(contents(disk, Key::quick))
}

libfuzzer_sys::fuzz_target!(init: LazyLock::force(&SAMPLES), |bytes: &[u8]| {
    if let Some((choice, mask)) = bytes.split_first() {
        let (network, sample) = &SAMPLES[usize::from(*choice) % SAMPLES.len()];
        rewritten(network, &flipped(sample, mask));
    }
});
