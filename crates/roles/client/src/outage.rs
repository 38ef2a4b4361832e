//! Mailboxes that a cohort's last batches could not reach.
//!
//! Every hop vouches for one list for the whole batch, so acting on it tells nobody anything.
//! Cover and real packets avoid them alike: otherwise every packet to one would be real. Only what
//! the last two returns both list is avoided, so one exit that fails a slice costs a tip one slot.

use std::collections::BTreeMap;

use lanternwire_protocol::{MailboxId, Params, Round};

use crate::Cohort;

#[derive(Default)]
pub struct Outages(BTreeMap<(u32, u64), Listed>);

#[derive(Default)]
struct Listed {
    round: Round,
    last: Vec<MailboxId>,
    twice: Vec<MailboxId>,
}

impl Outages {
    pub fn note(&mut self, cohort: Cohort, params: &Params, round: Round, failed: Vec<MailboxId>) {
        let held = self.0.entry(cohort.reduced(params)).or_default();
        // The phones of a crowd each bring their cohort's return.
        if round > held.round {
            let twice = failed.iter().copied().filter(|one| held.last.contains(one)).collect();
            *held = Listed { round, last: failed, twice };
        }
    }

    /// What the cohort's last return listed, however long ago.
    pub fn last(&self, cohort: Cohort, params: &Params) -> &[MailboxId] {
        self.0.get(&cohort.reduced(params)).map_or(&[], |held| &held.last)
    }

    /// What the cohort avoids in its slot of `round`.
    pub fn avoided(&self, cohort: Cohort, params: &Params, round: Round) -> &[MailboxId] {
        // With a slot in every round or two, the last slot's answer may not be back yet.
        let recent = |held: &&Listed| held.round + (params.slot_rounds + 2) >= round;
        self.0.get(&cohort.reduced(params)).filter(recent).map_or(&[], |held| &held.twice)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_mailbox_that_fails_twice_running_is_avoided() {
        let (params, cohort) = (Params::default(), Cohort { lane: 0, phase: 0 });
        let mut outages = Outages::default();
        let mut avoided_after = |round, failed: &[u16]| {
            outages.note(
                cohort,
                &params,
                Round(round),
                failed.iter().copied().map(MailboxId).collect(),
            );
            outages.avoided(cohort, &params, Round(round + 12)).to_vec()
        };
        assert_eq!(avoided_after(12, &[1, 2]), []);
        assert_eq!(avoided_after(12, &[1, 2]), []);
        assert_eq!(avoided_after(24, &[2, 3]), [MailboxId(2)]);
        assert_eq!(avoided_after(36, &[]), []);
    }
}
