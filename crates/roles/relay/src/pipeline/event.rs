//! What the pipeline tells the rest of the relay. It asks nothing of them in return.

use lanternwire_crypto::merkle::Tree;
use lanternwire_machine::Bytes;
use lanternwire_protocol::{
    BatchId, Evidence, Hop, Reason, Receipt, Refusal, Return, Round, Signed, Verdict,
};

pub enum Event {
    /// This relay's notice about its link with that hop now stands.
    Late(BatchId, Hop),
    /// It stands no longer: the step is signed, or the batch was called off or refused.
    Void(BatchId),
    /// That neighbour has signed a notice about their link.
    Named(Hop),
    Lost(BatchId, Loss),
    /// A link after this hop took longer with a round than the least line would.
    Slow(Round),
    /// So did the link before it, with one batch. Only the sender holds that against anyone.
    CameSlowly,
    /// A lost batch's steps, and the notice or refusal that names its link.
    Verdict(BatchId, Verdict),
    /// At the entry: a new batch's synced receipt, or `None` if it will have none.
    Entered(BatchId, Option<Box<Signed<Receipt>>>),
    /// At the entry: a batch's five returns, and its answers in the order of its packets.
    Answered(Vec<Signed<Return>>, Tree, Bytes),
    /// A proof, or two receipts under two boot ids.
    Caught(Evidence),
}

/// How far a batch that this hop has sent on has got, by the lists that have come back.
#[derive(Clone, Copy)]
pub struct Sighting {
    pub batch: BatchId,
    pub packets: usize,
    /// The loops and noise that this hop has added.
    pub added: usize,
    /// How many hops have signed for it. `None` once it is back.
    pub signed: Option<usize>,
    pub is_lost: bool,
}

/// Where a batch was lost.
#[derive(Clone, Copy)]
pub struct Loss {
    pub ends: [Hop; 2],
    pub cause: Cause,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Cause {
    Link,
    /// One end has owned to a restart, a lost key or a full disk. Nobody else can provoke such a
    /// refusal, and it is charged to its signer.
    Lapse,
    /// Earlier links had used up the batch's time.
    Inherited,
}

impl Loss {
    pub fn by_refusal(&Refusal { hop, reason, .. }: &Refusal) -> Self {
        let other = hop.previous().or(hop.next()).expect("a hop has a neighbour");
        let is_lapse = matches!(reason, Reason::Restarted | Reason::NoMixKey | Reason::DiskFull);
        Self { ends: [hop, other], cause: if is_lapse { Cause::Lapse } else { Cause::Link } }
    }
}
