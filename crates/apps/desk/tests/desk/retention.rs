//! What time does to threads, replies and waiting tips.

use super::*;

fn set_limit(office: &mut Office, days: u32) {
    office.with(|desk, ada, io| desk.configure(ada, days, 8, io)).unwrap();
    office.rig.run(1);
}

#[test]
fn a_follow_up_that_waits_at_the_mailbox_keeps_its_thread_from_being_erased() {
    let mut office = office();
    set_limit(&mut office, 10);
    let (mut source, thread) = office.tip("first");
    office.rig.world.kill(office.desk);
    office.pass(8);
    office.follow_up(&mut source, "second");
    office.stay_away(5);
    assert_eq!(office.texts(thread), ["first", "second"]);
}

#[test]
fn a_thread_that_is_near_a_shorter_limit_or_a_lifted_holds_end_gets_a_whole_week() {
    for is_held in [false, true] {
        let mut office = office();
        let (_, thread) = office.tip("tip");
        if is_held {
            office.change(thread, Change::Hold(true));
            set_limit(&mut office, 10);
        }
        office.pass(9);
        if is_held {
            office.change(thread, Change::Hold(false))
        } else {
            set_limit(&mut office, 10)
        }
        office.rig.run(1);
        office.pass(GRACE_DAYS);
        assert_eq!(office.list(Folder::All, "").total, 1);
        office.pass(1);
        assert_eq!(office.list(Folder::All, "").total, 0);
    }
}

#[test]
fn a_clock_that_is_a_year_ahead_while_the_mailbox_is_away_deletes_and_misdates_nothing() {
    let mut office = office();
    let (_, thread) = office.tip("tip");
    office.rig.restart_skewed(&[office.desk.0], 365);
    office.with(|desk, ada, io| desk.configure(ada, 60, 8, io)).unwrap();
    office.reply(thread, "reply");
    assert_eq!(office.list(Folder::All, "").threads[0].day, office.report().today);
}

#[test]
fn the_overdue_threads_of_an_old_backup_get_a_week_and_a_warning() {
    let mut office = office();
    set_limit(&mut office, 10);
    office.tip("tip");
    let backup = office.backup();
    office.pass(40);
    office.restore(&backup);
    assert!(office.warns("past the limit"));
    office.pass(GRACE_DAYS);
    assert_eq!(office.list(Folder::All, "").total, 1);
    office.pass(1);
    assert_eq!(office.list(Folder::All, "").total, 0);
}

#[test]
fn a_restored_desk_withdraws_the_lost_desks_reply_only_if_someone_has_deleted_its_thread_since() {
    for (was_deleted, is_deleted) in [(false, false), (true, false), (false, true)] {
        let mut office = office();
        set_limit(&mut office, 10);
        let (mut source, thread) = office.tip("tip");
        let delete = |office: &mut Office| {
            office.with(|desk, ada, io| desk.delete(ada, &[thread], io)).unwrap()
        };
        was_deleted.then(|| delete(&mut office));
        let backup = office.backup();
        office.pass(5);
        office.with(|desk, ada, io| desk.undelete(ada, &[thread], io)).unwrap();
        office.reply(thread, "later");
        office.restore(&backup);
        office.with(|desk, _, _| desk.put_to_use());
        office.settle();
        is_deleted.then(|| delete(&mut office));
        office.rig.run(1);
        office.pass(GRACE_DAYS + 1);
        office.settle();
        assert_eq!([Folder::All, Folder::Deleted].map(|one| office.list(one, "").total), [0, 0]);
        let waits = office.rig.replies(0, &mut source) == ["later"];
        assert_eq!(waits, !is_deleted, "deleted in the backup: {was_deleted}");
    }
}

#[test]
fn a_reply_is_said_to_wait_for_as_long_as_the_mailbox_has_it_and_no_longer() {
    let mut office = office();
    office.pass(6);
    let (source, thread) = office.tip("tip");
    office.reply(thread, "reply");
    for (days, state) in [(29, State::Stored), (4, State::Stored), (2, State::Expired)] {
        office.leap(days - 1);
        office.pass(1);
        let waits = !office.rig.replies(0, &mut source.clone()).is_empty();
        assert_eq!((office.states(thread)[1], waits), (state, state == State::Stored));
    }
}

#[test]
fn a_restored_desk_knows_that_too_whether_the_table_has_that_reply_or_another() {
    for is_live in [true, false] {
        let mut office = office();
        office.pass(6);
        let (source, thread) = office.tip("tip");
        office.reply(thread, "reply");
        let saved = office.backup();
        if is_live {
            office.leap(28);
            office.pass(1);
            office.stay_away(4);
        } else {
            office.stay_away(40);
            office.reply(thread, "another");
        }
        office.restore(&saved);
        office.rig.run(12);
        let waits = office.rig.replies(0, &mut source.clone()).contains(&"reply".to_owned());
        let state = if is_live { State::Stored } else { State::Expired };
        assert_eq!((office.states(thread)[1], waits), (state, is_live));
    }
}

#[test]
fn a_reply_expires_after_its_seven_eras_if_nothing_restarts() {
    const ERA: u64 = 300;
    let mut rig = Rig::new(Params { keep_rounds: 6 * ERA, ..Params::default() });
    let (disk, _) = crate::office::new_desk(&mut rig);
    let mut office = crate::office::office_on(rig, disk, "ada", PASSPHRASE);
    office.rig.run(ERA);
    let (source, thread) = office.tip("tip");
    office.reply(thread, "reply");
    for (rounds, state) in [(6 * ERA + ERA / 2, State::Stored), (ERA, State::Expired)] {
        office.rig.run(rounds);
        let waits = !office.rig.replies(0, &mut source.clone()).is_empty();
        assert_eq!((office.states(thread)[1], waits), (state, state == State::Stored));
    }
}

#[test]
fn a_desk_that_was_locked_for_too_long_says_that_tips_may_have_expired() {
    let mut office = office();
    office.stay_away(14);
    assert!(!office.warns("may have expired"));
    office.stay_away(40);
    office.restart();
    assert!(office.warns("may have expired"));
}

#[test]
fn a_reply_from_the_day_of_an_eras_turn_is_called_expired_with_the_era_that_it_went_in() {
    let keep_rounds = Params::default().keep_rounds / 60 * 61;
    let params = Params { keep_rounds, ..Params::default() };
    let turn = |era| params.rounds(lanternwire_message::Era(era).start(&params).0);
    for (at, state) in [(turn(1) - DAY / 48, State::Expired), (turn(1) + DAY / 48, State::Stored)] {
        let mut rig = Rig::new(params);
        let (disk, _) = crate::office::new_desk(&mut rig);
        let mut office = crate::office::office_on(rig, disk, "ada", PASSPHRASE);
        let (_, thread) = office.tip("tip");
        office.rig.sleep(at - office.rig.world.elapsed(), office.desk);
        office.reply(thread, "reply");
        // A restored desk has only the reply's day and the mailbox's listing to go by.
        let backup = office.backup();
        office.rig.world.kill(office.desk);
        office.rig.sleep(turn(7) + DAY - at, office.desk);
        office.restore(&backup);
        office.rig.run(10);
        assert_eq!(office.states(thread)[1], state);
    }
}
