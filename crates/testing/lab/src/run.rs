//! The `run` command, on any one of a run's hosts.

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use lanternwire_trial::{Cast, Conductor, FaultKind, Phase, Plan, Record, Run, Scenario};
use signal_hook::consts::{SIGINT, SIGTERM};

use crate::hub::Hub;
use crate::progress::{PERIOD_MS, Progress};
use crate::setup::{Folder, Roundup, Setup, make_folder, remove_folder};
use crate::supervisor::Supervisor;
use crate::uplink::Uplink;
use crate::{hosts, output, tape, wires};

/// How late a fault may begin or end.
const TICK: Duration = Duration::from_millis(10);

/// The time between uploads, and between the hub's looks at the record: short while time 0 is
/// awaited, since every node must hear of it before it comes.
const EAGER: Duration = Duration::from_millis(30);
const LEISURELY: Duration = Duration::from_millis(250);

const INTERRUPTED: &str = "the run was interrupted";

#[derive(clap::Args)]
pub struct Args {
    /// The scenario, in TOML
    scenario: PathBuf,
    /// The folder for the report, the lists and the nodes' logs
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// The folder for the nodes' disks [default: DIR/data]
    #[arg(long, value_name = "FOLDER")]
    data: Option<PathBuf>,
    /// Keeps the nodes' disks after the run
    #[arg(long)]
    keep_data: bool,
    /// How many processes share the phones [default: enough for the rate]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=10_000))]
    phone_processes: Option<u32>,
    /// Ends the run at most this long after its load. What is unfinished then counts against it
    #[arg(long, value_name = "SECONDS")]
    settle_s: Option<u32>,
    #[command(flatten)]
    hosts: hosts::Args,
}

/// What the other threads tell the one that owns the processes.
type News = Result<Roundup>;

impl Args {
    pub fn run(self) -> Result<ExitCode> {
        let descriptors = lanternwire_node::raise_descriptor_limit()?;
        let scenario = lanternwire_node::files::read_text(&self.scenario)?;
        let mut plan = Scenario::parse(&scenario)
            .and_then(Plan::new)
            .with_context(|| format!("can't run {}", self.scenario.display()))?;
        ensure!(
            plan.faults.iter().all(|fault| fault.kind != FaultKind::Rekey),
            "only the simulator can change a seat's keys; use `lanternwire-lab simulate`"
        );
        let phone_nodes = self.phone_processes.unwrap_or(plan.phone_nodes);
        plan.phone_nodes = phone_nodes.min(plan.scenario.traffic.phones);
        let least = u64::from(plan.awake_for(plan.scenario.peak_rate())).div_ceil(descriptors);
        ensure!(
            self.phone_processes.is_none_or(|given| u64::from(given) >= least),
            "each awake phone keeps a connection, and a process here may open {descriptors} files; \
             give --phone-processes at least {least}, or leave it out"
        );
        let (layout, listener) = self.hosts.lay_out(&plan)?;
        if plan.scenario.limits.is_some() {
            wires::take_rights(layout.hosts.len())?;
        }
        let setup = Setup { scenario, phone_nodes: plan.phone_nodes, layout };
        make_folder(&self.out)?;
        let Some(listener) = listener else {
            let ended = self.host(&setup, None)?;
            ensure!(ended.1.phase == Phase::Over, INTERRUPTED);
            return Ok(ExitCode::SUCCESS);
        };
        let conductor = Conductor::with_limit(self.settle_s.map(|s| u64::from(s) * 1000));
        let settling_ms = conductor.longest_settling_ms(&plan.params);
        let hub = Hub::start(setup.clone(), conductor, listener)?;
        output::clear(&self.out)?;
        output::announce(&plan, setup.layout.hosts.len(), settling_ms);
        let hosted = self.host(&setup, Some(&hub));
        let record = hub.finish();
        let (cast, roundup) = hosted?;
        self.report(&setup, &cast, record, &roundup, hub.is_cut_short())
    }

