//! When one process's phones wake, and with what. It follows from the seed, whatever the network does.

use lanternwire_crypto::Rng;
use lanternwire_machine::Duration;
use rand::Rng as _;
use rand_distr::{Distribution as _, Exp1};

use crate::load::writing;
use crate::{Node, Plan};

pub struct Alarms {
    rng: Rng,
    /// From time 0.
    next_s: f64,
}

pub struct Alarm {
    /// From time 0.
    pub at: Duration,
    /// `None` for a phone that has only the genesis.
    pub asleep: Option<Duration>,
    /// From 0 to 1.
    pub key_lot: f64,
    /// The newsroom for which a tip waits.
    pub tip: Option<u32>,
    /// How long it sleeps afterwards.
    pub next_sleep: Duration,
}

impl Alarms {
    pub fn new(plan: &Plan, node: Node) -> Self {
        let mut alarms = Self { rng: plan.rng(&format!("wakes of {node}")), next_s: 0.0 };
        alarms.advance(plan);
        alarms
    }

    /// When the next is due, from time 0.
    pub fn next(&self, plan: &Plan) -> Option<Duration> {
        (self.next_s < plan.scenario.duration_s).then(|| Duration::from_secs_f64(self.next_s))
    }

    pub fn due(&mut self, plan: &Plan, time: Duration) -> Option<Alarm> {
        let at = self.next(plan).filter(|at| *at <= time)?;
        let (traffic, rng) = (&plan.scenario.traffic, &mut self.rng);
        let [least, most] = traffic.asleep_s;
        let [asleep, next_sleep] =
            [(); 2].map(|()| Duration::from_secs_f64(least * (most / least).powf(rng.random())));
        // One lot, since a phone that has never had a newsroom's card can have no tip waiting.
        let lot: f64 = rng.random();
        let is_new = lot < traffic.new_share;
        let has_tip = !is_new && lot < traffic.new_share + traffic.tip_share;
        let tip = has_tip.then(|| writing::newsroom(plan, rng));
        let (asleep, key_lot) = ((!is_new).then_some(asleep), rng.random());
        self.advance(plan);
        Some(Alarm { at, asleep, key_lot, tip, next_sleep })
    }

    /// Draws arrivals at the peak rate, and thins them to the rate of their moment.
    fn advance(&mut self, plan: &Plan) {
        let (scenario, peak) = (&plan.scenario, plan.scenario.peak_wakes());
        loop {
            let gap: f64 = Exp1.sample(&mut self.rng);
            self.next_s += gap * f64::from(plan.phone_nodes) / peak;
            let is_kept = self.rng.random::<f64>() * peak < scenario.wakes_at(self.next_s);
            if is_kept || self.next_s >= scenario.duration_s {
                return;
            }
        }
    }
}
