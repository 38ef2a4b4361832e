//! What all of a relay's placements share: its identity, its view of the network, and its disk.

use std::collections::{BTreeMap, VecDeque};

use lanternwire_follower::Follower;
use lanternwire_machine::{
    Action, Address, Awake, Bytes, Disk, Duration, Io, NodeId, Steady, Task, Worker,
};
use lanternwire_protocol::packet::{self, Layer};
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{
    BatchId, Cascade, Endpoint, Evidence, HOPS, Hop, Identity, Network, Params, Reason, Refusal,
    RelayEntry, Roster, Round, Schedule, Signed, ToGateway, codec,
};
use lanternwire_signer::{Mixer, Page, Record, Signer, Unsigned};
use lanternwire_store::{Error as DiskError, WriteBehind, snapshot};

use crate::files::BatchFiles;
use crate::room::Room;
use crate::signal::{Body, Signal};
use crate::strain::Strain;
use crate::totals::Totals;

/// The file that tests whether a failed disk takes writes again, and its size.
const ROOM: (&str, usize) = ("room", 64 << 10);

/// With this many waiting for the disk, a round adds none of its own.
const MOST_CHORES: usize = 16;

/// Lists of over this many rounds ago give way, the oldest first, to keep so much of the disk free.
/// A flood can then shorten their life, but can't stop the relay.
const SURE_LIST_ROUNDS: u64 = 1800;
const SPARE_BYTES: u64 = 1 << 30;

/// Enough that a batch still has 2,500 phones, besides witnesses' loops.
pub const PART_PACKETS: usize = 2600;

/// With fewer bytes a round than this, a new link is little slower than an old one.
const WORTH_EXPECTING: usize = 1 << 20;

/// What a relay is started with.
#[derive(Clone, Debug)]
pub struct Config {
    pub network: Network,
    pub identity: Identity,
    /// Where other servers reach this relay, as its descriptors will say.
    pub address: Address,
}

/// Why a relay could not start.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Store(#[from] lanternwire_store::Error),
    #[error("the relay's data folder can't be listed: {0}; check its permissions")]
    Folder(#[from] std::io::Error),
}

pub struct Node {
    pub endpoint: Endpoint,
    pub follower: Follower,
    pub trails: BatchFiles,
    /// An entry's accepted packets, until their batch returns.
    pub packets: BatchFiles,
    /// Batches and slices that are stuck, and too large to wait in memory.
    pub spilled: BatchFiles,
    pub totals: Totals,
    pub room: Room,
    /// Its position in the running epoch, to which what it tells gateways is counted.
    pub hop: Option<Hop>,
    /// An entry divides a round only into batches of at least this many packets.
    pub part_packets: usize,
    pub strain: Strain,
    /// When each relay that it has had for a mate last sent it anything.
    pub heard: BTreeMap<NodeId, Awake>,
    /// When a mate last said that it doesn't hear another.
    pub unheard_by: BTreeMap<(NodeId, NodeId), Awake>,
    pub draining: bool,
    /// How many rounds ahead a drain takes effect.
    pub drain_rounds: u64,
    /// Whether it means to leave at the next draw.
    pub retiring: bool,
    pub disk_failed: bool,
    pub signer: Signer,
    /// The follower's files.
    snapshots: WriteBehind,
    /// The ledger's jobs that nothing waits for. Each says if it has shown a failed disk to be sound.
    chores: VecDeque<Task<Result<bool, DiskError>>>,
}

/// All that one call may use.
pub struct Cx<'a, 'b> {
    pub node: &'a mut Node,
    pub io: &'a mut Io<'b>,
    pub round: Round,
}

/// This relay's position in one epoch.
#[derive(Clone)]
pub struct Place {
    pub roster: Roster,
    pub cascade: u16,
    pub hop: Hop,
}

impl Node {
    pub fn open(config: Config, mixer: Box<dyn Mixer>, io: &mut Io) -> Result<Self, Error> {
        let Config { network, identity, address } = config;
        let (files, me) = (io.disk.list()?, identity.id());
        let follower = Follower::open(network, me, io);
        Ok(Self {
            signer: Signer::open(identity, follower.newest().settings(), mixer, &files, io)?,
            trails: BatchFiles::open("trail", &files),
            packets: BatchFiles::open("packets", &files),
            spilled: BatchFiles::open("cargo", &files),
            follower,
            totals: Totals::default(),
            room: Room::default(),
            hop: None,
            part_packets: PART_PACKETS,
            strain: Strain::default(),
            heard: BTreeMap::new(),
            unheard_by: BTreeMap::new(),
            draining: false,
            drain_rounds: lanternwire_protocol::Schedule::DRAIN_ROUNDS,
            retiring: false,
            disk_failed: false,
            snapshots: WriteBehind::default(),
            chores: VecDeque::new(),
            endpoint: Endpoint::of_relay(address),
        })
    }

