//! The machine that joins a phone's public half to its private one.

use std::sync::Arc;

use lanternwire_machine::{Action, Bytes, CallId, Duration, Input, Io, Machine, Now, Rng, Timers};
use lanternwire_protocol::packet::{Draft, Sent};
use lanternwire_protocol::wire::Response;
use lanternwire_protocol::{
    Group, MailboxId, Network, NewsroomCard, Receipt, Roster, Round, Signed, codec,
};
use lanternwire_store::snapshot;
use rustc_hash::FxHashMap;

use crate::calendar::Calendar;
use crate::exits::ExitChecks;
use crate::flight::Flights;
use crate::inquiry::Inquiries;
use crate::outage::Outages;
use crate::outbox::OutboxFile;
use crate::post::Post;
use crate::rides::{Attempt, Journey, Stage};
use crate::saved_flight::SavedFlight;
use crate::search::{Omitted, Searches};
use crate::view::View;
use crate::{Cohort, Event, Pace, PhoneId, Refused, Slot};

const COHORTS_FILE: &str = "cohorts";

/// Where each part's call ids begin. All stay below 2^63, so that a host may use the rest.
const VIEW_CALLS: u64 = 1 << 61;
const INQUIRY_CALLS: u64 = 1 << 62;
const SEARCH_CALLS: u64 = 3 << 61;
const EXIT_CALLS: u64 = 7 << 60;

/// Waking no oftener than this lets packets share their key exchanges.
const TICK: Duration = Duration::from_millis(2);

#[derive(Clone, Debug)]
pub struct Config {
    pub network: Network,
    pub phones: u32,
    /// Whether each source agrees to every long reply, and to any number of reads. That is for a
    /// test's crowd: it tilts a newsroom's counts.
    pub insists: bool,
    /// The most messages that one phone may have on their way.
    pub outbox: usize,
    /// The most conversations that one phone may have.
    pub threads: usize,
    /// Whether the host stores [`Phones::mail`]. A tip then leaves only after [`Phones::release`].
    pub has_vault: bool,
    /// Whether a phone that is alone keeps its outbox on disk. Only a test's phone with nothing to
    /// send goes without: it makes each blank as it leaves, as a crowd's does.
    pub has_outbox_file: bool,
}

impl Config {
    /// One phone.
    pub fn new(network: Network) -> Self {
        Self {
            network,
            phones: 1,
            insists: false,
            outbox: 8,
            threads: 32,
            has_vault: false,
            has_outbox_file: true,
        }
    }
}

/// Any number of phones. The host drains [`Phones::events`] after each call, and names only phones
/// below [`Config::phones`].
pub struct Phones {
    config: Config,
    view: View,
    calendar: Calendar,
    flights: Flights,
    /// The slots that are not over. Never iterated.
    journeys: FxHashMap<Slot, Journey>,
    /// When each ride begins, and when each try should have reached a stage.
    ride_timers: Timers<(Attempt, Stage)>,
    inquiries: Inquiries,
    searches: Searches,
    exits: ExitChecks,
    outages: Outages,
    post: Post,
    /// Only a phone that is alone has these two.
    outbox_file: Option<OutboxFile>,
    saved_flight: Option<SavedFlight>,
    /// A slot has begun, or a try or a search has ended, since the complaints were saved.
    unsaved: bool,
    /// At the last poll, it was waiting for a server about something other than a slot.
    is_asking: bool,
    awake: Box<dyn FnMut(Slot, bool) -> bool + Send>,
    events: Vec<Event>,
    round: Round,
    totals: Totals,
}

#[derive(Default, serde::Serialize)]
struct Totals {
    slots: u64,
    offered: u64,
    tries: u64,
    rides: u64,
    accepted: u64,
    confirmed: u64,
    bytes_received: u64,
}

/// Borrows what a phone's private half may use, and leaves `post` and `flights` free.
macro_rules! context {
    ($phones:ident, $phone:expr, $rng:expr) => {
        &mut Context {
            phone: $phone,
            view: &$phones.view,
            round: $phones.round,
            avoided: $phones.outages.avoided($phone, $phones.view.params(), $phones.round),
            insists: $phones.config.insists,
            rng: $rng,
            events: &mut $phones.events,
        }
    };
}

// After the macro, which it uses.
mod lull;
mod riding;
mod slots;
mod writing;

