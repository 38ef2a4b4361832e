//! The list of conversations, one conversation, and what can be done to it.

use axum::extract::{Form, Path, Query, State};
use axum::http::{HeaderMap, StatusCode};
use axum::response::Response;
use lanternwire_client::Refused;
use maud::Markup;

use super::editor::{Showing, Which};
use super::entry::{Typed, void_words};
use super::{Notice, Once, Reply, Shared, SignedIn, Words, go, held, views};
use crate::platform::page::{self as platform, block_in_place};
use crate::{SourceError, Thread};

type Screen = Result<Markup, SourceError>;

/// How many messages the confirmation counted, so that it never erases one that it didn't.
#[derive(serde::Deserialize)]
pub struct Confirmed {
    messages: usize,
    /// The draft that it warned of.
    draft: Option<u64>,
}

/// The number of the last reply that has been on the screen, as have all before it.
#[derive(serde::Deserialize)]
pub struct Seen {
    through: u32,
}

impl SignedIn {
    fn thread(&self, id: u32) -> Result<Thread, SourceError> {
        let all = self.page.source.threads()?;
        Ok(all.into_iter().find(|one| one.id == id).ok_or(Refused::UnknownThread)?)
    }

    fn newest_draft(&self, id: u32) -> Result<Option<u64>, SourceError> {
        let all = block_in_place(|| self.page.unfinished(&held(&self.page.editors)))?;
        Ok(all.iter().rfind(|one| one.draft.thread == Some(id)).map(|one| one.draft.id))
    }

    fn list(&self, t: Words) -> Screen {
        let source = &self.page.source;
        let editors = block_in_place(|| held(&self.page.editors));
        let (unfinished, returned) = (self.page.unfinished(&editors)?, editors.returned.texts());
        drop(editors);
        Ok(views::thread_list(t, &source.status()?, &source.threads()?, &unfinished, &returned))
    }

    fn leave(&self, once: Result<Once, SourceError>, at: &str) -> Response {
        match once {
            Ok(once) => *held(&self.once) = Some(once),
            Err(why) => return self.page.refuse(why, at),
        }
        go(at)
    }
}

pub async fn home(State(page): Shared, t: Words, headers: HeaderMap) -> Screen {
    match page.signed_in(&headers).map(|visit| visit.list(t)) {
        None | Some(Err(SourceError::Locked)) => {
            let notice = page.take_door_notice().or(void_words(&page));
            Ok(views::locked(t, &page.source.status()?, &page.take_mistyped(""), notice))
        }
        Some(list) => {
            page.take_word_of_sending();
            let notice = page.take_door_notice().or_else(|| page.take_notice());
            Ok(views::home(t, list?, notice.or_else(|| page.take_word_of_a_picture())))
        }
    }
}

pub async fn live_home(visit: SignedIn, t: Words) -> Screen {
    visit.list(t)
}

pub async fn thread(
    visit: SignedIn,
    t: Words,
    Path(id): Path<u32>,
    Query(which): Query<Which>,
) -> Screen {
    let (page, thread) = (&visit.page, visit.thread(id)?);
    page.take_word_of_sending();
    views::thread(t, &page.source, &thread, &page.sheet(Some(id), which)?, page.take_notice())
}

pub async fn live_thread(
    visit: SignedIn,
    t: Words,
    Path(id): Path<u32>,
    Query(showing): Query<Showing>,
) -> Screen {
    let page = &visit.page;
    Ok(views::live_thread(t, &page.source.status()?, &visit.thread(id)?, page.room(showing)?))
}

/// For the page's script, since only a browser knows what is on its screen.
pub async fn seen(
    State(page): Shared,
    headers: HeaderMap,
    Path(id): Path<u32>,
    Form(Seen { through }): Form<Seen>,
) -> Result<StatusCode, SourceError> {
    SignedIn::of(&page, page.sessions.peek(&headers)).ok_or(SourceError::Locked)?;
    block_in_place(|| page.source.mark_seen_through(id, through)).map(|()| StatusCode::NO_CONTENT)
}

pub async fn ask_restore(visit: SignedIn, t: Words) -> Markup {
    views::restore(t, &visit.page.take_mistyped("restore"), visit.page.take_notice())
}

pub async fn restore(visit: SignedIn, Form(Typed { phrase }): Form<Typed>) -> Response {
    let had = visit.page.source.threads().unwrap_or_default();
    match block_in_place(|| visit.page.source.restore(phrase.clone())) {
        Ok(id) if had.iter().any(|thread| thread.id == id) => {
            visit.page.refuse("restore-held", &format!("thread-{id}"))
        }
        Ok(id) => go(&format!("thread-{id}")),
        Err(why) => visit.page.refuse_words(why, phrase, "restore"),
    }
}

