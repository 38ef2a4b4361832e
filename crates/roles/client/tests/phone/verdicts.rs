//! Which verdict a phone takes for a packet that has no answer, and by when.

use lanternwire_client::{Ending, Event};
use lanternwire_evidence::Weight;
use lanternwire_founding::Spec;
use lanternwire_protocol::wire::{Request, Response};
use lanternwire_protocol::{
    Account, Hop, Notice, Owed, Params, Schedule, Signed, Step, Trail, Verdict, Word,
};

use crate::rig::{Phone, Rig, params};

/// The weight of each verdict that ended a try, and the rounds that it took.
fn verdicts(phone: &Phone) -> Vec<(Option<Weight>, u64)> {
    phone.all(|event| match event {
        Event::Ended { ending: Ending::Answered, .. } => None,
        Event::Ended { ending, sent, at, .. } => {
            let weight = if let Ending::Batch(one) = ending { Some(Weight::of(one)) } else { None };
            Some((weight, at.0 - sent.batch.round.0))
        }
        _ => None,
    })
}

#[test]
fn a_phone_takes_a_notice_from_witnesses_only_if_none_shows_that_the_batch_went_further() {
    for (liars, taken) in [(2, Weight::Returned), (9, Weight::Open(1, true))] {
        let mut rig = Rig::of(Spec::named(params(), 9, 5, 1), [].into());
        let phone = rig.phones(1);
        let (liars, relays) = (rig.witnesses[..liars].to_vec(), rig.coalition.relays.clone());
        rig.lie(move |server, request| {
            let Request::Inquire(receipt) = request else { return None };
            let (batch, entry) =
                (receipt.body.batch, relays.iter().find(|one| one.id() == receipt.signer)?);
            let notice = Notice { batch, hop: Hop::ENTRY, missing: Owed::Step(Step::new(2)?) };
            let account = Account {
                trail: Trail { batch, receipts: vec![(**receipt).clone()], ..Trail::default() },
                word: Some(Word::Notice(Signed::new(notice, entry))),
                seen: Vec::new(),
                heirs: Vec::new(),
            };
            liars.contains(&server).then(|| Response::Verdict(Verdict::Steps(Box::new(account))))
        });
        let keep_answers = |response: &mut Response, _: &[Event]| {
            if let Response::Answered(answered) = response {
                *response = Response::Status(answered.status);
            }
        };
        rig.world.with(phone, |one, _| one.forger = Some(Box::new(keep_answers)));
        rig.run(40);
        let verdicts = verdicts(rig.phone(phone));
        assert!(verdicts.len() >= 20);
        assert!(verdicts.iter().all(|(weight, _)| *weight == Some(taken)), "{verdicts:?}");
    }
}

#[test]
fn a_phone_has_its_verdict_by_the_twelfth_round_though_the_cascade_and_six_witnesses_stand_still() {
    assert_verdicts_in_time(4);
}

#[test]
fn it_has_its_verdict_by_then_whichever_round_they_stop_in() {
    (5..24).for_each(assert_verdicts_in_time);
}

fn assert_verdicts_in_time(rounds_before: u64) {
    let mut rig = Rig::of(Spec::named(Params { round_ms: 4000, ..params() }, 9, 5, 1), [].into());
    let phone = rig.phones(8);
    let accepted = |phone: &Phone| phone.count(|event| matches!(event, Event::Accepted { .. }));
    rig.run(rounds_before);
    let before = accepted(rig.phone(phone));
    while accepted(rig.phone(phone)) == before {
        rig.world.run_for(rig.params.round() / 400);
    }
    for server in rig.relays.iter().chain(&rig.witnesses[3..]).copied().collect::<Vec<_>>() {
        rig.world.pause(rig.node(server), rig.params.rounds(100));
    }
    rig.run(40);
    let verdicts = verdicts(rig.phone(phone));
    assert!(!verdicts.is_empty());
    for (weight, rounds) in verdicts {
        assert!(matches!(weight, Some(Weight::Lost(_))), "{weight:?}");
        assert!(rounds < Schedule::VERDICT_ROUNDS, "it took {rounds} rounds");
    }
}
