//! Logins: random cookies that lapse when left idle.
//!
//! Sessions live in memory only, so stopping the program signs everyone out.

use std::collections::HashMap;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use axum::http::{HeaderMap, HeaderName, header};

/// Past this many sessions, opening one ends the longest idle.
const MAX_SESSIONS: usize = 64;

/// The open sessions of one page, each holding a `T`.
pub struct Sessions<T> {
    cookie: String,
    idle_limit: Duration,
    open: Mutex<HashMap<String, (Instant, T)>>,
}

impl<T: Clone> Sessions<T> {
    /// Browsers share cookies between ports, so each page on a host needs its own `cookie` name.
    pub fn new(cookie: impl Into<String>, idle_limit: Duration) -> Self {
        Self { cookie: cookie.into(), idle_limit, open: Mutex::default() }
    }

    /// Starts a session. The result is the header to put in the response.
    pub fn open(&self, value: T) -> [(HeaderName, String); 1] {
        let token = hex::encode(rand::random::<[u8; 32]>());
        let cookie = format!("{}={token}; Path=/; HttpOnly; SameSite=Strict", self.cookie);
        let mut open = self.live();
        if open.len() >= MAX_SESSIONS {
            let oldest = open.values().map(|(used, _)| *used).min();
            open.retain(|_, (used, _)| Some(*used) != oldest);
        }
        open.insert(token, (Instant::now(), value));
        [(header::SET_COOKIE, cookie)]
    }

    /// The request's session, which counts as used.
    pub fn get(&self, headers: &HeaderMap) -> Option<T> {
        let mut open = self.live();
        let (used, value) = open.get_mut(self.token(headers)?)?;
        *used = Instant::now();
        Some(value.clone())
    }

    /// The request's session, for a background refresh that must not keep it alive.
    pub fn peek(&self, headers: &HeaderMap) -> Option<T> {
        self.live().get(self.token(headers)?).map(|(_, value)| value.clone())
    }

    /// Ends the request's session.
    pub fn close(&self, headers: &HeaderMap) {
        if let Some(token) = self.token(headers) {
            self.live().remove(token);
        }
    }

    /// Ends every session whose value fails `keep`.
    pub fn retain(&self, keep: impl Fn(&T) -> bool) {
        self.live().retain(|_, (_, value)| keep(value));
    }

    pub fn is_empty(&self) -> bool {
        self.live().is_empty()
    }

    fn live(&self) -> MutexGuard<'_, HashMap<String, (Instant, T)>> {
        let mut open = self.open.lock().unwrap_or_else(PoisonError::into_inner);
        open.retain(|_, (used, _)| used.elapsed() < self.idle_limit);
        open
    }

    fn token<'a>(&self, headers: &'a HeaderMap) -> Option<&'a str> {
        let lines = headers.get_all(header::COOKIE).iter().filter_map(|line| line.to_str().ok());
        lines
            .flat_map(|line| line.split(';'))
            .find_map(|pair| pair.trim().strip_prefix(&self.cookie)?.strip_prefix('='))
    }
}
