//! Cheats that a stall or another cheat could hide, and those that the checker excuses.

use std::sync::Mutex;
use std::time::Duration;

use lanternwire_protocol::wire::{Message, Request, Response};
use lanternwire_protocol::{Epoch, Evidence, HOPS, RelayEntry, codec};
use lanternwire_sim::{Simulation, run_seeds, threads};
use lanternwire_trial::{Behaviour, Document, Record, Report, Role, Run, Scenario, millis};
use lanternwire_world::{Fate, Node, Passing, Via};

/// Whether a dropper is expelled although no batch of its cascade ever comes back. Relays send no
/// loops. `is_lost` is given each message and the dropper.
fn is_expelled(witness_loops: u16, is_lost: fn(&Passing, Node) -> bool) -> bool {
    let mut simulation = Simulation::of(&format!(
        r#"
name = "stalled"
seed = 1
duration_s = 80
network = {{ relays = 15, authorities = 4, newsrooms = 1, round_ms = 4000, epoch_rounds = 20 }}
traffic = {{ phones = 24, rate = 3, tip_share = 0.1, reply_share = 0.1, tip_bytes = [30, 200] }}
params = {{ relay_loops = 0, witness_loops = {witness_loops} }}
adversary = [{{ role = "relay", behaviour = "ack_then_drop", count = 1, from_s = 0 }}]
"#
    ));
    let cheat = *simulation.cast().plan.hostile.keys().next().unwrap();
    let dropper = Node::from(simulation.node(cheat));
    simulation.watch(move |passing| {
        let goes_back = matches!(message(passing), Some(Message::Answers(_)));
        let stalls = goes_back && [passing.from, passing.to].contains(&dropper);
        if stalls || is_lost(passing, dropper) { Fate::Lose } else { Fate::Pass }
    });
    let sanctions = simulation.finish().sanctions;
    assert!(sanctions.harmed > 0);
    sanctions.expelled.iter().any(|one| one.relays == cheat.to_string())
}

fn message(passing: &Passing) -> Option<Message> {
    lanternwire_protocol::bulk::decode(passing.bytes).ok().filter(|_| passing.via == Via::Link)
}

fn is_search(passing: &Passing, _: Node) -> bool {
    matches!((passing.via, codec::decode(passing.bytes)), (Via::Request(_), Ok(Request::Trail(_))))
}

#[test]
fn a_witnesss_loop_convicts_a_drop_in_a_stalled_batch() {
    assert!(is_expelled(1, is_search));
}

/// The witnesses lose power when their loops of the round have left, and before any answer is due.
#[test]
fn a_drop_of_a_loop_is_convicted_though_every_witness_restarted_while_it_was_out() {
    let report = Simulation::of(
        r#"
name = "restarted"
seed = 1
duration_s = 60
network = { relays = 10, authorities = 4, newsrooms = 1, round_ms = 4000, epoch_rounds = 20 }
traffic = { phones = 2, rate = 0.1 }
params = { relay_loops = 0, witness_loops = 8 }
adversary = [{ role = "relay", behaviour = "ack_then_drop", count = 4, from_s = 20, once = true }]
fault = [{ at_s = 23.6, kind = "restart", role = "authority", count = 4 }]
"#,
    )
    .finish();
    assert_eq!((report.sanctions.expelled.len(), report.broken), (4, vec![]));
}

/// They are cut off when their loops of the round have left, and before any receipt is signed.
#[test]
fn a_drop_of_a_loop_is_convicted_though_its_witness_was_cut_off_before_the_receipt_came() {
    let report = Simulation::of(
        r#"
name = "cut off"
seed = 1
duration_s = 100
network = { relays = 10, authorities = 4, newsrooms = 1, round_ms = 4000, epoch_rounds = 30 }
traffic = { phones = 2, rate = 0.1 }
params = { relay_loops = 0, witness_loops = 8 }
adversary = [{ role = "relay", behaviour = "ack_then_drop", count = 4, from_s = 20, once = true }]
fault = [{ at_s = 23.9, kind = "partition", role = "authority", count = 4, for_s = 48 }]
"#,
    )
    .finish();
    assert_eq!((report.sanctions.expelled.len(), report.broken), (4, vec![]));
}

