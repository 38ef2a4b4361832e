//! The lines that host 0 prints while a run goes on. They come from the record so far, so a try
//! that is still being traced is neither delivered nor named yet.

use std::collections::{BTreeMap, BTreeSet};

use lanternwire_protocol::{NodeId, Round};
use lanternwire_trial::{Backlog, Histogram, Phase, Role, Run, Tries};

/// The usual time between two reports.
pub const PERIOD_MS: u64 = 10_000;

/// A round's receipts have reached the hub this many rounds after its start.
const LAG_ROUNDS: u64 = 2;

/// Running totals, by name.
type Totals = BTreeMap<String, u64>;

pub struct Progress {
    period_ms: u64,
    /// When the last report was made, and the totals then.
    last_ms: u64,
    totals: Totals,
}

impl Progress {
    pub fn every(period_ms: u64) -> Self {
        Self { period_ms, last_ms: 0, totals: Totals::new() }
    }

    /// Reports are whole rounds apart, because phones send in bursts.
    pub fn is_due(&self, round_ms: u64, zero_ms: u64, now_ms: u64) -> bool {
        let period_ms = self.period_ms.next_multiple_of(round_ms);
        let periods = |ms: u64| ms.saturating_sub(zero_ms) / period_ms;
        periods(now_ms) != periods(self.last_ms)
    }

    /// A report, if one is due.
    pub fn report(&mut self, run: &Run, phase: Phase, now_ms: u64) -> Option<String> {
        let round_ms = run.cast.plan.params.round_ms;
        if !self.is_due(round_ms, run.zero_ms, now_ms) {
            return None;
        }
        let last_ms = self.last_ms.max(run.zero_ms);
        let before = std::mem::replace(&mut self.totals, totals(run));
        let more = |name: &str| self.totals[name] - before.get(name).unwrap_or(&0);
        let rate = |name| more(name) * 1000 / (now_ms - last_ms);
        self.last_ms = now_ms;

        let round = run.cast.round_at(now_ms) - LAG_ROUNDS;
        let counts = run.record.counts.keys().filter(|name| more(name) > 0);
        let counts = Vec::from_iter(counts.map(|name| format!("{name} +{}", more(name))));
        let mut lines = vec![
            format!(
                "{:>5} s  {:<8}  {} calls, {} offered and {} confirmed a second; {}",
                (now_ms - run.zero_ms) / 1000,
                format!("{phase:?}").to_lowercase(),
                rate("calls"),
                rate("offered"),
                rate("confirmed"),
                waits(run, round - self.period_ms.div_ceil(round_ms), round),
            ),
            format!(
                "tries     +{} accepted, +{} delivered, +{} named; in all, {} wrongly named and {} \
                 without an outcome",
                more("accepted"),
                more("delivered"),
                more("named"),
                run.wrongly_named_so_far(),
                self.totals["accepted"].saturating_sub(
                    self.totals["delivered"] + self.totals["named"] + self.totals["abandoned"]
                ),
            ),
        ];
        lines.extend(network(run, round));
        lines.extend((!counts.is_empty()).then(|| format!("counts    {}", counts.join("; "))));
        lines.extend(trouble(run, last_ms));
        lines.extend((phase > Phase::Loading).then(|| left(run)));
        Some(lines.join("\n         "))
    }
}

fn totals(Run { record, .. }: &Run) -> Totals {
    let tries = |part: fn(&Tries) -> u64| record.batches.values().map(part).sum();
    let own = [
        ("offered", record.slots.values().map(|slots| slots.offered).sum()),
        ("confirmed", record.slots.values().map(|slots| slots.confirmed).sum()),
        ("calls", record.calls.values().sum()),
        ("accepted", tries(|tries| tries.accepted)),
        ("abandoned", tries(|tries| tries.abandoned)),
        ("delivered", tries(|tries| tries.delivered)),
        ("named", record.verdicts.values().map(|named| named.tries).sum()),
    ];
    record.counts.clone().into_iter().chain(own.map(|(name, sum)| (name.to_owned(), sum))).collect()
}

/// The waits of the packets whose slots fell in some rounds.
fn waits(run: &Run, from: Round, to: Round) -> String {
    let (mut waits, mut offered) = (Histogram::default(), 0);
    for (_, slots) in run.record.slots.range(from..to) {
        waits.merge(&slots.waits);
        offered += slots.offered;
    }
    let round_ms = run.cast.plan.params.round_ms as f64;
    let [p50, p99] = [0.5, 0.99].map(|share| match waits.quantile(share, offered) {
        Some(ms) => format!("{:.2}", f64::from(ms) / round_ms),
        None => "unknown".to_owned(),
    });
    format!("waits in rounds: p50 {p50}, p99 {p99}")
}

/// The cascades of a round, and the sanctions in the newest document.
fn network(run: &Run, round: Round) -> Option<String> {
    let Run { cast, record, .. } = run;
    let (epoch, newest) = record.epochs().pop_last()?;
    let used = record.batches.keys().filter(|batch| batch.round == round);
    let used = used.map(|batch| batch.cascade).collect::<BTreeSet<_>>().len();
    let cascades = run.running(round).unwrap_or(newest).certified.directory.cascades.len();
    let tally = |ids: &BTreeSet<NodeId>| {
        let nodes = ids.iter().filter_map(|id| cast.node(*id));
        format!("{} ({} honest)", ids.len(), nodes.filter(|one| cast.plan.is_honest(*one)).count())
    };
    Some(format!(
        "network   {used} of {cascades} cascades used; document {epoch}: expelled {}, suspended \
         {}, links cut {}; {} messages shown",
        tally(&newest.expelled),
        tally(&newest.suspended),
        newest.cuts.len(),
        record.shown.len(),
    ))
}

/// Crashes, and the node that has lately waited longest for a core.
fn trouble(Run { cast, record, .. }: &Run, since_ms: u64) -> Option<String> {
    let lately = |node| record.usage.range((node, since_ms / 1000)..=(node, u64::MAX));
    let ((node, _), worst) =
        cast.plan.nodes().flat_map(lately).max_by_key(|(_, used)| used.starved_us)?;
    Some(format!(
        "hosts     {} crashes in all; {node} waited longest for a core, {} ms in one second",
        record.crashes.len(),
        worst.starved_us / 1000,
    ))
}

/// What the end of the run is waiting for.
fn left(run: &Run) -> String {
    let is_load = |role| matches!(role, Role::Phones | Role::Desk);
    let sum = |part: fn(&Backlog) -> u64| -> u64 {
        let load = run.record.backlog.iter().filter(|(node, _)| is_load(node.role));
        load.map(|(_, backlog)| part(backlog)).sum()
    };
    format!(
        "left      {} messages and complaints unsent, {} messages unshown, {} packets and \
         inquiries in flight, {} cheats unpunished",
        sum(|backlog| backlog.unsent),
        run.unshown().len(),
        sum(|backlog| backlog.in_flight),
        run.escaped().len(),
    )
}
