//! Slots, the order of cascades, and retries.

use std::collections::{BTreeMap, BTreeSet};

use lanternwire_adversary::relay::{Behaviour, Plan};
use lanternwire_client::{Ending, Event, PhoneId};
use lanternwire_founding::Spec;
use lanternwire_protocol::{
    Bulletin, Cascades, Consensus, Directory, GROUPS, Group, Health, Listing, Order, Params,
    RelayEntry, Ride, Round,
};

use crate::rig::{Rig, params};

#[test]
fn lanes_spread_evenly_and_never_start_on_one_cascade_twice_running() {
    let mut rig = Rig::new(params(), 5);
    let phone = rig.phones(1);
    let small = rig.roster(phone);
    for count in [2, 3, 7, 60] {
        let cascades = vec![small.cascades[0].clone(); count];
        let directory = Directory { cascades, params: Params::default(), ..(*small).clone() };
        for round in (0..200).map(Round) {
            let [now, next] =
                [round, round + 12].map(|round| Order::new(&directory, round).unwrap());
            for (step, group) in (0..count).zip((0..GROUPS).cycle()) {
                let mut load = vec![0; count];
                (0..60).for_each(|lane| {
                    load[usize::from(now.cascade(Group { lane, index: group }, step))] += 1
                });
                assert!(load.iter().all(|lanes| [60 / count, 60 / count + 1].contains(lanes)));
            }
            for group in Group::all_of(5) {
                let tried: Vec<_> = (0..count).map(|step| now.cascade(group, step)).collect();
                assert_eq!(tried.iter().collect::<BTreeSet<_>>().len(), count);
                assert!(!tried[..count.saturating_sub(2).max(1)].contains(&next.cascade(group, 0)));
            }
        }
    }
}

#[test]
fn a_lane_that_moves_tries_one_cascade_with_fewer_lanes_and_then_any() {
    let mut rig = Rig::new(Params { lanes: 12, ..params() }, 40);
    let phone = rig.phones(1);
    let (roster, group) = (rig.roster(phone), Group::default());
    let mut heavy_after = [0; 2];
    for round in (0..100).map(Round) {
        let order = Order::new(&roster, round).unwrap();
        let heavy = [0, 1, 2, 3].map(|lane| order.cascade(Group { lane, index: 0 }, 0));
        let mut closed = vec![heavy[0]];
        for count in &mut heavy_after {
            let (epoch, troubled) = (roster.epoch, Cascades::default());
            let listings =
                vec![Listing { epoch, round, closed: closed.iter().copied().collect(), parts: 1 }];
            let news = Consensus::of([Bulletin { time_ms: 0, epoch, listings, troubled }]);
            let taken = order.route(&roster, group, Some(&news)).cascade;
            *count += usize::from(heavy.contains(&taken));
            closed.push(taken);
        }
    }
    assert!(heavy_after[0] == 0 && heavy_after[1] >= 50, "{heavy_after:?}");
}

#[test]
fn troubling_every_other_cascade_gives_one_only_half_as_many_rides_again() {
    let from = Vec::from_iter(0..59);
    let health = |cascade| if cascade == 7 { Health::Sound } else { Health::Troubled };
    let taken =
        (0..59_000).filter(|&draw| Ride { rounds: 1, draw }.choose(&from, health) == Some(7));
    assert!((1400..1600).contains(&taken.count()));
}

#[test]
fn a_cohort_shares_every_batch_while_entries_are_closed_or_dead() {
    let params = Params { lanes: 3, slot_rounds: 2, witness_loops: 1, ..params() };
    let mut rig = Rig::new(params, 30);
    let phones = rig.phones(120);
    let roster = rig.roster(phones);
    // Three cascades are closed by their entries, and one has none. No repair can be agreed.
    rig.authorities.clone().into_iter().for_each(|one| rig.world.kill(one));
    for (cascade, hop) in [(0, 1), (1, 2), (2, 4), (3, 0)] {
        rig.world.kill(rig.node(roster.cascades[cascade][hop].id));
    }
    rig.run(5);
    rig.world.with(phones, |one, _| one.events.clear());
    rig.run(40);
    let mut paths = BTreeMap::<PhoneId, Vec<_>>::new();
    for event in &rig.phone(phones).events {
        if let Event::Accepted { slot, sent, .. } = event {
            paths.entry(slot.phone).or_default().push((sent.batch.round, sent.batch.cascade));
        }
    }
    assert_eq!(paths.len(), 120);
    let longest = |one: &Vec<_>| {
        paths
            .values()
            .filter(|other| one.iter().all(|step| other.contains(step)))
            .max_by_key(|other| other.len())
    };
    assert!(
        paths.values().map(longest).collect::<BTreeSet<_>>().len() <= 3 * 2,
        "one path a cohort"
    );
    let waits = rig.phone(phones).waits();
    let longest = waits.iter().max().unwrap();
    assert!(waits.len() >= 120 * 20 * 99 / 100, "{} were confirmed", waits.len());
    assert!(*longest < rig.params.round() * 3 / 2, "{longest:?}");
}

#[test]
fn a_cascade_that_swallows_packets_soon_takes_no_more_of_them_and_explains_each() {
    for behaviour in [Behaviour::DropNoAck, Behaviour::Withhold] {
        for cheat in 0..10 {
            let plan = Plan { rounds: Round(20)..Round(u64::MAX), ..Plan::new(behaviour) };
            let spec = Spec::named(Params { lanes: 2, witness_loops: 1, ..params() }, 4, 10, 1);
            let mut rig = Rig::of(spec, [(cheat, plan)].into());
            let phones = rig.phones(6);
            let is_cheat = |relay: &RelayEntry| relay.id == rig.relays[cheat];
            let roster = rig.roster(phones);
            let hop = roster.cascades.iter().find_map(|one| one.iter().position(is_cheat));
            rig.run(45);
            rig.world.with(phones, |one, _| one.phones.set_awake(|_, _| false));
            rig.until(40, "every try ends", |rig| rig.phone(phones).phones.in_flight() == 0);
            let phones = rig.phone(phones);
            let unexplained =
                |one: &Event| matches!(one, Event::Ended { ending: Ending::Unexplained, .. });
            assert_eq!(phones.count(unexplained), 0, "{behaviour} at relay {cheat}");
            let lost = BTreeSet::from_iter(phones.all(|one| {
                if let Event::Unconfirmed(slot) = one { Some(slot.round) } else { None }
            }));
            // An entry keeps its cascade open, and an exit lets probes through, until it is replaced.
            let most = match (hop, behaviour) {
                (Some(0), Behaviour::DropNoAck) | (Some(4), Behaviour::Withhold) => 10,
                (Some(1..), Behaviour::Withhold) => 3,
                _ => 2,
            };
            let is_over = lost.last().is_some_and(|last| *last <= Round(20 + 13));
            assert!(lost.len() <= most && is_over, "{behaviour} at {hop:?}: {lost:?}");
        }
    }
}
