//! What every phone knows alike: the time, the directories and the mailboxes' keys.
//!
//! All of it is public, and is fetched on a schedule that no message affects. A waking phone
//! gets it all from one seat, in a `refresh`, and a try fetches the directory that runs its round. Other seats are asked for
//! a directory only when a survey shows that one was missed, or that it may be forged.

mod currency;
mod device;
mod overrun;
mod refresh;
mod stored;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use lanternwire_caller::{Checks, home_at};
use lanternwire_follower::Confirmed;
use lanternwire_machine::{
    Awake, CallId, Connection, Duration, Io, Now, Rng, Session, Site, Steady, Wall,
};
use lanternwire_protocol::wire::{Request, Response, Status, Time};
use lanternwire_protocol::{
    Bulletin, Bundle, Consensus, Epoch, KeyRing, MAX_AUTHORITIES, MailboxId, Network, NewsroomCard,
    NodeId, Object, ObjectName, Params, Roster, Round, Schedule, Signed,
};
use lanternwire_store::snapshot;
use rand::Rng as _;
use rand::seq::{IndexedRandom, SliceRandom};

use self::currency::Currency;
use self::device::DeviceClock;
use self::overrun::Overrun;
use self::refresh::Refresh;
pub use self::stored::Stored;
use crate::clock::Clock;
use crate::directories::Directories;
use crate::errand::Errands;
use crate::timekeeper::{Asked, Timekeeper};
use crate::{PhoneId, Refused, sharing};

pub const KEYS_FILE: &str = "keys";
pub const VERSION: u16 = 1;

/// A phone to which no gateway has said anything for this many rounds may have only dead addresses.
const SILENT_ROUNDS: u64 = 32;

/// One that has heard no status for this many slots, and for that long, doubts its cards.
const SILENT_SLOTS: u64 = 4;

/// More than the three keys and the card of one mailbox take.
const MAILBOX_BYTES: usize = 6 << 10;

/// A crowd's refreshes are none of its phones'.
const CROWDS_SESSION: Session = Session(u32::MAX as u64);

/// The least time for which a server is waited for, however short the rounds are.
const LEAST_PATIENCE: Duration = Duration::from_millis(500);

pub struct View {
    pub network: Network,
    pub clock: Option<Clock>,
    /// The time to give anything up by, since in the last resort the clock is only relays' word: the
    /// newest directory's date, and the time for which it has been awake since or by which that
    /// epoch has overrun, whichever is longer. A sleep is measured by the device's date.
    pub confirmed: Confirmed,
    overrun: Overrun,
    directory_taken: Awake,
    /// The round by the device's date, which is believed only that far: it can make a tip wait.
    by_device: Round,
    device_date: Wall,
    /// The rounds by which that was ahead when the phone last had the network's time.
    pub fast_by: u64,
    pub keys: Arc<KeyRing>,
    pub directories: Directories,
    /// The mailboxes that a loop may go to, and the key periods for which that and `keys_digest` hold.
    reachable: (Option<RangeInclusive<u64>>, Vec<MailboxId>),
    /// Which keys are current depends on the time, so these wait for a clock.
    unmerged: Vec<Bundle>,
    /// It started with no keys on its disk.
    is_new: bool,
    pub keys_digest: ObjectName,
    currency: Currency,
    /// How many statuses in a row have named another key ring, and how many fetches such runs have
    /// brought about since the ring last changed.
    other_keys: u32,
    false_alarms: u32,
    refresh: Option<Refresh>,
    /// That of the phone's slots.
    session: Session,
    /// The last gateway to show the present, and the same until a slot has made it the phone's home.
    last_site: Option<Site>,
    home: Option<Site>,
    /// The bytes that each call for an object has brought so far.
    arrived: BTreeMap<CallId, usize>,
    device: DeviceClock,
    errands: Errands<Need>,
    time: Timekeeper,
    directory: Pace,
    /// Whether it has the time, and has asked for any newer directory that it was then told of.
    pub has_caught_up: bool,
    keys_pace: Pace,
    /// What its driver was last told of, since a batch's trail grows with it.
    largest_batch: Option<usize>,
    polled: Steady,
    /// The first slot since a gateway last gave its status.
    silent_since: Option<Steady>,
    surveyed: Vec<Surveyed>,
    /// A delta has not fitted its directory, which the network may have abandoned.
    lacks_base: bool,
}

