//! A lying seat gets no change into a document that an honest witness would have refused.

use std::sync::Arc;

use lanternwire_directory::talk::{self, Ballot, Talk};
use lanternwire_directory::{Archive, Basis, Checked, Document, Item, Report, proposer};
use lanternwire_founding::Proposal;
use lanternwire_machine::{Disk, Input, Machine};
use lanternwire_protocol::*;
use lanternwire_world::Fate;

use crate::changes::{admission, succession};
use crate::charters::{applicant, audited, enact, signed, started, unchanged};
use crate::rig::{NEXT, ROUND, Rig};

#[derive(Clone, Copy, Debug)]
enum Way {
    Gossip,
    Report,
    Proposal,
}

const WAYS: [Way; 3] = [Way::Gossip, Way::Report, Way::Proposal];

fn tell_all(rig: &mut Rig, seat: usize, talk: &Talk) {
    let from = rig.coalition.authorities[seat].authority.id();
    for to in rig.authorities.clone() {
        rig.world
            .with(to, |one, io| one.handle(Input::Peer { from, bytes: talk.to_message() }, io));
    }
}

fn report<'a>(rig: &Rig, seat: usize, changes: impl IntoIterator<Item = &'a Change>) -> Basis {
    let (last, round, items) = (rig.latest(), rig.round() + 1, Digest::default());
    let (network, previous) = (last.directory().network, last.directory().digest());
    let report = Report { network, epoch: last.epoch() + 1, previous, round, items };
    let key = &rig.coalition.authorities[seat].authority;
    Basis::sign(report, changes.into_iter().cloned().map(Item::Change), key)
}

/// From now on, these seats' peers get no report from them but one of `change`.
fn report_only(rig: &mut Rig, seats: &[usize], change: &Change) {
    let muted = rig.seats(seats.iter().copied());
    rig.world.watch(move |one| match Talk::from_message(one.bytes) {
        Some(Talk::Report(_)) if muted.contains(&one.from) => Fate::Lose,
        _ => Fate::Pass,
    });
    for seat in seats {
        tell_all(rig, *seat, &Talk::Report(report(rig, *seat, [change])));
    }
}

fn proposer_in(rig: &Rig, view: u32) -> usize {
    proposer(rig.latest().directory(), view).into()
}

/// The next document, after a liar has pushed `lie` while the others held `confirmed`.
fn pushed(rig: &mut Rig, way: Way, lie: &Change, confirmed: Option<&Change>) -> Arc<Document> {
    let running = rig.witnesses.iter().position(|witness| rig.world.is_up(*witness)).unwrap();
    confirmed.inspect(|&change| rig.hand_in(running, change.clone()).unwrap());
    rig.run_to_reports(ROUND);
    let [first, last] = [0, 3].map(|view| proposer_in(rig, view));
    match way {
        Way::Gossip => {
            let items = vec![Item::Change(lie.clone())];
            tell_all(rig, last, &Talk::Items { boot: 0, from: 0, to: 0, items });
        }
        Way::Report => report_only(rig, &[last], lie),
        Way::Proposal => {
            let ledger = audited(rig);
            let reports = Vec::from_iter((0..4).map(|seat| {
                let report = report(rig, seat, if seat == first { Some(lie) } else { confirmed });
                report.check(&ledger, 1, &mut Default::default()).unwrap()
            }));
            let basis = Checked::merge(&Vec::from_iter(&reports)).basis().clone();
            let proposal = Some(talk::Proposal { view: 0, basis: basis.digest(), prevoted: None });
            let ballot = Ballot { epoch: ledger.next_epoch(), proposal, ..Ballot::default() };
            tell_all(rig, first, &Talk::Ballot(Box::new(ballot)));
            tell_all(rig, first, &Talk::Basis(basis));
        }
    }
    rig.next()
}

/// One of `make`'s changes that the builder would put before `other`.
fn lower_than(other: &Change, make: impl FnMut(u64) -> Change) -> Change {
    let digest = |change: &Change| Item::Change(change.clone()).digest();
    (0..).map(make).find(|one| digest(one) < digest(other)).unwrap()
}

