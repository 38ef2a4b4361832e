//! Entries that starve their cascade. Each behaves at any other hop.

use lanternwire_machine::{Bytes, Io};
use lanternwire_protocol::packet::packet_len;
use lanternwire_protocol::wire::{Answered, Message, Response};
use lanternwire_protocol::{
    BatchId, Digest, FromGateway, Hop, Owed, Placard, Requests, Round, Says, Signed, Ticket,
    ToGateway, codec,
};
use lanternwire_relay::signal::Body;
use lanternwire_relay::subject;

use super::Behaviour::*;
use super::HostileRelay;
use super::links::{placard, responses, signal, to_gateway, with_placard};

/// The percentages of packets and of answers that a skimmer drops in a round that is to seem good.
const SKIM: (u32, u32) = (40, 30);
/// It takes no packet in one round of this many, and keeps every answer in one of twice as many.
const SKIM_ROUNDS: u64 = 4;
/// A stutterer sends no batch in one round of this many.
const STUTTER_ROUNDS: u64 = 4;
/// No gateway has a call under this ticket.
const NOBODY: Ticket = Ticket::MAX;

impl HostileRelay {
    fn starves(&mut self, batch: &BatchId) -> bool {
        matches!(self.plan.behaviour, Unposted | Hoard | Skim | Stutter | Idle)
            && self.place(batch).is_some_and(|(hop, _)| hop == Hop::ENTRY)
            && self.pick(&batch.first(), 0)
    }

    /// The choice goes by the bytes, so that a second seat does no better.
    fn drops_packet(&self, round: Round, packet: &[u8]) -> bool {
        self.does(Unposted)
            || self.does(Skim) && (round.0.is_multiple_of(SKIM_ROUNDS) || is_among(SKIM.0, packet))
    }

    fn drops_answer(&mut self, one: &Answered) -> bool {
        let batch = one.returned.body.batch;
        let is_blank = batch.round.0 % (2 * SKIM_ROUNDS) == SKIM_ROUNDS / 2;
        (self.does(Hoard) || self.does(Skim) && (is_blank || is_among(SKIM.1, &one.answer)))
            && self.starves(&batch)
    }

    /// A gateway's requests, without the packets that it drops.
    pub(super) fn sift(&mut self, message: &Message) -> Option<Bytes> {
        let Message::FromGateway(FromGateway::Requests(batch, all)) = message.clone() else {
            return None;
        };
        self.starves(&batch).then_some(())?;
        let len = packet_len(&self.relay.follower().newest().settings(), 0);
        let each = all.submits.iter().copied().zip(all.packets.chunks(len));
        let (submits, packets): (_, Vec<_>) =
            each.filter(|(_, packet)| !self.drops_packet(batch.round, packet)).unzip();
        let all = Requests { submits, packets: packets.concat().into(), ..all };
        Some(codec::encode(&Message::FromGateway(FromGateway::Requests(batch, all))))
    }

    /// Its responses to a gateway, with the answers that it drops addressed to nobody.
    pub(super) fn misaddress(&mut self, message: &Message) -> Option<Bytes> {
        let (batch, mut all) = responses(message).map(|(batch, all)| (batch, all.clone()))?;
        self.starves(&batch).then_some(())?;
        let responses: Vec<_> = all.each(usize::MAX).collect();
        for ((ticket, ..), (_, whole)) in all.tickets.iter_mut().zip(responses) {
            if matches!(codec::decode(&whole), Ok(Response::Answered(one)) if self.drops_answer(&one))
            {
                *ticket = NOBODY;
            }
        }
        Some(to_gateway(ToGateway::Responses(batch, all)))
    }

    /// The placards that its mates would judge it by.
    pub(super) fn conceals(&mut self, message: &Message) -> bool {
        let conceals = self.does(Unposted) && matches!(signal(message), Some(Body::Placard(_)));
        conceals && subject(message).is_some_and(|batch| self.starves(&batch))
    }

    /// An idle entry's word to anyone, with a closed placard in place of an open one.
    pub(super) fn close(&mut self, message: &Message) -> Option<Bytes> {
        let posted =
            if let Message::Placard(one) = message { Some(one.body) } else { placard(message) };
        let batch =
            posted.map(|one| one.batch).filter(|batch| self.does(Idle) && self.starves(batch))?;
        Some(with_placard(
            message,
            Signed::new(Placard { batch, says: Says::Closed }, &self.identity),
            |_| 0,
        ))
    }

    /// A hoarder asks the second hop for answers that it has, so that this waits before it judges.
    pub(super) fn feign_deafness(&mut self, round: Round, io: &mut Io) -> Option<()> {
        let (batch, _) = self.own_batch(round - 2).filter(|_| self.does(Hoard))?;
        self.starves(&batch).then_some(())?;
        let second = self.place(&batch)?.1[1].id;
        io.send(second, codec::encode(&Message::Produce(batch, Owed::Return)));
        Some(())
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
