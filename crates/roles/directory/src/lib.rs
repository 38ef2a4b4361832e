//! The authorities: agreement on each epoch's document and its archive.
//!
//! A witness's [`Liaison`] passes checked [`Item`]s up. Each [`Authority`] signs a report of those
//! it holds, the authorities agree on a [`Basis`] of a quorum of reports, release the seed, each
//! [`build()`] the same [`Document`], and certify it.

mod agreement;
mod amendment;
mod archive;
mod authority;
mod basis;
mod budget;
mod build;
mod change;
mod clerk;
mod conduct;
mod document;
mod fork;
mod hearing;
mod intake;
mod item;
mod ledger;
mod liaison;
mod liveness;
mod obstacle;
mod old_formats;
mod past;
mod pool;
mod rest;
mod rulebook;
mod search;
mod seconding;
pub mod talk;
mod term;
mod vetting;

pub use agreement::proposer;
pub use archive::Archive;
pub use authority::{Authority, Config, OpenError};
pub use basis::{BadBasis, Basis, Bits, Checked, Report};
pub use build::{Candidate, MOST_OF_A_PROVIDER, build, draw, notice_rounds, place, repair};
pub use change::{BadChange, MAX_NAME, is_name};
pub use conduct::{Conduct, Lapse, Offence, Snub};
pub use document::{BadDocument, Cut, Document, Expulsion, Membership, Record};
pub use item::{Item, Loss};
pub use ledger::Ledger;
pub use liaison::Liaison;
pub use obstacle::Obstacle;
pub use old_formats::Late;
pub use past::Past;
pub use rest::{Rest, Rests, Settled};
pub use term::Term;

/// The steps of [`build()`], from which the auditor puts earlier releases' rules together.
pub mod steps {
    pub use crate::build::{Grounds, Judge, LONGEST, Parting, charge, deal, spread, suspend};
    pub use crate::item::Subject;
    pub use crate::rulebook::{Current, Rulebook, is_own_refusal, rationed_repair};
}