#[test]
fn a_phones_search_convicts_a_drop_in_a_stalled_batch() {
    assert!(is_expelled(0, |_, _| false));
}

#[test]
fn a_phone_waits_while_a_witness_waits_for_relays_that_are_cut_off() {
    assert!(is_expelled(0, |passing, dropper| {
        matches!(message(passing), Some(Message::WantTrail(_) | Message::WantLists(..)))
            && passing.to != dropper
    }));
}

#[test]
fn a_stall_hides_a_drop_that_nobody_looks_for() {
    assert!(!is_expelled(0, is_search));
}

#[test]
fn a_dropper_is_charged_with_no_loop_of_a_witness_that_hides_evidence() {
    let mut simulation = Simulation::of(
        r#"
name = "colluding"
seed = 1
duration_s = 16
network = { relays = 5, authorities = 4, newsrooms = 1, round_ms = 4000, epoch_rounds = 20 }
traffic = { phones = 24, rate = 3, tip_share = 0.1, reply_share = 0.1, tip_bytes = [30, 200] }
params = { relay_loops = 0 }
adversary = [
    { role = "relay", behaviour = "ack_then_drop", count = 1, from_s = 8 },
    { role = "authority", behaviour = "censor", count = 1, from_s = 12 },
]
"#,
    );
    let mut hostile = simulation.cast().plan.hostile.keys();
    let censor = *hostile.find(|node| node.role == Role::Witness).unwrap();
    let censor = Node::from(simulation.node(censor));
    simulation.watch(move |passing| {
        let is_honest = matches!(passing.via, Via::Request(_)) && passing.from != censor;
        let submits = matches!(codec::decode(passing.bytes), Ok(Request::Submit { .. }));
        if is_honest && submits { Fate::Lose } else { Fate::Pass }
    });
    assert_eq!(simulation.finish().sanctions.harmed, 0);
}

#[test]
fn a_garbler_is_charged_with_no_answer_that_a_false_notice_kept_from_its_sender() {
    for seed in 1..=4 {
        let report = Simulation::of(&format!(
            r#"
name = "unread"
seed = {seed}
duration_s = 8
network = {{ relays = 5, authorities = 4, newsrooms = 1, round_ms = 4000, epoch_rounds = 15 }}
traffic = {{ phones = 20, rate = 5, tip_share = 0.1, reply_share = 0.1, tip_bytes = [30, 200] }}
params = {{ relay_loops = 0 }}
adversary = [
    {{ role = "relay", behaviour = "garble_answer", count = 1, from_s = 4 }},
    {{ role = "relay", behaviour = "false_notice", count = 1, from_s = 4 }},
]
"#
        ))
        .finish();
        assert!(report.passed(), "seed {seed}: {:#?}", report.broken);
    }
}

/// A scenario of two rounds, in which the cheats stand at hops that are `wanted`, counted from 1.
fn placed(
    relays: u32,
    (behaviour, count): (&str, u32),
    params: &str,
    wanted: fn(&[usize]) -> bool,
) -> Scenario {
    let usual = Scenario::parse(&format!(
        r#"
name = "placed"
seed = 1
duration_s = 8
network = {{ relays = {relays}, authorities = 4, newsrooms = 1, round_ms = 4000, epoch_rounds = 20 }}
traffic = {{ phones = 24, rate = 3, tip_share = 0.1, reply_share = 0.1, tip_bytes = [30, 200] }}
params = {{ {params} }}
adversary = [{{ role = "relay", behaviour = "{behaviour}", count = {count}, from_s = 0 }}]
"#
    ))
    .unwrap();
    let is_wanted = |scenario: &Scenario| {
        let cheats = Simulation::new(scenario.clone()).unwrap().finish().sanctions.cheats;
        wanted(&Vec::from_iter(cheats.iter().filter_map(|cheat| cheat.hop)))
    };
    (1..50).map(|seed| Scenario { seed, ..usual.clone() }).find(is_wanted).unwrap()
}

