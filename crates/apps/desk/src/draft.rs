//! Replies and notes that someone has typed and not yet sent or saved.
//!
//! They are kept in their thread, so they are encrypted and erased with it. Each page that is open
//! in a browser has a draft of its own, and replaces only that and those which it was shown. So two
//! tabs never overwrite each other. What one of them sends or saves is a draft in none.

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_crypto::{Digest, MixKey, MixSecret, hpke};
use lanternwire_machine::Io;
use lanternwire_message::{MAX_TEXT, MessageId, ThreadId};
use lanternwire_protocol::codec;
use rand::SeedableRng as _;

use crate::crossing::Sight;
use crate::thread::Thread;
use crate::triage::check_notes;
use crate::{Desk, Error, Login};

/// More than can be sent, so that a text which is too long can be shortened.
pub(crate) const MAX_DRAFT: usize = 4 * MAX_TEXT;

/// For one member in one thread. Opening the thread again joins them.
const MAX_DRAFTS: usize = 16;

/// The page of a draft that came from a command.
const NO_PAGE: u64 = 0;

const SEALED: &[u8] = b"lanternwire/1/desk-draft";

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Draft {
    pub(crate) by: String,
    page: u64,
    reply: String,
    /// If they were edited: the [`mark`] of the notes that the editing began from, and the text.
    notes: Option<(u64, String)>,
}

/// What stands in the two boxes of one page.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Typed {
    pub(crate) thread: ThreadId,
    /// Drawn when the page was made.
    pub(crate) page: u64,
    /// The marks of the drafts that it began with.
    pub(crate) shown: Vec<u64>,
    /// The [`Typed::mark`] that it began with, until its script says that it has been typed in.
    pub(crate) began: u64,
    /// The last reply that it shows.
    pub(crate) after: Option<MessageId>,
    /// What it showed when it was made. Its script adds the tips that have come by the last key.
    pub(crate) sight: Sight,
    pub(crate) reply: String,
    pub(crate) notes: String,
    /// The mark of the notes that it began from.
    pub(crate) base: u64,
}

/// Whose a sealed draft is: the key of a member's passphrase. A name won't do, since it can pass to
/// someone else.
#[derive(Clone, Copy)]
pub(crate) struct Writer(pub(crate) MixKey);

/// What to do with edited notes.
#[derive(Clone, Copy)]
pub(crate) enum Save {
    /// Replace the thread's notes, if they still have this mark.
    Over(u64),
    /// Put these after them.
    Both,
    Discard,
}

impl Desk {
    /// What a new page of the thread starts with: all of this member's drafts there.
    pub(crate) fn typed(&self, login: &Login, id: ThreadId) -> Result<Typed, Error> {
        let thread = self.access(login)?.get(id)?;
        let mine = || thread.drafts.iter().filter(|one| one.by == login.name());
        let edits: Vec<_> = mine().filter_map(|one| one.notes.as_ref()).collect();
        let now = mark(&thread.notes);
        let typed = Typed {
            thread: id,
            page: rand::random(),
            shown: mine().map(Draft::mark).collect(),
            began: 0,
            after: thread.sight().reply,
            sight: thread.sight(),
            reply: join(mine().map(|one| &one.reply)),
            notes: match edits[..] {
                [] => thread.notes.clone(),
                _ => join(edits.iter().map(|(_, text)| text)),
            },
            base: edits.iter().map(|(base, _)| *base).find(|base| *base != now).unwrap_or(now),
        };
        Ok(Typed { began: typed.mark(), ..typed })
    }

    /// A draft that the disk refuses is still shown until the desk is locked. It takes one from a
    /// member who has yet to set up a second factor, since that shows them nothing.
    pub(crate) fn keep(&mut self, login: &Login, typed: &Typed, io: &mut Io) -> Result<(), Error> {
        let (by, thread) =
            (login.name().to_owned(), self.access_to_keep(login)?.get(typed.thread)?);
        // A page that only shows another's draft makes no copy, which could outlast the original.
        if typed.is_untouched(thread) {
            return if typed.shown.is_empty() { Ok(()) } else { self.save(io) };
        }
        let draft = typed.draft(thread, by);
        let replaced = |old: &Draft| old.by == draft.by && typed.holds(old);
        let others = thread.drafts.iter().filter(|old| old.by == draft.by && !replaced(old));
        if typed.reply.len().max(typed.notes.len()) > MAX_DRAFT || others.count() >= MAX_DRAFTS {
            return Err(Error::LongDraft);
        } else if draft.is_empty() && !thread.drafts.iter().any(replaced) {
            return Ok(());
        }
        let drafts = &mut self.thread_mut(login, typed.thread)?.drafts;
        drafts.retain(|old| !replaced(old));
        drafts.extend((!draft.is_empty()).then_some(draft));
        self.save(io)
    }

