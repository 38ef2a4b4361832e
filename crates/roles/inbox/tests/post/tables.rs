//! The desk's tables: when they go, whose are kept, and what a restore or a take-over does to them.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use lanternwire_machine::{Input, Machine};
use lanternwire_message::{
    Answer, Date, Filed, Letter, LetterName, MessageId, Payload, Reply, Side, Tag, dense_text,
    period_rounds,
};
use lanternwire_post::edition::Edition;
use lanternwire_post::talk::Talk;
use lanternwire_protocol::{Identity, Params, Signed};
use lanternwire_rig::newsroom::Rig;
use lanternwire_rig::replace_keys;
use lanternwire_world::Fate;

use crate::inbox::talk;
use crate::{Desk, newsroom, newsroom_with, quick};

/// Each edition that the desk offers from now on.
pub fn offers(rig: &mut Rig) -> Rc<RefCell<Vec<Edition>>> {
    let all = Rc::<RefCell<Vec<Edition>>>::default();
    let seen = all.clone();
    rig.world.watch(move |passing| {
        if let Some(Talk::Table(signed)) = talk(passing)
            && !seen.borrow().contains(&signed.body)
        {
            seen.borrow_mut().push(signed.body);
        }
        Fate::Pass
    });
    all
}

#[test]
fn an_open_desks_links_are_the_same_whether_or_not_it_replies() {
    let observe = |replies: u8| {
        let (mut rig, desk) = newsroom();
        let mut source = rig.tip(0, "tip");
        rig.world.with(desk.node, |reader, _| reader.inbox.keep_a_beat());
        rig.run(8);
        let (seen, thread) = (Rc::new(RefCell::new(Vec::new())), desk.tips()[0].thread.clone());
        let (log, node) = (seen.clone(), desk.node.0);
        rig.world.watch(move |passing| {
            if passing.from == node || passing.to == node {
                log.borrow_mut().push((passing.at, passing.from, passing.to, passing.bytes.len()));
            }
            Fate::Pass
        });
        for id in 0..replies {
            let reply = Reply::new(MessageId([id; 16]), &dense_text(1000));
            rig.world.with(desk.node, |reader, _| reader.inbox.reply(&thread, reply).unwrap());
        }
        rig.run(2 * period_rounds(&rig.params));
        let seen = seen.take();
        assert_eq!(rig.replies(0, &mut source).len(), usize::from(replies));
        seen
    };
    assert!(observe(0) == observe(20));
}

#[test]
fn a_desk_builds_one_table_in_each_period() {
    let (mut rig, _desk) = newsroom_with(quick());
    rig.run(2);
    let offered = offers(&mut rig);
    rig.run(10 * period_rounds(&rig.params));
    assert_eq!(offered.borrow().len(), 10);
}

#[test]
fn a_replica_takes_no_table_that_is_anothers_or_of_the_future_or_older_than_its_own() {
    let stranger = Identity::from_seed([1; 32]);
    let cases: [(fn(&mut Edition), _, _); 4] = [
        (|_| {}, None, true),
        (|_| {}, Some(stranger), false),
        (|edition| edition.salt.round = edition.salt.round + 1000, None, false),
        (|edition| edition.heading.name.serial = 0, None, false),
    ];
    for (case, (spoil, signer, is_taken)) in cases.into_iter().enumerate() {
        let (mut rig, _desk) = newsroom();
        let offered = offers(&mut rig);
        rig.run(period_rounds(&rig.params));
        let mut edition = offered.take().remove(0);
        (edition.heading.name.serial, edition.salt.random) =
            (edition.heading.name.serial + 1, [7; 5]);
        spoil(&mut edition);
        let signed = Signed::new(edition, &signer.unwrap_or(crate::desk_key(&rig)));
        let (from, bytes) = (rig.desk_id(), Talk::Table(signed.into()).encode(&rig.params, 0));
        rig.world.with(rig.replicas[0], |it, io| it.handle(Input::Peer { from, bytes }, io));
        rig.run(2);
        assert_eq!(salt(&mut rig, Side::Present) == Some([7; 5]), is_taken, "case {case}");
    }
}

fn salt(rig: &mut Rig, side: Side) -> Option<[u8; 5]> {
    match rig.ask(0, &[Payload::Read(Tag([0; 16]).on(side))]).unwrap().remove(0) {
        Answer::Found(lookup) => Some(lookup.salt.random),
        _ => None,
    }
}

