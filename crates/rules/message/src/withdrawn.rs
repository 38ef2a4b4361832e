//! The replies that a displaced desk has erased. Its heir may have posted copies, in a table that
//! nobody else can change, so the card tells phones to leave them out.
//!
//! Only a reply's two ends know its id, so a mark means nothing to anyone else.

use std::collections::BTreeSet;

use lanternwire_protocol::NewsroomCard;

use crate::payload::short;
use crate::{MessageId, annex};

type Mark = [u8; 8];

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Withdrawn(BTreeSet<Mark>);

impl Withdrawn {
    pub const MOST: usize = NewsroomCard::MAX_WITHDRAWN;
    pub(crate) const LABEL: &str = "lanternwire/1/withdrawn";

    pub fn of(card: &NewsroomCard) -> Self {
        Self(annex::stated(card).iter().flat_map(|annex| &annex.withdrawn).copied().collect())
    }

    pub fn has(&self, reply: MessageId) -> bool {
        self.0.contains(&mark(reply))
    }

    /// Returns whether it is new, and has found room.
    pub fn add(&mut self, reply: MessageId) -> bool {
        self.0.len() < Self::MOST && self.0.insert(mark(reply))
    }

    pub(crate) fn marks(&self) -> Vec<Mark> {
        self.0.iter().copied().collect()
    }
}

fn mark(reply: MessageId) -> Mark {
    *short(Withdrawn::LABEL, &[&reply.0]).first_chunk().expect("8 of 16")
}
