//! The list of conversations, one conversation, and the questions about it.

use std::collections::{BTreeMap, BTreeSet};

use lanternwire_web::text;
use maud::{Markup, html};

use super::writing::{below_editor, draft_card, editor, live_room, preview};
use super::{
    Frame, Notice, Words, health_when_open, languages, mailbox_down, phrase_field, screen, then,
    told, words,
};
use crate::page::editor::{Room, Sheet};
use crate::page::unfinished::Unfinished;
use crate::{Draft, Message, Progress, Source, SourceError, Status, Thread, Trace};

const STEPS: [Progress; 4] =
    [Progress::Queued, Progress::Accepted, Progress::Stored, Progress::Read];

pub fn home(t: Words, list: Markup, notice: Option<Notice>) -> Markup {
    let body = html! {
        (told(t, notice.as_ref(), false))
        // No draft has this id, so it begins one. A reload then finds what has been typed.
        a.button.primary.wide href={ "./write?draft=" (rand::random::<u64>()) } { (t.say("write")) }
        div data-live="./live" { (list) }
        footer {
            a href="./restore" { (t.say("restore-link")) } a href="./wipe" { (t.say("wipe")) }
            (languages(t))
        }
    };
    screen(t, t.say("home"), Frame::Open(None), body)
}

pub fn thread_list(
    t: Words,
    status: &Status,
    threads: &[Thread],
    drafts: &[Unfinished],
    returned: &[Draft],
) -> Markup {
    let down = threads.iter().filter(|one| one.mailbox_down == Some(true));
    html! {
        (health_when_open(t, status))
        @for newsroom in BTreeSet::from_iter(down.map(|one| &one.newsroom)) { (mailbox_down(t, newsroom)) }
        @for draft in returned {
            a.card.draft href={ "./" (draft.thread.map_or("write".into(), |id| format!("thread-{id}"))) } {
                strong { (t.say("returned")) } span.badge.bad { (t.say("badge-not-kept")) } (preview(t, &draft.text, false))
            }
        }
        @if threads.is_empty() && drafts.is_empty() { p.muted.empty { (t.say("nothing-yet")) } }
        @for draft in drafts.iter().rev().filter(|one| one.draft.thread.is_none()) {
            (draft_card(t, &t.say("new-tip"), "write", draft))
        }
        @for thread in threads.iter().rev() {
            @let last = thread.messages.last();
            a.card.thread href={ "./thread-" (thread.id) } {
                strong { (title(t, thread)) (recipient(t, thread)) }
                span {
                    @if drafts.iter().any(|one| one.draft.thread == Some(thread.id)) { span.badge { (t.say("badge-draft")) } " " }
                    @if thread.long_reply > 0 { span.badge { (t.say("long-reply")) } " " }
                    @if !thread.looked && thread.leaving() == 0 { span.badge { (t.say("badge-unchecked")) } " " }
                    @if thread.unseen > 0 {
                        span.badge.warn { (t.say("badge-new-reply")) }
                    } @else if let Some(last) = last.filter(|last| last.state != Progress::Received) {
                        @let (tone, label) = look_of(t, last.state);
                        span.badge.(tone) { (label) }
                    }
                }
                @if let Some(last) = last { (preview(t, &last.text, last.has_picture)) }
            }
        }
    }
}

/// With the number that the commands use, since a newsroom knows each conversation as another source.
fn title(t: Words, thread: &Thread) -> Markup {
    t.fill("conversation", &[("name", &thread.newsroom)], &[("number", thread.id as usize)])
}

fn recipient(t: Words, thread: &Thread) -> Markup {
    html! { @if let Some(name) = &thread.recipient { small.recipient.muted { (t.naming("written-to", &lanternwire_web::inert::line(name, 40))) } } }
}

/// A state's class in the style sheet, and its name.
fn look_of(t: Words, state: Progress) -> (&'static str, String) {
    match state {
        Progress::Queued => ("", t.say("state-queued")),
        Progress::Accepted => ("", t.say("state-accepted")),
        Progress::Stored => ("good", t.say("state-stored")),
        Progress::Read => ("good", t.say("state-read")),
        Progress::Failed => ("bad", t.say("state-failed")),
        Progress::Expired => ("bad", t.say("state-expired")),
        Progress::InDoubt => ("bad", t.say("state-in-doubt")),
        Progress::Received => ("", t.say("state-reply")),
    }
}

