//! A gateway's dealings with one entry in one round.

use lanternwire_machine::{Awake, Duration, NodeId, Origin, RequestId, Rng, Steady};
use lanternwire_protocol::packet::{packet_digest, packet_len};
use lanternwire_protocol::wire::{Decline, Response, TryKind, Upload};
use lanternwire_protocol::{
    BUNDLE_BYTES, BatchId, Digest, FromGateway, Health, Offer, Placard, Requests, Responses, Says,
    Schedule, Signed, codec,
};

use super::Served;
use super::credit::Credit;
use super::tickets::Tickets;
use crate::service::{Caller, Cx};

/// What a request for an answer takes of a bundle.
const COLLECT_BYTES: usize = 40;

pub struct Link {
    first: BatchId,
    pub entry: NodeId,
    second_hop: NodeId,
    /// The entry's placards, unchecked: a phone checks them.
    open: Option<Signed<Placard>>,
    full: Option<Signed<Placard>>,
    closed: Option<Signed<Placard>>,
    credit: Credit,
    /// The callers that the entry has been told of, and the packets that the second hop has.
    reported: u32,
    told: u32,
    tickets: Tickets,
    bundle: (Requests, Vec<u8>),
    next_bundle: Steady,
    next_asking: Steady,
    /// When it last had news of the round's batches, once that is over.
    moved: Option<Awake>,
    has_stopped: bool,
    /// The timer that is set for it.
    due: Option<Steady>,
}

impl Link {
    pub fn new(first: BatchId, (entry, second_hop): (NodeId, NodeId), rng: &mut Rng) -> Self {
        Self {
            first,
            entry,
            second_hop,
            open: None,
            full: None,
            closed: None,
            credit: Credit::default(),
            reported: 0,
            told: 0,
            tickets: Tickets::new(rng),
            bundle: Default::default(),
            next_bundle: Steady::default(),
            next_asking: Steady::default(),
            moved: None,
            has_stopped: false,
            due: None,
        }
    }

    pub fn open(&self) -> usize {
        self.tickets.open()
    }

    pub fn has_spoken(&self) -> bool {
        self.open.is_some() || self.closed.is_some()
    }

    /// Does nothing if the entry has spoken, can't have yet, or has just been asked.
    pub fn ask_for_credit(&mut self, cx: &mut Cx) {
        let is_posted = self.first.round <= cx.round
            || self.first.round == cx.round + 1
                && cx.time_into(cx.round) >= cx.schedule().knocking();
        if !self.has_spoken() && is_posted && cx.io.now.steady >= self.next_asking {
            self.next_asking = cx.io.now.steady + cx.schedule().knock_gap() / 2;
            cx.send(self.entry, FromGateway::WantCredit(self.first));
        }
    }

    /// The placard that opened the round, unless that has been closed since.
    pub fn offer(&self) -> Option<&Signed<Placard>> {
        self.open.as_ref().filter(|_| self.closed.is_none())
    }

    /// How many batches the round has, if it is open.
    pub fn parts(&self) -> Option<u8> {
        terms(self.offer()?).map(|offer| offer.parts)
    }

    pub fn closing(&self) -> Option<&Signed<Placard>> {
        self.closed.as_ref()
    }

    pub fn full(&self) -> Option<&Signed<Placard>> {
        self.full.as_ref()
    }

    /// Gives the requests whose batches this placard calls off, if there are any.
    pub fn post(&mut self, placard: Signed<Placard>, credit: u32) -> Option<Vec<RequestId>> {
        (self.credit.packets, self.credit.highest) = (credit, credit.max(self.credit.highest));
        match placard.body.says {
            Says::Open(_) => _ = self.open.get_or_insert(placard),
            Says::Full => self.full = Some(placard),
            Says::Closed => {
                let called_off = self.tickets.call_off(placard.body.batch.part);
                self.closed = Some(placard);
                return Some(called_off).filter(|all| !all.is_empty());
            }
        }
        None
    }

