//! A broken mailbox that has the desk's keys links a conversation's packets, and the observer sees
//! who was in each batch.

use lanternwire_client::{Cohort, MOST_SEATS};
use lanternwire_directory::place;
use lanternwire_machine::Rng;
use lanternwire_protocol::{Digest, Directory, Group, Order, Params, Round};
use rand::seq::IndexedRandom;
use rand::seq::index::sample;
use rand::{Rng as _, SeedableRng};

use super::{PACE, PHONES, candidates, founding, is_hostile};
use crate::{Bound, Curve, Effort, Job, Kind, Plot, Report, Row, Suspects, Unit, job};

pub const QUESTION: &str = "Who sent packets that a mailbox with the desk's keys can link?";
const SLEEP: &str = "Suspects left as phones sleep";
const OTHERS: &str = "Suspects left under refusals, and in controls";

/// The packets of a short conversation.
const SHORT: usize = 10;

/// Those of a reply of 32 KB.
const LONG: usize = 69;

const SEATS: usize = 9;
/// The first so many.
const HOSTILE_SEATS: usize = 2;

#[derive(Clone, Copy)]
struct Model {
    /// The share of slots for which a phone is awake.
    awake: f64,
    /// The mean length of a spell awake, in slots. `None` draws each slot by itself.
    spell: Option<f64>,
    /// The share of its slots that the source uses.
    pace: f64,
    /// Hostile entries take a quarter of each cohort.
    refusing: bool,
    /// Hostile entries make their cohorts ride, and so scatter them over the other cascades.
    riding: bool,
    /// Hostile seats' gateways turn every phone away.
    shutting: bool,
    /// They do so by feigning a path so slow that no time is left for another seat.
    feigning: bool,
    /// Without cohorts, each phone draws each slot's cascade.
    cohorts: bool,
    /// The parts into which a flood has each round cut.
    parts: u8,
}

const USUAL: Model = Model {
    awake: 0.9,
    spell: None,
    pace: PACE,
    refusing: false,
    riding: false,
    shutting: false,
    feigning: false,
    cohorts: true,
    parts: 1,
};

/// A point on a curve that the threat model bounds.
struct Mark {
    packets: usize,
    count: Count,
    kind: Kind,
    bound: Bound,
}

#[derive(Clone, Copy)]
enum Count {
    Median,
    Weighted,
    Unlucky,
    Worst,
}

