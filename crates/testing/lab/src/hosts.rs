//! Which host runs each node, and on which ports. Every host derives the same answer.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener, ToSocketAddrs as _};
use std::ops::Range;
use std::str::FromStr;

use anyhow::{Context as _, Result, bail, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_protocol::{Address, Endpoint};
use lanternwire_trial::{Node, Plan, Role};
use rand::Rng as _;

use crate::wires::{self, Wiring};

/// Ports stay below this, and so clear of the ones that the kernel gives to outgoing connections:
/// a node that was killed always finds its own still free.
const PORT_CEILING: u16 = 16_384;
const FIRST_PORT: u16 = 5000;

/// Without wires, phones call from these loopback addresses.
const LOOPBACK_SOURCES: (Ipv4Addr, u32) = (Ipv4Addr::new(127, 1, 0, 0), 50_000);

const MAX_HOSTS: usize = 1000;

#[derive(clap::Args)]
#[command(next_help_heading = "Across machines (start each host with the same command)")]
#[group(id = "across")]
pub struct Args {
    /// Every host, as NAME or NAME=CORES, separated by commas. The first merges the records
    #[arg(long, value_delimiter = ',', requires = "host_index", value_name = "LIST")]
    hosts: Vec<Host>,
    /// This host's place in --hosts, from 0
    #[arg(long, requires = "hosts", value_name = "I")]
    host_index: Option<usize>,
    /// The hosts that take relays, such as 1-40,45 [default: all]
    #[arg(long, requires = "hosts", value_name = "INDEXES")]
    relay_hosts: Option<Indexes>,
    /// The hosts that take phones and hostile clients [default: all]
    #[arg(long, requires = "hosts", value_name = "INDEXES")]
    phone_hosts: Option<Indexes>,
    /// The hosts that take witnesses [default: each with its authority]
    #[arg(long, requires = "hosts", value_name = "INDEXES")]
    witness_hosts: Option<Indexes>,
    /// The hosts that take separate gateways [default: as for witnesses]
    #[arg(long, requires = "hosts", value_name = "INDEXES")]
    gateway_hosts: Option<Indexes>,
    /// The hosts that take authorities, mailboxes and desks [default: all]
    #[arg(long, requires = "hosts", value_name = "INDEXES")]
    other_hosts: Option<Indexes>,
    /// The hosts in one of the scenario's regions, such as europe=0-30. Give it for each region
    #[arg(long, requires = "hosts", value_name = "NAME=INDEXES")]
    region_hosts: Vec<Named>,
    /// The hosts of one of the scenario's providers. They take its nodes, and no others
    #[arg(long, requires = "hosts", value_name = "NAME=INDEXES")]
    provider_hosts: Vec<Named>,
    /// The run takes this port and two more for each server
    #[arg(long, requires = "hosts", default_value_t = FIRST_PORT, value_name = "PORT")]
    first_port: u16,
    /// A fault that you will bring on some hosts from outside, so that naming their nodes is not
    /// counted as wrong: INDEXES for the whole run, or INDEXES@FROM-TO in seconds from time 0 or
    /// since 1970. A host that is started again needs no declaring
    #[arg(long = "outside-fault", requires = "hosts", value_name = "FAULT")]
    pub outside_faults: Vec<OutsideFault>,
}

#[derive(Clone)]
struct Host {
    name: String,
    cores: u32,
}

#[derive(Clone)]
pub struct Indexes(pub Vec<usize>);

#[derive(Clone)]
struct Named {
    name: String,
    hosts: Indexes,
}

#[derive(Clone)]
pub struct OutsideFault {
    pub hosts: Indexes,
    seconds: Option<(f64, f64)>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Layout {
    pub hosts: Vec<String>,
    /// The address that the hub listens on, and servers too unless they are wired.
    listen: [u8; 4],
    /// With `[limits]`, each node's own address on the wires.
    wired: BTreeMap<Node, [u8; 4]>,
    /// The hub's port. Servers' ports follow it.
    first_port: u16,
    /// Each node's host, and the first of its two ports.
    places: BTreeMap<Node, (usize, u16)>,
}

impl Args {
    pub fn index(&self) -> usize {
        self.host_index.unwrap_or(0)
    }

    /// The layout and, on host 0, the hub's port.
    pub fn lay_out(&self, plan: &Plan) -> Result<(Layout, Option<TcpListener>)> {
        if self.hosts.is_empty() {
            return self.on_loopback(plan).map(|(layout, hub)| (layout, Some(hub)));
        }
        let regions = Vec::from_iter(plan.scenario.regions.iter().map(|one| &one.name));
        let providers = Vec::from_iter(plan.scenario.providers.iter().map(|one| &one.name));
        for (what, known, given) in
            [("region", regions, &self.region_hosts), ("provider", providers, &self.provider_hosts)]
        {
            if let Some(Named { name, .. }) = given.iter().find(|one| !known.contains(&&one.name)) {
                bail!("--{what}-hosts names {name}, and the scenario has no such {what}");
            }
        }
        let lists = [
            &self.relay_hosts,
            &self.phone_hosts,
            &self.witness_hosts,
            &self.gateway_hosts,
            &self.other_hosts,
        ];
        let faulted = self.outside_faults.iter().map(|fault| &fault.hosts);
        let named = self.region_hosts.iter().chain(&self.provider_hosts).map(|one| &one.hosts);
        let lists = lists.into_iter().flatten().chain(faulted).chain(named);
        let highest = lists.flat_map(|list| &list.0).fold(self.index(), |most, one| most.max(*one));
        let count = self.hosts.len();
        ensure!(highest < count, "there is no host {highest}: --hosts lists {count}, from 0 on");
        let layout = self.place(plan, &self.hosts, Ipv4Addr::UNSPECIFIED, self.first_port)?;
        let hub = (self.index() == 0).then(|| layout.claim(0)).transpose();
        Ok((layout, hub.context("a port is taken; choose another --first-port")?))
    }

    /// Takes a loopback address of its own, so that several labs can run at once.
    fn on_loopback(&self, plan: &Plan) -> Result<(Layout, TcpListener)> {
        let mut rng = rand::rng();
        let mut last = None;
        for _ in 0..20 {
            let address = Ipv4Addr::new(127, rng.random_range(1..255), rng.random(), 1);
            let spare = usize::from(PORT_CEILING - FIRST_PORT).saturating_sub(port_count(plan));
            let first_port = FIRST_PORT + rng.random_range(0..=spare as u16);
            let host = Host { name: address.to_string(), cores: 1 };
            let layout = self.place(plan, &[host], address, first_port)?;
            match layout.claim(0) {
                Ok(hub) => return Ok((layout, hub)),
                Err(error) => last = Some(error),
            }
        }
        Err(last.expect("it tried")).context("found no free run of loopback ports")
    }

    /// Whether a host is in a region and of a provider. The lab brings on a provider's faults itself,
    /// so one with no hosts of its own shares the others'.
    fn suits(&self, host: usize, region: Option<&String>, provider: Option<&String>) -> bool {
        let has_host = |one: &&Named| one.hosts.0.contains(&host);
        let is_in =
            |name: &String| self.region_hosts.iter().filter(has_host).any(|one| one.name == *name);
        let provider = provider.filter(|it| self.provider_hosts.iter().any(|one| one.name == **it));
        (self.hosts.is_empty() || region.is_none_or(is_in))
            && self.provider_hosts.iter().find(has_host).map(|one| &one.name) == provider
    }

    /// Gives each node to the least loaded host that may take it.
    fn place(&self, plan: &Plan, hosts: &[Host], listen: Ipv4Addr, first: u16) -> Result<Layout> {
        let needed = port_count(plan);
        if usize::from(first) + needed > usize::from(PORT_CEILING) {
            bail!("the run needs {needed} ports below {PORT_CEILING}; lower --first-port");
        }
        let all = Indexes((0..hosts.len()).collect());
        let mut places = BTreeMap::<Node, (usize, u16)>::new();
        let (mut loads, mut port) = (vec![0_u64; hosts.len()], first + 1);
        let mut previous = Vec::new();
        for node in plan.nodes() {
            let allowed = match node.role {
                Role::Relay => &self.relay_hosts,
                Role::Phones | Role::Mob => &self.phone_hosts,
                Role::Gateway if self.gateway_hosts.is_some() => &self.gateway_hosts,
                Role::Witness | Role::Gateway => &self.witness_hosts,
                _ => &self.other_hosts,
            };
            // A newsroom's replicas go to different hosts while there are any.
            if node.role != Role::Mailbox || node.index % lanternwire_trial::REPLICAS == 0 {
                previous.clear();
            }
            let load = |host: &&usize| {
                let share = (loads[**host] + 1) * 1_000_000 / u64::from(hosts[**host].cores);
                (previous.contains(*host), share)
            };
            let region = plan.region(node).map(|place| &plan.scenario.regions[place].name);
            let provider = plan.provider(node).map(|provider| &provider.name);
            let suiting = allowed.as_ref().unwrap_or(&all).0.iter();
            let suiting = suiting.filter(|host| self.suits(**host, region, provider));
            let host = match (node.role, plan.seat_of(node)) {
                (Role::Observer, _) => 0,
                (Role::Witness | Role::Gateway, Some(seat)) if allowed.is_none() => places[&seat].0,
                _ => *suiting.min_by_key(load).with_context(|| {
                    let [region, provider] =
                        [region, provider].map(|it| it.map_or("none", |it| it));
                    format!(
                        "no host may take {node}, whose region is {region} and whose provider is \
                         {provider}; see --region-hosts and --provider-hosts"
                    )
                })?,
            };
            previous.push(host);
            loads[host] += 1;
            places.insert(node, (host, port));
            port += if node.role.listens() { 2 } else { 0 };
        }
        let hosts = hosts.iter().map(|host| host.name.clone()).collect();
        let wired = places.keys().enumerate().filter(|_| plan.scenario.limits.is_some());
        let wired =
            BTreeMap::from_iter(wired.map(|(at, node)| (*node, wires::address(at).octets())));
        ensure!(
            wired.len() <= wires::MOST_NODES,
            "[limits] takes {} nodes at most",
            wires::MOST_NODES
        );
        Ok(Layout { hosts, listen: listen.octets(), wired, first_port: first, places })
    }
}

fn port_count(plan: &Plan) -> usize {
    1 + 2 * plan.nodes().filter(|node| node.role.listens()).count()
}

impl Layout {
    pub fn hub(&self) -> Address {
        Address { host: self.hosts[0].clone(), port: self.first_port }
    }

    pub fn endpoint(&self, node: Node) -> Endpoint {
        let (host, port) = self.places[&node];
        let host = self.wired(node).map_or_else(|| self.hosts[host].clone(), |own| own.to_string());
        Endpoint { peers: Address { host, port }, public_port: port + 1 }
    }

    fn wired(&self, node: Node) -> Option<Ipv4Addr> {
        self.wired.get(&node).map(|own| Ipv4Addr::from(*own))
    }

    pub fn listen(&self, node: Node) -> Ipv4Addr {
        self.wired(node).unwrap_or(self.listen.into())
    }

    /// The first of the addresses that a node's phones call from, and how many there are. With many,
    /// a crowd never runs out of ports.
    pub fn sources(&self, node: Node, is_crowd: bool) -> (Ipv4Addr, u32) {
        let (first, count) = LOOPBACK_SOURCES;
        match self.wired(node) {
            Some(own) => (own, if is_crowd { wires::ADDRESSES } else { 1 }),
            None if is_crowd => (first, count),
            None => (Ipv4Addr::from_bits(first.to_bits() + count + node.index), 1),
        }
    }

    /// The addresses that a server's calls may come from.
    pub fn callers(&self, node: Node) -> impl Iterator<Item = SocketAddr> + use<> {
        let found = (self.endpoint(node).peers.host, 0).to_socket_addrs().into_iter().flatten();
        // A call to any loopback address comes from the first.
        found.map(|one| if one.ip().is_loopback() { (Ipv4Addr::LOCALHOST, 0).into() } else { one })
    }

    /// The addresses from which crowds call. A network may let a host use no address but its own,
    /// so that one is among them, unless one of `apart` calls from it.
    pub fn crowds(&self, plan: &Plan, apart: &[SocketAddr]) -> Vec<Range<Ipv4Addr>> {
        let (mut blocks, mut hosts) = (BTreeSet::new(), BTreeMap::new());
        for node in plan.nodes().filter(|node| plan.is_crowd(*node)) {
            blocks.insert(self.sources(node, true));
            hosts.insert(self.places[&node].0, node);
        }
        let own = hosts.into_values().flat_map(|node| self.callers(node));
        blocks.extend(own.filter(|one| !apart.contains(one)).filter_map(|one| match one.ip() {
            IpAddr::V4(ip) if !ip.is_loopback() => Some((ip, 1)),
            _ => None,
        }));
        let range = |(first, count): (Ipv4Addr, u32)| first..(first.to_bits() + count).into();
        blocks.into_iter().map(range).collect()
    }

    /// The tunnel between the hosts' wires has the hub's port, in UDP.
    pub fn wiring(&self, own_host: usize) -> Result<Wiring> {
        let find = |name: &String| {
            let found = (name.as_str(), self.first_port).to_socket_addrs().ok();
            let found = found.and_then(|mut all| all.find(SocketAddr::is_ipv4));
            found.with_context(|| format!("can't find an IPv4 address for {name}"))
        };
        let hosts = self.hosts.iter().filter(|_| self.hosts.len() > 1).map(find);
        let nodes = self.places.iter().map(|(node, (host, _))| (*node, *host)).collect();
        Ok(Wiring { nodes, own_host, hosts: hosts.collect::<Result<_>>()? })
    }

    pub fn nodes_on(&self, host: usize) -> impl Iterator<Item = Node> {
        self.places.iter().filter(move |(_, place)| place.0 == host).map(|(node, _)| *node)
    }

    /// Takes the hub's port, once a host's other ports have been found free.
    fn claim(&self, host: usize) -> Result<TcpListener> {
        let bind = |port| {
            let address = (Ipv4Addr::from(self.listen), port);
            TcpListener::bind(address).with_context(|| format!("can't listen on port {port}"))
        };
        let hub = bind(self.first_port)?;
        for node in self.nodes_on(host).filter(|node| node.role.listens()) {
            let port = self.places[&node].1;
            drop((bind(port)?, bind(port + 1)?));
        }
        Ok(hub)
    }
}

impl OutsideFault {
    /// Its start and end in milliseconds since 1970.
    pub fn span(&self, zero_ms: u64) -> (u64, Option<u64>) {
        let at = |s: f64| (s * 1000.0) as u64 + if s < 1e9 { zero_ms } else { 0 };
        self.seconds.map_or((zero_ms, None), |(from, to)| (at(from), Some(at(to))))
    }
}

impl FromStr for Host {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (name, cores) = text.trim().split_once('=').unwrap_or((text.trim(), "1"));
        let named = Address { host: name.to_owned(), port: 0 }.is_well_formed();
        match cores.parse() {
            Ok(cores @ 1..) if named => Ok(Self { name: name.to_owned(), cores }),
            _ => Err("write a name or address, and perhaps its cores, such as alpha=8".to_owned()),
        }
    }
}

impl FromStr for Indexes {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let range = |part: &str| {
            let (first, last) = part.split_once('-').unwrap_or((part, part));
            let (first, last) = (first.trim().parse().ok()?, last.trim().parse::<usize>().ok()?);
            (first <= last && last < MAX_HOSTS).then_some(first..=last)
        };
        let ranges: Option<Vec<_>> = text.split(',').map(range).collect();
        let advice = format!("write places in --hosts, below {MAX_HOSTS}, such as 1-40,45");
        Ok(Self(ranges.ok_or(advice)?.into_iter().flatten().collect()))
    }
}

