//! One replica of a newsroom's mailbox. It opens the last layer of each packet, stores cells and
//! looks up tags. It can't tell a tip's cell from a blank's, nor a tag that finds a reply from another.
//!
//! Replicas have no leader. Their data is a set, so a write to two of three and a regular
//! catch-up suffice. Invariants:
//! - No delivery leaves until two replicas have synced the slice's cells.
//! - A slice costs the same messages and syncs however many of its packets are cells.
//! - After any start, it compares all that it holds with a peer before it answers.
//! - After any [`Loss`], it calls its mail complete only once it has copied both peers. If that was
//!   of its disk, it answers and confirms nothing until then.
//! - After a failed write or a silence it catches up again first, or its table could be old.
//! - While its writes fail it answers nothing, nor until it knows that it is at its listed address.
//! - Only the highest generation's desk gets mail, and only its highest token writes.
//! - Nothing is erased but by a [`Confirmed`] time.

pub mod backlog;
mod catch_up;
mod commit;
mod copier;
pub mod counts;
pub mod dated;
mod deliveries;
mod depot;
mod desks;
mod freshness;
pub mod intake;
mod kept;
mod loose;
mod merge;
mod notes;
mod origin;
mod papers;
mod pool_file;
mod pools;
mod private;
mod ration;
mod receipts;
mod retired;
mod rollback;
mod shelf;
mod slices;
mod status;
mod table_copier;
mod tables;
mod whereabouts;
mod wholeness;

use std::collections::{BTreeSet, VecDeque};
use std::io::ErrorKind::{QuotaExceeded, StorageFull};

use lanternwire_follower::{Confirmed, Follower};
use lanternwire_machine::{Allowance, Duration, Input, Io, Machine, NodeId, Steady};
use lanternwire_message::Era;
use lanternwire_post::papers::Papers;
use lanternwire_post::record::Record;
use lanternwire_post::talk::{Loss, Talk};
use lanternwire_protocol::wire::{Decline, Message};
use lanternwire_protocol::{
    Bundle, DeskId, Digest, Identity, MailboxId, Network, Params, Roster, Round, bulk,
};
use lanternwire_store::Error;
use rand::Rng as _;

use backlog::Backlog;
use catch_up::CatchUp;
use commit::Commits;
use dated::DatedKeys;
use depot::Depot;
use intake::Intake;
use loose::Lot;
use origin::Origin;
use ration::Ration;
use receipts::Receipts;
use retired::Retired;
use rollback::Rollback;
use shelf::Shelf;
pub use status::Status;
use table_copier::TableCopier;
pub use whereabouts::{Stay, Whereabouts};
pub use wholeness::DOUBT_ROUNDS;

/// The rounds between checkpoints.
const CHECKPOINT_ROUNDS: u64 = 16;

/// The bytes that are decoded for a witness in a round, apart from slices. Any other server has only
/// short things to say, and gets one part in [`OTHERS_SHARE`].
const DECODED_BYTES: u64 = 16 << 20;
const OTHERS_SHARE: u64 = 256;

pub struct Config {
    pub network: Network,
    pub identity: Identity,
}

pub struct Mailbox {
    follower: Follower,
    identity: Identity,
    /// Empty until a directory names this replica, as for a newsroom that joins after the genesis.
    replica: Option<Replica>,
    /// Why the store would not open, and when to try again.
    unopened: Option<(Error, Steady)>,
    retired: Retired,
    /// What each server has had decoded in a round.
    decoded: (u64, Allowance<NodeId>),
    hears_witnesses: bool,
    wall_error_ms: i64,
    whereabouts: Whereabouts,
}

