//! A tip that the desk sends itself through the whole network, as a phone would. If it arrives,
//! an empty inbox means a quiet day and not an outage.

use lanternwire_client::{Config, Event, PhoneId, Phones};
use lanternwire_inbox::DeskKeys;
use lanternwire_machine::{Duration, Input, Io, Machine};
use lanternwire_message::{Conversation, ThreadId};
use lanternwire_protocol::{MailboxId, Network, NodeId, Params, Roster, Round, Schedule};
use serde::Serialize;

/// The hashes of work done in one step, so that the desk stays responsive.
const WORK_STEP: u64 = 100_000;

/// A canary that hasn't arrived within this many slots is missing.
const PATIENCE_SLOTS: u64 = 10;

/// If the phone's cover has had no answer for this many slots, the last canary no longer counts.
const SILENT_SLOTS: u64 = 4;

const PHONE: PhoneId = PhoneId(0);

pub(crate) struct Canary {
    params: Params,
    root: NodeId,
    conversation: Conversation,
    /// Its conversation's names, whether or not the newsroom is a successor.
    pub(crate) threads: [ThreadId; 2],
    /// Only a desk that stays open flies one.
    phone: Option<Phones>,
    /// The round from which one has been awaited, and that in which the last was sent, which is
    /// also its text.
    awaited: Option<Round>,
    flying: Option<Round>,
    arrived: Option<Round>,
    /// When any packet of its phone's was last answered.
    answered: Option<Round>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(tag = "state", rename_all = "snake_case")]
pub enum CanaryReport {
    /// It flies while `lanternwire desk serve` runs.
    Off,
    /// The mailbox is out of reach, so the last one says nothing of the present.
    Grounded,
    OnItsWay,
    Arrived {
        minutes_ago: u64,
    },
    Missing {
        minutes: u64,
    },
}

impl Canary {
    pub(crate) fn new(params: Params, keys: &DeskKeys, mailbox: MailboxId) -> Self {
        let conversation = Conversation::new(keys.canary(), mailbox, 0);
        let (phone, awaited, flying, arrived, answered) = Default::default();
        let threads = [None, Some(keys.root())].map(|successor| conversation.thread_at(successor));
        Self {
            params,
            root: keys.root(),
            conversation,
            threads,
            phone,
            awaited,
            flying,
            arrived,
            answered,
        }
    }

    pub(crate) fn start(
        &mut self,
        network: Network,
        io: &mut Io,
    ) -> Result<(), lanternwire_store::Error> {
        let open = |io: &mut Io| Phones::open(Config::new(network.clone()), io);
        self.phone = Some(lanternwire_store::open_cache(io, open)?);
        Ok(())
    }

    pub(crate) fn is_flown(&self) -> bool {
        self.phone.is_some()
    }

    /// Returns whether the tip is a canary, which is not to be stored.
    pub(crate) fn catch(&mut self, thread: ThreadId, text: &str, now: Option<Round>) -> bool {
        let ours = self.threads.contains(&thread);
        if ours && self.flying.is_some_and(|sent| sent.to_string() == text) {
            (self.awaited, self.flying, self.arrived) = (None, None, now);
        }
        ours
    }

    /// The newest directory.
    pub(crate) fn roster(&self) -> Option<&Roster> {
        self.phone.as_ref()?.roster()
    }

    /// Only the desks of one root key know its test tips from a source's.
    fn would_reach_another(&self) -> bool {
        let listed = self.roster().and_then(|roster| roster.newsroom(self.conversation.mailbox()));
        listed.is_some_and(|newsroom| newsroom.root != self.root)
    }

    pub(crate) fn handle(&mut self, input: Input, io: &mut Io) {
        if let Some(phone) = &mut self.phone {
            phone.handle(input, io);
        }
    }

    /// Sends one each epoch's worth of rounds, and another whenever one is missing or cover goes unanswered.
    pub(crate) fn poll(&mut self, now: Option<Round>, io: &mut Io) -> Duration {
        self.params = self.roster().map_or(self.params, Roster::settings);
        let (patience, is_anothers) = (self.patience(), self.would_reach_another());
        let Some(phone) = &mut self.phone else { return Duration::MAX };
        if is_anothers {
            phone.forget(PHONE, io);
            (self.awaited, self.flying, self.arrived) = (None, None, None);
            let wait = phone.poll(io);
            phone.events().for_each(drop);
            return wait;
        }
        let wait = phone.poll(io);
        if phone.events().filter(|event| matches!(event, Event::Confirmed { .. })).count() > 0 {
            self.answered = now;
        }
        let silence = SILENT_SLOTS * self.params.slot_rounds + Schedule::DELIVERY_ROUNDS;
        if let Some(last) = self.arrived.map(|at| self.answered.map_or(at, |then| then.max(at)))
            && now > Some(last + silence)
        {
            (self.arrived, self.awaited) = (None, self.awaited.or(Some(last)));
        }
        let Some(now) =
            now.filter(|now| self.arrived.is_none_or(|at| *now >= at + self.params.epoch_rounds))
        else {
            return wait;
        };
        self.awaited.get_or_insert(now);
        let due = self.flying.is_none_or(|sent| now > sent + patience);
        let Some(card) = phone.card(self.conversation.mailbox()).ok().filter(|_| due) else {
            return wait;
        };
        phone.roster().into_iter().for_each(|roster| self.conversation.address(roster));
        if !self.conversation.work(card, WORK_STEP) {
            return Duration::ZERO;
        }
        phone.forget(PHONE, io);
        let thread = phone.open_thread(PHONE, self.conversation.clone());
        self.flying = thread
            .and_then(|thread| phone.follow_up(PHONE, thread, now.to_string(), io))
            .ok()
            .map(|_| now);
        wait
    }

    pub(crate) fn report(&self, now: Option<Round>) -> CanaryReport {
        let now = now.unwrap_or_default();
        let minutes = |since: Round| self.params.rounds((now - since.0).0).as_secs() / 60;
        match (self.awaited.filter(|since| now > *since + self.patience()), self.arrived) {
            _ if self.phone.is_none() => CanaryReport::Off,
            _ if self.would_reach_another() => CanaryReport::Grounded,
            (Some(since), _) => CanaryReport::Missing { minutes: minutes(since) },
            (None, Some(at)) => CanaryReport::Arrived { minutes_ago: minutes(at) },
            (None, None) => CanaryReport::OnItsWay,
        }
    }

    fn patience(&self) -> u64 {
        PATIENCE_SLOTS * self.params.slot_rounds + 2 * Schedule::DELIVERY_ROUNDS
    }
}

impl std::fmt::Display for CanaryReport {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Off => f.write_str("Test tips are sent only while the desk is being served"),
            Self::Grounded => f.write_str("No test tip can arrive without the mailbox"),
            Self::OnItsWay => f.write_str("A test tip is on its way"),
            Self::Arrived { minutes_ago: 0 } => f.write_str("A test tip arrived just now"),
            Self::Arrived { minutes_ago } => write!(f, "A test tip arrived {minutes_ago} min ago"),
            Self::Missing { minutes } => {
                write!(f, "A test tip has been missing for {} min", minutes.max(&1))
            }
        }
    }
}
