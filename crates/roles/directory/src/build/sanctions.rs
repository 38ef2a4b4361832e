//! Expulsions, suspensions and cuts.
//!
//! Only a conviction by the judge expels, and nothing undoes it. Silence and doubled receipts
//! only suspend, and never take out more than a third of the live relays.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use lanternwire_evidence::judge;
use lanternwire_protocol::{Descriptor, Epoch, Evidence, HOPS, NodeId, Standing};

use crate::item::Slot;
use crate::{Cut, Expulsion, Item, Ledger, Membership, Record, Term};

/// The longest suspension, and the time in which one strike is forgiven, in terms.
const LONGEST: u64 = 24;

/// Enough to reach the longest suspension.
const MAX_STRIKES: u8 = 5;

pub(super) fn apply(
    ledger: &Ledger,
    items: &[(Slot, &Item)],
    live: &BTreeMap<NodeId, &Descriptor>,
    record: &mut Record,
) {
    let epoch = ledger.next_epoch();
    expel(ledger, items, record);
    record.members.iter_mut().for_each(|member| age(member, epoch, &record.term));
    // A repair is the rest of the term in which the relay offended, which is no part of its sentence.
    let from = epoch + u64::from(record.term.is_repair(epoch));
    for (relay, offence) in offences(ledger, items) {
        let at = record.index_of(relay).expect("only members have slots");
        suspend(&mut record.members[at], offence, from);
    }
    cap(&mut record.members, live);
    record.cuts = cuts(&record.cuts, items, epoch, &record.term);
}

fn expel(ledger: &Ledger, items: &[(Slot, &Item)], record: &mut Record) {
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
    if term.is_repair(epoch) {
        if let Standing::Suspended { until } = &mut member.standing {
            *until = *until + 1;
        }
        return;
    }
    if matches!(member.standing, Standing::Suspended { until } if until <= epoch) {
        member.standing = Standing::Good;
    }
    if member.standing == Standing::Good && term.draws(member.judged, epoch).is_multiple_of(LONGEST)
    {
        member.strikes = member.strikes.saturating_sub(1);
    }
}

/// Each relay to suspend, with the last epoch in which it offended.
fn offences(ledger: &Ledger, items: &[(Slot, &Item)]) -> BTreeMap<NodeId, Epoch> {
    let answers: Vec<_> = items.iter().filter(|(slot, _)| slot.may_void()).collect();
    let mut offences = BTreeSet::new();
    let mut accusers: BTreeMap<_, (BTreeSet<NodeId>, Epoch)> = BTreeMap::new();
    for (slot, item) in items {
        match (*slot, item.silence()) {
            (Slot::Doubled { relay, epoch }, _) => drop(offences.insert((relay, epoch))),
            (Slot::Silence { relay, term, accuser }, Some(silence))
                if !answers.iter().any(|(_, answer)| answer.voids(silence)) =>
            {
                let (seats, last) = accusers.entry((relay, term)).or_default();
                seats.insert(accuser);
                *last = silence.batch.epoch.max(*last);
            }
            _ => {}
        }
    }
    accusers.retain(|_, (seats, _)| seats.len() >= ledger.network().suspenders());
    offences.extend(accusers.into_iter().map(|((relay, _), (_, last))| (relay, last)));
    offences.into_iter().collect()
}

fn suspend(member: &mut Membership, offence: Epoch, from: Epoch) {
    if !member.is_expelled() {
        member.standing = Standing::Suspended { until: from + LONGEST.min(1 << member.strikes) };
        member.strikes = MAX_STRIKES.min(member.strikes + 1);
        member.judged = offence;
    }
}

/// Releases those with the fewest strikes until suspension holds out at most a third of the live
/// relays, and leaves enough for a cascade.
fn cap(members: &mut [Membership], live: &BTreeMap<NodeId, &Descriptor>) {
    let live: Vec<_> =
        members.iter_mut().filter(|one| !one.is_expelled() && live.contains_key(&one.id)).collect();
    let most = (live.len() / 3).min(live.len().saturating_sub(HOPS));
    let mut suspended: Vec<_> = live.into_iter().filter(|one| one.is_suspended()).collect();
    suspended.sort_by_key(|one| Reverse((one.strikes, one.judged)));
    suspended.into_iter().skip(most).for_each(|one| one.standing = Standing::Good);
}

fn cuts(standing: &[Cut], items: &[(Slot, &Item)], now: Epoch, term: &Term) -> Vec<Cut> {
    let links = term.drawn.iter().flat_map(|cascade| cascade.windows(2));
    let links: BTreeSet<_> = links.map(|pair| Cut::ends(pair[0], pair[1])).collect();
    let mut cuts: BTreeMap<_, _> = standing.iter().map(|cut| (cut.ends, *cut)).collect();
    for (slot, _) in items {
        if let Slot::Cut { ends, epoch } = *slot {
            let cut = cuts.entry(ends).or_insert(Cut { ends, epoch, drawn: false });
            cut.epoch = epoch.max(cut.epoch);
            cut.drawn |= !term.is_repair(epoch) || links.contains(&ends);
        }
    }
    cuts.into_values().filter(|cut| term.draws(cut.epoch, now) <= cut.lapse()).collect()
}
