//! Obstruction: keeping sources from being heard, without signing a lie.

use lanternwire_directory::{Conduct, Rest};
use lanternwire_machine::{Action, Bytes, Input, Io, NodeId};
use lanternwire_protocol::packet::packet_len;
use lanternwire_protocol::wire::{Message, Response};
use lanternwire_protocol::{
    BatchId, Drain, Evidence, HOPS, Hop, Reason, Refusal, Responses, Round, Says, Schedule, Signed,
    Slice, ToGateway, bulk, codec,
};
use lanternwire_relay::signal::Body;
use lanternwire_relay::subject;

use super::Behaviour::*;
use super::links::{placard, responses, signal, to_gateway};
use super::{Behaviour, HostileRelay};

impl HostileRelay {
    /// What it does about a batch. `None` is to behave.
    fn tactic_for(&self, batch: &BatchId) -> Option<Behaviour> {
        let is_unwatched =
            self.lapses.values().all(|last| *last + 2 * Rest::SHORT_ROUNDS < batch.round);
        let may_drain = self.lapses.contains_key(&batch.epoch)
            || is_unwatched && (self.lapses.len() as u64) < Conduct::ALLOWANCE;
        match self.plan.behaviour {
            Obstruct if may_drain => Some(DrainAndStay),
            Obstruct | Backdate | FeignSetback => Some(Deaf),
            Strip => Some(FailSlice),
            other => Some(other),
        }
    }

    /// Whether an input is kept from the honest relay.
    pub(super) fn blocks(&mut self, input: &Input) -> bool {
        let Input::Peer { from, bytes } = input else { return false };
        let Ok(message) = bulk::decode(bytes) else { return false };
        match &message {
            Message::Batch(_) if self.is_deaf_to(&message) => true,
            Message::Batch(one) if self.does(DeafLong) => {
                let long = subject(&message).filter(|_| one.packets.len() > bulk::PIECE);
                long.is_some_and(|batch| self.pick(&batch, 0))
            }
            _ => self.skips(&message) || self.shuns(*from, &message),
        }
    }

    /// What it does in place of an action of the honest relay.
    pub(super) fn twist(&mut self, mut action: Action, io: &mut Io) -> Option<Action> {
        self.cry_wolf(&action, io);
        if let Action::Send { to, bytes } = &mut action {
            match bulk::decode(bytes).ok()? {
                message if self.shuns(*to, &message) || self.keeps_back(&message) => return None,
                message if self.conceals(&message) => return None,
                message if self.stalls((*to, bytes), &message, io) => return None,
                message @ Message::Batch(_) if self.is_deaf_to(&message) => return None,
                Message::Slice(slice) => *bytes = self.send_slice(*to, &slice, bytes)?,
                Message::Ping(mut ping) => {
                    self.reword(&mut ping, io);
                    *bytes = codec::encode(&Message::Ping(ping));
                }
                Message::Dispute(one) if self.cheat().is_active(one.body.batch.round) => {
                    return None;
                }
                message => {
                    let changed = self.narrow(&message).or_else(|| self.close(&message));
                    if let Some(changed) = changed.or_else(|| self.misaddress(&message)) {
                        *bytes = changed;
                    }
                }
            }
        }
        Some(action)
    }

    /// The drains that it sends in a new round, to itself as well. The honest relay is not
    /// draining, so that goes on offering itself.
    pub(super) fn drains(&mut self, round: Round, io: &mut Io) -> Vec<Bytes> {
        let (follower, me) = (self.relay.follower(), self.identity.id());
        let running = follower.running(round).epoch;
        let rosters = follower.rosters().filter(|one| one.epoch >= running);
        let drains: Vec<Drain> = rosters
            .filter_map(|roster| {
                let (cascade, hop) = roster.place_of(me)?;
                let from = roster.starts.max(round + Schedule::DRAIN_ROUNDS);
                Some(Drain { batch: roster.batch(cascade, from), hop })
            })
            .filter(|drain| self.tactic_for(&drain.batch) == Some(DrainAndStay))
            .collect();
        let mut own = Vec::new();
        for drain in drains {
            let place = self.place(&drain.batch).filter(|_| self.pick(&drain.batch, 0));
            let Some((_, relays)) = place else { continue };
            self.lapses.insert(drain.batch.epoch, round);
            let message = Message::Drain(Box::new(Signed::new(drain, &self.identity)));
            let (bytes, mates) =
                (codec::encode(&message), relays.iter().filter(|one| one.id != me));
            mates.for_each(|mate| io.send(mate.id, bytes.clone()));
            self.relay.follower().tell_witnesses(&message, io);
            own.push(bytes);
        }
        own
    }

