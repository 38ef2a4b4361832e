//! The next document, as a pure function of the ledger, the agreed reports and the seed.
//! `docs/spec/documents.md` gives the same rules.

pub(crate) mod changes;
mod charges;
mod damage;
mod grounds;
mod parting;
mod placement;
mod providers;
mod ration;
mod repair;
mod rests;
mod sanctions;
mod width;

use std::collections::{BTreeMap, BTreeSet};

use lanternwire_founding::SeedSignature;
use lanternwire_protocol::{
    Cascade, Certified, Descriptor, Directory, HOPS, NodeId, Params, RelayEntry, Round, Standing,
    Unplaced,
};

pub use charges::apply as charge;
pub(crate) use damage::is_damaged;
pub use grounds::Grounds;
pub use parting::draw;
pub use parting::{Parting, deal};
pub use placement::{Candidate, place};
pub use providers::MOST_OF_A_PROVIDER;
pub use repair::repair;
pub use repair::spread;
pub use rests::Judge;
pub use sanctions::{LONGEST, suspend};

use crate::{Checked, Document, Ledger, Membership, Record};

/// The document that follows `ledger`, without its certificate's signatures.
pub fn build(ledger: &Ledger, checked: &Checked, beacon: SeedSignature) -> Document {
    let (last, epoch) = (ledger.roster(), ledger.next_epoch());
    let reported = checked.basis().round(ledger.roster().thresholds());
    let soonest = reported + notice_rounds(&last.params);
    let repairs = ledger.repair_rounds();
    let repair = Some(soonest.max(*repairs.start())).filter(|starts| repairs.contains(starts));
    let mut directory = Directory {
        epoch,
        starts: repair.unwrap_or(soonest.max(due(last))),
        previous: last.digest(),
        seed: beacon.seed(),
        term_seed: beacon.seed(),
        outgoing: None,
        former: Vec::new(),
        params: Params { rules: ledger.rulebook.rules(), ..ledger.roster().settings() },
        ..Directory::clone(last)
    };
    if directory.params.rules.has_fifth_layout() {
        directory.params.relay_loops = last.next_settings().relay_loops;
    }
    let mut record =
        Record { basis: checked.basis().clone(), beacon, ..Record::following(ledger.record()) };
    if let Some(starts) = repair {
        // It ends when the draw would have, or repairs could keep a lucky draw for ever.
        directory.params.epoch_rounds = last.due().0 - starts.0;
        record.term.add_repair(ledger);
    }
    let grounds = Grounds::of(ledger, checked.basis());
    sanctions::apply(ledger, &grounds, &mut record);
    rests::apply(ledger, &grounds, directory.starts, &mut record);

    let candidates = candidates(ledger, &record, &grounds.live);
    if let Some(starts) = repair {
        directory.cascades =
            ledger.rulebook.repair(ledger, &mut record, &candidates, starts, &directory.seed);
    } else {
        directory.cascades = ledger.rulebook.draw(candidates, &record.cuts, &directory.seed);
        record.term.drawn = directory.cascades.iter().map(ids).collect();
        record.term.rebuilt = 0;
    }

    if directory.params.rules.has_third_layout() {
        directory.unplaced = unplaced(&directory, &record, &grounds.live);
        if repair.is_some() {
            directory.term_seed = last.term_seed;
        }
    }

    changes::apply(ledger, checked, &grounds.items, &mut directory, &mut record);
    if directory.params.rules.has_sixth_layout() {
        width::apply(last, checked.basis(), &mut directory);
        directory.params = directory.params.hiding(directory.mailbox_ids().count());
    }
    directory.record = record.digest(directory.params.rules);
    Document { certified: Certified { directory, signatures: Vec::new() }, record }
}

fn candidates(
    ledger: &Ledger,
    record: &Record,
    live: &BTreeMap<NodeId, &Descriptor>,
) -> Vec<Candidate> {
    let resting: BTreeSet<_> = record.rests.relays().collect();
    let candidate =
        |member: &'_ Membership| {
            let Descriptor { mix_key, endpoint, .. } = live.get(&member.id)?;
            let entry = RelayEntry { id: member.id, mix_key: *mix_key, endpoint: endpoint.clone() };
            let operator = ledger.rulebook.name(&member.operator);
            let provider = member.provider.as_deref().map(|name| ledger.rulebook.name(name));
            (member.standing == Standing::Good && !resting.contains(&member.id))
                .then_some(Candidate { entry, operator, provider })
        };
    record.members.iter().filter_map(candidate).collect()
}

fn unplaced(
    directory: &Directory,
    record: &Record,
    live: &BTreeMap<NodeId, &Descriptor>,
) -> Vec<Unplaced> {
    let placed: BTreeSet<_> = directory.cascades.iter().flat_map(ids).collect();
    let listed = |member: &Membership| {
        let endpoint = live.get(&member.id)?.endpoint.clone();
        let serves = member.standing == Standing::Good && !placed.contains(&member.id);
        serves.then_some(Unplaced { id: member.id, endpoint })
    };
    record.members.iter().filter_map(listed).collect()
}

pub(crate) fn ids(cascade: &Cascade) -> [NodeId; HOPS] {
    cascade.each_ref().map(|relay| relay.id)
}

/// The first round in which the draw after `last` may start. An epoch without cascades is of no
/// use to anyone, so it ends as soon as it can.
pub(crate) fn due(last: &Directory) -> Round {
    if last.cascades.is_empty() { last.starts + 1 } else { last.due() }
}

/// Time for agreement to finish and for every follower to hear: the rest of the round in which
/// the reports were made, and about a second more.
pub fn notice_rounds(params: &Params) -> u64 {
    (1 + 900_u64.div_ceil(params.round_ms)).min(params.lead_rounds)
}
