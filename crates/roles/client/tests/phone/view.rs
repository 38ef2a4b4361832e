//! Time, directories and epoch boundaries.

use std::cell::Cell;
use std::rc::Rc;

use lanternwire_client::Event;
use lanternwire_machine::{Connection, Machine};
use lanternwire_protocol::wire::{Decline, Message, Request, Response, Status};
use lanternwire_protocol::{Certified, Epoch, Object, Params, Round, codec};
use lanternwire_world::{Fate, Via, World};

use crate::rig::{ME, Rig, params, place_asked};

const YEAR_MS: i64 = 365 * 86_400_000;

fn short_epochs() -> Params {
    Params { epoch_rounds: 15, lead_rounds: 5, ..params() }
}

#[test]
fn a_wrong_clock_and_a_lying_server_cost_no_packet() {
    let mut rig = Rig::new(params(), 5);
    let (liar, tell) = (rig.witnesses[0], rig.time_teller());
    rig.lie(move |node, request| {
        let lie = Status { time_ms: u64::MAX, epoch: Epoch(u64::MAX), keys: [9; 8] };
        let Request::Time(nonce) = request else { return None };
        (node == liar).then(|| tell(node, *nonce, (lie, Vec::new())))
    });
    let phone = rig.add_phones(1);
    rig.world.skew(phone, YEAR_MS);
    rig.world.drift(phone, 2000);
    rig.connect(phone);
    rig.run(20);
    rig.world.skew(phone, -30 * YEAR_MS);
    rig.run(300);
    let phone = rig.phone(phone);
    assert!(phone.waits().len() > 310);
    assert_eq!(phone.count(|event| matches!(event, Event::Unconfirmed(_))), 0);
    assert!(phone.waits().iter().all(|wait| *wait < rig.params.round() * 3 / 2));
}

#[test]
fn a_phone_that_was_off_is_not_ready_on_its_stored_directory() {
    let mut rig = Rig::new(short_epochs(), 5);
    let phone = rig.phones(1);
    let stored = rig.roster(phone).epoch;
    rig.world.kill(phone);
    rig.run(40);
    rig.world.start(phone).unwrap();
    let is_ready = |world: &mut World| world.get(phone).unwrap().phones.ready();
    assert!(rig.world.run_until(rig.params.rounds(20), is_ready));
    assert!(rig.roster(phone).epoch > stored);
}

#[test]
fn a_missing_under_signed_or_old_directory_sends_the_phone_elsewhere() {
    for kind in 0..3 {
        let mut rig = Rig::new(short_epochs(), 5);
        let early = rig.phones(1);
        let old = rig.roster(early).certified().clone();
        rig.until(40, "epoch 2", |rig| rig.roster(early).epoch == Epoch(2));
        let mut forged: Certified = rig.roster(early).certified().clone();
        forged.directory.epoch = Epoch(1000);
        let bad = [
            Response::Declined(Decline::Unknown, Status::default()),
            Response::Directory(Box::new(forged)),
            Response::Directory(Box::new(old)),
        ][kind]
            .clone();
        // The one honest server is the witness that is asked last.
        let (mut unasked, told) = (rig.witnesses.clone(), Rc::new(Cell::new(0)));
        let count = told.clone();
        rig.world.kill(early);
        rig.lie(move |node, request| {
            let is_named = matches!(request, Request::Object(Object::Directory { .. }));
            let lies =
                unasked != [node] && (is_named || matches!(request, Request::DirectoryAfter(_)));
            unasked.retain(|one| !lies || *one != node);
            count.set(count.get() + u32::from(lies));
            lies.then(|| bad.clone())
        });
        let late = rig.phones(1);
        rig.send(late, "through");
        rig.until(60, "the tip arrives", |rig| rig.texts() == ["through"]);
        rig.until(90, "epoch 5", |rig| rig.roster(late).epoch >= Epoch(5));
        // A new phone takes an old directory, and its gateway then sends the next.
        assert!(told.get() >= [3, 3, 1][kind] && rig.roster(late).epoch < Epoch(20), "kind {kind}");
    }
}

