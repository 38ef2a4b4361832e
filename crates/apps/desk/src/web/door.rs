//! Signing in and out, and locking.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use axum::Form;
use axum::extract::{Query, Request, State};
use axum::http::{HeaderMap, HeaderName};
use axum::middleware::Next;
use axum::response::{IntoResponse, Redirect, Response};
use lanternwire_protocol::codec;
use maud::{Markup, html};
use serde::Deserialize;

use super::visit::{Fields, Session, Visit};
use super::{App, Shared, blocking, late, parts};
use crate::draft::mark_of;
use crate::service::hold;
use crate::staff::MAX_NAME;
use crate::{Code, Error};

/// From another machine, the same form is a second click for only so long, and after that a replay.
const SECOND_CLICK: Duration = Duration::from_secs(10);

type Cookie = [(HeaderName, String); 1];

/// A sign-in that succeeded. After a second click, the browser has not heard of it.
pub(super) struct Entry {
    cookie: Cookie,
    session: Weak<Session>,
    made: Instant,
}

#[derive(Deserialize)]
pub(super) struct After {
    refusal: Option<u64>,
}

pub(super) async fn page(
    State(app): State<App>,
    Query(after): Query<After>,
    headers: HeaderMap,
) -> Markup {
    let refusal = after.refusal.and_then(|number| hold(&app.refusals).take(number));
    let (problem, name) = refusal.unwrap_or_default();
    // A page that a lock has emptied comes here by itself, while someone may still be typing a reply.
    let is_asked_for = !problem.is_empty()
        || headers.get("sec-fetch-site").is_none_or(|from| from != "same-origin");
    let body = html! {
        form #login.card method="post" action="./login" {
            .brand { img src="./icon.svg" alt=""; "Lanternwire" }
            h1 { "Unlock the desk" } (parts::fresh())
            @if !problem.is_empty() { p.notice.bad role="alert" { (problem) } }
            @if !hold(&app.late).is_empty() {
                p.notice.warn role="status" {
                    "Text that came after the lock is sealed, and not sent. Whoever wrote it gets it "
                    "back by signing in before this program stops."
                }
            }
            @if app.service.has_left_a_reply() {
                p #unsent.notice.warn role="status" {
                    "A reply had not reached the mailbox when the desk was locked. It stays queued, "
                    "and can go only while the desk is unlocked."
                }
            }
            label { "Name" input name="name" value=(name) autofocus[is_asked_for && name.is_empty()] autocomplete="username"; }
            label { "Passphrase" input type="password" name="passphrase" required autofocus[!name.is_empty()] autocomplete="current-password"; }
            label {
                @if app.failures.is_some() { "Code from your app, or your set-up code" } @else { "Code, if you have a second factor" }
                input name="code" required[app.failures.is_some()] autocomplete="one-time-code";
            }
            button.primary { "Unlock" }
        }
    };
    lanternwire_web::locked_page("Desk", &["./desk.css"], body)
}

pub(super) async fn login(State(app): State<App>, Form(form): Form<Fields>) -> Response {
    let (shared, name) = (app.clone(), form.get("name").chars().take(MAX_NAME).collect());
    match blocking(move || enter(&shared, &form)).await {
        Ok(welcome) => welcome.into_response(),
        Err(error) => {
            let error = if matches!(error, Error::WhoAreYou) { Error::Login } else { error };
            let refusal = hold(&app.refusals).add((parts::sentence(&error), name));
            Redirect::to(&format!("./login?refusal={refusal}")).into_response()
        }
    }
}

/// The same form gets the same session again, while that lasts, since its code is spent.
fn enter(app: &Shared, form: &Fields) -> Result<(Cookie, Redirect), Error> {
    let (name, passphrase, code) = (form.get("name"), form.get("passphrase"), form.text("code"));
    // Without the passphrase, of which no quick digest may be kept.
    let number = form.parse("page").map(|page: u64| mark_of(&codec::bare(&(page, name, &code))));
    let mut entries = hold(&app.entries);
    if let Some(Entry { cookie, session, made }) = number.and_then(|number| entries.get(number))
        && (app.failures.is_none() || made.elapsed() < SECOND_CLICK)
        && let Some(session) = session.upgrade()
        && app.service.check(name, passphrase).is_ok()
    {
        return Ok((cookie.clone(), session.greet()));
    }
    let login = match &app.failures {
        Some(failures) => hold(failures).sign_in(&app.service, name, passphrase, code)?,
        None => app.service.sign_in_with(name, passphrase, Code::Once(code))?,
    };
    let arrival = late::hand_back(app, &login);
    let session = Session::new(login, arrival);
    let cookie = app.sessions.open(session.clone());
    if let Some(number) = number {
        entries.put(
            number,
            Entry {
                cookie: cookie.clone(),
                session: Arc::downgrade(&session),
                made: Instant::now(),
            },
        );
    }
    Ok((cookie, session.greet()))
}

pub(super) async fn logout(State(app): State<App>, headers: HeaderMap) -> Redirect {
    app.sessions.close(&headers);
    Redirect::to("./login")
}

pub(super) async fn lock(visit: Visit) -> Result<Redirect, Error> {
    blocking(move || {
        visit.check_member()?;
        visit.app.sessions.retain(|_| false);
        visit.app.service.lock();
        Ok(Redirect::to("./login"))
    })
    .await
}

/// A page without scripts asks only whether its session lasts, so a removal has to end that.
pub(super) async fn turn_out_former_staff(
    State(app): State<App>,
    request: Request,
    next: Next,
) -> Response {
    if request.uri().path() == "/curtain"
        && let Ok(visit) = Visit::unattended(&app, request.headers())
    {
        let check = move || visit.check_member();
        if let Err(Error::Locked) = blocking(check).await {
            app.sessions.close(request.headers());
        }
    }
    next.run(request).await
}
