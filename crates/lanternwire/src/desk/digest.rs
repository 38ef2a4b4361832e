//! Sending the daily digest by a command of the newsroom's choice.

use std::io::Write as _;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context as _, Result, bail, ensure};
use jiff::civil::Time;
use lanternwire_desk::Service;

/// A command that hangs must not keep back the next day's digest.
const PATIENCE: Duration = Duration::from_secs(600);

/// An option of `serve`, and no setting, so that nobody who reaches only the pages can run a program.
#[derive(clap::Args)]
pub struct Digest {
    /// Run this bash command once a day, with a digest of what is unread on its standard input
    #[arg(long, value_name = "COMMAND")]
    digest_command: Option<String>,
    /// When to run it, in UTC
    #[arg(long, value_name = "HH:MM", default_value = "07:00", requires = "digest_command", value_parser = time_of_day)]
    digest_at: Time,
}

impl Digest {
    pub fn start(self, service: Arc<Service>) {
        let Some(command) = self.digest_command else { return };
        let send = move |text: String| {
            let warn = |why: &anyhow::Error| {
                super::warn(&format!(
                    "today's digest was not sent, and will be tried again: its command {why:#}"
                ))
            };
            run(&command, &text).inspect_err(warn).is_ok()
        };
        std::thread::spawn(move || service.send_digests(self.digest_at, send));
    }
}

fn time_of_day(typed: &str) -> Result<Time, &'static str> {
    let parse = |pattern| Time::strptime(pattern, typed.trim()).ok();
    parse("%H:%M").or_else(|| parse("%H:%M:%S")).ok_or("give a time in UTC, such as 07:00")
}

fn run(command: &str, text: &str) -> Result<()> {
    // A plain `sh` knows only how a pipeline's last command ended, which may have sent an empty letter.
    let mut shell = Command::new("bash");
    shell
        .args(["-o", "pipefail", "-c", command])
        .env_remove("LANTERNWIRE_PASSPHRASE")
        .env_remove("LANTERNWIRE_CODE");
    let child = shell.stdin(Stdio::piped()).stdout(Stdio::null()).spawn();
    let (mut child, began) =
        (child.context("needs bash, which could not be started")?, Instant::now());
    // The command need not read it.
    child.stdin.take().map(|mut input| input.write_all(text.as_bytes()));
    while began.elapsed() < PATIENCE {
        if let Some(status) = child.try_wait()? {
            ensure!(status.success(), "failed ({status})");
            return Ok(());
        }
        std::thread::sleep(Duration::from_millis(200));
    }
    child.kill().and_then(|()| child.wait())?;
    bail!("had not ended after {} s", PATIENCE.as_secs())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_digest_is_sent_only_if_every_command_of_its_pipeline_succeeds() {
        let commands = ["cat | grep -q text", "false | cat", "cat | false"];
        assert_eq!(commands.map(|command| run(command, "text").is_ok()), [true, false, false]);
    }
}
