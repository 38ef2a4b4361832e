//! What a phone spends on a network of full size. Run it with
//! `cargo test --release -p lanternwire-client --test phone -- --ignored --nocapture`.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use lanternwire_client::Event;
use lanternwire_founding::Spec;
use lanternwire_machine::Duration;
use lanternwire_protocol::wire::Request;
use lanternwire_protocol::{Epoch, Params, codec};
use lanternwire_world::{Fate, Via};

use crate::rig::Rig;

#[test]
#[ignore = "a measurement, which takes minutes"]
fn a_phones_data_and_computing() {
    // One lane of 2,667 phones a round makes the batch of the steady load.
    let params = Params { epoch_rounds: 24, lanes: 1, witness_loops: 0, ..Params::default() };
    let mut rig = Rig::of(Spec::named(params, 9, 300, 40), BTreeMap::new());
    let crowd = rig.phones(2667 * 12);
    rig.run(4);
    let phone = rig.add_phones(1);
    let calls = Rc::new(RefCell::new(BTreeMap::new()));
    let log = calls.clone();
    rig.world.watch(move |passing| {
        let mut log = log.borrow_mut();
        match passing.via {
            Via::Request(id) if passing.from == phone.0 => {
                let request: Request = codec::decode(passing.bytes).unwrap();
                let kind: String =
                    format!("{request:?}").chars().take_while(char::is_ascii_alphabetic).collect();
                log.insert(id, (kind, passing.bytes.len(), 0));
            }
            Via::Response(id) => {
                log.get_mut(&id).into_iter().for_each(|call| call.2 += passing.bytes.len())
            }
            _ => {}
        }
        Fate::Pass
    });
    let mut spent = Duration::ZERO;
    let mut report = |rig: &mut Rig, what: &str| {
        let busy = rig.phone(phone).busy;
        println!("{what}: {:?} of computing", busy - std::mem::replace(&mut spent, busy));
        for (kind, up, down) in calls.take().into_values() {
            println!("  {kind}: {up} bytes up, {down} down");
        }
        rig.world.with(crowd, |crowd, _| (crowd.events, crowd.calls) = Default::default());
    };
    rig.connect(phone);
    report(&mut rig, "first start");
    for slots in 1..=3 {
        rig.until(30, "a slot", |rig| rig.phone(phone).waits().len() == slots);
        let what = format!("slot {slots}, in epoch {}", rig.roster(phone).epoch);
        report(&mut rig, &what);
    }
    assert!(rig.roster(phone).epoch > Epoch(1));
    let sent = rig
        .phone(phone)
        .all(|e| if let Event::Ended { sent, .. } = e { Some(sent.clone()) } else { None });
    rig.world.with(phone, |one, _| one.phones.trace(sent[2].clone()));
    rig.until(5, "the trace", |rig| {
        rig.phone(phone).count(|event| matches!(event, Event::Traced { verdict: Some(_), .. })) == 1
    });
    report(&mut rig, "trace");
    rig.world.kill(phone);
    rig.world.start(phone).unwrap();
    rig.connect(phone);
    println!("restart: {:?} of computing", rig.phone(phone).busy);
    println!("  {:?}", calls.take().into_values().collect::<Vec<_>>());
}

/// Each change writes the file of keys whole. A day is 1,200 rounds here.
#[test]
#[ignore = "a measurement"]
fn the_daily_writes_of_40_newsrooms_keys() {
    let days = Params {
        key_rounds: 1200,
        keep_rounds: 36_000,
        list_rounds: 100,
        epoch_rounds: 50,
        slot_rounds: 12,
        ..crate::rig::params()
    };
    let mut rig = Rig::of(Spec::named(days, 9, 5, 40), BTreeMap::new());
    let phone = rig.phones(1);
    rig.run(100);
    let mut rings = Vec::from_iter((0..2400).map(|_| {
        rig.run(1);
        rig.phone(phone).phones.keys_digest()
    }));
    rings.dedup();
    let len = lanternwire_machine::Disk::size(rig.world.disk(phone), "keys").unwrap().unwrap();
    println!("{} writes of {len} bytes in two days", rings.len() - 1);
}
