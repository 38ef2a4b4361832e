//! Founding a coalition by passing public files, so that no machine holds two authorities' keys.
//!
//! Each authority publishes a [`Card`]. Each then deals a secret of its own to all, with a
//! commitment that lets every share be checked (Pedersen's key generation). The beacon's key is the
//! sum of those secrets, which nobody ever holds. Each signs the genesis only once its own shares
//! check, so a bad dealer can stop the ceremony, by name, but can't weaken the key.

use std::collections::BTreeSet;

use blsttc::poly::{Commitment, Poly};
use blsttc::{Fr, PK_SIZE, PublicKeySet, SecretKeyShare};
use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_crypto::{MixKey, MixSecret, Rng, Secret, hpke};
use lanternwire_protocol::{
    BadParam, Digest, Genesis, Identity, MAX_AUTHORITIES, NodeId, Params, Seat, Signed, codec,
};
use rand::SeedableRng;

use crate::beacon::{self, BeaconShare};

lanternwire_protocol::statements! {
    Card => "ceremony-card",
    Deal => "ceremony-deal",
}

/// What the founders settle before any keys are made.
#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    serde::Serialize,
    serde::Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Charter {
    pub name: String,
    /// When round 0 begins, in milliseconds since 1970.
    pub start_ms: u64,
    #[serde(default)]
    pub params: Params,
}

/// One founder, signed by its root.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Card {
    pub seat: Signed<Seat>,
    /// Its shares are sealed to this key.
    pub sealing_key: MixKey,
}

/// One founder's secret, shared out. It repeats what the dealer took the ceremony to be.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Deal {
    charter: Charter,
    cards: Digest,
    commitment: Vec<u8>,
    /// Sealed, in order of seat.
    shares: Vec<Vec<u8>>,
}

/// A charter and its founders' cards, checked and in order of name.
pub struct Ceremony {
    charter: Charter,
    cards: Vec<Signed<Card>>,
}

#[derive(Debug, thiserror::Error)]
pub enum BadCeremony {
    #[error("the charter is wrong: {0}")]
    Param(#[from] BadParam),
    #[error("a coalition needs 1 to {MAX_AUTHORITIES} authorities, and {0} have joined")]
    Size(usize),
    #[error("the card of {0:?} is not signed by its root key; have it join again")]
    Forged(String),
    #[error("two cards have the name or the root key of {0:?}; remove one")]
    Twice(String),
    #[error("{0:?} gave an address that is malformed or another founder's; have it join again")]
    Address(String),
    #[error("no card has this root key; join first, or use the right key folder")]
    Stranger,
    #[error("{0:?} has not dealt; wait for its file")]
    NoDeal(String),
    #[error("{dealer:?} dealt for another ceremony: {what} differs; settle it and deal again")]
    Differs { dealer: String, what: String },
    #[error("{0:?} dealt a share that doesn't match its commitment; start again without it")]
    BadDeal(String),
}

impl Card {
    pub fn sign(seat: Seat, root: &Identity) -> Signed<Self> {
        let card =
            Self { seat: Signed::new(seat, root), sealing_key: sealing_secret(root).public() };
        Signed::new(card, root)
    }
}

impl Ceremony {
    pub fn new(charter: Charter, mut cards: Vec<Signed<Card>>) -> Result<Self, BadCeremony> {
        charter.params.check()?;
        if !(1..=MAX_AUTHORITIES).contains(&cards.len()) {
            return Err(BadCeremony::Size(cards.len()));
        }
        cards.sort_by_key(name);
        let mut addresses = BTreeSet::new();
        for (index, card) in cards.iter().enumerate() {
            if card.check().is_err() || card.body.seat.check_from(card.signer).is_err() {
                return Err(BadCeremony::Forged(name(card)));
            }
            if cards[..index].iter().any(|one| one.signer == card.signer || name(one) == name(card))
            {
                return Err(BadCeremony::Twice(name(card)));
            }
            let Seat { authority_address, witness_address, .. } = &card.body.seat.body;
            let own = [
                authority_address.clone(),
                witness_address.peers.clone(),
                witness_address.public(),
            ];
            if !own.into_iter().all(|one| one.is_well_formed() && addresses.insert(one)) {
                return Err(BadCeremony::Address(name(card)));
            }
        }
        Ok(Self { charter, cards })
    }

    pub fn charter(&self) -> &Charter {
        &self.charter
    }

