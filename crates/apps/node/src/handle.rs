//! How other threads reach a running machine.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex, PoisonError, mpsc};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use lanternwire_machine::{Io, Machine};
use mio::Waker;
use nix::libc;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM, SIGUSR1, SIGUSR2};

use crate::{Error, MonthlyCap, Reach, Traffic};

/// Commands that may wait for the node. Past this their senders block.
pub const MAX_COMMANDS: usize = 1024;

/// How a machine's advice ends when it knows of nothing wrong.
pub(crate) const ALL_IS_WELL: &str = "Nothing to do.";

type Work<M> = Box<dyn FnOnce(&mut M, &mut Io) + Send>;

pub enum Command<M> {
    Run(Work<M>),
    Count(mpsc::SyncSender<Traffic>),
    Reach(mpsc::SyncSender<Reach>),
    ForgetNetwork,
    ClosePublic,
    Stop,
}

/// The addresses that a node listens on, with the ports that it really got.
#[derive(Clone, Copy, Debug, Default, serde::Serialize, serde::Deserialize)]
pub struct Listening {
    pub peers: Option<SocketAddr>,
    pub public: Option<SocketAddr>,
    #[cfg(feature = "metrics")]
    pub metrics: Option<SocketAddr>,
}

/// A way to a node from any other thread. Cheap to clone. Calls that wait for the node must not
/// be made from the node's own thread.
pub struct Handle<M> {
    pub(crate) commands: mpsc::SyncSender<Command<M>>,
    pub(crate) waker: Arc<Waker>,
    pub(crate) cap: Arc<Mutex<Option<MonthlyCap>>>,
    pub listening: Listening,
}

#[derive(Debug, thiserror::Error)]
#[error("the node has stopped")]
pub struct Stopped;

impl<M> Clone for Handle<M> {
    fn clone(&self) -> Self {
        let (commands, waker, cap) = (self.commands.clone(), self.waker.clone(), self.cap.clone());
        Self { commands, waker, cap, listening: self.listening }
    }
}

impl<M: Machine + 'static> Handle<M> {
    /// Runs a closure on the machine and waits for its result. The machine is polled afterwards.
    pub fn with<R: Send + 'static>(
        &self,
        work: impl FnOnce(&mut M, &mut Io) -> R + Send + 'static,
    ) -> Result<R, Stopped> {
        let (answer, result) = mpsc::sync_channel(1);
        self.post(move |machine, io| drop(answer.send(work(machine, io))))?;
        result.recv().map_err(|_| Stopped)
    }

    /// Like [`Handle::with`], without waiting.
    pub fn post(&self, work: impl FnOnce(&mut M, &mut Io) + Send + 'static) -> Result<(), Stopped> {
        self.send(Command::Run(Box::new(work)))
    }

    pub fn traffic(&self) -> Result<Traffic, Stopped> {
        let (answer, result) = mpsc::sync_channel(1);
        self.send(Command::Count(answer))?;
        result.recv().map_err(|_| Stopped)
    }

    pub fn reach(&self) -> Result<Reach, Stopped> {
        let (answer, result) = mpsc::sync_channel(1);
        self.send(Command::Reach(answer))?;
        result.recv().map_err(|_| Stopped)
    }

    /// Forgets the names that were looked up, the idle connections and the [`Reach`], which may not hold on another network.
    pub fn forget_network(&self) -> Result<(), Stopped> {
        self.send(Command::ForgetNetwork)
    }

    /// Closes the public port, and waits for up to `patience` until its callers have had their answers.
    pub fn drain_public(&self, patience: Duration) -> Result<(), Stopped> {
        /// Callers have had this long to learn that the port is closing.
        const NOTICE: Duration = Duration::from_secs(1);
        self.send(Command::ClosePublic)?;
        let (began, mut busy_at) = (Instant::now(), Instant::now());
        while began.elapsed() < patience && busy_at.elapsed() < NOTICE {
            std::thread::sleep(Duration::from_millis(20));
            match self.traffic()? {
                Traffic { open_connections: 0, .. } => break,
                Traffic { open_requests: 1.., .. } => busy_at = Instant::now(),
                _ => {}
            }
        }
        Ok(())
    }

    /// Has the status show this under `"cap"`, from now on.
    pub fn report_cap(&self, cap: MonthlyCap) {
        *self.cap.lock().unwrap_or_else(PoisonError::into_inner) = Some(cap);
    }

    /// The machine's status, with the driver's [`Traffic`] under `"driver"`. What the driver finds
    /// wrong goes before the machine's `"advice"`, since it may be the cause of that.
    pub fn status(&self) -> Result<serde_json::Value, Stopped> {
        let mut status = self.with(|machine, _| machine.status())?;
        if let Some(fields) = status.as_object_mut() {
            let traffic = self.traffic()?;
            fields.insert("driver".into(), serde_json::json!(traffic));
            let cap = *self.cap.lock().unwrap_or_else(PoisonError::into_inner);
            fields.extend(cap.map(|cap| ("cap".into(), serde_json::json!(cap))));
            if let Some(found) = traffic.trouble() {
                let own = fields.get("advice").and_then(|it| it.as_str()).unwrap_or_default();
                let advice = format!("{found} {}", own.trim_end_matches(ALL_IS_WELL));
                fields.insert("advice".into(), advice.trim_end().into());
            }
        }
        Ok(status)
    }

    /// Asks the node to send what it has queued, for up to a second, and stop.
    pub fn stop(&self) {
        self.send(Command::Stop).ok();
    }

    /// At a signal to stop, runs `prepare` and then stops the node. A further SIGINT stops it
    /// without waiting for that.
    pub fn stop_on_signal(
        &self,
        prepare: impl FnOnce(&Self) + Send + 'static,
    ) -> Result<(), Error> {
        let (patient, hasty) = (self.clone(), self.clone());
        let orderly = move || {
            prepare(&patient);
            patient.stop();
        };
        on_stop_signal(orderly, move || hasty.stop())
    }

    fn send(&self, command: Command<M>) -> Result<(), Stopped> {
        self.commands.send(command).map_err(|_| Stopped)?;
        self.waker.wake().map_err(|_| Stopped)
    }
}

