//! The connections of a process that plays thousands of phones.
//!
//! Each is idle for seconds, so its cost is the memory that must be fetched when a response comes.
//! These run on the node's own poller, and hold a few hundred bytes beside their TLS state. They send
//! what a shipped [`Channel`] sends. No phone uses them: they read no response's head, and so suit only
//! our own gateways, with no proxy between. See `journal/cheaper-phones.md`.

mod connection;
mod http2;

use std::net::SocketAddr;
use std::sync::{Arc, Weak};

use lanternwire_machine::{CallId, lock};
use lanternwire_transport::http::Target;
use mio::event::Event;

use self::connection::Connection;
use self::http2::Request;
use super::{Channel, Item};
use crate::net::Net;

/// A call and its serial.
type Tag = (CallId, u64);

#[derive(Default)]
pub struct Crowd {
    /// By descriptor. An entry stays until that is used again.
    owners: Vec<Weak<Channel>>,
    unwritten: Vec<Weak<Channel>>,
    pub items: Vec<(CallId, u64, Item)>,
}

/// One channel's. All but the last have been told to go away, and are finishing their requests.
pub struct Connections {
    to: SocketAddr,
    all: Vec<Connection>,
}

impl Connections {
    pub fn new(to: SocketAddr) -> Self {
        Self { to, all: Vec::new() }
    }
}

impl Crowd {
    pub fn fetch(&mut self, channel: &Arc<Channel>, tag: Tag, what: (Target, usize), net: &Net) {
        self.begin(channel, Request::new(tag, what), net);
    }

    fn begin(&mut self, channel: &Arc<Channel>, mut request: Request, net: &Net) {
        let Some(mut own) = channel.of_crowd.as_ref().map(lock) else { return };
        if own.all.last().is_none_or(|last| last.streams.is_leaving) {
            request.may_repeat = false;
            let new = match Connection::open(channel, own.to, net) {
                Ok(new) => new,
                Err(error) => return self.items.push(request.end(Err(error))),
            };
            self.owners.resize(self.owners.len().max(new.descriptor() + 1), Weak::new());
            self.owners[new.descriptor()] = Arc::downgrade(channel);
            own.all.reserve_exact(1);
            own.all.push(new);
        }
        own.all.last_mut().expect("it has just been opened").streams.begin(request);
        self.unwritten.push(Arc::downgrade(channel));
    }

    pub fn cancel(&mut self, channel: &Arc<Channel>, tag: Tag) {
        let Some(mut own) = channel.of_crowd.as_ref().map(lock) else { return };
        if own.all.iter_mut().any(|one| one.streams.cancel(tag)) {
            self.unwritten.push(Arc::downgrade(channel));
        }
    }

    pub fn event(&mut self, descriptor: usize, event: &Event, net: &mut Net) {
        let Some(channel) = self.owners.get(descriptor).and_then(Weak::upgrade) else { return };
        self.serve(&channel, net, |one, items, net| match one.descriptor() == descriptor {
            true => one.read(&channel, event, items, net).and_then(|()| one.write(&channel, net)),
            false => Ok(()),
        });
    }

    pub fn flush(&mut self, net: &mut Net) {
        while !self.unwritten.is_empty() {
            for channel in std::mem::take(&mut self.unwritten).iter().filter_map(Weak::upgrade) {
                self.serve(&channel, net, |one, _, net| one.write(&channel, net));
            }
        }
    }

    /// Closes the connections that fail or have finished, and repeats what they have turned down.
    fn serve(
        &mut self,
        channel: &Arc<Channel>,
        net: &mut Net,
        act: impl Fn(&mut Connection, &mut Vec<(CallId, u64, Item)>, &mut Net) -> std::io::Result<()>,
    ) {
        let mut failed = Vec::new();
        if let Some(own) = &channel.of_crowd {
            lock(own).all.retain_mut(|one| {
                let has_broken = act(one, &mut self.items, net).is_err();
                failed.extend(one.streams.take_failed(has_broken));
                !(has_broken || one.streams.has_left())
            });
        }
        for request in failed {
            match request.may_repeat {
                true => self.begin(channel, Request { may_repeat: false, ..request }, net),
                false => self.items.push(request.end(Err(std::io::ErrorKind::BrokenPipe.into()))),
            }
        }
    }
}