#[test]
fn a_phone_never_rolls_back_even_across_a_restart() {
    let mut rig = Rig::new(short_epochs(), 5);
    let phone = rig.phones(1);
    let old = Box::new(rig.roster(phone).certified().clone());
    rig.until(60, "epoch 3", |rig| rig.roster(phone).epoch == Epoch(3));
    let asked = Rc::new(Cell::new(false));
    let flag = asked.clone();
    rig.lie(move |_, request| {
        let lies = matches!(request, Request::DirectoryAfter(_) | Request::Offer { .. });
        flag.set(flag.get() || lies);
        lies.then(|| Response::Directory(old.clone()))
    });
    rig.world.crash(phone);
    rig.world.start(phone).unwrap();
    rig.run(30);
    assert!(asked.get());
    assert_eq!(rig.roster(phone).epoch, Epoch(3));
}

#[test]
fn no_tip_is_lost_across_20_boundaries_when_half_the_relays_hear_late() {
    let mut rig = Rig::new(Params { lanes: 2, slot_rounds: 2, ..short_epochs() }, 10);
    let phones = rig.phones(20);
    // Each of these relays gets no directory until two rounds after it has started.
    let (late, round) =
        (rig.relays[..5].iter().map(|id| rig.node(*id)).collect::<Vec<_>>(), rig.params.round());
    let withheld = Rc::new(Cell::new(0));
    let count = withheld.clone();
    rig.world.watch(move |passing| {
        if passing.via == Via::Link
            && late.contains(&passing.to)
            && let Some(certified) = match codec::decode(passing.bytes) {
                Ok(Message::Directory(certified)) => Some(*certified),
                Ok(Message::Delta(_, _, delta)) => Some(delta.rest),
                _ => None,
            }
            && passing.at < round * (certified.directory.starts.0 as u32 + 2)
        {
            count.set(count.get() + 1);
            return Fate::Lose;
        }
        Fate::Pass
    });
    let mut sent = Vec::new();
    while rig.roster(phones).epoch < Epoch(22) {
        sent.push(format!("tip {}", sent.len()));
        rig.send(phones, sent.last().unwrap());
        rig.run(13);
    }
    rig.world.with(phones, |one, _| one.phones.set_awake(|_, busy| busy));
    rig.until(60, "every tip is shown", |rig| {
        rig.texts().len() == sent.len() && rig.phone(phones).phones.in_flight() == 0
    });
    assert!(withheld.get() >= 100);
    // Each is a conversation of its own, so one that wins few slots may be overtaken.
    let mut shown = rig.texts();
    shown.sort_by_key(|text| sent.iter().position(|one| one == text));
    assert_eq!(shown, sent);
    let phones = rig.phone(phones);
    // A cascade opens once all five have heard, so only the first rounds of an epoch may turn a slot away.
    let starts =
        phones.all(|one| if let Event::Directory(one) = one { Some(one.starts) } else { None });
    let is_early = |round: Round| starts.iter().any(|first| (*first..=*first + 2).contains(&round));
    assert_eq!(
        phones.count(|one| matches!(one, Event::Unconfirmed(slot) if !is_early(slot.round))),
        0
    );
    assert_eq!(phones.count(|one| matches!(one, Event::Ended { ending, .. } if !matches!(ending, lanternwire_client::Ending::Answered))), 0);
}

#[test]
fn a_phone_that_slept_through_a_repair_asks_once_for_it_and_loses_no_upload() {
    let mut rig = Rig::new(params(), 6);
    let phone = rig.phones(1);
    rig.world.with(phone, |one, _| one.phones.set_awake(|_, _| false));
    rig.run(5);
    let old = rig.roster(phone);
    rig.world.kill(rig.node(old.cascades[0][2].id));
    rig.run(25);
    assert_eq!(rig.roster(phone).epoch, old.epoch);

    let before = rig.phone(phone).waits().len();
    rig.world.with(phone, |one, _| {
        one.calls.clear();
        one.phones.set_awake(|_, _| true);
    });
    rig.run(4);
    let of_tries =
        rig.phone(phone).calls.iter().filter(|call| matches!(call.1, Connection::Shared(_)));
    let stale =
        of_tries.map(|call| codec::decode(&call.2).unwrap()).filter(|request| match request {
            Request::Submit(one) => one.batch.epoch == old.epoch,
            other => matches!(other, Request::DirectoryAfter(_)),
        });
    assert_eq!(Vec::from_iter(stale), [Request::DirectoryAfter(old.epoch)]);
    assert_eq!(rig.roster(phone).epoch, old.epoch + 1);
    assert!(rig.phone(phone).waits()[before] < rig.params.rounds(2));
}

