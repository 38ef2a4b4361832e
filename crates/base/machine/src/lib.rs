//! The interface between protocol state machines and their drivers.
//!
//! Every role is a [`Machine`]. Time, randomness, a disk and bytes come in as arguments, and
//! actions go out as values, so one driver runs every role on real sockets, and the simulator
//! runs the same logic on none. A driver performs actions only after the call that queued them
//! has returned.

mod address;
mod allowance;
mod disk;
pub mod download;
mod job;
mod queue;
mod rate;
mod release;
mod site;
mod time;
mod timers;

use std::sync::{Mutex, MutexGuard};

pub use address::{Address, BadAddress};
pub use allowance::Allowance;
pub use bytes::Bytes;
pub use disk::{Disk, DiskChange, SharedDisk, WatchedDisk};
pub use job::{Finished, Job, Task, Worker};
pub use lanternwire_crypto::{Identity, NodeId, Rng};
pub use queue::FairQueue;
pub use rate::{Metered, Rate};
pub use release::{FRAMING, Mismatch, RELEASE};
pub use site::{BadSite, Site};
pub use std::time::Duration;
pub use time::{Awake, Now, Steady, Wall};
pub use timers::Timers;

/// A role's logic, without I/O.
pub trait Machine {
    /// Takes one input. Bad input is dropped or refused; it never panics.
    fn handle(&mut self, input: Input, io: &mut Io);

    /// Takes the news that `bytes` of a long response have come, so that a machine's time limit
    /// can follow its progress. The whole comes as an [`Input::Reply`], if it does.
    fn arriving(&mut self, _call: CallId, _bytes: usize, _io: &mut Io) {}

    /// Takes the news that a call's connection has carried so many more bytes, both ways and with
    /// its encryption. All are told by the turn after the call is over.
    fn carried(&mut self, _call: CallId, _bytes: u64) {}

    /// Runs timers and deferred work, such as one sync for many writes. The driver calls this
    /// after each burst of inputs, and again within the returned time.
    fn poll(&mut self, io: &mut Io) -> Duration;

    /// A JSON object for the operator. Its top-level numbers are also served as metrics. It
    /// holds totals only: no phone's address, no text and no pairing of packets.
    fn status(&self) -> serde_json::Value;
}

impl<M: Machine + ?Sized> Machine for Box<M> {
    fn handle(&mut self, input: Input, io: &mut Io) {
        (**self).handle(input, io);
    }

    fn arriving(&mut self, call: CallId, bytes: usize, io: &mut Io) {
        (**self).arriving(call, bytes, io);
    }

    fn carried(&mut self, call: CallId, bytes: u64) {
        (**self).carried(call, bytes);
    }

    fn poll(&mut self, io: &mut Io) -> Duration {
        (**self).poll(io)
    }

    fn status(&self) -> serde_json::Value {
        (**self).status()
    }
}

/// What a machine may use during one call.
pub struct Io<'a> {
    pub now: Now,
    pub disk: &'a mut dyn Disk,
    pub rng: &'a mut Rng,
    pub actions: &'a mut Vec<Action>,
}

/// Something that happened to a machine.
#[derive(Clone, Debug)]
pub enum Input {
    /// A message from an admitted server, whose identity the link has proved.
    Peer { from: NodeId, bytes: Bytes },
    /// What the link to a [reserved](Action::Reserve) peer has lately been seen to carry, at least.
    Rate { peer: NodeId, bytes_a_second: u64 },
    /// A reserved peer's process has ended: its link was closed, and its host refuses a new one.
    Gone(NodeId),
    /// A long message to `peer` (if `leaving`) or from it has moved. This comes about eight times
    /// a round while one does, and to the sender once more when it `is_whole` at the peer.
    /// `head` is the message's first kilobyte.
    Underway { peer: NodeId, leaving: bool, is_whole: bool, head: Bytes },
    /// The bytes at `at` of a long message of `len`, in order. The whole follows as a `Peer` input
    /// if it arrives, so a machine needs these only to start its work early.
    Piece { from: NodeId, at: usize, len: usize, bytes: Bytes },
    /// What a server that has dialled in shows of its right to a link, whether or not it is admitted.
    /// The link has proved its identity, and the machine may now admit it.
    Credential { from: NodeId, bytes: Bytes },
    /// A request from the public. `crowded` says that the port is running out of room and its
    /// origin has its share, so the machine should finish the request now and not hold it.
    /// `scarce` says that connections are running out, so it should hold anybody's only briefly.
    Request { request: RequestId, origin: Origin, crowded: bool, scarce: bool, bytes: Bytes },
    /// One response to an [`Action::Call`].
    Reply { call: CallId, bytes: Bytes },
    /// A call is over: it failed, or its last response came. Not sent after a hang-up.
    Ended { call: CallId },
    /// One of this worker's jobs is done, and its [`Task`] has the result.
    Done(Worker),
}

