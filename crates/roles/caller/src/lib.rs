//! Handing packets to cascades, as phones and witnesses both do. See `docs/spec/gateways.md`.
//!
//! Each try builds one packet. A seat that fails, refuses or stays silent earns a call to another
//! for the same bytes, up to [`MOST_SEATS`].
//!
//! A gateway is believed in nothing. Where the packet goes follows from the directory and the
//! witnesses' bulletins, and all that ends a try is signed. Nothing here reads a payload or opens
//! an answer.

mod checks;
mod seats;
mod tries;

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::sync::Arc;

use lanternwire_machine::{
    Action, CallId, Connection, Duration, Io, NodeId, Session, Steady, Timers,
};
use lanternwire_protocol::packet::Sent;
use lanternwire_protocol::wire::{Answered, Request, Response, Status};
use lanternwire_protocol::{
    Acceptance, BatchId, Consensus, Group, Network, Ride, Roster, Round, Verdict, codec,
};
use rustc_hash::FxHashMap;

pub use crate::checks::Checks;
use crate::seats::Way;
pub use crate::seats::{Sender, home_at};
use crate::tries::Try;

/// The most seats that one packet calls. The last is only for its answer.
pub const MOST_SEATS: usize = 5;

/// The sessions from here on each belong to the tries of one lot.
const OWN_SESSIONS: u64 = 1 << 32;

/// All of one machine's tries. The host names each with a `K`, and drains [`Caller::report`] after
/// each call. Call ids are numbered from 0 up.
pub struct Caller<K> {
    next: u64,
    /// Never iterated.
    open: FxHashMap<TryId, (K, Try)>,
    calls: Calls,
    timers: Timers<TryId>,
    pub checks: Checks,
    reports: VecDeque<(TryId, K, Report)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TryId(u64);

/// The calls that are open, each with its try. Never iterated.
#[derive(Default)]
struct Calls {
    last: u64,
    users: FxHashMap<CallId, TryId>,
    /// By their lot, the session of the tries that have called another seat than their home, and how many they are.
    sessions: FxHashMap<u64, (Session, u32)>,
}

/// What a try starts from.
pub struct Plan {
    pub sender: Sender,
    /// The newest directory that the sender knows to run the round.
    pub roster: Roster,
    pub round: Round,
    /// When that round ends.
    pub ends: Steady,
    pub group: Group,
    /// The lesser of the last two times that the sender's calls took to bring a first response. One slow
    /// call may have met a paused gateway.
    pub sure_path: Duration,
    /// Whether the sender may have slept through epochs. A gateway could then give it whichever of them
    /// has its lane in a hostile cascade, so an invitation needs bulletins that bear its directory out.
    pub is_waking: bool,
    /// Whether the sender wants bulletins even if the try needs none.
    pub wants_bulletins: bool,
    pub ride: Option<Ride>,
    pub rank: Rank,
    /// How many seats it may call after its first, until one brings a token.
    pub further_seats: u8,
    /// A random number. Tries that share it call the same seats in the same order, on the same connections.
    pub lot: u64,
}

/// Which packets give way to which, when an entry has too little room.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Rank {
    First,
    /// A slot's second or third. It takes no for an answer, or a surge would multiply its connections.
    Extra,
    Ride,
}

/// What a try tells its host. Each try ends in one [`Report::Over`].
pub enum Report {
    /// The time that its first response took.
    Path(Duration),
    /// A gateway's status, unchecked, and when its request left if it was surely read after that.
    Status(Status, Option<Steady>),
    /// The checked bulletins that a gateway has shown.
    Signed(Consensus),
    /// The packet is to be built for this batch, and given to [`Caller::upload`]. With whether that is in
    /// another cascade than its lane's own.
    Invited(BatchId, Roster, bool),
    /// The entry has shown that it has the packet.
    Taken,
    /// A gateway that is short of connections has ended the request. The try asks it for the rest later.
    PutOff,
    /// It has called a further seat to take its packet.
    Further,
    Accepted(Accepted, Box<Acceptance>),
    /// A gateway says that the batch has stopped moving. The try goes on.
    Stopped,
    /// It was accepted, and no gateway has given its answer or a verdict in time. Its calls stay open
    /// until [`Caller::end`]. With whether any still is, and the roots of the seats that were asked.
    Overdue(Accepted, bool, Vec<NodeId>),
    Over(End),
}

/// A packet that an entry has signed for.
#[derive(Clone)]
pub struct Accepted {
    pub sent: Arc<Sent>,
    pub roster: Roster,
    pub receipt: Arc<checks::Receipted>,
}

