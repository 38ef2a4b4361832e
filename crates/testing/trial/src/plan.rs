//! Everything that follows from a scenario and its seed. Two hosts, or two runs, that are given
//! the same scenario derive the same plan. Times are counted from time 0.

use std::collections::BTreeMap;
use std::time::Duration;

use lanternwire_crypto::{Digest, Rng};
use lanternwire_follower::DIRECTORIES_HELD;
use lanternwire_protocol::{HOPS, Params, Schedule, Share, Thresholds};
use rand::SeedableRng as _;
use rand::seq::SliceRandom as _;

use crate::sites::Sites;
use crate::{
    Adversary, BadScenario, Behaviour, Fault, FaultKind, HostileRole, Node, REPLICAS, Role,
    Scenario, timeline,
};

/// What one process of phones sends at most. A packet holds a connection for a round or two, and
/// for ten when a cascade stalls, and a process may have 20,000 descriptors. It also has one
/// thread for all its handshakes, and sends in bursts.
const PROCESS_PACKETS_A_ROUND: f64 = 4000.0;
const PROCESS_PACKETS_A_SECOND: f64 = 400.0;
/// Each awake phone keeps one of those descriptors.
const PROCESS_PHONES: f64 = 16_000.0;

/// What one process of waking phones starts, and holds at once.
const PROCESS_WAKES_A_SECOND: f64 = 150.0;
const PROCESS_WAKES: f64 = 4000.0;
/// All of a process's phones are in one region, so it takes this many to come near their shares.
const PROCESSES_FOR_REGIONS: u32 = 11;

/// Batches are given room for a packet in every so many seconds of a wake. The client decides how
/// many it sends.
const WAKE_SECONDS_A_PACKET: f64 = 4.0;

/// What one process of hostile clients sends, and the most processes for one block of them.
const MOB_REQUESTS_A_SECOND: f64 = 8000.0;
const MAX_MOBS: u32 = 16;

/// A batch has room for this many lanes at the peak, because closed cascades' lanes move over.
const LANES_IN_A_BATCH: f64 = 4.0;

#[derive(Clone, Debug)]
pub struct Plan {
    pub scenario: Scenario,
    pub params: Params,
    /// How many machines share the crowd of honest phones. Each real phone is one more.
    pub phone_nodes: u32,
    /// Each hostile node's block in the scenario. A hostile authority's witness is here too.
    pub hostile: BTreeMap<Node, Adversary>,
    /// The seats whose gateways are hostile, each with its block. Their witnesses may be honest in all else.
    pub hostile_gateways: BTreeMap<u32, Adversary>,
    /// In the order of their starts.
    pub faults: Vec<Fault>,
    pub(crate) sites: Sites,
}

impl Plan {
    pub fn new(mut scenario: Scenario) -> Result<Self, BadScenario> {
        scenario.check()?;
        if scenario.has_wires() {
            scenario.limits.get_or_insert_default();
        }
        let params = params(&scenario)?;
        let peak = scenario.peak_rate();
        let by_round = peak * params.round().as_secs_f64() / PROCESS_PACKETS_A_ROUND;
        let by_phones = peak * params.rounds(params.slot_rounds).as_secs_f64() / PROCESS_PHONES;
        let for_crowd = by_round.max(by_phones).max(peak / PROCESS_PACKETS_A_SECOND);
        let a_wake = (scenario.traffic.wake_s / PROCESS_WAKES).max(1.0 / PROCESS_WAKES_A_SECOND);
        let needed = (for_crowd + scenario.peak_wakes() * a_wake).ceil() as u32;
        let least = if scenario.regions.len() > 1 { PROCESSES_FOR_REGIONS } else { 1 };
        let phone_nodes = needed.max(least).min(scenario.traffic.phones);
        let (hostile, hostile_gateways, faults, sites) = Default::default();
        let mut plan =
            Self { scenario, params, phone_nodes, hostile, hostile_gateways, faults, sites };
        plan.hostile = plan.draw_hostile();
        plan.hostile_gateways = plan.draw_hostile_gateways();
        plan.sites = Sites::draw(&plan)?;
        plan.faults = timeline::draw(&plan)?;
        Ok(plan)
    }

    /// A stream of randomness for one purpose.
    pub fn rng(&self, purpose: &str) -> Rng {
        let seed = self.scenario.seed.to_le_bytes();
        Rng::from_seed(Digest::of("lanternwire/trial", &[&seed, purpose.as_bytes()]).0)
    }

    pub fn duration(&self) -> Duration {
        Duration::from_secs_f64(self.scenario.duration_s)
    }

    pub fn count(&self, role: Role) -> u32 {
        let sizes = &self.scenario.network;
        match role {
            Role::Relay => sizes.relays,
            Role::Authority | Role::Witness => sizes.authorities,
            Role::Gateway => sizes.authorities * sizes.gateways,
            Role::Mailbox => sizes.newsrooms * REPLICAS,
            Role::Desk => sizes.newsrooms,
            Role::Phones => self.phone_nodes + self.scenario.traffic.real_phones,
            Role::Mob => self.hostile.keys().filter(|node| node.role == Role::Mob).count() as u32,
            Role::Observer => 1,
        }
    }

