//! An auditor's way through the demo: the status page, a proof from it, and `verify`.

use std::path::Path;
use std::time::Duration;

use crate::support::{crash, demo, eventually, get, passes};
use lanternwire_crypto::merkle::Commitment;
use lanternwire_node::{Home, ask};
use lanternwire_protocol::wire::{Request, Response};
use lanternwire_protocol::{BatchId, BootId, Digest, Hop, Proof, Receipt, Signed};
use serde_json::Value;

fn page(url: &str) -> String {
    String::from_utf8(get(url, "/").1).unwrap()
}

/// Two receipts for one round, signed with the relay's own key.
fn fork(relay: &Home) -> Proof {
    let receipt = |leaves: &[Digest]| Receipt {
        batch: BatchId { network: relay.network.id(), ..BatchId::default() },
        hop: Hop::ENTRY,
        boot: BootId::default(),
        mix_key: lanternwire_crypto::MixKey([9; 32]),
        mailboxes: 1,
        input: Commitment::of(leaves),
        output: Commitment::of(&[]),
    };
    let both = [receipt(&[]), receipt(&[Digest::default()])];
    Proof::ReceiptFork(Box::new(both.map(|one| Signed::new(one, &relay.identity))))
}

#[test]
fn an_expulsion_appears_on_the_page_and_its_proof_verifies_offline() {
    let (folder, demo, summary) = demo("demo --json");
    let url = summary["status_url"].as_str().unwrap();
    assert!(page(url).contains("No relay has been caught in a lie."));
    assert!(get(url, "/").0.contains("content-security-policy: default-src 'none'"));
    assert!(get(url, "/proofs/../identity.key").0.starts_with("HTTP/1.1 404"));

    let relay =
        Home::open(&Path::new(summary["folder"].as_str().unwrap()).join("relay-3")).unwrap();
    let witness = relay.network.genesis().seats[1].body.witness_site();
    let response =
        ask(&relay.network, &witness, &Request::Proof(fork(&relay)), Duration::from_secs(30));
    assert_eq!(response.unwrap(), Response::Done);
    eventually("the page lists the expulsion", || page(url).contains("Expelled in epoch"));

    let id = relay.identity.id();
    assert!(page(url).contains(&format!("href=\"./proofs/{id}\"")));
    std::fs::write(folder.path().join("lie.proof"), get(url, &format!("/proofs/{id}")).1).unwrap();
    std::fs::write(folder.path().join("genesis.bin"), get(url, "/genesis.bin").1).unwrap();
    drop(demo);
    let said = passes(folder.path(), "verify lie.proof --genesis genesis.bin");
    assert!(
        said.contains("signed two different statements") && said.contains(&id.to_string()),
        "{said}"
    );
}

/// The relays that the table of cascades highlights.
fn marked(page: &str) -> Vec<&str> {
    let cells = page.split(" class=\"warn\"><span class=\"relay\" title=\"").skip(1);
    cells.map(|cell| &cell[..64]).collect()
}

#[test]
fn the_page_names_the_relay_authorities_and_mailboxes_that_have_died() {
    let (folder, _demo, summary) = demo("demo --json --dir .");
    let (folder, url) = (folder.path(), summary["status_url"].as_str().unwrap());
    let json = || serde_json::from_slice::<Value>(&get(url, "/status.json").1).unwrap();
    let says = |words: &str| eventually(words, || page(url).contains(words));
    says("Every cascade is carrying tips");
    says("The crowd is too small");

    crash(&folder.join("mailbox-0-0"));
    says("2 of 3 answer");
    says("Every cascade is carrying tips");
    crash(&folder.join("mailbox-0-1"));
    crash(&folder.join("mailbox-0-2"));
    says("No mailbox is taking tips");
    assert_eq!(json()["mailboxes"][0]["taking_tips"], false);

    // With no quorum there is no repair, so the broken cascade stays in view.
    crash(&folder.join("authority-2"));
    crash(&folder.join("authority-3"));
    crash(&folder.join("witness-3"));
    eventually("it lists who answers", || {
        let answers = |role: &str| [0, 1, 2, 3].map(|seat| json()["seats"][seat][role] == true);
        answers("authority_answers") == [true, true, false, false]
            && answers("witness_answers") == [true, true, true, false]
    });
    eventually("an agreed epoch has begun", || json()["epoch"] == json()["document"]);
    let dead = json()["cascades"][0]["relays"][2].as_str().unwrap().to_owned();
    let homes = (0..10).map(|n| Home::open(&folder.join(format!("relay-{n}"))).unwrap());
    homes.filter(|home| home.identity.id().to_string() == dead).for_each(|home| crash(&home.path));
    says("hop 3 is silent");
    eventually("it alone is marked", || marked(&page(url)) == [&dead]);
    eventually("it alone is absent", || json()["absent"] == serde_json::json!([dead]));
}
