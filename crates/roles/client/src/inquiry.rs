//! Asking what became of a whole batch. No request here names a packet.
//!
//! A failed batch has thousands of phones, and witnesses need to hear from only a few. Any one witness
//! may show a notice that is void, so a phone asks on until it has a final verdict, the
//! batch has arrived, or its time is up.

use std::collections::BTreeMap;
use std::sync::Arc;

use lanternwire_caller::{Accepted, Checks};
use lanternwire_evidence::{Chain, Trees, Weight, trace_with};
use lanternwire_machine::{CallId, Connection, Duration, Io, Rng, Steady, Timers};
use lanternwire_protocol::packet::Sent;
use lanternwire_protocol::wire::{Decline, Question, Request, Response};
use lanternwire_protocol::{
    BatchId, Evidence, Hop, Receipt, Roster, Schedule, Signed, Stall, Trail, Verdict, codec,
};

use rand::Rng as _;

use crate::Event;
use crate::errand::{Errands, Turn};
use crate::rides::Attempt;
use crate::view::View;

/// Witnesses are asked in turn, a round apart, this often.
const ASKS: usize = 30;

/// A witness that hears no relays needs this many calls, a round apart, to know that its own line works.
const SAMPLES_CALLS: usize = 3;

/// The least time for which a phone holds out for a final verdict.
const LEAST_ROUNDS: u64 = 2;

/// The rounds over which a failed batch's phones spread their calls to witnesses.
const SHOWN_WITHIN: u64 = 4;

/// While servers are too busy for a trail, or out of reach, they are asked again this often.
/// The pause before that
/// is one to two rounds, and doubles each time.
const BUSY_PASSES: u32 = 5;

/// A server that is too busy in a trace's first pass is asked this often more, beside the others.
/// It has the trail, and those after it may each take their whole turn to say nothing.
const BUSY_ASKS: usize = 12;

/// About this many of a batch's phones go to the witnesses at once.
const SAMPLE: u32 = 32;

pub struct Inquiries {
    errands: Errands<(BatchId, Need)>,
    open: BTreeMap<Attempt, Inquiry>,
    timers: Timers<Attempt>,
    traces: BTreeMap<BatchId, Trace>,
    /// Inquiries that have ended, for the caller to drain.
    pub decided: Vec<(Attempt, Option<Arc<Verdict>>)>,
}

struct Inquiry {
    packet: Accepted,
    /// The weightiest verdict so far, which is not final.
    best: Option<Arc<Verdict>>,
    /// When it asks every witness at once, and in how many rounds running. The latest first.
    all_asked: Vec<(Steady, usize)>,
    has_heard: bool,
    /// How many calls it has made in that way.
    last_calls: usize,
    /// From then on, any verdict will do.
    settled_by: Steady,
}

