//! The phone-sized page that `lanternwire source serve` puts on loopback, and that a browser's worker
//! gives to a site's frame.
//!
//! The vault is open only while some browser is signed in, so it locks itself when left alone.
//! Every form is answered with a redirect, so a browser's history holds nothing that was typed, and
//! Back asks afresh for a screen that may no longer be shown.

mod conversation;
mod editor;
mod entry;
mod oversized;
mod pictures;
mod returned;
mod sending;
mod unfinished;
mod views;
mod words;

use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, TryLockError};
use std::time::Duration;

use axum::Router;
use axum::extract::{DefaultBodyLimit, FromRequestParts, Request, State};
use axum::http::request::Parts;
use axum::http::{HeaderMap, Method, StatusCode, Uri, header};
use axum::middleware::{from_fn_with_state, map_request, map_response_with_state};
use axum::response::{IntoResponse, Redirect, Response};
use axum::routing::{get, post};
use lanternwire_web::{Language, Sessions, asset};
use web_time::Instant;
use zeroize::Zeroizing;

use self::editor::Editors;
use self::sending::Sends;
use self::words::{Say, Words};
use crate::drafts::MAX_DRAFT;
use crate::platform::page::{self as platform, block_in_place};
use crate::{Source, SourceError, Trace};

/// Mistyped words wait this long for the screen that shows them again.
const MISTYPED_FOR: Duration = Duration::from_secs(30);

/// The longest draft, with every byte escaped.
const MAX_FORM: usize = 4 * MAX_DRAFT;

struct Page {
    source: Arc<Source>,
    sessions: Sessions<Session>,
    /// Held while the vault and the sessions are changed together.
    door: Mutex<()>,
    editors: Mutex<Editors>,
    sends: Sends,
    /// For the next screen of someone who is signed in, which may come only after an unlock. It never
    /// quotes a text.
    notice: Mutex<Option<Notice>>,
    /// What came of getting in or wiping. It is all that the lock screen is told, so nothing that is
    /// done in the vault can show there.
    door_notice: Mutex<Option<Notice>>,
    mistyped: Mutex<Option<Mistyped>>,
    /// When an editor's form was last too large to read.
    oversized_at: Mutex<Option<Instant>>,
    /// A new passphrase has been drawn, and has been neither put to use nor said to be void.
    has_offered: AtomicBool,
    language: Mutex<Option<&'static Language>>,
}

/// Words that a form refused, which it shows once more so that they can be put right.
struct Mistyped {
    screen: String,
    words: Zeroizing<String>,
    at: Instant,
}

#[derive(Clone)]
enum Session {
    /// A new passphrase has been shown, and not yet typed back.
    Choosing(Arc<str>),
    SignedIn(Arc<Mutex<Option<Once>>>),
}

/// What a form leaves for the screen that follows it.
enum Once {
    Phrase(u32, String),
    Receipts(u32, Trace),
}

/// What the next screen says of the last press.
struct Notice(Tone, Vec<Say>);

#[derive(Clone, Copy, PartialEq)]
enum Tone {
    Done,
    Refused,
}

impl Notice {
    fn done(what: &'static str) -> Self {
        Self(Tone::Done, vec![what.into()])
    }

    fn refused(why: impl Into<Say>) -> Self {
        Self(Tone::Refused, vec![why.into()])
    }

    fn because(mut self, why: impl Into<Say>) -> Self {
        self.1.push(why.into());
        self
    }
}

type Shared = State<Arc<Page>>;
type Reply = Result<Response, SourceError>;