pub fn jobs(effort: Effort) -> Vec<Job> {
    let longest = LONG;
    let mark = |packets, kind, bound| Mark { packets, count: Count::Median, kind, bound };
    let limit = |packets, least| mark(packets, Kind::Limit, Bound::AtLeast(least));
    let control = |packets, most| mark(packets, Kind::Control, Bound::AtMost(most));
    let usual = vec![
        mark(SHORT, Kind::Defence, Bound::AtLeast(900.0)),
        Mark { count: Count::Worst, ..limit(SHORT, 850.0) },
        Mark {
            count: Count::Weighted,
            ..mark(SHORT, Kind::Limit, Bound::Missed { aim: 600.0, most: 400.0 })
        },
        limit(longest, 2.0),
    ];
    let shut = vec![limit(SHORT, 900.0), Mark { count: Count::Worst, ..limit(SHORT, 850.0) }];
    let slow = vec![limit(SHORT, 450.0), Mark { count: Count::Unlucky, ..limit(SHORT, 150.0) }];
    let feigning = Model { shutting: true, feigning: true, ..USUAL };
    let (sleepy, refusing) = (Model { awake: 0.1, ..USUAL }, Model { refusing: true, ..USUAL });
    let spells = Model { spell: Some(12.5), ..sleepy };
    let slower = Model { pace: 0.6, ..USUAL };
    let cases = [
        (SLEEP, "always awake", Model { awake: 1.0, ..USUAL }, vec![limit(longest, 2700.0)]),
        (SLEEP, "awake 9 slots in 10", USUAL, usual),
        (SLEEP, "awake 1 slot in 10", sleepy, vec![limit(1, 250.0), limit(3, 2.0)]),
        (SLEEP, "awake 1 slot in 10, ten minutes at a time", spells, vec![limit(SHORT, 2.0)]),
        (OTHERS, "a third of the entries refuse", refusing, vec![limit(SHORT, 2.0)]),
        (OTHERS, "they force rides", Model { riding: true, ..USUAL }, vec![limit(3, 20.0)]),
        (
            OTHERS,
            "tips take three slots in five",
            slower,
            vec![Mark { count: Count::Weighted, ..limit(SHORT, 550.0) }],
        ),
        (OTHERS, "two seats' gateways refuse", Model { shutting: true, ..USUAL }, shut),
        (OTHERS, "two seats' gateways feign a slow path", feigning, slow),
        (
            OTHERS,
            "a flood cuts rounds in three",
            Model { parts: 3, ..USUAL },
            vec![limit(SHORT, 250.0)],
        ),
        (OTHERS, "they take every slot", Model { pace: 1.0, ..USUAL }, vec![control(SHORT, 600.0)]),
        (OTHERS, "no cohorts", Model { cohorts: false, ..USUAL }, vec![control(3, 2.0)]),
    ];
    let case = |(title, name, model, marks): (_, _, Model, Vec<Mark>)| {
        job(move || {
            let trials = effort.share(if model.cohorts { 1000 } else { 100 }).max(100);
            let after = model.run(effort.seed, trials, longest);
            let rows = marks.iter().map(|mark| mark.row(name, &after[mark.packets - 1])).collect();
            let suspects = after.iter().map(|all| Suspects::quantile(all, 0.5)).collect();
            let curve = Curve { name, suspects };
            Report { rows, plots: vec![Plot { title, curves: vec![curve] }], ..Report::default() }
        })
    };
    cases.into_iter().map(case).collect()
}

impl Mark {
    fn row(&self, name: &str, all: &[Suspects]) -> Row {
        let Self { packets, count, kind, bound } = *self;
        let (value, how) = match count {
            Count::Median => (Suspects::quantile(all, 0.5).left, ""),
            Count::Weighted => (Suspects::quantile(all, 0.5).weighted, ", weighted"),
            Count::Unlucky => (Suspects::quantile(all, 0.1).left, ", the worst in ten"),
            Count::Worst => (Suspects::quantile(all, 0.01).left, ", the worst in a hundred"),
        };
        let (case, trials) = (format!("{name}: after packet {packets}{how}"), all.len());
        Row { question: QUESTION, case, kind, value, unit: Unit::Suspects, trials, bound }
    }
}

#[derive(Clone, Copy)]
struct Phone {
    lane: u32,
    awake: bool,
    /// In the last slot for which it was awake.
    is_shut_out: bool,
    /// Whether its next slot begins away from its home.
    strays: bool,
    /// The slots between the conversation's packets for which it was awake.
    passed: u32,
}

fn draw_term(founding: &Directory, seed: Digest) -> Directory {
    let cascades = place(candidates(), &[], &seed);
    Directory { seed, term_seed: seed, cascades, ..founding.clone() }
}

impl Model {
    /// After each packet, every trial's suspects.
    fn run(self, seed: u64, trials: usize, packets: usize) -> Vec<Vec<Suspects>> {
        let (rng, params) = (&mut Rng::seed_from_u64(seed), Params::default());
        let founding = founding(params, rng);
        let everyone: Vec<Cohort> = (0..PHONES).map(|_| Cohort::draw(rng)).collect();
        let mut phases = vec![Vec::new(); params.slot_rounds as usize];
        let phase = |one: &Cohort| u64::from(one.phase) % params.slot_rounds;
        everyone.iter().for_each(|one| phases[phase(one) as usize].push(one.lane));
        let mut after = vec![Vec::new(); packets];
        for _ in 0..trials {
            let term = draw_term(&founding, Digest(rng.random()));
            let source = everyone.choose(rng).expect("there are phones");
            let mut lanes = phases[phase(source) as usize].clone();
            let own = lanes.iter().position(|lane| *lane == source.lane);
            lanes.swap_remove(own.expect("the source is in its phase"));
            let slots = (0..).map(|slot| Round(slot * params.slot_rounds + phase(source)));
            let left = self.suspects(&term, source.lane, lanes, slots, rng);
            after.iter_mut().zip(left).for_each(|(all, one)| all.push(one));
        }
        after
    }

