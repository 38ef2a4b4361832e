//! The names by which a phone fetches only what it lacks. See `docs/spec/phones.md`.
//!
//! A name follows from what it names, so a cache may keep the object for good. It proves nothing: all that
//! comes is checked by its signatures.

use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_crypto::{Digest, Signature};

use crate::{Bundle, KeyRing, MAX_MAILBOXES, Params, Roster, Round, codec};

/// A phone holds the next period's keys for this many rounds before it begins.
const ROUNDS_AHEAD: u64 = 256;

/// A phone that lacks more cards than this fetches all in one request.
const MOST_SINGLE_CARDS: usize = 8;

/// The first bytes of a digest.
pub type ObjectName = [u8; 8];

/// What a phone fetches by name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Object {
    /// For a holder of `base`. Answered by `Delta` from that or from epoch 0, or else by `Directory`.
    Directory { name: ObjectName, base: ObjectName },
    /// One period's keys, one card, or every card. Answered by `Keys`.
    Keys(ObjectName),
}

/// What a phone should hold now.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Catalogue {
    /// The running one.
    pub directory: ObjectName,
    pub ring: RingNames,
}

/// The part of a key ring that phones hold.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RingNames {
    /// For each period that has any keys.
    #[borsh(deserialize_with = "codec::at_most::<2, _, _>")]
    pub periods: Vec<ObjectName>,
    /// In order of mailbox.
    #[borsh(deserialize_with = "codec::at_most::<MAX_MAILBOXES, _, _>")]
    pub cards: Vec<ObjectName>,
}

impl Params {
    /// The periods whose keys a phone holds in `round`.
    pub fn phones_periods(&self, round: Round) -> RangeInclusive<u64> {
        self.key_period(round)..=self.key_period(round + ROUNDS_AHEAD.min(self.key_rounds))
    }
}

impl Roster {
    pub fn name(&self) -> ObjectName {
        shorten(self.digest())
    }
}

impl RingNames {
    /// What statuses and bulletins call the whole.
    pub fn name(&self) -> ObjectName {
        name_of("lanternwire/1/ring-names", self)
    }

    fn all_cards(&self) -> ObjectName {
        name_of("lanternwire/1/cards", &self.cards)
    }

    /// What a holder of `own` fetches to have all of these.
    pub fn beyond(&self, own: &Self) -> Vec<ObjectName> {
        let mut cards =
            Vec::from_iter(self.cards.iter().filter(|it| !own.cards.contains(it)).copied());
        if cards.len() > MOST_SINGLE_CARDS {
            cards = vec![self.all_cards()];
        }
        self.periods.iter().filter(|it| !own.periods.contains(it)).copied().chain(cards).collect()
    }
}

impl KeyRing {
    pub fn names(&self, periods: RangeInclusive<u64>) -> RingNames {
        RingNames {
            periods: periods.filter_map(|period| self.period_name(period)).collect(),
            cards: self.signed_cards().map(|card| signed_name(&[card.signature])).collect(),
        }
    }

    /// For every period that it holds.
    pub fn held_names(&self) -> RingNames {
        self.names(self.periods())
    }

    /// Of all that it holds but for what a ring with these names, for these periods, may lack.
    pub fn signatures_under(
        &self,
        names: &RingNames,
        periods: RangeInclusive<u64>,
    ) -> impl Iterator<Item = Signature> {
        let is_theirs = move |period: &u64| {
            !periods.contains(period)
                || self.period_name(*period).is_some_and(|name| names.periods.contains(&name))
        };
        let keys = self.periods().filter(is_theirs).flat_map(|period| self.signed_keys(period));
        let cards = self.signed_cards().map(|card| card.signature);
        let cards = cards.filter(|card| names.cards.contains(&signed_name(&[*card])));
        keys.map(|key| key.signature).chain(cards)
    }

    fn period_name(&self, period: u64) -> Option<ObjectName> {
        let signatures = Vec::from_iter(self.signed_keys(period).map(|key| key.signature));
        (!signatures.is_empty()).then(|| signed_name(&signatures))
    }

    /// Every object that [`Self::names`] leads to.
    pub fn objects(&self, periods: RangeInclusive<u64>) -> Vec<(ObjectName, Bundle)> {
        let names = self.names(periods.clone());
        let keys = periods.filter_map(|period| {
            let keys = self.signed_keys(period).cloned().collect();
            Some((self.period_name(period)?, Bundle { keys, cards: Vec::new() }))
        });
        let of_cards = |cards| Bundle { keys: Vec::new(), cards };
        let each = self.signed_cards().map(|card| of_cards(vec![card.clone()]));
        let all = (names.all_cards(), of_cards(self.signed_cards().cloned().collect()));
        keys.chain(names.cards.into_iter().zip(each)).chain([all]).collect()
    }
}

fn signed_name(signatures: &[Signature]) -> ObjectName {
    name_of("lanternwire/1/key-ring", &signatures)
}

fn name_of(label: &'static str, value: &impl BorshSerialize) -> ObjectName {
    shorten(Digest::of(label, &[&codec::bare(value)]))
}

fn shorten(digest: Digest) -> ObjectName {
    *digest.0.first_chunk().expect("a digest is longer")
}
