//! When a link between honest servers was not timely: it took over a round to serve a batch.
//!
//! Only the times that [`Record::crossings`](crate::Record::crossings) holds count, so a machine
//! that sits on a batch makes no link untimely. An overload excuses blame only on a link that it
//! made untimely, and only while it did.

use std::collections::BTreeMap;
use std::ops::Range;

use lanternwire_protocol::{Round, Schedule, Stall, Step, Verdict};

use super::Run;
use super::excuse::overlap;
use crate::{BatchKey, Cargo, Crossing, Leg, Named, Node};

/// By a link's ends, the lower first.
pub(super) type Delays = BTreeMap<[Node; 2], Vec<Delay>>;

/// A round that a link served late, and when.
pub(super) struct Delay {
    round: Round,
    span: Range<u64>,
    pace: Pace,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Pace {
    Timely,
    /// With no overload to account for it, so the product may have filled the line itself.
    Untimely,
    Overloaded,
}

fn ends(one: Node, other: Node) -> [Node; 2] {
    [one.min(other), one.max(other)]
}

impl Run<'_> {
    pub(super) fn list_delays(&self) -> Delays {
        let mut delays = Delays::new();
        for (leg, crossing) in &self.record.crossings {
            if let Some(span) = self.delay(leg, crossing) {
                let (link, round) = (ends(leg.from, leg.to), leg.batch.round);
                let is_overloaded = self.was_overloaded(link, round, &span);
                let pace = if is_overloaded { Pace::Overloaded } else { Pace::Untimely };
                delays.entry(link).or_default().push(Delay { round, span, pace });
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

    /// Whether, for at least half of a delay, an end had no core, or a spike filled its line or its
    /// own core.
    fn was_overloaded(&self, link: [Node; 2], round: Round, span: &Range<u64>) -> bool {
        let round_ms = self.cast.plan.params.round_ms;
        let is_spiked = self.is_spiked(&(self.cast.start_of(round)..span.start + round_ms));
        let is_loaded =
            |from: &u64| self.was_loaded(link, is_spiked, &(*from..span.end.min(from + round_ms)));
        let parts = span.clone().step_by(round_ms as usize);
        2 * parts.clone().filter(is_loaded).count() >= parts.count()
    }

    /// Whether an end had no core at some time in a span, or a spike then filled its line or its core.
    fn was_loaded(&self, link: [Node; 2], is_spiked: bool, span: &Range<u64>) -> bool {
        let is_full = |end| self.was_swamped(end, span) || self.was_busy(end, span);
        link.into_iter().any(|end| self.was_starved(end, span) || is_spiked && is_full(end))
    }

    fn is_spiked(&self, span: &Range<u64>) -> bool {
        let at = |seconds: f64| self.zero_ms + (seconds * 1000.0) as u64;
        let mut spikes = self.cast.plan.scenario.spikes.iter();
        spikes.any(|spike| overlap(&(at(spike.at_s)..at(spike.at_s + spike.for_s)), span))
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
            let taken = self.record.crossings.get(&leg)?.taken_ms.filter(|ms| *ms > left + wait)?;
            let is_spiked = self.is_spiked(&(self.cast.start_of(batch.round)..left + wait));
            self.was_loaded([*exit, *replica], is_spiked, &(left..taken)).then_some(taken)
        };
        *is_untraced
            && matches!(**stall, Stall::Slice(..))
            && replicas.iter().filter_map(came).any(|ms| ms < limit)
    }

    /// How the link between these ends served this batch and those before it, at its worst in a span.
    /// An exit's link to a newsroom is only as slow as that to two replicas.
    pub(super) fn pace(&self, link: &[Node], batch: &BatchKey, span: &Range<u64>) -> Pace {
        let Some((first, others)) = link.split_first() else { return Pace::Timely };
        let worst = |other: &Node| {
            let delays = self.delays.get(&ends(*first, *other)).into_iter().flatten();
            let delays = delays.filter(|one| one.round <= batch.round && overlap(&one.span, span));
            delays.map(|one| one.pace).max().unwrap_or(Pace::Timely)
        };
        let mut paces = Vec::from_iter(others.iter().map(worst));
        paces.sort_unstable();
        paces.into_iter().nth_back(others.len() / 2).unwrap_or(Pace::Timely)
    }
}
