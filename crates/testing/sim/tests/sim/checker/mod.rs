//! The promise checker can fail. Each test doctors the record of one run that passed, in which one
//! relay dropped packets and another was killed.

mod closing;
mod overload;

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use lanternwire_protocol::{Digest, Epoch, Hop, NodeId, Verdict};
use lanternwire_sim::Simulation;
use lanternwire_trial::{
    BatchKey, Cast, Charge, ChargeKind, Cheat, Document, FaultKind, MessageId, Node, Plan, Record,
    Report, Role, Run, Showing, Slots, millis,
};

const SCENARIO: &str = r#"
    name = "checker"
    seed = 1
    duration_s = 9
    network = { relays = 15, authorities = 4, newsrooms = 2, round_ms = 300, epoch_rounds = 15 }
    traffic = { phones = 200, rate = 150, tip_share = 0.3, reply_share = 0.5 }
    fault = [{ at_s = 1, kind = "kill", role = "relay", count = 3, for_s = 1 }]
    adversary = [{ role = "relay", behaviour = "ack_then_drop", count = 1, from_s = 0, share = 0.3 }]
"#;

static PASSED: LazyLock<(Arc<Cast>, Record, u64)> = LazyLock::new(|| {
    let mut simulation = Simulation::of(SCENARIO);
    while simulation.step() {}
    let stage = &simulation.stage;
    (stage.cast.clone(), stage.recorder.take(), millis(stage.cue.zero().unwrap()))
});

fn check(doctor: impl FnOnce(&mut Record, &Cast)) -> Report {
    let (cast, record, zero_ms) = &*PASSED;
    let mut record = record.clone();
    doctor(&mut record, cast);
    Run::new(cast, &record, *zero_ms).check()
}

/// Checks the true record against another plan.
fn check_as_if(doctor: impl FnOnce(&mut Plan)) -> Report {
    check_both(doctor, |_| {})
}

/// The same with a doctored record. Every crossing starts out as taking no time.
fn check_both(doctor: impl FnOnce(&mut Plan), doctor_record: impl FnOnce(&mut Record)) -> Report {
    let (cast, record, zero_ms) = &*PASSED;
    let mut record = Record { outages: Default::default(), ..record.clone() };
    record.crossings.values_mut().for_each(|crossing| crossing.taken_ms = crossing.handed_ms);
    doctor_record(&mut record);
    let mut plan = cast.plan.clone();
    doctor(&mut plan);
    let cast = Cast::named(plan, cast.network().start_ms()).unwrap();
    Run::new(&cast, &record, *zero_ms).check()
}

#[track_caller]
fn assert_broke(report: &Report, promise: &str) {
    assert!(report.broken.iter().any(|one| one.contains(promise)), "{:?}", report.broken);
}

fn last_document(record: &mut Record) -> &mut Document {
    record.documents.values_mut().max_by_key(|one| one.certified.directory.epoch).unwrap()
}

fn recharge(document: &mut Document, change: fn(&mut Charge)) {
    let mut charges = Vec::from_iter(std::mem::take(&mut document.charges));
    charges.iter_mut().for_each(change);
    document.charges.extend(charges);
}

/// Takes away the showing of the tip that was written first.
fn unshow_first_tip(record: &mut Record) -> (MessageId, Digest) {
    let tips = record.shown.iter().filter(|(_, (id, _))| matches!(id, MessageId::Tip(_)));
    let first = *tips.min_by_key(|(_, (id, _))| record.messages[id].written_ms).unwrap().0;
    record.shown.remove(&first).unwrap()
}

fn sound_relay(cast: &Cast) -> NodeId {
    let plan = &cast.plan;
    let is_sound = |node: &Node| plan.is_honest(*node) && plan.faults_of(*node).next().is_none();
    cast.id(plan.nodes_of(Role::Relay).find(is_sound).unwrap()).unwrap()
}

#[test]
fn the_true_record_passes() {
    let report = check(|_, _| {});
    assert_eq!(report.broken, [""; 0]);
    assert!(report.packets.named > 0 && report.messages.replies_written > 0);
    assert_eq!(report.packets.accepted, report.packets.delivered + report.packets.named);
    assert_eq!(report.sanctions.expelled.len(), 1);
}

