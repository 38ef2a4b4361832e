//! A phone that holds directories which the network has abandoned.

use lanternwire_client::voids;
use lanternwire_protocol::{Params, Roster};
use lanternwire_world::Handle;

use crate::charters::amend;
use crate::rig::{Phone, Rig, params};

const EPOCH: u64 = 30;

/// Every server is put back by `lost` epochs. The phone is then off for `away` epochs, if any.
fn sends_after_a_rollback(lost: u64, away: Option<u64>) {
    sends_after_losing(|_, _| {}, lost, away);
}

/// Also gives the last directory that the phone had before.
fn sends_after_losing(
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
    change(&mut rig, phone);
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
    let before = rig.phone(phone).waits().len();
    rig.until(4 * EPOCH, "its packets are answered", |rig| {
        rig.phone(phone).waits().len() > before + 9
    });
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
