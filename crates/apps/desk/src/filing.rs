//! Which thread a tip goes in.
//!
//! A source has one thread, but for the parts of a long one and for those that are deleted. A tip
//! is in only one of them, and a hold or an answer counts for all that are not deleted.

use lanternwire_crypto::Digest;
use lanternwire_inbox::Shown;
use lanternwire_message::ThreadId;
use lanternwire_protocol::RecipientId;

use crate::Desk;
use crate::thread::{Author, Grace, Message, State, Thread};

/// A thread that grows past this goes on under a new name, so that no page grows without limit.
const MAX_THREAD_BYTES: usize = 2 << 20;

impl Desk {
    pub(crate) fn take_tip(&mut self, tip: &Shown) {
        self.file_tip(tip);
        tip.text.recipient().into_iter().for_each(|id| self.direct(tip.thread.id(), id));
    }

    /// Each of a source's tips names its recipient, and the first to come restricts the thread. After
    /// that, who sees it is up to the staff.
    fn direct(&mut self, source: ThreadId, recipient: RecipientId) {
        let undirected =
            Vec::from_iter(self.store.of_source(source).filter(|one| one.written_to.is_none()));
        let is_open = undirected.iter().any(|one| !one.audience.is_restricted());
        let (threads, (name, audience)) =
            (Vec::from_iter(undirected.iter().map(|one| one.id)), self.written_to(recipient));
        self.store.edit(&threads, |one| one.written_to = Some(name.clone()));
        if is_open {
            self.set_audience(source, &audience);
        }
    }

    fn file_tip(&mut self, tip: &Shown) {
        let source = tip.thread.id();
        let is_known = |id| {
            self.owed.deleted.contains(&id) || self.store.of_source(source).any(|one| one.has(id))
        };
        if std::iter::once(tip.id).chain(tip.alias).any(is_known)
            || self.canary.catch(source, &tip.text, self.inbox.summary().round)
        {
            return;
        }
        let id = self.open_part(source);
        self.order += 1;
        let state = if tip.fresh { State::Unread } else { State::Recovered };
        let message = Message {
            id: tip.id,
            day: self.today,
            from: Author::Source(tip.number),
            state,
            text: tip.text.clone(),
        };
        let is_news =
            |one: &Message| !one.is_tip() && one.state != State::Seen && tip.seen.has(one.id);
        let parts = self.store.of_source(source).filter(|part| part.messages.iter().any(is_news));
        for part in Vec::from_iter(parts.map(|part| part.id)) {
            let messages = self.store.get_mut(part).into_iter().flat_map(|part| &mut part.messages);
            messages.filter(|one| is_news(one)).for_each(|one| one.state = State::Seen);
        }
        let written =
            self.day_of(tip.written.start(&self.network.genesis().params)).min(self.today);
        let oldest = self.first_day_kept(self.inbox.era());
        let turn = self.next_turn(source, id).map(|turn| (tip.id, turn));
        // A phone stops naming a reply once it is old.
        let has_seen =
            |one: &Message| tip.seen.has(one.id) || one.state == State::Seen && one.day < oldest;
        let elsewhere = self.last_reply(source).filter(|it| it.0 != id).map(|it| it.1.clone());
        if let Some(thread) = self.store.get_mut(id) {
            (thread.order, thread.replied_last) = (self.order, false);
            thread.turns.extend(turn);
            thread.add_tip(message, tip.number, written);
            thread.mark_if_blind(tip.id, elsewhere.as_ref(), has_seen);
            return self.follow_earlier_replies(source);
        }
        let part = self.parts(source).max_by_key(|one| one.order);
        let any = self.store.of_source(source).next();
        let mut thread = Thread {
            id,
            key: tip.thread.clone(),
            name: self.pseudonym(id),
            order: self.order,
            starred: part.is_some_and(|part| part.starred),
            muted: part.is_some_and(|part| part.muted),
            held: self.parts(source).any(|part| part.held),
            junk: part.map_or(!tip.worked, |part| part.junk),
            assignee: part.and_then(|part| part.assignee.clone()),
            notes: String::new(),
            messages: vec![message],
            deleted: false,
            grace: Grace::None,
            notes_by: None,
            drafts: Vec::new(),
            quoted: Default::default(),
            turns: turn.into_iter().collect(),
            crossings: Default::default(),
            is_answered_elsewhere: self.parts(source).any(Thread::is_answered),
            replied_last: false,
            title: part.and_then(|part| part.title.clone()),
            labels: part.map(|part| part.labels.clone()).unwrap_or_default(),
            audience: any.map(|one| one.audience.clone()).unwrap_or_default(),
            written_to: any.and_then(|one| one.written_to.clone()),
            folded: Default::default(),
            print: Default::default(),
        };
        thread.mark_if_blind(tip.id, elsewhere.as_ref(), has_seen);
        self.store.insert(thread);
    }

