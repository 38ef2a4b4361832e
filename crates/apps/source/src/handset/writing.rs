//! What a source does to conversations and drafts.

use lanternwire_client::{Refused, ThreadId};
use lanternwire_machine::Io;
use lanternwire_message::{BadText, Body, Conversation, Order, check_text};
use lanternwire_protocol::{CardWords, MailboxId, NewsroomCard, RecipientId, fold};

use super::room::MESSAGE_COST;
use super::{Handset, ME};
use crate::choice::Choice;
use crate::drafts::{MAX_DRAFT, MAX_DRAFTS, Place, is_kin, next_id};
use crate::history::Record;
use crate::phrase::Seed;
use crate::{Draft, Message, Progress, SourceError};

/// Refuses a text that is too long, or that would show as nothing.
pub fn check_message(text: &str) -> Result<(), SourceError> {
    check_text(text).map_err(Refused::from)?;
    if is_blank(text) { Err(Refused::from(BadText::Empty).into()) } else { Ok(()) }
}

/// The same, but a picture needs no text.
pub fn check_body(body: &Body) -> Result<(), SourceError> {
    match body.picture() {
        Some(_) => Ok(body.check().map_err(Refused::from)?),
        None => check_message(body),
    }
}

fn is_blank(text: &str) -> bool {
    text.chars().all(|c| c.is_control() || c.is_whitespace() || fold(&c.to_string()).is_empty())
}

impl Handset {
    /// The newsroom that has this number now.
    pub(crate) fn choice(&self, id: u16) -> Choice {
        Choice::at(id, self.roster())
    }

    pub(crate) fn standing(&self, choice: Choice) -> Result<u16, SourceError> {
        Ok(choice.standing(&self.network, self.roster()).ok_or(Refused::UnknownNewsroom)?)
    }

    pub(crate) fn card_words(&self, mailbox: MailboxId) -> Option<&CardWords> {
        Some(&self.phones.likely_card(mailbox).ok()??.words)
    }

    /// The name of a recipient, if one was chosen. A tip for one that is not listed goes to nobody else.
    pub(crate) fn recipient(
        &self,
        newsroom: u16,
        id: Option<RecipientId>,
    ) -> Result<Option<String>, SourceError> {
        let name = |id| Some(self.card_words(MailboxId(newsroom))?.recipient(id)?.name.clone());
        id.map(|id| name(id).ok_or(SourceError::UnknownRecipient)).transpose()
    }

    /// A phone that can't keep a message's keys must not send it. A draft gives its room to the
    /// message that it becomes.
    pub(crate) fn check_room(&mut self, place: Place, text: &Body) -> Result<(), SourceError> {
        check_body(text)?;
        let mailbox = match place {
            Place::Tip { newsroom } => {
                self.recipient(newsroom, text.recipient()).map(|_| MailboxId(newsroom))?
            }
            Place::Thread(thread) => {
                let id = ThreadId(thread.wrapping_sub(1));
                if self.phones.mail_of(ME).orphaned_from(id, self.roster()).is_some() {
                    return Err(Refused::UnknownNewsroom.into());
                }
                self.record(id)?.seed.mailbox
            }
        };
        self.check_not_closed(mailbox)?;
        let draft = self.draft_of(place, text)?;
        if let Some(problem) = &self.problem {
            return Err(SourceError::system(format!("nothing can be sent, since {problem}")));
        }
        // A text is kept twice, and a picture only to be sent again.
        let len = text.len() - text.picture().map_or(0, |picture| picture.len() / 2);
        (len <= self.room_for(draft)).then_some(()).ok_or(SourceError::Full)
    }

    /// The longest text that there is room to send in place of that draft.
    pub(crate) fn room_for(&self, draft: Option<u64>) -> usize {
        self.room_given(self.saved_len(draft.and_then(|id| self.waiting.as_ref()?.saved_form(id))))
    }

    /// The same, were every draft given up.
    #[cfg(feature = "page")]
    pub(crate) fn room_without_drafts(&self) -> usize {
        let saved = self.unlocked.iter().flat_map(|open| &open.papers.notes.drafts);
        self.room_given(saved.map(|draft| draft.text.len()).sum())
    }

    fn room_given(&self, freed: usize) -> usize {
        self.room_to_write(freed).saturating_sub(MESSAGE_COST) / 2
    }

    /// The draft that a message is made from: the newest in its place that has its text.
    fn draft_of(&self, place: Place, text: &str) -> Result<Option<u64>, SourceError> {
        let is_it = |draft: &Draft| draft.is_at(place) && draft.text == text;
        Ok(self.drafts()?.into_iter().rfind(is_it).map(|draft| draft.id))
    }

    fn saved_len(&self, id: Option<u64>) -> usize {
        let mut saved = self.unlocked.iter().flat_map(|open| &open.papers.notes.drafts);
        saved.find(|draft| Some(draft.id) == id).map_or(0, |draft| draft.text.len())
    }

