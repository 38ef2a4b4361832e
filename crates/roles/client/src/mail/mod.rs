//! One phone's conversations: their keys, their unread tips, and their reads of replies.
//!
//! This is the part of a phone that the vault keeps, so a locked phone has none of it. A tip leaves
//! through the [`Outbox`], which needs nothing from here.

mod addressee;
mod allowance;
mod binding;
mod reads;
mod released;
mod tips;

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_machine::{Duration, Rng, Wall};
use lanternwire_message::{Annex, Conversation, Era, Heading, Side, Tip, take_overs};
use lanternwire_protocol::{MailboxId, Params, Round};

pub use self::addressee::Addressee;
use self::allowance::Allowance;
use self::binding::Binding;
pub use self::binding::{Latecomer, Latecomers, is_founder};
pub use self::reads::Looking;
pub(crate) use self::reads::Occasion;
use self::reads::Reads;
pub use self::released::{ReleasedMail, ReleasedSealings};
use self::tips::Unread;
use crate::outbox::{Outbox, PieceId, Stub};
use crate::view::View;
use crate::{Event, MessageId, PhoneId, Refused, State, ThreadId};

/// The number of the empty tip by which a phone tells the desk of its series.
const ANNOUNCEMENT: u32 = u32::MAX;

/// All that a phone must store to resume its conversations: their keys, and the unread texts.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Mail {
    threads: BTreeMap<ThreadId, Thread>,
    opened: u32,
    allowances: BTreeMap<MailboxId, Allowance>,
    /// Set by a host that has no room for another reply.
    #[borsh(skip)]
    pub hold_reads: bool,
    /// The bytes by which replies may expand, if the host has a limit.
    #[borsh(skip)]
    pub room: Option<usize>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
struct Thread {
    conversation: Conversation,
    written: u32,
    unread: BTreeMap<u32, Unread>,
    /// The desk whose letters it has been reading.
    addressee: Addressee,
    /// Until then, replicas may hold a former desk's table too, and a read must say which it wants.
    two_tables: Option<Era>,
    /// Since when the desk may have had something to answer. It is 0 unless looks wait for an announcement.
    arrived: Option<Round>,
    /// Each reason only raises it, and only an announcement lowers it.
    must_announce: bool,
    was_served: bool,
    reads: Reads,
    /// The last day on which it had a network, and how many such there have been since the unlock.
    #[borsh(skip)]
    days_open: (u64, u8),
    /// See [`Mail::bindings`].
    #[borsh(skip)]
    binding: Option<Binding>,
}

/// What one call on a phone's mail needs.
pub(crate) struct Context<'a> {
    pub phone: PhoneId,
    pub view: &'a View,
    pub round: Round,
    pub avoided: &'a [MailboxId],
    /// See [`Config::insists`](crate::Config::insists).
    pub insists: bool,
    pub rng: &'a mut Rng,
    pub events: &'a mut Vec<Event>,
}

impl<'a> Context<'a> {
    /// Dates keep the lengths with which the network was founded.
    pub fn founded(&self) -> &'a Params {
        &self.view.network.genesis().params
    }

    /// The era that a new tip would bear.
    fn era(&self) -> Era {
        Era::of(self.view.params(), self.view.confirmed.round())
    }

    /// The era in which a tip was written. A later one would outlast its desk's memory of it, and a
    /// copy of the phone could then have it shown again.
    fn era_of(&self, heading: &Heading, conversation: &Conversation) -> Era {
        let (params, then) =
            (self.view.params(), conversation.began(heading).map(Duration::from_secs));
        let earliest = Era(heading.written.0.saturating_sub(1)).start(params);
        let round = then.and_then(|then| self.view.when(Wall(then), earliest, self.round));
        Era::of(params, round.unwrap_or(self.view.latest(self.round))).max(heading.written)
    }

    /// Whether a tip of that era has half of its life left.
    fn is_recent(&self, era: Era) -> bool {
        era.plus(Tip::LIFE / 2) >= Era::of(self.view.params(), self.view.latest(self.round))
    }

    /// Whether a newsroom has left the network for good.
    fn is_gone(&self, mailbox: MailboxId) -> bool {
        self.view.newest().closure(mailbox).is_some() && !self.view.newest().is_in_service(mailbox)
    }

    /// Whether any packet, cover or not, may go to this mailbox now.
    pub fn reaches(&self, mailbox: MailboxId) -> bool {
        self.view.reachable().contains(&mailbox) && !self.avoided.contains(&mailbox)
    }
}

impl Mail {
    pub(crate) const NONE: Self = Self {
        threads: BTreeMap::new(),
        opened: 0,
        allowances: BTreeMap::new(),
        hold_reads: false,
        room: None,
    };

