//! A desk in a folder, locked or running. While it is locked, no key is in memory and tips wait at
//! the mailbox.

use std::io::ErrorKind;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant, UNIX_EPOCH};

use lanternwire_machine::{Disk as _, Io, Now, Rng, Wall};
use lanternwire_node::{Handle, Node, Options, Running, files};
use lanternwire_protocol::{GenesisFile, Network, Roster};
use lanternwire_store::{Access, FileDisk, Folder};
use lanternwire_web::Origin;
use rand::SeedableRng;

use crate::desk::Settings;
use crate::staff::{self, Keyholes};
use crate::vault::Vault;
use crate::{Code, Desk, Error, Login, Member, Setup};

const DATA: &str = FileDisk::DATA;

/// A newer export of the genesis, which a desk's folder needs if every witness that it knows has moved.
pub const GENESIS: &str = "genesis.bin";

/// How long locking waits for the last replies, receipts and erasures to reach the mailbox.
const PARTING: Duration = Duration::from_secs(20);

pub struct Service {
    /// Held open, so that each unlock finds the same desk.
    home: Folder,
    /// Whether it will stay open, and so flies the canary.
    serving: bool,
    running: Mutex<Option<Running<Desk>>>,
    /// Passphrases are tried one at a time, which bounds both guessing and memory. It counts those
    /// who have signed in.
    signing_in: Mutex<u64>,
    left_a_reply: AtomicBool,
    /// Where colleagues reach the pages through a proxy, if they do.
    pub(crate) https: Option<Origin>,
}

/// Makes a desk in `home`, with `name` as its administrator.
pub fn create(home: &Path, setup: Setup, name: &str, passphrase: &str) -> Result<(), Error> {
    let founder = Member::new(name, passphrase, true)?;
    let (now, rng) = (Now::default(), &mut Rng::from_os_rng());
    furnish(home, |disk| {
        Desk::create(setup, founder, &mut Io { now, disk, rng, actions: &mut Vec::new() })
    })
}

/// Has `write` put a desk in a folder that has none, and takes its files out again if that fails.
/// It deletes nothing else, since what is there may be all that is left of a desk.
pub(crate) fn furnish(
    home: &Path,
    write: impl FnOnce(&mut FileDisk) -> Result<(), Error>,
) -> Result<(), Error> {
    let folder = files::claim_folder(home).map_err(std::io::Error::other)?;
    let check_empty = || match files_in(&folder)?.iter().any(|name| is_a_desks(name)) {
        true => Err(Error::Exists(home.to_owned())),
        false => Ok(()),
    };
    check_empty()?;
    let mut disk = FileDisk::in_home(&folder)?;
    // Only now is any other program shut out.
    check_empty()?;
    write(&mut disk).inspect_err(|_| {
        let names = disk.list().unwrap_or_default().into_iter();
        for name in names.filter(|name| is_a_desks(name) || name == crate::backup::RESTORED) {
            disk.remove(&name).ok();
        }
    })
}

fn files_in(home: &Folder) -> Result<Vec<String>, Error> {
    match home.within(DATA) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        data => Ok(data?.list()?),
    }
}

fn is_a_desks(name: &str) -> bool {
    crate::backup::belongs(name.trim_end_matches(crate::twin::SUFFIX))
}

impl Service {
    pub fn new(path: &Path, serving: bool) -> Result<Self, Error> {
        let missing = || Error::NoDesk(path.to_owned());
        let home = match Folder::open(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Err(missing()),
            home => home?,
        };
        let files = files_in(&home)?;
        if !files.contains(&staff::FILE.into()) && !files.contains(&staff::KEYHOLES.twin()) {
            let is_damaged = files.iter().any(|name| is_a_desks(name));
            return Err(if is_damaged { Error::Damaged(staff::FILE.into()) } else { missing() });
        }
        Ok(Self {
            home,
            serving,
            running: Mutex::default(),
            signing_in: Mutex::default(),
            left_a_reply: false.into(),
            https: None,
        })
    }

    pub fn with_https(self, https: Option<Origin>) -> Self {
        Self { https, ..self }
    }

    pub fn home(&self) -> &Folder {
        &self.home
    }

