//! One cascade's batches at this hop: mixing them, carrying their answers back, and following
//! their ten steps. See `docs/spec/rounds.md`.
//!
//! The pipeline decides neither which rounds open nor who is to blame. It reports [`Event`]s.

mod back;
mod detour;
mod early;
mod event;
mod exit;
mod forward;
mod held;
mod loops;
mod noise;
mod pace;
mod resend;
mod spill;
mod tracked;
mod tracker;
mod work;

use std::collections::{BTreeMap, BTreeSet};

use lanternwire_evidence::{BadTrail, Chain};
use lanternwire_machine::{Awake, Bytes, Duration, NodeId};
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{
    BatchId, Evidence, Hop, MailboxId, Owed, Placard, Reason, Round, Schedule, Step, Trail,
    Verdict, Word,
};

use self::detour::Told;
use self::early::Early;
pub use self::event::{Cause, Event, Loss, Sighting};
use self::exit::Mailboxes;
use self::held::HeldBatch;
pub use self::loops::Loops;
pub use self::pace::Backlog;
use self::pace::Pace;
use self::tracked::Tracked;
use self::tracker::Tracker;
use self::work::{Work, Working};
use crate::node::{Cx, Place};
use crate::room::fit_for_exit;

pub struct Pipeline {
    place: Place,
    tracker: Tracker,
    /// The batches that this hop has signed for.
    batches: BTreeMap<BatchId, HeldBatch>,
    queue: BTreeMap<BatchId, Work>,
    working: Option<(BatchId, Working)>,
    early: Early,
    mailboxes: Mailboxes,
    pace: Pace,
    told: Told,
    /// When a long message last moved from (`false`) or to (`true`) each neighbour.
    moving: BTreeMap<(NodeId, bool), Awake>,
    events: Vec<Event>,
}

impl Pipeline {
    pub fn new(place: Place, cx: &Cx) -> Self {
        let mut mailboxes = Mailboxes::default();
        mailboxes.renew(&place, cx.node.room.load(), cx);
        Self {
            tracker: Tracker::new(place.clone()),
            batches: BTreeMap::new(),
            queue: BTreeMap::new(),
            working: None,
            early: Early::default(),
            mailboxes,
            pace: Pace::default(),
            told: Told::default(),
            moving: BTreeMap::new(),
            events: Vec::new(),
            place,
        }
    }

    /// What has happened since the last call, in order.
    pub fn take_events(&mut self) -> Vec<Event> {
        self.events.extend(self.tracker.take_events());
        std::mem::take(&mut self.events)
    }

    /// Takes steps that a mate or a witness shows, with whether they are the newest that it holds.
    pub fn take_steps(&mut self, from: NodeId, steps: (Trail, bool), cx: &mut Cx) {
        let heard = self.tracker.hear(from, steps, cx);
        self.report(heard, cx);
    }

    /// Takes a notice or a refusal.
    pub fn take_word(&mut self, batch: BatchId, word: Word, cx: &mut Cx) {
        self.tracker.take_word(batch, word, cx);
    }

    /// Takes a checked placard.
    pub fn expect(&mut self, placard: &Placard, cx: &mut Cx) {
        if self.place.hop.previous() == Some(Hop::ENTRY) {
            self.tracker.expect(placard, cx);
        }
    }

    /// Takes the bytes at `at` of a message of `len` from the previous hop.
    pub fn take_piece(&mut self, at: (usize, usize), piece: &Bytes, cx: &mut Cx) {
        self.early.take_piece(&self.place, at, piece, cx);
    }

    /// Notes that a long message to or from a peer has moved. That stops no timer. It only keeps a
    /// second copy from being sent behind the first.
    pub fn note_moving(&mut self, peer: NodeId, is_leaving: bool, now: Awake) {
        if self.place.has(peer) {
            self.moving.insert((peer, is_leaving), now);
        }
    }

    fn is_moving(&self, peer: NodeId, is_leaving: bool, cx: &Cx) -> bool {
        let last = self.moving.get(&(peer, is_leaving));
        last.is_some_and(|last| cx.io.now.awake - *last < cx.params().schedule().nudge())
    }

    /// Whether cargo is crossing each of its links that is late, in the direction that it is owed.
    pub fn are_late_links_moving(&self, cx: &Cx) -> bool {
        let (place, late) = (&self.place, self.tracker.all().filter(|one| one.is_late()));
        late.filter_map(|one| one.chain.next_step()).all(|step| {
            let is_leaving = step.signer() != place.hop;
            step.across(place.hop).is_some_and(|it| self.is_moving(place.relay(it), is_leaving, cx))
        })
    }

    /// Signs and announces a refusal, unless it has already.
    pub fn refuse(&mut self, batch: BatchId, reason: Reason, cx: &mut Cx) {
        let refusal = self.place.refusal(batch, reason, cx);
        self.take_word(batch, Word::Refusal(refusal), cx);
    }

