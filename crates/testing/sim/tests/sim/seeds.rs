//! Drawn scenarios keep every promise, and replay exactly.

use lanternwire_sim::{
    FIRST_WITH_GATEWAYS, FIRST_WITH_SITES, Simulation, draw, run_seeds, threads,
};
use lanternwire_trial::{Behaviour, Scenario};

use crate::waivers::broken_but_for;

#[test]
fn drawn_scenarios_keep_every_promise() {
    run_drawn(0..(10 * threads() as u64).min(300));
}

#[test]
fn so_do_those_in_which_a_whole_site_fails() {
    run_drawn(FIRST_WITH_SITES..FIRST_WITH_SITES + 24);
}

#[test]
fn so_do_those_with_gateways_that_fail_and_cheat() {
    run_drawn(FIRST_WITH_GATEWAYS..FIRST_WITH_GATEWAYS + 24);
}

fn run_drawn(seeds: std::ops::Range<u64>) {
    let run = |seed| Simulation::new(draw(seed)).unwrap().finish().broken;
    let failures: Vec<_> = run_seeds(seeds, threads(), run).iter().map(|f| f.to_string()).collect();
    let replay = "replay one with `lanternwire-lab simulate --seed SEED`";
    assert!(failures.is_empty(), "{}\n{replay}", failures.join("\n"));
}

fn broken(scenario: &str) -> Vec<String> {
    Simulation::of(scenario).finish().broken
}

fn run_folder(folder: &str, broken: fn(&str) -> Vec<String>) {
    let folder =
        std::fs::read_dir(format!("{}/tests/{folder}", env!("CARGO_MANIFEST_DIR"))).unwrap();
    let files: Vec<_> =
        folder.map(|file| file.unwrap().path()).filter(|one| one.is_file()).collect();
    let run = |at| broken(&std::fs::read_to_string(&files[at as usize]).unwrap());
    let failures = run_seeds(0..files.len() as u64, threads(), run);
    let failures =
        Vec::from_iter(failures.iter().map(|one| (&files[one.seed as usize], &one.broken)));
    assert!(!files.is_empty() && failures.is_empty(), "{failures:#?}");
}

/// Each is kept as a scenario, so that a change to what seeds draw doesn't lose it.
#[test]
fn every_seed_that_has_been_mended_still_passes() {
    run_folder("seeds", broken);
}

/// In each, one seat of four is silent and another restarts, so most end in the stall that can't be mended.
#[test]
fn a_seed_that_keeps_a_restarted_seat_out_breaks_no_other_promise() {
    run_folder("seeds/kept-out", broken);
}

/// On some deals each meets the limit or known issue that its first line names. Any change of a digest
/// deals it anew, so it can be expected neither to pass nor to fail.
#[test]
fn a_seed_that_meets_a_known_issue_by_chance_fails_for_no_other_cause() {
    run_folder("seeds/chancy", |text| {
        let cause = text.lines().next().and_then(|first| first.strip_prefix("# It may meet: "));
        broken_but_for(cause.unwrap(), &mut Simulation::of(text))
    });
}

/// With four seats, one that restarts both its servers needs the liar's answer. That is a limit, and
/// the same run with a liar that speaks has no such stall.
#[test]
fn an_epoch_runs_over_while_one_seat_of_four_is_silent_and_others_restart() {
    let is_kept_out = |scenario: Scenario| {
        let report = Simulation::new(scenario).unwrap().finish();
        report.assert_passed();
        report.notes.iter().any(|note| note.contains("kept a restarted seat out"))
    };
    for silent in [
        include_str!("../seeds/kept-out/9000132.toml"),
        include_str!("../seeds/kept-out/300002308.toml"),
    ] {
        let silent = Scenario::parse(silent).unwrap();
        let mut deals =
            [silent.seed].into_iter().chain(1..12).map(|seed| Scenario { seed, ..silent.clone() });
        let mut shown =
            deals.find(|one| is_kept_out(one.clone())).expect("no deal keeps a seat out");
        for liar in shown.adversaries.iter_mut().filter(|one| one.behaviour == Behaviour::Silent) {
            liar.behaviour = Behaviour::Censor;
        }
        assert!(!is_kept_out(shown));
    }
}

#[test]
fn epochs_go_on_while_one_authority_after_another_restarts() {
    Simulation::of(include_str!("seats-in-turn.toml")).finish().assert_passed();
}

#[test]
fn an_epoch_ends_in_time_once_two_seats_are_back_though_relays_keep_draining() {
    Simulation::of(include_str!("seats-amid-drains.toml")).finish().assert_passed();
}

#[test]
fn a_mailboxs_outage_rests_no_entry_whose_line_is_busy() {
    let scenario = Scenario::parse(include_str!("busy-entry.toml")).unwrap();
    let run =
        |seed| Simulation::new(Scenario { seed, ..scenario.clone() }).unwrap().finish().broken;
    let failures = run_seeds(2..10, threads(), run);
    assert_eq!(Vec::from_iter(failures.iter().map(ToString::to_string)), [""; 0]);
}

#[test]
#[should_panic(expected = "late verdicts")]
fn a_verdict_is_in_time_though_most_seats_keep_pausing() {
    let scenario = Scenario::parse(include_str!("../seeds/open/360000347.toml")).unwrap();
    // About one deal in twelve shows it.
    for seed in 7..60 {
        Simulation::new(Scenario { seed, ..scenario.clone() }).unwrap().finish().assert_passed();
    }
}

/// In a few deals, a trace's first two requests meet silence.
#[test]
fn a_trace_brings_its_proof_in_time() {
    let scenario = Scenario::parse(include_str!("../seeds/9921575.toml")).unwrap();
    for seed in 1..7 {
        Simulation::new(Scenario { seed, ..scenario.clone() }).unwrap().finish().assert_passed();
    }
}

#[test]
#[should_panic(expected = "sound relays that rested alone")]
fn a_sound_relay_that_disputes_and_restarts_does_not_rest_alone() {
    Simulation::of(include_str!("../seeds/open/510000008.toml")).finish().assert_passed();
}

#[test]
#[should_panic(expected = "cascades that stayed closed")]
fn a_cascade_opens_again_after_a_short_blackout() {
    Simulation::of(include_str!("../seeds/open/510000866.toml")).finish().assert_passed();
}

/// About half of all deals rest a pair.
#[test]
#[should_panic(expected = "honest relays that rested as a pair")]
fn a_long_outage_rests_no_sound_pair_while_documents_wait() {
    let scenario = Scenario::parse(include_str!("../seeds/open/16000392.toml")).unwrap();
    for seed in 1..13 {
        Simulation::new(Scenario { seed, ..scenario.clone() }).unwrap().finish().assert_passed();
    }
}

#[test]
#[should_panic(expected = "lost without a verdict")]
fn packets_have_verdicts_though_five_disks_are_lost_as_their_answers_reach_the_entry() {
    let scenario = Scenario::parse(include_str!("../seeds/open/102001852.toml")).unwrap();
    // About one deal in a hundred shows it.
    Simulation::new(Scenario { seed: 64, ..scenario }).unwrap().finish().assert_passed();
}

#[test]
#[should_panic(expected = "honest relays that rested as a pair")]
fn no_entry_rests_with_its_second_hop_after_a_short_blackout() {
    Simulation::of(include_str!("../seeds/open/410000693.toml")).finish().assert_passed();
}

#[test]
fn a_seed_replays_exactly() {
    let report = || serde_json::to_string(&Simulation::new(draw(3)).unwrap().finish()).unwrap();
    assert_eq!(report(), report());
}
