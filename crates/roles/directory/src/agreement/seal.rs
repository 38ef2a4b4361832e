//! From a decision to a certificate: the seed's parts, then signatures on the directory.
//! An authority's part leaves only after it has decided, so the reports are fixed before the seed.
//! Its signature leaves only once the draft is on its disk, so whatever is certified is on the disks
//! of a quorum, and a restart can lead to no other document.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use lanternwire_crypto::Signature;
use lanternwire_founding::SeedSignature;
use lanternwire_machine::Disk;
use lanternwire_protocol::{Certified, Digest, Rules};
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
    rebuilt: Option<Rebuilt>,
}

/// What today's rules make of a decision whose draft is an earlier release's. Seats that were upgraded
/// before they had saved theirs sign this one.
struct Rebuilt {
    draft: (Document, Digest),
    signatures: BTreeMap<u8, Signature>,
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
        let old = stored.as_ref().filter(|one| is_old(one));
        let rebuilt = old.and_then(|Document { record, .. }| {
            let quorum = ledger.roster().thresholds().quorum;
            let checked = record.basis.clone().check(ledger, quorum, &mut HashSet::new()).ok()?;
            Some(Rebuilt::new(build(ledger, &checked, record.beacon)))
        });
        Ok(Self {
            is_saved: stored.is_some(),
            draft: stored.map(with_digest),
            rebuilt,
            ..Self::default()
        })
    }

    pub fn has_draft(&self) -> bool {
        self.draft.is_some()
    }

    pub fn has_unsynced(&self) -> bool {
        self.has_draft() && !self.is_saved
    }

    /// The last draft must be in the archive by now. It goes first, to leave room on a full disk.
    pub fn sync(&mut self, disk: &mut dyn Disk) -> Result<(), store::Error> {
        if let Some((draft, _)) = self.draft.as_ref().filter(|_| !self.is_saved) {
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
        // Today's rules may refuse the old draft's reports, and the seats then decide afresh.
        if let (Some((draft, _)), Some(decided), None) = (&self.draft, decided, &self.rebuilt)
            && is_old(draft)
        {
            self.rebuilt = Some(Rebuilt::new(build(ledger, decided, draft.record.beacon)));
        }
        if self.own_part.is_none()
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
        } else if let Some((_, digest)) = &self.draft
            && self.is_saved
            && self.own_signature.is_none()
        {
            let signature = keys.identity.sign(digest);
            self.own_signature = Some(signature);
            self.unchecked.insert(keys.seat(), signature);
        }
    }

    /// The document, once a quorum has signed it.
    pub fn certified(&mut self, ledger: &Ledger) -> Option<Document> {
        let (draft, digest) = self.draft.as_ref()?;
        for (seat, signature) in std::mem::take(&mut self.unchecked) {
            let key = draft.directory().signers().nth(seat.into())?.body.authority;
            if !self.signatures.contains_key(&seat) && key.signed(digest, &signature) {
                self.signatures.insert(seat, signature);
            } else if let Some(Rebuilt { draft: (_, digest), signatures }) = &mut self.rebuilt
                && key.signed(digest, &signature)
            {
                signatures.insert(seat, signature);
            }
        }
        let (seats, quorum) = (ledger.roster().seats.len(), ledger.roster().thresholds().quorum);
        // The old draft is given up only once too few seats are left to certify it.
        let is_hopeless = |rival: &mut Rebuilt| {
            let others = rival.signatures.keys().filter(|seat| !self.signatures.contains_key(seat));
            seats - others.count() < quorum
        };
        if let Some(Rebuilt { draft, signatures }) = self.rebuilt.take_if(is_hopeless) {
            (self.draft, self.signatures) = (Some(draft), signatures);
            (self.is_saved, self.own_signature) = (false, None);
            return None;
        }
        (self.signatures.len() >= quorum).then(|| {
            let mut document = draft.clone();
            document.certified.signatures =
                self.signatures.iter().take(quorum).map(|(seat, one)| (*seat, *one)).collect();
            document
        })
    }
}

impl Rebuilt {
    fn new(draft: Document) -> Self {
        Self { draft: with_digest(draft), signatures: BTreeMap::new() }
    }
}

fn is_old(draft: &Document) -> bool {
    draft.directory().params.rules < Rules::CURRENT
}

fn with_digest(draft: Document) -> (Document, Digest) {
    let digest = draft.directory().digest();
    (draft, digest)
}
