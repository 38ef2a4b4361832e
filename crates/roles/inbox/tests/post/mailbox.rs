use std::cell::RefCell;
use std::rc::Rc;

use lanternwire_machine::{Disk, Duration, Peer};
use lanternwire_message::{Answer, Payload, dense_text};
use lanternwire_post::talk::{Cursor, Talk};
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{
    BatchId, Evidence, HOPS, MailboxId, Params, Proof, Signed, codec, packet,
};
use lanternwire_rig::newsroom::{MAILBOX, Rig, files};
use lanternwire_world::{Fate, Node};

use crate::{newsroom, newsroom_with, send};

#[test]
fn nothing_is_confirmed_until_two_replicas_have_it() {
    let (mut rig, _desk) = newsroom();
    let mut conversation = rig.conversation();
    let tip = rig.write(&mut conversation, "one");
    rig.world.kill(rig.replicas[1]);
    rig.world.kill(rig.replicas[2]);
    assert!(!rig.store(0, &tip));
    assert_eq!(rig.ask(0, &[Payload::Loop]), None, "a slice without tips waits alike");
    rig.world.start(rig.replicas[2]).unwrap();
    assert!(rig.store(0, &tip));
}

#[test]
fn a_confirmed_tip_survives_a_power_cut_everywhere_and_the_loss_of_any_one_disk() {
    for lost in 0..3 {
        let (mut rig, desk) = newsroom();
        rig.world.kill(desk.node);
        rig.world.kill(rig.replicas[2]);
        send(&mut rig, 0, "kept");
        for replica in rig.replicas.clone() {
            rig.world.crash(replica);
            rig.world.start(replica).unwrap();
        }
        rig.wipe(rig.replicas[lost]);
        rig.world.start(desk.node).unwrap();
        rig.run(6);
        assert_eq!(desk.shown(), ["kept"], "without the disk of replica {lost}");
    }
}

#[test]
fn replicas_that_lose_their_disks_in_turn_lose_nothing() {
    let (mut rig, desk) = newsroom();
    rig.world.kill(desk.node);
    let old: Vec<_> =
        rig.replicas.clone().into_iter().map(|one| rig.world.disk(one).clone()).collect();
    let mut texts = Vec::new();
    for turn in 0..6 {
        texts.push(format!("tip {turn}"));
        send(&mut rig, turn % 3, &texts[turn]);
        let disk = if turn < 3 { old[turn].clone() } else { Default::default() };
        rig.restart_on(rig.replicas[turn % 3], disk);
        rig.run(if turn == 1 { 20 } else { 2 });
    }
    rig.world.start(desk.node).unwrap();
    rig.run(4);
    assert_eq!(desk.shown(), texts);
}

#[test]
fn a_desk_misses_nothing_when_old_disks_give_out_their_numbers_again() {
    let (mut rig, desk) = newsroom();
    let old: Vec<_> =
        rig.replicas.clone().into_iter().map(|one| rig.world.disk(one).clone()).collect();
    rig.tip(0, "before");
    rig.run(4);
    rig.world.kill(desk.node);
    rig.replicas.clone().into_iter().for_each(|one| rig.world.kill(one));
    rig.replicas.clone().into_iter().zip(old).for_each(|(one, disk)| rig.restart_on(one, disk));
    rig.run(2);
    rig.tip(0, "after");
    rig.world.start(desk.node).unwrap();
    rig.run(4);
    assert_eq!(desk.shown(), ["after", "before"]);
}

#[test]
fn a_replica_on_an_empty_disk_answers_only_once_it_has_caught_up() {
    let (mut rig, desk) = newsroom();
    let mut conversation = rig.tip(0, "tip");
    rig.run(2);
    desk.reply(&mut rig, 1, "reply");
    rig.run(2);
    rig.world.kill(desk.node);
    let (wiped, peers) = (rig.replicas[0].0, [rig.replicas[1].0, rig.replicas[2].0]);
    rig.world.watch(move |passing| {
        if passing.from == wiped && peers.contains(&passing.to) { Fate::Lose } else { Fate::Pass }
    });
    rig.wipe(wiped);
    assert_eq!(rig.ask(0, &[Payload::Loop]), None);
    rig.world.watch(|_| Fate::Pass);
    assert_eq!(rig.replies(0, &mut conversation), ["reply"]);
}

