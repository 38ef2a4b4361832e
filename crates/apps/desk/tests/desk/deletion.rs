//! Deleting, undoing it, and erasing.

use lanternwire_crypto::Secret;
use lanternwire_inbox::{Event, Shown};
use lanternwire_message::{MessageId, Order, ThreadKey};

use super::*;

impl Office {
    pub fn delete(&mut self, thread: ThreadId) {
        assert_eq!(self.with(|desk, ada, io| desk.delete(ada, &[thread], io)).unwrap(), 1);
    }

    pub fn erase(&mut self, thread: ThreadId) {
        assert_eq!(self.with(|desk, ada, io| desk.erase(ada, &[thread], io)).unwrap(), 1);
    }

    pub fn undelete(&mut self, thread: ThreadId) {
        assert_eq!(self.with(|desk, ada, io| desk.undelete(ada, &[thread], io)).unwrap(), 1);
    }
}

#[test]
fn a_deletion_can_be_undone_for_a_week_and_then_the_thread_is_in_no_file_and_never_returns() {
    let mut office = office();
    let backup = office.with(|desk, ada, io| desk.backup(ada, io)).unwrap();
    let (_, thread) = office.tip("doomed");
    office.delete(thread);
    assert_eq!(office.list(Folder::All, "doomed").total, 0);
    office.pass(GRACE_DAYS);
    office.undelete(thread);
    assert_eq!(office.previews(Folder::Unread, ""), ["doomed"]);

    office.delete(thread);
    office.rig.run(1);
    office.pass(GRACE_DAYS + 1);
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
    assert_eq!(office.with(|desk, ada, _| desk.unchanged(ada, &asked)).unwrap(), [threads[2]]);
}

