//! Rebuilds a published document from the one before it, under the rules that it names, trusting
//! only the genesis. Earlier releases' rules live here, so no server's code depends on them.

mod released;

use std::collections::HashSet;

use lanternwire_directory::{BadBasis, BadDocument, Document, Ledger, build};
use lanternwire_evidence::{BadClaim, Conviction, judge};
use lanternwire_protocol::{BadDirectory, NodeId};

pub use released::Refill;

/// Why a document fails the audit.
#[derive(Debug, thiserror::Error)]
pub enum Fault {
    #[error(transparent)]
    Document(#[from] BadDocument),
    #[error("its reports don't check: {0}")]
    Basis(#[from] BadBasis),
    #[error("its seed is not the authorities' threshold signature on the epoch")]
    Seed,
    #[error("the proof that expels {} is false: {cause}", relay.short())]
    Proof { relay: NodeId, cause: BadClaim },
    #[error("it expels {} without a proof against that relay", .0.short())]
    Unproven(NodeId),
    #[error("it is not what its reports and seed lead to: {0}")]
    Differs(&'static str),
}

/// Checks all that `document` says, as the one after `ledger`, except for its certificate, which
/// [`Ledger::append`] checks. Returns the convictions behind its expulsions.
pub fn audit(ledger: &Ledger, document: &Document) -> Result<Vec<Conviction>, Fault> {
    let (got, want) = (document.epoch(), ledger.next_epoch());
    if got != want {
        return Err(BadDocument::Epoch { got, want }.into());
    }
    if document.directory().previous != ledger.roster().digest() {
        return Err(BadDocument::Chain.into());
    }
    let rules = document.directory().params.rules.check().map_err(BadDirectory::from);
    let rules = rules.map_err(BadDocument::from)?;
    if rules < ledger.roster().params.rules {
        return Err(BadDocument::Superseded.into());
    }
    rebuild(&ledger.under(released::rulebook(rules)), document)
}

fn rebuild(ledger: &Ledger, document: &Document) -> Result<Vec<Conviction>, Fault> {
    let convictions = convictions(ledger, document)?;
    let record = &document.record;
    let checked = record.basis.clone().check(
        ledger,
        ledger.roster().thresholds().quorum,
        &mut HashSet::new(),
    )?;
    if !ledger.beacon().is_ok_and(|key| key.verify(document.epoch(), &record.beacon)) {
        return Err(Fault::Seed);
    }
    match difference(&build(ledger, &checked, record.beacon), document) {
        Some(part) => Err(Fault::Differs(part)),
        None => Ok(convictions),
    }
}

fn convictions(ledger: &Ledger, document: &Document) -> Result<Vec<Conviction>, Fault> {
    let mut convictions = Vec::new();
    // Anybody can make a proof against a key that anybody can sign with, so it convicts nobody.
    for expulsion in document.record.expulsions.iter().filter(|one| !ledger.is_anybodys(one.relay))
    {
        let judged = judge(ledger.network().id(), &expulsion.proof);
        convictions.push(judged.map_err(|cause| Fault::Proof { relay: expulsion.relay, cause })?);
    }
    let proven = |relay: &NodeId| {
        ledger.record().member(*relay).is_some_and(|member| member.is_expelled())
            || ledger.is_anybodys(*relay)
            || convictions.iter().any(|conviction| conviction.relay() == *relay)
    };
    match document.record.expelled().find(|relay| !proven(relay)) {
        Some(relay) => Err(Fault::Unproven(relay)),
        None => Ok(convictions),
    }
}

fn difference(built: &Document, given: &Document) -> Option<&'static str> {
    let (ours, theirs) = (built.directory(), given.directory());
    let parts = [
        (built.record.expulsions == given.record.expulsions, "the expulsions differ"),
        (built.record.members == given.record.members, "the members or their sanctions differ"),
        (built.record.conduct == given.record.conduct, "the members' lapses differ"),
        (built.record.rests == given.record.rests, "the rests differ"),
        (built.record.cuts == given.record.cuts, "the cuts differ"),
        (ours.seed == theirs.seed, "the seed differs"),
        (ours.cascades == theirs.cascades, "the cascades differ"),
        (ours.unplaced == theirs.unplaced, "the unplaced relays differ"),
        (ours.starts == theirs.starts, "the starting round differs"),
        (built.record.term == given.record.term, "the draw or the repairs differ"),
        (ours.charters == theirs.charters, "the charters differ"),
        (
            ours.seats == theirs.seats && ours.signers().eq(theirs.signers()),
            "the authorities' seats differ",
        ),
        (
            (&ours.newsrooms, &ours.closures) == (&theirs.newsrooms, &theirs.closures),
            "the newsrooms differ",
        ),
        (ours.gateways == theirs.gateways, "the gateways differ"),
        (ours.params == theirs.params, "the parameters differ"),
        (built.record == given.record, "the record differs"),
        (ours == theirs, "the directory differs"),
    ];
    parts.into_iter().find(|(same, _)| !same).map(|(_, part)| part)
}
