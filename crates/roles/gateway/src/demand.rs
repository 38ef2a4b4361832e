//! How many packets a seat's gateways are offered in a round, refused ones included. The seats set the
//! network's width by it. See "The width" in `docs/spec/documents.md`.

use std::collections::BTreeMap;

use lanternwire_follower::Follower;
use lanternwire_machine::{NodeId, Now};
use lanternwire_protocol::Round;

/// How far into a round, in percent, an instance counts. That is after the last slot, and its witness
/// counts later still.
const COUNTED: (u32, u32) = (80, 90);

#[derive(Default)]
pub struct Demand {
    /// Since the last count.
    offered: u32,
    counted: Option<Round>,
    /// At a witness: the last word of each of its seat's other gateways.
    instances: BTreeMap<NodeId, (Round, u32)>,
}

impl Demand {
    pub(crate) fn note_packet(&mut self) {
        self.offered = self.offered.saturating_add(1);
    }

    pub fn hear(&mut self, instance: NodeId, round: Round, packets: u32) {
        self.instances.insert(instance, (round, packets));
    }

    /// Gives a round's packets, once for each. A witness's include those of the other instances.
    pub fn count(
        &mut self,
        is_witness: bool,
        follower: &Follower,
        now: Now,
    ) -> Option<(Round, u32)> {
        let percent = if is_witness { COUNTED.1 } else { COUNTED.0 };
        let (length, clock) = (follower.network().round(), follower.clock());
        let time = clock.time(now).checked_sub(length * percent / 100)?;
        let round = Round((time.as_millis() / length.as_millis()) as u64);
        if !clock.is_settled(now) || self.counted == Some(round) {
            return None;
        }
        // One that has stood still may have read several rounds' packets at once.
        let rounds = round.0.saturating_sub(self.counted.replace(round).unwrap_or(round).0).max(1);
        let own = (u64::from(std::mem::take(&mut self.offered)) / rounds) as u32;
        self.instances.retain(|_, (of, _)| of.0.abs_diff(round.0) <= 1);
        Some((round, self.instances.values().fold(own, |all, (_, one)| all.saturating_add(*one))))
    }
}
