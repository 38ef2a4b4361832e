//! What staff do to threads: read, reply and sort. A change is saved, or it is not made.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_machine::Io;
use lanternwire_message::{BadText, MessageId, ThreadId, check_text};
use lanternwire_protocol::fold;

use crate::crossing::Sight;
use crate::thread::{Author, Grace, Message, State, Thread, has_words};
use crate::{Act, Desk, Error, Login, ThreadView};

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
    /// Refused if it would drop what a colleague wrote.
    Notes(String),
    ReplaceNotes(String),
}

impl Desk {
    pub fn thread(&self, login: &Login, id: ThreadId) -> Result<ThreadView, Error> {
        self.member(login)?;
        let thread = self.store.get(id).ok_or(Error::NoThread)?;
        Ok(thread.view(self.erased_on(thread, self.today)))
    }

    /// A tip's text, and the part of its thread that it is in.
    pub fn tip(
        &self,
        login: &Login,
        thread: ThreadId,
        id: MessageId,
    ) -> Result<(ThreadId, &str), Error> {
        self.member(login)?;
        let found = self.store.of_source(thread).find_map(|part| {
            Some((part.id, part.messages.iter().rfind(|one| one.id == id)?.text.as_str()))
        });
        found.ok_or(Error::NoThread)
    }

    /// The thread as it stood, which is then marked as read.
    pub fn read(&mut self, login: &Login, id: ThreadId, io: &mut Io) -> Result<ThreadView, Error> {
        let view = self.thread(login, id)?;
        self.mark_read(id);
        self.note_shown(login, &[id], io);
        Ok(view)
    }

    /// Notes that a member has been shown all that is in these threads, without telling the sources.
    pub fn note_shown(&mut self, login: &Login, threads: &[ThreadId], io: &mut Io) {
        for id in self.those(threads, |one| one.is_news_to(login.name())) {
            let thread = self.store.get_mut(id).expect("it was just found");
            thread.crossings.show(login.name(), thread.sight());
        }
        // A full disk is no reason to keep a tip from its reader. The next poll tries again.
        self.save(io).ok();
    }

    /// The colleagues' replies for which [`Desk::reply`] has refused this text. They count as shown
    /// from now on, and the text is kept as a draft.
    pub fn hold_reply(
        &mut self,
        login: &Login,
        id: ThreadId,
        text: &str,
        io: &mut Io,
    ) -> Result<ThreadView, Error> {
        let (mut view, me) = (self.thread(login, id)?, login.name());
        let thread = self.undeleted(id)?;
        let sight = thread.sight_of(me);
        let unseen = thread.unseen_replies(me, sight);
        view.messages.drain(..thread.messages.len() - unseen.len());
        view.messages.retain(|one| one.by.is_some());
        let sight = Sight { reply: thread.sight().reply, ..sight };
        self.edit(&[id], io, |thread| {
            thread.crossings.show(me, sight);
            thread.keep_reply(me, text);
        })?;
        Ok(view)
    }

    fn mark_read(&mut self, id: ThreadId) {
        if self.undeleted(id).is_ok_and(|thread| thread.unread() > 0)
            && let Some(Thread { key, messages, .. }) = self.store.get_mut(id)
        {
            for tip in messages.iter_mut().filter(|one| one.is_unread()) {
                tip.state = State::Read;
                self.inbox.mark_read(key, tip.id);
                self.owed.read.push((key.clone(), tip.id));
            }
            self.unsaved.owed = true;
        }
    }

    /// It stands after the last message that this member has been shown, and is refused if they have
    /// not been shown a colleague's reply.
    pub fn reply(
        &mut self,
        login: &Login,
        thread: ThreadId,
        text: &str,
        io: &mut Io,
    ) -> Result<MessageId, Error> {
        let (id, me) = (MessageId::random(io.rng), &self.member(login)?.name.clone());
        let sight = self.undeleted(thread)?.sight_of(me);
        let spend = |thread: &mut Thread| thread.spend_reply(me, text);
        self.reply_and(login, &[(id, thread, text)], Some(sight), io, spend).map(|()| id)
    }

    /// For a program that has seen every message. It writes each page once, for all of these. A second reply with the same id is not sent.
    pub fn reply_each(
        &mut self,
        login: &Login,
        replies: &[(MessageId, ThreadId, &str)],
        io: &mut Io,
    ) -> Result<(), Error> {
        self.reply_and(login, replies, None, io, |_| {})
    }

    /// As [`Desk::reply_each`], and `also` is saved in the same step. `sight` is the writer's, if
    /// they may not have seen every message.
    pub(crate) fn reply_and(
        &mut self,
        login: &Login,
        replies: &[(MessageId, ThreadId, &str)],
        sight: Option<Sight>,
        io: &mut Io,
        also: impl Fn(&mut Thread),
    ) -> Result<(), Error> {
        let (from, day) = (Author::Staff(self.member(login)?.name.clone()), self.today);
        self.check_can_send()?;
        let (mut new, mut turns) = (Vec::new(), BTreeMap::new());
        for &(id, thread, text) in replies {
            check_text(text)?;
            if fold(text).chars().all(|c| c.is_control() || c == ' ') {
                return Err(BadText::Empty.into());
            } else if !self.undeleted(thread)?.has(id) {
                let open = self.undeleted(thread)?;
                sight.map_or(Ok(()), |sight| open.check_not_answered(login.name(), sight))?;
                let (from, state, text) = (from.clone(), State::Queued, text.to_owned());
                new.push((thread, Message { id, day, from, state, text: text.into() }));
                let next = self.next_turn(self.undeleted(thread)?.key.id(), thread);
                turns.extend(next.map(|next| (id, next + turns.len() as u64)));
            }
        }
        let threads: Vec<ThreadId> = replies.iter().map(|(_, thread, _)| *thread).collect();
        let saved = self.edit(&threads, io, |thread| {
            let id = thread.id;
            for (_, reply) in new.iter().filter(|(to, _)| *to == id) {
                thread.add_reply(reply.clone(), sight.unwrap_or(thread.sight()).tip);
                thread.turns.extend(turns.get_key_value(&reply.id));
            }
            thread.junk = false;
            also(thread);
        });
        // A disk that failed half way has kept some, and those must go.
        for (id, reply) in &new {
            if let Some(thread) = self.store.get(*id).filter(|thread| thread.has(reply.id)) {
                // A follow-up may have come while the reply was being written.
                if self.has_written_once(thread.key.id()) {
                    self.mark_read(*id);
                }
                // After the receipt, so that one letter has both.
                self.post(*id, |queued| queued == reply.id)?;
                self.put_to_use();
            }
        }
        saved.map(|()| _ = self.save(io))
    }

