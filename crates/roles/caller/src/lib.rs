//! Handing packets to cascades, as phones and witnesses both do. See `docs/spec/doors.md`.
//!
//! Each packet has one try, which is one call to one door. A door that fails earns another
//! call for the same bytes, up to [`MOST_CALLS`], and nothing else does: trouble makes no load. The
//! first call is kept for the sender's next packet, if its door agrees.
//!
//! A door is believed in nothing. Where the packet goes follows from the directory and the
//! witnesses' bulletins, and all that ends a try is signed. Nothing here reads a payload or opens
//! an answer.

mod calls;
mod checks;
mod guess;
mod tries;

use std::collections::VecDeque;
use std::sync::Arc;

use lanternwire_machine::{CallId, Duration, Io, NodeId, Steady, Timers};
use lanternwire_protocol::packet::Sent;
use lanternwire_protocol::wire::{Answered, Response, Status};
use lanternwire_protocol::{
    Acceptance, BatchId, Consensus, Group, Network, Ride, Roster, Round, Verdict,
};
use rustc_hash::FxHashMap;

use crate::calls::Calls;
pub use crate::checks::Checks;
use crate::tries::Try;

/// The most connections that one packet makes.
pub const MOST_CALLS: usize = 3;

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

/// Whose calls a try may use again.
#[derive(Clone, Copy)]
pub struct Sender {
    pub number: u32,
    /// Picks the door that it calls first. Without one, that is drawn for each try. It must not
    /// follow the service that doors give, or hostile entries could drive phones to hostile doors.
    pub home: Option<u16>,
    /// Whether it begins at any door but that one.
    pub strays: bool,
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
    /// How long the sender's calls take to bring a first response.
    pub path: Duration,
    /// The lesser of its last two such times. One slow call may have met a paused door.
    pub sure_path: Duration,
    /// Whether the network seems crowded. Silence and "busy" then earn no other door.
    pub is_wary: bool,
    /// Whether the sender may have slept through epochs. A door could then give it whichever of them
    /// has its lane in a hostile cascade, so an invitation needs bulletins that bear its directory out.
    pub is_waking: bool,
    pub ride: Option<Ride>,
}

/// What a try tells its host. Each try ends in one [`Report::Over`].
pub enum Report {
    /// The time that its first response took.
    Path(Duration),
    /// A door's status, unchecked, and when its call began if it was read after that.
    Status(Status, Option<Steady>),
    /// The checked bulletins that a door has shown.
    Signed(Consensus),
    /// The packet is to be built for this batch, and given to [`Caller::upload`]. With whether
    /// that is in another cascade than its lane's own. After a wrong guess this comes a second
    /// time, and the door may have kept the first packet.
    Invited(BatchId, Roster, bool),
    Accepted(Accepted, Box<Acceptance>),
    /// A door says that the batch has stopped moving. The try goes on.
    Stopped,
    /// It was accepted, and no door has given its answer or a verdict in time. Its calls stay open
    /// until [`Caller::end`]. With whether any still is, and the doors that were asked.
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
    /// The same, and the entry has signed that its doors are full.
    Full,
    /// The same, and doors said so on their own word, or said nothing at all.
    Crowded,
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

    /// Calls one of the lane's doors.
    pub fn begin(&mut self, key: K, plan: Plan, io: &mut Io) -> TryId {
        self.next += 1;
        let id = TryId(self.next);
        self.open.insert(id, (key, Try::new(plan)));
        self.act(id, io, |one, cx| one.move_on(cx));
        id
    }

    /// Whose try a call belongs to.
    pub fn owner(&self, call: CallId) -> Option<K> {
        self.open.get(&self.calls.user(call)?).map(|(key, _)| *key)
    }

    /// Has a call's try go by a newer directory, which its door has sent.
    pub fn update(&mut self, call: CallId, roster: Roster, io: &mut Io) {
        if let Some(id) = self.calls.user(call) {
            self.act(id, io, |one, cx| one.update(roster, cx));
        }
    }

    /// Takes one response, or `None` when the call has ended.
    pub fn reply(&mut self, call: CallId, response: Option<Response>, io: &mut Io) {
        match self.calls.user(call) {
            Some(id) => self.act(id, io, |one, cx| one.hear(call, response, cx)),
            None => self.calls.hear_idle(call, response, io),
        }
    }

    /// Whether a sender has kept a call that its path may prove to have forgotten. Its next try
    /// should then begin earlier by its path's time.
    pub fn has_untried(&self, sender: u32) -> bool {
        self.calls.has_untried(sender)
    }

    /// Hangs up a sender's kept calls.
    pub fn release(&mut self, sender: u32, io: &mut Io) {
        self.calls.release(sender, io);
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
        let (key, due) = (*key, one.due);
        let report = &mut |report| self.reports.push_back((id, key, report));
        let cx = &mut Cx { id, calls: &mut self.calls, checks: &mut self.checks, report, io };
        if let Some(end) = act(one, cx) {
            one.hang_up(cx);
            report(Report::Over(end));
            self.open.remove(&id);
        } else if let Some(at) = one.due.filter(|_| one.due != due) {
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
