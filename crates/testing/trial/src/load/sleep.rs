//! When phones are put to sleep and woken.
//!
//! A sleep falls between two slots, and ends the phone's connection. A phone with no clock that
//! counted its sleep must also ask for the time.

use lanternwire_crypto::Rng;
use lanternwire_machine::Duration;
use rand::Rng as _;

use crate::{Node, Plan};

/// The share of wakings that have no clock which counted the sleep.
const UNCOUNTED: f64 = 0.1;

pub struct Sleep {
    rng: Rng,
    awake: Duration,
    slot_period: Duration,
}

impl Sleep {
    pub fn new(plan: &Plan, node: Node) -> Self {
        let awake = Duration::from_secs_f64(plan.scenario.traffic.awake_s);
        Self { rng: plan.rng(&format!("sleep of {node}")), awake, slot_period: plan.slot_period() }
    }

    /// Whether a phone is put to sleep before its next slot.
    pub fn falls(&mut self) -> bool {
        self.rng.random_bool(1.0 - (-self.slot_period.div_duration_f64(self.awake)).exp())
    }

    /// Whether a phone has lost the time in the gap between two of its slots. One that missed a
    /// slot has surely slept.
    pub fn loses_time(&mut self, gap: Duration) -> bool {
        let chance = 1.0 - (-UNCOUNTED * gap.div_duration_f64(self.awake)).exp();
        let missed_slot = gap >= 2 * self.slot_period;
        self.rng.random_bool(if missed_slot { chance.max(UNCOUNTED) } else { chance })
    }
}
