//! Which relays' cuts look suspicious together. It only informs: an enemy can cut an honest
//! relay's links until it is listed here, so no sanction ever depends on this.
//!
//! Colluders cut links to honest relays and spare each other. So a relay stands out when it has
//! many more cuts than most, and two that stand out go together when they have cut the same
//! relays, or share an operator, and have no cut between them.

use std::collections::{BTreeMap, BTreeSet};

use lanternwire_directory::Cut;
use lanternwire_protocol::{NodeId, fold};

/// A relay stands out with this many standing cuts, or this many times the median if that is more.
const MANY: usize = 3;
/// How many of the same relays two must have cut.
const IN_COMMON: usize = 2;

/// Each group's relays with their numbers of cuts, the largest group first.
pub fn groups(cuts: &[Cut], operators: &BTreeMap<NodeId, &str>) -> Vec<Vec<(NodeId, usize)>> {
    let mut partners: BTreeMap<NodeId, BTreeSet<NodeId>> =
        operators.keys().map(|relay| (*relay, BTreeSet::new())).collect();
    for Cut { ends: [a, b], .. } in cuts {
        partners.entry(*a).or_default().insert(*b);
        partners.entry(*b).or_default().insert(*a);
    }
    let mut counts: Vec<usize> = partners.values().map(BTreeSet::len).collect();
    counts.sort_unstable();
    let least = MANY * counts.get(counts.len() / 2).copied().unwrap_or(0).max(1);
    let spared = |a: &NodeId, b: &NodeId| !partners[a].contains(b);
    let operator = |relay: &NodeId| operators.get(relay).map(|name| fold(name));
    let alike = |a: &NodeId, b: &NodeId| {
        partners[a].intersection(&partners[b]).count() >= IN_COMMON || operator(a) == operator(b)
    };
    let mut groups: Vec<Vec<(NodeId, usize)>> = Vec::new();
    for (relay, cut) in partners.iter().filter(|(_, cut)| cut.len() >= least) {
        let fits = |group: &&mut Vec<(NodeId, usize)>| {
            group.iter().all(|(other, _)| spared(relay, other))
                && group.iter().any(|(other, _)| alike(relay, other))
        };
        match groups.iter_mut().find(fits) {
            Some(group) => group.push((*relay, cut.len())),
            None => groups.push(vec![(*relay, cut.len())]),
        }
    }
    groups.sort_by_key(|group| std::cmp::Reverse(group.len()));
    groups
}

#[cfg(test)]
mod tests {
    use lanternwire_protocol::Epoch;

    use super::*;

    fn grouped(cuts: &[(u8, u8)]) -> Vec<Vec<u8>> {
        let id = |number| NodeId([number; 32]);
        let names: Vec<String> = (0..30).map(|number| format!("operator {number}")).collect();
        let operators = (0..).map(id).zip(names.iter().map(String::as_str)).take(30).collect();
        let cuts: Vec<Cut> = cuts
            .iter()
            .map(|(a, b)| Cut { ends: [id(*a), id(*b)], epoch: Epoch(1), drawn: true })
            .collect();
        let numbers = |group: Vec<(NodeId, usize)>| group.iter().map(|(id, _)| id.0[0]).collect();
        groups(&cuts, &operators).into_iter().map(numbers).collect()
    }

    #[test]
    fn relays_that_cut_the_same_victims_and_spare_each_other_go_together() {
        let cuts =
            [(1, 10), (1, 11), (1, 12), (2, 10), (2, 11), (2, 13), (3, 20), (3, 21), (3, 22)];
        assert_eq!(grouped(&cuts), [vec![1, 2], vec![3]]);
    }

    #[test]
    fn an_outage_that_cut_everyone_singles_out_nobody() {
        let cuts: Vec<_> = (0..30).flat_map(|a| [(a, (a + 1) % 30), (a, (a + 2) % 30)]).collect();
        assert_eq!(grouped(&cuts), Vec::<Vec<u8>>::new());
    }
}
