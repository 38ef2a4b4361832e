//! Reboots and hostile witnesses cost an honest relay only what they should.

use lanternwire_sim::Simulation;

fn simulation(relays: usize, trouble: &str) -> Simulation {
    Simulation::of(&format!(
        r#"
name = "charges"
seed = 1
duration_s = 24
network = {{ relays = {relays}, authorities = 9, newsrooms = 1, round_ms = 300, epoch_rounds = 50 }}
traffic = {{ phones = 24, rate = 40, tip_share = 0.2, reply_share = 0.3, tip_bytes = [30, 200] }}
params = {{ relay_loops = 1, witness_loops = 1 }}
{trouble}
"#
    ))
}

/// The lapses that the documents charge, and the relays that they suspend.
fn charged(relays: usize, trouble: &str) -> (usize, usize) {
    let mut simulation = simulation(relays, trouble);
    let report = simulation.finish();
    assert!(report.passed(), "{:#?}", report.broken);
    let lapses = |record: &mut lanternwire_trial::Record| {
        record.documents.values().map(|one| one.lapsed.len()).sum()
    };
    (simulation.stage.recorder.with(lapses), report.sanctions.suspended.len())
}

const FRAMERS: &str =
    r#"adversary = [{ role = "authority", behaviour = "frame", count = 2, from_s = 0 }]"#;

#[test]
fn hostile_witnesses_draw_no_lapse_from_a_relay_that_never_stopped() {
    assert_eq!(charged(16, FRAMERS), (0, 0));
}

#[test]
fn a_reboot_of_any_length_is_one_lapse_and_no_suspension_whatever_hostile_witnesses_ask() {
    // The power fails some steps after a restart's time, when an entry may have no batch out, and
    // then it has no lapse. At 5.11 s every entry has one out.
    for (kind, at_s, for_s, fewest) in [
        ("restart", 5.0, 0.1, 0),
        ("kill", 5.11, 0.1, 1),
        ("kill", 5.0, 9.0, 1),
        ("drain", 5.0, 4.0, 1),
        ("wipe_disk", 5.0, 2.0, 1),
    ] {
        let fault = format!(
            r#"{{ at_s = {at_s}, kind = "{kind}", role = "relay", count = 2, for_s = {for_s} }}"#
        );
        let (lapses, suspended) = charged(16, &format!("fault = [{fault}]\n{FRAMERS}"));
        assert!((fewest..=2).contains(&lapses) && suspended == 0, "{kind}: {lapses}, {suspended}");
    }
}

#[test]
fn a_feigned_restart_is_a_lapse_and_relays_that_drain_and_stay_are_suspended() {
    let hostile = |relays, behaviour: &str| {
        charged(
            relays,
            &format!(
                r#"adversary = [{{ role = "relay", behaviour = "{behaviour}", count = 5, from_s = 0 }}]"#
            ),
        )
    };
    assert!(hostile(16, "refuse_slice").0 > 0);
    // With no spare, every draw places all five.
    assert!(hostile(15, "drain_and_stay").1 >= 5);
}
