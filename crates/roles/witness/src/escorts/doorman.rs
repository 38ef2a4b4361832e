//! What an escorted entry owes its doors: an open placard for each round, and an answer for each
//! packet. Without this, an entry could carry empty batches for ever and serve no phone.
//!
//! The escort passes on all that doors and the entry say to each other. It can't tell whether a
//! phone's packet is sound, so it follows its own loops, which an honest door's entry can't pick out.

use std::collections::{BTreeMap, BTreeSet};

use lanternwire_evidence::{check_acceptance, check_answered};
use lanternwire_machine::{Bytes, Io, Now};
use lanternwire_protocol::packet::{packet_digest, packet_len};
use lanternwire_protocol::wire::{Message, Response};
use lanternwire_protocol::{
    Acceptance, BatchId, Digest, Forwarded, HOPS, Hop, Offer, Placard, Roster, Round, Says,
    Schedule, Signed, codec,
};
use lanternwire_relay::signal::{Body, Requests, Responses, SIGNAL_BYTES, Signal, Ticket};
use lanternwire_relay::{least_room, share};

use super::journey::Journey;
use crate::loops::Sign;
use crate::station::Station;

/// An entry that has been handed answers has an open placard for the round this many after.
const OPENING_ROUNDS: u64 = 2;
/// An honest entry stops saying that batches are stalling once two have come back all the same.
/// It may have said so of two more by then.
const FALSE_ALARMS: usize = 4;
/// A token, an acceptance, three placards that ask for time, one that doubts, and an answer.
const RESPONSES: u8 = 7;

#[derive(Default)]
pub struct Doorman {
    /// The placards that came this way, and the rounds for which the entry signed something else.
    offers: BTreeMap<Round, Option<Offer>>,
    shut: BTreeSet<Round>,
    /// The first round that the entry has no cause to keep shut.
    opens: Option<Round>,
    alarms: BTreeSet<Round>,
    doors: [Door; HOPS],
    loops: BTreeMap<Digest, Loop>,
}

#[derive(Default)]
struct Door {
    ticket: Option<Ticket>,
    /// Until then, what becomes of its packets may be its own doing.
    suspect_until: Round,
    /// Its signals in this round, and its packets for each.
    signals: u64,
    packets: BTreeMap<Round, u32>,
}

struct Loop {
    batch: BatchId,
    /// Set once the entry has been handed it in good time.
    waiter: Option<(Hop, Ticket)>,
    acceptance: Option<Acceptance>,
    responses: u8,
}

impl Doorman {
    pub fn renew(&mut self, round: Round) {
        let oldest = round - Schedule::DELIVERY_ROUNDS;
        self.offers = self.offers.split_off(&oldest);
        self.shut = self.shut.split_off(&oldest);
        self.loops.retain(|_, one| one.batch.round >= oldest);
        for door in &mut self.doors {
            (door.signals, door.packets) = (0, door.packets.split_off(&round));
        }
    }

    pub fn parts(&self, round: Round) -> u8 {
        self.offer(round).map_or(0, |offer| offer.parts.min(BatchId::MAX_PARTS))
    }

    fn offer(&self, round: Round) -> Option<Offer> {
        *self.offers.get(&round)?
    }

    pub fn read_sign(&mut self, sign: &Sign, roster: &Roster) {
        match sign {
            Sign::Sent(batch, digest) => {
                self.loops.insert(
                    *digest,
                    Loop { batch: *batch, waiter: None, acceptance: None, responses: 0 },
                );
            }
            // A door was shown something else than the escort.
            Sign::Placard(one) => {
                let Placard { batch, says } = one.body;
                let differs = says == Says::Closed
                    || matches!(says, Says::Open(offer) if self.offer(batch.round).is_some_and(|held| held != offer));
                if differs && roster.check(one).is_ok() {
                    self.shut.insert(batch.round);
                }
            }
            _ => {}
        }
    }

