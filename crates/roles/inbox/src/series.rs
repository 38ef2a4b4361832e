//! Which of a thread's phones get its letters. Each has tags of its own, and so takes its own room.
//!
//! A phone that was restored from a phrase is known by a mark: 12 keyed bytes for the thread, then
//! its place among the thread's phones, and its series. So notes carry it to a restored desk.

use std::collections::BTreeSet;

use lanternwire_message::{MessageId, ThreadId, ThreadKey};

use crate::Inbox;
use crate::keys::Mark;
use crate::letters::MOST_SERVED;

/// The phones of a thread that a table at least tells that they are left out.
const MOST_KNOWN: usize = 256;

impl Inbox {
    /// After opening, an owner names the series of each thread's tips, oldest first.
    pub fn serve(&mut self, thread: &ThreadKey, series: u16) {
        self.posting.bequest.learn(thread);
        self.posting.series.extend((series != 0).then(|| (thread.id(), series)));
    }

    /// Its phones, the last heard from first. A thread's first phone, whose series is 0, needs no mark.
    pub(crate) fn served(&self, thread: ThreadId) -> Vec<u16> {
        let (all, mut seen) = (self.phones(thread).map(|(_, series)| series), BTreeSet::new());
        all.chain([0]).filter(|series| seen.insert(*series)).take(MOST_KNOWN).collect()
    }

    /// For a phone that has just been heard from.
    pub(crate) fn note_series(&mut self, thread: ThreadId, series: u16) {
        let place = match self.phones(thread).next() {
            Some((place, latest)) => Some(place.saturating_add((latest != series).into())),
            None => (series != 0).then_some(0),
        };
        self.place_series(thread, place, series);
    }

    /// For one that was heard from at some time, and may since have been succeeded.
    pub(crate) fn recall_series(&mut self, thread: ThreadId, series: u16) {
        let place = self.phones(thread).find(|it| it.1 == series).map(|(place, _)| place);
        match place {
            None if series != 0 && self.served(thread).len() < MOST_SERVED => {
                self.note_series(thread, series)
            }
            None => self.place_series(thread, (series != 0).then_some(0), series),
            Some(_) => self.place_series(thread, place, series),
        }
    }

    fn place_series(&mut self, thread: ThreadId, place: Option<u16>, series: u16) {
        if let Some(place) = place {
            self.register.add_mark(self.phone_mark(thread, place, series), self.era().plus(1));
            self.notes.owe();
        }
        self.posting.letters.set_series(thread, self.served(thread));
    }

    /// Each marked phone's place and series, the latest first.
    fn phones(&self, thread: ThreadId) -> impl Iterator<Item = (u16, u16)> {
        let [first, last] = [0, u16::MAX].map(|end| self.phone_mark(thread, end, end));
        self.register.marks_in(first..=last).rev().map(|(MessageId([.., a, b, c, d]), _)| {
            (u16::from_be_bytes([a, b]), u16::from_be_bytes([c, d]))
        })
    }

    fn phone_mark(&self, thread: ThreadId, place: u16, series: u16) -> MessageId {
        let mut mark = self.config.keys.mark(Mark::Phone, MessageId(thread.0));
        mark.0[12..].copy_from_slice([place, series].map(u16::to_be_bytes).as_flattened());
        mark
    }
}