    pub(crate) fn threads(&self) -> usize {
        self.threads.len()
    }

    /// Messages that the mailbox doesn't yet have whole.
    pub(crate) fn unstored(&self) -> usize {
        let all = self.threads.values().flat_map(|thread| thread.unread.range(..ANNOUNCEMENT));
        all.filter(|(_, tip)| tip.state < State::Stored).count()
    }

    pub(crate) fn is_busy(&self) -> bool {
        self.threads.values().any(Thread::is_busy)
    }

    /// Whether a conversation has a tip on its way, or a look for replies that is not over.
    pub fn is_busy_with(&self, thread: ThreadId) -> bool {
        self.threads.get(&thread).is_some_and(Thread::is_busy)
    }

    /// Whether a conversation's reads say which desk's table they want, and so hide among half as many.
    pub fn names_tables(&self, thread: ThreadId) -> bool {
        self.threads.get(&thread).is_some_and(|thread| thread.two_tables.is_some())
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
        self.threads.insert(id, Thread::new(conversation));
        id
    }

    /// Forgets a conversation, and sends no more of it.
    pub(crate) fn remove(&mut self, thread: ThreadId, outbox: &mut Outbox, rng: &mut Rng) {
        if let Some(Thread { unread, reads, .. }) = self.threads.remove(&thread) {
            unread.values().filter_map(|tip| tip.stub).for_each(|stub| outbox.withdraw(stub.label));
            reads.pending.iter().for_each(|(label, _)| outbox.withdraw_read(*label, rng));
        }
        let mailboxes = Vec::from_iter(self.threads.values().map(|one| one.conversation.mailbox()));
        self.allowances.retain(|mailbox, _| mailboxes.contains(mailbox));
    }

    /// Takes a checked text. [`Mail::tend`] seals it.
    pub(crate) fn write(
        &mut self,
        thread: ThreadId,
        text: impl Into<lanternwire_message::Body>,
        now: Wall,
        cx: &mut Context,
    ) -> Result<MessageId, Refused> {
        let held = self.threads.get_mut(&thread).ok_or(Refused::UnknownThread)?;
        held.bind(cx.view);
        let id = MessageId { phone: cx.phone, thread, number: held.written };
        let heading = held.conversation.begin(cx.era(), now.0.as_secs(), cx.rng);
        held.unread.insert(id.number, Unread::new(heading, text));
        held.written += 1;
        cx.events.push(Event::Message { id, state: State::Queued });
        Ok(id)
    }

