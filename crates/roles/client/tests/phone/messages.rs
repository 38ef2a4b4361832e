//! Tips and replies, through loss, crashes and sleep.

use std::cell::Cell;
use std::rc::Rc;

use lanternwire_client::{Ending, Event, Label, Refused, State};
use lanternwire_message::{BadText, MAX_TEXT, dense_text};
use lanternwire_protocol::wire::Response;
use lanternwire_protocol::{MailboxId, Params, codec};
use lanternwire_world::Fate;

use crate::rig::{ME, Rig, params};

#[test]
fn the_longest_tip_and_reply_arrive_exactly_through_every_state() {
    let mut rig = Rig::new(params(), 5);
    let phone = rig.phones(1);
    let mut text = "<b>\x1b[2J\0=1+1\r\nمرحبا 你好 👩‍👩‍👧".repeat(100);
    text += &dense_text(55_000);
    text += &"\0".repeat(MAX_TEXT - text.len());
    rig.send(phone, &text);
    rig.until(200, "the tip arrives", |rig| rig.texts() == [&*text]);
    let used = Vec::from_iter(rig.phone(phone).events.iter().filter_map(|event| match event {
        Event::Carries(slot, _) => Some(slot.round.0),
        _ => None,
    }));
    let (slots, used) =
        ((used[used.len() - 1] - used[0]) / rig.params.slot_rounds + 1, used.len() as u64);
    assert!(slots > used * 11 / 10, "cover stands between its pieces");
    rig.answer(&text);
    rig.until(800, "the reply arrives", |rig| rig.phone(phone).replies() == [&*text]);
    let states = [State::Queued, State::Accepted, State::Stored, State::Read];
    assert_eq!(rig.phone(phone).states(), states);
    assert_eq!(rig.phone(phone).count(|event| matches!(event, Event::Left(_))), 1);
}

#[test]
fn what_cannot_be_sent_whole_is_refused() {
    let mut rig = Rig::new(params(), 5);
    let (phone, newsroom) = (rig.phones(1), rig.newsroom());
    rig.world.with(phone, |one, io| {
        let mut send = |to, text: &str| one.phones.send_tip(ME, to, text, io).map(drop);
        let long = "x".repeat(MAX_TEXT + 1);
        assert_eq!(send(newsroom, &long), Err(BadText::TooLong(MAX_TEXT + 1).into()));
        assert_eq!(send(newsroom, ""), Err(BadText::Empty.into()));
        assert_eq!(send(MailboxId(0), "to a witness"), Err(Refused::UnknownNewsroom));
        (0..8).for_each(|_| send(newsroom, "fits").unwrap());
        assert_eq!(send(newsroom, "one too many"), Err(Refused::OutboxFull(8)));
    });
}

#[test]
fn a_lost_answer_a_resend_and_a_desk_crash_give_one_copy_and_two_sendings_give_two() {
    let mut rig = Rig::new(params(), 5);
    let phone = rig.phones(1);
    let losing = Rc::new(Cell::new(false));
    let flag = losing.clone();
    rig.world.watch(move |passing| {
        let answer = || matches!(codec::decode(passing.bytes), Ok(Response::Answered(_)));
        if flag.get() && passing.to == phone.0 && answer() { Fate::Lose } else { Fate::Pass }
    });
    rig.send(phone, "the same");
    rig.until(20, "its last piece leaves", |rig| {
        rig.phone(phone).count(|event| matches!(event, Event::Left(_))) == 1
    });
    losing.set(true);
    rig.until(20, "the tip arrives", |rig| rig.texts().len() == 1);
    rig.world.crash(rig.desks[0]);
    rig.run(15);
    assert!(!rig.phone(phone).states().contains(&State::Stored));
    rig.world.start(rig.desks[0]).unwrap();
    losing.set(false);
    rig.until(200, "the resend is confirmed", |rig| {
        rig.phone(phone).states().contains(&State::Stored)
    });
    rig.run(20);
    assert!(rig.phone(phone).count(|event| matches!(event, Event::Carries(..))) >= 3);
    assert_eq!(rig.texts(), ["the same"]);
    rig.send(phone, "the same");
    rig.until(200, "the second arrives", |rig| rig.texts() == ["the same"; 2]);
}

#[test]
fn a_phone_that_slept_13_days_gets_its_reply_once() {
    const DAY: u64 = 40;
    let days = Params { key_rounds: DAY, keep_rounds: 30 * DAY, list_rounds: 30, ..params() };
    let mut rig = Rig::new(Params { epoch_rounds: 20, ..days }, 5);
    let phone = rig.phones(1);
    rig.send(phone, "tip");
    rig.until(20, "the tip is stored", |rig| rig.phone(phone).states().contains(&State::Stored));
    let restart = |rig: &mut Rig, meanwhile: &dyn Fn(&mut Rig)| {
        let stored = rig.world.with(phone, |one, _| codec::bare(one.phones.mail(ME))).unwrap();
        rig.world.kill(phone);
        meanwhile(rig);
        rig.world.start(phone).unwrap();
        rig.world.with(phone, |one, io| {
            *one.phones.mail(ME) = borsh::from_slice(&stored).unwrap();
            one.phones.resume(ME, io);
        });
        rig.run(40);
        rig.phone(phone).replies()
    };
    let sleep = |rig: &mut Rig| {
        rig.run(DAY / 2);
        rig.answer("reply");
        rig.run(13 * DAY);
    };
    assert_eq!(restart(&mut rig, &sleep), ["reply"]);
    assert_eq!(restart(&mut rig, &|_| ()), [""; 0]);
    assert!(rig.phone(phone).waits().len() > 20);
}

