//! All that has been signed about one batch, and what follows from it: the step that it waits for,
//! what may be carried for it, and its verdict.
//!
//! Invariant: every statement held was signed by the relay or witness that it names. The first
//! statement for each place stays, so a dossier is bounded.

use std::collections::BTreeMap;

use lanternwire_evidence::{
    BadClaim, BadTrail, Chain, batch_of, check_evidence, receipt_conflict, voids,
};
use lanternwire_protocol::{
    Account, BatchId, Evidence, HOPS, Hop, MailboxId, Notice, Owed, Proof, Receipt, Refusal,
    Return, Roster, Round, Schedule, Signed, Silence, Step, Trail, Verdict, WayBack, Word,
};

use super::sightings::Sightings;

pub struct Dossier {
    pub batch: BatchId,
    receipts: [Option<Signed<Receipt>>; HOPS],
    returns: [Option<Signed<Return>>; HOPS],
    refusals: [Option<Signed<Refusal>>; HOPS],
    /// Without those for slices, which the exit's return repeats.
    notices: BTreeMap<(Hop, Owed), Signed<Notice>>,
    /// As many of the receipts and returns as follow from one another, from the entry's on.
    chain: Chain,
    pub sightings: Sightings,
    /// A fork, or a doubled receipt.
    conflict: Option<Evidence>,
}

impl Dossier {
    /// None if the directory has no such cascade.
    pub fn new(batch: BatchId, roster: &Roster) -> Option<Self> {
        let chain = Chain::new(roster, batch).ok()?;
        let (receipts, returns, refusals, notices, sightings, conflict) = Default::default();
        Some(Self { batch, receipts, returns, refusals, notices, chain, sightings, conflict })
    }

    /// Adds a statement, and returns whether it was new. A repeat costs no signature check.
    pub fn add(&mut self, roster: &Roster, evidence: &Evidence) -> Result<bool, BadClaim> {
        if *batch_of(evidence) != self.batch || !self.lacks(evidence) {
            return Ok(false);
        }
        check_evidence(roster, evidence)?;
        match evidence.clone() {
            Evidence::Receipt(new) => match &self.receipts[new.body.hop.index()] {
                Some(old) => self.conflict = Some(receipt_conflict(old.clone(), *new)),
                None => self.receipts[new.body.hop.index()] = Some((*new).clone()),
            },
            Evidence::Return(new) => match &self.returns[new.body.hop.index()] {
                Some(old) => {
                    let fork = Proof::ReturnFork(Box::new([old.clone(), *new]));
                    self.conflict = Some(Evidence::Proof(fork));
                }
                None => self.returns[new.body.hop.index()] = Some((*new).clone()),
            },
            Evidence::Refusal(new) => self.refusals[new.body.hop.index()] = Some(new.clone()),
            Evidence::Notice(new) => {
                self.notices.insert((new.body.hop, new.body.missing), new);
            }
            _ => {}
        }
        self.extend_chain();
        Ok(true)
    }

    /// Adds the exit's return to the chain, if it is next and comes with its deliveries. Returns
    /// whether it did. They are many, so none is checked for a batch that is back.
    pub fn add_deliveries(&mut self, back: &WayBack) -> Result<bool, BadClaim> {
        let is_next = self.next_step() == Some(Step::DELIVERED);
        let Some(returned) = back.returns.first().filter(|_| is_next) else { return Ok(false) };
        match self.chain.push_bare_return(returned.clone(), &back.deliveries) {
            Ok(()) => self.extend_chain(),
            Err(BadTrail::Foreign(forged)) => return Err(forged.into()),
            Err(_) => return Ok(false),
        }
        Ok(true)
    }

    fn extend_chain(&mut self) {
        while let Some(step) = self.chain.next_step().filter(|step| *step != Step::DELIVERED) {
            let (chain, hop) = (&mut self.chain, step.signer().index());
            let pushed = match step.is_receipt() {
                true => self.receipts[hop].clone().map(|one| chain.push_bare_receipt(one)),
                false => self.returns[hop].clone().map(|one| chain.push_bare_return(one, &[])),
            };
            if !matches!(pushed, Some(Ok(()))) {
                break;
            }
        }
    }

    /// The step that the batch waits for, unless it is back.
    pub fn next_step(&self) -> Option<Step> {
        self.chain.next_step().filter(|_| !self.is_back())
    }

    /// That step's limit.
    pub fn limit(&self) -> Option<Round> {
        self.next_step().map(|step| Schedule::limit(self.batch.round, step))
    }

    /// It takes all ten steps, so that colluders at the front can't claim that a batch came back
    /// which they never sent on.
    fn is_back(&self) -> bool {
        let is_returned = |(receipt, one): (&Signed<Receipt>, &Option<Signed<Return>>)| {
            one.as_ref().is_some_and(|one| one.body.receipt == receipt.digest())
        };
        let receipts = self.chain.receipts();
        receipts.len() == HOPS && receipts.iter().zip(&self.returns).all(is_returned)
    }

