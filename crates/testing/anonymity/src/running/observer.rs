//! Tells sources from cover-only phones by all that shows on their links, by following their
//! packets through hostile relays, and by how they take damage.
//!
//! In each window half of the phones, drawn afresh, write a tip to one newsroom. The enemy knows
//! the newsroom and the window, and learns from earlier windows with the truth in hand.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use lanternwire_machine::Duration;
use lanternwire_protocol::packet::{mailbox_of, packet_digest};
use lanternwire_protocol::wire::{Request, Upload};
use lanternwire_protocol::{Digest, HOPS, Hop, MailboxId, Params, Round, codec};
use lanternwire_relay::Load;
use lanternwire_world::{Node, Passing, Via};
use rand::seq::SliceRandom;

use super::net::{Net, Setup};
use super::phone::{Flaw, assert_many_rides};
use super::relay::{Glimpse, Passage};
use crate::game::{Trial, play, trials_for};
use crate::report::Score;
use crate::{Effort, Job, Kind, Row, job};

const WATCHING: &str = "Which phones are sources?";
const DAMAGING: &str = "Which phones are sources, by how they take damage?";

const PHONES: usize = 100;
const SLOT_ROUNDS: u64 = 2;
const TIP_PACKETS: usize = 4;

/// What the exit drops in each window's first slot.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Damage {
    ToNewsroom,
    All,
}

pub fn jobs(effort: Effort) -> Vec<Job> {
    let control = move |damage, flaw, question, case| {
        let samples =
            sample(effort.seed, effort.share(1000), damage, Setup { flaw: Some(flaw), ..usual() });
        guess(&samples, Sample::seen).control(question, case)
    };
    let damaging = move |damage, case| {
        let samples = sample(effort.seed, effort.share(4000), Some(damage), usual());
        guess(&samples, Sample::seen).within(Kind::Defence, 0.5, DAMAGING, case)
    };
    let (some, all) = (Damage::ToNewsroom, Damage::All);
    vec![
        job(move || watch(effort)),
        job(move || {
            let samples = sample(effort.seed, effort.share(4000), None, usual().riding());
            let case = "the observer, with entries that force rides";
            guess(&samples, Sample::seen).within(Kind::Defence, 0.5, WATCHING, case)
        }),
        job(move || control(None, Flaw::Hurries, WATCHING, "sources take extra slots")),
        job(move || damaging(some, "the exit drops only the packets for the newsroom")),
        job(move || control(Some(some), Flaw::TracesDamage, DAMAGING, "phones complain openly")),
        job(move || damaging(all, "the exit drops every packet")),
        job(move || control(Some(all), Flaw::TracesCover, DAMAGING, "only cover is complained of")),
    ]
}

fn watch(effort: Effort) -> Vec<Row> {
    let samples = sample(effort.seed, effort.trials, None, usual());
    let defence = |score: Score, case: &str| score.within(Kind::Defence, 0.5, WATCHING, case);
    let mut rows = vec![defence(guess(&samples, Sample::seen), "an observer of every link")];
    for honest in 0..HOPS {
        let seen = |one: &Sample| [&one.links[..], &one.followed[honest]].concat();
        let case = format!("the observer, with every relay but hop {} of 5", honest + 1);
        rows.push(defence(guess(&samples, seen), &case));
    }
    let seen = |one: &Sample| [&one.links[..], &one.followed[HOPS]].concat();
    rows.push(guess(&samples, seen).control(WATCHING, "all five relays are hostile"));
    rows
}

fn guess(samples: &[Sample], seen: impl Fn(&Sample) -> Vec<f64>) -> Score {
    let trial = |one: &Sample| Trial { seen: seen(one), truth: one.is_source };
    play(&samples.iter().map(trial).collect::<Vec<_>>())
}

/// One phone in one window.
struct Sample {
    is_source: bool,
    links: Vec<f64>,
    /// For each choice of the honest hop, and last for none: whether each way of guessing follows
    /// the phone's first packet to the newsroom, and how many of its packets in all.
    followed: [Vec<f64>; HOPS + 1],
}

impl Sample {
    fn seen(&self) -> Vec<f64> {
        self.links.clone()
    }
}

/// One message to or from a phone.
struct Sighting {
    at: Duration,
    server: Node,
    outgoing: bool,
    len: usize,
    ones: u32,
    packet: Option<Submitted>,
}

