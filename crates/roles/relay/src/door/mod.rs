//! A door: where phones reach a cascade. Every relay is one for its own. See `docs/spec/doors.md`.
//!
//! A door refuses before the upload if it can, passes packets to the entry, and hands back what the
//! entry says without reading it. It acknowledges nothing and is blamed for nothing. The entry
//! never learns a caller's address from it.

mod origins;

use std::collections::{BTreeMap, HashMap};

use lanternwire_machine::{Bytes, Duration, Origin, RequestId, Steady};
use lanternwire_protocol::packet::packet_len;
use lanternwire_protocol::wire::{Decline, Response};
use lanternwire_protocol::{
    BatchId, Digest, Offer, Params, Placard, Round, Says, Schedule, Signed, codec,
};
use rand::Rng as _;

use self::origins::Origins;
use crate::node::{Cx, Place};
use crate::signal::{Requests, Responses, SIGNAL_BYTES, Ticket};

/// What the entry may send through a door for one request, besides the answer itself. One head
/// serves many tickets, so without this a few bytes from the entry could fill the door's line.
const RESPONSE_BYTES: usize = 12 << 10;

/// Hellos that wait for a placard. A phone's clock may be a little ahead.
const EARLY_HELLOS: usize = 1024;

/// A public request's sender.
#[derive(Clone, Copy)]
pub struct Caller {
    pub request: RequestId,
    pub origin: Origin,
    pub crowded: bool,
}

pub struct Door {
    rounds: BTreeMap<Round, Counter>,
    /// Never iterated where the order could matter.
    open: HashMap<Ticket, Open>,
    next_ticket: Ticket,
    /// Hellos for the next round that came before its placard.
    early: Vec<(Round, Caller)>,
    origins: Origins,
    /// What is gathered for the entry, and when it leaves.
    gathered: (Requests, Vec<u8>),
    leaves: Option<Steady>,
    /// Since when the entry has owed a response, and when a packet may next test it.
    unanswered: Option<Steady>,
    next_test: Steady,
}

/// One round at this door.
struct Counter {
    placard: Signed<Placard>,
    /// The encoded response that shows it.
    shown: Bytes,
    /// The terms, if it was ever open.
    offer: Option<Offer>,
    welcomed: u32,
    taken: u32,
    tickets: Vec<Ticket>,
}

struct Open {
    request: RequestId,
    batch: (Round, u8),
    bytes_left: usize,
    /// Whether the phone has been sent the directory of its next slot.
    updated: bool,
}

impl Door {
    pub fn new(cx: &mut Cx) -> Self {
        Self {
            rounds: BTreeMap::new(),
            open: HashMap::new(),
            // The entry may still hold tickets from before a restart.
            next_ticket: cx.io.rng.random(),
            early: Vec::new(),
            origins: Origins::default(),
            gathered: Default::default(),
            leaves: None,
            unanswered: None,
            next_test: Steady::default(),
        }
    }

    pub fn placard(&self, round: Round) -> Option<&Signed<Placard>> {
        Some(&self.rounds.get(&round)?.placard)
    }

    /// A round's terms, if it was ever open.
    pub fn terms(&self, round: Round) -> Option<Offer> {
        self.rounds.get(&round)?.offer
    }

    /// How many batches the entry has said that a round has.
    pub fn parts(&self, round: Round) -> Option<u8> {
        let counter = self.rounds.get(&round)?;
        let offered = counter.offer.map_or(0, |offer| offer.parts);
        let Placard { batch, says } = &counter.placard.body;
        Some(if *says == Says::Closed { offered.min(batch.part) } else { offered })
    }

    /// The most that the entry has lately let one door take.
    pub fn share(&self) -> u32 {
        self.rounds.values().filter_map(|one| Some(one.offer?.share)).max().unwrap_or(0)
    }

    /// Whether a placard is news. A round is offered once, and closes for good.
    pub fn wants(&self, Placard { batch, says }: &Placard) -> bool {
        match (self.placard(batch.round).map(|held| &held.body), says) {
            (_, Says::Stalling) => false,
            (None, _) => true,
            (Some(held), Says::Closed) => held.says != Says::Closed || batch.part < held.batch.part,
            (Some(_), Says::Open(_)) => false,
        }
    }

