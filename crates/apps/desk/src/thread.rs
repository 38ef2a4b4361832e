//! A conversation with one source, as it is stored and as it is shown.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_message::{Body, MessageId, ThreadId, ThreadKey, Tip};
use serde::Serialize;

use crate::Member;
use crate::access::Audience;
use crate::copies::Print;
use crate::crossing::Crossings;
use crate::draft::Draft;
use crate::evidence::PictureView;
use crate::pseudonym::Pseudonym;
use crate::search::Folded;

/// For how long a deletion can be undone.
pub const GRACE_DAYS: u32 = 7;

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
    // A page stores these after all of its threads, where version 1 has nothing.
    #[borsh(skip)]
    pub(crate) deleted: bool,
    #[borsh(skip)]
    pub(crate) grace: Grace,
    #[borsh(skip)]
    pub(crate) notes_by: Option<String>,
    #[borsh(skip)]
    pub(crate) drafts: Vec<Draft>,
    /// The lines of the notes that their last writer kept from others, each with its author if known.
    #[borsh(skip)]
    pub(crate) quoted: BTreeMap<String, Option<String>>,
    /// Numbers the messages that came while its source had other threads, in one count for them all.
    #[borsh(skip)]
    pub(crate) turns: BTreeMap<MessageId, u64>,
    #[borsh(skip)]
    pub(crate) crossings: Crossings,
    /// Another part of its long thread has been answered.
    #[borsh(skip)]
    pub(crate) is_answered_elsewhere: bool,
    /// A reply was written after its last tip came, though it may stand above that.
    #[borsh(skip)]
    pub(crate) replied_last: bool,
    /// What staff call it.
    #[borsh(skip)]
    pub(crate) title: Option<String>,
    /// In alphabetical order.
    #[borsh(skip)]
    pub(crate) labels: Vec<String>,
    #[borsh(skip)]
    pub(crate) audience: Audience,
    /// The reporter or team that its source chose.
    #[borsh(skip)]
    pub(crate) written_to: Option<String>,
    #[borsh(skip)]
    pub(crate) folded: Folded,
    #[borsh(skip)]
    pub(crate) print: Print,
}

/// Time in which to undo what would get a thread erased: a deletion, the lifting of a hold, a shorter
/// limit or a restore.
#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Grace {
    #[default]
    None,
    /// It starts once the network has told the day, so that a wrong clock here can't shorten it.
    Granted,
    /// To the end of this day.
    Until(Day),
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Message {
    pub(crate) id: MessageId,
    pub(crate) day: Day,
    pub(crate) from: Author,
    pub(crate) state: State,
    pub(crate) text: Body,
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
    /// A tip that was fetched before, by a desk that was then lost or stopped before it had stored
    /// it. Nobody may have opened it there, so it counts as unread.
    Recovered,
    Read,
    /// A reply that is not yet at the mailbox.
    Queued,
    /// On two replicas, waiting for the source.
    Stored,
    /// The source has written since receiving it.
    Seen,
    /// The mailbox has dropped it, and no tip has said that it arrived.
    Expired,
    /// Another copy of the desk has erased it, and no tip has said that it arrived.
    Withdrawn,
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
    /// Its pseudonym.
    pub name: String,
    /// What staff call it.
    pub title: Option<String>,
    pub labels: Vec<String>,
    /// The only members who see it, if it is restricted.
    pub restricted_to: Option<Vec<String>>,
    /// The reporter or team that its source chose.
    pub written_to: Option<String>,
    pub starred: bool,
    pub muted: bool,
    pub held: bool,
    pub junk: bool,
    pub assignee: Option<String>,
    pub notes: String,
    pub notes_by: Option<String>,
    /// It is in the folder of deleted threads.
    pub deleted: bool,
    /// When it is erased, unless it is held.
    pub deleted_on: Option<Day>,
    /// [`Day::ZONE`].
    pub zone: &'static str,
    /// Its source sees the same, and gives it with files that come another way.
    pub hand_over_code: String,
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
    /// A tip whose source had not received the reply above it.
    pub crossed: bool,
    pub text: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub picture: Option<PictureView>,
}

impl Thread {
    /// Whether a journalist has taken it up, so that its follow-ups come before first contacts.
    pub(crate) fn is_live(&self) -> bool {
        self.starred || self.held || self.assignee.is_some() || self.is_answered()
    }

    pub(crate) fn is_answered(&self) -> bool {
        self.is_answered_elsewhere || self.messages.iter().any(|one| !one.is_tip())
    }

    /// Whether anyone has put work into it.
    pub(crate) fn is_tended(&self) -> bool {
        self.is_live()
            || !self.notes.is_empty()
            || !self.drafts.is_empty()
            || self.title.is_some()
            || !self.labels.is_empty()
            || self.audience.is_restricted() && self.written_to.is_none()
    }

