//! The main page: folders, a list of threads, and the thread that is open.

use axum::response::{IntoResponse, Redirect, Response};
use axum::{Form, extract};
use maud::{Markup, html};
use serde::Deserialize;

use super::blocking;
use super::group::Group;
use super::parts::{self, icon};
use super::reader::{self, Open};
use super::visit::{Fields, Flash, Visit};
use crate::words::Words;
use crate::{Day, Error, Folder, Grouping, Listing, Query, Report, Row, ThreadId, label_mark};

const PAGE: usize = 50;
const DELETED_SHOWN: usize = 3;

/// Where someone is. It is all that an address holds.
#[derive(Clone, Copy, Default, Deserialize)]
#[serde(default)]
pub(super) struct Place {
    pub(super) folder: Folder,
    /// The number under which the session keeps the words.
    pub(super) search: Option<u64>,
    /// The [mark](crate::label_mark) of a label.
    pub(super) label: Option<u64>,
    /// The group that is opened out.
    pub(super) group: Option<u64>,
    pub(super) offset: usize,
    pub(super) thread: Option<ThreadId>,
}

impl Place {
    pub(super) fn link(&self, path: &str) -> String {
        let mut link = format!("{path}?folder={}", self.folder.name());
        link.extend(self.search.map(|search| format!("&search={search}")));
        link.extend(self.label.map(|label| format!("&label={label}")));
        link.extend(self.group.map(|group| format!("&group={group}")));
        link.extend((self.offset > 0).then(|| format!("&offset={}", self.offset)));
        link.extend(self.thread.map(|thread| format!("&thread={thread}")));
        link
    }

    /// A search that is forgotten is an error, since without its words it would find everything.
    pub(super) fn query(&self, visit: &Visit) -> Result<Query, Error> {
        let words = |number| visit.memory().searches.get(number).cloned().ok_or(Error::Stale);
        let search = self.search.map(words).transpose()?.unwrap_or_default();
        let grouping = self.group.map_or(Grouping::On, Grouping::Only);
        let Self { folder, label, offset, .. } = *self;
        Ok(Query { folder, search, label, grouping, offset, limit: PAGE })
    }
}

pub(super) async fn page(
    visit: Visit,
    extract::Query(place): extract::Query<Place>,
) -> Result<Response, Error> {
    let Ok(query) = place.query(&visit) else {
        let inbox = Place { thread: place.thread, ..Place::default() };
        return Ok(Redirect::to(&inbox.link("./")).into_response());
    };
    blocking(move || Ok(render(&visit, place, query)?.into_response())).await
}

fn render(visit: &Visit, place: Place, mut query: Query) -> Result<Markup, Error> {
    let (search, background, writer) = (query.search.clone(), visit.background, visit.writer());
    let (open, (offset, listing), counts, report, version) =
        visit.with(move |desk, login, io| {
            // Listed before it is read, so that a follow-up stays in its place while it is open.
            let mut listing = desk.list(login, &query)?;
            // A page past the end, as a deletion leaves, stands for the last.
            if listing.threads.is_empty() && query.offset > 0 {
                query.offset = listing.rows.saturating_sub(1) / PAGE * PAGE;
                listing = desk.list(login, &query)?;
            }
            let listing = (query.offset, listing);
            // A refresh is nobody reading, so it tells the source nothing.
            let open = |id| {
                let thread =
                    if background { desk.thread(login, id) } else { desk.read(login, id, io) };
                Some(Open {
                    thread: thread.ok()?,
                    typed: desk.typed(login, id).ok()?,
                    key: desk.draft_key(writer),
                })
            };
            let open = place.thread.and_then(open);
            Ok((open, listing, desk.counts(login)?, desk.report(login)?, desk.version()))
        })?;
    let (mut memory, place) = (visit.memory(), Place { offset, ..place });
    let flash = memory.flash.take_if(|_| !background);
    let ticks = if background { Vec::new() } else { std::mem::take(&mut memory.ticks) };
    let body = html! {
        #desk.reading[open.is_some()] data-version=(parts::version(version, &report)) {
            (parts::sidebar(&report, &counts, Some(place), memory.login.name()))
            section #list aria-label="Threads" {
                form #search method="post" action="./search" role="search" {
                    input #words type="search" name="words" value=(search) placeholder="Search all threads  ( / )"
                        aria-label="Search" autocomplete="off" spellcheck="false" data-key="/";
                    (lanternwire_web::unrecorded()) button hidden {}
                }
                (list(place, &listing, &report, &ticks))
                #list-foot {
                    button #reorder hidden data-key="." title="They wait at the foot, so that no row moves under you (.)" { "Show new threads" }
                    // The style sheet counts them.
                    small #ticked { "Ticked rows: " }
                    small #zone.muted { "Days are in " (Day::ZONE) }
                }
                // A key fills this in, to act on the row in focus without selecting it.
                form #one method="post" action=(place.link("./act")) hidden {
                    (parts::fresh()) input type="hidden" name="thread"; input type="hidden" name="verb"; input type="hidden" name="as_of";
                }
            }
            main {
                (parts::notices(&report, flash, place))
                @match &open {
                    Some(open) => (reader::thread(place, open, &report, memory.login.name())),
                    None if place.thread.is_some() => (reader::erased()),
                    None => .empty { img src="./icon.svg" alt=""; p.muted { "Choose a thread" span.scripted { ", or press " kbd { "?" } " for the keys" } "." } },
                }
            }
        }
    };
    Ok(parts::page(body))
}

