//! A backup that is only being tried, beside the desk that is in use.

use super::*;

fn unpacked(backup: &[u8]) -> MemoryDisk {
    let mut disk = MemoryDisk::new();
    Desk::unpack(backup, &mut disk).unwrap();
    disk
}

#[test]
fn neither_retention_nor_an_erasure_at_a_tried_backup_withdraws_the_real_desks_reply() {
    for by_hand in [false, true] {
        let mut office = office();
        let (mut source, thread) = office.tip("tip");
        office.reply(thread, "before the backup");
        office.delete(thread);
        let backup = office.backup();
        office.undelete(thread);
        office.reply(thread, "after it");
        let real = office.swap(unpacked(&backup));
        if by_hand {
            office.erase(thread)
        } else {
            office.pass(GRACE_DAYS + 1)
        }
        assert_eq!(office.list(Folder::Deleted, "").total, 0);
        office.settle();
        office.restart();
        office.settle();
        office.swap(real);
        office.settle();
        assert_eq!(office.rig.replies(0, &mut source), ["before the backup", "after it"]);
    }
}

#[test]
fn a_tip_that_is_erased_at_a_tried_backup_still_reaches_the_real_desk() {
    let mut office = office();
    let backup = office.backup();
    let real = office.swap(unpacked(&backup));
    let (_, thread) = office.tip("tip");
    office.erase(thread);
    office.settle();
    office.swap(real);
    assert_eq!(office.previews(Folder::Unread, ""), ["tip"]);
}

#[test]
fn an_erasure_at_a_restored_desk_says_that_it_waits_and_takes_effect_once_that_is_in_use() {
    let mut office = office();
    let backup = office.backup();
    let (source, thread) = office.tip("tip");
    office.reply(thread, "known to the backup");
    let later = office.backup();
    office.reply(thread, "only at the mailbox");
    office.restore(&later);
    let plan = office.with(|desk, ada, _| desk.plan_deletion(ada, &[thread])).unwrap();
    assert!(plan.fate_of_replies(true).unwrap().contains("came from a backup"));
    office.erase(thread);
    office.settle();
    office.restart();
    office.with(|desk, ada, io| desk.rotate(ada, io)).unwrap();
    office.rig.run(4);
    office.settle();
    assert_eq!(office.rig.replies(0, &mut source.clone()), [""; 0]);
    office.restore(&backup);
    assert_eq!(office.list(Folder::All, "").total, 0);
}

#[test]
fn a_reply_that_another_copy_of_the_desk_has_erased_is_shown_as_withdrawn() {
    for was_stored in [false, true] {
        let mut office = office();
        let (_, thread) = office.tip("tip");
        office.with(|desk, ada, io| desk.reply(ada, thread, "old", io)).unwrap();
        if was_stored {
            office.settle();
        }
        let backup = office.backup();
        office.erase(thread);
        office.settle();
        office.restore(&backup);
        office.reply(thread, "new");
        let states = office.states(thread);
        assert!(states[1].describe().starts_with("withdrawn"), "{states:?}");
        assert_eq!((states[2], office.report().replies_queued), (State::Stored, 0));
    }
}

#[test]
fn a_backup_that_outlasts_the_mark_of_an_erasure_does_not_send_the_reply_that_it_has_queued() {
    assert_eq!(state_of_a_long_erased_reply(true), State::Expired);
}

#[test]
fn nor_does_one_as_old_that_finds_the_mark() {
    assert_eq!(state_of_a_long_erased_reply(false), State::Withdrawn);
}

fn state_of_a_long_erased_reply(are_notes_lost: bool) -> State {
    let mut office = office();
    let (mut source, thread) = office.tip("tip");
    office.with(|desk, ada, io| desk.reply(ada, thread, "withdrawn", io)).unwrap();
    let backup = office.backup();
    office.erase(thread);
    office.settle();
    (0..11).for_each(|_| office.stay_away(20));
    for replica in office.rig.replicas.clone().into_iter().filter(|_| are_notes_lost) {
        office.rig.world.kill(replica);
        *office.rig.world.disk(replica) = Default::default();
        office.rig.world.start(replica).unwrap();
    }
    office.restore(&backup);
    let end_trial = if are_notes_lost { Desk::take_over } else { Desk::rotate };
    office.with(end_trial).unwrap();
    office.rig.run(4);
    office.settle();
    assert_eq!(office.rig.replies(0, &mut source), [""; 0]);
    office.states(thread)[1]
}

