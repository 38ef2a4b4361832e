//! One try's exchange with one cascade, through its doors. See `docs/spec/doors.md`.
//!
//! A door is believed in nothing. What makes a phone leave a cascade at once is signed by the entry or
//! by witnesses, and each signature is checked once however many packets it covers. Every try ends
//! in a report.

mod answers;
mod doors;
mod waiting;

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::Arc;

use lanternwire_machine::{Bytes, CallId, Duration, Io, Steady};
use lanternwire_protocol::packet::Sent;
use lanternwire_protocol::wire::{Request, Response};
use lanternwire_protocol::{
    Acceptance, BatchId, ByRelay, HOPS, Hop, MailboxId, Offer, Placard, Return, Roster, Round,
    Schedule, Signed, Verdict, codec,
};
use rand::seq::SliceRandom as _;

use self::answers::Receipted;
pub use self::doors::Effort;
use crate::TryId;
use crate::bulletins::Consensus;
use crate::clock::Clock;
use crate::inquiry::Inquiries;
use crate::timers::Timers;
use crate::view::View;

/// The low bits of a call's id count the connections of its try.
const CALL_BITS: u32 = 6;

pub enum Report {
    /// A door has shown the entry's terms, so the packet can be built for this batch. With how long
    /// that took.
    Welcomed(TryId, Key, BatchId, Roster, Duration),
    Accepted(TryId, Arc<Sent>, Box<Acceptance>),
    /// The packet shouldn't be tried again before this, unless there is a setback.
    Promised(TryId, Steady),
    /// The packet should be tried again. The try itself may still be open.
    Setback(TryId, Setback, Option<Consensus>),
    Over(TryId, Option<(Arc<Sent>, Roster, Outcome)>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Setback {
    /// Witnesses list the cascade as closed, so the whole cohort is leaving it.
    Public,
    /// It may be that only this phone was failed, or was told so.
    Private,
    /// Doors said nothing until the round closed.
    Silent,
    /// Doors had no room.
    Busy,
    /// A door had no room, and witnesses say that few have.
    Crowded,
    /// The round closed first.
    Missed,
    /// A door showed the directory of a newer epoch.
    NewEpoch,
}

pub enum Outcome {
    Answer {
        answer: Bytes,
        failed: Vec<MailboxId>,
        /// The number of packets that the entry signed for.
        size: u32,
    },
    /// With the number of packets that the entry signed for.
    Verdict(Option<Arc<Verdict>>, u32),
}

/// Names an open try.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Key(u64);

#[derive(Default)]
pub struct Tries {
    next_key: u64,
    /// Never iterated.
    open: HashMap<Key, Try>,
    timers: Timers<(Key, Timer)>,
    /// Tries whose answer is overdue, until their batch's verdict comes.
    overdue: BTreeMap<BatchId, Vec<Key>>,
    checked: BTreeMap<(Round, BatchId), Checked>,
    pub reports: VecDeque<Report>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Timer {
    /// Whatever the try's stage is waiting for.
    Stage,
    Closed,
    Overdue,
    LastCall,
}

struct Try {
    id: TryId,
    key: Key,
    roster: Roster,
    /// Its part is known once a door has shown the terms.
    batch: BatchId,
    group: u8,
    /// In the random order in which they are asked.
    doors: [Door; HOPS],
    connections: u64,
    stage: Stage,
    /// When the stage's timer is due. Any other that was set is stale.
    due: Steady,
    offer: Option<Offer>,
    sent: Option<Arc<Sent>>,
    /// The entry's receipt and the packet's place in its input.
    accepted: Option<(Arc<Receipted>, u32)>,
    news: Option<Consensus>,
}

enum Stage {
    /// The entry has yet to show that it has the packet.
    Knocking(doors::Knocking),
    Waiting(waiting::Waiting),
}

#[derive(Clone, Copy)]
struct Door {
    hop: Hop,
    line: Line,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Line {
    Fresh,
    /// With when the hello left.
    Greeting(CallId, Steady),
    /// It waits for the packet to be built. With how long its welcome took.
    Welcomed(CallId, Duration),
    /// It has the packet, or has been asked for the answer.
    Open(CallId),
    Spent,
}

#[derive(Default)]
struct Checked {
    placards: Vec<Signed<Placard>>,
    receipt: Option<Arc<Receipted>>,
    returned: Option<Signed<Return>>,
}

impl Line {
    fn greeted(self) -> Option<Steady> {
        if let Self::Greeting(_, since) = self { Some(since) } else { None }
    }

    fn call(self) -> Option<CallId> {
        match self {
            Self::Greeting(call, _) | Self::Welcomed(call, _) | Self::Open(call) => Some(call),
            Self::Fresh | Self::Spent => None,
        }
    }
}

impl Try {
    fn relay(&self, door: usize) -> &lanternwire_protocol::RelayEntry {
        &self.roster.cascades[usize::from(self.batch.cascade)][self.doors[door].hop.index()]
    }

    fn call(&mut self, door: usize, request: &Request, io: &mut Io) -> CallId {
        self.connections = (self.connections + 1) % (1 << CALL_BITS);
        let call = CallId(self.key.0 << CALL_BITS | self.connections);
        io.call(call, self.relay(door).endpoint.public(), codec::encode(request));
        call
    }

    fn hang_up(&mut self, door: usize, line: Line, io: &mut Io) {
        std::mem::replace(&mut self.doors[door].line, line)
            .call()
            .into_iter()
            .for_each(|call| io.hang_up(call));
    }

    fn is_by_entry<T: ByRelay>(&self, statement: &Signed<T>) -> bool {
        statement.body.place() == (&self.batch, Hop::ENTRY) && self.roster.check(statement).is_ok()
    }

    fn is_listed(&self) -> bool {
        self.news.as_ref().is_some_and(|news| news.is_closed(&self.batch))
    }
}

impl Tries {
    pub fn wake(&self) -> Option<Steady> {
        self.timers.wake()
    }

    /// Greets a door of the cascade that `batch` names.
    pub fn begin(
        &mut self,
        id: TryId,
        (batch, group, effort): (BatchId, u8, Effort),
        roster: &Roster,
        clock: &Clock,
        io: &mut Io,
    ) {
        let mut hops: Vec<Hop> = Hop::all().collect();
        hops.shuffle(io.rng);
        self.next_key += 1;
        let key = Key(self.next_key);
        let one = Try {
            id,
            key,
            roster: roster.clone(),
            batch,
            group,
            doors: std::array::from_fn(|at| Door { hop: hops[at], line: Line::Fresh }),
            connections: 0,
            stage: Stage::Knocking(doors::Knocking::new(effort)),
            due: Steady::default(),
            offer: None,
            sent: None,
            accepted: None,
            news: None,
        };
        self.open.insert(key, one);
        self.timers.set(clock.at(batch.round + 1, 0), (key, Timer::Closed));
        self.knock(key, clock, io);
    }

    /// Takes one response to a call, or `None` when the call has ended.
    pub fn reply(
        &mut self,
        call: CallId,
        response: Option<Response>,
        view: &mut View,
        inquiries: &mut Inquiries,
        io: &mut Io,
    ) {
        let key = Key(call.0 >> CALL_BITS);
        let (Some(one), Some(clock)) = (self.open.get_mut(&key), view.clock) else { return };
        let Some(door) = one.doors.iter().position(|door| door.line.call() == Some(call)) else {
            return;
        };
        match response {
            Some(Response::Bulletins(shown)) => {
                one.news = view.fresh_bulletins(shown, io.now.steady).or(one.news.take());
            }
            Some(update @ (Response::Delta(_) | Response::Directory(_))) => {
                if !view.take_directory(update, Some(one.id.slot.phone), io) {
                    self.failed(key, door, &clock, io);
                }
            }
            Some(Response::Placard(placard)) => self.placard(key, door, *placard, &clock, io),
            Some(Response::Taken(token))
                if one.sent.as_ref().is_some_and(|sent| sent.token() == token) =>
            {
                self.taken(key, &clock, io)
            }
            Some(Response::Accepted(acceptance)) => self.accept(key, door, acceptance, &clock, io),
            Some(Response::Answered(answered)) => {
                view.hear(&answered.status, None, io.now.steady);
                self.answer(key, *answered, io);
            }
            Some(Response::Verdict(verdict)) if one.sent.is_some() => {
                if let Some(verdict) =
                    inquiries.offer_of_entry(one.batch, verdict, &one.roster, view, io)
                {
                    self.witnessed(key, Some(verdict), &clock, io);
                }
            }
            Some(Response::Declined(decline, status)) => {
                view.hear(&status, one.doors[door].line.greeted(), io.now.steady);
                self.declined(key, door, (decline, status), view, io);
            }
            _ => self.failed(key, door, &clock, io),
        }
    }

    /// A door has hung up, or said something that no honest one would.
    fn failed(&mut self, key: Key, door: usize, clock: &Clock, io: &mut Io) {
        let Some(one) = self.open.get_mut(&key) else { return };
        one.hang_up(door, Line::Spent, io);
        match one.stage {
            Stage::Knocking(_) => self.knock_again(key, clock, io),
            Stage::Waiting(_) => self.parted(key, io),
        }
    }

    fn set_timer(&mut self, key: Key, at: Steady) {
        if let Some(one) = self.open.get_mut(&key) {
            one.due = at;
            self.timers.set(at, (key, Timer::Stage));
        }
    }

    fn setback(&mut self, key: Key, why: Setback) {
        if let Some(one) = self.open.get_mut(&key) {
            self.reports.push_back(Report::Setback(one.id, why, one.news.take()));
        }
    }

    /// `outcome` is dropped unless the entry signed for the packet.
    pub fn finish(&mut self, key: Key, outcome: Option<Outcome>, io: &mut Io) {
        if let Some(one) = self.open.remove(&key) {
            one.doors.iter().filter_map(|door| door.line.call()).for_each(|call| io.hang_up(call));
            let accepted = one.sent.zip(outcome).filter(|_| one.accepted.is_some());
            let ending = accepted.map(|(sent, outcome)| (sent, one.roster, outcome));
            self.reports.push_back(Report::Over(one.id, ending));
        }
    }

    pub fn poll(&mut self, view: &View, clock: &Clock, inquiries: &mut Inquiries, io: &mut Io) {
        let now = io.now.steady;
        while let Some((key, timer)) = self.timers.pop(now) {
            let Some(one) = self.open.get(&key) else { continue };
            match (timer, &one.stage) {
                (Timer::Stage, _) if one.due > now => {}
                (Timer::Stage, Stage::Knocking(_)) => self.knock_late(key, clock, io),
                (Timer::Stage, Stage::Waiting(_)) => self.visit(key, clock, io),
                (Timer::Closed, Stage::Knocking(_)) => {
                    self.give_up(key, Setback::Missed, clock, io)
                }
                (Timer::Closed, Stage::Waiting(_)) => {}
                (Timer::Overdue, _) if clock.at(one.batch.round, one.overdue()) > now => {
                    self.mind_overdue(key, clock, io)
                }
                (Timer::Overdue, _) => self.inquire(key, (view, clock), inquiries, io),
                (Timer::LastCall, _) => self.last_call(key, io),
            }
        }
        while let Some(oldest) = self.checked.first_entry()
            && oldest.key().0 + Schedule::DELIVERY_ROUNDS < clock.round(now)
        {
            oldest.remove();
        }
    }
}
