//! A cascade that keeps failing is escorted, and only the relay that fails it is reported.

use std::cell::Cell;
use std::rc::Rc;

use lanternwire_machine::{Duration, NodeId};
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{
    Escalation, Evidence, Forwarded, Hop, Notice, Owed, Reason, Refusal, Signed, Summons, bulk,
    codec,
};
use lanternwire_relay::signal::{Body, Signal};
use lanternwire_trial::{Record, Role};
use lanternwire_world::Fate;

use crate::network::{Net, ROUND, adversary};

const ONE_LOOP: &str = "[params]\nwitness_loops = 1\n";

/// A long term, so that there is time for four seats.
fn start(more: &str) -> Net {
    Net::of(
        &crate::network::scenario(1, 400, more)
            .replace("epoch_rounds = 40", "epoch_rounds = 70")
            .replace("rate = 60", "rate = 12"),
    )
}

/// Has three seats vote for the first cascade's first level.
fn summon(net: &mut Net) {
    let cast = net.sim.cast();
    let vote = Escalation { directory: net.roster.digest(), cascade: 0, level: 1 };
    let sign = |seat| Signed::new(vote.clone(), cast.identity(Role::Witness.node(seat)).unwrap());
    let summons = Summons { batch: net.batch(), level: 1, votes: (0..3).map(sign).collect() };
    net.tell_witnesses(net.id(0), &Message::Summons(Box::new(summons)));
}

/// A network whose first cascade's escort has begun to judge it.
fn escorted() -> Net {
    let mut net = start(ONE_LOOP);
    summon(&mut net);
    net.run(3);
    assert_eq!(net.total("escorting"), 1);
    net
}

fn signal(message: &Message) -> Option<Body> {
    let Message::Private(bytes) = message else { return None };
    Some(codec::decode::<Signal>(bytes).ok()?.body)
}

/// The hops of the first cascade that witnesses have reported.
fn reported(net: &Net) -> Vec<usize> {
    let witnesses = net.all(Role::Witness).into_iter();
    let named: Vec<NodeId> = witnesses
        .filter_map(|one| {
            serde_json::from_value::<Vec<NodeId>>(net.sim.world.status(one)["found_late"].clone())
                .ok()
        })
        .flatten()
        .collect();
    (0..5).filter(|hop| named.contains(&net.id(*hop))).collect()
}

fn hostile(net: &Net) -> NodeId {
    let cast = net.sim.cast();
    cast.id(*cast.plan.hostile.keys().next().unwrap()).unwrap()
}

#[test]
fn an_escort_stays_while_it_works_and_pauses_of_half_a_round_get_nobody_reported() {
    let mut net = escorted();
    let (votes, escort) =
        (net.total("escort_votes"), net.sim.world.node_of(net.roster.escort(0, 1)));
    for step in 0..18 {
        let paused = net.relays().into_iter().chain(escort).nth(step % 6).unwrap();
        net.sim.world.pause(paused, ROUND / 2);
        net.sim.run_to(net.sim.time().unwrap() + ROUND * 13 / 10);
    }
    net.run(6);
    assert!(net.total("escorted_bytes") > 0);
    assert_eq!((reported(&net), net.total("escort_votes")), (vec![], votes));
}

#[test]
fn a_hop_that_keeps_a_batch_or_its_answers_is_the_only_one_reported() {
    for (hop, outward) in (0..4).map(|hop| (hop, true)).chain((1..5).map(|hop| (hop, false))) {
        let mut net = escorted();
        let relay = net.relay(hop);
        net.lose(move |from, _, message| match message {
            Message::Batch(_) => from == relay && outward,
            Message::Answers(_) => from == relay && !outward,
            _ => false,
        });
        net.run(7);
        assert_eq!(reported(&net), [hop], "outward: {outward}");
    }
}

#[test]
fn a_false_notice_or_refusal_is_held_against_its_signer() {
    for (index, reason) in
        [(0, None), (2, None), (1, Some(Reason::TooLate)), (4, Some(Reason::Busy))]
    {
        let mut net = escorted();
        let (batch, hop, signer) = (net.batch(), Hop::new(index).unwrap(), net.identity(index));
        net.run(1);
        let evidence = match reason {
            None => Evidence::Notice(Signed::new(
                Notice { batch, hop, missing: Owed::Receipt },
                &signer,
            )),
            Some(reason) => Evidence::Refusal(Signed::new(Refusal { batch, hop, reason }, &signer)),
        };
        net.tell_witnesses(signer.id(), &Message::Evidence(evidence));
        net.run(5);
        assert_eq!(reported(&net), [index]);
    }
}

