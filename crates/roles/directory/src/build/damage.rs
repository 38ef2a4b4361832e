//! Whether a repair is worth an epoch, by what one authority would report. It tries the repair on
//! its own items.

use lanternwire_protocol::{Cascade, NodeId, Round};

use super::parting::Parting;
use super::{Grounds, candidates, changes, ids, notice_rounds, rests, sanctions};
use crate::item::Subject;
use crate::{Item, Ledger, Offence, Record, Rests};

/// What a repair would mend.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Damage {
    /// Only a cut link, which a bridge carries meanwhile. That has cost nobody anything.
    Cut,
    /// It would gain a cascade, settle a dispute, let in a relay that a cascade is waiting for, or
    /// be a reset.
    Break,
}

impl Damage {
    pub fn of(ledger: &Ledger, items: &[Item], round: Round) -> Option<Self> {
        let starts = round + notice_rounds(&ledger.roster().params);
        if ledger.resets(starts) {
            return Some(Self::Break);
        }
        let offers = items.iter().filter_map(|item| match item {
            Item::Descriptor(offer) => Some((offer.signer, &offer.body)),
            _ => None,
        });
        let (last, grounds) =
            (ledger.roster(), Grounds::new(ledger, items, offers.collect(), round));
        let mut record = Record::following(ledger.record());
        record.term.add_repair(ledger);
        sanctions::apply(ledger, &grounds, &mut record);
        rests::apply(ledger, &grounds, starts, &mut record);

        let candidates = candidates(ledger, &record, &grounds.live);
        let serves = |id: NodeId| candidates.binary_search_by_key(&id, |one| one.entry.id).is_ok();
        let works = |cascade: &&Cascade| {
            cascade.iter().all(|relay| serves(relay.id) && !must_answer(ledger, &record, relay.id))
        };
        let working: Vec<_> = last.cascades.iter().filter(works).cloned().collect();
        let after = ledger.rulebook.repair(ledger, &mut record, &candidates, starts, &last.seed);
        let joins = changes::has_room(&record)
            && grounds.items.iter().any(|(subject, _)| matches!(subject, Subject::Ticket(_)));
        if after.len() > working.len()
            || joins && after.len() < ledger.most_cascades()
            || costs_anyone(&ledger.record().rests, &record.rests)
        {
            return Some(Self::Break);
        }
        let parting = Parting::new(&record.cuts);
        let cuts = |all: &[Cascade]| all.iter().map(|one| parting.cuts_in(ids(one))).sum::<usize>();
        (cuts(&after) < cuts(&working)).then_some(Self::Cut)
    }
}

/// In a network that is too small for anyone to rest, disputes are free, and so start no epoch.
fn costs_anyone(before: &Rests, after: &Rests) -> bool {
    let restored = |relay| before.settled(relay).map_or(Round(0), |one| one.restored);
    before.resting != after.resting
        || after.settled.iter().any(|one| one.restored != restored(one.relay))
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
