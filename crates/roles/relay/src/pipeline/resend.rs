//! Sending a neighbour or a witness what it asks for, of a batch that is in memory.

use lanternwire_machine::NodeId;
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{BatchId, Evidence, Owed, codec};

use super::Pipeline;
use super::held::Stored;
use crate::node::Cx;

impl Pipeline {
    /// Sends what is owed, or to a witness the statement that shows it is no longer owed.
    pub fn resend(&mut self, to: NodeId, batch: BatchId, owed: Owed, cx: &mut Cx) {
        let place = &self.place;
        let is_behind = owed != Owed::Receipt && self.is_moving(to, true, cx);
        let Some(held) = self.batches.get_mut(&batch).filter(|_| !is_behind) else { return };
        let stored = match owed {
            Owed::Batch => held.onward.clone(),
            Owed::Return => held.returned.clone().and_then(|it| it.1).map(Stored::Memory),
            Owed::Slice(mailbox) => {
                let parcel = held.parcels.iter().find(|one| one.mailbox == mailbox);
                let signed = parcel.and_then(|one| Some(&one.delivered.as_ref()?.0));
                if let Some(signed) = held.chain.delivery(mailbox).or(signed) {
                    return cx.show(to, Evidence::Delivery(Box::new(signed.clone())));
                }
                parcel.map(|one| one.message.clone())
            }
            Owed::Receipt | Owed::Step(_) => None,
        };
        if stored.is_none() && owed != Owed::Receipt || !held.may_resend(to, owed, cx) {
            return;
        }
        if matches!(owed, Owed::Receipt | Owed::Return) {
            // Answers can't be checked without every receipt's list.
            let lists = Message::Progress(held.chain.progress_from(place.hop));
            place.carry(to, codec::encode(&lists), cx);
        }
        stored
            .and_then(|stored| stored.fetch(&batch, cx))
            .into_iter()
            .for_each(|bytes| place.carry(to, bytes, cx));
    }
}
