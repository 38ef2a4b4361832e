//! `lanternwire desk`: the journalists' commands, and the server of their pages.

mod digest;
mod https;
mod job;
mod offline;
mod recipients;
mod socket;
mod team;
mod witnesses;

use std::collections::BTreeSet;
use std::io::{ErrorKind, Write as _};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use lanternwire_crypto::Rng;
use lanternwire_desk::{
    Change, DEFAULT_WORK_BITS, DeskKeys, Details, Error, Folder, Format, Grouping, Member, Query,
    Rights, Service, Setup, web,
};
use lanternwire_node::{files, on_stop_signal};
use rand::SeedableRng;

use self::digest::Digest;
use self::https::Https;
use self::job::{Action, Done, Job};
use self::offline::{KeyFiles, NewKey};
use self::recipients::RecipientCommand;
use self::team::TeamCommand;
use self::witnesses::{has_a_desk, newest_directory};
use crate::typed::{Passphrase, Text};

/// How long a starting server waits for a command that has the desk open.
const LONGEST_COMMAND: Duration = Duration::from_secs(300);

const BRIEF_WAIT_S: u64 = 5;

const UNRECORDED_BACKUP: &str = "the file is written, but the desk has not recorded it, so it won't \
    open tips that are sealed to a later key; back up again";

const UNMARKED: &str = "the thread is printed, but may not be marked as read";

const NO_CODE: &str = "you have a second factor; give its code with --code or LANTERNWIRE_CODE";

const HAS_A_DESK: &str = "this newsroom already has a desk, and only one can get its tips. To move \
    it with its threads, use `desk backup` there and `desk restore` here. If it is lost with all its \
    backups, add --take-over";

const FIRST_STEPS: &str = "Next, `lanternwire desk serve --unlock` publishes the newsroom's keys.\nThen \
    make a backup, since nobody can reset a passphrase, and put the root key and the recovery key away \
    offline. The desk holds neither.";

const RESTORED: &str = "It opens with the passphrases of the day of the backup. It only reads until you \
    run `lanternwire desk take-over`.";

