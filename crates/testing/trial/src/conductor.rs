//! Decides, from the record alone, when time 0 is and when a run has settled.

use lanternwire_message::{SealedTip, period_rounds};
use lanternwire_protocol::{Epoch, HOPS, Params, Schedule};

use crate::{Backlog, Cast, Document, Record, Role, Run};

/// Time 0 may be found this many rounds after it has passed. Later, the next epoch is taken.
const LATE_START_ROUNDS: u64 = 1;

/// The settling ends when nothing has moved for this many rounds, or after the longest.
const PATIENCE_ROUNDS: u64 = 6 * Schedule::DELIVERY_ROUNDS;
const LONGEST_SETTLING_ROUNDS: u64 = 40 * Schedule::DELIVERY_ROUNDS;

/// A cheat from the run's last moment may miss one document, and its proof a second.
const MOST_DOCUMENTS_AWAITED: u64 = 3;

/// Of a limit on settling, this many rounds are kept for the last packets to land, or half of it.
const CLOSING_ROUNDS: u64 = 2 * Schedule::DELIVERY_ROUNDS;

/// How far a run has come. It only moves forward.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    borsh::BorshSerialize,
    borsh::BorshDeserialize,
)]
pub enum Phase {
    /// Waiting for a first epoch and for the phones.
    #[default]
    Starting,
    Loading,
    /// No new messages or cheating. Outboxes empty, complaints are heard, and replies are read.
    Settling,
    /// No new packets. The driver closes each machine's [`Cue`](crate::Cue).
    Closing,
    Over,
}

/// The report's note if [`Conductor::is_cut_short`].
pub const CUT_SHORT: &str = "--settle-s ended the run before it had settled";

#[derive(Debug, Default)]
pub struct Conductor {
    phase: Phase,
    zero_ms: Option<u64>,
    phase_began_ms: u64,
    /// A measure of progress, and when it last changed.
    progress: ([u64; 3], u64),
    limit_ms: Option<u64>,
    is_cut_short: bool,
}

impl Conductor {
    /// One that ends a run at most `limit_ms` after its load, whatever is left undone.
    pub fn with_limit(limit_ms: Option<u64>) -> Self {
        Self { limit_ms, ..Self::default() }
    }

    /// The longest that a run can go on after its load, if each step comes on time.
    pub fn longest_settling_ms(&self, params: &Params) -> u64 {
        let settling = document_rounds(params).max(LONGEST_SETTLING_ROUNDS + 1);
        let unlimited = (settling + 1 + LONGEST_SETTLING_ROUNDS + 1) * params.round_ms;
        self.limit_ms.map_or(unlimited, |limit| limit.min(unlimited))
    }

    /// Whether the limit ended a phase.
    pub fn is_cut_short(&self) -> bool {
        self.is_cut_short
    }

    /// Time 0, in milliseconds since 1970.
    pub fn zero_ms(&self) -> Option<u64> {
        self.zero_ms
    }

    /// Call it about once a round, with the whole record so far.
    pub fn step(&mut self, cast: &Cast, record: &Record, now_ms: u64) -> Phase {
        self.zero_ms = self.zero_ms.or_else(|| find_zero(cast, record, now_ms));
        let Some(zero_ms) = self.zero_ms else { return self.phase };
        let run = || Run::new(cast, record, zero_ms);
        let (phase, end_ms) = (self.phase, zero_ms + cast.plan.duration().as_millis() as u64);
        let next = match phase {
            Phase::Starting => Phase::Loading,
            Phase::Loading if now_ms >= end_ms => Phase::Settling,
            Phase::Settling if self.has_settled(&run(), now_ms) => Phase::Closing,
            Phase::Closing if self.has_closed(&run(), now_ms) => Phase::Over,
            Phase::Settling if self.cuts_short(cast, end_ms, now_ms) => Phase::Closing,
            Phase::Closing if self.cuts_short(cast, end_ms, now_ms) => Phase::Over,
            _ => return self.phase,
        };
        (self.phase, self.phase_began_ms, self.progress.1) = (next, now_ms, now_ms);
        next
    }

    /// Whether this phase has used up its part of the limit.
    fn cuts_short(&mut self, cast: &Cast, end_ms: u64, now_ms: u64) -> bool {
        let Some(limit_ms) = self.limit_ms else { return false };
        let closing_ms = (CLOSING_ROUNDS * cast.plan.params.round_ms).min(limit_ms / 2);
        let kept_ms = if self.phase == Phase::Settling { closing_ms } else { 0 };
        let is_due = now_ms >= end_ms + limit_ms - kept_ms;
        self.is_cut_short |= is_due;
        is_due
    }

