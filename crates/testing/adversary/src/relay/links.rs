//! Cheating on the links: what a hostile relay ignores, keeps back, delays and adds.

use lanternwire_evidence::accused;
use lanternwire_machine::{Action, Bytes, Duration, Input, Io, NodeId, lock};
use lanternwire_protocol::wire::{Decline, Message, Request, Response};
use lanternwire_protocol::{
    Account, BatchId, Cascade, Evidence, FromGateway, Hop, Notice, Owed, Placard, Progress,
    Receipt, Responses, Round, Says, Schedule, Signed, Step, ToGateway, Trail, Verdict, Word, bulk,
    codec,
};
use lanternwire_relay::signal::{Body, Signal};
use lanternwire_relay::subject;
use rand::Rng as _;

use super::Behaviour::*;
use super::{Behaviour, HostileRelay, forge};
use crate::gateway::Marks;

/// How near to a deadline it sends, as a fraction of a round.
const MARGIN: u32 = 40;

/// One message on its way out, and where this relay stands in its batch's cascade.
struct Outgoing {
    to: NodeId,
    bytes: Bytes,
    batch: BatchId,
    hop: Hop,
    relays: Cascade,
}

impl Outgoing {
    /// Sends another message the same way.
    fn replace(&self, message: &Message, io: &mut Io) {
        io.send(self.to, codec::encode(message));
    }
}

pub(super) fn signal(message: &Message) -> Option<Body> {
    let Message::Private(bytes) = message else { return None };
    Some(codec::decode::<Signal>(bytes).ok()?.body)
}

/// The placard in a message to a mate or a gateway.
pub(super) fn placard(message: &Message) -> Option<Placard> {
    match (message, signal(message)) {
        (Message::ToGateway(ToGateway::Credit(one, _)), _) => Some(one.body),
        (_, Some(Body::Placard(one))) => Some(one.body),
        _ => None,
    }
}

/// The same message with another placard, and to a gateway with the `credit` that goes with that.
pub(super) fn with_placard(
    message: &Message,
    new: Signed<Placard>,
    credit: impl Fn(u32) -> u32,
) -> Bytes {
    let (batch, new) = (new.body.batch, Box::new(new));
    match message {
        Message::ToGateway(ToGateway::Credit(_, old)) => {
            to_gateway(ToGateway::Credit(new, credit(*old)))
        }
        Message::Placard(_) => codec::encode(&Message::Placard(new)),
        _ => Signal { batch, body: Body::Placard(new) }.encode(),
    }
}

pub(super) fn responses(message: &Message) -> Option<(BatchId, &Responses)> {
    let Message::ToGateway(ToGateway::Responses(batch, all)) = message else { return None };
    Some((*batch, all))
}

pub(super) fn to_gateway(said: ToGateway) -> Bytes {
    codec::encode(&Message::ToGateway(said))
}

/// Whether these are the first bytes of a verdict for phones.
fn is_verdict(response: &[u8]) -> bool {
    matches!(codec::decode(response), Ok(Response::Verdict(_)))
}

impl HostileRelay {
    /// Whether the honest relay gets to see an input.
    pub(super) fn hears(&mut self, input: &Input, io: &mut Io) -> bool {
        let Input::Peer { from, bytes } = input else { return true };
        match bulk::decode(bytes) {
            Ok(Message::FromGateway(FromGateway::Forward { number, request, .. })) if matches!(codec::decode(&request), Ok(Request::Ask { batch, .. }) if self.is_mute(&batch)) =>
            {
                let unknown = self.relay.follower().decline(Decline::Unknown, io.now);
                io.send(*from, codec::encode(&Message::Forwarded(number, unknown)));
                false
            }
            Ok(message) if let Some(marks) = Marks::of(&message) => {
                if self.does(TargetSource) {
                    self.cheat().marked.extend(marks.packets);
                }
                false
            }
            Ok(message) => self.hears_peer(*from, &message, io),
            Err(_) => false,
        }
    }

    fn hears_peer(&mut self, from: NodeId, message: &Message, io: &mut Io) -> bool {
        let Some(batch) = subject(message) else { return true };
        let witness = self.relay.follower().newest().is_witness(from);
        self.note_stall(message);
        match message {
            Message::Evidence(evidence) => !self.shields(evidence),
            Message::Batch(_) if self.does(DropNoAck) => !self.pick(&batch, 0),
            Message::Batch(_) if self.does(Feud) => self.is_honest(from) || !self.pick(&batch, 0),
            Message::Produce(..) if !witness => !self.is_silent_on(&batch),
            Message::Produce(..)
            | Message::WantTrail(_)
            | Message::WantLists(..)
            | Message::WantStatements(_) => !self.is_mute(&batch),
            Message::FromGateway(FromGateway::Requests(..)) if self.does(DropNoAck) => {
                !self.pick(&batch, 0)
            }
            Message::Progress(one) if self.does(Equivocate) => {
                let holder =
                    one.receipts.iter().map(|(one, _)| one.signer).find(|id| self.is_honest(*id));
                if let Some(to) = holder
                    && let Some(second) = self.unshown.take_if(|one| one.body.batch == batch)
                {
                    self.show_second(second, to, Duration::ZERO, io);
                }
                true
            }
            Message::Progress(_) => {
                let dropped = self.does(DropThenNotice) && self.cheat().harmed_in == Some(batch);
                if dropped || self.does(FalseNotice) && self.pick_anew(&batch) {
                    self.cheat().harmed_in = None;
                    self.file(batch, io);
                }
                true
            }
            _ => true,
        }
    }

