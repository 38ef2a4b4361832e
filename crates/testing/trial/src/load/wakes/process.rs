//! One start of one phone: a client of its own, with its own files and its own calls.

use lanternwire_client::{Config, Phones};
use lanternwire_machine::{Action, CallId, Input, Io, Machine as _};

use super::flash::Flash;

/// A call's id outside is this, then its process's number, then its place among that one's calls.
/// The crowd's ids are lower, and the slices' and the fetches' are outside [`CALLS`] too.
const FIRST_CALL: u64 = 5 << 61;
const CALL_BITS: u32 = 24;
const CALLS: std::ops::Range<u64> = FIRST_CALL..FIRST_CALL + (1 << (CALL_BITS + u32::BITS));

pub struct Process {
    pub number: u32,
    pub phone: Phones,
    flash: Flash,
    /// As its client names them.
    calls: Vec<CallId>,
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
        Self { number, phone, flash, calls: Vec::new() }
    }

    pub fn run<T>(&mut self, io: &mut Io, act: impl FnOnce(&mut Phones, &mut Io) -> T) -> T {
        let (before, disk) = (io.actions.len(), &mut self.flash);
        let done =
            act(&mut self.phone, &mut Io { now: io.now, disk, rng: io.rng, actions: io.actions });
        for call in io.actions[before..].iter_mut().map(call_of) {
            let place = self.calls.iter().rposition(|known| known == call).unwrap_or_else(|| {
                self.calls.push(*call);
                self.calls.len() - 1
            });
            *call = self.outer(place);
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
        (0..self.calls.len()).for_each(|place| io.hang_up(self.outer(place)));
        self.flash
    }

    fn outer(&self, place: usize) -> CallId {
        CallId(FIRST_CALL + (u64::from(self.number) << CALL_BITS) + place as u64)
    }

    fn inner(&self, call: CallId) -> CallId {
        self.calls[(call.0 % (1 << CALL_BITS)) as usize]
    }
}

fn call_of(action: &mut Action) -> &mut CallId {
    match action {
        Action::Call { call, .. }
        | Action::GoOn { call, .. }
        | Action::Resume { call, .. }
        | Action::Confirm(call)
        | Action::HangUp(call) => call,
        other => unreachable!("a phone only makes calls, and this one wants {other:?}"),
    }
}
