//! What the desk owes its mailbox. It is stored with the act that owes it, and told afterwards.
//!
//! A backup that is only being tried tells of no reply and no erasure, since the real desk may have
//! decided otherwise. They wait until it is put to use.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_message::{Answered, Era, MessageId, ThreadId, ThreadKey, Tip};
use lanternwire_protocol::Round;

use crate::Desk;
use crate::thread::{Message, State, Thread};
use crate::vault::Later;

/// What the mailbox has yet to store. The inbox holds it in memory only.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Owed {
    pub(crate) read: Vec<(ThreadKey, MessageId)>,
    pub(crate) deleted: BTreeSet<MessageId>,
    /// The sources of erased threads, to whom other copies of the desk may have written, each with
    /// the round of its erasure.
    withdrawn: Later<BTreeMap<ThreadId, Round>>,
    /// The same for threads that are only deleted so far, each by its last message.
    condemned: Later<BTreeMap<MessageId, Round>>,
}

/// What the inbox is handed once an act is durable.
pub(crate) enum Word {
    Read(ThreadKey, MessageId),
    /// With its source.
    Reply(ThreadId, MessageId),
    Erased(MessageId),
    /// A reply that is no longer to be posted.
    Settled(MessageId),
}

impl Desk {
    pub(crate) fn tell_mailbox(&mut self) {
        if !self.unsaved.doubted.is_empty() {
            return;
        }
        for word in std::mem::take(&mut self.untold) {
            match word {
                Word::Read(thread, tip) => self.inbox.mark_read(&thread, tip),
                Word::Reply(source, id) => {
                    let part = self.store.of_source(source).find(|one| one.has(id));
                    part.map(|one| one.id)
                        .into_iter()
                        .for_each(|part| self.post(part, |it| it == id));
                }
                Word::Settled(id) => _ = self.queued.remove(&id),
                Word::Erased(id) => {
                    self.queued.remove(&id);
                    self.inbox.mark_deleted(id);
                }
            }
        }
        if self.holds_back && !self.inbox.keys().is_on_trial() {
            self.hand_over_acts();
        }
    }

    /// Hands the inbox every stored erasure, and every queued reply unless the desk is on trial.
    pub(crate) fn hand_over_acts(&mut self) {
        self.holds_back = self.inbox.keys().is_on_trial();
        self.owed.deleted.iter().for_each(|id| self.inbox.mark_deleted(*id));
        self.queued.clear();
        let mut ids = self.store.ids(Thread::has_queued);
        ids.sort_by_key(|id| self.store.get(*id).map(|thread| thread.order));
        ids.into_iter().for_each(|id| self.post(id, |_| true));
    }

    /// Within an act, takes threads out of every file. Their tips won't come back out of the
    /// mailbox, and their letters are withdrawn. So are those that other copies of the desk had posted
    /// when someone `erased` or deleted them.
    pub(crate) fn forget(&mut self, threads: &[ThreadId], erased: Option<Round>) {
        for thread in Vec::from_iter(threads.iter().filter_map(|id| self.store.remove(*id))) {
            let (ids, source) = (thread.messages.iter().map(|one| one.id), thread.key.id());
            self.owed.deleted.extend(ids.clone());
            self.untold.extend(ids.clone().map(Word::Erased));
            let until = self.withdraws_until(&thread, erased);
            ids.for_each(|id| _ = self.owed.condemned.0.remove(&id));
            if let Some(round) = until.filter(|_| self.may_have_other_letters(source)) {
                let owed = self.owed.withdrawn.0.entry(source).or_insert(round);
                *owed = round.max(*owed);
            }
            self.unsaved.owed = true;
        }
        self.forget_names();
        // A receipt still on its way is the last copy of its thread's key.
        self.owed.read.retain(|(_, tip)| !self.owed.deleted.contains(tip));
    }

    /// The round by which another copy of the desk must have posted a reply, for it to go with this thread.
    fn withdraws_until(&self, thread: &Thread, erased: Option<Round>) -> Option<Round> {
        let deleted = thread.messages.iter().filter_map(|one| self.owed.condemned.0.get(&one.id));
        erased
            .filter(|_| self.is_latest(thread))
            .or(deleted.max().copied().filter(|_| thread.deleted))
    }

    /// Whether erasing this thread, along with the `doomed`, would withdraw another copy's reply.
    pub(crate) fn takes_another_reply(&self, thread: &Thread, doomed: &BTreeSet<ThreadId>) -> bool {
        let source = thread.key.id();
        let Some(until) = self.withdraws_until(thread, Some(Round(u64::MAX))) else { return false };
        let (earlier, others) = (self.inbox.posted_by(source, until), self.other_letters(source));
        let is_gone = |tip| self.holders(source, tip).all(|one| doomed.contains(&one.id));
        others.iter().filter_map(|id| earlier.get(id)).any(|answers| answers.is_none_or(is_gone))
    }

