//! `lanternwire verify`, on the stored exhibits.

use std::path::Path;
use std::process::{Command, Output};

use base64::prelude::{BASE64_STANDARD, Engine as _};
use serde_json::Value;

const VECTORS: &str = include_str!("../../../../vectors/evidence.json");

fn bytes(text: &Value) -> Vec<u8> {
    hex::decode(text.as_str().unwrap()).unwrap()
}

fn verify(folder: &Path, exhibit: &[u8], flags: &[&str]) -> Output {
    let vectors: Value = serde_json::from_str(VECTORS).unwrap();
    std::fs::write(folder.join("genesis.bin"), bytes(&vectors["genesis"])).unwrap();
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
