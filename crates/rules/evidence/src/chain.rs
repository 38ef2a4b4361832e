//! A batch's trail on its way out, checked as it grows.
//!
//! Whoever holds a [`Chain`] with lists holds the evidence of any omission by any hop in it. A
//! call that fails leaves what was already checked in place.

use bytes::Bytes;
use lanternwire_crypto::Hashing;
use lanternwire_crypto::merkle::Commitment;
use lanternwire_protocol::packet::{mailbox_of, packet_len};
use lanternwire_protocol::{
    Batch, BatchId, Digest, Evidence, Foreign, HOPS, Hop, Lists, Progress, Proof, Receipt, Roster,
    Signed, Trail,
};

use crate::List;

/// A trail whose every signature, link and list has been checked.
#[derive(Clone, Debug)]
pub struct Chain {
    pub(crate) roster: Roster,
    pub(crate) trail: Trail,
    pub(crate) hashing: Hashing,
    /// An excerpt holds no deliveries. They are most of the signatures, and decide no complaint.
    pub(crate) is_excerpt: bool,
}

/// Why part of a trail was not taken. Only `Conflict` is evidence against anyone.
#[derive(Clone, Debug, thiserror::Error)]
pub enum BadTrail {
    #[error(transparent)]
    Foreign(#[from] Foreign),
    #[error("a statement is for another batch or hop than its place in the trail")]
    Misplaced,
    #[error("the statements before this one are not held yet")]
    Gap,
    #[error("hop {0}'s statement doesn't follow from its neighbour's, or from the directory")]
    Unlinked(Hop),
    #[error("the list on link {0} is missing, unsorted or not the one that was signed")]
    List(usize),
    #[error("link {0} carries more packets than the directory allows")]
    TooLarge(usize),
    #[error("the deliveries and failed slices don't account for the exit's output")]
    Slices,
    /// A fork, or two receipts under two boot ids.
    #[error("one relay signed two statements for one round")]
    Conflict(Box<Evidence>),
}

impl Chain {
    /// A chain with no receipts yet.
    pub fn new(roster: &Roster, batch: BatchId) -> Result<Self, BadTrail> {
        roster.cascade(&batch)?;
        let trail = Trail { batch, ..Trail::default() };
        Ok(Self { roster: roster.clone(), trail, hashing: Hashing::CURRENT, is_excerpt: false })
    }

    /// Checks a whole trail, with or without its lists.
    pub fn check(roster: &Roster, trail: Trail) -> Result<Self, BadTrail> {
        let new = Self::new(roster, trail.batch)?;
        match new.clone().with(trail.clone()) {
            // A relay may be asked for one that it stored before an upgrade.
            Err(bad @ BadTrail::List(_)) => {
                Self { hashing: Hashing::Sha256, ..new }.with(trail).or(Err(bad))
            }
            checked => checked,
        }
    }

    /// Checks a trail that holds only the `wanted` lists.
    pub fn check_excerpt(roster: &Roster, trail: Trail, wanted: Lists) -> Result<Self, BadTrail> {
        let trail = trail.only(wanted);
        if !wanted.is_excerpt() {
            return Self::check(roster, trail);
        }
        let mut chain = Self { is_excerpt: true, ..Self::new(roster, trail.batch)? }
            .with(trail.without_lists())?;
        chain.check_sizes(trail.lists.iter().chain(&trail.back.lists).map(Vec::len))?;
        let is_false = |(signed, list, is_wanted)| is_wanted && Commitment::of(list) != signed;
        if trail.signed_lists(wanted).any(is_false) {
            return Err(BadTrail::List(wanted.packets.trailing_zeros() as usize));
        }
        let (held, signed) = (&mut chain.trail, |steps: usize| steps + steps.min(1));
        held.lists.extend(trail.lists.into_iter().take(signed(held.receipts.len())));
        held.back.lists.extend(trail.back.lists.into_iter().take(signed(held.back.returns.len())));
        Ok(chain)
    }

    fn with(mut self, trail: Trail) -> Result<Self, BadTrail> {
        let hashing = self.hashing;
        if !trail.lists.is_empty() && trail.lists.len() != trail.receipts.len() + 1 {
            return Err(BadTrail::List(0));
        }
        self.check_sizes(trail.lists.iter().chain(&trail.back.lists).map(Vec::len))?;
        let mut lists = trail.lists.into_iter().map(|list| List::under(hashing, list));
        let mut input = lists.next();
        for receipt in trail.receipts {
            self.push(receipt, input.take(), lists.next())?;
        }
        self.take_way_back(trail.back, None)?;
        Ok(self)
    }

