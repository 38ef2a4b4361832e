//! Every seat's disk is put back to before the relays' newest directory.

use lanternwire_directory::Archive;
use lanternwire_machine::Duration;
use lanternwire_protocol::Epoch;
use lanternwire_sim::Simulation;
use lanternwire_trial::Role;
use lanternwire_world::{Fate, Via};

/// The first authority's status some epochs afterwards, and the epoch that the seats had lost.
fn restored(has_copies: bool, know_relays: bool) -> (serde_json::Value, u64) {
    let mut simulation = Simulation::of(
        "name = 'restored'\nseed = 1\nduration_s = 60\ntraffic = { phones = 4, rate = 1 }\n\
         network = { relays = 5, authorities = 4, newsrooms = 1, round_ms = 300, epoch_rounds = 15 }",
    );
    let is_seat = |role| matches!(role, Role::Authority | Role::Witness);
    let seats = simulation.cast().plan.nodes().filter(|node| is_seat(node.role));
    let seats: Vec<_> = seats.map(|node| simulation.node(node)).collect();
    let relays = simulation.cast().plan.nodes().filter(|node| node.role == Role::Relay);
    let relays = Vec::from_iter(relays.map(|node| simulation.node(node).0));
    for relay in relays.iter().copied().filter(|_| !has_copies) {
        simulation.world.disk(relay).set_full_for("record");
    }
    simulation.run_to(Duration::from_secs(6));
    let copies: Vec<_> = seats.iter().map(|node| simulation.world.disk(*node).clone()).collect();
    simulation.run_to(Duration::from_secs(16));
    let (world, first) = (&mut simulation.world, seats[0]);
    let lost = world.status(first)["epoch"].as_u64().unwrap();
    let last = Archive::load(world.disk(first), Epoch(lost)).unwrap().unwrap();
    seats.iter().for_each(|node| world.crash(*node));
    for (node, copy) in seats.iter().zip(copies) {
        *world.disk(*node) = if know_relays { copy } else { Default::default() };
        world.start(*node).unwrap();
    }
    // They would admit no relay that joined after their backup.
    world.watch(move |one| match one.via == Via::Link && relays.contains(&one.from) {
        true if !know_relays => Fate::Lose,
        _ => Fate::Pass,
    });
    world.run_for(Duration::from_secs(30));
    let again = Archive::load(world.disk(first), Epoch(lost)).unwrap();
    assert!(again.is_none_or(|one| one.directory() == last.directory()), "two documents");
    (world.status(first), lost)
}

#[test]
fn seats_that_are_behind_relays_without_copies_find_that_out_and_say_so() {
    assert_eq!(restored(false, true).0["state"], "fetching documents that its disk has lost");
}

#[test]
fn seats_that_are_put_back_to_before_any_cascade_learn_of_the_later_directory_in_public() {
    let (status, _) = restored(true, false);
    assert_eq!(status["epoch"], 0);
    assert_eq!(status["state"], "fetching documents that its disk has lost");
}

#[test]
fn seats_that_are_behind_the_relays_go_on() {
    let (status, lost) = restored(true, true);
    assert!(status["epoch"].as_u64().unwrap() > lost + 3, "no document follows");
}
