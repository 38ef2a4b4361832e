//! The main page: folders, a list of threads, and the thread that is open.

use axum::extract;
use axum::http::HeaderMap;
use maud::{Markup, html};
use serde::Deserialize;

use super::parts::{self, icon};
use super::{Visit, reader};
use crate::{Day, Error, Folder, Listing, Query, Row, ThreadId};

const PAGE: usize = 50;

/// Where someone is. It is all that an address holds.
#[derive(Clone, Copy, Default, Deserialize)]
#[serde(default)]
pub(super) struct Place {
    pub(super) folder: Folder,
    /// Whether the session's search applies.
    pub(super) search: bool,
    pub(super) offset: usize,
    pub(super) thread: Option<ThreadId>,
}

impl Place {
    pub(super) fn link(&self, path: &str) -> String {
        let mut link = format!("{path}?folder={}", self.folder.name());
        link.extend(self.search.then(|| "&search=true".to_owned()));
        link.extend((self.offset > 0).then(|| format!("&offset={}", self.offset)));
        link.extend(self.thread.map(|thread| format!("&thread={thread}")));
        link
    }

    pub(super) fn query(&self, visit: &Visit) -> Query {
        let search = if self.search { visit.session().search.clone() } else { String::new() };
        Query { folder: self.folder, search, offset: self.offset, limit: PAGE }
    }
}

pub(super) async fn page(
    visit: Visit,
    headers: HeaderMap,
    extract::Query(place): extract::Query<Place>,
) -> Result<Markup, Error> {
    let (query, background) = (place.query(&visit), headers.contains_key("x-background"));
    let search = query.search.clone();
    let (thread, listing, counts, report, version) = visit
        .with(move |desk, login, io| {
            // Listed before it is read, so that a follow-up stays in its place while it is open.
            let listing = desk.list(login, &query)?;
            // A refresh is nobody reading, so it tells the source nothing.
            let open = |id| {
                if background { desk.thread(login, id) } else { desk.read(login, id, io) }.ok()
            };
            let thread = place.thread.and_then(open);
            Ok((thread, listing, desk.counts(login), desk.report(login)?, desk.version()))
        })
        .await?;
    let mut session = visit.session();
    let (flash, draft) =
        if background { (None, None) } else { (session.flash.take(), session.draft.take()) };
    let body = html! {
        #desk.reading[thread.is_some()] data-version=(version) {
            (parts::sidebar(&report, &counts, Some(place.folder), session.login.name()))
            section #list aria-label="Threads" {
                form #search method="post" action="./search" role="search" {
                    input type="search" name="words" value=(search) placeholder="Search all threads  ( / )"
                        aria-label="Search" maxlength="200" autocomplete="off" spellcheck="false" data-key="/";
                }
                (list(place, &listing, report.today))
            }
            main {
                (parts::notices(&report, flash))
                @match &thread {
                    Some(thread) => (reader::thread(place, thread, &report, draft)),
                    None => .empty { img src="./icon.svg" alt=""; p.muted { "Choose a thread, or press " kbd { "?" } " for the keys." } },
                }
            }
        }
    };
    Ok(lanternwire_web::signed_in_page("Desk", parts::ASSETS, body))
}

/// What the page asks for every few seconds, to learn whether to refresh.
pub(super) async fn pulse(visit: Visit) -> Result<Markup, Error> {
    let (report, version) =
        visit.with(|desk, login, _| Ok((desk.report(login)?, desk.version()))).await?;
    Ok(
        html! { div data-version=(version) { (parts::health(&report)) (parts::notices(&report, None)) } },
    )
}

fn list(place: Place, listing: &Listing, today: Day) -> Markup {
    let (end, at) = (place.offset + listing.threads.len(), |offset| {
        Place { offset, thread: None, ..place }.link("./")
    });
    let tool = |verb, key, name, label| {
        html! {
            button.tool name="verb" value=(verb) title={ (label) " (" (key) ")" } aria-label=(label) data-bulk=(key)
                data-confirm=[(verb == "delete").then_some("Delete the selected threads for good?")] { (icon(name)) }
        }
    };
    html! {
        form #threads data-live method="post" action=(Place { thread: None, ..place }.link("./act")) {
            input type="hidden" name="as_of" value=(listing.as_of);
            header {
                input #all type="checkbox" aria-label="Select this page" data-key="*";
                h1.idle { @if place.search { "Search" } @else { (parts::title(place.folder)) } }
                .bulk {
                    (tool("star", "s", "starred", "Star")) (tool("unread", "u", "unread", "Mark unread"))
                    (tool("hold", "h", "held", "Hold")) (tool("mute", "m", "muted", "Mute"))
                    (tool("delete", "#", "delete", "Delete"))
                }
                span.range.muted {
                    @if listing.total > PAGE { (parts::number(place.offset + 1)) "–" (parts::number(end)) " of " }
                    (parts::number(listing.total))
                }
                @if place.offset > 0 { a.tool href=(at(place.offset.saturating_sub(PAGE))) aria-label="Newer" data-key="[" { "‹" } }
                @if end < listing.total { a.tool href=(at(end)) aria-label="Older" data-key="]" { "›" } }
            }
            @if listing.total > PAGE {
                p.bulk.sweep {
                    button.danger name="verb" value="delete-all" data-confirm="Delete all of these for good, but for live threads?" {
                        "Delete all " (parts::number(listing.total)) ", but for live threads"
                    }
                }
            }
            ul { @for thread in &listing.threads { (row(place, thread, today)) } }
            @if listing.threads.is_empty() {
                p.none.muted { @if place.search { "No thread has all of those words." } @else { "Nothing here." } }
            }
        }
    }
}

fn row(place: Place, row: &Row, today: Day) -> Markup {
    let open = place.thread == Some(row.id);
    html! {
        li.unread[row.unread > 0 && !open].open[open] {
            input type="checkbox" name="thread" value=(row.id) aria-label={ "Select " (row.name) };
            a href=(Place { thread: Some(row.id), ..place }.link("./")) aria-current=[open.then_some("true")] {
                span.top {
                    span.name { (row.name) }
                    @if row.messages > 1 { span.muted { (row.messages) } }
                    @if row.follow_up { span.badge.warn { "Follow-up" } }
                    span.when.muted {
                        @if row.replied { span title="Replied" { (icon("reply")) } }
                        @if row.held { span title="On hold" { (icon("held")) } }
                        @if row.starred { span.star title="Starred" { (icon("starred")) } }
                        (parts::day(row.day, today))
                    }
                }
                span.preview dir="auto" { (row.preview) }
                @if let Some(name) = &row.assignee { span.badge { (name) } }
            }
        }
    }
}
