//! Texts that a press could neither send nor keep as a draft.
//!
//! Without scripts the browser has let go of such a text by the time that it hears so. It is held
//! here, and put back in its editor, until it is sent, kept or emptied. A lock seals it.

use lanternwire_client::Refused;
use lanternwire_message::BadText;

use crate::choice::Choice;
use crate::{Draft, SourceError, check_message};

/// An editor shows the newest again, so only tabs that were open already can add to them.
const MAX_RETURNED: usize = 16;

/// The oldest first.
#[derive(Default)]
pub struct Returned(Vec<Text>);

struct Text {
    /// The editor that has it.
    ticket: u64,
    /// The draft that it began from.
    replaces: Option<u64>,
    draft: Draft,
    choice: Option<Choice>,
}

impl Returned {
    /// Returns whether that editor had been given this very text back already.
    pub fn hold(
        &mut self,
        ticket: u64,
        (draft, choice): (Draft, Option<Choice>),
        replaces: Option<u64>,
    ) -> bool {
        let was_held = self.0.iter().any(|one| one.ticket == ticket && one.draft == draft);
        self.release(ticket, &draft);
        self.0.drain(..self.0.len().saturating_sub(MAX_RETURNED - 1));
        self.0.push(Text { ticket, replaces, draft, choice });
        was_held
    }

    /// Lets go of an editor's text, now that it has sent or kept `draft`, and of any copy of that.
    pub fn release(&mut self, ticket: u64, draft: &Draft) {
        self.0.retain(|one| one.ticket != ticket && one.draft != *draft);
    }

    /// Keeps only those choices of newsroom that are still `standing`.
    pub fn review(&mut self, standing: impl Fn(Option<Choice>) -> (Option<u16>, Option<String>)) {
        self.0
            .iter_mut()
            .for_each(|one| (one.draft.newsroom, one.draft.recipient) = standing(one.choice));
    }

    /// Gives a new editor the newest text of its place, with the draft that it began from, unless
    /// another draft was `asked` for. A blank one is held only for its newsroom, and only once.
    pub fn hand_to(
        &mut self,
        ticket: u64,
        thread: Option<u32>,
        asked: Option<u64>,
    ) -> Option<(Draft, Option<u64>)> {
        let is_it =
            |one: &Text| one.draft.thread == thread && (asked.is_none() || asked == one.replaces);
        let place = self.0.iter().rposition(is_it)?;
        self.0[place].ticket = ticket;
        let found = (self.0[place].draft.clone(), self.0[place].replaces);
        if is_blank(&found.0.text) {
            self.0.remove(place);
        }
        Some(found)
    }

    pub fn texts(&self) -> Vec<Draft> {
        self.0.iter().map(|one| one.draft.clone()).filter(|one| !is_blank(&one.text)).collect()
    }

    /// Each with the draft that it began from.
    pub fn take_all(&mut self) -> impl Iterator<Item = (Draft, Option<u64>)> {
        self.0.drain(..).map(|one| (one.draft, one.replaces))
    }
}

pub fn is_blank(text: &str) -> bool {
    matches!(check_message(text), Err(SourceError::Refused(Refused::Text(BadText::Empty))))
}
