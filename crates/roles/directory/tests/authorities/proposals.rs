//! How old the reports behind a document may be.

use std::collections::HashSet;

use lanternwire_directory::talk::{Ballot, Proposal, Talk};
use lanternwire_directory::{Basis, Checked, Report, proposer};
use lanternwire_machine::{Input, Machine};
use lanternwire_protocol::Digest;
use lanternwire_world::Fate;

use crate::recovery::has_precommits;
use crate::rig::{EPOCH, ROUND, Rig, spec};

#[test]
fn a_proposer_can_not_fill_a_quorum_with_reports_from_when_the_relays_were_away() {
    let mut rig = Rig::new(1, spec(4, 10), &[]);
    let epoch = rig.next().epoch() + 1;
    rig.run_to_reports(ROUND);
    let ledger = rig.world.get(rig.witnesses[0]).unwrap().liaison.ledger().clone();
    let (network, previous) = (ledger.network().id(), ledger.roster().digest());
    let reports = [0, 0, 6].into_iter().zip(&rig.coalition.authorities).map(|(age, keys)| {
        let (round, items) = (rig.round() - age, Digest::default());
        let report = Report { network, epoch, previous, round, items };
        Basis::sign(report, [], &keys.authority).check(&ledger, 1, &mut HashSet::new()).unwrap()
    });
    let basis = Checked::merge(&Vec::from_iter(&Vec::from_iter(reports))).basis().clone();
    let proposal = Some(Proposal { view: 0, basis: basis.digest(), prevoted: None });
    let ballot = Box::new(Ballot { epoch, proposal, ..Ballot::default() });
    let liar = usize::from(proposer(ledger.roster(), 0));
    let from = rig.coalition.authorities[liar].authority.id();
    for talk in [Talk::Ballot(ballot), Talk::Basis(basis)] {
        for to in rig.authorities.clone() {
            let bytes = talk.to_message();
            rig.world.with(to, |one, io| one.handle(Input::Peer { from, bytes }, io));
        }
    }
    assert_eq!(rig.next().directory().cascades.len(), 2);
}

/// Some authority may have decided on it, so the others can take no newer one.
#[test]
fn a_basis_that_was_locked_before_an_outage_is_followed_at_once_by_an_epoch_still_to_come() {
    let mut rig = Rig::new(1, spec(4, 10), &[]);
    rig.next();
    rig.world.watch(|one| if has_precommits(one.bytes) { Fate::Lose } else { Fate::Pass });
    rig.run(EPOCH * 4);
    let healed = rig.round();
    rig.world.watch(|_| Fate::Pass);
    let locked = rig.next_within(3);
    assert!(locked.directory().starts < healed);
    let decided = rig.round();
    assert!(rig.next_within(1).directory().starts >= decided);
    assert!(rig.round() <= decided + 4, "{decided} and {}", rig.round());
}
