//! A batch's verdict as its chain of steps, and which of two verdicts stands.
//! See "Verdicts" in `docs/spec/statements.md`.

use std::cmp::Reverse;
use std::ops::RangeInclusive;

use lanternwire_protocol::{
    Account, BatchId, Delivery, HOPS, Receipt, Return, Roster, Seen, Signed, Step, Trail, Verdict,
    Word,
};

use crate::fact::link_of;
use crate::judge::require;
use crate::verdict::check_reports;
use crate::{BadClaim, BadTrail, Chain, Outcome};

impl Chain {
    /// The step that the batch waits for, unless it is back.
    pub fn next_step(&self) -> Option<Step> {
        self.trail.next_step()
    }

    /// Adds the next hop's receipt to a chain that has no lists.
    pub fn push_bare_receipt(&mut self, receipt: Signed<Receipt>) -> Result<(), BadTrail> {
        self.push(receipt, None, None)
    }

    /// Adds the next return to a chain that has no lists. Only the exit's has `deliveries`.
    pub fn push_bare_return(
        &mut self,
        returned: Signed<Return>,
        deliveries: &[Signed<Delivery>],
    ) -> Result<(), BadTrail> {
        let start = self.trail.back.returns.is_empty().then(|| (deliveries.to_vec(), None));
        self.push_back(returned, start, None)
    }

    /// Adds those of some steps that follow from a chain with no lists, and sets those that it has
    /// against its own. It fails with [`BadTrail::Gap`] at the first that it can't place yet.
    pub fn take_steps(&mut self, Trail { receipts, back, .. }: Trail) -> Result<(), BadTrail> {
        for receipt in receipts.into_iter().take(HOPS) {
            match self.receipt(receipt.body.hop) {
                Some(_) => self.compare_receipt(&receipt)?,
                None => self.push_bare_receipt(receipt)?,
            }
        }
        for returned in back.returns.into_iter().take(HOPS) {
            let step = Step::return_of(returned.body.hop);
            let lacks_deliveries = step == Step::DELIVERED
                && returned.body.onward != Delivery::digest_all(&back.deliveries);
            match self.returned(returned.body.hop) {
                Some(_) => self.compare_return(&returned)?,
                None if self.next_step() != Some(step) || lacks_deliveries => {
                    return Err(BadTrail::Gap);
                }
                None => self.push_bare_return(returned, &back.deliveries)?,
            }
        }
        Ok(())
    }

    /// Those of these steps that it has, without lists. The exit's return has its deliveries.
    pub fn steps(&self, wanted: RangeInclusive<Step>) -> Trail {
        let mut steps = self.statements();
        steps.receipts.retain(|one| wanted.contains(&Step::receipt_of(one.body.hop)));
        steps.back.returns.retain(|one| wanted.contains(&Step::return_of(one.body.hop)));
        steps.back.deliveries.retain(|_| wanted.contains(&Step::DELIVERED));
        steps
    }

    /// The trail without its lists.
    pub fn statements(&self) -> Trail {
        self.trail.without_lists()
    }

    pub fn without_lists(&self) -> Self {
        Self { roster: self.roster.clone(), trail: self.statements(), ..*self }
    }

    /// The verdict that this chain makes with the first of some checked `words` that is about its
    /// next step. A batch that has yet to reach its mailboxes has none without such a word.
    pub fn verdict_with(&self, words: impl IntoIterator<Item = Word>) -> Option<Verdict> {
        let Some(next) = self.next_step() else { return self.verdict() };
        let word = words.into_iter().find(|word| word.is_about(self.batch(), next));
        (word.is_some() || next > Step::DELIVERED).then(|| {
            let (trail, seen, heirs) = (self.statements(), Vec::new(), Vec::new());
            Verdict::Steps(Box::new(Account { trail, word, seen, heirs }))
        })
    }
}

pub(crate) fn check_steps(
    roster: &Roster,
    Account { trail, word, seen, heirs }: &Account,
) -> Result<Outcome, BadClaim> {
    let (batch, next) = (trail.batch, trail.next_step().ok_or(BadClaim::Unrelated)?);
    require(trail.lists.is_empty() && trail.back.lists.is_empty(), BadClaim::Unrelated)?;
    require(trail.back.deliveries.is_empty() || next > Step::DELIVERED, BadClaim::Unrelated)?;
    word.iter().try_for_each(|word| check_word(roster, word, &batch, next))?;
    if seen.is_empty() {
        require(heirs.is_empty(), BadClaim::Unrelated)?;
    } else {
        let is_about_it = *check_reports(roster, seen, heirs)? == Seen { batch, missing: next };
        require(is_about_it && next != Step::FIRST, BadClaim::Unrelated)?;
    }
    let chain = Chain::check(roster, trail.clone()).map_err(|bad| match bad {
        BadTrail::Foreign(foreign) => foreign.into(),
        _ => BadClaim::Unrelated,
    })?;
    let named = match word {
        // Later hops may have gone on, so only the refuser's own link is known to have failed.
        Some(Word::Refusal(one)) if seen.is_empty() && !next.link().contains(&one.body.hop) => {
            Some(Step::receipt_of(one.body.hop))
        }
        _ => (word.is_some() || !seen.is_empty()).then_some(next),
    };
    match named.map(|step| link_of(roster, &batch, step)).transpose()? {
        stopped if next > Step::DELIVERED => {
            Ok(Outcome::Arrived { batch, failed: chain.failed().to_vec(), stopped })
        }
        Some(blame) => Ok(Outcome::Stalled { batch, blame }),
        None => Err(BadClaim::NotShown("the batch stopped there")),
    }
}

fn check_word(roster: &Roster, word: &Word, batch: &BatchId, next: Step) -> Result<(), BadClaim> {
    require(word.is_about(batch, next), BadClaim::NotShown("the batch stopped at that link"))?;
    match word {
        Word::Notice(notice) => roster.check(notice).map(drop)?,
        Word::Refusal(refusal) => roster.check(refusal).map(drop)?,
    }
    Ok(())
}

/// How much a checked verdict about a batch settles. The greater of two supersedes the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Weight {
    /// It has so many steps, and names the next link or not. A longer chain may yet be shown.
    Open(usize, bool),
    Returned,
    /// Witnesses saw this step miss its limit. Signatures prove no time, so no later step undoes that.
    Lost(Reverse<Step>),
    /// A relay signed a lie, or signed twice.
    Proved,
}

impl Weight {
    /// The least that shows a batch at its mailboxes.
    pub const ARRIVED: Self = Self::Open(Step::DELIVERED.number(), false);

    pub fn of(verdict: &Verdict) -> Self {
        match verdict {
            Verdict::Steps(steps) => match steps.seen.first() {
                Some(seen) => Self::Lost(Reverse(seen.body.missing)),
                None => Self::Open(steps.trail.steps(), steps.word.is_some()),
            },
            Verdict::Stalled { receipts, .. } => Self::Open(receipts.len(), true),
            Verdict::Delivered(_) => Self::ARRIVED,
            Verdict::Returned(_) => Self::Returned,
            Verdict::Lie(_) | Verdict::Doubled(_) => Self::Proved,
        }
    }

    /// Whether nothing is to be gained by asking again.
    pub fn is_final(self) -> bool {
        self >= Self::Returned
    }
}