#[test]
fn an_entry_that_carries_batches_and_fails_its_doors_is_reported() {
    let failings: [fn(Body) -> bool; 2] =
        [|body| matches!(body, Body::Placard(_)), |body| matches!(body, Body::Responses(_))];
    for fails in failings {
        let mut net = escorted();
        let entry = net.relay(0);
        net.lose(move |from, _, message| from == entry && signal(message).is_some_and(fails));
        net.run(10);
        assert_eq!(reported(&net), [0]);
    }
}

#[test]
fn four_doors_that_pass_nothing_on_cannot_frame_their_entry() {
    let mut net = escorted();
    let entry = net.relay(0);
    let doors = net.relays().split_off(1);
    net.lose(move |from, _, message| {
        doors.contains(&from) && from != entry && matches!(signal(message), Some(Body::Requests(_)))
    });
    net.run(24);
    assert_eq!(reported(&net), [0; 0]);
}

/// The hop before gives it the real batch, or junk, ahead of the escort.
#[test]
fn a_neighbour_that_goes_round_the_escort_cannot_frame_a_hop() {
    for spoils in [false, true] {
        let mut net = escorted();
        let (sender, caught) = (net.relay(1), Rc::new(Cell::new(None)));
        let catch = caught.clone();
        net.sim.watch(move |passing| match bulk::decode(passing.bytes) {
            Ok(Message::Forwarded(outer))
                if passing.from == sender && bulk::batch_of(passing.bytes).is_some() =>
            {
                catch.set(Some(*outer));
                Fate::Delay(ROUND / 4)
            }
            _ => Fate::Pass,
        });
        let (until, mut gone_round) = (net.round() + 8, 0);
        while net.round() < until {
            net.sim.step();
            let Some(Forwarded { message, .. }) = caught.take() else { continue };
            let mut bytes = message.to_vec();
            *bytes.last_mut().unwrap() ^= u8::from(spoils);
            net.tell(net.id(1), net.id(2), bytes.into());
            gone_round += 1;
        }
        assert!(gone_round >= 7);
        assert_eq!(reported(&net), [0; 0], "spoils: {spoils}");
    }
}

#[test]
fn a_slow_escort_reports_nobody_and_gives_way_to_the_next() {
    let mut net = escorted();
    let escort = net.sim.world.node_of(net.roster.escort(0, 1)).unwrap();
    net.sim.watch(
        move |passing| if passing.to == escort { Fate::Delay(3 * ROUND / 2) } else { Fate::Pass },
    );
    net.run(16);
    assert_eq!(reported(&net), [0; 0]);
}

#[test]
fn a_relay_that_deals_only_with_witnesses_has_to_carry() {
    let mut net = start(&(adversary("relay", "witnesses_only", 1, "") + ONE_LOOP));
    let (cascade, _) = net.roster.place_of(hostile(&net)).unwrap();
    net.run(24);
    let batch = net.roster.batch(cascade, net.round());
    net.run(3);
    assert!(net.has_returned(batch));
    assert_eq!((net.total("escorting"), net.total("late_reports")), (1, 0));
}

#[test]
fn a_relay_that_ignores_escorts_too_is_suspended() {
    let mut net = start(&(adversary("relay", "deaf", 1, "") + ONE_LOOP));
    net.run(72);
    assert_eq!(net.sanctioned(), [hostile(&net)].into());
}

#[test]
fn a_relay_that_is_back_from_its_suspension_is_escorted_from_the_first_round() {
    let mut net = start(&(adversary("relay", "deaf", 1, "") + ONE_LOOP));
    let cheat = hostile(&net);
    let is_placed = |net: &Net| {
        let newest = |record: &mut Record| {
            record.epochs().pop_last().unwrap().1.certified.directory.place_of(cheat)
        };
        net.sim.stage.recorder.with(newest).is_some()
    };
    while net.sanctioned().is_empty() || !is_placed(&net) {
        assert!(net.round().0 < 220, "it never came back");
        net.run(1);
    }
    assert_eq!(net.total("escorting"), 1);
}

#[test]
fn lines_that_are_far_too_thin_for_the_load_get_nobody_reported_or_escorted() {
    for (seed, mbit_s) in [(11, 2), (12, 2), (13, 3)] {
        let mut net = Net::of(&format!(
            "name = 'thin'\nseed = {seed}\nduration_s = 160\n\
             [network]\nrelays = 10\nauthorities = 4\nnewsrooms = 2\nround_ms = 4000\nepoch_rounds = 900\n\
             [limits]\nrelay_mbit_s = {mbit_s}\nconnection_bytes = 4000\nrtt_ms = 80\n\
             [traffic]\nphones = 4000\nrate = 40\n[params]\nwitness_loops = 2"
        ));
        net.sim.run_to(Duration::from_secs(20));
        summon(&mut net);
        net.sim.run_to(Duration::from_secs(160));
        assert!(net.total("escorted_bytes") > 0 && net.total("cuts") > 0);
        assert_eq!((net.total("late_reports"), net.total("escort_votes")), (0, 0), "seed {seed}");
    }
}
