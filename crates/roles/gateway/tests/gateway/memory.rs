//! A hostile entry can't make a gateway hold more than its bounds.

use std::cell::RefCell;
use std::rc::Rc;

use lanternwire_protocol::packet::Sent;
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{FromGateway, Placard, Responses, Signed, Ticket, ToGateway};
use lanternwire_protocol::{bulk, burst_of, codec};
use lanternwire_world::{Fate, Via};

use crate::rig::{ROUND, Rig};

const SEAT: usize = 1;
const LONG: usize = 10 << 10;

#[derive(Default)]
struct Seen {
    placards: Vec<Signed<Placard>>,
    tickets: Vec<Ticket>,
    long_responses: usize,
}

fn say_as_entry(rig: &mut Rig, said: ToGateway) {
    let gateway = rig.roster.witnesses().nth(SEAT).unwrap();
    rig.world
        .with(rig.relays[0], |_, io| io.send(gateway, codec::encode(&Message::ToGateway(said))));
}

/// The entry gives a gateway endless credit, and says nothing of the `count` packets that phones then
/// bring. The phones hear nothing either, so none comes back by itself.
fn lure(rig: &mut Rig, count: usize) -> (Vec<Sent>, Rc<RefCell<Seen>>) {
    let seen = Rc::<RefCell<Seen>>::default();
    let (log, gateway) = (seen.clone(), rig.witnesses[SEAT].0);
    rig.world.watch(move |passing| {
        let log = &mut *log.borrow_mut();
        match (passing.via, bulk::decode(passing.bytes)) {
            (Via::Link, Ok(Message::ToGateway(ToGateway::Credit(placard, n)))) if n < u32::MAX => {
                log.placards.push(*placard);
            }
            (Via::Link, Ok(Message::FromGateway(FromGateway::Requests(_, requests)))) => {
                log.tickets.extend(requests.submits.iter().map(|submit| submit.0));
            }
            (Via::Response(_), _) if passing.from == gateway => {
                log.long_responses += usize::from(passing.bytes.len() == LONG);
            }
            _ => return Fate::Pass,
        }
        Fate::Lose
    });
    rig.run_into_round(ROUND * 3 / 4);
    let round = rig.round();
    let placard = seen.borrow().placards.iter().find(|it| it.body.batch.round == round).cloned();
    say_as_entry(rig, ToGateway::Credit(placard.unwrap().into(), u32::MAX));
    rig.world.run_for(ROUND / 50);
    let sent = Vec::from_iter((0..count).map(|_| rig.packet(round)));
    sent.iter().enumerate().for_each(|(n, one)| _ = rig.submit(n % 16, SEAT, one));
    rig.run(1);
    (sent, seen)
}

#[test]
fn a_gateway_holds_no_more_packets_than_the_largest_batch_whatever_its_credit() {
    let (_, seen) = lure(&mut Rig::new(100), 400);
    let held = seen.borrow().tickets.len() as u32;
    assert!((50..=100 + burst_of(100)).contains(&held), "{held}");
}

#[test]
fn a_gateway_keeps_four_mebibytes_of_what_an_entry_says_to_callers_that_have_gone() {
    let mut rig = Rig::new(2000);
    let (sent, seen) = lure(&mut rig, 800);
    rig.run(2);
    let tickets = Vec::from_iter(seen.borrow().tickets.iter().map(|ticket| (*ticket, 0, 0)));
    assert_eq!(tickets.len(), 800);
    let (head, tails) = (vec![0; LONG].into(), Default::default());
    let responses = Responses { head, last: true, tickets, tails };
    say_as_entry(&mut rig, ToGateway::Responses(sent[0].batch, responses));
    rig.world.run_for(ROUND / 10);
    sent.iter().enumerate().for_each(|(n, one)| _ = rig.collect(n % 16, SEAT, one));
    rig.run(1);
    let kept = seen.borrow().long_responses * LONG;
    assert!((4000 << 10..=(4 << 20) + LONG).contains(&kept), "{kept}");
}