#[test]
fn a_replica_that_cannot_read_its_disk_still_serves_a_reply() {
    let (mut rig, desk) = newsroom();
    let mut conversation = rig.tip(0, "tip");
    rig.run(2);
    desk.reply(&mut rig, 1, "reply");
    rig.run(20);
    rig.world.kill(desk.node);
    let replica = rig.replicas[0];
    rig.world.disk(replica).set_unreadable(true);
    assert_eq!(rig.replies(0, &mut conversation), ["reply"]);
}

/// Replica 0 misses a reply while `trouble` is on. It is asked then, and as soon as that is over.
fn says_nothing_waits(trouble: fn(&mut Rig, bool)) -> bool {
    let (mut rig, desk) = newsroom();
    let mut conversation = rig.tip(0, "tip");
    rig.run(2);
    trouble(&mut rig, true);
    desk.reply(&mut rig, 1, "reply");
    rig.run(6);
    let is_denied = |rig: &mut Rig| rig.denies(0, &conversation);
    let during = is_denied(&mut rig);
    trouble(&mut rig, false);
    let after = is_denied(&mut rig);
    rig.run(2);
    assert_eq!(rig.replies(0, &mut conversation), ["reply"]);
    during || after
}

#[test]
fn a_replica_that_could_not_store_a_reply_never_says_that_there_is_none() {
    assert!(!says_nothing_waits(|rig, is_on| rig.world.disk(rig.replicas[0]).set_full(is_on)));
}

#[test]
fn a_replica_that_was_cut_off_from_a_reply_never_says_that_there_is_none() {
    assert!(!says_nothing_waits(|rig, is_on| match is_on {
        true => rig.world.partition([rig.replicas[0].into()]),
        false => rig.world.heal(),
    }));
}

#[test]
fn a_replica_that_missed_a_reply_does_not_go_by_a_peer_that_has_just_lost_its_disk() {
    let (mut rig, desk) = newsroom();
    let mut conversation = rig.tip(0, "tip");
    rig.run(2);
    rig.world.partition([rig.replicas[0].into()]);
    desk.reply(&mut rig, 1, "reply");
    rig.run(6);
    rig.world.kill(desk.node);
    rig.world.heal();
    let (far, delay) = (rig.replicas[2].0, rig.params.round() / 16);
    rig.world.watch(move |passing| match passing.from == far {
        true => Fate::Delay(delay),
        false => Fate::Pass,
    });
    rig.wipe(rig.replicas[1].0);
    assert!(!rig.denies(0, &conversation));
    assert_eq!(rig.replies(0, &mut conversation), ["reply"]);
}

#[test]
fn replicas_that_all_had_full_disks_answer_within_two_rounds_of_having_room() {
    let (mut rig, desk) = newsroom();
    rig.world.kill(desk.node);
    let replicas = rig.replicas.clone();
    for rounds in [3, 7, 11] {
        replicas.iter().for_each(|one| rig.world.disk(*one).set_full(true));
        assert!((0..3).all(|replica| rig.ask(replica, &[Payload::Loop]).is_none()));
        rig.run(rounds);
        replicas.iter().for_each(|one| rig.world.disk(*one).set_full(false));
        rig.run(2);
        assert!(replicas.iter().all(|one| rig.world.status(*one)["ready"] == true));
        assert!(rig.ask(0, &[Payload::Loop]).is_some());
    }
}

#[test]
fn a_replica_with_a_full_disk_answers_alike_before_and_after_a_tip() {
    let (mut rig, _desk) = newsroom();
    rig.run(20);
    rig.world.disk(rig.replicas[0]).set_full(true);
    let answers = |rig: &mut Rig| {
        rig.run(4);
        rig.ask(0, &[Payload::Loop]).is_some()
    };
    answers(&mut rig);
    let before = answers(&mut rig);
    rig.tip(1, "tip");
    assert_eq!(answers(&mut rig), before, "the tip showed");
}

