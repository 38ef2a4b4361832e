//! When a witness reports a relay as silent. The witness and the model check both use this.
//!
//! Invariant: nothing that others sign, withhold or ask for makes this name a running, reachable,
//! honest relay. A relay is named only for a batch that it signed for itself, or for answering
//! nothing at all, and an honest relay can end either with a statement of its own.

use lanternwire_protocol::{Hop, Owed, Round, Schedule};

/// All that one witness has seen of one batch.
#[derive(Clone, Debug)]
pub struct Watch {
    pub batch: Round,
    pub now: Round,
    pub position: Position,
    /// Every honest relay still knows the batch's epoch, and has its trail unless it lost its disk.
    pub is_answerable: bool,
    /// The witness has asked for [`Schedule::ASKING_ROUNDS`] since the batch last moved, and was in
    /// touch throughout.
    pub has_waited: bool,
    /// One of the witness's own loops has come back from the batch.
    pub came_back: bool,
    /// The failed slices that were asked for while the exit had to have them, and never came.
    pub unproduced: Vec<Debt>,
    /// From the entry on.
    pub relays: Vec<Conduct>,
}

/// Something that the relay at one position owes.
pub type Debt = (Hop, Owed);

/// Where a batch was last seen.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Position {
    /// Nobody is known to have signed for it.
    Unseen,
    /// This relay signed for it, and its successor has not.
    Outward(Hop),
    /// All five signed for it, and this relay's return is the next that is due.
    Homeward(Hop),
    Returned,
}

/// What a witness has seen of one relay.
#[derive(Clone, Copy, Debug)]
pub struct Conduct {
    /// It has signed a notice or a refusal about the batch.
    pub has_filed: bool,
    /// One of its notices says that the next hop gave no receipt.
    pub misses_receipt: bool,
    /// The witness's question can't still be waiting in its queue.
    pub has_had_its_say: bool,
    /// It has answered no question about this batch, and has no queue of others.
    pub ignores_it: bool,
    /// It has answered no question about any batch.
    pub is_mute: bool,
}

impl Watch {
    /// The debts to report. There are none until the batch's time is up.
    pub fn silent(&self) -> Vec<Debt> {
        if self.now <= Schedule::last_wait(self.batch) || !self.is_answerable {
            return Vec::new();
        }
        self.unproduced.iter().copied().chain(self.unexplained()).collect()
    }

    /// A holder that has signed nothing to say why the batch stopped with it, or a receiver that
    /// is accused by a notice and answers nothing.
    fn unexplained(&self) -> Option<Debt> {
        let of = |hop: Hop| &self.relays[hop.index()];
        // A notice or refusal from further on counts, because it stops the timers before it. But
        // a holder must still answer for the batch.
        let is_excused = |hop: Hop| self.relays[hop.index()..].iter().any(|one| one.has_filed);
        match self.position {
            _ if !self.has_waited || self.came_back => None,
            // A receiver that reads slowly can keep an honest holder waiting until its last timer,
            // and the notice that it then files would void no report.
            Position::Outward(hop)
                if !is_excused(hop) || !of(hop).has_filed && of(hop).ignores_it =>
            {
                let is_overdue = self.now > Schedule::last_notice(self.batch, hop);
                (is_overdue && of(hop).has_had_its_say).then_some((hop, Owed::Batch))
            }
            Position::Outward(hop) if of(hop).misses_receipt => {
                hop.next().filter(|to| of(*to).is_mute).map(|to| (to, Owed::Receipt))
            }
            Position::Homeward(hop) if !is_excused(hop) => {
                let is_overdue = self.now > Schedule::last_held(self.batch);
                (is_overdue && of(hop).has_had_its_say).then_some((hop, Owed::Return))
            }
            _ => None,
        }
    }
}