impl Phones {
    /// The disk holds each phone's cohort, the newest directory and keys, and the outbox and
    /// complaints of a phone that is alone. Nothing there shows a message: the host stores
    /// [`Phones::mail`].
    pub fn open(config: Config, io: &mut Io) -> Result<Self, lanternwire_store::Error> {
        Self::open_drawing(config, Cohort::draw, io)
    }

    /// For hosts that share out a crowd by cohort. Together their draws must be uniform, since a
    /// phone hides only among those of its own cohort.
    pub fn open_drawing(
        config: Config,
        mut draw: impl FnMut(&mut Rng) -> Cohort,
        io: &mut Io,
    ) -> Result<Self, lanternwire_store::Error> {
        let mut cohorts: Vec<Cohort> = match snapshot::load(io.disk, COHORTS_FILE, 1) {
            // A wipe leaves noise in the file, since a new one's birth would date it.
            Err(error) if error.is_damage() => Vec::new(),
            loaded => loaded?.unwrap_or_default(),
        };
        let first_start = cohorts.len() != config.phones as usize;
        if first_start {
            cohorts.resize_with(config.phones as usize, || draw(io.rng));
            // On a full disk they are drawn again at the next start.
            snapshot::overwrite(io.disk, COHORTS_FILE, 1, &cohorts).ok();
        }
        let mut view = View::open(config.network.clone(), config.phones, VIEW_CALLS, io)?;
        let open = || OutboxFile::open(config.network.id(), io.disk, io.rng);
        let has_file = config.phones == 1 && config.has_outbox_file;
        let (outbox_file, mut outbox) = has_file.then(open).transpose()?.unzip();
        view.fast_by = outbox.as_ref().map_or(0, |outbox| outbox.fast_by);
        let lapses = |to| view.keys.card(to).map(|card| card.lapses);
        outbox.iter_mut().for_each(|one| one.date(view.day(), lapses));
        let mut flights = Flights::new(config.network.clone());
        let open = || SavedFlight::open(&view, &mut flights.caller.checks, io.disk);
        let mut phones = Self {
            saved_flight: (config.phones == 1).then(open).transpose()?,
            events: Vec::new(),
            post: Post::open(outbox, config.has_vault, io.disk)?,
            outbox_file,
            unsaved: false,
            is_asking: false,
            flights,
            journeys: FxHashMap::default(),
            ride_timers: Timers::default(),
            config,
            view,
            calendar: Calendar::new(cohorts),
            inquiries: Inquiries::new(INQUIRY_CALLS),
            searches: Searches::new(SEARCH_CALLS),
            exits: ExitChecks::new(EXIT_CALLS),
            outages: Outages::default(),
            awake: Box::new(|_, _| true),
            round: Round(0),
            totals: Totals::default(),
        };
        if has_file {
            // A folder without the file would show that this phone has never complained, and an old
            // birth when it was wiped.
            phones.post.save_complaints(&phones.view.newest().params, io.disk).ok();
        }
        Ok(phones)
    }

    /// Decides, as each slot comes due, whether its phone is awake, given [`Phones::is_busy`].
    /// That is for the end of a test: a real phone that woke because it was busy would stand out.
    pub fn set_awake(&mut self, awake: impl FnMut(Slot, bool) -> bool + Send + 'static) {
        self.awake = Box::new(awake);
    }

    /// From the first call on, the phones leave their packets' cryptography to the host, which calls this after
    /// each poll and gives them back by [`Phones::upload`]. A test's host seals those of many clients at once.
    pub fn take_drafts(&mut self) -> Vec<(crate::TryId, Draft)> {
        self.flights.drafts.replace(Vec::new()).unwrap_or_default()
    }

    pub fn upload(&mut self, id: crate::TryId, sealed: Sent, io: &mut Io) {
        self.flights.caller.upload(id, sealed, io);
    }

    /// Says what the app of a phone that is alone is doing. One that becomes active has woken, so a host
    /// whose phone leaves the network says [`Pace::Steady`] in between.
    pub fn set_pace(&mut self, pace: Pace, now: Now) {
        self.calendar.set_pace(pace, now.steady);
    }

