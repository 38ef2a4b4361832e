//! The demo's processes, and the guarantee that none outlives it.
//!
//! Each child's standard input is a pipe from the demo, and `--exit-with-stdin` makes it exit when
//! that closes. So they end with the demo even if it is killed outright.

use std::fs::{DirBuilder, File};
use std::os::unix::fs::DirBuilderExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

const GLANCE: Duration = Duration::from_millis(50);

pub struct Fleet {
    logs: PathBuf,
    children: Vec<(String, Child)>,
    interrupted: Arc<AtomicBool>,
    /// The longest that one step may take.
    patience: Duration,
}

/// A process has ended, with what it said.
#[derive(Debug)]
pub struct Stopped(String);

impl std::fmt::Display for Stopped {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&self.0)
    }
}

impl Fleet {
    pub fn new(folder: &Path, patience: Duration) -> Result<Self> {
        let interrupted = Arc::new(AtomicBool::new(false));
        for signal in [SIGHUP, SIGINT, SIGTERM] {
            signal_hook::flag::register(signal, interrupted.clone())?;
        }
        let logs = folder.join("logs");
        // The pages print their secret addresses there.
        DirBuilder::new().recursive(true).mode(0o700).create(&logs)?;
        Ok(Self { logs, children: Vec::new(), interrupted, patience })
    }

    /// This program, in a process group of its own so that Ctrl-C reaches only the demo.
    pub fn command() -> Result<Command> {
        let mut command = Command::new(std::env::current_exe()?);
        command.process_group(0);
        Ok(command)
    }

    pub fn start(&mut self, name: &str, command: &mut Command) -> Result<()> {
        let log = File::create(self.log_of(name))?;
        command.arg("--exit-with-stdin").stdin(Stdio::piped()).stdout(log.try_clone()?).stderr(log);
        let child = command.spawn().with_context(|| format!("can't start {name}"))?;
        self.children.push((name.to_owned(), child));
        Ok(())
    }

    /// Runs a short command, and returns what it printed.
    pub fn finish(command: &mut Command) -> Result<Vec<u8>> {
        let output = command.output()?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr).trim());
        Ok(output.stdout)
    }

    /// The address that a child has printed for its page.
    pub fn url_of(&mut self, name: &str) -> Result<String> {
        self.wait_for(name, |fleet| {
            let output = fleet.output(name);
            Ok(output.split_whitespace().find(|word| word.starts_with("http://")).map(Into::into))
        })
    }

    pub fn len(&self) -> usize {
        self.children.len()
    }

    fn log_of(&self, name: &str) -> PathBuf {
        self.logs.join(format!("{name}.log"))
    }

    /// Everything that a child has printed.
    fn output(&self, name: &str) -> String {
        std::fs::read_to_string(self.log_of(name)).unwrap_or_default()
    }

    /// Waits until `look` finds something. Fails on Ctrl-C, or if a process ends.
    pub fn wait_for<T>(
        &mut self,
        what: &str,
        mut look: impl FnMut(&Self) -> Result<Option<T>>,
    ) -> Result<T> {
        let start = Instant::now();
        while start.elapsed() < self.patience {
            if let Some(found) = look(self)? {
                return Ok(found);
            }
            if self.interrupted.load(Ordering::Relaxed) {
                bail!("interrupted while waiting for {what}");
            }
            if let Some(name) = self.reap() {
                let output = self.output(&name);
                bail!(Stopped(format!(
                    "{name} stopped while waiting for {what}:\n{}",
                    output.trim()
                )));
            }
            std::thread::sleep(GLANCE);
        }
        bail!("waited {} s for {what}; use --dir to keep the logs", self.patience.as_secs())
    }

    /// Waits for Ctrl-C. A server may be stopped meanwhile, to see what the network does.
    pub fn stay_up(&mut self) {
        while !self.interrupted.load(Ordering::Relaxed) {
            if let Some(name) = self.reap() {
                println!("{name} has stopped.");
            }
            std::thread::sleep(GLANCE);
        }
    }

    pub fn stop_all(&mut self) {
        for (_, child) in &mut self.children {
            child.kill().ok();
        }
        for (_, mut child) in self.children.drain(..) {
            child.wait().ok();
        }
    }

    fn reap(&mut self) -> Option<String> {
        let ended = |(_, child): &mut (String, Child)| !matches!(child.try_wait(), Ok(None));
        self.children.extract_if(.., ended).next().map(|(name, _)| name)
    }
}

impl Drop for Fleet {
    fn drop(&mut self) {
        self.stop_all();
    }
}
