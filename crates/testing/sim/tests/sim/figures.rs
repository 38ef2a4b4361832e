//! The report's figures on how packets travel, in runs where the right answer is known.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use lanternwire_machine::Duration;
use lanternwire_protocol::codec;
use lanternwire_protocol::wire::{Request, Response};
use lanternwire_sim::Simulation;
use lanternwire_trial::{NEVER, Report, Role};
use lanternwire_world::{Fate, Via};

fn four_cascades(duration_s: u32, traffic: &str, more: &str) -> Simulation {
    Simulation::of(&format!(
        r#"name = "figures"
        seed = 1
        duration_s = {duration_s}
        network = {{ relays = 20, authorities = 1, newsrooms = 1, round_ms = 1000, epoch_rounds = 20 }}
        traffic = {{ {traffic} }}
        params = {{ witness_loops = 1, relay_loops = 0 }}
        {more}"#
    ))
}

#[test]
fn a_healthy_network_takes_one_upload_a_packet_and_batches_hold_a_lane_each() {
    let report = four_cascades(10, "phones = 200, rate = 200", "").finish();
    assert_eq!(report.broken, [""; 0]);
    let carriage = report.carriage;
    assert_eq!((carriage.uploads_per_packet, carriage.carrying_cascades), (1.0, 4.0));
    assert!((40..=60).contains(&carriage.batch_packets.p50), "{carriage:?}");
    assert!(carriage.tip_slots.is_none());
    let calls = carriage.calls_per_slot;
    // Each phone opens one connection, and keeps it for its ten slots.
    assert!((0.1..0.15).contains(&calls.mean) && (1.0..1.5).contains(&calls.worst), "{calls:?}");
}

#[test]
fn cascades_that_no_phone_happens_to_use_still_count_as_carrying() {
    let report = four_cascades(20, "phones = 12, rate = 1", "").finish();
    assert_eq!(report.carriage.carrying_cascades, 4.0);
}

#[test]
fn blocked_public_ports_carry_nothing_and_cost_no_upload_until_they_open() {
    let fault = r#"fault = [{ at_s = 0, for_s = 5, kind = "block_public_port", role = "gateway", count = 1 }]"#;
    let report = four_cascades(15, "phones = 20, rate = 20", fault).finish();
    let wait = |at: usize| report.series[at].wait_rounds.p50;
    assert!(wait(0) > 4.0 && wait(14) < 2.0, "{:?}", report.series);
    assert!(report.carriage.carrying_cascades <= 4.0 * 10.0 / 15.0, "{:?}", report.carriage);
    assert!(report.carriage.uploads_per_packet <= 1.0, "{:?}", report.carriage);
}

#[test]
fn a_slot_is_confirmed_only_if_a_fragment_in_it_would_have_been_stored() {
    let fault = r#"fault = [{ at_s = 0, for_s = 8, kind = "block_public_port", role = "gateway", count = 1 }]"#;
    let report = four_cascades(12, "phones = 240, rate = 20", fault).finish();
    // Nothing sent in the first five rounds can make a batch, and the next slot is 12 rounds on.
    for sample in &report.series[..5] {
        let waits = sample.wait_rounds;
        assert!(sample.confirmed == 0 && waits.p50 > 11.0 && waits.max < 15.0, "{sample:?}");
    }
    let packets = report.packets;
    assert!(packets.confirmed_share < 0.6 && packets.wait_rounds.p95 > 11.0, "{packets:?}");
}

