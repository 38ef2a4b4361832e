//! Expulsions, suspensions and cuts.
//!
//! Only a conviction by the judge expels, and nothing undoes it. Any other charge only suspends,
//! and suspension never takes out more than a third of the live relays.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use lanternwire_evidence::judge;
use lanternwire_protocol::{Descriptor, Epoch, Evidence, HOPS, NodeId, Standing};

use super::Grounds;
use crate::item::Subject;
use crate::{Cut, Expulsion, Item, Ledger, Membership, Record, Term};

/// The longest suspension, and the service for which one strike is forgiven, in terms.
pub const LONGEST: u64 = 24;

/// Enough to reach the longest suspension.
const MAX_STRIKES: u8 = 5;

pub(super) fn apply(ledger: &Ledger, grounds: &Grounds, record: &mut Record) {
    let (epoch, Grounds { items, live, .. }) = (ledger.next_epoch(), grounds);
    expel(ledger, items, record);
    super::changes::withdraw(epoch, items, record);
    record.members.iter_mut().for_each(|member| age(member, epoch, &record.term));
    ledger.rulebook.charge(ledger, grounds, record);
    cap(&mut record.members, live);
    if record.term.is_repair(epoch) && !ledger.rulebook.cuts_early() {
        return;
    }
    record.cuts = cuts(ledger, items, &record.term);
    record.cuts.retain(|cut| record.term.draws(cut.epoch, epoch) <= ledger.rulebook.cut_draws(cut));
    record.cuts.retain(|cut| cut.drawn || ledger.is_recent(cut.epoch));
}

fn expel(ledger: &Ledger, items: &[(Subject, &Item)], record: &mut Record) {
    for (_, item) in items {
        if let Item::Evidence(Evidence::Proof(proof)) = item
            && let Ok(conviction) = judge(ledger.network().id(), proof)
            && let Some(at) = record.index_of(conviction.relay())
            && !record.members[at].is_expelled()
        {
            record.members[at].standing = Standing::Expelled { epoch: ledger.next_epoch() };
            record.expulsions.push(Expulsion { relay: conviction.relay(), proof: proof.clone() });
        }
    }
}

fn age(member: &mut Membership, epoch: Epoch, term: &Term) {
    match &mut member.standing {
        Standing::Suspended { until } if term.is_repair(epoch) => *until = *until + 1,
        Standing::Suspended { until } if *until <= epoch => member.standing = Standing::Good,
        _ => {}
    }
}

pub fn suspend(member: &mut Membership, epoch: Epoch, term: &Term) {
    // A repair is the rest of the term in which the relay offended, which is no part of its sentence.
    let from = epoch + u64::from(term.is_repair(epoch));
    member.standing = Standing::Suspended { until: from + LONGEST.min(1 << member.strikes) };
    member.strikes = MAX_STRIKES.min(member.strikes + 1);
}

/// Releases those with the fewest strikes until suspension holds out at most a third of the live
/// relays, and leaves enough for a cascade.
fn cap(members: &mut [Membership], live: &BTreeMap<NodeId, &Descriptor>) {
    let live: Vec<_> =
        members.iter_mut().filter(|one| !one.has_left() && live.contains_key(&one.id)).collect();
    let most = (live.len() / 3).min(live.len().saturating_sub(HOPS));
    let mut suspended: Vec<_> = live.into_iter().filter(|one| one.is_suspended()).collect();
    suspended.sort_by_key(|one| Reverse((one.strikes, one.judged)));
    suspended.into_iter().skip(most).for_each(|one| one.standing = Standing::Good);
}

fn cuts(ledger: &Ledger, items: &[(Subject, &Item)], term: &Term) -> Vec<Cut> {
    let links = term.drawn.iter().flat_map(|cascade| cascade.windows(2));
    let links: BTreeSet<_> = links.map(|pair| Cut::ends(pair[0], pair[1])).collect();
    let mut cuts: BTreeMap<_, _> =
        ledger.record().cuts.iter().map(|cut| (cut.ends, *cut)).collect();
    for (subject, _) in items {
        if let Subject::Cut { ends, epoch } = *subject {
            let cut = cuts.entry(ends).or_insert(Cut { ends, epoch, drawn: false });
            cut.epoch = epoch.max(cut.epoch);
            cut.drawn |= !term.is_repair(epoch)
                || links.contains(&ends) && ledger.rulebook.is_of_last_draw(ledger, epoch);
        }
    }
    cuts.into_values().collect()
}
