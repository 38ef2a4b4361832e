//! `vectors/evidence.json`: stored exhibits that every later version, and any other
//! implementation, must judge the same way.

use lanternwire_evidence::{Outcome, check_acceptance, check_verdict, judge, trace};
use lanternwire_protocol::*;
use serde_json::{Value, json};

use crate::cascade::{Cheat, work};

const FILE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../vectors/evidence.json");

fn result(network: &Network, exhibit: Exhibit) -> Option<String> {
    let lie = |one: &lanternwire_evidence::Conviction| {
        format!("{:?} by {}", one.lie(), one.relay()).to_lowercase()
    };
    Some(match exhibit {
        Exhibit::Proof(proof) => lie(&judge(network.id(), &proof).ok()?),
        Exhibit::Receipt { directory, packet, acceptance } => {
            check_acceptance(&directory.verify(network).ok()?, packet, &acceptance).ok()?;
            "accepted".to_owned()
        }
        Exhibit::Verdict { directory, verdict } => {
            match check_verdict(network, &directory.verify(network).ok()?, &verdict).ok()? {
                Outcome::Lie(conviction) => lie(&conviction),
                Outcome::Delivered { .. } => "delivered".to_owned(),
                Outcome::Returned { .. } => "returned".to_owned(),
                Outcome::Doubled { .. } => "doubled".to_owned(),
                Outcome::Stalled { .. } => "stalled".to_owned(),
            }
        }
    })
}

fn unhex<T: borsh::BorshDeserialize>(text: &Value) -> T {
    codec::decode(&hex::decode(text.as_str().unwrap()).unwrap()).unwrap()
}

#[test]
fn stored_exhibits_are_judged_as_they_were() {
    let stored: Value = serde_json::from_slice(&std::fs::read(FILE).unwrap()).unwrap();
    let network = unhex::<SignedGenesis>(&stored["genesis"]).verify().unwrap();
    let exhibits = stored["exhibits"].as_array().unwrap();
    assert!(exhibits.len() >= 12);
    for case in exhibits {
        assert_eq!(
            json!(result(&network, unhex(&case["bytes"]))),
            case["result"],
            "{}",
            case["name"]
        );
    }
}

#[test]
#[ignore = "writes the vectors; run it only to add a new format version's"]
fn write_vectors() {
    let hop = Hop::new(2).unwrap();
    let [honest, dropped, garbled] =
        [None, Some((hop, Cheat::Drop)), Some((hop, Cheat::GarbleInside))]
            .map(|one| work(1, 5, one));
    let directory = Box::new(honest.roster.certified().clone());
    let receipt = |owner| Exhibit::Receipt {
        directory: directory.clone(),
        packet: honest.sent[0].digest(0),
        acceptance: Box::new(honest.acceptance(owner)),
    };
    let verdict = |verdict| Exhibit::Verdict { directory: directory.clone(), verdict };
    let pair = |boot| {
        let other = dropped.resigned(hop, |one| one.boot = BootId([boot; 16]));
        Box::new([honest.resigned(hop, |_| ()), other])
    };
    let Proof::Omission(mut framed) = dropped.proof() else { unreachable!() };
    framed.opening.receipt = honest.resigned(hop, |_| ());
    let Proof::Garbling(mut misplaced) = garbled.proof() else { unreachable!() };
    misplaced.returned = honest.chain.returned(hop).unwrap().clone();
    let notice = Notice { batch: *honest.chain.batch(), hop, missing: Owed::Return };
    let stalled = |signer| honest.chain.stalled(Stall::Notice(Signed::new(notice.clone(), signer)));
    let cases = [
        ("a receipt", receipt(0)),
        ("another packet's receipt", receipt(1)),
        ("an omission", Exhibit::Proof(dropped.proof())),
        ("an omission set against a true receipt", Exhibit::Proof(Proof::Omission(framed))),
        ("a garbled answer", Exhibit::Proof(garbled.proof())),
        ("a garbled answer set against a true return", Exhibit::Proof(Proof::Garbling(misplaced))),
        ("a fork", Exhibit::Proof(Proof::ReceiptFork(pair(1)))),
        ("a fork across two boot ids", Exhibit::Proof(Proof::ReceiptFork(pair(2)))),
        ("a doubled receipt", verdict(Verdict::Doubled(pair(2)))),
        ("a delivery", verdict(trace(&honest.chain, &honest.sent[0]).unwrap())),
        ("a failed slice", verdict(trace(&honest.chain, &honest.sent[3]).unwrap())),
        ("a batch that came back", verdict(honest.chain.verdict().unwrap())),
        ("a notice", verdict(stalled(honest.relay(hop)))),
        ("a notice in another's name", verdict(stalled(honest.relay(Hop::ENTRY)))),
    ];
    let network = &honest.coalition.network;
    let exhibits = cases.map(|(name, exhibit)| {
        let bytes = hex::encode(codec::encode(&exhibit));
        json!({ "name": name, "bytes": bytes, "result": result(network, exhibit) })
    });
    let all =
        json!({ "genesis": hex::encode(codec::encode(network.signed())), "exhibits": exhibits });
    std::fs::write(FILE, serde_json::to_string_pretty(&all).unwrap() + "\n").unwrap();
}
