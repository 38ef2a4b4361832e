//! Host 0's merged record. Hosts send it frames of their tapes, and get the roundup in return.
//! Nothing that it sends or takes is ever run.

use std::collections::BTreeMap;
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use anyhow::{Result, bail};
use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_protocol::{Digest, codec};
use lanternwire_trial::{Cast, Conductor, FaultKind, Phase, Record, Role, Run};

use crate::now_ms;
use crate::progress::Progress;
use crate::setup::{Roundup, Setup};
use crate::tape::{Frame, read_frame, write_frame};

/// A connection that is silent for this long is dropped. Its host dials again.
const IDLE: Duration = Duration::from_secs(30);

/// The time that hosts get to start their processes, beyond the epochs that time 0 may take.
const STARTING_MS: u64 = 180_000;

/// The late nodes start this many rounds after the others, even if keys are still missing.
const KEY_ROUNDS: u64 = 20;

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Upload {
    pub setup: Digest,
    pub host: usize,
    /// When this start of the host's lab began. It changes when a host rejoins.
    pub began_ms: u64,
    pub frames: Vec<Frame>,
}

/// `None` if the two hosts were not given the same run.
pub type Acknowledgement = Option<Roundup>;

pub struct Hub {
    cast: Arc<Cast>,
    setup: Setup,
    digest: Digest,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    record: Record,
    conductor: Conductor,
    roundup: Roundup,
    /// The offset of the last frame taken from each host's tapes.
    taken: BTreeMap<(usize, String), u64>,
    hosts: BTreeMap<usize, Heard>,
    all_up_ms: Option<u64>,
}

#[derive(Clone, Copy)]
struct Heard {
    began_ms: u64,
    at_ms: u64,
    told: Phase,
}

impl Hub {
    pub fn start(setup: Setup, conductor: Conductor, listener: TcpListener) -> Result<Arc<Self>> {
        let roundup = Roundup { start_ms: now_ms(), ..Roundup::default() };
        let hub = Arc::new(Self {
            cast: setup.cast(roundup.start_ms)?,
            digest: setup.digest(),
            setup,
            state: Mutex::new(State { roundup, conductor, ..State::default() }),
        });
        let serving = hub.clone();
        std::thread::spawn(move || {
            for stream in listener.incoming().flatten() {
                // Each connection's thread holds one reference.
                if Arc::strong_count(&serving) < 16 + 4 * serving.setup.layout.hosts.len() {
                    let hub = serving.clone();
                    std::thread::spawn(move || hub.serve(&stream));
                }
            }
        });
        Ok(hub)
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn serve(&self, stream: &TcpStream) -> Result<()> {
        stream.set_read_timeout(Some(IDLE))?;
        stream.set_nodelay(true)?;
        loop {
            let upload: Upload = codec::decode(&read_frame(stream)?)?;
            let is_ours =
                upload.setup == self.digest && upload.host < self.setup.layout.hosts.len();
            let receipt: Acknowledgement = is_ours.then(|| self.take(upload));
            write_frame(stream, &receipt)?;
        }
    }

    fn take(&self, Upload { host, began_ms, frames, .. }: Upload) -> Roundup {
        let state = &mut *self.state();
        let heard = Heard { began_ms, at_ms: now_ms(), told: state.roundup.phase };
        if let Some(last) = state.hosts.insert(host, heard).filter(|last| last.began_ms != began_ms)
        {
            for node in self.setup.layout.nodes_on(host) {
                state.record.outage(node, FaultKind::Restart, last.at_ms, Some(heard.at_ms));
            }
            state.record.count("hosts that rejoined", 1);
        }
        for Frame { tape, offset, bytes } in frames {
            let key = (host, tape);
            if state.taken.get(&key).is_none_or(|last| *last < offset) {
                state.taken.insert(key, offset);
                match codec::decode(&bytes) {
                    Ok(record) => state.record.merge(record),
                    Err(_) => state.record.count("torn records", 1),
                }
            }
        }
        state.roundup
    }

    /// Moves the run on as far as the record allows.
    pub fn conduct(&self) -> Result<Roundup> {
        let state = &mut *self.state();
        if state.roundup.phase == Phase::Over {
            return Ok(state.roundup);
        }
        let (plan, record, now_ms) = (&self.cast.plan, &state.record, now_ms());
        let mut awaited = plan.nodes().filter(|node| !node.role.starts_late());
        let mut hosts = self.setup.layout.hosts.iter().enumerate();
        let missing = (hosts.find(|(host, _)| !state.hosts.contains_key(host)))
            .map(|(_, name)| format!("the host {name}"))
            .or(awaited.find(|node| !record.peak_kib.contains_key(node)).map(|n| n.to_string()));
        if missing.is_none() {
            let waited_ms = now_ms - *state.all_up_ms.get_or_insert(now_ms);
            let has_keys = record.backlog.contains_key(&Role::Observer.node(0));
            state.roundup.assembled |= has_keys || waited_ms > KEY_ROUNDS * plan.params.round_ms;
        }
        state.roundup.phase = state.conductor.step(&self.cast, record, now_ms);
        state.roundup.zero_ms = state.conductor.zero_ms();
        if state.roundup.phase == Phase::Starting {
            if let Some((node, _, how)) = record.crashes.first() {
                bail!("{node} ended before the run began ({how})");
            }
            let since_ms = state.all_up_ms.unwrap_or(state.roundup.start_ms);
            let rounds = KEY_ROUNDS + 2 * plan.params.epoch_rounds;
            match missing {
                Some(node) if now_ms > since_ms + STARTING_MS => {
                    bail!("{node} never reported; check that every host was started, and the logs")
                }
                None if now_ms > since_ms + STARTING_MS / 6 + rounds * plan.params.round_ms => {
                    bail!("no epoch with cascades began while the phones were ready; see the logs")
                }
                _ => {}
            }
        }
        Ok(state.roundup)
    }

    /// Ends the run, waits a little for every host to hear so, and gives up the record.
    pub fn finish(&self) -> Record {
        self.state().roundup.phase = Phase::Over;
        let deadline_ms = now_ms() + 3000;
        let all_told = || self.state().hosts.values().all(|heard| heard.told == Phase::Over);
        while now_ms() < deadline_ms && !all_told() {
            std::thread::sleep(Duration::from_millis(20));
        }
        std::mem::take(&mut self.state().record)
    }

    pub fn is_cut_short(&self) -> bool {
        self.state().conductor.is_cut_short()
    }

    /// A few lines on how the run goes, if they are due.
    pub fn progress(&self, progress: &mut Progress) -> Option<String> {
        let State { record, roundup, .. } = &*self.state();
        let zero_ms = roundup.zero_ms.filter(|_| roundup.phase != Phase::Over)?;
        progress.report(&Run::new(&self.cast, record, zero_ms), roundup.phase, now_ms())
    }
}