    pub fn seats(&self) -> impl Iterator<Item = &Signed<Seat>> {
        self.cards.iter().map(|card| &card.body.seat)
    }

    /// The same root and ceremony always give the same deal, so the step can be run again.
    pub fn deal(&self, root: &Identity) -> Result<Signed<Deal>, BadCeremony> {
        self.seat_of(root.id())?;
        let context = codec::bare(&(&self.charter, self.cards_digest()));
        let mut rng =
            Rng::from_seed(Digest::of("lanternwire/1/dealing", &[root.seed(), &context]).0);
        let secret = beacon::deal(self.draft().quorum(), &mut rng);
        let seal = |(seat, card): (usize, &Signed<Card>)| {
            let share = Secret(secret.secret_key_share(seat).to_bytes());
            hpke::seal(&card.body.sealing_key, &self.sealing_info(root.id()), &share.0, &mut rng)
        };
        let deal = Deal {
            charter: self.charter.clone(),
            cards: self.cards_digest(),
            commitment: secret.public_keys().to_bytes(),
            shares: self.cards.iter().enumerate().map(seal).collect(),
        };
        Ok(Signed::new(deal, root))
    }

    /// Checks every founder's deal. Gives the genesis to sign, and this founder's share of its key.
    pub fn conclude(
        &self,
        deals: &[Signed<Deal>],
        root: &Identity,
    ) -> Result<(Genesis, BeaconShare), BadCeremony> {
        let seat = self.seat_of(root.id())?;
        let mut key = Poly::zero().commitment();
        let mut share = Fr::from(0);
        for card in &self.cards {
            let deal = deals.iter().find(|deal| deal.check_from(card.signer).is_ok());
            let deal = deal.ok_or_else(|| BadCeremony::NoDeal(name(card)))?;
            if let Some(what) = self.difference(&deal.body) {
                return Err(BadCeremony::Differs { dealer: name(card), what });
            }
            let (commitment, part) =
                self.open(deal, seat, root).ok_or_else(|| BadCeremony::BadDeal(name(card)))?;
            key += commitment;
            share += part;
        }
        let share = BeaconShare::new(seat as u8, &SecretKeyShare::from_mut(&mut share));
        Ok((Genesis { beacon: key.to_bytes(), ..self.draft() }, share))
    }

    fn open(&self, deal: &Signed<Deal>, seat: usize, root: &Identity) -> Option<(Commitment, Fr)> {
        let Deal { commitment, shares, .. } = &deal.body;
        // A longer commitment would raise the threshold.
        if commitment.len() != self.draft().quorum() * PK_SIZE {
            return None;
        }
        let commitment = Commitment::from_bytes(commitment.clone()).ok()?;
        let info = self.sealing_info(deal.signer);
        let part = hpke::open(&sealing_secret(root), &info, shares.get(seat)?)?;
        let part = Secret(part.try_into().ok()?);
        let promised = PublicKeySet::from(commitment.clone()).public_key_share(seat);
        let kept = SecretKeyShare::from_bytes(part.0).ok()?.public_key_share() == promised;
        Some((commitment, Option::from(Fr::from_bytes_be(&part.0)).filter(|_| kept)?))
    }

    fn difference(&self, deal: &Deal) -> Option<String> {
        let fields = |charter: &Charter| {
            let mut fields = serde_json::json!(charter.params);
            fields["name"] = charter.name.clone().into();
            fields["start_ms"] = charter.start_ms.into();
            fields
        };
        let (ours, theirs) = (fields(&self.charter), fields(&deal.charter));
        let differing = ours.as_object()?.iter().find(|(key, value)| theirs[key] != **value);
        let field =
            differing.map(|(key, value)| format!("{key} ({} there, {value} here)", theirs[key]));
        field.or_else(|| (deal.cards != self.cards_digest()).then(|| "the set of cards".to_owned()))
    }

    /// Relays and newsrooms join once the network runs.
    fn draft(&self) -> Genesis {
        Genesis {
            name: self.charter.name.clone(),
            start_ms: self.charter.start_ms,
            params: self.charter.params,
            seats: self.seats().cloned().collect(),
            beacon: Vec::new(),
            newsrooms: Vec::new(),
            relays: Vec::new(),
        }
    }

    fn seat_of(&self, root: NodeId) -> Result<usize, BadCeremony> {
        self.cards.iter().position(|card| card.signer == root).ok_or(BadCeremony::Stranger)
    }

