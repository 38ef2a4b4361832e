//! New relays, newsrooms, keys, gateways and charters, and withdrawals. Of two changes that collide, the lower digest wins.

use std::collections::BTreeMap;

use lanternwire_protocol::{
    Admission, Change, Closure, Directory, Epoch, Invitation, MAX_MAILBOXES, MAX_RELAYS, Member,
    NodeId, Seat, Signed, Standing, Succession, Withdrawn,
};

use crate::change::admission_digest;
use crate::item::Subject;
use crate::{Checked, Item, Ledger, Membership, Record, amendment};

pub(super) fn apply(
    ledger: &Ledger,
    checked: &Checked,
    items: &[(Subject, &Item)],
    directory: &mut Directory,
    record: &mut Record,
) {
    let is_draw = !record.term.is_repair(directory.epoch);
    let charter = amendment::due(ledger, checked, items).filter(|_| is_draw);
    charter.inspect(|charter| amendment::enact(charter, directory, record));
    let seats = list(ledger, items, directory, record);
    unlist_closed(directory, record);
    // So the list is never empty, which in a delta means that it is unchanged.
    if directory.params.rules.has_sixth_layout() {
        directory.gateways.resize(directory.seats.len(), None);
    }
    if charter.is_none() {
        reseat(ledger, checked, seats, directory);
    }
}

/// Applies the changes to relays, newsrooms and gateways. Gives those to seats' keys.
pub(crate) fn list<'a>(
    ledger: &Ledger,
    items: &[(Subject, &'a Item)],
    directory: &mut Directory,
    record: &mut Record,
) -> Vec<(u8, &'a Signed<Seat>)> {
    let mut changes = BTreeMap::new();
    for (subject, item) in items {
        if let Item::Change(change) = item {
            changes.entry(*subject).or_insert(change);
        }
    }
    let mut seats = Vec::new();
    for (subject, change) in changes {
        match (change, subject) {
            (Change::Relay { invitations, redemption }, Subject::Ticket(ticket)) => {
                let Invitation { operator, provider, .. } = invitations[0].body.clone();
                enrol(record, Member { id: redemption.body.relay, operator }, provider, ticket);
            }
            (Change::Newsroom(admissions), _) => {
                admit(ledger, directory, record, &admissions[0].body)
            }
            (Change::Succession(all), _) => succeed(ledger, directory, record, &all[0].body),
            (Change::Seat(seat), Subject::Seat(at)) => seats.push((at, seat)),
            (_, Subject::Withdrawal(Withdrawn::Newsroom(root))) => close(directory, root),
            (Change::Gateways(list), _) => directory.list_gateways(list),
            (Change::Withdrawal { .. } | Change::Charter(_), _) => {}
            _ => unreachable!("a change fills a slot of its own kind"),
        }
    }
    seats
}

/// This comes before placement, and before any ticket is redeemed. A proof has outranked it.
pub(crate) fn withdraw(epoch: Epoch, items: &[(Subject, &Item)], record: &mut Record) {
    for (subject, _) in items {
        match *subject {
            Subject::Withdrawal(Withdrawn::Invitation(ticket)) => {
                _ = record.withdrawn.insert(ticket)
            }
            Subject::Withdrawal(Withdrawn::Relay(relay)) => {
                if let Some(at) = record.index_of(relay).filter(|_| record.serves(relay)) {
                    record.members[at].standing = Standing::Retired { epoch };
                }
            }
            _ => {}
        }
    }
}

pub(super) fn has_room(record: &Record) -> bool {
    record.serving().count() < MAX_RELAYS
}

fn enrol(record: &mut Record, member: Member, provider: Option<String>, ticket: NodeId) {
    if has_room(record)
        && !record.withdrawn.contains(&ticket)
        && let Err(at) = record.members.binary_search_by_key(&member.id, |one| one.id)
    {
        record.members.insert(at, Membership { provider, ..Membership::new(member, Some(ticket)) });
    }
}

/// A newsroom that is listed already gets new replicas, and keeps its mailbox.
fn admit(ledger: &Ledger, directory: &mut Directory, record: &mut Record, admission: &Admission) {
    let new = admission.newsroom.clone();
    let room = usize::from(directory.mailbox_count()) < MAX_MAILBOXES
        && (directory.hides_another() || !directory.params.rules.has_sixth_layout());
    let newsrooms = &mut directory.newsrooms;
    if ledger.takes_a_name(&new, newsrooms) {
        return;
    }
    match newsrooms.iter_mut().find(|one| one.root == new.root) {
        Some(listed) => *listed = new,
        None if room => directory.add_newsroom(new),
        None => return,
    }
    record.admitted.push(admission_digest(admission));
}

/// It stays listed for as long as a reply is kept.
fn close(directory: &mut Directory, root: NodeId) {
    let ends = directory.starts + directory.params.keep_rounds;
    let listed = directory.newsroom_mailboxes().find(|(_, one)| one.root == root);
    let closure = listed.map(|(mailbox, one)| Closure { mailbox, name: one.name.clone(), ends });
    directory.closures.extend(closure);
}

fn unlist_closed(directory: &mut Directory, record: &mut Record) {
    let ended = directory.closures.iter().filter(|one| one.ends <= directory.starts);
    for mailbox in Vec::from_iter(ended.map(|one| one.mailbox)) {
        record.withdrawn.extend(directory.remove_newsroom(mailbox).map(|one| one.root));
    }
}

/// The new root key takes the old one's place, and so its mailbox and its sources' conversations.
/// That reopens a closed newsroom, since a thief of the old key may have closed it.
fn succeed(ledger: &Ledger, directory: &mut Directory, record: &mut Record, change: &Succession) {
    let (new, mut listed) = (&change.admission.newsroom, directory.newsrooms.clone());
    let is_new = listed.iter().all(|one| one.root != new.root);
    listed.iter_mut().filter(|one| one.root == change.replaces).for_each(|one| one.root = new.root);
    if is_new && !ledger.takes_a_name(new, &listed) {
        directory.newsrooms = listed;
        ledger.rulebook.bar_replaced(ledger.roster(), change.replaces, record);
        let mailbox = directory.mailbox_of_newsroom(new.root);
        directory.closures.retain(|one| Some(one.mailbox) != mailbox);
        mailbox.into_iter().for_each(|mailbox| directory.mark_successor(mailbox));
        admit(ledger, directory, record, &change.admission);
    }
}

/// A seat is out until its new servers start. So one changes at a time, and only while a quorum of
/// the others is there to go on. The seat with the lowest serial
/// goes first, so that a liar can't keep the turn by changing again and again.
fn reseat(
    ledger: &Ledger,
    checked: &Checked,
    seats: Vec<(u8, &Signed<Seat>)>,
    directory: &mut Directory,
) {
    let speaks = |seat: &Seat| checked.report_of(seat).map(|_| ledger.roster().version());
    let possible =
        seats.into_iter().filter(|(_, new)| ledger.seats_obstacle(new.signer, speaks).is_none());
    let serial = |at: u8| directory.seats[usize::from(at)].body.serial;
    if let Some((at, seat)) = possible.min_by_key(|(at, _)| serial(*at)) {
        let old = std::mem::replace(&mut directory.seats[usize::from(at)], seat.clone());
        directory.outgoing = directory.params.rules.has_fourth_layout().then_some(old);
    }
}
