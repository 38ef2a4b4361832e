//! When to propose, which proposals are fresh enough to vote for, and how long to wait.
//! None of this bears on safety, which is the engine's and the tally's.

use std::collections::BTreeSet;
use std::time::Duration;

use lanternwire_machine::Now;
use lanternwire_protocol::{Digest, Params, Round, Signed};

use super::engine::{Engine, Wait, proposer};
use super::{Agreement, Stage};
use crate::authority::Keys;
use crate::clerk::Clerk;
use crate::talk::{Proposal, Step, Vote};
use crate::{Checked, Ledger};

/// A report is proposed for this many rounds after it was made. A proposal may be one older.
const FRESH_ROUNDS: u64 = 3;

/// Waits grow with each view, up to this one.
const SLOWEST_VIEW: u32 = 30;

/// What an authority knows beyond the agreement itself.
pub(crate) struct Scene<'a> {
    pub ledger: &'a Ledger,
    pub clerk: &'a Clerk,
    pub keys: &'a Keys,
    pub in_touch: &'a BTreeSet<u8>,
    pub round: Round,
    pub now: Now,
}

/// The unit of every wait: a second with the default rounds.
fn beat(params: &Params) -> Duration {
    (params.round() / 3).clamp(Duration::from_millis(100), Duration::from_secs(1))
}

impl Agreement {
    /// Queues the votes that are due. Returns a proposal to send, if it made one, and how soon
    /// to call again.
    pub fn vote(&mut self, scene: &Scene, stage: Stage) -> (Option<Proposal>, Duration) {
        let fresh = self.fresh_reports(scene).len() >= scene.ledger.roster().thresholds().quorum;
        self.quorum_since = fresh.then(|| self.quorum_since.unwrap_or(scene.now.awake));
        self.had_quorum |= fresh || !self.bases.is_empty();
        match stage {
            _ if self.decision().is_some() => {}
            Stage::Asking => {}
            Stage::Abstaining(last) => self.abstain(scene, last),
            Stage::Passing if self.is_under_way(scene) => self.abstain(scene, 0),
            Stage::Passing => {}
            Stage::Done => {
                if let Some(mut engine) = self.engine.take().or_else(|| self.start(scene)) {
                    let outcome = self.drive(&mut engine, scene);
                    for (view, step, basis) in engine.take_votes() {
                        self.cast(scene, view, step, basis);
                    }
                    self.engine = Some(engine);
                    return outcome;
                }
            }
        }
        (None, Duration::MAX)
    }

    /// Votes for nothing, which can't split a decision, and lets the views move on.
    fn abstain(&mut self, scene: &Scene, last: u32) {
        if self.tally.view() <= last {
            self.cast(scene, self.tally.view(), Step::Prevote, None);
            self.cast(scene, self.tally.view(), Step::Precommit, None);
        }
    }

    /// No clock runs until there is something to agree on.
    fn start(&self, scene @ Scene { ledger, keys, now, .. }: &Scene) -> Option<Engine> {
        let (last, me) = (ledger.roster(), keys.seat());
        let start = || Engine::start(last, me, &self.tally, self.lock(), now.awake);
        self.is_under_way(scene).then(start)
    }

    fn is_under_way(&self, scene: &Scene) -> bool {
        self.quorum_since.is_some()
            || !self.bases.is_empty()
            || self.tally.view() > 0
            || self.tally.voters(0, None).len() >= scene.ledger.roster().thresholds().some_honest
    }

    fn drive(&mut self, engine: &mut Engine, scene: &Scene) -> (Option<Proposal>, Duration) {
        engine.update(&self.tally, scene.now.awake);
        let (made, mut soonest) = self.propose(engine.view(), scene);
        let view = engine.view();
        let turn = proposer(scene.ledger.roster(), view);
        if let Some(proposal) = self.proposals.get(&turn).filter(|one| one.view == view)
            && self.is_acceptable(proposal, scene)
        {
            engine.propose(*proposal);
        }
        // A quorum of prevotes stands for a proposal that a liar kept from us.
        if let Some(Vote { view, basis: Some(basis), .. }) = self.lock() {
            engine.propose(Proposal { view, basis, prevoted: None });
        }
        for (wait, since) in engine.waits() {
            let left = (since + self.patience(wait, view, turn, scene)) - scene.now.awake;
            if left.is_zero() && engine.view() == view {
                engine.give_up(wait);
            }
            soonest = soonest.min(left);
        }
        (made, if engine.view() == view { soonest } else { Duration::ZERO })
    }

