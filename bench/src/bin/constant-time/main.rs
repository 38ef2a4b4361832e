//! Checks that the batched X25519 doesn't leak its secrets through time, in two ways: it runs the
//! same instructions for every secret, and it takes the same time for a fixed secret as for random
//! ones. A control that leaks on purpose must fail both, or the checks themselves are broken.
//!
//! Exits 0 if all is well. It needs Linux on x86-64, and checks the fastest code that the processor
//! can run: `--features no-ifma` checks the AVX2 code on one that has AVX-512.

mod steps;
mod timing;

use std::hint::black_box;
use std::process::ExitCode;

use lanternwire_crypto::{Ephemeral, MixKey, MixSecret, Rng, Secret};
use rand::{Rng as _, SeedableRng};

/// Makes, from a secret, a call whose time must not depend on it.
type Prepare<'a> = &'a dyn Fn([u8; 32]) -> Box<dyn Fn()>;

fn main() -> ExitCode {
    if !is_x86_feature_detected!("avx2") {
        eprintln!("This processor has no AVX2, so the batched code never runs on it.");
        return ExitCode::from(2);
    }
    let rng = &mut Rng::from_os_rng();
    let mut points: [MixKey; 8] = std::array::from_fn(|_| MixSecret::generate(rng).public());
    points[7] = MixKey::default();
    let cases: [(&str, Prepare, bool); 4] = [
        ("recipient", &|secret| agree(secret, points), false),
        ("sender, ladder", &|secret| offer(secret, &points), false),
        ("sender, table", &|secret| offer(secret, &[points[0]; 64]), false),
        ("leaky control", &|secret| leak(secret, agree(secret, points)), true),
    ];
    println!("{:16} {:>12} {:>10} {:>11}", "", "instructions", "same path", "largest |t|");
    let mut passed = true;
    for (name, prepare, leaks) in cases {
        let paths = [[0; 32], [0xff; 32], rng.random()].map(|secret| steps::path(prepare, secret));
        let same = paths.iter().all(|path| *path == paths[0]);
        let t = timing::largest_t(prepare, rng);
        println!("{name:16} {:12} {same:>10} {t:11.1}", paths[0].steps);
        passed &= same != leaks && (t > timing::THRESHOLD) == leaks;
    }
    println!("{}", if passed { "passed" } else { "FAILED" });
    ExitCode::from(u8::from(!passed))
}

fn agree(secret: [u8; 32], peers: [MixKey; 8]) -> Box<dyn Fn()> {
    let secret = MixSecret::from_bytes(secret);
    Box::new(move || drop(black_box(secret.agree_all(&peers))))
}

fn offer(secret: [u8; 32], recipients: &[MixKey]) -> Box<dyn Fn()> {
    let (secret, recipients) = (Secret(secret), recipients.to_vec());
    Box::new(move || {
        let pairs: Vec<_> = recipients.iter().map(|recipient| (&secret, *recipient)).collect();
        black_box(Ephemeral::all(&pairs));
    })
}

/// Adds a few instructions for each bit that is set, as one secret branch in the ladder would.
fn leak(secret: [u8; 32], call: Box<dyn Fn()>) -> Box<dyn Fn()> {
    Box::new(move || {
        for bit in (0..256).filter(|bit| secret[bit / 8] >> (bit % 8) & 1 == 1) {
            black_box(bit);
        }
        call();
    })
}
