//! Signing in and out, and locking.

use axum::Form;
use axum::extract::{Query, State};
use axum::http::HeaderMap;
use axum::response::{IntoResponse, Redirect, Response};
use maud::{Markup, html};
use serde::Deserialize;

use super::mail::Place;
use super::visit::{Fields, Flash, Outcome, Session, Visit};
use super::{App, Shared, blocking, parts};
use crate::service::hold;
use crate::staff::MAX_NAME;
use crate::{Error, Login};

#[derive(Deserialize)]
pub(super) struct After {
    refusal: Option<u64>,
}

pub(super) async fn page(State(app): State<App>, Query(after): Query<After>) -> Markup {
    let refusal = after.refusal.and_then(|number| hold(&app.refusals).take(number));
    let (problem, name) = refusal.unwrap_or_default();
    let body = html! {
        form #login.card method="post" action="./login" {
            .brand { img src="./icon.svg" alt=""; "Lanternwire" }
            h1 { "Unlock the desk" }
            @if !problem.is_empty() { p.notice.bad role="alert" { (problem) } }
            @if hold(&app.late).iter().next().is_some() {
                p.notice.warn role="status" {
                    "Text that came after the lock is sealed, and not sent. Whoever wrote it gets it "
                    "back by signing in before this program stops."
                }
            }
            label { "Name" input name="name" value=(name) autofocus[name.is_empty()] autocomplete="username"; }
            label { "Passphrase" input type="password" name="passphrase" required autofocus[!name.is_empty()] autocomplete="current-password"; }
            button.primary { "Unlock" }
        }
    };
    lanternwire_web::locked_page("Desk", &["./desk.css"], body)
}

pub(super) async fn login(State(app): State<App>, Form(form): Form<Fields>) -> Response {
    let (shared, name) = (app.clone(), form.get("name").chars().take(MAX_NAME).collect());
    let signed_in = blocking(move || {
        let login = shared.service.sign_in(form.get("name"), form.get("passphrase"))?;
        Ok((take_late_drafts(&shared, &login), login))
    });
    match signed_in.await {
        Ok((Outcome { next, flash }, login)) => {
            (app.sessions.open(Session::new(login, flash)), Redirect::to(&next)).into_response()
        }
        Err(error) => {
            let error = if matches!(error, Error::WhoAreYou) { Error::Login } else { error };
            let refusal = hold(&app.refusals).add((parts::sentence(&error), name));
            Redirect::to(&format!("./login?refusal={refusal}")).into_response()
        }
    }
}

/// Puts this member's into their threads, and leads to the last.
fn take_late_drafts(app: &Shared, login: &Login) -> Outcome {
    let late: Vec<_> = hold(&app.late).iter().cloned().collect();
    let (mut outcome, mut orphans) = (Outcome::to("./".into()), Vec::new());
    for (page, sealed) in late {
        let login = login.clone();
        let opened = app.service.with(move |desk, io| {
            Ok(desk.unseal(&login, &sealed).map(|typed| (desk.keep(&login, &typed, io), typed)))
        });
        let Ok(Some((kept, typed))) = opened else { continue };
        hold(&app.late).take(page);
        match kept {
            Ok(()) | Err(Error::Unsaved(_)) => {
                let place = Place { thread: Some(typed.thread), ..Place::default() };
                outcome = Outcome::to(place.link("./"))
                    .saying("Here is your draft. It has not been sent or saved.");
            }
            Err(_) => orphans.push(typed.unsaved()),
        }
    }
    if orphans.is_empty() { outcome } else { outcome.with(Flash::Orphan(orphans.join("\n\n"))) }
}

pub(super) async fn logout(State(app): State<App>, headers: HeaderMap) -> Redirect {
    app.sessions.close(&headers);
    Redirect::to("./login")
}

pub(super) async fn lock(visit: Visit) -> Result<Redirect, Error> {
    blocking(move || {
        visit.with(|desk, login, _| desk.member(login).map(drop))?;
        visit.app.sessions.retain(|_| false);
        visit.app.service.lock();
        Ok(Redirect::to("./login"))
    })
    .await
}