    /// The later of a hop's two steps that is held, whether or not it follows from the others.
    pub fn last_step_of(&self, hop: Hop) -> Option<Step> {
        let returned = self.returns[hop.index()].as_ref().map(|_| Step::return_of(hop));
        returned.or(self.receipt(hop).map(|_| Step::receipt_of(hop)))
    }

    fn lacks(&self, evidence: &Evidence) -> bool {
        let unforked = self.conflict.is_none();
        match evidence {
            Evidence::Receipt(new) => self.receipts[new.body.hop.index()]
                .as_ref()
                .is_none_or(|old| unforked && old.body != new.body),
            Evidence::Return(new) => {
                self.returns[new.body.hop.index()].as_ref().is_none_or(|old| {
                    unforked && old.body != new.body && old.body.shares_a_process_with(&new.body)
                })
            }
            Evidence::Refusal(new) => self.refusals[new.body.hop.index()].is_none(),
            Evidence::Notice(Signed { body, .. }) => {
                body.against().is_some() && !self.notices.contains_key(&(body.hop, body.missing))
            }
            _ => false,
        }
    }

    /// Whether this very notice or refusal is held.
    pub fn holds(&self, evidence: &Evidence) -> bool {
        match evidence {
            Evidence::Notice(one) => self.notices.values().any(|held| held == one),
            Evidence::Refusal(one) => self.refusals.iter().flatten().any(|held| held == one),
            _ => false,
        }
    }

    pub fn conflict(&self) -> Option<&Evidence> {
        self.conflict.as_ref()
    }

    pub fn receipt(&self, hop: Hop) -> Option<&Signed<Receipt>> {
        self.receipts[hop.index()].as_ref()
    }

    /// The batch's size, by the entry's receipt.
    pub fn packets(&self) -> Option<u32> {
        self.receipt(Hop::ENTRY).map(|one| one.body.output.count)
    }

    /// The slices that the exit itself signed off as failed.
    pub fn failed_slices(&self, roster: &Roster) -> impl Iterator<Item = MailboxId> {
        let failed = self.returns[Hop::EXIT.index()].iter().flat_map(|one| &one.body.failed);
        failed.take(roster.mailbox_count().into()).copied()
    }

    pub fn has_refusal(&self, hop: Hop) -> bool {
        self.refusals[hop.index()].is_some()
    }

    /// A hop's own receipt and return.
    pub fn steps_of(&self, hop: Hop) -> impl Iterator<Item = Evidence> {
        let receipt = self.receipts[hop.index()].clone().map(Box::new).map(Evidence::Receipt);
        receipt
            .into_iter()
            .chain(self.returns[hop.index()].clone().map(Box::new).map(Evidence::Return))
    }

    /// Whether anything that is held would void this report.
    pub fn voids(&self, silence: &Silence) -> bool {
        let steps = Hop::all().flat_map(|hop| self.steps_of(hop));
        steps.chain(self.words().map(Evidence::from)).any(|answer| voids(&answer, silence))
    }

    /// The best verdict that the statements support. A notice makes one only once its step
    /// `is_overdue`, since the batch goes on until then.
    pub fn verdict(&self, roster: &Roster, is_overdue: bool) -> Option<Verdict> {
        if let Some(conflict) = &self.conflict {
            return conflict.verdict();
        }
        let is_held = |lost: &Step| self.chain.next_step().is_none_or(|next| *lost <= next);
        if let Some(lost) = self.sightings.lost(roster).filter(is_held) {
            return self.account_of(lost, roster).map(|one| Verdict::Steps(Box::new(one)));
        }
        if self.is_back() {
            let pair = self.receipts[0].clone().zip(self.returns[0].clone());
            return pair.map(|pair| Verdict::Returned(Box::new(pair)));
        }
        let words = self.words().filter(|word| is_overdue || matches!(word, Word::Refusal(_)));
        self.chain.verdict_with(words)
    }

    /// All that bears on the step that the batch waits for.
    pub fn account(&self, roster: &Roster) -> Option<Account> {
        self.account_of(self.next_step()?, roster)
    }

    fn account_of(&self, missing: Step, roster: &Roster) -> Option<Account> {
        let trail = self.chain.statements().up_to(missing.previous()?);
        let word = self.words().find(|word| word.is_about(&self.batch, missing));
        let (seen, heirs) = self.sightings.of(missing, roster);
        Some(Account { trail, word, seen, heirs })
    }

    /// Refusals come first, since they give a reason.
    fn words(&self) -> impl Iterator<Item = Word> {
        let refusals = self.refusals.iter().rev().flatten().cloned().map(Word::Refusal);
        refusals.chain(self.notices.values().cloned().map(Word::Notice))
    }
}

/// A trail's receipts and returns, unchecked.
pub fn statements(trail: &Trail) -> impl Iterator<Item = Evidence> {
    let receipts = trail.receipts.iter().take(HOPS).cloned().map(Box::new).map(Evidence::Receipt);
    let returns = trail.back.returns.iter().take(HOPS).cloned().map(Box::new);
    receipts.chain(returns.map(Evidence::Return))
}
