//! Regions, lines and providers at work, and the report's account of where the time went.

use std::cell::Cell;
use std::rc::Rc;

use lanternwire_machine::Duration;
use lanternwire_sim::Simulation;
use lanternwire_trial::{Role, Time};
use lanternwire_world::Fate;

fn network(relays: u32, duration_s: u32, rate: u32, more: &str) -> Simulation {
    Simulation::of(&format!(
        r#"name = "time"
        seed = 1
        duration_s = {duration_s}
        network = {{ relays = {relays}, authorities = 1, newsrooms = 1, round_ms = 2000, epoch_rounds = 100 }}
        traffic = {{ phones = 1000, rate = {rate} }}
        params = {{ witness_loops = 1, relay_loops = 0, slot_rounds = 1 }}
        {more}"#
    ))
}

fn time(mut simulation: Simulation) -> Time {
    let report = simulation.finish();
    report.assert_passed();
    report.time.unwrap()
}

#[test]
fn each_phase_takes_its_crossings_of_the_regions_distance() {
    let regions = r#"region = [
        { name = "servers", servers = 1, phones = 0, rtt_ms = { servers = 100, phones = 200 } },
        { name = "phones", servers = 0, phones = 1, rtt_ms = { phones = 100 } },
    ]"#;
    let time = time(network(10, 20, 6, regions));
    // A crossing takes a fortieth of a round, and so few packets take no time.
    for (phase, crossings) in time.phases.iter().zip([1.0, 4.0, 5.0, 6.0, 10.0]) {
        let least = crossings / 40.0;
        assert!((least..least + 0.002).contains(&phase.limit), "{phase:?}");
        assert!(least <= phase.half && phase.half <= phase.ninety, "{phase:?}");
        assert!(phase.ninety <= phase.last && phase.last < 1.6 * least + 0.02, "{phase:?}");
    }
    // The median slot waits 0.55 rounds for the close, and its answer takes 0.05 to reach it.
    assert!((0.85..0.87).contains(&time.limit_rounds.p50), "{time:?}");
    assert!((time.limit_rounds.p50..1.2).contains(&time.wait_rounds.p50), "{time:?}");
    assert_eq!((time.phases.len(), time.rounds, time.unfinished_share), (5, 10, 0.0));
}

#[test]
fn the_last_batches_are_put_down_to_the_one_slow_line() {
    let lines =
        "limits = { relay_mbit_s = 100, rtt_ms = 20 }\nline = [{ share = 0.04, mbit_s = 3 }]";
    let time = time(network(25, 20, 100, lines));
    let slower = time.why_last.iter().find(|one| one.met == "a slower line or machine").unwrap();
    assert_eq!((slower.of_slowest, slower.of_all), (1.0, 0.2), "{time:?}");
    let back = time.phases.last().unwrap();
    assert!(back.last > 2.0 * back.half, "{back:?}");
}

#[test]
fn a_relays_month_and_its_sending_are_what_a_watcher_saw_before_the_spike_and_in_it() {
    let more = "limits = { relay_mbit_s = 20 }\nspike = [{ at_s = 20, for_s = 20, rate = 200 }]";
    let mut simulation = network(10, 40, 100, more);
    simulation.run_to(Duration::ZERO);
    let relays = simulation.cast().plan.nodes_of(Role::Relay);
    let relays = Vec::from_iter(relays.map(|node| simulation.node(node).0));
    let seen = Rc::new(Cell::new(0));
    let sum = seen.clone();
    simulation.watch(move |passing| {
        sum.set(sum.get() + usize::from(relays.contains(&passing.from)) * passing.bytes.len());
        Fate::Pass
    });
    let [calm, spiked] = [20, 40].map(|seconds| {
        simulation.run_to(Duration::from_secs(seconds));
        seen.take() as f64 / 10.0 / 20.0
    });
    let report = simulation.finish();
    let (relay, month) = (&report.time.as_ref().unwrap().roles[0], report.cost.relay_tb_month);
    // A watcher sees no framing.
    let is_near = |reported: f64, seen: f64| (0.97..1.15).contains(&(reported / seen));
    assert!(is_near(month.unwrap(), calm * 30.0 * 86_400.0 / 1e12), "{month:?} {calm}");
    assert!(is_near(relay.sending.unwrap(), spiked * 8.0 / 20e6), "{relay:?} {spiked}");
    assert!(
        relay.computing > 0.0
            && (relay.computing + relay.sending.unwrap() + relay.waiting - 1.0).abs() < 1e-9
    );
    let carriage = report.carriage;
    assert!(
        (90..115).contains(&carriage.calm_batch_packets)
            && (170..230).contains(&carriage.batch_packets.p50),
        "{carriage:?}"
    );
}

#[test]
fn without_wakes_a_providers_outage_shows_in_its_own_minute_of_slots_and_in_no_other() {
    let more = r#"provider = [{ name = "all", relays = 5 }]
        fault = [{ at_s = 70, for_s = 20, kind = "blackout", provider = "all" }]"#;
    let report = network(5, 140, 5, more).finish();
    let minute = report.series.iter().filter(|one| (70.0..130.0).contains(&one.at_s));
    let (confirmed, offered) =
        minute.fold((0, 0), |sum, one| (sum.0 + one.confirmed, sum.1 + one.offered));
    assert!(3 * confirmed < 2 * offered + 30, "{confirmed} of {offered}");
    assert_eq!(report.wakes.outage_minute, Some(confirmed as f64 / offered as f64));
    assert!(report.wakes.worst_minute > Some(0.9), "{:?}", report.wakes);
}

#[test]
fn phones_that_lose_packets_wait_longer() {
    let [sound, lossy] = [0.0, 0.2].map(|loss| {
        let limits = format!("limits = {{ rtt_ms = 20, phone_loss = {loss} }}");
        network(5, 20, 20, &limits).finish().packets.wait_rounds.p95
    });
    assert!(lossy > sound + 0.1, "{lossy} against {sound}");
}

#[test]
fn thinning_a_long_runs_record_changes_no_phase() {
    let mut simulation = network(5, 10, 5, "limits = { rtt_ms = 20 }");
    let before = simulation.finish().time.unwrap().phases;
    let round = simulation.cast().round_at(simulation.now_ms());
    simulation.stage.recorder.with(|record| record.forget_quick_slices(round, 1000));
    let after = simulation.read(|run| run.check()).time.unwrap().phases;
    assert_eq!(format!("{after:?}"), format!("{before:?}"));
}
