//! Seats that run separate gateways.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use lanternwire_machine::Duration;
use lanternwire_protocol::codec;
use lanternwire_protocol::wire::Request;
use lanternwire_sim::Simulation;
use lanternwire_trial::{Node, Report, Role};
use lanternwire_world::{Fate, Via};

/// Four seats with two gateways each, and phones of every kind.
fn network(duration_s: u32, wakes_per_s: u32, more: &str) -> Simulation {
    Simulation::of(&format!(
        r#"name = "gateways"
        seed = 1
        duration_s = {duration_s}
        network = {{ relays = 10, authorities = 4, gateways = 2, newsrooms = 1, round_ms = 1000, epoch_rounds = 15 }}
        traffic = {{ phones = 40, real_phones = 2, rate = 10, wakes_per_s = {wakes_per_s}, wake_s = 12, asleep_s = [20, 9000], new_share = 0.1, tip_share = 0.3, tip_bytes = [40, 300] }}
        params = {{ witness_loops = 1, relay_loops = 1 }}
        {more}"#
    ))
}

/// A run that passes, and the servers to which phones gave packets from `from_s` until the load ended.
fn run(simulation: &mut Simulation, from_s: u64) -> (Report, BTreeSet<Node>) {
    simulation.run_to(Duration::from_secs(from_s));
    let nodes = simulation.cast().plan.nodes();
    let names = BTreeMap::from_iter(nodes.map(|node| (simulation.node(node).0, node)));
    let given = Rc::new(RefCell::new(BTreeSet::new()));
    let seen = given.clone();
    simulation.watch(move |passing| {
        if matches!(passing.via, Via::Request(_))
            && names[&passing.from].role == Role::Phones
            && matches!(codec::decode(passing.bytes), Ok(Request::Submit(_)))
        {
            seen.borrow_mut().insert(names[&passing.to]);
        }
        Fate::Pass
    });
    simulation.run_to(simulation.cast().plan.duration());
    let (given, report) = (given.take(), simulation.finish());
    report.assert_passed();
    (report, given)
}

fn gateways(simulation: &Simulation) -> BTreeSet<Node> {
    simulation.cast().plan.nodes_of(Role::Gateway).collect()
}

#[test]
fn phones_give_their_packets_to_every_instance_and_to_no_witness() {
    let mut simulation = network(20, 2, "limits = { rtt_ms = 10 }");
    let (report, given) = run(&mut simulation, 0);
    assert_eq!((given.len(), given), (8, gateways(&simulation)));
    assert_eq!(report.wakes.wake_confirmed_share, Some(1.0));
    assert!(report.cost.cpu_us_per_packet.gateway > 0.0);
    let roles = &serde_json::to_value(&report).unwrap()["time"]["roles"];
    assert!(roles.as_array().unwrap().iter().any(|one| one["role"] == "gateway"), "{roles}");
}

#[test]
fn killing_instances_loses_nothing() {
    let faults = r#"fault = [
        { at_s = 2.4, kind = "kill", role = "gateway", count = 1 },
        { at_s = 3.7, kind = "kill", role = "gateway", count = 2, for_s = 3, every_s = 5.3 }]"#;
    // A wake's end would cut some slots short.
    let mut simulation = network(30, 0, faults);
    let hit = simulation.cast().plan.faults.iter().flat_map(|fault| fault.nodes.clone());
    assert!(BTreeSet::from_iter(hit).is_subset(&gateways(&simulation)));
    let Report { packets, messages, .. } = run(&mut simulation, 0).0;
    assert_eq!((packets.delivered, packets.named), (packets.accepted, 0));
    assert_eq!([packets.confirmed_share, messages.messages_arrived_share], [1.0; 2]);
}

#[test]
fn a_hostile_seats_instances_all_cheat_and_faults_fall_on_the_others() {
    let more = r#"adversary = [{ role = "gateway", behaviour = "shut_door", count = 1, from_s = 0 }]
        fault = [{ at_s = 1, kind = "clock_drift", role = "gateway", count = 8, ppm = 1 }]"#;
    let mut simulation = network(30, 2, more);
    let (_, given) = run(&mut simulation, 2);
    assert_eq!((given.len(), &given), (6, &simulation.cast().plan.faults[0].nodes));
}

#[test]
fn instances_serve_on_under_their_seats_new_keys() {
    let rekey = r#"fault = [{ at_s = 0, kind = "rekey", role = "authority", count = 4 }]"#;
    let mut simulation = network(120, 2, rekey);
    let (report, given) = run(&mut simulation, 95);
    let cast = simulation.cast();
    assert!(cast.plan.nodes_of(Role::Authority).all(|seat| cast.is_rekeyed(seat)));
    let newest = simulation.read(|run| run.record.epochs().pop_last().unwrap().1.certified.clone());
    assert_eq!(cast.unlisted(&newest.directory).count(), 0);
    assert!(given.is_superset(&gateways(&simulation)), "{given:?}");
    let status = |node| simulation.world.status(simulation.node(node));
    assert!(gateways(&simulation).into_iter().all(|node| status(node)["seat"].is_string()));
    assert!(report.packets.confirmed_share > 0.9, "{}", report.packets.confirmed_share);
}
