//! One escorted batch, in quarters of a round, for the shipped rule that says who lost it.
//!
//! Hostile hops give anything that they could have to the escort or straight to a neighbour, at any
//! time or never, and object whenever they like. An honest hop reads what it is sent within a
//! quarter. One hop and the escort may each pause.

use std::time::Duration;

use lanternwire_evidence::{Objection, Passage, Turn};
use lanternwire_protocol::{Hop, Owed, Params};
use stateright::{Model, Property};

const ROUND: u8 = 4;
/// A hop pauses for half a round, and the escort for longer than a turn.
const PAUSES: (u8, u8) = (2, 4);

pub const NOT_LATE: &str = "no honest relay is reported as late";
pub const PINNED: &str = "an escort that never paused names a relay for every lost batch";

#[derive(Clone, Copy, Debug)]
pub struct Escorted {
    pub hops: u8,
    /// A rule to leave out, to show that the checks can fail.
    pub without: Option<EscortRule>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EscortRule {
    /// A hop sends through the escort even what reached it by another way.
    EveryHopSummoned,
    /// The entry passes the escort each receipt that it learns of.
    EntryShowsReceipts,
    /// A notice isn't false if the escort's own pause may have caused it.
    OwnPausesExcuse,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Scene {
    relays: Vec<Relay>,
    /// What has been sent to the escort: a bit for each receipt, and the furthest turn that is done.
    receipts: u8,
    done: u8,
    objector: Option<u8>,
    /// The escort's view: the receipts that it has checked, and each turn's step and times.
    chain: u8,
    turns: Vec<(u8, u8, u8)>,
    paused: u8,
    has_paused: (bool, bool),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Relay {
    hostile: bool,
    /// What it has been sent, and what it has read.
    sent: Mail,
    read: Mail,
    /// Whether it has had unread mail for a quarter.
    is_due: bool,
    /// Whether the batch reached it by another way first.
    is_bypassed: bool,
    waited: u8,
    paused: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Mail {
    batch: bool,
    receipts: u8,
    answers: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Move {
    Tick,
    Read(u8),
    /// The mailboxes answer, or the exit gives up on them.
    Deliver,
    Object(u8),
    Pause(Option<u8>),
    /// A hostile hop's, each with whether it goes to the escort.
    Batch(u8, bool),
    Receipts(u8, bool),
    Answers(u8, bool),
}

impl Escorted {
    fn exit(&self) -> u8 {
        self.hops - 1
    }

    fn keeps(&self, rule: EscortRule) -> bool {
        self.without != Some(rule)
    }

    /// The receipts that exist. A hostile hop can get its batch by asking for it.
    fn signed(&self, scene: &Scene) -> u8 {
        scene.relays.iter().take_while(|relay| relay.hostile || relay.read.batch).count() as u8
    }

    fn has_answers(&self, scene: &Scene, hop: u8) -> bool {
        let later = &scene.relays[usize::from(hop)..];
        self.signed(scene) == self.hops && later.iter().all(|one| one.hostile || one.read.answers)
    }

    /// How long an honest hop waits before it objects or, at the exit, returns.
    fn patience(&self, hop: u8, relay: &Relay) -> Option<u8> {
        match relay.read {
            _ if relay.hostile || relay.read.answers => None,
            Mail { batch: false, .. } => (hop == 1).then_some(2 * ROUND),
            Mail { receipts, .. } => Some((receipts - hop) * ROUND),
        }
    }

    fn read(&self, scene: &mut Scene, hop: u8) {
        let relay = &mut scene.relays[usize::from(hop)];
        relay.sent.receipts = relay.sent.receipts.max(hop + 1);
        relay.sent.answers &= relay.sent.receipts == self.hops;
        let (before, now) = (std::mem::replace(&mut relay.read, relay.sent), relay.sent);
        (relay.is_due, relay.waited) = (false, if now == before { relay.waited } else { 0 });
        if relay.is_bypassed && !self.keeps(EscortRule::EveryHopSummoned) {
            return;
        }
        let shown =
            if hop > 0 || self.keeps(EscortRule::EntryShowsReceipts) { now.receipts } else { 1 };
        scene.receipts |= (1 << shown) - (1 << hop);
        if hop < self.exit() {
            self.hand_in(scene, hop, Owed::Batch);
        }
        if now.answers && hop > 0 {
            self.hand_in(scene, hop, Owed::Return);
        }
    }

    fn hand_in(&self, scene: &mut Scene, hop: u8, owed: Owed) {
        scene.receipts |= if owed == Owed::Batch { (2 << hop) - 1 } else { 0 };
        scene.done =
            scene.done.max(if owed == Owed::Batch { hop + 1 } else { 2 * self.hops - hop });
    }

    /// The escort's work, which takes no time.
    fn escort(&self, scene: &mut Scene) {
        scene.chain = scene.receipts.trailing_ones() as u8;
        let step = match scene.chain == self.hops {
            true => scene.done.max(self.hops),
            false => scene.done.min(scene.chain).max(scene.chain.saturating_sub(1)),
        };
        for (hop, relay) in (0..).zip(&mut scene.relays) {
            relay.sent.batch |= hop == step;
            relay.sent.answers |= step > self.hops && hop == 2 * self.hops - 1 - step;
            relay.sent.receipts =
                relay.sent.receipts.max(if hop < scene.chain { scene.chain } else { 0 });
        }
        if scene.turns.last().is_none_or(|last| last.0 < step) {
            // Of a turn that ended in time, all that matters is whether some of it was excused.
            let was_excused = scene.turns.iter().any(|turn| turn.2 > 0);
            scene.turns = vec![(0, 0, was_excused.into()), (step, 0, 0)];
        }
    }

    fn is_back(&self, scene: &Scene) -> bool {
        scene.turns.last().is_some_and(|last| last.0 == 2 * self.hops - 1)
    }

    fn passage(&self, scene: &Scene) -> Passage {
        let time = |quarters: u8| Params::default().round() * quarters.into() / ROUND.into();
        let turn = |&(step, counted, excused): &(u8, u8, u8)| {
            let (at, owed) = match step {
                _ if step < self.exit() => (step, Owed::Batch),
                _ if step < self.hops => (step, Owed::Receipt),
                _ => (2 * self.hops - 1 - step, Owed::Return),
            };
            let excused = time(if self.keeps(EscortRule::OwnPausesExcuse) { excused } else { 0 });
            Turn { hop: hop(at), owed, transit: Duration::ZERO, counted: time(counted), excused }
        };
        let objection = scene.objector.map(|by| (hop(by), Objection::Notice));
        Passage { turns: scene.turns.iter().map(turn).collect(), objection, ..Passage::default() }
    }

    /// `None` while the batch may yet come back. An overrun is judged at once.
    fn finding(&self, scene: &Scene) -> Option<Option<Hop>> {
        let culprit = self.passage(scene).culprit(&Params::default().schedule(), hop(self.exit()));
        (scene.paused == 0 && (culprit.is_some() || scene.objector.is_some())).then_some(culprit)
    }
}

fn hop(index: u8) -> Hop {
    Hop::new(index.into()).expect("a cascade has no more hops")
}

impl Model for Escorted {
    type State = Scene;
    type Action = Move;

    fn init_states(&self) -> Vec<Scene> {
        let scene = |hostile: u8| {
            let relay = |hop| Relay { hostile: hostile >> hop & 1 == 1, ..Relay::default() };
            let mut scene =
                Scene { relays: (0..self.hops).map(relay).collect(), ..Scene::default() };
            self.escort(&mut scene);
            scene
        };
        (0..1 << self.hops).map(scene).collect()
    }

    fn actions(&self, scene: &Scene, moves: &mut Vec<Move>) {
        if self.finding(scene).is_some() || scene.relays[0].read.answers {
            return;
        }
        let mut may_tick = !self.is_back(scene) || !scene.relays[0].hostile;
        moves.extend((!scene.has_paused.1).then_some(Move::Pause(None)));
        for (hop, relay) in (0..).zip(&scene.relays).filter(|(_, relay)| relay.paused == 0) {
            if relay.hostile {
                moves.extend(scene.objector.is_none().then_some(Move::Object(hop)));
                for escorted in [false, true].into_iter().filter(|_| hop < self.signed(scene)) {
                    moves.extend((hop < self.exit()).then_some(Move::Batch(hop, escorted)));
                    moves.extend((hop > 0).then_some(Move::Receipts(hop, escorted)));
                    moves.extend(
                        (hop > 0 && self.has_answers(scene, hop))
                            .then_some(Move::Answers(hop, escorted)),
                    );
                }
                continue;
            }
            let is_out = self.patience(hop, relay).is_some_and(|most| relay.waited >= most);
            let is_delivering = hop == self.exit() && relay.read.batch && !relay.read.answers;
            let must_object = is_out && !is_delivering && !relay.is_due && scene.objector.is_none();
            moves.extend((relay.sent.batch && relay.sent != relay.read).then_some(Move::Read(hop)));
            moves.extend(is_delivering.then_some(Move::Deliver));
            moves.extend(must_object.then_some(Move::Object(hop)));
            moves.extend((!scene.has_paused.0).then_some(Move::Pause(Some(hop))));
            may_tick &= !(relay.is_due || must_object || is_delivering && is_out);
        }
        moves.extend(may_tick.then_some(Move::Tick));
    }

    fn next_state(&self, scene: &Scene, chosen: Move) -> Option<Scene> {
        let (mut scene, signed) = (scene.clone(), self.signed(scene));
        let at = usize::from;
        match chosen {
            Move::Tick => {
                for (hop, relay) in (0..).zip(&mut scene.relays) {
                    let is_awake = relay.paused == 0 && !relay.hostile;
                    relay.is_due |= is_awake && relay.sent.batch && relay.sent != relay.read;
                    relay.waited += u8::from(is_awake && self.patience(hop, relay).is_some());
                    relay.paused = relay.paused.saturating_sub(1);
                }
                let is_back = self.is_back(&scene);
                if let Some((_, counted, excused)) = scene.turns.last_mut().filter(|_| !is_back) {
                    *if scene.paused > 0 { excused } else { counted } += 1;
                }
                scene.paused = scene.paused.saturating_sub(1);
            }
            Move::Read(hop) => self.read(&mut scene, hop),
            Move::Deliver => {
                scene.relays[at(self.exit())].sent.answers = true;
                self.read(&mut scene, self.exit());
            }
            Move::Object(hop) => scene.objector = Some(hop),
            Move::Pause(None) => (scene.paused, scene.has_paused.1) = (PAUSES.1, true),
            Move::Pause(Some(hop)) => {
                (scene.relays[at(hop)].paused, scene.has_paused.0) = (PAUSES.0, true)
            }
            Move::Batch(hop, true) => self.hand_in(&mut scene, hop, Owed::Batch),
            Move::Answers(hop, true) => self.hand_in(&mut scene, hop, Owed::Return),
            Move::Receipts(hop, true) => scene.receipts |= 1 << hop,
            Move::Batch(hop, false) => {
                let next = &mut scene.relays[at(hop) + 1];
                (next.is_bypassed, next.sent.batch) = (next.is_bypassed || !next.sent.batch, true);
            }
            Move::Receipts(hop, false) => {
                let sent = &mut scene.relays[at(hop) - 1].sent;
                sent.receipts = signed.min(sent.receipts.max(hop) + 1).max(sent.receipts);
            }
            Move::Answers(hop, false) => scene.relays[at(hop) - 1].sent.answers = true,
        }
        if scene.paused == 0 && !matches!(chosen, Move::Object(_)) {
            self.escort(&mut scene);
        }
        // Nothing depends on what a hostile hop has been sent.
        let hostile = scene.relays.iter_mut().filter(|relay| relay.hostile);
        hostile.for_each(|relay| *relay = Relay { hostile: true, ..Relay::default() });
        Some(scene)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NOT_LATE, |model: &Self, scene: &Scene| {
                model.finding(scene).flatten().is_none_or(|hop| scene.relays[hop.index()].hostile)
            }),
            Property::always(PINNED, |model: &Self, scene: &Scene| {
                scene.has_paused.1 || model.finding(scene) != Some(None)
            }),
            Property::sometimes("a batch returns", |_, scene: &Scene| scene.relays[0].read.answers),
        ]
    }
}
