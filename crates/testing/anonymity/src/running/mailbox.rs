//! Tells a slice with a tip from one without, by what its newsroom's three replicas and desk do.
//!
//! Only windows in which the one chosen phone's packet went to the newsroom count, so the slice's
//! own size says nothing.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use lanternwire_machine::Duration;
use lanternwire_world::Node;
use rand::Rng as _;

use super::broken::{Meter, Server, Shortcut};
use super::net::{Net, Setup};
use crate::game::{Trial, play, trials_for};
use crate::report::Score;
use crate::{Bound, Effort, Job, Kind, Row, job};

const QUESTION: &str = "Did this slice hold a tip?";

/// Time for the slice, the replicas' catch-up and the desk's fetch.
const WINDOW_ROUNDS: u64 = 4;

pub fn jobs(effort: Effort) -> Vec<Job> {
    let few = move |packets, shortcut| sample(effort.seed, effort.share(100), packets, shortcut);
    let control = move |shortcut, seen: fn(&Sample) -> Vec<f64>, case| {
        guess(&few(1, Some(shortcut)), seen).control(QUESTION, case)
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
    let samples = sample(effort.seed, effort.share(2000), 1, None);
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
    let mut setup = Setup { newsrooms: 1, replicas: 3, ..Setup::default() };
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
        // Half of the cover goes to the newsroom, so this makes the two kinds equally common.
        if net.world.rng().random_ratio(1, 3) {
            net.write(phone, packets);
        }
        net.run(WINDOW_ROUNDS + 3 * (packets as u64 - 1));
        let sent = net.with(phone, |phone, _| {
            phone.forget();
            std::mem::take(&mut phone.sent)
        });
        let meter =
            |one: &_| net.with(*one, |server: &mut Server, _| std::mem::take(&mut server.meter));
        let (meters, links) = (replicas.iter().map(meter).collect(), links.take());
        if let Some(truth) =
            sent.iter().find(|one| (one.round, one.mailbox) == (first, net.newsroom()))
        {
            let each = ends.iter().flat_map(|from| ends.iter().map(move |to| (*from, *to)));
            let links =
                each.flat_map(|link| measures(links.get(&link).map_or(&[], |all| all), began));
            let jitter = net.world.rng().random_range(Duration::ZERO..Duration::from_millis(1));
            samples.push(Sample { has_tip: truth.is_tip, links: links.collect(), meters, jitter });
        }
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
