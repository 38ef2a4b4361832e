//! `lanternwire demo`: a small network on this machine, and one tip's round trip through it.
//!
//! Every server is this same program in a process of its own, run as an operator would run it.

mod desk;
mod fleet;
mod site;

use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use lanternwire_crypto::Rng;
use lanternwire_founding::Spec;
use lanternwire_message::DEFAULT_WORK_BITS;
use lanternwire_node::{Home, LocalCoalition, Role, files};
use lanternwire_protocol::{HOPS, Params};
use lanternwire_source::{Progress, Route, Source, new_passphrase};
use rand::SeedableRng;

use self::desk::Desk;
use self::fleet::{Fleet, Stopped};
use self::site::NewsSite;
use crate::server::Process;

const NEWSROOM: &str = "The Example Herald";
const TIP: &str = "The harbour contract was signed a week before the tender opened.";
const REPLY: &str = "Thank you. Do you have a copy with the date on it?";

const FOUNDINGS: u32 = 5;

/// Enough to show the work, and too little to wait for.
const QUICK_WORK_BITS: u8 = 12;

/// The longest that one step may take. On an idle machine each takes a few.
const PATIENCE_ROUNDS: u64 = 180;

#[derive(clap::Args)]
pub struct Args {
    /// Check the round trip, stop everything and exit
    #[arg(long)]
    once: bool,
    /// Keep the network's files and logs in this new folder, not in a temporary one
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Print one line of JSON when the round trip is done, and the story on standard error
    #[arg(long)]
    json: bool,
    /// Use a real network's rounds, slots and proof of work. The round trip then takes minutes
    #[arg(long)]
    default_timing: bool,
    /// The package for browsers, for the example news site [default: where bindings/build-web leaves it]
    #[arg(long, value_name = "FOLDER", env = "LANTERNWIRE_WEB_PACKAGE")]
    web_package: Option<PathBuf>,
}

/// What the demo did, and how to use the network that it left running.
#[derive(serde::Serialize)]
struct Summary {
    folder: PathBuf,
    genesis: PathBuf,
    newsroom: &'static str,
    tip: String,
    reply: String,
    receipts: Vec<lanternwire_source::HopReceipt>,
    source_url: String,
    desk_url: String,
    desk_name: &'static str,
    desk_passphrase: String,
    status_url: String,
    /// `None` without the package for browsers.
    news_site: Option<String>,
}

struct Demo {
    folder: PathBuf,
    spec: Spec,
    work_bits: u8,
    fleet: Fleet,
    site: Option<NewsSite>,
    start: Instant,
    json: bool,
}

impl Args {
    pub fn run(self) -> Result<()> {
        // Declared first, so that it is removed after the processes have gone.
        let temporary;
        let folder = match &self.dir {
            Some(dir) => {
                let used = dir.read_dir().is_ok_and(|mut entries| entries.next().is_some());
                ensure!(!used, "{} is not empty; give --dir a new folder", dir.display());
                std::path::absolute(dir)?
            }
            None => {
                let made = tempfile::Builder::new().prefix("lanternwire-demo-").tempdir();
                temporary = made.context("can't make a temporary folder; use --dir")?;
                temporary.path().to_owned()
            }
        };
        let spec = spec(self.default_timing);
        let work_bits = if self.default_timing { DEFAULT_WORK_BITS } else { QUICK_WORK_BITS };
        let fleet = Fleet::new(&folder, spec.params.rounds(PATIENCE_ROUNDS))
            .with_context(|| format!("can't use {}", folder.display()))?;
        let mut demo = Demo {
            folder,
            spec,
            work_bits,
            fleet,
            site: None,
            start: Instant::now(),
            json: self.json,
        };
        let summary = demo.play(self.web_package.or_else(site::built_package))?;
        if self.json {
            println!("{}", serde_json::to_string(&summary)?);
        }
        demo.say(summary.pages());
        if !self.once {
            demo.say(summary.commands());
            demo.fleet.stay_up();
        }
        let count = demo.fleet.len();
        demo.step(format!("The round trip worked. Stopping all {count} processes."));
        Ok(())
    }
}

