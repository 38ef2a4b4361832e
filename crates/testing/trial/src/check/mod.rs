//! The promise checker: a pure function from a run's record to its report.
//!
//! It takes a hostile relay's word only for what that relay did. Deliveries, verdicts and
//! sanctions come from checked signatures.

mod carriage;
mod cheats;
mod cost;
mod excuse;
mod messages;
mod packets;
mod repairs;
mod rests;
mod sanctions;
mod slow;
mod spikes;
mod time;
mod timely;
mod timing;
mod trips;
mod wakes;

use std::collections::BTreeMap;
use std::time::Duration;

use lanternwire_protocol::{BatchId, Cascade, Epoch, NodeId, Round};
use serde::Serialize;

pub use carriage::{Calls, Carriage, Company, TipSlots};
pub use cheats::Caught;
pub use cost::{Cost, Cpu, Sent};
pub use messages::{MailRounds, Messages};
pub use packets::{NEVER, Packets, Sample, Waits};
pub use sanctions::{Sanction, Sanctions};
pub use slow::Slowness;
pub use spikes::Spiked;
pub use time::{Cause, Limit, PhaseTime, RoleTime, Time};
pub use timing::Timing;
pub use trips::Trip;
pub use wakes::{WakeBytes, Wakes};

use crate::{BatchKey, Cast, Document, Node, Record, Role};

/// How many cases of one broken promise a report spells out.
const EXAMPLES: usize = 5;

/// The contents of `report.json`.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    pub name: String,
    pub seed: u64,
    /// One sentence for each promise that broke. Empty if the run passed.
    pub broken: Vec<String>,
    /// What a reader should know, though it breaks no promise.
    pub notes: Vec<String>,
    /// Blame on honest links that an overload of their own ends had made untimely.
    pub untimely: Vec<String>,
    #[serde(flatten)]
    pub packets: Packets,
    #[serde(flatten)]
    pub slowness: Slowness,
    pub spike: Option<Spiked>,
    #[serde(flatten)]
    pub wakes: Wakes,
    #[serde(flatten)]
    pub carriage: Carriage,
    #[serde(flatten)]
    pub messages: Messages,
    #[serde(flatten)]
    pub sanctions: Sanctions,
    #[serde(flatten)]
    pub timing: Timing,
    #[serde(flatten)]
    pub cost: Cost,
    pub time: Option<Time>,
    /// For each epoch from the first of the run, the longest that an honest authority took.
    pub agreement_ms: Vec<u64>,
    pub counts: BTreeMap<String, u64>,
    pub series: Vec<Sample>,
}

/// A record, with all that is needed to read it.
pub struct Run<'a> {
    pub cast: &'a Cast,
    pub record: &'a Record,
    /// Time 0, in milliseconds since 1970.
    pub zero_ms: u64,
    epochs: BTreeMap<Epoch, &'a Document>,
    outages: excuse::Outages,
    delays: timely::Delays,
}

#[derive(Default)]
struct Findings {
    broken: Vec<String>,
    notes: Vec<String>,
    untimely: Vec<String>,
}

impl<'a> Run<'a> {
    pub fn new(cast: &'a Cast, record: &'a Record, zero_ms: u64) -> Self {
        let (epochs, (outages, delays)) = (record.epochs(), Default::default());
        let mut run = Self { cast, record, zero_ms, epochs, outages, delays };
        (run.outages, run.delays) = (run.list_outages(), run.list_delays());
        run
    }

    pub fn check(&self) -> Report {
        let scenario = &self.cast.plan.scenario;
        let mut findings = Findings::default();
        let series = self.series();
        let packets = self.packets(&series, &mut findings);
        let messages = self.messages(&mut findings);
        let sanctions = self.sanctions(&mut findings);
        let cost = self.cost();
        let report = Report {
            name: scenario.name.clone(),
            seed: scenario.seed,
            packets,
            slowness: self.slowness(&sanctions.expelled),
            spike: self.spiked(&series),
            wakes: self.wakes(),
            carriage: self.carriage(),
            messages,
            sanctions,
            timing: self.timing(&mut findings),
            time: self.time(&cost),
            cost,
            agreement_ms: self.agreement_ms(),
            counts: self.record.counts.clone(),
            series,
            broken: Vec::new(),
            notes: Vec::new(),
            untimely: Vec::new(),
        };
        self.crashes(&mut findings);
        self.repairs(&mut findings);
        findings.notes.extend(self.starvation());
        self.bounds(&report, &mut findings);
        let Findings { broken, notes, untimely } = findings;
        Report { broken, notes, untimely, ..report }
    }

    /// Seconds from time 0 to the start of a round.
    pub fn seconds(&self, round: Round) -> f64 {
        (self.cast.start_of(round) as f64 - self.zero_ms as f64) / 1000.0
    }

    /// The first round without new messages or new cheating.
    pub fn last_round(&self) -> Round {
        let plan = &self.cast.plan;
        self.cast
            .round_at(self.zero_ms + plan.duration().as_millis() as u64 + plan.params.round_ms - 1)
    }

