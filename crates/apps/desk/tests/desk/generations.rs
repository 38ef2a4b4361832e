//! One desk at a time: which copy writes, and what the offline keys do.

use lanternwire_crypto::{Identity, Secret};
use lanternwire_machine::{Input, Machine};
use lanternwire_post::talk::Talk;
use lanternwire_protocol::codec;
use lanternwire_protocol::wire::Message;
use lanternwire_world::Fate;

use super::*;
use keys::{alarm, card, rotate};
use office::new_desk;

fn lose_everything_but_the_offline_keys(office: &mut Office) {
    let (disk, login) = new_desk(&mut office.rig);
    office.swap(disk);
    office.ada = login;
}

#[test]
fn a_desks_keys_hold_neither_offline_key() {
    let mut rig = Rig::new(Params::default());
    let keys = DeskKeys::generate(&rig.root(), &mut rig.rng).with_recovery_key(&RECOVERY);
    let backup = keys.back_up(&mut rig.rng).unwrap().0;
    let stored = borsh::to_vec(&(keys, backup)).unwrap();
    assert!(stored.windows(32).all(|bytes| bytes != rig.root().seed() && bytes != RECOVERY.0));
}

#[test]
fn of_two_copies_only_the_first_to_be_used_goes_on_until_the_other_takes_over() {
    let mut office = office();
    let (mut source, thread) = office.tip("tip");
    let copy = office.disk();
    office.restart();
    office.reply(thread, "the first's");
    let first = office.swap(copy);
    office.reply(thread, "the copy's");
    office.tip("later");
    assert_eq!((office.report().line, office.report().replies_queued), (Line::LeftBehind, 1));
    assert_eq!(office.list(Folder::Unread, "later").total, 1);
    assert!(office.with(|desk, _, _| desk.is_idle() && desk.missing_tips().is_none()));
    assert_eq!(office.rig.replies(0, &mut source), ["the first's"]);

    office.take_over();
    office.settle();
    assert_eq!(office.rig.replies(0, &mut source), ["the copy's"]);
    office.swap(first);
    assert_eq!(office.report().line, Line::LeftBehind);
}

#[test]
fn a_tip_that_a_copy_has_shown_is_not_new_at_a_restored_desk_whether_that_copy_took_over_or_not() {
    for takes_over in [true, false] {
        let mut office = office();
        let (saved, copy) = (office.backup(), office.disk());
        office.restart();
        office.settle();
        office.swap(copy);
        let (_, thread) = office.tip("tip");
        assert_eq!(office.report().line, Line::LeftBehind);
        assert_eq!(office.states(thread), [State::Unread]);
        if takes_over {
            office.take_over();
            office.settle();
        }
        office.restore(&saved);
        office.settle();
        assert_eq!(office.states(thread), [State::Recovered]);
    }
}

#[test]
fn a_tried_backup_has_its_showings_noted_and_erases_nothing_at_the_desk_until_it_takes_over() {
    for takes_over in [false, true] {
        let mut office = office();
        let (saved, desk) = (office.backup(), office.disk());
        office.restore(&saved);
        let [(_, erased), (_, kept)] = ["erased", "kept"].map(|text| office.tip(text));
        office.erase(erased);
        office.tip("it makes another note");
        if takes_over {
            office.take_over();
            office.settle();
        }
        office.swap(desk);
        office.settle();
        assert_eq!(office.states(kept), [State::Recovered]);
        assert_eq!(office.list(Folder::Unread, "erased").total, usize::from(!takes_over));
    }
}

#[test]
fn a_restored_desk_sends_its_mailbox_nothing_but_requests_and_notes() {
    let mut office = office();
    let saved = office.backup();
    let (_, thread) = office.tip("tip");
    office.rig.world.kill(office.desk);
    office.rig.run(1);
    let desk = office.desk.0;
    office.rig.world.watch(move |passing| {
        if let (true, Ok(Message::Private(talk))) =
            (passing.from == desk, codec::decode(passing.bytes))
        {
            let talk = Talk::decode(&talk).unwrap();
            let is_request = matches!(
                talk,
                Talk::List { .. } | Talk::Fetch { .. } | Talk::WantNote(_) | Talk::WantPage { .. }
            );
            assert!(is_request || matches!(talk, Talk::Note(_)), "{talk:?}");
        }
        Fate::Pass
    });
    office.restore(&saved);
    office.tip("later");
    office.with(|desk, ada, io| desk.read(ada, thread, io)).unwrap();
    office.erase(thread);
    office.settle();
    assert_eq!(office.previews(Folder::Unread, ""), ["later"]);
    assert!(office.with(|desk, _, _| desk.is_idle()) && office.warns("only reads"));
}

