//! Who is reported, and who never is.

use lanternwire_evidence::batch_of;
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{Evidence, Hop, Notice, Owed, Signed, Step};
use lanternwire_sim::Simulation;
use lanternwire_store::MemoryDisk;
use lanternwire_trial::Role;

use crate::limits::{run_to, stop_before};
use crate::network::{Net, ROUND, adversary, scenario};

/// Makes a relay acknowledge batches and say nothing more, though it goes on pinging.
fn withhold(net: &mut Net, hop: usize) {
    let relay = net.relay(hop);
    net.gagged.set(Some(relay));
    net.lose(move |from, _, message| {
        let is_step = matches!(message, Message::Progress(_) | Message::Steps(_));
        from == relay && !is_step && !matches!(message, Message::Ping(_) | Message::Private(_))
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

#[test]
fn a_relay_is_reported_at_the_twenty_fourth_round_for_any_step_that_it_signs_and_does_not_answer_for()
 {
    for (step, answers) in Step::all().skip(1).flat_map(|step| [(step, false), (step, true)]) {
        let mut net = Net::start("");
        let batch = net.batch();
        stop_before(&mut net, batch, step);
        let (debtor, entry) = (step.previous().unwrap().signer(), net.relay(0));
        net.run(3);
        // Or phones would be given the notice, and show it to witnesses.
        net.gagged.set(Some(entry));
        net.lose(move |from, _, message| from == entry && matches!(message, Message::Private(_)));
        net.run(19);
        assert_eq!(net.total("silences"), 0, "step {step}");
        if answers {
            let notice = Notice { batch, hop: debtor, missing: Owed::Step(step) };
            let notice = Signed::new(notice, &net.identity(debtor.index()));
            net.tell_witnesses(notice.signer, &Message::Evidence(Evidence::Notice(notice)));
        }
        run_to(&mut net, batch.round + 24, 5);
        assert_eq!(net.total("silences"), if answers { 0 } else { 9 }, "step {step}");
    }
}

#[test]
fn a_relay_that_is_paused_for_sixteen_rounds_is_not_reported_at_any_hop() {
    for hop in 0..5 {
        let mut net = Net::start("");
        let (batch, relay) = (net.batch(), net.relay(hop));
        stop_before(&mut net, batch, Step::receipt_of(Hop::new(hop).unwrap()).next().unwrap());
        net.run(2);
        net.sim.world.pause(relay, 16 * ROUND);
        net.run(16);
        net.mend();
        net.run_to_next_epoch();
        assert_eq!((net.total("silences"), net.sanctioned()), (0, [].into()), "hop {hop}");
    }
}

#[test]
fn a_relay_that_has_lost_its_disk_still_answers_for_its_receipt_and_its_return() {
    for step in [Step::new(4), Step::new(9)].map(Option::unwrap) {
        let mut net = Net::start("");
        let (batch, debtor) = (net.batch(), net.relay(2));
        stop_before(&mut net, batch, step);
        // A relay that starts sooner times the step again by itself.
        net.run(18);
        net.sim.world.kill(net.relay(step.signer().index()));
        net.sim.world.kill(debtor);
        *net.sim.world.disk(debtor) = MemoryDisk::default();
        net.sim.world.start(debtor).unwrap();
        net.mend();
        run_to(&mut net, batch.round + 24, 5);
        assert_eq!(net.total("silences"), 0, "step {step}");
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
            for (hop, missing) in [(1, 3), (1, 9), (3, 4), (3, 8)] {
                let missing = Owed::Step(Step::new(missing).unwrap());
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
    let notice = Notice {
        batch: old,
        hop: Hop::new(1).unwrap(),
        missing: Owed::Step(Step::new(9).unwrap()),
    };
    let notice = Evidence::Notice(Signed::new(notice, &net.identity(1)));
    net.tell_witnesses(net.id(1), &Message::Evidence(notice));
    net.run(30);
    assert_eq!(net.total("silences"), 0);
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
fn two_framing_witnesses_cut_no_link_and_suspend_nobody() {
    let report = Simulation::of(&scenario(2, 90, &adversary("authority", "frame", 2, ""))).finish();
    assert_eq!(report.broken, Vec::<String>::new());
    assert_eq!((report.sanctions.cuts.len(), report.sanctions.suspended.len()), (0, 0));
    assert!(report.packets.first_try_share > 0.999);
}

#[test]
fn two_framing_witnesses_cannot_shield_a_withholder() {
    let cheats = adversary("authority", "frame", 2, "") + &adversary("relay", "withhold", 1, "");
    let report = Simulation::of(&scenario(3, 30, &cheats)).finish();
    assert_eq!(report.broken, Vec::<String>::new());
    assert_eq!(report.sanctions.suspended.len(), 1);
}
