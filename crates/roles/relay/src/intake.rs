//! The packets that an entry gathers for one round.
//!
//! Nothing here is acknowledged yet, so any packet may still be turned away. While there is room
//! everyone gets in. Once the batch is full, a newcomer displaces the newest packet of whichever
//! origin holds the most, so a flood from a few addresses crowds out only itself.

use std::collections::{BTreeSet, HashMap};

use lanternwire_crypto::MixSecret;
use lanternwire_machine::{Bytes, Origin, RequestId};
use lanternwire_protocol::Digest;
use lanternwire_protocol::packet::{Layer, Peeled, packet_digest, peel_all};
use lanternwire_protocol::wire::Decline;

/// Packets are peeled in runs of this many, which is what the batched key exchange needs.
const RUN: usize = 64;
/// Connections held for one packet. The first is never displaced, so copying a phone's packet
/// off the wire doesn't cut that phone off.
pub const MAX_WAITERS: usize = 3;

pub struct Intake {
    layer: Layer,
    secret: MixSecret,
    capacity: usize,
    /// In order of arrival, with a gap where a packet was turned away.
    slots: Vec<Option<Held>>,
    gaps: Vec<usize>,
    unpeeled: Vec<usize>,
    by_digest: HashMap<Digest, usize>,
    by_origin: HashMap<Origin, Vec<usize>>,
    /// The origins that hold more than one packet, by how many.
    heavy: BTreeSet<(usize, Origin)>,
    /// How many phones have been told to come back.
    pub recalled: u32,
}

pub struct Held {
    pub digest: Digest,
    pub packet: Bytes,
    pub peeled: Option<Peeled>,
    pub waiters: Vec<RequestId>,
    origin: Origin,
}

/// Requests to be turned down, each with its reason.
pub type Declined = Vec<(RequestId, Decline)>;

impl Intake {
    pub fn new(layer: Layer, secret: MixSecret, capacity: usize) -> Self {
        Self {
            layer,
            secret,
            capacity,
            slots: Vec::new(),
            gaps: Vec::new(),
            unpeeled: Vec::new(),
            by_digest: HashMap::new(),
            by_origin: HashMap::new(),
            heavy: BTreeSet::new(),
            recalled: 0,
        }
    }

    /// Takes a packet, unless the batch is full and its origin has its share. Returns its digest.
    pub fn take(&mut self, packet: Bytes, origin: Origin, out: &mut Declined) -> Option<Digest> {
        if self.unpeeled.len() >= RUN {
            self.peel(out);
        }
        let digest = packet_digest(0, &packet);
        if self.by_digest.contains_key(&digest) {
            return Some(digest);
        }
        if self.by_digest.len() >= self.capacity {
            self.make_room(origin, out)?;
        }
        let slot = self.gaps.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() - 1
        });
        self.slots[slot] = Some(Held { digest, packet, peeled: None, waiters: Vec::new(), origin });
        self.by_digest.insert(digest, slot);
        self.unpeeled.push(slot);
        self.share(origin, |slots| slots.push(slot));
        Some(digest)
    }

    /// The connections held for a packet, if it is here.
    pub fn waiters(&mut self, digest: &Digest) -> Option<&mut Vec<RequestId>> {
        Some(&mut self.slots[*self.by_digest.get(digest)?].as_mut()?.waiters)
    }

    /// The packets that peeled, in the order of their digests.
    pub fn close(mut self, out: &mut Declined) -> Vec<Held> {
        self.peel(out);
        let mut order: Vec<(Digest, usize)> = self.by_digest.into_iter().collect();
        order.sort_unstable();
        order.into_iter().filter_map(|(_, slot)| self.slots[slot].take()).collect()
    }

    /// Gives up the round.
    pub fn abandon(self, why: Decline, out: &mut Declined) {
        let waiters = self.slots.into_iter().flatten().flat_map(|held| held.waiters);
        out.extend(waiters.map(|request| (request, why)));
    }

    fn make_room(&mut self, newcomer: Origin, out: &mut Declined) -> Option<()> {
        let held = self.by_origin.get(&newcomer).map_or(0, Vec::len);
        let (_, heaviest) = self.heavy.last().filter(|(most, _)| *most > held + 1)?;
        let newest = *self.by_origin.get(heaviest)?.last()?;
        self.unpeeled.retain(|slot| *slot != newest);
        self.turn_away(newest, Decline::Busy, out);
        Some(())
    }

    fn peel(&mut self, out: &mut Declined) {
        let run = std::mem::take(&mut self.unpeeled);
        let packets = run.iter().filter_map(|slot| Some(&self.slots[*slot].as_ref()?.packet[..]));
        let results = peel_all(&self.layer, &self.secret, &packets.collect::<Vec<_>>());
        assert_eq!(results.len(), run.len(), "every unpeeled slot holds a packet");
        for (slot, peeled) in run.into_iter().zip(results) {
            match (peeled, &mut self.slots[slot]) {
                (Some(peeled), Some(held)) => held.peeled = Some(peeled),
                _ => self.turn_away(slot, Decline::Invalid, out),
            }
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
