//! The form in which a tip or a follow-up is written.
//!
//! Every control on its screen submits it, so the text is kept as a draft whatever is pressed, with
//! scripts or without. Each showing of the form has a ticket, which sends at most once, and which
//! may still hand in its draft after a lock.

use std::collections::VecDeque;

use axum::extract::{Form, Query, State};
use axum::http::{HeaderMap, StatusCode};
use lanternwire_client::Refused;
use maud::Markup;
use serde::Deserialize;
use tokio::task::block_in_place;

use super::{Notice, Page, Reply, Shared, SignedIn, go, held, views};
use crate::{Draft, Progress, SourceError};

/// Past this many showings, the oldest can only hand in a draft, and only while signed in.
const MAX_EDITORS: usize = 1024;

pub type Editors = VecDeque<Editor>;

pub struct Editor {
    ticket: u64,
    thread: Option<u32>,
    /// The draft that it showed or last saved.
    draft: Option<u64>,
    /// It has sent, or its ticket was unknown.
    spent: bool,
}

/// What an editor's screen starts with.
pub struct Sheet {
    pub ticket: u64,
    pub draft: Draft,
    /// Further drafts in the same place, as two tabs leave them.
    pub others: Vec<Draft>,
}

#[derive(Deserialize)]
pub struct Which {
    draft: Option<u64>,
}

#[derive(Deserialize)]
pub struct Written {
    ticket: u64,
    newsroom: Option<u16>,
    text: String,
    #[serde(default)]
    then: Then,
    /// Without scripts: the reply at which the screen opened, and the last that it had.
    opened_at: Option<u32>,
    last_reply: Option<u32>,
}

#[derive(Clone, Copy, Default, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Then {
    #[default]
    Stay,
    Send,
    Home,
    Lock,
    Look,
    Seen,
    Phrase,
    Receipts,
    Clear,
    Delete,
}

impl Page {
    /// Opens the draft that was asked for, or else the newest.
    pub(super) fn sheet(&self, thread: Option<u32>, which: Which) -> Result<Sheet, SourceError> {
        let mut editors = block_in_place(|| held(&self.editors));
        let mut others = self.source.drafts()?;
        others.retain(|draft| draft.thread == thread);
        let asked = others.iter().position(|draft| Some(draft.id) == which.draft);
        let shown = asked.or(others.len().checked_sub(1)).map(|place| others.remove(place));
        let (ticket, draft) = (rand::random(), shown.as_ref().map(|draft| draft.id));
        editors.truncate(MAX_EDITORS - 1);
        editors.push_front(Editor { ticket, thread, draft, spent: false });
        Ok(Sheet { ticket, draft: shown.unwrap_or_default(), others })
    }

    fn editor(editors: &mut Editors, ticket: u64, signed_in: bool) -> Option<&mut Editor> {
        if signed_in && editors.iter().all(|editor| editor.ticket != ticket) {
            editors.truncate(MAX_EDITORS - 1);
            editors.push_front(Editor { ticket, thread: None, draft: None, spent: true });
        }
        editors.iter_mut().find(|editor| editor.ticket == ticket)
    }

    /// Keeps the text as a draft, unless it is what this editor has sent already.
    fn keep(&self, editor: &mut Editor, written: &Written) -> Result<(), SourceError> {
        let text = written.text();
        if !self.has_sent(editor, &text) {
            let draft = Draft { id: 0, thread: editor.thread, newsroom: written.newsroom, text };
            editor.draft = Some(self.source.keep_draft(draft, editor.draft)?);
        }
        Ok(())
    }

    /// Returns once a draft is on disk, or says why it won't be.
    fn await_draft(&self, draft: Option<u64>) -> Result<(), String> {
        draft.map_or(Ok(()), |id| self.source.await_draft(id)).map_err(|why| match why {
            SourceError::Locked => {
                "your latest text is not in the vault yet; unlock the page before \
                                    you stop the program, and it will be there"
                    .into()
            }
            SourceError::Full => "the vault has no room for your latest text, so it lasts only \
                                  until the program stops; send it, copy it or make room"
                .into(),
            other => other.to_string(),
        })
    }

    fn has_sent(&self, editor: &Editor, text: &str) -> bool {
        let threads = || self.source.threads().into_iter().flatten();
        editor.spent
            && threads()
                .filter(|thread| Some(thread.id) == editor.thread)
                .flat_map(|thread| thread.messages)
                .any(|message| message.state != Progress::Received && message.text == text)
    }

    fn send(&self, editor: &mut Editor, written: &Written) -> Result<(), Notice> {
        let text = written.text();
        let refused = |why| match why {
            // The screen gives the reason for as long as it holds.
            SourceError::Refused(Refused::OutboxFull(_)) => {
                Notice::Refused("that was not sent, and is kept as a draft".into())
            }
            other => Notice::Refused(other.to_string()),
        };
        if editor.spent {
            let why = "that form had been used already, so this text was not sent; it is a draft";
            return self.has_sent(editor, &text).then_some(()).ok_or(Notice::Refused(why.into()));
        }
        match (editor.thread, written.newsroom) {
            (Some(thread), _) => self.source.reply(thread, text).map_err(refused)?,
            (None, Some(to)) => editor.thread = Some(self.source.send(to, text).map_err(refused)?),
            (None, None) => return Err(refused(Refused::UnknownNewsroom.into())),
        }
        editor.spent = true;
        Ok(())
    }
}