    /// In its turn, proposes its lock, or else every fresh report that is fit.
    fn propose(&mut self, view: u32, scene: &Scene) -> (Option<Proposal>, Duration) {
        let me = scene.keys.seat();
        if proposer(scene.ledger.roster(), view) != me
            || self.proposals.get(&me).is_some_and(|made| made.view >= view)
        {
            return (None, Duration::MAX);
        }
        let proposal = match (self.lock(), self.quorum_since) {
            (Some(Vote { view: prevoted, basis: Some(basis), .. }), _) if prevoted < view => {
                Proposal { view, basis, prevoted: Some(prevoted) }
            }
            (None, Some(since)) => {
                // A moment more lets in the report of one that alone holds some evidence.
                let mut reports = self.fresh_reports(scene);
                let left = (since + beat(&scene.ledger.roster().params) / 2) - scene.now.awake;
                if reports.len() < scene.in_touch.len() && !left.is_zero() {
                    return (None, left);
                }
                let fit = self.fit_seats(&reports, view, scene);
                reports.retain(|report| fit.contains(&report.seats()[0]));
                if reports.len() < scene.ledger.roster().thresholds().quorum {
                    return (None, Duration::MAX);
                }
                let checked = Checked::merge(&reports);
                let basis = checked.basis().digest();
                self.bases.insert(basis, checked);
                Proposal { view, basis, prevoted: None }
            }
            _ => return (None, Duration::MAX),
        };
        self.proposals.insert(me, proposal);
        (Some(proposal), Duration::MAX)
    }

    fn fresh_reports(&self, scene: &Scene) -> Vec<&Checked> {
        let made = |report: &Checked| report.basis().reports[0].0.body.round;
        self.reports.values().filter(|one| made(one) + FRESH_ROUNDS >= scene.round).collect()
    }

    /// Old reports would let a proposer hide the evidence and the relays that came since.
    fn is_acceptable(&self, proposal: &Proposal, scene: &Scene) -> bool {
        let slack = FRESH_ROUNDS + 1 + u64::from(proposal.view.min(SLOWEST_VIEW) / 4);
        self.bases.get(&proposal.basis).is_some_and(|checked| {
            let since = checked.basis().fresh_since(scene.ledger.roster().thresholds());
            proposal.prevoted.is_some()
                || since + slack >= scene.round
                    && self.fit_seats(&[checked], proposal.view, scene).iter().eq(checked.seats())
        })
    }

    /// Nobody waits for an authority that is out of touch, or for votes that can't matter.
    fn patience(&self, wait: Wait, view: u32, turn: u8, scene: &Scene) -> Duration {
        let beat = beat(&scene.ledger.roster().params) * (2 + view.min(SLOWEST_VIEW)) / 2;
        let previous = scene.ledger.roster().digest();
        let nothing = Vote { previous, view, step: Step::Precommit, basis: None };
        match wait {
            Wait::Proposal if !scene.in_touch.contains(&turn) => Duration::ZERO,
            Wait::Proposal => 2 * beat,
            Wait::Votes(_)
                if self.tally.count(&nothing) >= scene.ledger.roster().thresholds().quorum =>
            {
                Duration::ZERO
            }
            Wait::Votes(_) => beat,
        }
    }

    fn cast(&mut self, scene: &Scene, view: u32, step: Step, basis: Option<Digest>) {
        self.unsynced.retain(|vote| vote.body.view.saturating_add(1) >= view);
        let queued = self.unsynced.iter().any(|one| (one.body.view, one.body.step) == (view, step));
        if !queued && !self.tally.voters(view, Some(step)).contains(&scene.keys.seat()) {
            let vote = Vote { previous: scene.ledger.roster().digest(), view, step, basis };
            self.unsynced.push(Signed::new(vote, &scene.keys.identity));
        }
    }
}
