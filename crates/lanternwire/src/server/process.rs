//! Finding a server's running process from its home.
//!
//! The process holds a lock on `run.json` for as long as it lives, so a file left by a crash is
//! never believed, and its process id is never signalled. While it can't write that file, it holds
//! a lock on the home itself.

use std::fs::{File, TryLockError};
use std::io::ErrorKind;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use lanternwire_node::{Listening, Traffic};
use lanternwire_store::{Access, Folder};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

const FILE: &str = "run.json";
const RETRY: Duration = Duration::from_secs(1);
const MUTE: &str = "the server is running, but its disk is too full or too faulty for it to write \
                    this file; mend that, and ask again";

#[derive(serde::Serialize, serde::Deserialize)]
pub struct Process {
    pub pid: u32,
    /// Where that id has its meaning. Earlier releases didn't say.
    namespace: Option<PathBuf>,
    /// `None` before release 4.
    pub release: Option<u8>,
    #[serde(flatten)]
    pub listening: Listening,
}

/// A thread holds the file's lock for as long as this lives.
pub struct Announced {
    _until_dropped: mpsc::Sender<()>,
}

impl Process {
    /// Says that this process runs the server, until the result is dropped.
    pub fn announce(home: Folder, listening: Listening) -> Announced {
        Self::announce_by(home, listening, |file, text| file.write_all_at(text, 0))
    }

    /// A full disk must not keep a server from starting, so it goes on trying beside the server.
    fn announce_by(
        home: Folder,
        listening: Listening,
        mut write: impl FnMut(&File, &[u8]) -> std::io::Result<()> + Send + 'static,
    ) -> Announced {
        let (pid, release) = (std::process::id(), Some(lanternwire_machine::RELEASE));
        let own = Self { pid, namespace: own_namespace(), release, listening };
        let (folder, mut held) = (home.file(Folder::ITSELF, Access::Read), None);
        let mut attempt = move || {
            let file: &File = match &held {
                Some(file) => file,
                None => held.insert(home.file(FILE, Access::Create)?),
            };
            // The old text is written over, since a full disk may not give its block back.
            let text = serde_json::to_vec(&own)?;
            let written = write(file, &text);
            file.set_len(if written.is_ok() { text.len() as u64 } else { 0 })?;
            file.lock()?;
            [FILE, Folder::ITSELF].into_iter().for_each(|name| home.blur(name));
            written
        };
        let mut outcome = attempt();
        let folder = folder.ok().filter(|folder| outcome.is_err() && folder.lock().is_ok());
        if let Err(error) = &outcome {
            tracing::warn!("`status` and `drain` can't reach me until I can write {FILE}: {error}");
        }
        let (announced, dropped) = mpsc::channel();
        std::thread::spawn(move || {
            while outcome.is_err() && dropped.recv_timeout(RETRY) == Err(RecvTimeoutError::Timeout)
            {
                outcome = attempt();
            }
            drop(folder);
            dropped.recv().ok();
        });
        Announced { _until_dropped: announced }
    }

    /// Whether a server has ever had all of its ports in this home.
    pub fn has_started(home: &Path) -> bool {
        home.join(FILE).exists()
    }

    pub fn find(home: &Path) -> Result<Option<Self>> {
        let path = home.join(FILE);
        let is_mute = File::open(home)
            .is_ok_and(|folder| matches!(folder.try_lock_shared(), Err(TryLockError::WouldBlock)));
        let find = || match File::open(&path) {
            _ if is_mute => bail!(MUTE),
            Err(error) if error.kind() == ErrorKind::NotFound => anyhow::Ok(None),
            file => match file.as_ref().map(File::try_lock_shared) {
                Ok(Ok(())) => Ok(None),
                Ok(Err(TryLockError::Error(error))) => Err(error.into()),
                _ => {
                    let text = std::io::read_to_string(file?)?;
                    ensure!(!text.is_empty(), MUTE);
                    Ok(Some(serde_json::from_str(&text)?))
                }
            },
        };
        find().with_context(|| format!("can't read {}", path.display()))
    }

    /// The status that it serves on loopback.
    pub fn status(&self) -> Result<serde_json::Value> {
        let address = self.listening.metrics.context("the server has no metrics port")?;
        let config = ureq::config::Config::builder().proxy(None);
        let agent = config.timeout_global(Some(Duration::from_secs(10))).build().new_agent();
        let text = (agent.get(format!("http://{address}/status")).call())
            .and_then(|mut response| response.body_mut().read_to_string())
            .with_context(|| format!("process {} doesn't answer; is it paused?", self.pid))?;
        Ok(serde_json::from_str(&text)?)
    }

    pub fn traffic(&self) -> Result<Traffic> {
        serde_json::from_value(self.status()?["driver"].take())
            .with_context(|| format!("process {} runs another version; restart it", self.pid))
    }
}

