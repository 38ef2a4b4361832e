//! When a relay is reported as silent.
//!
//! Invariant: nothing that others sign, withhold or ask for makes this report a running,
//! reachable, honest relay. A relay is reported only for a batch that it signed for itself, or for
//! answering nothing at all, and an honest relay can end either with a statement of its own.

use lanternwire_directory::Term;
use lanternwire_machine::Awake;
use lanternwire_protocol::{BatchId, Epoch, HOPS, Hop, Owed, Round, Signed, Silence, Unaccounted};

use super::errands::Errand;
use super::{ASKING, Case, TICKS_A_ROUND};
use crate::dossier::{Debt, Position};
use crate::freight::Freight;
use crate::station::Outlook;

/// How long a relay is asked before it is reported.
pub const PATIENCE_ROUNDS: u64 = 8;
pub(super) const PATIENCE: u32 = PATIENCE_ROUNDS as u32 * TICKS_A_ROUND;
/// An honest relay files a notice for a missing return by this many rounds after the batch's, and
/// keeps a stalled batch's packets until then.
pub(super) const RETURN_ROUNDS: u64 = 16;
/// A relay that has lost its disk fetches the directories of up to 16 terms. Half of them leaves
/// room for those that pass while it is asked.
const ANSWERABLE_TERMS: u64 = 8;

/// Whether the batch's directory is well within those that relays hold, in `round` with `newest`.
fn is_remembered(batch: BatchId, (round, newest): (Round, Epoch), term_rounds: u64) -> bool {
    let most_epochs = ANSWERABLE_TERMS * (Term::MOST_REPAIRS + 1);
    let is_young = round <= batch.round + (ANSWERABLE_TERMS - 1) * term_rounds;
    batch.epoch + if is_young { most_epochs } else { ANSWERABLE_TERMS } >= newest
}

impl Case {
    /// Whether this tick must not count against anyone, because the fault may be the witness's own.
    /// Others can bring that about, so it lasts only so long. A statement never waits behind
    /// slices or long messages, and a witness that reads most pings rounds late is out of touch.
    pub(super) fn must_stay(&self, outlook: &Outlook, freight: &Freight, now: Awake) -> bool {
        let ends = match self.position {
            Position::Outward(hop) | Position::Homeward(hop) => [Some(hop), hop.next()],
            Position::Unseen | Position::Returned => [None; 2],
        };
        let blocked =
            ends.into_iter().flatten().any(|hop| freight.is_arriving(self.relay(hop), now));
        self.stayed < ASKING && (outlook.behind || blocked)
    }

    /// Signs at most one report a tick, and none until the batch's time is up.
    pub(super) fn report(&mut self, outlook: &Outlook) -> Option<Signed<Silence>> {
        let batch = self.dossier.batch;
        if outlook.round <= self.roster.params.last_round(batch.round, HOPS)
            || !self.is_answerable(outlook)
        {
            return None;
        }
        let mut silent = self.unproduced(outlook).into_iter().chain(self.unexplained(outlook));
        let (hop, owed) = silent.find(|debt| !self.dossier.has_silence(*debt, outlook.me()))?;
        self.reported = true;
        Some(Signed::new(Silence { batch, hop, owed }, outlook.identity))
    }

    /// Gives a phone a verdict when silence can't be reported. It needs no sign that this witness is
    /// in touch, since it costs the entry nothing. It is repeated for as long as the case lasts.
    pub(super) fn report_unaccounted(&mut self, outlook: &Outlook) -> Option<Signed<Unaccounted>> {
        let batch = self.dossier.batch;
        let is_due = self.is_missed
            && self.verdict.is_none()
            && !self.came_back
            && self.dossier.open_receipt().is_some()
            && outlook.round > batch.round + RETURN_ROUNDS
            && self.age >= PATIENCE + self.stayed
            && self.has_had_its_say(Hop::ENTRY, outlook);
        let report = is_due.then(|| Signed::new(Unaccounted { batch }, outlook.identity))?;
        self.dossier.add_unaccounted(&self.roster, report.clone()).ok().map(|()| report)
    }

    /// A holder can't plead a queue of questions unless it is seen to be working through one.
    fn has_had_its_say(&self, hop: Hop, outlook: &Outlook) -> bool {
        self.is_prompt(outlook.round)
            || self.heard[hop.index()]
            || !outlook.is_backlogged(self.relay(hop))
    }

    /// Whether every honest relay still knows the batch's epoch, even after losing its disk, and
    /// otherwise still has the batch's trail.
    fn is_answerable(&self, outlook: &Outlook) -> bool {
        let (batch, (round, _)) = (self.dossier.batch, self.moved);
        is_remembered(batch, self.moved, outlook.follower.network().params.epoch_rounds)
            && round + 2 * PATIENCE_ROUNDS <= batch.round + self.roster.params.list_rounds
    }

    /// Batches and slices that were asked for while their holder had to have them, and never came.
    fn unproduced(&self, outlook: &Outlook) -> Vec<Debt> {
        let overdue = |debt: &Debt| self.errands.get(debt).is_some_and(Errand::is_overdue);
        let reportable = |(_, owed): &Debt| match owed {
            Owed::Batch => !self.came_back,
            Owed::Slice(_) => true,
            Owed::Receipt | Owed::Return => false,
        };
        self.debts(outlook).into_iter().filter(reportable).filter(overdue).collect()
    }

    /// A holder that has signed nothing to say why the batch stopped with it, or a receiver that
    /// is accused by a notice and answers nothing.
    fn unexplained(&self, outlook: &Outlook) -> Option<Debt> {
        let batch = self.dossier.batch;
        // A flood of false complaints can put this witness's question at the back of a long queue
        // of its own others. A relay that answers any of those is not silent.
        let mute = |hop: Hop| !self.heard[hop.index()] && outlook.is_mute(self.relay(hop));
        let has_had_its_say = |hop: Hop| self.has_had_its_say(hop, outlook);
        // A receiver that reads slowly can keep an honest holder waiting until its last timer, and
        // the notice that it then files would void no report.
        let is_overdue = |hop: Hop| {
            let last = self.roster.params.last_round(batch.round, HOPS);
            outlook.round > last + (HOPS - hop.index() + 1) as u64
        };
        match self.position {
            _ if self.waited < PATIENCE || self.came_back => None,
            Position::Outward(hop) if !self.dossier.excuses(hop) => {
                let debt = (hop, Owed::Batch);
                let put = self.errands.get(&debt).is_some_and(Errand::was_put);
                (put && is_overdue(hop) && has_had_its_say(hop)).then_some(debt)
            }
            Position::Outward(hop) if self.dossier.has_notice((hop, Owed::Receipt)) => {
                hop.next().filter(|to| mute(*to)).map(|to| (to, Owed::Receipt))
            }
            Position::Homeward(hop) if !self.dossier.excuses(hop) => {
                let overdue = outlook.round > batch.round + RETURN_ROUNDS;
                (overdue && has_had_its_say(hop)).then_some((hop, Owed::Return))
            }
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repairs_do_not_shorten_the_time_in_which_a_batch_is_answered_for() {
        let (network, directory) = Default::default();
        let batch = BatchId { network, epoch: Epoch(1), directory, cascade: 0, round: Round(0) };
        let at = |round, newest| is_remembered(batch, (Round(round), Epoch(newest)), 900);
        assert!(at(1800, 15) && at(7200, 9));
        assert!(!at(7200, 10) && !at(1800, 58));
    }
}
