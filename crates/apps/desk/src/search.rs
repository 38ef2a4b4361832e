//! Folders and search. Both scan the threads in memory, so there is no index to leak or to purge.

use std::cmp::Reverse;
use std::sync::OnceLock;

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_message::ThreadId;
use lanternwire_web::inert;
use serde::{Deserialize, Serialize};

use crate::thread::{Day, Thread};
use crate::words::{self, Word, Words};
use crate::{Desk, Error, Grouping, Login, label_mark};

pub(crate) const MAX_ROWS: usize = 1000;
const PREVIEW: usize = 140;

#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    BorshSerialize,
    BorshDeserialize,
)]
#[serde(rename_all = "lowercase")]
pub enum Folder {
    /// All but the muted and the junk.
    #[default]
    Inbox,
    /// Threads that someone has answered, starred, held or assigned.
    Live,
    Unread,
    Starred,
    Mine,
    Held,
    Muted,
    Junk,
    /// All but the deleted.
    All,
    /// Waiting to be erased.
    Deleted,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Query {
    pub folder: Folder,
    /// Words that must all appear in a thread's messages, notes, names or labels, however they are spelt and punctuated.
    pub search: String,
    /// Only threads with the label that has this [mark](crate::label_mark).
    pub label: Option<u64>,
    pub grouping: Grouping,
    /// In rows.
    pub offset: usize,
    pub limit: usize,
}

#[derive(Serialize)]
pub struct Listing {
    pub total: usize,
    /// Fewer than `total`, if some threads are grouped.
    #[serde(skip)]
    pub rows: usize,
    pub threads: Vec<Row>,
    /// What a search of [`Folder::All`] finds in [`Folder::Deleted`]: how many, and the first of them.
    pub total_deleted: usize,
    pub deleted: Vec<Row>,
    /// [`Day::ZONE`].
    pub zone: &'static str,
    /// Pass it to [`Desk::plan_sweep`], which then spares what arrived after this listing.
    #[serde(skip)]
    pub as_of: u64,
}

#[derive(Clone, Serialize)]
pub struct Row {
    pub id: ThreadId,
    pub name: String,
    pub title: Option<String>,
    pub labels: Vec<String>,
    pub restricted: bool,
    pub written_to: Option<String>,
    pub day: Day,
    pub unread: usize,
    pub messages: usize,
    /// How many identical threads it stands for, itself included, and what they share.
    #[serde(skip)]
    pub copies: usize,
    #[serde(skip)]
    pub print: Option<u64>,
    /// The source has written again in a live thread, and it is unread.
    pub follow_up: bool,
    /// Someone has replied since the last tip came.
    pub replied: bool,
    /// A reply is not yet at the mailbox.
    pub queued: bool,
    pub starred: bool,
    pub held: bool,
    pub muted: bool,
    pub noted: bool,
    /// Whoever asks has a draft in it.
    pub drafted: bool,
    pub assignee: Option<String>,
    /// The start of the last unread tip or else the last message, or the part that a search found. It is safe to print.
    pub preview: String,
}

/// For each of [`Folder::ALL`], its threads and how many of them are unread.
pub type Counts = [(usize, usize); Folder::ALL.len()];

/// Those of a thread's words that need more than a change of case, folded. It is made by the first
/// search, since folding is far slower than scanning.
pub(crate) type Folded = OnceLock<String>;

impl Folder {
    pub const ALL: [Self; 10] = [
        Self::Inbox,
        Self::Live,
        Self::Unread,
        Self::Starred,
        Self::Mine,
        Self::Held,
        Self::Muted,
        Self::Junk,
        Self::All,
        Self::Deleted,
    ];

    pub fn name(self) -> String {
        format!("{self:?}").to_lowercase()
    }

    pub(crate) fn holds(self, thread: &Thread, me: &str) -> bool {
        let wanted = !thread.muted && !thread.junk;
        match self {
            Self::Deleted => thread.deleted,
            _ if thread.deleted => false,
            Self::Inbox => wanted,
            Self::Live => wanted && thread.is_live(),
            Self::Unread => wanted && thread.unread() > 0,
            Self::Starred => thread.starred,
            Self::Mine => thread.assignee.as_deref() == Some(me),
            Self::Held => thread.held,
            Self::Muted => thread.muted,
            Self::Junk => thread.junk,
            Self::All => true,
        }
    }
}

impl std::str::FromStr for Folder {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        let found = Self::ALL.into_iter().find(|folder| folder.name().eq_ignore_ascii_case(name));
        found.ok_or_else(|| format!("the folders are {}", Self::ALL.map(Self::name).join(", ")))
    }
}

impl Desk {
    /// Unread follow-ups in live threads come first, and then the newest.
    pub fn list(&self, login: &Login, query: &Query) -> Result<Listing, Error> {
        let words = Words::of(&query.search)?;
        let mut listing = self.list_folder(login, query, &words)?;
        if query.folder == Folder::All && !words.all().is_empty() {
            let first = Query { folder: Folder::Deleted, offset: 0, ..query.clone() };
            let Listing { total, threads, .. } = self.list_folder(login, &first, &words)?;
            (listing.total_deleted, listing.deleted) = (total, threads);
        }
        Ok(listing)
    }

