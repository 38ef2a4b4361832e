//! A try whose packet has left: visits to other doors while its own is silent, and then witnesses.
//!
//! An entry can put a phone off for a bounded time only, and a try makes a bounded number of visits.

use std::sync::Arc;

use lanternwire_machine::{Duration, Io, Steady};
use lanternwire_protocol::wire::Request;
use lanternwire_protocol::{BatchId, HOPS, Offer, Schedule, Verdict};
use rand::Rng as _;

use super::{Key, Line, Outcome, Report, Setback, Stage, Timer, Tries, Try};
use crate::clock::Clock;
use crate::flight::RETRIED_BY;
use crate::inquiry::Inquiries;
use crate::view::View;

/// Connections that a try may make to collect its answer.
const VISITS: u8 = 8;
/// Those of them that may be made before the entry has signed for the packet.
const EARLY_VISITS: u8 = 2;

/// In percent of a round from the start of the try's own: when to ask another door for the
/// acceptance, and the earliest time to ask witnesses.
const ACCEPTED_BY: u32 = 130;
const INQUIRED_FROM: u32 = 400;

pub struct Waiting {
    visits: u8,
    /// The entry has said that the batch is stalling, so other doors would have nothing either.
    stalling: bool,
    /// A witness's word that the batch came back, which is a complaint unless the answer comes.
    returned: Option<Arc<Verdict>>,
}

impl Try {
    fn expected(&self) -> u32 {
        self.offer.expect("a packet leaves only on an offer").answered_by()
    }

    /// What a slow cascade adds to the wait for its acceptance, in percent of a round.
    fn lag(&self) -> u32 {
        self.offer.map_or(0, |offer| offer.journey().saturating_sub(100) / 2)
    }

    pub(super) fn overdue(&self) -> u32 {
        (self.expected() + 100).max(INQUIRED_FROM)
    }
}

impl Tries {
    /// `hopeful` is whether the entry is thought to have the packet.
    pub(super) fn wait(&mut self, key: Key, hopeful: bool, clock: &Clock, io: &mut Io) {
        let Some(one) = self.open.get_mut(&key) else { return };
        for door in 0..HOPS {
            if matches!(one.doors[door].line, Line::Greeting(..) | Line::Welcomed(..)) {
                one.hang_up(door, Line::Fresh, io);
            }
        }
        let visits = if hopeful { 0 } else { EARLY_VISITS };
        one.stage = Stage::Waiting(Waiting { visits, stalling: false, returned: None });
        let (round, length) = (one.batch.round, one.roster.params.round());
        let (id, visit) = (one.id, ACCEPTED_BY + one.lag());
        if hopeful {
            self.reports
                .push_back(Report::Promised(id, clock.at(round, RETRIED_BY + 2 * one.lag())));
        }
        self.mind_overdue(key, clock, io);
        self.set_timer(key, clock.at(round, visit) + soon(length, io) / 2);
    }

    pub(super) fn mind_overdue(&mut self, key: Key, clock: &Clock, io: &mut Io) {
        let Some(one) = self.open.get(&key) else { return };
        let at = clock.at(one.batch.round, one.overdue()) + soon(one.roster.params.round(), io) * 4;
        self.timers.set(at, (key, Timer::Overdue));
    }

    /// The entry has said that the batch is moving, but more slowly than it had offered.
    pub(super) fn delayed(&mut self, key: Key, journey: u16, clock: &Clock, io: &mut Io) {
        if let Some(Try { offer: Some(offer), accepted: Some(_), .. }) = self.open.get_mut(&key)
            && (Offer { journey, ..*offer }).journey() > offer.journey()
        {
            offer.journey = journey;
            self.expect_answer(key, clock, io);
        }
    }

    pub(super) fn expect_answer(&mut self, key: Key, clock: &Clock, io: &mut Io) {
        let Some(one) = self.open.get(&key) else { return };
        let (round, expected) = (one.batch.round, one.expected());
        let visit = clock.at(round, expected) + soon(one.roster.params.round(), io);
        self.reports
            .push_back(Report::Promised(one.id, clock.at(round, (expected + 100).max(270))));
        self.set_timer(key, visit);
    }

    /// The try stays open, since its batch may yet come back first.
    pub(super) fn stalling(&mut self, key: Key) {
        if let Some(Try { stage: Stage::Waiting(waiting), .. }) = self.open.get_mut(&key)
            && !std::mem::replace(&mut waiting.stalling, true)
        {
            self.setback(key, Setback::Private);
        }
    }

    /// A connection has ended without an answer.
    pub(super) fn parted(&mut self, key: Key, io: &mut Io) {
        let Some(one) = self.open.get(&key) else { return };
        let at = io.now.steady + soon(one.roster.params.round(), io);
        let is_alone = one.doors.iter().all(|door| door.line.call().is_none());
        if (is_alone || one.accepted.is_some()) && (at < one.due || one.due <= io.now.steady) {
            self.set_timer(key, at);
        }
    }

