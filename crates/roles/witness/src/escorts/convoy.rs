//! This witness's turn as one cascade's escort, up to the first batch that is lost.
//!
//! Nothing is passed on unchecked or unmetered: a relay stops reading a server that sends it junk
//! or too much, and would then seem late.

use std::collections::{BTreeMap, VecDeque};

use lanternwire_evidence::{BadClaim, BadTrail, Objection, check_evidence};
use lanternwire_machine::{Allowance, Awake, Bytes, Duration, Io, NodeId, Now};
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{
    BatchId, Evidence, Forwarded, HOPS, Hop, Roster, Round, Schedule, Summons, bulk, codec,
};
use lanternwire_relay::subject;

use super::Loss;
use super::doorman::Doorman;
use super::journey::Journey;
use crate::event::Event;
use crate::freight::largest;
use crate::loops::Sign;
use crate::station::Station;

/// How often in a round the turns are timed, and how many of those pass between two summonses.
const TICKS_A_ROUND: u32 = 16;
const TICKS_A_SUMMONS: u32 = 8;
/// In a round, a hop may send this many times the largest batch: one for the batch, one for the
/// answers and lists, and one for its door.
const ROUND_BYTES: usize = 3;
/// The messages from one hop that may wait for another's.
const PREMATURE: usize = 64;

pub struct Convoy {
    roster: Roster,
    summons: Summons,
    duty: Duty,
    /// The first round that every hop has been summoned for in good time.
    first: Option<Round>,
    journeys: BTreeMap<BatchId, Journey>,
    /// The first word against each batch, which may come before the batch does.
    objections: BTreeMap<BatchId, (Hop, Objection)>,
    premature: [VecDeque<(BatchId, Message, Bytes)>; HOPS],
    doorman: Doorman,
    spent: Allowance<Hop>,
    /// When something long last moved, to or from one of the five.
    moved: Option<Awake>,
    next_tick: (Awake, u32),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Duty {
    On,
    /// The witness is too busy to summon.
    Resting,
    /// It has lost a batch, or a later level has begun. It only carries what is under way.
    Off,
}

impl Convoy {
    pub fn new(roster: Roster, summons: Summons) -> Self {
        Self {
            duty: Duty::On,
            first: None,
            journeys: BTreeMap::new(),
            objections: BTreeMap::new(),
            premature: Default::default(),
            doorman: Doorman::default(),
            spent: Allowance::new((ROUND_BYTES * largest(&roster.params) + bulk::PIECE) as u64),
            moved: None,
            next_tick: Default::default(),
            roster,
            summons,
        }
    }

    pub fn is_on_duty(&self) -> bool {
        self.duty == Duty::On
    }

    /// Hops that have seen a later level answer through another seat, so nothing more counts.
    pub fn stand_down(&mut self) {
        self.duty = Duty::Off;
    }

    /// Once a round. Returns whether it still has anything to carry.
    pub fn renew(&mut self, round: Round, is_busy: bool) -> bool {
        let is_recent = |batch: &BatchId| round <= Schedule::last_wait(batch.round);
        self.journeys.retain(|batch, _| is_recent(batch));
        self.objections.retain(|batch, _| is_recent(batch));
        self.premature.iter_mut().for_each(|one| one.retain(|(batch, ..)| is_recent(batch)));
        self.spent.renew();
        self.doorman.renew(round);
        if self.duty != Duty::Off {
            self.duty = if is_busy { Duty::Resting } else { Duty::On };
            if is_busy {
                (self.first, self.doorman, self.next_tick.1) = Default::default();
            }
        }
        self.duty != Duty::Off || is_recent(&self.summons.batch)
    }

    fn relays(&self) -> impl Iterator<Item = NodeId> + use<> {
        self.roster.cascades[usize::from(self.summons.batch.cascade)]
            .each_ref()
            .map(|one| one.id)
            .into_iter()
    }

    fn is_judged(&self, round: Round) -> bool {
        self.is_on_duty() && self.first.is_some_and(|first| first <= round)
    }

