//! What a person types: passphrases and messages.

use std::io::{IsTerminal, Read as _};
use std::path::PathBuf;

use anyhow::{Context, Result};
use lanternwire_node::files;

/// Never an argument, since other users can list those.
#[derive(clap::Args)]
pub struct Passphrase {
    /// Read the passphrase from this file. Otherwise it is taken from LANTERNWIRE_PASSPHRASE, or
    /// asked for
    #[arg(long, value_name = "FILE", global = true)]
    passphrase_file: Option<PathBuf>,
}

impl Passphrase {
    pub fn read(&self) -> Result<String> {
        if let Some(path) = &self.passphrase_file {
            return Ok(files::read_text(path)?.trim_end_matches(['\r', '\n']).to_owned());
        }
        std::env::var("LANTERNWIRE_PASSPHRASE").or_else(|_| {
            rpassword::prompt_password("Passphrase: ").context(
                "can't ask for the passphrase; use --passphrase-file or LANTERNWIRE_PASSPHRASE",
            )
        })
    }

    /// A new passphrase. If it is typed, it is typed twice.
    pub fn choose(&self) -> Result<String> {
        let given =
            self.passphrase_file.is_some() || std::env::var_os("LANTERNWIRE_PASSPHRASE").is_some();
        if given { self.read() } else { ask_twice("New passphrase: ") }
    }
}

pub fn ask_twice(prompt: &str) -> Result<String> {
    let ask = |prompt| {
        rpassword::prompt_password(prompt).context("can't ask for a passphrase; give it in a file")
    };
    let first = ask(prompt)?;
    anyhow::ensure!(first == ask("And again: ")?, "the two passphrases differ; try again");
    Ok(first)
}

#[derive(clap::Args)]
pub struct Text {
    /// The text. Without it or --file, standard input is read, which keeps it out of your shell's
    /// history
    text: Option<String>,
    /// Read the text from a UTF-8 or UTF-16 file
    #[arg(long, conflicts_with = "text")]
    file: Option<PathBuf>,
}

impl Text {
    /// Standard input is read up to this, which is far more than any message may hold.
    const MOST: u64 = 16 << 20;

    pub fn read(self) -> Result<String> {
        if let Some(path) = &self.file {
            return Ok(files::read_text(path)?);
        }
        if let Some(text) = self.text {
            return Ok(text);
        }
        if std::io::stdin().is_terminal() {
            eprintln!("Type the text, then Ctrl-D on a line of its own.");
        }
        std::io::read_to_string(std::io::stdin().take(Self::MOST))
            .context("standard input is not UTF-8 text; save it as a file and use --file")
    }
}