    /// Shows every mate the step that this relay has just added to a chain, ahead of the bulk.
    fn publish(tracker: &mut Tracker, place: &Place, chain: &Chain, cx: &mut Cx) {
        let own = Step::new(chain.trail().steps()).expect("it has just signed one");
        place.tell_mates(&Message::Steps(Box::new(chain.steps(own..=own))), cx);
        tracker.adopt(chain, cx);
    }

    /// Passes on a fork that a check has turned up.
    fn report(&mut self, checked: Result<(), BadTrail>, cx: &mut Cx) {
        match checked {
            Ok(()) | Err(BadTrail::Gap) => {}
            Err(BadTrail::Conflict(evidence)) => self.events.push(Event::Caught(*evidence)),
            Err(_) => cx.node.totals.bad_messages += 1,
        }
    }

    fn examine_loops(&mut self, batch: BatchId, answers: &[u8]) {
        let Some(held) = self.batches.get(&batch) else { return };
        let proofs = held.loops.examine(&held.chain, answers).into_iter();
        self.events.extend(proofs.map(Evidence::Proof).map(Event::Caught));
    }

    /// Forgets what it has timed by a clock that witnesses have since put back.
    pub fn step_back(&mut self) {
        self.pace = Pace::default();
    }

    /// Once a round.
    pub fn renew(&mut self, cx: &mut Cx) {
        self.repeat_late_deliveries(cx);
        self.tracker.forget_old(cx.round);
        self.mailboxes.renew(&self.place, cx.node.room.load(), cx);
        self.early.tidy(&self.place, cx.round);
    }

    pub fn poll(&mut self, cx: &mut Cx) -> Duration {
        self.tell_unheard(cx);
        self.mind_work(cx);
        Vec::from_iter(self.batches.keys().copied())
            .into_iter()
            .for_each(|it| self.send_back(it, cx));
        let (sightings, at) =
            (Vec::from_iter(self.sightings()), (&self.place.roster.params, self.place.hop));
        let slow = self.pace.follow(sightings.into_iter(), at, &mut cx.node.room, cx.io.now.awake);
        self.events.extend(slow.into_iter().map(Event::Slow));
        let (wanted, mut wait) = self.tracker.poll(cx);
        wanted.into_iter().for_each(|(batch, step)| self.ask(batch, step, cx));
        for batch in Vec::from_iter(self.batches.keys().copied()) {
            wait = wait.min(self.mind_parcels(batch, cx));
            self.mind_loss(batch, cx);
            self.forget_answers(batch);
        }
        self.mind_work(cx);
        self.batches.values_mut().filter(|held| held.is_unsaved).for_each(|held| held.save(cx));
        self.batches.values_mut().for_each(|held| held.shed_lists(cx));
        let is_owed = |batch: &BatchId| self.tracker.get(batch).is_some_and(Tracked::is_open);
        self.batches.retain(|batch, held| held.is_held(cx.round) || is_owed(batch));
        spill::make_room(self.batches.values_mut(), self.place.hop, cx);
        wait
    }

    /// Asks the neighbour for what this relay needs to sign a step. If the step is that of a
    /// neighbour whose questions don't get here, it sends that unasked.
    fn ask(&mut self, batch: BatchId, step: Step, cx: &mut Cx) {
        if step.signer() != self.place.hop {
            let to = self.place.relay(step.signer());
            let owed = if step.is_receipt() { Owed::Batch } else { Owed::Return };
            // Its neighbour may be dead, whatever a mate says. So these copies must not pile up ahead of
            // later rounds' batches. One mate may be taking its copy slowly on purpose.
            let has_room =
                self.place.mates().filter(|mate| self.is_moving(*mate, true, cx)).count() < 2;
            let is_cut_off = step != Step::DELIVERED && self.place.detour(to, cx).is_some();
            return if is_cut_off && has_room && self.is_open(&batch) {
                self.resend(to, batch, owed, cx)
            };
        }
        let held = self.batches.get(&batch);
        let can_seal = held.is_some_and(|held| held.pending.is_some());
        let (from, owed) = match step.is_receipt() {
            _ if self.is_working_on(&batch) || held.is_some_and(|it| it.sealed.is_some()) => return,
            true => (self.place.previous(), Owed::Batch),
            false if can_seal => (self.place.next(), Owed::Return),
            // The right to seal a batch's answers ends with the process that mixed it.
            false => return self.refuse(batch, Reason::Restarted, cx),
        };
        if let Some(from) = from.filter(|from| !self.is_moving(*from, false, cx)) {
            cx.send(from, &Message::Produce(batch, owed));
        }
    }

    /// A batch that is lost leaves its trail on the disk, and its loops are followed as far as they got.
    fn mind_loss(&mut self, batch: BatchId, cx: &Cx) {
        let Some(held) = self.batches.get_mut(&batch).filter(|held| held.is_waiting()) else {
            return;
        };
        let tracked = self.tracker.get(&batch);
        // No other relay has an entry's lists until the second hop has taken the batch.
        if self.place.hop == Hop::ENTRY
            && held.chain.receipts().len() == 1
            && tracked.is_some_and(Tracked::is_late)
            && !cx.node.strain.is_on()
            && !cx.node.trails.holds(&batch)
            && !cx.node.disk_failed
        {
            held.is_unsaved = true;
        }
        if tracked.is_some_and(Tracked::is_lost) {
            (held.is_lost, held.is_unsaved) = (true, true);
            self.examine_loops(batch, &[]);
        }
    }