struct Replica {
    params: Params,
    me: NodeId,
    mailbox: MailboxId,
    root: NodeId,
    /// The last few desks that have shown its root's certificate, of whatever generation.
    visitors: VecDeque<DeskId>,
    keys: DatedKeys,
    keys_digest: Digest,
    /// That of the network's key ring, when the keys and the card were last compared with it.
    ring_digest: Digest,
    papers: Papers,
    /// What its desk is told: the newest card and token, and the spares that are on the disk.
    listed_papers: Papers,
    intake: Intake,
    depot: Depot,
    origin: Origin,
    rollback: Rollback,
    shelf: Shelf,
    table_copier: TableCopier,
    ration: Ration,
    is_flooded: bool,
    receipts: Receipts,
    commits: Commits,
    peers: Vec<CatchUp>,
    /// Another process may be the one that is listed under its key, so this one only copies.
    is_unplaced: bool,
    /// How often its peers have said that they had called its listed address.
    knocks_told: u64,
    /// Whether it has had all that its peers would hand over, since its start or its last loss.
    caught_up: bool,
    /// Whether it has had all that those which answer hold, and has missed nothing of theirs since.
    is_whole: bool,
    /// When it last lacked nothing of theirs at all, and how many they were at the last look.
    had_all: Steady,
    peers_heard: usize,
    /// A peer lists something that it has failed to hand over.
    is_denied: bool,
    /// When it last may have missed a table, until it has copied any that it did.
    behind: Option<Steady>,
    /// Two replicas may have stored a later table, and a peer that has it can answer in its place.
    is_outdated: bool,
    backlog: Backlog,
    write: Write,
    next_checkpoint: Round,
    /// The era in which expiry last ran.
    expired: Option<Era>,
    confirmed: Confirmed,
    disk: DiskHealth,
    totals: Totals,
}

/// The next write to disk, and who is waiting for it.
#[derive(Default)]
struct Write {
    records: Vec<Record>,
    lots: Vec<Lot>,
    len: usize,
    waiting: Vec<Waiter>,
}

enum Waiter {
    Commit(u64),
    Copy { from: NodeId, id: u64 },
    Fetch { peer: usize, id: u64, answered: u32 },
}

#[derive(Default)]
struct Totals {
    round: Round,
    packets: u64,
    slices: u64,
    refused_slices: u64,
}

/// Whether the last write and the last checkpoint failed. One can work while the other doesn't.
#[derive(Default)]
struct DiskHealth {
    write_failed: bool,
    /// When a write is next tried only to see whether it works again.
    next_probe: Steady,
    checkpoint_failed: bool,
    /// The round in which cells last failed to become a pool, until they do.
    pooling_failed: Option<Round>,
    papers_unsaved: bool,
    /// Whether it lacks a peer's pool or note because that could not be written.
    copy_failed: bool,
}

impl Mailbox {
    pub fn open(Config { network, identity }: Config, io: &mut Io) -> Result<Self, Error> {
        let follower = Follower::open(network, identity.id(), io);
        let (replica, unopened, retired, hears_witnesses, wall_error_ms) = Default::default();
        let decoded = (0, Allowance::new(DECODED_BYTES));
        let mut mailbox = Self {
            follower,
            identity,
            replica,
            unopened,
            retired,
            decoded,
            hears_witnesses,
            wall_error_ms,
            whereabouts: Whereabouts::AsListed,
        };
        match mailbox.find_place(io) {
            Err(error) if is_for_room(&error) => mailbox.open_later(error, io),
            other => other?,
        }
        Ok(mailbox)
    }

    /// Whether it has caught up and holds a key and a card for the present.
    pub fn is_ready(&self) -> bool {
        self.report().ready
    }

    /// Charges a server for a message, and says whether to decode it.
    fn may_decode(&mut self, from: NodeId, bytes: &[u8], io: &Io) -> bool {
        if bulk::is_opaque(bytes) {
            return true;
        }
        let ((beat, allowance), now) = (&mut self.decoded, self.follower.beat(io.now));
        if std::mem::replace(beat, now) != now {
            allowance.renew();
        }
        let price = if self.follower.newest().is_witness(from) { 1 } else { OTHERS_SHARE };
        allowance.charge(from, price * bytes.len() as u64);
        allowance.has_room(&from)
    }

    fn open_later(&mut self, error: Error, io: &Io) {
        tracing::error!(%error, "the mailbox can't open its store");
        let pause = self.follower.network().rounds(CHECKPOINT_ROUNDS);
        self.unopened = Some((error, io.now.steady + pause));
    }

