//! Who is reported, and who never is.

use lanternwire_evidence::batch_of;
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{Evidence, Hop, Notice, Owed, Signed};
use lanternwire_sim::Simulation;
use lanternwire_store::MemoryDisk;
use lanternwire_trial::Role;

use crate::network::{Net, ROUND, adversary, scenario};

/// Makes a relay acknowledge batches and say nothing more, though it goes on pinging.
fn withhold(net: &mut Net, hop: usize) {
    let relay = net.relay(hop);
    net.gagged.set(Some(relay));
    net.lose(move |from, _, message| {
        from == relay
            && !matches!(message, Message::Ping(_) | Message::Progress(_) | Message::Private(_))
    });
    // An entry acknowledges through its doors, when the round ends.
    net.run(u32::from(hop == 0));
    net.lose(move |from, _, message| from == relay && matches!(message, Message::Private(_)));
}

#[test]
fn a_relay_that_acknowledges_and_falls_silent_is_suspended_at_any_hop() {
    for hop in 0..5 {
        let mut net = Net::start("");
        withhold(&mut net, hop);
        net.run_to_next_epoch();
        assert_eq!(net.sanctioned(), [net.id(hop)].into(), "hop {hop}");
    }
}

/// A receiver that reads earlier batches slowly can keep an honest hop 2 waiting for that long.
#[test]
fn a_holder_is_not_reported_before_its_last_timer_for_a_notice_has_run_out() {
    let mut net = Net::start("");
    let receiver = net.relay(2);
    net.lose(move |_, to, message| match message {
        Message::Batch(_) => to == receiver,
        other => matches!(other, Message::Evidence(Evidence::Notice(_))),
    });
    net.run(13);
    assert_eq!(net.total("silences"), 0);
    net.run(4);
    assert!(net.total("silences") >= 4);
}

#[test]
fn a_relay_that_wakes_from_a_long_pause_clears_itself_at_any_hop() {
    for hop in 0..5 {
        let mut net = Net::start("");
        net.sim.world.pause(net.relay(hop), 16 * ROUND);
        net.run_to_next_epoch();
        // An entry that is paused in the middle of a round has signed for nothing.
        assert_eq!(net.total("silences") >= 4, hop > 0, "hop {hop}");
        assert_eq!(net.sanctioned(), [].into(), "hop {hop}");
    }
}

#[test]
fn witnesses_that_cannot_reach_the_authorities_report_nobody() {
    let mut net = Net::start("");
    withhold(&mut net, 2);
    net.sever(net.all(Role::Witness), net.all(Role::Authority).split_off(5));
    net.run(30);
    assert_eq!(net.total("silences"), 0);
}

#[test]
fn witnesses_that_are_cut_off_together_with_their_authorities_report_nobody() {
    let mut net = Net::start("");
    withhold(&mut net, 2);
    net.run(1);
    net.sim.world.partition([net.all(Role::Witness), net.all(Role::Authority)].concat());
    net.run(30);
    assert!(net.total("cases_opened") > 0);
    assert_eq!(net.total("silences"), 0);
}

#[test]
fn neighbours_that_file_notices_and_answer_nothing_cannot_frame_the_relay_between() {
    for wiped in [false, true] {
        let mut net = Net::start("");
        let old = net.batch();
        net.run(3);
        let (victim, hostile) = (net.relay(2), [0, 1, 3, 4].map(|hop| net.relay(hop)));
        if wiped {
            net.sim.world.kill(victim);
            *net.sim.world.disk(victim) = MemoryDisk::default();
            net.sim.world.start(victim).unwrap();
        }
        // The hop before shows the victim's receipt, and nobody shows any after it.
        net.lose(move |from, _, message| {
            hostile.contains(&from) && !matches!(message, Message::Ping(_))
        });
        for batch in [old, net.roster.batch(0, net.round() + 2)] {
            for (hop, missing) in [(1, Owed::Receipt), (1, Owed::Return), (3, Owed::Batch)] {
                let notice = Notice { batch, hop: Hop::new(hop).unwrap(), missing };
                let notice = Evidence::Notice(Signed::new(notice, &net.identity(hop)));
                net.tell_witnesses(net.id(hop), &Message::Evidence(notice));
            }
        }
        net.run_to_next_epoch();
        assert!(!net.sanctioned().contains(&net.id(2)), "wiped: {wiped}");
    }
}

