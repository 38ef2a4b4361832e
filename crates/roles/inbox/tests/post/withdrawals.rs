//! Erasing a reply that waits in a former desk's table.

use lanternwire_message::{Conversation, MessageId};
use lanternwire_rig::newsroom::Rig;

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

fn erase_the_first(rig: &mut Rig, desk: &Desk) {
    rig.world.with(desk.node, |reader, io| {
        reader.inbox.mark_deleted(MessageId([1; 16]));
        reader.inbox.ask(io.now.steady);
    });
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

/// A known issue.
#[test]
#[should_panic(expected = "the erased reply came")]
fn so_it_does_while_the_heir_stays_locked() {
    erase_what_is_inherited(false);
}

fn erase_what_is_inherited(is_heir_unlocked: bool) {
    let (mut rig, desk, mut source) = with_replies(&["erased"]);
    take_over(&mut rig, &desk);
    rig.announce(&source);
    rig.run(12);
    let heir = desk.keys.borrow().stored.clone();
    rig.wipe(desk.node);
    erase_the_first(&mut rig, &desk);
    if is_heir_unlocked {
        desk.keys.borrow_mut().next = heir;
        rig.wipe(desk.node);
        rig.run(12);
    }
    assert!(rig.replies(0, &mut source).is_empty(), "the erased reply came");
}
