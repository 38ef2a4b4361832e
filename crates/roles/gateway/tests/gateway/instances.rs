//! Gateways that are no witnesses.

use lanternwire_gateway::{Config, Gateway};
use lanternwire_machine::Io;
use lanternwire_protocol::wire::{Decline, Message, Request, Response};
use lanternwire_protocol::{GatewayCertificate, Signed};
use lanternwire_rig::{add_gateway, gateway_site};
use lanternwire_world::Handle;

use crate::rig::{ROUND, Rig};

const SEAT: usize = 2;

type Certificate = Signed<GatewayCertificate>;

/// Starts one with what `certify` makes of its certificate, and sends the seat's callers there.
fn start_with(
    rig: &mut Rig,
    certify: impl Fn(Certificate) -> Certificate + 'static,
) -> Handle<Gateway> {
    let open = move |config: Config, io: &mut Io| {
        let certificate = certify(config.certificate);
        Ok::<_, String>(Gateway::open(Config { certificate, ..config }, io))
    };
    let gateway = add_gateway(&mut rig.world, &rig.coalition, (SEAT, 0), open);
    rig.sites[SEAT] = gateway_site(SEAT, 0);
    rig.run(3);
    gateway
}

fn started() -> (Rig, Handle<Gateway>) {
    let mut rig = Rig::new(1000);
    let gateway = start_with(&mut rig, |it| it);
    (rig, gateway)
}

/// It gives the signed time and the directory, and carries a packet in each of three rounds.
#[track_caller]
fn assert_serves(rig: &mut Rig, gateway: Handle<Gateway>) {
    let [time, directory] =
        [Request::Time([7; 16]), Request::Directory(None)].map(|it| rig.send(0, SEAT, &it));
    for _ in 0..3 {
        rig.roster = rig.world.get(gateway).unwrap().follower().running(rig.round()).clone();
        let call = rig.submit_new(0, SEAT);
        rig.run(2);
        assert!(rig.is_answered(call), "{:?}", rig.told(call));
    }
    let [Response::Time(time)] = &rig.told(time)[..] else { panic!("{:?}", rig.told(time)) };
    let seat = rig.roster.seat_of_gateway(time.reading.signer, time.certificate.as_ref().unwrap());
    assert_eq!(
        (seat, time.reading.check().unwrap().nonce),
        (Some(&rig.roster.seats[SEAT]), [7; 16])
    );
    assert!(matches!(rig.told(directory)[..], [Response::Directory(_)]));
}

#[test]
fn one_that_its_seat_has_certified_is_admitted_and_again_after_any_restart() {
    let (mut rig, gateway) = started();
    assert_serves(&mut rig, gateway);
    assert_eq!(rig.world.get(gateway).unwrap().describe().problems, [""; 0]);
    for node in [gateway.0, rig.relays[0].0] {
        rig.world.kill(node);
        rig.world.start(node).unwrap();
        rig.run(4);
        assert_serves(&mut rig, gateway);
    }
}

#[test]
fn no_server_answers_one_whose_certificate_is_a_strangers_or_anothers_or_for_another_network() {
    for case in 0..4 {
        let mut rig = Rig::new(1000);
        let (seat, stranger) =
            (rig.coalition.authorities[SEAT].authority.clone(), rig.coalition.relays[0].clone());
        let heard = rig.record(|passing, _| Some(passing.to));
        let gateway = start_with(&mut rig, move |sound| match case {
            0 => Signed::new(sound.body, &stranger),
            1 => Signed::new(GatewayCertificate { gateway: stranger.id(), ..sound.body }, &seat),
            2 => {
                Signed::new(GatewayCertificate { network: Default::default(), ..sound.body }, &seat)
            }
            _ => Signed { signer: seat.id(), ..Signed::new(sound.body, &stranger) },
        });
        let call = rig.submit_new(0, SEAT);
        rig.run(3);
        assert!(!heard.borrow().contains(&gateway.0) && rig.why(call).is_some(), "case {case}");
        assert_eq!(rig.world.get(gateway).unwrap().describe().problems.len(), 1, "case {case}");
    }
}

#[test]
fn one_starts_and_serves_while_its_own_witness_is_down() {
    let mut rig = Rig::new(1000);
    rig.world.kill(rig.witnesses[SEAT]);
    let gateway = start_with(&mut rig, |it| it);
    assert_serves(&mut rig, gateway);
}

#[test]
fn one_goes_on_with_no_quorum_and_with_no_witness_at_all() {
    let (mut rig, gateway) = started();
    rig.authorities.iter().for_each(|one| rig.world.kill(*one));
    for down in [3, 5] {
        rig.witnesses[..down].iter().for_each(|one| rig.world.kill(*one));
        rig.run(40);
        assert_serves(&mut rig, gateway);
    }
}

#[test]
fn one_puts_a_witnesss_requests_to_its_own_and_says_so_if_that_is_down() {
    let (mut rig, _) = started();
    let answerers =
        rig.record(|passing, it| matches!(it, Message::Forwarded(..)).then_some(passing.from));
    let document = Request::Document(rig.roster.epoch);
    let calls = [SEAT, 0].map(|seat| rig.send(0, seat, &document));
    rig.run(1);
    let [forwarded, direct] = calls.map(|call| rig.told(call));
    assert!(matches!(forwarded[..], [Response::Document(_)]) && forwarded == direct);
    assert_eq!(answerers.take(), [rig.witnesses[SEAT].0]);
    rig.world.kill(rig.witnesses[SEAT]);
    let call = rig.send(0, SEAT, &document);
    rig.run(3);
    assert_eq!(rig.why(call), Some(Decline::Unknown));
}

#[test]
fn a_drain_loses_no_request_and_sends_new_ones_away() {
    let (mut rig, gateway) = started();
    let early = rig.packet(rig.round() + 1);
    let mut held = Vec::from_iter((0..16).map(|caller| rig.submit_new(caller, SEAT)));
    held.push(rig.submit(0, SEAT, &early));
    rig.world.run_for(ROUND / 100);
    rig.world.with(gateway, |one, _| one.drain());
    let late = rig.submit_new(0, SEAT);
    assert!(rig.world.run_until(ROUND * 5 / 2, |world| world.get(gateway).unwrap().is_drained()));
    rig.world.run_for(ROUND / 100);
    rig.world.kill(gateway);
    assert!(held.into_iter().all(|call| rig.is_answered(call)));
    assert_eq!(rig.why(late), Some(Decline::Closed));
}
