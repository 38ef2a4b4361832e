//! Replies and tips, while replicas lose their disks.

use lanternwire_crypto::Rng;
use lanternwire_machine::Disk;
use lanternwire_message::Payload;
use lanternwire_rig::newsroom::Rig;
use lanternwire_store::MemoryDisk;
use lanternwire_world::Fate;
use rand::{Rng as _, SeedableRng};

use crate::inbox::talk;
use crate::{newsroom_with, quick};

#[test]
fn no_replica_denies_a_stored_reply_while_a_peer_that_answers_still_has_it() {
    for seed in 0..24 {
        let (mut rig, desk) = newsroom_with(quick());
        let (mut source, mut rng) = (rig.tip(0, "tip"), Rng::seed_from_u64(seed));
        let [asked, emptied, holder] = rig.replicas[..] else { panic!() };
        rig.run(4);
        rig.world.kill(asked);
        desk.reply(&mut rig, 1, "reply");
        rig.run(4);
        rig.world.kill(desk.node);
        assert_eq!(desk.replies_stored(), 1);
        let delay = rig.params.round() * rng.random_range(1..30) / 16;
        rig.world.watch(move |passing| match talk(passing) {
            Some(_) if passing.from == holder.0 => Fate::Delay(delay),
            _ => Fate::Pass,
        });
        if seed % 2 == 0 {
            *rig.world.disk(asked) = Default::default();
        }
        rig.wipe(emptied);
        if seed % 3 == 0 {
            rig.world.disk(emptied).set_full_for("table-");
        }
        rig.run(rng.random_range(0..8));
        rig.world.start(asked).unwrap();
        for _ in 0..20 {
            assert!(!rig.denies(0, &source) && !rig.denies(1, &source), "seed {seed}");
            rig.world.run_for(rig.params.round() / 8);
        }
        if seed % 3 == 0 {
            // The full one stays out, and the rig waits for no answer as long as the holder takes.
            rig.world.watch(|_| Fate::Pass);
            rig.run(2);
        }
        assert_eq!(rig.replies(0, &mut source), ["reply"], "seed {seed}");
    }
}

#[test]
fn a_phone_gets_the_next_reply_though_the_replicas_and_the_desk_have_lost_the_one_that_it_read() {
    let (mut rig, desk) = newsroom_with(quick());
    let mut source = rig.tip(0, "tip");
    rig.run(4);
    rig.world.kill(rig.replicas[2]);
    desk.reply(&mut rig, 1, "lost");
    rig.run(4);
    assert_eq!(rig.replies(0, &mut source), ["lost"]);
    [desk.node.0, rig.replicas[0].0, rig.replicas[1].0].into_iter().for_each(|it| rig.wipe(it));
    rig.world.start(rig.replicas[2]).unwrap();
    desk.reply(&mut rig, 2, "next");
    rig.run(12);
    assert_eq!(rig.replies(0, &mut source), ["next"]);
}

/// A limit. The replicas then hold just what they would if the desk had been locked.
#[test]
fn a_restored_desk_calls_a_tip_new_again_only_if_both_copies_of_its_mark_are_lost() {
    for is_kept in [true, false] {
        let (mut rig, desk) = newsroom_with(quick());
        let [emptied, holder, away] = rig.replicas[..] else { panic!() };
        rig.world.kill(desk.node);
        rig.tip(0, "tip");
        rig.run(4);
        rig.world.kill(away);
        desk.unlock(&mut rig, 8);
        [desk.node.0, holder.0].into_iter().for_each(|node| rig.world.kill(node));
        rig.wipe(emptied);
        rig.world.start(away).unwrap();
        rig.wipe(desk.node);
        rig.run(16);
        match is_kept {
            true => rig.world.start(holder).unwrap(),
            false => rig.wipe(holder),
        }
        rig.run(16);
        assert_eq!(desk.shown().len(), if is_kept { 1 } else { 2 });
    }
}

/// Makes a replica's present disk what it has after a mishap, given an earlier copy of it.
type Mishap = fn(&mut MemoryDisk, MemoryDisk);

