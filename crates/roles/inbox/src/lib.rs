//! The desk's link to its mailbox: it fetches and opens tips, posts replies and read receipts, and
//! keeps the newsroom's keys published. It stores no text: its owner does, in [`Inbox::show`].
//!
//! A tip is shown as new at most once. It is shown only when two replicas have synced a note with
//! its mark, and after any start no pool is read until the notes of two replicas have been. A crash
//! between noting and showing offers the tip again, as one that is not fresh. So an owner that
//! stores tips drops the ids and aliases that it knows, and keeps the others.
//!
//! One copy of a desk writes at a time. Any other [only reads](ReadOnly), but for notes of the tips
//! that it shows.

mod ancestry;
mod beat;
mod bequest;
mod earlier;
mod editions;
mod feed;
mod fence;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod inheritance;
mod intake;
mod keys;
mod lasting;
mod letters;
mod notes;
mod opening;
mod padding;
mod parcels;
mod posting;
mod progress;
mod publisher;
mod reader;
mod reading;
mod register;
mod sealed;
mod series;
mod spares;
mod spool;
mod stored_keys;
mod succession;
mod sweep;
mod sync;
mod tips;
mod unfinished;

use std::collections::BTreeSet;

use lanternwire_follower::Confirmed;
use lanternwire_machine::{Disk, Duration, Input, Io, Machine, NodeId, Steady};
use lanternwire_message::{
    DEFAULT_WORK_BITS, Era, MessageId, Seen, TAKE_OVER, ThreadId, ThreadKey,
};
use lanternwire_post::papers;
use lanternwire_post::record::Key;
use lanternwire_post::talk::{MAX_WANTED, Talk, copies};
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{
    CardWords, Directory, Identity, MailboxId, Network, Newsroom, Params, Roster, Round, codec,
};
use lanternwire_store::Error;
use rand::Rng as _;

use beat::{Beat, Phase};
pub use editions::hourly_upload;
use feed::Feed;
use fence::Fence;
pub use fence::ReadOnly;
pub use intake::Intake;
use keys::Mark;
pub use keys::{DeskKeys, Offline, Recovery, TooManyBackups};
pub use lanternwire_post::dated::PERIODS_AHEAD;
use notes::Notes;
pub use posting::Posted;
use posting::Posting;
use publisher::Publisher;
use reader::Reader;
use register::{Name, Register};
pub use succession::NoSuccession;
use sweep::Sweep;

/// More than this waits only for a desk that is catching up. A busy period has about half as much.
pub const BACKLOG_BYTES: u64 = 64 << 20;

#[derive(Clone)]
pub struct Config {
    pub network: Network,
    pub mailbox: MailboxId,
    pub newsroom: Newsroom,
    pub keys: DeskKeys,
    /// What the card asks of a first contact.
    pub work_bits: u8,
    pub words: CardWords,
}

#[derive(Debug, thiserror::Error)]
#[error(
    "this key is not the root key of any newsroom in the network; check the key and genesis files"
)]
pub struct NoNewsroom;

/// Runs on links of its own, which prove [`DeskKeys::identity`].
pub struct Inbox {
    /// That key, as it was at the opening. A visit ends by clearing it.
    linked_as: Option<NodeId>,
    visit_ends: Option<Steady>,
    fence: Fence,
    config: Config,
    params: Params,
    register: Register,
    reader: Reader,
    sweep: Sweep,
    notes: Notes,
    feeds: Vec<Feed>,
    posting: Posting,
    publisher: Publisher,
    events: Vec<Event>,
    /// Tips that wait for a note to be synced, each with that note's serial.
    unnoted: Vec<(u64, Shown)>,
    /// Erased tips and replies that wait for the network's time and a token, to be marked.
    erased: Vec<MessageId>,
    /// The tips in `unnoted` and `events`, and their size.
    unshown: (BTreeSet<MessageId>, usize),
    /// When the notes of two replicas had been read, and whether tips are being fetched.
    listed_at: Option<Steady>,
    caught_up: bool,
    /// When its owner last wanted all that the mailbox has, and how many replicas that are up have
    /// handed that over.
    asked: Steady,
    answered: usize,
    beat: Option<Beat>,
    /// Whether it works as fast as it can, and not on the beat.
    hurries: bool,
    /// How often it has looked along version 1's chain for a tip's key.
    searches: usize,
    /// The tips in `events` have been offered once, so their owner is not hurried again.
    offered: bool,
    /// With the threads that are live.
    intake: (Intake, BTreeSet<ThreadId>),
    confirmed: Confirmed,
    status: Status,
}

#[derive(Clone, Debug)]
pub enum Event {
    Tip(Shown),
    /// Two replicas have synced a table that holds the reply.
    ReplyStored(MessageId),
    /// The owner stores [`Inbox::keys`] and [`Inbox::work_bits`]. No key is published until it has.
    KeysChanged,
}

