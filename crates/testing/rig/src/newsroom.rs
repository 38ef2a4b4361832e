//! One newsroom in a simulated world: three real replicas and a desk, with stand-ins for the
//! witness and the relays, so that a test decides each slice and who is offered it.

use std::convert::Infallible;

use lanternwire_crypto::merkle::Tree;
use lanternwire_crypto::{MixKey, Rng, Secret};
use lanternwire_follower::Follower;
use lanternwire_founding::{Coalition, NewsroomKeys, Spec};
use lanternwire_machine::{Bytes, Duration, Input, Io, Machine};
use lanternwire_mailbox::Mailbox;
use lanternwire_mailbox::counts::Counts;
use lanternwire_message::{
    Answer, Cell, Conversation, Era, Learnt, Letter, Payload, Periods, SealedTip, Side,
    period_rounds, take_overs,
};
use lanternwire_post::talk::Talk;
use lanternwire_protocol::packet::{self, Route, Sent};
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::*;
use lanternwire_store::MemoryDisk;
use lanternwire_world::{Handle, Limits, Node, Place, World};
use rand::{Rng as _, SeedableRng};

use crate::add_replica;

/// The newsroom's, in a coalition of one seat.
pub const MAILBOX: MailboxId = MailboxId(1);

pub struct Rig {
    pub world: World,
    pub coalition: Coalition,
    pub params: Params,
    pub roster: Roster,
    pub mailbox: MailboxId,
    pub replicas: Vec<Handle<Mailbox>>,
    pub witness: Handle<StandIn>,
    pub exit: Handle<StandIn>,
    /// The exit and enough of its cascade to be a majority.
    pub relays: [Handle<StandIn>; 3],
    pub rng: Rng,
    /// Each slice gets a batch of its own, so that no two receipts are a fork.
    next_cascade: u16,
    /// The time by which every wall clock has been put forward, since a world lasts only weeks.
    pub skipped: Duration,
}

/// Follows the network, answers pings and counts of writes, and keeps whatever else it hears.
pub struct StandIn {
    pub follower: Follower,
    pub heard: Vec<Message>,
    counts: Counts,
}

pub struct Handed {
    pub slice: Slice,
    sent: Vec<(usize, Sent)>,
}

impl Machine for StandIn {
    fn handle(&mut self, input: Input, io: &mut Io) {
        let Input::Peer { from, bytes } = input else { return };
        match self.follower.handle(from, codec::decode(&bytes).unwrap(), io) {
            Some(Message::Ping(ping)) => io
                .send(from, codec::encode(&Message::Pong(self.follower.pong(from, &ping, io.now)))),
            Some(Message::Private(private))
                if matches!(Talk::decode(&private), Some(Talk::Writes(_))) =>
            {
                self.counts.hear(from, &private, self.follower.newest(), io);
            }
            other => self.heard.extend(other),
        }
    }

    fn poll(&mut self, io: &mut Io) -> Duration {
        self.follower.poll(io)
    }

    fn status(&self) -> serde_json::Value {
        serde_json::Value::Null
    }
}

const CASCADES: u16 = 64;

fn first_epoch(coalition: &Coalition) -> Roster {
    let endpoint = Endpoint { peers: "relay:1".parse().unwrap(), public_port: 2 };
    let entry = |hop: usize| RelayEntry {
        id: coalition.relays[hop].id(),
        mix_key: MixKey([9; 32]),
        endpoint: endpoint.clone(),
    };
    let cascades = vec![std::array::from_fn(entry); CASCADES.into()];
    let mut founding = Roster::founding(&coalition.network).certified().directory.clone();
    // A stored network admitted its newsroom after the genesis.
    if founding.newsrooms.is_empty() {
        let NewsroomKeys { root, replicas } = &coalition.newsrooms[0];
        let replica = |one: &Identity| Replica { id: one.id(), address: endpoint.peers.clone() };
        let replicas = replicas.iter().map(replica).collect();
        founding.add_newsroom(Newsroom { name: "Later".into(), root: root.id(), replicas });
    }
    certify(coalition, Directory { epoch: Epoch(1), cascades, ..founding })
}

