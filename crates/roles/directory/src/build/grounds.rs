//! What a set of reports says, read once for all the steps that build a document.

use std::collections::{BTreeMap, BTreeSet};

use lanternwire_protocol::{Descriptor, NodeId, Round, Thresholds};

use crate::item::Subject;
use crate::rest::Quarrel;
use crate::{Basis, Bits, Item, Ledger};

pub struct Grounds<'a> {
    /// When the reports were made.
    pub round: Round,
    /// Those that count by then.
    pub items: Vec<(Subject, &'a Item)>,
    /// The relays that enough reports list, each with the newest of its descriptors.
    pub live: BTreeMap<NodeId, &'a Descriptor>,
    /// The earliest dispute over each link of which enough reports hold one.
    pub(crate) quarrels: Vec<Quarrel>,
}

impl Basis {
    /// The relays that enough reports list, each with the newest of its descriptors.
    pub fn live(&self, seats: Thresholds) -> BTreeMap<NodeId, &Descriptor> {
        let mut seen: BTreeMap<NodeId, (usize, &Descriptor)> = BTreeMap::new();
        for (index, item) in self.items.iter().enumerate() {
            let Item::Descriptor(offer) = item else { continue };
            let (reports, newest) = seen.entry(offer.signer).or_insert((0, &offer.body));
            *reports += self.reports.iter().filter(|(_, bits)| bits.get(index)).count();
            if offer.body.issued > newest.issued {
                *newest = &offer.body;
            }
        }
        let live = seen.into_iter().filter(|(_, (reports, _))| *reports >= seats.some_honest);
        live.map(|(relay, (_, descriptor))| (relay, descriptor)).collect()
    }
}

impl<'a> Grounds<'a> {
    pub fn of(ledger: &Ledger, basis: &'a Basis) -> Self {
        let seats = ledger.roster().thresholds();
        let mut grounds = Self::new(ledger, &basis.items, basis.live(seats), basis.round(seats));

        // An honest witness passes a dispute on only once both ends have had their say.
        let disputed = basis.items.iter().enumerate();
        let disputed: Vec<_> = disputed
            .filter_map(|(index, item)| Some((index, quarrel(ledger, item, grounds.round)?.ends)))
            .collect();
        grounds.quarrels.retain(|one| {
            let holds = |bits: &Bits| disputed.iter().any(|it| it.1 == one.ends && bits.get(it.0));
            basis.reports.iter().filter(|(_, bits)| holds(bits)).count() >= seats.some_honest
        });
        grounds
    }

    pub fn new(
        ledger: &Ledger,
        items: &'a [Item],
        live: BTreeMap<NodeId, &'a Descriptor>,
        round: Round,
    ) -> Self {
        let mut quarrels: Vec<_> =
            items.iter().filter_map(|one| quarrel(ledger, one, round)).collect();
        quarrels.sort();
        let mut links = BTreeSet::new();
        quarrels.retain(|one| links.insert(one.ends));
        let due = items.iter().filter(|item| ledger.rulebook.is_due(item, round));
        let items = due.filter_map(|item| Some((ledger.subject(item)?, item))).collect();
        Self { round, items, live, quarrels }
    }

    /// Whether this end of a link has itself disputed the other.
    pub(crate) fn has_signed(&self, ledger: &Ledger, end: NodeId, link: &Quarrel) -> bool {
        let own = self.items.iter().filter(|(subject, _)| *subject == Subject::Dispute(end));
        own.filter_map(|(_, item)| quarrel(ledger, item, self.round))
            .any(|one| one.ends == link.ends)
    }

    /// The items, less the reports of silence that another of them voids.
    pub fn unvoided(&self, ledger: &Ledger) -> impl Iterator<Item = &(Subject, &'a Item)> {
        let answers: Vec<_> = self.items.iter().filter(|(subject, _)| subject.may_void()).collect();
        self.items.iter().filter(move |(_, item)| {
            let is_void = |silence| answers.iter().any(|(_, answer)| ledger.voids(answer, silence));
            !item.silence().is_some_and(is_void)
        })
    }
}

fn quarrel(ledger: &Ledger, item: &Item, now: Round) -> Option<Quarrel> {
    let Item::Dispute(dispute) = item else { return None };
    ledger.quarrel(&dispute.body).filter(|_| ledger.rulebook.is_due(item, now))
}
