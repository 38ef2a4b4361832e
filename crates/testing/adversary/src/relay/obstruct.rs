//! Obstruction: keeping sources from being heard, without signing a lie.

use lanternwire_directory::{Conduct, Rest};
use lanternwire_machine::{Action, Bytes, Input, Io, NodeId, Origin, RequestId, lock};
use lanternwire_protocol::packet::packet_len;
use lanternwire_protocol::wire::{Decline, Message, Request, Response, Shown};
use lanternwire_protocol::{
    BatchId, Drain, Evidence, HOPS, Hop, Placard, Reason, Refusal, Round, Says, Schedule, Signed,
    Slice, bulk, codec,
};
use lanternwire_relay::signal::{Body, Responses, Signal};
use lanternwire_relay::subject;

use super::Behaviour::*;
use super::links::signal;
use super::{Behaviour, HostileRelay};

/// How far ahead its false time is.
const LIE_MS: u64 = 10 * 86_400_000;
/// How far behind a replayed time is.
const REPLAY_ROUNDS: u64 = 6;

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

    fn spares(&self, caller: &Origin) -> bool {
        self.plan.witnesses.contains(caller)
    }

    /// Whether an input is kept from the honest relay.
    pub(super) fn blocks(&mut self, input: &Input, io: &mut Io) -> bool {
        match input {
            Input::Request { bytes, .. } if self.drops_upload(bytes) => true,
            Input::Request { request, origin, .. } if self.spares(origin) => {
                self.witness_requests.insert(*request);
                false
            }
            Input::Request { request, origin, bytes, .. } => {
                self.bars_phone((*request, *origin), bytes, io)
            }
            Input::Peer { from, bytes } => {
                let Ok(message) = bulk::decode(bytes) else { return false };
                match &message {
                    Message::Batch(_) if self.is_deaf_to(&message) => return true,
                    Message::Batch(one) if self.does(DeafLong) => {
                        let long = subject(&message).filter(|_| one.packets.len() > bulk::PIECE);
                        return long.is_some_and(|batch| self.pick(&batch, 0));
                    }
                    _ if self.skips(&message) => return true,
                    _ if self.does(Echo) => _ = self.echo.hear(&message),
                    _ => {}
                }
                self.shuns(*from, &message)
            }
            _ => false,
        }
    }

    /// What it does in place of an action of the honest relay.
    pub(super) fn twist(&mut self, mut action: Action, io: &mut Io) -> Option<Action> {
        self.cry_wolf(&action, io);
        match &mut action {
            Action::Respond { bytes, .. } if self.smears(bytes) => return None,
            Action::Respond { request, last: true, .. }
                if self.witness_requests.remove(request) => {}
            Action::Respond { request, bytes, .. } if !self.witness_requests.contains(request) => {
                *bytes = codec::encode(&self.tell_phone(*request, codec::decode(bytes).ok()?, io));
            }
            Action::Send { to, bytes } => match bulk::decode(bytes).ok()? {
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
            },
            _ => {}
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

    /// What would open a drained cascade again, and the answers that an entry keeps from every door.
    fn keeps_back(&mut self, message: &Message) -> bool {
        let Some((batch, body)) = subject(message).zip(signal(message)) else { return false };
        match (self.tactic_for(&batch), body) {
            (Some(DrainAndStay), Body::Grant(_)) => self.cheat().picks_batch(&batch),
            (Some(DrainAndStay), Body::Placard(one) | Body::Terms(one, _)) => {
                one.body.says != Says::Closed && self.cheat().picks_batch(&batch)
            }
            (_, Body::Responses(all)) => {
                let Some(Response::Answered(one)) = first(&all) else { return false };
                let batch = one.returned.body.batch;
                self.tactic_for(&batch) == Some(KeepAnswers) && self.pick(&batch, all.tickets.len())
            }
            _ => false,
        }
    }

    fn is_deaf_to(&mut self, message: &Message) -> bool {
        subject(message)
            .is_some_and(|batch| self.tactic_for(&batch) == Some(Deaf) && self.pick(&batch, 0))
    }

    /// Follows each acceptance that goes to another door with a placard that no honest door shows
    /// then, so that the phone calls another.
    fn cry_wolf(&mut self, action: &Action, io: &mut Io) -> Option<()> {
        let (Action::Send { to, bytes }, true) = (action, self.does(CryWolf)) else { return None };
        let message = bulk::decode(bytes).ok()?;
        let (Body::Responses(all), named) = signal(&message).zip(subject(&message))? else {
            return None;
        };
        let Response::Accepted(accepted) = first(&all)? else { return None };
        let batch = Some(accepted.receipt.body.batch).filter(|batch| self.pick(batch, 0))?;
        let placard = Signed::new(Placard { batch, says: Says::Full }, &self.identity);
        let shown =
            Shown { status: self.relay.follower().status(io.now), bulletins: Vec::new(), placard };
        let head = codec::encode(&Response::Shown(Box::new(shown)));
        let tickets = all.tickets.iter().map(|(ticket, ..)| (*ticket, 0, 0)).collect();
        let body = Body::Responses(Responses { head, last: false, tickets, tails: Bytes::new() });
        let bytes = Signal { batch: named, body }.encode();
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

    fn bars_phone(&mut self, caller: (RequestId, Origin), bytes: &Bytes, io: &mut Io) -> bool {
        let (tactic, request) = (self.plan.behaviour, caller.0);
        if let Ok(Some((_, round))) = codec::decode(bytes).map(|one: Request| one.asks_place())
            && self.turn_away(caller, round, io).is_some()
        {
            return true;
        }
        let bars = matches!(
            (tactic, codec::decode(bytes)),
            (ShutDoor | DrainAndStay, Ok(Request::Hello { .. } | Request::Submit { .. }))
                | (Swallow | Obstruct, Ok(Request::Submit { .. }))
        ) && self.pick_request(request, 0, io);
        if bars && !matches!(tactic, Swallow | Obstruct) {
            io.finish(request, self.relay.follower().decline(Decline::Closed, io.now));
        }
        bars
    }

    fn tell_phone(&mut self, request: RequestId, mut response: Response, io: &Io) -> Response {
        if let Response::Answered(one) = &response
            && (self.drops_answer(one)
                || self.tactic_for(&one.returned.body.batch) == Some(KeepAnswers)
                    && self.pick_request(request, 1, io))
        {
            response = Response::Declined(Decline::Unknown, one.status);
        }
        if let (Response::Answered(one), true) = (&mut response, self.does(Strip))
            && let batch = one.returned.body.batch
            && !one.returned.body.failed.is_empty()
            && self.picked.contains(&batch)
            && self.stripped.replace(batch) != Some(batch)
        {
            one.returned.body.failed.clear();
        }
        let round_ms = self.relay.follower().network().round_ms();
        let error_ms = match self.plan.behaviour {
            LieAboutTime | Obstruct => LIE_MS as i64,
            ShiftTime => round_ms as i64,
            ReplayTime => -((REPLAY_ROUNDS * round_ms) as i64),
            _ => return response,
        };
        let (status, shown) = match &mut response {
            Response::SignedTime(reading, shown) => (&mut reading.body.status, Some(shown)),
            Response::Status(status) | Response::Declined(_, status) => (status, None),
            Response::Answered(one) => (&mut one.status, None),
            Response::Shown(one) => (&mut one.status, None),
            _ => return response,
        };
        if self.pick_request(request, 0, io) {
            status.time_ms = status.time_ms.saturating_add_signed(error_ms);
            if let Some((shown, (_, old))) = shown.zip(self.bulletins.front()) {
                shown.clone_from(old);
            }
            if let Response::SignedTime(reading, _) = &mut response {
                **reading = Signed::new(reading.body.clone(), &self.identity);
            }
        }
        response
    }

    /// Keeps the witnesses' bulletins, once a round.
    pub(super) fn hoard_bulletins(&mut self, io: &Io) {
        let follower = self.relay.follower();
        let round = follower.round(io.now);
        if self.does(ReplayTime) && self.bulletins.back().is_none_or(|(last, _)| *last < round) {
            let given = follower.pongs(io.now).filter_map(|(_, pong)| pong.bulletin.clone());
            self.bulletins.push_back((round, given.collect()));
            self.bulletins.retain(|(of, _)| *of + REPLAY_ROUNDS >= round);
        }
    }

    /// Whether it cheats on this request, which then counts as an offence.
    fn pick_request(&mut self, request: RequestId, harmed: usize, io: &Io) -> bool {
        let round = self.relay.follower().round(io.now);
        let mut cheat = lock(&self.cheat);
        let picks = cheat.is_active(round) && cheat.picks(&request.0.to_le_bytes());
        if picks {
            cheat.offend(round, harmed);
        }
        picks
    }
}

fn first(all: &Responses) -> Option<Response> {
    codec::decode(&all.each(usize::MAX).next()?.1).ok()
}
