//! The proofs against one cascade's relays, and any two receipts that one signed across a restart.

use std::collections::BTreeSet;

use lanternwire_evidence::{accused, check_evidence};
use lanternwire_machine::NodeId;
use lanternwire_protocol::Evidence;
use lanternwire_protocol::wire::Message;

use crate::node::{Cx, Place};

#[derive(Default)]
pub struct Proofs {
    /// Each relay that has been accused, and whether of a lie. So each is passed on once.
    seen: BTreeSet<(NodeId, bool)>,
    /// In the order in which they came.
    lies: Vec<(NodeId, Evidence)>,
}

impl Proofs {
    /// Whom the first proof convicts. While a relay holds one it grants nothing.
    pub fn liar(&self) -> Option<NodeId> {
        Some(self.lies.first()?.0)
    }

    /// Takes evidence that a mate or a witness has shown, or that this relay has found for itself.
    pub fn take(&mut self, from: Option<NodeId>, evidence: Evidence, place: &Place, cx: &mut Cx) {
        let key = match &evidence {
            Evidence::Proof(proof) => (accused(proof).0, true),
            Evidence::Doubled(both) => (both[0].signer, false),
            _ => return,
        };
        if self.seen.contains(&key) {
            return;
        } else if from.is_some() && check_evidence(&place.roster, &evidence).is_err() {
            cx.node.totals.bad_messages += 1;
            return;
        }
        self.seen.insert(key);
        cx.node.totals.proofs += u64::from(from.is_none());
        // Whoever sent it may have told nobody else.
        let message = Message::Evidence(evidence.clone());
        match from.is_some_and(|from| cx.is_witness(from)) {
            true => place.tell_mates(&message, cx),
            false => place.announce(&message, cx),
        }
        if key.1 {
            let (epoch, cascade) = (place.roster.epoch.0, place.cascade);
            tracing::info!(
                epoch,
                cascade,
                "the cascade is closed: relay {} signed a lie",
                key.0.short()
            );
            self.lies.push((key.0, evidence));
        }
    }

    /// Once a round. A mate that has missed or forgotten the proof would hold the closed rounds
    /// against its neighbour, and a witness that lists the cascade may have missed it too. So
    /// may all of them, if the cascade was cut off from them until it had ended.
    pub fn repeat(&self, place: &Place, is_running: bool, cx: &mut Cx) {
        let seats = &place.roster.seats;
        let turn = (cx.round.0 as usize + place.hop.index()) % seats.len();
        for (_, proof) in &self.lies {
            let proof = Message::Evidence(proof.clone());
            cx.send(seats[turn].body.witness, &proof);
            if is_running {
                place.tell_mates(&proof, cx);
            }
        }
    }
}
