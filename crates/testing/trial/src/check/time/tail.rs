//! Why the last batches were last: what the slowest tenth met more often than batches in general.

use std::collections::BTreeMap;

use serde::Serialize;

use super::{Timed, quantile};
use crate::check::excuse::overlap;
use crate::{Node, Role, Run};

/// A batch has more work, or a longer path, if it has this many times the median one's.
const MORE: f64 = 1.25;

/// A fault counts if it falls in a batch's own round, or in the next.
const LIFE_ROUNDS: u64 = 2;

const CAUSES: [&str; 7] = [
    "a relay that cheated",
    "a relay's fault",
    "a mailbox's fault",
    "more work",
    "a slower line or machine",
    "a longer path",
    "none of these, so waiting for others",
];

/// A batch may have met several.
#[derive(Clone, Debug, Serialize)]
pub struct Cause {
    pub met: &'static str,
    pub of_slowest: f64,
    pub of_all: f64,
}

impl Run<'_> {
    pub(super) fn why_last(&self, batches: &[Timed]) -> Vec<Cause> {
        let plan = &self.cast.plan;
        let median = |of: fn(&Timed) -> f64| quantile(batches.iter().map(of), 0.5).unwrap_or(0.0);
        let (packets, distance) =
            (median(|one| one.trip.phones as f64), median(|one| one.least.distance));
        let line = |node| plan.mbit_s(node).unwrap_or(f64::INFINITY);
        let usual_line = quantile(plan.nodes_of(Role::Relay).map(line), 0.5).unwrap_or(0.0);
        // A witness is a mailbox too. Every batch goes to them all, so theirs are kept as one.
        let mut faults = BTreeMap::<Option<Node>, Vec<_>>::new();
        for (node, _, span) in self.faults().filter(|(_, kind, _)| !kind.is_of_clock()) {
            let is_mailbox = matches!(node.role, Role::Mailbox | Role::Witness);
            faults.entry((!is_mailbox).then_some(node)).or_default().push(span);
        }
        let causes = |Timed { trip, least, .. }: &Timed| {
            let (round, relays) = (trip.batch.round, || self.relays_of(&trip.batch));
            let life = self.span(round..round + LIFE_ROUNDS);
            let has_fault =
                |node| faults.get(&node).into_iter().flatten().any(|it| overlap(it, &life));
            let mut met = [
                relays().any(|node| self.record.offences.contains(&(node, round))),
                relays().map(Some).any(has_fault),
                has_fault(None),
                trip.phones as f64 > MORE * packets,
                relays().any(|node| line(node) < usual_line || self.was_starved(node, &life)),
                least.distance > MORE * distance,
                false,
            ];
            met[CAUSES.len() - 1] = !met.contains(&true);
            met
        };
        let mut all = Vec::from_iter(batches.iter().map(|one| (one.back(), causes(one))));
        all.sort_by(|one, other| other.0.unwrap_or(f64::MAX).total_cmp(&one.0.unwrap_or(f64::MAX)));
        let cause = |(place, met): (usize, _)| {
            let [of_slowest, of_all] = [all.len().div_ceil(10), all.len()].map(|first| {
                all[..first].iter().filter(|(_, met)| met[place]).count() as f64 / first as f64
            });
            Cause { met, of_slowest, of_all }
        };
        CAUSES.into_iter().enumerate().map(cause).collect()
    }
}
