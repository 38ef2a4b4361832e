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

#[test]
fn the_line_is_open_while_relays_carry_cover_and_not_for_the_hour_after_they_have_all_failed() {
    use lanternwire_rig::{add_authority, add_relay, add_replica, add_witness, found};
    let params = Params { lanes: 1, relay_loops: 0, witness_loops: 0, ..Params::default() };
    let (mut world, coalition) = found(lanternwire_founding::Spec::named(params, 1, 5, 1), 1);
    let (network, newsroom) = (coalition.network.clone(), &coalition.newsrooms[0]);
    let relay = |n| add_relay(&mut world, &coalition, n, lanternwire_relay::Relay::open);
    let relays = Vec::from_iter((0..5).map(relay));
    add_witness(&mut world, &coalition, 0, lanternwire_witness::Witness::open);
    let authority = &coalition.authorities[0];
    add_authority(&mut world, &network, authority, lanternwire_directory::Authority::open);
    for replica in &newsroom.replicas {
        add_replica(&mut world, &network, replica, lanternwire_mailbox::Mailbox::open);
    }
    let root = newsroom.root.clone();
    let desk = world.add(lanternwire_world::Place::server(root.id()), move |io| {
        let keys = DeskKeys::generate(&root, io.rng);
        let setup = Setup { network: network.clone(), directory: None, keys, work_bits: 0 };
        Desk::create(setup, Member::new("Ada", PASSPHRASE, true)?, io)?;
        let (mut desk, _) = Desk::unlock("Ada", PASSPHRASE, io)?;
        desk.start_canary(io).map(|()| desk)
    });
    let line_after = |world: &mut lanternwire_world::World, slots: u64| {
        world.run_for(params.rounds(slots * params.slot_rounds));
        world.get(desk).unwrap().line().0
    };
    assert!((0..60).any(|_| line_after(&mut world, 1) == Line::Open));
    assert!((0..12).all(|_| line_after(&mut world, 1) == Line::Open));
    relays.iter().for_each(|relay| world.kill(*relay));
    assert_eq!(line_after(&mut world, 6), Line::Untested);
    assert_eq!(line_after(&mut world, 7), Line::CanaryMissing);
}

#[test]
fn a_desk_says_that_an_emptied_replica_waits_for_one_that_is_down() {
    for is_served in [false, true] {
        let mut office = office();
        let [emptied, away, _] = office.rig.replicas[..] else { panic!() };
        office.rig.world.kill(away);
        office.rig.wipe(emptied);
        if !is_served {
            office.restart();
        }
        office.rig.run(8);
        assert_eq!(office.report().line, Line::MailboxStalled);
        assert!(office.warns("has lost mail") && !office.warns("disks may be full"));
        office.rig.world.start(away).unwrap();
        office.rig.run(8);
        assert!(office.report().line != Line::MailboxStalled && !office.warns("has lost mail"));
    }
}
