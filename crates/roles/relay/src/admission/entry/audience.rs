//! The phones in one closed batch: each gets its acceptance, and then its answer or the verdict.

use lanternwire_crypto::merkle::Tree;
use lanternwire_machine::Bytes;
use lanternwire_protocol::packet::answer_len;
use lanternwire_protocol::wire::{Answered, Decline, Response};
use lanternwire_protocol::{
    Acceptance, BatchId, Digest, Receipt, Return, Round, Schedule, Signed, Step, Verdict,
};

use super::responses::{Waiter, tell};
use crate::node::Cx;

pub struct Audience {
    batch: BatchId,
    /// `None` until it has been synced.
    receipt: Option<Signed<Receipt>>,
    inputs: Tree,
    /// Open requests, each with its packet's place in the batch.
    waiting: Vec<(Waiter, usize)>,
    /// Those past their seats' credit, which get a verdict but no answer.
    standing: Vec<Waiter>,
    /// The step that the batch was last seen to lack.
    next: Option<Step>,
    ending: Option<Ending>,
    ended: Option<Round>,
}

pub enum Ending {
    /// With all five returns, the entry's first.
    Answers(Vec<Signed<Return>>, Tree, Bytes),
    Verdict(Verdict),
}

impl Audience {
    pub fn new(batch: BatchId, inputs: Tree, waiting: Vec<(Waiter, usize)>) -> Self {
        let (receipt, standing, ending, ended) = Default::default();
        Self { batch, receipt, inputs, waiting, standing, next: Step::FIRST.next(), ending, ended }
    }

    pub fn accept(&mut self, receipt: Signed<Receipt>, cx: &mut Cx) {
        self.receipt = Some(receipt);
        let waiting = std::mem::take(&mut self.waiting);
        self.join(waiting, Vec::new(), cx);
    }

    /// Whether phones are waiting, and the batch has made a step since the last call.
    pub fn has_moved(&mut self, has_step: impl Fn(Step) -> bool) -> bool {
        let before = self.next;
        while let Some(step) = self.next.filter(|step| !self.waiting.is_empty() && has_step(*step))
        {
            self.next = step.next();
        }
        self.next != before
    }

    pub fn packets(&self) -> usize {
        self.inputs.leaves().len()
    }

    pub fn place_of(&self, packet: &Digest) -> Option<usize> {
        self.inputs.leaves().binary_search(packet).ok()
    }

    /// Whether a phone may still ask for what it holds.
    pub fn is_held(&self, now: Round) -> bool {
        let round = self.batch.round;
        let collected = round + u64::from(Schedule::OVERDUE_FROM / 100);
        now <= self.ended.map_or(Schedule::last_held(round), |ended| collected.max(ended + 1))
    }

    pub fn join(&mut self, mut waiters: Vec<(Waiter, usize)>, standing: Vec<Waiter>, cx: &mut Cx) {
        if let Some(receipt) = &self.receipt {
            waiters.sort_by_key(|(_, at)| *at);
            let paths = waiters.iter().map(|&(waiter, at)| (waiter, self.inputs.path(at..at + 1)));
            let accepted =
                |path| Response::Accepted(Box::new(Acceptance { receipt: receipt.clone(), path }));
            tell(self.batch, paths, (accepted, false), cx);
        }
        self.waiting.extend(waiters);
        self.standing.extend(standing);
        self.serve(cx);
    }

    pub fn end(&mut self, ending: Ending, cx: &mut Cx) {
        (self.ending, self.ended) = (Some(ending), Some(cx.round));
        self.serve(cx);
    }

    /// Few phones ask after a batch has ended.
    pub fn fold_trees(&mut self) {
        if let Some(Ending::Answers(_, answers, _)) = &mut self.ending {
            [&mut self.inputs, answers].into_iter().for_each(Tree::fold);
        }
    }

    /// Its answers, while they are in memory. Whoever takes them must spill them.
    pub fn answers(&mut self) -> Option<&mut Bytes> {
        let Some(Ending::Answers(.., answers)) = &mut self.ending else { return None };
        Some(answers).filter(|answers| !answers.is_empty())
    }

    fn serve(&mut self, cx: &mut Cx) {
        let Some(ending) = &self.ending else { return };
        let (batch, waiting) = (self.batch, std::mem::take(&mut self.waiting));
        let standing = std::mem::take(&mut self.standing).into_iter().map(|waiter| (waiter, ()));
        match ending {
            Ending::Verdict(verdict) => {
                let waiters = waiting.into_iter().map(|(waiter, _)| (waiter, ())).chain(standing);
                tell(batch, waiters, (|()| Response::Verdict(verdict.clone()), true), cx);
            }
            Ending::Answers(returns, tree, answers) => {
                let len = answer_len(&cx.params(), 0);
                let own = |(waiter, at): (Waiter, usize)| {
                    let (spilled, part) = (&mut cx.node.spilled, ((at * len) as u64, len));
                    let answer = match answers.is_empty() {
                        true => spilled.load_part(&batch, part, cx.io.disk)?.into(),
                        false => answers.slice(at * len..(at + 1) * len),
                    };
                    Some((waiter, (answer, tree.path(at..at + 1))))
                };
                let waiters = Vec::from_iter(waiting.into_iter().filter_map(own)).into_iter();
                let status = cx.node.follower.status(cx.io.now);
                let Return { failed, answers_out, .. } = &returns[0].body;
                let is_checked = !failed.is_empty() && answers_out.count <= Answered::SMALL;
                let onward = if is_checked { &returns[1..] } else { &[] };
                let answered = |(answer, path)| {
                    let (returned, onward) = (returns[0].clone(), onward.to_vec());
                    Response::Answered(Box::new(Answered {
                        returned,
                        onward,
                        status,
                        path,
                        answer,
                    }))
                };
                tell(batch, waiters, (answered, true), cx);
                tell(batch, standing, (|()| Response::Declined(Decline::Busy, status), true), cx);
            }
        }
    }
}
