//! Logins: random cookies that lapse when left idle, and what lets an open page follow its own.
//!
//! Sessions live in memory only, so stopping the program signs everyone out.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use axum::Router;
use axum::extract::{RawQuery, State};
use axum::http::{HeaderMap, HeaderName, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use maud::html;
use web_time::{Instant, SystemTime};

use crate::language::ENGLISH;
use crate::page::document;
use crate::{Language, asset, page};

/// Past this many sessions, opening one ends the longest idle.
const MAX_SESSIONS: usize = 64;

/// How a cookie begins, and the attributes that it has besides the usual ones. A browser lets no other
/// host set one that begins `__Host-`.
type Cookie = (&'static str, &'static str);
const ON_LOOPBACK: Cookie = ("session=", "");
const OVER_HTTPS: Cookie = ("__Host-session=", "; Secure; Path=/");

/// The line of the script that a language's words replace.
const NO_WORDS: &str = "const WORDS = {};\n";

/// How often a page without scripts asks whether to cover itself, in seconds. A browser makes
/// an entry in its history for a refresh that takes longer.
const CURTAIN_CHECK: u8 = 1;

/// The open sessions of one [`Private`](crate::Private) page, each holding a `T`. Clones share them.
#[derive(Clone)]
pub struct Sessions<T> {
    idle_limit: Duration,
    cookie: Cookie,
    /// By the cookie's name and value, so that neither kind passes for the other.
    open: Arc<Mutex<HashMap<String, Session<T>>>>,
}

#[derive(Clone)]
struct Session<T> {
    /// Tells an open page whether the browser's session is still the one that it was shown to.
    number: u64,
    used: LastUse,
    value: T,
}

impl<T> Session<T> {
    fn new(value: T) -> Self {
        Self { number: rand::random(), used: LastUse::now(), value }
    }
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
        Self { idle_limit, cookie: ON_LOOPBACK, open: Arc::default() }
    }

    /// For the same page behind a proxy. [`Sessions::retain`] on either reaches the sessions of both.
    pub fn for_https(&self) -> Self {
        Self { cookie: OVER_HTTPS, ..self.clone() }
    }

    /// What a [`signed_in_page`](crate::signed_in_page) asks for. Its script gets `/session` to
    /// learn whether the session lasts, and posts there when someone types, points or scrolls.
    pub fn routes(&self) -> Router {
        self.routes_in(|_| &ENGLISH)
    }

    /// The same, for a page that has catalogues, and chooses a language for each request.
    pub fn routes_in(
        &self,
        language_of: impl Fn(&HeaderMap) -> &'static Language + Clone + Send + Sync + 'static,
    ) -> Router {
        let own = language_of.clone();
        let script = move |headers: HeaderMap| async move {
            let script =
                include_str!("session.js").replacen(NO_WORDS, &own(&headers).for_scripts(), 1);
            ([(header::CONTENT_TYPE, "text/javascript; charset=utf-8")], script)
        };
        let pulse = async |State(all): State<Self>, headers| all.tell(all.find(&headers, false));
        let touch = async |State(all): State<Self>, headers| all.tell(all.find(&headers, true));
        let cover = move |State(all): State<Self>, RawQuery(shown_to), headers| async move {
            let number = all.find(&headers, false).map(|session| session.number.to_string());
            curtain(
                language_of(&headers),
                number.filter(|number| shown_to.is_none_or(|earlier| earlier == *number)),
            )
        };
        Router::new()
            .route("/session", get(pulse).post(touch))
            .route("/curtain", get(cover))
            .route("/session.js", get(script))
            .route("/locked.js", asset("text/javascript", include_str!("locked.js")))
            .with_state(self.clone())
    }

    fn tell(&self, session: Option<Session<T>>) -> Response {
        match session {
            Some(Session { number, .. }) => {
                format!("{number} {}", self.idle_limit.as_millis()).into_response()
            }
            None => StatusCode::UNAUTHORIZED.into_response(),
        }
    }

    /// Starts a session. The result is the header to put in the response.
    pub fn open(&self, value: T) -> [(HeaderName, String); 1] {
        let token = format!("{}{}", self.cookie.0, hex::encode(rand::random::<[u8; 32]>()));
        let cookie = format!("{token}; HttpOnly; SameSite=Strict{}", self.cookie.1);
        let mut open = self.live();
        if open.len() >= MAX_SESSIONS {
            let oldest = open.values().map(|session| session.used.steady).min();
            open.retain(|_, session| Some(session.used.steady) != oldest);
        }
        open.insert(token, Session::new(value));
        [(header::SET_COOKIE, cookie)]
    }

    /// Gives the request's session, if it has one, a new value, which its open pages take for another
    /// session. The cookie stays, since a browser that has pressed again never gets this answer.
    pub fn replace(&self, headers: &HeaderMap, value: T) -> bool {
        let mut open = self.live();
        let token = tokens(headers, self.cookie).find(|token| open.contains_key(*token));
        token.and_then(|token| open.insert(token.to_owned(), Session::new(value))).is_some()
    }

    /// The request's session, which counts as used.
    pub fn get(&self, headers: &HeaderMap) -> Option<T> {
        self.find(headers, true).map(|session| session.value)
    }

    /// The request's session, for a background refresh that must not keep it alive.
    pub fn peek(&self, headers: &HeaderMap) -> Option<T> {
        self.find(headers, false).map(|session| session.value)
    }

    fn find(&self, headers: &HeaderMap, is_use: bool) -> Option<Session<T>> {
        let mut open = self.live();
        let token = tokens(headers, self.cookie).find(|token| open.contains_key(*token))?;
        let session = open.get_mut(token)?;
        if is_use {
            session.used = LastUse::now();
        }
        Some(session.clone())
    }

    /// Ends the request's session.
    pub fn close(&self, headers: &HeaderMap) {
        self.live().retain(|held, _| tokens(headers, self.cookie).all(|token| token != held));
    }

    /// Ends every session whose value fails `keep`.
    pub fn retain(&self, keep: impl Fn(&T) -> bool) {
        self.live().retain(|_, session| keep(&session.value));
    }

    pub fn any(&self, is: impl Fn(&T) -> bool) -> bool {
        self.live().values().any(|session| is(&session.value))
    }

    pub fn is_empty(&self) -> bool {
        self.live().is_empty()
    }

    fn live(&self) -> MutexGuard<'_, HashMap<String, Session<T>>> {
        let mut open = self.open.lock().unwrap_or_else(PoisonError::into_inner);
        open.retain(|_, session| session.used.idle() < self.idle_limit);
        open
    }
}

