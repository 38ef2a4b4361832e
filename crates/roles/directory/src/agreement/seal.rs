//! From a decision to a certificate: the seed's parts, then signatures on the directory.
//! An authority's part leaves only after it has decided, so the reports are fixed before the seed.
//! Its signature leaves only once the draft is on its disk, so whatever is certified is on the disks
//! of a quorum, and a restart can lead to no other document.
//! An authority signs one draft for an epoch and no more.

use std::collections::{BTreeMap, BTreeSet};

use lanternwire_crypto::Signature;
use lanternwire_founding::SeedSignature;
use lanternwire_machine::Disk;
use lanternwire_protocol::{Certified, Digest};
use lanternwire_store::{self as store, snapshot};

use crate::authority::Keys;
use crate::talk::Ballot;
use crate::{Checked, Document, Ledger, build};

const DRAFT_FILE: &str = "draft";
const VERSION: u16 = 1;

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
    is_saved: bool,
}

impl Seal {
    /// With the draft that the disk holds for the ledger's next epoch.
    pub fn open(ledger: &Ledger, disk: &mut dyn Disk) -> Result<Self, store::Error> {
        let stored = match snapshot::load::<Document>(disk, DRAFT_FILE, VERSION) {
            // The votes lead to the same draft.
            Err(error) if error.is_damage() => None,
            other => other?,
        };
        let stored = stored.filter(|one| one.directory().previous == ledger.roster().digest());
        Ok(Self { is_saved: stored.is_some(), draft: stored.map(with_digest), ..Self::default() })
    }

    pub fn has_draft(&self) -> bool {
        self.draft.is_some()
    }

    pub fn has_unsynced(&self) -> bool {
        self.has_draft() && !self.is_saved
    }

    /// The last draft must be in the archive by now. It goes first, to leave room on a full disk.
    pub fn sync(&mut self, disk: &mut dyn Disk) -> Result<(), store::Error> {
        if let Some((draft, _)) = self.draft.as_ref().filter(|_| self.has_unsynced()) {
            snapshot::remove(disk, DRAFT_FILE)?;
            snapshot::save(disk, DRAFT_FILE, VERSION, draft)?;
            self.is_saved = true;
        }
        Ok(())
    }

    pub fn take(&mut self, seat: u8, ballot: &Ballot) {
        if let Some(part) = ballot.seed_part
            && self.tried.insert(seat)
        {
            self.parts.insert(seat, part);
        }
        self.unchecked.extend(ballot.signature.map(|signature| (seat, signature)));
    }

    /// A liar may publish a certificate and keep its document back. Peers that see it sign no more,
    /// so whoever has the draft must finish with these signatures.
    pub fn take_certificate(&mut self, certified: &Certified) {
        if self.draft.as_ref().is_some_and(|(draft, _)| *draft.directory() == certified.directory) {
            self.unchecked.extend(certified.signatures.iter().copied());
        }
    }

    /// Takes one step. Its own part is left to go out before the costly steps begin.
    pub fn advance(&mut self, ledger: &Ledger, keys: &Keys, decided: Option<&Checked>) {
        let epoch = ledger.next_epoch();
        // A saved draft comes first, so that no part goes out without its signature.
        if let Some((_, digest)) = &self.draft
            && self.is_saved
            && self.own_signature.is_none()
        {
            let signature = keys.identity.sign(digest);
            self.own_signature = Some(signature);
            self.unchecked.insert(keys.seat(), signature);
        } else if self.own_part.is_none()
            && (decided.is_some() || self.has_draft())
            && let Some(share) = &keys.share
        {
            let part = keys.beacon.sign(share, epoch);
            self.own_part = Some(part);
            self.parts.insert(keys.seat(), part);
        } else if let Some(decided) = decided.filter(|_| !self.has_draft())
            && let Some(seed) = keys.beacon.combine(epoch, &mut self.parts)
        {
            self.draft = Some(with_digest(build(ledger, decided, seed)));
        }
    }

    /// The document, once a quorum has signed it.
    pub fn certified(&mut self, ledger: &Ledger) -> Option<Document> {
        let (draft, digest) = self.draft.as_ref()?;
        for (seat, signature) in std::mem::take(&mut self.unchecked) {
            let key = draft.directory().signers().nth(seat.into())?.body.authority;
            if !self.signatures.contains_key(&seat) && key.signed(digest, &signature) {
                self.signatures.insert(seat, signature);
            }
        }
        let quorum = ledger.roster().thresholds().quorum;
        (self.signatures.len() >= quorum).then(|| {
            let (mut document, signatures) = (draft.clone(), self.signatures.iter().take(quorum));
            document.certified.signatures = signatures.map(|(seat, one)| (*seat, *one)).collect();
            document
        })
    }
}

fn with_digest(draft: Document) -> (Document, Digest) {
    let digest = draft.directory().digest();
    (draft, digest)
}
