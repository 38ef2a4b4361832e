//! An enemy makes a chosen phone ride whenever that would take it through a wholly hostile cascade.

use lanternwire_directory::place;
use lanternwire_founding::{Coalition, Spec};
use lanternwire_machine::Rng;
use lanternwire_protocol::{Digest, Directory, GROUPS, Group, HOPS, Order, Params, Roster, Round};
use rand::{Rng as _, SeedableRng};

use super::fishing::AIM;
use super::placement::together;
use super::{candidates, is_hostile};
use crate::{Bound, Effort, Job, Kind, Row, job};

const TERMS: usize = 1000;

/// The slots of each term, for one phone of each lane.
const SLOTS: usize = 20;

/// Whether it can force a ride, given which relays of the slot's own cascade are hostile.
type Power = fn(&[bool; HOPS]) -> bool;

pub fn jobs(effort: Effort) -> Vec<Job> {
    let ways: [(_, Power); 2] =
        [("hostile entries force rides", |own| own[0]), ("any slot can be made to ride", |_| true)];
    ways.map(|(how, can_force)| job(move || measure(effort, how, can_force))).into()
}

fn measure(effort: Effort, how: &str, can_force: Power) -> Row {
    let rng = &mut Rng::seed_from_u64(effort.seed);
    let coalition = Coalition::generate(Spec::named(Params::default(), 1, 0, 0), rng);
    let founding = Roster::founding(&coalition.expect("the genesis is valid").network);
    let (mut steered, mut by_chance) = (Vec::new(), 0);
    for _ in 0..effort.share(TERMS) {
        let seed = Digest(rng.random());
        let cascades = place(candidates(), &[], &seed);
        let directory = Directory { seed, cascades, ..Directory::clone(&founding) };
        let hostile =
            |cascade: u16| directory.cascades[usize::from(cascade)].each_ref().map(is_hostile);
        for _ in 0..SLOTS {
            let round = Round(rng.random_range(0..1 << 30));
            let order =
                |ride| Order::new(&directory, round + u64::from(ride)).expect("it has cascades");
            let orders = Vec::from_iter((0..=Order::ride_rounds(&directory)).map(order));
            for lane in 0..directory.params.lanes {
                let group = Group { lane, index: rng.random_range(0..GROUPS) };
                let own = hostile(orders[0].cascade(group, 0));
                let rides = (1..)
                    .zip(&orders[1..])
                    .filter_map(|(ride, order)| order.rides(&directory, group, ride).next());
                let whole = rides.map(hostile).find(|one| *one == [true; HOPS] && can_force(&own));
                by_chance += usize::from(own == [true; HOPS]);
                steered.push(whole.unwrap_or(own));
            }
        }
    }
    // Whole cascades are so rare that the same draws without rides are the better measure of chance.
    let value =
        steered.iter().filter(|one| **one == [true; HOPS]).count() as f64 / by_chance as f64;
    let case = format!("wholly hostile for a chosen phone, if {how}");
    Row { value, ..together(&steered, &[0, 1, 2, 3, 4], Kind::Limit, Bound::AtMost(AIM), &case) }
}
