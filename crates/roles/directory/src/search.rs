//! How an authority or a witness that knows none of the seats' present keys gets the archive.
//!
//! It finds the newest directory in public, and asks that directory's seats for one document
//! after another. Each is checked as any other is. Once it is in touch again, the links take over.

use std::sync::Arc;

use lanternwire_follower::Seeker;
use lanternwire_machine::{CallId, Io, Now};
use lanternwire_protocol::wire::{Request, Response};
use lanternwire_protocol::{Address, Certified, Epoch, Network, NodeId, Roster, Site, codec};

use crate::{Document, Ledger};

/// A witness's follower has the last ids.
const SEEKING: CallId = CallId(u64::MAX - Seeker::CALLS);

pub(crate) struct Search {
    seeker: Seeker,
    /// The newest directory that has been found.
    found: Option<Roster>,
    /// The public port of the witness that was made with this authority, and whether it was asked last.
    pub own_witness: Option<(Address, bool)>,
}

impl Search {
    pub fn new(network: &Network, me: NodeId, now: Now) -> Self {
        Self { seeker: Seeker::new(SEEKING, me.0[0], network, now), found: None, own_witness: None }
    }

    /// The newest epoch that it has found to be certified.
    pub fn found(&self) -> Epoch {
        self.found.as_ref().map_or(Epoch(0), |found| found.epoch)
    }

    /// Takes a directory from anywhere. Returns whether it holds, and is the newest yet.
    pub fn learn(&mut self, certified: Certified, ledger: &Ledger) -> bool {
        let has_newer_keys = |found: &Roster| certified.directory.has_newer_keys(found);
        if certified.directory.epoch <= self.found() && !self.found.iter().any(has_newer_keys) {
            return false;
        }
        let roster = certified.verify(ledger.network()).ok();
        let roster = roster.filter(|one| ledger.network().check_against_checkpoint(one).is_ok());
        let is_no_older = |one: &Roster| !self.found.iter().any(|found| found.has_newer_keys(one));
        let roster = roster.filter(|one| one.supersedes(ledger.roster()) && is_no_older(one));
        roster.map(|roster| self.found = Some(roster)).is_some()
    }

    pub fn poll(&mut self, is_lost: bool, ledger: &Ledger, io: &mut Io) {
        self.found.take_if(|found| !found.supersedes(ledger.roster()));
        if self.seeker.is_due(is_lost, io) {
            self.own_witness.iter_mut().for_each(|(_, is_its_turn)| *is_its_turn ^= true);
            match &self.found {
                None if let Some((at, true)) = &self.own_witness => {
                    // The call is unpinned, so any key will do.
                    self.seeker.ask_among(&[Site::pinned(at.clone(), NodeId::default())], io)
                }
                None => {
                    let known = ledger.network().checkpoint_after(ledger.roster());
                    self.seeker.ask_for_directory(known.unwrap_or(ledger.roster()), io)
                }
                Some(found) => {
                    self.seeker.ask_seat(found, &Request::Document(ledger.next_epoch()), io)
                }
            }
        }
    }

    /// Returns what claims to be the next document.
    pub fn hear(
        &mut self,
        call: CallId,
        bytes: &[u8],
        ledger: &Ledger,
        io: &mut Io,
    ) -> Option<Arc<Document>> {
        match self.seeker.hear(call, bytes, io)? {
            Response::Directory(certified) if self.found.is_none() => {
                if self.learn(*certified, ledger) {
                    self.go_on(io);
                }
                None
            }
            Response::Document(document) => codec::decode(&document).ok(),
            _ => None,
        }
    }

    /// Call when a document has been taken, since whoever sent it may have the next.
    pub fn go_on(&mut self, io: &mut Io) {
        self.seeker.go_on(io);
    }
}