    /// Passes over threads that a colleague has deleted meanwhile, unless that is all of them.
    pub fn change(
        &mut self,
        login: &Login,
        threads: &[ThreadId],
        change: Change,
        io: &mut Io,
    ) -> Result<(), Error> {
        let me = self.member(login)?.name.clone();
        let there = self.those(threads, |one| !one.deleted);
        if there.is_empty() {
            self.undeleted(*threads.first().ok_or(Error::NoneChosen)?)?;
        }
        match change {
            Change::Star(on) => self.edit(&there, io, |one| one.starred = on),
            Change::Mute(on) => self.edit(&there, io, |one| one.muted = on),
            Change::Junk(on) => self.edit(&there, io, |one| one.junk = on),
            Change::Hold(on) => {
                let named = there.iter().filter_map(|id| self.store.get(*id));
                let parts = Vec::from_iter(
                    named.flat_map(|one| self.parts(one.key.id())).map(|one| one.id),
                );
                let lifted = self.those(&parts, |one| one.held && !on);
                if !lifted.is_empty() {
                    self.check_may(login, Act::LiftedHold)?;
                }
                let result =
                    self.edit(&parts, io, |one| (one.held, one.grace) = (on, Grace::Granted));
                self.record(login, Act::LiftedHold, &self.names(&lifted, |one| !one.held), io).ok();
                result
            }
            Change::Unread(true) => self.edit(&there, io, |thread| {
                let last = thread.messages.iter_mut().rfind(|one| one.is_tip());
                last.into_iter().for_each(|tip| tip.state = State::Unread);
            }),
            Change::Unread(false) => {
                // The source can't be untold, so first see that the disk takes a change.
                self.edit(&there, io, |_| {})?;
                there.iter().for_each(|id| self.mark_read(*id));
                self.save(io)
            }
            Change::Assign(name) => {
                let name = name.map(|name| self.colleague(&name)).transpose()?;
                self.edit(&there, io, |one| one.assignee = name.clone())
            }
            Change::Notes(notes) => {
                let alone = self.settings.staff.len() == 1;
                let overwrites = |one: &Thread| {
                    let mut theirs = one.notes_not_by(&me).into_iter();
                    theirs.any(|(line, author)| {
                        !has_words(&notes, &line) && (author.is_some() || !alone)
                    })
                };
                if !self.those(&there, overwrites).is_empty() {
                    return Err(Error::ColleaguesNotes);
                }
                self.change(login, &there, Change::ReplaceNotes(notes), io)
            }
            Change::ReplaceNotes(notes) => {
                check_notes(&notes)?;
                self.edit(&there, io, |one| one.write_notes(&me, &notes))
            }
        }
    }

    /// Those of the threads whose sources have not written in them since the listing `as_of`.
    pub fn not_written_in_since(&self, threads: &[ThreadId], as_of: u64) -> Vec<ThreadId> {
        self.those(threads, |one| one.order <= as_of)
    }

    pub(crate) fn undeleted(&self, id: ThreadId) -> Result<&Thread, Error> {
        let thread = self.store.get(id).ok_or(Error::NoThread)?;
        if thread.deleted { Err(Error::Deleted) } else { Ok(thread) }
    }

    /// Those of the threads that exist and pass the test, once each.
    pub(crate) fn those(&self, ids: &[ThreadId], test: impl Fn(&Thread) -> bool) -> Vec<ThreadId> {
        let passed = ids.iter().filter(|id| self.store.get(**id).is_some_and(&test));
        passed.copied().collect::<std::collections::BTreeSet<_>>().into_iter().collect()
    }

    pub(crate) fn edit(
        &mut self,
        threads: &[ThreadId],
        io: &mut Io,
        mut edit: impl FnMut(&mut Thread),
    ) -> Result<(), Error> {
        self.rewrite(threads, io, |thread| {
            edit(thread);
            true
        })
    }

    /// Edits each thread, and removes it if `keep` returns false.
    pub(crate) fn rewrite(
        &mut self,
        threads: &[ThreadId],
        io: &mut Io,
        keep: impl FnMut(&mut Thread) -> bool,
    ) -> Result<(), Error> {
        if self.unsaved.keyholes {
            self.write_settings(io).map_err(Error::Unsaved)?;
        }
        self.swept = None;
        self.store.rewrite(threads, &self.vault, io, keep)
    }
}

pub(crate) fn check_notes(notes: &str) -> Result<(), Error> {
    if notes.len() > MAX_NOTES { Err(Error::LongNotes(MAX_NOTES)) } else { Ok(()) }
}
