//! The witness's place in the network: its clock, its directories, its authority, and who is
//! running.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;

use lanternwire_directory::Liaison;
use lanternwire_follower::Follower;
use lanternwire_machine::{Awake, Duration, Io, Now, Peer};
use lanternwire_protocol::wire::{Message, Ping, Pong};
use lanternwire_protocol::{
    Account, BatchId, Bulletin, Epoch, Evidence, HOPS, Identity, Lists, MailboxId, Network, NodeId,
    Params, Round, Schedule, Seen, Signed, Slice, Standing, Trail, codec,
};

use crate::loops::Loops;
use crate::stalls::Stalls;

/// No pause of up to this many rounds loses a batch, though every server shares it.
const FROZEN_ROUNDS: u64 = 3;

/// A server that pinged within this many rounds counts as running.
const LIVE_ROUNDS: u64 = 2;
/// The longest silence that a pong can report, so an older ping need not be remembered.
const LONGEST_MISSED: Duration = Duration::from_millis(u32::MAX as u64);
/// A relay serves one witness's questions in order. If it keeps one waiting for the whole of the
/// witness's patience, it answers at least this many others meanwhile, or fewer whose lists come to
/// this fraction of what it reads for one server in that time.
const BACKLOG: usize = 16;
const BACKLOG_SHARE: u64 = 4;

/// The last few batches that each relay has answered about. Oldest first.
type Answers = BTreeMap<NodeId, VecDeque<Answer>>;

struct Answer {
    batch: BatchId,
    at: Round,
    /// The size of the batch's lists, which the relay reads whether or not it sends them.
    bytes: u64,
}

pub struct Station {
    pub follower: Follower,
    pub liaison: Liaison,
    pub identity: Identity,
    /// The round as of the last call, and whether the clock could be trusted by then.
    pub round: Round,
    pub settled: bool,
    /// Whether a quorum of authorities was within reach as this round began.
    pub reached_quorum: bool,
    /// The round in which each server sent the last ping that has been read. Short messages keep
    /// their order, so every statement that it sent before then has been read too.
    pinged: BTreeMap<NodeId, Round>,
    /// A count of relays' messages and phones' requests, each of which shows that its line works.
    pub signs_of_life: u64,
    /// Those whose pings were read over half a round late in this round.
    late: BTreeSet<NodeId>,
    /// Whether most of the running cascades' relays were among them in the last.
    pub hears_late: bool,
    answered: Answers,
    /// Whether at least half of the running cascades' relays were pinging as this round began.
    hears_relays: bool,
    announced: Epoch,
    pub stalls: Stalls,
    /// The rounds of its last long pause.
    frozen: Option<RangeInclusive<Round>>,
    /// When it last heard from any relay, and for how long in all it has been hearing them.
    last_heard: Awake,
    listened: Duration,
    /// That total as of each server's last ping.
    last_pings: BTreeMap<NodeId, Duration>,
}

/// What a witness knows of the present, during one call.
pub struct Outlook<'a> {
    pub follower: &'a Follower,
    pub identity: &'a Identity,
    pub seat: usize,
    pub round: Round,
    /// Whether a quorum of authorities, and half of the relays, are within reach. If not, the fault
    /// may be on this witness's side.
    pub in_touch: bool,
    /// Whether its own work has had to wait.
    pub behind: bool,
    pub is_crowded: bool,
    pub hears_relays: bool,
    pub signs_of_life: u64,
    pinged: &'a BTreeMap<NodeId, Round>,
    answered: &'a Answers,
}

impl Station {
    pub fn open(
        network: &Network,
        identity: Identity,
        io: &mut Io,
    ) -> Result<Self, lanternwire_store::Error> {
        let follower = Follower::open(network.clone(), identity.id(), io);
        Ok(Self {
            liaison: Liaison::open(network, identity.id(), io)?,
            identity,
            round: follower.round(io.now),
            settled: false,
            reached_quorum: false,
            pinged: BTreeMap::new(),
            signs_of_life: 0,
            late: BTreeSet::new(),
            hears_late: false,
            answered: BTreeMap::new(),
            hears_relays: false,
            announced: follower.newest().epoch,
            stalls: Stalls::new(io.now),
            frozen: None,
            last_heard: io.now.awake,
            listened: Duration::ZERO,
            last_pings: BTreeMap::new(),
            follower,
        })
    }

    /// Reads the clock. Returns whether the round, or the trust in it, has changed.
    pub fn keep_time(&mut self, now: Now) -> bool {
        let (gap, clock) = (self.stalls.note(now), self.follower.clock());
        let read = (clock.round(now), clock.is_settled(now));
        if gap > self.follower.network().rounds(FROZEN_ROUNDS) {
            self.frozen = Some(self.round..=read.0);
        }
        let is_new = read != (self.round, self.settled);
        if is_new {
            (self.round, self.settled) = read;
            self.reached_quorum = self.liaison.reaches_quorum(now);
            self.take_roll();
        }
        is_new
    }

