//! What founders' servers say at the meeting that holds a ceremony's later steps.

use borsh::{BorshDeserialize, BorshSerialize};
use lanternwire_crypto::Signature;
use lanternwire_protocol::{Genesis, NodeId, Signed, SignedGenesis};

use crate::{Card, Deal};

/// What one founder has brought so far.
#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Papers {
    pub card: Signed<Card>,
    pub deal: Option<Signed<Deal>>,
    pub signed: Option<(Genesis, Signature)>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub enum Visit {
    Brings(Box<Papers>),
    Listens,
    /// This server has the genesis.
    Leaves(NodeId),
}

/// Everyone's papers, or why the visitor's were refused.
pub type Minutes = Result<Vec<Papers>, String>;

impl Papers {
    pub fn root(&self) -> NodeId {
        self.card.body.seat.signer
    }

    pub fn is_intact(&self) -> bool {
        let key = self.card.signer;
        self.deal.iter().all(|deal| deal.check_from(key).is_ok())
            && self
                .signed
                .iter()
                .all(|(genesis, signature)| key.signed(&genesis.digest(), signature))
    }
}

pub fn cards(all: &[Papers]) -> Vec<Signed<Card>> {
    all.iter().map(|one| one.card.clone()).collect()
}

pub fn deals(all: &[Papers]) -> Vec<Signed<Deal>> {
    all.iter().filter_map(|one| one.deal.clone()).collect()
}

/// The first genesis that anyone has signed, with its seats' signatures so far.
pub fn signed_genesis(all: &[Papers]) -> Option<SignedGenesis> {
    let (genesis, _) = all.iter().find_map(|one| one.signed.clone())?;
    let signatures = genesis.seats.iter().map_while(|seat| {
        Some(all.iter().find(|one| one.root() == seat.signer)?.signed.as_ref()?.1)
    });
    Some(SignedGenesis { signatures: signatures.collect(), genesis })
}
