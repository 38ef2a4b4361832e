//! Our types as Malachite's traits want them. Signatures are checked before anything reaches the
//! library, and a value is only a basis's digest, so most of these are empty.

use std::convert::Infallible;
use std::fmt;

use arc_malachitebft_core_types::{self as bft, NilOrVal, Round, SignedExtension, VoteType};
use lanternwire_protocol::Digest;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Context;

/// Each driver decides one value, so it needs no height.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Height;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Seat(pub u8);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Seats(pub Vec<Seat>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Value(pub Digest);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Proposal {
    pub round: Round,
    pub value: Value,
    pub pol_round: Round,
    pub seat: Seat,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Vote {
    pub kind: VoteType,
    pub round: Round,
    pub value: NilOrVal<Digest>,
    pub seat: Seat,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Unused;

impl bft::Context for Context {
    type Address = Seat;
    type Height = Height;
    type ProposalPart = Unused;
    type Proposal = Proposal;
    type Validator = Seat;
    type ValidatorSet = Seats;
    type Timeouts = bft::LinearTimeouts;
    type Value = Value;
    type Vote = Vote;
    type Extension = ();
    type SigningScheme = Unused;

    fn select_proposer<'a>(&self, seats: &'a Seats, _: Height, round: Round) -> &'a Seat {
        &seats.0[round.as_u32().unwrap_or(0) as usize % seats.0.len()]
    }

    fn new_proposal(
        &self,
        _: Height,
        round: Round,
        value: Value,
        pol_round: Round,
        seat: Seat,
    ) -> Proposal {
        Proposal { round, value, pol_round, seat }
    }

    fn new_prevote(&self, _: Height, round: Round, value: NilOrVal<Digest>, seat: Seat) -> Vote {
        Vote { kind: VoteType::Prevote, round, value, seat }
    }

    fn new_precommit(&self, _: Height, round: Round, value: NilOrVal<Digest>, seat: Seat) -> Vote {
        Vote { kind: VoteType::Precommit, round, value, seat }
    }
}

impl bft::Height for Height {
    const ZERO: Self = Self;
    const INITIAL: Self = Self;

    fn increment_by(&self, _: u64) -> Self {
        Self
    }

    fn decrement_by(&self, _: u64) -> Option<Self> {
        None
    }

    fn as_u64(&self) -> u64 {
        0
    }
}

impl fmt::Display for Height {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("the next epoch")
    }
}

impl fmt::Display for Seat {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "seat {}", self.0)
    }
}

impl bft::Address for Seat {}

impl bft::Validator<Context> for Seat {
    fn address(&self) -> &Self {
        self
    }

    fn public_key(&self) -> &() {
        &()
    }

    fn voting_power(&self) -> u64 {
        1
    }
}

impl bft::ValidatorSet<Context> for Seats {
    fn count(&self) -> usize {
        self.0.len()
    }

    fn total_voting_power(&self) -> u64 {
        self.0.len() as u64
    }

    fn get_by_address(&self, seat: &Seat) -> Option<&Seat> {
        self.0.iter().find(|one| *one == seat)
    }

    fn get_by_index(&self, index: usize) -> Option<&Seat> {
        self.0.get(index)
    }
}

impl bft::Value for Value {
    type Id = Digest;

    fn id(&self) -> Digest {
        self.0
    }
}

impl bft::Proposal<Context> for Proposal {
    fn height(&self) -> Height {
        Height
    }

    fn round(&self) -> Round {
        self.round
    }

    fn value(&self) -> &Value {
        &self.value
    }

    fn take_value(self) -> Value {
        self.value
    }

    fn pol_round(&self) -> Round {
        self.pol_round
    }

    fn validator_address(&self) -> &Seat {
        &self.seat
    }
}

impl bft::Vote<Context> for Vote {
    fn height(&self) -> Height {
        Height
    }

    fn round(&self) -> Round {
        self.round
    }

    fn value(&self) -> &NilOrVal<Digest> {
        &self.value
    }

    fn take_value(self) -> NilOrVal<Digest> {
        self.value
    }

    fn vote_type(&self) -> VoteType {
        self.kind
    }

    fn validator_address(&self) -> &Seat {
        &self.seat
    }

    fn extension(&self) -> Option<&SignedExtension<Context>> {
        None
    }

    fn take_extension(&mut self) -> Option<SignedExtension<Context>> {
        None
    }

    fn extend(self, _: SignedExtension<Context>) -> Self {
        self
    }
}

impl bft::ProposalPart<Context> for Unused {
    fn is_first(&self) -> bool {
        true
    }

    fn is_last(&self) -> bool {
        true
    }
}

impl bft::SigningScheme for Unused {
    type DecodingError = Infallible;
    type Signature = ();
    type PublicKey = ();
    type PrivateKey = ();

    fn decode_signature(_: &[u8]) -> Result<(), Infallible> {
        Ok(())
    }

    fn encode_signature((): &()) -> Vec<u8> {
        Vec::new()
    }

    fn decode_public_key(_: &[u8]) -> Result<(), Infallible> {
        Ok(())
    }

    fn encode_public_key((): &()) -> Vec<u8> {
        Vec::new()
    }
}