fn certify(coalition: &Coalition, directory: Directory) -> Roster {
    let seats = (0..).zip(&coalition.authorities);
    let signatures =
        seats.map(|(seat, it)| (seat, it.authority.sign(&directory.digest()))).collect();
    Certified { directory, signatures }.verify(&coalition.network).unwrap()
}

impl Rig {
    pub fn new(params: Params) -> Self {
        Self::in_world(params, World::new)
    }

    /// With the drivers' own links, so that a test can give a machine a slow line.
    pub fn on_wires(params: Params) -> Self {
        let limits = Limits { params, round_trip: Duration::from_millis(20), connection_bytes: 0 };
        Self::in_world(params, |seed, wall_ms| World::with_limits(seed, wall_ms, limits))
    }

    fn in_world(params: Params, world: impl FnOnce(u64, u64) -> World) -> Self {
        let mut rng = Rng::seed_from_u64(1);
        let coalition = Coalition::generate(Spec::named(params, 1, HOPS, 2), &mut rng).unwrap();
        Self::start(coalition, Duration::ZERO, rng, world)
    }

    /// Starts this long after the coalition's founding.
    pub fn of(coalition: Coalition, skipped: Duration, rng: Rng) -> Self {
        Self::start(coalition, skipped, rng, World::new)
    }

    fn start(
        coalition: Coalition,
        skipped: Duration,
        rng: Rng,
        world: impl FnOnce(u64, u64) -> World,
    ) -> Self {
        let (params, wall_ms) = (
            coalition.network.genesis().params,
            coalition.network.start_ms() + skipped.as_millis() as u64,
        );
        let (mut world, roster) = (world(1, wall_ms), first_epoch(&coalition));
        let relay = |hop: usize| coalition.relays[hop].id();
        let mut stand_in = |id| {
            let (network, roster) = (coalition.network.clone(), roster.clone());
            world.add(Place::server(id), move |io| {
                let mut follower = Follower::open(network.clone(), id, io);
                follower.adopt(roster.clone(), io);
                let (heard, counts) = Default::default();
                Ok::<_, Infallible>(StandIn { follower, heard, counts })
            })
        };
        let witnesses = coalition.authorities.iter().map(|seat| stand_in(seat.witness.id()));
        let witness = Vec::from_iter(witnesses)[0];
        let [exit, relays @ ..] = [relay(4), relay(3), relay(2)].map(stand_in);
        let replica =
            |identity| add_replica(&mut world, &coalition.network, identity, Mailbox::open);
        let replicas = coalition.newsrooms[0].replicas.iter().map(replica).collect();
        let relays = [exit, relays[0], relays[1]];
        Self {
            world,
            coalition,
            params,
            mailbox: roster.newsroom_mailboxes().map(|(id, _)| id).min().unwrap(),
            roster,
            replicas,
            witness,
            exit,
            relays,
            rng,
            next_cascade: 0,
            skipped,
        }
    }

    pub fn publish(&mut self, directory: Directory) {
        self.roster = certify(&self.coalition, directory);
        for node in [self.witness, self.exit] {
            self.world.with(node, |one, io| one.follower.adopt(self.roster.clone(), io));
        }
    }

    /// Publishes an epoch in which the newsroom has another root key, whose replicas don't run.
    pub fn replace_root(&mut self) {
        let mut directory = (*self.roster).clone();
        (directory.epoch, directory.starts) = (directory.epoch + 1, self.round());
        let Newsroom { root, replicas, .. } = &mut directory.newsrooms[0];
        for id in replicas.iter_mut().map(|one| &mut one.id).chain([root]) {
            *id = Identity::generate(&mut self.rng).id();
        }
        self.publish(directory);
    }

    /// Publishes an epoch in which a new server takes one replica's place.
    pub fn replace_replica(&mut self, place: usize) {
        let (identity, mut directory) = (Identity::generate(&mut self.rng), (*self.roster).clone());
        (directory.epoch, directory.starts) = (directory.epoch + 1, self.round());
        directory.newsrooms[0].replicas[place].id = identity.id();
        self.publish(directory);
        self.replicas[place] =
            add_replica(&mut self.world, &self.coalition.network, &identity, Mailbox::open);
        self.coalition.newsrooms[0].replicas[place] = identity;
    }

