//! How a server keeps up with the time, the directory and the mailbox keys.
//!
//! Relays, mailboxes, witnesses and gateways each embed a [`Follower`]. It pings every witness once a round
//! and believes only what is signed, or what enough witnesses say to include an honest one. With
//! no witness in reach it goes on with what it holds, and looks for a newer directory in public.

mod bulletins;
mod clock;
mod confirmed;
mod exchange;
mod gateways;
mod keys;
mod records;
mod ring;
mod seeker;
mod shelf;
mod spread;
mod wall;

use std::collections::{BTreeMap, BTreeSet};

use lanternwire_machine::{
    Action, Address, Allowance, Bytes, CallId, Duration, Io, NodeId, Now, Peer, Site, Steady,
};
use lanternwire_protocol::wire::{Decline, Message, Ping, Pong, Request, Response, Status};
use lanternwire_protocol::{
    BadDirectory, BatchId, Bundle, Catalogue, Descriptor, Digest, Epoch, KeyRing, Network, Object,
    Pleas, Replica, Roster, Round, Signed, Standing, Version, codec,
};

use clock::OwnTime;
pub use clock::RoundClock;
pub use confirmed::Confirmed;
use gateways::Gateways;
pub use gateways::MOST_GATEWAYS;
use keys::Keys;
use records::Records;
pub use seeker::Seeker;
pub use shelf::HELD as DIRECTORIES_HELD;
use shelf::Shelf;
use wall::{Asker, WallClock};

/// A witness's word counts for this many rounds.
const FRESH_ROUNDS: u64 = 3;

/// A server that has had no time to work by for this many rounds says so.
const WARNING_ROUNDS: u64 = 8;

/// The last id of the only public calls that a follower makes.
const SEEKING: CallId = CallId(u64::MAX);

pub struct Follower {
    network: Network,
    me: NodeId,
    clock: RoundClock,
    own_time: OwnTime,
    wall: WallClock,
    /// Whether the log has said that the wall clock is refused.
    warned: bool,
    /// A version that the network has switched to, and that this program doesn't speak.
    lacks: Option<Version>,
    shelf: Shelf,
    records: Records,
    seeker: Seeker,
    keys: Keys,
    parts: ring::Parts,
    offers: spread::Offers,
    descriptor: Option<Signed<Descriptor>>,
    pleas: Pleas,
    is_caught_up: bool,
    /// Where the first certified directory since the start lists this replica.
    first_listed: Option<Address>,
    has_moved: bool,
    reach: Reach,
    /// Peers that the role admits besides those in the directories.
    others: Vec<Peer>,
    gateways: Gateways,
    heard: BTreeMap<NodeId, Heard>,
    bulletins: bulletins::Selection,
    /// Costly messages taken from each peer since the last ping.
    allowance: Allowance<(NodeId, exchange::Spending)>,
    next_ping: Steady,
    is_new_offer: bool,
    next_key_fetch: Steady,
    /// When a witness first spoke of an epoch that is still not held.
    behind_since: Option<Steady>,
    /// The key period for which the ring was last checked.
    period: u64,
    moved: bool,
}

/// A witness's last pong.
struct Heard {
    pong: Pong,
    at: Steady,
    /// Whether its epoch was older than the newest one held, when it came.
    is_behind: bool,
    /// The digests of its ring and this server's, when a fetch last left nothing to pass between them.
    fetched: Option<(Digest, Digest)>,
}

/// Which servers it has links with.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Reach {
    Full,
    /// It dials none.
    Callers,
    Nobody,
}