/// A server of the last survey, and what its bulletins showed.
struct Surveyed {
    server: Site,
    /// The root of the seat that must sign its reading, and with which nonce.
    challenge: (NodeId, [u8; 16]),
    signers: Vec<NodeId>,
    /// They name an earlier epoch than the phone's directories have running then.
    is_set_back: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Need {
    Time(usize),
    Directory,
    /// The directory of servers that show bulletins by witnesses which its own doesn't list, or of an
    /// epoch that should be over.
    Rival,
    Present(usize),
    Timestamps(usize),
    Object(Object),
    HandBack,
}

/// Spaces out one kind of fetch, doubling the gap while it brings nothing.
#[derive(Default)]
struct Pace {
    wanted: bool,
    last: Option<Steady>,
    misses: u32,
}

impl Pace {
    fn start(&mut self, gap: Duration, most_doublings: u32, now: Steady) -> bool {
        let gap = gap * (1 << self.misses.saturating_sub(1).min(most_doublings));
        let due = self.wanted && self.last.is_none_or(|last| now >= last + gap);
        if due {
            *self = Self { wanted: false, last: Some(now), misses: self.misses.saturating_add(1) };
        }
        due
    }
}

impl View {
    pub fn open(
        network: Network,
        phones: u32,
        first_call: u64,
        io: &mut Io,
    ) -> Result<Self, lanternwire_store::Error> {
        let Stored { directories, keys, is_new } = Stored::open(&network, phones, io.disk)?;
        let overrun = Overrun::open(io.disk)?;
        Ok(Self {
            device: DeviceClock::open(io.disk)?,
            confirmed: overrun.date(directories.newest(), 0),
            overrun,
            directories,
            network,
            clock: None,
            directory_taken: io.now.awake,
            by_device: Round(0),
            device_date: io.now.wall,
            fast_by: 0,
            keys,
            reachable: (None, Vec::new()),
            is_new,
            unmerged: Vec::new(),
            keys_digest: [0; 8],
            currency: Currency::default(),
            other_keys: 0,
            refresh: None,
            session: if phones == 1 { Session(0) } else { CROWDS_SESSION },
            last_site: None,
            home: None,
            arrived: BTreeMap::new(),
            false_alarms: 0,
            errands: Errands::new(first_call, Connection::Unpinned),
            time: Timekeeper::default(),
            directory: Pace::default(),
            has_caught_up: false,
            largest_batch: None,
            keys_pace: Pace::default(),
            polled: io.now.steady,
            silent_since: None,
            surveyed: Vec::new(),
            lacks_base: false,
        })
    }

    pub fn newest(&self) -> &Roster {
        self.directories.newest()
    }

    pub fn params(&self) -> &Params {
        &self.newest().params
    }

    /// A newsroom's card, if it may be written to in `round`.
    pub fn card(&self, mailbox: MailboxId, round: Round) -> Result<&NewsroomCard, Refused> {
        self.newest().newsroom(mailbox).ok_or(Refused::UnknownNewsroom)?;
        let card = self.clock.and(self.keys.card(mailbox)).ok_or(Refused::NoKey)?;
        if card.lapses > round { Ok(card) } else { Err(Refused::Lapsed) }
    }

    /// Whether its clock and its cards have been borne out since it last started, slept or lost touch.
    pub fn is_current(&self) -> bool {
        self.time.trusted.is_some() && self.currency.is_current
    }

    /// Whether it has no survey or fetch to make until it next hears from a gateway.
    pub fn is_settled(&self) -> bool {
        let is_fetching = self.directory.wanted || self.keys_pace.wanted || self.refresh.is_some();
        self.time.is_settled() && !is_fetching
    }

    /// The newsroom's card as far as it knows, which may turn out to have been replaced.
    pub fn likely_card(&self, mailbox: MailboxId, round: Round) -> Option<&NewsroomCard> {
        if self.is_current() { self.card(mailbox, round).ok() } else { self.keys.card(mailbox) }
    }

