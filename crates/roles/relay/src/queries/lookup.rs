//! Finding a batch's trail, statements or verdict: in memory, on disk, or with a neighbour.
//!
//! Each lookup reports its cost in bytes, so that no short question can make the relay read
//! megabytes for nothing.

use std::collections::BTreeMap;

use lanternwire_evidence::Chain;
use lanternwire_machine::NodeId;
use lanternwire_protocol::wire::{Decline, Message};
use lanternwire_protocol::{BatchId, Epoch, Evidence, Hop, Round, Schedule, Step, Trail, Verdict};
use lanternwire_signer::Record;

use crate::node::{Cx, Place};
use crate::pipeline::Loops;
use crate::placement::Placement;

/// What a visit to the disk is charged, in bytes, besides those that it yields.
const DISK_COST: usize = 32 << 10;
/// Lists that are read and not sent are charged at this fraction of their size.
pub const READ_DISCOUNT: usize = 4;
/// Lost trails that are being fetched from neighbours at once, for whoever asked first.
const MAX_FETCHING: usize = 32;
/// Past that, each witness may still have this many, and so many more seats one each.
const FETCHES_A_WITNESS: usize = 4;
const LATE_SEATS: usize = 16;
/// The rounds between two tries.
const FETCH_ROUNDS: u64 = 4;
/// The batches whose statements are kept until the round ends, once they have been read.
const MAX_READ: usize = 64;

pub type Placements = BTreeMap<Epoch, Placement>;

#[derive(Default)]
pub struct Lookup {
    fetching: BTreeMap<BatchId, (Round, Asker)>,
    read: BTreeMap<BatchId, (Round, Trail)>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Asker {
    Witness(NodeId),
    /// A seat, for its phones.
    Public(NodeId),
    /// This relay, after a start.
    Own,
}

impl Lookup {
    /// Asks every mate for the trail of a batch that an earlier run put its loops in, and never saw
    /// back. The lists that convict may be with any of them.
    pub fn follow_loops(&mut self, batch: BatchId, place: &Place, cx: &mut Cx) {
        if cx.round <= batch.round + Schedule::RECENT_ROUNDS {
            self.fetching.insert(batch, (cx.round, Asker::Own));
            place.tell_mates(&Message::WantTrail(batch), cx);
        }
    }

    /// Takes a mate's copy of a trail that a restart or a disk fault has lost. If the batch
    /// never came back, this is the first sight of what became of this relay's loops.
    pub fn take_copy(&mut self, from: NodeId, copy: Trail, cx: &mut Cx) -> Option<()> {
        let batch = *self.fetching.get_key_value(&copy.batch)?.0;
        let place = cx.node.place(&batch).filter(|place| place.has(from))?;
        let mut chain = Chain::check(&place.roster, copy).ok()?;
        let receipt = chain.receipt(place.hop)?.clone();
        if let Some(held) = stored(&batch, cx).and_then(|one| Chain::check(&place.roster, one).ok())
        {
            chain.merge(held).ok()?;
        }
        if !cx.node.disk_failed {
            cx.node.trails.save_trail(chain.trail());
        }
        let page = cx.page(&batch);
        if chain.returned(place.hop).is_none() {
            for proof in Loops::recall(&place, &receipt.body, cx).examine(&chain, &[]) {
                place.announce(&Message::Evidence(Evidence::Proof(proof)), cx);
            }
        }
        if page.receipt.is_none() {
            cx.note(Record::Receipt(receipt));
        }
        if let Some(returned) = chain.returned(place.hop).filter(|_| page.returned.is_none()) {
            cx.note(Record::Return(returned.clone()));
        }
        Some(())
    }

    /// A batch's trail without its lists. Adds what reading it took to `cost`.
    pub fn statements(
        &mut self,
        placements: &Placements,
        batch: &BatchId,
        asker: Asker,
        cost: &mut usize,
        cx: &mut Cx,
    ) -> Result<Trail, Decline> {
        if let Some(steps) = recent_steps(placements, batch) {
            return Ok(steps);
        }
        self.read.retain(|_, (round, _)| *round == cx.round);
        if let Some((_, held)) = self.read.get(batch) {
            return Ok(held.clone());
        }
        let whole =
            self.trail_or_fetch(placements, batch, asker, cx).ok_or(self.missing(batch, cx))?;
        *cost += borsh::object_length(&whole).unwrap_or(0) / READ_DISCOUNT;
        let bare = whole.without_lists();
        if self.read.len() < MAX_READ {
            self.read.insert(*batch, (cx.round, bare.clone()));
        }
        Ok(bare)
    }

