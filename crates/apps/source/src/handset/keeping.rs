//! When the vault's contents reach the disk, and who waits for that.
//!
//! The vault changes only while the app is on screen. Meanwhile every phone writes two pages of
//! [`Recent`](crate::recent::Recent) and a few of the outbox on each beat. On leaving, it writes
//! the vault and the outbox whole. Nothing is written because something was typed or received.
//! A tip leaves only once its keys are on disk, and a read once its date is. The vault forgets a tip
//! only once the outbox on disk has.

use std::sync::mpsc;

use borsh::BorshSerialize;
use lanternwire_machine::{Duration, Io, Steady};

use super::{Handset, ME};
use crate::contents::Contents;
use crate::diary::Diary;
use crate::vault::{Key, Plain, SPARE, Vault};
use crate::{SourceError, patch};

/// So many beats take a slot's time, but each takes between these two.
const BEATS_A_SLOT: u32 = 16;
const BEAT: (Duration, Duration) = (Duration::from_millis(100), Duration::from_secs(3));

/// The last before a slot is a round's time, divided by this, ahead of it.
const LAST_BEAT: u32 = 16;

/// Is told once what it waits for is on disk, or why it can't be.
pub type Waiter = mpsc::Sender<Option<String>>;

impl Handset {
    /// Notes that the app is on screen, for this long or until it is saved.
    pub(crate) fn show(&mut self, at_most: Duration, io: &mut Io) {
        self.shown_until = Steady(io.now.steady.0.saturating_add(at_most));
    }

    /// An open vault counts as that, and so does a write that is unfinished or has failed.
    fn is_on_screen(&self, now: Steady) -> bool {
        let has_failed = self.problem.is_some() && !self.damaged;
        self.unlocked.is_some() || now < self.shown_until || !self.is_written() || has_failed
    }

    fn is_written(&self) -> bool {
        self.recent.is_written() && self.phones.is_outbox_saved()
    }

    /// The app has left the screen.
    pub(crate) fn save(&mut self, io: &mut Io) -> Result<(), SourceError> {
        (self.shown_until, self.was_on_screen) = (Steady::default(), false);
        let saved = self.write_whole(true, io);
        // The disk may have had no room for it at the start.
        Diary::lay_out(io.disk, io.rng).and_then(|()| self.diary.flush(io.disk)).ok();
        saved
    }

    /// The program is ending. A short run in the background has nothing more to write.
    pub(crate) fn stop(&mut self, io: &mut Io) -> Result<(), SourceError> {
        self.heed_wipe(io);
        match self.was_on_screen || self.is_on_screen(io.now.steady) {
            true => self.save(io),
            false if self.phones.is_new_run() => Ok(()),
            false => {
                // A failure costs only a piece that is sent again, and a read.
                self.phones.note_progress(io).ok();
                self.diary.flush(io.disk).ok();
                Ok(())
            }
        }
    }

    /// A process that was frozen through a wipe may wake before the write, or in the middle of it.
    fn write_whole(&mut self, with_outbox: bool, io: &mut Io) -> Result<(), SourceError> {
        self.heed_wipe(io);
        let saved = self.write_vault(with_outbox, io);
        self.heed_wipe(io);
        saved
    }

    pub(super) fn write_vault(
        &mut self,
        with_outbox: bool,
        io: &mut Io,
    ) -> Result<(), SourceError> {
        let sealed = self.seal(io);
        let mut saved = match self.phones.save_withdrawals(io) {
            _ if self.damaged => Err(SourceError::Damaged),
            Err(why) if self.phones.is_withdrawing() => Err(SourceError::system(why)),
            _ => self.vault.write(io.disk, io.rng).map_err(SourceError::system).and(sealed),
        };
        if saved.is_ok() {
            self.end_replacing();
            self.recent.follow(self.vault.nonce);
            self.take_change();
            self.phones.release_reads();
        }
        // If the disk has failed, a tip that was taken before that goes all the same.
        self.phones.release();
        if with_outbox {
            saved = saved.and(self.phones.save_outbox(io).map_err(SourceError::system));
        }
        self.problem = saved.as_ref().err().map(ToString::to_string);
        self.covered.append(&mut self.asking);
        self.tell_waiters();
        saved
    }

    /// Makes the files that every phone has, at its first start or after a wipe.
    pub(super) fn lay_out(&mut self, io: &mut Io) {
        // A phone that was upgraded on a full disk must get by without its spare.
        let mut needed = crate::wipe::OWN.into_iter().filter(|file| *file != SPARE);
        if needed.any(|file| matches!(io.disk.size(file), Ok(None))) {
            self.write_vault(true, io).ok();
            self.recent.lay_out(io.disk).ok();
            Diary::lay_out(io.disk, io.rng).ok();
        }
        self.recent.lay_out(io.disk).ok();
    }