    /// The same, unless its desk may have erased the key.
    pub fn sealing_card(&self, mailbox: MailboxId, round: Round) -> Option<&NewsroomCard> {
        let oldest = self.oldest_lapse(self.latest(round));
        self.likely_card(mailbox, round).filter(|card| card.lapses >= oldest)
    }

    /// In rounds.
    pub fn day(&self) -> u64 {
        self.network.genesis().params.keep_rounds.div_ceil(30)
    }

    /// The day by which each of its cards lapses.
    pub fn card_days(&self) -> impl Iterator<Item = (MailboxId, u32)> {
        let cards = self.newest().newsroom_mailboxes().filter_map(|(id, _)| self.keys.card(id));
        let days = |round: Round| round.0.div_ceil(self.day()).try_into().unwrap_or(u32::MAX);
        cards.map(move |card| (card.mailbox, days(card.lapses)))
    }

    /// If a card lapsed before this, its desk erases the key within an era of `round`.
    pub fn oldest_lapse(&self, round: Round) -> Round {
        round - self.network.genesis().params.keep_rounds
    }

    /// The latest that it may be, if the clock shows `round`.
    pub fn latest(&self, round: Round) -> Round {
        let by_device = if self.is_current() { Round(0) } else { self.by_device - self.fast_by };
        round.max(by_device).max(self.confirmed.round())
    }

    fn round_at(&self, date: Wall) -> Option<Round> {
        let since_start = (date.0.as_millis() as u64).checked_sub(self.network.start_ms())?;
        Some(Round(since_start / self.params().round_ms))
    }

    /// The round in which the device's date was `then`, which is known to be `earliest` or later. A wrong
    /// date still measures the time since, unless it has been set meanwhile. Then it may have been right.
    pub fn when(&self, then: Wall, earliest: Round, round: Round) -> Option<Round> {
        let back = |age: Duration| {
            self.latest(round).0.checked_sub(age.as_millis() as u64 / self.params().round_ms)
        };
        let by_age = self.device_date.0.checked_sub(then.0).and_then(back).map(Round);
        by_age.into_iter().chain(self.round_at(then)).find(|round| *round >= earliest)
    }

    pub fn reachable(&self) -> &[MailboxId] {
        &self.reachable.1
    }

    /// How long a server is given to begin its answer.
    pub fn patience(&self) -> Duration {
        self.usual_patience().max(2 * self.time.path)
    }

    fn usual_patience(&self) -> Duration {
        (self.params().round() / 2).max(LEAST_PATIENCE)
    }

    /// One way to each seat, in a random order.
    pub fn gateways(&self, rng: &mut Rng) -> Vec<Site> {
        self.seated(rng).into_iter().map(|(_, site)| site).collect()
    }

    /// The same, each with its seat's root.
    fn seated(&self, rng: &mut Rng) -> Vec<(NodeId, Site)> {
        let roster = self.newest();
        let way = |seat| roster.sites_of(seat).choose(rng).map(|site| (seat.signer, site.clone()));
        let mut all = Vec::from_iter(roster.seats.iter().filter_map(way));
        all.shuffle(rng);
        all
    }

    /// Gives the home that keeps a lone phone on the connection of its waking, once.
    pub fn take_home(&mut self, roster: &Roster, rng: &mut Rng) -> Option<u64> {
        let site = self.home.take().filter(|_| self.session != CROWDS_SESSION)?;
        home_at(&site, roster, rng.random())
    }

    /// Notes a try to which no gateway has said anything. Its directory may list keys that they have replaced.
    pub fn note_unheard(&mut self) {
        self.time.want();
    }

    /// Takes the checked bulletins that a gateway has shown.
    pub fn hear_witnesses(&mut self, news: &Consensus, now: Steady) {
        self.time.hear_witnesses(news.time_ms(), now);
        self.overrun.hear(news, self.directories.newest());
        let is_recent = self.time.trusted.is_some_and(|clock| clock.is_recent(news, now));
        self.currency.is_current |= is_recent && news.names(self.keys_digest);
    }