/// What the page asks for every few seconds, to learn whether to refresh.
pub(super) async fn pulse(visit: Visit) -> Result<Markup, Error> {
    let ask = move || visit.with(|desk, login, _| Ok((desk.report(login)?, desk.version())));
    let (report, version) = blocking(ask).await?;
    Ok(
        html! { div data-version=(parts::version(version, &report)) { (parts::health(&report)) (parts::warnings(&report)) } },
    )
}

pub(super) async fn search(visit: Visit, Form(form): Form<Fields>) -> Redirect {
    let (mut memory, mut place, words) = (visit.memory(), Place::default(), form.text("words"));
    match Words::of(&words) {
        Ok(found) if found.all().is_empty() => {}
        Ok(_) => (place.folder, place.search) = (Folder::All, Some(memory.searches.add(words))),
        Err(error) => memory.flash = Some(Flash::Bad(parts::sentence(&error))),
    }
    Redirect::to(&place.link("./"))
}

fn list(place: Place, listing: &Listing, report: &Report, ticks: &[String]) -> Markup {
    let (end, deleted) = (place.offset + listing.threads.len(), place.folder == Folder::Deleted);
    let at = |offset| Place { offset, thread: None, ..place }.link("./");
    let ids: Vec<String> =
        listing.threads.iter().map(|row| tick_value(row, listing.as_of)).collect();
    let tool = |verb: &str, key: &str, picture: &str, label: &str| {
        html! {
            button.tool name="verb" value=(verb) title={ (label) " (" (key) ")" } aria-label=(label) data-bulk=(key) { (icon(picture)) }
        }
    };
    html! {
        form #threads data-live method="post" action=(Place { thread: None, ..place }.link("./act")) autocomplete="off" {
            (parts::fresh()) input type="hidden" name="as_of" value=(listing.as_of);
            noscript { input type="hidden" name="ticks" value="keep"; }
            // Enter in a tick box would press the first button.
            button hidden disabled {}
            header {
                input #all type="checkbox" name="all" value=(ids.join(" ")) aria-label="Select this page" data-key="*";
                h1.idle { @if place.search.is_some() { "Search" @if deleted { " in Deleted" } } @else if place.group.is_some() { "Identical tips" } @else if let Some(mark) = place.label { bdi { (report.labels.iter().find(|one| label_mark(&one.label) == mark).map_or("Label", |one| &one.label)) } } @else { (parts::title(place.folder)) } }
                .bulk {
                    @if deleted {
                        (tool("undelete", "z", "reply", "Undelete")) @if report.may.erase { (tool("erase", "#", "delete", "Erase for good")) }
                    } @else {
                        // Of each pair, the style sheet shows the one that suits the selection.
                        (tool("star", "s", "starred", "Star")) (tool("unstar", "s", "starred", "Unstar"))
                        (tool("hold", "h", "held", "Hold")) (tool("unhold", "h", "held", "Lift the hold"))
                        (tool("mute", "m", "muted", "Mute")) (tool("unmute", "m", "muted", "Unmute"))
                        (tool("unread", "u", "unread", "Mark unread")) (reader::menus(None, report))
                        @if report.may.erase { (tool("delete", "#", "delete", "Delete")) }
                    }
                }
                span.range.muted {
                    @if listing.rows > PAGE { (parts::number(place.offset + 1)) "–" (parts::number(end)) " of " }
                    (parts::number(if listing.rows > PAGE { listing.rows } else { listing.total }))
                }
                @if place.offset > 0 { a #newer.tool href=(at(place.offset.saturating_sub(PAGE))) aria-label="Newer" data-key="[" { "‹" } }
                @if end < listing.rows { a #older.tool href=(at(end)) aria-label="Older" data-key="]" { "›" } }
            }
            @if listing.total > (if place.group.is_some() { 1 } else { PAGE }) && report.may.erase {
                p.bulk.sweep.offered[place.group.is_some()] {
                    button #sweep.danger name="verb" value="sweep" {
                        @if deleted { "Erase" } @else { "Delete" } " all " (parts::number(listing.total)) "…"
                    }
                }
            }
            ul #rows tabindex="-1" {
                @for numbered in listing.threads.iter().enumerate() { (row(place, numbered, listing.as_of, report.today, ticks)) }
            }
            @if listing.threads.is_empty() {
                p.none.muted {
                    @if listing.total_deleted > 0 { "Only deleted threads have all of those words." }
                    @else if place.search.is_some() { "No thread has all of those words." } @else { "Nothing here." }
                }
            }
            @if listing.total_deleted > 0 { (also_deleted(place, listing)) }
        }
    }
}

