//! A relay that lacks a version has no place under it, and pays nothing for that.

use std::collections::BTreeSet;

use lanternwire_founding::Proposal;
use lanternwire_protocol::*;

use crate::charters::{enact, signed, unchanged};
use crate::repairs::is_repair;
use crate::rig::{Rig, spec};

#[test]
fn no_directory_lists_a_relay_that_can_not_read_it() {
    let mut rig = Rig::new(1, spec(4, 8), &[]);
    let first = rig.next();
    let behind = BTreeSet::from_iter(first.directory().cascades[0][..3].iter().map(|one| one.id));
    rig.relays.borrow_mut().behind = behind.clone();
    let proposal = Proposal { version: Version::NEWEST, ..unchanged(&rig) };
    let change = signed(&mut rig, proposal, 0..3);
    (1..4).for_each(|at| rig.hand_in(at, change.clone()).unwrap());
    for document in [enact(&mut rig, 0, change), rig.next()] {
        assert!(document.directory().relays().all(|(id, _)| !behind.contains(&id)));
        assert_eq!(document.directory().cascades.len(), 1);
        assert!(document.record.conduct.is_empty() && !is_repair(&document));
    }
    rig.relays.borrow_mut().behind.clear();
    assert_eq!(rig.next().directory().relays().count(), 8);
}
