//! The vote that does the most to split a decision: each peer is told that the liar agrees with it.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use lanternwire_crypto::Signature;
use lanternwire_directory::talk::{Ballot, Step, Talk, Vote};
use lanternwire_directory::{Basis, Config, Ledger, build};
use lanternwire_founding::SeedSignature;
use lanternwire_machine::Io;
use lanternwire_protocol::{Digest, NodeId, Signed};

#[derive(Default)]
pub struct Mirror {
    backed: BTreeSet<(NodeId, Vote)>,
    bases: BTreeMap<Digest, Basis>,
    parts: BTreeMap<u8, SeedSignature>,
    seed: Option<SeedSignature>,
    /// On the directory that each basis leads to.
    signatures: BTreeMap<Digest, Signature>,
}

impl Mirror {
    pub fn reflect(&mut self, ledger: &Ledger, me: &Config, from: NodeId, talk: Talk, io: &mut Io) {
        let ballot = match talk {
            Talk::Basis(basis) => return drop(self.bases.insert(basis.digest(), basis)),
            Talk::Ballot(ballot) => Some(*ballot),
            Talk::Hello(hello) => hello.ballot,
            _ => None,
        };
        let Some(ballot) = ballot.filter(|ballot| ballot.epoch == ledger.next_epoch()) else {
            return;
        };
        let mut answer = Ballot { epoch: ballot.epoch, ..Ballot::default() };
        for vote in ballot.votes.iter().filter(|vote| vote.signer == from) {
            for step in [Step::Prevote, Step::Precommit] {
                let vote = Vote { step, ..vote.body };
                if self.backed.insert((from, vote)) {
                    answer.votes.push(Signed::new(vote, &me.identity));
                }
            }
        }
        if let Some(basis) = ballot.lock.filter(|basis| !self.bases.contains_key(basis)) {
            io.send(from, Talk::WantBasis(basis).to_message());
        }
        if let (Some(part), Some(seat)) = (ballot.seed_part, ledger.seat_of(from)) {
            self.parts.insert(seat, part);
            answer.signature = ballot.lock.and_then(|basis| self.sign(ledger, me, basis));
            answer.seed_part =
                ledger.seat_of(me.identity.id()).and_then(|own| self.parts.get(&own).copied());
        }
        if !answer.votes.is_empty() || answer.seed_part.is_some() {
            io.send(from, Talk::Ballot(Box::new(answer)).to_message());
        }
    }

    fn sign(&mut self, ledger: &Ledger, me: &Config, basis: Digest) -> Option<Signature> {
        if self.seed.is_none() {
            let (beacon, epoch) = (ledger.beacon().ok()?, ledger.next_epoch());
            let share = me.share(ledger)?;
            self.parts.entry(share.seat).or_insert_with(|| beacon.sign(&share, epoch));
            self.seed = beacon.combine(epoch, &mut self.parts);
        }
        if !self.signatures.contains_key(&basis) {
            let seed = self.seed?;
            let checked = self.bases.get(&basis)?.clone().check(ledger, 1, &mut HashSet::new());
            let digest = build(ledger, &checked.ok()?, seed).directory().digest();
            self.signatures.insert(basis, me.identity.sign(&digest));
        }
        self.signatures.get(&basis).copied()
    }
}
