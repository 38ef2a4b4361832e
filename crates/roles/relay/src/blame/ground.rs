//! What a relay has seen that makes it plead a setback. The statement gives only the kind.

use lanternwire_protocol::{Mishap, Round};
use serde::{Deserialize, Serialize};

use super::pleas::AFTERMATH_ROUNDS;

/// The setback that rides in a relay's pings, as its volunteer is told of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Plea {
    /// The round up to which it answers for its links alone.
    pub round: Round,
    pub ground: Ground,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Ground {
    Paused,
    /// A link failed after a short pause, or a short break in its line.
    Napped,
    CutOff,
    Restarted,
    Disk,
    /// A link failed while it lacked a core, its disk or its line.
    Strained,
    /// A link failed while a queue stood in its line.
    FullLine,
    LossyLine,
}

impl Ground {
    /// It troubles a place that begins up to this many rounds later. A lapse troubles none, and a plea
    /// there would only hold back its disputes.
    pub(super) fn reach(self) -> u64 {
        if matches!(self, Self::Restarted | Self::Disk) { 0 } else { AFTERMATH_ROUNDS }
    }

    pub(super) fn kind(self) -> Mishap {
        match self {
            Self::Paused | Self::Napped => Mishap::Paused,
            Self::CutOff => Mishap::CutOff,
            Self::Restarted => Mishap::Restarted,
            Self::Disk => Mishap::Disk,
            Self::Strained | Self::FullLine | Self::LossyLine => Mishap::Swamped,
        }
    }
}
