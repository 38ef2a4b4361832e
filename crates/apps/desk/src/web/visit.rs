//! What the desk remembers of someone who is signed in, and how their forms are answered.

use std::collections::VecDeque;
use std::str::FromStr;
use std::sync::{Arc, Mutex, MutexGuard};

use axum::extract::FromRequestParts;
use axum::http::HeaderMap;
use axum::http::request::Parts;
use axum::response::Redirect;
use lanternwire_machine::Io;
use lanternwire_protocol::codec;
use serde::Deserialize;

use super::cards::Unsaved;
use super::confirm::Question;
use super::{App, parts};
use crate::deletion::Undo;
use crate::draft::{Writer, mark_of};
use crate::service::hold;
use crate::{Code, Desk, Enrolment, Error, Login};

/// A request from someone who is signed in.
pub(super) struct Visit {
    pub(super) app: App,
    session: Arc<Session>,
    /// A page's own refresh, which nobody may be looking at.
    pub(super) background: bool,
}

/// One browser's. Its tabs share it, so whatever a page depends on has a number in that page.
pub(super) struct Session {
    memory: Mutex<Memory>,
    /// How each form went. It is held while one acts.
    acted: Mutex<Recent<Outcome>>,
    /// Held from reading the login until the desk has given its successor.
    at_desk: Mutex<()>,
    /// How signing in went.
    arrival: Outcome,
}

pub(super) struct Memory {
    pub(super) login: Login,
    pub(super) searches: Recent<String>,
    pub(super) questions: Recent<Arc<Question>>,
    pub(super) deletions: Recent<Undo>,
    pub(super) flash: Option<Flash>,
    /// Shown once, in the next page of settings.
    pub(super) unsaved: Option<Unsaved>,
    /// The second factor that is being set up. No other session is shown it.
    pub(super) offered: Option<Enrolment>,
    /// The ticks of the list that was last acted on, for a next page that has no script to keep them.
    pub(super) ticks: Vec<String>,
}

/// Where a form leads, and what is said there.
#[derive(Clone)]
pub(super) struct Outcome {
    pub(super) next: String,
    pub(super) flash: Option<Flash>,
}

/// Shown once, on the next page.
#[derive(Clone)]
pub(super) enum Flash {
    Good(String),
    Bad(String),
    /// With the deletion's number.
    Deleted(String, u64),
    /// Text whose thread has been erased.
    Orphan(String),
    /// A set-up code, and whose it is.
    SetUpCode(String, String),
    /// A new second factor's recovery codes.
    Codes(Vec<String>),
}

/// The last few of something, each under a number.
pub(super) struct Recent<T>(VecDeque<(u64, T)>);

#[derive(Deserialize)]
#[serde(transparent)]
pub(super) struct Fields(Vec<(String, String)>);

impl Session {
    pub(super) fn new(login: Login, arrival: Outcome) -> Arc<Self> {
        let (searches, questions, deletions, acted, offered, ticks) = Default::default();
        let memory = Mutex::new(Memory {
            login,
            searches,
            questions,
            deletions,
            flash: None,
            unsaved: None,
            offered,
            ticks,
        });
        Arc::new(Self { memory, acted, at_desk: Mutex::default(), arrival })
    }

    /// Answers the form that signed in.
    pub(super) fn greet(&self) -> Redirect {
        hold(&self.memory).flash = self.arrival.flash.clone();
        Redirect::to(&self.arrival.next)
    }
}

impl FromRequestParts<App> for Visit {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, app: &App) -> Result<Self, Error> {
        Self::of(app, &parts.headers)
    }
}

impl Visit {
    pub(super) fn of(app: &App, headers: &HeaderMap) -> Result<Self, Error> {
        // The page's own refreshes must not keep an abandoned session alive.
        Self::find(app, headers, headers.contains_key("x-background"))
    }

    /// For what a page asks by itself, whether or not anyone is there.
    pub(super) fn unattended(app: &App, headers: &HeaderMap) -> Result<Self, Error> {
        Self::find(app, headers, true)
    }

    fn find(app: &App, headers: &HeaderMap, background: bool) -> Result<Self, Error> {
        let sessions = &app.sessions;
        let session = if background { sessions.peek(headers) } else { sessions.get(headers) };
        Ok(Self { app: app.clone(), session: session.ok_or(Error::Locked)?, background })
    }

