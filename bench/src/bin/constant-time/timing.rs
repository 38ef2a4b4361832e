//! Welch's t-test between a fixed secret and random ones, after dudect (Reparaz, Balasch and
//! Verbauwhede, 2017).

use std::time::Instant;

use lanternwire_crypto::Rng;
use rand::Rng as _;

use crate::Prepare;

/// Above this, the two classes differ.
pub const THRESHOLD: f64 = 4.5;
const ROUNDS: usize = 200;
const CALLS: usize = 1000;

/// The largest statistic over several cuts of the slow tail, which is mostly interrupts.
pub fn largest_t(prepare: Prepare, rng: &mut Rng) -> f64 {
    let mut samples: Vec<(f64, bool)> = Vec::with_capacity(ROUNDS * CALLS);
    for _ in 0..ROUNDS {
        // Prepared ahead and in a random order, so that neither set-up nor drift tells them apart.
        let draw = |_| {
            let (fixed, random) = rng.random();
            (fixed, prepare(if fixed { [0; 32] } else { random }))
        };
        for (fixed, call) in &(0..CALLS).map(draw).collect::<Vec<_>>() {
            let start = Instant::now();
            call();
            samples.push((start.elapsed().as_secs_f64(), *fixed));
        }
    }
    samples.sort_by(|a, b| a.0.total_cmp(&b.0));
    let cuts = [10, 25, 50, 75, 90, 99].map(|percent| &samples[..samples.len() * percent / 100]);
    cuts.map(welch).into_iter().fold(0.0, f64::max)
}

fn welch(samples: &[(f64, bool)]) -> f64 {
    let [(mean_a, error_a), (mean_b, error_b)] = [true, false].map(|class| {
        let times = || samples.iter().filter(|sample| sample.1 == class).map(|sample| sample.0);
        let count = times().count() as f64;
        let mean = times().sum::<f64>() / count;
        (mean, times().map(|time| (time - mean).powi(2)).sum::<f64>() / (count - 1.0) / count)
    });
    (mean_a - mean_b).abs() / (error_a + error_b).sqrt()
}
