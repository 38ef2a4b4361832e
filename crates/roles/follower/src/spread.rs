//! How a new directory reaches every server. See "Keeping up" in `docs/spec/wire.md`.
//!
//! Whoever has one sends its delta unasked, as far as a fixed number of bytes goes, and only its name
//! to the rest. So a repair, whose delta is short, waits for no request. A large network's draw passes
//! from neighbour to neighbour, and costs a witness no more than a small one's.

use std::collections::BTreeMap;

use lanternwire_machine::{Duration, Io, NodeId, Steady};
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{Delta, Epoch, ObjectName, Roster, codec};

use crate::Follower;
use crate::exchange::{ALLOWANCE, Spending};

/// What a witness, and a relay, sends unasked for one directory.
const WITNESS_BYTES: usize = 2 << 20;
const RELAY_BYTES: usize = 32 << 10;

/// Those that have named a directory are asked in turn, this many in a round.
const TURNS_A_ROUND: u32 = 8;

/// The turns for which a witness's name waits, since a neighbour or another witness is likely to send it.
const WITNESS_WAIT: u32 = 2;

/// The last directory that each peer has named, while that is lacked.
#[derive(Default)]
pub struct Offers(BTreeMap<NodeId, Offer>);

struct Offer {
    epoch: Epoch,
    name: ObjectName,
    due: Steady,
    is_asked: bool,
}

impl Follower {
    /// For a witness whose newest directory was `base`. Each server hears from enough witnesses to include
    /// an honest one, and is among the first with one of them.
    pub fn announce(&mut self, base: Epoch, running: impl Iterator<Item = NodeId>, io: &mut Io) {
        let roster = self.newest();
        let (seats, share) = (roster.seats.len(), roster.thresholds().some_honest);
        let seat = roster.witnesses().position(|id| id == self.me).unwrap_or(0);
        let placed = self.last_placed();
        // Those without neighbours come before the relays.
        let rank = |id: NodeId| ((usize::from(id.0[0]) + seat) % seats, placed.contains(&id), id);
        let mut ours = Vec::from_iter(running.map(rank).filter(|(turn, ..)| *turn < share));
        ours.sort_unstable();
        self.spread(base, ours.into_iter().map(|(.., id)| id), WITNESS_BYTES, io);
    }

    /// So that a cascade stops and starts together even if some of it can't reach a witness.
    pub(crate) fn tell_neighbours(&mut self, before: &Roster, io: &mut Io) {
        let neighbours = self.neighbours([before, self.newest()]);
        if !neighbours.is_empty() {
            self.spread(before.epoch, neighbours, RELAY_BYTES, io);
        }
    }

    fn spread(
        &mut self,
        base: Epoch,
        to: impl IntoIterator<Item = NodeId>,
        most: usize,
        io: &mut Io,
    ) {
        let (epoch, name) = (self.newest().epoch, self.newest().name());
        let Some(delta) = self.shelf.message(epoch, Some(base)) else { return };
        let name = codec::encode(&Message::HasDirectory(epoch, name));
        for (place, peer) in to.into_iter().enumerate() {
            io.send(peer, if place < most / delta.len() { &delta } else { &name }.clone());
        }
    }

    pub(crate) fn hand_over_directory(
        &mut self,
        to: NodeId,
        epoch: Epoch,
        base: Option<ObjectName>,
        io: &mut Io,
    ) {
        // Every relay may ask every other, whose line its cascade needs.
        let cost = if self.newest().is_witness(self.me) { 1 } else { ALLOWANCE / 2 };
        if self.roster(epoch).is_some()
            && self.allowance.take((to, Spending::WantedDirectories), cost)
        {
            let base = base.and_then(|name| Some(self.shelf.find(name)?.epoch));
            self.shelf.message(epoch, base).into_iter().for_each(|bytes| io.send(to, bytes));
        }
    }

    pub(crate) fn take_delta(
        &mut self,
        from: NodeId,
        (base, name): (ObjectName, ObjectName),
        delta: Delta,
        io: &mut Io,
    ) {
        if self.shelf.find(name).is_some() || !self.allowance.take((from, Spending::Deltas), 1) {
            return;
        }
        let epoch = delta.rest.directory.epoch;
        match self.shelf.find(base).and_then(|base| delta.apply(base)) {
            Some(certified) => self.take_directory(from, certified, io),
            None => self.note_offer(from, (epoch, name), 0, io.now.steady),
        }
    }

    pub(crate) fn take_name(&mut self, from: NodeId, named: (Epoch, ObjectName), io: &mut Io) {
        let wait = if self.newest().is_witness(from) { WITNESS_WAIT } else { 0 };
        self.note_offer(from, named, wait, io.now.steady);
    }

    /// Witnesses and others take turns apart, so no number of false names from relays delays a witness's.
    fn note_offer(
        &mut self,
        from: NodeId,
        (epoch, name): (Epoch, ObjectName),
        wait: u32,
        now: Steady,
    ) {
        let is_witness = |id| self.shelf.newest().is_witness(id);
        let is_ahead = |(id, offer): &(&NodeId, &Offer)| {
            offer.name == name && is_witness(**id) == is_witness(from)
        };
        let is_repeated = self.offers.0.get(&from).is_some_and(|offer| offer.name == name);
        if self.shelf.find(name).is_none() && !is_repeated {
            let turns = wait + self.offers.0.iter().filter(is_ahead).count() as u32;
            let due = now + self.network.round() / TURNS_A_ROUND * turns;
            self.offers.0.insert(from, Offer { epoch, name, due, is_asked: false });
        }
    }

    /// Returns the time until the next is due.
    pub(crate) fn ask_for_offers(&mut self, io: &mut Io) -> Duration {
        let (now, round, mut wait) = (io.now.steady, self.network.round(), Duration::MAX);
        self.offers.0.retain(|_, it| now < it.due + round && self.shelf.find(it.name).is_none());
        for (peer, offer) in self.offers.0.iter_mut().filter(|(_, offer)| !offer.is_asked) {
            offer.is_asked = offer.due <= now;
            if offer.is_asked {
                let want = Message::WantDelta(offer.epoch, self.shelf.newest().name());
                io.send(*peer, codec::encode(&want));
            } else {
                wait = wait.min(offer.due - now);
            }
        }
        wait
    }
}
