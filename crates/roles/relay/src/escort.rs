//! The witness that a cascade's traffic goes through, once enough seats have voted for that.
//!
//! Invariant: whatever this hop makes in a summoned round goes to the escort, however its cause
//! came. The escort reports a hop that it hears nothing from, so no neighbour may be able to draw
//! this one off its path.

use lanternwire_machine::{Bytes, NodeId};
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{BatchId, Hop, Round, Summons};

use crate::bridge::{Through, Way};
use crate::node::Cx;
use crate::placement::Placement;
use crate::signal::{Body, Signal};

impl Placement {
    /// Only the escort of a level can keep it going. An escort whose level is over is shown so.
    pub fn take_summons(&mut self, from: NodeId, mut summons: Summons, cx: &mut Cx) {
        let (roster, cascade) = (&self.place.roster, self.place.cascade);
        let is_escort = from == roster.escort(cascade, summons.level);
        let last = if is_escort { roster.starts.max(cx.round) + 2 } else { roster.starts - 1 };
        summons.batch.round = summons.batch.round.min(last);
        match &mut self.summons {
            Some(held) if held.level > summons.level => {
                cx.send(from, &Message::Summons(Box::new(held.clone())));
            }
            Some(held) if held.level == summons.level => {
                held.batch.round = held.batch.round.max(summons.batch.round);
                // The escort would otherwise hold the closing against the entry.
                let ground = self.ground(cx.round).filter(|_| self.place.hop == Hop::ENTRY);
                ground.into_iter().for_each(|ground| cx.send(from, &ground));
            }
            _ if summons.is_warranted(cx.node.follower.network(), roster) => {
                if let Some(over) = self.summons.replace(summons.clone()) {
                    let shown = Message::Summons(Box::new(summons));
                    cx.send(roster.escort(cascade, over.level), &shown);
                    self.leave_escort();
                }
            }
            _ => cx.node.totals.bad_messages += 1,
        }
    }

    /// The witness that escorts a round.
    pub fn escort_of(&self, round: Round) -> Option<NodeId> {
        let summons = self.summons.as_ref().filter(|summons| round <= summons.batch.round)?;
        Some(self.place.roster.escort(self.place.cascade, summons.level))
    }

    /// A signal between a door and the entry, and the way that it takes.
    pub fn signal(&self, to: Hop, batch: BatchId, body: Body, escorted: bool) -> (Way, Bytes) {
        let escort = self.escort_of(batch.round).filter(|_| escorted);
        let through = escort.map(|server| Through { server, batch, hops: (self.place.hop, to) });
        (Way { peer: self.place.relay(to), through }, Signal { batch, body }.encode())
    }
}
