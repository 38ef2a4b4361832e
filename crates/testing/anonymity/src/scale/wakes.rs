//! The crowd at each width. The enemy is that of [`intersection`](super::intersection): it links a
//! conversation's packets, and sees who was in each batch. Here it is also told the source's wake.

use std::collections::BTreeSet;

use lanternwire_directory::place;
use lanternwire_machine::Rng;
use lanternwire_protocol::{Digest, Directory, Group, Health, Order, Params, Ride, Round};
use rand::{Rng as _, SeedableRng};
use rand_distr::{Distribution, Poisson};

use super::intersection::QUESTION;
use super::{candidates, founding};
use crate::{Bound, Effort, Job, Kind, Row, Unit, job};

/// A wake of 25 s has a slot at once, and another so many rounds later.
const GAP: u64 = 4;

/// The packets a round of the flood that widens the network.
const FLOOD: u32 = 400_000;

#[derive(Clone, Copy)]
struct Network {
    /// The phones that wake in a round, and all that there are.
    wakes: f64,
    installs: f64,
    /// Packets a round that the enemy adds, and can tell from phones'.
    flood: u32,
    /// Without cohorts, each of a slot's lanes is drawn apart.
    cohorts: bool,
}

/// Which of the source's packets the enemy has linked.
#[derive(Clone, Copy)]
enum Linked {
    /// All those of a wake's first so many slots.
    Slots(u64),
    /// Those of two whole wakes, hours apart.
    TwoWakes,
    /// One ride, when four cascades in five are closed. With whether rides go to idle ones too.
    Ride(bool),
    /// One in each of ten slots of a phone that stays awake, as a flood comes and goes. With whether
    /// each change of width deals the lanes anew.
    Flapping(bool),
}

pub fn jobs(effort: Effort) -> Vec<Job> {
    let day = Network { wakes: 8000.0, installs: 2e7, flood: 0, cohorts: true };
    let night = Network { wakes: 200.0, installs: 2e6, ..day };
    let flooded = Network { flood: FLOOD, ..night };
    let apart = |network| Network { cohorts: false, ..network };
    let limit = |least| (Kind::Limit, Bound::AtLeast(least));
    let control = |most| (Kind::Control, Bound::AtMost(most));
    let (one, two) = (Linked::Slots(1), Linked::Slots(2));
    let cases = [
        ("2,000 wakes a second: one slot", day, one, limit(3800.0)),
        ("2,000 wakes a second: a wake's two slots", day, two, limit(1900.0)),
        ("2,000 wakes a second: two wakes", day, Linked::TwoWakes, limit(1.0)),
        ("2,000 wakes a second, lanes drawn apart: two slots", apart(day), two, control(10.0)),
        ("50 wakes a second: one slot", night, one, limit(380.0)),
        ("50 wakes a second: a wake's two slots", night, two, limit(190.0)),
        ("50 wakes a second, lanes drawn apart: two slots", apart(night), two, control(20.0)),
        (
            "50 wakes a second, most cascades closed: a ride",
            night,
            Linked::Ride(false),
            limit(380.0),
        ),
        ("the same, if rides went to idle cascades", night, Linked::Ride(true), control(40.0)),
        ("50 wakes a second and a flood: one slot", flooded, one, limit(15.0)),
        ("50 wakes a second and a flood: two slots", flooded, two, limit(7.0)),
        ("that, with lanes drawn apart", apart(flooded), two, control(1.0)),
        (
            "2,400 phones stay awake as floods come and go",
            flooded,
            Linked::Flapping(false),
            limit(17.0),
        ),
        ("that, if each width dealt the lanes anew", flooded, Linked::Flapping(true), control(1.0)),
    ];
    let case = |(name, network, linked, (kind, bound)): (&'static str, Network, Linked, _)| {
        job(move || {
            let rng = &mut Rng::seed_from_u64(effort.seed);
            let (directory, trials) = (network.directory(rng), effort.share(200));
            let mut left =
                Vec::from_iter((0..trials).map(|_| network.suspects(&directory, linked, rng)));
            let value = *left.select_nth_unstable(trials / 2).1 as f64;
            let case = format!("{name}, at width {}", directory.params.lanes);
            Row { question: QUESTION, case, kind, value, unit: Unit::Suspects, trials, bound }
        })
    };
    cases.into_iter().map(case).collect()
}

