//! Marks and letters on their way to two replicas.
//!
//! A phone reads a thread's slots in order, so a gap would hide every later reply. A letter
//! therefore goes in a slot only once the slot before it is on two replicas.
//!
//! If both lose it, nobody knows whether the phone has passed that slot. So the reply goes again in
//! a new one, and then an empty letter closes the gap. Until it has, a restart finds the loss anew.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use lanternwire_machine::{Bytes, Duration, Io, NodeId, Steady};
use lanternwire_mailbox::record::{Body, Key, Record};
use lanternwire_mailbox::talk::{PAGE_BYTES, Talk, copies};
use lanternwire_message::{Era, Letter, MessageId, Reply, Slot, ThreadId, ThreadKey};
use lanternwire_protocol::{Params, Round};
use rand::Rng as _;

use crate::ledger::{Content, Ledger, Name};

/// For how long a stored letter is posted again if another parcel turns out to share its slot.
const CONTEST_ROUNDS: u64 = 32;

/// How long a parcel that only one replica has listed is given to spread. After that it is taken
/// for lost, and an empty letter fills its slot.
const DOUBT_ROUNDS: u64 = 8;

/// The most marks in one post. The newest go first, since those of tips just shown can't wait.
const MAX_MARKS: usize = 100_000;

pub(crate) struct Outbox {
    params: Params,
    replicas: Vec<NodeId>,
    /// Each with the earliest era that it may be given.
    marks: Vec<(MessageId, Era)>,
    waiting: BTreeMap<ThreadId, Waiting>,
    in_flight: BTreeSet<ThreadId>,
    /// By slot name.
    posted: BTreeMap<MessageId, Posted>,
    puts: BTreeMap<u64, Put>,
    /// When a post was last synced on enough replicas.
    pub(crate) synced_at: Option<Steady>,
}

struct Waiting {
    thread: ThreadKey,
    read: Vec<MessageId>,
    replies: VecDeque<Reply>,
    gaps: BTreeSet<Slot>,
    /// Since when its next slot has been in doubt.
    doubted: Option<Steady>,
}

struct Posted {
    key: Key,
    thread: ThreadKey,
    letter: Letter,
    stored: Option<Steady>,
}

struct Put {
    bytes: Bytes,
    empty: bool,
    /// That of the record which expires first.
    era: Era,
    slots: Vec<(ThreadId, MessageId, Era, Content)>,
    /// Replicas by their place in the directory.
    synced: BTreeSet<u8>,
    began: Steady,
    sent: Steady,
}

impl Outbox {
    pub(crate) fn new(params: Params, replicas: Vec<NodeId>) -> Self {
        let (marks, waiting, in_flight, posted, puts) = Default::default();
        Self { params, replicas, marks, waiting, in_flight, posted, puts, synced_at: None }
    }

    pub(crate) fn mark(&mut self, mark: MessageId, era: Era) {
        self.marks.push((mark, era));
    }

    pub(crate) fn queue(&mut self, thread: &ThreadKey, letter: Letter) {
        let waiting = self.waiting(thread);
        waiting.read.extend(letter.read);
        waiting.replies.extend(letter.reply);
    }

    fn waiting(&mut self, thread: &ThreadKey) -> &mut Waiting {
        self.waiting.entry(thread.id()).or_insert_with(|| {
            let (read, replies, gaps) = Default::default();
            Waiting { thread: thread.clone(), read, replies, gaps, doubted: None }
        })
    }