    /// Takes a gateway's status as a nudge to the clock, or a reason to ask others. `asked` is when its
    /// request left, if it was surely read after that.
    pub fn hear(&mut self, status: &Status, asked: Option<Steady>, now: Steady) {
        // A date that was wrong at waking must not be taken for checked along with the cards.
        if self.time.hear_gateway(status.time_ms, asked, &self.newest().settings(), now) {
            self.currency.hear(self.longest_silence(), now);
        }
        self.clock = self.time.trusted.or(self.clock);
        self.hear_of_keys(status);
        if !self.is_over(status.epoch, status.time_ms) {
            self.silent_since = None;
        }
    }

    /// Whether a later epoch had started some rounds before that time.
    fn is_over(&self, epoch: Epoch, time_ms: u64) -> bool {
        let round = Round(time_ms / self.params().round_ms) - Schedule::BULLETIN_ROUNDS;
        self.directories.running(round).is_some_and(|running| running.epoch > epoch)
    }

    fn hear_of_keys(&mut self, status: &Status) {
        let differs = self.reachable.0.is_some() && status.keys != self.keys_digest;
        self.other_keys = if differs { self.other_keys.saturating_add(1) } else { 0 };
    }

    fn longest_silence(&self) -> Duration {
        self.params().rounds(SILENT_ROUNDS.max(SILENT_SLOTS * self.params().slot_rounds))
    }

    /// What it knows grows old off the network too, where it is not polled.
    pub fn age(&mut self, now: Now) {
        (self.device_date, self.by_device) =
            (now.wall, self.round_at(now.wall).unwrap_or_default());
        self.currency.doubt_after(self.longest_silence(), now.steady);
    }

    /// A run may have only one slot, whose gateway would bear the cards out too late. So a refresh does
    /// that first, if a sleep will have put them in doubt by then.
    fn note_waking(&mut self, now: Steady) {
        let slot = self.params().rounds(self.params().slot_rounds + 2);
        let has_slept = now - std::mem::replace(&mut self.polled, now) > slot;
        if has_slept && self.currency.silence(now) + slot > self.longest_silence() {
            self.time.wake();
        }
    }

    /// Notes that a slot has come.
    pub fn freshen(&mut self, now: Steady) {
        self.directories.part_ways();
        if now - *self.silent_since.get_or_insert(now) > self.params().rounds(SILENT_ROUNDS) {
            self.silent_since = None;
            self.time.want();
            self.directories.reunite();
        }
    }

    /// No server earns time for more bytes than a true answer has. The time is a short one. Objects share a
    /// connection, so each earns time by the bytes of all.
    pub fn arriving(&mut self, call: CallId, bytes: usize, now: Steady) {
        let most = match self.errands.owner(call) {
            Some(Need::Directory | Need::Rival) => return self.errands.arriving(call, bytes, now),
            Some(Need::Object(Object::Directory { .. })) => usize::MAX,
            Some(Need::Object(_)) => usize::from(self.newest().mailbox_count()) * MAILBOX_BYTES,
            _ => return,
        };
        self.arrived.insert(call, bytes.min(most));
        let mut calls = self.errands.beside(call);
        calls.retain(|one| matches!(self.errands.owner(*one), Some(Need::Object(_))));
        let all = calls.iter().filter_map(|one| self.arrived.get(one)).sum();
        calls.into_iter().for_each(|one| self.errands.arriving(one, all, now));
    }

    /// Takes the response to one of its calls, or `None` if the call failed. Gives the time that
    /// the phone's path takes, if that ends a survey or is a waking's first answer.
    pub fn reply(
        &mut self,
        call: CallId,
        response: Option<Response>,
        checks: &mut Checks,
        io: &mut Io,
    ) -> Option<Duration> {
        let server = self.errands.turn(call).map(|(site, _)| site.clone());
        match (self.errands.take(call, |_| Duration::ZERO, io), response) {
            (Some(need @ Need::Time(index)), response) => {
                self.errands.finish(need, io);
                let reading = self.read_time(index, response, checks, io.now.steady);
                return self.note_time(reading, io).then_some(self.time.path);
            }
            (Some(Need::Directory | Need::Rival), Some(response)) => {
                let is_delta = matches!(response, Response::Delta(_));
                if !self.take_directory(response, None, io) && is_delta {
                    (self.lacks_base, self.directory.wanted) = (true, true);
                }
            }
            (Some(need @ Need::Present(index)), response) => {
                self.errands.finish(need, io);
                return self.hear_present(index, response, io);
            }
            (Some(need @ Need::Timestamps(index)), response) => {
                self.errands.finish(need, io);
                self.hear_timestamps(index, response, io.now.steady);
            }
            (Some(Need::Object(object)), Some(response)) => {
                self.hear_object(object, server.zip(Some(response)), io)
            }
            _ => {}
        }
        None
    }

