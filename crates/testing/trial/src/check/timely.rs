//! When a link between honest servers was not timely: it took over a round to serve a batch.
//!
//! Only the times that [`Record::crossings`](crate::Record::crossings) holds count, so a machine
//! that sits on a batch makes no link untimely.

use std::collections::BTreeMap;
use std::ops::Range;

use lanternwire_protocol::{Round, Schedule, Stall, Step, Verdict};

use super::Run;
use super::excuse::overlap;
use crate::{BatchKey, Cargo, Crossing, Leg, Named, Node};

/// By a link's ends, the lower first: each round that it served late, and when.
pub(super) type Delays = BTreeMap<[Node; 2], Vec<(Round, Range<u64>)>>;

fn ends(one: Node, other: Node) -> [Node; 2] {
    [one.min(other), one.max(other)]
}

impl Run<'_> {
    pub(super) fn list_delays(&self) -> Delays {
        let mut delays = Delays::new();
        for (leg, crossing) in &self.record.crossings {
            if let Some(span) = self.delay(leg, crossing) {
                delays.entry(ends(leg.from, leg.to)).or_default().push((leg.batch.round, span));
            }
        }
        delays
    }

    /// The time in which some cargo and its acknowledgement were on their way, if that is over a
    /// round.
    fn delay(&self, leg: &Leg, crossing: &Crossing) -> Option<Range<u64>> {
        let acknowledgement = match leg.cargo {
            Cargo::Batch => Some(Cargo::Receipt),
            Cargo::Slice => Some(Cargo::Delivery),
            Cargo::Answers => None,
            Cargo::Receipt | Cargo::Delivery => return None,
        };
        let out = self.underway(leg, crossing)?;
        let back = acknowledgement.and_then(|cargo| {
            let back = Leg { cargo, from: leg.to, to: leg.from, ..*leg };
            self.underway(&back, self.record.crossings.get(&back)?)
        });
        let length = |span: &Range<u64>| span.end.saturating_sub(span.start);
        let took = length(&out) + back.as_ref().map_or(0, length);
        let end = back.map_or(out.end, |back| back.end.max(out.end));
        (took > self.cast.plan.params.round_ms).then_some(out.start..end)
    }

    /// A driver that is slow by itself, or drops cargo, is no excuse. So a crossing counts only if an
    /// end's line was dropping packets or its host had no core for it, or if it was made on a line
    /// with limits.
    fn underway(&self, leg: &Leg, crossing: &Crossing) -> Option<Range<u64>> {
        let given_up = self.cast.start_of(Schedule::last_held(leg.batch.round));
        let span = crossing.handed_ms?..crossing.taken_ms.unwrap_or(given_up);
        let is_on_a_line = self.cast.plan.scenario.limits.is_some() && crossing.taken_ms.is_some();
        let is_swamped = || [leg.from, leg.to].iter().any(|end| self.was_swamped(*end, &span));
        (is_on_a_line || is_swamped()).then_some(span)
    }

    /// Whether a verdict is the exit's word on a slice whose delivery was late, but made its limit.
    /// A trace finds those packets delivered, but the crowd makes do with that word, which needs no
    /// lists. A trace's own verdict is never excused, nor is a slice that no load made late.
    pub(super) fn was_delivered_late(
        &self,
        batch: &BatchKey,
        link: &[Node],
        Named { verdict, is_untraced, .. }: &Named,
    ) -> bool {
        let (Verdict::Stalled { stall, .. }, [exit, replicas @ ..]) = (verdict, link) else {
            return false;
        };
        let limit = self.cast.start_of(Schedule::limit(batch.round, Step::DELIVERED));
        let came = |replica: &Node| {
            let leg = Leg { batch: *batch, cargo: Cargo::Delivery, from: *replica, to: *exit };
            let slice = Leg { cargo: Cargo::Slice, from: *exit, to: *replica, ..leg };
            let left = self.record.crossings.get(&slice)?.handed_ms?;
            // An exit waits at least this long, even for a mailbox that failed last time.
            let wait = self.cast.plan.params.schedule().nudge().as_millis() as u64;
            self.record.crossings.get(&leg)?.taken_ms.filter(|ms| *ms > left + wait)
        };
        let had_cause = !self.cast.plan.scenario.spikes.is_empty() || self.is_overloaded();
        *is_untraced
            && had_cause
            && matches!(**stall, Stall::Slice(..))
            && replicas.iter().filter_map(came).any(|ms| ms < limit)
    }

    /// Whether links had cause to be untimely: a spike on lines with limits, or a lack of cores.
    pub(super) fn is_overloaded(&self) -> bool {
        let scenario = &self.cast.plan.scenario;
        scenario.limits.is_some() && !scenario.spikes.is_empty() || self.starved().next().is_some()
    }

    /// Whether the link between these ends was untimely with this batch or one before it, at some
    /// time in a span. An exit's link to a newsroom is untimely only if that to two replicas is.
    pub(super) fn is_untimely(&self, link: &[Node], batch: &BatchKey, span: &Range<u64>) -> bool {
        let Some((first, others)) = link.split_first() else { return false };
        let is_late = |other: &&Node| {
            let mut delays = self.delays.get(&ends(*first, **other)).into_iter().flatten();
            delays.any(|(round, delay)| *round <= batch.round && overlap(delay, span))
        };
        others.iter().filter(is_late).count() > others.len() / 2
    }
}
