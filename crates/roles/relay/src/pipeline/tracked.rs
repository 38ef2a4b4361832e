//! One batch's chain of steps, and the wait for the next.
//!
//! Invariants:
//! - It times only a step that one of this relay's own links owes, and only by the awake clock.
//! - A notice ends nothing. A batch is lost only by a step's limit, or by a refusal.
//! - A step counts only if it follows from the entry's receipt without a gap. So one that a hostile
//!   relay signs out of turn stops nobody's timer.

use lanternwire_evidence::{BadTrail, Chain};
use lanternwire_machine::{Awake, Duration, NodeId, Steady};
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{
    BatchId, HOPS, Hop, Notice, Owed, Receipt, Schedule, Signed, Step, Trail, Verdict, Word,
};
use lanternwire_signer::Record;

use super::event::{Cause, Event, Loss};
use crate::node::{Cx, Place};
use crate::room::allowance;

pub struct Tracked {
    /// Without lists.
    pub chain: Chain,
    /// At the second hop: whether an open placard has promised the batch.
    pub is_promised: bool,
    /// Notices and refusals, void or not.
    words: Vec<Word>,
    /// What two versions of one step amount to. The hops after it may have gone on with the other,
    /// and then have no word about the step that this chain lacks.
    conflict: Option<Verdict>,
    /// The receipt that an earlier run signed, until the chain comes to it.
    own: Option<Signed<Receipt>>,
    /// The step that is owed. `None` before the first and after the last.
    next: Option<Step>,
    /// When it came to be owed.
    moved: Awake,
    timer: Option<Timer>,
    repeated: Steady,
    /// For each mate, how many steps it was last brought up to, and when.
    helped: [(usize, Steady); HOPS],
    /// When it first saw that the next step's limit had come, and whether that is now sure.
    overdue: Option<Awake>,
    has_missed_limit: bool,
    is_lost: bool,
    /// The reason that it has given for the loss, once it has looked for one.
    told: Option<Option<Word>>,
}

/// The wait for a step that one of this relay's links owes.
pub struct Timer {
    /// `None` while the link has another round's batch to finish first.
    started: Option<Awake>,
    asked: Awake,
    has_looked_again: bool,
    stands: bool,
}

impl Timer {
    pub fn has_started(&self) -> bool {
        self.started.is_some()
    }

    pub fn start(&mut self, now: Awake) {
        if self.started.is_none() {
            (self.started, self.asked) = (Some(now), now);
        }
    }
}

impl Tracked {
    /// It starts from the disk, since an earlier run may have signed for the batch.
    pub fn open(place: &Place, batch: BatchId, cx: &mut Cx) -> Option<Self> {
        let (page, stored) = (cx.page(&batch), cx.node.trails.load_trail(&batch, cx.io.disk));
        let stored = stored.and_then(|one| Chain::check(&place.roster, one.without_lists()).ok());
        Some(Self {
            chain: stored.or_else(|| Chain::new(&place.roster, batch).ok())?,
            is_promised: false,
            words: page.words().collect(),
            conflict: None,
            own: page.receipt,
            next: None,
            moved: cx.io.now.awake,
            timer: None,
            repeated: cx.io.now.steady,
            helped: Default::default(),
            overdue: None,
            has_missed_limit: false,
            is_lost: false,
            told: None,
        })
    }

    fn batch(&self) -> BatchId {
        *self.chain.batch()
    }

    /// Whether a step is owed, and may yet be signed.
    pub fn is_open(&self) -> bool {
        self.next.is_some() && !self.has_missed_limit
    }

    /// Whether a notice of this relay's stands.
    pub fn is_late(&self) -> bool {
        self.timer.as_ref().is_some_and(|timer| timer.stands)
    }

    /// The step that one of this relay's links may yet sign, if it has been owed since this time.
    pub fn owed_since(&self, then: Awake) -> Option<Step> {
        self.next.filter(|_| {
            self.is_open()
                && self.timer.as_ref().and_then(|it| it.started).is_some_and(|at| at <= then)
        })
    }

