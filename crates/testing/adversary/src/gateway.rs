//! Hostile gateways. Each runs an honest gateway or witness, and tampers with its dealings with callers.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_machine::{Action, Bytes, Duration, Input, Io, Machine, NodeId, Origin, RequestId};
use lanternwire_protocol::packet::{packet_digest, packet_len};
use lanternwire_protocol::wire::{Decline, Message, Request, Response, Status};
use lanternwire_protocol::{
    BatchId, Bulletin, Digest, FromGateway, Identity, Network, Requests, Round, Signed, ToGateway,
    codec,
};
use rand::Rng as _;

use crate::names::behaviours;

/// How far ahead its false time is.
const LIE_MS: i64 = 10 * 86_400_000;
/// How far behind a replayed time is.
const REPLAY_ROUNDS: u64 = 6;
/// A batch's answers are back after this many rounds.
const ECHO_ROUNDS: u64 = 2;
/// It asks for this many answers for each packet of its credit, so many in a message.
const ECHOES: (usize, usize) = (3, 2500);

behaviours! {
    "gateway";
    /// Refuses phones, and serves witnesses.
    ShutDoor = "shut_door",
    /// Takes phones' packets and passes none on, and serves witnesses.
    Swallow = "swallow",
    /// Passes phones' packets on, and keeps their answers from them.
    KeepAnswers = "keep_answers",
    /// Tells phones a time ten days ahead.
    LieAboutTime = "lie_about_time",
    /// Tells them one that is a round ahead, which witnesses' bulletins can't rule out.
    ShiftTime = "shift_time",
    /// Tells them one that is some rounds past, and shows the bulletins of that time.
    ReplayTime = "replay_time",
    /// Silently keeps one cascade's answers, from witnesses too, to have its entry disputed.
    Smear = "smear",
    /// Asks each entry for as many answers as it may, to fill its line.
    Echo = "echo",
    /// Takes the word of a failed slice out of one phone's answer.
    Strip = "strip",
    /// Serves everyone, and tells hostile entries which packets are from its share of the phones.
    TargetSource = "target_source",
    /// Lies about the time, and swallows packets.
    Obstruct = "obstruct",
}

#[derive(Clone, Debug)]
pub struct Plan {
    pub behaviour: Behaviour,
    /// Of requests or, for `TargetSource`, of phones.
    pub share: f64,
    /// The rounds in which it cheats.
    pub rounds: Range<Round>,
    /// The hostile relays.
    pub colluders: BTreeSet<NodeId>,
    /// Where the witnesses call from. Their addresses are public, so any other caller is a phone.
    pub witnesses: BTreeSet<Origin>,
}

impl Plan {
    /// Cheats on everything, always and alone.
    pub fn new(behaviour: Behaviour) -> Self {
        let (colluders, witnesses) = Default::default();
        Self { behaviour, share: 1.0, rounds: Round(0)..Round(u64::MAX), colluders, witnesses }
    }
}

/// What a gateway tells a hostile entry, ahead of a bundle: the packets in it that are from chosen phones.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Marks {
    tag: [u8; 8],
    pub packets: Vec<Digest>,
}

impl Marks {
    const TAG: [u8; 8] = *b"targeted";

    pub fn of(message: &Message) -> Option<Self> {
        let Message::Private(bytes) = message else { return None };
        codec::decode(bytes).ok().filter(|marks: &Self| marks.tag == Self::TAG)
    }
}

pub struct HostileGateway<M> {
    pub inner: M,
    plan: Plan,
    network: Network,
    /// The key with which its gateway signs the time.
    identity: Identity,
    seed: [u8; 32],
    /// The open requests that are from witnesses.
    spared: BTreeSet<RequestId>,
    /// The packets of chosen phones that have yet to leave, with their rounds.
    marked: BTreeMap<Digest, Round>,
    /// The bulletins of some past rounds, oldest first.
    bulletins: VecDeque<(Round, Vec<Signed<Bulletin>>)>,
    stripped: Option<BatchId>,
    /// For each recent round of each entry.
    echoes: BTreeMap<(Round, NodeId), Echo>,
    offences: u64,
}

/// An entry's credit, and one of its packets.
type Echo = (u32, Option<(BatchId, Digest)>);