impl Network {
    /// Sixty cascades, at the width that the seats would give this load.
    fn directory(self, rng: &mut Rng) -> Directory {
        let first =
            Params { lanes: Params::LEAST_LANES, least_line: 6_250_000, ..Params::default() };
        let seed = Digest(rng.random());
        let cascades = place(candidates(), &[], &seed);
        let lanes = first.lanes_for(6 * self.wakes as u32 + self.flood, cascades.len());
        Directory { seed, cascades, ..founding(Params { lanes, ..first }, rng) }
    }

    /// The phones that can't be ruled out, the source included.
    fn suspects(self, directory: &Directory, linked: Linked, rng: &mut Rng) -> usize {
        let (round, source) = (Round(rng.random_range(100..900)), rng.random());
        let mut woken = |rounds: f64| -> Vec<u32> {
            let count = Poisson::new(rounds * self.wakes).expect("phones wake").sample(rng);
            Vec::from_iter((0..count as usize).map(|_| rng.random()))
        };
        1 + match linked {
            // Those that woke four rounds before are there for their second slot.
            Linked::Slots(1) => self.beside(directory, source, woken(2.0), round, rng).len(),
            Linked::Slots(_) | Linked::TwoWakes => {
                let mut left = self.beside(directory, source, woken(1.0), round, rng);
                left = self.beside(directory, source, left, round + GAP, rng);
                let again = self.wakes / self.installs;
                left.retain(|_| !matches!(linked, Linked::TwoWakes) || rng.random_bool(again));
                left.len()
            }
            Linked::Ride(to_idle) => {
                let phones = [woken(2.0), woken(2.0)];
                with_rider(directory, (source, phones), round, to_idle, rng)
            }
            Linked::Flapping(deals_anew) => {
                let mut left = woken(12.0);
                for slot in 0..10 {
                    let lanes = [Params::LEAST_LANES, directory.params.lanes][slot as usize % 2];
                    let params = Params { lanes, ..directory.params };
                    let order =
                        order(&Directory { params, ..directory.clone() }, round + 12 * slot);
                    let mut way =
                        |own| order.own(Group::of(if deals_anew { rng.random() } else { own }));
                    let taken = way(source);
                    left.retain(|other| way(*other) == taken);
                }
                left.len()
            }
        }
    }

    /// Those of `others` that are in every batch that the source is in.
    fn beside(
        self,
        directory: &Directory,
        source: u32,
        mut others: Vec<u32>,
        round: Round,
        rng: &mut Rng,
    ) -> Vec<u32> {
        let order = order(directory, round);
        let mut batches = |number| {
            let groups = match self.cohorts {
                true => Group::of_slot(directory, number),
                false => Vec::from_iter((0..3).map(|_| Group::of(rng.random()))),
            };
            BTreeSet::from_iter(groups.into_iter().map(|group| order.own(group)))
        };
        let own = batches(source);
        others.retain(|other| batches(*other) == own);
        others
    }
}

/// The other phones in the batch of the source's ride: those that ride from the round before, and those
/// with a slot in its own. Only the cascade that it comes to is sure to be open.
fn with_rider(
    directory: &Directory,
    (source, [riders, fresh]): (u32, [Vec<u32>; 2]),
    round: Round,
    to_idle: bool,
    rng: &mut Rng,
) -> usize {
    let (before, now) = (order(directory, round), order(directory, round + 1));
    let is_open = Vec::from_iter(directory.cascades.iter().map(|_| rng.random_ratio(1, 5)));
    let is_open = |cascade: u16| is_open[usize::from(cascade)];
    let mut ride = |group| match to_idle {
        true => Some(rng.random_range(0..directory.cascades.len() as u16)),
        false => {
            now.ride(directory, (group, Ride { rounds: 1, draw: rng.random() }), |_| Health::Sound)
        }
    };
    let taken = ride(Group::of(source));
    let is_stuck =
        |group: &Group| !is_open(before.own(*group)) && !is_open(before.understudy(*group));
    let groups = |number: &u32| Group::of_slot(directory, *number).into_iter();
    let rode = riders.iter().filter(|one| groups(one).filter(is_stuck).any(|it| ride(it) == taken));
    let came = fresh.iter().filter(|one| groups(one).any(|it| Some(now.own(it)) == taken));
    rode.count() + came.count()
}

fn order(directory: &Directory, round: Round) -> Order {
    Order::new(directory, round).expect("it has cascades")
}
