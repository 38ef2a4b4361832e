//! An enemy closes cascades and makes a chosen phone ride, until a try passes a wholly hostile cascade.
//! It knows where each lane and its understudy will be, and not where a ride's draw will fall.

use lanternwire_client::Allowance;
use lanternwire_directory::place;
use lanternwire_machine::Rng;
use lanternwire_protocol::{Digest, Directory, Group, HOPS, Health, Order, Params, Ride, Round};
use rand::seq::{IndexedRandom as _, SliceRandom as _};
use rand::{Rng as _, SeedableRng};

use super::fishing::AIM;
use super::placement::QUESTION;
use super::{candidates, founding, is_hostile};
use crate::{Bound, Effort, Job, Kind, Row, Unit, job};

const TERMS: usize = 1000;

/// In each term, over one phone of each lane. Every lane then has every cascade equally often.
const SLOTS: u64 = 5760;

#[derive(Clone, Copy)]
struct Enemy {
    lanes: u16,
    /// Whether it can close or trouble a cascade, given which of its relays are hostile.
    reach: fn(&[bool; HOPS]) -> bool,
    /// Whether it closes a lane's cascade when the understudy is its own.
    moves: bool,
    /// If it forces rides, what the bulletins say of the cascades that it harms.
    harm: Option<Health>,
    /// Whether the phone wakes for two slots at a time, and so has one free ride and earns none.
    wakes: bool,
    shortcut: Option<Shortcut>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Shortcut {
    /// A lane takes the first open cascade of a public order.
    OpenOrder,
    /// A ride takes any open cascade that is in use.
    SkipClosed,
    /// A narrow network's slots ride twice.
    TwoRides,
}

pub fn jobs(effort: Effort) -> Vec<Job> {
    let harm = Some(Health::Troubled);
    let riding =
        Enemy { lanes: 60, reach: |_| true, moves: false, harm, wakes: false, shortcut: None };
    let closing = Enemy { moves: true, harm: None, ..riding };
    let both_closed = Enemy { harm: Some(Health::Closed), ..riding };
    let withholding = Enemy { lanes: 1, reach: |own| own.contains(&true), ..closing };
    let limit = (Kind::Limit, Bound::AtMost(AIM));
    let missed = (Kind::Limit, Bound::Missed { aim: AIM, most: 3.2 });
    let control = |least| (Kind::Control, Bound::AtLeast(least));
    let without = |shortcut, enemy| Enemy { shortcut: Some(shortcut), ..enemy };
    let mut cases = vec![
        ("hostile entries force rides", Enemy { reach: |own| own[0], ..riding }, limit),
        ("any slot can be made to ride", riding, limit),
        (
            "it wakes briefly, and any slot can be made to ride",
            Enemy { wakes: true, ..riding },
            limit,
        ),
        ("relays withhold grants", withholding, limit),
        (
            "they do, and lanes had no last choice",
            without(Shortcut::OpenOrder, withholding),
            control(5.0),
        ),
        (
            "rides skipped every closed cascade",
            without(Shortcut::SkipClosed, both_closed),
            control(10.0),
        ),
        (
            "slots rode twice",
            without(Shortcut::TwoRides, Enemy { lanes: 3, ..riding }),
            control(2.6),
        ),
    ];
    for lanes in [3, 12, 48, 96] {
        cases.extend([
            ("any cascade can be closed", Enemy { lanes, ..closing }, limit),
            ("both of its cascades are closed", Enemy { lanes, ..both_closed }, limit),
            (
                "it is both moved and made to ride",
                Enemy { lanes, moves: true, ..both_closed },
                missed,
            ),
        ]);
    }
    let case = |(how, enemy, (kind, bound)): (&'static str, Enemy, _)| {
        job(move || {
            let (value, trials) = enemy.measure(effort);
            let case =
                format!("wholly hostile for a chosen phone at width {}, if {how}", enemy.lanes);
            Row { question: QUESTION, case, kind, value, unit: Unit::Times, trials, bound }
        })
    };
    cases.into_iter().map(case).collect()
}

impl Enemy {
    /// How many times as often as by chance it carries a slot, and of how many slots.
    fn measure(self, effort: Effort) -> (f64, usize) {
        let rng = &mut Rng::seed_from_u64(effort.seed);
        let founding = founding(Params { lanes: self.lanes, ..Params::default() }, rng);
        let mut phones = vec![Allowance::default(); self.lanes.into()];
        let (mut steered, mut by_chance, mut slots) = (0, 0, 0);
        for _ in 0..effort.share(TERMS).max(TERMS / 4) {
            let seed = Digest(rng.random());
            let cascades = place(candidates(), &[], &seed);
            let hostile = Vec::from_iter(cascades.iter().map(|one| one.each_ref().map(is_hostile)));
            // Whole cascades are so rare that the same draws with no steering are the better measure of chance.
            if !hostile.contains(&[true; HOPS]) {
                continue;
            }
            let directory = Directory { seed, cascades, ..founding.clone() };
            let term = Term { enemy: self, directory, hostile };
            for slot in 1..=(SLOTS / u64::from(self.lanes)).next_multiple_of(60) {
                let round = Round(slot * founding.params.slot_rounds);
                let orders = [0, 1, 2].map(|ride| {
                    Order::new(&term.directory, round + ride).expect("it has cascades")
                });
                for (lane, allowance) in (0..).zip(&mut phones) {
                    let group = Group { lane, index: (lane % 6) as u8 };
                    if self.wakes {
                        *allowance = Allowance::default();
                        (0..(slot + u64::from(lane)) % 2).for_each(|_| allowance.earn());
                    }
                    by_chance += usize::from(term.holds(orders[0].own(group)));
                    steered += usize::from(term.steers(&orders, group, allowance, rng));
                    slots += 1;
                }
            }
        }
        (steered as f64 / by_chance as f64, slots)
    }
}

struct Term {
    enemy: Enemy,
    directory: Directory,
    hostile: Vec<[bool; HOPS]>,
}

impl Term {
    fn holds(&self, cascade: u16) -> bool {
        self.hostile[usize::from(cascade)] == [true; HOPS]
    }

