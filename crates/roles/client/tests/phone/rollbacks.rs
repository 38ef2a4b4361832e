//! A phone that holds directories which the network has abandoned.

use lanternwire_protocol::Params;
use lanternwire_world::Handle;

use crate::charters::amend;
use crate::rig::{Phone, Rig, params};

const EPOCH: u64 = 30;

/// Every server is put back by `lost` epochs. The phone is then off for `away` epochs, if any.
fn sends_after_a_rollback(lost: u64, away: Option<u64>) {
    sends_after_losing(|_, _| {}, lost, away);
}

fn sends_after_losing(change: fn(&mut Rig, Handle<Phone>), lost: u64, away: Option<u64>) {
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

/// That network can't be told from a thief of the earlier charter's keys.
#[test]
#[should_panic(expected = "its packets are answered")]
fn so_does_one_that_has_seen_a_charter_which_was_lost_too() {
    sends_after_losing(|rig, phone| amend(rig, phone, |it| it.params.lanes = 2), 1, Some(1));
}
