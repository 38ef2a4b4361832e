//! The packets that an entry gathers for one round.
//!
//! Nothing here is acknowledged yet, so any packet may still be turned away. While there is room
//! everyone gets in. Once the batch is full, a newcomer displaces the newest packet of whichever
//! origin holds the most, so a flood from a few addresses crowds out only itself.

use std::collections::{BTreeSet, HashMap};

use lanternwire_machine::{Bytes, Origin, RequestId};
use lanternwire_protocol::Digest;
use lanternwire_protocol::wire::Decline;
use lanternwire_signer::{Input, Pile};

/// Packets are peeled in runs of this many, which is what the batched key exchange needs.
const RUN: usize = 64;
/// Connections held for one packet. The first is never displaced, so copying a phone's packet
/// off the wire doesn't cut that phone off.
pub const MAX_WAITERS: usize = 3;

pub struct Intake {
    pile: Pile,
    capacity: usize,
    /// In order of arrival, with a gap where a packet was turned away.
    slots: Vec<Option<Kept>>,
    gaps: Vec<usize>,
    by_digest: HashMap<Digest, usize>,
    by_origin: HashMap<Origin, Vec<usize>>,
    /// The origins that hold more than one packet, by how many.
    heavy: BTreeSet<(usize, Origin)>,
    /// How many phones have been told to come back.
    pub recalled: u32,
}

pub struct Kept {
    pub digest: Digest,
    pub packet: Bytes,
    pub waiters: Vec<RequestId>,
    origin: Origin,
}

/// Requests to be turned down, each with its reason.
pub type Declined = Vec<(RequestId, Decline)>;

impl Intake {
    pub fn new(pile: Pile, capacity: usize) -> Self {
        Self {
            pile,
            capacity,
            slots: Vec::new(),
            gaps: Vec::new(),
            by_digest: HashMap::new(),
            by_origin: HashMap::new(),
            heavy: BTreeSet::new(),
            recalled: 0,
        }
    }

    /// Takes a packet, unless the batch is full and its origin has its share. Returns its digest.
    pub fn take(&mut self, packet: Bytes, origin: Origin, out: &mut Declined) -> Option<Digest> {
        if self.pile.unpeeled() >= RUN {
            self.peel(out);
        }
        let is_full = self.by_digest.len() >= self.capacity;
        let victim = is_full.then(|| self.victim(origin)).flatten();
        let is_new = |digest: &Digest| !self.by_digest.contains_key(digest);
        let has_room = !is_full || victim.is_some();
        let digest = self.pile.add_if(packet.clone(), |digest| has_room && is_new(digest));
        if !is_new(&digest) || !has_room {
            return (!is_new(&digest)).then_some(digest);
        }
        victim.into_iter().for_each(|slot| self.turn_away(slot, Decline::Busy, out));
        let slot = self.gaps.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() - 1
        });
        self.slots[slot] = Some(Kept { digest, packet, waiters: Vec::new(), origin });
        self.by_digest.insert(digest, slot);
        self.share(origin, |slots| slots.push(slot));
        Some(digest)
    }

    /// The connections held for a packet, if it is here.
    pub fn waiters(&mut self, digest: &Digest) -> Option<&mut Vec<RequestId>> {
        Some(&mut self.slots[*self.by_digest.get(digest)?].as_mut()?.waiters)
    }

    /// The packets that peeled, in the order of their digests.
    pub fn close(mut self, out: &mut Declined) -> (Vec<Kept>, Input) {
        self.peel(out);
        self.pile.retain(|digest| self.by_digest.contains_key(digest));
        let mut order: Vec<(Digest, usize)> = self.by_digest.into_iter().collect();
        order.sort_unstable();
        let held = order.into_iter().filter_map(|(_, slot)| self.slots[slot].take()).collect();
        (held, self.pile.close())
    }

    /// Gives up the round.
    pub fn abandon(self, why: Decline, out: &mut Declined) {
        let waiters = self.slots.into_iter().flatten().flat_map(|held| held.waiters);
        out.extend(waiters.map(|request| (request, why)));
    }

    /// The packet that makes room for a newcomer's.
    fn victim(&self, newcomer: Origin) -> Option<usize> {
        let held = self.by_origin.get(&newcomer).map_or(0, Vec::len);
        let (_, heaviest) = self.heavy.last().filter(|(most, _)| *most > held + 1)?;
        self.by_origin.get(heaviest)?.last().copied()
    }

    fn peel(&mut self, out: &mut Declined) {
        let invalid = self.pile.peel().iter().filter(|one| !one.has_peeled());
        let slots: Vec<_> =
            invalid.filter_map(|one| self.by_digest.get(&one.digest()).copied()).collect();
        slots.into_iter().for_each(|slot| self.turn_away(slot, Decline::Invalid, out));
        if self.pile.count() > self.capacity + self.capacity / 8 + RUN {
            self.pile.retain(|digest| self.by_digest.contains_key(digest));
        }
    }

    fn turn_away(&mut self, slot: usize, why: Decline, out: &mut Declined) {
        let Some(held) = self.slots[slot].take() else { return };
        self.gaps.push(slot);
        self.by_digest.remove(&held.digest);
        self.share(held.origin, |slots| {
            // Only recent packets are ever turned away, so the search from the end is short.
            if let Some(at) = slots.iter().rposition(|one| *one == slot) {
                slots.remove(at);
            }
        });
        out.extend(held.waiters.into_iter().map(|request| (request, why)));
    }

    /// Changes an origin's share, and keeps the ranking in step.
    fn share(&mut self, origin: Origin, change: impl FnOnce(&mut Vec<usize>)) {
        let slots = self.by_origin.entry(origin).or_default();
        self.heavy.remove(&(slots.len(), origin));
        change(slots);
        match slots.len() {
            0 => drop(self.by_origin.remove(&origin)),
            1 => {}
            count => drop(self.heavy.insert((count, origin))),
        }
    }
}
