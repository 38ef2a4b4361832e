//! Loops and complaints convict cheats, whatever else the witnesses are sent.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Mutex;

use lanternwire_protocol::codec;
use lanternwire_protocol::wire::{Message, Request};
use lanternwire_sim::{Simulation, run_seeds, threads};
use lanternwire_trial::{Report, Role, Scenario};
use lanternwire_world::{Fate, Node, Via};

use crate::network::{ROUND, adversary, scenario};

/// Only phones' complaints can then find a cheat.
const NO_LOOPS: &str = "[params]\nwitness_loops = 0\nrelay_loops = 0\n";

/// The report, and the witnesses' total of one figure.
fn run(seed: u64, more: &str, figure: &str) -> (Report, u64) {
    let mut sim = Simulation::of(&scenario(seed, 30, more));
    let report = sim.finish();
    assert_eq!(report.broken, Vec::<String>::new(), "seed {seed}: {more}");
    (report, total(&sim, figure))
}

#[test]
fn one_complaint_expels_a_relay_that_harmed_one_packet_though_two_witnesses_lie() {
    for (seed, behaviour) in
        (1..).zip(["ack_then_drop", "ack_then_delay", "corrupt", "garble_answer"])
    {
        let cheats = adversary("relay", behaviour, 1, "once = true")
            + &adversary("authority", "censor", 2, "");
        let (report, complaints) = run(seed, &(cheats + NO_LOOPS), "complaints");
        assert_eq!(
            (report.sanctions.harmed, report.sanctions.expelled.len()),
            (1, 1),
            "{behaviour}"
        );
        assert!(complaints >= 1);
    }
}

#[test]
fn every_witness_has_the_proof_in_the_round_after_a_drop_that_hits_their_loops() {
    let cheat = adversary("relay", "ack_then_drop", 1, "share = 0.2");
    let mut sim = Simulation::of(&scenario(5, 10, &(cheat + "[params]\nrelay_loops = 0")));
    sim.run_to(8 * ROUND);
    let offence =
        sim.stage.recorder.with(|record| record.cheats.values().next().unwrap().first.unwrap());
    for witness in sim.cast().plan.nodes_of(Role::Witness) {
        let status = sim.world.status(sim.node(witness));
        let closing = &status["closings"][0];
        assert_eq!(
            (&closing["cause"], &closing["round"]),
            (&"proof".into(), &(offence.0 + 1).into())
        );
    }
}

#[test]
fn false_complaints_and_proofs_sanction_nobody() {
    let mob = adversary("client", "false_isolation", 100, "per_epoch = 40");
    let (report, examined) = run(6, &mob, "examined");
    assert!(examined >= 100, "{examined} examined");
    let sanctions = report.sanctions;
    assert_eq!(sanctions.expelled.len() + sanctions.suspended.len() + sanctions.cuts.len(), 0);
}

#[test]
fn false_requests_draw_only_so_much_from_one_cascade() {
    let network = "relays = 5, authorities = 4, newsrooms = 1, round_ms = 500, epoch_rounds = 40";
    let mut sim = Simulation::of(&format!(
        "name = 'drawn'\nseed = 9\nduration_s = 8\nnetwork = {{ {network} }}\n\
         traffic = {{ phones = 6000, rate = 3000 }}\n{}",
        adversary("client", "false_isolation", 100, "per_epoch = 100")
    ));
    let witness: Node = sim.node(Role::Witness.node(0)).into();
    let drawn = Rc::new(Cell::new(0));
    let count = drawn.clone();
    sim.watch(move |passing| {
        let heard = (passing.to == witness && passing.via == Via::Link).then_some(passing.bytes);
        if let Some(Ok(Message::Trail(_))) = heard.map(|bytes| codec::decode(bytes)) {
            count.set(count.get() + passing.bytes.len());
        }
        Fate::Pass
    });
    sim.run_to(16 * ROUND);
    // For complaints and for readers: half a MiB in each of the flood's six seconds, and one trail.
    assert!((1 << 20..=8 << 20).contains(&drawn.get()), "{} bytes", drawn.get());
}

/// The cascade makes trails over twice as fast as a witness may fetch them. The flood lasts from
/// `from_s` to `to_s`, and each witness gets ten complaints a round.
fn flooded(from_s: f64, to_s: u32, more: &str) -> Simulation {
    let network = "relays = 5, authorities = 4, newsrooms = 1, round_ms = 500, epoch_rounds = 100";
    Simulation::of(&format!(
        "name = 'backlog'\nseed = 9\nduration_s = {to_s}\nnetwork = {{ {network} }}\n\
         traffic = {{ phones = 6000, rate = 3000 }}\n{}{more}",
        adversary("client", "false_isolation", 200, "per_epoch = 100")
            .replace("from_s = 2", &format!("from_s = {from_s}"))
    ))
}

/// The witnesses' total of one figure.
fn total(sim: &Simulation, figure: &str) -> u64 {
    let witnesses = sim.cast().plan.nodes_of(Role::Witness);
    witnesses.map(|one| sim.world.status(sim.node(one))[figure].as_u64().unwrap()).sum()
}

fn assert_no_backlog(from_s: u32, to_s: u32) {
    let mut sim = flooded(from_s.into(), to_s, "");
    sim.watch(|passing| match (passing.via, codec::decode(passing.bytes)) {
        (Via::Request(_), Ok(Request::Trail(_))) => Fate::Lose,
        _ => Fate::Pass,
    });
    sim.run_to(2 * to_s * ROUND);
    let [complaints, waiting] = ["complaints", "jobs_waiting"].map(|figure| total(&sim, figure));
    assert!(complaints >= 200, "{complaints}");
    assert!(waiting < 40, "over a round's complaints wait: {waiting} of {complaints}");
}

