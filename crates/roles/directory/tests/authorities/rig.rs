use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;

use lanternwire_adversary::authority::{Behaviour, HostileAuthority, Plan};
use lanternwire_crypto::MixKey;
use lanternwire_crypto::merkle::Commitment;
use lanternwire_directory::talk::{Ballot, Talk, Vote};
use lanternwire_directory::{BadChange, Conduct, Document, Lapse, Liaison};
use lanternwire_founding::{AuthorityKeys, Coalition, Spec};
use lanternwire_machine::{Action, Duration, Input, Io, Machine, Steady};
use lanternwire_protocol::wire::{Message, Ping};
use lanternwire_protocol::*;
use lanternwire_rig::{add_authority, found, until};
use lanternwire_store::MemoryDisk;
use lanternwire_world::{Handle, Node, Place, World};

pub const ROUND: Duration = Duration::from_millis(300);
pub const EPOCH_ROUNDS: u32 = 15;
pub const EPOCH: Duration = ROUND.saturating_mul(EPOCH_ROUNDS);
/// A version that no release has yet.
pub const NEXT: Version = Version(Version::NEWEST.0 + 1);
const STEP: Duration = Duration::from_millis(20);

pub struct Rig {
    pub world: World,
    pub coalition: Coalition,
    pub authorities: Vec<Handle<HostileAuthority>>,
    pub witnesses: Vec<Handle<Watcher>>,
    pub relays: Rc<RefCell<Relays>>,
    /// Every epoch's document, as first seen anywhere.
    pub documents: BTreeMap<Epoch, Arc<Document>>,
}

#[derive(Default)]
pub struct Relays {
    pub keys: BTreeMap<NodeId, Identity>,
    pub down: BTreeSet<NodeId>,
    /// Those that lack [`NEXT`], and any witnesses that do from their next start.
    pub behind: BTreeSet<NodeId>,
    pub pleas: BTreeMap<NodeId, Pleas>,
    /// The round that they date their offers with.
    pub issued: Round,
    offers: BTreeMap<(Epoch, NodeId), Signed<Descriptor>>,
}

/// A witness's liaison, which hears from each relay once a round.
pub struct Watcher {
    pub liaison: Liaison,
    pub deaf_to: BTreeSet<NodeId>,
    relays: Rc<RefCell<Relays>>,
    next_round: Steady,
}

pub fn spec(authorities: usize, relays: usize) -> Spec {
    let params = Params { round_ms: 300, epoch_rounds: EPOCH_ROUNDS.into(), ..Params::default() };
    Spec::named(params, authorities, relays, 1)
}

/// Where the documents list a relay.
pub fn endpoint_of(relay: NodeId) -> Endpoint {
    Endpoint { peers: Address { host: relay.short(), port: 1 }, public_port: 2 }
}

pub fn ballot_in(message: &[u8]) -> Option<Ballot> {
    match Talk::from_message(message) {
        Some(Talk::Ballot(ballot)) => Some(*ballot),
        Some(Talk::Hello(hello)) => hello.ballot,
        _ => None,
    }
}

pub fn votes_in(message: &[u8]) -> Vec<Signed<Vote>> {
    ballot_in(message).unwrap_or_default().votes
}

/// So many witnesses' word that a batch never got past `hop`.
pub fn seen(coalition: &Coalition, seats: usize, batch: BatchId, hop: Hop) -> Vec<Signed<Seen>> {
    let seen = Seen { batch, missing: Step::receipt_of(hop.next().unwrap()) };
    let keys = coalition.authorities.iter().take(seats);
    keys.map(|keys| Signed::new(seen.clone(), &keys.witness)).collect()
}

impl Rig {
    pub fn honest(seed: u64) -> Self {
        Self::new(seed, spec(9, 20), &[])
    }

    pub fn new(seed: u64, spec: Spec, liars: &[(usize, Behaviour)]) -> Self {
        let (world, coalition) = found(spec, seed);
        Self::of(world, coalition, liars)
    }

    /// With programs that speak [`NEXT`] too.
    pub fn upgraded(seed: u64, spec: Spec) -> Self {
        let (world, mut coalition) = found(spec, seed);
        coalition.network = coalition.network.speaking(NEXT);
        Self::of(world, coalition, &[])
    }

