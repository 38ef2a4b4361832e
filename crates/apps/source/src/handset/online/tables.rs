//! Reading from tables: while locked, on a restored phone, and across desks and crashes.

use std::collections::BTreeSet;

use lanternwire_message::{Date, Filed, LetterName, dense_text};
use lanternwire_protocol::{Digest, Round};

use super::*;

/// The accepted packets whose tags are among these, with the tag of each.
pub(super) struct Reads {
    tags: BTreeSet<[u8; 15]>,
    pub seen: BTreeMap<Digest, [u8; 15]>,
}

impl Reads {
    /// Watches for the first slips of the first thread's newest letter.
    pub fn new(rig: &mut Rig) -> Self {
        // Otherwise a try could end between two glances at it.
        let delay = rig.params.round() / 4;
        rig.world.watch(move |passing| match codec::decode(passing.bytes) {
            Ok(Response::Answered(_)) => Fate::Delay(delay),
            _ => Fate::Pass,
        });
        let key = rig.shown.borrow()[0].thread.reply_key(0);
        let dates = (-3..2000).flat_map(|number| [Date::Day(number), Date::Period(number)]);
        let filed = |index| Filed { under: LetterName::NEWEST, index };
        let tags = dates.flat_map(|date| [0, 1, 2].map(|index| key.tag(filed(index), date)));
        Self {
            tags: tags.map(|tag| *tag.0.first_chunk().unwrap()).collect(),
            seen: BTreeMap::new(),
        }
    }

    /// Returns how many more have left after so many rounds.
    pub fn count(&mut self, rig: &mut Rig, rounds: f64) -> usize {
        let before = self.seen.len();
        for _ in 0..(rounds * 8.0) as u32 {
            rig.world.run_for(rig.params.round() / 8);
            for sent in rig.phone().tries.values().filter_map(|one| one.tried.sent.as_ref()) {
                let tag =
                    codec::bare(sent).windows(15).find_map(|bytes| self.tags.get(bytes).copied());
                self.seen.extend(tag.map(|tag| (sent.digest(0), tag)));
            }
        }
        self.seen.len() - before
    }
}

impl Rig {
    fn change_desk(&mut self) {
        self.world.kill(self.desk);
        self.take_over();
        self.run(20);
    }

    /// Wipes the phone, and takes up its first conversation from the phrase.
    fn restore(&mut self) {
        self.with(|phone, io| {
            let seed = phone.record(ThreadId(0)).unwrap().seed.clone();
            phone.wipe(io).unwrap();
            phone.create(Key::quick(phone.salt()), io);
            let thread = phone.start(seed.clone(), seed.conversation().restored(io.rng)).unwrap();
            phone.check_thread(thread).unwrap();
        });
    }
}

#[test]
fn a_reply_is_fetched_by_short_locked_runs_between_two_glances() {
    let mut rig = Rig::new(Params { slot_rounds: 12, keep_rounds: 600 * ERA, ..params() });
    rig.send("tip");
    rig.until(200, "it arrives", |rig| rig.tips().len() == 1);
    rig.lock();
    let reply = "two slips ".repeat(70);
    rig.answer(0, &reply);
    rig.unlock();
    rig.lock();
    rig.stop();
    for _ in 0..8 {
        rig.run(100);
        rig.world.start(rig.phone).unwrap();
        rig.until(30, "a slot is answered", |rig| rig.phone().answered == 1);
        rig.world.kill(rig.phone);
    }
    rig.set_offline(true);
    rig.start();
    assert!(rig.replies() == [reply]);
}

#[test]
fn an_answer_waits_in_the_diary_while_a_locked_phone_runs_on() {
    let mut rig = Rig::new(Params { keep_rounds: 60 * ERA, ..params() });
    rig.deliver("tip");
    rig.lock();
    rig.run(30);
    rig.answer(0, "reply");
    rig.unlock();
    rig.lock();
    rig.run(600);
    rig.world.kill(rig.phone);
    rig.set_offline(true);
    rig.start();
    assert_eq!(rig.replies(), ["reply"]);
}

