//! Obstruction costs the obstructors their places, and honest trouble makes no pair rest.

use lanternwire_machine::Duration;
use lanternwire_sim::{Simulation, run_seeds, threads};
use lanternwire_trial::{Behaviour, HostileRole, Report};

/// The checker fails any run in which two honest relays rest as a pair.
fn run(name: &str, rounds: u32, more: &str) -> Report {
    let text = format!("name = '{name}'\nseed = 12\nduration_s = {}\n{more}", 4 * rounds);
    let mut simulation = Simulation::of(&text);
    // It would otherwise run on to the next draw.
    simulation.settle_within(Duration::from_secs(160));
    let report = simulation.finish();
    assert_eq!(report.broken, [""; 0], "{name}");
    report
}

/// The share of slots that were confirmed in the last third of a run.
fn confirmed_at_last(report: &Report) -> f64 {
    let last = &report.series[report.series.len() * 2 / 3..];
    let [confirmed, offered] = last.iter().fold([0, 0], |[confirmed, offered], one| {
        [confirmed + one.confirmed, offered + one.offered]
    });
    confirmed as f64 / offered as f64
}

fn network(relays: u32) -> String {
    format!(
        "network = {{ relays = {relays}, authorities = 4, newsrooms = 1, round_ms = 4000, epoch_rounds = 900 }}\n"
    )
}

fn light(relays: u32) -> String {
    network(relays)
        + "traffic = { phones = 72, rate = 3 }\nparams = { witness_loops = 2, relay_loops = 0 }\n"
}

fn hostile(behaviour: &str, count: u32) -> String {
    format!("adversary = [{{ role = 'relay', behaviour = '{behaviour}', count = {count} }}]\n")
}

#[test]
fn each_obstructor_rests_with_one_honest_relay_at_most_and_the_others_carry_on() {
    for behaviour in ["deaf", "backdate", "false_notice", "quarrel"] {
        let report = run(behaviour, 60, &(light(25) + &hostile(behaviour, 5)));
        assert!((1..=5).contains(&report.sanctions.resting_honest), "{behaviour}");
        assert!(report.carriage.hostile_placed_share < 0.1, "{behaviour}: {:?}", report.carriage);
        assert_eq!(confirmed_at_last(&report), 1.0, "{behaviour}");
    }
}

#[test]
fn a_relay_that_feigns_setbacks_soon_rests_alone() {
    let report = run("feigned", 170, &(light(10) + &hostile("feign_setback", 1)));
    assert_eq!((report.sanctions.rested.len(), report.sanctions.resting_honest), (1, 0));
}

#[test]
fn relays_that_stay_just_under_every_limit_set_no_honest_relays_against_each_other() {
    let report = run("limp", 100, &(light(15) + &hostile("limp", 5)));
    assert_eq!(confirmed_at_last(&report), 1.0);
}

#[test]
fn pauses_restarts_and_partitions_that_cut_link_after_link_make_no_pair_rest() {
    for kind in ["pause", "restart", "wipe_disk", "partition"] {
        let fault = format!(
            "fault = [{{ at_s = 9, kind = '{kind}', role = 'relay', count = 3, for_s = 26, every_s = 50, in_turn = true }}]"
        );
        let report = run(kind, 60, &(light(15) + &fault));
        assert!(!report.sanctions.cuts.is_empty(), "{kind}");
    }
}

/// Two relays of fifteen obstruct, under a load that gives two cascades 2,667 packets a round.
/// `BEHAVIOURS` picks some, parted by spaces.
#[test]
#[ignore = "takes about six core-minutes for each behaviour"]
fn no_obstructor_stops_full_size_batches_or_gains_a_place() {
    let is_wanted = |name: &String| {
        std::env::var("BEHAVIOURS").map_or(true, |wanted| wanted.split(' ').any(|one| one == name))
    };
    let all = HostileRole::Relay.behaviours().iter().filter(|one| **one >= Behaviour::DrainAndStay);
    let names = Vec::from_iter(all.map(Behaviour::to_string).filter(is_wanted));
    let load = "traffic = { phones = 64032, real_phones = 24, rate = 1334, tip_share = 0.001 }\n\
                limits = { relay_mbit_s = 250, rtt_ms = 80 }\n\
                params = { max_batch = 32000, slot_rounds = 12 }\n";
    let check = |at| {
        let name = &names[at as usize];
        let report = run(name, 90, &(network(15) + load + &hostile(name, 2)));
        let (carriage, last) = (&report.carriage, confirmed_at_last(&report));
        let figures = format!(
            "{name}: {:.2} carrying, {:.3} confirmed and {last:.3} at last, {:.3} of places, {} rests",
            carriage.carrying_cascades,
            report.packets.confirmed_share,
            carriage.hostile_placed_share,
            report.sanctions.rested.len(),
        );
        println!("{figures}");
        // Eleven relays are left if both rest, and make two cascades.
        let holds = carriage.carrying_cascades >= 1.8 && carriage.hostile_placed_share <= 0.134;
        Vec::from_iter((!holds).then_some(figures))
    };
    let failures = run_seeds(0..names.len() as u64, threads(), check);
    assert!(failures.is_empty(), "{:#?}", Vec::from_iter(failures.iter().map(|one| &one.broken)));
}
