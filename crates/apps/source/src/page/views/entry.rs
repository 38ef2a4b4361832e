//! The screens for getting in and out.

use maud::{Markup, html};

use super::{Frame, IN_SITE, Notice, Words, health, languages, phrase_field, screen, told, words};
use crate::Status;

pub fn locked(t: Words, status: &Status, typed: &str, notice: Option<Notice>) -> Markup {
    let body = html! {
        h2.lead { (t.say("welcome")) }
        p.muted { @if IN_SITE { (t.say("site-cover")) } @else { (t.say("cover")) } }
        @if IN_SITE { p #site-sees .notice.warn.small { (t.say("site-sees")) } }
        (health(t, &Status { unlocked: false, ..status.clone() }))
        form method="post" action="./begin" { button.primary.wide { (t.say("begin")) } }
        form.card method="post" action="./unlock" {
            (told(t, notice.as_ref(), false))
            (phrase_field(&t.say("enter-words"), typed, 2))
            button.wide { (t.say("unlock")) }
            p.muted.small { (t.say("unlock-advice")) }
        }
        footer { a href="./wipe" { (t.say("wipe")) } (languages(t)) }
    };
    screen(t, "Lanternwire", Frame::Locked(None), body)
}

pub fn start(t: Words, passphrase: &str, typed: &str, notice: Option<Notice>) -> Markup {
    let body = html! {
        p { (t.say("passphrase-advice")) }
        @if IN_SITE { p #site-storage .notice.warn.small { (t.say("site-storage")) } }
        (words(passphrase))
        form method="post" action="./start" {
            (told(t, notice.as_ref(), false))
            (phrase_field(&t.say("passphrase-confirm"), typed, 2))
            p.notice.warn { (t.say("passphrase-erases")) }
            button.primary.wide { (t.say("passphrase-use")) }
        }
    };
    screen(t, t.say("passphrase"), Frame::NewPassphrase, body)
}

pub fn wipe(t: Words) -> Markup {
    let body = html! {
        p { (t.say("wipe-advice")) }
        form method="post" action="./wipe" { button.danger.wide { (t.say("wipe-now")) } }
    };
    screen(t, t.say("wipe"), Frame::Locked(Some("")), body)
}

pub fn restore(t: Words, typed: &str, notice: Option<Notice>) -> Markup {
    let body = html! {
        form method="post" action="./restore" {
            (told(t, notice.as_ref(), false))
            (phrase_field(&t.say("restore-words"), typed, 4))
            button.primary.wide { (t.say("restore")) }
        }
        p.muted.small { (t.say("restore-advice")) }
    };
    screen(t, t.say("restore"), Frame::Open(Some("")), body)
}