    pub fn root(&self) -> Identity {
        self.coalition.newsrooms[0].root.clone()
    }

    /// The name on its links of the desk that the replicas obey.
    pub fn desk_id(&self) -> NodeId {
        let obeyed = self.replicas.iter().find_map(|one| self.world.get(*one)?.desk());
        obeyed.unwrap_or(self.roster.newsrooms[0].root)
    }

    pub fn run(&mut self, rounds: u64) {
        self.world.run_for(self.params.rounds(rounds));
    }

    pub fn round(&self) -> Round {
        Round((self.world.elapsed() + self.skipped).as_millis() as u64 / self.params.round_ms)
    }

    pub fn keys(&self) -> &KeyRing {
        self.world.get(self.witness).unwrap().follower.keys()
    }

    pub fn wipe(&mut self, node: impl Into<Node>) {
        self.restart_on(node, MemoryDisk::new());
    }

    pub fn restart_on(&mut self, node: impl Into<Node>, disk: MemoryDisk) {
        let node = node.into();
        self.world.kill(node);
        *self.world.disk(node) = disk;
        self.world.start(node).unwrap();
    }

    /// Every machine that is running.
    pub fn running(&self, desk: impl Into<Node>) -> Vec<Node> {
        let mut nodes: Vec<Node> = vec![self.witness.into(), desk.into()];
        nodes.extend(self.relays.iter().map(|relay| relay.0));
        nodes.extend(self.replicas.iter().map(|replica| replica.0));
        nodes.retain(|node| self.world.is_up(*node));
        nodes
    }

    /// Switches everything off for a while.
    pub fn switch_off(&mut self, time: Duration, desk: impl Into<Node>) {
        let nodes = self.running(desk);
        nodes.iter().for_each(|node| self.world.kill(*node));
        self.world.run_for(time);
        nodes.iter().for_each(|node| self.world.start(*node).unwrap());
        self.run(6);
    }

    /// Lets a long while pass. Its last day goes by in short steps, since nothing is erased for
    /// a day after a great leap.
    pub fn sleep(&mut self, time: Duration, desk: impl Into<Node>) {
        let (desk, step) = (desk.into(), Duration::from_hours(12).min(time / 2));
        for part in [time - 2 * step, step, step] {
            self.switch_off(part, desk);
        }
    }

    /// Starts these machines again, with their wall clocks moved.
    pub fn restart_skewed(&mut self, nodes: &[Node], days: i64) {
        nodes.iter().for_each(|node| self.world.kill(*node));
        for node in nodes {
            self.world.skew(*node, days * 86_400_000);
            self.world.start(*node).unwrap();
        }
    }

    pub fn slice(&mut self, payloads: &[Payload]) -> Handed {
        self.next_cascade = (self.next_cascade + 1) % CASCADES;
        self.slice_of(self.roster.batch(self.next_cascade, self.round()), payloads)
    }

    pub fn slice_of(&mut self, batch: BatchId, payloads: &[Payload]) -> Handed {
        let key = *self
            .keys()
            .key(self.mailbox, self.params.key_period(batch.round))
            .expect("the key is published");
        let (relays, mailboxes) = (&self.roster.cascades[0], self.roster.mailbox_count());
        let route =
            Route { batch, first: HOPS, relays, mailboxes, mailbox: self.mailbox, key: &key };
        let build = |payload: &Payload| {
            packet::build(&self.params, &route, &payload.encode(), &mut self.rng)
        };
        let mut sent: Vec<(usize, Sent)> = payloads.iter().map(build).enumerate().collect();
        sent.sort_by_key(|(_, one)| one.digest(HOPS));
        let tree = Tree::new(sent.iter().map(|(_, one)| one.digest(HOPS)).collect());
        let (input, output, mix_key) = (tree.commitment(), tree.commitment(), relays[4].mix_key);
        let receipt = Receipt {
            batch,
            hop: Hop::EXIT,
            boot: BootId::default(),
            mix_key,
            mailboxes,
            input,
            output,
        };
        let slice = Slice {
            receipt: Signed::new(receipt, &self.coalition.relays[4]),
            mailbox: self.mailbox,
            path: tree.path(0..sent.len()),
            packets: sent.iter().flat_map(|(_, one)| one.packet(HOPS)).collect(),
        };
        Handed { slice, sent }
    }

