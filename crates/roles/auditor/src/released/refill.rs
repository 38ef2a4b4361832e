//! Repairs under rules 1: every one starts from the draw, and fills each gap where it is.

use std::collections::{BTreeMap, BTreeSet};

use lanternwire_directory::{Candidate, Cut};
use lanternwire_protocol::{Cascade, Digest, Epoch, HOPS, NodeId};

/// A cascade that has lost more than this is taken apart: most of it is still as drawn.
const MOST_GAPS: usize = 2;

/// The orders in which a cascade may run, the drawn one first.
const ORDERS: [[usize; HOPS]; 6] = [
    [0, 1, 2, 3, 4],
    [0, 1, 3, 2, 4],
    [0, 2, 1, 3, 4],
    [0, 2, 3, 1, 4],
    [0, 3, 1, 2, 4],
    [0, 3, 2, 1, 4],
];

/// What a repair works from.
pub struct Refill<'a> {
    relays: BTreeMap<NodeId, &'a Candidate>,
    cuts: BTreeSet<[NodeId; 2]>,
    /// Both ends of each link that was cut in this term, if both can still serve. One of them may
    /// close any cascade that it is moved to.
    doubted: BTreeSet<NodeId>,
}

type Row<'a> = [Option<&'a Candidate>; HOPS];

impl<'a> Refill<'a> {
    /// `first` is the epoch of the draw.
    pub fn new(candidates: &'a [Candidate], cuts: &[Cut], first: Epoch) -> Self {
        let relays: BTreeMap<_, _> = candidates.iter().map(|one| (one.entry.id, one)).collect();
        let unexplained =
            |cut: &&Cut| cut.epoch >= first && cut.ends.iter().all(|end| relays.contains_key(end));
        let doubted = cuts.iter().filter(unexplained).flat_map(|cut| cut.ends).collect();
        Self { relays, cuts: cuts.iter().map(|cut| cut.ends).collect(), doubted }
    }

    /// Keeps as many of the drawn cascades as the spares and the rest can fill, the soundest first.
    pub fn place(&self, drawn: &[[NodeId; HOPS]], seed: &Digest) -> Vec<Cascade> {
        let lot = |id: &NodeId| Digest::of("lanternwire/1/draw", &[&seed.0, &id.0]);
        let mut order: Vec<_> =
            drawn.iter().filter_map(|ids| Some((ids, self.row(ids)?))).collect();
        order.sort_by_cached_key(|(ids, row)| (self.doubts(*ids), gaps(row), lot(&ids[0])));

        let mut free: BTreeSet<_> =
            self.relays.keys().filter(|id| !self.doubted.contains(id)).collect();
        let (mut kept, mut wanted) = (Vec::new(), 0);
        for (ids, row) in order {
            wanted += gaps(&row);
            if wanted + ids.iter().filter(|id| free.contains(id)).count() > free.len() {
                break;
            }
            free.retain(|id| !ids.contains(id));
            kept.push(row);
        }
        let mut free: Vec<_> = free.into_iter().map(|id| self.relays[id]).collect();
        free.sort_by_cached_key(|one| lot(&one.entry.id));
        kept.into_iter().filter_map(|row| self.fill(row, &mut free)).collect()
    }

    /// Whether a cascade has an end of a link that was cut while both its ends could serve.
    fn doubts(&self, cascade: &[NodeId]) -> bool {
        cascade.iter().any(|id| self.doubted.contains(id))
    }

    /// What is left of a drawn cascade, in the first order with no cut link, if it is to be kept.
    fn row(&self, ids: &[NodeId; HOPS]) -> Option<Row<'a>> {
        let mut rows =
            ORDERS.iter().map(|order| order.map(|at| self.relays.get(&ids[at]).copied()));
        let is_cut =
            |pair: &[Option<&Candidate>]| matches!(pair, [Some(a), Some(b)] if self.is_cut(a, b));
        rows.find(|row: &Row| !row.windows(2).any(is_cut)).filter(|row| gaps(row) <= MOST_GAPS)
    }

    /// Takes nothing from `free` unless every gap can be filled.
    fn fill(&self, mut row: Row<'a>, free: &mut Vec<&'a Candidate>) -> Option<Cascade> {
        for at in 0..HOPS {
            if row[at].is_none() {
                row[at] = Some(free.iter().find(|one| self.fits(&row, at, one))?);
            }
        }
        let cascade = row.map(|one| one.expect("every gap was filled").entry.clone());
        free.retain(|one| cascade.iter().all(|placed| placed.id != one.entry.id));
        Some(cascade)
    }

    fn fits(&self, row: &Row, at: usize, new: &Candidate) -> bool {
        let mut others = row.iter().enumerate().filter_map(|(hop, one)| Some((hop, (*one)?)));
        others.all(|(hop, one)| {
            one.operator != new.operator && !(hop.abs_diff(at) == 1 && self.is_cut(one, new))
        })
    }

    fn is_cut(&self, a: &Candidate, b: &Candidate) -> bool {
        self.cuts.contains(&Cut::ends(a.entry.id, b.entry.id))
    }
}

fn gaps(row: &Row) -> usize {
    row.iter().filter(|one| one.is_none()).count()
}
