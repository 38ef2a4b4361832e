//! How soon a cascade closes on a cheat, and the loops that it takes.

use std::collections::BTreeMap;
use std::sync::Mutex;

use lanternwire_machine::Duration;
use lanternwire_sim::{Simulation, run_seeds, threads};
use lanternwire_trial::{Caught, Role, Run, millis};

const ROUND: Duration = Duration::from_millis(500);

/// One cascade and nine witnesses, with `batch` packets from phones in each round.
fn cascade(seed: u64, batch: u64, more: &str) -> Simulation {
    let (phones, rate) = (10 * batch, 2 * batch);
    Simulation::of(&format!(
        r#"
name = "closing"
seed = {seed}
duration_s = 20
network = {{ relays = 5, authorities = 9, newsrooms = 1, round_ms = 500, epoch_rounds = 60 }}
traffic = {{ phones = {phones}, rate = {rate}, tip_share = 0, reply_share = 0, tip_bytes = [30, 200] }}
{more}
"#
    ))
}

/// What became of one cheat, once its cascade has accepted nothing for three rounds.
fn catch(seed: u64, batch: u64, behaviour: &str, share: f64, params: &str) -> Caught {
    let cheat = format!("behaviour = '{behaviour}', count = 1, from_s = 4, share = {share}");
    let more = format!("adversary = [{{ role = 'relay', {cheat} }}]\nparams = {{ {params} }}");
    let mut simulation = cascade(seed, batch, &more);
    for round in 10.. {
        simulation.run_to(ROUND * round);
        let (stage, now) = (&simulation.stage, simulation.cast().round_at(simulation.now_ms()));
        let last = stage.recorder.with(|record| record.batches.keys().map(|one| one.round).max());
        if last.is_some_and(|last| last + 4 < now) {
            break;
        }
    }
    let (stage, zero_ms) = (&simulation.stage, millis(simulation.stage.cue.zero().unwrap()));
    let report = stage.recorder.with(|record| Run::new(&stage.cast, record, zero_ms).check());
    report.sanctions.cheats[0].clone()
}

#[test]
fn an_entry_that_ignores_its_conviction_accepts_one_more_batch_at_most() {
    let mut cheats = (1..50).map(|seed| catch(seed, 10, "ack_then_drop", 1.0, ""));
    let entry = cheats.find(|cheat| cheat.hop == Some(1)).unwrap();
    assert!(matches!(entry.rounds_to_closed_cascade, Some(1..=2)), "{entry:?}");
}

#[test]
fn witnesses_send_as_many_loops_as_phones_send_packets_within_their_bounds() {
    for (batch, expected) in [(10, 8..=8), (144, 14..=19), (400, 24..=24)] {
        let mut simulation = cascade(1, batch, "");
        let witness = simulation.node(Role::Witness.node(0));
        let [before, after] = [6, 10].map(|round| {
            simulation.run_to(ROUND * round);
            simulation.world.status(witness)["loops_sent"].as_u64().unwrap()
        });
        assert!(expected.contains(&((after - before) / 4)), "{batch}: {}", after - before);
    }
}

/// `SEEDS`, `BATCH` and `PARAMS`, such as `relay_loops = 64`, vary it.
#[test]
#[ignore = "a measurement, which takes minutes"]
fn rounds_to_close_on_a_relay_that_harms_one_percent() {
    let setting = |name, usual| std::env::var(name).map_or(usual, |text| text.parse().unwrap());
    let params = std::env::var("PARAMS").unwrap_or_default();
    let behaviours = ["ack_then_drop", "ack_then_delay", "corrupt", "garble_answer"];
    let cases = Mutex::new(BTreeMap::<_, u32>::new());
    let failures = run_seeds(0..setting("SEEDS", 100), threads(), |seed| {
        let cheat =
            catch(seed, setting("BATCH", 250), behaviours[seed as usize % 4], 0.01, &params);
        let place = if cheat.hop == Some(1) { "entry" } else { "later hop" };
        *cases.lock().unwrap().entry((place, cheat.rounds_to_closed_cascade)).or_default() += 1;
        Vec::new()
    });
    for ((place, rounds), count) in cases.into_inner().unwrap() {
        println!("{place}, {} rounds: {count}", rounds.unwrap());
    }
    assert!(failures.is_empty(), "{failures:?}");
}
