//! The packets that a relay holds in case someone asks for them again.
//!
//! Stalled batches and failed slices are held for up to 16 rounds. Past [`MEMORY_BYTES`] they wait
//! on the disk, so that a relay's memory doesn't grow with its neighbours' troubles.

use lanternwire_machine::Bytes;
use lanternwire_protocol::BatchId;

use crate::held::HeldBatch;
use crate::node::Cx;
use crate::placement::Placement;

/// The most that a placement keeps in memory for batches that it has stopped waiting for.
const MEMORY_BYTES: usize = 8 << 20;

/// An encoded batch or slice.
#[derive(Clone)]
pub enum Goods {
    Memory(Bytes),
    /// Its offset and length in the batch's file.
    Stowed(u64, usize),
}

impl Goods {
    pub fn fetch(&self, batch: &BatchId, cx: &mut Cx) -> Option<Bytes> {
        match self {
            Self::Memory(bytes) => Some(bytes.clone()),
            Self::Stowed(offset, len) => {
                cx.node.stowed.load_part(batch, *offset, *len, cx.io.disk).map(Bytes::from)
            }
        }
    }

    pub fn in_memory(&self) -> &[u8] {
        match self {
            Self::Memory(bytes) => bytes,
            Self::Stowed(..) => &[],
        }
    }
}

impl HeldBatch {
    fn goods(&self) -> impl Iterator<Item = &[u8]> {
        self.onward.iter().chain(self.parcels.iter().map(|one| &one.message)).map(Goods::in_memory)
    }

    pub fn goods_len(&self) -> usize {
        self.goods().map(<[u8]>::len).sum()
    }

    fn stow(&mut self, cx: &mut Cx) -> Option<()> {
        let saved = cx.node.stowed.save(self.chain.batch(), self.goods(), cx.io.disk);
        cx.node.stored(saved)?;
        let mut offset = 0;
        for goods in
            self.onward.iter_mut().chain(self.parcels.iter_mut().map(|one| &mut one.message))
        {
            let len = goods.in_memory().len();
            *goods = Goods::Stowed(offset, len);
            offset += len as u64;
        }
        Some(())
    }
}

impl Placement {
    /// Writes at most one file a call, since each is synced.
    pub fn mind_stowage(&mut self, cx: &mut Cx) {
        let idle = |held: &HeldBatch| if held.is_waiting() { 0 } else { held.goods_len() };
        if !cx.node.disk_failed && self.batches.values().map(idle).sum::<usize>() > MEMORY_BYTES {
            self.batches.values_mut().max_by_key(|one| idle(one)).and_then(|one| one.stow(cx));
        }
    }
}
