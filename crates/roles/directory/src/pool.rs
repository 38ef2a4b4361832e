//! Checked items that wait for a document, one for each subject.
//!
//! An item leaves only when a document has dealt with it or it has lapsed, so one that misses a
//! cut-off is in the next reports. Items are numbered as they come, so that a peer can ask for
//! all that it hasn't had.
//!
//! A charter may never be able to come in, so all that could follow the one in force are kept. Each
//! takes a quorum of root keys, which bounds them.

use std::collections::{BTreeMap, VecDeque};

use lanternwire_protocol::{Change, Charter, Digest, NodeId, Round, Schedule, Signed, Silence};

use crate::change::asks_the_same;
use crate::item::Subject;
use crate::{Item, Lapse, Ledger, Offence};

/// Answers kept for each sender, in case a report of silence that they void comes later.
const SPARE_ANSWERS: usize = 256;

#[derive(Debug, Default)]
pub(crate) struct Pool {
    items: BTreeMap<Subject, Entry>,
    /// In the order in which they came.
    charters: Vec<(Entry, Tries)>,
    /// By the subject of the report of silence that each voids.
    voiders: BTreeMap<Subject, Entry>,
    /// Not yet checked.
    spare: BTreeMap<NodeId, VecDeque<Entry>>,
    next: u64,
    /// The network's round, once it is known.
    pub round: Option<Round>,
    /// Whether [`Pool::to_save`] has changed since this was last cleared.
    pub unsaved: bool,
    /// How many items have had the costly check.
    pub checks: usize,
}

#[derive(Debug)]
struct Entry {
    number: u64,
    digest: Digest,
    item: Item,
}

#[derive(Clone, Copy)]
pub(crate) struct WaitingCharter<'a> {
    pub item: &'a Item,
    pub change: &'a Change,
    pub charter: &'a Charter,
    pub tries: Tries,
}

/// The draws since the start that have passed a charter over, for lack of reports.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Tries {
    pub all: u32,
    /// Those for which enough seats were in touch.
    pub unexplained: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Unwanted {
    /// Its subject is covered, by this item or by one as good.
    Held,
    /// It can't change the next document.
    Idle,
    /// It is a change that a witness would refuse.
    Refused,
    /// It failed a costly check.
    False,
}

impl Pool {
    /// Keeps an item if it is new and authentic.
    pub fn offer(&mut self, ledger: &Ledger, from: NodeId, item: Item) -> Unwanted {
        // The sender's clock may be in the next round already.
        let is_early =
            item.silence().zip(self.round).is_some_and(|(one, now)| one.batch.round > now + 1);
        let Some(subject) = ledger.subject(&item).filter(|it| !is_early && *it != Subject::Demand)
        else {
            return Unwanted::Idle;
        };
        if subject.may_void() {
            if self.void_with(ledger, &item) == Unwanted::False {
                return Unwanted::False;
            }
            self.set_aside(from, item.clone());
        }
        let held = self.items.get(&subject);
        if subject == Subject::Answer
            || self.charters.iter().any(|(held, _)| held.item.charter() == item.charter())
            || held.is_some_and(|held| !self.replaces(ledger, &item, subject, &held.item))
        {
            return Unwanted::Held;
        }
        self.checks += 1;
        if !ledger.is_authentic(&item) {
            return Unwanted::False;
        }
        let answers =
            item.silence().map(|silence| self.answers_to(ledger, silence)).unwrap_or_default();
        self.unsaved |= is_saved(&item);
        let entry = self.entry(item);
        if subject == Subject::Charter {
            self.charters.push((entry, Tries::default()));
            return Unwanted::Held;
        }
        self.items.insert(subject, entry);
        self.voiders.remove(&subject);
        for answer in answers {
            if self.void_with(ledger, &answer) == Unwanted::False {
                self.spare.values_mut().for_each(|held| held.retain(|one| one.item != answer));
            }
        }
        Unwanted::Held
    }

