//! A newsroom's secrets.
//!
//! Each reading key is drawn at random, so a copy of the desk opens no tip that is sealed
//! to a later one. A backup still does: it alone holds a recovery key, to which the desk seals its
//! spare keys with each new card. The desk keeps the public halves, and drops them only at a cut-off.

use borsh::{BorshDeserialize, BorshSerialize, io};
use lanternwire_crypto::{
    Digest, HybridKey, HybridSecret, Identity, MixKey, MixSecret, Rng, Secret,
};
use lanternwire_follower::Confirmed;
use lanternwire_message::envelope::{Envelope, Piece};
use lanternwire_message::{Cell, MessageId, Tip};
use lanternwire_post::papers::Spares;
use lanternwire_protocol::{MailboxId, NewsroomCard, Params, Round, Schedule, codec};
use rand::Rng as _;
use zeroize::Zeroizing;

use crate::earlier::{CHAIN_STEPS, NEAR_STEPS, chain, chained_key, chained_recovery};
use crate::reading::{Opener, ReadingKey, Terms};
use crate::spares;

#[derive(Clone, Debug)]
pub struct DeskKeys {
    root: Secret,
    pub(crate) ring: Ring,
}

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Ring {
    /// Oldest first.
    pub(crate) reading: Vec<ReadingKey>,
    /// The public half of each backup's recovery key, oldest first.
    pub(crate) backups: Vec<HybridKey>,
    /// Stands for all the backups of version 1.
    version_1_backups: Option<HybridKey>,
    /// In a backup, and in a desk made from one until it has the newsroom's present keys.
    pub(crate) recovery: Vec<Secret>,
    pub(crate) flags: u8,
    /// One for each day of use since the newest reading key was drawn. See [`spares`].
    #[borsh(skip)]
    pub(crate) tokens: Vec<Secret>,
    /// A backup has been recorded since it was unlocked.
    #[borsh(skip)]
    has_recorded: bool,
}

// What its owner has asked for, and the mailbox has yet to hear.
const TAKE_OVER: u8 = 1;
const ROTATE: u8 = 2;
pub(crate) const CUT_OFF: u8 = 4;
/// It came from a backup, which someone may only be trying out.
const ON_TRIAL: u8 = 8;
/// It serves a backup that it has no record of making.
pub(crate) const ADOPTED: u8 = 16;
/// Some of its backups need the copies of format 2 that are at the mailbox.
pub(crate) const HEADLESS: u8 = 32;
/// Its tokens are stored after it.
const TOKENS: u8 = 64;
/// Another copy of the desk has made a backup, which this one doesn't serve.
pub(crate) const REFUSED: u8 = 128;

/// The public half of a new backup's recovery key.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Recovery(HybridKey);

#[derive(Debug, thiserror::Error)]
#[error(
    "this desk already leaves its keys for {} backups; run `lanternwire desk rotate \
     --cut-off-backups`, which ends that, and make a new one at once",
    Spares::MAX_BACKUPS
)]
pub struct TooManyBackups;

/// What a desk tells its future self about a tip, a reply or a thread.
#[derive(Clone, Copy)]
pub(crate) enum Mark {
    Shown,
    Deleted,
    Phone,
    Answered,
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

    /// The keys to put in a new backup. It gets later ones once [`DeskKeys::record`] has its key.
    pub fn back_up(&self, rng: &mut Rng) -> Result<(Self, Recovery), TooManyBackups> {
        let (mut copy, secret) = (self.clone(), Secret(rng.random()));
        let recovery = Recovery(public(&secret));
        copy.record(recovery.clone())?;
        copy.ring.recovery.push(secret);
        copy.ring.flags &= !TAKE_OVER;
        Ok((copy, recovery))
    }

    pub fn record(&mut self, backup: Recovery) -> Result<(), TooManyBackups> {
        if self.ring.backups().count() >= Spares::MAX_BACKUPS {
            return Err(TooManyBackups);
        }
        self.ring.backups.push(backup.0);
        self.ring.has_recorded = true;
        Ok(())
    }

    /// Asks for a new reading key. The old one goes on opening the tips that were sealed to it.
    pub fn rotate(&mut self) {
        self.ring.flags |= ROTATE;
        self.set_on_trial(false);
    }

    /// Rotates, and no backup made so far will get the new key or any later one.
    pub fn cut_off_backups(&mut self) {
        (self.ring.backups, self.ring.version_1_backups) = Default::default();
        self.ring.flags = (self.ring.flags | CUT_OFF) & !(ADOPTED | REFUSED | HEADLESS);
        self.rotate();
    }

