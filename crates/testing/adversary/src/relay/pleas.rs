//! What an obstructor says of its links in its pings. It keeps back what the honest relay would say.

use lanternwire_machine::Io;
use lanternwire_protocol::wire::Ping;
use lanternwire_protocol::{Dispute, Mishap, Pleas, Setback, Signed};

use super::Behaviour::*;
use super::HostileRelay;

/// How far behind the time in a backdated ping is.
const BACKDATE_ROUNDS: u64 = 4;

impl HostileRelay {
    pub(super) fn reword(&mut self, ping: &mut Ping, io: &Io) -> Option<()> {
        let follower = self.relay.follower();
        let round = Some(follower.round(io.now)).filter(|round| self.cheat().is_active(*round))?;
        ping.pleas = Pleas::default();
        if self.does(Backdate) {
            let by = follower.network().rounds(BACKDATE_ROUNDS).as_micros();
            ping.time = ping.time.map(|time| time - by as u64);
        }
        let (batch, hop) = self.own_batch(round)?;
        let (_, relays) = self.place(&batch)?;
        let mut neighbours = hop.next().into_iter().chain(hop.previous());
        let honest = neighbours.find(|other| self.is_honest(relays[other.index()].id));
        if self.does(FeignSetback) {
            let setback = Setback { batch, hop, cause: Mishap::Swamped };
            ping.pleas.setback = Some(Signed::new(setback, &self.identity));
        } else if let Some(against) = honest.filter(|_| self.does(Quarrel) && self.pick(&batch, 0))
        {
            ping.pleas.dispute = Some(Signed::new(Dispute { batch, hop, against }, &self.identity));
        }
        Some(())
    }
}
