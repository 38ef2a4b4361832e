//! One real phone with its vault, as a machine.

mod first_listings;
mod first_roots;
mod keeping;
mod news;
mod preparing;
mod resting;
mod room;
mod succession;
mod writing;

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, mpsc};

use lanternwire_client::{
    Addressee, Config, Ending, Event, MessageId, PhoneId, Phones, Refused, Slot, ThreadId, voids,
};
use lanternwire_machine::{Awake, CallId, Duration, Input, Io, Machine, Rng, Steady};
use lanternwire_message::Conversation;
use lanternwire_protocol::packet::Sent;
use lanternwire_protocol::{MailboxId, Network, Roster, Schedule};
use lanternwire_store::Error;
use lanternwire_transport::reach::Reach;
use rand::SeedableRng;

use self::first_listings::FirstListings;
use self::first_roots::FirstRoots;
use self::keeping::Waiter;
pub use self::writing::{check_body, check_message};
use crate::connection::Signs;
use crate::contents::{self, Contents, Decoded, Papers};
use crate::diary::{Diary, Entry};
use crate::drafts::Waiting;
use crate::history::{self, Record};
use crate::phrase::Seed;
use crate::recent::Recent;
use crate::vault::{CAPACITY, Key, Plain, Salt, Vault};
use crate::{Connection, Leaving, Progress, SourceError, Thread, Trace, wipe};

/// A slot has ended within this many rounds, however many repairs came meanwhile.
const SLOT_LIFE_ROUNDS: u64 = 64;

/// The pause between two steps of a newsroom's work.
const BREATH: Duration = Duration::from_millis(1);

/// The steps of sealing that a lock waits for. One seals a tip whose work is done.
const LAST_STEPS: usize = 32;

const UNSEALED: &str =
    "It waits for the newsroom's current key, and can be sealed to that only while unlocked.";

const NO_ROOM: &str = "It waits for room behind other messages. If the program stops first, it \
                       leaves after the next unlock.";

const RESTING: &str = "It has gone four times, and the newsroom may still not have all of it. It \
                       goes again if you unlock in a week.";

const STRANDED: &str = "The newsroom has changed its desk, which may be unable to open it.";

const CLOSED: &str = "The newsroom has closed, and may never read it.";

const ORPHANED: &str = "The newsroom is no longer listed as it was, and may never read it. Send it \
                        again as a new tip.";

const ME: PhoneId = PhoneId(0);

pub struct Handset {
    network: Network,
    phones: Phones,
    vault: Vault,
    /// The vault's file is, and is not written over until the source asks for that.
    damaged: bool,
    /// The vault's file is still that of an earlier passphrase.
    is_replacing: bool,
    unlocked: Option<Unlocked>,
    /// The locks and wipes since the program started.
    closings: u64,
    /// `None` until the vault has been open.
    waiting: Option<Waiting>,
    full: bool,
    recent: Recent,
    beat_at: Steady,
    /// When the app will have left the screen, and whether it has been there since it was last saved.
    shown_until: Steady,
    was_on_screen: bool,
    diary: Diary,
    /// The diary's entries for the slots that are not over.
    tries: BTreeMap<Slot, Entry>,
    /// Those who wait for a change that is not in `recent` yet, and for one that is.
    asking: Vec<Waiter>,
    covered: Vec<Waiter>,
    /// The most messages that may be on their way.
    outbox: usize,
    problem: Option<String>,
    rosters: VecDeque<Roster>,
    first_roots: FirstRoots,
    first_listings: FirstListings,
    carrying: BTreeMap<Slot, MessageId>,
    tracing: Vec<(Arc<Sent>, mpsc::Sender<Option<Trace>>)>,
    slots: u64,
    answered: u64,
    last_answer: Awake,
    /// The mailbox that answered the last packet, if one did.
    reached: Option<MailboxId>,
}

struct Unlocked {
    key: Key,
    papers: Papers,
    /// What the disk will hold once `recent` is written.
    noted: Plain,
    may_lack_changes: bool,
    prepared: BTreeMap<MailboxId, (Seed, Conversation)>,
}

