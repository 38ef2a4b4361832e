//! The steps in building a document that differ between the current rules and the released ones.
//!
//! Every other step is shared. To change a shared step, first make it a method here and move its
//! old body to [`crate::released`]. The audit of `vectors/archives/1` fails until that is done.

use lanternwire_protocol::{NodeId, Round, Rules, Seat, Signed, Silence, fold};

use crate::released::Released;
use crate::{Item, Ledger};

pub(crate) trait Rulebook: std::fmt::Debug + Sync {
    fn rules(&self) -> Rules;

    /// Two operators, or two newsrooms, are one if this is the same for their names.
    fn name(&self, name: &str) -> String;

    /// Whose voice a seat's report of silence is.
    fn accuser(&self, seat: &Signed<Seat>) -> NodeId;

    /// Whether a report of silence can count in the round `now`.
    fn is_due(&self, silence: &Silence, now: Round) -> bool;

    /// The costly half of an item's check.
    fn is_authentic(&self, ledger: &Ledger, item: &Item) -> bool;
}

/// For rules that a checked directory names.
pub(crate) fn of(rules: Rules) -> &'static dyn Rulebook {
    if rules == Rules::RELEASED { &Released } else { &Current }
}

#[derive(Debug)]
pub(crate) struct Current;

impl Rulebook for Current {
    fn rules(&self) -> Rules {
        Rules::CURRENT
    }

    fn name(&self, name: &str) -> String {
        fold(name)
    }

    /// The root, because a seat can take a new witness key with every repair.
    fn accuser(&self, seat: &Signed<Seat>) -> NodeId {
        seat.signer
    }

    /// Nothing that a relay signs could void a report about a round that is still to come.
    fn is_due(&self, silence: &Silence, now: Round) -> bool {
        silence.batch.round <= now
    }

    fn is_authentic(&self, ledger: &Ledger, item: &Item) -> bool {
        ledger.is_signed(item)
    }
}
