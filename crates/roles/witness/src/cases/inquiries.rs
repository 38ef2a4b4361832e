//! Answering those who ask what became of a batch.

use lanternwire_evidence::{Weight, receipt_conflict};
use lanternwire_machine::{Io, Now, Origin};
use lanternwire_protocol::wire::Decline;
use lanternwire_protocol::{BatchId, Evidence, Receipt, Signed, Verdict};

use super::recall::Asker;
use super::{Cases, Grounds};
use crate::event::{Event, Events};
use crate::station::Station;

/// A bare question about a batch opens no case until the batch has had this many rounds.
const UNDER_WAY_ROUNDS: u64 = 2;

impl Cases {
    /// The batch's verdict. Unless that is final, a case is opened to find a better.
    pub fn verdict(
        &mut self,
        batch: BatchId,
        (grounds, asker): (Grounds, Origin),
        station: &Station,
        events: &mut Events,
        io: &mut Io,
    ) -> Result<Verdict, Decline> {
        self.conclude(&batch, station, events, io);
        match self.verdicts.get(&batch, io.disk) {
            Some(stored) if Weight::of(&stored).is_final() => Ok(stored),
            stored => {
                // A full disk leaves a verdict only in its case.
                let found = self.pursue(batch, (grounds, asker), station, io.now);
                let better =
                    |one: &Verdict| stored.as_ref().map(Weight::of) < Some(Weight::of(one));
                match found {
                    Ok(found) if better(&found) => Ok(found),
                    found => stored.map_or(found, Ok),
                }
            }
        }
    }

    fn pursue(
        &mut self,
        batch: BatchId,
        (grounds, asker): (Grounds, Origin),
        Station { follower, round, .. }: &Station,
        now: Now,
    ) -> Result<Verdict, Decline> {
        self.recall
            .roster_of(&batch, follower)
            .filter(|_| batch.round <= *round + 1)
            .ok_or(Decline::Unknown)?;
        if !self.open.contains_key(&batch) && *round <= batch.round + UNDER_WAY_ROUNDS {
            return Err(Decline::Pending);
        }
        let case = self.admit(batch, (grounds, Some(asker)), follower, now).ok_or(Decline::Busy)?;
        case.is_needed = true;
        let none = if case.is_baseless() { Decline::Unknown } else { Decline::Pending };
        case.verdict.clone().ok_or(none)
    }

    /// The verdict for a phone that shows the entry's receipt.
    pub fn inquire(
        &mut self,
        receipt: Box<Signed<Receipt>>,
        asker: Origin,
        station: &Station,
        events: &mut Events,
        io: &mut Io,
    ) -> Result<Verdict, Decline> {
        let batch = receipt.body.batch;
        let stored = self.verdicts.get(&batch, io.disk);
        let shown = stored.as_ref().and_then(|verdict| verdict.receipts().first());
        if shown.is_some_and(|shown| shown.body == receipt.body) {
            return self.verdict(batch, (Grounds::Signed, asker), station, events, io);
        }
        self.recall.fetch(&batch, Asker::Public(asker), station, io);
        let Some(roster) = self.recall.roster_of(&batch, &station.follower) else {
            return stored.ok_or(Decline::Unknown);
        };
        roster.check(&receipt).map_err(|_| Decline::Invalid)?;
        // The entry told this phone one thing and the rest of the network another.
        if let Some(shown) = shown {
            let conflict = receipt_conflict(shown.clone(), *receipt);
            events.push_back(Event::Conflict(conflict.clone()));
            return conflict.verdict().ok_or(Decline::Invalid);
        }
        if station.round > batch.round
            && let Some(case) =
                self.admit(batch, (Grounds::Signed, Some(asker)), &station.follower, io.now)
        {
            case.add(&Evidence::Receipt(receipt)).ok();
        }
        self.verdict(batch, (Grounds::Signed, asker), station, events, io)
    }
}
