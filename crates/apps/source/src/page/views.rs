//! The page's screens. What a person wrote enters only through [`text`](lanternwire_web::text) or as
//! a field's value, and every other word comes from a catalogue.
//!
//! A screen opens at its first `autofocus`, which needs neither a script nor a fragment.

mod conversation;
mod entry;
mod evidence;
mod writing;

use lanternwire_web::{Language, unrecorded};
use maud::{Markup, html};

pub use self::conversation::*;
pub use self::entry::*;
pub use self::evidence::*;
pub use self::writing::*;
use super::words::{LANGUAGES, Words};
use super::{Notice, Tone};
use crate::{Connection, Status};

/// The screens are in a frame on a news site, and the vault is in the browser's storage.
const IN_SITE: bool = cfg!(target_family = "wasm");

#[derive(Clone, Copy, PartialEq)]
enum Frame<'a> {
    /// It shows nothing secret. Each of these names where its back arrow leads, if it has one.
    Locked(Option<&'a str>),
    NewPassphrase,
    Open(Option<&'a str>),
    /// Its arrow and its Lock submit the editor.
    Editing,
}

/// Every screen has one title, so that a browser's history names no newsroom.
fn screen(t: Words, heading: impl maud::Render, frame: Frame, body: Markup) -> Markup {
    let (back, warning) = (t.say("back"), t.say("machine-translated"));
    let content = html! {
        main {
            header {
                @match frame {
                    Frame::Locked(None) | Frame::Open(None) => img src="./icon.svg" alt="";
                    Frame::Locked(Some(to)) | Frame::Open(Some(to)) => {
                        a.back href={ "./" (to) } aria-label=(back) { "‹" }
                    }
                    // Leaving puts the words away, so that Back can't show them.
                    Frame::NewPassphrase => {
                        form method="post" action="./lock" { button.back data-lock="./lock" aria-label=(back) { "‹" } }
                    }
                    Frame::Editing => {
                        button.back form="editor" name="then" value="home" formnovalidate aria-label=(back) { "‹" }
                    }
                }
                h1 { (heading) }
                @match frame {
                    Frame::Open(_) => form method="post" action="./lock" { button data-lock="./lock" { (t.say("lock")) } },
                    Frame::Editing => (then("lock", &t.say("lock"), "")),
                    _ => {}
                }
                @if IN_SITE { button #close .back type="button" aria-label=(t.say("close")) { "×" } }
            }
            @if !warning.is_empty() { p #machine-translated .muted.small { (warning) } }
            (body)
        }
    };
    let is_locked = matches!(frame, Frame::Locked(_));
    let frame = if is_locked { Language::locked_page } else { Language::signed_in_page };
    frame(&t, "Lanternwire", &["./source.css", "./source.js"], content)
}

/// Each under its own name, for someone who can read no other.
fn languages(t: Words) -> Markup {
    html! {
        form.languages method="post" action="./language" aria-label=(t.say("language")) {
            @for one in LANGUAGES.iter() {
                button.link name="language" value=(one.tag()) lang=(one.tag()) aria-pressed=(one.tag() == t.tag()) {
                    (one.say("language-name"))
                }
            }
        }
    }
}

/// A button that keeps the editor's text, and then does something else.
fn then(what: &str, label: &str, class: &str) -> Markup {
    let lock = (what == "lock").then_some("./lock");
    html! {
        button class=(class) form="editor" name="then" value=(what) data-lock=[lock]
            formaction=[lock.and(Some("./editor?lock"))] formnovalidate { (label) }
    }
}

fn told(t: Words, notice: Option<&Notice>, focus: bool) -> Markup {
    html! {
        @if let Some(Notice(tone, sentences)) = notice {
            @let (class, role) = if *tone == Tone::Done { ("good", "status") } else { ("bad", "alert") };
            p.notice.(class) role=(role) tabindex="-1" autofocus[focus] {
                @for (place, one) in sentences.iter().enumerate() { @if place > 0 { " " } (t.tell(one)) }
            }
        }
    }
}

/// Phrases are made of English words, in every language.
fn phrase_field(label: &str, value: &str, rows: u8) -> Markup {
    html! {
        (unrecorded())
        label for="phrase" { (label) }
        textarea #phrase name="phrase" rows=(rows) lang="en" dir="ltr" required autofocus autocomplete="off"
            autocapitalize="none" spellcheck="false" data-enter-submits { (value) }
    }
}

fn words(phrase: &str) -> Markup {
    html! { ol.words translate="no" lang="en" dir="ltr" { @for word in phrase.split(' ') { li { (word) } " " } } }
}

/// All that is wrong with the phone as a whole.
fn health(t: Words, status: &Status) -> Markup {
    html! {
        @if let Some(problem) = &status.problem {
            p.notice.bad { (t.report(problem)) @if status.unlocked { " " (t.say("at-risk")) } }
        }
        @if let Some(trouble) = &status.trouble {
            p #connection .notice.warn { (t.report(trouble)) " " (t.say("will-wait")) }
        } @else if status.connection == Connection::Starting {
            p #connection .notice { (t.naming("connecting", &status.network)) }
        }
        @if let Some(proxy) = &status.proxy { p #proxy .muted.small { (t.naming("proxy", proxy)) } }
    }
}

fn health_when_open(t: Words, status: &Status) -> Markup {
    html! {
        (health(t, status))
        @if status.may_lack_changes { p.notice.bad { (t.say("may-lack-changes")) } }
        @if status.full { p.notice.bad { (t.say("vault-full")) } }
        @if status.outbox_full { p #outbox .notice.warn { (t.say("outbox-full")) } }
        @if status.unsaved_drafts > 0 { p.notice.warn { (t.say("drafts-unsaved")) } }
    }
}

fn mailbox_down(t: Words, newsroom: &str) -> Markup {
    html! { p.notice.warn { (t.naming("mailbox-down", newsroom)) } }
}

pub fn failure(t: Words, why: &Notice) -> Markup {
    screen(t, t.say("failure"), Frame::Locked(Some("")), told(t, Some(why), false))
}
