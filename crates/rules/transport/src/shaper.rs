//! Who may use a node's line next.
//!
//! The line is first come, first served, and drops what its buffer can't hold. So the node keeps
//! its queue to itself, where it can choose, and lets bytes out a little faster than the line has
//! been seen to carry them. The order is:
//!
//! 1. Small messages and small responses, at once.
//! 2. The cascade's traffic, by its [`Urgency`], and then the message that is nearest its end.
//! 3. The public, which has a quarter of the line while the cascade waits.
//! 4. Answers to other servers' questions.
//!
//! One turn in sixteen goes to the peer that has waited longest, so that none starves. Times here
//! are those of any steady clock, read afresh.

use std::collections::VecDeque;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use lanternwire_machine::NodeId;
use lanternwire_protocol::bulk::{PIECE, Urgency};

use crate::Limits;
use crate::freight::{Frame, LEAST_PIECE, Mark, Outgoing, Rank, SIDES, SMALL};
use crate::gauge::Gauge;
use crate::glut::Glut;
use crate::path::{Echo, Flight, Probe};

/// A piece takes about this long on the line. Each costs both ends a waking.
const PIECE_TIME: f64 = 0.008;

/// A sender that wakes late may make up this much time, and one message owes no more than that.
const CREDIT: Duration = Duration::from_millis(8);
const DEBT: Duration = Duration::from_millis(250);

/// How far one peer's echoes can take a burst ahead of the line's sure rate. So false ones can't
/// fill its buffer, and true ones can still show that it is faster.
const AHEAD: Duration = Duration::from_millis(70);

const FAIR_TURN: u64 = 16;

const PUBLIC_PARTS: u32 = 4;

/// The public is paced until this long after the cascade has last used the line.
const BUSY: Duration = Duration::from_millis(250);

pub struct Shaper {
    gauge: Gauge,
    glut: Glut,
    secret: u64,
    probes: u64,
    turns: u64,
    /// When the line will have carried what it has been given.
    free_at: Duration,
    /// The same at its sure rate.
    surely_free_at: Duration,
    /// Whether a peer is waiting for that, and if so whether with the cascade's traffic.
    waiting: Option<bool>,
    /// When a main connection that has a second way will next be overdue.
    hedges_at: Option<Duration>,
    public_at: Duration,
    busy_until: Duration,
}

/// A peer that has something to send and a connection for it.
pub struct Sender<'a> {
    pub peer: NodeId,
    pub outgoing: &'a mut Outgoing,
    /// Its open side connections, or `None` while the first is being dialled.
    pub sides: Option<usize>,
    pub is_mate: bool,
}

/// Responses that wait for the line.
pub struct Held<T>(VecDeque<(usize, T)>);

/// Frames to write at once, on a side connection or else the main one.
pub struct Release {
    pub peer: NodeId,
    pub side: Option<usize>,
    pub frame: Frame,
    pub probe: Option<Probe>,
}

impl Shaper {
    pub fn new(secret: u64, limits: &Limits) -> Self {
        let (gauge, (glut, probes, turns, waiting, hedges_at)) =
            (Gauge::new(limits.least_line), Default::default());
        let [free_at, surely_free_at, public_at, busy_until] = [Duration::ZERO; 4];
        Self {
            gauge,
            glut,
            secret,
            probes,
            turns,
            free_at,
            surely_free_at,
            waiting,
            hedges_at,
            public_at,
            busy_until,
        }
    }

    /// Follows a charter that has changed the least line.
    pub fn set_least_line(&mut self, least_line: u64) {
        self.gauge.set_least_line(least_line);
    }