#[derive(Clone)]
pub struct Shown {
    pub id: MessageId,
    /// The id that another sealing of it would have, if that differs.
    pub alias: Option<MessageId>,
    pub thread: ThreadKey,
    pub text: lanternwire_message::Body,
    /// False if it may have been shown: it was marked before, or is older than the desk's memory. It
    /// is then a recovery, not news.
    pub fresh: bool,
    /// Whether its sender did the work that was asked on the card which it wrote to.
    pub worked: bool,
    pub written: Era,
    /// Its place among its phone's tips in the thread.
    pub number: u32,
    /// Rises with the time of writing. It is for sorting, and is never stored.
    pub rank: u64,
    pub seen: Seen,
}

#[derive(Clone, Copy, Debug, Default, serde::Serialize)]
pub struct Status {
    /// The network's round, once enough replicas have told it.
    pub round: Option<Round>,
    pub replicas: usize,
    /// The replicas that answered in the last few rounds.
    pub replicas_up: usize,
    /// Two answer, but one of any two has lost mail and has yet to copy its peers.
    pub awaits_refill: bool,
    pub caught_up: bool,
    /// Fewer than two replicas are storing what the desk sends, or may, so it takes no new tips.
    pub stalled: bool,
    /// Tips that it knows of and has not yet shown.
    pub tips_waiting: usize,
    /// The pools that it has yet to read.
    pub bytes_waiting: u64,
    /// Rises while a table is on its way.
    pub table_pages: u64,
    /// Replies that stay queued because the table is full.
    pub replies_left: usize,
    pub tips_shown: u64,
    /// Tips that had expired, or that no reading key opens.
    pub tips_unreadable: u64,
    /// Tips that it has left at the mailbox, can't read, or got too late.
    pub tips_shut: usize,
    /// The narrowest by which a tip that still waits was left.
    pub intake: Intake,
    /// Junk has crowded unfinished envelopes off the disk, and their tips wait for a sweep or for room.
    pub lacks_room: bool,
    /// A replica is offered so much that it takes only a ration.
    pub flooded: bool,
    /// The newsroom's card is another desk's, so new tips go to that one.
    pub displaced: bool,
    pub read_only: Option<ReadOnly>,
    /// The replicas have lost mail so often that the next card for that has to wait.
    pub recall_waits: bool,
    /// How many cards came before it.
    pub card_serial: Option<u32>,
    pub card_lapses: Option<Round>,
    /// The round in which the mailbox runs out of dated keys.
    pub keys_until: Option<Round>,
    pub disk_failing: bool,
}

impl Config {
    /// For a founding newsroom, with keys that follow from its root.
    pub fn new(network: Network, root: Identity) -> Result<Self, NoNewsroom> {
        let founding = Roster::founding(&network);
        Self::listed_in(&founding, network, DeskKeys::from_root(&root))
    }

    fn signer(&self) -> papers::Newsroom {
        (self.network.id(), self.mailbox, self.newsroom.root)
    }

    pub fn listed_in(
        directory: &Directory,
        network: Network,
        keys: DeskKeys,
    ) -> Result<Self, NoNewsroom> {
        let root = keys.root();
        let (mailbox, newsroom) =
            directory.newsroom_mailboxes().find(|(_, one)| one.root == root).ok_or(NoNewsroom)?;
        Ok(Self {
            network,
            mailbox,
            newsroom: newsroom.clone(),
            keys,
            work_bits: DEFAULT_WORK_BITS,
            words: Default::default(),
        })
    }
}

impl Inbox {
    pub fn open(config: Config, io: &mut Io) -> Result<Self, Error> {
        let (register, replicas) = (Register::open(io.disk)?, &config.newsroom.replicas);
        let params = config.network.genesis().params;
        let inbox = Self {
            linked_as: Some(config.keys.id().key),
            visit_ends: None,
            fence: Fence::default(),
            feeds: replicas.iter().map(|one| Feed::new(one.id, io.now.steady)).collect(),
            posting: Posting::new(io.rng.random()),
            status: Status { replicas: replicas.len(), ..Status::default() },
            publisher: Publisher::default(),
            events: Vec::new(),
            unshown: Default::default(),
            listed_at: None,
            caught_up: false,
            unnoted: Vec::new(),
            erased: Vec::new(),
            reader: Reader::open(register::FILE, params, &config.keys, io.disk)?,
            sweep: Sweep::open(params, &config.keys, io.disk)?,
            notes: Notes::new(params, io.now.steady, io.rng),
            params,
            asked: io.now.steady,
            answered: 0,
            searches: 0,
            beat: None,
            hurries: true,
            offered: false,
            intake: Default::default(),
            confirmed: Confirmed::default(),
            register,
            config,
        };
        inbox.link(inbox.keys().identity(), inbox.keys().id().generation, io);
        Ok(inbox)
    }

