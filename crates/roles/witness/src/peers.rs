//! Messages from other servers, and how much of the witness's time each server may take.

use std::collections::BTreeMap;

use lanternwire_machine::{Bytes, Io, NodeId};
use lanternwire_protocol::wire::{Message, Ping, Pong};
use lanternwire_protocol::{Evidence, Slice, Trail, bulk, codec};

use crate::{Health, Witness};

/// Unasked-for messages that cost a signature check, in one round. A witness passes on what every
/// cascade says, and a relay speaks only for its own.
const RELAY_ALLOWANCE: u32 = 32;
const WITNESS_ALLOWANCE: u32 = 1024;
/// A server that sends this many forgeries is not read for the rest of the round. An honest one
/// sends none.
const STRIKES: u32 = 8;
/// A cascade that has brought no loop back for this many rounds counts as closed.
const IDLE_ROUNDS: u64 = 8;

/// Each kind has its own allowance.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Spending {
    Pings,
    Proofs,
    Slices,
    Statements,
}

/// What one server has cost in this round.
#[derive(Default)]
pub struct Account {
    spent: BTreeMap<Spending, u32>,
    strikes: u32,
}

impl Witness {
    pub(crate) fn take_message(&mut self, from: NodeId, bytes: Bytes, io: &mut Io) {
        if self.accounts.get(&from).is_some_and(|account| account.strikes >= STRIKES) {
            return;
        }
        // No strike for one that doesn't decode: it may come from a newer version.
        let Ok(message) = bulk::decode(&bytes) else { return };
        let Some(message) = self.station.follower.handle(from, message, io) else { return };
        match message {
            Message::Ping(ping) => self.answer_ping(from, *ping, io),
            Message::Private(private) => self.take_private(from, &private, io),
            Message::Slice(slice) if self.is_own(&slice) => {
                self.backlog.offer(from, slice, &self.station.follower, io.now)
            }
            Message::Slice(slice) => self.carry_slice(from, &slice, bytes, io),
            Message::Batch(batch) => self.carry_batch(from, &batch, bytes, io),
            Message::Answers(answers) => self.carry_answers(from, answers, bytes.len(), io),
            Message::Delivery(delivery, _) | Message::Evidence(Evidence::Delivery(delivery)) => {
                self.take_delivery(from, delivery, io);
            }
            Message::Carried(batch, hop, owed) => self.note_carrier(from, &batch, (hop, owed)),
            Message::Evidence(evidence) => self.hear(from, evidence, io),
            Message::Unaccounted(report) => self.hear_unaccounted(from, report),
            Message::Drain(drain) => self.hear_drain(from, &drain, io),
            Message::Trail(trail) => self.take_trail(from, *trail, bytes.len()),
            _ => {}
        }
    }

    /// Its statements count at once. Its lists are checked when their turn comes.
    fn take_trail(&mut self, from: NodeId, trail: Trail, bytes: usize) {
        self.hear_trail(from, &trail);
        if !trail.lists.is_empty() {
            self.freight.arrived(from, bytes);
        }
        let mut waiting =
            self.trails.iter_mut().filter_map(|one| one.awaiting(from, &trail)).collect::<Vec<_>>();
        let trails = std::iter::repeat_n(trail, waiting.len());
        waiting
            .iter_mut()
            .zip(trails)
            .for_each(|((fetch, place), trail)| fetch.take(*place, trail));
    }

    /// Charges a server for one costly message, and says whether to read it.
    pub(crate) fn allow(&mut self, from: NodeId, kind: Spending) -> bool {
        let is_witness = self.station.follower.newest().is_witness(from);
        let spent = self.accounts.entry(from).or_default().spent.entry(kind).or_default();
        *spent = spent.saturating_add(1);
        *spent <= if is_witness { WITNESS_ALLOWANCE } else { RELAY_ALLOWANCE }
    }

    pub(crate) fn strike(&mut self, from: NodeId) {
        self.totals.false_evidence += 1;
        self.accounts.entry(from).or_default().strikes += 1;
    }

    fn take_private(&mut self, from: NodeId, private: &[u8], io: &mut Io) {
        if self.station.liaison.handle(from, private, io).is_some() {
            self.station.take_document(io);
            self.review_charges(io);
        }
    }

    fn answer_ping(&mut self, from: NodeId, ping: Ping, io: &mut Io) {
        let epoch = self.station.follower.running(self.round).epoch;
        let pong = Pong {
            closed: (epoch, self.closed()),
            standing: self.station.standing(from),
            ..self.station.follower.pong(from, &ping, io.now)
        };
        io.send(from, codec::encode(&Message::Pong(pong)));
        self.station.note_ping(from, ping.time, io.now);
        if self.allow(from, Spending::Pings) {
            self.station.liaison.heard(from, ping.descriptor, io);
        }
    }

    /// The running cascades that carry nothing. One whose loops have stopped coming back counts
    /// too, so that an outage still shows to a witness that was itself cut off from the notices.
    pub(crate) fn closed(&self) -> Vec<u16> {
        let follower = &self.station.follower;
        let roster = follower.running(self.round);
        let since = roster.starts.max(follower.clock().round_at_start());
        let is_closed = |cascade: &u16| {
            let Health { closed, returned } = self.health(roster.epoch, *cascade);
            let idle = returned.unwrap_or(since).max(since) + IDLE_ROUNDS < self.round;
            closed.is_some() || idle && roster.params.witness_loops > 0
        };
        (0..roster.cascades.len() as u16).filter(is_closed).collect()
    }

    fn is_own(&self, slice: &Slice) -> bool {
        self.station.seat() == Some(slice.mailbox.0.into())
    }
}