    /// Whether all that was typed in a page is still in some draft, or has been sent or saved.
    /// Another page that was shown it may have replaced it.
    pub(crate) fn is_kept(&self, login: &Login, typed: &Typed) -> Result<bool, Error> {
        let thread = self.access(login)?.get(typed.thread)?;
        let Draft { by, reply, notes, .. } = typed.draft(thread, self.member(login)?.name.clone());
        let mine = || thread.drafts.iter().filter(|one| one.by == by);
        let has_reply = reply.trim().is_empty() || mine().any(|one| one.reply.contains(&reply));
        let has_notes = notes.is_none_or(|(_, text)| {
            let edits = mine().filter_map(|one| Some(&one.notes.as_ref()?.1));
            edits.chain([&thread.notes]).any(|other| other.contains(&text))
        });
        Ok(typed.is_untouched(thread) || (has_reply && has_notes))
    }

    /// A text goes once, however often its form arrives and however many tabs hold it.
    pub(crate) fn send(&mut self, login: &Login, typed: &Typed, io: &mut Io) -> Result<(), Error> {
        let me = self.member(login)?.name.clone();
        if typed
            .sent_since(self.access(login)?.undeleted(typed.thread)?, &me)
            .any(|text| text == typed.reply)
        {
            return Ok(());
        }
        let spend = |draft: &mut Draft| {
            if typed.holds(draft) || typed.reply.starts_with(&draft.reply) {
                draft.reply.clear();
            }
        };
        let reply = (MessageId::random(io.rng), typed.thread, &*typed.reply);
        self.reply_and(login, &[reply], Some(typed.sight), io, |thread| clear(thread, &me, spend))
    }

    pub(crate) fn save_notes(
        &mut self,
        login: &Login,
        typed: &Typed,
        how: Save,
        io: &mut Io,
    ) -> Result<(), Error> {
        let (me, thread) =
            (self.member(login)?.name.clone(), self.access(login)?.undeleted(typed.thread)?);
        let theirs = &thread.notes;
        let notes = match how {
            Save::Discard => theirs.clone(),
            _ if mark(&typed.notes) == mark(theirs) => theirs.clone(),
            Save::Over(seen) if seen == mark(theirs) => typed.notes.clone(),
            _ if mark(&typed.notes) == typed.base => theirs.clone(),
            Save::Over(_) => return Err(Error::NotesChanged),
            Save::Both => both(theirs, typed),
        };
        check_notes(&notes)?;
        let spend = |draft: &mut Draft| {
            let held = typed.holds(draft);
            draft.notes.take_if(|(_, text)| held || *text == typed.notes);
        };
        self.edit(login, &[typed.thread], io, |thread| {
            thread.write_notes(&me, &notes);
            clear(thread, &me, spend);
        })
    }

    /// What [`Typed::seal`] needs. A page carries it, since a locked desk has no key at all.
    pub(crate) fn draft_key(&self, writer: Writer) -> MixKey {
        self.draft_secret(writer).public()
    }

    /// `None` if it is somebody else's.
    pub(crate) fn unseal(&self, writer: Writer, sealed: &[u8]) -> Option<Typed> {
        borsh::from_slice(&hpke::open(&self.draft_secret(writer), SEALED, sealed)?).ok()
    }

    fn draft_secret(&self, writer: Writer) -> MixSecret {
        let parts: [&[u8]; 2] = [&self.settings.keys.naming_secret().0, &codec::bare(&writer.0)];
        MixSecret::from_bytes(Digest::of("lanternwire/1/desk-draft-key", &parts).0)
    }
}

impl Typed {
    /// Tells whether anything has been typed.
    fn mark(&self) -> u64 {
        mark_of(&codec::bare(&(mark(&self.reply), mark(&self.notes))))
    }

    fn is_untouched(&self, thread: &Thread) -> bool {
        // If the thread is a new one that has taken its id, the drafts that it showed have gone with the old.
        let is_same = self.sight.tip.is_none_or(|tip| thread.has(tip));
        is_same
            && self.mark() == self.began
            && thread.drafts.iter().all(|one| one.page != self.page)
    }

    /// What of it is neither sent nor saved.
    fn draft(&self, thread: &Thread, by: String) -> Draft {
        let edited = ![self.base, mark(&thread.notes)].contains(&mark(&self.notes));
        let notes = edited.then(|| (self.base, self.notes.clone()));
        let sent = self.sent_since(thread, &by).any(|text| text.starts_with(&self.reply));
        let reply = if sent { String::new() } else { self.reply.clone() };
        Draft { by, page: self.page, reply, notes }
    }

