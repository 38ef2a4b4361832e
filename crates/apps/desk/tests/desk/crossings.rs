//! Replies and tips that were written without sight of each other.

use lanternwire_message::{Answered, Conversation};

use super::*;

fn crossed(office: &mut Office, thread: ThreadId) -> Vec<bool> {
    let view = office.with(|desk, ada, _| desk.thread(ada, thread)).unwrap();
    view.messages.iter().map(|one| one.crossed).collect()
}

/// What each new reply tells the phone of its place.
fn answers(office: &mut Office, source: &mut Conversation) -> Vec<Option<Answered>> {
    let letters = office.rig.letters(0, source).into_iter();
    letters.filter_map(|one| Some(one.reply?.answers)).collect()
}

#[test]
fn a_reply_stands_ahead_of_a_tip_that_its_writer_has_not_been_shown() {
    let mut office = office();
    let (mut source, thread) = office.tip("may I ring?");
    office.follow_up(&mut source, "may I name you?");
    office.reply(thread, "yes");
    office.restart();
    let view = office.with(|desk, ada, io| desk.read(ada, thread, io)).unwrap();
    office.reply(thread, "no");
    assert_eq!(office.texts(thread), ["may I ring?", "yes", "may I name you?", "no"]);
    assert_eq!(crossed(&mut office, thread), [false, false, true, false]);
    let tips = [(0, 0), (1, 2)].map(|(tip, at)| Some(Answered::tip(tip, view.messages[at].id)));
    assert_eq!(answers(&mut office, &mut source), tips);
}

#[test]
fn a_tip_is_marked_if_its_source_had_not_fetched_the_reply_above_it() {
    let mut office = office();
    let (mut source, thread) = office.tip("tip");
    office.reply(thread, "may we name you?");
    office.follow_up(&mut source, "yes");
    office.rig.letters(0, &mut source);
    office.follow_up(&mut source, "no");
    assert_eq!(crossed(&mut office, thread), [false, false, true, false]);
    let view = office.with(|desk, ada, _| desk.thread(ada, thread)).unwrap();
    assert_eq!(Format::Txt.write(&[view]).matches("before the source had the reply").count(), 1);
}

/// Brings back the only deleted thread.
fn rejoin(office: &mut Office) {
    let deleted = office.list(Folder::Deleted, "").threads[0].id;
    office.undelete(deleted);
}

#[test]
fn so_is_one_that_came_while_that_replys_thread_was_deleted() {
    for had_the_reply in [false, true] {
        let mut office = office();
        let (mut source, thread) = office.tip("tip");
        office.reply(thread, "may we name you?");
        office.delete(thread);
        if had_the_reply {
            office.rig.letters(0, &mut source);
        }
        office.follow_up(&mut source, "yes");
        assert_eq!(crossed(&mut office, thread), [false], "no reply is above it yet");
        rejoin(&mut office);
        assert_eq!(crossed(&mut office, thread), [false, false, !had_the_reply]);
    }
}

#[test]
fn and_one_that_opens_the_next_part_of_a_long_thread() {
    let mut office = office();
    let [_, second] = deletion::long_thread(&mut office, Change::Junk(false));
    assert_eq!(crossed(&mut office, second), [true]);
}

#[test]
fn a_reply_follows_the_tip_that_its_writer_read_before_two_threads_were_joined() {
    let mut office = office();
    let (mut source, thread) = office.tip("tip");
    office.follow_up(&mut source, "may I ring?");
    office.with(|desk, ada, io| desk.read(ada, thread, io)).unwrap();
    office.delete(thread);
    office.follow_up(&mut source, "shall I take them?");
    office.with(|desk, ada, io| desk.read(ada, thread, io)).unwrap();
    rejoin(&mut office);
    office.reply(thread, "no");
    assert_eq!(office.texts(thread), ["tip", "may I ring?", "shall I take them?", "no"]);
}

#[test]
fn a_reply_that_is_held_for_a_colleagues_shows_every_tip_that_it_will_stand_below() {
    let mut office = office();
    let (bo, (mut source, thread)) = (office.hire_bo(), office.tip("may I ring?"));
    office.follow_up(&mut source, "shall I take them?");
    office.with(|desk, ada, io| desk.read(ada, thread, io)).unwrap();
    office.reply(thread, "I will ask Bo");
    office.follow_up(&mut source, "later");
    let shown =
        office.with(|desk, _, io| desk.hold_reply(&bo, thread, "yes", io)).unwrap().messages;
    assert_eq!(
        Vec::from_iter(shown.into_iter().map(|one| one.text)),
        ["shall I take them?", "I will ask Bo"]
    );
}

