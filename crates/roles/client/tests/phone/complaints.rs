//! Damage to one packet: who is convicted, and what an observer sees.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use lanternwire_adversary::relay::{Behaviour, Plan};
use lanternwire_client::{Ending, Event, Pace, State};
use lanternwire_evidence::{Outcome, check_verdict};
use lanternwire_founding::Spec;
use lanternwire_machine::Duration;
use lanternwire_message::dense_text;
use lanternwire_protocol::wire::{Decline, Message, Request, Response, Status};
use lanternwire_protocol::{
    Finding, Group, Hop, Order, Params, Responses, Round, ToGateway, Verdict, codec,
};
use lanternwire_world::{Fate, Handle, Node, Via};

use crate::rig::{Phone, Rig, params, place_asked};

const OFFENCE: Round = Round(20);

/// One cascade, of which one relay harms one packet.
fn harmed_once(cheat: usize, behaviour: Behaviour) -> Rig {
    let plan = Plan { rounds: OFFENCE..Round(u64::MAX), once: true, ..Plan::new(behaviour) };
    Rig::of(Spec::named(params(), 4, 5, 1), [(cheat, plan)].into())
}

fn convicted(phone: &Phone) -> bool {
    phone.count(|e| matches!(e, Event::Complained { finding: Some(Finding::Convicted), .. })) > 0
}

/// The witnesses that hold a proof. With one cascade, the phone may never hear of it.
fn provers(rig: &Rig) -> usize {
    let closings = |id| rig.world.status(rig.node(id))["closings"].to_string();
    rig.witnesses.iter().filter(|witness| closings(**witness).contains("proof")).count()
}

fn trace_last(rig: &mut Rig, phone: Handle<Phone>, pick: fn(&Ending) -> bool) -> Outcome {
    let sent = rig.phone(phone).all(|event| match event {
        Event::Ended { sent, ending, .. } if pick(ending) => Some(sent.clone()),
        _ => None,
    });
    rig.world.with(phone, |one, _| one.phones.trace(sent.last().unwrap().clone()));
    let verdicts = |rig: &Rig| -> Vec<Verdict> {
        rig.phone(phone)
            .all(|e| if let Event::Traced { verdict, .. } = e { verdict.clone() } else { None })
    };
    rig.until(20, "the trace ends", |rig| !verdicts(rig).is_empty());
    check_verdict(&rig.coalition.network, &rig.roster(phone), &verdicts(rig)[0]).unwrap()
}

/// Whether a trace finds a verdict on a batch that only its entry and one phone know of.
fn is_a_hidden_batch_traced(had_inquired: bool) -> bool {
    let mut rig = Rig::new(params(), 5);
    let phone = rig.phones(1);
    rig.world.with(phone, |one, _| one.phones.set_awake(|slot, _| slot.round == OFFENCE));
    let relays = Vec::from_iter(rig.relays.iter().map(|id| rig.node(*id)));
    let hide = |rig: &mut Rig, may_inquire: bool| {
        let relays = relays.clone();
        rig.world.watch(move |passing| {
            let (is_relays, bytes) = (relays.contains(&passing.from), passing.bytes);
            let is_lost = match passing.via {
                Via::Link if is_relays => match codec::decode(bytes) {
                    Ok(
                        Message::ToGateway(ToGateway::Responses(_, Responses { head: told, .. }))
                        | Message::Forwarded(_, told),
                    ) => {
                        matches!(
                            codec::decode(&told),
                            Ok(Response::Verdict(_) | Response::Trail(_))
                        )
                    }
                    other => !matches!(
                        other,
                        Ok(Message::Ping(_)
                            | Message::Private(_)
                            | Message::ToGateway(_)
                            | Message::Placard(_)
                            | Message::WantKeys(_)
                            | Message::WantDelta(..)
                            | Message::WantDirectory(_))
                    ),
                },
                Via::Request(_) => {
                    !may_inquire && matches!(codec::decode(bytes), Ok(Request::Inquire(_)))
                }
                _ => false,
            };
            if is_lost { Fate::Lose } else { Fate::Pass }
        });
    };
    let from = rig.params.rounds(OFFENCE.0) + rig.params.round() * 3 / 4;
    rig.world.run_for(from - rig.world.elapsed());
    hide(&mut rig, had_inquired);
    let ended = |event: &Event| match event {
        Event::Ended { sent, .. } => Some(sent.clone()),
        _ => None,
    };
    rig.until(400, "the try ends", |rig| !rig.phone(phone).all(ended).is_empty());
    hide(&mut rig, true);
    let sent = rig.phone(phone).all(ended).remove(0);
    let receipt = rig.phone(phone).events.iter().find_map(|event| match event {
        Event::Accepted { acceptance, .. } => Some(acceptance.receipt.clone()),
        _ => None,
    });
    rig.world.with(phone, |one, _| one.phones.trace_with(sent, receipt));
    let traced = |event: &Event| match event {
        Event::Traced { verdict, .. } => Some(verdict.is_some()),
        _ => None,
    };
    rig.until(400, "the trace ends", |rig| !rig.phone(phone).all(traced).is_empty());
    rig.phone(phone).all(traced)[0]
}

