//! Silence and lateness cost links, and only the links of the relay that caused them.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use lanternwire_adversary::relay::Behaviour::*;
use lanternwire_adversary::relay::Plan;
use lanternwire_machine::{Duration, Input, Machine};
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{
    BatchId, Evidence, HOPS, Hop, Identity, MailboxId, Notice, Owed, Params, Placard, Says, Signed,
    Step, codec,
};
use lanternwire_relay::signal::{Body, Signal};
use lanternwire_world::Fate;

use crate::rig::{ROUND, Rig, at_each, on_each, params};

#[test]
fn ignoring_a_batch_costs_the_link_after_one_round() {
    at_each(1..HOPS, |hop| {
        let mut rig = Rig::new(hop as u64);
        rig.corrupt_one(hop, DropNoAck);
        rig.run(8);
        let tap = rig.tap();
        let ((batch, ..), _) = tap.notices.first_key_value().unwrap();
        let waited =
            tap.notice(*batch, hop - 1, hop + 1).unwrap() - tap.forwarded[&(*batch, hop - 1)];
        assert!((ROUND..ROUND + ROUND / 100).contains(&waited), "{waited:?}");
        rig.assert_loses_at_most(2);
        rig.assert_blame_stops_at(&[hop]);
    });
}

#[test]
fn an_entry_that_is_turning_phones_away_waits_no_longer() {
    let mut rig = Rig::with(1, Params { max_batch: 40, ..params() }, 5, 400);
    assert!(
        rig.witnesses
            .iter()
            .all(|one| rig.world.status(*one)["gateway_turned_away"].as_u64() > Some(0))
    );
    rig.corrupt_one(1, DropNoAck);
    rig.run(4);
    let tap = rig.tap();
    let ((batch, ..), filed) = tap.notices.first_key_value().unwrap();
    let waited = *filed - tap.forwarded[&(*batch, 0)];
    assert!((ROUND..ROUND + ROUND / 100).contains(&waited), "{waited:?}");
}

#[test]
fn an_entry_that_ignores_phones_or_keeps_what_it_is_given_loses_its_place() {
    for (behaviour, rounds, lost) in [(DropNoAck, 14, 8), (Withhold, 14, 2), (KeepAnswers, 21, 21)]
    {
        let mut rig = Rig::new(1);
        let (entry, began) = (rig.id(0), rig.round());
        rig.corrupt_one(0, behaviour);
        rig.run(rounds);
        let document = rig.document();
        let mut placed = document.directory().cascades.iter().flatten();
        assert!(placed.all(|relay| relay.id != entry), "{behaviour}: {:?}", rig.tally);
        rig.run(16);
        let last = rig.tally.lost_rounds.last().unwrap();
        assert!(*last <= began + u64::from(rounds), "{behaviour}: {:?}", rig.tally);
        rig.assert_loses_at_most(lost);
        rig.assert_blame_stops_at(&[0]);
    }
}

#[test]
fn withholding_a_batch_costs_the_link_and_a_suspension() {
    at_each(0..HOPS, |hop| {
        let mut rig = Rig::new(hop as u64);
        rig.corrupt_one(hop, Withhold);
        let document = rig.next_draw();
        assert_eq!(document.record.suspended().collect::<Vec<_>>(), [rig.id(hop)]);
        assert!(document.record.cuts.iter().any(|cut| cut.ends.contains(&rig.id(hop))));
        assert_eq!(document.record.expelled().count(), 0);
        rig.assert_loses_only_with_failed_batches();
        rig.assert_loses_at_most(3);
        rig.assert_blame_stops_at(&[hop]);
    });
}

