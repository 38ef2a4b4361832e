//! What this relay was doing while one of its links took long over a step.
//!
//! A late link has had a whole round. If both ends are honest, one of them spent most of that paused,
//! hindered, at work or moving the cargo. So an end that stood idle is not the cause, whatever ails it.

use std::collections::BTreeMap;

use lanternwire_machine::{Duration, NodeId, Now, Steady};
use lanternwire_protocol::Epoch;

use crate::node::Cx;

/// A round's time is kept in this many parts.
const TICKS: u32 = 16;
/// On a link that is always slow, older waits outweigh no more rounds of a new one than this.
const MOST_LEAD: u32 = 3;
/// The idle rounds that a short break explains: its own, and those in which TCP backs off.
const BLINK_ROUNDS: u32 = 2;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Spent {
    Paused,
    Hindered,
    Working(Epoch),
    Sending(NodeId),
    Receiving(NodeId),
}

#[derive(Default)]
pub struct Waits {
    polled: Now,
    round: Duration,
    /// Its line is full or cut, so it can't tell what was waiting to cross.
    is_line_blocked: bool,
    /// Its line has just broken for a moment, unless the witnesses' lines did.
    has_blinked: bool,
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
    pub fn poll(&mut self, is_line_blocked: bool, has_blinked: bool, cx: &Cx) {
        let (now, round) = (cx.io.now, cx.node.follower.network().round());
        let (last, first) =
            (std::mem::replace(&mut self.polled, now), tick(cx).saturating_sub(TICKS.into()));
        (self.round, self.is_line_blocked, self.has_blinked) =
            (round, is_line_blocked, has_blinked);
        self.spent.retain(|(ended, _), _| *ended >= first);
        self.going.retain(|_, last| now.steady - *last <= round);
        self.waits.retain(|_, wait| now.steady - wait.last <= round);
        // What one break has explained must not count against the next, if the wait goes on.
        for Wait { busy, idle, .. } in self.waits.values_mut().filter(|_| has_blinked) {
            if *idle < *busy + round * BLINK_ROUNDS {
                *idle = (*idle).min(*busy);
            }
        }
        self.add(
            Spent::Paused,
            (now.steady - last.steady).saturating_sub(now.awake - last.awake),
            cx,
        );
        self.add(Spent::Hindered, now.hindered.saturating_sub(last.hindered), cx);
    }

    fn add(&mut self, what: Spent, time: Duration, cx: &Cx) {
        if !time.is_zero() {
            *self.spent.entry((tick(cx), what)).or_default() += time;
        }
    }

    /// Counts the time since this was last seen to go on, unless it has stood still for half a round.
    pub fn follow(&mut self, what: Spent, goes_on: bool, cx: &Cx) {
        let now = cx.io.now.steady;
        let last = if goes_on { self.going.insert(what, now) } else { self.going.remove(&what) };
        let time = last.map(|last| now - last).filter(|time| *time <= self.round / 2);
        self.add(what, time.unwrap_or_default(), cx);
    }

    /// Whether half of the last round went to its own trouble or work, or to its link with this neighbour.
    pub fn is_busy(&self, with: Option<NodeId>) -> bool {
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
        self.is_line_blocked || paused + hindered.max(active) >= self.round / 2
    }

    /// Notes that its link with a neighbour has long owed a step, by either's word.
    pub fn wait(&mut self, with: NodeId, now: Steady) {
        let (is_busy, lead) = (self.is_busy(Some(with)), self.round * MOST_LEAD);
        let first = Wait { last: now, busy: self.round * u32::from(is_busy), ..Wait::default() };
        let Wait { last, busy, idle } = self.waits.entry(with).or_insert(first);
        let (this, other) = if is_busy { (busy, idle) } else { (idle, busy) };
        *this = (*this + (now - std::mem::replace(last, now))).min(*other + lead);
    }

    /// If it has just had a long wait on this neighbour, whether it was busy for most of it. It learns of
    /// a pause or a break only afterwards, so the last round weighs twice.
    pub fn was_busy(&self, with: NodeId) -> Option<bool> {
        let wait = self.waits.get(&with)?;
        let rounds = if self.has_blinked { BLINK_ROUNDS } else { self.is_busy(Some(with)).into() };
        Some(wait.idle < wait.busy + self.round * rounds)
    }
}

fn tick(cx: &Cx) -> u128 {
    cx.io.now.steady.0.as_micros() / (cx.node.follower.network().round() / TICKS).as_micros()
}
