//! Which batches get a [`Case`], and what comes of each.
//!
//! A cascade makes one batch a round, so cases for recent batches bound themselves and are never
//! refused. Older batches share a budget for each cascade, in which a signed statement never
//! competes with a bare question. As much again is kept for addresses that have had none of it.

mod courier;
mod hearing;
mod inquiries;
mod recall;
mod verdicts;

use std::collections::{BTreeMap, BTreeSet};

use lanternwire_evidence::{Weight, batch_of};
use lanternwire_follower::Follower;
use lanternwire_machine::{Allowance, Awake, Disk, Duration, Io, Now, Origin};
use lanternwire_protocol::{BatchId, Evidence, Hop, NodeId, Params, Round, Schedule, Verdict};

use crate::case::Case;
use crate::event::{Event, Events};
use crate::examiner::Job;
use crate::freight::Freight;
use crate::station::Station;
pub use hearing::Heard;
use recall::Recall;
use verdicts::Verdicts;

/// Cases for older batches that one cascade may open in a round, on each kind of grounds.
const BUDGET: u64 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Grounds {
    /// Somebody named the batch.
    Bare,
    /// A relay or a witness signed something about it.
    Signed,
}

pub struct Cases {
    open: BTreeMap<BatchId, Case>,
    /// Each open case, by the time of its next tick.
    due: BTreeSet<(Awake, BatchId)>,
    budgets: Allowance<(u16, Grounds)>,
    /// The addresses that have had some of those, and what is kept for others.
    served: BTreeSet<(u16, Origin)>,
    reserves: Allowance<u16>,
    /// Questions about old batches. A relay reads only so many from each server, and must never
    /// miss one that could get it reported.
    questions: Allowance<NodeId>,
    recall: Recall,
    pub verdicts: Verdicts,
    pub opened: u64,
    pub carried: u64,
    pub silences: u64,
    pub losses: u64,
}

impl Cases {
    pub fn open(params: &Params, disk: &mut dyn Disk) -> Result<Self, lanternwire_store::Error> {
        Ok(Self {
            open: BTreeMap::new(),
            due: BTreeSet::new(),
            budgets: Allowance::new(BUDGET),
            served: BTreeSet::new(),
            reserves: Allowance::new(BUDGET),
            questions: Allowance::new(Schedule::OLD_QUESTIONS),
            recall: Recall::default(),
            verdicts: Verdicts::open(params, disk)?,
            opened: 0,
            carried: 0,
            silences: 0,
            losses: 0,
        })
    }

    /// The batch's case, which is opened if the batch is recent or the budget allows. A recent one's
    /// epoch is the running one, or has only just ended.
    fn admit(
        &mut self,
        batch: BatchId,
        (grounds, asker): (Grounds, Option<Origin>),
        follower: &Follower,
        now: Now,
    ) -> Option<&mut Case> {
        if !self.open.contains_key(&batch) {
            let (roster, round) =
                (self.recall.roster_of(&batch, follower)?.clone(), follower.round(now));
            let lately = follower
                .roster(batch.epoch + 1)
                .is_some_and(|next| next.starts + Schedule::PROMPT_ROUNDS >= round);
            let recent = batch.round + Schedule::PROMPT_ROUNDS >= round
                && (lately || batch.epoch + 1 >= follower.running(round).epoch);
            if is_future(&batch, round) || !recent && !self.spend(batch.cascade, grounds, asker) {
                return None;
            }
            self.open.insert(batch, Case::new(batch, roster)?);
            self.due.insert((now.awake, batch));
            self.opened += 1;
        }
        self.open.get_mut(&batch)
    }

    fn spend(&mut self, cascade: u16, grounds: Grounds, asker: Option<Origin>) -> bool {
        let asker = asker.map(|origin| (cascade, origin));
        let may = self.budgets.take((cascade, grounds), 1)
            || asker.is_some_and(|one| !self.served.contains(&one))
                && self.reserves.take(cascade, 1);
        self.served.extend(asker.filter(|_| may));
        may
    }

    pub fn renew_budgets(&mut self) {
        self.budgets.renew();
        self.served.clear();
        self.reserves.renew();
        self.questions.renew();
        self.recall.renew();
    }

