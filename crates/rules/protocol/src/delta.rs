//! A directory, told as its difference from one that the reader holds. See `docs/spec/phones.md`.
//!
//! A delta is believed in nothing: what it makes is checked like any other directory.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_crypto::MixKey;

use crate::{Certified, Directory, Epoch, HOPS, MAX_RELAYS, RelayEntry};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Delta {
    pub base: Epoch,
    /// The new directory without its cascades. Its seats and newsrooms are left out too, if they
    /// are the base's.
    pub rest: Certified,
    /// Its cascades, place by place.
    #[borsh(deserialize_with = "crate::codec::at_most::<MAX_RELAYS, _, _>")]
    pub places: Vec<Places>,
}

/// The base's places are numbered from 0, cascade by cascade.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Places {
    Kept { first: u16, count: u8 },
    Rekeyed { place: u16, mix_key: MixKey },
    New(RelayEntry),
}

impl Delta {
    pub fn between(base: &Directory, new: &Certified) -> Self {
        let mut rest = new.clone();
        let Directory { seats, newsrooms, cascades, .. } = &mut rest.directory;
        if *seats == base.seats {
            seats.clear();
        }
        if *newsrooms == base.newsrooms {
            newsrooms.clear();
        }
        let numbered = base.cascades.iter().flatten().zip(0..=u16::MAX);
        let known: BTreeMap<_, _> = numbered.map(|(relay, at)| (relay.id, (relay, at))).collect();
        let mut places = Vec::new();
        for relay in std::mem::take(cascades).into_iter().flatten() {
            let was = known.get(&relay.id).filter(|(was, _)| was.endpoint == relay.endpoint);
            match (was, places.last_mut()) {
                (None, _) => places.push(Places::New(relay)),
                (Some(&(was, place)), _) if was.mix_key != relay.mix_key => {
                    places.push(Places::Rekeyed { place, mix_key: relay.mix_key });
                }
                (Some((_, place)), Some(Places::Kept { first, count }))
                    if *count < u8::MAX && first.checked_add((*count).into()) == Some(*place) =>
                {
                    *count += 1;
                }
                (Some(&(_, first)), _) => places.push(Places::Kept { first, count: 1 }),
            }
        }
        Self { base: base.epoch, rest, places }
    }

    /// What is yet to be [verified](Certified::verify). `None` if it names a place that the base
    /// lacks, or doesn't make whole cascades of at most [`MAX_RELAYS`] relays.
    pub fn apply(self, base: &Directory) -> Option<Certified> {
        let (known, mut relays) = (base.cascades.as_flattened(), Vec::new());
        for places in self.places {
            match places {
                Places::Kept { first, count } => {
                    relays.extend_from_slice(known.get(first.into()..)?.get(..count.into())?);
                }
                Places::Rekeyed { place, mix_key } => {
                    relays.push(RelayEntry { mix_key, ..known.get(usize::from(place))?.clone() });
                }
                Places::New(relay) => relays.push(relay),
            }
            if relays.len() > MAX_RELAYS {
                return None;
            }
        }
        let (cascades, []) = relays.as_chunks::<HOPS>() else { return None };
        let mut new = self.rest;
        new.directory.cascades = cascades.to_vec();
        if new.directory.seats.is_empty() {
            new.directory.seats.clone_from(&base.seats);
        }
        if new.directory.newsrooms.is_empty() {
            new.directory.newsrooms.clone_from(&base.newsrooms);
        }
        Some(new)
    }
}
