//! The model holds, and fails when any one rule is left out.

use lanternwire_model::link::{self, Link, LinkRule};
use lanternwire_model::*;
use lanternwire_protocol::Hop;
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
fn three_hops_with_two_crashes_keep_the_promises() {
    holds(3, 2);
}

#[test]
#[ignore = "takes over a core-minute"]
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
    ] {
        let checker = Cascade { hops: 3, crashes: 1, without: Some(rule) }.checker();
        let checker = checker.finish_when(HasDiscoveries::AnyOf([broken].into()));
        assert!(checker.spawn_bfs().join().discovery(broken).is_some(), "{rule:?}");
    }
}

#[test]
fn each_link_keeps_its_promises_whatever_the_rest_of_its_cascade_does() {
    for from in Hop::all().filter(|hop| *hop != Hop::EXIT) {
        let checked = Link { from, without: None }.checker().threads(threads()).spawn_dfs().join();
        println!("from hop {from}: {} states", checked.unique_state_count());
        checked.assert_properties();
    }
}

#[test]
fn each_rule_of_the_link_timer_is_needed() {
    for (rule, broken) in [
        (LinkRule::Ladder, link::NOT_NAMED),
        (LinkRule::AskAll, link::NOT_NAMED),
        (LinkRule::Limits, link::FINAL),
        (LinkRule::ExitsRound, link::NOT_LATE),
        (LinkRule::BothEnds, link::CLOSED),
        (LinkRule::Void, link::REOPENED),
        (LinkRule::NoticeAfterStart, link::NOT_SILENT),
    ] {
        let from = Hop::EXIT.previous().unwrap();
        let checker = Link { from, without: Some(rule) }.checker().threads(threads());
        let checker = checker.finish_when(HasDiscoveries::AnyOf([broken].into()));
        assert!(checker.spawn_dfs().join().discovery(broken).is_some(), "{rule:?}");
    }
}
