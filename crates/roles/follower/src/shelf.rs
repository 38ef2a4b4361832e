//! The directories that a server holds: the founding one, and a run of the newest.

use std::collections::{BTreeMap, HashSet};

use lanternwire_machine::{Bytes, Disk, Peer};
use lanternwire_protocol::wire::{Message, Response};
use lanternwire_protocol::{
    Certified, Delta, Epoch, Network, ObjectName, Roster, Round, Schedule, codec,
};
use lanternwire_store::snapshot;

/// The newest directories that are always held. Older ones stay while their batches can be asked
/// about, for up to this many terms, so that repairs don't push them out early.
pub const HELD: u64 = 16;
/// Rounds for which a witness may go on asking about a batch whose lists have just expired.
const ASKING_ROUNDS: u64 = 64;
const FILE: &str = "directory-";
const VERSION: u16 = 1;

pub struct Shelf {
    /// Each with its public response, encoded once.
    held: BTreeMap<Epoch, (Roster, Bytes)>,
    /// These two follow from `held`, and are asked for with nearly every message.
    newest: Roster,
    gap: Option<Epoch>,
    /// Encoded deltas by their two epochs, since the last directory came.
    deltas: BTreeMap<(Epoch, Epoch), Bytes>,
    /// The same for servers.
    messages: BTreeMap<(Epoch, Option<Epoch>), Bytes>,
    unsaved: Vec<Epoch>,
    /// The epoch in each file.
    files: BTreeMap<String, Epoch>,
    /// Files that are still to be removed.
    forged: Vec<String>,
}

impl crate::Follower {
    /// The unchecked directory in one of its files. `disk` is asked for only if the name is such a file's.
    pub fn stored_directory<D: Disk>(
        name: &str,
        disk: impl FnOnce() -> Option<D>,
    ) -> Option<Certified> {
        snapshot::load(&mut name.starts_with(FILE).then(disk)??, name, VERSION).ok()?
    }
}

impl Shelf {
    /// The files are a cache of signed, public data. One that can't be read is fetched again.
    pub fn open(network: &Network, disk: &mut dyn Disk) -> Self {
        let (held, deltas, messages, unsaved, files, forged) = Default::default();
        let newest = Roster::founding(network);
        let mut shelf = Self { held, newest, gap: None, deltas, messages, unsaved, files, forged };
        shelf.insert(shelf.newest.clone());
        for name in disk.list().unwrap_or_default().iter().filter(|name| name.starts_with(FILE)) {
            let stored = snapshot::load::<Certified>(disk, name, VERSION).ok().flatten();
            if let Some(roster) = stored.and_then(|one| one.verify(network).ok()) {
                shelf.files.insert(name.clone(), roster.epoch);
                shelf.insert(roster);
            }
        }
        shelf.forget_old();
        if let Some(exported) = network.checkpoint_after(shelf.newest()) {
            shelf.take(exported.clone());
        }
        shelf
    }

    pub fn newest(&self) -> &Roster {
        &self.newest
    }

    pub fn running(&self, round: Round) -> &Roster {
        let mut newest_first = std::iter::once(&self.newest).chain(self.all().rev());
        newest_first.find(|roster| roster.starts <= round).expect("epoch 0 starts in round 0")
    }

    pub fn get(&self, epoch: Epoch) -> Option<&Roster> {
        self.held.get(&epoch).map(|(roster, _)| roster)
    }

    pub fn response(&self, epoch: Epoch) -> Option<Bytes> {
        self.held.get(&epoch).map(|(_, bytes)| bytes.clone())
    }

    /// The response that takes a holder of `base` to the directory of `round`, or if it has that,
    /// to the next.
    pub fn after(&mut self, base: Epoch, round: Round) -> Option<Bytes> {
        let first = self.running(round).epoch.max(Epoch(base.0.checked_add(1)?));
        let epoch = *self.held.range(first..).next()?.0;
        self.between(Some(base).filter(|base| *base > Epoch(0)), epoch)
    }

    /// The response that gives a directory to a holder of `base`, which has the founding one too.
    pub fn named(&mut self, name: ObjectName, base: ObjectName) -> Option<Bytes> {
        let find = |name| self.find(name).map(|one| one.epoch);
        let (base, epoch) = (find(base).unwrap_or(Epoch(0)), find(name)?);
        self.between(Some(base), epoch)
    }

    pub fn find(&self, name: ObjectName) -> Option<&Roster> {
        self.all().rfind(|one| one.name() == name)
    }

    /// The message that gives a directory to a server that holds `base`.
    pub fn message(&mut self, epoch: Epoch, base: Option<Epoch>) -> Option<Bytes> {
        let (new, _) = self.held.get(&epoch)?;
        let old = base.and_then(|base| Some(&self.held.get(&base)?.0));
        let old = old
            .filter(|old| (Epoch(1)..epoch).contains(&old.epoch) && old.version() == new.version());
        let encode = || {
            // A delta takes the base's charters for granted, which a directory on another fork may lack.
            let delta = old.map(|old| (old, Delta::between(old, new.certified())));
            let delta =
                delta.filter(|(old, it)| it.clone().apply(old).as_ref() == Some(new.certified()));
            codec::encode(&match delta {
                Some((old, delta)) => Message::Delta(old.name(), new.name(), Box::new(delta)),
                None => Message::Directory(Box::new(new.certified().clone())),
            })
        };
        Some(self.messages.entry((epoch, old.map(|old| old.epoch))).or_insert_with(encode).clone())
    }

