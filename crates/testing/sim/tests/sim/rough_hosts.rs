//! A host that is a little slow stops no batch, so its relay answers for none that a neighbour stops.

use lanternwire_machine::Duration;
use lanternwire_protocol::bulk;
use lanternwire_protocol::wire::Message;
use lanternwire_sim::Simulation;
use lanternwire_trial::Role;
use lanternwire_world::{Fate, Node};

const MS: fn(u64) -> Duration = Duration::from_millis;

/// What every other relay meets, as on rented machines.
#[derive(Clone, Copy, PartialEq)]
enum Rough {
    /// It is hindered for a quarter of its time.
    Waits,
    /// It stops for 0.15 s in every other round.
    Stutters,
    /// One pong in 23 is 0.3 s late.
    LatePongs,
    /// Its pings meet a queue in the same third of every round.
    Bursts,
}

/// Each cheat must lose its place, and only a pair with one of them may rest.
fn only_cheats_and_their_neighbours_rest(roughs: &'static [Rough]) {
    let mut simulation = Simulation::of(
        r#"
name = "rough"
seed = 5
duration_s = 280
network = { relays = 30, authorities = 4, newsrooms = 1, round_ms = 4000, epoch_rounds = 900 }
traffic = { phones = 72, rate = 3 }
params = { witness_loops = 2, relay_loops = 0 }
adversary = [
    { role = "relay", behaviour = "false_notice", count = 2, from_s = 80 },
    { role = "relay", behaviour = "late_forward", count = 1, from_s = 100, share = 0.2 },
    { role = "relay", behaviour = "withhold", count = 2, from_s = 120 },
    { role = "relay", behaviour = "drop_no_ack", count = 2, from_s = 160 },
]
"#,
    );
    let relays = simulation.cast().plan.nodes_of(Role::Relay).step_by(2);
    let relays = Vec::from_iter(relays.map(|node| Node::from(simulation.node(node))));
    let (mut pongs, rough) = (0, relays.clone());
    simulation.watch(move |passing| match bulk::decode(passing.bytes) {
        _ if !rough.contains(&passing.from) && !rough.contains(&passing.to) => Fate::Pass,
        Ok(Message::Pong(_)) if roughs.contains(&Rough::LatePongs) => {
            pongs += 1;
            if pongs % 23 == 0 { Fate::Delay(MS(300)) } else { Fate::Pass }
        }
        Ok(Message::Ping(_))
            if roughs.contains(&Rough::Bursts)
                && passing.at.as_secs() > 80
                && passing.at.as_millis() % 4000 < 1333 =>
        {
            Fate::Delay(MS(190))
        }
        _ => Fate::Pass,
    });
    simulation.settle_within(Duration::from_secs(160));
    for second in 1..280 {
        simulation.run_to(Duration::from_secs(second));
        for (index, relay) in (0..).zip(&relays) {
            if roughs.contains(&Rough::Waits) {
                simulation.world.hinder(*relay, MS(250));
            }
            if roughs.contains(&Rough::Stutters) && (second + index) % 8 == 0 {
                simulation.world.pause(*relay, MS(150));
            }
        }
    }
    let report = simulation.finish();
    report.assert_passed();
    assert!(report.sanctions.rested.len() >= 3, "{:#?}", report.sanctions.rested);
}

#[test]
fn a_relay_that_often_waits_for_a_core_answers_for_no_obstructor() {
    only_cheats_and_their_neighbours_rest(&[Rough::Waits]);
}

#[test]
fn nor_does_one_that_often_stops_for_a_moment() {
    only_cheats_and_their_neighbours_rest(&[Rough::Stutters]);
}

#[test]
fn nor_does_one_whose_pongs_are_sometimes_late() {
    only_cheats_and_their_neighbours_rest(&[Rough::LatePongs]);
}

#[test]
fn nor_does_one_whose_line_has_a_burst_in_every_round() {
    only_cheats_and_their_neighbours_rest(&[Rough::Bursts]);
}

#[test]
fn nor_does_one_that_meets_all_of_those() {
    use Rough::*;
    only_cheats_and_their_neighbours_rest(&[Waits, Stutters, LatePongs, Bursts]);
}
