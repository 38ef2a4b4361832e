//! A door's work for one entry in one round.

use std::collections::{HashMap, HashSet};

use lanternwire_machine::{Awake, Duration, NodeId, Origin, RequestId, Rng, Steady};
use lanternwire_protocol::packet::packet_len;
use lanternwire_protocol::wire::{Decline, Handling, Response};
use lanternwire_protocol::{
    BatchId, Digest, Health, Offer, Placard, Round, Says, Schedule, Signed, codec,
};
use rand::Rng as _;

use super::Caller;
use crate::node::Cx;
use crate::room::most_taken;
use crate::signal::{Body, Requests, Responses, SIGNAL_BYTES, Ticket};

/// What the entry may send through a door for one request, besides the answer itself. One head
/// serves many tickets, so without this a few bytes from the entry could fill the door's line.
const RESPONSE_BYTES: usize = 12 << 10;

pub struct Counter {
    pub entry: NodeId,
    /// The entry's placards, unchecked: a phone checks them.
    open: Option<Signed<Placard>>,
    full: Option<Signed<Placard>>,
    closed: Option<Signed<Placard>>,
    share: u32,
    /// The phones that have asked, and how many of those the entry has been told of.
    callers: u32,
    reported: u32,
    invited: u32,
    /// Whether it has had no room for a slot's first try.
    has_refused_slots: bool,
    /// Whether the second hop has been told of that, and the share by which that is judged.
    has_told: bool,
    fair: Option<usize>,
    /// How often it has invited each address, never iterated, and the most for any.
    origins: HashMap<Origin, u32>,
    heaviest: u32,
    /// The calls that it has invited and that have not yet uploaded. Never iterated.
    expected: HashSet<RequestId>,
    /// How often each address has collected, never iterated, and how many of all those wanted answers.
    collectors: HashMap<Origin, usize>,
    answers: usize,
    taken: u32,
    /// Numbered from `first_ticket`.
    tickets: Vec<Option<Open>>,
    first_ticket: Ticket,
    gathered: (Requests, Vec<u8>),
    next_knock: Steady,
    /// When it last had news of the round's batches, once that is over.
    moved: Option<Awake>,
    has_stopped: bool,
}

struct Open {
    request: RequestId,
    part: u8,
    bytes_left: usize,
}

/// How far ahead of its pace a door may be for addresses that it has not yet invited in the round.
/// So it refuses no address while it has room, and a flood from a few can't take all of it.
pub fn first_timers_room(share: u32) -> u32 {
    (2 + share / 8).min(16) + share / 16
}

/// The answers that a door may collect in a round.
pub fn most_answers(share: u32) -> u32 {
    share.saturating_add(first_timers_room(share))
}

impl Counter {
    pub fn new(entry: NodeId, rng: &mut Rng) -> Self {
        Self {
            entry,
            open: None,
            full: None,
            closed: None,
            share: 0,
            callers: 0,
            reported: 0,
            invited: 0,
            has_refused_slots: false,
            has_told: false,
            fair: None,
            origins: HashMap::new(),
            heaviest: 0,
            expected: HashSet::new(),
            collectors: HashMap::new(),
            answers: 0,
            taken: 0,
            tickets: Vec::new(),
            // The entry may still hold tickets from before a restart.
            first_ticket: rng.random(),
            gathered: Default::default(),
            next_knock: Steady::default(),
            moved: None,
            has_stopped: false,
        }
    }

    pub fn has_terms(&self) -> bool {
        self.open.is_some() || self.closed.is_some()
    }

    /// Asks the entry for the terms, if it lacks them and has not just asked.
    pub fn knock(&mut self, batch: BatchId, cx: &mut Cx) {
        if !self.has_terms() && cx.io.now.steady >= self.next_knock {
            self.next_knock = cx.io.now.steady + cx.params().schedule().knock_gap() / 2;
            cx.signal(self.entry, batch, Body::Knock);
        }
    }

    pub fn note_news(&mut self, cx: &Cx) {
        self.moved = self.moved.and(Some(cx.io.now.awake));
    }

