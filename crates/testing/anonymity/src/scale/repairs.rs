//! A third of the relays bring about early epochs, by taking some of their own away, by disputes or
//! by stopping honest ones, until they hold a whole cascade. Repairs take no time to speak of, so
//! what they then hold stands for the whole term: the resets, which only [`super::fishing`]
//! counts, are left out, and that helps the enemy.

use std::collections::{BTreeSet, VecDeque};

use lanternwire_auditor::Refill;
use lanternwire_directory::{Candidate, Rest, draw, repair};
use lanternwire_machine::Rng;
use lanternwire_protocol::{Cascade, Digest, Epoch, HOPS, NodeId};
use rand::seq::IteratorRandom;
use rand::{Rng as _, SeedableRng};

use super::placement::together;
use super::{candidates, is_hostile};
use crate::{Bound, Effort, Job, Kind, job};

const TERMS: usize = 2000;

/// The relays of its own that the enemy takes away in a term. It can keep up under eight: each
/// relay has a free lapse and a free setback in 72 terms, and a lapse in 25 for which it sits one out.
const SPENT: usize = 8;

/// The repairs after which the enemy gives a term up.
const REPAIRS: usize = 30;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Enemy {
    /// It spends relays, and no honest one fails.
    Spends,
    /// As well, a tenth of the honest relays fail as each term begins.
    Waits,
    /// As well, before each repair it stops the honest relay of every cascade that has only one.
    Stops,
    /// Before each repair it lets the last go, and stops one in every cascade with one or two.
    Floods,
    /// It disputes where it has most to gain, whenever none of its own is resting.
    Disputes,
}

#[derive(Clone, Copy)]
enum Design {
    Shipped,
    /// Each gap is filled where it is.
    Refilled,
    /// Each early epoch is a new draw.
    Redrawn,
}

pub fn jobs(effort: Effort) -> Vec<Job> {
    use Bound::{AtLeast, AtMost};
    use Design::{Redrawn, Refilled, Shipped};
    use Enemy::{Disputes, Floods, Spends, Stops, Waits};
    let cases = [
        (Spends, Shipped, Kind::Limit, AtMost(1.7), "if they spend relays on repairs"),
        (Waits, Shipped, Kind::Limit, AtMost(2.0), "if a tenth of the honest fail as well"),
        (Stops, Shipped, Kind::Limit, AtMost(2.0), "if they can stop chosen relays too"),
        (Disputes, Shipped, Kind::Limit, AtMost(2.0), "if they dispute to bring repairs about"),
        (Floods, Shipped, Kind::Limit, AtMost(2.1), "if they stop a dozen for every repair"),
        (Stops, Refilled, Kind::Control, AtLeast(4.0), "if stopped relays' gaps were filled"),
        (Spends, Redrawn, Kind::Control, AtLeast(1.5), "if early epochs were new draws"),
    ];
    let measure = |(enemy, design, kind, bound, name)| {
        job(move || {
            let cascades = run(effort.seed, effort.share(TERMS).max(600), enemy, design);
            together(&cascades, &[0, 1, 2, 3, 4], kind, bound, &format!("wholly hostile, {name}"))
        })
    };
    cases.map(measure).into()
}

