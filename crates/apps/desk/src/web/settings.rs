//! The settings page: the line's health, keys, retention, staff and backups.

use axum::Form;
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use maud::{Markup, html};

use super::actions::download;
use super::cards::{self, ALL, Unsaved, changed, changed_rights, rights_in};
use super::confirm::{Question, Then};
use super::mail::Place;
use super::recipients::{self, UNLIST};
use super::visit::{Fields, Flash, Outcome, Visit};
use super::{blocking, parts};
use crate::draft::mark;
use crate::manage::check_settings;
use crate::service::hold;
use crate::staff::{MIN_PASSPHRASE, same_passphrase};
use crate::{Day, Error, Member, Report, Rights, Rules, Standing};

const HERE: &str = "./settings";

pub(super) async fn page(visit: Visit, headers: HeaderMap) -> Result<Markup, Error> {
    let unsaved = visit.memory().unsaved.take_if(|_| !visit.background).unwrap_or_default();
    let me = visit.memory().login.name().to_owned();
    // A colleague's tunnel may have another port than the desk's.
    let host = headers.get(header::HOST).and_then(|host| host.to_str().ok());
    let bookmark = host.and_then(|host| visit.app.service.bookmark_at(&format!("http://{host}")));
    let content = move |report: &Report| {
        let has_factor = report.members.iter().any(|one| one.name == me && one.second_factor);
        html! { #settings {
            h1 { "Settings" } (cards::form())
            @if !report.admin { p.muted { "Only an administrator can change the desk's settings. You can change your own passphrase and second factor." } }
            .cards { (line(report)) (keys(report)) (rules(report, &unsaved)) (hand_over(report, &unsaved)) (backup(report)) (recipients::card(report, &unsaved)) (staff(report, &unsaved, has_factor)) .stack { (access(report, has_factor, bookmark)) (passphrase()) } }
        } }
    };
    blocking(move || parts::wide_page(&visit, content)).await
}

pub(super) async fn change(visit: Visit, Form(form): Form<Fields>) -> Result<Response, Error> {
    blocking(move || {
        let (form, mut unsaved) = cards::part(form);
        let answer = match form.get("verb") {
            "backup" => match make_backup(&visit, &form) {
                Ok(file) => return Ok(file),
                Err(error) => visit.once(&form, HERE.into(), || Err(error)),
            },
            "downloaded" => return note_download(&visit, &form),
            _ => visit.once(&form, HERE.into(), || {
                apply(&visit, &form).inspect_err(|_| unsaved.keep(&form))
            }),
        };
        visit.memory().unsaved = Some(unsaved);
        answer.map(IntoResponse::into_response)
    })
    .await
}

fn make_backup(visit: &Visit, form: &Fields) -> Result<Response, Error> {
    visit.check(form.get("current"))?;
    // The page's script says when it has the whole file. Without one, the browser shows a failure.
    let confirms = form.has("confirms");
    visit.with(move |desk, login, io| {
        let day = if confirms { desk.settings.backed_up } else { Some(desk.today) };
        let mut file =
            download(&format!("desk-{}.backup", desk.today), desk.backup_dated(login, day, io)?);
        file.headers_mut().insert("x-cut-offs", desk.cut_offs.into());
        Ok(file)
    })
}

fn note_download(visit: &Visit, form: &Fields) -> Result<Response, Error> {
    let cut_offs = form.parse("cut_offs");
    visit.with(move |desk, login, io| {
        desk.check_admin(login)?;
        if cut_offs != Some(desk.cut_offs) {
            return Ok(StatusCode::CONFLICT.into_response());
        }
        let today = desk.today;
        desk.change_settings(io, |new| new.backed_up = Some(today))?;
        Ok(StatusCode::NO_CONTENT.into_response())
    })
}