    /// The suspects after each of the source's packets, the source included.
    fn suspects(
        self,
        term: &Directory,
        lane: u32,
        others: Vec<u32>,
        slots: impl Iterator<Item = Round>,
        rng: &mut Rng,
    ) -> impl Iterator<Item = Suspects> {
        let mut source = Phone { lane, awake: true, is_shut_out: false, strays: false, passed: 0 };
        let phone = |lane| Phone {
            lane,
            awake: rng.random_bool(self.awake),
            is_shut_out: false,
            strays: false,
            passed: 0,
        };
        let mut others: Vec<Phone> = others.into_iter().map(phone).collect();
        slots.enumerate().filter_map(move |(slot, round)| {
            for one in others.iter_mut().chain([&mut source]).filter(|one| one.awake) {
                one.is_shut_out = self.shuts_out(term, one, rng);
                one.strays = one.is_shut_out && !one.strays;
            }
            let mut sends = source.awake && (slot == 0 || rng.random_bool(self.pace));
            if sends && !others.is_empty() {
                let order = Order::new(term, round).expect("it has cascades");
                let mut way = |one: &Phone| self.way(term, &order, one, rng);
                let taken = way(&source);
                sends = taken.is_some();
                others.retain(|one| !sends || one.awake && way(one) == taken);
            }
            let passed = others.iter().chain([&source]).map(|one| one.passed);
            let left = sends.then(|| Suspects::among(passed, self.pace));
            for one in others.iter_mut().chain([&mut source]) {
                one.passed += u32::from(one.awake && !one.is_shut_out && !sends);
                one.awake = self.wakes(one.awake, rng);
            }
            left
        })
    }

    /// The cascade that takes a phone's packet, if one does, that of its ride, and its part.
    fn way(
        self,
        term: &Directory,
        order: &Order,
        phone: &Phone,
        rng: &mut Rng,
    ) -> Option<[u16; 3]> {
        let group = Group::of(phone.lane);
        let count = term.cascades.len() as u16;
        let cascade = if self.cohorts { order.own(group) } else { rng.random_range(0..count) };
        let entry = &term.cascades[usize::from(cascade)][0];
        let is_refused = self.refusing && is_hostile(entry) && rng.random_ratio(3, 4);
        let ride = if self.riding && is_hostile(entry) { rng.random_range(1..count) } else { 0 };
        (!is_refused && !phone.is_shut_out).then_some([
            cascade,
            (cascade + ride) % count,
            group.part(self.parts).into(),
        ])
    }

    /// Whether every seat that a phone calls in its next slot turns it away.
    fn shuts_out(self, term: &Directory, phone: &Phone, rng: &mut Rng) -> bool {
        if !self.shutting {
            return false;
        }
        // What its lane leaves of that random number stands for its home.
        let home = phone.lane as usize / usize::from(term.params.lanes) % SEATS;
        let others = sample(rng, SEATS - 1, MOST_SEATS - 1).into_iter();
        let seats = [home].into_iter().chain(others.map(|other| (home + 1 + other) % SEATS));
        let calls = if self.feigning { 1 } else { MOST_SEATS - 1 };
        seats.skip(phone.strays.into()).take(calls).all(|seat| seat < HOSTILE_SEATS)
    }

    fn wakes(self, was_awake: bool, rng: &mut Rng) -> bool {
        rng.random_bool(match self.spell {
            None => self.awake,
            Some(spell) if was_awake => 1.0 - 1.0 / spell,
            Some(spell) => self.awake / (1.0 - self.awake) / spell,
        })
    }
}
