//! Handing the inbox replies and read receipts: the new, and at an unlock all that may still wait.

use lanternwire_inbox::Posted;
use lanternwire_message::{Earlier, Era, MessageId, Reply, ThreadId, Tip};
use lanternwire_protocol::Round;

use crate::Day;
use crate::desk::Desk;
use crate::thread::{Author, Message, State, Thread};

impl Desk {
    /// Hands the inbox those of a thread's queued replies that pass the test. While it holds
    /// them back they are only counted, so that none overtakes another.
    pub(crate) fn post(&mut self, id: ThreadId, test: impl Fn(MessageId) -> bool) {
        let thread = self.store.get(id).expect("it was just found");
        for reply in self.replies(thread, |one| one.state == State::Queued && test(one.id)) {
            self.queued.insert(reply.id, thread.key.id());
            if !self.holds_back {
                self.inbox.may_move_below(reply.id, thread.tips_below(reply.id));
                self.inbox.reply(&thread.key, reply).expect("it was checked when it was written");
            }
        }
    }

    /// Those of a thread's unseen replies that pass the test. Each names the ones before it, in
    /// whichever part they are.
    fn replies(&self, thread: &Thread, test: impl Fn(&Message) -> bool) -> Vec<Reply> {
        let mut all =
            Vec::from_iter(self.store.of_source(thread.key.id()).flat_map(|part| {
                part.in_turn().into_iter().map(move |(turn, one)| (turn, part, one))
            }));
        all.retain(|(.., one)| matches!(one.state, State::Queued | State::Stored));
        all.sort_by_key(|(turn, part, _)| (*turn, part.order));
        let asked =
            all.iter().enumerate().filter(|(_, (_, part, one))| part.id == thread.id && test(one));
        let reply = |(place, (.., one)): (usize, &(u64, &Thread, &Message))| {
            let earlier = Earlier::of(all[..place].iter().rev().map(|(.., one)| one.id));
            Reply { earlier, answers: thread.answered_by(one.id), ..Reply::new(one.id, &one.text) }
        };
        asked.map(reply).collect()
    }

    /// So nothing is lost with the replicas' disks, or with the format of an earlier release.
    pub(crate) fn recall(&mut self) {
        let mut threads = Vec::from_iter(self.store.all());
        threads.sort_by_key(|thread| thread.order);
        for thread in threads {
            let mut waiting = self.replies(thread, |one| one.state == State::Stored).into_iter();
            for one in &thread.messages {
                if let Author::Source(number) = one.from {
                    self.inbox.serve(&thread.key, Tip::series(number));
                }
                let posted = match one.state {
                    State::Read => Posted::Receipt(one.id),
                    State::Stored => Posted::Waiting(waiting.next().expect("they are in order")),
                    State::Seen => {
                        let answers = thread.answered_by(one.id);
                        Posted::Seen(Reply { answers, ..Reply::new(one.id, &one.text) })
                    }
                    State::Unread
                    | State::Recovered
                    | State::Queued
                    | State::Expired
                    | State::Withdrawn => continue,
                };
                self.inbox.recall(&thread.key, self.era_of(one.day), posted);
            }
        }
    }

    /// The one in which the day began.
    pub(crate) fn era_of(&self, day: Day) -> Era {
        Era::of(&self.network.genesis().params, self.round_at(u64::from(day.0) * 86_400_000))
    }

    pub(crate) fn round_at(&self, ms: u64) -> Round {
        Round(ms.saturating_sub(self.network.start_ms()) / self.network.round_ms())
    }

    /// A letter that was posted before this day has expired.
    pub(crate) fn first_day_kept(&self, now: Era) -> Day {
        self.day_of(Era(now.0.saturating_sub(Era::LIFE - 1)).start(&self.network.genesis().params))
    }
}
