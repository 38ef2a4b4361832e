//! Replies that the mailbox loses, and which ones the desk calls seen.

use lanternwire_message::{Letter, Order};

use super::*;

/// The replies in these letters, as a phone arranges them.
fn as_shown(letters: Vec<Letter>) -> Vec<String> {
    let (mut order, mut arrived) = (Order::default(), Vec::new());
    for (number, reply) in (1..).zip(letters.into_iter().filter_map(|one| one.reply)) {
        order.take(number, reply.id, reply.earlier, reply.posted);
        arrived.push((Some(number), reply.text));
    }
    order.arrange(arrived, &Default::default()).into_iter().map(|(_, text)| text).collect()
}

/// Replicas 0 and 1 lose their disks, with all that was posted while replica 2 was down.
fn lose(office: &mut Office, meanwhile: impl FnOnce(&mut Office)) {
    let replicas = office.rig.replicas.clone();
    office.rig.world.kill(replicas[2]);
    meanwhile(office);
    for replica in &replicas[..2] {
        office.rig.world.kill(*replica);
        *office.rig.world.disk(*replica) = MemoryDisk::new();
    }
    replicas.iter().for_each(|replica| office.rig.world.start(*replica).unwrap());
}

#[test]
fn a_reply_that_two_replicas_lose_comes_once_and_hides_no_later_one() {
    for (fetched, desk_is_closed) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut office = office();
        let (mut source, thread) = office.tip("tip");
        let mut got = Vec::new();
        office.reply(thread, "kept");
        lose(&mut office, |office| {
            office.reply(thread, "lost");
            if fetched {
                got = office.rig.replies(0, &mut source);
            }
            if desk_is_closed {
                office.rig.world.kill(office.desk);
            }
        });
        if desk_is_closed {
            office.rig.run(8);
            office.rig.world.start(office.desk).unwrap();
        }
        office.rig.run(8);
        office.reply(thread, "later");
        got.extend(office.rig.replies(2, &mut source));
        assert_eq!(got, ["kept", "lost", "later"], "{fetched} {desk_is_closed}");
    }
}

#[test]
fn a_loss_is_made_good_whenever_the_desk_crashes_on_the_way() {
    for steps in (1..120).step_by(7) {
        let mut office = office();
        let (mut source, thread) = office.tip("tip");
        lose(&mut office, |office| {
            office.reply(thread, "lost");
            office.rig.world.kill(office.desk);
        });
        office.rig.run(8);
        office.rig.world.start(office.desk).unwrap();
        office.rig.world.crash_after(office.desk, steps);
        office.rig.run(6);
        office.restart();
        office.rig.run(6);
        assert_eq!(office.rig.replies(1, &mut source), ["lost"], "after {steps} steps");
    }
}

#[test]
fn a_lost_receipt_of_an_earlier_era_hides_nothing_and_a_restart_posts_nothing_again() {
    let mut office = office();
    let (mut source, thread) = office.tip("tip");
    lose(&mut office, |office| {
        office.with(|desk, ada, io| desk.read(ada, thread, io)).unwrap();
        office.settle();
        office.reply(thread, "lost");
        office.rig.world.kill(office.desk);
    });
    office.rig.sleep(6 * DAY, office.desk);
    office.rig.world.start(office.desk).unwrap();
    office.rig.run(10);
    assert_eq!(office.rig.replies(0, &mut source), ["lost"]);
    office.rig.switch_off(DAY / 24, office.desk);
    assert!(office.rig.letters(0, &mut source).is_empty());
}

#[test]
fn only_the_replies_that_a_source_has_received_are_called_seen() {
    let mut office = office();
    let (mut source, thread) = office.tip("tip");
    office.reply(thread, "expires unfetched");
    office.rig.sleep(36 * DAY, office.desk);
    office.reply(thread, "one");
    office.reply(thread, "two");
    assert_eq!(office.rig.replies(0, &mut source), ["one", "two"]);
    office.reply(thread, "waits");
    let follow_up = office.rig.write(&mut source, "follow-up");
    assert!(office.rig.store(0, &follow_up));
    office.rig.run(2);
    assert_eq!(
        office.states(thread)[1..5],
        [State::Expired, State::Seen, State::Seen, State::Stored]
    );
}

