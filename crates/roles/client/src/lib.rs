//! The phone. See `docs/spec/phones.md`.
//!
//! One [`Phones`] hosts any number of phones, which share what is public: the time, directories,
//! keys, checked signatures and batches' verdicts. Each learns for itself that an entry is closed.
//! A phone that only sends cover takes 12 bytes between its slots.
//!
//! What a phone visibly does never depends on what its packet held, nor on damage to that one
//! packet. The modules that make calls (`view`, `flight`, `tries`, `inquiry`) never read a payload
//! or open an answer, and those that do (`mail`, `complaint`) only ever fill the next slot.

mod bulletins;
mod calendar;
mod cargo;
mod clock;
mod cohort;
mod complaint;
mod directories;
mod errand;
mod event;
mod exits;
mod flight;
mod inquiry;
mod mail;
mod outage;
mod phones;
mod post;
mod search;
mod timekeeper;
mod timers;
mod tries;
mod view;

pub use cohort::{Cohort, Order};
pub use event::{Ending, Event, MessageId, PhoneId, Refused, Slot, State, ThreadId, TryId};
pub use mail::{Mail, PACE};
pub use phones::{Config, Phones};
pub use timekeeper::SURVEY_ROUNDS;
pub use view::SURVEYED;
