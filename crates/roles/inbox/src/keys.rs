//! A newsroom's secrets.
//!
//! Each card has a reading key drawn at random, so a copy of the desk opens no tip that is sealed
//! to a later card. A backup still does: it alone holds a recovery key, to which the desk seals its
//! spare keys with each new card. The desk keeps the public halves, and drops them only at a cut-off.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize, io};
use lanternwire_crypto::{Digest, HybridKey, HybridSecret, Identity, MixSecret, Rng, Secret};
use lanternwire_follower::Confirmed;
use lanternwire_mailbox::papers::Spares;
use lanternwire_message::{MessageId, Tip};
use lanternwire_protocol::{MailboxId, NewsroomCard, Round, codec};
use rand::Rng as _;
use zeroize::Zeroizing;

use crate::reading::{Opener, ReadingKey, Terms};
use crate::spares;

/// The most cards by which a backup of version 1 can be behind its desk's last.
const VERSION_1_STEPS: usize = 24;

#[derive(Clone, Debug)]
pub struct DeskKeys {
    root: Secret,
    ring: Ring,
}

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
struct Ring {
    /// Oldest first.
    reading: Vec<ReadingKey>,
    /// The public half of each backup's recovery key, oldest first.
    backups: Vec<HybridKey>,
    /// Stands for all the backups of version 1.
    version_1_backups: Option<HybridKey>,
    /// In a backup, and in a desk made from one until it has the newsroom's present keys.
    recovery: Vec<Secret>,
    /// What its owner has asked for, and the mailbox has yet to hear: [`TAKE_OVER`], [`ROTATE`].
    asked: u8,
}

const TAKE_OVER: u8 = 1;
const ROTATE: u8 = 2;

#[derive(Debug, thiserror::Error)]
#[error(
    "this desk already leaves its keys for {} backups; run `lanternwire desk rotate \
     --cut-off-backups`, which ends that, and make a new one at once",
    Spares::MAX_BACKUPS
)]
pub struct TooManyBackups;

/// What a desk tells its future self about a tip.
#[derive(Clone, Copy)]
pub(crate) enum Mark {
    Shown,
    Deleted,
}

impl DeskKeys {
    /// Keys whose loss loses the tips in the mailbox, and whose erasure is final.
    pub fn generate(root: &Identity, rng: &mut Rng) -> Self {
        let reading = vec![ReadingKey::new(Secret(rng.random()))];
        Self { root: Secret(*root.seed()), ring: Ring { reading, ..Ring::default() } }
    }

    /// Keys that the root alone restores, as if it were a backup. For tests.
    pub fn from_root(root: &Identity) -> Self {
        let derive = |label| Secret(Digest::of(label, &[root.seed()]).0);
        let recovery = derive("lanternwire/1/root-recovery-key");
        let ring = Ring {
            reading: vec![ReadingKey::new(derive("lanternwire/1/first-reading-key"))],
            backups: vec![public(&recovery)],
            recovery: vec![recovery],
            ..Ring::default()
        };
        Self { root: Secret(*root.seed()), ring }
    }

    /// Signs the card and the mailbox's keys, and names the desk on its links.
    pub fn root(&self) -> Identity {
        Identity::from_seed(self.root.0)
    }

    /// The keys to put in a new backup. It follows this desk's later ones once these are stored.
    pub fn back_up(&mut self, rng: &mut Rng) -> Result<Self, TooManyBackups> {
        if self.ring.backups().count() >= Spares::MAX_BACKUPS {
            return Err(TooManyBackups);
        }
        let recovery = Secret(rng.random());
        self.ring.backups.push(public(&recovery));
        let mut copy = self.copy();
        copy.ring.recovery.push(recovery);
        Ok(copy)
    }

    /// The keys as they are now, for a file that will get no later one.
    pub fn copy(&self) -> Self {
        let mut copy = self.clone();
        copy.ring.asked &= !TAKE_OVER;
        copy
    }

    /// Asks for a new reading key. The old one goes on opening the tips that were sealed to it.
    pub fn rotate(&mut self) {
        self.ring.asked |= ROTATE;
    }

    /// Rotates, and no backup made so far will get the new key or any later one.
    pub fn cut_off_backups(&mut self) {
        (self.ring.backups, self.ring.version_1_backups) = Default::default();
        self.rotate();
    }

    /// Lets the desk replace another desk's card, until it has seen its own at the mailbox.
    pub fn take_over(&mut self) {
        self.ring.asked |= TAKE_OVER;
    }