    /// Whether a batch has come to this hop, and is in memory.
    pub fn holds(&self, batch: &BatchId) -> bool {
        self.batches.contains_key(batch) || self.is_working_on(batch)
    }

    pub fn is_empty(&self) -> bool {
        self.batches.is_empty() && self.unmixed().next().is_none()
    }

    /// The checked trail of a batch, while its lists are in memory.
    pub fn chain(&self, batch: &BatchId) -> Option<&Chain> {
        Some(&self.batches.get(batch)?.chain).filter(|chain| chain.packets(0).is_some())
    }

    /// The steps that it knows of a recent batch, whether or not that has come here.
    pub fn steps(&self, batch: &BatchId) -> Option<Trail> {
        Some(self.tracker.get(batch)?.chain.statements()).filter(|steps| steps.steps() > 0)
    }

    pub fn has_step(&self, batch: &BatchId, step: Step) -> bool {
        self.tracker.get(batch).is_some_and(|one| one.chain.trail().steps() >= step.number())
    }

    /// Whether a step of this batch is owed, and may yet be signed.
    pub fn is_open(&self, batch: &BatchId) -> bool {
        self.tracker.get(batch).is_some_and(Tracked::is_open)
    }

    pub fn verdict(&self, batch: &BatchId) -> Option<Verdict> {
        let tracked = self.tracker.get(batch)?;
        // A failed slice's phones are owed their verdict before the way back reaches its limits.
        let early = || tracked.chain.verdict_with(None).filter(|one| !one.failed().is_empty());
        tracked.verdict(self.place.hop).or_else(early)
    }

    /// Why the newest batch that is lost or late has stopped, unless a later one is back.
    pub fn trouble(&self, now: Round) -> Option<&Word> {
        let is_news = |one: &&Tracked| {
            one.chain.next_step().is_some() && now <= Schedule::last_held(one.chain.batch().round)
        };
        self.tracker.all().rev().take_while(is_news).find_map(|one| one.word(self.place.hop))
    }

    pub fn sightings(&self) -> impl Iterator<Item = Sighting> + Clone {
        self.batches.iter().map(|(batch, held)| Sighting {
            batch: *batch,
            packets: held.taken_by(self.place.hop),
            added: held.added_by(self.place.hop),
            signed: held.returned.is_none().then(|| held.chain.receipts().len()),
            is_lost: held.is_lost,
        })
    }

    /// Whether the relay could stop and owe nobody anything. Witnesses may ask for a failed slice
    /// for as long as it is held.
    pub fn is_idle(&self) -> bool {
        let is_done = |held: &HeldBatch| !held.is_unsaved && held.parcels.is_empty();
        !self.is_working()
            && !self.tracker.all().any(Tracked::is_open)
            && self.batches.values().all(is_done)
    }

    /// Whether a step of this hop's waits only for its own worker or disk.
    pub fn is_working(&self) -> bool {
        self.working.is_some()
            || !self.queue.is_empty()
            || self.batches.values().any(|held| held.sealed.is_some())
    }

    /// The neighbours with which a step has been owed for half a round.
    pub fn long_waits(&self, now: Awake) -> impl Iterator<Item = Hop> {
        let then = Awake(now.0.saturating_sub(self.place.roster.params.round() / 2));
        self.tracker.all().filter_map(move |one| one.owed_since(then)?.across(self.place.hop))
    }

    pub fn mailboxes_down(&self) -> Vec<MailboxId> {
        self.mailboxes.down()
    }

    pub fn backlog(&self, cx: &Cx) -> Backlog {
        self.pace.backlog(&self.place.roster.params, cx.io.now.awake)
    }

    /// The packets that the links after an entry could take in another round, given what the same five
    /// still have out from `earlier` epochs. `None` while so much is out that it could only queue.
    pub fn room(&self, earlier: Backlog, cx: &Cx) -> Option<usize> {
        let (params, backlog) = (&self.place.roster.params, self.backlog(cx).and(earlier));
        // Empty batches don't count, so that an honest entry can always send one.
        let is_laden = |held: &HeldBatch| held.is_waiting() && held.entered() > 0;
        let out = self.batches.iter().filter(|(_, held)| is_laden(held));
        let unmixed = self.unmixed().filter(|(_, packets)| *packets > 0).map(|(it, _)| it.round);
        let rounds = BTreeSet::from_iter(out.map(|(batch, _)| batch.round).chain(unmixed)).len();
        let is_held_up = backlog.oldest > params.rounds(Schedule::JOURNEY_ROUNDS)
            || rounds >= params.max_in_flight.into();
        let room = cx.node.room.offer(self.place.neighbours(), params);
        let room = fit_for_exit(
            room,
            (self.place.roster.seats.len(), self.place.roster.mailbox_count().into()),
            params,
        );
        (!is_held_up).then(|| backlog.offered(room, params))
    }
}
