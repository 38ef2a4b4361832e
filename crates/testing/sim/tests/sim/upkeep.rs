//! What it costs to keep every server's directories and keys current.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use lanternwire_machine::Duration;
use lanternwire_protocol::codec;
use lanternwire_protocol::wire::Message;
use lanternwire_sim::Simulation;
use lanternwire_trial::Role;
use lanternwire_world::{Fate, Node, Via};

const ROUND: Duration = Duration::from_secs(4);

/// Runs a network with few phones. Its second draw is in round 20 or so, and its keys change in round 30.
fn network(relays: u32, seats: u32, newsrooms: u32) -> Simulation {
    Simulation::of(&format!(
        r#"name = "upkeep"
        seed = 1
        duration_s = 400
        delay_ms = [20, 60]
        network = {{ relays = {relays}, authorities = {seats}, newsrooms = {newsrooms}, round_ms = 4000, epoch_rounds = 18 }}
        params = {{ witness_loops = 0, relay_loops = 0, key_rounds = 30, lanes = 3, slot_rounds = 1 }}
        traffic = {{ phones = 4, rate = 1, tip_share = 0.0, reply_share = 0.0, tip_bytes = [100, 100] }}"#
    ))
}

fn nodes(simulation: &Simulation, role: Role, count: u32) -> Vec<Node> {
    (0..count).map(|at| simulation.node(role.node(at)).into()).collect()
}

#[derive(Default)]
struct Counts {
    /// By sender and receiver.
    bytes: BTreeMap<(Node, Node), usize>,
    /// When each server was first sent a directory, whole or as a delta.
    reached: BTreeMap<Node, Duration>,
}

impl Counts {
    /// Counts these messages from now on.
    fn of(simulation: &mut Simulation, is_counted: fn(&Message) -> bool) -> Rc<RefCell<Self>> {
        let counts = Rc::<RefCell<Self>>::default();
        let own = counts.clone();
        simulation.watch(move |passing| {
            let message = codec::decode(passing.bytes).ok();
            if let Some(message) = message.filter(|it| passing.via == Via::Link && is_counted(it)) {
                let mut own = own.borrow_mut();
                *own.bytes.entry((passing.from, passing.to)).or_default() += passing.bytes.len();
                if let Message::Directory(_) | Message::Delta(..) = message {
                    own.reached.entry(passing.to).or_insert(passing.at);
                }
            }
            Fate::Pass
        });
        counts
    }

    fn sum(&self, is_its: impl Fn(Node, Node) -> bool) -> usize {
        self.bytes.iter().filter(|((from, to), _)| is_its(*from, *to)).map(|(_, len)| len).sum()
    }
}

/// The most that a witness sends for a draw, and the time from the first relay's being sent it to the last's.
fn a_draw(relays: u32, seats: u32, newsrooms: u32) -> (usize, Duration) {
    let mut simulation = network(relays, seats, newsrooms);
    simulation.run_to(6 * ROUND);
    let counts = Counts::of(&mut simulation, |message| {
        use Message::*;
        matches!(
            message,
            Directory(_) | WantDirectory(_) | Delta(..) | WantDelta(..) | HasDirectory(..)
        )
    });
    simulation.run_to(18 * ROUND);
    let (all, counts) = (nodes(&simulation, Role::Relay, relays), counts.take());
    assert!(all.iter().all(|relay| simulation.world.status(*relay)["newest_epoch"] == 2));
    let witnesses = nodes(&simulation, Role::Witness, seats);
    let most = witnesses.iter().map(|one| counts.sum(|from, _| from == *one)).max().unwrap();
    let each = counts.sum(|from, _| all.contains(&from)) / all.len();
    let times = || all.iter().map(|relay| counts.reached[relay]);
    let spread = times().max().unwrap() - times().min().unwrap();
    println!("{relays} relays: a witness sends {most} bytes, and a relay {each}, in {spread:?}");
    (most, spread)
}

/// The bytes about keys that a replica, and a relay, sends and gets for one change of them.
fn a_change_of_keys(newsrooms: u32) -> [usize; 2] {
    let mut simulation = network(10, 4, newsrooms);
    simulation.run_to(20 * ROUND);
    let counts = Counts::of(&mut simulation, |message| {
        use Message::*;
        matches!(message, Keys(_) | WantKeys(_) | KeysBesides(..))
    });
    simulation.run_to(50 * ROUND);
    let each = [(Role::Mailbox, 3 * newsrooms), (Role::Relay, 10)].map(|(role, count)| {
        let own = nodes(&simulation, role, count);
        counts.borrow().sum(|from, to| own.contains(&from) || own.contains(&to)) / own.len()
    });
    println!("{newsrooms} newsrooms: a replica and a relay each pass {each:?} bytes");
    each
}

#[test]
fn a_draw_that_is_too_long_to_send_to_all_reaches_them_from_their_neighbours() {
    let (most, spread) = a_draw(400, 1, 1);
    assert!(most < 5 << 19 && spread < ROUND / 2, "{most} bytes, in {spread:?}");
}

#[test]
fn a_change_of_keys_costs_a_replica_the_same_however_many_newsrooms_there_are() {
    let ([few, _], [many, relay]) = (a_change_of_keys(1), a_change_of_keys(8));
    assert!(0 < few && many < 2 * few && relay < 8000, "{few}, {many} and {relay} bytes");
}

#[test]
#[ignore = "a measurement"]
fn directories_at_full_size() {
    [300, 1000].into_iter().for_each(|relays| _ = a_draw(relays, 9, 40));
}

#[test]
#[ignore = "a measurement"]
fn keys_at_full_size() {
    [40, 150].into_iter().for_each(|newsrooms| _ = a_change_of_keys(newsrooms));
}