    fn find_place(&mut self, io: &mut Io) -> Result<(), Error> {
        let retry = self.unopened.take_if(|(_, due)| io.now.steady >= *due).is_some();
        if !self.follower.take_moved() && !retry {
            return Ok(());
        }
        self.unopened = None;
        let roster = self.follower.newest().clone();
        // When a newsroom replaces a replica, the others start afresh from their disks.
        if !self.replica.as_ref().is_some_and(|replica| replica.is_listed_in(&roster)) {
            self.replica = Replica::open(&self.follower, &roster, &self.identity, io)?;
            if let Some(replica) = &mut self.replica {
                replica.publish(&mut self.follower, io);
            }
        }
        Ok(())
    }
}

impl Machine for Mailbox {
    fn handle(&mut self, input: Input, io: &mut Io) {
        match input {
            Input::Peer { from, bytes } => {
                if !self.may_decode(from, &bytes, io) {
                    return;
                }
                let message =
                    bulk::decode(&bytes).ok().and_then(|one| self.follower.handle(from, one, io));
                let (Some(replica), Some(message)) = (&mut self.replica, message) else { return };
                match message {
                    Message::Slice(slice) => {
                        replica.backlog.offer(from, slice, &self.follower, io.now)
                    }
                    Message::Produce(batch, _) if self.follower.newest().is_witness(from) => {
                        replica.produce(from, batch, io);
                    }
                    Message::Private(private) => {
                        replica.hear(from, &private, &mut self.follower, io)
                    }
                    _ => {}
                }
            }
            Input::Request { request, .. } => {
                io.finish(request, self.follower.decline(Decline::Closed, io.now))
            }
            Input::Reply { call, bytes } => self.follower.hear_reply(call, &bytes, io),
            Input::Credential { from, bytes } => {
                if let Some(replica) = &mut self.replica {
                    replica.meet(from, &bytes, &mut self.follower, io);
                }
            }
            Input::Rate { .. }
            | Input::Gone(_)
            | Input::Underway { .. }
            | Input::Piece { .. }
            | Input::Done(_)
            | Input::Ended { .. } => {}
        }
    }

    fn poll(&mut self, io: &mut Io) -> Duration {
        self.follower.set_reach(self.whereabouts.reach(), io);
        let wait = self.follower.poll(io);
        self.hears_witnesses = self.follower.hears_most_witnesses(io.now);
        self.wall_error_ms = self.follower.clock().wall_error_ms(io.now);
        if let Err(error) = self.find_place(io) {
            self.open_later(error, io);
        }
        let is_whole = self.replica.as_ref().is_some_and(Replica::has_caught_up);
        self.follower.set_caught_up(is_whole && self.is_where_listed(), io);
        let is_unplaced = !self.is_at_its_address();
        let Some(replica) = &mut self.replica else {
            if self.unopened.is_none()
                && let Err(error) = self.retired.tidy(&self.follower, io)
            {
                tracing::error!(%error, "this replica is not listed, and can't erase what it holds");
            }
            return wait;
        };
        replica.is_unplaced = is_unplaced;
        if replica.ring_digest != self.follower.keys_digest() {
            replica.heed(&mut self.follower, io);
        }
        // Until it has caught up, a peer may hold the network's key.
        if replica.caught_up && replica.keys.insist() {
            replica.publish(&mut self.follower, io);
        }
        wait.min(replica.poll(&self.follower, io))
    }

    fn status(&self) -> serde_json::Value {
        serde_json::to_value(self.report()).expect("a status is plain data")
    }
}

