//! Entries that starve their cascade, and doors that make an honest one seem to. Each such entry
//! behaves at any other hop, and as a door for other cascades.

use lanternwire_machine::{Bytes, Io};
use lanternwire_protocol::packet::packet_len;
use lanternwire_protocol::wire::{Answered, Message, Request, Response};
use lanternwire_protocol::{BatchId, Digest, Hop, Owed, Placard, Round, Says, Signed, codec};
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
        matches!(self.plan.behaviour, Unposted | Hoard | Skim | Stutter | Idle)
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
        let Ok(Request::Submit { batch, packet, .. }) = codec::decode(request) else {
            return false;
        };
        self.starves(&batch) && self.drops_packet(batch.round, &packet)
    }

    /// Another door's requests, without the packets that it drops.
    pub(super) fn sift(&mut self, message: &Message) -> Option<Bytes> {
        let (batch, Body::Requests(all)) = subject(message).zip(signal(message))? else {
            return None;
        };
        self.starves(&batch).then_some(())?;
        let len = packet_len(&self.relay.follower().newest().settings(), 0);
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

    /// The placards that its mates would judge it by.
    pub(super) fn conceals(&mut self, message: &Message) -> bool {
        let conceals = self.does(Unposted) && matches!(signal(message), Some(Body::Placard(_)));
        conceals && subject(message).is_some_and(|batch| self.starves(&batch))
    }

    /// An idle entry's word to anyone, with a closed placard in place of an open one.
    pub(super) fn close(&mut self, message: &Message) -> Option<Bytes> {
        let batch = match message {
            Message::Placard(placard) => Some(placard.body.batch),
            _ => subject(message),
        };
        let batch = batch.filter(|batch| self.does(Idle) && self.starves(batch))?;
        let closed =
            || Box::new(Signed::new(Placard { batch, says: Says::Closed }, &self.identity));
        let body = match (message, signal(message)) {
            (Message::Placard(_), _) => return Some(codec::encode(&Message::Placard(closed()))),
            (_, Some(Body::Placard(_))) => Body::Placard(closed()),
            (_, Some(Body::Terms(..))) => Body::Terms(closed(), 0),
            _ => return None,
        };
        Some(Signal { batch, body }.encode())
    }

    /// A hoarder asks the second hop for answers that it has, so that this waits before it judges.
    pub(super) fn feign_deafness(&mut self, round: Round, io: &mut Io) -> Option<()> {
        let (batch, _) = self.own_batch(round - 2).filter(|_| self.does(Hoard))?;
        self.starves(&batch).then_some(())?;
        let second = self.place(&batch)?.1[1].id;
        io.send(second, codec::encode(&Message::Produce(batch, Owed::Return)));
        Some(())
    }

    /// Whether a response is an answer from the first cascade, which a smearing door keeps from anyone.
    pub(super) fn smears(&mut self, response: &Bytes) -> bool {
        self.does(Smear)
            && matches!(codec::decode(response), Ok(Response::Answered(one))
                if one.returned.body.batch.cascade == 0 && self.pick(&one.returned.body.batch, 0))
    }

    /// Whether a message is a grant that the honest relay is not to see, so that it sends no batch.
    pub(super) fn skips(&mut self, message: &Message) -> bool {
        self.does(Stutter)
            && matches!(signal(message), Some(Body::Grant(one))
                if one.body.batch.round.0 % STUTTER_ROUNDS == 1 && self.starves(&one.body.batch))
    }
}

fn is_among(percent: u32, bytes: &[u8]) -> bool {
    u32::from(Digest::of("skim", &[bytes]).0[0]) * 100 < percent * 256
}
