//! A mob of hostile clients in one machine. It sends at a fixed rate whatever comes back, and
//! only to the addresses in its network's own directory.

mod tricks;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use lanternwire_machine::{
    Bytes, CallId, Connection, Duration, Input, Io, Machine, Now, Site, Steady,
};
use lanternwire_protocol::packet::Sent;
use lanternwire_protocol::wire::{Request, Response, Status};
use lanternwire_protocol::{Acceptance, KeyRing, Network, NodeId, Roster, Round, Says, codec};
use rand::seq::{IndexedRandom, IteratorRandom};
use serde_json::json;

use crate::names::behaviours;

/// Calls that may be open at once. What falls due while they are is counted as skipped.
const MAX_CALLS: usize = 8000;
/// Requests made in one poll, so that replies are read in between.
const BURST: u64 = 64;
/// A call is given up after this many rounds.
const CALL_ROUNDS: u64 = 3;
/// Directories, and accepted packets, that are kept as material.
const KEPT: usize = 64;

behaviours! {
    "client";
    /// False inquiries, complaints in real packets, and false proofs that are costly to refute.
    FalseIsolation = "false_isolation",
    /// Bytes that don't decode, and packets that stop opening part of the way along.
    Malformed = "malformed",
    /// Old packets, in their own rounds and in later ones.
    Replay = "replay",
}

#[derive(Clone, Debug)]
pub struct Plan {
    pub network: Network,
    pub behaviour: Behaviour,
    pub count: u32,
    /// Requests that each client makes in an epoch. A complaint is one, in several packets.
    pub per_epoch: u32,
    /// The rounds in which they do.
    pub rounds: Range<Round>,
    /// The witnesses of the seats that pick victims among their callers. It calls those only if there is no
    /// other, since it reads no answer and would complain of nothing.
    pub informers: BTreeSet<NodeId>,
}

pub struct Mob {
    plan: Plan,
    /// A server's time since round 0, and when it told it.
    clock: Option<(Duration, Steady)>,
    /// The oldest first.
    rosters: VecDeque<Roster>,
    keys: KeyRing,
    next_refresh: Steady,
    /// Open calls, the oldest first, each with its packet until that is accepted.
    calls: BTreeMap<CallId, (Steady, Option<Sent>)>,
    /// What is to follow the calls that are asking for a placard, and where.
    uploads: BTreeMap<CallId, (Site, Bytes)>,
    next_call: u64,
    accepted: VecDeque<(Sent, Acceptance)>,
    /// The time up to which the flood has been sent or skipped.
    paced: Option<Steady>,
    requests: u64,
    skipped: u64,
    answered: u64,
}

impl Mob {
    pub fn new(plan: Plan) -> Self {
        Self {
            rosters: [Roster::founding(&plan.network)].into(),
            plan,
            clock: None,
            keys: KeyRing::default(),
            next_refresh: Steady::default(),
            calls: BTreeMap::new(),
            uploads: BTreeMap::new(),
            next_call: 0,
            accepted: VecDeque::new(),
            paced: None,
            requests: 0,
            skipped: 0,
            answered: 0,
        }
    }

    /// Changes when it floods, for a caller that learns its schedule after the start.
    pub fn set_rounds(&mut self, rounds: Range<Round>) {
        self.plan.rounds = rounds;
    }

    fn round(&self, now: Now) -> Round {
        let time = self.clock.map_or(Duration::ZERO, |(time, at)| time + (now.steady - at));
        Round(time.as_millis() as u64 / self.plan.network.round_ms())
    }

    fn newest(&self) -> &Roster {
        self.rosters.back().expect("the founding directory is held at the least")
    }

    fn running(&self, round: Round) -> &Roster {
        self.rosters.iter().rfind(|roster| roster.starts <= round).unwrap_or(self.newest())
    }

    fn gateway(&self, io: &mut Io) -> Site {
        let seats = &self.newest().seats;
        let others = seats.iter().filter(|seat| !self.plan.informers.contains(&seat.body.witness));
        let seat = others.choose(io.rng).unwrap_or(&seats[0]);
        self.newest().sites_of(seat).choose(io.rng).expect("a seat has a site").clone()
    }

    /// Each call has a connection of its own, which costs its gateway most.
    fn call(&mut self, to: Site, bytes: Bytes, sent: Option<Sent>, io: &mut Io) {
        self.next_call += 1;
        self.calls.insert(CallId(self.next_call), (io.now.steady, sent));
        io.call(CallId(self.next_call), to, Connection::Unpinned, bytes);
    }

    /// Asks for a cascade's placard for the present round, and sends these bytes if that is open.
    fn upload(&mut self, cascade: u16, bytes: Bytes, sent: Option<Sent>, io: &mut Io) {
        let (to, offer) = (
            self.gateway(io),
            Request::Offer { round: self.round(io.now), cascade, wants_bulletins: true },
        );
        self.call(to.clone(), codec::encode(&offer), sent, io);
        self.uploads.insert(CallId(self.next_call), (to, bytes));
    }