#[test]
fn a_trace_finds_a_hidden_batchs_verdict_once_its_phone_has_inquired() {
    assert!(is_a_hidden_batch_traced(true));
}

#[test]
fn a_trace_finds_a_hidden_batchs_verdict_though_no_inquiry_got_through() {
    assert!(is_a_hidden_batch_traced(false), "the trace showed no receipt");
}

#[test]
fn a_trace_still_finds_its_batchs_verdict_twenty_documents_later() {
    let params = Params { epoch_rounds: 15, list_rounds: 30, ..params() };
    let mut rig = Rig::new(params, 5);
    let phone = rig.phones(1);
    let answered = |event: &Event| match event {
        Event::Ended { sent, ending: Ending::Answered, .. } => Some(sent.clone()),
        _ => None,
    };
    rig.until(40, "a packet comes back", |rig| !rig.phone(phone).all(answered).is_empty());
    let sent = rig.phone(phone).all(answered).remove(0);
    rig.until(400, "the documents come", |rig| rig.roster(phone).epoch > sent.batch.epoch + 20);
    rig.world.with(phone, |one, _| one.phones.trace(sent));
    let traced = |event: &Event| match event {
        Event::Traced { verdict, .. } => Some(verdict.clone()),
        _ => None,
    };
    rig.until(40, "the trace ends", |rig| !rig.phone(phone).all(traced).is_empty());
    assert!(matches!(rig.phone(phone).all(traced)[..], [Some(Verdict::Returned(_))]));
}

#[test]
fn one_harmed_loop_is_traced_to_its_relay_at_any_position() {
    for behaviour in [Behaviour::AckThenDrop, Behaviour::Corrupt, Behaviour::GarbleAnswer] {
        for cheat in 0..5 {
            let mut rig = harmed_once(cheat, behaviour);
            let phone = rig.phones(1);
            let what = format!("{behaviour} at relay {cheat} is convicted");
            let id = rig.coalition.relays[cheat].id();
            rig.until(40, &what, |rig| provers(rig) == rig.witnesses.len());
            let outcome =
                trace_last(&mut rig, phone, |ending| matches!(ending, Ending::Damaged(_)));
            match outcome {
                Outcome::Lie(lie) => assert_eq!(lie.relay(), id, "{what}"),
                // Only the answer was harmed, and a trace follows the packet.
                Outcome::Delivered { .. } => assert_eq!(behaviour, Behaviour::GarbleAnswer),
                other => panic!("{what}: {other:?}"),
            }
        }
    }
}

/// Its next run would be hours later, when relays have their lists no longer.
#[test]
fn a_drop_in_a_runs_first_slot_convicts_though_the_phone_never_runs_again() {
    let params = Params { round_ms: 4000, slot_rounds: 12, lanes: 3, ..params() };
    for cheat in 0..15 {
        let plan = Plan {
            rounds: OFFENCE..Round(u64::MAX),
            once: true,
            ..Plan::new(Behaviour::AckThenDrop)
        };
        let mut rig = Rig::of(Spec::named(params, 4, 15, 1), [(cheat, plan)].into());
        rig.run(OFFENCE.0 + 2);
        let (phone, run) = (rig.add_phones(1), Duration::from_secs(25));
        rig.world.with(phone, |one, io| {
            one.phones.set_pace(Pace::Active { until: Some(io.now.steady + run) }, io.now);
        });
        rig.world.run_for(run);
        rig.world.kill(phone);
        rig.until(20, &format!("relay {cheat} is convicted"), |rig| provers(rig) == 4);
    }
}

