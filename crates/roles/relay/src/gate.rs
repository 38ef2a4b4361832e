//! Whether a cascade is carrying, by the newest news of its batches. Every hop keeps this view,
//! and the entry's is the one that counts: its placards follow it, and witnesses' bulletins follow those.

use std::collections::{BTreeMap, BTreeSet};

use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{BatchId, Epoch, Evidence, HOPS, Hop, Reason, Round};
use lanternwire_store::snapshot;

use crate::node::{Cx, Place};

/// The file that says in which round a proof first closed each epoch's cascade, and its version.
const PROVED: (&str, u16) = ("proved", 1);

#[derive(Default)]
pub struct Gate {
    /// The newest round of which a batch came back with no word against it.
    returned: Option<Round>,
    /// The newest batch that failed, with the statement that says so.
    failed: Option<(BatchId, Message)>,
    /// A proof against one of the five, and the round in which it came. Nothing opens it again.
    pub lie: Option<(Round, Message)>,
    /// The rounds after that one whose batches this hop has still taken.
    indulged: BTreeSet<Round>,
}

impl Gate {
    pub fn returned(&mut self, round: Round) {
        self.returned = self.returned.max(Some(round));
    }

    pub fn forget_rounds(&mut self) {
        (self.returned, self.failed) = (None, None);
    }

    pub fn has_returned(&self) -> bool {
        self.returned.is_some()
    }

    pub fn has_failed_since(&self, round: Round) -> bool {
        self.ground().is_some()
            || self.failed.as_ref().is_some_and(|(batch, _)| batch.round >= round)
    }

    /// The cheap check: whether a failure of this batch would be news.
    pub fn would_fail(&self, batch: &BatchId) -> bool {
        let newest = self.failed.as_ref().map(|(batch, _)| batch.round);
        Some(batch.round) > newest && Some(batch.round) >= self.returned
    }

    /// Returns whether that was news.
    pub fn fail(&mut self, batch: BatchId, ground: Message) -> bool {
        let news = self.would_fail(&batch);
        if news {
            self.failed = Some((batch, ground));
        }
        news
    }

    /// Takes a proof. A relay that has restarted is told it again, and counts on from the first
    /// time, or it would pass on more batches than the next hop takes.
    pub fn convict(&mut self, proof: Message, place: &Place, cx: &mut Cx) {
        if self.lie.is_some() {
            return;
        }
        let kept = snapshot::load(cx.io.disk, PROVED.0, PROVED.1);
        let mut all: BTreeMap<Epoch, Round> = kept.ok().flatten().unwrap_or_default();
        all.retain(|epoch, _| cx.node.follower.roster(*epoch).is_some());
        let now = cx.round.max(place.roster.starts);
        let heard = now.min(*all.entry(place.roster.epoch).or_insert(now));
        let saved = snapshot::save(cx.io.disk, PROVED.0, PROVED.1, &all);
        cx.node.stored(saved);
        let since = (heard.0 + 1..=now.0).map(Round);
        let taken = since.filter(|round| cx.page(&place.batch(*round)).receipt.is_some());
        (self.lie, self.indulged) = (Some((heard, proof)), taken.take(2 * HOPS).collect());
    }

    /// Whether the hop before `hop` must know of the proof, and has sent this round's batch anyway.
    ///
    /// The entry gets a round to hear of it, unless it is the liar. A later hop counts rounds that
    /// come, not time, and takes two more than the hop before it could have. So however late or
    /// seldom batches come, the first honest hop is the one that refuses.
    pub fn is_defied(&self, round: Round, hop: Hop, entry_lied: bool) -> bool {
        let Some((heard, _)) = self.lie else { return false };
        match hop.index() {
            0 => round >= heard,
            1 => round >= heard + u64::from(!entry_lied),
            link => {
                round > heard
                    && !self.indulged.contains(&round)
                    && self.indulged.len() >= 2 * (link - 1)
            }
        }
    }

    /// Notes that a batch of this round was taken.
    pub fn took(&mut self, round: Round) {
        self.indulged.extend(self.lie.iter().filter(|(heard, _)| round > *heard).map(|_| round));
    }

    /// The hop at the other end, if the newest failure is from `since` on and was lateness on a link
    /// of `hop`'s.
    pub fn late_with(&self, hop: Hop, since: Round) -> Option<Hop> {
        let (_, ground) = self.failed.as_ref().filter(|(batch, _)| batch.round >= since)?;
        let (by, against) = match ground {
            Message::Evidence(Evidence::Notice(one)) => (one.body.hop, one.body.against()?),
            Message::Evidence(Evidence::Refusal(one)) if one.body.reason == Reason::TooLate => {
                (one.body.hop, one.body.hop.previous()?)
            }
            _ => return None,
        };
        if hop == by { Some(against) } else { (hop == against).then_some(by) }
    }

    /// The statement that has it closed, if one has. A later round's return opens it.
    pub fn ground(&self) -> Option<&Message> {
        let failed = self.failed.as_ref().filter(|(batch, _)| Some(batch.round) >= self.returned);
        self.lie.as_ref().map(|(_, proof)| proof).or(failed.map(|(_, ground)| ground))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fail(gate: &mut Gate, round: u64) -> bool {
        gate.fail(BatchId { round: Round(round), ..BatchId::default() }, Message::WantKeys)
    }

    #[test]
    fn only_a_later_rounds_return_opens_and_an_old_notice_closes_nothing() {
        let mut gate = Gate::default();
        assert!(fail(&mut gate, 20));
        gate.returned(Round(20));
        assert!(gate.ground().is_some());
        gate.returned(Round(21));
        assert!(!fail(&mut gate, 20) && gate.ground().is_none());
        gate.lie = Some((Round(3), Message::WantKeys));
        gate.returned(Round(99));
        assert!(gate.ground().is_some());
    }
}
