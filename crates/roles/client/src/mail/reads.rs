//! Looking for replies and receipts: when a conversation reads, and what its letters change.
//!
//! A mailbox can spoil any answer, so it must not be able to draw reads. Only a first try at a slip
//! that the desk has vouched for is free. Any other needs one of the look's tries, and the
//! newsroom's allowance or the source's word.

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_message::{
    Answer, Date, Filed, Learnt, Letter, Periods, Read, Reply, Side, Want, period_rounds,
    take_overs,
};
use lanternwire_protocol::Round;

use super::allowance::Allowance;
use super::{ANNOUNCEMENT, Context, Mail, Thread, Unread};
use crate::outbox::{Label, Outbox};
use crate::{Event, MessageId, State, ThreadId};

/// The reads that a look may spend on nothing, and those that a new slip or period adds.
const TRIES: u8 = 8;
const MORE_TRIES: u8 = 2;

/// A read with so many pieces ahead of it would outlast a period's date.
const NEAR: usize = 8;

/// The reads that a phone has waiting, beyond [`NEAR`] for each conversation.
const MOST_PENDING: usize = 64;

/// An open app looks by itself only while fewer are waiting than a period has slots.
const IDLE_PENDING: usize = 4;

/// The periods in which an open desk fetches a tip and builds a table.
const DESK_PERIODS: u64 = 3;

/// Why a phone looks for replies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Occasion {
    Unlock,
    /// The source has asked, so the allowance is no bar.
    Asked,
}

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Reads {
    pub pending: Vec<(Label, Read)>,
    /// The rest is not stored, since every unlock begins with a look.
    #[borsh(skip)]
    look: Look,
}

#[derive(Clone, Copy, Debug, Default)]
struct Look {
    /// `None` once it is over.
    occasion: Option<Occasion>,
    tries: u8,
    /// The app may be closed before the first slip says that there is a second.
    wants_second: bool,
    /// The last period in which it looked.
    period: Option<Date>,
    is_complete: bool,
    is_rationed: bool,
}

/// How a conversation's looking for replies stands.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Looking {
    /// Since the last unlock or request, a table has shown that nothing more waits, long replies apart.
    pub is_complete: bool,
    /// So little of the newsroom's allowance is left that the phone has stopped looking by itself.
    pub is_rationed: bool,
    /// The reads that long replies would take, which wait for the source to agree.
    pub long_slips: u32,
    /// The desk has yet to learn of this phone.
    pub awaits_desk: bool,
}

impl Reads {
    pub fn is_looking(&self) -> bool {
        self.look.occasion.is_some()
    }
}

impl Mail {
    pub fn looking(&self, thread: ThreadId) -> Looking {
        self.threads.get(&thread).map_or_else(Looking::default, |thread| {
            let Look { is_complete, is_rationed, .. } = thread.reads.look;
            let awaits_desk = !is_complete
                && thread.unread.contains_key(&ANNOUNCEMENT)
                && thread.arrived != Some(Round(0));
            let long_slips = thread.conversation.reader.long_slips();
            Looking { is_complete, is_rationed, long_slips, awaits_desk }
        })
    }

    /// The reads whose answers it awaits.
    pub fn reads(&self) -> impl Iterator<Item = Label> {
        self.threads.values().flat_map(|thread| &thread.reads.pending).map(|(label, _)| *label)
    }

    /// The room that a whole reply waits for, or 0.
    pub fn needs(&self) -> usize {
        self.threads.values().map(|thread| thread.conversation.reader.needs()).max().unwrap_or(0)
    }

    /// Makes room by giving up one of several conversations' part-fetched replies: those that have
    /// stalled, or else the smallest. The last is never given up, so some reply always becomes whole.
    pub fn drop_some_slips(&mut self) -> Option<()> {
        let held = self.threads.values_mut().filter(|one| one.conversation.reader.held() > 0);
        let held = Some(Vec::from_iter(held)).filter(|held| held.len() > 1)?;
        let least = held
            .into_iter()
            .min_by_key(|one| (one.reads.look.tries > 0, one.conversation.reader.held()));
        least.map(|thread| thread.conversation.reader.drop_slips())
    }

    /// Begins a look in one conversation, or in all.
    pub(crate) fn look(&mut self, only: Option<ThreadId>, occasion: Occasion, now: Round) {
        for (_, thread) in
            self.threads.iter_mut().filter(|(id, _)| only.is_none_or(|it| it == **id))
        {
            let (reader, look) = (&mut thread.conversation.reader, &mut thread.reads.look);
            reader.look(Side::Present, now);
            if reader.has_former_desk() {
                reader.look(Side::Former, now);
            }
            look.occasion = look.occasion.max(Some(occasion));
            look.wants_second |= occasion == Occasion::Unlock;
            (look.tries, look.is_complete) = (look.tries.max(TRIES), false);
        }
    }