#[derive(clap::Args)]
#[command(after_help = "\
Each command first fetches what is new at the mailbox. They work whether or not `serve` is running.
A THREAD is a pseudonym, such as \"Amber Heron 4127\", your own name for it, or the first digits of its id.")]
pub struct Args {
    /// The desk's folder
    #[arg(long, env = "LANTERNWIRE_DESK", default_value = "lanternwire-desk", global = true)]
    home: PathBuf,
    /// Who you are, if the desk has several staff
    #[arg(long, env = "LANTERNWIRE_NAME", global = true)]
    name: Option<String>,
    /// Your second factor's code, a recovery code or a ticket. If one is needed, it is otherwise asked for
    #[arg(long, env = "LANTERNWIRE_CODE", hide_env_values = true, global = true)]
    code: Option<String>,
    /// Print JSON
    #[arg(long, global = true)]
    json: bool,
    /// Go on without the mailbox after this many seconds of silence. Nothing is lost
    #[arg(long, value_name = "SECONDS", default_value_t = 30, global = true)]
    timeout: u64,
    #[command(flatten)]
    passphrase: Passphrase,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Make a desk, with you as its administrator
    Init {
        /// The coalition's genesis file
        #[arg(long, value_name = "FILE")]
        genesis: PathBuf,
        /// The newsroom's root key file
        #[arg(long, value_name = "FILE")]
        key: PathBuf,
        /// The key that lets a later desk open this one's tips. It is made if missing [default: recovery.key, beside the root key]
        #[arg(long, value_name = "FILE")]
        recovery_key: Option<PathBuf>,
        /// A first contact costs its sender 2 to this power hashes
        #[arg(long, default_value_t = DEFAULT_WORK_BITS)]
        work_bits: u8,
        /// The newsroom has a desk already: shut that one out
        #[arg(long)]
        take_over: bool,
    },
    /// Serve the desk's pages on loopback, and print their address
    Serve {
        #[arg(long, default_value = "127.0.0.1:7410")]
        listen: SocketAddr,
        /// Unlock now, and fetch tips without waiting for someone to sign in
        #[arg(long)]
        unlock: bool,
        /// Sign people out after this many idle seconds
        #[arg(long, value_name = "SECONDS", default_value_t = web::IDLE_LIMIT.as_secs(), value_parser = clap::value_parser!(u64).range(3..=3600))]
        lock_after: u64,
        #[command(flatten)]
        digest: Digest,
        #[command(flatten)]
        https: Https,
    },
    /// Print the address of the pages, which is new at each start of `serve`
    Link {
        /// Print the one that stays the same, and leads to the lock screen
        #[arg(long)]
        bookmark: bool,
    },
    /// Print the daily digest as it would be now
    Digest,
    /// List threads: unread follow-ups first, then the newest
    List {
        /// Show only threads that have all of these words
        words: Vec<String>,
        /// inbox, live, unread, starred, mine, held, muted, junk, all or deleted [default: inbox, or all and deleted for a search]
        #[arg(long)]
        folder: Option<Folder>,
        #[arg(long, default_value_t = 50, value_parser = clap::value_parser!(u16).range(1..=1000))]
        limit: u16,
        #[arg(long, default_value_t = 0)]
        offset: usize,
        /// Show only the threads that are identical to this one
        #[arg(long, value_name = "THREAD")]
        like: Option<String>,
        /// Show only the threads that have this label
        #[arg(long)]
        label: Option<String>,
    },
    /// Show a thread, and tell its source that it was read
    Read { thread: String },
    /// Answer a thread, and wait until the mailbox has stored the reply
    Reply {
        thread: String,
        #[command(flatten)]
        text: Text,
    },
    /// Star, hold or mute threads, or undo that
    Mark {
        mark: Mark,
        #[arg(required = true)]
        threads: Vec<String>,
        #[arg(long)]
        undo: bool,
    },
    /// Give a thread to a colleague, or to nobody
    Assign { thread: String, colleague: Option<String> },
    /// Give a thread a name of your own, or take that away
    Rename {
        thread: String,
        #[arg(value_name = "NEW_NAME")]
        title: Option<String>,
    },
    /// Put a label on threads, or take it off
    Label {
        label: String,
        #[arg(required = true)]
        threads: Vec<String>,
        #[arg(long)]
        undo: bool,
    },
    /// Let only you and these colleagues see a thread
    Restrict {
        thread: String,
        /// Name yourself to keep it to yourself
        #[arg(required_unless_present = "undo")]
        colleagues: Vec<String>,
        /// Let everyone see it
        #[arg(long, conflicts_with = "colleagues")]
        undo: bool,
    },
    /// Replace a thread's notes
    Note {
        thread: String,
        #[command(flatten)]
        text: Text,
        /// Even if that drops what a colleague wrote
        #[arg(long)]
        replace: bool,
    },
    /// Delete threads, but for those on hold. They are erased a week later
    Delete {
        #[arg(required = true)]
        threads: Vec<String>,
        /// Erase them now, with no undo
        #[arg(long)]
        for_good: bool,
        /// Also the threads that are identical to them, unless someone has worked on those
        #[arg(long)]
        with_copies: bool,
    },
    /// Bring back deleted threads
    Undelete {
        #[arg(required = true)]
        threads: Vec<String>,
    },
    /// Print threads, not encrypted, without marking them as read
    Export {
        #[arg(required = true)]
        threads: Vec<String>,
        /// txt, json, csv, or zip for the text and the pictures
        #[arg(long, default_value = "txt")]
        format: Format,
    },
    /// Show the mailbox's health, the keys' dates, the staff and any warnings
    Status,
    /// Change how long threads are kept, what a first contact costs, or how to send larger files
    #[command(arg_required_else_help = true)]
    Set {
        #[arg(long)]
        retention_days: Option<u32>,
        #[arg(long)]
        work_bits: Option<u8>,
        /// How sources can send larger files, in up to 500 bytes. It is public
        #[arg(long, value_name = "WORDS")]
        hand_over: Option<String>,
    },
    /// The reporters and teams that sources can write to
    #[command(subcommand)]
    Recipient(RecipientCommand),
    /// Replace the reading key now. Tips sealed to the old one still open
    Rotate {
        /// Keep the new key, and all later ones, from every backup made so far
        #[arg(long)]
        cut_off_backups: bool,
    },
    /// Make this the newsroom's one desk, in place of another
    TakeOver {
        /// The newsroom's root key file. With it, every other desk, copy and backup is shut out for good
        #[arg(long, value_name = "FILE")]
        key: Option<PathBuf>,
        /// The key that opens the last desk's tips. It is made if missing [default: recovery.key, beside the root key]
        #[arg(long, value_name = "FILE", requires = "key")]
        recovery_key: Option<PathBuf>,
        /// The offline keys are lost. Tips that wait under a key which this desk lacks stay shut for good
        #[arg(long, conflicts_with = "key")]
        without_keys: bool,
    },
    /// Add a colleague
    AddStaff {
        colleague: String,
        /// Let them change staff and settings, and make backups
        #[arg(long)]
        admin: bool,
        /// Don't let them export
        #[arg(long, conflicts_with = "admin")]
        no_export: bool,
        /// Don't let them delete, erase or lift a hold
        #[arg(long, conflicts_with = "admin")]
        no_erase: bool,
        /// Read their passphrase from this file. Otherwise it is asked for
        #[arg(long, value_name = "FILE")]
        their_passphrase_file: Option<PathBuf>,
    },
    /// Remove a colleague, and encrypt the store under a new key
    RemoveStaff { colleague: String },
    #[command(flatten)]
    Team(TeamCommand),
    /// Write the keys and every thread to one new, encrypted file
    Backup { file: PathBuf },
    /// Make a desk from a backup
    Restore {
        file: PathBuf,
        /// A newly exported genesis, in case every witness has moved since the backup
        #[arg(long, value_name = "FILE")]
        genesis: Option<PathBuf>,
    },
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Mark {
    Star,
    Hold,
    Mute,
    Unread,
    Junk,
}

impl Args {
    pub fn run(self) -> Result<()> {
        let Self { home, name, code, json, timeout, passphrase, command } = self;
        let (mut chosen, mut name) = (None, name);
        let (action, file) = match command {
            Command::Init { genesis, key, recovery_key, work_bits, take_over } => {
                let (network, root) = (files::read_genesis(&genesis)?, files::read_identity(&key)?);
                let founding = network.genesis().newsrooms.iter().any(|one| one.root == root.id());
                let directory = if founding { None } else { Some(newest_directory(&network)?) };
                ensure!(take_over || !has_a_desk(&network, root.id()), HAS_A_DESK);
                let (passphrase, key_files) =
                    (passphrase.clone().choose()?, KeyFiles::open(&root, &key, recovery_key)?);
                let keys = DeskKeys::generate(&root, &mut Rng::from_os_rng());
                let keys =
                    key_files.offline().recovery.iter().fold(keys, DeskKeys::with_recovery_key);
                let (setup, name) = (
                    Setup { network, directory, keys, work_bits },
                    name.get_or_insert("editor".into()),
                );
                lanternwire_desk::create(&home, setup, name, &passphrase)?;
                if !take_over {
                    return made(&home, json, FIRST_STEPS);
                }
                chosen = Some(passphrase);
                (Action::TakeOver(Some(key_files)), None)
            }
            Command::Restore { file, genesis } => {
                let network = genesis.as_deref().map(files::read_genesis).transpose()?;
                let backup = std::fs::read(&file)
                    .with_context(|| format!("can't read {}", file.display()))?;
                lanternwire_desk::restore(&home, &backup)?;
                if let Some(network) = network {
                    files::write_genesis(&home.join(lanternwire_desk::GENESIS), &network)?;
                }
                return made(&home, json, RESTORED);
            }
            Command::Serve { listen, unlock, lock_after, digest, https } => {
                let lock_after = Duration::from_secs(lock_after);
                return serve(
                    &home,
                    (listen, https, json),
                    (lock_after, digest),
                    unlock.then_some(name),
                    passphrase,
                );
            }
            Command::Backup { file } => (Action::Backup, Some(file)),
            other => (other.action(json)?, None),
        };
        // A desk that has just been made has its recovery key already.
        let mut new_key = match &action {
            Action::TakeOver(Some(keys)) if chosen.is_none() => keys.new_key(),
            _ => NewKey::default(),
        };
        let service = Service::new(&home, false)?;
        ensure!(
            !matches!(action, Action::Link(_)) || socket::connect(service.home()).is_some(),
            "this desk's pages are not being served; start them with `lanternwire desk serve`"
        );
        let is_new = chosen.is_some();
        let mut job = Job {
            name: name.unwrap_or_default(),
            passphrase: chosen.map_or_else(|| passphrase.read(), Ok)?,
            code: code.unwrap_or_default(),
            json,
            timeout,
            action,
        };
        let mut told = BTreeSet::new();
        // At once, since no later command may find what a warning is about. A second job repeats none
        // of the first's, whatever their numbers.
        let mut run = |job: Job| -> Result<_> {
            let done = run_in_turn(&service, &job)?;
            let warnings = done.warning.iter().flat_map(|all| all.lines());
            let gist = |warning: &str| warning.replace(char::is_numeric, "");
            warnings.clone().filter(|one| !told.contains(&gist(one))).for_each(warn);
            told.extend(warnings.map(gist));
            Ok(done)
        };
        let done = run(job.clone());
        if is_new {
            let advice = || format!("the desk is in {}, but has not taken over", home.display());
            let done = done.with_context(advice)?;
            let said = String::from_utf8_lossy(&done.output).trim_end().to_owned();
            return outcome(done).with_context(advice).and_then(|()| made(&home, json, &said));
        }
        let mut done = done?;
        if done.needs_code {
            job.code = crate::typed::ask_secret("Code from your app: ", NO_CODE)?;
            done = run(job.clone())?;
            ensure!(!done.needs_code, NO_CODE);
        }
        if done.was_refused {
            new_key.discard();
        }
        let is_backup = file.is_some();
        // One wait for a mailbox that is away is enough.
        let timeout = if done.gave_up { timeout.min(BRIEF_WAIT_S) } else { timeout };
        let code = done.ticket.take().unwrap_or_default();
        let mut go_on = |action| {
            let done = run(Job { action, timeout, code: code.clone(), ..job.clone() })?;
            ensure!(!done.needs_code, NO_CODE);
            Ok(done)
        };
        if let Some((file, key)) = file.zip(done.recovery.take()) {
            let was_taken = file.exists();
            if let Err(refusal) = files::write_secret(&file, &done.output) {
                // A file that has its name is a backup, though its folder could not be synced.
                if was_taken || !file.exists() {
                    // If this fails too, the log goes on saying that one was begun, which is true.
                    go_on(Action::AbandonBackup(key)).ok();
                }
                return Err(refusal.into());
            }
            done = go_on(Action::RecordBackup(key)).context(UNRECORDED_BACKUP)?;
        }
        // A backup's exit code is about its file, which is written.
        let mut out = std::io::stdout();
        (out.write_all(&done.output).and_then(|()| out.flush()))
            .or_else(|why| is_backup.then_some(()).ok_or(why))?;
        if let Some(showing) = done.showing.take() {
            let is_reading = showing.is_reading();
            let noted = go_on(Action::NoteShowing(showing)).and_then(outcome);
            // Any other command has done its work. At worst the member is shown the same again.
            if is_reading {
                noted.context(UNMARKED)?;
            }
        }
        outcome(done)
    }
}

/// Hands a job to the desk's server, or else runs it once no other command has the desk open.
fn run_in_turn(service: &Service, job: &Job) -> Result<Done> {
    let patience = Duration::from_secs(job.timeout).max(socket::PATIENCE);
    when_free(patience, || match socket::connect(service.home()) {
        Some(server) => socket::hand_over(server, job),
        None => Ok(job.clone().run(service, None, || Ok(()))?),
    })
}

fn outcome(done: Done) -> Result<()> {
    done.unfinished.map_or(Ok(()), |why| Err(anyhow!(why)))
}

impl Command {
    fn action(self, json: bool) -> Result<Action> {
        Ok(match self {
            Self::List { words, folder, limit, offset, like, label } => {
                let folder =
                    folder.unwrap_or(if words.is_empty() && like.is_none() && label.is_none() {
                        Folder::Inbox
                    } else {
                        Folder::All
                    });
                // A program is given every thread.
                let grouping = if json { Grouping::Off } else { Grouping::On };
                Action::List(
                    Query {
                        folder,
                        search: words.join(" "),
                        label: None,
                        grouping,
                        offset,
                        limit: limit.into(),
                    },
                    like,
                    label,
                )
            }
            Self::Read { thread } => Action::Read(thread),
            Self::Reply { thread, text } => Action::Reply(thread, text.read()?),
            Self::Mark { mark, threads, undo } => {
                let change = match mark {
                    Mark::Star => Change::Star,
                    Mark::Hold => Change::Hold,
                    Mark::Mute => Change::Mute,
                    Mark::Unread => Change::Unread,
                    Mark::Junk => Change::Junk,
                };
                Action::Change(threads, change(!undo))
            }
            Self::Assign { thread, colleague } => {
                Action::Change(vec![thread], Change::Assign(colleague))
            }
            Self::Rename { thread, title } => {
                let title = Some(title.unwrap_or_default());
                Action::Change(
                    vec![thread],
                    Change::Details(Details { title, ..Details::default() }),
                )
            }
            Self::Label { label, threads, undo } => {
                let mut details = Details::default();
                if undo { &mut details.remove_labels } else { &mut details.add_labels }.push(label);
                Action::Change(threads, Change::Details(details))
            }
            Self::Restrict { thread, colleagues, .. } => {
                let details = Details { restrict_to: Some(colleagues), ..Details::default() };
                Action::Change(vec![thread], Change::Details(details))
            }
            Self::Note { thread, text, replace } => {
                let change = if replace { Change::ReplaceNotes } else { Change::Notes };
                Action::Change(vec![thread], change(text.read()?))
            }
            Self::Delete { threads, for_good: false, with_copies } => {
                Action::Delete(threads, with_copies)
            }
            Self::Delete { threads, for_good: true, with_copies } => {
                Action::Erase(threads, with_copies)
            }
            Self::Undelete { threads } => Action::Undelete(threads),
            Self::Link { bookmark } => Action::Link(bookmark),
            Self::Digest => Action::Digest,
            Self::Recipient(command) => Action::Recipient(command),
            Self::Team(command) => Action::Team(command),
            Self::Export { threads, format } => {
                let is_shown = std::io::IsTerminal::is_terminal(&std::io::stdout());
                ensure!(
                    format != Format::Zip || !is_shown,
                    "a ZIP is no text; end the command with `> FILE.zip`"
                );
                Action::Export(threads, format)
            }
            Self::Status => Action::Status,
            Self::Set { retention_days, work_bits, hand_over } => {
                Action::Set(retention_days, work_bits, hand_over)
            }
            Self::Rotate { cut_off_backups } => Action::Rotate(cut_off_backups),
            Self::TakeOver { without_keys: true, .. } => Action::TakeOverWithoutKeys,
            Self::TakeOver { key, recovery_key, .. } => {
                let open =
                    |key: PathBuf| KeyFiles::open(&files::read_identity(&key)?, &key, recovery_key);
                Action::TakeOver(key.map(open).transpose()?)
            }
            Self::AddStaff { colleague, admin, no_export, no_erase, their_passphrase_file } => {
                let passphrase = match their_passphrase_file {
                    Some(file) => crate::typed::passphrase_in(&file)?,
                    None => crate::typed::ask_twice("Their passphrase: ")
                        .context("use --their-passphrase-file")?,
                };
                Action::AddStaff(
                    Member::new(&colleague, &passphrase, admin)?,
                    Rights { export: !no_export, erase: !no_erase },
                )
            }
            Self::RemoveStaff { colleague } => Action::RemoveStaff(colleague),
            Self::Init { .. } | Self::Serve { .. } | Self::Backup { .. } | Self::Restore { .. } => {
                unreachable!("`run` does these itself")
            }
        })
    }
}

/// A log on the full disk that it warns of must not stop the command.
fn warn(warning: &str) {
    writeln!(std::io::stderr(), "lanternwire: {warning}").ok();
}

fn made(home: &Path, json: bool, advice: &str) -> Result<()> {
    match json {
        true => println!("{}", serde_json::json!({ "home": home })),
        false => println!("The desk is in {}. {advice}", home.display()),
    }
    Ok(())
}

fn serve(
    home: &Path,
    (listen, https, json): (SocketAddr, Https, bool),
    (lock_after, digest): (Duration, Digest),
    unlock: Option<Option<String>>,
    passphrase: Passphrase,
) -> Result<()> {
    let service = Arc::new(Service::new(home, true)?.with_https(https.origin.clone()));
    let (server, proxied) = (lanternwire_web::Private::bind(listen)?, https.bind()?);
    socket::listen(service.clone(), server.url())?;
    // `link --bookmark` says so if the disk had no room for it.
    let bookmark = service.keep_bookmark().ok();
    ensure!(proxied.is_none() || bookmark.is_some(), Error::NoBookmark);
    let server = server.with_bookmark(bookmark.clone());
    match unlock {
        Some(name) => unlock_when_free(&service, &name.unwrap_or_default(), &passphrase.read()?)?,
        None => passphrase.discard(),
    }
    let served = service.clone();
    on_stop_signal(move || served.exit(), || std::process::exit(1))?;
    let mut said = (serde_json::json!({ "url": server.url() }), server.url());
    if let Some((proxied, url)) = proxied.as_ref().zip(service.bookmark_at("")) {
        said.1 += &format!("\n{url} for colleagues, through a proxy to {}", proxied.address());
        (said.0["https_url"], said.0["proxy_listen"]) =
            (url.into(), proxied.address().to_string().into());
    }
    println!("{}", if json { said.0.to_string() } else { said.1 });
    digest.start(service.clone());
    let (local, remote) = web::local_and_remote_routes(service, lock_after);
    if let Some((proxied, secret)) = proxied.zip(bookmark) {
        let stopped = |why| warn(&format!("the pages are not served over HTTPS: {why}"));
        std::thread::spawn(move || proxied.run(secret, remote).map_err(stopped));
    }
    Ok(server.run(local)?)
}

/// A command that began while no server ran has the desk open itself. A server that gave up at
/// that would stay down, and collect no tips.
fn unlock_when_free(service: &Service, name: &str, passphrase: &str) -> Result<()> {
    when_free(LONGEST_COMMAND, || Ok(service.sign_in(name, passphrase).map(drop)?))
}

fn when_free<T>(patience: Duration, attempt: impl Fn() -> Result<T>) -> Result<T> {
    let (began, mut warning) =
        (Instant::now(), Some("another command has the desk open; waiting for it"));
    let is_busy = |error: &anyhow::Error| matches!(error.downcast_ref(), Some(Error::Io(it)) if it.kind() == ErrorKind::ResourceBusy);
    loop {
        match attempt() {
            Err(error) if is_busy(&error) && began.elapsed() < patience => {}
            other => return other,
        }
        warning.take().into_iter().for_each(warn);
        std::thread::sleep(Duration::from_millis(50));
    }
}
