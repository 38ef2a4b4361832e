//! A third of the relays bring about every early epoch that the rules allow, by taking some of
//! their own away for its length, until they hold a whole cascade.

use std::collections::BTreeSet;

use lanternwire_directory::{Candidate, Repair, Term, place};
use lanternwire_machine::Rng;
use lanternwire_protocol::{Cascade, Digest, Epoch, HOPS, NodeId};
use rand::seq::IteratorRandom;
use rand::{Rng as _, SeedableRng};

use super::placement::together;
use super::{candidates, is_hostile};
use crate::{Bound, Effort, Job, Kind, job};

const TERMS: usize = 2000;

/// Relays to take away for a tenth of the cascades to be gained.
const SPENT: usize = 8;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Case {
    /// No honest relay fails.
    Sound,
    /// A tenth of the honest relays fail as each term begins.
    Failing,
    /// The enemy stops the honest relay of every cascade that has only one.
    Stopped,
    /// As `Sound`, but each early epoch is a new draw.
    Redrawn,
}

pub fn jobs(effort: Effort) -> Vec<Job> {
    let cases = [
        (Case::Sound, Kind::Defence, Bound::AtMost(1.25), "if they spend relays on repairs"),
        (Case::Failing, Kind::Limit, Bound::AtMost(3.0), "if a tenth of the honest fail as well"),
        (Case::Stopped, Kind::Limit, Bound::AtMost(9.0), "if they can stop chosen relays too"),
        (Case::Redrawn, Kind::Control, Bound::AtLeast(1.5), "if early epochs were new draws"),
    ];
    let measure = |(case, kind, bound, name)| {
        job(move || {
            let cascades = run(effort.seed, effort.share(TERMS).max(600), case);
            together(&cascades, &[0, 1, 2, 3, 4], kind, bound, &format!("wholly hostile, {name}"))
        })
    };
    cases.map(measure).into()
}

/// Every cascade of every sixth of a term, as which of its relays are hostile.
fn run(seed: u64, terms: usize, case: Case) -> Vec<[bool; HOPS]> {
    let (rng, relays) = (&mut Rng::seed_from_u64(seed), candidates());
    let mut all = Vec::new();
    for _ in 0..terms {
        let drawn = place(relays.clone(), &[], &Digest(rng.random()));
        let left = without(&relays, &(&failed(&drawn, case, rng) | &spent(&drawn)));
        let mut running = drawn.clone();
        for _ in 0..Term::MOST_REPAIRS {
            if running.iter().all(|one| hostile(one) < HOPS) {
                running = match case {
                    Case::Redrawn => place(left.clone(), &[], &Digest(rng.random())),
                    _ => repair(&drawn, &left, rng),
                };
            }
            all.extend(running.iter().map(|one| one.each_ref().map(is_hostile)));
        }
    }
    all
}

pub(super) fn without(relays: &[Candidate], away: &BTreeSet<NodeId>) -> Vec<Candidate> {
    relays.iter().filter(|one| !away.contains(&one.entry.id)).cloned().collect()
}

pub(super) fn repair(drawn: &[Cascade], left: &[Candidate], rng: &mut Rng) -> Vec<Cascade> {
    let ids: Vec<_> = drawn.iter().map(|one| one.each_ref().map(|relay| relay.id)).collect();
    Repair::new(left, &[], Epoch(0)).place(&ids, &Digest(rng.random()))
}

fn hostile(cascade: &Cascade) -> usize {
    cascade.iter().filter(|relay| is_hostile(relay)).count()
}

fn failed(drawn: &[Cascade], case: Case, rng: &mut Rng) -> BTreeSet<NodeId> {
    let hit = drawn.iter().filter(|one| case != Case::Stopped || hostile(one) == HOPS - 1);
    let honest: Vec<_> = hit.flatten().filter(|one| !is_hostile(one)).map(|one| one.id).collect();
    let count = match case {
        Case::Sound | Case::Redrawn => 0,
        Case::Failing => honest.len() / 10,
        Case::Stopped => honest.len(),
    };
    honest.into_iter().choose_multiple(rng, count).into_iter().collect()
}

/// One from each of the cascades that leave the most hostile relays to fill gaps with, short of
/// those that are one relay from being whole.
fn spent(drawn: &[Cascade]) -> BTreeSet<NodeId> {
    let mut mixed: Vec<_> = drawn.iter().filter(|one| hostile(one) < HOPS - 1).collect();
    mixed.sort_by_key(|one| std::cmp::Reverse(hostile(one)));
    let first = |one: &Cascade| Some(one.iter().find(|relay| is_hostile(relay))?.id);
    mixed.into_iter().filter_map(first).take(SPENT).collect()
}
