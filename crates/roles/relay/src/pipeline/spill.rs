//! Lost batches and failed slices are held for up to 16 rounds, in case someone asks for them. So is
//! a batch that the next hop has signed for, in case that restarts. Past [`MEMORY_BYTES`] they wait on
//! the disk, so that a relay's memory doesn't grow with its neighbours' troubles or slow lines.

use lanternwire_protocol::Hop;

use super::held::{HeldBatch, Stored};
use crate::node::Cx;

/// The most that a placement keeps in memory for batches that it has stopped waiting for, and for those
/// that the next hop has. A healthy round at the spike stays under the second, and so costs no write.
const MEMORY_BYTES: [usize; 2] = [8 << 20, 16 << 20];

/// Has at most one file of each kind written a call.
pub fn make_room<'a>(batches: impl Iterator<Item = &'a mut HeldBatch>, hop: Hop, cx: &mut Cx) {
    let size = |held: &HeldBatch| packets(held).map(<[u8]>::len).sum::<usize>();
    let is_spare =
        |held: &&mut HeldBatch| !held.is_waiting() || held.chain.receipts().len() > hop.index() + 1;
    let (passed, idle): (Vec<_>, Vec<_>) =
        batches.filter(is_spare).partition(|held| held.is_waiting());
    for (kind, most) in [idle, passed].into_iter().zip(MEMORY_BYTES) {
        if !cx.node.disk_failed && kind.iter().map(|held| size(held)).sum::<usize>() > most {
            kind.into_iter()
                .max_by_key(|held| size(held))
                .into_iter()
                .for_each(|held| spill(held, cx));
        }
    }
}

fn packets(held: &HeldBatch) -> impl Iterator<Item = &[u8]> {
    held.onward.iter().chain(held.parcels.iter().map(|one| &one.message)).map(Stored::in_memory)
}

fn spill(held: &mut HeldBatch, cx: &mut Cx) {
    let (mut offset, mut parts) = (0, Vec::new());
    let slices = held.parcels.iter_mut().map(|one| &mut one.message);
    for stored in held.onward.iter_mut().chain(slices) {
        let len = stored.in_memory().len();
        if let Stored::Memory(bytes) = std::mem::replace(stored, Stored::Spilled(offset, len)) {
            parts.push(bytes);
        }
        offset += len as u64;
    }
    cx.node.spilled.save(held.chain.batch(), parts);
}
