//! From a complaint, or a loop that went wrong, to a proof or a finding.

mod fetch;
mod trails;

use lanternwire_evidence::{Examined, examine_with};
use lanternwire_machine::{Awake, Duration, Io, NodeId, Now};
use lanternwire_protocol::packet::{Damage, Layer, Sent, answer_len, packet_len, peel_revealed};
use lanternwire_protocol::wire::Decline;
use lanternwire_protocol::{
    BatchId, Complaint, Digest, Evidence, Finding, HOPS, Hop, Lists, MailboxId, Params, Roster,
    Round, Trail,
};

use crate::case::statements;
use crate::cases::Cases;
use crate::event::{Event, Events};
use crate::freight::Freight;
use crate::station::Station;
use fetch::Fetch;
pub use trails::Job;
use trails::{Limits, Means, Trails};

/// Jobs done in one poll, so that pings and evidence never wait behind many.
const JOBS_A_POLL: usize = 16;
/// How soon jobs that wait for a trail or a budget are looked at again.
const RETRY: Duration = Duration::from_millis(20);

/// The lists that one cascade is asked for in a round, on a mere doubt.
const DOUBT_BYTES: u64 = 48 << 10;
/// However strained, a witness fetches trails for evidence at this fraction of its usual rate.
const EVIDENCE_THRIFT: usize = 8;

pub struct Examiner {
    /// One for each [`Purpose`].
    trails: [Trails; Purpose::ALL.len()],
    pub examined: u64,
    pub shed: u64,
}

/// In order of priority. A request for a trail costs a visitor far less than a complaint does, and
/// the witness's own loops cost an enemy nothing, so they share no budget.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    Own,
    Complaints,
    Readers,
    /// Loops that are late, or whose slices failed. A slow line or a dead mailbox makes one in every
    /// batch, so of large batches only a few are traced.
    Doubts,
}

impl Purpose {
    pub const ALL: [Self; 4] = [Self::Own, Self::Complaints, Self::Readers, Self::Doubts];

    fn limits(self, params: &Params) -> Limits {
        let (jobs, bytes_a_second, cascade_bytes_a_second, kept_bytes) = match self {
            Self::Own => (4096, 16 << 20, Params::ANSWER_RATE, 16 << 20),
            Self::Complaints => (16_384, 32 << 20, 512 << 10, 128 << 20),
            Self::Readers => (512, 8 << 20, 512 << 10, 16 << 20),
            Self::Doubts => (1024, 8 << 20, DOUBT_BYTES * 1000 / params.round_ms, 0),
        };
        Limits { jobs, bytes_a_second, cascade_bytes_a_second, kept_bytes }
    }
}

impl Examiner {
    pub fn new(params: &Params) -> Self {
        Self {
            trails: Purpose::ALL.map(|one| Trails::new(one.limits(params))),
            examined: 0,
            shed: 0,
        }
    }

    /// Queues a job. If another had to be dropped for it, gives that one's end.
    pub fn want(&mut self, batch: BatchId, job: Job) -> Option<Event> {
        let purpose = match job {
            Job::Loop(..) => Purpose::Own,
            Job::Complaint(..) => Purpose::Complaints,
            Job::Reader(_) => Purpose::Readers,
            Job::Missing(_) | Job::Blank(_) => Purpose::Doubts,
        };
        let dropped = self.trails[purpose as usize].push(batch, job)?;
        self.shed += u64::from(purpose != Purpose::Doubts);
        match dropped {
            Job::Complaint(name, _) => Some(Event::Found(name, Finding::NoRecord)),
            Job::Reader(request) => Some(Event::Read(request, Err(Decline::Busy))),
            Job::Loop(..) | Job::Missing(_) | Job::Blank(_) => None,
        }
    }

    /// Under load a loop is often overdue, and then comes back before its turn to be traced.
    pub fn withdraw(&mut self, batch: &BatchId, digest: Digest) {
        let is_other = |job: &Job| !matches!(job, Job::Missing(sent) if sent.digest(0) == digest);
        self.trails[Purpose::Doubts as usize].retain(&(*batch, Lists::ALL), is_other);
    }

    pub fn take_trail(&mut self, from: NodeId, trail: Trail) {
        let waiting: Vec<_> =
            self.trails.iter_mut().flat_map(|one| one.awaiting(from, &trail)).collect();
        let copies = std::iter::repeat_n(trail, waiting.len());
        waiting
            .into_iter()
            .zip(copies)
            .for_each(|((place, fetch), trail)| fetch.take(place, trail));
    }

    /// Checks a turn's worth of the trails that have come, and does a turn's worth of their jobs.
    pub fn work(&mut self, purpose: Purpose, events: &mut Events, now: Now) {
        let trails = &mut self.trails[purpose as usize];
        events.extend(trails.check(now.steady).into_iter().map(Event::Conflict));
        for _ in 0..JOBS_A_POLL {
            let Some((job, fetch)) = trails.pop(now.awake) else { break };
            self.examined += u64::from(!matches!(job, Job::Reader(_)));
            do_job(job, fetch, events);
            // A batch that never came back is a matter for a case, whoever mentioned it.
            let unfinished = fetch.chains.iter().filter(|_| !fetch.is_whole());
            events.extend(unfinished.flat_map(|one| statements(one.trail())).map(Event::Shown));
        }
    }

