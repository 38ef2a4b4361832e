//! A third of the relays cut every link that joins one of them to an honest relay, in every epoch,
//! so that mending brings them together.

use std::collections::BTreeMap;

use lanternwire_directory::{Cut, place};
use lanternwire_machine::Rng;
use lanternwire_protocol::{Digest, Epoch, HOPS};
use rand::{Rng as _, SeedableRng};

use super::{HOSTILE, RELAYS, candidates, is_hostile};
use crate::report::Score;
use crate::{Bound, Effort, Job, Kind, Row, Unit, job};

const QUESTION: &str = "Can hostile relays steer their placement?";

const EPOCHS: usize = 1000;

pub fn jobs(effort: Effort) -> Vec<Job> {
    let steer = move || {
        let cascades = run(effort.seed, EPOCHS, Some(Cut::LAPSE));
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
            run(effort.seed, effort.share(EPOCHS).max(300), None),
            "wholly hostile cascades, if cuts never lapsed",
        );
        together(&cascades, &[0, 1, 2, 3, 4], Kind::Control, Bound::AtLeast(5.0), case)
    };
    vec![job(steer), job(control)]
}

/// Every cascade of every epoch, as which of its relays are hostile.
fn run(seed: u64, epochs: usize, lapse: Option<u64>) -> Vec<[bool; HOPS]> {
    let (rng, relays) = (&mut Rng::seed_from_u64(seed), candidates());
    let (mut standing, mut all) = (BTreeMap::new(), Vec::new());
    for epoch in (0..epochs as u64).map(Epoch) {
        standing.retain(|_, cut: &mut Epoch| lapse.is_none_or(|lapse| epoch <= *cut + lapse));
        let cuts: Vec<_> = standing.iter().map(|(&ends, &epoch)| Cut { ends, epoch }).collect();
        for cascade in place(relays.clone(), &cuts, &Digest(rng.random())) {
            all.push(cascade.each_ref().map(is_hostile));
            for pair in cascade.windows(2).filter(|two| is_hostile(&two[0]) != is_hostile(&two[1]))
            {
                standing.insert([pair[0].id.min(pair[1].id), pair[0].id.max(pair[1].id)], epoch);
            }
        }
    }
    all
}

/// How often all of these positions were hostile, as a multiple of a fair draw's rate.
fn together(all: &[[bool; HOPS]], hops: &[usize], kind: Kind, bound: Bound, case: &str) -> Row {
    let fair = (0..hops.len() as u16).map(|n| f64::from(HOSTILE - n) / f64::from(RELAYS - n));
    let score = Score::of(all.iter().map(|one| hops.iter().all(|hop| one[*hop])));
    let value = score.share / fair.product::<f64>();
    Row { value, unit: Unit::Times, ..score.row(kind, bound, QUESTION, case) }
}
