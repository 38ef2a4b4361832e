//! From a complaint, or a loop that went wrong, to a proof or a finding.

use lanternwire_evidence::{Examined, examine_with};
use lanternwire_machine::{Bytes, Duration, Io};
use lanternwire_protocol::packet::{Damage, Layer, Sent, answer_len, packet_len, peel_revealed};
use lanternwire_protocol::wire::Decline;
use lanternwire_protocol::{
    BatchId, Complaint, Evidence, Finding, HOPS, Hop, Params, Roster, Round, Verdict,
};

use crate::Witness;
use crate::fetch::Fetch;
use crate::hearing::statements;
use crate::loops::Sign;
use crate::trails::{Job, Limits, Means};
use crate::verdicts::entry_receipt;

/// Jobs done in one poll, so that pings and evidence never wait behind many.
const JOBS_A_POLL: usize = 16;
/// How soon jobs that wait for a trail or a budget are looked at again.
const RETRY: Duration = Duration::from_millis(20);

/// However strained, a witness fetches trails for evidence at this fraction of its usual rate.
const EVIDENCE_THRIFT: usize = 8;

/// In order of priority. A request for a trail costs a visitor far less than a complaint does, and
/// the witness's own loops cost an enemy nothing, so they share no budget.
const OWN: usize = 0;
const COMPLAINTS: usize = 1;
const READERS: usize = 2;
/// While any mailbox is down, every batch may have one of these.
const BLANKS: usize = 3;
pub const LIMITS: [Limits; 4] = [
    Limits {
        jobs: 4096,
        bytes_a_second: 16 << 20,
        cascade_bytes_a_second: Params::ANSWER_RATE,
        kept_bytes: 16 << 20,
    },
    Limits {
        jobs: 16_384,
        bytes_a_second: 32 << 20,
        cascade_bytes_a_second: 512 << 10,
        kept_bytes: 128 << 20,
    },
    Limits {
        jobs: 512,
        bytes_a_second: 8 << 20,
        cascade_bytes_a_second: 512 << 10,
        kept_bytes: 16 << 20,
    },
    Limits { jobs: 256, bytes_a_second: 2 << 20, cascade_bytes_a_second: 256 << 10, kept_bytes: 0 },
];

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

impl Witness {
    pub(crate) fn read_sign(&mut self, sign: Sign, io: &mut Io) {
        match sign {
            Sign::Returned(pair, digest, blank) => {
                let batch = pair.0.body.batch;
                // Under load a loop is often overdue, and then needs no tracing after all.
                let other = |sent: &Sent| sent.digest(0) != digest;
                self.trails[OWN]
                    .retain(&batch, |job| !matches!(job, Job::Loop(sent, _) if !other(sent)));
                self.cases.get(&batch).into_iter().for_each(|case| case.lost_loops.retain(other));
                let outlook = self.station.outlook(io.now);
                let mut failed = pair.1.body.failed.iter();
                if failed.any(|mailbox| outlook.can_carry_to(*mailbox)) {
                    self.file(&Evidence::Receipt(Box::new(pair.0.clone())), io);
                }
                self.record(&batch, Verdict::Returned(pair), io);
                blank.into_iter().for_each(|sent| self.want_trail(batch, Job::Blank(sent), io));
            }
            Sign::Damaged(sent, answer) => self.want_trail(sent.batch, Job::Loop(sent, answer), io),
            Sign::Missing(sent, _) if self.verdicts.has_returned(&sent.batch) => {
                self.want_trail(sent.batch, Job::Loop(sent, Bytes::new()), io);
            }
            Sign::Missing(sent, receipt) => {
                if let Some(case) = self.file(&Evidence::Receipt(receipt), io) {
                    case.lost_loops.push((*sent).clone());
                }
                // The batch may never come back, and a stall must not hide a drop before it.
                self.want_trail(sent.batch, Job::Loop(sent, Bytes::new()), io);
            }
        }
    }