#[test]
fn a_locked_phone_finishes_sending_and_takes_no_reply_until_it_is_unlocked() {
    let mut rig = Rig::new(params(), 5);
    let phone = rig.phones(1);
    let id = rig.send(phone, &dense_text(3300));
    let stored = rig.world.with(phone, |one, _| {
        let stored = one.phones.mail(ME).clone();
        one.phones.lock(ME);
        stored
    });
    rig.until(20, "the tip arrives", |rig| rig.texts().len() == 1);
    rig.answer("reply");
    rig.run(30);
    assert!(rig.phone(phone).replies().is_empty());
    rig.world.with(phone, |one, io| {
        *one.phones.mail(ME) = stored.unwrap();
        one.phones.resume(ME, io);
        assert_eq!(one.phones.mail(ME).state(id.thread, 0), Some(State::Stored));
    });
    rig.until(10, "the reply arrives", |rig| rig.phone(phone).replies() == ["reply"]);
}

#[test]
fn cover_and_tips_alike_avoid_a_mailbox_that_is_down_and_return_to_it() {
    let mut rig = Rig::new(Params { witness_loops: 8, ..params() }, 5);
    let (phones, newsroom) = (rig.phones(50), rig.newsroom());
    rig.replicas.clone().into_iter().for_each(|replica| rig.world.kill(replica));
    rig.run(6);
    rig.world.with(phones, |one, _| one.events.clear());
    rig.send(phones, "held");
    rig.run(10);
    let to_newsroom = |rig: &Rig| {
        let to = |e: &Event| matches!(e, Event::Accepted { sent, .. } if sent.mailbox == newsroom);
        rig.phone(phones).count(to)
    };
    assert_eq!(to_newsroom(&rig), 0);
    assert!(rig.phone(phones).waits().len() >= 450);
    rig.replicas.clone().into_iter().for_each(|replica| rig.world.start(replica).unwrap());
    rig.until(40, "both return", |rig| rig.texts() == ["held"] && to_newsroom(rig) > 20);
}

#[test]
fn resends_to_a_dead_mailbox_back_off_and_the_tip_fails_when_it_expires_unless_its_opener_is_stored()
 {
    for (is_opened, end) in [(false, State::Failed), (true, State::InDoubt)] {
        let mut rig = Rig::new(Params { keep_rounds: 600, list_rounds: 30, ..params() }, 5);
        let phone = rig.phones(1);
        let carried = |rig: &Rig| rig.phone(phone).count(|one| matches!(one, Event::Carries(..)));
        rig.send(phone, &dense_text(9900));
        rig.until(30, "a second piece leaves", |rig| !is_opened || carried(rig) == 2);
        rig.replicas.clone().into_iter().for_each(|replica| rig.world.kill(replica));
        let is_refusal =
            |one: &Event| matches!(one, Event::Ended { ending: Ending::SliceFailed, .. });
        rig.until(750, "it ends", |rig| rig.phone(phone).states().len() > 2);
        // An opener that the mailbox no longer keeps is sealed again, and that envelope backs off afresh.
        let labels = rig.phone(phone).events.windows(2).filter_map(|two| match two {
            [Event::Piece(_, piece), Event::Carries(..)] => Some(piece.label),
            _ => None,
        });
        let tries = Vec::from_iter(Vec::from_iter(labels).chunk_by(Label::eq).map(<[_]>::len));
        assert!(tries[0] >= 5 && tries.iter().all(|count| *count <= 16), "{tries:?}");
        assert!(tries.len() <= 1 + usize::from(is_opened), "{tries:?}");
        let phone = rig.phone(phone);
        assert_eq!(phone.states(), [State::Queued, State::Accepted, end]);
        assert!(phone.count(is_refusal) >= 5);
        assert_eq!(phone.count(|event| matches!(event, Event::Complained { .. })), 0);
    }
}

#[test]
fn an_answer_to_a_forgotten_tip_does_not_confirm_the_next() {
    let mut rig = Rig::new(params(), 5);
    let phone = rig.phones(1);
    let forgotten = rig.send(phone, "forgotten");
    rig.until(20, "it leaves", |rig| {
        rig.phone(phone).count(|event| matches!(event, Event::Carries(..))) == 1
    });
    assert!(!rig.phone(phone).states().contains(&State::Stored));
    rig.world.with(phone, |one, io| one.phones.forget(ME, io));
    assert_eq!(rig.send(phone, "the next"), forgotten, "nothing shows that one came before");
    rig.until(200, "it arrives", |rig| rig.texts().contains(&"the next".to_owned()));
}
