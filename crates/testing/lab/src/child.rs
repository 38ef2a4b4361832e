//! One node's process: the product's driver and role, and a thread that reports what they use.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use lanternwire_crypto::GoodSignatures;
use lanternwire_machine::{Machine, SharedDisk, Wall};
use lanternwire_node::{Handle, Options, Origins};
use lanternwire_store::FileDisk;
use lanternwire_trial::{Cast, Cue, FaultKind, Node, Phase, Role, Stage, Usage};
use lanternwire_world::{Cache, Flaky};
use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::signal::Signal;
use nix::sys::time::TimeValLike as _;

use crate::setup::{Folder, Roundup, Setup};
use crate::timed_disk::{self, TimedDisk};
use crate::{now_ms, tape};

/// How often a process looks at the roundup while it may hold news, in milliseconds. With long
/// rounds, phones that know when to begin look 16 times in each.
const EAGER_MS: u64 = 50;

/// The seconds between two statuses in a node's log.
const STATUS_SECONDS: u64 = 10;

/// With this, a process of phones gets a third of a server's share of a busy core.
const PHONES_NICE: i32 = 5;

/// Each waking phone checks the same keys and directories, and a process checks them once.
const PHONES_SIGNATURES: usize = 1 << 16;

type Driven = Box<dyn Machine + Send>;

#[derive(clap::Args)]
pub struct Args {
    node: Node,
    folder: PathBuf,
    /// The supervisor's process id.
    parent: i32,
}

impl Args {
    pub fn run(self) -> Result<ExitCode> {
        let Self { node, parent, .. } = self;
        // The kernel then ends this process with the lab, even while it is stopped.
        nix::sys::prctl::set_pdeathsig(Signal::SIGKILL)?;
        ensure!(nix::unistd::getppid().as_raw() == parent, "the lab has ended");
        nix::sys::prctl::set_name(c"lanternwire-lab")?;
        let _logs = lanternwire_node::logs::init("info");
        share_cores(node.role);
        let folder = Folder(self.folder);
        let (setup, roundup): (Setup, Roundup) = (folder.read("setup")?, folder.read("roundup")?);
        let cast = setup.cast(roundup.start_ms)?;
        // Only with several hosts can the power fail under a desk while the run goes on.
        let synced = node.role == Role::Desk && setup.layout.hosts.len() > 1;
        let recorder = tape::recorder(&folder.tapes(), &node.to_string(), synced)?;
        let is_hostile = cast.plan.hostile_gateway(node).is_some();
        let witnesses = cast.plan.nodes_of(Role::Witness).filter(|_| is_hostile);
        let witnesses = Vec::from_iter(witnesses.flat_map(|witness| setup.layout.callers(witness)));
        let origins = Origins::with_crowds(setup.layout.crowds(&cast.plan, &witnesses));
        let witnesses = Arc::new(witnesses.into_iter().map(|one| origins.of(one)).collect());
        let options = Options { origins, ..options(&cast, &setup, node) };
        let stage = Stage { cast: cast.clone(), cue: Cue::default(), recorder, witnesses };
        follow(&stage.cue, &roundup);

        let disk = TimedDisk(FileDisk::open(folder.disk(node))?);
        if node.role == Role::Phones && cast.plan.scenario.has_wakes() {
            GoodSignatures::new(PHONES_SIGNATURES).adopt();
        }
        let driver = if cast.plan.faults_of(node).any(|fault| fault.kind == FaultKind::Restart) {
            // Killing the process then loses unsynced writes, as a power cut would.
            let cache = Cache::holding_every_write(cast.plan.rng("disk"));
            open(&stage, node, options, Flaky::new(disk, cache))?
        } else {
            open(&stage, node, options, disk)?
        };
        let handle = driver.handle();
        handle.stop_on_signal(|handle| {
            tracing::info!("last status: {}", handle.status().unwrap_or_default());
        })?;
        std::thread::spawn(move || {
            if let Err(error) = watch(&stage, node, &folder, &handle) {
                tracing::warn!("no longer reporting: {error:#}");
                handle.stop();
            }
        });
        driver.run()?;
        Ok(ExitCode::SUCCESS)
    }
}

/// Hundreds of nodes share the host's cores. A node that is woken lets the running one finish its
/// turn, and a host that is short of CPU delays phones, whose waits count from their slots, before
/// it makes servers miss their deadlines. Threads started later inherit both.
fn share_cores(role: Role) {
    schedule(nix::libc::SCHED_BATCH, 0);
    // SAFETY: the call takes an integer.
    #[allow(unsafe_code, reason = "nix doesn't wrap it")]
    unsafe {
        nix::libc::nice(if role == Role::Phones { PHONES_NICE } else { 0 });
    }
}

/// Sets this thread's scheduling policy, if its user may.
pub fn schedule(policy: i32, sched_priority: i32) {
    // SAFETY: the call takes integers, and a pointer to a value that outlives it.
    #[allow(unsafe_code, reason = "nix doesn't wrap it")]
    unsafe {
        nix::libc::sched_setscheduler(0, policy, &nix::libc::sched_param { sched_priority });
    }
}

