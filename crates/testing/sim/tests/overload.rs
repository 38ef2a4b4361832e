//! A spike that fills the lines is refused without blame, and leaves no trace once it is over.

use lanternwire_machine::Duration;
use lanternwire_sim::Simulation;

/// Runs a scenario as it stands. Its spike must have `goodput` packets confirmed a second.
fn stays_level(scenario: &str, goodput: f64) {
    let mut simulation = Simulation::of(scenario);
    simulation.use_threads();
    // A network that has collapsed would take a long time to give up.
    simulation.settle_within(Duration::from_secs(600));
    let report = simulation.finish();
    let (spike, calls) = (report.spike.unwrap(), report.carriage.calls_per_slot);
    println!("{spike:?} {calls:?} {:?}", report.packets);
    assert_eq!(report.broken, [""; 0]);
    assert_eq!((report.packets.named, report.sanctions.cuts.len()), (0, 0));
    assert!(spike.confirmed_rate >= goodput, "{spike:?}");
    assert!(spike.recovery_rounds.unwrap() <= 5.0, "{spike:?}");
    assert!(calls.mean <= 1.5 && calls.worst <= 2.5, "{calls:?}");
}

#[test]
fn a_small_network_on_thin_lines_carries_a_short_spike_and_is_well_after_it() {
    stays_level(include_str!("../../../../scenarios/collapse.toml"), 550.0);
}

/// It is a third of the network of `overload.toml`, which must confirm 5,100 a second.
#[test]
fn four_times_what_the_lines_carry_costs_them_no_goodput() {
    stays_level(include_str!("../../../../scenarios/overload-third.toml"), 5100.0 / 3.0);
}

/// Calls fill the lines before any door can turn them away, and batches lose segment after segment.
#[test]
fn a_spike_of_calls_that_fill_the_lines_by_themselves_names_no_sound_link() {
    let mut simulation = Simulation::of(
        r#"
name = "surge"
seed = 1
duration_s = 48
network = { relays = 10, authorities = 4, newsrooms = 2, round_ms = 4000, epoch_rounds = 37 }
limits = { relay_mbit_s = 18, connection_bytes = 1700, rtt_ms = 130 }
traffic = { phones = 70000, rate = 260, tip_share = 0.02 }
spike = [{ at_s = 16, for_s = 28, rate = 5000 }]
"#,
    );
    simulation.settle_within(Duration::from_secs(100));
    assert_eq!(simulation.finish().broken, [""; 0]);
}
