//! Erasing a reply that waits in a former desk's table.

use lanternwire_inbox::DeskKeys;
use lanternwire_message::{Conversation, MessageId, Withdrawn};
use lanternwire_protocol::NewsroomCard;
use lanternwire_rig::newsroom::{MAILBOX, Rig};

use crate::tables::take_over;
use crate::{Desk, newsroom_with, quick};

fn with_replies(texts: &[&str]) -> (Rig, Desk, Conversation) {
    let (mut rig, desk) = newsroom_with(quick());
    let source = rig.tip(0, "tip");
    rig.run(2);
    (1..).zip(texts).for_each(|(id, text)| desk.reply(&mut rig, id, text));
    rig.run(2);
    (rig, desk, source)
}

fn begin_erasing(rig: &mut Rig, desk: &Desk, replies: u8) {
    rig.world.with(desk.node, |reader, io| {
        (1..=replies).for_each(|id| reader.inbox.mark_deleted(MessageId([id; 16])));
        reader.inbox.ask(io.now.steady);
    });
}

fn erase_the_first(rig: &mut Rig, desk: &Desk) {
    erase(rig, desk, 1);
}

fn erase(rig: &mut Rig, desk: &Desk, replies: u8) {
    begin_erasing(rig, desk, replies);
    let (node, patience) = (desk.node, rig.params.rounds(12));
    assert!(rig.world.run_until(patience, |world| world.get(node).unwrap().inbox.is_idle()));
    rig.world.kill(node);
    rig.run(2);
}

#[test]
fn an_erasure_withdraws_a_reply_from_a_former_desks_table() {
    for texts in [&["erased"][..], &["erased", "kept"]] {
        let (mut rig, desk, mut source) = with_replies(texts);
        take_over(&mut rig, &desk);
        let thread = desk.tips()[0].thread.clone();
        rig.world.with(desk.node, |reader, _| reader.inbox.serve(&thread, 0));
        erase_the_first(&mut rig, &desk);
        assert_eq!(rig.replies(0, &mut source), texts[1..], "the erased reply came");
    }
}

#[test]
fn a_displaced_desk_withdraws_a_reply_from_its_own_table_and_posts_no_new_one() {
    let (mut rig, desk, mut source) = with_replies(&["erased", "kept"]);
    take_over(&mut rig, &desk);
    rig.wipe(desk.node);
    desk.reply(&mut rig, 3, "queued");
    erase_the_first(&mut rig, &desk);
    assert_eq!(rig.replies(0, &mut source), ["kept"]);
    assert_eq!(desk.replies_stored(), 2);
}

#[test]
fn a_displaced_desks_erasure_withdraws_the_copy_that_its_heir_has_posted() {
    erase_what_is_inherited(true);
}

#[test]
fn so_it_does_while_the_heir_stays_locked() {
    erase_what_is_inherited(false);
}

/// Leaves the displaced desk running. Returns the keys of its heir, which has posted copies.
fn inherited(texts: &[&str]) -> (Rig, Desk, Conversation, Option<DeskKeys>) {
    let (mut rig, desk, source) = with_replies(texts);
    take_over(&mut rig, &desk);
    rig.announce(&source);
    rig.run(12);
    let heir = desk.keys.borrow().stored.clone();
    rig.wipe(desk.node);
    (rig, desk, source, heir)
}

fn unlock_the_heir(rig: &mut Rig, desk: &Desk, heir: Option<DeskKeys>) {
    desk.keys.borrow_mut().next = heir;
    rig.wipe(desk.node);
    rig.run(12);
}

fn card(rig: &Rig) -> NewsroomCard {
    rig.keys().card(MAILBOX).unwrap().clone()
}

fn erase_what_is_inherited(is_heir_unlocked: bool) {
    let (mut rig, desk, mut source, heir) = inherited(&["erased"]);
    erase_the_first(&mut rig, &desk);
    if is_heir_unlocked {
        unlock_the_heir(&mut rig, &desk, heir);
    }
    assert!(rig.replies(0, &mut source).is_empty(), "the erased reply came");
}

#[test]
fn it_does_whenever_the_displaced_desk_crashes_on_the_way_and_spares_other_replies() {
    for steps in 0..16 {
        let (mut rig, desk, mut source, _) = inherited(&["erased", "kept"]);
        rig.run(8);
        begin_erasing(&mut rig, &desk, 1);
        rig.world.run_for(rig.params.round() / 8 * steps);
        rig.wipe(desk.node);
        erase_the_first(&mut rig, &desk);
        assert_eq!(rig.replies(0, &mut source), ["kept"], "after {steps} steps");
    }
}

#[test]
fn the_heir_keeps_its_key_and_its_tips_and_its_next_card_withdraws_the_same() {
    let (mut rig, desk, _, heir) = inherited(&["erased"]);
    let before = card(&rig);
    erase_the_first(&mut rig, &desk);
    let after = card(&rig);
    let (serial, annex) = (before.serial + 1, after.annex.clone());
    assert_eq!(after, NewsroomCard { serial, annex, ..before });
    rig.tip(0, "for the heir");
    unlock_the_heir(&mut rig, &desk, heir);
    assert!(desk.shown().contains(&"for the heir".into()) && card(&rig) == after);
    rig.world.with(desk.node, |reader, _| reader.inbox.rotate());
    rig.run(12);
    assert!(card(&rig).reading_key != after.reading_key && card(&rig).annex == after.annex);
}

#[test]
fn a_card_withdraws_thirty_replies_and_any_more_go_when_the_heir_is_unlocked() {
    let (mut rig, desk, mut source, heir) = inherited(&["erased"; Withdrawn::MOST + 1]);
    erase(&mut rig, &desk, Withdrawn::MOST as u8 + 1);
    assert_eq!(rig.replies(0, &mut source.clone()).len(), 1);
    unlock_the_heir(&mut rig, &desk, heir);
    assert!(rig.replies(0, &mut source).is_empty());
}