    /// Takes a checked placard that it [wants](Self::wants). One that closes a round sends its
    /// phones away at once, so that they can try another cascade in the same round.
    pub fn post(&mut self, placard: Signed<Placard>, place: &Place, cx: &mut Cx) {
        let Placard { batch, says } = placard.body;
        let shown = codec::encode(&Response::Placard(Box::new(placard.clone())));
        let offer = if let Says::Open(offer) = says { Some(offer) } else { None };
        let new = Counter { placard, shown, offer, welcomed: 0, taken: 0, tickets: Vec::new() };
        let Some(held) = self.rounds.get_mut(&batch.round) else {
            self.rounds.insert(batch.round, new);
            return;
        };
        (held.placard, held.shown) = (new.placard, new.shown);
        for ticket in &held.tickets {
            if self.open.get(ticket).is_some_and(|open| open.batch.1 >= batch.part)
                && let Some(open) = self.open.remove(ticket)
            {
                place.respond(open.request, held.shown.clone(), true, cx);
            }
        }
    }

    pub fn take_early(&mut self, round: Round) -> Vec<Caller> {
        self.early.extract_if(.., |(of, _)| *of == round).map(|(_, caller)| caller).collect()
    }

    /// Answers a phone that has yet to upload. `carrying` is this relay's own view of its cascade.
    pub fn greet(
        &mut self,
        caller: Caller,
        round: Round,
        carrying: bool,
        place: &Place,
        cx: &mut Cx,
    ) {
        let (params, now) = (&place.roster.params, cx.io.now.steady);
        if round == cx.round + 1 && self.placard(round).is_none() && self.early.len() < EARLY_HELLOS
        {
            return self.early.push((round, caller));
        }
        let is_fair = self.origins.greet(caller.origin);
        let offer = match self.offer(round, carrying, params, cx) {
            Ok(offer) => offer,
            Err(why) => return self.turn_away(caller.request, round, why, place, cx),
        };
        let counter = self.rounds.get_mut(&round).expect("it has an offer");
        // Phones that were welcomed are about to upload. Those that never do can take only so much.
        let coming = counter.welcomed.saturating_sub(counter.taken).min(offer.share / 8);
        if caller.crowded || !is_fair || counter.taken + coming >= offer.share {
            cx.node.totals.turned_away += 1;
            return self.turn_away(caller.request, round, Decline::Busy, place, cx);
        }
        if self.unanswered.is_some_and(|since| now - since > params.schedule().nudge()) {
            if now < self.next_test {
                return self.turn_away(caller.request, round, Decline::Closed, place, cx);
            }
            self.next_test = now + params.schedule().nudge();
        }
        counter.welcomed = counter.welcomed.saturating_add(1);
        *cx.node.totals.at(place.hop).bytes += counter.shown.len() as u64;
        cx.io.invite(caller.request, counter.shown.clone());
    }

    fn offer(
        &self,
        round: Round,
        carrying: bool,
        params: &Params,
        cx: &Cx,
    ) -> Result<Offer, Decline> {
        let left = cx.node.follower.clock().until(round + 1, cx.io.now);
        if left <= params.schedule().gather() || round > cx.round + 1 {
            return Err(Decline::WrongRound);
        }
        match self.placard(round).map(|placard| placard.body.says) {
            Some(Says::Open(offer)) if carrying => Ok(offer),
            _ => Err(Decline::Closed),
        }
    }

    /// With the witnesses' bulletins, and the entry's own word if the door has it.
    fn turn_away(
        &self,
        request: RequestId,
        round: Round,
        why: Decline,
        place: &Place,
        cx: &mut Cx,
    ) {
        if let Some(bulletins) = cx.node.follower.bulletins(cx.io.now)
            && matches!(why, Decline::Busy | Decline::Closed)
        {
            place.respond(request, bulletins, false, cx);
        }
        match self.rounds.get(&round).filter(|one| one.placard.body.says == Says::Closed) {
            Some(counter) => place.respond(request, counter.shown.clone(), true, cx),
            None => cx.decline(request, why),
        }
    }

    pub fn submit(
        &mut self,
        caller: Caller,
        batch: BatchId,
        packet: &[u8],
        place: &Place,
        cx: &mut Cx,
    ) {
        let params = &place.roster.params;
        let is_fair = self.origins.admit(caller.origin);
        let checked = self.offer(batch.round, true, params, cx).and_then(|offer| {
            let counter = self.rounds.get_mut(&batch.round).expect("it has an offer");
            if !is_fair || counter.taken >= most_at_a_door(offer) {
                return Err(Decline::Busy);
            }
            if packet.len() != packet_len(params, 0) || batch.part >= offer.parts {
                return Err(Decline::Invalid);
            }
            counter.taken += 1;
            Ok(())
        });
        if let Err(why) = checked {
            return self.turn_away(caller.request, batch.round, why, place, cx);
        }
        let ticket = self.hold(caller.request, batch, params, cx);
        self.gathered.0.submits.push((ticket, batch.round, batch.part));
        self.gathered.1.extend_from_slice(packet);
        cx.node.totals.door_packets += 1;
    }