    /// As a restart would, with the keys that it has now.
    pub fn reopen(&mut self, io: &mut Io) -> Result<(), Error> {
        Self::open(self.config.clone(), io).map(|inbox| *self = inbox)
    }

    /// For an owner that has lost tips: the next inbox on this disk offers all that the mailbox has.
    pub fn forget(disk: &mut dyn Disk) -> Result<(), Error> {
        Register::remove(disk)
    }

    /// Hands over what has happened, if anything has. Call it after every `poll`.
    ///
    /// `keep` returns true once it has shown or stored the events; if it returns false they are
    /// offered again.
    pub fn show(&mut self, keep: impl FnOnce(&[Event]) -> bool) {
        if self.events().is_empty() {
            return;
        }
        let is_kept = keep(&self.events);
        self.fence.note_storing(is_kept, &self.publisher.papers, &self.config);
        if is_kept {
            let now = self.era();
            self.publisher.release(&self.config, &mut self.feeds);
            for event in std::mem::take(&mut self.events) {
                let Event::Tip(tip) = event else { continue };
                self.register.add(Name::Taken(tip.id), tip.written.clamp(now, now.plus(1)));
                self.register.add_lasting(self.config.keys.mark(Mark::Shown, tip.id), now.plus(1));
                self.reader.release(&tip.id);
                self.status.tips_shown += u64::from(tip.fresh);
                self.unshown.0.remove(&tip.id);
                self.unshown.1 -= weight(&tip);
            }
            self.offered = false;
        }
    }

    /// What the next [`Inbox::show`] will offer.
    pub fn events(&self) -> &[Event] {
        let may_write = self.hurries || self.beat.as_ref().is_some_and(Beat::may_write);
        if may_write { &self.events } else { &[] }
    }

    /// For a desk that stays open, whose links would otherwise show when each tip comes.
    pub fn keep_a_beat(&mut self) {
        self.beat.get_or_insert_default();
    }

    /// Keeps an erased tip from coming back to a restored desk, and takes a tip's receipt or a reply
    /// out of later tables. At a desk that only reads, that waits for a take-over.
    pub fn mark_deleted(&mut self, id: MessageId) {
        self.erased.push(id);
        self.reader.forget_released();
    }

    /// Why it writes only notes of the tips that it shows, if that is so.
    pub fn read_only(&self) -> Option<ReadOnly> {
        let shut_out = self.is_shut_out().then_some(ReadOnly::ShutOut);
        shut_out.or_else(|| self.fence.read_only(&self.publisher.papers, &self.config))
    }

    /// Replaces the reading key. The old one goes on opening the tips that were sealed to it.
    pub fn rotate(&mut self) {
        self.config.keys.rotate();
    }

    pub fn set_work_bits(&mut self, bits: u8) {
        self.config.work_bits = bits;
    }

    pub fn set_words(&mut self, words: CardWords) {
        self.config.words = words;
    }

    pub fn words(&self) -> &CardWords {
        &self.config.words
    }

    pub fn work_bits(&self) -> u8 {
        self.config.work_bits
    }

    /// The time to erase by, once [`Inbox::events`] are taken. Witnesses have confirmed it to two
    /// replicas, and every tip that was stored by then has been handed over.
    pub fn fetched_until(&self) -> Option<Confirmed> {
        self.pooled_until().filter(|_| self.events().len() == self.events.len())
    }

    /// A pool counts as read though its spill is shed, but its tips have yet to be handed over.
    fn pooled_until(&self) -> Option<Confirmed> {
        let told: Vec<Round> = self.drained().map(|feed| feed.pooled).collect();
        let enough = copies(self.feeds.len());
        (told.len() >= enough && !self.reader.lacks_room())
            .then(|| Confirmed::by_servers(told, enough))
    }

    /// Has [`Inbox::has_fetched_all`] wait for whatever the mailbox has stored by now.
    pub fn ask(&mut self, now: Steady) {
        (self.asked, self.answered) = (now, 0);
    }

    /// Whether two replicas answer, and have handed over every tip that they had at the last
    /// [`Inbox::ask`].
    pub fn has_fetched_all(&self) -> bool {
        self.answered >= copies(self.feeds.len()) && self.unshown.0.is_empty()
    }

    /// When two replicas last listed their pools, if every tip in those has been handed over.
    pub fn fetched_as_of(&self) -> Option<Steady> {
        let mut times = Vec::from_iter(self.drained().filter_map(|feed| feed.whole_as_of));
        times.sort_unstable();
        times
            .into_iter()
            .nth_back(copies(self.feeds.len()) - 1)
            .filter(|_| self.unshown.0.is_empty())
    }