    /// All that may go now.
    pub fn release(&mut self, senders: &mut [Sender], now: Duration) -> Vec<Release> {
        let mut released = Vec::new();
        for sender in senders.iter_mut() {
            sender.outgoing.mind_sides(sender.sides, now);
            self.release_unpaced(sender, now, &mut released);
        }
        loop {
            let is_fair = self.turns % FAIR_TURN == FAIR_TURN - 1;
            let ranked = senders.iter_mut().filter_map(|one| Some((self.rank(one, now)?, one)));
            let ranked: Vec<_> = ranked.collect();
            self.waiting = ranked.iter().map(|(rank, _)| rank.urgency < Urgency::Aside).max();
            let oldest = ranked.iter().filter_map(|(rank, _)| rank.spread_since).min();
            let first = ranked.into_iter().min_by_key(|(rank, one)| {
                (is_fair.then_some(one.outgoing.turn), rank.yields_to(oldest), *rank)
            });
            let Some((rank, sender)) = first.filter(|_| self.free_at <= now) else {
                let hedged = senders.iter().filter(|one| one.sides == Some(SIDES));
                let overdue = hedged.filter_map(|one| one.outgoing.path.overdue_at(None));
                self.hedges_at = overdue.filter(|at| *at > now).min();
                return released;
            };
            self.turns += 1;
            sender.outgoing.turn = self.turns;
            if rank.urgency < Urgency::Aside {
                self.busy_until = now + BUSY;
            }
            if sender.outgoing.path.wants_sounding(now) {
                // With no bytes ahead of it, it meets the line's queue and not their connection's.
                let frame = Frame::Probe(self.probe(sender.outgoing, 0, (None, None), now));
                released.push(Release { peer: sender.peer, side: None, frame, probe: None });
            }
            released.push(self.take(sender, true, now));
            self.release_unpaced(sender, now, &mut released);
        }
    }

    /// When to call [`Self::release`] again, if no echo or message comes first.
    pub fn wakes_at(&self) -> Option<Duration> {
        self.waiting.map(|_| self.free_at).into_iter().chain(self.hedges_at).min()
    }

    /// The probe for a new connection, which is empty and so shows the path as it is.
    pub fn greet(&mut self, outgoing: &mut Outgoing, now: Duration) -> Probe {
        outgoing.path = Default::default();
        self.probe(outgoing, 0, (None, None), now)
    }

    pub fn echoed(&mut self, peer: NodeId, outgoing: &mut Outgoing, echo: Echo, now: Duration) {
        let landed = outgoing.path.land(echo, self.gauge.rate(Some(peer)), now);
        outgoing.hedge.confirm(landed.map_or(0, |(flight, _)| flight.behind));
        if outgoing.path.is_near() {
            self.glut.forget(peer);
        } else if let Some((flight, delay)) = landed {
            self.gauge.arrived(peer, flight, delay, outgoing.path.queue, now);
            if flight.side.is_none() {
                self.glut.echoed(peer, outgoing.path.lag, now);
            }
        }
    }

    /// All the time for which the line's way in has been full.
    pub fn full_for(&mut self, now: Duration) -> Duration {
        self.glut.total(now)
    }

    /// Whether a response waits for its turn. A placard or an answer doesn't, since a phone goes to another
    /// seat if that is late.
    pub fn holds(len: usize) -> bool {
        len > SMALL
    }

    /// When the first held response may be written.
    fn answers_at(&self) -> Duration {
        self.public_at.min(self.busy_until)
    }

    /// Takes the turn for a held response, if it has come.
    fn answer(&mut self, len: usize, now: Duration) -> bool {
        let is_due = now >= self.answers_at();
        if is_due && now < self.busy_until {
            let takes = self.charge(None, self.gauge.queue(now), len, now);
            let parts = if self.waiting == Some(true) { PUBLIC_PARTS } else { 1 };
            self.public_at = self.public_at.max(now.saturating_sub(CREDIT)) + takes * parts;
        }
        is_due
    }

    fn rank(&self, sender: &mut Sender, now: Duration) -> Option<Rank> {
        let rank = sender.outgoing.rank(sender.sides, sender.is_mate)?;
        let rate = self.gauge.rate(Some(sender.peer));
        let Outgoing { path, padding, .. } = sender.outgoing;
        let has_room = rank.is_short() || path.has_room(rate, now);
        (has_room && (!rank.is_padding() || padding.may_go(path, now))).then_some(rank)
    }

