//! Which rounds a cascade takes: each hop's grants and drain, the entry's placards, and at the entry
//! the packets that it gathers. See "Grants" in `docs/spec/rounds.md`, and `docs/spec/gateways.md`.
//!
//! Invariant: a round opens only with a grant from all five, so a hop that is dead, leaving, or
//! knows of a lie closes its cascade by saying nothing.

mod board;
mod entry;
mod grants;
mod parts;
mod rounds;

use lanternwire_machine::{Duration, NodeId, Steady};
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{
    BatchId, Drain, Grant, Hop, Placard, Requests, Round, Says, Schedule, Signed, Step,
};

use self::board::Board;
use self::entry::Entry;
pub use self::entry::{Ending, Sender};
use self::grants::{Grants, is_narrow};
pub use self::parts::LaneLoad;
pub use self::rounds::Closing;
use crate::node::{Cx, Place};
use crate::signal::Body;

pub struct Admission {
    place: Place,
    /// The first round that belongs to the next epoch, once that is known.
    ends: Option<Round>,
    grants: Grants,
    /// When it last sent a grant of its own.
    granted: Steady,
    /// The last round for which it has looked whether the later hops granted in time.
    looked: Round,
    board: Board,
    drain: Option<Signed<Drain>>,
    entry: Option<Box<Entry>>,
    events: Vec<Event>,
}

/// What admission tells the rest of the relay.
pub enum Event {
    /// The entry has posted a placard.
    Posted(Placard),
    /// A round may stay closed, for want of a grant from this hop or from one past it.
    Ungranted(Round, Hop),
    /// A later hop has granted under half of the usual room.
    Narrowed(Round),
    /// This relay has signed a drain.
    Draining(Signed<Drain>),
}

/// What the rest of the relay allows.
#[derive(Clone, Copy)]
pub struct Leave {
    /// One of the five is convicted.
    pub is_convicted: bool,
    /// The neighbour with which a notice of this relay's stands, if that closes this round and the next.
    pub late_with: [Option<Hop>; 2],
}

impl Leave {
    fn late_with(&self, round: Round, cx: &Cx) -> Option<Hop> {
        self.late_with[usize::from(round > cx.round)]
    }
}

impl Admission {
    pub fn new(place: Place, cx: &mut Cx) -> Self {
        let first = place.roster.starts.max(cx.round);
        Self {
            ends: None,
            grants: Grants::default(),
            granted: Steady::default(),
            looked: first - 1,
            board: Board::default(),
            drain: None,
            entry: (place.hop == Hop::ENTRY).then(|| Box::new(Entry::new(first))),
            events: Vec::new(),
            place,
        }
    }

    pub fn take_events(&mut self) -> Vec<Event> {
        std::mem::take(&mut self.events)
    }

    pub fn ends(&self) -> Option<Round> {
        self.ends
    }

    pub fn runs(&self, round: Round) -> bool {
        round >= self.place.roster.starts && self.ends.is_none_or(|ends| round < ends)
    }

    /// Learns when the next epoch starts. An entry that hears late still closes the batch that it
    /// has begun.
    pub fn end_at(&mut self, starts: Round, cx: &Cx) {
        let begun = self.entry.as_ref().map(|entry| entry.begun().min(cx.round + 1));
        let ends = starts.max(begun.unwrap_or_default());
        self.ends = Some(self.ends.map_or(ends, |known| known.min(ends)));
    }

    /// Forgets what it has noted of rounds to come. A clock steps back when witnesses first correct
    /// a wall clock that was ahead.
    pub fn step_back(&mut self, cx: &mut Cx) {
        *self =
            Self { ends: self.ends, drain: self.drain.take(), ..Self::new(self.place.clone(), cx) };
    }

    /// Takes a grant from a mate, and passes it on. Every hop before its signer must come to hold
    /// what the entry does, and every hop must learn of less room, or it would hold the round
    /// against the wrong side.
    pub fn take_grant(&mut self, from: NodeId, grant: Signed<Grant>, cx: &mut Cx) {
        let (Grant { batch, hop, room }, params) = (grant.body, self.place.roster.params);
        let placard = self.board.placard(batch.round).filter(|_| self.entry.is_some() && room > 0);
        if let Some(placard) = placard.filter(|_| from == grant.signer) {
            // It goes on sending that until it has the placard.
            cx.signal(from, batch, Body::Placard(Box::new(placard.clone())));
        }
        // Without witnesses a clock may be wrong. An entry that is far behind would be late with every batch.
        let time = cx.node.follower.clock().time(cx.io.now) + params.round() * 5 / 8;
        let is_early = self.entry.is_some() && room > 0 && time < params.rounds(batch.round.0);
        if is_early || !self.grants.wants(&grant.body, &params) || !self.note_grant(&grant, cx) {
            return;
        }
        let next = self.place.next().filter(|_| is_narrow(&grant.body, &params));
        let previous = match hop > self.place.hop {
            true => self.place.previous(),
            // The second hop's grant has no other way round a broken path.
            false => self.place.beyond(hop).filter(|_| hop.previous() == Some(Hop::ENTRY)),
        };
        for to in previous.into_iter().chain(next).filter(|to| ![from, grant.signer].contains(to)) {
            cx.signal(to, batch, Body::Grant(Box::new(grant.clone())));
        }
        match room {
            _ if hop <= self.place.hop => {}
            0 => self.events.push(Event::Ungranted(batch.round, hop)),
            _ if is_narrow(&grant.body, &params) => self.events.push(Event::Narrowed(batch.round)),
            _ => {}
        }
    }