    /// A phone puts no reply above an earlier one. A restored desk may learn of that one, or of the tip
    /// that it answered, only after it has replied.
    pub(crate) fn follow_earlier_replies(&mut self, source: ThreadId) {
        let letters = self.inbox.letters_to(source);
        for part in Vec::from_iter(self.store.of_source(source).map(|part| part.id)) {
            let thread = self.store.get(part).expect("it was just found");
            let waiting = thread.messages.iter().filter(|one| {
                one.state == State::Queued
                    || one.state == State::Stored && letters.contains(&one.id)
            });
            for reply in Vec::from_iter(waiting.map(|one| one.id)) {
                let tips = self.inbox.answered_before(source, reply);
                if let Some(span) = self.store.get(part).and_then(|it| it.span_to(reply, &tips)) {
                    self.store.get_mut(part).expect("it was just found").lift_tips(span);
                }
            }
        }
    }

    /// The latest in any of a source's threads, and that thread.
    fn last_reply(&self, source: ThreadId) -> Option<(ThreadId, &Message)> {
        let lasts = self.store.of_source(source).filter_map(|part| {
            let (turn, reply) = part.in_turn().into_iter().rfind(|(_, one)| !one.is_tip())?;
            Some(((turn, part.order), (part.id, reply)))
        });
        lasts.max_by_key(|it| it.0).map(|it| it.1)
    }

    /// The turn of a new message in a thread, if its source has others that it may be joined to.
    pub(crate) fn next_turn(&self, source: ThreadId, thread: ThreadId) -> Option<u64> {
        let all = || self.store.of_source(source);
        let last = || all().flat_map(|one| one.turns.values().copied()).max();
        all().any(|one| one.id != thread).then(|| last().unwrap_or(0) + 1)
    }

    /// A source's threads that are not deleted.
    pub(crate) fn parts(&self, source: ThreadId) -> impl Iterator<Item = &Thread> {
        self.store.of_source(source).filter(|one| !one.deleted)
    }

    /// Whether all that a source has sent is a first contact. A follow-up is none, even if it is all
    /// that is left of its thread.
    pub(crate) fn has_written_once(&self, source: ThreadId) -> bool {
        let messages = self.store.of_source(source).flat_map(|part| &part.messages);
        let tips = Vec::from_iter(messages.filter(|one| one.is_tip()).map(|one| &one.from));
        matches!(tips[..], [Author::Source(0)])
    }

    /// The id of the thread that takes a source's next tip, which may have yet to be made.
    fn open_part(&mut self, source: ThreadId) -> ThreadId {
        let newest = self.parts(source).max_by_key(|part| part.order);
        if let Some(part) = newest.filter(|part| part.size() < MAX_THREAD_BYTES) {
            return part.id;
        }
        let mut id = source;
        while self.parts(source).any(|part| part.name == self.pseudonym(id)) {
            id = next_part(id);
        }
        if self.store.get(id).is_some() {
            self.set_aside(id);
        }
        id
    }

    /// Gives a deleted thread another id, so that its source's next tip doesn't bring it back.
    fn set_aside(&mut self, id: ThreadId) {
        let order = self.order.to_le_bytes();
        let digest = Digest::of("lanternwire/1/deleted-thread", &[&id.0, &order]);
        let mut aside = ThreadId(*digest.0.first_chunk().expect("16 of 32"));
        // An order comes round again once the newest threads have been erased.
        while self.store.get(aside).is_some() {
            aside = next_part(aside);
        }
        self.store.rename(id, aside);
    }

    /// Within an act, joins the threads that have one name, and spreads each hold and answer over
    /// its source's parts.
    pub(crate) fn gather(&mut self) {
        for source in self.store.divided() {
            while let Some((older, id)) = self.twins(source) {
                let older = self.store.remove(older).expect("it was just found");
                self.store.get_mut(id).expect("it was just found").absorb(older);
            }
            self.spread(source, |one| one.held, |one| one.held = true);
            self.spread(source, Thread::is_answered, |one| one.is_answered_elsewhere = true);
        }
    }

    fn spread(&mut self, source: ThreadId, has: fn(&Thread) -> bool, give: fn(&mut Thread)) {
        if self.parts(source).any(has) {
            let lacking =
                Vec::from_iter(self.parts(source).filter(|one| !has(one)).map(|one| one.id));
            self.store.edit(&lacking, give);
        }
    }

    /// A thread, and the next of its name, which should take it in.
    fn twins(&self, source: ThreadId) -> Option<(ThreadId, ThreadId)> {
        let mut parts: Vec<&Thread> = self.parts(source).collect();
        parts.sort_by_key(|one| (one.name == self.pseudonym(one.id), one.order));
        parts.iter().enumerate().rev().find_map(|(place, newer)| {
            let older = parts[..place].iter().rfind(|older| older.name == newer.name)?;
            Some((older.id, newer.id))
        })
    }
}

/// The id under which a thread goes on once it is too long.
pub(crate) fn next_part(id: ThreadId) -> ThreadId {
    ThreadId(*Digest::of("lanternwire/1/thread-part", &[&id.0]).0.first_chunk().expect("16 of 32"))
}