#[derive(Clone, Copy)]
struct Submitted {
    round: Round,
    digest: Digest,
    glimpse: Glimpse,
    /// How many packets reached any gateway earlier in the round.
    arrival: usize,
}

#[derive(Default)]
struct Wiretap {
    phones: BTreeMap<Node, Vec<Sighting>>,
    /// A packet that is uploaded at a second gateway keeps its place.
    arrivals: BTreeMap<Round, BTreeMap<Digest, usize>>,
}

impl Wiretap {
    fn see(&mut self, passing: &Passing) {
        let &Passing { at, from, to, via, bytes } = passing;
        let (phone, server, outgoing) = match via {
            Via::Link => return,
            Via::Request(_) => (from, to, true),
            Via::Response(_) => (to, from, false),
        };
        let packet = match outgoing.then(|| codec::decode(bytes)) {
            Some(Ok(Request::Submit(Upload { batch, packet, .. }))) => {
                let round = batch.round;
                let (digest, glimpse) = (packet_digest(0, &packet), Glimpse::of(&packet));
                let places = self.arrivals.entry(round).or_default();
                let earlier = places.len();
                let arrival = *places.entry(digest).or_insert(earlier);
                Some(Submitted { round, digest, glimpse, arrival })
            }
            _ => None,
        };
        let (len, ones) = (bytes.len(), bytes.iter().map(|byte| byte.count_ones()).sum());
        let sighting = Sighting { at, server, outgoing, len, ones, packet };
        self.phones.entry(phone).or_default().push(sighting);
    }
}

fn usual() -> Setup {
    let mut setup = Setup { phones: PHONES, newsrooms: 11, ..Setup::default() };
    setup.params.slot_rounds = SLOT_ROUNDS;
    setup
}

fn sample(seed: u64, scored: usize, damage: Option<Damage>, mut setup: Setup) -> Vec<Sample> {
    // A complaint takes about six slots, and must be over before the next window.
    let (packets, slots) = if damage.is_some() { (1, 10) } else { (TIP_PACKETS, 8) };
    if damage.is_some() {
        // A relay that lost a loop would close the cascade by itself.
        (setup.params.relay_loops, setup.params.witness_loops) = (0, 0);
    }
    let mut net = Net::start(&setup, seed);
    let tap = Rc::new(RefCell::new(Wiretap::default()));
    let watcher = tap.clone();
    net.watch(move |passing| watcher.borrow_mut().see(passing));
    let (mut samples, mut phones, newsroom) = (Vec::new(), net.phones.clone(), net.newsroom());
    let (mut late_tips, mut all_sent) = (0, Vec::new());
    while samples.len() < trials_for(scored) {
        let (first, began) = (net.round(), net.world.elapsed());
        net.relays().meddle = damage.map(|what| dropper(what, first, newsroom) as _);
        phones.shuffle(net.world.rng());
        phones.iter().step_by(2).for_each(|phone| net.write(*phone, packets));
        net.run(slots * setup.params.slot_rounds);
        let (mut window, mut told) = (Vec::new(), Vec::new());
        let (mut seen, hops) = (tap.take(), std::mem::take(&mut net.relays().hops));
        for (index, &phone) in phones.iter().enumerate() {
            let sent = net.with(phone, |phone, io| {
                phone.forget(io);
                std::mem::take(&mut phone.sent)
            });
            all_sent.extend(&sent);
            let is_source = index % 2 == 0;
            let mut sent = sent.iter().filter(|one| one.round >= first).peekable();
            let is_told = damage.is_none() || sent.peek().is_some_and(|one| one.is_piece);
            let has_written =
                sent.take(if damage.is_some() { 1 } else { usize::MAX }).any(|it| it.is_tip);
            late_tips += usize::from(is_told && is_source && !has_written);
            told.push(is_told);
            let sightings = seen.phones.remove(&phone.into()).unwrap_or_default();
            let mut packets: Vec<_> = sightings.iter().filter_map(|one| one.packet).collect();
            packets.dedup_by_key(|one| one.digest);
            let followed = std::array::from_fn(|honest| follow(&packets, &hops, honest, newsroom));
            window.push(Sample {
                is_source,
                links: measures(&sightings, began, &net.params, setup.flaw.is_some()),
                followed,
            });
        }
        assert!(told.contains(&true), "no phone sent a piece in round {first}");
        compare(&mut window);
        // Damage falls on the first slot, and the enemy is told in whose that carried a piece.
        samples.extend(window.into_iter().zip(told).filter_map(|(one, told)| told.then_some(one)));
    }
    if setup.forces_rides {
        assert_many_rides(&all_sent);
    }
    assert_few_late(late_tips, samples.len());
    samples
}

