//! Looking for replies, and when a look is over.

use lanternwire_message::{Answered, Earlier, dense_text};

use super::*;

impl Rig {
    /// Asks for replies, and returns the first conversation's once that look is over.
    pub(super) fn look(&mut self) -> Vec<String> {
        self.with(|phone, _| phone.check_now());
        self.until(1000, "the look ends", |rig| !rig.thread(0).busy);
        self.replies()
    }

    fn post(&mut self, reply: Reply) {
        let thread = self.shown.borrow()[0].thread.clone();
        self.world.with(self.desk, |desk, _| desk.0.reply(&thread, reply).unwrap());
        self.world.with(self.desk, |desk, io| desk.0.ask(io.now.steady));
        self.run(4);
    }

    fn follow_up(&mut self, text: &str) {
        let place = crate::drafts::Place::Thread(1);
        self.with(|phone, io| phone.write(ThreadId(0), place, text.into(), io)).unwrap();
        self.until(60, "the desk has it", |rig| rig.tips().contains(&text.into()));
    }

    /// A reply whose writer had seen this tip and no later one.
    fn answer_to(&self, tip: &str, after: u8, text: &str) -> Reply {
        let shown = self.shown.borrow();
        let tip = shown.iter().find(|one| one.text == tip).unwrap();
        Reply { answers: Some(Answered::tip(tip.number, tip.id)), ..reply(after, text) }
    }

    fn texts(&mut self) -> Vec<String> {
        self.look();
        self.thread(0).messages.into_iter().map(|one| one.text).collect()
    }

    fn run_to(&mut self, round: u64) {
        self.world.run_for(self.params.rounds(round) - self.world.elapsed());
    }

    fn pieces(&mut self) -> usize {
        self.with(|phone, _| phone.conversation(ThreadId(0)).unwrap().reader.held())
    }

    /// Agrees to each long reply that the phone asks about.
    pub(super) fn agree(&mut self) {
        for thread in self.phone().threads().unwrap().iter().filter(|one| one.long_reply > 0) {
            self.with(|phone, _| phone.fetch_long_reply(ThreadId(thread.id - 1))).unwrap();
        }
    }
}

/// The reply that a desk writes after so many others.
fn reply(after: u8, text: &str) -> Reply {
    let id = |written| lanternwire_message::MessageId([written; 16]);
    Reply { earlier: Earlier::of((0..after).map(id)), ..Reply::new(id(after), text) }
}

#[test]
fn five_long_replies_all_arrive_though_the_vault_holds_only_three() {
    five_replies_all_arrive(&dense_text(64_000));
}

#[test]
fn so_do_five_that_expand_from_one_slip_each() {
    five_replies_all_arrive(&"x".repeat(64_000));
}

fn five_replies_all_arrive(text: &str) {
    let mut rig = Rig::new(Params { keep_rounds: 60 * ERA, ..params() });
    (0..5).for_each(|tip| rig.deliver(&format!("tip {tip}")));
    rig.lock();
    (0..5).for_each(|tip| rig.answer(tip, text));
    rig.unlock();
    for _ in 0..1500 {
        rig.run(1);
        rig.agree();
        let stored = rig.phone().contents().map(|it| borsh::object_length(&it).unwrap());
        assert!(stored <= Some(crate::vault::CAPACITY));
        if !rig.phone().phones.is_busy(ME) {
            rig.with(|phone, _| phone.check_now());
        }
        for thread in (0..5).map(ThreadId).filter(|_| rig.phone().full).collect::<Vec<_>>() {
            rig.with(|phone, _| phone.mark_seen(thread, 1).and(phone.clear(thread))).unwrap();
        }
    }
    let threads = rig.phone().threads().unwrap();
    assert_eq!(
        Vec::from_iter(threads.iter().map(|one| one.replies() + one.cleared_replies)),
        [1; 5]
    );
}