    /// Drops what the newest document has dealt with.
    pub fn review(&mut self, ledger: &Ledger) {
        // A change's sponsors can lose their seats; nothing else stops being authentic.
        for (subject, entry) in std::mem::take(&mut self.items) {
            let kept = ledger.subject(&entry.item).filter(|now| match &entry.item {
                // A charter can move a seat up the list.
                Item::Change(_) => ledger.is_authentic(&entry.item),
                // A draw can change the epoch under which a link's loss is filed.
                _ if matches!((now, subject), (Subject::Cut { .. }, Subject::Cut { .. })) => true,
                _ => *now == subject,
            });
            self.unsaved |= kept.is_none() && is_saved(&entry.item);
            self.items.extend(kept.map(|subject| (subject, entry)));
        }
        let before = self.charters.len();
        self.charters.retain(|(entry, _)| ledger.subject(&entry.item).is_some());
        self.unsaved |= self.charters.len() < before;
        self.voiders.retain(|subject, _| self.items.contains_key(subject));
        self.spare.retain(|_, answers| {
            answers.retain(|answer| ledger.subject(&answer.item).is_some());
            !answers.is_empty()
        });
    }

    pub fn pass_over(&mut self, tried: &Item, was_held_up: bool) {
        for (entry, tries) in &mut self.charters {
            if entry.item.charter() == tried.charter() {
                tries.all += 1;
                tries.unexplained += u32::from(!was_held_up);
            }
        }
    }