/// The restored desk can't see the first reply when it posts the second. Returns all that the source gets.
fn rival_replies(fetched_first: bool, fetched_between: bool) -> Vec<String> {
    let mut office = office();
    let (mut source, thread) = office.tip("tip");
    let saved = office.with(|desk, ada, io| desk.backup(ada, io)).unwrap();
    let (replicas, mut got) = (office.rig.replicas.clone(), Vec::new());
    office.rig.run(4);
    office.rig.world.kill(replicas[2]);
    office.reply(thread, "first");
    if fetched_first {
        got = office.rig.letters(0, &mut source);
    }
    office.rig.world.kill(replicas[1]);
    office.rig.wipe(replicas[0]);
    office.rig.world.start(replicas[2]).unwrap();
    office.restore(&saved);
    office.rig.run(6);
    office.reply(thread, "second");
    assert!(!office.rig.denies(0, &source) && office.report().replies_queued == 1);
    office.rig.world.kill(office.desk);
    office.rig.world.start(replicas[1]).unwrap();
    office.rig.run(6);
    if fetched_between {
        got = office.rig.letters(0, &mut source);
    }
    office.rig.world.start(office.desk).unwrap();
    office.rig.run(10);
    got.extend(office.rig.letters(2, &mut source));
    office.restart();
    office.rig.run(6);
    assert!(office.rig.letters(0, &mut source).is_empty(), "each goes again only once");
    as_shown(got)
}

#[test]
fn both_replies_arrive_in_order_when_a_desk_is_restored_while_the_first_is_on_a_replica_that_is_away()
 {
    for (fetched_first, fetched_between) in [(true, false), (false, true), (false, false)] {
        let got = rival_replies(fetched_first, fetched_between);
        assert_eq!(got, ["first", "second"], "{fetched_first} {fetched_between}");
    }
}

#[test]
fn a_source_is_told_that_a_tip_was_read_though_the_replicas_lose_the_receipt() {
    let mut office = office();
    let (mut source, thread) = office.tip("tip");
    lose(&mut office, |office| {
        office.with(|desk, ada, io| desk.read(ada, thread, io)).unwrap();
        office.settle();
    });
    office.rig.run(10);
    let letters = office.rig.letters(2, &mut source);
    assert_eq!(letters.iter().flat_map(|letter| &letter.read).count(), 1);
}

#[test]
fn each_lost_reply_takes_one_letter() {
    let mut office = office();
    let (mut source, thread) = office.tip("tip");
    let texts = Vec::from_iter((0..12).map(|number| format!("reply {number}")));
    office.with(|desk, ada, io| desk.read(ada, thread, io)).unwrap();
    lose(&mut office, |office| texts.iter().for_each(|text| office.reply(thread, text)));
    office.rig.run(100);
    let letters = office.rig.letters(2, &mut source);
    assert!(letters.len() == texts.len(), "{} letters", letters.len());
    assert_eq!(Vec::from_iter(letters.into_iter().filter_map(|one| Some(one.reply?.text))), texts);
}

#[test]
fn a_lost_reply_goes_again_though_its_thread_has_since_grown_a_second_part() {
    let mut office = office();
    let (mut source, thread) = office.tip("tip");
    lose(&mut office, |office| {
        office.reply(thread, "lost");
        for _ in 0..34 {
            let long = office.rig.write(&mut source, &"x".repeat(65_000));
            assert!(office.rig.store(0, &long));
        }
        office.rig.run(10);
        assert_eq!(office.list(Folder::Inbox, "").threads.len(), 2);
    });
    office.rig.run(10);
    assert_eq!(office.rig.replies(2, &mut source), ["lost"]);
}

/// The source reads a reply. Then the replicas and the desk are all put back to before it.
fn put_back_past_a_reply(office: &mut Office) -> (lanternwire_message::Conversation, ThreadId) {
    let (mut source, thread) = office.tip("tip");
    office.with(|desk, ada, io| desk.read(ada, thread, io)).unwrap();
    office.rig.run(4);
    let saved = office.with(|desk, ada, io| desk.backup(ada, io)).unwrap();
    office.rig.run(4);
    let replicas = office.rig.replicas.clone();
    let old = Vec::from_iter(replicas.iter().map(|one| office.rig.world.disk(*one).clone()));
    office.reply(thread, "one");
    assert_eq!(office.rig.replies(0, &mut source), ["one"]);
    office.rig.world.kill(office.desk);
    replicas.iter().for_each(|one| office.rig.world.kill(*one));
    replicas.into_iter().zip(old).for_each(|(one, disk)| office.rig.restart_on(one, disk));
    office.restore(&saved);
    office.rig.run(6);
    (source, thread)
}

#[test]
fn the_replies_of_a_newsroom_that_was_put_back_are_shown_in_their_places() {
    let mut office = office();
    let (mut source, thread) = put_back_past_a_reply(&mut office);
    office.reply(thread, "two");
    office.reply(thread, "three");
    let mut got = office.rig.letters(0, &mut source);
    let follow_up = office.rig.write(&mut source, "follow-up");
    assert!(office.rig.store(0, &follow_up));
    office.rig.run(6);
    got.extend(office.rig.letters(0, &mut source));
    assert_eq!(as_shown(got), ["two", "three"]);
}

#[test]
fn the_first_reply_of_a_newsroom_that_was_put_back_arrives_though_the_source_never_writes_again() {
    let mut office = office();
    let (mut source, thread) = put_back_past_a_reply(&mut office);
    office.reply(thread, "two");
    office.rig.sleep(6 * DAY, office.desk);
    office.rig.run(10);
    assert_eq!(office.rig.replies(0, &mut source), ["two"], "a confirmed reply never came");
}