    /// Returns whether it was timely and true.
    fn note_grant(&mut self, grant: &Signed<Grant>, cx: &mut Cx) -> bool {
        let round = grant.body.batch.round;
        let is_near = round <= cx.round + 2 && cx.round <= Schedule::last_held(round);
        if !is_near {
            return false;
        }
        let is_true =
            self.place.carries(&grant.body.batch) && self.place.roster.check(grant).is_ok();
        match is_true {
            true => self.grants.note(grant.clone()),
            false => cx.node.totals.bad_messages += 1,
        }
        is_true
    }

    /// The grants that let a batch pass, if it has them all with those that the batch brought.
    pub fn vouchers(
        &mut self,
        round: Round,
        brought: &[Signed<Grant>],
        cx: &mut Cx,
    ) -> Option<Vec<Signed<Grant>>> {
        for grant in brought.iter().filter(|one| one.body.batch.round == round) {
            if self.grants.is_wider(&grant.body) {
                self.note_grant(grant, cx);
            }
        }
        self.grants.vouchers(round)
    }

    /// A relay that has died can't take its grants back, so the hop before it takes back its own.
    pub fn note_gone(&mut self, peer: NodeId, cx: &mut Cx) {
        let hop = self.place.hop;
        let Some(next) = hop.next().filter(|next| self.place.relay(*next) == peer) else { return };
        for round in [cx.round, cx.round + 1] {
            if self.runs(round) && self.grants.room(round, [hop, next].into_iter()).is_some() {
                self.send_grant(round, 0, cx);
                self.events.push(Event::Ungranted(round, next));
            }
        }
    }

    pub fn take_placard(&mut self, placard: Signed<Placard>, cx: &mut Cx) {
        let batch = placard.body.batch;
        let near = cx.round - Schedule::RECENT_ROUNDS..=cx.round + 2;
        if !self.place.carries(&batch)
            || !near.contains(&batch.round)
            || !self.board.wants(&placard.body)
        {
            return;
        }
        if self.place.roster.check(&placard).is_err() {
            cx.node.totals.bad_messages += 1;
            return;
        }
        self.events.push(Event::Posted(placard.body));
        self.board.post(placard);
    }

    pub fn give_credit(&mut self, to: Sender, round: Round, cx: &mut Cx) {
        if let Some((entry, posted)) = self.entry.as_mut().zip(self.board.placard(round)) {
            entry.give_credit(to, posted, cx);
        }
    }

    pub fn take_requests(&mut self, from: Sender, first: BatchId, requests: Requests, cx: &mut Cx) {
        if let Some(entry) = &mut self.entry {
            entry.take_requests(from, first, requests, cx);
        }
    }

    /// When an entry next looks at what gateways have sent.
    pub fn next_step(&self) -> Option<Steady> {
        self.entry.as_ref().map(|entry| entry.next_step)
    }

    /// Tells a batch's phones how it has ended, if this is its entry.
    pub fn tell_phones(&mut self, batch: BatchId, ending: Ending, cx: &mut Cx) {
        if let Some(entry) = &mut self.entry {
            entry.end(batch, ending, cx);
        }
    }

    /// Tells gateways that their batches are moving, if this is their entry.
    pub fn tell_gateways(&mut self, has_step: impl Fn(&BatchId, Step) -> bool, cx: &mut Cx) {
        if let Some(entry) = &mut self.entry {
            entry.follow(has_step, cx);
        }
    }

    /// What the entry has said of a round.
    pub fn says(&self, round: Round) -> Option<Says> {
        self.board.placard(round).map(|placard| placard.body.says)
    }

    /// The first hop whose grant a round lacks.
    pub fn lacks(&self, round: Round) -> Option<Hop> {
        let mut heard = Hop::all().skip(usize::from(self.entry.is_none()));
        heard.find(|hop| self.grants.room(round, [*hop].into_iter()).is_none())
    }

    pub fn drain(&self) -> Option<&Signed<Drain>> {
        self.drain.as_ref()
    }

    /// Announces that this relay takes no round from `from` on, unless it has already.
    pub fn begin_drain(&mut self, from: Round, cx: &mut Cx) {
        if self.drain.is_none() {
            let drain = self.sign_drain(from, cx);
            self.place.announce(&Message::Drain(Box::new(drain.clone())), cx);
            self.events.push(Event::Draining(drain.clone()));
            self.drain = Some(drain);
        }
    }

    pub fn sign_drain(&self, from: Round, cx: &Cx) -> Signed<Drain> {
        cx.node.signer.sign(Drain { batch: self.place.batch(from), hop: self.place.hop })
    }

