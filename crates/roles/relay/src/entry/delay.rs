//! What an entry tells the phones of a batch that is taking longer than it offered.
//!
//! A batch that is slow must be waited for, since retries would slow every cascade more. One that
//! has stopped must be left at once.

use lanternwire_machine::Duration;
use lanternwire_protocol::{Offer, Placard, Says, Schedule};

use crate::held::{BatchState, HeldBatch};
use crate::node::Cx;
use crate::placement::Placement;

impl Placement {
    /// Asks for more time, shortly before a batch's phones would go to other doors for their answers.
    pub(super) fn mind_delay(&mut self, cx: &mut Cx) -> Duration {
        let (params, mut wait) = (self.place.roster.params, Duration::MAX);
        let time = cx.node.follower.clock().time(cx.io.now);
        // A late batch has stopped if it is small, or if no later hop has signed for it.
        let is_large = |held: &HeldBatch| matches!(&held.state, BatchState::Forwarded(one) if !one.transit.is_zero());
        let waiting = self.batches.iter().filter(|(_, one)| {
            is_large(one) && one.chain.receipts().len() > 1 && !one.is_doubted()
        });
        let offers = waiting.filter_map(|(batch, held)| {
            Some((*batch, held.audience.as_ref()?.offer.or(self.door.terms(batch.round))?))
        });
        for (batch, offer) in offers.collect::<Vec<_>>() {
            let most = 100 * Schedule::JOURNEY_ROUNDS as u32;
            let due =
                params.rounds(batch.round.0) + params.round() * (offer.answered_by() - 25) / 100;
            if offer.journey() >= most {
                continue;
            } else if due > time {
                wait = wait.min(due - time);
                continue;
            }
            let offer = Offer { journey: (offer.journey() * 2).clamp(100, most) as u16, ..offer };
            let placard = cx.node.signer.sign(Placard { batch, says: Says::Open(offer) });
            self.tell(&batch, |audience, _, out| audience.show(placard, out), cx);
            wait = Duration::ZERO;
        }
        wait
    }
}
