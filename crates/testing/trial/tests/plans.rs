//! Scenario files, and the plans that follow from them.

use std::collections::BTreeSet;
use std::time::Duration;

use lanternwire_trial::{BadScenario, FaultKind, Histogram, Plan, REPLICAS, Role, Scenario};

const SMALL: &str = include_str!("../../../../scenarios/small.toml");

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
            assert!((given / rate - 1.0).abs() < 0.001, "{}: {given}", one.scenario.name);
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
