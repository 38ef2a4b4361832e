//! A conversation with one source, as it is stored and as it is shown.

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_message::{MessageId, ThreadId, ThreadKey};
use serde::Serialize;

use crate::pseudonym::Pseudonym;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Thread {
    pub(crate) id: ThreadId,
    pub(crate) key: ThreadKey,
    pub(crate) name: Pseudonym,
    /// Rises with each tip that the desk takes, and so orders threads without a time.
    pub(crate) order: u64,
    pub(crate) starred: bool,
    pub(crate) muted: bool,
    /// Exempt from retention and from deletion.
    pub(crate) held: bool,
    /// Its first contact came without the work that the card asks for.
    pub(crate) junk: bool,
    pub(crate) assignee: Option<String>,
    pub(crate) notes: String,
    /// Never empty.
    pub(crate) messages: Vec<Message>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Message {
    pub(crate) id: MessageId,
    pub(crate) day: Day,
    pub(crate) from: Author,
    pub(crate) state: State,
    pub(crate) text: String,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) enum Author {
    /// With the tip's number on its phone.
    Source(u32),
    Staff(String),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, BorshSerialize, BorshDeserialize)]
#[serde(rename_all = "lowercase")]
pub enum State {
    Unread,
    /// A tip that an earlier copy of this desk had already shown.
    Recovered,
    Read,
    /// A reply that is not yet at the mailbox.
    Queued,
    /// On two replicas, waiting for the source.
    Stored,
    /// The source has written since receiving it.
    Seen,
}

/// Days since 1970 in UTC: the only time that a desk stores, since a finer one could be matched
/// against a record of who was online.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct Day(pub u32);

#[derive(Clone, Serialize)]
pub struct ThreadView {
    pub id: ThreadId,
    pub name: String,
    pub starred: bool,
    pub muted: bool,
    pub held: bool,
    pub junk: bool,
    pub assignee: Option<String>,
    pub notes: String,
    /// When retention deletes it, unless it is held.
    pub deleted_on: Option<Day>,
    pub messages: Vec<MessageView>,
}

#[derive(Clone, Serialize)]
pub struct MessageView {
    pub id: MessageId,
    pub day: Day,
    /// `source` or `newsroom`.
    pub from: &'static str,
    /// The member who wrote a reply.
    pub by: Option<String>,
    pub state: State,
    pub text: String,
}

impl Thread {
    /// Whether a journalist has taken it up, so that its follow-ups come before first contacts.
    pub(crate) fn is_live(&self) -> bool {
        self.starred
            || self.held
            || self.assignee.is_some()
            || self.messages.iter().any(|one| !one.is_tip())
    }

    pub(crate) fn unread(&self) -> usize {
        self.messages.iter().filter(|one| one.state == State::Unread).count()
    }

    pub(crate) fn last(&self) -> &Message {
        self.messages.last().expect("a thread begins with a tip")
    }

    pub(crate) fn last_day(&self) -> Day {
        self.messages.iter().map(|one| one.day).max().unwrap_or_default()
    }

    /// About what it takes on disk.
    pub(crate) fn size(&self) -> usize {
        100 + self.notes.len() + self.messages.iter().map(|one| 40 + one.text.len()).sum::<usize>()
    }

    /// Adds a tip, ahead of any unread ones that its phone wrote later.
    pub(crate) fn add_tip(&mut self, tip: Message, number: u32) {
        let later = |one: &&Message| {
            one.state != State::Read && matches!(one.from, Author::Source(other) if other > number)
        };
        let place = self.messages.len() - self.messages.iter().rev().take_while(later).count();
        self.messages.insert(place, tip);
    }

    pub(crate) fn view(&self, retention_days: u32) -> ThreadView {
        let message = |one: &Message| MessageView {
            id: one.id,
            day: one.day,
            from: if one.is_tip() { "source" } else { "newsroom" },
            by: if let Author::Staff(name) = &one.from { Some(name.clone()) } else { None },
            state: one.state,
            text: one.text.clone(),
        };
        ThreadView {
            id: self.id,
            name: self.name.to_string(),
            starred: self.starred,
            muted: self.muted,
            held: self.held,
            junk: self.junk,
            assignee: self.assignee.clone(),
            notes: self.notes.clone(),
            deleted_on: self.deleted_on(retention_days),
            messages: self.messages.iter().map(message).collect(),
        }
    }

    pub(crate) fn deleted_on(&self, retention_days: u32) -> Option<Day> {
        (!self.held).then(|| Day(self.last_day().0.saturating_add(retention_days + 1)))
    }
}

impl Message {
    pub(crate) fn is_tip(&self) -> bool {
        matches!(self.from, Author::Source(_))
    }
}

impl Day {
    pub(crate) fn of(ms_since_1970: u64) -> Self {
        Self(u32::try_from(ms_since_1970 / 86_400_000).unwrap_or(u32::MAX))
    }

    pub(crate) fn format(self, pattern: &str) -> String {
        let midnight = jiff::Timestamp::from_second(i64::from(self.0) * 86_400);
        midnight.unwrap_or(jiff::Timestamp::MAX).strftime(pattern).to_string()
    }
}

impl std::fmt::Display for Day {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&self.format("%Y-%m-%d"))
    }
}

impl Serialize for Day {
    fn serialize<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.collect_str(self)
    }
}
