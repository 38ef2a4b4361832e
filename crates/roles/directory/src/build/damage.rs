//! Whether a repair is worth an epoch, by what one authority would report.
//!
//! It tries the repair on its own items. Cuts gain nothing, so false notices start no epoch.

use lanternwire_protocol::{Cascade, NodeId, Round};

use super::{Grounds, candidates, repair, sanctions};
use crate::{Item, Ledger, Offence, Record};

/// Damage is great if it is to one in this many of the drawn cascades.
const GREAT: usize = 10;

pub(crate) fn wants_repair(ledger: &Ledger, items: &[Item], round: Round) -> bool {
    let offers = items.iter().filter_map(|item| match item {
        Item::Descriptor(offer) => Some((offer.signer, &offer.body)),
        _ => None,
    });
    let grounds = Grounds::new(ledger, items, offers.collect(), round);
    let mut record = Record::following(ledger.record());
    record.term.add_repair(ledger.next_epoch());
    sanctions::apply(ledger, &grounds, &mut record);

    let (last, drawn) = (ledger.roster(), record.term.drawn.len());
    let candidates = candidates(ledger, &record, &grounds.live);
    let serves = |id: NodeId| candidates.binary_search_by_key(&id, |one| one.entry.id).is_ok();
    let works = |cascade: &&Cascade| {
        cascade.iter().all(|relay| serves(relay.id) && !must_answer(ledger, &record, relay.id))
    };
    let after = repair(&last.cascades, drawn, &candidates, &last.seed).len();
    let gain = after - last.cascades.iter().filter(works).count();
    // Small damage never takes the last repair that is allowed for now.
    gain > 0 && (gain >= drawn.div_ceil(GREAT) || ledger.has_repair_in_hand(round))
}

/// Whether a relay that keeps its place has a lapse that shouldn't wait for the draw. The new epoch
/// mends what a drain or a lost key has closed, and one that goes on lapsing soon has no allowance
/// left. A cascade gets over one restart by itself.
fn must_answer(ledger: &Ledger, record: &Record, relay: NodeId) -> bool {
    let judged = |record: &Record| record.member(relay).map(|member| member.judged);
    let last = |record: &Record| record.conduct_of(relay)?.last;
    let is_first_restart =
        last(record) == Some(Offence::Restart) && last(ledger.record()).is_none();
    judged(record) != judged(ledger.record()) && !is_first_restart
}
