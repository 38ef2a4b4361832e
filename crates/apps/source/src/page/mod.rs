//! The phone-sized page that `lanternwire source serve` puts on loopback.
//!
//! The vault is open only while some browser is signed in, so it locks itself when left alone.

mod views;

use std::sync::{Arc, Weak};
use std::time::Duration;

use axum::Router;
use axum::extract::{Form, FromRequestParts, Path, State};
use axum::http::request::Parts;
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Redirect, Response};
use axum::routing::{get, post};
use lanternwire_client::Refused;
use lanternwire_web::{Sessions, asset};
use maud::Markup;
use serde::Deserialize;
use tokio::task::block_in_place;

use crate::phrase::normalised;
use crate::{Source, SourceError, Thread, new_passphrase};

const IDLE_LIMIT: Duration = Duration::from_secs(15 * 60);
const IDLE_CHECK: Duration = Duration::from_secs(20);

struct Page {
    source: Arc<Source>,
    sessions: Sessions<()>,
}

type Shared = State<Arc<Page>>;
type Reply = Result<Response, SourceError>;

/// The page's routes, for a multi-threaded runtime.
pub fn routes(source: Arc<Source>) -> Router {
    let page = Arc::new(Page { source, sessions: Sessions::new(IDLE_LIMIT) });
    let shared = page.sessions.routes();
    let watched = Arc::downgrade(&page);
    std::thread::spawn(move || lock_when_idle(&watched));
    Router::new()
        .route("/", get(home))
        .route("/live", get(live_home))
        .route("/start", get(async || views::start(&new_passphrase(), None)).post(start))
        .route("/unlock", post(unlock))
        .route("/lock", post(lock))
        .route("/wipe", get(async || views::wipe()).post(wipe))
        .route("/write", get(compose).post(send))
        .route("/restore", get(async |_: SignedIn| views::restore("", None)).post(restore))
        .route("/thread-{id}", get(thread).post(reply))
        .route("/live-{id}", get(live_thread))
        .route("/check-{id}", post(check))
        .route("/phrase-{id}", post(phrase))
        .route("/trace-{id}", post(trace))
        .route("/delete-{id}", post(delete))
        .route("/source.css", asset("text/css", include_str!("source.css")))
        .route("/source.js", asset("text/javascript", include_str!("source.js")))
        .with_state(page)
        .merge(shared)
}

fn lock_when_idle(page: &Weak<Page>) {
    let mut was_idle = false;
    while let Some(page) = page.upgrade() {
        // Twice in a row, so that it never falls between an unlocking and its sign-in.
        let idle = page.sessions.is_empty() && page.source.status().is_ok_and(|s| s.unlocked);
        if idle && was_idle {
            page.source.lock().ok();
        }
        was_idle = idle;
        drop(page);
        std::thread::sleep(IDLE_CHECK);
    }
}

/// A request from a browser that has given the passphrase.
struct SignedIn(Arc<Source>);

impl FromRequestParts<Arc<Page>> for SignedIn {
    type Rejection = SourceError;

    async fn from_request_parts(parts: &mut Parts, page: &Arc<Page>) -> Result<Self, SourceError> {
        let session = if parts.uri.path().starts_with("/live") {
            page.sessions.peek(&parts.headers)
        } else {
            page.sessions.get(&parts.headers)
        };
        session.map(|()| Self(page.source.clone())).ok_or(SourceError::Locked)
    }
}

impl IntoResponse for SourceError {
    fn into_response(self) -> Response {
        match self {
            Self::Locked => Redirect::to("./").into_response(),
            other => refused(views::failure(&other)),
        }
    }
}

fn refused(page: Markup) -> Response {
    (StatusCode::UNPROCESSABLE_ENTITY, page).into_response()
}

fn to_thread(id: u32) -> Response {
    Redirect::to(&format!("./thread-{id}")).into_response()
}

#[derive(Deserialize)]
struct Typed {
    phrase: String,
    /// The passphrase that was shown, when a new one is being confirmed.
    #[serde(default)]
    shown: String,
}

#[derive(Default, Deserialize)]
struct Draft {
    newsroom: Option<u16>,
    text: String,
}

impl Draft {
    /// A form sends each line break as CR LF, whatever was typed.
    fn text(&self) -> String {
        self.text.replace("\r\n", "\n")
    }
}

