//! Checked trails, proofs, verdicts and the one judge. Everything here is a pure function that
//! phones, relays, witnesses, authorities and auditors share. See `docs/spec/statements.md`.

mod chain;
mod examine;
mod fact;
mod judge;
mod list;
mod steps;
mod verdict;
mod way_back;

pub use chain::{BadTrail, Chain, receipt_conflict};
pub use examine::{Examined, Trees, examine, examine_with, trace, trace_with};
pub use fact::{Blame, Fact, batch_of, check_evidence, voids};
pub use judge::{BadClaim, Conviction, Lie, MAX_PROOF_BYTES, accused, judge};
pub use list::{List, slices};
pub use steps::Weight;
pub use verdict::{
    Outcome, check_acceptance, check_answered, check_kept_acceptance, check_reports, check_verdict,
};
