//! Scenario files, and the plans that follow from them.

use std::collections::BTreeSet;
use std::time::Duration;

use lanternwire_trial::{BadScenario, FaultKind, Histogram, Node, Plan, REPLICAS, Role, Scenario};

const SMALL: &str = include_str!("../../../../scenarios/small.toml");
const WORLD: &str = include_str!("../../../../scenarios/push.toml");

fn plan(text: &str) -> Result<Plan, BadScenario> {
    Scenario::parse(text).and_then(Plan::new)
}

fn small_with(tables: &str) -> Plan {
    plan(&format!("{SMALL}\n{tables}")).unwrap()
}

fn fault(kind: &str, role: &str, count: u32, more: &str) -> String {
    format!("[[fault]]\nat_s = 1\nkind = {kind:?}\nrole = {role:?}\ncount = {count}\n{more}\n")
}

#[test]
fn every_shipped_scenario_plans_its_rate_and_plans_it_the_same_twice() {
    let folder = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../scenarios");
    for file in std::fs::read_dir(folder).unwrap() {
        let text = std::fs::read_to_string(file.unwrap().path()).unwrap();
        let (one, other) = (plan(&text).unwrap(), plan(&text).unwrap());
        assert_eq!((&one.faults, &one.hostile), (&other.faults, &other.hostile));
        for rate in [one.scenario.traffic.rate, one.scenario.peak_rate()] {
            let given = f64::from(one.awake_for(rate)) / one.slot_period().as_secs_f64();
            assert!((given - rate).abs() <= 0.001 * rate, "{}: {given}", one.scenario.name);
        }
    }
}

#[test]
fn a_mistake_in_a_scenario_is_named() {
    let relay = "[[adversary]]\nrole = \"relay\"\nfrom_s = 0\n";
    let cases = [
        (SMALL.replace("tip_share", "tip_shar"), "unknown field `tip_shar`"),
        (SMALL.replace("relays = 30", "relays = 4"), "network.relays is 4; set it between 5"),
        (SMALL.replace("round_ms = 500", "round_ms = 0"), "round_ms is 0"),
        (SMALL.replace("= 40\n", "= nan\n"), "duration_s is NaN"),
        (SMALL.replace("[40, 4000]", "[400, 40]"), "the second of traffic.tip_bytes is 40"),
        (format!("{SMALL}{}", fault("melt", "relay", 1, "")), "expected one of `kill`"),
        (format!("{SMALL}{}", fault("clock_skew", "relay", 1, "")), "needs `ms`"),
        (format!("{SMALL}{relay}behaviour = \"censor\"\ncount = 1"), "use one of ack_then_drop"),
        (format!("{SMALL}{relay}behaviour = \"corrupt\"\ncount = 31"), "counts is 31"),
        (WORLD.replace("asia = 170", "mars = 170"), "names no region: mars"),
        (WORLD.replace(", asia = 170", ""), "rtt_ms of region america lacks asia"),
        (WORLD.replace("{ asia = 70", "{ asia = 70, europe = 9"), "differ on their rtt_ms"),
        (WORLD.replace("servers = 0.25", "servers = 0.5"), "the sum of the regions' servers"),
        (WORLD.replace("relays = 84", "relays = 241"), "which are honest ones, is 241"),
        (WORLD.replace("provider = \"largest", "provider = \"least"), "falls on least"),
        (WORLD.replace("for_s = 240", "count = 3"), "either `role` and `count`, or `provider`"),
        (WORLD.replace("wakes_per_s = 18700", ""), "needs `rate` or `wakes_per_s`"),
        (WORLD.replace("ramp_s = 20", "ramp_s = 200"), "ramp_s of spike 1 is 200"),
        (format!("{SMALL}[params]\nroom_in = 5"), "room_in is 5"),
    ];
    for (text, cause) in cases {
        let error = plan(&text).unwrap_err().to_string();
        assert!(error.contains(cause), "{error:?} lacks {cause:?}");
    }
}

#[test]
fn the_least_line_is_the_relays_own_unless_the_scenario_states_one() {
    let line = |more| small_with(&format!("[limits]\nrelay_mbit_s = 8\n{more}")).params.least_line;
    assert_eq!((line(""), line("[params]\nleast_line = 50000")), (1_000_000, 50_000));
}