fn spec(default_timing: bool) -> Spec {
    let usual = Params { epoch_rounds: 40, lanes: 2, ..Params::default() };
    let params =
        if default_timing { usual } else { Params { round_ms: 500, slot_rounds: 1, ..usual } };
    let mut spec = Spec::named(params, 4, 2 * HOPS, 1);
    spec.version = lanternwire_protocol::Version::NEWEST;
    spec.name = "Demo coalition".into();
    spec.newsrooms[0].name = NEWSROOM.into();
    spec
}

fn is_placed(relay: &Path) -> bool {
    let status = Process::find(relay).ok().flatten().and_then(|process| process.status().ok());
    status.is_some_and(|status| status["cascades"][0].is_object())
}

impl Demo {
    fn say(&self, text: impl std::fmt::Display) {
        if self.json { eprintln!("{text}") } else { println!("{text}") }
    }

    fn step(&self, text: impl std::fmt::Display) {
        self.say(format!("[{:4.1} s] {text}", self.start.elapsed().as_secs_f64()));
    }

    fn play(&mut self, web_package: Option<PathBuf>) -> Result<Summary> {
        let local = self.start_servers()?;
        let genesis = self.folder.join(Home::GENESIS);
        let serve = |package: PathBuf| NewsSite::start(&package, &local.coalition.network);
        self.site = web_package.map(serve).transpose()?;
        let desk = Desk::start(&self.folder, &local.coalition, self.work_bits, &mut self.fleet)?;
        self.start_page(&genesis)?;
        let phone = self.folder.join("phone");
        // No proxy elsewhere could reach servers on this machine's loopback.
        let phone =
            Source::open_with(phone.display().to_string(), &files::read(&genesis)?, Route::Direct)?;
        phone.stay_active()?;
        phone.create(new_passphrase())?;

        let newsroom = self.fleet.wait_for("the first epoch", |_| {
            let open = phone.newsrooms()?.into_iter().find(|newsroom| newsroom.open);
            Ok(open.filter(|_| phone.status().is_ok_and(|status| status.ready)))
        })?;
        // A relay that was slow to start has missed that epoch, which then has one cascade.
        let relays = || local.homes.iter().filter(|home| home.settings.role == Role::Relay);
        self.fleet.wait_for("every relay to have a place", |_| {
            Ok(relays().all(|home| is_placed(&home.path)).then_some(()))
        })?;
        self.step("The authorities have agreed on two cascades of five relays.");

        let thread = phone.send(newsroom.id, TIP.into())?;
        self.step(format!("A source writes to {NEWSROOM}: {TIP:?}"));
        let find = |state| {
            let mut messages = phone.threads()?.into_iter().flat_map(|thread| thread.messages);
            Ok(messages.find(|message| message.state == state).map(|message| message.text))
        };
        self.fleet.wait_for("the mailbox to store the tip", |_| find(Progress::Stored))?;
        let trace = phone.trace(thread)?;
        self.step(&trace);
        ensure!(
            trace.delivered && trace.receipts.len() == HOPS,
            "the tip's receipts are not whole"
        );
        files::write(&self.folder.join("tip.verdict"), &trace.exhibit)?;

        let (at_desk, tip) =
            self.fleet.wait_for("the tip to reach the desk", |_| desk.first_tip())?;
        self.step(format!("The desk shows: {tip:?}"));
        ensure!(tip == TIP, "the tip was changed on its way");
        desk.reply(&at_desk, REPLY)?;
        self.step("A journalist replies.");

        let reply = self.fleet.wait_for("the reply to reach the phone", |_| {
            phone.check_now()?;
            find(Progress::Received)
        })?;
        self.step(format!("The phone shows: {reply:?}"));
        ensure!(reply == REPLY, "the reply was changed on its way");

        let page = local.homes.iter().find_map(|home| home.settings.page);
        Ok(Summary {
            folder: self.folder.clone(),
            genesis,
            newsroom: NEWSROOM,
            tip,
            reply,
            receipts: trace.receipts,
            source_url: self.fleet.url_of("source-page")?,
            desk_url: self.fleet.url_of("desk")?,
            desk_name: desk::NAME,
            desk_passphrase: desk.passphrase,
            status_url: format!("http://{}/", page.expect("a witness has a page")),
            news_site: self.site.as_ref().map(|site| site.url.clone()),
        })
    }

