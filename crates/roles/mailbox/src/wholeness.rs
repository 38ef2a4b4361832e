//! Whether a replica holds all that its peers do.
//!
//! After a start it serves its desk once it has all that they will hand over, so that a broken peer
//! stops no mail. To make good a loss takes every last thing. So does "ready", which an
//! operator takes as leave to erase another replica.

use lanternwire_machine::Io;
use lanternwire_post::talk::Loss;

use crate::catch_up::{CatchUp, SILENT_ROUNDS};
use crate::copier::Copied;
use crate::{DiskHealth, Replica};

/// Something new is often on its way, so a replica may lack some of a peer's mail for this long.
const LAG_ROUNDS: u64 = 3;

/// Within this many rounds of a peer's failure, a replica has all that the other then held, or no
/// longer says that it has caught up.
pub const DOUBT_ROUNDS: u64 = SILENT_ROUNDS + LAG_ROUNDS + 1;

impl Replica {
    pub(crate) fn can_store(&self) -> bool {
        let DiskHealth { write_failed, copy_failed, pooling_failed, .. } = self.disk;
        !(write_failed || copy_failed || pooling_failed.is_some() || self.shelf.tables.is_failing())
    }

    /// This lets a peer be moved, so after a loss it takes the silent ones too.
    pub(crate) fn has_caught_up(&self) -> bool {
        self.is_whole && self.origin.loss == Loss::None
    }

    pub(crate) fn take_stock(&mut self, io: &mut Io) {
        let (params, tables, now) = (&self.params, &self.shelf.tables, io.now.steady);
        // What the other two stored without it may now be on one alone, and in no pool yet.
        let count = self.peers.iter().filter(|peer| !peer.is_silent(params, now)).count();
        if count < std::mem::replace(&mut self.peers_heard, count) {
            self.peers.iter_mut().for_each(|peer| peer.has_listed_all = false);
        }
        let heard = || self.peers.iter().filter(|peer| !peer.is_silent(params, now));
        self.caught_up |= (self.peers.is_empty() || self.peers.iter().any(CatchUp::has_copied))
            && heard().all(|peer| peer.has_copied() && !self.table_copier.awaits(peer.peer));

        let any_is = |copied| heard().any(|peer| peer.copier.copied == copied);
        self.disk.copy_failed = any_is(Copied::NoRoom);
        self.is_denied = any_is(Copied::AllGiven);
        let has_failed = self.is_denied || !self.can_store() || self.shelf.pools.has_bad_sector();
        let has_all_of = |peer: &CatchUp| {
            peer.is_current
                && peer.has_listed_all
                && peer.copier.copied == Copied::All
                && self
                    .table_copier
                    .lacked(peer.peer, tables, params, self.confirmed.round())
                    .next()
                    .is_none()
        };
        let is_saved = tables.are_saved() && !self.keys.is_unsaved() && !self.disk.papers_unsaved;
        let has_all = is_saved && heard().all(has_all_of);
        if has_all {
            self.had_all = now;
        }
        self.is_whole = self.caught_up
            && !has_failed
            && self.is_current()
            && (has_all || self.is_whole && now - self.had_all <= params.rounds(LAG_ROUNDS));
        // What it confirmed before a loss may be on a silent peer alone.
        let has_copied_all = is_saved && self.can_store() && self.peers.iter().all(has_all_of);
        if has_copied_all && self.origin.note_refilled(io.disk) {
            self.announce(io);
        }
    }
}
