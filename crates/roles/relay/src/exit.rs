//! The exit: it cuts its output into slices, and gathers the mailboxes' answers.
//!
//! Every quarter of a round it tries another replica, or a mate that passes the slice on. It gives
//! up after a round. It waits only a quarter for a mailbox that failed last time, so one that is
//! down delays the others little. Those waits are longer while many bytes are unanswered.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use lanternwire_crypto::merkle::{Commitment, Tree};
use lanternwire_evidence::{Chain, slices};
use lanternwire_machine::{Bytes, Duration, NodeId};
use lanternwire_protocol::packet::{answer_len, packet_len};
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{
    BatchId, Delivery, HOPS, Hop, MailboxId, Owed, Signed, Slice, bulk, codec,
};
use lanternwire_signer::AnswerSet;

use crate::back::Gathered;
use crate::node::{Cx, Place};
use crate::placement::{Placement, Position};
use crate::stowage::Goods;
use crate::timers::{Due, grace};

/// What an exit has learnt about the mailboxes.
#[derive(Default)]
pub struct Mailboxes {
    /// The replica that last answered.
    preferred: BTreeMap<MailboxId, usize>,
    pub down: BTreeSet<MailboxId>,
    /// Those that last answered only through a mate.
    detoured: BTreeSet<MailboxId>,
}

/// One mailbox's slice of one batch.
pub struct Parcel {
    pub mailbox: MailboxId,
    /// The encoded slice.
    pub message: Goods,
    run: Range<usize>,
    /// The replica that was asked last.
    replica: usize,
    nudges: usize,
    delivered: Option<(Signed<Delivery>, AnswerSet)>,
}

impl Mailboxes {
    /// Sends each mailbox its slice of a batch.
    pub fn post(
        &self,
        place: &Place,
        chain: &Chain,
        output: &Tree,
        packets: &[Vec<u8>],
        cx: &mut Cx,
    ) -> Vec<Parcel> {
        let receipt = chain.receipt(Hop::EXIT).expect("the exit has signed");
        let parcel = |(mailbox, run): (MailboxId, Range<usize>)| {
            let path = output.path(run.clone());
            let slice = Slice { receipt: receipt.clone(), mailbox, path, packets: Bytes::new() };
            let message = bulk::encode(&Message::Slice(Box::new(slice)), &packets[run.clone()]);
            // Exits start on different replicas. One that is down gets a different one each round.
            let replica = match self.down.contains(&mailbox) {
                true => chain.batch().round.0 as usize,
                false => self.preferred.get(&mailbox).copied().unwrap_or(place.cascade.into()),
            };
            let parcel = Parcel {
                mailbox,
                message: Goods::Memory(message),
                run,
                replica,
                nudges: 0,
                delivered: None,
            };
            parcel.send(place, chain.batch(), cx);
            if self.down.contains(&mailbox) || self.detoured.contains(&mailbox) {
                parcel.send_by_mate(place, chain.batch(), cx);
            }
            parcel
        };
        slices(output.leaves()).map(parcel).collect()
    }
}

impl Parcel {
    fn send(&self, place: &Place, batch: &BatchId, cx: &mut Cx) {
        let replicas = place.roster.replicas(self.mailbox);
        if let Some(replica) = replicas.get(self.replica % replicas.len().max(1))
            && let Some(bytes) = self.message.fetch(batch, cx)
        {
            place.carry(replica.id, bytes, cx);
        }
    }

    fn send_by_mate(&self, place: &Place, batch: &BatchId, cx: &mut Cx) {
        let mate = place.relays()[batch.round.0 as usize % (HOPS - 1)].id;
        self.message.fetch(batch, cx).into_iter().for_each(|bytes| place.carry(mate, bytes, cx));
    }
}

impl Placement {
    /// Takes a slice from the exit to its mailbox, once.
    pub fn pass_slice(&mut self, from: NodeId, slice: Box<Slice>, cx: &mut Cx) {
        let (place, batch, mailbox) = (&self.place, slice.receipt.body.batch, slice.mailbox);
        let Some(held) = self.batches.get_mut(&batch).filter(|held| held.is_waiting()) else {
            return;
        };
        let replicas = place.roster.replicas(mailbox);
        let turn = (batch.round.0 as usize / (HOPS - 1)) % replicas.len().max(1);
        let most =
            slice.receipt.body.output.count as usize * packet_len(&place.roster.params, HOPS);
        if let Some(replica) = replicas.get(turn)
            && from == place.relay(Hop::EXIT)
            && slice.packets.len() <= most
            && !held.passed.contains_key(&mailbox)
            && self.tolls.take(Hop::EXIT, slice.packets.len())
        {
            held.passed.insert(mailbox, false);
            place.carry(replica.id, codec::encode(&Message::Slice(slice)), cx);
        }
    }