    /// The genesis names ports before their servers take them, and any program may come between.
    /// So a network that doesn't start is founded again, on other ports.
    fn found(&mut self, tries: u32) -> Result<LocalCoalition> {
        let local =
            LocalCoalition::create(&self.folder, self.spec.clone(), &mut Rng::from_os_rng())?;
        let homes = || local.homes.iter().map(|home| &home.path);
        for path in homes() {
            let name = path.file_name().unwrap_or_default().to_string_lossy();
            self.fleet.start(&name, Fleet::command()?.args(["run", "--home"]).arg(path))?;
        }
        let all_run = |_: &Fleet| Ok(homes().all(|home| Process::has_started(home)).then_some(()));
        match self.fleet.wait_for("the servers to start", all_run) {
            Err(error) if error.is::<Stopped>() && tries > 1 => {
                self.fleet.stop_all();
                homes().try_for_each(std::fs::remove_dir_all)?;
                self.found(tries - 1)
            }
            started => started.map(|()| local),
        }
    }

    fn start_servers(&mut self) -> Result<LocalCoalition> {
        let local = self.found(FOUNDINGS)?;
        let network = &local.coalition.network;
        let (seats, relays) = (network.genesis().seats.len(), network.genesis().relays.len());
        let replicas = network.genesis().newsrooms[0].replicas.len();
        self.step(format!(
            "Started {seats} authorities, {seats} witnesses, {relays} relays and {replicas} \
             mailbox replicas."
        ));
        Ok(local)
    }

    /// A second phone, with an empty vault, for the source's page.
    fn start_page(&mut self, genesis: &Path) -> Result<()> {
        let source = || {
            let mut command = Fleet::command()?;
            command.args(["source", "--home"]).arg(self.folder.join("source-page"));
            anyhow::Ok(command)
        };
        Fleet::finish(source()?.args(["init", "--genesis"]).arg(genesis))?;
        self.fleet.start("source-page", source()?.args(["serve", "--listen", "127.0.0.1:0"]))
    }
}

impl Summary {
    fn pages(&self) -> String {
        let Self { source_url, desk_url, desk_name, desk_passphrase, status_url, .. } = self;
        let news_site =
            self.news_site.as_deref().unwrap_or("needs bindings/build-web to be run first");
        format!(
            "\n  News site       {news_site}\
             \n  Source's page   {source_url}\
             \n  Desk            {desk_url}  as {desk_name}, with: {desk_passphrase}\
             \n  Status page     {status_url}\n"
        )
    }

    fn commands(&self) -> String {
        let program = std::env::current_exe().unwrap_or("lanternwire".into());
        let quote = |path: &Path| shell_words::quote(&path.to_string_lossy()).into_owned();
        let (program, folder) = (quote(&program), quote(&self.folder));
        format!(
            "In another terminal, try:\n\
             \n  cd {folder}; alias lanternwire={program}\
             \n  lanternwire source init --genesis genesis.bin\
             \n  lanternwire source send --to '{NEWSROOM}' 'A tip of my own'\
             \n  lanternwire desk list\
             \n  lanternwire desk reply THREAD 'A reply of my own'\
             \n  lanternwire source read --wait\
             \n  lanternwire verify --genesis genesis.bin tip.verdict\
             \n  lanternwire status --home relay-0\
             \n  lanternwire drain --home relay-0\n\
             \nCtrl-C stops everything."
        )
    }
}
