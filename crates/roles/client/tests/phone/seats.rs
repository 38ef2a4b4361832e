//! A phone's home door, and the call that it keeps there from slot to slot.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use lanternwire_client::Event;
use lanternwire_machine::{Duration, NodeId, RequestId};
use lanternwire_protocol::wire::{Decline, Request, Response, Shown, Status};
use lanternwire_protocol::{Params, Placard, Round, Says, Signed, codec};
use lanternwire_world::{Fate, Handle, Node, Passing, Via};

use crate::rig::{Phone, Rig, params};

const SLOT: u64 = 12;

/// One phone's hellos or guesses in one slot, each with its door and its connection.
type Hellos = Vec<(Node, RequestId)>;

/// A network of one lane, whose doors are all of its relays.
fn lane(relays: usize) -> Rig {
    Rig::new(Params { slot_rounds: SLOT, ..params() }, relays)
}

/// Runs for some slots, and gives the hellos of each phone in each.
fn greetings(
    rig: &mut Rig,
    slots: u64,
    mut fate: impl FnMut(&Passing) -> Fate + 'static,
) -> BTreeMap<(Node, Round), Hellos> {
    let seen = Rc::new(RefCell::new(BTreeMap::<_, Hellos>::new()));
    let log = seen.clone();
    rig.world.watch(move |passing| {
        if let Via::Request(id) = passing.via
            && let Ok(Some((_, round))) =
                codec::decode(passing.bytes).map(|it: Request| it.asks_place())
        {
            log.borrow_mut().entry((passing.from, round)).or_default().push((passing.to, id));
        }
        fate(passing)
    });
    rig.run(slots * SLOT);
    seen.take()
}

/// The door that each phone calls first in its next slot.
fn homes(rig: &mut Rig) -> BTreeMap<Node, Node> {
    let next = greetings(rig, 1, |_| Fate::Pass);
    next.into_iter().map(|((phone, _), hellos)| (phone, hellos[0].0)).collect()
}

/// One phone that has had a slot, and its home.
fn settled(rig: &mut Rig) -> (Handle<Phone>, NodeId) {
    let phone = rig.phones(1);
    rig.run(2 * SLOT);
    let home = homes(rig)[&phone.0];
    // From here on, a run of whole slots has the whole of each.
    let before = rig.phone(phone).waits().len();
    rig.until(2 * SLOT, "an answer", |rig| rig.phone(phone).waits().len() > before);
    rig.world.with(phone, |one, _| one.events.clear());
    (phone, *rig.relays.iter().find(|id| rig.node(**id) == home).unwrap())
}

fn unconfirmed(rig: &Rig, phone: Handle<Phone>) -> usize {
    rig.phone(phone).count(|event| matches!(event, Event::Unconfirmed(_)))
}

fn connections<'a>(slots: impl IntoIterator<Item = &'a Hellos>) -> BTreeSet<(Node, RequestId)> {
    slots.into_iter().flatten().copied().collect()
}

#[test]
fn many_slots_cost_one_connection() {
    let mut rig = lane(5);
    let phone = rig.phones(1);
    let slots = greetings(&mut rig, 30, |_| Fate::Pass);
    assert!(rig.phone(phone).waits().len() >= 29);
    assert_eq!(connections(slots.values()).len(), 1);
}

#[test]
fn a_phone_that_has_missed_a_slot_calls_its_home_anew() {
    let mut rig = lane(5);
    let (phone, home) = settled(&mut rig);
    rig.world.with(phone, |one, _| {
        one.phones.set_awake(|slot, _| (slot.round.0 / SLOT).is_multiple_of(2))
    });
    let calls = connections(greetings(&mut rig, 10, |_| Fate::Pass).values());
    assert_eq!((rig.phone(phone).waits().len(), unconfirmed(&rig, phone)), (5, 0));
    assert!(calls.len() >= 4 && calls.iter().all(|(door, _)| *door == rig.node(home)));
}

