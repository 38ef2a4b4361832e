//! Replies, while replicas lose their disks.

use lanternwire_crypto::Rng;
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

/// A limit. The two replicas that are left hold just what they would if the desk had been locked.
#[test]
fn a_restored_desk_calls_a_tip_new_again_only_if_both_copies_of_its_mark_are_out_of_reach() {
    for is_reachable in [true, false] {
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
        if is_reachable {
            rig.world.start(holder).unwrap();
        }
        rig.wipe(desk.node);
        rig.run(16);
        assert_eq!(desk.shown().len(), if is_reachable { 1 } else { 2 });
    }
}