    pub fn is_lost(&self) -> bool {
        self.is_lost
    }

    /// Adds those of some steps that follow from the chain, and sets the others against it. A
    /// neighbour's own step goes on to its other neighbour, so that it can't start the timer on one
    /// of its links without stopping that on the other.
    pub fn hear(&mut self, place: &Place, steps: Trail, cx: &mut Cx) -> Result<(), BadTrail> {
        let before = self.chain.next_step();
        let heard = self.chain.take_steps(steps);
        if let (Err(BadTrail::Conflict(evidence)), None) = (&heard, &self.conflict) {
            (self.conflict, self.told) = (evidence.verdict(), None);
        }
        let is_new = |step: &Step| {
            before.is_some_and(|first| first <= *step)
                && self.chain.next_step().is_none_or(|next| *step < next)
        };
        for step in Step::all().filter(is_new) {
            if let Some(other) = place.beyond(step.signer()) {
                cx.send(other, &Message::Steps(Box::new(self.chain.steps(step..=step))));
            }
        }
        heard
    }

    /// Sends a mate the steps after the newest that it holds.
    pub fn help(&mut self, (to, hop): (NodeId, Hop), newest: Option<Step>, cx: &mut Cx) {
        let (held, now) = (self.chain.trail().steps(), cx.io.now.steady);
        let (given, then) = self.helped[hop.index()];
        if let Some(first) = newest.map_or(Some(Step::FIRST), Step::next)
            && first.number() <= held
            && (given < held || now >= then + cx.params().schedule().nudge() / 2)
        {
            self.helped[hop.index()] = (held, now);
            cx.send(to, &Message::Steps(Box::new(self.chain.steps(first..=Step::LAST))));
        }
    }

    /// The newest step, to which a mate that has more replies with those. The exit's deliveries
    /// are left out, since they are long and most mates have them.
    pub fn newest(&self) -> Message {
        let step = Step::new(self.chain.trail().steps()).unwrap_or(Step::FIRST);
        let mut newest = self.chain.steps(step..=step);
        newest.back.deliveries.clear();
        Message::NewestStep(Box::new(newest))
    }

    /// The cheap check: each relay has one refusal of a batch, and one notice for each step.
    pub fn wants(&self, word: &Word) -> bool {
        self.words.iter().all(|held| match (held, word) {
            (Word::Notice(held), Word::Notice(new)) => held.body != new.body,
            (Word::Refusal(held), Word::Refusal(new)) => held.body.hop != new.body.hop,
            _ => true,
        })
    }

    /// Takes a checked word that it [wants](Self::wants).
    pub fn note(&mut self, word: Word) {
        self.words.push(word);
    }

    /// What stands against the next step: a refusal, or else this hop's notice, or else another's.
    pub fn word(&self, hop: Hop) -> Option<&Word> {
        let next = self.next?;
        let standing = self.words.iter().filter(|word| word.is_about(self.chain.batch(), next));
        standing.min_by_key(|word| match word {
            Word::Refusal(one) => usize::from(!next.link().contains(&one.body.hop)),
            Word::Notice(one) => 2 + usize::from(one.body.hop != hop),
        })
    }

    /// A batch that is only late has none.
    pub fn verdict(&self, hop: Hop) -> Option<Verdict> {
        let word = self.word(hop).cloned();
        let is_over = !self.is_open() || matches!(word, Some(Word::Refusal(_)));
        self.chain.verdict_with(word).or_else(|| self.conflict.clone()).filter(|_| is_over)
    }