    fn note_stall(&mut self, message: &Message) {
        let batch = match message {
            Message::Evidence(Evidence::Notice(one)) if one.body.against().is_some() => {
                one.body.batch
            }
            Message::Evidence(Evidence::Refusal(one)) => one.body.batch,
            _ => return,
        };
        self.cheat().stalled.insert(batch);
    }

    /// Passes an action of the honest relay on, or doesn't.
    pub(super) fn filter(&mut self, action: Action, io: &mut Io) {
        let passes = match &action {
            Action::Send { to, bytes } => {
                let Ok(message) = bulk::decode(bytes) else {
                    return io.actions.push(action);
                };
                let place = subject(&message).and_then(|batch| Some((batch, self.place(&batch)?)));
                !matches!(&message, Message::Evidence(evidence) if self.shields(evidence))
                    && !self.hides_verdict(&message)
                    && place.is_none_or(|(batch, (hop, relays))| {
                        let out = Outgoing { to: *to, bytes: bytes.clone(), batch, hop, relays };
                        self.lets_out(message, &out, io)
                    })
            }
            _ => true,
        };
        if passes {
            io.actions.push(action);
        }
    }

    fn hides_verdict(&self, message: &Message) -> bool {
        let (Message::Forwarded(_, response), true) = (message, self.does(Withhold)) else {
            return false;
        };
        matches!(codec::decode(response), Ok(Response::Verdict(verdict))
            if verdict.receipts().first().is_some_and(|one| self.picked.contains(&one.body.batch)))
    }

    fn lets_out(&mut self, message: Message, out: &Outgoing, io: &mut Io) -> bool {
        self.note_stall(&message);
        let (batch, params) = (out.batch, self.relay.follower().newest().settings());
        let own = match &message {
            Message::Batch(one) => one.receipts.last(),
            Message::Slice(one) => Some(&one.receipt),
            _ => None,
        };
        if let Some(own) = own.filter(|_| self.does(PrivateNotice)) {
            self.receipts.insert(batch, own.clone());
        }
        let taken = own.map(|receipt| receipt.body.input.count as usize);
        let acknowledges = |one: &Progress| one.receipts[0].0.body.hop == out.hop;
        let slowed = self
            .dawdles(&batch, &message)
            .or(self.holds_back(&batch, &message))
            .or(self.forces_rides(&batch, &message, io));
        if let Some(wait) = slowed.filter(|_| self.pick(&batch, 0)) {
            self.hold(out, wait, io);
            return false;
        }
        match (self.plan.behaviour, message) {
            (Withhold, Message::Progress(one)) if acknowledges(&one) => true,
            (Withhold, Message::Steps(one)) if one.newest() == Some(Step::receipt_of(out.hop)) => {
                true
            }
            (Withhold, _) if taken.is_some() => !self.pick(&batch, taken.unwrap_or(0)),
            (Withhold, message @ (Message::Private(_) | Message::ToGateway(_))) => {
                let has_kept = self.picked.iter().any(|picked| picked.epoch == batch.epoch);
                let would_tell = placard(&message).is_some_and(|one| one.says == Says::Closed)
                    || responses(&message).is_some_and(|(_, all)| is_verdict(&all.head));
                !(has_kept && would_tell)
            }
            (Shirk, message) => {
                !(matches!(signal(&message), Some(Body::Grant(_))) && self.pick(&batch, 0))
            }
            (PrivateNotice, message) => self.excuse_all(&message, out, io),
            (Withhold | DropNoAck, _) => !self.picked.contains(&batch),
            (LateForward, _) if taken.is_some() => self.forward_late(out, io),
            (Replay, _) if taken.is_some() => {
                if self.pick(&batch, 0) {
                    [1, 5, 20].into_iter().for_each(|late| self.hold(out, params.rounds(late), io));
                }
                true
            }
            (FalseNotice | DropThenNotice, Message::Progress(_)) if out.hop == Hop::EXIT => {
                let dropped = self.cheat().harmed_in.take().is_some();
                if dropped || self.does(FalseNotice) && self.pick_anew(&batch) {
                    self.file(batch, io);
                }
                true
            }
            (HideLists, message) => self.hide_lists(message, out, io),
            (Equivocate, message) => self.equivocate(message, out, io),
            (FeignRestart, message) => self.feign_restart(message, out, io),
            (Dribble, Message::Progress(one)) if !acknowledges(&one) && self.pick(&batch, 0) => {
                let distance = (one.receipts[0].0.body.hop.index() - out.hop.index()) as u64;
                let wait = params.rounds((2..distance + 2).sum());
                self.hold(out, wait - params.rounds(distance) / 8, io);
                false
            }
            (Dribble, Message::Answers(_)) => !self.pick(&batch, 0),
            (Dribble, Message::Steps(_) | Message::NewestStep(_)) => !self.pick(&batch, 0),
            _ => true,
        }
    }