    /// Every authority and witness starts in `round`, on a copy of `disk`.
    pub fn resume(coalition: Coalition, disk: &MemoryDisk, round: Round) -> Self {
        let mut rig = Self::of(World::new(1, round.0 * ROUND.as_millis() as u64), coalition, &[]);
        let all = 0..rig.authorities.len();
        rig.crash(all.clone());
        rig.seats(all.clone()).into_iter().for_each(|node| *rig.world.disk(node) = disk.clone());
        rig.start(all);
        rig
    }

    fn of(world: World, coalition: Coalition, liars: &[(usize, Behaviour)]) -> Self {
        let keys = coalition.relays.iter().map(|key| (key.id(), key.clone())).collect();
        let mut rig = Self {
            world,
            coalition,
            authorities: Vec::new(),
            witnesses: Vec::new(),
            relays: Rc::new(RefCell::new(Relays { keys, ..Relays::default() })),
            documents: BTreeMap::new(),
        };
        for (seat, keys) in rig.coalition.authorities.clone().into_iter().enumerate() {
            let lie = liars.iter().find(|(at, _)| *at == seat).map(|(_, behaviour)| *behaviour);
            rig.add_seat(keys, lie);
        }
        rig
    }

    pub fn add_seat(&mut self, keys: AuthorityKeys, lie: Option<Behaviour>) {
        let network = self.coalition.network.clone();
        let plan = Plan {
            behaviour: lie.unwrap_or(Behaviour::Silent),
            rounds: Round(0)..Round(lie.map_or(0, |_| u64::MAX)),
            witness: keys.witness.clone(),
            root: keys.root.clone(),
            colluders: BTreeSet::new(),
        };
        let open = move |config, io: &mut Io| HostileAuthority::open(config, plan.clone(), io);
        self.authorities.push(add_authority(&mut self.world, &network, &keys, open));
        let (id, relays) = (keys.witness.id(), self.relays.clone());
        self.witnesses.push(self.world.add(Place::server(id), move |io| {
            let is_behind = relays.borrow().behind.contains(&id);
            let speaks = if is_behind { Version::NEWEST } else { network.speaks() };
            let liaison = Liaison::open(&network.clone().speaking(speaks), id, io)?;
            io.actions.push(Action::Admit(liaison.peers()));
            let (deaf_to, next_round) = (BTreeSet::new(), io.now.steady);
            let watcher = Watcher { liaison, deaf_to, relays: relays.clone(), next_round };
            Ok::<_, lanternwire_store::Error>(watcher)
        }));
    }

    /// An authority and its witness.
    pub fn seat(&self, seat: usize) -> [Node; 2] {
        [self.authorities[seat].0, self.witnesses[seat].0]
    }

    pub fn seats(&self, seats: impl IntoIterator<Item = usize>) -> Vec<Node> {
        seats.into_iter().flat_map(|seat| self.seat(seat)).collect()
    }

    pub fn crash(&mut self, seats: impl IntoIterator<Item = usize>) {
        self.seats(seats).into_iter().for_each(|node| self.world.crash(node));
    }

    pub fn start(&mut self, seats: impl IntoIterator<Item = usize>) {
        self.seats(seats).into_iter().for_each(|node| self.world.start(node).unwrap());
    }

    /// Runs, and fails if two nodes ever hold different documents for one epoch.
    pub fn run(&mut self, time: Duration) {
        let end = self.world.elapsed() + time;
        while self.world.elapsed() < end {
            self.world.run_for(STEP.min(end - self.world.elapsed()));
            let authorities = self.authorities.iter().filter_map(|one| self.world.get(*one));
            let witnesses = self.witnesses.iter().filter_map(|one| self.world.get(*one));
            let ledgers = authorities.map(|one| one.honest().ledger());
            for ledger in ledgers.chain(witnesses.map(|one| one.liaison.ledger())) {
                let first = self.documents.entry(ledger.epoch()).or_insert(ledger.latest().clone());
                assert_eq!(first.directory().record, ledger.roster().record, "two documents");
            }
        }
    }

    pub fn latest(&self) -> Arc<Document> {
        self.documents.values().last().expect("the rig has run").clone()
    }

    /// Runs until there is one more document, for at most this many epochs' time.
    pub fn next_within(&mut self, epochs: u32) -> Arc<Document> {
        self.run(Duration::from_millis(1));
        let (last, steps) = (self.latest().epoch(), (EPOCH * epochs).div_duration_f64(STEP) as u64);
        let moved = until(self, steps, |rig| rig.run(STEP), |rig| rig.latest().epoch() != last);
        assert!(moved, "stuck after epoch {last}: {:#?}", self.states());
        self.latest()
    }

