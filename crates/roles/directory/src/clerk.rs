//! What an authority and a witness both do: keep the archive current, keep a pool of items, and
//! keep in touch with the authorities. It is given only messages from peers that hold a seat.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use lanternwire_machine::{Io, Now, Steady};
use lanternwire_protocol::{
    BadDirectory, Change, Directory, Epoch, Network, NodeId, Params, Roster, Seat, Version,
};
use lanternwire_store::{self as store, snapshot};
use rand::Rng as _;
use rand::seq::IteratorRandom;

use crate::budget::{Budget, Work};
use crate::pool::{Pool, Unwanted, WaitingCharter};
use crate::search::Search;
use crate::seconding::Seconding;
use crate::talk::{Hello, Talk};
use crate::{Archive, BadChange, BadDocument, Document, Item, Ledger, Obstacle};

const POOL_FILE: &str = "pool";
const VERSION: u16 = 1;
const ITEMS_A_MESSAGE: usize = 1000;
const DOCUMENTS_A_REQUEST: u64 = 8;

pub(crate) struct Clerk {
    pub me: NodeId,
    pub ledger: Ledger,
    pub pool: Pool,
    pub archive: Archive,
    pub boot: u64,
    contacts: BTreeMap<NodeId, Contact>,
    /// For a witness: what each of the others spoke at its last ping.
    pub fellows: BTreeMap<NodeId, Version>,
    pub budget: Budget,
    /// The pool's items before this number have been sent to everyone once.
    pushed: u64,
    next_push: Steady,
    /// When documents were last asked for, and the first epoch beyond that request.
    asked: Option<(Steady, Epoch)>,
    /// The peer that sent the last new document.
    source: Option<NodeId>,
    pub search: Search,
    /// A version that the next document switches on, and that this program lacks.
    pub lacks: Option<Version>,
    pub seconding: Seconding,
    /// Another chain has gone on past its newest document.
    pub is_passed: bool,
    /// The seats have [left its chain](crate::fork), and it has yet to start again.
    pub is_abandoned: bool,
}

/// What a peer last said.
#[derive(Debug, Default)]
pub(crate) struct Contact {
    pub heard: Steady,
    pub epoch: Epoch,
    pub speaks: Version,
    /// Its wall clock less ours.
    pub skew_ms: i64,
    /// The network's time as it told it, less our steady clock.
    pub offset_ms: Option<i64>,
    boot: u64,
    /// How much of its pool we have had.
    cursor: u64,
    /// When we last sent it documents, and the first epoch beyond them.
    served: (Steady, Epoch),
}

/// How often authorities greet each other, and the pace of every retry.
pub(crate) fn tick(params: &Params) -> Duration {
    (params.round() / 2).min(Duration::from_secs(1))
}

impl Clerk {
    pub fn open(network: &Network, me: NodeId, io: &mut Io) -> Result<Self, store::Error> {
        let ledger = Archive::head(network, io.disk)?;
        let mut pool = Pool::default();
        let saved: Option<Vec<Item>> = match snapshot::load(io.disk, POOL_FILE, VERSION) {
            // Peers hold the same items.
            Err(error) if error.is_damage() => None,
            other => other?,
        };
        saved.into_iter().flatten().for_each(|item| _ = pool.offer(&ledger, me, item));
        pool.unsaved = false;
        Ok(Self {
            me,
            archive: Archive::up_to(ledger.epoch()),
            ledger,
            pool,
            boot: io.rng.random_range(1..=u64::MAX),
            contacts: BTreeMap::new(),
            fellows: BTreeMap::new(),
            budget: Budget::new(),
            pushed: 0,
            next_push: io.now.steady,
            asked: None,
            source: None,
            search: Search::new(network, me, io.now),
            lacks: None,
            seconding: Seconding::default(),
            is_passed: false,
            is_abandoned: false,
        })
    }

    pub fn params(&self) -> &Params {
        &self.ledger.roster().params
    }

    /// Charges a message to its sender. Returns whether it is to be read.
    pub fn hears(&mut self, from: NodeId, message: &[u8]) -> bool {
        !self.is_retired(from) && self.budget.take_bytes(from, Work::Hearing, message)
    }

    /// Whether the genesis file shows that a peer's key has lost its seat since the newest document.
    fn is_retired(&self, peer: NodeId) -> bool {
        self.ledger.network().checkpoint_after(self.ledger.roster()).is_some_and(|exported| {
            let mut seats = exported.seats.iter().chain(exported.signers());
            !seats.any(|seat| [seat.body.authority, seat.body.witness].contains(&peer))
        })
    }

    /// The peer, if it has been heard lately.
    pub fn contact(&self, peer: NodeId, now: Now) -> Option<&Contact> {
        self.contacts.get(&peer).filter(|contact| now.steady - contact.heard <= self.patience())
    }