#[test]
fn no_crash_or_full_disk_has_a_tag_leave_twice_or_a_reply_shown_twice() {
    let mut rig = Rig::new(Params { keep_rounds: 600 * ERA, ..params() });
    rig.deliver("tip");
    rig.with(Handset::save).unwrap();
    let (mut reads, mut written) = (Reads::new(&mut rig), Vec::new());
    for turn in 0..400 {
        if turn % 40 == 0 {
            written.push(format!("{turn:1000}"));
            rig.answer(0, &written[turn / 40]);
        }
        rig.with(|phone, _| phone.check_now());
        let (fate, rounds) =
            (rig.world.rng().random_range(0..6), rig.world.rng().random_range(0.0..5.0));
        rig.world.disk(rig.phone).set_full(fate == 0);
        reads.count(&mut rig, rounds);
        if fate == 1 {
            rig.lock();
            reads.count(&mut rig, 2.0);
        }
        rig.world.crash(rig.phone);
        rig.world.disk(rig.phone).set_full(false);
        rig.world.start(rig.phone).unwrap();
        reads.count(&mut rig, if fate < 3 { 3.0 } else { 0.0 });
        rig.unlock();
    }
    let tags = BTreeSet::from_iter(reads.seen.values());
    assert!(
        tags.len() == reads.seen.len() && tags.len() > 100,
        "{} of {}",
        tags.len(),
        reads.seen.len()
    );
    assert!(rig.look() == written);
}

#[test]
fn a_restored_phone_gets_its_replies_once_the_desk_has_fetched_its_hidden_tip() {
    let mut rig = Rig::new(params());
    rig.deliver("tip");
    ["first", "second"].into_iter().for_each(|text| rig.answer(0, text));
    rig.world.kill(rig.desk);
    rig.restore();
    assert!(rig.look().is_empty() && rig.thread(0).awaits_desk && !rig.thread(0).looked);
    rig.stop();
    rig.world.start(rig.desk).unwrap();
    rig.run(20);
    rig.start();
    assert_eq!(rig.look(), ["first", "second"]);
    assert!(rig.thread(0).looked && rig.thread(0).messages.len() == 2 && rig.tips() == ["tip"]);
    rig.restore();
    assert_eq!(rig.look(), ["first", "second"], "one look is enough while the desk is open");
}

#[test]
fn a_restored_phone_that_has_had_no_letter_still_looks_after_five_weeks_and_a_new_card() {
    let mut rig = Rig::new(Params { epoch_rounds: 50, ..params() });
    rig.deliver("tip");
    rig.restore();
    assert!(rig.look().is_empty());
    rig.stop();
    rig.run(8 * ERA);
    rig.rotate();
    rig.answer(0, "late");
    rig.world.start(rig.phone).unwrap();
    rig.run(10);
    rig.unlock();
    assert_eq!(rig.look(), ["late"]);
}

#[test]
fn replies_of_a_desk_that_was_taken_over_and_of_its_successor_all_arrive() {
    for is_open in [false, true] {
        let mut rig = Rig::new(params());
        rig.deliver("tip");
        rig.lock();
        let old = ["old".to_owned(), dense_text(1200)];
        old.iter().for_each(|text| rig.answer(0, text));
        rig.world.kill(rig.desk);
        rig.take_over();
        rig.run(if is_open { 0 } else { 40 });
        rig.unlock();
        rig.run(40);
        rig.answer(0, "new");
        assert!(rig.look() == [&old[..], &["new".into()]].concat() && rig.thread(0).looked);
    }
}

#[test]
fn a_conversation_that_begins_after_a_take_over_takes_no_miss_from_the_former_table() {
    let mut rig = Rig::new(params());
    rig.world.kill(rig.desk);
    rig.take_over();
    rig.run(40);
    rig.deliver("tip");
    for count in 1..=8 {
        rig.lock();
        rig.answer(0, "reply");
        rig.unlock();
        assert_eq!(rig.look().len(), count);
    }
}

#[test]
fn reads_wait_for_the_networks_time() {
    let mut rig = Rig::new(params());
    rig.deliver("tip");
    rig.lock();
    rig.run(10);
    rig.stop();
    rig.set_offline(true);
    rig.start();
    rig.run(20);
    assert_eq!(rig.phone().phones.mail_of(ME).reads().count(), 0);
    assert_eq!(rig.with(|phone, io| phone.phones.round(io.now)), None::<Round>);
}