    /// The next document, once everyone who is up has had time to hear of it.
    pub fn next(&mut self) -> Arc<Document> {
        let document = self.next_within(2);
        self.run(ROUND * 2);
        document
    }

    /// Runs until this long before the reports for the next epoch are due.
    pub fn run_to_reports(&mut self, before: Duration) {
        let due =
            self.latest().directory().due() - self.coalition.network.genesis().params.lead_rounds;
        self.run((ROUND * due.0 as u32 - before).saturating_sub(self.world.elapsed()));
    }

    /// Runs until `round` begins, unless it has.
    pub fn run_to(&mut self, round: Round) {
        let begins = self.coalition.network.rounds(round.0);
        self.run(begins.saturating_sub(self.world.elapsed()));
    }

    pub fn round(&self) -> Round {
        Round(self.world.elapsed().as_millis() as u64 / self.coalition.network.round_ms())
    }

    pub fn hand_in(&mut self, seat: usize, change: Change) -> Result<(), BadChange> {
        self.world.with(self.witnesses[seat], |one, io| one.liaison.change(change, io)).unwrap()
    }

    /// Has a relay ping one witness now, out of its turn.
    pub fn ping(&mut self, seat: usize, relay: NodeId) {
        self.world.with(self.witnesses[seat], |one, io| one.hear(relay, io));
    }

    pub fn epoch_at(&self, seat: usize) -> Epoch {
        self.world.get(self.authorities[seat]).unwrap().honest().ledger().epoch()
    }

    pub fn status(&self, seat: usize) -> serde_json::Value {
        self.world.status(self.authorities[seat])
    }

    fn states(&self) -> Vec<String> {
        let state =
            |one: serde_json::Value| format!("{} {} {}", one["epoch"], one["view"], one["state"]);
        (0..self.authorities.len()).map(|seat| state(self.status(seat))).collect()
    }

    pub fn submit(&mut self, seat: usize, evidence: Evidence) {
        self.world.with(self.witnesses[seat], |one, _| one.liaison.submit(evidence)).unwrap();
    }

    /// Shows a witness that just enough of them saw a batch lost on the link after `hop`.
    pub fn lose(&mut self, seat: usize, batch: BatchId, hop: Hop) {
        let enough = self.latest().directory().thresholds().some_honest;
        self.show_seen(seat, seen(&self.coalition, enough, batch, hop));
    }

    pub fn show_seen(&mut self, seat: usize, seen: Vec<Signed<Seen>>) {
        let account = Account { trail: Trail::default(), word: None, seen, heirs: Vec::new() };
        self.world.with(self.witnesses[seat], |one, _| one.liaison.note_loss(&account)).unwrap();
    }

    /// Has a seat's witness find a relay silent.
    pub fn report(&mut self, seat: usize, silence: Silence) {
        let key = &self.coalition.authorities[seat].witness;
        let report = Signed::new(silence, key);
        self.world.with(self.witnesses[seat], |one, io| one.liaison.report(report, key, io.now));
    }

    /// Shows a witness a relay's drain, or its refusal for a reason.
    pub fn lapse(&mut self, (batch, hop, key): (BatchId, Hop, Identity), why: Option<Reason>) {
        let lapse = match why {
            None => Lapse::Drain(Signed::new(Drain { batch, hop }, &key)),
            Some(reason) => Lapse::Refusal(Signed::new(Refusal { batch, hop, reason }, &key)),
        };
        self.world
            .with(self.witnesses[0], |one, io| one.liaison.note_lapse(lapse, io.now))
            .unwrap();
    }

    /// A relay's place in the newest document.
    pub fn place_of(&self, relay: NodeId) -> (BatchId, Hop, Identity) {
        let roster = self.latest().verify(&self.coalition.network).unwrap();
        let (cascade, hop) = roster.place_of(relay).unwrap();
        (roster.batch(cascade, roster.starts), hop, self.relays.borrow().keys[&relay].clone())
    }

    /// The lapses that the newest document still allows a relay.
    pub fn lapses_left(&self, relay: NodeId) -> u64 {
        let latest = self.latest();
        let left =
            |one: &Conduct| one.lapses_left(latest.directory().starts, &latest.directory().params);
        latest.record.conduct_of(relay).map_or(Conduct::ALLOWANCE, left)
    }