impl Follower {
    /// Reads the files `directory-*`, `record-*`, `key-ring`, `last-time` and `wall-error`, and admits the
    /// servers that they list.
    pub fn open(network: Network, me: NodeId, io: &mut Io) -> Self {
        let shelf = Shelf::open(&network, io.disk);
        let wall = WallClock::open(shelf.newest(), io.disk);
        let mut clock = RoundClock::new(&network, shelf.newest().thresholds().majority, io.now);
        clock.set(wall.first_offset(&clock, shelf.newest(), io.now), false);
        let round = clock.round(io.now);
        let follower = Self {
            keys: Keys::open(io.disk, shelf.newest(), round),
            parts: ring::Parts::of(shelf.newest()),
            offers: Default::default(),
            period: shelf.newest().params.key_period(round),
            records: Records::open(io.disk),
            own_time: OwnTime::default(),
            seeker: Seeker::new(SEEKING, me.0[0], &network, io.now),
            wall,
            warned: false,
            lacks: None,
            descriptor: None,
            pleas: Pleas::default(),
            is_caught_up: false,
            first_listed: None,
            has_moved: false,
            reach: Reach::Full,
            others: Vec::new(),
            gateways: Gateways::default(),
            heard: BTreeMap::new(),
            bulletins: Default::default(),
            allowance: Allowance::new(exchange::ALLOWANCE),
            next_ping: io.now.steady,
            is_new_offer: false,
            next_key_fetch: io.now.steady,
            behind_since: None,
            moved: true,
            network,
            me,
            clock,
            shelf,
        };
        follower.admit(io);
        follower
    }

    pub fn network(&self) -> &Network {
        &self.network
    }

    pub fn clock(&self) -> &RoundClock {
        &self.clock
    }

    /// The round to work by, once the clock [is settled](RoundClock::is_settled).
    pub fn round(&self, now: Now) -> Round {
        self.clock.round(now)
    }

    /// A number that changes once a round, to renew allowances by. Servers may join long before the
    /// network starts, and no round ends until then.
    pub fn beat(&self, now: Now) -> u64 {
        match self.round(now) {
            Round(0) => now.steady.0.as_millis() as u64 / self.network.round_ms(),
            Round(round) => round,
        }
    }

    /// The time to erase and expire by.
    pub fn confirmed(&self, now: Now) -> Confirmed {
        self.wall.confirmed(&self.clock, self.newest(), now)
    }

    /// The newest directory, which may not have started yet.
    pub fn newest(&self) -> &Roster {
        self.shelf.newest()
    }

    /// Why it can't follow the network until this program is upgraded, if that is so.
    pub fn outdated(&self) -> Option<String> {
        let why = BadDirectory::Version(self.lacks?);
        Some(format!(
            "It is left behind, since {why}, and remove any max_protocol from its node.toml."
        ))
    }

    /// The newest directory that has started by `round`.
    pub fn running(&self, round: Round) -> &Roster {
        self.shelf.running(round)
    }

    pub fn roster(&self, epoch: Epoch) -> Option<&Roster> {
        self.shelf.get(epoch)
    }

    /// The directory that has this batch.
    pub fn roster_of(&self, batch: &BatchId) -> Option<&Roster> {
        self.roster(batch.epoch).filter(|roster| roster.cascade(batch).is_ok())
    }

    /// Every directory held, oldest first: the founding one and a run of the newest.
    pub fn rosters(&self) -> impl DoubleEndedIterator<Item = &Roster> {
        self.shelf.all()
    }

    /// Whether a directory has been taken since this was last asked. True at the start.
    pub fn take_moved(&mut self) -> bool {
        std::mem::take(&mut self.moved)
    }

    /// A replica has only its own mailbox's.
    pub fn keys(&self) -> &KeyRing {
        &self.keys.ring
    }

    /// Changes whenever [`Self::keys`] does.
    pub fn keys_digest(&self) -> Digest {
        self.keys.digest
    }

    /// Sets this server's own keys and card. It hands them to witnesses as their periods near.
    pub fn publish(&mut self, bundle: Bundle, io: &mut Io) {
        self.keys.published = bundle;
        self.merge_published(io.now);
        self.next_ping = io.now.steady;
    }

