//! The settings page: the line's health, keys, retention, staff and backups.

use axum::Form;
use axum::response::Response;
use maud::{Markup, html};
use serde::Deserialize;

use super::actions::download;
use super::{Visit, blocking, parts};
use crate::staff::MIN_PASSPHRASE;
use crate::{Day, Error, Member, Report};

#[derive(Default, Deserialize)]
#[serde(default)]
pub(super) struct Fields {
    verb: String,
    name: String,
    current: String,
    passphrase: String,
    admin: Option<String>,
    retention_days: String,
    work_bits: String,
}

pub(super) async fn page(visit: Visit) -> Result<Markup, Error> {
    let (report, counts) =
        visit.with(|desk, login, _| Ok((desk.report(login)?, desk.counts(login)))).await?;
    let mut session = visit.session();
    let flash = session.flash.take();
    let body = html! {
        #desk.wide {
            (parts::sidebar(&report, &counts, None, session.login.name()))
            main #settings {
                (parts::notices(&report, flash))
                h1 { "Settings" }
                .cards { (line(&report)) (keys(&report)) (rules(&report)) (backup(&report)) (staff(&report)) (passphrase()) }
            }
        }
    };
    Ok(lanternwire_web::signed_in_page("Desk", parts::ASSETS, body))
}

pub(super) async fn change(visit: Visit, Form(fields): Form<Fields>) -> Response {
    let result = match fields.verb.as_str() {
        "backup" => {
            match visit.with(|desk, login, io| Ok((desk.backup(login, io)?, desk.today))).await {
                Ok((bytes, today)) => return download(&format!("desk-{today}.backup"), bytes),
                Err(error) => Err(error),
            }
        }
        _ => apply(&visit, fields).await.map(str::to_owned),
    };
    visit.finish(result, "./settings")
}

async fn apply(visit: &Visit, fields: Fields) -> Result<&'static str, Error> {
    let Fields { verb, name, current, passphrase, admin, retention_days, work_bits } = fields;
    match verb.as_str() {
        "rotate" => visit
            .with(|desk, login, _| desk.rotate(login))
            .await
            .map(|()| "A new reading key is being published."),
        "remove" => {
            visit.with(move |desk, login, io| desk.remove_member(login, &name, io)).await?;
            Ok(
                "Removed, and the store is encrypted under a new key. Backups made earlier still open with their passphrase.",
            )
        }
        "add" => {
            let member = blocking(move || Member::new(&name, &passphrase, admin.is_some())).await?;
            visit
                .with(move |desk, login, io| desk.add_member(login, member, io))
                .await
                .map(|()| "Added.")
        }
        "passphrase" => {
            let (service, me) =
                (visit.app.service.clone(), visit.session().login.name().to_owned());
            let renewed = blocking(move || {
                service.sign_in(&me, &current).and_then(|_| Member::new(&me, &passphrase, false))
            })
            .await?;
            let login = visit
                .with(move |desk, login, io| desk.change_passphrase(login, renewed, io))
                .await?;
            visit.session().login = login;
            Ok("Your passphrase is changed.")
        }
        _ => {
            let (days, bits) = retention_days
                .trim()
                .parse()
                .ok()
                .zip(work_bits.trim().parse().ok())
                .ok_or(Error::BadSetting)?;
            visit
                .with(move |desk, login, io| desk.configure(login, days, bits, io))
                .await
                .map(|()| "Saved.")
        }
    }
}

fn date(day: Option<Day>, otherwise: &str) -> String {
    day.map_or(otherwise.to_owned(), |day| day.format("%-d %b %Y"))
}

fn line(report: &Report) -> Markup {
    html! {
        section.card {
            h2 { "The line" }
            p.muted { "The desk sends itself a test tip through the whole network each epoch, so that a quiet day can be told from an outage." }
            table {
                tr { th { "Canary" } td { (report.canary) } }
                tr { th { "Mailbox" } td { (report.replicas_up) " of " (report.replicas) " replicas answer" } }
                tr { th { "Replies queued" } td { (report.replies_queued) } }
            }
        }
    }
}

fn keys(report: &Report) -> Markup {
    html! {
        form.card method="post" {
            h2 { "Keys" }
            p.muted { "An open desk renews its keys by itself. Tips sealed to an earlier key still open." }
            table {
                tr { th { "Reading key" @if let Some(serial) = report.reading_key { " " (serial + 1) } } td { "Good until " (date(report.reading_key_lapses, "a date not yet known")) } }
                tr { th { "Mailbox keys" } td { "Signed until " (date(report.mailbox_keys_until, "a date not yet known")) } }
            }
            button name="verb" value="rotate" disabled[!report.admin] { "Rotate the reading key now" }
        }
    }
}

fn rules(report: &Report) -> Markup {
    html! {
        form.card method="post" {
            h2 { "Retention and floods" }
            label { "Days to keep a thread after its last message, unless it is on hold"
                input type="number" name="retention_days" value=(report.retention_days) min="1" max="3650" required; }
            label { "Bits of work for a first contact: 22 is about a second on a phone, and each more doubles it"
                input type="number" name="work_bits" value=(report.work_bits) min="0" max=(lanternwire_message::MAX_WORK_BITS) required; }
            button name="verb" value="rules" disabled[!report.admin] data-confirm="Save? Threads past the new limit are deleted at once." { "Save" }
        }
    }
}

fn backup(report: &Report) -> Markup {
    html! {
        form.card method="post" {
            h2 { "Backup" }
            p.muted {
                "One encrypted file with the newsroom's keys and every thread. It opens with today's passphrases, "
                "and keeps threads that you delete later. Restore it with " code { "lanternwire desk restore" } "."
            }
            table { tr { th { "Last backup" } td { (date(report.backed_up, "Never. Without one, losing this disk loses the keys.")) } } }
            button name="verb" value="backup" disabled[!report.admin] { "Download a backup" }
        }
    }
}

fn staff(report: &Report) -> Markup {
    html! {
        section.card {
            h2 { "Staff" }
            table {
                @for (name, admin) in &report.staff {
                    tr {
                        td { (name) " " @if *admin { span.badge { "administrator" } } }
                        td.end { @if report.admin { form method="post" {
                            input type="hidden" name="name" value=(name);
                            button.danger name="verb" value="remove" data-confirm={ "Remove " (name) " from this desk?" } { "Remove" }
                        } } }
                    }
                }
            }
            @if report.admin {
                form method="post" {
                    label { "Name" input name="name" required autocomplete="off"; }
                    label { "Their passphrase" input type="password" name="passphrase" required minlength=(MIN_PASSPHRASE) autocomplete="new-password"; }
                    label.inline { input type="checkbox" name="admin"; "Administrator" }
                    button name="verb" value="add" { "Add" }
                }
            }
        }
    }
}

fn passphrase() -> Markup {
    html! {
        form.card method="post" {
            h2 { "Your passphrase" }
            label { "Current" input type="password" name="current" required autocomplete="current-password"; }
            label { "New, of " (MIN_PASSPHRASE) " characters or more"
                input type="password" name="passphrase" required minlength=(MIN_PASSPHRASE) autocomplete="new-password"; }
            button name="verb" value="passphrase" { "Change it" }
        }
    }
}
