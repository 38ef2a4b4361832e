//! A plan with its keys, addresses and genesis.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};

use lanternwire_founding::{Coalition, NewsroomSpec, SeatSpec, Spec};
use lanternwire_machine::Wall;
use lanternwire_protocol::{
    Address, BadGenesis, Directory, Endpoint, GatewayCertificate, Gateways, Identity, MailboxId,
    Network, NodeId, Round, Seat, Signed, Site,
};

use crate::{Cue, Node, Plan, REPLICAS, Role};

/// Every key follows from the scenario's seed, so a cast keeps no secret from its reader.
#[derive(Debug)]
pub struct Cast {
    pub plan: Plan,
    pub coalition: Coalition,
    gateways: Vec<Identity>,
    endpoints: BTreeMap<Node, Endpoint>,
    ids: BTreeMap<Node, NodeId>,
    nodes: BTreeMap<NodeId, Node>,
    /// For each authority and witness, its key after a `rekey`, and whether it has come to that.
    successors: BTreeMap<Node, (Identity, AtomicBool)>,
}

impl Cast {
    /// `start_ms` is when round 0 begins. `place` is asked about each node that listens.
    pub fn new(
        plan: Plan,
        start_ms: u64,
        mut place: impl FnMut(Node) -> Endpoint,
    ) -> Result<Self, BadGenesis> {
        let servers = plan.nodes().filter(|node| node.role.listens());
        let endpoints: BTreeMap<_, _> = servers.map(|node| (node, place(node))).collect();
        let address = |role: Role, index| endpoints[&role.node(index)].peers.clone();
        let seat = |index| SeatSpec {
            name: Role::Authority.node(index).to_string(),
            authority: address(Role::Authority, index),
            witness: endpoints[&Role::Witness.node(index)].clone(),
        };
        let newsroom = |index| NewsroomSpec {
            name: format!("Newsroom {index}"),
            replicas: (0..REPLICAS).map(|n| address(Role::Mailbox, index * REPLICAS + n)).collect(),
        };
        let spec = Spec {
            version: Default::default(),
            name: "Lab".to_owned(),
            start_ms,
            params: plan.params,
            authorities: (0..plan.count(Role::Authority)).map(seat).collect(),
            newsrooms: (0..plan.count(Role::Desk)).map(newsroom).collect(),
            relays: plan.nodes_of(Role::Relay).map(|node| node.to_string()).collect(),
        };
        let coalition = Coalition::generate(spec, &mut plan.rng("keys"))?;
        let seats = plan.nodes_of(Role::Authority).chain(plan.nodes_of(Role::Witness));
        let successor = |node| Identity::generate(&mut plan.rng(&format!("new key of {node}")));
        let successors = seats.map(|node| (node, (successor(node), false.into()))).collect();
        let key = |node| Identity::generate(&mut plan.rng(&format!("key of {node}")));
        let gateways = plan.nodes_of(Role::Gateway).map(key).collect();
        let (ids, nodes) = Default::default();
        let mut cast = Self { plan, coalition, gateways, endpoints, ids, nodes, successors };
        let ids = cast.plan.nodes().filter_map(|node| Some((node, cast.identity(node)?.id())));
        cast.ids = ids.collect();
        let all = cast.ids.keys().flat_map(|node| cast.ids(*node).map(|id| (id, *node)));
        cast.nodes = all.collect();
        Ok(cast)
    }

    /// A cast for a world without sockets, in which each server's host is its name.
    pub fn named(plan: Plan, start_ms: u64) -> Result<Self, BadGenesis> {
        let peers = |node: Node| Address { host: node.to_string(), port: 1 };
        Self::new(plan, start_ms, |node| Endpoint { peers: peers(node), public_port: 2 })
    }

    pub fn network(&self) -> &Network {
        &self.coalition.network
    }

    /// The key with which a node makes server links.
    pub fn identity(&self, node: Node) -> Option<&Identity> {
        if self.is_rekeyed(node) {
            return Some(&self.successors[&node].0);
        }
        let Coalition { relays, authorities, newsrooms, .. } = &self.coalition;
        let (index, replicas) = (node.index as usize, REPLICAS as usize);
        match node.role {
            Role::Relay => relays.get(index),
            Role::Authority => authorities.get(index).map(|keys| &keys.authority),
            Role::Witness => authorities.get(index).map(|keys| &keys.witness),
            Role::Gateway => self.gateways.get(index),
            Role::Mailbox => newsrooms.get(index / replicas)?.replicas.get(index % replicas),
            Role::Desk => newsrooms.get(index).map(|keys| &keys.root),
            Role::Phones | Role::Mob | Role::Observer => None,
        }
    }