    /// Makes good those of a thread's slots that are among the `lost`.
    pub(crate) fn mend(
        &mut self,
        thread: &ThreadKey,
        unseen: &[(MessageId, &str)],
        lost: &BTreeSet<MessageId>,
        ledger: &Ledger,
        now: Era,
    ) {
        let copies = copies(self.replicas.len());
        let filled = |era| {
            let slots = (0..).map(move |number| Slot { era: Era(era), number });
            let named = slots.map(|slot| (slot, thread.slot_name(slot)));
            named.take_while(move |(_, name)| ledger.is_filled(*name, copies))
        };
        let gaps: Vec<(Slot, MessageId)> = (now.0.saturating_sub(Era::LIFE - 1)..=now.0)
            .flat_map(filled)
            .filter(|(_, name)| lost.contains(name))
            .collect();
        if gaps.is_empty() {
            return;
        }
        let held: BTreeSet<_> = gaps.iter().flat_map(|(_, name)| ledger.contents(*name)).collect();
        let waiting = self.waiting(thread);
        for &(id, text) in unseen.iter().rev() {
            let is_lost = held.contains(&Content::Reply(id)) || held.contains(&Content::Unknown);
            if is_lost && waiting.replies.iter().all(|reply| reply.id != id) {
                waiting.replies.push_front(Reply { id, text: text.to_owned() });
            }
        }
        waiting.gaps.extend(gaps.iter().map(|(slot, _)| *slot));
    }

    /// A replica that lists everything again may have lost what it said that it had synced.
    pub(crate) fn relist(&mut self, replica: u8) {
        self.puts.values_mut().for_each(|put| _ = put.synced.remove(&replica));
    }

    /// Threads with a letter that isn't stored yet.
    pub(crate) fn threads(&self) -> usize {
        self.waiting.len() + self.in_flight.len()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.threads() == 0 && self.marks.is_empty() && self.puts.values().all(|put| put.empty)
    }

    /// How long the oldest post, empty or not, has waited for two replicas.
    pub(crate) fn unsynced_for(&self, now: Steady) -> Option<Duration> {
        self.puts.values().map(|put| now - put.began).max()
    }

    /// Sends the marks, and each thread's next letter. It sends as much when there is nothing.
    pub(crate) fn post(&mut self, ledger: &Ledger, now: Round, io: &mut Io) {
        let (era, mut slots, mut bytes) = (Era::of(&self.params, now), Vec::new(), 0);
        let mark = |(mark, least): (MessageId, Era)| Record {
            era: era.max(least),
            body: Body::Mark(mark),
        };
        let mut records: Vec<Record> =
            self.marks.drain(self.marks.len().saturating_sub(MAX_MARKS)..).map(mark).collect();
        let free: Vec<ThreadId> =
            self.waiting.keys().filter(|id| !self.in_flight.contains(id)).copied().collect();
        for id in free {
            let Some((thread, slot, letter)) = self.next_letter(id, era, ledger, io.now.steady)
            else {
                continue;
            };
            let (name, parcel) =
                (thread.slot_name(slot), thread.seal(&self.params, slot, &letter, now, io.rng));
            bytes += parcel.sealed.len();
            let record = Record {
                era: slot.era,
                body: Body::Parcel { slot: name, parcel: Box::new(parcel) },
            };
            let content =
                letter.reply.as_ref().map_or(Content::NoReply, |one| Content::Reply(one.id));
            self.posted.insert(name, Posted { key: record.key(), thread, letter, stored: None });
            self.in_flight.insert(id);
            records.push(record);
            slots.push((id, name, slot.era, content));
            if bytes >= PAGE_BYTES {
                break;
            }
        }
        let (id, empty, sent) = (io.rng.random(), records.is_empty(), io.now.steady);
        let era = records.iter().map(|record| record.era).fold(era, Era::min);
        let bytes = Talk::Put { id, records }.encode(&self.params, 1);
        self.replicas.iter().for_each(|replica| io.send(*replica, bytes.clone()));
        self.puts.insert(
            id,
            Put { bytes, empty, era, slots, synced: BTreeSet::new(), began: sent, sent },
        );
    }