/// The cheats that escaped in a scenario's true record, and in a doctored one.
fn escapes(scenario: Scenario, doctor: impl FnOnce(&mut Record)) -> [usize; 2] {
    let mut simulation = Simulation::new(scenario).unwrap();
    while simulation.step() {}
    let stage = &simulation.stage;
    let (mut record, zero_ms) = (stage.recorder.take(), millis(stage.cue.zero().unwrap()));
    let before = Run::new(&stage.cast, &record, zero_ms).escaped().len();
    doctor(&mut record);
    [before, Run::new(&stage.cast, &record, zero_ms).escaped().len()]
}

/// Nobody honest then sees anything but one true receipt, and a message that was lost.
#[test]
#[should_panic(expected = r#"it broke ["cheats that escaped"]"#)]
fn an_equivocator_is_expelled_though_its_second_receipt_reaches_nobody() {
    // The lost messages stop the cheat's cascade, so phones need a second.
    let scenario = placed(10, ("equivocate", 1), "", |hops| hops == [3]);
    let mut simulation = Simulation::new(scenario).unwrap();
    let cheat = Node::from(simulation.node(*simulation.cast().plan.hostile.keys().next().unwrap()));
    // Its true receipts go on with its batches.
    simulation.watch(move |passing| match message(passing).filter(|_| passing.from == cheat) {
        Some(Message::Progress(_) | Message::Evidence(Evidence::Receipt(_))) => Fate::Lose,
        _ => Fate::Pass,
    });
    let report = simulation.finish();
    assert!(!report.sanctions.cheats.is_empty());
    report.assert_passed();
}

/// Nobody honest ever holds the bytes that a proof needs.
#[test]
#[should_panic(expected = r#"it broke ["cheats that escaped"]"#)]
fn a_garbler_is_expelled_though_the_hop_before_it_passes_no_answer_on() {
    let mut usual = placed(10, ("garble_answer", 1), "", |_| true);
    usual
        .adversaries
        .push(toml::from_str("role = 'relay'\nbehaviour = 'dribble'\ncount = 1").unwrap());
    let is_shielded = |report: &Report| {
        let hop = |does| report.sanctions.cheats.iter().find(|one| one.behaviour == does)?.hop;
        hop(Behaviour::Dribble)
            .is_some_and(|at| at > 1 && hop(Behaviour::GarbleAnswer) == Some(at + 1))
    };
    let share_a_cascade = |simulation: &mut Simulation| {
        simulation.run_to(Duration::ZERO);
        let cast = simulation.cast();
        let is_hostile = |relay: &RelayEntry| !cast.plan.is_honest(cast.node(relay.id).unwrap());
        simulation.read(|run| {
            let cascades = &run.record.epochs()[&Epoch(1)].certified.directory.cascades;
            cascades.iter().flat_map(|one| one.windows(2)).any(|two| two.iter().all(is_hostile))
        })
    };
    let runs = (1..200).map(|seed| Simulation::new(Scenario { seed, ..usual.clone() }).unwrap());
    let mut reports = runs.filter_map(|mut run| share_a_cascade(&mut run).then(|| run.finish()));
    reports.find(is_shielded).unwrap().assert_passed();
}

/// Its notice can't be a verdict before the step's limit, and the checker allows two rounds more.
#[test]
fn a_verdict_comes_in_time_though_a_hop_dribbles_out_its_receipts() {
    let places: [fn(&[usize]) -> bool; 2] = [|hops| hops == [2], |hops| hops == [3]];
    for wanted in places {
        let report = Simulation::new(placed(10, ("dribble", 1), "", wanted)).unwrap().finish();
        report.assert_passed();
        assert!(report.packets.confirmed_share < 1.0);
    }
}