fn own_namespace() -> Option<PathBuf> {
    std::fs::read_link("/proc/self/ns/pid").ok()
}

pub fn drain(home: &Path) -> Result<()> {
    let running = Process::find(home)?;
    let Process { pid, namespace, .. } =
        running.with_context(|| format!("no server is running in {}", home.display()))?;
    ensure!(
        namespace.is_none() || namespace == own_namespace(),
        "the server runs in another process namespace, such as a container; run `drain` there, or \
         stop the container, which drains it too"
    );
    kill(Pid::from_raw(pid.try_into()?), Signal::SIGTERM)
        .with_context(|| format!("can't signal process {pid}; run this as its user"))?;
    println!("Draining: waiting for the work in hand to end.");
    while Process::find(home)?.is_some_and(|running| running.pid == pid) {
        std::thread::sleep(Duration::from_millis(100));
    }
    println!("Stopped.");
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::sync::Arc;
    use std::sync::atomic::{AtomicBool, Ordering};

    use super::*;

    fn open(home: &tempfile::TempDir) -> Folder {
        Folder::open(home.path()).unwrap()
    }

    /// With the file that an earlier run left.
    fn used_home() -> tempfile::TempDir {
        let home = tempfile::tempdir().unwrap();
        let earlier = serde_json::json!({ "pid": i32::MAX, "namespace": "x".repeat(500) });
        std::fs::write(home.path().join(FILE), earlier.to_string()).unwrap();
        home
    }

    #[test]
    fn a_server_that_restarts_on_a_full_disk_is_found() {
        let home = used_home();
        let write = |file: &File, text: &[u8]| match file.metadata()?.len() {
            0 => Err(ErrorKind::StorageFull.into()),
            _ => file.write_all_at(text, 0),
        };
        let _announced = Process::announce_by(open(&home), Listening::default(), write);
        let found = Process::find(home.path()).unwrap().unwrap();
        assert_eq!((found.pid, found.namespace), (std::process::id(), own_namespace()));
        assert_eq!(found.release, Some(lanternwire_machine::RELEASE));
    }

    #[test]
    fn a_server_that_can_write_nothing_is_called_running_and_is_found_once_there_is_room() {
        let (home, is_full) = (used_home(), Arc::new(AtomicBool::new(true)));
        let seen = is_full.clone();
        let write = move |file: &File, text: &[u8]| match seen.load(Ordering::SeqCst) {
            true => Err(ErrorKind::StorageFull.into()),
            false => file.write_all_at(text, 0),
        };
        let _announced = Process::announce_by(open(&home), Listening::default(), write);
        let told = format!("{:#}", Process::find(home.path()).err().unwrap());
        assert!(told.contains("is running, but its disk is too full"), "{told}");
        is_full.store(false, Ordering::SeqCst);
        let found = (0..6000).find_map(|_| {
            std::thread::sleep(Duration::from_millis(10));
            Process::find(home.path()).ok()
        });
        assert_eq!(found.flatten().map(|one| one.pid), Some(std::process::id()));
    }

    #[test]
    fn a_server_that_cannot_even_open_its_file_is_called_running() {
        let home = tempfile::tempdir().unwrap();
        std::fs::create_dir(home.path().join(FILE)).unwrap();
        assert!(Process::find(home.path()).unwrap().is_none());
        let _announced = Process::announce(open(&home), Listening::default());
        let told = format!("{:#}", Process::find(home.path()).err().unwrap());
        assert!(told.contains("is running, but its disk"), "{told}");
    }

    #[test]
    fn a_server_that_keeps_trying_does_not_announce_itself_in_a_new_home_at_its_path() {
        let (home, aside) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        std::fs::create_dir(home.path().join(FILE)).unwrap();
        let _announced = Process::announce(open(&home), Listening::default());
        std::fs::rename(&home, &aside).and_then(|()| std::fs::create_dir(&home)).unwrap();
        std::fs::remove_dir(aside.path().join(FILE)).unwrap();
        let is_found = (0..6000).any(|_| {
            std::thread::sleep(Duration::from_millis(10));
            assert!(!Process::has_started(home.path()));
            matches!(Process::find(aside.path()), Ok(Some(_)))
        });
        assert!(is_found);
    }

    #[test]
    fn a_process_id_from_another_namespace_is_not_signalled() {
        let home = tempfile::tempdir().unwrap();
        // No process has this id, so a signal would fail with another error.
        let announced = serde_json::json!({ "pid": i32::MAX, "namespace": "pid:[1]" });
        let mut file = File::create(home.path().join(FILE)).unwrap();
        write!(file, "{announced}").and_then(|()| file.lock()).unwrap();
        let refusal = drain(home.path()).unwrap_err().to_string();
        assert!(refusal.contains("another process namespace"), "{refusal}");
    }
}
