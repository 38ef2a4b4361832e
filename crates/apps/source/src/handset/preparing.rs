//! A newsroom's work, done while the source types, so that Send queues its tip at once.
//!
//! It is kept only in memory, until the lock. It is done only between slots, so no packet is later for it.

use lanternwire_machine::{Duration, Io};
use lanternwire_message::Conversation;
use lanternwire_protocol::MailboxId;

use super::Handset;
use crate::phrase::Seed;

/// The hashes of one step, and the time before a slot in which none is begun.
const STEP: u64 = 2048;
const CLEARANCE: Duration = Duration::from_millis(50);

impl Handset {
    /// Takes one step for the newest unfinished tip. Returns whether there are more to take now.
    pub(super) fn prepare(&mut self, io: &mut Io) -> bool {
        let is_near = self.phones.next_slot().is_some_and(|at| at <= io.now.steady + CLEARANCE);
        !is_near && self.phones.in_flight() == 0 && self.work_a_step(io) == Some(false)
    }

    /// Whether the work is done, if there is any.
    fn work_a_step(&mut self, io: &mut Io) -> Option<bool> {
        let (roster, open) = (self.rosters.back()?, self.unlocked.as_mut()?);
        let mut tips = open.papers.notes.drafts.iter().filter(|draft| draft.thread.is_none());
        let mailbox = MailboxId(tips.rfind(|draft| draft.newsroom.is_some())?.newsroom?);
        let card = self.phones.likely_card(mailbox).ok()??;
        let begin = || Seed::draw_from(mailbox, io.rng).begin();
        let (_, conversation) = open.prepared.entry(mailbox).or_insert_with(begin);
        conversation.address(roster);
        Some(conversation.work(card, STEP))
    }

    /// The conversation for a new tip, with whatever work has been done for it. None is given out twice.
    pub(crate) fn take_prepared(&mut self, mailbox: MailboxId) -> (Seed, Conversation) {
        let prepared = self.unlocked.as_mut().and_then(|open| open.prepared.remove(&mailbox));
        prepared.unwrap_or_else(|| Seed::draw(mailbox).begin())
    }
}