/// All of them, since a page on another port can add cookies of the same name.
fn tokens(headers: &HeaderMap, (start, _): Cookie) -> impl Iterator<Item = &str> {
    // Another's may hold any bytes, so each is decoded by itself.
    let lines = headers.get_all(header::COOKIE).iter();
    let pairs = lines.flat_map(|line| line.as_bytes().split(|byte| *byte == b';'));
    pairs
        .filter_map(|pair| str::from_utf8(pair).ok())
        .map(str::trim)
        .filter(move |pair| pair.starts_with(start))
}

/// Clear for as long as the session of that number lasts, and then down for good.
fn curtain(language: &Language, lasting: Option<String>) -> Response {
    let Some(number) = lasting else {
        let (heading, advice) = (language.say("script-locked"), language.say("curtain-advice"));
        let body = html! { .curtain { h1 { (heading) } p { (advice) } } };
        return document(language, &heading, &[], html! {}, body).into_response();
    };
    let again = [(header::REFRESH, format!("{CURTAIN_CHECK}; url=./curtain?{number}"))];
    (again, page("Open", &[], html! { .curtain.clear {} })).into_response()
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
            sessions.live().values_mut().for_each(|session| pass(&mut session.used));
            !sessions.is_empty()
        };
        assert!(outlasts(|used| used.calendar -= LIMIT / 2));
        assert!(!outlasts(|used| used.calendar -= LIMIT), "the machine slept");
        assert!(!outlasts(|used| used.steady -= LIMIT), "the calendar was held back");
        assert!(!outlasts(|used| used.calendar += 2 * LIMIT), "the calendar was set back");
    }
}
