//! Peeling a batch while it arrives.
//!
//! Nothing here is trusted. Each result is kept beside its packet's digest, and is used only if
//! those digests turn out to be the list that the previous hop signed for.

use lanternwire_crypto::MixSecret;
use lanternwire_evidence::{Chain, List};
use lanternwire_machine::{Bytes, NodeId};
use lanternwire_protocol::packet::{Layer, Peeled, packet_digest, packet_len, peel_all};
use lanternwire_protocol::{Batch, Digest, Receipt, Round, bulk};

use crate::forward::is_current;
use crate::node::Cx;
use crate::post::Post;

/// Packets are peeled in runs of this many, which share the fixed costs of the key exchange.
const RUN: usize = 512;

/// A post's one half-peeled batch.
#[derive(Default)]
pub struct Early {
    /// The newest round begun. Each is begun once, so a neighbour can't have junk peeled for ever.
    round: Option<Round>,
    work: Option<Work>,
}

struct Work {
    /// Where the next piece must start, and where the packets do.
    next: usize,
    start: usize,
    /// The part of a packet that the last piece ended with.
    carry: Vec<u8>,
    unpeeled: Vec<Bytes>,
    digests: Vec<Digest>,
    peeled: Vec<Option<Peeled>>,
}

impl Work {
    fn add(&mut self, packet: Bytes, layer: &Layer, secret: &MixSecret) {
        self.digests.push(packet_digest(layer.hop.index(), &packet));
        self.unpeeled.push(packet);
        if self.unpeeled.len() == RUN {
            self.peel(layer, secret);
        }
    }

    fn peel(&mut self, layer: &Layer, secret: &MixSecret) {
        let packets: Vec<&[u8]> = self.unpeeled.iter().map(|packet| &packet[..]).collect();
        self.peeled.extend(peel_all(layer, secret, &packets));
        self.unpeeled.clear();
    }
}

impl Post {
    /// Takes the bytes at `at` of a message of `len` that is on its way.
    pub fn take_piece(
        &mut self,
        from: NodeId,
        (at, len): (usize, usize),
        piece: &Bytes,
        cx: &mut Cx,
    ) {
        if self.place.previous() != Some(from) {
            return;
        }
        let size = packet_len(&self.place.roster.params, self.place.hop.index());
        if at == 0 {
            self.early.work =
                bulk::last_receipt(piece).and_then(|one| self.begin(&one, len, size, cx));
        }
        let Some(layer) = self.early.round.map(|round| self.layer(round)) else { return };
        let (Some(work), Some(secret)) = (&mut self.early.work, &self.secret) else { return };
        if at != work.next {
            return;
        }
        work.next += piece.len();
        let tail = &piece[work.start.saturating_sub(at).min(piece.len())..];
        let (end, rest) = tail.split_at((size - work.carry.len()).min(tail.len()));
        work.carry.extend_from_slice(end);
        if work.carry.len() == size {
            let whole = rest.chunks_exact(size);
            let first = std::mem::replace(&mut work.carry, whole.remainder().to_vec()).into();
            for packet in std::iter::once(first).chain(whole.map(|one| piece.slice_ref(one))) {
                work.add(packet, &layer, secret);
                cx.node.totals.peeled_early += 1;
            }
        }
    }

    fn begin(&mut self, sender: &Receipt, len: usize, size: usize, cx: &Cx) -> Option<Work> {
        let (round, count) = (sender.batch.round, sender.output.count as usize);
        let wanted = self.place.carries(&sender.batch)
            && count <= self.place.roster.params.max_packets(self.place.hop.index())
            && self.early.round < Some(round)
            && is_current(round, cx)
            && !self.flights.contains_key(&round);
        // The packets are the message's tail.
        let start = wanted.then(|| len.checked_sub(count * size))??;
        self.early.round = Some(round);
        let (digests, peeled) = (Vec::with_capacity(count), Vec::with_capacity(count));
        Some(Work { next: 0, start, carry: Vec::new(), unpeeled: Vec::new(), digests, peeled })
    }

    /// The checked chain and the peeled packets, if all of this very batch has been peeled.
    pub fn finish_early(
        &mut self,
        round: Round,
        batch: &Batch,
    ) -> Option<(Chain, Vec<Option<Peeled>>)> {
        let mut work = self.early.work.take_if(|_| self.early.round == Some(round))?;
        work.peel(&self.layer(round), self.secret.as_ref()?);
        let list = || Some(List::new(work.digests));
        Some((Chain::take_listed_batch(&self.place.roster, batch, list).ok()?, work.peeled))
    }

    /// Lets go of a batch that can no longer be taken.
    pub fn mind_early(&mut self, cx: &Cx) {
        if self.early.round.is_some_and(|round| !self.is_in_time(round, cx)) {
            self.early.work = None;
        }
    }
}
