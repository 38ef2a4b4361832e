//! What a phone does between its slots, and while its app keeps it off the network.

use lanternwire_client::Lull;
use lanternwire_machine::{Duration, Io};

use super::{BREATH, Handset, ME};

/// All but about one packet in a hundred are answered within this many rounds of their call.
const ANSWER_ROUNDS: u64 = 2;

impl Handset {
    /// Does the work that needs no network, and says how long it is until there is more.
    pub(crate) fn keep_house(&mut self, io: &mut Io) -> Duration {
        self.heed_wipe(io);
        let wait = if self.phones.seal_next(ME, io) { BREATH } else { Duration::MAX };
        self.take_events(io);
        wait.min(self.keep_beat(io))
    }

    /// Does the rest, and says how long it is until there is more. It misses a slot unless it `may_send`.
    pub(crate) fn use_network(&mut self, may_send: bool, io: &mut Io) -> Duration {
        self.phones.set_awake(move |_, _| may_send);
        let wait = lanternwire_machine::Machine::poll(&mut self.phones, io);
        self.lull().map_or(wait, |lull| wait.max(lull.ends - io.now.steady))
    }

    pub(crate) fn lull(&self) -> Option<Lull> {
        self.phones.lull()
    }

    pub(crate) fn answer_time(&self) -> Duration {
        self.roster().params.rounds(ANSWER_ROUNDS)
    }

    /// A trace would otherwise be made wherever the phone next had a network.
    pub(crate) fn leave_network(&mut self, io: &mut Io) {
        self.withdraw_traces(io);
        self.phones.hang_up(ME, io);
    }

    /// The time for which it was away is no sign of an outage.
    pub(crate) fn join_network(&mut self, io: &Io) {
        self.last_answer = io.now.awake;
    }
}