    pub(crate) fn is_taking_over(&self) -> bool {
        self.ring.asked & TAKE_OVER != 0
    }

    /// Call when the mailbox has this desk's card. Returns whether that changes anything.
    pub(crate) fn settle(&mut self) -> bool {
        let recovered = !std::mem::take(&mut self.ring.recovery).is_empty();
        std::mem::take(&mut self.ring.asked) != 0 || recovered
    }

    /// Whether this is the key that sources should be writing to. An older one comes back if the
    /// desk stops before it has published a card, or publishes it to replicas that know no other.
    pub(crate) fn is_newest(&self, key: &HybridKey) -> bool {
        let newest = self.ring.reading.last().and_then(ReadingKey::public);
        self.ring.asked & ROTATE == 0 && newest.as_ref() == Some(key)
    }

    pub(crate) fn holds(&self, key: &HybridKey) -> bool {
        self.ring.reading.iter().any(|held| held.public().as_ref() == Some(key))
    }

    /// Notes what the card says, if this copy of the desk is older than its first card.
    pub(crate) fn note(&mut self, card: &NewsroomCard) -> bool {
        let unused = self.ring.reading.last_mut().filter(|key| key.terms.is_none());
        let key = unused.filter(|key| key.public().as_ref() == Some(&card.reading_key));
        let terms = Terms { lapses: card.lapses, work_bits: card.work_bits };
        key.map(|key| key.terms = Some(terms)).is_some()
    }

    /// The tip, and the least work that its phone can have been asked for.
    pub(crate) fn open(
        &self,
        network: &Digest,
        mailbox: MailboxId,
        sealed: &[u8],
    ) -> Option<(Tip, u8)> {
        self.ring.reading.iter().rev().find_map(|key| {
            let asked = key.terms.map_or(0, |terms| terms.work_bits);
            Some((key.open(network, mailbox, sealed)?, asked))
        })
    }

    /// The key for a new card. The first was drawn with the desk, so that every copy has it.
    pub(crate) fn issue(&mut self, lapses: Round, work_bits: u8, rng: &mut Rng) -> HybridKey {
        let reading = &mut self.ring.reading;
        let unused = |key: &ReadingKey| key.terms.is_none() && key.public().is_some();
        if self.ring.asked & ROTATE != 0 || !reading.last().is_some_and(unused) {
            reading.push(ReadingKey::new(Secret(rng.random())));
        }
        self.ring.asked &= !ROTATE;
        for key in reading.iter_mut() {
            key.terms.get_or_insert(Terms { lapses, work_bits });
        }
        reading.last().and_then(ReadingKey::public).expect("it was just made or checked")
    }

    /// Every reading key, sealed to each backup. The copies that go with `another` desk's card come
    /// first, as far as there is room.
    pub(crate) fn spares(
        &self,
        card: Digest,
        another: Option<(&Spares, Digest)>,
        rng: &mut Rng,
    ) -> Vec<Vec<u8>> {
        let plain = Zeroizing::new(codec::bare(&self.ring.reading));
        let own = self.ring.backups().map(|backup| spares::seal(card, backup, &plain, rng));
        let kept = another
            .into_iter()
            .flat_map(|(left, card)| spares::of_another(left, card, self.ring.backups()));
        let room = Spares::MAX_BACKUPS.saturating_sub(self.ring.backups().count());
        kept.take(room).cloned().chain(own).collect()
    }

    /// Whether every backup would find the card's key among these.
    pub(crate) fn are_spared(&self, spares: &Spares, card: Digest) -> bool {
        spares::serve(spares, card, self.ring.backups())
    }

    /// A restored desk takes on the other backups that the lost one served, unless either of them
    /// has cut its own off. No other desk does: whoever had stolen its folder could add himself.
    pub(crate) fn inherit(&mut self, spares: &Spares) -> bool {
        let ring = &mut self.ring;
        let own: Vec<HybridKey> = ring.recovery.iter().map(public).collect();
        if !ring.backups().any(|one| own.contains(one)) {
            return false;
        }
        let mut seen: BTreeSet<Vec<u8>> = ring.backups().map(codec::bare).collect();
        let new =
            spares::fellows(spares, &own).into_iter().filter(|one| seen.insert(codec::bare(one)));
        let room = Spares::MAX_BACKUPS.saturating_sub(ring.backups().count());
        let new: Vec<HybridKey> = new.take(room).collect();
        ring.backups.extend_from_slice(&new);
        !new.is_empty()
    }