    /// A server's time, and that of its checked bulletins.
    fn read_time(
        &mut self,
        index: usize,
        response: Option<Response>,
        checks: &mut Checks,
        now: Steady,
    ) -> (Option<u64>, Option<u64>) {
        let mut reading = (None, None);
        if let Some((status, shown, is_fresh)) = response.and_then(|it| self.open_time(index, it)) {
            let signers = shown.iter().map(|bulletin| bulletin.signer).collect();
            let news = checks.bulletins(shown, self.directories.newest());
            news.iter().for_each(|news| self.overrun.hear(news, self.directories.newest()));
            let is_set_back =
                news.as_ref().is_some_and(|it| self.is_over(it.epoch(), it.time_ms()));
            if let Some(one) = self.surveyed.get_mut(index) {
                (one.signers, one.is_set_back) = (signers, is_set_back);
            }
            // Witnesses may sign with keys that only a newer directory lists.
            let epoch = news.as_ref().map_or(status.epoch, Consensus::epoch);
            self.directory.wanted |= epoch > self.newest().epoch;
            if is_fresh {
                reading = (Some(status.time_ms), news.as_ref().map(Consensus::time_ms));
                self.hear_of_keys(&status);
                self.currency.hear(self.longest_silence(), now);
            }
        }
        reading
    }

    /// Also says whether its time may be believed. Any other can still show that a directory was missed.
    fn open_time(
        &self,
        index: usize,
        response: Response,
    ) -> Option<(Status, Vec<Signed<Bulletin>>, bool)> {
        let ((seat, nonce), roster) = (self.surveyed.get(index)?.challenge, self.newest());
        let Response::Time(time) = response else { return None };
        let Time { reading, certificate, bulletins } = *time;
        let signers_seat = match &certificate {
            Some(certificate) => roster.seat_of_gateway(reading.signer, certificate),
            None => roster.seat_of_witness(reading.signer),
        };
        let is_fresh = signers_seat.is_some_and(|one| one.signer == seat)
            && reading.check().is_ok_and(|it| (it.network, it.nonce) == (self.network.id(), nonce));
        Some((reading.body.status, bulletins, is_fresh))
    }

    /// Returns whether the survey is over.
    fn note_time(&mut self, reading: (Option<u64>, Option<u64>), io: &mut Io) -> bool {
        let is_over =
            self.time.note(reading, self.newest().thresholds().some_honest, io.now.steady);
        if is_over {
            self.clock = self.time.trusted.or(self.clock);
            if let Some(clock) = &self.time.trusted {
                self.device.correct(clock, &self.network, io);
            }
            (0..MAX_AUTHORITIES).for_each(|index| self.errands.finish(Need::Time(index), io));
        }
        is_over
    }

    /// Takes a `Directory` or a `Delta`. Returns false if no honest server would have sent it.
    pub fn take_directory(
        &mut self,
        response: Response,
        phone: Option<PhoneId>,
        io: &mut Io,
    ) -> bool {
        let before = self.newest().digest();
        let held = self.directories.take(response, phone, &self.network, io);
        if self.newest().digest() != before {
            Arc::make_mut(&mut self.keys).disown_cards(self.directories.newest());
            sharing::ring(&mut self.keys);
            self.overrun.end(io.disk);
            self.confirmed = Confirmed::by_directory(self.newest());
            (self.reachable.0, self.directory_taken) = (None, io.now.awake);
            (self.directory.wanted, self.directory.misses, self.lacks_base) = (false, 0, false);
            self.errands.finish(Need::Directory, io);
        }
        held.is_some()
    }