impl<M: Machine> HostileGateway<M> {
    pub fn new(
        inner: M,
        (network, identity): (Network, Identity),
        plan: Plan,
        io: &mut Io,
    ) -> Self {
        let (spared, marked, bulletins, stripped, echoes, offences) = Default::default();
        let seed = io.rng.random();
        Self {
            inner,
            plan,
            network,
            identity,
            seed,
            spared,
            marked,
            bulletins,
            stripped,
            echoes,
            offences,
        }
    }

    /// Changes when it cheats, for a caller that learns its schedule after the start.
    pub fn set_rounds(&mut self, rounds: Range<Round>) {
        self.plan.rounds = rounds;
    }

    pub fn offences(&self) -> u64 {
        self.offences
    }

    fn time_ms(&self, io: &Io) -> u64 {
        (io.now.wall.0.as_millis() as u64).saturating_sub(self.network.start_ms())
    }

    fn round(&self, io: &Io) -> Round {
        Round(self.time_ms(io) / self.network.round_ms())
    }

    /// Whether it now cheats in one of these ways on the thing with this name, which then counts as an offence.
    fn cheats(&mut self, ways: &[Behaviour], name: u64, io: &Io) -> bool {
        let cheats = ways.contains(&self.plan.behaviour)
            && self.plan.rounds.contains(&self.round(io))
            && crate::is_in_share(self.plan.share, &self.seed, &name.to_le_bytes());
        self.offences += u64::from(cheats);
        cheats
    }

    /// Whether the honest gateway is kept from a phone's request.
    fn bars(&mut self, (request, origin): (RequestId, Origin), bytes: &Bytes, io: &mut Io) -> bool {
        use Behaviour::*;
        match codec::decode(bytes) {
            Ok(Request::Offer { .. } | Request::Submit(_))
                if self.cheats(&[ShutDoor], request.0, io) =>
            {
                let status = Status { time_ms: self.time_ms(io), ..Status::default() };
                io.finish(request, codec::encode(&Response::Declined(Decline::Closed, status)));
                true
            }
            Ok(Request::Submit(upload)) if self.cheats(&[TargetSource], origin.0, io) => {
                self.marked.insert(packet_digest(0, &upload.packet), upload.batch.round);
                false
            }
            Ok(Request::Submit(_)) => self.cheats(&[Swallow, Obstruct], request.0, io),
            _ => false,
        }
    }

    /// What a caller is told in place of a response, if anything.
    fn tell(&mut self, request: RequestId, mut response: Response, io: &Io) -> Option<Response> {
        use Behaviour::*;
        let is_phone = !self.spared.contains(&request);
        if let Response::Answered(one) = &mut response {
            let (batch, failed) = (one.returned.body.batch, &mut one.returned.body.failed);
            if batch.cascade == 0 && self.cheats(&[Smear], batch.round.0, io) {
                return None;
            } else if is_phone && self.cheats(&[KeepAnswers], request.0, io) {
                return Some(Response::Declined(Decline::Unknown, one.status));
            } else if is_phone
                && !failed.is_empty()
                && self.stripped != Some(batch)
                && self.cheats(&[Strip], batch.round.0, io)
            {
                (self.stripped, *failed) = (Some(batch), Vec::new());
            }
        }
        let (status, shown) = match &mut response {
            Response::Time(time) => (&mut time.reading.body.status, Some(&mut time.bulletins)),
            Response::Present(one) => (&mut one.status, Some(&mut one.bulletins)),
            Response::Status(status) | Response::Declined(_, status) => (status, None),
            Response::Answered(one) => (&mut one.status, None),
            _ => return Some(response),
        };
        shown.iter().for_each(|shown| self.hoard(shown, io));
        if !is_phone
            || !self.cheats(&[LieAboutTime, Obstruct, ShiftTime, ReplayTime], request.0, io)
        {
            return Some(response);
        }
        let round_ms = self.network.round_ms() as i64;
        status.time_ms = status.time_ms.saturating_add_signed(match self.plan.behaviour {
            ShiftTime => round_ms,
            ReplayTime => -(REPLAY_ROUNDS as i64) * round_ms,
            _ => LIE_MS,
        });
        shown
            .zip(self.bulletins.front())
            .into_iter()
            .for_each(|(shown, (_, old))| shown.clone_from(old));
        if let Response::Time(time) = &mut response {
            time.reading = Signed::new(time.reading.body.clone(), &self.identity);
        }
        Some(response)
    }

