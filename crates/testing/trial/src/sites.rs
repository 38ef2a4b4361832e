//! Where each node is: its region, its provider and its line. Each is drawn apart from the others,
//! and regions and lines take no notice of who is hostile.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lanternwire_world::{Line, Site};
use rand::Rng as _;
use rand::seq::SliceRandom as _;
use serde::{Deserialize, Serialize};

use crate::scenario::{MAX_MBIT_S, MAX_RTT_MS, within};
use crate::{BadScenario, Node, Plan, Role, Scenario};

const MAX_REGIONS: f64 = 32.0;

/// Shares may miss a sum of 1 by this much, as three of 0.33 do.
const ROUNDING: f64 = 0.0101;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Region {
    pub name: String,
    pub servers: f64,
    pub phones: f64,
    /// By the other region's name. Either of two regions may give it.
    #[serde(default)]
    pub rtt_ms: BTreeMap<String, f64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LineBlock {
    pub share: f64,
    pub mbit_s: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Provider {
    pub name: String,
    #[serde(default)]
    pub relays: u32,
    #[serde(default)]
    pub authorities: u32,
    #[serde(default)]
    pub mailboxes: u32,
}

/// What has been drawn for the servers, as places in the scenario's lists.
#[derive(Clone, Debug, Default)]
pub(crate) struct Sites {
    regions: BTreeMap<Node, usize>,
    providers: BTreeMap<Node, usize>,
    lines: BTreeMap<Node, usize>,
}

impl Scenario {
    pub(crate) fn check_sites(&self) -> Result<(), BadScenario> {
        let conflict = |why: String| Err(BadScenario::Conflict(why));
        within("the number of regions", self.regions.len() as f64, 0.0, MAX_REGIONS)?;
        let regions = distinct("regions", self.regions.iter().map(|one| &one.name))?;
        for region @ Region { name, servers, phones, rtt_ms } in &self.regions {
            within(&format!("servers of region {name}"), *servers, 0.0, 1.0)?;
            within(&format!("phones of region {name}"), *phones, 0.0, 1.0)?;
            for (other, ms) in rtt_ms {
                if !regions.contains(other) {
                    return conflict(format!("rtt_ms of region {name} names no region: {other}"));
                }
                within(&format!("rtt_ms from {name} to {other}"), *ms, 0.0, MAX_RTT_MS)?;
            }
            for other in &self.regions {
                let to = &other.name;
                match (rtt_ms.get(to), other.rtt_ms.get(&region.name)) {
                    (None, None) => {
                        return conflict(format!("rtt_ms of region {name} lacks {to}; add it"));
                    }
                    (Some(there), Some(back)) if there != back => {
                        return conflict(format!("{name} and {to} differ on their rtt_ms"));
                    }
                    _ => {}
                }
            }
        }
        if !self.regions.is_empty() {
            let sum = |share: fn(&Region) -> f64| self.regions.iter().map(share).sum::<f64>();
            let (least, most) = (1.0 - ROUNDING, 1.0 + ROUNDING);
            within("the sum of the regions' servers", sum(|one| one.servers), least, most)?;
            within("the sum of the regions' phones", sum(|one| one.phones), least, most)?;
        }
        for (number, line) in (1..).zip(&self.lines) {
            within(&format!("share of line {number}"), line.share, 0.0, 1.0)?;
            within(&format!("mbit_s of line {number}"), line.mbit_s, 0.1, MAX_MBIT_S)?;
        }
        let lined: f64 = self.lines.iter().map(|line| line.share).sum();
        within("the sum of the lines' shares", lined, 0.0, 1.0 + ROUNDING)?;
        let providers = distinct("providers", self.providers.iter().map(|one| &one.name))?;
        let mut named = self.faults.iter().filter_map(|fault| fault.provider.as_ref());
        match named.find(|name| !providers.contains(name)) {
            Some(name) => conflict(format!("a fault falls on {name}; add it as a [[provider]]")),
            None => Ok(()),
        }
    }
}

fn distinct<'a>(
    what: &str,
    mut names: impl Iterator<Item = &'a String>,
) -> Result<BTreeSet<&'a String>, BadScenario> {
    let mut seen = BTreeSet::new();
    match names.find(|name| !seen.insert(*name)) {
        Some(name) => Err(BadScenario::Conflict(format!("two {what} are named {name}"))),
        None => Ok(seen),
    }
}