#[test]
fn each_slow_slot_has_its_cause_and_each_obstructor_its_stalled_rounds() {
    let run = |more| four_cascades(20, "phones = 800, rate = 200", more).finish();
    let healthy = run("");
    assert_eq!((healthy.slowness.slow_slots.len(), healthy.packets.first_try_share), (0, 1.0));
    let trip = healthy.slowness.trip_rounds;
    assert!(trip.len() == 9 && trip.is_sorted() && trip[0] > 0.7 && trip[8] < 1.5, "{trip:?}");
    for (cause, more) in [
        ("kill", r#"fault = [{ at_s = 3.5, kind = "kill", role = "relay", count = 2 }]"#),
        (
            "pause",
            r#"fault = [{ at_s = 3.9, for_s = 3, kind = "pause", role = "relay", count = 2 }]"#,
        ),
        (
            "withhold",
            r#"adversary = [{ role = "relay", behaviour = "withhold", count = 1, from_s = 3 }]"#,
        ),
    ] {
        let Report { slowness, packets, .. } = run(more);
        let mut slow = slowness.slow_slots;
        let all: f64 = slow.values().sum();
        assert!(all >= 1.0 - packets.confirmed_share - 1e-9 && all < 0.25, "{slow:?}");
        slow.retain(|why, _| !why.contains("never accepted") && !why.contains("gateways"));
        assert_eq!(Vec::from_iter(slow.keys()), [cause]);
        // A cascade has a quarter of a round's slots.
        let stalled = if cause == "withhold" { slow[cause] * 20.0 * 4.0 } else { 0.0 };
        assert!((slowness.stalled_rounds_per_obstructor - stalled).abs() < 0.6, "{stalled}");
    }
}

#[test]
fn entries_that_force_rides_cost_uploads_and_no_slot() {
    let more =
        r#"adversary = [{ role = "relay", behaviour = "force_rides", count = 20, from_s = 8 }]"#;
    let Report { broken, packets, carriage, .. } =
        four_cascades(20, "phones = 400, rate = 100", more).finish();
    assert_eq!((broken, packets.confirmed_share), (Vec::new(), 1.0));
    // Each phone has five slots, and earns a ride with each of the first two.
    assert!((1.3..=1.4).contains(&carriage.uploads_per_packet), "{carriage:?}");
}

#[test]
fn a_spike_has_its_own_rates_and_the_rounds_until_all_is_well_after_it() {
    let more = r#"spike = [{ at_s = 2, for_s = 4, rate = 60 }]
        fault = [{ at_s = 4, for_s = 5, kind = "block_public_port", role = "gateway", count = 1 }]"#;
    let spike = four_cascades(20, "phones = 60, rate = 20", more).finish().spike.unwrap();
    assert_eq!(spike.offered_rate, 60.0);
    // Two of its four rounds were open, and the second's answers may have been cut off.
    assert!((15.0..=30.0).contains(&spike.confirmed_rate), "{spike:?}");
    assert!((3.0..=5.0).contains(&spike.recovery_rounds.unwrap()), "{spike:?}");
}

#[test]
fn a_waking_that_asks_for_the_time_adds_no_connection_in_the_crowd_or_on_real_phones() {
    for real_phones in [0, 24] {
        let calls = |awake_s: f64| {
            let phones = format!("phones = 24, real_phones = {real_phones}");
            let traffic = format!("{phones}, rate = 2, awake_s = {awake_s:?}");
            let report = four_cascades(200, &traffic, "").finish();
            assert_eq!((report.packets.first_try_share, &report.broken[..]), (1.0, &[][..]));
            report.carriage.calls_per_slot.mean
        };
        // Two wakings a slot lose the time before 18% of slots. They also end 86% of the calls that
        // would have been kept, which is no part of that.
        let awake = calls(1e9);
        let added = calls(6.0) - awake - 0.86 * (1.0 - awake);
        assert!((-0.5 / 7.0..0.5 / 7.0).contains(&added), "{added} with {real_phones} real phones");
    }
}

#[test]
fn real_phones_keep_writing_and_take_about_a_slot_a_fragment() {
    let traffic = "phones = 16, real_phones = 6, rate = 4, tip_bytes = [3000, 3000]";
    let report = four_cascades(80, traffic, "").finish();
    assert_eq!((report.packets.offered, &report.broken[..]), (320, &[][..]));
    assert!(report.messages.messages_shown > 12, "{:?}", report.messages);
    let slots = report.carriage.tip_slots.unwrap();
    assert!(1.0 <= slots.p50 && slots.p50 < 2.0 && slots.p99 < 5.0, "{slots:?}");
}

#[test]
fn a_real_phones_tip_that_is_never_stored_counts_as_never() {
    let fault = r#"fault = [{ at_s = 1, kind = "kill", role = "relay", count = 20 }]"#;
    let traffic = "phones = 4, real_phones = 4, rate = 1, tip_bytes = [3000, 3000]";
    assert_eq!(four_cascades(5, traffic, fault).finish().carriage.tip_slots.unwrap().p50, NEVER);
}

/// The requests and deltas of twelve real phones and of twelve in a crowd, by kind.
fn fetches(awake_s: f64) -> BTreeMap<&'static str, [f64; 2]> {
    let traffic = format!("phones = 24, real_phones = 12, rate = 2, awake_s = {awake_s:?}");
    let mut simulation = four_cascades(500, &traffic, "");
    simulation.run_to(Duration::from_secs(30));
    let crowd: lanternwire_world::Node = simulation.node(Role::Phones.node(0)).into();
    let phones = simulation.cast().plan.nodes_of(Role::Phones);
    let phones = Vec::from_iter(phones.map(|node| simulation.node(node).0));
    let counts = Rc::new(RefCell::new(BTreeMap::<_, [f64; 2]>::new()));
    let seen = counts.clone();
    simulation.watch(move |passing| {
        if matches!(passing.via, Via::Request(_)) && phones.contains(&passing.from) {
            let kind = match codec::decode(passing.bytes).unwrap() {
                Request::Time(_) | Request::Present => "time",
                _ => "other",
            };
            seen.borrow_mut().entry(kind).or_default()[usize::from(passing.from == crowd)] += 1.0;
        }
        if let Ok(Response::Delta(_)) = codec::decode(passing.bytes)
            && matches!(passing.via, Via::Response(_))
            && phones.contains(&passing.to)
        {
            seen.borrow_mut().entry("delta").or_default()[usize::from(passing.to == crowd)] += 1.0;
        }
        Fate::Pass
    });
    simulation.run_to(Duration::from_secs(280));
    counts.take()
}

/// If the client comes to fetch differently, so must the crowd.
#[test]
fn a_phone_of_the_crowd_causes_the_fetches_that_a_real_one_makes() {
    // Phones that never sleep and phones that always do, so that no count rests on a few wakings.
    for (awake_s, kinds) in [(1e9, &["delta", "other"][..]), (0.1, &["delta", "other", "time"])] {
        let counts = fetches(awake_s);
        let are_alike = |[real, crowd]: &[f64; 2]| (0.8..1.25).contains(&(crowd / real));
        assert!(counts.keys().eq(kinds) && counts.values().all(are_alike), "{counts:?}");
    }
}
