//! Which tips an owner that is short of room leaves at the mailbox.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_machine::Steady;
use lanternwire_message::ThreadId;

use crate::Inbox;

/// Each takes fewer tips than the one before.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    serde::Serialize,
    BorshSerialize,
    BorshDeserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Intake {
    #[default]
    All,
    /// Those that have done the work, and those of live threads.
    Worked,
    Live,
    Nothing,
}

impl Intake {
    pub(crate) fn takes(self, worked: bool, is_live: bool) -> bool {
        match self {
            Self::All => true,
            Self::Worked => worked || is_live,
            Self::Live => is_live,
            Self::Nothing => false,
        }
    }
}

impl Inbox {
    /// The tips that were left are fetched again once the intake is wider than it was then.
    pub fn set_intake(&mut self, intake: Intake, live: BTreeSet<ThreadId>, now: Steady) {
        self.intake = (intake, live);
        if intake < self.register.narrowest() {
            self.fetch_again(now);
        }
    }
}
