//! The page's screens. What a person wrote enters only through [`text`] or as a field's value.

use lanternwire_client::PACE;
use lanternwire_message::{Fragment, SealedTip};
use lanternwire_web::{inert, page, text};
use maud::{Markup, html};

use super::Draft;
use crate::{MAX_TEXT, Message, Progress, Source, SourceError, Status, Thread, Trace};

const STEPS: [Progress; 4] =
    [Progress::Queued, Progress::Accepted, Progress::Stored, Progress::Read];

/// Every screen has one title, so that a browser's history names no newsroom.
fn screen(heading: &str, back: Option<&str>, open: bool, body: Markup) -> Markup {
    let content = html! {
        main {
            header {
                @match back {
                    Some(to) => a.back href=(to) aria-label="Back" { "‹" },
                    None => img src="./icon.svg" alt="";
                }
                h1 { bdi { (heading) } }
                @if open {
                    form method="post" action="./lock" { button { "Lock" } }
                }
            }
            (body)
        }
    };
    page("Lanternwire", &["./source.css", "./source.js"], content)
}

fn alert(error: Option<impl ToString>) -> Markup {
    html! {
        @if let Some(error) = error {
            p.notice.bad role="alert" { (error.to_string()) }
        }
    }
}

fn phrase_field(label: &str, value: &str, rows: u8) -> Markup {
    html! {
        label for="phrase" { (label) }
        textarea #phrase name="phrase" rows=(rows) required autofocus autocomplete="off"
            autocapitalize="none" spellcheck="false" data-enter-submits { (value) }
    }
}

fn words(phrase: &str) -> Markup {
    html! { ol.words { @for word in phrase.split(' ') { li { (word) } " " } } }
}

fn connection(status: &Status) -> Markup {
    html! {
        (alert(status.problem.as_ref()))
        @if !status.ready {
            p.notice.warn { "Not connected to " (status.network) " yet. Messages will wait." }
        }
    }
}

pub fn failure(error: &SourceError) -> Markup {
    screen("That didn't work", Some("./"), false, alert(Some(error)))
}

pub fn locked(status: &Status, error: Option<&SourceError>) -> Markup {
    let body = html! {
        h2.lead { "Tell a newsroom something, without saying who you are." }
        p.muted {
            "This phone sends packets all the time, and they look the same whether or not you \
             write. Anyone who watches can see that you have Lanternwire, but not that you use it."
        }
        (alert(status.problem.as_ref()))
        a.button.primary.wide href="./start" { "Get a new passphrase" }
        form.card method="post" action="./unlock" {
            (alert(error))
            (phrase_field("Or enter your six words", "", 2))
            button.wide { "Unlock" }
        }
        footer { a href="./wipe" { "Wipe this phone" } }
    };
    screen("Lanternwire", None, false, body)
}

pub fn start(passphrase: &str, error: Option<&str>) -> Markup {
    let body = html! {
        p { "These six words are the only way back to your messages. Nobody can reset them." }
        (words(passphrase))
        form method="post" action="./start" {
            (alert(error))
            input type="hidden" name="shown" value=(passphrase);
            (phrase_field("Type them, to be sure that you have them", "", 2))
            p.notice.warn { "This erases any messages kept here under an earlier passphrase." }
            button.primary.wide { "Use this passphrase" }
        }
    };
    screen("Your passphrase", Some("./"), false, body)
}

pub fn wipe() -> Markup {
    let body = html! {
        p { "This erases any messages on this phone for good, and stops those not yet sent. \
             Afterwards the phone looks like one that was never used." }
        form method="post" action="./wipe" { button.danger.wide { "Wipe now" } }
    };
    screen("Wipe this phone", Some("./"), false, body)
}

pub fn home(status: &Status, threads: &[Thread]) -> Markup {
    let body = html! {
        a.button.primary.wide href="./write" { "Write to a newsroom" }
        div data-live="./live" { (thread_list(status, threads)) }
        footer { a href="./restore" { "Restore a conversation" } a href="./wipe" { "Wipe this phone" } }
    };
    screen("Your messages", None, true, body)
}

pub fn thread_list(status: &Status, threads: &[Thread]) -> Markup {
    html! {
        (connection(status))
        @if threads.is_empty() { p.muted.empty { "You haven't written to anyone yet." } }
        @for thread in threads.iter().rev() {
            a.card.thread href={ "./thread-" (thread.id) } {
                strong { bdi { (thread.newsroom) } }
                @if let Some(last) = thread.messages.last() {
                    (badge(last.state))
                    span.muted dir="auto" { (inert::line(&last.text, 90)) }
                }
            }
        }
    }
}

fn badge(state: Progress) -> Markup {
    let tone = match state {
        Progress::Queued | Progress::Accepted => "",
        Progress::Stored | Progress::Read => "good",
        Progress::Received => "warn",
        Progress::Failed => "bad",
    };
    html! { span class={ "badge " (tone) } { (state.label()) } }
}