#[test]
fn a_verdict_comes_in_time_though_the_hops_after_a_dribbler_keep_their_receipts_too() {
    let mut simulation =
        Simulation::new(placed(10, ("dribble", 1), "", |hops| hops == [2])).unwrap();
    simulation.run_to(Duration::ZERO);
    let cast = simulation.stage.cast.clone();
    let five = simulation.read(|run| {
        let cascades = &run.record.epochs()[&Epoch(1)].certified.directory.cascades;
        let mut nodes =
            cascades.iter().map(|one| one.each_ref().map(|it| cast.node(it.id).unwrap()));
        nodes.find(|five| !cast.plan.is_honest(five[1])).unwrap()
    });
    let [entry, _, later @ ..] = five.map(|node| simulation.node(node).0);
    simulation.watch(move |passing| match message(passing) {
        Some(Message::Steps(_) | Message::NewestStep(_))
            if passing.to == entry && later.contains(&passing.from) =>
        {
            Fate::Lose
        }
        _ => Fate::Pass,
    });
    simulation.finish().assert_passed();
}

/// A witness answers a first question only with "pending", so the word comes from the entry.
#[test]
fn a_phone_learns_in_ten_rounds_that_its_slice_failed_though_no_gateway_gives_it_the_answer() {
    let mut simulation = Simulation::of(
        r#"
name = "unanswered"
seed = 1
duration_s = 16
network = { relays = 5, authorities = 4, newsrooms = 1, round_ms = 4000, epoch_rounds = 20 }
traffic = { phones = 24, rate = 6, tip_share = 0.5, tip_bytes = [30, 200] }
params = { witness_loops = 0 }
fault = [{ at_s = 0, kind = "partition", role = "mailbox", count = 3, for_s = 16 }]
"#,
    );
    simulation.run_to(Duration::from_secs(1));
    let round = simulation.cast().round_at(simulation.now_ms()) + 1;
    simulation.watch(move |passing| match (passing.via, codec::decode(passing.bytes)) {
        (Via::Response(_), Ok(Response::Answered(one)))
            if one.returned.body.batch.round == round =>
        {
            Fate::Lose
        }
        _ => Fate::Pass,
    });
    let report = simulation.finish();
    report.assert_passed();
    assert!(matches!(report.timing.rounds_to_verdict, Some(8 | 9)), "{:?}", report.timing);
}

#[test]
fn a_phone_learns_in_time_that_its_slice_failed_though_the_answers_stop_and_no_witness_runs() {
    let mut simulation = Simulation::of(
        r#"
name = "no witness"
seed = 1
duration_s = 80
network = { relays = 5, authorities = 4, gateways = 1, newsrooms = 1, round_ms = 4000, epoch_rounds = 40 }
traffic = { phones = 24, rate = 6 }
params = { witness_loops = 0 }
fault = [
    { at_s = 0, kind = "partition", role = "mailbox", count = 3, for_s = 60 },
    { at_s = 0, kind = "kill", role = "authority", count = 4, for_s = 72 },
]
"#,
    );
    simulation.run_to(Duration::from_secs(1));
    let round = simulation.cast().round_at(simulation.now_ms()) + 1;
    simulation.watch(move |passing| match message(passing) {
        Some(Message::Answers(one))
            if one.back.returns.len() == 3 && one.back.returns[0].body.batch.round == round =>
        {
            Fate::Lose
        }
        _ => Fate::Pass,
    });
    simulation.run_to(Duration::from_secs(4 * 13));
    simulation
        .read(|run| assert!(run.record.verdicts.keys().any(|(batch, _)| batch.round == round)));
}

