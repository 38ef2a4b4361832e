//! An entry that tells a phone its own story about which mailboxes are down.

use std::cell::Cell;
use std::rc::Rc;

use lanternwire_client::{Config, Event, Phones};
use lanternwire_machine::{Duration, Input, Io, Machine};
use lanternwire_protocol::wire::{Request, Response};
use lanternwire_protocol::{Identity, MailboxId, Return, Signed, codec};
use lanternwire_world::{Fate, Handle, Node, Place, Via};

use crate::rig::{Rig, params};

/// Phones whose every answer says that `shunned` failed.
struct Misled {
    phones: Phones,
    relays: Vec<Identity>,
    shunned: MailboxId,
}

impl Machine for Misled {
    fn handle(&mut self, mut input: Input, io: &mut Io) {
        if let Input::Reply { bytes, .. } = &mut input
            && let Ok(Response::Answered(mut one)) = codec::decode(bytes)
        {
            let entry = self.relays.iter().find(|key| key.id() == one.returned.signer).unwrap();
            let lie = Return { failed: vec![self.shunned], ..one.returned.body };
            one.returned = Signed::new(lie, entry);
            *bytes = codec::encode(&Response::Answered(one));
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

fn misled() -> (Rig, Handle<Misled>) {
    let mut rig = Rig::new(params(), 5);
    let (relays, shunned) = (rig.coalition.relays.clone(), rig.newsroom());
    let config = Config { phones: 20, ..Config::new(rig.coalition.network.clone()) };
    let misled = rig.world.add(Place::default(), move |io| {
        let relays = relays.clone();
        Phones::open(config.clone(), io).map(|phones| Misled { phones, relays, shunned })
    });
    rig.until(60, "the phones connect", |rig| rig.world.get(misled).unwrap().phones.ready());
    (rig, misled)
}

#[test]
fn an_entry_can_not_steer_a_phone_away_from_a_newsroom() {
    let (mut rig, misled) = misled();
    let shunned = rig.newsroom();
    let mut sent_there = || {
        rig.run(15);
        let there =
            |e: &Event| matches!(e, Event::Accepted { sent, .. } if sent.mailbox == shunned);
        rig.world.with(misled, |one, _| one.phones.events().filter(there).count())
    };
    sent_there();
    // Complaints come in bursts, so one spell of 15 rounds says little.
    let spells = [(); 4].map(|()| sent_there().unwrap());
    assert!(spells.iter().sum::<usize>() > 4 * 10 && !spells.contains(&0), "{spells:?}");
}

fn calls_in_15_rounds(rig: &mut Rig, phone: Node) -> u32 {
    let calls = Rc::new(Cell::new(0));
    let seen = calls.clone();
    rig.world.watch(move |passing| {
        let asks =
            matches!(codec::decode(passing.bytes), Ok(Request::Ask { .. } | Request::Trail(_)));
        let is_call = passing.from == phone && matches!(passing.via, Via::Request(_));
        seen.update(|count| count + u32::from(asks && is_call));
        Fate::Pass
    });
    rig.run(15);
    calls.get()
}

/// Such a call shows a hostile gateway an address, and only the misled make it.
#[test]
fn a_list_that_only_the_entry_has_signed_makes_no_phone_call_the_cascade() {
    let (mut rig, misled) = misled();
    assert_eq!(calls_in_15_rounds(&mut rig, misled.0), 0, "the phones called");
}

/// An exit that could show one phone a receipt of its own would know whose complaint followed.
#[test]
fn a_phone_checks_an_exit_only_if_every_other_hop_has_signed_over_the_same_receipt() {
    let checks = [0, 1, 2, 3].map(|trick| {
        let mut rig = Rig::new(params(), 5);
        let (phone, keys) = (rig.phones(1), rig.coalition.relays.clone());
        let forge = move |response: &mut Response, _: &[Event]| {
            let Response::Answered(one) = response else { return };
            let Some(exit) = one.onward.last().map(|last| last.signer) else { return };
            let key = |id| keys.iter().find(|key| key.id() == id).unwrap();
            let other = Return { receipt: Default::default(), ..one.onward[3].body.clone() };
            match trick {
                0 => {}
                1 => _ = one.onward.pop(),
                _ => one.onward[3] = Signed::new(other, key(exit)),
            }
            // The two ends mend the chain, which they can't sign for.
            for hop in (0..3).rev().filter(|_| trick == 3) {
                one.onward[hop].body.onward = one.onward[hop + 1].digest();
            }
            let own = Return { onward: one.onward[0].digest(), ..one.returned.body.clone() };
            one.returned = Signed::new(own, key(one.returned.signer));
        };
        rig.world.with(phone, |one, _| one.forger = Some(Box::new(forge)));
        rig.replicas.clone().into_iter().for_each(|replica| rig.world.kill(replica));
        calls_in_15_rounds(&mut rig, phone.0) > 0
    });
    assert_eq!(checks, [true, false, false, false]);
}