#[test]
fn a_look_outlasts_any_number_of_lost_reads_that_have_slips_between_them() {
    let mut rig = Rig::new(params());
    rig.deliver("tip");
    rig.lock();
    let long = dense_text(10_000);
    rig.answer(0, &long);
    rig.unlock();
    rig.look();
    rig.agree();
    for _ in 0..3 {
        let held = rig.pieces();
        while rig.pieces() < held + 1000 {
            assert!(rig.thread(0).busy, "the look was given up");
            rig.run(1);
        }
        rig.lose_answers();
        // Long enough that the read's answer is never collected, and the next one's is.
        rig.run(12);
        rig.set_offline(false);
    }
    rig.until(200, "the look ends", |rig| !rig.thread(0).busy);
    assert!(rig.thread(0).looked && rig.thread(0).messages[1].text == long);
}

#[test]
fn a_look_whose_reads_were_all_lost_does_not_count() {
    let mut rig = Rig::new(params());
    rig.deliver("tip");
    assert!(rig.look().is_empty() && rig.thread(0).looked);
    rig.lose_answers();
    assert!(rig.look().is_empty() && !rig.thread(0).looked);
}

#[test]
fn a_phone_that_calls_before_its_round_gets_its_reply() {
    let mut rig = Rig::new(params());
    rig.deliver("tip");
    let (phone, one_way) = (rig.phone.0, rig.params.round() / 4);
    rig.world.watch(move |passing| {
        if [passing.from, passing.to].contains(&phone) { Fate::Delay(one_way) } else { Fate::Pass }
    });
    rig.lock();
    rig.run(20);
    let long = dense_text(20_000);
    rig.answer(0, &long);
    rig.unlock();
    assert!(rig.look().is_empty());
    rig.agree();
    assert!(rig.look() == [long]);
}

#[test]
fn the_pieces_of_an_expired_reply_hide_no_later_one() {
    let mut rig = Rig::new(params());
    rig.deliver("tip");
    rig.answer(0, &dense_text(8000));
    rig.with(|phone, _| phone.check_now());
    while rig.pieces() == 0 {
        rig.run(1);
    }
    rig.stop();
    rig.run(8 * ERA);
    rig.start();
    assert!(rig.look().is_empty() && rig.thread(0).looked);
    let new = dense_text(1600);
    rig.answer(0, &new);
    assert!(rig.look() == [new]);
}

#[test]
fn replies_from_either_side_of_a_seventh_era_come_in_the_order_written() {
    let mut rig = Rig::new(params());
    rig.deliver("tip");
    rig.stop();
    for (era, text) in [(6, "come"), (7, "do not come")] {
        rig.run_to(era * ERA + 10);
        rig.answer(0, text);
    }
    rig.start();
    assert_eq!(rig.look(), ["come", "do not come"]);
}

#[test]
fn a_reply_that_the_mailbox_lost_is_shown_before_those_written_after_it() {
    let mut rig = Rig::new(params());
    rig.deliver("tip");
    rig.stop();
    rig.post(reply(0, "come"));
    rig.wipe_replicas();
    rig.run(30);
    rig.post(reply(1, "do not come"));
    rig.run(10);
    rig.start();
    assert_eq!(rig.look(), ["come", "do not come"]);
}

#[test]
fn a_late_reply_stays_unseen_and_uncleared_until_it_has_itself_been_shown() {
    let mut rig = Rig::new(params());
    rig.deliver("tip");
    rig.post(reply(1, "do not come"));
    assert_eq!(rig.look(), ["do not come"]);
    rig.stop();
    rig.post(reply(0, "come"));
    rig.start();
    assert_eq!(rig.look(), ["come", "do not come"]);

    // For the screen that was made before it came.
    rig.with(|phone, _| phone.mark_shown(ThreadId(0), 1).and(phone.clear(ThreadId(0)))).unwrap();
    let Thread { messages, unseen, .. } = rig.thread(0);
    assert!(unseen == 2 && messages[1].text == "come" && messages[1].hindrance.is_some());
    rig.with(|phone, _| phone.mark_shown(ThreadId(0), 2)).unwrap();
    assert_eq!(rig.thread(0).unseen, 0);
}

