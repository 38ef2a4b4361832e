//! What a newsroom keeps when clocks are wrong, and when the network really was off.

use lanternwire_desk::*;
use lanternwire_message::Conversation;

use crate::office::{DAY, Office, office};

/// A desk with one thread, whose reply waits at the mailbox.
fn answered() -> (Office, Conversation) {
    let mut office = office();
    let (source, thread) = office.tip("old");
    office.reply(thread, "reply");
    (office, source)
}

fn assert_whole(office: &mut Office, source: &Conversation) {
    assert_eq!(office.list(Folder::All, "old").total, 1);
    office.tip("new");
    assert_eq!(office.list(Folder::Unread, "new").total, 1);
    for replica in 0..3 {
        assert_eq!(office.rig.replies(replica, &mut source.clone()), ["reply"]);
    }
}

#[test]
fn replicas_that_start_far_ahead_while_the_witness_is_away_erase_nothing_anywhere() {
    for (count, days) in [(1, 365), (2, 100), (3, 3650), (3, -100)] {
        let (mut office, source) = answered();
        let wrong: Vec<_> = office.rig.replicas[..count].iter().map(|one| one.0).collect();
        office.rig.world.pause(office.rig.witness, office.rig.params.rounds(20));
        office.rig.restart_skewed(&wrong, days);
        office.rig.run(28);
        assert_whole(&mut office, &source);
    }
}

#[test]
fn a_witness_that_starts_far_ahead_is_refused_although_no_relay_remembers_the_time() {
    let (mut office, source) = answered();
    let (all, witness) = (office.rig.running(office.desk), office.rig.witness.0);
    all.iter().for_each(|node| office.rig.world.kill(*node));
    office.rig.world.skew(witness, 365 * DAY.as_millis() as i64);
    office.rig.restart_skewed(&all, 0);
    office.rig.run(100);
    office.rig.world.skew(witness, -365 * DAY.as_millis() as i64);
    office.rig.run(6);
    assert_whole(&mut office, &source);
}

#[test]
fn a_witness_that_forgets_everything_and_starts_far_ahead_moves_no_running_server() {
    let (mut office, _) = answered();
    office.rig.world.kill(office.rig.witness);
    office.rig.world.skew(office.rig.witness, 365 * DAY.as_millis() as i64);
    let relays = office.rig.relays.map(|relay| relay.0);
    office.rig.world.partition(relays);
    office.rig.wipe(office.rig.witness);
    office.rig.run(20);
    let round = office.rig.world.status(office.rig.replicas[0])["round"].as_u64().unwrap();
    assert!(round.abs_diff(office.rig.round().0) <= 1, "{round}");
}

#[test]
fn threads_outlive_a_wrong_year_on_every_server_at_once() {
    let (mut office, _) = answered();
    let mut servers = office.rig.running(office.desk);
    servers.retain(|node| *node != office.desk.0);
    office.rig.restart_skewed(&servers, 365);
    office.rig.run(10);
    office.rig.restart_skewed(&servers, -365);
    office.rig.run(10);
    office.rig.sleep(2 * DAY, office.desk);
    assert_eq!(office.list(Folder::All, "old").total, 1);
    assert!(office.with(|desk, _, _| desk.is_idle()), "the network goes on");
}

#[test]
fn a_network_that_was_off_for_months_starts_by_itself_and_erases_nothing_for_a_day() {
    let (mut office, _) = answered();
    let all = office.rig.running(office.desk);
    office.rig.world.kill(office.desk);
    office.rig.tip(0, "waiting");
    office.rig.restart_skewed(&all, 120);
    office.rig.skipped = 120 * DAY;
    office.rig.run(12);
    office.tip("new");
    assert_eq!(office.previews(Folder::All, "").len(), 3);
    office.rig.sleep(DAY, office.desk);
    assert_eq!(office.previews(Folder::All, ""), ["new", "waiting"]);
}
