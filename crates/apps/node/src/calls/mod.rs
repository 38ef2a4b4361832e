//! Requests to gateways, and probes. A thread of their own makes the connections, and sleeps with
//! no timer while they are idle.
//!
//! Every call that is not hung up ends in exactly one [`Input::Ended`].

mod channel;
#[cfg(feature = "crowd")]
mod crowd;
mod dial;
pub mod trust;

use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use lanternwire_machine::{Address, Awake, CallId, Connection, Input, Session, Site, Steady, lock};
use lanternwire_transport::http::Target;
use mio::Waker;
use mio::event::Event;
use rustc_hash::FxHashMap;
use tokio::runtime::{self, Runtime};
use tokio::task::AbortHandle;

pub use self::channel::{Channel, Heard};
pub use self::dial::Dialler;
use crate::net::Net;
use crate::proxy::Isolation;
use crate::reach::{Contact, Failure, Reach};
use crate::thread::Thread;

pub struct Calls {
    calls: FxHashMap<CallId, Call>,
    sessions: FxHashMap<Session, Shared>,
    /// The channels that calls have to themselves or sessions keep, and the probes.
    sockets: usize,
    serial: u64,
    dialler: Arc<Dialler>,
    news: Arc<News>,
    thread: Option<Thread>,
    contact: Contact,
    #[cfg(feature = "crowd")]
    crowd: crowd::Crowd,
    /// Calls whose response has grown in this turn and is not whole, with how much has come.
    pub arriving: Vec<(CallId, usize)>,
    /// Calls that are over, with what their channels had carried since another's end.
    pub carried: Vec<(CallId, u64)>,
}

struct Call {
    /// A machine may use a call's id again, and the last one's news may still be on its way.
    serial: u64,
    /// A crowd's call has none.
    task: Option<AbortHandle>,
    /// A probe has none.
    channel: Option<Arc<Channel>>,
    session: Option<Session>,
    /// What the channel had heard when this began.
    heard: u64,
    is_answered: bool,
}

/// One session's calls, and its channels with when each was last used.
struct Shared {
    isolation: Isolation,
    calls: Vec<CallId>,
    channels: Vec<(Arc<Channel>, Steady)>,
}

/// What the calls' thread has for the node's.
struct News {
    items: Mutex<Vec<(CallId, u64, Item)>>,
    waker: Arc<Waker>,
}

pub enum Item {
    Heard(Heard),
    Ended(io::Result<()>),
}

impl Calls {
    pub fn new(net: &Net, waker: Arc<Waker>) -> Self {
        Self {
            calls: FxHashMap::default(),
            sessions: FxHashMap::default(),
            sockets: 0,
            serial: 0,
            dialler: Dialler::new(net.options.clone()).into(),
            news: News { items: Mutex::default(), waker }.into(),
            thread: None,
            contact: Contact::default(),
            #[cfg(feature = "crowd")]
            crowd: crowd::Crowd::default(),
            arriving: Vec::new(),
            carried: Vec::new(),
        }
    }

    pub fn open_count(&self) -> usize {
        self.sockets
    }

    /// Names and kept connections may not hold on another network.
    pub fn forget_network(&mut self, now: Awake) {
        self.contact = Contact::since(now);
        self.dialler.forget_names();
        self.sockets -= self.sessions.values_mut().flat_map(|it| it.channels.drain(..)).count();
    }

    /// Whether a request is still waiting for its connection.
    pub fn has_unsent(&self) -> bool {
        let unanswered = self.calls.values().filter(|call| !call.is_answered);
        unanswered.flat_map(|call| &call.channel).any(|channel| channel.heard() == 0)
    }

    pub fn reach(&self, now: Awake) -> Reach {
        self.contact.reach(now)
    }

    pub fn count(&self, net: &mut Net) {
        self.dialler.counts.move_to(&mut net.traffic);
    }

