//! An escort names only a relay that lost the batch, and fails to when any one rule is left out.

use lanternwire_model::escort::*;
use stateright::{Checker, HasDiscoveries, Model};

fn holds(hops: u8) {
    let checked = Escorted { hops, without: None }.checker().spawn_dfs().join();
    println!("{hops} hops: {} states", checked.unique_state_count());
    checked.assert_properties();
}

#[test]
fn an_escort_of_three_hops_names_only_the_guilty() {
    holds(3);
}

#[test]
#[ignore = "takes about a minute"]
fn an_escort_of_four_hops_names_only_the_guilty() {
    holds(4);
}

#[test]
fn each_of_the_escort_s_rules_is_needed() {
    use EscortRule::*;
    for rule in [EveryHopSummoned, EntryShowsReceipts, OwnPausesExcuse] {
        let checker = Escorted { hops: 3, without: Some(rule) }.checker();
        let checker = checker.finish_when(HasDiscoveries::AnyOf([NOT_LATE].into()));
        assert!(checker.spawn_bfs().join().discovery(NOT_LATE).is_some(), "{rule:?}");
    }
}
