//! From an opened tip to one that may be shown.

use lanternwire_machine::{Io, Steady};
use lanternwire_message::envelope::{Content, Unsealed};
use lanternwire_message::{Era, MessageId, Tip, unpad};
use lanternwire_protocol::Schedule;

use crate::keys::Mark;
use crate::register::Name;
use crate::unfinished::Begun;
use crate::{Config, Event, Inbox, Intake, Shown, weight};

/// Reading pauses while this much text waits to be shown.
pub(crate) const MAX_UNSHOWN: usize = 16 << 20;

/// Each search of version 1's chain may take a second, and junk would start one too.
const MAX_SEARCHES: usize = 8;

/// What has become of a tip.
pub(crate) enum Taken {
    Unshown(MessageId),
    /// At the mailbox, by this intake.
    Left(Intake),
    /// It only names its phone.
    Empty(MessageId),
    /// It is a copy, has expired, was erased or doesn't open.
    Dropped,
}

impl Inbox {
    /// Takes the tips that the last pool has made whole, as far as there is room.
    pub(crate) fn collect(&mut self, io: &mut Io) {
        let (finished, now) = (self.reader.finished, io.now.steady);
        for reader in [&mut self.reader].into_iter().chain(&mut self.sweep.reader) {
            reader.take_opened(&self.config.keys, io);
        }
        while self.unshown.1 <= MAX_UNSHOWN
            && let Some(begun) = self.next_whole(io)
        {
            let taken =
                begun.envelope.unseal().and_then(
                    |Unsealed { content, name, plain }| match content {
                        Content::Tip | Content::Deflated => Tip::decode(content, &plain)
                            .map(|it| self.take_tip(it, name, begun.asked, Tip::LIFE)),
                        Content::Former => {
                            unpad(&plain).map(|it: Vec<u8>| self.take_former(&it, now))
                        }
                    },
                );
            match taken {
                Some(Taken::Unshown(tip)) => self.reader.hold(tip, begun),
                Some(Taken::Left(intake)) => self.reader.leave(begun.from, intake),
                Some(Taken::Empty(tip)) if self.may_inherit() => {
                    self.posting.heirs.push(tip);
                    self.reader.hold(tip, begun);
                }
                Some(Taken::Empty(_) | Taken::Dropped) => {}
                None => self.count_unreadable(MessageId(begun.envelope.id())),
            }
        }
        let is_full = self.unshown.1 > MAX_UNSHOWN && self.notes.is_unwritten();
        self.notes.is_due |= self.reader.finished > finished || is_full;
    }

    fn next_whole(&mut self, io: &mut Io) -> Option<Begun> {
        let keys = &self.config.keys;
        self.reader.collect(keys, io).or_else(|| self.sweep.reader.as_mut()?.collect(keys, io))
    }

    /// Takes a tip as a phone of an earlier release sealed it.
    pub(crate) fn take_former(&mut self, sealed: &[u8], now: Steady) -> Taken {
        if self.finds_older_key(sealed) {
            self.try_new_keys(now);
        }
        let (Config { network, mailbox, keys, .. }, name) = (&self.config, MessageId::of(sealed));
        let Some((tip, asked)) = keys.open(&network.id(), *mailbox, sealed) else {
            self.count_unreadable(name);
            return Taken::Dropped;
        };

        let taken = self.take_tip(tip, name, asked, Era::LIFE);
        match taken {
            Taken::Unshown(id) if id == name => {}
            Taken::Left(_) => {}
            Taken::Unshown(_) | Taken::Empty(_) | Taken::Dropped => {
                self.register.add(Name::Taken(name), self.era())
            }
        }
        taken
    }

    fn count_unreadable(&mut self, name: MessageId) {
        self.status.tips_unreadable += 1;
        self.register.add(Name::Shut(name), self.era());
    }

    /// A backup of version 1 may be far behind the key that a waiting tip was sealed to.
    fn finds_older_key(&mut self, sealed: &[u8]) -> bool {
        let Config { network, mailbox, keys, .. } = &mut self.config;
        if self.searches == MAX_SEARCHES || !keys.is_on_trial() || !keys.has_chain() {
            return false;
        }
        let is_shut = keys.open(&network.id(), *mailbox, sealed).is_none();
        self.searches += usize::from(is_shut);
        is_shut && keys.step_on(&network.id(), *mailbox, sealed) == Some(true)
    }

