//! A newsroom's earlier listings, which no petition may bring back.
//!
//! A key may have been replaced because it was stolen. And if a listing came back exactly, so would
//! the petitions that follow it.

use lanternwire_protocol::{Directory, Epoch, Newsroom, NodeId, Replica, Roster};

use crate::Ledger;

#[derive(Default)]
pub struct Past {
    present: Option<Newsroom>,
    earlier: Vec<Newsroom>,
}

impl Ledger {
    /// For a root key that isn't listed, it is the past of every newsroom that has replaced one.
    pub fn past_of<E>(
        &self,
        root: NodeId,
        fetch: impl FnMut(Epoch) -> Result<Directory, E>,
    ) -> Result<Past, E> {
        let (now, own) = (self.roster(), self.roster().mailbox_of_newsroom(root));
        let is_relevant = |id: &_| own.map_or(now.successor_root(*id).is_some(), |own| own == *id);
        let mailboxes = Vec::from_iter(now.mailbox_ids().filter(is_relevant));
        let listings = |directory: &Directory| {
            Vec::from_iter(mailboxes.iter().filter_map(|id| directory.newsroom(*id).cloned()))
        };
        let earlier = self.history(listings, fetch)?.concat();
        Ok(Past { present: own.and_then(|id| now.newsroom(id)).cloned(), earlier })
    }

    /// The earlier values of some part of the directory, and perhaps its present one. None may come twice,
    /// so that halving the archive finds each with a few calls to `fetch`.
    pub(crate) fn history<T: PartialEq, E>(
        &self,
        part: impl Fn(&Directory) -> T,
        mut fetch: impl FnMut(Epoch) -> Result<Directory, E>,
    ) -> Result<Vec<T>, E> {
        let dated = |directory: &Directory| (directory.epoch, part(directory));
        let whole = (dated(&Roster::founding(self.network())), dated(self.roster()));
        let (mut spans, mut earlier) = (vec![whole], Vec::new());
        while let Some((from, to)) = spans.pop() {
            let middle = Epoch(from.0.0.midpoint(to.0.0));
            if from.1 != to.1 && middle > from.0 {
                let found = fetch(middle)?;
                spans.extend([(from, dated(&found)), (dated(&found), to)]);
            } else {
                earlier.push(from.1);
            }
        }
        earlier.dedup();
        Ok(earlier)
    }
}

impl Past {
    /// Whether this would list a replaced key, or an earlier address or name with no new key.
    pub fn returns_in(&self, new: &Newsroom) -> bool {
        let Some(present) = &self.present else {
            return self.earlier.iter().any(|old| old.root == new.root);
        };
        let earlier = || self.earlier.iter().flat_map(|old| &old.replicas);
        let is_listed = |one: &Replica| present.replicas.iter().any(|other| other.id == one.id);
        if new.replicas.iter().any(|one| !is_listed(one) && earlier().any(|old| old.id == one.id)) {
            return true;
        }
        let is_back = |one| !present.replicas.contains(one) && earlier().any(|old| old == one);
        let had_name =
            new.name != present.name && self.earlier.iter().any(|old| old.name == new.name);
        new.replicas.iter().any(is_back) || had_name && new.replicas.iter().all(is_listed)
    }
}
