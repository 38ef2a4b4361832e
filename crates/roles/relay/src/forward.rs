//! The way out: check a batch, mix it, sign and sync the receipt, and only then send anything.

use std::collections::{BTreeMap, BTreeSet};

use lanternwire_crypto::merkle::Tree;
use lanternwire_evidence::{BadTrail, Chain, List, accused};
use lanternwire_machine::{Bytes, Duration};
use lanternwire_protocol::packet::packet_len;
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{
    Batch, BatchId, Epoch, Evidence, Hop, Owed, Reason, Receipt, Round, Schedule, Signed, bulk,
    codec,
};
use lanternwire_signer::{Input, Output};

use crate::bridge::Way;
use crate::held::{HeldBatch, is_overdue};
use crate::lookup;
use crate::loops::Loops;
use crate::node::Cx;
use crate::placement::{Placement, Position};
use crate::room::{most_room, most_taken};
use crate::stowage::Goods;

/// An entry that hears late of the next directory may go on for this many rounds.
const OVERRUN_ROUNDS: u64 = 4;

/// A checked batch, and what came with it.
pub struct Arrival {
    /// The earlier hops' receipts. Empty at the entry.
    pub chain: Chain,
    pub input: Input,
    /// The packets as they came. The output is a little shorter, and takes their memory.
    pub spent: Bytes,
}

impl Placement {
    pub fn take_batch(&mut self, from: Way, batch: Batch, cx: &mut Cx) {
        let link = self.place.hop.index();
        let Some(id) = batch.receipts.first().map(|first| first.body.batch) else { return };
        let round = id.round;
        if batch.receipts.len() != link || !is_current(round, cx) {
            return;
        }
        if let Some(held) = self.batches.get(&id) {
            let fork = batch.receipts.iter().try_for_each(|one| held.chain.compare_receipt(one));
            self.report(fork, cx);
            return self.produce_held(from, id, Owed::Receipt, cx);
        }
        let page = cx.page(&id);
        // Only a batch that a restart interrupted is mixed twice.
        let interrupted = |signed: &Signed<Receipt>| {
            signed.body.boot != cx.node.signer.boot()
                && page.returned.is_none()
                && self.is_in_time(round, cx)
        };
        match (&page.receipt, page.refusal(self.place.hop)) {
            (Some(signed), _) if interrupted(signed) => {}
            (Some(signed), _) => return cx.show(from, Evidence::Receipt(Box::new(signed.clone()))),
            (None, Some(refusal)) => return cx.show(from, Evidence::Refusal(refusal.clone())),
            (None, None) => {}
        }
        let neighbour = self.place.previous() == Some(from.hand());
        let (roster, len) = (&self.place.roster, packet_len(&self.place.roster.params, link));
        let mut input = self.early.finish(id, &batch).or_else(|| {
            let mut pile = cx.node.signer.pile(self.place.layer(id))?;
            let fits = batch.packets.len() / len <= roster.params.max_packets(link);
            let packets = batch.packets.chunks(len).filter(|_| fits);
            packets.for_each(|packet| _ = pile.add(batch.packets.slice_ref(packet)));
            Some(pile.close())
        });
        let checked = match &input {
            Some(input) => {
                let whole = input.tree().leaves().len() * len == batch.packets.len();
                Chain::take_listed_batch(roster, &batch, || {
                    whole.then(|| List::of_tree(input.tree()))
                })
            }
            None => Chain::take_batch(roster, &batch),
        };
        let chain = match checked {
            Ok(chain) => chain,
            // A refusal cuts the link to the previous hop, so only that hop can earn one with junk.
            Err(bad) if !neighbour => return self.report(Err(bad), cx),
            Err(BadTrail::TooLarge(_)) => return self.refuse(id, Reason::TooLarge, cx),
            Err(_) => return self.refuse(id, Reason::Invalid, cx),
        };
        // A hop that is still sending hasn't heard, or has chosen not to.
        if let Some((_, proof)) = &self.gate.lie {
            self.place.previous().into_iter().for_each(|previous| cx.send(previous, proof));
        }
        let of_round = self.batches.iter().filter(|(other, _)| other.round == round);
        let packets = entered(of_round.map(|(_, held)| &held.chain).chain([&chain]));
        // More would let an entry overfill sound links further on, and set their ends against each other.
        let most = most_taken(most_room(&roster.params), &roster.params);
        let too_large = (packets > most).then_some(Reason::TooLarge);
        let reason = page.receipt.is_none().then(|| self.objection(id, cx).or(too_large)).flatten();
        let (None, Some(input)) = (reason, input.take()) else {
            return self.refuse(id, reason.unwrap_or(Reason::NoMixKey), cx);
        };
        drop((batch.receipts, batch.lists));
        // An exit's slices each need memory of their own.
        let spent = self.place.next().and(Some(batch.packets)).unwrap_or_default();
        if let Err(reason) = self.pass_on(Arrival { chain, input, spent }, cx) {
            self.refuse(id, reason, cx);
        }
    }

