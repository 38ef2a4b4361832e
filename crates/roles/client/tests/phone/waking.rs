//! Gateways that keep from a waking phone the directories that it slept through.

use std::cell::RefCell;
use std::rc::Rc;

use lanternwire_client::{Config, Event, Phones};
use lanternwire_machine::{Duration, Input, Io, Machine};
use lanternwire_protocol::wire::{Request, Response};
use lanternwire_protocol::{
    Bulletin, Epoch, Group, Identity, Order, Params, Placard, Signed, codec,
};
use lanternwire_world::{Fate, Place, Via};

use crate::rig::{Rig, params};

/// What a gateway shows beside the placard of a cascade that no longer runs.
#[derive(Clone)]
enum Beside {
    Nothing,
    Old(Vec<Signed<Bulletin>>),
    /// The true bulletins, but for the first two, which hostile seats have signed with the old epoch.
    Mixed(Vec<Identity>),
}

struct Misled {
    phones: Phones,
    relays: Vec<Identity>,
    lie: Option<Beside>,
    bulletins: Vec<Signed<Bulletin>>,
}

impl Machine for Misled {
    fn handle(&mut self, mut input: Input, io: &mut Io) {
        if let Input::Reply { bytes, .. } = &mut input {
            match (codec::decode(bytes), &self.lie) {
                (Ok(Response::Present(shown)), None) => self.bulletins = shown.bulletins,
                (Ok(Response::Delta(_) | Response::Directory(_)), Some(_)) => return,
                (Ok(Response::Present(mut shown)), Some(beside)) if shown.placard.is_some() => {
                    let (old, real) =
                        (self.phones.roster().unwrap(), shown.placard.take().unwrap().body);
                    let order = Order::new(old, real.batch.round).unwrap();
                    let batch = order.route(old, Group::default(), None);
                    let entry = old.cascade(&batch).unwrap()[0].id;
                    let entry = self.relays.iter().find(|key| key.id() == entry).unwrap();
                    shown.placard = Some(Signed::new(Placard { batch, ..real }, entry));
                    (shown.epoch, shown.status.epoch) = (old.epoch, old.epoch);
                    match beside {
                        Beside::Old(stale) => shown.bulletins = stale.clone(),
                        Beside::Mixed(seats) => {
                            for first in shown.bulletins.iter_mut().take(2) {
                                let seat =
                                    seats.iter().find(|key| key.id() == first.signer).unwrap();
                                *first = Signed::new(
                                    Bulletin { epoch: old.epoch, ..first.body.clone() },
                                    seat,
                                );
                            }
                        }
                        Beside::Nothing => shown.bulletins.clear(),
                    }
                    *bytes = codec::encode(&Response::Present(shown));
                }
                _ => {}
            }
        }
        self.phones.handle(input, io);
    }

    fn poll(&mut self, io: &mut Io) -> Duration {
        self.phones.poll(io)
    }

    fn status(&self) -> serde_json::Value {
        self.phones.status()
    }
}

#[test]
fn no_gateway_can_have_a_waking_phone_upload_to_a_cascade_of_an_epoch_that_is_over() {
    for case in 0..4 {
        let mut rig = Rig::seated(Params { epoch_rounds: 30, slot_rounds: 4, ..params() }, 7, 5);
        let (relays, config) =
            (rig.coalition.relays.clone(), Config::new(rig.coalition.network.clone()));
        let phone = rig.world.add(Place::default(), move |io| {
            let (relays, bulletins) = (relays.clone(), Vec::new());
            Phones::open(config.clone(), io).map(|phones| Misled {
                phones,
                relays,
                lie: None,
                bulletins,
            })
        });
        rig.until(60, "the phone connects", |rig| rig.world.get(phone).unwrap().phones.ready());
        rig.run(8);
        rig.world.with(phone, |one, _| one.phones.set_awake(|_, _| false));
        rig.run(66);

        let uploads = Rc::new(RefCell::new(Vec::new()));
        let seen = uploads.clone();
        rig.world.watch(move |passing| {
            if let (Via::Request(_), Ok(Request::Submit(upload))) =
                (passing.via, codec::decode(passing.bytes))
            {
                seen.borrow_mut().push(upload.batch.epoch);
            }
            Fate::Pass
        });
        let seats = rig.coalition.authorities.iter().map(|keys| keys.witness.clone()).collect();
        rig.world.with(phone, |one, _| {
            assert!(!one.bulletins.is_empty());
            let lies = [Beside::Nothing, Beside::Old(one.bulletins.clone()), Beside::Mixed(seats)];
            one.lie = lies.into_iter().nth(case);
            one.phones.set_awake(|_, _| true);
        });
        rig.run(11);
        // The last case is the honest twin.
        assert!(uploads.borrow().iter().all(|epoch| *epoch > Epoch(2)), "case {case}: {uploads:?}");
        assert_eq!(uploads.borrow().is_empty(), case < 3, "case {case}");
    }
}

#[test]
fn a_waking_phone_goes_on_after_three_slots_when_no_gateway_has_bulletins() {
    let mut rig = Rig::new(Params { slot_rounds: 2, ..params() }, 5);
    let phone = rig.phones(1);
    rig.world.with(phone, |one, _| one.phones.set_awake(|_, _| false));
    let forge = |response: &mut Response, _: &[Event]| match response {
        Response::Present(one) => one.bulletins.clear(),
        Response::Time(one) => one.bulletins.clear(),
        _ => {}
    };
    rig.world.with(phone, |one, _| one.forger = Some(Box::new(forge)));
    rig.run(12);
    rig.world.with(phone, |one, _| {
        one.events.clear();
        one.phones.set_awake(|_, _| true)
    });
    rig.until(10, "an entry accepts its packet", |rig| {
        rig.phone(phone).count(|event| matches!(event, Event::Accepted { .. })) > 0
    });
}
