//! What it costs to keep every server's directories and keys current.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use lanternwire_machine::Duration;
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{Epoch, codec};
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

/// Counts the bytes of these messages from now on, by sender and receiver.
fn count(
    simulation: &mut Simulation,
    is_counted: fn(&Message) -> bool,
) -> Rc<RefCell<BTreeMap<(Node, Node), usize>>> {
    let counts = Rc::<RefCell<BTreeMap<_, _>>>::default();
    let own = counts.clone();
    simulation.watch(move |passing| {
        if passing.via == Via::Link && codec::decode(passing.bytes).is_ok_and(|it| is_counted(&it))
        {
            *own.borrow_mut().entry((passing.from, passing.to)).or_default() += passing.bytes.len();
        }
        Fate::Pass
    });
    counts
}

fn sum(counts: &BTreeMap<(Node, Node), usize>, is_its: impl Fn(Node, Node) -> bool) -> usize {
    counts.iter().filter(|((from, to), _)| is_its(*from, *to)).map(|(_, bytes)| bytes).sum()
}

/// The most that a witness sends for a draw, and the time from the first message about it until every relay has it.
fn a_draw(relays: u32, seats: u32, newsrooms: u32) -> (usize, Duration) {
    let mut simulation = network(relays, seats, newsrooms);
    simulation.run_to(6 * ROUND);
    let counts = count(&mut simulation, |message| {
        use Message::*;
        matches!(
            message,
            Directory(_) | WantDirectory(_) | Delta(..) | WantDelta(..) | HasDirectory(..)
        )
    });
    let all = nodes(&simulation, Role::Relay, relays);
    let witnesses = nodes(&simulation, Role::Witness, seats);
    let (mut waiting, mut now, mut first) = (all.clone(), 6 * ROUND, None);
    while !waiting.is_empty() {
        now += ROUND / 200;
        assert!(now < 20 * ROUND, "{} relays lack it", waiting.len());
        simulation.run_to(now);
        let has_it = |node: &Node| simulation.world.status(*node)["newest_epoch"] == Epoch(2).0;
        first = first.or((!counts.borrow().is_empty()).then_some(now));
        waiting.retain(|relay| first.is_none() || !has_it(relay));
    }
    simulation.run_to(now + 2 * ROUND);
    let counts = counts.borrow();
    let most = witnesses.iter().map(|one| sum(&counts, |from, _| from == *one)).max().unwrap();
    let each = sum(&counts, |from, _| all.contains(&from)) / all.len();
    let spread = now - first.unwrap();
    println!("{relays} relays: a witness sends {most} bytes, and a relay {each}, in {spread:?}");
    (most, spread)
}

/// The bytes about keys that a replica, and a relay, sends and gets for one change of them.
fn a_change_of_keys(newsrooms: u32) -> [usize; 2] {
    let mut simulation = network(10, 4, newsrooms);
    simulation.run_to(20 * ROUND);
    let counts = count(&mut simulation, |message| {
        use Message::*;
        matches!(message, Keys(_) | WantKeys(_) | KeysBesides(..))
    });
    simulation.run_to(50 * ROUND);
    let each = [(Role::Mailbox, 3 * newsrooms), (Role::Relay, 10)].map(|(role, count)| {
        let own = nodes(&simulation, role, count);
        sum(&counts.borrow(), |from, to| own.contains(&from) || own.contains(&to)) / own.len()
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
