//! Reading the notes at the mailbox, and leaving new ones.
//!
//! A note holds a mark for each tip that has been shown or erased. Every generation can open it,
//! so a desk that takes the newsroom over knows them too. One follows every pool, whatever that held.

use std::collections::{BTreeMap, BTreeSet};

use lanternwire_machine::{Bytes, Duration, Io, NodeId, Rng, Steady};
use lanternwire_message::{Era, MessageId, period_rounds};
use lanternwire_post::fencing::{Count, FencingToken};
use lanternwire_post::note::{Note, NoteName};
use lanternwire_post::talk::{Index, Talk, copies};
use lanternwire_protocol::{Params, Signed};
use rand::Rng as _;

use crate::ancestry::Ancestry;
use crate::feed::Feed;
use crate::lasting::{WHOLE_FROM, YEAR, lasting, plain};
use crate::padding::padded_len;
use crate::register::{Name, Register};
use crate::{Config, sealed};

const PURPOSE: &str = "note";

/// A note is padded to this much for each second of a period: 1 MiB by default.
const BYTES_A_SECOND: u64 = 5000;

pub(crate) fn least_len(period: Duration) -> usize {
    (period.as_millis() as u64 * BYTES_A_SECOND / 1000).min(1 << 20) as usize
}

/// A mark, and the era by which the register keeps it.
type Entry = (MessageId, u32);

/// The bytes of a note besides its marks.
const FRAME: usize = sealed::OVERHEAD + 4;

/// Past this many marks, a note leaves out the oldest.
const MAX_MARKS: usize = (Note::MAX_LEN - FRAME) / size_of::<Entry>();

pub(crate) struct Notes {
    params: Params,
    ancestry: Ancestry,
    /// The serial of the latest note that enough replicas have synced.
    stored: u64,
    /// That of the first that has every mark.
    needed: u64,
    pub(crate) is_due: bool,
    written: Steady,
    /// The size of its notes, and when that was chosen.
    len: Option<(usize, Steady)>,
    out: Option<Out>,
    /// The last note that each replica was sent, and when, until it answers.
    unanswered: BTreeMap<NodeId, (NoteName, Steady)>,
    /// The last replica that was asked for each note, and when.
    asked: BTreeMap<NoteName, (NodeId, Steady)>,
}

struct Out {
    bytes: Bytes,
    /// That of its token.
    count: Count,
    synced: BTreeSet<NodeId>,
}

impl Notes {
    pub(crate) fn new(params: Params, now: Steady, rng: &mut Rng) -> Self {
        let (ancestry, asked) = (Ancestry::new(rng.random()), BTreeMap::new());
        Self {
            params,
            ancestry,
            stored: 0,
            needed: 0,
            is_due: true,
            written: now,
            len: None,
            out: None,
            unanswered: BTreeMap::new(),
            asked,
        }
    }

    pub(crate) fn has_read(&self, index: &Index) -> bool {
        index.notes.iter().take(Note::MOST).all(|name| self.ancestry.has(*name))
    }

    /// Asks for each note that it hasn't read, and after a silence asks another replica.
    pub(crate) fn fetch(&mut self, feeds: &[Feed], io: &mut Io) {
        let (now, params) = (io.now.steady, &self.params);
        let listed = feeds.iter().flat_map(|feed| feed.index.notes.iter().take(Note::MOST));
        let unread = BTreeSet::from_iter(listed.filter(|name| !self.ancestry.has(**name)));
        self.asked.retain(|name, _| unread.contains(name));
        for name in unread {
            let last = self.asked.get(name);
            let listers = feeds.iter().filter(|feed| feed.index.notes.contains(name));
            let listers = listers.map(|feed| feed.replica);
            let next = listers.min_by_key(|one| (last.is_some_and(|last| *one <= last.0), *one));
            if let Some(next) = next.filter(|_| last.is_none_or(|it| now - it.1 > params.round())) {
                io.send(next, Talk::WantNote(*name).encode(params, 0));
                self.asked.insert(*name, (next, now));
            }
        }
    }

    pub(crate) fn take(&mut self, note: &Signed<Note>, config: &Config, register: &mut Register) {
        if self.ancestry.has(note.body.heading.name) || !Note::is_from(note, config.signer()) {
            return;
        }
        let marks: Option<Vec<Entry>> =
            config.keys.memories().find_map(|key| sealed::open(&key, PURPOSE, &note.body.sealed));
        for (mark, era) in marks.unwrap_or_default() {
            register.add(Name::Mark(mark), Era(era.into()));
        }
        self.ancestry.include(&note.body.heading);
    }

    /// Call it when there is a new mark. Returns the serial of the note that will hold that.
    pub(crate) fn owe(&mut self) -> u64 {
        self.needed = self.ancestry.name().serial + 1;
        self.needed
    }

    pub(crate) fn has_stored(&self, serial: u64) -> bool {
        self.stored >= serial
    }

    pub(crate) fn is_owed(&self) -> bool {
        !self.has_stored(self.needed)
    }

    /// Whether there is a mark that no note has.
    pub(crate) fn is_unwritten(&self) -> bool {
        self.needed > self.ancestry.name().serial
    }

