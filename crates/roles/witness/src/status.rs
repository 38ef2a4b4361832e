//! What a witness tells its operator. It holds totals, and nothing about any one packet.

use serde_json::{Value, json};

use crate::Witness;
use crate::trails::Trails;

/// Counted since this start.
#[derive(Default)]
pub struct Totals {
    pub requests: u64,
    /// Requests and complaints turned away because a queue was full.
    pub shed: u64,
    pub packets: u64,
    pub complaints: u64,
    pub examined: u64,
    pub false_evidence: u64,
    pub proofs: u64,
    pub cuts: u64,
    pub carried: u64,
    pub silences: u64,
    pub clearances: u64,
    pub rounds_behind: u64,
    pub in_touch: bool,
    pub disk_failing: bool,
}

impl Witness {
    pub(crate) fn report(&self) -> Value {
        let (totals, running) = (&self.totals, self.station.follower.running(self.round));
        json!({
            "role": "witness",
            "round": self.round,
            "epoch": running.epoch,
            "document": self.station.liaison.latest().epoch(),
            "reaches_quorum": u8::from(totals.in_touch),
            "disk_failing": u8::from(totals.disk_failing),
            "problems": Vec::from_iter(totals.disk_failing.then_some(
                "Its disk is full or failing, so a restart would lose verdicts and proofs. Free some room."
            )),
            "cascades": running.cascades.len(),
            "closed_cascades": self.closed().len(),
            "loops_sent": self.loops.sent,
            "loops_intact": self.loops.intact,
            "loops_damaged": self.loops.damaged,
            "mailbox_packets": totals.packets,
            "slices_waiting": self.backlog.waiting(),
            "lapsed_slices": self.backlog.lapsed,
            "refused_slices": self.backlog.refused,
            "thrift": self.strain.thrift(),
            "rounds_behind": totals.rounds_behind,
            "requests": totals.requests,
            "requests_waiting": self.counters.waiting(),
            "shed": totals.shed,
            "complaints": totals.complaints,
            "examined": totals.examined,
            "jobs_waiting": self.trails.iter().map(Trails::waiting).sum::<usize>(),
            "trails_fetched": self.trails.iter().map(|trails| trails.fetched).sum::<u64>(),
            "cases_open": self.cases.len(),
            "cases_opened": self.cases.opened,
            "verdicts_held": self.verdicts.len(),
            "false_evidence": totals.false_evidence,
            "proofs": totals.proofs,
            "cuts": totals.cuts,
            "carried": totals.carried,
            "silences": totals.silences,
            "clearances": totals.clearances,
            "closings": self.closures.history(),
        })
    }
}
