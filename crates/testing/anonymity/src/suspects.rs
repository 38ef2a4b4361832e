//! What is left of a crowd once a conversation's packets have been linked.
//!
//! A phone that was missing from any of their batches is ruled out. One that was awake in a slot
//! between two packets is less likely than one that slept, since the source might have used it.

/// The suspects, counted two ways.
#[derive(Clone, Copy, Debug, Default, serde::Serialize)]
pub struct Suspects {
    /// Those that can't be ruled out.
    pub left: f64,
    /// The size of a crowd of equally likely phones that would leave the same doubt.
    pub weighted: f64,
}

impl Suspects {
    /// Takes the slots that each phone let pass while awake, and the share of such slots that a
    /// phone with something to say uses.
    pub(crate) fn among(passed: impl Iterator<Item = u32>, pace: f64) -> Self {
        let weights = passed.map(|slots| (1.0 - pace).powi(slots as i32)).filter(|one| *one > 0.0);
        let weights: Vec<f64> = weights.collect();
        let total: f64 = weights.iter().sum();
        let entropy: f64 = weights.iter().map(|one| -one / total * (one / total).ln()).sum();
        Self { left: weights.len() as f64, weighted: entropy.exp() }
    }

    /// What this share of conversations fall short of. A mean would hide them behind the lucky ones.
    pub(crate) fn quantile(all: &[Self], share: f64) -> Self {
        let pick = |of: fn(&Self) -> f64| {
            let mut values: Vec<f64> = all.iter().map(of).collect();
            *values.select_nth_unstable_by((all.len() as f64 * share) as usize, f64::total_cmp).1
        };
        Self { left: pick(|one| one.left), weighted: pick(|one| one.weighted) }
    }
}