#[test]
fn a_tip_that_no_replica_could_read_for_a_while_still_reaches_the_desk() {
    let (mut rig, desk) = newsroom();
    rig.world.kill(desk.node);
    rig.tip(0, "tip");
    rig.run(20);
    let replicas = rig.replicas.clone();
    replicas.iter().for_each(|one| rig.world.disk(*one).set_unreadable(true));
    rig.world.start(desk.node).unwrap();
    rig.run(10);
    replicas.iter().for_each(|one| rig.world.disk(*one).set_unreadable(false));
    rig.run(40);
    assert_eq!(desk.shown(), ["tip"]);
}

#[test]
fn a_replica_starts_though_any_one_file_is_damaged_and_fetches_what_that_held() {
    let names = ["cells", "pools", "note", "table", "receipts", "papers", "dated-keys"];
    for (name, is_refused) in names.into_iter().flat_map(|name| [(name, false), (name, true)]) {
        let (mut rig, desk) = newsroom();
        let mut conversation = rig.tip(0, "tip");
        rig.run(2);
        desk.reply(&mut rig, 1, "reply");
        rig.run(36);
        (0..3).for_each(|_| assert!(rig.ask(0, &[Payload::Loop]).is_some()));
        let replica = rig.replicas[0];
        rig.world.kill(desk.node);
        rig.world.kill(replica);
        let disk = rig.world.disk(replica);
        for file in disk.list().unwrap().iter().filter(|file| file.starts_with(name)) {
            let len = disk.size(file).unwrap().unwrap() as usize;
            match is_refused {
                true => disk.set_bad_sectors(file, 20..len as u64).unwrap(),
                false => disk.write(file, 20, &vec![0x5a; len - 20]).unwrap(),
            }
        }
        rig.world.start(replica).unwrap();
        rig.run(3);
        let status = rig.world.status(replica);
        assert_eq!(status["ready"], true, "{name}: {status}");
        let is_mail = name == "cells";
        assert_eq!(status["problems"].to_string().contains("damaged"), is_mail, "{name}");
        assert_eq!(rig.replies(0, &mut conversation), ["reply"], "{name}");
    }
}

#[test]
fn full_disks_confirm_nothing_and_service_resumes_with_room() {
    let (mut rig, desk) = newsroom();
    rig.world.disk(rig.replicas[0]).set_full(true);
    rig.tip(0, "the two others have room");
    rig.world.disk(rig.replicas[1]).set_full(true);
    let mut conversation = rig.conversation();
    let tip = rig.write(&mut conversation, "waits");
    assert!((0..3).all(|replica| !rig.store(replica, &tip)));
    rig.run(20);
    rig.world.crash(rig.replicas[0]);
    rig.world.start(rig.replicas[0]).expect("a full disk still opens");
    rig.world.disk(rig.replicas[0]).set_full(false);
    rig.world.disk(rig.replicas[1]).set_full(false);
    rig.run(2);
    rig.world.kill(rig.replicas[2]);
    assert!(rig.store(0, &tip));
    rig.run(4);
    assert_eq!(desk.shown(), ["the two others have room", "waits"]);
}

#[test]
fn an_idle_replicas_status_tells_of_a_full_disk_for_as_long_as_it_is_full() {
    let (mut rig, desk) = newsroom();
    let replica = rig.replicas[0];
    let watch = |rig: &mut Rig, full: bool| {
        rig.world.disk(replica).set_full(full);
        rig.run(18);
        for _ in 0..20 {
            let status = rig.world.status(replica);
            assert_eq!(status["disk_failing"], full);
            assert_eq!(status["problems"].to_string().contains("disk is full"), full);
            rig.run(1);
        }
    };
    rig.world.kill(desk.node);
    watch(&mut rig, true);
    rig.world.crash(replica);
    rig.world.start(replica).unwrap();
    watch(&mut rig, true);
    watch(&mut rig, false);
    rig.world.disk(replica).set_full(true);
    rig.tip(0, "the two others have room");
    watch(&mut rig, true);
    rig.world.kill(rig.replicas[1]);
    rig.world.kill(rig.replicas[2]);
    watch(&mut rig, false);
}

