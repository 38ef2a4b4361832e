//! The demo's newsroom: a desk in a process of its own, used through its commands.

use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Result;
use lanternwire_crypto::Rng;
use lanternwire_desk::{DeskKeys, Setup};
use lanternwire_founding::Coalition;
use lanternwire_node::files;
use rand::SeedableRng;
use serde_json::Value;

use super::fleet::Fleet;

pub const NAME: &str = "editor";

pub struct Desk {
    home: PathBuf,
    pub passphrase: String,
}

impl Desk {
    pub fn start(
        folder: &Path,
        coalition: &Coalition,
        work_bits: u8,
        fleet: &mut Fleet,
    ) -> Result<Self> {
        let passphrase = lanternwire_source::new_passphrase();
        let desk = Self { home: folder.join("lanternwire-desk"), passphrase };
        // A real newsroom keeps it offline. Here it lets a visitor try `desk take-over --key`.
        files::write_identity(&folder.join("root.key"), &coalition.newsrooms[0].root)?;
        let setup = Setup {
            network: coalition.network.clone(),
            directory: None,
            keys: DeskKeys::generate(&coalition.newsrooms[0].root, &mut Rng::from_os_rng()),
            work_bits,
        };
        lanternwire_desk::create(&desk.home, setup, NAME, &desk.passphrase)?;
        fleet.start(
            "desk",
            desk.command()?.args(["serve", "--unlock", "--listen", "127.0.0.1:0"]),
        )?;
        Ok(desk)
    }

    fn command(&self) -> Result<Command> {
        let mut command = Fleet::command()?;
        command.args(["desk", "--name", NAME, "--home"]).arg(&self.home);
        command.env("LANTERNWIRE_PASSPHRASE", &self.passphrase);
        Ok(command)
    }

    fn ask(&self, args: &[&str]) -> Result<Value> {
        Ok(serde_json::from_slice(&Fleet::finish(self.command()?.arg("--json").args(args))?)?)
    }

    /// The first thread's id and its first message, once there is one.
    pub fn first_tip(&self) -> Result<Option<(String, String)>> {
        let list = self.ask(&["list"])?;
        let Some(id) = list["threads"][0]["id"].as_str() else { return Ok(None) };
        let thread = self.ask(&["read", id])?;
        Ok(thread["messages"][0]["text"].as_str().map(|text| (id.into(), text.into())))
    }

    pub fn reply(&self, thread: &str, text: &str) -> Result<()> {
        self.ask(&["reply", thread, text]).map(drop)
    }
}