#[test]
fn a_clock_that_every_server_sets_back_stops_nothing() {
    let mut rig = Rig::new(params(), 5);
    let phone = rig.phones(1);
    // Without answers, each slot is still in flight when its round comes again.
    let lost = Rc::new(Cell::new(true));
    let (losing, told) = (lost.clone(), Rc::new(Cell::new(None)));
    let telling = told.clone();
    rig.world.watch(move |passing| {
        if let (Via::Response(_), Ok(Response::Time(time))) =
            (passing.via, codec::decode(passing.bytes))
        {
            telling.set(Some((time.reading.body.status, time.bulletins)));
        }
        let answer = matches!(codec::decode(passing.bytes), Ok(Response::Answered(_)));
        if losing.get() && passing.to == phone.0 && answer { Fate::Lose } else { Fate::Pass }
    });
    rig.run(4);
    rig.world.skew(phone, YEAR_MS);
    rig.run(4);
    let (old, tell) = (told.take().unwrap(), rig.time_teller());
    let time_ms = old.0.time_ms;
    rig.lie(move |node, request| {
        if let Request::Time(nonce) = request {
            Some(tell(node, *nonce, old.clone()))
        } else {
            None
        }
    });
    rig.world.skew(phone, -YEAR_MS);
    rig.run(1);
    assert!(rig.phone(phone).phones.status()["round"].as_u64() < Some(time_ms / 400 + 2));
    rig.run(8);
    rig.lie(|_, _| None);
    lost.set(false);
    rig.run(40);
    assert!(rig.phone(phone).waits().len() > 25);
}

#[test]
fn a_sleeping_phone_that_started_before_the_desk_gets_its_key() {
    let mut rig = Rig::new(params(), 5);
    rig.world.kill(rig.desks[0]);
    let phone = rig.add_phones(1);
    rig.world.with(phone, |one, _| one.phones.set_awake(|_, _| false));
    rig.run(20);
    assert!(rig.phone(phone).phones.card(rig.newsroom()).is_err());
    rig.world.start(rig.desks[0]).unwrap();
    rig.connect(phone);
}

#[test]
fn a_new_key_is_fetched_soon_even_after_gateways_have_cried_wolf() {
    let mut rig = Rig::new(params(), 5);
    let phone = rig.phones(1);
    let fetches = Rc::new(Cell::new(0));
    let count = fetches.clone();
    rig.lie(move |_, request| {
        count.set(count.get() + u32::from(*request == Request::Present));
        let status = Status { keys: [9; 8], ..Status::default() };
        place_asked(request).map(|_| Response::Declined(Decline::Closed, status))
    });
    rig.run(3);
    rig.lie(|_, _| None);
    assert!((1..=3).contains(&fetches.get()));
    let serial = |rig: &Rig| rig.phone(phone).phones.card(rig.newsroom()).unwrap().serial;
    let before = serial(&rig);
    rig.world.with(rig.desks[0], |desk, _| desk.0.rotate());
    rig.until(40, "the new card comes", |rig| serial(rig) > before);
}

#[test]
fn a_phone_that_wakes_fetches_only_the_new_card_though_a_seat_withholds_it() {
    for withholds in [false, true] {
        let mut rig = Rig::new(short_epochs(), 5);
        let phone = rig.phones(1);
        rig.run(45);
        let serial = |rig: &Rig| rig.phone(phone).phones.card(rig.newsroom()).map(|one| one.serial);
        let before = serial(&rig).unwrap();
        rig.world.kill(phone);
        rig.world.with(rig.desks[0], |desk, _| desk.0.rotate());
        rig.run(45);
        let mut is_due = withholds;
        rig.lie(move |_, request| {
            (matches!(request, Request::Object(Object::Keys(_))) && std::mem::take(&mut is_due))
                .then(|| Response::Keys(Default::default()))
        });
        let sent = Rc::new(Cell::new((0, 0)));
        let count = sent.clone();
        rig.world.watch(move |passing| {
            if let (Via::Response(_), Ok(Response::Keys(bundle))) =
                (passing.via, codec::decode(passing.bytes))
            {
                count
                    .update(|(keys, cards)| (keys + bundle.keys.len(), cards + bundle.cards.len()));
            }
            Fate::Pass
        });
        rig.world.start(phone).unwrap();
        rig.until(20, "the new card comes", |rig| serial(rig).is_ok_and(|serial| serial > before));
        assert_eq!(sent.get(), (0, 1));
    }
}

