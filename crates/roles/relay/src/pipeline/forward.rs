//! The way out: check a batch, mix it, sign and sync the receipt, and only then send anything.

use lanternwire_evidence::{BadTrail, Chain, List};
use lanternwire_machine::{Bytes, Disk};
use lanternwire_protocol::packet::packet_len;
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{
    Batch, BatchId, Consensus, Evidence, Grant, Hop, KeyRing, Owed, Reason, Receipt, Round,
    Schedule, Signed, Step, Trail, bulk, codec,
};
use lanternwire_signer::{Input, Output, StepSigner, Unsigned};

use super::held::{HeldBatch, Stored};
use super::loops::Loops;
use super::work::{Work, Working};
use super::{Event, Pipeline, exit, noise};
use crate::node::{Cx, Place};
use crate::room::usual_room;

/// A checked batch, and what came with it.
pub struct Arrival {
    /// The earlier hops' receipts. Empty at the entry.
    chain: Chain,
    input: Input,
    grants: Vec<Signed<Grant>>,
}

/// A batch whose receipt is synced, with its output encoded. `None` if that doesn't fit its chain.
pub type Departure = Option<HeldBatch>;

impl Arrival {
    /// The packets that the entry signs for.
    pub fn entered(&self) -> usize {
        self.chain.packets(0).unwrap_or(self.input.tree().leaves()).len()
    }

    /// The worker's part.
    fn mix(
        self,
        (place, ring, news): (&Place, &KeyRing, Option<&Consensus>),
        signer: &mut StepSigner,
        disk: &mut dyn Disk,
    ) -> Result<Departure, Unsigned> {
        let Self { mut chain, input, grants } = self;
        let (batch, mut loops) = (*chain.batch(), Loops::default());
        let is_in_use = noise::is_in_use(place, &batch, input.tree().leaves().len(), news);
        let add = |rng: &mut _| {
            let mut added;
            (loops, added) = Loops::derive(place, batch, ring, rng);
            match is_in_use {
                true => added.extend(noise::derive(place, batch, ring, rng)),
                // All are made, so that a restart recalls the same ones whatever was in use.
                false => added.truncate(noise::IDLE_LOOPS),
            }
            added
        };
        let Output { receipt, input, output, packets, pending } =
            signer.mix((input, &place.roster.params), add, disk)?;
        let pushed = match place.hop {
            Hop::ENTRY => {
                chain.start(receipt.clone(), List::of_tree(&input), List::of_tree(&output))
            }
            _ => chain.push_receipt(receipt.clone(), List::of_tree(&output)),
        };
        Ok(pushed.ok().map(|_| {
            let mut held = HeldBatch::new(chain, pending, loops);
            if place.hop == Hop::EXIT {
                held.parcels = exit::cut(&receipt, &output, &packets);
            } else {
                let head = Batch { grants, ..held.chain.batch_from(place.hop, Bytes::new()) };
                let onward = bulk::encode(&Message::Batch(head), &packets);
                held.onward = Some(Stored::Memory(onward));
            }
            held
        }))
    }
}

impl Pipeline {
    /// Takes a batch from the previous hop. `grants` are those of its round, if every hop gave one.
    pub fn take_batch(&mut self, batch: Batch, grants: Option<Vec<Signed<Grant>>>, cx: &mut Cx) {
        let (link, Some(from)) = (self.place.hop.index(), self.place.previous()) else { return };
        let Some(id) = batch.receipts.first().map(|first| first.body.batch) else { return };
        if batch.receipts.len() != link || !is_current(id.round, cx) {
            return;
        }
        if let Some(held) = self.batches.get(&id) {
            let fork = batch.receipts.iter().try_for_each(|one| held.chain.compare_receipt(one));
            return self.report(fork, cx);
        } else if self.is_working_on(&id) {
            let steps = Trail { batch: id, receipts: batch.receipts, ..Trail::default() };
            return self.take_steps(from, (steps, false), cx);
        }
        let page = cx.page(&id);
        // Only a batch that a restart interrupted is mixed twice.
        let is_interrupted = |signed: &Signed<Receipt>| {
            signed.body.boot != cx.node.signer.boot() && page.returned.is_none()
        };
        match (&page.receipt, page.refusal(self.place.hop)) {
            (Some(signed), _) if is_interrupted(signed) && self.is_in_time(id.round, cx) => {}
            (Some(signed), _) => return cx.show(from, Evidence::Receipt(Box::new(signed.clone()))),
            (None, Some(refusal)) => return cx.show(from, Evidence::Refusal(refusal.clone())),
            (None, None) => {}
        }
        let (chain, input) = match self.check(id, &batch, cx) {
            Ok(checked) => checked,
            Err(BadTrail::TooLarge(_)) => return self.refuse(id, Reason::TooLarge, cx),
            Err(_) => return self.refuse(id, Reason::Invalid, cx),
        };
        self.tracker.adopt(&chain, cx);
        let objection = self.objection(id, cx).or_else(|| self.excess(&chain, grants.as_ref()?));
        // Only the first honest hop after a hostile one ever finds a grant missing.
        let objection = objection.or(grants.is_none().then_some(Reason::Invalid));
        let (None, Some(input)) = (objection.filter(|_| page.receipt.is_none()), input) else {
            return self.refuse(id, objection.unwrap_or(Reason::NoMixKey), cx);
        };
        // Past its limit the batch is lost, and the timer's notice says so.
        if !self.is_in_time(id.round, cx) {
            return;
        }
        let arrival = Arrival { chain, input, grants: grants.unwrap_or_default() };
        self.enqueue(arrival, cx);
    }

