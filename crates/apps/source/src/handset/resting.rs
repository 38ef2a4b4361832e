//! What a phone does between its slots, and while its app keeps it off the network.

use lanternwire_client::Pace;
use lanternwire_machine::{Duration, Io};

use super::{BREATH, Handset, ME};

impl Handset {
    /// Does the work that needs no network, and says how long it is until there is more.
    pub(crate) fn keep_house(&mut self, io: &mut Io) -> Duration {
        self.heed_wipe(io);
        let has_work = self.phones.seal_next(ME, io) || self.prepare(io);
        let wait = if has_work { BREATH } else { Duration::MAX };
        self.take_events(io);
        wait.min(self.keep_beat(io))
    }

    /// Does the rest, and says how long it is until there is more.
    pub(crate) fn use_network(&mut self, io: &mut Io) -> Duration {
        let wait = lanternwire_machine::Machine::poll(&mut self.phones, io);
        self.phones.lull().map_or(wait, |ends| wait.max(ends - io.now.steady))
    }

    pub(crate) fn set_pace(&mut self, pace: Pace, io: &Io) {
        self.phones.set_pace(pace, io.now);
    }

    /// Takes one short step towards sealing what is unsealed, if there is one to take.
    #[cfg(target_family = "wasm")]
    pub(crate) fn seal_next(&mut self, io: &mut Io) -> bool {
        self.phones.seal_next(ME, io)
    }

    /// Whether a message of an open vault has yet to be sealed.
    #[cfg(target_family = "wasm")]
    pub(crate) fn has_unsealed(&self) -> bool {
        let mut messages = self.threads().into_iter().flatten().flat_map(|one| one.messages);
        messages.any(|one| one.hindrance.as_deref() == Some(super::UNSEALED))
    }

    /// A trace would otherwise be made wherever the phone next had a network.
    pub(crate) fn leave_network(&mut self, io: &mut Io) {
        self.withdraw_traces(io);
        self.phones.hang_up(ME, io);
        self.set_pace(Pace::Steady, io);
    }

    /// The time for which it was away is no sign of an outage.
    pub(crate) fn join_network(&mut self, io: &Io) {
        self.last_answer = io.now.awake;
    }
}
