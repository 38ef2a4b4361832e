//! A desk in one file. It holds the folder's files, written afresh from memory and encrypted, so it
//! opens with the passphrases of the day on which it was made. Its settings also hold a recovery
//! key, which the desk doesn't keep: see [`DeskKeys`](crate::DeskKeys).

use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_crypto::{Digest, Secret};
use lanternwire_machine::{Disk, Io};
use lanternwire_protocol::codec;
use lanternwire_store::MemoryDisk;
use rand::Rng as _;

use crate::desk::{OWED, SETTINGS};
use crate::staff::Keyholes;
use crate::team::Log;
use crate::vault::Vault;
use crate::{Act, Day, Desk, Error, Login, Recovery, ThreadId, service, staff};

const LABEL: &str = "lanternwire/1/desk-backup";

/// An empty file, by which a desk knows that it has just been restored.
pub(crate) const RESTORED: &str = "from-backup";

type Files = Vec<(String, Vec<u8>)>;

/// A backup that has left the desk, until its command says whether the file was written.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Begun {
    backup: Digest,
    pub(crate) day: Day,
    /// The mailbox has shown that day to be possible.
    pub(crate) is_dated: bool,
    by: String,
    threads: u64,
}

impl Begun {
    fn name(backup: &Recovery) -> Digest {
        Digest::of(LABEL, &[&codec::bare(backup)])
    }

    pub(crate) fn enter_in(&self, log: &mut Log) {
        log.add((self.day, self.by.clone(), Act::BeganBackup), self.threads, []);
    }
}

impl Desk {
    /// Fails unless the desk has recorded that it must leave its later keys for this backup.
    pub fn backup(&mut self, login: &Login, io: &mut Io) -> Result<Vec<u8>, Error> {
        self.backup_dated(login, Some(self.today), io)
    }

    /// With what then counts as the day of the last backup.
    pub(crate) fn backup_dated(
        &mut self,
        login: &Login,
        day: Option<Day>,
        io: &mut Io,
    ) -> Result<Vec<u8>, Error> {
        let (backup, recovery) = self.seal_backup(login, io)?;
        self.commit(io, |desk| desk.note_backup(login, recovery, day)).map(|()| backup)
    }

    /// Has the desk leave its later keys for a backup that is safely written. If its disk refuses
    /// that, it still tells the mailbox, and learns it from there when it is next unlocked.
    pub fn record_backup(
        &mut self,
        login: &Login,
        backup: Recovery,
        io: &mut Io,
    ) -> Result<(), Error> {
        self.note_keys();
        self.note_backup(login, backup.clone(), Some(self.today))?;
        self.end_backup(&backup);
        self.settings.give_keys_to(&mut self.inbox);
        // The file exists, so a refusal undoes none of that.
        self.change_settings(io, |_| {})
    }

    /// Takes a backup whose file could not be written out of the log.
    pub fn abandon_backup(
        &mut self,
        login: &Login,
        backup: &Recovery,
        io: &mut Io,
    ) -> Result<(), Error> {
        self.check_may(login, Act::BackedUp)?;
        self.end_backup(backup);
        self.change_settings(io, |_| {})
    }

    fn end_backup(&mut self, backup: &Recovery) {
        let name = Begun::name(backup);
        self.settings_mut().later.0.begun.0.retain(|begun| begun.backup != name);
    }

    fn note_backup(
        &mut self,
        login: &Login,
        backup: Recovery,
        day: Option<Day>,
    ) -> Result<(), Error> {
        self.check_may(login, Act::BackedUp)?;
        self.settings_mut().keys.record(backup)?;
        self.settings.backed_up = day;
        self.record(login, Act::BackedUp, &self.logged_threads())
    }

    /// A backup has every thread, but the log is for all to read.
    fn logged_threads(&self) -> Vec<ThreadId> {
        self.common_access().all().map(|one| one.id).collect()
    }

    /// A backup that gets no later key until [`Desk::record_backup`]. The log has it as begun, until
    /// that or [`Desk::abandon_backup`]. It needs no room on the disk.
    pub fn pack(&mut self, login: &Login, io: &mut Io) -> Result<(Vec<u8>, Recovery), Error> {
        let (file, recovery) = self.seal_backup(login, io)?;
        let (by, threads) = (login.name().to_owned(), self.logged_threads().len() as u64);
        let begun =
            Begun { backup: Begun::name(&recovery), day: self.today, is_dated: false, by, threads };
        self.settings_mut().later.0.begun.0.push(begun);
        // A desk on a failing disk must still be rescued. Each poll tries to save the entry again.
        self.change_settings(io, |_| {}).ok();
        Ok((file, recovery))
    }

    fn seal_backup(&mut self, login: &Login, io: &mut Io) -> Result<(Vec<u8>, Recovery), Error> {
        self.check_may(login, Act::BackedUp)?;
        self.store.scrub(io.disk);
        self.mend_keys(io.disk);
        let (mut settings, disk) = (self.settings.clone(), &mut MemoryDisk::new());
        let (keys, recovery) = self.inbox.keys().back_up(io.rng)?;
        (settings.keys, settings.work_bits) = (keys, self.inbox.work_bits());
        // By the time that it is restored, the card may have newer ones.
        settings.later.0.unpublished = Default::default();
        let entry = (self.today, login.name().to_owned(), Act::BackedUp);
        settings.later.0.undated.0.add(entry, self.logged_threads().len() as u64, []);
        let vault = Vault(vec![Secret(io.rng.random())]);
        let io = &mut Io { now: io.now, disk, rng: io.rng, actions: io.actions };
        vault.save(SETTINGS, &settings, io)?;
        vault.save(OWED, &self.owed, io)?;
        self.store.copy(&vault, io)?;
        Keyholes::seal(&settings.staff, &vault.0, io.rng).save(io.disk)?;
        let mut files = Files::new();
        for name in io.disk.list()?.into_iter().filter(|name| belongs(name)) {
            let len = io.disk.size(&name)?.unwrap_or(0);
            files.push((name.clone(), io.disk.read(&name, 0, len as usize)?));
        }
        // The staff file is restored last, so a restore that is cut short leaves no desk.
        files.sort_by_key(|(name, _)| name == staff::FILE);
        let body = codec::encode(&files);
        Ok(([LABEL.as_bytes(), &Digest::of(LABEL, &[&body]).0, &body].concat(), recovery))
    }

    /// Writes a backup's files to an empty disk.
    pub fn unpack(backup: &[u8], disk: &mut dyn Disk) -> Result<(), Error> {
        for (name, bytes) in [(RESTORED.to_owned(), Vec::new())].into_iter().chain(files(backup)?) {
            disk.write(&name, 0, &bytes)?;
            disk.sync(&name)?;
        }
        Ok(())
    }
}

/// Makes a desk in `home` from a backup. Tips that came later return from the mailbox, for 30 days.
pub fn restore(home: &Path, backup: &[u8]) -> Result<(), Error> {
    service::furnish(home, |disk| Desk::unpack(backup, disk))
}

fn files(backup: &[u8]) -> Result<Files, Error> {
    let (sum, body) = backup
        .strip_prefix(LABEL.as_bytes())
        .and_then(<[u8]>::split_first_chunk)
        .ok_or(Error::BadBackup)?;
    let files: Option<Files> =
        (Digest::of(LABEL, &[body]).0 == *sum).then(|| codec::decode(body).ok()).flatten();
    files.filter(|files| files.iter().all(|(name, _)| belongs(name))).ok_or(Error::BadBackup)
}

pub(crate) fn belongs(name: &str) -> bool {
    crate::files::File::called(name).is_some()
}
