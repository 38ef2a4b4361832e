//! Whether a replica's tables may lack a reply that its desk calls waiting.
//!
//! Two replicas have stored such a reply. So a table which this one and a peer both lack has none
//! that is new, unless either of them has a lost disk to make good.

use lanternwire_machine::{Io, Steady};
use lanternwire_post::talk::Loss;

use crate::Replica;
use crate::catch_up::CatchUp;

/// The longest that a replica holds slices back for a table. After that, a read of it may miss.
const BEHIND_ROUNDS: u64 = 4;

impl Replica {
    pub(crate) fn tend_tables(&mut self, io: &mut Io) {
        let (params, now) = (self.params, io.now.steady);
        if self.shelf.tables.save(&params, io) {
            self.announce(io);
        }
        self.shelf.tables.expire(io.disk, &params, self.confirmed);
        self.is_outdated = self.lacks_a_stored_table(now);
        let (tables, time) = (&self.shelf.tables, (self.totals.round, self.confirmed.round()));
        let desk = self.desk().key;
        self.table_copier.poll(tables, (desk, self.is_outdated), &params, time, io);
        let is_waiting = self.table_copier.is_busy();
        let is_kept = |since: &Steady| is_waiting && now - *since < params.rounds(BEHIND_ROUNDS);
        self.behind = if self.has_quorum() { self.behind.filter(is_kept) } else { Some(now) };
    }

    /// A lone peer that fails to hand its table over holds nothing up.
    fn lacks_a_stored_table(&self, now: Steady) -> bool {
        let (params, tables) = (&self.params, &self.shelf.tables);
        let is_ahead = |one: &CatchUp| {
            let mut lacked =
                self.table_copier.lacked(one.peer, tables, params, self.confirmed.round());
            lacked.any(|edition| tables.would_serve(edition))
        };
        let counts =
            |one: &&CatchUp| one.is_whole && one.loss < Loss::Disk && !one.is_silent(params, now);
        let mut peers = self.peers.iter().filter(counts).peekable();
        peers.peek().is_some() && peers.all(is_ahead)
    }
}
