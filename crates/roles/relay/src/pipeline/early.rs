//! Peeling a batch while it arrives.
//!
//! Nothing here is trusted. The pile is used only if its digests turn out to be the list that the
//! previous hop signed for.

use lanternwire_machine::Bytes;
use lanternwire_protocol::packet::packet_len;
use lanternwire_protocol::{Batch, BatchId, Receipt, Round, Schedule, Step, bulk};
use lanternwire_signer::{Input, Pile};

use super::forward::is_current;
use crate::node::{Cx, Place};

/// A placement's one half-peeled batch.
#[derive(Default)]
pub struct Early {
    /// The newest batch begun. Each is begun once, so a neighbour can't have junk peeled for ever.
    batch: Option<BatchId>,
    work: Option<Work>,
}

struct Work {
    /// Where the next piece must start, and where the packets do.
    next: usize,
    start: usize,
    /// The part of a packet that the last piece ended with.
    carry: Vec<u8>,
    pile: Pile,
}

impl Early {
    /// Takes the bytes at `at` of a message of `len` from the previous hop.
    pub fn take_piece(
        &mut self,
        place: &Place,
        (at, len): (usize, usize),
        piece: &Bytes,
        cx: &mut Cx,
    ) {
        let size = packet_len(&place.roster.params, place.hop.index());
        if at == 0 {
            self.work =
                bulk::last_receipt(piece).and_then(|one| self.begin(place, &one, (len, size), cx));
        }
        let Some(work) = self.work.as_mut().filter(|work| work.next == at) else { return };
        work.next += piece.len();
        let tail = &piece[work.start.saturating_sub(at).min(piece.len())..];
        let (end, rest) = tail.split_at((size - work.carry.len()).min(tail.len()));
        work.carry.extend_from_slice(end);
        if work.carry.len() == size {
            let whole = rest.chunks_exact(size);
            let first = std::mem::replace(&mut work.carry, whole.remainder().to_vec()).into();
            cx.node.totals.peeled_early += 1 + whole.len() as u64;
            work.pile.add_all(std::iter::once(first).chain(whole.map(|one| piece.slice_ref(one))));
            work.pile.share_out(Pile::RUN, cx.io);
        }
    }

    fn begin(
        &mut self,
        place: &Place,
        sender: &Receipt,
        (len, size): (usize, usize),
        cx: &Cx,
    ) -> Option<Work> {
        let (batch, count) = (sender.batch, sender.output.count as usize);
        let wanted = place.carries(&sender.batch)
            && count <= place.roster.params.max_packets(place.hop.index())
            && self.batch < Some(batch)
            && is_current(batch.round, cx);
        // The packets are the message's tail.
        let start = wanted.then(|| len.checked_sub(count * size))??;
        self.batch = Some(batch);
        Some(Work {
            next: 0,
            start,
            carry: Vec::new(),
            pile: cx.node.signer.pile(place.layer(batch))?,
        })
    }

    /// The batch's packets, if all of this very batch came in pieces.
    pub fn finish(&mut self, id: BatchId, batch: &Batch) -> Option<Input> {
        let input = self.work.take_if(|_| self.batch == Some(id))?.pile.close();
        (batch.receipts.last()?.body.output == input.tree().commitment()).then_some(input)
    }

    /// Lets go of a batch that can no longer be taken.
    pub fn tidy(&mut self, place: &Place, now: Round) {
        if self
            .batch
            .is_some_and(|one| now >= Schedule::limit(one.round, Step::receipt_of(place.hop)))
        {
            self.work = None;
        }
    }
}
