//! From the owner's replies and receipts to a table on two replicas.
//!
//! A table goes in every period, whatever has changed, so the desk's link doesn't show when it
//! answers. One goes sooner only for an owner that has asked, and is waiting.

use std::collections::{BTreeMap, BTreeSet};

use lanternwire_crypto::Secret;
use lanternwire_machine::{Io, Steady};
use lanternwire_message::{
    Answered, BadText, Date, Era, MessageId, Reply, ThreadId, ThreadKey, check_text, period_rounds,
    take_overs,
};
use lanternwire_protocol::{Round, codec};

use crate::bequest::Bequest;
use crate::editions::{CAPACITY, Editions};
use crate::feed::{UP_ROUNDS, may_have_lost};
use crate::keys::Mark;
use crate::letters::{Item, Letters};
use crate::publisher::first_use;
use crate::register::Name;
use crate::{Event, Inbox};

pub(crate) struct Posting {
    pub(crate) letters: Letters,
    pub(crate) editions: Editions,
    pub(crate) bequest: Bequest,
    /// Empty tips that are kept until what they inherit is posted. No owner stores their threads' keys.
    pub(crate) heirs: Vec<MessageId>,
    /// What waits until the mailbox's letters have been read, each with its era unless it is new.
    pending: Vec<(ThreadKey, Option<Era>, Item)>,
    /// The tips that stand below each of those replies.
    below: BTreeMap<MessageId, Vec<Answered>>,
    /// The replies for which the last table had no room.
    pub(crate) left: Vec<(ThreadKey, Item)>,
    /// The replies whose [`Event::ReplyStored`] is owed, each with a version of the letters that has it.
    unconfirmed: BTreeMap<MessageId, u64>,
    /// The series that its owner knows of, until the notes have been read.
    pub(crate) series: Vec<(ThreadId, u16)>,
    /// The era in which expiry last ran.
    expired: Option<Era>,
    /// The last [`Inbox::ask`] that has been seen to.
    answered: Option<Steady>,
    /// The replicas may have lost a later table than their last. A phone that has read from it
    /// believes no older one.
    may_be_behind: bool,
}

/// What an owner has stored of an earlier posting.
pub enum Posted {
    Receipt(MessageId),
    Waiting(Reply),
    Seen(Reply),
}

impl Posting {
    pub(crate) fn new(writer: u64) -> Self {
        let (letters, bequest, heirs, pending, left, unconfirmed, series, expired, answered) =
            Default::default();
        let editions = Editions::new(writer);
        Self {
            letters,
            editions,
            bequest,
            heirs,
            pending,
            below: BTreeMap::new(),
            left,
            unconfirmed,
            series,
            expired,
            answered,
            may_be_behind: false,
        }
    }
}

impl Inbox {
    /// Queues a reply, in memory. Until [`Event::ReplyStored`], an owner that restarts queues it
    /// again under the same id, and the source still sees it once.
    pub fn reply(&mut self, thread: &ThreadKey, reply: Reply) -> Result<(), BadText> {
        check_text(&reply.text)?;
        self.posting.pending.push((thread.clone(), None, Item::Reply { reply, is_seen: false }));
        Ok(())
    }

    /// A phone puts no reply above an earlier one, which a restored desk may learn of only from the
    /// notes. So a reply that has just been queued answers the last of these tips that has had an answer.
    pub fn may_move_below(&mut self, reply: MessageId, tips: Vec<Answered>) {
        self.posting.below.insert(reply, tips);
    }

    /// Tells the source that a journalist has opened a tip.
    pub fn mark_read(&mut self, thread: &ThreadKey, tip: MessageId) {
        self.posting.pending.push((thread.clone(), None, Item::Receipt(tip)));
    }

    /// After opening, an owner hands over what it posted in `era` or later, oldest first. Whatever
    /// the mailbox has lost, or holds as an earlier release wrote it, goes into the next table.
    pub fn recall(&mut self, thread: &ThreadKey, era: Era, posted: Posted) {
        let item = match posted {
            Posted::Receipt(tip) => Item::Receipt(tip),
            Posted::Waiting(reply) => Item::Reply { reply, is_seen: false },
            Posted::Seen(reply) => Item::Reply { reply, is_seen: true },
        };
        self.posting.pending.push((thread.clone(), Some(era), item));
    }