    pub fn collect(
        &mut self,
        caller: Caller,
        batch: BatchId,
        packet: Digest,
        place: &Place,
        cx: &mut Cx,
    ) {
        let Some(counter) = self.rounds.get(&batch.round) else {
            return cx.decline(caller.request, Decline::Unknown);
        };
        let Some(offer) = counter.offer.filter(|_| Some(batch.part) < self.parts(batch.round))
        else {
            return self.turn_away(caller.request, batch.round, Decline::Unknown, place, cx);
        };
        let collects = counter.tickets.len() - counter.taken as usize;
        if !self.origins.admit(caller.origin)
            || caller.crowded
            || collects >= most_collects(offer.share)
        {
            return cx.decline(caller.request, Decline::Busy);
        }
        let ticket = self.hold(caller.request, batch, &place.roster.params, cx);
        self.gathered.0.collects.push((ticket, batch.round, batch.part, packet));
    }

    fn hold(&mut self, request: RequestId, batch: BatchId, params: &Params, cx: &Cx) -> Ticket {
        self.next_ticket = self.next_ticket.wrapping_add(1);
        let bytes_left = RESPONSE_BYTES + usize::from(params.room_out);
        let open = Open { request, batch: (batch.round, batch.part), bytes_left, updated: false };
        self.open.insert(self.next_ticket, open);
        let counter = self.rounds.get_mut(&batch.round).expect("the caller has just seen it");
        counter.tickets.push(self.next_ticket);
        self.leaves.get_or_insert(cx.io.now.steady + params.schedule().gather());
        self.next_ticket
    }

    /// What has gathered, once it is due or fills a signal.
    pub fn requests(&mut self, now: Steady) -> Option<Requests> {
        let is_full = self.gathered.1.len() + 48 * self.gathered.0.collects.len() >= SIGNAL_BYTES;
        self.leaves.take_if(|leaves| is_full || *leaves <= now)?;
        self.unanswered.get_or_insert(now);
        let (requests, packets) = std::mem::take(&mut self.gathered);
        Some(Requests { packets: packets.into(), ..requests })
    }

    pub fn wait(&self, now: Steady) -> Duration {
        self.leaves.map_or(Duration::MAX, |leaves| leaves - now)
    }

    pub fn hand_over(&mut self, responses: Responses, place: &Place, cx: &mut Cx) {
        let Responses { head, last, tickets, tails } = responses;
        let mut tails = &tails[..];
        for (ticket, len) in tickets {
            let Some(tail) = tails.split_off(..usize::from(len)) else { return };
            let Some(open) = self.open.get_mut(&ticket) else { continue };
            let Some(left) = open.bytes_left.checked_sub(head.len() + tail.len() + 64) else {
                continue;
            };
            (open.bytes_left, self.unanswered) = (left, None);
            let bytes = if tail.is_empty() { head.clone() } else { [&head, tail].concat().into() };
            if last {
                open.update(place, cx);
                place.respond(open.request, bytes, true, cx);
                self.open.remove(&ticket);
            } else {
                place.respond(open.request, bytes, false, cx);
                open.update(place, cx);
            }
        }
    }

    /// Once a round.
    pub fn renew(&mut self, cx: &mut Cx) {
        let now = cx.round;
        self.early
            .extract_if(.., |(round, _)| *round <= now)
            .for_each(|(_, caller)| cx.decline(caller.request, Decline::Closed));
        let offer =
            self.rounds.values().rev().find_map(|one| one.offer.filter(|one| one.share > 0));
        self.origins.renew(offer.map_or(u32::MAX, |offer| offer.share));
        while let Some(oldest) = self.rounds.first_entry()
            && *oldest.key() + Schedule::DELIVERY_ROUNDS < cx.round
        {
            let open = oldest.remove().tickets.into_iter().filter_map(|one| self.open.remove(&one));
            open.for_each(|open| cx.decline(open.request, Decline::Unknown));
        }
    }
}

impl Open {
    /// A phone that is waiting for its answer has time for this, and needs no other connection.
    fn update(&mut self, place: &Place, cx: &mut Cx) {
        if !self.updated
            && let Some(update) = cx.node.follower.update_after(place.roster.epoch, self.batch.0)
        {
            self.updated = true;
            place.respond(self.request, update, false, cx);
        }
    }
}

/// A door stops welcoming at its share, and phones that it had welcomed may take it to this.
pub fn most_at_a_door(offer: Offer) -> u32 {
    offer.share.saturating_add(offer.share / 4)
}

/// Enough for the phones of the other doors, since each of those asks at one.
pub fn most_collects(share: u32) -> usize {
    3 * share as usize
}