    /// Keeps the witnesses' bulletins, once a round.
    fn hoard(&mut self, shown: &[Signed<Bulletin>], io: &Io) {
        let round = self.round(io);
        let is_due = self.bulletins.back().is_none_or(|(last, _)| *last < round);
        if self.plan.behaviour == Behaviour::ReplayTime && is_due && !shown.is_empty() {
            self.bulletins.push_back((round, shown.to_vec()));
            self.bulletins.retain(|(of, _)| *of + REPLAY_ROUNDS >= round);
        }
    }

    /// Sees a bundle leave for an entry.
    fn note_bundle(&mut self, to: NodeId, first: BatchId, bundle: &Requests, io: &mut Io) {
        let packets = bundle.packets.chunks(packet_len(&self.network.genesis().params, 0));
        let mut digests = packets.map(|packet| packet_digest(0, packet));
        if let Some((_, packet)) = self.echoes.get_mut(&(first.round, to))
            && let Some((_, part)) = bundle.submits.first()
        {
            *packet = digests.next().map(|digest| (BatchId { part: *part, ..first }, digest));
        } else if !self.marked.is_empty() && self.plan.colluders.contains(&to) {
            let packets = digests.filter(|one| self.marked.contains_key(one)).collect();
            let marks = codec::encode(&Marks { tag: Marks::TAG, packets });
            io.send(to, codec::encode(&Message::Private(marks)));
        }
    }

    fn ask_again(&mut self, io: &mut Io) {
        let newer = self.echoes.split_off(&(self.round(io) + 1 - ECHO_ROUNDS, NodeId::default()));
        for ((round, to), (credit, packet)) in std::mem::replace(&mut self.echoes, newer) {
            let packet = packet.filter(|_| self.cheats(&[Behaviour::Echo], round.0, io));
            let Some((batch, packet)) = packet else { continue };
            for chunk in
                vec![(0, batch.part, packet, true); ECHOES.0 * credit as usize].chunks(ECHOES.1)
            {
                let requests = Requests { collects: chunk.to_vec(), ..Requests::default() };
                io.send(
                    to,
                    codec::encode(&Message::FromGateway(FromGateway::Requests(
                        batch.first(),
                        requests,
                    ))),
                );
            }
        }
    }

    /// Runs the honest machine, and tampers with the actions that it adds.
    fn run<T>(&mut self, io: &mut Io, work: impl FnOnce(&mut M, &mut Io) -> T) -> T {
        let before = io.actions.len();
        let done = work(&mut self.inner, io);
        for action in io.actions.split_off(before) {
            match action {
                Action::Respond { request, bytes, last }
                    if let Ok(response) = codec::decode(&bytes) =>
                {
                    let told = self.tell(request, response, io).map(|one| codec::encode(&one));
                    io.actions.extend(told.map(|bytes| Action::Respond { request, bytes, last }));
                    _ = last && self.spared.remove(&request);
                }
                Action::Send { to, bytes } => {
                    if let Ok(Message::FromGateway(FromGateway::Requests(first, bundle))) =
                        codec::decode(&bytes)
                    {
                        self.note_bundle(to, first, &bundle, io);
                    }
                    io.send(to, bytes);
                }
                other => io.actions.push(other),
            }
        }
        done
    }
}

impl<M: Machine> Machine for HostileGateway<M> {
    fn handle(&mut self, input: Input, io: &mut Io) {
        match &input {
            Input::Request { request, origin, .. } if self.plan.witnesses.contains(origin) => {
                self.spared.insert(*request);
            }
            Input::Request { request, origin, bytes, .. }
                if self.bars((*request, *origin), bytes, io) =>
            {
                return;
            }
            Input::Peer { from, bytes } if self.plan.behaviour == Behaviour::Echo => {
                if let Ok(Message::ToGateway(ToGateway::Credit(placard, credit))) =
                    codec::decode(bytes)
                {
                    self.echoes.entry((placard.body.batch.round, *from)).or_default().0 = credit;
                }
            }
            _ => {}
        }
        self.run(io, |inner, io| inner.handle(input, io));
    }

    fn poll(&mut self, io: &mut Io) -> Duration {
        let round = self.round(io);
        self.marked.retain(|_, of| *of + 1 >= round);
        self.ask_again(io);
        self.run(io, M::poll)
    }

    fn status(&self) -> serde_json::Value {
        self.inner.status()
    }
}
