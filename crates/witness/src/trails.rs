//! Fetching a batch's whole trail from its five relays, once for all who wait on it.
//!
//! A request names a batch and nothing in it, so relays learn nothing of whose packet is in
//! question. Trails are large, so fetches are limited for each cascade, in number and in bytes.

use std::collections::{BTreeMap, VecDeque};

use lanternwire_evidence::{BadTrail, Chain};
use lanternwire_follower::Follower;
use lanternwire_machine::{Awake, Bytes, Io, RequestId};
use lanternwire_message::MessageId;
use lanternwire_protocol::packet::Sent;
use lanternwire_protocol::wire::{Message, Response};
use lanternwire_protocol::{
    BatchId, Complaint, Evidence, HOPS, Hop, NodeId, Roster, Round, Trail, codec,
};

use crate::rate::Rate;

/// Jobs that may wait, about 55 MB of them. Past this, one for the oldest batch of the busiest
/// cascade is dropped, so a flood aimed at one cascade or at history harms nothing else.
const MAX_JOBS: usize = 16_384;
/// Fetches that may be open at once, and that one cascade may begin in a round.
const MAX_FETCHES: usize = 16;
const FETCHES_A_ROUND: u8 = 4;
const BYTES_A_SECOND: u64 = 32 << 20;
/// Whole trails are kept for later jobs, the newest first, up to this many digests (64 MiB).
const KEPT_DIGESTS: usize = 2 << 20;
const KEPT_TRAILS: usize = 256;

/// Something that needs a trail.
pub enum Job {
    Complaint(MessageId, Box<Complaint>),
    /// One of this witness's loops, and the damaged answer that came back.
    Loop(Box<Sent>, Bytes),
    Reader(RequestId),
}

pub struct Trails {
    lanes: BTreeMap<u16, Lane>,
    jobs: usize,
    /// The cascade whose turn is next.
    turn: u16,
    fetches: BTreeMap<BatchId, Fetch>,
    kept: VecDeque<Fetch>,
    bytes: Rate,
    pub fetched: u64,
}

/// One cascade's jobs that wait for a fetch to begin.
#[derive(Default)]
struct Lane {
    batches: BTreeMap<BatchId, Vec<Job>>,
    arrivals: VecDeque<BatchId>,
    jobs: usize,
    begun: (Round, u8),
    newest_first: bool,
}

pub struct Fetch {
    pub batch: BatchId,
    roster: Roster,
    deadline: Awake,
    answered: [bool; HOPS],
    /// One chain, unless a relay signed two receipts.
    pub chains: Vec<Chain>,
    jobs: VecDeque<Job>,
    response: Option<Bytes>,
}

impl Trails {
    pub fn new() -> Self {
        let (lanes, fetches, kept) = Default::default();
        let bytes = Rate::new(BYTES_A_SECOND);
        Self { lanes, jobs: 0, turn: 0, fetches, kept, bytes, fetched: 0 }
    }

    /// Queues a job for a batch that is in a held directory. Returns one that had to be dropped.
    pub fn push(&mut self, batch: BatchId, job: Job) -> Option<Job> {
        if let Some(place) = self.kept.iter().position(|kept| kept.batch == batch) {
            self.fetches.extend(self.kept.remove(place).map(|kept| (batch, kept)));
        }
        self.jobs += 1;
        if let Some(fetch) = self.fetches.get_mut(&batch) {
            fetch.jobs.push_back(job);
        } else {
            self.lanes.entry(batch.cascade).or_default().push(batch, job);
        }
        if self.jobs <= MAX_JOBS {
            return None;
        }
        self.jobs -= 1;
        let lane = self.lanes.values_mut().max_by_key(|lane| lane.jobs);
        match (lane, self.fetches.values_mut().max_by_key(|fetch| fetch.jobs.len())) {
            (Some(lane), fetch) if fetch.as_ref().is_none_or(|f| f.jobs.len() < lane.jobs) => {
                lane.shed()
            }
            (_, fetch) => fetch?.jobs.pop_back(),
        }
    }

    pub fn waiting(&self) -> usize {
        self.jobs
    }

    /// Begins as many fetches as the budgets allow, a cascade at a time.
    pub fn begin(&mut self, follower: &Follower, io: &mut Io) {
        let round = follower.round(io.now);
        while self.fetches.len() < MAX_FETCHES && self.bytes.wait(io.now.steady).is_zero() {
            let in_turn = self.lanes.range(self.turn..).chain(self.lanes.range(..self.turn));
            let mut ready = in_turn.filter(|(_, lane)| lane.is_ready(round));
            let Some(cascade) = ready.next().map(|(cascade, _)| *cascade) else { return };
            self.turn = cascade.wrapping_add(1);
            let lane = self.lanes.entry(cascade).or_default();
            let Some((batch, jobs)) = lane.pop(round) else { continue };
            // A directory that has since been dropped leaves nobody to ask.
            let roster = follower.roster_of(&batch);
            let question = codec::encode(&Message::WantTrail(batch));
            for relay in roster.and_then(|roster| roster.cascade(&batch).ok()).into_iter().flatten()
            {
                io.send(relay.id, question.clone());
            }
            let fetch = Fetch {
                batch,
                roster: roster.unwrap_or(follower.newest()).clone(),
                deadline: io.now.awake + follower.newest().params.rounds(2),
                answered: [roster.is_none(); HOPS],
                chains: Vec::new(),
                jobs: jobs.into(),
                response: None,
            };
            self.fetches.insert(batch, fetch);
            self.fetched += 1;
        }
    }

