//! What a source has written and received: the half of the vault that people read.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_client::{MessageId, State, ThreadId};
use lanternwire_message::{Body, Order};
use lanternwire_protocol::packet::Sent;
use lanternwire_protocol::{Receipt, Signed};
use zeroize::Zeroize;

use crate::phrase::Seed;
use crate::{Draft, Leaving};

const CLEARED: &str = "You have cleared its text.";
const LATE: &str = "It was delayed, and came after a reply that the newsroom wrote later.";

pub type History = BTreeMap<ThreadId, Record>;

/// Only for the conversations that have had a reply.
pub type Orders = BTreeMap<ThreadId, Order>;

/// For each reply that crossed a message of the source's, how many of those its writer had seen.
pub type Crossings = BTreeMap<ThreadId, BTreeMap<u32, u32>>;

/// The entry's, for each conversation's last packet.
pub type Receipts = BTreeMap<ThreadId, Signed<Receipt>>;

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Record {
    pub seed: Seed,
    /// As they arrived.
    pub messages: Vec<Message>,
    /// The last packet of the source's that an entry accepted, for a trace.
    pub last_packet: Option<Arc<Sent>>,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Notes {
    pub drafts: Vec<Draft>,
    /// How many of each conversation's replies have been shown, in the order of arrival.
    pub seen: BTreeMap<ThreadId, u32>,
}

impl Notes {
    pub fn seen(&self, thread: ThreadId) -> usize {
        self.seen.get(&thread).map_or(0, |seen| *seen as usize)
    }
}

/// One conversation.
#[derive(Clone, Debug, serde::Serialize)]
#[cfg_attr(feature = "bindings", derive(uniffi::Record))]
pub struct Thread {
    /// From 1.
    pub id: u32,
    pub newsroom: String,
    /// The reporter or team that it was written to. A restored phone doesn't know.
    pub recipient: Option<String>,
    /// Replies stand in the order in which they were written, each after the last message that its
    /// writer had seen.
    pub messages: Vec<Message>,
    /// For each reply in `messages`, its number from 1 in the order of arrival, counting cleared ones.
    pub arrivals: Vec<u32>,
    /// Replies that have come since `mark_seen`: those with the highest `arrivals`.
    pub unseen: u32,
    /// Replies that came before those in `messages`, and have been cleared.
    pub cleared_replies: u32,
    /// True if this phone's last batch could not reach the newsroom's mailbox, and false if that
    /// answered its last packet. Otherwise the phone doesn't know.
    pub mailbox_down: Option<bool>,
    /// The newsroom takes no more messages. Its replies can be fetched for 30 days more.
    pub closed: bool,
    /// A message of it is on its way, or a look for its replies is not over.
    pub busy: bool,
    /// Since the last unlock or `check_now`, the mailbox has said that no more replies wait. A look
    /// that lost packets can end without that.
    pub looked: bool,
    /// The phone has looked for this newsroom's replies so often that it has stopped doing so by
    /// itself. `check_now` still looks, so warn the source first that each look hides them a little less.
    pub rationed: bool,
    /// The packets that long replies would take to fetch, or 0. They wait for `fetch_long_reply`.
    pub long_reply: u32,
    /// The newsroom's desk must be open once to learn of this phone, as after a restore.
    pub awaits_desk: bool,
}

impl Thread {
    pub fn replies(&self) -> u32 {
        self.messages.iter().filter(|one| one.state == Progress::Received).count() as u32
    }

    /// The number up to which all replies have been shown, once the first `replies` in `messages` have.
    pub(crate) fn seen_through(&self, replies: u32) -> u32 {
        let first_unshown = self.arrivals.iter().skip(replies as usize).min();
        first_unshown.map_or(self.cleared_replies + self.replies(), |number| number - 1)
    }

    /// The source's messages that the newsroom doesn't have whole yet.
    pub fn leaving(&self) -> usize {
        self.messages.iter().filter(|one| one.is_leaving()).count()
    }
}

#[derive(Clone, serde::Serialize)]
#[cfg_attr(feature = "bindings", derive(uniffi::Record))]
pub struct Message {
    pub text: String,
    pub state: Progress,
    /// What stopped the last packet that failed, until the message is stored. After that, why it
    /// failed or has no text. For a reply, that it came after a later one.
    pub hindrance: Option<String>,
    /// The picture itself is kept only to be sent again, and only until a journalist has read it.
    pub has_picture: bool,
    /// Only while it is in the outbox.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub leaving: Option<Leaving>,
}

impl BorshSerialize for Message {
    fn serialize<W: std::io::Write>(&self, to: &mut W) -> std::io::Result<()> {
        match self.has_picture {
            true => Body::with_lost_picture(self.text.clone()).serialize(to)?,
            false => self.text.serialize(to)?,
        }
        (self.state, &self.hindrance).serialize(to)
    }
}

impl BorshDeserialize for Message {
    fn deserialize_reader<R: std::io::Read>(from: &mut R) -> std::io::Result<Self> {
        let (body, state, hindrance): (Body, _, _) = BorshDeserialize::deserialize_reader(from)?;
        Ok(Self { hindrance, ..Self::new(body, state) })
    }
}

/// How far a message has come. See [`State`] for what each step rests on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, BorshSerialize, BorshDeserialize)]
#[serde(rename_all = "snake_case")]
#[cfg_attr(feature = "bindings", derive(uniffi::Enum))]
pub enum Progress {
    Queued,
    Accepted,
    Stored,
    Read,
    Failed,
    /// It is the newsroom's reply.
    Received,
    Expired,
    InDoubt,
}

impl Progress {
    pub fn label(self) -> &'static str {
        match self {
            Self::Queued => "queued",
            Self::Accepted => "accepted",
            Self::Stored => "stored at the newsroom",
            Self::Read => "read",
            Self::Failed => "failed",
            Self::Expired => "expired, no receipt",
            Self::InDoubt => "in doubt",
            Self::Received => "reply",
        }
    }
}