    /// Whether there is credit for a packet, which then takes it.
    pub fn admit(&mut self, origin: Origin, kind: TryKind, cx: &mut Cx) -> bool {
        let paced = cx.schedule().let_in(self.credit.packets, cx.time_into(self.first.round));
        // A line that is this much emptier brings every answer a round sooner, and a wake is short. A round of
        // one part is offered less than its line carries.
        let spared = if self.parts() == Some(1) { paced / 8 } else { paced / 5 };
        let paced = if kind == TryKind::Extra { paced - spared } else { paced };
        // Rides come early in a round, before any first try has been refused.
        let is_crowded_out = kind == TryKind::Ride && self.full.is_some();
        let is_admitted = !is_crowded_out && self.credit.admit(origin, kind, paced);
        cx.totals.gateway_turned_away += u64::from(!is_admitted);
        // Callers can use up credit with packets that join no batch, and the entry must not seem to
        // have had room. The second hop hears each time that the count has doubled.
        if !is_admitted && self.credit.has_refused_slots && self.credit.taken > 2 * self.told {
            self.told = self.credit.taken;
            cx.send(self.second_hop, FromGateway::OutOfCredit(self.first, self.told));
        }
        is_admitted
    }

    /// Takes a packet that has been [admitted](Self::admit).
    pub fn submit(&mut self, (caller, until): (Caller, Steady), upload: &Upload, cx: &mut Cx) {
        let Upload { batch, packet, .. } = upload;
        let (held, packet_name) = ((caller.request, until), (batch.part, packet_digest(0, packet)));
        let ticket = self.tickets.issue(held, packet_name, caller.scarce, cx);
        self.bundle.0.submits.push((ticket, batch.part));
        self.bundle.1.extend_from_slice(packet);
        cx.totals.gateway_packets += 1;
        self.send_if_full(cx);
    }

    pub(super) fn collect(
        &mut self,
        (caller, until): (Caller, Steady),
        (part, packet): (u8, Digest),
        cx: &mut Cx,
    ) -> Result<Served, Decline> {
        if let Some(is_open) =
            self.tickets.resume((caller.request, until), &packet, caller.scarce, cx)
        {
            return Ok(if is_open { Served::Open } else { Served::Finished });
        }
        let is_off = self.closed.as_ref().is_some_and(|closed| closed.body.batch.part <= part);
        let offer =
            self.open.as_ref().and_then(terms).filter(|_| !is_off).ok_or(Decline::Unknown)?;
        // Any of the round's phones may ask here. The entry holds their answers to this gateway's credit.
        let room = cx.params().most_taken(offer.room as usize) as u32;
        let wants_answer = self.credit.collect(caller.origin, room)?;
        let ticket = self.tickets.issue((caller.request, until), (part, packet), false, cx);
        self.bundle.0.collects.push((ticket, part, packet, wants_answer));
        self.send_if_full(cx);
        Ok(Served::Open)
    }

    pub fn hand_over(&mut self, responses: &Responses, cx: &mut Cx) {
        self.note_movement(cx);
        self.tickets.hand_over(responses, cx);
    }

    pub fn note_movement(&mut self, cx: &Cx) {
        self.moved = self.moved.and(Some(cx.io.now.awake));
    }

    pub fn give_up(self, cx: &mut Cx) {
        self.tickets.requests().for_each(|request| cx.decline(request, Decline::Unknown));
    }

    /// Does what is due. Gives the time of its next work, unless a timer is set for that or sooner.
    pub fn poll(&mut self, cx: &mut Cx) -> Option<Steady> {
        let now = cx.io.now.steady;
        if self.first.round < cx.round {
            self.credit.close();
        }
        let standstill = self.mind_standstill(cx).map(|wait| now + wait);
        let next = [self.mind_bundle(cx), self.tickets.expire(cx), standstill];
        let next = next.into_iter().flatten().min()?;
        self.due.is_none_or(|due| due <= now || next < due).then(|| *self.due.insert(next))
    }