    pub(crate) fn want_trail(&mut self, batch: BatchId, job: Job, io: &mut Io) {
        let purpose = match job {
            Job::Loop(..) | Job::Answers(_) => OWN,
            Job::Complaint(..) => COMPLAINTS,
            Job::Reader(_) => READERS,
            Job::Blank(_) => BLANKS,
        };
        let Some(dropped) = self.trails[purpose].push(batch, job) else { return };
        self.totals.shed += u64::from(purpose != BLANKS);
        match dropped {
            Job::Complaint(name, _) => self.docket.settle(name, &Finding::NoRecord),
            Job::Reader(request) => self.decline(request, Decline::Busy, io),
            Job::Loop(..) | Job::Blank(_) | Job::Answers(_) => {}
        }
    }

    /// Does jobs whose trails have come, and fetches more. Returns the time until it can go on.
    pub(crate) fn examine(&mut self, io: &mut Io) -> Duration {
        let mut wait = Duration::MAX;
        for purpose in [OWN, COMPLAINTS, READERS, BLANKS] {
            for conflict in self.trails[purpose].check(io.now.steady) {
                self.weigh(conflict, io);
            }
            let _ = (0..JOBS_A_POLL).try_for_each(|_| self.do_job(purpose, io));
            let most = if purpose >= READERS { usize::MAX } else { EVIDENCE_THRIFT };
            let thrift = self.strain.thrift().min(most);
            let Self { station, freight, cases, verdicts, .. } = self;
            let packets = |batch: &BatchId, io: &mut Io| {
                let open = cases.get(batch).and_then(|case| case.dossier.packets());
                open.or_else(|| {
                    Some(entry_receipt(&verdicts.get(batch, io.disk)?)?.body.output.count)
                })
            };
            let trails = &mut self.trails[purpose];
            trails.advance(Means { follower: &station.follower, freight, thrift }, packets, io);
            if trails.has_ready(io.now.awake) {
                wait = Duration::ZERO;
            } else if trails.waiting() > 0 {
                wait = wait.min(RETRY);
            }
        }
        wait
    }

    fn do_job(&mut self, purpose: usize, io: &mut Io) -> Option<()> {
        let (job, fetch) = self.trails[purpose].pop(io.now.awake)?;
        // A batch that never came back is a matter for a case, whoever mentioned it.
        let unfinished = fetch.chains.iter().filter(|_| !fetch.is_whole());
        let shown: Vec<Evidence> = unfinished.flat_map(|one| statements(one.trail())).collect();
        match job {
            Job::Reader(request) => match fetch.response() {
                Some(response) => {
                    self.counters.charge_trail(response.len(), io.now.steady);
                    io.finish(request, response);
                }
                None => self.decline(request, Decline::Unknown, io),
            },
            Job::Complaint(name, complaint) => {
                let examined = examine_all(fetch, &complaint);
                let finding = self.finding(examined, io);
                self.docket.settle(name, &finding);
            }
            Job::Answers(answers) => {
                let chains = fetch.chains.clone();
                self.pass_answers(chains, answers, io);
            }
            Job::Blank(sent) => {
                let examined = examine_all(fetch, &sent.complaint(Hop::EXIT, &[]));
                self.finding(examined, io);
            }
            Job::Loop(sent, answer) => {
                let examined = trace_loop(fetch, &sent, &answer);
                let junk = sent.open(&answer) == Err(Damage { layer: HOPS });
                if self.finding(examined, io) == Finding::NoFault && junk {
                    self.loops.shun(sent.mailbox);
                }
            }
        }
        for statement in &shown {
            self.file(statement, io);
        }
        Some(())
    }

    fn finding(&mut self, examined: Examined, io: &mut Io) -> Finding {
        self.totals.examined += 1;
        match examined {
            Examined::Reply(finding) => finding,
            Examined::Guilty(conviction) => {
                self.convict(*conviction, io);
                Finding::Convicted
            }
        }
    }
}

fn examine_all(fetch: &mut Fetch, complaint: &Complaint) -> Examined {
    weightiest(fetch.chains.iter().map(|chain| examine_with(chain, complaint, &mut fetch.trees)))
}

/// The witness holds every secret of its own loop, so it looks at all five hops at once.
fn trace_loop(fetch: &mut Fetch, sent: &Sent, answer: &[u8]) -> Examined {
    weightiest(Hop::all().map(|hop| examine_all(fetch, &sent.complaint(hop, answer))))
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
