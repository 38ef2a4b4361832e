//! Makes new cascades between two draws, from the relays that have none.
//!
//! An enemy chooses which cascades break, so those left over may be nearly all its own. They are
//! therefore never kept together, but spread as thinly as can be over the working cascades, and
//! the new ones are made of those whose places they take. One free relay must stay in each new
//! cascade. That is an arrival if there is one, since the relays that a flood lets go are honest.
//! See `journal/repairs.md` and `journal/fishing.md`.
//!
//! Invariant: every relay of a working cascade keeps a place, and its position.

use std::collections::{BTreeMap, BTreeSet};

use lanternwire_protocol::{Cascade, Digest, HOPS, NodeId};

use super::parting::{Parting, deal};
use super::providers::{Five, is_sound_with, is_within_bound};
use super::{Candidate, ids};
use crate::Cut;

struct Row<'a> {
    relays: Five<'a>,
    /// How many of them had no working cascade.
    newcomers: usize,
}

/// The cascades that follow `running`, up to `most` in all. The `arrivals` are the candidates that
/// were away when `running` was made.
pub fn repair(
    running: &[Cascade],
    most: usize,
    candidates: &[Candidate],
    arrivals: &BTreeSet<NodeId>,
    cuts: &[Cut],
    seed: &Digest,
) -> Vec<Cascade> {
    let parting = Parting::fixed(cuts);
    parting.sift(spread(running, most, candidates, arrivals, (cuts, &parting), seed))
}

/// A repair's cascades, with those whose cuts can't be parted.
pub fn spread(
    running: &[Cascade],
    most: usize,
    candidates: &[Candidate],
    arrivals: &BTreeSet<NodeId>,
    (cuts, parting): (&[Cut], &Parting),
    seed: &Digest,
) -> Vec<Cascade> {
    let all: BTreeMap<NodeId, _> = candidates.iter().map(|one| (one.entry.id, one)).collect();
    let row = |cascade: &Cascade, newcomers| {
        let whole = cascade.iter().all(|relay| all.contains_key(&relay.id));
        whole.then(|| Row { relays: cascade.each_ref().map(|relay| all[&relay.id]), newcomers })
    };
    let sound = running.iter().filter(|one| parting.can_part(ids(one)));
    let mut working: Vec<_> = sound.filter_map(|one| row(one, 0)).collect();
    let mut free = all.clone();
    working.iter().flat_map(|one| one.relays).for_each(|one| _ = free.remove(&one.entry.id));
    let dealt = deal(free.into_values().cloned().collect(), cuts, seed);
    let dealt = dealt.iter().take(most.saturating_sub(working.len()));
    let mut new: Vec<_> = dealt.filter_map(|one| row(one, HOPS)).collect();
    share_out(&mut new, arrivals, parting);
    let anchors: Vec<_> = new.iter().map(|row| row.positions_of(arrivals).last()).collect();

    let mut hosts: Vec<_> = working.iter_mut().collect();
    hosts.sort_by_cached_key(|one| {
        Digest::of("lanternwire/1/host", &[&seed.0, &one.relays[0].entry.id.0])
    });
    for at in 0..HOPS {
        let mut untouched: Vec<_> = hosts.iter_mut().collect();
        for (row, _) in new.iter_mut().zip(&anchors).filter(|(_, anchor)| **anchor != Some(at)) {
            let fits =
                |count, host: &Row| host.newcomers == count && row.can_trade(at, host, parting);
            // Providers only choose among equals, or an enemy could keep its relays together by naming one.
            let first = |count| {
                let suits = |host: &Row| fits(count, host) && row.keeps_providers_apart(at, host);
                let suited = untouched.iter().position(|host| suits(host));
                suited.or_else(|| untouched.iter().position(|host| fits(count, host)))
            };
            if let Some(index) = (0..HOPS).find_map(first) {
                row.trade(at, untouched.remove(index));
            }
        }
    }
    let all = working.iter().chain(&new).map(|row| row.relays.map(|one| one.entry.clone()));
    all.map(|cascade| parting.part(cascade)).collect()
}

/// Gives each new cascade that has no arrival one from the first that has several.
fn share_out(new: &mut [Row], arrivals: &BTreeSet<NodeId>, parting: &Parting) {
    for taker in 0..new.len() {
        if new[taker].positions_of(arrivals).next().is_some() {
            continue;
        }
        let offer = |(giver, row): (usize, &Row)| {
            let mut spare = row.positions_of(arrivals).skip(1);
            Some((giver, spare.find(|at| row.can_swap(*at, &new[taker], parting))?))
        };
        if let Some((giver, at)) = new.iter().enumerate().find_map(offer) {
            let given = new[giver].relays[at];
            new[giver].relays[at] = std::mem::replace(&mut new[taker].relays[at], given);
        }
    }
}

impl Row<'_> {
    fn positions_of(&self, relays: &BTreeSet<NodeId>) -> impl Iterator<Item = usize> {
        (0..HOPS).filter(|at| relays.contains(&self.relays[*at].entry.id))
    }

    /// Whether that would spread the newcomers more evenly, and leave both cascades sound.
    fn can_trade(&self, at: usize, host: &Self, parting: &Parting) -> bool {
        self.newcomers > host.newcomers + 1 && self.can_swap(at, host, parting)
    }

    fn can_swap(&self, at: usize, other: &Self, parting: &Parting) -> bool {
        is_sound_with(self.relays, at, other.relays[at], parting)
            && is_sound_with(other.relays, at, self.relays[at], parting)
    }

    fn keeps_providers_apart(&self, at: usize, other: &Self) -> bool {
        is_within_bound(self.relays, at, other.relays[at])
            && is_within_bound(other.relays, at, self.relays[at])
    }

    fn trade(&mut self, at: usize, host: &mut Self) {
        std::mem::swap(&mut self.relays[at], &mut host.relays[at]);
        self.newcomers -= 1;
        host.newcomers += 1;
    }
}