#[derive(Clone, Debug, serde::Serialize)]
#[cfg_attr(feature = "bindings", derive(uniffi::Record))]
pub struct Newsroom {
    pub id: u16,
    pub name: String,
    /// Its current key is here, checked against its root in the directory.
    pub open: bool,
    /// As in [`Thread`].
    pub mailbox_down: Option<bool>,
    /// Those whom `send_to` can name. Every phone has every newsroom's list.
    pub recipients: Vec<Recipient>,
}

/// A reporter or a team. Only the newsroom vouches for these words, so show them under its name.
#[derive(Clone, Debug, serde::Serialize)]
#[cfg_attr(feature = "bindings", derive(uniffi::Record))]
pub struct Recipient {
    pub name: String,
    /// One line, which may be empty.
    pub about: String,
}

#[derive(Clone, Debug, serde::Serialize)]
#[cfg_attr(feature = "bindings", derive(uniffi::Record))]
pub struct Status {
    pub network: String,
    /// The phone has the time, a directory and keys.
    pub ready: bool,
    pub unlocked: bool,
    /// Packets since the start, cover included, and how many were answered.
    pub slots: u64,
    pub answered: u64,
    pub slot_ms: u64,
    /// The mean time that each packet of a message takes at the present pace. `outlook` needs it.
    pub packet_ms: u64,
    /// A message is on its way, or a look for replies that was asked for is not over.
    pub busy: bool,
    /// Why the vault could not be written last time.
    pub problem: Option<String>,
    pub connection: Connection,
    /// What is wrong with the connection and what to do, in words for the source.
    pub trouble: Option<String>,
    /// Replies wait at the newsroom until a conversation is cleared or deleted.
    pub full: bool,
    /// No further message is taken until one of those on their way is stored.
    pub outbox_full: bool,
    /// Drafts that the vault has no room for, which last only until the program stops.
    pub unsaved_drafts: u32,
    /// Part of the disk could not be read at the unlock, so changes from the last three minutes before
    /// the program stopped may be missing.
    pub may_lack_changes: bool,
    /// The proxy through which the phone connects, without its password.
    pub proxy: Option<String>,
}

impl Handset {
    /// It starts on a full disk, and with any file damaged. Any other failure to read changes nothing.
    pub fn open(network: Network, io: &mut Io) -> Result<Self, Error> {
        if wipe::is_requested(io.disk) {
            wipe::erase(io.disk, io.rng).ok();
        }
        let (vault, damaged) = match Vault::read(io.disk, io.rng) {
            Err(Error::Damaged { .. }) => (Vault::blank(io.rng), true),
            read => (read?, false),
        };
        let phones = open_phones(&network, io)?;
        let mut phone = Self {
            diary: Diary::new(phones.pieces_tried(), io.rng),
            first_listings: FirstListings::open(&phones, io.disk)?,
            phones,
            rosters: [Roster::founding(&network)].into(),
            first_roots: FirstRoots::open(io.disk)?,
            outbox: Config::new(network.clone()).outbox,
            network,
            recent: Recent::read(vault.nonce, io.disk, io.rng)?,
            vault,
            damaged,
            is_replacing: false,
            unlocked: None,
            closings: 0,
            waiting: None,
            full: false,
            beat_at: io.now.steady,
            shown_until: Steady::default(),
            was_on_screen: false,
            tries: BTreeMap::new(),
            asking: Vec::new(),
            covered: Vec::new(),
            problem: damaged.then(|| SourceError::Damaged.to_string()),
            carrying: BTreeMap::new(),
            tracing: Vec::new(),
            slots: 0,
            answered: 0,
            last_answer: io.now.awake,
            reached: None,
        };
        phone.notch_old_vault(io)?;
        phone.lay_out(io);
        Ok(phone)
    }

    pub(crate) fn salt(&self) -> Salt {
        self.vault.salt
    }

    pub(crate) fn closings(&self) -> u64 {
        self.closings
    }