#[test]
fn one_packet_without_a_fate_is_a_silent_loss() {
    let report = check(|record, _| record.batches.first_entry().unwrap().get_mut().accepted += 1);
    assert_broke(&report, "lost without a verdict");
    assert_eq!(report.packets.silent_losses, 1);
}

#[test]
fn a_verdict_with_a_bad_signature_names_nothing() {
    let report = check(|record, _| {
        for named in record.verdicts.values_mut() {
            if let Verdict::Steps(account) = &mut named.verdict {
                account.trail.receipts[0].signature.0[0] ^= 1;
            }
        }
    });
    assert_broke(&report, "verdicts that don't check");
    assert!(report.packets.silent_losses > 0);
}

#[test]
fn naming_a_relay_is_wrong_if_it_was_not_down_or_only_drifted_or_briefly_paused() {
    use lanternwire_trial::FaultKind::{ClockDrift, Pause};
    assert_eq!(check_as_if(|_| {}).packets.wrongly_named, 0);
    let reports = [
        check_as_if(|plan| plan.faults.clear()),
        check_as_if(|plan| plan.faults[0].kind = ClockDrift),
        check_as_if(|plan| {
            let end = Some(plan.faults[0].start + plan.params.round() / 2);
            (plan.faults[0].kind, plan.faults[0].end) = (Pause, end);
        }),
    ];
    for report in reports {
        assert_broke(&report, "verdicts that name sound links");
        assert!(report.packets.wrongly_named > 0);
    }
}

#[test]
fn a_confirmed_message_must_be_shown_once_and_as_written() {
    let last_showing = |record: &Record| *record.shown.keys().next_back().unwrap();
    let repeat = |record: &mut Record| {
        record.shown.insert(Showing(0, 0), record.shown[&last_showing(record)]);
    };
    assert_broke(
        &check(|record, _| drop(record.shown.split_off(&last_showing(record)))),
        "confirmed and never shown",
    );
    assert_broke(&check(|record, _| repeat(record)), "shown twice");
    assert_broke(
        &check(|record, _| record.shown.first_entry().unwrap().get_mut().1 = Digest::default()),
        "not as written",
    );
}

#[test]
fn a_recovered_tip_counts_as_shown_only_at_a_desk_that_had_a_fault_and_excuses_no_repeat() {
    let (cast, record, zero_ms) = &*PASSED;
    let fault = "fault = [{ at_s = 3, kind = 'restore', role = 'newsroom', count = 1 }, ";
    let scenario = toml::from_str(&SCENARIO.replace("fault = [", fault)).unwrap();
    let cast = Cast::named(Plan::new(scenario).unwrap(), cast.network().start_ms()).unwrap();
    let broken = |is_restored: bool, showings: u64| {
        let mut record = record.clone();
        let mut desks = cast.plan.nodes_of(Role::Desk);
        let desk = desks.find(|one| cast.plan.faults_of(*one).next().is_some() == is_restored);
        let tip = unshow_first_tip(&mut record);
        record.recovered.insert(tip, desk.unwrap());
        record.shown.extend((0..showings).map(|n| (Showing(zero_ms + 2999 + n, 0), tip)));
        Run::new(&cast, &record, *zero_ms).check().broken.concat()
    };
    assert!(!broken(true, 0).contains("shown") && !broken(true, 1).contains("shown"));
    assert!(broken(false, 0).contains("confirmed and never shown"));
    assert!(broken(true, 2).contains("shown twice"));
}

#[test]
fn a_desk_has_no_reason_to_recover_a_tip_that_was_written_after_its_fault() {
    for kind in [FaultKind::Restart, FaultKind::FullDisk] {
        let report = check(|record, cast| {
            let desk = cast.plan.nodes_of(Role::Desk).next().unwrap();
            let tip = unshow_first_tip(record);
            record.recovered.insert(tip, desk);
            let written = record.messages[&tip.0].written_ms;
            record.outage(desk, kind, written - 1000, Some(written));
        });
        assert_broke(&report, "confirmed and never shown");
    }
}

