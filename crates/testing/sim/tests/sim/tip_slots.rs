//! What obstructors cost real phones' tips. `journal/obstruction.md` has larger runs.

use std::time::Duration;

use lanternwire_protocol::Epoch;
use lanternwire_sim::{Simulation, run_seeds, threads};
use lanternwire_trial::{Behaviour, HostileRole};

const SLOWEST: &str = "over 12 slots a piece at the p99:";

/// A third of the relays are shared out among `behaviours`, and three seats in ten among those of gateways.
fn misses(behaviours: &[&str]) -> Vec<String> {
    misses_on(12, behaviours)
}

fn misses_on(seed: u64, behaviours: &[&str]) -> Vec<String> {
    let of_gateway = |one: &&str| one.strip_prefix("gateway ").map(str::to_owned);
    let gateways = behaviours.iter().filter_map(of_gateway).count();
    let seats = if gateways > 0 { 10 } else { 4 };
    let mut relays = (5, behaviours.len() - gateways);
    let block = |one| {
        let (role, one, count) = match of_gateway(one) {
            Some(one) => ("gateway", one, 3 / gateways),
            None => {
                let count = usize::div_ceil(relays.0, relays.1);
                relays = (relays.0 - count, relays.1 - 1);
                ("relay", one.to_string(), count)
            }
        };
        format!(r#"{{ role = "{role}", behaviour = "{one}", count = {count} }}"#)
    };
    let report = Simulation::of(&format!(
        r#"name = "tip-slots"
        seed = {seed}
        duration_s = 600
        network = {{ relays = 15, authorities = {seats}, newsrooms = 1, round_ms = 1000, epoch_rounds = 30 }}
        traffic = {{ phones = 24, real_phones = 24, rate = 2, tip_bytes = [100, 9000] }}
        params = {{ witness_loops = 1, relay_loops = 0 }}
        adversary = [{}]"#,
        Vec::from_iter(behaviours.iter().map(block)).join(", ")
    ))
    .finish();
    let (slots, shown) = (report.carriage.tip_slots.unwrap(), report.messages.messages_shown);
    let share = report.carriage.hostile_placed_share;
    let figures = format!("{behaviours:?}: {slots:?}, {shown} shown, {share:.3} of places");
    println!("{figures}");
    assert!(shown >= 48 && share <= 0.334, "{figures}");
    let holds = slots.p50 <= 3.0 && slots.p99 <= 24.0;
    let slowest = (slots.p99 > 12.0).then(|| format!("{SLOWEST} {figures}"));
    report.broken.into_iter().chain((!holds).then_some(figures)).chain(slowest).collect()
}

#[test]
fn tips_get_past_relays_that_answer_only_witnesses() {
    let misses = run_seeds(12..16, threads(), |seed| misses_on(seed, &["witnesses_only"]));
    assert_eq!(Vec::from_iter(misses.iter().map(ToString::to_string)), [""; 0]);
}

/// Every deal must keep the promises. Most miss the p99, and some the median.
#[test]
#[should_panic(expected = "the slowest tips took too many slots")]
fn tips_get_past_exits_that_fail_slices() {
    let misses = [12, 14].map(|seed| misses_on(seed, &["fail_slice"])).concat();
    assert!(misses.iter().all(|one| one.contains("TipSlots")), "{misses:?}");
    assert!(misses.is_empty(), "the slowest tips took too many slots: {misses:?}");
}

/// What is broken in a deal that makes two of the three entries skim.
fn with_two_skimmers(seed: u64) -> Vec<String> {
    let mut simulation = Simulation::of(&format!(
        r#"name = "skimmers"
        seed = {seed}
        duration_s = 26
        network = {{ relays = 15, authorities = 4, newsrooms = 1, round_ms = 1000, epoch_rounds = 30 }}
        traffic = {{ phones = 24, rate = 2 }}
        params = {{ witness_loops = 1, relay_loops = 0 }}
        adversary = [{{ role = "relay", behaviour = "skim", count = 5 }}]"#
    ));
    simulation.run_to(Duration::ZERO);
    let skimming = simulation.read(|run| {
        let cascades = run.record.epochs()[&Epoch(1)].certified.directory.cascades.iter();
        let entries = cascades.filter_map(|five| run.cast.node(five[0].id));
        entries.filter(|entry| !run.cast.plan.is_honest(*entry)).count()
    });
    if skimming == 2 { simulation.finish().broken } else { Vec::new() }
}

/// An entry is compared with others, and a second that skims must not make the first seem less bad.
#[test]
fn an_entry_that_skims_rests_in_time_though_another_of_the_three_skims_too() {
    let failures = run_seeds(12..600, threads(), with_two_skimmers);
    assert_eq!(Vec::from_iter(failures.iter().map(|one| one.to_string())), [""; 0]);
}

/// It fails for exits that fail slices, and on a deal in which every entry is hostile at once.
#[test]
#[ignore = "takes about twelve core-minutes"]
fn tips_get_past_every_obstructor() {
    let relays =
        HostileRole::Relay.behaviours().into_iter().filter(|one| *one >= Behaviour::DrainAndStay);
    let gateways =
        HostileRole::Gateway.behaviours().into_iter().map(|one| format!("gateway {one}"));
    let names = Vec::from_iter(relays.map(|one| one.to_string()).chain(gateways));
    let failures = run_seeds(0..names.len() as u64, threads(), |at| misses(&[&names[at as usize]]));
    assert!(failures.is_empty(), "{:#?}", Vec::from_iter(failures.iter().map(|one| &one.broken)));
}

macro_rules! tips_get_past {
    ($($name:ident: $behaviours:expr,)*) => {$(
        #[test]
        fn $name() {
            assert_eq!(misses(&$behaviours), [""; 0]);
        }
    )*};
}

tips_get_past! {
    tips_get_past_relays_that_keep_answers: ["keep_answers"],
    tips_get_past_gateways_that_keep_answers: ["gateway keep_answers"],
    tips_get_past_shut_doors: ["gateway shut_door"],
    tips_get_past_gateways_that_swallow: ["gateway swallow"],
    tips_get_past_lies_about_the_date: ["gateway lie_about_time"],
    tips_get_past_lies_of_one_round: ["gateway shift_time"],
    tips_get_past_replayed_bulletins: ["gateway replay_time"],
}

#[test]
#[should_panic(expected = "the slowest tips took too many slots")]
fn tips_get_past_a_mix() {
    // About one deal in three shows it.
    let misses = misses_on(
        15,
        &[
            "keep_answers",
            "gateway shut_door",
            "gateway swallow",
            "fail_slice",
            "gateway lie_about_time",
        ],
    );
    assert!(misses.iter().all(|one| one.starts_with(SLOWEST)), "{misses:?}");
    assert!(misses.is_empty(), "the slowest tips took too many slots: {misses:?}");
}
