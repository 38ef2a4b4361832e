//! An enemy that learns to tell two kinds of trial apart, and is scored on trials it hasn't seen.
//!
//! It boosts decision stumps, so it finds a difference in any one measure, however many others are
//! noise, and adds up small differences in several.

use crate::report::Score;

/// One trial in this many is for learning.
const LEARNING: usize = 3;
const STUMPS: usize = 12;

/// What the enemy saw of one trial, and the truth.
#[derive(Clone)]
pub struct Trial {
    pub seen: Vec<f64>,
    pub truth: bool,
}

#[derive(Clone, Copy)]
struct Stump {
    measure: usize,
    above: f64,
    /// Positive if a value above the threshold speaks for `true`.
    vote: f64,
}

/// The trials to run so that `scored` are left to score.
pub fn trials_for(scored: usize) -> usize {
    (scored * LEARNING).div_ceil(LEARNING - 1)
}

/// Shares trials among networks that run at once. `sample` gets a seed and its share.
pub fn side_by_side<T: Send>(
    seed: u64,
    scored: usize,
    sample: impl Fn(u64, usize) -> Vec<T> + Sync,
) -> Vec<T> {
    const NETWORKS: u64 = 4;
    let (each, sample) = (scored.div_ceil(NETWORKS as usize), &sample);
    let part = |n| move || sample(seed.wrapping_mul(NETWORKS) ^ n, each);
    std::thread::scope(|scope| {
        let parts: Vec<_> = (0..NETWORKS).map(|n| scope.spawn(part(n))).collect();
        parts.into_iter().flat_map(|one| one.join().expect("the network ran")).collect()
    })
}

/// The share of right guesses, with both kinds of trial weighted equally.
pub fn play(trials: &[Trial]) -> Score {
    let (learning, scored) = trials.split_at(trials.len() / LEARNING);
    let stumps = learn(learning);
    let guess = |one: &Trial| stumps.iter().map(|stump| stump.say(one)).sum::<f64>() > 0.0;
    let right = |truth| {
        let those = scored.iter().filter(|one| one.truth == truth);
        Score::of(those.map(|one| guess(one) == truth)).share
    };
    Score { share: (right(true) + right(false)) / 2.0, trials: scored.len() }
}

fn learn(trials: &[Trial]) -> Vec<Stump> {
    let sorted = |measure: usize| {
        let mut order: Vec<usize> = (0..trials.len()).collect();
        order.sort_by(|a, b| trials[*a].seen[measure].total_cmp(&trials[*b].seen[measure]));
        order
    };
    let orders: Vec<_> = (0..trials[0].seen.len()).map(sorted).collect();
    // Each weight carries its trial's truth as its sign.
    let trues = trials.iter().filter(|one| one.truth).count() as f64;
    let weight = |one: &Trial| 0.5 / if one.truth { trues } else { trues - trials.len() as f64 };
    let mut weights: Vec<f64> = trials.iter().map(weight).collect();
    let mut next = || {
        let stump = best_stump(trials, &orders, &weights);
        for (weight, one) in weights.iter_mut().zip(trials) {
            *weight *= (-weight.signum() * stump.say(one)).exp();
        }
        let total: f64 = weights.iter().map(|weight| weight.abs()).sum();
        weights.iter_mut().for_each(|weight| *weight /= total);
        stump
    };
    (0..STUMPS).map(|_| next()).collect()
}

fn best_stump(trials: &[Trial], orders: &[Vec<usize>], weights: &[f64]) -> Stump {
    let (mut best, total) = ((0, f64::INFINITY, 0.0_f64), weights.iter().sum::<f64>());
    for (measure, order) in orders.iter().enumerate() {
        let mut edge = total;
        for pair in order.windows(2) {
            edge -= 2.0 * weights[pair[0]];
            let (low, high) = (trials[pair[0]].seen[measure], trials[pair[1]].seen[measure]);
            if low < high && edge.abs() > best.2.abs() {
                best = (measure, low.midpoint(high), edge);
            }
        }
    }
    Stump { measure: best.0, above: best.1, vote: best.2.clamp(-0.999, 0.999).atanh() }
}

impl Stump {
    fn say(&self, one: &Trial) -> f64 {
        if one.seen[self.measure] > self.above { self.vote } else { -self.vote }
    }
}

#[cfg(test)]
mod tests {
    use lanternwire_machine::Rng;
    use rand::{Rng as _, SeedableRng};

    use super::*;

    /// One measure of thirty is shifted, so that the best enemy is right `0.5 + shift / 2` of the time.
    fn score(shift: f64) -> f64 {
        let rng = &mut Rng::seed_from_u64(1);
        let trial = |n: usize| {
            let mut seen: Vec<f64> = (0..30).map(|_| rng.random()).collect();
            seen[17] -= shift * (n % 2) as f64;
            Trial { seen, truth: n % 2 == 1 }
        };
        play(&(0..trials_for(10_000)).map(trial).collect::<Vec<_>>()).share
    }

    #[test]
    fn the_enemy_finds_a_slight_leak_among_noise_and_none_where_there_is_none() {
        assert!(score(0.1) > 0.52);
        assert!((0.48..0.52).contains(&score(0.0)));
    }
}