fn open(
    stage: &Stage,
    node: Node,
    options: Options,
    disk: impl SharedDisk + 'static,
) -> Result<lanternwire_node::Node<Driven>> {
    Ok(lanternwire_node::Node::open(options, disk, |io| stage.open_afflicted(node, io))?)
}

fn options(cast: &Cast, setup: &Setup, node: Node) -> Options {
    let listen = |port| SocketAddr::from((setup.layout.listen(node), port));
    let is_crowd = cast.plan.is_crowd(node);
    let is_phone = matches!(node.role, Role::Phones | Role::Mob);
    let link_port = cast.endpoint(node).filter(|_| node.role != Role::Gateway);
    Options {
        identity: cast.identity(node).cloned(),
        peers: link_port.map(|endpoint| listen(endpoint.peers.port)),
        public: cast.public(node).map(|address| listen(address.port)),
        spread_sources: is_phone.then(|| setup.layout.sources(node, is_crowd)),
        plays_crowd: is_crowd && node.role == Role::Phones,
        ..Options::new(cast.network())
    }
}

fn follow(cue: &Cue, roundup: &Roundup) {
    if let Some(zero_ms) = roundup.zero_ms {
        cue.start_at(Wall(Duration::from_millis(zero_ms)));
    }
    if roundup.phase >= Phase::Closing {
        cue.close();
    }
}

/// Follows the roundup and writes the tape. A server wakes once a second, so that this adds
/// little to the time that it is charged.
fn watch(stage: &Stage, node: Node, folder: &Folder, handle: &Handle<Driven>) -> Result<()> {
    let drains = stage.cast.plan.faults_of(node).any(|fault| fault.kind == FaultKind::Drain);
    let is_load = matches!(node.role, Role::Phones | Role::Observer);
    let (mut second, mut before, mut stalled) = (0, Usage::default(), Duration::ZERO);
    loop {
        follow(&stage.cue, &folder.read("roundup")?);
        let is_new_second = second != now_ms() / 1000;
        if is_new_second {
            let bytes_sent = handle.traffic()?.bytes_sent();
            let (cpu_us, starved_us) = (cpu_us()?, starved_us().unwrap_or(0));
            let used =
                Usage { cpu_us, bytes_sent, starved_us, disk_us: timed_disk::spent_us(), ..before };
            let added = Usage {
                cpu_us: used.cpu_us - before.cpu_us,
                bytes_sent: used.bytes_sent - before.bytes_sent,
                starved_us: used.starved_us.saturating_sub(before.starved_us),
                disk_us: used.disk_us - before.disk_us,
                stalled_us: std::mem::take(&mut stalled).as_micros() as u64,
                ..Usage::default()
            };
            let ended = if second == 0 { now_ms() / 1000 } else { second };
            let peak_kib = peak_kib()?;
            stage.recorder.with(|record| {
                record.usage.insert((node, ended), added);
                record.peak_kib.insert(node, peak_kib);
            });
            if ended / STATUS_SECONDS != now_ms() / 1000 / STATUS_SECONDS {
                let (cpu_ms, waited_ms) = (used.cpu_us / 1000, used.starved_us / 1000);
                tracing::info!(cpu_ms, waited_ms, peak_kib, "status: {}", handle.status()?);
            }
            (second, before) = (now_ms() / 1000, used);
        }
        if is_new_second || is_load {
            stage.recorder.flush();
        }
        if drains && handle.status()?[lanternwire_trial::DRAINED] == true {
            handle.stop();
        }
        let period = match () {
            () if drains || stage.cue.zero().is_none() => EAGER_MS,
            () if is_load => (stage.cast.plan.params.round_ms / 16).clamp(EAGER_MS, 250),
            () => 1000,
        };
        let (sleep, began) =
            (Duration::from_millis(period - now_ms() % period), std::time::Instant::now());
        std::thread::sleep(sleep);
        stalled = stalled.max(began.elapsed().saturating_sub(sleep));
    }
}

/// The user and system time of all this process's threads.
fn cpu_us() -> Result<u64> {
    let usage = getrusage(UsageWho::RUSAGE_SELF)?;
    Ok((usage.user_time() + usage.system_time()).num_microseconds() as u64)
}

/// How long the driver's thread has waited for a core, on a kernel that counts this.
fn starved_us() -> Option<u64> {
    let counts = std::fs::read_to_string("/proc/self/schedstat").ok()?;
    Some(counts.split(' ').nth(1)?.parse::<u64>().ok()? / 1000)
}

/// The figure from `getrusage` won't do: it starts from the parent's.
fn peak_kib() -> Result<u64> {
    let status = std::fs::read_to_string("/proc/self/status")?;
    let field = |name| status.lines().find_map(|line| line.strip_prefix(name));
    let size = field("VmHWM:").or(field("VmRSS:")).unwrap_or_default();
    Ok(size.trim_end_matches("kB").trim().parse()?)
}
