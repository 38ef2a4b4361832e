//! The forms that act on threads. Those of an open thread all carry what is typed in it.

use std::collections::BTreeSet;

use axum::Form;
use axum::extract::{Query, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use lanternwire_crypto::MixKey;
use lanternwire_machine::Io;
use lanternwire_message::MessageId;
use lanternwire_protocol::codec;

use super::confirm::{Question, Then};
use super::group::Group;
use super::mail::Place;
use super::visit::{Fields, Flash, Outcome, Visit};
use super::{App, Shared, blocking, parts};
use crate::crossing::Sight;
use crate::draft::{Save, Typed};
use crate::service::hold;
use crate::{Change, Desk, Error, Folder, Format, Login, ThreadId};

pub(super) async fn act(
    State(app): State<App>,
    Query(place): Query<Place>,
    headers: HeaderMap,
    Form(form): Form<Fields>,
) -> Result<Response, Error> {
    blocking(move || {
        let visit = Visit::of(&app, &headers);
        let answer = visit.and_then(|visit| match form.parse("verb") {
            Some(format) => chosen(&visit, place, &form)
                .and_then(|(threads, changed)| export(&visit, threads, changed, format))
                // Without scripts, a refusal takes the place of the page.
                .inspect_err(|_| drop(keep(&visit, &form))),
            None => {
                let act = || perform(&visit, place, &form);
                visit.once(&form, place.link("./"), act).map(IntoResponse::into_response)
            }
        });
        if let Err(Error::Locked) = answer {
            keep_late(&app, &form);
        }
        answer
    })
    .await
}

/// Where a page sends its text as it is typed.
pub(super) async fn draft(
    State(app): State<App>,
    headers: HeaderMap,
    Form(form): Form<Fields>,
) -> Result<StatusCode, Error> {
    blocking(move || {
        match Visit::unattended(&app, &headers).and_then(|visit| keep(&visit, &form)) {
            Err(Error::Locked) => keep_late(&app, &form),
            kept => kept?,
        }
        Ok(StatusCode::NO_CONTENT)
    })
    .await
}

/// Where a page asks whether its text is still kept.
pub(super) async fn kept(
    State(app): State<App>,
    headers: HeaderMap,
    Form(form): Form<Fields>,
) -> Result<StatusCode, Error> {
    blocking(move || {
        let (visit, (typed, _)) =
            (Visit::unattended(&app, &headers)?, typed(&form).ok_or(Error::Stale)?);
        match visit.with(move |desk, login, _| desk.is_kept(login, &typed)) {
            // The page would follow a redirect, which counts as use and takes the next notice.
            Err(Error::MustEnrol) => Ok(StatusCode::FORBIDDEN),
            kept => Ok(if kept? { StatusCode::NO_CONTENT } else { StatusCode::CONFLICT }),
        }
    })
    .await
}

fn typed(form: &Fields) -> Option<(Typed, MixKey)> {
    let key = borsh::from_slice(&hex::decode(form.get("key")).ok()?).ok()?;
    let message = |field| hex::FromHex::from_hex(form.get(field)).ok().map(MessageId);
    let typed = Typed {
        thread: *threads(form).first()?,
        page: form.parse("page")?,
        shown: form.all("shown").filter_map(|mark| mark.parse().ok()).collect(),
        began: form.parse("began")?,
        after: message("after"),
        sight: Sight { tip: message("seen-tip"), reply: message("seen-reply") },
        reply: form.text("reply"),
        notes: form.text("notes"),
        base: form.parse("base")?,
    };
    Some((typed, key))
}

pub(super) fn key_field(key: &MixKey) -> String {
    hex::encode(codec::bare(key))
}

fn keep(visit: &Visit, form: &Fields) -> Result<(), Error> {
    let Some((typed, key)) = typed(form) else { return Ok(()) };
    let writer = visit.writer();
    visit.with(move |desk, login, io| {
        // The page may be a colleague's, from before this browser was signed in again.
        if desk.draft_key(writer) == key {
            desk.keep(login, &typed, io)
        } else {
            Err(Error::Locked)
        }
    })
}

fn keep_late(app: &Shared, form: &Fields) {
    if let Some((typed, key)) = typed(form) {
        hold(&app.late).keep(&typed, key);
    }
}

/// Without scripts, the box that selects a page can't tick the others, and so it names them.
fn named(form: &Fields) -> impl Iterator<Item = &str> {
    form.all("thread").chain(form.all("all").flat_map(str::split_whitespace))
}

fn threads(form: &Fields) -> Vec<ThreadId> {
    let ids = named(form);
    let mut ids: Vec<_> =
        ids.filter_map(|id| hex::FromHex::from_hex(id).ok().map(ThreadId)).collect();
    ids.sort_unstable();
    ids.dedup();
    ids
}

/// The threads that a form names, with those of its groups, and how many have left a group since.
fn chosen(visit: &Visit, place: Place, form: &Fields) -> Result<(Vec<ThreadId>, usize), Error> {
    let (mut all, mut changed) = (BTreeSet::from_iter(threads(form)), 0);
    for group in BTreeSet::from_iter(named(form).filter_map(Group::parse)) {
        let copies = visit.with(move |desk, login, _| group.threads(desk, login, place.folder))?;
        changed += group.size - copies.len();
        all.extend(copies);
    }
    Ok((all.into_iter().collect(), changed))
}

fn perform(visit: &Visit, place: Place, form: &Fields) -> Result<Outcome, Error> {
    let (verb, typed) = (form.get("verb"), typed(form).map(|both| both.0));
    let (here, closed) = (Outcome::to(place.link("./")), Place { thread: None, ..place });
    match (keep(visit, form), &typed) {
        (Err(Error::NoThread | Error::LongDraft), Some(typed)) if !typed.unsaved().is_empty() => {
            return Ok(here.with(Flash::Orphan(typed.unsaved())));
        }
        // Erasing is how a full disk gets room.
        (Err(Error::Unsaved(_)), _) if matches!(verb, "delete" | "erase") => {}
        (kept, _) => kept?,
    }
    if typed.as_ref().is_some_and(|typed| !typed.unsaved().is_empty())
        && let Err(Error::MustEnrol) = visit.with(|desk, login, _| desk.member(login).map(drop))
    {
        let news = "Nothing was sent or saved. What you typed is kept as a draft in its thread.";
        return Ok(here.with(Flash::Bad(news.into())));
    }
    let (threads, changed) = chosen(visit, place, form)?;
    let left_out = |count: usize, why: &str| {
        (count > 0).then(|| format!("That left out {}, {why}.", parts::threads(count)))
    };
    let save = match verb {
        "notes" => typed.as_ref().map(|typed| Save::Over(typed.base)),
        "my-notes" => form.parse("theirs").map(Save::Over),
        "both-notes" => Some(Save::Both),
        "their-notes" => Some(Save::Discard),
        _ => None,
    };
    Ok(match (verb, typed, save) {
        (_, Some(typed), Some(save)) => {
            visit.with(move |desk, login, io| desk.save_notes(login, &typed, save, io))?;
            here.saying(if verb == "their-notes" { "Their notes stay." } else { "Notes saved." })
        }
        ("reply", Some(typed), _) => {
            visit.with(move |desk, login, io| desk.send(login, &typed, io)).map(|()| here)?
        }
        ("details", ..) => {
            let change = Change::Details(super::details::changed(form));
            visit.with(move |desk, login, io| desk.change(login, &threads, change, io))?;
            here.saying("Saved.")
        }
        ("draft", ..) => here.saying("Draft kept."),
        ("delete" | "erase", ..) if threads.is_empty() => return Err(Error::NoneChosen),
        ("delete", ..) => {
            let deletion = visit.with(move |desk, login, _| {
                desk.plan_deletion(login, &desk.access(login)?.those(&threads, |one| !one.deleted))
            })?;
            Question::ask(visit, deletion, Then::Delete, place)
        }
        ("erase", ..) => {
            let deletion = visit.with(move |desk, login, _| {
                desk.plan_deletion(login, &desk.among_deleted(login, &threads)?)
            })?;
            Question::ask(visit, deletion, Then::Erase, place)
        }
        ("sweep", ..) => {
            let then = if place.folder == Folder::Deleted { Then::Erase } else { Then::Delete };
            let (query, as_of) = (place.query(visit)?, form.parse("as_of").ok_or(Error::Stale)?);
            let deletion =
                visit.with(move |desk, login, _| desk.plan_sweep(login, &query, as_of))?;
            Question::ask(visit, deletion, then, Place { offset: 0, ..closed })
        }
        ("undo", ..) => {
            let undo =
                form.parse("deletion").and_then(|it| visit.memory().deletions.get(it).cloned());
            let undo = undo.ok_or(Error::Stale)?;
            bring_back(visit, place, move |desk, login, io| desk.undo(login, &undo, io))?
        }
        ("undelete", ..) => bring_back(visit, place, move |desk, login, io| {
            desk.undelete(login, &desk.among_deleted(login, &threads)?, io)
        })?,
        _ => {
            let change = change(verb).ok_or(Error::Stale)?;
            let closes = verb == "unread" && place.thread.is_some_and(|id| threads.contains(&id));
            let passed_over =
                visit.with(move |desk, login, io| desk.change(login, &threads, change, io))?;
            if form.has("ticks") {
                visit.memory().ticks = named(form).map(str::to_owned).collect();
            }
            let next = if closes { Outcome::to(closed.link("./")) } else { here };
            let news = left_out(passed_over, "deleted meanwhile. Look in Deleted")
                .into_iter()
                .chain(left_out(changed, "no longer in the group that you selected"))
                .reduce(|first, second| format!("{first} {second}"));
            Outcome { flash: news.map(Flash::Bad), ..next }
        }
    })
}

fn change(verb: &str) -> Option<Change> {
    Some(match verb {
        "star" | "unstar" => Change::Star(verb == "star"),
        "hold" | "unhold" => Change::Hold(verb == "hold"),
        "mute" | "unmute" => Change::Mute(verb == "mute"),
        "unread" => Change::Unread(true),
        "not-junk" => Change::Junk(false),
        "unassign" => Change::Assign(None),
        _ => Change::Assign(Some(verb.strip_prefix("assign ")?.to_owned())),
    })
}

/// An open thread may join a newer one as it comes back, and the page follows it there.
fn bring_back(
    visit: &Visit,
    place: Place,
    undelete: impl FnOnce(&mut Desk, &Login, &mut Io) -> Result<usize, Error> + Send + 'static,
) -> Result<Outcome, Error> {
    let (count, joined) = visit.with(move |desk, login, io| {
        let open = desk.access(login)?.named(place.thread.as_slice()).next();
        let last = open.map(|open| open.last().id);
        let (count, mine) = (undelete(desk, login, io)?, desk.access(login)?);
        Ok((count, last.and_then(|id| mine.all().find(|one| one.has(id))).map(|one| one.id)))
    })?;
    let next = Place { thread: joined.or(place.thread), ..place };
    Ok(Outcome::to(next.link("./")).with(match count {
        0 => Flash::Bad("Nothing came back: it is back already, or has been erased.".into()),
        _ => Flash::Good(format!("Brought back {}.", parts::threads(count))),
    }))
}

/// The page stays as it is, with whatever is typed in it. The file's name says if threads are missing.
fn export(
    visit: &Visit,
    threads: Vec<ThreadId>,
    changed: usize,
    format: Format,
) -> Result<Response, Error> {
    let asked = threads.len() + changed;
    let (views, today) = visit.with(move |desk, login, io| {
        let views = desk.export_as(login, &threads, format, io)?;
        desk.note_shown(login, &threads, io);
        Ok((views, desk.today))
    })?;
    let mut file = download(&format.file_name(&views, asked, today), format.file(&views)?);
    if views.len() < asked {
        let why = if changed > 0 { "changed or erased" } else { "erased" };
        let notice =
            format!("The export lacks {}, {why} meanwhile.", parts::threads(asked - views.len()));
        file.headers_mut().insert("x-notice", notice.parse().expect("it is plain ASCII"));
    }
    Ok(file)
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
