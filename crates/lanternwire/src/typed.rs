//! What a person types: passphrases and messages.

use std::fs::File;
use std::io::IsTerminal;
use std::os::fd::AsFd;
use std::os::unix::fs::FileTypeExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, Result, ensure};
use lanternwire_node::files;

use crate::prompt::{self, Asking};

const VARIABLE: &std::ffi::CStr = c"LANTERNWIRE_PASSPHRASE";

const DASH: &str = "-";

const ASK_TEXT: &str = "Type the text, then Ctrl-D on a line of its own.\n";
const ASK_PASSPHRASE: &str = "Passphrase: ";

static IS_INPUT_SPENT: AtomicBool = AtomicBool::new(false);

/// Never an argument, since other users can list those.
#[derive(Clone, clap::Args)]
pub struct Passphrase {
    /// Read the passphrase from this file, or from standard input if it is `-`. Otherwise it is
    /// taken from LANTERNWIRE_PASSPHRASE, or asked for
    #[arg(long, value_name = "FILE", global = true)]
    passphrase_file: Option<PathBuf>,
}

impl Passphrase {
    /// The variable is emptied, so that a locked program doesn't hold what would unlock it.
    fn given(&self) -> Result<Option<String>> {
        let variable = lanternwire_forget::take_variable(VARIABLE);
        if let Some(path) = &self.passphrase_file {
            return passphrase_in(path).map(Some);
        }
        variable.map(String::from_utf8).transpose().context("LANTERNWIRE_PASSPHRASE is not UTF-8")
    }

    pub fn read(self) -> Result<String> {
        let advice =
            "can't ask for the passphrase; use --passphrase-file or LANTERNWIRE_PASSPHRASE";
        self.given()?.map_or_else(|| ask_secret(ASK_PASSPHRASE, advice), Ok)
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

pub fn passphrase_in(path: &Path) -> Result<String> {
    Ok(read(path, ASK_PASSPHRASE, Asking::Secret)?.trim_end_matches(['\r', '\n']).to_owned())
}

pub fn ask_secret(question: &str, advice: &'static str) -> Result<String> {
    let terminal = File::open("/dev/tty").context(advice)?;
    let typed = prompt::ask(terminal, question, Asking::Secret)?;
    Ok(files::decode_text("the passphrase".as_ref(), &typed)?)
}

pub fn ask_twice(prompt: &str) -> Result<String> {
    let ask = |prompt| ask_secret(prompt, "can't ask for a passphrase; give it in a file");
    let first = ask(prompt)?;
    ensure!(first == ask("And again: ")?, "the two passphrases differ; try again");
    Ok(first)
}

#[derive(clap::Args)]
pub struct Text {
    /// The text. If it is `-`, or left out, standard input is read, which keeps it out of your
    /// shell's history
    text: Option<String>,
    /// Read the text from a UTF-8 or UTF-16 file
    #[arg(long, conflicts_with = "text")]
    file: Option<PathBuf>,
}

impl Text {
    /// For a message that needs no text. Standard input is read only for a dash, since a shell's
    /// loop may have its next turns there.
    pub fn read_if_any(self) -> Result<String> {
        if self.text.is_some() || self.file.is_some() {
            return self.read();
        }
        // A terminal and /dev/null are such devices.
        let may_hold_text = !standard_input()?.metadata()?.file_type().is_char_device();
        if may_hold_text && !IS_INPUT_SPENT.load(Ordering::Relaxed) {
            eprintln!(
                "This has no text: standard input was not read. Give - to take a text from it."
            );
        }
        Ok(String::new())
    }

    pub fn read(self) -> Result<String> {
        match self.text.filter(|text| text != DASH) {
            Some(text) => Ok(text),
            None => {
                let text = read(&self.file.unwrap_or(DASH.into()), ASK_TEXT, Asking::Text)?;
                // What a failed command leaves in a pipe or a file must not erase a thread's notes.
                ensure!(!text.is_empty(), "the text is empty; if you mean that, give '' for it");
                Ok(text)
            }
        }
    }
}

fn standard_input() -> std::io::Result<File> {
    std::io::stdin().as_fd().try_clone_to_owned().map(File::from)
}

/// Reads a file of text, for which a dash means standard input. Either may be a terminal.
fn read(path: &Path, question: &str, asking: Asking) -> Result<String> {
    let (name, opened) = match path == Path::new(DASH) {
        true => ("standard input".as_ref(), standard_input()),
        false => (path, File::open(path)),
    };
    let bytes = match opened {
        Ok(terminal) if terminal.is_terminal() => prompt::ask(terminal, question, asking)?,
        opened => {
            ensure!(
                name == path || !IS_INPUT_SPENT.swap(true, Ordering::Relaxed),
                "standard input can hold only one text or passphrase; give the other in a file"
            );
            files::read_all(name, opened)?.into()
        }
    };
    Ok(files::decode_text(name, &bytes)?)
}
