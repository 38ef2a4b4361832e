//! Each kind of node loses power at every step of a round, in turn: between any two of its disk
//! changes and actions. A machine with fewer than 16 cores takes an even sample of the steps.

use lanternwire_protocol::Round;
use lanternwire_sim::{Simulation, run_seeds, threads};
use lanternwire_trial::{Node, Role};

const SCENARIO: &str = r#"
name = "crash-points"
seed = 1
duration_s = 5
network = { relays = 10, authorities = 4, newsrooms = 1, round_ms = 300, epoch_rounds = 15 }
traffic = { phones = 8, rate = 20, tip_share = 0.5, reply_share = 0.5, tip_bytes = [30, 200] }
params = { relay_loops = 1, witness_loops = 1 }
"#;

/// The network as a round of its first epoch begins.
fn at(round: u64) -> Simulation {
    let mut simulation = Simulation::of(SCENARIO);
    simulation.run_to(simulation.cast().plan.params.rounds(round));
    simulation
}

fn crash_at_every_step(node: Node, rounds: std::ops::Range<u64>) {
    let steps_by = |round| {
        let simulation = at(round);
        simulation.world.steps(simulation.node(node))
    };
    let steps = steps_by(rounds.end) - steps_by(rounds.start);
    assert!(steps >= 4, "{node} makes only {steps} steps");
    let stride = 16u64.div_ceil(threads() as u64);
    let failures = run_seeds(0..steps.div_ceil(stride), threads(), |step| {
        let mut simulation = at(rounds.start);
        simulation.crash_after(node, step * stride);
        simulation.finish().broken
    });
    println!("{node}: {steps} steps");
    assert!(failures.is_empty(), "{node}, at these multiples of {stride} steps: {failures:#?}");
}

#[test]
fn a_relay_may_lose_power_at_any_step_in_any_position() {
    let simulation = at(3);
    let (cast, now) = (simulation.cast(), simulation.now_ms());
    let round: Round = cast.round_at(now);
    let cascade = simulation.stage.recorder.with(|record| {
        let mut all = record.epochs().into_values().map(|one| &one.certified.directory);
        all.rfind(|directory| directory.starts <= round).unwrap().cascades[0].clone()
    });
    for relay in cascade {
        crash_at_every_step(cast.node(relay.id).unwrap(), 3..4);
    }
}

#[test]
fn a_mailbox_replica_may_lose_power_at_any_step() {
    (0..3).for_each(|replica| crash_at_every_step(Role::Mailbox.node(replica), 4..5));
}

#[test]
fn a_desk_may_lose_power_at_any_step() {
    crash_at_every_step(Role::Desk.node(0), 4..7);
}

#[test]
fn a_witness_may_lose_power_at_any_step() {
    crash_at_every_step(Role::Witness.node(0), 4..5);
}

/// The rounds in which the next epoch is reported, agreed and certified.
#[test]
fn an_authority_may_lose_power_at_any_step_of_agreement() {
    crash_at_every_step(Role::Authority.node(0), 10..12);
}