#[test]
fn a_desk_has_no_reason_to_recover_a_tip_that_it_had_long_had_the_time_to_show() {
    let is_lost = |rounds_later: u64, was_cut_off: bool| {
        let report = check(|record, cast| {
            let desk = Role::Desk.node(0);
            let tip = unshow_first_tip(record);
            record.recovered.insert(tip, desk);
            let stored = record.messages[&tip.0].confirmed_ms;
            let stop = stored + rounds_later * cast.plan.params.round_ms;
            record.outage(desk, FaultKind::Restart, stop, Some(stop + 1));
            if was_cut_off {
                record.outage(desk, FaultKind::Partition, stored, Some(stop));
            }
        });
        report.broken.concat().contains("confirmed and never shown")
    };
    assert_eq!([is_lost(10, false), is_lost(60, false), is_lost(60, true)], [false, true, false]);
}

#[test]
fn a_desk_that_was_only_cut_off_or_paused_has_no_reason_to_recover_a_tip() {
    let is_lost_after = |kind| {
        let report = check(|record, cast| {
            let zero_ms = PASSED.2;
            let desk = cast.plan.nodes_of(Role::Desk).next().unwrap();
            let tip = unshow_first_tip(record);
            record.recovered.insert(tip, desk);
            record.outage(desk, kind, zero_ms + 3000, Some(zero_ms + 4000));
        });
        report.broken.concat().contains("confirmed and never shown")
    };
    assert!(is_lost_after(FaultKind::Partition) && is_lost_after(FaultKind::Pause));
    assert!(!is_lost_after(FaultKind::Restart) && !is_lost_after(FaultKind::FullDisk));
}

#[test]
fn a_run_fails_if_no_slot_of_its_load_was_ever_answered_or_none_in_time() {
    let doctors: [fn(&mut Slots); 2] =
        [|one| one.waits = Default::default(), |one| one.confirmed = 0];
    for doctor in doctors {
        let report = check(|record, _| record.slots.values_mut().for_each(doctor));
        assert_broke(&report, "no packet was answered");
    }
}

#[test]
fn no_honest_relay_may_be_expelled_and_no_sound_one_suspended() {
    let expel = |record: &mut Record, cast: &Cast| {
        last_document(record).expelled.insert(sound_relay(cast));
    };
    let suspend = |record: &mut Record, cast: &Cast| {
        last_document(record).suspended.insert(sound_relay(cast));
    };
    assert_broke(&check(expel), "honest relays expelled");
    assert_broke(&check(suspend), "sound relays suspended");
}

#[test]
fn a_dropper_must_be_expelled_and_stay_out() {
    let pardon = |record: &mut Record, _: &Cast| {
        record.documents.values_mut().for_each(|document| document.expelled.clear());
    };
    assert_broke(&check(pardon), "cheats that escaped");
    assert_broke(&check(|record, _| last_document(record).expelled.clear()), "came back");
}

#[test]
fn an_outage_excuses_only_the_cuts_for_batches_that_it_could_have_stopped() {
    assert!(!check(|_, _| {}).sanctions.cuts.is_empty());
    let later = check(|record, _| {
        for document in record.documents.values_mut() {
            recharge(document, |charge| charge.batch.round = charge.batch.round + 12);
        }
    });
    assert_broke(&later, "sound links cut");
}

#[test]
fn a_short_outage_excuses_no_suspension() {
    let suspend = |record: &mut Record, cast: &Cast| {
        let killed = cast.plan.faults[0].nodes.iter().filter_map(|node| cast.id(*node));
        let killed: Vec<_> = killed.collect();
        for document in record.documents.values_mut().filter(|one| !one.charges.is_empty()) {
            recharge(document, |charge| charge.kind = ChargeKind::Silence);
            document.suspended.extend(&killed);
        }
    };
    assert_broke(&check(suspend), "sound relays suspended");
}

#[test]
fn a_verdict_must_come_in_time() {
    let delay = |record: &mut Record, _: &Cast| {
        record.verdicts.values_mut().for_each(|named| named.last = named.last + 30);
        record.backlog.values_mut().for_each(|one| one.as_of.0 = one.as_of.0 + 30);
    };
    assert_broke(&check(delay), "late verdicts");
}

#[test]
fn an_expulsion_must_be_in_the_first_document_that_could_hold_it() {
    let put_off = |record: &mut Record, _: &Cast| {
        let last = last_document(record).certified.directory.epoch;
        let earlier =
            record.documents.values_mut().filter(|one| one.certified.directory.epoch < last);
        earlier.for_each(|document| document.expelled.clear());
    };
    assert_broke(&check(put_off), "late expulsions");
}

