//! Nodes that come back to a network which has moved on.

use lanternwire_sim::Simulation;

/// Runs these faults, and returns the seats that have changed their keys.
fn survives(authorities: u32, duration_s: u32, faults: &str) -> usize {
    let mut simulation = Simulation::of(&format!(
        r#"
name = "returning"
seed = 1
duration_s = {duration_s}
network = {{ relays = 11, authorities = {authorities}, newsrooms = 1, round_ms = 300, epoch_rounds = 15 }}
traffic = {{ phones = 24, rate = 20, tip_share = 0.2, reply_share = 0.4, tip_bytes = [30, 200] }}
params = {{ relay_loops = 1, witness_loops = 1 }}
fault = [{faults}]
"#
    ));
    let report = simulation.finish();
    report.assert_passed();
    assert!(report.messages.messages_shown >= 10);
    let cast = simulation.cast();
    cast.plan.nodes().filter(|node| cast.is_rekeyed(*node)).count() / 2
}

#[test]
fn replicas_that_get_their_old_disks_back_after_empty_ones_store_tips_again() {
    let fault =
        r#"{ at_s = 1, kind = "old_disk_after_empty", role = "mailbox", count = 3, for_s = 3 }"#;
    survives(4, 9, fault);
}

/// The desk gave the empty disks new keys, and keeps no copy.
#[test]
fn replicas_that_get_their_old_disks_back_store_tips_though_their_desk_is_away() {
    let faults = r#"{ at_s = 1, kind = "old_disk_after_empty", role = "mailbox", count = 3, for_s = 3 },
        { at_s = 3.7, kind = "kill", role = "newsroom", count = 1, for_s = 30 }"#;
    survives(4, 21, faults);
}

#[test]
fn tips_are_shown_though_every_replica_that_held_them_loses_its_disk_while_the_desk_is_away() {
    let faults = r#"{ at_s = 1, kind = "kill", role = "newsroom", count = 1, for_s = 4 },
        { at_s = 4, kind = "wipe_disk", role = "mailbox", count = 3, for_s = 0.3 }"#;
    survives(4, 9, faults);
}

#[test]
fn a_desk_that_is_restored_from_one_backup_after_another_opens_every_tip() {
    survives(4, 15, r#"{ at_s = 3, kind = "restore", role = "newsroom", count = 1, every_s = 2 }"#);
}

#[test]
fn a_relay_and_a_replica_that_sleep_while_every_seat_changes_its_keys_catch_up() {
    let faults = r#"{ at_s = 0, kind = "rekey", role = "authority", count = 4 },
        { at_s = 0.1, kind = "kill", role = "relay", count = 1, for_s = 22 },
        { at_s = 0.1, kind = "kill", role = "mailbox", count = 1, for_s = 22 }"#;
    assert_eq!(survives(4, 24, faults), 4);
}

#[test]
fn a_seat_that_sleeps_while_all_the_others_change_their_keys_catches_up() {
    let faults = r#"{ at_s = 0, kind = "kill", role = "authority", count = 1, for_s = 31 },
        { at_s = 0.1, kind = "rekey", role = "authority", count = 6 }"#;
    assert_eq!(survives(7, 33, faults), 6);
}