    /// The time between a phone's slots, and the packets in each, at its present pace.
    pub fn pace(&self) -> (Duration, usize) {
        let (roster, is_active) = (self.view.newest(), self.calendar.visit().is_some());
        let packets = if is_active { Group::of_slot(roster, 0).len() } else { 1 };
        (roster.params.rounds(self.calendar.period(&roster.params)), packets)
    }

    /// Closes the connection that a phone keeps between its slots, as going to sleep does.
    pub fn hang_up(&mut self, phone: PhoneId, io: &mut Io) {
        io.actions.push(Action::EndSession(self.calendar.sender(phone).session()));
    }

    pub fn events(&mut self) -> std::vec::Drain<'_, Event> {
        let directories = self.view.directories.taken.drain(..).map(Event::Directory);
        self.events.splice(..0, directories);
        self.events.drain(..)
    }

    /// Whether it has the time, the current directory and some mailbox's key.
    pub fn ready(&self) -> bool {
        self.view.has_caught_up
            && self.view.directories.running(self.round).is_some()
            && !self.view.reachable().is_empty()
    }

    /// Whether its clock and its cards have been borne out, so that a slot could carry a piece.
    pub fn is_current(&self) -> bool {
        self.view.is_current()
    }

    /// Why it refuses the directories that it is shown, if it does.
    pub fn refuses(&self) -> Option<crate::Unusable> {
        self.view.directories.refused
    }

    pub fn round(&self, now: Now) -> Option<Round> {
        self.view.clock.map(|clock| clock.round(now.steady))
    }

    /// The newest directory, which may not have started yet.
    pub fn roster(&self) -> Option<&Roster> {
        Some(self.view.newest()).filter(|roster| roster.epoch.0 > 0)
    }

    /// A newsroom's checked card, if it can be written to now.
    pub fn card(&self, mailbox: MailboxId) -> Result<&NewsroomCard, Refused> {
        self.view.card(mailbox, self.round)
    }

    /// The card that a new message would be sealed to, if there is one. It fails
    /// only if the newsroom is known to have none.
    pub fn likely_card(&self, mailbox: MailboxId) -> Result<Option<&NewsroomCard>, Refused> {
        match self.view.is_current() {
            true => self.card(mailbox).map(Some),
            false => Ok(self.view.keys.card(mailbox)),
        }
    }

    /// Changes whenever a fetch has brought a new key or card.
    pub fn keys_digest(&self) -> [u8; 8] {
        self.view.keys_digest
    }

    /// The names of the keys and cards that it holds.
    pub fn key_names(&self) -> lanternwire_protocol::RingNames {
        self.view.keys.held_names()
    }

    /// The mailboxes that a phone's last batch could not reach.
    pub fn mailboxes_down(&self, phone: PhoneId) -> &[MailboxId] {
        self.outages.last(phone)
    }

    /// Slots and traces that are not over.
    pub fn in_flight(&self) -> usize {
        let is_resuming = self.saved_flight.as_ref().is_some_and(SavedFlight::is_open);
        self.journeys.len() + self.inquiries.traces() + usize::from(is_resuming)
    }

    /// Complaints that still await a finding.
    pub fn complaints(&self) -> usize {
        self.post.complaints()
    }

    /// Whether a phone has a tip on its way, a look for replies that is not over, or a complaint.
    pub fn is_busy(&self, phone: PhoneId) -> bool {
        self.post.is_busy(phone)
    }

    /// Erases every complaint, on the disk too.
    pub fn drop_complaints(&mut self, io: &mut Io) -> Result<(), lanternwire_store::Error> {
        self.post.drop_complaints();
        self.post.save_complaints(&self.view.newest().params, io.disk)
    }

    /// Fetches a packet's whole batch and searches it here. The request is visible, and shows that
    /// this phone cares about that batch.
    pub fn trace(&mut self, sent: Arc<Sent>) {
        self.trace_with(sent, None);
    }

    /// With the entry's receipt, it also finds the verdict on a batch that the entry has hidden.
    pub fn trace_with(&mut self, sent: Arc<Sent>, receipt: Option<Signed<Receipt>>) {
        self.inquiries.trace(sent, receipt);
    }

    /// Gives up every trace, with no event.
    pub fn withdraw_traces(&mut self, io: &mut Io) {
        self.inquiries.withdraw_traces(io);
    }

    fn enter(&mut self, round: Round) {
        if std::mem::replace(&mut self.round, round) != round {
            self.flights.caller.checks.tidy(round);
        }
    }

    /// A host may turn to the mail after a long time with no poll.
    fn note_time(&mut self, now: Now) {
        self.view.age(now);
        self.enter(self.round(now).unwrap_or(self.round));
    }

    fn reply(&mut self, call: CallId, response: Option<Response>, io: &mut Io) {
        if call.0 >= SEARCH_CALLS {
            let omitted = if call.0 >= EXIT_CALLS {
                self.exits.reply(call, response, &self.view, io)
            } else {
                self.searches.reply(call, response, &self.view, io)
            };
            self.unsaved = true;
            if let Some(Omitted { phone, packet, hop }) = omitted {
                self.post.complain(phone, packet, None, hop, io.rng);
            }
        } else if call.0 >= INQUIRY_CALLS {
            let checks = &mut self.flights.caller.checks;
            self.inquiries.reply(call, response, (&self.view, checks), &mut self.events, io);
        } else if call.0 >= VIEW_CALLS {
            let took = self.view.reply(call, response, &mut self.flights.caller.checks, io);
            // A crowd's phones share surveys, and each times its own path.
            if let Some(took) = took.filter(|_| self.config.phones == 1) {
                self.calendar.note_path(PhoneId(0), took, self.view.params());
            }
        } else {
            self.hear_gateway(call, response, io);
        }
        self.take_reports(io);
        self.save_complaints(io);
    }

    /// A crowd of phones is a test's load, which has no use for it.
    fn save_complaints(&mut self, io: &mut Io) {
        if std::mem::take(&mut self.unsaved)
            && self.config.phones == 1
            && self.post.has_complaints_to_save()
        {
            // On a full disk the complaints go on from memory.
            let _ = self.post.save_complaints(&self.view.newest().params, io.disk);
        }
    }
}

