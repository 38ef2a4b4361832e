//! How a phone comes by the directory that its slot needs, and what that costs.

use std::cell::RefCell;
use std::rc::Rc;

use lanternwire_client::Event;
use lanternwire_machine::Connection;
use lanternwire_protocol::wire::{Decline, Present, Request, Response, Status};
use lanternwire_protocol::{Delta, Epoch, Params, Places, codec};
use lanternwire_world::{Fate, Handle, Via};

use crate::rig::{Phone, Rig, params};
use crate::seats::home_of;

#[derive(Default)]
struct Seen {
    deltas: Vec<Delta>,
    stale_uploads: usize,
}

fn watch(rig: &mut Rig, phone: Handle<Phone>) -> Rc<RefCell<Seen>> {
    let seen = Rc::new(RefCell::new(Seen::default()));
    let log = seen.clone();
    rig.world.with(phone, |one, _| one.calls.clear());
    rig.world.watch(move |passing| {
        let seen = &mut *log.borrow_mut();
        match (passing.via, codec::decode(passing.bytes)) {
            (Via::Response(_), Ok(response)) if passing.to == phone.0 => match response {
                Response::Delta(delta) => seen.deltas.push(*delta),
                Response::Declined(Decline::WrongEpoch, _) => seen.stale_uploads += 1,
                _ => {}
            },
            _ => {}
        }
        Fate::Pass
    });
    seen
}

/// The connections that it has made only to ask for a directory, since [`watch`].
fn fetches(rig: &Rig, phone: Handle<Phone>) -> usize {
    let own = rig.phone(phone).calls.iter().filter(|it| !matches!(it.1, Connection::Shared(_)));
    own.filter(|it| {
        matches!(codec::decode(&it.2), Ok(Request::Directory(_) | Request::DirectoryAfter(_)))
    })
    .count()
}

fn set_awake(rig: &mut Rig, phone: Handle<Phone>, awake: bool) {
    rig.world.with(phone, |one, _| one.phones.set_awake(move |_, _| awake));
}

fn terms_of(epoch_rounds: u64) -> Params {
    Params { epoch_rounds, slot_rounds: 4, ..params() }
}

#[test]
fn an_awake_phone_is_sent_each_draw_once_and_makes_no_connection_for_it() {
    let mut rig = Rig::new(terms_of(30), 10);
    let phone = rig.phones(1);
    let seen = watch(&mut rig, phone);
    rig.until(130, "epoch 5", |rig| rig.roster(phone).epoch == Epoch(5));
    let seen = seen.borrow();
    assert_eq!((seen.deltas.len(), seen.stale_uploads, fetches(&rig, phone)), (4, 0, 0));
    for delta in &seen.deltas {
        assert!(delta.places.iter().all(|places| matches!(places, Places::Rekeyed { .. })));
        assert!(codec::encode(delta).len() < 550 + 35 * 10);
    }
}

#[test]
fn a_repair_keeps_the_mix_keys_and_the_next_draw_does_not() {
    let mut rig = Rig::new(terms_of(80), 16);
    let phone = rig.phones(1);
    let (seen, drawn) = (watch(&mut rig, phone), rig.roster(phone));
    rig.world.kill(rig.node(drawn.cascades[0][2].id));
    rig.until(100, "a repair and a draw", |rig| rig.roster(phone).starts >= drawn.due());
    let deltas = seen.take().deltas;
    let count =
        |at: usize, kind: fn(&&Places) -> bool| deltas[at].places.iter().filter(kind).count();
    assert_eq!(deltas[0].rest.directory.due(), drawn.due());
    assert_eq!(count(0, |places| matches!(places, Places::Rekeyed { .. })), 1, "the spare's");
    assert_eq!(count(0, |places| matches!(places, Places::New(_))), 0);
    assert_eq!(count(deltas.len() - 1, |places| matches!(places, Places::Rekeyed { .. })), 15);
    let confirmed = rig.phone(phone).waits().len();
    assert!(confirmed >= 15, "{confirmed}");
    rig.run(25);
    let held = rig.world.status(rig.node(drawn.cascades[1][0].id))["mix_keys"].clone();
    assert_eq!(held, 1, "the last term's key is erased");
}