    /// Why this relay won't sign a new receipt for `batch`, if it won't.
    pub fn objection(&self, batch: BatchId, cx: &Cx) -> Option<Reason> {
        let (link, round) = (self.place.hop.index(), batch.round);
        // Each hop allows more than the one before, so that only the first honest hop after a
        // hostile one ever refuses.
        let most = usize::from(self.place.roster.params.max_in_flight) + 2 + link;
        let entry_lied = self.gate.lie.as_ref().is_some_and(|(_, ground)| {
            let Message::Evidence(Evidence::Proof(proof)) = ground else { return false };
            accused(proof).0 == self.place.relay(Hop::ENTRY)
        });
        // Later hops may have left an epoch that has ended, and would be named for it.
        let is_past = link == 1 && self.ends.is_some_and(|ends| round >= ends + OVERRUN_ROUNDS);
        let reasons = [
            (!self.has_key, Reason::NoMixKey),
            (cx.node.began_before_start(round), Reason::Restarted),
            (!self.is_in_time(round, cx) || is_past, Reason::TooLate),
            (cx.node.disk_failed, Reason::DiskFull),
            (self.rounds_in_flight() > most, Reason::Busy),
            (self.gate.is_defied(round, self.place.hop, entry_lied), Reason::Invalid),
        ];
        reasons.into_iter().find_map(|(holds, reason)| holds.then_some(reason))
    }

    /// Empty batches don't count, so that an honest entry can always send one.
    pub fn rounds_in_flight(&self) -> usize {
        let is_laden = |held: &HeldBatch| held.is_waiting() && entered([&held.chain]) > 0;
        let waiting = self.batches.iter().filter(|(_, held)| is_laden(held));
        waiting.map(|(batch, _)| batch.round).collect::<BTreeSet<_>>().len()
    }

    /// Every hop counts the entry's packets, and has no more batches out than the hop before it.
    /// So no hop allows a batch more time than those upstream do.
    fn transit(&self, new: &Chain) -> Duration {
        let ahead = self.batches.values().filter(|one| one.is_waiting()).map(|one| &one.chain);
        let packets = entered(ahead.chain([new]));
        let params = &self.place.roster.params;
        params.schedule().transit(packets * packet_len(params, 0))
    }

    pub fn is_in_time(&self, round: Round, cx: &Cx) -> bool {
        cx.round <= Schedule::last_round(round, self.place.hop.index())
    }

