//! One start of one phone: a client of its own, with its own files and its own calls.

use lanternwire_client::{Config, Phones};
use lanternwire_machine::{Action, CallId, Connection, Input, Io, Machine as _, Session};
use lanternwire_protocol::wire::Request;
use lanternwire_protocol::{Object, ObjectName, Roster, codec};

use super::flash::Flash;

/// A call's or a session's id outside is this, then its process's number, then its place among that one's.
/// The crowd's ids are lower, and the slices' and the fetches' are outside [`CALLS`] too.
const FIRST_CALL: u64 = 5 << 61;
const CALL_BITS: u32 = 24;
const CALLS: std::ops::Range<u64> = FIRST_CALL..FIRST_CALL + (1 << (CALL_BITS + u32::BITS));

pub struct Process {
    pub number: u32,
    pub phone: Phones,
    flash: Flash,
    /// The directory that it started with, if servers are not to know that.
    forgotten: Option<ObjectName>,
    /// As its client names them.
    calls: Vec<CallId>,
    sessions: Vec<Session>,
}

/// The number of the process that made a call, if one did.
pub fn owner(call: CallId) -> Option<u32> {
    CALLS.contains(&call.0).then(|| ((call.0 - FIRST_CALL) >> CALL_BITS) as u32)
}

impl Process {
    pub fn start(number: u32, config: Config, mut flash: Flash, io: &mut Io) -> Self {
        let io = &mut Io { now: io.now, disk: &mut flash, rng: io.rng, actions: &mut Vec::new() };
        let phone = Phones::open(config, io).expect("no fault falls on a phone's disk");
        assert!(io.actions.is_empty(), "a client calls nobody until it is polled");
        let is_forgotten = std::mem::take(&mut flash.is_forgotten);
        let forgotten = phone.roster().filter(|_| is_forgotten).map(Roster::name);
        Self { number, phone, flash, forgotten, calls: Vec::new(), sessions: Vec::new() }
    }

    pub fn run<T>(&mut self, io: &mut Io, act: impl FnOnce(&mut Phones, &mut Io) -> T) -> T {
        let (before, disk) = (io.actions.len(), &mut self.flash);
        let done =
            act(&mut self.phone, &mut Io { now: io.now, disk, rng: io.rng, actions: io.actions });
        if let Some(name) = self.forgotten {
            io.actions[before..].iter_mut().for_each(|action| hide_base(action, name));
        }
        for (call, session) in io.actions[before..].iter_mut().map(ids_of) {
            if let Some(call) = call {
                let place = place_among(&mut self.calls, *call);
                *call = CallId(self.outer(place));
            }
            if let Some(session) = session {
                let place = place_among(&mut self.sessions, *session);
                *session = Session(self.outer(place));
            }
        }
        done
    }

    pub fn handle(&mut self, mut input: Input, io: &mut Io) {
        if let Input::Reply { call, .. } | Input::Ended { call } = &mut input {
            *call = self.inner(*call);
        }
        self.run(io, |phone, io| phone.handle(input, io));
    }

    pub fn arriving(&mut self, call: CallId, bytes: usize, io: &mut Io) {
        let call = self.inner(call);
        self.run(io, |phone, io| phone.arriving(call, bytes, io));
    }

    /// Closes all its connections. Only its files are left.
    pub fn stop(self, io: &mut Io) -> Flash {
        (0..self.calls.len()).for_each(|place| io.hang_up(CallId(self.outer(place))));
        let sessions = (0..self.sessions.len()).map(|place| Session(self.outer(place)));
        io.actions.extend(sessions.map(Action::EndSession));
        self.flash
    }

    fn outer(&self, place: usize) -> u64 {
        FIRST_CALL + (u64::from(self.number) << CALL_BITS) + place as u64
    }

    fn inner(&self, call: CallId) -> CallId {
        self.calls[(call.0 % (1 << CALL_BITS)) as usize]
    }
}

/// No directory can be forged for a time before the network's first, so a request names an unknown one instead.
fn hide_base(action: &mut Action, forgotten: ObjectName) {
    if let Action::Call { bytes, .. } = action
        && let Ok(Request::Object(Object::Directory { name, base })) = codec::decode(bytes)
        && base == forgotten
    {
        *bytes = codec::encode(&Request::Object(Object::Directory { name, base: [0; 8] }));
    }
}

fn place_among<T: Copy + PartialEq>(known: &mut Vec<T>, id: T) -> usize {
    known.iter().rposition(|one| *one == id).unwrap_or_else(|| {
        known.push(id);
        known.len() - 1
    })
}

fn ids_of(action: &mut Action) -> (Option<&mut CallId>, Option<&mut Session>) {
    match action {
        Action::Call { call, connection: Connection::Shared(session), .. } => {
            (Some(call), Some(session))
        }
        Action::Call { call, .. } | Action::HangUp(call) => (Some(call), None),
        Action::EndSession(session) => (None, Some(session)),
        other => unreachable!("a phone only makes calls, and this one wants {other:?}"),
    }
}
