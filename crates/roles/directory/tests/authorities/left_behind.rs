//! A switch of version stops neither the cascades nor the documents, whoever lacks it.

use std::collections::BTreeSet;

use lanternwire_founding::Proposal;
use lanternwire_protocol::*;

use crate::charters::{enact, signed, unchanged};
use crate::repairs::is_repair;
use crate::rig::{NEXT, Rig, spec};

#[test]
fn no_directory_lists_a_relay_that_can_not_read_it() {
    let mut rig = Rig::upgraded(1, spec(4, 8));
    let first = rig.next();
    let behind = BTreeSet::from_iter(first.directory().cascades[0][..3].iter().map(|one| one.id));
    rig.relays.borrow_mut().behind = behind.clone();
    let proposal = Proposal { version: NEXT, ..unchanged(&rig) };
    let change = signed(&mut rig, proposal, 0..3);
    for document in [enact(&mut rig, 0, change), rig.next()] {
        assert!(document.directory().relays().all(|(id, _)| !behind.contains(&id)));
        assert_eq!(document.directory().cascades.len(), 1);
        assert!(document.record.conduct.is_empty() && !is_repair(&document));
    }
    rig.relays.borrow_mut().behind.clear();
    assert_eq!(rig.next().directory().relays().count(), 8);
}

#[test]
fn a_switch_waits_for_a_quorum_of_witnesses_too_and_blocks_no_renewal() {
    for behind in [2..4, 0..4] {
        let mut rig = Rig::upgraded(1, spec(4, 5));
        let witnesses =
            rig.coalition.authorities[behind.clone()].iter().map(|keys| keys.witness.id());
        rig.relays.borrow_mut().behind.extend(witnesses);
        rig.crash(behind.clone());
        rig.start(behind.clone());
        rig.next();
        behind.for_each(|seat| rig.ping(0, rig.coalition.authorities[seat].witness.id()));
        let [switch, renewal] = [NEXT, Version::NEWEST].map(|version| {
            let proposal = Proposal { version, ..unchanged(&rig) };
            signed(&mut rig, proposal, 0..3)
        });
        rig.hand_in(0, switch).unwrap();
        assert!(rig.next().directory().charters.is_empty());
        enact(&mut rig, 0, renewal);
    }
}
