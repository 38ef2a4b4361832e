//! Carrying a failed slice to its newsroom, so that no exit can silence one for free.
//!
//! Only what this witness asked for is read, and only from the exit. Nothing is passed on unchecked.

use lanternwire_evidence::List;
use lanternwire_machine::{Bytes, Io, NodeId};
use lanternwire_protocol::packet::{mailbox_of, packet_len};
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{
    BatchId, Delivery, Evidence, HOPS, Hop, MailboxId, Signed, Slice, codec,
};

use super::Cases;
use crate::case::Case;
use crate::event::Event;
use crate::freight::{Freight, slice_bytes};
use crate::station::Station;

impl Cases {
    /// The batch's case, if it has asked `from` for this slice and not yet had it.
    pub fn awaiting(
        &mut self,
        batch: &BatchId,
        from: NodeId,
        mailbox: MailboxId,
    ) -> Option<&mut Case> {
        self.open.get_mut(batch).filter(|case| case.awaits(from, mailbox))
    }

    /// `encoded` is the message as it came, so that megabytes are passed on without a copy.
    pub fn carry_slice(
        &mut self,
        from: NodeId,
        (slice, encoded): (&Slice, Bytes),
        freight: &mut Freight,
        station: &Station,
        io: &mut Io,
    ) -> Option<Event> {
        let batch = slice.receipt.body.batch;
        let case = self.awaiting(&batch, from, slice.mailbox)?;
        freight.arrived(from, encoded.len());
        // It was booked at the average, and a busy newsroom's is many times that.
        let booked = slice_bytes(&case.roster, case.dossier.packets().unwrap_or(0));
        freight.charge(from, encoded.len().saturating_sub(booked), &case.roster, io.now.awake);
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
        case.finish_errand(slice.mailbox);
        self.carried += 1;
        station.follower.tell_witnesses(&Message::Carried(batch, slice.mailbox), io);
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
            case.finish_errand(delivery.body.mailbox);
            if from == delivery.signer && !case.roster.is_witness(from) {
                let shown = Message::Evidence(Evidence::Delivery(delivery));
                station.follower.tell_witnesses(&shown, io);
                io.send(case.relay(Hop::EXIT), codec::encode(&shown));
            }
        }
    }

    pub fn note_carrier(
        &mut self,
        from: NodeId,
        batch: &BatchId,
        mailbox: MailboxId,
        station: &Station,
    ) {
        if let Some(case) = self.open.get_mut(batch).filter(|case| case.roster.is_witness(from)) {
            case.note_carrier(mailbox, from, station.follower.newest().thresholds().some_honest);
        }
    }
}
