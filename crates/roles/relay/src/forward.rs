//! The way out: check a batch, mix it, sign and sync the receipt, and only then send anything.

use std::collections::BTreeMap;

use lanternwire_crypto::merkle::Tree;
use lanternwire_evidence::{BadTrail, Chain, List, accused};
use lanternwire_machine::{Bytes, Duration, NodeId};
use lanternwire_protocol::packet::{Layer, Peeled, packet_len, peel_all};
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{
    Batch, Epoch, Evidence, Hop, Owed, Reason, Receipt, Round, Signed, bulk, codec,
};

use crate::cargo::Cargo;
use crate::flight::{Flight, is_overdue};
use crate::gate::Cause;
use crate::ledger::Record;
use crate::loops::Loops;
use crate::mix::{Load, Mixed};
use crate::node::Cx;
use crate::post::Post;
use crate::timers::{self, HOLD_ROUNDS};

/// A peeled batch, and what came with it.
pub struct Arrival {
    /// The earlier hops' receipts. Empty at the entry.
    pub chain: Chain,
    /// At the entry, the list that no earlier receipt vouches for.
    pub input: Option<List>,
    pub peeled: Vec<Option<Peeled>>,
    pub probe: bool,
    /// The packets as they came. The output is a little shorter, and takes their memory.
    pub spent: Bytes,
}

impl Post {
    pub fn take_batch(&mut self, from: NodeId, batch: Batch, cx: &mut Cx) {
        let link = self.place.hop.index();
        let Some(id) = batch.receipts.first().map(|first| first.body.batch) else { return };
        let round = id.round;
        if batch.receipts.len() != link || !is_current(round, cx) {
            return;
        }
        if let Some(flight) = self.flights.get(&round) {
            let fork = batch.receipts.iter().try_for_each(|one| flight.chain.compare_receipt(one));
            self.report(fork, cx);
            return self.produce_held(from, round, Owed::Receipt, cx);
        }
        let page = cx.page(&id);
        // Only a batch that a restart interrupted is mixed twice.
        let interrupted = |signed: &Signed<Receipt>| {
            signed.body.boot != cx.node.boot
                && page.returned.is_none()
                && self.is_in_time(round, cx)
        };
        match (&page.receipt, page.refusal(self.place.hop)) {
            (Some(signed), _) if interrupted(signed) => {}
            (Some(signed), _) => return cx.show(from, Evidence::Receipt(Box::new(signed.clone()))),
            (None, Some(refusal)) => return cx.show(from, Evidence::Refusal(refusal.clone())),
            (None, None) => {}
        }
        let neighbour = self.place.previous() == Some(from);
        let (chain, peeled) = self.finish_early(round, &batch).unzip();
        let chain = match chain.map_or_else(|| Chain::take_batch(&self.place.roster, &batch), Ok) {
            Ok(chain) => chain,
            // A refusal cuts the link to the previous hop, so only that hop can earn one with junk.
            Err(bad) if !neighbour => return self.report(Err(bad), cx),
            Err(BadTrail::TooLarge(_)) => return self.refuse(round, Reason::TooLarge, cx),
            Err(_) => return self.refuse(round, Reason::Invalid, cx),
        };
        self.expect_after(round, batch.probe || !neighbour);
        let reason = page.receipt.is_none().then(|| self.objection(round, cx)).flatten();
        let (None, Some(secret)) = (reason, &self.secret) else {
            return self.refuse(round, reason.unwrap_or(Reason::NoMixKey), cx);
        };
        let len = packet_len(&self.place.roster.params, link);
        let peel =
            || peel_all(&self.layer(round), secret, &Vec::from_iter(batch.packets.chunks(len)));
        let (peeled, probe) = (peeled.unwrap_or_else(peel), batch.probe);
        drop((batch.receipts, batch.lists));
        // An exit's slices each need memory of their own.
        let spent = self.place.next().and(Some(batch.packets)).unwrap_or_default();
        if let Err(reason) = self.pass_on(Arrival { chain, input: None, peeled, probe, spent }, cx)
        {
            self.refuse(round, reason, cx);
        }
        // An entry that is still sending hasn't heard, or has chosen not to.
        if let Some(closure) = self.gate.closure.as_ref().filter(|one| one.cause == Cause::Lie) {
            cx.send(from, &closure.ground);
        }
    }

    /// Why this relay won't sign a new receipt for `round`, if it won't.
    pub fn objection(&self, round: Round, cx: &Cx) -> Option<Reason> {
        let link = self.place.hop.index();
        // Each hop allows more than the one before, so that only the first honest hop after a
        // hostile one ever refuses.
        let most = usize::from(self.place.roster.params.max_in_flight) + 2 + link;
        // A cascade goes on after a proof only if its entry is hostile too. An entry gets a round
        // to hear of the proof, unless it is the liar.
        let defied = self.gate.closure.as_ref().is_some_and(|closure| {
            let Message::Evidence(Evidence::Proof(proof)) = &closure.ground else { return false };
            let is_entry = accused(proof).0 == self.place.relays()[0].id;
            round >= closure.from + link.saturating_sub(is_entry.into()) as u64
        });
        let reasons = [
            (self.secret.is_none(), Reason::NoMixKey),
            (cx.node.began_before_start(round), Reason::Restarted),
            (!self.is_in_time(round, cx), Reason::TooLate),
            (cx.node.disk_failed, Reason::DiskFull),
            (self.in_flight() >= most, Reason::Busy),
            (defied, Reason::Invalid),
        ];
        reasons.into_iter().find_map(|(holds, reason)| holds.then_some(reason))
    }

    pub fn in_flight(&self) -> usize {
        self.flights.values().filter(|flight| flight.is_waiting()).count()
    }

