//! Draws the cascades from the seed.
//!
//! The seed alone gives each relay its position. Operators and cuts only move it between
//! cascades, so neither can be used to become an entry or an exit.

use std::collections::{BTreeMap, BTreeSet};

use lanternwire_protocol::{Cascade, Digest, HOPS, NodeId, RelayEntry};

use crate::Cut;

/// A live relay in good standing.
#[derive(Clone, Debug)]
pub struct Candidate {
    pub entry: RelayEntry,
    /// In the form in which names are compared.
    pub operator: String,
    pub provider: Option<String>,
}

/// Indexes into the drawn order of candidates.
type Row = [usize; HOPS];

/// As many cascades as can be made with at most one relay of an operator in each. A cut that no
/// swap can mend is left in place: small networks would otherwise run out of cascades.
pub fn place(mut candidates: Vec<Candidate>, cuts: &[Cut], seed: &Digest) -> Vec<Cascade> {
    candidates
        .sort_by_cached_key(|one| Digest::of("lanternwire/1/draw", &[&seed.0, &one.entry.id.0]));
    let (chosen, spares) = choose(&candidates);
    let mut grid = Grid {
        rows: separate_operators(&candidates, &chosen),
        spares,
        candidates: &candidates,
        cuts: cuts.iter().map(|cut| cut.ends).collect(),
    };
    while grid.mend() {}
    grid.rows.iter().map(|row| row.map(|relay| candidates[relay].entry.clone())).collect()
}

/// Splits the candidates into whole cascades' worth, with no operator more often than there are
/// cascades, and the rest.
fn choose(candidates: &[Candidate]) -> (Vec<usize>, Vec<usize>) {
    let mut counts: BTreeMap<&str, usize> = BTreeMap::new();
    let mut rank = |one| *counts.entry(one).and_modify(|count| *count += 1).or_default();
    let ranks: Vec<_> = candidates.iter().map(|one| rank(&one.operator)).collect();
    let fits = |count: &usize| ranks.iter().filter(|rank| *rank < count).count() >= count * HOPS;
    let cascades = (0..=candidates.len() / HOPS).rev().find(fits).unwrap_or(0);
    let eligible = (0..candidates.len()).filter(|relay| ranks[*relay] < cascades);
    let chosen: Vec<_> = eligible.take(cascades * HOPS).collect();
    let spares = (0..candidates.len()).filter(|one| chosen.binary_search(one).is_err()).collect();
    (chosen, spares)
}

/// Gives the n-th chosen relay position n mod 5, and a cascade without another of its operator's.
///
/// This is edge colouring of the bipartite graph of positions and operators, by König's method:
/// when a relay's cascade already has its operator, two cascades trade the relays on one
/// alternating path. It always succeeds.
fn separate_operators(candidates: &[Candidate], chosen: &[usize]) -> Vec<Row> {
    let mut rows = vec![[None::<usize>; HOPS]; chosen.len() / HOPS];
    let position_of = |row: &[Option<usize>; HOPS], like: usize| {
        let same = |one: usize| candidates[one].operator == candidates[like].operator;
        row.iter().position(|one| one.is_some_and(same))
    };
    for (index, &relay) in chosen.iter().enumerate() {
        let position = index % HOPS;
        let here = rows.iter().position(|row| row[position].is_none()).expect("each has a place");
        let there = (here..rows.len())
            .chain(0..here)
            .find(|row| position_of(&rows[*row], relay).is_none())
            .expect("no operator has more relays than there are cascades");
        let mut path = Vec::new();
        let mut next = position_of(&rows[here], relay);
        while let Some(at) = next {
            path.push(at);
            next = rows[there][at].and_then(|incoming| position_of(&rows[here], incoming));
        }
        for at in path {
            (rows[here][at], rows[there][at]) = (rows[there][at], rows[here][at]);
        }
        rows[here][position] = Some(relay);
    }
    rows.into_iter().map(|row| row.map(|one| one.expect("every place was filled"))).collect()
}

struct Grid<'a> {
    rows: Vec<Row>,
    spares: Vec<usize>,
    candidates: &'a [Candidate],
    cuts: BTreeSet<[NodeId; 2]>,
}

impl Grid<'_> {
    /// One pass. Returns whether it left fewer cuts in the cascades.
    fn mend(&mut self) -> bool {
        let mut mended = false;
        for row in 0..self.rows.len() {
            for link in 1..HOPS {
                let ends = [link, link - 1];
                mended |= self.is_cut(&self.rows[row], link)
                    && (ends.iter().any(|at| self.swap(row, *at))
                        || ends.iter().any(|at| self.replace(row, *at)));
            }
        }
        mended
    }

    /// Trades with the same position in the next cascade for which that leaves fewer cuts.
    fn swap(&mut self, row: usize, at: usize) -> bool {
        for other in (row + 1..self.rows.len()).chain(0..row) {
            let (mut ours, mut theirs) = (self.rows[row], self.rows[other]);
            std::mem::swap(&mut ours[at], &mut theirs[at]);
            if self.is_better(&ours, row)
                && self.is_diverse(&theirs)
                && self.cuts_in(&theirs) <= self.cuts_in(&self.rows[other])
            {
                (self.rows[row], self.rows[other]) = (ours, theirs);
                return true;
            }
        }
        false
    }

    /// Gives the place to a relay that was left over. The one that leaves stays out.
    fn replace(&mut self, row: usize, at: usize) -> bool {
        for (index, spare) in self.spares.iter().enumerate() {
            let mut ours = self.rows[row];
            ours[at] = *spare;
            if self.is_better(&ours, row) {
                self.rows[row] = ours;
                self.spares.remove(index);
                return true;
            }
        }
        false
    }

    fn is_better(&self, new: &Row, row: usize) -> bool {
        self.is_diverse(new) && self.cuts_in(new) < self.cuts_in(&self.rows[row])
    }

    fn is_cut(&self, row: &Row, link: usize) -> bool {
        let id = |at: usize| self.candidates[row[at]].entry.id;
        self.cuts.contains(&Cut::ends(id(link - 1), id(link)))
    }

    fn cuts_in(&self, row: &Row) -> usize {
        (1..HOPS).filter(|link| self.is_cut(row, *link)).count()
    }

    fn is_diverse(&self, row: &Row) -> bool {
        let operator = |at: usize| &self.candidates[row[at]].operator;
        (1..HOPS).all(|a| (0..a).all(|b| operator(a) != operator(b)))
    }
}
