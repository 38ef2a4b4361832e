//! The exit: it cuts its output into slices, and gathers the mailboxes' answers.
//!
//! Every quarter of a round it tries another replica, or a mate that passes the slice on. It goes on
//! without a mailbox after a round in which it was itself unhindered, or just before its return's
//! limit. That wait is longer while many bytes are unanswered. It waits only a quarter, and the time of
//! their own slices, for those that are **down**: they failed last time, or are witnesses that have fallen silent.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use lanternwire_crypto::merkle::{Commitment, Tree};
use lanternwire_evidence::slices;
use lanternwire_machine::{Bytes, Duration, NodeId};
use lanternwire_protocol::packet::{answer_len, packet_len};
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{
    BatchId, Delivery, Evidence, HOPS, Hop, MailboxId, Notice, Owed, Receipt, Schedule, Signed,
    Slice, Step, bulk, codec,
};
use lanternwire_signer::{AnswerSet, Record};

use super::Pipeline;
use super::back::Gathered;
use super::held::{HeldBatch, Parcel, Stored};
use crate::node::{Cx, Place};

/// The bytes of slices that a mate passes on in a round, besides twice what a round has lately held.
const SPARE_BYTES: usize = 4 << 20;

/// What an exit has learnt about the mailboxes.
#[derive(Default)]
pub struct Mailboxes {
    /// The replica that last answered.
    preferred: BTreeMap<MailboxId, usize>,
    down: BTreeSet<MailboxId>,
    /// Those that last answered only through a mate.
    detoured: BTreeSet<MailboxId>,
    /// At any hop: the bytes that it may still pass on for its mates in this round.
    toll: usize,
}

impl Mailboxes {
    pub fn down(&self) -> Vec<MailboxId> {
        self.down.iter().copied().collect()
    }

    /// Once a round, given the packets of the last one. So no exit can fill a mate's line.
    pub fn renew(&mut self, place: &Place, load: usize, cx: &Cx) {
        let (roster, follower) = (&place.roster, &cx.node.follower);
        self.toll = SPARE_BYTES + 2 * load * packet_len(&roster.params, HOPS);
        // The exits that a repair makes would each learn of a dead seat by holding up their first batches.
        if place.hop == Hop::EXIT && follower.hears_most_witnesses(cx.io.now) {
            let heard = BTreeSet::from_iter(follower.pongs(cx.io.now).map(|(witness, _)| witness));
            let is_silent = |id: &MailboxId| {
                roster.seat(*id).is_some_and(|seat| !heard.contains(&seat.body.witness))
            };
            self.down.extend(roster.mailbox_ids().filter(is_silent));
        }
    }

    pub fn pay_toll(&mut self, bytes: usize) -> bool {
        self.toll.checked_sub(bytes).map(|left| self.toll = left).is_some()
    }

    /// Sends a mailbox its slice of a batch.
    pub fn post(&self, parcel: &mut Parcel, place: &Place, batch: &BatchId, cx: &mut Cx) {
        let is_down = self.down.contains(&parcel.mailbox);
        // Exits start on different replicas. A mailbox that is down gets no second try, so the exit
        // takes turns among those that its mate doesn't try.
        let others = place.roster.replicas(parcel.mailbox).len().max(2) - 1;
        parcel.replica = match is_down {
            true => mates_replica(batch) + 1 + batch.round.0 as usize % others,
            false => self.preferred.get(&parcel.mailbox).copied().unwrap_or(place.cascade.into()),
        };
        parcel.send(place, batch, cx);
        if is_down || self.detoured.contains(&parcel.mailbox) {
            parcel.send_by_mate(place, batch, cx);
        }
    }
}

/// The replica to which a mate passes this batch's slices. Each mate comes to each in time.
fn mates_replica(batch: &BatchId) -> usize {
    batch.round.0 as usize / (HOPS - 1)
}

