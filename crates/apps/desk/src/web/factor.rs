//! The page on which a member sets up a second factor. It is all that one sees who must have one and doesn't.

use axum::Form;
use axum::response::Redirect;
use maud::{Markup, PreEscaped, html};

use super::settings::{your_code, your_passphrase};
use super::visit::{Fields, Flash, Outcome, Visit};
use super::{blocking, parts};
use crate::{Enrolment, Error};

pub(super) const HERE: &str = "./factor";

pub(super) async fn page(visit: Visit) -> Result<Markup, Error> {
    blocking(move || {
        let left = visit.with(|desk, login, _| desk.recovery_codes_left(login))?;
        let mut memory = visit.memory();
        let codes = memory.flash.take_if(|it| matches!(it, Flash::Codes(_)) && !visit.background);
        let step = match (codes, &memory.offered) {
            (Some(Flash::Codes(codes)), _) => recovery_codes(&codes),
            (_, Some(enrolment)) => scan(enrolment),
            _ => begin(left),
        };
        drop(memory);
        let card = html! { #settings { section #factor.card { h1 { "Your second factor" } (step) } } };
        match parts::wide_page(&visit, |_| card.clone()) {
            Err(Error::MustEnrol) => Ok(parts::bare_page(&visit, html! {
                p.notice.warn { "This desk requires a second factor. Set yours up to go on." } (card)
            })),
            page => page,
        }
    })
    .await
}

pub(super) async fn change(visit: Visit, Form(form): Form<Fields>) -> Result<Redirect, Error> {
    blocking(move || visit.once(&form, HERE.into(), || apply(&visit, &form))).await
}

fn apply(visit: &Visit, form: &Fields) -> Result<Outcome, Error> {
    let (here, settings) = (Outcome::to(HERE.into()), Outcome::to("./settings".into()));
    let (offered, outcome) = match form.get("verb") {
        "begin" => {
            visit.check_with_code(form)?;
            (Some(visit.with(|desk, login, io| desk.offer_factor(login, io))?), here)
        }
        "confirm" => {
            let code = form.text("code");
            let codes =
                visit.renewing(move |desk, login, io| desk.confirm_factor(login, &code, io))?;
            (None, here.with(Flash::Codes(codes)))
        }
        "off" => {
            visit.check_with_code(form)?;
            visit.renew(|desk, login, io| desk.remove_factor(login, login.name(), io))?;
            (None, settings.saying("Your second factor is off."))
        }
        _ => (None, settings),
    };
    visit.memory().offered = offered;
    Ok(outcome)
}

fn begin(recovery_codes: Option<usize>) -> Markup {
    html! {
        form method="post" action=(HERE) {
            (parts::fresh())
            @match recovery_codes {
                None => p { "With one, signing in also takes a code from an authenticator app on your phone." },
                Some(left) => p { "It is on, with " (left) " recovery codes left. Setting up another replaces it and them." },
            }
            (your_passphrase(None))
            @if recovery_codes.is_some() { (your_code("A new code from the app, or a recovery code", None)) }
            .row {
                button #begin.primary name="verb" value="begin" { @if recovery_codes.is_some() { "Set up another" } @else { "Set it up" } }
                @if recovery_codes.is_some() { button #off.danger.grave name="verb" value="off" { "Turn it off" } }
            }
        }
    }
}

fn scan(enrolment: &Enrolment) -> Markup {
    html! {
        form method="post" action=(HERE) {
            (parts::fresh()) (lanternwire_web::unrecorded())
            p { "Scan this with an authenticator app, or type in the key below it." }
            #qr role="img" aria-label="A QR code of the key" { (PreEscaped(enrolment.as_svg())) }
            p { code #secret { (enrolment.secret) } }
            label { "The code that the app now shows" input #code name="code" required inputmode="numeric" autocomplete="one-time-code"; }
            .row {
                button #confirm.primary name="verb" value="confirm" { "Turn it on" }
                button name="verb" value="done" formnovalidate { "Cancel" }
            }
        }
    }
}

pub(super) fn recovery_codes(codes: &[String]) -> Markup {
    html! {
        form method="post" action=(HERE) {
            (parts::fresh())
            p { b { "It is on." } " Write these recovery codes down, and keep them apart from your phone. Each signs you in once in place of the app's code. They are not shown again." }
            ul #recovery { @for code in codes { li { code { (code) } } } }
            button #done.primary.grave name="verb" value="done" { "I have written them down" }
        }
    }
}
