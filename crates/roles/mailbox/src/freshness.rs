//! Whether a replica's tables may lack a reply that its desk calls waiting.
//!
//! Two replicas have stored such a reply. So a table which this one and a peer both lack has none
//! that is new, unless either of them has lost a disk.

use lanternwire_machine::{Io, Steady};
use lanternwire_post::talk::Talk;
use lanternwire_protocol::Round;

use crate::Replica;
use crate::catch_up::CatchUp;

/// The longest that a replica holds slices back for a table. After that, a read of it may miss.
const BEHIND_ROUNDS: u64 = 4;

impl Replica {
    pub(crate) fn tend_tables(&mut self, io: &mut Io) {
        let (params, now) = (self.params, io.now.steady);
        if self.shelf.tables.save(&params, io) {
            let (told, tabled) =
                (self.peers.iter().map(|one| one.peer), Talk::Tabled.encode(&params, 0));
            told.chain([self.root]).for_each(|to| io.send(to, tabled.clone()));
        }
        self.shelf.tables.expire(io.disk, &params, self.confirmed);
        self.is_outdated = self.lacks_a_stored_table(now);
        let (tables, time) = (&self.shelf.tables, (self.totals.round, self.confirmed.round()));
        self.table_copier.poll(tables, (self.root, self.is_outdated), &params, time, io);
        let is_waiting = self.table_copier.is_busy()
            || self.heard(now).any(|peer| !peer.has_listed) && self.may_have_lost_a_table(now);
        let is_kept = |since: &Steady| is_waiting && now - *since < params.rounds(BEHIND_ROUNDS);
        let has_listed = self.peers.is_empty() || self.peers.iter().any(|peer| peer.is_current);
        self.behind = if has_listed { self.behind.filter(is_kept) } else { Some(now) };
    }

    fn heard(&self, now: Steady) -> impl Iterator<Item = &CatchUp> {
        self.peers.iter().filter(move |peer| !peer.is_silent(&self.params, now))
    }

    /// A lone peer that fails to hand its table over holds nothing up.
    fn lacks_a_stored_table(&self, now: Steady) -> bool {
        let (tables, copier) = (&self.shelf.tables, &self.table_copier);
        let is_ahead = |one: &CatchUp| {
            let mut lacked = copier.lacked(one.peer, tables, &self.params, self.confirmed.round());
            lacked.any(|edition| tables.would_serve(edition))
        };
        let mut whole = self.heard(now).filter(|one| one.is_whole).peekable();
        whole.peek().is_some() && whole.all(is_ahead)
            || self.heard(now).any(|one| is_ahead(one) && !copier.has_failed(one.peer))
                && self.may_have_lost_a_table(now)
    }

    /// Whether it or a peer has lost a disk since the building of the last table that it holds.
    fn may_have_lost_a_table(&self, now: Steady) -> bool {
        let may_have = |origin: Option<Round>, built| origin.is_none() || origin >= built;
        let mut peers = self.heard(now).filter(|one| one.has_listed);
        may_have(self.origin.round, self.shelf.tables.last_built())
            || peers.any(|one| may_have(one.origin, self.table_copier.last_built(one.peer)))
    }
}
