//! Whom an escort reports when a batch that it carried is lost. The witness and the model check both
//! use this.
//!
//! Invariant: nothing that others sign, withhold or send by another way makes this name a running,
//! reachable, honest relay. Such a relay answers what the escort hands it within its turn. And while
//! every turn is brisk, none of its timers runs out and it has no cause to refuse.

use std::time::Duration;

use lanternwire_protocol::{Hop, Owed, Reason, Schedule};

/// All that an escort has seen of one batch, up to the first word against it.
#[derive(Clone, Debug, Default)]
pub struct Passage {
    /// In order. The last may not be over.
    pub turns: Vec<Turn>,
    pub objection: Option<(Hop, Objection)>,
    /// The entry signed for it well before its round had ended. A hop may ignore such a batch.
    pub is_early: bool,
    /// The round's other batches may have left no room for it.
    pub may_not_fit: bool,
}

/// The time for which the batch waited for one hop.
#[derive(Clone, Copy, Debug)]
pub struct Turn {
    pub hop: Hop,
    pub owed: Owed,
    /// The time that the batch, and those ahead of it, may take to cross a link.
    pub transit: Duration,
    /// The time in which the escort was awake, and nothing long was moving.
    pub counted: Duration,
    /// The rest, which may be the fault of the escort's own machine or line.
    pub excused: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Objection {
    Notice,
    Refusal(Reason),
}

impl Passage {
    /// The one relay that the escort saw cause the loss.
    pub fn culprit(&self, schedule: &Schedule, exit: Hop) -> Option<Hop> {
        if self.is_early {
            return Some(Hop::ENTRY);
        }
        if let Some(turn) = self.turns.iter().find(|turn| turn.overrun(schedule, exit).is_some()) {
            return Some(turn.hop);
        }
        let (hop, objection) = self.objection?;
        let is_plausible = match objection {
            // These are lapses, and are charged as such.
            Objection::Refusal(Reason::Restarted | Reason::NoMixKey | Reason::DiskFull) => true,
            Objection::Refusal(Reason::TooLarge) if self.may_not_fit => true,
            _ => !self.is_brisk(schedule),
        };
        (!is_plausible).then_some(hop)
    }

    /// Whether the batch has kept ahead of every honest hop's timers.
    fn is_brisk(&self, schedule: &Schedule) -> bool {
        let (round, spent) = (schedule.patience(0), |turn: &Turn| turn.counted + turn.excused);
        let whole: Duration = self.turns.iter().map(spent).sum();
        // The second hop waits two rounds for a batch, whatever its size.
        let has_begun = self.turns.first().is_none_or(|first| spent(first) <= round * 3 / 2);
        let is_smooth = |turn: &Turn| turn.excused <= turn.transit + round / 32;
        has_begun
            && whole <= round * (Schedule::DELIVERY_ROUNDS as u32 - 2)
            && self.turns.iter().all(is_smooth)
    }
}

impl Turn {
    /// How far past its time this turn is. The exit's last includes its wait for the mailboxes.
    pub fn overrun(&self, schedule: &Schedule, exit: Hop) -> Option<Duration> {
        let slices = schedule.patience(0) + self.transit * 4 / 3;
        let waits = (self.hop, self.owed) == (exit, Owed::Return);
        let allowed = schedule.turn() + self.transit + if waits { slices } else { Duration::ZERO };
        self.counted.checked_sub(allowed).filter(|over| !over.is_zero())
    }
}
