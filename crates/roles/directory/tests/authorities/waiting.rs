//! A change that has to wait holds up no other.

use lanternwire_founding::Proposal;
use lanternwire_protocol::*;

use crate::charters::{applicant, audited, enact, root, roster, signed, started, unchanged};
use crate::rig::{EPOCH, ROUND, Rig, spec};

/// Hands in a charter for a fifth seat, which can't come in unless all four report.
fn add_fifth(rig: &mut Rig, expires: Round) -> Option<Signed<Seat>> {
    let joining = applicant(rig);
    let proposal = Proposal { joining: joining.clone(), absent: 1, expires, ..unchanged(rig) };
    let change = signed(rig, proposal, [0, 1, 2, 4]);
    (0..3).for_each(|at| rig.hand_in(at, change.clone()).unwrap());
    joining
}

#[test]
fn a_charter_that_waits_for_a_lost_seat_gives_way_to_the_one_that_replaces_it() {
    let mut rig = started(4);
    rig.crash([3]);
    let joining = add_fifth(&mut rig, Round(20_000));
    rig.next();
    let (leaving, expires) = (root(&rig, 3), Round(10_000));
    let proposal = Proposal { joining, leaving, absent: 1, expires, ..unchanged(&rig) };
    let change = signed(&mut rig, proposal, [0, 1, 2, 4]);
    enact(&mut rig, 0, change);
    assert_eq!(audited(&rig).roster().charter().expires, expires);
}

#[test]
fn a_charter_that_a_seat_holds_up_while_it_answers_gives_way_after_one_draw() {
    for seed in 1..=4 {
        let mut rig = Rig::new(seed, spec(4, 5), &[]);
        rig.next();
        let relays = rig.coalition.relays.iter().map(Identity::id);
        rig.world.with(rig.witnesses[3], |one, _| one.deaf_to.extend(relays));
        add_fifth(&mut rig, Round(20_000));
        assert!(rig.next().directory().charters.is_empty());
        let proposal = unchanged(&rig);
        let renewal = signed(&mut rig, proposal, 0..3);
        enact(&mut rig, 0, renewal);
    }
}

#[test]
fn a_charter_that_waits_comes_in_when_its_seat_is_back_unless_it_has_expired() {
    for (life, seats) in [(10_000, 5), (40, 4)] {
        let mut rig = started(4);
        rig.crash([3]);
        let expires = rig.round() + life;
        add_fifth(&mut rig, expires);
        rig.run(ROUND * 45);
        rig.start([3]);
        (0..2).for_each(|_| _ = rig.next());
        assert_eq!(roster(&rig).seats.len(), seats);
    }
}

#[test]
fn a_charter_that_waits_does_not_lengthen_the_life_of_the_one_in_force() {
    let mut rig = started(4);
    let proposal = Proposal { expires: rig.round() + 50, ..unchanged(&rig) };
    let change = signed(&mut rig, proposal.clone(), 0..3);
    enact(&mut rig, 0, change);
    rig.crash([3]);
    add_fifth(&mut rig, Round(20_000));
    rig.run_to(proposal.expires + 2);
    let last = rig.latest().epoch();
    rig.run(EPOCH * 3);
    assert_eq!(rig.latest().epoch(), last);

    let proposal = Proposal { expires: Round(10_000), ..unchanged(&rig) };
    let renewal = signed(&mut rig, proposal, 0..3);
    enact(&mut rig, 0, renewal);
}
