//! Counts the packets that each batch of a phone's cohort brings to each mailbox.
//!
//! Cover goes anywhere and a tip goes to one newsroom, so a source tilts those counts a little. The
//! enemy applies the likelihood ratio, which no test beats. What it learns is true of the whole
//! cohort alike: it can't say which phone tilted the counts.

use lanternwire_machine::Rng;
use lanternwire_protocol::Params;
use rand::{Rng as _, SeedableRng};

use super::{MAILBOXES, PHONES, WITNESSES};
use crate::report::Score;
use crate::{Effort, Job, Kind, Row, job};

const QUESTION: &str = "Is this phone writing, by the sizes of its batches' slices?";

pub fn jobs(effort: Effort) -> Vec<Job> {
    let control = move || {
        let [_, told] = run(effort.seed, 100, 10, WITNESSES);
        told.control(QUESTION, "cover goes to no newsroom")
    };
    vec![job(move || counted(effort)), job(control)]
}

fn counted(effort: Effort) -> Vec<Row> {
    let scores = |packets| run(effort.seed, effort.share(40_000), packets, MAILBOXES);
    let ([one, one_told], [ten, ten_told]) = (scores(1), scores(10));
    let limit = |score: Score, expected, case| score.within(Kind::Limit, expected, QUESTION, case);
    vec![
        one.within(Kind::Defence, 0.51, QUESTION, "one packet, told when it leaves"),
        ten.within(Kind::Defence, 0.51, QUESTION, "ten packets, told when they leave"),
        limit(one_told, 0.53, "one packet, told the newsroom too"),
        limit(ten_told, 0.585, "ten packets, told the newsroom too"),
    ]
}

/// The scores of an enemy who must consider every newsroom, and of one who is told which. Cover
/// goes to the first `covered` mailboxes.
fn run(seed: u64, trials: usize, packets: usize, covered: usize) -> [Score; 2] {
    let (params, rng) = (Params::default(), &mut Rng::seed_from_u64(seed));
    let cohort = PHONES / usize::from(params.lanes) / params.slot_rounds as usize;
    let others = cohort * 9 / 10;
    let trial = |index: usize| {
        let (is_source, newsroom) =
            (index.is_multiple_of(2), rng.random_range(WITNESSES..MAILBOXES));
        let mut ratios = [1.0; MAILBOXES];
        for _ in 0..packets {
            let mut counts = [0_u32; MAILBOXES];
            (0..others).for_each(|_| counts[rng.random_range(0..covered)] += 1);
            counts[if is_source { newsroom } else { rng.random_range(0..covered) }] += 1;
            let usual = (others + 1) as f64 / MAILBOXES as f64;
            ratios
                .iter_mut()
                .zip(counts)
                .for_each(|(ratio, count)| *ratio *= f64::from(count) / usual);
        }
        let any = ratios[WITNESSES..].iter().sum::<f64>() / (MAILBOXES - WITNESSES) as f64;
        let even = if covered == MAILBOXES { 1.0 } else { 0.0 };
        [any, ratios[newsroom]].map(|ratio| (ratio > even) == is_source)
    };
    let guesses: Vec<_> = (0..trials).map(trial).collect();
    [0, 1].map(|enemy| Score::of(guesses.iter().map(|both| both[enemy])))
}
