//! One outage is charged once, to the relay that had it, and its cascade is repaired.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;

use lanternwire_machine::{Disk as _, Duration, Input, Machine as _};
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{Epoch, HOPS, NodeId, bulk};
use lanternwire_sim::Simulation;
use lanternwire_trial::{Document, Role};
use lanternwire_world::{Fate, Node, Passing};

pub const ROUND: Duration = Duration::from_secs(4);

/// An honest network, six and a half rounds into a term of an hour.
pub struct Network {
    pub simulation: Simulation,
    pub cascades: Vec<[Node; HOPS]>,
}

impl Network {
    pub fn new(relays: u32, more: &str) -> Self {
        Self::with_seats(4, relays, more)
    }

    fn with_seats(seats: u32, relays: u32, more: &str) -> Self {
        let mut simulation = Simulation::of(&format!(
            "name = 'outage'
            seed = 1
            duration_s = 200
            network = {{ relays = {relays}, authorities = {seats}, newsrooms = 1, round_ms = 4000, epoch_rounds = 900 }}
            traffic = {{ phones = 24, rate = 3 }}
            params = {{ relay_loops = 0, witness_loops = 1 }}
            {more}"
        ));
        simulation.settle_within(40 * ROUND);
        simulation.run_to(ROUND * 13 / 2);
        let first = simulation.read(|run| run.record.epochs()[&Epoch(1)].certified.clone());
        let node = |id| simulation.world.node_of(id).unwrap();
        let cascades =
            first.directory.cascades.iter().map(|five| five.each_ref().map(|one| node(one.id)));
        Self { cascades: cascades.collect(), simulation }
    }

    pub fn run(&mut self, rounds: u32) {
        self.simulation.run_to(self.simulation.time().unwrap() + ROUND * rounds);
    }

    /// Runs until just after such a message has been sent.
    pub fn run_until(&mut self, is_it: impl Fn(&Passing, Message) -> bool + 'static) {
        let has_passed = Rc::new(Cell::new(false));
        let seen = has_passed.clone();
        self.simulation.watch(move |passing| {
            seen.set(
                seen.get() || bulk::decode(passing.bytes).is_ok_and(|one| is_it(passing, one)),
            );
            Fate::Pass
        });
        assert!(self.simulation.world.run_until(3 * ROUND, |_| has_passed.get()));
    }

    pub fn all(&self, role: Role) -> Vec<Node> {
        let nodes = self.simulation.cast().plan.nodes_of(role);
        nodes.map(|one| self.simulation.node(one).into()).collect()
    }

    pub fn wipe(&mut self, relay: Node) {
        self.simulation.world.kill(relay);
        *self.simulation.world.disk(relay) = Default::default();
        self.simulation.world.start(relay).unwrap();
    }

    fn kill_for(&mut self, relay: Node, rounds: u32) {
        self.simulation.world.kill(relay);
        self.run(rounds);
        self.simulation.world.start(relay).unwrap();
    }

    fn listed(&self, list: impl Fn(&Document) -> Vec<NodeId>) -> Vec<Node> {
        let ids = self
            .simulation
            .read(|run| Vec::from_iter(run.record.documents.values().flat_map(&list)));
        ids.into_iter().filter_map(|id| self.simulation.world.node_of(id)).collect()
    }

    fn rested(&self) -> BTreeSet<Node> {
        let all = |one: &Document| {
            one.resting.iter().flatten().chain(&one.resting_alone).copied().collect()
        };
        self.listed(all).into_iter().collect()
    }

    fn lapses(&self) -> Vec<Node> {
        self.listed(|one| one.lapsed.iter().copied().collect())
    }

    /// How many cascades have returned a batch of the round before the last.
    fn carrying(&self) -> usize {
        let round = self.simulation.cast().round_at(self.simulation.now_ms()) - 2;
        self.simulation
            .read(|run| run.record.returned.iter().filter(|one| one.round == round).count())
    }

