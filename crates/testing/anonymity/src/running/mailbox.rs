//! Tells two periods with a tip from two without, by all that its newsroom's replicas and desk do,
//! and by the payloads that the replicas open.
//!
//! The one phone knows no other mailbox, so every round brings one slice of one packet, and only what
//! the packets hold differs between windows. How a tip tilts the counts is measured in `scale::counts`.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use lanternwire_machine::Duration;
use lanternwire_message::Payload;
use lanternwire_protocol::Share;
use lanternwire_world::Node;
use rand::Rng as _;

use super::broken::{Meter, Server, Shortcut};
use super::net::{Net, Setup};
use super::phone::{Flaw, ME};
use crate::game::{Trial, play, side_by_side, trials_for};
use crate::report::Score;
use crate::{Effort, Figure, Job, Kind, Report, job};

const QUESTION: &str = "Did these slices hold a tip?";

/// An opener and one more.
const SHORTEST_TIP: usize = 2;

/// With fewer, the bound would let through an enemy who is right 55% of the time.
const TRIALS: usize = 2000;
/// With these it is 51.5%.
pub const FULL_TRIALS: usize = 18_000;

/// With fewer, the enemy has too few windows to learn which of its many measures counts.
const CONTROL_TRIALS: usize = 100;

/// Two periods: time for the shortest tip's slices, its pool and the desk's note.
const WINDOW_ROUNDS: u64 = 8;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Case {
    Shipped,
    /// Blanks are all but never stored, and a source takes every slot.
    NoBlanks(Option<Shortcut>),
}

type View = fn(&Sample) -> Vec<f64>;

pub fn jobs(effort: Effort) -> Vec<Job> {
    let few =
        move |case| sample(effort.seed, effort.share(CONTROL_TRIALS).max(CONTROL_TRIALS), case);
    let controls = move || {
        let samples = few(Case::NoBlanks(None));
        let control = |(seen, case): (View, _)| guess(&samples, seen).control(QUESTION, case);
        let cases: [(View, _); 3] = [
            (payloads, "the payloads, if no blank is stored"),
            (links, "the links, if no blank is stored"),
            (writes, "the writes, if no blank is stored"),
        ];
        Vec::from(cases.map(control))
    };
    let eager = move || {
        let case = "the time, if no blank is stored and only cells wait for a copy";
        guess(&few(Case::NoBlanks(Some(Shortcut::Eager))), delay).control(QUESTION, case)
    };
    vec![job(move || watch(effort)), job(controls), job(eager)]
}

fn watch(effort: Effort) -> Report {
    let scored = effort.share(FULL_TRIALS).max(TRIALS);
    let samples =
        side_by_side(effort.seed, scored, |seed, scored| sample(seed, scored, Case::Shipped));
    let defence =
        |seen: View, case| guess(&samples, seen).within(Kind::Defence, 0.5, QUESTION, case);
    let rows = vec![
        defence(payloads, "the payloads that the replicas open, and their own answers"),
        defence(links, "the size and time of every message"),
        defence(writes, "the bytes written and synced"),
        defence(delay, "the time taken to answer, real work included"),
    ];
    Report::from(rows).headed(Figure::MailboxGuess)
}

fn payloads(sample: &Sample) -> Vec<f64> {
    let cells = Vec::from_iter(sample.payloads.iter().filter_map(|one| match one {
        Payload::Cell { tag, cell } => Some([&tag.0[..], &cell.0[..]].concat()),
        _ => None,
    }));
    let runs = BTreeSet::from_iter(cells.iter().flat_map(|cell| cell.windows(8)));
    let bytes = cells.iter().map(Vec::len).sum::<usize>().max(1);
    let mean = cells.iter().flatten().map(|byte| f64::from(*byte)).sum::<f64>() / bytes as f64;
    let loops = sample.payloads.iter().filter(|one| matches!(one, Payload::Read(_))).count();
    let repeats = cells.iter().map(|cell| cell.len() - 7).sum::<usize>() - runs.len();
    [cells.len(), loops, repeats].map(|count| count as f64).into_iter().chain([mean]).collect()
}

fn links(sample: &Sample) -> Vec<f64> {
    sample.links.clone()
}