/// Only a phone has seen the drop, and it is off for eight hours' rounds before it can complain.
#[test]
fn a_drop_in_a_runs_last_slot_expels_though_the_next_wake_is_eight_hours_later() {
    let Params { list_rounds, epoch_rounds, round_ms, .. } = Params::proposed();
    let params = Params { list_rounds, epoch_rounds, ..params() };
    let plan =
        Plan { rounds: OFFENCE..Round(u64::MAX), once: true, ..Plan::new(Behaviour::AckThenDrop) };
    let mut rig = Rig::of(Spec::named(params, 4, 5, 1), [(2, plan)].into());
    let phone = rig.phones(1);
    rig.until(30, "the damage shows", |rig| rig.phone(phone).phones.complaints() == 1);
    rig.world.kill(phone);
    rig.run(8 * 3_600_000 / round_ms);
    assert_eq!(provers(&rig), 0);
    rig.world.start(phone).unwrap();
    rig.until(60, "it is convicted", |rig| provers(rig) == 4);
    let standing =
        |rig: &Rig, at: usize| rig.world.status(rig.node(rig.relays[at]))["standing"].to_string();
    let is_expelled = |rig: &Rig, at| standing(rig, at).to_lowercase().contains("expelled");
    rig.until(epoch_rounds, "it is expelled", |rig| is_expelled(rig, 2));
    assert!([0, 1, 3, 4].into_iter().all(|at| !is_expelled(&rig, at)));
}

#[test]
fn a_complaint_convicts_though_the_phone_loses_power_after_every_slot() {
    let mut rig = harmed_once(0, Behaviour::AckThenDrop);
    let phone = rig.phones(1);
    rig.until(30, "the damage shows", |rig| rig.phone(phone).phones.complaints() == 1);
    let is_heard = (0..30).any(|_| {
        rig.world.crash(phone);
        rig.world.start(phone).unwrap();
        let ended = |event: &Event| matches!(event, Event::Ended { .. });
        // A conviction closes the only cascade.
        rig.until(20, "a slot ends", |rig| rig.phone(phone).count(ended) > 0 || provers(rig) > 0);
        provers(&rig) > 0
    });
    assert!(is_heard);
}

/// A phone is killed while a piece of its is late, and stays off for 60 rounds.
fn killed_with_a_late_piece(rig: fn() -> Rig) -> (Rig, Handle<Phone>) {
    // The phone takes one slot after the offence's round. Half of them go to the outbox.
    let with_a_piece = (0..10).find_map(|later| {
        let mut rig = rig();
        let (phone, round) = (rig.phones(1), OFFENCE + later);
        rig.world.with(phone, |one, _| one.phones.set_awake(move |slot, _| slot.round == round));
        rig.world.watch(|passing| match codec::decode(passing.bytes) {
            Ok(Response::Answered(_)) => Fate::Lose,
            _ => Fate::Pass,
        });
        rig.until(40, "it is late", |rig| rig.world.elapsed() >= rig.params.rounds(round.0 + 5));
        let is_piece =
            |event: &Event| matches!(event, Event::Piece(slot, _) if slot.round == round);
        (rig.phone(phone).count(is_piece) == 1).then_some((rig, phone))
    });
    let (mut rig, phone) = with_a_piece.unwrap();
    assert_eq!(rig.phone(phone).phones.complaints(), 0);
    rig.world.crash(phone);
    rig.world.watch(|_| Fate::Pass);
    rig.run(60);
    (rig, phone)
}

#[test]
fn a_phone_asks_about_its_late_packet_after_the_lists_have_expired() {
    let (mut rig, phone) = killed_with_a_late_piece(|| {
        Rig::new(Params { list_rounds: 30, epoch_rounds: 40, ..params() }, 5)
    });
    rig.run(60);
    rig.world.start(phone).unwrap();
    let is_verdict = |event: &Event| matches!(event, Event::Ended { ending: Ending::Batch(_), .. });
    rig.until(30, "it has the verdict", |rig| rig.phone(phone).count(is_verdict) == 1);
}

#[test]
fn an_entry_that_drops_a_piece_and_keeps_its_answer_until_the_phone_is_killed_is_convicted() {
    let (mut rig, phone) = killed_with_a_late_piece(|| harmed_once(0, Behaviour::AckThenDrop));
    assert_eq!(provers(&rig), 0);
    rig.world.start(phone).unwrap();
    rig.until(60, "the entry is convicted", |rig| provers(rig) > 0);
}

#[test]
fn a_complaint_outlasts_a_pause_of_every_witness() {
    let mut rig = harmed_once(2, Behaviour::AckThenDrop);
    let phone = rig.phones(1);
    rig.until(30, "the damage shows", |rig| rig.phone(phone).phones.complaints() == 1);
    for witness in rig.witnesses.clone() {
        rig.world.pause(rig.node(witness), rig.params.rounds(50));
    }
    rig.run(50);
    rig.until(100, "the complaint is heard", |rig| provers(rig) == rig.witnesses.len());
}

