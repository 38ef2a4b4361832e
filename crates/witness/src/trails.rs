//! Sharing one fetch of a batch's trail among all who wait on it, within a budget of bytes.
//!
//! Cascades take turns in the budget, so a flood aimed at one harms no other. The witness's own
//! loops, and answers that it carries, wait for no turn.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use lanternwire_follower::Follower;
use lanternwire_machine::{Awake, Bytes, Io, RequestId};
use lanternwire_message::MessageId;
use lanternwire_protocol::packet::Sent;
use lanternwire_protocol::{Answers, BatchId, Complaint, Evidence, NodeId, Trail};

use crate::fetch::Fetch;
use crate::rate::Rate;

/// Fetches that may be waiting for their entries at once, each for a different cascade. One that
/// has gone on to the other relays holds no place, or a dead entry could block the rest.
const MAX_YOUNG: usize = 8;
/// The most whole trails that are kept for later jobs.
const KEPT_TRAILS: usize = 256;
/// What any trail is charged besides its lists: about the work of checking its signatures.
const BASE_BYTES: usize = 64 << 10;

#[derive(Clone, Copy)]
pub struct Limits {
    /// Past this, a job for the oldest batch of the busiest cascade is dropped.
    pub jobs: usize,
    pub bytes_a_second: u64,
    pub kept_bytes: usize,
}

/// Something that needs a trail.
pub enum Job {
    Complaint(MessageId, Box<Complaint>),
    /// One of this witness's loops, and the damaged answer that came back.
    Loop(Box<Sent>, Bytes),
    /// To be checked, and carried across a cut link.
    Answers(Answers),
    Reader(RequestId),
}

pub struct Trails {
    limits: Limits,
    lanes: BTreeMap<u16, Lane>,
    urgent: BTreeSet<BatchId>,
    jobs: usize,
    /// The cascade whose turn is next.
    turn: u16,
    fetches: BTreeMap<BatchId, Fetch>,
    /// The least recently used first.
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
    newest_first: bool,
}

impl Trails {
    pub fn new(limits: Limits) -> Self {
        let (lanes, urgent, fetches, kept) = Default::default();
        let bytes = Rate::new(limits.bytes_a_second);
        Self { limits, lanes, urgent, jobs: 0, turn: 0, fetches, kept, bytes, fetched: 0 }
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
            self.urgent.extend(matches!(job, Job::Loop(..) | Job::Answers(_)).then_some(batch));
            self.lanes.entry(batch.cascade).or_default().push(batch, job);
        }
        if self.jobs <= self.limits.jobs {
            return None;
        }
        self.jobs -= 1;
        let fetch = self.fetches.values_mut().max_by_key(|fetch| fetch.jobs.len());
        let most = fetch.as_ref().map_or(0, |fetch| fetch.jobs.len());
        match self.lanes.values_mut().filter(|lane| lane.jobs > most).max_by_key(|lane| lane.jobs) {
            Some(lane) => lane.shed(),
            None => fetch?.jobs.pop_back(),
        }
    }

    pub fn waiting(&self) -> usize {
        self.jobs
    }

    /// Begins as many fetches as the budget allows, and widens those that have had no luck.
    pub fn advance(&mut self, follower: &Follower, io: &mut Io) {
        self.retire(io.now.awake);
        self.fetches.values_mut().for_each(|fetch| fetch.widen(io));
        while let Some(batch) = self.urgent.pop_first().or_else(|| self.next_in_turn(io)) {
            let jobs = self.lanes.entry(batch.cascade).or_default().take(&batch);
            // If its directory has since been dropped, nobody is asked and its time runs out.
            let roster = follower.roster_of(&batch).unwrap_or(follower.newest()).clone();
            self.fetches.insert(batch, Fetch::begin(batch, roster, jobs, io));
            self.bytes.spend(BASE_BYTES, io.now.steady);
            self.fetched += 1;
        }
    }

    fn next_in_turn(&mut self, io: &Io) -> Option<BatchId> {
        let now = io.now.awake;
        let young = self.fetches.values().filter(|one| one.is_young(now) && !one.is_ready(now));
        let busy: Vec<u16> = young.map(|fetch| fetch.batch.cascade).collect();
        if busy.len() >= MAX_YOUNG || !self.bytes.wait(io.now.steady).is_zero() {
            return None;
        }
        let mut in_turn = self.lanes.range(self.turn..).chain(self.lanes.range(..self.turn));
        let cascade = *in_turn.find(|(cascade, lane)| lane.jobs > 0 && !busy.contains(cascade))?.0;
        self.turn = cascade.wrapping_add(1);
        self.lanes.get_mut(&cascade)?.next()
    }

    /// Takes a relay's trail, if it was asked for. Returns any fork that it shows.
    pub fn take(&mut self, from: NodeId, trail: &Trail, io: &Io) -> Option<Evidence> {
        let fetch = self.fetches.get_mut(&trail.batch)?;
        let (bytes, conflict) = fetch.take(fetch.awaits(from, trail)?, trail.clone());
        self.bytes.spend(bytes, io.now.steady);
        conflict
    }

    /// The next job whose trail has come, or has had its time.
    pub fn pop(&mut self, now: Awake) -> Option<(Job, &mut Fetch)> {
        let ready =
            self.fetches.values_mut().filter(|one| !one.jobs.is_empty() && one.is_ready(now));
        // Shortest first, so that a flood of complaints about one batch holds up no other.
        let fetch = ready.min_by_key(|fetch| fetch.jobs.len())?;
        self.jobs -= 1;
        Some((fetch.jobs.pop_front()?, fetch))
    }

    pub fn has_ready(&self, now: Awake) -> bool {
        self.fetches.values().any(|fetch| !fetch.jobs.is_empty() && fetch.is_ready(now))
    }

    fn retire(&mut self, now: Awake) {
        let over = |_: &BatchId, fetch: &mut Fetch| fetch.jobs.is_empty() && fetch.is_ready(now);
        for (_, mut fetch) in self.fetches.extract_if(.., over).filter(|(_, one)| one.is_whole()) {
            fetch.response = None;
            self.kept.push_back(fetch);
            let mut held: usize = self.kept.iter().map(Fetch::bytes).sum();
            while held > self.limits.kept_bytes || self.kept.len() > KEPT_TRAILS {
                held -= self.kept.pop_front().map_or(held, |oldest| oldest.bytes());
            }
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

    /// The newest batch and the one that has waited longest, in turn. Real complaints are
    /// about recent batches, and none may wait for ever.
    fn next(&mut self) -> Option<BatchId> {
        self.newest_first = !self.newest_first;
        let newest = self.batches.keys().next_back().filter(|_| self.newest_first);
        newest.or(self.arrivals.front()).copied()
    }

    fn take(&mut self, batch: &BatchId) -> Vec<Job> {
        self.arrivals.retain(|other| other != batch);
        let jobs = self.batches.remove(batch).unwrap_or_default();
        self.jobs -= jobs.len();
        jobs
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