    /// Notes any message from a relay. While it hears from none, it may itself be cut off.
    pub fn note_relay(&mut self, now: Now) {
        let quiet = now.awake - std::mem::replace(&mut self.last_heard, now.awake);
        let schedule = self.follower.newest().params.schedule();
        self.listened += quiet.min(schedule.nudge() * 5 / 4);
        self.signs_of_life += 1;
    }

    /// Passes a lost batch up, to cut its link, unless this witness stood still while the step was
    /// owed. If all of them did, so may the relays have.
    pub fn note_loss(&mut self, account: &Account) {
        let slept_through = |(frozen, seen): (&RangeInclusive<Round>, &Signed<Seen>)| {
            let Seen { batch, missing } = seen.body;
            batch.round <= *frozen.end() && *frozen.start() < Schedule::limit(batch.round, missing)
        };
        if !self.frozen.as_ref().zip(account.seen.first()).is_some_and(slept_through) {
            self.liaison.note_loss(account);
        }
    }

    /// Forgets the servers that have stopped pinging.
    fn take_roll(&mut self) {
        self.pinged.retain(|_, at| *at + LIVE_ROUNDS >= self.round);
        self.last_pings.retain(|_, at| self.listened - *at < LONGEST_MISSED);
        let is_recent = |one: &Answer| one.at + Schedule::ASKING_ROUNDS >= self.round;
        self.answered.retain(|_, answers| answers.iter().any(is_recent));
        let placed = self.follower.running(self.round).cascades.as_flattened();
        let heard = placed.iter().filter(|relay| self.pinged.contains_key(&relay.id));
        self.hears_relays = 2 * heard.count() >= placed.len();
        let late = std::mem::take(&mut self.late);
        self.hears_late =
            2 * placed.iter().filter(|one| late.contains(&one.id)).count() > placed.len();
    }

    /// The relays, placed or not, and the gateways that have lately pinged.
    pub fn bulletin_readers(&self) -> impl Iterator<Item = NodeId> {
        let is_gateway = |id| self.follower.gateways_seat(id).is_some();
        let all = self.pinged.keys().copied();
        all.filter(move |id| self.standing(*id) != Standing::Unknown || is_gateway(*id))
    }

    pub fn is_own_gateway(&self, id: NodeId) -> bool {
        let seat = |id| self.follower.gateways_seat(id);
        seat(id).is_some() && seat(id) == seat(self.identity.id())
    }

    /// Notes a ping, even one that goes unanswered. Returns for how long its sender had been missed.
    pub fn note_heard(&mut self, from: NodeId) -> Duration {
        self.listened - self.last_pings.insert(from, self.listened).unwrap_or_default()
    }

    pub fn answer_ping(
        &mut self,
        from: NodeId,
        ping: &Ping,
        bulletin: Option<Signed<Bulletin>>,
        loops: &Loops,
        io: &mut Io,
    ) {
        let missed = self.note_heard(from);
        let roster = self.follower.running(self.round);
        let entry = roster.cascades.iter().find(|one| one[1].id == from).map(|one| one[0].id);
        let settled = self.liaison.latest().record.rests.settled(from);
        let millis = |time: Duration| time.as_millis().try_into().unwrap_or(u32::MAX);
        let pong = Pong {
            served: entry.map(|entry| (entry, loops.service.of(entry))),
            bulletin,
            standing: self.standing(from),
            prompt_ms: millis(self.stalls.since()),
            missed_ms: millis(missed),
            answered: settled.map(|one| one.answered).unwrap_or_default(),
            ..self.follower.pong(from, ping, io.now)
        };
        io.send(from, codec::encode(&Message::Pong(pong)));
        self.note_ping(from, ping.time, io.now);
    }

    /// `time` is the sender's, in microseconds since 1970. A relay that lies about it only seems
    /// not to be running.
    fn note_ping(&mut self, from: NodeId, time: Option<u64>, now: Now) {
        let (network, read) = (self.follower.network(), self.follower.clock().time(now));
        let told = |time| {
            Duration::from_micros(time).saturating_sub(Duration::from_millis(network.start_ms()))
        };
        let sent = time.map_or(read, told).min(read);
        self.pinged.insert(from, Round(sent.as_millis() as u64 / network.round_ms()));
        self.late.extend((read - sent > network.round() / 2).then_some(from));
    }

    pub fn note_answer(&mut self, relay: NodeId, trail: &Trail) {
        let packets = trail.receipts.last().map_or(0, |one| one.body.output.count);
        let bytes = Lists::ALL.bytes(packets) as u64;
        let answers = self.answered.entry(relay).or_default();
        answers.retain(|other| other.batch != trail.batch);
        if answers.len() == BACKLOG {
            answers.pop_front();
        }
        answers.push_back(Answer { batch: trail.batch, at: self.round, bytes });
    }

    pub fn hears(&self, server: NodeId) -> bool {
        server == self.identity.id() || self.pinged.contains_key(&server)
    }