    /// The tips that are answered by this reply, and by those which wait ahead of it.
    pub fn answered_before(&self, source: ThreadId, reply: MessageId) -> Vec<Answered> {
        self.posting.letters.answered_before(source, reply)
    }

    /// Whether any copy of the desk has noted a reply to this tip, which may since have expired.
    pub fn was_answered(&self, source: ThreadId, tip: Answered) -> bool {
        self.is_marked(Mark::Answered, answer(source.0, tip))
    }

    /// Chooses and marks the tip that a reply answers. A reply may be posted again after later ones
    /// have marked theirs, so it has a mark of its own, by which it keeps its place.
    fn place(&mut self, source: ThreadId, reply: MessageId, above: Answered) -> Answered {
        let below = self.posting.below.remove(&reply).unwrap_or_default();
        let own = |tip| answer(reply.0, tip);
        let kept =
            below.iter().chain([&above]).find(|tip| self.is_marked(Mark::Answered, own(**tip)));
        let answered = || below.iter().rfind(|tip| self.was_answered(source, **tip));
        let tip = *kept.or_else(answered).unwrap_or(&above);
        for id in [answer(source.0, tip), own(tip)] {
            self.register.add_mark(self.config.keys.mark(Mark::Answered, id), self.era().plus(1));
        }
        // An open desk's next note comes anyway, and an early one would show that it had replied.
        self.notes.is_due |= self.beat.is_none();
        tip
    }

    /// Takes all of [`Inbox::letters_to`] a source out of later tables.
    pub fn withdraw(&mut self, source: ThreadId) {
        self.erased.extend(self.letters_to(source));
        self.posting.bequest.forget(source);
    }

    /// The replies and receipts that wait for a source, whichever copy of the desk wrote them.
    pub fn letters_to(&self, source: ThreadId) -> Vec<MessageId> {
        self.posting.letters.ids_in(source)
    }

    /// The replies among those that had been posted by this round, and what each answers.
    pub fn posted_by(
        &self,
        source: ThreadId,
        round: Round,
    ) -> BTreeMap<MessageId, Option<Answered>> {
        self.posting.letters.posted_by(source, round)
    }

    /// Whether this or another copy of the desk has erased it.
    pub fn is_erased(&self, id: MessageId) -> bool {
        self.is_marked(Mark::Deleted, id)
    }

    /// Whether it has a mark that two replicas have yet to store.
    pub fn owes_a_note(&self) -> bool {
        (!self.erased.is_empty() || self.notes.is_owed()) && self.read_only().is_none()
    }

    /// The replies that wait at the mailbox or are on their way there, once that is known.
    pub fn live_replies(&self) -> Option<BTreeSet<MessageId>> {
        self.knows_its_letters().then(|| self.posting.letters.replies())
    }

    pub fn knows_its_letters(&self) -> bool {
        self.posting.expired.is_some()
    }

    /// Whether it has replies or receipts to post, or to withdraw, and has the right and the room to.
    pub fn has_unposted(&self) -> bool {
        let Posting { letters, editions, pending, unconfirmed, .. } = &self.posting;
        let stored = editions.stored(&self.feeds).map_or(0, |(version, _)| *version);
        self.author().is_some()
            && (stored != letters.version || !pending.is_empty() || !unconfirmed.is_empty())
    }

    /// Whether the mailbox lacks any of its letters, has them under dates that are running out, or
    /// may have gone back to an earlier table.
    pub fn owes_a_table(&self) -> bool {
        let Posting { letters, editions, may_be_behind, .. } = &self.posting;
        let day = |round| Date::day(&self.params, round);
        let is_old = editions.stored(&self.feeds).map(|it| day(it.1.salt.round))
            < self.status.round.map(day);
        !self.knows_its_letters()
            || self.has_unposted()
            || (is_old && !letters.is_empty() || *may_be_behind) && self.author().is_some()
    }

