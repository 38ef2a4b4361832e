//! What a news app embeds. See `docs/source.md`.
//!
//! A [`Source`] runs a phone on a thread of its own and sends cover for as long as it lives. All
//! that would show it had been used is in the vault, which every phone has and writes alike.

mod error;
mod handset;
mod history;
pub mod page;
mod phrase;
mod source;
mod trace;
mod vault;

pub use error::SourceError;
pub use handset::{Handset, Newsroom, Status};
pub use history::{Message, Progress, Thread};
pub use lanternwire_message::MAX_TEXT;
pub use phrase::new_passphrase;
pub use source::Source;
pub use trace::{HopReceipt, Trace};

#[cfg(feature = "bindings")]
uniffi::setup_scaffolding!("lanternwire");