/// Runs `orderly` on another thread at the first SIGINT or SIGTERM, and `hasty` at a further SIGINT.
/// A further SIGTERM is only the same request again. SIGHUP counts as one, unless this process was
/// started to ignore it, or [`ignore_hangups`] was called.
pub fn on_stop_signal(
    orderly: impl FnOnce() + Send + 'static,
    hasty: impl FnOnce() + Send + 'static,
) -> Result<(), Error> {
    let mut signals = signal_hook::iterator::Signals::new([SIGINT, SIGTERM])?;
    if is_unheeded(SIGHUP)? {
        signals.add_signal(SIGHUP)?;
    }
    std::thread::Builder::new().name("signals".into()).spawn(move || {
        let mut signals = signals.forever();
        signals.next();
        std::thread::spawn(orderly);
        signals.find(|signal| *signal == SIGINT);
        hasty();
    })?;
    Ok(())
}

/// A server carries on through the signals that a closed terminal and a log rotation send.
pub fn ignore_hangups() -> Result<(), Error> {
    [SIGHUP, SIGUSR1, SIGUSR2].into_iter().try_for_each(|signal| {
        signal_hook::flag::register(signal, Arc::default()).map(drop).map_err(Error::System)
    })
}

/// Whether the signal would kill this process.
fn is_unheeded(signal: i32) -> std::io::Result<bool> {
    // SAFETY: zeros are a valid `sigaction`, and with no new action the call only fills this one in.
    #[allow(unsafe_code, reason = "no safe wrapper only reads it")]
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        nix::errno::Errno::result(libc::sigaction(signal, std::ptr::null(), &raw mut action))?;
        Ok(action.sa_sigaction == libc::SIG_DFL)
    }
}

/// A node on a thread of its own. Dropping this stops the node and waits for it.
pub struct Running<M: Machine + 'static> {
    pub(crate) handle: Handle<M>,
    pub(crate) thread: Option<JoinHandle<()>>,
}

impl<M: Machine + 'static> Running<M> {
    pub fn handle(&self) -> Handle<M> {
        self.handle.clone()
    }

    /// Waits until something else stops the node.
    pub fn wait(mut self) {
        if let Some(Err(panic)) = self.thread.take().map(JoinHandle::join) {
            std::panic::resume_unwind(panic);
        }
    }
}

impl<M: Machine + 'static> std::ops::Deref for Running<M> {
    type Target = Handle<M>;

    fn deref(&self) -> &Handle<M> {
        &self.handle
    }
}

impl<M: Machine + 'static> Drop for Running<M> {
    fn drop(&mut self) {
        self.handle.stop();
        // A panic on the node's thread has already been printed.
        self.thread.take().map(JoinHandle::join);
    }
}
