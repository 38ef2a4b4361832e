//! Starts one host's nodes, and kills, pauses and restores them as the plan says.

use std::collections::{BTreeMap, VecDeque};
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context as _, Result};
use lanternwire_trial::{Cast, FaultKind, Node, Recorder, Role, Step};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use crate::hosts::Layout;
use crate::now_ms;
use crate::setup::{Folder, Roundup, make_folder, remove_folder};
use crate::wires::Wires;

/// How long nodes get to log their last status.
const FAREWELL_MS: u64 = 2000;

pub struct Supervisor {
    cast: Arc<Cast>,
    folder: Folder,
    logs: PathBuf,
    recorder: Recorder,
    processes: BTreeMap<Node, Process>,
    wires: Option<Wires>,
    /// By their times from time 0.
    steps: VecDeque<(Duration, Step, usize, Node)>,
    /// Steps before this time belong to an earlier start of this host, and touch no disk.
    began_ms: u64,
}

#[derive(Default)]
struct Process {
    child: Option<Child>,
    /// How many faults now keep it down, and paused.
    downs: u32,
    pauses: u32,
    is_stopped: bool,
    /// Why it is down, and since when.
    outage: Option<(FaultKind, u64)>,
    /// Once it has drained, it stays down for this long.
    rest_ms: u64,
    starts_at_ms: u64,
}

impl Supervisor {
    pub fn new(
        cast: Arc<Cast>,
        (layout, host): (&Layout, usize),
        folder: Folder,
        logs: PathBuf,
    ) -> Result<Self> {
        make_folder(&logs)?;
        let processes: BTreeMap<_, _> =
            layout.nodes_on(host).map(|node| (node, Process::default())).collect();
        let mut steps = cast.plan.steps();
        steps.retain(|(.., node)| processes.contains_key(node));
        let recorder = crate::tape::recorder(&folder.tapes(), "supervisor", false)?;
        let lay = |_| Wires::lay(&cast.plan, layout.wiring(host)?, recorder.clone());
        Ok(Self {
            wires: cast.plan.scenario.limits.map(lay).transpose()?,
            cast,
            folder,
            logs,
            recorder,
            processes,
            steps: steps.into(),
            began_ms: now_ms(),
        })
    }

    /// Does all that is due. Children die with the thread that calls this.
    pub fn step(&mut self, roundup: &Roundup) -> Result<()> {
        while let Some(zero_ms) = roundup.zero_ms
            && let Some((time, step, index, node)) = self.steps.front().copied()
            && let due_ms = zero_ms + time.as_millis() as u64
            && due_ms <= now_ms()
        {
            self.steps.pop_front();
            self.apply(step, index, node, due_ms >= self.began_ms)?;
        }
        let nodes: Vec<_> = self.processes.keys().copied().collect();
        for node in nodes {
            self.reap(node)?;
            if !node.role.starts_late() || roundup.assembled {
                self.start(node)?;
            }
            let process = self.process(node);
            process.set_stopped(process.pauses > 0);
        }
        Ok(())
    }

    fn process(&mut self, node: Node) -> &mut Process {
        self.processes.get_mut(&node).expect("steps name this host's nodes")
    }