    /// Moves on to the step that is now owed. That voids this relay's notice for the last one.
    pub fn advance(&mut self, place: &Place, events: &mut Vec<Event>, cx: &Cx) {
        let is_own = self.chain.next_step() == Some(Step::receipt_of(place.hop));
        if let Some(own) = self.own.take_if(|_| is_own) {
            // It may be for another version of the batch.
            self.chain.push_bare_receipt(own).ok();
        }
        // No other hop expects the batch, so to none of them is it a lapse that excuses later rounds.
        let calls_off =
            |word: &Word| matches!(word, Word::Refusal(one) if one.body.hop == Hop::ENTRY);
        let is_promised = self.is_promised && !self.words.iter().any(calls_off);
        let next = match self.chain.next_step() {
            Some(Step::FIRST) => Step::FIRST.next().filter(|_| is_promised),
            next => next,
        };
        if self.next != next && self.came_slowly(place, cx.io.now.awake) {
            events.push(Event::CameSlowly);
        }
        let has_moved = std::mem::replace(&mut self.next, next) != next;
        let link = next.map(Step::link).filter(|ends| ends.contains(&place.hop));
        // An end that has refused has said all that a notice would.
        let is_timed = link.is_some_and(|ends| {
            !matches!(self.word(place.hop), Some(Word::Refusal(one)) if ends.contains(&one.body.hop))
        });
        if self.timer.take_if(|_| has_moved || !is_timed).is_some_and(|timer| timer.stands) {
            events.push(Event::Void(self.batch()));
        }
        let now = cx.io.now;
        if has_moved {
            (self.overdue, self.has_missed_limit, self.repeated) = (None, false, now.steady);
            self.moved = now.awake;
        }
        if is_timed && self.timer.is_none() {
            let asked = now.awake;
            self.timer =
                Some(Timer { started: None, asked, has_looked_again: false, stands: false });
        }
    }

    /// Whether this relay's own receipt has been owed for longer than a link is allowed.
    fn came_slowly(&self, place: &Place, now: Awake) -> bool {
        let packets = self.chain.receipts().last().map_or(0, |one| one.body.input.count as usize);
        let then = Awake(now.0.saturating_sub(allowance(&place.roster.params, packets, 0)));
        self.owed_since(then) == Some(Step::receipt_of(place.hop))
    }

    /// The step that this relay is timing, unless the time has run out.
    pub fn running(&mut self) -> Option<(Step, &mut Timer)> {
        self.next.zip(self.timer.as_mut().filter(|timer| !timer.stands))
    }

    pub fn poll(&mut self, place: &Place, events: &mut Vec<Event>, cx: &mut Cx) -> Duration {
        let Some(step) = self.next else { return Duration::MAX };
        let wait = self.mind_limit(step, cx).min(self.mind_timer(place, step, events, cx));
        self.mind_loss(place, step, events, cx);
        wait.min(self.repeat(place, step, cx))
    }

    /// A step that was signed at the last moment needs a little time to come, and a relay that has
    /// slept needs as much to ask its mates.
    fn mind_limit(&mut self, step: Step, cx: &Cx) -> Duration {
        let (limit, now) = (Schedule::limit(self.batch().round, step), cx.io.now);
        if self.has_missed_limit {
            return Duration::MAX;
        } else if cx.round < limit {
            return cx.node.follower.clock().until(limit, now);
        }
        let sure = *self.overdue.get_or_insert(now.awake) + cx.params().schedule().nudge();
        self.has_missed_limit = now.awake >= sure;
        sure - now.awake
    }

    fn mind_timer(
        &mut self,
        place: &Place,
        step: Step,
        events: &mut Vec<Event>,
        cx: &mut Cx,
    ) -> Duration {
        let (batch, has_missed_limit) = (self.batch(), self.has_missed_limit);
        let Some((_, timer)) = self.running() else { return Duration::MAX };
        let ends = timer.started.map(|started| started + cx.params().schedule().link_time(step));
        let left = ends.map_or(Duration::MAX, |ends| ends - cx.io.now.awake);
        // What came while this relay was working is read before the next call.
        if !has_missed_limit
            && (!left.is_zero() || !std::mem::replace(&mut timer.has_looked_again, true))
        {
            return left;
        }
        timer.stands = true;
        events.extend(step.across(place.hop).map(|with| Event::Late(batch, with)));
        let notice = Notice { batch, hop: place.hop, missing: Owed::Step(step) };
        let word = Word::Notice(cx.node.signer.sign(notice));
        cx.node.totals.notices += 1;
        place.tell_mates(&Message::Evidence(word.clone().into()), cx);
        self.words.extend(self.wants(&word).then_some(word));
        Duration::ZERO
    }