/// A third of the entries leave the honest doors no room, so that only hostile ones serve.
#[test]
fn poor_service_moves_no_home_so_hostile_entries_win_hostile_doors_few_calls() {
    let mut rig = lane(6);
    (0..90).for_each(|_| _ = rig.add_phones(1));
    rig.run(4 * SLOT);
    let (before, hostile) = (homes(&mut rig), [rig.relays[0], rig.relays[1]]);
    rig.lie(move |door, request| {
        let (_, round) = request.asks_place()?;
        let status = Status { time_ms: round.0 * params().round_ms + 200, ..Status::default() };
        let is_starved = (round.0 / SLOT).is_multiple_of(3) && !hostile.contains(&door);
        is_starved.then_some(Response::Declined(Decline::Busy, status))
    });
    let hostile = hostile.map(|id| rig.node(id));
    let share = |doors: Vec<Node>| {
        doors.iter().filter(|door| hostile.contains(door)).count() as f64 / doors.len() as f64
    };
    let slots = greetings(&mut rig, 30, |_| Fate::Pass);
    let at_home = share(before.values().copied().collect());
    let first = share(slots.values().map(|hellos| hellos[0].0).collect());
    let last = share(slots.values().map(|hellos| hellos[hellos.len() - 1].0).collect());
    println!(
        "hostile doors have {at_home:.3} of homes, {first:.3} of first calls, {last:.3} of last"
    );
    assert!(first < at_home + 0.07 && last < at_home + 0.17);
    rig.lie(|_, _| None);
    rig.run(3 * SLOT);
    assert_eq!((before.len(), homes(&mut rig)), (90, before));
}

#[test]
fn a_home_that_is_always_busy_or_silent_costs_a_call_and_no_slot() {
    for is_silent in [false, true] {
        let mut rig = Rig::new(Params { round_ms: 4000, slot_rounds: SLOT, ..params() }, 5);
        let (phone, home) = settled(&mut rig);
        rig.lie(move |door, request| {
            let is_busy = door == home && request.asks_place().is_some();
            is_busy.then_some(Response::Declined(Decline::Busy, Status::default()))
        });
        let home = rig.node(home);
        let is_lost = move |passing: &Passing| is_silent && passing.from == home;
        let slots = greetings(&mut rig, 20, move |passing| match passing.via {
            Via::Response(_) if is_lost(passing) => Fate::Lose,
            _ => Fate::Pass,
        });
        assert_eq!((slots.len(), unconfirmed(&rig, phone)), (20, 0));
        assert!(slots.values().all(|hellos| hellos.len() == 2 && hellos[0].0 == home));
    }
}

#[test]
fn a_home_that_keeps_its_phone_wary_cant_shut_it_out() {
    let mut rig = lane(5);
    let (phone, home) = settled(&mut rig);
    let shut = Rc::new(Cell::new(true));
    let all_are_busy = shut.clone();
    rig.lie(move |door, request| {
        let is_busy = door == home || all_are_busy.get();
        (is_busy && request.asks_place().is_some())
            .then_some(Response::Declined(Decline::Busy, Status::default()))
    });
    rig.run(2 * SLOT);
    assert_eq!(unconfirmed(&rig, phone), 2);
    shut.set(false);
    rig.run(20 * SLOT);
    assert!(unconfirmed(&rig, phone) <= 2 + 3, "{}", unconfirmed(&rig, phone));
}

/// A phone on a slow path gives its first door so long that there is no time for a second.
#[test]
fn a_home_that_feigns_a_slow_path_cant_shut_its_phone_out() {
    let mut rig = lane(5);
    let (phone, home) = settled(&mut rig);
    rig.lie(move |door, request| {
        let (_, round) = request.asks_place()?;
        let status = Status { time_ms: round.0 * params().round_ms, ..Status::default() };
        (door == home).then_some(Response::Declined(Decline::Unknown, status))
    });
    let (home, round) = (rig.node(home), rig.params.round());
    let (mut delay, mut last) = (round / 16, Round(0));
    greetings(&mut rig, 60, move |passing| match (passing.via, codec::decode(passing.bytes)) {
        // It doesn't go further than the phone will believe, and starts again after another door.
        (Via::Request(_), Ok(Request::Hello { round: named, .. })) if named > last => {
            last = named;
            delay = if passing.to == home { delay.mul_f32(1.8).min(4 * round) } else { round / 16 };
            Fate::Pass
        }
        (Via::Response(_), _) if passing.from == home => Fate::Delay(delay),
        _ => Fate::Pass,
    });
    assert!(unconfirmed(&rig, phone) <= 15, "{}", unconfirmed(&rig, phone));
}

