//! What only earlier releases' documents hold. A server reads these in its archive, and acts on none.

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_protocol::{BatchId, Epoch, Hop, NodeId, Round};

use crate::{Rest, Rests, Settled};

lanternwire_protocol::statements!(Late => "late");

/// A witness's "I carried this batch to that relay in good time, and it lost it."
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Late {
    pub batch: BatchId,
    pub hop: Hop,
}

/// Rests as rules 3 lay them out: each [`Settled`] lacks its `answered`.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct ThirdRests(Vec<Rest>, Vec<(NodeId, Epoch, Round, Round)>);

impl From<&Rests> for ThirdRests {
    fn from(Rests { resting, settled }: &Rests) -> Self {
        let fields = |one: &Settled| (one.relay, one.epoch, one.watched, one.restored);
        Self(resting.clone(), settled.iter().map(fields).collect())
    }
}

impl From<ThirdRests> for Rests {
    fn from(ThirdRests(resting, settled): ThirdRests) -> Self {
        let whole = |(relay, epoch, watched, restored)| Settled {
            relay,
            epoch,
            answered: Epoch(0),
            watched,
            restored,
        };
        Self { resting, settled: settled.into_iter().map(whole).collect() }
    }
}