/// The words are shown once for each giving of the passphrase.
pub async fn show_phrase(visit: SignedIn, t: Words, Path(id): Path<u32>) -> Screen {
    match held(&visit.once).take() {
        Some(Once::Phrase(of, phrase)) if of == id => Ok(views::phrase(t, id, &phrase)),
        _ => {
            let typed = visit.page.take_mistyped(&format!("phrase-{id}"));
            Ok(views::ask_phrase(t, visit.thread(id)?.id, &typed, visit.page.take_notice()))
        }
    }
}

pub async fn phrase(visit: SignedIn, Path(id): Path<u32>, Form(typed): Form<Typed>) -> Response {
    let (source, screen) = (&visit.page.source, format!("phrase-{id}"));
    let keys = platform::keys_for(source, &typed.phrase).await;
    if let Err(why) = keys.and_then(|_keys| block_in_place(|| source.unlock(typed.phrase.clone())))
    {
        return visit.page.refuse_words(why, typed.phrase, &screen);
    }
    visit.leave(source.restore_phrase(id).map(|phrase| Once::Phrase(id, phrase)), &screen)
}

pub async fn show_receipts(visit: SignedIn, t: Words, Path(id): Path<u32>) -> Screen {
    match held(&visit.once).take() {
        Some(Once::Receipts(of, trace)) if of == id => Ok(views::receipts(t, id, &trace)),
        _ => Ok(views::ask_receipts(t, visit.thread(id)?.id, visit.page.take_notice())),
    }
}

pub async fn receipts(visit: SignedIn, Path(id): Path<u32>) -> Response {
    let trace = platform::trace(&visit.page.source, id).await;
    visit.leave(trace.map(|trace| Once::Receipts(id, trace)), &format!("receipts-{id}"))
}

pub async fn ask_fetch(visit: SignedIn, t: Words, Path(id): Path<u32>) -> Screen {
    Ok(views::ask_fetch(t, &visit.thread(id)?, visit.page.source.status()?.packet_ms))
}

pub async fn fetch(visit: SignedIn, Path(id): Path<u32>) -> Reply {
    visit.page.source.fetch_long_reply(id).map(|()| go(&format!("thread-{id}")))
}

pub async fn hand_over(visit: SignedIn, t: Words, Path(id): Path<u32>) -> Screen {
    Ok(views::hand_over(t, &visit.thread(id)?, &visit.page.source.hand_over(id)?))
}

pub async fn ask_clear(visit: SignedIn, t: Words, Path(id): Path<u32>) -> Screen {
    Ok(views::ask_clear(t, &visit.thread(id)?, visit.page.take_notice()))
}

pub async fn ask_delete(visit: SignedIn, t: Words, Path(id): Path<u32>) -> Screen {
    Ok(views::ask_delete(t, &visit.thread(id)?, visit.newest_draft(id)?, visit.page.take_notice()))
}

pub async fn clear(visit: SignedIn, Path(id): Path<u32>, Form(asked): Form<Confirmed>) -> Reply {
    if visit.thread(id)?.messages.len() > asked.messages {
        return Ok(visit.page.refuse("changed", &format!("clear-{id}")));
    }
    block_in_place(|| visit.page.source.clear(id))?;
    let left = visit.thread(id)?;
    let has_unread = left.messages.iter().any(|one| one.is_own());
    let notice = match (left.messages.len() < asked.messages, has_unread) {
        (true, false) => Notice::done("cleared"),
        (true, true) => Notice::done("cleared-some"),
        (false, true) => Notice::refused("cleared-none"),
        (false, false) => Notice::refused("cleared-nothing-old"),
    };
    Ok(visit.page.say(notice, &format!("thread-{id}")))
}

pub async fn delete(visit: SignedIn, Path(id): Path<u32>, Form(asked): Form<Confirmed>) -> Reply {
    let has_new_draft = visit.newest_draft(id)?.is_some_and(|draft| Some(draft) != asked.draft);
    match visit.thread(id) {
        Ok(thread) if thread.messages.len() > asked.messages || has_new_draft => {
            return Ok(visit.page.refuse("changed", &format!("delete-{id}")));
        }
        Ok(_) => block_in_place(|| {
            let mut editors = held(&visit.page.editors);
            let deleted = visit.page.source.delete(id);
            if let Ok(()) | Err(SourceError::NotKept(_)) = deleted {
                editors.end(id);
            }
            deleted
        })?,
        // A second press.
        Err(SourceError::Refused(Refused::UnknownThread)) => {}
        Err(other) => return Err(other),
    }
    Ok(visit.page.say(Notice::done("deleted"), ""))
}