/// A newsroom's root has been stolen and replaced. Gives a petition that would list the stolen one again.
fn with_a_stale_petition() -> (Rig, Change) {
    let mut rig = started(4);
    let [stolen, new] = [(); 2].map(|()| Identity::generate(rig.world.rng()).id());
    for root in [stolen, new] {
        let change = succession(&rig, root, 3);
        enact(&mut rig, 0, change);
    }
    rig.next();
    let stale = admission(&rig, "Gazette", stolen, 1);
    (rig, stale)
}

/// No valid proposal can hold it.
#[test]
fn a_liar_can_not_bring_back_a_root_key_that_has_been_replaced() {
    let listed = [Way::Gossip, Way::Report].map(|way| {
        let (mut rig, stale) = with_a_stale_petition();
        pushed(&mut rig, way, &stale, None).directory().newsrooms.len()
    });
    assert_eq!(listed, [1; 2]);
}

#[test]
fn nor_can_it_if_the_quorum_needs_its_report() {
    let (mut rig, stale) = with_a_stale_petition();
    let (last, [down, liar]) = (rig.latest().epoch(), [2, 3].map(|view| proposer_in(&rig, view)));
    rig.crash([down]);
    rig.run_to_reports(ROUND);
    report_only(&mut rig, &[liar], &stale);
    rig.run(ROUND * 2);
    assert_eq!(rig.latest().epoch(), last);
    rig.start([down]);
    assert_eq!(rig.next().directory().newsrooms.len(), 1);
}

/// Gives a fresh petition that would list a newsroom under its first name, with no new key.
fn with_a_former_name() -> (Rig, Change) {
    let mut rig = started(4);
    let root = Identity::generate(rig.world.rng()).id();
    for (name, port) in [("Post", 1), ("Gazette", 2)] {
        let change = admission(&rig, name, root, port);
        enact(&mut rig, 0, change);
    }
    rig.next();
    let back = admission(&rig, "Post", root, 2);
    (rig, back)
}

#[test]
fn nor_a_former_name() {
    for way in WAYS {
        let (mut rig, back) = with_a_former_name();
        assert_eq!(pushed(&mut rig, way, &back, None).directory().newsrooms[1].name, "Gazette");
    }
}

#[test]
fn a_witness_that_can_not_read_its_archive_takes_no_stale_petition() {
    let (mut rig, stale) = with_a_former_name();
    rig.world.disk(rig.witnesses[0]).write(&Archive::file_name(Epoch(2)), 20, b"rot").unwrap();
    assert!(rig.hand_in(0, stale.clone()).is_err());
    rig.run(ROUND * 4);
    assert_eq!(rig.hand_in(0, stale), Err(lanternwire_directory::BadChange::Replaced));
}

/// The seat that is `down` goes by the view in which it proposes.
fn outlasts_a_rival(way: Way, down: Option<u32>) -> bool {
    let mut rig = started(4);
    rig.crash(down.map(|view| proposer_in(&rig, view)));
    let mut roots = [(); 2].map(|()| Identity::generate(rig.world.rng()).id());
    roots.sort();
    let [rival, confirmed] = roots.map(|root| admission(&rig, "Post", root, 9));
    let document = pushed(&mut rig, way, &rival, Some(&confirmed));
    document.directory().mailbox_of_newsroom(roots[1]).is_some()
}

#[test]
fn a_liar_can_not_put_a_rival_in_the_place_of_a_confirmed_change() {
    assert_eq!(WAYS.map(|way| outlasts_a_rival(way, None)), [true; 3]);
}

fn renew_beside_a_stuck_charter(way: Way, down: Option<u32>) {
    let mut rig = started(4);
    rig.crash(down.map(|view| proposer_in(&rig, view)));
    let proposal = unchanged(&rig);
    let renewal = signed(&mut rig, proposal.clone(), 0..3);
    let stuck = lower_than(&renewal, |more| {
        let (version, expires) = (NEXT, Round(10_000 + more));
        signed(&mut rig, Proposal { version, expires, ..proposal.clone() }, 0..3)
    });
    let charters = pushed(&mut rig, way, &stuck, Some(&renewal)).directory().charters.len();
    assert_eq!(charters, 1, "one {way:?} has kept the renewal out");
}

