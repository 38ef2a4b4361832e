//! The one stall of the directory that no rule can end without allowing a fork.
//!
//! Its faults are those of the proof in `journal/vote-recovery.md`. The silent seats, the most liars and
//! one more make a quorum, and an honest seat starts both its servers afresh when it could have voted on
//! the next epoch. For that epoch's deadline and repairs alone, the seat then counts as down until the
//! liars speak.

use std::collections::BTreeMap;
use std::ops::Range;

use lanternwire_protocol::Epoch;
use lanternwire_trial::{Behaviour, Cast, FaultKind, Node, Report, Role, Run};

use crate::Simulation;

/// What is broken by the lack of a document.
const STALLS: [&str; 2] = ["epochs that ran over", "cascades that stayed closed"];

/// A witness that starts has heard from its authority within this many rounds.
const GREETING_ROUNDS: u64 = 2;

pub struct Seats {
    /// When the last of the silent seats falls silent, from time 0.
    from_s: f64,
    /// The last look under load. Liars speak again when that ends.
    looked_ms: u64,
    /// The newest epoch that an honest seat had while the liars were silent.
    newest: Epoch,
    /// When each seat was last whole: its authority had its votes and could reach its witness, so
    /// that either could stop and the other would remember.
    whole: BTreeMap<Node, u64>,
    /// For each seat and epoch, from when the seat was last whole until it was first seen to sit out.
    sat_out: BTreeMap<(Node, Epoch), Range<u64>>,
}

impl Seats {
    /// `None` unless enough seats are silent to keep a restarted one out.
    pub fn at_risk(cast: &Cast) -> Option<Self> {
        let liars = cast.plan.hostile.iter().filter(|(node, _)| node.role == Role::Authority);
        let silent = liars.filter(|(_, orders)| orders.behaviour == Behaviour::Silent);
        let from_s = silent.clone().map(|(_, orders)| orders.from_s).reduce(f64::max)?;
        let seats = cast.network().genesis().thresholds();
        let (looked_ms, newest, whole, sat_out) = Default::default();
        (silent.count() + seats.liars + 1 >= seats.quorum).then_some(Self {
            from_s,
            looked_ms,
            newest,
            whole,
            sat_out,
        })
    }
}

impl Simulation {
    pub(crate) fn watch_seats(&mut self) {
        let (plan, now_ms) = (&self.stage.cast.plan, self.now_ms());
        let time = self.time().unwrap_or_default();
        let Some(seats) = self.seats.as_mut().filter(|_| time <= plan.duration()) else { return };
        seats.looked_ms = now_ms;
        for seat in plan.nodes_of(Role::Authority).filter(|seat| plan.is_honest(*seat)) {
            let status = self.world.status(self.nodes[&seat]);
            let (Some(state), Some(epoch)) = (status["state"].as_str(), status["epoch"].as_u64())
            else {
                continue;
            };
            let is_there = |node| {
                let mut faults = plan.faults_of(node).filter(|fault| fault.covers(time));
                self.world.is_up(self.nodes[&node])
                    && !faults.any(|one| one.kind.pauses() || one.kind.parts())
            };
            // Liars may speak again in the round in which the load ends.
            let is_silence = time + plan.params.round() < plan.duration();
            if is_silence {
                seats.newest = seats.newest.max(Epoch(epoch));
            }
            let last_whole = seats.whole.entry(seat).or_insert(0);
            if state.contains("sits out") {
                seats.sat_out.entry((seat, Epoch(epoch))).or_insert(*last_whole..now_ms);
            } else if ["waiting for the next epoch", "agreeing"].contains(&state)
                && is_silence
                && servers(seat).into_iter().all(is_there)
            {
                *last_whole = now_ms;
                seats.sat_out.retain(|(other, _), _| *other != seat);
            }
        }
    }

    /// Takes that stall out of what a report lists as broken, and notes it.
    pub(crate) fn excuse_kept_out(&self, report: &mut Report) {
        STALLS.into_iter().for_each(|kind| self.excuse_stall(kind, report));
    }

    fn excuse_stall(&self, kind: &str, report: &mut Report) {
        let is_stall = |one: &String| Report::kind_of(one) == kind;
        let (Some(seats), Some(at)) = (&self.seats, report.broken.iter().position(is_stall)) else {
            return;
        };
        let left = self.read(|run| {
            let silence = run.zero_ms + (seats.from_s * 1000.0) as u64..seats.looked_ms;
            let mut record = run.record.clone();
            for ((seat, epoch), since) in &seats.sat_out {
                if let Some(out) = kept_out(run, *seat, (*epoch, seats.newest), since, &silence) {
                    record.outage(*seat, FaultKind::Partition, out.start, Some(out.end));
                }
            }
            Run::new(run.cast, &record, run.zero_ms).check().broken.into_iter().find(is_stall)
        });
        if left.as_ref() != Some(&report.broken[at]) {
            report
                .notes
                .push(format!("a silent liar kept a restarted seat out; {}", report.broken[at]));
        }
        report.broken.splice(at..=at, left);
    }
}

fn servers(seat: Node) -> [Node; 2] {
    [seat, Role::Witness.node(seat.index)]
}

/// The time for which the proof keeps a seat out, if it covers what befell that seat `since` it was whole.
fn kept_out(
    run: &Run,
    seat: Node,
    (epoch, newest): (Epoch, Epoch),
    since: &Range<u64>,
    silence: &Range<u64>,
) -> Option<Range<u64>> {
    let (cast, epochs) = (run.cast, run.record.epochs());
    let starts = |epoch| Some(epochs.get(&epoch)?.certified.directory.starts);
    let [authority, witness] = servers(seat).map(|node| {
        let outages = run.record.outages.iter();
        let stops = outages.filter(|((down, kind, _), _)| *down == node && kind.stops());
        stops.map(|((.., from_ms), back_ms)| *from_ms..*back_ms).rfind(|one| one.start <= since.end)
    });
    let (authority, witness) = (authority?, witness?);
    let greeting_ms = GREETING_ROUNDS * cast.plan.params.round_ms;
    let is_afresh = since.start <= authority.end && since.start <= witness.end + greeting_ms;
    let could_have_voted = authority.end >= cast.start_of(starts(epoch)? - 1);
    // An agreement that was interrupted may end in an epoch whose start has long passed.
    let has_waited = newest == epoch || starts(epoch + 1)? >= cast.round_at(silence.end);
    (is_afresh && could_have_voted && has_waited)
        .then(|| authority.start.max(silence.start)..silence.end)
}
