//! Folders and search. Both scan the threads in memory, so there is no index to leak or to purge.

use std::cmp::Reverse;

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_message::ThreadId;
use lanternwire_web::inert;
use regex::{Regex, RegexBuilder};
use serde::{Deserialize, Serialize};

use crate::thread::{Day, Thread};
use crate::{Desk, Error, Login};

const MAX_SEARCH: usize = 200;
const MAX_ROWS: usize = 1000;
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
    All,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Query {
    pub folder: Folder,
    /// Words that must all appear in a thread's messages, notes or name, in any case.
    pub search: String,
    pub offset: usize,
    pub limit: usize,
}

#[derive(Serialize)]
pub struct Listing {
    pub total: usize,
    pub threads: Vec<Row>,
    /// Pass it to [`Desk::delete_matching`], which then spares what arrived after this listing.
    #[serde(skip)]
    pub as_of: u64,
}

#[derive(Serialize)]
pub struct Row {
    pub id: ThreadId,
    pub name: String,
    pub day: Day,
    pub unread: usize,
    pub messages: usize,
    /// The source has written again in a live thread, and it is unread.
    pub follow_up: bool,
    pub replied: bool,
    pub starred: bool,
    pub held: bool,
    pub assignee: Option<String>,
    /// The start of the last message, or the part that a search found. It is safe to print.
    pub preview: String,
}

impl Folder {
    pub const ALL: [Self; 9] = [
        Self::Inbox,
        Self::Live,
        Self::Unread,
        Self::Starred,
        Self::Mine,
        Self::Held,
        Self::Muted,
        Self::Junk,
        Self::All,
    ];

    pub fn name(self) -> String {
        format!("{self:?}").to_lowercase()
    }

    fn holds(self, thread: &Thread, me: &str) -> bool {
        let wanted = !thread.muted && !thread.junk;
        match self {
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
        let words = words(&query.search)?;
        let rank = |thread: &Thread| Reverse((is_follow_up(thread), thread.order));
        let mut found: Vec<_> = self
            .matching(login, query.folder, &words)?
            .into_iter()
            .map(|one| (rank(one), one))
            .collect();
        let (total, end) = (found.len(), query.offset.saturating_add(query.limit.min(MAX_ROWS)));
        if end < total {
            found.select_nth_unstable_by_key(end, |(rank, _)| *rank);
            found.truncate(end);
        }
        found.sort_unstable_by_key(|(rank, _)| *rank);
        let threads =
            found.iter().skip(query.offset).map(|(_, thread)| row(thread, &words)).collect();
        Ok(Listing { total, threads, as_of: self.order })
    }

    /// For each of [`Folder::ALL`], its threads and how many of them are unread.
    pub fn counts(&self, login: &Login) -> [(usize, usize); 9] {
        let mut counts = [(0, 0); 9];
        for thread in self.store.all() {
            let unread = usize::from(thread.unread() > 0);
            for (folder, count) in Folder::ALL.iter().zip(&mut counts) {
                if folder.holds(thread, login.name()) {
                    *count = (count.0 + 1, count.1 + unread);
                }
            }
        }
        counts
    }

    /// A thread by its pseudonym, or by four or more digits of its id.
    pub fn find(&self, name: &str) -> Result<ThreadId, Error> {
        let name = name.trim().to_lowercase();
        let spaced = name.replace(['-', '_'], " ");
        let found = self.store.filter(|thread| {
            (name.len() >= 4 && thread.id.to_string().starts_with(&name))
                || thread.name.to_string().to_lowercase() == spaced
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
        folder: Folder,
        words: &[Regex],
    ) -> Result<Vec<&Thread>, Error> {
        let me = self.member(login)?.name.as_str();
        let has = |thread: &Thread, word: &Regex| {
            thread.messages.iter().any(|one| word.is_match(&one.text))
                || word.is_match(&thread.notes)
                || word.is_match(&thread.name.to_string())
        };
        Ok(self.store.filter(|thread| {
            folder.holds(thread, me) && words.iter().all(|word| has(thread, word))
        }))
    }
}

pub(crate) fn words(search: &str) -> Result<Vec<Regex>, Error> {
    if search.chars().count() > MAX_SEARCH {
        return Err(Error::LongSearch(MAX_SEARCH));
    }
    let literal = |word| RegexBuilder::new(&regex::escape(word)).case_insensitive(true).build();
    search
        .split_whitespace()
        .map(|word| literal(word).map_err(|_| Error::LongSearch(MAX_SEARCH)))
        .collect()
}

fn is_follow_up(thread: &Thread) -> bool {
    !thread.muted && thread.messages.len() > 1 && thread.is_live() && thread.unread() > 0
}

fn row(thread: &Thread, words: &[Regex]) -> Row {
    let found = words.first().and_then(|word| {
        let mut texts = thread.messages.iter().map(|one| &one.text).chain([&thread.notes]);
        texts.find_map(|text| Some((text, word.find(text)?.start())))
    });
    let preview = match found {
        Some((text, at @ 40..)) => {
            format!("…{}", inert::line(&text[text.floor_char_boundary(at - 30)..], PREVIEW))
        }
        Some((text, _)) => inert::line(text, PREVIEW),
        None => inert::line(&thread.last().text, PREVIEW),
    };
    Row {
        id: thread.id,
        name: thread.name.to_string(),
        day: thread.last_day(),
        unread: thread.unread(),
        messages: thread.messages.len(),
        follow_up: is_follow_up(thread),
        replied: !thread.last().is_tip(),
        starred: thread.starred,
        held: thread.held,
        assignee: thread.assignee.clone(),
        preview,
    }
}
