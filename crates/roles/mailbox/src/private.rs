//! A replica's dealings with its peers and its desks. Nobody else is heard, but for a witness
//! or a relay that warns it of an old disk.

use lanternwire_follower::Follower;
use lanternwire_machine::{Io, NodeId};
use lanternwire_message::{Cell, Era};
use lanternwire_post::dated::DatedKey;
use lanternwire_post::note::Note;
use lanternwire_post::papers::Papers;
use lanternwire_post::record::{Key, Record};
use lanternwire_post::talk::{Listing, Loss, MAX_WANTED, PAGE_BYTES, Talk};

use crate::depot::Unread;
use crate::loose::Lot;
use crate::{Replica, Waiter};

/// The bytes that may wait for the next write. Past this, senders must try again.
const MAX_STAGED: usize = 256 << 20;

impl Replica {
    pub(crate) fn hear(
        &mut self,
        from: NodeId,
        private: &[u8],
        follower: &mut Follower,
        io: &mut Io,
    ) {
        let peer = self.peers.iter().position(|one| one.peer == from);
        if self.rollback.hear(from, private, follower.newest()) {
            tracing::warn!("this replica's disk has been put back to an older copy");
            self.origin.note_loss(Loss::Disk, io.disk);
        }
        let desk = self.desks().find(|desk| desk.key == from).filter(|_| peer.is_none());
        if peer.is_none() && desk.is_none() {
            return;
        }
        self.keep_time(follower, io);
        let (params, newsroom) = (self.params, (follower.network().id(), self.mailbox, self.root));
        let talk = Talk::decode(private)
            .filter(|talk| !self.is_unplaced || peer.is_some() && asks_nothing(talk));
        let is_shut_out = desk.is_some_and(|desk| self.papers.shut_out(desk));
        let talk = talk.filter(|talk| match is_shut_out {
            true => matches!(talk, Talk::List { .. } | Talk::Fetch { .. }),
            false => desk.is_none() || self.obeys(from, talk, follower, io),
        });
        match (talk, peer) {
            (Some(Talk::Knocked), Some(_)) => self.knocks_told += 1,
            (Some(Talk::Cells { id, round, cells }), _) => {
                self.stage_cells((round, cells), Waiter::Copy { from, id }, io)
            }
            (Some(Talk::WantPage { name, page }), _) => {
                let bytes = self.shelf.tables.page(name, page);
                let bytes =
                    bytes.unwrap_or_else(|| self.shelf.pools.page(io.disk, name, page).into());
                io.send(from, Talk::Page { name, page, bytes }.encode(&params, 0));
            }
            (Some(Talk::Page { name, page, bytes }), _) => {
                self.table_copier.take(
                    (from, name, page),
                    &bytes,
                    &mut self.shelf.tables,
                    io.now.steady,
                );
                if let Some(peer) = peer {
                    self.peers[peer].copier.take((name, page, &bytes), &mut self.shelf, io);
                }
            }
            (Some(Talk::Table(edition)), None) => {
                self.table_copier.offer(from, &[*edition], newsroom)
            }
            (Some(Talk::WantNote(name)), _) => {
                if let Some(note) = self.shelf.notes.read(io.disk, name) {
                    io.send(from, Talk::Note(Box::new(note)).encode(&params, 0));
                }
            }
            (Some(Talk::Note(note)), _) => {
                let is_kept =
                    Note::is_from(&note, newsroom) && self.shelf.notes.keep(io.disk, &note);
                if is_kept && peer.is_none() && self.origin.loss < Loss::Disk {
                    io.send(from, Talk::Noted(note.body.heading.name).encode(&params, 0));
                }
            }
            (Some(Talk::Tabled), Some(peer)) => self.peers[peer].hurry(),
            (Some(Talk::Synced(id)), Some(_)) => self.commits.synced(id, from, io),
            (Some(Talk::Opened(batches)), Some(_)) => self.backlog.claim(batches),
            (Some(Talk::List { id, after, keys, index, at_once }), _) => {
                if at_once && !is_shut_out {
                    self.pool(true, io);
                }
                if peer.is_some() && keys != Some(self.keys_digest) {
                    let papers = Box::new(self.papers.clone());
                    let keys = Talk::Keys { dated: self.keys.all(), papers };
                    io.send(from, keys.encode(&params, 1));
                }
                // Such a desk learns only that it is shut out, and what a recovery key would open.
                let (rows, next, more) = match is_shut_out {
                    true => Default::default(),
                    false => self.depot.list(after, peer.is_none()),
                };
                let now = follower.clock().is_settled(io.now).then_some(self.totals.round);
                let (caught_up, confirmed) = (self.caught_up, self.confirmed.round());
                let pooled = self
                    .shelf
                    .oldest_unlisted()
                    .map_or(confirmed, |it| it.min(confirmed - u64::from(at_once)));
                let papers = (peer.is_none() && keys != Some(self.listed_papers.digest()))
                    .then(|| self.listed_papers.clone());
                let listing = Listing {
                    id,
                    rows,
                    next,
                    more,
                    caught_up,
                    loss: self.origin.loss,
                    now,
                    confirmed,
                    origin: self.origin.round,
                    pooled,
                    index: self.shelf.index(peer.is_none(), index).filter(|_| !is_shut_out),
                    is_flooded: self.is_flooded,
                    periods: self.keys.periods(),
                    papers,
                };
                io.send(from, Talk::Listing(Box::new(listing)).encode(&params, 1));
            }
            (Some(Talk::Listing(listing)), Some(peer)) => {
                if let Some(index) = &listing.index {
                    self.table_copier.offer(from, &index.tables, newsroom);
                }
                self.peers[peer].listed(*listing, &self.depot, io.now.steady)
            }
            (Some(Talk::Fetch { id, mut wanted }), _) => {
                // Without an answer, it would never list again.
                wanted.retain(|_| !is_shut_out);
                // After a failed read it says nothing, and is asked again.
                if let Ok(fetched) = self.fetch(id, wanted, peer.is_none(), io) {
                    io.send(from, fetched.encode(&params, 2));
                }
            }
            (Some(Talk::Fetched { id, answered, records }), Some(peer))
                if self.peers[peer].expects(id) =>
            {
                if records.is_empty() {
                    self.peers[peer].stored((id, answered), &params, &self.depot, io.now.steady);
                } else {
                    self.stage(records, private.len(), Waiter::Fetch { peer, id, answered });
                }
            }
            (Some(Talk::Keys { dated, papers }), _) => self.take_keys(dated, *papers, follower, io),
            _ => {}
        }
    }