    /// The sealed answers, if a valid delivery comes within a round.
    pub fn offer_from(
        &mut self,
        sender: Handle<StandIn>,
        replica: usize,
        slice: &Slice,
    ) -> Option<Bytes> {
        let to = self.coalition.newsrooms[0].replicas[replica].id();
        self.world.with(sender, |one, io| {
            one.heard.clear();
            io.send(to, codec::encode(&Message::Slice(Box::new(slice.clone()))));
        });
        let mut found = None;
        let _ = self.world.run_until(self.params.round(), |world| {
            found = world.get(sender).unwrap().heard.iter().find_map(|message| match message {
                Message::Delivery(delivery, answers)
                    if delivery.body.batch == slice.receipt.body.batch =>
                {
                    Some((delivery.clone(), answers.clone()))
                }
                _ => None,
            });
            found.is_some()
        });
        let (delivery, answers) = found?;
        assert_eq!(self.roster.check_delivery(&delivery).unwrap().receipt, slice.receipt.digest());
        Some(answers)
    }

    /// The answers in the payloads' order.
    pub fn ask(&mut self, replica: usize, payloads: &[Payload]) -> Option<Vec<Answer>> {
        let answers = self.ask_or_damage(replica, payloads)?.into_iter();
        Some(answers.map(|answer| answer.expect("the answer opens")).collect())
    }

    /// The same, with `None` for each packet that the replica had no key for.
    pub fn ask_or_damage(
        &mut self,
        replica: usize,
        payloads: &[Payload],
    ) -> Option<Vec<Option<Answer>>> {
        let offer = self.slice(payloads);
        let sealed = self.offer_from(self.exit, replica, &offer.slice)?;
        let mut answers = vec![None; payloads.len()];
        for ((index, sent), answer) in
            offer.sent.iter().zip(sealed.chunks(packet::answer_len(&self.params, HOPS)))
        {
            answers[*index] =
                sent.open(answer, &[]).ok().map(|plain| Answer::decode(&plain).unwrap());
        }
        Some(answers)
    }

    pub fn conversation(&mut self) -> Conversation {
        Conversation::new(&Secret(self.rng.random()), self.mailbox, 0)
    }

    pub fn write(&mut self, conversation: &mut Conversation, text: &str) -> SealedTip {
        let card = self.keys().card(self.mailbox).expect("the card is published").clone();
        conversation.write(&self.params, &card, self.round(), text, &mut self.rng).unwrap()
    }

    /// The payloads that carry a tip, sealed afresh to the present card.
    pub fn cells(&mut self, tip: &SealedTip) -> Vec<Payload> {
        let card = self.keys().card(self.mailbox).expect("the card is published").clone();
        let seal = |piece| Payload::cell(Cell::seal(piece, &card, &mut self.rng), &mut self.rng);
        tip.pieces().iter().map(seal).collect()
    }

    /// Whether the replica confirmed every payload.
    pub fn confirms(&mut self, replica: usize, payloads: &[Payload]) -> bool {
        self.ask(replica, payloads).is_some_and(|all| all.iter().all(Answer::is_stored))
    }

    /// Whether the replica confirmed every piece. They are then in a pool.
    pub fn store(&mut self, replica: usize, tip: &SealedTip) -> bool {
        let cells = self.cells(tip);
        let is_stored = self.confirms(replica, &cells);
        self.pool();
        is_stored
    }

