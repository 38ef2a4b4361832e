//! Posting again the replies and read receipts that a source can't have had.

use lanternwire_inbox::Shown;
use lanternwire_message::{Era, MessageId, ThreadId};

use crate::desk::Desk;
use crate::thread::{Message, State, Thread};

impl Desk {
    /// A thread's newest part goes first, since each call puts its replies ahead of the last's.
    pub(crate) fn mend(&mut self) {
        let mut threads: Vec<&Thread> = self.store.all().collect();
        threads.sort_by_key(|thread| std::cmp::Reverse(thread.order));
        for thread in threads {
            let those = |state| thread.messages.iter().filter(move |one| one.state == state);
            let unseen = Vec::from_iter(those(State::Stored).map(|one| (one.id, &*one.text)));
            let read: Vec<MessageId> = those(State::Read).map(|one| one.id).collect();
            self.inbox.mend(&thread.key, &unseen, &read);
        }
    }

    /// Call it before a tip's word is taken. A phone reads in order, so a reply that it has passed
    /// over lies in a niche that it had already read, before the newsroom was put back to a copy.
    pub(crate) fn repost_passed(&mut self, id: ThreadId, tip: &Shown) {
        let Some(round) = self.inbox.summary().round.filter(|_| tip.seen.is_whole()) else {
            return;
        };
        let params = self.network.params;
        let oldest = Era(Era::of(&params, round).0.saturating_sub(Era::LIFE - 1));
        let oldest = self.day_of(oldest.start(&params));
        let Some(Thread { key, messages, .. }) = self.store.get_mut(id) else { return };
        let is_news = |one: &Message| one.state == State::Stored && tip.seen.has(one.id);
        let last = messages.iter().rposition(is_news).unwrap_or(0);
        for one in &mut messages[..last] {
            let is_passed = one.state == State::Stored && !is_news(one) && one.day >= oldest;
            if is_passed && self.inbox.reply(key, one.id, &one.text).is_ok() {
                one.state = State::Queued;
                self.queued.insert(one.id, id);
            }
        }
    }
}