    /// The load's rounds that are over before the first spike.
    fn calm_rounds(&self) -> std::ops::Range<Round> {
        let first = self.cast.plan.scenario.spikes.iter().map(|spike| spike.at_s).reduce(f64::min);
        let end = first.map(|at_s| self.cast.round_at(self.zero_ms + (at_s * 1000.0) as u64));
        self.cast.round_at(self.zero_ms)
            ..end.map_or(self.last_round(), |end| end.min(self.last_round()))
    }

    /// The document of the epoch that runs a round.
    pub fn running(&self, round: Round) -> Option<&'a Document> {
        self.epochs.values().rfind(|one| one.certified.directory.starts <= round).copied()
    }

    fn cascade(&self, batch: &BatchKey) -> Option<&'a Cascade> {
        let document = self.epochs.get(&batch.epoch)?;
        document.certified.directory.cascades.get(usize::from(batch.cascade))
    }

    pub fn relays_of(&self, batch: &BatchKey) -> impl Iterator<Item = Node> {
        self.cascade(batch).into_iter().flatten().filter_map(|relay| self.cast.node(relay.id))
    }

    fn nodes(&self, ids: &[NodeId]) -> Vec<Node> {
        ids.iter().filter_map(|id| self.cast.node(*id)).collect()
    }

    fn agreement_ms(&self) -> Vec<u64> {
        let first = self.running(self.cast.round_at(self.zero_ms));
        let first = first.map_or(Epoch(0), |one| one.certified.directory.epoch);
        let mut longest = BTreeMap::<Epoch, u64>::new();
        for ((epoch, seat), ms) in self.record.agreement_ms.range((first, 0)..) {
            if self.cast.plan.is_honest(Role::Authority.node(*seat)) {
                let held = longest.entry(*epoch).or_default();
                *held = (*held).max(*ms);
            }
        }
        longest.into_values().collect()
    }

    /// A node may refuse to start on a full or failing disk. Any other unasked end is a bug.
    fn crashes(&self, findings: &mut Findings) {
        let (plan, mut refusals, mut crashes) = (&self.cast.plan, Vec::new(), Vec::new());
        for (node, at_ms, how) in &self.record.crashes {
            let at = Duration::from_millis(at_ms.saturating_sub(self.zero_ms));
            let mut full = plan.faults_of(*node).filter(|one| one.kind.fails_disk());
            let just_before = at.saturating_sub(plan.params.round());
            let was_full = full.any(|fault| fault.covers(at) || fault.covers(just_before));
            let cases = if was_full { &mut refusals } else { &mut crashes };
            cases.push(format!("{node} at {:.1} s ({how})", at.as_secs_f64()));
        }
        findings.broke("processes that crashed", crashes);
        findings.notes.extend(list("processes that ended on a full or failing disk", refusals));
    }

    fn bounds(&self, report: &Report, findings: &mut Findings) {
        let scenario = &self.cast.plan.scenario;
        let figures = serde_json::to_value(report).unwrap_or_default();
        for (bounds, word, sign) in
            [(&scenario.at_least, "least", 1.0), (&scenario.at_most, "most", -1.0)]
        {
            for (key, bound) in bounds {
                let figure = key.split('.').fold(&figures, |value, part| &value[part]);
                let number = figure.as_f64().or(figure.as_array().map(|all| all.len() as f64));
                if !number.is_some_and(|number| (number - bound) * sign >= 0.0) {
                    let got = number.map_or("not in the report".to_owned(), |n| n.to_string());
                    let cause = format!("{key} is {got}; the scenario wants at {word} {bound}");
                    findings.broken.push(cause);
                }
            }
        }
    }
}

impl Report {
    pub fn passed(&self) -> bool {
        self.broken.is_empty()
    }

    /// What a sentence of [`Self::broken`] says before its cases.
    pub fn kind_of(broken: &str) -> &str {
        broken.split_once(':').map_or(broken, |(kind, _)| kind)
    }

    /// # Panics
    /// If a promise broke. The message lists every kind, so that a test can expect just one.
    #[track_caller]
    pub fn assert_passed(&self) {
        let kinds = Vec::from_iter(self.broken.iter().map(|one| Self::kind_of(one)));
        assert!(self.passed(), "it broke {kinds:?}: {:#?}", self.broken);
    }
}

impl Findings {
    /// Reports a broken promise, if it has any cases.
    fn broke(&mut self, what: &str, cases: impl IntoIterator<Item = String>) {
        self.broken.extend(list(what, cases));
    }
}

fn list(what: &str, cases: impl IntoIterator<Item = String>) -> Option<String> {
    let mut cases = cases.into_iter();
    let first: Vec<_> = cases.by_ref().take(EXAMPLES).collect();
    let more = match cases.count() {
        0 => String::new(),
        more => format!("; and {more} more"),
    };
    (!first.is_empty()).then(|| format!("{what}: {}{more}", first.join("; ")))
}

/// A share of nothing is whole.
fn share(part: u64, whole: u64) -> f64 {
    if whole == 0 { 1.0 } else { part as f64 / whole as f64 }
}

impl std::fmt::Display for BatchKey {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { epoch, cascade, round, part } = *self;
        BatchId { epoch, cascade, round, part, ..BatchId::default() }.fmt(f)
    }
}
