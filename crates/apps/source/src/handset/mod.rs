//! One real phone with its vault, as a machine.
//!
//! The vault is written whole at each start, before each slot's packet leaves, and when the host
//! asks, and at no other time: never because something was written or received. So a fragment never
//! leaves before its keys are on disk, and a reply is stored with the keys that have consumed it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, mpsc};

use borsh::BorshDeserialize;
use lanternwire_client::{
    Config, Event, Mail, MessageId, PhoneId, Phones, Refused, Slot, ThreadId,
};
use lanternwire_machine::{Duration, Input, Io, Machine, Steady};
use lanternwire_message::{Conversation, MAX_TEXT, check_text};
use lanternwire_protocol::packet::Sent;
use lanternwire_protocol::{MailboxId, Network, NewsroomCard, Roster};

use crate::history::{self, History, Record};
use crate::phrase::Seed;
use crate::vault::{CAPACITY, Key, Salt, Vault};
use crate::{Message, Progress, SourceError, Thread, Trace, trace};

const ME: PhoneId = PhoneId(0);

/// Room is always left for the longest reply.
const USABLE: usize = CAPACITY - MAX_TEXT - 4096;

/// What a message takes in the vault, beyond its text and its sealed copy.
const MESSAGE_COST: usize = 6 * 1024;

pub struct Handset {
    network: Network,
    phones: Phones,
    vault: Vault,
    unlocked: Option<Unlocked>,
    written: Steady,
    problem: Option<String>,
    rosters: VecDeque<Roster>,
    carrying: BTreeMap<Slot, MessageId>,
    tracing: Vec<(Arc<Sent>, mpsc::Sender<Option<Trace>>)>,
    slots: u64,
    answered: u64,
}

struct Unlocked {
    key: Key,
    history: History,
}

#[derive(Clone, Debug, serde::Serialize)]
#[cfg_attr(feature = "bindings", derive(uniffi::Record))]
pub struct Newsroom {
    pub id: u16,
    pub name: String,
    /// Its current key is here, checked against its root in the directory.
    pub open: bool,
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
    /// A message is on its way, or a look for replies that was asked for is not over.
    pub busy: bool,
    /// Why the vault could not be written last time.
    pub problem: Option<String>,
}

impl Handset {
    pub fn open(network: Network, io: &mut Io) -> Result<Self, lanternwire_store::Error> {
        let vault = Vault::read(io.disk, io.rng)?;
        vault.write(io.disk)?;
        Ok(Self {
            phones: Phones::open(Config::new(network.clone()), io)?,
            rosters: [Roster::founding(&network)].into(),
            network,
            vault,
            unlocked: None,
            written: io.now.steady,
            problem: None,
            carrying: BTreeMap::new(),
            tracing: Vec::new(),
            slots: 0,
            answered: 0,
        })
    }

    pub(crate) fn salt(&self) -> Salt {
        self.vault.salt
    }

    /// Replaces whatever the vault held with an empty history.
    pub(crate) fn create(&mut self, key: Key) {
        self.phones.forget(ME);
        self.carrying.clear();
        self.unlocked = Some(Unlocked { key, history: History::new() });
    }

    pub(crate) fn unlock(&mut self, key: Key, io: &mut Io) -> Result<(), SourceError> {
        self.seal(io)?;
        let plain = self.vault.open(&key).ok_or(SourceError::WrongPassphrase)?;
        if self.unlocked.is_some() {
            return Ok(());
        }
        let (stored, mut history) = <(Mail, History)>::deserialize(&mut &plain[..])
            .map_err(|_| SourceError::system("this vault is from a newer Lanternwire; upgrade"))?;
        let mail = self.phones.mail(ME);
        mail.unlock(stored);
        for (id, record) in &mut history {
            for (number, message) in (0..).zip(record.written()) {
                mail.state(*id, number).into_iter().for_each(|state| message.reach(state));
            }
        }
        self.unlocked = Some(Unlocked { key, history });
        self.phones.poll_now(ME);
        Ok(())
    }

