//! Who has offended, and whom that suspends.
//!
//! Invariant: a document charges a relay at most once, and that settles every earlier epoch. One
//! restart leaves a drain, refusals and reports of silence, and a hostile witness can draw more
//! refusals for old rounds, but it is one lapse.

use std::collections::{BTreeMap, BTreeSet};

use lanternwire_protocol::{NodeId, Standing};

use super::Grounds;
use super::sanctions::{LONGEST, suspend};
use crate::item::Subject;
use crate::{Conduct, Item, Ledger, Offence, Record};

/// `amend` sees each member's conduct and new offence first, for what one set of rules has alone.
pub fn apply(
    ledger: &Ledger,
    grounds: &Grounds,
    record: &mut Record,
    mut amend: impl FnMut(&mut Conduct, &mut Option<Offence>),
) {
    let (epoch, params) = (ledger.next_epoch(), &ledger.roster().settings());
    let is_repair = record.term.is_repair(epoch);
    let offences = offences(ledger, grounds, is_repair);
    let mut held: BTreeMap<_, _> = record.conduct.drain(..).map(|one| (one.relay, one)).collect();
    for member in record.members.iter_mut().filter(|member| !member.has_left()) {
        let mut conduct = held.remove(&member.id).unwrap_or(Conduct::new(member.id));
        let mut offence = offences.get(&member.id).copied();
        amend(&mut conduct, &mut offence);
        if let Some(offence) = offence {
            member.judged = ledger.epoch();
            if !conduct.excuses(offence, grounds.round, params) {
                suspend(member, epoch, &record.term);
                conduct.served = 0;
            }
        } else if member.strikes > 0
            && !is_repair
            && member.standing == Standing::Good
            && ledger.roster().place_of(member.id).is_some()
        {
            conduct.served = (conduct.served + 1) % LONGEST as u8;
            member.strikes -= u8::from(conduct.served == 0);
        }
        conduct.last.take_if(|_| member.strikes == 0 && conduct.restored <= grounds.round);
        if member.strikes > 0 || conduct.last.is_some() || !conduct.late.is_empty() {
            record.conduct.push(conduct);
        }
    }
}

/// Each offender's gravest.
fn offences(ledger: &Ledger, grounds: &Grounds, is_repair: bool) -> BTreeMap<NodeId, Offence> {
    // To stay away from a draw costs nobody anything.
    let placed = ledger.roster().cascades.iter().flatten().filter(|_| is_repair);
    let absent = placed.filter(|relay| !grounds.live.contains_key(&relay.id));
    let mut found: BTreeSet<_> = absent.map(|relay| (relay.id, Offence::Absence)).collect();
    let mut accusers: BTreeMap<_, BTreeSet<NodeId>> = BTreeMap::new();
    for (subject, item) in grounds.unvoided(ledger) {
        match (*subject, item) {
            (Subject::Doubled { relay, .. }, _) => _ = found.insert((relay, Offence::Doubled)),
            (Subject::Lapse(relay), Item::Lapse(lapse)) => {
                found.extend(lapse.offence().map(|offence| (relay, offence)));
            }
            (Subject::Silence { relay, term, accuser }, _) => {
                let snub = matches!(item, Item::Snub(_)).then_some(Offence::Snub);
                for offence in snub.into_iter().chain([Offence::Silence]) {
                    accusers.entry((relay, term, offence)).or_default().insert(accuser);
                }
            }
            _ => {}
        }
    }
    accusers.retain(|_, seats| seats.len() >= ledger.roster().thresholds().suspenders);
    found.extend(accusers.into_keys().map(|(relay, _, offence)| (relay, offence)));
    found.into_iter().collect()
}
