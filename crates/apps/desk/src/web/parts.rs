//! The pieces that the desk's pages share.

use lanternwire_web::inert;
use maud::{Markup, PreEscaped, html};

use super::mail::Place;
use super::visit::{Flash, Visit};
use crate::draft::mark_of;
use crate::{Counts, Day, Error, Folder, Line, Report, Row, label_mark};

const SHORTCUTS: [(&str, &str); 21] = [
    ("j k", "Next, previous thread"),
    ("Enter", "Open it"),
    ("x", "Select it"),
    ("*", "Select the page"),
    ("r", "Reply"),
    ("Ctrl Enter", "Send the reply, or save the notes"),
    ("n", "Notes"),
    ("a", "Assign"),
    ("s", "Star, or unstar"),
    ("u", "Mark unread"),
    ("h", "Hold"),
    ("m", "Mute"),
    ("e", "Export"),
    ("#", "Delete"),
    ("z", "Undo the deletion"),
    ("/", "Search"),
    ("1 – 0", "Folders"),
    (".", "Show new threads"),
    ("[ ]", "Newer, older page"),
    ("Esc", "Leave a field, a menu or the list"),
    ("?", "This list"),
];

pub(super) fn page(body: Markup) -> Markup {
    lanternwire_web::signed_in_page("Desk", &["./desk.css", "./desk.js"], body)
}

/// A page with the folders and no list.
pub(super) fn wide_page(
    visit: &Visit,
    content: impl FnOnce(&Report) -> Markup,
) -> Result<Markup, Error> {
    let (report, counts, threads) = visit
        .with(|desk, login, _| Ok((desk.report(login)?, desk.counts(login)?, desk.version())))?;
    let mut memory = visit.memory();
    let flash = memory.flash.take_if(|_| !visit.background);
    Ok(page(html! {
        #desk.wide data-version=(version(threads, &report)) {
            (sidebar(&report, &counts, None, memory.login.name()))
            main { (notices(&report, flash, Place::default())) (content(&report)) }
        }
    }))
}

/// A page that shows nothing of the desk.
pub(super) fn bare_page(visit: &Visit, content: Markup) -> Markup {
    let flash = visit.memory().flash.take_if(|_| !visit.background);
    page(html! {
        #desk.bare data-version="0" {
            main {
                #warnings {} (flash_notice(flash, Place::default())) (content)
                form method="post" action="./logout" { button data-lock="./logout" { "Sign out" } }
            }
        }
    })
}

/// Changes with anything that a page may show.
pub(super) fn version(threads: u64, report: &Report) -> u64 {
    mark_of(&serde_json::to_vec(&(threads, report)).expect("a report is plain values"))
}

/// Tells this showing of a form from every other, so that each acts once.
pub(super) fn fresh() -> Markup {
    html! { input type="hidden" name="page" value=(rand::random::<u64>()); }
}

pub(super) fn sentence(error: &Error) -> String {
    let text = error.to_string();
    let mut letters = text.chars();
    letters.next().into_iter().flat_map(char::to_uppercase).chain(letters).chain(['.']).collect()
}

pub(super) fn number(n: usize) -> String {
    match n {
        ..1000 => n.to_string(),
        _ => format!("{},{:03}", number(n / 1000), n % 1000),
    }
}

pub(super) fn threads(n: usize) -> String {
    format!("{} thread{}", number(n), if n == 1 { "" } else { "s" })
}

pub(super) fn day(day: Day, today: Day) -> String {
    day.format(if today.0.abs_diff(day.0) < 180 { "%-d %b" } else { "%-d %b %Y" })
}

pub(super) fn title(folder: Folder) -> &'static str {
    match folder {
        Folder::Inbox => "Inbox",
        Folder::Live => "Live threads",
        Folder::Unread => "Unread",
        Folder::Starred => "Starred",
        Folder::Mine => "Assigned to me",
        Folder::Held => "On hold",
        Folder::Muted => "Muted",
        Folder::Junk => "Junk",
        Folder::All => "All threads",
        Folder::Deleted => "Deleted",
    }
}

/// What staff call it, or else its pseudonym.
pub(super) fn name_of(row: &Row) -> Markup {
    html! { @if let Some(title) = &row.title { bdi { (title) } } @else { (row.name) } }
}

pub(super) fn icon(name: &str) -> Markup {
    let path = match name {
        "inbox" => "M3 13l3-8h12l3 8v6H3zM3 13h5l1 3h6l1-3h5",
        "live" => "M4 5h16v11H10l-4 4v-4H4z",
        "unread" => "M3 6h18v12H3zM3 7l9 7 9-7",
        "starred" => "M12 3l2.8 5.9 6.2.8-4.5 4.4 1.1 6.4-5.6-3.1-5.6 3.1 1.1-6.4L3 9.7l6.2-.8z",
        "mine" => "M12 4a4 4 0 100 8 4 4 0 000-8zM4 21c0-4 4-6 8-6s8 2 8 6",
        "held" => "M7 3h10v18l-5-4-5 4z",
        "muted" => "M4 9h4l5-4v14l-5-4H4zM17 9l5 6M22 9l-5 6",
        "junk" => "M12 3a9 9 0 100 18 9 9 0 000-18zM5.6 5.6l12.8 12.8",
        "delete" | "deleted" => "M4 7h16M9 7V4h6v3M6 7l1 13h10l1-13",
        "export" => "M12 4v11M7 11l5 5 5-5M5 20h14",
        "settings" => "M4 7h16M4 17h16M9 4v6M15 14v6",
        "lock" => "M6 11h12v9H6zM9 11V7a3 3 0 016 0v4",
        "out" => "M10 4H5v16h5M10 12h10M16 8l4 4-4 4",
        "label" => "M3 4h9l9 9-8 8-10-10zM8 8.5v.5",
        "reply" => "M9 7l-5 5 5 5M4 12h10a6 6 0 016 6",
        _ => "M4 6h16M4 12h16M4 18h16",
    };
    html! { svg.icon viewBox="0 0 24 24" aria-hidden="true" { (PreEscaped(format!("<path d=\"{path}\"/>"))) } }
}

