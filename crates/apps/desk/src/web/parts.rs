//! The pieces that the desk's pages share.

use maud::{Markup, PreEscaped, html};

use crate::{CanaryReport, Day, Error, Folder, Report};

pub(super) const ASSETS: &[&str] = &["./desk.css", "./desk.js"];

const SHORTCUTS: [(&str, &str); 19] = [
    ("j k", "Next, previous thread"),
    ("Enter", "Open it"),
    ("x", "Select it"),
    ("*", "Select the page"),
    ("r", "Reply"),
    ("Ctrl Enter", "Send the reply, or save the notes"),
    ("n", "Notes"),
    ("a", "Assign"),
    ("s", "Star"),
    ("u", "Mark unread"),
    ("h", "Hold"),
    ("m", "Mute"),
    ("e", "Export"),
    ("#", "Delete"),
    ("/", "Search"),
    ("1 – 9", "Folders"),
    ("[ ]", "Newer, older page"),
    ("Esc", "Leave a field"),
    ("?", "This list"),
];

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
    match today.0.checked_sub(day.0) {
        Some(0) => "Today".into(),
        Some(1) => "Yesterday".into(),
        Some(..180) => day.format("%-d %b"),
        _ => day.format("%-d %b %Y"),
    }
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
    }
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
        "delete" => "M4 7h16M9 7V4h6v3M6 7l1 13h10l1-13",
        "export" => "M12 4v11M7 11l5 5 5-5M5 20h14",
        "settings" => "M4 7h16M4 17h16M9 4v6M15 14v6",
        "lock" => "M6 11h12v9H6zM9 11V7a3 3 0 016 0v4",
        "out" => "M10 4H5v16h5M10 12h10M16 8l4 4-4 4",
        "reply" => "M9 7l-5 5 5 5M4 12h10a6 6 0 016 6",
        _ => "M4 6h16M4 12h16M4 18h16",
    };
    html! { svg.icon viewBox="0 0 24 24" aria-hidden="true" { (PreEscaped(format!("<path d=\"{path}\"/>"))) } }
}

/// The left column. `current` is `None` on the settings page.
pub(super) fn sidebar(
    report: &Report,
    counts: &[(usize, usize); 9],
    current: Option<Folder>,
    me: &str,
) -> Markup {
    html! {
        nav #side aria-label="Folders" {
            .brand { img src="./icon.svg" alt=""; div { "Lanternwire" small.muted dir="auto" { (report.newsroom) } } }
            #folders data-live {
                @for (key, (folder, (total, unread))) in (1..).zip(Folder::ALL.iter().zip(counts)) {
                    a.item href={ "./?folder=" (folder.name()) } data-key=(key) aria-current=[(current == Some(*folder)).then_some("page")] {
                        (icon(&folder.name())) span { (title(*folder)) }
                        @if *unread > 0 && matches!(folder, Folder::Inbox | Folder::Live | Folder::Mine) {
                            b.count title="unread" { (number(*unread)) }
                        } @else if *total > 0 {
                            span.count { (number(*total)) }
                        }
                    }
                }
            }
            (health(report))
            a.item href="./settings" aria-current=[current.is_none().then_some("page")] { (icon("settings")) span { "Settings" } }
            form method="post" action="./logout" { button.item { (icon("out")) span { "Sign out " (me) } } }
            form method="post" action="./lock" {
                button.item title="Signs everyone out and forgets the keys" { (icon("lock")) span { "Lock the desk" } }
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
    let (class, headline) = match report.canary {
        _ if !report.caught_up => ("warn", "Reaching the mailbox…".into()),
        _ if report.replicas_up < report.replicas.min(2) => ("bad", "Mailbox unreachable".into()),
        _ if report.tips_waiting > 0 => {
            ("warn", format!("Fetching {} tips…", number(report.tips_waiting)))
        }
        CanaryReport::Missing { .. } => ("bad", "Tips may not get through".into()),
        CanaryReport::Arrived { .. } => ("good", "The line is open".into()),
        CanaryReport::Off | CanaryReport::OnItsWay => ("warn", "Testing the line…".into()),
    };
    html! { #health.(class) role="status" { b { (headline) } small.muted { (report.canary) } } }
}

pub(super) fn notices(report: &Report, flash: Option<(bool, String)>) -> Markup {
    html! {
        #warnings data-live { @for warning in &report.warnings { p.notice.warn { (warning) } } }
        @if let Some((good, text)) = flash {
            p #flash.notice.good[good].bad[!good] role=(if good { "status" } else { "alert" }) { (text) }
        }
    }
}
