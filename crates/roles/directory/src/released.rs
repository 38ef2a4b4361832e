//! Where the rules of version 0.1.0 differ from the current ones, faults included.
//!
//! Only the audit comes here, to rebuild the documents that were made under them. What these
//! functions return is frozen.

use lanternwire_protocol::{NodeId, Round, Rules, Seat, Signed, Silence};

use crate::rulebook::Rulebook;
use crate::{Item, Ledger};

#[derive(Debug)]
pub(crate) struct Released;

impl Rulebook for Released {
    fn rules(&self) -> Rules {
        Rules::RELEASED
    }

    fn name(&self, name: &str) -> String {
        name.to_owned()
    }

    fn accuser(&self, seat: &Signed<Seat>) -> NodeId {
        seat.body.witness
    }

    fn is_due(&self, _: &Silence, _: Round) -> bool {
        true
    }

    fn is_authentic(&self, ledger: &Ledger, item: &Item) -> bool {
        ledger.is_signed(item)
    }
}
