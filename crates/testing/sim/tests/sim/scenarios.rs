//! The scenarios that `docs/reference/promises.md` gives as its evidence.

use lanternwire_protocol::Params;
use lanternwire_sim::Simulation;
use lanternwire_trial::Scenario;

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../..");

fn written(name: &str) -> Scenario {
    let path = format!("{ROOT}/scenarios/{}.toml", name.replace('_', "-"));
    Scenario::parse(&std::fs::read_to_string(path).unwrap()).unwrap()
}

/// With a twentieth of the phones and the fewest loops, since packets are most of a run's cost. Each
/// cheat harms a larger share of them. The servers, faults, times and bounds stay as written.
fn lighter(name: &str) -> Scenario {
    let mut scenario = written(name);
    scenario.traffic.phones /= 20;
    scenario.traffic.rate /= 20.0;
    scenario.params.extend(["witness_loops", "relay_loops"].map(|key| (key.into(), 1.into())));
    scenario.adversaries.iter_mut().for_each(|cheat| cheat.share = (cheat.share * 20.0).min(1.0));
    scenario
}

fn shorter(name: &str) -> Scenario {
    Scenario { duration_s: 120.0, ..lighter(name) }
}

macro_rules! keep_every_promise {
    ($($name:ident: $form:ident,)*) => {
        const NAMES: &[&str] = &[$(stringify!($name)),*];

        $(mod $name {
            #[test]
            fn keeps_every_promise() {
                let scenario = super::$form(stringify!($name));
                super::Simulation::new(scenario).unwrap().finish().assert_passed();
            }
        })*
    };
}

keep_every_promise! {
    churn: shorter,
    colluders: written,
    dead_network: written,
    directory_five_down: written,
    directory_liars: written,
    directory_restart_all: written,
    directory_three_down: written,
    disks: lighter,
    dropper: lighter,
    exit_escapes: written,
    hostile_third: lighter,
    longer_pauses: written,
    one_loop: written,
    pauses: lighter,
}

/// Scenarios have mailboxes store a tenth of the blanks, where a real network's store them all.
#[test]
fn failing_mailboxes_and_desks_lose_nothing_under_a_real_networks_share_of_blanks() {
    let mut scenario = written("newsroom_disks");
    let usual = toml::Value::try_from(Params::proposed().stored_share).unwrap();
    scenario.params.insert("stored_share".into(), usual);
    Simulation::new(scenario).unwrap().finish().assert_passed();
}

#[test]
fn each_scenario_that_the_promises_cite_is_run() {
    let promises = std::fs::read_to_string(format!("{ROOT}/docs/reference/promises.md")).unwrap();
    for file in std::fs::read_dir(format!("{ROOT}/scenarios")).unwrap() {
        let name = file.unwrap().path().file_stem().unwrap().to_str().unwrap().to_owned();
        let family = format!("`{}-*`", name.split('-').next().unwrap());
        let is_cited = promises.contains(&format!("`{name}`")) || promises.contains(&family);
        assert!(!is_cited || NAMES.contains(&&*name.replace('-', "_")), "{name} is not run");
    }
}
