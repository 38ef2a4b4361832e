//! Batches of many megabytes, on links that need more than a round for one.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;

use lanternwire_adversary::relay::Behaviour::DropNoAck;
use lanternwire_evidence::Chain;
use lanternwire_machine::{Action, Bytes, Duration, Input, Machine};
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{FromGateway, Hop, Owed, Params, Round, bulk, codec};
use lanternwire_world::{Fate, Via};

use crate::rig::{ROUND, Rig, params};

/// One cascade, whose batches are 11 MB each.
fn heavy() -> Rig {
    Rig::with(1, Params { room_in: 4000, ..params() }, 5, 4000)
}

/// Makes each of the next `batches` take `time` from the second hop to the third. Returns the
/// round of the first.
fn crawl(rig: &mut Rig, batches: u64, time: Duration, rounds: u32) -> Round {
    let first = rig.round();
    crawl_from(rig, &[1], first..first + batches, time, rounds);
    first
}

/// Makes the batches of the `slow` rounds take `time` from each of `hops` to the next, and tells the
/// sender meanwhile, as a driver does.
fn crawl_from(rig: &mut Rig, hops: &[usize], slow: Range<Round>, time: Duration, rounds: u32) {
    let moving = Rc::new(RefCell::new(BTreeMap::new()));
    let seen = moving.clone();
    let link = |hop: &usize| (*hop, (rig.at(*hop).into(), rig.at(hop + 1).into()));
    let links: Vec<_> = hops.iter().map(link).collect();
    rig.meddle(move |passing, message| {
        let link = links.iter().find(|(_, ends)| *ends == (passing.from, passing.to));
        let (Message::Batch(batch), Some((hop, _))) = (message, link) else { return Fate::Pass };
        let round = batch.receipts[0].body.batch.round;
        if !slow.contains(&round) {
            return Fate::Pass;
        }
        let head = Bytes::copy_from_slice(&passing.bytes[..1024]);
        let arrives = seen.borrow_mut().entry((*hop, round)).or_insert((passing.at + time, head)).0;
        Fate::Delay(arrives.saturating_sub(passing.at))
    });
    for _ in 0..8 * rounds {
        rig.run_for(ROUND / 8);
        for hop in hops {
            let (peer, now, moving) = (rig.id(hop + 1), rig.world.elapsed(), moving.borrow());
            let found =
                moving.iter().find(|((from, _), (arrives, _))| from == hop && *arrives >= now);
            let head = found.map(|(_, (arrives, head))| (head.clone(), *arrives < now + ROUND / 8));
            drop(moving);
            if let Some((head, is_whole)) = head {
                let input = Input::Underway { peer, leaving: true, is_whole, head };
                rig.world.with(rig.at(*hop), |relay, io| relay.handle(input, io));
            }
        }
    }
}

/// How long after it began to send that batch the second hop filed its notice.
fn waited(rig: &Rig, round: Round) -> Duration {
    let (tap, batch) = (rig.tap(), rig.roster.batch(0, round));
    tap.notice(batch, 1, 3).unwrap() - tap.forwarded[&(batch, 1)]
}

#[test]
fn a_batch_that_is_still_crossing_cuts_no_link() {
    let mut rig = heavy();
    let round = crawl(&mut rig, 1, ROUND * 5 / 4, 4);
    assert!(rig.tap().returns.contains_key(&(rig.id(1), rig.roster.batch(0, round))));
    rig.assert_only_late();
}

#[test]
fn nearly_all_phones_wait_at_their_gateways_while_their_large_batch_is_slow_but_moving() {
    let mut rig = heavy();
    let (slow, visits) = (rig.round(), Rc::new(Cell::new(0)));
    let counted = visits.clone();
    rig.block(move |passing| {
        if let Via::Link = passing.via
            && let Ok(Message::FromGateway(FromGateway::Requests(batch, all))) =
                codec::decode(passing.bytes)
            && batch.round == slow
        {
            counted.set(counted.get() + all.collects.len());
        }
        false
    });
    crawl_from(&mut rig, &[1, 2], slow..slow + 1, ROUND * 5 / 4, 6);
    let left = |hop| rig.tap().forwarded[&(rig.roster.batch(0, slow), hop)];
    assert!(left(3) - left(0) >= ROUND * 5 / 2);
    // The batch holds about 2,000 phones, and each that is not put off has the entry asked through another seat.
    assert!(visits.get() <= 40, "{}", visits.get());
    rig.assert_only_late();
}

#[test]
fn ignoring_a_large_batch_costs_the_link_a_round_after_its_first_byte_while_the_next_moves() {
    let mut rig = heavy();
    rig.corrupt_one(2, DropNoAck);
    let round = crawl(&mut rig, 2, ROUND / 4, 4);
    let waited = waited(&rig, round);
    assert!((ROUND..ROUND + ROUND / 100).contains(&waited), "{waited:?}");
    rig.assert_blame_stops_at(&[2]);
}