    #[track_caller]
    fn assert_one_lapse_was_all(&self, relay: Node) {
        let hop = self.cascades[0].iter().position(|one| *one == relay);
        assert_eq!(
            (self.lapses(), self.rested().len(), self.carrying()),
            (vec![relay], 0, 2),
            "{hop:?}"
        );
    }
}

/// What waited in a connection arrives together when its line is back, and is all read before a poll.
#[test]
fn relays_of_a_site_that_was_cut_off_own_to_it_though_their_pongs_come_in_a_burst() {
    let mut network = Network::new(10, "");
    let site = BTreeSet::from_iter(network.cascades.iter().flat_map(|five| five[2..].to_vec()));
    network.simulation.world.partition(site.clone());
    network.run(14);
    network.simulation.world.heal();
    let (held, pongs) = std::sync::mpsc::channel();
    let inside = site.clone();
    network.simulation.watch(move |passing| match bulk::decode(passing.bytes) {
        Ok(Message::Pong(_)) if inside.contains(&passing.to) => {
            held.send((passing.from, passing.to, passing.bytes.clone())).unwrap();
            Fate::Lose
        }
        _ => Fate::Pass,
    });
    network.simulation.world.run_for(ROUND * 3 / 4);
    network.simulation.watch(|_| Fate::Pass);
    let (pongs, simulation) = (Vec::from_iter(pongs.try_iter()), &mut network.simulation);
    let cast = simulation.stage.cast.clone();
    for relay in cast.plan.nodes_of(Role::Relay) {
        let mut burst = Vec::new();
        for witness in cast.plan.nodes_of(Role::Witness) {
            let link = [witness, relay].map(|one| Node::from(simulation.node(one)));
            let (from, own) =
                (cast.id(witness).unwrap(), pongs.iter().filter(|one| [one.0, one.1] == link));
            burst.extend(own.map(|(_, _, bytes)| Input::Peer { from, bytes: bytes.clone() }));
        }
        simulation.world.with(simulation.node(relay), |relay, io| {
            burst.into_iter().for_each(|pong| relay.handle(pong, io));
        });
    }
    network.run(12);
    let pleads = |relay: &&Node| !network.simulation.world.status(**relay)["setback"].is_null();
    assert_eq!(site.iter().filter(pleads).count(), site.len());
    assert!(network.rested().is_subset(&site), "{:?}", network.rested());
}

/// Most placed relays plead, so a repair spends their pleas and leaves the cascades as they were.
#[test]
fn an_outage_that_has_been_answered_for_brings_no_second_dispute() {
    for rounds in [10, 12, 14, 27] {
        let mut network = Network::new(10, "");
        let site = BTreeSet::from_iter(network.cascades.iter().flat_map(|five| five[2..].to_vec()));
        network.simulation.world.partition(site.clone());
        network.run(rounds);
        network.simulation.world.heal();
        network.run(14);
        assert!(network.rested().is_subset(&site), "{rounds}: {:?}", network.rested());
    }
}

/// The exit counts a missing round eight later, and by then a repair has kept the five together.
#[test]
fn an_outage_of_four_hops_rests_no_exit_that_disputes_it_in_the_next_epoch() {
    for rounds in [12, 15] {
        let mut network = Network::new(10, "");
        let site = [&network.cascades[0][..4], &network.cascades[1][3..]].concat();
        network.simulation.world.partition(site.clone());
        network.run(rounds);
        network.simulation.world.heal();
        network.run(24);
        assert!(network.rested().iter().all(|relay| site.contains(relay)), "{rounds}");
    }
}

