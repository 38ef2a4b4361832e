//! How long confirmed mail waits.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use lanternwire_post::talk::Talk;
use lanternwire_protocol::bulk;
use lanternwire_protocol::wire::Message;
use lanternwire_sim::Simulation;
use lanternwire_world::Fate;

#[test]
fn a_tip_is_shown_within_a_period_and_all_mail_within_ten_slots_of_the_loads_end() {
    let report = Simulation::of(
        r#"name = "periods"
        seed = 1
        duration_s = 400
        network = { relays = 5, authorities = 4, newsrooms = 2, round_ms = 4000, epoch_rounds = 900 }
        traffic = { phones = 1200, rate = 25, tip_share = 0.2, reply_share = 0.5, tip_bytes = [100, 3000] }"#,
    )
    .finish();
    assert!(
        report.broken.is_empty() && report.messages.replies_written > 50,
        "{:?}",
        report.broken
    );
    let waits = report.messages.mail_rounds;
    assert!((40.0..=52.0).contains(&waits.tip) && waits.settling <= 120.0, "{waits:?}");
    // Its journalists answer as a period begins, and its table is up before the next one does.
    assert!((24.0..=40.0).contains(&waits.reply), "{waits:?}");
}

#[test]
fn a_packet_that_its_mailbox_refuses_is_not_confirmed() {
    let report = Simulation::of(
        r#"name = "ration"
        seed = 1
        duration_s = 60
        network = { relays = 5, authorities = 1, newsrooms = 1, round_ms = 4000, epoch_rounds = 900 }
        params = { mailbox_cells = 1, stored_share = 1.0 }
        traffic = { phones = 7200, rate = 600, tip_share = 0.0, reply_share = 0.0, tip_bytes = [100, 100] }"#,
    )
    .finish();
    // A ration of one cell a second saves up to 21,600, and 36,000 packets are sent.
    let confirmed = report.packets.confirmed_share;
    assert!((0.6..0.85).contains(&confirmed), "{confirmed}");
}

/// It takes 7 GB of memory.
#[test]
#[ignore = "a measurement"]
fn a_desk_fetches_a_very_busy_mailboxs_cells_once() {
    let mut simulation = Simulation::of(
        r#"name = "tenfold"
        seed = 7
        duration_s = 410
        network = { relays = 15, authorities = 4, newsrooms = 1, round_ms = 4000, epoch_rounds = 900 }
        params = { stored_share = 1.0, relay_loops = 4, max_batch = 32000 }
        traffic = { phones = 89760, rate = 1870, tip_share = 0.0, reply_share = 0.0, tip_bytes = [100, 1000] }"#,
    );
    let pools = Rc::new(RefCell::new(BTreeSet::new()));
    let listed = pools.clone();
    simulation.watch(move |passing| {
        if let Ok(Message::Private(private)) = bulk::decode(passing.bytes)
            && let Some(Talk::Listing(listing)) = Talk::decode(&private)
        {
            listed
                .borrow_mut()
                .extend(listing.index.iter().flat_map(|it| &it.pools).map(|it| it.pool));
        }
        Fate::Pass
    });
    let fetched = simulation.finish().counts["bytes that desks fetched"];
    let pools = pools.take();
    let spans = BTreeSet::from_iter(pools.iter().map(|pool| pool.span));
    let stored: u64 = pools.iter().map(|pool| pool.bytes()).sum();
    println!(
        "{fetched} bytes fetched of {stored}, in {} pools of {} periods",
        pools.len(),
        spans.len()
    );
    assert!(pools.len() == spans.len() && fetched < stored + stored / 50);
}
