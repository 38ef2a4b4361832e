//! The desk's pages: plain forms, rendered here, with a script that adds the keyboard
//! and keeps an open page up to date.
//!
//! Nothing that a source wrote, and no search, ever goes into an address or a title, because
//! browsers keep those. They keep a form's fields too, so every post is answered with a redirect.

mod actions;
mod cards;
mod confirm;
mod details;
mod door;
mod factor;
mod group;
mod late;
mod log;
mod mail;
mod parts;
mod picture;
mod reader;
mod recipients;
mod remote;
mod settings;
mod visit;

use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::Router;
use axum::extract::DefaultBodyLimit;
use axum::http::StatusCode;
use axum::middleware::from_fn_with_state;
use axum::response::{IntoResponse, Redirect, Response};
use axum::routing::{get, post};
use lanternwire_web::{Sessions, asset};

use self::visit::{Recent, Session};
use crate::draft::MAX_DRAFT;
use crate::{Error, Service};

/// How long a session lasts without use, unless whoever serves the pages says otherwise.
pub const IDLE_LIMIT: Duration = Duration::from_secs(30 * 60);

/// Room for two of the longest drafts with every byte escaped.
const MAX_FORM: usize = 8 * MAX_DRAFT;

const SCRIPT: &str = concat!(
    include_str!("carried.js"),
    include_str!("turns.js"),
    include_str!("list.js"),
    include_str!("settling.js"),
    include_str!("keys.js"),
    include_str!("live.js")
);

type App = Arc<Shared>;

struct Shared {
    service: Arc<Service>,
    sessions: Sessions<Arc<Session>>,
    late: Arc<Mutex<late::Late>>,
    /// Only at the door for other machines.
    failures: Option<Mutex<remote::Failures>>,
    /// Why a sign-in failed, and the name that it gave.
    refusals: Mutex<Recent<(String, String)>>,
    /// By the form that signed in. It is held while one does.
    entries: Mutex<Recent<door::Entry>>,
}

pub fn routes(service: Arc<Service>, idle_limit: Duration) -> Router {
    local_and_remote_routes(service, idle_limit).0
}

/// For loopback, and for a proxy. The second takes no sign-in without a second factor.
pub fn local_and_remote_routes(service: Arc<Service>, idle_limit: Duration) -> (Router, Router) {
    let (sessions, late) = (Sessions::new(idle_limit), Arc::default());
    let door = |sessions, failures| {
        let (service, late, (refusals, entries)) =
            (service.clone(), Arc::clone(&late), Default::default());
        routes_of(Arc::new(Shared { service, sessions, late, failures, refusals, entries }))
    };
    (door(sessions.clone(), None), door(sessions.for_https(), Some(Mutex::default())))
}

fn routes_of(app: App) -> Router {
    let shared = app.sessions.routes();
    Router::new()
        .route("/", get(mail::page))
        .route("/pulse", get(mail::pulse))
        .route("/search", post(mail::search))
        .route("/login", get(door::page).post(door::login))
        .route("/logout", post(door::logout))
        .route("/lock", post(door::lock))
        .route("/act", post(actions::act))
        .route("/draft", post(actions::draft))
        .route("/kept", post(actions::kept))
        .route("/confirm", get(confirm::page).post(confirm::answer))
        .route("/settings", get(settings::page).post(settings::change))
        .route("/factor", get(factor::page).post(factor::change))
        .route("/picture", get(picture::png))
        .route("/log", get(log::page))
        .route("/desk.css", asset("text/css", include_str!("desk.css")))
        .route("/desk.js", asset("text/javascript", SCRIPT))
        .layer(DefaultBodyLimit::max(MAX_FORM))
        .with_state(app.clone())
        .merge(shared.layer(from_fn_with_state(app, door::turn_out_former_staff)))
}

/// Runs to its end even if the browser stops waiting, as it does at a second click.
async fn blocking<R: Send + 'static>(
    work: impl FnOnce() -> Result<R, Error> + Send + 'static,
) -> Result<R, Error> {
    tokio::task::spawn_blocking(work).await.map_err(std::io::Error::from)?
}

impl IntoResponse for Error {
    fn into_response(self) -> Response {
        match self {
            Self::Locked => Redirect::to("./login").into_response(),
            Self::MustEnrol => Redirect::to(factor::HERE).into_response(),
            other => (StatusCode::BAD_REQUEST, parts::sentence(&other)).into_response(),
        }
    }
}