    pub fn nodes_of(&self, role: Role) -> impl Iterator<Item = Node> + use<> {
        (0..self.count(role)).map(move |index| role.node(index))
    }

    pub fn nodes(&self) -> impl Iterator<Item = Node> {
        Role::ALL.iter().flat_map(|role| self.nodes_of(*role))
    }

    pub fn is_honest(&self, node: Node) -> bool {
        match node.role {
            Role::Gateway => self.hostile_gateway(node).is_none(),
            _ => !self.hostile.contains_key(&node),
        }
    }

    /// The authority of a seat's server.
    pub fn seat_of(&self, node: Node) -> Option<Node> {
        matches!(node.role, Role::Authority | Role::Witness | Role::Gateway)
            .then(|| Role::Authority.node(node.index % self.count(Role::Authority)))
    }

    /// A seat's separate gateways.
    pub fn gateways_of(&self, seat: Node) -> impl Iterator<Item = Node> {
        self.nodes_of(Role::Gateway).filter(move |node| self.seat_of(*node) == Some(seat))
    }

    /// The role that phones call.
    pub fn gateway_role(&self) -> Role {
        if self.scenario.network.gateways > 0 { Role::Gateway } else { Role::Witness }
    }

    /// How the gateways of a server's seat cheat, if they do.
    pub fn hostile_gateway(&self, node: Node) -> Option<&Adversary> {
        self.hostile_gateways.get(&self.seat_of(node)?.index)
    }

    /// Whether a node is one phone, which runs as shipped.
    pub fn is_real_phone(&self, node: Node) -> bool {
        node.role == Role::Phones && node.index >= self.phone_nodes
    }

    /// Whether a node stands for many phones, each with an address and a processor of its own.
    pub fn is_crowd(&self, node: Node) -> bool {
        matches!(node.role, Role::Phones | Role::Mob) && !self.is_real_phone(node)
    }

    pub fn faults_of(&self, node: Node) -> impl Iterator<Item = &Fault> + Clone {
        self.faults.iter().filter(move |fault| fault.nodes.contains(&node))
    }

    /// Whether a node is killed and never comes back.
    pub fn stays_dead(&self, node: Node) -> bool {
        self.faults_of(node).any(|fault| fault.kind == FaultKind::Kill && fault.end.is_none())
    }

    /// How many neighbouring lanes a machine's phones spread over. If slots come before a stalled
    /// packet's verdict, one cascade could otherwise have each of them hold two connections.
    pub fn spread(&self) -> u32 {
        if self.params.slot_rounds < Schedule::DELIVERY_ROUNDS { 3 } else { 1 }
    }

    /// Whether the width follows the load, or every cascade stays in use.
    pub fn follows_load(&self) -> bool {
        !is_small_model(&self.scenario)
    }

    /// Servers have forgotten the directory of a phone that has slept for longer.
    pub fn longest_sleep_for_a_delta(&self) -> Duration {
        self.params.rounds(DIRECTORIES_HELD * self.params.epoch_rounds)
    }

    /// Whether some phones wake with an earlier directory, which the run must then have had.
    pub fn needs_an_earlier_epoch(&self) -> bool {
        self.scenario.has_wakes() && self.scenario.traffic.new_share < 1.0
    }

    /// The time between two slots of a phone.
    pub fn slot_period(&self) -> Duration {
        self.params.rounds(self.params.slot_rounds)
    }

    /// How many phones must be awake to give a rate. There may be too few to give it.
    pub fn awake_for(&self, rate: f64) -> u32 {
        ((rate * self.slot_period().as_secs_f64()).round() as u32).min(self.scenario.traffic.phones)
    }

    /// How many of those are of the crowd. The real phones are always awake.
    pub fn crowd_for(&self, rate: f64) -> u32 {
        self.awake_for(rate).saturating_sub(self.scenario.traffic.real_phones)
    }

    fn draw_hostile(&self) -> BTreeMap<Node, Adversary> {
        let mut rng = self.rng("hostile");
        let [mut relays, mut seats] = [Role::Relay, Role::Authority].map(|role| {
            let mut nodes: Vec<_> = self.nodes_of(role).collect();
            nodes.shuffle(&mut rng);
            nodes.into_iter()
        });
        // Mailboxes are not drawn: colluders would take whole newsrooms, from the busiest down.
        let mut mailboxes = self.nodes_of(Role::Mailbox);
        let mut mobs = (0..).map(|index| Role::Mob.node(index));
        let mut hostile = BTreeMap::new();
        for block in &self.scenario.adversaries {
            let count = block.count as usize;
            let nodes: Vec<_> = match block.role {
                HostileRole::Relay => relays.by_ref().take(count).collect(),
                HostileRole::Authority => (seats.by_ref().take(count))
                    .flat_map(|seat| [seat, Role::Witness.node(seat.index)])
                    .collect(),
                HostileRole::Mailbox => mailboxes.by_ref().take(count).collect(),
                HostileRole::Gateway => continue,
                HostileRole::Client => {
                    hostile.extend(
                        self.share_out(block).zip(&mut mobs).map(|(part, mob)| (mob, part)),
                    );
                    continue;
                }
            };
            hostile.extend(nodes.into_iter().map(|node| (node, block.clone())));
        }
        hostile
    }

