//! The directories that phones hold.
//!
//! A directory is taken only if it supersedes those before it, also across restarts, or shows them
//! to be forged or abandoned. The phones of a crowd share one copy of each, but none uses one that it has not
//! been sent itself, so a crowd costs a network what so many real phones would.

use std::collections::BTreeMap;

use lanternwire_machine::{Disk, Io, Now};
use lanternwire_protocol::wire::Response;
use lanternwire_protocol::{
    BadDirectory, Certified, Directory, Epoch, MailboxId, Network, Roster, Round,
};
use lanternwire_store::snapshot;

use crate::{PhoneId, sharing};

pub const FILE: &str = "directory";
const VERSION: u16 = 1;

/// One phone holds the running directory and the next.
const HELD: usize = 2;
/// A crowd holds as many as a gateway does, for those of its phones that have slept.
const HELD_BY_CROWD: usize = 16;

#[derive(Clone)]
pub struct Directories {
    held: BTreeMap<Epoch, Roster>,
    /// The founding directory, and those that were on the disk at the start.
    first: Vec<Roster>,
    phones: usize,
    /// The newest epoch that each phone of a crowd knows. While it is empty, they know all.
    known: Vec<Epoch>,
    /// Those taken since the host last looked.
    pub taken: Vec<Roster>,
    /// Why a sound directory has been refused, since the last was taken.
    pub refused: Option<Unusable>,
}

/// Why a phone can't take the network's directories. It keeps all that it has to send.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unusable {
    /// The network has switched to a version that this program doesn't speak.
    Version,
    /// By this device's date, their charter has expired.
    Expired,
}

/// Whether a holder of `held` must drop all its directories, and start again from `new`.
pub fn voids(new: &Roster, held: &Roster) -> bool {
    new.discredits(held) || may_have_abandoned(new, held) && !new.lacks_a_change(held)
}

/// Only seats that have been put back sign an epoch's number again, or go on without a change.
fn may_have_abandoned(new: &Directory, held: &Directory) -> bool {
    new.starts > held.starts && (new.epoch <= held.epoch || new.lacks_a_change(held))
}

impl Directories {
    pub fn open(
        network: &Network,
        phones: u32,
        disk: &mut dyn Disk,
    ) -> Result<Self, lanternwire_store::Error> {
        let stored: Vec<Certified> = snapshot::salvage(disk, FILE, VERSION)?.unwrap_or_default();
        let mut taken: Vec<_> = stored
            .into_iter()
            .filter_map(|one| one.verify(network).ok())
            .map(sharing::roster)
            .collect();
        let first = [&[sharing::roster(Roster::founding(network))], &taken[..]].concat();
        if let Some(shipped) = network.checkpoint_after(&first[first.len() - 1]) {
            taken = vec![shipped.clone()];
        } else if taken.is_empty() {
            taken.push(first[0].clone());
        }
        let held = taken.iter().map(|roster| (roster.epoch, roster.clone())).collect();
        Ok(Self { held, first, phones: phones as usize, known: Vec::new(), taken, refused: None })
    }

    /// Oldest first.
    pub fn all(&self) -> impl DoubleEndedIterator<Item = &Roster> {
        self.held.values()
    }

    /// The oldest that lists this newsroom, of all that it has kept.
    pub fn first_with(&self, mailbox: MailboxId) -> Option<&Roster> {
        self.first.iter().chain(self.all()).find(|one| one.newsroom(mailbox).is_some())
    }

    /// The newest that was on the disk at the start, unless the network has abandoned that.
    pub fn stored(&self) -> &Roster {
        self.first.last().expect("the founding roster stays")
    }

    pub fn newest(&self) -> &Roster {
        self.all().next_back().expect("the founding roster is held until another replaces it")
    }

    /// The directory whose cascades carry `round`. A phone that is too old has none, or gateways would
    /// send it the new one at every slot.
    pub fn running(&self, round: Round) -> Option<&Roster> {
        if self.refused == Some(Unusable::Version) {
            return None;
        }
        self.all().rfind(|roster| roster.starts <= round).filter(|one| !one.cascades.is_empty())
    }