    pub fn call(&mut self, id: CallId, to: Site, how: Connection, bytes: Bytes, net: &mut Net) {
        self.hang_up(id, net);
        let (limits, network) = (net.options.limits, net.options.network);
        let target = Target::of(network, &bytes).filter(|_| bytes.len() <= limits.request);
        let (Some(target), Some(runtime)) = (target, self.runtime(net)) else {
            return net.inputs.push(Input::Ended { call: id });
        };
        let Some(channel) = self.channel(to, how, net) else {
            return net.inputs.push(Input::Ended { call: id });
        };
        let session = if let Connection::Shared(session) = how { Some(session) } else { None };
        if let Some(shared) = session.and_then(|it| self.sessions.get_mut(&it)) {
            shared.calls.push(id);
        }
        self.serial += 1;
        let (limit, heard) = (limits.responses_to(&bytes), channel.heard());
        let task = match channel.clone() {
            #[cfg(feature = "crowd")]
            used if used.of_crowd.is_some() => {
                self.crowd.fetch(&used, (id, self.serial), (target, limit), net);
                None
            }
            used => {
                let tell = self.teller(id);
                let task = runtime.spawn(async move {
                    let hear = |heard| tell(Item::Heard(heard));
                    tell(Item::Ended(used.fetch(&target, limit, hear).await));
                });
                Some(task.abort_handle())
            }
        };
        let (serial, channel) = (self.serial, Some(channel));
        self.calls.insert(id, Call { serial, task, channel, session, heard, is_answered: false });
    }

    pub fn probe(&mut self, id: CallId, to: Address, net: &mut Net) {
        self.hang_up(id, net);
        let Some(runtime) = self.runtime(net).filter(|_| self.sockets < net.most_calls()) else {
            return net.inputs.push(Input::Ended { call: id });
        };
        self.serial += 1;
        let (tell, dialler) = (self.teller(id), self.dialler.clone());
        let task = runtime.spawn(async move {
            let opened = dialler.connect(&to, Isolation::new(), &Mutex::default()).await.map(drop);
            opened.iter().for_each(|()| tell(Item::Heard(Heard::Response(Bytes::new()))));
            tell(Item::Ended(opened));
        });
        self.sockets += 1;
        let (serial, task) = (self.serial, Some(task.abort_handle()));
        let call =
            Call { serial, task, channel: None, session: None, heard: 0, is_answered: false };
        self.calls.insert(id, call);
    }

    pub fn hang_up(&mut self, id: CallId, net: &Net) {
        self.remove(id, None, net);
    }

    pub fn end_session(&mut self, session: Session, net: &mut Net) {
        let Some(shared) = self.sessions.remove(&session) else { return };
        self.sockets -= shared.channels.len();
        for call in shared.calls {
            self.remove(call, None, net);
            net.inputs.push(Input::Ended { call });
        }
    }

    #[cfg_attr(not(feature = "crowd"), expect(unused_variables, reason = "it has no such socket"))]
    pub fn event(&mut self, descriptor: usize, event: &Event, net: &mut Net) {
        #[cfg(feature = "crowd")]
        self.crowd.event(descriptor, event, net);
    }

    /// Writes what a crowd's calls have to send. Any other's thread does that by itself.
    #[cfg_attr(not(feature = "crowd"), expect(unused_variables, reason = "it has no such socket"))]
    pub fn flush(&mut self, net: &mut Net) {
        #[cfg(feature = "crowd")]
        {
            self.crowd.flush(net);
            self.crowd.items.drain(..).for_each(|item| self.news.push(item));
        }
    }

    pub fn turn(&mut self, net: &mut Net) {
        self.count(net);
        let items = std::mem::take(&mut *lock(&self.news.items));
        #[cfg(feature = "crowd")]
        let items = items.into_iter().chain(std::mem::take(&mut self.crowd.items));
        for (id, serial, item) in items {
            let Some(call) = self.calls.get_mut(&id).filter(|call| call.serial == serial) else {
                continue;
            };
            match item {
                Item::Heard(Heard::Response(bytes)) => {
                    call.is_answered = true;
                    call.channel.iter().for_each(|_| self.contact.answered(net.now.awake));
                    self.arriving.retain(|(other, _)| *other != id);
                    net.inputs.push(Input::Reply { call: id, bytes });
                }
                Item::Heard(Heard::Part(len)) => {
                    self.contact.arriving(net.now.awake);
                    self.arriving.push((id, len));
                }
                Item::Ended(result) => {
                    self.remove(id, result.err(), net);
                    net.inputs.push(Input::Ended { call: id });
                }
            }
        }
        self.flush(net);
    }

