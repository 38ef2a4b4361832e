//! A round's room follows its cascade's lines, and its parts follow its load.

use lanternwire_machine::Duration;
use lanternwire_sim::Simulation;
use lanternwire_trial::Report;

/// Ten rounds of one cascade.
fn lone(seed: u64, more: &str) -> Report {
    let mut simulation = Simulation::of(&format!(
        r#"
name = "lone"
seed = {seed}
duration_s = 40
network = {{ relays = 5, authorities = 4, newsrooms = 2, round_ms = 4000, epoch_rounds = 50 }}
{more}
"#
    ));
    simulation.settle_within(Duration::from_secs(60));
    let report = simulation.finish();
    assert_eq!((report.packets.named, report.packets.silent_losses), (0, 0));
    report
}

/// The charter's 16 Mbit/s have room for under half of this load.
fn last_share(seed: u64, mbit_s: Option<u32>) -> f64 {
    let lines = mbit_s.map(|mbit_s| format!("limits = {{ relay_mbit_s = {mbit_s}, rtt_ms = 40 }}"));
    let lines = lines.unwrap_or_default();
    let report = lone(
        seed,
        &format!(
            "{lines}
             traffic = {{ phones = 4800, rate = 300, tip_share = 0.001 }}
             params = {{ least_line = 2_000_000, room_in = 4000, room_out = 4000 }}"
        ),
    );
    let last = report.series.iter().filter(|round| (20.0..40.0).contains(&round.at_s));
    last.map(|round| round.confirmed as f64 / round.offered as f64).sum::<f64>() / 5.0
}

#[test]
fn a_cascade_carries_more_than_the_charters_line_would_only_if_its_own_lines_are_faster() {
    let [slow, fast] = [16, 160].map(|mbit_s| last_share(1, Some(mbit_s)));
    assert!(slow < 0.6 && fast == 1.0, "{slow} {fast}");
}

#[test]
fn so_it_does_on_lines_without_limits() {
    assert_eq!(last_share(1, None), 1.0);
}

#[test]
fn on_the_charters_line_it_carries_a_fifth_of_that_load() {
    for seed in 1..=16 {
        let share = last_share(seed, Some(16));
        assert!(share >= 0.2, "it carries too little: {share} with seed {seed}");
    }
}

#[test]
fn a_spike_goes_in_parts_from_its_second_round_and_none_is_too_small() {
    let report = lone(
        1,
        "part_packets = 200
         traffic = { phones = 3200, rate = 60, tip_share = 0.001 }
         spike = [{ at_s = 24, for_s = 16, rate = 200 }]",
    );
    let batches = report.carriage.batch_packets;
    assert!(batches.p5 >= 200 && batches.p50 < 300, "{batches:?}");
}

/// The load needs over half of the room, and a short spike has gateways turn phones away.
#[test]
fn false_notices_leave_a_cascade_its_room() {
    let report = lone(
        1,
        r#"traffic = { phones = 4800, rate = 75, tip_share = 0.001 }
           params = { max_batch = 400, witness_loops = 1 }
           spike = [{ at_s = 4, for_s = 8, rate = 200 }]
           adversary = [{ role = "relay", behaviour = "false_notice", count = 1 }]"#,
    );
    let last = report.series.iter().filter(|round| (20.0..40.0).contains(&round.at_s));
    assert_eq!(last.map(|round| round.offered - round.confirmed).sum::<u64>(), 0);
}

/// It dies as a round begins, having granted that round.
#[test]
fn the_lane_of_a_relay_that_is_killed_moves_in_that_very_round() {
    let moves = |seed: &u64| {
        let mut simulation = Simulation::of(&format!(
            r#"name = "gone"
            seed = {seed}
            duration_s = 24
            network = {{ relays = 15, authorities = 4, newsrooms = 1, round_ms = 4000, epoch_rounds = 50 }}
            limits = {{ rtt_ms = 80 }}
            traffic = {{ phones = 480, rate = 30, tip_share = 0.01 }}
            fault = [{{ at_s = 16, kind = "kill", role = "relay", count = 1 }}]"#
        ));
        let report = simulation.finish();
        report.assert_passed();
        report.series.iter().any(|round| round.at_s == 16.0 && round.first_try == round.offered)
    };
    // Nobody can take back a dead entry's placard.
    assert!((1..=10).filter(moves).count() >= 4);
}

/// A tenth of a cascade's share of `push.toml`'s surge, on a tenth of its line. One batch has room for
/// the first packets, but not for all three.
#[test]
fn a_surge_of_wakes_has_room_for_every_packet_of_its_slots() {
    let report = Simulation::of(
        r#"name = "three"
        seed = 1
        duration_s = 60
        part_packets = 260
        network = { relays = 15, authorities = 4, newsrooms = 2, round_ms = 4000, epoch_rounds = 50 }
        limits = { relay_mbit_s = 5, rtt_ms = 40 }
        traffic = { phones = 100000, wakes_per_s = 112, wake_s = 18, asleep_s = [20, 30], tip_share = 0.001 }
        params = { witness_loops = 1, relay_loops = 4, lanes = 3 }"#,
    )
    .finish();
    let last = Vec::from_iter(report.series.iter().filter(|it| (32.0..56.0).contains(&it.at_s)));
    let offered: u64 = last.iter().map(|round| round.offered).sum();
    let accepted: u64 = last.iter().map(|round| round.confirmed).sum();
    assert!(100 * accepted >= 97 * offered, "{accepted} of {offered}");
}
