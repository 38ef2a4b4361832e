//! Whole networks behind lines.

use lanternwire_sim::Simulation;
use lanternwire_trial::Report;

fn two_cascades(more: &str) -> Report {
    let scenario = format!(
        r#"name = "limits"
        seed = 1
        duration_s = 40
        network = {{ relays = 10, authorities = 4, newsrooms = 1, round_ms = 4000, epoch_rounds = 20 }}
        traffic = {{ phones = 4000, rate = 100, tip_share = 0.01 }}
        {more}"#
    );
    Simulation::of(&scenario).finish()
}

#[test]
fn lines_lengthen_the_wait_and_leave_the_bytes_as_they_were() {
    let [free, behind] = ["", "limits = { relay_mbit_s = 20, rtt_ms = 80 }"].map(two_cascades);
    assert_eq!((&free.broken[..], &behind.broken[..]), (&[][..], &[][..]));
    let waits = [&free, &behind].map(|report| report.packets.wait_rounds.p50);
    assert!(waits[1] > waits[0] + 0.3, "{waits:?}");
    let bytes = [&free, &behind].map(|report| report.cost.bytes_per_packet.middle);
    assert!(bytes[0] > 2000.0 && (0.9..1.1).contains(&(bytes[1] / bytes[0])), "{bytes:?}");
    assert!(behind.cost.cpu_us_per_packet.middle > 10.0, "{:?}", behind.cost);
}

#[test]
fn a_run_with_limits_replays_exactly_on_any_number_of_threads() {
    let report = |threads| {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build().unwrap();
        let scenario = r#"limits = { relay_mbit_s = 20, rtt_ms = 80 }
            fault = [{ at_s = 9, kind = "restart", role = "relay", count = 1 }]"#;
        pool.install(|| serde_json::to_string(&two_cascades(scenario)).unwrap())
    };
    assert_eq!(report(1), report(3));
}
