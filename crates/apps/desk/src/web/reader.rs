//! An open thread: its tools, its messages, the reply box and the notes.
//!
//! They are all one form, so that no button loses what is typed, even without scripts.

use lanternwire_crypto::MixKey;
use lanternwire_message::{MAX_TEXT, MessageId};
use lanternwire_web::unrecorded;
use maud::{Markup, html};

use super::actions::key_field;
use super::mail::Place;
use super::parts::icon;
use crate::draft::{Typed, mark};
use crate::export::CROSSED;
use crate::{MessageView, Report, State, ThreadView};

pub(super) struct Open {
    pub(super) thread: ThreadView,
    pub(super) typed: Typed,
    pub(super) key: MixKey,
}

pub(super) fn thread(place: Place, open: &Open, report: &Report, me: &str) -> Markup {
    let Open { thread, typed, key } = open;
    let in_hex = |id: Option<MessageId>| id.map(|id| hex::encode(id.0)).unwrap_or_default();
    html! {
        form #reader method="post" action=(place.link("./act")) autocomplete="off" {
            // Enter in a one-line box or a tick box presses a form's first button.
            @if !thread.deleted { button hidden name="verb" value="details" formnovalidate {} }
            input type="hidden" name="thread" value=(thread.id);
            input type="hidden" name="key" value=(key_field(key));
            (unrecorded())
            (head(place, thread, report))
            #messages data-live data-tip=(in_hex(typed.sight.tip)) {
                input type="hidden" name="after" value=(in_hex(typed.after));
                @if thread.junk && !thread.deleted {
                    p.notice.warn {
                        "This sender skipped the work that a first contact costs. "
                        button name="verb" value="not-junk" formnovalidate { "Not junk" }
                    }
                }
                @for one in &thread.messages { (message(one, thread, me)) }
            }
            footer #boxes {
                input type="hidden" name="page" value=(typed.page);
                input type="hidden" name="base" value=(typed.base);
                input type="hidden" name="began" value=(typed.began);
                input type="hidden" name="seen-tip" value=(in_hex(typed.sight.tip));
                input type="hidden" name="seen-reply" value=(in_hex(typed.sight.reply));
                @for draft in &typed.shown { input type="hidden" name="shown" value=(draft); }
                // A text area drops a leading line feed, so each is given one to drop.
                #reply {
                    textarea #reply-text name="reply" rows="4" required dir="auto" placeholder={ "Reply to " (thread.name) "  ( r )" }
                        aria-label="Reply" spellcheck="false" data-key="r" data-limit=(MAX_TEXT) data-draft="./draft" { "\n" (typed.reply) }
                    .row {
                        button #send.primary.grave name="verb" value="reply" { "Send reply" }
                        small.muted.scripted { "Your draft is kept as you type." }
                        noscript { .row {
                            button.uncovered name="verb" value="draft" formnovalidate { "Keep draft" }
                            small.muted { "Or leaving loses it." }
                        } }
                    }
                }
                (notes(thread, typed))
            }
        }
    }
}

/// In place of a thread that an address still names.
pub(super) fn erased() -> Markup {
    html! { #head data-live hidden {} #messages data-live { p.none.muted { "This thread is no longer here. It has been erased, or restricted to others." } } }
}

fn head(place: Place, thread: &ThreadView, report: &Report) -> Markup {
    html! {
        header #head data-live {
            a.back.tool href=(Place { thread: None, ..place }.link("./")) aria-label="Back to the list" { "‹" }
            div {
                h2 {
                    @if let Some(title) = &thread.title { bdi { (title) } } @else { (thread.name) }
                    @if thread.deleted { " " span.badge.bad { "Deleted" } }
                    @for label in &thread.labels { " " bdi.badge.label { (label) } }
                }
                (super::details::audience(thread))
                small.muted {
                    @if thread.title.is_some() { (thread.name) " · " }
                    @if let Some(name) = &thread.assignee { "Assigned to " bdi { (name) } " · " }
                    @match thread.deleted_on {
                        Some(day) => { "Will be erased on " (day.in_words()) @if !thread.deleted { " unless held" } }
                        None => "On hold: kept until the hold is lifted",
                    }
                    " · Hand-over code " span #code { (thread.hand_over_code) }
                }
            }
            #tools {
                @if thread.deleted {
                    button #undelete name="verb" value="undelete" formnovalidate data-key="z" title="Undelete (z)" { "Undelete" }
                    @if report.may.erase { (tool("erase", "#", "delete", "Erase for good", None)) }
                } @else {
                    (tools(thread, report))
                }
            }
        }
    }
}

/// `on` is given for a switch, whose verb then undoes it.
fn tool(verb: &str, key: &str, picture: &str, label: &str, on: Option<bool>) -> Markup {
    html! {
        button.tool.danger[key == "#"] id=(verb) name="verb" value={ @if on == Some(true) { "un" } (verb) } formnovalidate
            aria-pressed=[on] data-key=(key) title={ (label) " (" (key) ")" } aria-label=(label) { (icon(picture)) }
    }
}

