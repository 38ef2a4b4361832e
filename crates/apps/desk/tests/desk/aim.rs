//! Nothing is erased but what someone saw and chose, or what is past its full time.

use super::deletion::long_thread;
use super::*;

#[test]
fn what_is_deleted_or_loses_its_hold_late_in_the_day_gets_seven_whole_days() {
    let mut office = office();
    let [(_, deleted), (_, held)] = ["deleted", "held"].map(|text| office.tip(text));
    office.change(held, Change::Hold(true));
    office.with(|desk, ada, io| desk.configure(ada, 1, 8, io)).unwrap();
    let first = office.report().today;
    while office.report().today == first {
        office.rig.sleep(DAY / 8, office.desk);
    }
    office.rig.sleep(DAY * 3 / 4, office.desk);
    office.delete(deleted);
    office.change(held, Change::Hold(false));
    office.rig.run(1);
    office.rig.sleep(GRACE_DAYS * DAY - DAY / 24, office.desk);
    assert_eq!(office.previews(Folder::Deleted, ""), ["deleted"]);
    assert_eq!(office.previews(Folder::All, ""), ["held"]);
}

#[test]
fn a_command_erases_no_unread_follow_up_that_has_opened_a_thread_of_its_own() {
    for for_good in [false, true] {
        let mut office = office();
        let (mut source, thread) = office.tip("first");
        if for_good {
            office.erase(thread)
        } else {
            office.delete(thread)
        }
        office.follow_up(&mut source, "second");
        let plan = office.with(|desk, ada, _| desk.plan_unasked(ada, &[thread], u64::MAX, true));
        assert_eq!(plan.unwrap().total(), 0);
    }
}

#[test]
fn the_next_part_of_an_answered_thread_is_live_even_once_the_first_has_gone() {
    let mut office = office();
    let [first, second] = long_thread(&mut office, Change::Junk(false));
    office.tip("a stranger");
    for is_first_erased in [false, true] {
        if is_first_erased {
            office.erase(first);
            office.restart();
        }
        assert_eq!(office.list(Folder::Inbox, "").threads[0].id, second);
        assert_eq!(office.list(Folder::Live, "walrus").total, 1);
        let sweep = office.with(|desk, ada, _| desk.plan_sweep(ada, &Query::default(), u64::MAX));
        assert_eq!(
            Vec::from_iter(sweep.unwrap().rows.into_iter().map(|it| it.preview)),
            ["a stranger"]
        );
    }
}

#[test]
fn a_reply_above_an_unopened_follow_up_counts_as_replied_until_the_source_writes_again() {
    let mut office = office();
    let (mut source, thread) = office.tip("first");
    office.follow_up(&mut source, "second");
    office.reply(thread, "we have it");
    office.restart();
    assert!(office.list(Folder::All, "").threads[0].replied);
    office.rig.run(4);
    office.follow_up(&mut source, "third");
    assert!(!office.list(Folder::All, "").threads[0].replied);
}

#[test]
fn a_reply_waits_once_for_a_colleagues_in_another_part_of_a_long_thread() {
    let mut office = office();
    let bo = office.hire_bo();
    let [first, second] = long_thread(&mut office, Change::Junk(false));
    office.with(|desk, ada, io| {
        desk.read(&bo, first, io).unwrap();
        desk.reply(&bo, first, "come", io).unwrap();
        assert!(matches!(desk.reply(ada, second, "do not come", io), Err(Error::Answered(_))));
        let theirs = desk.hold_reply(ada, second, "do not come", io).unwrap();
        assert_eq!(Vec::from_iter(theirs.messages.iter().map(|one| &one.text)), ["come"]);
        desk.note_showing(ada, &desk.showing(ada, &[theirs], false).unwrap(), io).unwrap();
        desk.reply(ada, second, "do not come", io).unwrap();
    });
}

#[test]
fn an_id_that_has_passed_to_a_newer_thread_erases_the_deleted_one_only_if_nobody_can_have_seen_both()
 {
    let mut office = office();
    let (mut source, thread) = office.tip("first");
    office.delete(thread);
    let before = office.list(Folder::All, "").as_of;
    office.follow_up(&mut source, "second");
    let Listing { threads, as_of, .. } = office.list(Folder::Deleted, "");
    let meant = |office: &mut Office, name: &dyn ToString, as_of| {
        office.with(|desk, ada, _| desk.find_to_erase(ada, &name.to_string(), as_of))
    };
    assert_eq!(meant(&mut office, &thread, before).unwrap(), threads[0].id);
    assert!(matches!(meant(&mut office, &thread, as_of), Err(Error::PassedOn { .. })));
    assert!(matches!(meant(&mut office, &threads[0].name, as_of), Err(Error::PassedOn { .. })));
    assert_eq!(meant(&mut office, &threads[0].id, as_of).unwrap(), threads[0].id);
    office.delete(thread);
    assert_eq!(meant(&mut office, &thread, as_of).unwrap(), thread);
}

#[test]
fn a_confirmed_shorter_limit_leaves_alone_a_thread_that_has_changed_since_the_question() {
    let mut office = office();
    let [(_, noted), _] = ["noted", "as it was"].map(|text| office.tip(text));
    office.pass(4);
    let asked = office.with(|desk, ada, _| desk.plan_retention(ada, 2)).unwrap();
    office.change(noted, Change::Notes("important".into()));
    let rules = Rules { retention_days: Some(2), ..Rules::default() };
    office
        .with(|desk, ada, io| {
            desk.set_rules_taking(ada, rules, &desk.unchanged(ada, &asked)?, false, io)
        })
        .unwrap();
    office.rig.run(1);
    assert_eq!(office.previews(Folder::Deleted, ""), ["as it was"]);
    assert!(office.previews(Folder::All, "") == ["noted"] && office.warns("past the limit"));
}