/// Records all that the desk writes to one replica, as a thief's program could write it.
fn writes(office: &mut Office) -> Vec<lanternwire_machine::Bytes> {
    let (desk, all) = (office.desk.0, std::rc::Rc::<std::cell::RefCell<Vec<_>>>::default());
    let held = all.clone();
    office.rig.world.watch(move |passing| {
        let Ok(Message::Private(talk)) = codec::decode(passing.bytes) else { return Fate::Pass };
        let talk = Talk::decode(&talk).filter(|_| passing.from == desk);
        if !matches!(talk, Some(Talk::Note(_) | Talk::Table(_) | Talk::Keys { .. })) {
            return Fate::Pass;
        }
        held.borrow_mut().push(passing.bytes.to_vec().into());
        Fate::Lose
    });
    office.tip("it makes a note");
    office.with(|desk, ada, io| desk.rotate(ada, io)).unwrap();
    office.rig.run(6);
    office.rig.world.watch(|_| Fate::Pass);
    all.take()
}

#[test]
fn replicas_refuse_writes_under_an_earlier_token_or_generation() {
    for case in ["the present", "an earlier token", "an earlier generation"] {
        let mut office = office();
        let (from, earlier) = (office.rig.desk_id(), writes(&mut office));
        match case {
            "the present" => {}
            "an earlier token" => office.take_over(),
            _ => _ = office.succeed(RECOVERY),
        }
        office.rig.world.kill(office.desk);
        let replica = office.rig.replicas[0];
        let mut is_answered = false;
        office.rig.world.with(replica, |replica, io| {
            earlier.into_iter().for_each(|bytes| replica.handle(Input::Peer { from, bytes }, io));
            let is_answer = |action: &_| matches!(action, lanternwire_machine::Action::Send { to, .. } if *to == from);
            is_answered = io.actions.iter().any(is_answer);
        });
        assert_eq!(is_answered, case == "the present", "{case}");
    }
}

#[test]
fn one_command_with_the_offline_keys_shuts_out_a_thief_who_has_taken_over() {
    let mut office = office();
    let (mut source, thread) = office.tip("tip");
    office.reply(thread, "before");
    let real = office.disk();
    office.restart();
    let stolen = office.backup();
    rotate(&mut office);
    let thief = office.swap(real);
    office.rig.tip(0, "sealed to the thief's key");
    assert!(alarm(&mut office));

    assert!(office.succeed(RECOVERY));
    office.tip("later");
    office.reply(thread, "after");
    assert_eq!(office.list(Folder::All, "").total, 3);
    assert_eq!(office.rig.replies(0, &mut source), ["before", "after"]);
    let (before, real) = (card(&office), office.swap(thief));
    for _ in 0..2 {
        assert!(matches!(
            office.with(|desk, ada, io| desk.take_over(ada, io)),
            Err(Error::NeedsRoot)
        ));
        assert_eq!((office.list(Folder::All, "").total, alarm(&mut office)), (1, true));
        office.restore(&stolen);
    }
    office.swap(real);
    assert_eq!((card(&office), office.report().read_only), (before, None));
}

#[test]
fn so_it_does_while_the_thief_keeps_the_desks_links() {
    for goes_on in [true, false] {
        let mut office = office();
        let (copy, real, id) = (office.disk(), office.desk, office.rig.desk_id());
        let mut office = office::office_on(office.rig, copy, "ada", PASSPHRASE);
        rotate(&mut office);
        office.tip("sealed to the thief's key");
        let thief = std::mem::replace(&mut office.desk, real);
        office.rig.run(8);
        assert_eq!(office.report().line, Line::MailboxUnreachable);

        let offline = Offline { root: office.rig.root(), recovery: Some(RECOVERY) };
        office.with(|desk, ada, io| desk.visit(ada, &offline, io)).unwrap();
        office.rig.run(4);
        if !goes_on {
            office.rig.run(16);
            assert_eq!(office.rig.world.node_of(id), Some(real.0), "it is itself again");
            continue;
        }
        assert!(office.with(|desk, _, _| desk.is_idle()) && office.succeed(RECOVERY));
        office.tip("later");
        assert_eq!((office.list(Folder::All, "").total, alarm(&mut office)), (2, false));
        office.desk = thief;
        office.restart();
        office.rig.run(6);
        assert_eq!((office.list(Folder::All, "").total, alarm(&mut office)), (1, true));
    }
}