    /// Calls the follower with a disk that it never waits for.
    pub fn follow<T>(&mut self, io: &mut Io, call: impl FnOnce(&mut Follower, &mut Io) -> T) -> T {
        let disk = &mut self.snapshots.over(io.disk);
        call(&mut self.follower, &mut Io { now: io.now, disk, rng: io.rng, actions: io.actions })
    }

    /// Starts the writes that wait, and takes the results of those that are over.
    pub fn mind_disk(&mut self, io: &mut Io) {
        while let Some(done) = self.chores.front().and_then(Task::take) {
            self.chores.pop_front();
            if self.stored(done) == Some(true) && std::mem::take(&mut self.disk_failed) {
                tracing::info!("the disk takes writes again");
            }
        }
        let written = self.changes().map(|changes| changes.poll(io));
        let written = written.into_iter().fold(self.signer.save_keys(io), Result::and);
        self.stored(written);
        // All of these can be fetched again.
        self.snapshots.poll(io).ok();
    }

    fn changes(&mut self) -> [&mut WriteBehind; 3] {
        let Self { packets, trails, spilled, .. } = self;
        [&mut trails.changes, &mut packets.changes, &mut spilled.changes]
    }

    /// Whether an earlier run of this relay may have signed for this round. The disk may be an
    /// old copy, so its silence on the matter proves nothing.
    pub fn began_before_start(&self, round: Round) -> bool {
        round <= self.follower.clock().round_at_start()
    }

    /// The result of a write. One failure is logged, and no more until the disk has recovered.
    fn stored<T>(&mut self, result: Result<T, impl std::fmt::Display>) -> Option<T> {
        let failed = |error: &_| {
            if !std::mem::replace(&mut self.disk_failed, true) {
                tracing::error!("refusing batches until the disk takes writes again: {error}");
            }
        };
        result.inspect_err(failed).ok()
    }

    /// Deletes what has expired, which needs no room, and then tries a failed disk again.
    pub fn tidy(&mut self, round: Round, io: &mut Io) {
        let (params, confirmed) =
            (self.follower.newest().settings(), self.follower.confirmed(io.now));
        // A wall clock that nobody has confirmed could be years ahead.
        let is_sure = self.follower.clock().is_locked()
            || !self.began_before_start(round - params.list_rounds);
        if is_sure {
            self.packets.expire(round - Schedule::HOLD_ROUNDS);
            self.spilled.expire(round - Schedule::HOLD_ROUNDS);
            let most = if io.disk.free() < SPARE_BYTES { SURE_LIST_ROUNDS } else { u64::MAX };
            self.trails.expire(confirmed.ago(params.list_rounds.min(most)));
        }
        self.snapshots.retry();
        let is_behind = self.changes().map(WriteBehind::retry).contains(&true);
        let (ledger, is_in_doubt) = (self.signer.ledger().clone(), self.disk_failed && !is_behind);
        let kept = is_sure.then(|| confirmed.ago(params.keep_rounds));
        let chore = move |disk: &mut dyn Disk| {
            kept.map_or(Ok(()), |first| ledger.expire(first, disk)).and(ledger.flush(disk))?;
            Ok(is_in_doubt
                && snapshot::save(disk, ROOM.0, 1, &vec![0u8; ROOM.1]).is_ok()
                && disk.remove(ROOM.0).is_ok())
        };
        if self.chores.len() < MOST_CHORES {
            self.chores.push_back(io.spawn(Worker::Signer, 0, chore));
        }
    }

    /// This relay's place in the cascade that carries `batch`.
    pub fn place(&self, batch: &BatchId) -> Option<Place> {
        Place::of(self.follower.roster_of(batch)?, self.signer.id()).filter(|at| at.carries(batch))
    }
}

impl<'a, 'b> Cx<'a, 'b> {
    pub fn new(node: &'a mut Node, io: &'a mut Io<'b>) -> Self {
        Self { round: node.follower.round(io.now), node, io }
    }

    pub fn params(&self) -> Params {
        self.node.follower.newest().settings()
    }

