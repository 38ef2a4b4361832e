//! Whether a repair is worth an epoch, by what one authority would report. It tries the repair on
//! its own items.

use lanternwire_protocol::{Cascade, NodeId, RelayEntry, Round};

use super::{Grounds, candidates, changes, notice_rounds, rests, sanctions};
use crate::item::Subject;
use crate::{Item, Ledger, Offence, Record};

/// Whether a repair would gain a cascade, charge a placed relay, settle a dispute, let in a relay that
/// a cascade is waiting for, or be a reset.
pub(crate) fn is_damaged(ledger: &Ledger, items: &[Item], round: Round) -> bool {
    let starts = round + notice_rounds(&ledger.roster().params);
    if ledger.resets(starts) {
        return true;
    }
    let offers = items.iter().filter_map(|item| match item {
        Item::Descriptor(offer) => Some((offer.signer, &offer.body)),
        _ => None,
    });
    let (last, grounds) = (ledger.roster(), Grounds::new(ledger, items, offers.collect(), round));
    let mut record = Record::following(ledger.record());
    record.term.add_repair(ledger);
    sanctions::apply(ledger, &grounds, &mut record);
    rests::apply(ledger, &grounds, starts, &mut record);

    let candidates = candidates(ledger, &record, &grounds.live);
    let serves = |id: NodeId| candidates.binary_search_by_key(&id, |one| one.entry.id).is_ok();
    let works = |cascade: &&Cascade| {
        cascade.iter().all(|relay| serves(relay.id) && !must_answer(ledger, &record, relay.id))
    };
    let working = last.cascades.iter().filter(works).count();
    let after = ledger.rulebook.repair(ledger, &mut record, &candidates, starts, &last.seed);
    let joins = changes::has_room(&record)
        && grounds.items.iter().any(|(subject, _)| matches!(subject, Subject::Ticket(_)));
    // With no spare this gains nothing, but an uncharged absence ends in a dispute and a rest.
    let is_absent = |relay: &RelayEntry| !grounds.live.contains_key(&relay.id);
    after.len() > working
        || !after.is_empty() && last.cascades.iter().flatten().any(is_absent)
        || joins && after.len() < ledger.most_cascades()
        || ledger.record().rests.resting != record.rests.resting
        || rests::were_most_cut_off(ledger, &grounds)
            && record.rests.settled.iter().any(|one| one.answered == ledger.epoch())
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
