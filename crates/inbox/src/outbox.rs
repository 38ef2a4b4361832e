//! Marks and letters on their way to two replicas.
//!
//! A thread has one parcel in flight at a time, so a crash never leaves a gap in its slots.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use lanternwire_machine::{Bytes, Io, NodeId, Steady};
use lanternwire_mailbox::record::{Body, Key, Record};
use lanternwire_mailbox::talk::{PAGE_BYTES, Talk, copies};
use lanternwire_message::{Era, Letter, MessageId, Reply, Slot, ThreadId, ThreadKey};
use lanternwire_protocol::{Params, Round};
use rand::Rng as _;

use crate::ledger::{Ledger, Name};

/// For how long a stored letter is posted again if another desk turns out to have taken its slot.
const CONTEST_ROUNDS: u64 = 32;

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
}

struct Waiting {
    thread: ThreadKey,
    read: Vec<MessageId>,
    replies: VecDeque<Reply>,
}

struct Posted {
    key: Key,
    thread: ThreadKey,
    letter: Letter,
    stored: Option<Steady>,
}

struct Put {
    bytes: Bytes,
    era: Era,
    slots: Vec<(ThreadId, MessageId)>,
    synced: BTreeSet<NodeId>,
    sent: Steady,
}

impl Outbox {
    pub(crate) fn new(params: Params, replicas: Vec<NodeId>) -> Self {
        let (marks, waiting, in_flight, posted, puts) = Default::default();
        Self { params, replicas, marks, waiting, in_flight, posted, puts }
    }

    pub(crate) fn mark(&mut self, mark: MessageId, era: Era) {
        self.marks.push((mark, era));
    }

    pub(crate) fn queue(&mut self, thread: &ThreadKey, letter: Letter) {
        let empty =
            || Waiting { thread: thread.clone(), read: Vec::new(), replies: VecDeque::new() };
        let waiting = self.waiting.entry(thread.id()).or_insert_with(empty);
        waiting.read.extend(letter.read);
        waiting.replies.extend(letter.reply);
    }

    /// Threads with a letter that isn't stored yet.
    pub(crate) fn threads(&self) -> usize {
        self.waiting.len() + self.in_flight.len()
    }

    pub(crate) fn unsynced(&self) -> usize {
        self.puts.len() + usize::from(!self.marks.is_empty())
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
            let (thread, letter) = self.next_letter(id);
            let taken = |name| ledger.has(Name::Slot(name)) || self.posted.contains_key(&name);
            let mut slot = Slot { era, number: 0 };
            while taken(thread.slot_name(slot)) {
                slot.number += 1;
            }
            let (name, parcel) =
                (thread.slot_name(slot), thread.seal(&self.params, slot, &letter, now, io.rng));
            bytes += parcel.sealed.len();
            let record =
                Record { era, body: Body::Parcel { slot: name, parcel: Box::new(parcel) } };
            self.posted.insert(name, Posted { key: record.key(), thread, letter, stored: None });
            self.in_flight.insert(id);
            records.push(record);
            slots.push((id, name));
            if bytes >= PAGE_BYTES {
                break;
            }
        }
        let (id, real) = (io.rng.random(), !records.is_empty());
        let bytes = Talk::Put { id, records }.encode(&self.params, 1);
        self.replicas.iter().for_each(|replica| io.send(*replica, bytes.clone()));
        if real {
            self.puts.insert(
                id,
                Put { bytes, era, slots, synced: BTreeSet::new(), sent: io.now.steady },
            );
        }
    }

    fn next_letter(&mut self, id: ThreadId) -> (ThreadKey, Letter) {
        let mut waiting = self.waiting.remove(&id).expect("the thread was just listed");
        let read = waiting.read.drain(..waiting.read.len().min(Letter::MAX_READ)).collect();
        let next = (waiting.thread.clone(), Letter { read, reply: waiting.replies.pop_front() });
        if !waiting.read.is_empty() || !waiting.replies.is_empty() {
            self.waiting.insert(id, waiting);
        }
        next
    }

    /// Returns the replies that are now on enough replicas.
    pub(crate) fn synced(&mut self, id: u64, replica: NodeId, now: Steady) -> Vec<MessageId> {
        let Some(put) = self.puts.get_mut(&id) else { return Vec::new() };
        put.synced.insert(replica);
        if put.synced.len() < copies(self.replicas.len()) {
            return Vec::new();
        }
        let slots = self.puts.remove(&id).into_iter().flat_map(|put| put.slots);
        let stored = slots.filter_map(|(thread, slot)| {
            self.in_flight.remove(&thread);
            let posted = self.posted.get_mut(&slot)?;
            posted.stored = Some(now);
            Some(posted.letter.reply.as_ref()?.id)
        });
        stored.collect()
    }

    /// Hears of a parcel in a replica's listing. Of two in one slot a phone gets only one, so a
    /// letter that shares its slot goes again in another. The phone drops the repeat, if it is one.
    pub(crate) fn listed(&mut self, slot: MessageId, key: Key) {
        if self.posted.get(&slot).is_some_and(|posted| posted.key != key)
            && let Some(Posted { thread, letter, .. }) = self.posted.remove(&slot)
        {
            self.queue(&thread, letter);
        }
    }

    pub(crate) fn retry(&mut self, ledger: &Ledger, era: Era, io: &mut Io) {
        let (now, contest) = (io.now.steady, self.params.rounds(CONTEST_ROUNDS));
        self.posted.retain(|slot, one| {
            one.stored.is_none_or(|at| now - at < contest || !ledger.has(Name::Slot(*slot)))
        });
        let lapsed: Vec<_> = self.puts.extract_if(.., |_, put| put.era.has_expired(era)).collect();
        for (thread, slot) in lapsed.into_iter().flat_map(|(_, put)| put.slots) {
            self.in_flight.remove(&thread);
            if let Some(Posted { thread, letter, .. }) = self.posted.remove(&slot) {
                self.queue(&thread, letter);
            }
        }
        for put in self.puts.values_mut().filter(|put| now - put.sent >= self.params.round()) {
            put.sent = now;
            let silent = self.replicas.iter().filter(|replica| !put.synced.contains(replica));
            silent.for_each(|replica| io.send(*replica, put.bytes.clone()));
        }
    }
}