    /// Passes a signal on. `None` if no honest relay would have sent it.
    pub fn take(
        &mut self,
        (from, to): (Hop, Hop),
        (signal, whole): (&Bytes, Bytes),
        roster: &Roster,
        station: &Station,
        io: &mut Io,
    ) -> Option<()> {
        let Signal { batch, body } =
            codec::decode(signal).ok().filter(|_| signal.len() <= 2 * SIGNAL_BYTES)?;
        match (body, from == Hop::ENTRY, to == Hop::ENTRY) {
            (Body::Placard(placard), true, false) => {
                return self.post(*placard, roster, station.round, io);
            }
            (Body::Requests(requests), false, true) => {
                self.admit(from, &requests, roster, station, io.now)?
            }
            (Body::Responses(responses), true, false) => self.follow(to, &responses, roster),
            _ => return None,
        }
        io.send(roster.relay(&batch, to).ok()?.id, whole);
        Some(())
    }

    /// Shows every door the same placard.
    fn post(
        &mut self,
        placard: Signed<Placard>,
        roster: &Roster,
        now: Round,
        io: &mut Io,
    ) -> Option<()> {
        let Placard { batch, says } = *roster.check(&placard).ok()?;
        if !(now - 1..=now + 2).contains(&batch.round)
            || self.offers.get(&batch.round) == Some(&None)
        {
            return Some(());
        }
        let is_roomy = |offer: &Offer| {
            offer.parts > 0 && offer.share as usize * HOPS >= least_room(&roster.params)
        };
        let offer = if let Says::Open(offer) = says { Some(offer) } else { None };
        let is_second = self.offers.contains_key(&batch.round);
        self.offers.insert(batch.round, offer.filter(|_| !is_second));
        if is_second || batch.round <= now || !offer.as_ref().is_some_and(is_roomy) {
            self.shut.insert(batch.round);
        }
        let message = Signal { batch, body: Body::Placard(Box::new(placard)) }.encode();
        for to in Hop::all().skip(1) {
            let outer = Forwarded { batch, from: Hop::ENTRY, to, message: message.clone() };
            io.send(
                roster.relay(&batch, to).ok()?.id,
                codec::encode(&Message::Forwarded(Box::new(outer))),
            );
        }
        Some(())
    }

    fn admit(
        &mut self,
        hop: Hop,
        Requests { submits, collects, packets }: &Requests,
        roster: &Roster,
        station: &Station,
        now: Now,
    ) -> Option<()> {
        let (params, round) = (&roster.params, station.round);
        let len = packet_len(params, 0);
        (packets.len() == submits.len() * len).then_some(())?;
        // A door that floods the entry, or uses a ticket twice, could spoil its own packets' answers.
        let door = &mut self.doors[hop.index()];
        let tickets = submits.iter().map(|one| one.0).chain(collects.iter().map(|one| one.0));
        let last = door.ticket.or(tickets.clone().min().map(|first| first.wrapping_sub(1)))?;
        let mut steps: Vec<u32> = tickets.map(|ticket| ticket.wrapping_sub(last)).collect();
        steps.sort_unstable();
        door.ticket = Some(last.wrapping_add(*steps.last()?));
        door.signals += 1;
        if !steps.iter().copied().eq(1..=steps.len() as u32) || door.signals > share(params) / 3 {
            door.suspect_until = round + Schedule::HOLD_ROUNDS;
            self.loops.retain(|_, one| one.waiter.is_none_or(|(other, _)| other != hop));
        }
        for (&(ticket, of, part), packet) in submits.iter().zip(packets.chunks(len)) {
            if !(round..=round + 2).contains(&of) {
                continue;
            }
            *self.doors[hop.index()].packets.entry(of).or_default() += 1;
            let counts =
                self.doors.each_ref().map(|door| door.packets.get(&of).copied().unwrap_or(0));
            let queued = params.schedule().transit(counts.iter().sum::<u32>() as usize * len);
            let is_owed = self
                .offer(of)
                .is_some_and(|offer| counts[hop.index()] <= offer.share && part < offer.parts)
                && self.doors[hop.index()].suspect_until <= round
                && station.follower.clock().until(of + 1, now) >= params.round() / 5 + queued;
            if is_owed
                && let Some(one) = self.loops.get_mut(&packet_digest(0, packet))
                && (one.batch.round, one.batch.part) == (of, part)
            {
                one.waiter.get_or_insert((hop, ticket));
            }
        }
        Some(())
    }