    /// Learns what has become of each tip, queues reads, and takes one short step towards sealing the
    /// tips that must go. Returns whether there was a step to take.
    pub(crate) fn tend(&mut self, outbox: &mut Outbox, cx: &mut Context) -> bool {
        self.follow(outbox, cx);
        self.read(outbox, cx);
        let directory = cx.view.newest();
        let threads = self.threads.iter_mut().filter(|(_, one)| !one.is_orphaned(directory));
        for (&thread, Thread { conversation, unread, reads, arrived, .. }) in threads {
            // A look may find the receipt that makes a second sending needless. But one that waits for the desk is too slow.
            let awaits_desk = unread.contains_key(&ANNOUNCEMENT) && *arrived != Some(Round(0));
            let is_looking = reads.is_looking() && !self.hold_reads && !awaits_desk;
            let mut due = unread.iter_mut().filter(|(_, tip)| tip.is_to_be_sealed(is_looking));
            if let Some((&number, tip)) = due.next()
                && let Some(card) = cx.view.sealing_card(conversation.mailbox(), cx.round)
                && cx.is_recent(cx.era())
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
            thread.bind(cx.view);
            let is_orphaned = thread.is_orphaned(cx.view.newest());
            thread.conversation.address(cx.view.newest());
            let mailbox = thread.conversation.mailbox();
            let card = cx.view.likely_card(mailbox, cx.round).filter(|_| !is_orphaned);
            let desk = card.map(|card| Addressee::of(card, cx.view.newest()));
            thread.announce_if_due(cx.rng);
            desk.inspect(|desk| thread.note_sealings(*desk));
            let today = cx.round.0 / cx.view.day();
            if cx.view.is_current() && thread.days_open.0 != today {
                thread.days_open = (today, thread.days_open.1.saturating_add(1));
            }
            for (&number, tip) in &mut thread.unread {
                let id = MessageId { phone: cx.phone, thread: id, number };
                tip.follow(id, (&thread.conversation, thread.days_open.1), card, outbox, cx);
                if cx.is_gone(mailbox) || is_orphaned && cx.view.is_current() {
                    tip.give_up(!is_orphaned, id, outbox, cx);
                }
            }
            if let Some(desk) = desk.filter(|_| cx.view.is_current()) {
                let era = Era::of(cx.view.params(), cx.round);
                thread.meet((desk, card.and_then(Annex::of)), era, cx.round);
                thread.note_arrival(cx.round);
                thread.announce_if_due(cx.rng);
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
    fn new(conversation: Conversation) -> Self {
        let (written, unread, addressee, two_tables, arrived, was_served, reads) =
            Default::default();
        let must_announce = conversation.series() != 0;
        Self {
            conversation,
            written,
            unread,
            addressee,
            two_tables,
            arrived,
            must_announce,
            was_served,
            reads,
            days_open: (0, 0),
            binding: None,
        }
    }

    fn is_busy(&self) -> bool {
        self.unread.values().any(Unread::is_busy) || self.reads.is_looking()
    }

    fn announce(&mut self, rng: &mut Rng) {
        self.unread.insert(ANNOUNCEMENT, Unread::new(self.conversation.announce(rng), ""));
    }

    /// Looks then wait for the desk.
    fn announce_if_due(&mut self, rng: &mut Rng) {
        if std::mem::take(&mut self.must_announce) {
            self.arrived = None;
            self.announce(rng);
        }
    }

    fn has_read_tips(&self) -> bool {
        self.unread.range(..ANNOUNCEMENT).count() < self.written as usize
    }

    /// Learns what it can from the tips that were sealed to an earlier card, before they are sealed again.
    fn note_sealings(&mut self, desk: Addressee) {
        for (&number, tip) in self.unread.iter().filter(|(_, tip)| tip.addressee.root.is_some()) {
            // It may have left while the phone was locked, for a desk that the conversation never met.
            if desk.has_replaced(tip.addressee) {
                self.addressee.root = self.addressee.root.or(tip.addressee.root);
            }
            let goes_again = desk.strands(tip.addressee) || desk.serial > tip.addressee.serial;
            if number == ANNOUNCEMENT && goes_again {
                self.arrived.take_if(|arrived| *arrived > Round(0));
            }
        }
    }

    /// A card with no annex doesn't say when its desk took over, so that counts as having just happened.
    fn meet(&mut self, (desk, annex): (Addressee, Option<Annex>), era: Era, now: Round) {
        let old = std::mem::replace(&mut self.addressee, desk);
        self.must_announce |= desk.is_rival_of(old) && self.arrived.is_some();
        if desk.has_replaced(old) {
            let Annex { sole_from } = annex.unwrap_or(Annex::after_take_over(era));
            self.two_tables = (take_overs(desk.serial) > 0).then_some(sole_from);
            self.was_served &= self.conversation.series() != 0;
            let is_first_phone = self.conversation.series() == 0;
            let is_new = old.root.is_none() && is_first_phone && !self.has_read_tips();
            let reader = &mut self.conversation.reader;
            reader.change_desk();
            reader.look(Side::Present, now);
            reader.look(Side::Former, now);
            // A new root key comes with empty replicas.
            if is_new || take_overs(desk.serial) <= take_overs(old.serial) {
                reader.forget_former_desk();
            } else {
                // Its own tags find letters only in a sole former table that served it. Any others must come
                // by way of the new desk, which can read them once it has the thread's key.
                self.must_announce |= take_overs(desk.serial) > 1
                    || !is_first_phone
                    || reader.former_table().is_none();
            }
        }
        if self.two_tables.take_if(|until| *until <= era).is_some() {
            self.conversation.reader.forget_former_desk();
        }
    }

    fn note_arrival(&mut self, now: Round) {
        // One that was given up before the mailbox had it is made afresh. So is one that is all that
        // the desk knows this phone by.
        if self.unread.get(&ANNOUNCEMENT).is_some_and(|tip| tip.state > State::Read) {
            self.must_announce |=
                self.unread[&ANNOUNCEMENT].state != State::Expired || self.written == 0;
            self.unread.remove(&ANNOUNCEMENT);
        }
        let is_read = self.has_read_tips();
        let has_left = self.unread.values().any(Unread::has_left);
        self.arrived = match self.unread.get(&ANNOUNCEMENT) {
            Some(announcement) => {
                self.arrived.or((announcement.has_left() && !announcement.is_busy()).then_some(now))
            }
            None => (self.arrived.is_some() || is_read || has_left).then_some(Round(0)),
        };
        // A restored conversation may have replies, whatever became of this phone's tips.
        self.must_announce |= self.conversation.series() != 0
            && self.arrived.is_none()
            && !self.unread.contains_key(&ANNOUNCEMENT);
    }
}

#[cfg(test)]
mod tests;