    fn has_settled(&mut self, run: &Run, now_ms: u64) -> bool {
        let done = self.is_done(run, now_ms, |backlog| backlog.unsent);
        done && !awaits_document(run, now_ms)
    }

    fn has_closed(&mut self, run: &Run, now_ms: u64) -> bool {
        let rounds = (now_ms - self.phase_began_ms) / run.cast.plan.params.round_ms;
        let served = rounds >= Schedule::DELIVERY_ROUNDS || is_served_everywhere(run);
        self.is_done(run, now_ms, |backlog| backlog.in_flight) && served
    }

    /// Whether the load has nothing left and every confirmed message is shown, or never will be.
    fn is_done(&mut self, run: &Run, now_ms: u64, left: impl Fn(&Backlog) -> u64) -> bool {
        let plan = &run.cast.plan;
        let load = plan.nodes_of(Role::Phones).chain(plan.nodes_of(Role::Desk));
        let left: u64 = load.map(|node| run.record.backlog.get(&node).map_or(1, &left)).sum();
        let unshown = run.unshown().len() as u64;
        let confirmed = run.record.messages.values().filter(|one| one.confirmed).count() as u64;
        let progress = [run.record.shown.len() as u64, confirmed, run.record.verdicts.len() as u64];
        if progress != self.progress.0 {
            self.progress = (progress, now_ms);
        }
        let rounds_since = |then_ms: u64| now_ms.saturating_sub(then_ms) / plan.params.round_ms;
        // A tip shows no progress until its last piece is in a pool, and a phone sends one a round.
        let longest = plan.scenario.traffic.tip_bytes[1] as usize;
        let patience =
            PATIENCE_ROUNDS + SealedTip::pieces_for(longest) as u64 + period_rounds(&plan.params);
        left + unshown == 0
            || rounds_since(self.progress.1) > patience
            || rounds_since(self.phase_began_ms) > LONGEST_SETTLING_ROUNDS
    }
}

/// The start of the first epoch that places every relay, or of any later one. It must list the gateways,
/// and phones that have slept need one to have gone before.
fn find_zero(cast: &Cast, record: &Record, now_ms: u64) -> Option<u64> {
    let plan = &cast.plan;
    let (epoch, document) = record.epochs().pop_last()?;
    let directory = &document.certified.directory;
    let wanted = if epoch > Epoch(1) { 1 } else { plan.count(Role::Relay) as usize / HOPS };
    let ready = plan.nodes_of(Role::Phones).all(|node| record.backlog.contains_key(&node));
    let in_time = now_ms < cast.start_of(directory.starts + LATE_START_ROUNDS);
    let has_past = epoch > Epoch(1) || !plan.needs_an_earlier_epoch();
    let is_listed = cast.unlisted(directory).next().is_none();
    (ready && in_time && has_past && is_listed && directory.cascades.len() >= wanted)
        .then(|| cast.start_of(directory.starts))
}

/// The longest wait for the documents that follow the load.
fn document_rounds(params: &Params) -> u64 {
    (MOST_DOCUMENTS_AWAITED + 1) * params.epoch_rounds + PATIENCE_ROUNDS
}

fn awaits_document(run: &Run, now_ms: u64) -> bool {
    let (params, end) = (&run.cast.plan.params, run.last_round());
    let cheated = run.record.cheats.values().any(|cheat| cheat.harmed + cheat.offences > 0);
    let is_later = |one: &&Document| one.certified.directory.starts >= end + params.lead_rounds;
    let following = run.record.documents.values().filter(is_later);
    let draws = following.clone().filter(|one| one.is_draw()).count() as u64;
    let overdue = end + document_rounds(params);
    cheated
        && run.quorum_survives()
        && now_ms < run.cast.start_of(overdue)
        && (following.count() == 0 || draws < MOST_DOCUMENTS_AWAITED && !run.escaped().is_empty())
}

/// Whether every honest authority that is still running has served the newest document.
fn is_served_everywhere(run: &Run) -> bool {
    let plan = &run.cast.plan;
    let Some((epoch, _, digest)) = run.record.served.last() else { return true };
    (plan.nodes_of(Role::Witness).filter(|node| plan.is_honest(*node) && !plan.stays_dead(*node)))
        .all(|node| run.record.served.contains(&(*epoch, node.index, *digest)))
}