    /// Takes the keys that have come, and forgets those that are no longer current.
    fn take_keys(&mut self, round: Round, io: &mut Io) {
        let (roster, before) = (self.directories.newest(), self.keys.digest());
        let has_fetched = !self.unmerged.is_empty();
        // A newsroom's card says whose keys count.
        self.unmerged.sort_by_key(|bundle| bundle.cards.is_empty());
        for bundle in self.unmerged.drain(..).chain((!has_fetched).then(Bundle::default)) {
            Arc::make_mut(&mut self.keys).merge(bundle, roster, round);
        }
        sharing::ring(&mut self.keys);
        if has_fetched && self.keys.digest() != before {
            (self.keys_pace.misses, self.other_keys, self.false_alarms) = (0, 0, 0);
            // The cache only saves a download, so a full disk is no reason to stop.
            let _ = snapshot::save(io.disk, KEYS_FILE, VERSION, &self.keys.bundle());
        }
        let periods = roster.params.phones_periods(round);
        self.keys_digest = self.keys.names(periods.clone()).name();
        let keyed =
            roster.mailbox_ids().filter(|id| self.keys.key(*id, *periods.start()).is_some());
        let keyed = keyed.collect();
        self.reachable = (Some(periods), keyed);
    }

    fn has_every_key(&self) -> bool {
        let roster = self.newest();
        self.reachable().len() == roster.mailbox_ids().count()
            && roster.newsroom_mailboxes().all(|(id, _)| self.keys.card(id).is_some())
    }

    /// Starts what is wanted and due, and says when a call next needs attention.
    pub fn poll(&mut self, checks: &mut Checks, io: &mut Io) -> Option<Steady> {
        let params = *self.params();
        let now = io.now.steady;
        if self.newest().larger_batch(&self.network) > self.largest_batch {
            self.largest_batch = self.newest().larger_batch(&self.network);
            io.actions.extend(self.largest_batch.map(lanternwire_machine::Action::LargestBatch));
        }
        self.age(io.now);
        self.note_waking(now);
        if self.time.tries_device_clock(&params, io.now) {
            self.begin_waking(io);
        }
        let mut next_call = self.mind_refresh(checks, io);
        if let Some(clock) = self.clock {
            let periods = params.phones_periods(clock.round(now));
            if self.reachable.0 != Some(periods) || !self.unmerged.is_empty() {
                self.take_keys(clock.round(now), io);
            }
            if self.fetch_keys(io) {
                next_call = self.mind_refresh(checks, io);
            }
            if self.is_current() {
                self.overrun.count(self.directories.newest(), clock.round(now), io.disk);
            }
        }
        if let Some(clock) = self.time.trusted {
            self.fast_by = self.by_device.0.saturating_sub(clock.round(now).0);
        }
        if self.refresh.is_none() || self.time.trusted.is_some() {
            self.survey_time(io);
        }
        if self.refresh.is_none() {
            self.arrived.clear();
            self.directory.wanted |= self.newest().cascades.is_empty();
            self.fetch_directory(io);
            self.fetch_rivals();
            // A directory that only one server has to give may be a liar's, and isn't waited for.
            let is_fetching = (self.errands.is_open(Need::Directory) || self.directory.wanted)
                && !self.errands.is_straggling(Need::Directory, now);
            self.has_caught_up |=
                self.clock.is_some() && (!is_fetching || self.directory.misses > 1);
        }
        let since = (io.now.awake - self.directory_taken).as_millis() as u64 / params.round_ms;
        self.confirmed = self.overrun.date(self.newest(), since);
        for failed in self.errands.poll(io) {
            match failed {
                Need::Time(_) => _ = self.note_time((None, None), io),
                Need::Present(index) => _ = self.hear_present(index, None, io),
                Need::Object(object) => self.hear_object(object, None, io),
                Need::Timestamps(_) => {}
                Need::Directory | Need::Rival | Need::HandBack => continue,
            }
            next_call = Some(now);
        }
        self.errands.wake().into_iter().chain(next_call).min()
    }

    /// What it had asked before it slept may be answered with what was true then.
    fn begin_waking(&mut self, io: &mut Io) {
        self.errands.finish_all(io);
        self.currency.doubt();
        (self.keys_pace, self.last_site) = Default::default();
        self.begin_refresh(None, io);
    }