/// Whether a phone is among those that speak for the batch of this receipt.
pub fn is_sampled(receipt: &Signed<Receipt>, rng: &mut Rng) -> bool {
    rng.random_ratio(SAMPLE, receipt.body.input.count.max(SAMPLE))
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Need {
    Verdict(Attempt),
    /// The same from one of them, when all are asked at once.
    LastCall(Attempt, usize),
    /// The same from the entry, for a phone that gateways and witnesses have both failed.
    EntrysVerdict(Attempt),
    /// A witness must hear of the verdict that the entry gave.
    Show(Attempt),
    /// A trace's steps: the batch's directory, its trail and, if that ends early, its verdict.
    Directory,
    Trail,
    LastResort,
    /// Beside that, the witnesses are shown the entry's receipt.
    Unhide,
    /// The trail again, from one server that was too busy.
    Again(usize),
}

#[derive(Default)]
struct Trace {
    packets: Vec<Arc<Sent>>,
    roster: Option<Roster>,
    /// The entry's. Without it no witness looks into a batch that the entry has hidden.
    receipt: Option<Signed<Receipt>>,
    step: Option<Need>,
    /// Whether a server was too busy for the trail in this pass, and the passes made for that.
    was_busy: bool,
    passes: u32,
    /// The servers that are being asked again.
    again: usize,
    /// Whether any server has responded in this pass. If none does, the phone's own line has failed.
    has_heard: bool,
}

impl Trace {
    fn end_step(&mut self, batch: BatchId, errands: &mut Errands<(BatchId, Need)>, io: &mut Io) {
        let again = (0..std::mem::take(&mut self.again)).map(Need::Again);
        again
            .chain(self.step)
            .chain([Need::Unhide])
            .for_each(|need| errands.finish((batch, need), io));
    }
}

impl Inquiries {
    pub fn new(first_call: u64) -> Self {
        let (open, timers, traces, decided) = Default::default();
        Self { errands: Errands::new(first_call, Connection::Own), open, timers, traces, decided }
    }

    /// Asks witnesses for the verdict on a packet's batch. The entry is asked only at the last
    /// moment, in case they are all away.
    pub fn ask(
        &mut self,
        attempt: Attempt,
        (packet, is_sampled): (&Accepted, bool),
        view: &View,
        io: &mut Io,
    ) {
        let (receipt, batch) = (packet.receipt.signed.clone(), packet.sent.batch);
        let at = |percent| view.clock.map_or(io.now.steady, |clock| clock.at(batch.round, percent));
        // A phone that has slept through all that still gives the witnesses time to find out.
        let least = io.now.steady + view.params().rounds(LEAST_ROUNDS);
        let settled_by = at(Schedule::SETTLED_BY).max(least);
        let mut all_asked = vec![(at(io.rng.random_range(Schedule::ALL_ASKED)), 1)];
        if is_sampled && view.newest().seats.len() > 1 {
            all_asked.push((at(io.rng.random_range(Schedule::SAMPLE_ASKED)), SAMPLES_CALLS));
        }
        all_asked.retain(|(at, _)| *at > io.now.steady);
        all_asked
            .iter()
            .map(|(at, _)| *at)
            .chain([settled_by])
            .for_each(|at| self.timers.set(at, attempt));
        let (best, has_heard, last_calls) = Default::default();
        let inquiry =
            Inquiry { packet: packet.clone(), best, all_asked, has_heard, last_calls, settled_by };
        self.open.insert(attempt, inquiry);
        let witnesses = view.gateways(io.rng).into_iter().cycle().take(ASKS).collect();
        let request = Request::Inquire(Box::new(receipt));
        self.errands.start(
            (batch, Need::Verdict(attempt)),
            &request,
            witnesses,
            2 * view.patience(),
        );
        if let Some(clock) = view.clock {
            let key = (batch, Need::EntrysVerdict(attempt));
            let turns = through_seats(batch, [Hop::ENTRY; 2], Question::Verdict, view, io.rng);
            self.errands.start_each(key, turns.into(), 2 * view.patience());
            self.errands
                .delay(key, clock.at(batch.round, io.rng.random_range(Schedule::ENTRY_ASKED)));
        }
    }

    /// Like [`Inquiries::ask`], for a packet from before the start. Its entry is not asked.
    pub fn ask_witnesses(&mut self, attempt: Attempt, packet: &Accepted, view: &View, io: &mut Io) {
        self.ask(attempt, (packet, false), view, io);
        self.errands.finish((packet.sent.batch, Need::EntrysVerdict(attempt)), io);
    }

    /// Ends a try's inquiry, if it has one.
    pub fn withdraw(&mut self, attempt: Attempt, io: &mut Io) {
        let Some(Inquiry { packet, last_calls, .. }) = self.open.remove(&attempt) else { return };
        let last_calls = (0..last_calls).map(|call| Need::LastCall(attempt, call));
        for need in last_calls.chain([Need::Verdict(attempt), Need::EntrysVerdict(attempt)]) {
            self.errands.finish((packet.sent.batch, need), io);
        }
    }

    fn decide(&mut self, attempt: Attempt, verdict: Option<Arc<Verdict>>, io: &mut Io) {
        self.withdraw(attempt, io);
        self.decided.push((attempt, verdict));
    }

    /// Takes a verdict from a witness, or from the entry.
    fn weigh(
        &mut self,
        (attempt, is_entrys): (Attempt, bool),
        verdict: Verdict,
        (view, checks): (&View, &mut Checks),
        events: &mut Vec<Event>,
        io: &mut Io,
    ) -> Option<()> {
        let Inquiry { packet, best, settled_by, .. } = self.open.get_mut(&attempt)?;
        let checked = checks.verdict(packet.sent.batch, verdict.clone(), &packet.roster)?;
        if checked.failed().contains(&packet.sent.mailbox) {
            events.push(Event::SliceFailed(attempt.slot, packet.sent.clone()));
        }
        if is_entrys {
            let (packet, failure) = (packet.clone(), checks.failure(packet, verdict)?);
            self.show(attempt, &packet, &failure, view, io);
            self.decide(attempt, Some(failure), io);
            return Some(());
        }
        let better = best.take().into_iter().chain([checked]).max_by_key(|one| Weight::of(one))?;
        // Once the packets have arrived, it matters little to a phone where their answers stopped.
        if Weight::of(&better) >= Weight::ARRIVED || *settled_by <= io.now.steady {
            self.decide(attempt, Some(better), io);
        } else {
            *best = Some(better);
            self.errands.finish((packet.sent.batch, Need::EntrysVerdict(attempt)), io);
        }
        Some(())
    }

    /// Asks every witness, or takes the best that they have given.
    fn mind(&mut self, attempt: Attempt, view: &View, io: &mut Io) {
        let Some(inquiry) = self.open.get_mut(&attempt) else { return };
        if let Some((_, rounds)) = inquiry.all_asked.pop_if(|(at, _)| *at <= io.now.steady) {
            let receipt = &inquiry.packet.receipt.signed;
            // Witnesses serve more of these, and one that has responded has shown them the receipt.
            let request = match inquiry.has_heard && inquiry.all_asked.is_empty() {
                true => Request::Verdict(receipt.body.batch),
                false => Request::Inquire(Box::new(receipt.clone())),
            };
            for witness in view.gateways(io.rng) {
                let key = (receipt.body.batch, Need::LastCall(attempt, inquiry.last_calls));
                self.errands.start(key, &request, vec![witness; rounds], 2 * view.patience());
                inquiry.last_calls += 1;
            }
        } else if inquiry.settled_by <= io.now.steady
            && let Some(best) = inquiry.best.take()
        {
            self.decide(attempt, Some(best), io);
        }
    }

    /// May pass the evidence in an entry's verdict to a witness. Otherwise an entry could drop
    /// packets, excuse that with a notice that nobody else sees, and lose nothing by it.
    pub fn show(
        &mut self,
        attempt: Attempt,
        packet: &Accepted,
        verdict: &Verdict,
        view: &View,
        io: &mut Io,
    ) {
        if is_sampled(&packet.receipt.signed, io.rng)
            && let Some(request) = showing(verdict)
        {
            let key = (packet.sent.batch, Need::Show(attempt));
            self.errands.start(key, &request, view.gateways(io.rng), view.patience());
            let delay = view.params().rounds(SHOWN_WITHIN).mul_f32(io.rng.random());
            self.errands.delay(key, io.now.steady + delay);
        }
    }

    pub fn trace(&mut self, sent: Arc<Sent>, receipt: Option<Signed<Receipt>>) {
        let trace = self.traces.entry(sent.batch).or_default();
        trace.packets.push(sent);
        trace.receipt = receipt.or(trace.receipt.take());
    }

    pub fn withdraw_traces(&mut self, io: &mut Io) {
        for batch in Vec::from_iter(self.traces.keys().copied()) {
            self.end_trace(batch, None, &mut Vec::new(), io);
        }
    }

    pub fn traces(&self) -> usize {
        self.traces.values().map(|trace| trace.packets.len()).sum()
    }

    pub fn arriving(&mut self, call: CallId, bytes: usize, now: Steady) {
        self.errands.arriving(call, bytes, now);
    }

    /// Takes the response to one of its calls, or `None` if the call failed.
    pub fn reply(
        &mut self,
        call: CallId,
        response: Option<Response>,
        (view, checks): (&View, &mut Checks),
        events: &mut Vec<Event>,
        io: &mut Io,
    ) {
        let pause = |(_, need)| match need {
            Need::Directory | Need::Trail => Duration::ZERO,
            Need::Again(_) => view.params().round() / 4,
            // The first question comes before the sixth step's limit.
            Need::EntrysVerdict(_) => view.params().round() * 5 / 4,
            _ => view.params().round(),
        };
        let Some(turn) = self.errands.turn(call).cloned() else { return };
        let Some((batch, need)) = self.errands.take(call, pause, io) else { return };
        let is_busy = matches!(response, Some(Response::Declined(Decline::Busy, _)));
        if matches!(need, Need::Again(_)) && !is_busy {
            self.errands.finish((batch, need), io);
        }
        if let (Need::Verdict(attempt), Some(_)) = (need, &response) {
            self.open.entry(attempt).and_modify(|inquiry| inquiry.has_heard = true);
        }
        if let (Need::Trail, Some(trace)) = (need, self.traces.get_mut(&batch)) {
            trace.has_heard |= response.is_some();
        }
        match (need, response) {
            (
                Need::Verdict(attempt) | Need::LastCall(attempt, _) | Need::EntrysVerdict(attempt),
                Some(Response::Verdict(verdict)),
            ) => {
                let from = (attempt, need == Need::EntrysVerdict(attempt));
                self.weigh(from, verdict, (view, checks), events, io);
            }
            (Need::Show(_), Some(Response::Done)) => self.errands.finish((batch, need), io),
            (Need::Directory, Some(Response::Directory(certified))) => {
                let roster = certified.verify(&view.network).ok();
                if let Some(roster) = roster.filter(|roster| roster.cascade(&batch).is_ok()) {
                    self.traces.entry(batch).or_default().roster = Some(roster);
                    self.step(batch, Need::Trail, view, io);
                }
            }
            (Need::Trail | Need::Again(_), Some(Response::Trail(trail))) => {
                self.search(batch, *trail, view, events, io)
            }
            (Need::Trail, _) if is_busy => {
                let Some(trace) = self.traces.get_mut(&batch) else { return };
                trace.was_busy = true;
                if trace.passes == 0 {
                    let key = (batch, Need::Again(trace.again));
                    self.errands.start_each(key, vec![turn; BUSY_ASKS].into(), 4 * view.patience());
                    self.errands.delay(key, io.now.steady + pause(key));
                    trace.again += 1;
                }
            }
            (Need::LastResort | Need::Unhide, Some(Response::Verdict(verdict))) => {
                let roster = self.traces.get(&batch).and_then(|trace| trace.roster.clone());
                if let Some(verdict) = roster.and_then(|r| checks.verdict(batch, verdict, &r)) {
                    self.end_trace(batch, Some(&verdict), events, io);
                }
            }
            _ => {}
        }
    }

    /// Ends the traces that this trail settles. The rest wait for another server's.
    fn search(
        &mut self,
        batch: BatchId,
        trail: Trail,
        view: &View,
        events: &mut Vec<Event>,
        io: &mut Io,
    ) {
        let Some(Trace { packets, roster: Some(roster), .. }) = self.traces.get_mut(&batch) else {
            return;
        };
        let Ok(chain) = Chain::check(roster, trail) else { return };
        let (mut trees, mut again) = (Trees::default(), None);
        let settled = view.clock.map(|clock| clock.at(batch.round, Schedule::SLICES_SETTLED));
        packets.retain(|sent| {
            let Some(verdict) = trace_with(&chain, sent, &mut trees) else { return true };
            // A mailbox that is only late may still sign for the packet.
            if matches!(&verdict, Verdict::Stalled { stall, .. } if matches!(**stall, Stall::Slice(..)))
                && settled > Some(io.now.steady)
            {
                again = settled;
                return true;
            }
            events.push(Event::Traced {
                sent: sent.clone(),
                verdict: Some(verdict),
                roster: Some(roster.clone()),
            });
            false
        });
        if packets.is_empty() {
            self.end_trace(batch, None, events, io);
        } else if let Some(again) = again {
            self.step(batch, Need::Trail, view, io);
            self.errands.delay((batch, Need::Trail), again);
            // The verdict is due a round and a half after that.
            self.errands.hedge((batch, Need::Trail), view.params().round() / 4);
        }
    }

    fn end_trace(
        &mut self,
        batch: BatchId,
        verdict: Option<&Verdict>,
        events: &mut Vec<Event>,
        io: &mut Io,
    ) {
        let Some(mut trace) = self.traces.remove(&batch) else { return };
        trace.end_step(batch, &mut self.errands, io);
        let Trace { packets, roster, .. } = trace;
        let traced =
            |sent| Event::Traced { sent, verdict: verdict.cloned(), roster: roster.clone() };
        events.extend(packets.into_iter().map(traced));
    }

    fn step(&mut self, batch: BatchId, need: Need, view: &View, io: &mut Io) {
        let Some(trace) = self.traces.get_mut(&batch) else { return };
        trace.end_step(batch, &mut self.errands, io);
        trace.step = Some(need);
        let witnesses = view.gateways(io.rng);
        if let (Need::LastResort, Some(receipt)) = (need, trace.receipt.clone()) {
            let (key, request) = ((batch, Need::Unhide), Request::Inquire(Box::new(receipt)));
            self.errands.start(key, &request, witnesses.clone(), 4 * view.patience());
        }
        let of_witnesses = |request: Request| {
            let request = codec::encode(&request);
            witnesses.iter().map(move |site| (site.clone(), request.clone()))
        };
        let turns = match need {
            Need::Directory => of_witnesses(Request::Directory(Some(batch.epoch))).collect(),
            Need::Trail => {
                // One order of seats serves both, so none that is silent costs a second turn before all have had one.
                let ask =
                    |hop| codec::encode(&Request::Ask { batch, hop, question: Question::Trail });
                let own =
                    std::iter::repeat_n(codec::encode(&Request::Trail(batch)), witnesses.len());
                witnesses.iter().cloned().cycle().zip(Hop::all().map(ask).chain(own)).collect()
            }
            _ => {
                // Witnesses drop a returned batch's verdict with its lists. Its entry keeps it.
                let entry = through_seats(batch, [Hop::ENTRY], Question::Verdict, view, io.rng);
                let mut witnesses = of_witnesses(Request::Verdict(batch)).cycle().take(ASKS / 2);
                witnesses.next().into_iter().chain(entry).chain(witnesses).collect()
            }
        };
        self.errands.start_each((batch, need), turns, 4 * view.patience());
        // A turn is long enough for a trail to wait at a busy relay. A verdict can't wait out several.
        self.errands.hedge((batch, need), view.params().round() / 2);
    }

    /// No server has given a trail that settles the trace.
    fn end_pass(&mut self, batch: BatchId, view: &View, io: &mut Io) {
        let Some(trace) = self.traces.get_mut(&batch) else { return };
        trace.was_busy |= !std::mem::take(&mut trace.has_heard);
        if !std::mem::take(&mut trace.was_busy) || trace.passes >= BUSY_PASSES {
            return self.step(batch, Need::LastResort, view, io);
        }
        let pause = view.params().rounds(1 << trace.passes).mul_f32(io.rng.random_range(1.0..2.0));
        trace.passes += 1;
        self.step(batch, Need::Trail, view, io);
        self.errands.delay((batch, Need::Trail), io.now.steady + pause);
    }

    /// Makes the calls that are due, and says when the next is.
    pub fn poll(&mut self, view: &View, events: &mut Vec<Event>, io: &mut Io) -> Option<Steady> {
        let mut fresh = Vec::new();
        for (batch, trace) in self.traces.iter_mut().filter(|(_, trace)| trace.step.is_none()) {
            trace.roster = view.directories.all().find(|held| held.cascade(batch).is_ok()).cloned();
            fresh
                .push((*batch, if trace.roster.is_some() { Need::Trail } else { Need::Directory }));
        }
        fresh.into_iter().for_each(|(batch, need)| self.step(batch, need, view, io));
        while let Some(attempt) = self.timers.pop(io.now.steady) {
            self.mind(attempt, view, io);
        }
        for (batch, need) in self.errands.poll(io) {
            match need {
                Need::Verdict(attempt) => {
                    let best = self.open.get_mut(&attempt).and_then(|one| one.best.take());
                    self.decide(attempt, best, io);
                }
                Need::LastCall(..)
                | Need::EntrysVerdict(_)
                | Need::Show(_)
                | Need::Again(_)
                | Need::Unhide => {}
                Need::Trail => self.end_pass(batch, view, io),
                Need::Directory | Need::LastResort => self.end_trace(batch, None, events, io),
            }
        }
        self.errands.wake().into_iter().chain(self.timers.wake()).min()
    }
}

/// A question for each of these hops, through one seat after another.
fn through_seats(
    batch: BatchId,
    hops: impl IntoIterator<Item = Hop>,
    question: Question,
    view: &View,
    rng: &mut Rng,
) -> Vec<Turn> {
    let asks = hops.into_iter().map(|hop| codec::encode(&Request::Ask { batch, hop, question }));
    view.gateways(rng).into_iter().cycle().zip(asks).collect()
}

/// How to tell a witness of a verdict, unless it accuses nobody or witnesses made it.
fn showing(verdict: &Verdict) -> Option<Request> {
    let evidence = match verdict {
        Verdict::Lie(proof) => return Some(Request::Proof(proof.clone())),
        Verdict::Doubled(both) => Evidence::Doubled(both.clone()),
        Verdict::Stalled { stall, .. } => match &**stall {
            Stall::Notice(notice) => Evidence::Notice(notice.clone()),
            Stall::Refusal(refusal) => Evidence::Refusal(refusal.clone()),
            Stall::Silence(_) | Stall::Unaccounted(_) | Stall::Inherited(..) | Stall::Slice(..) => {
                return None;
            }
        },
        Verdict::Steps(account) => account.word.clone()?.into(),
        Verdict::Delivered(_) | Verdict::Returned(_) => return None,
    };
    Some(Request::Show(Box::new(evidence)))
}
