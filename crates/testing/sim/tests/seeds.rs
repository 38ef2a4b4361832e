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

#[test]
fn a_seed_replays_exactly() {
    let report = || serde_json::to_string(&Simulation::new(draw(3)).unwrap().finish()).unwrap();
    assert_eq!(report(), report());
}