/// Cuts an exit's output into one slice for each mailbox.
pub fn cut(receipt: &Signed<Receipt>, output: &Tree, packets: &[Bytes]) -> Vec<Parcel> {
    let parcel = |(mailbox, run): (MailboxId, Range<usize>)| {
        let path = output.path(run.clone());
        let slice = Slice { receipt: receipt.clone(), mailbox, path, packets: Bytes::new() };
        let message = bulk::encode(&Message::Slice(Box::new(slice)), &packets[run.clone()]);
        let (len, message) = (message.len(), Stored::Memory(message));
        Parcel { mailbox, message, len, run, replica: 0, retries: 0, delivered: None }
    };
    slices(output.leaves()).map(parcel).collect()
}

impl Parcel {
    /// Any phone can address a withdrawn mailbox, so that must hold up no batch.
    fn is_awaited(&self, place: &Place) -> bool {
        self.delivered.is_none() && place.roster.is_in_service(self.mailbox)
    }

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

impl Pipeline {
    /// Takes a slice from the exit to its mailbox, once.
    pub fn pass_slice(&mut self, from: NodeId, slice: Box<Slice>, cx: &mut Cx) {
        let (place, batch, mailbox) = (&self.place, slice.receipt.body.batch, slice.mailbox);
        let Some(held) = self.batches.get_mut(&batch).filter(|held| held.is_waiting()) else {
            return;
        };
        let replicas = place.roster.replicas(mailbox);
        let turn = mates_replica(&batch) % replicas.len().max(1);
        let most =
            slice.receipt.body.output.count as usize * packet_len(&place.roster.params, HOPS);
        if let Some(replica) = replicas.get(turn)
            && from == place.relay(Hop::EXIT)
            && slice.packets.len() <= most
            && !held.passed.contains_key(&mailbox)
            && self.mailboxes.pay_toll(slice.packets.len())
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
        if self.place.hop != Hop::EXIT {
            if replica.is_some() && held.passed.get(&mailbox) == Some(&false) {
                held.passed.insert(mailbox, true);
                let delivery = codec::encode(&Message::Delivery(Box::new(delivery), answers));
                self.place.carry(self.place.relay(Hop::EXIT), delivery, cx);
            }
            return;
        }
        let (mailboxes, by_mate) = (&mut self.mailboxes, self.place.has(from));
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
        parcel.delivered = Some((delivery.clone(), set));
        parcel.message = Stored::Memory(Bytes::new());
        if let Some(replica) = replica {
            mailboxes.preferred.insert(mailbox, replica);
            mailboxes.down.remove(&mailbox);
            mailboxes.detoured.remove(&mailbox);
        } else if by_mate {
            mailboxes.down.remove(&mailbox);
            mailboxes.detoured.insert(mailbox);
        }
        // A slice that was given up on is kept even now: witnesses will ask for it.
        if is_gathering(held, cx) && !held.parcels.iter().any(|one| one.is_awaited(&self.place)) {
            self.gather(batch, cx);
        }
        self.take_late_delivery(delivery, cx);
    }

    /// Keeps a mailbox's signature for a slice that the exit went on without. No trace of those
    /// packets then names the mailbox.
    pub fn take_late_delivery(&mut self, late: Signed<Delivery>, cx: &Cx) {
        // The entry is shown the last of them as the limit's round begins.
        let limit = Schedule::limit(late.body.batch.round, Step::DELIVERED);
        if let Some(held) = self.batches.get_mut(&late.body.batch)
            && cx.round < limit + u64::from(self.place.hop != Hop::EXIT)
        {
            held.is_unsaved |= held.chain.add_late_delivery(late);
        }
    }

    /// Shows those to the entry, whose trail a trace asks for first. Its answers may not be back yet.
    pub(super) fn repeat_late_deliveries(&self, cx: &mut Cx) {
        for HeldBatch { chain, .. } in self.batches.values().filter(|_| self.place.hop == Hop::EXIT)
        {
            for late in chain.failed().iter().filter_map(|mailbox| chain.delivery(*mailbox)) {
                cx.show(self.place.relay(Hop::ENTRY), Evidence::Delivery(Box::new(late.clone())));
            }
        }
    }