/// The left column. `current` is `None` on a page with no list.
pub(super) fn sidebar(
    report: &Report,
    counts: &Counts,
    current: Option<Place>,
    me: &str,
) -> Markup {
    html! {
        nav #side aria-label="Folders" {
            .brand { img src="./icon.svg" alt=""; div { "Lanternwire" small.muted dir="auto" { (inert::line(&report.newsroom, 80)) } } }
            #folders data-live {
                @for (key, (folder, (total, unread))) in (1..).zip(Folder::ALL.iter().zip(counts)) {
                    a.item id={ (folder.name()) "-folder" } href={ "./?folder=" (folder.name()) } data-key=(key % 10) title={ (title(*folder)) " (" (key % 10) ")" } aria-current=[current.is_some_and(|at| at.folder == *folder && at.label.is_none()).then_some("page")] {
                        (icon(&folder.name())) span { (title(*folder)) }
                        @if *unread > 0 && matches!(folder, Folder::Inbox | Folder::Live | Folder::Mine) {
                            b.count title="unread" { (number(*unread)) }
                        } @else if *total > 0 {
                            span.count { (number(*total)) }
                        }
                    }
                }
                @for one in &report.labels {
                    @let label = Some(label_mark(&one.label));
                    a.item.label id={ "label-" (label_mark(&one.label)) } href=(Place { folder: Folder::All, label, ..Place::default() }.link("./")) aria-current=[current.is_some_and(|at| at.label == label).then_some("page")] {
                        (icon("label")) span dir="auto" { (one.label) } span.count { (number(one.threads)) }
                    }
                }
            }
            (health(report))
            a #to-settings.item href="./settings" title="Settings" { (icon("settings")) span { "Settings" } }
            form method="post" action="./logout" { button.item data-lock="./logout" title={ "Sign out " (me) } { (icon("out")) span { "Sign out " bdi { (me) } } } }
            form method="post" action="./lock" {
                button.item data-lock="./lock" title="Signs everyone out and forgets the keys" { (icon("lock")) span { "Lock the desk" } }
            }
        }
        dialog #help.card {
            h2 { "Keyboard" }
            table { @for (keys, what) in SHORTCUTS { tr { td { kbd { (keys) } } td { (what) } } } }
            form method="dialog" { button autofocus { "Close" } }
        }
    }
}

pub(super) fn health(report: &Report) -> Markup {
    let class = match report.line {
        Line::Open => "good",
        Line::Fetching | Line::Reaching | Line::Untested => "warn",
        _ => "bad",
    };
    let headline = match report.line {
        Line::Fetching if report.megabytes_waiting > 0 => {
            format!("Fetching mail: {} MB to go…", number(report.megabytes_waiting))
        }
        Line::Fetching => format!("Fetching tips: {}…", number(report.tips_waiting)),
        line => line.headline().into(),
    };
    let detail = match report.line {
        Line::DiskFailing => "New tips wait at the mailbox".into(),
        Line::LeftBehind => "It sends no reply until it takes over".into(),
        Line::Displaced => "They can't be read here".into(),
        _ => report.canary.to_string(),
    };
    html! { #health.(class) role="status" title=(detail) { b { (headline) } small.muted { (detail) } } }
}

pub(super) fn warnings(report: &Report) -> Markup {
    html! { #warnings { @for warning in &report.warnings { p.notice.warn { (warning) } } } }
}

pub(super) fn notices(report: &Report, flash: Option<Flash>, place: Place) -> Markup {
    html! { (warnings(report)) (flash_notice(flash, place)) }
}

fn flash_notice(flash: Option<Flash>, place: Place) -> Markup {
    html! {
        @match flash {
            None => {}
            Some(Flash::Good(news)) => p #flash.notice.good.passing role="status" { (news) },
            Some(Flash::Bad(problem)) => p #flash.notice.bad role="alert" { (problem) },
            Some(Flash::Deleted(news, deletion)) => form #flash.notice.good role="status" method="post" action=(place.link("./act")) {
                (news) " " (fresh()) input type="hidden" name="deletion" value=(deletion);
                button #undo name="verb" value="undo" data-key="z" title="Undo (z)" { "Undo" }
            },
            Some(Flash::Codes(codes)) => #flash.notice.good role="status" { (super::factor::recovery_codes(&codes)) },
            Some(Flash::SetUpCode(code, name)) => p #flash.notice.good role="status" {
                "Give " bdi { (name) } " the set-up code " code #set-up-code { (code) } ", by another way than their passphrase. It works once, for " (crate::SET_UP_DAYS) " days."
            },
            Some(Flash::Orphan(text)) => #flash.notice.bad role="alert" {
                b { "Nothing was sent or saved: the thread is gone, or the text is too long to keep. Copy it now if you need it." }
                (lanternwire_web::text(&text))
            },
        }
    }
}
