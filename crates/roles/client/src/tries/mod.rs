//! One try's exchange with its entry: the packet, the acceptance and the answer.
//!
//! Nothing an entry says is believed without its signature and a Merkle path, and each signature
//! is checked once however many packets it covers. Every accepted try ends in a report.

mod waiting;

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::Arc;

use lanternwire_machine::{Address, Bytes, CallId, Io, Steady};
use lanternwire_protocol::packet::{Sent, answer_digest};
use lanternwire_protocol::wire::{Answered, Decline, Request, Response, Status};
use lanternwire_protocol::{
    Acceptance, BatchId, ByRelay, Digest, Hop, MailboxId, Receipt, Return, Roster, Round, Signed,
    Verdict, codec,
};

use self::waiting::soon;
use crate::TryId;
use crate::clock::Clock;
use crate::flight::PER_THOUSAND;
use crate::inquiry::Inquiries;
use crate::timers::Timers;
use crate::view::View;

/// Rounds from the start of a try's own until the phone stops waiting on the entry alone.
const ENTRY_ROUNDS: u64 = 4;

/// Rounds for which checked signatures are remembered.
const CHECKED_ROUNDS: u64 = 2 * ENTRY_ROUNDS;

pub enum Report {
    Accepted(TryId, Arc<Sent>, Box<Acceptance>),
    /// The phone is to collect, so the packet shouldn't be tried again before this.
    Promised(TryId, Steady),
    /// The packet should be tried again. The try itself may still be open.
    Setback(TryId, Setback),
    Over(TryId, Arc<Sent>, Roster, Outcome),
}

#[derive(Clone, Copy)]
pub enum Setback {
    Elsewhere,
    /// The entry had no room.
    Busy,
    /// No connection was made in the try's round, perhaps because the entry's port was full.
    Unreached,
    /// The round had closed.
    Missed,
    NewEpoch,
}

pub enum Outcome {
    NotAccepted,
    Answer {
        answer: Bytes,
        failed: Vec<MailboxId>,
        /// The number of packets that the entry signed for.
        size: u32,
    },
    /// With the number of packets that the entry signed for.
    Verdict(Option<Arc<Verdict>>, u32),
}

pub struct Tries {
    next_call: u64,
    /// A try keeps one call id for all its connections. Never iterated.
    open: HashMap<CallId, Try>,
    timers: Timers<(CallId, Timer)>,
    /// Tries whose answer is overdue, until their batch's verdict comes.
    overdue: BTreeMap<BatchId, Vec<CallId>>,
    checked: BTreeMap<(Round, BatchId), Checked>,
    pub reports: VecDeque<Report>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Timer {
    Closed,
    Collect,
    Overdue,
    LastCall,
}

struct Try {
    id: TryId,
    sent: Arc<Sent>,
    roster: Roster,
    /// The entry's receipt and the packet's place in its input.
    accepted: Option<(Arc<Receipted>, u32)>,
    next: Next,
    collects: u8,
    /// It has no connection, and plans none.
    parted: bool,
    /// When to turn to the witnesses. `None` once the phone has.
    overdue_at: Option<Steady>,
    /// A witness's word that the batch came back, which is a complaint unless the answer comes.
    returned: Option<Arc<Verdict>>,
}

/// What the phone does when the try's connection ends without an answer.
#[derive(Clone, Copy)]
enum Next {
    GiveUp,
    /// The entry has signed for the packet, so the connection must have broken.
    Reconnect,
    /// The entry has said when to come back.
    Collect(Steady),
    /// A visit for an accepted packet has brought nothing. It tries both again and elsewhere.
    Persist,
}

struct Receipted {
    receipt: Signed<Receipt>,
    digest: Digest,
}

#[derive(Default)]
struct Checked {
    receipt: Option<Arc<Receipted>>,
    returned: Option<Signed<Return>>,
}

impl Try {
    fn entry(&self) -> Address {
        self.roster.cascades[usize::from(self.sent.batch.cascade)][0].endpoint.public()
    }