#[test]
fn a_new_tip_does_not_wait_for_the_polls_of_other_conversations() {
    let mut rig = Rig::new(params(), 5);
    let phone = rig.phones(1);
    for count in 1..=20 {
        rig.send(phone, "tip");
        let from = rig.phone(phone).events.len();
        rig.until(30, "the tip is shown", |rig| rig.texts().len() == count);
        let mut later = rig.phone(phone).events[from..].windows(2);
        let first = later.find(|pair| matches!(pair[0], Event::Piece(..))).unwrap();
        assert!(matches!(first[1], Event::Carries(..)), "it has the outbox's next slot");
        rig.world.with(phone, |one, _| one.phones.look(ME, None));
    }
    let phone = rig.phone(phone);
    let slots = phone.count(|event| matches!(event, Event::Offered(_)));
    assert!(100 * phone.count(|event| matches!(event, Event::Piece(..))) >= 42 * slots);
}

#[test]
fn a_phone_that_has_long_lacked_a_newsrooms_key_gets_it_soon_after_its_desk_starts() {
    let mut rig = Rig::new(params(), 5);
    rig.world.kill(rig.desks[0]);
    let phone = rig.add_phones(1);
    rig.run(200);
    rig.world.start(rig.desks[0]).unwrap();
    rig.connect(phone);
}

#[test]
fn a_desk_learns_of_a_card_that_only_a_phone_still_holds() {
    let mut rig = Rig::new(params(), 5);
    let phone = rig.phones(1);
    let servers = rig.relays.iter().chain(&rig.witnesses).map(|id| rig.world.node_of(*id).unwrap());
    let (servers, desk) = (Vec::from_iter(servers), rig.desks[0]);
    let newsroom = rig.replicas.iter().copied().chain([desk.0]);
    let copies = Vec::from_iter(newsroom.map(|node| (node, rig.world.disk(node).clone())));
    rig.world.with(desk, |desk, _| desk.0.rotate());
    rig.until(40, "the new card comes", |rig| {
        rig.phone(phone).phones.card(rig.newsroom()).unwrap().serial > 0
    });

    let all = Vec::from_iter(servers.iter().copied().chain(copies.iter().map(|(node, _)| *node)));
    all.iter().for_each(|node| rig.world.kill(*node));
    for (node, file) in
        servers.iter().flat_map(|node| [(*node, "key-ring"), (*node, "replica-writes")])
    {
        lanternwire_machine::Disk::remove(rig.world.disk(node), file).unwrap();
    }
    copies.into_iter().for_each(|(node, disk)| *rig.world.disk(node) = disk);
    all.iter().for_each(|node| rig.world.start(*node).unwrap());
    rig.until(100, "the desk says that it must take over", |rig| {
        rig.world.status(desk)["displaced"] == true
    });
}

#[test]
fn restarted_relays_tell_replicas_that_were_put_back_with_the_witnesses() {
    for is_put_back in [true, false] {
        let mut rig = Rig::new(params(), 5);
        let phone = rig.phones(1);
        let [relays, witnesses] = [&rig.relays, &rig.witnesses]
            .map(|ids| Vec::from_iter(ids.iter().map(|id| rig.world.node_of(*id).unwrap())));
        let restored = [&witnesses[..], &rig.replicas].concat();
        let copies = Vec::from_iter(restored.iter().map(|it| (*it, rig.world.disk(*it).clone())));
        rig.run(12);

        let all = [relays, restored].concat();
        all.iter().for_each(|node| rig.world.kill(*node));
        if is_put_back {
            copies.into_iter().for_each(|(node, disk)| *rig.world.disk(node) = disk);
        }
        all.iter().for_each(|node| rig.world.start(*node).unwrap());
        rig.run(40);
        let serial = rig.phone(phone).phones.card(rig.newsroom()).unwrap().serial;
        assert_eq!(serial > 0, is_put_back);
    }
}
