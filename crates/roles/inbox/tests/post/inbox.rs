use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use lanternwire_machine::{Duration, Machine};
use lanternwire_message::{MAX_TEXT, Payload};
use lanternwire_post::talk::Talk;
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{NewsroomCard, Params, codec};
use lanternwire_rig::newsroom::{MAILBOX, Rig, files};
use lanternwire_world::{Fate, Passing};

use crate::{newsroom, newsroom_with, quick};

const PERIOD: u64 = 48;
const DAY: Duration = Duration::from_secs(86_400);

pub fn talk(passing: &Passing) -> Option<Talk> {
    let Ok(Message::Private(private)) = codec::decode(passing.bytes) else { return None };
    Talk::decode(&private)
}

#[test]
fn the_longest_tip_and_reply_arrive_exactly_whichever_replicas_carry_them() {
    let (mut rig, desk) = newsroom();
    let text = "مرحبا 你好 👩‍👩‍👧\0\x1b[2J\r\n".repeat(MAX_TEXT / 44);
    let text = format!("{text}{}", "!".repeat(MAX_TEXT - text.len()));
    let mut conversation = rig.conversation();
    let tip = rig.write(&mut conversation, &text);
    for (turn, cells) in rig.cells(&tip).chunks(5).enumerate() {
        assert!(desk.shown().is_empty());
        assert!(rig.confirms(turn % 3, cells));
        rig.run(PERIOD + 2);
        rig.world.crash(desk.node);
        rig.world.start(desk.node).unwrap();
    }
    assert_eq!(desk.shown(), std::slice::from_ref(&text));
    desk.reply(&mut rig, 1, &text);
    rig.run(2);
    assert_eq!(rig.replies(2, &mut conversation), [text]);
}

#[test]
fn a_lost_answer_a_resend_and_a_desk_crash_give_one_copy_and_the_same_text_twice_gives_two() {
    let (mut rig, desk) = newsroom();
    let mut conversation = rig.conversation();
    let tip = rig.write(&mut conversation, "same");
    for replica in [0, 1, 2, 0] {
        assert!(rig.store(replica, &tip));
        rig.run(2);
        rig.world.crash(desk.node);
        rig.world.start(desk.node).unwrap();
    }
    rig.run(3);
    assert_eq!(desk.shown(), ["same"]);
    let again = rig.write(&mut conversation, "same");
    assert!(rig.store(0, &again));
    rig.run(2);
    assert_eq!(desk.shown(), ["same", "same"]);
}

#[test]
fn a_desk_that_loses_power_at_any_step_and_then_its_disk_shows_each_tip_once() {
    let mut recovered = Vec::new();
    for steps in 1..60 {
        let (mut rig, desk) = newsroom();
        rig.world.kill(desk.node);
        rig.tip(0, "tip");
        rig.world.start(desk.node).unwrap();
        rig.world.crash_after(desk.node, steps);
        assert!(rig.world.run_until(rig.params.rounds(20), |world| !world.is_up(desk.node)));
        rig.world.start(desk.node).unwrap();
        rig.run(3);
        rig.wipe(desk.node);
        rig.run(3);
        let fresh = Vec::from_iter(desk.tips().iter().map(|tip| tip.fresh));
        assert!(
            matches!(fresh[..], [_, false] | [true, false, false]),
            "{fresh:?} at step {steps}"
        );
        assert!(desk.tips().iter().all(|tip| tip.text == "tip"));
        recovered.extend((!fresh[0]).then_some(steps));
    }
    // Only those between its note's leaving and its showing.
    let is_one_run = recovered.windows(2).all(|pair| pair[0] + 1 == pair[1]);
    let is_inside = !recovered.contains(&1) && !recovered.contains(&59);
    assert!(is_one_run && is_inside && recovered.len() <= 8, "{recovered:?}");
}