    /// Replaces whatever the vault held with an empty history.
    pub(crate) fn create(&mut self, key: Key, io: &mut Io) {
        self.phones.forget(ME, io);
        self.carrying.clear();
        self.withdraw_traces(io);
        self.recent.resume(&key);
        self.waiting = Some(Waiting::new(&key));
        let papers = Papers { tenure: self.phones.tenure().copied(), ..Papers::default() };
        self.unlocked = Some(Unlocked {
            key,
            papers,
            noted: Plain::default(),
            may_lack_changes: false,
            prepared: BTreeMap::new(),
        });
        self.begin_replacing();
        // No change can follow a damaged vault, and such a phone is unlike others already.
        if std::mem::take(&mut self.damaged) {
            self.write_vault(true, io).ok();
        }
    }

    pub(crate) fn unlock(&mut self, key: Key, io: &mut Io) -> Result<(), SourceError> {
        if self.damaged {
            return Err(SourceError::Damaged);
        }
        self.seal(io)?;
        if self.unlocked.is_some() {
            return self.vault.open(&key).map(drop).ok_or(SourceError::WrongPassphrase);
        }
        self.recent.read_the_rest(io.disk).map_err(SourceError::system)?;
        let may_lack_changes = self.recent.has_a_gap();
        let shut =
            if may_lack_changes { SourceError::Unreadable } else { SourceError::WrongPassphrase };
        let mut noted = self.recover(&key).ok_or(shut)?;
        // A change must not refer to the zeros that fill the vault, since changes leave them out.
        let used = noted.iter().rposition(|byte| *byte != 0).map_or(0, |last| last + 1);
        noted.truncate(used);
        let Contents { network, mail, papers } = match contents::decode(&noted)? {
            Decoded::Current(contents) => contents,
            Decoded::Fifth(mut contents) => {
                contents.mail.send_keys_again(io.rng);
                self.first_listings.applied_to(contents)
            }
            Decoded::Released(released) => {
                let replaced = &self.first_roots.replaced;
                let first_root = |id| replaced.get(&id).copied().or(self.phones.oldest_root(id));
                let postscript = self.vault.postscript(&key).unwrap_or_default();
                let network = (self.network.id(), &self.roster().params);
                let room = CAPACITY.saturating_sub(used);
                self.first_listings.applied_to(released.migrate(
                    &postscript,
                    network,
                    room,
                    first_root,
                )?)
            }
        };
        if network != self.network.id() {
            return Err(SourceError::OtherNetwork);
        }
        let tenure = self.phones.tenure().copied();
        if self.is_replaced(&key, papers.tenure) {
            return Err(SourceError::WrongPassphrase);
        }
        self.is_replacing |= self.vault.open(&key).is_none();
        self.waiting.get_or_insert_with(|| Waiting::new(&key));
        if self.vault.nonce == self.recent.follows() {
            self.recent.mend(&key, io.rng);
        }
        let papers = Papers { tenure, ..papers };
        self.unlocked =
            Some(Unlocked { key, papers, noted, may_lack_changes, prepared: BTreeMap::new() });
        *self.phones.mail(ME) = mail;
        self.phones.mail(ME).room = Some(self.spare());
        self.catch_up(io);
        self.phones.resume(ME, io);
        self.take_events(io);
        self.file_drafts();
        Ok(())
    }

    pub(crate) fn lock(&mut self, io: &mut Io) -> Result<(), SourceError> {
        self.closings += 1;
        self.was_on_screen |= self.unlocked.is_some();
        self.withdraw_traces(io);
        // What was waiting for the end of a look can be sealed only now.
        self.phones.mail(ME).hold_reads = true;
        (0..LAST_STEPS).all(|_| self.phones.seal_next(ME, io));
        self.take_events(io);
        self.note_change(io);
        let sealed = self.seal(io);
        // The key is wiped where it lies, since a move would leave a copy there.
        self.unlocked = None;
        self.phones.lock(ME);
        sealed
    }

