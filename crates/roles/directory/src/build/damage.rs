//! Whether a repair is worth an epoch, by what one authority would report.
//!
//! It tries the repair on its own items and counts the cascades gained. Cuts alone gain none, so
//! false notices start no epoch.

use std::collections::BTreeSet;

use lanternwire_protocol::{HOPS, NodeId};

use super::{Repair, candidates, ids, sanctions};
use crate::{Item, Ledger, Record};

/// A repair must bring back one in this many of the drawn cascades.
const WORTH: usize = 10;

/// `keyless` are the relays that seem to have lost this epoch's mix key. Any new epoch mends that.
pub(crate) fn wants_repair(ledger: &Ledger, items: &[Item], keyless: &BTreeSet<NodeId>) -> bool {
    let offers = items.iter().filter_map(|item| match item {
        Item::Descriptor(offer) => Some((offer.signer, &offer.body)),
        _ => None,
    });
    let live = offers.collect();
    let items: Vec<_> = items.iter().filter_map(|item| Some((ledger.slot(item)?, item))).collect();
    let mut record = Record::following(ledger.record());
    record.term.add_repair(ledger.next_epoch());
    sanctions::apply(ledger, &items, &live, &mut record);

    let candidates = candidates(ledger, &record, &live);
    let repair = Repair::new(&candidates, &record.cuts, record.term.first(ledger.epoch()));
    let works = |one: &[NodeId; HOPS]| {
        !repair.lacks(one) && !one.iter().any(|relay| keyless.contains(relay))
    };
    let before: Vec<_> = ledger.roster().cascades.iter().map(ids).filter(works).collect();
    let after: Vec<_> =
        repair.place(&record.term.drawn, &ledger.roster().seed).iter().map(ids).collect();
    let sound = |all: &[[NodeId; HOPS]]| all.iter().filter(|one| !repair.doubts(*one)).count();
    let least = record.term.drawn.len().div_ceil(WORTH);
    after.len() >= before.len() + least || sound(&after) >= sound(&before) + least
}
