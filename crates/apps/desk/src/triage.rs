//! What staff do to threads: read, reply and sort. A change is saved, or it is not made.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_machine::Io;
use lanternwire_message::{BadText, MessageId, ThreadId, check_text};
use lanternwire_protocol::fold;

use crate::crossing::Sight;
use crate::owed::Word;
use crate::thread::{Author, Grace, Message, State, Thread, has_words};
use crate::{Act, Desk, Details, Error, Login, Member, ThreadView};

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
    Details(Details),
}

impl Desk {
    pub fn thread(&self, login: &Login, id: ThreadId) -> Result<ThreadView, Error> {
        let thread = self.access(login)?.get(id)?;
        Ok(thread.view(self.erased_on(thread, self.today), &self.settings.staff))
    }

    /// A tip's text, and the part of its thread that it is in.
    pub fn tip(
        &self,
        login: &Login,
        thread: ThreadId,
        id: MessageId,
    ) -> Result<(ThreadId, &str), Error> {
        let found = self.access(login)?.of_source(thread).find_map(|part| {
            Some((part.id, part.messages.iter().rfind(|one| one.id == id)?.text.as_str()))
        });
        found.ok_or(Error::NoThread)
    }

    /// The thread as it stood, which is then marked as read.
    pub fn read(&mut self, login: &Login, id: ThreadId, io: &mut Io) -> Result<ThreadView, Error> {
        let view = self.thread(login, id)?;
        self.mark_read(login, id, |_| true);
        self.tell_mailbox();
        self.note_shown(login, &[id], io);
        Ok(view)
    }

    /// Notes that a member has been shown all that is in these threads, without telling the sources.
    pub fn note_shown(&mut self, login: &Login, threads: &[ThreadId], io: &mut Io) {
        threads.iter().for_each(|id| self.note_sight(login, *id, |_| true));
        // A full disk is no reason to keep a tip from its reader. The next poll tries again.
        self.save(io).ok();
    }

    pub(crate) fn note_sight(
        &mut self,
        login: &Login,
        id: ThreadId,
        is_shown: impl Fn(&Message) -> bool,
    ) {
        let thread = self.access(login).and_then(|mine| mine.get(id));
        if thread.is_ok_and(|thread| thread.is_news_to(login.name())) {
            self.thread_mut(login, id).expect("it was just found").show(login.name(), is_shown);
        }
    }

    /// The colleagues' replies for which [`Desk::reply`] has refused this text, and the unseen tips
    /// above them. The text is kept as a draft, and can be sent after [`Desk::note_showing`].
    pub fn hold_reply(
        &mut self,
        login: &Login,
        id: ThreadId,
        text: &str,
        io: &mut Io,
    ) -> Result<ThreadView, Error> {
        let (mut view, me) = (self.thread(login, id)?, login.name());
        view.messages.clear();
        let mine = self.access(login)?;
        for part in mine.parts(mine.undeleted(id)?.key.id()) {
            let (unseen, all) = (part.unseen_above_a_reply(me), part.view(None, &[]).messages);
            view.messages.extend(unseen.into_iter().map(|at| all[at].clone()));
        }
        self.edit(login, &[id], io, |thread| thread.keep_reply(me, text)).map(|()| view)
    }

