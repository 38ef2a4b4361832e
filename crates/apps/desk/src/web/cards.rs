//! What is typed in the cards of the settings page outlasts a refusal, and the saving of another card.
//!
//! A browser sends only one form. So without scripts every control belongs to [`ALL`], whose fields
//! come in the page's order, and the card that has the pressed button among its own is acted on.

use std::collections::BTreeMap;
use std::str::FromStr;

use maud::{Markup, html};

use super::visit::Fields;
use crate::Rights;
use crate::draft::mark;

/// The id of the form.
pub(super) const ALL: &str = "cards";

/// What has been typed, to be filled in again. No page ever holds a passphrase.
#[derive(Default)]
pub(super) struct Unsaved {
    pub(super) days: Option<String>,
    pub(super) bits: Option<String>,
    /// With the mark of the words that these were to replace.
    pub(super) hand_over: Option<(String, u64)>,
    /// A name, and whether it is an administrator's.
    pub(super) newcomer: (String, bool, Rights),
    /// A name for the card, its line, and its staff.
    pub(super) recipient: (String, String, Vec<String>),
    /// The members whose forms were in use, and any changes to their rights to export and to erase.
    pub(super) members: BTreeMap<String, (Option<bool>, Option<bool>)>,
}

impl Unsaved {
    pub(super) fn keep(&mut self, card: &Fields) {
        match card.get("card") {
            "limits" => {
                self.days = changed(card, "shown_days", card.text("retention_days"));
                self.bits = changed(card, "shown_bits", card.text("work_bits"));
            }
            "larger" => {
                let typed = Some(card.text("hand_over")).zip(card.parse("shown_words"));
                self.hand_over =
                    typed.filter(|(words, shown)| mark(words) != *shown || card.has("verb"));
            }
            "add" => self.newcomer = (card.text("name"), card.has("admin"), rights_in(card)),
            "recipient" => self.recipient = recipient_in(card),
            "member" if card.has("verb") || changed_rights(card) != (None, None) => {
                self.members.insert(card.text("name"), changed_rights(card));
            }
            _ => {}
        }
    }
}

/// Enter doesn't say which card it was pressed in, so its button does nothing.
pub(super) fn form() -> Markup {
    html! { form id=(ALL) method="post" novalidate { button hidden disabled {} } }
}

/// A card's first fields. The second tells this showing of it from every other, so that it acts once.
pub(super) fn begin(card: &str) -> Markup {
    html! {
        input type="hidden" form=(ALL) name="card" value=(card);
        input type="hidden" form=(ALL) name="page" value=(rand::random::<u64>());
    }
}

/// The card whose button was pressed, and what is typed in the others.
pub(super) fn part(form: Fields) -> (Fields, Unsaved) {
    if form.all("card").count() <= 1 {
        return (form, Unsaved::default());
    }
    let (mut cards, mut unsaved) = (form.split_at("card"), Unsaved::default());
    let pressed = cards.iter().position(|card| card.has("verb")).map(|at| cards.remove(at));
    cards.iter().for_each(|card| unsaved.keep(card));
    (pressed.unwrap_or(form), unsaved)
}

pub(super) fn recipient_in(card: &Fields) -> (String, String, Vec<String>) {
    (card.text("name"), card.text("about"), card.all("staff").map(str::to_owned).collect())
}

pub(super) fn rights_in(card: &Fields) -> Rights {
    Rights { export: !card.has("no-export"), erase: !card.has("no-erase") }
}

pub(super) fn changed_rights(card: &Fields) -> (Option<bool>, Option<bool>) {
    let Rights { export, erase } = rights_in(card);
    (changed(card, "shown_export", export), changed(card, "shown_erase", erase))
}

/// A field that was left as it was shown doesn't undo what a colleague has set since.
pub(super) fn changed<T: FromStr + PartialEq>(
    card: &Fields,
    shown: &'static str,
    given: T,
) -> Option<T> {
    Some(given).filter(|given| card.parse(shown).as_ref() != Some(given))
}