    pub(super) fn seal(&mut self, io: &mut Io) -> Result<(), SourceError> {
        let (Some(plain), Some(open)) = (self.plain(), &self.unlocked) else { return Ok(()) };
        self.vault = Vault::seal(&open.key, &plain, io.rng).ok_or(SourceError::Full)?;
        Ok(())
    }

    /// What the vault holds now, if it is open.
    fn plain(&self) -> Option<Plain> {
        borsh::to_vec(&self.contents()?).ok().map(Plain::new)
    }

    pub(super) fn contents(&self) -> Option<impl BorshSerialize> {
        let (mail, papers) = (self.phones.mail_of(ME), &self.unlocked.as_ref()?.papers);
        Some(Contents { network: self.network.id(), mail, papers }.encoding())
    }

    /// What it held when it was locked or the program stopped, if this is its key.
    pub(super) fn recover(&mut self, key: &Key) -> Option<Plain> {
        let sealed = self.vault.open(key);
        if self.vault.nonce != self.recent.follows() {
            return sealed;
        }
        // A passphrase that was new at a crash opens only the changes.
        let apply = |old: Option<Plain>, change: Vec<u8>| {
            patch::apply(&old.unwrap_or_default(), &change).map(Plain::new)
        };
        self.recent.resume(key).into_iter().fold(sealed, apply)
    }

    /// The contents as they were when this was last called, if they have changed since.
    fn take_change(&mut self) -> Option<Plain> {
        let (now, open) = (self.plain()?, self.unlocked.as_mut()?);
        (now != open.noted).then(|| std::mem::replace(&mut open.noted, now))
    }

    fn is_noted(&self) -> bool {
        self.plain().as_ref() == self.unlocked.as_ref().map(|open| &open.noted)
    }

    /// Puts what has changed in line for the next beats.
    pub(super) fn note_change(&mut self, io: &mut Io) {
        self.file_drafts();
        if let (Some(old), Some(open)) = (self.take_change(), &self.unlocked) {
            self.recent.add(&patch::between(&old, &open.noted), &open.key, io.rng);
        }
        self.covered.append(&mut self.asking);
    }

    /// Answers once all that the vault and the outbox hold now is on disk.
    pub(crate) fn when_kept(&mut self) -> mpsc::Receiver<Option<String>> {
        let (waiter, answer) = mpsc::channel();
        if self.is_noted() { &mut self.covered } else { &mut self.asking }.push(waiter);
        self.tell_waiters();
        answer
    }

    fn tell_waiters(&mut self) {
        if self.problem.is_some() {
            self.covered.append(&mut self.asking);
        } else if !self.is_written() {
            return;
        }
        self.covered.drain(..).for_each(|waiter| drop(waiter.send(self.problem.clone())));
    }

    /// Tries a failed write again, once in each slot.
    pub(super) fn retry(&mut self, io: &mut Io) {
        if self.problem.is_some() && !self.damaged {
            self.write_whole(true, io).ok();
        }
    }

    /// Makes the writes that are due, and says how long it is until the next.
    pub(super) fn keep_beat(&mut self, io: &mut Io) -> Duration {
        if !self.is_on_screen(io.now.steady) {
            if self.was_on_screen {
                self.save(io).ok();
            }
            return Duration::MAX;
        }
        self.was_on_screen = true;
        if io.now.steady >= self.beat_at {
            let slot = self.roster().params.rounds(self.roster().params.slot_rounds);
            self.beat_at = io.now.steady + (slot / BEATS_A_SLOT).clamp(BEAT.0, BEAT.1);
            if self.recent.is_spent() {
                self.write_whole(self.problem.is_some(), io).ok();
            }
            if self.recent.is_written() {
                self.note_change(io);
            }
            let written = self.recent.beat(!self.phones.is_withdrawing(), io.disk);
            let is_kept = self.recent.is_written() && self.is_noted();
            if is_kept || written.is_err() {
                self.phones.release();
            }
            if is_kept && written.is_ok() {
                self.phones.release_reads();
            }
            if let Err(why) = written.and(self.phones.beat(io)) {
                self.problem.get_or_insert(why.to_string());
            }
            self.tell_waiters();
        }
        // One comes just before each of an active phone's slots, so that no tip or read misses that.
        let lead = self.roster().params.round() / LAST_BEAT;
        let slot = self.phones.next_slot().filter(|_| self.phones.is_active());
        let last =
            slot.map(|at| Steady(at.0.saturating_sub(lead))).filter(|at| *at > io.now.steady);
        self.beat_at = last.map_or(self.beat_at, |last| last.min(self.beat_at));
        self.beat_at - io.now.steady
    }
}
