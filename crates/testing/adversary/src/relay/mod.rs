//! Hostile relays: the honest relay with a cheating mixer, behind a filter on its links.
//!
//! Every hostile relay shields its colluders: it adds no loops that would test them, and neither
//! takes nor passes on a proof against them.

mod divert;
mod forge;
mod links;
mod mixer;
mod obstruct;
mod plan;
mod pleas;
mod slow;
mod stall;
mod starve;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};

use lanternwire_machine::{Action, Awake, Duration, Input, Io, Machine, Steady, lock};
use lanternwire_protocol::wire::{Message, Pong};
use lanternwire_protocol::{
    BatchId, Epoch, Hop, Identity, Listing, Receipt, Round, Signed, bulk, codec,
};
use lanternwire_relay::{Config, Error, Relay};
pub use mixer::Score;
use mixer::{Cheat, SharedCheat};
pub use plan::{Behaviour, Plan};

pub struct HostileRelay {
    relay: Relay,
    /// Its worker mixes with this, which has a copy of the plan.
    cheat: Arc<Mutex<Cheat>>,
    plan: Plan,
    identity: Identity,
    /// The batches that it has picked to cheat on as a whole.
    picked: BTreeSet<BatchId>,
    /// Its own receipts, if it will want them for false verdicts.
    receipts: BTreeMap<BatchId, Signed<Receipt>>,
    /// A second receipt that waits for an honest hop to have seen the first.
    unshown: Option<Signed<Receipt>>,
    /// Messages to be sent later, in order.
    held: BTreeMap<Steady, Vec<Action>>,
    /// The honest relay's awake clock stands still while a batch is held back, so that it
    /// doesn't blame the next hop. This is how far behind that clock is, and its last true reading.
    stalled: (Duration, Awake),
    /// The last round in which it did what it does once a round.
    round: Option<Round>,
    spell: stall::Spell,
    /// The epochs in which it has drained, and the last round of each drain.
    lapses: BTreeMap<Epoch, Round>,
}

impl HostileRelay {
    pub fn open(config: Config, plan: Plan, io: &mut Io) -> Result<Self, Error> {
        let (identity, cheat) = (config.identity.clone(), Cheat::new(plan.clone(), io.rng));
        let cheat = Arc::new(Mutex::new(cheat));
        Ok(Self {
            relay: Relay::with_mixer(config, SharedCheat(cheat.clone()), io)?,
            cheat,
            plan,
            identity,
            picked: BTreeSet::new(),
            receipts: BTreeMap::new(),
            unshown: None,
            held: BTreeMap::new(),
            stalled: (Duration::ZERO, io.now.awake),
            round: None,
            spell: None,
            lapses: BTreeMap::new(),
        })
    }

    /// Changes when it cheats, for a caller that learns its schedule after the start.
    pub fn set_rounds(&mut self, rounds: Range<Round>) {
        self.cheat().plan.rounds = rounds.clone();
        self.plan.rounds = rounds;
    }

    /// Changes its orders, for a caller that waits to see where it is placed.
    pub fn set_plan(&mut self, plan: Plan) {
        self.cheat().plan = plan.clone();
        self.plan = plan;
    }

    pub fn set_part_packets(&mut self, packets: usize) {
        self.relay.set_part_packets(packets);
    }

    pub fn drain(&mut self) {
        self.relay.drain();
    }

    pub fn drain_in_haste(&mut self) {
        self.relay.drain_in_haste();
    }

    pub fn retire(&mut self) {
        self.relay.retire();
    }

    pub fn score(&self) -> Score {
        self.cheat().score
    }

    /// The rounds of the batches in which it has cheated since the last call.
    pub fn take_offences(&mut self) -> BTreeSet<Round> {
        std::mem::take(&mut self.cheat().untold)
    }

    /// It must be let go before the next call.
    fn cheat(&self) -> MutexGuard<'_, Cheat> {
        lock(&self.cheat)
    }

    fn obstructs(&self) -> bool {
        self.plan.behaviour.obstructs()
    }

    /// Runs the honest relay, and filters what it does.
    fn run<T>(&mut self, io: &mut Io, work: impl FnOnce(&mut Relay, &mut Io) -> T) -> T {
        if self.plan.is_dormant() {
            return work(&mut self.relay, io);
        }
        let (behind, last) = &mut self.stalled;
        let passed = io.now.awake - std::mem::replace(last, io.now.awake);
        let behaviour = self.plan.behaviour;
        if matches!(
            behaviour,
            Behaviour::LateForward | Behaviour::Dawdle | Behaviour::GrantAndStall
        ) && !self.held.is_empty()
        {
            *behind += passed;
        }
        let mut now = io.now;
        now.awake.0 = now.awake.0.saturating_sub(*behind);
        let mut actions = Vec::new();
        let done = work(
            &mut self.relay,
            &mut Io { now, disk: io.disk, rng: io.rng, actions: &mut actions },
        );
        for action in actions {
            let action = if self.obstructs() { self.twist(action, io) } else { Some(action) };
            action.into_iter().for_each(|action| self.filter(action, io));
        }
        done
    }
}

impl HostileRelay {
    /// An entry that takes no proof against its own side doesn't let the witnesses' listing close it either.
    fn overlook_listing(&self, input: &mut Input) {
        let (Input::Peer { bytes, .. }, false) = (input, self.plan.is_dormant()) else {
            return;
        };
        let Ok(mut message) = bulk::decode(bytes) else { return };
        let (Message::Bulletin(one) | Message::Pong(Pong { bulletin: Some(one), .. })) =
            &mut message
        else {
            return;
        };
        let is_own = |listing: &mut Listing| {
            self.own_batch(listing.round)
                .is_some_and(|(batch, hop)| hop == Hop::ENTRY && listing.closed.has(batch.cascade))
        };
        if !self.obstructs() && one.body.listings.extract_if(.., is_own).count() > 0 {
            *bytes = codec::encode(&message);
        }
    }
}

impl Machine for HostileRelay {
    fn handle(&mut self, mut input: Input, io: &mut Io) {
        self.overlook_listing(&mut input);
        if self.obstructs() && self.blocks(&input) {
            return;
        }
        if let (Input::Peer { bytes, .. }, true) = (&mut input, self.obstructs())
            && let Some(sifted) = bulk::decode(bytes).ok().and_then(|message| self.sift(&message))
        {
            *bytes = sifted;
        }
        if self.plan.is_dormant() || self.hears(&input, io) {
            self.run(io, |relay, io| relay.handle(input, io));
        }
    }

    fn poll(&mut self, io: &mut Io) -> Duration {
        let round = self.relay.follower().round(io.now);
        if self.round.replace(round) != Some(round) {
            self.refuse_nothing(round, io);
            self.feign_deafness(round, io);
            for bytes in self.drains(round, io) {
                let from = self.identity.id();
                self.run(io, |relay, io| relay.handle(Input::Peer { from, bytes }, io));
            }
        }
        let wait = self.run(io, |relay, io| relay.poll(io));
        while let Some(due) = self.held.first_entry().filter(|due| *due.key() <= io.now.steady) {
            io.actions.extend(due.remove());
        }
        self.held.first_key_value().map_or(wait, |(at, _)| wait.min(*at - io.now.steady))
    }

    fn status(&self) -> serde_json::Value {
        let (mut status, score) = (self.relay.status(), self.score());
        status["harmed"] = score.harmed.into();
        status["offences"] = score.offences.into();
        status["first_offence"] = score.first.map(|round| round.0).into();
        status
    }
}