/// The others show the victim's receipt and hide every later one, once its lists have expired.
#[test]
fn a_cascade_that_hides_what_followed_an_old_batch_cannot_frame_the_relay_that_passed_it_on() {
    let mut net = Net::start("[params]\nlist_rounds = 30\nkeep_rounds = 3000");
    let old = net.batch();
    net.run(36);
    let (victim, hostile) = (net.relay(2), [net.relay(3), net.relay(4)]);
    let about_old = move |message: &Message| match message {
        Message::Trail(trail) => trail.batch == old,
        Message::Evidence(evidence) => *batch_of(evidence) == old,
        _ => false,
    };
    net.lose(move |from, _, message| hostile.contains(&from) && about_old(message));
    let before = [net.relay(0), net.relay(1)];
    net.lose(move |from, _, message| {
        before.contains(&from) && matches!(message, Message::Trail(_))
    });
    net.sim.world.crash(victim);
    net.sim.world.start(victim).unwrap();
    let notice = Notice { batch: old, hop: Hop::new(1).unwrap(), missing: Owed::Return };
    let notice = Evidence::Notice(Signed::new(notice, &net.identity(1)));
    net.tell_witnesses(net.id(1), &Message::Evidence(notice));
    net.lose(move |_, _, message| {
        if let Message::Evidence(Evidence::Silence(Signed { body, .. })) = message {
            assert_ne!((body.batch, body.hop.index()), (old, 2), "the victim is reported");
        }
        false
    });
    net.run(14);
    assert!(net.total("cases_opened") >= 9);
}

#[test]
fn an_exit_that_restarts_after_a_slice_failed_is_not_suspended() {
    let mut net = Net::start("");
    let exit = net.relay(4);
    net.sever(vec![exit], net.all(Role::Mailbox));
    net.lose(move |_, to, message| {
        to == exit && matches!(message, Message::Produce(_, Owed::Slice(_)))
    });
    net.run(3);
    net.sim.world.kill(exit);
    net.mend();
    net.sim.world.start(exit).unwrap();
    net.run_to_next_epoch();
    assert_eq!(net.sanctioned(), [].into());
}

#[test]
fn a_receiver_is_reported_if_it_answers_nothing_but_not_if_one_answer_is_held_up() {
    for mute in [true, false] {
        let mut net = Net::start("");
        let (first, receiver) = (net.batch(), net.relay(2));
        net.lose(move |from, to, message| match message {
            Message::Batch(_) => to == receiver,
            Message::Trail(trail) => from == receiver && (mute || trail.batch == first),
            _ => false,
        });
        net.run(14);
        assert_eq!(net.total("silences") > 0, mute);
    }
}

#[test]
fn two_framing_witnesses_cut_no_link_and_suspend_nobody() {
    let report = Simulation::of(&scenario(2, 90, &adversary("authority", "frame", 2, ""))).finish();
    assert_eq!(report.broken, Vec::<String>::new());
    assert_eq!((report.sanctions.cuts.len(), report.sanctions.suspended.len()), (0, 0));
    assert!(report.packets.confirmed_share > 0.999);
}

#[test]
fn two_framing_witnesses_cannot_shield_a_withholder() {
    let cheats = adversary("authority", "frame", 2, "") + &adversary("relay", "withhold", 1, "");
    let report = Simulation::of(&scenario(3, 30, &cheats)).finish();
    assert_eq!(report.broken, Vec::<String>::new());
    assert_eq!(report.sanctions.suspended.len(), 1);
}
