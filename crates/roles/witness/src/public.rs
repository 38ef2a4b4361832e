//! The public port.
//!
//! Whatever can be refused for free is refused at once. Each costly kind of request waits in a
//! fair queue of its own and is served at its own rate, so a flood of one kind delays no other,
//! and all of them together leave most of a core for relays, complaints and the authority.

use lanternwire_evidence::{MAX_PROOF_BYTES, accused, batch_of, check_evidence, judge};
use lanternwire_machine::{Bytes, Duration, FairQueue, Io, Origin, RequestId, Steady};
use lanternwire_protocol::wire::{Decline, Request, Response};
use lanternwire_protocol::{
    BatchId, Evidence, Hop, Proof, Receipt, Schedule, Signed, Verdict, codec,
};

use crate::Witness;
use crate::cases::Grounds;
use crate::dossier::receipt_conflict;
use crate::rate::Rate;
use crate::trails::Job;
use crate::verdicts::entry_receipt;

/// No request to a witness is longer.
const MAX_REQUEST: usize = MAX_PROOF_BYTES + 16;
/// Requests that may wait in each queue. Past this, the caller with the most gets `Busy`.
const WAITING: usize = 512;
/// Requests of each kind served in one poll.
const SERVED_A_POLL: usize = 32;
/// A bare question about a batch opens no case until the batch has had this many rounds.
const UNDER_WAY_ROUNDS: u64 = 2;

/// The kinds, each with the number served in a second.
const VERDICT: usize = 0;
const INQUIRY: usize = 1;
const PROOF: usize = 2;
const TRAIL: usize = 3;
const CHANGE: usize = 4;
const DOCUMENT: usize = 5;
const SHOWING: usize = 6;
const RATES: [u64; 7] = [10_000, 2000, 1000, 200, 20, 200, 1000];
/// Those that give a failed batch its verdict, and the rest.
pub const FOR_BATCHES: &[usize] = &[VERDICT, INQUIRY, SHOWING];
pub const FOR_ANYONE: &[usize] = &[PROOF, TRAIL, CHANGE, DOCUMENT];
/// With the rate for trails, this makes about 32 MiB a second.
const TRAIL_BYTES: usize = 160 << 10;

pub struct Counters([Counter; RATES.len()]);

struct Counter {
    queue: FairQueue<Origin, (RequestId, Request)>,
    rate: Rate,
}

impl Counters {
    pub fn new() -> Self {
        Self(
            RATES.map(|rate| Counter {
                queue: FairQueue::new(WAITING, WAITING),
                rate: Rate::new(rate),
            }),
        )
    }

    /// A large trail counts as several, since a request for one is a few bytes.
    pub fn charge_trail(&mut self, bytes: usize, now: Steady) {
        self.0[TRAIL].rate.spend(bytes / TRAIL_BYTES, now);
    }

    pub fn waiting(&self) -> usize {
        self.0.iter().map(|counter| counter.queue.len()).sum()
    }
}

impl Witness {
    pub(crate) fn receive(&mut self, id: RequestId, origin: Origin, bytes: &[u8], io: &mut Io) {
        self.totals.requests += 1;
        let request = Some(bytes).filter(|bytes| bytes.len() <= MAX_REQUEST);
        let Some(Ok(request)) = request.map(codec::decode::<Request>) else {
            return self.decline(id, Decline::Invalid, io);
        };
        if let Some(response) = self.station.follower.answer(&request, io.now) {
            return io.finish(id, response);
        }
        match self.kind_of(&request) {
            Err(why) => self.decline(id, why, io),
            Ok(kind) => {
                if let Some((id, _)) = self.counters.0[kind].queue.push(origin, (id, request)) {
                    self.totals.shed += 1;
                    self.decline(id, Decline::Busy, io);
                }
            }
        }
    }

    /// The free checks.
    fn kind_of(&self, request: &Request) -> Result<usize, Decline> {
        let follower = &self.station.follower;
        let kept = self.round - follower.network().params.list_rounds..=self.round;
        match request {
            Request::Verdict(_) => Ok(VERDICT),
            Request::Inquire(receipt) if receipt.body.hop == Hop::ENTRY => Ok(INQUIRY),
            Request::Trail(batch)
                if follower.roster_of(batch).is_none() || !kept.contains(&batch.round) =>
            {
                Err(Decline::Unknown)
            }
            Request::Trail(_) => Ok(TRAIL),
            Request::Show(evidence) => match **evidence {
                Evidence::Notice(_) | Evidence::Refusal(_) | Evidence::Doubled(_) => Ok(SHOWING),
                _ => Err(Decline::Invalid),
            },
            Request::Proof(_) => Ok(PROOF),
            Request::Change(_) => Ok(CHANGE),
            Request::Document(epoch) if *epoch <= follower.newest().epoch => Ok(DOCUMENT),
            Request::Document(_) => Err(Decline::Unknown),
            _ => Err(Decline::Invalid),
        }
    }