    fn hear(&mut self, call: CallId, response: Option<Response>, io: &mut Io) {
        // More is to come.
        if matches!(response, Some(Response::Status(_) | Response::Taken(_))) {
            return;
        }
        if let (Some(Response::Present(present)), Some((to, bytes))) =
            (&response, self.uploads.remove(&call))
            && present.placard.iter().any(|one| matches!(one.body.says, Says::Open(_)))
            && let Some((_, sent)) = self.calls.remove(&call)
        {
            io.hang_up(call);
            return self.call(to, bytes, sent, io);
        }
        let Some((_, sent)) = self.calls.remove(&call) else { return };
        io.hang_up(call);
        self.answered += 1;
        if let Some(response) = response {
            self.learn(response, sent, io);
        }
    }

    fn ask_witness(&mut self, request: &Request, io: &mut Io) {
        self.call(self.gateway(io), codec::encode(request), None, io);
    }

    fn learn(&mut self, response: Response, sent: Option<Sent>, io: &mut Io) {
        match response {
            Response::Present(present) => {
                let Status { time_ms, epoch, keys } = present.status;
                self.clock = Some((Duration::from_millis(time_ms), io.now.steady));
                if epoch > self.newest().epoch {
                    self.ask_witness(&Request::Directory(None), io);
                }
                if !self.keys.digest().0.starts_with(&keys) {
                    self.ask_witness(&Request::Keys, io);
                }
            }
            Response::Directory(certified) => {
                let roster = certified.verify(&self.plan.network).ok();
                if let Some(roster) = roster.filter(|roster| roster.supersedes(self.newest())) {
                    keep(&mut self.rosters, roster);
                }
            }
            Response::Keys(bundle) => {
                let (roster, round) = (self.newest().clone(), self.round(io.now));
                self.keys.merge(bundle, &roster, round);
            }
            Response::Accepted(acceptance) => {
                sent.into_iter()
                    .for_each(|sent| keep(&mut self.accepted, (sent, (*acceptance).clone())));
            }
            _ => {}
        }
    }

    /// Returns the time until the next request is due.
    fn flood(&mut self, io: &mut Io) -> Duration {
        let (params, now, round) =
            (self.plan.network.genesis().params, io.now.steady, self.round(io.now));
        let each_epoch = u64::from(self.plan.count) * u64::from(self.plan.per_epoch);
        let ready = self.clock.is_some() && !self.running(round).cascades.is_empty();
        if !ready || each_epoch == 0 || !self.plan.rounds.contains(&round) {
            self.paced = None;
            return params.round() / 4;
        }
        let gap = params
            .rounds(params.epoch_rounds)
            .div_f64(each_epoch as f64)
            .max(Duration::from_nanos(1));
        let mut paced = *self.paced.get_or_insert(now);
        // What is more than a round late is skipped, so the rate never exceeds the plan's.
        let late = (now - paced).saturating_sub(params.round()).div_duration_f64(gap) as u32;
        (paced, self.skipped) = (paced + gap * late, self.skipped + u64::from(late));
        for _ in 0..BURST {
            if paced > now {
                break;
            }
            paced = paced + gap;
            if self.calls.len() < MAX_CALLS {
                self.play(round, io);
                self.requests += 1;
            } else {
                self.skipped += 1;
            }
        }
        self.paced = Some(paced);
        paced - now
    }
}

fn keep<T>(recent: &mut VecDeque<T>, item: T) {
    if recent.len() == KEPT {
        recent.pop_front();
    }
    recent.push_back(item);
}

impl Machine for Mob {
    fn handle(&mut self, input: Input, io: &mut Io) {
        match input {
            Input::Reply { call, bytes } => self.hear(call, codec::decode(&bytes).ok(), io),
            Input::Ended { call } => drop((self.calls.remove(&call), self.uploads.remove(&call))),
            Input::Peer { .. }
            | Input::Credential { .. }
            | Input::Rate { .. }
            | Input::Gone(_)
            | Input::Underway { .. }
            | Input::Piece { .. }
            | Input::Done(_)
            | Input::Request { .. } => {}
        }
    }

    fn poll(&mut self, io: &mut Io) -> Duration {
        let (params, now) = (self.plan.network.genesis().params, io.now.steady);
        while let Some(oldest) = self.calls.first_entry()
            && now - oldest.get().0 > params.rounds(CALL_ROUNDS)
        {
            let call = oldest.remove_entry().0;
            self.uploads.remove(&call);
            io.hang_up(call);
        }
        if now >= self.next_refresh {
            self.next_refresh = now + params.round() / 2;
            self.ask_witness(&Request::Present, io);
        }
        self.flood(io).min(self.next_refresh - now)
    }

    fn status(&self) -> serde_json::Value {
        json!({ "requests": self.requests, "skipped": self.skipped, "answered": self.answered })
    }
}
