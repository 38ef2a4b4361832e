//! When this relay disputes a neighbour, and when it answers for a failure alone. It reads the
//! events of admission and of the pipeline. The rules are under "Disputes" in `docs/spec/rounds.md`.
//!
//! Nothing here tells a slow relay from a hostile one. Invariant: if an honest relay disputes an
//! honest neighbour whose link to it works, that neighbour pleads a setback, so they never rest as
//! a pair.

mod excuses;
mod ground;
mod losses;
mod neglect;
mod pleas;
mod restarts;
mod rounds;
mod spells;
mod tally;
mod vitals;
mod waits;

use std::collections::BTreeSet;

use lanternwire_machine::{Awake, Duration, NodeId, Steady};
use lanternwire_protocol::wire::{Message, Pong};
use lanternwire_protocol::{
    BatchId, Dispute, Drain, Epoch, HOPS, Hop, Round, Schedule, Signed, Standing,
};

use self::excuses::Excuses;
pub use self::ground::{Ground, Plea};
use self::neglect::{Neglect, SpentCredit};
use self::pleas::{AFTERMATH_ROUNDS, Failure, Pleading, show};
pub use self::restarts::answer_for_stop;
use self::rounds::{Rounds, Side};
use self::spells::{LONG_ROUNDS, Spells};
pub use self::tally::{Tally, Trouble};
use self::vitals::Vitals;
pub use self::waits::Spent;
use crate::admission::Sender;
use crate::node::{Cx, Place};
use crate::pipeline::{Cause, Loss, Sighting};
use crate::room::{LATE_ROUNDS_COUNTED, usual_room};
use crate::{admission, pipeline};

#[derive(Default)]
pub struct Blame {
    vitals: Vitals,
    /// The last thing that befell this relay, which no neighbour is to answer for.
    mishap: Option<(Round, Ground)>,
    /// The last of those that it has pleaded. A short pause waits for a dispute.
    pleaded: Option<(Round, Ground)>,
    excuses: Excuses,
    spells: Spells,
    /// The last round in which one of its links was late, by its own word or a neighbour's, and that neighbour.
    troubled: Option<(Round, NodeId)>,
    /// The newest round in which a link was late or nothing was carried, whoever's doing that was.
    last_bad: Option<Round>,
    /// The recent rounds in which its own timer found a link late, each with that neighbour.
    late_rounds: BTreeSet<(Round, NodeId)>,
    company: Company,
    neglect: Neglect,
    /// The round of the last chores.
    round: Round,
    pleading: Pleading,
}

/// One of this relay's cascades.
#[derive(Clone, Copy)]
pub struct Scene<'a> {
    pub place: &'a Place,
    /// A proof has closed it, so nothing more is held against anyone.
    pub is_convicted: bool,
}

/// What it has seen of the same five relays, in the same order.
#[derive(Default)]
struct Company {
    relays: [NodeId; HOPS],
    rounds: Rounds,
    tallies: [Tally; 2],
    /// The neighbour that a full tally will have it dispute, and when.
    turn: Option<(Hop, Steady)>,
    /// The round of the newest batch that it has taken.
    newest: Option<Round>,
    drain: Option<Signed<Drain>>,
    /// The last round that it missed through a mishap. Its tallies leave out no rounds but that one's
    /// aftermath, so it knows whenever a neighbour's may be ahead.
    missed: Option<(Round, Ground)>,
    /// The newest round for which a mate has shown a dispute.
    shown: Option<Round>,
    /// The epoch of the last dispute among the five, until the next begins.
    disputed: Option<Epoch>,
}

impl Company {
    fn start_afresh(&mut self) {
        (self.tallies, self.turn) = Default::default();
    }
}

impl Blame {
    pub fn read_pipeline(&mut self, event: pipeline::Event, scene: Scene, cx: &mut Cx) {
        match event {
            pipeline::Event::Late(batch, with) => {
                let with = scene.place.relay(with);
                self.late_rounds.insert((cx.round, with));
                self.spells.stand(batch, with, cx.io.now.awake);
                self.note_trouble(with, cx);
            }
            pipeline::Event::Void(batch) => self.spells.void(&batch),
            pipeline::Event::Named(by) => self.note_trouble(scene.place.relay(by), cx),
            pipeline::Event::Slow(round) if self.company.relays == scene.place.ids() => {
                self.company.rounds.note_slow(cx.round);
                self.vitals.note_slow(cx.round);
                self.note_slow(round);
            }
            pipeline::Event::CameSlowly => self.vitals.note_slow(cx.round),
            pipeline::Event::Lost(batch, loss) => self.note_loss(batch, loss, scene, cx),
            _ => {}
        }
    }