    pub(crate) fn lock(&mut self, io: &mut Io) -> Result<(), SourceError> {
        let sealed = self.seal(io);
        self.unlocked = None;
        self.phones.mail(ME).lock();
        sealed
    }

    pub(crate) fn wipe(&mut self, io: &mut Io) -> Result<(), SourceError> {
        self.unlocked = None;
        self.phones.forget(ME);
        self.vault = Vault::blank(io.rng);
        let dropped = self.phones.drop_complaints(io).map_err(SourceError::system);
        self.save(io).and(dropped)
    }

    pub(crate) fn save(&mut self, io: &mut Io) -> Result<(), SourceError> {
        let sealed = self.seal(io);
        let saved = self.vault.write(io.disk).map_err(SourceError::system).and(sealed);
        self.written = io.now.steady;
        self.problem = saved.as_ref().err().map(ToString::to_string);
        saved
    }

    fn seal(&mut self, io: &mut Io) -> Result<(), SourceError> {
        let Some(Unlocked { key, history }) = &self.unlocked else { return Ok(()) };
        let contents = (&*self.phones.mail(ME), history);
        self.vault = Vault::seal(key, &contents, io.rng).ok_or(SourceError::Full)?;
        self.phones.mail(ME).hold_polls = self.used() > USABLE;
        Ok(())
    }

    fn used(&mut self) -> usize {
        let history = self.unlocked.as_ref().map(|unlocked| &unlocked.history);
        borsh::object_length(&(&*self.phones.mail(ME), history)).unwrap_or(usize::MAX)
    }

    fn history(&mut self) -> Result<&mut History, SourceError> {
        Ok(&mut self.unlocked.as_mut().ok_or(SourceError::Locked)?.history)
    }

    pub(crate) fn record(&mut self, thread: ThreadId) -> Result<&mut Record, SourceError> {
        Ok(self.history()?.get_mut(&thread).ok_or(Refused::UnknownThread)?)
    }

    fn roster(&self) -> &Roster {
        self.rosters.back().expect("the founding roster is held until others push it out")
    }

    pub(crate) fn card(&self, mailbox: MailboxId) -> Result<NewsroomCard, SourceError> {
        Ok(self.phones.card(mailbox)?.clone())
    }

    pub(crate) fn newsrooms(&self) -> Vec<Newsroom> {
        let newsrooms = self.roster().newsroom_mailboxes();
        let open = |id| self.phones.card(id).is_ok();
        newsrooms
            .map(|(id, one)| Newsroom { id: id.0, name: one.name.clone(), open: open(id) })
            .collect()
    }

    pub(crate) fn threads(&self) -> Result<Vec<Thread>, SourceError> {
        let thread = |(id, record): (&ThreadId, &Record)| Thread {
            id: id.0 + 1,
            newsroom: self
                .roster()
                .newsroom(record.seed.mailbox)
                .map(|one| one.name.clone())
                .unwrap_or_default(),
            messages: record.messages.clone(),
        };
        Ok(self.unlocked.as_ref().ok_or(SourceError::Locked)?.history.iter().map(thread).collect())
    }

    pub(crate) fn check_room(&mut self, text: &str) -> Result<(), SourceError> {
        check_text(text).map_err(Refused::from)?;
        self.history()?;
        let fits = self.used() + 2 * text.len() + MESSAGE_COST <= USABLE;
        fits.then_some(()).ok_or(SourceError::Full)
    }

    /// Adds a conversation, unless the vault has it already.
    pub(crate) fn start(
        &mut self,
        seed: Seed,
        worked: Conversation,
    ) -> Result<ThreadId, SourceError> {
        if let Some((id, _)) = self.history()?.iter().find(|(_, held)| held.seed == seed) {
            return Ok(*id);
        }
        let id = self.phones.open_thread(ME, worked)?;
        self.history()?.insert(id, Record { seed, messages: Vec::new(), last_packet: None });
        Ok(id)
    }