    /// Runs this host's nodes until the run is over, or this host is interrupted.
    fn host(&self, setup: &Setup, hub: Option<&Arc<Hub>>) -> Result<(Arc<Cast>, Roundup)> {
        let index = self.hosts.index();
        let mut uplink = Uplink::new(setup, index);
        let mut roundup = uplink.exchange(Vec::new())?;
        let cast = setup.cast(roundup.start_ms)?;
        // Written first, so that real phones can join the run.
        lanternwire_node::files::write_genesis(&self.out.join("genesis"), cast.network())?;
        let data = self.data.clone().unwrap_or_else(|| self.out.join("data"));
        let folder = Folder::create(&data, setup, roundup.start_ms, index)?;
        folder.write("setup", setup)?;
        folder.write("roundup", &roundup)?;

        let (tell, news) = mpsc::channel::<News>();
        if let Some(hub) = hub.cloned() {
            let tell = tell.clone();
            std::thread::spawn(move || conduct(&hub).map_err(|error| tell.send(Err(error)).ok()));
        }
        let tapes = tape::Reader::new(folder.tapes());
        std::thread::spawn(move || ship(uplink, tapes, &tell));

        let interrupted = Arc::new(AtomicBool::new(false));
        for signal in [SIGINT, SIGTERM] {
            signal_hook::flag::register_conditional_default(signal, interrupted.clone())?;
            signal_hook::flag::register(signal, interrupted.clone())?;
        }
        let (host, logs) = ((&setup.layout, index), self.out.join("logs"));
        let mut supervisor = Supervisor::new(cast.clone(), host, folder.clone(), logs)?;
        let mut supervise = || {
            while roundup.phase != Phase::Over && !interrupted.load(Ordering::Relaxed) {
                supervisor.step(&roundup)?;
                if let Ok(news) = news.recv_timeout(TICK) {
                    roundup = news?;
                    folder.write("roundup", &roundup)?;
                }
            }
            anyhow::Ok(())
        };
        let done = supervise();
        drop(supervisor);
        // A host that stops while the run goes on may come back for its disks.
        if !self.keep_data && (roundup.phase == Phase::Over || hub.is_some()) {
            remove_folder(&folder.0)?;
            if self.data.is_none() {
                std::fs::remove_dir(data).ok();
            }
        }
        done.map(|()| (cast, roundup))
    }

    fn report(
        &self,
        setup: &Setup,
        cast: &Cast,
        mut record: Record,
        roundup: &Roundup,
        is_cut_short: bool,
    ) -> Result<ExitCode> {
        let zero_ms = roundup.zero_ms.context(INTERRUPTED)?;
        for fault in &self.hosts.outside_faults {
            let (from_ms, to_ms) = fault.span(zero_ms);
            for node in fault.hosts.0.iter().flat_map(|host| setup.layout.nodes_on(*host)) {
                record.outage(node, FaultKind::Kill, from_ms, to_ms);
            }
        }
        let run = Run::new(cast, &record, zero_ms);
        let mut report = run.check();
        report.notes.extend(wires::lateness(&record));
        if is_cut_short {
            report.notes.push(lanternwire_trial::CUT_SHORT.to_owned());
        }
        if roundup.phase != Phase::Over {
            report.broken.insert(0, format!("{INTERRUPTED}, so unfinished work counts as lost"));
        }
        output::write(&self.out, &run, &report)?;
        output::summarise(&self.out, &report);
        ensure!(roundup.phase == Phase::Over, INTERRUPTED);
        Ok(if report.passed() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }
}

fn pause(roundup: &Roundup) {
    std::thread::sleep(if roundup.zero_ms.is_none() { EAGER } else { LEISURELY });
}

/// Sends this host's tapes to the hub, and passes on each change in the roundup.
fn ship(mut uplink: Uplink, mut tapes: tape::Reader, tell: &mpsc::Sender<News>) {
    let mut last = None;
    loop {
        let frames = tapes.read().context("can't read the nodes' records");
        let roundup = match frames.and_then(|frames| uplink.exchange(frames)) {
            Ok(roundup) => roundup,
            Err(error) => return drop(tell.send(Err(error))),
        };
        let is_news = last.replace(roundup) != Some(roundup);
        if is_news && tell.send(Ok(roundup)).is_err() || roundup.phase == Phase::Over {
            return;
        }
        pause(&roundup);
    }
}

/// Moves the run on until it is over, and says on the terminal how it goes.
fn conduct(hub: &Hub) -> Result<()> {
    let (mut phase, mut progress) = (Phase::Starting, Progress::every(PERIOD_MS));
    while phase != Phase::Over {
        let roundup = hub.conduct()?;
        if let Some(zero_ms) = roundup.zero_ms.filter(|_| phase == Phase::Starting) {
            eprintln!("time 0 is {:.3} (seconds since 1970)", zero_ms as f64 / 1000.0);
        }
        if let Some(lines) = hub.progress(&mut progress) {
            eprintln!("{lines}");
        }
        phase = roundup.phase;
        pause(&roundup);
    }
    Ok(())
}
