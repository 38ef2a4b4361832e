//! Nodes that come back with an empty disk.

use lanternwire_sim::Simulation;
use lanternwire_trial::Report;

fn wipe(role: &str, count: u32) -> Report {
    let report = Simulation::of(&format!(
        r#"
name = "wipe"
seed = 1
duration_s = 12
network = {{ relays = 15, authorities = 4, newsrooms = 1, round_ms = 300, epoch_rounds = 20 }}
traffic = {{ phones = 24, rate = 60, tip_share = 0.3, reply_share = 0.3, tip_bytes = [30, 200] }}
fault = [{{ at_s = 2, kind = "wipe_disk", role = "{role}", count = {count} }}]
"#
    ))
    .finish();
    assert!(report.passed(), "{:#?}", report.broken);
    report
}

#[test]
fn a_relay_that_lost_its_mix_key_loses_a_link_and_is_not_expelled() {
    let report = wipe("relay", 5);
    assert!(report.sanctions.expelled.is_empty());
    assert!(!report.sanctions.cuts.is_empty());
}

#[test]
fn a_desk_that_lost_its_disk_shows_nothing_twice() {
    let report = wipe("newsroom", 1);
    assert!(report.messages.messages_shown > 50);
    assert_eq!(report.messages.shown_twice, 0);
}