    /// Whether its cascade's rounds have lately been nearly full.
    pub fn is_crowded(&self) -> bool {
        self.node.room.is_crowded(self.round, &self.params())
    }

    /// Whether that is so, or its own line or host has too much to do.
    pub fn is_overloaded(&self) -> bool {
        self.node.strain.is_on() || self.is_crowded()
    }

    pub fn is_witness(&self, id: NodeId) -> bool {
        self.node.follower.newest().is_witness(id)
    }

    /// Whether the path to a neighbour seems broken. Each sends a grant or a placard every round.
    pub fn is_unheard(&self, id: NodeId) -> bool {
        self.node.heard.get(&id).is_some_and(|last| self.is_stale(*last))
    }

    /// Whether something that is said every round should have come again by now.
    pub fn is_stale(&self, said: Awake) -> bool {
        self.io.now.awake - said > self.params().round() * 9 / 8
    }

    pub fn page(&mut self, batch: &BatchId) -> Page {
        self.node.signer.ledger().page(batch, self.io.disk)
    }

    /// What the signer gave, or else the reason with which to refuse the batch.
    pub fn signed<T>(&mut self, result: Result<T, Unsigned>) -> Result<T, Reason> {
        match result {
            Err(Unsigned::Already) => Err(Reason::Restarted),
            Err(Unsigned::Misfit) => Err(Reason::Invalid),
            other => self.node.stored(other).ok_or(Reason::DiskFull),
        }
    }

    pub fn note(&mut self, record: Record) {
        let ledger = self.node.signer.ledger().clone();
        self.node.stored(ledger.show(record.clone(), self.io.disk));
        let chore = move |disk: &mut dyn Disk| ledger.append(&record, disk).map(|()| false);
        self.node.chores.push_back(self.io.spawn(Worker::Signer, 0, chore));
    }

    pub fn send(&mut self, to: NodeId, message: &Message) {
        self.io.send(to, codec::encode(message));
    }

    pub fn show(&mut self, to: NodeId, evidence: Evidence) {
        self.send(to, &Message::Evidence(evidence));
    }

    pub fn signal(&mut self, to: NodeId, batch: BatchId, body: Body) {
        self.send_counted(to, Signal { batch, body }.encode());
    }

    pub fn tell_gateway(&mut self, to: NodeId, said: ToGateway) {
        self.send_counted(to, codec::encode(&Message::ToGateway(said)));
    }

    fn send_counted(&mut self, to: NodeId, bytes: Bytes) {
        if let Some(hop) = self.node.hop {
            *self.node.totals.at(hop).bytes += bytes.len() as u64;
        }
        self.io.send(to, bytes);
    }

    /// How much of `room` has been let in to a round by now.
    pub fn let_in(&self, room: u32, round: Round) -> u32 {
        let (params, time) = (self.params(), self.node.follower.clock().time(self.io.now));
        params.schedule().let_in(room, time.saturating_sub(params.rounds(round.0)))
    }

    /// The last step within this time from now. Work that is due then shares one waking.
    pub fn step_within(&self, time: Duration) -> Steady {
        let (Steady(end), step) = (self.io.now.steady + time, self.params().schedule().step());
        Steady(end - Duration::from_nanos_u128(end.as_nanos() % step.as_nanos()))
    }
}

impl Place {
    pub fn of(roster: &Roster, me: NodeId) -> Option<Self> {
        let (cascade, hop) = roster.place_of(me)?;
        Some(Self { roster: roster.clone(), cascade, hop })
    }

    pub fn batch(&self, round: Round) -> BatchId {
        self.roster.batch(self.cascade, round)
    }

    pub fn part(&self, round: Round, part: u8) -> BatchId {
        BatchId { part, ..self.batch(round) }
    }

    pub fn carries(&self, batch: &BatchId) -> bool {
        batch.cascade == self.cascade && self.roster.cascade(batch).is_ok()
    }

    pub fn layer(&self, batch: BatchId) -> Layer {
        let (mix_key, mailboxes) = (self.entry().mix_key, self.roster.mailbox_count());
        Layer { batch, hop: self.hop, mix_key, mailboxes }
    }

    pub fn relays(&self) -> &Cascade {
        &self.roster.cascades[usize::from(self.cascade)]
    }

    pub fn ids(&self) -> [NodeId; HOPS] {
        self.relays().each_ref().map(|relay| relay.id)
    }

    /// This relay, as the directory lists it.
    pub fn entry(&self) -> &RelayEntry {
        &self.relays()[self.hop.index()]
    }

