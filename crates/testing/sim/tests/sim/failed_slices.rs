//! Slices that an exit gives up on, and those that it must not.

use std::collections::BTreeSet;

use lanternwire_machine::Duration;
use lanternwire_protocol::wire::{Message, Response};
use lanternwire_protocol::{Epoch, bulk, codec};
use lanternwire_sim::Simulation;
use lanternwire_trial::Role;
use lanternwire_world::{Fate, Node, Via};

/// Their share is a quarter, and each may be a slice ahead of it.
#[test]
fn witnesses_that_carry_failed_slices_leave_the_exit_most_of_its_line() {
    const SECONDS: u64 = 80;
    let mut simulation = Simulation::of(
        "name = 'deaf'
        seed = 1
        duration_s = 100
        part_packets = 50
        network = { relays = 5, authorities = 9, newsrooms = 1, round_ms = 4000, epoch_rounds = 60 }
        limits = { relay_mbit_s = 15, rtt_ms = 80 }
        traffic = { phones = 960, rate = 120 }
        params = { relay_loops = 1, witness_loops = 1, room_in = 4000 }",
    );
    simulation.run_to(Duration::from_secs(8));
    let cast = simulation.stage.cast.clone();
    let [witnesses, replicas] = [Role::Witness, Role::Mailbox].map(|role| {
        Vec::from_iter(cast.plan.nodes_of(role).map(|one| Node::from(simulation.node(one))))
    });
    let (newsroom, (fetched, sizes)) = (cast.mailbox(0), std::sync::mpsc::channel());
    simulation.watch(move |passing| match bulk::decode(passing.bytes) {
        Ok(Message::Slice(_)) if replicas.contains(&passing.to) => Fate::Lose,
        Ok(Message::Slice(one)) if one.mailbox == newsroom && witnesses.contains(&passing.to) => {
            fetched.send(passing.bytes.len() as u64).unwrap();
            Fate::Pass
        }
        _ => Fate::Pass,
    });
    simulation.run_to(Duration::from_secs(8 + SECONDS));
    let percent = 100 * sizes.try_iter().sum::<u64>() / (SECONDS * cast.plan.params.least_line);
    assert!((10..=30).contains(&percent), "they took {percent}% of it");
}

/// The exit stands still for two rounds, and then has all their batches at once.
#[test]
fn an_exit_sends_no_second_copy_of_a_slice_that_waits_behind_a_burst_of_others() {
    let mut simulation = Simulation::of(
        "name = 'burst'
        seed = 1
        duration_s = 8
        part_packets = 50
        network = { relays = 5, authorities = 4, newsrooms = 1, round_ms = 500, epoch_rounds = 60 }
        limits = { relay_mbit_s = 120, rtt_ms = 10 }
        traffic = { phones = 900, rate = 900 }
        params = { relay_loops = 1, witness_loops = 1, room_in = 4000 }",
    );
    simulation.run_to(Duration::from_secs(4));
    let first = simulation.read(|run| run.record.epochs()[&Epoch(1)].certified.clone());
    let exit = simulation.world.node_of(first.directory.cascades[0][4].id).unwrap();
    let (sent, slices) = std::sync::mpsc::channel();
    simulation.watch(move |passing| {
        if let Ok(Message::Slice(one)) = bulk::decode(passing.bytes) {
            sent.send((one.receipt.body.batch, one.mailbox)).unwrap();
        }
        Fate::Pass
    });
    simulation.world.pause(exit, Duration::from_secs(1));
    simulation.run_to(Duration::from_secs(8));
    let slices = Vec::from_iter(slices.try_iter());
    let copies = slices.len() - BTreeSet::from_iter(&slices).len();
    assert!(slices.len() > 100 && copies == 0, "{copies} of {} were copies", slices.len());
}

/// A network's first rounds, in which its one newsroom's slices are over a MiB long.
fn start_under_load(rate: u32, rtt_ms: u32) {
    let mut simulation = Simulation::of(&format!(
        "name = 'cold'
        seed = 1
        duration_s = 4
        network = {{ relays = 5, authorities = 4, newsrooms = 1, round_ms = 2000, epoch_rounds = 60 }}
        limits = {{ relay_mbit_s = 1000, rtt_ms = {rtt_ms} }}
        traffic = {{ phones = {}, rate = {rate}, tip_share = 0.1 }}",
        2 * rate
    ));
    simulation.finish().assert_passed();
}

#[test]
fn a_new_exit_gives_up_on_none_of_its_first_long_slices() {
    start_under_load(800, 100);
    start_under_load(600, 200);
}

/// The answers come back on a connection that nothing has readied. It takes over a tenth of a round.
#[test]
#[should_panic(expected = "the exit gave up on mailbox")]
fn nor_does_one_whose_mailbox_is_over_a_tenth_of_a_round_away() {
    [300, 400].into_iter().for_each(|rtt_ms| start_under_load(600, rtt_ms));
}

/// Every phone of a small batch checks the exit, and calls again each time that it is turned away.
/// Trails have an eighth of the entry's line, and may be a second ahead of that.
#[test]
fn phones_that_check_an_exit_take_no_more_of_a_thin_line_than_trails_may() {
    const SECONDS: u64 = 10;
    let mut simulation = Simulation::of(include_str!("busy-entry.toml"));
    simulation.run_to(Duration::from_secs(32));
    let first = simulation.read(|run| run.record.epochs()[&Epoch(1)].certified.clone());
    let entry = simulation.world.node_of(first.directory.cascades[0][0].id).unwrap();
    let (cast, (spent, costs)) = (simulation.stage.cast.clone(), std::sync::mpsc::channel());
    simulation.watch(move |passing| {
        let is_trail = |response: &[u8]| matches!(codec::decode(response), Ok(Response::Trail(_)));
        let cost = match codec::decode(passing.bytes) {
            Ok(Message::Forwarded(_, response))
                if passing.from == entry && passing.via == Via::Link =>
            {
                is_trail(&response).then_some(passing.bytes.len() as u64)
            }
            _ => None,
        };
        cost.into_iter().for_each(|cost| spent.send(cost).unwrap());
        Fate::Pass
    });
    simulation.run_to(Duration::from_secs(32 + SECONDS));
    let percent = 100 * costs.try_iter().sum::<u64>() / (SECONDS * cast.plan.params.least_line);
    assert!((1..=16).contains(&percent), "they took {percent}% of its line");
}
