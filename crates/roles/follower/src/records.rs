//! Copies of the records behind the directories, which some relays keep for the seats.
//!
//! The next document is built from the last one's record. If every seat is put back to a backup,
//! only these copies can bring them up to the directory that the network is running on.

use std::collections::BTreeMap;

use lanternwire_machine::{Bytes, Disk, Io, NodeId};
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{Certified, Directory, Epoch, HOPS, Roster, Round, codec};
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

/// The epochs whose records are on the disk, each with the round in which it starts.
pub struct Records(BTreeMap<Epoch, Round>);

impl Records {
    pub fn open(disk: &mut dyn Disk) -> Self {
        let parse = |name: &String| {
            let (epoch, starts) = name.strip_prefix(FILE)?.split_once('-')?;
            Some((Epoch(epoch.parse().ok()?), Round(starts.parse().ok()?)))
        };
        Self(disk.list().unwrap_or_default().iter().filter_map(parse).collect())
    }

    /// One that can't be written is fetched again.
    fn save(&mut self, roster: &Roster, record: &Bytes, disk: &mut dyn Disk) {
        let name = file(roster.epoch, roster.starts);
        if snapshot::save(disk, &name, VERSION, &(roster.certified(), record)).is_ok() {
            self.0.insert(roster.epoch, roster.starts);
        }
    }

    fn load(&self, epoch: Epoch, disk: &mut dyn Disk) -> Option<(Certified, Bytes)> {
        snapshot::load(disk, &file(epoch, *self.0.get(&epoch)?), VERSION).ok()?
    }

    fn forget_old(&mut self, newest: &Roster, disk: &mut dyn Disk) {
        while let Some((&epoch, &starts)) = self.0.first_key_value()
            && (self.0.len() > KEPT || is_old(starts, newest))
            && snapshot::remove(disk, &file(epoch, starts)).is_ok()
        {
            self.0.pop_first();
        }
    }
}

fn file(epoch: Epoch, starts: Round) -> String {
    format!("{FILE}{}-{}", epoch.0, starts.0)
}

/// By the directories, so that no wrong clock erases one.
fn is_old(starts: Round, newest: &Roster) -> bool {
    starts + newest.params.keep_rounds < newest.starts
}

/// The first relays that a directory lists keep its record. If it lists too few, any relay does.
fn keeps(roster: &Roster, relay: NodeId) -> bool {
    let first = Vec::from_iter(roster.relays().take(KEEPERS).map(|(id, _)| id));
    roster.epoch > Epoch(0) && (first.len() < KEEPERS || first.contains(&relay))
}

impl Follower {
    fn lacks_record(&self, roster: &Roster) -> bool {
        self.descriptor.is_some()
            && !self.records.0.contains_key(&roster.epoch)
            && !is_old(roster.starts, self.newest())
            && keeps(roster, self.me)
    }

    /// Forgets old records, and asks a witness for the newest record that it should keep and doesn't.
    pub(crate) fn tend_records(&mut self, io: &mut Io) {
        self.records.forget_old(self.shelf.newest(), io.disk);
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
            Message::WantRecord(epoch) if is_from_witness => {
                let (certified, record) = self.records.load(epoch, io.disk)?;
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