#[test]
fn a_desk_that_cannot_read_the_last_tables_letters_replaces_none_of_them() {
    let (mut rig, desk) = newsroom_with(quick());
    let mut source = rig.tip(0, "tip");
    rig.run(2);
    desk.reply(&mut rig, 1, "one");
    rig.run(2);
    let node = desk.node.0;
    rig.world.watch(move |passing| match talk(passing) {
        Some(Talk::Page { .. }) if passing.to == node => Fate::Lose,
        _ => Fate::Pass,
    });
    rig.wipe(desk.node);
    desk.reply(&mut rig, 2, "two");
    rig.run(30);
    assert_eq!((desk.replies_stored(), rig.replies(0, &mut source.clone()).len()), (1, 1));
    rig.world.watch(|_| Fate::Pass);
    rig.run(12);
    assert_eq!(rig.replies(0, &mut source), ["one", "two"]);
}

/// The desk is lost with its backups, and one with other keys takes the newsroom over.
pub fn take_over(rig: &mut Rig, desk: &Desk) {
    rig.wipe(desk.node);
    rig.run(3);
    let root = rig.root();
    rig.world.with(desk.node, |reader, io| replace_keys(&mut reader.inbox, &root, io));
    rig.run(12);
}

#[test]
fn replies_that_wait_through_two_take_overs_arrive_and_expire_on_time() {
    let (mut rig, desk) = newsroom_with(Params { keep_rounds: 600, list_rounds: 30, ..quick() });
    rig.tip(0, "tip");
    rig.run(2);
    for (id, text) in (1..).zip(["one", "two"]) {
        desk.reply(&mut rig, id, text);
        rig.run(2);
        take_over(&mut rig, &desk);
    }
    desk.reply(&mut rig, 3, "three");
    rig.wipe(rig.replicas[0]);
    rig.run(6);
    let (key, filed) =
        (desk.tips()[0].thread.reply_key(0), Filed { under: LetterName::NEWEST, index: 0 });
    let dates = Date::filed(&rig.params, rig.round()).filter(|it| matches!(it, Date::Day(_)));
    let tags = Vec::from_iter(dates.map(|date| key.tag(filed, date)));
    let answers = rig.ask(0, &Vec::from_iter(tags.iter().copied().map(Payload::Read))).unwrap();
    let text = |(tag, answer)| {
        let Answer::Found(lookup) = answer else { panic!("it has no table") };
        Letter::join(&key.open(tag, &lookup)).unwrap().reply.unwrap().text
    };
    let texts = BTreeSet::from_iter(tags.into_iter().zip(answers).map(text));
    assert_eq!(Vec::from_iter(texts), ["one", "three", "two"]);
    rig.run(700);
    rig.world.kill(desk.node);
    rig.run(4);
    assert_eq!(salt(&mut rig, Side::Former), salt(&mut rig, Side::Present));
}

#[test]
fn a_backup_that_is_only_being_tried_writes_no_table_of_its_own_accord() {
    let (mut rig, desk) = newsroom_with(quick());
    rig.wipe(desk.node);
    rig.world.with(desk.node, |reader, _| reader.inbox.keys_mut().set_on_trial(true));
    let offered = offers(&mut rig);
    rig.run(20);
    assert!(offered.borrow().is_empty() && rig.world.get(desk.node).unwrap().inbox.is_idle());
}

#[test]
fn a_restored_phone_is_served_once_it_has_named_itself_and_so_are_the_three_before_it() {
    let (mut rig, desk) = newsroom_with(quick());
    let mut phones = vec![rig.tip(0, "tip")];
    rig.run(2);
    desk.reply(&mut rig, 1, "reply");
    for _ in 0..4 {
        let phone = phones[0].clone().restored(&mut rig.rng);
        assert!(rig.replies(0, &mut phone.clone()).is_empty());
        rig.announce(&phone);
        rig.run(8);
        phones.push(phone);
    }
    rig.wipe(desk.node);
    desk.reply(&mut rig, 2, "another");
    rig.run(12);
    let served = phones.iter_mut().map(|phone| rig.replies(0, phone).len());
    assert_eq!(Vec::from_iter(served), [0, 2, 2, 2, 2]);
    assert_eq!(desk.shown(), ["tip"]);
}

#[test]
fn an_erased_reply_does_not_come_back_from_a_replica_that_was_away() {
    let (mut rig, desk) = newsroom_with(quick());
    let mut source = rig.tip(0, "tip");
    rig.run(2);
    desk.reply(&mut rig, 1, "erased");
    rig.run(4);
    rig.world.kill(rig.replicas[2]);
    rig.world.with(desk.node, |reader, _| reader.inbox.withdraw(source.thread()));
    rig.run(10);
    let (away, node) = (rig.replicas[2].0, desk.node.0);
    rig.world.watch(move |passing| match talk(passing) {
        Some(Talk::Page { .. }) if passing.to == away => Fate::Lose,
        _ => Fate::Pass,
    });
    rig.world.start(away).unwrap();
    rig.wipe(node);
    rig.run(40);
    assert!(rig.replies(0, &mut source).is_empty());
}

