//! How far the desk has read. There is no cursor: it knows which pools it has read, by name.
//!
//! The file may be lost, old or unwritable without a tip being lost or shown twice. The desk then
//! reads those pools again.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_crypto::MixKey;
use lanternwire_machine::{Disk, Io};
use lanternwire_message::MessageId;
use lanternwire_post::pool::{Listed, Pool, Span};
use lanternwire_protocol::{Params, Round};
use lanternwire_store::Error;

use crate::sweep::Sieve;
use crate::unfinished::{Begun, Unfinished};
use crate::{DeskKeys, Intake, sealed};

/// A reader's files start as the register's do, so that they go whenever those do.
pub(crate) fn file(reader: &str) -> String {
    format!("{reader}-pools")
}

/// The file is padded to this, so that its size doesn't show a long tip on its way.
const LEAST_LEN: usize = 256 << 10;

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Progress {
    read: BTreeMap<MessageId, Read>,
    /// The end of the latest pool that has been read.
    frontier: Round,
    pub(crate) unfinished: Unfinished,
    /// The whole envelopes whose tips have yet to be shown, by those tips' ids.
    pub(crate) handed: BTreeMap<MessageId, Begun>,
    /// The reading keys with which those pools were read.
    pub(crate) tried: BTreeSet<MixKey>,
    /// The earliest pool in which a tip was left, and the narrowest intake that left one.
    pub(crate) left: Option<(Round, Intake)>,
    /// When a sweep last began or ended a pass, or spills were first lost. Earlier releases had zeros from here on.
    pub(crate) swept: Round,
    /// Only a sweep's reader has one.
    pub(crate) sieve: Option<Sieve>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Read {
    span: Span,
    /// An earlier pool has come since, whose envelopes may have pieces in this one.
    is_stale: bool,
}

impl Progress {
    /// One that is damaged, or sealed under a key that the desk lacks, counts as empty.
    pub(crate) fn load(
        files: &'static str,
        disk: &mut dyn Disk,
        keys: &DeskKeys,
    ) -> Result<Self, Error> {
        let mut progress: Self = sealed::load(keys, &file(files), disk)?.unwrap_or_default();
        progress.unfinished.files = files;
        Ok(progress)
    }

    pub(crate) fn save(&self, keys: &DeskKeys, io: &mut Io) -> Result<(), Error> {
        sealed::save(keys, &file(self.unfinished.files), self, LEAST_LEN, io)?;
        // One that stays goes after the next pool.
        self.unfinished.remove_other_spills(io.disk).ok();
        Ok(())
    }

    fn has_read(&self, name: &MessageId) -> bool {
        self.read.get(name).is_some_and(|read| !read.is_stale)
    }

    /// Whether, by this replica's word, the desk has seen every cell of the pool.
    pub(crate) fn covers(&self, Listed { pool, parts }: &Listed) -> bool {
        self.sieve.as_ref().is_some_and(|sieve| sieve.skips(pool.span))
            || self.has_read(&pool.name)
            || !parts.is_empty() && parts.iter().all(|it| self.has_read(it))
    }

    /// The lowest is read first. Pools past the frontier lead, so that rereading holds up no new tip.
    /// Otherwise the oldest does, and of one age those that would make the others stale again.
    pub(crate) fn rank(&self, pool: &Pool) -> impl Ord + use<> {
        (pool.span.to <= self.frontier, pool.span.from, self.read.contains_key(&pool.name), *pool)
    }

    /// Counts a pool as read because its parts have been. Returns whether that is news.
    pub(crate) fn vouch(&mut self, pool: &Pool) -> bool {
        let before = self.read.insert(pool.name, Read { span: pool.span, is_stale: false });
        before.is_none_or(|read| read.is_stale)
    }

    /// If the pool is new, every one that could hold its envelopes' pieces must be read again,
    /// unless it is `at_hand`. That doesn't depend on what the pool held, which would show.
    pub(crate) fn finish(&mut self, pool: &Pool, at_hand: impl Fn(&MessageId) -> bool) {
        if !self.read.contains_key(&pool.name) {
            for (name, read) in &mut self.read {
                read.is_stale |= read.span.to > pool.span.from && !at_hand(name);
            }
        }
        self.vouch(pool);
        self.frontier = self.frontier.max(pool.span.to);
    }

    /// Has the pools from this round on read as if for the first time.
    pub(crate) fn forget_from(&mut self, from: Round) {
        self.read.retain(|_, read| read.span.to <= from);
        self.frontier = self.frontier.min(from);
    }

    /// Forgets what has expired, and the parts of a day's pool that no replica lists any more.
    pub(crate) fn tidy(&mut self, params: &Params, now: Round, listed: &BTreeSet<MessageId>) {
        let days = self.read.values().map(|read| read.span);
        let days = BTreeSet::from_iter(days.filter(|span| *span == Span::day(params, span.from)));
        self.read.retain(|name, Read { span, .. }| {
            let day = Span::day(params, span.from);
            listed.contains(name)
                || !span.has_expired(params, now) && (*span == day || !days.contains(&day))
        });
        // After an absence, their last pieces may be in pools that it has yet to read.
        self.unfinished.expire(params, now.min(self.frontier));
    }
}