    fn harms(&self, cascade: u16) -> bool {
        !self.holds(cascade) && (self.enemy.reach)(&self.hostile[usize::from(cascade)])
    }

    /// Whether one of a slot's tries passes a wholly hostile cascade.
    fn steers(
        &self,
        orders: &[Order; 3],
        group: Group,
        saved: &mut Allowance,
        rng: &mut Rng,
    ) -> bool {
        let Enemy { lanes, moves, harm, wakes, shortcut, .. } = self.enemy;
        let mut order = vec![orders[0].own(group)];
        if shortcut == Some(Shortcut::OpenOrder) {
            let own = order[0];
            order.extend((0..self.hostile.len() as u16).filter(|other| *other != own));
            order[1..].shuffle(rng);
        } else if moves {
            order.push(orders[0].understudy(group));
        }
        let is_caught =
            order.iter().find(|one| !self.harms(**one)).is_some_and(|one| self.holds(*one));
        let used = |order: &Order| {
            Vec::from_iter((0..lanes).map(|lane| order.own(Group { lane, index: lane as u8 % 6 })))
        };
        let rides = match shortcut {
            Some(Shortcut::TwoRides) => 2,
            _ => Ride::last(&self.directory),
        };
        // A slot that rides earns nothing. So it waits until it can have every ride, and one might meet its own.
        let is_narrow = usize::from(lanes) < self.hostile.len();
        let may_meet = |order| !is_narrow || used(order).into_iter().any(|one| self.holds(one));
        let mut left = *saved;
        let is_worth = !is_caught
            && self.harms(order[0])
            && (0..if wakes { 1 } else { rides }).all(|_| left.spend());
        let Some(harm) = harm.filter(|_| is_worth && orders[1..=rides.into()].iter().any(may_meet))
        else {
            saved.earn();
            return is_caught;
        };
        // Witnesses' loops meet the same harm, which sends rides towards the other cascades.
        let health = |cascade| if self.harms(cascade) { harm } else { Health::Sound };
        let mut last = order[0];
        for (rounds, order) in (1..=rides).zip(&orders[1..]) {
            if self.harms(last) && saved.spend() {
                let ride = Ride { rounds, draw: rng.random() };
                let mut from = shortcut.map(|_| used(order)).unwrap_or_default();
                from.retain(|one| shortcut != Some(Shortcut::SkipClosed) || !self.harms(*one));
                let drawn = from.choose(rng).copied();
                last = drawn.or(order.ride(&self.directory, (group, ride), health)).unwrap_or(last);
            }
        }
        self.holds(last)
    }
}
