//! The steps in building a document that differ between the current rules and the released ones.
//! Each method's own body is the current rule, which the auditor's crate overrides.
//!
//! Every other step is shared. To change a step, first make it a method here, and give its old
//! body to each release. The audit of `vectors/archives` fails until that is done.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use lanternwire_evidence::BadClaim;
use lanternwire_protocol::{
    Cascade, Descriptor, Digest, Epoch, Evidence, NodeId, Owed, Roster, Round, Rules, Seat,
    Setback, Signed, Silence, Version, fold,
};

use crate::build::{Grounds, Judge, charge, draw, ids, notice_rounds, repair};
use crate::item::Subject;
use crate::{Candidate, Cut, Item, Late, Ledger, Record, Rest};

/// A lapse counts after this many rounds. By then the reports show whether its relay has gone, so
/// it isn't placed again and charged a second time for the same stop.
const SETTLE_ROUNDS: u64 = 2;

pub trait Rulebook: std::fmt::Debug + Sync {
    fn rules(&self) -> Rules;

    /// The version that every seat which reports is taken to speak.
    fn version(&self, last: &Roster) -> Version {
        last.version()
    }

    /// What an admission must name as the listing that it follows.
    fn listing(&self, last: &Roster, root: NodeId) -> Option<Digest> {
        Some(last.listing_of(root))
    }

    /// Bars a root key that has been replaced, or a petition from before its first listing would hold again.
    fn bar_replaced(&self, _last: &Roster, root: NodeId, record: &mut Record) {
        record.withdrawn.insert(root);
    }

    /// Whether a setback answers no longer for its own signer's dispute of a batch of this round.
    fn is_over(&self, _last: &Roster, setback: &Setback, round: Round) -> bool {
        setback.is_over_by(round)
    }

    /// Whether evidence from this epoch against a drawn link counts until the draw.
    fn lasts_the_term(&self, ledger: &Ledger, epoch: Epoch) -> bool {
        self.is_of_last_draw(ledger, epoch)
    }

    /// Two operators, or two newsrooms, are one if this is the same for their names.
    fn name(&self, name: &str) -> String {
        fold(name)
    }

    /// Whose voice a seat's report of silence is: its root's, because a seat can take a new
    /// witness key with every repair.
    fn accuser(&self, seat: &Signed<Seat>) -> NodeId {
        seat.signer
    }

    /// Whether a report may hold an item of this kind.
    fn admits(&self, item: &Item) -> bool {
        !matches!(item, Item::Late(_))
    }

    fn late_subject(&self, _: &Ledger, _witness: NodeId, _: &Late) -> Option<Subject> {
        None
    }

    /// Whether an id that anybody could sign with may join and sign.
    fn admits_weak_keys(&self) -> bool {
        false
    }

    /// Whether evidence counts though its check has found this fault.
    fn overlooks(&self, _: &Evidence, _: &BadClaim) -> bool {
        false
    }

    /// Whether an offer for an earlier epoch still counts: it does while its key is the listed one.
    /// Repairs can follow each other faster than a sound relay hears of them.
    fn stands(&self, ledger: &Ledger, relay: NodeId, offer: &Descriptor) -> bool {
        let mut placed = ledger.roster().cascades.iter().flatten();
        offer.epoch <= ledger.epoch()
            && placed.any(|one| (one.id, one.mix_key) == (relay, offer.mix_key))
    }

    /// Whether an item can count in the round `now`. Nothing that a relay signs could void a report
    /// about a round that is still to come.
    fn is_due(&self, item: &Item, now: Round) -> bool {
        match item {
            Item::Lapse(lapse) => lapse.place().0.round + SETTLE_ROUNDS <= now,
            Item::Dispute(dispute) => Rest::is_recent(dispute.body.batch.round, now),
            _ => item.silence().is_none_or(|silence| silence.batch.round <= now),
        }
    }

    /// Whether a statement shows that a relay was not silent after all. Its own late refusal
    /// stands in for the receipt that it is then too late to sign, and is no answer for what it has kept.
    fn voids(&self, answer: &Evidence, silence: &Silence) -> bool {
        (silence.owed == Owed::Receipt || !is_own_refusal(answer, silence))
            && lanternwire_evidence::voids(answer, silence)
    }