    /// Sets the descriptor that goes with each ping.
    pub fn offer(&mut self, descriptor: Option<Signed<Descriptor>>, io: &mut Io) {
        if self.descriptor != descriptor {
            self.descriptor = descriptor;
            (self.next_ping, self.is_new_offer) = (io.now.steady, true);
        }
    }

    /// Sets the dispute and the setback that go with each ping.
    pub fn plead(&mut self, pleas: Pleas, io: &mut Io) {
        if self.pleas != pleas {
            self.pleas = pleas;
            self.next_ping = io.now.steady;
        }
    }

    /// Sets whether a replica's pings say that it has copied what its peers hold. A replica keeps its
    /// key when it moves, so a process that has seen its address change may be the one left behind,
    /// and never says so.
    pub fn set_caught_up(&mut self, is_caught_up: bool, io: &mut Io) {
        let newest = self.shelf.newest();
        let mut replicas = newest.newsrooms.iter().flat_map(|newsroom| &newsroom.replicas);
        // The genesis file's directory may be from before the move that this process has made.
        let is_current = newest.epoch > Epoch(0)
            && (self.first_listed.is_some()
                || !self.network.is_checkpoint(newest)
                || self.pongs(io.now).any(|(_, pong)| pong.epoch == newest.epoch));
        let listed = replicas.find(|one| one.id == self.me).filter(|_| is_current);
        let has_stayed = listed.is_some_and(|Replica { address, .. }| {
            self.first_listed.get_or_insert_with(|| address.clone()) == address
        });
        self.has_moved = listed.is_some() && !has_stayed;
        let is_caught_up = is_caught_up && has_stayed;
        if std::mem::replace(&mut self.is_caught_up, is_caught_up) != is_caught_up {
            self.next_ping = io.now.steady;
        }
    }

    /// Whether this process has seen its replica's address change.
    pub fn has_moved(&self) -> bool {
        self.has_moved
    }

    /// Brings the next ping forward.
    pub fn ping_by(&mut self, then: Steady) {
        self.next_ping = self.next_ping.min(then);
    }

    /// Sets who may connect besides the witnesses, replicas and recently placed relays.
    pub fn admit_also(&mut self, others: Vec<Peer>, io: &mut Io) {
        if self.others != others {
            self.others = others;
            self.admit(io);
        }
    }

    /// Without links, it follows the directory at gateways.
    pub fn set_reach(&mut self, reach: Reach, io: &mut Io) {
        if std::mem::replace(&mut self.reach, reach) != reach {
            if reach != Reach::Full {
                // That closes its links, and forgets where they led.
                io.actions.push(Action::Admit(Vec::new()));
            }
            self.admit(io);
        }
    }

    /// Takes a directory that came some other way. Returns whether it was new.
    pub fn adopt(&mut self, roster: Roster, io: &mut Io) -> bool {
        let before = self.newest().clone();
        if !self.shelf.take(roster) {
            return false;
        }
        (self.moved, self.behind_since) = (true, None);
        self.shelf.save(io.disk);
        self.gateways.follow(self.shelf.newest());
        self.admit(io);
        if self.newest().digest() != before.digest() {
            self.parts = ring::Parts::of(self.newest());
            // A seat has one voice, so a witness that has been replaced loses its own at once.
            self.heard.retain(|id, _| self.shelf.newest().is_witness(*id));
            if !self.newest().charter().roots().eq(before.charter().roots()) {
                self.clock.change_seats(self.newest().thresholds().majority);
            }
            self.merge_published(io.now);
            self.tell_neighbours(&before, io);
        }
        true
    }

    /// Sends to every witness but this server.
    pub fn tell_witnesses(&self, message: &Message, io: &mut Io) {
        let bytes = codec::encode(message);
        for witness in self.newest().witnesses().filter(|id| *id != self.me) {
            io.send(witness, bytes.clone());
        }
    }

    /// Each witness's pong, if it came in the last three rounds.
    pub fn pongs(&self, now: Now) -> impl Iterator<Item = (NodeId, &Pong)> {
        let fresh = self.network.rounds(FRESH_ROUNDS);
        let recent = self.heard.iter().filter(move |(_, heard)| now.steady - heard.at <= fresh);
        recent.map(|(id, heard)| (*id, &heard.pong))
    }

