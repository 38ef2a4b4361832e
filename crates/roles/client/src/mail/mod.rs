//! One phone's conversations: their keys, their unread tips, and their polls for replies.
//!
//! This is the part of a phone that the vault keeps, so a locked phone has none of it. A tip leaves
//! through the [`Outbox`], which needs nothing from here.

mod polls;
mod released;
mod tips;

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_machine::{Rng, Wall};
use lanternwire_message::{Conversation, Era};
use lanternwire_protocol::{MailboxId, Round};

use self::polls::Polls;
pub(crate) use self::polls::QUICK;
pub use self::released::{ReleasedMail, ReleasedSealings};
pub use self::tips::Addressee;
use self::tips::Unread;
use crate::outbox::{Label, Outbox, PieceId, Stub};
use crate::view::View;
use crate::{Event, MessageId, PhoneId, Refused, State, ThreadId};

/// All that a phone must store to resume its conversations: their keys, and the unread texts.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Mail {
    threads: BTreeMap<ThreadId, Thread>,
    opened: u32,
    /// Set by a host that has no room for another reply.
    #[borsh(skip)]
    pub hold_polls: bool,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
struct Thread {
    conversation: Conversation,
    written: u32,
    unread: BTreeMap<u32, Unread>,
    /// The desk whose letters it has been reading.
    addressee: Addressee,
    #[borsh(skip)]
    polls: Polls,
}

/// What one call on a phone's mail needs.
pub(crate) struct Context<'a> {
    pub phone: PhoneId,
    pub view: &'a View,
    pub round: Round,
    pub avoided: &'a [MailboxId],
    pub backoff_slots: u64,
    pub rng: &'a mut Rng,
    pub events: &'a mut Vec<Event>,
}

impl Context<'_> {
    /// Whether any packet, cover or not, may go to this mailbox now.
    pub fn reaches(&self, mailbox: MailboxId) -> bool {
        self.view.reachable().contains(&mailbox) && !self.avoided.contains(&mailbox)
    }
}

impl Mail {
    pub(crate) const NONE: Self = Self { threads: BTreeMap::new(), opened: 0, hold_polls: false };

    pub(crate) fn threads(&self) -> usize {
        self.threads.len()
    }

    /// Messages that the mailbox doesn't yet have whole.
    pub(crate) fn unstored(&self) -> usize {
        let all = self.threads.values().flat_map(|thread| thread.unread.values());
        all.filter(|tip| tip.state < State::Stored).count()
    }

    pub(crate) fn is_busy(&self) -> bool {
        self.threads.values().any(Thread::is_busy)
    }

    /// Whether a conversation has a tip on its way, or a poll that was asked for.
    pub fn is_busy_with(&self, thread: ThreadId) -> bool {
        self.threads.get(&thread).is_some_and(Thread::is_busy)
    }

    pub fn conversation(&mut self, thread: ThreadId) -> Option<&mut Conversation> {
        Some(&mut self.threads.get_mut(&thread)?.conversation)
    }

    fn find(&self, thread: ThreadId, number: u32) -> Option<&Unread> {
        self.threads.get(&thread)?.unread.get(&number)
    }

    /// The state of a message that the desk has not read.
    pub fn state(&self, thread: ThreadId, number: u32) -> Option<State> {
        Some(self.find(thread, number)?.state)
    }

    /// The latest envelope of each unread message, by conversation and number.
    pub fn stubs(&self) -> impl Iterator<Item = ((ThreadId, u32), Stub)> {
        self.threads.iter().flat_map(|(id, thread)| {
            thread.unread.iter().filter_map(|(number, tip)| Some(((*id, *number), tip.stub?)))
        })
    }

    /// The message that a piece holds part of.
    pub fn owner(&self, piece: PieceId) -> Option<(ThreadId, u32)> {
        self.stubs().find(|(_, stub)| stub.holds(piece)).map(|(id, _)| id)
    }

