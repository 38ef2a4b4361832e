//! Carrying batches, answers and slices across a link whose ends have stopped trusting it.
//!
//! Only what this witness asked for is read, and only from the relay that owed it. Nothing is
//! passed on unchecked: a relay stops listening to a server that sends it junk, and would then seem
//! silent to this witness.

use lanternwire_evidence::{Chain, Conviction, Debt, Examined, List, Trees, examine_with};
use lanternwire_machine::{Bytes, Io, NodeId};
use lanternwire_protocol::packet::{Sent, answer_len, mailbox_of, packet_len};
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{
    Answers, Batch, BatchId, Complaint, Delivery, Evidence, HOPS, Hop, Owed, Signed, Slice, codec,
};

use super::Cases;
use crate::case::Case;
use crate::event::Event;
use crate::examiner::Job;
use crate::freight::Freight;
use crate::station::Station;

impl Cases {
    /// The batch's case, if it has asked `from` for `debt` and not yet had it.
    pub fn awaiting(&mut self, batch: &BatchId, from: NodeId, debt: Debt) -> Option<&mut Case> {
        self.open.get_mut(batch).filter(|case| case.awaits(from, debt))
    }

    /// `encoded` is the message as it came, so that megabytes are passed on without a copy.
    pub fn carry_batch(
        &mut self,
        from: NodeId,
        (batch, encoded): (&Batch, Bytes),
        freight: &mut Freight,
        station: &Station,
        io: &mut Io,
    ) -> Option<Event> {
        let last = batch.receipts.last()?;
        let (id, debt) = (last.body.batch, (last.body.hop, Owed::Batch));
        let case = self.awaiting(&id, from, debt)?;
        freight.arrived(from, encoded.len());
        let checked = Chain::take_batch(&case.roster, batch);
        let Some(to) = debt.0.next().filter(|_| checked.is_ok()) else {
            return Some(Event::Forged(from));
        };
        io.send(case.relay(to), encoded);
        // A receipt other than the one already shown is a fork.
        self.file(&Evidence::Receipt(Box::new(last.clone())), station, io.now);
        self.finish_errand(id, debt, station, io);
        None
    }

    /// Answers can be checked only against the batch's lists, so they wait for its trail.
    pub fn carry_answers(
        &mut self,
        from: NodeId,
        (answers, bytes): (Answers, usize),
        freight: &mut Freight,
    ) -> Option<Event> {
        let last = answers.back.returns.last()?;
        let (batch, debt) = (last.body.batch, (last.body.hop, Owed::Return));
        self.awaiting(&batch, from, debt)?.finish_errand(debt);
        freight.arrived(from, bytes);
        Some(Event::Wanted(batch, Job::Answers(answers)))
    }

    /// Passes on answers that fit a chain, behind the receipts that their receiver may lack.
    pub fn pass_answers(
        &mut self,
        chain: &Chain,
        (sender, answers): (Hop, Answers),
        station: &Station,
        io: &mut Io,
    ) {
        let receiver = sender.previous().map(|hop| chain.roster().relay(chain.batch(), hop));
        let Some(Ok(to)) = receiver else { return };
        io.send(to.id, codec::encode(&Message::Progress(chain.progress_from(sender))));
        io.send(to.id, codec::encode(&Message::Answers(answers)));
        self.finish_errand(*chain.batch(), (sender, Owed::Return), station, io);
    }

    /// Carried answers may never reach the entry, so this is the only sight of its own loops' that
    /// a witness is sure to get. `flying` are those that it still waits for.
    pub fn guilt_in<'a>(
        &'a self,
        chain: &Chain,
        (sender, answers): (Hop, &Answers),
        flying: impl Iterator<Item = &'a Sent>,
    ) -> Option<Conviction> {
        let (link, mut trees) = (sender.index(), Trees::default());
        let len = answer_len(&chain.roster().params, link);
        let guilt = |sent: &Sent| {
            let place = chain.packets(link)?.binary_search(&sent.digest(link)).ok()?;
            let answer = answers.answers.chunks(len).nth(place)?.to_vec();
            let complaint = Complaint { answer, ..sent.complaint(sender, &[]) };
            match examine_with(chain, &complaint, &mut trees) {
                Examined::Guilty(conviction) => Some(*conviction),
                Examined::Reply(_) => None,
            }
        };
        self.open.get(chain.batch())?.lost_loops.iter().chain(flying).find_map(guilt)
    }

    pub fn carry_slice(
        &mut self,
        from: NodeId,
        (slice, encoded): (&Slice, Bytes),
        freight: &mut Freight,
        station: &Station,
        io: &mut Io,
    ) -> Option<Event> {
        let (batch, debt) = (slice.receipt.body.batch, (Hop::EXIT, Owed::Slice(slice.mailbox)));
        let case = self.awaiting(&batch, from, debt)?;
        freight.arrived(from, encoded.len());
        case.add(&Evidence::Receipt(Box::new(slice.receipt.clone()))).ok();
        let list = List::of_packets(HOPS, &slice.packets, packet_len(&case.roster.params, HOPS));
        let sound = list.is_some_and(|list| {
            case.dossier.receipt(Hop::EXIT) == Some(&slice.receipt)
                && list.digests().iter().all(|digest| mailbox_of(digest) == slice.mailbox)
                && slice.path.proves(&slice.receipt.body.output, list.digests())
        });
        if !sound {
            return Some(Event::Forged(from));
        }
        if let Some(replica) = station.outlook(io.now).live_replica(slice.mailbox) {
            io.send(replica, encoded);
        }
        self.finish_errand(batch, debt, station, io);
        None
    }

    /// A mailbox's signature for a carried slice ends that errand for every witness.
    pub fn take_delivery(
        &mut self,
        from: NodeId,
        delivery: Box<Signed<Delivery>>,
        station: &Station,
        io: &mut Io,
    ) {
        let Some(case) = self.open.get_mut(&delivery.body.batch) else { return };
        if case.roster.check_delivery(&delivery).is_ok() {
            case.finish_errand((Hop::EXIT, Owed::Slice(delivery.body.mailbox)));
            if from == delivery.signer && !case.roster.is_witness(from) {
                let shown = Message::Evidence(Evidence::Delivery(delivery));
                station.follower.tell_witnesses(&shown, io);
            }
        }
    }

    fn finish_errand(&mut self, batch: BatchId, debt: Debt, station: &Station, io: &mut Io) {
        if let Some(case) = self.open.get_mut(&batch) {
            case.finish_errand(debt);
            self.carried += 1;
            station.follower.tell_witnesses(&Message::Carried(batch, debt.0, debt.1), io);
        }
    }

    pub fn note_carrier(&mut self, from: NodeId, batch: &BatchId, debt: Debt, station: &Station) {
        if let Some(case) = self.open.get_mut(batch).filter(|case| case.roster.is_witness(from)) {
            case.note_carrier(debt, from, station.follower.network().some_honest());
        }
    }
}