    /// Only when a batch is lost does a notice go into the ledger, and to the witnesses.
    fn mind_loss(&mut self, place: &Place, step: Step, events: &mut Vec<Event>, cx: &mut Cx) {
        let (batch, word) = (self.batch(), self.word(place.hop));
        let loss = match word {
            Some(Word::Refusal(one)) => Loss::by_refusal(&one.body),
            _ if self.has_missed_limit => Loss { ends: step.link(), cause: self.cause(step, cx) },
            _ => return,
        };
        if self.told.as_ref().is_some_and(|told| told.as_ref() == word) {
            return;
        }
        let word = word.cloned();
        if !std::mem::replace(&mut self.is_lost, true) {
            events.push(Event::Lost(batch, loss));
        }
        if loss.cause == Cause::Inherited && loss.ends.contains(&place.hop) {
            cx.node.follower.tell_witnesses(&Message::Waiver(batch, step), cx.io);
        }
        if let Some(Word::Notice(notice)) = &word {
            cx.note(Record::Notice(notice.clone()));
        }
        // Its signer may have told nobody else.
        if let Some(word) = word.clone()
            && (place.hop == Hop::ENTRY || loss.ends.contains(&place.hop))
        {
            place.announce(&Message::Evidence(word.into()), cx);
        }
        self.told = Some(word);
        events.extend(self.verdict(place.hop).map(|verdict| Event::Verdict(batch, verdict)));
    }

    /// Whose doing it is that a step has missed its limit. No link comes before the entry's.
    fn cause(&self, step: Step, cx: &Cx) -> Cause {
        let had = self.overdue.unwrap_or(self.moved) - self.moved;
        let is_fair = had >= cx.params().rounds(Schedule::FAIR_ROUNDS);
        if is_fair || step.previous() == Some(Step::FIRST) { Cause::Link } else { Cause::Inherited }
    }

    /// Messages to a peer out of reach are dropped. Past the limit only the ends of the link go on,
    /// more slowly, for a relay or a witness that comes back.
    fn repeat(&mut self, place: &Place, step: Step, cx: &mut Cx) -> Duration {
        let (params, now, is_an_end) =
            (cx.params(), cx.io.now.steady, step.link().contains(&place.hop));
        let gap = match self.has_missed_limit {
            false => params.schedule().nudge(),
            true if is_an_end && cx.round <= Schedule::last_held(self.batch().round) => {
                params.round()
            }
            true => return Duration::MAX,
        };
        if now < self.repeated + gap {
            return (self.repeated + gap) - now;
        }
        self.repeated = now;
        if self.batch().round < cx.round {
            place.tell_mates(&self.newest(), cx);
            if let Some(word) = self.word(place.hop).filter(|_| is_an_end) {
                let tell = if self.has_missed_limit { Place::announce } else { Place::tell_mates };
                tell(place, &Message::Evidence(word.clone().into()), cx);
            }
        }
        gap
    }

    /// The step that one of this relay's links owes, if a reminder is due. That may bring a whole
    /// batch again, so they are few while its own line may be what is slow.
    pub fn wanted(&mut self, cx: &Cx) -> Option<Step> {
        let is_held = cx.round <= Schedule::last_held(self.batch().round);
        let step = self.next.filter(|_| is_held)?;
        let timer = self.timer.as_mut().filter(|timer| timer.started.is_some() || timer.stands)?;
        let is_slow = cx.node.strain.is_on() || self.has_missed_limit;
        let gap = if is_slow { cx.params().round() } else { cx.params().schedule().nudge() };
        (cx.io.now.awake >= timer.asked + gap).then(|| timer.asked = cx.io.now.awake)?;
        Some(step)
    }
}