    /// Packets gather while slots come, and go without delay once the round is about to close.
    fn mind_bundle(&mut self, cx: &mut Cx) -> Option<Steady> {
        let Requests { submits, collects, .. } = &self.bundle.0;
        let has_refused = self.credit.callers > self.reported.max(self.credit.taken);
        if submits.is_empty() && collects.is_empty() && !has_refused {
            return None;
        } else if cx.io.now.steady < self.next_bundle {
            return Some(self.next_bundle);
        }
        self.send_bundle(cx);
        None
    }

    fn send_if_full(&mut self, cx: &mut Cx) {
        if self.bundle.1.len() + COLLECT_BYTES * self.bundle.0.collects.len() >= BUNDLE_BYTES {
            self.send_bundle(cx);
        }
    }

    fn send_bundle(&mut self, cx: &mut Cx) {
        let (requests, packets) = std::mem::take(&mut self.bundle);
        let (callers, own) = (self.credit.callers, self.credit.own());
        let requests = Requests { callers, own, packets: packets.into(), ..requests };
        self.reported = callers;
        cx.totals.gateway_bundles += 1;
        cx.send(self.entry, FromGateway::Requests(self.first, requests));
        let schedule = cx.schedule();
        let is_closing =
            cx.round == self.first.round && cx.time_into(cx.round) >= schedule.slots().end;
        self.next_bundle =
            cx.io.now.steady + if is_closing { schedule.step() / 2 } else { schedule.bundling() };
    }

    /// How long one of the round's batches takes over the least line, if other gateways used as much of their credit.
    fn crossing(&self, cx: &Cx) -> Duration {
        let Some(Offer { parts, room }) = self.open.as_ref().and_then(terms) else {
            return Duration::ZERO;
        };
        let (params, Credit { taken, highest, .. }) = (cx.params(), &self.credit);
        let packets = u64::from(room) * u64::from(*taken.min(highest)) / u64::from(*highest).max(1);
        let bytes = packets / u64::from(parts.max(1)) * packet_len(params, 0) as u64;
        // The entry's word gives the room, so it must not buy much time.
        Duration::from_millis(1000 * bytes / params.least_line).min(cx.schedule().standstill())
    }

    /// Tells the round's phones, once, if its batches stand still while they could ride. Returns
    /// when to look again.
    fn mind_standstill(&mut self, cx: &mut Cx) -> Option<Duration> {
        let round = self.first.round;
        let may_ride = round < cx.round && cx.round <= round + u64::from(Schedule::RIDE_ROUNDS);
        if self.has_stopped || !may_ride || self.tickets.is_empty() {
            return None;
        }
        let (now, standstill) = (cx.io.now.awake, cx.schedule().standstill() + self.crossing(cx));
        let stood = now - *self.moved.get_or_insert(now);
        // Where most cascades are slow a ride would do no better, and would slow them more.
        let is_general = stood >= standstill && are_most_troubled(cx);
        let patience = standstill * (1 + u32::from(is_general));
        if stood < patience {
            return Some(patience - stood);
        }
        self.has_stopped = true;
        // A full round takes about that long over each link.
        if !is_general || self.full.is_none() {
            self.tickets.tell_all(&codec::encode(&Response::Stopped), cx);
        }
        None
    }
}

fn terms(placard: &Signed<Placard>) -> Option<Offer> {
    if let Says::Open(offer) = placard.body.says { Some(offer) } else { None }
}

/// Whether the bulletins call over half of the open cascades troubled.
fn are_most_troubled(cx: &mut Cx) -> bool {
    let (round, roster) = (cx.round, cx.follower.running(cx.round).clone());
    cx.follower.news(cx.io.now).is_some_and(|news| {
        let all =
            (0..roster.cascades.len() as u16).map(|one| news.health(&roster.batch(one, round)));
        let count = |health| all.clone().filter(|one| *one == health).count();
        count(Health::Troubled) > count(Health::Sound)
    })
}
