//! No cascade has over three relays of one provider, and a lie about that gathers nobody.

use std::collections::{BTreeMap, BTreeSet};

use lanternwire_directory::{BadChange, Candidate, draw, repair};
use lanternwire_founding::Petition;
use lanternwire_protocol::{Cascade, Digest, NodeId};

use crate::changes::{new_relay, ticket};
use crate::charters::{audited, started};
use crate::placement::{candidates, positions};
use crate::rig::Rig;

const RELAYS: usize = 60;

fn hosted(provider: impl Fn(usize) -> Option<usize>) -> Vec<Candidate> {
    let name = |(at, one)| Candidate { provider: provider(at).map(|it| it.to_string()), ..one };
    candidates(0..RELAYS).into_iter().enumerate().map(name).collect()
}

fn seeds(count: u32) -> impl Iterator<Item = Digest> {
    (0..count).map(|number| Digest::of("seed", &[&number.to_le_bytes()]))
}

fn ids(relays: &[Candidate]) -> BTreeSet<NodeId> {
    relays.iter().map(|one| one.entry.id).collect()
}

fn among(cascade: &Cascade, some: &BTreeSet<NodeId>) -> usize {
    cascade.iter().filter(|relay| some.contains(&relay.id)).count()
}

#[test]
fn a_draw_scatters_a_provider_as_far_as_can_be_and_moves_nobody_out_or_along() {
    for hosts in [17, 30, 36, 45] {
        let all = hosted(|at| Some(usize::from(at < hosts)).filter(|one| *one == 1 || at % 2 == 0));
        let largest = ids(&all[..hosts]);
        for seed in seeds(200) {
            let cascades = draw(all.clone(), &[], &seed);
            let excess = cascades.iter().map(|one| among(one, &largest).saturating_sub(3));
            assert_eq!(excess.sum::<usize>(), hosts.saturating_sub(36));
            assert_eq!(positions(&cascades), positions(&draw(hosted(|_| None), &[], &seed)));
        }
    }
}

#[test]
fn a_repair_adds_no_fourth_relay_of_a_provider_where_another_cascade_has_room() {
    let all = hosted(|at| (at < 25).then_some(0));
    let (largest, mut crowded) = (ids(&all[..25]), 0);
    for seed in seeds(500) {
        let running = draw(all[5..].to_vec(), &[], &seed);
        let cascades = repair(&running, usize::MAX, &all, &ids(&all[..5]), &[], &seed);
        crowded += cascades.iter().filter(|one| among(one, &largest) > 3).count();
    }
    assert_eq!(crowded, 0);
}

/// Half of the relays are hostile, so that whole cascades of them are common enough to count.
#[test]
fn no_choice_of_providers_gives_an_enemy_more_cascades_of_its_own() {
    let hostile = ids(&hosted(|_| None)[..30]);
    // After each draw it breaks the cascades in which it has three or four, and all come back.
    let captured = |all: &[Candidate]| {
        let own =
            |cascades: &[Cascade]| cascades.iter().filter(|it| among(it, &hostile) == 5).count();
        seeds(2000).fold([0; 2], |[drawn, repaired], seed| {
            let mut cascades = draw(all.to_vec(), &[], &seed);
            let first = own(&cascades);
            cascades.retain(|one| !(3..5).contains(&among(one, &hostile)));
            let next = Digest::of("repair", &[&seed.0]);
            let second = own(&repair(&cascades, usize::MAX, all, &BTreeSet::new(), &[], &next));
            [drawn + first, repaired + second]
        })
    };
    let blind = captured(&hosted(|_| None));
    let mut found = BTreeMap::new();
    for (honest, lying) in [(8, 0), (8, 15), (8, 25), (20, 0), (20, 10), (20, 20), (30, 5), (0, 30)]
    {
        // So many of each side name the largest provider. The enemy's other relays name a second.
        let provider = |at| match at {
            0..30 => Some(usize::from(at >= lying)),
            _ => (at - 30 < honest).then_some(0),
        };
        let unnamed = |at| provider(at).filter(|one| *one == 0);
        found.insert((honest, lying), [captured(&hosted(provider)), captured(&hosted(unnamed))]);
    }
    println!("blind: {blind:?}; {found:?}");
    for counts in found.values().flatten() {
        assert!(counts.iter().zip(blind).all(|(count, blind)| 20 * count <= 21 * blind));
    }
}

#[test]
fn the_record_keeps_the_provider_that_every_sponsor_signed() {
    let mut rig = started(4);
    let redeem = |rig: &mut Rig, providers: [&str; 2]| {
        let mut ticket = ticket(rig, "newcomer", 9999, &[]);
        for (provider, keys) in providers.into_iter().zip(&rig.coalition.authorities) {
            ticket.invitation.provider = Some(provider.into());
            let mut petition = Petition::Relay(ticket);
            petition.endorse(&keys.authority);
            let Petition::Relay(signed) = petition else { unreachable!() };
            ticket = signed;
        }
        let relay = new_relay(rig);
        rig.hand_in(0, ticket.redeem(relay)).map(|()| relay)
    };
    for wrong in [["Cloud", "Fog"], [" ", " "], ["a\nb", "a\nb"]] {
        assert!(matches!(redeem(&mut rig, wrong), Err(BadChange::Malformed(_))));
    }
    let relay = redeem(&mut rig, ["Cloud", "Cloud"]).unwrap();
    (0..2).for_each(|_| _ = rig.next());
    assert_eq!(audited(&rig).record().member(relay).unwrap().provider.as_deref(), Some("Cloud"));
}
