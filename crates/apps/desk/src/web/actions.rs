//! Signing in and out, and the forms that act on threads.

use std::sync::{Arc, Mutex};

use axum::Form;
use axum::extract::{Query, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Redirect, Response};
use maud::{Markup, html};
use serde::Deserialize;

use super::mail::Place;
use super::{App, Session, Visit, blocking, parts};
use crate::{Change, Error, Folder, Format, ThreadId};

#[derive(Deserialize)]
pub(super) struct Credentials {
    name: String,
    passphrase: String,
}

#[derive(Deserialize)]
pub(super) struct Search {
    words: String,
}

pub(super) async fn login_page() -> Markup {
    login_form("", None)
}

fn login_form(name: &str, problem: Option<String>) -> Markup {
    let body = html! {
        form #login.card method="post" action="./login" {
            .brand { img src="./icon.svg" alt=""; "Lanternwire" }
            h1 { "Unlock the desk" }
            @if let Some(problem) = &problem { p.notice.bad role="alert" { (problem) } }
            label { "Name" input name="name" value=(name) autofocus[name.is_empty()] autocomplete="username"; }
            label { "Passphrase" input type="password" name="passphrase" required autofocus[!name.is_empty()] autocomplete="current-password"; }
            button.primary { "Unlock" }
        }
    };
    lanternwire_web::page("Desk", &["./desk.css"], body)
}

pub(super) async fn login(
    State(app): State<App>,
    Form(Credentials { name, passphrase }): Form<Credentials>,
) -> Response {
    let (service, who, passphrase) =
        (app.service.clone(), name.clone(), zeroize::Zeroizing::new(passphrase));
    match blocking(move || service.sign_in(&who, &passphrase)).await {
        Ok(login) => {
            let session = Session { login, search: String::new(), flash: None, draft: None };
            (app.sessions.open(Arc::new(Mutex::new(session))), Redirect::to("./")).into_response()
        }
        Err(error) => {
            let error = if matches!(error, Error::WhoAreYou) { Error::Login } else { error };
            (StatusCode::FORBIDDEN, login_form(&name, Some(parts::sentence(&error))))
                .into_response()
        }
    }
}

pub(super) async fn logout(State(app): State<App>, headers: HeaderMap) -> Redirect {
    app.sessions.close(&headers);
    Redirect::to("./login")
}

pub(super) async fn lock(visit: Visit) -> Result<Redirect, Error> {
    visit.with(|desk, login, _| desk.member(login).map(drop)).await?;
    visit.app.sessions.retain(|_| false);
    let service = visit.app.service.clone();
    blocking(move || {
        service.lock();
        Ok(Redirect::to("./login"))
    })
    .await
}

pub(super) async fn search(visit: Visit, Form(Search { words }): Form<Search>) -> Response {
    let checked = crate::search::words(&words).map(|found| !found.is_empty());
    let place = match checked {
        Ok(true) => Place { folder: Folder::All, search: true, ..Place::default() },
        _ => Place::default(),
    };
    if place.search {
        visit.session().search = words;
    }
    visit.finish(checked.map(|_| String::new()), &place.link("./"))
}

pub(super) async fn act(
    visit: Visit,
    Query(place): Query<Place>,
    Form(fields): Form<Vec<(String, String)>>,
) -> Response {
    let field = |wanted| {
        fields.iter().find(|(name, _)| name == wanted).map_or("", |(_, value)| value.as_str())
    };
    let ids = fields.iter().filter(|(name, _)| name == "thread");
    let threads: Vec<ThreadId> =
        ids.filter_map(|(_, id)| hex::FromHex::from_hex(id).ok().map(ThreadId)).collect();
    // Browsers send each line break as CRLF, whatever was typed.
    let (verb, text) = (field("verb"), field("text").replace("\r\n", "\n"));
    let closed = Place { thread: None, ..place };
    if let Ok(format) = verb.parse::<Format>() {
        return export(&visit, threads, format).await.into_response();
    }
    let (result, next) = match (verb, threads.first().copied()) {
        ("delete", _) => (delete(&visit, threads).await, closed),
        ("delete-all", _) => {
            let (query, as_of) = (place.query(&visit), field("as_of").parse().unwrap_or(0));
            let deleted = visit
                .with(move |desk, login, io| desk.delete_matching(login, &query, as_of, io))
                .await;
            (
                deleted.map(|count| format!("Deleted {}.", parts::threads(count))),
                Place { offset: 0, ..closed },
            )
        }
        ("reply", Some(thread)) => {
            let reply = text.clone();
            let result =
                visit.with(move |desk, login, io| desk.reply(login, thread, &reply, io)).await;
            if let Err(Error::Text(_)) = result {
                visit.session().draft = Some((thread, "reply", text));
            }
            (result.map(|_| String::new()), place)
        }
        (_, first) => {
            let Some(change) = change(verb, &text) else {
                return StatusCode::BAD_REQUEST.into_response();
            };
            let result =
                visit.with(move |desk, login, io| desk.change(login, &threads, change, io)).await;
            if let (Err(Error::LongNotes(_)), Some(thread)) = (&result, first) {
                visit.session().draft = Some((thread, "notes", text));
            }
            let news = if verb == "notes" { "Notes saved." } else { "" };
            (result.map(|()| news.to_owned()), if verb == "unread" { closed } else { place })
        }
    };
    visit.finish(result, &next.link("./"))
}

fn change(verb: &str, text: &str) -> Option<Change> {
    Some(match verb {
        "star" | "unstar" => Change::Star(verb == "star"),
        "hold" | "unhold" => Change::Hold(verb == "hold"),
        "mute" | "unmute" => Change::Mute(verb == "mute"),
        "unread" => Change::Unread(true),
        "not-junk" => Change::Junk(false),
        "assign" => Change::Assign((!text.is_empty()).then(|| text.to_owned())),
        "notes" => Change::Notes(text.to_owned()),
        _ => return None,
    })
}

async fn delete(visit: &Visit, threads: Vec<ThreadId>) -> Result<String, Error> {
    let asked = threads.len();
    let deleted = visit.with(move |desk, login, io| desk.delete(login, &threads, io)).await?;
    let spared = if deleted < asked { " Threads on hold are kept." } else { "" };
    Ok(format!("Deleted {}.{spared}", parts::threads(deleted)))
}

async fn export(visit: &Visit, threads: Vec<ThreadId>, format: Format) -> Result<Response, Error> {
    let views: Vec<_> = visit
        .with(move |desk, login, _| threads.iter().map(|id| desk.thread(login, *id)).collect())
        .await?;
    Ok(download(&format!("thread.{}", format.extension()), format.write(&views).into_bytes()))
}

pub(super) fn download(name: &str, bytes: Vec<u8>) -> Response {
    let disposition = format!("attachment; filename=\"{name}\"");
    (
        [
            (header::CONTENT_TYPE, "application/octet-stream".to_owned()),
            (header::CONTENT_DISPOSITION, disposition),
        ],
        bytes,
    )
        .into_response()
}
