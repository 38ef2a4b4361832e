//! Phones that wake briefly, and the report's figures on them, in runs where the right answer is known.

use std::cell::Cell;
use std::rc::Rc;

use lanternwire_machine::Duration;
use lanternwire_sim::Simulation;
use lanternwire_transport::http::{HANDSHAKE_BYTES, REQUEST_FRAMING, RESPONSE_FRAMING};
use lanternwire_trial::{Record, Report, Role, Run, Woken};
use lanternwire_world::Fate;

/// One phone stays awake, so that something arrives whatever the wakes do. A term is 10 s.
fn waking(duration_s: u32, traffic: &str, more: &str) -> Simulation {
    Simulation::of(&format!(
        r#"name = "wakes"
        seed = 1
        duration_s = {duration_s}
        network = {{ relays = 10, authorities = 1, newsrooms = 2, round_ms = 1000, epoch_rounds = 10 }}
        traffic = {{ phones = 1000, rate = 1, {traffic} }}
        params = {{ witness_loops = 1, relay_loops = 0, slot_rounds = 1, lanes = 2 }}
        {more}"#
    ))
}

fn passed(mut simulation: Simulation) -> Report {
    let report = simulation.finish();
    report.assert_passed();
    report
}

#[test]
fn wakes_that_are_long_enough_confirm_a_packet_and_store_their_tips() {
    let traffic =
        "wakes_per_s = 4, wake_s = 40, tip_share = 0.5, reply_share = 0.5, tip_bytes = [40, 90]";
    let Report { wakes, messages, .. } = passed(waking(10, traffic, ""));
    assert!((25..55).contains(&wakes.wakes), "{wakes:?}");
    assert_eq!(
        [wakes.wake_confirmed_share, wakes.worst_minute, wakes.tips_in_one_wake],
        [Some(1.0); 3]
    );
    assert_eq!([wakes.outage_minute, wakes.tips_in_spike], [None; 2]);
    assert!(messages.tips_written > 10 && messages.messages_shown >= messages.tips_written);
}

#[test]
fn wakes_that_are_too_short_count_as_unconfirmed_and_their_tips_arrive_after_the_load() {
    let traffic = "wakes_per_s = 4, wake_s = 0.2, tip_share = 0.5, tip_bytes = [40, 90]";
    let Report { wakes, messages, .. } = passed(waking(10, traffic, ""));
    assert_eq!([wakes.wake_confirmed_share, wakes.tips_in_one_wake], [Some(0.0); 2]);
    assert!(messages.tips_written > 10 && messages.messages_shown == messages.tips_written);
}

#[test]
fn a_source_that_wakes_again_finishes_its_tip_and_reads_its_reply_but_not_in_one_wake() {
    let traffic = "wakes_per_s = 4, wake_s = 3, asleep_s = [1, 2], tip_share = 0.05, reply_share = 1, \
                   tip_bytes = [1900, 2000]";
    let mut simulation = waking(80, traffic, "");
    simulation.run_to(Duration::from_secs(80));
    let stored =
        simulation.read(|run| run.record.messages.values().filter(|it| it.confirmed).count());
    let Report { wakes, messages, .. } = passed(simulation);
    assert!(stored > 0 && wakes.tips_in_one_wake < Some(1.0), "{stored} {wakes:?}");
    assert!(messages.replies_written > 0, "{messages:?}");
    assert_eq!(messages.messages_shown, messages.tips_written + messages.replies_written);
}

#[test]
fn wakes_come_as_planned_while_the_network_is_dead() {
    let spike = "spike = [{ at_s = 10, for_s = 20, ramp_s = 10, wakes_per_s = 45 }]\n";
    let dead = r#"fault = [{ at_s = 0, for_s = 40, kind = "kill", role = "relay", count = 10 }]"#;
    let [healthy, dead] = ["", dead].map(|more| {
        let mut simulation = waking(40, "wakes_per_s = 5, wake_s = 0.5", &format!("{spike}{more}"));
        simulation.run_to(Duration::from_secs(41));
        let within = |from| {
            simulation.read(|run| {
                run.record.wakes.range(from..from + 10).map(|it| it.1.wakes).sum::<u64>()
            })
        };
        [0, 10, 20, 30].map(within)
    });
    assert_eq!(healthy, dead);
    for (came, planned) in healthy.into_iter().zip([50.0, 250.0, 450.0, 50.0_f64]) {
        assert!((came as f64 - planned).abs() < 3.0 * planned.sqrt(), "{healthy:?}");
    }
}

