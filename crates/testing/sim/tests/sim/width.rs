//! The width follows the load that phones bring to the seats' gateways.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use lanternwire_machine::Duration;
use lanternwire_protocol::{HOPS, Order};
use lanternwire_sim::Simulation;
use lanternwire_world::Fate;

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

/// What it hands to its links, without TLS and TCP.
#[test]
fn an_idle_relay_sends_under_20_gb_a_month() {
    let mut simulation = Simulation::of(
        r#"name = "idle"
           seed = 1
           duration_s = 60
           network = { relays = 60, authorities = 9, newsrooms = 10, round_ms = 4000, epoch_rounds = 900 }
           params = { lanes = 1, relay_loops = 256 }
           traffic = { phones = 100, rate = 1 }"#,
    );
    simulation.run_to(Duration::from_secs(24));
    let sent = Rc::new(RefCell::new(BTreeMap::<_, usize>::new()));
    let (counted, first) = (sent.clone(), simulation.cast().round_at(simulation.now_ms()));
    simulation.watch(move |passing| {
        *counted.borrow_mut().entry(passing.from).or_default() += passing.bytes.len();
        Fate::Pass
    });
    simulation.run_to(Duration::from_secs(40));
    let directory = simulation
        .read(|run| run.record.epochs().pop_last().unwrap().1.certified.directory.clone());
    let orders = (first.0 - 2..first.0 + 6)
        .map(|round| Order::new(&directory, lanternwire_protocol::Round(round)));
    let used = Vec::from_iter(orders.map(|order| order.unwrap().own(Default::default())));
    let idle = (0..).zip(&directory.cascades).filter(|(cascade, _)| !used.contains(cascade));
    let a_month = |id| {
        let node = simulation.node(simulation.cast().node(id).unwrap());
        sent.borrow()[&node.0] as f64 / 16.0 * 30.0 * 86_400.0 / 1e9
    };
    let gigabytes: Vec<[f64; HOPS]> =
        idle.map(|(_, cascade)| cascade.each_ref().map(|relay| a_month(relay.id))).collect();
    println!("{gigabytes:.1?}");
    let mean = gigabytes.as_flattened().iter().sum::<f64>() / (HOPS * gigabytes.len()) as f64;
    assert!(mean < 20.0, "{mean}");
}
