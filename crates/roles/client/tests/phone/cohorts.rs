//! Slots, the order of cascades, and retries.

use std::collections::{BTreeMap, BTreeSet};

use lanternwire_adversary::relay::{Behaviour, Plan};
use lanternwire_client::{Ending, Event, PhoneId, Slot};
use lanternwire_founding::Spec;
use lanternwire_protocol::{
    Bulletin, Cascades, Consensus, Directory, Group, Health, Listing, Order, Params, RelayEntry,
    Ride, Round,
};

use crate::rig::{Rig, params};

/// Directories of many sizes and widths.
fn layouts(widths: &[u16]) -> Vec<Directory> {
    let mut rig = Rig::new(params(), 5);
    let phone = rig.phones(1);
    let small = rig.roster(phone);
    let layout = |count, lanes| Directory {
        cascades: vec![small.cascades[0].clone(); count],
        params: Params { lanes, ..Params::default() },
        ..(*small).clone()
    };
    let counts = [1, 2, 3, 4, 6, 7, 12, 45, 60].into_iter();
    counts.flat_map(|count| widths.iter().map(move |lanes| layout(count, *lanes))).collect()
}

#[test]
fn groups_spread_evenly_and_never_have_one_cascade_twice_running() {
    for directory in layouts(&[1, 3, 7, 12, 60, 96]) {
        let (count, lanes) = (directory.cascades.len(), usize::from(directory.params.lanes));
        for round in (0..30).map(Round) {
            let [now, next] = [round, round + 12].map(|it| Order::new(&directory, it).unwrap());
            let loads = (0..count as u16).map(|cascade| now.groups_of(cascade).count());
            let used = Vec::from_iter(loads.filter(|groups| *groups > 0));
            assert_eq!(used.len(), count.min(lanes));
            assert!(used.iter().all(|groups| groups.abs_diff(6 * lanes / used.len()) <= 1));
            for group in now.groups().filter(|_| count > 1) {
                assert!(![now.understudy(group), next.own(group)].contains(&now.own(group)));
            }
        }
    }
}

#[test]
fn a_slots_packets_take_different_cascades_whichever_of_them_move() {
    for directory in layouts(&[1, 2, 3, 4, 9, 12, 60, 96]) {
        let (count, lanes) = (directory.cascades.len(), usize::from(directory.params.lanes));
        for step in 0..300_u32 {
            let order = Order::new(&directory, Round(step.into())).unwrap();
            let groups = Group::of_slot(&directory, step.wrapping_mul(2_654_435_761));
            let own = BTreeSet::from_iter(groups.iter().map(|one| order.own(*one)));
            assert_eq!(own.len(), groups.len());
            if lanes.is_multiple_of(3) || lanes <= count {
                assert_eq!(groups.len(), count.min(lanes).min(3));
            }
            let mut all = own;
            all.extend(groups.iter().map(|one| order.understudy(*one)));
            assert!(all.len() == 6 || count < 6 || !lanes.is_multiple_of(3), "{count}, {lanes}");
        }
    }
}

#[test]
fn phones_that_share_a_batch_share_all_three_and_widening_parts_them_by_halves() {
    let cohorts = |directory: &Directory| {
        let order = Order::new(directory, Round(7)).unwrap();
        let mut all = BTreeMap::<_, BTreeSet<_>>::new();
        for number in 0..4800 {
            let groups = Group::of_slot(directory, number).into_iter();
            let cascades = BTreeSet::from_iter(groups.map(|one| order.own(one)));
            all.entry(cascades).or_default().insert(number);
        }
        Vec::from_iter(all.into_values())
    };
    let widest = layouts(&[3, 6, 12, 24, 48]).into_iter().filter(|one| one.cascades.len() == 60);
    let widths = Vec::from_iter(widest.map(|one| cohorts(&one)));
    assert_eq!(Vec::from_iter(widths.iter().map(Vec::len)), [1, 2, 4, 8, 16]);
    for [narrow, wide] in widths.array_windows() {
        let is_half =
            |one: &BTreeSet<_>, of: &BTreeSet<_>| one.is_subset(of) && 2 * one.len() == of.len();
        assert!(wide.iter().all(|one| narrow.iter().any(|of| is_half(one, of))));
    }
}

#[test]
fn closing_every_other_cascade_steers_a_lane_only_to_its_understudy() {
    let mut rig = Rig::new(params(), 40);
    let phone = rig.phones(1);
    let roster = rig.roster(phone);
    let steered = (0..400).map(Round).filter(|&round| {
        let (epoch, troubled) = (roster.epoch, Cascades::default());
        let listings = vec![Listing { epoch, round, closed: (1..8).collect() }];
        let news =
            Consensus::of([Bulletin { time_ms: 0, epoch, listings, troubled, keys: [0; 8] }]);
        let order = Order::new(&roster, round).unwrap();
        order.route(&roster, Group::default(), Some(&news)).cascade == 0
    });
    assert!((90..=105).contains(&steered.count()), "an eighth by chance, and as many again");
}

#[test]
fn troubling_or_closing_every_other_cascade_gives_one_only_half_as_many_rides_again() {
    let from = Vec::from_iter(0..59);
    for harm in [Health::Troubled, Health::Closed] {
        let health = |cascade| if cascade == 7 { Health::Sound } else { harm };
        let taken =
            (0..59_000).filter(|&draw| Ride { rounds: 1, draw }.choose(&from, health) == Some(7));
        assert!((1400..1600).contains(&taken.count()));
    }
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
        if let Event::Accepted { slot, sent, .. } = event
            && sent.batch.round == slot.round
        {
            paths.entry(slot.phone).or_default().push((sent.batch.round, sent.batch.cascade));
        }
    }
    assert_eq!(paths.len(), 120);
    let way = |lane, round| {
        let (order, group) = (Order::new(&roster, round).unwrap(), Group { lane, index: 0 });
        [order.own(group), order.understudy(group)].into_iter().find(|cascade| *cascade >= 4)
    };
    let lane_of = |(phone, path): (PhoneId, Vec<_>)| {
        let fits = |lane: &u16| path.iter().all(|(round, it)| way(*lane, *round) == Some(*it));
        (phone, (0..3).find(fits).expect("one path a cohort"))
    };
    let lanes = BTreeMap::from_iter(paths.into_iter().map(lane_of));
    // Every slot gets through whose cascade or understudy is open. The others depend on a ride.
    let has_way = |slot: &Slot| way(lanes[&slot.phone], slot.round).is_some();
    let phone = rig.phone(phones);
    let possible = phone.count(|one| matches!(one, Event::Offered(slot) if has_way(slot)));
    assert!(possible >= 120 * 20 / 3);
    let waits = phone.all(|one| match one {
        Event::Confirmed { slot, wait, by_ride: false, .. } if has_way(slot) => Some(*wait),
        _ => None,
    });
    let longest = waits.iter().max().unwrap();
    assert!(waits.len() >= possible * 99 / 100, "{} of {possible} were confirmed", waits.len());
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
