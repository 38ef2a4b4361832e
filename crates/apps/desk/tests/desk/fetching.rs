//! When a desk may say that it has everything, and what a reply or a note does to what came before.

use lanternwire_machine::Duration;

use lanternwire_message::{Conversation, SealedTip, period_rounds};

use super::*;

#[test]
fn a_desk_that_is_asked_is_idle_only_once_it_has_the_tips_that_were_stored_by_then() {
    let mut office = office();
    for count in 1..=3 {
        office.rig.tip(0, "tip");
        office.with(|desk, _, io| desk.ask(io));
        while !office.with(|desk, _, _| desk.is_idle()) {
            office.rig.world.run_for(Duration::from_millis(1));
        }
        assert_eq!(office.list(Folder::All, "").total, count);
    }
}

#[test]
fn a_desk_whose_replicas_have_gone_silent_is_not_idle() {
    let mut office = office();
    office.rig.replicas.clone()[1..].iter().for_each(|one| office.rig.world.kill(*one));
    office.rig.run(6);
    assert!(!office.with(|desk, _, _| desk.is_idle() || desk.has_fetched_all()));
}

#[test]
fn a_reply_leaves_a_follow_up_that_nobody_has_opened_unread() {
    let mut office = office();
    let (mut source, thread) = office.tip("first");
    office.with(|desk, ada, io| desk.read(ada, thread, io)).unwrap();
    office.follow_up(&mut source, "do not publish");
    office.reply(thread, "we publish tomorrow");
    assert_eq!(office.states(thread), [State::Read, State::Stored, State::Unread]);
    assert_eq!(office.previews(Folder::Unread, ""), ["do not publish"]);
    let letters = office.rig.letters(0, &mut source);
    assert_eq!(letters.iter().map(|letter| letter.read.len()).sum::<usize>(), 1);
}

#[test]
fn a_colleagues_line_stays_theirs_however_often_another_adds_to_the_notes() {
    let mut office = office();
    let (_, thread) = office.tip("tip");
    let bo = Member::new("Bo", PASSPHRASE, false).unwrap();
    office.with(|desk, ada, io| desk.add_member(ada, bo, io)).unwrap();
    office.change(thread, Change::Notes("Never phone.".into()));
    let disk = office.disk();
    let bo = office.opens(disk, "Bo", PASSPHRASE).unwrap();
    let mut note = |text: &str| {
        office.restart();
        office.with(|desk, _, io| desk.change(&bo, &[thread], Change::Notes(text.into()), io))
    };
    note("Never phone.\nAsked.").unwrap();
    assert!(matches!(note("Received."), Err(Error::ColleaguesNotes)));
    note("Never phone.\nReceived.").unwrap();
    assert!(matches!(note("Received."), Err(Error::ColleaguesNotes)));
}

#[test]
fn a_late_tip_stands_before_its_correction_though_that_has_been_read_and_answered() {
    let mut office = office();
    let (mut source, thread) = office.tip("first");
    let late = office.rig.write(&mut source, "it was Smith");
    office.follow_up(&mut source, "it was not");
    office.with(|desk, ada, io| desk.read(ada, thread, io)).unwrap();
    office.reply(thread, "who?");
    assert!(office.rig.store(0, &late));
    office.rig.run(2);
    assert_eq!(office.texts(thread), ["first", "it was Smith", "it was not", "who?"]);
    assert_eq!(office.previews(Folder::Unread, ""), ["it was Smith"]);
}

/// A second sealing of a tip that has no stamp.
fn seal_again(office: &mut Office, by: &Conversation, first: &SealedTip, text: &str) -> SealedTip {
    let (params, card) = (office.rig.params, office.rig.keys().card(MAILBOX).unwrap().clone());
    by.seal(&params, &card, by.heading_of(&params, first, 0), text, &mut office.rig.rng)
}

