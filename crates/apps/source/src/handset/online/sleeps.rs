//! Tips that are written with no network, on a phone that has been away for months.

use lanternwire_message::dense_text;

use super::*;

/// The stopped phone is offline for so many eras, and its source then writes. Unless its date
/// `is_right`, that has stood still meanwhile.
fn written_after(eras: u64, is_right: bool) -> Rig {
    let mut rig = Rig::new(Params { epoch_rounds: 50, keep_rounds: 6 * SHORT_ERA, ..params() });
    rig.stop();
    rig.run(eras * SHORT_ERA);
    if !is_right {
        rig.world.skew(rig.phone, -((eras * SHORT_ERA * rig.params.round_ms) as i64));
    }
    rig.set_offline(true);
    rig.start();
    rig.send("late");
    rig
}

const SHORT_ERA: u64 = 40;

impl Rig {
    fn restart_online(&mut self) {
        self.stop();
        self.set_offline(false);
        self.world.start(self.phone).unwrap();
    }

    fn unlock_and_see_it_arrive(&mut self) {
        self.unlock();
        self.until(60, "it arrives", |rig| {
            rig.tips() == ["late"] && rig.state() == Progress::Stored
        });
    }
}

#[test]
fn such_a_tip_is_said_to_wait_for_an_unlock_and_then_has_its_whole_life() {
    for eras in [21, 38] {
        let mut rig = written_after(eras, true);
        assert_eq!(rig.thread(0).messages[0].hindrance.as_deref(), Some(UNSEALED));
        rig.restart_online();
        rig.unlock_and_see_it_arrive();
        rig.run(5 * SHORT_ERA);
        assert_eq!(rig.state(), Progress::Stored);
    }
}

#[test]
fn it_needs_no_unlock_while_the_desk_still_has_the_lapsed_cards_key() {
    let mut rig = written_after(15, true);
    rig.restart_online();
    rig.until(60, "it arrives", |rig| rig.tips() == ["late"]);
}

#[test]
fn a_wrong_date_has_it_neither_fail_nor_leave_under_an_erased_key() {
    for (eras, locked_rounds) in [(21, 40), (38, 40), (38, 0)] {
        let mut rig = written_after(eras, false);
        rig.restart_online();
        rig.run(locked_rounds);
        rig.restart_online();
        rig.unlock();
        assert_eq!(rig.state(), Progress::Queued);
        rig.unlock_and_see_it_arrive();
    }
}

#[test]
fn a_tip_for_a_new_card_that_a_full_disk_refused_leaves_after_a_restart() {
    let mut rig = Rig::new(Params { epoch_rounds: 50, keep_rounds: 6 * SHORT_ERA, ..params() });
    rig.stop();
    rig.run(21 * SHORT_ERA);
    rig.world.disk(rig.phone).set_full(true);
    rig.start();
    rig.until(20, "it has the card", |rig| rig.phone().phones.card(NEWSROOM).is_ok());
    rig.run(5);
    rig.send("late");
    rig.restart_online();
    rig.until(60, "it arrives", |rig| rig.tips() == ["late"]);
}

#[test]
fn a_date_that_was_as_fast_when_the_phone_was_last_online_holds_no_tip_back() {
    let mut rig = Rig::new(params());
    rig.world.skew(rig.phone, (73 * ERA * rig.params.round_ms) as i64);
    rig.run(5);
    rig.stop();
    rig.set_offline(true);
    rig.start();
    rig.send("late");
    rig.restart_online();
    rig.until(60, "it arrives", |rig| rig.tips() == ["late"]);
}

/// The locked phone fetches a newer card between two long sleeps, and no packet of its gets through.
fn is_held_back_after_two_cards(was_on_screen: bool) -> bool {
    let mut rig = written_after(15, true);
    rig.restart_online();
    rig.lose_packets_of(vec![rig.phone.0]);
    rig.run(10);
    rig.with(if was_on_screen { Handset::save } else { Handset::stop }).unwrap();
    rig.world.kill(rig.phone);
    rig.run(6 * SHORT_ERA);
    rig.set_offline(false);
    rig.world.start(rig.phone).unwrap();
    rig.run(40);
    rig.unlock();
    let is_held_back = rig.state() == Progress::Queued;
    rig.unlock_and_see_it_arrive();
    is_held_back
}