/// Every cascade that each term ends with, as which of its relays are hostile.
fn run(seed: u64, terms: usize, enemy: Enemy, design: Design) -> Vec<[bool; HOPS]> {
    let (rng, everyone) = (&mut Rng::seed_from_u64(seed), candidates());
    let (mut all, mut rests) = (Vec::new(), VecDeque::<BTreeSet<NodeId>>::new());
    for _ in 0..terms {
        let relays = without(&everyone, &rests.iter().flatten().copied().collect());
        let drawn = draw(relays.clone(), &[], &Digest(rng.random()));
        let (mut running, mut away) = (drawn.clone(), BTreeSet::new());
        let holds_one = |running: &[Cascade]| running.iter().any(|one| hostile(one) == HOPS);
        if enemy == Enemy::Waits {
            let honest = drawn.iter().flatten().filter(|one| !is_hostile(one)).map(|one| one.id);
            away.extend(honest.clone().choose_multiple(rng, honest.count() / 10));
        }
        if !holds_one(&drawn) && matches!(enemy, Enemy::Spends | Enemy::Waits | Enemy::Stops) {
            away.extend(spent(&drawn).take(SPENT));
        }
        let mut were_away = BTreeSet::new();
        for _ in 0..REPAIRS {
            if !holds_one(&running) && relays.len() == everyone.len() {
                match enemy {
                    Enemy::Spends | Enemy::Waits => {}
                    Enemy::Stops => away.extend(stopped(&running, HOPS - 1)),
                    Enemy::Floods => away = stopped(&running, HOPS - 2).collect(),
                    Enemy::Disputes => away.extend(disputed(&running)),
                }
            }
            let is_broken = running.iter().flatten().any(|relay| away.contains(&relay.id));
            if !is_broken && (holds_one(&running) || matches!(design, Design::Shipped)) {
                break;
            }
            let (left, seed) = (without(&relays, &away), Digest(rng.random()));
            running = match design {
                Design::Shipped => repair(&running, drawn.len(), &left, &were_away, &[], &seed),
                Design::Refilled => refill(&drawn, &left, &seed),
                Design::Redrawn => draw(left, &[], &seed),
            };
            were_away.clone_from(&away);
        }
        all.extend(running.iter().map(|one| one.each_ref().map(is_hostile)));
        if enemy == Enemy::Disputes {
            rests.push_front(away);
            rests.truncate(Rest::TERMS as usize);
        }
    }
    all
}

pub(super) fn without(relays: &[Candidate], away: &BTreeSet<NodeId>) -> Vec<Candidate> {
    relays.iter().filter(|one| !away.contains(&one.entry.id)).cloned().collect()
}

fn refill(drawn: &[Cascade], left: &[Candidate], seed: &Digest) -> Vec<Cascade> {
    let ids: Vec<_> = drawn.iter().map(|one| one.each_ref().map(|relay| relay.id)).collect();
    Refill::new(left, &[], Epoch(0)).place(&ids, seed)
}

pub(super) fn hostile(cascade: &Cascade) -> usize {
    cascade.iter().filter(|relay| is_hostile(relay)).count()
}

/// An honest relay of each cascade that has at least this many hostile ones.
fn stopped(running: &[Cascade], least: usize) -> impl Iterator<Item = NodeId> {
    let hit = running.iter().filter(move |one| hostile(one) >= least);
    hit.filter_map(|one| Some(one.iter().find(|relay| !is_hostile(relay))?.id))
}

/// A hostile relay and an honest neighbour, in each cascade that has three hostile ones, or
/// failing that two.
pub(super) fn disputed(running: &[Cascade]) -> impl Iterator<Item = NodeId> {
    let most = running.iter().map(hostile).filter(|count| (2..HOPS - 1).contains(count)).max();
    let hit = running.iter().filter(move |one| Some(hostile(one)) == most);
    let link =
        hit.filter_map(|one| one.windows(2).find(|two| is_hostile(&two[0]) != is_hostile(&two[1])));
    link.flatten().map(|relay| relay.id)
}

/// One from each of the cascades that leave the most hostile relays to be placed again, short of
/// those that are one relay from being whole.
fn spent(drawn: &[Cascade]) -> impl Iterator<Item = NodeId> {
    let mut mixed: Vec<_> = drawn.iter().filter(|one| hostile(one) < HOPS - 1).collect();
    mixed.sort_by_key(|one| std::cmp::Reverse(hostile(one)));
    let first = |one: &Cascade| Some(one.iter().find(|relay| is_hostile(relay))?.id);
    mixed.into_iter().filter_map(first)
}