    pub(crate) fn write(
        &mut self,
        id: ThreadId,
        text: String,
        io: &mut Io,
    ) -> Result<(), SourceError> {
        self.check_room(&text)?;
        self.phones.follow_up(ME, id, &text, io)?;
        self.record(id)?.messages.push(Message::new(text, Progress::Queued));
        Ok(())
    }

    pub(crate) fn delete(&mut self, thread: ThreadId) -> Result<(), SourceError> {
        self.history()?.remove(&thread).ok_or(Refused::UnknownThread)?;
        self.phones.mail(ME).remove(thread);
        Ok(())
    }

    pub(crate) fn check_now(&mut self) {
        self.phones.poll_now(ME);
    }

    pub(crate) fn trace(
        &mut self,
        thread: ThreadId,
    ) -> Result<mpsc::Receiver<Option<Trace>>, SourceError> {
        let nothing = SourceError::NoTrace("no packet of this conversation has been accepted yet");
        let sent = self.record(thread)?.last_packet.clone().ok_or(nothing)?;
        let (answer, result) = mpsc::channel();
        self.tracing.push((sent.clone(), answer));
        self.phones.trace(sent);
        Ok(result)
    }

    pub(crate) fn report(&self) -> Status {
        Status {
            network: self.network.name.clone(),
            ready: self.phones.ready(),
            unlocked: self.unlocked.is_some(),
            slots: self.slots,
            answered: self.answered,
            slot_ms: self.slot().as_millis() as u64,
            busy: self.unlocked.is_some() && self.phones.is_busy(ME),
            problem: self.problem.clone(),
        }
    }

    fn slot(&self) -> Duration {
        self.roster().params.rounds(self.roster().params.slot_rounds)
    }

    fn take_events(&mut self, io: &mut Io) {
        // With no network there are no slots, and what was queued should still reach the disk.
        let mut due = io.now.steady - self.written > 2 * self.slot();
        for event in self.phones.events().collect::<Vec<_>>() {
            match event {
                Event::Directory(roster) => {
                    self.rosters.retain(|held| held.epoch + 3 > roster.epoch);
                    self.rosters.push_back(roster);
                }
                Event::Offered(slot) => {
                    self.carrying.retain(|old, _| old.round + 64 > slot.round);
                    self.slots += 1;
                    due = true;
                }
                Event::Carries(slot, message) => drop(self.carrying.insert(slot, message)),
                Event::Confirmed { .. } => self.answered += 1,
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
        if due {
            // `problem` tells the source. Packets go on leaving, as they would with nothing to say.
            self.save(io).ok();
        }
    }

    /// Enters an event in the history, if that is open and holds what the event is about.
    fn note(&mut self, event: Event) -> Option<()> {
        let history = &mut self.unlocked.as_mut()?.history;
        match event {
            Event::Message { id, state } => history::find(history, id)?.reach(state),
            Event::Reply { thread, text, .. } => {
                history.get_mut(&thread)?.messages.push(Message::new(text, Progress::Received));
            }
            Event::Accepted { id, sent, .. } => {
                history.get_mut(&self.carrying.get(&id.slot)?.thread)?.last_packet = Some(sent);
            }
            Event::Ended { id, sent, ending, .. } => {
                let message = history::find(history, *self.carrying.get(&id.slot)?)?;
                let roster = self.rosters.iter().find(|held| held.epoch == sent.batch.epoch)?;
                if matches!(message.state, Progress::Queued | Progress::Accepted) {
                    message.hindrance = Some(trace::hindrance(&self.network, roster, &ending)?);
                }
            }
            _ => {}
        }
        Some(())
    }
}

impl Machine for Handset {
    fn handle(&mut self, input: Input, io: &mut Io) {
        self.phones.handle(input, io);
        self.take_events(io);
    }

    fn poll(&mut self, io: &mut Io) -> Duration {
        let wait = self.phones.poll(io);
        self.take_events(io);
        wait
    }

    fn status(&self) -> serde_json::Value {
        self.phones.status()
    }
}

#[cfg(test)]
mod tests;
