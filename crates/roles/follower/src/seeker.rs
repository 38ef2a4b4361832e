//! How a server that has lost touch finds the network again.
//!
//! Links are pinned to keys, so a server that slept while the seats changed theirs can make none.
//! Public ports take anyone, and a directory proves itself from the genesis. So it asks there, at
//! the last addresses that it knows.

use lanternwire_machine::{Address, CallId, Io, Now, Steady};
use lanternwire_protocol::wire::{Request, Response};
use lanternwire_protocol::{Network, Roster, codec};

/// The rounds out of touch before the first call, and the rounds that each call is given.
const PATIENCE_ROUNDS: u64 = 4;

/// Makes one call at a time, to one address after another.
pub struct Seeker {
    call: CallId,
    is_calling: bool,
    due: Steady,
    /// The calls that have brought nothing. It starts anywhere, so that servers spread out.
    turn: usize,
}

impl Seeker {
    /// Its machine makes no other call under that id.
    pub fn new(call: CallId, turn: u8, network: &Network, now: Now) -> Self {
        let due = now.steady + network.params.rounds(PATIENCE_ROUNDS);
        Self { call, is_calling: false, due, turn: turn.into() }
    }

    /// Returns whether it is time to ask.
    pub fn is_due(&mut self, is_lost: bool, network: &Network, io: &mut Io) -> bool {
        let is_due = io.now.steady >= self.due;
        if is_due || !is_lost {
            self.due = io.now.steady + network.params.rounds(PATIENCE_ROUNDS);
            self.hang_up(io);
        }
        is_due && is_lost
    }

    /// Asks witnesses and relays by turns, since every witness may have moved.
    pub fn ask_for_directory(&mut self, known: &Roster, io: &mut Io) {
        self.turn += 1;
        let relays = known.cascades.as_flattened();
        let to = match relays.len() {
            0 => witness(known, self.turn),
            _ if self.turn.is_multiple_of(2) => witness(known, self.turn / 2),
            count => relays[self.turn / 2 % count].endpoint.public(),
        };
        self.ask(to, &Request::Directory(None), io);
    }

    /// Asks the next witness, or the last one again if that has just been [of use](Self::go_on).
    pub fn ask_witness(&mut self, known: &Roster, request: &Request, io: &mut Io) {
        self.turn += 1;
        self.ask(witness(known, self.turn), request, io);
    }

    /// Makes the next call due now, and to the same witness.
    pub fn go_on(&mut self, now: Now) {
        (self.due, self.turn) = (now.steady, self.turn - 1);
    }

    /// The response, if the reply is to its call.
    pub fn hear(&mut self, call: CallId, bytes: &[u8], io: &mut Io) -> Option<Response> {
        if call != self.call || !self.is_calling {
            return None;
        }
        self.hang_up(io);
        codec::decode(bytes).ok()
    }

    fn ask(&mut self, to: Address, request: &Request, io: &mut Io) {
        self.is_calling = true;
        io.call(self.call, to, codec::encode(request));
    }

    fn hang_up(&mut self, io: &mut Io) {
        if std::mem::take(&mut self.is_calling) {
            io.hang_up(self.call);
        }
    }
}

fn witness(known: &Roster, turn: usize) -> Address {
    known.seats[turn % known.seats.len()].body.witness_address.public()
}