    /// Takes the keys that were left for the backup which this desk came from, if it lacks any.
    pub(crate) fn recover(&mut self, spares: &Spares) -> bool {
        let open = |seed: &Secret| spares::open(spares, &HybridSecret::from_seed(seed.0));
        let copies = self.ring.recovery.iter().rev().map(open).find(|copies| !copies.is_empty());
        let mut left: Vec<ReadingKey> = Vec::new();
        for plain in copies.unwrap_or_default() {
            let keys: Vec<ReadingKey> = borsh::from_slice(&plain).unwrap_or_default();
            left.retain(|key| !keys.iter().any(|one| one.is_same(key)));
            left.extend(keys);
        }
        let reading = &mut self.ring.reading;
        if left.iter().all(|one| reading.iter().any(|key| one.is_same(key))) {
            return false;
        }
        // A key that has been on no card which the lost desk remembered has no use left.
        reading.retain(|key| key.terms.is_some() && !left.iter().any(|one| one.is_same(key)));
        reading.extend(left);
        true
    }

    /// Erases the keys whose cards lapsed over `rounds` ago. Says whether any went.
    pub(crate) fn erase(&mut self, now: Confirmed, rounds: u64) -> bool {
        // The last stays, or a desk that had been away would take its own card for another's.
        let (reading, oldest) = (&mut self.ring.reading, now.ago(rounds));
        let lapsed = |key: &mut ReadingKey| key.terms.is_some_and(|terms| terms.lapses < oldest);
        reading.extract_if(..reading.len().saturating_sub(1), lapsed).count() > 0
    }

    /// Keyed, so that a broken replica can't make a new tip pass for an old one.
    pub(crate) fn mark(&self, mark: Mark, tip: MessageId) -> MessageId {
        let digest = Digest::of("lanternwire/1/mark", &[&self.root.0, &[mark as u8], &tip.0]);
        MessageId(*digest.0.first_chunk().expect("16 of 32"))
    }
}

impl Ring {
    fn backups(&self) -> impl Iterator<Item = &HybridKey> {
        self.version_1_backups.iter().chain(&self.backups)
    }

    /// In version 1 each key was the hash of the one before. These may be a backup's, so they step
    /// on to those that its desk may have reached. Each gives a recovery key. A desk seals its spares
    /// to that of the newest key it had, which older backups can reach, and to the furthest, which
    /// newer ones can.
    fn from_version_1(held: Vec<(u32, MixSecret, Round)>) -> Self {
        let derive = |label, key: &MixSecret| Digest::of(label, &[key.as_bytes()]).0;
        let next = |key: &MixSecret| {
            Some(MixSecret::from_bytes(derive("lanternwire/1/next-reading-key", key)))
        };
        let mut keys: Vec<MixSecret> = held.into_iter().map(|(_, key, _)| key).collect();
        let newest: Vec<_> =
            std::iter::successors(keys.pop(), next).take(1 + VERSION_1_STEPS).collect();
        let recovery: Vec<Secret> =
            newest.iter().map(|key| Secret(derive("lanternwire/1/recovery-key", key))).collect();
        let kept = |key| ReadingKey { opener: Opener::Version1(key), terms: None };
        Self {
            reading: keys.into_iter().chain(newest).map(kept).collect(),
            version_1_backups: recovery.first().map(public),
            backups: recovery.last().map(public).into_iter().collect(),
            recovery,
            ..Self::default()
        }
    }
}

fn public(recovery: &Secret) -> HybridKey {
    HybridSecret::from_seed(recovery.0).public()
}

/// Version 1 stored the root and a list of keys that was never empty. An empty one now says that
/// the ring follows.
impl BorshSerialize for DeskKeys {
    fn serialize<W: io::Write>(&self, to: &mut W) -> io::Result<()> {
        (&self.root, 0u32, &self.ring).serialize(to)
    }
}

impl BorshDeserialize for DeskKeys {
    fn deserialize_reader<R: io::Read>(from: &mut R) -> io::Result<Self> {
        let (root, held): (Secret, Vec<_>) = BorshDeserialize::deserialize_reader(from)?;
        let ring = match held.is_empty() {
            true => Ring::deserialize_reader(from)?,
            false => Ring::from_version_1(held),
        };
        Ok(Self { root, ring })
    }
}