#[test]
fn both_sealings_of_an_earlier_releases_tip_make_one_in_either_order_and_after_a_restore() {
    for is_reversed in [false, true] {
        let mut office = office();
        let mut source = office.rig.conversation();
        let first = office.rig.write(&mut source, "tip");
        let mut both = [first.clone(), seal_again(&mut office, &source, &first, "tip")];
        both.rotate_left(is_reversed.into());
        assert!(office.rig.store(0, &both[0]));
        office.rig.run(4);
        let saved = office.backup();
        assert!(office.rig.store(0, &both[1]));
        office.rig.run(4);
        assert_eq!(office.texts(source.thread()), ["tip"]);
        office.restore(&saved);
        assert_eq!(office.texts(source.thread()), ["tip"]);
    }
}

#[test]
fn a_stranger_who_knows_a_tips_name_cannot_have_it_dropped_as_a_copy() {
    let mut office = office();
    let (mut source, stranger) = (office.rig.conversation(), office.rig.conversation());
    let tip = office.rig.write(&mut source, "tip");
    for sealed in [seal_again(&mut office, &stranger, &tip, "forged"), tip] {
        assert!(office.rig.store(0, &sealed));
        office.rig.run(4);
    }
    assert_eq!(office.texts(source.thread()), ["tip"]);
}

fn lose_every_disk(office: &mut Office) {
    office.rig.run(4);
    office.rig.replicas.clone().into_iter().for_each(|replica| office.rig.wipe(replica));
    office.rig.run(20);
}

#[test]
fn phones_are_asked_for_their_tips_after_a_fourth_loss_in_five_days() {
    let mut office = office();
    let serial = |office: &Office| office.rig.keys().card(MAILBOX).unwrap().serial;
    for loss in 1..=4 {
        let before = serial(&office);
        lose_every_disk(&mut office);
        assert!(serial(&office) > before, "no new card follows loss {loss}");
    }
}

#[test]
fn the_digest_tells_of_lost_tips_that_wait_for_a_rotation() {
    let mut office = office();
    for losses in 1..=7 {
        lose_every_disk(&mut office);
        let digest = office.with(|desk, ada, io| desk.digest(ada, io.now.steady)).unwrap();
        assert_eq!(digest.contains("Lost tips are still to come"), losses == 7, "{digest}");
    }
}

#[test]
fn a_desk_says_when_the_mailbox_has_lost_tips_too_often_to_ask_for_them_until_it_is_rotated() {
    let mut office = office();
    for losses in 1..=7 {
        lose_every_disk(&mut office);
        assert_eq!(office.warns("keeps losing its mail"), losses == 7);
    }
    office.with(|desk, ada, io| desk.rotate(ada, io)).unwrap();
    office.rig.run(8);
    assert!(!office.with(|desk, _, _| desk.awaits_lost_tips()));
}

fn unread_in_the_digest(office: &mut Office) -> String {
    let digest = office.with(|desk, ada, io| desk.digest(ada, io.now.steady)).unwrap();
    let line = digest.lines().find_map(|line| line.strip_prefix("Unread threads"));
    line.unwrap().trim().into()
}

#[test]
fn the_digest_gives_no_count_as_whole_while_tips_may_be_missing() {
    let hindrances: [fn(&mut Office); 4] = [
        Office::restart,
        |office| {
            office.rig.world.partition([office.desk.0]);
            office.rig.run(4 * period_rounds(&office.rig.params));
        },
        // As a machine that has slept, and has yet to hear of it.
        |office| {
            let sleep = 4 * period_rounds(&office.rig.params);
            office.rig.world.pause(office.desk, office.rig.params.rounds(sleep));
            office.rig.world.partition([office.desk.0]);
            office.rig.run(sleep);
        },
        |office| {
            let copy = office.disk();
            office.with(|desk, ada, io| desk.rotate(ada, io)).unwrap();
            office.rig.run(6);
            office.swap(copy);
        },
    ];
    for (case, hinder) in hindrances.into_iter().enumerate() {
        let mut office = office();
        office.tip("tip");
        assert_eq!(unread_in_the_digest(&mut office), "1");
        hinder(&mut office);
        assert_eq!(unread_in_the_digest(&mut office), "1 or more", "case {case}");
    }
}