#[test]
fn reading_slowly_gains_no_time_and_the_batch_waits_on_the_disk() {
    let mut rig = heavy();
    let round = crawl(&mut rig, 1, ROUND * 20, 9);
    assert!(waited(&rig, round) < ROUND + ROUND / 100);
    let files = rig.world.with(rig.at(1), |_, io| io.disk.list().unwrap()).unwrap();
    assert!(files.iter().any(|name| name.starts_with(&format!("cargo-{round}-"))), "{files:?}");
    rig.assert_blame_stops_at(&[2]);
}

#[test]
fn batches_that_queue_at_the_next_hop_wait_on_the_disk_and_can_be_sent_again_until_they_move_on() {
    let mut rig = heavy();
    let first = crawl(&mut rig, 2, ROUND * 3, 3);
    let spilled = |rig: &mut Rig| {
        let files = rig.world.with(rig.at(0), |_, io| io.disk.list().unwrap()).unwrap();
        let has = |round: &Round| files.iter().any(|it| it.starts_with(&format!("cargo-{round}-")));
        Vec::from_iter([first, first + 1].into_iter().filter(has))
    };
    let [round] = spilled(&mut rig)[..] else { panic!("one of the two is over the bound") };
    let (from, batch) = (rig.id(1), rig.roster.batch(0, round));
    let again = rig.world.with(rig.at(0), |relay, io| {
        let bytes = codec::encode(&Message::Produce(batch, Owed::Batch));
        relay.handle(Input::Peer { from, bytes }, io);
        let Some(Action::Send { bytes, .. }) = io.actions.pop() else { panic!("nothing was sent") };
        codec::decode(&bytes).unwrap()
    });
    let Some(Message::Batch(again)) = again else { panic!("it is no batch") };
    assert_eq!(*Chain::take_batch(&rig.roster, &again).unwrap().batch(), batch);
    rig.run(4);
    assert_eq!(spilled(&mut rig), []);
}

/// Each step's limit is only one round after that of the step before, so the batch is lost. The link
/// that held it up answers for that.
#[test]
fn a_batch_that_is_sent_at_the_last_moment_cuts_no_later_link_that_needs_over_a_round() {
    let mut rig = heavy();
    let (entry, late) = (rig.at(0).into(), rig.round());
    let arrives = ROUND * (late.0 as u32 + 6) - ROUND / 10;
    rig.meddle(move |passing, message| match message {
        Message::Batch(one)
            if passing.from == entry && one.receipts[0].body.batch.round == late =>
        {
            Fate::Delay(arrives.saturating_sub(passing.at))
        }
        _ => Fate::Pass,
    });
    rig.run_for(arrives - ROUND / 4 - rig.world.elapsed());
    crawl_from(&mut rig, &[1], late..late + 1, ROUND * 5 / 4, 2);
    assert_eq!(rig.tap().lost(), [2].into());
    let drawn = rig.next_draw();
    assert_eq!(drawn.record.cuts, []);
    let disputes = rig.tap().disputes.clone();
    let across = |hop: usize| (rig.id(hop), Hop::new(1 - hop).unwrap());
    assert_eq!(disputes, [0, 1].map(across).into());
    rig.assert_promises();
}

/// A connection that breaks loses what it was carrying, and neither end may have a setback to plead.
#[test]
fn a_long_message_that_is_lost_once_makes_no_link_late() {
    let mut rig = Rig::with(1, params(), 5, 200);
    let (third, mut lost) = (rig.at(2).into(), Vec::new());
    rig.meddle(move |passing, message| {
        let kind = std::mem::discriminant(message);
        let is_first = passing.to == third && bulk::is_long(passing.bytes) && !lost.contains(&kind);
        lost.extend(is_first.then_some(kind));
        if is_first { Fate::Lose } else { Fate::Pass }
    });
    rig.run(6);
    assert_eq!([1, 3].map(|hop| rig.status(hop)["resends"].as_u64()), [Some(1); 2]);
    assert_eq!(rig.tap().named(), [].into());
}

#[test]
fn pieces_are_peeled_as_they_come_and_count_only_if_they_are_the_signed_batch() {
    for (size, forged) in [(1000, false), (50_000, false), (50_000, true)] {
        let mut rig = Rig::with(1, params(), 5, 100);
        let held = Rc::new(RefCell::new(Vec::new()));
        let (sender, seen) = (rig.at(1).into(), held.clone());
        rig.meddle(move |passing, message| match message {
            Message::Batch(_) if passing.from == sender => {
                seen.borrow_mut().push(passing.bytes.to_vec());
                Fate::Delay(ROUND / 8)
            }
            _ => Fate::Pass,
        });
        while held.borrow().is_empty() {
            rig.run_for(ROUND / 16);
        }
        let (mut whole, from) = (held.borrow_mut().remove(0), rig.id(1));
        let len = whole.len();
        whole[len - 1] ^= u8::from(forged);
        // The first piece must hold the receipts.
        for at in [0].into_iter().chain((2000..len).step_by(size)) {
            let end = len.min(if at == 0 { 2000 } else { at + size });
            let input = Input::Piece { from, at, len, bytes: whole[at..end].to_vec().into() };
            rig.world.with(rig.at(2), |relay, io| relay.handle(input, io));
        }
        assert!(rig.status(2)["peeled_early"].as_u64() > Some(20));
        rig.run(3);
        rig.assert_spotless();
    }
}
