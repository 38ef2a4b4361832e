//! The phone. See `docs/spec/phones.md`.
//!
//! One [`Phones`] hosts any number of phones, which share what is public: the time, directories,
//! keys and checked signatures. Each makes its own calls, and acts only on what those bring.
//! A phone that only sends cover takes 24 bytes between its slots.
//!
//! What a phone visibly does never depends on what its packet held, nor on damage to that one
//! packet. The modules that make calls (`view`, `flight`, `inquiry`) never read a payload
//! or open an answer, and those that do (`outbox`, `mail`, `complaint`) only ever fill the next slot.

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
mod outbox;
mod phones;
mod post;
mod rides;
mod saved_flight;
mod search;
mod sharing;
mod timekeeper;
mod view;
mod visit;

pub use cohort::Cohort;
pub use directories::{FILE as DIRECTORY_FILE, Unusable, voids};
pub use errand::Errands;
pub use event::{Ending, Event, MessageId, PhoneId, Refused, Slot, State, ThreadId};
pub use lanternwire_caller::{MOST_SEATS, TryId};
pub use mail::{
    Addressee, Latecomer, Latecomers, Looking, Mail, ReleasedMail, ReleasedSealings, is_founder,
};
pub use outbox::{AT_ONCE, FILE as OUTBOX_FILE, Label, Notch, PieceId, Stub, Tenure, Way};
#[cfg(feature = "fuzzing")]
pub use outbox::{Outbox, OutboxFile, Outcome};
pub use phones::{Config, Phones};
pub use post::{PACE, THINNING};
pub use rides::Allowance;
pub use saved_flight::FILE as FLIGHT_FILE;
pub use sharing::share_equal_copies;
pub use view::{KEYS_FILE, VERSION as KEYS_VERSION};
pub use visit::Pace;