    pub fn read_admission(&mut self, event: admission::Event, scene: Scene, cx: &mut Cx) {
        let place = scene.place;
        match event {
            _ if self.company.relays != place.ids() => {}
            admission::Event::Ungranted(round, other) => {
                self.company.rounds.note_ungranted(round, Side::of(other, place.hop));
            }
            admission::Event::Narrowed(round) => {
                self.company.rounds.note_ungranted(round, Side::After);
                self.note_slow(round);
            }
            admission::Event::Draining(drain) => self.take_drain(drain, place, cx),
            admission::Event::Posted(_) => {}
        }
    }

    /// The neighbour for whose sake this relay doesn't grant a round. Under overload links are often a
    /// little late, and closing for that only sends the same phones to other cascades. So it then lets
    /// a notice stand for a round first. If the late cargo isn't moving, it waits only until that round is about to close.
    pub fn late_with(&self, place: &Place, round: Round, is_moving: bool, cx: &Cx) -> Option<Hop> {
        let (length, left) =
            (cx.params().round(), cx.node.follower.clock().until(round + 1, cx.io.now));
        let may_wait = cx.is_overloaded() && (left > length / 8 || is_moving);
        let grace = if may_wait { length } else { Duration::ZERO };
        let by = Awake(cx.io.now.awake.0.saturating_sub(grace));
        let mut named =
            self.spells.named_by(by, place.roster.starts).filter_map(|with| place.hop_of(with));
        named.find(|hop| hop.index().abs_diff(place.hop.index()) == 1)
    }

    /// The neighbour with which a link was last late, if that was from this round on.
    pub fn was_late_with(&self, since: Round) -> Option<NodeId> {
        self.troubled.filter(|(round, _)| *round >= since).map(|(_, with)| with)
    }

    /// Notes whether a cascade's pipeline is at work, and the neighbours with which a step has long been owed.
    pub fn note_waits(
        &mut self,
        place: &Place,
        is_working: bool,
        long: impl Iterator<Item = Hop>,
        cx: &Cx,
    ) {
        self.note_progress(Spent::Working(place.roster.epoch), is_working, cx);
        long.for_each(|with| self.excuses.waits.wait(place.relay(with), cx.io.now.steady));
    }

    pub fn note_progress(&mut self, what: Spent, goes_on: bool, cx: &Cx) {
        self.excuses.waits.follow(what, goes_on, cx);
    }

    /// One of its own links is late with a batch, or has lost it.
    fn note_trouble(&mut self, with: NodeId, cx: &Cx) {
        (self.troubled, self.last_bad) = (Some((cx.round, with)), Some(cx.round));
        self.excuses.waits.wait(with, cx.io.now.steady);
        if let Some(ground) = self.excuses.for_lateness(with, &self.vitals, cx) {
            self.own_to(cx.round, ground);
        }
    }

    fn note_loss(&mut self, batch: BatchId, loss: Loss, scene: Scene, cx: &mut Cx) {
        let (place, [near, far]) =
            (scene.place, [loss.ends[0].min(loss.ends[1]), loss.ends[0].max(loss.ends[1])]);
        let (side, is_company) = (Side::of(far, place.hop), self.company.relays == place.ids());
        let is_lapse = loss.cause == Cause::Lapse;
        if is_lapse || side == Side::Before {
            // The entry may have had none of the answers since.
            self.neglect.forget(batch.round - 1..=cx.round);
        }
        if is_lapse && is_company {
            // It is charged to its signer.
            self.company.rounds.note_lapse(batch.round);
        }
        if is_lapse || scene.is_convicted {
            return;
        }
        let other = [(near, far), (far, near)].into_iter().find(|(own, _)| *own == place.hop);
        if loss.cause == Cause::Inherited {
            self.spells.void(&batch);
        } else if let Some((_, other)) = other {
            // A refusal shuts the link as a notice does.
            self.spells.stand(batch, place.relay(other), cx.io.now.awake);
            self.spells.lose(batch, cx.round);
            self.note_trouble(place.relay(other), cx);
            if let Some(ground) = self.excuses.for_lateness(place.relay(other), &self.vitals, cx) {
                self.befall(cx.round, ground);
            } else if !self.is_own_doing(batch.round) && !self.vitals.is_unsure() {
                return self.dispute(place, other, Failure::Batch(batch.round.min(cx.round)), cx);
            }
        }
        if is_company {
            let is_held = cx.page(&batch).receipt.is_some();
            let side = self.company.rounds.side_of_loss(batch.round, side, is_held);
            self.count(batch.round, side, Trouble::Lost);
        }
    }

