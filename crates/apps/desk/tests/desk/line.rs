//! What the desk says of its mailbox.

use super::*;

fn warnings(office: &mut Office) -> String {
    office.with(|desk, ada, _| desk.report(ada)).unwrap().warnings.join(" ")
}

#[test]
fn a_desk_that_is_unlocked_during_an_outage_reports_it_until_it_ends() {
    let mut office = office();
    office.rig.replicas.clone().into_iter().for_each(|one| office.rig.world.kill(one));
    office.restart();
    office.rig.run(1);
    assert!(!warnings(&mut office).contains("replicas"), "it has hardly tried");
    office.rig.run(5);
    assert!(warnings(&mut office).contains("0 of 3 mailbox replicas"));
    office.rig.replicas.clone().into_iter().for_each(|one| office.rig.world.start(one).unwrap());
    office.rig.run(6);
    assert!(!warnings(&mut office).contains("replicas"));
}

#[test]
fn an_outage_grounds_the_canary() {
    let mut office = office();
    office.with(|desk, _, io| desk.start_canary(io)).unwrap();
    office.rig.replicas.clone().into_iter().for_each(|one| office.rig.world.kill(one));
    office.rig.run(6);
    let report = office.with(|desk, ada, _| desk.report(ada)).unwrap();
    assert_eq!((report.line, report.canary), (Line::MailboxUnreachable, CanaryReport::Grounded));
}