pub enum End {
    /// No entry signed for the packet, so nothing was promised.
    Lost,
    /// The same, and the entry has signed that its round is full.
    Full,
    /// The same, and a gateway said so on its own word.
    Crowded,
    /// The same, and no gateway said anything at all.
    Unheard,
    /// The answer is the one that the entry signed for. It may not open.
    Answered(Accepted, Box<Answered>),
    /// The entry's checked word that the whole batch has failed.
    Failed(Accepted, Arc<Verdict>),
    /// The host ended it.
    Left(Accepted),
}

impl<K: Copy> Caller<K> {
    pub fn new(network: Network) -> Self {
        let (open, calls, timers, reports) = Default::default();
        Self { next: 0, open, calls, timers, checks: Checks::new(network), reports }
    }

    /// Calls its first seat.
    pub fn begin(&mut self, key: K, plan: Plan, io: &mut Io) -> TryId {
        self.next += 1;
        let id = TryId(self.next);
        self.open.insert(id, (key, Try::new(plan)));
        self.act(id, io, |one, cx| one.move_on(cx));
        id
    }

    /// Whose try a call belongs to.
    pub fn owner(&self, call: CallId) -> Option<K> {
        self.open.get(self.calls.users.get(&call)?).map(|(key, _)| *key)
    }

    /// Takes the directory that runs a try's round, once its call has brought one.
    pub fn update(&mut self, call: CallId, roster: Roster, io: &mut Io) {
        if let Some(&id) = self.calls.users.get(&call) {
            self.act(id, io, |one, cx| one.update(call, roster, cx));
        }
    }

    /// Takes one response, or `None` when the call has ended.
    pub fn reply(&mut self, call: CallId, response: Option<Response>, io: &mut Io) {
        if let Some(&id) = self.calls.users.get(&call) {
            self.act(id, io, |one, cx| one.hear(call, response, cx));
        }
    }

    /// Takes the packet that was built for an invitation.
    pub fn upload(&mut self, id: TryId, sent: Sent, io: &mut Io) {
        self.act(id, io, |one, cx| one.take_packet(sent, cx));
    }

    /// Hangs up, unless the try is over already.
    pub fn end(&mut self, id: TryId, io: &mut Io) {
        self.act(id, io, |one, _| Some(one.accepted().map_or(End::Lost, End::Left)));
    }

    pub fn poll(&mut self, io: &mut Io) {
        while let Some(id) = self.timers.pop(io.now.steady) {
            self.act(id, io, |one, cx| one.wake(cx));
        }
    }

    pub fn wake(&self) -> Option<Steady> {
        self.timers.wake()
    }

    pub fn report(&mut self) -> Option<(TryId, K, Report)> {
        self.reports.pop_front()
    }

    fn act(&mut self, id: TryId, io: &mut Io, act: impl FnOnce(&mut Try, &mut Cx) -> Option<End>) {
        let Some((key, one)) = self.open.get_mut(&id) else { return };
        let (key, due) = (*key, one.due());
        let report = &mut |report| self.reports.push_back((id, key, report));
        let cx = &mut Cx { id, calls: &mut self.calls, checks: &mut self.checks, report, io };
        if let Some(end) = act(one, cx) {
            one.hang_up(cx);
            report(Report::Over(end));
            self.open.remove(&id);
        } else if let Some(at) = one.due().filter(|at| Some(*at) != due) {
            self.timers.set(at, id);
        }
    }
}

/// What a try may use during one step.
struct Cx<'a, 'b> {
    id: TryId,
    calls: &'a mut Calls,
    checks: &'a mut Checks,
    report: &'a mut dyn FnMut(Report),
    io: &'a mut Io<'b>,
}

impl Cx<'_, '_> {
    fn call(&mut self, way: &Way, plan: &Plan, request: &Request) -> CallId {
        self.calls.last += 1;
        let call = CallId(self.calls.last);
        self.calls.users.insert(call, self.id);
        let session =
            if way.is_kept { plan.sender.session() } else { self.calls.sessions[&plan.lot].0 };
        self.io.call(call, way.site.clone(), Connection::Shared(session), codec::encode(request));
        call
    }

    fn hang_up(&mut self, call: CallId) {
        self.calls.users.remove(&call);
        self.io.hang_up(call);
    }

    fn join_session(&mut self, lot: u64) {
        self.calls.sessions.entry(lot).or_insert((Session(OWN_SESSIONS + self.id.0), 0)).1 += 1;
    }

    fn leave_session(&mut self, lot: u64) {
        if let Entry::Occupied(mut shared) = self.calls.sessions.entry(lot) {
            shared.get_mut().1 -= 1;
            if shared.get().1 == 0 {
                self.io.actions.push(Action::EndSession(shared.remove().0));
            }
        }
    }
}