    /// Every hop counts the entry's packets, and has no more batches out than the hop before it.
    /// So no hop allows a batch more time than those upstream do.
    fn transit(&self, new: &Chain) -> Duration {
        let ahead = self.flights.values().filter(|one| one.is_waiting()).map(|one| &one.chain);
        let packets: usize =
            ahead.chain([new]).filter_map(|one| one.packets(0)).map(<[_]>::len).sum();
        let params = &self.place.roster.params;
        timers::transit(params, packets * packet_len(params, 0))
    }

    pub fn is_in_time(&self, round: Round, cx: &Cx) -> bool {
        cx.round <= self.place.roster.params.last_round(round, self.place.hop.index())
    }

    /// Mixes a batch, makes its receipt durable, and sends both on.
    pub fn pass_on(&mut self, arrival: Arrival, cx: &mut Cx) -> Result<(), Reason> {
        let Arrival { mut chain, input, peeled, probe, spent } = arrival;
        let (place, batch) = (&self.place, *chain.batch());
        let (hop, params) = (place.hop, &place.roster.params);
        let secret = self.secret.as_ref().ok_or(Reason::NoMixKey)?;
        let (inputs, taken) = match (&input, chain.receipts().last(), chain.packets(hop.index())) {
            (Some(list), ..) => (list.digests(), list.commitment()),
            (None, Some(last), Some(digests)) => (digests, last.body.output),
            _ => return Err(Reason::Invalid),
        };
        let count = inputs.len() as u64;
        let (loops, added) = Loops::derive(place, secret, (batch, taken), cx.node.follower.keys());
        let load = Load { params, batch, hop, inputs, peeled, added };
        let Mixed { digests, packets, wiring } = cx.mixer.mix(load);
        let tree = Tree::new(digests);

        let earlier = cx.page(&batch).receipt;
        let Layer { mix_key, mailboxes, .. } = self.layer(batch.round);
        let boot = earlier.as_ref().map_or(cx.node.boot, |signed| signed.body.boot);
        let output = tree.commitment();
        let body = Receipt { batch, hop, boot, mix_key, mailboxes, input: taken, output };
        let (receipt, new) = match earlier {
            Some(signed) if signed.body == body => (signed, false),
            Some(_) => return Err(Reason::Restarted),
            None => (Signed::new(body, &cx.node.identity), true),
        };
        let pushed = match input {
            Some(input) => chain.start(receipt.clone(), input, List::of_tree(&tree)),
            None => chain.push_receipt(receipt.clone(), List::of_tree(&tree)),
        };
        pushed.map_err(|_| Reason::Invalid)?;
        if new && !cx.commit(Record::Receipt(receipt)) {
            return Err(Reason::DiskFull);
        }

        let mut flight =
            Flight::new(chain, new.then_some(wiring), loops, cx.node.totals.at(hop).batches);
        flight.transit = self.transit(&flight.chain);
        if let Some(previous) = place.previous() {
            let progress = Message::Progress(flight.chain.progress_from(hop));
            place.carry(previous, codec::encode(&progress), cx);
        }
        if let Some(next) = place.next() {
            let onward = Message::Batch(flight.chain.batch_from(hop, Bytes::new(), probe));
            let onward = bulk::encode_over(spent, &onward, &packets);
            place.carry(next, onward.clone(), cx);
            flight.onward = Some(Cargo::Memory(onward));
        } else {
            flight.parcels = self.mailboxes.post(place, &flight.chain, &tree, &packets, cx);
        }
        let totals = cx.node.totals.at(hop);
        (totals.packets, totals.batches) = (totals.packets + count, totals.batches + 1);
        self.flights.insert(batch.round, flight);
        self.weigh_stalls(batch.round, cx);
        Ok(())
    }
}

/// Whether a batch of this round is worth looking at. One that comes before the middle of its own
/// round is left for its sender to send again: taking it could leave a receipt for a round that
/// a restarted relay believes has not begun.
pub fn is_current(round: Round, cx: &Cx) -> bool {
    let left = cx.node.follower.clock().until(round + 1, cx.io.now);
    left <= cx.params().round() / 2 && cx.round <= round + 2 * HOLD_ROUNDS
}

/// After a start, settles each batch that the journal shows as taken and not returned. The
/// journal may be an old copy that lacks a return, so the relay refuses to seal any answers. It
/// still sends the packets on, if it can get them again and they mix to the same output.
///
/// If it had already waited out the batch's time, it files the notice that it was about to. A
/// refusal would name the link before it, and hide the relay that kept the answers.
pub fn recover(posts: &mut BTreeMap<Epoch, Post>, cx: &mut Cx) {
    for batch in cx.node.ledger.unreturned() {
        let Some(place) = cx.node.place(&batch) else { continue };
        let settled = cx.page(&batch).stalls().any(|(hop, _)| hop >= place.hop);
        let Some(post) = posts.get_mut(&batch.epoch) else {
            if !settled {
                place.refusal(batch.round, Reason::Restarted, cx);
            }
            continue;
        };
        let waited_out =
            place.next().is_some() && is_overdue(batch.round, cx) && cx.node.trails.holds(&batch);
        match (settled, waited_out) {
            (true, _) => {}
            (false, true) => post.file(batch.round, Owed::Return, cx),
            (false, false) => post.refuse(batch.round, Reason::Restarted, cx),
        }
        if post.is_in_time(batch.round, cx) && place.hop == Hop::ENTRY {
            post.resend_accepted(batch.round, cx);
        } else if let Some(previous) = place.previous().filter(|_| post.is_in_time(batch.round, cx))
        {
            cx.send(previous, &Message::Produce(batch, Owed::Batch));
        }
    }
}