#[test]
fn an_erasure_on_trial_owns_to_leaving_a_reply_that_only_the_mailbox_has() {
    for was_answered in [false, true] {
        let mut office = office();
        let backup = office.backup();
        let (_, thread) = office.tip("tip");
        if was_answered {
            office.reply(thread, "reply");
        }
        office.restore(&backup);
        let plan = office.with(|desk, ada, _| desk.plan_deletion(ada, &[thread])).unwrap();
        assert!(plan.fate_of_replies(true).unwrap().contains("another restore"));
        assert_eq!(plan.leaves_replies(), was_answered);
    }
}

fn while_the_mailbox_is_away<T>(office: &mut Office, work: impl FnOnce(&mut Office) -> T) -> T {
    let replicas = office.rig.replicas.clone();
    replicas.iter().for_each(|one| office.rig.world.kill(*one));
    office.restart();
    let result = work(office);
    office.restart();
    replicas.iter().for_each(|one| office.rig.world.start(*one).unwrap());
    office.rig.run(12);
    result
}

#[test]
fn an_erasure_that_a_backup_or_a_copy_still_owes_takes_no_later_tip_or_reply() {
    for is_backup in [true, false] {
        let mut office = office();
        let (mut source, thread) = office.tip("erased");
        let old = while_the_mailbox_is_away(&mut office, |office| {
            office.erase(thread);
            if is_backup { unpacked(&office.backup()) } else { office.disk() }
        });
        office.follow_up(&mut source, "later");
        office.with(|desk, ada, io| desk.read(ada, thread, io)).unwrap();
        office.reply(thread, "answer");
        office.swap(old);
        office.with(|desk, _, _| desk.put_to_use());
        office.settle();
        assert_eq!(office.previews(Folder::All, ""), ["later"]);
        assert_eq!(office.rig.replies(0, &mut source), ["answer"]);
    }
}

#[test]
fn a_restored_desk_keeps_what_was_set_before_it_heard_its_card_and_takes_the_rest_from_that() {
    for words in ["By post", ""] {
        let mut office = office();
        let backup = office.backup();
        let (work_bits, hand_over) = (Some(9), Some("By hand".into()));
        let lost = Rules { retention_days: None, work_bits, hand_over };
        office.with(|desk, ada, io| desk.set_rules(ada, lost, io)).unwrap();
        office.rig.run(8);
        while_the_mailbox_is_away(&mut office, |office| {
            office.restore(&backup);
            office.with(|desk, ada, io| desk.set_hand_over(ada, words, io)).unwrap();
        });
        let card = office.rig.keys().card(MAILBOX).unwrap().clone();
        assert_eq!((&*card.words.hand_over, card.work_bits), (words, 9));
        assert_eq!(office.report().hand_over, words);
    }
}

#[test]
fn a_deletion_while_the_mailbox_is_away_withdraws_the_lost_desks_reply_with_its_thread() {
    for writes_again in [false, true] {
        let mut office = office();
        let (mut source, thread) = office.tip("tip");
        let backup = office.backup();
        office.reply(thread, "the lost desk's");
        office.restore(&backup);
        office.with(|desk, _, _| desk.put_to_use());
        office.settle();
        while_the_mailbox_is_away(&mut office, |office| office.delete(thread));
        if writes_again {
            office.follow_up(&mut source, "again");
        }
        office.pass(GRACE_DAYS + 1);
        office.settle();
        assert_eq!(office.rig.replies(0, &mut source), [""; 0]);
    }
}

