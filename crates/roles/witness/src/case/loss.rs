//! Finding with the other witnesses that a batch is lost, so that it has a verdict whatever its
//! relays do.

use lanternwire_evidence::BadClaim;
use lanternwire_machine::{Duration, Io};
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{Account, Evidence, Hop, Roster, Round, Seen, Signed, Step, Verdict};

use super::canvass::{Line, Turn};
use super::{Case, PATIENCE, REPLY};
use crate::station::Outlook;

impl Case {
    /// The step that a batch waits for, and its limit. There is none before the entry's receipt,
    /// since there may be no such batch.
    fn awaited(&self) -> Option<(Step, Round)> {
        let step = self.dossier.next_step().filter(|step| *step > Step::FIRST);
        step.zip(self.dossier.limit()).filter(|_| !self.is_settled() && !self.came_back)
    }

    /// The time until its next tick. One falls just after each limit, so that no verdict waits.
    pub fn until_tick(&self, outlook: &Outlook, io: &Io) -> Duration {
        let coming = self.awaited().filter(|(_, limit)| outlook.round < *limit);
        let tick = self.tick_length();
        coming.map_or(tick, |(_, limit)| {
            tick.min(outlook.follower.clock().until(limit, io.now) + tick / 8)
        })
    }

    /// Takes the verdict that this witness has stored.
    pub fn recall(&mut self, verdict: &Verdict, newest: &Roster) {
        self.verdict = Some(verdict.clone());
        for receipt in verdict.receipts() {
            self.add(&Evidence::Receipt(Box::new(receipt.clone()))).ok();
        }
        if let Verdict::Steps(account) = verdict {
            self.add_account(account, newest).ok();
        }
    }

    /// Takes what a witness has seen so far.
    pub fn add_account(&mut self, account: &Account, newest: &Roster) -> Result<(), BadClaim> {
        self.add_trail(&account.trail)?;
        account.word.iter().try_for_each(|word| self.add(&word.clone().into()).map(drop))?;
        let batch = self.dossier.batch;
        for seen in account.seen.iter().filter(|seen| seen.body.batch == batch) {
            self.changed |= self.dossier.sightings.add(seen, &self.roster, newest)?;
            self.is_needed = true;
        }
        Ok(())
    }

    /// Asks about a step that is past its limit, and signs that it is missing. Returns whether it
    /// has asked.
    pub(super) fn mind_limit(&mut self, outlook: &Outlook, io: &mut Io) -> bool {
        let Some((missing, limit)) = self.awaited() else { return false };
        let line = Line {
            signs_of_life: outlook.signs_of_life,
            hears_most_relays: outlook.hears_relays,
            // Others can put a witness behind, so that lasts only so long.
            is_behind: outlook.behind && self.standstill.stayed < PATIENCE,
        };
        // A question about an old batch may wait in a relay's queue.
        let least = match self.is_prompt(outlook.round) {
            true => 0,
            false if Hop::all().all(|hop| self.has_had_its_say(hop, outlook)) => PATIENCE,
            false => u32::MAX,
        };
        let turn = self.canvass.tick((outlook.round, limit), line, self.is_needed, least);
        // The others need as long as this witness does, so they are told before the limit if a phone waits.
        let is_awaited = self.is_needed && self.standstill.age > 0;
        if (is_awaited || turn != Turn::Wait) && !std::mem::replace(&mut self.is_shared, true) {
            self.share(outlook, io);
        }
        match turn {
            Turn::Wait => false,
            Turn::Ask => {
                self.ask_for_statements(Hop::all(), io);
                true
            }
            Turn::Done
                if !self.is_answerable(outlook) && self.may_be_forgotten(missing, outlook) =>
            {
                false
            }
            // Only the entry keeps the last return for long, and may have died since.
            Turn::Done if missing == Step::LAST && !self.is_prompt(outlook.round) => false,
            Turn::Done => {
                let seen =
                    Signed::new(Seen { batch: self.dossier.batch, missing }, outlook.identity);
                let newest = outlook.follower.newest();
                let is_new = self.dossier.sightings.add(&seen, &self.roster, newest) == Ok(true);
                self.changed |= is_new;
                if is_new || self.standstill.age.is_multiple_of(REPLY) {
                    self.share(outlook, io);
                }
                false
            }
        }
    }

    /// Whether an old batch's step may have been signed after all. By then each relay keeps only its
    /// own, and some have gone or have new disks. So those that show the batch went further must be
    /// outnumbered by those that deny it. An entry's word alone would hide any batch.
    fn may_be_forgotten(&self, missing: Step, outlook: &Outlook) -> bool {
        let (further, others): (Vec<_>, Vec<_>) =
            Hop::all().partition(|hop| self.dossier.last_step_of(*hop) >= Some(missing));
        let against = others.iter().filter(|hop| self.denials.contains(hop)).count();
        // A relay that is off may hold any step, and one with a new disk may have held any.
        let later = || Hop::all().skip(1);
        let is_borne_out = against > 0
            || self.dossier.account(&self.roster).is_some_and(|so_far| so_far.word.is_some())
            || later().all(|hop| self.standstill.heard[hop.index()])
                && later().any(|hop| !self.abstentions.contains(&hop));
        further.contains(&missing.signer())
            || further.len() >= against.max(1)
            || !is_borne_out
            || outlook.round >= self.dossier.batch.round + self.roster.params.keep_rounds
    }

    /// Whether both ends of the link that lost the batch say that it came too late for them. A cut
    /// only serves an honest end, so it needs no proof that none is wanted.
    pub fn is_waived(&self, lost: &Account) -> bool {
        let by_both =
            |step: Step| step.link().iter().all(|end| self.waivers.contains(&(step, *end)));
        lost.trail.next_step().is_some_and(by_both)
    }

    /// Shows the other witnesses all that it has. They may not know that the batch exists, or may
    /// have been shown fewer steps.
    pub(super) fn share(&self, outlook: &Outlook, io: &mut Io) {
        if let Some(account) = self.dossier.account(&self.roster) {
            outlook.follower.tell_witnesses(&Message::Seen(Box::new(account)), io);
        }
    }
}

/// What to tell a witness that has shown `theirs`, if this one has the final word and that doesn't.
pub fn reply(theirs: &Account, verdict: Option<&Verdict>, roster: &Roster) -> Option<Message> {
    let Verdict::Steps(own) = verdict? else { return None };
    let is_news = !own.seen.is_empty() && theirs.seen.len() < roster.thresholds().some_honest;
    is_news.then(|| Message::Seen(own.clone()))
}