#[test]
fn an_entry_that_keeps_a_batch_loses_its_link_though_it_says_to_expect_none() {
    let mut rig = Rig::new(1);
    let next = rig.next_document();
    let (starts, [entry, second, ..]) = (next.directory().starts, &next.directory().cascades[0]);
    let plan = Plan { rounds: starts..starts + 1, ..Plan::new(Withhold) };
    rig.world.with(rig.relays[&entry.id], |relay, _| relay.set_plan(plan));
    let batch = next.verify(&rig.network).unwrap().batch(0, starts);
    let placard = Placard { batch, says: Says::Closed };
    let placard = Signed::new(placard, &rig.identities[&entry.id]);
    let rest = Signal { batch, body: Body::Placard(Box::new(placard)) }.encode();
    while rig.round() < starts + 12 {
        rig.run_for(ROUND / 4);
        if rig.round() > starts {
            let input = Input::Peer { from: entry.id, bytes: rest.clone() };
            rig.world.with(rig.relays[&second.id], |relay, io| relay.handle(input, io));
        }
    }
    let record = &rig.next_draw().record;
    assert_eq!(record.suspended().collect::<Vec<_>>(), [entry.id]);
    let cuts: Vec<_> = record.cuts.iter().map(|cut| cut.ends).collect();
    assert_eq!(cuts, [[entry.id.min(second.id), entry.id.max(second.id)]]);
}

#[test]
fn an_honest_entrys_receipts_shown_to_the_second_hop_cut_nothing() {
    let mut rig = Rig::new(1);
    let (receipts, entry) = (Rc::new(RefCell::new(Vec::new())), rig.id(0));
    let seen = receipts.clone();
    rig.meddle(move |_, message| {
        if let Message::Batch(batch) = message
            && batch.receipts.len() == 1
            && batch.receipts[0].signer == entry
        {
            seen.borrow_mut().push(batch.receipts[0].clone());
        }
        Fate::Pass
    });
    let from = rig.roster.seats[0].body.witness;
    for _ in 0..25 {
        rig.run(1);
        for receipt in receipts.borrow().clone() {
            let bytes = codec::encode(&Message::Evidence(Evidence::Receipt(Box::new(receipt))));
            rig.world.with(rig.at(1), |relay, io| relay.handle(Input::Peer { from, bytes }, io));
        }
    }
    assert!(receipts.borrow().len() >= 20 && rig.tap().notices.is_empty());
}

#[test]
fn forwarding_around_a_deadline_never_harms_the_next_hop() {
    for seed in 0..15 {
        let (mut rig, hop) = (Rig::new(seed), seed as usize % HOPS);
        println!("seed {seed}");
        rig.corrupt_one(hop, LateForward);
        rig.next_document();
        assert!(rig.score(hop).offences > 0);
        rig.assert_blame_stops_at(&[hop]);
    }
}

#[test]
fn dribbled_receipts_dont_set_honest_hops_against_each_other() {
    at_each(1..HOPS, |hop| {
        let mut rig = Rig::new(hop as u64);
        rig.corrupt_one(hop, Dribble);
        // A repair may put the five in another order.
        let mut rosters = Vec::new();
        for _ in 0..20 {
            rosters.push(rig.document().verify(&rig.network).unwrap());
            rig.run(1);
        }
        let named = |(batch, filer, owed): &(BatchId, Hop, Owed)| {
            let against = Notice { batch: *batch, hop: *filer, missing: *owed }.against()?;
            let cascade = rosters.iter().find_map(|roster| roster.cascade(batch).ok())?;
            Some([*filer, against].iter().any(|end| cascade[end.index()].id == rig.id(hop)))
        };
        let all = BTreeSet::from_iter(rig.tap().notices.keys().map(named));
        assert_eq!((all, rig.tap().refusals.len()), ([Some(true)].into(), 0));
        rig.assert_blame_stops_at(&[hop]);
    });
}

#[test]
fn answers_that_come_without_their_receipts_are_asked_for_again_at_once() {
    let mut rig = Rig::new(1);
    let (fourth, batch) = (rig.at(3).into(), rig.roster.batch(0, rig.round() + 1));
    let mut has_answered = false;
    rig.meddle(move |passing, message| {
        let is_theirs =
            passing.from == fourth && lanternwire_relay::subject(message) == Some(batch);
        has_answered |= is_theirs && matches!(message, Message::Answers(_));
        let is_lost = is_theirs && !has_answered && matches!(message, Message::Progress(_));
        if is_lost { Fate::Lose } else { Fate::Pass }
    });
    while !rig.tap().returns.contains_key(&(rig.id(3), batch)) {
        rig.run_for(ROUND / 32);
    }
    rig.run_for(ROUND / 8);
    assert!(rig.tap().returns.contains_key(&(rig.id(2), batch)));
}

