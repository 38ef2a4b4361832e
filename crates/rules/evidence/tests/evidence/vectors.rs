//! Stored exhibits that every later version, and any other implementation, must judge the same way.
//! Version 0.1.0 made `vectors/evidence.json`. Each file of `vectors/exhibits` is from a network of
//! that release, whose own `verify` gave the results.

use lanternwire_evidence::{Outcome, check_kept_acceptance, check_verdict, judge};
use lanternwire_protocol::*;
use serde_json::{Value, json};

use crate::cascade::{Cheat, work};
use crate::steps::step;
use crate::two_keys::framing;

const VECTORS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../vectors");

fn result(network: &Network, exhibit: Exhibit) -> Option<String> {
    let lie = |one: &lanternwire_evidence::Conviction| {
        format!("{:?} by {}", one.lie(), one.relay()).to_lowercase()
    };
    Some(match exhibit {
        Exhibit::Proof(proof) => lie(&judge(network.id(), &proof).ok()?),
        Exhibit::Receipt { directory, packet, acceptance } => {
            check_kept_acceptance(&directory.verify(network).ok()?, packet, &acceptance).ok()?;
            "accepted".to_owned()
        }
        Exhibit::Verdict { directory, verdict } => {
            match check_verdict(network, &directory.verify(network).ok()?, &verdict).ok()? {
                Outcome::Lie(conviction) => lie(&conviction),
                Outcome::Delivered { .. } => "delivered".to_owned(),
                Outcome::Returned { .. } => "returned".to_owned(),
                Outcome::Arrived { .. } => "arrived".to_owned(),
                Outcome::Doubled { .. } => "doubled".to_owned(),
                Outcome::Stalled { .. } => "stalled".to_owned(),
            }
        }
    })
}

pub fn stored(name: &str) -> Value {
    serde_json::from_slice(&std::fs::read(format!("{VECTORS}/{name}.json")).unwrap()).unwrap()
}

pub fn unhex<T: borsh::BorshDeserialize>(text: &Value) -> T {
    codec::decode(&hex::decode(text.as_str().unwrap()).unwrap()).unwrap()
}

#[test]
fn stored_exhibits_are_judged_as_they_were() {
    let released = (1..=4).map(|release| (format!("exhibits/{release}"), 13));
    let others = [("evidence", 14), ("proofs", 5), ("steps", 14)];
    for (name, least) in released.chain(others.map(|(name, least)| (name.to_owned(), least))) {
        let stored = stored(&name);
        let network = unhex::<SignedGenesis>(&stored["genesis"]).verify().unwrap();
        let exhibits = stored["exhibits"].as_array().unwrap();
        assert!(exhibits.len() >= least);
        for case in exhibits {
            let judged = json!(result(&network, unhex(&case["bytes"])));
            assert_eq!(judged, case["result"], "{name}: {}", case["name"]);
        }
    }
}

#[test]
#[ignore = "writes the vectors; run it only to add a case"]
fn write_proofs() {
    let [honest, dropped] = [None, Some((Hop::EXIT, Cheat::Drop))].map(|one| work(1, 5, one));
    let receipt = &honest.chain.receipts()[0];
    let restored = honest.resigned(Hop::ENTRY, |one| one.boot = BootId::new([2; 16]));
    let cases = [
        ("an omission with a bound secret", dropped.proof()),
        ("a packet that opens under two keys", framing(&honest, receipt.body.boot)),
        ("an unbound secret, under a boot id of format 1", framing(&honest, BootId([1; 16]))),
        ("two returns for one receipt, under two boot ids", honest.second_return(receipt.digest())),
        ("a return for each of two receipts", honest.second_return(restored.digest())),
    ];
    write(
        "proofs",
        &honest.coalition.network,
        cases.map(|(name, one)| (name, Exhibit::Proof(one))),
    );
}

#[test]
#[ignore = "writes the vectors; run it only to add a case"]
fn write_steps() {
    let worked = work(1, 5, None);
    let (second, third) = (Hop::new(1).unwrap(), Hop::new(2).unwrap());
    let said = |steps, word| Account { word, ..worked.account(steps) };
    let seen = |steps, missing, seats: &[usize]| Account {
        seen: worked.seen(step(missing), seats),
        ..worked.account(steps)
    };
    let mut bare = worked.account(6);
    bare.trail.back.deliveries.pop();
    let cases = [
        ("a notice from the sender", said(2, worked.notice(second, step(3)))),
        ("a notice from the receiver", said(2, worked.notice(third, step(3)))),
        ("a notice whose step exists", said(3, worked.notice(second, step(3)))),
        ("a notice from another link", said(2, worked.notice(Hop::ENTRY, step(3)))),
        ("a refusal", said(2, worked.refusal(third))),
        ("a refusal by a hop that the batch has passed", said(4, worked.refusal(second))),
        ("a refusal by a hop that the batch has not come to", said(1, worked.refusal(third))),
        ("five steps alone", worked.account(5)),
        ("six steps and their deliveries", worked.account(6)),
        ("six steps, less a delivery", bare),
        ("eight steps and a notice", said(8, worked.notice(third, step(9)))),
        ("a step that two witnesses missed", seen(1, 2, &[0, 1])),
        ("a step that one witness missed twice", seen(1, 2, &[0, 0])),
        ("a step that witnesses missed, and the chain has", seen(2, 2, &[0, 1])),
    ];
    let exhibit = |(name, account)| {
        let directory = Box::new(worked.roster.certified().clone());
        (name, Exhibit::Verdict { directory, verdict: Verdict::Steps(Box::new(account)) })
    };
    write("steps", &worked.coalition.network, cases.map(exhibit));
}

fn write(file: &str, network: &Network, cases: impl IntoIterator<Item = (&'static str, Exhibit)>) {
    let exhibits = Vec::from_iter(cases.into_iter().map(|(name, exhibit)| {
        let bytes = hex::encode(codec::encode(&exhibit));
        json!({ "name": name, "bytes": bytes, "result": result(network, exhibit) })
    }));
    let all =
        json!({ "genesis": hex::encode(codec::encode(network.signed())), "exhibits": exhibits });
    let text = serde_json::to_string_pretty(&all).unwrap() + "\n";
    std::fs::write(format!("{VECTORS}/{file}.json"), text).unwrap();
}
