//! A third of the relays cut every link that joins one of them to an honest relay, in every epoch,
//! so that mending brings them together.

use std::collections::{BTreeMap, BTreeSet};

use lanternwire_directory::{Cut, draw, place, repair};
use lanternwire_machine::Rng;
use lanternwire_protocol::{Cascade, Digest, Epoch, HOPS};
use rand::seq::IteratorRandom;
use rand::{Rng as _, SeedableRng};

use super::repairs::without;
use super::{HOSTILE, RELAYS, candidates, is_hostile};
use crate::report::Score;
use crate::{Bound, Effort, Job, Kind, Row, Unit, job};

pub const QUESTION: &str = "Can hostile relays steer their placement?";

const EPOCHS: usize = 1000;

pub fn jobs(effort: Effort) -> Vec<Job> {
    let steer = move || {
        let cascades = run(effort.seed, EPOCHS, Lapse::Shipped, 0);
        let share = f64::from(HOSTILE) / f64::from(RELAYS);
        let entries = Score::of(cascades.iter().map(|one| one[0]));
        let both = "cascades with a hostile entry and exit, against chance";
        let all = "wholly hostile cascades, against chance";
        vec![
            entries.within(Kind::Defence, share, QUESTION, "entries that are hostile"),
            together(&cascades, &[0, 4], Kind::Limit, Bound::AtMost(1.1), both),
            together(&cascades, &[0, 1, 2, 3, 4], Kind::Limit, Bound::AtMost(2.0), all),
        ]
    };
    let control = move || {
        let (cascades, case) = (
            run(effort.seed, effort.share(EPOCHS).max(300), Lapse::Never, 0),
            "wholly hostile cascades, if cuts were mended by swaps for ever",
        );
        together(&cascades, &[0, 1, 2, 3, 4], Kind::Control, Bound::AtLeast(5.0), case)
    };
    // The cuts of any more repairs than these would have lapsed by the draw.
    let repaired = move || {
        let (cascades, case) = (
            run(effort.seed, EPOCHS, Lapse::Shipped, Cut::EPOCHS),
            "wholly hostile, if they cut repairs' links too",
        );
        together(&cascades, &[0, 1, 2, 3, 4], Kind::Limit, Bound::AtMost(2.0), case)
    };
    let piled = move || {
        let (cascades, case) = (
            run(effort.seed, effort.share(100), Lapse::ByDraws, 100),
            "wholly hostile, if the cuts of a hundred repairs a term all stood",
        );
        together(&cascades, &[0, 1, 2, 3, 4], Kind::Control, Bound::AtLeast(3.0), case)
    };
    vec![job(steer), job(repaired), job(control), job(piled)]
}

/// What ends a cut.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Lapse {
    Shipped,
    /// Draws do, and no number of repairs.
    ByDraws,
    /// Nothing does, and draws mend cuts by swaps.
    Never,
}

/// Every cascade of every draw, as which of its relays are hostile. In each term the enemy also
/// brings about so many repairs of every cascade, and cuts the links that those make.
fn run(seed: u64, terms: usize, lapse: Lapse, repairs: u64) -> Vec<[bool; HOPS]> {
    let (rng, relays) = (&mut Rng::seed_from_u64(seed), candidates());
    let (mut standing, mut all, epochs) = (BTreeMap::new(), Vec::new(), repairs + 1);
    for first in (0..terms as u64).map(|term| Epoch(term * epochs)) {
        standing.retain(|_, cut: &mut Cut| {
            let is_in_draws = first.0 / epochs <= cut.epoch.0 / epochs + cut.lapse();
            let is_in_epochs = cut.drawn || first <= cut.epoch + Cut::EPOCHS;
            lapse == Lapse::Never || is_in_draws && (lapse == Lapse::ByDraws || is_in_epochs)
        });
        let cuts: Vec<_> = standing.values().copied().collect();
        let draw = if lapse == Lapse::Never { place } else { draw };
        let drawn = draw(relays.clone(), &cuts, &Digest(rng.random()));
        all.extend(drawn.iter().map(|cascade| cascade.each_ref().map(is_hostile)));
        let mut cut = |cascades: &[Cascade], epoch: Epoch| {
            let pairs = cascades.iter().flat_map(|cascade| cascade.windows(2));
            for pair in pairs.filter(|two| is_hostile(&two[0]) != is_hostile(&two[1])) {
                let ends = Cut::ends(pair[0].id, pair[1].id);
                let drawn = epoch == first || standing.get(&ends).is_some_and(|cut| cut.drawn);
                standing.insert(ends, Cut { ends, epoch, drawn });
            }
        };
        cut(&drawn, first);
        let (mut running, mut away) = (drawn.clone(), BTreeSet::new());
        for made in 1..=repairs {
            let hostile = running.iter().map(|one| one.iter().filter(|relay| is_hostile(relay)));
            let next = hostile.filter_map(|one| Some(one.choose(rng)?.id)).collect();
            let back = std::mem::replace(&mut away, next);
            let left = without(&relays, &away);
            running = repair(&running, drawn.len(), &left, &back, &cuts, &Digest(rng.random()));
            cut(&running, first + made);
        }
    }
    all
}

/// How often all of these positions were hostile, as a multiple of a fair draw's rate.
pub(super) fn together(
    all: &[[bool; HOPS]],
    hops: &[usize],
    kind: Kind,
    bound: Bound,
    case: &str,
) -> Row {
    let fair = (0..hops.len() as u16).map(|n| f64::from(HOSTILE - n) / f64::from(RELAYS - n));
    let score = Score::of(all.iter().map(|one| hops.iter().all(|hop| one[*hop])));
    let value = score.share / fair.product::<f64>();
    Row { value, unit: Unit::Times, ..score.row(kind, bound, QUESTION, case) }
}
