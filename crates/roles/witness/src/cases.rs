//! Which batches get a [`Case`], and what comes of each.
//!
//! A cascade makes one batch a round, so cases for recent batches bound themselves and are never
//! refused. Older batches share a budget for each cascade, in which a signed statement never
//! competes with a bare question.

use std::collections::{BTreeMap, BTreeSet};

use lanternwire_evidence::batch_of;
use lanternwire_follower::Follower;
use lanternwire_machine::{Awake, Bytes, Duration, Io, Now};
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{BatchId, Evidence, Hop, NodeId, Round, Verdict};

use crate::Witness;
use crate::case::{Case, News};
use crate::trails::Job;

/// A batch is recent for this many rounds, if its epoch is the running one or the one before.
const RECENT_ROUNDS: u64 = 24;
/// Cases for older batches that one cascade may open in a round, on each kind of grounds.
const BUDGET: u8 = 4;
/// Cases for old batches wait while a relay has had this many questions in a round. A relay reads
/// only so many from each server, and must never miss one that could get it reported.
const QUESTIONS: u32 = 128;
/// Cases that get their tick in one poll.
const TICKS_A_POLL: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Grounds {
    /// Somebody named the batch.
    Bare,
    /// A relay or a witness signed something about it.
    Signed,
}

#[derive(Default)]
pub struct Cases {
    open: BTreeMap<BatchId, Case>,
    /// Each open case, by the time of its next tick.
    due: BTreeSet<(Awake, BatchId)>,
    spent: BTreeMap<(u16, Grounds), u8>,
    asked: BTreeMap<NodeId, u32>,
    pub opened: u64,
}

impl Cases {
    pub fn get(&mut self, batch: &BatchId) -> Option<&mut Case> {
        self.open.get_mut(batch)
    }

    /// The batch's case, which is opened if the budget allows.
    pub fn admit(
        &mut self,
        batch: BatchId,
        grounds: Grounds,
        follower: &Follower,
        now: Now,
    ) -> Option<&mut Case> {
        if !self.open.contains_key(&batch) {
            let (roster, round) = (follower.roster_of(&batch)?, follower.round(now));
            let lately = follower
                .roster(batch.epoch + 1)
                .is_some_and(|next| next.starts + RECENT_ROUNDS >= round);
            let recent = batch.round + RECENT_ROUNDS >= round
                && (lately || batch.epoch + 1 >= follower.running(round).epoch);
            if is_future(&batch, round) {
                return None;
            }
            if !recent {
                let spent = self.spent.entry((batch.cascade, grounds)).or_default();
                *spent = Some(*spent + 1).filter(|spent| *spent <= BUDGET)?;
            }
            self.open.insert(batch, Case::new(batch, roster.clone()));
            self.due.insert((now.awake, batch));
            self.opened += 1;
        }
        self.open.get_mut(&batch)
    }

    pub fn renew_budgets(&mut self) {
        self.spent.clear();
        self.asked.clear();
    }

    /// The case, if its relays may be asked about it now.
    fn take_turn(&mut self, batch: &BatchId, round: Round) -> Option<&mut Case> {
        let case = self.open.get_mut(batch)?;
        if !case.is_prompt(round) {
            let relays = Hop::all().map(|hop| case.relay(hop));
            if relays.clone().any(|id| self.asked.get(&id).is_some_and(|asked| *asked >= QUESTIONS))
            {
                case.postpone();
                return None;
            }
            relays.for_each(|id| *self.asked.entry(id).or_default() += 1);
        }
        Some(case)
    }

    /// The time until a case is due.
    pub fn wait(&self, now: Awake) -> Duration {
        self.due.first().map_or(Duration::MAX, |(due, _)| *due - now)
    }

    /// Gives the batch whose case has waited longest for its tick, and sets its next.
    fn next_due(&mut self, now: Awake) -> Option<BatchId> {
        while self.wait(now).is_zero() {
            let (_, batch) = self.due.pop_first()?;
            match self.open.get(&batch).filter(|case| !case.is_over()) {
                Some(case) => {
                    self.due.insert((now + case.tick_length(), batch));
                    return Some(batch);
                }
                None => drop(self.open.remove(&batch)),
            }
        }
        None
    }

    pub fn len(&self) -> usize {
        self.open.len()
    }
}

/// Whether no honest clock could have reached the batch's round yet.
pub fn is_future(batch: &BatchId, round: Round) -> bool {
    batch.round > round + 2
}

impl Witness {
    /// Gives cases that are due their ticks. Returns the time until the next one is.
    pub(crate) fn pursue(&mut self, io: &mut Io) -> Duration {
        let behind = self.is_behind(io);
        for _ in 0..TICKS_A_POLL {
            let Some(batch) = self.cases.next_due(io.now.awake) else { break };
            let Some(case) = self.cases.take_turn(&batch, self.round) else { continue };
            case.came_back = self.verdicts.has_returned(&batch);
            let mut outlook = self.station.outlook(io.now);
            outlook.behind = behind;
            for news in case.tick(&outlook, &mut self.freight, io) {
                self.pass_on(news, io);
            }
            self.conclude(&batch, io);
        }
        self.cases.wait(io.now.awake)
    }

    fn pass_on(&mut self, news: News, io: &mut Io) {
        match news {
            News::Silence(report) => {
                self.totals.silences += 1;
                let report = Evidence::Silence(report);
                self.station.follower.tell_witnesses(&Message::Evidence(report.clone()), io);
                self.file(&report, io);
                self.station.liaison.submit(report);
            }
            News::Clearance(answer) => {
                self.totals.clearances += 1;
                self.station.liaison.submit(answer);
            }
        }
    }

    /// Adds a checked statement to its batch's case, opening one if need be.
    pub(crate) fn file(&mut self, evidence: &Evidence, io: &mut Io) -> Option<&mut Case> {
        let batch = *batch_of(evidence);
        let case = self.cases.admit(batch, Grounds::Signed, &self.station.follower, io.now)?;
        case.add(evidence).ok()?;
        Some(case)
    }

    /// Brings a case's verdict up to date, and acts on a new one.
    pub(crate) fn conclude(&mut self, batch: &BatchId, io: &mut Io) {
        let Some(case) = self.cases.get(batch) else { return };
        let Some(verdict) = case.conclude(self.station.follower.network()) else { return };
        if let Some(conflict) = case.dossier.conflict().cloned() {
            self.weigh(conflict, io);
        } else if let Verdict::Returned(_) = verdict {
            for sent in std::mem::take(&mut case.lost_loops) {
                self.want_trail(*batch, Job::Loop(Box::new(sent), Bytes::new()), io);
            }
        }
        self.record(batch, verdict, io);
    }

    pub(crate) fn record(&mut self, batch: &BatchId, verdict: Verdict, io: &mut Io) {
        if let Verdict::Returned(_) = verdict {
            self.closures.returned(batch);
        }
        self.verdicts.put(batch, verdict, self.round, io.disk);
    }
}