    pub(super) fn memory(&self) -> MutexGuard<'_, Memory> {
        hold(&self.session.memory)
    }

    pub(super) fn writer(&self) -> Writer {
        let member = self.memory().login.member.clone();
        hold(&self.app.late).writer(&member)
    }

    /// It blocks, so it belongs inside [`super::blocking`].
    pub(super) fn with<R: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Desk, &Login, &mut Io) -> Result<R, Error> + Send + 'static,
    ) -> Result<R, Error> {
        self.renewing(move |desk, login, io| Ok((work(desk, login, io)?, login.clone())))
    }

    /// For work that also gives a new login. No other request of the session can find the old one refused.
    pub(super) fn renewing<R: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Desk, &Login, &mut Io) -> Result<(R, Login), Error> + Send + 'static,
    ) -> Result<R, Error> {
        let _turn = hold(&self.session.at_desk);
        let login = self.memory().login.clone();
        let (done, login) = self.app.service.with(move |desk, io| work(desk, &login, io))?;
        self.memory().login = login;
        Ok(done)
    }

    /// The same, for work that gives nothing else.
    pub(super) fn renew(
        &self,
        work: impl FnOnce(&mut Desk, &Login, &mut Io) -> Result<Login, Error> + Send + 'static,
    ) -> Result<(), Error> {
        self.renewing(move |desk, login, io| Ok(((), work(desk, login, io)?)))
    }

    /// Acts on a form once. If the same form comes again, it is answered as it was the first time.
    /// One that is refused leads `back`, where it says why.
    pub(super) fn once(
        &self,
        form: &Fields,
        back: String,
        act: impl FnOnce() -> Result<Outcome, Error>,
    ) -> Result<Redirect, Error> {
        let (mut acted, number) = (hold(&self.session.acted), mark_of(&codec::bare(&form.0)));
        let outcome = match acted.get(number).cloned().map_or_else(act, Ok) {
            Ok(outcome) => acted.put(number, outcome).clone(),
            Err(Error::Locked) => return Err(Error::Locked),
            Err(error) => Outcome::to(back).with(Flash::Bad(parts::sentence(&error))),
        };
        self.memory().flash = outcome.flash;
        Ok(Redirect::to(&outcome.next))
    }

    /// Waits for any form that is acting, since a change of passphrase renews the login last.
    pub(super) fn check_member(&self) -> Result<(), Error> {
        let _acting = hold(&self.session.acted);
        self.with(|desk, login, _| desk.signed_in(login))
    }

    /// For what would let whoever finds an unlocked screen keep the desk's secrets.
    pub(super) fn check(&self, passphrase: &str) -> Result<(), Error> {
        let me = self.memory().login.name().to_owned();
        self.app.service.check(&me, passphrase).map(drop).map_err(|error| match error {
            Error::Login => Error::WrongPassphrase,
            error => error,
        })
    }

    /// For changing a second factor, which takes a new code from a member who has one. A session that
    /// has spent the last recovery code needs no other, or a lost app could never be replaced.
    pub(super) fn check_with_code(&self, form: &Fields) -> Result<(), Error> {
        self.check(form.get("current"))?;
        let code = Code::Once(form.text("code"));
        self.renew(move |desk, login, io| {
            desk.signed_in(login)?;
            if login.by_last_spare {
                Ok(login.clone())
            } else {
                desk.check_code(login.clone(), &code, io)
            }
        })?;
        Ok(())
    }
}

impl Outcome {
    pub(super) fn to(next: String) -> Self {
        Self { next, flash: None }
    }

    pub(super) fn with(self, flash: Flash) -> Self {
        Self { flash: Some(flash), ..self }
    }

    pub(super) fn saying(self, news: impl Into<String>) -> Self {
        self.with(Flash::Good(news.into()))
    }
}

impl<T> Recent<T> {
    const MOST: usize = 64;

    pub(super) fn add(&mut self, value: T) -> u64 {
        let number = rand::random();
        self.put(number, value);
        number
    }

    pub(super) fn put(&mut self, number: u64, value: T) -> &T {
        self.take(number);
        self.0.truncate(Self::MOST - 1);
        self.0.push_front((number, value));
        &self.0[0].1
    }

    pub(super) fn get(&self, number: u64) -> Option<&T> {
        self.iter().find(|(held, _)| *held == number).map(|(_, value)| value)
    }

    pub(super) fn take(&mut self, number: u64) -> Option<T> {
        let place = self.0.iter().position(|(held, _)| *held == number)?;
        self.0.remove(place).map(|(_, value)| value)
    }

    /// The oldest first.
    pub(super) fn iter(&self) -> impl Iterator<Item = &(u64, T)> {
        self.0.iter().rev()
    }
}

impl<T> Default for Recent<T> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl Fields {
    pub(super) fn all(&self, wanted: &'static str) -> impl Iterator<Item = &str> {
        self.0.iter().filter(move |(name, _)| name == wanted).map(|(_, value)| value.as_str())
    }

    /// In parts, each of which begins with a field of this name.
    pub(super) fn split_at(&self, name: &str) -> Vec<Self> {
        self.0.chunk_by(|_, next| next.0 != name).map(|part| Self(part.to_vec())).collect()
    }

    pub(super) fn get(&self, wanted: &'static str) -> &str {
        self.all(wanted).next().unwrap_or_default()
    }

    pub(super) fn has(&self, wanted: &'static str) -> bool {
        !self.get(wanted).is_empty()
    }

    pub(super) fn parse<T: FromStr>(&self, wanted: &'static str) -> Option<T> {
        self.get(wanted).trim().parse().ok()
    }

    /// Browsers send each line break as CRLF, whatever was typed.
    pub(super) fn text(&self, wanted: &'static str) -> String {
        self.get(wanted).replace("\r\n", "\n")
    }
}
