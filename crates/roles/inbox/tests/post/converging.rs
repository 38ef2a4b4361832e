//! Replicas and their desk come to agree, however long one of them was away.

use lanternwire_machine::Disk;
use lanternwire_post::note::Note;

use crate::{newsroom_with, quick};

#[test]
fn a_replica_that_missed_more_unlocks_than_a_note_can_name_jams_nothing() {
    let (mut rig, desk) = newsroom_with(quick());
    let away = rig.replicas[2];
    (0..Note::MOST + 2).for_each(|_| desk.unlock(&mut rig, 5));
    rig.world.kill(away);
    (0..Note::MOST + 2).for_each(|_| desk.unlock(&mut rig, 6));
    rig.world.kill(desk.node);
    rig.world.start(away).unwrap();
    rig.run(8);

    let mut source = rig.tip(0, "tip");
    desk.unlock(&mut rig, 8);
    assert_eq!(desk.shown(), ["tip"]);
    desk.reply(&mut rig, 1, "reply");
    rig.run(8);
    assert_eq!(rig.replies(2, &mut source), ["reply"]);
    for replica in rig.replicas.clone() {
        let files = rig.world.disk(replica).list().unwrap();
        let count = |kind| files.iter().filter(|file| file.starts_with(kind)).count();
        assert_eq!(["note-", "table-"].map(count), [1, 1]);
    }
}