    /// Serves what the rates allow. Returns the time until they allow more.
    pub(crate) fn serve(&mut self, kinds: &[usize], io: &mut Io) -> Duration {
        let now = io.now.steady;
        let cost = if kinds == FOR_BATCHES { 1 } else { self.strain.thrift() };
        for &kind in kinds {
            for _ in 0..SERVED_A_POLL {
                let Counter { queue, rate } = &mut self.counters.0[kind];
                let next = rate.wait(now).is_zero().then(|| queue.pop(|_| true));
                let Some((_, (id, request))) = next.flatten() else { break };
                rate.spend(cost, now);
                match self.respond(id, request, io) {
                    Ok(Some(response)) => io.finish(id, codec::encode(&response)),
                    Ok(None) => {}
                    Err(why) => self.decline(id, why, io),
                }
            }
        }
        let busy = kinds
            .iter()
            .map(|kind| &self.counters.0[*kind])
            .filter(|counter| !counter.queue.is_empty());
        busy.map(|counter| counter.rate.wait(now)).min().unwrap_or(Duration::MAX)
    }

    /// `None` if the response will come later.
    fn respond(
        &mut self,
        id: RequestId,
        request: Request,
        io: &mut Io,
    ) -> Result<Option<Response>, Decline> {
        Ok(Some(match request {
            Request::Verdict(batch) => Response::Verdict(self.verdict(batch, Grounds::Bare, io)?),
            Request::Inquire(receipt) => Response::Verdict(self.inquire(receipt, io)?),
            Request::Proof(proof) => self.take_proof(&proof, io).map(|()| Response::Done)?,
            Request::Show(evidence) => self.take_shown(*evidence, io).map(|()| Response::Done)?,
            Request::Change(change) => {
                self.station.liaison.change(*change).map_err(|refused| match refused {
                    lanternwire_directory::BadChange::Taken => Decline::Taken,
                    _ => Decline::Invalid,
                })?;
                Response::Done
            }
            Request::Document(epoch) => {
                let bytes: Option<Bytes> = self.station.liaison.document_bytes(epoch, io);
                Response::Document(bytes.ok_or(Decline::Unknown)?)
            }
            Request::Trail(batch) => {
                self.want_trail(batch, Job::Reader(id), io);
                return Ok(None);
            }
            _ => return Err(Decline::Invalid),
        }))
    }

    fn verdict(
        &mut self,
        batch: BatchId,
        grounds: Grounds,
        io: &mut Io,
    ) -> Result<Verdict, Decline> {
        self.conclude(&batch, io);
        if let Some(verdict) = self.verdicts.get(&batch, io.disk) {
            return Ok(verdict);
        }
        let follower = &self.station.follower;
        follower
            .roster_of(&batch)
            .filter(|_| batch.round <= self.round + 1)
            .ok_or(Decline::Unknown)?;
        if self.cases.get(&batch).is_none() && self.round <= batch.round + UNDER_WAY_ROUNDS {
            return Err(Decline::Pending);
        }
        let case = self.cases.admit(batch, grounds, follower, io.now).ok_or(Decline::Busy)?;
        // A full disk leaves a verdict only here.
        let none = if case.is_baseless() { Decline::Unknown } else { Decline::Pending };
        case.is_missed |= self.round >= batch.round + Schedule::DELIVERY_ROUNDS;
        case.verdict.clone().or_else(|| case.dossier.last_resort(follower.network())).ok_or(none)
    }

    fn inquire(&mut self, receipt: Box<Signed<Receipt>>, io: &mut Io) -> Result<Verdict, Decline> {
        let batch = receipt.body.batch;
        let stored = self.verdicts.get(&batch, io.disk);
        let shown = stored.as_ref().and_then(entry_receipt);
        if shown.is_some_and(|shown| shown.body == receipt.body) {
            return self.verdict(batch, Grounds::Signed, io);
        }
        let Some(roster) = self.station.follower.roster_of(&batch) else {
            return stored.ok_or(Decline::Unknown);
        };
        roster.check(&receipt).map_err(|_| Decline::Invalid)?;
        // The entry told this phone one thing and the rest of the network another.
        if let Some(shown) = shown {
            let (conflict, verdict) = receipt_conflict(shown.clone(), *receipt);
            self.weigh(conflict, io);
            return Ok(verdict);
        }
        if self.round > batch.round {
            self.file(&Evidence::Receipt(receipt), io);
        }
        self.verdict(batch, Grounds::Signed, io)
    }

    /// Every phone in a failed batch may show the same statement, so a repeat costs no check.
    fn take_shown(&mut self, evidence: Evidence, io: &mut Io) -> Result<(), Decline> {
        let batch = *batch_of(&evidence);
        let roster = self.station.follower.roster_of(&batch).ok_or(Decline::Unknown)?;
        if self.cases.get(&batch).is_some_and(|case| case.dossier.holds(&evidence)) {
            return Ok(());
        }
        let fact = check_evidence(roster, &evidence).map_err(|_| Decline::Invalid)?;
        self.act_on(fact, evidence, io);
        Ok(())
    }

    fn take_proof(&mut self, proof: &Proof, io: &mut Io) -> Result<(), Decline> {
        if !self.is_convictable(accused(proof).0) {
            return Ok(());
        }
        let judged = judge(self.station.follower.network().id(), proof);
        self.totals.false_evidence += u64::from(judged.is_err());
        self.convict(judged.map_err(|_| Decline::Invalid)?, io);
        Ok(())
    }

    pub(crate) fn decline(&mut self, id: RequestId, why: Decline, io: &mut Io) {
        io.finish(id, self.station.follower.decline(why, io.now));
    }
}
