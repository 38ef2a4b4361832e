//! Sharing one fetch of a batch's trail among all who wait on it, within a budget of bytes.
//!
//! Cascades take turns in the budget, so a flood aimed at one harms no other, and each has a limit
//! of its own, so that the flood doesn't make witnesses fill its relays' links.

use std::collections::{BTreeMap, VecDeque};

use lanternwire_follower::Follower;
use lanternwire_machine::{Awake, Io, Rate, RequestId, Steady};
use lanternwire_message::MessageId;
use lanternwire_protocol::packet::Sent;
use lanternwire_protocol::wire::Answered;
use lanternwire_protocol::{
    BatchId, Complaint, Evidence, Lists, NodeId, Schedule, Trail, Vouchers,
};

use super::fetch::{Fetch, Wanted};
use crate::BURST;
use crate::freight::Freight;

/// Fetches that may be waiting for their entries at once, each for a different cascade. One that
/// has gone on to the other relays holds no place, or a dead entry could block the rest.
const MAX_YOUNG: usize = 16;
/// The most trails that are kept for later jobs.
const KEPT_TRAILS: usize = 1024;
/// What any trail is charged besides its lists: about the work of checking its signatures.
const BASE_BYTES: usize = 256 << 10;
/// The same for an excerpt, whose mailboxes' signatures go unchecked.
const EXCERPT_BYTES: usize = 48 << 10;
/// The bytes that are checked in one poll, unless one trail has more.
const BYTES_A_POLL: usize = 1 << 20;

#[derive(Clone, Copy)]
pub struct Limits {
    /// Past this, a job for the oldest batch of the busiest cascade is dropped.
    pub jobs: usize,
    pub bytes_a_second: u64,
    /// The most of that which one cascade's relays are asked for.
    pub cascade_bytes_a_second: u64,
    pub kept_bytes: usize,
}

/// What fetching draws on.
pub struct Means<'a> {
    pub follower: &'a Follower,
    pub freight: &'a mut Freight,
    /// Each byte is charged this many times.
    pub thrift: usize,
}

/// Something that needs a trail.
pub enum Job {
    Complaint(MessageId, Box<(Complaint, Option<Vouchers>)>),
    /// One of this witness's loops, and the damaged answer that came back.
    Loop(Box<Sent>, Box<Answered>),
    /// One of its loops in a failed slice, whose blank answer would hide a change by the exit.
    Blank(Box<Sent>),
    /// One of its loops that has had no answer.
    Missing(Box<Sent>),
    Reader(RequestId),
}

impl Job {
    fn lists(&self) -> Lists {
        match self {
            Self::Complaint(_, filed) => filed.0.lists(),
            Self::Loop(..) | Self::Blank(_) | Self::Missing(_) => Lists::ALL,
            Self::Reader(_) => Lists::OUTWARD,
        }
    }
}

pub struct Trails {
    limits: Limits,
    lanes: BTreeMap<u16, Lane>,
    jobs: usize,
    /// The cascade whose turn is next.
    turn: u16,
    fetches: BTreeMap<Wanted, Fetch>,
    /// The least recently used first.
    kept: VecDeque<Fetch>,
    next_sweep: Awake,
    bytes: Rate,
    pub fetched: u64,
}

/// One cascade's jobs that wait for a fetch to begin.
struct Lane {
    batches: BTreeMap<Wanted, Vec<Job>>,
    arrivals: VecDeque<Wanted>,
    jobs: usize,
    oldest_first: bool,
    bytes: Rate,
}

impl Trails {
    pub fn new(limits: Limits) -> Self {
        let (lanes, fetches, kept, next_sweep) = Default::default();
        let bytes = Rate::new(limits.bytes_a_second, BURST);
        Self { limits, lanes, jobs: 0, turn: 0, fetches, kept, next_sweep, bytes, fetched: 0 }
    }