    /// Lets the desk replace another desk's card, until it has seen its own at the mailbox.
    pub fn take_over(&mut self) {
        self.ring.flags |= TAKE_OVER;
        self.set_on_trial(false);
    }

    /// A desk on trial replaces no card, since the desk that was backed up would lack the new key.
    pub fn set_on_trial(&mut self, on: bool) {
        self.ring.flags = self.ring.flags & !ON_TRIAL | if on { ON_TRIAL } else { 0 };
    }

    pub fn is_on_trial(&self) -> bool {
        self.ring.flags & ON_TRIAL != 0
    }

    /// Whether it came from a backup, and may be older than the desk that signed the public card.
    pub(crate) fn is_from_a_backup(&self) -> bool {
        self.is_on_trial() || !self.ring.recovery.is_empty()
    }

    /// Whether it leaves its keys for a backup that it has no record of making.
    pub fn has_adopted(&self) -> bool {
        self.ring.flags & ADOPTED != 0
    }

    /// Whether it has seen a backup that only another copy of the desk can have made.
    pub fn has_refused(&self) -> bool {
        self.ring.flags & REFUSED != 0
    }

    /// After this, no copy of the desk made so far can add a backup. Call it once a day, when the
    /// mailbox has been heard.
    pub fn draw_token(&mut self, rng: &mut Rng) {
        let tokens = &mut self.ring.tokens;
        tokens.push(Secret(rng.random()));
        tokens.drain(..tokens.len().saturating_sub(spares::MAX_TOKENS));
        self.ring.flags |= TOKENS;
    }

    /// Whether it is only trying a backup of version 1. Its stand-ins for the other backups are not
    /// the real desk's, which would take them for a thief's.
    pub(crate) fn is_trying_version_1(&self) -> bool {
        self.is_on_trial() && self.has_chain() && !self.ring.has_recorded
    }

    pub(crate) fn is_taking_over(&self) -> bool {
        self.ring.flags & TAKE_OVER != 0
    }

    /// Call when the mailbox has this desk's card. Returns whether that changes anything.
    pub(crate) fn settle(&mut self) -> bool {
        let changes = self.is_taking_over() || !self.ring.recovery.is_empty();
        self.ring.recovery.clear();
        self.ring.flags &= !TAKE_OVER;
        changes
    }

    /// Whether it has the key that sources should be writing to. An older one comes back if the
    /// desk stops before it has published a card, or publishes it to replicas that know no other.
    /// Only a thief would sign a key for longer than its first card did.
    pub(crate) fn is_newest(&self, card: &NewsroomCard) -> bool {
        let lasts = |key: &&ReadingKey| key.terms.is_none_or(|terms| card.lapses <= terms.lapses);
        let newest = self.ring.reading.last().filter(lasts).and_then(ReadingKey::public);
        self.ring.flags & ROTATE == 0 && newest.as_ref() == Some(&card.reading_key)
    }

    /// Whether it has no key but the one that it was made with, which every backup has too.
    pub(crate) fn has_only_its_first(&self) -> bool {
        self.ring.reading.len() == 1
    }

    pub(crate) fn holds(&self, key: &HybridKey) -> bool {
        self.secret_of(key).is_some()
    }

    pub(crate) fn secret_of(&self, key: &HybridKey) -> Option<&Secret> {
        self.ring.reading.iter().rfind(|held| held.public().as_ref() == Some(key))?.seed()
    }

    /// The newest first.
    pub(crate) fn reading_secrets(&self) -> impl Iterator<Item = &Secret> {
        self.ring.reading.iter().rev().filter_map(ReadingKey::seed)
    }

    /// Notes what the card says, if this copy of the desk is older than its first card.
    pub(crate) fn note(&mut self, card: &NewsroomCard) -> bool {
        let unused = self.ring.reading.last_mut().filter(|key| key.terms.is_none());
        let key = unused.filter(|key| key.public().as_ref() == Some(&card.reading_key));
        let terms = Terms { lapses: card.lapses, work_bits: card.work_bits };
        key.map(|key| key.terms = Some(terms)).is_some()
    }

    /// An earlier release's tip, and the least work that its phone can have been asked for.
    pub(crate) fn open(
        &self,
        network: &Digest,
        mailbox: MailboxId,
        sealed: &[u8],
    ) -> Option<(Tip, u8)> {
        self.ring
            .reading
            .iter()
            .rev()
            .find_map(|key| Some((key.open(network, mailbox, sealed)?, key.asked())))
    }