    /// Whether over half of the seats have answered lately. A witness counts itself.
    pub fn hears_most_witnesses(&self, now: Now) -> bool {
        let heard = self.pongs(now).count() + usize::from(self.newest().is_witness(self.me));
        heard >= self.newest().thresholds().majority
    }

    /// This relay's standing, as at least one honest witness tells it.
    pub fn standing(&self, now: Now) -> Standing {
        let told: Vec<Standing> = self.pongs(now).map(|(_, pong)| pong.standing).collect();
        let votes = |one: &Standing| told.iter().filter(|other| *other == one).count();
        let believed =
            told.iter().copied().filter(|one| votes(one) >= self.newest().thresholds().some_honest);
        believed.max_by_key(votes).unwrap_or_default()
    }

    /// A witness's reply to a ping, less `standing` and `bulletin`.
    pub fn pong(&mut self, from: NodeId, ping: &Ping, now: Now) -> Pong {
        let is_placed = self.clock.wants_reminding(now) && self.last_placed().contains(&from);
        if let Some(time) = ping.time.filter(|_| is_placed) {
            self.clock.remind(from, self.last_placed().len(), time, now);
        }
        if is_placed {
            self.wall.hear_relay(from, ping.wall, now);
        }
        let (epoch, keys) = (self.newest().epoch, self.digest_for(from));
        let is_unbroken = self.wall.is_unbroken(&self.clock, self.newest(), now);
        let (sent, time) = (ping.sent, self.own_time(now));
        Pong { sent, time, epoch, keys, is_unbroken, ..Pong::default() }
    }

    pub fn status(&self, now: Now) -> Status {
        Status {
            time_ms: u64::try_from(self.clock.time(now).as_millis()).unwrap_or(u64::MAX),
            epoch: self.newest().epoch,
            keys: self.keys.name,
        }
    }

    pub fn catalogue(&self, round: Round) -> Catalogue {
        Catalogue { directory: self.running(round).name(), ring: self.keys.names.clone() }
    }

    /// An encoded [`Response::Declined`].
    pub fn decline(&self, why: Decline, now: Now) -> Bytes {
        codec::encode(&Response::Declined(why, self.status(now)))
    }

    /// The encoded response to a request for a directory or keys, and `None` for any other.
    pub fn answer(&mut self, request: &Request, now: Now) -> Option<Bytes> {
        Some(match request {
            Request::Directory(epoch) => {
                let held = self.shelf.response(epoch.unwrap_or(self.newest().epoch));
                held.unwrap_or_else(|| self.decline(Decline::Unknown, now))
            }
            Request::DirectoryAfter(base) => {
                let held = self.shelf.after(*base, self.round(now));
                held.unwrap_or_else(|| self.decline(Decline::Unknown, now))
            }
            Request::Keys => self.keys.response(),
            Request::KeysWith(lost) => {
                let mut lost = lost.clone();
                lost.limit(1);
                self.keys.merge(lost, self.shelf.newest(), self.clock.round(now));
                codec::encode(&Response::Done)
            }
            Request::Object(object) => {
                let held = match *object {
                    Object::Directory { name, base } => self.shelf.named(name, base),
                    Object::Keys(name) => self.keys.object(name),
                };
                held.unwrap_or_else(|| self.decline(Decline::Unknown, now))
            }
            _ => return None,
        })
    }

