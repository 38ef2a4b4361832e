//! The exit: it cuts its output into slices, and gathers the mailboxes' answers.
//!
//! It tries another replica every quarter of a round and gives up after a round. It waits only a
//! quarter for a mailbox that failed last time, so one that is down delays the others little.
//! Those waits start once the slices have gone, and are longer for a large slice.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use lanternwire_crypto::merkle::{Commitment, Tree};
use lanternwire_evidence::{Chain, slices};
use lanternwire_machine::{Bytes, Duration, NodeId};
use lanternwire_protocol::packet::answer_len;
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{
    BatchId, Delivery, HOPS, Hop, MailboxId, Owed, Round, Signed, Slice, bulk,
};
use lanternwire_signer::AnswerSet;

use crate::back::Gathered;
use crate::cargo::Cargo;
use crate::node::{Cx, Place};
use crate::placement::Placement;
use crate::timers::Due;

/// What an exit has learnt about the mailboxes.
#[derive(Default)]
pub struct Mailboxes {
    /// The replica that last answered.
    preferred: BTreeMap<MailboxId, usize>,
    pub down: BTreeSet<MailboxId>,
}

/// One mailbox's slice of one batch.
pub struct Parcel {
    pub mailbox: MailboxId,
    /// The encoded slice.
    pub message: Cargo,
    run: Range<usize>,
    /// The replica that was asked last.
    replica: usize,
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
            let parcel =
                Parcel { mailbox, message: Cargo::Memory(message), run, replica, delivered: None };
            parcel.send(place, chain.batch(), cx);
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
}

impl Placement {
    /// Takes a mailbox's answers, from a replica or by way of a witness.
    pub fn take_delivery(
        &mut self,
        from: NodeId,
        delivery: Signed<Delivery>,
        answers: Bytes,
        cx: &mut Cx,
    ) {
        let (roster, Delivery { batch, mailbox, .. }) = (&self.place.roster, delivery.body.clone());
        let replica = roster.replicas(mailbox).iter().position(|replica| replica.id == from);
        let Some(held) = self.batches.get_mut(&batch.round) else { return };
        let open = |one: &&mut Parcel| one.mailbox == mailbox && one.delivered.is_none();
        let Some(parcel) = held.parcels.iter_mut().find(open) else { return };
        let (Some(receipt), Some(output)) =
            (held.chain.receipt(Hop::EXIT), held.chain.packets(HOPS))
        else {
            return;
        };
        let len = answer_len(&roster.params, HOPS);
        let fits = (replica.is_some() || cx.is_witness(from))
            && answers.len() == parcel.run.len() * len
            && delivery.body.receipt == receipt.digest()
            && delivery.body.packets == Commitment::of(&output[parcel.run.clone()]);
        let set = fits.then(|| AnswerSet::new(answers, len)).flatten();
        let Some(set) = set.filter(|set| {
            set.list().commitment() == delivery.body.answers
                && roster.check_delivery(&delivery).is_ok()
        }) else {
            cx.node.totals.bad_messages += 1;
            return;
        };
        parcel.delivered = Some((delivery, set));
        if let Some(replica) = replica {
            self.mailboxes.preferred.insert(mailbox, replica);
            self.mailboxes.down.remove(&mailbox);
        }
        // A slice that was given up on is kept even now: witnesses will ask for it.
        if held.pending.is_some() && held.parcels.iter().all(|one| one.delivered.is_some()) {
            self.gather(batch.round, cx);
        }
    }

    pub fn mind_parcels(&mut self, round: Round, cx: &mut Cx) -> Duration {
        let Some(held) = self.batches.get_mut(&round) else { return Duration::MAX };
        let params = self.place.roster.params;
        let mut missing = held.parcels.iter().filter(|parcel| parcel.delivered.is_none());
        // A mailbox's work grows with its slice, and a second copy would only add to it.
        let largest = missing.clone().map(|one| one.message.in_memory().len()).max();
        let work = params.schedule().slice_work(largest.unwrap_or(0));
        let gap = params.schedule().nudge() + work;
        let patience = match missing.clone().next() {
            None => Duration::ZERO,
            Some(_) if missing.all(|one| self.mailboxes.down.contains(&one.mailbox)) => gap,
            Some(_) => params.schedule().patience(0) + work,
        };
        let Some(wait) = held.wait() else { return Duration::MAX };
        match wait.watch.read(cx.io.now.awake, gap, patience) {
            Due::Wait(wait) => return wait,
            Due::Nudge => {
                for parcel in held.parcels.iter_mut().filter(|one| one.delivered.is_none()) {
                    parcel.replica += 1;
                    parcel.send(&self.place, held.chain.batch(), cx);
                }
            }
            Due::Expired => self.gather(round, cx),
        }
        Duration::ZERO
    }

    /// Returns the batch, with blank answers and a notice for each slice that is still missing.
    fn gather(&mut self, round: Round, cx: &mut Cx) {
        let Some(held) = self.batches.get_mut(&round) else { return };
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
        for mailbox in &failed {
            self.mailboxes.down.insert(*mailbox);
            self.file(round, Owed::Slice(*mailbox), cx);
        }
        let (answers, gathered) = (AnswerSet::join(&parts, len), Gathered { deliveries, failed });
        self.send_back(round, &answers, Some(gathered), cx);
    }
}
