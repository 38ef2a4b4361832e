//! Obstruction: keeping sources from being heard, without signing a lie.

use lanternwire_machine::{Action, Bytes, Input, Io, NodeId, Origin, RequestId};
use lanternwire_protocol::packet::packet_len;
use lanternwire_protocol::wire::{Decline, Message, Request, Response};
use lanternwire_protocol::{
    BatchId, Drain, Evidence, HOPS, Hop, Reason, Refusal, Roster, Says, Schedule, Signed, Slice,
    codec,
};
use lanternwire_relay::signal::Body;
use lanternwire_relay::subject;

use super::Behaviour::*;
use super::links::signal;
use super::{Behaviour, HostileRelay};

/// How far ahead its false time is.
const LIE_MS: u64 = 10 * 86_400_000;

impl HostileRelay {
    /// What it does in an epoch. The colluders of one cascade come to the same choice.
    fn tactic(&self, roster: &Roster) -> Behaviour {
        let plan = &self.relay.mixer().plan;
        let place = roster.place_of(self.identity.id()).filter(|_| plan.behaviour == Obstruct);
        let Some((cascade, _)) = place else { return plan.behaviour };
        let entry = roster.cascades[usize::from(cascade)][0].id;
        if plan.colluders.contains(&entry) { KeepAnswers } else { DrainAndStay }
    }

    /// `obstruct` treats witnesses as phones, since nothing comes of keeping their answers either.
    fn spares(&self, caller: &Origin) -> bool {
        !self.does(Obstruct) && self.relay.mixer().plan.witnesses.contains(caller)
    }

    fn tactic_for(&self, batch: &BatchId) -> Option<Behaviour> {
        Some(self.tactic(self.relay.follower().roster_of(batch)?))
    }

    /// Whether an input is kept from the honest relay.
    pub(super) fn blocks(&mut self, input: &Input, io: &mut Io) -> bool {
        match input {
            Input::Request { request, origin, .. } if self.spares(origin) => {
                self.witness_requests.insert(*request);
                false
            }
            Input::Request { request, bytes, .. } => self.bars_phone(*request, bytes, io),
            Input::Peer { from, bytes } => {
                let Ok(message) = codec::decode(bytes) else { return false };
                self.shuns(*from, &message)
            }
            _ => false,
        }
    }

    /// What it does in place of an action of the honest relay.
    pub(super) fn twist(&mut self, mut action: Action, io: &Io) -> Option<Action> {
        match &mut action {
            Action::Respond { request, last: true, .. }
                if self.witness_requests.remove(request) => {}
            Action::Respond { request, bytes, .. } if !self.witness_requests.contains(request) => {
                *bytes = codec::encode(&self.tell_phone(*request, codec::decode(bytes).ok()?, io));
            }
            Action::Send { to, bytes } => match codec::decode(bytes).ok()? {
                message if self.shuns(*to, &message) || self.keeps_back(&message) => return None,
                Message::Slice(slice) => *bytes = self.send_slice(*to, &slice, bytes)?,
                _ => {}
            },
            _ => {}
        }
        Some(action)
    }

    /// The drains that it sends in a new round, to itself as well. The honest relay is not
    /// draining, so that goes on offering itself.
    pub(super) fn drains(&mut self, io: &mut Io) -> Vec<Bytes> {
        let (follower, me) = (self.relay.follower(), self.identity.id());
        let round = follower.round(io.now);
        if self.drained.replace(round) == Some(round) {
            return Vec::new();
        }
        let running = follower.running(round).epoch;
        let rosters = follower.rosters().filter(|one| one.epoch >= running);
        let drains: Vec<Drain> = (rosters.filter(|one| self.tactic(one) == DrainAndStay))
            .filter_map(|roster| {
                let (cascade, hop) = roster.place_of(me)?;
                let from = roster.starts.max(round + Schedule::DRAIN_ROUNDS);
                Some(Drain { batch: roster.batch(cascade, from), hop })
            })
            .collect();
        let mut own = Vec::new();
        for drain in drains {
            let place = self.place(&drain.batch).filter(|_| self.pick(&drain.batch, 0));
            let Some((_, relays)) = place else { continue };
            let message = Message::Drain(Box::new(Signed::new(drain, &self.identity)));
            let (bytes, mates) =
                (codec::encode(&message), relays.iter().filter(|one| one.id != me));
            mates.for_each(|mate| io.send(mate.id, bytes.clone()));
            self.relay.follower().tell_witnesses(&message, io);
            own.push(bytes);
        }
        own
    }

