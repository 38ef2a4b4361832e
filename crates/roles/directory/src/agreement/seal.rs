//! From a decision to a certificate: the seed's parts, then signatures on the directory.
//! An authority's part leaves only after it has decided, so the reports are fixed before the seed.

use std::collections::{BTreeMap, BTreeSet};

use lanternwire_crypto::Signature;
use lanternwire_founding::SeedSignature;
use lanternwire_protocol::Digest;

use crate::authority::Keys;
use crate::talk::Ballot;
use crate::{Checked, Document, Ledger, build};

#[derive(Default)]
pub struct Seal {
    pub own_part: Option<SeedSignature>,
    pub own_signature: Option<Signature>,
    parts: BTreeMap<u8, SeedSignature>,
    /// Each seat gets one try, so a liar can't keep us checking.
    tried: BTreeSet<u8>,
    unchecked: BTreeMap<u8, Signature>,
    pub signatures: BTreeMap<u8, Signature>,
    draft: Option<(Document, Digest)>,
}

impl Seal {
    pub fn take(&mut self, seat: u8, ballot: &Ballot) {
        if let Some(part) = ballot.seed_part
            && self.tried.insert(seat)
        {
            self.parts.insert(seat, part);
        }
        self.unchecked.extend(ballot.signature.map(|signature| (seat, signature)));
    }

    /// Takes one step. Its own part is left to go out before the costly steps begin.
    pub fn advance(&mut self, ledger: &Ledger, keys: &Keys, decided: &Checked) {
        let epoch = ledger.next_epoch();
        if self.own_part.is_none() {
            let part = keys.beacon.sign(&keys.share, epoch);
            self.own_part = Some(part);
            self.parts.insert(keys.seat(), part);
        } else if self.draft.is_none()
            && let Some(seed) = keys.beacon.combine(epoch, &mut self.parts)
        {
            let draft = build(ledger, decided, seed);
            let digest = draft.directory().digest();
            let signature = keys.identity.sign(&digest);
            self.own_signature = Some(signature);
            self.unchecked.insert(keys.seat(), signature);
            self.draft = Some((draft, digest));
        }
    }

    /// The document, once a quorum has signed it.
    pub fn certified(&mut self, ledger: &Ledger) -> Option<Document> {
        let (draft, digest) = self.draft.as_ref()?;
        for (seat, signature) in std::mem::take(&mut self.unchecked) {
            let key = draft.directory().seats[usize::from(seat)].body.authority;
            if !self.signatures.contains_key(&seat) && key.signed(digest, &signature) {
                self.signatures.insert(seat, signature);
            }
        }
        let quorum = ledger.network().quorum();
        (self.signatures.len() >= quorum).then(|| {
            let mut document = draft.clone();
            document.certified.signatures =
                self.signatures.iter().take(quorum).map(|(seat, one)| (*seat, *one)).collect();
            document
        })
    }
}
