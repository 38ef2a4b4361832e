//! The seat that a phone calls first, which is its home until it sleeps or the term ends.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use lanternwire_client::{Ending, Event};
use lanternwire_machine::{Connection, Duration, NodeId, Session};
use lanternwire_protocol::wire::{Decline, Request, Response, Status};
use lanternwire_protocol::{Params, Round, Says, codec};
use lanternwire_world::{Fate, Handle, Node, Passing, Via};

use crate::gateways::refusal;
use crate::rig::{Phone, Rig, params, place_asked};

const SLOT: u64 = 12;

/// The seats that one phone has asked for a place in one round, in order.
type Asked = Vec<Node>;

fn network(seats: usize) -> Rig {
    Rig::seated(Params { slot_rounds: SLOT, ..params() }, seats, 5)
}

/// Runs for some slots, and gives the seats that each phone has asked in each.
fn greetings(
    rig: &mut Rig,
    slots: u64,
    mut fate: impl FnMut(&Passing) -> Fate + 'static,
) -> BTreeMap<(Node, Round), Asked> {
    let seen = Rc::new(RefCell::new(BTreeMap::<_, Asked>::new()));
    let log = seen.clone();
    rig.world.watch(move |passing| {
        if let Via::Request(_) = passing.via
            && let Ok(Some(round)) = codec::decode(passing.bytes).map(|it| place_asked(&it))
        {
            let mut log = log.borrow_mut();
            let asked = log.entry((passing.from, round)).or_default();
            asked.extend(Some(passing.to).filter(|seat| !asked.contains(seat)));
        }
        fate(passing)
    });
    rig.run(slots * SLOT);
    seen.take()
}

/// The seat that each phone calls first in its next slot.
fn homes(rig: &mut Rig) -> BTreeMap<Node, Node> {
    let next = greetings(rig, 1, |_| Fate::Pass);
    next.into_iter().map(|((phone, _), asked)| (phone, asked[0])).collect()
}

/// One phone that has had a slot, and its home.
fn settled(rig: &mut Rig) -> (Handle<Phone>, NodeId) {
    let phone = rig.phones(1);
    rig.run(2 * SLOT);
    // From here on, a run of whole slots has the whole of each.
    let before = rig.phone(phone).waits().len();
    rig.until(2 * SLOT, "an answer", |rig| rig.phone(phone).waits().len() > before);
    rig.world.with(phone, |one, _| one.events.clear());
    (phone, home_of(rig, phone))
}

/// The witness of the seat to which it last kept a connection.
pub fn home_of(rig: &Rig, phone: Handle<Phone>) -> NodeId {
    kept(rig, phone).last().unwrap()
}

/// The witness that each of its calls on a kept connection went to.
fn kept(rig: &Rig, phone: Handle<Phone>) -> impl Iterator<Item = NodeId> {
    let calls = rig.phone(phone).calls.iter();
    calls.filter(|call| call.1 == Connection::Shared(Session(0))).filter_map(|call| call.0.key)
}

fn unconfirmed(rig: &Rig, phone: Handle<Phone>) -> usize {
    rig.phone(phone).count(|event| matches!(event, Event::Unconfirmed(_)))
}

#[test]
fn many_slots_cost_one_connection() {
    let mut rig = network(5);
    let phone = rig.phones(1);
    rig.world.with(phone, |one, _| one.calls.clear());
    rig.run(30 * SLOT);
    assert!(rig.phone(phone).waits().len() >= 29);
    assert_eq!(kept(&rig, phone).count(), rig.phone(phone).calls.len());
    assert_eq!(BTreeSet::from_iter(kept(&rig, phone)).len(), 1);
}

#[test]
fn a_phone_that_has_missed_a_slot_keeps_its_home() {
    let mut rig = network(5);
    let (phone, home) = settled(&mut rig);
    rig.world.with(phone, |one, _| {
        one.phones.set_awake(|slot, _| (slot.round.0 / SLOT).is_multiple_of(2))
    });
    let slots = greetings(&mut rig, 10, |_| Fate::Pass);
    rig.until(2, "the last answer", |rig| rig.phone(phone).phones.in_flight() == 0);
    assert_eq!((rig.phone(phone).waits().len(), unconfirmed(&rig, phone)), (5, 0));
    assert!(slots.len() == 5 && slots.values().all(|asked| *asked == [rig.node(home)]));
}