    /// Queues a job for a batch that is in a held directory. Returns one that had to be dropped.
    pub fn push(&mut self, batch: BatchId, job: Job) -> Option<Job> {
        let wanted = (batch, job.lists());
        if let Some(place) = self.kept.iter().position(|kept| kept.wanted == wanted) {
            self.fetches.extend(self.kept.remove(place).map(|kept| (wanted, kept)));
        }
        self.jobs += 1;
        if let Some(fetch) = self.fetches.get_mut(&wanted) {
            fetch.jobs.push_back(job);
        } else {
            self.lane(&batch).push(wanted, job);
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

    fn lane(&mut self, batch: &BatchId) -> &mut Lane {
        self.lanes.entry(batch.cascade).or_insert_with(|| Lane {
            batches: BTreeMap::new(),
            arrivals: VecDeque::new(),
            jobs: 0,
            oldest_first: false,
            bytes: Rate::new(self.limits.cascade_bytes_a_second, BURST),
        })
    }

    /// Withdraws some of a batch's jobs, unless its fetch has begun.
    pub fn retain(&mut self, wanted: &Wanted, keep: impl Fn(&Job) -> bool) {
        let lane =
            self.lanes.get_mut(&wanted.0.cascade).filter(|lane| lane.batches.contains_key(wanted));
        let Some(lane) = lane else { return };
        let (kept, withdrawn): (Vec<_>, Vec<_>) = lane.take(wanted).into_iter().partition(keep);
        self.jobs -= withdrawn.len();
        kept.into_iter().for_each(|job| lane.push(*wanted, job));
    }

    pub fn waiting(&self) -> usize {
        self.jobs
    }

    /// Begins as many fetches as the budget allows, and widens those that have had no luck.
    /// `packets` gives a batch's size, if that is known.
    pub fn advance(
        &mut self,
        means: Means,
        mut packets: impl FnMut(&BatchId, &mut Io) -> Option<u32>,
        io: &mut Io,
    ) {
        let Means { follower, freight, thrift } = means;
        self.retire(io.now.awake);
        // On a slow line every entry seems slow, and five copies of each trail would slow it further.
        let copies = self.fetches.values_mut().map(|fetch| fetch.widen(freight, io)).sum();
        self.bytes.spend(copies, io.now.steady);
        while let Some(wanted @ (batch, lists)) = self.next_in_turn(follower, freight, io) {
            let jobs = self.lane(&batch).take(&wanted);
            // If its directory has since been dropped, nobody is asked and its time runs out.
            let roster = follower.roster_of(&batch).unwrap_or(follower.newest()).clone();
            let most = roster.params.max_packets(0) as u32;
            let bytes = lists.bytes(packets(&batch, io).unwrap_or(0).min(most));
            let mut fetch = Fetch::begin(wanted, roster, jobs, bytes, freight, io);
            fetch.settled = follower.round(io.now) > batch.round + 2 * Schedule::DELIVERY_ROUNDS;
            self.fetches.insert(wanted, fetch);
            let base = if lists.is_excerpt() { EXCERPT_BYTES } else { BASE_BYTES };
            self.bytes.spend(thrift * (base + bytes), io.now.steady);
            self.lane(&batch).bytes.spend(bytes, io.now.steady);
            self.fetched += 1;
        }
    }

    /// A cascade waits while one of its relays still owes this witness something large.
    fn next_in_turn(&mut self, follower: &Follower, freight: &Freight, io: &Io) -> Option<Wanted> {
        let now = io.now.awake;
        if self.jobs == 0 || !self.bytes.has_room(io.now.steady) {
            return None;
        }
        let young = self.fetches.values().filter(|one| one.is_young(now) && !one.is_ready(now));
        let busy: Vec<u16> = young.map(|fetch| fetch.wanted.0.cascade).collect();
        let has_room = |(batch, _): &Wanted| {
            let relays = follower.roster(batch.epoch).and_then(|roster| roster.cascade(batch).ok());
            relays.into_iter().flatten().all(|relay| freight.has_room(relay.id, now))
        };
        let in_turn = self.lanes.range(self.turn..).chain(self.lanes.range(..self.turn));
        let free = in_turn.filter(|(cascade, _)| busy.len() < MAX_YOUNG && !busy.contains(cascade));
        let free = free.filter(|(_, lane)| lane.bytes.has_room(io.now.steady));
        let wanted @ (batch, _) = free.filter_map(|(_, lane)| lane.next()).find(has_room)?;
        self.turn = batch.cascade.wrapping_add(1);
        self.lanes.get_mut(&batch.cascade)?.oldest_first ^= true;
        Some(wanted)
    }

    /// The fetches that this trail answers, each with its sender's place.
    pub fn awaiting(&mut self, from: NodeId, trail: &Trail) -> Vec<(usize, &mut Fetch)> {
        let fetches =
            self.fetches.range_mut((trail.batch, Lists::NONE)..=(trail.batch, Lists::ALL));
        fetches.filter_map(|(_, fetch)| Some((fetch.awaits(from, trail)?, fetch))).collect()
    }

    /// Checks a turn's worth of the trails that have come. Returns any forks that they show.
    pub fn check(&mut self, now: Steady) -> Vec<Evidence> {
        let (mut checked, mut conflicts) = (0, Vec::new());
        for fetch in self.fetches.values_mut() {
            while checked < BYTES_A_POLL
                && let Some((size, charge, conflict)) = fetch.check()
            {
                checked += BASE_BYTES + size;
                self.bytes.spend(charge, now);
                let lane = self.lanes.entry(fetch.wanted.0.cascade);
                lane.and_modify(|lane| lane.bytes.spend(charge, now));
                conflicts.extend(conflict);
            }
        }
        conflicts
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
        self.fetches
            .values()
            .any(|fetch| fetch.has_unchecked() || !fetch.jobs.is_empty() && fetch.is_ready(now))
    }

    fn retire(&mut self, now: Awake) {
        if now >= self.next_sweep {
            self.kept.retain(|fetch| fetch.is_worth_keeping(now));
            self.next_sweep = now + BURST;
        }
        let over = |_: &Wanted, one: &mut Fetch| {
            one.jobs.is_empty() && !one.has_unchecked() && one.is_ready(now)
        };
        for (_, mut fetch) in
            self.fetches.extract_if(.., over).filter(|(_, one)| one.is_worth_keeping(now))
        {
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
    fn push(&mut self, wanted: Wanted, job: Job) {
        let jobs = self.batches.entry(wanted).or_default();
        if jobs.is_empty() {
            self.arrivals.push_back(wanted);
        }
        jobs.push(job);
        self.jobs += 1;
    }

    /// The newest batch and the one that has waited longest, in turn. Real complaints are
    /// about recent batches, and none may wait for ever.
    fn next(&self) -> Option<Wanted> {
        let newest = self.batches.keys().next_back().filter(|_| !self.oldest_first);
        newest.or(self.arrivals.front()).copied()
    }

    fn take(&mut self, wanted: &Wanted) -> Vec<Job> {
        self.arrivals.retain(|other| other != wanted);
        let jobs = self.batches.remove(wanted).unwrap_or_default();
        self.jobs -= jobs.len();
        jobs
    }

    fn shed(&mut self) -> Option<Job> {
        let mut oldest = self.batches.first_entry()?;
        let job = oldest.get_mut().pop();
        if oldest.get().is_empty() {
            let (wanted, _) = oldest.remove_entry();
            self.arrivals.retain(|other| *other != wanted);
        }
        self.jobs -= 1;
        job
    }
}
