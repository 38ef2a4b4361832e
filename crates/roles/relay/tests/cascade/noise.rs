//! What hops add to hide a phone's packet.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{BatchId, Order, Params, Roster};
use lanternwire_world::Fate;

use crate::rig::{Rig, params};

/// The packets that the exit adds to each batch of the next rounds.
fn added(rig: &mut Rig, rounds: u32) -> BTreeMap<BatchId, u32> {
    let added = Rc::new(RefCell::new(BTreeMap::new()));
    let seen = added.clone();
    rig.meddle(move |_, message| {
        if let Message::Slice(slice) = message {
            let receipt = &slice.receipt.body;
            seen.borrow_mut().insert(receipt.batch, receipt.output.count - receipt.input.count);
        }
        Fate::Pass
    });
    rig.run(rounds);
    added.take()
}

fn is_the_lanes_own(roster: &Roster, batch: &BatchId) -> bool {
    Order::new(roster, batch.round).unwrap().own(Default::default()) == batch.cascade
}

#[test]
fn only_the_cascade_that_a_lane_is_using_gets_noise_even_if_no_phone_sends() {
    let mut rig = Rig::with(1, Params { relay_loops: 256, lanes: 1, ..params() }, 15, 12);
    rig.run(4);
    rig.assert_spotless();
    rig.world.with(rig.phones, |phones, _| phones.set_awake(|_, _| false));
    let (roster, added) = (rig.roster.clone(), added(&mut rig, 6));
    let noise = 5 * u32::from(roster.mailbox_count());
    assert!(added.len() >= 15);
    for (batch, added) in added {
        assert_eq!(added, if is_the_lanes_own(&roster, &batch) { 4 + noise } else { 1 }, "{batch}");
    }
}

#[test]
fn so_does_one_that_the_lane_moves_to_when_its_own_is_closed() {
    let mut rig = Rig::with(1, Params { relay_loops: 256, lanes: 1, ..params() }, 10, 12);
    let (roster, dead) = (rig.roster.clone(), rig.at(2));
    rig.world.kill(dead);
    rig.run(5);
    let added = added(&mut rig, 4);
    assert!(added.keys().any(|batch| !is_the_lanes_own(&roster, batch)), "{added:?}");
    assert!(added.values().all(|added| *added > 4), "{added:?}");
}
