//! An enemy makes a chosen phone ride as often as it can, until a try passes a wholly hostile cascade.

use lanternwire_client::Allowance;
use lanternwire_directory::place;
use lanternwire_founding::{Coalition, Spec};
use lanternwire_machine::Rng;
use lanternwire_protocol::{
    Digest, Directory, Group, HOPS, Health, Order, Params, Ride, Roster, Round,
};
use rand::{Rng as _, SeedableRng};

use super::fishing::AIM;
use super::placement::together;
use super::{candidates, is_hostile};
use crate::{Bound, Effort, Job, Kind, Row, job};

const TERMS: usize = 1000;

/// The slots of each term, for one phone of each lane.
const SLOTS: u64 = 75;

/// Whether it can trouble a cascade, given which of its relays are hostile.
type Power = fn(&[bool; HOPS]) -> bool;

pub fn jobs(effort: Effort) -> Vec<Job> {
    let ways: [(_, Power); 2] =
        [("hostile entries force rides", |own| own[0]), ("any slot can be made to ride", |_| true)];
    ways.map(|(how, can_trouble)| job(move || measure(effort, how, can_trouble))).into()
}

fn measure(effort: Effort, how: &str, can_trouble: Power) -> Row {
    let rng = &mut Rng::seed_from_u64(effort.seed);
    let coalition = Coalition::generate(Spec::named(Params::default(), 1, 0, 0), rng);
    let founding = Roster::founding(&coalition.expect("the genesis is valid").network);
    let mut phones = vec![Allowance::default(); founding.params.lanes.into()];
    let (mut steered, mut by_chance) = (Vec::new(), 0);
    for _ in 0..effort.share(TERMS).max(TERMS / 4) {
        let seed = Digest(rng.random());
        let cascades = place(candidates(), &[], &seed);
        let hostile = Vec::from_iter(cascades.iter().map(|one| one.each_ref().map(is_hostile)));
        let hostile = |cascade: u16| hostile[usize::from(cascade)];
        let directory = Directory { seed, cascades, ..Directory::clone(&founding) };
        // Witnesses' loops meet the same trouble, which sends rides towards the other cascades.
        let health = |cascade| match hostile(cascade) {
            one if one != [true; HOPS] && can_trouble(&one) => Health::Troubled,
            _ => Health::Sound,
        };
        for round in (1..=SLOTS).map(|slot| Round(slot * directory.params.slot_rounds)) {
            let order =
                |ride| Order::new(&directory, round + u64::from(ride)).expect("it has cascades");
            let orders = Vec::from_iter((0..=Ride::last(&directory)).map(order));
            for (lane, allowance) in (0..).zip(&mut phones) {
                let group = Group { lane, index: 0 };
                let own = orders[0].own(group);
                let (mut last, mut saved) = (own, *allowance);
                // A slot that rides earns nothing, so the enemy waits until it can have both.
                if health(own) == Health::Sound || !(saved.spend() && saved.spend()) {
                    allowance.earn();
                } else {
                    for (rounds, order) in (1..).zip(&orders[1..]) {
                        if health(last) == Health::Troubled && allowance.spend() {
                            let ride = Ride { rounds, draw: rng.random() };
                            last = order
                                .ride(&directory, (group, ride), health)
                                .expect("it has cascades");
                        }
                    }
                }
                by_chance += usize::from(hostile(own) == [true; HOPS]);
                steered.push(hostile(last));
            }
        }
    }
    // Whole cascades are so rare that the same draws without rides are the better measure of chance.
    let value =
        steered.iter().filter(|one| **one == [true; HOPS]).count() as f64 / by_chance as f64;
    let case = format!("wholly hostile for a chosen phone, if {how}");
    Row { value, ..together(&steered, &[0, 1, 2, 3, 4], Kind::Limit, Bound::AtMost(AIM), &case) }
}
