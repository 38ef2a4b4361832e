//! An auditor's way through the demo: the status page, a proof from it, and `verify`.

#[allow(dead_code, reason = "each test program uses its own part")]
mod support;

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use lanternwire_crypto::merkle::Commitment;
use lanternwire_node::{Home, ask};
use lanternwire_protocol::wire::{Request, Response};
use lanternwire_protocol::{BatchId, BootId, Digest, Hop, Proof, Receipt, Signed};
use serde_json::Value;
use support::{Running, eventually, lanternwire, passes};

/// The response's head, and its body.
fn get(url: &str, path: &str) -> (String, Vec<u8>) {
    let host = url.trim_start_matches("http://").trim_end_matches('/');
    let mut stream = TcpStream::connect(host).unwrap();
    write!(stream, "GET {path} HTTP/1.1\r\nHost: {host}\r\n\r\n").unwrap();
    let mut response = Vec::new();
    stream.read_to_end(&mut response).unwrap();
    let body =
        response.split_off(response.windows(4).position(|end| end == b"\r\n\r\n").unwrap() + 4);
    (String::from_utf8(response).unwrap(), body)
}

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
    let folder = tempfile::tempdir().unwrap();
    let mut demo =
        Running(lanternwire(folder.path(), "demo --json").stdout(Stdio::piped()).spawn().unwrap());
    let line = BufReader::new(demo.0.stdout.as_mut().unwrap()).lines().next().unwrap().unwrap();
    let summary: Value = serde_json::from_str(&line).unwrap();
    let url = summary["status_url"].as_str().unwrap();
    assert!(page(url).contains("No relay has been caught in a lie."));
    assert!(get(url, "/").0.contains("content-security-policy: default-src 'none'"));
    assert!(get(url, "/proofs/../identity.key").0.starts_with("HTTP/1.1 404"));

    let relay =
        Home::open(&Path::new(summary["folder"].as_str().unwrap()).join("relay-3")).unwrap();
    let witness = relay.network.seats[1].body.witness_address.public();
    let response = ask(&witness, &Request::Proof(fork(&relay)), Duration::from_secs(30));
    assert_eq!(response.unwrap(), Response::Done);
    eventually("the page lists the expulsion", || page(url).contains("Expelled in epoch"));

    let id = relay.identity.id();
    assert!(page(url).contains(&format!("href=\"/proofs/{id}\"")));
    std::fs::write(folder.path().join("lie.proof"), get(url, &format!("/proofs/{id}")).1).unwrap();
    std::fs::write(folder.path().join("genesis.bin"), get(url, "/genesis.bin").1).unwrap();
    drop(demo);
    let said = passes(folder.path(), "verify lie.proof --genesis genesis.bin");
    assert!(
        said.contains("signed two different statements") && said.contains(&id.to_string()),
        "{said}"
    );
}
