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

    fn has_sent(&self, editor: &Editor, text: &str) -> bool {
        let threads = || self.source.threads().into_iter().flatten();
        editor.spent
            && threads()
                .filter(|thread| Some(thread.id) == editor.thread)
                .flat_map(|thread| thread.messages)
                .any(|message| message.state != Progress::Received && message.text == text)
    }

    fn send(&self, editor: &mut Editor, written: &Written) -> Result<(), Notice> {
        let (text, refused) = (written.text(), |why: SourceError| Notice::Refused(why.to_string()));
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

/// For the page's script, which counts only 204 as kept.
pub async fn autosave(
    State(page): Shared,
    headers: HeaderMap,
    Form(written): Form<Written>,
) -> StatusCode {
    let signed_in = SignedIn::of(&page, page.sessions.peek(&headers)).is_some();
    let kept = block_in_place(|| {
        let mut editors = held(&page.editors);
        page.keep(Page::editor(&mut editors, written.ticket, signed_in)?, &written).ok()
    });
    kept.map_or(StatusCode::CONFLICT, |()| StatusCode::NO_CONTENT)
}

pub async fn submit(
    State(page): Shared,
    headers: HeaderMap,
    Form(written): Form<Written>,
) -> Reply {
    let signed_in = page.signed_in(&headers).is_some();
    let next = block_in_place(|| act(&page, &written, signed_in));
    if written.then == Then::Lock {
        page.lock()?;
    }
    next
}

fn act(page: &Page, written: &Written, signed_in: bool) -> Reply {
    let mut editors = held(&page.editors);
    let Some(editor) = Page::editor(&mut editors, written.ticket, signed_in) else {
        return Ok(page.refuse("that page was from before a wipe, so its text was not kept", ""));
    };
    if let Err(why) = page.keep(editor, written) {
        return Ok(
            page.refuse(format!("that text was neither sent nor kept: {why}"), &editor.place())
        );
    }
    if !signed_in && !written.text.is_empty() {
        let words = "the page had locked, so nothing was sent; unlock it before you stop the \
                     program, and your text will be there";
        return Ok(page.refuse(words, ""));
    }
    let about = |verb: &str| editor.thread.map_or(String::new(), |id| format!("{verb}-{id}"));
    Ok(match written.then {
        _ if !signed_in => go(""),
        Then::Home | Then::Lock => go(""),
        Then::Stay => page.say(Notice::Done("your draft is kept".into()), &editor.place()),
        Then::Send => match page.send(editor, written) {
            Ok(()) => go(&editor.place()),
            Err(why) => page.say(why, &editor.place()),
        },
        Then::Look => page.source.check_now().map(|()| go(&editor.place()))?,
        Then::Phrase => go(&about("phrase")),
        Then::Receipts => go(&about("receipts")),
        Then::Clear => go(&about("clear")),
        Then::Delete => go(&about("delete")),
    })
}