/// The seats are away, so no repair takes the exit out, and hop 4's own setback keeps it from
/// disputing. The repair for another cascade then leaves them as neighbours.
#[test]
fn a_batch_that_was_lost_in_an_outage_shuts_no_epoch_that_begins_well_after_it() {
    let mut network = Network::new(11, "");
    let [.., fourth, exit] = network.cascades[0];
    network.simulation.world.pause(fourth, ROUND);
    network.run(6);
    for seat in network.all(Role::Authority) {
        network.simulation.world.pause(seat, ROUND * 11);
    }
    network.simulation.world.kill(network.cascades[1][2]);
    network.simulation.world.partition([exit]);
    network.run(10);
    network.simulation.world.heal();
    network.run(10);
    network.simulation.read(|run| {
        let starts = run.record.epochs()[&Epoch(2)].certified.directory.starts;
        assert_eq!(run.record.returned.iter().filter(|one| one.round == starts).count(), 2);
    });
}

/// A setback would answer for its own dispute, so it would sign none, and the hop before would dispute it.
#[test]
fn a_relay_that_has_just_paused_does_not_rest_for_a_neighbour_that_no_repair_takes_out() {
    let rests =
        rests_for_a_later_outage(|network, relay| network.simulation.world.pause(relay, ROUND));
    assert!(!rests, "the paused relay rests");
}

#[test]
fn nor_does_one_that_has_just_been_cut_off() {
    let rests = rests_for_a_later_outage(|network, relay| {
        network.simulation.world.partition([relay]);
        network.run(2);
        network.simulation.world.heal();
    });
    assert!(!rests, "the relay rests for its neighbour");
}

/// Whether hop 4 rests, if six rounds after its own mishap the exit is cut off while the seats are away.
fn rests_for_a_later_outage(mishap: fn(&mut Network, Node)) -> bool {
    let mut network = Network::new(11, "");
    let [.., fourth, exit] = network.cascades[0];
    mishap(&mut network, fourth);
    network.run(6);
    assert!(network.rested().is_empty());
    for seat in network.all(Role::Authority) {
        network.simulation.world.pause(seat, ROUND * 11);
    }
    network.simulation.world.partition([exit]);
    network.run(10);
    network.simulation.world.heal();
    network.run(20);
    network.rested().contains(&fourth)
}

#[test]
fn a_relay_that_dies_as_a_repair_is_agreed_is_left_out_of_the_next_within_six_rounds() {
    for halves in 2..6 {
        let mut network = Network::new(12, "");
        network.simulation.world.kill(network.cascades[0][2]);
        network.simulation.world.run_for(ROUND * halves / 2);
        network.simulation.world.kill(network.cascades[1][2]);
        network.run(6 + 2);
        assert_eq!((network.lapses().len(), network.rested().len(), network.carrying()), (2, 0, 2));
    }
}

#[test]
fn a_partition_that_leaves_neither_side_a_quorum_rests_nobody() {
    let mut network = Network::with_seats(9, 20, "");
    let seats = [Role::Authority, Role::Witness].map(|role| network.all(role)[..4].to_vec());
    let relays = Vec::from_iter(network.cascades.iter().map(|five| five[0]));
    network.simulation.world.partition(seats.concat().into_iter().chain(relays));
    network.run(15);
    network.simulation.world.heal();
    network.run(12);
    assert_eq!((network.rested().len(), network.carrying()), (0, 4));
}

#[test]
fn a_pause_in_which_the_clocks_stand_still_costs_nobody_a_lapse_or_a_rest() {
    for (at_s, for_s) in [(30, 5.2), (31, 6.4), (32, 7.2), (33, 7.6)] {
        let fault = format!(
            "fault = [{{ at_s = {at_s}, kind = 'freeze', role = 'relay', count = 1, for_s = {for_s} }}]"
        );
        let mut network = Network::new(10, &fault);
        network.run(8);
        assert_eq!(network.carrying(), 2, "{for_s} s");
        network.run(20);
        assert_eq!((network.lapses().len(), network.rested().len()), (0, 0), "{for_s} s");
    }
}

#[test]
fn a_first_crash_is_a_free_lapse_though_there_is_no_spare() {
    for (hop, rounds) in [(0, 1), (0, 12), (2, 12), (4, 12)] {
        let mut network = Network::new(10, "");
        let relay = network.cascades[0][hop];
        network.kill_for(relay, rounds);
        network.run(20);
        network.assert_one_lapse_was_all(relay);
    }
}

