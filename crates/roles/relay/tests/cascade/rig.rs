//! A small network of real machines, whose relays take their orders once they are placed.

use std::cell::{Ref, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;

use lanternwire_adversary::relay::{Behaviour, HostileRelay, Plan, Score};
use lanternwire_client::{Ending, Event, Phones, Slot};
use lanternwire_directory::{Authority, Document};
use lanternwire_founding::{Coalition, Spec};
use lanternwire_machine::{Duration, Io};
use lanternwire_mailbox::Mailbox;
use lanternwire_protocol::packet::Sent;
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{HOPS, Identity, Network, NodeId, Params, Roster, Round, Verdict};
use lanternwire_rig::{
    Tips, add_authority, add_desk, add_relay, add_replica, add_witness, found, until,
};
use lanternwire_witness::Witness;
use lanternwire_world::{Fate, Handle, Node, Passing, Place, World};

use crate::tap::Tap;

pub const ROUND: Duration = Duration::from_secs(4);

pub struct Rig {
    pub world: World,
    pub network: Network,
    /// The first epoch's directory. Positions are those of its cascade 0.
    pub roster: Roster,
    pub relays: BTreeMap<NodeId, Handle<HostileRelay>>,
    pub identities: BTreeMap<NodeId, Identity>,
    pub witnesses: Vec<Handle<Witness>>,
    pub authorities: Vec<Handle<Authority>>,
    pub mailboxes: Vec<Node>,
    pub phones: Handle<Phones>,
    pub tally: Tally,
    hostile: BTreeSet<NodeId>,
    tap: Rc<RefCell<Tap>>,
}

/// What became of the phones' packets. A slot counts by its first try, so that rides hide no loss.
#[derive(Debug, Default)]
pub struct Tally {
    pub confirmed: usize,
    pub unconfirmed: usize,
    /// The rounds of those slots.
    pub lost_rounds: BTreeSet<Round>,
    /// The rounds whose batch is known to have failed.
    pub failed_rounds: BTreeSet<Round>,
    pub longest_wait: Duration,
    /// Accepted tries, by how they ended.
    pub damaged: usize,
    pub batch_failed: usize,
    pub slice_failed: usize,
    pub unexplained: usize,
    pub in_failed_slices: Vec<Arc<Sent>>,
    pub traced: Vec<Verdict>,
    /// The accepted first tries that are open, each with whether its ride has overtaken it.
    open: BTreeMap<Slot, bool>,
}

pub fn params() -> Params {
    Params {
        epoch_rounds: 40,
        slot_rounds: 2,
        lanes: 2,
        witness_loops: 1,
        relay_loops: 2,
        ..Params::default()
    }
}

impl Rig {
    /// Two cascades, with traffic flowing.
    pub fn new(seed: u64) -> Self {
        Self::with(seed, params(), 10, 12)
    }

    pub fn with(seed: u64, params: Params, relays: usize, phones: u32) -> Self {
        let (mut world, coalition) = found(Spec::named(params, 4, relays, 1), seed);
        let network = coalition.network.clone();
        let tap = Rc::new(RefCell::new(Tap::default()));
        let watcher = tap.clone();
        world.watch(move |passing| watcher.borrow_mut().see(passing));
        let config = lanternwire_client::Config {
            phones,
            ..lanternwire_client::Config::new(network.clone())
        };
        let mut rig = Self {
            phones: world.add(Place::default(), move |io| Phones::open(config.clone(), io)),
            roster: Roster::founding(&network),
            relays: BTreeMap::new(),
            identities: coalition
                .relays
                .iter()
                .chain(coalition.authorities.iter().map(|keys| &keys.witness))
                .chain([&coalition.newsrooms[0].root])
                .map(|one| (one.id(), one.clone()))
                .collect(),
            witnesses: Vec::new(),
            authorities: Vec::new(),
            mailboxes: Vec::new(),
            tally: Tally::default(),
            hostile: BTreeSet::new(),
            world,
            network,
            tap,
        };
        rig.add_servers(&coalition);
        rig.run_until(30, |rig| rig.document().directory().cascades.len() == relays / HOPS);
        rig.roster = rig.document().verify(&rig.network).unwrap();
        rig.run_until(30, |rig| rig.tally.confirmed > 0);
        rig.run(2);
        rig.tally = Tally::default();
        rig
    }

    fn add_servers(&mut self, coalition: &Coalition) {
        let (world, network) = (&mut self.world, &self.network);
        for (n, identity) in coalition.relays.iter().enumerate() {
            let open = |config, io: &mut Io| HostileRelay::open(config, Plan::dormant(), io);
            self.relays.insert(identity.id(), add_relay(world, coalition, n, open));
        }
        for (seat, keys) in coalition.authorities.iter().enumerate() {
            self.witnesses.push(add_witness(world, coalition, seat, Witness::open));
            self.authorities.push(add_authority(world, network, keys, Authority::open));
        }
        let newsroom = &coalition.newsrooms[0];
        for identity in &newsroom.replicas {
            self.mailboxes.push(add_replica(world, network, identity, Mailbox::open).0);
        }
        add_desk(world, network, &newsroom.root, 0, &Tips::default());
    }

    pub fn id(&self, hop: usize) -> NodeId {
        self.roster.cascades[0][hop].id
    }

    pub fn at(&self, hop: usize) -> Handle<HostileRelay> {
        self.relays[&self.id(hop)]
    }

    pub fn status(&self, hop: usize) -> serde_json::Value {
        self.world.status(self.at(hop))
    }

    pub fn score(&self, hop: usize) -> Score {
        self.world.get(self.at(hop)).unwrap().score()
    }

    pub fn round(&self) -> Round {
        Round(self.world.elapsed().as_secs() / ROUND.as_secs())
    }

    pub fn tap(&self) -> Ref<'_, Tap> {
        self.tap.borrow()
    }

    pub fn meddle(&mut self, meddler: impl FnMut(&Passing, &Message) -> Fate + 'static) {
        self.tap.borrow_mut().meddler = Some(Box::new(meddler));
    }

    /// Loses every message that `lost` picks, on links and on public ports.
    pub fn block(&mut self, lost: impl Fn(&Passing) -> bool + 'static) {
        let tap = self.tap.clone();
        self.world.watch(
            move |passing| if lost(passing) { Fate::Lose } else { tap.borrow_mut().see(passing) },
        );
    }

    /// The newest document that a running witness holds.
    pub fn document(&self) -> Arc<Document> {
        let held = self.witnesses.iter().filter_map(|one| self.world.get(*one));
        let newest = held.map(|one| one.liaison().latest()).max_by_key(|one| one.epoch());
        Arc::new(Document::clone(newest.unwrap()))
    }

    /// Gives orders for the rest of this epoch. All who are given orders in one call collude.
    pub fn corrupt(&mut self, orders: impl IntoIterator<Item = (usize, Plan)>) {
        let orders: Vec<_> = orders.into_iter().collect();
        self.hostile.extend(orders.iter().map(|(hop, _)| self.roster.cascades[0][*hop].id));
        for (hop, plan) in orders {
            let rounds = self.round()..self.roster.due();
            let plan = Plan { rounds, colluders: self.hostile.clone(), ..plan };
            self.world.with(self.at(hop), |relay, _| relay.set_plan(plan));
        }
    }

    pub fn corrupt_one(&mut self, hop: usize, behaviour: Behaviour) {
        self.corrupt([(hop, Plan::new(behaviour))]);
    }

    pub fn run_for(&mut self, time: Duration) {
        self.world.run_for(time);
        let events = self.world.with(self.phones, |phones, _| phones.events().collect::<Vec<_>>());
        events.unwrap().into_iter().for_each(|event| self.tally.count(event));
    }

    pub fn run(&mut self, rounds: u32) {
        self.run_for(ROUND * rounds);
    }

    /// Runs to this long after the start of the next round.
    pub fn run_into_round(&mut self, time: Duration) {
        self.run_for(ROUND * (self.round().0 as u32 + 1) + time - self.world.elapsed());
    }

    #[track_caller]
    pub fn run_until(&mut self, most_rounds: u32, done: impl Fn(&Self) -> bool) {
        let happened = until(self, (4 * most_rounds).into(), |rig| rig.run_for(ROUND / 4), done);
        assert!(happened, "it didn't happen in {most_rounds} rounds: {:?}", self.tally);
    }

    /// Runs until the next document is agreed.
    pub fn next_document(&mut self) -> Arc<Document> {
        let epoch = self.document().epoch();
        self.run_until(self.network.genesis().params.epoch_rounds as u32 + 10, |rig| {
            rig.document().epoch() > epoch
        });
        self.document()
    }

    /// Runs past any repairs.
    pub fn next_draw(&mut self) -> Arc<Document> {
        let mut documents = std::iter::repeat_with(|| self.next_document());
        documents.find(|one| !one.record.term.is_repair(one.epoch())).unwrap()
    }

    /// The promises that hold whatever a test does.
    #[track_caller]
    pub fn assert_promises(&self) {
        let (tap, document) = (self.tap(), self.document());
        let honest = |id: &NodeId| !self.hostile.contains(id);
        let mut signed = tap.receipts.iter().chain(&tap.returns);
        assert!(signed.all(|((id, _), all)| all.len() == 1 || !honest(id)), "it signed twice");
        assert!(!tap.proofs.keys().chain(&tap.doubled).any(honest), "an honest relay is accused");
        assert!(!document.record.expelled().any(|id| honest(&id)), "an honest relay is expelled");
        assert_eq!(self.tally.unexplained, 0, "a packet was lost silently");
    }

    /// No link is named, even for a moment, but those of these hops, and nobody else is suspended.
    #[track_caller]
    pub fn assert_blame_stops_at(&self, hops: &[usize]) {
        self.assert_promises();
        let cuts = self.tap().named();
        let theirs = |link: &usize| hops.iter().any(|hop| [*hop, hop + 1].contains(link));
        assert!(cuts.iter().all(theirs), "links {cuts:?} are cut because of hops {hops:?}");
        let theirs = |id: NodeId| hops.iter().any(|hop| self.id(*hop) == id);
        assert!(self.document().record.suspended().all(theirs), "a sound relay is suspended");
    }

    /// Links may have been late, but no batch was lost, and nobody is sanctioned.
    #[track_caller]
    pub fn assert_only_late(&self) {
        self.assert_promises();
        let (lost, record) = (self.tap().lost(), &self.document().record);
        assert!(lost.is_empty(), "links {lost:?} lost batches");
        assert_eq!((self.tally.damaged, self.tally.batch_failed), (0, 0), "{:?}", self.tally);
        assert_eq!(
            record.cuts.len() + record.suspended().count() + record.rests.relays().count(),
            0
        );
    }

    /// Slots went unconfirmed in at most this many rounds, and the last three rounds' all got through.
    #[track_caller]
    pub fn assert_loses_at_most(&self, rounds: usize) {
        let lost = &self.tally.lost_rounds;
        let is_over = lost.last().is_none_or(|last| *last + 3 < self.round());
        assert!(self.tally.confirmed > 0 && lost.len() <= rounds && is_over, "{:?}", self.tally);
    }

    /// A slot was lost only with a batch that is known to have failed.
    #[track_caller]
    pub fn assert_loses_only_with_failed_batches(&self) {
        let Tally { lost_rounds, failed_rounds, confirmed, unexplained, .. } = &self.tally;
        let is_sound = *confirmed > 0 && *unexplained == 0 && lost_rounds.is_subset(failed_rounds);
        assert!(is_sound, "{:?}", self.tally);
    }

    /// No accepted packet came to any harm, though slots were turned away in at most this many rounds.
    #[track_caller]
    pub fn assert_only_closed_for(&self, rounds: usize) {
        self.assert_blame_stops_at(&[]);
        self.assert_loses_at_most(rounds);
        let Tally { damaged, batch_failed, slice_failed, .. } = self.tally;
        assert_eq!(damaged + batch_failed + slice_failed, 0, "{:?}", self.tally);
    }

    /// Nothing at all went wrong.
    #[track_caller]
    pub fn assert_spotless(&self) {
        self.assert_only_closed_for(0);
    }
}