    pub fn id(&self, node: Node) -> Option<NodeId> {
        self.ids(node).nth(self.is_rekeyed(node).into())
    }

    /// Its first id, and for a seat's servers the one that a `rekey` gives.
    pub fn ids(&self, node: Node) -> impl Iterator<Item = NodeId> {
        let successor = self.successors.get(&node).map(|(identity, _)| identity.id());
        self.ids.get(&node).copied().into_iter().chain(successor)
    }

    /// An authority's seat with its next keys.
    pub fn petition(&self, authority: Node) -> Signed<Seat> {
        let new = |role: Role| self.successors[&role.node(authority.index)].0.id();
        let (index, serial) = (authority.index as usize, 1);
        let (authority, witness) = (new(Role::Authority), new(Role::Witness));
        let seat = Seat {
            serial,
            authority,
            witness,
            ..self.network().genesis().seats[index].body.clone()
        };
        Signed::new(seat, &self.coalition.authorities[index].root)
    }

    /// From now on, an authority and its witness start with the keys of its petition.
    pub fn rekey(&self, authority: Node) {
        for role in [Role::Authority, Role::Witness] {
            self.successors[&role.node(authority.index)].1.store(true, Ordering::Relaxed);
        }
    }

    pub fn is_rekeyed(&self, node: Node) -> bool {
        self.successors.get(&node).is_some_and(|(_, has)| has.load(Ordering::Relaxed))
    }

    pub fn node(&self, id: NodeId) -> Option<Node> {
        self.nodes.get(&id).copied()
    }

    pub fn endpoint(&self, node: Node) -> Option<&Endpoint> {
        self.endpoints.get(&node)
    }

    /// A witness's or a gateway's public port.
    pub fn public(&self, node: Node) -> Option<Address> {
        let has_one = matches!(node.role, Role::Witness | Role::Gateway);
        self.endpoint(node).filter(|_| has_one).map(Endpoint::public)
    }

    pub fn site(&self, node: Node) -> Option<Site> {
        Some(Site::pinned(self.public(node)?, self.id(node)?))
    }

    /// A gateway's certificate, from its seat's present key.
    pub fn certificate(&self, gateway: Node) -> Option<Signed<GatewayCertificate>> {
        let body = GatewayCertificate { network: self.network().id(), gateway: self.id(gateway)? };
        Some(Signed::new(body, self.identity(self.plan.seat_of(gateway)?)?))
    }

    /// The seats that have gateways, and whose present keys have not listed them in a directory.
    pub fn unlisted(&self, directory: &Directory) -> impl Iterator<Item = Node> {
        self.plan.nodes_of(Role::Authority).filter(|seat| {
            self.plan.gateway_role() == Role::Gateway
                && self.id(*seat).is_some_and(|key| directory.gateways_serial(key) == 0)
        })
    }

    /// The statement with which a seat lists its gateways.
    pub fn listing(&self, seat: Node) -> Option<Signed<Gateways>> {
        let sites = self.plan.gateways_of(seat).filter_map(|node| self.site(node)).collect();
        let body = Gateways { network: self.network().id(), serial: 1, sites };
        Some(Signed::new(body, self.identity(seat)?))
    }

    pub fn mailbox(&self, newsroom: u32) -> MailboxId {
        MailboxId((self.plan.count(Role::Witness) + newsroom) as u16)
    }

    /// When a round begins, in milliseconds since 1970.
    pub fn start_of(&self, round: Round) -> u64 {
        self.network().start_ms().saturating_add(round.0.saturating_mul(self.plan.params.round_ms))
    }

    pub fn round_at(&self, ms: u64) -> Round {
        Round(ms.saturating_sub(self.network().start_ms()) / self.plan.params.round_ms)
    }

    /// The rounds that begin between `from_s` and the end of the load, once time 0 is known.
    pub fn rounds_from(&self, from_s: f64, cue: &Cue) -> Option<Range<Round>> {
        let zero_ms = millis(cue.zero()?);
        let round_ms = self.plan.params.round_ms;
        let first_after = |s: f64| self.round_at(zero_ms + (s * 1000.0) as u64 + round_ms - 1);
        Some(first_after(from_s)..first_after(self.plan.scenario.duration_s))
    }
}

/// A wall clock's reading as a record holds it.
pub fn millis(wall: Wall) -> u64 {
    wall.0.as_millis() as u64
}
