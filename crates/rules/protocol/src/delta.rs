//! A directory, told as its difference from one that the reader holds. See `docs/spec/phones.md`.
//!
//! A delta is believed in nothing: what it makes is checked like any other directory.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_crypto::MixKey;

use crate::{Certified, Directory, Epoch, HOPS, Holder, MAX_RELAYS, RelayEntry, Unplaced};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Delta {
    pub base: Epoch,
    /// The new directory without its relays. Its seats, newsrooms, holders and gateways are left out
    /// too, if they are the base's, and so are the base's charters.
    pub rest: Certified,
    /// Its cascades, place by place, and then its unplaced relays.
    #[borsh(deserialize_with = "crate::codec::at_most::<MAX_RELAYS, _, _>")]
    pub places: Vec<Places>,
}

/// The base's relays are numbered from 0, in the order of [`Directory::relays`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Places {
    Kept { first: u16, count: u8 },
    Rekeyed { place: u16, mix_key: MixKey },
    New(RelayEntry),
    Unplaced { first: u16, count: u8 },
    NewUnplaced(Unplaced),
}

impl Delta {
    pub fn between(base: &Directory, new: &Certified) -> Self {
        let mut rest = new.clone();
        let Directory { seats, newsrooms, cascades, unplaced, charters, holders, gateways, .. } =
            &mut rest.directory;
        charters.drain(..base.charters.len().min(charters.len()));
        if *seats == base.seats {
            seats.clear();
        }
        if *newsrooms == base.newsrooms {
            newsrooms.clear();
        }
        if *holders == base.holders {
            holders.clear();
        }
        if *gateways == base.gateways {
            gateways.clear();
        }
        let numbered = base.relays().zip(0..=u16::MAX);
        let known: BTreeMap<_, _> = numbered.map(|((id, at), place)| (id, (at, place))).collect();
        let find = |id, endpoint| Some(known.get(&id).filter(|(was, _)| **was == endpoint)?.1);
        let key = |place: u16| Some(base.cascades.as_flattened().get(usize::from(place))?.mix_key);
        let placed = std::mem::take(cascades).into_iter().flatten().map(|relay| {
            match find(relay.id, relay.endpoint.clone()) {
                None => Places::New(relay),
                Some(first) if key(first) == Some(relay.mix_key) => {
                    Places::Kept { first, count: 1 }
                }
                Some(place) => Places::Rekeyed { place, mix_key: relay.mix_key },
            }
        });
        let unplaced = std::mem::take(unplaced).into_iter().map(|relay| {
            match find(relay.id, relay.endpoint.clone()) {
                None => Places::NewUnplaced(relay),
                Some(first) => Places::Unplaced { first, count: 1 },
            }
        });
        let mut places: Vec<_> = placed.chain(unplaced).collect();
        places.dedup_by(|next, run| run.takes_in(next));
        Self { base: base.epoch, rest, places }
    }

    /// What is yet to be [verified](Certified::verify). `None` if it names a relay that the base
    /// lacks, doesn't make whole cascades, or lists more than [`MAX_RELAYS`] relays.
    pub fn apply(self, base: &Directory) -> Option<Certified> {
        let known: Vec<_> = base.relays().collect();
        let (mut placed, mut unplaced) = (Vec::new(), Vec::new());
        for places in self.places {
            match places {
                Places::Kept { first, count } => {
                    let run = base.cascades.as_flattened().get(first.into()..)?;
                    placed.extend_from_slice(run.get(..count.into())?);
                }
                Places::Rekeyed { place, mix_key } => {
                    let (id, endpoint) = *known.get(usize::from(place))?;
                    placed.push(RelayEntry { id, mix_key, endpoint: endpoint.clone() });
                }
                Places::New(relay) => placed.push(relay),
                Places::Unplaced { first, count } => {
                    let run = known.get(first.into()..)?.get(..count.into())?.iter();
                    unplaced.extend(run.map(|&(id, at)| Unplaced { id, endpoint: at.clone() }));
                }
                Places::NewUnplaced(relay) => unplaced.push(relay),
            }
            if placed.len() + unplaced.len() > MAX_RELAYS {
                return None;
            }
        }
        let (cascades, []) = placed.as_chunks::<HOPS>() else { return None };
        let mut new = self.rest;
        (new.directory.cascades, new.directory.unplaced) = (cascades.to_vec(), unplaced);
        if new.directory.seats.is_empty() {
            new.directory.seats.clone_from(&base.seats);
        }
        new.directory.charters.splice(..0, base.charters.iter().cloned());
        if new.directory.holders.is_empty() {
            new.directory.holders.clone_from(&base.holders);
        }
        // No signature covers them under earlier rules.
        if new.directory.gateways.is_empty() && new.directory.params.rules.has_sixth_layout() {
            new.directory.gateways.clone_from(&base.gateways);
        }
        let Directory { params, holders, .. } = &new.directory;
        let has_none = params.rules.has_fifth_layout()
            && holders.iter().all(|one| one.kind() != Holder::Newsroom);
        if new.directory.newsrooms.is_empty() && !has_none {
            new.directory.newsrooms.clone_from(&base.newsrooms);
        }
        if !new.directory.params.rules.has_fifth_layout() {
            let Directory { seats, newsrooms, holders, .. } = &mut new.directory;
            *holders = Holder::in_order(seats.len(), newsrooms.len());
        }
        Some(new)
    }
}

impl Places {
    /// Lengthens this run by `next`, a run of one, if that follows on.
    fn takes_in(&mut self, next: &Self) -> bool {
        let ((Self::Kept { first, count }, Self::Kept { first: next, .. })
        | (Self::Unplaced { first, count }, Self::Unplaced { first: next, .. })) = (self, next)
        else {
            return false;
        };
        let follows = *count < u8::MAX && first.checked_add((*count).into()) == Some(*next);
        *count += u8::from(follows);
        follows
    }
}
