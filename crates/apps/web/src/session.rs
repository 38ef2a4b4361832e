//! Logins: random cookies that lapse when left idle, and what lets an open page follow its own.
//!
//! Sessions live in memory only, so stopping the program signs everyone out.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant, SystemTime};

use axum::Router;
use axum::extract::State;
use axum::http::{HeaderMap, HeaderName, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use maud::html;

use crate::{asset, page};

/// Past this many sessions, opening one ends the longest idle.
const MAX_SESSIONS: usize = 64;

const COOKIE: &str = "session=";

/// How often a page without scripts asks whether to cover itself, in seconds.
const CURTAIN_CHECK: &str = "2";

/// The open sessions of one [`Private`](crate::Private) page, each holding a `T`. Clones share them.
#[derive(Clone)]
pub struct Sessions<T> {
    idle_limit: Duration,
    open: Arc<Mutex<HashMap<String, (LastUse, T)>>>,
}

/// The steady clock stands still while the machine sleeps, and the calendar can be set back.
#[derive(Clone, Copy)]
struct LastUse {
    steady: Instant,
    calendar: SystemTime,
}

impl LastUse {
    fn now() -> Self {
        Self { steady: Instant::now(), calendar: SystemTime::now() }
    }

    /// By whichever clock has moved further, in either direction.
    fn idle(self) -> Duration {
        self.steady.elapsed().max(self.calendar.elapsed().unwrap_or_else(|back| back.duration()))
    }
}

impl<T: Clone + Send + 'static> Sessions<T> {
    pub fn new(idle_limit: Duration) -> Self {
        Self { idle_limit, open: Arc::default() }
    }

    /// What a [`signed_in_page`](crate::signed_in_page) asks for. Its script gets `/session` to
    /// learn whether the session lasts, and posts there when someone types, points or scrolls.
    pub fn routes(&self) -> Router {
        let pulse = async |State(all): State<Self>, headers| all.tell(all.peek(&headers));
        let touch = async |State(all): State<Self>, headers| all.tell(all.get(&headers));
        let cover = async |State(all): State<Self>, headers| curtain(all.peek(&headers).is_none());
        Router::new()
            .route("/session", get(pulse).post(touch))
            .route("/curtain", get(cover))
            .route("/session.js", asset("text/javascript", include_str!("session.js")))
            .with_state(self.clone())
    }

    fn tell(&self, session: Option<T>) -> Response {
        match session {
            Some(_) => self.idle_limit.as_millis().to_string().into_response(),
            None => StatusCode::UNAUTHORIZED.into_response(),
        }
    }

    /// Starts a session. The result is the header to put in the response.
    pub fn open(&self, value: T) -> [(HeaderName, String); 1] {
        let token = hex::encode(rand::random::<[u8; 32]>());
        let cookie = format!("{COOKIE}{token}; HttpOnly; SameSite=Strict");
        let mut open = self.live();
        if open.len() >= MAX_SESSIONS {
            let oldest = open.values().map(|(used, _)| used.steady).min();
            open.retain(|_, (used, _)| Some(used.steady) != oldest);
        }
        open.insert(token, (LastUse::now(), value));
        [(header::SET_COOKIE, cookie)]
    }

    /// The request's session, which counts as used.
    pub fn get(&self, headers: &HeaderMap) -> Option<T> {
        let mut open = self.live();
        tokens(headers).find_map(|token| {
            let (used, value) = open.get_mut(token)?;
            *used = LastUse::now();
            Some(value.clone())
        })
    }

    /// The request's session, for a background refresh that must not keep it alive.
    pub fn peek(&self, headers: &HeaderMap) -> Option<T> {
        let open = self.live();
        tokens(headers).find_map(|token| open.get(token)).map(|(_, value)| value.clone())
    }

    /// Ends the request's session.
    pub fn close(&self, headers: &HeaderMap) {
        self.live().retain(|held, _| tokens(headers).all(|token| token != held));
    }

    /// Ends every session whose value fails `keep`.
    pub fn retain(&self, keep: impl Fn(&T) -> bool) {
        self.live().retain(|_, (_, value)| keep(value));
    }

    pub fn is_empty(&self) -> bool {
        self.live().is_empty()
    }

    fn live(&self) -> MutexGuard<'_, HashMap<String, (LastUse, T)>> {
        let mut open = self.open.lock().unwrap_or_else(PoisonError::into_inner);
        open.retain(|_, (used, _)| used.idle() < self.idle_limit);
        open
    }
}

/// All of them, since a page on another port can add cookies of the same name.
fn tokens(headers: &HeaderMap) -> impl Iterator<Item = &str> {
    let lines = headers.get_all(header::COOKIE).iter().filter_map(|line| line.to_str().ok());
    lines.flat_map(|line| line.split(';')).filter_map(|pair| pair.trim().strip_prefix(COOKIE))
}

/// Once down it stays down, since the page beneath may be somebody else's by the next sign-in.
fn curtain(down: bool) -> Response {
    if down {
        let words = html! { .curtain { h1 { "Locked" } p { "Reload this page to unlock it." } } };
        page("Locked", &[], words).into_response()
    } else {
        let clear = html! { .curtain.clear {} };
        ([(header::REFRESH, CURTAIN_CHECK)], page("Open", &[], clear)).into_response()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_session_lapses_on_either_clock() {
        const LIMIT: Duration = Duration::from_secs(60);
        let outlasts = |pass: fn(&mut LastUse)| {
            let sessions = Sessions::new(LIMIT);
            sessions.open(());
            sessions.live().values_mut().for_each(|(used, ())| pass(used));
            !sessions.is_empty()
        };
        assert!(outlasts(|used| used.calendar -= LIMIT / 2));
        assert!(!outlasts(|used| used.calendar -= LIMIT), "the machine slept");
        assert!(!outlasts(|used| used.steady -= LIMIT), "the calendar was held back");
        assert!(!outlasts(|used| used.calendar += 2 * LIMIT), "the calendar was set back");
    }
}
