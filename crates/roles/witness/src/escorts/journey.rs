//! One escorted batch: whose turn it is, and what each hop is handed.
//!
//! The escort is a hub. It keeps one checked chain, and gives every hop its receipts from that, so
//! a hop can keep nothing from those upstream but its own work.

use lanternwire_evidence::{BadTrail, Chain, Objection, Passage, Turn};
use lanternwire_machine::{Awake, Bytes, Duration, Io, Now, Steady};
use lanternwire_protocol::bulk::{self, PIECE};
use lanternwire_protocol::packet::packet_len;
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{BatchId, Forwarded, HOPS, Hop, Owed, Roster, Schedule, codec};

/// The turns of a journey: four batches out, the exit's receipt, and four sets of answers back.
const TURNS: usize = 2 * HOPS - 1;

pub struct Journey {
    chain: Chain,
    passage: Passage,
    /// The turns that are over.
    step: usize,
    /// When this turn began, and when its count last did. `None` until the round has ended.
    clock: Option<(Steady, Awake)>,
    /// What those ahead of it add to its own bytes.
    ahead: usize,
    /// When the entry was handed the answers.
    pub ended: Option<Steady>,
}

impl Journey {
    pub fn new(roster: &Roster, batch: BatchId, ahead: usize) -> Option<Self> {
        let (chain, passage) = (Chain::new(roster, batch).ok()?, Passage::default());
        Some(Self { chain, passage, step: 0, clock: None, ahead, ended: None })
    }

    pub fn packets(&self) -> usize {
        self.chain.packets(0).map_or(0, <[_]>::len)
    }

    pub fn bytes(&self) -> usize {
        self.packets() * packet_len(&self.chain.roster().params, 0)
    }

    fn schedule(&self) -> Schedule {
        self.chain.roster().params.schedule()
    }

    pub fn transit(&self) -> Duration {
        self.schedule().transit(self.ahead + self.bytes())
    }

    /// Starts the entry's turn.
    pub fn start(&mut self, now: Now) {
        if self.step == 0 && self.clock.is_none() {
            self.begin_turn(now);
        }
    }

    /// Whether a message can't be checked until one from another hop has come.
    pub fn is_premature(&self, message: &Message) -> bool {
        let held = self.chain.receipts().len();
        match message {
            Message::Progress(one) => {
                one.receipts.first().is_some_and(|(first, _)| first.body.hop.index() > held)
            }
            Message::Answers(_) => held < HOPS,
            _ => false,
        }
    }

    /// `whole` is the message as it came, so that megabytes are passed on without a copy.
    /// `is_early` says that the batch's round has a while to run.
    pub fn take(
        &mut self,
        from: Hop,
        (message, whole): (Message, Bytes),
        is_early: bool,
        io: &mut Io,
    ) -> Result<(), BadTrail> {
        let (known, at) = (self.chain.receipts().len(), from.index());
        let (step, to) = match message {
            Message::Batch(batch) if batch.receipts.len() == at + 1 && self.step <= at => {
                self.chain.merge(Chain::take_batch(self.chain.roster(), &batch)?)?;
                (at + 1, from.next())
            }
            Message::Answers(answers) if self.step < 2 * HOPS - at && at > 0 => {
                if self.chain.take_answers(&answers)? != from {
                    return Err(BadTrail::Misplaced);
                }
                (2 * HOPS - at, from.previous())
            }
            Message::Progress(progress) => (self.chain.take_progress(progress).map(|_| 0)?, None),
            _ => return Ok(()),
        };
        let held = self.chain.receipts().len();
        for (hop, next) in Hop::all().zip(Hop::all().skip(1)).take(held.saturating_sub(1)) {
            let Some(first) = Hop::new(known.max(next.index())).filter(|_| held > known) else {
                break;
            };
            self.hand(
                (next, hop),
                codec::encode(&Message::Progress(self.chain.progress_from(first))),
                io,
            );
        }
        to.into_iter().for_each(|to| io.send(self.relay(to), whole.clone()));
        self.passage.is_early |= is_early && held > 0;
        self.advance(step.max(if held == HOPS { HOPS } else { held.saturating_sub(1) }), io.now);
        Ok(())
    }

    fn relay(&self, hop: Hop) -> lanternwire_machine::NodeId {
        self.chain.roster().cascades[usize::from(self.chain.batch().cascade)][hop.index()].id
    }

    fn hand(&self, (from, to): (Hop, Hop), message: Bytes, io: &mut Io) {
        let head = Forwarded { batch: *self.chain.batch(), from, to, message: Bytes::new() };
        io.send(self.relay(to), bulk::encode(&Message::Forwarded(Box::new(head)), &[message]));
    }

    fn advance(&mut self, step: usize, now: Now) {
        if step <= self.step {
            return;
        }
        self.read_clock(now);
        (self.step, self.clock) = (step, None);
        if step == TURNS {
            self.ended = Some(now.steady);
        } else {
            self.begin_turn(now);
        }
    }

    fn begin_turn(&mut self, now: Now) {
        let (hop, owed) = match self.step {
            step if step < HOPS - 1 => (step, Owed::Batch),
            step if step < HOPS => (step, Owed::Receipt),
            step => (TURNS - step, Owed::Return),
        };
        let (counted, excused, transit) = Default::default();
        if let Some(hop) = Hop::new(hop).filter(|_| self.passage.objection.is_none()) {
            self.passage.turns.push(Turn { hop, owed, transit, counted, excused });
            self.clock = Some((now.steady, now.awake));
        }
    }

    fn read_clock(&mut self, now: Now) {
        let transit = self.transit();
        if let (Some((began, since)), Some(turn)) = (self.clock, self.passage.turns.last_mut()) {
            (turn.counted, turn.transit) = (now.awake - since, transit);
            turn.excused = (now.steady - began).saturating_sub(turn.counted);
        }
    }

    pub fn may_be_long(&self) -> bool {
        self.step == 0 || self.ahead + self.bytes() > PIECE / 2
    }

    /// The count starts again while something long moves, unless this batch is known to be short.
    pub fn moved(&mut self, now: Now) {
        let may_be_long = self.may_be_long();
        if let Some((_, since)) = self.clock.as_mut().filter(|_| may_be_long) {
            *since = now.awake;
        }
    }

    /// Nothing that happens later counts against anyone.
    pub fn object(&mut self, objection: (Hop, Objection), may_not_fit: bool, now: Now) {
        if self.passage.objection.is_none() {
            self.read_clock(now);
            (self.passage.objection, self.passage.may_not_fit) = (Some(objection), may_not_fit);
            self.clock = None;
        }
    }

    /// Whether somebody has objected, or a turn is a whole round over its time.
    pub fn is_lost(&mut self, now: Now) -> bool {
        self.read_clock(now);
        let overrun =
            self.passage.turns.last().and_then(|turn| turn.overrun(&self.schedule(), Hop::EXIT));
        self.passage.objection.is_some() || overrun >= Some(self.schedule().patience(0))
    }

    pub fn culprit(&self) -> Option<Hop> {
        self.passage.culprit(&self.schedule(), Hop::EXIT)
    }
}