    fn note_slow(&mut self, round: Round) {
        if !self.excuses.takes_on(round, Trouble::Slow, &self.vitals) {
            self.count(round, Side::After, Trouble::Slow);
        }
    }

    /// Pleads a setback.
    fn befall(&mut self, round: Round, ground: Ground) {
        self.suffer(round, ground);
        self.plead();
    }

    fn suffer(&mut self, round: Round, ground: Ground) {
        self.mishap = Some((round, ground));
        self.own_to(round, ground);
    }

    fn plead(&mut self) {
        self.pleaded = self.mishap;
        self.excuses.spend();
    }

    /// Pleads a mishap that it has kept to itself, if that can have failed a link in this round.
    fn answer_for(&mut self, round: Round) {
        if self.pleaded != self.mishap && is_aftermath(self.mishap, round) {
            self.plead();
        }
    }

    /// What it held against its neighbours may have been its own doing.
    fn own_to(&mut self, round: Round, ground: Ground) {
        self.excuses.hold(round, ground);
        self.neglect.forget(Round(0)..=round);
        self.company.missed = Some((round, ground));
        self.company.start_afresh();
        self.spells.start_afresh();
    }

    fn is_own_doing(&self, round: Round) -> bool {
        is_aftermath(self.mishap, round) || self.vitals.doubted(round..=round + 1)
    }

    fn count(&mut self, round: Round, side: Side, trouble: Trouble) {
        self.last_bad = self.last_bad.max(Some(round).filter(|_| trouble == Trouble::Lost));
        // Every hop must leave out the same rounds, or a further one's tally could fill first.
        if !is_aftermath(self.company.missed, round) && !self.vitals.was_deaf(round) {
            self.company.tallies[side as usize].add(round, trouble);
        }
    }

    fn dispute(&mut self, place: &Place, against: Hop, failure: Failure, cx: &mut Cx) {
        if self.pleading.dispute(place, against, failure, cx) {
            self.excuses.note_own_dispute(cx.round);
            if self.company.relays == place.ids() {
                self.company.disputed = Some(place.roster.epoch);
                // The mates that it shows write these off, and its tally must not run ahead of theirs.
                self.company.rounds.write_off(cx.round);
            }
            self.company.start_afresh();
        }
    }