    /// Whether most of a batch's relays are out of its hearing, and may yet come back with its lists.
    pub fn awaits_relays_of(&self, batch: &BatchId) -> bool {
        self.follower.roster_of(batch).is_some_and(|roster| {
            let unheard =
                roster.cascade(batch).into_iter().flatten().filter(|one| !self.hears(one.id));
            2 * unheard.count() > HOPS && self.round < batch.round + roster.params.list_rounds
        })
    }

    /// Whether it has run for long enough to have heard every server that is running.
    pub fn has_taken_roll(&self) -> bool {
        self.round > self.follower.clock().round_at_start() + LIVE_ROUNDS
    }

    pub fn seat(&self) -> Option<usize> {
        self.follower.newest().witnesses().position(|id| id == self.identity.id())
    }

    /// A seat that is leaving still has its mailbox in the epoch that runs.
    pub fn is_for_itself(&self, slice: &Slice) -> bool {
        let roster = self.follower.roster(slice.receipt.body.batch.epoch);
        let own = roster.and_then(|roster| roster.mailbox_of_witness(self.identity.id()));
        own.or(self.mailbox()) == Some(slice.mailbox)
    }

    pub fn mailbox(&self) -> Option<MailboxId> {
        self.follower.newest().mailbox_of_witness(self.identity.id())
    }

    /// Follows the newest document, and admits its authorities and members. An expelled relay may
    /// still connect, to be told so and to answer for its last batches.
    pub fn take_document(&mut self, io: &mut Io) {
        self.follower.adopt(self.liaison.ledger().roster().clone(), io);
        let members = self.liaison.latest().record.members.iter();
        let members = members.map(|member| Peer { id: member.id, address: None });
        self.follower.admit_also(members.chain(self.liaison.peers()).collect(), io);
    }

    /// Tells running servers of a new directory, so that none waits for its next ping.
    pub fn announce(&mut self, io: &mut Io) {
        let base = std::mem::replace(&mut self.announced, self.follower.newest().epoch);
        if base != self.announced {
            self.follower.announce(base, self.pinged.keys().copied(), io);
        }
    }

    /// Hands checked evidence to the other witnesses and the authorities.
    pub fn pass_on(&mut self, evidence: Evidence, io: &mut Io) {
        self.follower.tell_witnesses(&Message::Evidence(evidence.clone()), io);
        self.liaison.submit(evidence);
    }

    pub fn outlook(&self, now: Now) -> Outlook<'_> {
        let Self { follower, liaison, identity, pinged, answered, .. } = self;
        let (round, in_touch) =
            (follower.round(now), self.hears_relays && liaison.reaches_quorum(now));
        Outlook {
            follower,
            identity,
            seat: self.seat().unwrap_or(0),
            round,
            in_touch,
            behind: false,
            is_crowded: false,
            hears_relays: self.hears_relays,
            signs_of_life: self.signs_of_life,
            pinged,
            answered,
        }
    }

    pub fn standing(&self, relay: NodeId) -> Standing {
        self.liaison.latest().standing(relay)
    }

    /// The oldest epoch with cascades whose directory is held.
    pub fn oldest_epoch(&self) -> Epoch {
        self.follower.rosters().nth(1).map_or(Epoch(0), |roster| roster.epoch)
    }
}

impl Outlook<'_> {
    pub fn me(&self) -> NodeId {
        self.identity.id()
    }

    pub fn network(&self) -> &Network {
        self.follower.network()
    }

    /// Whether a question to this relay may be waiting behind this witness's others.
    pub fn is_backlogged(&self, relay: NodeId) -> bool {
        let patience_ms = Schedule::ASKING_ROUNDS * self.network().round_ms();
        let bytes: u64 = self.answered_lately(relay).map(|one| one.bytes).sum();
        self.answered_lately(relay).count() == BACKLOG
            || bytes >= Params::ANSWER_RATE * patience_ms / 1000 / BACKLOG_SHARE
    }

    fn answered_lately(&self, relay: NodeId) -> impl Iterator<Item = &Answer> {
        let answers = self.answered.get(&relay).into_iter().flatten();
        answers.filter(|one| one.at + Schedule::ASKING_ROUNDS >= self.round)
    }

    /// Slices are carried to newsrooms that are running. A witness's slice holds no tips, and a
    /// complaint in it is made again to another.
    pub fn can_carry_to(&self, mailbox: MailboxId) -> bool {
        self.live_replica(mailbox).is_some()
    }

    /// A running replica of a newsroom's mailbox. Witnesses differ in the one that they pick.
    pub fn live_replica(&self, mailbox: MailboxId) -> Option<NodeId> {
        let replicas = &self.follower.newest().newsroom(mailbox)?.replicas;
        let in_turn = replicas.iter().cycle().skip(self.seat).take(replicas.len());
        in_turn.map(|replica| replica.id).find(|id| self.pinged.contains_key(id))
    }
}
