//! A door: where a lane's phones reach whichever cascade takes their packets. Every relay is one,
//! placed or not. See `docs/spec/doors.md`.
//!
//! A door shares out its places, passes packets to the entry, and hands back what the entry
//! says without reading it. It acknowledges nothing and is blamed for nothing. The entry never
//! learns a caller's address from it.

mod counter;

use std::collections::{BTreeMap, BTreeSet};

use lanternwire_machine::{Duration, FairQueue, NodeId, Origin, RequestId, Steady};
use lanternwire_protocol::wire::{Decline, Request, Response};
use lanternwire_protocol::{
    BatchId, Epoch, Group, Hop, Order, Ride, Roster, Round, Schedule, Step, codec,
};

use self::counter::Counter;
pub use self::counter::{first_timers_room, most_answers};
use crate::node::Cx;
use crate::room::{one_lanes_room, usual_room};
use crate::routes::{batches_of, doors_of, lanes_of};
use crate::signal::{Body, Requests, Signal};

/// The calls that it holds until it can invite them.
const MOST_HELD: usize = 4096;

/// A public request's sender.
#[derive(Clone, Copy)]
pub struct Caller {
    pub request: RequestId,
    pub origin: Origin,
    pub crowded: bool,
}

#[derive(Default)]
pub struct Door {
    /// Its part in the rounds that phones may ask for.
    duties: BTreeMap<Round, Duty>,
    /// By the first batch of an entry's round.
    counters: BTreeMap<BatchId, Counter>,
    held: Held,
    /// When it may next pass on what has gathered, and when it next asks for the terms that it lacks.
    next_step: Steady,
    next_knock: Steady,
    round: Round,
    /// The phones that it has turned away in this round.
    refused: u64,
    is_crowded: bool,
}

/// Hellos that wait for terms. When it is full, the address with the most gives way.
struct Held(FairQueue<Origin, (Caller, Hello)>);

impl Default for Held {
    fn default() -> Self {
        Self(FairQueue::new(MOST_HELD, MOST_HELD))
    }
}

#[derive(Clone, Copy)]
struct Hello {
    epoch: Epoch,
    round: Round,
    group: Group,
    is_waking: bool,
    ride: Option<Ride>,
}

struct Duty {
    roster: Roster,
    lanes: BTreeSet<u16>,
    /// `None` in an epoch with no cascades.
    order: Option<Order>,
}

impl Door {
    /// Takes a `Hello`, a `Submit` or a `Collect`. Gives back any other request, and a hello from a
    /// phone whose directory is too old to name its doors.
    pub fn take(&mut self, caller: Caller, request: Request, cx: &mut Cx) -> Option<Request> {
        let result = match request {
            Request::Hello { epoch, round, group, is_waking, ride } => {
                let (hello, is_near) =
                    (Hello { epoch, round, group, is_waking, ride }, Self::is_near(round, cx));
                if is_near && !self.duty(round, cx).lanes.contains(&group.lane) {
                    return Some(request);
                }
                cx.io.keep(caller.request);
                self.greet(caller, hello, cx).and_then(|is_done| match is_done {
                    true => Ok(()),
                    false => self.hold(caller, hello, cx),
                })
            }
            Request::Submit { batch, handling, packet } => {
                cx.io.keep(caller.request);
                match handling.guess {
                    Some(parts) if !self.admit_guess(caller, batch, parts, cx) => {
                        Err(Decline::AskFirst)
                    }
                    _ => self.counter(&batch).and_then(|counter| {
                        counter.submit(caller.request, (batch, handling), &packet, cx)
                    }),
                }
            }
            Request::Collect { .. } if caller.crowded => Err(Decline::Busy),
            Request::Collect { batch, packet } => {
                self.counter(&batch).and_then(|counter| counter.collect(caller, batch, packet, cx))
            }
            other => return Some(other),
        };
        result.unwrap_or_else(|why| cx.decline(caller.request, why));
        None
    }

    /// Whether a packet could still make this round, and a phone on a slow path might ask already.
    fn is_near(round: Round, cx: &Cx) -> bool {
        let (clock, step) = (cx.node.follower.clock(), cx.params().schedule().step());
        round <= cx.round + Schedule::EARLY_ROUNDS && clock.until(round + 1, cx.io.now) > step
    }

    fn duty(&mut self, round: Round, cx: &Cx) -> &Duty {
        let (follower, me) = (&cx.node.follower, cx.node.signer.id());
        let roster = follower.running(round);
        if self.duties.get(&round).is_none_or(|duty| duty.roster.epoch != roster.epoch) {
            let (lanes, order) = (lanes_of(me, round, follower), Order::new(roster, round));
            self.duties.insert(round, Duty { roster: roster.clone(), lanes, order });
        }
        &self.duties[&round]
    }