    pub(crate) fn unread(&self) -> usize {
        self.messages.iter().filter(|one| one.is_unread()).count()
    }

    pub(crate) fn has_queued(&self) -> bool {
        self.messages.iter().any(|one| one.state == State::Queued)
    }

    pub(crate) fn has(&self, message: MessageId) -> bool {
        self.messages.iter().any(|one| one.id == message)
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

    /// Adds a tip, ahead of any that its phone wrote later. It was `written` on that day or after.
    pub(crate) fn add_tip(&mut self, tip: Message, number: u32, written: Day) {
        self.messages.insert(place_of(number, written, &self.messages), tip);
    }

    pub(crate) fn write_notes(&mut self, by: &str, notes: &str) {
        if self.notes != notes {
            let mut quoted = self.notes_not_by(by);
            quoted.retain(|line, _| has_words(notes, line));
            (self.notes, self.notes_by, self.quoted) =
                (notes.to_owned(), Some(by.to_owned()), quoted);
        }
    }

    /// The lines of the notes that someone else wrote, or may have.
    pub(crate) fn notes_not_by(&self, me: &str) -> BTreeMap<String, Option<String>> {
        let lines = self.notes.lines().map(str::trim).filter(|line| !line.is_empty());
        let mut all: BTreeMap<_, _> =
            lines.map(|line| (line.to_owned(), self.notes_by.clone())).collect();
        all.extend(self.quoted.clone());
        all.retain(|_, author| author.as_deref() != Some(me));
        all
    }

    /// Each message with its turn, lowered to that of any that stands after it. One that came while
    /// the thread was its source's only one has 0, since it is older than every other thread.
    pub(crate) fn in_turn(&self) -> Vec<(u64, &Message)> {
        let turns = self.messages.iter().rev().scan(u64::MAX, |next, one| {
            *next = self.turns.get(&one.id).map_or(0, |turn| *turn.min(next));
            Some((*next, one))
        });
        Vec::from_iter(turns).into_iter().rev().collect()
    }

    /// Takes in an older thread of the same source.
    pub(crate) fn absorb(&mut self, mut older: Self) {
        older.messages.retain(|old| !self.has(old.id));
        // Either may have come back first, and taken messages from both sides of the other's.
        let is_before = |(ours, own): (u64, &Message), (theirs, old): (u64, &Message)| {
            match (&own.from, &old.from) {
                (Author::Source(a), Author::Source(b))
                    if own.day == old.day && is_one_run(*a, *b) =>
                {
                    a < b
                }
                _ if ours != theirs => ours < theirs,
                // An earlier release noted no turns.
                (Author::Source(_), Author::Source(_)) => own.day < old.day,
                _ => old.is_tip(),
            }
        };
        let (mut own, mut joined) = (self.in_turn().into_iter().peekable(), Vec::new());
        for old in older.in_turn() {
            joined.extend(std::iter::from_fn(|| own.next_if(|own| is_before(*own, old))));
            joined.push(old);
        }
        self.messages = joined.into_iter().chain(own).map(|(_, one)| one.clone()).collect();
        self.turns.append(&mut older.turns);
        self.crossings.absorb(older.crossings, &self.messages);
        if older.order > self.order {
            (self.order, self.replied_last) = (older.order, older.replied_last);
        }
        self.is_answered_elsewhere |= older.is_answered_elsewhere;
        let lines = |notes: &str| format!("\n{}\n", notes.trim());
        if !older.notes.is_empty() && !lines(&self.notes).contains(&lines(&older.notes)) {
            self.notes = format!("{}\n\n{}", older.notes, self.notes).trim_end().to_owned();
            (self.notes_by, self.quoted) = Default::default();
        }
        self.drafts.extend(older.drafts);
        self.assignee = self.assignee.take().or(older.assignee);
        self.title = self.title.take().or(older.title);
        crate::details::add_labels(&mut self.labels, older.labels);
        self.starred |= older.starred;
        self.muted |= older.muted;
        self.held |= older.held;
        self.junk &= older.junk;
    }

    pub(crate) fn picture_of(&self, message: &Message) -> Option<PictureView> {
        let sent = message.text.picture()?;
        Some(PictureView::new(&self.name.to_string(), message.id, sent))
    }

    pub(crate) fn view(&self, deleted_on: Option<Day>, staff: &[Member]) -> ThreadView {
        let message = |one: &Message| MessageView {
            id: one.id,
            day: one.day,
            from: if one.is_tip() { "source" } else { "newsroom" },
            by: one.by().map(str::to_owned),
            state: one.state,
            crossed: self.is_crossed(one.id),
            text: one.text.to_string(),
            picture: self.picture_of(one),
        };
        ThreadView {
            id: self.id,
            name: self.name.to_string(),
            title: self.title.clone(),
            labels: self.labels.clone(),
            restricted_to: self.audience.among(staff),
            written_to: self.written_to.clone(),
            starred: self.starred,
            muted: self.muted,
            held: self.held,
            junk: self.junk,
            assignee: self.assignee.clone(),
            notes: self.notes.clone(),
            notes_by: self.notes_by.clone(),
            deleted: self.deleted,
            deleted_on,
            zone: Day::ZONE,
            hand_over_code: self.key.hand_over_code(),
            messages: self.messages.iter().map(message).collect(),
        }
    }

    /// The day on which it is past the limit on its age.
    pub(crate) fn lapses(&self, retention_days: u32) -> Day {
        Day(self.last_day().0.saturating_add(retention_days).saturating_add(1))
    }

    /// The first day after its grace. The day on which that began counts for nothing, since only
    /// a minute of it may have been left.
    fn grace_ends(&self, today: Day) -> Day {
        match self.grace.dated(today) {
            Grace::Until(last) => Day(last.0.saturating_add(1)),
            Grace::None | Grace::Granted => Day(0),
        }
    }

    /// The day on which it would be erased if it were its source's only thread.
    pub(crate) fn erased_on(&self, retention_days: u32, today: Day) -> Option<Day> {
        let grace = self.grace_ends(today);
        (!self.held)
            .then(|| if self.deleted { grace } else { grace.max(self.lapses(retention_days)) })
    }
}

/// A restored phone counts in a run of its own. A number that comes twice is from a phone that was
/// put back to a copy, and says nothing of the order. Nor does one that came before the tip can have
/// been `written`.
fn place_of(number: u32, written: Day, messages: &[Message]) -> usize {
    let number_of =
        |one: &Message| if let Author::Source(held) = one.from { Some(held) } else { None };
    let is_new = messages.iter().all(|one| number_of(one) != Some(number));
    let follows = |other: u32| other > number && is_one_run(other, number);
    let is_later = |(_, one): &(usize, &Message)| {
        is_new && one.day >= written && number_of(one).is_some_and(follows)
    };
    let tips = messages.iter().enumerate().filter(|(_, one)| one.is_tip());
    tips.rev().take_while(is_later).last().map_or(messages.len(), |(place, _)| place)
}

/// Whether a text is in another, and no word or number at either end of it runs on there.
pub(crate) fn has_words(whole: &str, part: &str) -> bool {
    fn runs_on(last: Option<char>, mut beyond: impl Iterator<Item = char>) -> bool {
        match (last, beyond.next(), beyond.next()) {
            (Some(last), Some('.' | ','), Some(next)) => last.is_numeric() && next.is_numeric(),
            (Some(last), Some(next), _) => last.is_alphanumeric() && next.is_alphanumeric(),
            _ => false,
        }
    }
    whole.match_indices(part).any(|(at, _)| {
        !runs_on(part.chars().next(), whole[..at].chars().rev())
            && !runs_on(part.chars().next_back(), whole[at + part.len()..].chars())
    })
}

/// Whether one phone numbered both tips.
fn is_one_run(one: u32, other: u32) -> bool {
    (one ^ other) >> Tip::COUNT_BITS == 0
}

impl Grace {
    /// One that has yet to start does so `today`.
    pub(crate) fn dated(self, today: Day) -> Self {
        match self {
            Self::Granted => Self::Until(Day(today.0.saturating_add(GRACE_DAYS))),
            dated => dated,
        }
    }
}

impl Message {
    pub(crate) fn is_tip(&self) -> bool {
        matches!(self.from, Author::Source(_))
    }