    /// Aims at the next step's limit, or at the end of its link's timer.
    fn forward_late(&mut self, out: &Outgoing, io: &mut Io) -> bool {
        if self.picked.contains(&out.batch) && self.held.is_empty() || !self.pick(&out.batch, 0) {
            return true;
        }
        let follower = self.relay.follower();
        let params = follower.newest().settings();
        let next = Step::receipt_of(out.hop).next().expect("a return follows");
        let limit = Schedule::limit(out.batch.round, next);
        let deadlines = [params.round(), params.rounds(2), follower.clock().until(limit, io.now)];
        let deadline = deadlines[self.cheat().rng.random_range(0..3)];
        let (is_after, margin): (bool, _) = (self.cheat().rng.random(), params.round() / MARGIN);
        let wait = if is_after { deadline + margin } else { deadline.saturating_sub(margin) };
        self.hold(out, wait, io);
        false
    }

    /// Between two honest neighbours it gives each a different receipt. Elsewhere only colluders
    /// would see one of them, so it shows the second to an honest hop that holds the first.
    fn equivocate(&mut self, message: Message, out: &Outgoing, io: &mut Io) -> bool {
        let own = match &message {
            Message::Progress(one) => one.receipts.first().map(|(one, list)| (one, &list[..])),
            Message::Batch(one) if out.hop == Hop::ENTRY => {
                one.receipts.last().map(|one| (one, &[][..]))
            }
            _ => None,
        };
        let Some((own, list)) = own.filter(|(receipt, _)| receipt.body.hop == out.hop) else {
            return true;
        };
        let (other, list) = forge::fork(&own.body, list, &self.identity);
        let honest = |hop: Hop| Some(out.relays[hop.index()].id).filter(|id| self.is_honest(*id));
        let between =
            [out.hop.previous(), out.hop.next()].iter().all(|hop| hop.and_then(honest).is_some());
        let upstream = Hop::all().rev().filter(|hop| *hop < out.hop).find_map(honest);
        if between && self.pick(&out.batch, 0) {
            let progress = Progress { receipts: vec![(other, list)] };
            out.replace(&Message::Progress(progress), io);
            return false;
        }
        match upstream {
            // It waits a little, so that the first receipt has reached that hop.
            Some(to) => {
                let wait = self.relay.follower().network().round() / 2;
                self.show_second(other, to, wait, io);
            }
            None => self.unshown = Some(other),
        }
        true
    }

    fn show_second(&mut self, receipt: Signed<Receipt>, to: NodeId, wait: Duration, io: &Io) {
        if self.pick_anew(&receipt.body.batch) {
            let at = io.now.steady + wait;
            let bytes = codec::encode(&Message::Evidence(Evidence::Receipt(Box::new(receipt))));
            self.held.entry(at).or_default().push(Action::Send { to, bytes });
        }
    }

    pub(super) fn is_honest(&self, relay: NodeId) -> bool {
        relay != self.identity.id() && !self.plan.colluders.contains(&relay)
    }

    fn hide_lists(&mut self, mut message: Message, out: &Outgoing, io: &mut Io) -> bool {
        match &mut message {
            _ if self.plan.colluders.contains(&out.to) => return true,
            Message::Batch(one) => one.lists.clear(),
            Message::Progress(one) => one.receipts.iter_mut().for_each(|(_, list)| list.clear()),
            Message::Answers(one) => one.back.lists.clear(),
            _ => return true,
        }
        let hides = self.pick(&out.batch, 0);
        if hides {
            out.replace(&message, io);
        }
        !hides
    }

    fn feign_restart(&mut self, message: Message, out: &Outgoing, io: &mut Io) -> bool {
        let (params, me) = (&self.relay.follower().newest().settings(), &self.identity);
        let second = match message {
            Message::Batch(one) => forge::batch_after_restart(one, params, me).map(Message::Batch),
            Message::Answers(one) => {
                forge::answers_after_restart(one, params, me).map(Message::Answers)
            }
            _ => None,
        };
        let Some(second) = second.filter(|_| self.pick(&out.batch, 0)) else { return true };
        io.send(out.to, out.bytes.clone());
        out.replace(&second, io);
        false
    }

