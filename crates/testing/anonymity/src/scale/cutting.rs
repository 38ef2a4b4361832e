//! A third of the relays lose batches on their own links all through a term. The cuts wait for the
//! draw, so within the term only the dispute that follows moves anyone, and that rests them.

use std::collections::{BTreeMap, BTreeSet};

use lanternwire_directory::{Term, draw, repair};
use lanternwire_machine::Rng;
use lanternwire_protocol::{Cascade, Digest, HOPS, NodeId, Params};
use rand::seq::IndexedRandom;
use rand::{Rng as _, SeedableRng};

use super::fishing::{AIM, PACKETS};
use super::placement::together;
use super::repairs::{hostile, without};
use super::{candidates, is_hostile};
use crate::{Bound, Effort, Job, Kind, job};

const TERMS: usize = 400;

/// From a lost batch to the start of the repair that follows.
const STEP: u64 = 4;

#[derive(Clone, Copy, PartialEq)]
enum Aim {
    /// The entry and the exit of as many cascades as it can get.
    Ends,
    Whole,
}

/// Every term is its first, so each of its relays has a short rest in hand.
#[derive(Clone, Copy)]
struct Enemy {
    aim: Aim,
    /// Whether it pleads a setback, and so rests alone.
    pleads: bool,
    /// Whether it breaks only cascades that have much to give, and risks no long rest.
    is_thrifty: bool,
    /// Whether it then spares those in which it has one end.
    keeps_ends: bool,
    /// The most cascades that it breaks for one repair.
    most: usize,
}

pub fn jobs(effort: Effort) -> Vec<Job> {
    let ways = [
        (false, true, 6, "cut links while their rests are short"),
        (true, true, 6, "do that and plead"),
        (false, false, 6, "cut six links for each repair"),
        (false, false, usize::MAX, "cut every link that helps"),
    ];
    let measure = move |aim, keeps_ends, (pleads, is_thrifty, most, how)| {
        job(move || {
            let (hops, bound, what): (&[usize], _, _) = match aim {
                Aim::Ends => (&[0, 4], 1.1, "a hostile entry and exit"),
                Aim::Whole => (&[0, 1, 2, 3, 4], AIM, "wholly hostile"),
            };
            let (rng, enemy) = (
                &mut Rng::seed_from_u64(effort.seed),
                Enemy { aim, pleads, is_thrifty, keeps_ends, most },
            );
            let bound = match keeps_ends {
                true => Bound::AtMost(bound),
                false => Bound::Missed { aim: bound, most: 1.35 },
            };
            // These are near their aim, and fewer terms would not show on which side.
            let is_close = aim == Aim::Ends && is_thrifty && !pleads;
            let terms = if is_close { TERMS } else { effort.share(TERMS).max(100) };
            let all = Vec::from_iter((0..terms).flat_map(|_| enemy.term(rng)));
            together(&all, hops, Kind::Limit, bound, &format!("{what}, if they {how}"))
        })
    };
    let bolder = measure(Aim::Ends, false, (false, true, 6, "also give up single ends for that"));
    let each = |aim| ways.map(|way| measure(aim, true, way));
    [Aim::Ends, Aim::Whole].into_iter().flat_map(each).chain([bolder]).collect()
}

impl Enemy {
    /// Each packet's cascade, as which of its relays are hostile.
    fn term(self, rng: &mut Rng) -> Vec<[bool; HOPS]> {
        let (rounds, relays) = (Params::default().epoch_rounds, candidates());
        let drawn = draw(relays.clone(), &[], &Digest(rng.random()));
        let fives = drawn.iter().map(|one| one.each_ref().map(|relay| relay.id)).collect();
        let (mut term, mut running) = (Term { drawn: fives, ..Term::default() }, drawn.clone());
        let (mut all, mut rested, mut were_away) = (Vec::new(), BTreeMap::new(), BTreeSet::new());
        for round in (STEP..=rounds).step_by(STEP as usize) {
            let taken = (0..STEP as usize * PACKETS).filter_map(|_| running.choose(rng));
            all.extend(taken.map(|one| one.each_ref().map(is_hostile)));
            let begins_stint = round % Term::stint(rounds) < STEP;
            let lost = if begins_stint { Vec::new() } else { self.losses(&running, &rested) };
            for ends in &lost {
                let ends = &ends[..2 - usize::from(self.pleads)];
                let is_first = ends.iter().all(|end| !rested.contains_key(end));
                let until = if is_first { Term::short_rest(round, rounds) } else { u64::MAX };
                rested.extend(ends.iter().map(|end| (*end, until)));
            }
            let away = rested.iter().filter(|(_, until)| **until > round).map(|one| *one.0);
            let away = BTreeSet::from_iter(away);
            if away == were_away && !begins_stint {
                continue;
            }
            term.rebuilt *= u8::from(!begins_stint);
            let base = if begins_stint && term.is_patched(&running) { &drawn } else { &running };
            let is_broken = |one: &&Cascade| one.iter().any(|relay| away.contains(&relay.id));
            let paid = if self.pleads { 0 } else { base.iter().filter(is_broken).count() };
            let (left, seed) = (without(&relays, &away), Digest(rng.random()));
            running = term.ration(base, &left, paid, |kept, most| {
                repair(kept, most.min(drawn.len()), &left, &BTreeSet::new(), &[], &seed)
            });
            were_away = away;
        }
        all
    }

    /// The links on which it loses a batch next, its own end first. It breaks the cascades that
    /// give it least for the relays that it has there, and spends fresh relays first.
    fn losses(self, running: &[Cascade], rested: &BTreeMap<NodeId, u64>) -> Vec<[NodeId; 2]> {
        let holds_one = running.iter().any(|one| hostile(one) == HOPS);
        let worth = |one: &Cascade| match self.aim {
            Aim::Ends if is_hostile(&one[0]) && is_hostile(&one[HOPS - 1]) => 0,
            Aim::Ends
                if self.is_thrifty
                    && self.keeps_ends
                    && (is_hostile(&one[0]) || is_hostile(&one[HOPS - 1])) =>
            {
                0
            }
            Aim::Ends => one[1..HOPS - 1].iter().filter(|relay| is_hostile(relay)).count(),
            // One of its own may take the fifth place where it has four.
            Aim::Whole if holds_one || hostile(one) >= HOPS - 1 => 0,
            Aim::Whole => hostile(one),
        };
        let least = match self.aim {
            _ if !self.is_thrifty => 1,
            Aim::Ends => 2,
            Aim::Whole => 3,
        };
        let mut wanted = Vec::from_iter(running.iter().filter(|one| worth(one) >= least));
        wanted.sort_by_key(|one| std::cmp::Reverse(worth(one)));
        let link = |one: &&Cascade| {
            let links = one.windows(2).flat_map(|two| [[&two[0], &two[1]], [&two[1], &two[0]]]);
            let own = links.filter(|[own, other]| is_hostile(own) && !is_hostile(other));
            let ends = own.map(|ends| ends.map(|relay| relay.id));
            let has_rested = |ends: &[NodeId; 2]| rested.contains_key(&ends[0]);
            ends.min_by_key(has_rested).filter(|ends| !self.is_thrifty || !has_rested(ends))
        };
        wanted.iter().filter_map(link).take(self.most).collect()
    }
}
