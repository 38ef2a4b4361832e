//! Even a quorum's signatures don't get a false document past the audit.

use std::sync::Arc;

use lanternwire_auditor::audit;
use lanternwire_directory::{Document, Item, Ledger};
use lanternwire_protocol::{Epoch, Evidence, Proof, Standing};

use crate::rig::{Rig, spec};

#[test]
fn each_kind_of_tampering_is_named() {
    let mut rig = Rig::new(1, spec(4, 15), &[]);
    rig.next();
    let (cheat, proof) = rig.fork(0);
    rig.submit(0, proof);
    let (true_document, network) = (rig.next(), rig.coalition.network.clone());
    let mut ledger = Ledger::founding(&network);
    ledger.append(rig.documents[&Epoch(1)].clone()).unwrap();
    assert_eq!(audit(&ledger, &true_document).unwrap()[0].relay(), cheat);

    let honest = true_document.record.members.iter().position(|one| one.id != cheat).unwrap();
    let first_seed = rig.documents[&Epoch(1)].record.beacon;
    let is_proof = |item: &Item| matches!(item, Item::Evidence(Evidence::Proof(_)));
    type Tamper<'a> = &'a dyn Fn(&mut Document);
    let cases: [(Tamper, &str); 9] = [
        (&|one| one.certified.directory.cascades[0].swap(0, 4), "the cascades differ"),
        (&|one| one.certified.directory.starts.0 += 1, "the starting round differs"),
        (&|one| one.certified.directory.previous.0[0] ^= 1, "the chain is forked"),
        (&|one| one.record.beacon = first_seed, "its seed is not"),
        (&|one| one.record.basis.reports.truncate(2), "rests on 2 reports and needs 3"),
        (&|one| one.record.basis.items.retain(|item| !is_proof(item)), "its reports don't check"),
        (
            &|one| one.record.members[honest].standing = Standing::Expelled { epoch: Epoch(2) },
            "without a proof",
        ),
        (
            &|one| one.record.members[honest].standing = Standing::Suspended { until: Epoch(9) },
            "their sanctions differ",
        ),
        (
            &|one| {
                let Proof::ReceiptFork(both) = &mut one.record.expulsions[0].proof else { return };
                both[1] = both[0].clone();
            },
            "is false: it doesn't show that the two statements differ",
        ),
    ];
    for (tamper, cause) in cases {
        let mut document = Document::clone(&true_document);
        tamper(&mut document);
        assert!(ledger.clone().append(Arc::new(document.clone())).is_err(), "{cause}");

        document.certified.directory.record =
            document.record.digest(lanternwire_protocol::Rules::CURRENT);
        let digest = document.directory().digest();
        let keys = rig.coalition.authorities.iter().map(|keys| keys.authority.sign(&digest));
        document.certified.signatures = (0..).zip(keys).collect();
        document.verify(&network).unwrap();
        let fault = audit(&ledger, &document).unwrap_err().to_string();
        assert!(fault.contains(cause), "{fault}");
    }
}

/// Only what reports hold can be rebuilt, and a quorum that lies is more than the audit can catch.
#[test]
#[should_panic(expected = "nothing false is left behind")]
fn the_audit_catches_a_quorum_that_calls_a_live_relay_dead() {
    let mut rig = Rig::new(1, crate::rig::spec(4, 6), &[]);
    let victim = rig.coalition.relays[0].id();
    for witness in rig.witnesses.clone() {
        rig.world.with(witness, |one, _| one.deaf_to.insert(victim));
    }
    let (document, network) = (rig.next_within(10), &rig.coalition.network);
    assert!(document.directory().relays().all(|(id, _)| id != victim));
    let audited = audit(&Ledger::founding(network), &document);
    assert!(audited.is_err(), "nothing false is left behind");
}
