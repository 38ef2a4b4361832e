//! Founding a coalition by passing public files, so that no machine holds two authorities' keys.
//!
//! Each authority publishes a [`Card`]. Each then deals a secret of its own to all, with a
//! commitment that lets every share be checked (Pedersen's key generation). The beacon's key is the
//! sum of those secrets, which nobody ever holds. Each signs the genesis only once its own shares
//! check, and every dealer has proved that it knows its own secret. So a bad dealer can stop the
//! ceremony, by name, but can't cancel the others' secrets with its own.

#[cfg(test)]
mod tests;

use std::collections::BTreeSet;

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_crypto::{MixKey, MixSecret, Rng, Secret, hpke};
use lanternwire_protocol::{
    BadParam, Digest, Genesis, Identity, MAX_AUTHORITIES, NodeId, Params, Seat, Signed, Version,
    codec,
};
use rand::SeedableRng;

use crate::BeaconShare;
use crate::sharing::{Polynomial, PublicPolynomial, SIGNATURE_LEN, Share};

lanternwire_protocol::statements! {
    Card => "ceremony-card",
    Deal => "ceremony-deal",
}

/// What the founders settle before any keys are made.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FoundingCharter {
    /// A ceremony that an earlier release began may name none.
    #[serde(default)]
    pub protocol: Version,
    pub name: String,
    /// When round 0 begins, in milliseconds since 1970.
    pub start_ms: u64,
    #[serde(default = "Params::proposed")]
    pub params: Params,
}

impl BorshSerialize for FoundingCharter {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { protocol, name, start_ms, params } = self;
        protocol.write_before((name, start_ms, params), writer)
    }
}

impl BorshDeserialize for FoundingCharter {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (protocol, (name, start_ms, params)) = Version::read_before(reader)?;
        Ok(Self { protocol, name, start_ms, params })
    }
}

/// One founder. The key that signs this also deals: its root, or its online authority key.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Card {
    pub seat: Signed<Seat>,
    /// Its shares are sealed to this key.
    pub sealing_key: MixKey,
}

/// One founder's secret, shared out. It repeats what the dealer took the ceremony to be.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Deal {
    charter: FoundingCharter,
    cards: Digest,
    commitment: Vec<u8>,
    /// That the dealer knows the commitment's constant term.
    proof: [u8; SIGNATURE_LEN],
    /// Sealed, in order of seat.
    shares: Vec<Vec<u8>>,
}

/// A charter and its founders' cards, checked and in order of name.
pub struct Ceremony {
    charter: FoundingCharter,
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
    #[error("{0:?} gave a key that anybody could sign with; have it join again with new keys")]
    Unsound(String),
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
    #[error("{0:?} has not proved that it knows the secret that it dealt; start again without it")]
    Unproved(String),
}

impl Card {
    pub fn sign(seat: Seat, root: &Identity) -> Signed<Self> {
        Self::sign_as(Signed::new(seat, root), root)
    }

    pub fn sign_as(seat: Signed<Seat>, dealer: &Identity) -> Signed<Self> {
        Signed::new(Self { seat, sealing_key: sealing_secret(dealer).public() }, dealer)
    }
}

