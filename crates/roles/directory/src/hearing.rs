//! Disputes that a witness holds back until both ends have had their say.
//!
//! A relay that is dead, paused or cut off must answer for a dispute alone. It can't say so until
//! it is back, and then its ping carries its setback. So a dispute goes to the authority only once
//! each end has pinged since.

use std::collections::BTreeMap;

use lanternwire_protocol::{Dispute, NodeId, Round, Signed};

/// A relay that has only just come back may not know the time or its place yet. It is heard in
/// this many rounds. They needn't be in a row, so that coming and going is no escape.
pub(crate) const NEWCOMER_ROUNDS: u64 = 3;

/// One for each signer.
#[derive(Default)]
pub(crate) struct Hearings(BTreeMap<NodeId, Hearing>);

struct Hearing {
    dispute: Signed<Dispute>,
    /// For each end that is still to be heard, the rounds in which it has pinged.
    awaited: BTreeMap<NodeId, Vec<Round>>,
}

impl Hearings {
    pub fn has(&self, signer: NodeId) -> bool {
        self.0.contains_key(&signer)
    }

    pub fn open(&mut self, dispute: Signed<Dispute>, ends: [NodeId; 2]) {
        let awaited = ends.map(|end| (end, Vec::new())).into();
        self.0.insert(dispute.signer, Hearing { dispute, awaited });
    }

    /// The disputes on which a relay has yet to be heard.
    pub fn awaiting(&self, relay: NodeId) -> impl Iterator<Item = &Signed<Dispute>> {
        self.0.values().filter(move |one| one.awaited.contains_key(&relay)).map(|one| &one.dispute)
    }

    /// Notes a ping, and gives the disputes that were waiting only for that.
    pub fn hear(&mut self, relay: NodeId, round: Round, is_steady: bool) -> Vec<Signed<Dispute>> {
        let heard = self.0.extract_if(.., |_, Hearing { awaited, .. }| {
            if let Some(rounds) = awaited.get_mut(&relay) {
                rounds.push(round);
                rounds.dedup();
                if is_steady || rounds.len() as u64 > NEWCOMER_ROUNDS {
                    awaited.remove(&relay);
                }
            }
            awaited.is_empty()
        });
        heard.map(|(_, hearing)| hearing.dispute).collect()
    }

    pub fn retain(&mut self, counts: impl Fn(&Dispute) -> bool) {
        self.0.retain(|_, hearing| counts(&hearing.dispute.body));
    }
}