/// Something that a machine wants done.
#[derive(Debug)]
pub enum Action {
    /// Replaces the set of servers that may connect, and says where to dial them.
    Admit(Vec<Peer>),
    /// Replaces the few admitted servers whose messages, in both directions, have room of their
    /// own that no other server's can take.
    Reserve(Vec<NodeId>),
    /// Says that about this many bytes a round will soon go to a server, so that its link can get ready.
    Expect { to: NodeId, bytes: usize },
    /// Sends to an admitted server. Messages keep their order, except that short ones overtake
    /// long ones, and a long batch or its answers those of later rounds. One may come twice if a connection breaks. A message to a server that can't be
    /// reached is dropped, so machines resend on their own timers.
    Send { to: NodeId, bytes: Bytes },
    /// Answers a public request, which may have several responses. `last` ends it.
    Respond { request: RequestId, bytes: Bytes, last: bool },
    /// Makes a request of a gateway. The machine keeps its own time limit.
    Call { call: CallId, to: Site, connection: Connection, bytes: Bytes },
    /// Opens a TCP connection and closes it again. An empty [`Input::Reply`] says that the host took it,
    /// as it does even while the server's process stands still. [`Input::Ended`] follows either way.
    Probe { call: CallId, to: Address },
    /// Abandons a call or a probe. A shared connection stays open, unless nothing has come on it since
    /// this call began and no other call is using it: some paths forget an idle one and tell neither end.
    HangUp(CallId),
    /// Closes a session's connections. Calls that are still using them end.
    EndSession(Session),
    /// Has this node's links prove another identity from now on. If it is new, they are closed, and nobody is admitted.
    Identify(Identity),
    /// Sets what this node shows at the start of each link that it dials, of up to [`MAX_CREDENTIAL`] bytes.
    Credential(Bytes),
    /// Sets the bytes a second that the line is sure to carry, where a charter has changed them.
    LeastLine(u64),
    /// Makes room for messages about batches of this many packets, which is more than the genesis allowed.
    LargestBatch(usize),
    /// Has work done on another thread. [`Io::spawn`] makes one.
    Job(Job),
}

/// The longest [credential](Action::Credential).
pub const MAX_CREDENTIAL: usize = 512;

/// Which connection a call uses. A gateway can link the calls that share one, and no others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Connection {
    /// The one that this session has to that site, which is opened if need be and then kept while it is in use.
    Shared(Session),
    /// A new one, which ends with the call.
    Own,
    /// The same, but the server need not have the site's [key](Site::key). It is for what is public and
    /// signed, which a caller must be able to fetch when the keys that it knows have been replaced.
    Unpinned,
}

/// A machine's name for calls that may share connections.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Session(pub u64);

/// A server with a pinned identity. One without an address, such as a desk, only dials in.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Peer {
    pub id: NodeId,
    pub address: Option<Address>,
}

/// The driver's name for a public request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestId(pub u64);

/// A machine's name for one of its calls.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CallId(pub u64);

/// A hash of a caller's address under a key that lives only in memory: enough for fair queues,
/// useless once the process has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Origin(pub u64);

impl Io<'_> {
    pub fn send(&mut self, to: NodeId, bytes: Bytes) {
        self.actions.push(Action::Send { to, bytes });
    }

    /// Sends a response and keeps the request open.
    pub fn respond(&mut self, request: RequestId, bytes: Bytes) {
        self.actions.push(Action::Respond { request, bytes, last: false });
    }

    /// Sends a request's last response.
    pub fn finish(&mut self, request: RequestId, bytes: Bytes) {
        self.actions.push(Action::Respond { request, bytes, last: true });
    }

    pub fn call(&mut self, call: CallId, to: Site, connection: Connection, bytes: Bytes) {
        self.actions.push(Action::Call { call, to, connection, bytes });
    }

    pub fn hang_up(&mut self, call: CallId) {
        self.actions.push(Action::HangUp(call));
    }
}

/// Locks what a machine shares with its jobs.
///
/// # Panics
/// If a holder has panicked, which may have left it half changed.
pub fn lock<T: ?Sized>(shared: &Mutex<T>) -> MutexGuard<'_, T> {
    shared.lock().expect("no holder of the lock has panicked")
}
