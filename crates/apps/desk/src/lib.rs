//! The journalists' program: threads in an encrypted store, and the pages that show them.
//!
//! [`Desk`] is the state machine, an inbox with a store behind it. [`Service`] locks and unlocks
//! one and runs it on a node, and [`web`] serves it on loopback. Without a member's passphrase, the
//! folder gives away the staff's names and the store's size, and nothing else.

mod access;
mod backup;
mod bookmark;
mod canary;
mod commit;
mod copies;
mod crossing;
mod deletion;
#[expect(clippy::disallowed_methods, reason = "upkeep, which shows nobody a thread")]
mod desk;
mod details;
mod digest;
mod draft;
mod error;
mod evidence;
mod export;
mod files;
#[expect(clippy::disallowed_methods, reason = "upkeep, which shows nobody a thread")]
mod filing;
mod health;
mod manage;
#[expect(clippy::disallowed_methods, reason = "upkeep, which shows nobody a thread")]
mod owed;
#[expect(clippy::disallowed_methods, reason = "upkeep, which shows nobody a thread")]
mod posting;
#[expect(clippy::disallowed_methods, reason = "upkeep, which shows nobody a thread")]
mod pseudonym;
mod recipients;
mod reserve;
#[expect(clippy::disallowed_methods, reason = "upkeep, which shows nobody a thread")]
mod retention;
#[expect(clippy::disallowed_methods, reason = "upkeep, which shows nobody a thread")]
mod room;
mod search;
mod service;
mod showing;
mod staff;
#[expect(clippy::disallowed_methods, reason = "upkeep, which shows nobody a thread")]
mod store;
mod team;
mod thread;
mod triage;
mod twin;
mod vault;
pub mod web;
mod words;

pub use backup::restore;
pub use canary::CanaryReport;
pub use copies::Grouping;
pub use deletion::Deletion;
pub use desk::{Desk, Setup};
pub use details::{Details, LabelCount, label_mark};
pub use error::Error;
pub use evidence::PictureView;
pub use export::Format;
pub use health::Line;
pub use lanternwire_inbox::{DeskKeys, Offline, ReadOnly, Recovery, hourly_upload};
pub use lanternwire_message::{DEFAULT_WORK_BITS, MessageId, ThreadId};
pub use manage::{Report, Rules};
pub use recipients::RecipientView;
pub use search::{Counts, Folder, Listing, Query, Row};
pub use service::{GENESIS, Service, create};
pub use showing::Showing;
pub use staff::{Login, Member};
pub use team::{Act, Code, Enrolment, Entry, LOG_DAYS, Rights, SET_UP_DAYS, Standing};
pub use thread::{Day, GRACE_DAYS, MessageView, State, ThreadView};
pub use triage::Change;
pub use words::finds;
