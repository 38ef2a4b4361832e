//! Mail and keys that the replicas lose are noticed, so that phones send their tips again.

use lanternwire_machine::{Disk, Duration};
use lanternwire_message::Payload;
use lanternwire_post::talk::Talk;
use lanternwire_rig::newsroom::{MAILBOX, Rig};
use lanternwire_store::MemoryDisk;
use lanternwire_world::{Fate, Node};

use crate::inbox::talk;
use crate::{Desk, newsroom, send};

type Copies = Vec<(Node, MemoryDisk)>;

/// The replicas' disks, and those of some others.
fn copy(rig: &mut Rig, others: &[Node]) -> Copies {
    let nodes = rig.replicas.iter().map(|one| one.0).chain(others.iter().copied());
    nodes.map(|node| (node, rig.world.disk(node).clone())).collect()
}

fn put_back(rig: &mut Rig, copies: Copies) {
    copies.iter().for_each(|(node, _)| rig.world.kill(*node));
    rig.world.run_for(Duration::from_millis(100));
    copies.into_iter().for_each(|(node, disk)| rig.restart_on(node, disk));
    rig.run(6);
}

fn empty(rig: &mut Rig) {
    let disks = rig.replicas.iter().map(|one| (one.0, MemoryDisk::new())).collect();
    put_back(rig, disks);
}

/// Whether the desk's next unlock replaces the card.
fn recalls(rig: &mut Rig, desk: &Desk) -> bool {
    let serial = rig.keys().card(MAILBOX).unwrap().serial;
    desk.unlock(rig, 8);
    rig.world.kill(desk.node);
    rig.keys().card(MAILBOX).unwrap().serial > serial
}

#[test]
fn a_tip_that_was_stored_on_empty_disks_is_called_for_when_the_old_ones_return() {
    let (mut rig, desk) = newsroom();
    rig.world.kill(desk.node);
    (0..30).for_each(|_| assert!(rig.confirms(0, &[Payload::Loop])));
    rig.run(2);
    let old = copy(&mut rig, &[]);
    empty(&mut rig);
    assert!(recalls(&mut rig, &desk));
    send(&mut rig, 0, "tip");
    rig.run(2);
    put_back(&mut rig, old);
    assert!(recalls(&mut rig, &desk));
    let same = copy(&mut rig, &[]);
    put_back(&mut rig, same);
    assert!(!recalls(&mut rig, &desk));
}

#[test]
fn a_loss_is_not_hidden_by_damage_to_its_record() {
    let harms: [fn(&mut MemoryDisk) -> std::io::Result<()>; 3] = [
        |disk| disk.write("origin", 9, b"rot"),
        |disk| disk.set_bad_sectors("origin", 0..9),
        |disk| disk.remove("origin"),
    ];
    for (case, harm) in harms.into_iter().enumerate() {
        let (mut rig, desk) = newsroom();
        rig.world.kill(desk.node);
        send(&mut rig, 0, "tip");
        empty(&mut rig);
        let mut disks = copy(&mut rig, &[]);
        disks.iter_mut().for_each(|(_, disk)| harm(disk).unwrap());
        put_back(&mut rig, disks);
        assert!(recalls(&mut rig, &desk), "case {case}");
    }
}

#[test]
fn replicas_that_were_put_back_hear_of_it_though_they_restart_before_the_first_warning() {
    let (mut rig, desk) = newsroom();
    rig.world.kill(desk.node);
    let old = copy(&mut rig, &[]);
    send(&mut rig, 0, "tip");
    rig.run(2);
    rig.world.watch(|passing| match talk(passing) {
        Some(Talk::PutBack { .. }) => Fate::Lose,
        _ => Fate::Pass,
    });
    put_back(&mut rig, old);
    (0..5).for_each(|_| assert!(rig.confirms(0, &[Payload::Loop])));
    rig.run(2);
    rig.world.watch(|_| Fate::Pass);
    let same = copy(&mut rig, &[]);
    put_back(&mut rig, same);
    assert!(recalls(&mut rig, &desk));
}

#[test]
fn replicas_that_were_put_back_hear_of_it_though_the_witnesses_restart_with_them() {
    for is_put_back in [true, false] {
        let (mut rig, desk) = newsroom();
        rig.world.kill(desk.node);
        let old = copy(&mut rig, &[]);
        send(&mut rig, 0, "tip");
        rig.run(4);
        let witness = rig.witness.0;
        let mut disks = copy(&mut rig, &[witness]);
        if is_put_back {
            disks.splice(..3, old);
        }
        put_back(&mut rig, disks);
        assert_eq!(recalls(&mut rig, &desk), is_put_back);
    }
}

