//! The only time by which anything is erased or given up on.

use lanternwire_protocol::{Roster, Round};

/// A round that the network has certainly reached, because witnesses have said so. It may lag
/// behind the present, and is never ahead of it. Whatever erases or expires takes one of these,
/// and no wall clock can make one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Confirmed {
    round: Round,
    leap: Option<Leap>,
}

/// A recent gap of over a day, which may yet prove to be every clock wrong at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub(crate) struct Leap {
    pub(crate) from: Round,
    pub(crate) to: Round,
}

impl Confirmed {
    pub(crate) fn new(round: Round, leap: Option<Leap>) -> Self {
        Self { round, leap }
    }

    /// What a directory's signatures prove. Authorities date it by the witnesses' time, and sign
    /// it a little before it starts.
    pub fn by_directory(roster: &Roster) -> Self {
        Self::new(roster.starts - 2 * roster.params.lead_rounds, None)
    }

    /// For one who can't ask the witnesses: the latest round that `needed` servers each say
    /// witnesses have confirmed to them.
    pub fn by_servers(told: impl IntoIterator<Item = Round>, needed: usize) -> Self {
        let mut told: Vec<Round> = told.into_iter().collect();
        told.sort_unstable();
        Self::new(told.into_iter().nth_back(needed - 1).unwrap_or_default(), None)
    }

    /// Once a monotonic clock has counted this many more rounds.
    pub fn later(self, rounds: u64) -> Self {
        Self { round: self.round + rounds, ..self }
    }

    /// The round by which to judge the age of what is kept for days. For a day after a great leap
    /// it stays where it was before.
    pub fn round(self) -> Round {
        self.leap.map_or(self.round, |leap| leap.from)
    }

    /// Whatever is dated before this has lived for `rounds`. A leap counts only once that many
    /// rounds have followed it, or a day has.
    pub fn ago(self, rounds: u64) -> Round {
        let outlived = self.leap.is_none_or(|leap| self.round - rounds >= leap.to);
        (if outlived { self.round } else { self.round() }) - rounds
    }
}
