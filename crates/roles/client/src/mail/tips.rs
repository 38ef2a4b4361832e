//! A tip from its writing until a journalist has read it.
//!
//! It is sealed as soon as it is written, to whatever card the phone then holds, since the phone may
//! be locked before it knows better. It waits only if that card or the date is months old. Its text
//! is kept, and is sealed again under the same id if it may not have arrived. Broken replicas can get
//! new cards out of their desk, so those hurry a tip only [`RESENDS`] times.
//!
//! A phone may sleep for any time, so age alone ends no tip that is not known to be stored.

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_message::{Annex, Body, Conversation, Era, Heading, SealedTip, Seen, Tip};
use lanternwire_protocol::{NewsroomCard, Params, Round};

use super::{Addressee, Context, Mail};
use crate::outbox::{Course, Outbox, Stub};
use crate::{Event, MessageId, State, ThreadId};

/// The hashes of work in one step. More would hold up the phone's calls.
const WORK_STEP: u64 = 2048;

/// After going again this often, a tip goes only for a reason, and a week after the last time.
const RESENDS: u8 = 3;

/// A tip that an open vault has tried to send on so many days has had its chance.
const TRYING_DAYS: u8 = 7;

/// The eras of a tip's life in which it may be sealed to a desk that takes no late tips. The rest is
/// that desk's time to look.
const SEALING_ERAS: u64 = Tip::LIFE - 3;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct Unread {
    pub state: State,
    /// `None` if an earlier release cleared the text, or once the tip has expired.
    pub text: Option<(Heading, Body)>,
    /// Its id, once it has been sealed. It has bytes only where those are all that is left of a text.
    pub tip: SealedTip,
    /// Whom its latest envelope is for, what is kept of that, and how far it has come.
    pub addressee: Addressee,
    pub stub: Option<Stub>,
    pub stage: Stage,
    /// Whether a mailbox may have had the opener of any of its envelopes.
    pub is_opened: bool,
    pub resends: u8,
    /// Both count from when the network next bore the phone's date out.
    pub sealed: Option<Round>,
    pub expires: Option<Round>,
    #[borsh(skip)]
    pub is_due: bool,
    /// The replies that its source had been shown on writing it. See [`Mail::seen`].
    #[borsh(skip)]
    pub seen: Seen,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) enum Stage {
    /// The outbox has never had it.
    Unsealed,
    /// The same, and an earlier release may have sent it.
    Inherited,
    Leaving,
    Stored,
    Dropped,
}

/// Seven of the 30 days for which a mailbox keeps what it is sent.
fn week(params: &Params) -> u64 {
    params.keep_rounds * 7 / 30
}

impl Unread {
    pub fn new(heading: Heading, text: impl Into<Body>) -> Self {
        Self {
            state: State::Queued,
            text: Some((heading, text.into())),
            tip: SealedTip { id: Default::default(), send_by: Round(0), bytes: Vec::new() },
            addressee: Addressee::default(),
            stub: None,
            stage: Stage::Unsealed,
            is_opened: false,
            resends: 0,
            sealed: None,
            expires: None,
            is_due: true,
            seen: Seen::default(),
        }
    }

    fn has_no_id(&self) -> bool {
        self.tip.id == Default::default()
    }

    pub fn is_busy(&self) -> bool {
        self.is_due || self.stage == Stage::Leaving
    }

    /// Whether a desk may have all of it.
    pub fn has_left(&self) -> bool {
        self.is_opened && self.stage != Stage::Leaving
            || self.resends > 0
            || self.state == State::Stored
    }

    /// A tip is sealed and sent even while the disk fails to note that.
    pub fn may_have_left(&self) -> bool {
        self.is_opened || self.is_busy()
    }

    pub fn is_to_be_sealed(&self, is_looking: bool) -> bool {
        self.is_due && !(is_looking && self.awaits_look())
    }

    /// Whether it goes again once a look has found no receipt.
    pub fn awaits_look(&self) -> bool {
        self.is_due && self.is_opened && self.stage != Stage::Unsealed
    }

    pub fn reach(&mut self, state: State, id: MessageId, cx: &mut Context) {
        if self.state < state {
            self.state = state;
            cx.events.push(Event::Message { id, state });
        }
    }

    pub fn withdraw(&mut self, outbox: &mut Outbox) {
        if self.stage == Stage::Leaving {
            self.stub.inspect(|stub| outbox.withdraw(stub.label));
            self.stage = Stage::Dropped;
        }
    }

    /// Whether it is still to be delivered, however old. An earlier release's desk may have had one
    /// that has no time of writing, and forgotten it.
    fn has_tries_left(&self, conversation: &Conversation) -> bool {
        let is_timed = |(heading, _): &(Heading, _)| conversation.began(heading).is_some();
        self.state < State::Stored
            && self.resends < RESENDS
            && self.text.as_ref().is_some_and(is_timed)
    }