fn damage(disk: &mut MemoryDisk, kind: &str) {
    let files = disk.list().unwrap().into_iter().filter(|file| file.starts_with(kind));
    let harmed = files.map(|file| disk.write(&file, 40, b"rot").and_then(|()| disk.sync(&file)));
    assert!(harmed.map(Result::unwrap).count() > 0);
}

#[test]
fn no_mail_is_called_complete_while_its_only_copy_is_on_a_replica_that_is_down() {
    let mishaps: [(&str, Mishap); 3] = [
        ("empty", |disk, _| *disk = MemoryDisk::new()),
        ("old", |disk, old| *disk = old),
        ("damaged", |disk, _| damage(disk, "table-")),
    ];
    for ((name, mishap), is_served) in mishaps.into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let (mut rig, desk) = newsroom_with(quick());
        let [harmed, holder, behind] = rig.replicas[..] else { panic!() };
        let mut source = rig.tip(0, "first");
        rig.run(4);
        let old = rig.world.disk(harmed).clone();
        rig.world.kill(behind);
        desk.reply(&mut rig, 1, "reply");
        rig.run(4);
        assert_eq!(desk.replies_stored(), 1);
        rig.world.partition([desk.node.0]);
        rig.tip(0, "second");
        rig.run(3);
        [harmed, holder].into_iter().for_each(|replica| rig.world.kill(replica));
        mishap(rig.world.disk(harmed), old);
        [harmed, behind].into_iter().for_each(|replica| rig.world.start(replica).unwrap());
        for _ in 0..8 {
            assert!(!rig.denies(0, &source) && !rig.denies(2, &source), "{name}");
        }

        rig.world.heal();
        match is_served {
            true => _ = rig.world.with(desk.node, |reader, io| reader.inbox.ask(io.now.steady)),
            false => desk.unlock(&mut rig, 0),
        }
        let patience = rig.params.rounds(16);
        assert!(!rig.world.run_until(patience, |world| desk.has_fetched_all(world)), "{name}");
        rig.world.start(holder).unwrap();
        assert!(rig.world.run_until(patience, |world| desk.has_fetched_all(world)), "{name}");
        assert_eq!(desk.shown(), ["first", "second"]);
        assert_eq!(rig.replies(2, &mut source), ["reply"]);
    }
}

#[test]
fn an_emptied_replica_helps_to_confirm_no_tip_and_no_reply_until_it_has_copied_both_peers() {
    let (mut rig, desk) = newsroom_with(quick());
    let [emptied, away, _] = rig.replicas[..] else { panic!() };
    rig.tip(0, "tip");
    rig.run(4);
    rig.world.kill(away);
    rig.wipe(emptied);
    rig.run(8);
    desk.reply(&mut rig, 1, "reply");
    rig.run(8);
    let confirms = |rig: &mut Rig| [0, 2].map(|replica| rig.confirms(replica, &[Payload::Loop]));
    assert_eq!((confirms(&mut rig), desk.replies_stored()), ([false; 2], 0));
    rig.world.start(away).unwrap();
    rig.run(8);
    assert_eq!((confirms(&mut rig), desk.replies_stored()), ([true; 2], 1));
}

#[test]
fn a_replica_that_loses_a_pool_as_it_runs_goes_on_confirming_but_calls_its_mail_incomplete() {
    let (mut rig, desk) = newsroom_with(quick());
    let [harmed, holder, behind] = rig.replicas[..] else { panic!() };
    [desk.node.0, behind.0].into_iter().for_each(|node| rig.world.kill(node));
    rig.run(4);
    rig.tip(0, "first");
    rig.world.kill(holder);
    damage(rig.world.disk(harmed), "pool-");
    rig.world.start(behind).unwrap();
    rig.run(12);
    desk.unlock(&mut rig, 8);
    rig.tip(0, "second");
    rig.run(8);
    assert!(desk.shown() == ["second"] && !desk.has_fetched_all(&rig.world));
    rig.world.start(holder).unwrap();
    rig.run(12);
    assert!(desk.shown() == ["first", "second"] && desk.has_fetched_all(&rig.world));
}
