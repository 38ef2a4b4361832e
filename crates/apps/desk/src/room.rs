//! The bound on what a desk holds, since every thread is in memory while it is unlocked.
//!
//! As it fills, it leaves more kinds of tip at the mailbox, the cheapest to send first. Nothing is
//! erased to make room.

use std::collections::BTreeSet;

use lanternwire_inbox::Intake;
use lanternwire_machine::Steady;

use crate::Desk;

/// The bytes of threads from which a desk takes no tip.
pub(crate) const ROOM: u64 = 4 << 30;

impl Desk {
    /// For a host that has less memory than a desk may otherwise use.
    pub fn set_room(&mut self, bytes: u64) {
        (self.room, self.rationed) = (bytes, None);
    }

    /// It widens only once a quarter of the room is free again, since all that was left is then fetched.
    pub(crate) fn ration(&mut self, now: Steady) {
        if self.rationed.replace(self.store.version) == Some(self.store.version) {
            return;
        }
        let at = |held: u64| match held {
            _ if held >= self.room => Intake::Nothing,
            _ if held >= self.room / 2 => Intake::Live,
            _ if held >= self.room / 16 => Intake::Worked,
            _ => Intake::All,
        };
        let held = self.store.weight();
        let intake = self.inbox.summary().intake.clamp(at(held), at(held + held / 3));
        let mut live = BTreeSet::new();
        if intake != Intake::All {
            live.extend(self.store.all().filter(|one| one.is_live()).map(|one| one.key.id()));
            live.extend(self.canary.threads);
        }
        self.inbox.set_intake(intake, live, now);
    }

    /// Whether tips wait at the mailbox for lack of room.
    pub fn leaves_tips(&self) -> bool {
        let inbox = self.inbox.summary();
        inbox.intake != Intake::All || inbox.lacks_room
    }

    /// What a flood keeps from the desk, if anything.
    pub fn flood(&self) -> Option<String> {
        let inbox = self.inbox.summary();
        let left = match inbox.intake {
            Intake::All => None,
            Intake::Worked => Some("tips that skipped the work"),
            Intake::Live => Some("all tips but those of live threads"),
            Intake::Nothing => Some("all new tips"),
        };
        let left = left.map(|left| {
            format!(
                "The desk holds so much that it leaves {left} at the mailbox, where they expire. \
                 Delete the junk, and erase it from Deleted."
            )
        });
        let flooded = inbox.flooded.then(|| {
            "The mailbox is flooded, probably with junk, and takes only a ration of what comes. \
             Sources' phones keep trying, for a month."
                .to_owned()
        });
        let crowded = inbox.lacks_room.then(|| {
            "Junk has outgrown the disk, so tips that were sent slowly come a day or more late, and \
             only while the desk stays open. Give the desk more disk."
                .to_owned()
        });
        left.into_iter().chain(crowded).chain(flooded).reduce(|one, other| format!("{one} {other}"))
    }
}