    /// Starts again as a new phone, with another lane and phase.
    pub(crate) fn wipe(&mut self, io: &mut Io) -> Result<(), SourceError> {
        (self.unlocked, self.waiting, self.vault) = (None, None, Vault::blank(io.rng));
        self.closings += 1;
        self.phones.forget(ME, io);
        self.withdraw_traces(io);
        if let Err(cause) = wipe::erase(io.disk, io.rng) {
            self.damaged = false;
            self.phones.drop_complaints(io).ok();
            self.write_vault(true, io).ok();
            return Err(SourceError::NotWiped(cause));
        }
        self.phones.hang_up(ME, io);
        let new = Self::open(self.network.clone(), io).map_err(SourceError::system)?;
        let Self { closings, beat_at, shown_until, was_on_screen, .. } = *self;
        *self = Self { closings, beat_at, shown_until, was_on_screen, ..new };
        Ok(())
    }

    /// Carries out a wipe that another process has asked for.
    fn heed_wipe(&mut self, io: &mut Io) {
        if wipe::is_requested(io.disk) {
            self.wipe(io).ok();
            forget(io);
        }
    }

    fn open_vault(&mut self) -> Result<&mut Unlocked, SourceError> {
        self.unlocked.as_mut().ok_or(SourceError::Locked)
    }

    pub(crate) fn record(&mut self, thread: ThreadId) -> Result<&mut Record, SourceError> {
        Ok(self.open_vault()?.papers.history.get_mut(&thread).ok_or(Refused::UnknownThread)?)
    }

    pub(crate) fn roster(&self) -> &Roster {
        self.rosters.back().expect("the founding roster is held until others push it out")
    }

    pub(crate) fn check_newsroom(&self, mailbox: MailboxId) -> Result<(), SourceError> {
        match self.roster().newsroom(mailbox) {
            Some(_) => Ok(()),
            None => self.check_not_closed(mailbox).and(Err(Refused::UnknownNewsroom.into())),
        }
    }

    pub(crate) fn check_not_closed(&self, mailbox: MailboxId) -> Result<(), SourceError> {
        self.roster().closure(mailbox).map_or(Ok(()), |_| Err(Refused::Closed.into()))
    }

    /// A batch says nothing of a mailbox for which it had no packet.
    fn is_down(&self, mailbox: MailboxId) -> Option<bool> {
        let is_listed = self.phones.mailboxes_down(ME).contains(&mailbox);
        (is_listed || self.reached == Some(mailbox)).then_some(is_listed)
    }

    pub(crate) fn newsrooms(&self) -> Vec<Newsroom> {
        let newsrooms = self.roster().newsroom_mailboxes();
        newsrooms
            .filter(|(id, _)| self.roster().closure(*id).is_none())
            .map(|(id, one)| Newsroom {
                id: id.0,
                name: one.name.clone(),
                open: self.phones.card(id).is_ok(),
                mailbox_down: self.is_down(id),
                recipients: self
                    .card_words(id)
                    .map_or(&[][..], |words| &words.recipients)
                    .iter()
                    .map(|one| Recipient { name: one.name.clone(), about: one.about.clone() })
                    .collect(),
            })
            .collect()
    }

