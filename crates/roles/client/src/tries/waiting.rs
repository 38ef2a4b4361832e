//! A try whose answer didn't come on its first connection: visits to the entry, then witnesses.
//!
//! An entry can put a phone off for a bounded time only, and a try makes a bounded number of visits.

use std::sync::Arc;

use lanternwire_machine::{CallId, Duration, Io};
use lanternwire_protocol::wire::Request;
use lanternwire_protocol::{BatchId, Params, Verdict, codec};
use rand::Rng as _;

use super::{Next, Outcome, Report, Setback, Timer, Tries};
use crate::clock::Clock;
use crate::inquiry::Inquiries;
use crate::view::View;

/// Rounds from the start of a try's own by which the phone collects, whatever the entry says. No
/// later visit puts off the next try or the inquiry.
const RECALL_ROUNDS: u64 = 5;

/// Rounds that the entry has to hand over an answer, once a witness says that the batch is back.
const LAST_CALL_ROUNDS: u64 = 2;

/// Connections that a try may make to collect its answer.
const COLLECTS: u8 = 6;

impl Tries {
    pub(super) fn taken(&mut self, call: CallId, wait_ms: u32, clock: &Clock, io: &mut Io) {
        let Some(one) = self.open.get_mut(&call) else { return };
        let (now, round) = (io.now.steady, one.roster.params.round());
        let latest = clock.at(one.sent.batch.round + RECALL_ROUNDS, 0);
        let wait = Duration::from_millis(wait_ms.into()).min((latest - now).max(round));
        one.next = Next::Collect(now + wait);
        let visit = latest.min(now + wait);
        one.put_off(visit + round);
        // A visit to a full port is slow to connect, and a second packet would only slow it more.
        let until = (visit + round * 2).min(latest + round * 3 / 4);
        self.reports.push_back(Report::Promised(one.id, until));
    }

    /// The connection is over, and no answer came on it.
    pub(super) fn ended(&mut self, call: CallId, clock: &Clock, io: &mut Io) {
        let Some(one) = self.open.get_mut(&call) else { return };
        let (now, round) = (io.now.steady, one.roster.params.round());
        let visit = match std::mem::replace(&mut one.next, Next::GiveUp) {
            Next::Collect(at) => Some(at),
            Next::Reconnect => Some(now + soon(round, io)),
            Next::Persist => {
                self.reports.push_back(Report::Setback(one.id, Setback::Elsewhere));
                Some(now + soon(round, io))
            }
            Next::GiveUp => None,
        };
        if let Some(at) = visit.filter(|_| one.collects < COLLECTS) {
            self.timers.set(at, (call, Timer::Collect));
        } else if let Some(verdict) = one.returned.take() {
            self.judged(call, Some(verdict), io);
        } else if one.is_unheard() && clock.round(now) > one.sent.batch.round {
            self.reports.push_back(Report::Setback(one.id, Setback::Unreached));
            self.finish(call, Outcome::NotAccepted, io);
        } else {
            one.parted = true;
            one.overdue_at = one.overdue_at.and(Some(now));
            self.reports.push_back(Report::Setback(one.id, Setback::Elsewhere));
            self.timers.set(now, (call, Timer::Overdue));
        }
    }

    pub(super) fn collect(&mut self, call: CallId, io: &mut Io) {
        let Some(one) = self.open.get_mut(&call) else { return };
        let BatchId { epoch, round, .. } = one.sent.batch;
        one.collects += 1;
        one.next = if one.accepted.is_some() { Next::Persist } else { Next::GiveUp };
        let request = Request::Collect { epoch, round, packet: one.sent.digest(0) };
        io.call(call, one.entry(), codec::encode(&request));
    }

    /// Asks what became of the whole batch. The call stays open, since the answer may yet come.
    pub(super) fn inquire(
        &mut self,
        call: CallId,
        (view, clock): (&View, &Clock),
        inquiries: &mut Inquiries,
        io: &mut Io,
    ) {
        let Some(one) = self.open.get_mut(&call) else { return };
        // The packet is probably in the batch, so a visit that is slow to connect is worth finishing.
        let last = clock.at(one.sent.batch.round + Params::DELIVERY_ROUNDS, 0);
        if one.accepted.is_none() && one.collects > 0 && !one.parted {
            one.put_off(last.min(io.now.steady + one.roster.params.round()));
        }
        match one.overdue_at {
            None => return,
            Some(at) if at > io.now.steady => return self.timers.set(at, (call, Timer::Overdue)),
            Some(_) => one.overdue_at = None,
        }
        let Some((receipted, _)) = &one.accepted else { return self.judged(call, None, io) };
        match inquiries.ask(&receipted.receipt, &one.roster, view, io) {
            Some(verdict) => self.witnessed(call, Some(verdict), clock, io),
            None => self.overdue.entry(one.sent.batch).or_default().push(call),
        }
    }

    /// Takes a witness's verdict. `Returned` often overtakes the answer of a busy entry, and a
    /// whole batch's complaints would swamp the witnesses, so the entry gets a last call.
    pub(super) fn witnessed(
        &mut self,
        call: CallId,
        verdict: Option<Arc<Verdict>>,
        clock: &Clock,
        io: &mut Io,
    ) {
        let is_back = matches!(verdict.as_deref(), Some(Verdict::Returned(_)));
        let Some(one) = self.open.get_mut(&call).filter(|_| is_back) else {
            return self.judged(call, verdict, io);
        };
        let (now, params) = (io.now.steady, one.roster.params);
        one.returned = verdict;
        // A visit to a full port can take rounds to connect.
        let held = clock.at(one.sent.batch.round + Params::DELIVERY_ROUNDS, 0);
        let until =
            (now + params.rounds(LAST_CALL_ROUNDS)).max(if one.collects > 0 { held } else { now });
        self.timers.set(until, (call, Timer::LastCall));
        if one.parted {
            self.timers.set(now + soon(params.round(), io), (call, Timer::Collect));
        }
    }
}

/// A random wait, so that the phones of one batch don't all come back at once.
pub fn soon(round: Duration, io: &mut Io) -> Duration {
    round.mul_f32(io.rng.random_range(0.125..0.75))
}