    /// Checks a passphrase, and unlocks the desk if it was locked, so that it fetches tips. The login
    /// is of no use to a member who has a second factor.
    pub fn sign_in(&self, name: &str, passphrase: &str) -> Result<Login, Error> {
        self.enter(name, passphrase, None).map(|(login, _)| login)
    }

    /// Checks a second factor too. A desk that was locked stays so if that fails.
    pub fn sign_in_with(&self, name: &str, passphrase: &str, code: Code) -> Result<Login, Error> {
        self.enter(name, passphrase, Some(code)).map(|(login, _)| login)
    }

    /// Signs in for the length of `work`. A desk that was locked is then locked again, unless
    /// someone else has signed in meanwhile. `work` also gets the `as_of` of the threads as anyone
    /// can last have seen them.
    pub fn briefly<R>(
        &self,
        name: &str,
        passphrase: &str,
        code: Code,
        work: impl FnOnce(Login, u64) -> Result<R, Error>,
    ) -> Result<R, Error> {
        let (login, unlocked_by) = self.enter(name, passphrase, Some(code))?;
        let seen = move |desk: &Desk| {
            if unlocked_by.is_some() { desk.order_at_unlock } else { desk.order }
        };
        let result = self.with(move |desk, _| Ok(seen(desk))).and_then(|as_of| work(login, as_of));
        let count = hold(&self.signing_in);
        if unlocked_by == Some(*count) {
            self.lock();
        }
        result
    }

    /// Checks a passphrase at a desk that is unlocked.
    pub(crate) fn check(&self, name: &str, passphrase: &str) -> Result<Login, Error> {
        let _alone = hold(&self.signing_in);
        self.open_keyhole(name, passphrase)
    }

    /// Also returns this sign-in's number, if it was what unlocked the desk.
    fn enter(
        &self,
        name: &str,
        passphrase: &str,
        code: Option<Code>,
    ) -> Result<(Login, Option<u64>), Error> {
        let mut count = hold(&self.signing_in);
        let (login, unlocked) = match self.open_keyhole(name, passphrase) {
            Err(Error::Locked) => (self.unlock(name, passphrase, code.as_ref())?, true),
            login => (login?, false),
        };
        let checked = self.with(move |desk, io| {
            desk.listed(&login).map_err(|_| Error::Login)?;
            let login = Login { resets: desk.settings.team().resets(login.name()), ..login };
            code.iter().try_fold(login, |login, code| desk.check_code(login, code, io))
        });
        if checked.is_err() && unlocked {
            self.lock();
        }
        let login = checked?;
        *count += 1;
        Ok((login, unlocked.then_some(*count)))
    }

    fn open_keyhole(&self, name: &str, passphrase: &str) -> Result<Login, Error> {
        let keyholes = self.with(|_, io| Keyholes::load(io.disk))?.ok_or(Error::Login)?;
        Ok(keyholes.open(name, passphrase)?.0)
    }

    fn unlock(&self, name: &str, passphrase: &str, code: Option<&Code>) -> Result<Login, Error> {
        self.lock();
        let mut disk = FileDisk::in_home(&self.home)?;
        let (login, keys) =
            Keyholes::load(&mut disk)?.ok_or(Error::Login)?.open(name, passphrase)?;
        let (vault, serving) = (Vault(keys), self.serving);
        let settings = Settings::load(&vault, &mut disk)?;
        if let Some(Code::Remote(code)) = code {
            let wall = Wall(UNIX_EPOCH.elapsed().unwrap_or_default());
            let (now, rng) = (Now { wall, ..Now::default() }, &mut Rng::from_os_rng());
            let io = &mut Io { now, disk: &mut disk, rng, actions: &mut Vec::new() };
            settings.screen(&vault, login.name(), code, io)?;
        }
        let network = settings.network()?;
        let exported = self.exported_directory(&network)?;
        let options =
            Options { identity: Some(settings.keys.identity().clone()), ..Options::new(&network) };
        let open = move |io: &mut Io| {
            let mut desk = Desk::open(vault, settings, io)?;
            exported.iter().try_for_each(|directory| desk.follow(directory, io))?;
            if serving {
                desk.start_canary(io)?;
            }
            Ok::<_, Error>(desk)
        };
        // The canary's phone writes its complaints at every slot.
        let disk = disk.with_blanks(|name| name.starts_with("complaints"));
        *self.running() = Some(Node::spawn(options, disk, open)?);
        self.left_a_reply.store(false, Ordering::Relaxed);
        Ok(login)
    }