    /// The silence after which a peer is out of touch.
    pub fn patience(&self) -> Duration {
        self.params().rounds(2).max(Duration::from_secs(1))
    }

    /// The seats of the authorities in touch. An authority is in touch with itself.
    pub fn in_touch(&self, now: Now) -> impl Iterator<Item = u8> {
        let present = move |id: NodeId| id == self.me || self.contact(id, now).is_some();
        (0..).zip(self.ledger.authorities()).filter(move |(_, id)| present(*id)).map(|(at, _)| at)
    }

    /// What both of a seat's servers speak, if it could report now. Witnesses greet only authorities, so
    /// only those can tell that one is missing.
    pub fn speaks(&self, seat: &Seat, now: Now) -> Option<Version> {
        let own = |server| (server == self.me).then_some(self.ledger.network().speaks());
        let greeted = |server| own(server).or_else(|| Some(self.contact(server, now)?.speaks));
        let witness = match self.ledger.seat_of(self.me) {
            Some(_) => greeted(seat.witness)?,
            None => own(seat.witness)
                .or(self.fellows.get(&seat.witness).copied())
                .unwrap_or(self.ledger.network().speaks()),
        };
        Some(greeted(seat.authority)?.min(witness))
    }

    /// What a change waits for, by the seats that are in touch.
    pub fn obstacle(&self, change: &Change, now: Now) -> Option<Obstacle> {
        self.ledger.obstacle(change, |seat| self.speaks(seat, now))
    }