/// The menus that assign and export: an open thread, or else the ticked ones.
pub(super) fn menus(open: Option<&ThreadView>, report: &Report) -> Markup {
    let assignee = open.and_then(|thread| thread.assignee.as_ref());
    let audience = open.and_then(|thread| thread.restricted_to.as_ref());
    let menu = |id: &str, key: &str, picture: &str, label: &str, items: Markup| {
        let id = if open.is_some() { id.to_owned() } else { format!("{id}-ticked") };
        html! {
            button.tool id=(id) type="button" popovertarget={ (id) "-menu" }
                data-key=[open.and(Some(key))] data-bulk=[open.is_none().then_some(key)]
                title={ (label) " (" (key) ")" } aria-label=(label) { (icon(picture)) }
            .menu.card id={ (id) "-menu" } popover tabindex="-1" role="group" aria-label=(label) { (items) }
        }
    };
    let item = |verb: &str, label: &str, first: bool| {
        html! { button name="verb" value=(verb) formnovalidate autofocus[first] dir="auto" { (label) } }
    };
    let staff = html! {
        @for (name, _) in report.staff.iter().filter(|(name, _)| audience.is_none_or(|all| all.contains(name))) {
            (item(&format!("assign {name}"), name, assignee == Some(name)))
        }
        // It stands apart from the names, since a colleague may have any.
        hr; (item("unassign", "Unassign", assignee.is_none()))
        small.muted.scripted { "Type a name, then Enter." }
    };
    let formats = html! {
        (item("txt", "Plain text", true)) (item("json", "JSON", false)) (item("csv", "Spreadsheet", false))
        (item("zip", "ZIP, with pictures", false))
        small.muted { "An export is logged, and is not encrypted." }
    };
    html! {
        (menu("assign", "a", "mine", "Assign", staff))
        @if report.may.export { (menu("export", "e", "export", "Export", formats)) }
    }
}

fn tools(thread: &ThreadView, report: &Report) -> Markup {
    html! {
        (tool("star", "s", "starred", "Star", Some(thread.starred)))
        (tool("hold", "h", "held", "Hold", Some(thread.held)))
        (tool("mute", "m", "muted", "Mute", Some(thread.muted)))
        (tool("unread", "u", "unread", "Mark unread", None))
        (menus(Some(thread), report)) (super::details::menu(thread, report))
        @if report.may.erase { (tool("delete", "#", "delete", "Delete", None)) }
    }
}

fn notes(thread: &ThreadView, typed: &Typed) -> Markup {
    let (saved, choice) = (mark(&thread.notes), |verb: &str, label: &str| {
        html! { button.grave[verb != "both-notes"] id=(verb) name="verb" value=(verb) formnovalidate { (label) } }
    });
    html! {
        aside #notes {
            @if typed.base != saved {
                #theirs.notice.warn {
                    input type="hidden" name="theirs" value=(saved);
                    b { bdi { (thread.notes_by.as_deref().unwrap_or("Someone")) } " has meanwhile saved:" }
                    (lanternwire_web::text(&thread.notes))
                }
            }
            textarea #notes-text name="notes" rows="4" dir="auto" placeholder="Notes, for staff only  ( n )" aria-label="Notes"
                spellcheck="false" data-key="n" { "\n" (lanternwire_web::inert::with_line_feeds(&typed.notes)) }
            .row {
                @if typed.base != saved {
                    (choice("both-notes", "Keep both")) (choice("my-notes", "Only mine")) (choice("their-notes", "Only theirs"))
                } @else {
                    button #save name="verb" value="notes" formnovalidate { "Save notes" }
                    small #notes-state .muted {
                        @if mark(&typed.notes) != saved { "Not saved yet" }
                        @else if let Some(name) = &thread.notes_by { "Last saved by " bdi { (name) } }
                    }
                }
            }
        }
    }
}

fn message(message: &MessageView, thread: &ThreadView, me: &str) -> Markup {
    let tone = match message.state {
        State::Unread | State::Recovered | State::Queued | State::Expired | State::Withdrawn => {
            "warn"
        }
        State::Seen => "good",
        State::Read | State::Stored => "",
    };
    html! {
        article.(message.from) data-id=(hex::encode(message.id.0)) data-mine[message.by.as_deref() == Some(me)] {
            header {
                b dir="auto" { (message.by.as_deref().unwrap_or(&thread.name)) }
                span.muted { (message.day.in_words()) }
                @if message.state != State::Read { span.badge.(tone) { (message.state.describe()) } }
                @if message.crossed { span.crossed.muted { (CROSSED) } }
            }
            (lanternwire_web::text(&message.text))
            @if let Some(one) = &message.picture { (super::picture::figure(thread.id, message.id, one)) }
        }
    }
}
