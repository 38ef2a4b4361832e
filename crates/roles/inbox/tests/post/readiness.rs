//! Nothing is called ready or whole while anything has failed to be copied or pooled.

use lanternwire_machine::Address;
use lanternwire_mailbox::{DOUBT_ROUNDS, Whereabouts};
use lanternwire_message::Payload;
use lanternwire_post::talk::Talk;
use lanternwire_protocol::Params;
use lanternwire_rig::newsroom::Rig;
use lanternwire_world::Fate;

use crate::inbox::talk;
use crate::{Desk, newsroom, newsroom_with, quick, send};

fn with_mail() -> (Rig, Desk) {
    let (mut rig, desk) = newsroom_with(quick());
    rig.tip(0, "tip");
    rig.run(4);
    rig.world.kill(desk.node);
    rig.run(4);
    (rig, desk)
}

/// Whether replica 2 says, at any time in so many rounds, that it is ready or has caught up.
fn claims_all(rig: &mut Rig, rounds: u64) -> bool {
    let replica = rig.replicas[2];
    rig.world.run_until(rig.params.rounds(rounds), |world| {
        let status = world.status(replica);
        status["ready"] == true || status["caught_up"] == true
    })
}

fn gets_ready(rig: &mut Rig, rounds: u64) -> bool {
    let replica = rig.replicas[2];
    rig.world.run_until(rig.params.rounds(rounds), |world| world.status(replica)["ready"] == true)
}

fn problems(rig: &Rig) -> String {
    rig.world.status(rig.replicas[2])["problems"].to_string()
}

#[test]
fn a_new_replica_with_no_room_for_a_pool_a_note_or_a_table_is_not_ready_and_says_why() {
    for files in ["draft-", "note-", "table-"] {
        let (mut rig, _desk) = with_mail();
        rig.world.kill(rig.replicas[2]);
        rig.replace_replica(2);
        rig.world.disk(rig.replicas[2]).set_full_for(files);
        assert!(!claims_all(&mut rig, 30), "{files}");
        assert!(problems(&rig).contains("disk is full"), "{files}");
        rig.world.disk(rig.replicas[2]).set_full(false);
        assert!(claims_all(&mut rig, 10), "{files}");
        assert_eq!(problems(&rig), "[]");
    }
}

#[test]
fn a_replica_whose_peers_fail_to_hand_their_mail_over_is_not_ready() {
    let (mut rig, _desk) = with_mail();
    rig.world.watch(|passing| match talk(passing) {
        Some(Talk::Page { .. }) => Fate::Lose,
        _ => Fate::Pass,
    });
    rig.wipe(rig.replicas[2]);
    assert!(!claims_all(&mut rig, 30));
    assert!(problems(&rig).contains("copying"));
    rig.world.watch(|_| Fate::Pass);
    assert!(claims_all(&mut rig, 12));
}

#[test]
fn a_replica_that_was_cut_off_is_not_ready_until_it_has_what_it_missed() {
    let (mut rig, _desk) = with_mail();
    rig.world.partition([rig.replicas[2].0]);
    rig.tip(0, "missed");
    rig.run(12);
    rig.world.watch(|passing| match talk(passing) {
        Some(Talk::Page { .. }) => Fate::Lose,
        _ => Fate::Pass,
    });
    rig.world.heal();
    assert!(!claims_all(&mut rig, 12));
    rig.world.watch(|_| Fate::Pass);
    assert!(claims_all(&mut rig, 12));
}

#[test]
fn a_replica_that_missed_a_tip_on_a_full_disk_is_not_ready_until_it_has_that() {
    let (mut rig, desk) = newsroom();
    rig.world.kill(desk.node);
    rig.world.disk(rig.replicas[2]).set_full(true);
    let cell = send(&mut rig, 0, "missed").remove(0);
    rig.run(2);
    assert!(!claims_all(&mut rig, 4));
    rig.world.disk(rig.replicas[2]).set_full(false);
    assert!(claims_all(&mut rig, 4) && rig.disk_holds(rig.replicas[2], &cell.0[..]));
}

