//! Obstruction that knows about escorts: failing only where that is free, and being slow but never
//! late.

use lanternwire_machine::{Duration, NodeId};
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{BatchId, Hop, Round, Summons};

use super::Behaviour::*;
use super::{Behaviour, HostileRelay};

/// The honest seats whose reports it can afford.
const FREE_SEATS: usize = 3;
/// An entry that fails one round in this many earns no vote for an escort.
const UNNOTICED: u64 = 3;
/// In hundredths of a round: what the dawdlers of one cascade add to a journey between them, the
/// longest that one keeps a message, and the longest under an escort.
const DAWDLE: (u32, u32, u32) = (260, 170, 62);

impl HostileRelay {
    pub(super) fn note_summons(&mut self, from: NodeId, summons: &Summons) {
        let roster = self.relay.follower().roster_of(&summons.batch);
        if roster.is_some_and(|one| one.escort(summons.batch.cascade, summons.level) == from) {
            let held = self.summoned.entry(summons.batch.epoch).or_insert((0, from, Round(0)));
            *held = (*held).max((summons.level, from, summons.batch.round));
        }
    }

    fn escort(&self, batch: &BatchId) -> Option<NodeId> {
        let (_, escort, until) = self.summoned.get(&batch.epoch)?;
        (batch.round <= *until).then_some(*escort)
    }

    /// Each relay has its own run of seats, so that the colluders of a cascade cover more of them.
    fn fears(&self, witness: NodeId) -> bool {
        let colluders = &self.relay.mixer().plan.colluders;
        let seats = self.relay.follower().newest().witnesses();
        let honest: Vec<_> = seats.filter(|one| !colluders.contains(one)).collect();
        let first = usize::from(self.identity.id().0[0]) % FREE_SEATS * FREE_SEATS;
        let mut free = honest.iter().cycle().skip(first).take(FREE_SEATS);
        honest.contains(&witness) && !free.any(|one| *one == witness)
    }

    /// What an evader does about one batch. `None` is to behave.
    pub(super) fn evasion(&self, batch: &BatchId) -> Option<Behaviour> {
        let (is_entry, escort) = (self.place(batch)?.0 == Hop::ENTRY, self.escort(batch));
        match (is_entry, escort) {
            (_, Some(escort)) if self.fears(escort) => None,
            (true, None) if !batch.round.0.is_multiple_of(UNNOTICED) => None,
            (true, _) => Some(KeepAnswers),
            (false, _) => Some(Deaf),
        }
    }

    /// How long a dawdler keeps a message.
    pub(super) fn dawdles(&self, batch: &BatchId, message: &Message) -> Option<Duration> {
        let (_, relays) = self.place(batch).filter(|_| self.does(Dawdle))?;
        let plan = &self.relay.mixer().plan;
        let holds = |(hop, _): (usize, _)| if hop % (relays.len() - 1) == 0 { 1 } else { 2 };
        let colluders = relays
            .iter()
            .enumerate()
            .filter(|(_, one)| one.id == self.identity.id() || plan.colluders.contains(&one.id));
        let most = if self.escort(batch).is_some() { DAWDLE.2 } else { DAWDLE.1 };
        let percent = most.min(DAWDLE.0 / colluders.map(holds).sum::<u32>());
        let round = self.relay.follower().network().params.round();
        matches!(message, Message::Batch(_) | Message::Answers(_)).then(|| round * percent / 100)
    }
}