#[test]
fn the_lost_desks_reply_goes_with_its_sources_latest_thread_and_not_with_an_older_one() {
    for folder in [Folder::All, Folder::Deleted] {
        let mut office = office();
        let (mut source, thread) = office.tip("deleted");
        office.delete(thread);
        let backup = office.backup();
        office.follow_up(&mut source, "later");
        office.reply(thread, "the lost desk's");
        office.restore(&backup);
        office.with(|desk, _, _| desk.put_to_use());
        office.settle();
        let erased = office.list(folder, "").threads[0].id;
        let plan = office.with(|desk, ada, _| desk.plan_deletion(ada, &[erased])).unwrap();
        office.erase(erased);
        office.settle();
        let (goes, left) = (folder == Folder::All, office.rig.replies(0, &mut source));
        assert_eq!((plan.undelivered == 1, left.is_empty()), (goes, goes));
    }
}

#[test]
fn a_deletion_before_catching_up_spares_the_lost_desks_reply_in_a_later_thread() {
    for is_erased_at_once in [true, false] {
        let mut office = office();
        let (mut source, thread) = office.tip("old");
        let backup = office.backup();
        office.erase(thread);
        office.follow_up(&mut source, "later");
        office.reply(thread, "the lost desk's");
        while_the_mailbox_is_away(&mut office, |office| {
            office.restore(&backup);
            if is_erased_at_once { office.erase(thread) } else { office.delete(thread) }
        });
        office.with(|desk, _, _| desk.put_to_use());
        office.list(Folder::Deleted, "").threads.iter().for_each(|old| office.erase(old.id));
        (0..2).for_each(|_| office.settle());
        assert_eq!(office.rig.replies(0, &mut source), ["the lost desk's"]);
    }
}

#[test]
fn erasing_either_thread_of_a_source_says_whether_the_lost_desks_earlier_reply_goes() {
    for folder in [Folder::Deleted, Folder::All] {
        let mut office = office();
        let (mut source, thread) = office.tip("deleted");
        let backup = office.backup();
        office.reply(thread, "the lost desk's");
        office.restore(&backup);
        office.with(|desk, _, _| desk.put_to_use());
        office.settle();
        office.delete(thread);
        office.follow_up(&mut source, "later");
        let erased = office.list(folder, "").threads[0].id;
        let plan = office.with(|desk, ada, _| desk.plan_deletion(ada, &[erased])).unwrap();
        office.erase(erased);
        office.settle();
        let (goes, left) = (folder == Folder::Deleted, office.rig.replies(0, &mut source));
        assert_eq!((plan.undelivered == 1, left.is_empty()), (goes, goes));
    }
}

#[test]
fn a_phones_look_ends_after_the_replicas_and_the_desk_are_put_back_together() {
    for has_the_reply in [true, false] {
        let mut office = office();
        let (mut source, thread) = office.tip("tip");
        if has_the_reply {
            office.reply(thread, "reply");
        }
        let (backup, replicas) = (office.backup(), office.rig.replicas.clone());
        office.settle();
        let disks = Vec::from_iter(replicas.iter().map(|one| office.rig.world.disk(*one).clone()));
        if !has_the_reply {
            office.reply(thread, "reply");
        }
        office.rig.run(2 * lanternwire_message::period_rounds(&office.rig.params));
        assert_eq!(office.rig.replies(0, &mut source), ["reply"]);
        office.rig.run(2);

        office.rig.world.kill(office.desk);
        replicas.iter().for_each(|one| office.rig.world.kill(*one));
        replicas.into_iter().zip(disks).for_each(|(one, disk)| office.rig.restart_on(one, disk));
        office.restore(&backup);
        office.rig.run(8);
        assert!(office.warns("The mailbox has lost mail"));
        office.with(|desk, _, io| desk.start_canary(io)).unwrap();
        office.rig.run(8);
        assert!(office.with(|desk, _, _| desk.is_idle()));
        office.rig.world.kill(office.desk);
        assert!(office.rig.denies(0, &source));
    }
}