    /// A verdict on the whole batch, to stand in for the blank answer to a packet that it dropped.
    fn excuse(&self, response: &[u8]) -> Option<Response> {
        let Ok(Response::Answered(one)) = codec::decode(response) else { return None };
        let batch = one.returned.body.batch;
        let notice = Notice { batch, hop: Hop::ENTRY, missing: Owed::Step(Step::FIRST.next()?) };
        let receipts = vec![self.receipts.get(&batch)?.clone()];
        one.answer.iter().all(|byte| *byte == 0).then(|| {
            let word = Some(Word::Notice(Signed::new(notice, &self.identity)));
            let (trail, seen, heirs) =
                (Trail { batch, receipts, ..Trail::default() }, Vec::new(), Vec::new());
            Response::Verdict(Verdict::Steps(Box::new(Account { trail, word, seen, heirs })))
        })
    }

    /// Gives that to the phones whose answers these are.
    fn excuse_all(&self, message: &Message, out: &Outgoing, io: &mut Io) -> bool {
        let Some((batch, responses)) = responses(message) else { return true };
        for (ticket, whole) in responses.each(usize::MAX) {
            let head = self.excuse(&whole).map_or(whole, |verdict| codec::encode(&verdict));
            let one = Responses {
                head,
                last: responses.last,
                tickets: vec![(ticket, 0, 0)],
                tails: Bytes::new(),
            };
            io.send(out.to, to_gateway(ToGateway::Responses(batch, one)));
        }
        false
    }

    /// Says that the next hop's receipt is late or, at the exit, that the batch is.
    pub(super) fn file(&mut self, batch: BatchId, io: &mut Io) {
        let Some((hop, relays)) = self.place(&batch) else { return };
        let missing = Owed::Step(Step::receipt_of(hop.next().unwrap_or(hop)));
        let notice = Signed::new(Notice { batch, hop, missing }, &self.identity);
        let message = Message::Evidence(Evidence::Notice(notice));
        relays.iter().for_each(|relay| io.send(relay.id, codec::encode(&message)));
        self.relay.follower().tell_witnesses(&message, io);
    }

    fn hold(&mut self, out: &Outgoing, wait: Duration, io: &Io) {
        let send = Action::Send { to: out.to, bytes: out.bytes.clone() };
        self.held.entry(io.now.steady + wait).or_default().push(send);
    }

    /// Whether it cheats on this batch. The first time, that counts as an offence.
    pub(super) fn pick(&mut self, batch: &BatchId, harmed: usize) -> bool {
        let mut cheat = lock(&self.cheat);
        if cheat.picks_batch(batch) && self.picked.insert(*batch) {
            cheat.offend(batch.round, harmed);
        }
        self.picked.contains(batch)
    }

    pub(super) fn pick_anew(&mut self, batch: &BatchId) -> bool {
        !self.picked.contains(batch) && self.pick(batch, 0)
    }

    pub(super) fn does(&self, behaviour: Behaviour) -> bool {
        self.plan.behaviour == behaviour
    }

    fn is_silent_on(&self, batch: &BatchId) -> bool {
        (self.does(Withhold)
            || self.does(DropNoAck)
            || self.does(Dribble)
            || self.does(LateForward) && !self.held.is_empty())
            && self.picked.contains(batch)
    }

    fn is_mute(&self, batch: &BatchId) -> bool {
        let started = batch.round >= self.plan.rounds.start;
        self.is_silent_on(batch)
            || started && [Stonewall, Accomplice, HideLists].into_iter().any(|one| self.does(one))
    }

    fn shields(&self, evidence: &Evidence) -> bool {
        let relay = match evidence {
            Evidence::Proof(proof) => accused(proof).0,
            Evidence::Doubled(both) => both[0].signer,
            _ => return false,
        };
        !self.is_honest(relay)
    }

    /// The first batch of its cascade in a round, and its hop there.
    pub(super) fn own_batch(&self, round: Round) -> Option<(BatchId, Hop)> {
        let roster = self.relay.follower().running(round);
        let (cascade, hop) = roster.place_of(self.identity.id())?;
        Some((roster.batch(cascade, round), hop))
    }

    pub(super) fn place(&self, batch: &BatchId) -> Option<(Hop, Cascade)> {
        let relays = self.relay.follower().roster_of(batch)?.cascade(batch).ok()?;
        let hop = Hop::new(relays.iter().position(|relay| relay.id == self.identity.id())?)?;
        Some((hop, relays.clone()))
    }
}