    fn between(&mut self, base: Option<Epoch>, epoch: Epoch) -> Option<Bytes> {
        let (new, whole) = self.held.get(&epoch)?;
        // A program that lacks the new version could make nothing of its deltas, not even that.
        let old = base.and_then(|base| self.held.get(&base));
        let Some((old, _)) = old.filter(|(old, _)| old.version() == new.version()) else {
            return Some(whole.clone());
        };
        let delta =
            || codec::encode(&Response::Delta(Box::new(Delta::between(old, new.certified()))));
        Some(self.deltas.entry((old.epoch, epoch)).or_insert_with(delta).clone())
    }

    pub fn all(&self) -> impl DoubleEndedIterator<Item = &Roster> {
        self.held.values().map(|(roster, _)| roster)
    }

    /// The cheap check: whether a directory of this epoch could be taken.
    pub fn lacks(&self, epoch: Epoch) -> bool {
        let fills = self.get(epoch + 1).is_some() && self.keeps(epoch);
        epoch > self.newest().epoch || fills && self.get(epoch).is_none()
    }

    fn keeps(&self, epoch: Epoch) -> bool {
        let newest = self.newest();
        let horizon =
            (newest.params.list_rounds + ASKING_ROUNDS).min((HELD - 1) * newest.term_rounds());
        let ended_lately = |next: &Roster| next.starts + horizon > newest.starts;
        epoch + HELD > newest.epoch || self.get(epoch + 1).is_some_and(ended_lately)
    }

    /// The directories whose batches may be running, or whose lists are still kept. Newest first.
    fn recent(&self) -> impl Iterator<Item = &Roster> {
        self.ended_within(self.newest().params.list_rounds)
    }

    /// The directories that can have batches under way, though the newest is yet to start.
    pub fn under_way(&self) -> impl Iterator<Item = &Roster> {
        self.ended_within(Schedule::HOLD_ROUNDS + self.newest().params.lead_rounds)
    }

    fn ended_within(&self, rounds: u64) -> impl Iterator<Item = &Roster> {
        let newest = self.newest();
        let kept = move |ended: Round| ended + rounds > newest.starts;
        self.all().rev().scan(newest.starts, move |ended, roster| {
            kept(std::mem::replace(ended, roster.starts)).then_some(roster)
        })
    }

    /// The newest of the recent epochs whose directory is missing.
    pub fn gap(&self) -> Option<Epoch> {
        self.gap
    }

    fn find_gap(&self) -> Option<Epoch> {
        let newest = self.newest();
        let follows_gap = self.recent().find(|roster| self.lacks(roster.epoch - 1))?;
        (follows_gap.starts + newest.params.list_rounds > newest.starts)
            .then(|| follows_gap.epoch - 1)
    }

    /// Takes a newer directory, an older one that its successor names, or one that shows those held
    /// to be forged or lost.
    pub fn take(&mut self, roster: Roster) -> bool {
        if roster.discredits(self.newest()) {
            self.held.retain(|epoch, _| *epoch == Epoch(0));
            self.newest = self.held[&Epoch(0)].0.clone();
            self.forged.extend(std::mem::take(&mut self.files).into_keys());
        }
        let named = self.get(roster.epoch + 1).is_some_and(|next| next.previous == roster.digest());
        let taken = self.lacks(roster.epoch) && (named || roster.supersedes(self.newest()));
        if taken {
            self.unsaved.push(roster.epoch);
            self.insert(roster);
            self.forget_old();
        }
        taken
    }

    fn insert(&mut self, roster: Roster) {
        let bytes = codec::encode(&Response::Directory(Box::new(roster.certified().clone())));
        if roster.epoch >= self.newest.epoch {
            self.newest = roster.clone();
        }
        self.held.insert(roster.epoch, (roster, bytes));
        self.deltas.clear();
        self.messages.clear();
    }

    fn forget_old(&mut self) {
        let epochs = self.held.keys().copied().skip(1);
        for epoch in epochs.filter(|epoch| !self.keeps(*epoch)).collect::<Vec<_>>() {
            self.held.remove(&epoch);
        }
        self.gap = self.find_gap();
    }

    /// The files of forgotten directories are reused. What can't be written is tried again at the
    /// next call.
    pub fn save(&mut self, disk: &mut dyn Disk) {
        self.forged.retain(|name| !self.files.contains_key(name) && disk.remove(name).is_err());
        self.unsaved.retain(|epoch| {
            self.held.get(epoch).is_some_and(|(roster, _)| {
                let is_taken = |other: &Epoch| other != epoch && self.held.contains_key(other);
                let name = (0..)
                    .map(|turn| format!("{FILE}{}", turn * HELD + epoch.0 % HELD))
                    .find(|name| !self.files.get(name).is_some_and(is_taken))
                    .expect("only so many are held");
                self.files.insert(name.clone(), *epoch);
                snapshot::save(disk, &name, VERSION, roster.certified()).is_err()
            })
        });
    }