#[test]
fn a_tip_is_held_back_though_its_phone_has_fetched_a_newer_card_between_two_long_sleeps() {
    assert!(is_held_back_after_two_cards(false), "it has left under an erased key");
}

/// Its disk must then look as if the tip could be new.
#[test]
#[should_panic(expected = "it has left under an erased key")]
fn a_tip_is_held_back_though_its_locked_app_was_on_screen_with_the_newer_card() {
    assert!(is_held_back_after_two_cards(true), "it has left under an erased key");
}

/// The copy can't tell that its tip has left.
fn put_back_after(eras: u64, mut rig: Rig) -> Progress {
    rig.restart_online();
    let copy = rig.world.disk(rig.phone).clone();
    rig.unlock_and_see_it_arrive();
    rig.stop();
    rig.run(eras * SHORT_ERA);
    *rig.world.disk(rig.phone) = copy;
    rig.start();
    rig.run(60);
    assert!(rig.tips().len() == 1, "it is shown twice");
    rig.state()
}

#[test]
fn a_copy_that_is_put_back_after_half_a_year_does_not_have_its_offline_tip_shown_again() {
    assert_eq!(put_back_after(45, written_after(0, true)), Progress::Stored);
}

#[test]
fn nor_one_that_was_waiting_to_be_sealed() {
    assert_eq!(put_back_after(45, written_after(21, true)), Progress::Stored);
}

#[test]
fn nor_one_that_was_written_by_a_wrong_date() {
    assert_eq!(put_back_after(45, written_after(21, false)), Progress::Stored);
}

#[test]
fn a_copy_that_is_put_back_after_five_months_sends_its_tip_to_a_desk_that_remembers_it() {
    assert_eq!(put_back_after(30, written_after(0, true)), Progress::Stored);
}

/// A phone has been away for 38 eras. Its date is `slow` by so many when its source writes offline,
/// and is put right as it connects.
fn written_before_the_date_is_set(slow: u64) -> Rig {
    let mut rig = Rig::new(Params { epoch_rounds: 50, keep_rounds: 6 * SHORT_ERA, ..params() });
    rig.run(3 * SHORT_ERA);
    rig.stop();
    rig.run(38 * SHORT_ERA);
    let behind = (slow * SHORT_ERA * rig.params.round_ms) as i64;
    rig.world.skew(rig.phone, -behind);
    rig.set_offline(true);
    rig.start();
    rig.send("late");
    rig.restart_online();
    rig.world.skew(rig.phone, behind);
    rig
}

#[test]
fn a_tip_arrives_though_a_date_that_had_been_lost_is_put_right_after_its_writing() {
    written_before_the_date_is_set(41).unlock_and_see_it_arrive();
}

/// That phone can't be told from a copy that is put back.
#[test]
fn a_tip_arrives_though_the_date_had_stood_still_for_half_a_year_until_after_its_writing() {
    let mut rig = written_before_the_date_is_set(38);
    rig.unlock();
    rig.run(60);
    assert!(rig.state() != Progress::Failed, "it has failed");
    assert_eq!(rig.tips(), ["late"]);
}

#[test]
fn a_tip_arrives_after_a_sleep_of_any_length_whether_it_was_written_online_or_not() {
    for (eras, is_online) in [(8, true), (45, true), (80, false)] {
        let mut rig = written_after(0, true);
        if is_online {
            rig.restart_online();
            rig.lose_packets_of(vec![rig.phone.0]);
            rig.unlock();
            rig.run(10);
        }
        rig.stop();
        rig.set_offline(false);
        rig.run(eras * SHORT_ERA);
        rig.start();
        rig.unlock_and_see_it_arrive();
        rig.run(5 * SHORT_ERA);
        assert_eq!(rig.state(), Progress::Stored);
    }
}