#[test]
fn each_phone_of_a_crowd_that_slept_through_draws_is_sent_one_delta_on_its_first_call() {
    for phones in [1, 8] {
        let mut rig = Rig::new(terms_of(30), 10);
        let crowd = rig.phones(phones);
        rig.run(8);
        set_awake(&mut rig, crowd, false);
        rig.run(66);
        let (seen, before) = (watch(&mut rig, crowd), rig.phone(crowd).waits().len());
        set_awake(&mut rig, crowd, true);
        rig.run(10);
        let (seen, phones) = (seen.borrow(), phones as usize);
        assert_eq!((seen.deltas.len(), seen.stale_uploads, fetches(&rig, crowd)), (phones, 0, 0));
        let waits = &rig.phone(crowd).waits()[before..];
        assert!(waits.len() >= 2 * phones && waits.iter().all(|one| *one < rig.params.rounds(2)));
    }
}

#[test]
fn a_seat_that_claims_or_forges_a_newer_epoch_costs_only_its_turn() {
    for (forges, liars) in [(false, 1), (true, 1), (false, 2), (true, 2)] {
        let mut rig = Rig::seated(params(), 5, 5);
        let phone = rig.phones(1);
        rig.run(2);
        let (roster, home) = (rig.roster(phone), home_of(&rig, phone));
        let others = rig.witnesses.iter().copied().filter(|id| *id != home);
        let liars = Vec::from_iter([home].into_iter().chain(others).take(liars));
        let mut forged = Delta::between(&roster, roster.certified());
        let epoch = roster.epoch + 1;
        forged.rest.directory.epoch = epoch;
        let status = Status { epoch, ..Status::default() };
        rig.lie(move |node, request| match request {
            _ if !liars.contains(&node) => None,
            Request::Offer { .. } => {
                Some(Response::Present(Box::new(Present { status, epoch, ..Present::default() })))
            }
            Request::DirectoryAfter(_) if forges => Some(Response::Delta(Box::new(forged.clone()))),
            Request::DirectoryAfter(_) => Some(Response::Declined(Decline::WrongEpoch, status)),
            _ => None,
        });
        watch(&mut rig, phone);
        rig.run(800);
        assert!(rig.phone(phone).count(|event| matches!(event, Event::Accepted { .. })) >= 798);
        assert_eq!(rig.phone(phone).count(|event| matches!(event, Event::Unconfirmed(_))), 0);
        assert_eq!((rig.roster(phone).epoch, fetches(&rig, phone)), (roster.epoch, 0));
    }
}

#[test]
fn a_phone_whose_every_relay_has_gone_finds_the_network_again() {
    let mut rig = Rig::new(terms_of(30), 10);
    let spare = rig.relays[5..].iter().map(|id| rig.node(*id)).collect::<Vec<_>>();
    spare.iter().for_each(|node| rig.world.kill(*node));
    let phone = rig.add_phones(1);
    rig.until(200, "a first answer", |rig| !rig.phone(phone).waits().is_empty());
    set_awake(&mut rig, phone, false);
    rig.run(4);
    spare.iter().for_each(|node| rig.world.start(*node).unwrap());
    rig.relays[..5].to_vec().iter().for_each(|id| rig.world.kill(rig.node(*id)));
    rig.run(60);
    let before = rig.phone(phone).waits().len();
    set_awake(&mut rig, phone, true);
    rig.until(80, "an answer", |rig| rig.phone(phone).waits().len() > before);
}

#[test]
fn a_delta_that_does_not_fit_its_base_makes_nothing() {
    let mut rig = Rig::new(params(), 10);
    let phone = rig.phones(1);
    let roster = rig.roster(phone);
    let same = Delta::between(&roster, roster.certified());
    assert_eq!(same.clone().apply(&roster).as_ref(), Some(roster.certified()));
    let kept = |first, count| Places::Kept { first, count };
    for places in [vec![kept(6, 5)], vec![kept(0, 4)], vec![kept(0, 10); 501]] {
        assert_eq!(Delta { places, ..same.clone() }.apply(&roster), None);
    }
}

#[test]
fn a_phone_that_knows_only_dead_addresses_finds_the_new_relays() {
    let mut rig = Rig::new(Params { epoch_rounds: 20, lead_rounds: 5, ..params() }, 10);
    let relays = Vec::from_iter(rig.relays.iter().map(|id| rig.node(*id)));
    let (old, new) = relays.split_at(5);
    new.iter().for_each(|relay| rig.world.kill(*relay));
    let phone = rig.phones(1);
    old.iter().for_each(|relay| rig.world.kill(*relay));
    new.iter().for_each(|relay| rig.world.start(*relay).unwrap());
    rig.send(phone, "A tip");
    rig.until(120, "the tip arrives", |rig| rig.texts() == ["A tip"]);
}
