//! Every seat's disk is put back to before the relays' newest directory.

use lanternwire_directory::Archive;
use lanternwire_machine::{Disk, Input, Machine, Origin, RequestId};
use lanternwire_protocol::wire::{Message, Request, Response};
use lanternwire_protocol::{Change, Epoch, codec};
use lanternwire_sim::Simulation;
use lanternwire_trial::Role;
use lanternwire_world::{Fate, Node, Via, World};

const FETCHING: &str = "fetching documents that its disk has lost";

#[derive(Default)]
struct Restore {
    /// Four, unless this says otherwise.
    seats: Option<usize>,
    /// Whether the relays keep the documents.
    has_copies: bool,
    /// The backup is from before any other server joined, so the seats admit none.
    is_early: bool,
    /// A change is handed in as they start, which is enough to end an epoch without cascades.
    has_change: bool,
    /// So many of the ten relays are put back too, take no later directory, and so go on offering
    /// themselves for a lost epoch, as hostile ones might.
    stale_relays: usize,
    /// For so many rounds, nothing comes from the servers that were not put back.
    unheard_rounds: u64,
    /// A round after the start, the witnesses stand still for so many.
    paused_rounds: u64,
}

impl Restore {
    /// The first authority's status some epochs afterwards, and the epoch that the seats had lost.
    fn run(self) -> (serde_json::Value, u64) {
        let count = self.seats.unwrap_or(4);
        let mut simulation = Simulation::of(&format!(
            "name = 'restored'\nseed = 1\nduration_s = 800\ntraffic = {{ phones = 4, rate = 0.1 }}\n\
             network = {{ relays = 10, authorities = {count}, newsrooms = 1, round_ms = 4000, epoch_rounds = 15 }}",
        ));
        let nodes = |role| -> Vec<Node> {
            simulation.cast().plan.nodes_of(role).map(|node| simulation.node(node).0).collect()
        };
        let (witness, relays) = (simulation.node(Role::Witness.node(0)), nodes(Role::Relay));
        let seats = [nodes(Role::Authority), nodes(Role::Witness)].concat();
        let put_back = [&seats, &relays[..self.stale_relays]].concat();
        let params = simulation.cast().plan.params;
        let change =
            Change::Seat(simulation.cast().petition(Role::Authority.node(count as u32 - 1)));
        for relay in relays.into_iter().filter(|_| !self.has_copies) {
            simulation.world.disk(relay).set_full_for("record");
        }
        simulation.run_to(params.rounds(20));
        let copies = Vec::from_iter(put_back.iter().map(|one| simulation.world.disk(*one).clone()));
        simulation.run_to(params.rounds(53));
        let (world, first) = (&mut simulation.world, seats[0]);
        let lost = world.status(first)["epoch"].as_u64().unwrap();
        let mut archive = world.disk(first).clone();

        put_back.iter().for_each(|node| world.crash(*node));
        for (node, copy) in put_back.iter().zip(copies) {
            *world.disk(*node) = if self.is_early { Default::default() } else { copy };
            world.start(*node).unwrap();
        }
        let (stale, witnesses) = (put_back[seats.len()..].to_vec(), seats[count..].to_vec());
        let heard = world.elapsed() + params.rounds(self.unheard_rounds);
        world.watch(move |one| match one.via {
            _ if one.at < heard && !put_back.contains(&one.from) => Fate::Lose,
            _ if stale.contains(&one.to) && has_directory(one.bytes) => Fate::Lose,
            Via::Link if self.is_early && !seats.contains(&one.from) => Fate::Lose,
            _ => Fate::Pass,
        });
        if self.has_change {
            let bytes = codec::encode(&Request::Change(Box::new(change)));
            let (request, origin) = (RequestId(u64::MAX), Origin(u64::MAX));
            let input = Input::Request { request, origin, crowded: false, scarce: false, bytes };
            world.with(witness, |witness, io| witness.handle(input, io));
        }
        if self.paused_rounds > 0 {
            world.run_for(params.round());
            witnesses.iter().for_each(|one| world.pause(*one, params.rounds(self.paused_rounds)));
        }
        world.run_for(params.rounds(if self.has_copies { 100 } else { 30 }));
        for epoch in (1..=lost).map(Epoch) {
            let before = Archive::load(&mut archive, epoch).unwrap().unwrap();
            let again = Archive::load(world.disk(first), epoch).unwrap();
            assert!(again.is_none_or(|one| one.directory() == before.directory()), "two documents");
        }
        (world.status(first), lost)
    }
}

