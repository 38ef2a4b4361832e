//! The keys of the mailbox's layer: one for each period, random, and erased once its last slice
//! is out of time. A seized mailbox can't open the recorded traffic of earlier periods.
//!
//! Phones seal to the key that the network holds. If that one was lost with a disk, the keys of an
//! older disk don't count as held until the network has taken one back, by its reserve signature.

use std::collections::{BTreeMap, BTreeSet};

use lanternwire_crypto::{HybridSecret, Signature};
use lanternwire_follower::Confirmed;
use lanternwire_machine::{Disk, Io};
use lanternwire_post::dated::{DatedKey, PERIODS_AHEAD};
use lanternwire_protocol::{
    Digest, Identity, KeyRing, MailboxId, MailboxKey, Network, NodeId, Params, Roster, Round,
    Schedule, Signed, codec,
};
use lanternwire_store::{Error, erasing, snapshot};

/// A desk that has lost its disk can sign another key for one period. Phones may hold either.
const KEYS_A_PERIOD: usize = 3;

const FILE: &str = "dated-keys";
const VERSION: u16 = 2;

/// One mailbox's keys, kept in the file `dated-keys`.
pub struct DatedKeys {
    network: Network,
    mailbox: MailboxId,
    /// Within a period, in the order that key rings prefer.
    held: BTreeMap<u64, Vec<(DatedKey, HybridSecret)>>,
    /// For a newsroom's mailbox, whose keys it holds.
    signers: Option<Signers>,
    /// An earlier generation's keys, which packets on their way may be sealed to. They are not stored.
    replaced: BTreeMap<u64, Vec<HybridSecret>>,
    /// The periods whose key in the network's ring is none of those.
    outranked: BTreeSet<u64>,
    /// The keys that it publishes under their reserve signatures.
    insisted: BTreeSet<Signature>,
    unsaved: bool,
    /// Whether the file may hold a key that has been erased.
    holds_erased: bool,
}

/// They differ only until a new generation has its first card.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Signers {
    /// The desk that is to supply keys.
    pub(crate) desk: NodeId,
    /// The one whose keys phones take.
    pub(crate) card: NodeId,
}

impl Signers {
    fn include(self, key: &DatedKey) -> bool {
        [self.desk, self.card].contains(&key.signed.signer)
    }
}

impl DatedKeys {
    pub fn open(network: &Network, mailbox: MailboxId, io: &mut Io) -> Result<Self, Error> {
        let (held, outranked, insisted) = Default::default();
        let mut keys = Self {
            network: network.clone(),
            mailbox,
            held,
            signers: None,
            replaced: BTreeMap::new(),
            outranked,
            insisted,
            unsaved: false,
            holds_erased: false,
        };
        let stored = match load(io.disk) {
            // This warns of it.
            Err(error) if error.is_damage() => snapshot::salvage(io.disk, FILE, VERSION)?,
            stored => stored?,
        };
        stored.into_iter().flatten().for_each(|key| keys.insert(key));
        keys.unsaved = false;
        Ok(keys)
    }

    /// Gives up the keys of any other desk.
    pub(crate) fn follow(&mut self, signers: Signers) {
        if self.signers.replace(signers) == Some(signers) {
            return;
        }
        for (period, held) in &mut self.held {
            for (_, secret) in held.extract_if(.., |(key, _)| !signers.include(key)) {
                self.replaced.entry(*period).or_default().push(secret);
                (self.unsaved, self.holds_erased) = (true, true);
            }
        }
        self.held.retain(|_, held| !held.is_empty());
        // None is of use after the next period.
        let next = self.replaced.keys().next().map_or(0, |first| first + 2);
        self.replaced.retain(|period, _| *period <= next);
    }

    /// The key of each period that a key ring would take.
    fn public(&self) -> impl Iterator<Item = &DatedKey> {
        let is_taken = |key: &&DatedKey| self.signers.is_none_or(|it| it.card == key.signed.signer);
        self.held.values().filter_map(move |held| held.iter().map(|(key, _)| key).find(is_taken))
    }

    /// Compares its keys with the network's. Call it with a ring that has been given its own.
    pub fn heed(&mut self, ring: &KeyRing) {
        let outranked = self.held.iter().filter(|(period, held)| {
            let is_held = |key| held.iter().any(|(one, _)| one.signed.body.key.curve() == key);
            ring.key(self.mailbox, **period).is_some_and(|key| !is_held(key))
        });
        self.outranked = outranked.map(|(period, _)| *period).collect();
    }

