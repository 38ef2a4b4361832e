//! The dispute and the setback that ride in this relay's pings.

use lanternwire_machine::NodeId;
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{BatchId, Dispute, Hop, Pleas, Round, Schedule, Setback, Signed};

use super::tally::Tally;
use super::{Ground, Plea};
use crate::node::{Cx, Node, Place};

/// A mishap may still fail a batch this many rounds later, and a failure may have been caused by a
/// line that was full this long before.
pub const AFTERMATH_ROUNDS: u64 = Setback::AFTERMATH_ROUNDS;

/// What a dispute is for.
#[derive(Clone, Copy)]
pub enum Failure {
    /// A batch of this round was lost or late on the link itself.
    Batch(Round),
    /// Bad rounds, up to this one. A relay's own mishap can keep its cascade shut long after it.
    Rounds(Round),
}

#[derive(Default)]
pub struct Pleading(Pleas, Option<Ground>);

impl Pleading {
    pub fn plea(&self) -> Option<Plea> {
        Some(Plea { round: self.0.setback.as_ref()?.body.batch.round, ground: self.1? })
    }

    /// Returns whether it signed one. A dispute is never signed again for the same failure, or it
    /// would outlast the setback that answers it.
    pub fn dispute(&mut self, place: &Place, against: Hop, failure: Failure, cx: &mut Cx) -> bool {
        let (Failure::Batch(round) | Failure::Rounds(round)) = failure;
        let Pleas { dispute: held, setback, .. } = &self.0;
        // Its own setback would answer for the dispute, and let the other end go. It signs for the
        // first round after that a round early, before a mate whom the setback no longer answers.
        // Such a dispute is renewed like any other, or the next hop's tally would fill first.
        let standing = held.as_ref().filter(|_| self.has_disputed(place, against));
        let failed = match failure {
            Failure::Batch(round) => Some(round),
            Failure::Rounds(_) => standing.map(|one| one.body.batch.round),
        };
        let is_over = |own: &Setback| failed.is_some_and(|round| own.is_over_by(round));
        let answering =
            setback.as_ref().filter(|own| answers_for(&own.body, place, cx) && !is_over(&own.body));
        let free = answering.map(|own| own.body.batch.round + Schedule::RECENT_ROUNDS + 1);
        let batch = place.batch(round.max(place.roster.starts).max(free.unwrap_or_default()));
        if free > Some(cx.round + 1)
            || held.as_ref().is_some_and(|held| held.body.batch.round >= batch.round)
        {
            return false;
        }
        if held.is_none() {
            let with = place.relay(against).short();
            tracing::warn!(%with, "a link has failed, so its ends will rest");
        }
        let signed = cx.node.signer.sign(Dispute { batch, hop: place.hop, against });
        show(place, &signed, None, cx);
        self.0.dispute = Some(signed);
        true
    }

    pub fn has_disputed(&self, place: &Place, other: Hop) -> bool {
        self.0.dispute.iter().any(|own| place.carries(&own.body.batch) && own.body.against == other)
    }

    /// Shows its dispute to this cascade again.
    pub fn repeat(&self, place: &Place, cx: &mut Cx) {
        let own = self.0.dispute.iter().filter(|own| place.carries(&own.body.batch));
        own.for_each(|own| show(place, own, None, cx));
    }

    /// Gives the pings their pleas. `mishap` is the last that it answers for.
    pub fn plead(&mut self, mishap: Option<(Round, Ground)>, is_unsure: bool, cx: &mut Cx) {
        self.0.is_unsure = is_unsure;
        let (Node { follower, signer, .. }, now) = (&mut *cx.node, cx.round);
        // It may have lost its place while it was away, and be disputed for that place all the same.
        let setback = |(round, ground): (Round, Ground)| {
            (round + Tally::ROUNDS >= now).then_some(())?;
            let rosters =
                follower.rosters().rev().filter(|one| one.starts <= round + ground.reach());
            let mut recent = rosters.take_while(|one| {
                let next = follower.roster(one.epoch + 1);
                next.is_none_or(|next| next.starts + Schedule::RECENT_ROUNDS >= round)
            });
            let (roster, (cascade, hop)) =
                recent.find_map(|one| Some((one, one.place_of(signer.id())?)))?;
            let batch = roster.batch(cascade, roster.starts.max(round));
            Some((Setback { batch, hop, cause: ground.kind() }, ground))
        };
        let start = (follower.clock().round_at_start(), Ground::Restarted);
        let wanted = mishap.and_then(setback).or_else(|| setback(start));
        let Pleas { dispute, setback, .. } = &mut self.0;
        let lasts = |batch: &BatchId, rounds| now <= batch.round + rounds;
        // After a start it knows the time before it knows its newest place, and an older one's may be spent.
        if let Some((new, ground)) =
            wanted.filter(|(new, _)| setback.as_ref().is_none_or(|held| new.follows(&held.body)))
        {
            let is_renewed = setback.as_ref().is_some_and(|held| held.body.batch.round + 1 >= now);
            if self.1.replace(ground) != Some(ground) || !is_renewed {
                tracing::warn!(?ground, round = %new.batch.round, "its own line or machine has failed it");
            }
            *setback = Some(signer.sign(new));
        }
        dispute.take_if(|one| !lasts(&one.body.batch, Schedule::RECENT_ROUNDS));
        setback.take_if(|one| !lasts(&one.body.batch, Tally::ROUNDS));
        follower.plead(self.0.clone(), cx.io);
    }
}

/// Whether a setback would answer for a dispute in this place. It wouldn't if it is from an earlier one, or an
/// honest witness says that it is spent. Holding a dispute back would then leave this relay to be disputed
/// with nothing to plead.
fn answers_for(own: &Setback, place: &Place, cx: &Cx) -> bool {
    let follower = &cx.node.follower;
    let spent = follower.pongs(cx.io.now).filter(|(_, pong)| pong.answered >= own.batch.epoch);
    (own.batch.epoch >= place.roster.epoch || own.batch.round >= place.roster.starts)
        && spent.count() < follower.newest().thresholds().some_honest
}

/// Passes a dispute along the cascade, away from the relay that it came from.
pub fn show(place: &Place, dispute: &Signed<Dispute>, from: Option<NodeId>, cx: &mut Cx) {
    let message = Message::Dispute(Box::new(dispute.clone()));
    let neighbours = place.previous().into_iter().chain(place.next());
    neighbours.filter(|to| Some(*to) != from).for_each(|to| cx.send(to, &message));
}