    /// Forgets each loop whose door is being told all that a phone would need.
    fn follow(
        &mut self,
        door: Hop,
        Responses { head, last, tickets, tails }: &Responses,
        roster: &Roster,
    ) {
        let mut tails = &tails[..];
        for (ticket, len) in tickets {
            let Some(tail) = tails.split_off(..usize::from(*len)) else { return };
            let is_waiter = |(_, one): &(&Digest, &mut Loop)| {
                one.waiter == Some((door, *ticket)) && one.responses < RESPONSES
            };
            let Some((&digest, one)) = self.loops.iter_mut().find(is_waiter) else { continue };
            one.responses += 1;
            match (codec::decode(&[head, tail].concat()), last) {
                (Ok(Response::Taken(_)), false) => {}
                (Ok(Response::Placard(placard)), false) if placard.body.says == Says::Stalling => {
                    self.alarms.insert(one.batch.round);
                }
                (Ok(Response::Placard(placard)), false) if placard.body.says != Says::Closed => {}
                (Ok(Response::Accepted(new)), false)
                    if check_acceptance(roster, digest, &new).is_ok() =>
                {
                    one.acceptance = Some(*new);
                }
                (Ok(Response::Answered(new)), true)
                    if one.acceptance.as_ref().is_some_and(|held| {
                        check_answered(roster, held, (&new.returned, &new.path, &new.answer))
                            .is_ok()
                    }) =>
                {
                    drop(self.loops.remove(&digest))
                }
                _ => one.responses = RESPONSES,
            }
        }
    }

    /// A round in which the entry has failed its doors, while none of `journeys` was lost.
    pub fn find_fault(
        &mut self,
        journeys: &[(&BatchId, &Journey)],
        drained: bool,
        station: &Station,
        now: Now,
    ) -> Option<Round> {
        let (params, round) = (station.follower.network().params, station.round);
        // An entry lets nobody in behind a slow batch.
        let is_slow = |(batch, one): &(&BatchId, &Journey)| {
            one.ended.is_none() && batch.round + Schedule::JOURNEY_ROUNDS <= round
        };
        if drained || journeys.iter().any(is_slow) {
            (self.opens, self.alarms) = Default::default();
        } else if journeys.iter().any(|(_, one)| one.ended.is_some()) {
            self.opens.get_or_insert(round + OPENING_ROUNDS);
        }
        // A closing is only the entry's fault once it has had time to show a notice for it.
        let is_unopened = |of: &Round| self.shut.contains(of) || !self.offers.contains_key(of);
        let unopened = Some(round - 2)
            .filter(|of| self.opens.is_some_and(|opens| opens <= *of) && is_unopened(of));
        let is_unanswered = |one: &&Loop| {
            let of_round = journeys.iter().filter(|(batch, _)| batch.round == one.batch.round);
            let is_full = of_round.clone().map(|(_, other)| other.packets()).sum::<usize>()
                >= params.max_packets(0);
            let is_due = |(batch, journey): &(&BatchId, &Journey)| {
                let allowed = params.round() + 3 * journey.transit();
                **batch == one.batch
                    && journey.ended.is_some_and(|ended| now.steady - ended > allowed)
            };
            one.waiter.is_some() && !is_full && !drained && of_round.clone().any(is_due)
        };
        let unanswered = self.loops.values().find(is_unanswered).map(|one| one.batch.round);
        unopened.or(unanswered).or(self.alarms.iter().nth(FALSE_ALARMS).copied())
    }
}