impl Ceremony {
    pub fn new(
        charter: FoundingCharter,
        mut cards: Vec<Signed<Card>>,
    ) -> Result<Self, BadCeremony> {
        charter.params.check()?;
        let charter = FoundingCharter { params: charter.params.stated(), ..charter };
        if !(1..=MAX_AUTHORITIES).contains(&cards.len()) {
            return Err(BadCeremony::Size(cards.len()));
        }
        cards.sort_by_key(name);
        let mut addresses = BTreeSet::new();
        for (index, card) in cards.iter().enumerate() {
            let seat = &card.body.seat;
            let is_own = [seat.signer, seat.body.authority].contains(&card.signer);
            if !is_own || card.check().is_err() || seat.check().is_err() {
                return Err(BadCeremony::Forged(name(card)));
            }
            if !card.body.seat.body.has_sound_ids() {
                return Err(BadCeremony::Unsound(name(card)));
            }
            if cards[..index]
                .iter()
                .any(|one| one.body.seat.signer == seat.signer || name(one) == name(card))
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

    pub fn charter(&self) -> &FoundingCharter {
        &self.charter
    }

    pub fn seats(&self) -> impl Iterator<Item = &Signed<Seat>> {
        self.cards.iter().map(|card| &card.body.seat)
    }

    /// The same root and ceremony always give the same deal, so the step can be run again.
    pub fn deal(&self, root: &Identity) -> Result<Signed<Deal>, BadCeremony> {
        self.seat_of(root.id())?;
        let context = self.context();
        let mut rng =
            Rng::from_seed(Digest::of("lanternwire/1/dealing", &[root.seed(), &context]).0);
        let secret = Polynomial::random(self.draft().thresholds().quorum, &mut rng);
        let seal = |(seat, card): (u8, &Signed<Card>)| {
            let share = secret.share(seat).to_secret();
            hpke::seal(&card.body.sealing_key, &self.sealing_info(root.id()), &share.0, &mut rng)
        };
        let deal = Deal {
            charter: self.charter.clone(),
            cards: self.cards_digest(),
            commitment: secret.commitment().to_bytes(),
            proof: secret.prove(&self.proof_context(root.id())),
            shares: (0..).zip(&self.cards).map(seal).collect(),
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
        let mut dealt = self.cards.iter().map(|card| {
            let deal = deals.iter().find(|deal| deal.check_from(card.signer).is_ok());
            let deal = deal.ok_or_else(|| BadCeremony::NoDeal(name(card)))?;
            if let Some(what) = self.difference(&deal.body) {
                return Err(BadCeremony::Differs { dealer: name(card), what });
            }
            let (commitment, share) =
                self.open(deal, seat, root).ok_or_else(|| BadCeremony::BadDeal(name(card)))?;
            if !commitment.is_proved(&self.proof_context(card.signer), &deal.body.proof) {
                return Err(BadCeremony::Unproved(name(card)));
            }
            Ok((commitment, share))
        });
        let (mut key, mut share) = dealt.next().expect("a ceremony has a founder")?;
        for one in dealt {
            let (commitment, part) = one?;
            (key, share) = (key.plus(&commitment), share.plus(&part));
        }
        Ok((Genesis { beacon: key.to_bytes(), ..self.draft() }, BeaconShare::new(seat, &share)))
    }

    fn open(
        &self,
        deal: &Signed<Deal>,
        seat: u8,
        root: &Identity,
    ) -> Option<(PublicPolynomial, Share)> {
        let Deal { commitment, shares, .. } = &deal.body;
        let commitment =
            PublicPolynomial::from_bytes(commitment, self.draft().thresholds().quorum)?;
        let info = self.sealing_info(deal.signer);
        let share = hpke::open(&sealing_secret(root), &info, shares.get(usize::from(seat))?)?;
        let share = Share::from_secret(&Secret(share.try_into().ok()?))?;
        commitment.promises(seat, &share).then_some((commitment, share))
    }

    fn difference(&self, deal: &Deal) -> Option<String> {
        let fields = |charter: &FoundingCharter| {
            let mut fields = serde_json::json!(charter.params);
            fields["protocol"] = charter.protocol.0.into();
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
            version: self.charter.protocol,
            name: self.charter.name.clone(),
            start_ms: self.charter.start_ms,
            params: self.charter.params,
            seats: self.seats().cloned().collect(),
            beacon: Vec::new(),
            newsrooms: Vec::new(),
            relays: Vec::new(),
        }
    }

    fn seat_of(&self, root: NodeId) -> Result<u8, BadCeremony> {
        let seat = self.cards.iter().position(|card| card.signer == root);
        seat.map(|seat| seat as u8).ok_or(BadCeremony::Stranger)
    }

    fn context(&self) -> Vec<u8> {
        codec::bare(&(&self.charter, self.cards_digest()))
    }

    fn proof_context(&self, dealer: NodeId) -> [u8; 32] {
        Digest::of("lanternwire/1/ceremony-proof", &[&dealer.0, &self.context()]).0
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