    /// The replicas whose every tip has been offered.
    fn drained(&self) -> impl Iterator<Item = &Feed> {
        let is_offered = self.caught_up && self.unnoted.is_empty() && !self.is_shut_out();
        self.feeds.iter().filter(move |feed| {
            is_offered
                && feed.whole_as_of.is_some()
                && self.reader.has_read(&feed.index)
                && feed.wanted.iter().all(|key| self.has_fetched(key))
        })
    }

    pub fn keys(&self) -> &DeskKeys {
        &self.config.keys
    }

    /// The owner stores them again afterwards.
    pub fn keys_mut(&mut self) -> &mut DeskKeys {
        &mut self.config.keys
    }

    pub fn summary(&self) -> Status {
        let card = self.publisher.papers.card.as_ref().map(|card| &card.body);
        let last = self.feeds.iter().filter_map(|feed| feed.periods.last()).max();
        let listed = self.feeds.iter().map(|feed| feed.wanted.len()).max().unwrap_or(0);
        Status {
            caught_up: self.caught_up,
            tips_waiting: listed + self.unshown.0.len(),
            bytes_waiting: self.reader.bytes_waiting(),
            table_pages: self.posting.editions.pages,
            replies_left: self.posting.left.len(),
            tips_shut: self.register.shut(),
            intake: self.register.narrowest(),
            lacks_room: self.reader.lacks_room(),
            flooded: self.feeds.iter().any(|feed| feed.is_flooded),
            displaced: self.is_shut_out() || self.publisher.lacks_key(&self.config),
            read_only: self.read_only(),
            card_serial: card.map(|card| card.serial % TAKE_OVER),
            card_lapses: card.map(|card| card.lapses),
            keys_until: last
                .map(|last| Round(last.saturating_add(1).saturating_mul(self.params.key_rounds))),
            ..self.status
        }
    }

    /// Whether every tip that it knows of is shown, and all that it has to say is stored.
    pub fn is_idle(&self) -> bool {
        let is_published = || {
            self.fence.token().is_some() && self.publisher.is_published(&self.config, &self.feeds)
        };
        let is_done = self.has_fetched_all()
            && (self.read_only().is_some() || is_published())
            && self.feeds.iter().all(|feed| feed.wanted.iter().all(|key| self.has_fetched(key)))
            && !self.owes_a_table()
            && !self.owes_a_note();
        self.events.is_empty() && (is_done || self.caught_up && self.is_shut_out())
    }

    fn has(&self, tip: MessageId) -> bool {
        self.register.has_fetched(tip) || self.unshown.0.contains(&tip)
    }

    fn has_fetched(&self, key: &Key) -> bool {
        match *key {
            Key::Fragment { tip, .. } => self.has(tip.name),
            Key::Parcel { .. } | Key::Mark(_) => true,
        }
    }

    /// Era 0 until the replicas have told the round, and they do that before any tip is shown.
    pub fn era(&self) -> Era {
        Era::of(&self.params, self.status.round.unwrap_or_default())
    }
}

/// About what a tip takes in memory.
fn weight(tip: &Shown) -> usize {
    size_of::<Shown>() + tip.text.len()
}

impl Machine for Inbox {
    fn handle(&mut self, input: Input, io: &mut Io) {
        if let Input::Peer { from, bytes } = input
            && let Some(feed) = self.feeds.iter().position(|feed| feed.replica == from)
            && let Ok(Message::Private(private)) = codec::decode(&bytes)
            && let Some(talk) = Talk::decode(&private)
        {
            self.hear(feed, talk, io);
        }
    }

    fn poll(&mut self, io: &mut Io) -> Duration {
        self.linked_as.take_if(|_| self.visit_ends.is_some_and(|end| io.now.steady >= end));
        if self.must_reopen() {
            return self.params.round();
        }
        // A backlog shows by its size anyway.
        let is_behind = self.feeds.iter().any(|feed| feed.wanted.len() > MAX_WANTED)
            || self.reader.bytes_waiting() > BACKLOG_BYTES
            || self.sweep.reader.is_some();
        let beat = self.beat.as_mut().filter(|_| self.caught_up && !is_behind);
        self.hurries = beat.is_none();
        let Some((phase, wait)) = beat.map(|beat| beat.advance(&self.params, io.now.steady)) else {
            return self.step(io);
        };
        match phase {
            Phase::Send => _ = self.step(io),
            Phase::Write => self.save(io),
            Phase::Wait => {}
        }
        wait
    }

    fn status(&self) -> serde_json::Value {
        serde_json::to_value(self.summary()).expect("a status is plain numbers")
    }
}

impl std::fmt::Debug for Shown {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Shown({})", self.id)
    }
}
