//! A third of the relays cut every link that joins one of them to an honest relay, in every epoch,
//! so that mending brings them together.

use std::collections::BTreeMap;

use lanternwire_directory::{Cut, draw, place, repair};
use lanternwire_machine::Rng;
use lanternwire_protocol::{Cascade, Digest, Epoch, HOPS};
use rand::seq::IteratorRandom;
use rand::{Rng as _, SeedableRng};

use super::repairs::without;
use super::{HOSTILE, RELAYS, candidates, is_hostile};
use crate::report::Score;
use crate::{Bound, Effort, Job, Kind, Row, Unit, job};

const QUESTION: &str = "Can hostile relays steer their placement?";

const EPOCHS: usize = 1000;

/// The repairs that the enemy brings about in each term, to make more links to cut.
const REPAIRS: usize = 12;

pub fn jobs(effort: Effort) -> Vec<Job> {
    let steer = move || {
        let cascades = run(effort.seed, EPOCHS, true, false);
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
            run(effort.seed, effort.share(EPOCHS).max(300), false, false),
            "wholly hostile cascades, if cuts were mended by swaps for ever",
        );
        together(&cascades, &[0, 1, 2, 3, 4], Kind::Control, Bound::AtLeast(5.0), case)
    };
    let repaired = move || {
        let (cascades, case) = (
            run(effort.seed, EPOCHS, true, true),
            "wholly hostile, if they cut repairs' links too",
        );
        together(&cascades, &[0, 1, 2, 3, 4], Kind::Limit, Bound::AtMost(2.0), case)
    };
    vec![job(steer), job(repaired), job(control)]
}

/// Every cascade of every draw, as which of its relays are hostile. With `repairs`, the enemy also
/// brings about repairs, and cuts the links that those make.
fn run(seed: u64, epochs: usize, lapse: bool, repairs: bool) -> Vec<[bool; HOPS]> {
    let (rng, relays) = (&mut Rng::seed_from_u64(seed), candidates());
    let (mut standing, mut all) = (BTreeMap::new(), Vec::new());
    for epoch in (0..epochs as u64).map(Epoch) {
        standing.retain(|_, cut: &mut Cut| !lapse || epoch <= cut.epoch + cut.lapse());
        let cuts: Vec<_> = standing.values().copied().collect();
        let draw = if lapse { draw } else { place };
        let drawn = draw(relays.clone(), &cuts, &Digest(rng.random()));
        all.extend(drawn.iter().map(|cascade| cascade.each_ref().map(is_hostile)));
        let mut cut = |cascades: &[Cascade], drawn: bool| {
            let pairs = cascades.iter().flat_map(|cascade| cascade.windows(2));
            for pair in pairs.filter(|two| is_hostile(&two[0]) != is_hostile(&two[1])) {
                let ends = Cut::ends(pair[0].id, pair[1].id);
                standing.insert(ends, Cut { ends, epoch, drawn });
            }
        };
        let mut running = drawn.clone();
        for _ in (0..REPAIRS).filter(|_| repairs) {
            let hostile = running.iter().map(|one| one.iter().filter(|relay| is_hostile(relay)));
            let away = hostile.filter_map(|one| Some(one.choose(rng)?.id)).collect();
            let left = without(&relays, &away);
            running = repair(&running, drawn.len(), &left, &cuts, &Digest(rng.random()));
            cut(&running, false);
        }
        cut(&drawn, true);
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