    /// Whether it has drained, and no batch that it granted room for can still be on its way unseen.
    pub fn is_drained(&self, now: Round, is_seen: impl Fn(&BatchId) -> bool) -> bool {
        let Some(drain) = &self.drain else { return false };
        let (starts, hop) = (self.place.roster.starts, self.place.hop);
        let stops = self.ends.into_iter().fold(drain.body.batch.round, Round::min);
        let may_come = |round: Round| {
            let parts = self.board.parts(round).unwrap_or(1);
            self.entry.is_none()
                && self.grants.grant(round, hop).is_some()
                && now < Schedule::limit(round, Step::receipt_of(hop))
                && !(0..parts).all(|part| is_seen(&self.place.part(round, part)))
        };
        let mut granted = ((now - Schedule::HOLD_ROUNDS).0..=stops.0).map(Round);
        (now > stops || now + 1 < starts && stops == starts) && !granted.any(may_come)
    }

    /// Once a round.
    pub fn renew(&mut self, cx: &mut Cx) {
        self.count_last_round(cx);
        self.board.tidy(cx.round);
        self.grants.forget_old(cx.round);
        self.entry.iter_mut().for_each(|entry| entry.renew(cx));
    }

    /// Gives and takes back this relay's own grants.
    pub fn poll(&mut self, leave: Leave, cx: &mut Cx) -> Duration {
        if cx.node.draining {
            self.begin_drain(self.place.roster.starts.max(cx.round + cx.node.drain_rounds), cx);
        } else {
            self.drain.take_if(|_| self.place.has_key(cx));
        }
        let waits = [cx.round, cx.round + 1].map(|round| self.mind_grant(round, leave, cx));
        waits[0].min(waits[1]).min(self.mind_later_hops(leave, cx))
    }

    fn is_willing(&self, round: Round, leave: Leave, cx: &Cx) -> bool {
        !leave.is_convicted
            && leave.late_with(round, cx).is_none()
            && self.place.has_key(cx)
            && !cx.node.disk_failed
            && !cx.node.began_before_start(round)
            && self.drain.as_ref().is_none_or(|drain| round < drain.body.batch.round)
    }

    fn mind_grant(&mut self, round: Round, leave: Leave, cx: &mut Cx) -> Duration {
        let (params, hop) = (self.place.roster.params, self.place.hop);
        let held = self.grants.grant(round, hop).cloned();
        if self.grants.is_withdrawn(round, hop) || round < self.place.roster.starts {
            return Duration::MAX;
        } else if !self.is_willing(round, leave, cx) {
            // An earlier run may have granted it.
            if held.is_some() || cx.node.began_before_start(round - 1) && self.runs(round) {
                self.send_grant(round, 0, cx);
                self.events
                    .extend(leave.late_with(round, cx).map(|with| Event::Ungranted(round, with)));
            }
            return Duration::MAX;
        }
        let (schedule, now) = (params.schedule(), cx.io.now);
        let time = cx.node.follower.clock().time(now);
        let due = (params.rounds(round.0 - 1) + schedule.granting()).saturating_sub(time);
        let due = due.max(
            held.as_ref()
                .map_or(Duration::ZERO, |_| (self.granted + schedule.nudge()) - now.steady),
        );
        let is_decided = time >= params.rounds(round.0) + schedule.slots().start;
        if is_decided || !self.runs(round) || held.is_some() && self.board.placard(round).is_some()
        {
            return Duration::MAX;
        } else if !due.is_zero() {
            return due;
        }
        let fresh = cx.node.room.grant(self.place.neighbours(), &params) as u32;
        let room = held.map_or(fresh, |held| held.body.room);
        self.send_grant(round, room, cx);
        schedule.nudge()
    }

    /// The entry's own grant stays with it: its placard says the same.
    fn send_grant(&mut self, round: Round, room: u32, cx: &mut Cx) {
        let (batch, hop) = (self.place.batch(round), self.place.hop);
        let grant = cx.node.signer.sign(Grant { batch, hop, room });
        for mate in self.place.mates().filter(|_| self.entry.is_none()) {
            cx.signal(mate, batch, Body::Grant(Box::new(grant.clone())));
        }
        self.grants.note(grant);
        self.granted = cx.io.now.steady;
    }

    /// Looks whether the hops after this one have granted a round in time for the entry. Each hop
    /// looks a little earlier than the one before, so that what it had in time is in time there too.
    fn mind_later_hops(&mut self, leave: Leave, cx: &Cx) -> Duration {
        let (params, hop) = (self.place.roster.params, self.place.hop);
        let round = (self.looked + 1).max(cx.round);
        let due = params.rounds(round.0) + params.schedule().slots().start;
        let due = due.saturating_sub(params.schedule().passing() * hop.index() as u32);
        let wait = due.saturating_sub(cx.node.follower.clock().time(cx.io.now));
        if wait.is_zero() {
            self.looked = round;
            let later = hop
                .next()
                .filter(|_| self.grants.room(round, Hop::all().skip(hop.index() + 1)).is_none());
            let with = later.or(leave.late_with(round, cx)).filter(|_| self.runs(round));
            self.events.extend(with.map(|with| Event::Ungranted(round, with)));
        }
        wait
    }
}
