//! The replies and read receipts that wait for their sources, thread by thread.
//!
//! Adding what is there changes nothing. So the owner's store and every copy at the mailbox can be
//! merged, in any order, and a letter is lost only with all of them.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_message::{
    Era, Filed, Letter, LetterName, MessageId, Reply, ReplyKey, Seen, Slip, ThreadId, ThreadKey,
};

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
    /// The phones that are served, the latest first.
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

    pub(crate) fn is_seen(&self) -> bool {
        matches!(self, Self::Reply { is_seen: true, .. })
    }
}

impl Letters {
    pub(crate) fn is_empty(&self) -> bool {
        self.threads.is_empty()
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

    pub(crate) fn series(&self) -> impl Iterator<Item = (ThreadId, &[u16])> {
        self.threads.iter().map(|(id, thread)| (*id, &thread.series[..]))
    }

    pub(crate) fn set_series(&mut self, thread: ThreadId, series: Vec<u16>) {
        if let Some(thread) = self.threads.get_mut(&thread) {
            self.version += u64::from(series.iter().any(|one| !thread.series.contains(one)));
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
        entries.map(|(_, item)| item.id()).collect()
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

    /// Makes them fit `capacity` rows. It drops seen replies, then receipts, and then hands back
    /// replies that have never been confirmed.
    pub(crate) fn shed(
        &mut self,
        capacity: usize,
        is_unconfirmed: impl Fn(MessageId) -> bool,
    ) -> Vec<(ThreadKey, Item)> {
        let (mut rows, mut left) =
            (self.threads.values().map(Thread::rows).sum::<usize>(), Vec::new());
        let is_new = |item: &Item| item.is_reply() && is_unconfirmed(item.id());
        let stages: [&dyn Fn(&Item) -> bool; 3] = [&Item::is_seen, &|it| !it.is_reply(), &is_new];
        for goes in stages {
            self.change(|thread| {
                if rows > capacity {
                    rows -= thread.rows();
                    let gone = thread.entries.extract_if(.., |(_, item)| goes(item));
                    left.extend(
                        gone.filter(|it| is_new(&it.1)).map(|it| (thread.key.clone(), it.1)),
                    );
                    rows += thread.rows();
                }
            });
        }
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

    /// Each phone's slips. If confirmed replies alone exceed `capacity`, as when sources add phones
    /// to a full table, the latest phone of every thread comes first.
    pub(crate) fn slips(&self, mut capacity: usize) -> Vec<(ReplyKey, Vec<(Filed, Slip)>)> {
        let mut phones = Vec::new();
        for thread in self.threads.values() {
            let slips = thread.slips();
            let phone = |series: &u16| (thread.key.reply_key(*series), slips.clone());
            phones.extend(thread.series.iter().map(phone).enumerate());
        }
        phones.sort_by_key(|(age, _)| *age);
        let fits = |(_, slips): &(ReplyKey, Vec<_>)| {
            capacity.checked_sub(rows(slips)).map(|rest| capacity = rest).is_some()
        };
        phones.into_iter().map(|(_, phone)| phone).filter(fits).collect()
    }
}

impl Thread {
    fn slips(&self) -> Vec<(Filed, Slip)> {
        let letters = compose(&self.entries);
        Letter::file(&letters, &self.expired.chain(&letters))
    }

    fn rows(&self) -> usize {
        self.series.len() * rows(&self.slips())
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