#[test]
fn a_confirmed_erasure_spares_a_thread_that_was_brought_back_or_worked_on_further() {
    let mut office = office();
    let threads = ["brought back", "starred", "as it was"].map(|text| office.tip(text).1);
    office.change(threads[1], Change::Star(true));
    office.with(|desk, ada, io| desk.delete(ada, &threads[..1], io)).unwrap();
    let asked = office.with(|desk, ada, _| desk.plan_deletion(ada, &threads)).unwrap();
    office.undelete(threads[0]);
    office.change(threads[1], Change::Assign(Some("ada".into())));
    assert_eq!(office.with(|desk, ada, _| desk.unchanged(ada, &asked)).unwrap(), [threads[2]]);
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
    office.pass(GRACE_DAYS);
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

#[test]
fn a_sources_deleted_threads_join_in_whichever_order_they_come_back() {
    for (first, writes_between) in [(0, true), (1, true), (0, false), (1, false)] {
        let mut office = office();
        let (mut source, thread) = office.tip("first");
        office.delete(thread);
        office.follow_up(&mut source, "second");
        office.delete(thread);
        if !writes_between {
            office.follow_up(&mut source, "third");
        }
        let ids = ["first", "second"].map(|text| office.list(Folder::Deleted, text).threads[0].id);
        office.undelete(ids[first]);
        if writes_between {
            office.follow_up(&mut source, "third");
        }
        office.undelete(ids[1 - first]);
        let backup = office.backup();
        office.restore(&backup);
        assert_eq!(office.list(Folder::All, "").total, 1);
        assert_eq!(office.texts(thread), ["first", "second", "third"]);
    }
}

#[test]
fn a_reply_between_two_undeletions_stays_the_last_word() {
    for writes_again in [false, true] {
        let mut office = office();
        let (mut source, thread) = office.tip("first");
        office.delete(thread);
        office.follow_up(&mut source, "second");
        office.reply(thread, "come");
        office.delete(thread);
        let ids = ["first", "second"].map(|text| office.list(Folder::Deleted, text).threads[0].id);
        office.undelete(ids[0]);
        office.reply(ids[0], "do not come");
        if writes_again {
            office.follow_up(&mut source, "third");
        }
        office.restart();
        office.undelete(ids[1]);
        let joined = office.list(Folder::All, "").threads[0].id;
        assert_eq!(office.texts(joined)[..4], ["first", "second", "come", "do not come"]);
    }
}

#[test]
fn a_reply_stays_after_the_tips_before_it_though_their_thread_has_been_joined_to_a_later_one() {
    let mut office = office();
    let (mut source, thread) = office.tip("first");
    let deleted = |office: &mut Office, text| office.list(Folder::Deleted, text).threads[0].id;
    office.delete(thread);
    office.follow_up(&mut source, "second");
    office.delete(thread);
    let first = deleted(&mut office, "first");
    office.undelete(first);
    office.reply(first, "answer");
    office.delete(first);
    office.follow_up(&mut source, "third");
    for text in ["second", "first"] {
        let id = deleted(&mut office, text);
        office.undelete(id);
    }
    let joined = office.list(Folder::All, "").threads[0].id;
    assert_eq!(office.texts(joined), ["first", "second", "answer", "third"]);
}

#[test]
fn whatever_is_deleted_and_brought_back_a_sources_messages_end_up_in_the_order_in_which_they_came()
{
    use rand::{Rng as _, SeedableRng};
    let mut office = office();
    for seed in 0..150 {
        let rng = &mut lanternwire_crypto::Rng::seed_from_u64(seed);
        let (key, mut written) = (ThreadKey(Secret(rng.random())), Vec::new());
        let (word, mut tips) = (format!("source{seed}x"), 0);
        let threads = |office: &mut Office, folder| {
            Vec::from_iter(office.list(folder, &word).threads.into_iter().map(|row| row.id))
        };
        for step in 0..24 {
            let (open, deleted) =
                (threads(&mut office, Folder::All), threads(&mut office, Folder::Deleted));
            let text = format!("{word} {step}");
            match (rng.random_range(0..7), open.first()) {
                (0 | 1, Some(open)) => office.delete(*open),
                (2 | 3, Some(open)) => {
                    office.with(|desk, ada, io| desk.note_shown(ada, &[*open], io));
                    office.with(|desk, ada, io| desk.reply(ada, *open, &text, io)).unwrap();
                    written.push(text);
                }
                (0..5, _) if !deleted.is_empty() => {
                    office.undelete(deleted[rng.random_range(0..deleted.len())])
                }
                _ => {
                    // Now and then the source goes on from a restored phone.
                    tips = if rng.random_ratio(1, 4) {
                        rng.random_range(1..999) << 16
                    } else {
                        tips + 1
                    };
                    let tip = Shown {
                        rank: 0,
                        id: MessageId(rng.random()),
                        alias: None,
                        thread: key.clone(),
                        text: (&text).into(),
                        fresh: true,
                        worked: true,
                        written: Default::default(),
                        number: tips,
                        seen: Default::default(),
                    };
                    office.with(|desk, _, io| desk.take(&[Event::Tip(tip)], io)).unwrap();
                    written.push(text);
                }
            }
        }
        while let Some(deleted) = threads(&mut office, Folder::Deleted).pop() {
            office.undelete(deleted);
        }
        let joined = threads(&mut office, Folder::All)[0];
        assert_eq!(office.texts(joined), written, "seed {seed}");
        office.with(|desk, ada, io| desk.erase(ada, &[joined], io)).unwrap();
    }
}

#[test]
fn replies_in_two_threads_of_one_source_name_each_other_as_they_were_written() {
    let mut office = office();
    let (mut source, thread) = office.tip("first");
    office.delete(thread);
    office.follow_up(&mut source, "second");
    office.with(|desk, ada, io| {
        desk.reply(ada, thread, "come", io).unwrap();
        desk.delete(ada, &[thread], io).unwrap();
    });
    let first = office.list(Folder::Deleted, "first").threads[0].id;
    office.undelete(first);
    office.with(|desk, ada, io| desk.reply(ada, first, "do not come", io)).unwrap();
    office.restart();
    office.rig.run(4);
    let replies = office.rig.letters(0, &mut source).into_iter().filter_map(|one| one.reply);
    let (mut order, mut arrived) = (Order::default(), Vec::new());
    for (number, reply) in (1..).zip(replies) {
        order.take(number, reply.id, reply.earlier, reply.posted);
        arrived.push((Some(number), reply.text));
    }
    let shown = Vec::from_iter(
        order.arrange(arrived, &Default::default()).into_iter().map(|(_, text)| text),
    );
    assert_eq!(shown, ["come", "do not come"]);
}

#[test]
fn joining_threads_keeps_a_note_that_is_only_part_of_a_word_in_the_other() {
    let mut office = office();
    let (mut source, thread) = office.tip("first");
    office.change(thread, Change::Notes("verified".into()));
    office.delete(thread);
    office.follow_up(&mut source, "second");
    office.change(thread, Change::Notes("unverified".into()));
    let first = office.list(Folder::Deleted, "").threads[0].id;
    office.undelete(first);
    let joined = office.with(|desk, ada, _| desk.thread(ada, thread)).unwrap();
    assert_eq!(joined.notes, "verified\n\nunverified");
}

#[test]
fn a_power_cut_while_two_threads_are_joined_leaves_each_tip_once() {
    let mut office = office();
    let (mut source, thread) = office.tip("first");
    office.delete(thread);
    office.follow_up(&mut source, "second");
    let (old, before) = (office.list(Folder::Deleted, "").threads[0].id, office.disk());
    for steps in (4..=12).step_by(4) {
        office.rig.restart_on(office.desk, before.clone());
        office.rig.world.crash_after(office.desk, steps);
        office.with(|desk, ada, io| desk.undelete(ada, &[old], io)).ok();
        office.restart();
        assert_eq!(office.list(Folder::All, "").total, 1, "after {steps} steps");
        assert_eq!(office.texts(thread), ["first", "second"]);
    }
}

#[test]
fn a_command_deletes_no_tip_that_came_since_and_erases_no_unread_follow_up() {
    let mut office = office();
    let (mut source, thread) = office.tip("first");
    let doomed = |office: &mut Office, as_of, for_good| {
        office
            .with(|desk, ada, _| desk.plan_unasked(ada, &[thread], as_of, for_good))
            .unwrap()
            .total()
    };
    let before = office.list(Folder::All, "").as_of;
    assert_eq!(doomed(&mut office, before, true), 1);
    office.follow_up(&mut source, "second");
    let after = office.list(Folder::All, "").as_of;
    let asked = [(before, false), (after, false), (after, true)];
    assert_eq!(asked.map(|(as_of, for_good)| doomed(&mut office, as_of, for_good)), [0, 1, 0]);
}

/// Returns the two parts of a thread. The second holds one tip, "walrus".
pub fn long_thread(office: &mut Office, change: Change) -> [ThreadId; 2] {
    let (mut source, thread) = office.tip("first");
    office.change(thread, change);
    let text = "x".repeat(65_000);
    let replies = Vec::from_iter((0..33).map(|n| (MessageId([n; 16]), thread, &*text)));
    office.with(|desk, ada, io| desk.reply_each(ada, &replies, io)).unwrap();
    office.follow_up(&mut source, "walrus");
    let second = office.list(Folder::All, "walrus").threads[0].id;
    assert_ne!(second, thread);
    [thread, second]
}

#[test]
fn a_hold_covers_every_part_of_a_long_thread() {
    let mut office = office();
    let [first, second] = long_thread(&mut office, Change::Hold(true));
    assert_eq!(office.list(Folder::Held, "").total, 2);
    assert!(office.list(Folder::All, "walrus").threads[0].follow_up);
    office.change(second, Change::Hold(false));
    assert_eq!(office.list(Folder::Held, "").total, 0);
    office.change(first, Change::Hold(true));
    assert_eq!(office.list(Folder::Held, "").total, 2);
}

#[test]
fn a_tip_in_a_later_part_shows_once_after_the_first_is_erased_and_the_desk_restored() {
    let mut office = office();
    let [first, second] = long_thread(&mut office, Change::Star(true));
    office.with(|desk, ada, io| desk.erase(ada, &[first], io)).unwrap();
    let backup = office.backup();
    office.restore(&backup);
    assert_eq!(office.list(Folder::All, "").total, 1);
    assert_eq!(office.texts(second), ["walrus"]);
}

#[test]
fn an_erased_tip_does_not_come_back_from_a_replica_that_was_away_for_weeks() {
    for is_restored in [false, true] {
        let mut office = office();
        let (backup, replicas) = (office.backup(), office.rig.replicas.clone());
        office.rig.world.kill(office.desk);
        let thread = office.rig.tip(2, "erased").thread();
        office.rig.run(2);
        office.rig.world.kill(replicas[2]);
        office.rig.world.start(office.desk).unwrap();
        office.rig.run(4);
        assert_eq!(office.with(|desk, ada, io| desk.erase(ada, &[thread], io)).unwrap(), 1);
        office.rig.run(2);
        office.pass(42);
        office.rig.world.kill(replicas[1]);
        office.rig.world.start(replicas[2]).unwrap();
        office.rig.run(6);
        if is_restored {
            office.restore(&backup)
        } else {
            office.restart()
        }
        office.rig.run(8);
        assert_eq!(office.list(Folder::All, "").total, 0);
        office.rig.world.start(replicas[1]).unwrap();
        office.rig.run(8);
        assert_eq!(office.list(Folder::All, "").total, 0);
        assert!(office.with(|desk, _, _| desk.has_fetched_all()));
    }
}

#[test]
fn two_deleted_threads_of_one_source_never_get_one_id() {
    let mut office = office();
    let (mut source, thread) = office.tip("first");
    let (_, spam) = office.tip("spam");
    office.delete(thread);
    office.follow_up(&mut source, "second");
    office.with(|desk, ada, io| desk.erase(ada, &[thread, spam], io)).unwrap();
    office.restart();
    office.follow_up(&mut source, "third");
    office.delete(thread);
    office.follow_up(&mut source, "fourth");
    let deleted = office.list(Folder::Deleted, "").threads;
    assert_ne!(deleted[0].id, deleted[1].id);
    deleted.iter().for_each(|row| office.undelete(row.id));
    assert_eq!(office.texts(thread), ["first", "third", "fourth"]);
}

#[test]
fn a_reply_leaves_unread_a_follow_up_to_a_thread_that_was_deleted_or_erased() {
    for for_good in [false, true] {
        let mut office = office();
        let (mut source, thread) = office.tip("first");
        office.delete(thread);
        if for_good {
            office.with(|desk, ada, io| desk.erase(ada, &[thread], io)).unwrap();
        }
        office.follow_up(&mut source, "do not publish");
        office.reply(thread, "we publish tomorrow");
        assert_eq!(office.states(thread), [State::Unread, State::Stored]);
    }
}

#[test]
fn erasing_withdraws_a_queued_reply_whether_or_not_the_desk_stays_open_and_deleting_does_not() {
    for stays_open in [true, false] {
        let mut office = office();
        let [mut erased, mut deleted] = ["one", "other"].map(|text| office.tip(text));
        let replicas = office.rig.replicas.clone();
        replicas.iter().for_each(|one| office.rig.world.kill(*one));
        [erased.1, deleted.1].into_iter().for_each(|thread| office.reply(thread, "queued"));
        let plan = office.with(|desk, ada, _| desk.plan_deletion(ada, &[erased.1])).unwrap();
        assert!(plan.fate_of_replies(true).unwrap().contains("withdrawn"));
        office.delete(deleted.1);
        office.with(|desk, ada, io| desk.erase(ada, &[erased.1], io)).unwrap();
        if !stays_open {
            office.restart();
        }
        office.rig.run(2);
        replicas.iter().for_each(|one| office.rig.world.start(*one).unwrap());
        office.rig.run(12);
        assert_eq!(office.rig.replies(0, &mut deleted.0), ["queued"]);
        assert!(office.rig.replies(0, &mut erased.0).is_empty(), "{stays_open}");
    }
}

#[test]
fn joining_threads_keeps_a_note_that_is_only_part_of_a_line_in_the_other() {
    let mut office = office();
    let (mut source, thread) = office.tip("first");
    office.change(thread, Change::Notes("cleared".into()));
    office.delete(thread);
    office.follow_up(&mut source, "second");
    office.change(thread, Change::Notes("not yet cleared".into()));
    let first = office.list(Folder::Deleted, "").threads[0].id;
    office.undelete(first);
    let joined = office.with(|desk, ada, _| desk.thread(ada, thread)).unwrap();
    assert_eq!(joined.notes, "cleared\n\nnot yet cleared");
}