#[test]
fn witnesses_keep_up_with_false_complaints_about_every_large_batch() {
    assert_no_backlog(2, 20);
}

/// A limit: each old batch costs its lists once.
#[test]
#[should_panic(expected = "over a round's complaints wait")]
fn witnesses_keep_up_with_a_sudden_flood_of_complaints_about_old_batches() {
    assert_no_backlog(36, 40);
}

/// The flood begins just after the drop, so that the one packet dropped is a real phone's.
#[test]
fn a_complaint_about_a_new_batch_passes_those_that_such_a_flood_has_left_waiting() {
    let cheat = adversary("relay", "ack_then_drop", 1, "once = true");
    let mut sim = flooded(24.5, 44, &(cheat.replace("from_s = 2", "from_s = 24") + NO_LOOPS));
    let witness = sim.node(Role::Witness.node(0));
    sim.run_to(48 * ROUND);
    while sim.world.status(witness)["closings"][0]["cause"] != "proof" {
        let time = sim.time().unwrap();
        assert!(time < 84 * ROUND, "the lie took over 36 rounds to prove");
        sim.run_to(time + ROUND);
    }
    assert!(total(&sim, "jobs_waiting") >= 40, "no complaints were waiting");
}

#[test]
fn one_real_complaint_gets_through_a_flood_of_false_ones() {
    // The flood begins just after the drop, so that the one packet dropped is a real phone's.
    let mob = adversary("client", "false_isolation", 100, "per_epoch = 100")
        .replace("from_s = 2", "from_s = 2.5");
    let cheat = adversary("relay", "ack_then_drop", 1, "once = true");
    let (report, _) = run(7, &(mob + &cheat + NO_LOOPS), "complaints");
    assert_eq!(report.sanctions.cheats[0].documents_to_expulsion, Some(1));
}

#[test]
fn malformed_and_replayed_requests_and_mute_or_two_faced_witnesses_harm_nothing() {
    let mobs = adversary("client", "malformed", 50, "per_epoch = 40")
        + &adversary("client", "replay", 50, "per_epoch = 40");
    let liars =
        adversary("authority", "silent", 1, "") + &adversary("authority", "equivocate", 1, "");
    let (report, _) = run(8, &(mobs + &liars), "requests");
    assert_eq!((report.sanctions.cuts.len(), report.messages.messages_arrived_share), (0, 1.0));
}

/// One phone in 36 meets both liars first, and needs about 30 rounds. The epoch outlasts that, so
/// only a phone that waits for a document can miss one.
#[test]
fn a_witness_that_claims_a_conviction_does_not_make_the_real_one_miss_a_document() {
    let cheats = adversary("relay", "ack_then_drop", 1, "once = true")
        + &adversary("authority", "censor", 2, "");
    let waits = Mutex::new(Vec::new());
    let failures = run_seeds(1..13, threads(), |seed| {
        let mut scenario =
            Scenario::parse(&scenario(seed, 30, &(cheats.clone() + NO_LOOPS))).unwrap();
        scenario.network.epoch_rounds = 60;
        let Report { mut broken, sanctions, timing, .. } =
            Simulation::new(scenario).unwrap().finish();
        let documents = sanctions.documents_to_expulsion;
        broken.extend(documents.filter(|count| *count > 1).map(|count| format!("took {count}")));
        waits.lock().unwrap().extend(timing.rounds_to_proof);
        broken
    });
    assert!(failures.is_empty(), "{failures:?}");
    let waits = waits.into_inner().unwrap();
    assert!(waits.iter().filter(|rounds| **rounds < 30).count() >= 10, "{waits:?}");
    assert!(waits.iter().all(|rounds| *rounds <= 36), "{waits:?}");
}

/// A complaint takes several slots, and the reports for the next document are nearly due.
#[test]
#[should_panic(expected = "it took 2 documents")]
fn a_drop_that_only_a_phone_sees_late_in_an_epoch_is_expelled_at_the_next() {
    let cheat = adversary("relay", "ack_then_drop", 1, "once = true");
    let late = cheat.replace("from_s = 2", "from_s = 16");
    let report = Simulation::of(&scenario(1, 40, &(late + NO_LOOPS))).finish();
    report.assert_passed();
    let documents = report.sanctions.documents_to_expulsion.unwrap();
    assert!(documents == 1, "it took {documents} documents");
}

#[test]
fn a_cascade_with_a_convicted_hop_gets_no_packet_whatever_its_entry_says() {
    let mut sim = Simulation::of(&scenario(5, 30, &adversary("relay", "ack_then_drop", 1, "")));
    sim.run_to(8 * ROUND);
    let sent = |sim: &Simulation| {
        let status = sim.world.status(sim.node(Role::Witness.node(0)));
        assert_eq!(status["closings"][0]["cause"], "proof");
        status["loops_sent"].as_u64().unwrap()
    };
    let (before, cascades) = (sent(&sim), Rc::new(RefCell::new(BTreeSet::new())));
    let seen = cascades.clone();
    sim.watch(move |passing| {
        if let (Via::Request(_), Ok(Request::Submit(upload))) =
            (passing.via, codec::decode(passing.bytes))
        {
            seen.borrow_mut().insert(upload.batch.cascade);
        }
        Fate::Pass
    });
    sim.run_to(12 * ROUND);
    assert_eq!(cascades.borrow().len(), 1);
    let open = u64::from(sim.cast().plan.params.witness_loops);
    assert_eq!(sent(&sim) - before, 4 * open);
}