    /// Takes a mailbox's answers, from a replica or by way of a mate or a witness.
    pub fn take_delivery(
        &mut self,
        from: NodeId,
        delivery: Signed<Delivery>,
        answers: Bytes,
        cx: &mut Cx,
    ) {
        let (roster, Delivery { batch, mailbox, .. }) = (&self.place.roster, delivery.body.clone());
        let replica = roster.replicas(mailbox).iter().position(|replica| replica.id == from);
        let Some(held) = self.batches.get_mut(&batch) else { return };
        let Position::Exit(mailboxes) = &mut self.position else {
            if replica.is_some() && held.passed.get(&mailbox) == Some(&false) {
                held.passed.insert(mailbox, true);
                let delivery = codec::encode(&Message::Delivery(Box::new(delivery), answers));
                self.place.carry(self.place.relay(Hop::EXIT), delivery, cx);
            }
            return;
        };
        let by_mate = self.place.has(from);
        let open = |one: &&mut Parcel| one.mailbox == mailbox && one.delivered.is_none();
        let Some(parcel) = held.parcels.iter_mut().find(open) else { return };
        let (Some(receipt), Some(output)) =
            (held.chain.receipt(Hop::EXIT), held.chain.packets(HOPS))
        else {
            return;
        };
        let len = answer_len(&roster.params, HOPS);
        let fits = (replica.is_some() || by_mate || cx.is_witness(from))
            && answers.len() == parcel.run.len() * len
            && delivery.body.receipt == receipt.digest()
            && delivery.body.packets == Commitment::of(&output[parcel.run.clone()]);
        let set = fits.then(|| AnswerSet::new(answers, len)).flatten();
        let Some(set) = set.filter(|set| {
            set.list().commitment() == delivery.body.answers
                && roster.check_delivery(&delivery).is_ok()
        }) else {
            // A mate passes answers on unread, so the fault may be the mailbox's.
            cx.node.totals.bad_messages += u64::from(!by_mate);
            return;
        };
        parcel.delivered = Some((delivery, set));
        if let Some(replica) = replica {
            mailboxes.preferred.insert(mailbox, replica);
            mailboxes.down.remove(&mailbox);
            mailboxes.detoured.remove(&mailbox);
        } else if by_mate {
            mailboxes.down.remove(&mailbox);
            mailboxes.detoured.insert(mailbox);
        }
        // A slice that was given up on is kept even now: witnesses will ask for it.
        if held.pending.is_some() && held.parcels.iter().all(|one| one.delivered.is_some()) {
            self.gather(batch, cx);
        }
    }

    pub fn mind_parcels(&mut self, batch: BatchId, cx: &mut Cx) -> Duration {
        let (Some(held), Position::Exit(mailboxes)) =
            (self.batches.get_mut(&batch), &self.position)
        else {
            return Duration::MAX;
        };
        let params = self.place.roster.params;
        let mut missing = held.parcels.iter().filter(|parcel| parcel.delivered.is_none());
        // The last slice is in line here behind all the others, and a mailbox's work grows with its
        // own. A second copy would only add to both.
        let sizes = held.parcels.iter().map(|one| one.message.in_memory().len());
        let work = params.schedule().transit(sizes.clone().sum())
            + params.schedule().slice_work(sizes.max().unwrap_or(0));
        let gap = params.schedule().nudge() + work;
        let is_any_missing = missing.clone().next().is_some();
        let are_down = missing.all(|one| mailboxes.down.contains(&one.mailbox));
        let patience = match (is_any_missing, are_down) {
            (false, _) => Duration::ZERO,
            (true, true) => gap,
            (true, false) => params.schedule().patience(0) + work,
        };
        let Some(wait) = held.wait() else { return Duration::MAX };
        if are_down {
            wait.watch.hurry(cx.io.now.awake);
        }
        match wait.watch.read(cx.io.now, gap, patience, grace(&params)) {
            Due::Wait(wait) => return wait,
            Due::Nudge => {
                for parcel in held.parcels.iter_mut().filter(|one| one.delivered.is_none()) {
                    parcel.nudges += 1;
                    if parcel.nudges == 2 {
                        parcel.send_by_mate(&self.place, &batch, cx);
                    } else {
                        parcel.replica += 1;
                        parcel.send(&self.place, &batch, cx);
                    }
                }
            }
            Due::Expired => self.gather(batch, cx),
        }
        Duration::ZERO
    }

    /// Returns the batch, with blank answers and a notice for each slice that is still missing.
    fn gather(&mut self, batch: BatchId, cx: &mut Cx) {
        let Some(held) = self.batches.get_mut(&batch) else { return };
        let len = answer_len(&self.place.roster.params, HOPS);
        let (mut parts, mut deliveries, mut failed) = (Vec::new(), Vec::new(), Vec::new());
        held.parcels.retain_mut(|parcel| match parcel.delivered.take() {
            Some((delivery, answers)) => {
                parts.push(answers);
                deliveries.push(delivery);
                false
            }
            None => {
                parts.push(AnswerSet::blank(parcel.run.len(), len));
                failed.push(parcel.mailbox);
                true
            }
        });
        if let Position::Exit(mailboxes) = &mut self.position {
            mailboxes.down.extend(&failed);
        }
        for mailbox in &failed {
            self.file(batch, Owed::Slice(*mailbox), cx);
        }
        let (answers, gathered) = (AnswerSet::join(&parts, len), Gathered { deliveries, failed });
        self.send_back(batch, &answers, Some(gathered), cx);
    }
}