    /// The same, as far as one phone knows.
    pub fn running_for(&self, phone: PhoneId, round: Round) -> Option<&Roster> {
        let running = self.running(round)?;
        let known = self.known.get(phone.0 as usize).filter(|known| **known < running.epoch);
        let Some(known) = known else { return Some(running) };
        self.held.range(known..).map(|(_, one)| one).find(|one| !one.cascades.is_empty())
    }

    /// From now on each phone of a crowd learns for itself.
    pub fn part_ways(&mut self) {
        if self.known.is_empty() && self.phones > 1 {
            self.known = vec![self.newest().epoch; self.phones];
        }
    }

    /// Brings every phone of a crowd up to date.
    pub fn reunite(&mut self) {
        self.known.clear();
    }

    /// Takes a `Directory` or a `Delta`, and returns its epoch if that is now held. `phone` is the
    /// one that it was sent to.
    pub fn take(
        &mut self,
        response: Response,
        phone: Option<PhoneId>,
        network: &Network,
        io: &mut Io,
    ) -> Option<Epoch> {
        let (epoch, certified) = match response {
            Response::Directory(whole) => (whole.directory.epoch, *whole),
            Response::Delta(delta) => match delta.rest.directory.epoch {
                new if delta.base == Epoch(0) => (new, delta.apply(&self.first[0])?),
                held if self.held.contains_key(&held) && self.phones > 1 => (held, delta.rest),
                new => match self.held.get(&delta.base) {
                    Some(base) => (new, delta.apply(base)?),
                    None => return self.held.contains_key(&new).then_some(new),
                },
            },
            _ => return None,
        };
        let (shown, held) = (&certified.directory, self.newest());
        if (shown.has_newer_keys(held) || may_have_abandoned(shown, held))
            && let Some(new) = self.check(certified.clone(), network, io.now)
            && voids(&new, self.newest())
        {
            self.first.truncate(1);
            self.held = [(Epoch(0), self.first[0].clone())].into();
            self.known.clear();
        }
        if !self.held.contains_key(&epoch) {
            self.insert(certified, network, io)?;
        }
        if let Some(known) = phone.and_then(|phone| self.known.get_mut(phone.0 as usize)) {
            *known = epoch.max(*known);
        }
        Some(epoch)
    }

    fn check(&mut self, new: Certified, network: &Network, now: Now) -> Option<Roster> {
        let is_ahead = new.directory.has_newer_keys(self.newest());
        self.refused = Some(match new.verify(network) {
            Ok(new) if new.has_lapsed(network, now.wall.0) => Unusable::Expired,
            Err(BadDirectory::Version(_)) if is_ahead => Unusable::Version,
            checked => return checked.ok().map(sharing::roster),
        });
        None
    }

    /// One may fill a gap. Otherwise a gateway could hide the running directory behind the next.
    fn insert(&mut self, new: Certified, network: &Network, io: &mut Io) -> Option<()> {
        let before = &self.held.range(..new.directory.epoch).next_back()?.1.clone();
        let new = self.check(new, network, io.now)?;
        let after = self.held.range(new.epoch..).next();
        if !new.supersedes(before) || after.is_some_and(|(_, after)| !after.supersedes(&new)) {
            return None;
        }
        self.held.insert(new.epoch, new.clone());
        self.taken.push(new);
        self.refused = None;
        if self.held.len() > if self.phones > 1 { HELD_BY_CROWD } else { HELD } {
            self.held.pop_first();
        }
        let stored = self.all().skip(self.held.len().saturating_sub(HELD)).map(Roster::certified);
        // On a full disk the phone goes on, and catches up again after its next start.
        let _ = snapshot::save(io.disk, FILE, VERSION, &stored.collect::<Vec<_>>());
        Some(())
    }
}