#[test]
fn phones_that_lose_their_line_for_many_epochs_still_learn_what_became_of_their_packets() {
    for longest in [0, 2000] {
        let mut simulation = Simulation::of(
            r#"
name = "choked"
seed = 1
duration_s = 600
network = { relays = 5, authorities = 4, newsrooms = 1, round_ms = 4000, epoch_rounds = 15 }
traffic = { phones = 24, rate = 1 }
params = { witness_loops = 1, relay_loops = 0 }
"#,
        );
        simulation.run_to(Duration::from_secs(21));
        let until = simulation.world.elapsed() + Duration::from_secs(560);
        let phones =
            Vec::from_iter(simulation.cast().plan.nodes_of(lanternwire_trial::Role::Phones));
        let phones = Vec::from_iter(phones.into_iter().map(|node| simulation.node(node).0));
        let mut has_begun = false;
        simulation.watch(move |passing| {
            let is_theirs = phones.contains(&passing.to);
            has_begun |=
                is_theirs && matches!(codec::decode(passing.bytes), Ok(Response::Answered(_)));
            let is_lost = passing.bytes.len() > longest
                || matches!(codec::decode(passing.bytes), Ok(Response::Answered(_)));
            if is_theirs && has_begun && is_lost && passing.at < until {
                Fate::Lose
            } else {
                Fate::Pass
            }
        });
        let packets = simulation.finish().packets;
        assert!(packets.confirmed_share < 0.5 && packets.silent_losses == 0, "{packets:?}");
    }
}

#[test]
fn in_a_spike_a_sound_mailbox_counts_as_named_only_if_its_delivery_misses_the_tenth_round() {
    let spike = "spike = [{ at_s = 1, for_s = 15, rate = 6 }]";
    for (rounds, more, is_busy, is_named) in [
        (3, spike, true, false),
        (10, spike, true, true),
        (3, "", true, true),
        (3, spike, false, true),
    ] {
        let scenario = r#"
name = "late"
seed = 1
duration_s = 16
network = { relays = 5, authorities = 4, newsrooms = 1, round_ms = 4000, epoch_rounds = 40 }
traffic = { phones = 24, rate = 6 }
"#;
        let mut simulation = Simulation::of(&format!("{scenario}{more}"));
        simulation.run_to(Duration::from_secs(1));
        let until = simulation.world.elapsed() + Duration::from_secs(4 * rounds);
        simulation.watch(move |passing| match (passing.via, codec::decode(passing.bytes)) {
            (Via::Link, Ok(Message::Delivery(..))) => Fate::Delay(until.saturating_sub(passing.at)),
            _ => Fate::Pass,
        });
        simulation.finish();
        let cpu_us = 4_000_000 * u64::from(is_busy);
        let recorder = &simulation.stage.recorder;
        recorder.with(|record| record.usage.values_mut().for_each(|used| used.cpu_us = cpu_us));
        let packets = simulation.read(|run| run.check()).packets;
        assert!(packets.named > 0 && (packets.wrongly_named > 0) == is_named, "{packets:?}");
    }
}

#[test]
fn a_garbler_is_excused_only_for_batches_that_the_hop_before_garbled_too() {
    let unequal = |record: &mut Record| {
        record.cheats.values_mut().zip(0..).for_each(|(cheat, more)| cheat.offences += more);
    };
    let neighbours = |hops: &[usize]| matches!(hops, [a, b] if a.abs_diff(*b) == 1);
    assert_eq!(escapes(placed(5, ("garble_answer", 2), "", neighbours), unequal), [0, 1]);
}

#[test]
fn a_stonewalling_entry_is_excused_only_if_the_next_hop_refused_every_batch_that_it_harmed() {
    let mut scenario = placed(5, ("stonewall", 1), "witness_loops = 0", |hops| hops == [1]);
    let full = "at_s = 1\nkind = 'full_disk'\nrole = 'relay'\ncount = 4";
    scenario.faults.push(toml::from_str(full).unwrap());
    let doctors: [fn(&mut Record); 2] = [
        |record| record.cheats.values_mut().for_each(|cheat| cheat.offences += 1),
        |record| drop(record.verdicts.pop_first()),
    ];
    for doctor in doctors {
        assert_eq!(escapes(scenario.clone(), doctor), [0, 1]);
    }
}