#[test]
fn two_second_pauses_on_every_relay_in_turn_cut_no_link() {
    on_each((1..2).chain(21..33), pause_every_relay_in_turn);
}

fn pause_every_relay_in_turn(seed: u64) {
    let mut rig = Rig::new(seed);
    for hop in 0..HOPS {
        rig.world.drift(rig.at(hop), if hop % 2 == 0 { 200 } else { -200 });
    }
    // Back to back and in both directions, so that one batch meets several pauses.
    for (turn, hop) in (0..HOPS).chain((0..HOPS).rev()).cycle().take(200).enumerate() {
        rig.world.pause(rig.at(hop), ROUND / 2);
        rig.run_for(ROUND / 2 + Duration::from_millis(turn as u64 % 7 * 10));
        if hop == 0 || hop == HOPS - 1 {
            rig.run_for(Duration::from_millis(2130));
        }
    }
    rig.assert_blame_stops_at(&[]);
    assert_eq!((rig.tally.unconfirmed, rig.tally.batch_failed), (0, 0));
}

#[test]
fn a_long_pause_cuts_only_the_sleepers_links_and_expels_nobody() {
    at_each(0..HOPS, |hop| {
        let mut rig = Rig::new(hop as u64);
        rig.run_into_round(Duration::from_millis(4 * hop as u64));
        rig.world.pause(rig.at(hop), ROUND * 5);
        let document = rig.next_document();
        assert!(!rig.tap().named().is_empty() && document.record.expelled().count() == 0);
        rig.assert_blame_stops_at(&[hop]);
    });
}

#[test]
fn losing_any_one_message_costs_no_link() {
    let kinds: [fn(&Message) -> bool; 6] = [
        |message| matches!(message, Message::Steps(_)),
        |message| matches!(message, Message::Batch(_)),
        |message| matches!(message, Message::Progress(_)),
        |message| matches!(message, Message::Answers(_)),
        |message| matches!(message, Message::Slice(_)),
        |message| matches!(message, Message::Delivery(..)),
    ];
    let mut rig = Rig::with(1, Params { epoch_rounds: 240, ..params() }, 5, 4);
    for (kind, nth) in kinds.into_iter().flat_map(|kind| (0..10).map(move |nth| (kind, nth))) {
        let mut seen = 0;
        rig.meddle(move |_, message| {
            seen += u32::from(kind(message));
            if kind(message) && seen == nth + 1 { Fate::Lose } else { Fate::Pass }
        });
        rig.run(3);
    }
    assert!((0..HOPS).all(|hop| hop == HOPS - 1 || rig.status(hop)["resends"] != 0));
    rig.assert_spotless();
}

#[test]
fn answers_that_are_lost_three_times_are_sent_again_though_later_batches_have_come() {
    let mut rig = Rig::new(1);
    rig.run_into_round(ROUND / 2);
    let (second, batch, mut lost) = (rig.at(1).into(), rig.roster.batch(0, rig.round()), 0..3);
    rig.meddle(move |passing, message| {
        let is_picked = matches!(message, Message::Answers(one)
            if passing.from == second && one.back.returns[0].body.batch == batch);
        if is_picked && lost.next().is_some() { Fate::Lose } else { Fate::Pass }
    });
    rig.run(12);
    rig.assert_spotless();
    assert!(rig.status(1)["resends"].as_u64().unwrap() >= 3);
}

#[test]
fn a_witness_cant_make_a_relay_sign_anything_by_asking() {
    let mut rig = Rig::new(1);
    rig.run(20);
    let from = rig.network.genesis().seats[0].body.witness;
    for hop in 0..HOPS {
        for round in (0..30).map(|age| rig.round() + 4 - age).collect::<Vec<_>>() {
            let goods = [Owed::Batch, Owed::Receipt, Owed::Return, Owed::Slice(MailboxId(0))];
            for owed in Step::all().map(Owed::Step).chain(goods) {
                let bytes = codec::encode(&Message::Produce(rig.roster.batch(0, round), owed));
                rig.world
                    .with(rig.at(hop), |relay, io| relay.handle(Input::Peer { from, bytes }, io));
            }
        }
    }
    rig.run(6);
    rig.assert_spotless();
}