    /// Pings and fetches. Returns the time until it next has work, or the next round begins.
    pub fn poll(&mut self, io: &mut Io) -> Duration {
        self.settle(io.now);
        self.keys.name_for_phones(self.shelf.newest(), self.clock.round(io.now));
        if io.now.steady >= self.next_ping {
            self.ping(io);
        }
        self.fetch_keys(io);
        let (is_lost, strays) = (!self.hears_most_witnesses(io.now), self.strays(io.now));
        match self.seeker.is_due(is_lost || !strays.is_empty(), io) {
            true if is_lost => self.seeker.ask_for_directory(self.shelf.newest(), io),
            true => self.seeker.ask_among(&strays, io),
            false => {}
        }
        self.wall.keep(&self.clock, self.shelf.newest(), io);
        let next_round = self.clock.until(self.round(io.now) + 1, io.now);
        next_round.min(self.next_ping - io.now.steady).min(self.ask_for_offers(io))
    }

    /// For a witness, the sites of the silent ones that came after the genesis. They may know of
    /// no address that is still in use, and one that shows an older directory is told of the newest.
    fn strays(&self, now: Now) -> Vec<Site> {
        if !self.newest().is_witness(self.me) {
            return Vec::new();
        }
        let is_heard = |id| id == self.me || self.pongs(now).any(|(other, _)| other == id);
        let is_founder = |id| self.network.genesis().seats.iter().any(|one| one.body.witness == id);
        let seats = self.newest().seats.iter().map(|seat| &seat.body);
        let strays = seats.filter(|seat| !is_founder(seat.witness) && !is_heard(seat.witness));
        strays.map(|seat| seat.witness_site()).collect()
    }

    /// Goes by the wall clock, if nobody has told the time and it has earned that.
    fn settle(&mut self, now: Now) {
        if self.clock.is_settled(now) {
            return;
        }
        if let Some(offset) = self.wall.believe(Asker::Server, &self.clock, self.newest(), now) {
            self.clock.set(offset, true);
        } else if self.clock.uptime(now) > self.clock.span(WARNING_ROUNDS)
            && !std::mem::replace(&mut self.warned, true)
        {
            tracing::warn!(
                ahead_s = self.clock.wall_error_ms(now) / 1000,
                "waiting for witnesses to tell the time, since this machine's clock is far from \
                 the last that they confirmed; check its date"
            );
        }
    }

    fn own_time(&mut self, now: Now) -> Option<u64> {
        let believe = || {
            let asker = Asker::Witness { placed: self.last_placed().len() };
            self.wall.believe(asker, &self.clock, self.newest(), now)
        };
        let believed = (!self.clock.is_told()).then(believe).flatten();
        self.own_time.tell(&self.clock, believed, now)
    }

    /// The relays of the newest directory that has any.
    fn last_placed(&self) -> BTreeSet<NodeId> {
        let roster = self.rosters().rfind(|roster| !roster.cascades.is_empty());
        roster.iter().flat_map(|one| one.cascades.iter().flatten()).map(|relay| relay.id).collect()
    }

    fn admit(&self, io: &mut Io) {
        let all =
            self.gateways.peers().chain(self.others.iter().cloned()).chain(self.shelf.servers());
        let peers: BTreeMap<NodeId, Peer> = all.map(|peer| (peer.id, peer)).collect();
        let reached = |Peer { id, address }| match self.reach {
            Reach::Full => Some(Peer { id, address }),
            Reach::Callers => Some(Peer { id, address: None }),
            Reach::Nobody => None,
        };
        let peers = peers.into_values().filter(|peer| peer.id != self.me).filter_map(reached);
        io.actions.push(Action::Admit(peers.collect()));
        let batches = self.rosters().filter_map(|one| one.larger_batch(&self.network));
        io.actions.extend(batches.max().map(Action::LargestBatch));
        let neighbours = self.neighbours(self.shelf.under_way());
        io.actions.push(Action::Reserve(neighbours.into_iter().collect()));
    }

    /// Also forgets what was fetched: a new epoch or period may admit keys that were dropped.
    fn merge_published(&mut self, now: Now) {
        let (roster, round) = (self.shelf.newest(), self.clock.round(now));
        self.keys.merge(self.keys.current(roster, round), roster, round);
        self.heard.values_mut().for_each(|heard| heard.fetched = None);
    }
}
