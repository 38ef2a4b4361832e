//! Keeping key rings alike, by sending only what differs. See "Keeping up" in `docs/spec/wire.md`.
//!
//! A replica follows its own mailbox's part of the ring, and every other server all of it.

use std::collections::{BTreeMap, BTreeSet};

use lanternwire_machine::{Io, NodeId};
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{Bundle, Digest, KeyName, MailboxId, Roster, codec};
use rand::seq::IteratorRandom;

use crate::Follower;
use crate::exchange::{ALLOWANCE, Spending};

/// The mailboxes of each server that is a replica and nothing else.
pub struct Parts(BTreeMap<NodeId, Vec<MailboxId>>);

impl Parts {
    pub fn of(roster: &Roster) -> Self {
        let mut parts = BTreeMap::<_, Vec<_>>::new();
        for (mailbox, newsroom) in roster.newsroom_mailboxes() {
            newsroom.replicas.iter().for_each(|one| parts.entry(one.id).or_default().push(mailbox));
        }
        for id in roster.witnesses().chain(roster.relays().map(|(id, _)| id)) {
            parts.remove(&id);
        }
        Self(parts)
    }

    /// Empty for a server that follows the whole ring.
    fn get(&self, server: NodeId) -> &[MailboxId] {
        self.0.get(&server).map_or(&[], Vec::as_slice)
    }
}

impl Follower {
    /// The digest of the part of the ring that this server follows.
    pub(crate) fn digest_for(&self, server: NodeId) -> Digest {
        match self.parts.get(server) {
            [] => self.keys.digest,
            part => self.keys.ring.digest_of(part),
        }
    }

    /// Another witness may send any keys, and a replica those of its own mailbox. A relay or a gateway may
    /// hand back a few that this witness has lost.
    pub(crate) fn take_keys(&mut self, from: NodeId, mut bundle: Bundle, io: &mut Io) {
        let (roster, own) = (self.shelf.newest(), self.parts.get(from));
        let is_owner = roster.is_witness(from) || !own.is_empty();
        let cost = if is_owner { 1 } else { ALLOWANCE };
        if !roster.is_witness(self.me) || !self.allowance.take((from, Spending::Keys), cost) {
            return;
        }
        if !roster.is_witness(from) {
            bundle.keys.retain(|key| own.is_empty() || own.contains(&key.body.mailbox));
            bundle.cards.retain(|card| own.is_empty() || own.contains(&card.body.mailbox));
            bundle.limit(own.len().max(1));
        }
        self.keys.merge(bundle, roster, self.clock.round(io.now));
    }

    pub(crate) fn hand_over_published(&self, io: &mut Io) {
        let bundle = self.keys.current(self.newest(), self.round(io.now));
        if bundle.is_empty() {
            return;
        }
        let (bytes, digest) = (codec::encode(&Message::Keys(bundle)), self.digest_for(self.me));
        for witness in self.newest().witnesses().filter(|id| *id != self.me) {
            if self.heard.get(&witness).is_none_or(|heard| heard.pong.keys != digest) {
                io.send(witness, bytes.clone());
            }
        }
    }

    /// Asks at most one witness a round. That is drawn at random, so a liar whose digest
    /// always differs can't keep the others from being asked.
    pub(crate) fn fetch_keys(&mut self, io: &mut Io) {
        if io.now.steady < self.next_key_fetch {
            return;
        }
        let digest = self.digest_for(self.me);
        let differing = self.pongs(io.now).filter(|(id, pong)| {
            pong.keys != digest && self.heard[id].fetched != Some((pong.keys, digest))
        });
        if let Some(witness) = differing.map(|(id, _)| id).choose(io.rng) {
            let held = self.keys.ring.key_names(self.parts.get(self.me));
            io.send(witness, codec::encode(&Message::WantKeys(held)));
            self.next_key_fetch = io.now.steady + self.network.round();
        }
    }

    pub(crate) fn hand_over_keys(&mut self, to: NodeId, held: Vec<KeyName>, io: &mut Io) {
        if !self.newest().is_witness(self.me)
            || held.len() > KeyName::MOST
            || !self.allowance.take((to, Spending::WantedKeys), ALLOWANCE)
        {
            return;
        }
        let (mut held, ring, part) =
            (BTreeSet::from_iter(held), &self.keys.ring, self.parts.get(to));
        let bundle = ring.select(part, |name| !held.contains(name));
        ring.key_names(part).iter().for_each(|name| _ = held.remove(name));
        io.send(to, codec::encode(&Message::KeysBesides(bundle, held.into_iter().collect())));
    }

    pub(crate) fn take_keys_besides(
        &mut self,
        from: NodeId,
        bundle: Bundle,
        lacked: Vec<KeyName>,
        io: &mut Io,
    ) {
        let roster = self.shelf.newest();
        if !roster.is_witness(from) || !self.allowance.take((from, Spending::Keys), 1) {
            return;
        }
        self.keys.merge(bundle, roster, self.clock.round(io.now));
        // Phones seal to what gateways hold. Only by way of a witness can its owner learn that it has lost that.
        let hands_back = !roster.is_witness(self.me) && self.parts.get(self.me).is_empty();
        let lacked = BTreeSet::from_iter(lacked.into_iter().take(KeyName::MOST));
        let lost = self.keys.ring.select(&[], |name| hands_back && lacked.contains(name));
        let digest = self.digest_for(self.me);
        if let Some(heard) = self.heard.get_mut(&from) {
            heard.fetched = lost.is_empty().then_some((heard.pong.keys, digest));
        }
        if !lost.is_empty() {
            let lost = lost.sample(io.rng);
            io.send(from, codec::encode(&Message::Keys(lost)));
        }
    }
}
