//! What a source does to conversations and drafts.

use lanternwire_client::{Refused, ThreadId};
use lanternwire_machine::Io;
use lanternwire_message::{BadText, Conversation, check_text};
use lanternwire_protocol::fold;
use rand::Rng as _;

use super::room::MESSAGE_COST;
use super::{Handset, ME};
use crate::drafts::{MAX_DRAFT, MAX_DRAFTS};
use crate::history::Record;
use crate::phrase::Seed;
use crate::{Draft, Message, Progress, SourceError};

/// Refuses a text that is too long, or that would show as nothing.
pub fn check_message(text: &str) -> Result<(), SourceError> {
    check_text(text).map_err(Refused::from)?;
    if is_blank(text) { Err(Refused::from(BadText::Empty).into()) } else { Ok(()) }
}

fn is_blank(text: &str) -> bool {
    text.chars().all(|c| c.is_control() || c.is_whitespace() || fold(&c.to_string()).is_empty())
}

impl Handset {
    /// A draft of the same text gives its room to the message.
    pub(crate) fn check_room(&mut self, text: &str) -> Result<(), SourceError> {
        check_message(text)?;
        let drafted = self.open_vault()?.notes.drafts.iter().any(|draft| draft.text == text);
        let copies = if drafted { 1 } else { 2 };
        let fits = copies * text.len() + MESSAGE_COST <= self.room_to_write();
        fits.then_some(()).ok_or(SourceError::Full)
    }

    /// Adds a conversation, unless the vault has it already.
    pub(crate) fn start(
        &mut self,
        seed: Seed,
        worked: Conversation,
    ) -> Result<ThreadId, SourceError> {
        let history = &self.open_vault()?.history;
        if let Some((id, _)) = history.iter().find(|(_, held)| held.seed == seed) {
            return Ok(*id);
        }
        if self.spare() < MESSAGE_COST {
            return Err(SourceError::Full);
        }
        let id = self.phones.open_thread(ME, worked)?;
        let record = Record { seed, messages: Vec::new(), last_packet: None };
        self.open_vault()?.history.insert(id, record);
        Ok(id)
    }

    pub(crate) fn write(
        &mut self,
        id: ThreadId,
        text: String,
        io: &mut Io,
    ) -> Result<(), SourceError> {
        self.check_room(&text)?;
        self.phones.follow_up(ME, id, &text, io)?;
        self.discard_drafts(|draft| draft.text == text, io)?;
        self.record(id)?.messages.push(Message::new(text, Progress::Queued));
        Ok(())
    }

    pub(crate) fn mark_seen(&mut self, thread: ThreadId, seen: u32) -> Result<(), SourceError> {
        let replies = self.record(thread)?.replies().count() as u32;
        let cleared = self.record(thread)?.replies().filter(|one| one.is_cleared()).count() as u32;
        let held = self.open_vault()?.notes.seen.entry(thread).or_default();
        *held = cleared.saturating_add(seen).min(replies).max(*held);
        Ok(())
    }

    pub(crate) fn clear(&mut self, thread: ThreadId) -> Result<(), SourceError> {
        let seen = self.open_vault()?.notes.seen(thread);
        self.record(thread)?.clear(seen);
        Ok(())
    }

    pub(crate) fn delete(&mut self, thread: ThreadId, io: &mut Io) -> Result<(), SourceError> {
        let open = self.open_vault()?;
        open.history.remove(&thread).ok_or(Refused::UnknownThread)?;
        open.notes.seen.remove(&thread);
        self.phones.mail(ME).remove(thread);
        self.discard_drafts(|draft| draft.thread == Some(thread.0 + 1), io)
    }

    /// The oldest first, then any that the vault has no room for.
    pub(crate) fn drafts(&self) -> Result<Vec<Draft>, SourceError> {
        let open = self.unlocked.as_ref().ok_or(SourceError::Locked)?;
        let waiting = self.waiting.iter().flat_map(|waiting| waiting.open(&open.key));
        Ok(open.notes.drafts.iter().cloned().chain(waiting).collect())
    }

    pub(crate) fn keep_draft(
        &mut self,
        mut draft: Draft,
        replaces: Option<u64>,
        io: &mut Io,
    ) -> Result<u64, SourceError> {
        let waiting = self.waiting.as_mut().ok_or(SourceError::Locked)?;
        if draft.text.len() > MAX_DRAFT {
            return Err(Refused::from(BadText::TooLong(draft.text.len())).into());
        }
        replaces.into_iter().for_each(|id| waiting.discard(id));
        let stored = self.unlocked.as_ref().map_or(&[][..], |open| &open.notes.drafts);
        let others = stored.iter().filter(|held| Some(held.id) != replaces).count();
        draft.id = io.rng.random();
        if !is_blank(&draft.text) {
            if others + waiting.len() >= MAX_DRAFTS {
                return Err(SourceError::TooManyDrafts(MAX_DRAFTS));
            }
            waiting.add(&draft, io.rng);
        }
        self.file_drafts(|_| true, io);
        Ok(draft.id)
    }

    fn discard_drafts(
        &mut self,
        unwanted: impl Fn(&Draft) -> bool,
        io: &mut Io,
    ) -> Result<(), SourceError> {
        self.open_vault()?.notes.drafts.retain(|draft| !unwanted(draft));
        self.file_drafts(|draft| !unwanted(draft), io);
        Ok(())
    }

    /// Moves into an open vault those waiting drafts that are wanted and that it has room for.
    pub(super) fn file_drafts(
        &mut self,
        wanted: impl Fn(&Draft) -> bool,
        io: &mut Io,
    ) -> Option<()> {
        let open = self.unlocked.as_mut()?;
        let taken = self.waiting.as_mut()?.take(&open.key, &mut open.notes.drafts);
        for mut draft in taken.into_iter().filter(wanted) {
            let fits = draft.text.len() + MESSAGE_COST <= self.room_to_write();
            let open = self.unlocked.as_mut()?;
            // If its conversation was deleted meanwhile, it is kept as a new tip.
            draft.thread.take_if(|id| !open.history.keys().any(|held| held.0 + 1 == *id));
            if fits {
                open.notes.drafts.push(draft);
            } else {
                self.waiting.as_mut()?.add(&draft, io.rng);
            }
        }
        Some(())
    }
}
