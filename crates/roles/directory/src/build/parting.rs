//! Keeps the ends of a cut link from being neighbours, by the order of their cascade alone.
//!
//! Anyone can cut its own links. If a cut moved a relay to another cascade, hostile relays could
//! cut their way towards each other, or turn out a cascade's one honest relay. And if it reordered a
//! running cascade, they could cut their way to its ends. So cuts count only where relays are dealt.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use lanternwire_protocol::{Cascade, Digest, HOPS, Hop, NodeId};

use super::{Candidate, ids, place, providers};
use crate::Cut;

/// For each position, the one that its relay comes from.
type Order = [usize; HOPS];

/// Every order. Those that keep the entry come first, and among them those that keep the exit: one
/// cut never moves either, since these two places see the most.
static ORDERS: LazyLock<Vec<Order>> = LazyLock::new(|| {
    let digits = |number: usize| std::array::from_fn(|at| number / HOPS.pow(at as u32) % HOPS);
    let all = (0..HOPS.pow(HOPS as u32)).map(digits);
    let mut orders: Vec<Order> = all.filter(|one| (0..HOPS).all(|at| one.contains(&at))).collect();
    let moves = |order: &Order, hop: Hop| order[hop.index()] != hop.index();
    orders.sort_by_key(|order| (moves(order, Hop::ENTRY), moves(order, Hop::EXIT), *order));
    orders
});

pub struct Parting {
    /// The ends of the standing cuts.
    cuts: BTreeSet<[NodeId; 2]>,
    /// The orders that a cascade may take.
    orders: &'static [Order],
}

/// A network keeps this many cascades even if their cuts can't be parted.
const FEWEST: usize = 2;

/// A term's first cascades.
pub fn draw(candidates: Vec<Candidate>, cuts: &[Cut], seed: &Digest) -> Vec<Cascade> {
    Parting::new(cuts).sift(deal(candidates, cuts, seed))
}

/// Cuts have a say in who shares a cascade only if no order could part them all.
pub fn deal(candidates: Vec<Candidate>, cuts: &[Cut], seed: &Digest) -> Vec<Cascade> {
    let parting = Parting::new(cuts);
    let mut cascades = place(candidates.clone(), &[], seed);
    if !cascades.iter().all(|cascade| parting.can_part(ids(cascade))) {
        cascades = place(candidates.clone(), cuts, seed);
    }
    let cascades = providers::scatter(&cascades, &candidates, &parting);
    cascades.into_iter().map(|cascade| parting.part(cascade)).collect()
}

impl Parting {
    pub fn new(cuts: &[Cut]) -> Self {
        Self { cuts: cuts.iter().map(|cut| cut.ends).collect(), orders: &ORDERS }
    }

    /// One that leaves every relay in its position.
    pub fn fixed(cuts: &[Cut]) -> Self {
        Self { orders: &ORDERS[..1], ..Self::new(cuts) }
    }

    /// The links that are cut, in this order.
    fn cuts_in(&self, relays: [NodeId; HOPS]) -> usize {
        relays.windows(2).filter(|pair| self.cuts.contains(&Cut::ends(pair[0], pair[1]))).count()
    }

    pub fn can_part(&self, relays: [NodeId; HOPS]) -> bool {
        self.order(relays).is_some()
    }

    /// The same five in the first order that has no cut link, or else as they are.
    pub fn part(&self, cascade: Cascade) -> Cascade {
        let order = self.order(ids(&cascade));
        order.map(|order| order.map(|at| cascade[at].clone())).unwrap_or(cascade)
    }

    /// Leaves out the cascades that still have a cut link, but for the first that make up `FEWEST`.
    pub fn sift(&self, mut cascades: Vec<Cascade>) -> Vec<Cascade> {
        let is_sound = |one: &Cascade| self.cuts_in(ids(one)) == 0;
        let mut lacking = cascades.iter().filter(|one| is_sound(one)).count()..FEWEST;
        cascades.retain(|one| is_sound(one) || lacking.next().is_some());
        cascades
    }

    fn order(&self, relays: [NodeId; HOPS]) -> Option<&'static Order> {
        self.orders.iter().find(|order| self.cuts_in(order.map(|at| relays[at])) == 0)
    }
}
