//! A spike that fills the lines is refused without blame, and leaves no trace once it is over.

use lanternwire_machine::Duration;
use lanternwire_sim::Simulation;
use lanternwire_trial::Report;

/// Runs a scenario as it stands. Its spike must have `goodput` packets confirmed a second.
fn stays_level(scenario: &str, goodput: f64) -> Report {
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
    report
}

#[test]
fn a_small_network_on_thin_lines_carries_a_short_spike_and_is_well_after_it() {
    stays_level(include_str!("../../../../../scenarios/collapse.toml"), 550.0);
}

/// It is a third of the network of `overload.toml`, which must confirm 5,100 a second.
#[test]
fn four_times_what_the_lines_carry_costs_them_no_goodput() {
    let report =
        stays_level(include_str!("../../../../../scenarios/overload-third.toml"), 5100.0 / 3.0);
    let rides = report.counts.get("rides accepted").copied().unwrap_or(0);
    println!("{rides} rides");
    assert!(100 * rides <= report.packets.accepted, "{rides} rides took first tries' places");
}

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

/// A long overload on the thinnest of lines, in which relays die, restart and cheat.
fn ordeal(seed: u64) -> Report {
    let scenario = r#"
name = "ordeal"
duration_s = 200
network = { relays = 15, authorities = 4, newsrooms = 2, round_ms = 4000, epoch_rounds = 25 }
limits = { relay_mbit_s = 3, rtt_ms = 80 }
traffic = { phones = 6000, rate = 60, tip_share = 0.0005 }
spike = [{ at_s = 20, for_s = 150, rate = 800 }]
fault = [{ at_s = 57, kind = "kill", role = "relay", count = 2 }, { at_s = 58, kind = "restart", role = "relay", count = 1, every_s = 50 }]
adversary = [{ role = "relay", behaviour = "stonewall", count = 1, from_s = 56, share = 0.5 }]
"#;
    Simulation::of(&format!("seed = {seed}{scenario}")).finish()
}

#[test]
fn every_accepted_packet_has_a_delivery_or_a_verdict_once_a_long_overload_has_ended() {
    let report = ordeal(14000100);
    let packets = &report.packets;
    assert!(packets.named > 0 && packets.delivered > 0, "{packets:?}");
    assert_eq!(packets.silent_losses, 0, "{:#?}", report.broken);
    assert_eq!(packets.untimely_named, 0, "sound links were named");
    report.assert_passed();
}

/// When a cascade closes, its phones' calls must not fill the lines of batches that are on their way.
#[test]
fn a_long_overload_names_no_sound_link_though_relays_fail_in_it() {
    let reports = std::thread::scope(|scope| {
        [14000101, 14000102, 14000103]
            .map(|seed| scope.spawn(move || ordeal(seed)))
            .map(|run| run.join().unwrap())
    });
    for report in reports {
        let named = report.packets.wrongly_named + report.packets.untimely_named;
        assert_eq!(named, 0, "sound links were named");
        report.assert_passed();
    }
}