    /// Every server that may connect, at its newest address.
    pub fn servers(&self) -> Vec<Peer> {
        let newest = self.newest();
        let mut seen = HashSet::new();
        let relays = self.recent().flat_map(|roster| roster.relays());
        let replicas = newest.mailbox_ids().flat_map(|mailbox| newest.replicas(mailbox));
        // A seat that is leaving still gets the slices of its last epoch.
        let former = newest.former.iter().map(|seat| &seat.body);
        let addresses: BTreeMap<_, _> = relays
            .filter(|(id, _)| seen.insert(*id))
            .map(|(id, endpoint)| (id, endpoint.peers.clone()))
            .chain(former.map(|seat| (seat.witness, seat.witness_address.peers.clone())))
            .chain(replicas.map(|replica| (replica.id, replica.address)))
            .collect();
        addresses.into_iter().map(|(id, address)| Peer { id, address: Some(address) }).collect()
    }
}

#[cfg(test)]
mod tests {
    use lanternwire_founding::{Coalition, Spec};
    use lanternwire_machine::Rng;
    use lanternwire_protocol::{Directory, Params, Seat, Signed};
    use lanternwire_store::MemoryDisk;
    use rand::SeedableRng;

    use super::*;

    /// The epochs held after `count` that each last `rounds`. A restart and a lost disk must leave the same.
    fn held_after_epochs_of(rounds: u64, count: u64) -> Vec<u64> {
        let spec = Spec::named(Params::default(), 4, 5, 1);
        let Coalition { network, authorities, .. } =
            Coalition::generate(spec, &mut Rng::seed_from_u64(1)).unwrap();
        let (disk, mut chain) = (&mut MemoryDisk::new(), vec![Roster::founding(&network)]);
        let mut shelf = Shelf::open(&network, disk);
        for number in 1..=count {
            let last = shelf.newest();
            let (epoch, starts, previous) = (Epoch(number), last.starts + rounds, last.digest());
            let directory = Directory { epoch, starts, previous, ..Directory::clone(last) };
            let signatures = authorities.iter().map(|one| one.authority.sign(&directory.digest()));
            let certified = Certified { signatures: (0..).zip(signatures).collect(), directory };
            chain.push(certified.verify(&network).unwrap());
            assert!(shelf.take(chain[number as usize].clone()));
            shelf.save(disk);
        }
        let epochs = |shelf: &Shelf| Vec::from_iter(shelf.all().skip(1).map(|one| one.epoch.0));
        let mut wiped = Shelf::open(&network, &mut MemoryDisk::new());
        chain.into_iter().rev().for_each(|roster| _ = wiped.take(roster));
        assert_eq!(epochs(&wiped), epochs(&shelf));
        assert_eq!(epochs(&Shelf::open(&network, disk)), epochs(&shelf));
        assert!(disk.list().unwrap().len() <= epochs(&shelf).len().next_multiple_of(16));
        epochs(&shelf)
    }

    #[test]
    fn a_change_that_a_roll_back_has_lost_gives_way_and_cannot_win_a_server_back() {
        let spec = Spec::named(Params::default(), 4, 5, 1);
        let Coalition { network, authorities, .. } =
            Coalition::generate(spec, &mut Rng::seed_from_u64(1)).unwrap();
        let founding = Roster::founding(&network);
        let made = |epoch, starts, serial| {
            let (epoch, starts) = (Epoch(epoch), Round(starts));
            let mut directory = Directory { epoch, starts, ..Directory::clone(&founding) };
            let seat = Seat { serial, ..directory.seats[0].body.clone() };
            directory.seats[0] = Signed::new(seat, &authorities[0].root);
            let signatures = authorities.iter().map(|one| one.authority.sign(&directory.digest()));
            Certified { signatures: (0..).zip(signatures).collect(), directory }.verify(&network)
        };
        let lost = made(6, 600, 1).unwrap();
        for live in [4, 6, 10].map(|epoch| made(epoch, 1000, 0).unwrap()) {
            for order in [[&lost, &live], [&live, &lost]] {
                let disk = &mut MemoryDisk::new();
                let mut shelf = Shelf::open(&network, disk);
                for roster in order {
                    shelf.take(roster.clone());
                    shelf.save(disk);
                }
                let exported = network.clone().with_checkpoint(lost.clone());
                for shelf in [shelf, Shelf::open(&exported, disk)] {
                    assert_eq!(shelf.newest().digest(), live.digest(), "{:?}", live.epoch);
                }
            }
        }
    }

    #[test]
    fn short_epochs_push_out_no_directory_whose_lists_are_still_kept() {
        assert_eq!(held_after_epochs_of(900, 60), Vec::from_iter(45..=60));
        assert_eq!(held_after_epochs_of(100, 60), Vec::from_iter(41..=60));
        assert_eq!(held_after_epochs_of(2, 240), Vec::from_iter(1..=240));
    }
}
