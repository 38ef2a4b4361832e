//! Getting in and out: a new passphrase, unlocking, locking and wiping.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use axum::extract::{Form, State};
use axum::http::HeaderMap;
use axum::response::{IntoResponse, Response};
use maud::Markup;

use super::{Notice, Page, Reply, Session, Shared, Words, go, held, views};
use crate::phrase::normalised;
use crate::platform::page::{self as platform, block_in_place};
use crate::{SourceError, new_passphrase};

/// The forms that work without signing in, and whose failures the lock screen shows.
pub const DOORS: [&str; 5] = ["/begin", "/start", "/unlock", "/wipe", "/language"];

#[derive(serde::Deserialize)]
pub struct Typed {
    pub phrase: String,
}

/// The words are drawn here and not where they are shown, so neither Back nor a reload shows words
/// that were never going to be used.
pub async fn begin(State(page): Shared, headers: HeaderMap) -> Response {
    match page.sessions.get(&headers) {
        Some(_) => go("start"),
        None => {
            let choosing = Session::Choosing(new_passphrase().into());
            let cookie = page.sessions.open(choosing);
            page.has_offered.store(true, SeqCst);
            (cookie, go("start")).into_response()
        }
    }
}

pub async fn show_words(State(page): Shared, t: Words, headers: HeaderMap) -> Response {
    match page.sessions.get(&headers) {
        Some(Session::Choosing(words)) => {
            views::start(t, &words, &page.take_mistyped("start"), page.take_door_notice())
                .into_response()
        }
        _ => go(""),
    }
}

pub async fn start(State(page): Shared, headers: HeaderMap, Form(typed): Form<Typed>) -> Reply {
    let _keys = platform::keys_for(&page.source, &typed.phrase).await?;
    block_in_place(|| {
        let _door = held(&page.door);
        let Some(Session::Choosing(words)) = page.sessions.get(&headers) else {
            // Either a second press, and the words work, or a screen that was left too long.
            return Ok(match page.source.unlock(typed.phrase) {
                Ok(()) => sign_in(&page),
                Err(_) => page.say_at_door(Notice::refused("passphrase-void"), ""),
            });
        };
        if normalised(&typed.phrase) != normalised(&words) {
            page.hold_mistyped(typed.phrase, "start");
            return Ok(page.say_at_door(Notice::refused("passphrase-differs"), "start"));
        }
        // This session lasts until the next begins, or its screen would leave before the answer.
        page.sessions.retain(|session| !session.is_signed_in());
        page.forget_vault();
        page.source.create(words.to_string())?;
        page.has_offered.store(false, SeqCst);
        let is_same = page.sessions.replace(&headers, Session::SignedIn(Arc::default()));
        page.sessions.retain(Session::is_signed_in);
        Ok(if is_same { go("") } else { sign_in(&page) })
    })
}

pub async fn unlock(State(page): Shared, Form(typed): Form<Typed>) -> Reply {
    let _keys = platform::keys_for(&page.source, &typed.phrase).await?;
    block_in_place(|| {
        let _door = held(&page.door);
        match page.source.unlock(typed.phrase.clone()) {
            Err(why @ (SourceError::WrongPassphrase | SourceError::Unreadable)) => {
                page.hold_mistyped(typed.phrase, "");
                Ok(page.say_at_door(Notice::refused(why), ""))
            }
            unlocked => unlocked.map(|()| sign_in(&page)),
        }
    })
}

/// Whoever has written down a passphrase, and left its screen to lock, must not go on trusting it.
pub fn void_words(page: &Page) -> Option<Notice> {
    let is_void = page.sessions.is_empty() && page.has_offered.swap(false, SeqCst);
    is_void.then(|| Notice::refused("passphrase-void"))
}

fn sign_in(page: &Page) -> Response {
    page.has_offered.store(false, SeqCst);
    page.sessions.retain(Session::is_signed_in);
    (page.sessions.open(Session::SignedIn(Arc::default())), go("")).into_response()
}

pub async fn lock(State(page): Shared) -> Reply {
    platform::sealed(&page.source).await?;
    page.lock().map(|()| go(""))
}

pub async fn ask_wipe(t: Words) -> Markup {
    views::wipe(t)
}

pub async fn wipe(State(page): Shared) -> Result<Response, SourceError> {
    block_in_place(|| {
        let _door = held(&page.door);
        page.sessions.retain(|_| false);
        page.source.wipe()?;
        page.forget_vault();
        Ok(page.say_at_door(Notice::done("wiped"), ""))
    })
}
