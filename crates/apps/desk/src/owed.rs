//! What the desk owes its mailbox. It is stored with the act that owes it, and told afterwards.
//!
//! A backup that is only being tried tells of no reply and no erasure, since the real desk may have
//! decided otherwise. They wait until it is put to use.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_message::{Era, MessageId, ThreadId, ThreadKey, Tip};

use crate::Desk;
use crate::thread::{Message, State, Thread};
use crate::vault::Later;

/// What the mailbox has yet to store. The inbox holds it in memory only.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Owed {
    pub(crate) read: Vec<(ThreadKey, MessageId)>,
    pub(crate) deleted: BTreeSet<MessageId>,
    /// The sources of erased threads, to whom other copies of the desk may have written.
    withdrawn: Later<BTreeSet<ThreadId>>,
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
                    if !self.holds_back {
                        self.inbox.mark_deleted(id);
                    }
                }
            }
        }
        if self.holds_back && !self.inbox.keys().is_on_trial() {
            self.hand_over_acts();
        }
        self.withdraw_other_letters();
    }

    /// Hands the inbox every stored erasure and queued reply, unless the desk is on trial.
    pub(crate) fn hand_over_acts(&mut self) {
        self.holds_back = self.inbox.keys().is_on_trial();
        if !self.holds_back {
            self.owed.deleted.iter().for_each(|id| self.inbox.mark_deleted(*id));
        }
        self.queued.clear();
        let mut ids = self.store.ids(Thread::has_queued);
        ids.sort_by_key(|id| self.store.get(*id).map(|thread| thread.order));
        ids.into_iter().for_each(|id| self.post(id, |_| true));
    }

    /// Within an act, takes threads out of every file. Their tips won't come back out of the
    /// mailbox, and their letters are withdrawn, `with_others` those of other copies of the desk too.
    pub(crate) fn forget(&mut self, threads: &[ThreadId], with_others: bool) {
        for thread in Vec::from_iter(threads.iter().filter_map(|id| self.store.remove(*id))) {
            let (ids, source) = (thread.messages.iter().map(|one| one.id), thread.key.id());
            self.owed.deleted.extend(ids.clone());
            self.untold.extend(ids.map(Word::Erased));
            let may_have_letters =
                !self.inbox.knows_its_letters() || !self.inbox.letters_to(source).is_empty();
            if with_others && may_have_letters && self.store.of_source(source).next().is_none() {
                self.owed.withdrawn.0.insert(source);
            }
            self.unsaved.owed = true;
        }
        // A receipt still on its way is the last copy of its thread's key.
        self.owed.read.retain(|(_, tip)| !self.owed.deleted.contains(tip));
    }

    /// It takes those that the mailbox has when it is first heard after the erasure.
    fn withdraw_other_letters(&mut self) {
        if !self.inbox.knows_its_letters() {
            return;
        }
        for source in std::mem::take(&mut self.owed.withdrawn.0) {
            let mut letters = self.inbox.letters_to(source);
            // The source may have written again since, and been answered.
            letters.retain(|id| !self.store.of_source(source).any(|one| one.has(*id)));
            if !self.holds_back {
                letters.iter().for_each(|id| self.inbox.mark_deleted(*id));
            }
            self.owed.deleted.extend(letters);
            self.unsaved.owed = true;
        }
    }

    /// Call it when the mailbox has stored all that the inbox was handed.
    pub(crate) fn clear_owed(&mut self) {
        if self.untold.is_empty() {
            self.unsaved.owed |= !std::mem::take(&mut self.owed.read).is_empty();
            if !self.holds_back {
                self.unsaved.owed |= !std::mem::take(&mut self.owed.deleted).is_empty();
            }
        }
    }

    /// Whether a restored desk would not yet learn of an erasure.
    pub(crate) fn owes_an_erasure(&self) -> bool {
        !self.holds_back && !self.owed.deleted.is_empty() && self.inbox.owes_a_note()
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
