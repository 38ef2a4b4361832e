//! The desk's pages: plain forms, rendered here, with a small script for the keyboard.
//!
//! Nothing that a source wrote, and no search, ever goes into an address or a title, because
//! browsers keep those.

mod actions;
mod mail;
mod parts;
mod reader;
mod settings;

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use axum::Router;
use axum::extract::{DefaultBodyLimit, FromRequestParts};
use axum::http::StatusCode;
use axum::http::request::Parts;
use axum::response::{IntoResponse, Redirect, Response};
use axum::routing::{get, post};
use lanternwire_machine::Io;
use lanternwire_web::{Sessions, asset};

use crate::{Desk, Error, Login, Service, ThreadId};

const IDLE_LIMIT: Duration = Duration::from_secs(30 * 60);

/// Room for the longest reply with every byte escaped.
const MAX_FORM: usize = 1 << 20;

type App = Arc<Shared>;

struct Shared {
    service: Arc<Service>,
    sessions: Sessions<Arc<Mutex<Session>>>,
}

struct Session {
    login: Login,
    search: String,
    /// Shown once on the next page, with whether it is good news.
    flash: Option<(bool, String)>,
    /// A reply or notes that were refused, so that they aren't lost.
    draft: Option<(ThreadId, &'static str, String)>,
}

/// A request from someone who is signed in.
struct Visit {
    app: App,
    session: Arc<Mutex<Session>>,
}

pub fn routes(service: Arc<Service>) -> Router {
    let sessions = Sessions::new(IDLE_LIMIT);
    let shared = sessions.routes();
    Router::new()
        .route("/", get(mail::page))
        .route("/pulse", get(mail::pulse))
        .route("/login", get(actions::login_page).post(actions::login))
        .route("/logout", post(actions::logout))
        .route("/lock", post(actions::lock))
        .route("/search", post(actions::search))
        .route("/act", post(actions::act))
        .route("/settings", get(settings::page).post(settings::change))
        .route("/desk.css", asset("text/css", include_str!("desk.css")))
        .route("/desk.js", asset("text/javascript", include_str!("desk.js")))
        .layer(DefaultBodyLimit::max(MAX_FORM))
        .with_state(Arc::new(Shared { service, sessions }))
        .merge(shared)
}

impl FromRequestParts<App> for Visit {
    type Rejection = Redirect;

    async fn from_request_parts(parts: &mut Parts, app: &App) -> Result<Self, Redirect> {
        // The page's own refreshes must not keep an abandoned session alive.
        let background = parts.headers.contains_key("x-background");
        let session = if background {
            app.sessions.peek(&parts.headers)
        } else {
            app.sessions.get(&parts.headers)
        };
        Ok(Self { app: app.clone(), session: session.ok_or(Redirect::to("./login"))? })
    }
}

impl Visit {
    fn session(&self) -> MutexGuard<'_, Session> {
        self.session.lock().unwrap_or_else(PoisonError::into_inner)
    }

    async fn with<R: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Desk, &Login, &mut Io) -> Result<R, Error> + Send + 'static,
    ) -> Result<R, Error> {
        let (service, login) = (self.app.service.clone(), self.session().login.clone());
        blocking(move || service.with(move |desk, io| work(desk, &login, io))).await
    }

    /// Goes on to `next`, which will show how the action went.
    fn finish(&self, result: Result<String, Error>, next: &str) -> Response {
        self.session().flash = match result {
            Ok(news) if news.is_empty() => None,
            Ok(news) => Some((true, news)),
            Err(Error::Locked) => return Error::Locked.into_response(),
            Err(error) => Some((false, parts::sentence(&error))),
        };
        Redirect::to(next).into_response()
    }
}

async fn blocking<R: Send + 'static>(
    work: impl FnOnce() -> Result<R, Error> + Send + 'static,
) -> Result<R, Error> {
    tokio::task::spawn_blocking(work).await.map_err(std::io::Error::from)?
}

impl IntoResponse for Error {
    fn into_response(self) -> Response {
        match self {
            Self::Locked => Redirect::to("./login").into_response(),
            other => (StatusCode::BAD_REQUEST, parts::sentence(&other)).into_response(),
        }
    }
}