    /// Notes this relay's own mishaps, judges the round that is due, and gives the pings its pleas. It
    /// comes before the follower's poll, so that the first ping after a mishap has the setback.
    ///
    /// `scenes` are all of its cascades, each with its batches, and `running` is this round's.
    pub fn poll<'a, B: Iterator<Item = Sighting> + Clone>(
        &mut self,
        running: Option<Scene>,
        scenes: impl Iterator<Item = (Scene<'a>, B)> + Clone,
        cx: &mut Cx,
    ) {
        let (round, now) = (cx.round, cx.io.now);
        if round + 1 < self.round {
            // Witnesses have corrected a clock that was ahead.
            *self = Self::default();
        }
        let is_new = std::mem::replace(&mut self.round, round) != round;
        self.late_rounds.retain(|(late, _)| *late + LATE_ROUNDS_COUNTED > round);
        // A neighbour that has since died or been rested shows nothing of what the present links carry.
        let is_mate = |with: &NodeId| running.is_some_and(|one| one.place.has(*with));
        let late = self.late_rounds.iter().filter(|(_, with)| is_mate(with));
        let late = BTreeSet::from_iter(late.map(|(round, _)| round)).len();
        cx.node.room.late_rounds = if cx.is_overloaded() { late } else { 0 };
        let is_at_stake = self.last_bad.is_some_and(|last| last + Tally::ROUNDS > round);
        self.vitals.mind_cuts(running.is_some() && is_at_stake, &mut cx.node.follower, now);
        let seen = self.vitals.take(&cx.node.follower, now);
        let is_free = self.vitals.slept_lately(round) <= cx.params().round() * LONG_ROUNDS;
        match seen.or(cx.node.disk_failed.then_some(Ground::Disk)) {
            // One such spell fails no link, and a setback would answer for 32 rounds of others' faults.
            Some(Ground::Paused) if is_free => self.suffer(round, Ground::Paused),
            Some(mishap) => self.befall(round, mishap),
            None => {}
        }
        // Witnesses that restart meanwhile can't say afterwards that they missed it.
        let is_cut_off = self.vitals.is_unsure()
            && scenes.clone().any(|(one, _)| self.lacks_mates(one.place, running, cx));
        self.excuses.poll(&self.vitals, is_cut_off, cx);
        self.mind_spells(scenes.clone().map(|(scene, _)| scene), cx);
        if is_new {
            scenes.clone().for_each(|(scene, _)| self.pleading.repeat(scene.place, cx));
        }
        if let Some(running) = running {
            let same = scenes.filter(|(one, _)| one.place.ids() == running.place.ids());
            self.mind_company(running, same.flat_map(|(_, batches)| batches), cx);
            if is_new {
                self.judge(running, cx);
            }
            self.take_turn(running.place, cx);
        }
        if is_new {
            self.vitals.forget_old(&cx.node.follower, round);
            self.excuses.forget_old(round);
        }
        let points = self.company.tallies.iter().map(Tally::points).max().unwrap_or(0);
        let is_entry = running.is_some_and(|one| one.place.hop == Hop::ENTRY);
        self.excuses.mind_exposure((points, self.company.missed), is_entry, &self.vitals, cx);
        if let Some(ground) = self.excuses.answer(&self.vitals, cx) {
            self.befall(round, ground);
        }
        let has_pleaded =
            self.pleaded.is_some_and(|(last, _)| round <= last + Schedule::HOLD_ROUNDS)
                && self.pleaded == self.mishap;
        let is_unsure = self.vitals.is_unsure() || self.excuses.may_plead(round) && !has_pleaded;
        self.pleading.plead(self.pleaded, is_unsure, cx);
    }

    /// Mates speak in every round while their cascade runs, or has a batch that is late.
    fn lacks_mates(&self, place: &Place, running: Option<Scene>, cx: &Cx) -> bool {
        let is_live = running.is_some_and(|one| one.place.roster.epoch == place.roster.epoch)
            || self.spells.standing().any(|(batch, _)| place.carries(&batch));
        is_live && place.mates().filter(|mate| !cx.is_unheard(*mate)).count() <= 1
    }