    /// Adds a conversation, unless the vault has it already.
    pub(crate) fn start(
        &mut self,
        seed: Seed,
        worked: Conversation,
    ) -> Result<ThreadId, SourceError> {
        let history = &self.open_vault()?.papers.history;
        if let Some((id, _)) = history.iter().find(|(_, held)| held.seed == seed) {
            return Ok(*id);
        }
        if self.spare() < MESSAGE_COST {
            return Err(SourceError::Full);
        }
        let id = self.phones.open_thread(ME, worked)?;
        let record = Record { seed, messages: Vec::new(), last_packet: None };
        self.open_vault()?.papers.history.insert(id, record);
        Ok(id)
    }

    /// The card whose work a message to this newsroom is likely to need.
    pub(crate) fn likely_card(
        &self,
        mailbox: MailboxId,
    ) -> Result<Option<NewsroomCard>, SourceError> {
        Ok(self.phones.likely_card(mailbox)?.cloned())
    }

    pub(crate) fn conversation(&mut self, id: ThreadId) -> Result<&mut Conversation, SourceError> {
        self.open_vault()?;
        Ok(self.phones.mail(ME).conversation(id).ok_or(Refused::UnknownThread)?)
    }

    /// Starts a conversation with its first message, or does neither. That message's cost covers both.
    pub(crate) fn send(
        &mut self,
        (seed, worked): (Seed, Conversation),
        text: Body,
        io: &mut Io,
    ) -> Result<ThreadId, SourceError> {
        let place = Place::Tip { newsroom: seed.mailbox.0 };
        self.check_newsroom(seed.mailbox).and_then(|()| self.check_room(place, &text))?;
        let recipient = self.recipient(seed.mailbox.0, text.recipient())?;
        let id = self.start(seed, worked)?;
        self.open_vault()?.papers.recipients.extend(recipient.map(|name| (id, name)));
        self.queue(id, place, text, io).inspect_err(|_| drop(self.delete(id, io))).map(|()| id)
    }

    pub(crate) fn write(
        &mut self,
        id: ThreadId,
        place: Place,
        text: Body,
        io: &mut Io,
    ) -> Result<(), SourceError> {
        self.check_room(place, &text).and_then(|()| self.queue(id, place, text, io))
    }

    fn queue(
        &mut self,
        id: ThreadId,
        place: Place,
        text: Body,
        io: &mut Io,
    ) -> Result<(), SourceError> {
        let replies = self.record(id)?.replies().count() as u32;
        let papers = &self.unlocked.as_ref().ok_or(SourceError::Locked)?.papers;
        // Every message names it, since the desk may have erased the earlier ones.
        let text = text.to(papers.recipients.get(&id).map(String::as_str));
        let (order, unseen) = (papers.orders.get(&id), papers.notes.seen(id) as u32 + 1..=replies);
        let is_seen = |reply| order.unwrap_or(&Order::default()).is_none_of(reply, unseen.clone());
        self.phones.answer(ME, id, text.clone(), is_seen, io)?;
        let draft = self.draft_of(place, &text)?;
        self.record(id)?.messages.push(Message::new(text, Progress::Queued));
        self.discard_drafts(draft);
        Ok(())
    }

    /// Notes that the first `replies` of those that [`Handset::threads`] gives have been shown.
    pub(crate) fn mark_shown(&mut self, thread: ThreadId, replies: u32) -> Result<(), SourceError> {
        let shown = self.threads()?.into_iter().find(|one| one.id == thread.0.wrapping_add(1));
        self.mark_seen(thread, shown.ok_or(Refused::UnknownThread)?.seen_through(replies))
    }

    /// Notes that the first `seen` replies to arrive have been shown, counting cleared ones.
    pub(crate) fn mark_seen(&mut self, thread: ThreadId, seen: u32) -> Result<(), SourceError> {
        let replies = self.record(thread)?.replies().count() as u32;
        let held = self.open_vault()?.papers.notes.seen.entry(thread).or_default();
        *held = seen.min(replies).max(*held);
        Ok(())
    }

    pub(crate) fn clear(&mut self, thread: ThreadId) -> Result<(), SourceError> {
        let seen = self.open_vault()?.papers.notes.seen(thread);
        self.record(thread)?.clear(seen);
        let order = self.open_vault()?.papers.orders.get_mut(&thread);
        order.into_iter().for_each(|order| order.forget_times(seen as u32));
        Ok(())
    }

    pub(crate) fn delete(&mut self, thread: ThreadId, io: &mut Io) -> Result<(), SourceError> {
        let open = self.open_vault()?;
        open.papers.history.remove(&thread).ok_or(Refused::UnknownThread)?;
        open.papers.notes.seen.remove(&thread);
        open.papers.orders.remove(&thread);
        open.papers.crossings.remove(&thread);
        open.papers.receipts.remove(&thread);
        open.papers.recipients.remove(&thread);
        self.phones.delete_thread(ME, thread, io);
        self.withdraw_traces(io);
        let own = self.drafts()?.into_iter().filter(|one| one.is_at(Place::Thread(thread.0 + 1)));
        self.discard_drafts(own.map(|draft| draft.id));
        Ok(())
    }