    /// Hands the outbox the reads that are due.
    pub(super) fn read(&mut self, outbox: &mut Outbox, cx: &mut Context) {
        let mut pending = self.reads().count();
        let mut threads = Vec::from_iter(&mut self.threads);
        threads.sort_by_key(|(_, thread)| thread.reads.look.period);
        for (&id, thread) in threads {
            let (mailbox, others) =
                (thread.conversation.mailbox(), pending - thread.reads.pending.len());
            thread.reads.pending.retain(|(label, _)| outbox.follow_read(*label));
            if cx.is_gone(mailbox) || thread.is_orphaned(cx.view.newest()) {
                thread.reads.look = Look { is_complete: true, ..Look::default() };
            } else if cx.view.is_current() && !self.hold_reads {
                thread.read(self.allowances.entry(mailbox).or_default(), others, outbox, cx);
            }
            pending = others + thread.reads.pending.len();
            thread.collect(id, (pending > others && !self.hold_reads, &mut self.room), outbox, cx);
        }
    }

    /// Takes the answer to a query, whose packet was of `round`. Most are no reads.
    pub(crate) fn answered(
        &mut self,
        (label, round): (Label, Round),
        answer: &Answer,
        outbox: &mut Outbox,
        cx: &mut Context,
    ) -> Option<()> {
        let (&id, read, thread) = self.threads.iter_mut().find_map(|(id, thread)| {
            let (_, read) = thread.reads.pending.extract_if(.., |one| one.0 == label).next()?;
            Some((id, read, thread))
        })?;
        let look = &mut thread.reads.look;
        if self.hold_reads {
            look.tries = look.tries.max(TRIES);
            return None;
        }
        // The new desk's card is on its way, and the phone will then know where else to look.
        if let Answer::Found(lookup) = answer
            && lookup.salt.is_after(take_overs(thread.addressee.serial))
        {
            return None;
        }
        if thread.conversation.take(&read, answer, (cx.founded(), round)) == Learnt::Slip {
            look.tries = look.tries.saturating_add(MORE_TRIES).max(TRIES);
        } else if !answer.is_stored() {
            // Its envelope now pauses, for longer each time, and nobody should wait for that.
            (look.tries, look.occasion) = (0, None);
        }
        thread.collect(id, (true, &mut self.room), outbox, cx);
        Some(())
    }

    /// Hands out every whole letter, without waiting for older ones.
    pub(crate) fn collect(&mut self, outbox: &mut Outbox, cx: &mut Context) {
        for (id, thread) in &mut self.threads {
            thread.collect(*id, (false, &mut self.room), outbox, cx);
        }
    }
}

impl Thread {
    /// `others` is how many reads the phone's other conversations have waiting.
    fn read(
        &mut self,
        allowance: &mut Allowance,
        others: usize,
        outbox: &mut Outbox,
        cx: &mut Context,
    ) {
        let (params, now, mailbox) = (cx.founded(), cx.round, self.conversation.mailbox());
        let (Reads { pending, look }, reader) = (&mut self.reads, &mut self.conversation.reader);
        let Some(arrived) = self.arrived.filter(|_| cx.view.card(mailbox, now).is_ok()) else {
            // No desk has anything to answer yet, or none can be reached.
            let announcement = self.unread.get(&ANNOUNCEMENT);
            // A desk may have all of a tip whose answers were lost, so the look waits for its end.
            let is_ending = self.arrived.is_none()
                && cx.view.card(mailbox, now).is_ok()
                && self.unread.values().any(|tip| tip.may_have_left() && !tip.awaits_look());
            look.occasion.take_if(|_| !is_ending && !announcement.is_some_and(Unread::is_busy));
            look.is_complete |= !self.unread.values().any(Unread::may_have_left);
            look.is_complete &= self.arrived.is_none() && announcement.is_none();
            return;
        };
        reader.tidy(params, cx.view.confirmed.round());
        let may_exceed = look.occasion == Some(Occasion::Asked) || cx.insists;
        let period = Date::period(params, now);
        let (built, is_open) = reader.table().unwrap_or((Round(0), true));
        let is_announced = self.unread.contains_key(&ANNOUNCEMENT) && arrived > Round(0);
        let is_too_soon = is_announced && built < arrived + DESK_PERIODS * period_rounds(params);
        let is_left_out = reader.is_left_out(Side::Present)
            || reader.is_left_out(Side::Former) && !reader.is_served() && !is_announced;
        self.must_announce |= is_left_out && !is_too_soon && look.occasion.is_some();
        let awaits_desk = self.must_announce || is_too_soon;

        let is_due = match look.occasion {
            Some(_) => awaits_desk,
            None => others < IDLE_PENDING && (cx.insists || !allowance.is_low(params, now)),
        };
        if *look.period.get_or_insert(period) != period && is_due {
            look.period = Some(period);
            look.tries = look.tries.max(if look.occasion.is_none() { MORE_TRIES } else { 0 });
            reader.doubt(Side::Present, now);
        }
        if cx.insists {
            reader.allow_long();
        }
        let mut wants = reader.wants();
        // A desk that tells of leaving phones out also inherits letters, and knows which are erased.
        if take_overs(self.addressee.serial) > 1 && !reader.may_be_left_out() {
            wants.retain(|want| want.side == Side::Present);
        }
        look.is_complete = match look.is_complete {
            true => wants.iter().all(|want| want.letter.is_none()),
            false => wants.is_empty() && !awaits_desk,
        } && !is_left_out;
        let may_pay = |allowance: &Allowance| may_exceed || allowance.left(params, now) > 0;
        let mut goes_on = awaits_desk && is_open && look.tries > 0 && may_pay(allowance);
        let is_done = wants.is_empty() && !goes_on;
        if std::mem::take(&mut look.wants_second)
            && let [head @ Want { letter: None, .. }] = wants[..]
        {
            wants.push(Want { filed: Filed { index: 1, ..head.filed }, ..head });
        }
        for want in wants {
            let is_free = want.is_first || want.is_long;
            let is_paid = is_free || may_pay(allowance);
            let is_pending =
                pending.iter().any(|(_, it)| (it.side, it.filed) == (want.side, want.filed));
            if is_pending || !is_paid || !want.is_first && look.tries == 0 {
                goes_on |= is_pending;
                continue;
            }
            goes_on = true;
            if pending.len() >= NEAR && others + pending.len() >= MOST_PENDING {
                break;
            }
            let periods = match (want.letter, look.occasion) {
                _ if outbox.ahead_of_read(mailbox) >= NEAR => Periods::Never,
                (None, None) => Periods::First,
                _ => Periods::Last,
            };
            let Some(read) = self.conversation.read(want, (params, now), periods) else { continue };
            let tag = if self.two_tables.is_some() { read.tag.on(read.side) } else { read.tag };
            pending.push((outbox.add_read(mailbox, tag, cx.rng), read));
            look.tries -= u8::from(!want.is_first);
            // A tag can't choose between former tables, so they get one try.
            if want.side == Side::Former && take_overs(self.addressee.serial) > 1 {
                self.conversation.reader.give_up(want);
            }
            if !is_free {
                allowance.spend(params, now);
            }
        }
        look.is_rationed = allowance.is_low(params, now);
        look.occasion.take_if(|_| is_done || !goes_on);
    }

