//! Wall clocks that are wrong by an hour or a year, on more seats than could be outvoted.

use lanternwire_sim::Simulation;
use lanternwire_trial::Role;

const HOURS: [i64; 2] = [3_600_000, -3_600_000];
const YEARS: [i64; 2] = [365 * 86_400_000, -365 * 86_400_000];

/// Also checks that the epochs have kept up with the true time.
fn survives(faults: &str) {
    let (round, epochs) = epochs_of_relays(&keeps_time(faults));
    assert!(epochs.iter().all(|epoch| *epoch >= round / 15 - 1), "{round}: {epochs:?}");
}

/// The true round, and the epoch that each relay is running.
fn epochs_of_relays(simulation: &Simulation) -> (u64, Vec<u64>) {
    let cast = simulation.cast();
    let status = |relay| simulation.world.status(simulation.node(relay));
    let epochs = cast.plan.nodes_of(Role::Relay).map(|one| status(one)["epoch"].as_u64().unwrap());
    (cast.round_at(simulation.now_ms()).0, epochs.collect())
}

/// Checks that every promise holds, and that the relays have kept the true time.
fn keeps_time(faults: &str) -> Simulation {
    let mut simulation = Simulation::of(&format!(
        r#"
name = "clocks"
seed = 1
duration_s = 12
network = {{ relays = 15, authorities = 4, newsrooms = 1, round_ms = 300, epoch_rounds = 15 }}
traffic = {{ phones = 24, rate = 40, tip_share = 0.3, reply_share = 0.3, tip_bytes = [30, 200] }}
fault = [{faults}]
"#
    ));
    while simulation.step() {
        let round = simulation.cast().round_at(simulation.now_ms()).0;
        for node in simulation.cast().plan.nodes().filter(|node| node.role == Role::Relay) {
            let status = simulation.world.status(simulation.node(node));
            assert!(status["round"].as_u64() <= Some(round + 1), "{round}: {status}");
        }
    }
    let report = simulation.finish();
    assert!(report.passed(), "{:#?}", report.broken);
    let cast = simulation.cast();
    let round = cast.round_at(simulation.now_ms()).0;
    for relay in cast.plan.nodes().filter(|node| node.role == Role::Relay) {
        let status = simulation.world.status(simulation.node(relay));
        assert!(status["round"].as_u64().unwrap().abs_diff(round) <= 1, "{round}: {status}");
    }
    simulation
}

fn skew(count: u32, at_s: f64, for_s: f64, ms: i64) -> String {
    format!(
        r#"{{ kind = "clock_skew", role = "authority", count = {count}, at_s = {at_s}, for_s = {for_s}, ms = {ms} }}"#
    )
}

#[test]
fn a_step_in_the_authorities_wall_clocks_moves_no_epoch() {
    for ms in HOURS {
        survives(&skew(2, 2.0, 1.0, ms));
        survives(&skew(4, 2.0, 1.0, ms));
    }
}

#[test]
fn witnesses_that_restart_on_a_wrong_hour_take_the_time_from_the_relays() {
    for ms in HOURS {
        for count in [3, 4] {
            let kill = format!(
                r#"{{ kind = "kill", role = "authority", count = {count}, at_s = 3, for_s = 1 }}"#
            );
            // The clocks go wrong while the witnesses are down, or come right again then.
            survives(&format!("{kill}, {}", skew(4, 3.5, 3.0, ms)));
            survives(&format!("{kill}, {}", skew(4, 1.0, 2.5, ms)));
        }
    }
}

fn kill(role: &str, count: u32, at_s: f64, for_s: f64) -> String {
    format!(
        r#"{{ kind = "kill", role = "{role}", count = {count}, at_s = {at_s}, for_s = {for_s} }}"#
    )
}

#[test]
fn witnesses_that_all_start_on_a_wrong_clock_while_no_relay_remembers_move_no_round() {
    for ms in [HOURS, YEARS].concat() {
        let kills = [kill("authority", 4, 3.0, 1.0), kill("relay", 15, 3.0, 1.0)].join(", ");
        survives(&format!("{kills}, {}", skew(4, 3.5, 3.0, ms)));
        survives(&format!("{kills}, {}", skew(4, 1.0, 2.5, ms)));
    }
}

#[test]
fn relays_that_start_on_a_wrong_year_while_witnesses_are_away_move_no_round() {
    for ms in YEARS {
        let kills = [kill("authority", 4, 3.0, 4.0), kill("relay", 15, 3.5, 0.5)].join(", ");
        let skews = skew(15, 3.0, 6.0, ms).replace("authority", "relay");
        let simulation = keeps_time(&format!("{kills}, {skews}"));
        // The seats miss a draw. The checker limits how late that epoch is, and no other may be.
        let spans: Vec<_> = simulation.stage.recorder.with(|record| {
            let directories = record.epochs().into_values().map(|one| &one.certified.directory);
            directories.map(|one| (one.epoch.0, one.starts.0, one.due().0)).collect()
        });
        let late = spans.windows(2).filter(|pair| pair[1].1 > pair[0].2);
        assert_eq!(late.count(), 1, "{spans:?}");
        let (round, epochs) = epochs_of_relays(&simulation);
        let is_running = |epoch: &u64| {
            spans
                .iter()
                .any(|(one, starts, due)| one == epoch && (starts - 1..=*due).contains(&round))
        };
        assert!(epochs.iter().all(is_running), "{round}: {epochs:?} of {spans:?}");
    }
}

#[test]
fn replicas_that_start_a_year_ahead_while_no_witness_answers_erase_no_thread() {
    survives(&format!(
        r#"{{ kind = "clock_skew", role = "mailbox", count = 3, at_s = 6.05, for_s = 4, ms = {} }},
        {{ kind = "kill", role = "mailbox", count = 3, at_s = 6, for_s = 0.1 }},
        {{ kind = "pause", role = "authority", count = 4, at_s = 6, for_s = 1.8 }}"#,
        YEARS[0]
    ));
}
