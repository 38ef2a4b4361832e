//! A stop costs its relay a lapse, and no rest.
//!
//! No repair finds a relay absent that stopped just before a draw, or while the seats were away. Its
//! setback would then answer for any dispute, which rests it. So it owns to a lapse instead.

use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{Dispute, Drain, Schedule, Signed};

use crate::node::Cx;

/// Takes a dispute that a witness has shown. It signs only if it has started since that place began,
/// and within the rounds for which its setback would answer, so each start is one lapse at most.
pub fn answer_for_stop(dispute: &Signed<Dispute>, cx: &mut Cx) {
    let (Dispute { batch, hop, against }, start) =
        (dispute.body.clone(), cx.node.follower.clock().round_at_start());
    if let Some(place) = cx.node.place(&batch)
        && [hop, against].contains(&place.hop)
        && cx.node.follower.clock().is_settled(cx.io.now)
        && cx.node.began_before_start(place.roster.starts)
        && batch.round.0.abs_diff(start.0) <= Schedule::RECENT_ROUNDS
        && cx.node.follower.running(batch.round).epoch == batch.epoch
        && place.roster.check(dispute).is_ok()
    {
        let drain = Drain { batch: place.batch(batch.round.min(start)), hop: place.hop };
        let drain = Message::Drain(Box::new(cx.node.signer.sign(drain)));
        cx.node.follower.tell_witnesses(&drain, cx.io);
    }
}