    /// Asks the next door that has no connection open.
    pub(super) fn visit(&mut self, key: Key, clock: &Clock, io: &mut Io) {
        let Some(one) = self.open.get_mut(&key) else { return };
        let (Stage::Waiting(waiting), Some(sent)) = (&mut one.stage, &one.sent) else { return };
        let BatchId { epoch, round, part, .. } = one.batch;
        let is_due = clock.round(io.now.steady) > round;
        let most = if one.accepted.is_some() { VISITS } else { EARLY_VISITS + u8::from(!is_due) };
        let find = |line| one.doors.iter().position(|door| door.line == line);
        let spent = (0..HOPS).map(|at| (at + usize::from(waiting.visits)) % HOPS);
        let door = find(Line::Fresh)
            .or_else(|| spent.clone().find(|at| one.doors[*at].line == Line::Spent));
        let Some(door) = door.filter(|_| waiting.visits < most && !waiting.stalling) else {
            return;
        };
        waiting.visits += 1;
        let pause = match (&one.accepted, &waiting.returned) {
            (Some(_), None) if waiting.visits == 1 => one.roster.params.round(),
            (Some(_), None) => one.roster.params.round() / 2,
            (Some(_), Some(_)) => one.roster.params.round() / 5,
            (None, _) => one.roster.params.round() * (20 + one.lag()) / 100,
        };
        let request = Request::Collect { epoch, round, part, packet: sent.digest(0) };
        one.doors[door].line = Line::Open(one.call(door, &request, io));
        self.set_timer(key, (io.now.steady + pause).max(clock.at(round, ACCEPTED_BY)));
    }

    /// Asks what became of the whole batch. The calls stay open, since the answer may yet come.
    pub(super) fn inquire(
        &mut self,
        key: Key,
        (view, clock): (&View, &Clock),
        inquiries: &mut Inquiries,
        io: &mut Io,
    ) {
        let Some(one) = self.open.get(&key) else { return };
        let Some((receipted, _)) = &one.accepted else { return self.judged(key, None, io) };
        match inquiries.ask(&receipted.receipt, &one.roster, view, io) {
            Some(verdict) => self.witnessed(key, Some(verdict), clock, io),
            None => self.overdue.entry(one.batch).or_default().push(key),
        }
    }

    /// Ends every try that waits for this batch's verdict.
    pub fn verdict(
        &mut self,
        batch: &BatchId,
        verdict: Option<Arc<Verdict>>,
        clock: &Clock,
        io: &mut Io,
    ) {
        for key in self.overdue.remove(batch).unwrap_or_default() {
            self.witnessed(key, verdict.clone(), clock, io);
        }
    }

    /// Takes a checked verdict. A phone complains of a batch that came back without its answer only
    /// once every door has had a last chance to hand that over.
    pub(super) fn witnessed(
        &mut self,
        key: Key,
        verdict: Option<Arc<Verdict>>,
        clock: &Clock,
        io: &mut Io,
    ) {
        let Some(one) = self.open.get_mut(&key) else { return };
        match (&mut one.stage, verdict.as_deref()) {
            (Stage::Waiting(Waiting { returned: Some(_), .. }), Some(Verdict::Returned(_))) => {}
            (Stage::Waiting(waiting), Some(Verdict::Returned(_))) => {
                (waiting.returned, waiting.stalling) = (verdict, false);
                let last: Steady =
                    io.now.steady + one.roster.params.rounds(Schedule::LAST_CALL_ROUNDS);
                // A door could show it early, to cut the wait short.
                let last = last.max(clock.at(one.batch.round, one.expected() + 100));
                self.timers.set(last, (key, Timer::LastCall));
                let visit = io.now.steady + soon(one.roster.params.round(), io);
                self.set_timer(key, visit);
            }
            (Stage::Knocking(_), Some(Verdict::Returned(_))) => {}
            _ => self.judged(key, verdict, io),
        }
    }

    pub(super) fn last_call(&mut self, key: Key, io: &mut Io) {
        if let Some(Try { stage: Stage::Waiting(waiting), .. }) = self.open.get_mut(&key) {
            let verdict = waiting.returned.take();
            self.judged(key, verdict, io);
        }
    }

    fn judged(&mut self, key: Key, verdict: Option<Arc<Verdict>>, io: &mut Io) {
        let Some(one) = self.open.get(&key) else { return };
        let size = one.accepted.as_ref().map_or(0, |(entry, _)| entry.receipt.body.input.count);
        self.setback(key, Setback::Private);
        self.finish(key, Some(Outcome::Verdict(verdict, size)), io);
    }
}

/// A short random wait, so that the phones of one batch don't all come at once.
fn soon(round: Duration, io: &mut Io) -> Duration {
    round.mul_f32(io.rng.random_range(0.0..0.2))
}