fn has_directory(bytes: &[u8]) -> bool {
    matches!(codec::decode(bytes), Ok(Message::Directory(_) | Message::Delta(..)))
        || matches!(codec::decode(bytes), Ok(Response::Directory(_)))
}

#[test]
fn seats_that_are_behind_relays_without_copies_find_that_out_and_say_so() {
    assert_eq!(Restore::default().run().0["state"], FETCHING);
}

#[test]
fn seats_that_are_put_back_to_before_any_cascade_learn_of_the_later_directory_in_public() {
    let (status, _) = Restore { has_copies: true, is_early: true, ..Restore::default() }.run();
    assert_eq!((&status["epoch"], &status["state"]), (&0.into(), &FETCHING.into()));
}

#[test]
fn a_change_that_is_handed_in_at_once_does_not_make_seats_that_are_put_back_agree_afresh() {
    let (status, _) = Restore { is_early: true, has_change: true, ..Restore::default() }.run();
    assert_eq!((&status["pooled_items"], &status["state"]), (&1.into(), &FETCHING.into()));
}

#[test]
fn relays_that_are_put_back_too_do_not_make_the_seats_agree_afresh_while_one_knows_better() {
    for stale_relays in [5, 9] {
        assert_eq!(Restore { stale_relays, ..Restore::default() }.run().0["state"], FETCHING);
    }
}

#[test]
fn seats_listen_for_one_that_knows_better_however_many_relays_were_put_back() {
    for stale_relays in [6, 9, 10] {
        let restore = Restore { stale_relays, unheard_rounds: 6, ..Restore::default() };
        assert_eq!(restore.run().0["state"], FETCHING, "{stale_relays} relays");
    }
}

#[test]
fn seats_wait_for_most_of_their_relays_however_long_those_are_cut_off() {
    let restore = Restore { stale_relays: 5, unheard_rounds: 24, ..Restore::default() };
    assert_eq!(restore.run().0["state"], FETCHING);
}

#[test]
fn the_fewest_seats_listen_too() {
    for seats in [1, 2, 3].map(Some) {
        let restore = Restore { seats, stale_relays: 6, unheard_rounds: 6, ..Restore::default() };
        assert_eq!(restore.run().0["state"], FETCHING, "{seats:?} seats");
    }
}

#[test]
fn rounds_in_which_its_witness_stands_still_do_not_count_as_listening() {
    let restore =
        Restore { stale_relays: 5, unheard_rounds: 16, paused_rounds: 10, ..Restore::default() };
    assert_eq!(restore.run().0["state"], FETCHING);
}

#[test]
fn seats_that_are_behind_the_relays_go_on() {
    for stale_relays in [0, 5] {
        let (status, lost) = Restore { has_copies: true, stale_relays, ..Restore::default() }.run();
        assert!(status["epoch"].as_u64().unwrap() > lost + 3, "no document follows");
    }
}

/// By then it is older than any directory that the relay or a witness holds.
#[test]
fn a_relays_copy_that_has_rotted_is_fetched_again_unasked() {
    let mut simulation = Simulation::of(
        "name = 'rotted'\nseed = 1\nduration_s = 2000\ntraffic = { phones = 1, rate = 0.05 }\n\
         params = { relay_loops = 0, witness_loops = 1 }\n\
         network = { relays = 5, authorities = 4, newsrooms = 1, round_ms = 4000, epoch_rounds = 10 }",
    );
    let (params, relay) = (simulation.cast().plan.params, simulation.node(Role::Relay.node(0)));
    simulation.run_to(params.rounds(190));
    let disk = simulation.world.disk(relay);
    let name = disk.list().unwrap().into_iter().find(|one| one.starts_with("record-1-")).unwrap();
    let sound = disk.read(&name, 0, 100).unwrap();
    disk.write(&name, 20, b"rot").unwrap();
    let is_mended = |world: &mut World| world.disk(relay).read(&name, 0, 100).unwrap() == sound;
    assert!(simulation.world.run_until(params.rounds(2000), is_mended));
}
