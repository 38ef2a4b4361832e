//! A newsroom's secrets.
//!
//! A desk signs with a key that the root has certified for one generation, and never stores the root.
//! One from before 0.7.0 signs with the root itself, until it begins a generation.
//!
//! Each reading key is drawn at random, so a copy of the desk opens no tip that is sealed to a later
//! one. With each new card, the desk seals its spare keys to the newsroom's offline recovery key, and
//! to a key that each backup alone holds. It keeps the public halves, and drops a backup's at a cut-off.

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_crypto::{
    Digest, HybridKey, HybridSecret, Identity, MixKey, MixSecret, NodeId, Rng, Secret,
};
use lanternwire_follower::Confirmed;
use lanternwire_message::envelope::{Envelope, Piece};
use lanternwire_message::{Cell, MessageId, Tip};
use lanternwire_post::fencing::Count;
use lanternwire_post::papers::{Papers, Spares};
use lanternwire_protocol::{
    DeskId, Generation, MailboxId, NewsroomCard, Params, Round, Schedule, codec,
};
use rand::Rng as _;
use zeroize::Zeroizing;

use crate::earlier::{CHAIN_STEPS, NEAR_STEPS, chain, chained_key, chained_recovery};
use crate::reading::{Opener, ReadingKey, Terms};
use crate::spares;

#[derive(Clone, Debug)]
pub struct DeskKeys {
    pub(crate) identity: Identity,
    pub(crate) root: NodeId,
    pub(crate) generation: Option<Generation>,
    /// These two follow from the root, so every generation has them. They seal its notes and key its
    /// marks, and name its test tips.
    pub(crate) memory: Secret,
    pub(crate) canary: Secret,
    /// That of its last fencing token.
    pub(crate) count: Count,
    /// Its next token is to outrank any other copy's.
    pub(crate) displaces: bool,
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
    /// The public half of the newsroom's recovery key.
    #[borsh(skip)]
    pub(crate) offline: Option<HybridKey>,
    /// A backup has been recorded since its last token. A copy from before that must find itself left behind.
    #[borsh(skip)]
    pub(crate) has_recorded: bool,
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

/// The keys that a newsroom keeps away from its desk.
#[derive(Clone, Debug)]
pub struct Offline {
    pub root: Identity,
    pub recovery: Option<Secret>,
}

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
    /// For a newsroom's first desk. It has no recovery key until [`DeskKeys::with_recovery_key`].
    pub fn generate(root: &Identity, rng: &mut Rng) -> Self {
        let reading = vec![ReadingKey::new(Secret(rng.random()))];
        let mut keys = Self::holding_root(root, Ring { reading, ..Ring::default() });
        keys.certify(root, 0, Identity::generate(rng));
        keys
    }

    pub fn with_recovery_key(mut self, recovery: &Secret) -> Self {
        self.ring.offline = Some(public(recovery));
        self
    }

    /// Keys that the root alone restores, as if it were a backup that is put to use. For tests.
    pub fn from_root(root: &Identity) -> Self {
        let recovery = derive("lanternwire/1/root-recovery-key", root);
        let ring = Ring {
            reading: vec![ReadingKey::new(derive("lanternwire/1/first-reading-key", root))],
            backups: vec![public(&recovery)],
            recovery: vec![recovery],
            ..Ring::default()
        };
        let mut keys = Self { displaces: true, ..Self::holding_root(root, ring) };
        keys.certify(root, 0, Identity::from_seed(derive("lanternwire/1/first-desk-key", root).0));
        keys
    }

    pub(crate) fn holding_root(root: &Identity, ring: Ring) -> Self {
        Self {
            identity: root.clone(),
            root: root.id(),
            generation: None,
            memory: derive("lanternwire/1/desk-memory", root),
            canary: derive("lanternwire/1/canary", root),
            count: Count::default(),
            displaces: false,
            ring,
        }
    }

    fn certify(&mut self, root: &Identity, number: u32, desk: Identity) {
        self.generation = Some(Generation::certify(root, number, desk.id()));
        (self.identity, self.count) = (desk, Count::default());
    }

    /// Begins a generation above any in these papers, with the reading keys that the recovery key opens
    /// there. It goes by the round too, so that it outranks one which the whole network has lost.
    pub(crate) fn succeed(
        &mut self,
        Offline { root, recovery }: &Offline,
        (papers, now): (&Papers, Round),
        rng: &mut Rng,
    ) {
        let known = papers.desk().and_then(DeskId::number).max(self.id().number()).unwrap_or(0);
        let number = known.saturating_add(1).max(now.0.try_into().unwrap_or(0));
        self.certify(root, number, Identity::generate(rng));
        if let Some(recovery) = recovery {
            self.ring.recovery = vec![recovery.clone()];
            papers.spares.iter().for_each(|spares| _ = self.ring.recover(&spares.body));
        }
        (self.ring.offline, self.ring.recovery) = (recovery.as_ref().map(public), Vec::new());
        self.cut_off_backups();
        self.take_over();
    }

    /// Signs all that the desk says, and names it on its links.
    pub fn identity(&self) -> &Identity {
        &self.identity
    }

    pub fn id(&self) -> DeskId {
        DeskId { key: self.identity.id(), generation: self.generation }
    }