    /// Has the replicas pool their cells now, as a desk can, so that a test needn't wait for the
    /// period to end.
    pub fn pool(&mut self) {
        let (after, index) = Default::default();
        let list = Talk::List { id: 0, after, keys: None, index, at_once: true };
        let bytes = list.encode(&self.params, 1);
        for replica in &self.replicas {
            self.world.with(*replica, |replica, io| {
                let actions = io.actions.len();
                let Some(from) = replica.desk() else { return };
                replica.handle(Input::Peer { from, bytes: bytes.clone() }, io);
                io.actions.truncate(actions);
            });
        }
    }

    /// Sends a first contact, which must be confirmed.
    pub fn tip(&mut self, replica: usize, text: &str) -> Conversation {
        let mut conversation = self.conversation();
        let tip = self.write(&mut conversation, text);
        assert!(self.store(replica, &tip));
        conversation
    }

    /// Looks once, and reads until no slip is wanted. A look that finds nothing new spends no date.
    pub fn letters(&mut self, replica: usize, conversation: &mut Conversation) -> Vec<Letter> {
        self.try_letters(replica, conversation).expect("the replica answers")
    }

    /// Whether the replica answers, and has no new letter for this phone.
    pub fn denies(&mut self, replica: usize, conversation: &Conversation) -> bool {
        self.try_letters(replica, &mut conversation.clone()).is_some_and(|all| all.is_empty())
    }

    fn try_letters(
        &mut self,
        replica: usize,
        conversation: &mut Conversation,
    ) -> Option<Vec<Letter>> {
        let (mut phone, params, mut has_news) = (conversation.clone(), self.params, false);
        if self.keys().card(self.mailbox).is_some_and(|card| take_overs(card.serial) > 0) {
            if !phone.reader.has_former_desk() {
                phone.reader.change_desk();
            }
            phone.reader.look(Side::Former, self.round());
        }
        phone.reader.look(Side::Present, self.round());
        let patience = self.round() + 8 * period_rounds(&params);
        while let wants @ [_, ..] = &phone.reader.wants()[..] {
            assert!(self.round() < patience, "it still wants {wants:?}: {:?}", phone.reader);
            let now = (&params, self.round());
            let reads = wants.iter().filter_map(|want| phone.read(*want, now, Periods::Last));
            let reads = Vec::from_iter(reads);
            if reads.is_empty() {
                self.run(period_rounds(&params));
                continue;
            }
            let payloads = Vec::from_iter(reads.iter().map(|it| Payload::Read(it.tag.on(it.side))));
            for (read, answer) in reads.iter().zip(self.ask(replica, &payloads)?) {
                has_news |= phone.take(read, &answer, now) == Learnt::Slip;
            }
            phone.reader.allow_long();
        }
        if has_news {
            *conversation = phone;
        }
        Some(conversation.letters(self.keys().card(self.mailbox), false, &mut { usize::MAX }))
    }

    /// Tells the desk of a restored phone.
    pub fn announce(&mut self, phone: &Conversation) {
        let card = self.keys().card(self.mailbox).expect("the card is published").clone();
        let mut heading = phone.announce(&mut self.rng);
        heading.written = Era::of(&self.params, self.round());
        let tip = phone.seal(&self.params, &card, heading, "", &mut self.rng);
        assert!(self.store(0, &tip));
    }

    pub fn replies(&mut self, replica: usize, conversation: &mut Conversation) -> Vec<String> {
        self.letters(replica, conversation)
            .into_iter()
            .filter_map(|letter| Some(letter.reply?.text))
            .collect()
    }

    /// Whether any file of a node holds these bytes.
    pub fn disk_holds(&mut self, node: impl Into<Node>, bytes: &[u8]) -> bool {
        files(self.world.disk(node))
            .iter()
            .any(|(_, file)| file.windows(bytes.len()).any(|window| window == bytes))
    }
}

pub fn files(disk: &mut dyn lanternwire_machine::Disk) -> Vec<(String, Vec<u8>)> {
    let names = disk.list().unwrap();
    let read = |name: String| {
        let len = disk.size(&name).unwrap().unwrap() as usize;
        (name.clone(), disk.read(&name, 0, len).unwrap())
    };
    names.into_iter().map(read).collect()
}
