//! Drawn scenarios keep every promise, and replay exactly.

use lanternwire_sim::{Simulation, draw, run_seeds, threads};

#[test]
fn drawn_scenarios_keep_every_promise() {
    let seeds = 0..(10 * threads() as u64).min(300);
    let run = |seed| Simulation::new(draw(seed)).unwrap().finish().broken;
    let failures: Vec<_> = run_seeds(seeds, threads(), run).iter().map(|f| f.to_string()).collect();
    let replay = "replay one with `lanternwire-lab simulate --seed SEED`";
    assert!(failures.is_empty(), "{}\n{replay}", failures.join("\n"));
}

/// Each is kept as a scenario, so that a change to what seeds draw doesn't lose it.
#[test]
fn every_seed_that_has_been_mended_still_passes() {
    let folder = std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/seeds")).unwrap();
    let files: Vec<_> =
        folder.map(|file| file.unwrap().path()).filter(|one| one.is_file()).collect();
    let run =
        |at| Simulation::of(&std::fs::read_to_string(&files[at as usize]).unwrap()).finish().broken;
    let failures = run_seeds(0..files.len() as u64, threads(), run);
    let failures =
        Vec::from_iter(failures.iter().map(|one| (&files[one.seed as usize], &one.broken)));
    assert!(!files.is_empty() && failures.is_empty(), "{failures:#?}");
}

/// A seed in `seeds/open` still fails. Its test fails once it passes, or breaks any other promise.
fn keeps_every_promise(scenario: &str) {
    let broken = Simulation::of(scenario).finish().broken;
    let kinds = Vec::from_iter(broken.iter().filter_map(|one| one.split(':').next()));
    assert!(broken.is_empty(), "it broke {kinds:?}: {broken:#?}");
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
fn a_seed_replays_exactly() {
    let report = || serde_json::to_string(&Simulation::new(draw(3)).unwrap().finish()).unwrap();
    assert_eq!(report(), report());
}