async fn home(State(page): Shared, headers: HeaderMap) -> Result<Markup, SourceError> {
    let status = page.source.status()?;
    if page.sessions.get(&headers).is_some() && status.unlocked {
        Ok(views::home(&status, &page.source.threads()?))
    } else {
        Ok(views::locked(&status, None))
    }
}

async fn live_home(SignedIn(source): SignedIn) -> Result<Markup, SourceError> {
    Ok(views::thread_list(&source.status()?, &source.threads()?))
}

fn sign_in(page: &Page) -> Response {
    (page.sessions.open(()), Redirect::to("./")).into_response()
}

async fn start(State(page): Shared, Form(Typed { phrase, shown }): Form<Typed>) -> Reply {
    if normalised(&phrase) != normalised(&shown) {
        return Ok(refused(views::start(
            &shown,
            Some("Those are not the words above. Try again."),
        )));
    }
    block_in_place(|| page.source.create(shown))?;
    page.sessions.retain(|()| false);
    Ok(sign_in(&page))
}

async fn unlock(State(page): Shared, Form(typed): Form<Typed>) -> Reply {
    match block_in_place(|| page.source.unlock(typed.phrase)) {
        Ok(()) => Ok(sign_in(&page)),
        Err(error) => Ok(refused(views::locked(&page.source.status()?, Some(&error)))),
    }
}

async fn lock(State(page): Shared) -> Result<Redirect, SourceError> {
    page.sessions.retain(|()| false);
    page.source.lock().map(|()| Redirect::to("./"))
}

async fn wipe(State(page): Shared) -> Result<Redirect, SourceError> {
    page.sessions.retain(|()| false);
    page.source.wipe().map(|()| Redirect::to("./"))
}

async fn compose(SignedIn(source): SignedIn) -> Result<Markup, SourceError> {
    views::compose(&source, &Draft::default(), None)
}

async fn send(SignedIn(source): SignedIn, Form(draft): Form<Draft>) -> Reply {
    let newsroom = draft.newsroom.ok_or(Refused::UnknownNewsroom.into());
    match newsroom.and_then(|newsroom| block_in_place(|| source.send(newsroom, draft.text()))) {
        Ok(id) => Ok(to_thread(id)),
        Err(error) => Ok(refused(views::compose(&source, &draft, Some(&error))?)),
    }
}

async fn restore(SignedIn(source): SignedIn, Form(typed): Form<Typed>) -> Response {
    match block_in_place(|| source.restore(typed.phrase.clone())) {
        Ok(id) => to_thread(id),
        Err(error) => refused(views::restore(&typed.phrase, Some(&error))),
    }
}

fn find(source: &Source, id: u32) -> Result<Thread, SourceError> {
    Ok(source.threads()?.into_iter().find(|one| one.id == id).ok_or(Refused::UnknownThread)?)
}

async fn thread(SignedIn(source): SignedIn, Path(id): Path<u32>) -> Result<Markup, SourceError> {
    views::thread(&source, &find(&source, id)?, "", None)
}

async fn live_thread(
    SignedIn(source): SignedIn,
    Path(id): Path<u32>,
) -> Result<Markup, SourceError> {
    Ok(views::messages(&source.status()?, &find(&source, id)?))
}

async fn reply(SignedIn(source): SignedIn, Path(id): Path<u32>, Form(draft): Form<Draft>) -> Reply {
    match source.reply(id, draft.text()) {
        Ok(()) => Ok(to_thread(id)),
        Err(error) => {
            Ok(refused(views::thread(&source, &find(&source, id)?, &draft.text, Some(&error))?))
        }
    }
}

async fn check(SignedIn(source): SignedIn, Path(id): Path<u32>) -> Reply {
    source.check_now().map(|()| to_thread(id))
}

async fn phrase(SignedIn(source): SignedIn, Path(id): Path<u32>) -> Result<Markup, SourceError> {
    Ok(views::phrase(id, &source.restore_phrase(id)?))
}

async fn trace(SignedIn(source): SignedIn, Path(id): Path<u32>) -> Result<Markup, SourceError> {
    Ok(views::trace(id, &block_in_place(|| source.trace(id))?))
}

async fn delete(SignedIn(source): SignedIn, Path(id): Path<u32>) -> Result<Redirect, SourceError> {
    source.delete(id).map(|()| Redirect::to("./"))
}
