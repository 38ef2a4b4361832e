//! The calls with which an app says when its phone runs. See `docs/guides/apps.md`.

use std::time::Duration;

use lanternwire_machine::Io;

use super::Source;
use crate::hosted::Hosted;
use crate::{SourceError, Status};

/// A longer run is cut to this.
const LONGEST_RUN: Duration = Duration::from_secs(86_400);

#[cfg_attr(feature = "bindings", uniffi::export)]
impl Source {
    /// Runs the phone until `suspend`. Call it whenever the app comes on screen, used or not. It
    /// includes `on_screen`.
    pub fn resume(&self) -> Result<(), SourceError> {
        self.afresh(|hosted, io| {
            (hosted.is_resumed, hosted.is_on_screen) = (true, true);
            hosted.phone.show(Duration::MAX, io);
        })
    }

    /// Saves, and returns. The phone runs on for this long and then suspends, so a tip leaves though the app is
    /// closed right after Send. Call it with 25 seconds whenever the app leaves the screen, used or not.
    pub fn suspend_after(&self, milliseconds: u64) -> Result<(), SourceError> {
        let time = Duration::from_millis(milliseconds).min(LONGEST_RUN);
        self.afresh(move |hosted, io| drop(hosted.run_for(time, io)))?;
        self.suspend()
    }

    /// Saves, closes every connection and stops waking. It doesn't lock the vault, or end a run.
    pub fn suspend(&self) -> Result<(), SourceError> {
        self.hosted(|hosted, _| hosted.is_resumed = false)?;
        self.save()
    }

    /// Runs the phone for the system's scheduler, and sends what is in the outbox, with no passphrase.
    /// It returns at the deadline, whatever is waiting. Without a network it waits for one, asleep.
    pub fn run_for(&self, milliseconds: u64) -> Result<Status, SourceError> {
        let time = Duration::from_millis(milliseconds).min(LONGEST_RUN);
        let over = self.afresh(move |hosted, io| hosted.run_for(time, io))?;
        over.recv().map_err(SourceError::system)??;
        self.status()
    }

    /// Makes any `run_for` that has begun return now, as when the system takes its time back.
    pub fn end_run(&self) -> Result<(), SourceError> {
        self.hosted(|hosted, io| hosted.end_runs(io))
    }

    /// Call it when the device changes its network, loses it or gets one. The phone drops its
    /// connections and what it knew of the old one. Without a network it doesn't wake.
    pub fn network_changed(&self, available: bool) -> Result<(), SourceError> {
        self.node.forget_network().map_err(SourceError::system)?;
        self.hosted(move |hosted, io| hosted.change_network(available, io))
    }
}

impl Source {
    /// For a program that has no readers: sends as an app on screen does for as long as it runs, so that
    /// its pace shows nothing of when it is used.
    pub fn stay_active(&self) -> Result<(), SourceError> {
        self.hosted(|hosted, _| hosted.stays_active = true)
    }

    /// A phone that is off the network may come back on another.
    fn afresh<R: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Hosted, &mut Io) -> R + Send + 'static,
    ) -> Result<R, SourceError> {
        if !self.hosted(|hosted, _| hosted.is_running())? {
            self.node.forget_network().map_err(SourceError::system)?;
        }
        self.hosted(work)
    }
}