    /// The pieces in those of the cells that any of its keys opens.
    pub(crate) fn open_cells(
        &self,
        (network, mailbox): (&Digest, MailboxId),
        mut cells: Vec<Cell>,
    ) -> Vec<Piece> {
        let mut pieces = Vec::new();
        for key in self.ring.reading.iter().rev().filter_map(ReadingKey::secret) {
            let mut opened = Cell::open_all(key, network, mailbox, &cells).into_iter();
            cells.retain(|_| opened.next().flatten().map(|piece| pieces.push(piece)).is_none());
        }
        pieces
    }

    /// The envelope, and the least work that its phone can have been asked for.
    pub(crate) fn open_envelope(
        &self,
        (network, mailbox): (&Digest, MailboxId),
        opener: &Piece,
    ) -> Option<(Envelope, u8)> {
        self.ring.reading.iter().rev().find_map(|key| {
            Some((Envelope::open(key.secret()?, network, mailbox, opener)?, key.asked()))
        })
    }

    /// Each key that opens cells, and a round before which none was sealed to it.
    pub(crate) fn first_uses(&self, params: &Params) -> impl Iterator<Item = (MixKey, Round)> {
        let life = 2 * params.keep_rounds + Schedule::SLICE_ROUNDS;
        self.ring.reading.iter().filter_map(move |key| {
            let issued = key.terms.map_or(Round(0), |terms| terms.lapses - life);
            Some((key.secret()?.curve().public(), issued))
        })
    }

    pub(crate) fn root_secret(&self) -> &Secret {
        &self.root
    }

    /// What may seal a file on the desk's disk, the best first: the one that the fewest backups have.
    pub(crate) fn local_secrets(&self) -> impl Iterator<Item = &Secret> {
        self.reading_secrets().chain([&self.root])
    }

    pub(crate) fn has_chain(&self) -> bool {
        self.ring.last_chained().is_some()
    }

    /// Looks for a tip's key far along the chain of version 1, and takes up the keys around it.
    /// `None` if it has no such chain.
    pub(crate) fn step_on(
        &mut self,
        network: &Digest,
        mailbox: MailboxId,
        sealed: &[u8],
    ) -> Option<bool> {
        let last = self.ring.last_chained()?.clone();
        let opens = |key| chained_key(key).open(network, mailbox, sealed).is_some();
        let Some(steps) = chain(&last).take(CHAIN_STEPS + 1).position(opens) else {
            return Some(false);
        };
        let near =
            chain(&last).take(steps + NEAR_STEPS + 1).skip(steps.saturating_sub(NEAR_STEPS).max(1));
        let reading = &mut self.ring.reading;
        let place = reading.iter().rposition(|key| key.seed().is_none())?;
        let terms = reading[place].terms;
        reading
            .splice(place + 1..place + 1, near.map(|key| ReadingKey { terms, ..chained_key(key) }));
        Some(true)
    }

    /// The key for a new card. The first was drawn with the desk, so that every copy has it.
    pub(crate) fn issue(&mut self, lapses: Round, work_bits: u8, rng: &mut Rng) -> HybridKey {
        let reading = &mut self.ring.reading;
        let unused = |key: &ReadingKey| key.terms.is_none() && key.public().is_some();
        if self.ring.flags & ROTATE != 0 || !reading.last().is_some_and(unused) {
            reading.push(ReadingKey::new(Secret(rng.random())));
            self.ring.tokens.clear();
        }
        self.ring.flags &= !(ROTATE | CUT_OFF);
        for key in reading.iter_mut() {
            key.terms.get_or_insert(Terms { lapses, work_bits });
        }
        reading.last().and_then(ReadingKey::public).expect("it was just made or checked")
    }

    /// Every reading key, sealed to each backup. Those of the copies `left` at the mailbox that are
    /// still needed come first, as far as there is room: in a take-over, `another` desk's.
    pub(crate) fn spares(
        &self,
        card: Digest,
        (left, another): (Option<&Spares>, Option<Digest>),
        rng: &mut Rng,
    ) -> Vec<Vec<u8>> {
        let (ring, plain) = (&self.ring, Zeroizing::new(codec::bare(&self.ring.reading)));
        let newest = ring.newest_seed().expect("the card's key is its newest");
        let by = (card, newest, &ring.tokens[..]);
        let own = ring.backups().map(|backup| spares::seal(by, backup, &plain, rng));
        let kept: Vec<&Vec<u8>> = match (left, another) {
            (Some(left), Some(card)) => spares::of_another(left, card, ring.backups()).collect(),
            (Some(left), None) if ring.flags & HEADLESS != 0 => spares::headless(left).collect(),
            _ => Vec::new(),
        };
        let room = Spares::MAX_BACKUPS.saturating_sub(ring.backups().count());
        kept.into_iter().take(room).cloned().chain(own).collect()
    }