/// The page's routes, for a [`Private`](lanternwire_web::Private) server.
pub fn routes(source: Arc<Source>, idle_limit: Duration) -> Router {
    let (door, editors, notice, mistyped, has_offered, language) = Default::default();
    let sessions = Sessions::new(idle_limit);
    let page = Arc::new(Page {
        source: source.clone(),
        sessions,
        door,
        editors,
        sends: Sends::default(),
        notice,
        door_notice: Mutex::default(),
        mistyped,
        oversized_at: Mutex::default(),
        has_offered,
        language,
    });
    let watched = Arc::downgrade(&page);
    platform::watch(move || watched.upgrade().map(|page| lock_if_idle(&page)).is_some());
    let unless_sending = || from_fn_with_state(page.clone(), sending::guard);
    Router::new()
        .route("/", get(conversation::home).layer(unless_sending()))
        .route("/begin", post(entry::begin))
        .route("/start", get(entry::show_words).post(entry::start))
        .route("/unlock", post(entry::unlock))
        .route("/lock", post(entry::lock))
        .route("/wipe", get(entry::ask_wipe).post(entry::wipe))
        .route("/language", post(words::choose))
        .route("/write", get(editor::compose).layer(unless_sending()))
        .route(
            "/editor",
            post(editor::submit).layer(from_fn_with_state(page.clone(), oversized::guard)),
        )
        .route("/picture", get(pictures::ask).post(pictures::attach))
        .route("/picture-{id}", get(pictures::show))
        .route("/files-{id}", get(conversation::hand_over))
        .route("/restore", get(conversation::ask_restore).post(conversation::restore))
        .route("/thread-{id}", get(conversation::thread).layer(unless_sending()))
        .route("/phrase-{id}", get(conversation::show_phrase).post(conversation::phrase))
        .route("/receipts-{id}", get(conversation::show_receipts).post(conversation::receipts))
        .route("/fetch-{id}", get(conversation::ask_fetch).post(conversation::fetch))
        .route("/clear-{id}", get(conversation::ask_clear).post(conversation::clear))
        .route("/delete-{id}", get(conversation::ask_delete).post(conversation::delete))
        .fallback(StatusCode::NOT_FOUND)
        .layer(map_response_with_state(page.clone(), once_stored))
        .layer(map_response_with_state(page.clone(), put_in_words))
        .layer(map_request(move |request: Request| {
            platform::note_request(&source, idle_limit);
            std::future::ready(request)
        }))
        .route("/draft", post(editor::autosave))
        .route("/refusal", get(oversized::frame))
        .route("/kept", post(editor::kept))
        .route("/live", get(conversation::live_home).layer(unless_sending()))
        .route("/live-write", get(editor::live_compose).layer(unless_sending()))
        .route("/seen-{id}", post(conversation::seen))
        .route("/live-{id}", get(conversation::live_thread).layer(unless_sending()))
        .route("/source.css", asset("text/css", include_str!("source.css")))
        .route("/source.js", asset("text/javascript", include_str!("source.js")))
        .layer(map_response_with_state(page.clone(), once_stored))
        .layer(DefaultBodyLimit::max(MAX_FORM))
        .with_state(page.clone())
        .merge(page.sessions.clone().routes_in(move |headers| page.language(headers)))
}

/// It also signs out of a vault that has been wiped from outside.
fn lock_if_idle(page: &Page) {
    let _door = held(&page.door);
    let unlocked = page.source.status().is_ok_and(|status| status.unlocked);
    if unlocked != page.sessions.any(Session::is_signed_in) {
        page.sessions.retain(|session| !session.is_signed_in());
        if let Some(mut editors) = page.editors_if_free() {
            page.close_vault(&mut editors).ok();
        }
    }
    held(&page.mistyped).take_if(|mistyped| mistyped.at.elapsed() > MISTYPED_FOR);
}

/// No response confirms what is not stored yet.
async fn once_stored(State(page): Shared, response: Response) -> Reply {
    platform::stored(&page.source).await.map(|()| response)
}

fn held<T>(shared: &Mutex<T>) -> MutexGuard<'_, T> {
    shared.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Session {
    fn is_signed_in(&self) -> bool {
        matches!(self, Self::SignedIn(_))
    }
}

impl Page {
    /// The request's sign-in, which counts as used.
    fn signed_in(self: &Arc<Self>, headers: &HeaderMap) -> Option<SignedIn> {
        SignedIn::of(self, self.sessions.get(headers))
    }

    /// Signs every browser out at once. A Send that is being worked on is queued before the vault
    /// closes, and the door is free meanwhile, so that it holds up no wipe.
    fn lock(&self) -> Result<(), SourceError> {
        block_in_place(|| {
            self.sessions.retain(|_| false);
            drop(held(&self.editors));
            let _door = held(&self.door);
            self.sessions.retain(|_| false);
            held(&self.mistyped).take();
            self.close_vault(&mut held(&self.editors))
        })
    }

