//! What a gateway shows, checked. Each signature is checked once, however many packets it covers, and
//! no try learns anything here that its own call has not shown.

use std::collections::BTreeMap;
use std::sync::Arc;

use lanternwire_evidence::{Blame, Outcome, check_acceptance, check_answered, check_verdict};
use lanternwire_protocol::packet::{Sent, answer_digest};
use lanternwire_protocol::wire::Answered;
use lanternwire_protocol::{
    Acceptance, BatchId, Bulletin, Consensus, Digest, Network, Order, Placard, Receipt, Return,
    Roster, Round, Schedule, Signed, Verdict,
};

use crate::Accepted;

/// The placards of one batch, and the bulletins of one seat, that are remembered as checked.
const REMEMBERED: usize = 4;

pub struct Checks {
    network: Network,
    /// By seat, the newest first.
    bulletins: Vec<Vec<Signed<Bulletin>>>,
    batches: BTreeMap<(Round, BatchId), Box<Checked>>,
}

#[derive(Default)]
struct Checked {
    /// Only under a round's first batch.
    order: Option<Order>,
    placards: Vec<Signed<Placard>>,
    receipt: Option<Arc<Receipted>>,
    returned: Option<Signed<Return>>,
    verdict: Option<Arc<Verdict>>,
}

/// An entry's checked receipt.
pub struct Receipted {
    pub signed: Signed<Receipt>,
    digest: Digest,
}

impl Checks {
    pub fn new(network: Network) -> Self {
        Self { network, bulletins: Vec::new(), batches: BTreeMap::new() }
    }

    /// Forgets the rounds that are long past, or that a wrong clock once gave.
    pub fn tidy(&mut self, now: Round) {
        self.batches.retain(|(round, _), _| round.0.abs_diff(now.0) <= Schedule::HOLD_ROUNDS);
    }

    fn of(&mut self, batch: BatchId) -> &mut Checked {
        self.batches.entry((batch.round, batch)).or_default()
    }

    pub(crate) fn order(&mut self, roster: &Roster, round: Round) -> Option<&Order> {
        let order = &mut self.of(roster.batch(0, round)).order;
        *order = order.take().or_else(|| Order::new(roster, round));
        order.as_ref()
    }

    /// What the first bulletins say, if they are of enough seats to include an honest one.
    pub fn bulletins(
        &mut self,
        shown: Vec<Signed<Bulletin>>,
        roster: &Roster,
    ) -> Option<Consensus> {
        let (enough, mut seats) = (roster.thresholds().some_honest, Vec::new());
        self.bulletins.resize(roster.seats.len(), Vec::new());
        for one in shown.get(..enough)? {
            let seat = roster.witnesses().position(|witness| witness == one.signer)?;
            let known = self.bulletins.get_mut(seat).filter(|_| !seats.contains(&seat))?;
            if !is_sound(known, one, || one.check().is_ok()) {
                return None;
            }
            seats.push(seat);
        }
        Some(Consensus::of(shown.into_iter().take(enough).map(|one| one.body)))
    }

    /// Whether this is the entry's word on the round that begins with the batch `first`.
    pub(crate) fn placard(
        &mut self,
        placard: &Signed<Placard>,
        first: BatchId,
        roster: &Roster,
    ) -> bool {
        placard.body.batch.first() == first
            && is_sound(&mut self.of(first).placards, placard, || roster.check(placard).is_ok())
    }

    pub fn acceptance(
        &mut self,
        sent: &Sent,
        acceptance: &Acceptance,
        roster: &Roster,
    ) -> Option<Arc<Receipted>> {
        let (Acceptance { receipt, path }, known) = (acceptance, &mut self.of(sent.batch).receipt);
        if known.as_ref().is_some_and(|known| known.signed == *receipt) {
            return known.clone().filter(|_| path.proves(&receipt.body.input, &[sent.digest(0)]));
        }
        let is_sound = receipt.body.batch == sent.batch
            && check_acceptance(roster, sent.digest(0), acceptance).is_ok();
        let receipted = || Receipted { signed: receipt.clone(), digest: receipt.digest() };
        is_sound.then(|| known.insert(Arc::new(receipted())).clone())
    }

    /// Whether this is the answer that the entry signed for the packet at `place`.
    pub(crate) fn answer(
        &mut self,
        to: &Accepted,
        place: Option<u32>,
        answered: &Answered,
    ) -> bool {
        let Answered { returned, path, answer, .. } = answered;
        let known = &mut self.of(to.sent.batch).returned;
        if Some(path.first) != place || returned.body.receipt != to.receipt.digest {
            return false;
        }
        if known.as_ref() == Some(returned) {
            return path.proves(&returned.body.answers_out, &[answer_digest(answer)]);
        }
        let acceptance = Acceptance { receipt: to.receipt.signed.clone(), path: path.clone() };
        let is_sound = check_answered(&to.roster, &acceptance, (returned, path, answer)).is_ok();
        if is_sound {
            *known = Some(returned.clone());
        }
        is_sound
    }

    /// The verdict, if it holds and is about the whole of this batch. One packet's way, or one
    /// slice's, explains nothing about the rest.
    pub fn verdict(
        &mut self,
        batch: BatchId,
        verdict: Verdict,
        roster: &Roster,
    ) -> Option<Arc<Verdict>> {
        if let Some(known) = self.of(batch).verdict.as_ref().filter(|known| ***known == verdict) {
            return Some(known.clone());
        }
        let outcome = check_verdict(&self.network, roster, &verdict).ok()?;
        let is_partial = matches!(
            outcome,
            Outcome::Delivered { .. } | Outcome::Stalled { blame: Blame::Slice { .. }, .. }
        );
        let is_sound = *outcome.batch() == batch && !is_partial;
        is_sound.then(|| self.of(batch).verdict.insert(Arc::new(verdict)).clone())
    }

    /// The same, if it says that the batch failed. A gateway that has seen it arrive owes the answer.
    pub fn failure(&mut self, of: &Accepted, verdict: Verdict) -> Option<Arc<Verdict>> {
        let verdict = self.verdict(of.sent.batch, verdict, &of.roster)?;
        let has_failed = match &*verdict {
            Verdict::Steps(account) => account.word.is_some() || !account.seen.is_empty(),
            other => !matches!(other, Verdict::Returned(_)),
        };
        has_failed.then_some(verdict)
    }
}

/// Whether a statement is among those `known`, or passes `check` and so joins them.
fn is_sound<T: Clone + PartialEq>(known: &mut Vec<T>, one: &T, check: impl Fn() -> bool) -> bool {
    if !known.contains(one) && check() {
        known.insert(0, one.clone());
        known.truncate(REMEMBERED);
    }
    known.contains(one)
}
