//! A seat that starts from an exported genesis takes no document from the keys retired by then.

use lanternwire_protocol::*;

use crate::charters::{rekeyed, roster, started};
use crate::rig::{EPOCH, Rig};

/// Gives the first so many seats new keys, and exports the genesis.
fn export_after(rig: &mut Rig, rekeys: usize) -> Network {
    for at in 0..rekeys {
        let change = rekeyed(rig, at);
        rig.hand_in(3, change).unwrap();
        (0..2).for_each(|_| _ = rig.next());
    }
    rig.coalition.network.clone().with_checkpoint(roster(rig))
}

/// The epochs that the last seat's servers reach from empty disks.
fn rebuilt_from(genesis: Network, rig: &mut Rig) -> [Epoch; 2] {
    rig.crash([3]);
    rig.coalition.network = genesis;
    rig.add_seat(rig.coalition.authorities[3].clone(), None);
    rig.run(EPOCH * 2);
    rig.next();
    let rebuilt = rig.authorities.len() - 1;
    [rig.epoch_at(rebuilt), rig.world.get(rig.witnesses[rebuilt]).unwrap().liaison.ledger().epoch()]
}

#[test]
fn a_rebuilt_seat_does_not_follow_a_quorum_of_retired_keys() {
    // The same seed gives the same founding keys.
    let [mut real, mut thieves] = [4, 4].map(started);
    assert_eq!(rebuilt_from(export_after(&mut real, 3), &mut thieves), [Epoch(0); 2]);
}

#[test]
fn a_rebuilt_seat_catches_up_from_the_keys_that_still_count() {
    let mut rig = started(4);
    let reached = rebuilt_from(export_after(&mut rig, 1), &mut rig);
    assert_eq!(reached, [rig.latest().epoch(); 2]);
}