#[test]
fn a_replica_that_lost_its_disk_is_not_ready_until_it_has_copied_both_peers() {
    let (mut rig, _desk) = with_mail();
    let [_, away, replica] = rig.replicas[..] else { panic!() };
    let restart = |rig: &mut Rig| {
        rig.world.kill(replica);
        rig.world.start(replica).unwrap();
    };
    rig.world.kill(away);
    rig.wipe(replica);
    assert!(!gets_ready(&mut rig, 12));
    restart(&mut rig);
    assert!(!gets_ready(&mut rig, 12) && problems(&rig).contains("can't reach"));
    assert!(!rig.confirms(2, &[Payload::Loop]));
    rig.world.start(away).unwrap();
    assert!(gets_ready(&mut rig, 12));
    rig.world.kill(away);
    restart(&mut rig);
    assert!(gets_ready(&mut rig, 12));
}

#[test]
fn a_desk_has_not_fetched_all_while_its_replicas_have_no_room_to_pool_a_tip() {
    let (mut rig, desk) = newsroom();
    send(&mut rig, 0, "tip");
    rig.run(1);
    let replicas = rig.replicas.clone();
    replicas.iter().for_each(|one| rig.world.disk(*one).set_full(true));
    desk.unlock(&mut rig, 0);
    assert!(!rig.world.run_until(rig.params.rounds(8), |world| desk.has_fetched_all(world)));
    assert_eq!(rig.world.status(desk.node)["stalled"], true);
    replicas.iter().for_each(|one| rig.world.disk(*one).set_full(false));
    assert!(rig.world.run_until(rig.params.rounds(8), |world| desk.has_fetched_all(world)));
    assert_eq!(desk.shown(), ["tip"]);
}

#[test]
fn a_replica_with_no_room_for_its_first_files_starts_and_is_ready_once_it_has() {
    let (mut rig, _desk) = with_mail();
    let replica = rig.replicas[2];
    rig.world.kill(replica);
    *rig.world.disk(replica) = Default::default();
    rig.world.disk(replica).set_full(true);
    rig.world.start(replica).unwrap();
    assert!(!claims_all(&mut rig, 4) && problems(&rig).contains("can't open its store"));
    rig.world.disk(replica).set_full(false);
    assert!(claims_all(&mut rig, 24));
}

#[test]
fn a_replica_that_runs_on_after_its_move_is_not_ready() {
    let (mut rig, _desk) = with_mail();
    let mut directory = (*rig.roster).clone();
    (directory.epoch, directory.starts) = (directory.epoch + 1, rig.round());
    let address: Address = "elsewhere:1".parse().unwrap();
    directory.newsrooms[0].replicas[2].address = address.clone();
    rig.publish(directory);
    rig.run(4);
    // Links that were dialled to its old address make its host think so.
    rig.world.with(rig.replicas[2], |one, _| one.set_whereabouts(Whereabouts::At(address)));
    let status = rig.world.status(rig.replicas[2]);
    assert!(status["ready"] == false && problems(&rig).contains("address has changed"));
}

#[test]
fn a_server_that_its_key_has_left_holds_no_tip_until_the_key_is_back() {
    let (mut rig, _desk) = with_mail();
    let old = rig.replicas[2];
    rig.world.with(old, |one, _| one.set_whereabouts(Whereabouts::Left("It has moved".into())));
    rig.run(1);
    let cell = send(&mut rig, 0, "later").remove(0);
    rig.run(12);
    assert!(!rig.disk_holds(old, &cell.0[..]));
    rig.world.with(old, |one, _| one.set_whereabouts(Whereabouts::AsListed));
    assert!(claims_all(&mut rig, 12) && rig.disk_holds(old, &cell.0[..]));
}