    /// Checks a batch against its receipts. There is no input if the mix key is lost.
    fn check(
        &mut self,
        id: BatchId,
        batch: &Batch,
        cx: &Cx,
    ) -> Result<(Chain, Option<Input>), BadTrail> {
        let (roster, link) = (&self.place.roster, self.place.hop.index());
        let len = packet_len(&roster.params, link);
        let input = self.early.finish(id, batch).or_else(|| {
            let mut pile = cx.node.signer.pile(self.place.layer(id))?;
            let fits = batch.packets.len() / len <= roster.params.max_packets(link);
            let packets = batch.packets.chunks(len).filter(|_| fits);
            pile.add_all(packets.map(|packet| batch.packets.slice_ref(packet)));
            Some(pile.close())
        });
        let chain = match &input {
            Some(input) => {
                let whole = input.tree().leaves().len() * len == batch.packets.len();
                Chain::take_listed_batch(roster, batch, || {
                    whole.then(|| List::of_tree(input.tree()))
                })
            }
            None => Chain::take_batch(roster, batch),
        };
        Ok((chain?, input))
    }

    /// Why this relay can't sign a new receipt for `batch`, if it can't.
    fn objection(&self, batch: BatchId, cx: &Cx) -> Option<Reason> {
        let reasons = [
            (!self.place.has_key(cx), Reason::NoMixKey),
            (cx.node.began_before_start(batch.round), Reason::Restarted),
            (cx.node.disk_failed, Reason::DiskFull),
        ];
        reasons.into_iter().find_map(|(holds, reason)| holds.then_some(reason))
    }

    /// More in one round than all the hops have granted would let an entry overfill sound links further on, and set their ends
    /// against each other.
    fn excess(&self, new: &Chain, grants: &[Signed<Grant>]) -> Option<Reason> {
        let params = &self.place.roster.params;
        let all = self.batches.iter().map(|(batch, held)| (*batch, held.entered()));
        let of_round = all.chain(self.unmixed()).filter(|(it, _)| it.round == new.batch().round);
        let earlier: usize = of_round.map(|(_, entered)| entered).sum();
        let packets = earlier + new.packets(0).map_or(0, <[_]>::len);
        let granted = grants.iter().map(|one| one.body.room as usize).min()?;
        (packets > params.most_taken(granted.max(usual_room(params)))).then_some(Reason::TooLarge)
    }

    fn is_in_time(&self, round: Round, cx: &Cx) -> bool {
        cx.round < Schedule::limit(round, Step::receipt_of(self.place.hop))
    }

    /// At the entry: has a new batch's packets synced, since no earlier hop has a copy, and then mixed.
    /// An [`Event::Entered`] follows.
    pub fn start(&mut self, mut input: Input, grants: Vec<Signed<Grant>>, cx: &mut Cx) {
        let batch = input.layer().batch;
        match self.objection(batch, cx) {
            _ if self.holds(&batch) => return,
            Some(reason) => return self.give_up(batch, Some(reason), cx),
            None if input.tree().leaves().is_empty() => {}
            None => cx.node.packets.save(&batch, input.originals()),
        }
        self.enter(input, grants, cx);
    }

    fn enter(&mut self, input: Input, grants: Vec<Signed<Grant>>, cx: &mut Cx) {
        let batch = input.layer().batch;
        match Chain::new(&self.place.roster, batch) {
            Ok(chain) => self.enqueue(Arrival { chain, input, grants }, cx),
            Err(_) => self.give_up(batch, Some(Reason::Invalid), cx),
        }
    }

    fn enqueue(&mut self, mut arrival: Arrival, cx: &mut Cx) {
        arrival.input.share_out(cx.io);
        self.queue.insert(*arrival.chain.batch(), Work::Mix(Box::new(arrival)));
        self.mind_work(cx);
    }

