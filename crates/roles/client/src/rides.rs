//! When a slot rides: sends its piece again through another cascade, before the phone's next slot.
//! See "Rides" in `docs/spec/phones.md`.
//!
//! Invariants: nothing inside an answer brings a ride on or calls one off, and a phone makes no more
//! rides than it has had wakes, and slots that needed none.

use lanternwire_caller::End;
use lanternwire_machine::{Duration, Rng, Steady};
use lanternwire_protocol::{Round, Schedule};
use rand::Rng as _;

use crate::Slot;
use crate::calendar::Due;
use crate::cargo::Spare;
use crate::clock::Clock;

/// The rides that a phone may save up.
const MOST_SAVED: u8 = 4;

/// A phone that has found the network full makes no ride until so many slots in a row have had room.
const CALM_SLOTS: u8 = 4;

/// One of a slot's tries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Attempt {
    pub slot: Slot,
    /// The rounds since the slot's own, so 0 for its first try.
    pub ride: u8,
}

impl Attempt {
    pub fn first(slot: Slot) -> Self {
        Self { slot, ride: 0 }
    }

    pub fn round(self) -> Round {
        self.slot.round + u64::from(self.ride)
    }
}

/// What one phone has earned.
#[derive(Clone, Copy, Default)]
pub struct Allowance {
    saved: u8,
    /// The slots that must still find room.
    crowded: u8,
}

impl Allowance {
    /// Takes one ride, if the phone may make it.
    pub fn spend(&mut self) -> bool {
        let may = self.saved > 0 && self.crowded == 0;
        self.saved -= u8::from(may);
        may
    }

    /// Notes a slot that was answered promptly, and without a ride.
    pub fn earn(&mut self) {
        self.saved = MOST_SAVED.min(self.saved + 1);
    }

    /// A mass failure leaves too little room for a round or two. A slot that finds none by its last try
    /// shows that the network is full, and rides would feed that.
    pub fn note_end(&mut self, attempt: Attempt, end: &End) {
        let is_full = matches!(end, End::Full | End::Crowded | End::Unheard);
        if is_full && (attempt.ride == Schedule::RIDE_ROUNDS || self.crowded > 0 || self.saved == 0)
        {
            self.crowded = CALM_SLOTS;
        } else if !is_full && attempt.ride == 0 {
            self.crowded = self.crowded.saturating_sub(1);
        }
    }
}

/// What an entry has shown of a try.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stage {
    #[default]
    Nothing,
    Token,
    /// Its gateway has the phone come back for the receipt.
    PutOff,
    Receipt,
}

/// Where a slot stands, over all of its tries.
pub struct Journey {
    pub due: Steady,
    pub spare: Spare,
    /// The number that gives its slot's lanes, and the one that gives the seats which that calls after its home.
    pub lanes: u32,
    pub lot: u64,
    /// Whether its next ride needs no allowance.
    pub has_free_ride: bool,
    /// Whether its newest try has ended on the entry's own word, so that no seat is to blame.
    pub clears_home: bool,
    /// Whether it will make no further ride.
    is_done: bool,
    /// Its newest try, and how far that has got.
    pub newest: u8,
    pub reached: Stage,
    /// The ride that it will make, and when its phone calls for that.
    pub planned: Option<(u8, Steady)>,
    pub open_tries: u8,
    /// Whether an entry has given an answer, and whether one has opened.
    pub is_answered: bool,
    pub is_confirmed: bool,
}

impl Journey {
    pub fn new(due: &Due, lot: u64, spare: Spare) -> Self {
        let (newest, reached, planned, open_tries, is_answered, is_confirmed) = Default::default();
        Self {
            due: due.at,
            spare,
            lanes: due.lanes,
            lot,
            has_free_ride: due.is_first,
            is_done: false,
            clears_home: false,
            newest,
            reached,
            planned,
            open_tries,
            is_answered,
            is_confirmed,
        }
    }

    pub fn forgo_rides(&mut self) {
        (self.is_done, self.planned) = (true, None);
    }

    /// Notes how one of its tries has ended. Returns whether the slot has been answered without a ride.
    pub fn note_end(&mut self, end: &End) -> bool {
        self.open_tries -= 1;
        self.clears_home = self.open_tries == 0 && matches!(end, End::Full | End::Failed(..));
        if matches!(end, End::Answered(..)) {
            (self.is_answered, self.planned) = (true, None);
        }
        self.is_answered && self.newest == 0
    }

    /// Plans a ride, since this try has failed or stopped, and gives its time. It falls in the first
    /// round that a phone which must call `lead` ahead can still make, up to the `last`.
    pub fn plan(
        &mut self,
        Attempt { slot, ride }: Attempt,
        (last, lead): (u8, Duration),
        (clock, now): (&Clock, Steady),
        rng: &mut Rng,
    ) -> Option<Steady> {
        if self.is_answered || self.is_done || ride != self.newest || self.planned.is_some() {
            return None;
        }
        let at = |ride, percent| {
            Steady(clock.at(Attempt { slot, ride }.round(), percent).0.saturating_sub(lead))
        };
        let next = (ride + 1..=last).find(|next| now <= at(*next, Schedule::LAST_RIDE))?;
        // A batch leaves when its round ends, so waiting for a late answer costs nothing. But a packet that
        // has not reached its entry has met bad seats, and its ride needs the time to pass them.
        let moments = match (self.open_tries, self.reached) {
            (0, _) => Schedule::SLOTS,
            (_, Stage::Nothing) => Schedule::EARLY_RIDES,
            _ => Schedule::RIDES,
        };
        let calls = at(next, rng.random_range(moments)).max(now);
        self.planned = Some((next, calls));
        Some(calls)
    }
}
