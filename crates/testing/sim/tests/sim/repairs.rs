//! Cascades that lose a relay come back within rounds, and traffic crosses over at once.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use lanternwire_evidence::accused;
use lanternwire_machine::Duration;
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{Evidence, Round, Schedule, codec};
use lanternwire_sim::Simulation;
use lanternwire_trial::{Record, Report, Role};
use lanternwire_world::{Fate, Node};

/// An epoch that outlasts the load, and trouble from round 10.
fn simulation(relays: u32, trouble: &str) -> Simulation {
    Simulation::of(&format!(
        r#"
name = "repair"
seed = 1
duration_s = 16
network = {{ relays = {relays}, authorities = 4, newsrooms = 1, round_ms = 300, epoch_rounds = 70 }}
traffic = {{ phones = 96, rate = 160, tip_share = 0.2, reply_share = 0.3, tip_bytes = [30, 200] }}
params = {{ relay_loops = 1, witness_loops = 1 }}
{trouble}
"#
    ))
}

fn run(trouble: &str) -> Report {
    let report = simulation(40, trouble).finish();
    assert!(report.passed(), "{:#?}", report.broken);
    if report.sanctions.harmed == 0 {
        // Only the rounds that the trouble met lose packets, and each goes in its phone's next slot.
        // A lane has one understudy, so until the repair a few are lost too if several cascades are closed.
        let mut short = report.series.iter().filter(|one| one.confirmed < one.offered);
        let is_excused = |one: &lanternwire_trial::Sample| {
            let lost_few = 5 * one.confirmed >= 4 * one.offered;
            (2.6..3.4).contains(&one.at_s)
                || (3.4..4.1).contains(&one.at_s)
                    && one.open_cascades + 2 <= one.cascades
                    && lost_few
        };
        assert!(short.all(is_excused), "{:?}", report.series);
        assert!(report.packets.wait_rounds.max < 4.0, "{:?}", report.packets);
    }
    report
}

/// The fewest cascades that were open in a round, and the most at the end of the load.
fn open(report: &Report) -> (usize, usize) {
    let between = |from: f64, to: f64| {
        let rounds = report.series.iter().filter(move |one| (from..to).contains(&one.at_s));
        rounds.map(|one| one.open_cascades)
    };
    (between(3.0, 8.0).min().unwrap(), between(14.0, 16.0).max().unwrap())
}