#[test]
fn a_relay_against_which_a_witness_holds_a_proof_must_be_expelled_whatever_it_set_out_to_do() {
    let scenario = placed(10, ("feign_restart", 1), "", |hops| hops == [3]);
    let only_suspend = |record: &mut Record| {
        record.documents.values_mut().for_each(|one| one.suspended.append(&mut one.expelled));
    };
    assert_eq!(escapes(scenario, only_suspend), [0, 1]);
}

#[test]
fn an_entry_that_withholds_its_first_batches_must_lose_a_link_and_be_suspended() {
    let scenario = placed(10, ("withhold", 1), "", |hops| hops == [1]);
    let pardons: [fn(&mut Document); 2] = [|one| one.suspended.clear(), |one| one.cuts.clear()];
    for pardon in pardons {
        let doctor = |record: &mut Record| record.documents.values_mut().for_each(pardon);
        assert_eq!(escapes(scenario.clone(), doctor), [0, 1]);
    }
}

#[test]
fn witnesses_that_are_away_only_later_excuse_no_missing_suspension() {
    let mut scenario = placed(10, ("withhold", 1), "", |hops| hops == [1]);
    let pause = "at_s = 110\nkind = 'pause'\nrole = 'authority'\ncount = 4\nfor_s = 3";
    scenario.faults.push(toml::from_str(pause).unwrap());
    scenario.duration_s = 120.0;
    let pardon = |record: &mut Record| {
        record.documents.values_mut().for_each(|one| one.suspended.clear());
    };
    assert_eq!(escapes(scenario, pardon), [0, 1]);
}

#[test]
fn a_relay_that_alters_one_packet_while_every_mailbox_is_down_is_expelled() {
    let usual =
        Scenario::parse(include_str!("../../../../../scenarios/exit-escapes.toml")).unwrap();
    let hops = Mutex::new(Vec::new());
    let failures = run_seeds(usual.seed..usual.seed + 14, threads(), |seed| {
        let report = Simulation::new(Scenario { seed, ..usual.clone() }).unwrap().finish();
        hops.lock().unwrap().extend(report.sanctions.cheats.iter().map(|cheat| cheat.hop));
        report.broken
    });
    assert!(failures.is_empty(), "{failures:#?}");
    assert!(hops.into_inner().unwrap().contains(&Some(HOPS)), "no cheat was an exit");
}

/// Whether an exit is expelled that alters every packet, and never reaches a mailbox. Relays send no
/// loops. If witnesses do, phones get no trails.
fn is_exit_expelled(witness_loops: u16) -> bool {
    let params = format!("relay_loops = 0, witness_loops = {witness_loops}");
    let scenario = placed(5, ("corrupt", 1), &params, |hops| hops == [HOPS]);
    let mut simulation = Simulation::new(scenario).unwrap();
    simulation.run_to(Duration::ZERO);
    let (cast, stage) = (simulation.stage.cast.clone(), simulation.stage.clone());
    simulation.watch(move |passing| {
        let cheating = cast.rounds_from(0.0, &stage.cue).unwrap();
        let fails = matches!(message(passing), Some(Message::Slice(slice))
            if cheating.contains(&slice.receipt.body.batch.round));
        if fails || witness_loops > 0 && is_search(passing, passing.to) {
            Fate::Lose
        } else {
            Fate::Pass
        }
    });
    let sanctions = simulation.finish().sanctions;
    assert!(sanctions.harmed > 0);
    !sanctions.expelled.is_empty()
}

#[test]
fn a_witnesss_loop_convicts_an_exit_that_altered_it_in_a_failed_slice() {
    assert!(is_exit_expelled(1));
}

#[test]
fn so_does_a_phones_complaint() {
    assert!(is_exit_expelled(0));
}