/// A text field with its length meter. There is no `maxlength`, which would cut a pasted text.
fn editor(source: &Source, status: &Status, label: &str, draft: &str, rows: u8) -> Markup {
    let params = &source.network().params;
    let room = Fragment::room_in(params);
    let first = (0..room).take_while(|len| SealedTip::fragments_for(params, *len) == 1).count();
    html! {
        label for="text" { (label) }
        // A browser drops one line break after the opening tag.
        textarea #text name="text" rows=(rows) dir="auto" required autocomplete="off"
            spellcheck="false" data-limit=(MAX_TEXT) data-room=(room) data-overhead=(room + 1 - first)
            data-packet-ms=(status.slot_ms as f64 / PACE) { "\n" (draft) }
        div.meter { meter #meter max=(MAX_TEXT) value="0" aria-label="Length" {} output #length for="text" {} }
        button #send .primary.wide { "Send" }
    }
}

pub fn compose(
    source: &Source,
    draft: &Draft,
    error: Option<&SourceError>,
) -> Result<Markup, SourceError> {
    let status = source.status()?;
    let body = html! {
        (connection(&status))
        form method="post" action="./write" {
            (alert(error))
            label for="newsroom" { "Newsroom" }
            select #newsroom name="newsroom" required {
                option value="" disabled selected[draft.newsroom.is_none()] { "Choose one" }
                @for one in source.newsrooms()? {
                    option value=(one.id) disabled[!one.open] selected[draft.newsroom == Some(one.id)] {
                        (one.name) @if !one.open { " (not reachable yet)" }
                    }
                }
            }
            (editor(source, &status, "Your tip", &draft.text, 11))
        }
        p.muted.small { "Only that newsroom can read it. Leave out details that only you could know." }
    };
    Ok(screen("New tip", Some("./"), true, body))
}

pub fn thread(
    source: &Source,
    thread: &Thread,
    draft: &str,
    error: Option<&SourceError>,
) -> Result<Markup, SourceError> {
    let status = source.status()?;
    let here = format!("./thread-{}", thread.id);
    let action = |verb: &str, label: &str, question: Option<&str>| {
        html! {
            form method="post" action={ "./" (verb) "-" (thread.id) } data-confirm=[question] {
                button.link { (label) }
            }
        }
    };
    let body = html! {
        div data-live={ "./live-" (thread.id) } aria-live="polite" { (messages(&status, thread)) }
        form method="post" action=(here) {
            (alert(error))
            (editor(source, &status, "Write again", draft, 2))
        }
        footer {
            (action("check", "Look for replies", None))
            (action("phrase", "Restore phrase", None))
            (action("trace", "Receipts", Some("Anyone who watches this phone will see it ask about one batch. Go on?")))
            (action("delete", "Delete", Some("Delete this conversation from this phone for good?")))
        }
    };
    Ok(screen(&thread.newsroom, Some("./"), true, body))
}

pub fn messages(status: &Status, thread: &Thread) -> Markup {
    let leaving = |one: &Message| matches!(one.state, Progress::Queued | Progress::Accepted);
    html! {
        (connection(status))
        @for message in &thread.messages {
            @let theirs = message.state == Progress::Received;
            article.theirs[theirs].mine[!theirs] data-state=(message.state.label()) {
                (text(&message.text))
                @if theirs { p.from { bdi { (thread.newsroom) } } } @else { (steps(message)) }
            }
        }
        @if thread.messages.iter().any(leaving) {
            p.notice.small { "Leave this running until the tip is stored. You can lock it meanwhile." }
        } @else if status.busy {
            p.muted.small { "Looking for replies…" }
        }
    }
}

fn steps(message: &Message) -> Markup {
    let reached = STEPS.iter().position(|step| *step == message.state);
    html! {
        @if let Some(reached) = reached {
            ol.steps aria-label=(message.state.label()) {
                @for (place, step) in STEPS.iter().enumerate() {
                    li.done[place <= reached] { (step.label().split(' ').next().unwrap_or_default()) }
                }
            }
        } @else {
            p.notice.bad.small { "It expired before the newsroom had all of it. Send it again." }
        }
        @if let Some(why) = &message.hindrance {
            p.notice.warn.small { (why) @if reached.is_some() { " It will be sent again." } }
        }
    }
}

pub fn phrase(id: u32, phrase: &str) -> Markup {
    let body = html! {
        p { "With these words you can carry on this conversation from another phone." }
        (words(phrase))
        p.notice.warn { "So can anyone who finds them. Write them down only if you need to." }
    };
    screen("Restore phrase", Some(&format!("./thread-{id}")), true, body)
}

pub fn restore(typed: &str, error: Option<&SourceError>) -> Markup {
    let body = html! {
        form method="post" action="./restore" {
            (alert(error))
            (phrase_field("The conversation's 15 words", typed, 4))
            button.primary.wide { "Restore" }
        }
        p.muted.small { "Replies that have not expired will come again. What you wrote will not." }
    };
    screen("Restore", Some("./"), true, body)
}

pub fn trace(id: u32, trace: &Trace) -> Markup {
    let body = html! {
        p.notice.good[trace.delivered].warn[!trace.delivered] { (trace.summary) }
        table {
            tr { th { "Hop" } th { "Relay" } th { "Receipt" } th { "In" } th { "Out" } }
            @for one in &trace.receipts {
                tr.receipt {
                    td { (one.hop) }
                    td { code { (format!("{:.8}", one.relay)) } }
                    td { code { (format!("{:.8}", one.digest)) } }
                    td { (one.packets_in) }
                    td { (one.packets_out) }
                }
            }
        }
        p.muted.small { "Your last packet went in " (trace.batch) ". This phone checked each signature." }
    };
    screen("Receipts", Some(&format!("./thread-{id}")), true, body)
}