/// Only one seat serves it, and it wakes 200 times.
#[test]
fn a_phone_draws_its_home_anew_at_each_waking_whichever_has_served_it() {
    let mut rig = Rig::new(params(), 5);
    let (phone, server) = (rig.phones(1), rig.witnesses[0]);
    rig.world.with(phone, |one, _| one.phones.set_awake(|slot, _| slot.round.0 % 6 == 0));
    rig.lie(move |seat, request| refuse(Decline::Closed, request).filter(|_| seat != server));
    let slots = greetings(&mut rig, 100, |_| Fate::Pass);
    assert!(rig.phone(phone).waits().len() >= 199);
    for seat in &rig.witnesses {
        let first = slots.values().filter(|asked| asked[0] == rig.node(*seat)).count();
        assert!((32..=68).contains(&first), "{first} of {}", slots.len());
    }
}

fn refuse(why: Decline, request: &Request) -> Option<Response> {
    let time_ms = place_asked(request)?.0 * params().round_ms + 200;
    Some(Response::Declined(why, Status { time_ms, ..Status::default() }))
}

/// A third of the entries leave the honest seats no room, so that only hostile ones serve.
#[test]
fn poor_service_moves_no_home_so_hostile_entries_win_hostile_seats_few_calls() {
    let mut rig = network(6);
    (0..90).for_each(|_| _ = rig.add_phones(1));
    rig.run(4 * SLOT);
    let (before, hostile) = (homes(&mut rig), [rig.witnesses[0], rig.witnesses[1]]);
    rig.lie(move |seat, request| {
        let round = place_asked(request)?;
        let is_starved = (round.0 / SLOT).is_multiple_of(3) && !hostile.contains(&seat);
        refuse(Decline::Busy, request).filter(|_| is_starved)
    });
    let hostile = hostile.map(|id| rig.node(id));
    let share = |seats: Vec<Node>| {
        seats.iter().filter(|seat| hostile.contains(seat)).count() as f64 / seats.len() as f64
    };
    let slots = greetings(&mut rig, 30, |_| Fate::Pass);
    let at_home = share(before.values().copied().collect());
    let first = share(slots.values().map(|asked| asked[0]).collect());
    let last = share(slots.values().map(|asked| asked[asked.len() - 1]).collect());
    println!(
        "hostile seats have {at_home:.3} of homes, {first:.3} of first calls, {last:.3} of last"
    );
    assert!(first < at_home + 0.07 && last < at_home + 0.17);
    rig.lie(|_, _| None);
    rig.run(3 * SLOT);
    assert_eq!((before.len(), homes(&mut rig)), (90, before));
}

#[test]
fn a_home_that_is_always_busy_or_silent_costs_a_call_and_no_slot() {
    for is_silent in [false, true] {
        let mut rig = Rig::seated(Params { round_ms: 4000, slot_rounds: SLOT, ..params() }, 5, 5);
        let (phone, home) = settled(&mut rig);
        rig.lie(move |seat, request| {
            let is_busy = seat == home && place_asked(request).is_some();
            is_busy.then_some(Response::Declined(Decline::Busy, Status::default()))
        });
        let home = rig.node(home);
        let is_lost = move |passing: &Passing| is_silent && passing.from == home;
        let slots = greetings(&mut rig, 20, move |passing| match passing.via {
            Via::Response(_) if is_lost(passing) => Fate::Lose,
            _ => Fate::Pass,
        });
        assert_eq!((slots.len(), unconfirmed(&rig, phone)), (20, 0));
        assert!(slots.values().all(|asked| asked.len() == 2 && asked[0] == home));
    }
}