#[test]
fn a_new_desk_opens_what_the_lost_one_could_and_serves_its_replies_from_one_table() {
    let mut office = office();
    let (mut source, thread) = office.tip("shown");
    office.reply(thread, "the lost desk's");
    let (_, erased) = office.tip("erased");
    office.erase(erased);
    office.settle();
    let name = office.list(Folder::All, "").threads[0].name.clone();
    rotate(&mut office);
    office.rig.world.kill(office.desk);
    let waiting = office.rig.tip(0, "waiting").thread();

    lose_everything_but_the_offline_keys(&mut office);
    assert!(office.succeed(RECOVERY));
    assert_eq!(
        (office.states(thread), office.states(waiting)),
        (vec![State::Recovered], vec![State::Unread])
    );
    assert_eq!((office.list(Folder::All, "").total, office.list(Folder::All, &name).total), (2, 1));
    office.reply(thread, "the new one's");
    assert_eq!(lanternwire_message::take_overs(card(&office).serial), 0);
    assert_eq!(office.rig.replies(0, &mut source), ["the lost desk's", "the new one's"]);
}

#[test]
fn a_new_recovery_key_takes_the_old_ones_place() {
    for (tried, opens) in [(RECOVERY, false), (Secret([8; 32]), true)] {
        let mut office = office();
        assert!(office.succeed(Secret([8; 32])));
        office.tip("tip");
        lose_everything_but_the_offline_keys(&mut office);
        let offline = Offline { root: office.rig.root(), recovery: Some(tried.clone()) };
        assert_eq!(
            office.with(|desk, _, io| desk.needs_recovery_key(&offline, io)).unwrap(),
            !opens
        );
        assert_eq!(office.succeed(tried), opens);
        assert_eq!(office.list(Folder::All, "").total, usize::from(opens));
    }
}

#[test]
fn no_generation_begins_with_another_root_key_or_before_the_mailbox_has_answered() {
    let mut office = office();
    let tries = |office: &mut Office, root| {
        let offline = Offline { root, recovery: Some(RECOVERY) };
        office.with(|desk, ada, io| desk.succeed(ada, &offline, io)).unwrap_err().to_string()
    };
    assert!(tries(&mut office, Identity::from_seed([1; 32])).contains("not the root key"));
    office.rig.replicas.clone()[1..].iter().for_each(|one| office.rig.world.kill(*one));
    for _ in 0..2 {
        office.rig.run(6);
        let root = office.rig.root();
        assert!(tries(&mut office, root).contains("two replicas"));
        office.restart();
    }
}

#[test]
fn a_generation_outlives_a_crash_at_any_step() {
    let mut office = office();
    for steps in (1..120).step_by(4) {
        let offline = Offline { root: office.rig.root(), recovery: Some(RECOVERY) };
        office.rig.world.crash_after(office.desk, steps);
        office.rig.world.with(office.desk, |desk, io| desk.succeed(&office.ada, &offline, io).ok());
        office.rig.run(1);
        office.rig.tip(0, "tip");
        office.restart();
        office.rig.run(8);
        assert!(office.with(|desk, _, _| desk.is_idle()), "after {steps} steps");
        assert_eq!(office.report().read_only, None, "after {steps} steps");
    }
    assert_eq!(office.list(Folder::All, "tip").total, 30);
}

#[test]
fn replicas_that_are_put_back_to_before_a_generation_let_no_thief_back_in() {
    let mut office = office();
    let (thief, replicas) = (office.disk(), office.rig.replicas.clone());
    let disks = Vec::from_iter(replicas.iter().map(|one| office.rig.world.disk(*one).clone()));
    office.succeed(RECOVERY);
    let before = card(&office);
    office.rig.world.kill(office.desk);
    replicas.iter().for_each(|one| office.rig.world.kill(*one));
    replicas.into_iter().zip(disks).for_each(|(one, disk)| office.rig.restart_on(one, disk));
    office.rig.run(6);
    let real = office.swap(thief);
    assert_eq!((office.report().read_only, card(&office)), (Some(ReadOnly::ShutOut), before));
    office.swap(real);
    office.tip("later");
    assert_eq!(office.previews(Folder::All, ""), ["later"]);
}