    /// Begins the fetches that the budget allows, with each byte charged up to `thrift` times.
    pub fn fetch(
        &mut self,
        purpose: Purpose,
        thrift: usize,
        (cases, freight): (&Cases, &mut Freight),
        station: &Station,
        io: &mut Io,
    ) {
        let thrift = match purpose {
            Purpose::Own | Purpose::Complaints => thrift.min(EVIDENCE_THRIFT),
            Purpose::Readers | Purpose::Doubts => thrift,
        };
        let means = Means { follower: &station.follower, freight, thrift };
        self.trails[purpose as usize].advance(means, |batch, io| cases.packets(batch, io.disk), io);
    }

    /// The time until it can go on.
    pub fn wait(&self, now: Awake) -> Duration {
        if self.trails.iter().any(|trails| trails.has_ready(now)) {
            Duration::ZERO
        } else if self.waiting() > 0 {
            RETRY
        } else {
            Duration::MAX
        }
    }

    pub fn waiting(&self) -> usize {
        self.trails.iter().map(Trails::waiting).sum()
    }

    pub fn fetched(&self) -> u64 {
        self.trails.iter().map(|trails| trails.fetched).sum()
    }
}

/// The cheap checks, which cost at most one key exchange and no message. A complaint that fails
/// them gets this finding at once.
pub fn screen(complaint: &Complaint, roster: Option<&Roster>, round: Round) -> Option<Finding> {
    let Complaint { batch, hop, packet, answer, secrets } = complaint;
    let kept = |roster: &&Roster| (round - roster.params.list_rounds..round).contains(&batch.round);
    let Some(roster) = roster.filter(kept) else { return Some(Finding::NoRecord) };
    let shaped = packet.len() == packet_len(&roster.params, hop.index())
        && [0, answer_len(&roster.params, hop.index())].contains(&answer.len())
        && (1..=2).contains(&secrets.len());
    let opens = shaped
        && roster.relay(batch, *hop).is_ok_and(|relay| {
            let (mix_key, mailboxes) = (relay.mix_key, roster.mailbox_count());
            let layer = Layer { batch: *batch, hop: *hop, mix_key, mailboxes };
            peel_revealed(&layer, &secrets[0], packet).is_some()
        });
    (!opens).then_some(Finding::NoFault)
}

fn do_job(job: Job, fetch: &mut Fetch, events: &mut Events) {
    match job {
        Job::Reader(request) => {
            events.push_back(Event::Read(request, fetch.response().ok_or(Decline::Unknown)));
        }
        Job::Complaint(name, filed) => {
            let (complaint, vouchers) = *filed;
            let conflict = vouchers.and_then(|vouchers| fetch.contradiction(&vouchers));
            let finding = match conflict {
                Some(Evidence::Proof(_)) => Finding::Convicted,
                _ => finding(examine_all(fetch, &complaint), events),
            };
            events.extend(conflict.map(Event::Conflict));
            events.push_back(Event::Found(name, finding));
        }
        Job::Missing(sent) => _ = finding(trace_loop(fetch, &sent, &[], &[]), events),
        Job::Blank(sent) => {
            finding(examine_all(fetch, &sent.complaint(Hop::EXIT, &[], &[])), events);
        }
        Job::Loop(sent, answered) => {
            let (answer, failed) = (&answered.answer, &answered.returned.body.failed);
            let is_junk = sent.open(answer, failed) == Err(Damage { layer: HOPS });
            if finding(trace_loop(fetch, &sent, answer, failed), events) == Finding::NoFault
                && is_junk
            {
                events.push_back(Event::Junk(sent.mailbox));
            }
        }
    }
}

fn finding(examined: Examined, events: &mut Events) -> Finding {
    match examined {
        Examined::Reply(finding) => finding,
        Examined::Guilty(conviction) => {
            events.push_back(Event::Guilty(*conviction));
            Finding::Convicted
        }
    }
}

fn examine_all(fetch: &mut Fetch, complaint: &Complaint) -> Examined {
    weightiest(fetch.chains.iter().map(|chain| examine_with(chain, complaint, &mut fetch.trees)))
}

/// The witness holds every secret of its own loop, so it looks at all five hops at once.
fn trace_loop(fetch: &mut Fetch, sent: &Sent, answer: &[u8], failed: &[MailboxId]) -> Examined {
    weightiest(Hop::all().map(|hop| examine_all(fetch, &sent.complaint(hop, answer, failed))))
}

fn weightiest(all: impl Iterator<Item = Examined>) -> Examined {
    let weight = |examined: &Examined| match examined {
        Examined::Reply(Finding::NoRecord) => 0,
        Examined::Reply(Finding::NoFault) => 1,
        Examined::Reply(_) => 2,
        Examined::Guilty(_) => 3,
    };
    all.max_by_key(weight).unwrap_or(Examined::Reply(Finding::NoRecord))
}