fn apply(visit: &Visit, form: &Fields) -> Result<Outcome, Error> {
    let (name, rights) = (form.text("name"), rights_in(form));
    let member = |name: &str, admin| {
        visit.check(form.get("current"))?;
        if !same_passphrase(form.get("passphrase"), form.get("again")) {
            return Err(Error::Mistyped);
        }
        Member::new(name, form.get("passphrase"), admin)
    };
    let news = match form.get("verb") {
        "rotate" => {
            visit.with(|desk, login, io| desk.rotate(login, io))?;
            "A new reading key is being published."
        }
        "hand-over" => {
            let (words, shown) = (form.text("hand_over"), form.parse("shown_words"));
            visit.with(move |desk, login, io| {
                let now = mark(&desk.report(login)?.hand_over);
                if shown.is_some_and(|shown| ![shown, mark(words.trim())].contains(&now)) {
                    return Err(Error::HandOverChanged);
                }
                desk.set_hand_over(login, &words, io)
            })?;
            "Saved. Phones get those words with the newsroom's next key, which is being published."
        }
        "list" => {
            visit.check(form.get("current"))?;
            let (name, about, staff) = cards::recipient_in(form);
            visit.with(move |desk, login, io| {
                desk.add_recipient(login, (&name, &about), &staff, io)
            })?;
            "Saved. Phones get the list with the newsroom's next card, which is being published."
        }
        verb if let Some(name) = verb.strip_prefix(UNLIST).map(str::to_owned) => {
            visit.with(move |desk, login, io| desk.remove_recipient(login, &name, io))?;
            "Removed. Conversations that have begun go on."
        }
        "remove" => {
            visit.check(form.get("current"))?;
            visit.with(move |desk, login, io| desk.remove_member(login, &name, io))?;
            "Removed, and the store is encrypted under a new key. Backups made earlier still open with their passphrase."
        }
        "permit" => {
            visit.check(form.get("current"))?;
            let rights = changed_rights(form);
            visit.with(move |desk, login, io| desk.permit(login, &name, rights, io))?;
            "Saved."
        }
        "invite" => {
            visit.check_with_code(form)?;
            let whose = name.clone();
            let code = visit.with(move |desk, login, io| desk.set_up_code(login, &name, io))?;
            return Ok(Outcome::to(HERE.into()).with(Flash::SetUpCode(code, whose)));
        }
        "reset" => {
            visit.check_with_code(form)?;
            visit.renew(move |desk, login, io| desk.remove_factor(login, &name, io))?;
            "Until they set up another, their passphrase alone signs them in on this machine. Over HTTPS they need a set-up code."
        }
        verb @ ("require" | "waive") => {
            visit.check(form.get("current"))?;
            let on = verb == "require";
            visit.with(move |desk, login, io| desk.require_factor(login, on, io))?;
            "Saved."
        }
        "add" => {
            let member = member(&name, form.has("admin"))?;
            visit.with(move |desk, login, io| desk.add_member_with(login, member, rights, io))?;
            "Added."
        }
        "passphrase" => {
            let me = visit.memory().login.member.clone();
            let renewed = member(&me.name, false)?;
            hold(&visit.app.late).renew(&me, &renewed);
            visit.renew(move |desk, login, io| desk.change_passphrase(login, renewed, io))?;
            "Your passphrase is changed."
        }
        _ => {
            let now = visit.with(|desk, login, _| desk.report(login))?;
            let typed = form.parse("retention_days").zip(form.parse("work_bits"));
            let (days, bits) = typed.ok_or(Error::BadSetting)?;
            check_settings(days, bits)?;
            let (retention_days, work_bits) =
                (changed(form, "shown_days", days), changed(form, "shown_bits", bits));
            let days = retention_days.unwrap_or(now.retention_days);
            let past = visit.with(move |desk, login, _| desk.plan_retention(login, days))?;
            if past.total() > 0 {
                return Ok(Question::ask(
                    visit,
                    past,
                    Then::Configure(days, work_bits),
                    Place::default(),
                ));
            }
            let rules = Rules { retention_days, work_bits, hand_over: None };
            visit
                .with(move |desk, login, io| desk.set_rules_taking(login, rules, &[], false, io))?;
            "Saved."
        }
    };
    Ok(Outcome::to(HERE.into()).saying(news))
}

pub(super) fn your_passphrase(form: Option<&str>) -> Markup {
    html! { label { "Your passphrase" input form=[form] type="password" name="current" required autocomplete="current-password"; } }
}

pub(super) fn your_code(label: &str, form: Option<&str>) -> Markup {
    html! { label { (label) input form=[form] name="code" autocomplete="one-time-code"; } }
}

fn new_passphrase(label: &str) -> Markup {
    html! {
        @for (label, name) in [(&*format!("{label}, such as five random words"), "passphrase"), ("And again", "again")] {
            label { (label) input form=(ALL) type="password" name=(name) required minlength=(MIN_PASSPHRASE) autocomplete="new-password"; }
        }
    }
}

