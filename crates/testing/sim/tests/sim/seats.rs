//! A seat has one voice, however many keys it goes through.

use lanternwire_sim::Simulation;

/// Each cheat's expulsion brings a repair, which is a chance to change a key.
#[test]
fn two_seats_that_change_their_keys_at_every_chance_suspend_nobody() {
    let mut simulation = Simulation::of(
        r#"
name = "rotation"
seed = 1
duration_s = 24
network = { relays = 24, authorities = 9, newsrooms = 1, round_ms = 300, epoch_rounds = 90 }
traffic = { phones = 24, rate = 40, tip_share = 0.2, reply_share = 0.3, tip_bytes = [30, 200] }
params = { relay_loops = 1, witness_loops = 1 }
adversary = [
  { role = "authority", behaviour = "rotate_keys", count = 2, from_s = 0 },
  { role = "relay", behaviour = "ack_then_drop", count = 1, from_s = 1 },
  { role = "relay", behaviour = "ack_then_drop", count = 1, from_s = 7 },
  { role = "relay", behaviour = "ack_then_drop", count = 1, from_s = 13 },
  { role = "relay", behaviour = "ack_then_drop", count = 1, from_s = 18 },
]
"#,
    );
    let report = simulation.finish();
    assert!(report.passed(), "{:#?}", report.broken);
    assert!(report.sanctions.suspended.is_empty(), "{:#?}", report.sanctions.suspended);
    let changes = simulation.stage.recorder.with(|record| {
        let directories = record.documents.values().map(|one| &one.certified.directory);
        let first_term = directories.filter(|one| one.epoch.0 <= 5);
        first_term.map(|one| one.seats.iter().map(|seat| seat.body.serial).sum::<u32>()).max()
    });
    assert_eq!(changes, Some(4), "a key changes with every document");
}