    fn next_letter(
        &mut self,
        id: ThreadId,
        era: Era,
        ledger: &Ledger,
        now: Steady,
    ) -> Option<(ThreadKey, Slot, Letter)> {
        let waiting = self.waiting.get_mut(&id)?;
        let (thread, mut slot) = (waiting.thread.clone(), Slot { era, number: 0 });
        if waiting.read.is_empty() && waiting.replies.is_empty() {
            let gap = waiting.gaps.pop_first().filter(|gap| !gap.era.has_expired(era));
            self.forget_if_done(id);
            return gap.map(|gap| (thread, gap, Letter::default()));
        }
        while ledger.is_filled(thread.slot_name(slot), copies(self.replicas.len())) {
            slot.number += 1;
        }
        if ledger.holders(thread.slot_name(slot)) > 0 {
            let lost = now - *waiting.doubted.get_or_insert(now) > self.params.rounds(DOUBT_ROUNDS);
            return lost.then(|| (thread, slot, Letter::default()));
        }
        waiting.doubted = None;
        let read = waiting.read.drain(..waiting.read.len().min(Letter::MAX_READ)).collect();
        let letter = Letter { read, reply: waiting.replies.pop_front() };
        self.forget_if_done(id);
        Some((thread, slot, letter))
    }

    fn forget_if_done(&mut self, id: ThreadId) {
        let Waiting { read, replies, gaps, .. } = &self.waiting[&id];
        if read.is_empty() && replies.is_empty() && gaps.is_empty() {
            self.waiting.remove(&id);
        }
    }

    /// Returns the replies that are now on enough replicas.
    pub(crate) fn synced(
        &mut self,
        id: u64,
        replica: u8,
        ledger: &mut Ledger,
        now: Steady,
    ) -> Vec<MessageId> {
        let Some(put) = self.puts.get_mut(&id) else { return Vec::new() };
        put.synced.insert(replica);
        if put.synced.len() < copies(self.replicas.len()) {
            return Vec::new();
        }
        let mut replies = Vec::new();
        for (thread, slot, era, content) in put.slots.drain(..) {
            put.synced.iter().for_each(|replica| ledger.add(Name::Slot(slot, *replica), era));
            ledger.add(Name::Filled(slot, content), era);
            self.in_flight.remove(&thread);
            if let Some(posted) = self.posted.get_mut(&slot) {
                posted.stored = Some(now);
                replies.extend(posted.letter.reply.as_ref().map(|reply| reply.id));
            }
        }
        self.puts.remove(&id);
        self.synced_at = Some(now);
        replies
    }

    /// Hears of a parcel in a replica's listing. Of two in one slot a phone gets only one, so a
    /// letter that shares its slot goes again in another. The phone drops the repeat, if it is one.
    pub(crate) fn listed(&mut self, slot: MessageId, key: Key) {
        if self.posted.get(&slot).is_some_and(|posted| posted.key != key) {
            self.post_again(slot);
        }
    }

    fn post_again(&mut self, slot: MessageId) {
        if let Some(Posted { thread, letter, .. }) = self.posted.remove(&slot)
            && letter != Letter::default()
        {
            self.queue(&thread, letter);
        }
    }

    pub(crate) fn retry(&mut self, era: Era, io: &mut Io) {
        let (now, contest) = (io.now.steady, self.params.rounds(CONTEST_ROUNDS));
        self.posted.retain(|_, one| one.stored.is_none_or(|at| now - at < contest));
        let lapsed: Vec<_> = self.puts.extract_if(.., |_, put| put.era.has_expired(era)).collect();
        for (thread, slot, ..) in lapsed.into_iter().flat_map(|(_, put)| put.slots) {
            self.in_flight.remove(&thread);
            self.post_again(slot);
        }
        for put in self.puts.values_mut().filter(|put| now - put.sent >= self.params.round() / 2) {
            put.sent = now;
            let silent = (0..).zip(&self.replicas).filter(|(place, _)| !put.synced.contains(place));
            silent.for_each(|(_, replica)| io.send(*replica, put.bytes.clone()));
        }
    }
}