/// Replica 2 has its links, but nothing shows that its listed address leads to it.
fn with_one_elsewhere() -> Rig {
    let (mut rig, _desk) = with_mail();
    rig.world
        .with(rig.replicas[2], |one, _| one.set_whereabouts(Whereabouts::Elsewhere("".into())));
    rig
}

#[test]
fn a_server_that_may_not_be_the_listed_one_helps_to_confirm_no_tip_until_it_is_known_to_be() {
    for asked in [0, 2] {
        let mut rig = with_one_elsewhere();
        rig.world.kill(rig.replicas[1]);
        rig.run(8);
        let mut conversation = rig.conversation();
        let tip = rig.write(&mut conversation, "later");
        let cells = rig.cells(&tip);
        assert!(!rig.confirms(asked, &cells), "replica {asked} confirms it");
        rig.world.with(rig.replicas[2], |one, _| one.set_whereabouts(Whereabouts::AsListed));
        rig.run(8);
        assert!(rig.confirms(asked, &cells));
    }
}

#[test]
fn nor_does_it_open_a_slice_while_both_of_its_peers_run() {
    let mut rig = with_one_elsewhere();
    assert!(!rig.confirms(2, &[Payload::Loop]) && rig.confirms(0, &[Payload::Loop]));
}

#[test]
fn an_emptied_replica_does_not_take_its_word_for_the_listed_ones() {
    let mut rig = with_one_elsewhere();
    let emptied = rig.replicas[0];
    let is_ready = |rig: &mut Rig| {
        rig.world.run_until(rig.params.rounds(16), |world| world.status(emptied)["ready"] == true)
    };
    rig.wipe(emptied);
    assert!(!is_ready(&mut rig));
    rig.world.with(rig.replicas[2], |one, _| one.set_whereabouts(Whereabouts::AsListed));
    assert!(is_ready(&mut rig));
}

#[test]
fn a_server_that_may_not_be_the_listed_one_still_copies_its_peers() {
    let mut rig = with_one_elsewhere();
    let cell = send(&mut rig, 0, "later").remove(0);
    rig.run(12);
    assert!(rig.disk_holds(rig.replicas[2], &cell.0[..]));
}

#[test]
fn two_replicas_answer_within_a_round_of_their_failing_disks_recovery() {
    for eighths in 0..24 {
        let (mut rig, _desk) = newsroom_with(Params { epoch_rounds: 15, ..quick() });
        let replicas = rig.replicas.clone();
        let set_failing = |rig: &mut Rig, is_failing| {
            for replica in &replicas[..2] {
                rig.world.disk(*replica).set_full(is_failing);
                rig.world.disk(*replica).set_unreadable(is_failing);
            }
        };
        for _ in 0..10 {
            send(&mut rig, 0, "tip");
            rig.run(2);
        }
        set_failing(&mut rig, true);
        for round in 0..15 {
            rig.ask(round % 3, &[Payload::Loop]);
            if round == 11 {
                rig.world.kill(replicas[2]);
            }
        }
        rig.world.run_for(rig.params.round() / 8 * eighths);
        set_failing(&mut rig, false);
        assert!(rig.confirms(0, &[Payload::Loop]), "after {eighths} eighths of a round more");
    }
}

#[test]
fn with_two_replicas_gone_the_first_new_one_says_not_to_wait_for_it() {
    let (mut rig, _desk) = with_mail();
    let [first, second, survivor] = rig.replicas[..] else { panic!() };
    rig.world.kill(first);
    rig.world.kill(second);
    rig.run(8);
    rig.wipe(first);
    rig.run(8);
    assert_eq!(rig.world.status(survivor)["caught_up"], true);
    assert!(rig.world.status(first)["problems"].to_string().contains("replace it now"));
    rig.wipe(second);
    rig.run(8);
    assert!(rig.replicas.iter().all(|one| rig.world.status(*one)["ready"] == true));
}

