//! The width follows the load that phones bring to the seats' gateways.

use lanternwire_machine::Duration;
use lanternwire_sim::Simulation;

/// Three lanes have room for a third of the spike, and twelve for all of it. Phones call only the separate
/// gateways, so their counts must reach the witnesses.
#[test]
fn a_spike_that_fills_thin_lines_is_carried_by_more_lanes() {
    let mut simulation = Simulation::of(
        r#"name = "width"
           seed = 1
           duration_s = 100
           network = { relays = 60, authorities = 4, gateways = 2, newsrooms = 2, round_ms = 4000, epoch_rounds = 200 }
           params = { least_line = 250_000, witness_loops = 2 }
           traffic = { phones = 9000, rate = 40, tip_share = 0.001, wakes_per_s = 0.1, new_share = 1.0 }
           spike = [{ at_s = 32, for_s = 68, rate = 500 }]"#,
    );
    assert_eq!(simulation.cast().plan.params.lanes, 3);
    simulation.settle_within(Duration::from_secs(60));
    let report = simulation.finish();
    let share = |from: f64, to: f64| {
        let rounds = report.series.iter().filter(|round| (from..to).contains(&round.at_s));
        let (confirmed, offered) =
            rounds.fold((0, 0), |all, one| (all.0 + one.confirmed, all.1 + one.offered));
        confirmed as f64 / offered as f64
    };
    let shares = [share(0.0, 32.0), share(32.0, 40.0), share(44.0, 100.0)];
    assert!(shares[0] == 1.0 && shares[1] < 0.6 && shares[2] > 0.999, "{shares:?}");
    assert_eq!(report.packets.silent_losses, 0);
}