    fn cards_digest(&self) -> Digest {
        Digest::of("lanternwire/1/ceremony-cards", &[&codec::bare(&self.cards)])
    }

    fn sealing_info(&self, dealer: NodeId) -> [u8; 32] {
        Digest::of("lanternwire/1/ceremony-share", &[&self.cards_digest().0, &dealer.0]).0
    }
}

fn name(card: &Signed<Card>) -> String {
    card.body.seat.body.name.clone()
}

fn sealing_secret(root: &Identity) -> MixSecret {
    MixSecret::from_bytes(Digest::of("lanternwire/1/ceremony-key", &[root.seed()]).0)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use lanternwire_protocol::{Epoch, SignedGenesis};

    use super::*;
    use crate::{Beacon, Coalition, Spec};

    fn founders() -> (Ceremony, Vec<Identity>, Vec<Signed<Deal>>) {
        let spec = Spec::named(Params::default(), 9, 0, 0);
        let made = Coalition::generate(spec, &mut Rng::seed_from_u64(1)).unwrap();
        let roots: Vec<_> = made.authorities.iter().map(|keys| keys.root.clone()).collect();
        let seats = made.network.seats.iter().zip(&roots);
        let cards = seats.map(|(seat, root)| Card::sign(seat.body.clone(), root)).collect();
        let charter = Charter { name: "Test".into(), start_ms: 0, params: Params::default() };
        let ceremony = Ceremony::new(charter, cards).unwrap();
        let deals = roots.iter().map(|root| ceremony.deal(root).unwrap()).collect();
        (ceremony, roots, deals)
    }

    #[test]
    fn any_quorum_of_dealt_shares_makes_the_same_seed_and_fewer_make_none() {
        let (ceremony, roots, deals) = founders();
        let ends: Vec<_> =
            roots.iter().map(|root| ceremony.conclude(&deals, root).unwrap()).collect();
        let signatures = roots.iter().zip(&ends).map(|(root, end)| root.sign(&end.0.digest()));
        let signed = SignedGenesis { genesis: ends[0].0.clone(), signatures: signatures.collect() };
        let beacon = Beacon::of(&signed.verify().unwrap()).unwrap();
        let parts = |seats: std::ops::Range<usize>, epoch| -> BTreeMap<_, _> {
            ends[seats].iter().map(|(_, share)| (share.seat, beacon.sign(share, epoch))).collect()
        };
        let seed = beacon.combine(Epoch(1), &mut parts(0..6, Epoch(1))).unwrap();
        assert_eq!(beacon.combine(Epoch(1), &mut parts(3..9, Epoch(1))), Some(seed));
        assert_eq!(beacon.combine(Epoch(1), &mut parts(0..5, Epoch(1))), None);
        assert!(!beacon.verify(Epoch(2), &seed));

        let mut with_liars = parts(2..8, Epoch(1));
        with_liars.extend(parts(0..2, Epoch(2)));
        assert_eq!(beacon.combine(Epoch(1), &mut with_liars), Some(seed));
    }

    #[test]
    fn two_founders_can_not_share_an_address() {
        let (Ceremony { charter, mut cards }, roots, _) = founders();
        let authority_address = cards[0].body.seat.body.authority_address.clone();
        cards[4] =
            Card::sign(Seat { authority_address, ..cards[4].body.seat.body.clone() }, &roots[4]);
        let refused = Ceremony::new(charter, cards).err();
        assert!(matches!(refused, Some(BadCeremony::Address(name)) if name == "Authority 4"));
    }

    #[test]
    fn a_bad_dealer_and_a_differing_parameter_are_named() {
        let (ceremony, roots, deals) = founders();
        let failure = |alter: &dyn Fn(&mut Deal)| {
            let mut deals = deals.clone();
            alter(&mut deals[4].body);
            deals[4] = Signed::new(deals[4].body.clone(), &roots[4]);
            ceremony.conclude(&deals, &roots[0]).unwrap_err().to_string()
        };
        let stolen = failure(&|deal| deal.commitment.clone_from(&deals[1].body.commitment));
        assert!(stolen.starts_with("\"Authority 4\" dealt a share that doesn't match"));
        let slower = failure(&|deal| deal.charter.params.round_ms = 8000);
        assert!(slower.contains("round_ms (8000 there, 4000 here) differs"), "{slower}");
    }
}