impl Tally {
    fn confirm(&mut self, wait: Duration) {
        self.confirmed += 1;
        self.longest_wait = self.longest_wait.max(wait);
    }

    fn lose(&mut self, slot: Slot) {
        self.unconfirmed += 1;
        self.lost_rounds.insert(slot.round);
    }

    fn count(&mut self, event: Event) {
        if let Event::Ended { ending, slot, sent, at } = &event
            && sent.batch.round == slot.round
            && self.open.remove(slot) == Some(true)
        {
            match ending {
                Ending::Answered => self.confirm(ROUND * (at.0 - slot.round.0) as u32),
                _ => self.lose(*slot),
            }
        }
        match event {
            Event::Confirmed { wait, by_ride: false, .. } => self.confirm(wait),
            Event::Confirmed { slot, .. } => match self.open.get_mut(&slot) {
                Some(is_overtaken) => *is_overtaken = true,
                None => self.lose(slot),
            },
            Event::Unconfirmed(slot) => self.lose(slot),
            Event::Accepted { slot, sent, .. } if sent.batch.round == slot.round => {
                self.open.insert(slot, false);
            }
            Event::Traced { verdict, .. } => self.traced.extend(verdict),
            Event::Ended { ending, slot, sent, .. } => match ending {
                Ending::Answered => {}
                Ending::Damaged(_) => self.damaged += 1,
                Ending::Batch(_) => {
                    self.batch_failed += 1;
                    self.failed_rounds.insert(slot.round);
                }
                Ending::SliceFailed => {
                    self.slice_failed += 1;
                    self.in_failed_slices.push(sent);
                }
                Ending::Unexplained => self.unexplained += 1,
            },
            _ => {}
        }
    }
}

/// Runs a case on each of these seeds side by side, and names all that fail.
pub fn on_each(seeds: impl Iterator<Item = u64>, case: impl Fn(u64) + Copy + Send) {
    let failed = std::thread::scope(|scope| {
        let runs = Vec::from_iter(seeds.map(|seed| (seed, scope.spawn(move || case(seed)))));
        Vec::from_iter(runs.into_iter().filter_map(|(seed, run)| run.join().err().map(|_| seed)))
    });
    assert_eq!(failed, [0; 0], "these seeds fail");
}

/// Runs a case at each of these positions.
pub fn at_each(hops: impl IntoIterator<Item = usize>, case: impl Fn(usize)) {
    for hop in hops {
        println!("hop index {hop}");
        case(hop);
    }
}