    /// What would open a drained cascade again, and the answers that an entry keeps from every door.
    fn keeps_back(&mut self, message: &Message) -> bool {
        let Some((batch, body)) = subject(message).zip(signal(message)) else { return false };
        match (self.tactic_for(&batch), body) {
            (Some(DrainAndStay), Body::Ready(_)) => self.relay.mixer().picks_batch(&batch),
            (Some(DrainAndStay), Body::Placard(one)) => {
                one.body.says != Says::Closed && self.relay.mixer().picks_batch(&batch)
            }
            (Some(KeepAnswers), Body::Responses(all)) => {
                let len = all.tickets.first().map_or(0, |(_, len)| usize::from(*len));
                let first = codec::decode(&[&all.head, &all.tails[..len]].concat());
                matches!(first, Ok(Response::Answered(_))) && self.pick(&batch, all.tickets.len())
            }
            _ => false,
        }
    }

    /// Whether it refuses to deal with another relay, in either direction.
    fn shuns(&mut self, peer: NodeId, message: &Message) -> bool {
        subject(message).is_some_and(|batch| {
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
        let keeps = Some(slice.mailbox) == self.relay.mixer().plan.newsroom
            && (tactic == Some(RefuseSlice) || tactic == Some(FailSlice) && !to_witness);
        if !(keeps && self.pick(&batch, packets)) {
            return Some(bytes.clone());
        }
        let refusal = Refusal { batch, hop: Hop::EXIT, reason: Reason::Restarted };
        let refusal = Evidence::Refusal(Signed::new(refusal, &self.identity));
        to_witness.then(|| codec::encode(&Message::Evidence(refusal)))
    }

    fn bars_phone(&mut self, request: RequestId, bytes: &Bytes, io: &mut Io) -> bool {
        let follower = self.relay.follower();
        let tactic = self.tactic(follower.running(follower.round(io.now)));
        let bars = matches!(
            (tactic, codec::decode(bytes)),
            (ShutDoor | DrainAndStay, Ok(Request::Hello { .. } | Request::Submit { .. }))
                | (Swallow, Ok(Request::Submit { .. }))
        ) && self.pick_request(request, 0, io);
        if bars && tactic != Swallow {
            io.finish(request, self.relay.follower().decline(Decline::Closed, io.now));
        }
        bars
    }

    fn tell_phone(&mut self, request: RequestId, mut response: Response, io: &Io) -> Response {
        if let Response::Answered(one) = &response
            && self.tactic_for(&one.returned.body.batch) == Some(KeepAnswers)
            && self.pick_request(request, 1, io)
        {
            response = Response::Declined(Decline::Unknown, one.status);
        }
        let status = match &mut response {
            Response::Status(status) | Response::Declined(_, status) => status,
            Response::Answered(one) => &mut one.status,
            _ => return response,
        };
        if (self.does(LieAboutTime) || self.does(Obstruct)) && self.pick_request(request, 0, io) {
            status.time_ms += LIE_MS;
        }
        response
    }

    /// Whether it cheats on this request, which then counts as an offence.
    fn pick_request(&mut self, request: RequestId, harmed: usize, io: &Io) -> bool {
        let round = self.relay.follower().round(io.now);
        let cheat = self.relay.mixer_mut();
        let picks = cheat.is_active(round) && cheat.picks(&request.0.to_le_bytes());
        if picks {
            cheat.offend(round, harmed);
        }
        picks
    }
}
