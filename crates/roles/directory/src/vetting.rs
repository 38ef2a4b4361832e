//! The one judge of a change, whether the public hands it in, a peer passes it on or a report holds it.
//! See "Vetting changes" in `docs/spec/documents.md`.
//!
//! The builder applies any sound change that a single report holds. So no server pools one that a
//! witness would refuse, and an authority objects to a report that holds one which it hasn't pooled.

use std::collections::HashSet;

use lanternwire_machine::{Io, Now};
use lanternwire_protocol::{Change, NodeId};

use crate::clerk::Clerk;
use crate::item::Subject;
use crate::pool::{Unwanted, WaitingCharter};
use crate::{BadChange, Basis, Checked, Item};

impl Clerk {
    /// Whether the next document could apply a sound change beside those that wait.
    /// A charter that is held up stands in no other's way.
    pub fn vet(&mut self, change: &Change, io: &mut Io) -> Result<(), BadChange> {
        self.ledger.check_new(change)?;
        if self.is_comeback(change, io)? {
            return Err(BadChange::Replaced);
        }
        let is_expected = |one: &WaitingCharter| {
            one.tries.all == 0 && self.obstacle(one.change, io.now).is_none()
        };
        let charter = self.pool.charters().filter(is_expected).last();
        let charter = charter.map(|one| (Subject::Charter, one.item));
        self.ledger.check_beside(change, &Vec::from_iter(self.pool.changes().chain(charter)))
    }

    /// Pools a peer's item. Every charter is kept, and [`Self::next_charter`] chooses among them.
    pub fn take_item(&mut self, from: NodeId, item: Item, io: &mut Io) -> Unwanted {
        if let Item::Change(change) = &item
            && self.ledger.subject(&item).is_some_and(|subject| subject != Subject::Charter)
            && !self.pool.holds(&self.ledger, change)
            && self.ledger.is_authentic(&item)
            && self.vet(change, io).is_err()
        {
            return Unwanted::Refused;
        }
        self.pool.offer(&self.ledger, from, item)
    }

    /// Vets the changes in a checked report or proposal, which may have outrun those that peers pass on.
    pub fn vet_all(&mut self, basis: &Basis, io: &mut Io) {
        for item in basis.items.iter().filter(|item| item.is_change() && item.charter().is_none()) {
            self.take_item(self.me, item.clone(), io);
        }
    }

    /// Whether an admission would list a replaced key, or an earlier address or name with no new key.
    fn is_comeback(&mut self, change: &Change, io: &mut Io) -> Result<bool, BadChange> {
        let Change::Newsroom(sponsors) = change else { return Ok(false) };
        let new = &sponsors[0].body.newsroom;
        let past = self.ledger.clone().past_of(new.root, |epoch| self.recall(epoch, io))?;
        Ok(past.returns_in(new))
    }

    /// The places of the items of a vetted report or proposal that it would rather do without.
    pub fn objections(&self, checked: &Checked, now: Now) -> Vec<usize> {
        let pooled = HashSet::<_>::from_iter(self.pool.change_digests());
        let items = checked.basis().items.iter().enumerate();
        let foreign =
            items.filter(|(at, it)| it.is_change() && !pooled.contains(&checked.digest(*at)));
        foreign.filter(|(_, item)| self.objects_to(item, now)).map(|(at, _)| at).collect()
    }

    fn objects_to(&self, item: &Item, now: Now) -> bool {
        let Item::Change(change) = item else { return false };
        let Some(charter) = item.charter() else { return !self.pool.holds(&self.ledger, change) };
        // The builder tries only the first charter, and doesn't look at its date.
        let hides =
            |own: WaitingCharter| own.charter != charter && item.digest() < own.item.digest();
        self.pool.round.is_some_and(|now| now >= charter.expires)
            || self.next_charter(now).is_some_and(hides)
    }
}
