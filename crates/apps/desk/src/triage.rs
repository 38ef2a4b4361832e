//! What staff do to threads: read, reply, sort and delete.

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_machine::Io;
use lanternwire_message::{MessageId, ThreadId, check_text};

use crate::search::words;
use crate::thread::{Author, Message, State, Thread};
use crate::{Desk, Error, Login, Query, ThreadView};

const MAX_NOTES: usize = 64 << 10;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum Change {
    Star(bool),
    Mute(bool),
    Hold(bool),
    Junk(bool),
    /// Marking as read tells the source so, as opening the thread would.
    Unread(bool),
    Assign(Option<String>),
    Notes(String),
}

impl Desk {
    pub fn thread(&self, login: &Login, id: ThreadId) -> Result<ThreadView, Error> {
        self.member(login)?;
        Ok(self.store.get(id).ok_or(Error::NoThread)?.view(self.settings.retention_days))
    }

    /// The thread as it stood, which is then marked as read.
    pub fn read(&mut self, login: &Login, id: ThreadId, io: &mut Io) -> Result<ThreadView, Error> {
        let view = self.thread(login, id)?;
        self.mark_read(id);
        // A full disk is no reason to keep a tip from its reader. The next poll tries again.
        self.save(io).ok();
        Ok(view)
    }

    fn mark_read(&mut self, id: ThreadId) {
        let unopened = |one: &Message| matches!(one.state, State::Unread | State::Recovered);
        if self.store.get(id).is_some_and(|thread| thread.messages.iter().any(unopened))
            && let Some(Thread { key, messages, .. }) = self.store.get_mut(id)
        {
            for tip in messages.iter_mut().filter(|one| unopened(one)) {
                tip.state = State::Read;
                self.inbox.mark_read(key, tip.id);
                self.owed.read.push((key.clone(), tip.id));
            }
            self.unsaved.owed = true;
        }
    }

    pub fn reply(
        &mut self,
        login: &Login,
        id: ThreadId,
        text: &str,
        io: &mut Io,
    ) -> Result<MessageId, Error> {
        let from = Author::Staff(self.member(login)?.name.clone());
        check_text(text.trim())?;
        self.mark_read(id);
        let (thread, reply) =
            (self.store.get_mut(id).ok_or(Error::NoThread)?, MessageId::random(io.rng));
        self.inbox.reply(&thread.key, reply, text)?;
        thread.junk = false;
        thread.messages.push(Message {
            id: reply,
            day: self.today,
            from,
            state: State::Queued,
            text: text.to_owned(),
        });
        self.queued.insert(reply, id);
        self.save(io).map(|()| reply)
    }

    pub fn change(
        &mut self,
        login: &Login,
        threads: &[ThreadId],
        mut change: Change,
        io: &mut Io,
    ) -> Result<(), Error> {
        self.member(login)?;
        match &mut change {
            Change::Notes(notes) if notes.len() > MAX_NOTES => {
                return Err(Error::LongNotes(MAX_NOTES));
            }
            Change::Assign(Some(name)) => {
                *name = self
                    .settings
                    .staff
                    .iter()
                    .find(|one| one.is_called(name))
                    .ok_or(Error::NoMember)?
                    .name
                    .clone();
            }
            _ => {}
        }
        for &id in threads {
            // A colleague may have deleted it meanwhile.
            let Some(thread) = self.store.get_mut(id) else { continue };
            match &change {
                Change::Star(on) => thread.starred = *on,
                Change::Mute(on) => thread.muted = *on,
                Change::Hold(on) => thread.held = *on,
                Change::Junk(on) => thread.junk = *on,
                Change::Assign(name) => thread.assignee = name.clone(),
                Change::Notes(notes) => thread.notes = notes.clone(),
                Change::Unread(false) => self.mark_read(id),
                Change::Unread(true) => {
                    thread
                        .messages
                        .iter_mut()
                        .rfind(|one| one.is_tip())
                        .into_iter()
                        .for_each(|tip| tip.state = State::Unread);
                }
            }
        }
        self.save(io)
    }

    /// Deletes for good all but the held. Returns how many went.
    pub fn delete(
        &mut self,
        login: &Login,
        threads: &[ThreadId],
        io: &mut Io,
    ) -> Result<usize, Error> {
        self.member(login)?;
        let deleted = self.erase(threads);
        self.save(io).map(|()| deleted)
    }

    /// Deletes what a query finds, but no live thread, and nothing that came after the listing `as_of`.
    pub fn delete_matching(
        &mut self,
        login: &Login,
        query: &Query,
        as_of: u64,
        io: &mut Io,
    ) -> Result<usize, Error> {
        let found = self.matching(login, query.folder, &words(&query.search)?)?;
        let doomed: Vec<ThreadId> = found
            .iter()
            .filter(|one| one.order <= as_of && !one.is_live())
            .map(|one| one.id)
            .collect();
        self.delete(login, &doomed, io)
    }

    /// Deleting can't be undone, so the witnesses and this machine must both say that it is time.
    pub(crate) fn apply_retention(&mut self, wall: lanternwire_machine::Wall) {
        let confirmed = self.day_of(self.inbox.confirmed().round());
        let today = confirmed.min(crate::Day::of(wall.0.as_millis() as u64));
        if self.swept.replace(today) != Some(today) {
            let due = |thread: &&Thread| {
                thread.deleted_on(self.settings.retention_days).is_some_and(|day| day <= today)
            };
            let doomed: Vec<ThreadId> =
                self.store.all().filter(due).map(|thread| thread.id).collect();
            self.erase(&doomed);
        }
    }

    fn erase(&mut self, threads: &[ThreadId]) -> usize {
        let mut deleted = 0;
        for &id in threads {
            if self.store.get(id).is_some_and(|thread| !thread.held)
                && let Some(thread) = self.store.remove(id)
            {
                for tip in thread.messages.iter().filter(|one| one.is_tip()) {
                    self.inbox.mark_deleted(tip.id);
                    self.owed.deleted.insert(tip.id);
                }
                (self.unsaved.owed, deleted) = (true, deleted + 1);
            }
        }
        // A receipt still on its way is the last copy of its thread's key.
        self.owed.read.retain(|(_, tip)| !self.owed.deleted.contains(tip));
        deleted
    }
}
