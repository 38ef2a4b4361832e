//! The replies and read receipts that wait for their sources, thread by thread.
//!
//! Adding what is there changes nothing. So the owner's store and every copy at the mailbox can be
//! merged, in any order, and a letter is lost only with all of them.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_message::{
    Answered, Era, Filed, Letter, LetterName, MessageId, Reply, ReplyKey, Seen, Slip, ThreadId,
    ThreadKey,
};
use lanternwire_protocol::Round;

/// The phones of one thread that get its letters.
pub(crate) const MOST_SERVED: usize = 4;

/// One part in this many of a table is kept for threads of up to [`SHORT_ROWS`], which is about 4 KB.
const RESERVED_PART: usize = 64;
const SHORT_ROWS: usize = 150;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Letters {
    threads: BTreeMap<ThreadId, Thread>,
    /// Rises with every change that a phone could see.
    #[borsh(skip)]
    pub(crate) version: u64,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Thread {
    key: ThreadKey,
    /// Its phones, the latest first.
    series: Vec<u16>,
    /// The name of the last letter to expire. The others keep theirs, or a phone would read them all again.
    expired: LetterName,
    /// Oldest first, and never empty.
    entries: Vec<(Era, Item)>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) enum Item {
    Receipt(MessageId),
    Reply { reply: Reply, is_seen: bool },
}

impl Item {
    pub(crate) fn id(&self) -> MessageId {
        match self {
            Self::Receipt(id) | Self::Reply { reply: Reply { id, .. }, .. } => *id,
        }
    }

    pub(crate) fn is_reply(&self) -> bool {
        matches!(self, Self::Reply { .. })
    }

    /// For an inherited reply, a receipt that names no tip and that no erasure takes. While that waits,
    /// the thread's phones leave the former desk's table alone.
    pub(crate) fn stub(&self) -> Option<Self> {
        let mut id = self.id();
        id.0[..4].fill(0);
        self.is_reply().then_some(Self::Receipt(id)).filter(|_| id != self.id())
    }

    fn is_stub(&self) -> bool {
        matches!(self, Self::Receipt(id) if id.start() == [0; 4])
    }

    pub(crate) fn is_seen(&self) -> bool {
        matches!(self, Self::Reply { is_seen: true, .. })
    }
}

impl Letters {
    pub(crate) fn is_empty(&self) -> bool {
        self.threads.is_empty()
    }

    pub(crate) fn len(&self) -> usize {
        self.threads.values().map(|thread| thread.entries.len()).sum()
    }

    pub(crate) fn has_thread(&self, thread: ThreadId) -> bool {
        self.threads.contains_key(&thread)
    }

    /// Returns the era in which it was first added.
    pub(crate) fn add(&mut self, key: &ThreadKey, era: Era, item: Item) -> Era {
        let (series, expired, entries) = Default::default();
        let new = Thread { key: key.clone(), series, expired, entries };
        let entries = &mut self.threads.entry(key.id()).or_insert(new).entries;
        entries.iter().find(|(_, held)| held.id() == item.id()).map(|it| it.0).unwrap_or_else(
            || {
                entries.push((era, item));
                self.version += 1;
                era
            },
        )
    }

    pub(crate) fn merge(&mut self, other: Self) {
        for (id, thread) in other.threads {
            if self.has_thread(id) {
                thread.entries.into_iter().for_each(|(era, it)| _ = self.add(&thread.key, era, it));
            } else {
                self.threads.insert(id, thread);
                self.version += 1;
            }
        }
    }

    pub(crate) fn keys(&self) -> impl Iterator<Item = &ThreadKey> {
        self.threads.values().map(|thread| &thread.key)
    }

    pub(crate) fn series(&self) -> impl Iterator<Item = (ThreadId, &[u16])> {
        self.threads.iter().map(|(id, thread)| (*id, &thread.series[..]))
    }

    pub(crate) fn set_series(&mut self, thread: ThreadId, series: Vec<u16>) {
        if let Some(thread) = self.threads.get_mut(&thread) {
            self.version += u64::from(series != thread.series);
            thread.series = series;
        }
    }

    pub(crate) fn note_seen(&mut self, thread: ThreadId, seen: &Seen) {
        for (_, item) in self.threads.get_mut(&thread).into_iter().flat_map(|it| &mut it.entries) {
            if let Item::Reply { reply, is_seen } = item {
                *is_seen |= seen.has(reply.id);
            }
        }
    }

    pub(crate) fn ids_in(&self, thread: ThreadId) -> Vec<MessageId> {
        let entries = self.threads.get(&thread).into_iter().flat_map(|it| &it.entries);
        entries.filter(|(_, item)| !item.is_stub()).map(|(_, item)| item.id()).collect()
    }

    pub(crate) fn posted_by(
        &self,
        thread: ThreadId,
        round: Round,
    ) -> BTreeMap<MessageId, Option<Answered>> {
        let entries = self.threads.get(&thread).into_iter().flat_map(|it| &it.entries);
        let posted = |(_, item): &(Era, Item)| match item {
            Item::Reply { reply, .. } if reply.posted <= round => Some((reply.id, reply.answers)),
            _ => None,
        };
        entries.filter_map(posted).collect()
    }

    /// What this reply and those that were posted before it answer. A recalled reply's turn is not known.
    pub(crate) fn answered_before(&self, thread: ThreadId, id: MessageId) -> Vec<Answered> {
        let mut answered = Vec::new();
        for (_, item) in self.threads.get(&thread).into_iter().flat_map(|it| &it.entries) {
            match item {
                Item::Receipt(_) => {}
                Item::Reply { reply, .. } if reply.id != id => answered.extend(reply.answers),
                Item::Reply { reply, .. } if reply.posted == Round(0) => return Vec::new(),
                Item::Reply { reply, .. } => {
                    answered.extend(reply.answers);
                    break;
                }
            }
        }
        answered
    }

    pub(crate) fn replies(&self) -> BTreeSet<MessageId> {
        let items = self.threads.values().flat_map(|it| &it.entries).map(|(_, item)| item);
        items.filter(|item| item.is_reply()).map(Item::id).collect()
    }

    pub(crate) fn remove(&mut self, is_gone: impl Fn(MessageId) -> bool) {
        self.change(|thread| thread.entries.retain(|(_, item)| !is_gone(item.id())));
    }

    /// A receipt lasts as long as the reply whose letter it is in.
    pub(crate) fn expire(&mut self, now: Era) {
        self.change(|thread| {
            let is_gone = |entry: &(Era, Item)| entry.0.has_expired(now);
            let oldest =
                &thread.entries[..thread.entries.iter().take_while(|it| is_gone(it)).count()];
            if let Some(last) = oldest.iter().rposition(|(_, item)| item.is_reply()) {
                let names = thread.expired.chain(&compose(&oldest[..=last]));
                thread.expired = *names.last().expect("a reply makes a letter");
                thread.entries.drain(..=last);
            }
            let mut is_carried = false;
            thread.entries.reverse();
            thread.entries.retain(|entry| {
                is_carried = if entry.1.is_reply() { !is_gone(entry) } else { is_carried };
                is_carried || !is_gone(entry)
            });
            thread.entries.reverse();
        });
    }

    /// Makes them fit `capacity` rows, for one phone each. It drops seen replies, hands back long threads'
    /// replies that have never been confirmed, drops receipts, and hands back the rest of those replies.
    pub(crate) fn shed(
        &mut self,
        capacity: usize,
        is_unconfirmed: impl Fn(MessageId) -> bool,
    ) -> Vec<(ThreadKey, Item)> {
        let mut threads = Vec::from_iter(self.threads.values_mut().map(|it| (it.rows(), it)));
        let (mut rows, mut left) = (threads.iter().map(|it| it.0).sum::<usize>(), Vec::new());
        let is_new = |item: &Item| item.is_reply() && is_unconfirmed(item.id());
        let unreserved = capacity - capacity / RESERVED_PART;
        let mut shed = |goes: &dyn Fn(&Item) -> bool, limit: usize, spared: usize| {
            threads.sort_by_key(|(rows, _)| Reverse(*rows));
            for (own, thread) in &mut threads {
                while rows > limit
                    && *own > spared
                    && let Some(last) = thread.entries.iter().rposition(|(_, item)| goes(item))
                {
                    let (_, item) = thread.entries.remove(last);
                    left.extend(is_new(&item).then(|| (thread.key.clone(), item)));
                    rows = rows - std::mem::replace(own, thread.rows()) + *own;
                    self.version += 1;
                }
            }
        };
        shed(&Item::is_seen, unreserved, 0);
        shed(&is_new, unreserved, SHORT_ROWS);
        shed(&|item| !item.is_reply(), capacity, 0);
        shed(&is_new, capacity, 0);
        self.threads.retain(|_, thread| !thread.entries.is_empty());
        left.reverse();
        left
    }

    fn change(&mut self, mut remove: impl FnMut(&mut Thread)) {
        self.threads.retain(|_, thread| {
            let before = thread.entries.len();
            remove(thread);
            self.version += u64::from(thread.entries.len() < before);
            !thread.entries.is_empty()
        });
    }

    /// Each phone's slips, within `capacity`. The latest phone of every thread comes first, and then
    /// word to the others that they are left out. Any more room serves those whose threads then take least.
    pub(crate) fn slips(&self, mut capacity: usize) -> Vec<(ReplyKey, Vec<(Filed, Slip)>)> {
        let left_out = vec![(Filed { under: LetterName::NEWEST, index: 0 }, Slip::LEFT_OUT)];
        let threads = Vec::from_iter(self.threads.values().map(|thread| (thread, thread.slips())));
        let mut claims = Vec::new();
        for (number, (thread, slips)) in threads.iter().enumerate() {
            for age in 0..thread.series.len() {
                if age > 0 {
                    claims.push(((1, age), (number, age), &left_out));
                }
                if age < MOST_SERVED {
                    claims.push((
                        (if age == 0 { 0 } else { 2 }, (age + 1) * rows(slips)),
                        (number, age),
                        slips,
                    ));
                }
            }
        }
        claims.sort_by_key(|(rank, ..)| *rank);
        let mut phones = BTreeMap::new();
        for (_, phone, slips) in claims {
            if let Some(rest) = capacity.checked_sub(rows(slips)) {
                capacity = rest;
                phones.insert(phone, slips);
            }
        }
        let keyed = |((number, age), slips): ((usize, usize), &Vec<_>)| {
            let (thread, _) = threads[number];
            (thread.key.reply_key(thread.series[age]), slips.clone())
        };
        phones.into_iter().map(keyed).collect()
    }
}

impl Thread {
    fn slips(&self) -> Vec<(Filed, Slip)> {
        let letters = compose(&self.entries);
        Letter::file(&letters, &self.expired.chain(&letters))
    }

    /// Room is counted before compression, which would otherwise be done for each item that is shed.
    fn rows(&self) -> usize {
        compose(&self.entries).iter().map(Letter::most_rows).sum()
    }
}

fn rows(slips: &[(Filed, Slip)]) -> usize {
    slips.iter().map(|(_, slip)| slip.rows()).sum()
}

/// A letter for each reply, with the receipts before it, and one for any receipts after the last.
fn compose(entries: &[(Era, Item)]) -> Vec<Letter> {
    let letter = |entries: &[(Era, Item)]| {
        let mut letter = Letter::default();
        for (_, item) in entries.iter().rev().take(Letter::MAX_READ).rev() {
            match item {
                Item::Receipt(tip) => letter.read.push(tip.start()),
                Item::Reply { reply, .. } => letter.reply = Some(reply.clone()),
            }
        }
        letter
    };
    entries.split_inclusive(|(_, item)| item.is_reply()).map(letter).collect()
}

#[cfg(test)]
mod tests {
    use lanternwire_crypto::Secret;

    use super::*;

    fn key(thread: u8) -> ThreadKey {
        ThreadKey(Secret([thread; 32]))
    }

    fn reply(id: u8, is_seen: bool) -> Item {
        Item::Reply { reply: Reply::new(MessageId([id; 16]), "x"), is_seen }
    }

    fn receipt(id: u8) -> Item {
        Item::Receipt(MessageId([id; 16]))
    }

    fn letters<const N: usize>(entries: [(u8, u64, Item); N]) -> Letters {
        let mut letters = Letters::default();
        for (thread, era, item) in entries {
            letters.add(&key(thread), Era(era), item);
            letters.set_series(key(thread).id(), vec![0]);
        }
        letters
    }

    fn slips(letters: &Letters) -> Vec<Slip> {
        letters.slips(usize::MAX).into_iter().flat_map(|it| it.1).map(|it| it.1).collect()
    }

    #[test]
    fn letters_keep_their_names_when_older_ones_expire_but_not_when_one_is_erased() {
        let all = letters([
            (0, 0, reply(1, false)),
            (0, 0, receipt(2)),
            (0, 1, reply(3, false)),
            (0, 1, reply(4, false)),
        ]);
        let (before, mut expired, mut erased) = (slips(&all), all.clone(), all);
        expired.expire(Era(Era::LIFE));
        assert_eq!(
            slips(&expired),
            [Slip { previous: None, ..before[1].clone() }, before[2].clone()]
        );
        erased.remove(|id| id == MessageId([3; 16]));
        assert_ne!(slips(&erased)[1].name, before[2].name);
    }

    #[test]
    fn one_sources_phones_and_long_replies_crowd_out_no_short_thread() {
        let long = |id| Item::Reply {
            reply: Reply::new(MessageId([id; 16]), &lanternwire_message::dense_text(9000)),
            is_seen: false,
        };
        let mut all = letters([(2, 0, receipt(100)), (2, 0, reply(101, false))]);
        (0..40).for_each(|id| _ = all.add(&key(1), Era(0), long(id)));
        all.set_series(key(1).id(), vec![3, 2, 1, 0]);
        all.set_series(key(2).id(), vec![1, 0]);
        let left = all.shed(6400, |id| id.0[0] >= 10);
        assert_eq!(Vec::from_iter(left.iter().map(|it| it.1.id().0[0])), Vec::from_iter(21..40));
        assert_eq!(all.ids_in(key(2).id()).len(), 2);
        let phones = all.slips(6400);
        let left_out = phones.iter().filter(|(_, slips)| slips[0].1 == Slip::LEFT_OUT);
        assert_eq!((phones.len(), left_out.count()), (6, 3));
    }

    #[test]
    fn a_full_table_sheds_seen_replies_then_receipts_then_new_replies_and_never_a_confirmed_one() {
        let all = letters([
            (1, 0, reply(1, false)),
            (2, 0, reply(2, false)),
            (3, 0, receipt(3)),
            (4, 0, reply(4, true)),
        ]);
        for (capacity, kept, left) in [(8, 4, 0), (7, 3, 0), (5, 2, 0), (3, 1, 1), (0, 1, 1)] {
            let mut letters = all.clone();
            assert_eq!(letters.shed(capacity, |id| id == MessageId([2; 16])).len(), left);
            assert!(
                (1..=4).all(|it| letters.has_thread(key(it).id()) == (it <= kept)),
                "{capacity}"
            );
        }
    }
}