impl From<State> for Progress {
    fn from(state: State) -> Self {
        match state {
            State::Queued => Self::Queued,
            State::Accepted => Self::Accepted,
            State::Stored => Self::Stored,
            State::Read => Self::Read,
            State::Failed => Self::Failed,
            State::Expired => Self::Expired,
            State::InDoubt => Self::InDoubt,
        }
    }
}

impl Message {
    pub(crate) fn new(body: impl Into<Body>, state: Progress) -> Self {
        let body = body.into();
        Self {
            text: body.to_string(),
            state,
            hindrance: None,
            leaving: None,
            has_picture: body.picture().is_some(),
        }
    }

    pub(crate) fn is_own(&self) -> bool {
        self.state != Progress::Received
    }

    pub(crate) fn is_leaving(&self) -> bool {
        matches!(self.state, Progress::Queued | Progress::Accepted)
    }

    /// Whether its source may have to send it again.
    pub(crate) fn has_miscarried(&self) -> bool {
        matches!(self.state, Progress::Failed | Progress::Expired | Progress::InDoubt)
    }

    /// A cleared message keeps its place, since messages are found by their numbers.
    pub(crate) fn is_cleared(&self) -> bool {
        self.text.is_empty() && !self.has_picture
    }

    pub(crate) fn reach(&mut self, state: State) {
        self.state = state.into();
        if matches!(state, State::Stored | State::Read) {
            self.hindrance = None;
        }
    }
}

impl Record {
    /// The source's own messages, in the order of their numbers.
    pub fn written(&mut self) -> impl Iterator<Item = &mut Message> {
        self.messages.iter_mut().filter(|message| message.is_own())
    }

    pub fn replies(&self) -> impl Iterator<Item = &Message> {
        self.messages.iter().filter(|message| message.state == Progress::Received)
    }

    pub fn cleared_replies(&self) -> u32 {
        self.replies().filter(|one| one.is_cleared()).count() as u32
    }

    /// Erases what a journalist has read, and the first `seen` replies. An unread text is kept,
    /// since only that can be sealed for another desk.
    pub fn clear(&mut self, seen: usize) {
        let (replies, own): (Vec<_>, Vec<_>) =
            self.messages.iter_mut().partition(|message| message.state == Progress::Received);
        let read = own.into_iter().filter(|one| one.state == Progress::Read);
        for one in read.chain(replies.into_iter().take(seen)) {
            one.text.zeroize();
            one.has_picture = false;
        }
    }
}

/// The messages as they were written, and the replies' numbers. A cleared one is left out, unless
/// it has miscarried since.
pub fn arrange(
    arrived: Vec<Message>,
    order: &Order,
    crossed: &BTreeMap<u32, u32>,
) -> (Vec<Message>, Vec<u32>) {
    let (mut numbers, is_shown) = (1.., |one: &Message| !one.is_cleared() || one.has_miscarried());
    let numbered = arrived.into_iter().map(|mut one| {
        let number = if one.is_own() { None } else { numbers.next() };
        if number.is_some_and(|number| order.is_late(number)) {
            one.hindrance = Some(LATE.to_owned());
        } else if one.is_cleared() {
            let why = one.hindrance.iter().map(String::as_str).chain([CLEARED]);
            one.hindrance = Some(Vec::from_iter(why).join(" "));
        }
        (number, one)
    });
    let (numbers, messages): (Vec<_>, _) =
        order.arrange(numbered, crossed).into_iter().filter(|(_, one)| is_shown(one)).unzip();
    (messages, numbers.into_iter().flatten().collect())
}

pub fn find(history: &mut History, id: MessageId) -> Option<&mut Message> {
    history.get_mut(&id.thread)?.written().nth(id.number as usize)
}

impl Drop for Record {
    fn drop(&mut self) {
        self.messages.iter_mut().for_each(|message| message.text.zeroize());
    }
}

/// Leaves the text out.
impl std::fmt::Debug for Message {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Message({})", self.state.label())
    }
}
