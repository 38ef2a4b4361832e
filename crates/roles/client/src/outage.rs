//! Mailboxes that a phone's last batches could not reach.
//!
//! Every hop vouches for one list for the whole batch, so acting on it tells nobody anything.
//! Cover and real packets avoid them alike: otherwise every packet to one would be real. Only what
//! the last two returns both list is avoided, so one exit that fails a slice costs a tip one slot.

use std::collections::BTreeMap;

use lanternwire_protocol::{MailboxId, Params, Round};

use crate::PhoneId;

/// Only phones whose last return listed a mailbox have an entry.
#[derive(Default)]
pub struct Outages(BTreeMap<PhoneId, Listed>);

#[derive(Default)]
struct Listed {
    round: Round,
    last: Vec<MailboxId>,
    twice: Vec<MailboxId>,
}

impl Outages {
    pub fn note(&mut self, phone: PhoneId, round: Round, failed: Vec<MailboxId>) {
        let mut held = self.0.remove(&phone).unwrap_or_default();
        if round > held.round {
            let twice = failed.iter().copied().filter(|one| held.last.contains(one)).collect();
            held = Listed { round, last: failed, twice };
        }
        if !held.last.is_empty() {
            self.0.insert(phone, held);
        }
    }

    /// What a phone's last return listed, however long ago.
    pub fn last(&self, phone: PhoneId) -> &[MailboxId] {
        self.0.get(&phone).map_or(&[], |held| &held.last)
    }

    /// What a phone avoids in its slot of `round`.
    pub fn avoided(&self, phone: PhoneId, params: &Params, round: Round) -> &[MailboxId] {
        // With a slot in every round or two, the last slot's answer may not be back yet.
        let recent = |held: &&Listed| held.round + (params.slot_rounds + 2) >= round;
        self.0.get(&phone).filter(recent).map_or(&[], |held| &held.twice)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_mailbox_that_fails_twice_running_is_avoided() {
        let (params, phone) = (Params::default(), PhoneId(0));
        let mut outages = Outages::default();
        let mut avoided_after = |round, failed: &[u16]| {
            outages.note(phone, Round(round), failed.iter().copied().map(MailboxId).collect());
            assert_eq!(outages.avoided(PhoneId(1), &params, Round(round + 12)), []);
            outages.avoided(phone, &params, Round(round + 12)).to_vec()
        };
        assert_eq!(avoided_after(12, &[1, 2]), []);
        assert_eq!(avoided_after(12, &[1, 2]), []);
        assert_eq!(avoided_after(24, &[2, 3]), [MailboxId(2)]);
        assert_eq!(avoided_after(36, &[]), []);
    }
}