    /// Tells the round's phones, once, if its batches stand still while they could ride. Returns
    /// when to look again.
    pub fn mind_standstill(&mut self, round: Round, cx: &mut Cx) -> Duration {
        let may_ride = round < cx.round && cx.round <= round + u64::from(Schedule::RIDE_ROUNDS);
        if self.has_stopped || !may_ride {
            return Duration::MAX;
        }
        let (now, standstill) = (cx.io.now.awake, cx.params().schedule().standstill());
        let stood = now - *self.moved.get_or_insert(now);
        // Where most cascades are slow a ride would do no better, and its call would slow them more.
        let is_general = stood >= standstill && are_most_troubled(cx);
        let patience = standstill * (1 + u32::from(is_general));
        if stood < patience {
            return patience - stood;
        }
        self.has_stopped = true;
        // A full round takes about that long over each link.
        if is_general && self.is_full() {
            return Duration::MAX;
        }
        let stopped = codec::encode(&Response::Stopped);
        self.tickets
            .iter()
            .flatten()
            .for_each(|one| cx.respond(one.request, stopped.clone(), false));
        Duration::MAX
    }

    pub fn is_open(&self) -> bool {
        self.open.is_some() && self.closed.is_none()
    }

    /// Whether the entry has too many callers, even if it has closed the round.
    pub fn is_full(&self) -> bool {
        self.full.is_some()
    }

    pub fn is_idle(&self) -> bool {
        self.tickets.iter().all(Option::is_none)
    }

    /// A placard that closes the round sends away the phones of the batches that it calls off.
    pub fn post(&mut self, placard: Signed<Placard>, share: u32, cx: &mut Cx) {
        self.share = share;
        match placard.body.says {
            Says::Open(_) => _ = self.open.get_or_insert(placard),
            Says::Full => self.full = Some(placard),
            Says::Closed => {
                let (first, shown) = (placard.body.batch.part, cx.shown(placard.clone(), false));
                for ticket in &mut self.tickets {
                    if let Some(open) = ticket.take_if(|open| open.part >= first) {
                        cx.respond(open.request, shown.clone(), true);
                    }
                }
                self.closed = Some(placard);
            }
        }
    }

    fn has_room(&self, caller: Caller, cx: &Cx) -> bool {
        let Some(placard) = self.open.as_ref().filter(|_| self.is_open()) else { return false };
        let paced = cx.let_in(self.share, placard.body.batch.round);
        let own = self.origins.get(&caller.origin).copied().unwrap_or(0);
        let ahead = match own {
            0 => first_timers_room(self.share),
            // A carrier's phones share an address, and mustn't have to race a flood for each place.
            _ if 2 * own < self.heaviest => first_timers_room(self.share) / 2,
            _ => 0,
        };
        self.invited < paced.saturating_add(ahead) && !caller.crowded
    }

    /// Whether a phone may upload. An invitation takes its room whether or not it is used.
    pub fn admit(&mut self, caller: Caller, is_ride: bool, cx: &Cx) -> bool {
        // In a full round a ride would take a first try's place, and its own slot may be answered anyway.
        if is_ride && self.is_full() && (self.has_refused_slots || cx.node.room.is_crowded) {
            return false;
        }
        let has_room = self.has_room(caller, cx);
        self.has_refused_slots |= !has_room && !is_ride;
        self.callers = self.callers.saturating_add(self.is_open().into());
        if has_room {
            let own = self.origins.entry(caller.origin).or_default();
            *own += 1;
            (self.invited, self.heaviest) = (self.invited + 1, self.heaviest.max(*own));
            self.expected.insert(caller.request);
        }
        has_room
    }

    /// True once, when callers have taken a quarter of a `fair` share, at half of its pace or more.
    /// The entry's terms play no part, or it could make any door say so.
    pub fn has_just_run_out(
        &mut self,
        fair: impl FnOnce() -> usize,
        round: Round,
        cx: &Cx,
    ) -> bool {
        let fair = *self.fair.get_or_insert_with(fair) as u32;
        let is_news = !self.has_told
            && self.has_refused_slots
            && self.invited >= cx.let_in(fair / 2, round).max(fair / 4);
        self.has_told |= is_news;
        is_news
    }

    /// Like [`Self::admit`], for one that has guessed the round's parts. A refusal counts only
    /// when its hello comes.
    pub fn admit_guess(&mut self, caller: Caller, parts: u8, cx: &Cx) -> bool {
        self.offer().is_some_and(|offer| offer.parts == parts)
            && self.has_room(caller, cx)
            && self.admit(caller, false, cx)
    }

    fn offer(&self) -> Option<Offer> {
        let Says::Open(offer) = self.open.as_ref()?.body.says else { return None };
        Some(offer)
    }

    /// The placard that invites a phone, or that says why it can't be.
    pub fn shown(&self, is_invited: bool) -> Option<Signed<Placard>> {
        if is_invited { self.open.clone() } else { self.full.clone().or(self.closed.clone()) }
    }