#[test]
fn a_home_that_shows_only_its_entrys_full_placard_cant_shut_its_phone_out() {
    let mut rig = lane(5);
    let (phone, home) = settled(&mut rig);
    let roster = rig.roster(phone);
    let is_entry = |one: &&lanternwire_protocol::Identity| one.id() == roster.cascades[0][0].id;
    let entry = rig.coalition.relays.iter().find(is_entry).unwrap().clone();
    rig.lie(move |door, request| {
        let (_, round) = request.asks_place()?;
        let placard = Placard { batch: roster.batch(0, round), says: Says::Full };
        let status = Status { time_ms: round.0 * params().round_ms + 200, ..Status::default() };
        let shown = Shown { status, bulletins: Vec::new(), placard: Signed::new(placard, &entry) };
        (door == home).then(|| Response::Shown(Box::new(shown)))
    });
    rig.run(70 * SLOT);
    assert!(rig.phone(phone).waits().len() >= 5, "{}", rig.phone(phone).waits().len());
}

#[test]
fn a_home_that_dies_or_restarts_between_slots_costs_no_slot() {
    // A spare, so that the cascade stays whole.
    let mut rig = Rig::new(Params { round_ms: 4000, slot_rounds: SLOT, ..params() }, 9);
    let (phone, home) = loop {
        let (phone, home) = settled(&mut rig);
        if rig.roster(phone).unplaced.iter().any(|spare| spare.id == home) {
            break (phone, rig.node(home));
        }
        rig.world.kill(phone);
    };
    rig.world.kill(home);
    rig.world.start(home).unwrap();
    let slots = greetings(&mut rig, 3, |_| Fate::Pass);
    let calls = connections(slots.values());
    assert!(calls.len() == 1 && calls.first().unwrap().0 == home, "{slots:?}");
    rig.world.kill(home);
    rig.run(3 * SLOT);
    rig.world.start(home).unwrap();
    assert_eq!(homes(&mut rig)[&phone.0], home);
    // It goes without a word, as at a power cut, and the phone's call leads nowhere.
    rig.world.partition([home]);
    rig.run(3 * SLOT + 1);
    assert_eq!((rig.phone(phone).waits().len(), unconfirmed(&rig, phone)), (10, 0));
}

