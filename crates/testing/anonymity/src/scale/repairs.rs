//! A third of the relays bring about early epochs, by taking some of their own away or by stopping
//! honest ones, until they hold a whole cascade.

use std::collections::BTreeSet;

use lanternwire_directory::{Candidate, Refill, place, repair};
use lanternwire_machine::Rng;
use lanternwire_protocol::{Cascade, Digest, Epoch, HOPS, NodeId};
use rand::seq::IteratorRandom;
use rand::{Rng as _, SeedableRng};

use super::placement::together;
use super::{candidates, is_hostile};
use crate::{Bound, Effort, Job, Kind, job};

const TERMS: usize = 2000;

/// The relays of its own that the enemy takes away in a term. It can keep up under six: each
/// relay has a free lapse in 72 terms, and another in 25 for which it sits one out.
const SPENT: usize = 8;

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
    use Enemy::{Floods, Spends, Stops, Waits};
    let cases = [
        (Spends, Shipped, Kind::Limit, AtMost(1.7), "if they spend relays on repairs"),
        (Waits, Shipped, Kind::Limit, AtMost(2.0), "if a tenth of the honest fail as well"),
        (Stops, Shipped, Kind::Limit, AtMost(2.0), "if they can stop chosen relays too"),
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

/// Every cascade of every step of a term, as which of its relays are hostile. The repairs that may
/// come at any time all come before the first.
fn run(seed: u64, terms: usize, enemy: Enemy, design: Design) -> Vec<[bool; HOPS]> {
    let (rng, relays) = (&mut Rng::seed_from_u64(seed), candidates());
    let mut all = Vec::new();
    for _ in 0..terms {
        let drawn = place(relays.clone(), &[], &Digest(rng.random()));
        let (mut running, mut away) = (drawn.clone(), BTreeSet::new());
        if enemy == Enemy::Waits {
            let honest = drawn.iter().flatten().filter(|one| !is_hostile(one)).map(|one| one.id);
            away.extend(honest.clone().choose_multiple(rng, honest.count() / 10));
        }
        let holds_one = |running: &[Cascade]| running.iter().any(|one| hostile(one) == HOPS);
        if !holds_one(&drawn) {
            away.extend(spent(&drawn).take(SPENT));
        }
        for made in 1..=12 {
            if !holds_one(&running) || made == 1 && enemy == Enemy::Waits {
                match enemy {
                    Enemy::Spends | Enemy::Waits => {}
                    Enemy::Stops => away.extend(stopped(&running, HOPS - 1)),
                    Enemy::Floods => away = stopped(&running, HOPS - 2).collect(),
                }
                let (left, seed) = (without(&relays, &away), Digest(rng.random()));
                running = match design {
                    Design::Shipped => repair(&running, drawn.len(), &left, &[], &seed),
                    Design::Refilled => refill(&drawn, &left, &seed),
                    Design::Redrawn => place(left, &[], &seed),
                };
            }
            if made >= 4 {
                all.extend(running.iter().map(|one| one.each_ref().map(is_hostile)));
            }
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

fn hostile(cascade: &Cascade) -> usize {
    cascade.iter().filter(|relay| is_hostile(relay)).count()
}

/// An honest relay of each cascade that has at least this many hostile ones.
fn stopped(running: &[Cascade], least: usize) -> impl Iterator<Item = NodeId> {
    let hit = running.iter().filter(move |one| hostile(one) >= least);
    hit.filter_map(|one| Some(one.iter().find(|relay| !is_hostile(relay))?.id))
}

/// One from each of the cascades that leave the most hostile relays to be placed again, short of
/// those that are one relay from being whole.
fn spent(drawn: &[Cascade]) -> impl Iterator<Item = NodeId> {
    let mut mixed: Vec<_> = drawn.iter().filter(|one| hostile(one) < HOPS - 1).collect();
    mixed.sort_by_key(|one| std::cmp::Reverse(hostile(one)));
    let first = |one: &Cascade| Some(one.iter().find(|relay| is_hostile(relay))?.id);
    mixed.into_iter().filter_map(first)
}