    /// The bytes of the slices that have been posted and are still awaited. A mailbox that is down
    /// counts for none, or its own silence would lengthen the wait for it.
    fn bytes_in_line(&self, cx: &Cx) -> usize {
        let posted =
            self.batches.values().filter(|one| one.posted.is_some() && is_gathering(one, cx));
        let awaited = posted.flat_map(|one| &one.parcels).filter(|one| one.is_awaited(&self.place));
        awaited.filter(|one| !self.mailboxes.down.contains(&one.mailbox)).map(|one| one.len).sum()
    }

    pub(super) fn mind_parcels(&mut self, batch: BatchId, cx: &mut Cx) -> Duration {
        let in_line = self.bytes_in_line(cx);
        let held = self.batches.get_mut(&batch).filter(|_| self.place.hop == Hop::EXIT);
        let Some(held) = held.filter(|held| is_gathering(held, cx)) else { return Duration::MAX };
        let (params, now) = (cx.params(), cx.io.now);
        // It starts at the call after the slices have left, and charges no mailbox for the mixing.
        let (since, hindered, ahead) =
            *held.posted.get_or_insert((now.awake, now.hindered, in_line));
        // The last slice is in line here behind all the others, and a mailbox's work grows with its
        // own. A second copy would only add to both.
        let schedule = params.schedule();
        let work_of = |ahead: usize, is_counted: &dyn Fn(&&Parcel) -> bool| {
            let sizes = held.parcels.iter().filter(is_counted).map(|one| one.len);
            schedule.transit(ahead + sizes.clone().sum::<usize>())
                + schedule.slice_work(sizes.max().unwrap_or(0))
        };
        let work = work_of(ahead, &|_| true);
        let nudge = schedule.nudge() + work;
        let unhindered = (now.awake - since).saturating_sub(now.hindered.saturating_sub(hindered));
        let mut missing = held.parcels.iter().filter(|one| one.is_awaited(&self.place)).peekable();
        let left = match (
            missing.peek().is_some(),
            missing.all(|one| self.mailboxes.down.contains(&one.mailbox)),
        ) {
            (false, _) => Duration::ZERO,
            (true, true) => (schedule.nudge() + work_of(0, &|one| one.delivered.is_none()))
                .saturating_sub(now.awake - since),
            (true, false) => (params.round() + work).saturating_sub(unhindered),
        };
        let limit = Schedule::limit(batch.round, Step::return_of(Hop::EXIT));
        let left = left
            .min(cx.node.follower.clock().until(limit, now).saturating_sub(schedule.nudge() / 2));
        if left.is_zero() {
            // What came while this relay was working is read before the next call.
            if std::mem::replace(&mut held.has_looked_again, true) {
                self.gather(batch, cx);
            }
            return Duration::ZERO;
        }
        if unhindered >= held.retried + nudge {
            held.retried = unhindered;
            for parcel in held.parcels.iter_mut().filter(|one| one.delivered.is_none()) {
                parcel.retries += 1;
                if parcel.retries == 2 {
                    parcel.send_by_mate(&self.place, &batch, cx);
                } else {
                    parcel.replica += 1;
                    parcel.send(&self.place, &batch, cx);
                }
            }
        }
        left.min(held.retried + nudge - unhindered)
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
        self.mailboxes
            .down
            .extend(failed.iter().filter(|id| self.place.roster.is_in_service(**id)));
        for mailbox in &failed {
            let notice = Notice { batch, hop: Hop::EXIT, missing: Owed::Slice(*mailbox) };
            let notice = cx.node.signer.sign(notice);
            cx.note(Record::Notice(notice.clone()));
            cx.node.totals.failed_slices += 1;
            cx.node.follower.tell_witnesses(&Message::Evidence(Evidence::Notice(notice)), cx.io);
        }
        let (answers, gathered) = (AnswerSet::join(&parts, len), Gathered { deliveries, failed });
        self.turn_back(batch, answers, Some(gathered));
    }
}

/// Whether the exit may still sign this batch's return.
fn is_gathering(held: &HeldBatch, cx: &Cx) -> bool {
    let limit = Schedule::limit(held.chain.batch().round, Step::return_of(Hop::EXIT));
    held.pending.is_some() && cx.round < limit
}
