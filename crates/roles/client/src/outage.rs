//! Mailboxes that a cohort's last batch could not reach.
//!
//! The entry's return lists them for the whole batch, so acting on the list tells nobody anything.
//! Cover and real packets avoid them alike: otherwise every packet to one would be real. Only the
//! last return counts, so an entry that lies about a mailbox holds a tip up for one slot.

use std::collections::BTreeMap;

use lanternwire_protocol::{MailboxId, Params, Round};

use crate::Cohort;

#[derive(Default)]
pub struct Outages(BTreeMap<(u32, u64), (Round, Vec<MailboxId>)>);

impl Outages {
    pub fn note(&mut self, cohort: Cohort, params: &Params, round: Round, failed: Vec<MailboxId>) {
        let held = self.0.entry(cohort.reduced(params)).or_default();
        if round >= held.0 {
            *held = (round, failed);
        }
    }

    /// What the cohort's last return listed, however long ago.
    pub fn last(&self, cohort: Cohort, params: &Params) -> &[MailboxId] {
        self.0.get(&cohort.reduced(params)).map_or(&[], |(_, failed)| failed)
    }

    /// What the cohort avoids in its slot of `round`.
    pub fn avoided(&self, cohort: Cohort, params: &Params, round: Round) -> &[MailboxId] {
        // With a slot in every round or two, the last slot's answer may not be back yet.
        let recent = |(heard, _): &&(Round, _)| *heard + (params.slot_rounds + 2) >= round;
        self.0.get(&cohort.reduced(params)).filter(recent).map_or(&[], |(_, failed)| failed)
    }
}