    /// Mixes a batch, makes its receipt durable, and sends both on.
    /// Gives the tree of its input.
    pub fn pass_on(&mut self, arrival: Arrival, cx: &mut Cx) -> Result<Tree, Reason> {
        let Arrival { mut chain, input, spent } = arrival;
        let (place, batch, hop) = (&self.place, *chain.batch(), self.place.hop);
        let (node, mut loops) = (&mut *cx.node, Loops::default());
        let add = |rng: &mut _| {
            let added;
            (loops, added) = Loops::derive(place, batch, node.follower.keys(), rng);
            added
        };
        let mixed = node.signer.mix(input, add, cx.io.disk);
        let Output { receipt, input, output: tree, packets, pending } = cx.signed(mixed)?;
        let pushed = match hop {
            Hop::ENTRY => chain.start(receipt.clone(), List::of_tree(&input), List::of_tree(&tree)),
            _ => chain.push_receipt(receipt.clone(), List::of_tree(&tree)),
        };
        pushed.map_err(|_| Reason::Invalid)?;

        let count = input.leaves().len() as u64;
        let order = (*cx.node.totals.at(hop).batches, self.transit(&chain));
        let can_seal = pending.is_some();
        let mut held = HeldBatch::new(chain, pending, loops, order);
        let way = |to| self.bridges.way(place, batch, to);
        if let Some(previous) = hop.previous() {
            let progress = Message::Progress(held.chain.progress_from(hop));
            place.carry(way(previous), codec::encode(&progress), cx);
        }
        if let Some(next) = hop.next().map(way) {
            let onward = Message::Batch(held.chain.batch_from(hop, Bytes::new()));
            let onward = bulk::encode_over(spent, &onward, &packets);
            place.carry(next, onward.clone(), cx);
            held.onward = Some(Goods::Memory(onward));
        } else if let Position::Exit(mailboxes) = &self.position {
            held.parcels = mailboxes.post(place, &held.chain, &tree, &packets, cx);
        }
        let totals = cx.node.totals.at(hop);
        *totals.packets += count;
        *totals.batches += 1;
        self.pace.sent(batch, entered([&held.chain]), &mut cx.node.room, cx.io.now.awake);
        self.batches.insert(batch, held);
        self.gate.took(batch.round);
        self.weigh_stalls(batch, cx);
        if !can_seal && self.batches[&batch].is_waiting() {
            self.refuse(batch, Reason::Restarted, cx);
        }
        Ok(input)
    }

    /// Whether a trail that an earlier run saved shows the answers overdue, with no word on why.
    fn has_waited_out(&self, batch: &BatchId, cx: &mut Cx) -> bool {
        let next = self.place.hop.next().filter(|_| is_overdue(batch.round, cx));
        let is_awaited = |next| {
            let mut returns = lookup::stored(batch, cx)?.back.returns.into_iter();
            let is_settled = cx.page(batch).stalls().any(|(hop, _)| hop >= self.place.hop);
            Some(!is_settled && returns.all(|one| one.body.hop != next))
        };
        next.and_then(is_awaited) == Some(true)
    }
}

/// The packets that the entry signed for in these batches.
fn entered<'a>(chains: impl IntoIterator<Item = &'a Chain>) -> usize {
    chains.into_iter().filter_map(|one| one.packets(0)).map(<[_]>::len).sum()
}

/// Whether a batch of this round is worth looking at. One that comes before the middle of its own
/// round is left for its sender to send again: taking it could leave a receipt for a round that
/// a restarted relay believes has not begun.
pub fn is_current(round: Round, cx: &Cx) -> bool {
    let left = cx.node.follower.clock().until(round + 1, cx.io.now);
    left <= cx.params().round() / 2 && cx.round <= round + Schedule::RECENT_ROUNDS
}

/// After a start, takes up the batches that the ledger shows as taken and not returned. The ledger
/// may be an old copy that lacks the return, so that alone is no ground for a refusal. The relay
/// refuses such a batch when it has the packets to send on again, or is asked for what it owes.
///
/// If it had already waited out the batch's time, it files the notice that it was about to. A
/// refusal would name the link before it, and hide the relay that kept the answers.
pub fn recover(placements: &mut BTreeMap<Epoch, Placement>, cx: &mut Cx) {
    for batch in cx.node.signer.ledger().unreturned() {
        let placement = placements.get_mut(&batch.epoch).filter(|one| one.place.carries(&batch));
        let Some(placement) = placement else { continue };
        if placement.has_waited_out(&batch, cx) {
            placement.file(batch, Owed::Return, cx);
        } else if placement.is_in_time(batch.round, cx) {
            match placement.place.previous() {
                Some(previous) => cx.send(previous, &Message::Produce(batch, Owed::Batch)),
                None => _ = placement.resend_accepted(batch, cx),
            }
        }
    }
}
