//! Who gets the vault's bytes.
//!
//! A source's own writing stops early enough to leave room for the longest reply. Replies may then
//! use all that is left: reads go on until the next slips themselves might not fit, and a whole reply
//! stays compressed until its text does. If several replies' slips fill the vault before one is
//! whole, the others give way to it.

use lanternwire_message::MAX_TEXT;

use super::{Handset, ME};
use crate::vault::CAPACITY;

/// The longest reply, with its framing.
const LONGEST_REPLY: usize = MAX_TEXT + 4096;

/// What a conversation's small fields may grow by.
const SLACK: usize = 128;

/// What a message takes, beyond its text and the copy to send: its keys, and a packet to trace.
pub const MESSAGE_COST: usize = 6 * 1024;

impl Handset {
    /// The bytes left once every conversation has had one more slip.
    pub(super) fn spare(&self) -> usize {
        let slip = self.roster().params.room_out() + SLACK;
        let (Some(open), Some(stored)) = (&self.unlocked, self.contents()) else { return 0 };
        let used = borsh::object_length(&stored);
        CAPACITY.saturating_sub(used.unwrap_or(CAPACITY) + open.papers.history.len() * slip)
    }

    /// The room for the source's own writing, were `freed` bytes given up for it.
    pub(super) fn room_to_write(&self, freed: usize) -> usize {
        (self.spare() + freed).saturating_sub(LONGEST_REPLY)
    }

    /// A packet to trace and the reason for a delay come after their message was measured, and so only
    /// borrow the replies' room.
    fn drop_an_extra(&mut self) -> Option<()> {
        let papers = &mut self.unlocked.as_mut()?.papers;
        papers.history.iter_mut().find_map(|(id, record)| {
            papers.receipts.remove(id);
            let mut reason = || record.messages.iter_mut().find_map(|one| one.hindrance.take());
            record.last_packet.take().map(drop).or_else(|| reason().map(drop))
        })
    }

    /// Call it after anything that changes what the vault holds.
    pub(super) fn share_room(&mut self) {
        let needs = self.phones.mail_of(ME).needs();
        while self.spare() <= needs && self.drop_an_extra().is_some() {}
        while self.spare() == 0 && self.phones.mail(ME).drop_some_slips().is_some() {}
        let spare = self.spare();
        self.full = self.unlocked.is_some() && spare <= needs;
        let mail = self.phones.mail(ME);
        (mail.hold_reads, mail.room) = (self.full, Some(spare));
    }
}