pub fn thread(
    t: Words,
    source: &Source,
    thread: &Thread,
    sheet: &Sheet,
    notice: Option<Notice>,
) -> Result<Markup, SourceError> {
    let (status, unseen) = (source.status()?, unseen_numbers(thread));
    let opens_at = thread.arrivals.iter().find(|number| unseen.contains(number));
    let actions = html! {
        footer {
            (then("look", &t.say("look"), "link"))
            (then("files", &t.say("hand-over"), "link"))
            (then("phrase", &t.say("phrase"), "link"))
            (then("receipts", &t.say("receipts"), "link"))
            (then("clear", &t.say("clear"), "link"))
            (then("delete", &t.say("delete"), "link"))
        }
    };
    let body = html! {
        (recipient(t, thread))
        div data-live={ "./live-" (thread.id) } data-seen={ "./seen-" (thread.id) } data-new=(t.say("new-reply")) aria-live="polite" {
            (messages(t, &status, thread, notice.is_none()))
        }
        form #editor method="post" action="./editor" {
            // Without scripts, all that is known to have been shown is where the screen opened.
            @if let (Some(first), Some(last)) = (unseen.clone().next(), unseen.clone().next_back()) {
                noscript {
                    @if notice.is_none() && opens_at == Some(&first) { input type="hidden" name="opened_at" value=(first); }
                    input type="hidden" name="last_reply" value=(last);
                    (then("seen", &t.say("seen"), "wide"))
                }
            }
            (told(t, notice.as_ref(), true))
            (editor(t, &status, &t.say("write-again"), sheet, 3))
        }
        (below_editor(t, sheet, &format!("thread-{}", thread.id), actions))
    };
    Ok(screen(t, title(t, thread), Frame::Editing, body))
}

pub fn live_thread(t: Words, status: &Status, thread: &Thread, room: Room) -> Markup {
    html! { (messages(t, status, thread, false)) (live_room(room)) }
}

/// Replies are numbered from 1 as they arrive, and keep their numbers when earlier ones are cleared.
fn unseen_numbers(thread: &Thread) -> std::ops::Range<u32> {
    let end = thread.cleared_replies + thread.replies() + 1;
    end - thread.unseen..end
}

/// With `focus`, the screen opens at the first new reply, or else at the end.
fn messages(t: Words, status: &Status, thread: &Thread, focus: bool) -> Markup {
    let is_reply = |place: &usize| thread.messages[*place].state == Progress::Received;
    let numbered = (0..thread.messages.len()).filter(is_reply).zip(&thread.arrivals);
    let new = BTreeMap::from_iter(numbered.filter(|one| unseen_numbers(thread).contains(one.1)));
    let first_new = new.keys().next().copied();
    let here = html! { @if focus { span.here tabindex="-1" autofocus {} } };
    html! {
        @for (place, message) in thread.messages.iter().enumerate() {
            @let theirs = is_reply(&place);
            article.theirs[theirs].mine[!theirs] data-state=(message.state.label()) {
                @if first_new == Some(place) { (here) }
                @if message.has_picture { p { span.badge { (t.say("picture")) } } }
                (text(&message.text))
                @if theirs { p.from data-unseen=[new.get(&place)] { bdi { (thread.newsroom) } } } @else { (steps(t, message)) }
                @if let Some(late) = message.hindrance.as_ref().filter(|_| theirs) { p.notice.warn.small { (t.report(late)) } }
            }
        }
        (health_when_open(t, status))
        @if thread.mailbox_down == Some(true) { (mailbox_down(t, &thread.newsroom)) }
        @if thread.closed { p.notice.warn { (t.say("said-closed")) } }
        @if thread.leaving() > 0 {
            p.notice.small { (t.say("leave-running")) }
        } @else if status.busy && status.trouble.is_none() {
            p.muted.small { (t.say("looking")) }
        } @else if thread.awaits_desk {
            p.notice.small { (t.say("awaits-desk")) }
        } @else if !thread.looked {
            p.notice.small { (t.say("not-looked")) @if !thread.rationed { " " (t.say("not-looked-advice")) } }
        }
        @if thread.rationed { p.muted.small { (t.say("rationed")) } }
        @if thread.long_reply > 0 { (then("fetch", &t.say("long-reply"), "wide")) }
        @if first_new.is_none() { (here) }
    }
}

fn steps(t: Words, message: &Message) -> Markup {
    let reached = STEPS.iter().position(|step| *step == message.state);
    html! {
        @if let Some(reached) = reached {
            ol.steps aria-label=(look_of(t, message.state).1) {
                @for (place, step) in STEPS.into_iter().enumerate() {
                    li.done[place <= reached] {
                        @if step == Progress::Stored { (t.say("state-stored-short")) } @else { (look_of(t, step).1) }
                    }
                }
            }
            @if let Some(way) = message.leaving.filter(|way| way.seconds >= 30) {
                p.muted.small {
                    progress max=(way.packets) value=(way.stored) aria-label=(t.say("state-stored-short")) {} " "
                    (t.count("script-minutes", &[("count", way.seconds.div_ceil(60) as usize)]))
                }
            }
        } @else if message.state == Progress::Expired {
            p.notice.bad.small { (t.say("expired-advice")) }
        } @else if message.state == Progress::InDoubt {
            p.notice.bad.small { (t.say("in-doubt-advice")) }
        } @else {
            p.notice.bad.small { (t.say("failed-advice")) }
        }
        @if let Some(why) = &message.hindrance {
            p.notice.warn.small { (t.report(why)) @if reached.is_some() { " " (t.say("will-resend")) } }
        }
    }
}