impl Replica {
    fn open(
        follower: &Follower,
        roster: &Roster,
        identity: &Identity,
        io: &mut Io,
    ) -> Result<Option<Self>, Error> {
        let (me, round) = (identity.id(), follower.round(io.now));
        let mine = roster
            .newsroom_mailboxes()
            .find(|(_, one)| one.replicas.iter().any(|replica| replica.id == me));
        let Some((mailbox, newsroom)) = mine else { return Ok(None) };
        // Each begins with the next, so that equally quick peers share the first copies evenly.
        let ring = newsroom.replicas.iter().map(|one| one.id).cycle().skip_while(|id| *id != me);
        let peers = Vec::from_iter(ring.skip(1).take_while(|id| *id != me));
        // An earlier root key's papers would outrank this one's, and its replies may be a thief's.
        let papers = papers::load(io.disk)?;
        if papers.card.as_ref().is_some_and(|card| !card.desk().is_certified_by(newsroom.root)) {
            return Err(Error::Foreign { file: papers::FILE.into() });
        }
        let keys = DatedKeys::open(follower.network(), mailbox, io)?;
        let depot = Depot::open(io.disk, io.rng.random())?;
        // Periods and hours stay as founded, so that desks, phones and stored pools agree on them.
        let params = follower.network().genesis().params;
        let shelf = Shelf::open(io.disk, &params, round)?;
        let mut origin = Origin::open(io.disk, papers.card.is_some() && !shelf.loose.is_dated());
        if depot.opened_short || shelf.loose.opened_short || shelf.tables.opened_short {
            origin.note_loss(Loss::Disk, io.disk);
        }
        Ok(Some(Self {
            params,
            me,
            mailbox,
            root: newsroom.root,
            visitors: VecDeque::new(),
            keys,
            keys_digest: Digest::default(),
            ring_digest: Digest::default(),
            rollback: Rollback::new(me, io.rng.random(), origin.round.map(|_| shelf.loose.writes)),
            origin,
            listed_papers: papers.clone(),
            papers,
            intake: Intake::new(identity.clone()),
            depot,
            shelf,
            table_copier: TableCopier::default(),
            ration: Ration::new(&params, peers.len() + 1),
            is_flooded: false,
            receipts: Receipts::open(io.disk, round)?,
            peers: peers.iter().map(|peer| CatchUp::new(*peer, io.now.steady)).collect(),
            commits: Commits::new(peers),
            knocks_told: 0,
            is_unplaced: true,
            caught_up: false,
            is_whole: false,
            had_all: io.now.steady,
            peers_heard: 0,
            is_denied: false,
            behind: Some(io.now.steady),
            is_outdated: false,
            backlog: Backlog::new(params),
            write: Write::default(),
            next_checkpoint: round + CHECKPOINT_ROUNDS,
            expired: None,
            confirmed: follower.confirmed(io.now),
            disk: DiskHealth::default(),
            totals: Totals::default(),
        }))
    }

    /// Hands the keys and the card to the follower, and admits the desks.
    fn publish(&mut self, follower: &mut Follower, io: &mut Io) {
        self.follow_desk(follower, io);
        let digests = [self.keys.digest().0, self.papers.digest().0];
        self.keys_digest = Digest::of("lanternwire/1/replica-keys", &[digests.as_flattened()]);
        follower.publish(
            Bundle { keys: self.keys.signed(), cards: self.papers.card.iter().cloned().collect() },
            io,
        );
        self.heed(follower, io);
    }

    /// After a lost or an old disk, the network may know newer keys and a newer card than any
    /// replica does.
    fn heed(&mut self, follower: &mut Follower, io: &mut Io) {
        self.ring_digest = follower.keys_digest();
        self.keys.heed(follower.keys());
        let mut cards = follower.keys().bundle().cards.into_iter();
        let card = cards.find(|card| card.body.mailbox == self.mailbox);
        if self.take_papers(Papers { card, ..Papers::default() }, follower, io) {
            self.publish(follower, io);
        }
    }

    fn is_listed_in(&self, roster: &Roster) -> bool {
        let listed: BTreeSet<NodeId> =
            roster.replicas(self.mailbox).iter().map(|one| one.id).collect();
        listed == self.peers.iter().map(|one| one.peer).chain([self.me]).collect()
    }

    /// Until one replica has, none answers.
    fn has_any_caught_up(&self) -> bool {
        self.caught_up || self.peers.iter().any(|peer| peer.done && peer.is_whole)
    }