impl Editor {
    /// Its screen. That opens the newest draft, which is the one that it has just saved.
    fn place(&self) -> String {
        self.thread.map_or("write".to_owned(), |id| format!("thread-{id}"))
    }
}

impl Written {
    /// A form sends each line break as CR LF, whatever was typed.
    fn text(&self) -> String {
        self.text.replace("\r\n", "\n")
    }
}

pub async fn compose(visit: SignedIn, Query(which): Query<Which>) -> Result<Markup, SourceError> {
    let page = &visit.page;
    views::compose(&page.source, &page.sheet(None, which)?, page.take_notice())
}

pub async fn live_compose(visit: SignedIn) -> Result<Markup, SourceError> {
    let source = &visit.page.source;
    Ok(views::outlook(&source.status()?, &source.newsrooms()?))
}

/// For the page's script, which counts only 204 as kept.
pub async fn autosave(
    State(page): Shared,
    headers: HeaderMap,
    Form(written): Form<Written>,
) -> StatusCode {
    let signed_in = SignedIn::of(&page, page.sessions.peek(&headers)).is_some();
    let kept = block_in_place(|| {
        let mut editors = held(&page.editors);
        let editor = Page::editor(&mut editors, written.ticket, signed_in)?;
        let draft = page.keep(editor, &written).map(|()| editor.draft).ok()?;
        drop(editors);
        let kept = page.await_draft(draft);
        // This screen is about to go, so the lock screen has to say it.
        if let (Err(why), false) = (&kept, signed_in) {
            *held(&page.notice) = Some(Notice::Refused(why.clone()));
        }
        kept.ok()
    });
    kept.map_or(StatusCode::CONFLICT, |()| StatusCode::NO_CONTENT)
}

pub async fn submit(
    State(page): Shared,
    headers: HeaderMap,
    Form(written): Form<Written>,
) -> Reply {
    let signed_in = page.signed_in(&headers).is_some();
    let outcome = block_in_place(|| act(&page, &written, signed_in));
    // A lock doesn't wait for the disk.
    if written.then == Then::Lock {
        page.lock()?;
    }
    let Outcome { next, notice, draft, seen } = outcome?;
    let kept = block_in_place(|| {
        if let Some((thread, reply)) = seen {
            page.source.mark_seen_through(thread, reply).ok();
        }
        page.await_draft(draft)
    });
    Ok(match (notice, kept) {
        (None, Ok(())) => go(&next),
        (Some(notice), Ok(())) => page.say(notice, &next),
        (Some(Notice::Refused(first)), Err(why)) => page.refuse(format!("{first}; {why}"), &next),
        (_, Err(why)) => page.refuse(why, &next),
    })
}

/// What a button has led to, and what must be on disk before the browser is told.
#[derive(Default)]
struct Outcome {
    next: String,
    notice: Option<Notice>,
    draft: Option<u64>,
    /// A conversation, and the last of its replies that has been shown.
    seen: Option<(u32, u32)>,
}

fn act(page: &Page, written: &Written, signed_in: bool) -> Result<Outcome, SourceError> {
    let refused =
        |why: &str| Outcome { notice: Some(Notice::Refused(why.into())), ..Outcome::default() };
    let mut editors = held(&page.editors);
    let Some(editor) = Page::editor(&mut editors, written.ticket, signed_in) else {
        return Ok(refused("that page was from before a wipe, so its text was not kept"));
    };
    if let Err(why) = page.keep(editor, written) {
        let why = format!("that text was neither sent nor kept: {why}");
        return Ok(Outcome { next: editor.place(), ..refused(&why) });
    }
    if !signed_in {
        let late = refused("the page had locked, so nothing was sent");
        let notice = late.notice.filter(|_| !written.text.is_empty());
        return Ok(Outcome { notice, draft: editor.draft, ..late });
    }
    let notice = match written.then {
        Then::Stay => Some(Notice::Done("your draft is kept".into())),
        Then::Send => page.send(editor, written).err(),
        _ => None,
    };
    let about = |verb: &str| editor.thread.map_or(String::new(), |id| format!("{verb}-{id}"));
    let next = match written.then {
        Then::Home | Then::Lock => String::new(),
        Then::Stay | Then::Send | Then::Seen => editor.place(),
        Then::Look => page.source.check_now().map(|()| editor.place())?,
        Then::Phrase => about("phrase"),
        Then::Receipts => about("receipts"),
        Then::Clear => about("clear"),
        Then::Delete => about("delete"),
    };
    let seen = if written.then == Then::Seen { written.last_reply } else { written.opened_at };
    Ok(Outcome { next, notice, draft: editor.draft, seen: editor.thread.zip(seen) })
}
