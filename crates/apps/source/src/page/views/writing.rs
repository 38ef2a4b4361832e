//! The editor, and the screen for a new tip.

use lanternwire_message::SealedTip;
use lanternwire_message::envelope::PIECE_ROOM;
use lanternwire_web::{inert, unrecorded};
use maud::{Markup, html};

use super::{Frame, Notice, Words, health_when_open, mailbox_down, screen, then, told};
use crate::choice::Choice;
use crate::page::editor::{Room, Sheet};
use crate::page::returned::is_blank;
use crate::page::unfinished::Unfinished;
use crate::{LONG_TEXT, MAX_TEXT, Newsroom, Recipient, Source, SourceError, Status};

/// A newsroom's number, and the name of any recipient.
type Chosen<'a> = Option<(u16, Option<&'a str>)>;

pub fn compose(
    t: Words,
    source: &Source,
    sheet: &Sheet,
    notice: Option<Notice>,
) -> Result<Markup, SourceError> {
    let (status, newsrooms, chosen) = (
        source.status()?,
        source.choices()?,
        sheet.draft.newsroom.map(|id| (id, sheet.draft.recipient.as_deref())),
    );
    let body = html! {
        div data-live="./live-write" { (outlook(t, &status, &newsrooms)) }
        form #editor method="post" action="./editor" {
            (told(t, notice.as_ref(), true))
            label for="newsroom" { (t.say("newsroom")) }
            (chooser(t, &newsrooms, chosen))
            p #recipient-advice.muted.small { (t.say("recipient-advice")) }
            (editor(t, &status, &t.say("your-tip"), sheet, 11))
        }
        (below_editor(t, sheet, "write", html! { p.muted.small { (t.say("tip-advice")) } }))
    };
    Ok(screen(t, t.say("new-tip"), Frame::Editing, body))
}

/// With the newsrooms, from which the script renews the form's list.
pub fn live_outlook(
    t: Words,
    status: &Status,
    newsrooms: &[(Choice, Newsroom)],
    room: Room,
) -> Markup {
    html! {
        (outlook(t, status, newsrooms))
        template #choices { (choices(t, newsrooms, None)) }
        (live_room(room))
    }
}

/// For the script's length meter.
pub(super) fn live_room(room: Room) -> Markup {
    html! { template #room data-fits=(room.now) data-could-fit=(room.without_drafts) {} }
}

/// What may hold up a new tip.
fn outlook(t: Words, status: &Status, newsrooms: &[(Choice, Newsroom)]) -> Markup {
    html! {
        (health_when_open(t, status))
        @for (_, one) in newsrooms.iter().filter(|(_, one)| one.mailbox_down == Some(true)) { (mailbox_down(t, &one.name)) }
    }
}

/// If nothing were selected, a browser would choose the first newsroom.
fn chooser(t: Words, newsrooms: &[(Choice, Newsroom)], chosen: Chosen) -> Markup {
    let is_listed = newsrooms.iter().any(|(_, one)| {
        let names = one.recipients.iter().map(|it| Some(&*it.name));
        names.chain([None]).any(|name| chosen == Some((one.id, name)))
    });
    html! {
        select #newsroom name="newsroom" required autocomplete="off" {
            option value="" disabled selected[!is_listed] { (t.say("choose")) }
            (choices(t, newsrooms, chosen))
        }
    }
}

fn choices(t: Words, newsrooms: &[(Choice, Newsroom)], chosen: Chosen) -> Markup {
    html! {
        @for (choice, one) in newsrooms {
            option value=(choice) selected[chosen == Some((one.id, None))] {
                (one.name) @if !one.open { " " (t.say("unreachable")) }
            }
            // The newsroom's name comes first, so that none can list a reporter who passes for another's.
            @for Recipient { name, about } in &one.recipients {
                option value=(choice.to(name)) selected[chosen == Some((one.id, Some(name)))] {
                    (one.name) " › " (inert::line(name, 40)) @if !about.is_empty() { " · " (inert::line(about, 80)) }
                }
            }
        }
    }
}