    /// Those that have not expired, in the order in which they came.
    pub fn charters(&self) -> impl Iterator<Item = WaitingCharter<'_>> {
        let all = self.charters.iter().filter_map(|(entry, tries)| {
            let Item::Change(change) = &entry.item else { return None };
            Some(WaitingCharter {
                item: &entry.item,
                change,
                charter: entry.item.charter()?,
                tries: *tries,
            })
        });
        all.filter(|one| self.round.is_none_or(|now| now < one.charter.expires))
    }

    /// The number that the next item will get.
    pub fn next(&self) -> u64 {
        self.next
    }

    pub fn len(&self) -> usize {
        self.items.len() + self.charters.len()
    }

    /// The items from a number on, in the order in which they came.
    pub fn since(&self, number: u64, with_spare: bool) -> Vec<(u64, &Item)> {
        let spare = self.spare.values().flatten().filter(|_| with_spare);
        let all = self.checked().chain(spare).filter(|entry| entry.number >= number);
        let mut items: Vec<_> = all.map(|entry| (entry.number, &entry.item)).collect();
        items.sort_by_key(|(number, _)| *number);
        items
    }

    pub fn get(&self, subject: &Subject) -> Option<&Item> {
        self.items.get(subject).map(|entry| &entry.item)
    }

    /// Whether it has this change, with these sponsors or others. Charters are not looked for.
    pub fn holds(&self, ledger: &Ledger, change: &Change) -> bool {
        let held = ledger.change_subject(change).ok().and_then(|subject| self.get(&subject));
        matches!(held, Some(Item::Change(held)) if asks_the_same(held, change))
    }

    /// Those of [`Self::changes`].
    pub fn change_digests(&self) -> impl Iterator<Item = Digest> {
        self.items.values().filter(|entry| entry.item.is_change()).map(|entry| entry.digest)
    }

    pub fn digests(&self) -> impl Iterator<Item = Digest> {
        self.checked().map(|entry| entry.digest)
    }

    /// What must outlive a restart, in the order in which to offer it again. A report of silence
    /// must not come back without the answer that voids it.
    pub fn to_save(&self) -> Vec<&Item> {
        self.checked().map(|entry| &entry.item).filter(|item| is_saved(item)).collect()
    }

    /// Proofs and changes, which no report may wait to include.
    pub fn lasting(&self) -> impl Iterator<Item = &Item> {
        let lasting = self.items.iter().filter(|(subject, _)| is_lasting(subject));
        let charters = self.charters.iter().map(|(entry, _)| &entry.item);
        lasting.map(|(_, entry)| &entry.item).chain(charters)
    }

    /// The changes other than charters.
    pub fn changes(&self) -> impl Iterator<Item = (Subject, &Item)> {
        let all = self.items.iter().map(|(subject, entry)| (*subject, &entry.item));
        all.filter(|(_, item)| item.is_change())
    }

    pub fn disputes(&self) -> usize {
        self.items.keys().filter(|subject| matches!(subject, Subject::Dispute(_))).count()
    }

    /// What goes into a report besides a charter, given which relays are live.
    pub fn report(&self, is_live: impl Fn(NodeId) -> bool) -> Vec<Item> {
        let reported = self.items.iter().filter(|(subject, _)| match subject {
            Subject::Descriptor(relay) => is_live(*relay),
            _ => true,
        });
        reported.chain(&self.voiders).map(|(_, entry)| entry.item.clone()).collect()
    }

    fn checked(&self) -> impl Iterator<Item = &Entry> {
        let charters = self.charters.iter().map(|(entry, _)| entry);
        self.items.values().chain(charters).chain(self.voiders.values())
    }

    /// A relay's new key replaces its old one, though a fast clock dated that. An earlier lapse replaces
    /// one that may never fall due, and one that keeps a cascade closed replaces a restart's refusal.
    /// A later dispute or setback replaces an earlier one.
    /// A report of silence replaces a void one, and a snub any plain one.
    fn replaces(&self, ledger: &Ledger, new: &Item, subject: Subject, held: &Item) -> bool {
        match (new, held) {
            (
                Item::Descriptor(Signed { body: new, .. }),
                Item::Descriptor(Signed { body: held, .. }),
            ) => {
                let is_misdated = self.round.is_some_and(|now| held.issued > now + 1);
                (new.issued >= held.issued || is_misdated)
                    && (new.mix_key, &new.endpoint) != (held.mix_key, &held.endpoint)
            }
            (Item::Lapse(new), Item::Lapse(held)) => {
                let soon = self.round.map(|now| now + Schedule::DRAIN_ROUNDS + 1);
                let rank = |lapse: &Lapse| {
                    let round = lapse.place().0.round;
                    let is_far = soon.is_some_and(|soon| round > soon);
                    (is_far.then_some(round), lapse.offence() == Some(Offence::Restart), round)
                };
                rank(new) < rank(held)
            }
            (Item::Dispute(new), Item::Dispute(held)) => {
                new.body.batch.round > held.body.batch.round
            }
            (Item::Setback(new), Item::Setback(held)) => new.body.follows(&held.body),
            _ => {
                let is_graver = matches!((new, held), (Item::Snub(_), Item::Evidence(_)));
                (is_graver || self.voiders.contains_key(&subject))
                    && new.silence().is_some_and(|one| self.answers_to(ledger, one).is_empty())
            }
        }
    }

    fn void_with(&mut self, ledger: &Ledger, answer: &Item) -> Unwanted {
        let voided = self.items.iter().filter(|(subject, entry)| {
            entry.item.silence().is_some_and(|silence| ledger.voids(answer, silence))
                && !self.voiders.contains_key(subject)
        });
        let voided: Vec<_> = voided.map(|(subject, _)| *subject).collect();
        if voided.is_empty() {
            return Unwanted::Idle;
        }
        self.checks += 1;
        if !ledger.is_authentic(answer) {
            return Unwanted::False;
        }
        for subject in voided {
            let entry = self.entry(answer.clone());
            self.voiders.insert(subject, entry);
            self.unsaved = true;
        }
        Unwanted::Held
    }

    fn set_aside(&mut self, from: NodeId, item: Item) {
        if self.spare.get(&from).is_some_and(|held| held.iter().any(|one| one.item == item)) {
            return;
        }
        let entry = self.entry(item);
        let answers = self.spare.entry(from).or_default();
        if answers.len() == SPARE_ANSWERS {
            answers.pop_front();
        }
        answers.push_back(entry);
    }

    fn answers_to(&self, ledger: &Ledger, silence: &Silence) -> Vec<Item> {
        let all = self.checked().chain(self.spare.values().flatten()).map(|entry| &entry.item);
        all.filter(|answer| ledger.voids(answer, silence)).cloned().collect()
    }

    fn entry(&mut self, item: Item) -> Entry {
        self.next += 1;
        Entry { number: self.next - 1, digest: item.digest(), item }
    }
}

/// Only what a relay's pings carry is sure to come again.
fn is_saved(item: &Item) -> bool {
    !item.is_firsthand()
}

fn is_lasting(subject: &Subject) -> bool {
    matches!(
        subject,
        Subject::Proof(_)
            | Subject::Ticket(_)
            | Subject::Newsroom(_)
            | Subject::Seat(_)
            | Subject::Withdrawal(_)
            | Subject::Gateways(_)
    )
}
