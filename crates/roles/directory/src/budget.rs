//! How much of an authority's or a witness's time and line each of its peers may take in a tick.
//!
//! Each kind of work has a budget of its own, so that a peer that is catching up still has its
//! votes heard. What is past a budget is dropped, and an honest peer sends it again.

use lanternwire_machine::{Allowance, NodeId};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Work {
    /// Reading its messages.
    Hearing,
    /// Sending what it asks for, or lacks.
    Serving,
    /// Looking at its items.
    Items,
    /// Checking the items of its reports and proposals.
    Reports,
    /// Checking its documents. One that is taken costs nothing.
    Documents,
}

/// A message costs 1, and 1 more for each of these.
const COST_BYTES: usize = 64 << 10;

const EACH: u64 = 256;

/// So many items cost 1 to look at, or to check.
const LOOKS: usize = 32;
const CHECKS: usize = 8;

pub(crate) struct Budget(Allowance<(NodeId, Work)>);

impl Budget {
    /// What a report, a basis or a document costs, besides its bytes and items.
    pub const HEAVY: u64 = 16;

    pub fn new() -> Self {
        Self(Allowance::new(EACH))
    }

    pub fn has_room(&self, peer: NodeId, work: Work) -> bool {
        self.0.has_room(&(peer, work))
    }

    /// Returns whether there was room. The last cost may overdraw.
    pub fn take(&mut self, peer: NodeId, work: Work, cost: u64) -> bool {
        self.0.take((peer, work), cost)
    }

    pub fn take_bytes(&mut self, peer: NodeId, work: Work, message: &[u8]) -> bool {
        self.take(peer, work, 1 + (message.len() / COST_BYTES) as u64)
    }

    pub fn charge_items(&mut self, peer: NodeId, work: Work, looks: usize, checks: usize) {
        self.take(peer, work, (looks / LOOKS + checks.div_ceil(CHECKS)) as u64);
    }

    /// For what no honest peer sends.
    pub fn exhaust(&mut self, peer: NodeId, work: Work) {
        self.take(peer, work, EACH);
    }

    /// For a peer that has sent the next document, which may go on as fast as it can.
    pub fn forgive(&mut self, peer: NodeId) {
        [Work::Hearing, Work::Documents].iter().for_each(|work| self.0.forgive(&(peer, *work)));
    }

    pub fn renew(&mut self) {
        self.0.renew();
    }
}
