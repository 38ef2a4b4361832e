//! Deleting, undoing it, and erasing.

use super::*;

impl Office {
    fn delete(&mut self, thread: ThreadId) {
        assert_eq!(self.with(|desk, ada, io| desk.delete(ada, &[thread], io)).unwrap(), 1);
    }

    fn undelete(&mut self, thread: ThreadId) {
        assert_eq!(self.with(|desk, ada, io| desk.undelete(ada, &[thread], io)).unwrap(), 1);
    }

    fn pass(&mut self, days: u32) {
        self.rig.sleep(days * DAY, self.desk);
    }
}

#[test]
fn a_deletion_can_be_undone_for_a_week_and_then_the_thread_is_in_no_file_and_never_returns() {
    let mut office = office();
    let backup = office.with(|desk, ada, io| desk.backup(ada, io)).unwrap();
    let (_, thread) = office.tip("doomed");
    office.delete(thread);
    assert_eq!(office.list(Folder::All, "doomed").total, 0);
    office.pass(GRACE_DAYS - 1);
    office.undelete(thread);
    assert_eq!(office.previews(Folder::Unread, ""), ["doomed"]);

    office.delete(thread);
    office.rig.run(1);
    office.pass(GRACE_DAYS);
    assert_eq!(office.list(Folder::Deleted, "").total, 0);
    assert!(files(&mut office.disk()).iter().all(|(name, _)| !name.starts_with("threads")));
    office.restore(&backup);
    assert_eq!(office.list(Folder::All, "").total, 0);
}

#[test]
fn a_wrong_clock_at_the_desk_does_not_shorten_the_time_to_undo() {
    let mut office = office();
    office.pass(10);
    let (_, thread) = office.tip("doomed");
    office.rig.world.skew(office.desk, -9 * DAY.as_millis() as i64);
    office.restart();
    office.delete(thread);
    office.rig.run(4);
    office.rig.world.skew(office.desk, 0);
    office.pass(1);
    office.undelete(thread);
}

#[test]
fn a_source_who_writes_again_does_not_undo_a_deletion_and_undoing_it_joins_the_two() {
    let mut office = office();
    let (mut source, thread) = office.tip("first");
    office.change(thread, Change::Notes("a note".into()));
    office.delete(thread);
    let again = office.rig.write(&mut source, "second");
    assert!(office.rig.store(0, &again));
    office.rig.run(2);
    office.reopen_damaged("ledger");
    assert_eq!(office.states(thread), [State::Unread]);
    assert_eq!(office.previews(Folder::Deleted, ""), ["first"]);

    let old = office.list(Folder::Deleted, "").threads[0].id;
    office.undelete(old);
    let view = office.with(|desk, ada, _| desk.thread(ada, thread)).unwrap();
    let texts: Vec<&str> = view.messages.iter().map(|one| &*one.text).collect();
    assert_eq!((texts, &*view.notes), (vec!["first", "second"], "a note"));
    assert_eq!(office.list(Folder::All, "").total + office.list(Folder::Deleted, "").total, 1);
}

#[test]
fn a_confirmed_deletion_spares_a_thread_that_changed_while_the_question_stood() {
    let mut office = office();
    let (mut source, written_to) = office.tip("written to");
    let threads = [written_to, office.tip("starred").1, office.tip("as it was").1];
    let asked = office.with(|desk, ada, _| desk.plan_deletion(ada, &threads)).unwrap();
    let again = office.rig.write(&mut source, "the documents");
    assert!(office.rig.store(0, &again));
    office.rig.run(2);
    office.change(threads[1], Change::Star(true));
    assert_eq!(office.with(|desk, _, _| desk.unchanged(&asked)), [threads[2]]);
}

#[test]
fn a_shorter_limit_and_a_lifted_hold_erase_nothing_at_once() {
    let mut office = office();
    office.tip("too old");
    let (_, held) = office.tip("held");
    office.change(held, Change::Hold(true));
    office.pass(5);
    office.with(|desk, ada, io| desk.configure(ada, 2, 8, io)).unwrap();
    office.change(held, Change::Hold(false));
    office.rig.run(1);
    office.pass(GRACE_DAYS - 1);
    assert_eq!(office.previews(Folder::Deleted, ""), ["too old"]);
    assert_eq!(office.previews(Folder::All, ""), ["held"]);
    office.pass(1);
    assert_eq!(office.list(Folder::Deleted, "").total + office.list(Folder::All, "").total, 0);
}

#[test]
fn a_deleted_thread_takes_no_notes_and_no_reply_and_says_so() {
    let mut office = office();
    let (_, thread) = office.tip("tip");
    office.delete(thread);
    office.with(|desk, ada, io| {
        let noted = desk.change(ada, &[thread], Change::Notes("late".into()), io);
        assert!(matches!(noted, Err(Error::Deleted)));
        assert!(matches!(desk.reply(ada, thread, "late", io), Err(Error::Deleted)));
    });
}