    pub fn relay(&self, hop: Hop) -> NodeId {
        self.relays()[hop.index()].id
    }

    pub fn hop_of(&self, id: NodeId) -> Option<Hop> {
        Hop::all().find(|hop| self.relay(*hop) == id)
    }

    pub fn has(&self, id: NodeId) -> bool {
        self.hop_of(id).is_some()
    }

    pub fn previous(&self) -> Option<NodeId> {
        Some(self.relay(self.hop.previous()?))
    }

    pub fn next(&self) -> Option<NodeId> {
        Some(self.relay(self.hop.next()?))
    }

    /// The other four.
    pub fn mates(&self) -> impl Iterator<Item = NodeId> {
        Hop::all().filter(|hop| *hop != self.hop).map(|hop| self.relay(hop))
    }

    /// The relay on the far side of a hop, if that is a neighbour and has one.
    pub fn beyond(&self, hop: Hop) -> Option<NodeId> {
        let far = match hop {
            _ if self.hop.next() == Some(hop) => hop.next(),
            _ if self.hop.previous() == Some(hop) => hop.previous(),
            _ => None,
        };
        far.map(|far| self.relay(far))
    }

    /// False if the key that the directory lists was lost.
    pub fn has_key(&self, cx: &Cx) -> bool {
        cx.node.signer.holds(self.entry().mix_key)
    }

    pub fn neighbours(&self) -> impl Iterator<Item = NodeId> + use<> {
        self.previous().into_iter().chain(self.next())
    }

    /// Readies the links to its neighbours, and an exit's to the mailboxes, for as many packets as
    /// the last placement had.
    ///
    /// A process's first placement guesses, and counts the entry and the exit as neighbours. So
    /// its driver learns its line before that matters, from the two peers that it needs for it.
    pub fn expect(&self, is_first: bool, cx: &mut Cx) {
        let (params, link, known) = (&self.roster.params, self.hop.index(), &cx.node.room);
        let load =
            if is_first { PART_PACKETS.min(known.packets(params) / 4) } else { known.load() };
        let [answers, batch] =
            [packet::answer_len, packet::packet_len].map(|len| len(params, link) * load);
        let ring = [HOPS - 1, 1].map(|on| (Some(self.relays()[(link + on) % HOPS].id), batch));
        let mut expected = Vec::from(if is_first {
            ring
        } else {
            [(self.previous(), answers), (self.next(), batch)]
        });
        if self.hop == Hop::EXIT {
            let first = |mailbox| {
                // The newsrooms share nearly all of a batch. Too small a guess opens no side connections.
                let shares = match self.roster.newsroom(mailbox) {
                    Some(_) => self.roster.newsrooms.len(),
                    None => self.roster.mailbox_count().into(),
                };
                let mut replicas = self.roster.replicas(mailbox).into_iter().cycle();
                (replicas.nth(self.cascade.into()).map(|one| one.id), batch / shares)
            };
            expected.extend(self.roster.mailbox_ids().map(first));
        }
        for (to, bytes) in expected.into_iter().filter(|_| batch > WORTH_EXPECTING) {
            cx.io.actions.extend(to.map(|to| Action::Expect { to, bytes }));
        }
    }

    /// Sends what counts towards this position's bytes.
    pub fn send(&self, to: NodeId, bytes: Bytes, cx: &mut Cx) {
        *cx.node.totals.at(self.hop).bytes += bytes.len() as u64;
        cx.io.send(to, bytes);
    }

    pub fn tell_mates(&self, message: &Message, cx: &mut Cx) {
        let bytes = codec::encode(message);
        self.mates().for_each(|mate| cx.io.send(mate, bytes.clone()));
    }

    /// Sends to the rest of the cascade and to every witness.
    pub fn announce(&self, message: &Message, cx: &mut Cx) {
        self.tell_mates(message, cx);
        cx.node.follower.tell_witnesses(message, cx.io);
    }

    /// This relay's refusal of a batch: the one that it has already signed, or else a new one,
    /// which it announces.
    pub fn refusal(&self, batch: BatchId, reason: Reason, cx: &mut Cx) -> Signed<Refusal> {
        if let Some(refusal) = cx.page(&batch).refusal(self.hop) {
            return refusal.clone();
        }
        let refusal = cx.node.signer.sign(Refusal { batch, hop: self.hop, reason });
        cx.node.totals.refusals += 1;
        cx.note(Record::Refusal(refusal.clone()));
        self.announce(&Message::Evidence(Evidence::Refusal(refusal.clone())), cx);
        refusal
    }
}