    pub fn root(&self) -> NodeId {
        self.root
    }

    /// Whether it is from before 0.7.0, and has yet to begin a generation.
    pub fn holds_root(&self) -> bool {
        self.generation.is_none()
    }

    pub fn has_recovery_key(&self) -> bool {
        self.ring.offline.is_some()
    }

    /// The secret of the conversation in which it sends itself test tips.
    pub fn canary(&self) -> &Secret {
        &self.canary
    }

    /// The keys to put in a new backup. It gets later ones once [`DeskKeys::record`] has its key.
    pub fn back_up(&self, rng: &mut Rng) -> Result<(Self, Recovery), TooManyBackups> {
        let (mut copy, secret) = (self.clone(), Secret(rng.random()));
        let recovery = Recovery(public(&secret));
        copy.record(recovery.clone())?;
        copy.ring.recovery.push(secret);
        (copy.ring.flags, copy.displaces) = (copy.ring.flags & !TAKE_OVER, false);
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
        self.ring.flags = (self.ring.flags | CUT_OFF) & !(ADOPTED | HEADLESS);
        self.rotate();
    }

    /// Displaces every other copy of this generation's desk. It may replace a card whose key it lacks,
    /// until it has seen its own at the mailbox.
    pub fn take_over(&mut self) {
        (self.ring.flags, self.displaces) = (self.ring.flags | TAKE_OVER, true);
        self.set_on_trial(false);
    }

    /// A desk on trial only reads. The end of its trial displaces the desk that was backed up.
    pub fn set_on_trial(&mut self, on: bool) {
        self.displaces = !on && (self.displaces || self.is_on_trial());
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

    /// The root key, while it has that. Earlier releases sealed their notes and keyed their marks with it.
    fn former_memory(&self) -> Option<Secret> {
        self.holds_root().then(|| Secret(*self.identity.seed()))
    }

    /// What its owner keys pseudonyms with. It changes only as the root key leaves the desk.
    pub fn naming_secret(&self) -> Secret {
        self.former_memory().unwrap_or_else(|| self.memory.clone())
    }

    /// What a note may be sealed under.
    pub(crate) fn memories(&self) -> impl Iterator<Item = Secret> {
        [self.memory.clone()].into_iter().chain(self.former_memory())
    }

    /// What may seal a file on the desk's disk, the best first: the one that the fewest backups have.
    pub(crate) fn local_secrets(&self) -> impl Iterator<Item = Secret> {
        self.reading_secrets().cloned().chain(self.memories())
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
        }
        self.ring.flags &= !(ROTATE | CUT_OFF);
        for key in reading.iter_mut() {
            key.terms.get_or_insert(Terms { lapses, work_bits });
        }
        reading.last().and_then(ReadingKey::public).expect("it was just made or checked")
    }

    /// Every reading key, sealed to the recovery key and each backup. Those of the copies `left` at the mailbox that are
    /// still needed come first, as far as there is room: in a take-over, `another` desk's.
    pub(crate) fn spares(
        &self,
        card: Digest,
        (left, another): (Option<&Spares>, Option<Digest>),
        rng: &mut Rng,
    ) -> Vec<Vec<u8>> {
        let (ring, plain) = (&self.ring, Zeroizing::new(codec::bare(&self.ring.reading)));
        let own = ring.heirs().map(|heir| spares::seal(card, heir, &plain, rng));
        let kept: Vec<&Vec<u8>> = match (left, another) {
            (Some(left), Some(card)) => spares::of_another(left, card, ring.backups()).collect(),
            (Some(left), None) if ring.flags & HEADLESS != 0 => spares::headless(left).collect(),
            _ => Vec::new(),
        };
        let room = Spares::MAX_COPIES.saturating_sub(ring.heirs().count());
        kept.into_iter().take(room).cloned().chain(own).collect()
    }

    /// Whether the recovery key and every backup would find the card's key among these.
    pub(crate) fn are_spared(&self, spares: &Spares, card: Digest) -> bool {
        spares::serve(spares, card, self.ring.heirs())
    }

    /// Returns whether it has gained keys, and whether it has learnt of backups.
    pub(crate) fn learn(&mut self, spares: &Spares) -> (bool, bool) {
        (self.ring.recover(spares), self.ring.inherit(spares))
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
        mark.under(&self.memory, tip)
    }

    /// That, and the same as an earlier release made it.
    pub(crate) fn marks(&self, mark: Mark, tip: MessageId) -> impl Iterator<Item = MessageId> {
        self.memories().map(move |memory| mark.under(&memory, tip))
    }
}

impl Mark {
    fn under(self, memory: &Secret, tip: MessageId) -> MessageId {
        let digest = Digest::of("lanternwire/1/mark", &[&memory.0, &[self as u8], &tip.0]);
        MessageId(*digest.0.first_chunk().expect("16 of 32"))
    }
}

impl Ring {
    /// All that its spares are sealed to.
    fn heirs(&self) -> impl Iterator<Item = &HybridKey> {
        self.offline.iter().chain(self.backups())
    }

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
    pub(crate) fn from_version_1(held: Vec<(u32, MixSecret, Round)>) -> Self {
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

fn derive(label: &'static str, root: &Identity) -> Secret {
    Secret(Digest::of(label, &[root.seed()]).0)
}