    /// What would open a drained cascade again, and the answers that an entry keeps from every gateway.
    fn keeps_back(&mut self, message: &Message) -> bool {
        let Some(batch) = subject(message) else { return false };
        if let Some((_, all)) = responses(message) {
            let Some(Response::Answered(one)) = first(all) else { return false };
            let batch = one.returned.body.batch;
            return self.tactic_for(&batch) == Some(KeepAnswers)
                && self.pick(&batch, all.tickets.len());
        }
        let would_open = matches!(signal(message), Some(Body::Grant(_)))
            || placard(message).is_some_and(|one| one.says != Says::Closed);
        would_open
            && self.tactic_for(&batch) == Some(DrainAndStay)
            && self.cheat().picks_batch(&batch)
    }

    fn is_deaf_to(&mut self, message: &Message) -> bool {
        subject(message)
            .is_some_and(|batch| self.tactic_for(&batch) == Some(Deaf) && self.pick(&batch, 0))
    }

    /// Follows each acceptance with a response that no honest gateway gives then, so that the phone calls another.
    fn cry_wolf(&mut self, action: &Action, io: &mut Io) -> Option<()> {
        let (Action::Send { to, bytes }, true) = (action, self.does(CryWolf)) else { return None };
        let message = bulk::decode(bytes).ok()?;
        let (named, all) = responses(&message)?;
        let Response::Accepted(accepted) = first(all)? else { return None };
        self.pick(&accepted.receipt.body.batch, 0).then_some(())?;
        let tickets = all.tickets.iter().map(|(ticket, ..)| (*ticket, 0, 0)).collect();
        let (head, tails) = (codec::encode(&Response::Done), Bytes::new());
        let bytes = to_gateway(ToGateway::Responses(
            named,
            Responses { head, last: false, tickets, tails },
        ));
        self.held.entry(io.now.steady).or_default().push(Action::Send { to: *to, bytes });
        Some(())
    }

    /// Whether it refuses to deal with another relay, in either direction.
    fn shuns(&mut self, peer: NodeId, message: &Message) -> bool {
        subject(message).is_some_and(|batch| {
            if self.place(&batch).is_none() {
                return self.does(WitnessesOnly);
            }
            self.tactic_for(&batch) == Some(WitnessesOnly)
                && self
                    .place(&batch)
                    .is_some_and(|(_, relays)| relays.iter().any(|one| one.id == peer))
                && self.pick(&batch, 0)
        })
    }

    fn send_slice(&mut self, to: NodeId, slice: &Slice, bytes: &Bytes) -> Option<Bytes> {
        let (batch, roster) = (slice.receipt.body.batch, self.relay.follower().newest());
        let (to_witness, tactic) = (roster.is_witness(to), self.tactic_for(&batch));
        let packets = slice.packets.len() / packet_len(&roster.params, HOPS);
        let keeps = Some(slice.mailbox) == self.plan.newsroom
            && (tactic == Some(RefuseSlice) || tactic == Some(FailSlice) && !to_witness);
        if !(keeps && self.pick(&batch, packets)) {
            return Some(bytes.clone());
        }
        let refusal = Refusal { batch, hop: Hop::EXIT, reason: Reason::Restarted };
        let refusal = Evidence::Refusal(Signed::new(refusal, &self.identity));
        to_witness.then(|| codec::encode(&Message::Evidence(refusal)))
    }
}

fn first(all: &Responses) -> Option<Response> {
    codec::decode(&all.each(usize::MAX).next()?.1).ok()
}