#[test]
fn killing_five_relays_costs_one_cascade() {
    let (least, last) =
        open(&run(r#"fault = [{ at_s = 3, kind = "kill", role = "relay", count = 5 }]"#));
    assert!(least <= 5);
    assert_eq!(last, 7);
}

/// With rounds of 4 s, a document needs only two rounds' notice.
fn with_long_rounds(relays: u32, fault: &str, at_s: f64) -> Simulation {
    Simulation::of(&format!(
        r#"name = "four-rounds"
        seed = 1
        duration_s = 60
        network = {{ relays = {relays}, authorities = 4, newsrooms = 1, round_ms = 4000, epoch_rounds = 70 }}
        traffic = {{ phones = 12, rate = 1 }}
        params = {{ relay_loops = 0, witness_loops = 1 }}
        fault = [{{ at_s = {at_s}, role = "relay", {fault} }}]"#
    ))
}

/// The cascades that returned a batch in the last round to begin within four of a fault.
fn carrying_four_rounds_on(relays: u32, fault: &str, at_s: f64) -> usize {
    let mut simulation = with_long_rounds(relays, fault, at_s);
    simulation.run_to(Duration::from_secs_f64(at_s));
    let fourth = simulation.cast().round_at(simulation.now_ms()) + 4;
    simulation.run_to(Duration::from_secs(48));
    simulation
        .stage
        .recorder
        .with(|record| record.returned.iter().filter(|one| one.round == fourth).count())
}

#[test]
fn within_four_rounds_of_a_tenth_dying_or_falling_silent_all_the_rest_carry() {
    for fault in [r#"kind = "kill", count = 5"#, r#"kind = "partition", count = 5, for_s = 36"#] {
        let carrying = [20.0, 21.3, 22.6].map(|at_s| carrying_four_rounds_on(50, fault, at_s));
        assert_eq!(carrying, [9; 3], "{fault}");
    }
}

/// The first repair is agreed while the paused relays still seem live, so a second must follow it.
#[test]
fn a_repair_that_comes_just_before_relays_are_missed_holds_up_the_next_by_its_notice_alone() {
    let faults = r#"kind = "kill", count = 1 },
        { at_s = 22, role = "relay", kind = "pause", count = 5, for_s = 38"#;
    let mut simulation = with_long_rounds(51, faults, 23.0);
    simulation.run_to(Duration::from_secs(58));
    simulation.stage.recorder.with(|record| {
        let epochs = record.epochs().into_values().map(|one| &one.certified.directory);
        let epochs = Vec::from_iter(epochs.map(|one| (one.starts.0, one.cascades.len())));
        let &[.., (first, 10), (second, 9)] = &epochs[..] else { panic!("{epochs:?}") };
        assert!(second <= first + 3, "{epochs:?}");
    });
}

#[test]
fn within_four_rounds_a_lone_cascade_is_rebuilt_with_a_spare() {
    let carrying = |at_s| carrying_four_rounds_on(31, r#"kind = "kill", count = 1"#, at_s);
    assert_eq!([20.0, 21.3, 22.6].map(carrying), [6; 3]);
}

#[test]
fn every_relay_is_warned_of_the_cascades_that_a_kill_has_stopped_before_rides_leave() {
    for at_s in [20.0, 24.0, 28.0] {
        let mut simulation = with_long_rounds(50, r#"kind = "kill", count = 2"#, at_s);
        simulation.run_to(Duration::from_secs_f64(at_s));
        let warnings = Rc::new(RefCell::new(BTreeSet::new()));
        let (seen, relays) = (warnings.clone(), simulation.cast().plan.nodes_of(Role::Relay));
        let relays = BTreeSet::from_iter(relays.map(|one| Node::from(simulation.node(one))));
        simulation.watch(move |passing| {
            if let Ok(Message::Bulletin(one)) = codec::decode(passing.bytes)
                && relays.contains(&passing.to)
                && one.body.troubled.iter().next().is_some()
            {
                seen.borrow_mut().insert((passing.from, passing.to));
            }
            Fate::Pass
        });
        simulation.world.run_for(Duration::from_secs(4) * Schedule::RIDES.start / 100);
        assert_eq!(warnings.borrow().len(), 4 * 50);
    }
}

#[test]
fn relays_that_pause_for_half_a_round_while_others_fail_keep_their_places() {
    for kind in ["kill", "partition"] {
        let mut simulation = simulation(
            40,
            &format!(
                r#"fault = [
                {{ at_s = 3, kind = "{kind}", role = "relay", count = 5, for_s = 9 }},
                {{ at_s = 3, kind = "pause", role = "relay", count = 4, for_s = 0.15, every_s = 0.35 }},
            ]"#
            ),
        );
        simulation.run_to(Duration::from_secs(7));
        let lapsed =
            |record: &mut Record| record.documents.values().map(|one| one.lapsed.len()).sum();
        assert_eq!(simulation.stage.recorder.with::<usize>(lapsed), 5, "{kind}");
    }
}

#[test]
fn in_a_term_of_an_hour_every_cascade_carries_again_within_four_rounds_of_each_proof() {
    let liar = |from_s| {
        format!(
            r#"{{ role = "relay", behaviour = "ack_then_drop", count = 1, from_s = {from_s} }}"#
        )
    };
    let mut simulation = Simulation::of(&format!(
        r#"name = "hour"
        seed = 1
        duration_s = 200
        network = {{ relays = 44, authorities = 4, newsrooms = 1, round_ms = 4000, epoch_rounds = 900 }}
        traffic = {{ phones = 48, rate = 6 }}
        params = {{ relay_loops = 1, witness_loops = 1 }}
        adversary = [{}]"#,
        [20, 36].map(liar).join(", ")
    ));
    let proved = Rc::new(RefCell::new(BTreeMap::new()));
    let seen = proved.clone();
    simulation.watch(move |passing| {
        if let Ok(Message::Evidence(Evidence::Proof(proof))) = codec::decode(passing.bytes) {
            seen.borrow_mut().entry(accused(&proof).0).or_insert(Round(passing.at.as_secs() / 4));
        }
        Fate::Pass
    });
    simulation.run_to(Duration::from_secs(100));
    assert_eq!(proved.borrow().len(), 2);
    simulation.stage.recorder.with(|record| {
        for (liar, shown) in proved.take() {
            let mut epochs = record.epochs().into_iter();
            let (epoch, repair) = epochs.find(|(_, one)| one.expelled.contains(&liar)).unwrap();
            let starts = repair.certified.directory.starts;
            assert!(shown < starts && starts <= shown + 4, "{shown} and {starts}");
            let back =
                record.returned.iter().filter(|one| (one.epoch, one.round) == (epoch, starts));
            assert_eq!(back.count(), 8, "epoch {epoch}");
        }
    });
}

#[test]
fn five_liars_are_expelled_before_the_epoch_is_due_and_cost_one_cascade() {
    let report = run(
        r#"adversary = [{ role = "relay", behaviour = "ack_then_drop", count = 5, from_s = 3 }]"#,
    );
    assert!(report.sanctions.expelled.iter().all(|one| one.at_s < 14.0));
    assert_eq!(open(&report).1, 7);
}

#[test]
fn cascades_whose_relays_lost_their_disks_all_come_back() {
    let report = run(r#"fault = [{ at_s = 3, kind = "wipe_disk", role = "relay", count = 4 }]"#);
    let (least, last) = open(&report);
    assert!(least <= 6);
    assert_eq!(last, 8);
}

#[test]
fn drains_while_a_mailbox_is_down_cut_no_link() {
    let report = Simulation::of(include_str!("../../../../../scenarios/drain-cuts.toml")).finish();
    assert!(report.passed() && report.sanctions.cuts.is_empty(), "{report:#?}");
}

/// With four seats, one that restarts both its servers needs the liar's answer, so there is no quorum.
#[test]
fn a_cascade_waits_for_its_repair_only_while_a_silent_liar_keeps_a_restarted_seat_out() {
    let stayed_closed = |liar: &str| {
        let report = Simulation::of(&format!(
            "name = 'no quorum'
            seed = 1
            duration_s = 160
            network = {{ relays = 10, authorities = 4, newsrooms = 1, round_ms = 4000, epoch_rounds = 60 }}
            traffic = {{ phones = 12, rate = 1 }}
            params = {{ relay_loops = 0, witness_loops = 1 }}
            adversary = [{{ role = 'authority', behaviour = '{liar}', count = 1 }}]
            fault = [
                {{ at_s = 12, kind = 'kill', role = 'authority', count = 1, for_s = 4 }},
                {{ at_s = 40, kind = 'wipe_disk', role = 'relay', count = 1 }},
            ]"
        ))
        .finish();
        report.assert_passed();
        report.notes.iter().any(|note| note.contains("seat out; cascades that stayed closed"))
    };
    assert_eq!(["silent", "censor"].map(stayed_closed), [true, false]);
}
