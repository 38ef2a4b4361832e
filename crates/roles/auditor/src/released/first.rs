//! Rules 1, of version 0.1.0.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use lanternwire_directory::steps::{Grounds, LONGEST, Rulebook, Subject, suspend};
use lanternwire_directory::{Candidate, Cut, Item, Ledger, Record, place};
use lanternwire_evidence::{BadClaim, accused};
use lanternwire_protocol::{
    BadSignature, Cascade, Descriptor, Digest, Epoch, Evidence, Foreign, NodeId, Round, Rules,
    Seat, Signed, Silence, Standing,
};

use super::{LISTED_TERMS, Refill, rationed};

#[derive(Debug)]
pub(crate) struct First;

impl Rulebook for First {
    fn rules(&self) -> Rules {
        Rules::FIRST
    }

    super::fifth::by_stated_version!();

    fn name(&self, name: &str) -> String {
        name.to_owned()
    }

    fn admits_weak_keys(&self) -> bool {
        true
    }

    /// Anybody could have signed for a weak key, so it makes no difference whether somebody did.
    fn overlooks(&self, evidence: &Evidence, fault: &BadClaim) -> bool {
        let signer = match evidence {
            Evidence::Proof(proof) => accused(proof).0,
            Evidence::Doubled(both) => both[0].signer,
            Evidence::Notice(one) => one.signer,
            Evidence::Refusal(one) => one.signer,
            Evidence::Silence(one) => one.signer,
            Evidence::Receipt(one) => one.signer,
            Evidence::Return(one) => one.signer,
            Evidence::Delivery(one) => one.signer,
        };
        let (BadClaim::Signature(fault) | BadClaim::Foreign(Foreign::Signature(fault))) = fault
        else {
            return false;
        };
        matches!(fault, BadSignature::Invalid(_)) && !signer.is_sound()
    }

    fn accuser(&self, seat: &Signed<Seat>) -> NodeId {
        seat.body.witness
    }

    fn stands(&self, _: &Ledger, _: NodeId, _: &Descriptor) -> bool {
        false
    }

    fn is_due(&self, _: &Item, _: Round) -> bool {
        true
    }

    fn admits(&self, item: &Item) -> bool {
        matches!(item, Item::Descriptor(_) | Item::Evidence(_) | Item::Change(_))
    }

    fn voids(&self, answer: &Evidence, silence: &Silence) -> bool {
        lanternwire_evidence::voids(answer, silence)
    }

    fn charge(&self, ledger: &Ledger, grounds: &Grounds, record: &mut Record) {
        let (epoch, term) = (ledger.next_epoch(), &record.term);
        for member in record.members.iter_mut().filter(|_| !term.is_repair(epoch)) {
            let is_time = term.draws(member.judged, epoch).is_multiple_of(LONGEST);
            if member.standing == Standing::Good && is_time {
                member.strikes = member.strikes.saturating_sub(1);
            }
        }
        for (relay, offence) in offences(ledger, grounds) {
            let at = record.index_of(relay).expect("only members have slots");
            let member = &mut record.members[at];
            if !member.is_expelled() {
                suspend(member, epoch, &record.term);
                member.judged = offence;
            }
        }
    }

    fn cut_draws(&self, cut: &Cut) -> u64 {
        if cut.drawn { 24 } else { 2 }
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

    fn repair_rounds(&self, ledger: &Ledger) -> RangeInclusive<Round> {
        rationed(ledger, |made, rounds| made * rounds.div_ceil(6))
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
        let first = record.term.first(ledger.next_epoch());
        Refill::new(from, &record.cuts, first).place(&record.term.drawn, seed)
    }
}

/// Each relay to suspend, with the last epoch in which it offended.
fn offences(ledger: &Ledger, grounds: &Grounds) -> BTreeMap<NodeId, Epoch> {
    let mut offences = BTreeSet::new();
    let mut accusers: BTreeMap<_, (BTreeSet<NodeId>, Epoch)> = BTreeMap::new();
    for (subject, item) in grounds.unvoided(ledger) {
        match (*subject, item.silence()) {
            (Subject::Doubled { relay, epoch }, _) => drop(offences.insert((relay, epoch))),
            (Subject::Silence { relay, term, accuser }, Some(silence)) => {
                let (seats, last) = accusers.entry((relay, term)).or_default();
                seats.insert(accuser);
                *last = silence.batch.epoch.max(*last);
            }
            _ => {}
        }
    }
    accusers.retain(|_, (seats, _)| seats.len() >= ledger.roster().thresholds().suspenders);
    offences.extend(accusers.into_iter().map(|((relay, _), (_, last))| (relay, last)));
    offences.into_iter().collect()
}