    /// Whether this page stands for that draft.
    fn holds(&self, draft: &Draft) -> bool {
        draft.page == self.page || self.shown.contains(&draft.mark())
    }

    /// This member's replies that the page knows nothing of.
    fn sent_since<'a>(&self, thread: &'a Thread, me: &'a str) -> impl Iterator<Item = &'a str> {
        let after = self.after;
        let since = thread.messages.iter().rev().take_while(move |one| Some(one.id) != after);
        since.filter(move |one| one.by() == Some(me)).map(|one| &*one.text)
    }

    /// For text that arrives after its session has ended. Only its writer's next one opens it.
    pub(crate) fn seal(&self, key: &MixKey) -> Vec<u8> {
        hpke::seal(key, SEALED, &codec::bare(self), &mut lanternwire_crypto::Rng::from_os_rng())
    }

    /// The text that would be lost with it.
    pub(crate) fn unsaved(&self) -> String {
        join(
            [&self.reply]
                .into_iter()
                .chain((mark(&self.notes) != self.base).then_some(&self.notes)),
        )
    }
}

impl Thread {
    /// Keeps a text that no page stands for, in place of the last such.
    pub(crate) fn keep_reply(&mut self, by: &str, reply: &str) {
        self.drafts.retain(|old| old.by != by || old.page != NO_PAGE);
        self.drafts.push(Draft { by: by.into(), page: NO_PAGE, reply: reply.into(), notes: None });
    }

    /// Drops that, and any other draft of a text that has been sent.
    pub(crate) fn spend_reply(&mut self, by: &str, sent: &str) {
        clear(self, by, |draft| {
            if draft.page == NO_PAGE || draft.reply == sent {
                draft.reply.clear();
            }
        });
    }
}

impl Draft {
    fn is_empty(&self) -> bool {
        self.reply.trim().is_empty() && self.notes.is_none()
    }

    fn mark(&self) -> u64 {
        mark_of(&codec::bare(self))
    }
}

/// Tells one text from another, but not from what a browser's text box makes of it.
pub(crate) fn mark(text: &str) -> u64 {
    mark_of(lanternwire_web::inert::with_line_feeds(text).replace('\0', "\u{fffd}").as_bytes())
}

pub(crate) fn mark_of(bytes: &[u8]) -> u64 {
    let digest = Digest::of("lanternwire/1/desk-mark", &[bytes]);
    u64::from_le_bytes(*digest.0.first_chunk().expect("8 of 32"))
}

fn clear(thread: &mut Thread, me: &str, part: impl Fn(&mut Draft)) {
    thread.drafts.iter_mut().filter(|one| one.by == me).for_each(part);
    thread.drafts.retain(|one| !one.is_empty());
}

/// Theirs, then mine. If both grew from earlier notes, those and the lines that both begin with stand
/// once. Any later line may mean something else under another heading, and so stays in each.
fn both(theirs: &str, mine: &Typed) -> String {
    let pairs = theirs.lines().zip(mine.notes.lines());
    let shared = pairs.take_while(|(one, other)| one == other && mine.base != mark("")).count();
    let lines: usize = mine.notes.split_inclusive('\n').take(shared).map(str::len).sum();
    // Only the earlier notes' mark is known. They end at most a few words before the two texts part.
    let alike = theirs.bytes().zip(mine.notes.bytes()).take_while(|(a, b)| a == b).count();
    let is_base = |end: &usize| mine.notes.get(..*end).is_some_and(|text| mark(text) == mine.base);
    let parts_words = |end: &usize| {
        let is_break = |text: &str| {
            text[..*end].ends_with(char::is_whitespace)
                || text[*end..].chars().next().is_none_or(char::is_whitespace)
        };
        is_break(theirs) && is_break(&mine.notes)
    };
    let rest = match (lines + 1..=alike).rev().take(256).find(is_base).filter(parts_words) {
        Some(end) => mine.notes[end..].trim_start(),
        None => &mine.notes[lines..],
    };
    theirs.lines().chain(rest.lines()).collect::<Vec<_>>().join("\n")
}

/// One after another, but for any that another only carries on from.
fn join<'a>(texts: impl Iterator<Item = &'a String>) -> String {
    let mut kept: Vec<&str> = Vec::new();
    for text in texts {
        if !kept.iter().any(|other| other.starts_with(text)) && !text.is_empty() {
            kept.retain(|other| !text.starts_with(other));
            kept.push(text);
        }
    }
    kept.join("\n\n")
}
