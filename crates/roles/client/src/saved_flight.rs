//! A late packet on disk, so that a phone which is killed while it waits still learns its verdict.
//!
//! Most phones run for seconds at a time. Without this, an entry could keep their answers back until
//! they had gone, and never be complained of. Only a piece is saved. The lot
//! that gives a slot to the outbox says nothing of tips.

use std::sync::Arc;

use lanternwire_caller::{Accepted, Checks};
use lanternwire_machine::Disk;
use lanternwire_protocol::packet::Sent;
use lanternwire_protocol::{Acceptance, Round, codec};
use lanternwire_store::{Error, snapshot};

use crate::view::View;
use crate::{PhoneId, Slot};

pub const FILE: &str = "flight";
const VERSION: u16 = 1;

/// With a snapshot's own bytes it fills one page.
const ROOM: usize = 4080;

/// A packet is late from the start of this round after its own. Nearly every answer comes sooner, so
/// on a sound network the file is hardly ever written.
pub const LATE_ROUNDS: u64 = 3;

/// A packet that an entry has signed for.
pub type Signed = (Arc<Sent>, Box<Acceptance>);

#[derive(Default)]
pub struct SavedFlight {
    on_disk: Option<Round>,
    /// The one that was found at the start, until its inquiry is over.
    found: Option<(Slot, Accepted)>,
    is_asking: bool,
}

impl SavedFlight {
    /// A file that is missing or damaged is written afresh.
    pub fn open(view: &View, checks: &mut Checks, disk: &mut dyn Disk) -> Result<Self, Error> {
        let padded = match snapshot::load::<Vec<u8>>(disk, FILE, VERSION) {
            Ok(Some(padded)) => padded,
            Err(error) if !error.is_damage() => return Err(error),
            _ => {
                write(None, disk);
                return Ok(Self::default());
            }
        };
        let saved = lanternwire_message::unpad::<Option<Signed>>(&padded).flatten();
        let on_disk = saved.as_ref().map(|(sent, _)| sent.batch.round);
        let found = saved.and_then(|(sent, acceptance)| {
            let roster = view.directories.all().find(|one| one.cascade(&sent.batch).is_ok())?;
            let receipt = checks.acceptance(&sent, &acceptance, roster)?;
            let slot = Slot::first(sent.batch.round, PhoneId(0));
            Some((slot, Accepted { sent, roster: roster.clone(), receipt }))
        });
        Ok(Self { on_disk, found, is_asking: false })
    }

    pub fn is_open(&self) -> bool {
        self.found.is_some()
    }

    /// The packet that was found, once, unless relays keep its steps no longer.
    pub fn begin(&mut self, view: &View) -> Option<&(Slot, Accepted)> {
        let forgotten = view.confirmed.ago(view.params().keep_rounds);
        self.found.take_if(|(slot, _)| !self.is_asking && slot.round < forgotten);
        self.found.as_ref().filter(|_| !std::mem::replace(&mut self.is_asking, true))
    }

    /// Gives it up, if this is its slot.
    pub fn end(&mut self, slot: Slot) -> Option<Accepted> {
        self.found.take_if(|(own, _)| *own == slot).map(|(_, accepted)| accepted)
    }

    /// Keeps this packet on disk, or none, unless the one that was found is still open.
    pub fn keep(&mut self, late: Option<&Signed>, disk: &mut dyn Disk) {
        let round = late.map(|(sent, _)| sent.batch.round);
        if self.found.is_none() && std::mem::replace(&mut self.on_disk, round) != round {
            write(late, disk);
        }
    }
}

/// On a full disk, a restart only costs that inquiry.
fn write(late: Option<&Signed>, disk: &mut dyn Disk) {
    let mut padded = codec::bare(&late);
    padded.resize(padded.len().max(ROOM), 0);
    snapshot::overwrite(disk, FILE, VERSION, &padded).ok();
}