#[test]
fn a_repeated_slice_gets_the_same_answers_from_the_exit_or_a_witness() {
    let (mut rig, _desk) = newsroom();
    let offer = rig.slice(&[Payload::Loop, Payload::Loop]);
    let first = rig.offer_from(rig.exit, 0, &offer.slice).unwrap();
    assert_eq!(rig.offer_from(rig.exit, 0, &offer.slice).unwrap(), first);
    assert_eq!(rig.offer_from(rig.witness, 0, &offer.slice).unwrap(), first);

    // Between replicas every answer differs, so those that differ for a reason don't stand out.
    let (other, len) = (
        rig.offer_from(rig.witness, 1, &offer.slice).unwrap(),
        packet::answer_len(&rig.params, HOPS),
    );
    assert!(first.chunks(len).zip(other.chunks(len)).all(|(one, two)| one != two));
}

#[test]
fn a_slice_that_the_exits_receipt_does_not_prove_is_not_opened() {
    let (mut rig, _desk) = newsroom();
    let honest = rig.slice(&[Payload::Loop, Payload::Loop]).slice;
    let len = packet::packet_len(&rig.params, HOPS);
    let mut bad = vec![honest.clone(); 6];
    bad[0].packets =
        honest.packets.iter().enumerate().map(|(at, byte)| byte ^ u8::from(at == 1500)).collect();
    bad[1].packets = honest.packets.slice(..len);
    bad[2].packets = honest.packets.slice(..len + 1);
    bad[3].packets = Default::default();
    bad[4].mailbox = MailboxId(MAILBOX.0 + 1);
    bad[5].receipt = Signed::new(honest.receipt.body.clone(), &rig.coalition.relays[3]);
    for (case, slice) in bad.iter().enumerate() {
        assert_eq!(rig.offer_from(rig.witness, 0, slice), None, "case {case}");
    }
    assert!(rig.offer_from(rig.exit, 0, &honest).is_some());
    rig.run(21);
    assert_eq!(rig.offer_from(rig.exit, 1, &honest), None, "it is out of time");
}

#[test]
fn an_exit_that_shows_two_receipts_for_a_batch_is_reported() {
    let (mut rig, _desk) = newsroom();
    let batch = rig.roster.batch(0, rig.round());
    let [one, two] = [(); 2].map(|()| rig.slice_of(batch, &[Payload::Loop]).slice);
    for (slice, forks) in [(&one, 0), (&one, 0), (&two, 1)] {
        rig.offer_from(rig.exit, 0, slice).unwrap();
        rig.run(1);
        let heard = &rig.world.get(rig.witness).unwrap().heard;
        let fork = |message: &&Message| {
            matches!(message, Message::Evidence(Evidence::Proof(Proof::ReceiptFork(_))))
        };
        assert_eq!(heard.iter().filter(fork).count(), forks);
    }
}

#[test]
fn a_slice_costs_the_same_messages_however_many_of_its_packets_are_cells() {
    let observe = |cells: usize| {
        let (mut rig, _desk) = newsroom();
        let mut conversation = rig.conversation();
        let tip = rig.write(&mut conversation, &dense_text(20_000));
        let mut payloads = rig.cells(&tip);
        payloads[cells..].fill(Payload::Loop);
        let (seen, witness) = (Rc::new(RefCell::new(Vec::new())), rig.witness.0);
        let log = seen.clone();
        rig.world.watch(move |passing| {
            if passing.from != witness && passing.to != witness {
                log.borrow_mut().push((passing.from, passing.to, passing.bytes.len()));
            }
            Fate::Pass
        });
        rig.world.run_for(rig.params.round() / 2);
        assert!(rig.confirms(0, &payloads));
        rig.run(3);
        let mut seen = seen.take();
        seen.sort();
        seen
    };
    assert!(observe(0) == observe(3) && observe(0) == observe(19));
}