#[test]
fn a_draw_may_lack_a_proof_only_if_it_was_reported_for_first_and_too_late_for_a_repair() {
    let is_late = |early_rounds: u64| {
        let report = check(|record, cast| {
            let first = &record.epochs()[&Epoch(1)].certified.directory;
            let (draw, usual) = (first.due(), first.due() - first.params.lead_rounds);
            for one in record.documents.values_mut() {
                let starts = one.certified.directory.starts;
                one.expelled.retain(|_| starts > draw);
                one.reported = if starts == draw { usual - early_rounds } else { one.reported };
            }
            // The proof has spread just as the reports are usually made.
            record.proofs.values_mut().for_each(|at| *at = cast.start_of(usual - 2));
            record.cheats.values_mut().for_each(|cheat| cheat.first = Some(usual - 2));
        });
        report.broken.iter().any(|one| one.contains("late expulsions"))
    };
    assert_eq!([0, 1, 6].map(is_late), [true, false, true]);
}

#[test]
fn epochs_must_advance() {
    let go_on = |record: &mut Record, _: &Cast| {
        record.backlog.values_mut().for_each(|one| one.as_of.0 = one.as_of.0 + 40);
    };
    assert_broke(&check(go_on), "epochs that ran over");
}

#[test]
fn two_documents_for_an_epoch_are_a_fork() {
    let fork = |record: &mut Record, _: &Cast| {
        let (epoch, seat, _) = *record.served.last().unwrap();
        record.served.insert((epoch, seat, Digest::default()));
    };
    assert_broke(&check(fork), "two documents");
}

#[test]
fn a_node_that_ends_by_itself_fails_the_run() {
    let crash = (Role::Relay.node(0), 0, "panicked".to_owned());
    assert_broke(&check(|record, _| record.crashes.push(crash)), "crashed: relay-0");
}

#[test]
fn sanctions_that_leave_no_cascade_do_not_excuse_showing_no_message() {
    let suspend_all = |record: &mut Record, cast: &Cast| {
        record.shown.clear();
        let relays = cast.plan.nodes_of(Role::Relay).filter_map(|node| cast.id(node));
        last_document(record).suspended.extend(relays);
    };
    assert_broke(&check(suspend_all), "nothing arrived: no message was shown");
}

#[test]
fn a_run_in_which_nothing_arrived_fails() {
    assert_broke(&check(|record, _| *record = Record::default()), "nothing arrived");
}

#[test]
fn a_scenario_can_set_bounds_of_its_own() {
    let bound = |most: f64| {
        check_as_if(|plan| plan.scenario.at_most = [("wait_rounds.p50".into(), most)].into())
    };
    assert!(bound(10.0).passed());
    assert_broke(&bound(0.01), "wait_rounds.p50 is");
}

#[test]
fn a_hostile_relay_that_was_left_out_of_the_cascades_is_noted() {
    let is_noted = |report: Report| report.notes.iter().any(|one| one.contains("no cascade took"));
    assert!(!is_noted(check(|_, _| {})));
    assert!(is_noted(check(|record, _| {
        record.documents.values_mut().for_each(|one| one.certified.directory.cascades.clear());
    })));
}

#[test]
fn two_honest_relays_must_not_rest_as_a_pair_but_one_may_rest_with_a_hostile_one() {
    let rest = |is_honest: bool| {
        check(|record, cast| {
            let (one, plan) = (sound_relay(cast), &cast.plan);
            let others = plan.nodes_of(Role::Relay).filter(|it| plan.is_honest(*it) == is_honest);
            let other = others.filter_map(|node| cast.id(node)).find(|id| *id != one).unwrap();
            let document = last_document(record);
            document.certified.directory.cascades.clear();
            document.resting.insert([one, other]);
        })
    };
    let [honest, mixed] = [true, false].map(rest);
    assert_broke(&honest, "honest relays that rested as a pair");
    assert!(!mixed.broken.iter().any(|one| one.contains("rest")), "{:?}", mixed.broken);
    assert_eq!([honest, mixed].map(|report| report.sanctions.resting_honest), [2, 1]);
}

