//! The tables that a desk has built or opened, and which replies they hold.
//!
//! No other desk can build one afresh without a reply. So it still does that after it has been displaced.

use std::collections::{BTreeMap, BTreeSet};

use lanternwire_crypto::Secret;
use lanternwire_message::MessageId;
use lanternwire_post::note::NoteName;
use lanternwire_post::talk::copies;
use lanternwire_protocol::Round;

use crate::feed::Feed;

#[derive(Default)]
pub(crate) struct OwnTables(BTreeMap<NoteName, Own>);

pub(crate) struct Own {
    pub(crate) desk: u32,
    pub(crate) key: Secret,
    pub(crate) built: Round,
    pub(crate) replies: BTreeSet<MessageId>,
}

impl OwnTables {
    pub(crate) fn add(&mut self, name: NoteName, own: Own) {
        self.0.insert(name, own);
    }

    pub(crate) fn forget_unlisted(&mut self, feeds: &[Feed]) {
        let listed = || feeds.iter().flat_map(|feed| &feed.index.tables);
        self.0.retain(|name, _| listed().any(|one| one.body.heading.name == *name));
    }

    pub(crate) fn hold(&self, reply: MessageId) -> bool {
        self.0.values().any(|own| own.replies.contains(&reply))
    }

    /// The replies in those that any replica lists.
    pub(crate) fn replies(&self, feeds: &[Feed]) -> BTreeSet<MessageId> {
        let listed = feeds.iter().flat_map(|feed| &feed.index.tables);
        let own = listed.filter_map(|one| self.0.get(&one.body.heading.name));
        own.flat_map(|own| &own.replies).copied().collect()
    }

    /// One with an erased reply that answers for its desk, until two replicas list no such table.
    pub(crate) fn to_replace(
        &self,
        feeds: &[Feed],
        is_erased: impl Fn(MessageId) -> bool,
    ) -> Option<&Own> {
        let all = || feeds.iter().flat_map(|feed| &feed.index.tables).map(|one| &one.body);
        // One that it can't open may hold another copy's replies.
        let is_all_its_own =
            |desk| all().all(|one| one.desk != desk || self.0.contains_key(&one.heading.name));
        let spoilt = |feed: &Feed| {
            let own = feed.index.tables.iter().filter_map(|one| self.0.get(&one.body.heading.name));
            let mut own = own.filter(|own| is_all_its_own(own.desk));
            own.find(|own| own.replies.iter().copied().any(&is_erased))
        };
        let clean = feeds.iter().filter(|feed| feed.listed && spoilt(feed).is_none()).count();
        feeds.iter().find_map(spoilt).filter(|_| clean < copies(feeds.len()))
    }
}
