//! The replies that a displaced desk has erased. Its heir may have posted copies, in a table that
//! nobody else can change, so the card tells phones to leave them out.
//!
//! They travel as the [annex](crate::Annex) does. Only a reply's two ends know its id, so a mark
//! means nothing to anyone else.

use std::collections::BTreeSet;

use lanternwire_protocol::{NewsroomCard, NodeId};

use crate::MessageId;
use crate::payload::short;

const LABEL: &str = "lanternwire/1/withdrawn";

type Mark = [u8; 8];

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Withdrawn(BTreeSet<Mark>);

impl Withdrawn {
    /// Two in each entry that the annex leaves.
    pub const MOST: usize = 2 * (NewsroomCard::MAX_DESKS - 1);

    pub fn of(card: &NewsroomCard) -> Self {
        let start = short(LABEL, &[]);
        let pairs = card.desks.iter().filter_map(|entry| entry.0.strip_prefix(&start));
        Self(pairs.flat_map(|pair| pair.as_chunks().0).copied().collect())
    }

    pub fn has(&self, reply: MessageId) -> bool {
        self.0.contains(&mark(reply))
    }

    /// Returns whether it is new, and has found room.
    pub fn add(&mut self, reply: MessageId) -> bool {
        self.0.len() < Self::MOST && self.0.insert(mark(reply))
    }

    pub fn entries(&self) -> Vec<NodeId> {
        let entry = |pair: &[&Mark]| {
            let bytes = [&short(LABEL, &[])[..], pair[0], pair[pair.len() - 1]].concat();
            NodeId(bytes.try_into().expect("16, 8 and 8"))
        };
        Vec::from_iter(&self.0).chunks(2).map(entry).collect()
    }
}

fn mark(reply: MessageId) -> Mark {
    *short(LABEL, &[&reply.0]).first_chunk().expect("8 of 16")
}