    pub fn submit(
        &mut self,
        request: RequestId,
        (batch, handling): (BatchId, Handling),
        packet: &[u8],
        cx: &mut Cx,
    ) -> Result<(), Decline> {
        if packet.len() != packet_len(&cx.params(), 0) {
            return Err(Decline::Invalid);
        } else if !self.expected.remove(&request) {
            return Err(Decline::Busy);
        }
        if let Some(ticket) = self.hold(request, batch.part, cx) {
            self.taken += 1;
            self.gathered.0.submits.push((ticket, batch.part, handling.stamp));
            self.gathered.1.extend_from_slice(packet);
            cx.node.totals.door_packets += 1;
        }
        Ok(())
    }

    pub fn collect(
        &mut self,
        Caller { request, origin, .. }: Caller,
        batch: BatchId,
        packet: Digest,
        cx: &mut Cx,
    ) -> Result<(), Decline> {
        // Any of the round's phones may ask here. The entry holds their answers to the door's share.
        let room = self.offer().map_or(0, |offer| offer.room as usize);
        // An address may have a few times what is still left. So alone it leaves a fifth of the
        // places and a third of the answers, and each that follows leaves as much of the rest.
        let own = self.collectors.get(&origin).copied().unwrap_or(0);
        let asked = self.tickets.len() - self.taken as usize;
        if own >= 4 * most_taken(room, &cx.params()).saturating_sub(asked) {
            return Err(Decline::Busy);
        }
        let left = (most_answers(self.share) as usize).saturating_sub(self.answers);
        let wants_answer = own <= 2 * left;
        self.answers += usize::from(wants_answer);
        self.collectors.insert(origin, own + 1);
        let ticket = self.hold(request, batch.part, cx);
        let collect = ticket.map(|ticket| (ticket, batch.part, packet, wants_answer));
        self.gathered.0.collects.extend(collect);
        Ok(())
    }

    /// Keeps a request open, unless its batch has been called off.
    fn hold(&mut self, request: RequestId, part: u8, cx: &mut Cx) -> Option<Ticket> {
        if let Some(closed) = self.closed.as_ref().filter(|one| one.body.batch.part <= part) {
            let shown = cx.shown(closed.clone(), false);
            cx.respond(request, shown, true);
            return None;
        }
        self.tickets.push(Some(Open {
            request,
            part,
            bytes_left: RESPONSE_BYTES + cx.params().room_out(),
        }));
        Some(self.first_ticket.wrapping_add(self.tickets.len() as u32 - 1))
    }

    /// Whether it has requests for the entry, or has turned phones away since it last said.
    pub fn has_news(&self) -> bool {
        let Requests { submits, collects, .. } = &self.gathered.0;
        !submits.is_empty()
            || !collects.is_empty()
            || self.callers > self.reported.max(self.invited)
    }

    pub fn has_full_signal(&self) -> bool {
        self.gathered.1.len() + 40 * self.gathered.0.collects.len() >= SIGNAL_BYTES
    }

    pub fn requests(&mut self) -> Requests {
        let (requests, packets) = std::mem::take(&mut self.gathered);
        self.reported = self.callers;
        Requests { callers: self.callers, packets: packets.into(), ..requests }
    }

    pub fn hand_over(&mut self, responses: Responses, cx: &mut Cx) {
        self.note_news(cx);
        let charge = |ticket: Ticket, len: usize| {
            let place = self.tickets.get_mut(ticket.wrapping_sub(self.first_ticket) as usize)?;
            let open = place.as_mut()?;
            open.bytes_left = open.bytes_left.checked_sub(len + 64)?;
            let request = open.request;
            place.take_if(|_| responses.last);
            Some(request)
        };
        responses
            .picked(charge)
            .for_each(|(request, bytes)| cx.respond(request, bytes, responses.last));
    }

    pub fn give_up(self, cx: &mut Cx) {
        self.tickets
            .into_iter()
            .flatten()
            .for_each(|one| cx.decline(one.request, Decline::Unknown));
    }
}

/// Whether the bulletins call over half of the open cascades troubled.
fn are_most_troubled(cx: &mut Cx) -> bool {
    let (round, roster) = (cx.round, cx.node.follower.running(cx.round).clone());
    cx.node.follower.news(cx.io.now).is_some_and(|news| {
        let all =
            (0..roster.cascades.len() as u16).map(|one| news.health(&roster.batch(one, round)));
        let count = |health| all.clone().filter(|one| *one == health).count();
        count(Health::Troubled) > count(Health::Sound)
    })
}