    /// Its number among the newsroom's desks and its card's key, if it writes and the card is its own.
    fn author(&self) -> Option<(u32, Secret)> {
        let (card, keys) = (self.publisher.papers.card.as_ref()?, &self.config.keys);
        let key = keys.secret_of(&card.body.reading_key)?;
        (self.read_only().is_none() && card.signer == keys.id().key)
            .then(|| (take_overs(card.body.serial), key.clone()))
    }

    /// Call it when the mailbox's letters have been merged with its own.
    pub(crate) fn take_merged(&mut self) {
        let series = self.posting.letters.series();
        let known = series.flat_map(|(id, all)| all.iter().rev().map(move |one| (id, *one)));
        self.posting.series.extend(known);
        self.posting.letters.keys().for_each(|key| self.posting.bequest.learn(key));
        self.posting.expired = self.posting.expired.map(|_| Era(0));
        self.drop_erased();
    }

    pub(crate) fn drop_erased(&mut self) {
        let Self { posting, register, config, .. } = self;
        let is_erased =
            |id| config.keys.marks(Mark::Deleted, id).any(|it| register.has(Name::Mark(it)));
        posting.letters.remove(is_erased);
        posting.left.retain(|(_, item)| !is_erased(item.id()));
        if posting.unconfirmed.extract_if(.., |id, _| is_erased(*id)).count() > 0 {
            posting.editions.withdraw();
        }
    }

    pub(crate) fn post(&mut self, round: Round, io: &mut Io) {
        self.posting.editions.is_heir = self.author().is_some();
        self.posting.editions.fetch(&self.feeds, &self.config, io);
        self.posting.editions.offer(&self.feeds, &self.params, io);
        self.posting.editions.hand_over(&mut self.feeds, &self.params, io);
        if !self.posting.editions.has_read(&self.feeds) {
            return;
        }
        for (thread, series) in std::mem::take(&mut self.posting.series) {
            self.recall_series(thread, series);
        }
        let era = Era::of(&self.params, self.confirmed.round());
        self.inherit(era);
        // A new reply leaves marks, which a desk that only reads would note though it posts nothing.
        let may_mark = self.fence.token().is_some();
        let ready =
            self.posting.pending.extract_if(.., |(_, posted, _)| posted.is_some() || may_mark);
        for (thread, posted, item) in Vec::from_iter(ready) {
            match posted {
                None => self.file_new(&thread, item, round),
                Some(posted) => self.file_again(&thread, item, posted, era),
            }
        }
        let Posting { letters, editions, unconfirmed, expired, .. } = &mut self.posting;
        if expired.replace(era) != Some(era) {
            letters.expire(era);
        }
        if let Some((stored, _)) = editions.stored(&self.feeds) {
            let stored = unconfirmed.extract_if(.., |_, version| *version <= *stored);
            self.events.extend(stored.map(|(id, _)| Event::ReplyStored(id)));
        }
        if self.author().is_some() && !self.has_unposted() {
            self.posting.heirs.drain(..).for_each(|tip| self.reader.release(&tip));
        }
        self.posting.may_be_behind = self.may_have_lost_a_table((round, io.now.steady));
        self.build_if_due(round, io);
    }

    fn may_have_lost_a_table(&self, now: (Round, Steady)) -> bool {
        let built = self.posting.editions.stored(&self.feeds).map(|(_, it)| it.salt.round);
        let card = self.publisher.papers.card.as_ref();
        let since = built.or(card.map(|card| first_use(&card.body, &self.params)));
        since.is_some_and(|since| may_have_lost(&self.feeds, since, &self.params, now))
    }

    pub(crate) fn may_inherit(&self) -> bool {
        !self.knows_its_letters() || !self.posting.bequest.is_empty()
    }

    fn inherit(&mut self, now: Era) {
        let mut bequest = std::mem::take(&mut self.posting.bequest);
        for (thread, posted, item) in bequest.search(&self.params, now, |id| self.served(id)) {
            for item in item.stub().into_iter().chain([item]) {
                self.file(&thread, posted, item);
            }
        }
        self.posting.bequest = bequest;
    }

