//! Copies of the records behind the directories, which some relays keep for the seats.
//!
//! The next document is built from the last one's record. If every seat is put back to a backup,
//! only these copies can bring them up to the directory that the network is running on.

use std::collections::{BTreeMap, BTreeSet};

use lanternwire_machine::{Bytes, Disk, Io, NodeId};
use lanternwire_protocol::wire::Message;
use lanternwire_protocol::{Certified, Directory, Epoch, HOPS, Roster, Round, codec};
use lanternwire_store::snapshot;
use rand::seq::IteratorRandom;

use crate::Follower;
use crate::exchange::{ALLOWANCE, Spending};

/// How many relays keep each record.
const KEEPERS: usize = 2 * HOPS;

/// The most that one relay keeps. The oldest goes first.
const KEPT: usize = 1024;

/// One copy is read back in this many pings, so that damage is found while the seats can mend it.
const PINGS_A_LOOK: u64 = 8;

const FILE: &str = "record-";
const VERSION: u16 = 1;

#[derive(Default)]
pub struct Records {
    /// The epochs whose records are on the disk, each with the round in which it starts.
    held: BTreeMap<Epoch, Round>,
    /// Those of them that could not be read at the last try.
    damaged: BTreeSet<Epoch>,
    /// The last that was read back, and the pings so far.
    looked: Epoch,
    pings: u64,
}

impl Records {
    pub fn open(disk: &mut dyn Disk) -> Self {
        let parse = |name: &String| {
            let (epoch, starts) = name.strip_prefix(FILE)?.split_once('-')?;
            Some((Epoch(epoch.parse().ok()?), Round(starts.parse().ok()?)))
        };
        let held = disk.list().unwrap_or_default().iter().filter_map(parse).collect();
        Self { held, ..Self::default() }
    }

    /// One that can't be written is fetched again.
    fn save(&mut self, roster: &Roster, record: &Bytes, disk: &mut dyn Disk) {
        let name = file(roster.epoch, roster.starts);
        if snapshot::save(disk, &name, VERSION, &(roster.certified(), record)).is_ok() {
            self.held.insert(roster.epoch, roster.starts);
            self.damaged.remove(&roster.epoch);
        }
    }

    fn load(&mut self, epoch: Epoch, disk: &mut dyn Disk) -> Option<(Certified, Bytes)> {
        let name = file(epoch, *self.held.get(&epoch)?);
        let copy = snapshot::load(disk, &name, VERSION).ok().flatten();
        if copy.is_none() {
            self.damaged.insert(epoch);
        }
        copy
    }

    fn look_over(&mut self, disk: &mut dyn Disk) {
        self.pings += 1;
        let mut onward = self.held.range(self.looked + 1..).chain(&self.held);
        if let Some((&epoch, _)) = onward.next().filter(|_| self.pings.is_multiple_of(PINGS_A_LOOK))
        {
            self.looked = epoch;
            self.load(epoch, disk);
        }
    }

    fn forget_old(&mut self, newest: &Roster, disk: &mut dyn Disk) {
        while let Some((&epoch, &starts)) = self.held.first_key_value()
            && (self.held.len() > KEPT || is_old(starts, newest))
            && snapshot::remove(disk, &file(epoch, starts)).is_ok()
        {
            self.held.pop_first();
            self.damaged.remove(&epoch);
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
            && !self.records.held.contains_key(&roster.epoch)
            && !is_old(roster.starts, self.newest())
            && keeps(roster, self.me)
    }

    /// Forgets old records, and asks a witness for the newest record that it should keep and doesn't,
    /// or else for a damaged one.
    pub(crate) fn tend_records(&mut self, io: &mut Io) {
        self.records.forget_old(self.shelf.newest(), io.disk);
        self.records.look_over(io.disk);
        let mut recent = self.rosters().rev().take(KEPT / 2);
        let lacking = recent.find(|one| self.lacks_record(one)).map(|one| one.epoch);
        let Some(epoch) = lacking.or_else(|| self.records.damaged.iter().copied().choose(io.rng))
        else {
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
        // Without its directory at hand, a witness can't tell who keeps an old one.
        let cost = match &message {
            Message::WantRecord(epoch) if is_witness && self.roster(*epoch).is_none() => ALLOWANCE,
            _ => 1,
        };
        if !self.allowance.take((from, Spending::Records), cost) {
            return None;
        }
        match message {
            Message::WantRecord(epoch) if is_witness => {
                return self.roster(epoch).is_none_or(|one| keeps(one, from)).then_some(message);
            }
            Message::WantRecord(epoch) if is_from_witness => {
                let (certified, record) = self.records.load(epoch, io.disk)?;
                io.send(from, codec::encode(&Message::Record(Box::new(certified), record)));
            }
            Message::Record(certified, record) if is_from_witness => {
                let epoch = certified.directory.epoch;
                let roster = match self.records.damaged.contains(&epoch) {
                    true => &certified.verify(&self.network).ok()?,
                    false => self.shelf.get(epoch).filter(|one| self.lacks_record(one))?,
                };
                if roster.record == Directory::record_digest(&record) {
                    self.records.save(roster, &record, io.disk);
                }
            }
            other => return Some(other),
        }
        None
    }
}
