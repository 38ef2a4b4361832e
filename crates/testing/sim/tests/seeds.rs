//! Drawn scenarios keep every promise, and replay exactly.

use std::collections::BTreeSet;

use lanternwire_protocol::Epoch;
use lanternwire_sim::{Simulation, draw, run_seeds, threads};
use lanternwire_trial::{Behaviour, Report, Role};

/// The rounds in which seats agree, once nothing keeps them from it.
const AGREEING_ROUNDS: u64 = 12;

/// The promises that a run breaks, less the one stall that no rule can end without allowing a fork.
///
/// Its faults are those of the proof in `journal/vote-recovery.md`. The silent seats, the most liars and
/// one more make a quorum, and an honest seat starts both its servers when it could have voted on the next
/// epoch. That epoch alone may run over, for as long as the faults last, and only if that seat has sat out.
fn broken(mut simulation: Simulation) -> Vec<String> {
    let cast = simulation.stage.cast.clone();
    let (plan, network) = (&cast.plan, cast.network());
    let (honest, liars): (Vec<_>, Vec<_>) =
        plan.nodes_of(Role::Authority).partition(|seat| plan.is_honest(*seat));
    let silent = liars.iter().filter(|seat| plan.hostile[seat].behaviour == Behaviour::Silent);
    let could_fork = silent.count() + network.liars() + 1 >= network.quorum();

    // Liars are silent until the load ends.
    let mut sat_out = BTreeSet::new();
    while could_fork && simulation.time() < Some(plan.duration()) && simulation.step() {
        for seat in &honest {
            let status = simulation.world.status(simulation.node(*seat));
            if status["state"].as_str().is_some_and(|state| state.contains("sits out")) {
                sat_out.extend(status["epoch"].as_u64().map(|epoch| (*seat, Epoch(epoch))));
            }
        }
    }
    let heard = cast.round_at(simulation.now_ms());
    let last_fault = plan.faults.iter().filter_map(|fault| fault.end).max().unwrap_or_default();
    let later = last_fault.saturating_sub(plan.duration()).as_millis() as u64;
    let healed = cast.round_at(simulation.now_ms() + later);

    let mut broken = simulation.finish().broken;
    simulation.stage.recorder.with(|record| {
        let epochs = record.epochs();
        for (seat, epoch) in sat_out {
            let directory = |epoch| epochs.get(&epoch).map(|one| &one.certified.directory);
            let Some((last, next)) = directory(epoch).zip(directory(epoch + 1)) else { continue };
            let has_restarted = |node| {
                record.outages.iter().any(|((down, kind, _), back_ms)| {
                    *down == node && kind.stops() && *back_ms >= cast.start_of(last.starts - 1)
                })
            };
            if [seat, Role::Witness.node(seat.index)].into_iter().all(has_restarted)
                && (heard..=healed + AGREEING_ROUNDS).contains(&next.starts)
            {
                let over = (next.starts - last.due().0).0;
                let stall = format!("epochs that ran over: epoch {epoch}, by {over} rounds");
                broken.retain(|one| *one != stall);
            }
        }
    });
    broken
}

#[test]
fn drawn_scenarios_keep_every_promise() {
    let seeds = 0..(10 * threads() as u64).min(300);
    let run = |seed| broken(Simulation::new(draw(seed)).unwrap());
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
        let mut broken = broken(Simulation::of(&text));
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

/// In each, one seat of four is silent and another restarts, so most end in the stall that can't be mended.
#[test]
fn a_seed_that_keeps_a_restarted_seat_out_breaks_no_other_promise() {
    run_folder("seeds/kept-out", |_, _| false);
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

/// With four seats, one that restarts both its servers needs the liar's answer.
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
