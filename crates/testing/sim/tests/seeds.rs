//! Drawn scenarios keep every promise, and replay exactly.

use lanternwire_sim::{Simulation, draw, run_seeds, threads};
use lanternwire_trial::Report;

/// It meets a known issue, and so has a test of its own.
const STALLING_SEED: u64 = 190;

#[test]
fn drawn_scenarios_keep_every_promise() {
    let seeds = 0..(10 * threads() as u64).min(300);
    let run = |seed| match seed {
        STALLING_SEED => Vec::new(),
        _ => Simulation::new(draw(seed)).unwrap().finish().broken,
    };
    let failures: Vec<_> = run_seeds(seeds, threads(), run).iter().map(|f| f.to_string()).collect();
    let replay = "replay one with `lanternwire-lab simulate --seed SEED`";
    assert!(failures.is_empty(), "{}\n{replay}", failures.join("\n"));
}

/// Runs each scenario in a folder. None may break a promise for which `may_break` is false, given
/// its text and that promise's kind.
fn run_folder(folder: &str, may_break: fn(&str, &str) -> bool) {
    let folder =
        std::fs::read_dir(format!("{}/tests/{folder}", env!("CARGO_MANIFEST_DIR"))).unwrap();
    let files: Vec<_> =
        folder.map(|file| file.unwrap().path()).filter(|one| one.is_file()).collect();
    let run = |at| {
        let text = std::fs::read_to_string(&files[at as usize]).unwrap();
        let mut broken = Simulation::of(&text).finish().broken;
        broken.retain(|one| !may_break(&text, Report::kind_of(one)));
        broken
    };
    let failures = run_seeds(0..files.len() as u64, threads(), run);
    let failures =
        Vec::from_iter(failures.iter().map(|one| (&files[one.seed as usize], &one.broken)));
    assert!(!files.is_empty() && failures.is_empty(), "{failures:#?}");
}

/// Each is kept as a scenario, so that a change to what seeds draw doesn't lose it.
#[test]
fn every_seed_that_has_been_mended_still_passes() {
    run_folder("seeds", |_, _| false);
}

/// These are not mended. Each meets a known issue on some deals, and any change of a digest deals
/// it anew, so it can be expected neither to pass nor to fail.
#[test]
fn a_seed_that_meets_a_known_issue_by_chance_breaks_no_other_promise() {
    run_folder("seeds/chancy", |text, kind| {
        let kinds = text.lines().next().and_then(|first| first.strip_prefix("# It may break: "));
        kinds.unwrap().split("; ").any(|one| one == kind)
    });
}

/// A seed in `seeds/open` still fails. Its test fails once it passes, or breaks any other promise.
fn keeps_every_promise(scenario: &str) {
    Simulation::of(scenario).finish().assert_passed();
}

/// Nobody honest ever holds the bytes that a proof needs.
#[test]
#[should_panic(expected = r#"it broke ["cheats that escaped"]"#)]
fn a_garbler_is_expelled_though_the_hop_before_it_passes_no_answer_on() {
    keeps_every_promise(include_str!("seeds/open/9403487.toml"));
}

/// With four seats, an authority that restarts during an agreement needs the liar's answer.
#[test]
#[should_panic(expected = r#"it broke ["epochs that ran over"]"#)]
fn epochs_go_on_though_one_seat_of_four_is_silent_and_others_restart() {
    keeps_every_promise(include_str!("seeds/open/9000132.toml"));
}

#[test]
#[should_panic(expected = r#"it broke ["epochs that ran over"]"#)]
fn epochs_go_on_though_one_seat_of_four_is_silent_in_a_drawn_scenario() {
    Simulation::new(draw(STALLING_SEED)).unwrap().finish().assert_passed();
}

#[test]
fn a_seed_replays_exactly() {
    let report = || serde_json::to_string(&Simulation::new(draw(3)).unwrap().finish()).unwrap();
    assert_eq!(report(), report());
}
