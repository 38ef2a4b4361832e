//! Where the rules of each release differ from the current ones, faults included.
//!
//! Only the audit comes here, to rebuild the documents that were made under them. What these
//! functions return is frozen.

mod fifth;
mod first;
mod fourth;
mod refill;
mod second;
mod third;

use std::ops::RangeInclusive;

use lanternwire_directory::Ledger;
use lanternwire_directory::steps::{Current, Rulebook};
use lanternwire_protocol::{Round, Rules};

pub(crate) use fifth::Fifth;
pub(crate) use first::First;
pub(crate) use fourth::Fourth;
pub use refill::Refill;
pub(crate) use second::Second;
pub(crate) use third::Third;

/// No epoch was shorter.
const LEAST_ROUNDS: u64 = 10;

/// The terms for which repairs were listed.
const LISTED_TERMS: u64 = 6 * 24;

/// For rules that a checked directory names.
pub(crate) fn rulebook(rules: Rules) -> &'static dyn Rulebook {
    match rules {
        Rules::FIRST => &First,
        Rules::SECOND => &Second,
        Rules::THIRD => &Third,
        Rules::FOURTH => &Fourth,
        Rules::FIFTH => &Fifth,
        _ => &Current,
    }
}

/// Repairs were rationed. Given those made so far and a term's rounds, `delay` gives the rounds of
/// the term that must pass before the next.
fn rationed(ledger: &Ledger, delay: impl Fn(u64, u64) -> u64) -> RangeInclusive<Round> {
    let (last, rounds) = (ledger.roster(), ledger.roster().term_rounds());
    let made = last.epoch.0 - ledger.record().term.first(last.epoch).0;
    let first = (last.due() - rounds + delay(made, rounds)).max(last.starts + LEAST_ROUNDS);
    first..=last.due() - LEAST_ROUNDS.max(2 * last.params.lead_rounds)
}