    /// Suspends, and forgives strikes.
    fn charge(&self, ledger: &Ledger, grounds: &Grounds, record: &mut Record) {
        charge(ledger, grounds, record, |conduct, _| conduct.late.clear());
    }

    /// Has a relay answer alone for a dispute, by its setback.
    fn plead(&self, judge: &Judge, rest: Rest, relay: NodeId, record: &mut Record) {
        judge.plead(rest, relay, record);
    }

    /// Has both ends of a dispute rest, for as long as `rest` says at most.
    fn rest(&self, judge: &Judge, rest: Rest, record: &mut Record) {
        judge.begin(rest, record);
    }

    /// Whether a notice cuts its link, and a repair lists new cuts.
    fn cuts_early(&self) -> bool {
        self.rules() <= Rules::FOURTH
    }

    /// Whether the last draw's links are those of this epoch's term. A later draw may join two
    /// relays again, and that must not bring back a cut that has lapsed.
    fn is_of_last_draw(&self, ledger: &Ledger, epoch: Epoch) -> bool {
        ledger.record().term.draws(epoch, ledger.epoch()) == 0
    }

    /// The draws for which a cut stands.
    fn cut_draws(&self, cut: &Cut) -> u64 {
        cut.lapse()
    }

    /// The epochs for which a cut that isn't drawn stands, and evidence about a repair's link counts.
    fn cut_epochs(&self) -> u64 {
        Cut::EPOCHS
    }

    /// The terms for which a record lists repairs: longer than a cut or any evidence lasts.
    fn listed_terms(&self) -> u64 {
        2 * Ledger::WINDOW
    }

    /// The rounds in which a repair of an epoch with cascades may start. Its reports come no sooner
    /// than that epoch's start, so nobody has to hold two directories that are yet to start.
    fn repair_rounds(&self, ledger: &Ledger) -> RangeInclusive<Round> {
        let last = ledger.roster();
        last.starts + notice_rounds(&last.params)..=last.last_repair()
    }

    fn draw(&self, from: Vec<Candidate>, cuts: &[Cut], seed: &Digest) -> Vec<Cascade> {
        draw(from, cuts, seed)
    }

    fn repair(
        &self,
        ledger: &Ledger,
        record: &mut Record,
        from: &[Candidate],
        starts: Round,
        seed: &Digest,
    ) -> Vec<Cascade> {
        rationed_repair(ledger, record, from, (starts, seed), repair)
    }
}

/// Takes the arguments of [`repair`].
type Repair =
    fn(&[Cascade], usize, &[Candidate], &BTreeSet<NodeId>, &[Cut], &Digest) -> Vec<Cascade>;

/// A repair within its stint's ration, and from the draw's cascades if it is a reset.
pub fn rationed_repair(
    ledger: &Ledger,
    record: &mut Record,
    from: &[Candidate],
    (starts, seed): (Round, &Digest),
    repair: Repair,
) -> Vec<Cascade> {
    let last = ledger.roster();
    let restored = ledger.resets(starts).then(|| record.term.restored(from));
    let running = restored.as_ref().unwrap_or(&last.cascades);
    let mut arrivals: BTreeSet<_> = from.iter().map(|one| one.entry.id).collect();
    last.relays().for_each(|(listed, _)| _ = arrivals.remove(&listed));
    let left = record.members.iter().filter(|one| one.has_left()).map(|one| one.id);
    let pairs = record.rests.resting.iter().filter(|rest| rest.with.is_some());
    let out: BTreeSet<_> = pairs.flat_map(|one| one.ends()).chain(left).collect();
    let fives = match restored {
        Some(_) => record.term.drawn.clone(),
        None => last.cascades.iter().map(ids).collect(),
    };
    let paid = fives.iter().filter(|five| five.iter().any(|id| out.contains(id))).count();
    if ledger.begins_stint(starts) {
        record.term.rebuilt = 0;
    }
    record.term.ration(running, from, paid, |running, most| {
        repair(running, most.min(ledger.most_cascades()), from, &arrivals, &record.cuts, seed)
    })
}

pub fn is_own_refusal(answer: &Evidence, silence: &Silence) -> bool {
    matches!(answer, Evidence::Refusal(one) if one.body.hop == silence.hop)
}

#[derive(Debug)]
pub struct Current;

impl Rulebook for Current {
    fn rules(&self) -> Rules {
        Rules::CURRENT
    }
}