    /// `life` is the eras for which it is accepted.
    fn take_tip(&mut self, tip: Tip, name: MessageId, asked: u8, life: u64) -> Taken {
        // It expires here a little before any copy of the desk forgets its mark.
        let soon = Era::of(&self.params, self.confirmed.round() + Schedule::SLICE_ROUNDS);
        let is_past = |era: Era| era.plus(life) <= soon.max(self.register.horizon());
        let written = Era(tip.written.0.saturating_sub(tip.waited.into()));
        let expired = is_past(tip.written);
        let may_be_forgotten = is_past(written) && !self.register.is_whole_since(written);
        // A phone may seal a tip afresh, and both sealings may open here.
        let (id, alias) = tip.ids(name);
        let ids = || std::iter::once(id).chain(alias);
        if ids().any(|id| self.register.has(Name::Taken(id)) || self.unshown.0.contains(&id)) {
            return Taken::Dropped;
        }
        let Config { network, mailbox, .. } = &self.config;
        let marked = |mark| ids().any(|id| self.is_marked(mark, id));
        let [was_shown, was_erased] = [Mark::Shown, Mark::Deleted].map(marked);
        self.status.tips_unreadable += u64::from(expired);
        if expired || was_erased {
            if !was_shown && !was_erased {
                self.register.add(Name::Shut(id), self.era());
            }
            self.register.add(Name::Taken(id), self.era());
            self.restate_erasure(id, self.era().plus(1));
            return Taken::Dropped;
        }
        let (worked, intake) = (tip.work_bits(&network.id(), *mailbox) >= asked, self.intake.0);
        let (thread, fresh) = (tip.thread.id(), !was_shown && !may_be_forgotten);
        // Only a new tip makes its phone the latest, since a restored desk reads the old ones again.
        let is_heard = worked || !tip.text.is_empty() || self.posting.letters.has_thread(thread);
        if is_heard {
            self.posting.bequest.learn(&tip.thread);
            match fresh {
                true => self.note_series(thread, Tip::series(tip.number)),
                false => self.recall_series(thread, Tip::series(tip.number)),
            }
            if tip.text.is_empty() {
                self.mark(Mark::Shown, id, self.era().plus(1));
            }
        }
        self.posting.letters.note_seen(thread, &tip.seen);
        if tip.text.is_empty() {
            return if is_heard { Taken::Empty(id) } else { Taken::Dropped };
        } else if !intake.takes(worked, self.intake.1.contains(&thread)) {
            self.register.add(Name::Left(intake), self.era());
            self.register.add(Name::Shut(name), self.era());
            return Taken::Left(intake);
        }
        let Tip { thread, number, seen, text, rank, .. } = tip;
        let tip = Shown { id, alias, thread, text, fresh, worked, written, number, rank, seen };
        self.unshown.0.insert(id);
        self.unshown.1 += weight(&tip);
        self.unnoted.push((self.notes.owe(), tip));
        Taken::Unshown(id)
    }

    pub(crate) fn mark(&mut self, mark: Mark, tip: MessageId, era: Era) {
        self.register.add_lasting(self.config.keys.mark(mark, tip), era);
        self.notes.owe();
    }

    pub(crate) fn is_marked(&self, mark: Mark, id: MessageId) -> bool {
        self.config.keys.marks(mark, id).any(|mark| self.register.has(Name::Mark(mark)))
    }

    /// An earlier release's mark is of no use once the root key has left the desk.
    pub(crate) fn restate_erasure(&mut self, id: MessageId, era: Era) {
        let is_stated = self.register.has(Name::Mark(self.config.keys.mark(Mark::Deleted, id)));
        if !is_stated && self.is_erased(id) {
            self.mark(Mark::Deleted, id, era);
        }
    }

    /// Offers the tips whose note is on two replicas. A desk that has just been shut out can leave none.
    pub(crate) fn offer_noted(&mut self) {
        let is_shut_out = self.is_shut_out();
        let noted =
            self.unnoted.extract_if(.., |(note, _)| is_shut_out || self.notes.has_stored(*note));
        let mut noted = Vec::from_iter(noted.map(|(_, tip)| tip));
        // A pool says nothing of the order in which its tips came, and a phone may count again.
        noted.sort_by_key(|tip| (tip.thread.id(), tip.rank, tip.written, tip.number));
        self.events.extend(noted.into_iter().map(Event::Tip));
    }
}
