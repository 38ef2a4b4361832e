//! Slots that do without a hello.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use lanternwire_client::Event;
use lanternwire_protocol::wire::{Request, Response};
use lanternwire_protocol::{Params, Round, codec};
use lanternwire_world::{Fate, Handle, Node, Via};

use crate::rig::{Phone, Rig, params};

const SLOT: u64 = 4;

/// Two cascades, and a phone that has saved its rides and has just had an answer.
fn settled() -> (Rig, Handle<Phone>) {
    let params = Params { round_ms: 4000, slot_rounds: SLOT, lanes: 2, ..params() };
    let mut rig = Rig::new(params, 10);
    let phone = rig.phones(1);
    rig.until(8 * SLOT, "five answers", |rig| rig.phone(phone).waits().len() == 5);
    rig.world.with(phone, |one, _| one.events.clear());
    (rig, phone)
}

/// What passes between a phone and its doors, by the round last asked for. Capitals are the phone's:
/// a Hello, a Guess, or an invited Upload.
fn talk(
    (rig, phone): (&mut Rig, Handle<Phone>),
    slots: u64,
    mut fate: impl FnMut(Node, char) -> Fate + 'static,
) -> Vec<String> {
    let seen = Rc::new(RefCell::new(BTreeMap::<Round, String>::new()));
    let (log, mut round) = (seen.clone(), Round(0));
    rig.world.watch(move |passing| {
        let (door, said) = match passing.via {
            Via::Request(_) if passing.from == phone.0 => {
                let request: Request = codec::decode(passing.bytes).unwrap();
                round = request.asks_place().map_or(round, |(_, named)| named);
                let said = match request {
                    Request::Hello { .. } => 'H',
                    Request::Submit { handling, .. } => handling.guess.map_or('U', |_| 'G'),
                    _ => return Fate::Pass,
                };
                (passing.to, said)
            }
            Via::Response(_) if passing.to == phone.0 => {
                let said = match codec::decode(passing.bytes).unwrap() {
                    Response::Shown(_) => 's',
                    Response::Taken(_) => 't',
                    Response::Accepted(_) => 'r',
                    Response::Answered(_) => 'a',
                    Response::Declined(..) => 'd',
                    _ => return Fate::Pass,
                };
                (passing.from, said)
            }
            _ => return Fate::Pass,
        };
        log.borrow_mut().entry(round).or_default().push(said);
        fate(door, said)
    });
    rig.run(slots * SLOT);
    seen.take().into_values().collect()
}

fn count(talks: &[String], which: &str) -> usize {
    talks.iter().filter(|one| *one == which).count()
}

/// The slots that were confirmed, and those of them that rode.
fn confirmed(rig: &mut Rig, phone: Handle<Phone>) -> (usize, usize) {
    rig.run(1);
    let rode = rig.phone(phone).count(|one| matches!(one, Event::Confirmed { by_ride: true, .. }));
    (rig.phone(phone).waits().len(), rode)
}

#[test]
fn fifteen_slots_in_sixteen_take_four_messages() {
    let (mut rig, phone) = settled();
    let talks = talk((&mut rig, phone), 33, |_, _| Fate::Pass);
    assert_eq!((count(&talks[..32], "Gtra"), count(&talks[..32], "HsUtra")), (30, 2), "{talks:?}");
}

#[test]
fn a_home_that_swallows_uploads_costs_no_slot_and_no_ride() {
    let ((mut rig, phone), mut home) = (settled(), None);
    let talks = talk((&mut rig, phone), 20, move |door, said| match said {
        'G' | 'U' if *home.get_or_insert(door) == door => Fate::Lose,
        _ => Fate::Pass,
    });
    assert_eq!(confirmed(&mut rig, phone), (20, 0), "{talks:?}");
}

/// Closes for good a cascade, by killing one of its relays that is not the phone's home.
fn close_one(rig: &mut Rig, phone: Handle<Phone>) {
    let home = Rc::new(RefCell::new(None));
    let noted = home.clone();
    talk((rig, phone), 1, move |door, _| (noted.replace(Some(door)), Fate::Pass).1);
    rig.authorities.clone().into_iter().for_each(|one| rig.world.kill(one));
    let relays = rig.roster(phone).cascades[0].each_ref().map(|one| rig.node(one.id));
    rig.world.kill(relays.into_iter().rfind(|one| Some(*one) != *home.borrow()).unwrap());
    rig.run(1);
    rig.world.with(phone, |one, _| one.events.clear());
}

#[test]
fn a_wrong_guess_costs_an_upload_on_the_same_call_and_the_next_slot_asks_first() {
    let (mut rig, phone) = settled();
    close_one(&mut rig, phone);
    let talks = talk((&mut rig, phone), 8, |_, _| Fate::Pass);
    assert_eq!(confirmed(&mut rig, phone), (8, 0), "{talks:?}");
    assert_eq!(count(&talks, "GdHsUtra"), 4, "{talks:?}");
    assert!(talks.windows(2).all(|two| !two[0].contains('d') || two[1] == "HsUtra"), "{talks:?}");
}
