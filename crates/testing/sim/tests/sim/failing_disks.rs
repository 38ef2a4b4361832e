//! Disks whose calls fail under a process that lives on, and power cuts during the failure and after it.

use lanternwire_sim::{Simulation, run_seeds, threads};
use lanternwire_trial::{Report, Scenario};

/// Every node of a role suffers `kind` for five rounds. The power fails at `cut_s`.
fn run(kind: &str, (role, count): (&str, u32), cut_s: f64, seed: u64) -> Report {
    Simulation::of(&format!(
        r#"
name = "failing"
seed = {seed}
duration_s = 7
network = {{ relays = 10, authorities = 4, newsrooms = 1, round_ms = 300, epoch_rounds = 15 }}
traffic = {{ phones = 24, rate = 40, tip_share = 0.4, reply_share = 0.5, tip_bytes = [30, 200] }}
params = {{ relay_loops = 1, witness_loops = 1 }}
fault = [
    {{ at_s = 2.7, for_s = 1.5, kind = "{kind}", role = "{role}", count = {count} }},
    {{ at_s = {cut_s}, kind = "restart", role = "{role}", count = {count} }},
]
"#
    ))
    .finish()
}

fn keeps_every_promise(kind: &str) {
    let roles = [("relay", 10), ("authority", 4), ("mailbox", 3), ("newsroom", 1)];
    let failures = run_seeds(0..8, threads(), |seed| {
        run(kind, roles[seed as usize % 4], [3.3, 4.5][seed as usize / 4], seed).broken
    });
    assert!(failures.is_empty(), "{failures:#?}");
}

#[test]
fn nothing_that_was_acknowledged_is_lost_when_syncs_fail() {
    keeps_every_promise("sync_fails");
}

#[test]
fn nothing_that_was_acknowledged_is_lost_when_any_call_may_fail() {
    keeps_every_promise("flaky_disk");
}

/// On about half of the deals, all three are copying from each other when their disks heal.
#[test]
fn replicas_store_slices_as_soon_as_their_failing_disks_have_healed() {
    let usual = Scenario::parse(include_str!("healed-replicas.toml")).unwrap();
    let run = |seed| Simulation::new(Scenario { seed, ..usual.clone() }).unwrap().finish().broken;
    let failures = run_seeds(1..40, threads(), run);
    assert!(failures.is_empty(), "{failures:#?}");
}