/// They stand apart from the rows, since no tool or key for those suits them.
fn also_deleted(place: Place, listing: &Listing) -> Markup {
    let there = Place { folder: Folder::Deleted, offset: 0, thread: None, ..place };
    html! {
        #also-deleted {
            a href=(there.link("./")) { b { (parts::threads(listing.total_deleted)) " in Deleted" } }
            @for row in listing.deleted.iter().take(DELETED_SHOWN) {
                a href=(Place { thread: Some(row.id), ..there }.link("./")) {
                    span.name { (parts::name_of(row)) } span.preview dir="auto" { (row.preview) }
                }
            }
        }
    }
}

fn tick_value(row: &Row, as_of: u64) -> String {
    Group::of(row, as_of).map_or_else(|| row.id.to_string(), |group| group.to_string())
}

fn row(place: Place, (at, row): (usize, &Row), as_of: u64, today: Day, ticks: &[String]) -> Markup {
    // A group that is still ticked stays the one that was chosen.
    let group = Group::of(row, as_of).map(|now| {
        let mut ticked = ticks.iter().filter_map(|tick| Group::parse(tick));
        ticked.find(|then| then.print == now.print).unwrap_or(now)
    });
    let (id, tick) = match group {
        Some(group) => (format!("group-{}", group.print), group.to_string()),
        None => (row.id.to_string(), row.id.to_string()),
    };
    let open = place.thread == Some(row.id);
    // A group opens out, and no source is told of that.
    let target = match row.copies {
        1 => Place { thread: Some(row.id), ..place },
        _ => Place { group: row.print, offset: 0, thread: None, ..place },
    };
    html! {
        li.unread[row.unread > 0 && !open].open[open].is-star[row.starred].is-hold[row.held].is-mute[row.muted].group[group.is_some()] data-place=(at) {
            input id={ "tick-" (id) } type="checkbox" name="thread" value=(tick) checked[ticks.contains(&tick)] aria-label={ "Select " (row.name) };
            a id={ "row-" (id) } href=(target.link("./")) aria-current=[open.then_some("true")] {
                span.top {
                    @if let Some(group) = group { span.name { (parts::number(group.size)) " identical tips" } } @else { span.name { (parts::name_of(row)) } }
                    @if row.messages > 1 { span.muted { (row.messages) } }
                    @if row.follow_up { span.badge.warn { "Follow-up" } }
                    span.when.muted {
                        @if row.replied { span title="Replied" { (icon("reply")) } }
                        @if row.restricted { span title="Restricted" { (icon("lock")) } }
                        @if row.held { span title="On hold" { (icon("held")) } }
                        @if row.starred { span.star title="Starred" { (icon("starred")) } }
                        (parts::day(row.day, today))
                    }
                }
                span.preview dir="auto" { (row.preview) }
                @if row.assignee.is_some() || row.drafted || row.written_to.is_some() || !row.labels.is_empty() {
                    span.top.marks {
                        @if let Some(name) = &row.assignee { bdi.badge { (name) } }
                        @if row.drafted { span.badge.warn { "Draft" } }
                        @if let Some(name) = &row.written_to { span.badge { "To " bdi { (name) } } }
                        @for label in &row.labels { bdi.badge.label { (label) } }
                    }
                }
            }
        }
    }
}