    /// Whether every backup would find the card's key among these.
    pub(crate) fn are_spared(&self, spares: &Spares, card: Digest) -> bool {
        spares::serve(spares, card, self.ring.backups())
    }

    /// Returns whether it has gained keys, and whether it has learnt of backups. `are_news` if they
    /// have replaced its own while it was open.
    pub(crate) fn learn(&mut self, spares: &Spares, are_news: bool) -> (bool, bool) {
        (self.ring.recover(spares), self.ring.inherit(spares) | self.ring.adopt(spares, are_news))
    }

    /// Erases the keys whose cards lapsed over `rounds` ago. Says whether any went.
    pub(crate) fn erase(&mut self, now: Confirmed, rounds: u64, card: &HybridKey) -> bool {
        // The public card's stays, or a desk that had been away would take that card for another's.
        let (reading, oldest) = (&mut self.ring.reading, now.ago(rounds));
        let lapsed = |key: &mut ReadingKey| {
            key.terms.is_some_and(|terms| terms.lapses < oldest)
                && key.public().as_ref() != Some(card)
        };
        reading.extract_if(..reading.len().saturating_sub(1), lapsed).count() > 0
    }

    /// Keyed, so that a broken replica can't make a new tip pass for an old one.
    pub(crate) fn mark(&self, mark: Mark, tip: MessageId) -> MessageId {
        let digest = Digest::of("lanternwire/1/mark", &[&self.root.0, &[mark as u8], &tip.0]);
        MessageId(*digest.0.first_chunk().expect("16 of 32"))
    }
}

impl Ring {
    pub(crate) fn backups(&self) -> impl Iterator<Item = &HybridKey> {
        self.version_1_backups.iter().chain(&self.backups)
    }

    pub(crate) fn newest_seed(&self) -> Option<&Secret> {
        self.reading.last()?.seed()
    }

    pub(crate) fn last_chained(&self) -> Option<&MixSecret> {
        self.reading.iter().rev().find_map(|key| match &key.opener {
            Opener::Version1(key) => Some(key),
            Opener::Hybrid(_) => None,
        })
    }

    /// These may be a backup's keys, so they step on to those that its desk may have reached. Each
    /// gives a recovery key. A desk seals its spares to that of the newest key it had, which older
    /// backups can reach, and to that of the furthest, which newer ones can.
    fn from_version_1(held: Vec<(u32, MixSecret, Round)>) -> Self {
        let mut keys: Vec<Secret> =
            held.iter().map(|(_, key, _)| Secret(*key.as_bytes())).collect();
        let later = || held.last().into_iter().flat_map(|(_, newest, _)| chain(newest));
        let recovery =
            Vec::from_iter(later().take(1 + NEAR_STEPS).map(|key| chained_recovery(&key)));
        keys.extend(later().skip(1).take(NEAR_STEPS));
        Self {
            reading: keys.into_iter().map(chained_key).collect(),
            version_1_backups: recovery.first().map(public),
            backups: Vec::from_iter(
                later().nth(CHAIN_STEPS).map(|key| public(&chained_recovery(&key))),
            ),
            recovery,
            ..Self::default()
        }
    }
}

pub(crate) fn public(recovery: &Secret) -> HybridKey {
    HybridSecret::from_seed(recovery.0).public()
}

/// Version 1 stored the root and a list of keys that was never empty. An empty one now says that
/// the ring follows.
impl BorshSerialize for DeskKeys {
    fn serialize<W: io::Write>(&self, to: &mut W) -> io::Result<()> {
        (&self.root, 0u32, &self.ring).serialize(to)?;
        if self.ring.flags & TOKENS != 0 { self.ring.tokens.serialize(to) } else { Ok(()) }
    }
}

impl BorshDeserialize for DeskKeys {
    fn deserialize_reader<R: io::Read>(from: &mut R) -> io::Result<Self> {
        let (root, held): (Secret, Vec<_>) = BorshDeserialize::deserialize_reader(from)?;
        let mut ring = match held.is_empty() {
            true => Ring::deserialize_reader(from)?,
            false => Ring::from_version_1(held),
        };
        if ring.flags & TOKENS != 0 {
            ring.tokens = Vec::deserialize_reader(from)?;
        }
        Ok(Self { root, ring })
    }
}
