//! Tips in an epoch that has gone on for months, since no later directory was signed.

use super::*;

const SHORT_ERA: u64 = 40;

/// The only authority is down, and the phone is then off for so many eras.
fn away_for(eras: u64) -> Rig {
    let mut rig = Rig::new(Params { epoch_rounds: 50, keep_rounds: 6 * SHORT_ERA, ..params() });
    rig.world.kill(rig.authority);
    rig.stop();
    rig.run(eras * SHORT_ERA);
    rig
}

#[test]
fn a_tip_arrives_however_old_the_running_epoch_is() {
    for eras in [21, 45] {
        let mut rig = away_for(eras);
        rig.start();
        rig.deliver("tip");
    }
}

#[test]
fn one_that_is_written_offline_after_a_restart_needs_no_unlock() {
    let mut rig = away_for(45);
    rig.start();
    rig.run(10);
    rig.stop();
    rig.set_offline(true);
    rig.start();
    rig.send("tip");
    rig.stop();
    rig.set_offline(false);
    rig.world.start(rig.phone).unwrap();
    rig.until(60, "it arrives", |rig| rig.tips() == ["tip"]);
}

#[test]
fn but_it_waits_if_the_witnesses_were_last_heard_months_ago() {
    let mut rig = away_for(21);
    rig.start();
    rig.run(10);
    rig.stop();
    rig.run(21 * SHORT_ERA);
    rig.set_offline(true);
    rig.start();
    rig.send("tip");
    assert_eq!(rig.thread(0).messages[0].hindrance.as_deref(), Some(UNSEALED));
    rig.set_offline(false);
    rig.until(60, "it arrives", |rig| rig.tips() == ["tip"]);
}

#[test]
fn an_unread_tip_goes_again_before_its_mailbox_lets_it_expire() {
    let mut rig = away_for(0);
    rig.world.kill(rig.desk);
    rig.start();
    rig.send("tip");
    rig.until(60, "it is stored", |rig| rig.state() == Progress::Stored);
    for _ in 0..2 {
        rig.stop();
        rig.run(3 * SHORT_ERA);
        rig.start();
        rig.run(10);
    }
    rig.stop();
    rig.run(2 * SHORT_ERA);
    rig.world.start(rig.desk).unwrap();
    rig.until(60, "it arrives", |rig| rig.tips() == ["tip"]);
}