    fn is_unheard(&self) -> bool {
        self.accepted.is_none() && self.collects == 0
    }

    fn put_off(&mut self, until: Steady) {
        self.overdue_at = self.overdue_at.map(|at| at.max(until));
    }

    fn is_by_entry<T: ByRelay>(&self, statement: &Signed<T>) -> bool {
        statement.body.place() == (&self.sent.batch, Hop::ENTRY)
            && self.roster.check(statement).is_ok()
    }
}

impl Tries {
    /// Numbers its calls from `first_call` up.
    pub fn new(first_call: u64) -> Self {
        let (open, timers, overdue, checked, reports) = Default::default();
        Self { next_call: first_call, open, timers, overdue, checked, reports }
    }

    pub fn wake(&self) -> Option<Steady> {
        self.timers.wake()
    }

    pub fn submit(
        &mut self,
        id: TryId,
        mut sent: Sent,
        roster: &Roster,
        clock: &Clock,
        io: &mut Io,
    ) {
        let BatchId { epoch, round, .. } = sent.batch;
        let request = Request::Submit { epoch, round, packet: sent.take_packet().into() };
        let overdue_at = clock.at(round + ENTRY_ROUNDS, 0);
        let one = Try {
            id,
            sent: Arc::new(sent),
            roster: roster.clone(),
            accepted: None,
            next: Next::GiveUp,
            collects: 0,
            parted: false,
            overdue_at: Some(overdue_at),
            returned: None,
        };
        let call = CallId(self.next_call);
        self.next_call += 1;
        io.call(call, one.entry(), codec::encode(&request));
        self.timers.set(clock.at(round + 1, 0), (call, Timer::Closed));
        self.timers.set(overdue_at, (call, Timer::Overdue));
        self.open.insert(call, one);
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
        let (Some(one), Some(clock)) = (self.open.get_mut(&call), view.clock) else { return };
        match response {
            None => self.ended(call, &clock, io),
            Some(Response::Taken { wait_ms }) => self.taken(call, wait_ms, &clock, io),
            Some(Response::Accepted(acceptance)) => self.accept(call, acceptance, &clock, io),
            Some(Response::Answered(answered)) => {
                view.hear(&answered.status, || Some(one.entry()), io);
                self.answer(call, *answered, io);
            }
            Some(Response::Verdict(verdict)) => {
                let batch = one.sent.batch;
                match inquiries.offer_of_entry(batch, verdict, &one.roster, view, io) {
                    Some(verdict) => self.judged(call, Some(verdict), io),
                    None => one.next = Next::GiveUp,
                }
            }
            Some(Response::Declined(decline, status)) => {
                view.hear(&status, || Some(one.entry()), io);
                self.declined(call, decline, &status, view, io);
            }
            Some(_) => {}
        }
    }

    fn accept(&mut self, call: CallId, acceptance: Box<Acceptance>, clock: &Clock, io: &mut Io) {
        let Some(one) = self.open.get_mut(&call) else { return };
        let Acceptance { receipt, path } = &*acceptance;
        if one.accepted.is_some() || !path.proves(&receipt.body.input, &[one.sent.digest(0)]) {
            return;
        }
        let batch = one.sent.batch;
        let checked = &mut self.checked.entry((batch.round, batch)).or_default().receipt;
        if checked.as_ref().is_none_or(|checked| checked.receipt != *receipt) {
            if !one.is_by_entry(receipt) {
                return;
            }
            let digest = receipt.digest();
            *checked = Some(Arc::new(Receipted { receipt: receipt.clone(), digest }));
        }
        one.accepted = checked.clone().map(|receipted| (receipted, path.first));
        one.next = Next::Reconnect;
        let packets = receipt.body.input.count.min(one.roster.params.max_batch);
        let extra = PER_THOUSAND * (packets / 1000) + soon(one.roster.params.round(), io);
        one.put_off(clock.at(batch.round + ENTRY_ROUNDS, 0) + extra);
        self.reports.push_back(Report::Accepted(one.id, one.sent.clone(), acceptance));
    }

