//! Letters that the mailbox holds and this desk can open only thread by thread: those in a former
//! desk's table, and an earlier release's.
//!
//! It fetches them all at each unlock, whatever tips have come. Once it has a thread's key, that thread's
//! letters go into its own tables, where every phone of the thread finds them.

use std::collections::BTreeMap;

use lanternwire_message::{
    Date, Era, Filed, Letter, LetterName, MessageId, ReplyKey, Table, ThreadId, ThreadKey,
    check_text,
};
use lanternwire_protocol::{Params, Round};

use crate::letters::Item;
use crate::parcels::Parcels;

#[derive(Default)]
pub(crate) struct Bequest {
    tables: Vec<Table>,
    parcels: Parcels,
    /// The threads that it has looked for in all of those, and the others.
    searched: BTreeMap<ThreadId, ThreadKey>,
    unsearched: BTreeMap<ThreadId, ThreadKey>,
}

impl Bequest {
    pub(crate) fn is_empty(&self) -> bool {
        self.tables.is_empty() && self.parcels.is_empty()
    }

    pub(crate) fn add_table(&mut self, table: Table) {
        self.tables.retain(|held| held.salt != table.salt);
        self.tables.push(table);
        self.tables.sort_by_key(|table| table.salt);
        self.unsearched.append(&mut self.searched);
    }

    pub(crate) fn add_parcel(&mut self, niche: MessageId, name: MessageId, sealed: Vec<u8>) {
        self.parcels.add(niche, name, sealed);
        self.unsearched.append(&mut self.searched);
    }

    pub(crate) fn learn(&mut self, key: &ThreadKey) {
        if !self.searched.contains_key(&key.id()) {
            self.unsearched.insert(key.id(), key.clone());
        }
    }

    pub(crate) fn forget(&mut self, thread: ThreadId) {
        self.searched.remove(&thread);
        self.unsearched.remove(&thread);
    }

    /// The unexpired letters of each thread that is new, oldest first. `series` gives a thread's phones.
    pub(crate) fn search(
        &mut self,
        params: &Params,
        now: Era,
        series: impl Fn(ThreadId) -> Vec<u16>,
    ) -> Vec<(ThreadKey, Era, Item)> {
        let mut found = Vec::new();
        while let Some((id, key)) = self.unsearched.pop_first() {
            let mut items = self.parcels.open(params, &key, now);
            for table in &self.tables {
                let mut copies =
                    series(id).into_iter().map(|one| read(params, table, &key.reply_key(one)));
                let letters = copies.find(|letters| !letters.is_empty()).unwrap_or_default();
                items.extend(
                    letters.into_iter().rev().flat_map(|it| items_of(params, it, table.salt.round)),
                );
            }
            items.retain(|(era, _)| !era.has_expired(now));
            found.extend(items.into_iter().map(|(era, item)| (key.clone(), era, item)));
            self.searched.insert(id, key);
        }
        found
    }
}

/// One phone's letters, newest first.
fn read(params: &Params, table: &Table, key: &ReplyKey) -> Vec<Letter> {
    let slip = |under, index| {
        let tag = key.tag(Filed { under, index }, Date::day(params, table.salt.round));
        key.open(tag, &table.look_up(tag))
    };
    let (mut letters, mut names, mut next) = (Vec::new(), Vec::new(), Some(LetterName::NEWEST));
    while let Some(under) = next.filter(|name| !names.contains(name))
        && let Some(first) = slip(under, 0)
    {
        let slips: Option<Vec<_>> = (0..first.count).map(|index| slip(under, index)).collect();
        letters.extend(slips.and_then(|slips| Letter::join(&slips)));
        names.push(under);
        next = first.previous;
    }
    letters
}

/// A letter that bears no date has that of its table.
fn items_of(
    params: &Params,
    Letter { reply, read }: Letter,
    built: Round,
) -> impl Iterator<Item = (Era, Item)> {
    let posted = reply.as_ref().map(|reply| reply.posted).filter(|round| *round > Round(0));
    let era = Era::of(params, posted.unwrap_or(built));
    // A receipt names its tip by the start of its id alone.
    let receipt = |start: [u8; 4]| {
        Item::Receipt(MessageId(std::array::from_fn(|at| start.get(at).copied().unwrap_or(0))))
    };
    let reply = reply.filter(|reply| check_text(&reply.text).is_ok());
    let reply = reply.map(|reply| Item::Reply { reply, is_seen: false });
    read.into_iter().map(receipt).chain(reply).map(move |item| (era, item))
}