    /// Turns to the reserve signature of each key that is outranked. Returns whether there is
    /// anything new to publish.
    pub(crate) fn insist(&mut self) -> bool {
        let outranked =
            self.public().filter(|key| self.outranked.contains(&key.signed.body.period));
        let outranked = Vec::from_iter(outranked.map(|key| key.signed.signature));
        outranked.into_iter().filter(|key| self.insisted.insert(*key)).count() > 0
    }

    /// For a mailbox that signs its own keys, as a witness's does: makes this period's and the
    /// next's, and erases old ones. Returns whether there is anything new to publish.
    pub fn roll(
        &mut self,
        owner: &Identity,
        now: Round,
        confirmed: Confirmed,
        io: &mut Io,
    ) -> bool {
        let period = self.network.genesis().params.key_period(now);
        let mut changed = false;
        for period in period..=period + 1 {
            let is_void = |best: &Signed<MailboxKey>| {
                best.signer != owner.id()
                    || self.outranked.contains(&period) && u64::from(best.body.serial) < now.0
            };
            if self.held.get(&period).is_none_or(|keys| is_void(&keys[0].0.signed)) {
                self.outranked.remove(&period);
                let slot = (self.mailbox, period);
                self.insert(DatedKey::generate(&self.network, owner, slot, now, io.rng));
                changed = true;
            }
        }
        self.erase(confirmed);
        self.save(io);
        changed
    }

    /// Takes the keys that its [`Signers`] signed for periods still to come.
    pub(crate) fn merge(&mut self, keys: Vec<DatedKey>, now: Round, confirmed: Confirmed) {
        let params = &self.network.genesis().params;
        let wanted = oldest_period(params, confirmed)..=params.key_period(now) + 2 * PERIODS_AHEAD;
        for key in keys.into_iter().take(KEYS_A_PERIOD * 2 * PERIODS_AHEAD as usize) {
            let body = &key.signed.body;
            let held = self.held.get(&body.period).map_or(&[][..], Vec::as_slice);
            if (body.network, body.mailbox) == (self.network.id(), self.mailbox)
                && wanted.contains(&body.period)
                && !held.iter().any(|(held, _)| held.signed == key.signed)
                && self.signers.is_some_and(|signers| signers.include(&key))
                && key.signed.check().is_ok()
            {
                self.insert(key);
            }
        }
    }

    fn insert(&mut self, key: DatedKey) {
        if let Some(secret) = key.secret() {
            let keys = self.held.entry(key.signed.body.period).or_default();
            keys.push((key, secret));
            keys.sort_by_key(|(key, _)| {
                std::cmp::Reverse((key.signed.body.serial, key.signed.signature))
            });
            let mut counts = BTreeMap::<NodeId, usize>::new();
            keys.retain(|(key, _)| {
                let count = counts.entry(key.signed.signer).or_default();
                *count += 1;
                *count <= KEYS_A_PERIOD
            });
            self.unsaved = true;
        }
    }

    pub(crate) fn erase(&mut self, now: Confirmed) {
        let (before, oldest) =
            (self.held.len(), oldest_period(&self.network.genesis().params, now));
        self.held.retain(|period, _| *period >= oldest);
        self.replaced.retain(|period, _| *period >= oldest);
        self.holds_erased |= self.held.len() != before;
        self.unsaved |= self.holds_erased;
    }

    /// Stores any change. On a full disk the keys serve from memory, and the next call tries again.
    pub(crate) fn save(&mut self, io: &mut Io) {
        if self.unsaved {
            let save = |disk: &mut dyn Disk| snapshot::save(disk, FILE, VERSION, &self.all());
            let saved =
                if self.holds_erased { erasing(io.disk, FILE, save) } else { save(io.disk) };
            self.unsaved = saved.is_err();
            self.holds_erased &= self.unsaved;
        }
    }

    pub(crate) fn is_unsaved(&self) -> bool {
        self.unsaved
    }

    /// The public halves, for `Follower::publish`.
    pub fn signed(&self) -> Vec<Signed<MailboxKey>> {
        let public = |key: &DatedKey| {
            let is_insisted = self.insisted.contains(&key.signed.signature);
            is_insisted.then(|| key.in_reserve()).flatten().unwrap_or_else(|| key.signed.clone())
        };
        self.public().map(public).collect()
    }

