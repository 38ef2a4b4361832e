//! Finding a server's running process from its home.
//!
//! The process holds a lock on `run.json` for as long as it lives, so a file left by a crash is
//! never believed, and its process id is never signalled.

use std::fs::{File, TryLockError};
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use lanternwire_node::{Listening, Traffic};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

const FILE: &str = "run.json";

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

impl Process {
    /// Says that this process runs the server, until the returned file is closed.
    pub fn announce(home: &Path, listening: Listening) -> std::io::Result<File> {
        let mut file = File::create(home.join(FILE))?;
        let (pid, release) = (std::process::id(), Some(lanternwire_machine::RELEASE));
        let own = Self { pid, namespace: own_namespace(), release, listening };
        file.write_all(&serde_json::to_vec(&own)?)?;
        file.lock()?;
        [&home.join(FILE), home].into_iter().for_each(lanternwire_store::folder::blur);
        Ok(file)
    }

    /// Whether a server has ever had all of its ports in this home.
    pub fn has_started(home: &Path) -> bool {
        home.join(FILE).exists()
    }

    pub fn find(home: &Path) -> Result<Option<Self>> {
        let path = home.join(FILE);
        let find = || match File::open(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => anyhow::Ok(None),
            file => match file.as_ref().map(File::try_lock_shared) {
                Ok(Ok(())) => Ok(None),
                Ok(Err(TryLockError::Error(error))) => Err(error.into()),
                _ => Ok(Some(serde_json::from_reader(file?)?)),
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
    println!("Draining: waiting for the batches in flight to return.");
    while Process::find(home)?.is_some_and(|running| running.pid == pid) {
        std::thread::sleep(Duration::from_millis(100));
    }
    println!("Stopped.");
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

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
