//! The list of conversations, one conversation, and what can be done to it.

use axum::extract::{Form, Path, Query, State};
use axum::http::HeaderMap;
use axum::response::Response;
use lanternwire_client::Refused;
use maud::Markup;
use tokio::task::block_in_place;

use super::editor::Which;
use super::entry::Typed;
use super::{Notice, Once, Reply, Shared, SignedIn, go, held, views};
use crate::{SourceError, Thread};

type Screen = Result<Markup, SourceError>;

/// How many messages the confirmation counted, so that it never erases one that it didn't.
#[derive(serde::Deserialize)]
pub struct Confirmed {
    messages: usize,
}

impl SignedIn {
    fn thread(&self, id: u32) -> Result<Thread, SourceError> {
        let all = self.page.source.threads()?;
        Ok(all.into_iter().find(|one| one.id == id).ok_or(Refused::UnknownThread)?)
    }

    /// The conversation as it was before this showing.
    fn show(&self, id: u32) -> Result<Thread, SourceError> {
        let thread = self.thread(id)?;
        self.page.source.mark_seen(id, thread.replies())?;
        Ok(thread)
    }

    fn list(&self) -> Screen {
        let source = &self.page.source;
        Ok(views::thread_list(&source.status()?, &source.threads()?, &source.drafts()?))
    }

    fn leave(&self, once: Result<Once, SourceError>, at: &str) -> Response {
        match once {
            Ok(once) => *held(&self.once) = Some(once),
            Err(why) => return self.page.refuse(why, at),
        }
        go(at)
    }
}

pub async fn home(State(page): Shared, headers: HeaderMap) -> Screen {
    match page.signed_in(&headers).map(|visit| visit.list()) {
        None | Some(Err(SourceError::Locked)) => {
            Ok(views::locked(&page.source.status()?, page.take_notice()))
        }
        Some(list) => Ok(views::home(list?, page.take_notice())),
    }
}

pub async fn live_home(visit: SignedIn) -> Screen {
    visit.list()
}

pub async fn thread(visit: SignedIn, Path(id): Path<u32>, Query(which): Query<Which>) -> Screen {
    let (page, thread) = (&visit.page, visit.show(id)?);
    views::thread(&page.source, &thread, &page.sheet(Some(id), which)?, page.take_notice())
}

pub async fn live_thread(visit: SignedIn, Path(id): Path<u32>) -> Screen {
    Ok(views::messages(&visit.page.source.status()?, &visit.show(id)?, false))
}

pub async fn ask_restore(visit: SignedIn) -> Markup {
    let typed = match held(&visit.once).take() {
        Some(Once::MistypedPhrase(typed)) => typed,
        _ => String::new(),
    };
    views::restore(&typed, visit.page.take_notice())
}

pub async fn restore(visit: SignedIn, Form(Typed { phrase }): Form<Typed>) -> Response {
    match block_in_place(|| visit.page.source.restore(phrase.clone())) {
        Ok(id) => go(&format!("thread-{id}")),
        Err(why) => {
            *held(&visit.once) = Some(Once::MistypedPhrase(phrase));
            visit.page.refuse(why, "restore")
        }
    }
}

/// The words are shown once for each giving of the passphrase.
pub async fn show_phrase(visit: SignedIn, Path(id): Path<u32>) -> Screen {
    match held(&visit.once).take() {
        Some(Once::Phrase(of, phrase)) if of == id => Ok(views::phrase(id, &phrase)),
        _ => Ok(views::ask_phrase(visit.thread(id)?.id, visit.page.take_notice())),
    }
}

pub async fn phrase(visit: SignedIn, Path(id): Path<u32>, Form(typed): Form<Typed>) -> Response {
    let source = &visit.page.source;
    let phrase =
        block_in_place(|| source.unlock(typed.phrase)).and_then(|()| source.restore_phrase(id));
    visit.leave(phrase.map(|phrase| Once::Phrase(id, phrase)), &format!("phrase-{id}"))
}

pub async fn show_receipts(visit: SignedIn, Path(id): Path<u32>) -> Screen {
    match held(&visit.once).take() {
        Some(Once::Receipts(of, trace)) if of == id => Ok(views::receipts(id, &trace)),
        _ => Ok(views::ask_receipts(visit.thread(id)?.id, visit.page.take_notice())),
    }
}

pub async fn receipts(visit: SignedIn, Path(id): Path<u32>) -> Response {
    let trace = block_in_place(|| visit.page.source.trace(id));
    visit.leave(trace.map(|trace| Once::Receipts(id, trace)), &format!("receipts-{id}"))
}

pub async fn ask_clear(visit: SignedIn, Path(id): Path<u32>) -> Screen {
    Ok(views::ask_clear(&visit.thread(id)?, visit.page.take_notice()))
}

pub async fn ask_delete(visit: SignedIn, Path(id): Path<u32>) -> Screen {
    let drafted = visit.page.source.drafts()?.iter().any(|draft| draft.thread == Some(id));
    Ok(views::ask_delete(&visit.thread(id)?, drafted, visit.page.take_notice()))
}

const CHANGED: &str = "the conversation has changed since you were asked; look again";

pub async fn clear(visit: SignedIn, Path(id): Path<u32>, Form(asked): Form<Confirmed>) -> Reply {
    if visit.thread(id)?.messages.len() > asked.messages {
        return Ok(visit.page.refuse(CHANGED, &format!("clear-{id}")));
    }
    visit.page.source.clear(id)?;
    Ok(visit.page.say(Notice::Done("the old messages are erased".into()), &format!("thread-{id}")))
}

pub async fn delete(visit: SignedIn, Path(id): Path<u32>, Form(asked): Form<Confirmed>) -> Reply {
    match visit.thread(id) {
        Ok(thread) if thread.messages.len() > asked.messages => {
            return Ok(visit.page.refuse(CHANGED, &format!("delete-{id}")));
        }
        Ok(_) => visit.page.source.delete(id)?,
        // A second press.
        Err(SourceError::Refused(Refused::UnknownThread)) => {}
        Err(other) => return Err(other),
    }
    Ok(visit.page.say(Notice::Done("the conversation is deleted".into()), ""))
}