    /// The waiting charter to try at the next draw: one with nothing in its way, then the one that
    /// the fewest draws have passed over all the same, then the last to come.
    pub fn next_charter(&self, now: Now) -> Option<WaitingCharter<'_>> {
        let mut seats = self.ledger.roster().seats.iter().map(|seat| &seat.body);
        let own =
            seats.find(|seat| seat.authority == self.me).and_then(|own| self.speaks(own, now));
        let own = own.unwrap_or(self.ledger.network().speaks());
        let spoken = self.pool.charters().filter(|one| one.charter.version <= own);
        spoken.max_by_key(|one| {
            (self.obstacle(one.change, now).is_none(), Reverse(one.tries.unexplained))
        })
    }

    pub fn hello(&self, to: NodeId, now: Now) -> Hello {
        let contact = self.contacts.get(&to);
        Hello {
            network: self.ledger.network().id(),
            boot: self.boot,
            echo: contact.map_or(0, |contact| contact.boot),
            cursor: contact.map_or(0, |contact| contact.cursor),
            time_ms: now.wall.0.as_millis() as u64,
            epoch: self.ledger.epoch(),
            speaks: self.ledger.network().speaks(),
            ..Hello::default()
        }
    }

    /// Notes a greeting. Returns whether the peer has started since it was last heard.
    pub fn greeted(&mut self, from: NodeId, hello: &Hello, now: Now) -> bool {
        let contact = self.contacts.entry(from).or_default();
        let restarted = contact.boot != hello.boot;
        if restarted {
            (contact.boot, contact.cursor) = (hello.boot, 0);
        }
        contact.heard = now.steady;
        (contact.epoch, contact.speaks) = (hello.epoch, hello.speaks);
        let theirs = i64::try_from(hello.time_ms).unwrap_or(i64::MAX);
        contact.skew_ms = theirs.saturating_sub(now.wall.0.as_millis() as i64);
        let told = hello.network_ms.and_then(|ms| i64::try_from(ms).ok());
        contact.offset_ms = told.map(|ms| ms - now.steady.0.as_millis() as i64);
        restarted
    }

    /// Sends a peer the items that its greeting shows it to lack. A witness takes only changes, which
    /// may have been handed in while it was away.
    pub fn resend(&mut self, to: NodeId, hello: &Hello, io: &mut Io) {
        let is_lacking = hello.echo == self.boot && hello.cursor < self.pushed;
        let lacks_a_change =
            || self.pool.since(hello.cursor, false).iter().any(|(_, item)| item.is_change());
        if is_lacking
            && (self.ledger.seat_of(to).is_some() || lacks_a_change())
            && self.budget.take(to, Work::Serving, Budget::HEAVY)
            && let Some(items) = self.items_for(to, hello.cursor)
        {
            self.serve(to, &items, io);
        }
    }

    /// Sends a peer what it has asked for, and charges it for that.
    pub fn serve(&mut self, to: NodeId, talk: &Talk, io: &mut Io) {
        let message = talk.to_message();
        self.budget.take_bytes(to, Work::Serving, &message);
        io.send(to, message);
    }

    /// Sends new items to every authority, and writes what must outlive a restart. A burst of
    /// items is gathered for a moment. Returns how soon to call again.
    pub fn flush(&mut self, io: &mut Io) -> Duration {
        let waiting = self.pushed < self.pool.next();
        if io.now.steady < self.next_push {
            return self.next_push - io.now.steady;
        }
        if waiting || self.pool.unsaved || self.archive.is_behind() {
            self.next_push = io.now.steady + tick(self.params()) / 8;
        }
        self.archive.flush(io.disk);
        if self.pool.unsaved {
            let items = self.pool.to_save();
            self.pool.unsaved = snapshot::save(io.disk, POOL_FILE, VERSION, &items).is_err();
        }
        if waiting {
            for to in self.ledger.authorities().filter(|to| *to != self.me) {
                self.items_for(to, self.pushed).inspect(|items| io.send(to, items.to_message()));
            }
            self.pushed = self.pool.next();
        }
        Duration::MAX
    }

    fn items_for(&self, to: NodeId, from: u64) -> Option<Talk> {
        let seat = self.ledger.roster().seats.iter().find(|seat| seat.body.authority == to);
        let own_authority = seat.is_some_and(|seat| seat.body.witness == self.me);
        let is_witness = self.ledger.roster().is_witness(self.me);
        // Each authority learns who is live, and what they plead, from its own witness alone.
        let mut items = self.pool.since(from, is_witness);
        items.retain(|(_, item)| own_authority || !item.is_firsthand());
        items.retain(|(_, item)| seat.is_some() || item.is_change());
        let end = items.get(ITEMS_A_MESSAGE).map_or(self.pool.next(), |(number, _)| *number);
        // A cursor that lags only for lack of such items is put right by the next greeting.
        if items.is_empty() && from == self.pushed {
            return None;
        }
        let items = items.into_iter().take(ITEMS_A_MESSAGE).map(|(_, item)| item.clone()).collect();
        Some(Talk::Items { boot: self.boot, from, to: end, items })
    }

    /// Stops at the first false item, which no honest peer would send. Its own witness has no budget,
    /// or hostile relays could use that up, and keep out what only that witness can tell.
    pub fn take_items(
        &mut self,
        sender: NodeId,
        boot: u64,
        span: (u64, u64),
        items: Vec<Item>,
        io: &mut Io,
    ) {
        let seat = self.ledger.roster().seat_of_witness(sender);
        let is_own = seat.is_some_and(|seat| seat.body.authority == self.me);
        if !is_own && !self.budget.has_room(sender, Work::Items) {
            return;
        }
        let (looks, checked) = (items.len(), self.pool.checks);
        let follows = |contact: &Contact| contact.boot == boot && span.0 <= contact.cursor;
        // The later of two charters wins, so one that comes after a gap waits to be sent again in its turn.
        let is_in_turn = self.contacts.get(&sender).is_some_and(follows);
        let items = items.into_iter().take(ITEMS_A_MESSAGE);
        for item in items.filter(|item| is_in_turn || item.charter().is_none()) {
            match self.take_item(sender, item, io) {
                Unwanted::False => return self.budget.exhaust(sender, Work::Items),
                Unwanted::Refused
                    if !is_own && !self.budget.take(sender, Work::Items, Budget::HEAVY) =>
                {
                    return;
                }
                _ => {}
            }
        }
        self.budget.charge_items(sender, Work::Items, looks, self.pool.checks - checked);
        if let Some(contact) = self.contacts.get_mut(&sender).filter(|_| is_in_turn) {
            contact.cursor = contact.cursor.max(span.1);
        }
    }

    /// Takes the next document. Returns whether it was that.
    pub fn take_document(&mut self, from: NodeId, document: Arc<Document>, io: &mut Io) -> bool {
        if self.is_passed && document.epoch() > self.ledger.next_epoch() {
            self.weigh(from, &document);
        }
        let is_worth_checking = self.archive.has_room()
            && document.epoch() == self.ledger.next_epoch()
            && (from == self.me || self.budget.take(from, Work::Documents, Budget::HEAVY));
        let exported = self.ledger.network().checkpoint_after(self.ledger.roster());
        let is_rival = |known: &Roster| {
            known.epoch == document.epoch() && known.digest() != document.directory().digest()
        };
        if !is_worth_checking || exported.is_some_and(is_rival) {
            return false;
        }
        if let Err(refused) = self.ledger.append(document.clone()) {
            match refused {
                BadDocument::Directory(BadDirectory::Version(version)) => {
                    self.lacks = Some(version)
                }
                BadDocument::Chain => self.take_stray(from, &document, io),
                _ => {}
            }
            return false;
        }
        (self.source, self.lacks, self.is_passed) = (Some(from), None, false);
        self.budget.forgive(from);
        self.archive.push(document);
        self.pool.review(&self.ledger);
        self.seconding.follow(self.ledger.roster());
        let record = self.ledger.record();
        if !record.term.is_repair(self.ledger.epoch())
            && let Some(tried @ Item::Change(change)) =
                record.basis.items.iter().find(|item| item.charter().is_some())
        {
            self.pool.pass_over(tried, self.obstacle(change, io.now).is_some());
        }
        let seats = &self.ledger.roster().seats;
        self.contacts.retain(|id, contact| {
            // Items that we were too far behind to check must come again.
            contact.cursor = 0;
            seats.iter().any(|seat| [seat.body.authority, seat.body.witness].contains(id))
        });
        true
    }

    /// The next document, if the disk has it beyond one that was damaged. No peer may have it.
    pub fn filed_next(&self, io: &mut Io) -> Option<Arc<Document>> {
        self.archive.get(self.ledger.next_epoch(), io.disk)
    }

    /// Asks a peer that is ahead for the next documents: at once the one that answered in full,
    /// or after a tick one drawn at random, since a liar may claim to be ahead.
    /// With most authorities out of touch, or if it `misses_relays`, it looks in public too.
    pub fn catch_up(&mut self, misses_relays: bool, io: &mut Io) {
        let is_lost = 2 * self.in_touch(io.now).count() <= self.ledger.roster().seats.len();
        self.search.poll(is_lost || misses_relays, &self.ledger, io);
        let next = self.ledger.next_epoch();
        let waited = |(at, _): (Steady, Epoch)| io.now.steady - at >= tick(self.params());
        let answered = self.asked.is_some_and(|(_, beyond)| beyond <= next);
        if !answered && !self.asked.is_none_or(waited) {
            return;
        }
        let is_ahead = |id: &NodeId| self.contact(*id, io.now).is_some_and(|one| one.epoch >= next);
        let ahead: Vec<_> = self.contacts.keys().copied().filter(is_ahead).collect();
        if !ahead.is_empty() {
            let source = self.source.filter(|source| answered && ahead.contains(source));
            let to = source.unwrap_or_else(|| ahead[io.rng.random_range(0..ahead.len())]);
            io.send(to, Talk::WantDocuments(next).to_message());
            self.asked = Some((io.now.steady, next + DOCUMENTS_A_REQUEST));
        }
    }

    /// Once a tick: looks at one old document, and asks a random peer for any that is damaged.
    pub fn tend_archive(&mut self, io: &mut Io) {
        self.archive.look_over(io.disk);
        if let Some(epoch) = self.archive.damaged()
            && let Some(to) = self.contacts.keys().choose(io.rng)
        {
            io.send(*to, Talk::WantDocuments(epoch).to_message());
        }
    }

    /// Stores an old document in place of a damaged one, if the next in the chain names it.
    pub fn mend(&mut self, from: NodeId, document: &Document, io: &mut Io) {
        if self.archive.damaged() == Some(document.epoch())
            && self.budget.take(from, Work::Documents, Budget::HEAVY)
            && let Some(next) = self.hand_out(document.epoch() + 1, io)
            && let Ok(roster) = document.verify(self.ledger.network())
            && roster.digest() == next.directory().previous
        {
            self.archive.mend(document, io.disk);
        }
    }

    /// A peer may read onward as far as its budget goes, but go back only once a tick.
    pub fn serve_documents(&mut self, to: NodeId, first: Epoch, io: &mut Io) {
        let pace = tick(self.params()) / 2;
        let Some(contact) = self.contacts.get_mut(&to) else { return };
        let is_hasty = first < contact.served.1 && io.now.steady - contact.served.0 < pace;
        if is_hasty || !self.budget.has_room(to, Work::Serving) {
            return;
        }
        let beyond = self.ledger.next_epoch().min(first + DOCUMENTS_A_REQUEST);
        contact.served = (io.now.steady, beyond);
        for epoch in first.0..beyond.0 {
            let Some(document) = self.hand_out(Epoch(epoch), io) else { return };
            self.serve(to, &Talk::Document(document), io);
        }
    }

    /// A document for somebody else. One that turns out to be damaged is fetched again.
    pub fn hand_out(&mut self, epoch: Epoch, io: &mut Io) -> Option<Arc<Document>> {
        let document = self.document(epoch, io);
        if document.is_none() && epoch < self.ledger.epoch() {
            self.archive.miss(epoch);
        }
        document
    }

    /// An earlier directory, by which to judge a change.
    pub fn recall(&mut self, epoch: Epoch, io: &mut Io) -> Result<Directory, BadChange> {
        Ok(self.hand_out(epoch, io).ok_or(BadChange::NotYet)?.directory().clone())
    }

    pub fn document(&self, epoch: Epoch, io: &mut Io) -> Option<Arc<Document>> {
        match epoch {
            _ if epoch > self.ledger.epoch() => None,
            _ if epoch == self.ledger.epoch() => Some(self.ledger.latest().clone()),
            Epoch(0) => Some(Arc::new(Document::founding(self.ledger.network()))),
            _ => self.archive.get(epoch, io.disk),
        }
    }
}
