//! Having witnesses sign the time over waking phones' nonces.
//!
//! Nonces that come together share a Merkle root, so a witness's work doesn't grow with the phones,
//! and a phone hears from several seats on one connection.

use std::collections::VecDeque;

use lanternwire_crypto::merkle::{Commitment, Tree};
use lanternwire_machine::{Duration, NodeId, RequestId, Steady};
use lanternwire_protocol::wire::{Decline, Message, Response};
use lanternwire_protocol::{Digest, Identity, Signed, Timestamp, Timestamps, codec};

use crate::service::Cx;

/// The most lists that a gateway sends in a round. A nonce that comes after a lull leaves at once.
pub const LISTS_A_ROUND: u32 = 100;
/// Past this many, a nonce is declined.
const MOST_NONCES: usize = 1 << 14;

#[derive(Default)]
pub struct Notary {
    waiting: Vec<(RequestId, Digest)>,
    next_list: Steady,
    /// The oldest first.
    lists: VecDeque<List>,
}

struct List {
    callers: Vec<RequestId>,
    tree: Tree,
    nonces: Commitment,
    until: Steady,
    /// Each witness has one try, so that forgeries cost little.
    heard: Vec<NodeId>,
    signed: Vec<Signed<Timestamp>>,
}

impl Notary {
    pub fn open(&self) -> usize {
        self.waiting.len() + self.lists.iter().map(|list| list.callers.len()).sum::<usize>()
    }

    pub fn take(&mut self, request: RequestId, nonce: &[u8; 16], cx: &Cx) -> Result<(), Decline> {
        if self.waiting.len() >= MOST_NONCES {
            return Err(Decline::Busy);
        }
        self.waiting.push((request, Timestamp::leaf(cx.follower.network().id(), nonce)));
        Ok(())
    }

    pub fn hear(&mut self, from: NodeId, one: Signed<Timestamp>, cx: &mut Cx) {
        let roster = cx.follower.newest();
        let awaits = |list: &List| list.nonces == one.body.nonces && !list.heard.contains(&from);
        let Some(at) = self.lists.iter().position(awaits).filter(|_| roster.is_witness(from))
        else {
            return;
        };
        let list = &mut self.lists[at];
        list.heard.push(from);
        // A liar's would have the phone doubt its clock.
        let latest = cx.follower.status(cx.io.now).time_ms + roster.params.round_ms / 4;
        if one.body.time_ms <= latest && one.check_from(from).is_ok() {
            list.signed.push(one);
        }
        if list.signed.len() >= roster.thresholds().some_honest {
            self.lists.remove(at).into_iter().for_each(|list| list.answer(cx));
        }
    }

    pub fn poll(&mut self, identity: &Identity, cx: &mut Cx) -> Duration {
        let (now, round) = (cx.io.now.steady, cx.params().round());
        while let Some(list) = self.lists.pop_front_if(|list| list.until <= now) {
            list.callers.into_iter().for_each(|caller| cx.decline(caller, Decline::Busy));
        }
        if !self.waiting.is_empty() && now >= self.next_list {
            let (callers, leaves) = self.waiting.drain(..).unzip();
            let (tree, (heard, signed)) = (Tree::new(leaves), Default::default());
            let nonces = tree.commitment();
            self.lists.push_back(List { callers, tree, nonces, until: now + round, heard, signed });
            self.next_list = now + round / LISTS_A_ROUND;
            cx.follower.tell_witnesses(&Message::WantTimestamp(nonces), cx.io);
            if cx.follower.newest().is_witness(identity.id()) {
                let time_ms = cx.follower.status(cx.io.now).time_ms;
                self.hear(identity.id(), Signed::new(Timestamp { nonces, time_ms }, identity), cx);
            }
        }
        let next_list = self.waiting.first().map(|_| self.next_list);
        let wakes = self.lists.front().map(|list| list.until).into_iter().chain(next_list);
        wakes.min().map_or(round, |wake| wake - now)
    }
}

impl List {
    fn answer(self, cx: &mut Cx) {
        for (at, caller) in self.callers.into_iter().enumerate() {
            let stamps =
                Timestamps { signed: self.signed.clone(), path: self.tree.path(at..at + 1) };
            cx.io.finish(caller, codec::encode(&Response::Timestamps(stamps)));
        }
    }
}