#[test]
fn an_open_desk_is_not_idle_until_it_has_said_that_its_reply_is_stored() {
    let (mut rig, desk) = newsroom();
    rig.tip(0, "tip");
    rig.world.with(desk.node, |reader, _| reader.inbox.keep_a_beat());
    rig.run(4);
    desk.reply(&mut rig, 1, "reply");
    let node = desk.node;
    assert!(
        rig.world.run_until(rig.params.rounds(8), |world| world.get(node).unwrap().inbox.is_idle())
    );
    assert_eq!(desk.replies_stored(), 1);
}

#[test]
fn a_tip_names_each_of_seventy_replies() {
    let (mut rig, desk) = newsroom_with(quick());
    let mut source = rig.tip(0, "tip");
    rig.run(2);
    (0..70).for_each(|id| desk.reply(&mut rig, id, "x"));
    rig.run(6);
    assert_eq!(rig.replies(0, &mut source).len(), 70);
    let next = rig.write(&mut source, "next");
    assert!(rig.store(0, &next));
    rig.run(4);
    assert!((0..70).all(|id| desk.tips()[1].seen.has(MessageId([id; 16]))));
}

#[test]
fn a_reply_outlasts_more_take_overs_than_a_desk_may_have_editions() {
    let (mut rig, desk) = newsroom_with(quick());
    let mut source = rig.tip(0, "tip");
    rig.run(2);
    desk.reply(&mut rig, 1, "reply");
    rig.run(2);
    (0..=Edition::MOST).for_each(|_| take_over(&mut rig, &desk));
    rig.announce(&source);
    rig.run(12);
    assert_eq!(rig.replies(0, &mut source), ["reply"]);
}

#[test]
fn a_replica_that_is_slow_to_get_a_table_never_says_that_a_stored_reply_is_not_there() {
    let (mut rig, desk) = newsroom();
    let mut source = rig.tip(0, "tip");
    rig.run(4);
    let (slow, delay) = (rig.replicas[0].0, rig.params.round());
    let from = desk.node.0;
    rig.world.watch(move |passing| {
        if (passing.from, passing.to) == (from, slow) { Fate::Delay(delay) } else { Fate::Pass }
    });
    desk.reply(&mut rig, 1, "reply");
    assert!(rig.world.run_until(rig.params.round(), |_| desk.replies_stored() == 1));
    rig.world.run_for(rig.params.round() / 100);
    assert!(!rig.denies(0, &source));
    assert_eq!(rig.replies(0, &mut source), ["reply"]);
}

#[test]
fn a_replica_takes_a_table_that_its_peers_stored_while_their_clocks_were_ahead() {
    let (mut rig, desk) = newsroom_with(quick());
    let mut source = rig.tip(0, "tip");
    rig.run(4);
    rig.world.kill(rig.witness);
    for replica in [rig.replicas[1], rig.replicas[2]] {
        rig.world.kill(replica);
        rig.world.skew(replica, 40_000);
        rig.world.start(replica).unwrap();
    }
    rig.run(20);
    desk.reply(&mut rig, 1, "reply");
    rig.run(4);
    assert_eq!(desk.replies_stored(), 1);
    rig.world.kill(desk.node);
    rig.world.start(rig.witness).unwrap();
    rig.run(20);
    assert_eq!(rig.replies(0, &mut source), ["reply"]);
}

#[test]
fn tables_that_replicas_keep_failing_to_store_are_no_progress() {
    let (mut rig, desk) = newsroom_with(quick());
    rig.tip(0, "tip");
    rig.run(2);
    rig.replicas.clone().into_iter().for_each(|one| rig.world.disk(one).set_full_for("table-"));
    desk.reply(&mut rig, 1, "reply");
    let [first, later] = [(); 2].map(|()| {
        rig.run(20);
        rig.world.status(desk.node)["table_pages"].clone()
    });
    assert_eq!(first, later, "a command would wait for ever");
}

#[test]
fn nothing_counts_as_unposted_while_a_table_with_no_news_is_on_its_way() {
    let (mut rig, desk) = newsroom_with(quick());
    rig.tip(0, "tip");
    rig.run(2);
    desk.reply(&mut rig, 1, "reply");
    rig.run(2);
    let delay = rig.params.round() / 4;
    rig.world.watch(move |_| Fate::Delay(delay));
    assert!(!rig.world.run_until(rig.params.rounds(20), |world| {
        world.get(desk.node).unwrap().inbox.has_unposted()
    }));
}
