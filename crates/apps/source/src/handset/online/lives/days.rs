//! What may happen to a phone next.

use rand::seq::IndexedRandom;

use super::*;

#[derive(Clone, Copy, Debug)]
pub enum Step {
    Wait(u64),
    Network(bool),
    /// The app comes on screen, and its vault is opened.
    Unlock,
    Write {
        has_picture: bool,
    },
    /// The conversation that was last written in.
    Delete,
    /// Waits as those two calls do.
    Confirm,
    Look,
    Leave,
    Kill,
    /// The power fails after so many more writes and calls.
    Cut(u64),
    Full(bool),
    Fail(Option<Fault>),
    /// A run in the background, with time for one slot.
    Run,
    /// Runs locked until what was confirmed at the last visit has arrived.
    Drain,
    /// Runs unlocked until nothing is on its way.
    Settle,
}

/// After so many more changes, the disk refuses those to the files whose names begin with one of these.
pub type Fault = (u32, &'static [&'static str]);

/// It ends in a look that has a reply to find.
pub const LAST_DAY: [Step; 9] = [
    Step::Network(true),
    Step::Unlock,
    Step::Write { has_picture: false },
    Step::Settle,
    Step::Leave,
    Step::Wait(2 * ERA),
    Step::Unlock,
    Step::Look,
    Step::Wait(2 * ERA),
];

pub fn draw(rng: &mut Rng) -> Vec<Step> {
    let mut steps = vec![Step::Network(rng.random_ratio(2, 3))];
    if rng.random_ratio(1, 3) {
        steps.extend((0..5).flat_map(|_| [Step::Run, Step::Wait(rng.random_range(10..60))]));
    } else {
        steps.extend(visit(rng));
    }
    steps.extend(rng.random_ratio(1, 3).then_some(Step::Kill));
    let longest = [(1, 8), (ERA, 8), (8 * ERA, 3), (YEAR, 2)];
    let longest = longest.choose_weighted(rng, |one| one.1).unwrap().0;
    steps.push(Step::Wait(rng.random_range(0..=longest)));
    steps
}

fn visit(rng: &mut Rng) -> Vec<Step> {
    let mut steps = vec![Step::Full(rng.random_ratio(1, 5)), Step::Unlock];
    for _ in 0..rng.random_range(1..5) {
        let files = *[&[""][..], &["outbox"], &["vault", "recent"]].choose(rng).unwrap();
        steps.extend(match rng.random_range(0..10) {
            0 => Some(Step::Cut(rng.random_range(0..40))),
            1 | 2 => Some(Step::Fail(Some((rng.random_range(0..12), files)))),
            3 => Some(Step::Network(rng.random())),
            _ => None,
        });
        steps.push(match rng.random_range(0..7) {
            0 | 1 => Step::Delete,
            2 => Step::Look,
            _ => Step::Write { has_picture: rng.random_ratio(1, 8) },
        });
        steps.extend(rng.random_ratio(5, 6).then_some(Step::Confirm));
        steps.extend(rng.random_ratio(1, 2).then(|| Step::Wait(rng.random_range(0..20))));
    }
    steps.extend([if rng.random_ratio(1, 4) { Step::Kill } else { Step::Leave }]);
    steps.extend(rng.random_ratio(1, 2).then_some(Step::Kill));
    steps.push(Step::Fail(None));
    if rng.random_ratio(1, 3) {
        steps.extend([Step::Network(true), Step::Drain]);
    }
    steps
}
