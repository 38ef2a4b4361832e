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
fn a_desk_that_is_shut_out_neither_withdraws_a_reply_nor_posts_one() {
    let (mut rig, desk, mut source) = with_replies(&["erased", "kept"]);
    take_over(&mut rig, &desk);
    rig.wipe(desk.node);
    desk.reply(&mut rig, 3, "queued");
    erase_the_first(&mut rig, &desk);
    assert_eq!(rig.replies(0, &mut source), ["erased", "kept"]);
    assert_eq!(desk.replies_stored(), 2);
}