    /// The batch's journey, if its round has been summoned and it can still come back.
    fn journey(&mut self, batch: BatchId, now: Round) -> Option<&mut Journey> {
        if !self.journeys.contains_key(&batch) {
            let is_current =
                batch.round <= self.summons.batch.round && now <= Schedule::last_wait(batch.round);
            let ahead =
                self.journeys.values().filter(|one| one.ended.is_none()).map(Journey::bytes);
            let journey = Journey::new(&self.roster, batch, ahead.sum()).filter(|_| is_current)?;
            self.journeys.insert(batch, journey);
        }
        self.journeys.get_mut(&batch)
    }

    pub fn take(
        &mut self,
        sender: NodeId,
        (outer, whole): (Forwarded, Bytes),
        station: &Station,
        io: &mut Io,
    ) -> Option<Event> {
        let Forwarded { batch, from, to, message } = outer;
        if self.roster.relay(&batch, from).ok()?.id != sender
            || !self.spent.take(from, whole.len() as u64)
        {
            return None;
        }
        let Some(message) = bulk::decode(&message).ok().filter(|one| subject(one) == Some(batch))
        else {
            return Some(Event::Forged(sender));
        };
        let receiver = match &message {
            Message::Private(signal) => {
                let taken =
                    self.doorman.take((from, to), (signal, whole), &self.roster, station, io);
                return taken.is_none().then_some(Event::Forged(sender));
            }
            Message::Batch(_) => from.next(),
            Message::Answers(_) => from.previous(),
            Message::Progress(_) => Some(to),
            // Statements and reminders also go direct.
            _ => return None,
        };
        if receiver != Some(to) {
            return Some(Event::Forged(sender));
        }
        self.journey(batch, station.round)?;
        let waiting = &mut self.premature[from.index()];
        let held: usize = waiting.iter().map(|(.., whole)| whole.len()).sum();
        let is_premature = self.journeys[&batch].is_premature(&message);
        if is_premature && (waiting.len() >= PREMATURE || held > largest(&self.roster.params)) {
            return None;
        }
        waiting.push_back((batch, message, whole));
        self.work(batch, station, io)
    }

    /// Takes each of a batch's waiting messages that can now be checked.
    fn work(&mut self, batch: BatchId, station: &Station, io: &mut Io) -> Option<Event> {
        let (journey, mut event) = (self.journeys.get_mut(&batch)?, None);
        let left = station.follower.clock().until(batch.round + 1, io.now);
        let is_early = left > self.roster.params.schedule().nudge();
        while let Some((hop, at)) = Hop::all().find_map(|hop| {
            let is_ripe = |(of, message, _): &(BatchId, Message, Bytes)| {
                *of == batch && !journey.is_premature(message)
            };
            Some((hop, self.premature[hop.index()].iter().position(is_ripe)?))
        }) {
            let (_, message, whole) = self.premature[hop.index()].remove(at)?;
            match journey.take(hop, (message, whole), is_early, io) {
                Ok(()) => {}
                Err(BadTrail::Conflict(evidence)) => event = Some(Event::Conflict(*evidence)),
                Err(_) => {
                    _ = event.get_or_insert(Event::Forged(self.roster.relay(&batch, hop).ok()?.id))
                }
            }
        }
        event
    }

    pub fn hear(&mut self, evidence: &Evidence, io: &mut Io) -> Result<(), BadClaim> {
        let (batch, objection) = match evidence {
            Evidence::Notice(one) if one.body.against().is_some() => {
                (one.body.batch, (one.body.hop, Objection::Notice))
            }
            Evidence::Refusal(one) => {
                (one.body.batch, (one.body.hop, Objection::Refusal(one.body.reason)))
            }
            _ => return Ok(()),
        };
        if self.is_judged(batch.round)
            && batch.round <= self.summons.batch.round
            && !self.objections.contains_key(&batch)
        {
            check_evidence(&self.roster, evidence)?;
            self.objections.insert(batch, objection);
            self.object(batch, io.now);
            self.next_tick.0 = io.now.awake;
            // Its own way upstream may be cut.
            let message = codec::encode(&Message::Evidence(evidence.clone()));
            self.relays()
                .take(objection.0.index())
                .for_each(|relay| io.send(relay, message.clone()));
        }
        Ok(())
    }