#[test]
fn a_desk_on_an_old_or_empty_disk_recovers_what_it_showed_and_calls_only_the_rest_new() {
    for wiped in [false, true] {
        let (mut rig, desk) = newsroom();
        let old = if wiped { Default::default() } else { rig.world.disk(desk.node).clone() };
        rig.tip(0, "old");
        rig.run(2);
        rig.world.kill(desk.node);
        rig.tip(1, "new");
        rig.wipe(rig.replicas[0]);
        rig.world.kill(rig.replicas[1]);
        rig.restart_on(desk.node, old);
        rig.run(8);
        assert_eq!(desk.shown(), ["old"], "one replica is no quorum");
        rig.world.start(rig.replicas[1]).unwrap();
        rig.run(8);
        assert_eq!(desk.shown(), ["new", "old"]);
        assert_eq!(
            desk.tips().iter().filter(|tip| !tip.fresh).map(|tip| &tip.text).collect::<Vec<_>>(),
            ["old"]
        );
    }
}

#[test]
fn a_desk_that_reaches_one_replica_shows_nothing_until_it_reaches_two() {
    let (mut rig, desk) = newsroom();
    rig.world.kill(desk.node);
    rig.tip(0, "tip");
    let (from, only) = (desk.node.0, rig.replicas[0].0);
    rig.world.watch(move |passing| {
        if passing.from == from && passing.to != only { Fate::Lose } else { Fate::Pass }
    });
    rig.world.start(desk.node).unwrap();
    rig.run(10);
    assert!(desk.shown().is_empty());
    rig.world.watch(|_| Fate::Pass);
    rig.run(2);
    assert_eq!(desk.shown(), ["tip"]);
}

#[test]
fn a_phone_that_slept_13_days_gets_its_reply_once_and_one_that_slept_36_gets_none() {
    let (mut rig, desk) = newsroom();
    let mut conversation = rig.tip(0, "tip");
    let mut later = conversation.clone();
    rig.run(2);
    desk.reply(&mut rig, 1, "reply");
    rig.run(2);
    rig.sleep(13 * DAY, desk.node);
    assert_eq!(rig.replies(1, &mut conversation), ["reply"]);
    assert!(rig.replies(2, &mut conversation).is_empty());
    rig.sleep(16 * DAY + DAY / 2, desk.node);
    assert_eq!(rig.replies(0, &mut later.clone()), ["reply"], "it waits for 30 days");
    rig.sleep(6 * DAY + DAY / 2, desk.node);
    desk.reply(&mut rig, 2, "later");
    rig.run(2);
    assert_eq!(rig.replies(0, &mut later), ["later"], "an expired reply hides no later one");
}

#[test]
fn replies_come_in_order_across_a_wiped_desk_and_a_repeated_one_shows_once() {
    let (mut rig, desk) = newsroom();
    let mut conversation = rig.tip(0, "tip");
    let mut restored = conversation.clone();
    rig.run(2);
    desk.reply(&mut rig, 1, "one");
    desk.reply(&mut rig, 2, "two");
    rig.run(4);
    assert_eq!(rig.replies(0, &mut conversation), ["one", "two"]);
    rig.wipe(desk.node);
    desk.reply(&mut rig, 2, "two");
    desk.reply(&mut rig, 3, "three");
    rig.run(6);
    assert_eq!(rig.replies(1, &mut conversation), ["three"]);
    assert_eq!(rig.replies(2, &mut restored), ["one", "two", "three"]);
}

#[test]
fn a_reply_is_stored_only_once_two_replicas_have_it() {
    let (mut rig, desk) = newsroom();
    rig.tip(0, "tip");
    rig.run(2);
    rig.world.kill(rig.replicas[1]);
    rig.world.kill(rig.replicas[2]);
    desk.reply(&mut rig, 1, "reply");
    rig.run(10);
    assert_eq!(desk.replies_stored(), 0);
    rig.world.start(rig.replicas[2]).unwrap();
    rig.run(3);
    assert_eq!(desk.replies_stored(), 1);
}