#[test]
fn the_first_reply_arrives_though_the_desks_whole_folder_was_put_back_with_the_replicas() {
    let mut office = office();
    office.rig.sleep(6 * DAY, office.desk);
    let (mut source, thread) = office.tip("tip");
    office.with(|desk, ada, io| desk.read(ada, thread, io)).unwrap();
    office.rig.run(8);
    let mut nodes = Vec::from_iter(office.rig.replicas.iter().map(|one| one.0));
    nodes.push(office.desk.0);
    let old = Vec::from_iter(nodes.iter().map(|one| office.rig.world.disk(*one).clone()));
    office.reply(thread, "one");
    assert_eq!(office.rig.replies(0, &mut source), ["one"]);
    nodes.iter().for_each(|one| office.rig.world.kill(*one));
    nodes.into_iter().zip(old).for_each(|(one, disk)| office.rig.restart_on(one, disk));
    office.rig.run(8);
    office.reply(thread, "two");
    office.rig.sleep(6 * DAY, office.desk);
    office.rig.run(10);
    assert_eq!(office.rig.replies(0, &mut source), ["two"], "a confirmed reply never came");
}

#[test]
fn a_reply_takes_one_letter_however_many_replicas_restarted_while_the_desk_was_closed() {
    const ERA: u64 = 300;
    for restarted in [1, 2] {
        let mut rig = Rig::new(Params { keep_rounds: 6 * ERA, ..Params::default() });
        let (disk, _) = crate::office::new_desk(&mut rig);
        let mut office = crate::office::office_on(rig, disk, "ada", PASSPHRASE);
        office.rig.run(ERA);
        let (mut source, thread) = office.tip("tip");
        office.rig.world.kill(office.desk);
        for place in 0..restarted {
            office.rig.world.kill(office.rig.replicas[place]);
            office.rig.world.start(office.rig.replicas[place]).unwrap();
        }
        office.rig.run(8);
        office.rig.world.start(office.desk).unwrap();
        office.with(|desk, ada, io| desk.read(ada, thread, io)).unwrap();
        office.reply(thread, "reply");
        office.rig.run(2 * ERA);
        assert_eq!(office.rig.letters(0, &mut source).len(), 1);
    }
}

#[test]
fn a_receipt_of_a_newsroom_that_was_put_back_comes_once() {
    let mut office = office();
    let (mut source, thread) = put_back_past_a_reply(&mut office);
    office.take_over();
    let tip = office.rig.write(&mut source, "follow-up");
    assert!(office.rig.store(0, &tip));
    office.rig.run(4);
    office.with(|desk, ada, io| desk.read(ada, thread, io)).unwrap();
    office.settle();
    let letters = office.rig.letters(0, &mut source);
    assert!(matches!(&letters[..], [only] if only.read.contains(&tip.id.start())), "{letters:?}");
    office.rig.switch_off(6 * DAY, office.desk);
    office.rig.run(10);
    office.restart();
    office.rig.run(10);
    assert!(office.rig.letters(0, &mut source).is_empty());
}

#[test]
fn a_reply_that_was_queued_in_a_backup_waits_until_that_is_put_to_use_and_is_never_shown_twice() {
    let mut office = office();
    let (mut source, thread) = office.tip("tip");
    let saved = office.with(|desk, ada, io| {
        desk.reply(ada, thread, "at noon", io).and_then(|_| desk.backup(ada, io)).unwrap()
    });
    office.settle();
    assert_eq!(office.rig.replies(0, &mut source), ["at noon"]);
    (0..4).for_each(|_| office.leap(20));
    office.restore(&saved);
    office.rig.run(10);
    assert_eq!(office.states(thread)[1], State::Queued, "a backup that is only tried has sent it");
    office.with(|desk, ada, io| desk.rotate(ada, io)).unwrap();
    office.settle();
    assert_eq!(office.states(thread)[1], State::Stored);
    let letters = office.rig.letters(0, &mut source);
    assert!(!letters.is_empty() && letters.iter().all(|one| one.reply.is_none()), "{letters:?}");
}

#[test]
fn a_restored_desk_counts_its_queued_replies_and_sends_them_ahead_of_a_new_one() {
    let mut office = office();
    let (mut source, thread) = office.tip("tip");
    let saved = office.with(|desk, ada, io| {
        desk.reply(ada, thread, "come", io).unwrap();
        desk.backup(ada, io).unwrap()
    });
    office.restore(&saved);
    let counted = office.report().replies_queued;
    office.reply(thread, "do not come");
    let replies = office.rig.replies(0, &mut source);
    assert_eq!((counted, replies), (1, vec!["come".to_owned(), "do not come".to_owned()]));
    assert_eq!(office.report().replies_queued, 0);
}
