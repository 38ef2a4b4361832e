//! `lanternwire verify`, on the stored exhibits.

use std::path::Path;
use std::process::{Command, Output};

use base64::prelude::{BASE64_STANDARD, Engine as _};
use lanternwire_founding::{Coalition, Spec};
use lanternwire_protocol::*;
use rand::SeedableRng;
use serde_json::Value;

const VECTORS: &str = include_str!("../../../../vectors/evidence.json");

fn bytes(text: &Value) -> Vec<u8> {
    hex::decode(text.as_str().unwrap()).unwrap()
}

fn verify(folder: &Path, exhibit: &[u8], flags: &[&str]) -> Output {
    verify_by(&genesis(), folder, exhibit, flags)
}

fn genesis() -> Vec<u8> {
    bytes(&serde_json::from_str::<Value>(VECTORS).unwrap()["genesis"])
}

fn verify_by(genesis: &[u8], folder: &Path, exhibit: &[u8], flags: &[&str]) -> Output {
    std::fs::write(folder.join("genesis.bin"), genesis).unwrap();
    std::fs::write(folder.join("exhibit"), exhibit).unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_lanternwire"));
    command.current_dir(folder).args(["verify", "exhibit", "--genesis", "genesis.bin"]);
    command.args(flags).output().unwrap()
}

fn exhibits() -> Vec<Value> {
    serde_json::from_str::<Value>(VECTORS).unwrap()["exhibits"].as_array().unwrap().clone()
}

#[test]
fn true_exhibits_pass_and_false_ones_fail_naming_nobody() {
    let folder = tempfile::tempdir().unwrap();
    for case in exhibits() {
        let output = verify(folder.path(), &bytes(&case["bytes"]), &["--json"]);
        let said: Value = serde_json::from_slice(&output.stdout).unwrap();
        let Some(result) = case["result"].as_str() else {
            assert_eq!((output.status.code(), &said["holds"]), (Some(1), &false.into()), "{said}");
            assert!(said["named"].is_null());
            continue;
        };
        assert_eq!((output.status.code(), &said["holds"]), (Some(0), &true.into()), "{said}");
        match result.split_once(" by ") {
            Some((_, liar)) => assert_eq!([&said["kind"], &said["named"][0]], ["lie", liar]),
            None => assert_eq!(said["kind"], result),
        }
    }
}

#[test]
fn a_proof_is_explained_and_a_cut_or_foreign_file_is_named() {
    let folder = tempfile::tempdir().unwrap();
    let proof =
        bytes(&exhibits().iter().find(|case| case["name"] == "an omission").unwrap()["bytes"]);
    let said = String::from_utf8(verify(folder.path(), &proof, &[]).stdout).unwrap();
    assert!(said.contains("at hop 3, signed for a packet and left it out"), "{said}");
    for bad in [&proof[..proof.len() - 1], b"<html>", b""] {
        let output = verify(folder.path(), bad, &[]);
        let said = String::from_utf8(output.stderr).unwrap();
        assert_eq!(output.status.code(), Some(1));
        assert!(said.contains("exhibit: this is not a receipt, verdict or proof"), "{said}");
    }
}

#[test]
fn a_mailed_file_is_read_or_its_damage_is_named() {
    let folder = tempfile::tempdir().unwrap();
    let proof =
        bytes(&exhibits().iter().find(|case| case["name"] == "an omission").unwrap()["bytes"]);
    let encoded = BASE64_STANDARD.encode(&proof).into_bytes();
    let wrapped = encoded.chunks(76).flat_map(|line| [line, b"\r\n"].concat()).collect();
    let marked = ["\u{feff}".as_bytes(), &encoded].concat();
    for whole in [wrapped, marked, [&proof[..], b"\r\n"].concat(), [&proof[..], b"\n"].concat()] {
        assert!(verify(folder.path(), &whole, &[]).status.success());
    }
    let pasted = String::from_utf8_lossy(&proof).into_owned().into_bytes();
    let later = [&[2], &proof[1..]].concat();
    for (file, cause) in [
        (&pasted[..], "pasted or saved as text"),
        (&encoded[..encoded.len() / 8 * 4], "damaged"),
        (b"Dear Ada,", "it is text"),
        (&later, "upgrade"),
    ] {
        let said = String::from_utf8(verify(folder.path(), file, &[]).stderr).unwrap();
        assert!(said.contains(cause) && said.contains("upgrade") == (file == later), "{said}");
    }
}

/// The vectors' genesis, exported once so many of its four seats have new keys.
fn exported(rekeyed: usize) -> Vec<u8> {
    let rng = &mut lanternwire_crypto::Rng::seed_from_u64(1);
    let Coalition { network, mut authorities, .. } =
        Coalition::generate(Spec::named(Params::default(), 4, HOPS, 0), rng).unwrap();
    let stored = codec::decode::<SignedGenesis>(&genesis()).unwrap().verify().unwrap();
    assert_eq!(stored.genesis().seats[0].signer, network.genesis().seats[0].signer);
    let mut directory = Directory { epoch: Epoch(9), ..Directory::clone(&stored.known()) };
    for (seat, keys) in directory.seats.iter_mut().zip(&mut authorities).take(rekeyed) {
        keys.authority = Identity::generate(rng);
        let new = Seat { serial: 1, authority: keys.authority.id(), ..seat.body.clone() };
        *seat = Signed::new(new, &keys.root);
    }
    let signatures = authorities.iter().map(|keys| keys.authority.sign(&directory.digest()));
    let checkpoint = Some(Certified { signatures: (0..).zip(signatures).collect(), directory });
    codec::encode(&GenesisFile { signed: stored.signed().clone(), checkpoint }).into()
}

#[test]
fn an_exhibit_that_rests_on_retired_keys_holds_only_for_one_who_asks_to_trust_them() {
    let folder = tempfile::tempdir().unwrap();
    for kind in ["accepted", "stalled"] {
        let case = exhibits().into_iter().find(|case| case["result"] == kind).unwrap();
        let refusal = |rekeyed, flags| {
            let output =
                verify_by(&exported(rekeyed), folder.path(), &bytes(&case["bytes"]), flags);
            (!output.status.success()).then(|| String::from_utf8(output.stderr).unwrap())
        };
        assert_eq!([refusal(1, &[]), refusal(4, &["--old-keys"])], [None, None]);
        assert!(refusal(4, &[]).unwrap().contains("had been retired"));
    }
}
