//! The directories that a server holds: the founding one, and a run of the newest.

use std::collections::BTreeMap;

use lanternwire_machine::{Bytes, Disk, Peer};
use lanternwire_protocol::wire::Response;
use lanternwire_protocol::{Certified, Epoch, Network, Roster, Round, codec};
use lanternwire_store::snapshot;

/// The most directories held, besides the founding one.
const HELD: usize = 16;
const FILE: &str = "directory-";
const VERSION: u16 = 1;

pub struct Shelf {
    /// Each with its public response, encoded once.
    held: BTreeMap<Epoch, (Roster, Bytes)>,
    unsaved: Vec<Epoch>,
}

impl Shelf {
    /// The files are a cache of signed, public data. One that can't be read is fetched again.
    pub fn open(network: &Network, disk: &mut dyn Disk) -> Self {
        let mut shelf = Self { held: BTreeMap::new(), unsaved: Vec::new() };
        shelf.insert(Roster::founding(network));
        for name in disk.list().unwrap_or_default().iter().filter(|name| name.starts_with(FILE)) {
            let stored = snapshot::load::<Certified>(disk, name, VERSION).ok().flatten();
            if let Some(roster) = stored.and_then(|one| one.verify(network).ok()) {
                shelf.insert(roster);
            }
        }
        shelf
    }

    pub fn newest(&self) -> &Roster {
        self.all().next_back().expect("the founding directory is always held")
    }

    pub fn running(&self, round: Round) -> &Roster {
        self.all().rfind(|roster| roster.starts <= round).expect("epoch 0 starts in round 0")
    }

    pub fn get(&self, epoch: Epoch) -> Option<&Roster> {
        self.held.get(&epoch).map(|(roster, _)| roster)
    }

    pub fn response(&self, epoch: Epoch) -> Option<Bytes> {
        self.held.get(&epoch).map(|(_, bytes)| bytes.clone())
    }

    pub fn all(&self) -> impl DoubleEndedIterator<Item = &Roster> {
        self.held.values().map(|(roster, _)| roster)
    }

    /// The cheap check: whether a directory of this epoch could be taken.
    pub fn lacks(&self, epoch: Epoch) -> bool {
        let newest = self.newest().epoch;
        let fills = self.get(epoch + 1).is_some() && epoch + HELD as u64 > newest;
        epoch > newest || fills && self.get(epoch).is_none()
    }

    /// The directories whose batches may be running, or whose lists are still kept. Newest first.
    fn recent(&self) -> impl Iterator<Item = &Roster> {
        let newest = self.newest();
        let kept = move |ended: Round| ended + newest.params.list_rounds > newest.starts;
        self.all().rev().scan(newest.starts, move |ended, roster| {
            kept(std::mem::replace(ended, roster.starts)).then_some(roster)
        })
    }

    /// The newest of the recent epochs whose directory is missing.
    pub fn gap(&self) -> Option<Epoch> {
        let newest = self.newest();
        let follows_gap = self.recent().find(|roster| self.lacks(roster.epoch - 1))?;
        (follows_gap.starts + newest.params.list_rounds > newest.starts)
            .then(|| follows_gap.epoch - 1)
    }

    /// Takes a newer directory, or an older one that its successor names.
    pub fn take(&mut self, roster: Roster) -> bool {
        let named = self.get(roster.epoch + 1).is_some_and(|next| next.previous == roster.digest());
        let taken = self.lacks(roster.epoch) && (named || roster.supersedes(self.newest()));
        if taken {
            self.unsaved.push(roster.epoch);
            self.insert(roster);
        }
        taken
    }

    fn insert(&mut self, roster: Roster) {
        let bytes = codec::encode(&Response::Directory(Box::new(roster.certified().clone())));
        self.held.insert(roster.epoch, (roster, bytes));
        let oldest = self.newest().epoch - HELD as u64;
        self.held.retain(|epoch, _| *epoch > oldest || *epoch == Epoch(0));
    }

    /// Files are reused in rotation. What can't be written is tried again at the next call.
    pub fn save(&mut self, disk: &mut dyn Disk) {
        self.unsaved.retain(|epoch| {
            self.held.get(epoch).is_some_and(|(roster, _)| {
                let name = format!("{FILE}{}", epoch.0 % HELD as u64);
                snapshot::save(disk, &name, VERSION, roster.certified()).is_err()
            })
        });
    }

    /// Every server that may connect, at its newest address.
    pub fn servers(&self) -> Vec<Peer> {
        let newest = self.newest();
        let recent = self.recent().collect::<Vec<_>>().into_iter().rev();
        let relays = recent.flat_map(|roster| roster.cascades.iter().flatten());
        let replicas = newest.mailbox_ids().flat_map(|mailbox| newest.replicas(mailbox));
        let addresses: BTreeMap<_, _> = relays
            .map(|relay| (relay.id, relay.endpoint.peers.clone()))
            .chain(replicas.map(|replica| (replica.id, replica.address)))
            .collect();
        addresses.into_iter().map(|(id, address)| Peer { id, address: Some(address) }).collect()
    }
}
