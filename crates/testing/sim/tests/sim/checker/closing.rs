//! A dropper's cascade must close, and an honest one must not stay closed, on lines too.

use std::time::Duration;

use lanternwire_protocol::{HOPS, Round};
use lanternwire_sim::Simulation;
use lanternwire_trial::{Cargo, Cast, Leg, Record, Report, Role, Run};

use super::assert_broke;

/// One cascade on lines, in a run that ends before the next draw.
fn finished(seed: u64, more: &str) -> (Simulation, Report) {
    let mut simulation = Simulation::of(&format!(
        r#"name = "closing"
        seed = {seed}
        duration_s = 80
        network = {{ relays = 8, authorities = 4, newsrooms = 1, round_ms = 4000, epoch_rounds = 900 }}
        traffic = {{ phones = 24, rate = 3 }}
        limits = {{ relay_mbit_s = 100, rtt_ms = 80 }}
        {more}"#
    ));
    simulation.settle_within(Duration::from_secs(80));
    let report = simulation.finish();
    (simulation, report)
}

fn doctored(simulation: &Simulation, doctor: impl FnOnce(&mut Record, &Cast)) -> Report {
    simulation.read(|run| {
        let mut record = run.record.clone();
        doctor(&mut record, run.cast);
        Run::new(run.cast, &record, run.zero_ms).check()
    })
}

#[test]
fn only_its_own_relays_or_the_seats_being_swamped_excuses_a_cascade_that_stays_closed() {
    let (simulation, _) = finished(1, "");
    let zero_s = simulation.read(|run| run.zero_ms / 1000);
    let is_refused = |role: Role, nodes: u32, seconds: u64| {
        let report = doctored(&simulation, |record, _| {
            record.returned.clear();
            record.batches.clear();
            for ((node, second), used) in &mut record.usage {
                let is_then = second.abs_diff(zero_s + 40) <= seconds / 2;
                used.dropped = (node.role == role && node.index < nodes && is_then).into();
            }
        });
        report.broken.concat().contains("cascades that stayed closed")
    };
    assert!(!is_refused(Role::Relay, 8, 80) && !is_refused(Role::Witness, 2, 80));
    assert!(is_refused(Role::Desk, 1, 80) && is_refused(Role::Witness, 1, 80));
    assert!(is_refused(Role::Relay, 8, 8));
}

/// A relay in the middle that ignores nine batches in ten.
fn dropper() -> Simulation {
    let more =
        "adversary = [{ role = 'relay', behaviour = 'drop_no_ack', count = 1, share = 0.9 }]";
    let is_middle = |(_, report): &(Simulation, Report)| {
        report.sanctions.cheats.iter().any(|one| one.hop.is_some_and(|at| (2..HOPS).contains(&at)))
    };
    let (simulation, report) = (1..50).map(|seed| finished(seed, more)).find(is_middle).unwrap();
    report.assert_passed();
    simulation
}

#[test]
fn a_droppers_cascade_must_close_though_it_is_busy_on_a_full_line_and_lets_some_batches_by() {
    let report = doctored(&dropper(), |record, cast| {
        let own = record.usage.iter_mut().filter(|((node, _), _)| !cast.plan.is_honest(*node));
        own.for_each(|(_, used)| (used.cpu_us, used.dropped) = (4_000_000, 1));
        let first: Round = record.cheats.values().find_map(|cheat| cheat.first).unwrap();
        let is_lost = |leg: &&Leg| (leg.cargo, leg.batch.round) == (Cargo::Batch, first);
        for mut leg in Vec::from_iter(record.crossings.keys().filter(is_lost).copied()) {
            leg.batch.round = first + 3;
            record.crossings.entry(leg).or_default().handed_ms = Some(cast.start_of(first + 4));
        }
    });
    assert_broke(&report, "kept its cascade open");
}

#[test]
fn a_run_that_ends_before_the_draw_must_leave_the_witnesses_a_notice_of_a_dropped_batch() {
    assert_broke(&doctored(&dropper(), |record, _| record.noticed.clear()), "left no notice");
}
