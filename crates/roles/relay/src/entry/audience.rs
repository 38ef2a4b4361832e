//! The phones in one closed batch: each gets its acceptance, and then its answer or the verdict.

use lanternwire_crypto::merkle::Tree;
use lanternwire_machine::Bytes;
use lanternwire_protocol::wire::{Answered, Response, Status};
use lanternwire_protocol::{
    Acceptance, Digest, Offer, Placard, Receipt, Return, Says, Signed, Verdict,
};

use super::responses::{Outbox, Waiter};

pub struct Audience {
    receipt: Signed<Receipt>,
    inputs: Tree,
    /// Open requests, each with its packet's place in the batch.
    waiting: Vec<(Waiter, usize)>,
    ending: Option<Ending>,
    /// Whether its phones have been told that it is stalling.
    pub doubted: bool,
    /// The last terms that they were told since it closed.
    pub offer: Option<Offer>,
}

pub enum Ending {
    /// With the entry's return.
    Answers(Box<Signed<Return>>, Tree, Bytes),
    Verdict(Verdict),
}

impl Audience {
    pub fn new(receipt: Signed<Receipt>, inputs: Tree) -> Self {
        Self { receipt, inputs, waiting: Vec::new(), ending: None, doubted: false, offer: None }
    }

    pub fn place_of(&self, packet: &Digest) -> Option<usize> {
        self.inputs.leaves().binary_search(packet).ok()
    }

    pub fn join(&mut self, waiters: Vec<(Waiter, usize)>, status: Status, out: &mut Outbox) {
        let paths = waiters.iter().map(|&(waiter, at)| (waiter, self.inputs.path(at..at + 1)));
        let accepted =
            |path| Response::Accepted(Box::new(Acceptance { receipt: self.receipt.clone(), path }));
        out.each(paths, accepted, false);
        self.waiting.extend(waiters);
        self.serve(status, out);
    }

    pub fn show(&mut self, placard: Signed<Placard>, out: &mut Outbox) {
        match placard.body.says {
            Says::Open(offer) => self.offer = Some(offer),
            Says::Closed | Says::Stalling => self.doubted = true,
        }
        let waiters = self.waiting.iter().map(|(waiter, _)| *waiter);
        out.all(waiters, &Response::Placard(Box::new(placard)), false);
    }

    pub fn end(&mut self, ending: Ending, status: Status, out: &mut Outbox) {
        self.ending = Some(ending);
        self.serve(status, out);
    }

    fn serve(&mut self, status: Status, out: &mut Outbox) {
        let Some(ending) = &self.ending else { return };
        let waiting = std::mem::take(&mut self.waiting).into_iter();
        match ending {
            Ending::Verdict(verdict) => out.all(
                waiting.map(|(waiter, _)| waiter),
                &Response::Verdict(verdict.clone()),
                true,
            ),
            Ending::Answers(returned, tree, answers) => {
                let len = answers.len() / tree.leaves().len().max(1);
                let own = |at| (tree.path(at..at + 1), answers.slice(at * len..(at + 1) * len));
                let answered = |(path, answer)| {
                    let returned = Signed::clone(returned);
                    Response::Answered(Box::new(Answered { returned, status, path, answer }))
                };
                out.each(waiting.map(|(waiter, at)| (waiter, own(at))), answered, true);
            }
        }
    }
}