/// A text field with its length meter. There is no `maxlength`, which would cut a pasted text.
pub(super) fn editor(t: Words, status: &Status, label: &str, sheet: &Sheet, rows: u8) -> Markup {
    let picture = sheet.attached.as_ref().map_or(0, |one| one.picture.jpeg().len());
    let rows = if picture > 0 { rows.min(3) } else { rows };
    html! {
        input type="hidden" name="ticket" value=(sheet.ticket);
        input type="hidden" name="vault" value=(sheet.vault);
        input type="hidden" name="salt" value=(sheet.salt);
        (unrecorded())
        @if sheet.is_one_too_many { p.notice.warn { (t.say("one-too-many")) } }
        label for="text" { (label) }
        // A browser drops one line break after the opening tag.
        textarea #text name="text" rows=(rows) dir="auto" required[picture == 0] data-picture=(picture) autocomplete="off"
            spellcheck="false" data-draft="./draft" data-limit=(MAX_TEXT - picture) data-fits=(sheet.room.now) data-could-fit=(sheet.room.without_drafts) data-room=(PIECE_ROOM)
            data-overhead=(SealedTip::OVERHEAD + picture) data-packet-ms=(status.packet_ms) {
            "\n" (sheet.draft.text)
        }
        div.meter hidden { meter #meter optimum="0" value="0" aria-label=(t.say("length")) {} output #length for="text" {} }
        // Without scripts it is always there.
        p #long-text .notice.warn.small data-over=(LONG_TEXT) { (t.count("long-text", &[("count", LONG_TEXT)])) }
        @if let Some(attached) = &sheet.attached {
            (super::evidence::attachment(t, status, attached))
        } @else {
            (then("attach", &t.say("picture-add"), "link"))
        }
        button #send .primary.wide name="then" value="send" { (t.say("send")) }
        p #saving .notice.warn aria-live="polite" hidden { (t.say("saving")) }
    }
}

pub fn saving(t: Words) -> Markup {
    let body = html! { p.notice.warn role="status" { (t.say("saving")) } };
    screen(t, "Lanternwire", Frame::Open(None), body)
}

/// What follows an editor, to the end of its screen.
pub(super) fn below_editor(t: Words, sheet: &Sheet, place: &str, footer: Markup) -> Markup {
    html! {
        @for draft in sheet.others.iter().rev() { (draft_card(t, &t.say("also-unfinished"), place, draft)) }
        (footer)
        noscript.keeping {
            p.muted.small { (t.say("no-scripts")) }
            (then("stay", &t.say("keep-text"), "uncovered"))
            iframe #refusal src="./refusal" title=(t.say("length")) tabindex="-1" {}
        }
    }
}

/// The clear frame that lies over an editor without scripts.
pub fn oversized(t: Words, is_refused: bool) -> Markup {
    let body = html! {
        .curtain.clear lang=(t.tag()) dir="auto" {
            @if is_refused { p.notice.bad role="alert" { (t.say("unsent-huge")) " " (t.say("still-in-form")) } }
        }
    };
    lanternwire_web::page("Lanternwire", &[], body)
}

pub(super) fn draft_card(t: Words, name: &str, place: &str, one: &Unfinished) -> Markup {
    html! {
        a.card.draft href={ "./" (place) "?draft=" (one.draft.id) } {
            strong { (name) } span.badge { (t.say("badge-draft")) } (preview(t, &one.draft.text, one.has_picture))
        }
    }
}

pub(super) fn preview(t: Words, text: &str, has_picture: bool) -> Markup {
    let text = if has_picture && is_blank(text) { &t.say("picture") } else { text };
    html! { span.muted dir="auto" { (inert::line(text, 90)) } }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::page::words::LANGUAGES;

    #[test]
    fn a_draft_whose_newsroom_or_recipient_is_no_longer_listed_opens_with_none_chosen() {
        let herald = Newsroom {
            id: 1,
            name: "Herald".into(),
            open: true,
            mailbox_down: None,
            recipients: vec![Recipient { name: "Ada".into(), about: String::new() }],
        };
        let listed = [(Choice::of(1, "Herald", None), herald)];
        let asks = |chosen| {
            let list = chooser(Words(&LANGUAGES[0]), &listed, chosen).into_string();
            list.contains(r#"value="" disabled selected"#)
        };
        assert_eq!([None, Some((1, None)), Some((2, None))].map(asks), [true, false, true]);
        assert_eq!(["Ada", "Bo"].map(|name| asks(Some((1, Some(name))))), [false, true]);
    }
}
