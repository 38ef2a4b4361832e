//! Which desk a replica obeys: that of the highest generation, and of its copies the one with the
//! highest [token](lanternwire_post::fencing).

use lanternwire_follower::Follower;
use lanternwire_machine::{Io, NodeId, Peer};
use lanternwire_post::papers::Papers;
use lanternwire_post::talk::Talk;
use lanternwire_protocol::{DeskId, codec};

use crate::dated::Signers;
use crate::{Mailbox, Replica};

/// Only the root key can make another, so no thief fills these places.
const MAX_VISITORS: usize = 16;

impl Mailbox {
    /// The key of the desk that it obeys.
    pub fn desk(&self) -> Option<NodeId> {
        Some(self.replica.as_ref()?.desk().key)
    }
}

impl Replica {
    pub(crate) fn desk(&self) -> DeskId {
        self.papers.desk().unwrap_or(DeskId::root(self.root))
    }

    /// All that may have a link, if only to learn that they are shut out.
    pub(crate) fn desks(&self) -> impl Iterator<Item = DeskId> {
        [self.desk(), DeskId::root(self.root)].into_iter().chain(self.visitors.iter().copied())
    }

    /// Admits a caller whose credential is the root's certificate of its key.
    pub(crate) fn meet(
        &mut self,
        from: NodeId,
        shown: &[u8],
        follower: &mut Follower,
        io: &mut Io,
    ) {
        if let Ok(desk) = codec::decode::<DeskId>(shown)
            && desk.key == from
            && !self.visitors.contains(&desk)
            && desk.is_certified_by(self.root)
        {
            self.visitors.push_front(desk);
            self.visitors.truncate(MAX_VISITORS);
            self.follow_desk(follower, io);
        }
    }

    /// Call it when the papers or the visitors have changed.
    pub(crate) fn follow_desk(&mut self, follower: &mut Follower, io: &mut Io) {
        let desk = self.desk().key;
        let card = self.papers.card.as_ref().map_or(desk, |card| card.signer);
        // Papers may have been lost or damaged, and then say nothing of whose keys these are.
        if self.papers.desk().is_some() {
            self.keys.follow(Signers { desk, card });
        }
        let desks = self.desks().map(|desk| Peer { id: desk.key, address: None });
        follower.admit_also(desks.collect(), io);
    }

    /// Whether a desk's message writes nothing, or names the highest token. That may be new.
    pub(crate) fn obeys(
        &mut self,
        from: NodeId,
        talk: &Talk,
        follower: &mut Follower,
        io: &mut Io,
    ) -> bool {
        let token = match talk {
            Talk::Keys { papers, .. } => &papers.token,
            Talk::Note(note) => &note.body.heading.token,
            Talk::Table(edition) => &edition.body.heading.token,
            _ => return true,
        };
        if self.take_papers(Papers { token: token.clone(), ..Papers::default() }, follower, io) {
            self.publish(follower, io);
        }
        token.as_ref().is_some_and(|token| token.signer == from) && *token == self.papers.token
    }
}