    /// Adds cells to the next write, unless their period has expired or is well ahead.
    pub(crate) fn stage_cells(&mut self, lot: Lot, waiter: Waiter, io: &Io) {
        let [era, now, confirmed] = [lot.0, self.totals.round, self.confirmed.round()]
            .map(|round| Era::of(&self.params, round));
        if !era.has_expired(confirmed) && era <= now.plus(1) && self.write.len < MAX_STAGED {
            self.ration.spend(lot.1.len(), io.now.steady);
            self.write.len += lot.1.len() * Cell::LEN;
            self.write.lots.push(lot);
            self.write.waiting.push(waiter);
        }
    }

    /// Adds records to the next write. `len` is the size of the message that carried them.
    fn stage(&mut self, mut records: Vec<Record>, len: usize, waiter: Waiter) {
        let era = Era::of(&self.params, self.totals.round);
        records.retain(|record| record.is_acceptable(&self.params, self.confirmed.round()));
        // What is dated well ahead is offered again, by when one of the two clocks may be right.
        let timely = records.iter().all(|record| record.era <= era.plus(1));
        if timely && self.write.len < MAX_STAGED {
            self.write.records.append(&mut records);
            self.write.len += len;
            self.write.waiting.push(waiter);
        }
    }

    fn fetch(
        &mut self,
        id: u64,
        wanted: Vec<Key>,
        for_desk: bool,
        io: &mut Io,
    ) -> Result<Talk, Unread> {
        let (mut records, mut bytes, mut answered) = (Vec::new(), 0, 0);
        for key in wanted.into_iter().take(MAX_WANTED) {
            let keys = match key {
                Key::Fragment { tip, .. } if for_desk && self.depot.lists(&key) => {
                    tip.fragments().collect()
                }
                _ => vec![key],
            };
            for key in keys {
                let Some(record) = self.depot.read(io.disk, &key)? else { continue };
                bytes += borsh::object_length(&record).expect("records always encode");
                records.push(record);
            }
            answered += 1;
            if bytes >= PAGE_BYTES {
                break;
            }
        }
        Ok(Talk::Fetched { id, answered, records })
    }

    fn take_keys(
        &mut self,
        dated: Vec<DatedKey>,
        papers: Papers,
        follower: &mut Follower,
        io: &mut Io,
    ) {
        self.take_papers(papers, follower, io);
        self.follow_desk(follower, io);
        self.keys.merge(dated, self.totals.round, self.confirmed);
        self.keys.save(io);
        self.publish(follower, io);
    }

    /// Returns whether any were new.
    pub(crate) fn take_papers(&mut self, papers: Papers, follower: &Follower, io: &mut Io) -> bool {
        let is_new = self.papers.merge(papers, (follower.network().id(), self.mailbox, self.root));
        self.disk.papers_unsaved |= is_new;
        self.save_papers(io);
        is_new
    }

    /// On a full disk the card and the token serve from memory, and each checkpoint tries again. The desk counts
    /// on the spares that are listed, so those wait for the disk.
    pub(crate) fn save_papers(&mut self, io: &mut Io) {
        if self.disk.papers_unsaved {
            self.disk.papers_unsaved = crate::papers::save(io.disk, &self.papers).is_err();
            self.listed_papers.card.clone_from(&self.papers.card);
            self.listed_papers.token.clone_from(&self.papers.token);
            if !self.disk.papers_unsaved {
                self.listed_papers.spares.clone_from(&self.papers.spares);
            }
        }
    }
}

/// Whether a peer's message only serves this replica's own copying.
fn asks_nothing(talk: &Talk) -> bool {
    use Talk::{Fetched, Keys, Listing, Note, Page, Tabled};
    matches!(talk, Listing(_) | Fetched { .. } | Page { .. } | Note(_) | Keys { .. } | Tabled)
}
