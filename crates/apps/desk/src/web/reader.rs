//! An open thread: its tools, its messages, the reply box and the notes.

use lanternwire_message::MAX_TEXT;
use maud::{Markup, html};

use super::mail::Place;
use super::parts::{self, icon};
use crate::{Day, MessageView, Report, State, ThreadId, ThreadView};

pub(super) fn thread(
    place: Place,
    thread: &ThreadView,
    report: &Report,
    draft: Option<(ThreadId, &str, String)>,
) -> Markup {
    let action = place.link("./act");
    let draft = |verb| {
        draft
            .as_ref()
            .filter(|draft| (draft.0, draft.1) == (thread.id, verb))
            .map(|draft| draft.2.as_str())
    };
    let id = html! { input type="hidden" name="thread" value=(thread.id); };
    html! {
        header #head {
            a.back.tool href=(Place { thread: None, ..place }.link("./")) aria-label="Back to the list" { "‹" }
            div {
                h2 { (thread.name) }
                small.muted {
                    @match thread.deleted_on {
                        Some(day) => { "Will be deleted on " (day.format("%-d %b %Y")) " unless held" }
                        None => "On hold: kept until the hold is lifted",
                    }
                }
            }
            form #tools method="post" action=(action) { (id) (tools(thread)) }
        }
        #messages data-live {
            @if thread.junk {
                form.notice.warn method="post" action=(action) {
                    (id) "This sender skipped the work that a first contact costs. "
                    button name="verb" value="not-junk" { "Not junk" }
                }
            }
            @for one in &thread.messages { (message(one, &thread.name, report.today)) }
        }
        footer {
            // A text area drops a leading line feed, so each is given one to drop.
            form #reply method="post" action=(action) {
                (id) input type="hidden" name="verb" value="reply";
                textarea name="text" rows="4" required dir="auto" placeholder={ "Reply to " (thread.name) "  ( r )" } aria-label="Reply"
                    autocomplete="off" spellcheck="false" data-key="r" data-limit=(MAX_TEXT) { "\n" (draft("reply").unwrap_or("")) }
                .row { button.primary { "Send reply" } small.muted.meter { "It waits 30 days for the source's phone." } }
            }
            aside {
                form #notes method="post" action=(action) {
                    (id) input type="hidden" name="verb" value="notes";
                    textarea name="text" rows="4" dir="auto" placeholder="Notes, for staff only  ( n )" aria-label="Notes"
                        autocomplete="off" spellcheck="false" data-key="n" { "\n" (draft("notes").unwrap_or(&thread.notes)) }
                }
                .row {
                    button form="notes" { "Save notes" }
                    form #assign method="post" action=(action) {
                        (id) input type="hidden" name="verb" value="assign";
                        select name="text" aria-label="Assign to" data-key="a" data-submit {
                            option value="" { "Unassigned" }
                            @for (name, _) in &report.staff {
                                option value=(name) selected[thread.assignee.as_ref() == Some(name)] { (name) }
                            }
                        }
                        noscript { button { "Assign" } }
                    }
                }
            }
        }
    }
}

fn tools(thread: &ThreadView) -> Markup {
    let switch = |on: bool, verb: &str, key: &str, name: &str, label: &str| {
        html! {
            button.tool name="verb" value={ @if on { "un" } (verb) } aria-pressed=(on) data-key=(key)
                title={ (label) " (" (key) ")" } aria-label=(label) { (icon(name)) }
        }
    };
    html! {
        (switch(thread.starred, "star", "s", "starred", "Star"))
        (switch(thread.held, "hold", "h", "held", "Hold"))
        (switch(thread.muted, "mute", "m", "muted", "Mute"))
        button.tool name="verb" value="unread" data-key="u" title="Mark unread (u)" aria-label="Mark unread" { (icon("unread")) }
        details.menu {
            summary.tool title="Export (e)" aria-label="Export" data-key="e" { (icon("export")) }
            .card {
                button name="verb" value="txt" { "Plain text" }
                button name="verb" value="json" { "JSON" }
                button name="verb" value="csv" { "Spreadsheet" }
                small.muted { "An export is not encrypted." }
            }
        }
        button.tool.danger name="verb" value="delete" data-key="#" title="Delete (#)" aria-label="Delete" disabled[thread.held]
            data-confirm="Delete this thread for good?" { (icon("delete")) }
    }
}

fn message(message: &MessageView, source: &str, today: Day) -> Markup {
    let tone = match message.state {
        State::Unread | State::Queued => "warn",
        State::Seen => "good",
        State::Recovered | State::Read | State::Stored => "",
    };
    html! {
        article.(message.from) {
            header {
                b { (message.by.as_deref().unwrap_or(source)) }
                span.muted { (parts::day(message.day, today)) }
                @if message.state != State::Read { span.badge.(tone) { (message.state.describe()) } }
            }
            (lanternwire_web::text(&message.text))
        }
    }
}