    fn is_current(&self) -> bool {
        self.has_any_caught_up()
            && (self.peers.is_empty() || self.peers.iter().any(|peer| peer.is_current))
    }

    fn may_answer(&self) -> bool {
        self.is_current() && self.has_quorum() && self.behind.is_none() && !self.disk.write_failed
    }

    /// Whether it has compared its mail with a peer's, and neither has a lost disk to make good.
    fn has_quorum(&self) -> bool {
        let counts = |peer: &CatchUp| peer.is_current && peer.loss < Loss::Disk;
        self.origin.loss < Loss::Disk && (self.peers.is_empty() || self.peers.iter().any(counts))
    }

    /// Has its peers and its desk list it again without waiting.
    fn announce(&self, io: &mut Io) {
        let (told, news) =
            (self.peers.iter().map(|it| it.peer), Talk::Tabled.encode(&self.params, 0));
        told.chain([self.desk().key]).for_each(|to| io.send(to, news.clone()));
    }

    fn keep_time(&mut self, follower: &Follower, io: &Io) {
        (self.totals.round, self.confirmed) = (follower.round(io.now), follower.confirmed(io.now));
    }

    fn poll(&mut self, follower: &Follower, io: &mut Io) -> Duration {
        let (now, params) = (io.now.steady, self.params);
        self.keep_time(follower, io);
        self.ration.follow(&follower.newest().params);
        if follower.clock().is_settled(io.now) {
            self.origin.note_time(self.totals.round, io.disk);
        }
        if follower.clock().is_locked() {
            self.date_writes();
        }
        self.flush(io);
        self.rollback.tell(&self.shelf.loose, &self.origin, follower, io);
        if self.depot.take_lost() | self.shelf.pools.take_lost() {
            self.origin.note_loss(Loss::Cells, io.disk);
            self.peers.iter_mut().for_each(|peer| *peer = CatchUp::new(peer.peer, now));
            self.caught_up = false;
        }
        let is_merging = self.tend_pools(io);
        self.tend_tables(io);
        let (mut wait, can_store) = (params.round() / 4, self.can_store());
        for peer in &mut self.peers {
            wait = wait.min(peer.poll(&params, self.keys_digest, can_store, io) - now);
        }
        self.take_stock(io);
        self.commits.lapse(&params, now).iter().for_each(|slice| self.intake.forget(slice));
        wait = wait.min(self.commits.poll(&params, self.totals.round, io));
        let more = self.open_slices(follower, io);
        let writing = !self.write.waiting.is_empty();
        if !writing || self.depot.ring_is_full() {
            self.keep_house(io);
        }
        // Returning before the write lets the copies leave, so the peers sync while this one does.
        if writing || more || is_merging { Duration::ZERO } else { wait }
    }

    /// Pools the periods that are over, and does a step of copying and of merging. Returns whether
    /// a merge has more to do.
    fn tend_pools(&mut self, io: &mut Io) -> bool {
        let (params, round) = (self.params, self.totals.round);
        self.is_flooded = self.ration.is_flooded(io.now.steady);
        self.pool(false, io);
        self.shelf.pools.expire(io.disk, &params, self.confirmed);
        let is_joining = self.shelf.join_runs(io.disk, round);
        for place in 0..self.peers.len() {
            if !self.has_any_caught_up() {
                self.peers[place].copier.retry_soon(&self.shelf, &params, io.now.steady);
            }
            let coming = Vec::from_iter(self.peers.iter().filter_map(|it| it.copier.copying()));
            let time = (round, self.confirmed.round());
            self.peers[place].copier.poll((&self.shelf, &coming), &params, time, io);
        }
        // Until it has caught up, it would merge the same span again and again.
        is_joining
            || self.caught_up
                && self.shelf.pools.merge(io.disk, &params, round.min(self.confirmed.round()))
    }

    /// After a failure it tries once a round.
    fn pool(&mut self, all: bool, io: &mut Io) {
        let round = self.totals.round;
        if self.disk.pooling_failed != Some(round) {
            let result = self.shelf.pool(io.disk, &self.params, round, all);
            let has_worked = note(&mut self.disk.pooling_failed.is_some(), result);
            self.disk.pooling_failed = (!has_worked).then_some(round);
        }
    }

