//! Copying the pools and the notes that one peer lists and this replica lacks.

use std::collections::BTreeMap;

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
/// holds nothing up, or a broken peer could keep this replica from ever catching up.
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
    /// Whether it holds all that the peer has listed and will hand over.
    pub(crate) is_done: bool,
}

impl Copier {
    pub(crate) fn new(peer: NodeId) -> Self {
        let (index, digest, lacked, download, failed, asked) = Default::default();
        Self { peer, index, digest, lacked, download, failed, asked, is_done: false }
    }

    pub(crate) fn listed(&mut self, index: Index) {
        (self.digest, self.index, self.lacked.1, self.is_done) =
            (index.digest(), index, None, false);
    }

    pub(crate) fn copying(&self) -> Option<Pool> {
        self.download.as_ref().map(|(download, _)| download.wanted)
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
        let mut wanted = self.lacked.0.iter().filter(|pool| {
            pool.is_plausible(params, round)
                && !pool.span.has_expired(params, confirmed)
                && !self.failed.contains_key(&pool.name)
        });
        self.is_done = wanted.clone().next().is_none();
        // It is about to make the same pool of a period that has just ended.
        let is_own = |pool: &Pool| pool.span.to <= round && shelf.loose.holds_some_of(pool.span);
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
            self.is_done &= now - asked > params.rounds(RETRY_ROUNDS);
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
            Took::Page | Took::Last | Took::Failure => self.fail(io),
        }
    }

    fn fail(&mut self, io: &mut Io) {
        if let Some((download, draft)) = self.download.take() {
            draft.abandon(io.disk);
            self.failed.insert(download.wanted.name, io.now.steady);
        }
    }
}