    fn counter(&mut self, batch: &BatchId) -> Result<&mut Counter, Decline> {
        self.counters.get_mut(&batch.first()).ok_or(Decline::Unknown)
    }

    /// Invites a phone or turns it away. Returns false if it can't tell yet where the packet would go.
    fn greet(&mut self, caller: Caller, hello: Hello, cx: &mut Cx) -> Result<bool, Decline> {
        if !Self::is_near(hello.round, cx) {
            return Err(Decline::WrongRound);
        }
        let duty = self.duty(hello.round, cx);
        let order = duty.order.as_ref().filter(|_| !cx.node.draining).ok_or(Decline::Closed)?;
        if hello.epoch > duty.roster.epoch {
            return Err(Decline::WrongEpoch);
        }
        let news = cx.node.follower.news(cx.io.now);
        let way = |news| order.way(&duty.roster, (hello.group, hello.ride), news);
        let batch = way(news).ok_or(Decline::WrongRound)?;
        let is_listed = news.is_some_and(|news| news.lists(&batch));
        let has_moved = Some(batch) != way(None);
        let [entry, second, ..] =
            duty.roster.cascade(&batch).expect("the order is that directory's");
        let (entry, second) = (entry.id, second.id);
        // Most rounds have no rides, so their terms are asked for only when one comes.
        if hello.ride.is_some() && hello.round <= cx.round + 1 {
            let counter = self.counters.entry(batch);
            counter.or_insert_with(|| Counter::new(entry, cx.io.rng)).knock(batch, cx);
        }
        // Bulletins that move the lane come a little after the placard that closes its cascade.
        let settles = cx.params().rounds(hello.round.0) + 2 * cx.params().schedule().listing();
        let is_settled = is_listed || cx.node.follower.clock().time(cx.io.now) >= settles;
        let is_known = |one: &&mut Counter| one.is_open() || (one.has_terms() && is_settled);
        let Some(counter) = self.counters.get_mut(&batch).filter(is_known) else {
            return Ok(false);
        };
        let is_invited = counter.admit(caller, hello.ride.is_some(), cx);
        if !is_invited && counter.has_just_run_out(|| fair_share(&batch, cx), batch.round, cx) {
            cx.signal(second, batch, Body::Requests(Requests::default()));
        }
        let is_full = !is_invited && (counter.is_open() || counter.is_full());
        // A phone that meets a closed cascade calls a second door, and both calls are new.
        self.refused += u64::from(!is_invited) * if is_full { 1 } else { 2 };
        cx.node.room.refused = cx.node.room.refused.max(self.refused);
        self.is_crowded |= is_full;
        cx.node.totals.turned_away += u64::from(is_full);
        let placard = counter.shown(is_invited).ok_or(Decline::Busy)?;
        // A phone can check no placard without its directory, and a full line has no room for that.
        if let Some(update) = cx.node.follower.update(hello.epoch, hello.round, cx.io.now) {
            cx.respond(
                caller.request,
                Some(update).filter(|_| !is_full).ok_or(Decline::Busy)?,
                false,
            );
        }
        let shown = cx.shown(placard, has_moved || hello.is_waking);
        if is_invited {
            cx.invite(caller.request, shown)
        } else {
            cx.respond(caller.request, shown, true)
        }
        Ok(true)
    }

    /// Gives an uninvited upload its place, if a hello would have been invited to that very batch.
    fn admit_guess(&mut self, caller: Caller, batch: BatchId, parts: u8, cx: &mut Cx) -> bool {
        Self::is_near(batch.round, cx)
            && !cx.node.draining
            && cx.node.follower.running(batch.round).epoch == batch.epoch
            && !cx.node.follower.news(cx.io.now).is_some_and(|news| news.lists(&batch))
            && self.counter(&batch).is_ok_and(|counter| counter.admit_guess(caller, parts, cx))
    }

    /// The first response shows the phone how slow its path is, which the wait would hide.
    fn hold(&mut self, caller: Caller, hello: Hello, cx: &mut Cx) -> Result<(), Decline> {
        if caller.crowded {
            return Err(Decline::Busy);
        }
        match self.held.0.push(caller.origin, (caller, hello)) {
            Some((shed, _)) if shed.request == caller.request => return Err(Decline::Busy),
            Some((shed, _)) => cx.decline(shed.request, Decline::Busy),
            None => {}
        }
        let status = Response::Status(cx.node.follower.status(cx.io.now));
        cx.respond(caller.request, codec::encode(&status), false);
        Ok(())
    }