    fn list_folder(&self, login: &Login, query: &Query, words: &Words) -> Result<Listing, Error> {
        let (found, grouping) = (self.matching(login, query, words)?, query.grouping);
        let (total, grouping) =
            (found.len(), if words.all().is_empty() { grouping } else { Grouping::Off });
        let ranked = |(one, copies): (&'_ Thread, _)| {
            (Reverse((is_follow_up(one), one.order)), one.id, copies)
        };
        let mut found =
            Vec::from_iter(grouping.gather(query.folder, found).into_iter().map(ranked));
        let (rows, end) = (found.len(), query.offset.saturating_add(query.limit.min(MAX_ROWS)));
        if end < rows {
            found.select_nth_unstable(end);
            found.truncate(end);
        }
        found.sort_unstable();
        let mine = self.access(login)?;
        let row = |(_, id, copies): &(_, ThreadId, usize)| {
            Some(Row { copies: *copies, ..row(mine.get(*id).ok()?, words, login.name()) })
        };
        let threads = found.iter().skip(query.offset).filter_map(row).collect();
        let (total_deleted, deleted) = Default::default();
        Ok(Listing {
            total,
            rows,
            threads,
            total_deleted,
            deleted,
            zone: Day::ZONE,
            as_of: self.order,
        })
    }

    pub fn counts(&self, login: &Login) -> Result<Counts, Error> {
        let mut counts = Counts::default();
        for thread in self.access(login)?.all() {
            let unread = usize::from(thread.unread() > 0);
            for (folder, count) in Folder::ALL.iter().zip(&mut counts) {
                if folder.holds(thread, login.name()) {
                    *count = (count.0 + 1, count.1 + unread);
                }
            }
        }
        Ok(counts)
    }

    /// A thread by its pseudonym, by what staff call it, or by four or more digits of its id.
    pub fn find(&self, login: &Login, name: &str) -> Result<ThreadId, Error> {
        self.find_where(login, name, false).map_err(|error| match error {
            Error::NoThread if self.find_deleted(login, name).is_ok() => Error::Deleted,
            error => error,
        })
    }

    pub fn find_deleted(&self, login: &Login, name: &str) -> Result<ThreadId, Error> {
        self.find_where(login, name, true).or_else(|error| {
            let successor = self.find_where(login, name, false).into_iter().collect::<Vec<_>>();
            self.among_deleted(login, &successor)?.pop().ok_or(error)
        })
    }

    fn find_where(&self, login: &Login, name: &str, deleted: bool) -> Result<ThreadId, Error> {
        let plain = |name: &str| words::split(name).join(" ").replace(['-', '_'], " ");
        let name = plain(name);
        let found = self.access(login)?.filter(|thread| {
            let by_id = name.len() >= 4 && thread.id.to_string().starts_with(&name);
            let by_title = thread.title.as_ref().is_some_and(|title| plain(title) == name);
            thread.deleted == deleted
                && (by_id || by_title || thread.name.to_string().to_lowercase() == name)
        });
        match found[..] {
            [] => Err(Error::NoThread),
            [thread] => Ok(thread.id),
            _ => Err(Error::Ambiguous),
        }
    }

    pub(crate) fn matching(
        &self,
        login: &Login,
        query: &Query,
        words: &Words,
    ) -> Result<Vec<&Thread>, Error> {
        let me = self.member(login)?.name.as_str();
        let has = |thread: &Thread, word: &Word| {
            texts(thread).any(|text| word.is_in(text))
                || word.is_in(thread.folded.get_or_init(|| words::folded(texts(thread))))
                || word.is_in(&thread.name.to_string())
        };
        let code = crate::evidence::code_in(&query.search);
        let has_code = |thread: &Thread| {
            code.as_ref().is_some_and(|code| thread.key.hand_over_code().replace(' ', "") == *code)
        };
        Ok(self.access(login)?.filter(|thread| {
            query.folder.holds(thread, me)
                && query
                    .label
                    .is_none_or(|mark| thread.labels.iter().any(|it| label_mark(it) == mark))
                && query.grouping.admits(thread)
                && (words.all().iter().all(|word| has(thread, word)) || has_code(thread))
        }))
    }
}

fn texts(thread: &Thread) -> impl Iterator<Item = &str> {
    let details = thread.title.iter().chain(&thread.labels).chain(&thread.written_to);
    prose(thread).chain(details.map(String::as_str))
}

fn prose(thread: &Thread) -> impl Iterator<Item = &str> {
    thread.messages.iter().map(|one| &*one.text).chain([&*thread.notes])
}

pub(crate) fn is_follow_up(thread: &Thread) -> bool {
    let is_later = || thread.messages.len() > 1 || thread.id != thread.key.id();
    !thread.muted && thread.is_live() && thread.unread() > 0 && is_later()
}

pub(crate) fn row(thread: &Thread, words: &Words, me: &str) -> Row {
    let found = words
        .all()
        .first()
        .and_then(|word| prose(thread).find_map(|text| Some((text, word.position(text)?))));
    let preview = match found {
        Some((text, at @ 40..)) => {
            format!("…{}", inert::line(&text[text.floor_char_boundary(at - 30)..], PREVIEW))
        }
        Some((text, _)) => inert::line(text, PREVIEW),
        None => {
            let unread = thread.messages.iter().rfind(|one| one.is_unread());
            let body = &unread.unwrap_or(thread.last()).text;
            body.picture().map_or("", |_| "[Picture] ").to_owned() + &inert::line(body, PREVIEW)
        }
    };
    Row {
        id: thread.id,
        name: thread.name.to_string(),
        title: thread.title.clone(),
        labels: thread.labels.clone(),
        restricted: thread.audience.is_restricted(),
        written_to: thread.written_to.clone(),
        day: thread.last_day(),
        unread: thread.unread(),
        messages: thread.messages.len(),
        copies: 1,
        print: thread.print(),
        follow_up: is_follow_up(thread),
        replied: thread.replied_last || !thread.last().is_tip(),
        queued: thread.has_queued(),
        starred: thread.starred,
        held: thread.held,
        muted: thread.muted,
        noted: !thread.notes.is_empty(),
        drafted: thread.drafts.iter().any(|one| one.by == me),
        assignee: thread.assignee.clone(),
        preview,
    }
}
