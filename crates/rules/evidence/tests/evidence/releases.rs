//! A proof needs no directory, so a judge of any release may be handed this release's statements.

use lanternwire_evidence::judge;
use lanternwire_protocol::*;

use crate::cascade::{Cheat, work};

/// Releases 1 to 3 convict only on a receipt or a return that passes this.
fn is_valid_to_earlier_releases<T: Statement>(statement: &Signed<T>) -> bool {
    statement.signer.signed(&statement.digest(), &statement.signature)
}

#[test]
fn no_earlier_judge_believes_a_receipt_or_a_return_that_it_would_misread() {
    let chain = work(1, 5, None).chain;
    for hop in Hop::all() {
        let (receipt, returned) = (&chain.receipts()[hop.index()], chain.returned(hop).unwrap());
        assert!(receipt.check().is_ok() && returned.check().is_ok());
        assert!(!is_valid_to_earlier_releases(receipt));
        assert!(!is_valid_to_earlier_releases(returned));
    }
}

#[test]
fn a_cheat_that_signs_as_earlier_releases_did_is_still_convicted() {
    let worked = work(1, 5, Some((Hop::EXIT, Cheat::Drop)));
    let Proof::Omission(mut omission) = worked.proof() else { panic!("a drop is an omission") };
    let receipt = &mut omission.opening.receipt;
    receipt.signature = worked.relay(Hop::EXIT).sign(&receipt.digest());
    assert!(is_valid_to_earlier_releases(receipt));
    assert!(judge(worked.roster.network, &Proof::Omission(omission)).is_ok());
}
