//! Choosing a picture, what will be sent of it, and the way for larger files.

use lanternwire_web::{text, unrecorded};
use maud::{Markup, html};

use super::{Frame, Notice, Words, screen, then, told};
use crate::page::pictures::Attached;
use crate::{HandOver, Status, Thread, outlook};

pub fn ask_picture(t: Words, ticket: u64, back: &str, notice: Option<Notice>) -> Markup {
    let body = html! {
        p { (t.say("picture-advice")) }
        form method="post" action={ "./picture?ticket=" (ticket) } enctype="multipart/form-data" autocomplete="off" {
            (told(t, notice.as_ref(), true))
            (unrecorded())
            label for="file" { (t.say("picture-file")) }
            input #file type="file" name="file" accept="image/jpeg,image/png,image/webp,image/gif,image/bmp" required;
            button.primary.wide { (t.say("picture-preview")) }
        }
    };
    screen(t, t.say("picture-add"), Frame::Open(Some(back)), body)
}

/// The result, the wait and the risk. A click enlarges the picture.
pub(super) fn attachment(
    t: Words,
    status: &Status,
    Attached { id, picture, .. }: &Attached,
) -> Markup {
    let bytes = picture.jpeg().len();
    let minutes = outlook(bytes as u32, status.packet_ms).seconds.div_ceil(60) as usize;
    html! {
        input type="hidden" name="picture" value=(id);
        label #picture {
            input type="checkbox" form="none" aria-label=(t.say("picture-enlarge"));
            img src={ "./picture-" (id) } width=(picture.width()) height=(picture.height()) alt=(t.say("picture"));
        }
        p.small { (t.say("picture-result")) }
        p #picture-wait .small { (t.count("picture-wait", &[("size", bytes.div_ceil(1024)), ("count", minutes)])) }
        p #picture-risk .notice.warn.small { (t.say("picture-risk")) }
        (then("detach", &t.say("picture-remove"), "link"))
    }
}

pub fn hand_over(t: Words, thread: &Thread, HandOver { code, words }: &HandOver) -> Markup {
    let body = html! {
        @if let Some(words) = words {
            p { (t.naming("hand-over-words", &thread.newsroom)) }
            article.theirs { (text(words)) }
        } @else {
            p { (t.naming("hand-over-none", &thread.newsroom)) }
        }
        p { (t.say("hand-over-advice")) }
        p #code .lead dir="ltr" translate="no" { (code) }
        p.notice.warn { (t.say("hand-over-risk")) }
    };
    screen(t, t.say("hand-over"), Frame::Open(Some(&format!("thread-{}", thread.id))), body)
}
