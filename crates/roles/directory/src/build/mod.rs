//! The next document, as a pure function of the ledger, the agreed reports and the seed.
//! `docs/spec/documents.md` gives the same rules.

mod changes;
mod damage;
mod placement;
mod repair;
mod sanctions;

use std::collections::BTreeMap;

use lanternwire_founding::SeedSignature;
use lanternwire_protocol::{
    Cascade, Certified, Descriptor, Directory, HOPS, NodeId, Params, RelayEntry, Round, Standing,
};

pub(crate) use damage::wants_repair;
pub use placement::{Candidate, place};
pub use repair::Repair;

use crate::{Checked, Document, Item, Ledger, Membership, Record};

/// The document that follows `ledger`, without its certificate's signatures.
pub fn build(ledger: &Ledger, checked: &Checked, beacon: SeedSignature) -> Document {
    let (last, epoch) = (ledger.roster(), ledger.next_epoch());
    let reported = checked.basis().round(ledger.network());
    let soonest = reported + notice_rounds(&last.params);
    let repairs = ledger.repair_rounds();
    let repair = Some(soonest.max(*repairs.start())).filter(|starts| repairs.contains(starts));
    let mut directory = Directory {
        epoch,
        starts: repair.unwrap_or(soonest.max(due(last))),
        previous: last.digest(),
        seed: beacon.seed(),
        params: Params { rules: ledger.rulebook.rules(), ..ledger.network().params },
        ..Directory::clone(last)
    };
    let mut record =
        Record { basis: checked.basis().clone(), beacon, ..Record::following(ledger.record()) };
    if let Some(starts) = repair {
        // It ends when the draw would have, or repairs could keep a lucky draw for ever.
        directory.params.epoch_rounds = last.due().0 - starts.0;
        record.term.add_repair(epoch);
    }
    let items = checked.basis().items.iter().filter(|item| ledger.is_due(item, reported));
    let items: Vec<_> = items.filter_map(|item| Some((ledger.slot(item)?, item))).collect();
    let live = live(ledger, checked);
    sanctions::apply(ledger, &items, &live, &mut record);

    let candidates = candidates(ledger, &record, &live);
    if repair.is_some() {
        let repair = Repair::new(&candidates, &record.cuts, record.term.first(epoch));
        directory.cascades = repair.place(&record.term.drawn, &directory.seed);
    } else {
        directory.cascades = place(candidates, &record.cuts, &directory.seed);
        record.term.drawn = directory.cascades.iter().map(ids).collect();
    }

    changes::apply(ledger, checked, &items, &mut directory, &mut record);
    directory.record = record.digest();
    Document { certified: Certified { directory, signatures: Vec::new() }, record }
}

fn candidates(
    ledger: &Ledger,
    record: &Record,
    live: &BTreeMap<NodeId, &Descriptor>,
) -> Vec<Candidate> {
    let candidate = |member: &'_ Membership| {
        let Descriptor { mix_key, endpoint, .. } = live.get(&member.id)?;
        let entry = RelayEntry { id: member.id, mix_key: *mix_key, endpoint: endpoint.clone() };
        let operator = ledger.rulebook.name(&member.operator);
        (member.standing == Standing::Good).then_some(Candidate { entry, operator })
    };
    record.members.iter().filter_map(candidate).collect()
}

fn ids(cascade: &Cascade) -> [NodeId; HOPS] {
    cascade.each_ref().map(|relay| relay.id)
}

/// The first round in which the draw after `last` may start. An epoch without cascades is of no
/// use to anyone, so it ends as soon as it can.
pub(crate) fn due(last: &Directory) -> Round {
    if last.cascades.is_empty() { last.starts + 1 } else { last.due() }
}

/// Time for agreement to finish and for every follower to hear: the rest of the round in which
/// the reports were made, and about a second more.
pub(crate) fn notice_rounds(params: &Params) -> u64 {
    (1 + 900_u64.div_ceil(params.round_ms)).min(params.lead_rounds)
}

/// The relays that enough reports list, each with the newest of its descriptors.
fn live<'a>(ledger: &Ledger, checked: &'a Checked) -> BTreeMap<NodeId, &'a Descriptor> {
    let basis = checked.basis();
    let mut seen: BTreeMap<NodeId, (usize, &Descriptor)> = BTreeMap::new();
    for (index, item) in basis.items.iter().enumerate() {
        let Item::Descriptor(offer) = item else { continue };
        let (reports, newest) = seen.entry(offer.signer).or_insert((0, &offer.body));
        *reports += basis.reports.iter().filter(|(_, bits)| bits.get(index)).count();
        if offer.body.issued > newest.issued {
            *newest = &offer.body;
        }
    }
    let enough =
        seen.into_iter().filter(|(_, (count, _))| *count >= ledger.network().some_honest());
    enough.map(|(relay, (_, descriptor))| (relay, descriptor)).collect()
}