    /// `None` while a press is at work.
    fn editors_if_free(&self) -> Option<MutexGuard<'_, Editors>> {
        match self.editors.try_lock() {
            Err(TryLockError::WouldBlock) => None,
            Err(TryLockError::Poisoned(poisoned)) => Some(poisoned.into_inner()),
            Ok(editors) => Some(editors),
        }
    }

    fn take_notice(&self) -> Option<Notice> {
        held(&self.notice).take()
    }

    fn take_door_notice(&self) -> Option<Notice> {
        held(&self.door_notice).take()
    }

    fn leave_word(&self, notice: Notice) {
        if !notice.1.is_empty() {
            *held(&self.notice) = Some(notice);
        }
    }

    fn say(&self, notice: Notice, then: &str) -> Response {
        self.leave_word(notice);
        go(then)
    }

    fn say_at_door(&self, notice: Notice, then: &str) -> Response {
        *held(&self.door_notice) = Some(notice);
        go(then)
    }

    /// Nothing that was written or done in a vault may reach the next.
    fn forget_vault(&self) {
        *held(&self.editors) = Editors::default();
        self.take_notice();
    }

    fn refuse(&self, why: impl Into<Say>, then: &str) -> Response {
        self.say(Notice::refused(why), then)
    }

    fn refuse_words(&self, why: impl Into<Say>, words: String, screen: &str) -> Response {
        self.hold_mistyped(words, screen);
        self.refuse(why, screen)
    }

    fn hold_mistyped(&self, words: String, screen: &str) {
        let (words, at) = (Zeroizing::new(words), Instant::now());
        *held(&self.mistyped) = Some(Mistyped { screen: screen.to_owned(), words, at });
    }

    fn take_mistyped(&self, screen: &str) -> Zeroizing<String> {
        let taken = held(&self.mistyped).take().filter(|mistyped| mistyped.screen == screen);
        taken.map(|mistyped| mistyped.words).unwrap_or_default()
    }
}

/// Whether it is a part of a screen, which a script fetches by itself.
fn is_live(uri: &Uri) -> bool {
    uri.path().starts_with("/live")
}

fn go(to: &str) -> Response {
    Redirect::to(&format!("./{to}")).into_response()
}

/// A request from a browser that has given the passphrase.
struct SignedIn {
    page: Arc<Page>,
    once: Arc<Mutex<Option<Once>>>,
}

impl SignedIn {
    fn of(page: &Arc<Page>, session: Option<Session>) -> Option<Self> {
        let Session::SignedIn(once) = session? else { return None };
        Some(Self { page: page.clone(), once })
    }
}

impl FromRequestParts<Arc<Page>> for SignedIn {
    type Rejection = SourceError;

    async fn from_request_parts(parts: &mut Parts, page: &Arc<Page>) -> Result<Self, SourceError> {
        let session = if is_live(&parts.uri) {
            page.sessions.peek(&parts.headers)
        } else {
            page.sessions.get(&parts.headers)
        };
        Self::of(page, session).ok_or(SourceError::Locked)
    }
}

/// An error's words, on their way to [`put_in_words`].
#[derive(Clone)]
struct Failed(String);

impl IntoResponse for SourceError {
    fn into_response(self) -> Response {
        match self {
            Self::Locked => go(""),
            other => {
                let words = axum::Extension(Failed(other.to_string()));
                (StatusCode::UNPROCESSABLE_ENTITY, words).into_response()
            }
        }
    }
}

/// Gives every failure a screen and a sentence, the server library's own too.
async fn put_in_words(
    State(page): Shared,
    t: Words,
    method: Method,
    uri: Uri,
    mut response: Response,
) -> Response {
    let status = response.status();
    if status.is_success() || response.headers().contains_key(header::LOCATION) {
        return response;
    }
    let why = match response.extensions_mut().remove() {
        Some(Failed(why)) => Notice::refused(Say::Report(why)),
        None if status == StatusCode::PAYLOAD_TOO_LARGE => Notice::refused("unsent-huge"),
        None if method == Method::POST => Notice::refused("bad-form"),
        None => Notice::refused("no-page"),
    };
    if method == Method::POST && entry::DOORS.contains(&uri.path()) {
        page.say_at_door(why, "")
    } else if method == Method::POST {
        page.say(why, "")
    } else {
        (status, views::failure(t, &why)).into_response()
    }
}