    fn greet_held(&mut self, cx: &mut Cx) {
        let mut held = std::mem::take(&mut self.held).0;
        while let Some((origin, (caller, hello))) = held.pop(|_| true) {
            match self.greet(caller, hello, cx) {
                Ok(true) => {}
                Ok(false) => _ = self.held.0.push(origin, (caller, hello)),
                Err(why) => cx.decline(caller.request, why),
            }
        }
    }

    /// Takes an entry's `Terms`, `Responses` or `Moved`.
    pub fn hear(&mut self, from: NodeId, Signal { batch, body }: Signal, cx: &mut Cx) {
        let Some(counter) = self.counters.get_mut(&batch).filter(|one| one.entry == from) else {
            return;
        };
        match body {
            Body::Terms(placard, share) if placard.body.batch.first() == batch => {
                let is_first = !counter.has_terms();
                counter.post(*placard, share, cx);
                if is_first {
                    self.greet_held(cx);
                }
            }
            Body::Responses(responses) => counter.hand_over(responses, cx),
            Body::Moved => counter.note_news(cx),
            _ => cx.node.totals.bad_messages += 1,
        }
    }

    /// Whether no phone is waiting for anything here.
    pub fn is_idle(&self) -> bool {
        self.counters.values().all(Counter::is_idle)
    }

    /// Whether phones and witnesses have reason to call it in this round.
    pub fn is_open(&self) -> bool {
        self.counters.iter().any(|(batch, one)| batch.round == self.round && one.is_open())
    }

    pub fn poll(&mut self, cx: &mut Cx) -> Duration {
        let (schedule, now) = (cx.params().schedule(), cx.io.now.steady);
        if std::mem::replace(&mut self.round, cx.round) != cx.round {
            self.renew(cx);
        }
        if now >= self.next_knock {
            self.next_knock = now + self.knock(cx);
            self.greet_held(cx);
        }
        // Requests come in the port's steps, so most leave in the waking that brought them.
        let is_due = now >= self.next_step;
        let mut wait = self.next_knock - now;
        for (batch, counter) in &mut self.counters {
            wait = wait.min(counter.mind_standstill(batch.round, cx));
            if counter.has_news() && (is_due || counter.has_full_signal()) {
                cx.signal(counter.entry, *batch, Body::Requests(counter.requests()));
                self.next_step = now + schedule.step() * 3 / 4;
            } else if counter.has_news() {
                wait = wait.min(self.next_step - now);
            }
        }
        wait
    }

    /// Asks each entry that its lanes use for its terms. Returns when to look again, since terms
    /// may be lost and bulletins may move a lane.
    fn knock(&mut self, cx: &mut Cx) -> Duration {
        let (params, time) = (cx.params(), cx.node.follower.clock().time(cx.io.now));
        let posted = params.rounds(cx.round.0) + params.schedule().knocking();
        for round in [cx.round, cx.round + 1].into_iter().take(1 + usize::from(time >= posted)) {
            let Duty { roster, lanes, order: Some(order) } = self.duty(round, cx) else { continue };
            for batch in batches_of(lanes, (order, roster), &mut cx.node.follower, cx.io.now) {
                let entry = cx.node.follower.running(round).relay(&batch, Hop::ENTRY);
                let entry = entry.expect("the order is that directory's").id;
                let counter = self.counters.entry(batch);
                counter.or_insert_with(|| Counter::new(entry, cx.io.rng)).knock(batch, cx);
            }
        }
        let gap = crate::next_look(cx);
        if time < posted { gap.min(posted - time) } else { gap }
    }

    fn renew(&mut self, cx: &mut Cx) {
        cx.node.room.refused = std::mem::take(&mut self.refused);
        cx.node.room.is_crowded = std::mem::take(&mut self.is_crowded);
        let now = cx.round;
        self.duties.retain(|round, _| *round >= now);
        // A clock steps back when witnesses first correct a wall clock that was ahead.
        let is_over = |round: Round| Schedule::limit(round, Step::LAST) < now || round > now + 2;
        for (_, counter) in self.counters.extract_if(.., |batch, _| is_over(batch.round)) {
            counter.give_up(cx);
        }
    }
}

/// What a door has when an entry divides the usual room equally.
fn fair_share(batch: &BatchId, cx: &Cx) -> usize {
    let (params, doors) = (cx.params(), doors_of(batch, cx.node.follower.running(batch.round)));
    one_lanes_room(usual_room(&params), &params) / doors.len().max(1)
}
