//! Mailbox keys and newsroom cards. Their owners sign them and they travel outside agreement, so
//! they go on rolling while an epoch runs over.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Read as _};
use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_crypto::{Digest, HybridKey, MixKey, NodeId, Rng, Signature};
use rand::seq::IteratorRandom;

use crate::{CardWords, DeskId, Directory, Generation, MailboxId, Round, Signed, Statement, codec};

/// A ring has the last period's, this one's and the next's.
const KEYS_A_MAILBOX: usize = 3;

crate::statements! {
    MailboxKey => "mailbox-key",
    NewsroomCard => "newsroom-card",
}

/// The key of a mailbox's layer for one period. A higher serial replaces a lower.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MailboxKey {
    pub network: Digest,
    pub mailbox: MailboxId,
    pub period: u64,
    pub serial: u32,
    pub key: LayerKey,
}

/// The key that a packet's last layer is sealed to.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LayerKey {
    Curve(MixKey),
    /// As earlier releases signed and stored it. Only its X25519 half is used.
    Former(Box<(MixKey, HybridKey)>),
}

/// How to write to a newsroom's desk. A higher generation replaces a lower, and then a higher serial.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NewsroomCard {
    pub network: Digest,
    pub mailbox: MailboxId,
    pub serial: u32,
    pub reading_key: HybridKey,
    pub lapses: Round,
    /// A first contact costs its sender about 2 to this power hashes.
    pub work_bits: u8,
    /// Cards of releases before 0.7.0 have none.
    pub annex: Option<CardAnnex>,
    /// Only stored cards of 0.6.0 have any, in place of an annex.
    pub desks: Vec<NodeId>,
    pub words: CardWords,
}

/// What a card says of its own desk, and of the newsroom's former ones.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CardAnnex {
    /// From this era on, no replica holds a former desk's table.
    pub sole_from: u64,
    /// `None` if the root key has signed the card itself.
    pub generation: Option<Generation>,
}

/// Keys and cards as they travel. A phone always fetches every newsroom's.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Bundle {
    pub keys: Vec<Signed<MailboxKey>>,
    pub cards: Vec<Signed<NewsroomCard>>,
}

/// Names a key or a card between servers, by its mailbox and ten bytes of its signature's scalar. So
/// only its owner could make another of that name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct KeyName(MailboxId, [u8; 10]);

/// Checked keys and cards: at most three keys and one card for each mailbox.
#[derive(Clone, Debug, Default)]
pub struct KeyRing {
    keys: BTreeMap<(MailboxId, u64), Signed<MailboxKey>>,
    cards: BTreeMap<MailboxId, Signed<NewsroomCard>>,
    /// The root key that has certified each card's desk.
    roots: BTreeMap<MailboxId, NodeId>,
}

impl LayerKey {
    /// Begins a [`Self::Curve`]. No X-Wing key does, since that would be a coefficient out of range.
    const MARK: [u8; 2] = [0xff; 2];

    pub fn curve(&self) -> &MixKey {
        match self {
            Self::Curve(key) => key,
            Self::Former(both) => &both.0,
        }
    }
}

impl BorshSerialize for LayerKey {
    fn serialize<W: io::Write>(&self, to: &mut W) -> io::Result<()> {
        match self {
            Self::Curve(key) => (Self::MARK, key).serialize(to),
            Self::Former(both) => both.1.serialize(to),
        }
    }
}

impl BorshDeserialize for LayerKey {
    fn deserialize_reader<R: io::Read>(from: &mut R) -> io::Result<Self> {
        match <[u8; 2]>::deserialize_reader(from)? {
            Self::MARK => MixKey::deserialize_reader(from).map(Self::Curve),
            first => HybridKey::deserialize_reader(&mut first.chain(from))
                .map(|key| Self::Former(Box::new((key.curve(), key)))),
        }
    }
}

impl NewsroomCard {
    pub const MAX_DESKS: usize = 16;

    pub fn generation(&self) -> Option<Generation> {
        self.annex.as_ref()?.generation
    }
}

impl Signed<NewsroomCard> {
    pub fn desk(&self) -> DeskId {
        DeskId { key: self.signer, generation: self.body.generation() }
    }
}

impl BorshSerialize for NewsroomCard {
    fn serialize<W: io::Write>(&self, to: &mut W) -> io::Result<()> {
        let Self { network, mailbox, serial, reading_key, lapses, work_bits, words, .. } = self;
        let desks = codec::Prefixed(self.annex.as_ref(), &self.desks);
        let terms = (*work_bits).min(!CardWords::FLAGS) | words.flags();
        (network, mailbox, serial, reading_key, lapses, terms, desks).serialize(to)?;
        words.write(to)
    }
}

