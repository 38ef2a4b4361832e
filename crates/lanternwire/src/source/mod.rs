//! `lanternwire source`: the phone from a terminal, and its page.

mod session;
mod writing;

use std::io::Write as _;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use lanternwire_machine::Disk;
use lanternwire_node::{Proxy, files};
use lanternwire_protocol::codec;
use lanternwire_source::{
    Route, Source, SourceError, file_names, forget_proxy, new_passphrase, page, proxy_of,
    wipe_folder,
};
use lanternwire_store::FileDisk;
use lanternwire_web::Private;
use serde_json::json;

use self::session::{Output, Session};
use self::writing::Writing;
use crate::typed::{Passphrase, Text};

const GENESIS: &str = "genesis";
const VAULT: &str = "vault";

#[derive(clap::Args)]
#[command(after_help = "\
Only `serve` sends cover all the time. The other commands run the phone just while they work, so \
someone who watches your connection can tell when you use one that needs the network.")]
pub struct Args {
    /// The phone's folder
    #[arg(long, env = "LANTERNWIRE_SOURCE", default_value = "lanternwire-source", global = true)]
    home: PathBuf,
    /// Print JSON
    #[arg(long, global = true)]
    json: bool,
    /// Give up on the network after this many seconds. Nothing is lost
    #[arg(long, value_name = "SECONDS", default_value_t = 3600, global = true)]
    timeout: u64,
    #[command(flatten)]
    passphrase: Passphrase,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Make a phone's folder and print its new passphrase
    Init {
        /// The coalition's genesis file
        #[arg(long)]
        genesis: PathBuf,
    },
    /// Run the phone and serve its page on loopback
    Serve {
        /// Port 0 is any free one
        #[arg(long, default_value = "127.0.0.1:0")]
        listen: SocketAddr,
        /// Lock the page after this many idle seconds
        #[arg(long, value_name = "SECONDS", default_value_t = 900, value_parser = clap::value_parser!(u64).range(3..=3600))]
        lock_after: u64,
    },
    /// List the newsrooms that can be written to, with their reporters and teams
    Newsrooms,
    /// Send a tip, and wait until the newsroom has stored it
    Send {
        /// The newsroom's name
        #[arg(long, value_name = "NEWSROOM")]
        to: String,
        /// One of its reporters or teams, as `newsrooms` lists them
        #[arg(long, value_name = "NAME")]
        recipient: Option<String>,
        #[command(flatten)]
        writing: Writing,
    },
    /// Write again in a conversation, and wait until that is stored
    Reply {
        thread: u32,
        #[command(flatten)]
        writing: Writing,
    },
    /// Write what would be sent of a picture, and say how long that takes. Nothing is sent
    Picture {
        /// A JPEG, PNG, WebP, GIF or BMP
        file: PathBuf,
        /// The new JPEG
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// Show how the newsroom takes larger files, and the code to give with them
    HandOver { thread: u32 },
    /// List conversations as last seen, without using the network
    #[command(visible_alias = "status")]
    List,
    /// Finish sending, look for replies, and show one conversation or all
    Read {
        thread: Option<u32>,
        /// Keep looking until a reply comes, or is the last message
        #[arg(long)]
        wait: bool,
        /// Fetch long replies, and look however often the phone has, without asking
        #[arg(long)]
        yes: bool,
    },
    /// Fetch and check the receipts for a conversation's last packet
    Trace {
        thread: u32,
        /// Also write the verdict to a file for `lanternwire verify`
        #[arg(long, value_name = "FILE")]
        out: Option<PathBuf>,
    },
    /// Print the words that restore a conversation on another phone
    Phrase { thread: u32 },
    /// Take up a conversation from its restore phrase
    Restore {
        #[command(flatten)]
        phrase: Text,
    },
    /// Make room: erase a conversation's read messages and seen replies, and keep it going
    Clear { thread: u32 },
    /// Delete a conversation from this phone
    Delete {
        thread: u32,
        /// Even if a message is still leaving, and so may never arrive
        #[arg(long)]
        yes: bool,
    },
    /// Show the proxy that the phone connects through. One named in ALL_PROXY, HTTPS_PROXY or
    /// HTTP_PROXY is remembered
    Proxy {
        /// Forget it, and connect directly from now on
        #[arg(long)]
        off: bool,
    },
    /// Erase the vault for good. It needs no passphrase
    Wipe {
        #[arg(long, required = true)]
        yes: bool,
    },
}

impl Args {
    pub fn run(self) -> Result<()> {
        let Self { home, json, timeout, passphrase, command } = self;
        let output = Output { json };
        let is_local = matches!(
            command,
            Command::List
                | Command::Phrase { .. }
                | Command::Clear { .. }
                | Command::Delete { .. }
                | Command::Picture { .. }
                | Command::HandOver { .. }
        );
        let locked = || {
            let source = if is_local { open(&home, Route::Offline) } else { online(&home, output) };
            anyhow::Ok(Session::new(source?, output, Duration::from_secs(timeout)))
        };
        let unlocked = |passphrase: Passphrase| {
            let session = locked()?;
            session.source.unlock(passphrase.read()?)?;
            if session.source.status()?.may_lack_changes {
                eprintln!(
                    "Part of this phone's disk can't be read. Changes from the last three minutes \
                     before the program stopped may be missing."
                );
            }
            anyhow::Ok(session)
        };
        match command {
            Command::Init { genesis } => init(&home, &genesis, output),
            Command::Serve { listen, lock_after } => {
                passphrase.discard();
                serve(online(&home, output)?, listen, Duration::from_secs(lock_after), output)
            }
            Command::Newsrooms => locked()?.newsrooms(),
            Command::Send { to, recipient, writing } => writing
                .prepare()
                .and_then(|text| unlocked(passphrase)?.send(&to, recipient.as_deref(), text)),
            Command::Reply { thread, writing } => {
                writing.prepare().and_then(|text| unlocked(passphrase)?.reply(thread, text))
            }
            Command::Picture { file, out } => {
                writing::preview(&locked()?.source, &file, &out, output)
            }
            Command::HandOver { thread } => unlocked(passphrase)?.hand_over(thread),
            Command::List => unlocked(passphrase)?.list(),
            Command::Read { thread, wait, yes } => unlocked(passphrase)?.read(thread, wait, yes),
            Command::Trace { thread, out } => unlocked(passphrase)?.trace(thread, out.as_deref()),
            Command::Phrase { thread } => {
                let phrase = unlocked(passphrase)?.source.restore_phrase(thread)?;
                output.print(&json!({ "phrase": phrase }), &phrase)
            }
            Command::Restore { phrase } => unlocked(passphrase)?.restore(phrase.read()?),
            Command::Clear { thread } => unlocked(passphrase)?.clear(thread),
            Command::Delete { thread, yes } => unlocked(passphrase)?.delete(thread, yes),
            Command::Proxy { off } => proxy(&home, off, output),
            Command::Wipe { .. } => wipe(&home, output),
        }
    }
}

/// Either file marks a phone, since a folder that has lost one still has the other.
fn is_phone(home: &Path) -> bool {
    [GENESIS, VAULT].iter().any(|name| home.join(name).exists())
}

fn ensure_phone(home: &Path) -> Result<()> {
    let advice = "check --home, or make one with `lanternwire source init`";
    ensure!(is_phone(home), "{} is not a phone's folder; {advice}", home.display());
    Ok(())
}

fn open(home: &Path, route: Route) -> Result<Source> {
    ensure_phone(home)?;
    let genesis = home.join(GENESIS);
    let advice =
        || format!("your messages are safe; copy the genesis file to {}", genesis.display());
    match Source::open_with(folder(home)?, &files::read(&genesis).with_context(advice)?, route) {
        Err(error @ SourceError::Genesis(_)) => Err(error).with_context(advice),
        opened => Ok(opened.and_then(|source| source.watch_for_wipes().map(|()| source))?),
    }
}

fn online(home: &Path, output: Output) -> Result<Source> {
    let source = open(home, Route::Usual)?;
    source.stay_active()?;
    if let Some(proxy) = source.status()?.proxy.filter(|_| !output.json) {
        eprintln!("{}", through(&proxy));
    }
    Ok(source)
}

fn through(proxy: &str) -> String {
    format!(
        "This phone connects only through the proxy {proxy}, until `lanternwire source proxy --off`."
    )
}

fn proxy(home: &Path, off: bool, output: Output) -> Result<()> {
    ensure_phone(home)?;
    if off {
        let advice = "unset ALL_PROXY, HTTPS_PROXY and HTTP_PROXY, in either case, and try again";
        let is_unnamed = matches!(Proxy::from_environment(None), Ok(None));
        ensure!(is_unnamed, "the environment still names a proxy; {advice}");
        forget_proxy(folder(home)?)?;
    }
    let proxy = proxy_of(folder(home)?)?;
    let words = proxy.as_deref().map_or("This phone connects directly.".into(), through);
    output.print(&json!({ "proxy": proxy }), &words)
}

fn wipe(home: &Path, output: Output) -> Result<()> {
    ensure_phone(home)?;
    wipe_folder(folder(home)?)?;
    // This makes the files that an unused phone has. If it fails, the next start does.
    open(home, Route::Offline).ok();
    output.print(&json!({ "wiped": true }), "The vault is erased.")
}

fn folder(home: &Path) -> Result<String> {
    let name = home.to_str().map(str::to_owned);
    name.ok_or_else(|| anyhow::anyhow!("{} is not a UTF-8 path; choose another", home.display()))
}

fn init(home: &Path, genesis: &Path, output: Output) -> Result<()> {
    let network = files::read_genesis(genesis)?;
    let ensure_new = || {
        let advice = "a new passphrase would erase its messages, so choose another --home";
        ensure!(!is_phone(home), "{} is already a phone; {advice}", home.display());
        for file in file_names().map(|name| home.join(name)) {
            let advice = "choose another --home";
            ensure!(!file.exists(), "a phone would write over {}; {advice}", file.display());
        }
        Ok(())
    };
    ensure_new()?;
    proxy_of(folder(home)?)?;
    let (own, signed) = (files::claim_folder(home)?, codec::encode(&network.file()));
    let mut disk = FileDisk::lock(own.clone())?;
    // Another `init` may have come and gone before this one had the lock.
    ensure_new()?;
    let passphrase = new_passphrase();
    let make = || {
        let written = disk.write(GENESIS, 0, &signed).and_then(|()| disk.sync(GENESIS));
        written.with_context(|| format!("can't write in {}", home.display()))?;
        let source = Source::open_on(disk, &signed, Route::Offline)?;
        source.create(passphrase.clone()).and_then(|()| source.save())?;
        let warning = "This passphrase is the only way back to your messages. Nobody can reset it.";
        writeln!(std::io::stderr(), "{warning}")?;
        output.print(&json!({ "passphrase": passphrase }), &passphrase)
    };
    // Or a second try would take the half-made folder for a phone.
    let made = file_names().chain([GENESIS.to_owned()]);
    make().inspect_err(|_| made.for_each(|name| drop(own.remove(&name))))
}

fn serve(source: Source, listen: SocketAddr, idle_limit: Duration, output: Output) -> Result<()> {
    let server = Private::bind(listen)?;
    let url = server.url();
    source.exit_on_signal()?;
    output.print(&json!({ "url": url }), &url)?;
    let routes = page::routes(Arc::new(source), idle_limit);
    Ok(server.run(routes)?)
}