#[test]
fn tries_that_outlast_their_wakes_in_an_outage_are_traced_and_none_is_lost_in_silence() {
    let more = r#"provider = [{ name = "one", relays = 4 }]
        fault = [{ at_s = 8, for_s = 30, kind = "blackout", provider = "one" }]
        limits = { rtt_ms = 40 }"#;
    let report = passed(waking(40, "wakes_per_s = 10, wake_s = 6", more));
    let packets = report.packets;
    assert!(report.counts["traced: late when its wake ended"] > 0 && packets.abandoned > 0);
    assert_eq!(packets.accepted, packets.delivered + packets.named + packets.abandoned);
}

/// A wake's bytes by the report's median and 99th percentile, and the mean of all that a watcher saw of them.
/// A watcher sees no handshakes or framing, which only a world with limits has.
fn bytes(traffic: &str, more: &str) -> [f64; 3] {
    let mut simulation = waking(10, &format!("wakes_per_s = 20, wake_s = 4, {traffic}"), more);
    simulation.run_to(Duration::ZERO);
    let (seen, phones) = (Rc::new(Cell::new(0)), simulation.node(Role::Phones.node(0)).into());
    let sum = seen.clone();
    let connections = |run: &Run| run.record.calls.values().sum::<u64>() as usize;
    let before = simulation.read(connections);
    let has_limits = more.contains("limits");
    simulation.watch(move |passing| {
        if [passing.from, passing.to].contains(&phones) {
            let framing =
                if passing.from == phones { REQUEST_FRAMING } else { RESPONSE_FRAMING[1] };
            sum.set(sum.get() + passing.bytes.len() + usize::from(has_limits) * framing);
        }
        Fate::Pass
    });
    let report = simulation.finish();
    report.assert_passed();
    assert!(simulation.world.open_calls(phones) < 5, "the wakes left connections open");
    let handshake = if has_limits { HANDSHAKE_BYTES.iter().sum() } else { 0 };
    let handshakes = handshake * (simulation.read(connections) - before);
    let (seen, wakes) = ((seen.get() + handshakes) as f64, report.wakes);
    let reported = wakes.bytes_per_wake.unwrap();
    [reported.p50.into(), reported.p99.into(), seen / wakes.wakes as f64]
}

#[test]
fn a_wakes_bytes_are_what_crossed_the_wire_both_ways() {
    for more in ["", "limits = { rtt_ms = 10 }"] {
        let [reported, _, seen] = bytes("new_share = 1", more);
        assert!((0.95..1.1).contains(&(reported / seen)), "{reported} against {seen}");
    }
}

#[test]
fn a_wake_pays_for_what_has_changed_since_it_last_ran() {
    let sleeps = [
        "asleep_s = [60, 60]",
        "asleep_s = [600, 600]",
        "asleep_s = [86400, 86400]",
        "new_share = 1",
    ];
    let all = sleeps.map(|sleep| bytes(sleep, ""));
    // Not by the median, since only some wakes meet a round in which phones ask for bulletins.
    for measure in [1, 2] {
        let [a_delta, a_directory, a_days_keys, everything] = all.map(|one| one[measure]);
        // Three mailboxes each have a new key of 176 bytes a day, and two have a card.
        assert!(a_days_keys > a_directory + 2.5 * 176.0, "{a_days_keys} against {a_directory}");
        assert!(
            everything > a_delta.max(a_directory) + 3.0 * 176.0 + 2.0 * 1216.0,
            "{everything} {a_delta} {a_directory}"
        );
    }
}

#[test]
fn each_share_is_taken_over_its_own_seconds() {
    let more = r#"spike = [{ at_s = 100, for_s = 100, wakes_per_s = 1 }]
        provider = [{ name = "one", relays = 1 }]
        fault = [{ at_s = 130, for_s = 120, kind = "blackout", provider = "one" }]"#;
    let (simulation, mut record) = (waking(400, "wakes_per_s = 1", more), Record::default());
    for second in 0..400 {
        let (confirmed, stored) = match second {
            0..100 | 250..300 | 330.. => (100, 9),
            100..130 | 190..200 => (100, 7),
            130..190 => (40, 1),
            200..250 => (100, 2),
            300..330 => (80, 9),
        };
        record
            .wakes
            .insert(second, Woken { wakes: 100, confirmed, tips: 10, stored, ..Woken::default() });
    }
    (1..=100).for_each(|bytes| record.wake_bytes.add(bytes));
    let cast = simulation.cast();
    let wakes = Run::new(cast, &record, cast.network().start_ms()).check().wakes;
    assert_eq!(wakes.wake_confirmed_share, Some(0.895));
    assert_eq!([wakes.outage_minute, wakes.worst_minute], [Some(0.4), Some(0.9)]);
    assert_eq!([wakes.tips_in_one_wake, wakes.tips_in_spike], [Some(0.9), Some(0.7)]);
    assert_eq!(wakes.bytes_per_wake.map(|bytes| [bytes.p50, bytes.p99]), Some([50, 99]));
}
