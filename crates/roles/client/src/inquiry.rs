//! Asking what became of a whole batch. No request here names a packet.
//!
//! Every verdict is checked before it is kept, and all the packets of a batch share one inquiry.

use std::collections::BTreeMap;
use std::sync::Arc;

use lanternwire_evidence::{Blame, Chain, Outcome, Trees, check_verdict, trace_with};
use lanternwire_machine::{CallId, Duration, Io, Steady};
use lanternwire_protocol::packet::Sent;
use lanternwire_protocol::wire::{Decline, Request, Response};
use lanternwire_protocol::{BatchId, Evidence, Receipt, Roster, Signed, Stall, Trail, Verdict};

use rand::Rng as _;

use crate::Event;
use crate::errand::Errands;
use crate::view::View;

/// Witnesses are asked in turn, a round apart, this often. Witnessed silence takes about 12 rounds.
const ASKS: usize = 30;

/// The rounds over which a failed batch's phones spread their calls to witnesses.
const SHOWN_WITHIN: u64 = 4;

/// While servers are too busy for a trail, they are asked again this often. The pause before that
/// is one to two rounds, and doubles each time.
const BUSY_PASSES: u32 = 5;

/// The verdicts remembered. Past this, those of the oldest epoch go first.
const MAX_VERDICTS: usize = 1024;

pub struct Inquiries {
    errands: Errands<(BatchId, Need)>,
    open: BTreeMap<BatchId, Roster>,
    verdicts: BTreeMap<BatchId, Arc<Verdict>>,
    traces: BTreeMap<BatchId, Trace>,
    /// Inquiries that have ended, for the caller to drain.
    pub decided: Vec<(BatchId, Option<Arc<Verdict>>)>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Need {
    Verdict,
    /// A witness must hear of the verdict that the entry gave.
    Show,
    /// A trace's steps: the batch's directory, its trail and, if that ends early, its verdict.
    Directory,
    Trail,
    LastResort,
}

#[derive(Default)]
struct Trace {
    packets: Vec<Arc<Sent>>,
    roster: Option<Roster>,
    step: Option<Need>,
    /// Whether a server was too busy for the trail in this pass, and the passes made for that.
    was_busy: bool,
    passes: u32,
}

impl Inquiries {
    pub fn new(first_call: u64) -> Self {
        let (open, verdicts, traces, decided) = Default::default();
        Self { errands: Errands::new(first_call), open, verdicts, traces, decided }
    }

    /// The verdict on the batch of an entry's receipt if it is known. Otherwise it comes later.
    pub fn ask(
        &mut self,
        receipt: &Signed<Receipt>,
        roster: &Roster,
        view: &View,
        io: &mut Io,
    ) -> Option<Arc<Verdict>> {
        let batch = receipt.body.batch;
        if !self.verdicts.contains_key(&batch) && self.open.insert(batch, roster.clone()).is_none()
        {
            let witnesses = view.witnesses(io.rng).into_iter().cycle().take(ASKS).collect();
            let request = Request::Inquire(Box::new(receipt.clone()));
            self.errands.start((batch, Need::Verdict), &request, witnesses, 2 * view.patience());
        }
        self.verdicts.get(&batch).cloned()
    }

    /// Takes an entry's verdict on its batch, and returns it if it holds. The phone passes its
    /// evidence to a witness: otherwise an entry could drop one packet, excuse that with a notice
    /// that nobody else sees, and lose nothing by it.
    pub fn offer_of_entry(
        &mut self,
        batch: BatchId,
        verdict: Verdict,
        roster: &Roster,
        view: &View,
        io: &mut Io,
    ) -> Option<Arc<Verdict>> {
        let is_news = self.verdicts.get(&batch).is_none_or(|known| **known != verdict);
        let verdict = self.offer(batch, verdict, roster, view, io)?;
        if let Some(request) = showing(&verdict).filter(|_| is_news) {
            let key = (batch, Need::Show);
            self.errands.start(key, &request, view.witnesses(io.rng), view.patience());
            let delay = view.params().rounds(SHOWN_WITHIN).mul_f32(io.rng.random());
            self.errands.delay(key, io.now.steady + delay);
        }
        Some(verdict)
    }

    fn offer(
        &mut self,
        batch: BatchId,
        verdict: Verdict,
        roster: &Roster,
        view: &View,
        io: &mut Io,
    ) -> Option<Arc<Verdict>> {
        if let Some(known) = self.verdicts.get(&batch).filter(|known| ***known == verdict) {
            return Some(known.clone());
        }
        let outcome = check_verdict(&view.network, roster, &verdict).ok()?;
        // One packet's way, or one slice's, explains nothing about the rest of the batch.
        let partial = matches!(
            outcome,
            Outcome::Delivered { .. } | Outcome::Stalled { blame: Blame::Slice { .. }, .. }
        );
        if *outcome.batch() != batch || partial {
            return None;
        }
        if self.verdicts.len() >= MAX_VERDICTS {
            self.verdicts.pop_first();
        }
        let verdict = Arc::new(verdict);
        self.verdicts.insert(batch, verdict.clone());
        if self.open.remove(&batch).is_some() {
            self.errands.finish((batch, Need::Verdict), io);
            self.decided.push((batch, Some(verdict.clone())));
        }
        Some(verdict)
    }