#[test]
fn an_unharmed_phone_never_complains_and_its_trace_shows_delivery() {
    let mut rig = Rig::new(params(), 5);
    let phone = rig.phones(1);
    rig.run(40);
    assert_eq!(rig.phone(phone).count(|event| matches!(event, Event::Complained { .. })), 0);
    let outcome = trace_last(&mut rig, phone, |_| true);
    assert!(matches!(outcome, Outcome::Delivered { .. }));
}

#[test]
fn a_trace_outwaits_servers_that_are_all_too_busy_for_it() {
    let mut rig = Rig::new(params(), 5);
    let phone = rig.phones(1);
    rig.run(10);
    let mut refusals = 2 * (rig.relays.len() + rig.witnesses.len());
    rig.lie(move |_, request| {
        refusals = refusals.checked_sub(matches!(request, Request::Trail(_)).then_some(1)?)?;
        Some(Response::Declined(Decline::Busy, Status::default()))
    });
    assert!(matches!(trace_last(&mut rig, phone, |_| true), Outcome::Delivered { .. }));
}

#[test]
fn each_silent_server_costs_a_trace_half_a_round_and_one_request() {
    for silent in [0, 1, 4] {
        let mut rig = Rig::new(params(), 5);
        let phone = rig.phones(1);
        rig.run(10);
        let (seen, asks) = std::sync::mpsc::channel();
        let mut count = 0;
        rig.world.watch(move |passing| match (passing.via, codec::decode(passing.bytes)) {
            (Via::Request(_), Ok(Request::Ask { .. } | Request::Trail(_))) => {
                seen.send(passing.at).unwrap();
                count += 1;
                if count <= silent { Fate::Lose } else { Fate::Pass }
            }
            _ => Fate::Pass,
        });
        assert!(matches!(trace_last(&mut rig, phone, |_| true), Outcome::Delivered { .. }));
        let asks = Vec::from_iter(asks.try_iter());
        assert_eq!(asks.len(), silent + 1);
        assert!(
            asks.windows(2).all(|two| two[1] - two[0] < rig.params.round() * 3 / 5),
            "{asks:?}"
        );
    }
}

#[test]
fn a_trace_waits_for_no_silent_witness_because_the_relays_were_busy_once() {
    let mut rig = Rig::new(params(), 5);
    let phone = rig.phones(1);
    rig.run(10);
    let mut busy = Vec::from_iter(Hop::all());
    rig.lie(move |_, request| {
        let is_refused = |one: &_| matches!(request, Request::Ask { hop, .. } if hop == one);
        busy.remove(busy.iter().position(is_refused)?);
        Some(Response::Declined(Decline::Busy, Status::default()))
    });
    rig.world.watch(|passing| match (passing.via, codec::decode(passing.bytes)) {
        (Via::Request(_), Ok(Request::Trail(_) | Request::Verdict(_) | Request::Inquire(_))) => {
            Fate::Lose
        }
        _ => Fate::Pass,
    });
    let began = rig.world.elapsed();
    assert!(matches!(trace_last(&mut rig, phone, |_| true), Outcome::Delivered { .. }));
    assert!(rig.world.elapsed() - began <= rig.params.round());
}

