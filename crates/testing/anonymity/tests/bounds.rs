//! Every experiment at its smallest size, which catches any gross leak and any enemy gone blind.
//! The mailbox's is always at full size.

use std::collections::BTreeSet;

use lanternwire_anonymity::{Effort, Kind, measure};

#[test]
fn no_enemy_beats_its_bound_and_each_wins_its_control() {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(8);
    let report = measure(Effort { trials: 300, seed: 1 }, threads, |_, _| {});
    assert!(report.passed(), "{report}");
    let questions = |kind: Option<Kind>| -> BTreeSet<_> {
        let rows = report.rows.iter().filter(|row| kind.is_none_or(|kind| row.kind == kind));
        rows.map(|row| row.question).collect()
    };
    assert_eq!(questions(Some(Kind::Control)), questions(None));
}