/// Or the silent one could be moved with no `--lost`.
#[test]
fn an_emptied_replica_has_not_caught_up_while_the_only_holder_of_its_tip_is_silent() {
    let (mut rig, _desk) = with_mail();
    let [behind, holder, emptied] = rig.replicas[..] else { panic!() };
    rig.world.kill(behind);
    rig.tip(2, "on two replicas");
    rig.world.kill(holder);
    rig.wipe(emptied);
    rig.world.start(behind).unwrap();
    assert!(!claims_all(&mut rig, 12), "it says that it has caught up");
    rig.world.start(holder).unwrap();
    assert!(claims_all(&mut rig, 12));
}

#[test]
fn a_replica_that_hears_the_witnesses_and_neither_peer_has_not_caught_up() {
    let (mut rig, _desk) = with_mail();
    let [one, other, parted] = [0, 1, 2].map(|place| rig.replicas[place].0);
    rig.world.watch(move |passing| {
        let has = |end| [passing.from, passing.to].contains(&end);
        if has(parted) && (has(one) || has(other)) { Fate::Lose } else { Fate::Pass }
    });
    rig.tip(0, "missed");
    rig.run(4);
    assert!(!claims_all(&mut rig, 12));
    rig.world.watch(|_| Fate::Pass);
    assert!(claims_all(&mut rig, 12));
}

#[test]
fn a_replica_that_is_slow_to_copy_what_it_missed_has_not_caught_up() {
    let (mut rig, desk) = newsroom();
    let (slow, round) = (rig.replicas[2], rig.params.round());
    // Pages come just soon enough not to count as a failure.
    rig.world.watch(move |passing| match talk(passing).filter(|_| passing.to == slow.0) {
        Some(Talk::Cells { .. }) => Fate::Lose,
        Some(Talk::Page { .. }) => Fate::Delay(round * 3 / 2),
        _ => Fate::Pass,
    });
    let mut sent = Vec::new();
    for _ in 0..60 {
        sent.push((send(&mut rig, 0, "missed").remove(0), rig.round()));
        // Each of the desk's commands makes a pool.
        desk.unlock(&mut rig, 0);
        rig.world.run_for(round / 4);
    }
    let now = rig.round();
    let mut old = sent.iter().filter(|(_, at)| *at + DOUBT_ROUNDS < now);
    let (cell, _) = old.rfind(|(cell, _)| !rig.disk_holds(slow, &cell.0[..])).expect("it lags");
    assert_eq!(rig.world.status(slow)["caught_up"], false);
    rig.world.watch(|_| Fate::Pass);
    assert!(claims_all(&mut rig, 30) && rig.disk_holds(slow, &cell.0[..]));
}

#[test]
fn a_replica_fetches_what_one_peer_alone_holds_as_soon_as_the_other_is_silent() {
    let (mut rig, desk) = newsroom();
    rig.world.kill(desk.node);
    let replica = rig.replicas[2];
    rig.world.watch(move |passing| match talk(passing) {
        Some(Talk::Cells { .. }) if passing.to == replica.0 => Fate::Lose,
        _ => Fate::Pass,
    });
    let cell = send(&mut rig, 0, "missed").remove(0);
    rig.world.kill(rig.replicas[1]);
    rig.run(DOUBT_ROUNDS);
    assert!(claims_all(&mut rig, 1) && rig.disk_holds(replica, &cell.0[..]));
}

#[test]
fn an_empty_replica_on_a_slow_clock_is_not_ready_without_the_mail_that_seems_dated_ahead() {
    let (mut rig, _desk) = with_mail();
    rig.run(60);
    let (cell, replica) = (send(&mut rig, 0, "later").remove(0), rig.replicas[2]);
    rig.run(8);
    rig.world.kill(rig.witness);
    rig.world.skew(replica, -20_000);
    rig.wipe(replica);
    assert!(!claims_all(&mut rig, 12) || rig.disk_holds(replica, &cell.0[..]));
    rig.world.start(rig.witness).unwrap();
    assert!(claims_all(&mut rig, 20) && rig.disk_holds(replica, &cell.0[..]));
}