#[test]
fn a_reply_stands_after_the_last_message_that_its_writer_had_seen() {
    let mut rig = Rig::new(params());
    rig.deliver("may I ring?");
    ["may I name you?", "may I come?"].into_iter().for_each(|text| rig.follow_up(text));
    rig.post(rig.answer_to("may I name you?", 1, "no"));
    assert_eq!(rig.texts(), ["may I ring?", "may I name you?", "no", "may I come?"]);
    rig.post(rig.answer_to("may I ring?", 0, "yes"));
    rig.post(rig.answer_to("may I come?", 2, "on Monday"));
    let all = ["may I ring?", "yes", "may I name you?", "no", "may I come?", "on Monday"];
    assert_eq!(rig.texts(), all);
    rig.stop();
    rig.start();
    assert_eq!(rig.texts(), all);
}

#[test]
fn a_phone_that_was_put_back_takes_no_reply_for_an_answer_to_its_tip_of_the_same_number() {
    let mut rig = Rig::new(params());
    rig.deliver("tip");
    rig.post(rig.answer_to("tip", 0, "thanks"));
    rig.look();
    rig.stop();
    let copy = rig.world.disk(rig.phone).clone();
    rig.start();
    rig.follow_up("may I ring?");
    rig.stop();
    *rig.world.disk(rig.phone) = copy;
    rig.start();
    rig.follow_up("may I name you?");
    rig.post(rig.answer_to("may I ring?", 1, "yes"));
    assert_eq!(rig.texts(), ["tip", "thanks", "yes", "may I name you?"]);
}

#[test]
fn a_tip_names_each_of_seventy_replies() {
    let mut rig = Rig::new(Params { keep_rounds: 60 * ERA, ..params() });
    rig.deliver("tip");
    rig.lock();
    (0..70).for_each(|after| rig.post(reply(after, &after.to_string())));
    rig.unlock();
    assert!(rig.look().into_iter().eq((0..70).map(|number| number.to_string())));
    rig.with(|phone, _| phone.mark_seen(ThreadId(0), 70)).unwrap();
    rig.follow_up("thank you");
    assert!((0..70).all(|after| rig.shown.borrow()[1].seen.has(reply(after, "").id)));
}

#[test]
fn a_reply_that_names_no_tip_stands_ahead_of_those_that_nobody_had_read() {
    let mut rig = Rig::new(params());
    rig.deliver("may I ring?");
    rig.follow_up("may I name you?");
    let tip = rig.shown.borrow()[0].clone();
    rig.world.with(rig.desk, |desk, _| desk.0.mark_read(&tip.thread, tip.id));
    rig.post(reply(0, "yes"));
    assert_eq!(rig.texts(), ["may I ring?", "yes", "may I name you?"]);
}

/// The desk has answered a tip, and the stopped phone never heard that its last piece was stored.
fn with_a_reply_to_an_unconfirmed_tip() -> Rig {
    let mut rig = Rig::new(Params { slot_rounds: 12, epoch_rounds: 50, ..params() });
    rig.send("tip");
    rig.until(200, "its last piece leaves", |rig| rig.phone().carrying.len() == 2);
    rig.lose_answers();
    rig.run(4);
    rig.stop();
    rig.set_offline(false);
    rig.until(200, "it arrives", |rig| rig.tips() == ["tip"]);
    rig.answer(0, "reply");
    rig
}

#[test]
fn an_unlock_looks_for_the_reply_to_a_tip_whose_last_answer_never_came() {
    let mut rig = with_a_reply_to_an_unconfirmed_tip();
    rig.start();
    assert_eq!(rig.state(), Progress::Accepted);
    rig.until(300, "the look is over", |rig| rig.thread(0).looked);
    assert_eq!(rig.replies(), ["reply"]);
}

#[test]
fn that_look_does_not_count_if_the_newsrooms_card_has_lapsed() {
    let mut rig = with_a_reply_to_an_unconfirmed_tip();
    rig.world.kill(rig.desk);
    rig.run(13 * ERA);
    rig.start();
    rig.until(100, "the look is over", |rig| !rig.thread(0).busy);
    assert!(!rig.thread(0).looked);
}