    pub(crate) fn mark_read(
        &mut self,
        login: &Login,
        id: ThreadId,
        is_shown: impl Fn(&Message) -> bool,
    ) {
        let thread = self.access(login).and_then(|mine| mine.undeleted(id));
        if thread.is_ok_and(|thread| thread.unread() > 0)
            && let Ok(Thread { key, messages, .. }) = self.thread_mut(login, id)
        {
            let mut read = Vec::new();
            for tip in messages.iter_mut().filter(|one| one.is_unread() && is_shown(one)) {
                tip.state = State::Read;
                read.push((key.clone(), tip.id));
            }
            self.untold.extend(read.iter().map(|(key, tip)| Word::Read(key.clone(), *tip)));
            self.owed.read.append(&mut read);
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
        let sight = self.access(login)?.undeleted(thread)?.sight_of(me);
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
        self.commit(io, |desk| {
            for &(id, thread, text) in replies {
                check_text(text)?;
                let open = desk.access(login)?.undeleted(thread)?;
                if fold(text).chars().all(|c| c.is_control() || c == ' ') {
                    return Err(BadText::Empty.into());
                } else if open.has(id) {
                    continue;
                }
                sight.map_or(Ok(()), |sight| desk.check_not_answered(login, open, sight))?;
                let (from, state, text) = (from.clone(), State::Queued, text.to_owned().into());
                let (source, seen) = (open.key.id(), sight.unwrap_or(open.sight()).tip);
                let (turn, answered) =
                    (desk.next_turn(source, thread), desk.inbox.answered_before(source, id));
                let is_answered =
                    |tip| answered.contains(&tip) || desk.inbox.was_answered(source, tip);
                #[expect(clippy::disallowed_methods, reason = "it has just passed the gate")]
                let open = desk.store.get_mut(thread).expect("it was just found");
                open.add_reply(Message { id, day, from, state, text }, seen, is_answered);
                open.turns.extend(turn.map(|turn| (id, turn)));
                open.junk = false;
                also(open);
                // A follow-up may have come while the reply was being written.
                if desk.has_written_once(source) {
                    desk.mark_read(login, thread, |_| true);
                }
                // After the receipt, so that one letter has both.
                desk.untold.push(Word::Reply(source, id));
                if desk.settings.keys.is_on_trial() {
                    desk.settings_mut().keys.set_on_trial(false);
                }
            }
            Ok(())
        })
    }

    /// `sight` is of the open thread. The other parts of a long one go by what the member was last shown.
    fn check_not_answered(&self, login: &Login, open: &Thread, sight: Sight) -> Result<(), Error> {
        let (mine, me) = (self.access(login)?, login.name());
        let mut others = mine.parts(open.key.id()).filter(|part| part.id != open.id);
        let elsewhere = |part: &Thread| {
            Some(format!("{}, under {},", part.unseen_answerer(me, part.sight_of(me))?, part.name))
        };
        let colleague = open.unseen_answerer(me, sight).map(str::to_owned);
        colleague
            .or_else(|| others.find_map(elsewhere))
            .map_or(Ok(()), |who| Err(Error::Answered(who)))
    }

    /// Passes over threads that a colleague has deleted meanwhile, unless that is all of them.
    /// Returns how many those are.
    pub fn change(
        &mut self,
        login: &Login,
        threads: &[ThreadId],
        change: Change,
        io: &mut Io,
    ) -> Result<usize, Error> {
        let (mine, me) = (self.access(login)?, login.name());
        let there = mine.those(threads, |one| !one.deleted);
        if there.is_empty() {
            mine.undeleted(*threads.first().ok_or(Error::NoneChosen)?)?;
        }
        let changed = match change {
            Change::Star(on) => self.edit(login, &there, io, |one| one.starred = on),
            Change::Mute(on) => self.edit(login, &there, io, |one| one.muted = on),
            Change::Junk(on) => self.edit(login, &there, io, |one| one.junk = on),
            Change::Hold(on) => {
                let parts = mine.named(&there).flat_map(|one| mine.parts(one.key.id()));
                let parts = Vec::from_iter(parts.map(|one| one.id));
                let lifted = mine.those(&parts, |one| one.held && !on);
                self.commit(io, |desk| {
                    if !lifted.is_empty() {
                        desk.record(login, Act::LiftedHold, &lifted)?;
                    }
                    desk.edit_each(login, &parts, |one| {
                        (one.held, one.grace) = (on, Grace::Granted)
                    })
                })
            }
            Change::Unread(true) => self.edit(login, &there, io, |thread| {
                let last = thread.messages.iter_mut().rfind(|one| one.is_tip());
                last.into_iter().for_each(|tip| tip.state = State::Unread);
            }),
            Change::Unread(false) => self.commit(io, |desk| {
                there.iter().for_each(|id| desk.mark_read(login, *id, |_| true));
                Ok(())
            }),
            Change::Assign(name) => {
                let member = name.map(|name| self.member_called(&name)).transpose()?;
                let is_left_out =
                    |it: &&Member| mine.named(&there).any(|one| !one.audience.admits(it));
                if let Some(member) = member.filter(is_left_out) {
                    return Err(Error::NotInAudience(member.name.clone()));
                }
                let name = member.map(|member| member.name.clone());
                self.edit(login, &there, io, |one| one.assignee = name.clone())
            }
            Change::Notes(notes) => {
                let alone = self.settings.staff.len() == 1;
                let overwrites = |one: &Thread| {
                    let mut theirs = one.notes_not_by(me).into_iter();
                    theirs.any(|(line, author)| {
                        !has_words(&notes, &line) && (author.is_some() || !alone)
                    })
                };
                if !mine.those(&there, overwrites).is_empty() {
                    return Err(Error::ColleaguesNotes);
                }
                self.change(login, &there, Change::ReplaceNotes(notes), io).map(drop)
            }
            Change::ReplaceNotes(notes) => {
                check_notes(&notes)?;
                self.edit(login, &there, io, |one| one.write_notes(me, &notes))
            }
            Change::Details(details) => {
                self.commit(io, |desk| desk.describe(login, &there, &details))
            }
        };
        changed.map(|()| BTreeSet::from_iter(threads).len() - there.len())
    }

    /// Those of the threads whose sources have not written in them since the listing `as_of`.
    pub fn not_written_in_since(
        &self,
        login: &Login,
        threads: &[ThreadId],
        as_of: u64,
    ) -> Result<Vec<ThreadId>, Error> {
        Ok(self.access(login)?.those(threads, |one| one.order <= as_of))
    }

    /// An act that only edits threads.
    pub(crate) fn edit(
        &mut self,
        login: &Login,
        threads: &[ThreadId],
        io: &mut Io,
        edit: impl FnMut(&mut Thread),
    ) -> Result<(), Error> {
        self.commit(io, |desk| desk.edit_each(login, threads, edit))
    }
}

pub(crate) fn check_notes(notes: &str) -> Result<(), Error> {
    if notes.len() > MAX_NOTES { Err(Error::LongNotes(MAX_NOTES)) } else { Ok(()) }
}