#[test]
fn no_document_may_place_a_resting_relay_or_keep_a_cut_link() {
    let report = check(|record, _| {
        let document = last_document(record);
        let [a, b, ..] = document.certified.directory.cascades[0].each_ref().map(|relay| relay.id);
        document.resting_alone.insert(a);
        document.cuts.insert([a.min(b), a.max(b)]);
    });
    assert_broke(&report, "documents that place a resting relay");
    assert_broke(&report, "documents with a cut link in a cascade");
}

#[test]
fn a_slice_may_arrive_after_its_tenth_round_only_behind_a_notice() {
    let is_late = |rounds: u64, is_noticed: bool| {
        let report = check(|record, cast| {
            let ((batch, _), at_ms) = record.arrived.iter_mut().next().unwrap();
            *at_ms = cast.start_of(batch.round + rounds);
            record.noticed = is_noticed.then_some(*batch).into_iter().collect();
        });
        report.broken.concat().contains("late deliveries")
    };
    assert_eq!([is_late(9, false), is_late(10, false), is_late(10, true)], [false, true, false]);
}

#[test]
fn a_notice_that_reached_no_witness_counts_only_if_every_witness_was_away() {
    let is_late = |away: usize| {
        let report = check(|record, cast| {
            let ((batch, _), at_ms) = record.arrived.iter_mut().next().unwrap();
            *at_ms = cast.start_of(batch.round + 10);
            let filed_ms = cast.start_of(batch.round + 9);
            record.noticed.remove(batch);
            record.filed.insert(*batch, filed_ms);
            for witness in cast.plan.nodes_of(Role::Witness).take(away) {
                record.outage(witness, FaultKind::Partition, filed_ms, Some(filed_ms + 1));
            }
        });
        report.broken.concat().contains("late deliveries")
    };
    assert_eq!([0, 3, 4].map(is_late), [true, true, false]);
}

#[test]
fn only_a_relay_that_had_trouble_of_its_own_may_rest_alone() {
    let is_wrong = |relay: fn(&Cast) -> NodeId| {
        let report = check(|record, cast| {
            last_document(record).resting_alone.insert(relay(cast));
        });
        report.broken.concat().contains("sound relays that rested alone")
    };
    assert!(is_wrong(sound_relay));
    assert!(!is_wrong(|cast| cast.id(*cast.plan.faults[0].nodes.iter().next().unwrap()).unwrap()));
}

#[test]
fn a_fault_excuses_a_lone_rest_only_for_a_dispute_soon_after_it_and_only_once() {
    let is_wrong = |rounds_later: u64, has_lapsed: bool| {
        let report = check(|record, cast| {
            let (relay, cut_off) = (sound_relay(cast), record.epochs()[&Epoch(2)].reported - 6);
            let [from, to] = [cut_off, cut_off + 1].map(|round| cast.start_of(round));
            record.outage(cast.node(relay).unwrap(), FaultKind::Partition, from, Some(to));
            for one in record.documents.values_mut() {
                let is_second = one.certified.directory.epoch == Epoch(2);
                one.lapsed.extend((has_lapsed && is_second).then_some(relay));
                one.reported = one.reported.min(cut_off + 6);
            }
            let last = last_document(record);
            last.resting_alone.insert(relay);
            last.disputed.insert(relay, cut_off + rounds_later);
        });
        report.broken.concat().contains("sound relays that rested alone")
    };
    assert_eq!([is_wrong(30, false), is_wrong(40, false), is_wrong(30, true)], [false, true, true]);
}

#[test]
fn a_flaky_disk_excuses_lapses_only_while_it_fails() {
    let is_overcharged = |rounds_before: u64| {
        let report = check(|record, cast| {
            let relay = sound_relay(cast);
            for document in record.documents.values_mut() {
                document.lapsed.insert(relay);
                document.reported = document.reported + 100;
            }
            let at_ms = cast.start_of(last_document(record).reported - rounds_before);
            record.outage(cast.node(relay).unwrap(), FaultKind::FlakyDisk, 0, Some(at_ms));
        });
        report.broken.concat().contains("more lapses than they had faults")
    };
    assert_eq!([0, 100].map(is_overcharged), [false, true]);
}

#[test]
fn a_lost_disk_excuses_no_more_than_a_restart_does() {
    let report = check_as_if(|plan| {
        let fault = &mut plan.faults[0];
        (fault.kind, fault.start, fault.end) =
            (FaultKind::WipeDisk, Duration::ZERO, Some(Duration::from_millis(1)));
    });
    assert_broke(&report, "verdicts that name sound links");
}

