//! Nodes that work ahead on other threads do just what they would have done in turn.

use lanternwire_sim::{Simulation, draw};

#[test]
fn threads_change_no_drawn_seeds_report() {
    let pool = rayon::ThreadPoolBuilder::new().num_threads(3).build().unwrap();
    for seed in 0..4 {
        let report = |uses_threads: bool| {
            let mut simulation = Simulation::new(draw(seed)).unwrap();
            // Long enough that a node has several bursts before it can hear from another.
            let least = simulation.cast().plan.params.round() / 30;
            simulation.world.set_delay(least..=2 * least);
            if uses_threads {
                simulation.use_threads();
            }
            serde_json::to_string(&simulation.finish()).unwrap()
        };
        assert_eq!(report(false), pool.install(|| report(true)), "seed {seed}");
    }
}
