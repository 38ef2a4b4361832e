//! Opening a cascade. The entry takes no packet until a knock has gone down to the exit and come
//! back, which shows that all five relays hold the directory and their keys, and can write.
//!
//! Signals are unsigned and blame nobody. That is why a relay that hears late of an epoch, or is
//! still cut off after an outage, costs no link and loses no packet.

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_machine::{Duration, NodeId, Steady};
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{BatchId, Hop, Round, codec};

use crate::node::Cx;
use crate::placement::Placement;
use crate::stall::Expected;

/// What neighbours say to each other inside [`Message::Private`]. New variants go at the end.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub enum Signal {
    /// Downstream: "can you take batches from this round on?"
    Knock(BatchId),
    /// Upstream: "I can, and so can every hop after me."
    Ready(BatchId),
    /// From the entry: "expect no batch of this round, nor any until I send one."
    Rest(BatchId),
}

/// The entry's side of the conversation.
#[derive(Default)]
pub struct Knocker {
    next_knock: Steady,
    /// Whether the second hop expects a batch.
    pub sending: bool,
}

impl Signal {
    pub fn batch(&self) -> BatchId {
        let (Self::Knock(batch) | Self::Ready(batch) | Self::Rest(batch)) = self;
        *batch
    }

    pub(crate) fn send(self, to: Option<NodeId>, cx: &mut Cx) {
        to.into_iter().for_each(|to| cx.send(to, &Message::Private(codec::encode(&self))));
    }
}

impl Placement {
    pub fn mind_knock(&mut self, cx: &mut Cx) -> Duration {
        let (round, now) = (cx.round.max(self.place.roster.starts), cx.io.now.steady);
        if self.gate.opened.is_some() && self.gate.closure.is_none() || !self.runs(round) {
            return Duration::MAX;
        }
        if now >= self.entry.knocker.next_knock {
            self.entry.knocker.next_knock = now + cx.params().schedule().nudge();
            if self.may_open(round, cx) {
                Signal::Knock(self.place.batch(round)).send(self.place.next(), cx);
            }
        }
        self.entry.knocker.next_knock - now
    }

    pub fn take_signal(&mut self, from: NodeId, signal: Signal, cx: &mut Cx) {
        let (previous, next) = (self.place.previous(), self.place.next());
        let round = signal.batch().round;
        let fresh = round + 1 >= cx.round && round <= self.place.roster.starts.max(cx.round + 1);
        let owed = self.expected.as_ref().is_some_and(Expected::is_proven);
        match signal {
            Signal::Rest(_) | Signal::Knock(_) if owed => {}
            Signal::Rest(_) if previous == Some(from) => self.expected = None,
            Signal::Knock(batch) if previous == Some(from) && fresh => {
                self.expected = self.expected.take().map(|_| Expected::after_knock(round));
                if !self.may_open(round, cx) {
                    // An entry that has restarted doesn't know why its cascade is closed.
                    if let Some(closure) = &self.gate.closure {
                        cx.send(self.place.relays()[0].id, &closure.ground);
                    }
                } else if next.is_some() {
                    signal.send(next, cx);
                } else {
                    self.open_gate(round, cx);
                    Signal::Ready(batch).send(previous, cx);
                }
            }
            Signal::Ready(_) if next == Some(from) && fresh && self.may_open(round, cx) => {
                self.open_gate(round, cx);
                signal.send(previous, cx);
            }
            _ => {}
        }
    }

    pub fn open_gate(&mut self, round: Round, cx: &mut Cx) {
        if self.gate.opened.is_some() && self.gate.closure.is_none() {
            return;
        }
        let restarted = cx.node.began_before_start(self.place.roster.starts);
        self.entry.tell_witnesses = restarted || self.gate.closure.is_some();
        self.gate.open(if self.place.hop == Hop::ENTRY { round.max(cx.round) } else { round });
    }

    /// Tells the second hop that this round has no batch, if it may be expecting one.
    pub fn rest(&mut self, round: Round, cx: &mut Cx) {
        if std::mem::take(&mut self.entry.knocker.sending) {
            Signal::Rest(self.place.batch(round)).send(self.place.next(), cx);
        }
    }

    fn may_open(&self, round: Round, cx: &Cx) -> bool {
        let (node, roster) = (&*cx.node, &self.place.roster);
        let outage = || {
            let overdue = self.ends.is_none() && cx.round > roster.due();
            overdue
                || 3 * node.follower.closed(roster.epoch, cx.io.now).len() >= roster.cascades.len()
        };
        self.has_key
            && !node.draining
            && !node.disk_failed
            && !node.began_before_start(round)
            && self.gate.may_open(round, outage)
    }
}
