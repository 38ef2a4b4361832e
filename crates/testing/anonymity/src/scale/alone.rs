//! A phone is alone in its batch, and a hostile exit guesses its packet's newsroom through what the
//! honest hops have added. `running::surround` checks this model against the shipped relays.

use lanternwire_machine::Rng;
use lanternwire_protocol::Params;
use rand::{Rng as _, SeedableRng};

use super::{MAILBOXES, WITNESSES};
use crate::report::Score;
use crate::{Bound, Effort, Figure, Job, Kind, Report, job};

pub const QUESTION: &str = "Where did a surrounded phone's packet go?";

pub const NEWSROOMS: usize = MAILBOXES - WITNESSES;

/// These leave a standard error of 0.05 points.
const TRIALS: usize = 200_000;

pub fn jobs(effort: Effort) -> Vec<Job> {
    let limit = move |honest, tries, most, case| {
        let score = model(effort.seed, (honest, Params::proposed().relay_loops), tries, WITNESSES);
        score.row(Kind::Limit, Bound::AtMost(most), QUESTION, case)
    };
    vec![job(move || {
        let rows = vec![
            limit(3, 1, 0.045, "a hostile entry and exit, with three honest relays between"),
            limit(3, 2, 0.055, "the same, and so again for its ride"),
            limit(1, 1, 0.065, "four hostile relays"),
        ];
        Report::from(rows).headed(Figure::NewsroomGuess)
    })]
}

/// Takes the honest hops with the network's `relay_loops`, and how many of a slot's tries it sees.
pub fn model(seed: u64, (honest, loops): (usize, u16), tries: usize, witnesses: usize) -> Score {
    let (rng, mailboxes) = (&mut Rng::seed_from_u64(seed), NEWSROOMS + witnesses);
    let noise = Params { relay_loops: loops, ..Params::default() }.noise_for(mailboxes);
    let added = tries * honest * (noise + usize::from(loops.min(Params::MOST_LOOPS)));
    Score::of((0..TRIALS).map(|_| {
        let mut counts = [0; MAILBOXES];
        counts[0] = tries as u32;
        (0..added).for_each(|_| counts[rng.random_range(0..mailboxes)] += 1);
        busiest(&counts[..NEWSROOMS], rng) == 0
    }))
}

/// The newsroom with the most packets is the likeliest.
pub fn busiest(counts: &[u32], rng: &mut Rng) -> usize {
    (0..counts.len()).max_by_key(|at| (counts[*at], rng.random::<u32>())).expect("there are some")
}