    /// Hands a batch to the worker, unless it has waited too long or its packets are not safe.
    pub(super) fn mix(&mut self, arrival: Arrival, cx: &mut Cx) -> Option<Working> {
        let (batch, entered, place) =
            (*arrival.chain.batch(), arrival.entered(), self.place.clone());
        let is_safe = cx.node.packets.is_durable(&batch);
        if !is_safe || !self.is_in_time(batch.round, cx) {
            self.give_up(batch, (!is_safe).then_some(Reason::DiskFull), cx);
            return None;
        }
        let each = packet_len(&place.roster.params, place.hop.index());
        let bytes = each * arrival.input.tree().leaves().len();
        let follower = &mut cx.node.follower;
        let (ring, news) = (follower.keys().clone(), follower.news(cx.io.now).cloned());
        let task = cx.node.signer.spawn(bytes, cx.io, move |signer, disk| {
            arrival.mix((&place, &ring, news.as_ref()), signer, disk)
        });
        Some(Working::Mixing(task, entered))
    }

    /// Leaves a step unsigned. With no reason to refuse it, the timer's notice says that it is missing.
    pub(super) fn give_up(&mut self, batch: BatchId, reason: Option<Reason>, cx: &mut Cx) {
        reason.into_iter().for_each(|reason| self.refuse(batch, reason, cx));
        if self.place.hop == Hop::ENTRY && cx.page(&batch).receipt.is_none() {
            self.events.push(Event::Entered(batch, None));
        }
    }

    /// Sends on a batch that the worker has mixed, and its receipt.
    pub(super) fn pass_on(
        &mut self,
        batch: BatchId,
        mixed: Result<Departure, Unsigned>,
        cx: &mut Cx,
    ) -> Result<(), Reason> {
        let (place, hop) = (&self.place, self.place.hop);
        let mut held = cx.signed(mixed)?.ok_or(Reason::Invalid)?;
        Self::publish(&mut self.tracker, place, &held.chain, cx);
        if let Some(previous) = place.previous() {
            let progress = Message::Progress(held.chain.progress_from(hop));
            place.carry(previous, codec::encode(&progress), cx);
        } else {
            self.events.push(Event::Entered(batch, held.chain.receipt(hop).cloned().map(Box::new)));
        }
        if let Some((next, Stored::Memory(onward))) = place.next().zip(held.onward.clone()) {
            held.note_sent(next, Owed::Batch, &onward, cx);
            place.carry(next, onward, cx);
        }
        held.parcels.iter_mut().for_each(|parcel| self.mailboxes.post(parcel, place, &batch, cx));
        let totals = cx.node.totals.at(hop);
        *totals.packets += held.chain.packets(hop.index()).map_or(0, <[_]>::len) as u64;
        *totals.batches += 1;
        let can_seal = held.pending.is_some();
        self.batches.insert(batch, held);
        can_seal.then_some(()).ok_or(Reason::Restarted)
    }

    /// After a start, takes up a batch that the ledger shows as taken and not returned. The ledger
    /// may be an old copy that lacks the return, so that alone is no ground for a refusal. The relay
    /// refuses the batch once it has the packets to send on again, or its return is due.
    ///
    /// Returns whether it is still in time to be sent on.
    pub fn recover(&mut self, batch: BatchId, cx: &mut Cx) -> bool {
        self.tracker.recall(batch, cx);
        let is_in_time = self.is_in_time(batch.round, cx);
        match self.place.previous() {
            _ if !is_in_time => {}
            Some(previous) => cx.send(previous, &Message::Produce(batch, Owed::Batch)),
            None => _ = self.enter_again(batch, cx),
        }
        is_in_time
    }

    fn enter_again(&mut self, batch: BatchId, cx: &mut Cx) -> Option<()> {
        let len = packet_len(&self.place.roster.params, 0);
        let stored = Bytes::from(cx.node.packets.load(&batch, cx.io.disk)?);
        let mut pile = cx.node.signer.pile(self.place.layer(batch))?;
        pile.add_all(stored.chunks(len).map(|packet| stored.slice_ref(packet)));
        // The second hop has the round's grants from their signers.
        let (input, signed) = (pile.close(), cx.page(&batch).receipt?.body.input);
        (input.tree().commitment() == signed).then(|| self.enter(input, Vec::new(), cx))
    }
}

/// Whether a batch of this round is worth looking at. One that comes before the middle of its own
/// round is left to be asked for again: taking it could leave a receipt for a round that a
/// restarted relay believes has not begun.
pub fn is_current(round: Round, cx: &Cx) -> bool {
    let left = cx.node.follower.clock().until(round + 1, cx.io.now);
    left <= cx.params().round() / 2 && cx.round <= round + Schedule::RECENT_ROUNDS
}
