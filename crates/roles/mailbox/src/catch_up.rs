//! Copying what the other replicas hold, at a start and every few rounds after.
//!
//! Each pass lists a peer's keys from a cursor, then fetches the missing records. The fetch is
//! made even when nothing is missing. A cursor moves only once its records are synced here.
//! No cursor outlives either end's process, so whatever a disk has lost is missed and fetched.

use lanternwire_machine::{Io, NodeId, Steady};
use lanternwire_post::record::Key;
use lanternwire_post::talk::{Cursor, Listing, Loss, MAX_WANTED, Talk};
use lanternwire_protocol::{Digest, Params};
use rand::Rng as _;

use crate::copier::{Copied, Copier};
use crate::depot::Depot;

/// The rounds between passes.
const PASS_ROUNDS: u64 = 2;

/// A peer that has said nothing for this many rounds is no longer waited for.
pub(crate) const SILENT_ROUNDS: u64 = 3;

pub(crate) struct CatchUp {
    pub(crate) peer: NodeId,
    /// Whether a pass has reached the end of the peer's records since this replica started.
    pub(crate) done: bool,
    /// Whether the peer had itself caught up by the end of the last pass.
    pub(crate) is_whole: bool,
    /// Whether a pass has been made since this replica may last have missed a record.
    pub(crate) is_current: bool,
    /// Whether the peer has since listed even the cells whose period is not over, and whether the
    /// request that is out asks for that.
    pub(crate) has_listed_all: bool,
    asks_for_all: bool,
    /// What it had yet to make good then.
    pub(crate) loss: Loss,
    /// The peer has more to list than when it was last asked.
    is_hurried: bool,
    pub(crate) copier: Copier,
    copied: Cursor,
    /// The request that is out.
    asked: u64,
    due: Steady,
    heard: Steady,
    page: Option<Page>,
}

struct Page {
    missing: Vec<Key>,
    next: Cursor,
    more: bool,
    caught_up: bool,
    loss: Loss,
    /// It was listed before this replica may have missed a record.
    is_stale: bool,
}

impl CatchUp {
    pub(crate) fn new(peer: NodeId, now: Steady) -> Self {
        Self {
            peer,
            done: false,
            is_whole: false,
            is_current: false,
            has_listed_all: false,
            asks_for_all: false,
            loss: Loss::None,
            is_hurried: false,
            copier: Copier::new(peer),
            copied: Cursor::default(),
            asked: 0,
            due: now,
            heard: now,
            page: None,
        }
    }

    /// Whether a pass has been made, and the pools and notes that the peer will hand over are here too.
    pub(crate) fn has_copied(&self) -> bool {
        self.done && self.copier.copied <= Copied::AllGiven
    }

    pub(crate) fn is_silent(&self, params: &Params, now: Steady) -> bool {
        now - self.heard > params.rounds(SILENT_ROUNDS)
    }

    /// Call this when the other two may have stored something without this replica.
    pub(crate) fn doubt(&mut self, now: Steady) {
        if let Some(page) = &mut self.page {
            page.is_stale = true;
        } else if self.is_current {
            self.due = now;
        }
        (self.is_current, self.has_listed_all, self.asks_for_all) = Default::default();
    }

    pub(crate) fn hurry(&mut self) {
        self.is_hurried = true;
    }

    /// Sends the next request, or the last one again, and returns when to be called next.
    /// A replica that can't store them doesn't have its peers make pools early.
    pub(crate) fn poll(
        &mut self,
        params: &Params,
        keys: Digest,
        can_store: bool,
        io: &mut Io,
    ) -> Steady {
        if self.is_silent(params, io.now.steady) {
            self.doubt(io.now.steady);
        }
        let wants_all = !self.done || can_store && !self.has_listed_all;
        if io.now.steady >= self.due
            || (wants_all || self.is_hurried) && self.is_current && self.asked == 0
        {
            // A repeat keeps its id, so that a slow answer to the first still counts.
            if self.asked == 0 {
                self.asked = io.rng.random_range(1..=u64::MAX);
                self.asks_for_all = wants_all;
                self.is_hurried &= self.page.is_some();
            }
            let id = self.asked;
            let request = match &self.page {
                Some(page) => Talk::Fetch {
                    id,
                    wanted: page.missing.iter().take(MAX_WANTED).copied().collect(),
                },

                None => Talk::List {
                    id,
                    after: self.copied,
                    keys: Some(keys),
                    index: self.copier.digest,
                    at_once: self.asks_for_all || !self.done,
                },
            };
            io.send(self.peer, request.encode(params, 1));
            self.due = io.now.steady + params.round() / if self.page.is_some() { 1 } else { 4 };
        }
        self.due
    }

    pub(crate) fn listed(&mut self, listing: Listing, depot: &Depot, now: Steady) {
        if listing.id == self.asked && self.page.is_none() {
            self.has_listed_all |= self.asks_for_all;
            listing.index.into_iter().for_each(|index| self.copier.listed(index));
            let missing =
                listing.rows.into_iter().map(|(key, _)| key).filter(|key| !depot.holds(key));
            self.page = Some(Page {
                missing: missing.collect(),
                next: listing.next,
                more: listing.more,
                caught_up: listing.caught_up,
                loss: listing.loss,
                is_stale: false,
            });
            (self.asked, self.due, self.heard) = (0, now, now);
        }
    }

    pub(crate) fn expects(&self, id: u64) -> bool {
        id == self.asked && self.page.is_some()
    }

    /// Call once the records that answered fetch `id` are synced.
    pub(crate) fn stored(
        &mut self,
        (id, answered): (u64, u32),
        params: &Params,
        depot: &Depot,
        now: Steady,
    ) {
        let Some(page) = self.page.as_mut().filter(|_| id == self.asked) else { return };
        page.missing.drain(..page.missing.len().min(answered.max(1) as usize));
        page.missing.retain(|key| !depot.holds(key));
        (self.asked, self.due, self.heard) = (0, now, now);
        if let Some(page) = self.page.take_if(|page| page.missing.is_empty()) {
            self.copied = page.next;
            if !page.more {
                // A peer that has begun to copy may lack what the third holds, so that gets its turn.
                let is_copying = self.is_whole && !page.caught_up;
                (self.done, self.is_whole, self.loss) = (true, page.caught_up, page.loss);
                self.is_current = !page.is_stale && (self.is_current || !is_copying);
                self.due = match (self.is_current, is_copying) {
                    (true, _) => now + params.rounds(PASS_ROUNDS),
                    (false, true) => now + params.round() / 2,
                    (false, false) => now,
                };
            }
        }
    }
}