#[test]
fn the_first_phone_still_gets_replies_after_four_others_have_restored_its_phrase() {
    let mut rig = Rig::new(params());
    rig.deliver("tip");
    rig.with(|phone, _| phone.check_now());
    let tip = rig.shown.borrow()[0].clone();
    rig.world.with(rig.desk, |desk, _| desk.0.mark_read(&tip.thread, tip.id));
    rig.answer(0, "first");
    rig.look();
    rig.with(Handset::save).unwrap();
    let first = rig.world.disk(rig.phone).clone();
    for _ in 0..4 {
        rig.restore();
        assert_eq!(rig.look(), ["first"]);
    }
    rig.stop();
    rig.answer(0, "second");
    *rig.world.disk(rig.phone) = first;
    rig.start();
    assert_eq!(rig.look(), ["first", "second"]);
}

#[test]
fn a_former_desks_reply_reaches_a_tip_that_was_written_offline_and_left_while_locked() {
    let mut rig = Rig::new(params());
    rig.stop();
    rig.set_offline(true);
    rig.start();
    rig.send("tip");
    rig.run(2);
    rig.lock();
    rig.set_offline(false);
    rig.until(100, "it arrives", |rig| rig.tips().len() == 1);
    rig.answer(0, "reply");
    rig.change_desk();
    rig.world.kill(rig.desk);
    rig.unlock();
    assert_eq!(rig.look(), ["reply"]);
}

#[test]
fn after_several_take_overs_no_look_is_complete_without_the_first_desks_reply() {
    let mut rig = Rig::new(Params { keep_rounds: 60 * ERA, ..params() });
    for tip in 0..6 {
        rig.deliver(&tip.to_string());
    }
    rig.lock();
    (0..6).for_each(|tip| rig.answer(tip, "reply"));
    (0..3).for_each(|_| rig.change_desk());
    rig.unlock();
    rig.with(|phone, _| phone.check_now());
    rig.until(600, "every look is complete", |rig| {
        let looked = || (0..6).map(|number| rig.thread(number)).filter(|thread| thread.looked);
        assert!(looked().all(|thread| thread.replies() == 1), "a look missed its reply");
        looked().count() == 6
    });
}

#[test]
fn a_reply_that_is_erased_after_a_second_take_over_comes_from_no_former_table() {
    let mut rig = Rig::new(Params { keep_rounds: 60 * ERA, ..params() });
    (0..6).for_each(|tip| rig.deliver(&tip.to_string()));
    rig.lock();
    (0..6).for_each(|tip| rig.answer(tip, "reply"));
    let replies = rig.world.get(rig.desk).unwrap().0.live_replies().unwrap();
    (0..2).for_each(|_| rig.change_desk());
    rig.world.with(rig.desk, |desk, _| replies.iter().for_each(|id| desk.0.mark_deleted(*id)));
    rig.unlock();
    for _ in 0..4 {
        rig.with(|phone, _| phone.check_now());
        rig.until(600, "every look is complete", |rig| (0..6).all(|it| rig.thread(it).looked));
        rig.run(30);
    }
    assert!(replies.len() == 6 && (0..6).all(|number| rig.thread(number).replies() == 0));
}

#[test]
fn a_phone_that_is_restored_after_a_take_over_gets_the_former_desks_replies() {
    let mut rig = Rig::new(params());
    rig.deliver("tip");
    rig.lock();
    let old = ["first".to_owned(), dense_text(1400)];
    old.iter().for_each(|text| rig.answer(0, text));
    rig.change_desk();
    rig.unlock();
    rig.restore();
    assert!(rig.look() == old);
}

#[test]
fn a_restored_phone_whose_hidden_tip_was_lost_still_waits_for_the_desk() {
    let mut rig = Rig::new(params());
    rig.deliver("tip");
    rig.world.kill(rig.desk);
    rig.restore();
    rig.look();
    rig.stop();
    rig.wipe_replicas();
    rig.run(10);
    rig.world.start(rig.desk).unwrap();
    rig.run(20);
    rig.answer(0, "reply");
    rig.world.kill(rig.desk);
    rig.start();
    assert!(rig.look().is_empty() && !rig.thread(0).looked && rig.thread(0).awaits_desk);
}

