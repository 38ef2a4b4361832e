//! A third of the relays cut their own links all through a term, which costs them nothing. Two
//! cuts can give a cascade another exit and three another entry. Four break it, and a repair then
//! spreads its relays. See `journal/bugs/cuts-can-choose-the-exit.md`.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use lanternwire_directory::{Cut, Term, draw, repair};
use lanternwire_machine::Rng;
use lanternwire_protocol::{Cascade, Digest, Epoch, HOPS, NodeId, Params};
use rand::seq::IndexedRandom;
use rand::{Rng as _, SeedableRng};

use super::fishing::{AIM, PACKETS};
use super::placement::together;
use super::repairs::hostile;
use super::{candidates, is_hostile};
use crate::{Bound, Effort, Job, Kind, job};

const TERMS: usize = 200;

/// From a cut to the start of the repair that parts it.
const STEP: u64 = 8;

type Cuts = BTreeMap<[NodeId; 2], Cut>;

#[derive(Clone, Copy)]
enum Enemy {
    /// It wants the entry and the exit of as many cascades as it can get.
    Ends,
    /// It breaks cascades until it holds a whole one.
    Whole,
}

pub fn jobs(effort: Effort) -> Vec<Job> {
    let cases: [(_, &[usize], _, _); 2] = [
        (Enemy::Ends, &[0, 4], 1.1, "a hostile entry and exit, if they cut their way to the ends"),
        (Enemy::Whole, &[0, 1, 2, 3, 4], AIM, "wholly hostile, if they break cascades by cuts"),
    ];
    let measure = |(enemy, hops, aim, case)| {
        job(move || {
            let rng = &mut Rng::seed_from_u64(effort.seed);
            let all: Vec<_> = (0..effort.share(TERMS)).flat_map(|_| term(enemy, rng)).collect();
            together(&all, hops, Kind::Limit, Bound::Missed { aim, most: 4.5 }, case)
        })
    };
    cases.map(measure).into()
}

/// Each packet's cascade, as which of its relays are hostile.
fn term(enemy: Enemy, rng: &mut Rng) -> Vec<[bool; HOPS]> {
    let (rounds, relays) = (Params::default().epoch_rounds, candidates());
    let drawn = draw(relays.clone(), &[], &Digest(rng.random()));
    let links = drawn.iter().flat_map(|one| one.windows(2));
    let links: BTreeSet<_> = links.map(|two| Cut::ends(two[0].id, two[1].id)).collect();
    let fives = drawn.iter().map(|one| one.each_ref().map(|relay| relay.id)).collect();
    let (mut term, mut running) = (Term { drawn: fives, ..Term::default() }, drawn.clone());
    let (mut all, mut cuts) = (Vec::new(), Cuts::new());
    for epoch in (1..=rounds / STEP).map(Epoch) {
        let taken = (0..STEP as usize * PACKETS).filter_map(|_| running.choose(rng));
        all.extend(taken.map(|one| one.each_ref().map(is_hostile)));
        let new = enemy.cuts(&running, &cuts);
        let begins_stint = epoch.0 * STEP % Term::stint(rounds) < STEP;
        if begins_stint {
            term.rebuilt = 0;
        } else if new.is_empty() {
            continue;
        }
        cuts.retain(|_, cut| cut.drawn || epoch <= cut.epoch + Cut::EPOCHS);
        let cut = |ends| (ends, Cut { ends, epoch, drawn: links.contains(&ends) });
        cuts.extend(new.into_iter().map(cut));
        let base = if begins_stint && term.is_patched(&running) { &drawn } else { &running };
        let (cuts, seed) = (Vec::from_iter(cuts.values().copied()), Digest(rng.random()));
        running = term.ration(base, &relays, 0, |kept, most| {
            repair(kept, most.min(drawn.len()), &relays, &BTreeSet::new(), &cuts, &seed)
        });
    }
    all
}

impl Enemy {
    fn cuts(self, running: &[Cascade], cuts: &Cuts) -> Vec<[NodeId; 2]> {
        let holds_one = running.iter().any(|one| hostile(one) == HOPS);
        let is_wanted = |one: &&Cascade| match self {
            Self::Ends => !(is_hostile(&one[0]) && is_hostile(&one[HOPS - 1])),
            // One of its own may take the fifth place where it has four.
            Self::Whole => !holds_one && hostile(one) < HOPS - 1,
        };
        running
            .iter()
            .filter(is_wanted)
            .filter_map(|one| self.cuts_in(one, cuts))
            .flatten()
            .collect()
    }

    /// The next links to cut: those of its relay that has got furthest.
    fn cuts_in(self, cascade: &Cascade, cuts: &Cuts) -> Option<Vec<[NodeId; 2]>> {
        let link = |a: usize, b: usize| Cut::ends(cascade[a].id, cascade[b].id);
        let made = |at| (0..HOPS).filter(|mate| cuts.contains_key(&link(at, *mate))).count();
        let places = match self {
            Self::Ends => 1..HOPS - 1,
            Self::Whole => 0..HOPS,
        };
        let own = places.filter(|at| is_hostile(&cascade[*at]));
        let at = own.max_by_key(|at| (made(*at), Reverse(at.abs_diff(HOPS / 2))))?;
        let mut mates: Vec<_> = (0..HOPS).filter(|mate| mate.abs_diff(at) == 1).collect();
        // A third cut makes it an end, and a fourth would break the cascade.
        if matches!(self, Self::Ends) && made(at) == 2 {
            mates.sort_by_key(|mate| (is_hostile(&cascade[*mate]), *mate == 0));
            mates.truncate(1);
        }
        Some(mates.into_iter().map(|mate| link(at, mate)).collect())
    }
}
