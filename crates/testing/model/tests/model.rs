//! The model holds, and fails when any one rule is left out.

use lanternwire_model::*;
use stateright::{Checker, HasDiscoveries, Model};

fn threads() -> usize {
    std::thread::available_parallelism().unwrap().get()
}

fn holds(hops: u8, crashes: u8) {
    let checker = Cascade { hops, crashes, without: None }.checker().threads(threads());
    let checked = checker.spawn_dfs().join();
    println!("{hops} hops, {crashes} crashes: {} states", checked.unique_state_count());
    checked.assert_properties();
}

#[test]
fn three_hops_with_one_crash_keep_the_promises() {
    holds(3, 1);
}

#[test]
#[ignore = "takes about two core-minutes"]
fn three_hops_with_two_crashes_keep_the_promises() {
    holds(3, 2);
}

#[test]
#[ignore = "takes about 50 core-minutes"]
fn five_hops_with_one_crash_keep_the_promises() {
    holds(5, 1);
}

#[test]
fn each_rule_is_needed() {
    for (rule, broken) in [
        (Rule::BootIds, NOT_EXPELLED),
        (Rule::SealOwnOnly, NOT_EXPELLED),
        (Rule::KeyCheck, NOT_EXPELLED),
        (Rule::SyncFirst, NOT_DOUBLED),
        (Rule::RefuseAfterStart, NOT_DOUBLED),
        (Rule::Patience, NOT_NAMED),
        (Rule::WitnessesWait, NOT_REPORTED),
    ] {
        let checker = Cascade { hops: 3, crashes: 1, without: Some(rule) }.checker();
        let checker = checker.finish_when(HasDiscoveries::AnyOf([broken].into()));
        assert!(checker.spawn_bfs().join().discovery(broken).is_some(), "{rule:?}");
    }
}
