//! Nodes that come back with an empty disk.

use lanternwire_machine::Duration;
use lanternwire_sim::Simulation;
use lanternwire_trial::Report;
use lanternwire_world::{Fate, Via};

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
fn a_relay_that_lost_its_mix_key_loses_no_link_and_is_not_expelled() {
    let report = wipe("relay", 5);
    assert!(report.sanctions.expelled.is_empty());
    assert!(report.sanctions.cuts.is_empty() && report.sanctions.epochs > 2);
}

#[test]
fn a_desk_that_lost_its_disk_shows_nothing_twice() {
    let report = wipe("newsroom", 1);
    assert!(report.messages.messages_shown > 50);
    assert_eq!(report.messages.shown_twice, 0);
}

/// A run in which `count` relays suffer a fault of two rounds, again and again. With `deaf`, no
/// phone's packet reaches an entry until well after the load.
fn under_repeated(kind: &str, count: u32, every_s: f64, deaf: bool) -> Report {
    let mut simulation = Simulation::of(&format!(
        r#"
name = "repeated"
seed = 1
duration_s = 6
network = {{ relays = 10, authorities = 4, newsrooms = 1, round_ms = 300, epoch_rounds = 15 }}
traffic = {{ phones = 24, rate = 40, tip_share = 0.3, reply_share = 0.3, tip_bytes = [30, 200] }}
fault = [{{ at_s = 0.1, kind = "{kind}", role = "relay", count = {count}, for_s = 0.59, every_s = {every_s:?} }}]
"#
    ));
    simulation.run_to(Duration::ZERO);
    let is_lost = move |via| deaf && matches!(via, Via::Request(_));
    simulation.watch(move |passing| if is_lost(passing.via) { Fate::Lose } else { Fate::Pass });
    simulation.run_to(Duration::from_secs(10));
    simulation.watch(|_| Fate::Pass);
    simulation.finish()
}

#[test]
fn when_lost_disks_leave_no_cascade_every_tip_arrives_once_they_stop() {
    let report = under_repeated("wipe_disk", 7, 0.6, false);
    assert!(report.passed(), "{:#?}", report.broken);
    assert_eq!(report.packets.confirmed_share, 0.0);
    assert!(report.messages.messages_shown >= report.messages.tips_written.max(10));
}

#[test]
fn a_load_without_answers_fails_unless_lost_disks_shut_every_cascade() {
    for (kind, count, every_s) in [("kill", 10, 0.6), ("wipe_disk", 1, 0.6), ("old_disk", 10, 5.0)]
    {
        let broken = under_repeated(kind, count, every_s, true).broken;
        assert!(broken.iter().any(|one| one.contains("no packet was answered")), "{broken:?}");
    }
}
