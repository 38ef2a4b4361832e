//! What a newsroom that stores nothing costs the exits.

use lanternwire_machine::Duration;
use lanternwire_protocol::bulk;
use lanternwire_protocol::wire::Message;
use lanternwire_sim::Simulation;
use lanternwire_trial::Role;
use lanternwire_world::{Fate, Node};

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
        traffic = { phones = 400, rate = 50 }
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