impl BorshDeserialize for NewsroomCard {
    fn deserialize_reader<R: io::Read>(from: &mut R) -> io::Result<Self> {
        let (network, mailbox, serial, reading_key, lapses, terms): (_, _, _, _, _, u8) =
            BorshDeserialize::deserialize_reader(from)?;
        let codec::Prefixed(annex, desks) = BorshDeserialize::deserialize_reader(from)?;
        let (work_bits, words) =
            (terms & !CardWords::FLAGS, CardWords::read(terms & CardWords::FLAGS, from)?);
        Ok(Self { network, mailbox, serial, reading_key, lapses, work_bits, annex, desks, words })
    }
}

impl Bundle {
    pub fn signatures(&self) -> BTreeSet<Signature> {
        let cards = self.cards.iter().map(|card| card.signature);
        self.keys.iter().map(|key| key.signature).chain(cards).collect()
    }

    pub fn is_empty(&self) -> bool {
        self.keys.is_empty() && self.cards.is_empty()
    }

    /// As many as one mailbox has, at random.
    pub fn sample(self, rng: &mut Rng) -> Self {
        Self {
            keys: self.keys.into_iter().choose_multiple(rng, KEYS_A_MAILBOX),
            cards: self.cards.into_iter().choose_multiple(rng, 1),
        }
    }

    /// Cuts it to what so many mailboxes have.
    pub fn limit(&mut self, mailboxes: usize) {
        self.keys.truncate(KEYS_A_MAILBOX * mailboxes);
        self.cards.truncate(mailboxes);
    }
}

impl KeyRing {
    /// Takes what is new, current in `now` and signed by its owner, and forgets what no longer is.
    /// A newsroom's keys count only if its card's desk has signed them. Returns whether anything changed.
    pub fn merge(&mut self, bundle: Bundle, directory: &Directory, now: Round) -> bool {
        let (mut changed, mailboxes) =
            (self.disown_cards(directory), usize::from(directory.mailbox_count()));
        for card in bundle.cards.into_iter().take(mailboxes) {
            changed |= self.take_card(card, directory);
        }
        let period = directory.params.key_period(now);
        let current = |Signed { signer, body, .. }: &Signed<MailboxKey>| {
            let desk = self.cards.get(&body.mailbox).map(|card| card.signer);
            body.period.abs_diff(period) <= 1
                && desk.or_else(|| directory.mailbox_owner(body.mailbox)) == Some(*signer)
        };
        changed |= self.keys.extract_if(.., |_, key| !current(key)).count() > 0;
        for key in bundle.keys.into_iter().take(KEYS_A_MAILBOX * mailboxes) {
            if key.body.network == directory.network && current(&key) {
                let slot = (key.body.mailbox, key.body.period);
                changed |= offer(&mut self.keys, slot, key, |key| key.body.serial, |_| true);
            }
        }
        changed
    }

    fn take_card(&mut self, card: Signed<NewsroomCard>, directory: &Directory) -> bool {
        let mailbox = card.body.mailbox;
        let Some(root) = directory.mailbox_owner(mailbox) else { return false };
        let is_sound = |card: &Signed<NewsroomCard>| {
            card.body.network == directory.network
                && card.body.desks.len() <= NewsroomCard::MAX_DESKS
                && card.desk().is_certified_by(root)
        };
        let rank = |card: &Signed<NewsroomCard>| (card.desk().rank(), card.body.serial);
        let is_new = offer(&mut self.cards, mailbox, card, rank, is_sound);
        self.roots.extend(is_new.then_some((mailbox, root)));
        is_new
    }

    /// Forgets the cards of root keys that have been replaced. Returns whether there were any.
    pub fn disown_cards(&mut self, directory: &Directory) -> bool {
        let before = self.cards.len();
        self.roots.retain(|mailbox, root| directory.mailbox_owner(*mailbox) == Some(*root));
        self.cards.retain(|mailbox, _| self.roots.contains_key(mailbox));
        self.cards.len() != before
    }

    pub fn key(&self, mailbox: MailboxId, period: u64) -> Option<&MixKey> {
        self.keys.get(&(mailbox, period)).map(|key| key.body.key.curve())
    }

    /// From the first that it has a key for to the last.
    pub(crate) fn periods(&self) -> RangeInclusive<u64> {
        let all = || self.keys.keys().map(|(_, period)| *period);
        all().min().unwrap_or(0)..=all().max().unwrap_or(0)
    }