    pub(crate) fn threads(&self) -> Result<Vec<Thread>, SourceError> {
        let Papers { history, notes, orders, crossings, recipients, .. } =
            &self.unlocked.as_ref().ok_or(SourceError::Locked)?.papers;
        let mail = self.phones.mail_of(ME);
        let shown = |id: ThreadId, record: &Record| {
            let mut messages = record.messages.clone();
            let own = messages.iter_mut().filter(|one| one.is_own());
            let card = self.phones.likely_card(record.seed.mailbox).ok().flatten();
            let desk = card.map(|card| Addressee::of(card, self.roster()));
            for (number, one) in (0..).zip(own) {
                let way = self.phones.way_of(MessageId { phone: ME, thread: id, number });
                one.leaving = way.map(|way| Leaving::new(way, self.packet_ms()));
                let is_stranded = desk.is_some_and(|desk| mail.is_stranded(id, number, desk));
                if mail.orphaned_from(id, self.roster()).is_some() {
                    one.hindrance = (one.state != Progress::Read).then(|| ORPHANED.to_owned());
                } else if self.roster().closure(record.seed.mailbox).is_some() {
                    one.hindrance = (one.state != Progress::Read).then(|| CLOSED.to_owned());
                } else if mail.is_unsealed(id, number) {
                    one.hindrance = Some(UNSEALED.to_owned());
                } else if self.phones.has_no_room_for(MessageId { phone: ME, thread: id, number }) {
                    one.hindrance = Some(NO_ROOM.to_owned());
                } else if mail.is_resting(id, number) {
                    one.hindrance = Some(RESTING.to_owned());
                } else if is_stranded && !one.is_leaving() {
                    one.hindrance = Some(STRANDED.to_owned());
                }
            }
            history::arrange(
                messages,
                orders.get(&id).unwrap_or(&Default::default()),
                crossings.get(&id).unwrap_or(&BTreeMap::new()),
            )
        };
        let thread = |(id, record): (&ThreadId, &Record)| {
            let ((messages, arrivals), looking) = (shown(*id, record), mail.looking(*id));
            let orphaned_from = mail.orphaned_from(*id, self.roster());
            Thread {
                id: id.0 + 1,
                newsroom: orphaned_from
                    .or(self.roster().newsroom_name(record.seed.mailbox))
                    .unwrap_or_default()
                    .into(),
                recipient: recipients.get(id).cloned(),
                closed: orphaned_from.is_some()
                    || self.roster().closure(record.seed.mailbox).is_some(),
                messages,
                arrivals,
                cleared_replies: record.cleared_replies(),
                unseen: record.replies().skip(notes.seen(*id)).count() as u32,
                mailbox_down: self.is_down(record.seed.mailbox),
                busy: !self.full && mail.is_busy_with(*id),
                looked: looking.is_complete,
                rationed: looking.is_rationed,
                long_reply: looking.long_slips,
                awaits_desk: looking.awaits_desk,
            }
        };
        Ok(history.iter().map(thread).collect())
    }

    pub(crate) fn check_now(&mut self) {
        self.phones.look(ME, None);
    }

    pub(crate) fn check_thread(&mut self, thread: ThreadId) -> Result<(), SourceError> {
        self.record(thread)?;
        self.phones.look(ME, Some(thread));
        Ok(())
    }

    pub(crate) fn fetch_long_reply(&mut self, thread: ThreadId) -> Result<(), SourceError> {
        self.conversation(thread)?.reader.allow_long();
        self.check_thread(thread)
    }

    pub(crate) fn trace(
        &mut self,
        thread: ThreadId,
    ) -> Result<mpsc::Receiver<Option<Trace>>, SourceError> {
        let nothing = SourceError::NoTrace(
            "this phone holds no packet of this conversation that can be traced",
        );
        let sent = self.record(thread)?.last_packet.clone().ok_or(nothing)?;
        // It would otherwise be made whenever and wherever a network next appeared.
        if !self.phones.ready() {
            return Err(SourceError::UNCONNECTED);
        }
        let (answer, result) = mpsc::channel();
        self.tracing.push((sent.clone(), answer));
        let receipt = self.open_vault()?.papers.receipts.get(&thread).cloned();
        self.phones.trace_with(sent, receipt);
        Ok(result)
    }

    /// A trace is visible, so none goes on once its source has left or deleted something.
    fn withdraw_traces(&mut self, io: &mut Io) {
        self.tracing.clear();
        self.phones.withdraw_traces(io);
    }

    pub(crate) fn report(&self, reach: &Reach, now: Awake) -> Status {
        let signs = Signs {
            ready: self.phones.ready(),
            unanswered: now - self.last_answer,
            slot: self.slot(),
            delivery: self.roster().params.rounds(Schedule::DELIVERY_ROUNDS),
        };
        let connection = Connection::judge(&signs, reach).given(self.phones.refuses());
        let waiting = self.waiting.as_ref().filter(|_| self.unlocked.is_some());
        let records = self.unlocked.iter().flat_map(|open| open.papers.history.values());
        let leaving = records.flat_map(|one| &one.messages).filter(|one| one.is_leaving()).count();
        Status {
            network: self.network.name().into(),
            ready: self.phones.ready(),
            unlocked: self.unlocked.is_some(),
            slots: self.slots,
            answered: self.answered,
            slot_ms: self.slot().as_millis() as u64,
            packet_ms: self.packet_ms(),
            busy: self.unlocked.is_some() && !self.full && self.phones.is_busy(ME),
            problem: self.problem.clone(),
            connection,
            trouble: connection.trouble().map(str::to_owned),
            full: self.full,
            outbox_full: leaving >= self.outbox,
            unsaved_drafts: waiting.map_or(0, Waiting::len) as u32,
            may_lack_changes: self.unlocked.as_ref().is_some_and(|open| open.may_lack_changes),
            proxy: None,
        }
    }