#[test]
fn a_confirmed_reply_outlasts_an_older_table_that_reached_one_replica() {
    let (mut rig, desk) = newsroom();
    let mut conversation = rig.tip(0, "tip");
    rig.run(2);
    let (from, far) = (desk.node.0, rig.replicas[2].0);
    let near = [rig.replicas[0].0, rig.replicas[1].0];
    rig.world.watch(move |passing| {
        match (talk(passing), passing.from == from, passing.to == far) {
            (Some(Talk::Table(_)), true, false) => Fate::Lose,
            (Some(_), false, _) if passing.from == far && near.contains(&passing.to) => Fate::Lose,
            _ => Fate::Pass,
        }
    });
    desk.reply(&mut rig, 1, "reached one replica");
    rig.run(2);
    assert_eq!(rig.replies(0, &mut conversation.clone()), [""; 0]);
    rig.world.kill(far);
    rig.world.watch(|_| Fate::Pass);
    rig.wipe(desk.node);
    desk.reply(&mut rig, 2, "confirmed");
    rig.run(6);
    assert_eq!(desk.replies_stored(), 1);
    rig.world.start(far).unwrap();
    rig.run(6);
    assert!(rig.replies(0, &mut conversation).contains(&"confirmed".to_owned()));
}

#[test]
fn tips_sealed_before_and_after_a_rotation_open_even_at_a_desk_from_before_it() {
    let (mut rig, desk) = newsroom();
    let mut conversation = rig.conversation();
    let (before, first) =
        (rig.write(&mut conversation, "before"), rig.keys().card(MAILBOX).unwrap().clone());
    rig.world.with(desk.node, |reader, _| reader.inbox.rotate());
    rig.run(5);
    assert_ne!(rig.keys().card(MAILBOX).unwrap().reading_key, first.reading_key);
    rig.wipe(desk.node);
    assert!(rig.store(0, &before));
    rig.tip(0, "after");
    rig.run(4);
    assert_eq!(desk.shown(), ["after", "before"]);
    assert_eq!(rig.keys().card(MAILBOX).unwrap().serial, first.serial + 1);
}

#[test]
fn the_card_is_renewed_before_it_lapses_and_old_keys_are_erased() {
    let (mut rig, desk) =
        newsroom_with(Params { keep_rounds: 60, list_rounds: 30, ..Params::default() });
    let first = rig.keys().card(MAILBOX).unwrap().clone();
    for _ in 0..30 {
        rig.run(10);
        assert!(rig.keys().card(MAILBOX).unwrap().lapses > rig.round() + 50);
    }
    let mut conversation = rig.conversation();
    let stale = conversation
        .write(&rig.params.clone(), &first, rig.round(), "stale", &mut rig.rng)
        .unwrap();
    assert!(rig.store(0, &stale));
    rig.tip(0, "current");
    rig.run(2);
    assert_eq!(desk.shown(), ["current"]);
}

#[test]
fn a_tip_that_is_replayed_at_any_age_is_not_shown_again() {
    let (mut rig, desk) = newsroom_with(Params { keep_rounds: 60, list_rounds: 30, ..quick() });
    let mut conversation = rig.conversation();
    let tip = rig.write(&mut conversation, "once");
    // The reading key that opens it is erased after some 20 eras, so it is sealed afresh.
    let heading = conversation.heading_of(&rig.params, &tip, 0);
    assert!(rig.store(0, &tip));
    for _ in 0..40 {
        rig.run(10);
        let card = rig.keys().card(MAILBOX).unwrap().clone();
        let again = conversation.seal(&rig.params, &card, heading, "once", &mut rig.rng);
        assert!(rig.store(0, &again));
        rig.wipe(desk.node);
    }
    rig.run(4);
    assert_eq!(desk.shown(), ["once"]);
    assert_ne!(rig.world.status(desk.node)["tips_unreadable"], 0, "it has expired");
}

#[test]
fn junk_and_skipped_work_hide_no_tip() {
    let (mut rig, desk) = newsroom();
    let lazy = NewsroomCard { work_bits: 0, ..rig.keys().card(MAILBOX).unwrap().clone() };
    let (mut conversation, params, now) = (rig.conversation(), rig.params, rig.round());
    let unworked = conversation.write(&params, &lazy, now, "no work", &mut rig.rng).unwrap();
    let mut junk = rig.cells(&unworked);
    for payload in &mut junk {
        let Payload::Cell { cell, .. } = payload else { panic!() };
        cell.0[40] ^= 1;
    }
    let unfinished = rig.write(&mut conversation.clone(), "its opener alone is sent");
    junk.push(rig.cells(&unfinished).remove(0));
    rig.ask(0, &junk).unwrap();
    assert!(rig.store(0, &unworked));
    rig.tip(0, "work");
    rig.run(3);
    let mut tips: Vec<_> =
        desk.tips().into_iter().map(|tip| (tip.text.to_string(), tip.worked)).collect();
    tips.sort();
    assert_eq!(tips, [("no work".to_owned(), false), ("work".to_owned(), true)]);
    assert!(rig.world.get(desk.node).unwrap().inbox.is_idle());
}