    fn object(&mut self, batch: BatchId, now: Now) {
        let of_round = self.journeys.iter().filter(|(other, _)| other.round == batch.round);
        let packets: usize = of_round.map(|(_, journey)| journey.packets()).sum();
        let may_not_fit = packets > self.roster.params.max_packets(0)
            || self.moved.is_some_and(|at| now.awake - at < self.roster.params.round());
        if let Some((journey, objection)) =
            self.journeys.get_mut(&batch).zip(self.objections.get(&batch))
        {
            journey.object(*objection, may_not_fit, now);
        }
    }

    pub fn read_sign(&mut self, sign: &Sign) {
        if self.is_judged(sign.batch().round) {
            self.doorman.read_sign(sign, &self.roster);
        }
    }

    pub fn moved(&mut self, peer: NodeId, now: Now) {
        if self.relays().any(|relay| relay == peer) {
            self.moved = Some(now.awake);
            self.journeys.values_mut().for_each(|journey| journey.moved(now));
        }
    }

    /// `drained` says that the entry may be closed for a mate that has left.
    pub fn poll(
        &mut self,
        drained: bool,
        station: &Station,
        io: &mut Io,
    ) -> (Duration, Option<Loss>) {
        let (now, round) = (io.now, station.round);
        if station.follower.running(round).epoch > self.roster.epoch {
            self.stand_down();
        }
        if !self.is_on_duty() {
            return (Duration::MAX, None);
        }
        if now.awake < self.next_tick.0 {
            return (self.next_tick.0 - now.awake, None);
        }
        let tick = self.roster.params.round() / TICKS_A_ROUND;
        if self.next_tick.1.is_multiple_of(TICKS_A_SUMMONS) {
            self.summons.batch.round = self.roster.starts.max(round) + 2;
            self.first.get_or_insert(self.roster.starts.max(round + 1));
            let message = codec::encode(&Message::Summons(Box::new(self.summons.clone())));
            self.relays().for_each(|relay| io.send(relay, message.clone()));
        }
        self.next_tick = (now.awake + tick, self.next_tick.1.wrapping_add(1));
        let loss = self.find_loss(drained, station, now);
        self.duty = if loss.is_some() { Duty::Off } else { Duty::On };
        (tick, loss)
    }

    fn find_loss(&mut self, drained: bool, station: &Station, now: Now) -> Option<Loss> {
        let (first, ended) = (self.first?, station.round - 1);
        for part in (0..self.doorman.parts(ended).max(1)).filter(|_| first <= ended && !drained) {
            let batch = BatchId { round: ended, part, ..self.summons.batch };
            self.journey(batch, station.round)?.start(now);
        }
        // An entry that objects to a batch has made one.
        for (batch, (hop, _)) in self.objections.clone() {
            if hop == Hop::ENTRY {
                self.journey(batch, station.round);
            }
            self.object(batch, now);
        }
        let judged = self.journeys.iter_mut().filter(|(batch, _)| first <= batch.round);
        for (batch, journey) in judged {
            if journey.is_lost(now) {
                return Some(Loss {
                    batch: *batch,
                    culprit: journey.culprit(),
                    may_be_slow: journey.may_be_long(),
                });
            }
        }
        let judged: Vec<_> =
            self.journeys.iter().filter(|(batch, _)| first <= batch.round).collect();
        let round = self.doorman.find_fault(&judged, drained, station, now)?;
        Some(Loss {
            batch: BatchId { round, ..self.summons.batch },
            culprit: Some(Hop::ENTRY),
            may_be_slow: false,
        })
    }
}