    fn survey_time(&mut self, io: &mut Io) {
        let params = *self.params();
        let Some(asked) = self.time.due(&params, self.usual_patience(), io) else { return };
        let mut servers = self.seated(io.rng);
        match asked {
            Asked::Some => servers.truncate(2 * self.newest().thresholds().liars + 1),
            // The gateways that it knows may all be gone.
            Asked::All if io.rng.random() => {
                let seats = self.newest().seats.iter();
                servers = seats.map(|seat| (seat.signer, seat.body.witness_site())).collect();
            }
            Asked::All => {}
        }
        if self.time.trusted.is_none() {
            self.currency.doubt();
        }
        self.time.begin(servers.len(), &params, io);
        self.surveyed.clear();
        let patience = self.patience();
        for (index, (id, server)) in servers.into_iter().enumerate() {
            // Each has a nonce of its own, or two servers could match a phone's calls through Tor.
            let challenge = (id, io.rng.random());
            let request = Request::Time(challenge.1);
            self.errands.start(Need::Time(index), &request, vec![server.clone()], patience);
            self.surveyed.push(Surveyed {
                server,
                challenge,
                signers: Vec::new(),
                is_set_back: false,
            });
        }
    }

    fn fetch_directory(&mut self, io: &mut Io) {
        let gap = self.params().round() / 2;
        let doublings = if self.directories.refused.is_some() { 9 } else { 0 };
        if !self.errands.is_open(Need::Directory)
            && self.directory.start(gap, doublings, io.now.steady)
        {
            // A false rumour is cheap, since honest servers have nothing to send.
            let base =
                if std::mem::take(&mut self.lacks_base) { Epoch(0) } else { self.newest().epoch };
            let request = Request::DirectoryAfter(base);
            let mut servers = self.gateways(io.rng);
            let witnesses = self.newest().seats.iter().map(|seat| seat.body.witness_site());
            servers.extend(Vec::from_iter(witnesses.filter(|site| !servers.contains(site))));
            self.errands.start(Need::Directory, &request, servers, self.patience());
        }
    }

    /// Unknown signers are usual while it is behind, so they count only once it has caught up.
    fn fetch_rivals(&mut self) {
        let is_fetching = self.directory.wanted || self.errands.is_open(Need::Directory);
        let is_catching_up = is_fetching && self.directory.misses <= 1;
        if self.surveyed.is_empty() || self.time.is_surveying() || is_catching_up {
            return;
        }
        let is_unknown = |signer: &NodeId| !self.directories.newest().is_witness(*signer);
        let is_rival = |one: &Surveyed| one.is_set_back || one.signers.iter().any(is_unknown);
        let rivals = Vec::from_iter(self.surveyed.drain(..).filter(is_rival).map(|one| one.server));
        if !rivals.is_empty() && self.directories.refused != Some(crate::Unusable::Version) {
            self.errands.start(Need::Rival, &Request::Directory(None), rivals, self.patience());
        }
    }

    /// Returns whether it has begun a refresh.
    fn fetch_keys(&mut self, io: &mut Io) -> bool {
        if self.refresh.is_some() || self.time.trusted.is_none() {
            return false;
        }
        let (misses, round) = (self.keys_pace.misses, self.params().round());
        // Each false alarm doubles the run of statuses that the next fetch takes. Liars can't keep up
        // a long run, and can't hold up the fetch after a real change either.
        let told = self.other_keys >= 3 << self.false_alarms.min(10);
        // A network that is just starting is asked a few times unprompted.
        let starting = self.is_new && misses < 8 && !self.has_every_key();
        let keyless = self.reachable().is_empty();
        self.keys_pace.wanted = told || self.currency.wants_refresh() || starting || keyless;
        let is_urgent = keyless || !self.currency.is_current;
        let (gap, doublings) = if is_urgent { (round / 2, 2) } else { (round, 5) };
        let is_due = self.keys_pace.start(gap, doublings, io.now.steady);
        if is_due {
            (self.other_keys, self.false_alarms) = (0, self.false_alarms + u32::from(told));
            // That spares a waking phone a handshake.
            let first = self.last_site.take().filter(|_| !told && (starting || misses == 0));
            self.begin_refresh(first, io);
        }
        is_due
    }
}
