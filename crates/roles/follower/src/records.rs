//! Copies of the records behind the directories, which some relays keep for the seats.
//!
//! The next document is built from the last one's record. If every seat is put back to a backup,
//! only these copies can bring them up to the directory that the network is running on.

use std::collections::BTreeSet;

use lanternwire_machine::{Bytes, Disk, Io, NodeId};
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{Certified, Directory, Epoch, HOPS, Roster, codec};
use lanternwire_store::snapshot;
use rand::seq::IteratorRandom;

use crate::Follower;
use crate::exchange::Spending;

/// How many relays keep each record.
const KEEPERS: usize = 2 * HOPS;

/// The most that one relay keeps. The oldest goes first.
const KEPT: usize = 1024;

const FILE: &str = "record-";
const VERSION: u16 = 1;

/// The epochs whose records are on the disk.
pub struct Records(BTreeSet<Epoch>);

impl Records {
    pub fn open(disk: &mut dyn Disk) -> Self {
        let epoch_of = |name: &String| name.strip_prefix(FILE)?.parse().ok().map(Epoch);
        Self(disk.list().unwrap_or_default().iter().filter_map(epoch_of).collect())
    }

    /// One that can't be written is fetched again.
    fn save(&mut self, roster: &Roster, record: &Bytes, disk: &mut dyn Disk) {
        if self.0.len() >= KEPT
            && let Some(oldest) = self.0.pop_first()
        {
            let _ = snapshot::remove(disk, &file(oldest));
        }
        if snapshot::save(disk, &file(roster.epoch), VERSION, &(roster.certified(), record)).is_ok()
        {
            self.0.insert(roster.epoch);
        }
    }
}

fn file(epoch: Epoch) -> String {
    format!("{FILE}{}", epoch.0)
}

/// The first relays that a directory lists keep its record. If it lists too few, any relay does.
fn keeps(roster: &Roster, relay: NodeId) -> bool {
    let first = Vec::from_iter(roster.relays().take(KEEPERS).map(|(id, _)| id));
    roster.epoch > Epoch(0) && (first.len() < KEEPERS || first.contains(&relay))
}

impl Follower {
    fn lacks_record(&self, roster: &Roster) -> bool {
        self.descriptor.is_some()
            && !self.records.0.contains(&roster.epoch)
            && keeps(roster, self.me)
    }

    /// Asks a witness for the newest record that it should keep and doesn't.
    pub(crate) fn fetch_record(&self, io: &mut Io) {
        let mut recent = self.rosters().rev().take(KEPT / 2);
        let Some(epoch) = recent.find(|one| self.lacks_record(one)).map(|one| one.epoch) else {
            return;
        };
        let holders = self.pongs(io.now).filter(|(_, pong)| pong.epoch >= epoch);
        if let Some((witness, _)) = holders.choose(io.rng) {
            io.send(witness, codec::encode(&Message::WantRecord(epoch)));
        }
    }

    /// Takes a record, or a request for one. At a witness it gives back those that deserve its archive's time.
    pub(crate) fn exchange_record(
        &mut self,
        from: NodeId,
        message: Message,
        io: &mut Io,
    ) -> Option<Message> {
        let [is_witness, is_from_witness] = [self.me, from].map(|id| self.newest().is_witness(id));
        if !self.allowance.take((from, Spending::Records), 1) {
            return None;
        }
        match message {
            Message::WantRecord(epoch) if is_witness => {
                return self.roster(epoch).filter(|one| keeps(one, from)).map(|_| message);
            }
            Message::WantRecord(epoch) if is_from_witness && self.records.0.contains(&epoch) => {
                let held = snapshot::load::<(Certified, Bytes)>(io.disk, &file(epoch), VERSION);
                let (certified, record) = held.ok()??;
                io.send(from, codec::encode(&Message::Record(Box::new(certified), record)));
            }
            Message::Record(certified, record) if is_from_witness => {
                let roster = self.shelf.get(certified.directory.epoch)?;
                if self.lacks_record(roster) && roster.record == Directory::record_digest(&record) {
                    self.records.save(roster, &record, io.disk);
                }
            }
            other => return Some(other),
        }
        None
    }
}