    pub fn verdict(
        &mut self,
        placements: &Placements,
        batch: &BatchId,
        asker: Asker,
        cost: &mut usize,
        cx: &mut Cx,
    ) -> Result<Verdict, Decline> {
        if let Some(Placement { pipeline, .. }) = placements.get(&batch.epoch)
            && pipeline.has_step(batch, Step::FIRST)
        {
            let coming = if pipeline.is_open(batch) { Decline::Pending } else { Decline::Unknown };
            return pipeline.verdict(batch).ok_or(coming);
        }
        let page = cx.page(batch);
        if let (Some(receipt), Some(returned)) = (&page.receipt, &page.returned)
            && receipt.body.hop == Hop::ENTRY
        {
            return Ok(Verdict::Returned(Box::new((receipt.clone(), returned.clone()))));
        }
        let receipts =
            page.receipt.iter().filter(|one| one.body.hop == Hop::ENTRY).cloned().collect();
        let own = Trail { batch: *batch, receipts, ..Trail::default() };
        let steps = self.statements(placements, batch, asker, cost, cx).unwrap_or(own);
        let roster = cx.node.follower.roster_of(batch).ok_or(Decline::Unknown)?;
        let verdict =
            Chain::check(roster, steps).ok().and_then(|one| one.verdict_with(page.words()));
        verdict.ok_or(self.missing(batch, cx))
    }

    /// A batch's trail. If a restart may have lost it, or the disk has, the neighbours are asked for theirs.
    pub fn trail_or_fetch(
        &mut self,
        placements: &Placements,
        batch: &BatchId,
        asker: Asker,
        cx: &mut Cx,
    ) -> Option<Trail> {
        let held = trail(placements, batch, cx);
        self.fetching.retain(|_, (asked, _)| cx.round <= *asked + FETCH_ROUNDS);
        // Until the clock has settled, `recover` has yet to read the disk as it was left.
        if held.is_none()
            && cx.node.follower.clock().is_settled(cx.io.now)
            && cx.round <= batch.round + cx.params().list_rounds
            && (cx.node.began_before_start(batch.round) || cx.page(batch).receipt.is_some())
            && self.may_fetch(asker)
            && !self.fetching.contains_key(batch)
            && let Some(place) = cx.node.place(batch)
        {
            self.fetching.insert(*batch, (cx.round, asker));
            for neighbour in place.previous().into_iter().chain(place.next()) {
                cx.send(neighbour, &Message::WantTrail(*batch));
            }
        }
        held
    }

    fn may_fetch(&self, asker: Asker) -> bool {
        let askers = self.fetching.values().map(|(_, asker)| *asker);
        let own = askers.clone().filter(|one| *one == asker).count();
        let public = askers.filter(|one| matches!(one, Asker::Public(_))).count();
        self.fetching.len() < MAX_FETCHING
            || match asker {
                Asker::Witness(_) | Asker::Own => own < FETCHES_A_WITNESS,
                Asker::Public(_) => own == 0 && public < MAX_FETCHING + LATE_SEATS,
            }
    }

    pub fn missing(&self, batch: &BatchId, cx: &Cx) -> Decline {
        let asked = self.fetching.get(batch).is_some_and(|(asked, _)| cx.round <= *asked + 1);
        if asked { Decline::Pending } else { Decline::Unknown }
    }
}

pub fn in_hand<'a>(placements: &'a Placements, batch: &BatchId) -> Option<&'a Chain> {
    placements.get(&batch.epoch)?.pipeline.chain(batch)
}

/// The steps that are in memory, whether or not the batch has come to this hop.
pub fn recent_steps(placements: &Placements, batch: &BatchId) -> Option<Trail> {
    placements.get(&batch.epoch)?.pipeline.steps(batch)
}

pub fn trail(placements: &Placements, batch: &BatchId, cx: &mut Cx) -> Option<Trail> {
    in_hand(placements, batch).map(|one| one.trail().clone()).or_else(|| stored(batch, cx))
}

pub fn stored(batch: &BatchId, cx: &mut Cx) -> Option<Trail> {
    cx.node.trails.load_trail(batch, cx.io.disk)
}

/// This relay's receipt and return, which its ledger keeps when the trail is lost or has expired.
pub fn own_statements(batch: &BatchId, cx: &mut Cx) -> Option<Trail> {
    let page = cx.page(batch);
    let mut own = Trail { batch: *batch, receipts: vec![page.receipt?], ..Trail::default() };
    own.back.returns.extend(page.returned);
    Some(own)
}

/// The charge for the visits to the disk that a question about this batch needs.
pub fn visits(placements: &Placements, batch: &BatchId, cx: &Cx) -> usize {
    let volume = if cx.node.signer.ledger().is_at_hand(batch) { 0 } else { 8 * DISK_COST };
    if in_hand(placements, batch).is_some() { 0 } else { DISK_COST + volume }
}