    /// Lets go of the channels that their servers have closed by now.
    pub fn sweep(&mut self, net: &Net) {
        self.sessions.retain(|_, shared| {
            self.sockets -= shared.close_idle(net);
            !shared.channels.is_empty() || !shared.calls.is_empty()
        });
    }

    /// `None` if the node is offline, or the system gives it no thread.
    fn runtime(&mut self, net: &Net) -> Option<runtime::Handle> {
        if self.thread.is_none() && !net.options.offline {
            let started = Thread::start("calls", Duration::ZERO);
            self.thread = started.inspect_err(|why| tracing::warn!("can't make calls: {why}")).ok();
        }
        self.thread.as_ref().map(|thread| thread.tasks.runtime.clone())
    }

    /// What the newest call's task gives its news to.
    fn teller(&self, id: CallId) -> impl Fn(Item) + Send + Sync + use<> {
        let (news, serial) = (self.news.clone(), self.serial);
        move |item| news.push((id, serial, item))
    }

    /// `None` if a new one is needed and no descriptor is left for it.
    fn channel(&mut self, to: Site, how: Connection, net: &Net) -> Option<Arc<Channel>> {
        let mut shared = match how {
            Connection::Shared(session) => {
                Some(self.sessions.entry(session).or_insert_with(|| Shared {
                    isolation: Isolation::new(),
                    calls: Vec::new(),
                    channels: Vec::new(),
                }))
            }
            Connection::Own | Connection::Unpinned => None,
        };
        if let Some(shared) = &mut shared {
            self.sockets -= shared.close_idle(net);
            if let Some((channel, _)) = shared.channels.iter().find(|(one, _)| one.site == to) {
                return Some(channel.clone());
            }
        }
        if self.sockets >= net.most_calls() {
            return None;
        }
        self.sockets += 1;
        let isolation = shared.as_ref().map_or_else(Isolation::new, |shared| shared.isolation);
        let is_pinned = how != Connection::Unpinned;
        let channel = Arc::new(Channel::new(self.dialler.clone(), to, is_pinned, isolation));
        if let Some(shared) = shared {
            shared.channels.push((channel.clone(), net.now.steady));
        }
        Some(channel)
    }

    fn remove(&mut self, id: CallId, error: Option<io::Error>, net: &Net) {
        let Some(call) = self.calls.remove(&id) else { return };
        call.task.iter().for_each(AbortHandle::abort);
        self.sockets -= usize::from(call.session.is_none());
        let Some(channel) = call.channel else { return };
        #[cfg(feature = "crowd")]
        self.crowd.cancel(&channel, (id, call.serial));
        self.carried.push((id, channel.take_carried()));
        let is_silent = channel.heard() == call.heard;
        if !call.is_answered {
            let reached = channel.reached();
            let failure = error.map_or(reached, |error| crate::reach::failure_of(&error, reached));
            self.contact.failed(failure);
            if is_silent || failure == Failure::Foreign {
                channel.doubt();
            }
        }
        let Some(shared) = call.session.and_then(|it| self.sessions.get_mut(&it)) else { return };
        shared.calls.retain(|other| *other != id);
        let is_it = |other: &Arc<Channel>| Arc::ptr_eq(other, &channel);
        let is_used = shared.calls.iter().flat_map(|other| &self.calls[other].channel).any(is_it);
        match shared.channels.iter().position(|(other, _)| is_it(other)) {
            Some(at) if is_silent && !is_used => {
                shared.channels.swap_remove(at);
                self.sockets -= 1;
            }
            Some(at) => shared.channels[at].1 = net.now.steady,
            None => {}
        }
    }
}

impl News {
    fn push(&self, item: (CallId, u64, Item)) {
        let mut items = lock(&self.items);
        items.push(item);
        if items.len() == 1 {
            drop(items);
            self.waker.wake().ok();
        }
    }
}

impl Shared {
    /// Returns how many channels it closed. A call holds its channel, and so does its task.
    fn close_idle(&mut self, net: &Net) -> usize {
        let is_old = |(channel, used): &mut (Arc<Channel>, Steady)| {
            net.now.steady - *used > net.options.limits.kept_for && Arc::strong_count(channel) == 1
        };
        self.channels.extract_if(.., is_old).count()
    }
}

/// One that runs on the thread that asks it to.
pub fn new_runtime() -> io::Result<Runtime> {
    runtime::Builder::new_current_thread().enable_all().build()
}