    /// A place in the first cascade of the newest document, with its relay's key.
    pub fn place(&self, hop: usize) -> (BatchId, Hop, Identity) {
        self.place_of(self.latest().directory().cascades[0][hop].id)
    }

    /// A receipt of the relay at `hop`, for a batch of `count` packets.
    pub fn receipt(&self, hop: usize, boot: u8, count: u32) -> Signed<Receipt> {
        Self::receipt_at(self.place(hop), boot, count)
    }

    fn receipt_at(
        (batch, hop, key): (BatchId, Hop, Identity),
        boot: u8,
        count: u32,
    ) -> Signed<Receipt> {
        let list = Commitment { root: Digest::default(), count };
        let (boot, mix_key) = (BootId([boot; 16]), MixKey::default());
        let receipt =
            Receipt { batch, hop, boot, mix_key, mailboxes: 10, input: list, output: list };
        Signed::new(receipt, &key)
    }

    /// A relay that signs two receipts for one round, and the proof of it.
    pub fn fork(&self, hop: usize) -> (NodeId, Evidence) {
        let relay = self.place(hop).2.id();
        (relay, self.fork_by(relay))
    }

    pub fn fork_by(&self, relay: NodeId) -> Evidence {
        let both = [1, 2].map(|count| Self::receipt_at(self.place_of(relay), 0, count));
        Evidence::Proof(Proof::ReceiptFork(Box::new(both)))
    }
}

impl Relays {
    /// Has a relay offer another key, as it would after losing its disk.
    pub fn wipe(&mut self, relay: NodeId) {
        for offer in self.offers.values_mut().filter(|offer| offer.signer == relay) {
            let descriptor =
                Descriptor { mix_key: MixKey([1; 32]), issued: self.issued, ..offer.body.clone() };
            *offer = Signed::new(descriptor, &self.keys[&relay]);
        }
    }

    fn offer(&mut self, network: Digest, epoch: Epoch, relay: NodeId) -> Signed<Descriptor> {
        let offer = self.offers.entry((epoch, relay)).or_insert_with(|| {
            let (mix_key, endpoint) = (MixKey::default(), endpoint_of(relay));
            let descriptor = Descriptor { network, epoch, issued: self.issued, mix_key, endpoint };
            Signed::new(descriptor, &self.keys[&relay])
        });
        offer.clone()
    }
}

impl Watcher {
    fn hear(&mut self, relay: NodeId, io: &mut Io) {
        let (mut relays, ledger) = (self.relays.borrow_mut(), self.liaison.ledger());
        let descriptor = (relays.keys.contains_key(&relay))
            .then(|| relays.offer(ledger.network().id(), ledger.next_epoch(), relay));
        let epoch = ledger.epoch();
        let pleas = relays.pleas.get(&relay).cloned().unwrap_or_default();
        let speaks = if relays.behind.contains(&relay) { Version::NEWEST } else { NEXT };
        self.liaison.heard(
            relay,
            Ping {
                sent: 0,
                time: Some(0),
                wall: 0,
                descriptor,
                pleas,
                is_caught_up: false,
                epoch,
                speaks,
            },
            io,
        );
    }
}

impl Machine for Watcher {
    fn handle(&mut self, input: Input, io: &mut Io) {
        if let Input::Peer { from, bytes } = input
            && let Ok(Message::Private(private)) = codec::decode(&bytes)
            && self.liaison.handle(from, &private, io).is_some()
        {
            io.actions.push(Action::Admit(self.liaison.peers()));
        }
    }

    fn poll(&mut self, io: &mut Io) -> Duration {
        if io.now.steady >= self.next_round {
            self.next_round = io.now.steady + self.liaison.ledger().network().round();
            let relays = self.relays.borrow();
            let is_up = |id: &&NodeId| !relays.down.contains(id) && !self.deaf_to.contains(id);
            let up: Vec<_> = relays.keys.keys().filter(is_up).copied().collect();
            drop(relays);
            up.into_iter().for_each(|relay| self.hear(relay, io));
        }
        let start = Duration::from_millis(self.liaison.ledger().network().start_ms());
        self.liaison
            .poll(Some(io.now.wall.0.saturating_sub(start)), io)
            .min(self.next_round - io.now.steady)
    }

    fn status(&self) -> serde_json::Value {
        serde_json::Value::Null
    }
}
