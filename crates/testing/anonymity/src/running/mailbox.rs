//! Tells a slice with a tip from one without, by what its newsroom's three replicas and desk do.
//!
//! The one phone knows no other mailbox, so every round brings one slice of one packet, and only what
//! the packets hold differs between windows. How a tip tilts the counts is measured in `scale::slices`.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use lanternwire_machine::Duration;
use lanternwire_world::Node;
use rand::Rng as _;

use super::broken::{Meter, Server, Shortcut};
use super::net::{Net, Setup};
use super::phone::{Flaw, ME};
use crate::game::{Trial, play, trials_for};
use crate::report::Score;
use crate::{Bound, Effort, Job, Kind, Row, job};

const QUESTION: &str = "Did this slice hold a tip?";

/// Sealing alone takes more than a packet.
const SHORTEST_TIP: usize = 2;

/// With fewer, the bound would let through an enemy who is right 55% of the time.
const TRIALS: usize = 2000;
/// They are shared among this many networks, which run side by side.
const NETWORKS: u64 = 4;

/// Time for the shortest tip's slices, the replicas' catch-up and the desk's fetch.
const WINDOW_ROUNDS: u64 = 4;

pub fn jobs(effort: Effort) -> Vec<Job> {
    let few = move |packets, shortcut| sample(effort.seed, effort.share(100), packets, shortcut);
    let control = move |shortcut, seen: fn(&Sample) -> Vec<f64>, case| {
        guess(&few(SHORTEST_TIP, Some(shortcut)), seen).control(QUESTION, case)
    };
    let long = move || {
        let case = "the links, when the desk fetches a tip of ten packets";
        guess(&few(10, None), links).row(Kind::Limit, Bound::AtMost(1.0), QUESTION, case)
    };
    vec![
        job(move || watch(effort)),
        job(long),
        job(move || control(Shortcut::Unpadded, links, "the links, if replicas pad nothing")),
        job(move || control(Shortcut::Eager, delay, "the time, if only tips wait for a copy")),
    ]
}

fn watch(effort: Effort) -> Vec<Row> {
    let scored = effort.share(TRIALS).max(TRIALS).div_ceil(NETWORKS as usize);
    let part =
        |n| move || sample(effort.seed.wrapping_mul(NETWORKS) ^ n, scored, SHORTEST_TIP, None);
    let samples: Vec<_> = std::thread::scope(|scope| {
        let parts: Vec<_> = (0..NETWORKS).map(|n| scope.spawn(part(n))).collect();
        parts.into_iter().flat_map(|one| one.join().expect("the network ran")).collect()
    });
    let defence = |seen: fn(&Sample) -> Vec<f64>, case| {
        guess(&samples, seen).within(Kind::Defence, 0.5, QUESTION, case)
    };
    vec![
        defence(links, "the size and time of every message"),
        defence(writes, "the bytes written and synced for the slice"),
        defence(delay, "the time taken to answer, real work included"),
    ]
}

fn links(sample: &Sample) -> Vec<f64> {
    sample.links.clone()
}

fn writes(sample: &Sample) -> Vec<f64> {
    let each = sample.meters.iter().flat_map(|meter| [meter.ring_bytes, meter.syncs]);
    each.map(|count| count as f64).collect()
}

fn delay(sample: &Sample) -> Vec<f64> {
    vec![
        sample
            .meters
            .iter()
            .map(|meter| meter.delay)
            .fold(sample.jitter, Duration::saturating_add)
            .as_secs_f64(),
    ]
}

fn guess(samples: &[Sample], seen: impl Fn(&Sample) -> Vec<f64>) -> Score {
    let trial = |one: &Sample| Trial { seen: seen(one), truth: one.has_tip };
    play(&samples.iter().map(trial).collect::<Vec<_>>())
}

struct Sample {
    has_tip: bool,
    links: Vec<f64>,
    meters: Vec<Meter>,
    /// What the way to the exit adds to the replica's own time.
    jitter: Duration,
}

/// The time and size of each message, by its two ends. An end outside the newsroom is `None`.
type Links = BTreeMap<(Option<Node>, Option<Node>), Vec<(Duration, usize)>>;

fn sample(seed: u64, scored: usize, packets: usize, shortcut: Option<Shortcut>) -> Vec<Sample> {
    let mut setup =
        Setup { newsrooms: 1, replicas: 3, flaw: Some(Flaw::OneMailbox), ..Setup::default() };
    // With no other packets about, the tip has the least to hide behind.
    (setup.params.relay_loops, setup.params.witness_loops) = (0, 0);
    let mut net = Net::start(&setup, seed);
    let (replicas, phone) = (net.replicas.clone(), net.phones[0]);
    replicas.iter().for_each(|one| net.with(*one, |server, _| server.shortcut = shortcut));
    let inside: Vec<Node> = replicas.iter().map(|one| one.0).chain([net.desk]).collect();
    let ends: Vec<_> = inside.iter().copied().map(Some).chain([None]).collect();
    let links = Rc::new(RefCell::new(Links::new()));
    let seen = links.clone();
    net.watch(move |passing| {
        let end = |node| inside.contains(&node).then_some(node);
        let link = (end(passing.from), end(passing.to));
        if link != (None, None) {
            seen.borrow_mut().entry(link).or_default().push((passing.at, passing.bytes.len()));
        }
    });
    let mut samples = Vec::new();
    while samples.len() < trials_for(scored) {
        let (first, began) = (net.round(), net.world.elapsed());
        replicas.iter().for_each(|one| net.with(*one, |server, _| server.timed = Some(first)));
        let has_tip = net.world.rng().random();
        if has_tip {
            net.write(phone, packets);
            net.with(phone, |phone, _| phone.phones.hurry(ME));
        }
        let rounds = WINDOW_ROUNDS as usize + packets - SHORTEST_TIP;
        net.run(rounds as u64);
        let sent = net.with(phone, |phone, _| {
            phone.forget();
            std::mem::take(&mut phone.sent)
        });
        let meter =
            |one: &_| net.with(*one, |server: &mut Server, _| std::mem::take(&mut server.meter));
        let (meters, links) = (replicas.iter().map(meter).collect(), links.take());
        // The last round's packet is accepted only as the window ends.
        let carried = (first.0..).take(rounds - 1).map(|round| {
            let one = sent.iter().find(|one| (one.round.0, one.mailbox) == (round, net.newsroom()));
            one.map(|one| one.is_tip)
        });
        let meant = (0..rounds - 1).map(|slot| Some(has_tip && slot < packets));
        assert!(carried.eq(meant), "a tip fills its window's first slots: {sent:?}");
        let each = ends.iter().flat_map(|from| ends.iter().map(move |to| (*from, *to)));
        let links = each.flat_map(|link| measures(links.get(&link).map_or(&[], |all| all), began));
        let jitter = net.world.rng().random_range(Duration::ZERO..Duration::from_millis(1));
        samples.push(Sample { has_tip, links: links.collect(), meters, jitter });
    }
    samples
}

/// A link's messages, bytes, largest message, and mean and last times.
fn measures(messages: &[(Duration, usize)], began: Duration) -> [f64; 5] {
    let times = || messages.iter().map(|(at, _)| (*at - began).as_secs_f64());
    let sizes = || messages.iter().map(|(_, len)| *len as f64);
    let count = messages.len() as f64;
    let mean_time = times().sum::<f64>() / count.max(1.0);
    [count, sizes().sum(), sizes().fold(0.0, f64::max), mean_time, times().fold(0.0, f64::max)]
}