    /// The era from which it can't be sealed to this card, unless that takes late tips.
    fn last_era(&self, card: &NewsroomCard) -> Option<Era> {
        let (heading, _) = self.text.as_ref().filter(|_| Annex::of(card).is_none())?;
        Some(heading.written.plus(SEALING_ERAS))
    }

    /// The most rounds for which the mailbox may have had its opener, without which the rest is useless.
    /// It keeps `sealed` no later than the opener's leaving, which a locked phone doesn't note.
    fn openers_age(&mut self, course: Course, now: Round, params: &Params) -> u64 {
        let written = self.text.as_ref().map(|(heading, _)| heading.written.start(params));
        let since = self.sealed.or(written);
        match course {
            Course::Leaving { opened: false } => {
                self.sealed.take_if(|sealed| now >= *sealed + week(params));
                return 0;
            }
            Course::Leaving { opened: true } => self.sealed = since,
            _ => {}
        }
        since.map_or(0, |since| now.0.saturating_sub(since.0))
    }

    /// Catches up with the outbox, the date and the newsroom's `card`.
    pub fn follow(
        &mut self,
        id: MessageId,
        (conversation, days_open): (&Conversation, u8),
        card: Option<&NewsroomCard>,
        outbox: &mut Outbox,
        cx: &mut Context,
    ) {
        let (params, now) = (*cx.view.params(), cx.view.confirmed.round());
        let desk = card.map(|card| Addressee::of(card, cx.view.newest()));
        let last = card.and_then(|card| self.last_era(card)).map(|era| era.start(&params));
        let is_spared = self.has_tries_left(conversation) && days_open < TRYING_DAYS;
        let was_overdue = is_spared && self.expires.is_some_and(|round| now >= round);
        let may_be_sealed = card.is_some() && last.is_none_or(|last| now < last);
        self.expires.take_if(|_| was_overdue && cx.view.is_current() && may_be_sealed);
        let is_replaced = desk.is_some_and(|desk| desk.strands(self.addressee));
        let has_new_card = desk.is_some_and(|desk| desk.serial > self.addressee.serial);
        // Marks don't outlast the program, and even padding needs one, to give way to a new tip.
        let course = self.stub.map(|stub| outbox.follow(id, &stub));
        if let Some(course) = course.filter(|_| self.stage == Stage::Leaving) {
            let age = self.openers_age(course, now, &params);
            let is_opened;
            (self.stage, is_opened) = match course {
                Course::Leaving { opened } => (Stage::Leaving, opened),
                Course::Dropped { opened } => (Stage::Dropped, opened),
                // A stored tip is to wait for its desk for half of the time that a mailbox keeps it.
                Course::Stored if age >= params.keep_rounds / 2 => (Stage::Dropped, true),
                Course::Stored => (Stage::Stored, true),
                Course::Unknown => (Stage::Unsealed, true),
            };
            self.stub.filter(|_| course == Course::Unknown).inspect(|stub| outbox.disown(stub));
            self.is_opened |= is_opened;
            if age >= params.keep_rounds {
                self.withdraw(outbox);
            }
            if is_opened && course != Course::Unknown {
                self.reach(State::Accepted, id, cx);
            }
            // A new card may mean that the replicas have lost the pieces that came before it.
            if self.stage == Stage::Stored && !has_new_card && !is_replaced {
                self.expires.take_if(|_| is_spared);
                self.reach(State::Stored, id, cx);
            }
        }
        let is_misdated = |(heading, _): &(Heading, _)| {
            !cx.is_recent(heading.written) && cx.era_of(heading, conversation) > heading.written
        };
        let is_untried = self.expires.is_none() && !self.is_opened && self.stub.is_some();
        let knows_the_date = cx.view.is_current() || cx.is_recent(cx.era());
        if knows_the_date && is_untried && self.text.as_ref().is_some_and(is_misdated) {
            self.withdraw(outbox);
            (self.tip.id, self.stub, self.stage) = (Default::default(), None, Stage::Unsealed);
        }
        if cx.view.is_current() && !self.has_no_id() {
            self.sealed.get_or_insert(cx.round);
            let end = Era::of(&params, cx.round).plus(Era::LIFE).start(&params);
            self.expires.get_or_insert(last.map_or(end, |last| last.min(end)));
        }
        let awaits_card = was_overdue && !cx.view.is_current();
        let has_expired = !awaits_card && self.expires.is_some_and(|round| now >= round);
        if has_expired || is_replaced && self.text.is_none() {
            self.give_up(has_expired, id, outbox, cx);
        }
        let is_owed = has_new_card || self.stage == Stage::Dropped;
        let has_rested = self.sealed.is_some_and(|round| now >= round + week(&params));
        let is_due = match self.stage {
            Stage::Unsealed => true,
            // A desk of an earlier release forgot an id when its tip expired.
            Stage::Inherited => cx.view.is_current() && self.expires > Some(cx.round),
            _ if is_replaced => true,
            Stage::Leaving => false,
            _ if self.resends < RESENDS => is_owed || has_rested,
            _ => is_owed && has_rested,
        };
        self.is_due = is_due && (self.text.is_some() || !self.tip.bytes.is_empty());
    }