#[test]
fn a_reply_that_was_lost_with_its_only_replica_hides_no_later_one() {
    let (mut rig, desk) = newsroom();
    let mut conversation = rig.tip(0, "tip");
    rig.run(2);
    let (from, only) = (desk.node.0, rig.replicas[2].0);
    rig.world.watch(move |passing| match talk(passing) {
        Some(Talk::Table(_)) if passing.to != only => Fate::Lose,
        Some(_) if passing.from == only && passing.to != from => Fate::Lose,
        _ => Fate::Pass,
    });
    desk.reply(&mut rig, 1, "never confirmed");
    rig.run(2);
    rig.wipe(desk.node);
    rig.run(3);
    rig.wipe(only);
    rig.world.watch(|_| Fate::Pass);
    desk.reply(&mut rig, 2, "confirmed");
    rig.run(12);
    assert_eq!(desk.replies_stored(), 1);
    assert_eq!(rig.replies(0, &mut conversation), ["never confirmed", "confirmed"]);
}

#[test]
fn tips_shown_as_two_mailbox_disks_fill_are_not_shown_again_when_the_other_disks_are_lost() {
    let (mut rig, desk) = newsroom();
    rig.tip(0, "tip");
    while desk.shown().is_empty() {
        rig.world.run_for(Duration::from_millis(1));
    }
    (1..3).for_each(|replica| rig.world.disk(rig.replicas[replica]).set_full(true));
    rig.run(PERIOD + 7);
    assert_eq!(
        (desk.shown().len(), rig.world.status(desk.node)["stalled"].as_bool()),
        (1, Some(true))
    );
    rig.wipe(rig.replicas[0]);
    rig.wipe(desk.node);
    rig.run(4);
    (1..3).for_each(|replica| rig.world.disk(rig.replicas[replica]).set_full(false));
    rig.run(6);
    assert_eq!((desk.shown(), desk.tips().len()), (vec!["tip".to_owned()], 2));
}

#[test]
fn a_tip_that_is_fetched_as_the_replicas_lose_the_time_is_not_shown_again_after_a_restore() {
    let (mut rig, desk) = newsroom();
    let (to, first) = (desk.node.0, rig.replicas[0].0);
    // The fetch from the first replica stays out, while the others are asked for their listings.
    let hold = move |listings: bool| {
        move |passing: &Passing| match talk(passing).filter(|_| passing.to == to) {
            Some(Talk::Page { .. }) => Fate::Lose,
            Some(Talk::Listing(_)) if listings && passing.from != first => Fate::Lose,
            _ => Fate::Pass,
        }
    };
    rig.world.watch(hold(true));
    rig.tip(0, "tip");
    rig.run(2);
    let clocks = [rig.witness, rig.relays[0], rig.relays[1], rig.relays[2]];
    clocks.iter().for_each(|node| rig.world.kill(*node));
    for replica in [rig.replicas[1], rig.replicas[2]] {
        rig.world.kill(replica);
        rig.world.start(replica).unwrap();
    }
    rig.world.watch(hold(false));
    rig.world.run_for(rig.params.round() / 2);
    rig.world.watch(|_| Fate::Pass);
    rig.world.run_for(rig.params.round() * 5 / 4);
    assert!(rig.world.status(desk.node)["round"].is_null());
    let wait = rig.world.with(desk.node, |reader, io| reader.poll(io));
    rig.wipe(desk.node);
    clocks.iter().for_each(|node| rig.world.start(*node).unwrap());
    rig.run(8);
    assert_eq!(desk.shown(), ["tip"]);
    assert!(!wait.unwrap().is_zero(), "a desk that waits for the time must not spin");
}

