//! What each role's machines did with their time.

use std::collections::BTreeSet;

use lanternwire_protocol::Round;
use serde::Serialize;

use crate::{Role, Run, Usage};

/// Each role, and what it waits for when it has nothing to do.
const ROLES: [(Role, &str); 6] = [
    (Role::Relay, "the close, or the hop before"),
    (Role::Mailbox, "slices"),
    (Role::Gateway, "phones, and the entries' responses"),
    (Role::Witness, "the next round, or its loops"),
    (Role::Authority, "the next document"),
    (Role::Phones, "slots and answers"),
];

/// Shares of the mean honest machine's time.
#[derive(Clone, Debug, Serialize)]
pub struct RoleTime {
    pub role: Role,
    /// Of one core, by all its threads.
    pub computing: f64,
    /// Its main thread was ready, and its host had no core for it.
    pub queued: f64,
    /// In calls to its disk.
    pub disk: f64,
    /// What its bytes take of its line, if it has one.
    pub sending: Option<f64>,
    pub mbit_s: f64,
    /// What those four leave. They can overlap, so it waited at least this much.
    pub waiting: f64,
    pub waits_for: &'static str,
}

impl Run<'_> {
    pub(super) fn role_times(&self, rounds: &BTreeSet<Round>) -> Vec<RoleTime> {
        let (plan, rounds) = (&self.cast.plan, Vec::from_iter(rounds.iter().copied()));
        let runs = rounds.chunk_by(|one, next| *one + 1 == *next);
        let spans = Vec::from_iter(runs.map(|run| self.span(run[0]..run[0] + run.len() as u64)));
        let time = |(role, waits_for): (Role, _)| {
            let (mut all, mut nodes, mut on_line_us) = (Usage::default(), 0, None);
            for node in plan.nodes_of(role).filter(|node| plan.is_honest(*node)) {
                let mut own = Usage::default();
                spans.iter().for_each(|span| own.merge(self.usage(node, span)));
                if let Some(mbit_s) = plan.mbit_s(node) {
                    *on_line_us.get_or_insert(0.0) += own.bytes_sent as f64 * 8.0 / mbit_s;
                }
                all.merge(own);
                nodes += 1;
            }
            let whole_us = plan.params.rounds(nodes * rounds.len() as u64).as_micros() as f64;
            let [computing, queued, disk, mbit_s] =
                [all.cpu_us, all.starved_us, all.disk_us, 8 * all.bytes_sent]
                    .map(|total| total as f64 / whole_us);
            let sending = on_line_us.map(|us| us / whole_us);
            let waiting = (1.0 - computing - queued - disk - sending.unwrap_or(0.0)).max(0.0);
            (nodes > 0).then_some(RoleTime {
                role,
                computing,
                queued,
                disk,
                sending,
                mbit_s,
                waiting,
                waits_for,
            })
        };
        ROLES.into_iter().filter_map(time).collect()
    }
}