/// Once replica 0 knows its quicker peer, has it confirm a slice. Gives where its copies and deliveries go.
fn confirm_one(rig: &mut Rig) -> Rc<RefCell<Vec<Node>>> {
    while rig.round().0 % 16 != 2 {
        rig.world.run_for(rig.params.round() / 16);
    }
    assert!(rig.confirms(0, &[Payload::Loop]));
    rig.run(1);
    let copied = Rc::new(RefCell::new(Vec::new()));
    let log = copied.clone();
    rig.world.watch(move |passing| {
        match codec::decode(passing.bytes) {
            Ok(Message::Private(talk))
                if matches!(Talk::decode(&talk), Some(Talk::Cells { .. })) => {}
            Ok(Message::Delivery(..)) => {}
            _ => return Fate::Pass,
        }
        log.borrow_mut().push(passing.to);
        Fate::Pass
    });
    assert!(rig.confirms(0, &[Payload::Loop]));
    copied
}

#[test]
fn the_third_copy_of_a_slice_leaves_after_its_answers_and_within_a_round() {
    let (mut rig, _desk) = newsroom();
    let sent = confirm_one(&mut rig);
    rig.run(1);
    let [first, exit, second] = sent.take()[..] else { panic!("not two copies and a delivery") };
    assert!(exit == rig.exit.0 && first != second && second != exit);
}

#[test]
fn a_replica_whose_quicker_peer_stops_turns_to_the_other_and_keeps_to_it() {
    let (mut rig, _desk) = newsroom();
    let sent = confirm_one(&mut rig);
    rig.run(1);
    let [quicker, exit, other] = sent.take()[..] else { panic!("not two copies and a delivery") };
    rig.world.pause(quicker, rig.params.rounds(10));
    assert!(rig.confirms(0, &[Payload::Loop]) && rig.confirms(0, &[Payload::Loop]));
    assert_eq!(sent.take()[..5], [quicker, other, exit, other, exit]);
}

#[test]
fn no_file_holds_a_tips_text_and_no_route_is_stored_with_a_tip() {
    let (mut rig, desk) = newsroom();
    let cell = send(&mut rig, 0, "the harbour contract").remove(0);
    rig.pool();
    rig.run(2);
    desk.reply(&mut rig, 1, "which harbour");
    rig.run(20);
    for node in [rig.replicas[0].0, rig.replicas[1].0, desk.node.0] {
        assert!(!rig.disk_holds(node, b"harbour"));
    }
    let (exit, holds) = (rig.coalition.relays[4].id(), |file: &[u8], part: &[u8]| {
        file.windows(part.len()).any(|one| one == part)
    });
    let files = files(rig.world.disk(rig.replicas[0]));
    let with_tip: Vec<_> = files.iter().filter(|(_, file)| holds(file, &cell.0[..])).collect();
    assert_eq!(with_tip.len(), 1);
    assert!(!holds(&with_tip[0].1, &exit.0) && !holds(&with_tip[0].1, &rig.roster.digest().0));
    assert!(files.iter().any(|(name, file)| name.starts_with("receipts") && holds(file, &exit.0)));
}

#[test]
fn only_its_peers_and_its_desk_can_list_a_mailbox() {
    let (mut rig, _desk) = newsroom();
    let (after, index) = (Cursor::default(), Default::default());
    let list =
        Talk::List { id: 1, after, keys: None, index, at_once: false }.encode(&rig.params, 1);
    let replica = rig.coalition.newsrooms[0].replicas[0].id();
    for stranger in [rig.exit, rig.witness] {
        rig.world.with(stranger, |_, io| io.send(replica, list.clone()));
        rig.run(1);
        assert_eq!(rig.world.get(stranger).unwrap().heard, []);
    }
}

#[test]
fn keys_roll_without_the_desk_and_used_ones_are_erased() {
    let (mut rig, desk) = newsroom_with(Params { key_rounds: 30, ..Params::default() });
    let first = codec::bare(rig.keys().key(MAILBOX, 0).unwrap());
    let holds = |rig: &mut Rig| {
        let disk = rig.world.disk(rig.replicas[1]);
        let len = disk.size("dated-keys").unwrap().unwrap() as usize;
        disk.read("dated-keys", 0, len).unwrap().windows(first.len()).any(|one| one == first)
    };
    assert!(holds(&mut rig));
    rig.world.kill(desk.node);
    rig.run(30 * 55);
    assert_eq!(rig.ask(1, &[Payload::Loop]), Some(vec![Answer::Stored]));
    assert!(!holds(&mut rig));
}