    pub fn trace(&mut self, sent: Arc<Sent>) {
        self.traces.entry(sent.batch).or_default().packets.push(sent);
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
        view: &View,
        events: &mut Vec<Event>,
        io: &mut Io,
    ) {
        let pause = |(_, need)| match need {
            Need::Verdict | Need::Show | Need::LastResort => view.params().round(),
            Need::Directory | Need::Trail => Duration::ZERO,
        };
        let Some((batch, need)) = self.errands.take(call, pause, io) else { return };
        match (need, response) {
            (Need::Verdict, Some(Response::Verdict(verdict))) => {
                if let Some(roster) = self.open.get(&batch).cloned() {
                    self.offer(batch, verdict, &roster, view, io);
                }
            }
            (Need::Show, Some(Response::Done)) => self.errands.finish((batch, need), io),
            (Need::Directory, Some(Response::Directory(certified))) => {
                let roster = certified.verify(&view.network).ok();
                if let Some(roster) = roster.filter(|roster| roster.cascade(&batch).is_ok()) {
                    self.traces.entry(batch).or_default().roster = Some(roster);
                    self.step(batch, Need::Trail, view, io);
                }
            }
            (Need::Trail, Some(Response::Trail(trail))) => self.search(batch, *trail, events, io),
            (Need::Trail, Some(Response::Declined(Decline::Busy, _))) => {
                self.traces.entry(batch).and_modify(|trace| trace.was_busy = true);
            }
            (Need::LastResort, Some(Response::Verdict(verdict))) => {
                let roster = self.traces.get(&batch).and_then(|trace| trace.roster.clone());
                if let Some(verdict) = roster.and_then(|r| self.offer(batch, verdict, &r, view, io))
                {
                    self.end_trace(batch, Some(&verdict), events, io);
                }
            }
            _ => {}
        }
    }

    /// Ends the traces that this trail settles. The rest wait for another server's.
    fn search(&mut self, batch: BatchId, trail: Trail, events: &mut Vec<Event>, io: &mut Io) {
        let Some(Trace { packets, roster: Some(roster), .. }) = self.traces.get_mut(&batch) else {
            return;
        };
        let Ok(chain) = Chain::check(roster, trail) else { return };
        let mut trees = Trees::default();
        packets.retain(|sent| {
            let Some(verdict) = trace_with(&chain, sent, &mut trees) else { return true };
            events.push(Event::Traced {
                sent: sent.clone(),
                verdict: Some(verdict),
                roster: Some(roster.clone()),
            });
            false
        });
        if packets.is_empty() {
            self.end_trace(batch, None, events, io);
        }
    }

    fn end_trace(
        &mut self,
        batch: BatchId,
        verdict: Option<&Verdict>,
        events: &mut Vec<Event>,
        io: &mut Io,
    ) {
        let Some(Trace { packets, step, roster, .. }) = self.traces.remove(&batch) else { return };
        step.into_iter().for_each(|need| self.errands.finish((batch, need), io));
        let traced =
            |sent| Event::Traced { sent, verdict: verdict.cloned(), roster: roster.clone() };
        events.extend(packets.into_iter().map(traced));
    }

    fn step(&mut self, batch: BatchId, need: Need, view: &View, io: &mut Io) {
        let Some(trace) = self.traces.get_mut(&batch) else { return };
        if let Some(last) = trace.step.replace(need) {
            self.errands.finish((batch, last), io);
        }
        let relays = trace.roster.iter().flat_map(|roster| roster.cascade(&batch)).flatten();
        let relays = relays.map(|relay| relay.endpoint.public());
        let witnesses = view.witnesses(io.rng);
        let (request, servers) = match need {
            Need::Directory => (Request::Directory(Some(batch.epoch)), witnesses),
            Need::Trail => (Request::Trail(batch), relays.chain(witnesses).collect()),
            _ => (Request::Verdict(batch), witnesses.into_iter().cycle().take(ASKS / 2).collect()),
        };
        self.errands.start((batch, need), &request, servers, 4 * view.patience());
    }

    /// No server has given a trail that settles the trace.
    fn end_pass(&mut self, batch: BatchId, view: &View, io: &mut Io) {
        let Some(trace) = self.traces.get_mut(&batch) else { return };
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
        for (batch, need) in self.errands.poll(io) {
            match need {
                Need::Verdict => {
                    self.open.remove(&batch);
                    self.decided.push((batch, None));
                }
                Need::Show => {}
                Need::Trail => self.end_pass(batch, view, io),
                Need::Directory | Need::LastResort => self.end_trace(batch, None, events, io),
            }
        }
        self.errands.wake()
    }
}

/// How to tell a witness of a verdict, unless it accuses nobody or witnesses made it.
fn showing(verdict: &Verdict) -> Option<Request> {
    let evidence = match verdict {
        Verdict::Lie(proof) => return Some(Request::Proof(proof.clone())),
        Verdict::Doubled(both) => Evidence::Doubled(both.clone()),
        Verdict::Stalled { stall, .. } => match &**stall {
            Stall::Notice(notice) => Evidence::Notice(notice.clone()),
            Stall::Refusal(refusal) => Evidence::Refusal(refusal.clone()),
            Stall::Silence(_) | Stall::Unaccounted(_) | Stall::Slice(..) => return None,
        },
        Verdict::Delivered(_) | Verdict::Returned(_) => return None,
    };
    Some(Request::Show(Box::new(evidence)))
}