    fn file_new(&mut self, thread: &ThreadKey, mut item: Item, round: Round) {
        let id = item.is_reply().then(|| item.id());
        if let Item::Reply { reply, .. } = &mut item {
            reply.posted = round;
            // One that an earlier release posted has no mark.
            if self.letters_to(thread.id()).contains(&reply.id) {
                self.posting.below.remove(&reply.id);
            }
            reply.answers = reply.answers.map(|above| self.place(thread.id(), reply.id, above));
        }
        if self.file(thread, self.era(), item) {
            self.posting.unconfirmed.extend(id.map(|id| (id, self.posting.letters.version)));
        }
    }

    /// An owner knows when a tip came, and not when it was opened. So with no table to go by, every
    /// receipt goes again. With one, a seen reply that it lacks may have been shed.
    fn file_again(&mut self, thread: &ThreadKey, item: Item, posted: Era, now: Era) {
        let has_table = self.posting.editions.has_found_any();
        let era = match item {
            Item::Receipt(_) if !has_table => now,
            _ => self.register.era_of(Name::Posted(item.id())).map_or(posted, |it| it.max(posted)),
        };
        if !(era.has_expired(now) || has_table && item.is_seen()) {
            self.file(thread, era, item);
        }
    }

    /// Returns false if it has been erased, here or at another copy of the desk.
    fn file(&mut self, thread: &ThreadKey, era: Era, item: Item) -> bool {
        let (id, is_reply) = (item.id(), item.is_reply());
        if self.is_erased(id) {
            return false;
        }
        let era = self.posting.letters.add(thread, era, item);
        self.posting.letters.set_series(thread.id(), self.served(thread.id()));
        if is_reply {
            self.register.add(Name::Posted(id), era);
        }
        true
    }

    fn build_if_due(&mut self, round: Round, io: &mut Io) {
        let (params, now) = (self.params, io.now.steady);
        let Posting { editions, answered, .. } = &self.posting;
        let patience = params.rounds(period_rounds(&params));
        if editions.is_building()
            || editions.unsynced_for(&self.feeds, now).is_some_and(|it| it < patience)
        {
            return;
        }
        let Some(((desk, key), token)) = self.author().zip(self.fence.token().cloned()) else {
            return;
        };
        // Open apps look in a period's first slot, so its table has the slot before to get there.
        let period = |round| Date::period(&params, round + params.slot_rounds);
        // Its round is its replicas', and may step back by one.
        let is_new_period = editions
            .last_built()
            .is_none_or(|last| period(last) != period(round) && last != round + 1);
        let is_awaited = *answered != Some(self.asked) && self.owes_a_table();
        let is_due = is_new_period || is_awaited;
        if now - self.asked >= params.rounds(UP_ROUNDS) {
            self.posting.answered = Some(self.asked);
        }
        let ids = |left: &[(ThreadKey, Item)]| BTreeSet::from_iter(left.iter().map(|it| it.1.id()));
        if is_due {
            let Posting { letters, left, .. } = &self.posting;
            let (version, before) = (letters.version, (letters.len(), ids(left)));
            for (thread, item) in std::mem::take(&mut self.posting.left) {
                self.file_new(&thread, item, round);
            }
            let Posting { letters, editions, unconfirmed, left, .. } = &mut self.posting;
            *left = letters.shed(CAPACITY, |id| unconfirmed.contains_key(&id));
            left.iter().for_each(|(_, item)| _ = unconfirmed.remove(&item.id()));
            // If they still have no room, this table is no news that anyone should wait for.
            if (letters.len(), ids(left)) == before {
                letters.version = version;
            }
            editions.is_awaited = is_awaited;
            editions.build(
                letters.clone(),
                (&self.config, desk, key),
                (&self.feeds, &token),
                round,
                io,
            );
        }
    }
}

/// What is marked when a tip is answered. `by` is the id of a source, or of one reply.
fn answer(by: [u8; 16], tip: Answered) -> MessageId {
    MessageId::of(&codec::bare(&(by, tip)))
}