/// A source whose tip misses its window sends only cover there, which flatters the defence.
fn assert_few_late(tips: usize, samples: usize) {
    assert!(tips <= 1 + samples / 2000, "{tips} tips missed their windows");
}

/// Adds how far each measure is from its mean over a window's phones, which cancels whatever they
/// all did at once.
fn compare(window: &mut [Sample]) {
    let total = |index: usize| window.iter().map(|one| one.links[index]).sum::<f64>();
    let means: Vec<f64> = (0..window[0].links.len()).map(|at| total(at) / PHONES as f64).collect();
    for one in window {
        let apart: Vec<f64> = one.links.iter().zip(&means).map(|(own, mean)| own - mean).collect();
        one.links = [&apart[..], &one.links].concat();
    }
}

fn dropper(damage: Damage, first: Round, newsroom: MailboxId) -> Box<impl FnMut(&mut Load)> {
    Box::new(move |load: &mut Load| {
        if load.hop == Hop::EXIT && (first..first + SLOT_ROUNDS).contains(&load.batch.round) {
            for peeled in &mut load.peeled {
                peeled.take_if(|one| {
                    damage == Damage::All || one.packet.starts_with(&newsroom.0.to_be_bytes())
                });
            }
        }
    })
}

/// Totals, and the time, server, size and bit count of each of the first messages either way.
fn measures(sightings: &[Sighting], began: Duration, params: &Params, is_flawed: bool) -> Vec<f64> {
    // Six for each slot of the longest window, and for the one that straddles its start.
    const EACH_WAY: usize = 66;
    let mut measures = Vec::new();
    for outgoing in [true, false] {
        let those: Vec<_> = sightings.iter().filter(|one| one.outgoing == outgoing).collect();
        assert!(
            those.len() <= EACH_WAY || is_flawed,
            "the enemy misses some of {} messages",
            those.len()
        );
        let total = |of: fn(&Sighting) -> usize| those.iter().map(|one| of(one)).sum::<usize>();
        let totals = [those.len(), total(|one| one.len), total(|one| one.packet.iter().count())];
        measures.extend(totals.map(|total| total as f64));
        measures.push(total(|one| one.packet.is_none().into()) as f64);
        for index in 0..EACH_WAY {
            measures.extend(those.get(index).map_or([-1.0; 5], |one| {
                let at = (one.at - began).as_millis() as f64;
                let phase = at % params.round_ms as f64;
                [at, phase, one.server.0 as f64, one.len as f64, one.ones.into()]
            }));
        }
    }
    measures
}

/// Follows packets through the hostile hops' pairings. Across the honest hop it takes the output
/// with the same place in the list, that with the same place in order of arrival, and that which
/// looks most alike.
fn follow(
    packets: &[Submitted],
    hops: &BTreeMap<Round, [Passage; HOPS]>,
    honest: usize,
    newsroom: MailboxId,
) -> Vec<f64> {
    let destination = |packet: &Submitted, way: usize| {
        let (mut digest, mut glimpse) = (packet.digest, packet.glimpse);
        for (hop, passage) in hops.get(&packet.round)?.iter().enumerate() {
            let Passage { inputs, outputs, glimpses, pairing } = passage;
            let at = match way {
                _ if hop != honest => outputs.binary_search(pairing.get(&digest)?).ok()?,
                0 => inputs.binary_search(&digest).ok()?,
                1 => packet.arrival,
                _ => (0..outputs.len()).min_by_key(|at| glimpses[*at].distance(glimpse))?,
            };
            (digest, glimpse) = (*outputs.get(at)?, glimpses[at]);
        }
        Some(mailbox_of(&digest))
    };
    let counts = |way| {
        let there = |one: &&Submitted| destination(one, way) == Some(newsroom);
        [1, packets.len()].map(|first| packets.iter().take(first).filter(there).count() as f64)
    };
    (0..3).flat_map(counts).collect()
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_game_in_which_one_tip_in_a_thousand_is_late_is_not_scored() {
        let is_scored = |late| std::panic::catch_unwind(|| super::assert_few_late(late, 15_000));
        assert!(is_scored(8).is_ok() && is_scored(15).is_err());
    }
}