fn date(day: Option<Day>, otherwise: &str) -> String {
    day.map_or(otherwise.to_owned(), Day::in_words)
}

fn line(report: &Report) -> Markup {
    html! {
        section #line.card data-live {
            h2 { "The line" }
            p.muted { "The desk sends itself a test tip through the whole network each epoch, so that a quiet day can be told from an outage." }
            table {
                tr { th { "Test tip" } td { (report.canary) } }
                tr { th { "Mailbox" } td { (report.replicas_up) " of " (report.replicas) " replicas answer" } }
                tr { th { "Replies queued" } td { (report.replies_queued) } }
            }
        }
    }
}

fn keys(report: &Report) -> Markup {
    html! {
        form #keys.card data-live method="post" {
            h2 { "Keys" } (cards::begin("keys"))
            p.muted { "An open desk renews its keys by itself. Tips sealed to an earlier key still open." }
            table {
                tr { th { "Reading key" @if let Some(serial) = report.reading_key { " " (serial + 1) } } td { "Good until " (date(report.reading_key_lapses, "a date not yet known")) } }
                tr { th { "Mailbox keys" } td { "Signed until " (date(report.mailbox_keys_until, "a date not yet known")) } }
            }
            button #rotate.grave form=(ALL) name="verb" value="rotate" disabled[!report.admin] { "Rotate the reading key now" }
        }
    }
}

fn rules(report: &Report, unsaved: &Unsaved) -> Markup {
    let days = unsaved.days.clone().unwrap_or(report.retention_days.to_string());
    let bits = unsaved.bits.clone().unwrap_or(report.work_bits.to_string());
    html! {
        form #limits.card data-live method="post" action=(HERE) {
            h2 { "Retention and floods" } (cards::begin("limits"))
            input type="hidden" form=(ALL) name="shown_days" value=(report.retention_days);
            input type="hidden" form=(ALL) name="shown_bits" value=(report.work_bits);
            label { "Days to keep a thread after its last message, unless it is on hold"
                input #days form=(ALL) type="number" name="retention_days" value=(days) min="1" max="3650" required readonly[!report.admin]; }
            label { "Bits of work for a first contact: 22 is about a second on a phone, and each more doubles it"
                input #bits form=(ALL) type="number" name="work_bits" value=(bits) min="0" max=(lanternwire_message::MAX_WORK_BITS) required readonly[!report.admin]; }
            button #rules form=(ALL) name="verb" value="rules" disabled[!report.admin] { "Save" }
        }
    }
}

fn hand_over(report: &Report, unsaved: &Unsaved) -> Markup {
    let typed = unsaved.hand_over.as_ref();
    let words = typed.map_or(&report.hand_over, |(words, _)| words);
    html! {
        form #larger.card data-live method="post" action=(HERE) {
            h2 { "Larger files" } (cards::begin("larger"))
            #published {
                input type="hidden" form=(ALL) name="shown_words" value=(mark(&report.hand_over));
                @if typed.is_some_and(|(_, shown)| *shown != mark(&report.hand_over)) {
                    .notice.warn {
                        b { "Publishing again replaces these:" }
                        (lanternwire_web::text(&report.hand_over))
                    }
                }
            }
            label { "How a source can send them, such as your SecureDrop or postal address. These words are public, and are shown beside each source's hand-over code"
                textarea #hand-over form=(ALL) name="hand_over" rows="4" dir="auto" readonly[!report.admin] { "\n" (words) } }
            button #publish form=(ALL) name="verb" value="hand-over" disabled[!report.admin] { "Publish" }
        }
    }
}

fn backup(report: &Report) -> Markup {
    html! {
        form #backup.card method="post" {
            h2 { "Backup" } (cards::begin("backup"))
            p.muted {
                "One encrypted file with the newsroom's keys and every thread. It opens with today's passphrases, "
                "and keeps threads that you delete later. Restore it with " code { "lanternwire desk restore" } "."
            }
            table #last-backup data-live { tr { th { "Last backup" } td { (date(report.backed_up, "Never. Without one, losing this disk loses the keys.")) } } }
            @if report.admin { (your_passphrase(Some(ALL))) }
            button form=(ALL) name="verb" value="backup" disabled[!report.admin] { "Download a backup" }
        }
    }
}

