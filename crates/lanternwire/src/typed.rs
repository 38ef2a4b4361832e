//! What a person types: passphrases and messages.

use std::io::IsTerminal;
use std::path::PathBuf;

use anyhow::{Context, Result};
use lanternwire_node::files;

const VARIABLE: &std::ffi::CStr = c"LANTERNWIRE_PASSPHRASE";

/// Never an argument, since other users can list those.
#[derive(clap::Args)]
pub struct Passphrase {
    /// Read the passphrase from this file. Otherwise it is taken from LANTERNWIRE_PASSPHRASE, or
    /// asked for
    #[arg(long, value_name = "FILE", global = true)]
    passphrase_file: Option<PathBuf>,
}

impl Passphrase {
    /// The variable is emptied, so that a locked program doesn't hold what would unlock it.
    fn given(&self) -> Result<Option<String>> {
        let variable = lanternwire_forget::take_variable(VARIABLE);
        if let Some(path) = &self.passphrase_file {
            return Ok(Some(files::read_text(path)?.trim_end_matches(['\r', '\n']).to_owned()));
        }
        variable.map(String::from_utf8).transpose().context("LANTERNWIRE_PASSPHRASE is not UTF-8")
    }

    pub fn read(self) -> Result<String> {
        let advice =
            "can't ask for the passphrase; use --passphrase-file or LANTERNWIRE_PASSPHRASE";
        self.given()?.map_or_else(|| rpassword::prompt_password("Passphrase: ").context(advice), Ok)
    }

    /// A new passphrase. If it is typed, it is typed twice.
    pub fn choose(self) -> Result<String> {
        self.given()?.map_or_else(|| ask_twice("New passphrase: "), Ok)
    }

    /// For a program that stays locked until someone signs in.
    pub fn discard(self) {
        lanternwire_forget::take_variable(VARIABLE);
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
        Ok(files::read_standard_input()?)
    }
}