#[test]
fn a_restored_desk_learns_of_a_card_that_only_the_relays_still_hold() {
    let (mut rig, desk) = newsroom();
    let others = [rig.witness.0, desk.node.0];
    let old = copy(&mut rig, &others);
    rig.world.with(desk.node, |reader, _| reader.inbox.rotate());
    rig.run(8);
    put_back(&mut rig, old);
    rig.run(4);
    assert_eq!(rig.world.status(desk.node)["displaced"], true);

    rig.world.with(desk.node, |reader, _| reader.inbox.keys_mut().take_over());
    rig.run(8);
    let relay = rig.world.get(rig.exit).unwrap().follower.keys();
    assert_eq!(relay.digest(), rig.keys().digest());
    rig.tip(0, "tip");
    rig.run(4);
    assert_eq!(desk.shown(), ["tip"]);
}

#[test]
fn restored_replicas_outrank_a_mailbox_key_that_only_the_relays_still_hold() {
    let (mut rig, desk) = newsroom();
    let witness = rig.witness.0;
    let old = copy(&mut rig, &[witness]);
    empty(&mut rig);
    rig.run(6);
    rig.world.kill(desk.node);
    put_back(&mut rig, old);
    rig.run(6);
    let relay = rig.world.get(rig.exit).unwrap().follower.keys();
    assert!(relay.key(MAILBOX, 0) == rig.keys().key(MAILBOX, 0), "phones get a lost key");
    assert!(rig.confirms(0, &[Payload::Loop]));
}

#[test]
fn a_tip_is_called_for_if_one_of_its_replicas_lost_its_disk_and_the_other_is_replaced() {
    let (mut rig, desk) = newsroom();
    let [dead, emptied, away] = rig.replicas[..] else { panic!() };
    rig.world.kill(desk.node);
    rig.world.kill(away);
    rig.run(2);
    send(&mut rig, 0, "tip");
    rig.world.kill(dead);
    rig.wipe(emptied);
    rig.world.start(away).unwrap();
    rig.run(8);
    assert!(!recalls(&mut rig, &desk) && !rig.confirms(2, &[Payload::Loop]));
    rig.wipe(dead);
    rig.run(8);
    assert!(recalls(&mut rig, &desk) && !recalls(&mut rig, &desk));
}

#[test]
fn a_loss_is_noticed_though_the_witnesses_are_put_back_with_the_replicas() {
    let (mut rig, desk) = newsroom();
    rig.world.kill(desk.node);
    let witness = rig.witness.0;
    let old = copy(&mut rig, &[witness]);
    send(&mut rig, 0, "tip");
    rig.run(4);
    put_back(&mut rig, old);
    assert!(recalls(&mut rig, &desk), "nobody noticed");
}

#[test]
fn a_minority_of_its_relays_cannot_tell_a_replica_that_it_has_lost_mail() {
    let (mut rig, desk) = newsroom();
    rig.world.kill(desk.node);
    let others = [rig.witness.0, rig.relays[1].0];
    let old = copy(&mut rig, &others);
    send(&mut rig, 0, "tip");
    rig.run(4);
    put_back(&mut rig, old);
    assert!(!recalls(&mut rig, &desk));
}

#[test]
fn a_loss_is_noticed_though_each_replica_was_first_tried_on_its_backup_or_an_empty_disk() {
    for is_empty in [false, true] {
        let (mut rig, desk) = newsroom();
        rig.world.kill(desk.node);
        let old = copy(&mut rig, &[]);
        send(&mut rig, 0, "tip");
        rig.run(4);
        old.iter().for_each(|(node, _)| rig.world.kill(*node));
        for (node, disk) in old.clone() {
            // An empty one is stopped before it has been told the time.
            rig.world
                .watch(move |it| if is_empty && it.to == node { Fate::Lose } else { Fate::Pass });
            rig.restart_on(node, if is_empty { MemoryDisk::new() } else { disk });
            rig.run(3);
            rig.world.kill(node);
        }
        rig.world.watch(|_| Fate::Pass);
        put_back(&mut rig, old);
        assert!(recalls(&mut rig, &desk), "on an empty disk: {is_empty}");
    }
}