    /// A disk's first dated write doesn't wait for a slice, since it also says that `origin` is there.
    /// Nor does the first after a loss.
    fn date_writes(&mut self) {
        let round = self.totals.round;
        self.shelf.loose.keep_time(round);
        let is_due = !self.shelf.loose.is_dated()
            || self.rollback.knows_of_a_loss() && !self.shelf.loose.is_dated_afresh();
        if is_due && !self.disk.write_failed {
            self.write.lots.push((round, Vec::new()));
        }
    }

    /// One write and one sync of each journal, for everything that came since the last.
    fn flush(&mut self, io: &mut Io) {
        let Write { records, lots, waiting, .. } = std::mem::take(&mut self.write);
        if waiting.is_empty() && lots.is_empty() {
            return;
        }
        let mut result = self.shelf.loose.write(io.disk, &self.params, lots);
        if waiting.iter().any(|one| matches!(one, Waiter::Fetch { .. })) {
            result = result.and_then(|()| self.depot.write(io.disk, records));
        }
        if !note(&mut self.disk.write_failed, result) {
            return self.peers.iter_mut().for_each(|peer| peer.doubt(io.now.steady));
        }
        for waiter in waiting {
            match waiter {
                Waiter::Commit(_) | Waiter::Copy { .. } if self.origin.loss == Loss::Disk => {}
                Waiter::Commit(id) => self.commits.synced(id, self.me, io),
                Waiter::Copy { from, id } => {
                    io.send(from, Talk::Synced(id).encode(&self.params, 0))
                }
                Waiter::Fetch { peer, id, answered } => {
                    self.peers[peer].stored(
                        (id, answered),
                        &self.params,
                        &self.depot,
                        io.now.steady,
                    );
                }
            }
        }
    }

    fn keep_house(&mut self, io: &mut Io) {
        let (round, confirmed) = (self.totals.round, self.confirmed);
        let era = Era::of(&self.params, confirmed.round());
        if self.expired != Some(era) && self.depot.expire(io.disk, &self.params, confirmed).is_ok()
        {
            self.expired = Some(era);
        }
        let due = round.0.abs_diff(self.next_checkpoint.0) > CHECKPOINT_ROUNDS
            || round >= self.next_checkpoint;
        if due || (self.depot.ring_is_full() && !self.disk.checkpoint_failed) {
            self.next_checkpoint = round + CHECKPOINT_ROUNDS;
            self.keys.erase(confirmed);
            self.keys.save(io);
            self.save_papers(io);
            self.origin.save(io.disk);
            self.shelf.pools.save(io.disk);
            let tidied = self.receipts.tidy(io.disk, &self.params, confirmed);
            let result = self.depot.checkpoint(io.disk, Era::of(&self.params, round)).and(tidied);
            note(&mut self.disk.checkpoint_failed, result);
        }
        // With nothing to store, it would otherwise never learn that there is room again.
        if self.disk.write_failed && io.now.steady >= self.disk.next_probe {
            self.disk.next_probe = io.now.steady + self.params.round() / 8;
            let probe = self.shelf.loose.write(io.disk, &self.params, vec![(round, Vec::new())]);
            note(&mut self.disk.write_failed, probe);
        }
    }
}

impl DiskHealth {
    fn is_failing(&self) -> bool {
        self.write_failed
            || self.pooling_failed.is_some()
            || self.checkpoint_failed
            || self.papers_unsaved
            || self.copy_failed
    }
}

fn is_for_room(error: &Error) -> bool {
    matches!(error, Error::Disk { cause, .. } if matches!(cause.kind(), StorageFull | QuotaExceeded))
}

/// Logs a failing disk once, not once a write. Returns whether the step worked.
fn note(failed: &mut bool, result: Result<(), Error>) -> bool {
    if let (false, Err(error)) = (std::mem::replace(failed, result.is_err()), &result) {
        tracing::error!(%error, "the mailbox confirms nothing that it can't store");
    }
    result.is_ok()
}