    pub(crate) fn open(&mut self, conversation: Conversation) -> ThreadId {
        let id = ThreadId(self.opened);
        self.opened += 1;
        let (written, unread, addressee, polls) = Default::default();
        self.threads.insert(id, Thread { conversation, written, unread, addressee, polls });
        id
    }

    /// Forgets a conversation, and gives the labels of its envelopes.
    pub(crate) fn remove(&mut self, thread: ThreadId) -> impl Iterator<Item = Label> + use<> {
        let unread = self.threads.remove(&thread).map(|thread| thread.unread).unwrap_or_default();
        unread.into_values().filter_map(|tip| Some(tip.stub?.label))
    }

    /// Takes a checked text. [`Mail::tend`] seals it.
    pub(crate) fn write(
        &mut self,
        thread: ThreadId,
        text: &str,
        now: Wall,
        cx: &mut Context,
    ) -> Result<MessageId, Refused> {
        let held = self.threads.get_mut(&thread).ok_or(Refused::UnknownThread)?;
        let id = MessageId { phone: cx.phone, thread, number: held.written };
        let heading = held.conversation.begin(Era(0), now.0.as_secs(), cx.rng);
        held.unread.insert(id.number, Unread::new(heading, text));
        held.written += 1;
        cx.events.push(Event::Message { id, state: State::Queued });
        Ok(id)
    }

    /// Learns what has become of each tip, and takes one short step towards sealing those that must
    /// go. Returns whether there was a step to take.
    pub(crate) fn tend(&mut self, outbox: &mut Outbox, cx: &mut Context) -> bool {
        self.follow(outbox, cx);
        for (&thread, Thread { conversation, unread, polls, .. }) in &mut self.threads {
            // A look may find the receipt that makes a second sending needless.
            let is_looking = polls.is_looking() && !self.hold_polls;
            let mut due = unread.iter_mut().filter(|(_, tip)| tip.is_to_be_sealed(is_looking));
            if let Some((&number, tip)) = due.next()
                && let Some(card) = cx.view.likely_card(conversation.mailbox(), cx.round)
            {
                let id = MessageId { phone: cx.phone, thread, number };
                tip.seal(id, conversation, card, outbox, cx);
                return true;
            }
        }
        false
    }

    pub(crate) fn follow(&mut self, outbox: &mut Outbox, cx: &mut Context) {
        for (&id, thread) in &mut self.threads {
            let mailbox = thread.conversation.mailbox();
            if cx.view.is_current() {
                thread.meet(Addressee::at(mailbox, cx.view.newest()));
            }
            let card = cx.view.likely_card(mailbox, cx.round);
            let desk = card.map(|card| Addressee::of(card, cx.view.newest()));
            for (&number, tip) in &mut thread.unread {
                let before = tip.state;
                tip.follow(MessageId { phone: cx.phone, thread: id, number }, desk, outbox, cx);
                if before < State::Stored && tip.state == State::Stored {
                    thread.polls.begin(cx);
                }
            }
        }
    }

    /// Notes that an entry has signed for a piece.
    pub(crate) fn accepted(&mut self, piece: PieceId, cx: &mut Context) -> Option<()> {
        let (thread, number) = self.owner(piece)?;
        let tip = self.threads.get_mut(&thread)?.unread.get_mut(&number)?;
        tip.reach(State::Accepted, MessageId { phone: cx.phone, thread, number }, cx);
        Some(())
    }
}

impl Thread {
    fn is_busy(&self) -> bool {
        self.unread.values().any(Unread::is_busy) || self.polls.is_looking()
    }

    /// A new root key comes with empty replicas, so its desk numbers the niches from the start.
    /// An earlier release didn't note whose letters it read, so those may have been another's.
    fn meet(&mut self, desk: Addressee) {
        if desk.root != std::mem::replace(&mut self.addressee, desk).root {
            self.conversation.rewind();
        }
    }
}

#[cfg(test)]
mod tests;