#[test]
fn disks_level_off_under_a_steady_stream_of_tips() {
    let params = Params {
        round_ms: 400,
        keep_rounds: 60,
        list_rounds: 30,
        key_rounds: 30,
        ..Params::default()
    };
    let (mut rig, desk) = newsroom_with(params);
    let mut peaks = [[0; 2]; 3];
    for round in 0..900 {
        rig.tip(round % 3, "tip");
        rig.world.run_for(Duration::from_millis(380));
        for (peak, node) in peaks[round / 300].iter_mut().zip([rig.replicas[0].0, desk.node.0]) {
            *peak = rig.world.disk(node).bytes_used().max(*peak);
        }
    }
    rig.run(2);
    assert_eq!(desk.shown().len(), 900);
    assert!((0..2).all(|node| peaks[2][node] < peaks[1][node] * 11 / 10), "{peaks:?}");
}

#[test]
fn a_replica_that_a_new_directory_adds_catches_up_and_serves_with_the_old_ones() {
    let (mut rig, desk) = newsroom();
    let mut conversation = rig.tip(0, "tip");
    rig.run(2);
    desk.reply(&mut rig, 1, "reply");
    rig.run(2);
    rig.world.kill(rig.replicas[2]);
    rig.replace_replica(2);
    rig.run(6);
    rig.world.kill(rig.replicas[1]);
    assert_eq!(rig.replies(2, &mut conversation), ["reply"]);
    rig.tip(0, "another");
}

#[test]
fn a_replica_that_was_replaced_erases_its_keys_at_once_and_its_mail_on_time() {
    let (mut rig, desk) =
        newsroom_with(Params { keep_rounds: 60, list_rounds: 30, ..Params::default() });
    let key = codec::bare(rig.keys().key(MAILBOX, 0).unwrap());
    let cell = send(&mut rig, 2, "tip").remove(0);
    rig.world.kill(desk.node);
    let old = rig.replicas[2];
    let holds_key = |rig: &mut Rig| {
        let mut files = files(rig.world.disk(old)).into_iter();
        files.any(|(name, file)| {
            name == "dated-keys" && file.windows(key.len()).any(|one| one == key)
        })
    };
    assert!(holds_key(&mut rig));
    // The stand-in has no public port, at which a real witness would tell it.
    let peer = Peer { id: rig.coalition.newsrooms[0].replicas[2].id(), address: None };
    rig.world.with(rig.witness, |one, io| one.follower.admit_also(vec![peer], io));
    rig.replace_replica(2);
    rig.run(20);
    assert!(!holds_key(&mut rig) && rig.disk_holds(old, &cell.0[..]));
    rig.run(90);
    assert!(!rig.disk_holds(old, &cell.0[..]));
    rig.world.kill(rig.witness);
    rig.run(20);
    let problems = rig.world.status(old)["problems"].to_string();
    assert!(problems.contains("replaced it") && !problems.contains("don't answer"), "{problems}");
}

#[test]
fn a_replica_that_copies_old_and_new_mail_together_erases_each_on_time() {
    let (mut rig, _desk) =
        newsroom_with(Params { keep_rounds: 120, list_rounds: 30, ..Params::default() });
    let [old, new] = [90, 0].map(|wait| {
        let cell = send(&mut rig, 0, "tip").remove(0);
        rig.run(wait);
        cell
    });
    rig.wipe(rig.replicas[2]);
    rig.run(20);
    assert!(rig.disk_holds(rig.replicas[2], &old.0[..]));
    rig.run(50);
    assert!(!rig.disk_holds(rig.replicas[2], &old.0[..]));
    assert!(rig.disk_holds(rig.replicas[2], &new.0[..]));
}