#[test]
fn a_desk_that_is_left_with_one_replica_holds_new_tips_back() {
    let (mut rig, desk) = newsroom();
    rig.world.pause(desk.node, rig.params.rounds(2));
    rig.tip(0, "tip");
    (1..3).for_each(|replica| rig.world.kill(rig.replicas[replica]));
    rig.run(8);
    assert!(desk.shown().is_empty());
    rig.world.start(rig.replicas[1]).unwrap();
    rig.run(2);
    assert_eq!(desk.shown(), ["tip"]);
}

#[test]
fn a_tip_that_is_stored_at_the_last_moment_waits_a_fortnight_and_more_for_a_locked_desk() {
    let (mut rig, desk) = newsroom();
    let mut conversation = rig.conversation();
    let tip = rig.write(&mut conversation, "slow");
    let fragments = rig.cells(&tip);
    rig.ask(0, &fragments[..1]).unwrap();
    rig.sleep(rig.params.rounds(tip.send_by.0 - rig.round().0 - 30), desk.node);
    rig.world.kill(desk.node);
    rig.ask(0, &fragments[1..]).unwrap();
    assert!(rig.round() < tip.send_by && tip.send_by < rig.round() + 30);
    rig.sleep(15 * DAY - DAY / 24, desk.node);
    rig.world.start(desk.node).unwrap();
    rig.run(4);
    assert_eq!(desk.shown(), ["slow"]);
}

#[test]
fn a_tip_whose_note_dies_on_the_line_with_its_desk_is_shown_as_new_once() {
    let (mut rig, desk) = newsroom();
    let from = desk.node.0;
    rig.world.watch(move |passing| match talk(passing) {
        Some(Talk::Note(_)) if passing.from == from => Fate::Lose,
        _ => Fate::Pass,
    });
    rig.tip(0, "tip");
    rig.run(3);
    assert!(desk.tips().is_empty(), "no replica has its note");
    rig.wipe(desk.node);
    rig.world.watch(|_| Fate::Pass);
    rig.run(4);
    assert_eq!(desk.shown(), ["tip"]);
}

#[test]
fn an_open_desk_sends_only_on_its_beat_whether_or_not_a_tip_has_come() {
    let (mut rig, desk) = newsroom();
    rig.world.with(desk.node, |reader, _| reader.inbox.keep_a_beat());
    let (from, beat, phases) =
        (desk.node.0, rig.params.round() / 16, Rc::new(RefCell::new(BTreeSet::new())));
    let seen = phases.clone();
    rig.world.watch(move |passing| {
        if passing.from == from {
            seen.borrow_mut().insert(passing.at.as_micros() % beat.as_micros());
        }
        Fate::Pass
    });
    for text in ["one", "two"] {
        rig.tip(0, text);
        rig.run(2);
    }
    assert_eq!((desk.shown().len(), phases.borrow().len()), (2, 1), "{phases:?}");
}

#[test]
fn a_whole_envelope_that_cannot_be_read_is_counted() {
    let (mut rig, desk) = newsroom();
    let mut conversation = rig.conversation();
    let mut tip = rig.write(&mut conversation, "tip");
    *tip.bytes.last_mut().unwrap() ^= 1;
    assert!(rig.store(0, &tip));
    rig.run(4);
    desk.unlock(&mut rig, 4);
    assert_eq!(rig.world.status(desk.node)["tips_shut"], 1);
}

#[test]
fn an_erasure_replaces_the_file_that_held_the_tips_envelope() {
    let (mut rig, desk) = newsroom();
    rig.tip(0, "tip");
    rig.run(4);
    let file = |rig: &mut Rig| {
        files(rig.world.disk(desk.node)).into_iter().find(|it| it.0 == "ledger-pools").unwrap()
    };
    let (before, tip) = (file(&mut rig), desk.tips()[0].id);
    rig.world.with(desk.node, |reader, _| reader.inbox.mark_deleted(tip));
    rig.run(1);
    assert!(file(&mut rig) != before);
}
