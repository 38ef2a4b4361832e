//! Whole networks behind lines.

use lanternwire_sim::Simulation;
use lanternwire_trial::{Plan, Scenario};

fn two_cascades(more: &str) -> Simulation {
    let scenario = format!(
        r#"name = "limits"
        seed = 1
        duration_s = 40
        network = {{ relays = 10, authorities = 4, newsrooms = 1, round_ms = 4000, epoch_rounds = 20 }}
        traffic = {{ phones = 4000, rate = 100, tip_share = 0.01 }}
        {more}"#
    );
    Simulation::of(&scenario)
}

#[test]
fn lines_lengthen_the_wait_and_leave_the_bytes_as_they_were() {
    let [free, behind] =
        ["", "limits = { relay_mbit_s = 20, rtt_ms = 80 }"].map(|one| two_cascades(one).finish());
    assert_eq!((&free.broken[..], &behind.broken[..]), (&[][..], &[][..]));
    let waits = [&free, &behind].map(|report| report.packets.wait_rounds.p50);
    assert!(waits[1] > waits[0] + 0.3, "{waits:?}");
    let bytes = [&free, &behind].map(|report| report.cost.bytes_per_packet.middle);
    assert!(bytes[0] > 2000.0 && (0.9..1.1).contains(&(bytes[1] / bytes[0])), "{bytes:?}");
    assert!(behind.cost.cpu_us_per_packet.middle > 10.0, "{:?}", behind.cost);
}

#[test]
fn a_phones_own_round_trip_lengthens_its_wait_once_and_not_at_every_hop() {
    let [near, far] = [80, 380].map(|ms| {
        let limits = format!("limits = {{ rtt_ms = 80, phone_rtt_ms = {ms} }}");
        two_cascades(&limits).finish().packets.wait_rounds.p50
    });
    // The answer's last crossing takes 0.04 rounds more. All eleven would take 0.4.
    assert!((0.02..0.3).contains(&(far - near)), "{near} {far}");
}

#[test]
fn threads_change_no_result_with_limits_or_without() {
    let fault = r#"fault = [{ at_s = 9, kind = "restart", role = "relay", count = 1 }]"#;
    for limits in ["", "limits = { relay_mbit_s = 20, rtt_ms = 80 }"] {
        let report = |uses_threads: bool| {
            let mut simulation = two_cascades(&format!("{fault}\n{limits}"));
            if uses_threads {
                simulation.use_threads();
            }
            serde_json::to_string(&simulation.finish()).unwrap()
        };
        let pool = rayon::ThreadPoolBuilder::new().num_threads(3).build().unwrap();
        assert_eq!(report(false), pool.install(|| report(true)));
    }
}

#[test]
fn a_given_delay_is_paid_at_every_crossing_and_is_refused_beside_limits() {
    let [near, far] = [10, 160].map(|ms| {
        two_cascades(&format!("delay_ms = [{ms}, {ms}]")).finish().packets.wait_rounds.p50
    });
    assert!(far - near > 0.3, "{near} {far}");
    let day = include_str!("../../../../../scenarios/obstruction-day-fifth.toml");
    let refusal =
        |text: &str| Scenario::parse(text).and_then(Plan::new).err().map(|e| e.to_string());
    assert_eq!(refusal(day), None);
    for bad in [day.replace("[40, 60]", "[40, 39]"), format!("{day}\n[limits]\nrtt_ms = 80")] {
        assert!(refusal(&bad).is_some_and(|why| why.contains("delay_ms")));
    }
}

#[test]
fn phones_get_by_a_quarter_of_the_gateways_that_keep_their_answers() {
    keeps_its_floors(include_str!("../../../../../scenarios/gateways-keep.toml"));
}

fn keeps_its_floors(scenario: &str) {
    let mut simulation = Simulation::of(scenario);
    simulation.allow_untimely();
    simulation.finish().assert_passed();
}

#[test]
#[should_panic(expected = "the scenario wants at least 0.95")]
fn phones_get_by_a_fifth_of_the_relays_that_keep_their_answers() {
    keeps_its_floors(include_str!("../../../../../scenarios/entries-keep.toml"));
}

#[test]
#[should_panic(expected = "the scenario wants at least 0.995")]
fn phones_get_by_two_hostile_seats_and_one_that_is_down() {
    keeps_its_floors(include_str!("../../../../../scenarios/gateways-hostile-and-down.toml"));
}