/// A screen about one conversation.
fn about(t: Words, heading: &str, id: u32, body: Markup) -> Markup {
    screen(t, heading, Frame::Open(Some(&format!("thread-{id}"))), body)
}

/// Asks before doing `verb`. `question` ends with the button that does it.
fn ask(
    t: Words,
    heading: &str,
    verb: &str,
    id: u32,
    notice: Option<Notice>,
    question: Markup,
) -> Markup {
    let body = html! {
        form method="post" action={ "./" (verb) "-" (id) } { (told(t, notice.as_ref(), false)) (question) }
        a.button.wide href={ "./thread-" (id) } { (t.say("cancel")) }
    };
    about(t, heading, id, body)
}

pub fn ask_phrase(t: Words, id: u32, typed: &str, notice: Option<Notice>) -> Markup {
    let question = html! {
        p { (t.say("phrase-risk")) }
        (phrase_field(&t.say("phrase-confirm"), typed, 2))
        button.primary.wide { (t.say("phrase-show")) }
    };
    ask(t, &t.say("phrase"), "phrase", id, notice, question)
}

pub fn ask_receipts(t: Words, id: u32, notice: Option<Notice>) -> Markup {
    let question = html! {
        p { (t.say("receipts-advice")) }
        p.notice.warn { (t.say("receipts-risk")) }
        button.primary.wide { (t.say("receipts-fetch")) }
    };
    ask(t, &t.say("receipts"), "receipts", id, notice, question)
}

pub fn ask_fetch(t: Words, thread: &Thread, packet_ms: u64) -> Markup {
    let minutes = crate::seconds_for(thread.long_reply, packet_ms).div_ceil(60) as usize;
    let question = html! {
        p { (t.count("long-reply-advice", &[("count", minutes)])) }
        p.notice.warn { (t.say("long-reply-risk")) }
        button.primary.wide { (t.say("long-reply-fetch")) }
    };
    ask(t, &t.say("long-reply"), "fetch", thread.id, None, question)
}

pub fn ask_clear(t: Words, thread: &Thread, notice: Option<Notice>) -> Markup {
    let question = html! {
        input type="hidden" name="messages" value=(thread.messages.len());
        p { (t.naming("clear-advice", &thread.newsroom)) }
        button.danger.wide { (t.say("clear-now")) }
    };
    let heading = t.count("clear-heading", &[("number", thread.id as usize)]);
    ask(t, &heading, "clear", thread.id, notice, question)
}

pub fn ask_delete(t: Words, thread: &Thread, draft: Option<u64>, notice: Option<Notice>) -> Markup {
    let (count, drafts) = (thread.messages.len(), usize::from(draft.is_some()));
    let numbers = [("count", count), ("drafts", drafts), ("number", thread.id as usize)];
    let question = html! {
        input type="hidden" name="messages" value=(count);
        @if let Some(draft) = draft { input type="hidden" name="draft" value=(draft); }
        p { (t.fill("delete-advice", &[("name", &thread.newsroom)], &numbers)) }
        @if let Some(first) = thread.messages.first() { p.card { (preview(t, &first.text, first.has_picture)) } }
        @if thread.leaving() > 0 { p.notice.bad { (t.say("delete-leaving")) } }
        @if thread.unseen > 0 { p.notice.bad { (t.say("delete-unseen")) } }
        button.danger.wide { (t.say("delete-now")) }
    };
    ask(t, &t.say("delete"), "delete", thread.id, notice, question)
}

pub fn phrase(t: Words, id: u32, phrase: &str) -> Markup {
    let body = html! {
        p { (t.say("phrase-advice")) }
        (words(phrase))
        p.notice.warn { (t.say("phrase-warning")) }
    };
    about(t, &t.say("phrase"), id, body)
}

pub fn receipts(t: Words, id: u32, trace: &Trace) -> Markup {
    let body = html! {
        p.notice.good[trace.delivered].warn[!trace.delivered] { (t.report(&trace.summary)) }
        table {
            tr {
                th { (t.say("receipts-hop")) } th { (t.say("receipts-relay")) } th { (t.say("receipts-receipt")) }
                th { (t.say("receipts-in")) } th { (t.say("receipts-out")) }
            }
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
        p.muted.small { (t.naming("receipts-batch", &t.clause(&trace.batch))) }
    };
    about(t, &t.say("receipts"), id, body)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::page::words::LANGUAGES;

    #[test]
    fn a_phone_that_has_stopped_looking_does_not_ask_to_be_kept_open() {
        let (source, _folder) = crate::source::tests::offline();
        source.create(crate::new_passphrase()).unwrap();
        source.send(1, "A tip".into()).unwrap();
        let (thread, status) = (source.threads().unwrap().remove(0), source.status().unwrap());
        let asks = |rationed| {
            let thread = Thread { rationed, looked: false, messages: Vec::new(), ..thread.clone() };
            let said = messages(
                Words(&LANGUAGES[0]),
                &Status { busy: false, ..status.clone() },
                &thread,
                false,
            );
            said.into_string().contains("Keep this open")
        };
        assert_eq!([false, true].map(asks), [true, false]);
    }
}
