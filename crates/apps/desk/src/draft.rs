//! Replies and notes that someone has typed and not yet sent or saved.
//!
//! They are kept in their thread, so they are encrypted and erased with it. Each page that is open
//! in a browser has a draft of its own, and replaces only that and those which it was shown. So two
//! tabs never overwrite each other.

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_crypto::{Digest, MixKey, MixSecret, hpke};
use lanternwire_machine::Io;
use lanternwire_message::{MAX_TEXT, MessageId, ThreadId};
use lanternwire_protocol::codec;
use rand::SeedableRng as _;

use crate::thread::Thread;
use crate::triage::check_notes;
use crate::{Desk, Error, Login};

/// More than can be sent, so that a text which is too long can be shortened.
pub(crate) const MAX_DRAFT: usize = 4 * MAX_TEXT;

/// For one member in one thread. Opening the thread again joins them.
const MAX_DRAFTS: usize = 16;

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
    pub(crate) reply: String,
    pub(crate) notes: String,
    /// The mark of the notes that it began from.
    pub(crate) base: u64,
}

/// What to do with edited notes.
#[derive(Clone, Copy)]
pub(crate) enum Save {
    /// Replace the thread's notes, if they still have this mark.
    Over(u64),
    /// Add to them each line that they lack.
    Both,
    Discard,
}

impl Desk {
    /// What a new page of the thread starts with: all of this member's drafts there.
    pub(crate) fn typed(&self, login: &Login, id: ThreadId) -> Result<Typed, Error> {
        let thread = self.store.get(id).ok_or(Error::NoThread)?;
        let mine = || thread.drafts.iter().filter(|one| one.by == login.name());
        let edits: Vec<_> = mine().filter_map(|one| one.notes.as_ref()).collect();
        let now = mark(&thread.notes);
        Ok(Typed {
            thread: id,
            page: rand::random(),
            shown: mine().map(Draft::mark).collect(),
            reply: join(mine().map(|one| &one.reply)),
            notes: match edits[..] {
                [] => thread.notes.clone(),
                _ => join(edits.iter().map(|(_, text)| text)),
            },
            base: edits.iter().map(|(base, _)| *base).find(|base| *base != now).unwrap_or(now),
        })
    }

    /// A draft that the disk refuses is still shown until the desk is locked.
    pub(crate) fn keep(&mut self, login: &Login, typed: &Typed, io: &mut Io) -> Result<(), Error> {
        let by = self.member(login)?.name.clone();
        let thread = self.store.get(typed.thread).ok_or(Error::NoThread)?;
        let edited = ![typed.base, mark(&thread.notes)].contains(&mark(&typed.notes));
        let notes = edited.then(|| (typed.base, typed.notes.clone()));
        let draft = Draft { by, page: typed.page, reply: typed.reply.clone(), notes };
        let replaced = |old: &Draft| {
            old.by == draft.by && (old.page == draft.page || typed.shown.contains(&old.mark()))
        };
        let others = thread.drafts.iter().filter(|old| old.by == draft.by && !replaced(old));
        if typed.reply.len().max(typed.notes.len()) > MAX_DRAFT || others.count() >= MAX_DRAFTS {
            return Err(Error::LongDraft);
        } else if draft.is_empty() && !thread.drafts.iter().any(replaced) {
            return Ok(());
        }
        let drafts = &mut self.store.get_mut(typed.thread).expect("it was just found").drafts;
        drafts.retain(|old| !replaced(old));
        drafts.extend((!draft.is_empty()).then_some(draft));
        self.save(io)
    }

    /// One page sends one text once, however often its form arrives.
    pub(crate) fn send(&mut self, login: &Login, typed: &Typed, io: &mut Io) -> Result<(), Error> {
        let form = codec::bare(&(typed.thread, typed.page, &typed.reply));
        let digest = Digest::of("lanternwire/1/desk-reply", &[&form]);
        let id = MessageId(*digest.0.first_chunk().expect("16 of 32"));
        let sent = |thread: &mut Thread| clear(thread, typed, |draft| draft.reply.clear());
        self.reply_and(login, &[(id, typed.thread, &typed.reply)], io, sent)
    }

    pub(crate) fn save_notes(
        &mut self,
        login: &Login,
        typed: &Typed,
        how: Save,
        io: &mut Io,
    ) -> Result<(), Error> {
        let (me, thread) = (self.member(login)?.name.clone(), self.undeleted(typed.thread)?);
        let theirs = &thread.notes;
        let notes = match how {
            Save::Discard => theirs.clone(),
            _ if [typed.base, mark(theirs)].contains(&mark(&typed.notes)) => theirs.clone(),
            Save::Over(seen) if seen == mark(theirs) => typed.notes.clone(),
            Save::Over(_) => return Err(Error::NotesChanged),
            Save::Both => {
                let new = typed.notes.lines().filter(|line| theirs.lines().all(|old| old != *line));
                theirs.lines().chain(new).collect::<Vec<_>>().join("\n")
            }
        };
        check_notes(&notes)?;
        self.edit(&[typed.thread], io, |thread| {
            thread.write_notes(&me, &notes);
            clear(thread, typed, |draft| draft.notes = None);
        })
    }

    /// What [`Typed::seal`] needs. A page carries it, since a locked desk has no key at all.
    pub(crate) fn draft_key(&self, login: &Login) -> MixKey {
        self.draft_secret(login).public()
    }

    /// `None` if it is somebody else's.
    pub(crate) fn unseal(&self, login: &Login, sealed: &[u8]) -> Option<Typed> {
        borsh::from_slice(&hpke::open(&self.draft_secret(login), SEALED, sealed)?).ok()
    }

    fn draft_secret(&self, login: &Login) -> MixSecret {
        let parts: [&[u8]; 2] = [self.root.seed(), login.name().as_bytes()];
        MixSecret::from_bytes(Digest::of("lanternwire/1/desk-draft-key", &parts).0)
    }
}

impl Typed {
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
    mark_of(text.replace("\r\n", "\n").replace('\r', "\n").replace('\0', "\u{fffd}").as_bytes())
}

pub(crate) fn mark_of(bytes: &[u8]) -> u64 {
    let digest = Digest::of("lanternwire/1/desk-mark", &[bytes]);
    u64::from_le_bytes(*digest.0.first_chunk().expect("8 of 32"))
}

fn clear(thread: &mut Thread, typed: &Typed, part: impl Fn(&mut Draft)) {
    thread.drafts.iter_mut().filter(|one| one.page == typed.page).for_each(part);
    thread.drafts.retain(|one| !one.is_empty());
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