    /// In order of mailbox, as the cards are.
    pub(crate) fn signed_keys(&self, period: u64) -> impl Iterator<Item = &Signed<MailboxKey>> {
        self.keys.values().filter(move |key| key.body.period == period)
    }

    pub(crate) fn signed_cards(&self) -> impl Iterator<Item = &Signed<NewsroomCard>> {
        self.cards.values()
    }

    pub fn card(&self, mailbox: MailboxId) -> Option<&NewsroomCard> {
        self.cards.get(&mailbox).map(|card| &card.body)
    }

    pub fn bundle(&self) -> Bundle {
        Bundle {
            keys: self.keys.values().cloned().collect(),
            cards: self.cards.values().cloned().collect(),
        }
    }

    pub fn signatures(&self) -> impl Iterator<Item = Signature> {
        let keys = self.keys.values().map(|key| key.signature);
        keys.chain(self.cards.values().map(|card| card.signature))
    }

    /// As many as one mailbox has of the keys and cards whose signatures are not among these, if there are any.
    pub fn some_besides(&self, known: &BTreeSet<Signature>, rng: &mut Rng) -> Option<Bundle> {
        self.signatures().find(|one| !known.contains(one))?;
        let keys = self.keys.values().filter(|key| !known.contains(&key.signature)).cloned();
        let cards = self.cards.values().filter(|card| !known.contains(&card.signature)).cloned();
        Some(Bundle { keys: keys.collect(), cards: cards.collect() }.sample(rng))
    }

    /// The names of the keys and cards of these mailboxes, or with none given of all.
    pub fn key_names(&self, part: &[MailboxId]) -> Vec<KeyName> {
        let (keys, cards) = self.part(part);
        keys.map(name_of_key).chain(cards.map(name_of_card)).collect()
    }

    /// Those keys and cards of the same part whose names pass the test.
    pub fn select(&self, part: &[MailboxId], is_wanted: impl Fn(&KeyName) -> bool) -> Bundle {
        let (keys, cards) = self.part(part);
        Bundle {
            keys: keys.filter(|key| is_wanted(&name_of_key(key))).cloned().collect(),
            cards: cards.filter(|card| is_wanted(&name_of_card(card))).cloned().collect(),
        }
    }

    /// Equal for two rings that hold the same in this part.
    pub fn digest_of(&self, part: &[MailboxId]) -> Digest {
        Digest::of("lanternwire/2/key-ring", &[&codec::bare(&self.key_names(part))])
    }

    pub fn digest(&self) -> Digest {
        self.digest_of(&[])
    }

    fn part(
        &self,
        mailboxes: &[MailboxId],
    ) -> (impl Iterator<Item = &Signed<MailboxKey>>, impl Iterator<Item = &Signed<NewsroomCard>>)
    {
        let all = mailboxes.is_empty().then_some((MailboxId(0), MailboxId(u16::MAX)));
        let spans = mailboxes.iter().map(|one| (*one, *one)).chain(all);
        let keys = spans.clone().flat_map(|(from, to)| self.keys.range((from, 0)..=(to, u64::MAX)));
        let cards = spans.flat_map(|(from, to)| self.cards.range(from..=to));
        (keys.map(|(_, key)| key), cards.map(|(_, card)| card))
    }
}

fn name_of_key(key: &Signed<MailboxKey>) -> KeyName {
    KeyName::of(key.body.mailbox, &key.signature)
}

fn name_of_card(card: &Signed<NewsroomCard>) -> KeyName {
    KeyName::of(card.body.mailbox, &card.signature)
}

impl KeyName {
    /// The most that a ring has.
    pub const MOST: usize = (KEYS_A_MAILBOX + 1) * crate::MAX_MAILBOXES;

    fn of(mailbox: MailboxId, signature: &Signature) -> Self {
        Self(
            mailbox,
            *signature.0.last_chunk::<32>().and_then(|it| it.first_chunk()).expect("10 of 64"),
        )
    }
}

/// Keeps the higher rank. Ties go to the higher signature, so that every ring converges on one
/// key even if an owner signed two.
fn offer<K: Ord, T: Statement, R: Ord>(
    held: &mut BTreeMap<K, Signed<T>>,
    slot: K,
    new: Signed<T>,
    rank: impl Fn(&Signed<T>) -> R,
    is_sound: impl FnOnce(&Signed<T>) -> bool,
) -> bool {
    let rank = |one: &Signed<T>| (rank(one), one.signature);
    let better = held.get(&slot).is_none_or(|old| rank(&new) > rank(old))
        && is_sound(&new)
        && new.check().is_ok();
    if better {
        held.insert(slot, new);
    }
    better
}