#[test]
fn the_exit_turns_to_another_replica_and_stops_waiting_for_a_dead_newsroom() {
    let mut rig = Rig::with(1, params(), 10, 40);
    for replica in rig.mailboxes.clone() {
        rig.world.kill(replica);
        rig.run(4);
        rig.world.start(replica).unwrap();
        rig.run(2);
    }
    rig.assert_spotless();
    rig.mailboxes.clone().into_iter().for_each(|replica| rig.world.kill(replica));
    rig.run(4);
    rig.run_into_round(ROUND * 3 / 8);
    assert!(rig.tally.slice_failed > 0 && rig.tally.batch_failed == 0);
    assert_eq!(rig.status(0)["batches_in_flight"], 0);
    rig.assert_blame_stops_at(&[]);
}

#[test]
fn a_flood_of_forgeries_from_one_neighbour_is_cut_short() {
    let mut rig = Rig::new(1);
    let missing = Owed::Step(Step::LAST);
    let body = Notice { batch: rig.roster.batch(0, rig.round()), hop: Hop::ENTRY, missing };
    let forged = Signed { signer: rig.id(0), ..Signed::new(body, &Identity::from_seed([1; 32])) };
    let (from, bytes) = (rig.id(4), codec::encode(&Message::Evidence(Evidence::Notice(forged))));
    rig.world.with(rig.at(1), |relay, io| {
        (0..10_000).for_each(|_| relay.handle(Input::Peer { from, bytes: bytes.clone() }, io));
    });
    rig.run(4);
    assert_eq!(rig.status(1)["bad_messages"], 16);
    rig.assert_spotless();
}

#[test]
fn an_entry_that_hides_a_batch_and_its_placard_from_the_second_hop_is_suspended() {
    let mut rig = Rig::new(1);
    let (link, hidden) = ((rig.at(0).0, rig.at(1).0), rig.roster.batch(0, rig.round() + 2));
    let plan = Plan { rounds: hidden.round..hidden.round + 1, ..Plan::new(Withhold) };
    rig.world.with(rig.at(0), |relay, _| relay.set_plan(plan));
    rig.meddle(move |passing, message| {
        let about = lanternwire_relay::subject(message) == Some(hidden);
        if (passing.from, passing.to) == link && about { Fate::Lose } else { Fate::Pass }
    });
    assert_eq!(rig.next_draw().record.suspended().collect::<Vec<_>>(), [rig.id(0)]);
    assert!(rig.tap().notice(hidden, 1, 2).is_some());
    assert!(rig.tally.batch_failed > 0, "the batch held phones' packets");
    rig.assert_blame_stops_at(&[0]);
}

#[test]
fn an_entry_cant_skip_one_batch_by_sending_the_next() {
    let mut rig = Rig::new(1);
    // Phones would pass on the notice that its honest half files.
    rig.world.with(rig.phones, |phones, _| phones.set_awake(|_, _| false));
    // This round's batch may have left already.
    let (entry, skipped) = (rig.at(0).into(), rig.roster.batch(0, rig.round() + 1));
    rig.meddle(move |passing, message| {
        let about = lanternwire_relay::subject(message) == Some(skipped);
        let is_placard = matches!(message, Message::Private(_));
        if passing.from == entry && about && !is_placard { Fate::Lose } else { Fate::Pass }
    });
    rig.run(5);
    assert!(rig.tap().notice(skipped, 1, 2).is_some());
}

#[test]
fn a_slow_hop_makes_the_entry_rest_and_not_refuse() {
    let mut rig = Rig::with(1, Params { max_in_flight: 2, ..params() }, 10, 12);
    rig.corrupt_one(1, Dribble);
    rig.run(24);
    assert!(rig.tap().refusals.is_empty());
    rig.assert_blame_stops_at(&[1]);
}
