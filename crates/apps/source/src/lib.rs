//! What a news app embeds. See `docs/guides/apps.md`.
//!
//! A [`Source`] runs a phone on a thread of its own and sends cover whenever its app lets it. All
//! that would show it had been used is in the vault, which every phone has and writes alike.

mod choice;
mod connection;
mod contents;
mod diary;
mod drafts;
mod error;
#[cfg(unix)]
mod events;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod handset;
mod history;
mod hosted;
mod outlook;
#[cfg(feature = "page")]
pub mod page;
mod patch;
mod phrase;
#[cfg_attr(unix, path = "platform/native.rs")]
#[cfg_attr(target_family = "wasm", path = "platform/browser.rs")]
mod platform;
#[cfg(unix)]
mod proxy;
mod recent;
mod source;
mod trace;
mod vault;
mod wipe;
#[cfg(target_family = "wasm")]
mod worker;

pub use connection::Connection;
pub use drafts::Draft;
pub use error::SourceError;
#[cfg(unix)]
pub use events::{Event, Listener, end_events};
pub use handset::{Handset, Newsroom, Recipient, Status, check_body, check_message};
pub use history::{Message, Progress, Thread};
pub use lanternwire_message::{Body, MAX_TEXT};
pub use lanternwire_picture::{BadPicture, MAX_FILE};
pub use outlook::{LONG_TEXT, Leaving, Outlook, outlook, seconds_for};
pub use phrase::new_passphrase;
#[cfg(unix)]
pub use proxy::{Route, forget_proxy, proxy_of};
pub use source::{HandOver, Picture, Source};
pub use trace::{HopReceipt, Trace};
pub use wipe::file_names;
#[cfg(unix)]
pub use wipe::folder::wipe_folder;

/// A Rust program installs this itself, or a lock leaves texts in freed memory.
#[cfg(any(feature = "bindings", target_family = "wasm"))]
#[global_allocator]
static HEAP: lanternwire_forget::Allocator = lanternwire_forget::Allocator::new();

#[cfg(feature = "bindings")]
uniffi::setup_scaffolding!("lanternwire");
