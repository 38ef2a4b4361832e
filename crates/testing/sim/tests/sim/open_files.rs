//! Servers that run out of open files.

use lanternwire_machine::Duration;
use lanternwire_protocol::bulk;
use lanternwire_protocol::wire::Message;
use lanternwire_sim::Simulation;
use lanternwire_trial::{Report, Role};
use lanternwire_world::{Fate, Node};

/// A fortieth of `one-cascade.toml`, at gateways that hold a fortieth of so many calls. The thin lines
/// stand for the time that batches of the full size take.
fn confirmed_share(calls: usize) -> f64 {
    let mut simulation = Simulation::of(
        "name = 'few-files'
        seed = 21
        duration_s = 16
        network = { relays = 5, authorities = 4, newsrooms = 1, round_ms = 2000, epoch_rounds = 30 }
        limits = { relay_mbit_s = 50, rtt_ms = 40 }
        traffic = { phones = 10000, rate = 500, tip_share = 0.01 }
        params = { relay_loops = 1, witness_loops = 1 }",
    );
    // With so few, half are kept for links and files.
    simulation.world.set_descriptors(2 * calls / 40);
    let report = simulation.finish();
    assert_eq!((report.packets.named, report.packets.silent_losses), (0, 0));
    report.packets.confirmed_share
}

/// These are what 20,000 files leave room for, and a round has 40,000 slots among four gateways.
#[test]
fn gateways_take_every_phone_though_they_have_too_few_open_files() {
    let share = confirmed_share(17_000);
    assert!(share >= 0.999, "the gateways turned phones away: {share} were confirmed");
}

/// A fortieth of the gateways' load in `siege-world-fifth.toml`: each has 1,070 phones, and 267 slots a round.
fn besieged(connections: usize) -> Report {
    let mut simulation = Simulation::of(
        "name = 'few-connections'
        seed = 3
        duration_s = 48
        network = { relays = 10, authorities = 4, newsrooms = 1, round_ms = 4000, epoch_rounds = 50 }
        limits = { relay_mbit_s = 25, rtt_ms = 90 }
        traffic = { phones = 4280, rate = 267 }
        params = { relay_loops = 1, witness_loops = 1 }",
    );
    simulation.world.set_descriptors(2 * connections);
    let report = simulation.finish();
    println!("{:?} {:?}", report.packets, report.carriage);
    assert_eq!(report.broken, [""; 0]);
    report
}

#[test]
fn gateways_with_a_connection_for_one_phone_in_five_confirm_every_slot_and_cost_half_a_round() {
    let [ample, few] = [5000, 215].map(besieged);
    let [before, after] = [&ample, &few].map(|report| report.packets.wait_rounds);
    assert!(few.packets.confirmed_share >= 0.999);
    assert!(after.p50 <= before.p50 + 0.5 && after.p95 <= before.p95 + 0.5);
    assert!(few.carriage.calls_per_slot.mean <= ample.carriage.calls_per_slot.mean + 0.05);
}

#[test]
fn gateways_with_far_too_few_connections_go_on_confirming_and_phones_call_few_seats() {
    let report = besieged(40);
    assert!(report.packets.confirmed_share >= 0.5 && report.carriage.calls_per_slot.mean <= 3.0);
}

/// For twelve rounds from just after a draw, the witnesses' files can't all be opened, and the
/// newly placed exits get no connection for their slices.
fn after_witnesses_run_out(seed: u64) -> Report {
    let mut simulation = Simulation::of(&format!(
        "name = 'full-witnesses'
        seed = {seed}
        duration_s = 240
        network = {{ relays = 20, authorities = 9, newsrooms = 1, round_ms = 4000, epoch_rounds = 20 }}
        traffic = {{ phones = 96, rate = 6 }}
        params = {{ relay_loops = 8, witness_loops = 1 }}
        fault = [{{ at_s = 80, for_s = 48, kind = 'flaky_disk', role = 'authority', count = 9 }}]"
    ));
    simulation.run_to(Duration::from_secs(80));
    let witnesses = simulation.cast().plan.nodes_of(Role::Witness);
    let witnesses = Vec::from_iter(witnesses.map(|one| Node::from(simulation.node(one))));
    simulation.watch(move |passing| match bulk::decode(passing.bytes) {
        Ok(Message::Slice(_)) if witnesses.contains(&passing.to) => Fate::Lose,
        _ => Fate::Pass,
    });
    simulation.run_to(Duration::from_secs(128));
    simulation.watch(|_| Fate::Pass);
    simulation.finish()
}

#[test]
fn witnesses_that_run_out_are_named_for_their_own_slices_and_cost_no_relay_its_place() {
    for seed in 1..=3 {
        let report = after_witnesses_run_out(seed);
        report.assert_passed();
        assert!(report.packets.named > 0 && report.sanctions.cuts.is_empty());
        assert!(report.sanctions.rested.is_empty(), "{:?}", report.sanctions.rested);
    }
}
