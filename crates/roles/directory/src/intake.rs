//! Whether a sound change may be promised a place in a document, given those that already have been.
//!
//! The builder settles a clash by dropping one side. So a new change is tried out with the builder's
//! own steps, and is refused if that would drop it or one that waits. No document depends on this.

use std::collections::BTreeSet;

use lanternwire_protocol::{Address, Change, Directory, Seat, Signed, Withdrawn};

use crate::build::changes;
use crate::item::Subject;
use crate::{BadChange, Item, Ledger, Record, amendment};

impl Ledger {
    /// All that can be told of a change that is about to be handed in, without knowing what waits.
    pub fn check_new(&self, change: &Change) -> Result<(), BadChange> {
        self.check_change(change)?;
        let Change::Seat(new) = change else { return Ok(()) };
        let (own, others): (Vec<_>, Vec<_>) =
            self.roster().seats.iter().partition(|seat| seat.signer == new.signer);
        let is_at = |seats: &[&Signed<Seat>], at: &Address| {
            seats.iter().any(|seat| addresses(&seat.body).contains(at))
        };
        if self.obstacle(change, |_| Some(self.network().speaks())).is_some() {
            Err(BadChange::TooFewSeats)
        } else if addresses(&new.body).iter().any(|at| is_at(&others, at) && !is_at(&own, at)) {
            Err(BadChange::Malformed("another seat has one of its new addresses"))
        } else {
            Ok(())
        }
    }

    /// A withdrawal, a new root key and a seat's removal all answer thefts, so they may undo what waits.
    pub(crate) fn check_beside(
        &self,
        change: &Change,
        waiting: &[(Subject, &Item)],
    ) -> Result<(), BadChange> {
        let (subject, item) = (self.change_subject(change)?, Item::Change(change.clone()));
        let is_in_the_way = |(other, item): &(Subject, &Item)| {
            // A lying seat can get its move past the witnesses, and must block nothing by that.
            let clashes = |held| seats_clash(change, held) && self.check_new(held).is_ok();
            *other == subject || matches!(item, Item::Change(held) if clashes(held))
        };
        let drops_one = || {
            let related =
                waiting.iter().filter(|(other, _)| is_of_relays(*other) == is_of_relays(subject));
            let all = Vec::from_iter(related.copied().chain([(subject, &item)]));
            let mut dropped = self.dropped(&all);
            let may_undo =
                |other| [subject, other].iter().any(|one| matches!(one, Subject::Withdrawal(_)));
            dropped.retain(|other| *other == subject || !may_undo(*other));
            !dropped.is_empty() && !dropped.is_subset(&self.dropped(&all[..all.len() - 1]))
        };
        match waiting.iter().any(is_in_the_way) || drops_one() {
            true => Err(BadChange::behind(change)),
            false => Ok(()),
        }
    }

    /// Those that a draw with them all would leave out.
    fn dropped(&self, items: &[(Subject, &Item)]) -> BTreeSet<Subject> {
        let (mut directory, mut record) =
            (Directory::clone(self.roster()), Record::following(self.record()));
        changes::withdraw(self.next_epoch(), items, &mut record);
        if let Some(charter) = amendment::first(items) {
            amendment::enact(charter, &mut directory, &mut record);
        }
        changes::list(self, items, &mut directory, &mut record);
        let is_dropped = |(subject, item): &&(Subject, &Item)| match (item, subject) {
            (Item::Change(Change::Relay { redemption, .. }), _) => {
                record.member(redemption.body.relay).is_none()
            }
            (Item::Change(Change::Newsroom(all)), _) => {
                !directory.newsrooms.contains(&all[0].body.newsroom)
            }
            (Item::Change(Change::Succession(all)), _) => {
                !directory.newsrooms.contains(&all[0].body.admission.newsroom)
            }
            (_, Subject::Withdrawal(Withdrawn::Newsroom(root))) => {
                directory.mailbox_of_newsroom(*root).is_none()
            }
            _ => false,
        };
        items.iter().filter(is_dropped).map(|(subject, _)| *subject).collect()
    }
}

fn is_of_relays(subject: Subject) -> bool {
    use Withdrawn::{Invitation, Relay};
    matches!(subject, Subject::Ticket(_) | Subject::Withdrawal(Invitation(_) | Relay(_)))
}

pub(crate) fn addresses(seat: &Seat) -> [Address; 3] {
    let witness = &seat.witness_address;
    [seat.authority_address.clone(), witness.peers.clone(), witness.public()]
}

fn seats_clash(new: &Change, held: &Change) -> bool {
    fn incoming(change: &Change) -> &[Signed<Seat>] {
        match change {
            Change::Seat(seat) => std::slice::from_ref(seat),
            Change::Charter(next) => &next.joining,
            _ => &[],
        }
    }
    let removes = |charter: &Change, keys: &Change| match (charter, keys) {
        (Change::Charter(next), Change::Seat(seat)) => !next.signed.charter.has_root(seat.signer),
        _ => false,
    };
    let overlap = |one: &Signed<Seat>, other: &Signed<Seat>| {
        let keys = |seat: &Seat| [seat.authority, seat.witness];
        addresses(&one.body).iter().any(|at| addresses(&other.body).contains(at))
            || keys(&one.body).iter().any(|key| keys(&other.body).contains(key))
    };
    let clashes = |one| incoming(held).iter().any(|other| overlap(one, other));
    removes(held, new) || !removes(new, held) && incoming(new).iter().any(clashes)
}
