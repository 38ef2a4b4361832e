//! An admitted server: its connections, and the messages that wait for one.

use std::collections::VecDeque;
use std::fmt::Display;
use std::time::Duration;

use bytes::Bytes;
use lanternwire_machine::{Address, Awake, Mismatch, NodeId};
use lanternwire_transport::freight::{Incoming, Outgoing};

use crate::frame::HEADER;
use crate::net::Net;

const FIRST_REDIAL: Duration = Duration::from_millis(20);

/// Servers start in any order, so the first few failures are not news.
const FAILURES_TO_LOG: u32 = 10;

#[derive(Default)]
pub struct Admitted {
    pub address: Option<Address>,
    /// Its open connections. We send on the first.
    pub links: Vec<usize>,
    pub dialling: Option<usize>,
    /// The side connections that we dialled, open or not, and the open ones that it dialled.
    pub sides: Vec<usize>,
    pub their_sides: Vec<usize>,
    pub outgoing: Outgoing,
    pub incoming: Incoming,
    pub dial_at: Awake,
    failures: u32,
    /// It is a mate whose last link has just closed, and is dialled to see whether it has gone.
    pub is_missed: bool,
    /// What the last call showed.
    pub mismatch: Option<Mismatch>,
    /// When a link with it last lagged.
    pub lagged: Option<Awake>,
    waiting: VecDeque<(Awake, Bytes, Try)>,
    pub waiting_len: usize,
}

/// A message that may have been lost with its connection goes once more, ahead of the shaper's.
#[derive(Clone, Copy, PartialEq)]
pub enum Try {
    First,
    Second,
}

impl Admitted {
    pub fn fresh() -> Self {
        Self { outgoing: Outgoing::new(rand::random()), ..Self::default() }
    }

    pub fn wait(&mut self, message: Bytes, which: Try, now: Awake) {
        self.waiting_len += HEADER + message.len();
        self.waiting.push_back((now, message, which));
    }

    pub fn needs_dialling(&self) -> bool {
        let stranded = self.links.is_empty() && (self.is_missed || !self.outgoing.is_empty());
        self.dialling.is_none() && self.address.is_some() && (stranded || !self.waiting.is_empty())
    }

    /// All its connections.
    pub fn slots(&self) -> impl Iterator<Item = usize> {
        let open = self.links.iter().chain(&self.their_sides);
        open.chain(&self.sides).chain(&self.dialling).copied()
    }

    /// A connection has opened. Returns the messages that were waiting for it.
    pub fn reached(&mut self, slot: usize) -> impl Iterator<Item = (Bytes, Try)> + use<> {
        self.dialling.take_if(|dialling| *dialling == slot);
        (self.failures, self.waiting_len, self.mismatch, self.is_missed) = (0, 0, None, false);
        std::mem::take(&mut self.waiting).into_iter().map(|(_, message, which)| (message, which))
    }

    /// A peer that only dials in is answered on the connection that it last used.
    pub fn heard_on(&mut self, slot: usize) {
        if self.address.is_none() {
            self.links.sort_by_key(|one| *one != slot);
        }
    }

    /// A call has failed. Messages wait through a quick restart, but for no more than a round.
    pub fn unreachable(&mut self, id: NodeId, why: &dyn Display, net: &mut Net) {
        let (now, round) = (net.now.awake, net.options.round);
        (self.dialling, self.is_missed) = (None, false);
        self.dial_at = now + (FIRST_REDIAL * (1 << self.failures.min(10))).min(round / 4);
        self.failures = self.failures.saturating_add(1);
        if self.failures == FAILURES_TO_LOG {
            tracing::warn!(peer = id.short(), "can't reach a server: {why}");
        }
        if let Some(address) = &self.address {
            net.names.next(address);
        }
        if self.links.is_empty() && now - self.outgoing.pace.moved > round {
            net.traffic.messages_dropped += self.outgoing.keep(0);
        }
        while let Some((_, message, _)) =
            self.waiting.pop_front_if(|(since, ..)| now - *since > round)
        {
            self.waiting_len -= HEADER + message.len();
            net.traffic.messages_dropped += 1;
        }
    }
}
