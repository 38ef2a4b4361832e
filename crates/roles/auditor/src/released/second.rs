//! Rules 2, under which escorts found relays late, and repairs were rationed and ignored cuts.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use lanternwire_directory::steps::{Current, Grounds, LONGEST, Rulebook, Subject, charge};
use lanternwire_directory::{Candidate, Cut, Item, Late, Ledger, Offence, Record, place, repair};
use lanternwire_protocol::{
    Cascade, Descriptor, Digest, Epoch, Evidence, NodeId, Round, Rules, Silence,
};

use super::{LISTED_TERMS, Third, rationed};

/// The rounds after its batch from which a finding of lateness counted.
const LATE_ROUNDS: u64 = 10;

#[derive(Debug)]
pub(crate) struct Second;

impl Rulebook for Second {
    fn rules(&self) -> Rules {
        Rules::SECOND
    }

    super::fifth::by_stated_version!();

    fn admits(&self, item: &Item) -> bool {
        !matches!(item, Item::Dispute(_) | Item::Setback(_) | Item::Loss(_))
    }

    fn late_subject(&self, ledger: &Ledger, witness: NodeId, late: &Late) -> Option<Subject> {
        let roster = ledger.roster_of(late.batch.epoch)?;
        let seat = roster.witnesses().position(|one| one == witness)? as u8;
        let relay = ledger.unjudged(&late.batch, late.hop)?;
        let mut listed = ledger.record().conduct_of(relay).into_iter().flat_map(|one| &one.late);
        listed.all(|(by, _)| *by != seat).then_some(Subject::Late { relay, seat })
    }

    fn stands(&self, _: &Ledger, _: NodeId, _: &Descriptor) -> bool {
        false
    }

    fn voids(&self, answer: &Evidence, silence: &Silence) -> bool {
        Third.voids(answer, silence)
    }

    fn is_due(&self, item: &Item, now: Round) -> bool {
        match item {
            Item::Late(late) => late.body.batch.round + LATE_ROUNDS <= now,
            _ => Current.is_due(item, now),
        }
    }

    fn charge(&self, ledger: &Ledger, grounds: &Grounds, record: &mut Record) {
        let (epoch, term, mut late) = (ledger.next_epoch(), record.term.clone(), lateness(grounds));
        charge(ledger, grounds, record, |conduct, offence| {
            conduct.late.retain(|(_, then)| term.draws(*then, epoch) <= LONGEST);
            if offence.is_none() && grounds.live.contains_key(&conduct.relay) {
                conduct.late.extend(late.remove(&conduct.relay).unwrap_or_default());
                if conduct.late.len() >= ledger.roster().thresholds().suspenders {
                    (*offence, conduct.late) = (Some(Offence::Late), Vec::new());
                }
            }
            conduct.late.sort();
        });
    }

    fn is_of_last_draw(&self, _: &Ledger, _: Epoch) -> bool {
        true
    }

    fn cut_epochs(&self) -> u64 {
        u64::MAX
    }

    fn listed_terms(&self) -> u64 {
        LISTED_TERMS
    }

    /// Four at any time, and twelve in all.
    fn repair_rounds(&self, ledger: &Ledger) -> RangeInclusive<Round> {
        rationed(ledger, |made, rounds| made.saturating_sub(3) * rounds.div_ceil(9))
    }

    fn draw(&self, from: Vec<Candidate>, cuts: &[Cut], seed: &Digest) -> Vec<Cascade> {
        place(from, cuts, seed)
    }

    fn repair(
        &self,
        ledger: &Ledger,
        record: &mut Record,
        from: &[Candidate],
        _: Round,
        seed: &Digest,
    ) -> Vec<Cascade> {
        let (running, most) = (&ledger.roster().cascades, record.term.drawn.len());
        repair(running, most, from, &BTreeSet::new(), &[], seed)
    }
}

/// For each relay, the seats that newly find it late.
fn lateness(grounds: &Grounds) -> BTreeMap<NodeId, BTreeMap<u8, Epoch>> {
    let mut all: BTreeMap<_, BTreeMap<_, _>> = BTreeMap::new();
    for (subject, item) in &grounds.items {
        if let (Subject::Late { relay, seat }, Item::Late(late)) = (*subject, item) {
            all.entry(relay).or_default().entry(seat).or_insert(late.body.batch.epoch);
        }
    }
    all
}