    /// How long the note that is out has waited for two replicas, unless it is still on its way to them.
    pub(crate) fn unsynced_for(&self, feeds: &[Feed], now: Steady) -> Option<Duration> {
        let out = self.out.as_ref()?;
        let may_sync = |feed: &&Feed| {
            out.synced.contains(&feed.replica)
                || feed.is_up(&self.params, now) && !feed.has_passed(self.written)
        };
        (feeds.iter().filter(may_sync).count() < copies(feeds.len())).then(|| now - self.written)
    }

    /// Sends a note if one is due, or the last again to the replicas that are silent. While
    /// `more` pools follow, one note a round serves for them all.
    pub(crate) fn post(
        &mut self,
        (config, marks): (&Config, impl Iterator<Item = (MessageId, Era)>),
        (feeds, token): (&[Feed], &Signed<FencingToken>),
        more: bool,
        io: &mut Io,
    ) {
        let (now, params) = (io.now.steady, self.params);
        let period = params.rounds(period_rounds(&params));
        // Replicas refuse a note under an earlier token.
        self.is_due |= self.out.take_if(|out| out.count != token.body.count).is_some();
        if self.out.is_none()
            && (self.is_due || self.is_owed() && now - self.written > 2 * period)
            && (!more || now - self.written >= params.round())
        {
            let bytes = self.write((config, feeds, token), marks, least_len(period), io);
            (self.is_due, self.written) = (false, now);
            self.out = Some(Out { bytes, count: token.body.count, synced: BTreeSet::new() });
        }
        let (Some(out), name) = (&self.out, self.ancestry.name()) else { return };
        for feed in feeds.iter().filter(|feed| !out.synced.contains(&feed.replica)) {
            let is_due = |&(last, sent): &(NoteName, Steady)| {
                // The wait doubles, so that a replica which can't store it isn't buried in copies.
                let wait = || (sent - self.written).clamp(params.round(), params.rounds(4));
                feed.has_passed(sent) && (last != name || now - sent >= wait())
            };
            if self.unanswered.get(&feed.replica).is_none_or(is_due) {
                self.unanswered.insert(feed.replica, (name, now));
                io.send(feed.replica, out.bytes.clone());
            }
        }
    }

    fn write(
        &mut self,
        (config, feeds, token): (&Config, &[Feed], &Signed<FencingToken>),
        marks: impl Iterator<Item = (MessageId, Era)>,
        least: usize,
        io: &mut Io,
    ) -> Bytes {
        let (marks, now) = (newest(marks.collect(), MAX_MARKS), io.now.steady);
        let day = self.params.rounds(self.params.key_rounds);
        let (kept, since) = self.len.filter(|(_, since)| now - *since < day).unzip();
        let len = padded_len(FRAME + marks.len() * size_of::<Entry>(), kept, least, Note::MAX_LEN);
        self.len = Some((len, since.unwrap_or(now)));
        let listed = Vec::from_iter(feeds.iter().map(|feed| feed.index.notes.clone()));
        let note = Note {
            network: config.network.id(),
            mailbox: config.mailbox,
            heading: self.ancestry.next((self.ancestry.name().serial + 1, token), &listed),
            sealed: sealed::seal(&config.keys.memory, PURPOSE, &marks, len, io.rng).into(),
        };
        Talk::Note(Box::new(Signed::new(note, config.keys.identity()))).encode(&self.params, 0)
    }

    pub(crate) fn synced(&mut self, name: NoteName, replica: NodeId, replicas: usize) {
        self.unanswered.retain(|to, (last, _)| (*to, *last) != (replica, name));
        let Some(out) = self.out.as_mut().filter(|_| name == self.ancestry.name()) else { return };
        out.synced.insert(replica);
        if out.synced.len() >= copies(replicas) {
            (self.stored, self.out) = (name.serial, None);
        }
    }

    /// A replica that lists everything again may have lost what it said that it had synced.
    pub(crate) fn relist(&mut self, replica: NodeId) {
        if let Some(out) = &mut self.out {
            out.synced.remove(&replica);
        }
        self.unanswered.remove(&replica);
        self.is_due = true;
    }
}

/// If some must be left out, the rest say from when they are whole.
fn newest(mut marks: Vec<(MessageId, Era)>, most: usize) -> Vec<Entry> {
    marks.sort_by_key(|(_, era)| std::cmp::Reverse(plain(*era)));
    if marks.len() > most {
        marks.truncate(most);
        marks[most - 1] = (WHOLE_FROM, lasting(plain(marks[most - 1].1)).plus(YEAR));
    }
    marks.into_iter().map(|(mark, era)| (mark, era.0.try_into().unwrap_or(u32::MAX))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_note_that_leaves_marks_out_says_that_it_is_whole_only_after_them() {
        let marks = [1, 2, 3].map(|number| (MessageId([number; 16]), lasting(Era(number.into()))));
        let [(kept, _), (WHOLE_FROM, era)] = newest(marks.into(), 2)[..] else { panic!() };
        assert!(kept == marks[2].0 && Era(era.into()) > marks[1].1);
    }
}
