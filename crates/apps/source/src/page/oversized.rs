//! An editor's form that is too large to read.
//!
//! Its text can't be handed back, so the browser must not let go of it. The answer has no content,
//! which leaves the screen as it is. A frame on that screen then says why, with no script.

use std::time::Duration;

use axum::body::Body;
use axum::extract::{Request, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::middleware::Next;
use axum::response::IntoResponse;
use http_body_util::BodyExt;
use web_time::Instant;

use super::{MAX_FORM, Reply, Shared, SignedIn, Words, held, views};

const SAID_FOR: Duration = Duration::from_secs(15);

/// A form, or `None` if it is over the limit. It reads to the end all the same, since a browser that
/// is cut off shows an error in the screen's place.
pub async fn read(mut body: Body, limit: usize) -> Result<Option<Vec<u8>>, axum::Error> {
    let mut form = Vec::new();
    while let Some(frame) = body.frame().await.transpose()? {
        if let Some(bytes) = frame.data_ref().filter(|_| form.len() <= limit) {
            form.extend_from_slice(bytes);
        }
    }
    Ok(Some(form).filter(|form| form.len() <= limit))
}

pub async fn guard(State(page): Shared, request: Request, next: Next) -> Reply {
    let (parts, body) = request.into_parts();
    if let Some(form) = read(body, MAX_FORM).await.map_err(crate::SourceError::system)? {
        return Ok(next.run(Request::from_parts(parts, Body::from(form))).await);
    }
    // Nothing may keep a text on the screen against a lock.
    if super::editor::locks(&parts.uri) {
        page.lock()?;
        return Ok(page.refuse("unsent-huge", ""));
    }
    *held(&page.oversized_at) = Some(Instant::now());
    Ok(StatusCode::NO_CONTENT.into_response())
}

pub async fn frame(State(page): Shared, t: Words, headers: HeaderMap) -> impl IntoResponse {
    let is_recent = SignedIn::of(&page, page.sessions.peek(&headers)).is_some()
        && held(&page.oversized_at).is_some_and(|at| at.elapsed() < SAID_FOR);
    ([(header::REFRESH, "3")], views::oversized(t, is_recent))
}