    /// Takes a relay's trail, if it was asked for. Returns any fork that it shows.
    pub fn take(&mut self, from: NodeId, trail: Trail, io: &Io) -> Option<Evidence> {
        let fetch = self.fetches.get_mut(&trail.batch)?;
        let place =
            fetch.roster.cascade(&trail.batch).ok()?.iter().position(|one| one.id == from)?;
        // One without lists may answer a question about statements, with this one's still to come.
        let listless = trail.lists.is_empty() && !trail.receipts.is_empty();
        if listless || std::mem::replace(&mut fetch.answered[place], true) {
            return None;
        }
        let (before, size) = (fetch.digests(), digests(&trail));
        let conflict = fetch.merge(trail);
        // Charged only for what checked, so that a liar can't spend the budget with junk.
        self.bytes.spend(32 * size.min(fetch.digests().max(before)), io.now.steady);
        conflict
    }

    /// The next job whose trail has come, or has had its time.
    pub fn pop(&mut self, now: Awake) -> Option<(Job, &mut Fetch)> {
        self.retire(now);
        let ready = self.fetches.values_mut().filter(|fetch| fetch.is_ready(now));
        // Shortest first, so that a flood of complaints about one batch holds up no other.
        let fetch = ready.filter(|fetch| !fetch.jobs.is_empty()).min_by_key(|f| f.jobs.len())?;
        self.jobs -= 1;
        Some((fetch.jobs.pop_front()?, fetch))
    }

    pub fn has_ready(&self, now: Awake) -> bool {
        self.fetches.values().any(|fetch| !fetch.jobs.is_empty() && fetch.is_ready(now))
    }

    fn retire(&mut self, now: Awake) {
        let over = |_: &BatchId, fetch: &mut Fetch| fetch.jobs.is_empty() && fetch.is_over(now);
        let mut whole =
            self.fetches.extract_if(.., over).filter(|(_, fetch)| fetch.is_whole()).peekable();
        if whole.peek().is_none() {
            return;
        }
        self.kept.extend(whole.map(|(_, fetch)| Fetch { response: None, ..fetch }));
        let mut held: usize = self.kept.iter().map(Fetch::digests).sum();
        while held > KEPT_DIGESTS || self.kept.len() > KEPT_TRAILS {
            held -= self.kept.pop_front().map_or(held, |oldest| oldest.digests());
        }
    }
}

impl Lane {
    fn push(&mut self, batch: BatchId, job: Job) {
        let jobs = self.batches.entry(batch).or_default();
        if jobs.is_empty() {
            self.arrivals.push_back(batch);
        }
        jobs.push(job);
        self.jobs += 1;
    }

    fn is_ready(&self, round: Round) -> bool {
        self.jobs > 0 && self.begun != (round, FETCHES_A_ROUND)
    }

    /// Takes the newest batch and the one that has waited longest, in turn. Real complaints are
    /// about recent batches, and none may wait for ever.
    fn pop(&mut self, round: Round) -> Option<(BatchId, Vec<Job>)> {
        self.begun = (round, if self.begun.0 == round { self.begun.1 + 1 } else { 1 });
        self.newest_first = !self.newest_first;
        let newest = self.batches.keys().next_back().filter(|_| self.newest_first);
        let batch = *newest.or(self.arrivals.front())?;
        self.arrivals.retain(|other| *other != batch);
        let jobs = self.batches.remove(&batch)?;
        self.jobs -= jobs.len();
        Some((batch, jobs))
    }

    fn shed(&mut self) -> Option<Job> {
        let mut oldest = self.batches.first_entry()?;
        let job = oldest.get_mut().pop();
        if oldest.get().is_empty() {
            let (batch, _) = oldest.remove_entry();
            self.arrivals.retain(|other| *other != batch);
        }
        self.jobs -= 1;
        job
    }
}

impl Fetch {
    fn merge(&mut self, trail: Trail) -> Option<Evidence> {
        let known = |held: &Chain| {
            let held = held.trail();
            held.receipts.starts_with(&trail.receipts)
                && held.back.returns.starts_with(&trail.back.returns)
                && held.back.lists.len() >= trail.back.lists.len()
        };
        if trail.receipts.is_empty() || self.chains.iter().any(known) {
            return None;
        }
        let chain = Chain::check(&self.roster, trail).ok()?;
        self.response = None;
        let mut conflict = None;
        for held in &mut self.chains {
            match held.merge(chain.clone()) {
                Err(BadTrail::Conflict(evidence)) => conflict = Some(*evidence),
                _ => return conflict,
            }
        }
        // A liar's second receipt must not hide the one that it is caught by.
        self.chains.push(chain);
        conflict
    }

    /// Whether a chain has every list, out and back.
    pub fn is_whole(&self) -> bool {
        self.chains.iter().any(|chain| chain.answers(Hop::ENTRY.index()).is_some())
    }

    fn is_over(&self, now: Awake) -> bool {
        now >= self.deadline || self.answered.iter().all(|answered| *answered)
    }

    /// A whole chain holds every honest relay's statements, so nobody else need be waited for.
    fn is_ready(&self, now: Awake) -> bool {
        self.is_whole() || self.is_over(now)
    }

    fn digests(&self) -> usize {
        self.chains.iter().map(|chain| digests(chain.trail())).sum()
    }

    /// The fullest trail as a public response, encoded once.
    pub fn response(&mut self) -> Option<Bytes> {
        let trail = self.chains.iter().map(Chain::trail).max_by_key(|trail| digests(trail))?;
        let encode = || codec::encode(&Response::Trail(Box::new(trail.clone())));
        Some(self.response.get_or_insert_with(encode).clone())
    }
}

fn digests(trail: &Trail) -> usize {
    trail.lists.iter().chain(&trail.back.lists).map(Vec::len).sum()
}