#[test]
fn the_longest_reply_fits_after_a_source_with_no_network_has_used_all_the_room_offered() {
    let mut rig = Rig::new(Params { keep_rounds: 60 * ERA, ..params() });
    rig.set_offline(true);
    rig.send(&dense_text(50_000));
    (0..6).for_each(|_| _ = rig.send("short"));
    rig.send(&"b".repeat(rig.phone().room_for(None)));
    rig.set_offline(false);
    rig.until(300, "all arrive", |rig| rig.tips().len() == 8);
    let longest = dense_text(crate::MAX_TEXT);
    let first = rig.tips().iter().position(|text| text.len() == 50_000).unwrap();
    rig.answer(first, &longest);
    rig.look();
    rig.agree();
    assert!(rig.look() == [longest]);
}

#[test]
fn a_new_tip_may_take_all_the_room_offered_and_no_more() {
    let mut rig = Rig::new(params());
    rig.send(&dense_text(60_000));
    let (room, place) = (rig.phone().room_for(None), crate::drafts::Place::Tip { newsroom: 1 });
    rig.with(|phone, _| phone.check_room(place, &"b".repeat(room + 1).into())).unwrap_err();
    rig.send(&"b".repeat(room));
}

#[test]
fn a_tip_names_no_reply_that_was_fetched_and_never_shown() {
    let mut rig = Rig::new(params());
    rig.deliver("tip");
    let replies = [reply(0, "may we quote you?"), reply(1, "may we name you?")];
    replies.iter().for_each(|reply| rig.post(reply.clone()));
    assert_eq!(rig.look().len(), 2);
    rig.with(|phone, _| phone.mark_shown(ThreadId(0), 1)).unwrap();
    rig.follow_up("yes");
    assert_eq!(replies.map(|reply| rig.shown.borrow()[1].seen.has(reply.id)), [true, false]);
}

#[test]
fn a_tip_that_is_sealed_again_names_the_replies_that_it_was_written_after() {
    let mut rig = Rig::new(params());
    rig.deliver("tip");
    let replies = [reply(0, "may we quote you?"), reply(1, "may we name you?")];
    for (shown, reply) in (1..).zip(&replies) {
        rig.post(reply.clone());
        rig.look();
        if shown == 2 {
            rig.set_offline(true);
            let place = crate::drafts::Place::Thread(1);
            rig.with(|phone, io| phone.write(ThreadId(0), place, "yes".into(), io)).unwrap();
        }
        rig.with(|phone, _| phone.mark_seen(ThreadId(0), shown)).unwrap();
    }
    rig.stop();
    rig.world.disk(rig.phone).remove("outbox").unwrap();
    rig.set_offline(false);
    rig.start();
    rig.until(60, "it arrives", |rig| rig.tips().len() == 2);
    assert_eq!(replies.map(|reply| rig.shown.borrow()[1].seen.has(reply.id)), [true, false]);
}

#[test]
fn no_look_passes_over_a_tip_that_left_while_the_disk_noted_nothing() {
    let mut rig = Rig::new(params());
    rig.send("tip");
    rig.with(Handset::save).unwrap();
    let disk = rig.world.disk(rig.phone).clone();
    rig.until(60, "it arrives", |rig| rig.tips() == ["tip"]);
    rig.world.kill(rig.phone);
    *rig.world.disk(rig.phone) = disk;
    rig.answer(0, "reply");
    rig.start();
    rig.until(100, "the look is over", |rig| rig.thread(0).looked);
    assert_eq!(rig.replies(), ["reply"]);
}

#[test]
fn a_reply_to_another_phones_tip_stands_after_the_messages_whose_receipts_come_with_it() {
    let mut rig = Rig::new(params());
    rig.deliver("one");
    ["two", "unread"].into_iter().for_each(|text| rig.follow_up(text));
    rig.stop();
    for tip in rig.shown.borrow()[..2].iter() {
        rig.world.with(rig.desk, |desk, _| desk.0.mark_read(&tip.thread, tip.id));
    }
    let answers = Some(Answered::tip(7 << 16, Default::default()));
    rig.post(Reply { answers, ..reply(0, "reply") });
    rig.start();
    assert_eq!(rig.texts(), ["one", "two", "reply", "unread"]);
}