impl FromStr for Named {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (name, hosts) = text.rsplit_once('=').ok_or("write NAME=INDEXES, such as asia=4-6")?;
        Ok(Self { name: name.to_owned(), hosts: hosts.parse()? })
    }
}

impl FromStr for OutsideFault {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let Some((hosts, times)) = text.split_once('@') else {
            return Ok(Self { hosts: text.parse()?, seconds: None });
        };
        let times = times.split_once('-').and_then(|(a, b)| a.parse().ok().zip(b.parse().ok()));
        let seconds = times.filter(|(from, to)| from <= to);
        let seconds = seconds.ok_or("write its times as FROM-TO, such as 3-5@60-90")?;
        Ok(Self { hosts: hosts.parse()?, seconds: Some(seconds) })
    }
}

#[cfg(test)]
mod tests {
    use clap::Parser as _;
    use lanternwire_node::Origins;
    use lanternwire_trial::Scenario;

    use super::*;

    #[derive(clap::Parser)]
    struct Command {
        #[command(flatten)]
        hosts: Args,
    }

    #[test]
    fn each_node_is_on_a_host_of_its_region_and_provider() {
        let plan = Scenario::parse(include_str!("../../../../scenarios/siege-world.toml"));
        let plan = plan.and_then(Plan::new).unwrap();
        let lay_out = |more: &str| {
            let line = format!(
                "lab --hosts a,b,c,d,e,f --host-index 1 --region-hosts europe=0-1 \
                 --region-hosts america=2-3 {more}"
            );
            Command::parse_from(line.split(' ')).hosts.lay_out(&plan).map(|(layout, _)| layout)
        };
        let layout = lay_out("--region-hosts asia=4-5 --provider-hosts largest=1,3,5").unwrap();
        for node in plan.nodes().filter(|node| node.role != Role::Observer) {
            let host = 2 * plan.region(node).unwrap() + usize::from(plan.provider(node).is_some());
            assert_eq!(layout.places[&node].0, host, "{node}");
        }
        let refusal = |more| lay_out(more).err().unwrap().to_string();
        assert!(refusal("--relay-hosts 0-5").contains("whose region is asia"));
        assert!(refusal("--region-hosts mars=4").contains("no such region"));
    }

    #[test]
    fn each_call_from_a_host_of_phones_is_a_caller_of_its_own() {
        let line = "lab --hosts 192.0.2.1,192.0.2.2,192.0.2.3 --host-index 1 --phone-hosts 2";
        let plan = Scenario::parse(include_str!("../../../../scenarios/small.toml"));
        let plan = plan.and_then(Plan::new).unwrap();
        let (layout, _) = Command::parse_from(line.split(' ')).hosts.lay_out(&plan).unwrap();
        let are_apart = |host: u8, apart: &[SocketAddr]| {
            let origins = Origins::with_crowds(layout.crowds(&plan, apart));
            let [one, other] = [1, 2].map(|port| origins.of(([192, 0, 2, host], port).into()));
            one != other
        };
        assert_eq!([1, 2, 3].map(|host| are_apart(host, &[])), [false, false, true]);
        assert!(!are_apart(3, &[([192, 0, 2, 3], 0).into()]), "a witness there must stay known");
    }
}
