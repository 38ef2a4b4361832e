//! Alone in its file, because it searches the process's memory. Like a server, it runs on an
//! allocator that wipes nothing, so it holds the libraries to wiping their own keys.

use lanternwire_crypto::HybridSecret;
use lanternwire_forget::scan::Sought;
use lanternwire_forget::wipe_stack;
use zeroize::Zeroizing;

const SEED: [u8; 32] = [7; 32];

/// ML-KEM's rejection secret, which lies beside the rest of its key, and the X25519 secret.
#[inline(never)]
fn halves() -> [Sought; 2] {
    let expanded = Zeroizing::new(libcrux_sha3::shake256::<96>(&SEED));
    [Sought::new(&expanded[32..64]), Sought::new(&expanded[64..])]
}

/// More copies than the search can overwrite once they are freed, among other keys that keep the
/// allocator from giving their room back to the system.
#[inline(never)]
fn keys() -> (Vec<HybridSecret>, Vec<HybridSecret>) {
    (0..100).map(|_| (HybridSecret::from_seed(SEED), HybridSecret::from_seed([8; 32]))).unzip()
}

#[test]
fn neither_half_of_a_dropped_hybrid_key_stays_in_memory() {
    let (halves, (keys, _others)) = (halves(), keys());
    let found = || {
        wipe_stack();
        halves.each_ref().map(|half| half.copies() > 0)
    };
    assert_eq!(found(), [true; 2]);
    drop(keys);
    assert_eq!(found(), [false; 2]);
}