/// What a replica answers after being sent more than its backlog holds, in slices of these batches.
fn answer_after_junk(spoil: impl Fn(&mut BatchId)) -> Option<Vec<Answer>> {
    let (mut rig, _desk) = newsroom();
    let to = rig.coalition.newsrooms[0].replicas[0].id();
    for _ in 0..9 {
        let mut junk = rig.slice(&[Payload::Loop]).slice;
        spoil(&mut junk.receipt.body.batch);
        junk.packets = vec![0; 32 << 20].into();
        let junk = codec::encode(&Message::Slice(junk.into()));
        rig.world.with(rig.exit, |_, io| io.send(to, junk));
    }
    rig.ask(0, &[Payload::Loop])
}

#[test]
fn slices_of_an_unknown_epoch_crowd_out_no_others() {
    let answers = answer_after_junk(|batch| batch.epoch = batch.epoch + 9);
    assert_eq!(answers, Some(vec![Answer::Stored]));
}

#[test]
fn slices_of_a_round_that_has_no_key_yet_crowd_out_no_others() {
    let answers = answer_after_junk(|batch| batch.round = batch.round + 1_000_000_000);
    assert_eq!(answers, Some(vec![Answer::Stored]));
}

#[test]
fn replicas_that_get_their_old_disks_back_after_empty_ones_store_tips_without_their_desk() {
    for rounds_empty in [4, 12] {
        let (mut rig, desk) = newsroom();
        let replicas = rig.replicas.clone();
        let old: Vec<_> = replicas.iter().map(|one| rig.world.disk(*one).clone()).collect();
        replicas.iter().for_each(|one| rig.world.kill(*one));
        replicas.iter().for_each(|one| rig.wipe(*one));
        rig.run(rounds_empty);
        rig.world.kill(desk.node);
        replicas.iter().for_each(|one| rig.world.kill(*one));
        replicas.iter().zip(old).for_each(|(one, disk)| rig.restart_on(*one, disk));
        rig.run(4);
        assert_eq!(rig.world.status(replicas[0])["ready"], true);
        rig.tip(0, "later");
        // The key that they have insisted on must not shut out the next ones.
        rig.world.start(desk.node).unwrap();
        rig.run(4);
        assert_eq!(desk.shown(), ["later"]);
        replicas.iter().for_each(|one| rig.world.kill(*one));
        replicas.iter().for_each(|one| rig.wipe(*one));
        rig.run(6);
        rig.tip(1, "last");
        rig.run(2);
        assert_eq!(desk.shown(), ["last", "later"]);
    }
}

#[test]
fn a_desk_does_not_count_on_the_keys_of_a_replica_that_has_gone() {
    let (mut rig, desk) = newsroom();
    let replicas = rig.replicas.clone();
    replicas.iter().for_each(|one| rig.world.kill(*one));
    // The desk goes on believing what the third last listed.
    let parted = [replicas[2].0, desk.node.0];
    rig.world.watch(move |it| match parted.contains(&it.from) && parted.contains(&it.to) {
        true => Fate::Lose,
        false => Fate::Pass,
    });
    replicas.iter().for_each(|one| rig.wipe(*one));
    rig.run(12);
    rig.tip(0, "later");
    rig.run(2);
    assert_eq!(desk.shown(), ["later"]);
}

#[test]
fn a_slice_that_is_longer_than_a_turn_is_opened_over_several() {
    use lanternwire_machine::{Input, Machine};
    let (mut rig, _desk) = newsroom();
    let turn = lanternwire_mailbox::backlog::Backlog::new(rig.params).packets_a_turn();
    let slice = rig.slice(&vec![Payload::Loop; turn + 1]).slice;
    let (from, bytes) = (slice.receipt.signer, codec::encode(&Message::Slice(slice.into())));
    let opened = rig.world.with(rig.replicas[0], |replica, io| {
        replica.handle(Input::Peer { from, bytes }, io);
        replica.poll(io);
        replica.report().packets as usize
    });
    assert!(opened.unwrap() <= turn, "one slice held the thread");
    rig.run(1);
    assert_eq!(rig.world.status(rig.replicas[0])["packets"], turn + 1);
}