    fn collect(
        &mut self,
        id: ThreadId,
        (is_patient, room): (bool, &mut Option<usize>),
        outbox: &mut Outbox,
        cx: &mut Context,
    ) {
        let is_served = self.conversation.reader.is_served();
        // Its letters have expired or been erased, unless the desk has lost its memory of this phone.
        // Looks wait only after a take-over, or for a desk that wouldn't have said that it is left out.
        if std::mem::replace(&mut self.was_served, is_served) && !is_served {
            match self.two_tables.is_some() || self.conversation.reader.may_be_left_out() {
                true => self.must_announce = true,
                false => self.announce(cx.rng),
            }
        }
        if is_served && let Some(mut announcement) = self.unread.remove(&ANNOUNCEMENT) {
            announcement.withdraw(outbox);
        }
        let card = cx.view.likely_card(self.conversation.mailbox(), cx.round);
        for letter in self.conversation.letters(card, is_patient, room.get_or_insert(usize::MAX)) {
            self.open(id, letter, outbox, cx);
        }
    }

    fn open(&mut self, thread: ThreadId, letter: Letter, outbox: &mut Outbox, cx: &mut Context) {
        let (conversation, phone) = (&self.conversation, cx.phone);
        let unread = |number| self.unread.get(&number).map(|one| &one.tip);
        let answers = letter.reply.as_ref().and_then(|reply| reply.answers);
        let seen = answers.and_then(|answers| conversation.seen_by(answers, self.written, unread));
        let is_read = |_: &u32, one: &mut Unread| conversation.is_read(&one.tip, &letter);
        for (number, mut tip) in self.unread.extract_if(.., is_read) {
            tip.withdraw(outbox);
            // The desk has it, so it was stored even if that answer never came.
            tip.state = match tip.state {
                State::Failed | State::InDoubt => State::Accepted,
                State::Expired => State::Stored,
                state => state,
            };
            for state in [State::Stored, State::Read] {
                tip.reach(state, MessageId { phone, thread, number }, cx);
            }
        }
        if let Some(Reply { id, text, earlier, posted, .. }) = letter.reply {
            // If it names no tip of this phone's, the receipts up to its own letter's decide.
            let last_read = (0..self.written).rfind(|number| !self.unread.contains_key(number));
            let seen = seen.or(last_read.map(|last| last + 1)).or(answers.map(|_| 0));
            let crossed = seen.filter(|it| *it < self.written);
            let mailbox = conversation.mailbox();
            let reply = Event::Reply { phone, thread, mailbox, text, id, earlier, posted, crossed };
            cx.events.push(reply);
        }
    }
}