    fn holders(&self, source: ThreadId, tip: Answered) -> impl Iterator<Item = &Thread> {
        self.store
            .of_source(source)
            .filter(move |one| one.messages.iter().any(|it| tip.names(it.id)))
    }

    /// Within the act that deletes this thread.
    pub(crate) fn condemn_other_letters(&mut self, id: ThreadId) {
        let thread = self.store.get(id).expect("it was just found");
        if self.is_latest(thread) && self.may_have_other_letters(thread.key.id()) {
            self.owed.condemned.0.insert(thread.last().id, self.now);
            self.unsaved.owed = true;
        }
    }

    /// Whether its source has no later thread. Other copies' letters count as that thread's.
    fn is_latest(&self, thread: &Thread) -> bool {
        self.store.of_source(thread.key.id()).all(|one| one.order <= thread.order)
    }

    fn may_have_other_letters(&self, source: ThreadId) -> bool {
        !self.inbox.knows_its_letters() || !self.other_letters(source).is_empty()
    }

    /// What other copies of the desk have left at the mailbox for a source.
    fn other_letters(&self, source: ThreadId) -> Vec<MessageId> {
        let mut letters = self.inbox.letters_to(source);
        letters.retain(|id| !self.store.of_source(source).any(|one| one.has(*id)));
        letters
    }

    /// Call it once the inbox's events are taken. An old copy of the desk may still owe an erasure
    /// when its source has long written again, so this takes nothing that came after that.
    /// Nor does it take the answer to a tip that has come since, or may yet come, in another thread.
    pub(crate) fn withdraw_other_letters(&mut self) {
        if self.owed.withdrawn.0.is_empty() || !self.unsaved.doubted.is_empty() {
            return;
        }
        let Some(replies) = self.inbox.live_replies() else { return };
        // A receipt goes by its tip's id, so withdrawing it would erase a tip that has yet to be fetched.
        let has_every_tip = self.inbox.has_fetched_all() && self.inbox.fetched_until().is_some();
        for (source, erased) in self.owed.withdrawn.0.clone() {
            let earlier = self.inbox.posted_by(source, erased);
            for id in self.other_letters(source) {
                let is_gone = |tip: Answered| {
                    self.holders(source, tip).next().is_none()
                        && (has_every_tip || self.owed.deleted.iter().any(|id| tip.names(*id)))
                };
                let goes = match replies.contains(&id) {
                    true => earlier.get(&id).is_some_and(|answers| answers.is_none_or(is_gone)),
                    false => has_every_tip,
                };
                if goes && self.owed.deleted.insert(id) {
                    self.untold.push(Word::Erased(id));
                    self.unsaved.owed = true;
                }
            }
        }
        if has_every_tip {
            self.owed.withdrawn.0.clear();
            self.unsaved.owed = true;
        }
    }

    /// Call it when the mailbox has stored all that the inbox was handed.
    pub(crate) fn clear_owed(&mut self) {
        if self.untold.is_empty() && self.inbox.read_only().is_none() {
            self.unsaved.owed |= !std::mem::take(&mut self.owed.read).is_empty();
            self.unsaved.owed |= !std::mem::take(&mut self.owed.deleted).is_empty();
        }
    }

    /// Whether a restored desk would not yet learn of an erasure.
    pub(crate) fn owes_an_erasure(&self) -> bool {
        !self.owed.deleted.is_empty() && self.inbox.owes_a_note()
    }

    /// Shows the replies that another copy of the desk has erased, which the inbox won't post.
    pub(crate) fn note_withdrawals(&mut self) {
        let inbox = self.inbox.summary();
        let round = inbox.round.filter(|_| inbox.caught_up);
        if std::mem::replace(&mut self.withdrawals_noted, round) != round {
            self.restate(State::Withdrawn, |desk, one| {
                matches!(one.state, State::Queued | State::Stored) && desk.inbox.is_erased(one.id)
            });
        }
    }

    /// As a trial ends. The mark that would show that so old a reply was erased has expired.
    pub(crate) fn expire_forgotten_replies(&mut self) {
        let era = Era(self.era_of(self.today).0.saturating_sub(Tip::LIFE - 1));
        let oldest = self.day_of(era.start(&self.network.genesis().params));
        self.restate(State::Expired, |_, one| one.state == State::Queued && one.day < oldest);
    }

    /// Gives the replies that pass the test a state in which they no longer wait.
    pub(crate) fn restate(&mut self, state: State, test: impl Fn(&Self, &Message) -> bool) {
        let all = self.store.all().flat_map(|it| it.messages.iter().map(move |one| (it.id, one)));
        let found = all.filter(|(_, one)| test(self, one)).map(|(thread, one)| (thread, one.id));
        for (thread, id) in Vec::from_iter(found) {
            let messages = self.store.get_mut(thread).into_iter().flat_map(|it| &mut it.messages);
            messages.filter(|one| one.id == id).for_each(|one| one.state = state);
            self.untold.push(Word::Settled(id));
        }
    }
}