    fn apply(&mut self, step: Step, index: usize, node: Node, is_new: bool) -> Result<()> {
        let cast = self.cast.clone();
        let fault = &cast.plan.faults[index];
        let copy = self.folder.0.join(format!("{node}.copy-{index}"));
        let process = self.process(node);
        match (step, fault.kind) {
            (Step::CopyDisk, _) if is_new => self.copy_disk(node, &copy)?,
            (Step::Begin, kind) if kind.pauses() => process.pauses += 1,
            (Step::End, kind) if kind.pauses() => process.pauses -= 1,
            // The relay reads the plan, and stops by itself.
            (_, FaultKind::Drain) => {
                process.rest_ms = fault.end.map_or(0, |end| (end - fault.start).as_millis() as u64);
            }
            (Step::End, kind) if kind.stops() => process.downs -= 1,
            (Step::Begin, kind) if kind.stops() => {
                process.downs += 1;
                process.kill();
                self.went_down(node, kind);
                if is_new && kind.loses_disk() {
                    remove_folder(&self.folder.disk(node))?;
                }
                if is_new && copy.exists() {
                    fs::rename(copy, self.folder.disk(node))?;
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// The node is stopped meanwhile, so that the copy is of one moment.
    fn copy_disk(&mut self, node: Node, copy: &Path) -> Result<()> {
        let from_ms = now_ms();
        self.process(node).set_stopped(true);
        make_folder(copy)?;
        for file in fs::read_dir(self.folder.disk(node)).into_iter().flatten() {
            let file = file?;
            // A rename that was under way when the signal came may still take a file away.
            match fs::copy(file.path(), copy.join(file.file_name())) {
                Err(error) if error.kind() == std::io::ErrorKind::NotFound => {}
                other => drop(other.context("can't copy a disk")?),
            }
        }
        let process = self.process(node);
        process.set_stopped(process.pauses > 0);
        self.note(node, FaultKind::Pause, from_ms, Some(now_ms()));
        Ok(())
    }

    fn went_down(&mut self, node: Node, kind: FaultKind) {
        let (kind, from_ms) = *self.process(node).outage.get_or_insert((kind, now_ms()));
        self.note(node, kind, from_ms, None);
    }

    fn note(&self, node: Node, kind: FaultKind, from_ms: u64, to_ms: Option<u64>) {
        self.recorder.with(|record| record.outage(node, kind, from_ms, to_ms));
        self.recorder.flush();
    }

    /// Notices a process that has ended by itself.
    fn reap(&mut self, node: Node) -> Result<()> {
        let round_ms = self.cast.plan.params.round_ms;
        let cast = self.cast.clone();
        let process = self.process(node);
        let Some(status) = process.child.as_mut().map(Child::try_wait).transpose()?.flatten()
        else {
            return Ok(());
        };
        process.child = None;
        if status.success() && cast.plan.faults_of(node).any(|one| one.kind == FaultKind::Drain) {
            process.starts_at_ms = now_ms() + process.rest_ms;
            self.went_down(node, FaultKind::Drain);
            return Ok(());
        }
        // Phones that began again would write their tips a second time.
        process.starts_at_ms =
            if node.role == Role::Phones { u64::MAX } else { now_ms() + round_ms };
        let log = fs::read(self.log(node)).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let mut last = log.lines().rev().filter(|line| !line.starts_with("note:"));
        let how = format!("{status}: {:.300}", last.next().unwrap_or_default());
        self.recorder.with(|record| record.crashes.push((node, now_ms(), how)));
        self.recorder.flush();
        Ok(())
    }

    fn log(&self, node: Node) -> PathBuf {
        self.logs.join(format!("{node}.log"))
    }

    fn start(&mut self, node: Node) -> Result<()> {
        let process = self.process(node);
        if process.child.is_some() || process.downs > 0 || now_ms() < process.starts_at_ms {
            return Ok(());
        }
        let log = File::options().create(true).append(true).open(self.log(node))?;
        // This names the running program even if its file has been replaced since.
        let mut command = Command::new("/proc/self/exe");
        std::os::unix::process::CommandExt::arg0(&mut command, env!("CARGO_PKG_NAME"));
        command.args(["node", &node.to_string()]).arg(&self.folder.0);
        command.arg(std::process::id().to_string()).env("NO_COLOR", "1");
        if node.role != Role::Phones {
            command.env(crate::heap::SYSTEMS.to_str()?, "1");
        }
        self.wires.iter().try_for_each(|wires| wires.enter(node))?;
        let child = command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(log).spawn();
        let process = self.process(node);
        process.child = Some(child.with_context(|| format!("can't start {node}"))?);
        process.is_stopped = false;
        if let Some((kind, from_ms)) = process.outage.take() {
            self.note(node, kind, from_ms, Some(now_ms()));
        }
        Ok(())
    }
}

impl Drop for Supervisor {
    fn drop(&mut self) {
        for process in self.processes.values_mut() {
            process.set_stopped(false);
            process.signal(Signal::SIGTERM);
        }
        let deadline_ms = now_ms() + FAREWELL_MS;
        for process in self.processes.values_mut() {
            while now_ms() < deadline_ms
                && process.child.as_mut().is_some_and(|child| matches!(child.try_wait(), Ok(None)))
            {
                std::thread::sleep(Duration::from_millis(5));
            }
            process.kill();
        }
    }
}

impl Process {
    /// A child that is held here has not been reaped, so its id is still its own.
    fn signal(&self, signal: Signal) {
        if let Some(child) = &self.child {
            kill(Pid::from_raw(child.id() as i32), signal).ok();
        }
    }

    fn set_stopped(&mut self, stopped: bool) {
        if std::mem::replace(&mut self.is_stopped, stopped) != stopped {
            self.signal(if stopped { Signal::SIGSTOP } else { Signal::SIGCONT });
        }
    }

    fn kill(&mut self) {
        if let Some(mut child) = self.child.take() {
            child.kill().and_then(|()| child.wait()).ok();
        }
    }
}