    fn packet_ms(&self) -> u64 {
        self.phones.packet_time().as_millis() as u64
    }

    fn slot(&self) -> Duration {
        self.phones.pace().0
    }

    fn take_events(&mut self, io: &mut Io) {
        let mut due = false;
        for event in self.phones.events().collect::<Vec<_>>() {
            match &event {
                Event::Ended { sent, ending: Ending::Answered, .. } => {
                    self.reached = Some(sent.mailbox)
                }
                Event::Unconfirmed { .. } => self.reached = None,
                _ => {}
            }
            match event {
                Event::Directory(roster) => {
                    self.first_roots.note(&roster, &self.network, io.disk);
                    if self.rosters.back().is_some_and(|held| voids(&roster, held)) {
                        self.rosters.clear();
                    }
                    let has_ended = |next: &Roster| next.starts + SLOT_LIFE_ROUNDS < roster.starts;
                    while self.rosters.get(1).is_some_and(has_ended) {
                        self.rosters.pop_front();
                    }
                    let at = self.rosters.partition_point(|held| held.epoch < roster.epoch);
                    self.rosters.insert(at, roster);
                }
                Event::Offered(slot) => {
                    self.carrying.retain(|old, _| old.round + SLOT_LIFE_ROUNDS > slot.round);
                    self.slots += 1;
                    due = true;
                }
                Event::Carries(slot, message) => drop(self.carrying.insert(slot, message)),
                Event::Unconfirmed(slot) => self.end_slot(slot, io),
                Event::Confirmed { slot, .. } => {
                    self.end_slot(slot, io);
                    self.answered += 1;
                    self.last_answer = io.now.awake;
                }
                Event::Traced { sent, verdict, roster } => {
                    let checked = roster.zip(verdict);
                    let trace =
                        checked.and_then(|(r, verdict)| Trace::new(&self.network, &r, verdict));
                    for (_, answer) in self.tracing.extract_if(.., |(asked, _)| *asked == sent) {
                        answer.send(trace.clone()).ok();
                    }
                }
                private => drop(self.note(private)),
            }
        }
        self.share_room();
        if due {
            // `problem` tells the source. Packets go on leaving, as they would with nothing to say.
            self.retry(io);
        }
    }
}

/// Clears what a lock leaves on the phone's thread. The generator could be run backwards to the
/// secrets that sealed a tip.
pub fn forget(io: &mut Io) {
    *io.rng = Rng::from_os_rng();
    lanternwire_forget::wipe_stack();
}

/// Everything that [`Phones`] stores can be fetched or drawn again, so a later release's file
/// is thrown away.
fn open_phones(network: &Network, io: &mut Io) -> Result<Phones, Error> {
    let config = Config { has_vault: true, ..Config::new(network.clone()) };
    lanternwire_store::open_cache(io, |io| Phones::open(config.clone(), io))
}

impl Machine for Handset {
    fn handle(&mut self, input: Input, io: &mut Io) {
        self.phones.handle(input, io);
        self.take_events(io);
    }

    fn arriving(&mut self, call: CallId, bytes: usize, io: &mut Io) {
        self.phones.arriving(call, bytes, io);
        // No packet can have failed while the first downloads go on.
        if self.slots == 0 {
            self.last_answer = io.now.awake;
        }
    }

    fn poll(&mut self, io: &mut Io) -> Duration {
        self.heed_wipe(io);
        self.use_network(io).min(self.keep_house(io))
    }

    fn status(&self) -> serde_json::Value {
        self.phones.status()
    }
}

#[cfg(test)]
mod online;
#[cfg(test)]
mod tests;