    fn answer(&mut self, call: CallId, answered: Answered, io: &mut Io) {
        let Some(one) = self.open.get_mut(&call) else { return };
        let failed = answered.failed(&one.roster).to_vec();
        let Answered { returned, path, answer, .. } = answered;
        one.next = Next::GiveUp;
        let Some((receipted, place)) = &one.accepted else { return };
        let placed = returned.body.receipt == receipted.digest
            && path.first == *place
            && path.proves(&returned.body.answers_out, &[answer_digest(&answer)]);
        let batch = one.sent.batch;
        let checked = &mut self.checked.entry((batch.round, batch)).or_default().returned;
        if placed && (checked.as_ref() == Some(&returned) || one.is_by_entry(&returned)) {
            let size = receipted.receipt.body.input.count;
            *checked = Some(returned);
            self.finish(call, Outcome::Answer { answer, failed, size }, io);
        }
    }

    fn declined(
        &mut self,
        call: CallId,
        decline: Decline,
        status: &Status,
        view: &mut View,
        io: &mut Io,
    ) {
        let Some(one) = self.open.get_mut(&call) else { return };
        if one.collects > 0 || one.accepted.is_some() {
            one.next = Next::GiveUp;
            return;
        }
        let batch = one.sent.batch;
        let setback = match decline {
            Decline::WrongRound => {
                view.doubt();
                let missed = status.time_ms / one.roster.params.round_ms > batch.round.0;
                if missed { Setback::Missed } else { Setback::Elsewhere }
            }
            Decline::WrongEpoch if status.epoch > batch.epoch => Setback::NewEpoch,
            Decline::Busy => Setback::Busy,
            _ => Setback::Elsewhere,
        };
        self.reports.push_back(Report::Setback(one.id, setback));
        self.finish(call, Outcome::NotAccepted, io);
    }

    fn judged(&mut self, call: CallId, verdict: Option<Arc<Verdict>>, io: &mut Io) {
        let Some(one) = self.open.get(&call) else { return };
        self.reports.push_back(Report::Setback(one.id, Setback::Elsewhere));
        let size = one.accepted.as_ref().map(|(entry, _)| entry.receipt.body.input.count);
        let outcome = size.map_or(Outcome::NotAccepted, |size| Outcome::Verdict(verdict, size));
        self.finish(call, outcome, io);
    }

    /// Ends every try that waits for this batch's verdict.
    pub fn verdict(
        &mut self,
        batch: &BatchId,
        verdict: Option<Arc<Verdict>>,
        clock: &Clock,
        io: &mut Io,
    ) {
        for call in self.overdue.remove(batch).unwrap_or_default() {
            self.witnessed(call, verdict.clone(), clock, io);
        }
    }

    fn finish(&mut self, call: CallId, outcome: Outcome, io: &mut Io) {
        if let Some(one) = self.open.remove(&call) {
            io.hang_up(call);
            self.reports.push_back(Report::Over(one.id, one.sent, one.roster, outcome));
        }
    }

    pub fn poll(&mut self, view: &View, clock: &Clock, inquiries: &mut Inquiries, io: &mut Io) {
        while let Some((call, timer)) = self.timers.pop(io.now.steady) {
            match timer {
                // A full port drops attempts to connect, and the system repeats them. Those that
                // could only be refused would crowd out the ones that are in time.
                Timer::Closed if self.open.get(&call).is_some_and(Try::is_unheard) => {
                    io.withdraw(call);
                }
                Timer::Closed => {}
                Timer::Collect => self.collect(call, io),
                Timer::LastCall => {
                    let verdict = self.open.get_mut(&call).and_then(|one| one.returned.take());
                    self.judged(call, verdict, io);
                }
                Timer::Overdue => self.inquire(call, (view, clock), inquiries, io),
            }
        }
        let round = clock.round(io.now.steady);
        while let Some(oldest) = self.checked.first_entry()
            && oldest.key().0 + CHECKED_ROUNDS < round
        {
            oldest.remove();
        }
    }
}