#[test]
fn a_seat_that_goes_on_reporting_a_stuck_charter_keeps_out_no_other() {
    WAYS.into_iter().for_each(|way| renew_beside_a_stuck_charter(way, None));
}

#[test]
fn a_liar_brings_in_no_charter_that_has_expired() {
    let charters = WAYS.map(|way| {
        let mut rig = started(4);
        let proposal = Proposal { expires: rig.round() + 2, ..unchanged(&rig) };
        let expired = signed(&mut rig, proposal, 0..3);
        pushed(&mut rig, way, &expired, None).directory().charters.len()
    });
    assert_eq!(charters, [0; 3]);
}

#[test]
fn a_report_with_a_rival_change_stays_in_if_a_charter_needs_every_report() {
    let mut rig = started(4);
    let [confirmed, rival] = [(); 2].map(|()| {
        let root = Identity::generate(rig.world.rng()).id();
        admission(&rig, "Post", root, 9)
    });
    let proposal = Proposal { joining: applicant(&mut rig), ..unchanged(&rig) };
    let fifth = signed(&mut rig, proposal, 0..5);
    rig.hand_in(0, fifth).unwrap();
    let document = pushed(&mut rig, Way::Report, &rival, Some(&confirmed));
    assert_eq!(document.directory().seats.len(), 5);
}

/// Gives the first of two petitions, once the second has taken effect.
fn with_a_corrected_petition() -> (Rig, Change) {
    let mut rig = started(4);
    let root = Identity::generate(rig.world.rng()).id();
    let [mistyped, corrected] = ["Psot", "Post"].map(|name| admission(&rig, name, root, 9));
    enact(&mut rig, 0, corrected);
    (rig, mistyped)
}

#[test]
fn a_witness_refuses_a_petition_whose_correction_has_taken_effect() {
    for way in [Way::Gossip, Way::Report] {
        let (mut rig, mistyped) = with_a_corrected_petition();
        assert!(rig.hand_in(0, mistyped.clone()).is_err(), "it is taken");
        assert_eq!(pushed(&mut rig, way, &mistyped, None).directory().newsrooms[1].name, "Post");
        audited(&rig);
    }
}

#[test]
fn the_builder_itself_brings_back_no_replaced_root_key() {
    let mut rig = started(4);
    let (stolen, new) = (rig.coalition.newsrooms[0].root.id(), Identity::generate(rig.world.rng()));
    let change = succession(&rig, new.id(), 3);
    enact(&mut rig, 0, change);
    assert!(audited(&rig).check_change(&admission(&rig, "Gazette", stolen, 1)).is_err());
}

/// That is two faults among four seats. The liar could as well say nothing.
#[test]
#[should_panic(expected = "documents wait")]
fn documents_go_on_with_one_seat_of_four_down_and_another_lying() {
    let (mut rig, stale) = with_a_stale_petition();
    let (last, [down, liar]) = (rig.latest().epoch(), [2, 3].map(|view| proposer_in(&rig, view)));
    rig.crash([down]);
    rig.run_to_reports(ROUND);
    report_only(&mut rig, &[liar], &stale);
    // It still votes, but proposes nothing with a better report of its own.
    let muted = rig.seats([liar]);
    rig.world.watch(move |one| match Talk::from_message(one.bytes) {
        Some(Talk::Report(_) | Talk::Basis(_)) if muted.contains(&one.from) => Fate::Lose,
        _ => Fate::Pass,
    });
    rig.run(ROUND * 30);
    assert!(rig.latest().epoch() > last, "documents wait");
}

#[test]
#[should_panic(expected = "the rival has its place")]
fn a_confirmed_change_keeps_its_place_though_the_quorum_needs_a_liars_report() {
    assert!(outlasts_a_rival(Way::Report, Some(2)), "the rival has its place");
}

#[test]
#[should_panic(expected = "kept the renewal out")]
fn so_does_a_confirmed_charter() {
    renew_beside_a_stuck_charter(Way::Report, Some(2));
}