    /// The case, if its relays may be asked about it now.
    fn take_turn(&mut self, batch: &BatchId, round: Round) -> Option<&mut Case> {
        let case = self.open.get_mut(batch)?;
        if !case.is_prompt(round) {
            let relays = Hop::all().map(|hop| case.relay(hop));
            if !relays.clone().all(|id| self.questions.has_room(&id)) {
                case.postpone();
                return None;
            }
            relays.for_each(|id| self.questions.charge(id, 1));
        }
        Some(case)
    }

    /// The time until a case is due.
    pub fn wait(&self, now: Awake) -> Duration {
        self.due.first().map_or(Duration::MAX, |(due, _)| *due - now)
    }

    /// Gives the batch whose case has waited longest for its tick, which it must then be given.
    pub fn next_due(&mut self, now: Awake) -> Option<BatchId> {
        while self.wait(now).is_zero() {
            let (_, batch) = self.due.pop_first()?;
            if self.open.get(&batch).is_some_and(|case| !case.is_over()) {
                return Some(batch);
            }
            self.open.remove(&batch);
        }
        None
    }

    /// Gives a case its tick. `behind` says that the witness's own work has had to wait.
    pub fn tick(
        &mut self,
        batch: &BatchId,
        (behind, is_crowded): (bool, bool),
        freight: &mut Freight,
        station: &mut Station,
        events: &mut Events,
        io: &mut Io,
    ) {
        self.conclude(batch, station, events, io);
        let came_back = self.verdicts.has_returned(batch);
        let mut outlook = station.outlook(io.now);
        (outlook.behind, outlook.is_crowded) = (behind, is_crowded);
        let report = self.take_turn(batch, station.round).and_then(|case| {
            case.came_back = came_back;
            case.tick(&outlook, freight, io)
        });
        self.due.insert((io.now.awake + self.open[batch].until_tick(&outlook, io), *batch));
        if let Some(report) = report {
            self.silences += 1;
            station.liaison.report(report, &station.identity, io.now);
        }
        self.conclude(batch, station, events, io);
    }

    /// Adds a statement to its batch's case, opening one if need be.
    pub fn file(&mut self, evidence: &Evidence, station: &Station, now: Now) -> Option<&mut Case> {
        let case =
            self.admit(*batch_of(evidence), (Grounds::Signed, None), &station.follower, now)?;
        case.add(evidence).ok()?;
        Some(case)
    }

    /// Brings a case's verdict up to date, and acts on a new one.
    fn conclude(&mut self, batch: &BatchId, station: &Station, events: &mut Events, io: &mut Io) {
        let Some(case) = self.open.get_mut(batch) else { return };
        // Its relays may have died since, and a case that knew less would name an earlier link.
        if !std::mem::replace(&mut case.is_recalled, true)
            && let Some(verdict) = self.verdicts.get(batch, io.disk)
        {
            case.recall(&verdict, station.follower.newest());
        }
        let Some(verdict) = case.conclude(station.round) else { return };
        if let Some(conflict) = case.dossier.conflict() {
            events.push_back(Event::Conflict(conflict.clone()));
        } else if Weight::of(&verdict).is_final() {
            let traced = |sent| Event::Wanted(*batch, Job::Missing(Box::new(sent)));
            events.extend(case.lost_loops.drain(..).map(traced));
            if let Verdict::Steps(account) = &verdict {
                self.losses += 1;
                events.extend((!case.is_waived(account)).then(|| Event::Lost(account.clone())));
            }
        }
        self.record(batch, verdict, station, events, io);
    }

    fn record(
        &mut self,
        batch: &BatchId,
        verdict: Verdict,
        station: &Station,
        events: &mut Events,
        io: &mut Io,
    ) {
        events.extend(matches!(verdict, Verdict::Returned(_)).then_some(Event::Returned(*batch)));
        self.verdicts.put(batch, verdict, station.round, io.disk);
    }

    /// The batch's size, if a case or a verdict has its entry's receipt.
    pub fn packets(&self, batch: &BatchId, disk: &mut dyn Disk) -> Option<u32> {
        let open = self.open.get(batch).and_then(|case| case.dossier.packets());
        open.or_else(|| Some(self.verdicts.get(batch, disk)?.receipts().first()?.body.output.count))
    }

    pub fn len(&self) -> usize {
        self.open.len()
    }
}

/// Whether no honest clock could have reached the batch's round yet.
pub fn is_future(batch: &BatchId, round: Round) -> bool {
    batch.round > round + 2
}
