//! A phone that holds directories which the network has abandoned.

use lanternwire_client::voids;
use lanternwire_protocol::{Params, Roster};
use lanternwire_world::Handle;

use crate::charters::amend;
use crate::retired::rekey;
use crate::rig::{Phone, Rig, params};

const EPOCH: u64 = 30;

/// Every server is put back by `lost` epochs. The phone is then off for `away` epochs, if any.
fn sends_after_a_rollback(lost: u64, away: Option<u64>) {
    sends_after_losing(|_, _| {}, lost, away);
}

fn sends_after_losing(
    change: fn(&mut Rig, Handle<Phone>),
    lost: u64,
    away: Option<u64>,
) -> (Rig, Handle<Phone>, Roster) {
    let (mut rig, phone, abandoned) = put_back(change, lost, away);
    sends(&mut rig, phone, "its packets are answered");
    (rig, phone, abandoned)
}

#[track_caller]
fn sends(rig: &mut Rig, phone: Handle<Phone>, what: &str) {
    let before = rig.phone(phone).waits().len();
    rig.until(4 * EPOCH, what, |rig| rig.phone(phone).waits().len() > before + 9);
}

/// Also gives the last directory that the phone had before.
fn put_back(
    change: fn(&mut Rig, Handle<Phone>),
    lost: u64,
    away: Option<u64>,
) -> (Rig, Handle<Phone>, Roster) {
    let mut rig = Rig::new(Params { epoch_rounds: EPOCH, lead_rounds: 5, ..params() }, 15);
    let phone = rig.phones(1);
    let mut servers =
        Vec::from_iter(rig.relays.iter().chain(&rig.witnesses).map(|id| rig.node(*id)));
    servers.extend(rig.authorities.iter().chain(&rig.replicas));
    rig.world.kill(rig.desks[0]);
    let copies = Vec::from_iter(servers.iter().map(|one| rig.world.disk(*one).clone()));
    let keys = rig.coalition.authorities.clone();
    change(&mut rig, phone);
    rig.coalition.authorities = keys;
    // So that the abandoned directories differ from those that take their numbers.
    servers[..6].iter().for_each(|relay| rig.world.kill(*relay));
    rig.run(lost * EPOCH);
    let abandoned = rig.roster(phone);
    servers.iter().chain(away.map(|_| &phone.0)).for_each(|one| rig.world.kill(*one));
    for (server, copy) in servers.into_iter().zip(copies) {
        *rig.world.disk(server) = copy;
        rig.world.start(server).unwrap();
    }
    if let Some(away) = away {
        rig.run(away * EPOCH);
        rig.world.start(phone).unwrap();
    }
    (rig, phone, abandoned)
}

#[test]
fn a_phone_follows_a_network_that_was_put_back_and_has_passed_its_epoch() {
    sends_after_a_rollback(3, Some(7));
}

#[test]
fn so_does_one_that_is_still_ahead_of_it() {
    sends_after_a_rollback(8, Some(1));
}

#[test]
fn so_does_one_that_was_awake_throughout() {
    sends_after_a_rollback(8, None);
}

#[test]
fn so_does_one_that_wakes_in_an_epoch_with_the_number_of_its_lost_one() {
    let (mut rig, phone, abandoned) = put_back(|_, _| {}, 4, Some(0));
    rig.world.kill(phone);
    let (authority, limit) = (rig.authorities[0], rig.params.rounds(20 * EPOCH));
    assert!(rig.world.run_until(limit, |it| it.status(authority)["epoch"] == abandoned.epoch.0));
    rig.run(8);
    rig.world.start(phone).unwrap();
    rig.run(EPOCH / 2);
    assert!(rig.roster(phone).starts > abandoned.starts, "it waits for the next epoch");
}

#[test]
fn so_does_one_that_has_seen_a_charter_which_was_lost_too() {
    sends_after_losing(|rig, phone| amend(rig, phone, |it| it.params.lanes = 2), 1, Some(1));
}

#[test]
fn so_does_one_whose_lost_charter_is_long_past_and_that_charter_cannot_win_it_back() {
    for away in [None, Some(7)] {
        let change = |rig: &mut Rig, phone| amend(rig, phone, |it| it.params.lanes = 2);
        let (rig, phone, abandoned) = sends_after_losing(change, 1, away);
        assert!(!voids(&abandoned, &rig.roster(phone)));
    }
}

/// So many seats of the four take new keys, whose servers the roll-back does away with.
pub fn lose_new_keys(rig: &mut Rig, phone: Handle<Phone>, seats: usize) {
    (0..seats).for_each(|seat| rekey(rig, seat));
    assert_eq!(rig.roster(phone).seats.iter().filter(|seat| seat.body.serial == 1).count(), seats);
    for keys in &rig.coalition.authorities[..seats] {
        let servers = [keys.witness.id(), keys.authority.id()].map(|id| rig.node(id));
        servers.into_iter().for_each(|server| rig.world.kill(server));
    }
}

#[test]
fn so_does_one_that_has_seen_a_seats_lost_keys_once_the_other_seats_sign() {
    let (mut rig, phone, _) = put_back(|rig, phone| lose_new_keys(rig, phone, 1), 0, Some(1));
    rig.world.kill(rig.authorities[0]);
    rig.run(EPOCH);
    sends(&mut rig, phone, "its packets are answered");
}

/// Until its roots have renewed its charter, that network can't be told from a thief of the retired keys.
#[test]
fn so_does_one_that_knows_no_quorum_of_the_keys_that_are_left() {
    let (mut rig, phone, _) = put_back(|rig, phone| lose_new_keys(rig, phone, 2), 0, Some(1));
    let new = rig.add_phones(1);
    sends(&mut rig, new, "a new phone gets through");
    assert_eq!(rig.phone(phone).waits().len(), 0);
    amend(&mut rig, new, |_| {});
    sends(&mut rig, phone, "its packets are answered");
}
