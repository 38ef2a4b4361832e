//! The one judge. A [`Conviction`] can be made nowhere else, and nothing else expels.
//!
//! A proof sets a relay's own signatures against each other, or against `peel`. It involves no
//! clock, no directory and no other party's word.

use lanternwire_crypto::Hashing;
use lanternwire_crypto::merkle::{Commitment, Path};
use lanternwire_protocol::packet::{
    Layer, Peeled, answer_digest_under, packet_digest_under, peel_revealed,
};
use lanternwire_protocol::{
    BadSignature, BatchId, ByRelay, Digest, Foreign, Garbling, Hop, NodeId, Omission, Opening,
    Proof, Receipt, Return, Signed,
};

/// No proof that an honest party builds is longer.
pub const MAX_PROOF_BYTES: usize = 20 * 1024;

/// A proof that has been checked.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Conviction {
    relay: NodeId,
    batch: BatchId,
    hop: Hop,
    proof: Proof,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lie {
    Omission,
    Garbling,
    Fork,
}

/// Why a proof, a verdict or a piece of evidence was not believed. It convicts nobody.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadClaim {
    #[error("it belongs to another network")]
    Network,
    #[error("it is longer than {MAX_PROOF_BYTES} bytes")]
    TooLong,
    #[error("its statements don't belong together")]
    Unrelated,
    #[error("it doesn't show that {0}")]
    NotShown(&'static str),
    #[error(transparent)]
    Signature(#[from] BadSignature),
    #[error(transparent)]
    Foreign(#[from] Foreign),
}

/// Whom a proof accuses, and in which batch and place. Nothing is checked: this is for dropping
/// proofs against strangers, and against relays already convicted, before any work is done.
pub fn accused(proof: &Proof) -> (NodeId, &BatchId, Hop) {
    fn of<T: ByRelay>(statement: &Signed<T>) -> (NodeId, &BatchId, Hop) {
        let (batch, hop) = statement.body.place();
        (statement.signer, batch, hop)
    }
    match proof {
        Proof::Omission(omission) => of(&omission.opening.receipt),
        Proof::Garbling(garbling) => of(&garbling.opening.receipt),
        Proof::ReceiptFork(both) => of(&both[0]),
        Proof::ReturnFork(both) => of(&both[0]),
    }
}

/// Checks a proof for the network with this id: hashes first, then signatures, then the opening.
pub fn judge(network: Digest, proof: &Proof) -> Result<Conviction, BadClaim> {
    let (relay, &batch, hop) = accused(proof);
    require(batch.network == network, BadClaim::Network)?;
    let short = borsh::object_length(proof).is_ok_and(|len| len <= MAX_PROOF_BYTES);
    require(short, BadClaim::TooLong)?;
    match proof {
        Proof::Omission(omission) => check_omission(omission),
        Proof::Garbling(garbling) => check_garbling(garbling),
        Proof::ReceiptFork(both) => check_fork(both, both[0].body.boot == both[1].body.boot),
        Proof::ReturnFork(both) => {
            check_fork(both, both[0].body.shares_a_process_with(&both[1].body))
        }
    }?;
    Ok(Conviction { relay, batch, hop, proof: proof.clone() })
}

fn check_omission(Omission { opening, absence }: &Omission) -> Result<(), BadClaim> {
    let hashing = place(opening)?;
    let (_, digest) = open(hashing, opening)?;
    let absent = absence.proves_under(hashing, &opening.receipt.body.output, &digest);
    require(absent, BadClaim::NotShown("the peeled packet is missing from the output"))
}

fn check_garbling(garbling: &Garbling) -> Result<(), BadClaim> {
    let Garbling { opening, output, returned, answer_in, answer_out } = garbling;
    let receipt = &opening.receipt;
    require(returned.body.receipt == receipt.digest(), BadClaim::Unrelated)?;
    let same_places = answer_in.1.first == output.first && answer_out.1.first == opening.path.first;
    require(same_places, BadClaim::NotShown("the answers belong to the packet"))?;
    let hashing = place(opening)?;
    let placed = |path, list, leaf, claim| placed(hashing, path, list, leaf, claim);
    let sealed = answer_digest_under(hashing, &answer_out.0);
    placed(&answer_in.1, &returned.body.answers_in, answer_in.0, "the relay took that answer")?;
    placed(&answer_out.1, &returned.body.answers_out, sealed, "the relay gave that answer")?;
    returned.check_from(receipt.signer)?;
    let (peeled, digest) = open(hashing, opening)?;
    placed(output, &receipt.body.output, digest, "the peeled packet is in the output")?;
    let garbled = !is_sealing(hashing, &peeled, &answer_out.0, answer_in.0, &returned.body);
    require(garbled, BadClaim::NotShown("the answer was changed"))
}

/// Whether `sealed` is this layer's sealing of the answer with digest `taken`, by the hop's own return.
pub(crate) fn is_sealing(
    hashing: Hashing,
    peeled: &Peeled,
    sealed: &[u8],
    taken: Digest,
    own: &Return,
) -> bool {
    peeled
        .key
        .open(sealed, &own.failed)
        .is_some_and(|opened| answer_digest_under(hashing, &opened) == taken)
}

/// Checks that one relay signed two different statements for one place, under the right boot ids.
pub(crate) fn check_fork<T: ByRelay>(both: &[Signed<T>; 2], boots: bool) -> Result<(), BadClaim> {
    let [one, other] = both;
    require(boots && one.body.place() == other.body.place(), BadClaim::Unrelated)?;
    require(one.digest() != other.digest(), BadClaim::NotShown("the two statements differ"))?;
    one.check_from(other.signer)?;
    other.check()?;
    Ok(())
}

/// The hashing under which the receipt's input holds the packet. No list holds one under both.
pub(crate) fn hashing_of(receipt: &Receipt, packet: &[u8], path: &Path) -> Option<Hashing> {
    let digest = |hashing| packet_digest_under(hashing, receipt.hop.index(), packet);
    Hashing::ALL.into_iter().find(|&it| path.proves_under(it, &receipt.input, &[digest(it)]))
}

/// The rest of a proof must hold under the same hashing: any output lacks a digest of the other.
fn place(Opening { receipt, packet, path, .. }: &Opening) -> Result<Hashing, BadClaim> {
    hashing_of(&receipt.body, packet, path).ok_or(BadClaim::NotShown("the packet is in the input"))
}

/// What the receipt's signer had to make of the packet, and that result's digest.
fn open(hashing: Hashing, opening: &Opening) -> Result<(Peeled, Digest), BadClaim> {
    let Opening { receipt, packet, secret, .. } = opening;
    let link = receipt.body.hop.index();
    let peeled = peel_revealed(&Layer::of(receipt.check()?), secret, packet);
    let peeled = peeled.ok_or(BadClaim::NotShown("the packet opens"))?;
    let digest = packet_digest_under(hashing, link + 1, &peeled.packet);
    let bound = secret.is_bound_to(&digest) || !receipt.body.boot.needs_bound_secrets();
    require(bound, BadClaim::NotShown("the secret is bound to the packet"))?;
    Ok((peeled, digest))
}

pub(crate) fn placed(
    hashing: Hashing,
    path: &Path,
    list: &Commitment,
    leaf: Digest,
    claim: &'static str,
) -> Result<(), BadClaim> {
    require(path.proves_under(hashing, list, &[leaf]), BadClaim::NotShown(claim))
}

pub(crate) fn require(holds: bool, otherwise: BadClaim) -> Result<(), BadClaim> {
    holds.then_some(()).ok_or(otherwise)
}

impl Conviction {
    pub fn relay(&self) -> NodeId {
        self.relay
    }

    /// The batch that the lie was about, in the liar's own words.
    pub fn batch(&self) -> &BatchId {
        &self.batch
    }

    pub fn hop(&self) -> Hop {
        self.hop
    }

    pub fn lie(&self) -> Lie {
        match self.proof {
            Proof::Omission(_) => Lie::Omission,
            Proof::Garbling(_) => Lie::Garbling,
            Proof::ReceiptFork(_) | Proof::ReturnFork(_) => Lie::Fork,
        }
    }

    pub fn proof(&self) -> &Proof {
        &self.proof
    }
}

/// Completes the sentence "The relay ...".
impl std::fmt::Display for Lie {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(match self {
            Self::Omission => "signed for a packet and left it out of its output",
            Self::Garbling => "changed an answer on its way back",
            Self::Fork => "signed two different statements for one round",
        })
    }
}
