//! Carrying batches, answers and slices across a link whose ends have stopped trusting it.
//!
//! Only what this witness asked for is read, and only from the relay that owed it. Nothing is
//! passed on unchecked: a relay stops listening to a server that sends it junk, and would then seem
//! silent to this witness.

use lanternwire_evidence::{Chain, Examined, List, Trees, examine_with};
use lanternwire_machine::{Bytes, Io, NodeId};
use lanternwire_protocol::packet::{Sent, answer_len, mailbox_of, packet_len};
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{
    Answers, Batch, BatchId, Complaint, Delivery, Evidence, HOPS, Hop, Owed, Signed, Slice, codec,
};

use crate::Witness;
use crate::dossier::Debt;
use crate::peers::Spending;
use crate::trails::Job;

impl Witness {
    /// `encoded` is the message as it came, so that megabytes are passed on without a copy.
    pub(crate) fn carry_batch(&mut self, from: NodeId, batch: &Batch, encoded: Bytes, io: &mut Io) {
        let Some(last) = batch.receipts.last() else { return };
        let (id, debt) = (last.body.batch, (last.body.hop, Owed::Batch));
        let Some(case) = self.cases.get(&id).filter(|case| case.awaits(from, debt)) else { return };
        self.freight.arrived(from, encoded.len());
        let checked = Chain::take_batch(&case.roster, batch);
        let Some(to) = debt.0.next().filter(|_| checked.is_ok()) else { return self.strike(from) };
        io.send(case.relay(to), encoded);
        // A receipt other than the one already shown is a fork.
        self.file(&Evidence::Receipt(Box::new(last.clone())), io);
        self.finish_errand(id, debt, io);
    }

    /// Answers can be checked only against the batch's lists, so they wait for its trail.
    pub(crate) fn carry_answers(
        &mut self,
        from: NodeId,
        answers: Answers,
        bytes: usize,
        io: &mut Io,
    ) {
        let Some(last) = answers.back.returns.last() else { return };
        let (batch, debt) = (last.body.batch, (last.body.hop, Owed::Return));
        if let Some(case) = self.cases.get(&batch).filter(|case| case.awaits(from, debt)) {
            case.finish_errand(debt);
            self.freight.arrived(from, bytes);
            self.want_trail(batch, Job::Answers(answers), io);
        }
    }

    /// Passes on answers that fit a chain, behind the receipts that their receiver may lack.
    pub(crate) fn pass_answers(
        &mut self,
        chains: Vec<Chain>,
        answers: Answers,
        io: &mut Io,
    ) -> Option<()> {
        let fits = |mut chain: Chain| Some((chain.take_answers(&answers).ok()?, chain));
        let (sender, chain) = chains.into_iter().find_map(fits)?;
        let to = chain.roster().relay(chain.batch(), sender.previous()?).ok()?.id;
        self.check_own_answers(&chain, sender, &answers.answers, io);
        io.send(to, codec::encode(&Message::Progress(chain.progress_from(sender))));
        io.send(to, codec::encode(&Message::Answers(answers)));
        self.finish_errand(*chain.batch(), (sender, Owed::Return), io);
        Some(())
    }

    /// These answers may never reach the entry, so this is the only sight of its own loops' that
    /// a witness is sure to get.
    fn check_own_answers(&mut self, chain: &Chain, sender: Hop, answers: &[u8], io: &mut Io) {
        let Some(case) = self.cases.get(chain.batch()) else { return };
        let (link, mut trees) = (sender.index(), Trees::default());
        let len = answer_len(&chain.roster().params, link);
        let guilt = |sent: &Sent| {
            let place = chain.packets(link)?.binary_search(&sent.digest(link)).ok()?;
            let answer = answers.chunks(len).nth(place)?.to_vec();
            let complaint = Complaint { answer, ..sent.complaint(sender, &[]) };
            match examine_with(chain, &complaint, &mut trees) {
                Examined::Guilty(conviction) => Some(*conviction),
                Examined::Reply(_) => None,
            }
        };
        let guilty =
            case.lost_loops.iter().chain(self.loops.flying_in(chain.batch())).find_map(guilt);
        if let Some(conviction) = guilty {
            self.convict(conviction, io);
        }
    }

    pub(crate) fn carry_slice(&mut self, from: NodeId, slice: &Slice, encoded: Bytes, io: &mut Io) {
        let (batch, debt) = (slice.receipt.body.batch, (Hop::EXIT, Owed::Slice(slice.mailbox)));
        let Some(case) = self.cases.get(&batch).filter(|case| case.awaits(from, debt)) else {
            return;
        };
        self.freight.arrived(from, encoded.len());
        case.add(&Evidence::Receipt(Box::new(slice.receipt.clone()))).ok();
        let list = List::of_packets(HOPS, &slice.packets, packet_len(&case.roster.params, HOPS));
        let sound = list.is_some_and(|list| {
            case.dossier.receipt(Hop::EXIT) == Some(&slice.receipt)
                && list.digests().iter().all(|digest| mailbox_of(digest) == slice.mailbox)
                && slice.path.proves(&slice.receipt.body.output, list.digests())
        });
        if !sound {
            return self.strike(from);
        }
        if let Some(replica) = self.station.outlook(io.now).live_replica(slice.mailbox) {
            io.send(replica, encoded);
        }
        self.finish_errand(batch, debt, io);
    }

    /// A mailbox's signature for a carried slice ends that errand for every witness.
    pub(crate) fn take_delivery(
        &mut self,
        from: NodeId,
        delivery: Box<Signed<Delivery>>,
        io: &mut Io,
    ) {
        let debt = (Hop::EXIT, Owed::Slice(delivery.body.mailbox));
        let owed = self.cases.get(&delivery.body.batch).is_some_and(|case| case.awaits(from, debt));
        let allowed = owed || self.allow(from, Spending::Slices);
        let Some(case) = self.cases.get(&delivery.body.batch).filter(|_| allowed) else { return };
        if case.roster.check_delivery(&delivery).is_ok() {
            case.finish_errand(debt);
            if from == delivery.signer && !case.roster.is_witness(from) {
                let shown = Message::Evidence(Evidence::Delivery(delivery));
                self.station.follower.tell_witnesses(&shown, io);
            }
        }
    }

    fn finish_errand(&mut self, batch: BatchId, debt: Debt, io: &mut Io) {
        if let Some(case) = self.cases.get(&batch) {
            case.finish_errand(debt);
            self.totals.carried += 1;
            self.station.follower.tell_witnesses(&Message::Carried(batch, debt.0, debt.1), io);
        }
    }

    pub(crate) fn note_carrier(&mut self, from: NodeId, batch: &BatchId, debt: Debt) {
        let enough = self.station.follower.network().some_honest();
        if let Some(case) = self.cases.get(batch).filter(|case| case.roster.is_witness(from)) {
            case.note_carrier(debt, from, enough);
        }
    }
}
