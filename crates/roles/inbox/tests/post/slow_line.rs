//! A desk makes progress on any line that can carry a table.

use std::cell::Cell;
use std::rc::Rc;

use lanternwire_machine::Duration;
use lanternwire_message::period_rounds;
use lanternwire_post::talk::Talk;
use lanternwire_protocol::Params;
use lanternwire_rig::newsroom::Rig;
use lanternwire_world::{Fate, Line};

use crate::inbox::talk;
use crate::{newsroom, send, with_desk};

#[test]
fn a_desk_on_a_slow_line_posts_its_reply_and_goes_on_fetching_tips() {
    for mbit_s in [2.5, 1.0, 0.5] {
        let (mut rig, desk) = with_desk(Rig::on_wires(Params::default()));
        let mut source = rig.tip(0, "tip");
        rig.run(4);
        rig.world.set_line(desk.node, Line::new(Some(mbit_s)));
        desk.reply(&mut rig, 1, "reply");
        // A table for three replicas has 51 MiB, and notes share the line with it.
        let limit = rig.world.elapsed() + Duration::from_secs_f64(2.0 * 51.0 * 8.4 / mbit_s);
        let mut tips = 1;
        while desk.replies_stored() == 0 {
            assert!(rig.world.elapsed() < limit, "it is still queued at {mbit_s} Mbit/s");
            let status = rig.world.status(desk.node);
            let is_well = status["stalled"] == false && status["replicas_up"] == 3;
            assert!(is_well || mbit_s < 2.4, "it blames its mailbox: {status}");
            send(&mut rig, 0, "another");
            tips += 1;
            rig.run(1);
        }
        rig.run(3 * period_rounds(&rig.params));
        assert_eq!(desk.shown().len(), tips, "at {mbit_s} Mbit/s");
        assert_eq!(rig.replies(0, &mut source), ["reply"]);
    }
}

#[test]
fn a_replica_keeps_the_pages_that_it_has_when_its_desks_line_falls_silent() {
    let (mut rig, desk) = newsroom();
    rig.tip(0, "tip");
    rig.run(4);
    let (node, allowed) = (desk.node.0, Rc::new(Cell::new(0_u32)));
    let left = allowed.clone();
    rig.world.watch(move |passing| match talk(passing) {
        Some(Talk::Page { .. })
            if passing.from == node && left.replace(left.get().saturating_sub(1)) == 0 =>
        {
            Fate::Lose
        }
        _ => Fate::Pass,
    });
    desk.reply(&mut rig, 1, "reply");
    // A table has 68 pages.
    for _ in 0..5 {
        allowed.set(60);
        rig.run(7);
    }
    assert_eq!(desk.replies_stored(), 1);
}