    pub fn give_up(
        &mut self,
        has_expired: bool,
        id: MessageId,
        outbox: &mut Outbox,
        cx: &mut Context,
    ) {
        self.withdraw(outbox);
        (self.text, self.tip.bytes, self.stub, self.is_due, self.seen) = Default::default();
        let state = match self.state {
            State::Queued | State::Accepted if !self.is_opened => State::Failed,
            State::Stored if has_expired => State::Expired,
            State::Queued | State::Accepted | State::Stored => State::InDoubt,
            state => state,
        };
        self.reach(state, id, cx);
    }

    /// Does a step of the card's work, and hands the outbox an envelope if that was the last.
    pub fn seal(
        &mut self,
        id: MessageId,
        conversation: &mut Conversation,
        card: &NewsroomCard,
        outbox: &mut Outbox,
        cx: &mut Context,
    ) {
        if let (true, Some((heading, _))) = (self.has_no_id(), &mut self.text) {
            heading.written = cx.era_of(heading, conversation).min(cx.era());
        }
        if self.last_era(card).is_some_and(|last| last <= cx.era()) {
            return self.give_up(true, id, outbox, cx);
        }
        let sealed = match &self.text {
            Some(_) if !conversation.work(card, WORK_STEP) => return,
            Some((heading, text)) => {
                let is_late = !cx.is_recent(heading.written) && Annex::of(card).is_some();
                let heading = if is_late { heading.renewed(cx.era()) } else { *heading };
                let (params, seen, text) = (cx.view.params(), self.seen.clone(), text.clone());
                let sealed = conversation.seal_after(seen, params, card, heading, text, cx.rng);
                // It changes only with the conversation's key.
                self.tip.id = sealed.id;
                Some(sealed)
            }
            None => self.tip.rewrap(card, cx.rng),
        };
        let Some(sealed) = sealed else { return self.tip.bytes.clear() };
        let desk = Addressee::of(card, cx.view.newest());
        let is_replaced = desk.strands(std::mem::replace(&mut self.addressee, desk));
        if is_replaced && self.state > State::Queued {
            // What the mailbox has is of no use to this desk.
            self.state = State::Queued;
            cx.events.push(Event::Message { id, state: self.state });
        }
        let is_resend = matches!(self.stage, Stage::Stored | Stage::Dropped) && !is_replaced;
        self.resends = self.resends.saturating_add(is_resend.into());
        self.withdraw(outbox);
        self.stub = Some(outbox.add(id, (card.mailbox, card.lapses), sealed.pieces(), cx.rng));
        (self.stage, self.sealed, self.is_due) = (Stage::Leaving, None, false);
    }
}

impl Mail {
    /// What each unread message's writer had seen. A host stores it beside the mail.
    pub fn seen(&self) -> Vec<(ThreadId, u32, Seen)> {
        let all = self.threads.iter().flat_map(|(id, thread)| {
            let named = thread.unread.iter().filter(|(_, tip)| tip.seen != Seen::default());
            named.map(|(number, tip)| (*id, *number, tip.seen.clone()))
        });
        all.collect()
    }

    pub fn note_seen(&mut self, thread: ThreadId, number: u32, seen: Seen) {
        if let Some(tip) = self.threads.get_mut(&thread).and_then(|it| it.unread.get_mut(&number)) {
            tip.seen = seen;
        }
    }

    /// Whether a message has yet to be sealed at all.
    pub fn is_unsealed(&self, thread: ThreadId, number: u32) -> bool {
        self.find(thread, number).is_some_and(|tip| tip.has_no_id() && tip.text.is_some())
    }

    /// Whether it may not have arrived, and has gone too often to go again this week.
    pub fn is_resting(&self, thread: ThreadId, number: u32) -> bool {
        self.find(thread, number).is_some_and(|tip| {
            tip.state < State::Stored && tip.resends >= RESENDS && !tip.is_busy()
        })
    }

    /// Whether it is sealed to a key that this desk may lack.
    pub fn is_stranded(&self, thread: ThreadId, number: u32, desk: Addressee) -> bool {
        self.find(thread, number).is_some_and(|tip| desk.strands(tip.addressee))
    }
}

/// Leaves the text out.
impl std::fmt::Debug for Unread {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Unread({:?}, {:?})", self.state, self.stage)
    }
}