    fn mind_spells<'a>(&mut self, scenes: impl Iterator<Item = Scene<'a>> + Clone, cx: &mut Cx) {
        let own = self
            .spells
            .standing()
            .find_map(|(_, with)| self.excuses.for_lateness(with, &self.vitals, cx));
        own.into_iter().for_each(|ground| self.own_to(cx.round, ground));
        let scene = |batch: &BatchId| scenes.clone().find(|one| one.place.carries(batch));
        // A crowd makes sound links late. One that stays so still fills the tally, or loses a batch.
        let counts = |batch: &BatchId| {
            !cx.is_crowded()
                && !is_aftermath(self.mishap, batch.round)
                && !self.vitals.doubted(batch.round..=batch.round + 2)
                && scene(batch).is_some_and(|one| !one.is_convicted)
        };
        for (batch, with) in
            self.spells.poll((cx.round, cx.params().round()), cx.io.now.awake, counts)
        {
            if let Some((place, with)) =
                scene(&batch).and_then(|one| Some((one.place, one.place.hop_of(with)?)))
            {
                self.dispute(place, with, Failure::Batch(batch.round.min(cx.round)), cx);
            }
        }
    }

    fn mind_company(
        &mut self,
        running: Scene,
        batches: impl Iterator<Item = Sighting> + Clone,
        cx: &mut Cx,
    ) {
        let (place, round) = (running.place, cx.round);
        let sightings =
            batches.clone().filter(|one| !one.is_lost && one.batch.epoch == place.roster.epoch);
        self.mind_entry(place, sightings, cx);
        if self.company.relays != place.ids() {
            let missed =
                self.mishap.filter(|(at, ground)| *at + ground.reach() >= place.roster.starts);
            self.company = Company { relays: place.ids(), missed, ..Company::default() };
        }
        let company = &mut self.company;
        if company.disputed.take_if(|epoch| *epoch < place.roster.epoch).is_some() {
            // That dispute stands for its whole epoch. A second would find the plea for it spent.
            company.rounds.write_off(place.roster.starts);
            company.start_afresh();
        }
        company.newest = company.newest.max(batches.clone().map(|one| one.batch.round).max());
        company.rounds.follow(batches, round);
        if !place.has_key(cx) {
            self.befall(round, Ground::Disk);
        } else if self.has_forgotten(place, cx)
            && (place.hop == Hop::ENTRY || self.pleaded.is_none())
        {
            self.befall(round, Ground::Restarted);
        }
    }

    /// Until a batch comes, a relay that has restarted may have forgotten why there is none.
    fn has_forgotten(&self, place: &Place, cx: &Cx) -> bool {
        cx.node.began_before_start(place.roster.starts) && self.company.newest.is_none()
    }

    /// Once a round.
    fn judge(&mut self, running: Scene, cx: &mut Cx) {
        let (place, round, has_forgotten) =
            (running.place, cx.round, self.has_forgotten(running.place, cx));
        let company = &mut self.company;
        let (epoch, newest) = (place.roster.epoch, company.newest);
        company
            .drain
            .take_if(|one| one.body.batch.epoch < epoch || Some(one.body.batch.round) <= newest);
        company.tallies.iter_mut().for_each(|tally| tally.forget_old(round));
        let drain = company.drain.clone();
        let is_excused = has_forgotten || drain.is_some() || running.is_convicted;
        if let Some((lost, side)) =
            company.rounds.judge((place.roster.starts, place.hop), round, is_excused)
            && !self.excuses.takes_on(lost, Trouble::Lost, &self.vitals)
        {
            self.count(lost, side, Trouble::Lost);
        }
        let [before, after] = &mut self.company.tallies;
        let at = place.hop.index();
        let before = place.hop.previous().map(|hop| (hop, at - 1, before));
        let after = place.hop.next().map(|hop| (hop, HOPS - 2 - at, after));
        for (against, beyond, tally) in before.into_iter().chain(after) {
            // Hops that shared a mishap are free to dispute in the same round, and the nearest must be first.
            let then = cx.io.now.steady + place.roster.params.round() / 4 * beyond as u32;
            if tally.is_due(beyond, round) {
                self.company.turn = Some((against, then));
            }
        }
        // The other hops would otherwise hold the missing batches against their neighbours.
        if let Some(drain) = drain {
            place.tell_mates(&Message::Drain(Box::new(drain)), cx);
        }
    }

    fn take_turn(&mut self, place: &Place, cx: &mut Cx) {
        match self.company.turn {
            Some((_, then)) if then > cx.io.now.steady => cx.node.follower.ping_by(then),
            Some((against, _)) => {
                self.company.turn = None;
                // A setback answers only for the epoch that it troubled, and a tally may fill in the next.
                let last = self.company.tallies[Side::of(against, place.hop) as usize].newest();
                let past = last.filter(|last| *last < place.roster.starts).and_then(|last| {
                    Some((Place::of(cx.node.follower.running(last), cx.node.signer.id())?, last))
                });
                match past.filter(|(then, _)| then.ids() == place.ids()) {
                    Some((then, last)) => self.dispute(&then, against, Failure::Rounds(last), cx),
                    None => self.dispute(place, against, Failure::Rounds(cx.round), cx),
                }
            }
            None => {}
        }
    }

    /// The second hop's watch on what its entry does with phones.
    fn mind_entry(&mut self, place: &Place, batches: impl Iterator<Item = Sighting>, cx: &mut Cx) {
        let (round, now, Self { neglect, company, vitals, .. }) = (cx.round, cx.io.now, &mut *self);
        let (entry, params) = (place.relay(Hop::ENTRY), &place.roster.params);
        if place.hop.previous() != Some(Hop::ENTRY) {
            return;
        }
        if neglect.entry != entry {
            *neglect = Neglect::of(entry);
        }
        // What the entry offers is its own word. This hop would offer about as much as an honest one.
        let (room, seats) = (cx.node.room.packets(params), place.roster.seats.len());
        let has_room = |round, packets, spent: &SpentCredit| {
            2 * packets < room
                && company.rounds.was_clear(round)
                && spent.seats_past(usual_room(params) / seats / 4)
                    <= place.roster.thresholds().liars
        };
        neglect.follow(batches, has_room, (params, round, now.steady));
        if vitals.was_swamped(round) || vitals.is_unsure() {
            neglect.forget(round - AFTERMATH_ROUNDS..=round + 1);
        }
        let is_found = neglect.is_found(&cx.node.follower, now);
        neglect.next_look(now.steady).into_iter().for_each(|then| cx.node.follower.ping_by(then));
        if is_found {
            neglect.forget(Round(0)..=round);
            self.dispute(place, Hop::ENTRY, Failure::Rounds(round), cx);
        }
    }

    pub fn hear_pong(&mut self, witness: NodeId, pong: &Pong) {
        self.vitals.hear(witness, pong);
    }

    /// A gateway has told the second hop that so many `packets` have used up its credit.
    pub fn note_spent_credit(&mut self, from: Sender, (round, packets): (Round, u32), now: Round) {
        if round.0.abs_diff(now.0) <= 1 {
            self.neglect.note_spent_credit(from, round, packets);
        }
    }

    /// A mate has asked for something that it is owed.
    pub fn note_question(&mut self, from: NodeId, now: Round) {
        if from == self.neglect.entry {
            self.neglect.note_question(now);
        }
    }

    /// A mate's dispute will break the cascade up, so this hop has no need of one. It goes to the
    /// witnesses, so that showing one is as binding as sending it.
    pub fn take_dispute(
        &mut self,
        from: NodeId,
        shown: Signed<Dispute>,
        place: &Place,
        cx: &mut Cx,
    ) {
        let (company, Dispute { batch, hop, against }) = (&self.company, shown.body.clone());
        let (round, is_since) =
            (batch.round, |rounds| (cx.round - rounds..=cx.round + 1).contains(&batch.round));
        let is_news = company.relays == place.ids()
            && company.shown < Some(round)
            && is_since(Schedule::HOLD_ROUNDS);
        let is_charge = against == place.hop
            && self.excuses.is_new_charge(shown.signer, round)
            && is_since(Schedule::RECENT_ROUNDS);
        if !(is_news || is_charge) || !place.has(from) || !shown.body.is_between_neighbours() {
            return;
        }
        if place.roster.check(&shown).is_err() {
            cx.node.totals.bad_messages += 1;
            return;
        }
        if is_charge {
            // A plea would now let a neighbour go that it has itself disputed, or already rests with.
            let is_decided = self.pleading.has_disputed(place, hop)
                || matches!(cx.node.follower.standing(cx.io.now), Standing::Resting { .. });
            self.excuses.take_charge(shown.signer, round, !is_decided, cx);
            if !is_decided {
                self.answer_for(round);
            }
        }
        if !is_news {
            return;
        }
        let company = &mut self.company;
        (company.shown, company.disputed) = (Some(round), Some(batch.epoch));
        company.rounds.write_off(cx.round);
        company.start_afresh();
        show(place, &shown, Some(from), cx);
        cx.node.follower.tell_witnesses(&Message::Dispute(Box::new(shown)), cx.io);
    }

    /// Takes a drain, which explains why no batches come. A hop that is excused by one tells the
    /// witnesses, since a drain is charged.
    pub fn take_drain(&mut self, drain: Signed<Drain>, place: &Place, cx: &mut Cx) {
        let (company, batch) = (&mut self.company, drain.body.batch);
        let held =
            company.drain.as_ref().map(|held| (held.body.batch.epoch, held.body.batch.round));
        let is_news = company.relays == place.ids()
            && batch.round <= place.roster.starts.max(cx.round + Schedule::DRAIN_ROUNDS + 1)
            && Some((batch.epoch, batch.round)) > held
            && Some(batch.round) > company.newest
            && place.roster.check(&drain).is_ok();
        if is_news {
            cx.node.follower.tell_witnesses(&Message::Drain(Box::new(drain.clone())), cx.io);
            company.drain = Some(drain);
        }
    }

    pub fn excuse(&self) -> Option<Ground> {
        self.excuses.held()
    }

    pub fn plea(&self) -> Option<Plea> {
        self.pleading.plea()
    }

    /// The drain that it takes to be why no batches come.
    pub fn drain(&self) -> Option<&Signed<Drain>> {
        self.company.drain.as_ref()
    }
}

/// Whether a mishap may be what troubles a batch of this round.
fn is_aftermath(mishap: Option<(Round, Ground)>, round: Round) -> bool {
    mishap.is_some_and(|(last, _)| round <= last + AFTERMATH_ROUNDS)
}