    /// Checks a batch against the receipts that came with it. The receiver is the hop after the
    /// last receipt's, and the chain's last list is the digests of `batch.packets`.
    pub fn take_batch(roster: &Roster, batch: &Batch) -> Result<Self, BadTrail> {
        let link = batch.receipts.len();
        let list = || List::of_packets(link, &batch.packets, packet_len(&roster.params, link));
        Self::take_listed_batch(roster, batch, list)
    }

    /// The same, for a receiver that hashed the packets as they came.
    pub fn take_listed_batch(
        roster: &Roster,
        batch: &Batch,
        packets: impl FnOnce() -> Option<List>,
    ) -> Result<Self, BadTrail> {
        let link = batch.receipts.len();
        let first = batch.receipts.first().filter(|_| link < HOPS).ok_or(BadTrail::Misplaced)?;
        if batch.lists.len() != link {
            return Err(BadTrail::List(0));
        }
        let mut chain = Self::new(roster, first.body.batch)?;
        let len = packet_len(&roster.params, link);
        chain.check_sizes(batch.lists.iter().map(Vec::len).chain([batch.packets.len() / len]))?;
        let packets = std::iter::once_with(packets);
        let mut lists = batch.lists.iter().map(|list| Some(List::new(list.clone()))).chain(packets);
        let mut input = lists.next().flatten();
        for (receipt, output) in batch.receipts.iter().zip(lists) {
            chain.push(receipt.clone(), input.take(), Some(output.ok_or(BadTrail::List(link))?))?;
        }
        Ok(chain)
    }

    /// Adds the entry's receipt to a new chain.
    pub fn start(
        &mut self,
        receipt: Signed<Receipt>,
        input: List,
        output: List,
    ) -> Result<(), BadTrail> {
        self.push(receipt, Some(input), Some(output))
    }

    /// Adds the next hop's receipt.
    pub fn push_receipt(&mut self, receipt: Signed<Receipt>, output: List) -> Result<(), BadTrail> {
        self.push(receipt, None, Some(output))
    }

    /// Adds later hops' receipts, and skips those already held. Returns how many were new.
    pub fn take_progress(&mut self, progress: Progress) -> Result<usize, BadTrail> {
        let before = self.receipts().len();
        for (receipt, output) in progress.receipts.into_iter().take(HOPS) {
            if self.receipt(receipt.body.hop).is_some() {
                self.compare_receipt(&receipt)?;
            } else {
                self.push_receipt(receipt, List::new(output))?;
            }
        }
        Ok(self.receipts().len() - before)
    }

    /// Fails with a conflict if the chain holds another receipt of the same hop.
    pub fn compare_receipt(&self, other: &Signed<Receipt>) -> Result<(), BadTrail> {
        let Some(held) = self.receipt(other.body.hop).filter(|held| held.body != other.body) else {
            return Ok(());
        };
        if other.body.batch != self.trail.batch {
            return Err(BadTrail::Misplaced);
        }
        self.roster.check(other)?;
        Err(BadTrail::Conflict(Box::new(receipt_conflict(held.clone(), other.clone()))))
    }

    /// Fails with the first conflict between two chains of one batch.
    pub fn compare(&self, other: &Self) -> Result<(), BadTrail> {
        other.receipts().iter().try_for_each(|receipt| self.compare_receipt(receipt))?;
        other.trail.back.returns.iter().try_for_each(|one| self.compare_return(one))
    }

    /// Keeps the fuller of two chains of one batch, or fails with their first conflict. One with
    /// lists is fuller than any without.
    pub fn merge(&mut self, other: Self) -> Result<(), BadTrail> {
        if other.trail.batch != self.trail.batch {
            return Err(BadTrail::Misplaced);
        }
        self.compare(&other)?;
        let fullness = |Trail { receipts, lists, back, .. }: &Trail| {
            (lists.len(), back.lists.len(), receipts.len(), back.returns.len())
        };
        if fullness(&other.trail) > fullness(&self.trail) {
            *self = other;
        }
        Ok(())
    }

    /// Comes before any tree is built, so that a huge list costs no hashing.
    fn check_sizes(&self, mut sizes: impl Iterator<Item = usize>) -> Result<(), BadTrail> {
        let oversized = sizes.position(|size| size > self.roster.params.max_packets(HOPS));
        oversized.map_or(Ok(()), |link| Err(BadTrail::TooLarge(link.min(HOPS))))
    }

