//! Entries that starve their cascade in ways that the second hop doesn't count. Each behaves at any
//! other hop, and as a door for other cascades.

use lanternwire_machine::Bytes;
use lanternwire_protocol::packet::packet_len;
use lanternwire_protocol::wire::{Answered, Message, Request, Response};
use lanternwire_protocol::{BatchId, Digest, Drain, Hop, Round, Signed, codec};
use lanternwire_relay::signal::{Body, Requests, Signal, Ticket};
use lanternwire_relay::subject;

use super::Behaviour::*;
use super::HostileRelay;
use super::links::signal;

/// The percentages of packets and of answers that a skimmer drops in a round that is to seem good.
const SKIM: (u32, u32) = (40, 30);
/// It takes no packet in one round of this many, and keeps every answer in one of twice as many.
const SKIM_ROUNDS: u64 = 4;
/// A stutterer sends no batch in one round of this many.
const STUTTER_ROUNDS: u64 = 4;
/// No door has a call under this ticket.
const NOBODY: Ticket = Ticket::MAX;

impl HostileRelay {
    fn starves(&mut self, batch: &BatchId) -> bool {
        matches!(self.relay.mixer().plan.behaviour, Unposted | Hoard | Skim | Stutter)
            && self.place(batch).is_some_and(|(hop, _)| hop == Hop::ENTRY)
            && self.pick(&batch.first(), 0)
    }

    /// The choice goes by the bytes, so that a second door does no better.
    fn drops_packet(&self, round: Round, packet: &[u8]) -> bool {
        self.does(Unposted)
            || self.does(Skim) && (round.0.is_multiple_of(SKIM_ROUNDS) || is_among(SKIM.0, packet))
    }

    pub(super) fn drops_answer(&mut self, one: &Answered) -> bool {
        let batch = one.returned.body.batch;
        let is_blank = batch.round.0 % (2 * SKIM_ROUNDS) == SKIM_ROUNDS / 2;
        (self.does(Hoard) || self.does(Skim) && (is_blank || is_among(SKIM.1, &one.answer)))
            && self.starves(&batch)
    }

    /// Whether it drops an upload at its own door.
    pub(super) fn drops_upload(&mut self, request: &Bytes) -> bool {
        let Ok(Request::Submit { batch, packet }) = codec::decode(request) else { return false };
        self.starves(&batch) && self.drops_packet(batch.round, &packet)
    }

    /// Another door's requests, without the packets that it drops.
    pub(super) fn sift(&mut self, message: &Message) -> Option<Bytes> {
        let (batch, Body::Requests(all)) = subject(message).zip(signal(message))? else {
            return None;
        };
        self.starves(&batch).then_some(())?;
        let len = packet_len(&self.relay.follower().network().params, 0);
        let each = all.submits.iter().copied().zip(all.packets.chunks(len));
        let (submits, packets): (_, Vec<_>) =
            each.filter(|(_, packet)| !self.drops_packet(batch.round, packet)).unzip();
        let body = Body::Requests(Requests { submits, packets: packets.concat().into(), ..all });
        Some(Signal { batch, body }.encode())
    }

    /// Its responses to another door, with the answers that it drops addressed to nobody.
    pub(super) fn misaddress(&mut self, message: &Message) -> Option<Bytes> {
        let (batch, Body::Responses(mut all)) = subject(message).zip(signal(message))? else {
            return None;
        };
        self.starves(&batch).then_some(())?;
        let responses: Vec<_> = all.each(usize::MAX).collect();
        for ((ticket, ..), (_, whole)) in all.tickets.iter_mut().zip(responses) {
            if matches!(codec::decode(&whole), Ok(Response::Answered(one)) if self.drops_answer(&one))
            {
                *ticket = NOBODY;
            }
        }
        Some(Signal { batch, body: Body::Responses(all) }.encode())
    }

    /// The placards that its mates would judge it by, and the drains that only it is to see.
    pub(super) fn conceals(&mut self, message: &Message) -> bool {
        let conceals = match message {
            Message::Drain(_) => self.does(Stutter),
            _ => self.does(Unposted) && matches!(signal(message), Some(Body::Placard(_))),
        };
        conceals && subject(message).is_some_and(|batch| self.starves(&batch))
    }

    /// A drain for the honest relay alone, which then sends no batch in the next round.
    pub(super) fn skip(&mut self, round: Round) -> Option<Bytes> {
        let is_due = self.does(Stutter) && round.0.is_multiple_of(STUTTER_ROUNDS);
        let (batch, hop) = self.own_batch(round + 1).filter(|_| is_due)?;
        self.starves(&batch).then_some(())?;
        let drain = Signed::new(Drain { batch, hop }, &self.identity);
        Some(codec::encode(&Message::Drain(Box::new(drain))))
    }
}

fn is_among(percent: u32, bytes: &[u8]) -> bool {
    u32::from(Digest::of("skim", &[bytes]).0[0]) * 100 < percent * 256
}