    /// The oldest first, then any that the vault has no room for, in place of their saved forms.
    pub(crate) fn drafts(&self) -> Result<Vec<Draft>, SourceError> {
        let open = self.unlocked.as_ref().ok_or(SourceError::Locked)?;
        let late = || self.waiting.iter().flat_map(|waiting| &waiting.late);
        let is_current = |draft: &&Draft| late().all(|late| late.saved_as != Some(draft.id));
        let saved = open.papers.notes.drafts.iter().filter(is_current);
        let saved = saved.map(|one| (one.clone(), open.papers.choices.get(&one.id).copied()));
        let checked = |(mut draft, choice): (Draft, Option<Choice>)| {
            draft.newsroom.take_if(|_| choice.is_some_and(|it| self.standing(it).is_err()));
            draft
        };
        Ok(saved.chain(late().filter_map(|late| late.open(&open.key))).map(checked).collect())
    }

    pub(crate) fn keep_draft(
        &mut self,
        mut draft: Draft,
        replaces: Option<u64>,
        io: &mut Io,
    ) -> Result<u64, SourceError> {
        let choice = draft.newsroom.map(|id| self.choice(id));
        let waiting = self.waiting.as_mut().ok_or(SourceError::Locked)?;
        if draft.text.len() > MAX_DRAFT {
            return Err(Refused::from(BadText::TooLong(draft.text.len())).into());
        }
        draft.id = next_id(replaces, io.rng);
        if is_blank(&draft.text) {
            self.discard_drafts(replaces);
            return Ok(draft.id);
        }
        let saved =
            self.unlocked.iter().flat_map(|open| &open.papers.notes.drafts).map(|one| one.id);
        let current = saved.filter(|id| waiting.late.iter().all(|late| late.saved_as != Some(*id)));
        let all = current.chain(waiting.late.iter().map(|late| late.id));
        if all.filter(|id| Some(*id) != replaces).count() >= MAX_DRAFTS {
            return Err(SourceError::TooManyDrafts(MAX_DRAFTS));
        }
        waiting.add((&draft, choice), replaces, io.rng);
        self.file_drafts();
        Ok(draft.id)
    }

    /// Says why a draft, or what has since become of it, is not in the vault, if it isn't.
    pub(crate) fn check_filed(&self, id: u64) -> Result<(), SourceError> {
        let mut saved = self.unlocked.iter().flat_map(|open| &open.papers.notes.drafts);
        let Some(waiting) = self.waiting.as_ref().filter(|_| saved.all(|draft| draft.id != id))
        else {
            return Ok(());
        };
        match waiting.late.iter().find(|late| is_kin(late.id, id)) {
            None if waiting.dropped.iter().any(|old| is_kin(*old, id)) => Err(SourceError::Locked),
            None => Ok(()),
            Some(late) if late.had_no_room => Err(SourceError::Full),
            Some(_) => Err(SourceError::Locked),
        }
    }

    fn discard_drafts(&mut self, ids: impl IntoIterator<Item = u64>) {
        if let Some(waiting) = &mut self.waiting {
            ids.into_iter().for_each(|id| waiting.discard(id));
        }
        self.file_drafts();
    }

    /// Moves into an open vault those waiting drafts that it has room for.
    pub(super) fn file_drafts(&mut self) -> Option<()> {
        let (open, waiting) = (self.unlocked.as_mut()?, self.waiting.as_mut()?);
        let dropped = std::mem::take(&mut waiting.dropped);
        open.papers.notes.drafts.retain(|draft| !dropped.contains(&draft.id));
        for mut late in std::mem::take(&mut waiting.late) {
            let freed = self.saved_len(late.saved_as);
            if late.len > freed && late.len + MESSAGE_COST > self.room_to_write(freed) {
                late.had_no_room = true;
                self.waiting.as_mut()?.late.push(late);
                continue;
            }
            let open = self.unlocked.as_mut()?;
            let Some((mut draft, choice)) = late.open(&open.key) else { continue };
            // If its conversation was deleted meanwhile, it is kept as a new tip.
            draft.thread.take_if(|id| !open.papers.history.keys().any(|held| held.0 + 1 == *id));
            open.papers.notes.drafts.retain(|saved| Some(saved.id) != late.saved_as);
            let at_risk = choice.filter(|it| it.is_at_risk(&self.network));
            open.papers.choices.extend(at_risk.map(|it| (draft.id, it)));
            open.papers.notes.drafts.push(draft);
        }
        let papers = &mut self.unlocked.as_mut()?.papers;
        papers.choices.retain(|id, _| papers.notes.drafts.iter().any(|one| one.id == *id));
        Some(())
    }
}
