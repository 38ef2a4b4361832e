//! A desk in a folder, locked or running. While it is locked, no key is in memory and tips wait at
//! the mailbox.

use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use lanternwire_machine::{Disk, Io, Now, Rng};
use lanternwire_node::{Handle, Node, Options, Running};
use lanternwire_store::FileDisk;
use rand::SeedableRng;

use crate::desk::{SETTINGS, Settings};
use crate::staff::{self, Keyholes};
use crate::vault::Vault;
use crate::{Desk, Error, Login, Member, Setup};

const DATA: &str = FileDisk::DATA;

pub struct Service {
    home: PathBuf,
    /// Whether it will stay open, and so flies the canary.
    serving: bool,
    running: Mutex<Option<Running<Desk>>>,
    /// Passphrases are tried one at a time, which bounds both guessing and memory.
    signing_in: Mutex<()>,
}

/// Makes a desk in `home`, with `name` as its administrator.
pub fn create(home: &Path, setup: Setup, name: &str, passphrase: &str) -> Result<(), Error> {
    let founder = Member::new(name, passphrase, true)?;
    let (disk, rng) = (&mut empty_disk(home)?, &mut Rng::from_os_rng());
    Desk::create(
        setup,
        founder,
        &mut Io { now: Now::default(), disk, rng, actions: &mut Vec::new() },
    )
}

/// Without a staff file, whatever else is there is from a making that was cut short.
pub(crate) fn empty_disk(home: &Path) -> Result<FileDisk, Error> {
    if home.join(DATA).join(staff::FILE).try_exists()? {
        return Err(Error::Exists(home.to_owned()));
    }
    let mut disk = FileDisk::in_home(home)?;
    let ours = |name: &String| name.starts_with(crate::store::PREFIX);
    disk.list()?.iter().filter(|name| ours(name)).try_for_each(|name| disk.remove(name))?;
    Ok(disk)
}

impl Service {
    pub fn new(home: &Path, serving: bool) -> Result<Self, Error> {
        if !home.join(DATA).join(staff::FILE).try_exists()? {
            return Err(Error::NoDesk(home.to_owned()));
        }
        Ok(Self {
            home: home.to_owned(),
            serving,
            running: Mutex::default(),
            signing_in: Mutex::default(),
        })
    }

    /// Checks a passphrase, and unlocks the desk if it was locked.
    pub fn sign_in(&self, name: &str, passphrase: &str) -> Result<Login, Error> {
        let _alone = self.signing_in.lock().unwrap_or_else(PoisonError::into_inner);
        let login = match self.with(|_, io| Keyholes::load(io.disk)) {
            Err(Error::Locked) => self.unlock(name, passphrase)?,
            keyholes => keyholes?.ok_or(Error::Login)?.open(name, passphrase)?.0,
        };
        self.with(move |desk, _| {
            desk.member(&login).map(|_| login.clone()).map_err(|_| Error::Login)
        })
    }

    fn unlock(&self, name: &str, passphrase: &str) -> Result<Login, Error> {
        self.lock();
        let mut disk = FileDisk::in_home(&self.home)?;
        let (login, keys) =
            Keyholes::load(&mut disk)?.ok_or(Error::Login)?.open(name, passphrase)?;
        let (vault, serving) = (Vault(keys), self.serving);
        let settings: Settings = vault.load(SETTINGS, &mut disk)?;
        let options = Options {
            identity: Some(settings.keys.root()),
            ..Options::new(&settings.network()?.params)
        };
        let open = move |io: &mut Io| {
            let mut desk = Desk::open(vault, settings, io)?;
            if serving {
                desk.start_canary(io)?;
            }
            Ok::<_, Error>(desk)
        };
        // The canary's phone writes its complaints at every slot.
        let disk = disk.with_blanks(|name| name.starts_with("complaints"));
        *self.running() = Some(Node::spawn(options, disk, open)?);
        Ok(login)
    }

    pub fn lock(&self) {
        let running = self.running().take();
        drop(running);
    }

    /// Runs `work` on the desk's own thread, and waits for it.
    pub fn with<R: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Desk, &mut Io) -> Result<R, Error> + Send + 'static,
    ) -> Result<R, Error> {
        let handle: Handle<Desk> = self.running().as_ref().ok_or(Error::Locked)?.handle();
        handle.with(work).map_err(|_| Error::Locked)?
    }

    /// Waits until the desk and its mailbox agree. It gives up, and returns false, once `patience`
    /// has passed without progress. `progress` hears how many tips are still to come.
    pub fn settle(
        &self,
        patience: Duration,
        mut progress: impl FnMut(usize),
    ) -> Result<bool, Error> {
        let (mut since, mut last) = (Instant::now(), 0);
        loop {
            let (idle, waiting) =
                self.with(|desk, _| Ok((desk.is_idle(), desk.inbox.summary().tips_waiting)))?;
            if idle || since.elapsed() > patience {
                return Ok(idle);
            }
            if std::mem::replace(&mut last, waiting) != waiting {
                since = Instant::now();
                progress(waiting);
            }
            std::thread::sleep(Duration::from_millis(20));
        }
    }

    fn running(&self) -> MutexGuard<'_, Option<Running<Desk>>> {
        self.running.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
