//! The steps in building a document that differ between the current rules and the released ones.
//!
//! Every other step is shared. To change a shared step, first make it a method here and move its
//! old body to [`crate::released`]. The audit of `vectors/archives/1` fails until that is done.

use lanternwire_protocol::{
    Cascade, Digest, Evidence, NodeId, Round, Rules, Schedule, Seat, Signed, Silence, fold,
};

use crate::build::{Grounds, charge, repair};
use crate::released::Released;
use crate::{Candidate, Cut, Item, Ledger, Record, Term};

/// A lapse counts after this many rounds. By then the reports show whether its relay has gone, so
/// it isn't placed again and charged a second time for the same stop.
const SETTLE_ROUNDS: u64 = 2;

pub(crate) trait Rulebook: std::fmt::Debug + Sync {
    fn rules(&self) -> Rules;

    /// Two operators, or two newsrooms, are one if this is the same for their names.
    fn name(&self, name: &str) -> String;

    /// Whose voice a seat's report of silence is.
    fn accuser(&self, seat: &Signed<Seat>) -> NodeId;

    /// Whether an item can count in the round `now`.
    fn is_due(&self, item: &Item, now: Round) -> bool;

    /// The costly half of an item's check.
    fn is_authentic(&self, ledger: &Ledger, item: &Item) -> bool;

    /// Whether a statement shows that a relay was not silent after all.
    fn voids(&self, answer: &Evidence, silence: &Silence) -> bool;

    /// Suspends, and forgives strikes.
    fn charge(&self, ledger: &Ledger, grounds: &Grounds, record: &mut Record);

    /// The draws for which a cut stands.
    fn cut_draws(&self, cut: &Cut) -> u64;

    /// The rounds of a term that must pass before a repair, when `made` have come before it.
    fn repair_delay(&self, made: u64, term_rounds: u64) -> u64;

    fn repair(
        &self,
        ledger: &Ledger,
        record: &Record,
        from: &[Candidate],
        seed: &Digest,
    ) -> Vec<Cascade>;
}

/// For rules that a checked directory names.
pub(crate) fn of(rules: Rules) -> &'static dyn Rulebook {
    match rules {
        Rules::FIRST => &Released,
        Rules::SECOND => &Current(Rules::SECOND),
        _ => CURRENT,
    }
}

#[derive(Debug)]
pub(crate) struct Current(Rules);

pub(crate) const CURRENT: &dyn Rulebook = &Current(Rules::CURRENT);

impl Rulebook for Current {
    fn rules(&self) -> Rules {
        self.0
    }

    fn name(&self, name: &str) -> String {
        fold(name)
    }

    /// The root, because a seat can take a new witness key with every repair.
    fn accuser(&self, seat: &Signed<Seat>) -> NodeId {
        seat.signer
    }

    /// Nothing that a relay signs could void a report about a round that is still to come.
    fn is_due(&self, item: &Item, now: Round) -> bool {
        match item {
            Item::Lapse(lapse) => lapse.place().0.round + SETTLE_ROUNDS <= now,
            // A restart loses a batch too. By then it has shown itself, as a lapse.
            Item::Late(late) => late.body.batch.round + Schedule::DELIVERY_ROUNDS <= now,
            _ => item.silence().is_none_or(|silence| silence.batch.round <= now),
        }
    }

    fn is_authentic(&self, ledger: &Ledger, item: &Item) -> bool {
        ledger.is_signed(item)
    }

    /// A refusal that comes in time stops a witness from reporting. One that comes later is no answer.
    fn voids(&self, answer: &Evidence, silence: &Silence) -> bool {
        !matches!(answer, Evidence::Refusal(one) if one.body.hop == silence.hop)
            && lanternwire_evidence::voids(answer, silence)
    }

    fn charge(&self, ledger: &Ledger, grounds: &Grounds, record: &mut Record) {
        charge(ledger, grounds, record);
    }

    fn cut_draws(&self, cut: &Cut) -> u64 {
        cut.lapse()
    }

    fn repair_delay(&self, made: u64, term_rounds: u64) -> u64 {
        let steps = Term::MOST_REPAIRS - Term::FIRST_REPAIRS + 1;
        (made + 1).saturating_sub(Term::FIRST_REPAIRS) * term_rounds.div_ceil(steps)
    }

    fn repair(
        &self,
        ledger: &Ledger,
        record: &Record,
        from: &[Candidate],
        seed: &Digest,
    ) -> Vec<Cascade> {
        repair(&ledger.roster().cascades, record.term.drawn.len(), from, seed)
    }
}