fn staff(report: &Report, unsaved: &Unsaved, has_factor: bool) -> Markup {
    let (name, admin, may) = &unsaved.newcomer;
    html! {
        section.card {
            h2 { "Staff" }
            #staff data-live { @for member in &report.members {
                @if report.admin {
                    details open[unsaved.members.contains_key(&member.name)] {
                        summary { (standing(member)) span.button { "Change…" } }
                        (change_member(member, unsaved, has_factor))
                    }
                } @else {
                    p { (standing(member)) }
                }
            } }
            @if report.admin {
                form #add method="post" {
                    h3 { "Add a colleague" } (cards::begin("add"))
                    label { "Name" input form=(ALL) name="name" value=(name) required autocomplete="off" dir="auto"; }
                    (new_passphrase("Their passphrase"))
                    label.inline { input form=(ALL) type="checkbox" name="admin" checked[*admin]; "Administrator" }
                    (rights(*may))
                    (your_passphrase(Some(ALL)))
                    button form=(ALL) name="verb" value="add" { "Add" }
                }
            }
        }
    }
}

fn passphrase() -> Markup {
    html! {
        form #renew.card method="post" {
            h2 { "Change your passphrase" } (cards::begin("renew"))
            (your_passphrase(Some(ALL))) (new_passphrase("A new one"))
            button form=(ALL) name="verb" value="passphrase" { "Change it" }
        }
    }
}

fn standing(member: &Standing) -> Markup {
    html! { span { bdi { (member.name) } @for fact in member.facts() { " " span.badge { (fact) } } } }
}

fn rights(may: Rights) -> Markup {
    html! {
        label.inline { input form=(ALL) type="checkbox" name="no-export" checked[!may.export]; "May not export" }
        label.inline { input form=(ALL) type="checkbox" name="no-erase" checked[!may.erase]; "May not delete, erase or lift a hold" }
    }
}

/// Enter presses the first button, even one that is disabled, and so never removes anyone.
fn change_member(member: &Standing, unsaved: &Unsaved, has_factor: bool) -> Markup {
    let (export, erase) = unsaved.members.get(&member.name).copied().unwrap_or_default();
    let may = Rights {
        export: export.unwrap_or(member.may.export),
        erase: erase.unwrap_or(member.may.erase),
    };
    html! {
        form id={ "member-" (mark(&member.name)) } method="post" action=(HERE) {
            (cards::begin("member")) input type="hidden" form=(ALL) name="name" value=(member.name);
            input type="hidden" form=(ALL) name="shown_export" value=(member.may.export);
            input type="hidden" form=(ALL) name="shown_erase" value=(member.may.erase);
            @if !member.admin { (rights(may)) }
            (your_passphrase(Some(ALL)))
            @if has_factor {
                (your_code(if member.second_factor { "To reset their second factor, a new code of your own" } else { "For a set-up code, a new code of your own" }, Some(ALL)))
            }
            .row {
                button form=(ALL) name="verb" value="permit" hidden[member.admin] disabled[member.admin] { "Save" }
                @if member.second_factor { button form=(ALL) name="verb" value="reset" { "Reset second factor" } }
                @else { button form=(ALL) name="verb" value="invite" title="For a first sign-in over HTTPS" { "Make a set-up code" } }
                button.danger form=(ALL) name="verb" value="remove" { "Remove " bdi { (member.name) } " from this desk" }
            }
        }
    }
}

fn access(report: &Report, is_on: bool, bookmark: Option<String>) -> Markup {
    html! {
        section.card {
            h2 { "Access" }
            @if let Some(address) = bookmark {
                p.muted { "This page's address changes when the desk restarts. Bookmark this one: " code #bookmark { (address) } }
            }
            table #access data-live {
                tr { th { "Your second factor" } td { @if is_on { "On. " } @else { "Off. " } a #to-factor href="./factor" { @if is_on { "Change it" } @else { "Set it up" } } } }
                tr { th { "Required of everyone" } td { @if report.requires_second_factor { "Yes" } @else { "No" } } }
                tr { th { "Exports and erasures" } td { a #to-log href="./log" { "See the log" } } }
            }
            @if report.admin {
                form #requirement method="post" action=(HERE) {
                    (cards::begin("requirement")) (your_passphrase(Some(ALL)))
                    @if report.requires_second_factor { button form=(ALL) name="verb" value="waive" { "Stop requiring a second factor" } }
                    @else { button form=(ALL) name="verb" value="require" { "Require a second factor" } }
                }
            }
        }
    }
}