    /// The seats with hostile authorities come first. An entry can tell no phone's packet from another, so
    /// one that is to pick on some is told of them by as many other seats as may lie.
    fn draw_hostile_gateways(&self) -> BTreeMap<u32, Adversary> {
        let mut seats = Vec::from_iter(0..self.count(Role::Authority));
        seats.shuffle(&mut self.rng("hostile gateways"));
        seats.sort_by_key(|seat| self.is_honest(Role::Authority.node(*seat)));
        let (blocks, liars) = (&self.scenario.adversaries, Thresholds::of(seats.len()).liars);
        let own = blocks.iter().filter(|block| block.role == HostileRole::Gateway);
        let own = own.flat_map(|block| std::iter::repeat_n(block.clone(), block.count as usize));
        let is_targeting = |block: &&Adversary| {
            (block.role, block.behaviour) == (HostileRole::Relay, Behaviour::TargetSource)
        };
        let informers =
            blocks.iter().find(is_targeting).into_iter().cycle().take(liars.max(1)).cloned();
        let informers = seats.iter().copied().rev().zip(informers);
        informers.chain(seats.iter().copied().zip(own)).collect()
    }

    /// Splits a block of hostile clients into parts that one thread each can play.
    fn share_out(&self, block: &Adversary) -> impl Iterator<Item = Adversary> {
        let epoch = self.params.rounds(self.params.epoch_rounds).as_secs_f64();
        let rate = f64::from(block.count) * f64::from(block.per_epoch) / epoch;
        let parts = ((rate / MOB_REQUESTS_A_SECOND).ceil() as u32).min(MAX_MOBS).min(block.count);
        (0..parts).map(move |part| Adversary {
            count: (block.count - part).div_ceil(parts),
            ..block.clone()
        })
    }
}

/// The defaults, with the slot period, lanes, batch limit, noise and least line that suit the scenario.
fn params(scenario: &Scenario) -> Result<Params, BadScenario> {
    let (sizes, usual) = (&scenario.network, Params::default());
    let lanes = sizes.relays / HOPS as u32;
    let longest_period = f64::from(scenario.traffic.phones)
        / packets_in_a_round(scenario, (scenario.peak_rate(), 0.0));
    let [first_round, peak_round] = first_and_peak_rounds(scenario);
    let loops = sizes.authorities * u32::from(usual.witness_loops);
    let batch = (LANES_IN_A_BATCH * peak_round / f64::from(lanes)).clamp(2000.0, 190_000.0);
    let healthy_batch = first_round / f64::from(lanes);
    let lines = scenario.lines.iter().map(|line| line.mbit_s);
    let line = scenario.limits.and_then(|limits| limits.relay_mbit_s).or(lines.reduce(f64::min));
    let chosen = Params {
        round_ms: sizes.round_ms,
        epoch_rounds: sizes.epoch_rounds,
        lead_rounds: usual.lead_rounds.min(sizes.epoch_rounds / 3),
        slot_rounds: (longest_period as u64).clamp(1, usual.slot_rounds),
        lanes: lanes as u16,
        max_batch: batch as u32 + loops,
        least_line: line.map_or(usual.least_line, |mbit_s| (mbit_s * 1e6 / 8.0) as u64),
        relay_loops: ((healthy_batch / 10.0) as u16)
            .clamp(usual.relay_loops, Params::proposed().relay_loops),
        stored_share: Share(100),
        ..usual
    };
    chosen.check()?;
    let mut table = toml::Table::try_from(chosen).expect("checked parameters are small numbers");
    table.extend(scenario.params.clone());
    let mut params: Params = table.try_into()?;
    params.check()?;
    if !is_small_model(scenario) && !scenario.params.contains_key("lanes") {
        params.lanes = Params::LEAST_LANES;
        params.lanes = params.lanes_for(first_round as u32, lanes as usize);
    }
    Ok(params)
}

/// Whether it stands for a larger load than it has: even its peak would not fill a batch in each cascade.
fn is_small_model(scenario: &Scenario) -> bool {
    let cascades = (scenario.network.relays / HOPS as u32).max(Params::LEAST_LANES.into());
    let [_, peak] = first_and_peak_rounds(scenario);
    !scenario.has_wakes() && peak < f64::from(cascades * Params::FULL_BATCH)
}

fn first_and_peak_rounds(scenario: &Scenario) -> [f64; 2] {
    let first = (scenario.traffic.rate, scenario.traffic.wakes_per_s);
    [first, (scenario.peak_rate(), scenario.peak_wakes())]
        .map(|it| packets_in_a_round(scenario, it))
}

fn packets_in_a_round(scenario: &Scenario, (rate, wakes_per_s): (f64, f64)) -> f64 {
    let of_wakes = wakes_per_s * scenario.traffic.wake_s / WAKE_SECONDS_A_PACKET;
    (rate + of_wakes) * scenario.network.round_ms as f64 / 1000.0
}