#[test]
fn a_wiped_relay_counts_as_down_for_longer_only_while_every_witness_is_away() {
    let is_wrong = |away: usize| {
        let report = check_as_if(|plan| {
            let mut cut_off = plan.faults[0].clone();
            (cut_off.kind, cut_off.start) = (FaultKind::Partition, Duration::ZERO);
            cut_off.nodes = plan.nodes_of(Role::Witness).take(away).collect();
            let wipe = &mut plan.faults[0];
            (wipe.kind, wipe.start, wipe.end) =
                (FaultKind::WipeDisk, Duration::ZERO, Some(Duration::from_millis(1)));
            plan.faults.push(cut_off);
        });
        report.packets.wrongly_named > 0
    };
    assert_eq!([3, 4].map(is_wrong), [true, false]);
}

#[test]
fn a_lost_key_excuses_only_its_relays_own_refusal_for_that_reason_behind_a_hostile_entry() {
    let (cast, record, zero_ms) = &*PASSED;
    let is_wrong = |wiped: usize, is_keyless: bool, is_hostile: bool| {
        let (mut plan, mut record) = (cast.plan.clone(), record.clone());
        let first = record.epochs()[&Epoch(1)].certified.directory.clone();
        let five = first.cascades[0].each_ref().map(|relay| relay.id);
        let nodes = five.map(|id| cast.node(id).unwrap());
        let orders = std::mem::take(&mut plan.hostile).into_values().next().unwrap();
        plan.hostile.extend(is_hostile.then_some((nodes[0], orders)));
        let wipe = &mut plan.faults[0];
        (wipe.kind, wipe.start, wipe.end) =
            (FaultKind::WipeDisk, Duration::ZERO, Some(Duration::from_millis(1)));
        wipe.nodes = [nodes[wiped]].into();
        record.outages.clear();
        record.documents.values_mut().for_each(|one| one.cuts.clear());

        let round = cast.round_at(*zero_ms) + 6;
        let batch = BatchKey { epoch: first.epoch, cascade: 0, round, part: 0 };
        let hop = Hop::ENTRY.next().and_then(Hop::next).unwrap();
        let document = last_document(&mut record);
        document.cuts.insert([five[1].min(five[2]), five[1].max(five[2])]);
        document.charges = [Charge { batch, hop, kind: ChargeKind::Link, is_keyless }].into();
        let cast = Cast::named(plan, cast.network().start_ms()).unwrap();
        Run::new(&cast, &record, *zero_ms).check().sanctions.sound_links_cut > 0
    };
    assert!(!is_wrong(2, true, true));
    assert!(is_wrong(1, true, true) && is_wrong(2, false, true) && is_wrong(2, true, false));
}

#[test]
fn suspensions_of_honest_relays_excuse_no_missing_reply() {
    let report = check(|record, cast| {
        record.shown.retain(|_, (id, _)| matches!(id, MessageId::Tip(_)));
        let relays = cast.plan.nodes_of(Role::Relay).filter_map(|node| cast.id(node));
        last_document(record).suspended.extend(relays);
    });
    assert_broke(&report, "confirmed and never shown");
}

#[test]
fn an_obstructor_must_lose_its_place() {
    let scenario = r#"
        name = "obstructor"
        seed = 1
        duration_s = 12
        network = { relays = 5, authorities = 4, newsrooms = 1, round_ms = 300, epoch_rounds = 90 }
        traffic = { phones = 24, rate = 20 }
        adversary = [{ role = "relay", behaviour = "deaf", count = 1, from_s = 11.9 }]
    "#;
    let mut simulation = Simulation::of(scenario);
    simulation.run_to(Duration::from_secs(12));
    let (cast, zero_ms) = (simulation.stage.cast.clone(), simulation.stage.cue.zero().unwrap());
    let mut record = simulation.stage.recorder.take();
    let first = Some(cast.round_at(millis(zero_ms)) + 2);
    let relay = *cast.plan.hostile.keys().next().unwrap();
    record.cheats.insert(relay, Cheat { first, offences: 1, harmed: 0 });
    assert_broke(&Run::new(&cast, &record, millis(zero_ms)).check(), "kept its place");
}