#[test]
fn a_look_is_complete_once_the_last_reply_is_erased_or_its_table_has_expired() {
    for is_erased in [true, false] {
        let mut rig = Rig::new(params());
        rig.deliver("tip");
        rig.answer(0, "reply");
        assert_eq!(rig.look(), ["reply"]);
        rig.lock();
        if is_erased {
            let thread = rig.shown.borrow()[0].thread.id();
            rig.world.with(rig.desk, |desk, _| desk.0.withdraw(thread));
            rig.run(12);
        }
        rig.world.kill(rig.desk);
        rig.run(if is_erased { 0 } else { 8 * ERA });
        rig.unlock();
        rig.look();
        assert!(rig.thread(0).looked && !rig.thread(0).awaits_desk, "erased: {is_erased}");
    }
}

#[test]
fn a_fifth_phone_gets_its_replies_though_it_had_none_before_four_others_took_its_place() {
    for is_taken_over in [false, true] {
        let mut rig = Rig::new(params());
        rig.deliver("tip");
        rig.look();
        rig.with(Handset::save).unwrap();
        let first = rig.world.disk(rig.phone).clone();
        for _ in 0..4 {
            rig.restore();
            rig.look();
        }
        rig.stop();
        rig.answer(0, "reply");
        if is_taken_over {
            rig.change_desk();
        }
        *rig.world.disk(rig.phone) = first;
        rig.start();
        assert_eq!(rig.look(), ["reply"]);
    }
}

#[test]
fn reads_name_a_table_only_while_a_former_desk_may_have_one() {
    for (eras, has_two) in [(0, true), (9, false)] {
        let mut rig = Rig::new(params());
        rig.stop();
        rig.change_desk();
        rig.run(eras * ERA);
        rig.start();
        rig.deliver("tip");
        let names_one =
            |phone: &mut Handset, _: &mut Io| phone.phones.mail(ME).names_tables(ThreadId(0));
        assert_eq!(rig.with(names_one), has_two);
        rig.answer(0, "reply");
        assert_eq!(rig.look(), ["reply"]);
    }
}

#[test]
fn a_take_over_is_heeded_though_the_hidden_tip_for_the_last_one_expires_at_the_same_unlock() {
    let mut rig = Rig::new(Params { epoch_rounds: 50, ..params() });
    rig.deliver("tip");
    rig.lock();
    (0..2).for_each(|_| rig.change_desk());
    rig.cut_off(Some(rig.desk.0));
    rig.unlock();
    rig.look();
    assert!(rig.thread(0).awaits_desk);
    rig.stop();
    rig.cut_off(None);
    rig.run(8 * ERA);
    rig.answer(0, "reply");
    rig.change_desk();
    rig.start();
    assert_eq!(rig.look(), ["reply"]);
}

#[test]
fn no_miss_counts_in_the_table_of_a_desk_whose_card_the_phone_has_yet_to_fetch() {
    let mut rig = Rig::new(Params { keep_rounds: 60 * ERA, ..params() });
    (0..6).for_each(|tip| rig.deliver(&tip.to_string()));
    rig.lock();
    (0..6).for_each(|tip| rig.answer(tip, "reply"));
    let phone = rig.phone.0;
    rig.world.watch(move |passing| {
        let is_ring = matches!(codec::decode(passing.bytes), Ok(Response::Keys(_)));
        if passing.to == phone && is_ring { Fate::Lose } else { Fate::Pass }
    });
    rig.change_desk();
    rig.unlock();
    rig.look();
    rig.run(100);
    let is_true = |thread: Thread| !thread.looked || thread.replies() == 1;
    assert!((0..6).all(|number| is_true(rig.thread(number))), "a look has missed its reply");
    rig.set_offline(false);
    rig.until(200, "it has the card", |rig| rig.phone().phones.card(NEWSROOM).unwrap().serial > 0);
    rig.look();
    rig.until(600, "they come", |rig| (0..6).all(|number| rig.thread(number).replies() == 1));
}