impl Machine for Phones {
    fn handle(&mut self, input: Input, io: &mut Io) {
        match input {
            Input::Reply { call, bytes } => {
                self.totals.bytes_received += bytes.len() as u64;
                // What doesn't decode counts as a response that nobody was waiting for.
                self.reply(
                    call,
                    Some(codec::decode(&bytes).unwrap_or(Response::Document(Bytes::new()))),
                    io,
                );
            }
            Input::Ended { call } => self.reply(call, None, io),
            Input::Peer { .. }
            | Input::Credential { .. }
            | Input::Rate { .. }
            | Input::Gone(_)
            | Input::Underway { .. }
            | Input::Piece { .. }
            | Input::Done(_)
            | Input::Request { .. } => {}
        }
    }

    fn arriving(&mut self, call: CallId, bytes: usize, io: &mut Io) {
        let now = io.now.steady;
        self.view.arriving(call, bytes, now);
        self.inquiries.arriving(call, bytes, now);
        self.searches.arriving(call, bytes, now);
        self.exits.arriving(call, bytes, now);
    }

    fn poll(&mut self, io: &mut Io) -> Duration {
        let mut wakes = vec![self.view.poll(&mut self.flights.caller.checks, io)];
        if let Some(clock) = self.view.clock {
            self.take_reports(io);
            self.drop_stale(io);
            self.begin_slots(&clock, io);
            self.mind_rides(&clock, io);
            self.flights.poll(&self.view, &mut self.inquiries, io);
            self.keep_flight(io);
            wakes.push(self.inquiries.poll(&self.view, &mut self.events, io));
            self.take_reports(io);
            self.save_complaints(io);
            self.finish_visit(&clock, io);
            wakes.extend([self.searches.poll(io), self.exits.poll(io), self.ride_timers.wake()]);
            self.is_asking = wakes.iter().any(Option::is_some);
            let slot = self.calendar.wake(&clock, self.view.params());
            wakes.extend([self.flights.wake(), slot.filter(|_| !self.awaits_view(io.now.steady))]);
        }
        let longest = self.view.params().round() / 2;
        match wakes.into_iter().flatten().min().map(|wake| wake - io.now.steady) {
            Some(Duration::ZERO) => Duration::ZERO,
            wait => wait.unwrap_or(longest).clamp(TICK, longest),
        }
    }

    fn status(&self) -> serde_json::Value {
        let mut status = serde_json::json!(self.totals);
        status["round"] = self.round.0.into();
        status["epoch"] = self.view.newest().epoch.0.into();
        status
    }
}