    fn release_unpaced(&mut self, sender: &mut Sender, now: Duration, to: &mut Vec<Release>) {
        while sender.outgoing.is_small_next()
            || sender.outgoing.path.is_near() && sender.outgoing.rank(sender.sides, true).is_some()
        {
            to.push(self.take(sender, false, now));
        }
    }

    fn take(&mut self, sender: &mut Sender, is_paced: bool, now: Duration) -> Release {
        let (peer, outgoing) = (sender.peer, &mut *sender.outgoing);
        let fits = (self.gauge.rate(Some(peer)) * PIECE_TIME) as usize;
        let size = if is_paced { fits.clamp(LEAST_PIECE, PIECE) } else { PIECE };
        let (side, frame, len) = outgoing.next(sender.sides, size);
        let is_probed = is_paced
            || side.is_some()
            || matches!(frame, Frame::Numbered(..))
            || !outgoing.path.is_near() && outgoing.path.wants_probe(now);
        // A near peer's late echo shows that it is busy, and a second copy would not help.
        let piece = if let Frame::Piece(mark, _) = frame { Some(mark) } else { None };
        let piece = piece.filter(|_| is_paced);
        let probe = is_probed.then(|| self.probe(outgoing, len, (side, piece), now));
        if let Some(trip) = outgoing.path.round_trip().filter(|_| is_probed && side.is_none()) {
            self.glut.probed(peer, trip, now);
        }
        if is_paced {
            let queue = outgoing.path.queue.at(now).unwrap_or_else(|| self.gauge.queue(now));
            self.charge(Some(peer), queue, len, now);
        }
        Release { peer, side, frame, probe }
    }

    fn charge(
        &mut self,
        peer: Option<NodeId>,
        queue: Duration,
        len: usize,
        now: Duration,
    ) -> Duration {
        let takes = Duration::from_secs_f64(len as f64 / self.gauge.pace(peer, queue)).min(DEBT);
        self.free_at = self.free_at.max(now.saturating_sub(CREDIT)) + takes;
        let at_most = Duration::from_secs_f64(len as f64 / self.gauge.sure_rate()).min(DEBT);
        self.surely_free_at = self.surely_free_at.max(now) + at_most;
        self.free_at = self.free_at.max(self.surely_free_at.saturating_sub(AHEAD));
        takes
    }

    fn probe(
        &mut self,
        to: &mut Outgoing,
        bytes: usize,
        (side, piece): (Option<usize>, Option<Mark>),
        now: Duration,
    ) -> Probe {
        let mut hasher = DefaultHasher::new();
        self.probes += 1;
        (self.secret, self.probes).hash(&mut hasher);
        let probe = Probe(hasher.finish());
        let after_pause = self.free_at + CREDIT < now;
        let trial = self.gauge.trial(after_pause, now);
        let behind = to.hedge.ahead(side);
        to.path.launch(Flight { probe, sent: now, bytes, side, piece, behind, trial, after_pause });
        probe
    }
}

impl<T> Default for Held<T> {
    fn default() -> Self {
        Self(Default::default())
    }
}

impl<T> Held<T> {
    pub fn push(&mut self, len: usize, response: T) {
        self.0.push_back((len, response));
    }

    /// The next one whose turn has come. Those that are no longer wanted take no turn.
    pub fn pop(
        &mut self,
        is_wanted: impl Fn(&T) -> bool,
        shaper: &mut Shaper,
        now: Duration,
    ) -> Option<T> {
        while self.0.pop_front_if(|(_, one)| !is_wanted(one)).is_some() {}
        self.0.pop_front_if(|(len, _)| shaper.answer(*len, now)).map(|(_, response)| response)
    }

    pub fn wakes_at(&self, shaper: &Shaper) -> Option<Duration> {
        (!self.0.is_empty()).then(|| shaper.answers_at())
    }
}
