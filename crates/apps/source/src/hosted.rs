//! A phone as its app runs it: on screen, for a while in the background, or not at all.
//!
//! Whether it is on the network follows only from the app's calls and the clock. No
//! message makes a run longer or shorter. Off the network it has no connection, and never wakes.

use std::collections::BTreeSet;
use std::sync::mpsc;

use lanternwire_client::Pace;
use lanternwire_machine::{Action, Awake, CallId, Duration, Input, Io, Machine, Session, Steady};
use lanternwire_transport::reach::Reach;

use crate::platform::FileDisk;
use crate::{Connection, Handset, SourceError, Status};

pub struct Hosted {
    pub phone: Handset,
    /// It runs until it is suspended.
    pub is_resumed: bool,
    /// Either gives it an active phone's slots while it is resumed.
    pub is_on_screen: bool,
    pub stays_active: bool,
    has_network: bool,
    runs: Vec<Run>,
    /// When it left the network, if it is off it.
    left: Option<Awake>,
    calls: BTreeSet<CallId>,
    sessions: BTreeSet<Session>,
    /// Calls that were hung up on leaving. The phone is told once it is back, or it would call again.
    cut: BTreeSet<CallId>,
    /// Is nudged whenever something may have changed.
    pub watcher: Option<mpsc::SyncSender<()>>,
    pub longest_sleep: Duration,
    /// Its folder, if that is a real one.
    folder: Option<FileDisk>,
}

struct Run {
    deadline: Steady,
    over: mpsc::Sender<Result<(), SourceError>>,
}

impl Hosted {
    pub fn new(phone: Handset, is_resumed: bool, folder: Option<FileDisk>) -> Self {
        let (runs, left, calls, sessions, cut, watcher) = Default::default();
        let (has_network, longest_sleep) = (true, Duration::MAX);
        Self {
            phone,
            is_resumed,
            is_on_screen: false,
            stays_active: false,
            has_network,
            runs,
            left,
            calls,
            sessions,
            cut,
            watcher,
            longest_sleep,
            folder,
        }
    }

    pub fn is_running(&self) -> bool {
        self.has_network && (self.is_resumed || !self.runs.is_empty())
    }

    fn pace(&self) -> Pace {
        match (self.is_resumed, self.runs.iter().map(|run| run.deadline).max()) {
            (true, None) if !self.is_on_screen && !self.stays_active => Pace::Steady,
            (true, _) => Pace::Active { until: None },
            (false, until) => Pace::Active { until },
        }
    }

    /// Begins a run, and answers once that is over.
    pub fn run_for(&mut self, time: Duration, io: &Io) -> mpsc::Receiver<Result<(), SourceError>> {
        let (over, answer) = mpsc::channel();
        self.runs.push(Run { deadline: io.now.steady + time, over });
        answer
    }

    pub fn end_runs(&mut self, io: &Io) {
        self.runs.iter_mut().for_each(|run| run.deadline = io.now.steady);
    }

    pub fn change_network(&mut self, has_network: bool, io: &mut Io) {
        self.has_network = has_network;
        self.leave_network(io);
    }

    /// Off the network, its connection is as it was on leaving.
    pub fn report(&self, mut reach: Reach, now: Awake) -> Status {
        let then = self.left.unwrap_or(now);
        reach.quiet = reach.quiet.saturating_sub(now - then);
        let status = self.phone.report(&reach, then);
        let connection = if self.has_network { status.connection } else { Connection::Offline };
        Status { connection, trouble: connection.trouble().map(str::to_owned), ..status }
    }

    pub fn nudge(&self) {
        self.watcher.iter().for_each(|watcher| _ = watcher.try_send(()));
    }

    fn leave_network(&mut self, io: &mut Io) {
        if self.left.is_none() {
            self.left = Some(io.now.awake);
            self.phone.leave_network(io);
            self.note_calls(io);
            self.cut = std::mem::take(&mut self.calls);
            io.actions.extend(self.cut.iter().copied().map(Action::HangUp));
            // A try that has hedged keeps a connection of its own until it ends.
            io.actions
                .extend(std::mem::take(&mut self.sessions).into_iter().map(Action::EndSession));
        }
    }

    fn join_network(&mut self, io: &mut Io) {
        if self.left.take().is_some() {
            self.phone.join_network(io);
            for call in std::mem::take(&mut self.cut) {
                self.phone.handle(Input::Ended { call }, io);
            }
        }
    }

    fn note_calls(&mut self, io: &Io) {
        for action in io.actions.iter() {
            match action {
                Action::Call { call, connection, .. } => {
                    self.calls.insert(*call);
                    if let lanternwire_machine::Connection::Shared(session) = connection {
                        self.sessions.insert(*session);
                    }
                }
                Action::EndSession(session) => _ = self.sessions.remove(session),
                Action::HangUp(call) => _ = self.calls.remove(call),
                _ => {}
            }
            self.nudge();
        }
    }
}

impl Machine for Hosted {
    fn handle(&mut self, input: Input, io: &mut Io) {
        let is_open = match &input {
            Input::Reply { call, .. } => self.calls.contains(call),
            Input::Ended { call } => self.calls.remove(call),
            _ => false,
        };
        if is_open {
            self.phone.handle(input, io);
            self.note_calls(io);
            self.nudge();
        }
    }

    fn arriving(&mut self, call: CallId, bytes: usize, io: &mut Io) {
        self.phone.arriving(call, bytes, io);
    }

    fn poll(&mut self, io: &mut Io) -> Duration {
        let (now, mut wait) = (io.now.steady, self.longest_sleep);
        let mut network_wait = Duration::MAX;
        if self.is_running() {
            self.join_network(io);
            self.phone.set_pace(self.pace(), io);
            network_wait = self.phone.use_network(io);
        }
        wait = wait.min(self.phone.keep_house(io));
        // A run waits for a network, since the system starts one just as that returns.
        let over = Vec::from_iter(self.runs.extract_if(.., |run| now >= run.deadline));
        match self.is_running() {
            true => wait = wait.min(network_wait),
            false => self.leave_network(io),
        }
        for run in over {
            // The system may end the process as soon as the run has returned.
            run.over.send(if self.is_resumed { Ok(()) } else { self.phone.stop(io) }).ok();
        }
        self.note_calls(io);
        self.folder.iter().filter(|_| wait == Duration::MAX).for_each(FileDisk::rest);
        self.runs.iter().map(|run| run.deadline - now).fold(wait, Ord::min)
    }

    fn status(&self) -> serde_json::Value {
        self.phone.status()
    }
}