    pub(crate) fn all(&self) -> Vec<DatedKey> {
        self.held.values().flatten().map(|(key, _)| key.clone()).collect()
    }

    /// Those for which its desk need send no key.
    pub(crate) fn periods(&self) -> Vec<u64> {
        let is_desks = |key: &DatedKey| self.signers.is_none_or(|it| it.desk == key.signed.signer);
        let is_changing = self.signers.is_some_and(|signers| signers.desk != signers.card);
        let held = self.held.iter().filter(|(period, held)| {
            held.iter().any(|(key, _)| is_desks(key))
                && (is_changing || !self.outranked.contains(period))
        });
        held.map(|(period, _)| *period).collect()
    }

    pub(crate) fn secrets(&self, round: Round) -> impl Iterator<Item = &HybridSecret> {
        let period = self.network.genesis().params.key_period(round);
        let keys = self.held.get(&period).filter(|_| !self.outranked.contains(&period));
        let replaced = keys.and(self.replaced.get(&period)).into_iter().flatten();
        keys.into_iter().flatten().map(|(_, secret)| secret).chain(replaced)
    }

    pub(crate) fn mailbox(&self) -> MailboxId {
        self.mailbox
    }

    pub(crate) fn digest(&self) -> Digest {
        let all: Vec<_> =
            self.held.values().flatten().map(|(key, _)| key.signed.signature).collect();
        Digest::of("lanternwire/1/dated-keys", &[&codec::bare(&all)])
    }
}

/// For a server that `roster` doesn't list. A directory from before the keys were made says nothing:
/// the server may just be catching up.
pub(crate) fn erase_if_older_than(roster: &Roster, disk: &mut dyn Disk) -> Result<(), Error> {
    let is_older = |key: &DatedKey| u64::from(key.signed.body.serial) < roster.starts.0;
    let is_due = match load(disk) {
        // It is of no use, and most of its keys can still be read.
        Err(error) if error.is_damage() => true,
        stored => stored?.iter().flatten().any(is_older),
    };
    // A crash in mid-save leaves a draft, which nothing reads.
    snapshot::remove(disk, &format!("{FILE}.new"))?;
    if is_due { snapshot::remove(disk, FILE) } else { Ok(()) }
}

fn load(disk: &mut dyn Disk) -> Result<Option<Vec<DatedKey>>, Error> {
    match snapshot::load::<Vec<_>>(disk, FILE, 1) {
        Err(Error::Newer { .. }) => snapshot::load(disk, FILE, VERSION),
        former => Ok(former?.map(|keys| keys.into_iter().map(DatedKey::former).collect())),
    }
}

fn oldest_period(params: &Params, now: Confirmed) -> u64 {
    params.key_period(now.ago(Schedule::SLICE_ROUNDS))
}

#[cfg(test)]
mod tests {
    use lanternwire_founding::{Coalition, Spec};
    use lanternwire_machine::{Now, Rng};
    use lanternwire_protocol::Bundle;
    use lanternwire_store::MemoryDisk;
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn a_witness_that_gets_its_old_disk_back_after_an_empty_one_replaces_the_key_that_it_lost() {
        let rng = &mut Rng::seed_from_u64(1);
        let Coalition { network, authorities, .. } =
            Coalition::generate(Spec::named(Params::default(), 1, 5, 1), rng).unwrap();
        let (roster, mut ring) = (Roster::founding(&network), KeyRing::default());
        let mut disks = [MemoryDisk::new(), MemoryDisk::new()];
        for (round, disk) in [(Round(1), 0), (Round(2), 1), (Round(3), 0)] {
            let (now, disk) = (Now::default(), &mut disks[disk]);
            let io = &mut Io { now, disk, rng, actions: &mut Vec::new() };
            let mut keys = DatedKeys::open(&network, MailboxId(0), io).unwrap();
            keys.heed(&ring);
            keys.roll(&authorities[0].witness, round, Confirmed::default(), io);
            ring.merge(Bundle { keys: keys.signed(), cards: Vec::new() }, &roster, round);
            let published = ring.key(MailboxId(0), 0).unwrap();
            assert!(
                keys.secrets(round).any(|key| key.public().curve() == *published),
                "in {round}"
            );
        }
    }
}
