//! What this relay was doing while one of its links took long over a step.
//!
//! A late link has had a whole round. If both ends are honest, one of them spent most of that paused,
//! hindered, at work or moving the cargo. So an end that stood idle is not the cause, whatever ails it.

use std::collections::BTreeMap;

use lanternwire_machine::{Duration, NodeId, Steady};
use lanternwire_protocol::Epoch;

/// A round's time is kept in this many parts.
const TICKS: u32 = 16;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Spent {
    Paused,
    Hindered,
    Working(Epoch),
    Sending(NodeId),
    Receiving(NodeId),
}

/// The time, and a round's length.
pub type When = (Steady, Duration);

#[derive(Default)]
pub struct Waits {
    /// Its line is full or cut, so it can't tell what was waiting to cross.
    pub is_line_blocked: bool,
    /// Its line has just broken for a moment, unless the witnesses' lines did.
    pub has_blinked: bool,
    /// The last round's time, by the tick in which each stretch ended.
    spent: BTreeMap<(u128, Spent), Duration>,
    /// When each thing that is going on was last seen to.
    going: BTreeMap<Spent, Steady>,
    /// By neighbour.
    waits: BTreeMap<NodeId, Wait>,
}

/// A link's long waits, with no gap of over a round.
#[derive(Default)]
struct Wait {
    last: Steady,
    busy: Duration,
    idle: Duration,
}

impl Waits {
    pub fn add(&mut self, what: Spent, time: Duration, when: When) {
        if !time.is_zero() {
            *self.spent.entry((tick(when), what)).or_default() += time;
        }
    }

    /// Counts the time since this was last seen to go on, unless it has stood still for half a round.
    pub fn follow(&mut self, what: Spent, goes_on: bool, when @ (now, round): When) {
        let last = if goes_on { self.going.insert(what, now) } else { self.going.remove(&what) };
        let time = last.map(|last| now - last).filter(|time| *time <= round / 2);
        self.add(what, time.unwrap_or_default(), when);
    }

    pub fn forget_old(&mut self, when @ (now, round): When) {
        let first = tick(when).saturating_sub(TICKS.into());
        self.spent.retain(|(ended, _), _| *ended >= first);
        self.going.retain(|_, last| now - *last <= round);
        self.waits.retain(|_, wait| now - wait.last <= round);
    }

    /// Whether half of the last round went to its own trouble or work, or to its link with this neighbour.
    pub fn is_busy(&self, with: Option<NodeId>, round: Duration) -> bool {
        let [mut paused, mut hindered, mut active] = [Duration::ZERO; 3];
        for ((_, what), time) in &self.spent {
            match what {
                Spent::Paused => paused += *time,
                Spent::Hindered => hindered += *time,
                Spent::Sending(peer) | Spent::Receiving(peer) if with != Some(*peer) => {}
                _ => active += *time,
            }
        }
        // Work that was hindered is in both.
        self.is_line_blocked || paused + hindered.max(active) >= round / 2
    }

    /// Notes that its link with a neighbour has long owed a step, by either's word.
    pub fn wait(&mut self, with: NodeId, (now, round): When) {
        let is_busy = self.is_busy(Some(with), round);
        let first = Wait { last: now, busy: round * u32::from(is_busy), ..Wait::default() };
        let Wait { last, busy, idle } = self.waits.entry(with).or_insert(first);
        *(if is_busy { busy } else { idle }) += now - std::mem::replace(last, now);
    }

    /// If it has just had a long wait on this neighbour, whether it was busy for most of it. It learns of
    /// a pause or a break only afterwards, so the last round weighs twice.
    pub fn was_busy(&self, with: NodeId, round: Duration) -> Option<bool> {
        self.waits.get(&with).map(|wait| {
            wait.idle
                < wait.busy + round * u32::from(self.has_blinked || self.is_busy(Some(with), round))
        })
    }
}

fn tick((now, round): When) -> u128 {
    now.0.as_micros() / (round / TICKS).as_micros()
}
