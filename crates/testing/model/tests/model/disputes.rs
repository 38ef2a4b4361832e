//! Trouble further along a cascade never makes two honest neighbours rest as a pair.

use lanternwire_model::disputes::DisputeRule::*;
use lanternwire_model::disputes::{NO_PAIR, Neighbours};
use lanternwire_protocol::HOPS;
use stateright::{Checker, Model};

#[test]
fn no_two_honest_neighbours_are_set_against_each_other_at_any_hop() {
    for beyond in 0..HOPS - 2 {
        let checked = Neighbours { beyond, without: None }.checker().spawn_bfs().join();
        println!("{beyond} beyond: {} states", checked.unique_state_count());
        checked.assert_properties();
    }
}

#[test]
fn each_rule_is_needed() {
    for rule in [Margin, Waiting, Showing, Falters, Missed] {
        let checker = Neighbours { beyond: 0, without: Some(rule) }.checker();
        assert!(checker.spawn_bfs().join().discovery(NO_PAIR).is_some(), "{rule:?}");
    }
}