fn writes(sample: &Sample) -> Vec<f64> {
    let each = sample.meters.iter().flat_map(|meter| [meter.written, meter.journaled, meter.syncs]);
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
    payloads: Vec<Payload>,
    meters: Vec<Meter>,
    /// What the way to the exit adds to the replica's own time.
    jitter: Duration,
}

/// The time and size of each message, by its two ends. An end outside the newsroom is `None`.
type Links = BTreeMap<(Option<Node>, Option<Node>), Vec<(Duration, usize)>>;

fn sample(seed: u64, scored: usize, case: Case) -> Vec<Sample> {
    let mut setup =
        Setup { newsrooms: 1, replicas: 3, flaw: Some(Flaw::OneMailbox), ..Setup::default() };
    // With no other packets about, the tip has the least to hide behind.
    (setup.params.relay_loops, setup.params.witness_loops) = (0, 0);
    // Short rounds make for short notes.
    setup.params.round_ms = 400;
    let shortcut = if let Case::NoBlanks(shortcut) = case { Some(shortcut) } else { None };
    setup.params.stored_share = if shortcut.is_some() { Share(1) } else { Share::ALL };
    let mut net = Net::start(&setup, seed);
    let (replicas, phone) = (net.replicas.clone(), net.phones[0]);
    let payloads = Rc::new(RefCell::new(Vec::new()));
    for replica in &replicas {
        let opened = payloads.clone();
        let intruder = move |_, payload: &Payload| {
            opened.borrow_mut().push(payload.clone());
            None
        };
        net.with(*replica, |server, _| {
            server.shortcut = shortcut.flatten();
            server.intruder = Some(Box::new(intruder));
        });
    }
    let inside: Vec<Node> = replicas.iter().map(|one| one.0).chain([net.desk.0]).collect();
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
    let (mut samples, mut carried) = (Vec::new(), 0);
    while samples.len() < trials_for(scored) {
        let (first, began) = (net.round(), net.world.elapsed());
        replicas.iter().for_each(|one| net.with(*one, |server, _| server.timed = Some(first)));
        let has_tip = net.world.rng().random();
        if has_tip {
            net.write(phone, SHORTEST_TIP);
            if shortcut.is_some() {
                net.with(phone, |phone, _| phone.phones.hurry(ME));
            }
        }
        net.run(WINDOW_ROUNDS);
        let sent = net.with(phone, |phone, io| {
            phone.forget(io);
            std::mem::take(&mut phone.sent)
        });
        carried += usize::from(sent.iter().filter(|one| one.is_tip).count() >= SHORTEST_TIP);
        let meter =
            |one: &_| net.with(*one, |server: &mut Server, _| std::mem::take(&mut server.meter));
        let (meters, links) = (replicas.iter().map(meter).collect(), links.take());
        let each = ends.iter().flat_map(|from| ends.iter().map(move |to| (*from, *to)));
        let links = each.flat_map(|link| {
            measures(links.get(&link).map_or(&[], |all| all), began, setup.params.round())
        });
        let jitter = net.world.rng().random_range(Duration::ZERO..Duration::from_millis(1));
        samples.push(Sample {
            has_tip,
            links: links.collect(),
            payloads: payloads.take(),
            meters,
            jitter,
        });
    }
    let tips = samples.iter().filter(|one| one.has_tip).count();
    assert!(10 * carried > 8 * tips, "{carried} of {tips} tips left");
    samples
}

/// A link's messages, bytes, largest message, mean and last times, and bytes in each round.
fn measures(messages: &[(Duration, usize)], began: Duration, round: Duration) -> Vec<f64> {
    let times = || messages.iter().map(|(at, _)| (*at - began).as_secs_f64());
    let sizes = || messages.iter().map(|(_, len)| *len as f64);
    let count = messages.len() as f64;
    let mean_time = times().sum::<f64>() / count.max(1.0);
    let totals =
        [count, sizes().sum(), sizes().fold(0.0, f64::max), mean_time, times().fold(0.0, f64::max)];
    let bytes_in = |number| {
        let those =
            times().zip(sizes()).filter(|(at, _)| (at / round.as_secs_f64()) as u64 == number);
        those.map(|(_, len)| len).sum::<f64>()
    };
    totals.into_iter().chain((0..WINDOW_ROUNDS).map(bytes_in)).collect()
}