impl Sites {
    /// The plan's hostile nodes must have been drawn.
    pub(crate) fn draw(plan: &Plan) -> Result<Self, BadScenario> {
        let (scenario, mut sites) = (&plan.scenario, Self::default());
        let shuffled = |role: Role, purpose: &str| {
            let mut nodes = Vec::from_iter(plan.nodes_of(role));
            nodes.shuffle(&mut plan.rng(&format!("{purpose} of each {role}")));
            nodes.into_iter()
        };
        let shares = || scenario.regions.iter().map(|region| region.servers).collect();
        for role in [Role::Relay, Role::Authority, Role::Mailbox, Role::Desk] {
            sites.regions.extend(shuffled(role, "region").zip(deal(shares())));
        }
        let mut shares = Vec::from_iter(scenario.lines.iter().map(|line| line.share));
        shares.push((1.0 - shares.iter().sum::<f64>()).max(0.0));
        sites.lines.extend(shuffled(Role::Relay, "line").zip(deal(shares)));
        for (at, role) in [Role::Relay, Role::Authority, Role::Mailbox].into_iter().enumerate() {
            let count = |one: &Provider| [one.relays, one.authorities, one.mailboxes][at];
            let mut order = Vec::from_iter(shuffled(role, "provider"));
            order.sort_by_key(|node| plan.hostile_gateway(*node).is_some());
            let mut honest = order.into_iter().filter(|node| plan.is_honest(*node));
            let wanted: f64 = scenario.providers.iter().map(|one| f64::from(count(one))).sum();
            let key = format!("the number of {role} nodes at providers, which are honest ones,");
            within(&key, wanted, 0.0, honest.clone().count() as f64)?;
            for (place, provider) in scenario.providers.iter().enumerate() {
                let hosted = honest.by_ref().take(count(provider) as usize);
                sites.providers.extend(hosted.map(|node| (node, place)));
            }
        }
        Ok(sites)
    }
}

/// Places in `shares` without end, such that any first few are as near to those shares as they can
/// be. This is Sainte-Laguë's method.
fn deal(shares: Vec<f64>) -> impl Iterator<Item = usize> {
    let mut dealt = vec![0.5; shares.len()];
    std::iter::from_fn(move || {
        let claim = |place: &usize| shares[*place] / dealt[*place];
        let next = (0..shares.len()).max_by(|one, other| claim(one).total_cmp(&claim(other)))?;
        dealt[next] += 1.0;
        Some(next)
    })
}

impl Plan {
    /// The node whose region and provider this one shares.
    fn leader(&self, node: Node) -> Node {
        self.seat_of(node).unwrap_or(node)
    }

    /// A place in the scenario's regions, if it has any.
    pub fn region(&self, node: Node) -> Option<usize> {
        let shares = self.scenario.regions.iter().map(|region| region.phones).collect();
        match node.role {
            Role::Phones | Role::Mob | Role::Observer => deal(shares).nth(node.index as usize),
            _ => self.sites.regions.get(&self.leader(node)).copied(),
        }
    }

    pub fn provider(&self, node: Node) -> Option<&Provider> {
        self.scenario.providers.get(*self.sites.providers.get(&self.leader(node))?)
    }

    /// The rate of a node's line, if it has one.
    pub fn mbit_s(&self, node: Node) -> Option<f64> {
        let limits = self.scenario.limits?;
        match node.role {
            Role::Relay => {
                let own = self.scenario.lines.get(*self.sites.lines.get(&node)?);
                own.map(|line| line.mbit_s).or(limits.relay_mbit_s)
            }
            Role::Authority | Role::Witness | Role::Gateway => Some(limits.seat_mbit_s),
            Role::Mailbox | Role::Desk | Role::Phones | Role::Mob | Role::Observer => None,
        }
    }

    /// One direction of a node's line.
    pub fn line(&self, node: Node) -> Line {
        let line = Line::new(self.mbit_s(node));
        match self.scenario.limits.filter(|_| node.role == Role::Phones) {
            Some(limits) => {
                line.losing(limits.phone_loss, self.rng(&format!("losses of {node}")).random())
            }
            None => line,
        }
    }

    pub fn site(&self, node: Node) -> Site {
        let Some(limits) = self.scenario.limits else { return Site::default() };
        let time = |ms: f64| Duration::from_secs_f64(ms / 1000.0);
        let (regions, region) = (&self.scenario.regions, self.region(node).unwrap_or(0));
        let trip = |other: &Region| {
            let own = &regions[region];
            let ms = own.rtt_ms.get(&other.name).or(other.rtt_ms.get(&own.name));
            time(*ms.expect("a checked scenario has every round trip"))
        };
        let own = if node.role == Role::Phones { limits.phone_rtt_ms } else { 0.0 };
        let least_trip = time(limits.rtt_ms.max(own));
        Site { region, region_trips: regions.iter().map(trip).collect(), least_trip }
    }

    /// The shortest round trip between any two nodes.
    pub fn least_round_trip(&self) -> Duration {
        let trips = self.scenario.regions.iter().flat_map(|region| region.rtt_ms.values());
        let by_region = trips.copied().reduce(f64::min).unwrap_or(0.0);
        let least = self.scenario.limits.map_or(0.0, |limits| limits.rtt_ms);
        Duration::from_secs_f64(by_region.max(least) / 1000.0)
    }
}