#[test]
fn regions_lines_and_providers_have_their_shares() {
    let plan = plan(&format!("{WORLD}[[line]]\nshare = 0.1\nmbit_s = 20")).unwrap();
    let count =
        |role, test: &dyn Fn(Node) -> bool| plan.nodes_of(role).filter(|n| test(*n)).count();
    let by_region = |role| [0, 1, 2].map(|at| count(role, &|node| plan.region(node) == Some(at)));
    assert_eq!([Role::Relay, Role::Witness].map(by_region), [[201, 75, 24], [6, 2, 1]]);
    assert_eq!(by_region(Role::Gateway), [12, 4, 2]);
    assert_eq!(by_region(Role::Phones), [56, 46, 23]);
    let on_line = |role, rate| count(role, &|node| plan.mbit_s(node) == Some(rate));
    let lines = [(Role::Relay, 20.0), (Role::Relay, 50.0), (Role::Witness, 1000.0)];
    assert_eq!(lines.map(|(role, rate)| on_line(role, rate)), [30, 270, 9]);

    let outage = plan.faults.iter().find(|fault| fault.is_of_provider).unwrap();
    let out = |role| count(role, &|node| outage.nodes.contains(&node));
    assert_eq!([Role::Relay, Role::Authority, Role::Witness].map(out), [84, 2, 2]);
    assert_eq!(out(Role::Gateway), 4);
    assert!(outage.nodes.len() == 92 && outage.nodes.iter().all(|node| plan.is_honest(*node)));
}

#[test]
fn a_round_trip_is_the_regions_either_way_or_the_phones_own_if_that_is_longer() {
    let plan = plan(WORLD).unwrap();
    let site =
        |role, at| plan.site(plan.nodes_of(role).find(|n| plan.region(*n) == Some(at)).unwrap());
    let trips = |role, from| {
        [0, 1, 2].map(|to| site(role, from).round_trip(&site(Role::Relay, to)).as_millis())
    };
    assert_eq!([trips(Role::Relay, 0), trips(Role::Relay, 2)], [[20, 90, 200], [200, 170, 70]]);
    assert_eq!(trips(Role::Phones, 0), [150, 150, 200]);
}

#[test]
fn a_spike_rises_evenly_over_its_ramp_and_leaves_the_other_kind_of_load_alone() {
    let scenario = Scenario::parse(WORLD).unwrap();
    let wakes = [119.0, 120.0, 130.0, 140.0, 239.0, 240.0].map(|at| scenario.wakes_at(at));
    assert_eq!(wakes, [2000.0, 2000.0, 10_350.0, 18_700.0, 18_700.0, 2000.0]);
    assert_eq!(scenario.rate_at(150.0), 0.0);
}

#[test]
fn a_byte_order_mark_and_carriage_returns_change_nothing() {
    let saved = format!("\u{feff}{}", SMALL.replace('\n', "\r\n"));
    assert_eq!(Scenario::parse(&saved).unwrap(), Scenario::parse(SMALL).unwrap());
}

#[test]
fn faults_fall_on_honest_nodes_and_adversaries_take_different_ones() {
    let plan = plan(include_str!("../../../../scenarios/siege.toml")).unwrap();
    assert_eq!(plan.hostile.keys().filter(|node| node.role == Role::Relay).count(), 60);
    assert!(plan.faults.iter().flat_map(|fault| &fault.nodes).all(|node| plan.is_honest(*node)));
    assert!(plan.faults[0].nodes.is_disjoint(&plan.faults[1].nodes), "the drifts would cancel");
    assert_eq!(plan.nodes_of(Role::Relay).filter(|node| plan.stays_dead(*node)).count(), 30);
}

#[test]
fn a_fault_in_turn_reaches_every_node_before_any_twice() {
    let plan = small_with(&fault("pause", "relay", 1, "for_s = 1\nevery_s = 1\nin_turn = true"));
    let hit: BTreeSet<_> = plan.faults[..30].iter().flat_map(|fault| &fault.nodes).collect();
    assert_eq!(hit.len(), 30);
}

#[test]
fn an_authority_falls_with_its_witness_and_temporary_faults_end_with_the_load() {
    let plan = small_with(&fault("partition", "authority", 1, "for_s = 500"));
    let roles: Vec<_> = plan.faults[0].nodes.iter().map(|node| node.role).collect();
    assert_eq!(roles, [Role::Authority, Role::Witness]);
    assert_eq!(plan.faults[0].end, Some(Duration::from_secs(40)));
}

#[test]
fn disks_are_lost_at_different_newsrooms_first() {
    let plan = small_with(&fault("wipe_disk", "mailbox", 8, ""));
    let newsrooms: BTreeSet<_> = plan.faults[0].nodes.iter().map(|n| n.index / REPLICAS).collect();
    assert_eq!(newsrooms.len(), 8);
}

#[test]
fn a_killed_desk_comes_back_to_be_read_and_a_killed_relay_does_not() {
    let plan = small_with(&(fault("kill", "newsroom", 1, "") + &fault("kill", "relay", 1, "")));
    assert!(plan.faults.iter().all(|fault| fault.kind == FaultKind::Kill));
    let dead: Vec<_> = plan.nodes().filter(|node| plan.stays_dead(*node)).map(|n| n.role).collect();
    assert_eq!((plan.faults.len(), dead), (2, vec![Role::Relay]));
}

#[test]
fn a_quantile_is_never_understated_and_counts_the_unanswered() {
    let mut waits = Histogram::default();
    (1..=10_000).for_each(|ms| waits.add(ms));
    assert!((9900..10_000).contains(&waits.quantile(0.99, 10_000).unwrap()));
    assert_eq!(waits.quantile(0.99, 10_200), None);
}
