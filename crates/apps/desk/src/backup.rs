//! A desk in one file. It holds the folder's files, still encrypted, so it opens with the
//! passphrases of the day on which it was made. Its settings also hold a recovery key, which the
//! desk doesn't keep: see [`DeskKeys`](crate::DeskKeys).

use std::path::Path;

use lanternwire_crypto::Digest;
use lanternwire_machine::{Disk, Io};
use lanternwire_protocol::codec;
use lanternwire_store::MemoryDisk;

use crate::desk::{OWED, SETTINGS};
use crate::vault::Vault;
use crate::{Desk, DeskKeys, Error, Login, service, staff, store};

const LABEL: &str = "lanternwire/1/desk-backup";

type Files = Vec<(String, Vec<u8>)>;

impl Desk {
    /// Fails unless the desk has recorded that it must leave its later keys for this backup. Call
    /// [`Desk::note_backup`] once it is safely written.
    pub fn backup(&mut self, login: &Login, io: &mut Io) -> Result<Vec<u8>, Error> {
        self.check_admin(login)?;
        let mut own = self.inbox.keys().clone();
        let keys = own.back_up(io.rng)?;
        self.change_keys(io, |new| new.keys = own)?;
        self.pack(keys, io)
    }

    /// What can be saved of a desk whose disk is full or failing. It is restored as a backup is,
    /// but gets no later reading key.
    pub fn rescue(&mut self, login: &Login, io: &mut Io) -> Result<Vec<u8>, Error> {
        self.check_admin(login)?;
        self.note_keys();
        self.pack(self.inbox.keys().copy(), io)
    }

    fn pack(&mut self, keys: DeskKeys, io: &mut Io) -> Result<Vec<u8>, Error> {
        self.save(io).ok();
        let (mut settings, mut own) = (self.settings.clone(), MemoryDisk::new());
        settings.keys = keys;
        // The oldest key is in the staff file, even while a change of keys waits for room.
        let vault = Vault(self.vault.0.last().cloned().into_iter().collect());
        vault.save(
            SETTINGS,
            &settings,
            &mut Io { now: io.now, disk: &mut own, rng: io.rng, actions: io.actions },
        )?;
        let mut files = Files::new();
        for name in io.disk.list()?.into_iter().filter(|name| belongs(name)) {
            let disk: &mut dyn Disk = if name == SETTINGS { &mut own } else { io.disk };
            let len = disk.size(&name)?.unwrap_or(0);
            files.push((name.clone(), disk.read(&name, 0, len as usize)?));
        }
        // The staff file is restored last, so a restore that is cut short leaves no desk.
        files.sort_by_key(|(name, _)| name == staff::FILE);
        let body = codec::encode(&files);
        Ok([LABEL.as_bytes(), &Digest::of(LABEL, &[&body]).0, &body].concat())
    }

    pub fn note_backup(&mut self, login: &Login, io: &mut Io) -> Result<(), Error> {
        self.check_admin(login)?;
        (self.settings.backed_up, self.unsaved.settings) = (Some(self.today), true);
        self.save(io).ok();
        Ok(())
    }

    /// Writes a backup's files to an empty disk.
    pub fn unpack(backup: &[u8], disk: &mut dyn Disk) -> Result<(), Error> {
        for (name, bytes) in files(backup)? {
            disk.write(&name, 0, &bytes)?;
            disk.sync(&name)?;
        }
        Ok(())
    }
}

/// Makes a desk in `home` from a backup. Tips that came later return from the mailbox, for 30 days.
pub fn restore(home: &Path, backup: &[u8]) -> Result<(), Error> {
    Desk::unpack(backup, &mut service::empty_disk(home)?)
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
    [staff::FILE, SETTINGS, OWED].contains(&name)
        || name.strip_prefix(store::PREFIX).is_some_and(|page| page.parse::<u32>().is_ok())
}