#[test]
fn every_packet_of_a_long_slice_gets_its_own_answer() {
    let (mut rig, desk) = newsroom();
    let turn = lanternwire_mailbox::backlog::Backlog::new(rig.params).packets_a_turn();
    let mut payloads = vec![Payload::Loop; 2 * turn];
    for number in 0..20 {
        let mut conversation = rig.conversation();
        let tip = rig.write(&mut conversation, &number.to_string());
        payloads.extend(rig.cells(&tip));
    }
    let answers = rig.ask(0, &payloads).unwrap();
    let (loops, tips) = answers.split_at(2 * turn);
    assert!(loops.iter().all(|one| *one == Answer::Stored));
    assert!(tips.iter().all(|one| matches!(one, Answer::Found(_))));
    rig.pool();
    rig.run(4);
    assert_eq!(desk.shown().len(), 20);
}

#[test]
fn a_relay_that_sends_much_to_decode_has_only_its_slices_read_for_that_round() {
    let (mut rig, _desk) = newsroom();
    let (exit, to) = (rig.exit, rig.coalition.newsrooms[0].replicas[0].id());
    let (epoch, is_answered) = (rig.roster.epoch, Rc::new(std::cell::Cell::new(false)));
    let seen = is_answered.clone();
    rig.world.watch(move |passing| {
        let is_directory = matches!(codec::decode(passing.bytes), Ok(Message::Directory(_)));
        seen.update(|seen| seen || is_directory && passing.to == exit.into());
        Fate::Pass
    });
    let is_heard_after = |rig: &mut Rig, junk: usize| {
        is_answered.set(false);
        rig.world.with(exit, |_, io| {
            io.send(to, vec![0; junk].into());
            io.send(to, codec::encode(&Message::WantDirectory(epoch)));
        });
        rig.world.run_for(rig.params.round() / 8);
        is_answered.get()
    };
    assert!(is_heard_after(&mut rig, 1000));
    assert!(!is_heard_after(&mut rig, 100_000));
    assert!(rig.ask(0, &[Payload::Loop]).is_some());
    rig.run(1);
    assert!(is_heard_after(&mut rig, 1000));
}

#[test]
fn a_desk_calls_for_unread_tips_again_if_its_replicas_were_put_back_but_not_if_they_were_only_down()
{
    for is_put_back in [false, true] {
        let (mut rig, desk) = newsroom();
        rig.world.kill(desk.node);
        rig.run(4);
        let (replicas, serial) = (rig.replicas.clone(), rig.keys().card(MAILBOX).unwrap().serial);
        let old = Vec::from_iter(replicas.iter().map(|one| rig.world.disk(*one).clone()));
        send(&mut rig, 0, "tip");
        rig.run(1);
        replicas.iter().for_each(|one| rig.world.crash(*one));
        rig.run(30);
        for (one, old) in replicas.iter().zip(old) {
            let disk = if is_put_back { old } else { rig.world.disk(*one).clone() };
            rig.restart_on(*one, disk);
        }
        rig.run(4);
        rig.world.start(desk.node).unwrap();
        rig.run(8);
        assert_eq!(rig.keys().card(MAILBOX).unwrap().serial, serial + u32::from(is_put_back));
    }
}

#[test]
fn a_replica_that_was_replaced_erases_keys_that_it_cannot_read_and_a_crashs_draft_of_them() {
    let (mut rig, desk) = newsroom();
    rig.world.kill(desk.node);
    let old = rig.replicas[2];
    rig.world.disk(old).set_bad_sectors("dated-keys", 0..9).unwrap();
    rig.world.disk(old).write("dated-keys.new", 0, b"keys").unwrap();
    let peer = Peer { id: rig.coalition.newsrooms[0].replicas[2].id(), address: None };
    rig.world.with(rig.witness, |one, io| one.follower.admit_also(vec![peer], io));
    rig.replace_replica(2);
    rig.run(20);
    assert!(!rig.world.disk(old).list().unwrap().iter().any(|it| it.starts_with("dated-keys")));
}
