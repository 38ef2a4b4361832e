//! The one judge of a change, whether the public hands it in, a peer passes it on or a report holds it.
//! See "Vetting changes" in `docs/spec/documents.md`.
//!
//! The builder applies any sound change that a single report holds. So no server pools one that a
//! witness would refuse, and an authority objects to a report that holds one which it hasn't pooled.

use std::collections::HashSet;

use lanternwire_machine::{Io, Now};
use lanternwire_protocol::{Change, NodeId};

use crate::change::admission_digest;
use crate::clerk::Clerk;
use crate::item::Subject;
use crate::pool::{Unwanted, WaitingCharter};
use crate::{BadChange, Basis, Checked, Comeback, Item};

/// Why an authority would rather do without a report.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Objection {
    /// Its change could take the place of one that waits. Honest seats may differ on that.
    Rival,
    /// Its change may bring back a replaced key, by the archive that all seats share.
    Stale,
}

impl Clerk {
    /// Whether the next document could apply a sound change beside those that wait.
    /// A charter that is held up stands in no other's way.
    pub fn vet(&mut self, change: &Change, io: &mut Io) -> Result<(), BadChange> {
        self.ledger.check_new(change)?;
        if self.comeback(change, io)? == Some(Comeback::Key) {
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

    /// Drops the admissions that a change of the newsrooms has overtaken, or that an earlier release took.
    pub fn drop_overtaken(&mut self, io: &mut Io) {
        self.comebacks.clear();
        let pooled = Vec::from_iter(self.pool.changes().map(|(subject, it)| (subject, it.clone())));
        for (subject, item) in pooled {
            if let Item::Change(change) = item
                && self.comeback(&change, io) == Ok(Some(Comeback::Key))
            {
                self.pool.remove(&subject);
            }
        }
    }

    pub fn comeback(
        &mut self,
        change: &Change,
        io: &mut Io,
    ) -> Result<Option<Comeback>, BadChange> {
        let Change::Newsroom(sponsors) = change else { return Ok(None) };
        let (digest, new) = (admission_digest(&sponsors[0].body), &sponsors[0].body.newsroom);
        if !self.comebacks.contains_key(&digest) {
            let past = self.ledger.clone().past_of(new.root, |epoch| self.recall(epoch, io))?;
            self.comebacks.insert(digest, past.return_in(new));
        }
        Ok(self.comebacks[&digest])
    }

    /// The items of a vetted report or proposal that it objects to, by their places.
    pub fn objections(&self, checked: &Checked, now: Now) -> Vec<(usize, Objection)> {
        let pooled = HashSet::<_>::from_iter(self.pool.change_digests());
        let items = checked.basis().items.iter().enumerate();
        let foreign =
            items.filter(|(at, it)| it.is_change() && !pooled.contains(&checked.digest(*at)));
        foreign.filter_map(|(at, item)| Some((at, self.objection(item, now)?))).collect()
    }

    fn objection(&self, item: &Item, now: Now) -> Option<Objection> {
        let Item::Change(change) = item else { return None };
        match change {
            // The builder tries only the first charter, and doesn't look at its date.
            Change::Charter(next) => {
                let charter = &next.signed.charter;
                let hides = |own: WaitingCharter| {
                    own.charter != charter && item.digest() < own.item.digest()
                };
                let has_expired = self.pool.round.is_some_and(|now| now >= charter.expires);
                (has_expired || self.next_charter(now).is_some_and(hides))
                    .then_some(Objection::Rival)
            }
            _ if self.pool.holds(&self.ledger, change) => None,
            Change::Newsroom(all)
                if matches!(
                    self.comebacks.get(&admission_digest(&all[0].body)),
                    None | Some(Some(Comeback::Key))
                ) =>
            {
                Some(Objection::Stale)
            }
            _ => Some(Objection::Rival),
        }
    }
}