#[test]
fn a_tip_that_leaves_a_locked_phone_after_a_month_then_has_its_whole_life() {
    for eras in [5, 8] {
        let mut rig = Rig::new(Params {
            epoch_rounds: 20,
            lead_rounds: 5,
            keep_rounds: 6 * SHORT_ERA,
            ..params()
        });
        rig.send("late");
        rig.stop();
        rig.run(eras * SHORT_ERA);
        rig.world.start(rig.phone).unwrap();
        rig.until(60, "it arrives", |rig| rig.tips() == ["late"]);
        rig.unlock_and_see_it_arrive();
        rig.run(5 * SHORT_ERA);
        assert_eq!(rig.state(), Progress::Stored);
    }
}

/// The twin of the tip that outlasts two cards: a locked phone can't tell their disks apart.
#[test]
fn a_tip_from_the_visit_between_those_sleeps_arrives_with_no_unlock() {
    let mut rig = Rig::new(Params { epoch_rounds: 50, keep_rounds: 6 * SHORT_ERA, ..params() });
    rig.stop();
    rig.run(15 * SHORT_ERA);
    rig.start();
    rig.lose_packets_of(vec![rig.phone.0]);
    rig.run(10);
    rig.send("late");
    rig.stop();
    rig.run(6 * SHORT_ERA);
    rig.set_offline(false);
    rig.world.start(rig.phone).unwrap();
    rig.until(60, "it arrives", |rig| rig.tips() == ["late"]);
}

/// A long tip has half left, with the desk closed. Unless it `was_online`, the vault saw none of that.
fn half_sent_before_a_sleep(eras: u64, was_online: bool) -> Rig {
    let mut rig = Rig::new(Params { epoch_rounds: 20, lead_rounds: 5, ..params() });
    rig.world.kill(rig.desk);
    if !was_online {
        rig.stop();
        rig.set_offline(true);
        rig.start();
    }
    rig.send(&dense_text(30_000));
    rig.run(2);
    rig.restart_online();
    rig.until(60, "some pieces are stored", |rig| rig.phone().answered >= 8);
    rig.stop();
    rig.run(eras * ERA);
    rig
}

impl Rig {
    fn open_the_desk_and_see_it_arrive(&mut self) {
        self.world.start(self.desk).unwrap();
        self.until(60, "the desk has it", |rig| rig.tips().len() == 1);
    }
}

#[test]
fn a_tip_whose_first_pieces_have_expired_starts_over_at_one_short_unlock() {
    for was_online in [true, false] {
        let mut rig = half_sent_before_a_sleep(8, was_online);
        rig.start();
        rig.run(5);
        rig.lock();
        rig.run(150);
        rig.open_the_desk_and_see_it_arrive();
    }
}

#[test]
fn nor_is_it_called_stored_once_its_last_pieces_have_left_a_locked_phone() {
    for (eras, was_online, state) in [
        (8, true, Progress::Accepted),
        (8, false, Progress::Accepted),
        (4, true, Progress::Accepted),
        (0, true, Progress::Stored),
    ] {
        let mut rig = half_sent_before_a_sleep(eras, was_online);
        rig.world.start(rig.phone).unwrap();
        rig.run(150);
        rig.unlock();
        assert_eq!(rig.state(), state);
        rig.until(200, "it is stored", |rig| rig.state() == Progress::Stored);
        rig.open_the_desk_and_see_it_arrive();
    }
}

fn finish_locked_after(eras: u64) {
    let mut rig = half_sent_before_a_sleep(eras, true);
    rig.world.start(rig.phone).unwrap();
    rig.run(150);
    rig.open_the_desk_and_see_it_arrive();
}

#[test]
fn a_half_sent_tip_arrives_without_an_unlock_after_a_short_sleep() {
    finish_locked_after(0);
}

#[test]
#[should_panic(expected = "the desk has it")]
fn so_does_one_whose_first_pieces_have_expired() {
    finish_locked_after(8);
}