#[test]
fn a_new_term_moves_the_home_and_leaves_no_call_behind() {
    let mut rig = Rig::new(Params { slot_rounds: SLOT, epoch_rounds: 5 * SLOT, ..params() }, 10);
    let (phone, _) = settled(&mut rig);
    let (mut terms, mut doors, mut calls) = (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
    for _ in 0..40 {
        calls.extend(connections(greetings(&mut rig, 1, |_| Fate::Pass).values()));
        terms.insert(rig.roster(phone).term_seed);
        assert_eq!(rig.world.open_calls(phone), 1);
    }
    doors.extend(calls.iter().map(|(door, _)| *door));
    assert!(terms.len() >= 7 && doors.len() >= 4 && calls.len() <= terms.len(), "{calls:?}");
    assert_eq!(unconfirmed(&rig, phone), 0);
}

/// In the call's first slot its answer is overtaken, and in the second, while it is untried, all that it says.
#[test]
fn a_home_that_is_slow_for_a_slot_or_two_costs_no_connections_afterwards() {
    for (slow_slot, most) in [(0, 0), (1, 1)] {
        let mut rig = Rig::new(Params { round_ms: 4000, slot_rounds: SLOT, ..params() }, 5);
        let (phone, round) = (rig.phones(1), rig.params.round());
        let mut first = None;
        let slots = greetings(&mut rig, 8, move |passing| {
            let is_upload = matches!(codec::decode(passing.bytes), Ok(Request::Submit { .. }));
            if passing.from == phone.0 && is_upload {
                first.get_or_insert((passing.to, passing.at));
            }
            let is_slow = |(home, began)| {
                let slot = (passing.at + round - began).as_secs() / (4 * SLOT);
                (passing.from, passing.to, slot) == (home, phone.0, slow_slot)
            };
            if first.is_some_and(is_slow) { Fate::Delay(2 * round) } else { Fate::Pass }
        });
        let slots = Vec::from_iter(slots.into_values());
        let (early, later) = slots.split_at(slow_slot as usize + 1);
        assert_eq!(connections(early).len(), 2, "it calls a second door: {slots:?}");
        assert!(connections(later).difference(&connections(early)).count() <= most, "{slots:?}");
    }
}

/// A path that takes `way` each way, and two round trips more for a handshake. It forgets a call
/// which has been idle for half a slot, and tells neither end.
fn forgetful_path(phone: Node, round: Duration, way: Duration) -> impl FnMut(&Passing) -> Fate {
    let mut used = BTreeMap::new();
    move |passing| match passing.via {
        Via::Request(id) | Via::Response(id) if [passing.from, passing.to].contains(&phone) => {
            let last = used.get(&id).copied();
            if last.is_some_and(|last| passing.at - last > round * SLOT as u32 / 2) {
                return Fate::Lose;
            }
            used.insert(id, passing.at);
            Fate::Delay(way * if last.is_none() { 5 } else { 1 })
        }
        _ => Fate::Pass,
    }
}

#[test]
fn a_slow_path_that_forgets_idle_calls_costs_one_call_a_term_and_no_slot() {
    loses_no_slot_on_a_forgetful_path(Duration::from_millis(400));
}

/// A new call takes over two rounds, so there is no time to wait for the kept one first.
#[test]
fn a_very_slow_path_that_forgets_idle_calls_costs_no_slot_either() {
    loses_no_slot_on_a_forgetful_path(Duration::from_millis(1400));
}

fn loses_no_slot_on_a_forgetful_path(way: Duration) {
    let params = Params { round_ms: 4000, slot_rounds: SLOT, epoch_rounds: 8 * SLOT, ..params() };
    let mut rig = Rig::new(params, 5);
    let phone = rig.add_phones(1);
    rig.world.watch(forgetful_path(phone.0, params.round(), way));
    rig.connect(phone);
    rig.run(3 * SLOT);
    rig.world.with(phone, |one, _| one.events.clear());
    let slots = greetings(&mut rig, 48, forgetful_path(phone.0, params.round(), way));
    assert_eq!(slots.len(), 48);
    assert_eq!(unconfirmed(&rig, phone), 0, "slots were lost");
    let second_calls = slots.values().filter(|hellos| hellos.len() > 1).count();
    assert!((5..=7).contains(&second_calls), "{second_calls} in six terms");
}

#[test]
fn a_witness_gives_up_the_calls_that_it_no_longer_uses_though_their_doors_dont() {
    let params = Params { lanes: 2, witness_loops: 1, epoch_rounds: 40, ..params() };
    let mut rig = Rig::new(Params { slot_rounds: 2, ..params }, 10);
    rig.run(400);
    let open = rig.witnesses.iter().map(|id| rig.world.open_calls(rig.node(*id))).max().unwrap();
    // Each of two lanes has a loop a round, which is out for two and then kept for four.
    assert!(open <= 2 * (2 + 4) + 2, "{open}");
}

/// Each slot away from home costs the full lines two new connections.
#[test]
fn a_phone_that_every_door_turns_away_soon_calls_one_door_a_slot_and_seldom_leaves_home() {
    let mut rig = lane(5);
    let (_, home) = settled(&mut rig);
    rig.lie(|_, request| {
        request.asks_place().map(|_| Response::Declined(Decline::Busy, Status::default()))
    });
    rig.run(8 * SLOT);
    let (slots, home) = (greetings(&mut rig, 24, |_| Fate::Pass), rig.node(home));
    assert!(slots.len() >= 20 && slots.values().all(|hellos| hellos.len() == 1), "{slots:?}");
    assert_eq!(slots.values().filter(|hellos| hellos[0].0 != home).count(), 3);
}
