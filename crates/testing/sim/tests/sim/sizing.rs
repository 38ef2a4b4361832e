//! What `coalition size` foretells, against a network of that size.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use lanternwire_founding::Readership;
use lanternwire_machine::Duration;
use lanternwire_sim::Simulation;
use lanternwire_trial::{Node, Role};
use lanternwire_world::Fate;

#[test]
fn a_small_crowd_and_its_traffic_are_as_forecast() {
    is_as_forecast(600);
}

#[test]
fn a_large_crowd_and_its_traffic_are_as_forecast() {
    is_as_forecast(4_800);
}

fn is_as_forecast(phones: u64) {
    let rate = phones as f64 / 48.0;
    let mut simulation = Simulation::of(&format!(
        r#"name = "sizing"
            seed = 1
            duration_s = 120
            network = {{ relays = 5, authorities = 9, newsrooms = 4, round_ms = 4000, epoch_rounds = 900 }}
            traffic = {{ phones = {phones}, rate = {rate} }}
            params = {{ witness_loops = 8, relay_loops = 256, stored_share = 1.0 }}"#
    ));
    let readership =
        Readership { readers: phones, minutes: 1440, relays: 5, seats: 9, newsrooms: 4 };
    let forecast = readership.forecast(&simulation.cast().plan.params);
    let relays = [0, 1, 2, 3, 4].map(|index| simulation.node(Node { role: Role::Relay, index }).0);
    let sent = Rc::new(RefCell::new(BTreeMap::<_, usize>::new()));
    let counted = sent.clone();
    simulation.run_to(Duration::from_secs(60));
    simulation.watch(move |passing| {
        *counted.borrow_mut().entry(passing.from).or_default() += passing.bytes.len();
        Fate::Pass
    });
    simulation.run_to(Duration::from_secs(108));
    let witness = simulation.node(Node { role: Role::Witness, index: 0 });
    let crowd = simulation.world.status(witness)["crowd"].as_f64().unwrap();
    let most = relays.iter().map(|relay| sent.borrow()[relay]).max().unwrap();
    let bytes = most as f64 / 48.0 * 30.0 * 86_400.0;
    println!("{phones} phones: {forecast:?}, and measured {crowd} and {bytes:.0}");
    for (measured, foretold) in [(crowd, forecast.crowd), (bytes, forecast.relay_bytes)] {
        assert!((0.7..1.15).contains(&(measured / foretold)), "{measured} for {foretold}");
    }
}
