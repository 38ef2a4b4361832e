//! A seat has one voice, however many keys it goes through and however often it starts.

use lanternwire_protocol::Epoch;
use lanternwire_sim::Simulation;
use lanternwire_trial::Role;

/// Each cheat's expulsion brings a repair, which is a chance to change a key.
#[test]
fn two_seats_that_change_their_keys_at_every_chance_suspend_nobody() {
    let mut simulation = Simulation::of(
        r#"
name = "rotation"
seed = 1
duration_s = 24
network = { relays = 24, authorities = 9, newsrooms = 1, round_ms = 300, epoch_rounds = 90 }
traffic = { phones = 24, rate = 40, tip_share = 0.2, reply_share = 0.3, tip_bytes = [30, 200] }
params = { relay_loops = 1, witness_loops = 1 }
adversary = [
  { role = "authority", behaviour = "rotate_keys", count = 2, from_s = 0 },
  { role = "relay", behaviour = "ack_then_drop", count = 1, from_s = 1 },
  { role = "relay", behaviour = "ack_then_drop", count = 1, from_s = 7 },
  { role = "relay", behaviour = "ack_then_drop", count = 1, from_s = 13 },
  { role = "relay", behaviour = "ack_then_drop", count = 1, from_s = 18 },
]
"#,
    );
    let report = simulation.finish();
    assert!(report.passed(), "{:#?}", report.broken);
    assert!(report.sanctions.suspended.is_empty(), "{:#?}", report.sanctions.suspended);
    let changes = simulation.stage.recorder.with(|record| {
        let directories = record.documents.values().map(|one| &one.certified.directory);
        let first_term = directories.filter(|one| one.epoch.0 <= 5);
        first_term.map(|one| one.seats.iter().map(|seat| seat.body.serial).sum::<u32>()).max()
    });
    assert_eq!(changes, Some(4), "a key changes with every document");
}

/// Two seats of four start together when a draw is overdue. Three of the five placed relays stop for
/// good so many rounds later. Gives the first of those seats' status well after it has listened.
fn after_most_placed_relays_stop(rounds: u64) -> serde_json::Value {
    let mut simulation = Simulation::of(
        "name = 'listening'
        seed = 1
        duration_s = 100
        network = { relays = 9, authorities = 4, newsrooms = 1, round_ms = 1000, epoch_rounds = 20 }
        traffic = { phones = 2, rate = 0.2 }",
    );
    let params = simulation.cast().plan.params;
    simulation.run_to(params.rounds(2));
    let first = simulation.read(|run| run.record.epochs()[&Epoch(1)].certified.clone());
    let seats = [Role::Authority, Role::Witness].map(|role| [0, 1].map(|at| role.node(at)));
    let seats = Vec::from_iter(seats.as_flattened().iter().map(|one| simulation.node(*one)));
    let world = &mut simulation.world;
    seats.iter().for_each(|server| world.kill(*server));
    world.run_for(params.rounds(24));
    seats.iter().for_each(|server| world.start(*server).unwrap());
    world.run_for(params.rounds(rounds));
    for relay in &first.directory.cascades[0][..3] {
        world.kill(world.node_of(relay.id).unwrap());
    }
    world.run_for(params.rounds(16 - rounds));
    world.status(seats[0])
}

#[test]
fn relays_that_stop_while_restarted_seats_listen_have_borne_them_out() {
    let status = after_most_placed_relays_stop(4);
    assert!(status["epoch"].as_u64().unwrap() > 1, "{status}");
}

#[test]
fn but_not_those_that_have_said_nothing_since_the_seats_started() {
    let status = after_most_placed_relays_stop(0);
    assert!(status["state"].as_str().unwrap().contains("most of the placed relays"), "{status}");
}