#[test]
fn a_source_a_complainer_and_an_idle_phone_make_the_same_calls() {
    let mut complained = 0;
    for cheat in 0..5 {
        let plan = Plan {
            rounds: OFFENCE..Round(u64::MAX),
            once: true,
            ..Plan::new(Behaviour::AckThenDrop)
        };
        let mut rig = Rig::of(Spec::named(params(), 4, 10, 1), [(cheat, plan)].into());
        let phones = [(); 3].map(|()| rig.add_phones(1));
        rig.until(20, "round 18", |rig| rig.world.elapsed() >= rig.params.rounds(18));
        let seen = Rc::new(RefCell::new(BTreeMap::<Node, Vec<_>>::new()));
        let (log, round) = (seen.clone(), rig.params.round().as_millis());
        rig.world.watch(move |passing| {
            if let (Via::Request(_), Ok(request)) = (passing.via, codec::decode(passing.bytes)) {
                let batch =
                    if let Request::Submit(one) = &request { Some(one.batch) } else { None };
                let is_for_witness = matches!(
                    request,
                    Request::Show(_)
                        | Request::Trail(_)
                        | Request::Inquire(_)
                        | Request::Verdict(_)
                        | Request::Proof(_)
                );
                let call =
                    (passing.at.as_millis() / round, is_for_witness, (passing.bytes.len(), batch));
                log.borrow_mut().entry(passing.from).or_default().push(call);
            }
            Fate::Pass
        });
        rig.send(phones[0], &dense_text(8000));
        rig.run(40);
        assert!(rig.phone(phones[0]).states().contains(&State::Stored));
        complained += phones.iter().filter(|phone| convicted(rig.phone(**phone))).count();
        // Within the round in which the cascade closes, a phone's moment decides where it lands.
        let differing = |a: usize, b: usize| {
            let (seen, pair) = (seen.borrow(), [a, b]);
            let [(shown_a, a), (shown_b, b)] = pair.map(|n| {
                let calls = seen[&phones[n].0].iter().copied();
                calls.partition::<Vec<_>, _>(|(_, is_for_witness, _)| *is_for_witness)
            });
            // A failed batch's phones each show a random witness its verdict, and ask one for its trail.
            let [failed_a, failed_b] = pair.map(|n| {
                rig.phone(phones[n]).all(|event| match event {
                    Event::Ended { sent, ending: Ending::Batch(_), .. } => Some(sent.batch),
                    _ => None,
                })
            });
            assert_eq!([shown_a.len(), shown_b.len()], [2 * failed_a.len(), 2 * failed_b.len()]);
            for (one, other) in shown_a.iter().zip(&shown_b).filter(|_| failed_a == failed_b) {
                assert!(one.2 == other.2 && one.0.abs_diff(other.0) <= 4, "{one:?} and {other:?}");
            }
            // A seat is drawn at random, so calls are compared by their lengths and their batches.
            let in_round = |calls: &[(u128, bool, (usize, Option<_>))], round| {
                Vec::from_iter(calls.iter().filter(|call| call.0 == round).map(|call| call.2))
            };
            (18..58).filter(|round| in_round(&a, *round) != in_round(&b, *round)).count()
        };
        assert!(seen.borrow()[&phones[0].0].len() >= 40);
        assert!(differing(0, 1) <= 1 && differing(1, 2) <= 1, "relay {cheat}");
    }
    assert_eq!(complained, 5);
}

/// A piece does go past it.
#[test]
fn a_complaint_does_not_ride_past_a_cascade_that_witnesses_list_as_closed() {
    let params = Params { round_ms: 4000, ..params() };
    let plan =
        Plan { rounds: OFFENCE..Round(u64::MAX), once: true, ..Plan::new(Behaviour::Corrupt) };
    let mut rig = Rig::of(Spec::named(params, 4, 10, 1), [(0, plan)].into());
    let phone = rig.phones(1);
    let roster = rig.roster(phone);
    let closed = 1 - roster.place_of(rig.relays[0]).unwrap().0;
    rig.authorities.clone().into_iter().for_each(|one| rig.world.kill(one));
    rig.world.kill(rig.node(roster.cascades[usize::from(closed)][3].id));
    rig.until(30, "the damage shows", |rig| rig.phone(phone).phones.complaints() == 1);
    rig.world.with(phone, |one, _| {
        one.events.clear();
        one.phones.set_awake(move |slot, _| {
            Order::new(&roster, slot.round).unwrap().own(Group::default()) == closed
        });
    });
    rig.run(40);
    assert!(rig.phone(phone).count(|event| matches!(event, Event::Accepted { .. })) >= 15);
    assert_eq!(provers(&rig), 0);
    rig.world.with(phone, |one, _| one.phones.set_awake(|_, _| true));
    rig.until(30, "the complaint is heard", |rig| provers(rig) == rig.witnesses.len());
}

#[test]
fn a_complaint_that_gateways_shut_out_waits_for_a_slot_that_they_let_in() {
    let mut rig = harmed_once(0, Behaviour::AckThenDrop);
    let phone = rig.phones(1);
    rig.until(30, "the damage shows", |rig| rig.phone(phone).phones.complaints() == 1);
    rig.world.with(phone, |one, _| one.phones.set_awake(|slot, _| slot.round.0 % 2 == 0));
    rig.lie(move |_, request| match place_asked(request) {
        Some(round) if round.0 % 2 == 0 => {
            Some(Response::Declined(Decline::Closed, Status::default()))
        }
        _ => None,
    });
    let before = rig.phone(phone).waits().len();
    rig.run(30);
    assert!(rig.phone(phone).waits().len() <= before + 1, "no slot is tried in a later round");
    assert_eq!(provers(&rig), 0);
    rig.lie(|_, _| None);
    rig.world.with(phone, |one, _| one.phones.set_awake(|_, _| true));
    rig.until(15, "the complaint is heard", |rig| provers(rig) == rig.witnesses.len());
}