/// No repair can come so late, and a draw charges no absence.
#[test]
fn a_first_crash_is_a_free_lapse_though_it_comes_just_before_a_draw() {
    for kind in ["kill", "wipe_disk"] {
        let mut simulation = Simulation::of(&format!(
            "name = 'before a draw'
            seed = 1
            duration_s = 160
            network = {{ relays = 20, authorities = 4, newsrooms = 1, round_ms = 4000, epoch_rounds = 20 }}
            traffic = {{ phones = 24, rate = 3 }}
            params = {{ relay_loops = 0, witness_loops = 1 }}
            fault = [{{ at_s = 50, kind = '{kind}', role = 'relay', count = 8, for_s = 48 }}]"
        ));
        let rested = simulation.finish().sanctions.rested;
        assert!(rested.is_empty(), "{kind}: {rested:?}");
    }
}

#[test]
fn a_relay_that_has_just_paused_does_not_rest_for_its_neighbours_crash() {
    let mut network = Network::new(10, "");
    let [.., paused, exit] = network.cascades[0];
    network.simulation.world.pause(paused, ROUND);
    network.run(6);
    network.kill_for(exit, 20);
    network.run(12);
    network.assert_one_lapse_was_all(exit);
}

#[test]
fn a_cascade_is_repaired_though_the_relay_that_lost_its_key_had_a_batch_out() {
    for hop in 0..HOPS {
        let mut network = Network::new(13, "");
        let relay = network.cascades[0][hop];
        network.run_until(move |passing, message| {
            passing.from == relay && matches!(message, Message::Batch(_) | Message::Slice(_))
        });
        network.wipe(relay);
        network.run(10);
        network.assert_one_lapse_was_all(relay);
    }
}

/// A plea for the repair's place would hold back its disputes there, and answer for any against it.
#[test]
fn a_stop_that_a_repair_has_settled_is_not_pleaded_for_the_repairs_place() {
    for is_wiped in [false, true] {
        let mut network = Network::new(10, "");
        let relay = network.cascades[0][1];
        let (pleaded, epochs) = std::sync::mpsc::channel();
        network.simulation.watch(move |passing| {
            if let Ok(Message::Ping(ping)) = bulk::decode(passing.bytes)
                && let Some(setback) = ping.pleas.setback.filter(|_| passing.from == relay)
            {
                pleaded.send(setback.body.batch.epoch).unwrap();
            }
            Fate::Pass
        });
        match is_wiped {
            true => network.wipe(relay),
            false => network.kill_for(relay, 0),
        }
        network.run(12);
        network.assert_one_lapse_was_all(relay);
        assert_eq!(BTreeSet::from_iter(epochs.try_iter()), [Epoch(1)].into(), "{is_wiped}");
    }
}

/// It hears of that directory before it holds it, so for all it knows its own epoch is over.
#[test]
fn a_relay_that_loses_its_key_just_before_the_next_epoch_drains_in_any_position() {
    for hop in 0..HOPS {
        let mut network = Network::new(11, "");
        let relay = network.cascades[0][hop];
        let copy = network.simulation.world.disk(relay).clone();
        network.simulation.world.kill(network.cascades[1][2]);
        while network.lapses().is_empty() {
            network.simulation.step();
        }
        network.simulation.world.kill(relay);
        *network.simulation.world.disk(relay) = copy;
        network.simulation.world.disk(relay).remove("mix-keys").unwrap();
        network.simulation.world.start(relay).unwrap();
        network.run_until(move |passing, message| {
            passing.from == relay
                && matches!(message, Message::Drain(one) if one.body.batch.epoch == Epoch(1))
        });
    }
}

/// More pings have waited than a witness answers in a round.
#[test]
fn witnesses_that_wake_to_a_backlog_of_pings_tell_no_relay_that_it_was_cut_off() {
    let mut network = Network::new(10, "");
    for witness in network.all(Role::Witness) {
        network.simulation.world.pause(witness, ROUND * 12 + ROUND * 17 / 32);
    }
    network.run(18);
    for relay in network.all(Role::Relay) {
        assert_eq!(network.simulation.world.status(relay)["setback"], serde_json::Value::Null);
    }
}

