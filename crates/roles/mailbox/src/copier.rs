//! Copying the pools and the notes that one peer lists and this replica lacks.

use std::collections::{BTreeMap, BTreeSet};

use lanternwire_machine::{Io, NodeId, Steady};
use lanternwire_message::MessageId;
use lanternwire_post::download::{Download, Took};
use lanternwire_post::note::NoteName;
use lanternwire_post::pool::Pool;
use lanternwire_post::talk::{Index, Talk};
use lanternwire_protocol::{Digest, Params, Round};

use crate::pool_file::Draft;
use crate::shelf::Shelf;

/// What a peer has failed to hand over is asked for again after this many rounds. Meanwhile it
/// holds no mail up, or a broken peer could keep this replica from ever serving its desk.
pub(crate) const RETRY_ROUNDS: u64 = 4;

pub(crate) struct Copier {
    peer: NodeId,
    index: Index,
    pub(crate) digest: Digest,
    /// What it lacked of that index, and the shelf's version then.
    lacked: (Vec<Pool>, Option<u64>),
    download: Option<(Download, Draft)>,
    failed: BTreeMap<MessageId, Steady>,
    /// The notes that have been asked for, each with when.
    asked: BTreeMap<NoteName, Steady>,
    /// The pools that this replica's own disk refused at their last try.
    unstored: BTreeSet<Pool>,
    pub(crate) copied: Copied,
}

/// How much it holds of what the peer has listed, the best first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Copied {
    All,
    /// All but what the peer has failed to hand over, or has dated ahead.
    AllGiven,
    /// The rest is on its way.
    Part,
    /// Its own disk has refused some.
    NoRoom,
}

impl Copier {
    pub(crate) fn new(peer: NodeId) -> Self {
        let (index, digest, lacked, download, failed, asked, unstored) = Default::default();
        Self {
            peer,
            index,
            digest,
            lacked,
            download,
            failed,
            asked,
            unstored,
            copied: Copied::Part,
        }
    }

    pub(crate) fn listed(&mut self, index: Index) {
        (self.digest, self.index, self.lacked.1) = (index.digest(), index, None);
    }

    pub(crate) fn copying(&self) -> Option<Pool> {
        self.download.as_ref().map(|(download, _)| download.wanted)
    }

    /// Cuts short the wait for what its own disk has refused. Each try may fill that disk, so this
    /// is only for a mailbox that stores nothing meanwhile.
    pub(crate) fn retry_soon(&mut self, shelf: &Shelf, params: &Params, now: Steady) {
        let is_due = |at: &Steady| now - *at >= params.round() / 2;
        let is_unstored = |name: &MessageId| self.unstored.iter().any(|pool| pool.name == *name);
        self.failed.retain(|name, at| !(is_due(at) && is_unstored(name)));
        self.asked.retain(|_, at| !(is_due(at) && shelf.notes.has_failed));
    }

    /// `elsewhere` are the pools that are coming from other peers.
    pub(crate) fn poll(
        &mut self,
        (shelf, elsewhere): (&Shelf, &[Pool]),
        params: &Params,
        (round, confirmed): (Round, Round),
        io: &mut Io,
    ) {
        let (now, retry) = (io.now.steady, params.rounds(RETRY_ROUNDS));
        if self.download.as_ref().is_some_and(|(it, _)| it.has_stalled(params, now)) {
            self.fail(io);
        }
        if self.lacked.1.replace(shelf.version()) != Some(shelf.version()) {
            let known = shelf.pools.known();
            let lacked = self.index.pools.iter().filter(|one| {
                let has_parts =
                    !one.parts.is_empty() && one.parts.iter().all(|it| known.contains(it));
                !known.contains(&one.pool.name) && !has_parts
            });
            self.lacked.0 = lacked.map(|one| one.pool).collect();
        }
        self.failed.retain(|_, at| now - *at < retry);
        let lacked = self.lacked.0.iter().filter(|pool| !pool.span.has_expired(params, confirmed));
        self.unstored.retain(|pool| lacked.clone().any(|one| one == pool));
        // One that seems dated ahead is lacked all the same, since this replica's clock may be slow.
        let mut wanted = lacked.clone().filter(|pool| {
            pool.is_plausible(params, round) && !self.failed.contains_key(&pool.name)
        });
        self.copied = match (lacked.count(), wanted.clone().count()) {
            _ if !self.unstored.is_empty() => Copied::NoRoom,
            (0, _) => Copied::All,
            (_, 0) => Copied::AllGiven,
            _ => Copied::Part,
        };
        // It is about to make the same pool of a period that has just ended.
        let is_own = |pool: &Pool| shelf.is_about_to_pool(pool.span, round);
        if self.download.is_none()
            && let Some(pool) = wanted.find(|pool| !elsewhere.contains(pool) && !is_own(pool))
        {
            let draft = Draft::new(self.peer.short());
            self.download = Some((Download::new(*pool, self.peer, now), draft));
        }
        self.download.iter_mut().for_each(|(download, _)| download.ask(params, io));
        self.ask_for_notes(shelf, params, io);
    }

    fn ask_for_notes(&mut self, shelf: &Shelf, params: &Params, io: &mut Io) {
        let now = io.now.steady;
        self.asked.retain(|_, at| now - *at < 2 * params.rounds(RETRY_ROUNDS));
        for name in self.index.notes.iter().filter(|name| !shelf.notes.covers(**name)) {
            let asked = *self.asked.entry(*name).or_insert_with(|| {
                io.send(self.peer, Talk::WantNote(*name).encode(params, 0));
                now
            });
            let note = match now - asked > params.rounds(RETRY_ROUNDS) {
                _ if shelf.notes.has_failed => Copied::NoRoom,
                true => Copied::AllGiven,
                false => Copied::Part,
            };
            self.copied = self.copied.max(note);
        }
    }

    pub(crate) fn take(
        &mut self,
        (name, page, cells): (MessageId, u32, &[u8]),
        shelf: &mut Shelf,
        io: &mut Io,
    ) {
        let Some((download, draft)) = self.download.as_mut().filter(|it| it.0.wanted.name == name)
        else {
            return;
        };
        match download.take(page, cells, io.now.steady) {
            Took::Nothing => {}
            Took::Page if draft.push(io.disk, cells).is_ok() => {}
            Took::Last
                if draft.push(io.disk, cells).is_ok()
                    && draft.finish(io.disk, download.wanted.span).is_ok() =>
            {
                shelf.pools.add(io.disk, download.wanted);
                self.download = None;
            }
            Took::Page | Took::Last => {
                let pool = download.wanted;
                self.fail(io);
                self.unstored.insert(pool);
            }
            Took::Failure => self.fail(io),
        }
    }

    fn fail(&mut self, io: &mut Io) {
        if let Some((download, draft)) = self.download.take() {
            draft.abandon(io.disk);
            self.failed.insert(download.wanted.name, io.now.steady);
            self.unstored.remove(&download.wanted);
        }
    }
}