    pub(crate) fn push(
        &mut self,
        receipt: Signed<Receipt>,
        input: Option<List>,
        output: Option<List>,
    ) -> Result<(), BadTrail> {
        let Receipt { hop, .. } = receipt.body;
        let link = hop.index();
        if receipt.body.batch != self.trail.batch || link < self.receipts().len() {
            return Err(BadTrail::Misplaced);
        }
        let lists = self.trail.lists.len() + usize::from(input.is_some());
        if link > self.receipts().len() || lists != output.as_ref().map_or(0, |_| link + 1) {
            return Err(BadTrail::Gap);
        }
        self.check_receipt(&receipt.body)?;
        let signed = [(link, &input, receipt.body.input), (link + 1, &output, receipt.body.output)];
        for (link, list, commitment) in signed {
            let sound = |list: &List| {
                let known = |last: &Digest| mailbox_of(last).0 < receipt.body.mailboxes;
                list.commitment() == commitment
                    && list.digests.is_sorted_by(|a, b| a < b)
                    && (link < HOPS || list.digests.last().is_none_or(known))
            };
            if !list.as_ref().is_none_or(sound) {
                return Err(BadTrail::List(link));
            }
        }
        self.roster.check(&receipt)?;
        self.trail.receipts.push(receipt);
        self.trail.lists.extend(input.into_iter().chain(output).map(|list| list.digests));
        Ok(())
    }

    fn check_receipt(&self, receipt: &Receipt) -> Result<(), BadTrail> {
        let Receipt { hop, input, output, .. } = *receipt;
        if !matches_directory(&self.roster, receipt)
            || self.receipts().last().is_some_and(|last| last.body.output != input)
        {
            return Err(BadTrail::Unlinked(hop));
        }
        let params = &self.roster.params;
        if input.count as usize > params.max_packets(hop.index()) {
            return Err(BadTrail::TooLarge(hop.index()));
        }
        if output.count > input.count + u32::from(params.relay_loops) {
            return Err(BadTrail::TooLarge(hop.index() + 1));
        }
        Ok(())
    }

    pub fn batch(&self) -> &BatchId {
        &self.trail.batch
    }

    pub fn roster(&self) -> &Roster {
        &self.roster
    }

    pub fn trail(&self) -> &Trail {
        &self.trail
    }

    pub fn into_trail(self) -> Trail {
        self.trail
    }

    /// From the entry's on.
    pub fn receipts(&self) -> &[Signed<Receipt>] {
        &self.trail.receipts
    }

    pub fn receipt(&self, hop: Hop) -> Option<&Signed<Receipt>> {
        self.trail.receipts.get(hop.index())
    }

    /// The packet digests on a link. In an excerpt, those that were not wanted are empty.
    pub fn packets(&self, link: usize) -> Option<&[Digest]> {
        self.trail.lists.get(link).map(Vec::as_slice)
    }

    /// The message that carries `sender`'s output to the next hop, but for the round's grants.
    pub fn batch_from(&self, sender: Hop, packets: Bytes) -> Batch {
        let upto = sender.index() + 1;
        Batch {
            receipts: self.trail.receipts.iter().take(upto).cloned().collect(),
            lists: self.trail.lists.iter().take(upto).cloned().collect(),
            grants: Vec::new(),
            packets,
        }
    }

    /// The receipts from `first`'s on, each with its output list.
    pub fn progress_from(&self, first: Hop) -> Progress {
        let pairs = self.trail.receipts.iter().zip(self.trail.lists.iter().skip(1));
        let receipts = pairs.skip(first.index()).map(|(one, list)| (one.clone(), list.clone()));
        Progress { receipts: receipts.collect() }
    }
}

/// What two different receipts for one place amount to.
pub fn receipt_conflict(one: Signed<Receipt>, other: Signed<Receipt>) -> Evidence {
    let both = Box::new([one, other]);
    match both[0].body.boot == both[1].body.boot {
        true => Evidence::Proof(Proof::ReceiptFork(both)),
        false => Evidence::Doubled(both),
    }
}

/// A receipt under any other key or mailbox count would excuse its signer from every proof.
pub(crate) fn matches_directory(roster: &Roster, receipt: &Receipt) -> bool {
    roster.relay(&receipt.batch, receipt.hop).is_ok_and(|relay| relay.mix_key == receipt.mix_key)
        && receipt.mailboxes == roster.mailbox_count()
}