#[test]
fn a_restored_desk_puts_a_reply_where_the_phone_will_below_one_that_only_the_mailbox_has() {
    reply_after_a_restore(true);
}

#[test]
fn so_does_one_that_replies_before_it_has_read_the_mailboxs_letters() {
    reply_after_a_restore(false);
}

fn reply_after_a_restore(has_read_letters: bool) {
    let mut office = office();
    let (mut source, thread) = office.tip("first");
    let backup = office.backup();
    office.follow_up(&mut source, "second");
    office.with(|desk, ada, io| desk.read(ada, thread, io)).unwrap();
    office.reply(thread, "lost with the desk");
    office.restore(&backup);
    if !has_read_letters {
        office.restart();
    }
    office.reply(thread, "answer");
    assert_eq!(office.texts(thread), ["first", "second", "answer"], "the phone puts it last");
}

#[test]
fn so_does_one_that_replies_before_it_has_fetched_the_tip_that_was_answered() {
    let mut office = office();
    let (mut source, thread) = office.tip("first");
    let mut disk = MemoryDisk::new();
    Desk::unpack(&office.backup(), &mut disk).unwrap();
    office.follow_up(&mut source, "second");
    office.with(|desk, ada, io| desk.read(ada, thread, io)).unwrap();
    office.reply(thread, "lost with the desk");
    office.follow_up(&mut source, "third");
    office.rig.restart_on(office.desk, disk);
    office.reply(thread, "answer");
    assert_eq!(office.texts(thread), ["first", "second", "answer", "third"]);
    assert_eq!(crossed(&mut office, thread), [false, false, false, true]);
}

#[test]
fn so_does_one_that_replies_after_the_lost_desks_reply_has_expired() {
    reply_after_an_expiry(true);
}

#[test]
fn so_does_one_that_replies_after_that_and_before_it_has_read_the_notes() {
    reply_after_an_expiry(false);
}

fn reply_after_an_expiry(has_read_notes: bool) {
    let mut office = office();
    let (mut source, thread) = office.tip("first");
    office.follow_up(&mut source, "second");
    let backup = office.backup();
    office.with(|desk, ada, io| desk.read(ada, thread, io)).unwrap();
    office.reply(thread, "lost with the desk");
    office.rig.sleep(37 * DAY, office.desk);
    office.restore(&backup);
    if !has_read_notes {
        let mut disk = MemoryDisk::new();
        Desk::unpack(&backup, &mut disk).unwrap();
        office.rig.restart_on(office.desk, disk);
    }
    office.reply(thread, "answer");
    assert_eq!(office.texts(thread), ["first", "second", "answer"], "the phone puts it last");
    let second = office.with(|desk, ada, _| desk.thread(ada, thread)).unwrap().messages[1].id;
    let told = answers(&mut office, &mut source);
    assert_eq!(told, [Some(Answered::tip(1, second))], "so does one that missed the other reply");
}

#[test]
fn a_backups_queued_reply_keeps_its_place_though_later_tips_have_been_answered_since() {
    let mut office = office();
    let (mut source, thread) = office.tip("first");
    office.follow_up(&mut source, "second");
    office.with(|desk, ada, io| desk.reply(ada, thread, "answer", io)).unwrap();
    let backup = office.backup();
    office.settle();
    office.with(|desk, ada, io| desk.read(ada, thread, io)).unwrap();
    office.reply(thread, "lost with the desk");
    office.rig.sleep(37 * DAY, office.desk);
    office.restore(&backup);
    office.with(|desk, _, _| desk.put_to_use());
    office.settle();
    assert_eq!(office.states(thread)[1], State::Stored);
}

#[test]
fn a_tip_that_comes_while_a_thread_is_being_printed_stays_unread_and_unseen() {
    let mut office = office();
    let (mut source, thread) = office.tip("first");
    office.follow_up(&mut source, "second");
    let showing =
        office.with(|desk, ada, _| desk.showing(ada, &[desk.thread(ada, thread).unwrap()], true));
    office.follow_up(&mut source, "third");
    office.with(|desk, ada, io| desk.note_showing(ada, &showing.unwrap(), io)).unwrap();
    office.reply(thread, "answer");
    assert_eq!(office.states(thread), [State::Read, State::Read, State::Stored, State::Unread]);
}