/// A phone on a slow path gives its first seat so long that there is no time for a second.
#[test]
fn a_home_that_feigns_a_slow_path_cant_shut_its_phone_out() {
    let mut rig = network(5);
    let (phone, home) = settled(&mut rig);
    rig.lie(move |seat, request| {
        let round = place_asked(request)?;
        let status = Status { time_ms: round.0 * params().round_ms, ..Status::default() };
        (seat == home).then_some(Response::Declined(Decline::Unknown, status))
    });
    let (home, round) = (rig.node(home), rig.params.round());
    let (mut delay, mut last) = (round / 16, Round(0));
    greetings(&mut rig, 60, move |passing| match (passing.via, codec::decode(passing.bytes)) {
        // It doesn't go further than the phone will believe, and starts again after another seat.
        (Via::Request(_), Ok(Request::Offer { round: named, .. })) if named > last => {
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
    let mut rig = network(5);
    let (phone, home) = settled(&mut rig);
    let tell = refusal(&rig, phone, Says::Full, 0);
    rig.lie(move |seat, request| match request {
        Request::Submit(upload) if seat == home => Some(tell(upload.batch.round)),
        _ => None,
    });
    rig.run(70 * SLOT);
    assert!(rig.phone(phone).waits().len() >= 5, "{}", rig.phone(phone).waits().len());
}

#[test]
fn a_home_that_dies_or_restarts_between_slots_costs_no_slot() {
    let mut rig = Rig::seated(Params { round_ms: 4000, slot_rounds: SLOT, ..params() }, 5, 5);
    let (phone, home) = settled(&mut rig);
    let home = rig.node(home);
    rig.world.kill(home);
    rig.world.start(home).unwrap();
    let slots = greetings(&mut rig, 3, |_| Fate::Pass);
    assert!(slots.values().all(|asked| *asked == [home]), "{slots:?}");
    rig.world.kill(home);
    rig.run(3 * SLOT);
    rig.world.start(home).unwrap();
    assert_eq!(homes(&mut rig)[&phone.0], home);
    // It goes without a word, as at a power cut, and the phone's call leads nowhere.
    rig.world.partition([home]);
    rig.run(3 * SLOT + 1);
    // The home is a witness too, and cover that is sent to it comes back as a failed slice.
    let is_for_home = |event: &Event| matches!(event, Event::Ended { ending: Ending::SliceFailed, sent, .. } if rig.witnesses.get(usize::from(sent.mailbox.0)).is_some_and(|id| rig.node(*id) == home));
    let (phone, lost) = (rig.phone(phone), unconfirmed(&rig, phone));
    assert_eq!((phone.waits().len() + lost, lost), (10, phone.count(is_for_home)));
}

#[test]
fn a_new_term_moves_the_home_and_leaves_no_call_behind() {
    let mut rig =
        Rig::seated(Params { slot_rounds: SLOT, epoch_rounds: 5 * SLOT, ..params() }, 10, 10);
    let (phone, _) = settled(&mut rig);
    let (mut terms, mut homes) = (BTreeSet::new(), Vec::new());
    for _ in 0..40 {
        homes.extend(greetings(&mut rig, 1, |_| Fate::Pass).into_values().flatten());
        terms.insert(rig.roster(phone).term_seed);
        rig.until(2, "its calls have ended", |rig| rig.world.open_calls(phone) == 0);
    }
    homes.dedup();
    assert!(
        terms.len() >= 7
            && BTreeSet::from_iter(&homes).len() >= 4
            && homes.len() <= terms.len() + 1,
        "{homes:?}"
    );
    assert_eq!(unconfirmed(&rig, phone), 0);
}

/// A path that takes `way` each way, and two round trips more for a handshake. It forgets a connection
/// which has been idle for half a slot, and tells neither end. Only the home's outlasts its try, and the
/// phone drops that one too once a call on it has brought nothing.
fn forgetful_path(phone: Node, round: Duration, way: Duration) -> impl FnMut(&Passing) -> Fate {
    let (mut used, mut home) = (BTreeMap::new(), (Round(0), phone));
    move |passing| match (passing.via, codec::decode(passing.bytes)) {
        (Via::Request(_), Ok(request)) if passing.from == phone => {
            let Some(named) = place_asked(&request) else { return Fate::Delay(way * 5) };
            home = if named > home.0 { (named, passing.to) } else { home };
            let last = used.insert(passing.to, (passing.at, passing.to == home.1));
            match last.map(|(at, is_kept)| (passing.at - at > round * SLOT as u32 / 2, is_kept)) {
                Some((false, _)) => Fate::Delay(way),
                Some((true, true)) if passing.to == home.1 => {
                    (used.remove(&passing.to), Fate::Lose).1
                }
                _ => Fate::Delay(way * 5),
            }
        }
        (Via::Response(_), _) if passing.to == phone => Fate::Delay(way),
        _ => Fate::Pass,
    }
}

#[test]
#[should_panic(expected = "slots were lost")]
fn a_slow_path_that_forgets_idle_calls_costs_one_call_a_term_and_no_slot() {
    loses_no_slot_on_a_forgetful_path(Duration::from_millis(400));
}

/// A new call takes over two rounds, so there is no time to wait for the kept one first.
#[test]
#[should_panic(expected = "slots were lost")]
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
    let second_calls = slots.values().filter(|asked| asked.len() > 1).count();
    assert!((5..=7).contains(&second_calls), "{second_calls} in six terms");
}