#[test]
fn a_pause_of_under_three_rounds_costs_nothing_though_three_relays_share_it() {
    for quarters in 0..4 {
        let mut network = Network::new(18, "");
        network.simulation.world.run_for(ROUND * quarters / 4);
        for five in network.cascades.clone() {
            network.simulation.world.pause(five[2], ROUND * 27 / 10);
        }
        network.run(10);
        assert_eq!((network.lapses().len(), network.rested().len()), (0, 0), "{quarters}");
    }
}

/// The lapses that so many relays are charged for hosts that freeze together.
fn lapses_for_a_freeze(count: u32, for_s: f64) -> usize {
    let fault =
        format!("at_s = 30, kind = 'freeze', role = 'relay', count = {count}, for_s = {for_s}");
    let mut network = Network::new(18, &format!("fault = [{{ {fault} }}]"));
    network.run(10);
    network.lapses().len()
}

#[test]
fn hosts_that_freeze_together_for_under_a_round_and_a_half_lose_nothing() {
    assert_eq!([2.0, 5.9].map(|for_s| lapses_for_a_freeze(6, for_s)), [0; 2]);
}

/// They look just like hosts that are cut off, which a repair must leave out within four rounds.
#[test]
#[should_panic(expected = "the freeze cost 3 lapses")]
fn nor_do_hosts_that_freeze_together_for_under_three() {
    let lapses = lapses_for_a_freeze(3, 10.8);
    assert!(lapses == 0, "the freeze cost {lapses} lapses");
}

#[test]
fn an_entry_that_is_wiped_as_its_second_hop_restarts_rests_nobody() {
    let mut network = Network::new(10, "");
    let [entry, second, ..] = network.cascades[0];
    network.wipe(entry);
    network.kill_for(second, 0);
    network.run(24);
    assert_eq!((network.rested().len(), network.carrying()), (0, 2));
}

/// Its mates have its receipt or its return, and the neighbour that was to get the cargo doesn't.
#[test]
fn a_relay_that_loses_its_disk_with_cargo_unsent_shuts_no_link_in_the_next_epoch() {
    for (hop, is_back) in [(0, false), (2, false), (2, true)] {
        let mut network = Network::new(10, "");
        let (relay, (lost, losses)) = (network.cascades[0][hop], std::sync::mpsc::channel());
        network.simulation.watch(move |passing| match bulk::decode(passing.bytes) {
            Ok(cargo @ (Message::Batch(_) | Message::Answers(_)))
                if passing.from == relay && matches!(cargo, Message::Answers(_)) == is_back =>
            {
                lost.send(()).unwrap();
                Fate::Lose
            }
            _ => Fate::Pass,
        });
        assert!(network.simulation.world.run_until(ROUND, |_| losses.try_recv().is_ok()));
        network.simulation.watch(|_| Fate::Pass);
        network.wipe(relay);
        for rounds in [8, 20] {
            network.run(rounds);
            network.assert_one_lapse_was_all(relay);
        }
    }
}

/// The second hop disputes the entry for a lost batch. It and the third then count the same bad rounds.
#[test]
fn two_sound_hops_do_not_dispute_each_other_when_the_rest_of_their_cascade_pauses() {
    for rounds in 13..17 {
        let mut network = Network::new(10, "");
        let [entry, second, third, fourth, exit] = network.cascades[0];
        // Too few are left for a repair.
        for relay in [[entry, fourth, exit].as_slice(), &network.cascades[1][2..]].concat() {
            network.simulation.world.pause(relay, rounds * ROUND);
        }
        network.run(rounds + 14);
        let rested = network.rested();
        assert!(!rested.contains(&second) && !rested.contains(&third), "{rounds} rounds");
    }
}