    /// The directory in the folder's [`GENESIS`], if it has one.
    fn exported_directory(&self, own: &Network) -> Result<Option<Roster>, Error> {
        if self.home.size(GENESIS)?.is_none() {
            return Ok(None);
        }
        let path = self.home.path().join(GENESIS);
        let bytes = files::read_all(&path, self.home.file(GENESIS, Access::Read));
        let file = files::decode_value::<GenesisFile>(&bytes.map_err(std::io::Error::other)?).ok();
        let network = file.and_then(|file| file.verify().ok()).filter(|it| it.id() == own.id());
        network.map(|it| Some(it.known())).ok_or(Error::BadGenesis(path))
    }

    /// Nobody is served from the moment of the call. What it fails to post goes at the next unlock.
    pub fn lock(&self) {
        let mut held = self.running();
        let Some(running) = held.take() else { return };
        let (handle, began) = (running.handle(), Instant::now());
        let is_posting = || handle.with(|desk, _| desk.is_posting()).unwrap_or(false);
        if is_posting() && handle.with(|desk, io| desk.ask(io)).is_ok() {
            while is_posting() && began.elapsed() < PARTING {
                std::thread::sleep(Duration::from_millis(20));
            }
        }
        let is_queued = handle.with(|desk, _| !desk.queued.is_empty()).unwrap_or(false);
        self.left_a_reply.store(is_queued, Ordering::Relaxed);
    }

    /// Closes the desk's files, which hides when they last changed, and ends the process. It doesn't
    /// wait for the mailbox.
    pub fn exit(&self) -> ! {
        let mut held = self.running();
        drop(held.take());
        std::process::exit(0)
    }

    /// Whether it is locked, and a reply was still queued at the lock.
    pub(crate) fn has_left_a_reply(&self) -> bool {
        self.left_a_reply.load(Ordering::Relaxed)
    }

    /// Runs `work` on the desk's own thread, and waits for it.
    pub fn with<R: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Desk, &mut Io) -> Result<R, Error> + Send + 'static,
    ) -> Result<R, Error> {
        let handle = self.handle()?;
        let other_releases = handle.traffic().map_err(|_| Error::Locked)?.other_releases;
        let informed = move |desk: &mut Desk, io: &mut Io| {
            desk.other_releases = other_releases;
            work(desk, io)
        };
        handle.with(informed).map_err(|_| Error::Locked)?
    }

    /// Waits until the desk and its mailbox agree, as of now. It gives up, and returns false, once `patience`
    /// has passed without progress, and at once if the mailbox serves a new root key. `progress` hears how many bytes of mail are still to come.
    pub fn settle(&self, patience: Duration, mut progress: impl FnMut(u64)) -> Result<bool, Error> {
        let (mut since, mut last) = (Instant::now(), (0, 0, Some(0)));
        self.with(|desk, io| {
            desk.ask(io);
            Ok(())
        })?;
        loop {
            let (idle, is_succeeded, waiting) = self.with(move |desk, _| {
                Ok((desk.is_idle(), desk.is_succeeded(), desk.progress(last)))
            })?;
            if idle || is_succeeded || since.elapsed() > patience {
                return Ok(idle);
            }
            if std::mem::replace(&mut last, waiting) != waiting {
                since = Instant::now();
                progress(waiting.0);
            }
            std::thread::sleep(Duration::from_millis(20));
        }
    }

    /// It stops working when the desk is locked.
    pub fn handle(&self) -> Result<Handle<Desk>, Error> {
        Ok(self.running().as_ref().ok_or(Error::Locked)?.handle())
    }

    fn running(&self) -> MutexGuard<'_, Option<Running<Desk>>> {
        hold(&self.running)
    }
}

pub(crate) fn hold<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