    /// The member who wrote a reply.
    pub(crate) fn by(&self) -> Option<&str> {
        if let Author::Staff(name) = &self.from { Some(name) } else { None }
    }

    pub(crate) fn is_unread(&self) -> bool {
        matches!(self.state, State::Unread | State::Recovered)
    }
}

impl Day {
    pub const ZONE: &str = "UTC";

    /// Such as "4 Mar 2031 UTC".
    pub fn in_words(self) -> String {
        format!("{} {}", self.format("%-d %b %Y"), Self::ZONE)
    }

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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_late_tip_goes_ahead_only_of_those_that_its_own_phone_wrote_after_it() {
        let place = |held: &[u32], number| {
            let tip = |number: &u32| Message {
                id: MessageId::default(),
                day: Day(0),
                from: Author::Source(*number),
                state: State::Unread,
                text: Body::default(),
            };
            place_of(number, Day(0), &Vec::from_iter(held.iter().map(tip)))
        };
        let [second_phone, third_phone] = [9, 4].map(|run| run << Tip::COUNT_BITS);
        assert_eq!(place(&[0, 2, 3], 1), 1);
        assert_eq!(place(&[0, second_phone + 1], second_phone), 1);
        assert_eq!(place(&[0, 1, 2], 1), 3, "a phone that was put back");
        assert_eq!(place(&[0, second_phone], third_phone), 2, "a restored phone");
    }
}
