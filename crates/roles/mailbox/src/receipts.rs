//! The exits' receipts, kept apart from the tips for as long as relays keep their lists.
//!
//! An exit that shows a mailbox two receipts for one batch has convicted itself.

use std::collections::BTreeMap;

use lanternwire_follower::Confirmed;
use lanternwire_machine::Disk;
use lanternwire_protocol::{BatchId, Evidence, Params, Proof, Receipt, Round, Schedule, Signed};
use lanternwire_store::{Error, Journal};

pub(crate) struct Receipts {
    journal: Journal<Signed<Receipt>>,
    /// The first round in each segment.
    segments: BTreeMap<u64, Round>,
    /// Those whose batches are still in time, and whether a second has been reported.
    live: BTreeMap<BatchId, (Signed<Receipt>, bool)>,
}

impl Receipts {
    pub(crate) fn open(disk: &mut dyn Disk, now: Round) -> Result<Self, Error> {
        let (mut segments, mut live) = (BTreeMap::new(), BTreeMap::new());
        let journal = Journal::salvage(disk, "receipts", 1, |at, receipt: Signed<Receipt>| {
            let batch = receipt.body.batch;
            segments.entry(at.segment).or_insert(batch.round);
            if batch.round + Schedule::SLICE_ROUNDS >= now {
                live.insert(batch, (receipt, false));
            }
        })?;
        Ok(Self { journal, segments, live })
    }

    /// Keeps a checked receipt, and returns evidence if its exit signed another for the batch.
    pub(crate) fn keep(
        &mut self,
        disk: &mut dyn Disk,
        receipt: Signed<Receipt>,
    ) -> Option<Evidence> {
        let batch = receipt.body.batch;
        let Some((first, reported)) = self.live.get_mut(&batch) else {
            // The exit's neighbours hold it too, so a full disk is no reason to refuse the slice.
            if let Ok(at) = self.journal.append(disk, &receipt) {
                self.segments.entry(at.segment).or_insert(batch.round);
            }
            self.live.insert(batch, (receipt, false));
            return None;
        };
        if first.body == receipt.body || std::mem::replace(reported, true) {
            return None;
        }
        let one_boot = first.body.boot == receipt.body.boot;
        let pair = Box::new([first.clone(), receipt]);
        Some(if one_boot {
            Evidence::Proof(Proof::ReceiptFork(pair))
        } else {
            Evidence::Doubled(pair)
        })
    }

    pub(crate) fn tidy(
        &mut self,
        disk: &mut dyn Disk,
        params: &Params,
        now: Confirmed,
    ) -> Result<(), Error> {
        self.live.retain(|batch, _| batch.round >= now.ago(Schedule::SLICE_ROUNDS));
        let old = self.segments.iter().rfind(|(_, first)| **first < now.ago(params.list_rounds));
        if let Some((&needed, _)) = old {
            self.segments.retain(|segment, _| *segment >= needed);
            self.journal.drop_before(disk, needed)?;
        }
        match self.segments.get(&self.journal.end().segment) {
            Some(first) if *first < now.ago(params.list_rounds / 2) => {
                self.journal.roll(disk).map(drop)
            }
            _ => self.journal.sync(disk),
        }
    }
}
