//! The time from a press of Send until its message is on disk, which can be over a minute.
//!
//! A screen that showed the message meanwhile would confirm what a power cut can still undo, and one
//! that left it out would invite a second sending. So every screen says only that it is being saved.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;

use axum::extract::{Query, Request, State};
use axum::http::{StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};

use super::{Shared, SignedIn, Words, views};

/// How many are under way.
#[derive(Default)]
pub struct Sends(AtomicUsize);

/// One that is under way until this is dropped.
pub struct Sending<'a>(&'a Sends);

impl Sends {
    pub fn begin(&self) -> Sending<'_> {
        self.0.fetch_add(1, SeqCst);
        Sending(self)
    }
}

impl Drop for Sending<'_> {
    fn drop(&mut self) {
        self.0.0.fetch_sub(1, SeqCst);
    }
}

/// Stands in for a screen that shows messages or drafts. A live part is told to stay as it is,
/// and afterwards where its editor's Send led, in case the browser was stopped on the way there.
pub async fn guard(State(page): Shared, t: Words, request: Request, next: Next) -> Response {
    let visit = SignedIn::of(&page, page.sessions.peek(request.headers()));
    if visit.is_none() {
        next.run(request).await
    } else if page.sends.0.load(SeqCst) == 0 {
        let sequel = Query::try_from_uri(request.uri()).ok().and_then(|it| page.sequel(it.0));
        (sequel.map(|screen| [("x-sequel", screen)]), next.run(request).await).into_response()
    } else if super::is_live(request.uri()) {
        StatusCode::NO_CONTENT.into_response()
    } else {
        ([(header::REFRESH, "1")], views::saving(t)).into_response()
    }
}
